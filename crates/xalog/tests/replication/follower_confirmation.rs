//! Provisional responses and their tokens on real processes.

use futures::{StreamExt, channel::mpsc, stream};
use tonic::{Code, Status};
use xalog_client::{ConfirmationMode, operation};
use xalog_proto::{
    follower_confirmation_client::FollowerConfirmationClient, resource_manager_client::ResourceManagerClient,
    *,
};

use crate::support::{bookings::BookingLoad, group::TestGroup, *};

const READ_COUNT: u64 = 200;

async fn present_token(group: &TestGroup, index: usize, token: ConfirmationToken) -> Result<bool, Status> {
    let address = format!("http://{}", group.members[index].get_endpoint());
    let mut client = FollowerConfirmationClient::connect(address).await.unwrap();
    let mut confirmations = client.confirm_tokens(stream::iter([token])).await?.into_inner();
    Ok(confirmations.message().await?.unwrap().is_confirmed)
}

/// Returns the tokens of the provisional responses to reads of `row`. Requires an equal ordinary response after each.
async fn collect_tokens(
    group: &TestGroup,
    sends_provisional_responses: Option<bool>,
) -> Vec<ConfirmationToken> {
    let address = format!("http://{}", group.members[group.wait_for_leader().await].get_endpoint());
    let (sender, requests) = mpsc::unbounded();
    let send_request = |request_id, request| {
        sender.unbounded_send(MultiplexRequest { request_id, request: Some(request) }).unwrap()
    };
    send_request(
        0,
        Request::GetStoreInfo(GetStoreInfoRequest { sends_provisional_responses, ..Default::default() }),
    );
    let mut client = ResourceManagerClient::connect(address).await.unwrap();
    let mut responses = client.multiplex(requests).await.unwrap().into_inner().map(Result::unwrap);
    responses.next().await.unwrap();
    let mut tokens = Vec::new();
    for request_id in 1..=READ_COUNT {
        let read = ReadRequest { operations: vec![operation::get("row")], ..Default::default() };
        send_request(request_id, Request::Read(read));
        let first = responses.next().await.unwrap();
        assert_eq!(first.request_id, request_id);
        if let Some(token) = first.token {
            let ordinary = responses.next().await.unwrap();
            assert_eq!(
                (ordinary.request_id, ordinary.response, ordinary.token),
                (request_id, first.response, None)
            );
            assert_eq!(first.synced_position, 0);
            tokens.push(*token);
        }
    }
    tokens
}

#[tokio::test]
async fn followers_confirm_requested_tokens_until_the_leader_changes() {
    let group = TestGroup::start().await;
    try_put(&group.create_client(), "row", "value").await.unwrap();
    group.wait_until_redundant().await;
    assert_eq!(collect_tokens(&group, None).await, []);
    let token =
        collect_tokens(&group, Some(true)).await.pop().expect("no read has got a provisional response");
    let leader_index = group.wait_for_leader().await;
    for index in 0..3 {
        assert_eq!(present_token(&group, index, token.clone()).await.unwrap(), index != leader_index);
    }
    let successor_index = (leader_index + 1) % 3;
    let large_token = ConfirmationToken { process_ids: vec![1; 100], ..token.clone() };
    assert_eq!(
        present_token(&group, successor_index, large_token).await.unwrap_err().code(),
        Code::OutOfRange
    );
    group.ensure_leader(successor_index).await;
    group.wait_until_redundant().await;
    for index in 0..3 {
        assert!(!present_token(&group, index, token.clone()).await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_confirmed_booking_commits_once_while_leaders_and_followers_are_killed() {
    let (mut group, node) = (TestGroup::start_with(3, &METRICS_ARGUMENTS).await, TestNode::start());
    let endpoints = [group.get_endpoint(), node.process.get_endpoint()];
    let load = BookingLoad::start_with_mode(&endpoints, &endpoints[0], ConfirmationMode::On).await;
    for leader_distance in [0, 1, 2, 0] {
        let count_tokens = |index: usize| -> f64 {
            let metrics = get_http(&group.members[index], "/metrics");
            let count = metrics.lines().find_map(|line| line.strip_prefix("xalog_confirmed_tokens_total "));
            count.unwrap().parse().unwrap()
        };
        let initial_count: f64 = (0..3).map(count_tokens).sum();
        wait_until("a follower confirms tokens", async || {
            (0..3).map(count_tokens).sum::<f64>() > initial_count + 10.0
        })
        .await;
        let index = (group.wait_for_leader().await + leader_distance) % 3;
        group.members[index].kill().unwrap();
        load.wait_for_commits().await;
        group.members[index].start().unwrap();
        group.wait_until_redundant().await;
    }
    load.stop_and_audit().await;
}
