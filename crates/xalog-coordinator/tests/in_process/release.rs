use xalog_coordinator::*;
use xalog_proto::BranchState::*;

use crate::cluster::*;

#[tokio::test(flavor = "multi_thread")]
async fn outcomes_are_released_around_unfinished_transactions() {
    let cluster = Cluster::start(3).await;
    let coordinator = cluster.open_with(build_release_options()).await;
    let before = commit_puts(&coordinator, 0..3, "a").await;
    let stalled = prepare_puts(&coordinator, 0..2, "b").await;
    let idle = coordinator.begin();
    let after = commit_puts(&coordinator, 0..3, "c").await;
    for node in &cluster.nodes {
        node.wait_for_release(&before).await;
        node.wait_for_release(&after).await;
    }
    let xids = [stalled.get_xid(), idle.get_xid()];
    cluster.nodes[2].wait_for_release(&xids[0]).await;
    assert_eq!(stalled.commit().await.unwrap(), Delivery::Complete);
    idle.execute_and_commit(build_puts(0..3, "d")).await.unwrap();
    for xid in &xids {
        cluster.nodes[0].wait_for_release(xid).await;
    }
    assert_eq!(cluster.list_presence("b").await, [true, true, false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_is_down_holds_back_only_its_undelivered_commits() {
    let mut cluster = Cluster::start(3).await;
    let options = CoordinatorOptions { delivery_timeout: SHORT_WAIT, ..build_release_options() };
    let coordinator = cluster.open_with(options).await;
    let mut transaction = coordinator.begin();
    let pending_xid = transaction.get_xid();
    transaction.execute_branches(build_puts(0..2, "a")).await.unwrap();
    transaction.execute(2, vec![xalog_client::operation::get("a")]).await.unwrap();
    let (prepared, aborted) =
        (transaction.prepare().await.unwrap(), prepare_puts(&coordinator, 0..3, "b").await);
    let aborted_xid = aborted.get_xid();
    cluster.nodes[1].stop().await;
    assert_eq!(prepared.commit().await.unwrap(), Delivery::Pending);
    drop(aborted);
    for (node_index, expected) in [(0, Committed), (2, ReadOnly)] {
        cluster.nodes[node_index].wait_for_release(&aborted_xid).await;
        assert_eq!(cluster.nodes[node_index].get_state(&pending_xid).await, Some(expected));
    }
    cluster.nodes[1].start().await;
    for node in &cluster.nodes {
        node.wait_for_release(&pending_xid).await;
        node.wait_for_release(&aborted_xid).await;
    }
    assert_eq!(cluster.list_presence("a").await, [true, true, false]);
    assert_eq!(cluster.list_presence("b").await, [false; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_epochs_are_released_and_a_released_outcome_acknowledges_a_commit() {
    let cluster = Cluster::start(2).await;
    let first = cluster.open_coordinator().await;
    let decided = prepare_puts(&first, 0..2, "k").await.log_commit().await.unwrap();
    first.close().await;
    let backup = cluster.back_up(&cluster.get_coordinator_directory());

    let second = cluster.open_with(build_release_options()).await;
    for node in &cluster.nodes {
        node.wait_for_release(&decided.get_xid()).await;
    }
    second.close().await;
    backup.restore();
    assert_eq!(cluster.open_coordinator().await.recover(TIMEOUT).await.conflicts, []);
    assert_eq!(cluster.list_presence("k").await, [true; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_release_starts_a_scan_that_removes_the_late_prepare() {
    let cluster = Cluster::start(1).await;
    let coordinator = cluster.open_with(build_release_options()).await;
    let transaction = coordinator.begin();
    let xid = transaction.get_xid();
    cluster.nodes[0].prepare_put(&xid).await;
    drop(transaction);
    cluster.nodes[0].wait_for_release(&xid).await;
}
