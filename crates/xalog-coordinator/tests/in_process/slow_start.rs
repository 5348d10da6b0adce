use xalog_client::operation;
use xalog_coordinator::*;
use xalog_proto::BranchState;

use crate::{cluster::*, proxy::Flow};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transaction_that_waits_for_a_restarted_node_holds_no_key_of_another_node() {
    let mut cluster = Cluster::start(3).await;
    let coordinator = cluster.open_coordinator().await;
    commit_puts(&coordinator, [1], "old").await;
    cluster.nodes[1].stop().await;
    cluster.nodes[1].start().await;
    assert!(coordinator.recover(TIMEOUT).await.is_complete());
    assert_middle_node_runs_first(&cluster, &coordinator).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transaction_that_waits_for_a_slow_node_holds_no_key_of_another_node() {
    let cluster = Cluster::start(3).await;
    let coordinator = cluster.open_coordinator().await;
    cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
    tokio::join!(biased; commit_puts(&coordinator, [1], "old"), async {
        tokio::time::sleep(std::time::Duration::from_millis(400)).await;
        cluster.nodes[1].proxy.set_flow(Flow::Open);
    });
    assert_middle_node_runs_first(&cluster, &coordinator).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_node_is_detected_by_a_transaction_that_also_uses_the_others() {
    let cluster = Cluster::start(3).await;
    let coordinator = cluster.open_coordinator().await;
    commit_puts(&coordinator, [1], "old").await;
    cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
    let (transaction, start_time) = (coordinator.begin(), std::time::Instant::now());
    let xid = transaction.get_xid();
    // In a task of its own, which only its responses wake.
    let booking = tokio::spawn(transaction.execute_and_commit(build_puts(0..3, "first")));
    cluster.wait_for_states(&xid, &[BranchState::Prepared; 3]).await;
    // Relative to the other nodes' latency on this machine.
    tokio::time::sleep(std::time::Duration::from_millis(500) + 4 * start_time.elapsed()).await;
    cluster.nodes[1].proxy.set_flow(Flow::Open);
    booking.await.unwrap().unwrap();
    assert_middle_node_runs_first(&cluster, &coordinator).await;
}

async fn assert_middle_node_runs_first(cluster: &Cluster, coordinator: &Coordinator) {
    cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
    let mut branches = build_puts(0..3, "key");
    branches.iter_mut().for_each(|branch| branch.operations.push(operation::get("old")));
    let transaction = begin_retried(coordinator).await;
    let xid = transaction.get_xid();
    let use_other_nodes = async {
        wait_until(async || cluster.nodes[1].get_state(&xid).await == Some(BranchState::Prepared)).await;
        coordinator.begin().execute_and_commit(build_puts([0, 2], "key")).await.unwrap();
        cluster.nodes[1].proxy.set_flow(Flow::Open);
    };
    let (result, ()) = tokio::join!(transaction.execute_and_commit(branches), use_other_nodes);

    let has_old_row: Vec<bool> = result.unwrap().1.iter().map(|results| results[1].value.is_some()).collect();
    assert_eq!(has_old_row, [false, true, false]);
    assert_eq!(cluster.list_states(&xid).await, [BranchState::Committed; 3]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failure_on_another_node_rolls_back_the_restarted_nodes_prepared_branch() {
    let mut cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    cluster.nodes[0].stop().await;
    cluster.nodes[0].start().await;
    assert!(coordinator.recover(TIMEOUT).await.is_complete());

    let mut branches = build_puts(0..2, "key");
    branches[1].operations.push(operation::add("stock", -1, Some(0)));
    let transaction = begin_retried(&coordinator).await;
    let xid = transaction.get_xid();
    let error = transaction.execute_and_commit(branches).await.unwrap_err();

    assert!(matches!(error, TransactionError::Node { node_index: 1, .. }), "{error}");
    cluster.wait_for_states(&xid, &[BranchState::RolledBack; 2]).await;
    assert_eq!(cluster.list_presence("key").await, [false; 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transaction_that_nobody_retries_queues_for_all_of_its_keys_after_a_restart() {
    let mut cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    cluster.nodes[1].stop().await;
    cluster.nodes[1].start().await;
    assert!(coordinator.recover(TIMEOUT).await.is_complete());

    let holder = prepare_puts(&coordinator, [0], "key").await;
    let commit_holder = async {
        tokio::time::sleep(3 * SHORT_WAIT).await;
        holder.commit().await.unwrap();
    };
    tokio::join!(coordinator.begin().execute_and_commit(build_puts(0..2, "key")), commit_holder).0.unwrap();
}
