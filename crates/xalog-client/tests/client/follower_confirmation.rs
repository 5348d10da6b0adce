//! A scripted leader's provisional responses, and a scripted follower's answers to their tokens.

use futures::StreamExt;
use xalog_client::ConfirmationMode;

use super::*;

const PROCESS_ID: u64 = 77;

fn create_token(sequence: u64, process_id: u64) -> ConfirmationToken {
    ConfirmationToken { epoch: 1, sequence, process_ids: vec![process_id] }
}

fn create_store_info(member_addresses: Vec<String>) -> Response {
    let (point, protocol_version) = (Some(create_point(1, 10)), PROTOCOL_VERSION);
    Response::GetStoreInfo(GetStoreInfoResponse {
        point,
        protocol_version,
        member_addresses,
        ..Default::default()
    })
}

/// Answers the probes before the next other request.
async fn receive_other_request(stream: &mut ScriptedStream) -> (u64, Request) {
    loop {
        match stream.receive_request().await {
            (request_id, request) if request == Request::GetStoreInfo(Default::default()) => {
                stream.send_response(request_id, create_store_info(Vec::new()), 10)
            }
            entry => return entry,
        }
    }
}

#[tokio::test]
async fn a_provisional_response_counts_only_once_confirmed_and_advances_no_point() {
    let (mut leader, mut follower) = (ScriptedNode::start(), ScriptedNode::start());
    leader.token_streams.close();
    let options = ClientOptions { follower_confirmation: ConfirmationMode::On, ..Default::default() };
    let client = Client::new(&leader.endpoint, options).unwrap();
    let responses = ["unnamed", "refused", "confirmed"].map(|name| client.execute(create_execute(name)));
    let mut stream = leader.accept_stream().await;
    stream
        .answer_handshake(create_store_info(vec![leader.endpoint.clone(), follower.endpoint.clone()]))
        .await;
    // It confirms every token but that of sequence 12.
    let follower_task = tokio::spawn(async move {
        let (mut tokens, confirmations) = follower.token_streams.next().await.unwrap();
        while let Ok(Some(ConfirmationToken { sequence, .. })) = tokens.message().await {
            let confirmation =
                TokenConfirmation { is_confirmed: sequence != 12, process_id: Some(PROCESS_ID) };
            confirmations.unbounded_send(Ok(confirmation)).unwrap();
        }
    });
    let mut request_ids = [0; 3];
    for request_id in &mut request_ids {
        *request_id = receive_other_request(&mut stream).await.0;
    }
    let get_switch = |request| match request {
        Request::GetStoreInfo(request) => request.sends_provisional_responses,
        _ => None,
    };
    let (request_id, request) = receive_other_request(&mut stream).await;
    assert_eq!(get_switch(request), Some(true));
    stream.send_response(request_id, create_store_info(Vec::new()), 10);

    let tokens =
        [create_token(11, PROCESS_ID + 1), create_token(12, PROCESS_ID), create_token(13, PROCESS_ID)];
    for (request_id, token) in request_ids.into_iter().zip(tokens) {
        stream.send_provisional_response(request_id, create_execute_response("provisional"), token);
    }
    let [unnamed, refused, confirmed] = responses;
    assert_eq!(confirmed.await.unwrap().branch_token, b"provisional");
    assert_eq!(client.get_history_point(), Some(create_point(1, 10)));
    for request_id in request_ids.into_iter().rev() {
        stream.send_response(request_id, create_execute_response("ordinary"), 13);
    }
    for response in [unnamed, refused] {
        assert_eq!(response.await.unwrap().branch_token, b"ordinary");
    }
    assert_eq!(client.get_history_point(), Some(create_point(1, 13)));

    follower_task.abort();
    assert_eq!(get_switch(receive_other_request(&mut stream).await.1), Some(false));
}
