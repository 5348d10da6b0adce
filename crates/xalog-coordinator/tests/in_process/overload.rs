//! A backlog must hold no locks and cause no work that grows with it.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all, try_join_all},
    stream::FuturesUnordered,
};
use xalog_client::operation;
use xalog_coordinator::*;

use crate::{cluster::*, proxy::Flow};

const BACKLOG_COUNT: usize = 1000;
/// Twice the window of an idle stream, and a few requests that the stream has served.
const MAX_STARTED_COUNT: usize = 150;

type Commit = BoxFuture<'static, Result<(Delivery, BranchResults), TransactionError>>;

/// Polls each transaction once, which sends its requests or queues it.
fn start_backlog(coordinator: &Coordinator, node_indexes: &[usize], prefix: &str) -> Vec<Commit> {
    let start_transaction = |index| {
        let branches = build_puts(node_indexes.iter().copied(), &format!("{prefix}/{index}"));
        let mut commit = coordinator.begin().execute_and_commit(branches).boxed();
        assert!((&mut commit).now_or_never().is_none());
        commit
    };
    (0..BACKLOG_COUNT).map(start_transaction).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backlog_for_a_paused_node_locks_few_keys_elsewhere_and_drains_without_a_retry() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    cluster.nodes[1].proxy.set_flow(Flow::RequestsHeld);
    let backlog = try_join_all(start_backlog(&coordinator, &[0, 1], "backlog"));
    let use_other_node = async {
        // Its requests follow those of every transaction that has started.
        coordinator.begin().execute_and_commit(build_puts([0], "other")).await.unwrap();
        let started_count = cluster.nodes[0].create_client().recover_all().await.unwrap().branches.len();
        cluster.nodes[1].proxy.set_flow(Flow::Open);
        started_count
    };
    let (results, started_count) = tokio::join!(backlog, use_other_node);
    assert!((1..=MAX_STARTED_COUNT).contains(&started_count), "started_count is {started_count}");
    assert!(results.unwrap().iter().all(|(delivery, _)| *delivery == Delivery::Complete));
    assert_eq!(cluster.count_in_doubt().await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transactions_that_wait_for_a_lock_on_a_node_keep_no_other_out() {
    let cluster = Cluster::start(1).await;
    let coordinator = cluster.open_coordinator().await;
    let mut scanner = coordinator.begin();
    scanner.execute(0, vec![operation::scan("locked/", "locked0", 0)]).await.unwrap();
    let backlog = try_join_all(start_backlog(&coordinator, &[0], "locked"));
    let use_other_key = async {
        coordinator.begin().execute_and_commit(build_puts([0], "other")).await.unwrap();
        scanner.rollback().await.unwrap();
    };
    tokio::join!(backlog, use_other_key).0.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backlog_fails_when_its_node_disconnects_or_its_coordinator_closes() {
    for closes_coordinator in [false, true] {
        let cluster = Cluster::start(1).await;
        let coordinator = cluster.open_coordinator().await;
        cluster.nodes[0].proxy.set_flow(Flow::RequestsHeld);
        let queued = start_backlog(&coordinator, &[0], "backlog").split_off(MAX_STARTED_COUNT);
        if closes_coordinator {
            coordinator.close().await;
        } else {
            cluster.nodes[0].proxy.set_target(None);
        }
        for error in join_all(queued).await.into_iter().map(Result::unwrap_err) {
            match error {
                TransactionError::Closed => assert!(closes_coordinator),
                TransactionError::Node { .. } => {
                    assert!(!closes_coordinator && error.is_retryable(), "{error}")
                }
                error => panic!("{error}"),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retries_wait_for_a_node_that_is_down_and_do_not_poll_it() {
    let mut cluster = Cluster::start(2).await;
    let coordinator =
        cluster.open_with(CoordinatorOptions { retry_timeout: TIMEOUT, ..build_options() }).await;
    cluster.nodes[1].stop().await;
    let is_not_sent = |error| {
        matches!(error, TransactionError::Node { source: xalog_client::ClientError::NotSent { .. }, .. })
    };
    wait_until(async || coordinator.read(1, vec![operation::get("key")]).await.is_err_and(is_not_sent)).await;

    let (attempt_count, start_time) = (Cell::new(0u128), Instant::now());
    let booking = coordinator.run_with_retries(|transaction| {
        attempt_count.set(attempt_count.get() + 1);
        transaction.execute_and_commit(build_puts(0..2, "key"))
    });
    let restart_node = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        // A slow machine only raises this bound.
        let max_attempt_count = 1 + start_time.elapsed().as_millis() / 500;
        assert!(attempt_count.get() <= max_attempt_count, "attempt_count is {}", attempt_count.get());
        cluster.nodes[1].start().await;
    };
    tokio::join!(booking, restart_node).0.result.unwrap();
    assert_eq!(cluster.list_presence("key").await, [true; 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retried_transactions_in_the_backlog_of_a_silent_node_end_at_their_retry_timeout() {
    let cluster = Cluster::start(2).await;
    let coordinator =
        cluster.open_with(CoordinatorOptions { retry_timeout: Duration::ZERO, ..build_options() }).await;
    cluster.nodes[1].proxy.set_flow(Flow::RequestsHeld);
    let run_booking = |index| {
        let branches = build_puts(0..2, &format!("backlog/{index}"));
        coordinator.run_with_retries(move |transaction| transaction.execute_and_commit(branches.clone()))
    };
    for booking in join_all((0..BACKLOG_COUNT).map(run_booking)).await {
        let error = booking.result.unwrap_err();
        assert!(error.to_string().contains("has sent no response"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retried_transaction_leaves_a_full_window_after_half_of_its_time() {
    let cluster = Cluster::start(1).await;
    let coordinator =
        cluster.open_with(CoordinatorOptions { retry_timeout: 10 * SHORT_WAIT, ..build_options() }).await;
    cluster.nodes[0].proxy.set_flow(Flow::RequestsHeld);
    let run_booking = |index| {
        let branches = build_puts([0], &format!("backlog/{index}"));
        coordinator.run_with_retries(move |transaction| transaction.execute_and_commit(branches.clone()))
    };
    let mut bookings = FuturesUnordered::from_iter((0..BACKLOG_COUNT).map(run_booking));
    for _ in MAX_STARTED_COUNT..BACKLOG_COUNT {
        let booking = bookings.next().await.unwrap();
        assert!(
            matches!(booking, Retried { result: Err(TransactionError::Overloaded(_)), retry_count: 0 }),
            "{booking:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn congestion_reduces_the_attempts_in_flight() {
    let cluster = Cluster::start(1).await;
    let coordinator =
        cluster.open_with(CoordinatorOptions { retry_timeout: TIMEOUT, ..build_options() }).await;
    let (barrier, retry_count) = (tokio::sync::Barrier::new(BACKLOG_COUNT), Cell::new(0));
    let run_booking = |_| {
        let (barrier, retry_count, mut is_retry) = (&barrier, &retry_count, false);
        coordinator.run_with_retries::<(), _>(move |_| {
            let is_retry = std::mem::replace(&mut is_retry, true);
            async move {
                if is_retry {
                    retry_count.set(retry_count.get() + 1);
                    return std::future::pending().await;
                }
                barrier.wait().await;
                let error = xalog_proto::Error { retryable: true, is_congested: true, ..Default::default() };
                Err(TransactionError::Node {
                    node_index: 0,
                    source: xalog_client::ClientError::Node(error.into()),
                })
            }
        })
    };
    // A paused clock keeps the limit from doubling.
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let bookings = async {
        tokio::time::timeout(Duration::from_millis(50), join_all((0..BACKLOG_COUNT).map(run_booking))).await
    };
    tokio::task::block_in_place(move || runtime.block_on(bookings).unwrap_err());
    assert_eq!(retry_count.get(), 4);
}
