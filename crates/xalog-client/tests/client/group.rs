//! Changes of leader.

use xalog_client::{Branch, Client, ClientError, ClientOptions, operation, proto::*, run_with_retries};

use crate::{LONG_TIMEOUT, scripted_node::*};

fn create_client(nodes: &[&ScriptedNode]) -> Client {
    create_client_with(nodes, ClientOptions { expected_store_id: Some(STORE_ID.into()), ..build_options() })
}

fn build_options() -> ClientOptions {
    ClientOptions { connect_timeout: LONG_TIMEOUT, ..Default::default() }
}

fn create_client_with(nodes: &[&ScriptedNode], options: ClientOptions) -> Client {
    let addresses: Vec<&str> = nodes.iter().map(|node| node.endpoint.as_str()).collect();
    Client::new(&addresses.join("+"), options).unwrap()
}

fn create_not_leader(leader_address: &str) -> Response {
    create_hint(STORE_ID, 1, leader_address)
}

fn create_hint(store_id: [u8; 16], leader_epoch: u64, leader_address: &str) -> Response {
    let (code, leader_address, store_id) =
        (ErrorCode::NotLeader.into(), leader_address.into(), store_id.into());
    Response::Error(Error {
        code,
        retryable: true,
        leader_address,
        leader_epoch,
        store_id,
        ..Default::default()
    })
}

async fn wait_for_probes(node: &ScriptedNode, probe_count: usize) {
    while node.probes.lock().count < probe_count {
        tokio::task::yield_now().await;
    }
}

fn create_store_info(point: HistoryPoint, members: &[&ScriptedNode]) -> Response {
    let member_addresses = members.iter().map(|node| node.endpoint.clone()).collect();
    Response::GetStoreInfo(GetStoreInfoResponse {
        point: Some(point),
        member_addresses,
        has_rollback_conditions: true,
        reports_expired_outcomes: true,
        protocol_version: xalog_proto::PROTOCOL_VERSION,
        ..Default::default()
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
    wait_for_probes(&earlier, 3).await;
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
    let client = create_client_with(&[&follower], build_options());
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
    let error = create_client_with(&[&first, &second], build_options()).read_value("key").await.unwrap_err();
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

/// A follower of another store at a replaced member's address, and its leader, which answers `leader_response`.
fn start_foreign_group(leader_response: Response) -> [ScriptedNode; 2] {
    let [follower, leader] = [(); 2].map(|()| ScriptedNode::start());
    follower.probes.lock().response = Some(create_hint([9; 16], 100, &leader.endpoint));
    leader.probes.lock().response = Some(leader_response);
    [follower, leader]
}

#[tokio::test]
async fn the_hint_of_another_stores_follower_neither_ends_nor_misleads_the_search() {
    let [foreign_follower, _foreign_leader] = start_foreign_group(create_refusal(ErrorCode::StaleStore));
    let [follower, mut leader] = [(); 2].map(|()| ScriptedNode::start());
    follower.probes.lock().response = Some(create_not_leader(""));
    let client = create_client(&[&follower, &foreign_follower]);
    let mut request = client.execute(create_execute("booking"));
    let script = async {
        wait_for_probes(&foreign_follower, 3).await;
        follower.probes.lock().response = Some(create_not_leader(&leader.endpoint));
        receive_work(&mut start_leading(&mut leader, 1).await).await.1
    };
    tokio::select! {
        biased;
        received = script => assert_eq!(received, Request::Execute(create_execute("booking"))),
        result = &mut request => panic!("{result:?}"),
    }
}

#[tokio::test]
async fn a_client_without_a_store_id_does_not_pin_the_store_of_one_reused_address() {
    let point = HistoryPoint { store_id: vec![9; 16], ..Default::default() };
    let [foreign_follower, mut foreign_leader] = start_foreign_group(create_store_info(point, &[]));
    let [follower, other_follower, mut leader] = [(); 3].map(|()| ScriptedNode::start());
    let nodes = [&follower, &other_follower, &foreign_follower];
    let script = async {
        let error = create_client_with(&nodes, ClientOptions::default()).read_value("key").await.unwrap_err();
        assert!(error.to_string().contains("not confirmed"), "{error}");

        let members = create_store_info(create_point(1, 10), &[&follower, &other_follower, &leader]);
        leader.probes.lock().response = Some(members);
        follower.probes.lock().response = Some(create_not_leader(&leader.endpoint));
        let client = create_client_with(&nodes, build_options());
        let _request = client.execute(create_execute("booking"));
        leader.accept_stream().await
    };
    tokio::select! {
        _ = script => {}
        _ = foreign_leader.accept_stream() => panic!("the client opened a stream to the other store"),
    }
}

#[tokio::test]
async fn an_outage_beside_another_stores_member_is_retryable() {
    let nodes = [(); 3].map(|()| ScriptedNode::start());
    nodes[2].probes.lock().response = Some(create_refusal(ErrorCode::StaleStore));
    let options = ClientOptions { expected_store_id: Some(STORE_ID.into()), ..Default::default() };
    let error = create_client_with(&nodes.each_ref(), options).read_value("key").await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
}

#[tokio::test]
async fn the_hint_of_an_earlier_search_does_not_end_the_search() {
    let [follower, mut replaced, mut leader] = [(); 3].map(|()| ScriptedNode::start());
    follower.probes.lock().response = Some(create_not_leader(&replaced.endpoint));
    let client = create_client(&[&follower, &leader]);
    let first_request = client.execute(create_execute("first"));
    let mut stream = start_leading(&mut replaced, 1).await;
    receive_work(&mut stream).await;
    follower.probes.lock().response = Some(create_not_leader(""));
    *replaced.probes.lock() = Probes { response: Some(create_refusal(ErrorCode::StaleStore)), count: 0 };
    drop(stream);
    first_request.await.unwrap_err();
    let mut request = client.execute(create_execute("booking"));
    let script = async {
        let probe_count = replaced.probes.lock().count;
        wait_for_probes(&replaced, probe_count + 3).await;
        receive_work(&mut start_leading(&mut leader, 2).await).await.1
    };
    tokio::select! {
        biased;
        received = script => assert_eq!(received, Request::Execute(create_execute("booking"))),
        result = &mut request => panic!("{result:?}"),
    }
}

#[tokio::test]
async fn the_refusal_of_the_leader_that_a_follower_names_ends_the_search() {
    let [follower, paused, leader] = [(); 3].map(|()| ScriptedNode::start());
    follower.probes.lock().response = Some(create_not_leader(&leader.endpoint));
    leader.probes.lock().response = Some(create_refusal(ErrorCode::StaleStore));
    let error = create_client(&[&follower, &paused]).read_value("key").await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::StaleStore), "{error}");
}
