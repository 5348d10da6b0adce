//! Two leaders clean one log differently, and a rollback of one volume pairs the index of one with the other's log.

use std::{path::PathBuf, sync::Arc};

use xalog_engine::EngineOptions;
use xalog_log::SegmentId;
use xalog_proto::Completion;

use crate::support::*;

const ROW_COUNT: usize = 8;

fn get_options() -> EngineOptions {
    EngineOptions { is_cleaner_enabled: false, ..get_small_options() }
}

fn get_value(index: usize) -> Vec<u8> {
    vec![index as u8; 1000]
}

async fn create_node() -> TestNode {
    let node = TestNode::create(get_options());
    let operations = (0..ROW_COUNT).map(|index| put(&index.to_string(), get_value(index))).collect();
    node.start("rows", operations, Completion::Commit).await.unwrap();
    node.overwrite_other_keys(0, 256 << 10).await;
    node.engine.write_checkpoint().await.unwrap();
    node
}

async fn clean_first_segment(node: &TestNode) {
    assert_eq!(node.engine.clean_segments(vec![SegmentId::from_head_number(0)]).await.unwrap(), []);
    node.engine.write_checkpoint().await.unwrap();
}

/// The successor deletes row 0, so the other rows have other offsets in its output.
async fn clean_on_two_leaders() -> (TestNode, TestNode) {
    let first = create_node().await;
    let successor = TestNode::open(Arc::new(first.disk.fork(2)), get_options());
    clean_first_segment(&first).await;
    successor.start("deletion", vec![delete("0")], Completion::Commit).await.unwrap();
    clean_first_segment(&successor).await;
    first.engine.close().await;
    successor.engine.close().await;
    (first, successor)
}

fn copy_files(source: &TestNode, target: &TestNode, paths: Vec<PathBuf>) {
    paths.iter().for_each(|path| target.disk.write_file(path, &source.disk.read_file(path)));
}

fn replace_index(source: &TestNode, target: &TestNode) {
    delete_index(&target.disk);
    copy_files(source, target, source.disk.list_files("/data/index"));
}

async fn restart_and_check_rows(node: TestNode) -> TestNode {
    let node = node.lose_power().await;
    for index in 1..ROW_COUNT {
        assert_eq!(node.read_value(&index.to_string()).await, Some(get_value(index)));
    }
    node
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_is_not_used_for_the_output_of_a_later_leader() {
    let (first, successor) = clean_on_two_leaders().await;
    replace_index(&first, &successor);
    assert_eq!(restart_and_check_rows(successor).await.read_value("0").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_is_not_used_for_the_output_of_an_earlier_leader() {
    let (first, successor) = clean_on_two_leaders().await;
    let log = first.engine.get_log();
    let outputs = log.list_segments().into_iter().filter(|segment| !segment.is_head());
    copy_files(&first, &successor, outputs.map(|segment| log.get_segment_path(segment)).collect());
    assert_eq!(restart_and_check_rows(successor).await.read_value("0").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_is_used_for_its_own_output_and_that_of_an_earlier_incarnation() {
    let (_, mut node) = clean_on_two_leaders().await;
    for _ in 0..2 {
        node = restart_and_check_rows(node).await;
        assert!(!node.engine.get_status().recovery.was_rebuilt);
        node.engine.write_checkpoint().await.unwrap();
    }
}

/// The cleaner would never remove that segment, nor keep the tombstones that hide its values.
#[tokio::test(start_paused = true)]
async fn a_checkpoint_is_not_used_for_a_log_with_a_segment_that_it_has_forgotten() {
    let first = TestNode::create(get_options());
    first.overwrite_other_keys(0, 96 << 10).await;
    let deletions = (0..10).map(|index| delete(&format!("~{index}"))).collect();
    first.start("deletions", deletions, Completion::Commit).await.unwrap();
    first.engine.write_checkpoint().await.unwrap();
    let successor = TestNode::open(Arc::new(first.disk.fork(2)), get_options());
    successor.engine.close().await;
    clean_first_segment(&first).await;
    first.engine.close().await;
    assert!(first.engine.get_log().list_segments().into_iter().all(SegmentId::is_head));
    replace_index(&first, &successor);
    assert!(successor.lose_power().await.engine.get_status().recovery.was_rebuilt);
}
