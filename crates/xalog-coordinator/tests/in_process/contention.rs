use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use futures::{
    TryFutureExt,
    future::{join_all, try_join_all},
};
use xalog_client::operation;
use xalog_coordinator::*;
use xalog_proto::{BranchState::*, ErrorCode};

use crate::cluster::*;

const BOOKING_COUNT: i64 = 25;
const WORKER_COUNT: usize = 8;

/// Workers add to two keys on each of three nodes, and list both in different orders.
async fn run_booking(
    mut transaction: Transaction,
    worker: usize,
    round: i64,
) -> Result<Delivery, TransactionError> {
    let mut operations = vec![operation::add("hot", 1, None), operation::add("warm", 1, None)];
    operations.rotate_left(worker / 2 % 2);
    let branches =
        (0..3).map(|index| Branch { node_index: (index + worker) % 3, operations: operations.clone() });
    if round % 2 == 0 {
        return Ok(transaction.execute_and_commit(branches.collect()).await?.0);
    }
    transaction.execute_branches(branches.collect()).await?;
    transaction.commit().await
}

/// Returns the count of retries that no silent node caused.
async fn run_conflicting_bookings(coordinators: &[Coordinator], policy: Option<LockPolicy>) -> u32 {
    let workers = (0..WORKER_COUNT).map(|worker| {
        let coordinator = coordinators[worker % coordinators.len()].clone();
        tokio::spawn(async move {
            let (mut retry_count, silence_count) = (0, AtomicU32::new(0));
            for round in 0..BOOKING_COUNT {
                let run_attempt = |mut transaction: Transaction| async move {
                    policy.into_iter().for_each(|policy| transaction.set_lock_policy(policy));
                    run_booking(transaction, worker, round).await
                };
                let count_silence = |error: &TransactionError| {
                    _ = silence_count.fetch_add(is_unresponsive_node(error).into(), Relaxed)
                };
                let booking = coordinator
                    .run_with_retries(|transaction| run_attempt(transaction).inspect_err(count_silence))
                    .await;
                booking.result.unwrap();
                retry_count += booking.retry_count;
            }
            retry_count - silence_count.into_inner()
        })
    });
    let retry_count = try_join_all(workers).await.unwrap().into_iter().sum();
    for node_index in 0..3 {
        let value =
            coordinators[0].read(node_index, vec![operation::get("hot")]).await.unwrap().remove(0).value;
        assert_eq!(value.unwrap(), (BOOKING_COUNT * WORKER_COUNT as i64).to_be_bytes());
    }
    retry_count
}

/// With these timeouts, a deadlock across nodes would fail a booking.
fn build_long_timeout_options() -> CoordinatorOptions {
    CoordinatorOptions { lock_timeout: TIMEOUT, retry_timeout: TIMEOUT, ..build_options() }
}

async fn open_two_coordinators(cluster: &Cluster) -> [Coordinator; 2] {
    let mut endpoints = cluster.get_endpoints();
    endpoints.reverse();
    let reversed =
        Coordinator::open(&cluster.get_path("other"), &endpoints, build_long_timeout_options()).await;
    [cluster.open_with(build_long_timeout_options()).await, reversed.unwrap()]
}

