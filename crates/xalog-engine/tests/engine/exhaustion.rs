//! Reads that fail because the process lacks memory or file descriptors.

use std::time::Duration;

use xalog_engine::EngineOptions;
use xalog_log::SegmentId;
use xalog_platform::simulated_disk::{Fault, FaultEffect, IoKind};
use xalog_proto::{
    Completion::{Commit, Prepare},
    ErrorCode,
};

use crate::support::*;

fn exhaust_next_read(node: &TestNode, path_substring: &'static str) {
    node.disk.schedule_fault(Fault {
        effect: FaultEffect::Exhaustion,
        ..Fault::fail_next(IoKind::Read, path_substring)
    });
}

#[tokio::test(start_paused = true)]
async fn a_read_of_the_log_or_the_index_is_refused_and_reports_no_damage() {
    for path_substring in ["/log/", ".table"] {
        let node = TestNode::create(get_small_options());
        node.start("load", vec![put("key", [1; 20_000])], Commit).await.unwrap();
        node.engine.write_checkpoint().await.unwrap();
        let node = node.lose_power().await;

        // Compaction reads the tables too.
        (0..1000).for_each(|_| exhaust_next_read(&node, path_substring));
        tokio::time::sleep(Duration::from_secs(5)).await;
        let error = node.read(get("key")).await.map(drop).unwrap_err();
        node.disk.cancel_faults();
        assert_eq!((error.code(), error.retryable), (ErrorCode::Overloaded, true), "{error:?}");
        assert!(error.message.contains(path_substring), "{error:?}");
        assert_eq!(node.read_value("key").await, Some(vec![1; 20_000]));
        assert_eq!(node.engine.get_status().damaged_read_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_cleaner_returns_to_a_segment_that_it_could_not_read() {
    let node = TestNode::create(get_small_options());
    exhaust_next_read(&node, "/log/");
    node.overwrite_other_keys(0, 2_000_000).await;
    tokio::time::sleep(Duration::from_secs(20)).await;
    node.engine.clean_log().await.unwrap();

    let faults = node.disk.take_injected_faults();
    assert_eq!(faults.len(), 1);
    assert_eq!(node.engine.get_status().damaged_segment_count, 0);
    assert!(!node.disk.list_files("/data/log").contains(&faults[0].path), "{faults:?} was not cleaned");
}

#[tokio::test(start_paused = true)]
async fn the_cleaner_finishes_a_pass_although_it_cannot_read_its_output_after_the_copy() {
    check_swap_with_exhausted_reads("sealed", false).await;
}

#[tokio::test(start_paused = true)]
async fn a_swap_reads_no_index_table() {
    check_swap_with_exhausted_reads(".table", true).await;
}

async fn check_swap_with_exhausted_reads(path_substring: &'static str, is_expected_to_finish: bool) {
    let node = TestNode::create(get_small_options());
    let hold = node.scheduler.hold_point("cleaner.after_publish");
    for key in ["kept", "replaced"] {
        node.start(key, vec![put(key, "old")], Commit).await.unwrap();
    }
    node.overwrite_other_keys(0, 200_000).await;
    let cleaning = tokio::spawn({
        let engine = node.engine.clone();
        async move { engine.clean_log().await }
    });
    while !hold.is_reached() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    // The swap must not revert this write, which is in a table that nothing has read yet.
    node.start("replacement", vec![put("replaced", "new")], Commit).await.unwrap();
    node.engine.write_checkpoint().await.unwrap();
    (0..1000).for_each(|_| exhaust_next_read(&node, path_substring));
    hold.release();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(cleaning.is_finished(), is_expected_to_finish);
    node.disk.cancel_faults();
    cleaning.await.unwrap().unwrap();

    let node = node.lose_power().await;
    assert_eq!(node.read_value("kept").await, Some("old".into()));
    assert_eq!(node.read_value("replaced").await, Some("new".into()));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_swap_does_not_revert_writes_to_the_rows_that_its_first_attempt_moved() {
    let node = TestNode::create(EngineOptions { is_cleaner_enabled: false, ..get_small_options() });
    let keys = ["deleted", "kept", "overwritten", "unlocated"];
    node.start("load", keys.map(|key| put(key, "old")).into(), Commit).await.unwrap();
    node.overwrite_other_keys(0, 200_000).await;
    // A branch that outlives a restart does not name the offset that it replaces, so the swap reads a table.
    node.start("restored", vec![put("unlocated", "new")], Prepare).await.unwrap();
    let node = node.lose_power().await;
    let mut hold = node.scheduler.hold_point("cleaner.after_publish");
    let cleaning = tokio::spawn({
        let engine = node.engine.clone();
        async move { engine.clean_segments(vec![SegmentId::from_head_number(0)]).await }
    });
    hold.wait_until_reached().await;
    node.commit("restored").await.unwrap();
    node.engine.write_checkpoint().await.unwrap();
    (0..1000).for_each(|_| exhaust_next_read(&node, ".table"));
    hold.release();
    tokio::time::sleep(Duration::from_millis(1050)).await;
    node.start("~late", vec![delete("deleted"), put("overwritten", "new")], Commit).await.unwrap();
    node.engine.write_checkpoint().await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(!cleaning.is_finished(), "{:?}", cleaning.await);
    node.disk.cancel_faults();
    cleaning.await.unwrap().unwrap();

    let node = node.lose_power().await;
    for (key, expected_value) in keys.into_iter().zip([None, Some("old"), Some("new"), Some("new")]) {
        assert_eq!(node.read_value(key).await, expected_value.map(Vec::from), "key {key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_waits_until_it_can_read_the_newest_sealed_segment() {
    let node = TestNode::create(EngineOptions { is_cleaner_enabled: false, ..get_small_options() });
    node.start("row", vec![put("key", "value")], Commit).await.unwrap();
    node.overwrite_other_keys(0, 200_000).await;
    assert_eq!(node.engine.clean_segments(vec![SegmentId::from_head_number(0)]).await.unwrap(), []);
    (0..3).for_each(|_| exhaust_next_read(&node, "sealed"));
    node.engine.write_checkpoint().await.unwrap();
    assert_eq!(node.disk.take_injected_faults().len(), 3);
    assert_eq!(node.lose_power().await.read_value("key").await.unwrap(), b"value");
}
