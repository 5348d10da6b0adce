//! What a request holds while it waits and afterwards, and what ends its wait.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xalog_proto::{
    Completion::{Commit, Prepare, Unspecified},
    operation::Kind,
    *,
};

use crate::support::*;

const LONG_TIMEOUT_MS: u32 = 30_000;
const PAUSE: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_limited_scan_that_waited_locks_only_up_to_its_resume_key() {
    for (reverse, covered_key, other_key) in [(false, "q/1", "q/9"), (true, "q/9", "q/1")] {
        let node = TestNode::create(get_small_options());
        node.start("producer", vec![put("q/5", "row")], Prepare).await.unwrap();
        let operations = vec![build_scan("q/", "q0", 1, reverse), put("taken", "q/5")];
        let consumer = node.start_waiting("consumer", operations, Prepare, LONG_TIMEOUT_MS);
        let commit = async { (sleep(PAUSE).await, node.commit("producer").await.unwrap()) };
        assert_eq!(tokio::join!(consumer, commit).0.unwrap().results[0].rows.len(), 1);

        let check_locks = async |node: &TestNode, name: &str| {
            node.start(name, vec![put(other_key, "row")], Commit).await.unwrap();
            for key in [covered_key, "q/5"] {
                let result = node.start(&format!("{name}-{key}"), vec![put(key, "row")], Commit).await;
                assert_eq!(get_code(result), ErrorCode::LockConflict);
            }
        };
        check_locks(&node, "before").await;
        check_locks(&node.lose_power().await, "after").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_waits_for_a_stalled_branch_holds_no_other_key() {
    for awaited_operation in [get("b"), get_committed("b"), scan("b", "c", 0)] {
        let node = TestNode::create(get_small_options());
        node.start("stalled", vec![put("b", "1")], Prepare).await.unwrap();
        let request = ReadRequest {
            operations: vec![get("a"), awaited_operation],
            lock_timeout_ms: Some(LONG_TIMEOUT_MS),
        };
        let client = "test".into();
        let read = node.engine.handle_durably(Request::Read(request), &client);
        let write = async {
            sleep(PAUSE).await;
            node.start("writer", vec![put("a", "2")], Commit).await.unwrap();
            node.commit("stalled").await.unwrap();
        };
        let Response::Read(response) = tokio::join!(read, write).0.unwrap() else {
            panic!("the read failed")
        };
        let [first, second] = &response.results[..] else { panic!("{response:?}") };
        assert_eq!(first.value(), b"2");
        assert!(second.value() == b"1" || second.rows.len() == 1, "{second:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_read_keeps_its_timeout_and_names_the_operation() {
    let node = TestNode::create(get_small_options());
    node.start("stalled", vec![put("b", "1")], Prepare).await.unwrap();
    let request = ReadRequest { operations: vec![get("a"), get("b")], lock_timeout_ms: Some(1000) };
    let start_time = Instant::now();
    let response = node.engine.handle_durably(Request::Read(request), &"test".into()).await.unwrap();
    let Response::Error(error) = response else { panic!("{response:?}") };
    assert_eq!((error.operation_index, error.blocking_xid), (Some(1), to_xid("stalled")));
    assert_eq!(start_time.elapsed().as_millis() / 100, 10);
}

fn take_slots(slot_count: i64) -> Operation {
    let increment = Increment { key: "slots".into(), delta: -slot_count, minimum: Some(0), maximum: None };
    Operation { kind: Some(Kind::Increment(increment)) }
}

/// The branch `holder` has taken every slot.
async fn create_node_without_free_slots() -> TestNode {
    let node = TestNode::create(get_small_options());
    node.start("setup", vec![increment("slots", 100)], Commit).await.unwrap();
    node.start("holder", vec![take_slots(100)], Prepare).await.unwrap();
    node
}

#[tokio::test(start_paused = true)]
async fn a_rollback_ends_a_wait_that_holds_no_lock() {
    let committed_scan = Scan { read_committed: true, ..Scan::default() };
    for operation in
        [get_committed("slots"), Operation { kind: Some(Kind::Scan(committed_scan)) }, take_slots(1)]
    {
        let node = create_node_without_free_slots().await;
        let start_time = Instant::now();
        let waiter = node.start_waiting("waiter", vec![operation], Unspecified, LONG_TIMEOUT_MS);
        let rollback = async { (sleep(PAUSE).await, node.roll_back("waiter", None).await.unwrap()) };
        assert_eq!(get_code(tokio::join!(waiter, rollback).0), ErrorCode::AlreadyDecided);
        assert!(start_time.elapsed() < 2 * PAUSE, "the wait lasted until its timeout");
    }
}

#[tokio::test(start_paused = true)]
async fn any_number_of_increments_wait_for_their_lock_timeout() {
    let node = &create_node_without_free_slots().await;
    let book = async |index: u32| {
        node.start_waiting(&index.to_string(), vec![take_slots(1)], Commit, LONG_TIMEOUT_MS).await.unwrap()
    };
    let rollback = async { (sleep(PAUSE).await, node.roll_back("holder", None).await.unwrap()) };
    tokio::join!(join_all((0..40).map(book)), rollback);
    assert_eq!(node.read_counter("slots").await, 60);
}

#[tokio::test]
async fn a_resolver_does_not_cancel_a_running_prepare() {
    let node =
        TestNode::create(xalog_engine::EngineOptions { min_staged_record_bytes: 1, ..get_small_options() });
    let token = node.start("large", vec![put("a", "1")], Unspecified).await.unwrap().branch_token;
    let mut vote = Box::pin(node.prepare("large", &token));
    assert!(futures::poll!(&mut vote).is_pending());
    let condition = RollbackCondition::UnlessVoted.into();
    let result =
        node.send_rollback(RollbackRequest { xid: to_xid("large"), condition, ..Default::default() }).await;
    assert_eq!(result.unwrap_err().state(), BranchState::Active);
    assert_eq!(vote.await.unwrap(), BranchState::Prepared);
}

/// Each holder adds a different multiple of 10.
async fn increment_between_outcomes(holder_count: i64) -> ErrorCode {
    let node = TestNode::create(get_small_options());
    for index in 0..holder_count {
        node.start(&index.to_string(), vec![increment("slots", 10 << index)], Prepare).await.unwrap();
    }
    let outcome = (5 << holder_count) - 10;
    let increment =
        Increment { key: "slots".into(), delta: 1, minimum: Some(outcome + 3), maximum: Some(outcome + 7) };
    let result = node.start("x", vec![Operation { kind: Some(Kind::Increment(increment)) }], Commit).await;
    get_code(result)
}

#[tokio::test(start_paused = true)]
async fn bounds_between_two_outcomes_fail_the_increment() {
    for holder_count in 1..=10 {
        assert_eq!(increment_between_outcomes(holder_count).await, ErrorCode::ConditionFailed);
    }
}

/// An exact answer would solve the subset sum problem.
#[tokio::test(start_paused = true)]
async fn bounds_between_a_million_outcomes_get_a_retryable_refusal() {
    assert_eq!(increment_between_outcomes(20).await, ErrorCode::LockConflict);
}

/// An open bug: see `journal/bugs/unsatisfiable-increment-does-not-fail.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the unsatisfiable increment has not failed")]
async fn bounds_between_a_million_outcomes_fail_the_increment() {
    let code = increment_between_outcomes(20).await;
    assert_eq!(code, ErrorCode::ConditionFailed, "the unsatisfiable increment has not failed");
}

#[tokio::test(start_paused = true)]
async fn a_read_of_keys_that_are_always_held_ends() {
    let cases = [
        (vec![increment("b", 1); 16], 150, get_committed("b"), 160),
        (vec![put("a", "1"), put("b", "1"), put("a", "1"), put("b", "1")], 250, get("b"), 2000),
    ];
    for (writes, hold_time_ms, last_operation, max_duration_ms) in cases {
        let (node, hold_time) = (TestNode::create(get_small_options()), Duration::from_millis(hold_time_ms));
        let run_writer = async |(index, write): (usize, &Operation)| {
            sleep(hold_time * index as u32 / writes.len() as u32).await;
            for name in (0..).map(|round: u32| format!("{index}/{round}")) {
                node.start_waiting(&name, vec![write.clone()], Prepare, LONG_TIMEOUT_MS).await.unwrap();
                sleep(hold_time).await;
                node.commit(&name).await.unwrap();
            }
        };
        let run_read = async {
            sleep(PAUSE).await;
            let operations = vec![get("a"), last_operation];
            let request = ReadRequest { operations, lock_timeout_ms: Some(max_duration_ms) };
            node.engine.handle_durably(Request::Read(request), &"test".into()).await.unwrap()
        };
        tokio::select! {
            biased;
            response = run_read => assert!(matches!(response, Response::Read(_)), "{response:?}"),
            _ = join_all(writes.iter().enumerate().map(run_writer)) => unreachable!(),
        }
    }
}
