//! Requests that need the disk, when there are more than it can serve.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use tokio::time::sleep;
use xalog_platform::{simulated_disk::IoKind, simulated_scheduler::BLOCKING_JOB_POINT};
use xalog_proto::{
    Completion::Commit, CreateSnapshotRequest, ErrorCode, Operation, ReadRequest, Request, Response, Scan,
    operation::Kind,
};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn an_overloaded_disk_finishes_admitted_branches_and_refuses_the_rest() {
    let node = TestNode::create(get_small_options());
    let keys: Vec<String> = (0..300).map(|index| format!("key{index:03}")).collect();
    node.start("load", keys.iter().map(|key| put(key, [1; 5000])).collect(), Commit).await.unwrap();
    node.engine.write_checkpoint().await.unwrap();
    let node = node.lose_power().await;

    let hold = node.scheduler.hold_point(BLOCKING_JOB_POINT);
    let branches = join_all(keys.iter().map(|key| node.start(key, vec![get(key), put(key, [2])], Commit)));
    let resume_disk = async {
        sleep(Duration::from_secs(5)).await;
        drop(hold);
    };
    let (results, ()) = tokio::join!(branches, resume_disk);

    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 128);
    for (key, result) in keys.iter().zip(results) {
        let expected = if result.is_ok() { vec![2] } else { vec![1; 5000] };
        assert!(result.err().is_none_or(|error| error.code() == ErrorCode::Overloaded));
        assert_eq!(node.read_value(key).await, Some(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_read_does_not_wait_for_the_backlog_of_another_client() {
    let node = TestNode::create(get_small_options());
    node.start("load", vec![put("key", [1; 5000])], Commit).await.unwrap();
    node.disk.set_cache_miss_probability(1.0);
    let finished_count = Cell::new(0);
    let read_value = async |client: &str| {
        let request = Request::Read(ReadRequest { operations: vec![get("key")], lock_timeout_ms: None });
        assert!(matches!(
            node.engine.handle_request(request, &client.into()).await.response,
            Response::Read(_)
        ));
        finished_count.replace(finished_count.get() + 1)
    };
    let hold = node.scheduler.hold_point(BLOCKING_JOB_POINT);
    let late_read = async {
        sleep(Duration::from_millis(100)).await;
        let resume_disk = async {
            sleep(Duration::from_millis(100)).await;
            drop(hold);
        };
        tokio::join!(read_value("late"), resume_disk).0
    };
    let (_, earlier_count) = tokio::join!(join_all((0..3000).map(|_| read_value("busy"))), late_read);
    assert!(earlier_count < 1000, "{earlier_count} of 3,000 reads finished first");
}

#[tokio::test(start_paused = true)]
async fn the_log_is_read_ahead_once_and_only_when_cold_reads_queue_up() {
    let node = TestNode::create(get_small_options());
    // The value is too large for the value cache.
    node.start("load", vec![put("key", [1; 5000])], Commit).await.unwrap();
    let node = node.lose_power().await;
    node.disk.set_cache_miss_probability(1.0);
    sleep(Duration::from_secs(60)).await;

    // Each read waits for 10 ms.
    let count_reads_at_depth = async |queue_depth: usize| {
        let initial_count = node.disk.get_operation_count(Some(IoKind::Read));
        for _ in 0..2400 / queue_depth {
            let hold = node.scheduler.hold_point(BLOCKING_JOB_POINT);
            let resume_disk = async {
                sleep(Duration::from_millis(10)).await;
                drop(hold);
            };
            let (values, ()) =
                tokio::join!(join_all((0..queue_depth).map(|_| node.read_value("key"))), resume_disk);
            assert!(values.iter().all(|value| *value == Some(vec![1; 5000])));
        }
        sleep(Duration::from_secs(1)).await;
        node.disk.get_operation_count(Some(IoKind::Read)) - initial_count
    };
    assert_eq!(node.read_value("key").await, Some(vec![1; 5000]));
    let mut counts = Vec::new();
    for queue_depth in [1, 24, 48, 48] {
        counts.push(count_reads_at_depth(queue_depth).await);
    }
    assert!(
        counts[1] == counts[0] && counts[2] > counts[0] && counts[3] == counts[0],
        "read counts are {counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn the_first_miss_of_a_request_reads_its_later_rows_without_locking_them() {
    let node = TestNode::create(xalog_engine::EngineOptions { cache_size: 64 << 20, ..get_small_options() });
    let keys = ["a", "b", "c", "d"];
    node.start("load", keys.map(|key| put(key, key)).into(), Commit).await.unwrap();
    node.engine.write_checkpoint().await.unwrap();
    let node = node.lose_power().await;
    node.start("writer", vec![delete("b")], xalog_proto::Completion::Prepare).await.unwrap();
    node.disk.set_cache_miss_probability(1.0);

    let request =
        Request::Read(ReadRequest { operations: keys.map(get).into(), lock_timeout_ms: Some(10_000) });
    let client = "test".into();
    let commit_writer = async {
        sleep(Duration::from_millis(10)).await;
        let hold = node.scheduler.hold_point(BLOCKING_JOB_POINT);
        node.commit("writer").await.unwrap();
        hold
    };
    let read = tokio::time::timeout(Duration::from_secs(5), node.engine.handle_request(request, &client));
    let (reply, _hold) = tokio::join!(read, commit_writer);
    let response = reply.expect("the rows after the locked one were not read ahead").response;
    let Response::Read(response) = response else { panic!("{response:?}") };
    assert!(response.results.iter().map(|result| result.value()).eq(["a", "", "c", "d"].map(str::as_bytes)));
}

#[tokio::test(start_paused = true)]
async fn the_puts_of_rows_that_a_request_reads_first_start_no_further_reads() {
    let count_reads = async |operations: Vec<Operation>| {
        let node =
            TestNode::create(xalog_engine::EngineOptions { cache_size: 64 << 20, ..get_small_options() });
        node.start("load", vec![put("a", "1"), put("b", "1")], Commit).await.unwrap();
        node.engine.write_checkpoint().await.unwrap();
        let node = node.lose_power().await;
        node.disk.set_cache_miss_probability(1.0);
        let initial_count = node.disk.get_operation_count(Some(IoKind::Read));
        node.start("z", operations, xalog_proto::Completion::Prepare).await.unwrap();
        node.disk.get_operation_count(Some(IoKind::Read)) - initial_count
    };
    let read_count = count_reads(vec![get("a"), get("b"), put("z", "")]).await;
    assert_eq!(count_reads(vec![get("a"), get("b"), put("a", "2"), put("b", "2")]).await, read_count);
}

#[tokio::test(start_paused = true)]
async fn scans_of_a_snapshot_run_four_small_pages_at_once_and_take_no_admission_from_a_cold_read() {
    let node = TestNode::create(get_small_options());
    let rows = (0..100).map(|index| put(&format!("key{index}"), [1; 5000]));
    node.start("load", rows.collect(), Commit).await.unwrap();
    let request = Request::CreateSnapshot(CreateSnapshotRequest::default());
    let response = node.engine.handle_durably(request, &"test".into()).await.unwrap();
    let Response::CreateSnapshot(snapshot) = response else { panic!("{response:?}") };
    let scan =
        Operation { kind: Some(Kind::Scan(Scan { snapshot_id: snapshot.snapshot_id, ..Scan::default() })) };
    node.disk.set_cache_miss_probability(1.0);

    let hold = node.scheduler.hold_point(BLOCKING_JOB_POINT);
    let late_read = async {
        sleep(Duration::from_millis(100)).await;
        node.read_value("key0").await
    };
    let resume_disk = async {
        sleep(Duration::from_secs(10)).await;
        drop(hold);
    };
    let (pages, value, ()) =
        tokio::join!(join_all((0..200).map(|_| node.read(scan.clone()))), late_read, resume_disk);
    assert_eq!(value, Some(vec![1; 5000]));
    assert!(
        pages
            .iter()
            .all(|page| page.as_ref().err().is_none_or(|error| error.code() == ErrorCode::Overloaded))
    );
    let has_next_page = Vec::from_iter(pages.into_iter().flatten().map(|page| page.resume_key.is_some()));
    assert_eq!(has_next_page, [true; 4]);
}
