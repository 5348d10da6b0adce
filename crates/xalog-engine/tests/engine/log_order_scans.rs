//! Scans of a snapshot in the order of the log.

use std::{collections::VecDeque, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use xalog_engine::EngineOptions;
use xalog_platform::simulated_disk::IoKind;
use xalog_proto::{Completion::*, ErrorCode::*, operation::Kind, *};

use crate::{snapshots::create_snapshot, support::*};

const ROW_COUNT: usize = 6000;

fn build_key(index: usize) -> String {
    format!("key{index:04}")
}

fn build_value(index: usize) -> String {
    format!("<{index:0>198}>")
}

/// The offsets of 1,000 rows fit in memory.
async fn load_scattered_rows(rows_per_branch: usize) -> TestNode {
    let options = EngineOptions { segment_size: 256 << 10, cache_size: 32 << 10, ..get_small_options() };
    let (node, mut indexes) = (TestNode::create(options), Vec::from_iter(0..ROW_COUNT));
    indexes.shuffle(&mut StdRng::seed_from_u64(1));
    for indexes in indexes.chunks(rows_per_branch) {
        let operations = indexes.iter().map(|index| put(&build_key(*index), build_value(*index))).collect();
        node.start(&indexes[0].to_string(), operations, Commit).await.unwrap();
    }
    node
}

fn build_range(snapshot_id: u64, start_key: &str, end_key: &str) -> Scan {
    Scan { start_key: start_key.into(), end_key: end_key.into(), snapshot_id, ..Scan::default() }
}

async fn read_page(node: &TestNode, scan: &Scan, cursor: &[u8]) -> Result<OperationResult, Error> {
    let log_order = Some(Box::new(LogOrderRequest { cursor: cursor.into() }));
    node.read(Operation { kind: Some(Kind::Scan(Scan { log_order, ..scan.clone() })) }).await
}

/// Returns the sorted rows, or `None` if the node requires key order.
async fn scan_in_log_order(node: &TestNode, scan: &Scan) -> Result<Option<Vec<KeyValue>>, Error> {
    let (mut cursors, mut rows) = (VecDeque::from([Vec::new()]), Vec::new());
    while let Some(cursor) = cursors.pop_front() {
        let page = read_page(node, scan, &cursor).await?;
        let progress = page.log_order.unwrap();
        if progress.requires_key_order {
            return Ok(None);
        }
        assert!(scan.limit == 0 || page.rows.len() <= scan.limit as usize);
        cursors.extend(progress.next_cursors);
        rows.extend(page.rows);
    }
    rows.sort_by(|left, right| left.key.cmp(&right.key));
    Ok(Some(rows))
}

async fn scan_in_key_order(node: &TestNode, scan: &Scan) -> Vec<KeyValue> {
    let (mut scan, mut rows) = (scan.clone(), Vec::new());
    loop {
        let page = node.read(Operation { kind: Some(Kind::Scan(scan.clone())) }).await.unwrap();
        rows.extend(page.rows);
        let Some(resume_key) = page.resume_key else { return rows };
        scan.apply_resume_key(resume_key);
    }
}

async fn assert_same_rows(node: &TestNode, scan: &Scan) {
    let rows = scan_in_log_order(node, scan).await.unwrap().expect("the range is dense");
    assert!(rows == scan_in_key_order(node, scan).await, "{scan:?}");
}

/// Flips a bit in each copy of `bytes` in the log.
fn damage_bytes(node: &TestNode, bytes: &[u8]) {
    for path in node.disk.list_files("/data/log") {
        if let Some(offset) =
            node.disk.read_file(&path).windows(bytes.len()).position(|window| window == bytes)
        {
            node.disk.flip_bit(&path, offset as u64 + 4, 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn scattered_rows_share_their_reads() {
    let node = load_scattered_rows(20).await;
    let scan = build_range(create_snapshot(&node).await, "", "");
    let initial_count = node.disk.get_operation_count(Some(IoKind::Read));
    assert_eq!(scan_in_log_order(&node, &scan).await.unwrap().unwrap().len(), ROW_COUNT);
    let read_count = node.disk.get_operation_count(Some(IoKind::Read)) - initial_count;
    assert!(read_count < ROW_COUNT as u64 / 10, "{read_count} reads for {ROW_COUNT} rows");
}

#[tokio::test(start_paused = true)]
async fn both_orders_have_the_same_rows_for_any_record_size_range_and_limit() {
    for rows_per_branch in [7, ROW_COUNT] {
        let node = load_scattered_rows(rows_per_branch).await;
        let changes = vec![delete("key0001"), put("key0002", ""), put("key0003", vec![7; 600_000])];
        node.start("changes", changes, Commit).await.unwrap();
        node.start("in doubt", vec![put("key0004", "new"), put("other", "new")], Prepare).await.unwrap();
        let snapshot_id = create_snapshot(&node).await;
        node.start("later", vec![put("key0005", "later"), delete("key0006")], Commit).await.unwrap();
        assert_same_rows(&node, &build_range(snapshot_id, "", "")).await;
        assert_same_rows(&node, &Scan { limit: 37, ..build_range(snapshot_id, "key0003", "key3") }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sparse_range_and_a_third_scan_require_key_order() {
    let node = load_scattered_rows(20).await;
    let snapshot_id = create_snapshot(&node).await;
    let is_in_log_order = async |end_key| {
        scan_in_log_order(&node, &build_range(snapshot_id, "", end_key)).await.unwrap().is_some()
    };
    assert!(!is_in_log_order("key0010").await);
    assert!(is_in_log_order("key3").await && is_in_log_order("key4").await);
    assert!(!is_in_log_order("key5").await);
    tokio::time::sleep(Duration::from_secs(40)).await;
    assert!(is_in_log_order("key5").await);
}

#[tokio::test(start_paused = true)]
async fn only_a_damaged_value_of_the_range_fails_the_scan() {
    let node = load_scattered_rows(20).await;
    node.engine.write_checkpoint().await.unwrap();
    let snapshot_id = create_snapshot(&node).await;
    damage_bytes(&node, b"key0100");
    damage_bytes(&node, build_value(5000).as_bytes());
    let path = node
        .disk
        .list_files("/data/log")
        .into_iter()
        .find(|path| path.ends_with("head-000000000001.segment"));
    node.disk.flip_bit(path.unwrap(), 3, 0);
    assert_same_rows(&node, &build_range(snapshot_id, "", "key4")).await;

    let error = scan_in_log_order(&node, &build_range(snapshot_id, "", "")).await.unwrap_err();
    assert!(error.code() == DataCorrupted && error.message.contains("key5000"), "{error:?}");
}

#[tokio::test(start_paused = true)]
async fn invalid_requests_are_refused_and_return_no_row_outside_the_range() {
    let node = load_scattered_rows(20).await;
    let scan = Scan { limit: 50, ..build_range(create_snapshot(&node).await, "key1", "key3") };
    for invalid_scan in [Scan { snapshot_id: 0, ..scan.clone() }, Scan { reverse: true, ..scan.clone() }] {
        assert_eq!(get_code(read_page(&node, &invalid_scan, &[]).await), InvalidArgument);
    }
    let (expected_rows, random) = (scan_in_key_order(&node, &scan).await, &mut StdRng::seed_from_u64(1));
    let (mut cursors, mut refusal_count) = (vec![Vec::new()], 0);
    for _ in 0..500 {
        let mut cursor = cursors[random.random_range(0..cursors.len())].clone();
        if !cursor.is_empty() && random.random() {
            let index = random.random_range(0..cursor.len());
            cursor[index] ^= 1 << random.random_range(0..8);
        }
        match read_page(&node, &scan, &cursor).await {
            Ok(page) => {
                assert!(page.rows.iter().all(|row| expected_rows.contains(row)), "{cursor:?}");
                cursors.extend(page.log_order.unwrap().next_cursors);
            }
            Err(error) if error.code() == InvalidArgument => refusal_count += 1,
            Err(error) => panic!("cursor {cursor:?} got {error:?}"),
        }
    }
    assert!(refusal_count > 0);
}

#[tokio::test(start_paused = true)]
async fn a_cursor_cannot_exceed_the_limit_of_a_key() {
    let node = load_scattered_rows(20).await;
    let scan = build_range(create_snapshot(&node).await, "", "");
    // The variant `ChangedKeys`, with a key of 2^20 bytes.
    let cursor = [&[1, 0x80, 0x80, 0x40], &vec![b'k'; 1 << 20][..]].concat();
    let error = read_page(&node, &scan, &cursor).await.unwrap_err();
    assert!(error.message.contains("cursor length"), "{error:?}");
}

#[tokio::test(start_paused = true)]
async fn overwrites_and_cleaning_between_pages_change_no_row() {
    let node = load_scattered_rows(20).await;
    let overwrite_rows = async |round: usize| {
        let indexes = (round % 3..ROW_COUNT).step_by(3);
        let operations = indexes.map(|index| put(&build_key(index), build_value(round))).collect();
        node.start(&format!("round {round}"), operations, Commit).await.unwrap();
        node.engine.clean_log().await.unwrap();
    };
    // The snapshot then also has values that the cleaner has moved.
    overwrite_rows(0).await;
    let scan = Scan { limit: 500, ..build_range(create_snapshot(&node).await, "", "") };
    let expected_rows = scan_in_key_order(&node, &scan).await;
    let (mut cursors, mut rows) = (vec![Vec::new()], Vec::new());
    for round in 1.. {
        let Some(cursor) = cursors.pop() else { break };
        let page = read_page(&node, &scan, &cursor).await.unwrap();
        if !page.rows.is_empty() {
            overwrite_rows(round).await;
        }
        cursors.extend(page.log_order.unwrap().next_cursors);
        rows.extend(page.rows);
    }
    rows.sort_by(|left, right| left.key.cmp(&right.key));
    assert!(rows.len() == ROW_COUNT && rows == expected_rows, "{} rows", rows.len());
    assert!(node.engine.get_status().retained_segment_bytes > 0);
}
