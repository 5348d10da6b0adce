//! Changes of leader.

use xalog_client::{Branch, Client, ClientError, ClientOptions, operation, proto::*, run_with_retries};

use crate::{LONG_TIMEOUT, scripted_node::*};

fn create_client(nodes: &[&ScriptedNode]) -> Client {
    let addresses: Vec<&str> = nodes.iter().map(|node| node.endpoint.as_str()).collect();
    Client::new(&addresses.join("+"), ClientOptions { connect_timeout: LONG_TIMEOUT, ..Default::default() })
        .unwrap()
}

fn create_not_leader(leader_address: &str) -> Response {
    let (code, leader_address) = (ErrorCode::NotLeader.into(), leader_address.into());
    Response::Error(Error { code, retryable: true, leader_address, leader_epoch: 1, ..Default::default() })
}

fn create_store_info(point: HistoryPoint, members: &[&ScriptedNode]) -> Response {
    let member_addresses = members.iter().map(|node| node.endpoint.clone()).collect();
    Response::GetStoreInfo(GetStoreInfoResponse {
        point: Some(point),
        member_addresses,
        has_rollback_conditions: true,
    })
}

/// Returns the client's stream, after its handshake.
async fn start_leading(node: &mut ScriptedNode, incarnation: u64) -> ScriptedStream {
    node.probes.lock().response = Some(create_store_info(create_point(incarnation, 10), &[]));
    let mut stream = node.accept_stream().await;
    stream.accept_handshake(incarnation).await;
    node.probes.lock().response = None;
    stream
}

/// Leaves the client's own probes unanswered.
async fn receive_work(stream: &mut ScriptedStream) -> (u64, Request) {
    loop {
        match stream.receive_request().await {
            (_, Request::GetStoreInfo(_)) => {}
            request => return request,
        }
    }
}

#[tokio::test]
async fn an_unresponsive_leader_is_left_only_for_a_later_incarnation() {
    let [mut old, mut new, earlier] = [(); 3].map(|()| ScriptedNode::start());
    let client = create_client(&[&old, &new, &earlier]);
    let mut lost = client.execute(create_execute("lost"));
    let _old_stream = start_leading(&mut old, 2).await;
    *earlier.probes.lock() = Probes { response: Some(create_store_info(create_point(1, 10), &[])), count: 0 };
    while earlier.probes.lock().count < 3 {
        tokio::task::yield_now().await;
    }
    assert!(client.is_unresponsive() && futures::poll!(&mut lost).is_pending());

    let mut new_stream = start_leading(&mut new, 3).await;
    let error = lost.await.unwrap_err();
    assert!(error.is_outcome_unknown() && error.to_string().contains("now leads"), "{error}");
    let _next = client.execute(create_execute("next"));
    assert_eq!(receive_work(&mut new_stream).await.1, Request::Execute(create_execute("next")));
}

#[tokio::test]
async fn one_followers_address_leads_to_the_leader_and_to_a_member_that_joins_later() {
    let [mut follower, mut leader, mut replacement] = [(); 3].map(|()| ScriptedNode::start());
    follower.probes.lock().response = Some(create_not_leader(""));
    let client = create_client(&[&follower]);
    let branch = Branch::new(&client, "1:a:".parse().unwrap());
    let script = async {
        let mut follower_stream = follower.accept_stream().await;
        follower_stream.answer_handshake(create_not_leader(&leader.endpoint)).await;
        let mut stream = start_leading(&mut leader, 1).await;
        let (commit_id, commit) = receive_work(&mut stream).await;
        let members = create_store_info(create_point(1, 10), &[&leader, &replacement]);
        // Liveness probes are at least 100 ms apart, so one of these is the refresh of the members.
        for _ in 0..13 {
            let request_id = stream.receive_request().await.0;
            stream.send_response(request_id, members.clone(), 0);
        }
        stream.send_response(commit_id, create_not_leader(""), 0);
        let mut stream = start_leading(&mut replacement, 2).await;
        let (request_id, resent) = receive_work(&mut stream).await;
        assert_eq!(resent, commit);
        stream.send_response(request_id, Response::Commit(CommitResponse::default()), 0);
        stream
    };
    tokio::join!(branch.commit(), script).0.unwrap();
}

#[tokio::test]
async fn a_one_phase_commit_with_a_lost_response_is_repeated_only_if_it_was_rolled_back() {
    let committed = Response::Error(Error {
        code: ErrorCode::AlreadyDecided.into(),
        state: BranchState::Committed.into(),
        ..Default::default()
    });
    let rolled_back = Response::Rollback(RollbackResponse::default());
    let cases = [
        (operation::put("a", "1"), vec![committed.clone()], Ok(0)),
        (operation::put("a", "1"), vec![rolled_back, create_execute_response("")], Ok(1)),
        (operation::add("a", 1, None), vec![committed], Err(BranchState::Committed)),
    ];
    for (operation, responses, expected_retry_count) in &cases {
        let [mut old, mut new] = [(); 2].map(|()| ScriptedNode::start());
        let client = &create_client(&[&old, &new]);
        let booking = run_with_retries(LONG_TIMEOUT, |attempt| async move {
            let mut branch = Branch::new(client, "1:a:".parse().unwrap()).with_attempt(attempt);
            branch.execute_and_commit(vec![operation.clone()]).await.map(|_| attempt.get_retry_count())
        });
        let script = async {
            receive_work(&mut start_leading(&mut old, 1).await).await;
            let mut stream = start_leading(&mut new, 2).await;
            for (index, response) in responses.iter().enumerate() {
                let (request_id, request) = receive_work(&mut stream).await;
                assert_eq!(matches!(request, Request::Rollback(_)), index == 0);
                stream.send_response(request_id, response.clone(), 0);
            }
            stream
        };
        let result = tokio::join!(booking, script).0;
        assert_eq!(result.map_err(|error| error.get_node_error().unwrap().state()), *expected_retry_count);
    }
}

#[tokio::test]
async fn two_stores_in_one_endpoint_are_refused() {
    let [first, second] = [1, 2].map(|byte| {
        let node = ScriptedNode::start();
        let point = HistoryPoint { store_id: vec![byte; 16], ..Default::default() };
        node.probes.lock().response = Some(create_store_info(point, &[]));
        node
    });
    let error = create_client(&[&first, &second]).read_value("key").await.unwrap_err();
    assert!(!error.is_retryable() && error.to_string().contains("different stores"), "{error}");
}

#[tokio::test]
async fn a_group_without_a_leader_fails_requests_with_each_members_reason() {
    let [follower, paused] = [(); 2].map(|()| ScriptedNode::start());
    follower.probes.lock().response = Some(create_not_leader(""));
    let endpoint = format!("{} + {}", follower.endpoint, paused.endpoint);
    let error =
        Client::new(&endpoint, ClientOptions::default()).unwrap().read_value("key").await.unwrap_err();
    assert!(matches!(error, ClientError::NotSent { .. }), "{error}");
    for reason in [format!("{}: NOT_LEADER", follower.endpoint), format!("{}: no response", paused.endpoint)]
    {
        assert!(error.to_string().contains(&reason), "{error}");
    }
}