#[tokio::test(flavor = "multi_thread")]
async fn ordered_transactions_of_two_coordinators_never_deadlock() {
    let cluster = Cluster::start(3).await;
    let policy = Some(LockPolicy::Ordered { lock_timeout: TIMEOUT });
    assert_eq!(run_conflicting_bookings(&open_two_coordinators(&cluster).await, policy).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn key_of_a_stalled_transaction_gives_a_retryable_conflict_and_blocks_no_other_key() {
    let cluster = Cluster::start(2).await;
    let coordinator =
        cluster.open_with(CoordinatorOptions { lock_timeout: SHORT_WAIT, ..build_options() }).await;
    let stalled = prepare_puts(&coordinator, [1], "k").await;
    let error = coordinator.begin().execute_and_commit(build_puts(0..2, "k")).await.unwrap_err();
    assert_eq!((error.get_code(), error.is_retryable()), (Some(ErrorCode::LockConflict), true));
    commit_puts(&coordinator, [0], "k").await;
    drop(stalled);
    commit_puts(&coordinator, 0..2, "k").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn ordered_call_reports_results_and_errors_in_the_callers_order() {
    let cluster = Cluster::start(1).await;
    let coordinator = cluster.open_coordinator().await;
    let mut transaction = coordinator.begin();
    transaction.set_lock_policy(LockPolicy::Ordered { lock_timeout: TIMEOUT });
    let additions = [("c", 1), ("a", 2), ("d", 3), ("c", 4), ("b", 6), ("a", 7)];
    let results =
        transaction.execute(0, additions.map(|(key, delta)| operation::add(key, delta, None)).into()).await;
    let sums: Vec<_> = results.unwrap().into_iter().map(|result| result.value.unwrap()).collect();
    assert_eq!(sums, [1, 2, 3, 5, 6, 9].map(i64::to_be_bytes));

    let operations = vec![operation::put("z", ""), operation::scan("x", "", 0), operation::put("y", "")];
    assert_eq!(transaction.execute(0, operations).await.unwrap()[1].rows.len(), 1);

    let error =
        transaction.execute(0, vec![operation::check("d", None), operation::get("a")]).await.unwrap_err();
    let TransactionError::Node { source, .. } = error else { panic!("{error}") };
    assert_eq!(source.get_node_error().unwrap().operation_index, Some(0));
}

fn build_reads(node_index: usize, key: &str) -> Branch {
    Branch { node_index, operations: vec![operation::get(key)] }
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_and_writer_of_one_coordinator_wait_for_each_other_before_any_node_sees_them() {
    let cluster = Cluster::start(2).await;
    let coordinator =
        cluster.open_with(CoordinatorOptions { lock_timeout: SHORT_WAIT, ..build_options() }).await;
    let mut readers = [coordinator.begin(), coordinator.begin()];
    for reader in &mut readers {
        reader.execute_branches(vec![build_reads(1, "read")]).await.unwrap();
    }
    let _writer = prepare_puts(&coordinator, [1], "written").await;
    for branches in [build_puts(0..2, "read"), vec![build_reads(0, "written"), build_reads(1, "written")]] {
        let error = coordinator.begin().execute_and_commit(branches).await.unwrap_err();
        assert!(matches!(error, TransactionError::KeyTimeout(_)), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_keeps_its_locks_until_the_decision_if_its_transaction_writes() {
    let cluster = Cluster::start(2).await;
    let options = CoordinatorOptions { parallel_lock_timeout: TIMEOUT, ..build_long_timeout_options() };
    let coordinator = cluster.open_with(options).await;
    let mut blocker = coordinator.begin();
    blocker.set_lock_policy(LockPolicy::Parallel { lock_timeout: TIMEOUT });
    blocker.execute_branches(build_puts([1], "k")).await.unwrap();

    let transaction = coordinator.begin();
    let xid = transaction.get_xid();
    let branches = [vec![build_reads(0, "k")], build_puts([1], "k")].concat();
    let preparation = tokio::spawn(transaction.execute_and_prepare(branches));
    cluster.wait_for_states(&xid, &[Prepared, Active]).await;
    blocker.rollback().await.unwrap();
    let (prepared, _) = preparation.await.unwrap().unwrap();
    assert_eq!(cluster.list_states(&xid).await, [Prepared; 2]);
    assert_eq!(prepared.commit().await.unwrap(), Delivery::Complete);
    assert_eq!(cluster.list_states(&xid).await, [Committed; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_shot_transaction_without_writes_votes_read_only() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let branches = vec![build_reads(0, "k"), build_reads(1, "k")];
    let (prepared, _) = coordinator.begin().execute_and_prepare(branches).await.unwrap();
    assert_eq!(cluster.list_states(&prepared.get_xid()).await, [ReadOnly; 2]);
    commit_puts(&coordinator, [0], "k").await;
    assert_eq!(prepared.commit().await.unwrap(), Delivery::Complete);
}

/// Under an admission limit, the transactions that stay open below would have to wait for each other.
#[tokio::test(flavor = "multi_thread")]
async fn conflicts_with_a_stalled_branch_do_not_limit_transactions_on_other_keys() {
    let cluster = Cluster::start(2).await;
    let options = CoordinatorOptions {
        lock_timeout: Duration::from_millis(1),
        parallel_lock_timeout: Duration::from_millis(1),
        retry_timeout: 10 * SHORT_WAIT,
        ..build_options()
    };
    let coordinator = cluster.open_with(options).await;
    let mut stalled = coordinator.begin();
    stalled.execute(0, vec![operation::scan("locked/", "locked0", 0)]).await.unwrap();
    let write_locked_key = async |index| {
        tokio::time::sleep(SHORT_WAIT / 40 * index).await;
        let branches = build_puts(0..2, &format!("locked/{index}"));
        let retried =
            coordinator.run_with_retries(|transaction| transaction.execute_and_commit(branches.clone()));
        let error = retried.await.result.unwrap_err();
        // A slow node's window may stay full for half of the remaining time. The concurrency limit must refuse nothing.
        let is_window_full = matches!(&error, TransactionError::Overloaded(reason) if reason.starts_with("the window of node"));
        assert!(
            error.get_code() == Some(ErrorCode::LockConflict)
                || is_unresponsive_node(&error)
                || is_window_full,
            "{error:?}"
        );
    };
    let open_transaction = async |index| {
        tokio::time::sleep(8 * SHORT_WAIT).await;
        let mut transaction = coordinator.begin();
        transaction.execute_branches(build_puts(0..2, &format!("free/{index}"))).await.map(|_| transaction)
    };
    let (_, opened) =
        tokio::join!(join_all((0..400).map(write_locked_key)), try_join_all((0..1000).map(open_transaction)));
    let error = coordinator.begin().execute_and_commit(build_puts([0], "locked/")).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::LockConflict));
    opened.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn writer_that_nobody_retries_stays_in_the_key_queue_until_a_slow_commit_is_sent() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let holder = prepare_puts(&coordinator, [1], "k").await;
    let commit_holder = async {
        let decided = holder.log_commit().await.unwrap();
        tokio::time::sleep(3 * SHORT_WAIT).await;
        decided.deliver().await.unwrap();
    };
    let commit_next = coordinator.begin().execute_and_commit(build_puts(0..2, "k"));
    tokio::join!(biased; commit_next, commit_holder).0.unwrap();
}

/// Without retries and with these timeouts, a deadlock would fail a transaction.
#[tokio::test(flavor = "multi_thread")]
async fn transactions_of_one_coordinator_never_deadlock() {
    let cluster = Cluster::start(3).await;
    let options = CoordinatorOptions { parallel_lock_timeout: TIMEOUT, ..build_long_timeout_options() };
    let coordinator = cluster.open_with(options).await;
    let run_worker = async |worker| {
        for round in 0..BOOKING_COUNT {
            run_booking(coordinator.begin(), worker, round).await.unwrap();
        }
    };
    join_all((0..WORKER_COUNT).map(run_worker)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_end_the_deadlocks_of_two_coordinators_before_their_lock_timeout() {
    let cluster = Cluster::start(3).await;
    let retry_count = run_conflicting_bookings(&open_two_coordinators(&cluster).await, None).await;
    assert!(retry_count <= 4 * BOOKING_COUNT as u32 * WORKER_COUNT as u32, "{retry_count} retries");
}
