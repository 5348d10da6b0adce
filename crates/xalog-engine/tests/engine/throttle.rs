//! New branches are slowed, and their excess is refused, while the log or background work is behind.

use std::{collections::BTreeSet, pin::pin, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, timeout};
use xalog_engine::EngineOptions;
use xalog_platform::simulated_scheduler::Hold;
use xalog_proto::{
    Completion::{Commit, Unspecified},
    Error, ErrorCode, ExecuteRequest, PrepareRequest, Request, Response,
};

use crate::support::*;

const SEGMENT_SIZE: u64 = 64 << 10;

fn measure_segment_files(node: &TestNode) -> u64 {
    let mut paths = node.disk.list_files("/data/log");
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "segment"));
    paths.iter().map(|path| node.disk.read_file(path).len() as u64).sum()
}

/// Holds background work at `point`, and overwrites one key until a branch is refused. The backlog may
/// take half of the free space.
async fn check_log_bound(point: &'static str, free_segment_count: u64) {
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
    for index in 0..3000 {
        // The hold starts in the steady state, in which spare and recyclable files exist.
        if index == 300 {
            hold = Some(node.scheduler.hold_point(point));
            node.disk.set_capacity(node.disk.get_used_bytes() + free_segment_count * SEGMENT_SIZE);
        }
        refusal = overwrite_key(index).await.err();
        let max_segment_count = 13 + if hold.is_some() { free_segment_count / 2 } else { 0 };
        let byte_count = measure_segment_files(&node);
        assert!(
            byte_count <= max_segment_count * SEGMENT_SIZE,
            "the log has {byte_count} bytes after branch {index}"
        );
        if refusal.is_some() {
            break;
        }
    }
    assert_eq!(refusal.map(|error| error.code()), Some(ErrorCode::Overloaded));
    let segment_count = measure_segment_files(&node).div_ceil(SEGMENT_SIZE);
    assert!(segment_count >= free_segment_count / 2, "the log has {segment_count} segments");
    assert!(hold.take().is_some_and(|hold| hold.is_reached()));
    overwrite_key(3000).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_log_stays_bounded_while_a_pass_is_stalled() {
    check_log_bound("cleaner.after_copy", 20).await;
    check_log_bound("cleaner.after_copy", 100).await;
}

#[tokio::test(start_paused = true)]
async fn the_log_stays_bounded_while_retired_segments_await_their_removal() {
    check_log_bound("checkpoint.after_publish", 20).await;
}

/// Leaves more than 32 MiB of the log unsynced until the hold is dropped.
async fn stall_log(node: &TestNode) -> Hold {
    let mut hold = node.scheduler.hold_point("log.before_sync");
    for index in 0..5 {
        send_write(node, "loader", index, 7 << 20).await.unwrap();
    }
    hold.wait_until_reached().await;
    hold
}

/// Runs a one-phase commit without waiting for its sync.
async fn send_write(node: &TestNode, client: &str, index: usize, value_length: usize) -> Result<(), Error> {
    let name = format!("{client}/{index}");
    let request = ExecuteRequest {
        xid: to_xid(&name),
        operations: vec![put(&name, vec![1; value_length])],
        completion: Commit.into(),
        ..Default::default()
    };
    match node.engine.handle_request(Request::Execute(request), &client.into()).await.response {
        Response::Error(error) => Err(error),
        _ => Ok(()),
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_branch_starts_when_the_log_has_synced_although_no_other_request_arrives() {
    let node = TestNode::create(EngineOptions::default());
    let hold = stall_log(&node).await;
    let mut write = pin!(send_write(&node, "client", 0, 1));
    timeout(Duration::from_millis(500), &mut write).await.unwrap_err();
    drop(hold);
    write.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_pipeline_within_the_documented_bound_is_slowed_and_not_refused() {
    let node = TestNode::create(EngineOptions::default());
    let hold = stall_log(&node).await;
    let start_time = Instant::now();
    let writes = futures::stream::iter(0..100).for_each_concurrent(31, async |index| {
        send_write(&node, "client", index, 1 << 20).await.unwrap();
        assert!(start_time.elapsed() >= Duration::from_millis(1500));
    });
    tokio::join!(writes, async {
        sleep(Duration::from_millis(1500)).await;
        drop(hold);
    });
}

#[tokio::test(start_paused = true)]
async fn a_full_queue_refuses_at_once_and_keeps_room_for_another_client() {
    // Half of the queue's 64 MiB, with 4 KiB of overhead for each request.
    for (request_count, value_length, expected_counts) in [(5000, 1, 4096..=4096), (100, 1 << 20, 31..=32)] {
        let node = TestNode::create(EngineOptions::default());
        let hold = stall_log(&node).await;
        let mut writes: FuturesUnordered<_> =
            (0..request_count).map(|index| send_write(&node, "busy", index, value_length)).collect();
        let refusals: Vec<_> = writes.by_ref().take_until(sleep(Duration::from_millis(1))).collect().await;
        assert!(refusals.into_iter().all(|result| get_code(result) == ErrorCode::Overloaded));
        assert!(expected_counts.contains(&writes.len()), "{} requests wait", writes.len());
        assert_eq!(node.engine.get_status().admission_waiter_count, writes.len() as u64);

        let mut other_write = pin!(send_write(&node, "other", 0, value_length));
        timeout(Duration::from_millis(100), &mut other_write).await.unwrap_err();
        drop(writes);
        assert_eq!(node.engine.get_status().admission_waiter_count, 1);
        drop(hold);
        other_write.await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_lasting_stall_refuses_without_waiting_and_leaves_the_xid_unused() {
    let node = TestNode::create(EngineOptions::default());
    let hold = stall_log(&node).await;
    for expected_wait in [Duration::from_secs(2), Duration::ZERO] {
        let start_time = Instant::now();
        let error = send_write(&node, "client", 0, 1).await.unwrap_err();
        assert_eq!((error.code(), start_time.elapsed()), (ErrorCode::Overloaded, expected_wait));
        assert!(error.message.contains("unsynced bytes"), "{error:?}");
    }
    drop(hold);
    sleep(Duration::from_secs(1)).await;
    send_write(&node, "client", 0, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_branch_that_cannot_start_within_its_remaining_time_is_refused_with_a_retry_delay() {
    let node = TestNode::create(EngineOptions::default());
    let _hold = stall_log(&node).await;
    let mut retry_delays_us = BTreeSet::new();
    // The first request shows that the stall lasts at least 300 ms.
    for (remaining_time_ms, expected_wait_ms) in [(300, 300), (0, 0), (200, 0), (300, 0), (400, 400)] {
        let request = ExecuteRequest {
            xid: to_xid("x"),
            remaining_time_ms: Some(remaining_time_ms),
            ..Default::default()
        };
        let start_time = Instant::now();
        let error = node.execute(request).await.unwrap_err();
        assert_eq!(
            (error.code(), start_time.elapsed().as_millis()),
            (ErrorCode::Overloaded, expected_wait_ms)
        );
        assert!((150_000..750_000).contains(&error.retry_after_us), "{error:?}");
        assert!(retry_delays_us.insert(error.retry_after_us), "{error:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_pipeline_grows_no_further_once_it_has_waited_for_500_ms() {
    let node = TestNode::create(EngineOptions::default());
    let _hold = stall_log(&node).await;
    let mut writes = pin!(join_all((0..64).map(|index| send_write(&node, "busy", index, 1))));
    timeout(Duration::from_millis(500), &mut writes).await.unwrap_err();
    let try_write = |client| timeout(Duration::from_millis(1), send_write(&node, client, 64, 1));
    assert_eq!(get_code(try_write("busy").await.unwrap()), ErrorCode::Overloaded);
    try_write("other").await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn closing_the_engine_ends_the_wait_for_admission() {
    let node = TestNode::create(EngineOptions::default());
    let _hold = stall_log(&node).await;
    let mut write = pin!(send_write(&node, "client", 0, 1));
    timeout(Duration::from_millis(100), &mut write).await.unwrap_err();
    let _ = timeout(Duration::from_millis(100), node.engine.close()).await;
    assert_eq!(get_code(write.await), ErrorCode::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn the_write_rate_falls_gradually_with_the_backlog_and_waiters_resume_gradually() {
    let node = TestNode::create(EngineOptions { checkpoint_log_bytes: 4 << 20, ..EngineOptions::default() });
    node.engine.write_checkpoint().await.unwrap();
    let hold = node.scheduler.hold_point("checkpoint.after_flush");
    // The client offers up to 32 MiB/s.
    let (start_time, mut admission_times) = (Instant::now(), Vec::new());
    while send_write(&node, "client", admission_times.len(), 32 << 10).await.is_ok() {
        admission_times.push(start_time.elapsed());
        assert!(admission_times.len() < 700, "the backlog exceeds five checkpoint intervals");
        sleep(Duration::from_millis(1)).await;
    }
    // The durations of the last four runs of 16 writes, latest first.
    let durations: Vec<_> = admission_times.rchunks(16).take(4).map(|times| times[15] - times[0]).collect();
    assert!(durations.is_sorted_by(|later, earlier| *later > earlier.mul_f64(1.2)), "{durations:?}");

    sleep(Duration::from_secs(1)).await;
    let checkpoint_count = node.engine.get_status().checkpoint_count;
    drop(hold);
    while send_write(&node, "probe", 0, 1).await.is_err() {
        sleep(Duration::from_millis(1)).await;
    }
    assert!(node.engine.get_status().checkpoint_count > checkpoint_count);
    let mut writes = pin!(join_all((0..100).map(|index| send_write(&node, "burst", index, 32 << 10))));
    timeout(Duration::from_millis(20), &mut writes).await.unwrap_err();
    let waiter_count = node.engine.get_status().admission_waiter_count;
    assert!((50..100).contains(&waiter_count), "{waiter_count} requests wait");
    assert!(writes.await.iter().all(Result::is_ok));
    sleep(Duration::from_secs(1)).await;
    assert!(!node.engine.get_status().is_throttled);
}

#[tokio::test(start_paused = true)]
async fn the_later_requests_of_branches_keep_their_values_in_branch_memory_while_the_log_is_full() {
    for sends_prepare in [false, true] {
        let node = TestNode::create(EngineOptions::default());
        let operations = if sends_prepare { vec![put("key", vec![1; 400 << 10])] } else { vec![get("key")] };
        let branch_token = node.start("branch", operations, Unspecified).await.unwrap().branch_token;
        let hold = stall_log(&node).await;
        let xid = to_xid("branch");
        let request = match sends_prepare {
            true => Request::Prepare(PrepareRequest { xid, branch_token, ..Default::default() }),
            false => Request::Execute(ExecuteRequest {
                xid,
                branch_token,
                operations: vec![put("key", vec![1; 400 << 10])],
                completion: Commit.into(),
                ..Default::default()
            }),
        };
        let client = "client".into();
        let mut reply = pin!(node.engine.handle_request(request, &client));
        assert!(timeout(Duration::from_secs(10), &mut reply).await.is_err());
        assert!(node.engine.get_status().branch_memory_bytes >= 400 << 10);
        drop(hold);
        assert!(!matches!(reply.await.response, Response::Error(_)));
    }
}
