use std::{cell::RefCell, time::Duration};

use xalog_coordinator::{Coordinator, Transaction, TransactionError};
use xalog_proto::BranchState;

use crate::{cluster::*, proxy::Flow};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transaction_that_waits_for_a_silent_node_gives_up_its_other_keys_and_commits_later() {
    let cluster = Cluster::start(2).await;
    let options = xalog_coordinator::CoordinatorOptions { retry_timeout: TIMEOUT, ..build_options() };
    let coordinator = cluster.open_with(options).await;
    cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);

    let xids = RefCell::new(Vec::new());
    let booking = coordinator.run_with_retries(|transaction| {
        xids.borrow_mut().push(transaction.get_xid());
        transaction.execute_and_commit(build_puts(0..2, "key"))
    });
    let use_other_node = async {
        wait_until(async || xids.borrow().len() >= 2).await;
        coordinator.begin().execute_and_commit(build_puts([0], "key")).await.unwrap();
        cluster.nodes[1].proxy.set_flow(Flow::Open);
    };
    tokio::join!(booking, use_other_node).0.result.unwrap();

    let xids = xids.into_inner();
    cluster.wait_for_states(&xids[0], &[BranchState::RolledBack; 2]).await;
    assert_eq!(cluster.list_states(xids.last().unwrap()).await, [BranchState::Committed; 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transaction_that_nobody_retries_waits_for_a_silent_node() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
    let resume_node = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        cluster.nodes[1].proxy.set_flow(Flow::Open);
    };
    tokio::join!(coordinator.begin().execute_and_commit(build_puts(0..2, "key")), resume_node).0.unwrap();
    assert_eq!(cluster.list_presence("key").await, [true; 2]);
}

/// Recovery scans on the first stream only, so nothing but its handshake answers on the second.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_stream_of_a_silent_node_is_used_again_after_a_reconnection() {
    let mut cluster = Cluster::start(2).await;
    let options = xalog_coordinator::CoordinatorOptions {
        streams_per_node: 2,
        retry_timeout: Duration::ZERO,
        ..build_options()
    };
    let coordinator = cluster.open_with(options).await;
    // Consecutive transactions use different streams.
    let count_commits = async || {
        let mut commit_count = 0;
        for key in ["first", "second"] {
            let booking = coordinator
                .run_with_retries(|transaction| transaction.execute_and_commit(build_puts(0..2, key)));
            commit_count += usize::from(booking.await.result.is_ok());
        }
        commit_count
    };
    wait_until(async || count_commits().await == 2).await;
    cluster.nodes[1].proxy.set_flow(Flow::RequestsHeld);
    assert_eq!(count_commits().await, 0);

    cluster.nodes[1].stop().await;
    cluster.nodes[1].start().await;
    wait_until(async || count_commits().await == 2).await;
}

/// Returns the attempt that follows `Unavailable` from `node_index`.
async fn begin_retry(coordinator: &Coordinator, node_index: usize) -> Transaction {
    let mut error = Some(TransactionError::Unavailable { node_index, reason: String::new() });
    let attempt = |transaction| std::future::ready(error.take().map_or(Ok(transaction), Err));
    coordinator.run_with_retries(attempt).await.result.unwrap()
}

/// Returns whether a retry with a lock on node 0 rolls back beside the silent node 1.
async fn does_retry_roll_back(failed_node_index: usize) -> bool {
    let cluster = Cluster::start(3).await;
    let mut retry = begin_retry(&cluster.open_coordinator().await, failed_node_index).await;
    retry.execute_branches(build_puts([0], "key")).await.unwrap();
    cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
    // Without the rollback, the error is that of the connection's keepalive.
    is_unresponsive_node(&retry.execute_branches(build_puts([1], "key")).await.unwrap_err())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_call_of_a_retry_takes_no_other_lock_while_the_same_node_is_silent_again() {
    let cluster = Cluster::start(2).await;
    let mut retry = begin_retry(&cluster.open_coordinator().await, 1).await;
    let xid = retry.get_xid();
    cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
    let call = tokio::spawn(async move { retry.execute_branches(build_puts(0..2, "key")).await.map(drop) });
    wait_until(async || cluster.nodes[1].get_state(&xid).await == Some(BranchState::Active)).await;
    tokio::time::sleep(SHORT_WAIT).await;
    assert_eq!(cluster.list_states(&xid).await[0], BranchState::Unspecified);
    cluster.nodes[1].proxy.set_flow(Flow::Open);
    call.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retry_rolls_back_beside_another_silent_node() {
    assert!(does_retry_roll_back(2).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_call_of_a_retry_rolls_back_beside_another_silent_node() {
    // Node 0 is a participant, and so runs first. Node 2 is none.
    for failed_node_index in [0, 2] {
        let cluster = Cluster::start(3).await;
        let mut retry = begin_retry(&cluster.open_coordinator().await, failed_node_index).await;
        cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
        let error = retry.execute_branches(build_puts(0..2, "key")).await.unwrap_err();
        assert!(is_unresponsive_node(&error), "{error}");
    }
}

/// See `journal/bugs/retry-keeps-locks-beside-silent-node.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the retry kept its locks")]
async fn retry_rolls_back_beside_a_node_that_is_silent_again() {
    assert!(does_retry_roll_back(1).await, "the retry kept its locks");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attempt_with_locks_does_not_wait_for_the_first_connection_to_a_silent_node() {
    let cluster = Cluster::start(2).await;
    // The kernel accepts its connections, and nothing answers them.
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoints = [cluster.get_endpoints().remove(0), silent_listener.local_addr().unwrap().to_string()];
    let coordinator = cluster.open_at(&endpoints, build_options()).await;
    let mut attempt = coordinator.run_with_retries(async |transaction| Ok(transaction)).await.result.unwrap();
    let xid = attempt.get_xid();
    attempt.execute_branches(build_puts([0], "key")).await.unwrap();

    let error = attempt.execute_branches(build_puts([1], "key")).await.unwrap_err();
    assert!(error.to_string().contains("first handshake"), "{error}");
    wait_until(async || cluster.nodes[0].get_state(&xid).await == Some(BranchState::RolledBack)).await;
}
