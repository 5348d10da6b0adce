//! Requests that have no record of their own, on a leader.

use std::{fmt::Debug, time::Duration};

use futures::future::try_join_all;
use tokio::time::timeout;
use xalog_client::{Client, ClientError, operation};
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

/// A leader without a follower soon steps down, which ends its requests without an answer.
async fn assert_unanswered<T: Debug>(request: impl Future<Output = Result<T, ClientError>>) {
    let Ok(result) = timeout(SHORT_TIMEOUT, request).await else { return };
    let code = result.unwrap_err().get_node_error().map(Error::code);
    assert!(matches!(code, None | Some(ErrorCode::NotLeader | ErrorCode::Unavailable)), "{code:?}");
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
    let probe_leader = async {
        let probe = client.get_store_info(Default::default()).await;
        let health = get_http(&group.members[0], "/health");
        let has_stepped_down = health.ends_with("electing\n");
        assert!(has_stepped_down || (probe.is_ok() && health.starts_with("HTTP/1.0 200")), "{health}");
    };
    let read_unary = async {
        let result = timeout(SHORT_TIMEOUT, unary_client.read(create_get("row", Duration::ZERO))).await;
        assert!(!matches!(result, Ok(Ok(_))), "{result:?}");
    };
    tokio::join!(assert_unanswered(try_get(&client, "row")), read_unary, probe_leader);
    group.members[1].resume().unwrap();
    wait_for_row(&group).await;
}

async fn wait_for_row(group: &TestGroup) {
    let client = group.create_client();
    wait_until("the row is read", async || try_get(&client, "row").await.is_ok_and(|value| value.is_some()))
        .await;
}

#[tokio::test]
async fn a_lock_conflict_waits_for_a_follower_like_a_read() {
    let (group, client) = start_group_of_two().await;
    prepare_branch(&client, "holder", vec![operation::put("row", "pending")]).await;
    let read_row = || client.read(create_get("row", Duration::ZERO));
    assert_refused(read_row().await, ErrorCode::LockConflict);
    group.members[1].pause().unwrap();
    assert_unanswered(read_row()).await;
}

#[tokio::test]
async fn a_buffered_write_and_a_stale_refusal_wait_for_a_follower_like_a_read() {
    let (group, client) = start_group_of_two().await;
    let write_row = |name| {
        client.execute(create_execute(name, vec![operation::put(name, "pending")], Completion::Unspecified))
    };
    let roll_back = || {
        client.rollback(RollbackRequest {
            xid: Some(create_xid("voted")),
            condition: RollbackCondition::UnlessVoted.into(),
            known_point: Some(HistoryPoint { incarnation: u64::MAX, ..Default::default() }),
            ..Default::default()
        })
    };
    write_row("first").await.unwrap();
    assert_refused(roll_back().await, ErrorCode::StaleStore);
    group.members[1].pause().unwrap();
    tokio::join!(assert_unanswered(write_row("second")), assert_unanswered(roll_back()));
}

#[tokio::test]
async fn a_leader_that_has_lost_its_follower_answers_after_the_follower_restarts() {
    let (mut group, client) = start_group_of_two().await;
    group.members[1].kill().unwrap();
    wait_until("the leader has noticed", async || group.get_state(0).await != Some(NodeState::Serving)).await;
    tokio::join!(
        assert_unanswered(try_get(&client, "row")),
        assert_unanswered(client.get_store_info(Default::default()))
    );
    group.members[1].start().unwrap();
    wait_for_row(&group).await;
}
