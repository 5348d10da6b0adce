use std::ops::Range;

use xalog_client::operation;
use xalog_coordinator::*;
use xalog_proto::BranchState::*;

use crate::{cluster::*, proxy::Proxy};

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
    for node_index in [0, 2] {
        cluster.nodes[node_index].wait_for_release(&aborted_xid).await;
        assert_eq!(cluster.nodes[node_index].get_state(&pending_xid).await, Some(Committed));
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

/// One coordinator's own routes to the nodes.
struct Links(Vec<Proxy>);

impl Links {
    async fn start(cluster: &Cluster) -> Self {
        Self(futures::future::join_all(cluster.nodes.iter().map(|_| Proxy::start())).await)
    }

    fn list_endpoints(&self) -> Vec<String> {
        self.0.iter().map(|proxy| proxy.endpoint.clone()).collect()
    }

    fn disconnect_nodes(&self, node_indexes: Range<usize>) {
        self.0[node_indexes].iter().for_each(|proxy| proxy.set_target(None));
    }

    /// Returns once the nodes serve `coordinator`.
    async fn connect_nodes(&self, cluster: &Cluster, coordinator: &Coordinator, node_indexes: Range<usize>) {
        for index in node_indexes {
            self.0[index].set_target(Some(cluster.nodes[index].proxy.endpoint.parse().unwrap()));
            wait_until(async || coordinator.read(index, vec![operation::get("probe")]).await.is_ok()).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_of_the_log_releases_no_commit_that_the_original_has_made_since_its_scan() {
    let cluster = Cluster::start(3).await;
    let (original_links, copy_links) = (Links::start(&cluster).await, Links::start(&cluster).await);
    let options = CoordinatorOptions { streams_per_node: 1, ..build_short_delivery_options() };
    let original = cluster.open_at(&original_links.list_endpoints(), options).await;
    original_links.connect_nodes(&cluster, &original, 0..3).await;
    original_links.disconnect_nodes(0..3);
    let directory = cluster.get_path("copy");
    copy_directory(&cluster.get_coordinator_directory(), &directory);

    // The copy releases nothing while it has not scanned node 2.
    let options = CoordinatorOptions { streams_per_node: 1, ..build_release_options() };
    let copy = Coordinator::open(&directory, &copy_links.list_endpoints(), options).await.unwrap();
    copy_links.connect_nodes(&cluster, &copy, 0..2).await;
    cluster.nodes[0].wait_for_release(&commit_puts(&copy, [0], "scanned").await).await;
    copy_links.disconnect_nodes(0..2);

    original_links.connect_nodes(&cluster, &original, 0..2).await;
    let prepared = prepare_puts(&original, 0..2, "booking").await;
    let xid = prepared.get_xid();
    original_links.disconnect_nodes(0..1);
    // The acknowledgement may take longer than `delivery_timeout`.
    let _ = prepared.commit().await;
    wait_until(async || cluster.nodes[1].get_state(&xid).await == Some(Committed)).await;
    original.close().await;

    copy_links.connect_nodes(&cluster, &copy, 1..3).await;
    for key in ["first", "second"] {
        let later_xid = commit_puts(&copy, 1..3, key).await;
        cluster.nodes[2].wait_for_release(&later_xid).await;
        cluster.nodes[1].wait_for_release(&later_xid).await;
    }
    assert_eq!(cluster.nodes[1].get_state(&xid).await, Some(Committed));
    copy_links.connect_nodes(&cluster, &copy, 0..1).await;
    cluster.nodes[1].wait_for_release(&xid).await;
    assert_eq!(cluster.list_presence("booking").await, [true, true, false]);
}
