//! The reserve provides for all admitted work, and is not spent by work that frees nothing.

use std::{collections::BTreeSet, path::Path, time::Duration};

use tokio::time::{Instant, sleep, timeout};
use xalog_engine::EngineOptions;
use xalog_log::metadata_file;
use xalog_platform::simulated_disk::{IoKind, SimulatedDisk};
use xalog_proto::{
    BranchState, Check, CommitRequest,
    Completion::{self, Commit, Prepare, Unspecified},
    ErrorCode, ExecuteRequest, Operation, ReleaseOutcomesRequest, Request, RollbackCondition,
    RollbackRequest,
    operation::Kind,
};

use crate::{snapshots::call_node, support::*};

/// Simulated time for which a request may wait or be refused.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const RESERVE_PATH: &str = "/data/reserve";

fn get_options() -> EngineOptions {
    EngineOptions { segment_size: 128 << 10, ..get_small_options() }
}

fn create_node(capacity: u64) -> TestNode {
    let node = TestNode::create(get_options());
    node.disk.set_capacity(capacity);
    node
}

/// Starts branches until three in a row get `STORAGE_FULL`, and returns the names of the others.
async fn start_until_refused(
    node: &TestNode,
    prefix: &str,
    completion: Completion,
    context_length: usize,
    create_operations: impl Fn(usize) -> Vec<Operation>,
) -> Vec<String> {
    let (mut names, mut refusal_count) = (Vec::new(), 0);
    while refusal_count < 3 {
        let name = format!("{prefix}/{}/{refusal_count}", names.len());
        let request = ExecuteRequest {
            xid: to_xid(&name),
            operations: create_operations(names.len()),
            completion: completion.into(),
            coordinator_context: vec![1; context_length],
            ..Default::default()
        };
        match timeout(REQUEST_TIMEOUT, node.execute(request)).await.expect("a branch is blocked") {
            Ok(_) => {
                refusal_count = 0;
                names.push(name);
            }
            Err(error) => {
                assert_eq!(error.code(), ErrorCode::StorageFull, "{error:?}");
                refusal_count += 1;
                sleep(Duration::from_millis(150)).await;
            }
        }
    }
    names
}

/// Returns the number of rows.
async fn fill_with_rows(node: &TestNode) -> usize {
    let create_put = |number| vec![put(&format!("row{number}"), [1; 20_000])];
    start_until_refused(node, "fill", Commit, 0, create_put).await.len()
}

/// Keys that share no long prefix, so that the index cannot compress them.
fn list_long_keys(number: usize, count: usize) -> impl Iterator<Item = String> {
    (0..count).map(move |index| format!("{number}/{index:-<1000}"))
}

async fn commit_singly(node: &TestNode, names: &[String]) {
    for name in names {
        let result = timeout(REQUEST_TIMEOUT, node.commit(name)).await;
        result.unwrap_or_else(|_| panic!("{name} is blocked: {:?}", node.engine.get_status())).unwrap();
    }
}

async fn commit_when_admitted(node: &TestNode, name: &str, operation: Operation) {
    let start_time = Instant::now();
    for attempt in 0.. {
        if node.start(&format!("{name}/{attempt}"), vec![operation.clone()], Commit).await.is_ok() {
            return;
        }
        assert!(start_time.elapsed() < REQUEST_TIMEOUT, "{name} is refused: {:?}", node.engine.get_status());
        sleep(Duration::from_millis(200)).await;
    }
}

