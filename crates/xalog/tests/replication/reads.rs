//! Requests that have no record of their own, on a leader.

use std::time::Duration;

use futures::{FutureExt, future::try_join_all};
use tokio::time::timeout;
use xalog_client::{Client, operation};
use xalog_proto::{resource_manager_client::ResourceManagerClient, *};

use crate::support::{group::TestGroup, *};

/// For what must not happen. A slow machine only makes the test weaker.
const SHORT_TIMEOUT: Duration = Duration::from_millis(300);

/// The client connects only to member 0, which leads.
async fn start_group_of_two() -> (TestGroup, Client) {
    let group = TestGroup::start_with(2, &METRICS_ARGUMENTS).await;
    let client = group.connect_to_leader().await;
    try_put(&client, "row", "value").await.unwrap();
    (group, client)
}

async fn get_synced_position(client: &Client) -> u64 {
    client.get_store_info(Default::default()).await.unwrap().point.unwrap().synced_position
}

#[tokio::test]
async fn reads_probes_and_health_checks_append_no_record() {
    let (group, client) = start_group_of_two().await;
    let initial_position = get_synced_position(&client).await;
    for _ in 0..10 {
        let values = try_join_all((0..100).map(|_| try_get(&client, "row"))).await.unwrap();
        assert!(values.iter().all(|value| value.as_deref() == Some("value")));
        assert!(list_in_doubt(&client).await.is_empty());
        assert!(get_http(&group.members[0], "/health").starts_with("HTTP/1.0 200"));
        assert!(get_http(&group.members[0], "/metrics").starts_with("HTTP/1.0 200"));
    }
    // This commit's record follows any that is not synced yet.
    try_put(&client, "row", "newer").await.unwrap();
    assert_eq!(get_synced_position(&client).await, initial_position + 1);
}

#[tokio::test]
async fn a_stalled_follower_delays_reads_and_no_probe() {
    let (group, client) = start_group_of_two().await;
    let mut unary_client =
        ResourceManagerClient::connect(format!("http://{}", group.members[0].get_endpoint())).await.unwrap();
    group.members[1].pause().unwrap();
    let mut read = client.read(create_get("row", Duration::ZERO)).boxed();
    get_synced_position(&client).await;
    assert!(get_http(&group.members[0], "/health").starts_with("HTTP/1.0 200"));

    let mut unary_read = unary_client.read(create_get("row", Duration::ZERO)).boxed();
    assert!(timeout(SHORT_TIMEOUT, &mut unary_read).await.is_err());
    assert!(timeout(SHORT_TIMEOUT, &mut read).await.is_err());
    group.members[1].resume().unwrap();
    assert_eq!(read.await.unwrap(), unary_read.await.unwrap().into_inner());
}

#[tokio::test]
async fn a_lock_conflict_waits_for_a_follower_like_a_read() {
    let (group, client) = start_group_of_two().await;
    prepare_branch(&client, "holder", vec![operation::put("row", "pending")]).await;
    group.members[1].pause().unwrap();
    let mut read = client.read(create_get("row", Duration::ZERO)).boxed();
    assert!(timeout(SHORT_TIMEOUT, &mut read).await.is_err());
    group.members[1].resume().unwrap();
    assert_refused(read.await, ErrorCode::LockConflict);
}

#[tokio::test]
async fn a_buffered_write_and_a_stale_refusal_wait_for_a_follower_like_a_read() {
    let (group, client) = start_group_of_two().await;
    group.members[1].pause().unwrap();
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
    group.members[1].resume().unwrap();
    write.await.unwrap();
    assert_refused(rollback.await, ErrorCode::StaleStore);
}

#[tokio::test]
async fn a_leader_that_has_lost_its_follower_answers_after_the_follower_restarts() {
    let (mut group, client) = start_group_of_two().await;
    group.members[1].kill().unwrap();
    let is_unreachable = async || group.run_command(0, &["mirrors"]).stdout.contains("unreachable");
    wait_until("the follower is unreachable", is_unreachable).await;
    let (mut read, mut probe) = (try_get(&client, "row").boxed(), get_synced_position(&client).boxed());
    assert!(timeout(SHORT_TIMEOUT, &mut read).await.is_err());
    assert!(timeout(SHORT_TIMEOUT, &mut probe).await.is_err());
    group.members[1].start().unwrap();
    assert_eq!(read.await.unwrap().as_deref(), Some("value"));
    probe.await;
}
