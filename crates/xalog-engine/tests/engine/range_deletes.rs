//! `DeleteRange`, `EstimateRange` and `Scan.keys_only`.

use std::{pin::pin, time::Duration};

use tokio::time::{sleep, timeout};
use xalog_engine::EngineOptions;
use xalog_proto::{
    Completion::{Commit, Prepare, Unspecified},
    DeleteRange, Error, ErrorCode, EstimateRange, KeySelection, Operation, OperationResult, Scan,
    operation::Kind,
};

use crate::support::*;

fn delete_range(keys: KeySelection, limit: u32) -> Operation {
    let delete = DeleteRange { keys: Some(keys), limit, returns_keys: false };
    Operation { kind: Some(Kind::DeleteRange(Box::new(delete))) }
}

fn estimate_prefix(prefix: &str) -> Operation {
    let estimate = EstimateRange { keys: Some(KeySelection::from_prefix(prefix)) };
    Operation { kind: Some(Kind::EstimateRange(Box::new(estimate))) }
}

fn scan_keys() -> Scan {
    Scan { keys_only: true, ..Scan::default() }
}

async fn run_batch(node: &TestNode, keys: &KeySelection, limit: u32) -> Result<OperationResult, Error> {
    let name = format!("batch{}", rand::random::<u64>());
    Ok(node.start(&name, vec![delete_range(keys.clone(), limit)], Commit).await?.results.remove(0))
}

/// Returns the number of deleted rows, and the skipped keys. It retries like a client.
async fn delete_prefix(node: &TestNode, prefix: &str, limit: u32) -> (u64, Vec<String>) {
    let (mut keys, mut row_count, mut skipped_keys) = (KeySelection::from_prefix(prefix), 0, Vec::new());
    let mut refusal_count = 0;
    loop {
        let result = match run_batch(node, &keys, limit).await {
            Ok(result) => result,
            Err(error) => {
                refusal_count += 1;
                assert!(error.retryable && refusal_count < 50, "{error:?}");
                sleep(Duration::from_millis(200)).await;
                continue;
            }
        };
        let summary = result.summary.unwrap();
        (row_count, refusal_count) = (row_count + summary.row_count, 0);
        skipped_keys.extend(summary.skipped_keys.into_iter().map(|key| String::from_utf8(key).unwrap()));
        let Some(resume_key) = result.resume_key else { return (row_count, skipped_keys) };
        keys.start_key = resume_key;
    }
}

