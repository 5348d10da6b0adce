//! Old or lost decision logs, and old, empty or exchanged node disks.

use xalog_coordinator::*;
use xalog_proto::{BranchState::*, ErrorCode, Xid};

use crate::{cluster::*, proxy::Flow};

/// Leaves a transaction on every node that is committed on node 0 only, and a log without its decision.
async fn lose_partly_delivered_decision(cluster: &Cluster) -> Xid {
    cluster.open_coordinator().await.close().await;
    let backup = cluster.back_up(&cluster.get_coordinator_directory());
    deliver_partly_and_restore(cluster, cluster.open_coordinator().await, backup).await
}

async fn deliver_partly_and_restore(cluster: &Cluster, coordinator: Coordinator, backup: Backup) -> Xid {
    let decided = prepare_puts(&coordinator, 0..cluster.nodes.len(), "k").await.log_commit().await.unwrap();
    coordinator.close().await;
    cluster.nodes[0].decide(&decided.get_xid(), Decision::Commit, None).await;
    backup.restore();
    decided.get_xid()
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_commits_a_branch_whose_sibling_has_committed() {
    let cluster = Cluster::start(3).await;
    let xid = lose_partly_delivered_decision(&cluster).await;
    let coordinator = cluster.open_coordinator().await;
    assert_eq!(cluster.list_states(&xid).await, [Committed; 3]);
    assert!(coordinator.begin().get_xid().global_transaction_id[..16] > xid.global_transaction_id[..16]);
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_waits_for_a_sibling_that_is_down_through_two_recoveries() {
    let mut cluster = Cluster::start(3).await;
    let xid = lose_partly_delivered_decision(&cluster).await;
    cluster.nodes[0].stop().await;
    for _ in 0..2 {
        let coordinator = cluster.open_without_waiting(build_release_options()).await;
        wait_until(async || {
            coordinator.recover(SHORT_WAIT).await.unresolved.iter().any(|each| each.pending_stores.len() == 1)
        })
        .await;
        commit_puts(&coordinator, 1..3, "other").await;
        assert_eq!(cluster.nodes[1].get_state(&xid).await, Some(Prepared));
        coordinator.close().await;
    }
    let _coordinator = cluster.open_without_waiting(build_options()).await;
    cluster.nodes[0].start().await;
    cluster.wait_for_states(&xid, &[Committed; 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_keeps_the_committed_siblings_outcome_while_the_branch_in_doubt_is_down() {
    let mut cluster = Cluster::start(2).await;
    // A copy from within the run has its epoch, so no mark protects the outcome, and it is released in the end.
    let first = cluster.open_coordinator().await;
    // A store is in the log before it takes part in a transaction.
    commit_puts(&first, 0..2, "earlier").await;
    let backup = cluster.back_up(&cluster.get_coordinator_directory());
    let xid = deliver_partly_and_restore(&cluster, first, backup).await;
    cluster.nodes[1].stop().await;
    let coordinator = cluster.open_without_waiting(build_release_options()).await;
    let later_xid = commit_puts(&coordinator, [0], "other").await;
    cluster.nodes[0].wait_for_release(&later_xid).await;
    assert_eq!(cluster.nodes[0].get_state(&xid).await, Some(Committed));
    cluster.nodes[1].start().await;
    cluster.nodes[0].wait_for_release(&xid).await;
    assert_eq!(cluster.list_presence("k").await, [true; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rolled_back_or_released_sibling_decides_without_the_one_that_is_down() {
    for is_released in [false, true] {
        let mut cluster = Cluster::start(3).await;
        let first =
            cluster.open_with(if is_released { build_release_options() } else { build_options() }).await;
        let prepared = prepare_puts(&first, 0..3, "k").await;
        let xid = prepared.get_xid();
        cluster.nodes[1].stop().await;
        cluster.nodes[2].stop().await;
        assert_eq!(prepared.rollback().await.unwrap(), Delivery::Pending);
        if is_released {
            cluster.nodes[0].wait_for_release(&xid).await;
        }
        first.close().await;
        cluster.nodes[1].start().await;
        let _second = cluster.open_without_waiting(build_options()).await;
        wait_until(async || cluster.nodes[1].get_state(&xid).await == Some(RolledBack)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_in_flight_from_the_previous_process_cannot_split_the_transaction() {
    let mut cluster = Cluster::start(2).await;
    let first = cluster.open_with(build_short_delivery_options()).await;
    // Of the same epoch, so that recovery takes it for a current log.
    let backup = cluster.back_up(&cluster.get_coordinator_directory());
    let prepared = prepare_puts(&first, 0..2, "k").await;
    let xid = prepared.get_xid();
    cluster.nodes[0].proxy.set_flow(Flow::RequestsHeld);
    cluster.nodes[1].stop().await;
    let decided = prepared.log_commit().await.unwrap();
    tokio::time::timeout(3 * SHORT_WAIT, decided.deliver()).await.expect_err("no node has the commit");
    first.close().await;
    backup.restore();

    let second = cluster.open_without_waiting(build_options()).await;
    wait_until(async || !second.recover(SHORT_WAIT).await.unresolved.is_empty()).await;
    // Node 0 has answered "prepared", and only now receives the previous process's commit.
    cluster.nodes[0].proxy.set_flow(Flow::Open);
    tokio::time::sleep(SHORT_WAIT).await;
    cluster.nodes[1].start().await;
    assert_eq!(second.recover(TIMEOUT).await.conflicts, []);
    assert_eq!(cluster.list_states(&xid).await, [RolledBack; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_log_makes_a_new_coordinator_unless_the_id_is_given() {
    let cluster = Cluster::start(2).await;
    let xid = lose_partly_delivered_decision(&cluster).await;
    std::fs::remove_dir_all(cluster.get_coordinator_directory()).unwrap();
    cluster.open_coordinator().await.close().await;
    assert_eq!(cluster.list_states(&xid).await, [Committed, Prepared]);

    let coordinator_id = hex::encode(&xid.global_transaction_id).parse().ok();
    let options = CoordinatorOptions { coordinator_id, ..build_options() };
    let error =
        Coordinator::open(&cluster.get_coordinator_directory(), &[], options.clone()).await.err().unwrap();
    assert!(error.to_string().contains("belongs to coordinator"), "{error}");
    std::fs::remove_dir_all(cluster.get_coordinator_directory()).unwrap();
    cluster.open_with(options).await;
    assert_eq!(cluster.list_states(&xid).await, [Committed; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_of_a_later_epoch_is_left_alone_and_reported() {
    let cluster = Cluster::start(1).await;
    let coordinator = cluster.open_coordinator().await;
    let mut xid = coordinator.begin().get_xid();
    xid.global_transaction_id[8] += 1;
    cluster.nodes[0].prepare_put(&xid).await;
    assert_eq!(coordinator.recover(TIMEOUT).await.unresolved[0].xid, xid);
    assert_eq!(cluster.list_states(&xid).await, [Prepared]);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_disk_that_lacks_an_acknowledged_commit_is_one_sync_stale() {
    for restarts_coordinator in [false, true] {
        let mut cluster = Cluster::start(2).await;
        let options = CoordinatorOptions { streams_per_node: 4, ..build_options() };
        let mut coordinator = cluster.open_with(options.clone()).await;
        // Not on the stream that scans.
        drop(coordinator.begin());
        let prepared = prepare_puts(&coordinator, 0..2, "k").await;
        // Taken while the node runs, so that only the commit's stream has seen anything newer.
        let backup = cluster.back_up(&cluster.nodes[1].directory.join("log"));
        assert_eq!(prepared.commit().await.unwrap(), Delivery::Complete);
        cluster.nodes[1].stop().await;
        backup.restore();
        std::fs::remove_dir_all(cluster.nodes[1].directory.join("index")).unwrap();
        if restarts_coordinator {
            coordinator.close().await;
            coordinator = cluster.open_without_waiting(options).await;
        }
        cluster.nodes[1].start().await;

        let is_stale = |node: &UnreachableNode| node.reason.contains("STALE_STORE");
        wait_until(async || coordinator.recover(SHORT_WAIT).await.unreachable.iter().any(is_stale)).await;
        assert_eq!(coordinator.recover(SHORT_WAIT).await.rolled_back_branch_count, 0);
        let error = cluster.nodes[1].create_client().read_value("k").await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::StaleStore));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reinitialized_node_is_refused_until_its_store_is_retired() {
    let mut cluster = Cluster::start(2).await;
    let first = cluster.open_coordinator().await;
    let prepared = prepare_puts(&first, 0..2, "k").await;
    cluster.nodes[1].stop().await;
    std::fs::remove_dir_all(&cluster.nodes[1].directory).unwrap();
    cluster.nodes[1].create_store();
    cluster.nodes[1].start().await;
    let read_code = async || first.read(1, Vec::new()).await.err().and_then(|error| error.get_code());
    wait_until(async || read_code().await == Some(ErrorCode::StaleStore)).await;
    first.close().await;

    let second = cluster.open_without_waiting(build_options()).await;
    let error = second.begin().execute_and_commit(build_puts([1], "x")).await.unwrap_err();
    assert!(error.to_string().contains("the decision log has store"), "{error}");
    wait_until(async || second.recover(SHORT_WAIT).await.unresolved.len() == 1).await;
    let retired_stores = second.recover(SHORT_WAIT).await.unresolved.remove(0).pending_stores;
    second.close().await;

    cluster.open_with(CoordinatorOptions { retired_stores, ..build_options() }).await.close().await;
    assert_eq!(cluster.list_states(&prepared.get_xid()).await, [RolledBack, Unspecified]);
    commit_puts(&cluster.open_coordinator().await, 0..2, "x").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn exchanged_disks_get_no_request_until_repinned() {
    let mut cluster = Cluster::start(2).await;
    let first = cluster.open_coordinator().await;
    let decided = prepare_puts(&first, [0], "k").await.log_commit().await.unwrap();
    first.close().await;
    cluster.exchange_disks().await;

    let second = cluster.open_without_waiting(build_options()).await;
    let result = second.begin().execute_and_commit(build_puts([0], "x")).await;
    assert!(matches!(result, Err(TransactionError::Unavailable { .. })), "{result:?}");
    second.recover(SHORT_WAIT).await;
    second.close().await;
    assert_eq!(cluster.list_states(&decided.get_xid()).await, [Unspecified, Prepared]);

    cluster.open_with(CoordinatorOptions { repin_endpoints: true, ..build_options() }).await.close().await;
    assert_eq!(cluster.list_states(&decided.get_xid()).await, [Unspecified, Committed]);
    commit_puts(&cluster.open_coordinator().await, 0..2, "x").await;
}