async fn delete_rows(node: &TestNode, numbers: impl Iterator<Item = usize>) {
    for number in numbers {
        commit_when_admitted(node, &format!("delete{number}"), delete(&format!("row{number}"))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn branches_whose_keys_and_contexts_filled_the_volume_can_commit() {
    for restarts_before_commits in [false, true] {
        let mut node = TestNode::create(EngineOptions::default());
        node.disk.set_capacity(80 << 20);
        let create_puts = |number| list_long_keys(number, 4).map(|key| put(&key, "")).collect();
        // The volume fills between two checkpoints.
        let hold = node.scheduler.hold_point("checkpoint.before_cut");
        let names = start_until_refused(&node, "held", Prepare, 4000, create_puts).await;
        assert!(names.len() > 200, "only {} branches were prepared", names.len());
        node.disk.take_free_space();
        hold.release();
        if restarts_before_commits {
            node = node.lose_power().await;
        }
        node.engine.write_checkpoint().await.unwrap();
        commit_singly(&node, &names).await;
        let key = list_long_keys(0, 1).next().unwrap();
        commit_when_admitted(&node, "delete", delete(&key)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rows_can_be_deleted_after_the_commits_of_prepared_deletes_that_free_little() {
    for deletes_a_row in [false, true] {
        let node = create_node(16 << 20);
        let puts = (0..1000).map(|number| put(&format!("small{number}"), "")).collect();
        node.start("small", puts, Commit).await.unwrap();
        let row_count = fill_with_rows(&node).await;
        let create_deletes = |number| {
            let existing_key = deletes_a_row.then(|| format!("small{number}"));
            list_long_keys(number, 20).chain(existing_key).map(|key| delete(&key)).collect()
        };
        let names = start_until_refused(&node, "held", Prepare, 0, create_deletes).await;
        assert!(!names.is_empty());
        node.engine.write_checkpoint().await.unwrap();
        commit_singly(&node, &names).await;
        delete_rows(&node, 0..row_count / 2).await;
        commit_when_admitted(&node, "after", put("after", "value")).await;
    }
}

/// Sends requests that leave only an outcome, until none has been served for 30 s.
async fn send_until_refused(node: &TestNode, send_request: impl AsyncFn(&TestNode, &str) -> bool) {
    let (mut next_number, mut last_success_time) = (0u64, Instant::now());
    while last_success_time.elapsed() < Duration::from_secs(30) {
        let names: Vec<_> =
            (next_number..next_number + 100).map(|number| format!("x{number:-<63}")).collect();
        next_number += 100;
        let results = futures::future::join_all(names.iter().map(|name| send_request(node, name))).await;
        if results.contains(&true) {
            last_success_time = Instant::now();
        }
        sleep(Duration::from_millis(50)).await;
    }
}

async fn check_deletes_after_outcomes(send_request: impl AsyncFn(&TestNode, &str) -> bool) {
    let node = create_node(8 << 20);
    let row_count = fill_with_rows(&node).await;
    send_until_refused(&node, send_request).await;
    let node = node.lose_power().await;
    delete_rows(&node, 0..row_count / 2).await;
    commit_when_admitted(&node, "after", put("after", "value")).await;
}

async fn try_rollback(node: &TestNode, name: &str) -> bool {
    node.send_rollback(RollbackRequest { xid: to_xid(name), ..Default::default() }).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn rollbacks_of_unknown_xids_leave_the_reserve_for_deletes() {
    check_deletes_after_outcomes(try_rollback).await;
}

async fn check_deletes_after_conditional_rollbacks(condition: RollbackCondition) {
    check_deletes_after_outcomes(async |node, name| {
        let condition = condition.into();
        node.send_rollback(RollbackRequest { xid: to_xid(name), condition, ..Default::default() })
            .await
            .is_ok()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn conditional_rollbacks_of_unknown_xids_leave_the_reserve_for_deletes() {
    check_deletes_after_conditional_rollbacks(RollbackCondition::UnlessFenced).await;
}

#[tokio::test(start_paused = true)]
async fn rollbacks_of_a_resolver_leave_the_reserve_for_deletes() {
    check_deletes_after_conditional_rollbacks(RollbackCondition::UnlessVoted).await;
}

async fn check_deletes_after_restarts_and_rollbacks(condition: RollbackCondition) {
    let mut node = create_node(8 << 20);
    let row_count = fill_with_rows(&node).await;
    for restart_count in 0..25 {
        send_until_refused(&node, async |node, name| {
            let xid = to_xid(&name.replacen('x', &char::from(b'A' + restart_count).to_string(), 1));
            let request = RollbackRequest { xid, condition: condition.into(), ..Default::default() };
            node.send_rollback(request).await.is_ok()
        })
        .await;
        node = node.lose_power().await;
    }
    delete_rows(&node, 0..row_count / 2).await;
    commit_when_admitted(&node, "after", put("after", "value")).await;
}

/// An open bug: see `journal/bugs/refused-bookings-consume-the-reserve.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "is refused")]
async fn restarts_do_not_give_a_resolver_the_reserve_for_deletes() {
    check_deletes_after_restarts_and_rollbacks(RollbackCondition::UnlessVoted).await;
}

#[tokio::test(start_paused = true)]
async fn restarts_do_not_give_an_owner_the_reserve_for_deletes() {
    check_deletes_after_restarts_and_rollbacks(RollbackCondition::UnlessFenced).await;
}

#[tokio::test(start_paused = true)]
async fn a_resolver_can_exclude_a_vote_after_other_rollbacks_of_unknown_xids_are_refused() {
    let node = create_node(8 << 20);
    fill_with_rows(&node).await;
    send_until_refused(&node, try_rollback).await;
    for condition in [RollbackCondition::UnlessVoted, RollbackCondition::UnlessFenced] {
        let xid = to_xid(condition.as_str_name());
        let request = RollbackRequest { xid, condition: condition.into(), ..Default::default() };
        assert!(node.send_rollback(request).await.unwrap().was_unknown);
    }
}

async fn try_release(node: &TestNode, start_id: &str, end_id: &str) -> bool {
    let (start_id, end_id) = (start_id.into(), end_id.into());
    let request = ReleaseOutcomesRequest { format_id: 2, start_id, end_id, ..Default::default() };
    call_node(node, Request::ReleaseOutcomes(request)).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn releases_of_disjoint_ranges_leave_the_reserve_for_deletes() {
    check_deletes_after_outcomes(async |node, name| try_release(node, name, &format!("{name}\0")).await)
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_released_range_can_grow_after_disjoint_ranges_are_refused() {
    let node = create_node(8 << 20);
    fill_with_rows(&node).await;
    send_until_refused(&node, try_rollback).await;
    assert!(try_release(&node, "a", "b").await);
    send_until_refused(&node, async |node, name| try_release(node, name, &format!("{name}\0")).await).await;
    assert!(!try_release(&node, "d", "e").await);
    assert!(try_release(&node, "b", "c").await);
}

#[tokio::test(start_paused = true)]
async fn heuristic_decisions_with_long_reasons_fit_in_the_reserve() {
    let node = create_node(8 << 20);
    let names =
        start_until_refused(&node, "held", Prepare, 0, |number| vec![put(&format!("{number}"), "")]).await;
    node.disk.take_free_space();
    let reason = "r".repeat(1024);
    for names in names.chunks(20) {
        let commits = futures::future::try_join_all(names.iter().map(|name| {
            let heuristic_reason = Some(reason.clone());
            let request = CommitRequest { xid: to_xid(name), heuristic_reason, ..Default::default() };
            call_node(&node, Request::Commit(request))
        }));
        timeout(REQUEST_TIMEOUT, commits).await.expect("a decision is blocked").unwrap();
        sleep(Duration::from_millis(10)).await;
    }
    let node = node.lose_power().await;
    let branches = node.engine.list_branches(names.len(), 0);
    assert_eq!(branches.len(), names.len());
    let reasons = BTreeSet::from_iter(branches.iter().map(|branch| branch.heuristic_reason.as_deref()));
    assert_eq!(reasons, BTreeSet::from([Some(&*reason), Some("see the node's log")]));
}

#[tokio::test(start_paused = true)]
async fn deletes_that_are_rolled_back_leave_the_reserve_for_other_deletes() {
    for completion in [Unspecified, Prepare] {
        check_deletes_after_outcomes(async |node, name| {
            node.start(name, vec![delete(name)], completion).await.is_ok() && try_rollback(node, name).await
        })
        .await;
    }
}

/// Sends one-request deletes of `key` whose `Check` fails.
async fn check_deletes_after_failed_checks(key: &str) {
    check_deletes_after_outcomes(async |node, name| {
        let check = Kind::Check(Check { key: key.into(), expected_value: Some(b"other".into()) });
        let operations = vec![Operation { kind: Some(check) }, delete(key)];
        node.start(name, operations, Commit).await.unwrap_err().state() == BranchState::RolledBack
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn failed_deletes_of_absent_rows_leave_the_reserve_for_other_deletes() {
    check_deletes_after_failed_checks("absent").await;
}

#[tokio::test(start_paused = true)]
async fn failed_deletes_of_existing_rows_leave_the_reserve_for_other_deletes() {
    check_deletes_after_failed_checks("row0").await;
}

#[tokio::test(start_paused = true)]
async fn a_conditional_delete_commits_after_deletes_of_a_locked_row_have_timed_out() {
    let node = create_node(8 << 20);
    node.start("rows", vec![put("locked", "value"), put("unlocked", "value")], Commit).await.unwrap();
    node.start("holder", vec![put("locked", "other")], Prepare).await.unwrap();
    fill_with_rows(&node).await;
    send_until_refused(&node, async |node, name| {
        let request = ExecuteRequest {
            xid: to_xid(name),
            operations: vec![delete("unlocked"), delete("locked")],
            completion: Commit.into(),
            lock_timeout_ms: Some(1),
            ..Default::default()
        };
        node.execute(request).await.unwrap_err().state() == BranchState::RolledBack
    })
    .await;
    let check = Kind::Check(Check { key: "unlocked".into(), expected_value: Some(b"value".into()) });
    node.start("delete", vec![Operation { kind: Some(check) }, delete("unlocked")], Commit).await.unwrap();
    assert_eq!(node.read_value("unlocked").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_dry_run_releases_its_locks_long_before_its_lock_timeout() {
    let node = create_node(8 << 20);
    node.start("rows", vec![put("locked", "value"), put("unlocked", "value")], Commit).await.unwrap();
    node.start("holder", vec![put("locked", "other")], Prepare).await.unwrap();
    fill_with_rows(&node).await;
    let delete_rows = async |name: &str, lock_timeout_ms, branch_timeout_ms| {
        let (xid, operations) = (to_xid(name), vec![delete("unlocked"), delete("locked")]);
        let request = ExecuteRequest {
            xid,
            operations,
            completion: Commit.into(),
            lock_timeout_ms: Some(lock_timeout_ms),
            branch_timeout_ms,
            ..Default::default()
        };
        node.execute(request).await.unwrap_err()
    };
    send_until_refused(&node, async |_, name| {
        delete_rows(name, 1, None).await.state() == BranchState::RolledBack
    })
    .await;
    // In simulated time.
    for (branch_timeout_ms, max_wait_ms) in [(Some(100), 200), (None, 1100)] {
        let start_time = Instant::now();
        let error = delete_rows("waiter", 600_000, branch_timeout_ms).await;
        assert!(error.message.contains("would fail now"), "{error:?}");
        assert!(start_time.elapsed() < Duration::from_millis(max_wait_ms), "{:?}", start_time.elapsed());
        assert_eq!(node.read_value("unlocked").await.unwrap(), b"value");
    }
}

/// `STORAGE_FULL` is correct for any failure of a dry run only if the request has no effect, and a request that has
/// committed never gets it.
#[tokio::test(start_paused = true)]
async fn a_failed_dry_run_names_its_cause_and_does_not_hide_a_commit() {
    let node = create_node(8 << 20);
    node.start("rows", vec![put("first", "value"), put("second", "value")], Commit).await.unwrap();
    fill_with_rows(&node).await;
    let delete_if_equal = async |node: &TestNode, name: &str, value: &str, key: &str| {
        let check = Kind::Check(Check { key: "first".into(), expected_value: Some(value.into()) });
        node.start(name, vec![Operation { kind: Some(check) }, delete(key)], Commit).await
    };
    send_until_refused(&node, async |node, name| {
        delete_if_equal(node, name, "other", "first").await.unwrap_err().state() == BranchState::RolledBack
    })
    .await;
    let error = delete_if_equal(&node, "delete", "other", "first").await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::StorageFull, "{error:?}");
    assert!(error.message.contains("would fail now") && error.message.contains("first"), "{error:?}");
    assert_eq!(node.read_value("first").await.unwrap(), b"value");
    delete_if_equal(&node, "delete", "value", "first").await.unwrap();
    // The duplicate's check fails because the original has committed.
    let error = delete_if_equal(&node, "delete", "value", "second").await.unwrap_err();
    assert_eq!((error.code(), error.state()), (ErrorCode::DuplicateXid, BranchState::Committed));
}

#[tokio::test(start_paused = true)]
async fn read_only_branches_leave_the_reserve_for_deletes() {
    check_deletes_after_outcomes(async |node, name| {
        let Ok(response) = node.start(name, vec![get("absent")], Unspecified).await else { return false };
        node.prepare(name, &response.branch_token).await.is_ok()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn single_decisions_wait_for_a_slow_cleaner_and_leave_the_space_of_its_checkpoint() {
    let node = create_node(16 << 20);
    let names: Vec<String> = (0..3000).map(|index| format!("held{index}")).collect();
    for name in &names {
        node.start(name, vec![put(name, "value")], Prepare).await.unwrap();
    }
    let row_count = fill_with_rows(&node).await;
    node.disk.take_free_space();
    let hold = node.scheduler.hold_point("cleaner.before_plan");
    let release_cleaner = async {
        sleep(REQUEST_TIMEOUT * 3 / 4).await;
        hold.release();
    };
    tokio::join!(commit_singly(&node, &names), release_cleaner);
    delete_rows(&node, 0..row_count / 2).await;
}

#[tokio::test(start_paused = true)]
async fn the_reserve_returns_the_space_of_branches_that_were_rolled_back() {
    let node = create_node(16 << 20);
    let create_put = |number| vec![put(&format!("held{number}"), "")];
    let names = start_until_refused(&node, "held", Prepare, 4000, create_put).await;
    node.engine.write_checkpoint().await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let peak_bytes = node.engine.get_status().reserve_bytes;
    for name in &names {
        node.send_rollback(RollbackRequest { xid: to_xid(name), ..Default::default() }).await.unwrap();
    }
    sleep(REQUEST_TIMEOUT).await;
    let status = node.engine.get_status();
    assert!(status.reserve_bytes < peak_bytes / 2 && !status.is_storage_full, "{peak_bytes}: {status:?}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_reserve_is_created_again() {
    let node = create_node(16 << 20);
    let length = node.disk.read_file(RESERVE_PATH).len();
    node.disk.delete_file(RESERVE_PATH);
    sleep(Duration::from_secs(5)).await;
    assert!(node.disk.read_file(RESERVE_PATH).len() >= length);

    // Lost directly before the reserve grows, and directly before a write needs it.
    node.disk.delete_file(RESERVE_PATH);
    node.start("large", vec![put("large", vec![1; 1 << 20])], Commit).await.unwrap();
    node.disk.delete_file(RESERVE_PATH);
    node.disk.take_free_space();
    node.engine.write_checkpoint().await.unwrap_err();
    node.disk.set_capacity(16 << 20);
    commit_when_admitted(&node, "after", put("after", "value")).await;
}

#[test]
fn a_file_replacement_that_lacks_space_frees_what_it_has_written() {
    let disk = SimulatedDisk::new(1);
    disk.set_capacity(64 << 10);
    let result = metadata_file::replace(&*disk.get_file_system(), Path::new("/checkpoint"), &[1; 128 << 10]);
    assert!(result.unwrap_err().is_storage_full());
    assert_eq!((disk.list_files("/"), disk.get_used_bytes()), (Vec::new(), 0));
}

/// Fills the volume with long keys, and destroys the content of every table. The files keep their space.
async fn check_index_repair(list_keys: impl Fn(usize) -> Vec<String>) {
    let node = create_node(6 << 20);
    let create_puts = |number| list_keys(number).iter().map(|key| put(key, "")).collect();
    let branch_count = start_until_refused(&node, "fill", Commit, 0, create_puts).await.len();
    node.engine.write_checkpoint().await.unwrap();
    let keys = BTreeSet::from_iter((0..branch_count).flat_map(list_keys));
    // The table of their tombstones spans every key.
    let deleted_keys: Vec<_> = keys.iter().step_by(keys.len() / 4).chain(keys.last()).collect();
    node.start("delete", deleted_keys.iter().map(|key| delete(key)).collect(), Commit).await.unwrap();
    node.engine.write_checkpoint().await.unwrap();
    node.engine.close().await;
    for path in node.disk.list_files("/data/index") {
        if path.extension().is_some_and(|extension| extension == "table") {
            node.disk.write_file(&path, &vec![0; node.disk.read_file(&path).len()]);
        }
    }
    node.disk.take_free_space();
    // Its open files would keep their blocks.
    let disk = node.disk.clone();
    drop(node);
    // The simulated reserve would not survive a power loss.
    let node = TestNode::open(disk, get_options());
    sleep(REQUEST_TIMEOUT).await;
    let status = node.engine.get_status();
    assert_eq!(status.index.damaged_table_count, 0, "the index is still damaged: {status:?}");
    assert!(status.index_repair_count > 0);
    for key in &keys {
        assert_eq!(node.read_value(key).await, (!deleted_keys.contains(&key)).then(Vec::new));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_index_of_ascending_keys_is_repaired_on_a_full_volume() {
    check_index_repair(|number| list_long_keys(100_000 + number, 20).collect()).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_index_of_scattered_keys_is_repaired_on_a_full_volume() {
    check_index_repair(|number| (0..20).flat_map(|index| list_long_keys(index * 1000 + number, 1)).collect())
        .await;
}

#[tokio::test(start_paused = true)]
async fn decisions_within_a_segment_take_nothing_from_the_reserve() {
    let node = TestNode::create(EngineOptions::default());
    node.disk.set_capacity(80 << 20);
    let names: Vec<String> = (0..20).map(|index| format!("held{index}")).collect();
    for name in &names {
        node.start(name, vec![put(name, "value")], Prepare).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    sleep(REQUEST_TIMEOUT).await;
    node.disk.take_free_space();
    sleep(REQUEST_TIMEOUT).await;
    // Another process can take what a new file needs, between the release and its use.
    let count_creations = || node.disk.get_operation_count(Some(IoKind::Create));
    let creation_count = count_creations();
    for name in &names {
        node.commit(name).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(count_creations(), creation_count);
}

/// An open bug: see `journal/bugs/k28-another-process-takes-the-reserve.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "is refused")]
async fn rows_can_be_deleted_after_another_process_has_taken_the_reserve() {
    let node = create_node(8 << 20);
    let row_count = fill_with_rows(&node).await;
    node.disk.write_file(RESERVE_PATH, &[]);
    node.disk.take_free_space();
    // No segment has a second deleted row until all have one.
    delete_rows(&node, (0..6).flat_map(|offset| (offset..row_count).step_by(6))).await;
}

#[tokio::test(start_paused = true)]
async fn a_throttle_names_the_volume_while_the_flush_lacks_space() {
    let node = TestNode::create(EngineOptions { checkpoint_memtable_bytes: 256 << 10, ..get_options() });
    node.disk.set_capacity(64 << 20);
    commit_when_admitted(&node, "first", put("row", "value")).await;
    let hold = node.scheduler.hold_point("checkpoint.before_cut");
    for number in 0.. {
        let puts = list_long_keys(number, 4).map(|key| put(&key, "")).collect();
        if let Err(error) = node.start(&format!("fill/{number}"), puts, Commit).await {
            assert_eq!(error.code(), ErrorCode::Overloaded, "{error:?}");
            assert!(error.message.starts_with("the memtable flush is behind"), "{error:?}");
            break;
        }
    }
    node.disk.write_file(RESERVE_PATH, &[]);
    node.disk.take_free_space();
    drop(hold);
    sleep(Duration::from_secs(1)).await;
    let error = node.start("refused", vec![delete("row")], Commit).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::StorageFull, "{error:?}");
    assert!(error.message.contains("no space for a checkpoint"), "{error:?}");

    node.disk.set_capacity(1 << 30);
    commit_when_admitted(&node, "admitted", delete("row")).await;
}