async fn list_keys(node: &TestNode, scan: Scan) -> Vec<String> {
    let rows = node.read(Operation { kind: Some(Kind::Scan(scan)) }).await.unwrap().rows;
    assert!(rows.iter().all(|row| row.value.is_empty()));
    rows.into_iter().map(|row| String::from_utf8(row.key.into()).unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_range_delete_skips_and_names_each_locked_key_at_any_batch_size() {
    for limit in [0, 1, 2] {
        let node = TestNode::create(get_small_options());
        let keys = ["a", "b/1", "b/2", "b/3", "b/5", "b/6", "b/7", "b0"];
        node.start("load", keys.map(|key| put(key, [0; 8])).into(), Commit).await.unwrap();
        let operations = vec![put("b/2", "new"), put("b/4", "inserted"), increment("b/5", 1)];
        node.start("in doubt", operations, Prepare).await.unwrap();
        let node = node.lose_power().await;
        node.start("reader", vec![scan("b/6", "b/7", 0)], Unspecified).await.unwrap();
        assert_eq!(
            delete_prefix(&node, "b/", limit).await,
            (3, ["b/2", "b/4", "b/5", "b/6"].map(String::from).into())
        );

        node.commit("in doubt").await.unwrap();
        let node = node.lose_power().await;
        assert_eq!(list_keys(&node, scan_keys()).await, ["a", "b/2", "b/4", "b/5", "b/6", "b0"]);
        assert_eq!(delete_prefix(&node, "b/", limit).await, (4, Vec::new()));
        assert_eq!(list_keys(&node.rebuild().await, scan_keys()).await, ["a", "b0"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_counts_the_rows_as_they_are_under_its_locks() {
    let node = TestNode::create(get_small_options());
    node.start("load", vec![put("b/1", "1"), put("b/2", "2")], Commit).await.unwrap();
    node.start("in doubt", vec![put("b/3", "333")], Prepare).await.unwrap();
    let (hold, keys) =
        (node.scheduler.hold_point("range_delete.before_locks"), KeySelection::from_prefix("b/"));
    let mut batch = pin!(run_batch(&node, &keys, 0));
    timeout(Duration::from_secs(1), &mut batch).await.unwrap_err();
    node.start("other", vec![delete("b/1"), put("b/2", "22")], Commit).await.unwrap();
    node.commit("in doubt").await.unwrap();
    hold.release();
    let summary = batch.await.unwrap().summary.unwrap();
    assert_eq!((summary.row_count, summary.byte_count, summary.skipped_keys.len()), (2, 11, 0));
    assert!(list_keys(&node, scan_keys()).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn more_keys_in_doubt_than_a_batch_lists_are_each_named_once() {
    let node = TestNode::create(get_small_options());
    let list_parity = |parity| (0..700).map(move |index| format!("b/{:04}", 2 * index + parity));
    node.start("load", list_parity(0).map(|key| put(&key, "")).collect(), Commit).await.unwrap();
    node.start("in doubt", list_parity(1).map(|key| put(&key, "")).collect(), Prepare).await.unwrap();
    assert_eq!(delete_prefix(&node, "b/", 0).await, (700, list_parity(1).collect()));
}

#[tokio::test(start_paused = true)]
async fn invalid_requests_delete_nothing() {
    let node = TestNode::create(get_small_options());
    node.start("load", vec![put("b", "")], Commit).await.unwrap();
    let valid_delete = delete_range(KeySelection::from_prefix("b"), 0);
    for (index, (operations, completion)) in [
        (vec![Operation { kind: Some(Kind::DeleteRange(Box::default())) }], Commit),
        (vec![delete_range(KeySelection::from_range("a", ""), 0)], Commit),
        (vec![delete_range(KeySelection::from_range("c", "a"), 0)], Commit),
        (vec![delete_range(KeySelection::from_prefix([0; 5000]), 0)], Commit),
        (vec![valid_delete.clone()], Prepare),
        (vec![valid_delete.clone()], Unspecified),
        (vec![get("a"), valid_delete.clone()], Commit),
        (vec![estimate_prefix("b")], Commit),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(
            get_code(node.start(&index.to_string(), operations, completion).await),
            ErrorCode::InvalidArgument
        );
    }
    assert_eq!(get_code(node.read(valid_delete).await), ErrorCode::InvalidArgument);
    let disjoint_keys = KeySelection { prefix: "a".into(), ..KeySelection::from_range("b", "c") };
    assert_eq!(run_batch(&node, &disjoint_keys, 0).await.unwrap().resume_key, None);
    assert_eq!(list_keys(&node, scan_keys()).await, ["b"]);
}

#[tokio::test(start_paused = true)]
async fn no_value_is_read() {
    let node = TestNode::create(get_small_options());
    node.start("load", vec![put("b/1", [7; 10_000]), put("b/2", [7; 10_000])], Commit).await.unwrap();
    node.overwrite_other_keys(0, 200_000).await;
    node.engine.write_checkpoint().await.unwrap();
    let node = node.lose_power().await;
    for path in node.disk.list_files("/data/log") {
        if let Some(offset) = node.disk.read_file(&path).windows(100).position(|bytes| bytes == [7; 100]) {
            node.disk.flip_bit(&path, offset as u64, 0);
        }
    }
    assert_eq!(get_code(node.read(scan("b/", "b0", 0)).await), ErrorCode::DataCorrupted);
    let snapshot_id = crate::snapshots::create_snapshot(&node).await;
    let scan = Scan { start_key: "b/".into(), end_key: "b0".into(), ..scan_keys() };
    assert_eq!(list_keys(&node, Scan { reverse: true, ..scan.clone() }).await, ["b/2", "b/1"]);
    let estimate = node.read(estimate_prefix("b/")).await.unwrap().summary.unwrap();
    assert_eq!((estimate.row_count, estimate.byte_count, estimate.is_exact), (2, 20_006, true));
    assert_eq!(delete_prefix(&node, "b/", 0).await.0, 2);
    assert_eq!(list_keys(&node, Scan { snapshot_id, ..scan }).await, ["b/1", "b/2"]);
}

#[tokio::test(start_paused = true)]
async fn a_range_delete_frees_a_full_volume() {
    let node = TestNode::create(EngineOptions { segment_size: 128 << 10, ..get_small_options() });
    node.disk.set_capacity(8 << 20);
    let put_rows = async |name: &str, number: u64| {
        let puts = (0..100).map(|index| put(&format!("b/{number:05}/{index}"), [1; 200])).collect();
        node.start(&format!("{name}{number}"), puts, Commit).await
    };
    let mut branch_count = 0;
    while put_rows("load", branch_count).await.is_ok() {
        branch_count += 1;
    }
    node.disk.take_free_space();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(get_code(put_rows("refused", 0).await), ErrorCode::StorageFull);
    assert_eq!(delete_prefix(&node, "a/", 0).await.0, 0);
    assert_eq!(delete_prefix(&node, "b/", 0).await.0, 100 * branch_count);
    sleep(Duration::from_secs(60)).await;
    put_rows("later", 0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_throttled_node_shortens_the_batches() {
    let node = TestNode::create(EngineOptions { checkpoint_log_bytes: 128 << 10, ..get_small_options() });
    node.start("load", (0..1000).map(|index| put(&format!("b/{index}"), "")).collect(), Commit)
        .await
        .unwrap();
    let _hold = node.scheduler.hold_point("checkpoint.before_cut");
    for index in 0.. {
        node.start(&index.to_string(), vec![put("key", [1; 4000])], Commit).await.unwrap();
        // The monitor updates the throttle at intervals.
        sleep(Duration::from_millis(100)).await;
        if node.engine.get_status().is_throttled {
            break;
        }
    }
    let result = run_batch(&node, &KeySelection::from_prefix("b/"), 0).await.unwrap();
    assert_eq!(result.summary.unwrap().row_count, 64);
}
