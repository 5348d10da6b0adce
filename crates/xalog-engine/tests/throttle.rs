//! New branches wait while the log or the cleaner is behind, and only that long.

mod support;

use std::time::Duration;

use support::*;
use tokio::time::{sleep, timeout};
use xalog_engine::EngineOptions;
use xalog_proto::{Completion::Commit, ErrorCode};

const SEGMENT_SIZE: u64 = 64 << 10;

fn measure_segment_files(node: &TestNode) -> u64 {
    let mut paths = node.disk.list_files("/data/log");
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "segment"));
    paths.iter().map(|path| node.disk.read_file(path).len() as u64).sum()
}

/// Holds background work at `point`, and overwrites one key until a branch is refused.
async fn check_log_bound(point: &'static str) {
    let node = TestNode::create(EngineOptions {
        segment_size: SEGMENT_SIZE,
        checkpoint_log_bytes: 2 * SEGMENT_SIZE,
        log_slack_bytes: 0,
        ..get_small_options()
    });
    let overwrite_key = async |index: u32| {
        // The monitor updates the throttle at intervals.
        sleep(Duration::from_millis(20)).await;
        node.start(&format!("x{index}"), vec![put("key", [1; 4000])], Commit).await
    };
    let (mut hold, mut refusal) = (None, None);
    for index in 0..1000 {
        // The hold starts in the steady state, in which spare and recyclable files exist.
        if index == 300 {
            hold = Some(node.scheduler.hold_point(point));
        }
        refusal = overwrite_key(index).await.err();
        let byte_count = measure_segment_files(&node);
        assert!(byte_count <= 13 * SEGMENT_SIZE, "the log has {byte_count} bytes after branch {index}");
        if refusal.is_some() {
            break;
        }
    }
    assert_eq!(refusal.map(|error| error.code()), Some(ErrorCode::Overloaded));
    assert!(hold.take().is_some_and(|hold| hold.is_reached()));
    overwrite_key(1000).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_log_stays_bounded_while_a_pass_is_stalled() {
    check_log_bound("cleaner.after_copy").await;
}

#[tokio::test(start_paused = true)]
async fn the_log_stays_bounded_while_retired_segments_await_their_removal() {
    check_log_bound("checkpoint.after_publish").await;
}

#[tokio::test(start_paused = true)]
async fn a_throttled_branch_starts_if_the_log_catches_up_just_before_it_waits() {
    let node = TestNode::create(EngineOptions::default());
    let mut sync_hold = node.scheduler.hold_point("log.before_sync");
    let mut wait_hold = node.scheduler.hold_point("throttle.before_sync_wait");
    let operations = (0..5).map(|index| put(&format!("key{index}"), vec![1; 7 << 20])).collect();
    let large_node = node.clone();
    let large_branch = tokio::spawn(async move { large_node.start("large", operations, Commit).await });
    sync_hold.wait_until_reached().await;
    let small_node = node.clone();
    let small_branch =
        tokio::spawn(async move { small_node.start("small", vec![put("a", "1")], Commit).await });
    wait_hold.wait_until_reached().await;

    sync_hold.release();
    large_branch.await.unwrap().unwrap();
    wait_hold.release();

    // No further record is appended, so a wait for one would last until the throttle's timeout.
    timeout(Duration::from_secs(5), small_branch).await.unwrap().unwrap().unwrap();
}
