//! The branch memory that requests take while they wait, and scans that find none.

use std::{cell::RefCell, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xalog_engine::EngineOptions;
use xalog_platform::simulated_scheduler::BLOCKING_JOB_POINT;
use xalog_proto::{
    Completion::{Commit, Prepare},
    operation::Kind,
    *,
};

use crate::support::*;

const LONG_TIMEOUT_MS: u32 = 30_000;
const PAUSE: Duration = Duration::from_secs(1);

fn create_node(max_branch_memory_bytes: usize) -> TestNode {
    let mut options = EngineOptions { segment_size: 1 << 20, ..get_small_options() };
    options.limits.max_branch_memory_bytes = max_branch_memory_bytes;
    TestNode::create(options)
}

fn get_memory_bytes(node: &TestNode) -> usize {
    node.engine.get_status().branch_memory_bytes as usize
}

fn scan_all(scan: Scan) -> Operation {
    Operation { kind: Some(Kind::Scan(scan)) }
}

async fn send_request(node: &TestNode, request: Request) -> Result<Response, Error> {
    match node.engine.handle_durably(request, &"test".into()).await.unwrap() {
        Response::Error(error) => Err(error),
        response => Ok(response),
    }
}

async fn read_waiting(node: &TestNode, operations: Vec<Operation>) -> Result<Vec<OperationResult>, Error> {
    let request = Request::Read(ReadRequest { operations, lock_timeout_ms: Some(LONG_TIMEOUT_MS) });
    let Response::Read(response) = send_request(node, request).await? else {
        panic!("expected a ReadResponse")
    };
    Ok(response.results)
}

async fn load_rows(node: &TestNode, row_count: usize) {
    for start in (0..row_count).step_by(100) {
        let operations = (start..start + 100).map(|index| put(&format!("{index:05}"), "v")).collect();
        node.start(&format!("load-{start}"), operations, Commit).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_says_whether_the_branch_alone_exceeds_the_branch_memory() {
    let node = create_node(200_000);
    node.start("holder", vec![put("held", "v".repeat(120_000))], Completion::Unspecified).await.unwrap();
    for (value_length, exceeds_alone) in [(120_000, false), (210_000, true)] {
        let operations = vec![put("key", "v".repeat(value_length))];
        let error = node.start(&format!("branch-{value_length}"), operations, Commit).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::Overloaded);
        assert_eq!(error.message.contains("raise --branch-memory"), exceeds_alone, "{}", error.message);
    }
}

#[tokio::test(start_paused = true)]
async fn parallel_scans_that_exceed_the_branch_memory_all_make_progress() {
    const ROW_COUNT: usize = 10_000;
    // One response takes 220 kB.
    let node = create_node(200_000);
    load_rows(&node, ROW_COUNT).await;
    node.disk.set_cache_miss_probability(1.0);
    let finished_counts = RefCell::new([0usize; 13]);
    join_all((0..13).map(async |index| {
        for round in 0..5 {
            let response =
                node.start(&format!("{index}-{round}"), vec![scan("", "", 0)], Commit).await.unwrap();
            assert_eq!(response.results[0].rows.len(), ROW_COUNT);
            let mut counts = finished_counts.borrow_mut();
            counts[index] += 1;
            assert!(
                counts.iter().all(|count| count + 2 >= counts[index]),
                "a caller has starved: {counts:?}"
            );
        }
    }))
    .await;
    assert_eq!(get_memory_bytes(&node), 0);
}

#[tokio::test(start_paused = true)]
async fn a_scan_beyond_the_branch_memory_delays_no_other_while_it_waits_for_a_lock() {
    let node = create_node(200_000);
    load_rows(&node, 10_000).await;
    node.start("holder", vec![put("x", "v")], Prepare).await.unwrap();
    let waiter = node.start_waiting("waiter", vec![scan("", "", 0)], Commit, LONG_TIMEOUT_MS);
    let others = async {
        sleep(PAUSE).await;
        let response = node.start("other", vec![scan("", "a", 0)], Commit).await.unwrap();
        assert_eq!(response.results[0].rows.len(), 10_000);
        // This one would keep its rows during its wait.
        let operations = vec![scan("", "a", 0), get("x")];
        let result = node.start_waiting("keeper", operations, Commit, LONG_TIMEOUT_MS).await;
        assert_eq!(get_code(result), ErrorCode::Overloaded);
        node.commit("holder").await.unwrap();
    };
    assert_eq!(tokio::join!(waiter, others).0.unwrap().results[0].rows.len(), 10_001);
    assert_eq!(get_memory_bytes(&node), 0);
}

#[tokio::test(start_paused = true)]
async fn the_rows_and_keys_of_a_waiting_read_stay_charged() {
    let node = create_node(64 << 20);
    load_rows(&node, 10_000).await;
    node.start("holder", vec![put("x", "v")], Prepare).await.unwrap();
    let long_keys = (0..500).map(|index| get(&format!("{index:>2000}")));
    // The first takes no lock, so it keeps its rows. The second releases its locks, and starts again.
    let cases = [
        (
            vec![scan_all(Scan { end_key: "a".into(), read_committed: true, ..Scan::default() }), get("x")],
            10_000 * size_of::<KeyValue>(),
        ),
        ([get("a"), get("x")].into_iter().chain(long_keys).collect(), 500 * 2000),
    ];
    for (operations, min_bytes) in cases {
        let measure_memory = async {
            sleep(PAUSE).await;
            get_memory_bytes(&node)
        };
        let (result, byte_count) = tokio::join!(read_waiting(&node, operations), measure_memory);
        assert_eq!(get_code(result), ErrorCode::LockConflict);
        assert!(byte_count > min_bytes, "{byte_count} bytes were charged, expected more than {min_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_execute_is_charged_while_it_waits_for_the_lookup_of_its_xid() {
    let node = create_node(64 << 20);
    load_rows(&node, 100).await;
    node.engine.write_checkpoint().await.unwrap();
    let node = node.lose_power().await;
    node.disk.set_cache_miss_probability(1.0);
    let hold = node.scheduler.hold_point(BLOCKING_JOB_POINT);
    let measure_memory = async {
        sleep(PAUSE).await;
        let byte_count = get_memory_bytes(&node);
        drop(hold);
        byte_count
    };
    let (result, byte_count) =
        tokio::join!(node.start("load-0", vec![put("x", vec![1; 1 << 20])], Commit), measure_memory);
    assert_eq!(get_code(result), ErrorCode::DuplicateXid);
    assert!(byte_count > 1 << 20, "{byte_count} bytes were charged");
    assert_eq!(get_memory_bytes(&node), 0);
}

#[tokio::test(start_paused = true)]
async fn an_oversized_context_is_refused_before_any_lock_wait() {
    let node = TestNode::create(get_small_options());
    node.start("holder", vec![put("x", "v")], Prepare).await.unwrap();
    let start_time = Instant::now();
    let request = ExecuteRequest {
        xid: to_xid("oversized"),
        operations: vec![put("x", "w")],
        completion: Prepare.into(),
        coordinator_context: vec![0; 4097],
        lock_timeout_ms: Some(LONG_TIMEOUT_MS),
        ..Default::default()
    };
    let error = node.execute(request).await.unwrap_err();
    assert_eq!((error.code(), error.state()), (ErrorCode::InvalidArgument, BranchState::RolledBack));
    assert_eq!(error.message, "coordinator_context length is 4097, which exceeds the limit of 4096");
    assert!(start_time.elapsed() < PAUSE);
}

#[tokio::test(start_paused = true)]
async fn an_unlocked_scan_waits_for_the_writers_at_its_arrival_and_for_no_later_one() {
    for (reverse, keys) in [(false, ["a", "b", "c", "d"]), (true, ["d", "c", "b", "a"])] {
        let node = TestNode::create(get_small_options());
        node.start("first", vec![put(keys[0], "v")], Prepare).await.unwrap();
        node.start("second", vec![increment(keys[2], 1)], Prepare).await.unwrap();
        node.start("third", vec![put(keys[3], "v")], Prepare).await.unwrap();
        let scan = scan_all(Scan { read_committed: true, reverse, ..Scan::default() });
        let write = async {
            sleep(PAUSE).await;
            node.start("later", vec![put(keys[1], "v"), increment(keys[2], 10)], Prepare).await.unwrap();
            for name in ["first", "second", "third"] {
                node.commit(name).await.unwrap();
                sleep(PAUSE).await;
            }
        };
        let results = tokio::join!(read_waiting(&node, vec![scan]), write).0.unwrap();
        let rows = Vec::from_iter(results[0].rows.iter().map(|row| (&row.key[..], &row.value[..])));
        let expected = [(keys[0], &b"v"[..]), (keys[2], &1i64.to_be_bytes()), (keys[3], b"v")];
        assert_eq!(rows, expected.map(|(key, value)| (key.as_bytes(), value)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_last_committed_scan_over_keys_that_its_read_found_absent_takes_no_range_lock() {
    let node = TestNode::create(get_small_options());
    node.start("load", vec![put("x", "old")], Commit).await.unwrap();
    node.start("holder", vec![put("x", "new")], Prepare).await.unwrap();
    let scan = scan_all(Scan { last_committed: true, ..Scan::default() });
    let operations = (0..32).map(|index| get(&format!("absent-{index}"))).chain([scan]).collect();
    let page = read_waiting(&node, operations).await.unwrap().pop().unwrap();
    assert_eq!(page.rows, [KeyValue { key: "x".into(), value: "old".into() }]);
    assert!(page.has_undecided_write);
}

#[tokio::test(start_paused = true)]
async fn a_scan_leaves_the_overcommit_queue_at_its_deadline_and_when_its_branch_ends() {
    const READ_POINT: &str = "read.before_lookup";
    let node = create_node(200_000);
    load_rows(&node, 10_000).await;
    let scan_rows = || scan("", "a", 0);
    let count_reads = || node.scheduler.get_visit_counts()[READ_POINT];
    let earlier_read_count = count_reads();
    node.start("first", vec![scan_rows()], Commit).await.unwrap();
    // This scan stops at its last read, and keeps the permit for as long as it is not polled.
    let hold = node.scheduler.hold_point_after(READ_POINT, count_reads() - earlier_read_count - 1);
    let mut permit_holder = Box::pin(node.start("holder", vec![scan_rows()], Commit));
    assert!(tokio::time::timeout(PAUSE, &mut permit_holder).await.is_err());
    drop(hold);
    let create_request = |name, remaining_time_ms| ExecuteRequest {
        xid: to_xid(name),
        operations: vec![put("x", "v"), scan_rows()],
        completion: Commit.into(),
        remaining_time_ms,
        ..Default::default()
    };

    let start_time = Instant::now();
    let error = node.execute(create_request("expired", Some(200))).await.unwrap_err();
    assert_eq!((error.code(), error.state()), (ErrorCode::Overloaded, BranchState::RolledBack));
    assert_eq!(start_time.elapsed().as_millis() / 100, 2, "{error:?}");

    let start_time = Instant::now();
    let roll_back = async {
        sleep(PAUSE).await;
        let request = RollbackRequest { xid: to_xid("cancelled"), ..Default::default() };
        send_request(&node, Request::Rollback(request)).await.unwrap();
    };
    let (result, ()) = tokio::join!(node.execute(create_request("cancelled", None)), roll_back);
    assert_eq!(get_code(result), ErrorCode::AlreadyDecided);
    assert_eq!(start_time.elapsed().as_secs(), PAUSE.as_secs());
    assert_eq!(permit_holder.await.unwrap().results[0].rows.len(), 10_000);
    assert_eq!(get_memory_bytes(&node), 0);
}
