//! Memtables stay within their limit while no checkpoint completes, whoever inserts.

use std::time::Duration;

use tokio::time::sleep;
use xalog_engine::EngineOptions;
use xalog_proto::{Completion::Commit, ErrorCode};

use crate::support::*;

const CHECKPOINT_MEMTABLE_BYTES: usize = 256 << 10;
/// The limit is checked between branches, and between groups of relocated rows.
const MAX_MEMTABLE_BYTES: usize = 3 * CHECKPOINT_MEMTABLE_BYTES + (768 << 10);
const BRANCH_COUNT: usize = 500;
const ROWS_PER_BRANCH: usize = 200;

fn list_keys(branch_index: usize) -> impl Iterator<Item = String> {
    (0..ROWS_PER_BRANCH).map(move |row_index| format!("{branch_index:04}/{row_index:04}"))
}

async fn create_loaded_node() -> TestNode {
    let node = TestNode::create(EngineOptions {
        segment_size: 1 << 20,
        checkpoint_memtable_bytes: CHECKPOINT_MEMTABLE_BYTES,
        ..get_small_options()
    });
    for index in 0..BRANCH_COUNT {
        node.start(&format!("put{index}"), list_keys(index).map(|key| put(&key, [1; 20])).collect(), Commit)
            .await
            .unwrap();
    }
    node.engine.write_checkpoint().await.unwrap();
    node
}

fn assert_within_limit(node: &TestNode) {
    let memtable_bytes = node.engine.get_status().index.memtable_bytes;
    assert!(memtable_bytes <= MAX_MEMTABLE_BYTES, "the memtables have {memtable_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn the_cleaner_waits_for_a_stalled_checkpoint() {
    let node = create_loaded_node().await;
    let mut pass_hold = node.scheduler.hold_point("cleaner.after_publish");
    let engine = node.engine.clone();
    let segments = engine.get_log().get_manifest().segments.keys().copied().take(3).collect();
    let cleaning = tokio::spawn(async move { engine.clean_segments(segments).await });
    pass_hold.wait_until_reached().await;
    let hold = node.scheduler.hold_point("checkpoint.before_cut");
    pass_hold.release();
    sleep(Duration::from_secs(10)).await;
    assert_within_limit(&node);
    assert!(node.engine.get_status().cleaner_written_bytes > 0);

    hold.release();
    assert_eq!(cleaning.await.unwrap().unwrap(), []);
    for key in (0..BRANCH_COUNT).flat_map(list_keys).step_by(97) {
        assert_eq!(node.read_value(&key).await, Some(vec![1; 20]));
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_on_a_full_volume_wait_for_a_stalled_checkpoint() {
    let node = create_loaded_node().await;
    // The files that the last checkpoint has replaced would add to the free space.
    sleep(Duration::from_secs(10)).await;
    node.disk.set_capacity(node.disk.get_used_bytes() + (3 << 20));
    sleep(Duration::from_secs(10)).await;
    assert!(node.engine.get_status().is_storage_full);
    let hold = node.scheduler.hold_point("checkpoint.before_cut");
    let delete_rows = async |index: usize| {
        // The monitor updates the throttle at intervals.
        sleep(Duration::from_millis(100)).await;
        node.start(&format!("delete{index}"), list_keys(index).map(|key| delete(&key)).collect(), Commit)
            .await
    };
    let mut index = 0;
    let refusal = loop {
        let result = delete_rows(index).await;
        assert_within_limit(&node);
        index += 1;
        if let Err(refusal) = result {
            break refusal;
        }
    };
    assert_eq!(refusal.code(), ErrorCode::Overloaded);
    let memtable_bytes = node.engine.get_status().index.memtable_bytes;
    assert!(memtable_bytes > 2 * CHECKPOINT_MEMTABLE_BYTES, "refused with only {memtable_bytes} bytes");

    hold.release();
    delete_rows(index).await.unwrap();
}
