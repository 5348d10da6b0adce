//! A node without followers finds damage that no request meets.

mod index_salvage;

use std::time::Duration;

use tokio::time::sleep;
use xalog_proto::Completion;

use crate::support::*;

const FIRST_PASS_DURATION: Duration = Duration::from_secs(35);

async fn create_checkpointed_node() -> TestNode {
    let node = TestNode::create(get_small_options());
    node.start("row", vec![put("key", "value")], Completion::Commit).await.unwrap();
    node.start("heuristic", vec![put("other", "value")], Completion::Prepare).await.unwrap();
    node.roll_back("heuristic", Some("a reason")).await.unwrap();
    node.engine.write_checkpoint().await.unwrap();
    node
}

#[tokio::test(start_paused = true)]
async fn scrubbing_repairs_every_file_of_the_index() {
    let node = create_checkpointed_node().await;
    node.disk.list_files("/data/index").iter().for_each(|path| node.disk.flip_bit(path, 20, 0));
    sleep(FIRST_PASS_DURATION).await;
    let status = node.engine.get_status();
    assert!(status.index_repair_count > 0 && status.scrubbed_bytes > status.index.disk_bytes);
    assert_eq!((status.index.damaged_table_count, status.damaged_segment_count), (0, 0));
    let node = node.lose_power().await;
    assert!(!node.engine.get_status().recovery.was_rebuilt);
    assert_eq!(node.read_value("key").await.unwrap(), b"value");
    sleep(FIRST_PASS_DURATION).await;
    assert_eq!(node.engine.get_status().index_repair_count, 0);
}

#[tokio::test(start_paused = true)]
async fn scrubbing_replaces_a_damaged_checkpoint_and_reports_a_damaged_segment() {
    let node = create_checkpointed_node().await;
    node.disk.flip_bit("/data/index/checkpoint", 20, 0);
    node.disk.flip_bit("/data/index/checkpoint.copy", 20, 0);
    node.disk.flip_bit("/data/log/head-000000000000.segment", 20, 0);
    sleep(FIRST_PASS_DURATION).await;
    assert_eq!(node.engine.get_status().damaged_segment_count, 1);
    assert!(!node.lose_power().await.engine.get_status().recovery.was_rebuilt);
}

/// Damages a table, and the only record of a deleted key. Another key, `key`, is written after that.
async fn create_node_with_table_and_record_damage() -> TestNode {
    let node = TestNode::create(get_small_options());
    for (name, operation) in
        [("first", put("dead key", "")), ("second", delete("dead key")), ("third", put("key", "value"))]
    {
        node.start(name, vec![operation], Completion::Commit).await.unwrap();
    }
    node.engine.write_checkpoint().await.unwrap();
    let node = node.lose_power().await;
    let path = "/data/log/head-000000000000.segment";
    let offset = node.disk.read_file(path).windows(8).position(|bytes| bytes == b"dead key").unwrap();
    node.disk.flip_bit(path, offset as u64, 0);
    let paths = node.disk.list_files("/data/index");
    paths.iter().filter(|path| !path.ends_with("checkpoint")).for_each(|path| node.disk.flip_bit(path, 0, 0));
    sleep(FIRST_PASS_DURATION).await;
    node
}

#[tokio::test(start_paused = true)]
async fn a_read_that_waits_for_a_failing_repair_names_the_damaged_record() {
    let message =
        create_node_with_table_and_record_damage().await.read(get("dead key")).await.unwrap_err().message;
    assert!(
        message.contains(".table") && message.contains("head-000000000000.segment at offset"),
        "{message}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_later_row_is_readable_although_a_table_and_a_dead_record_are_damaged() {
    assert_eq!(create_node_with_table_and_record_damage().await.read_value("key").await.unwrap(), b"value");
}

/// An open bug; see `journal/bugs/k26-repair-fails-at-dead-record.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an intact row is unreadable")]
async fn a_table_is_repaired_although_a_dead_record_is_damaged() {
    create_node_with_table_and_record_damage()
        .await
        .read(scan("", "", 10))
        .await
        .expect("an intact row is unreadable");
}

#[tokio::test(start_paused = true)]
async fn a_start_without_any_table_lists_heuristic_decisions_without_a_rebuild() {
    let node = create_checkpointed_node().await;
    let paths = node.disk.list_files("/data/index");
    paths.iter().filter(|path| !path.ends_with("checkpoint")).for_each(|path| node.disk.delete_file(path));
    let node = node.lose_power().await;
    let status = node.engine.get_status();
    assert!(!status.recovery.was_rebuilt && status.index.damaged_table_count > 0);
    assert_eq!(node.recover(0, Vec::new()).await.heuristic_branches.len(), 1);
}
