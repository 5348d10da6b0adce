//! Requests that have no record of their own, on a mirrored node.

use std::time::Duration;

use futures::{FutureExt, future::try_join_all};
use tokio::time::timeout;
use xalog_client::{Client, operation};
use xalog_harness::cluster::{ClusterOptions, LocalCluster};
use xalog_proto::{resource_manager_client::ResourceManagerClient, *};

use crate::support::*;

/// For what must not happen. A slow machine only makes the test weaker.
const SHORT_TIMEOUT: Duration = Duration::from_millis(300);

async fn start_mirrored_node() -> (TestNode, Client) {
    let directory = create_directory();
    let mut options = ClusterOptions::new(EXECUTABLE, directory.path(), 1);
    (options.mirror_count, options.serve_arguments) = (1, METRICS_ARGUMENTS.map(String::from).into());
    let node = TestNode { process: LocalCluster::start(&options).unwrap().nodes.remove(0), directory };
    let client = node.create_client();
    try_put(&client, "row", "value").await.unwrap();
    (node, client)
}

async fn get_synced_position(client: &Client) -> u64 {
    client.get_store_info(Default::default()).await.unwrap().point.unwrap().synced_position
}

#[tokio::test]
async fn reads_probes_and_health_checks_append_no_record() {
    let (node, client) = start_mirrored_node().await;
    let initial_position = get_synced_position(&client).await;
    for _ in 0..10 {
        let values = try_join_all((0..100).map(|_| try_get(&client, "row"))).await.unwrap();
        assert!(values.iter().all(|value| value.as_deref() == Some("value")));
        assert!(list_in_doubt(&client).await.is_empty());
        assert!(get_http(&node.process, "/health").starts_with("HTTP/1.0 200"));
        assert!(get_http(&node.process, "/metrics").starts_with("HTTP/1.0 200"));
    }
    // This commit's record follows any that is not synced yet.
    try_put(&client, "row", "newer").await.unwrap();
    assert_eq!(get_synced_position(&client).await, initial_position + 1);
}

#[tokio::test]
async fn a_stalled_mirror_delays_reads_and_no_probe() {
    let (node, client) = start_mirrored_node().await;
    let mut unary_client = ResourceManagerClient::new(node.connect_channel().await);
    node.process.mirrors[0].pause().unwrap();
    let mut read = client.read(create_get("row", Duration::ZERO)).boxed();
    get_synced_position(&client).await;
    assert!(get_http(&node.process, "/health").starts_with("HTTP/1.0 200"));

    let mut unary_read = unary_client.read(create_get("row", Duration::ZERO)).boxed();
    assert!(timeout(SHORT_TIMEOUT, &mut unary_read).await.is_err());
    assert!(timeout(SHORT_TIMEOUT, &mut read).await.is_err());
    node.process.mirrors[0].resume().unwrap();
    assert_eq!(read.await.unwrap(), unary_read.await.unwrap().into_inner());
}

#[tokio::test]
async fn a_lock_conflict_waits_for_a_mirror_like_a_read() {
    let (node, client) = start_mirrored_node().await;
    prepare_branch(&client, "holder", vec![operation::put("row", "pending")]).await;
    node.process.mirrors[0].pause().unwrap();
    let mut read = client.read(create_get("row", Duration::ZERO)).boxed();
    assert!(timeout(SHORT_TIMEOUT, &mut read).await.is_err());
    node.process.mirrors[0].resume().unwrap();
    assert_refused(read.await, ErrorCode::LockConflict);
}

#[tokio::test]
async fn a_buffered_write_and_a_stale_refusal_wait_for_a_mirror_like_a_read() {
    let (node, client) = start_mirrored_node().await;
    node.process.mirrors[0].pause().unwrap();
    let operations = vec![operation::put("row", "pending")];
    let mut write = client.execute(create_execute("write", operations, Completion::Unspecified)).boxed();
    let rollback = client.rollback(RollbackRequest {
        xid: Some(create_xid("voted")),
        condition: RollbackCondition::UnlessVoted.into(),
        known_point: Some(HistoryPoint { incarnation: u64::MAX, ..Default::default() }),
        ..Default::default()
    });
    let mut rollback = rollback.boxed();
    assert!(timeout(SHORT_TIMEOUT, &mut write).await.is_err());
    assert!(timeout(SHORT_TIMEOUT, &mut rollback).await.is_err());
    node.process.mirrors[0].resume().unwrap();
    write.await.unwrap();
    assert_refused(rollback.await, ErrorCode::StaleStore);
}

#[tokio::test]
async fn a_node_that_has_lost_its_mirror_answers_after_the_mirror_restarts() {
    let (mut node, client) = start_mirrored_node().await;
    node.process.mirrors[0].kill().unwrap();
    let is_unreachable = async || node.run_command(&["mirrors"]).stdout.contains("unreachable");
    wait_until("the mirror is unreachable", is_unreachable).await;
    let (mut read, mut probe) = (try_get(&client, "row").boxed(), get_synced_position(&client).boxed());
    assert!(timeout(SHORT_TIMEOUT, &mut read).await.is_err());
    assert!(timeout(SHORT_TIMEOUT, &mut probe).await.is_err());
    node.process.mirrors[0].start().unwrap();
    assert_eq!(read.await.unwrap().as_deref(), Some("value"));
    probe.await;
}
