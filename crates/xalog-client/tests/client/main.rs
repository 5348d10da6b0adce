//! The client against scripted nodes, so that each test decides what is answered and when.

mod follower_confirmation;
mod group;
mod scripted_node;

use std::time::Duration;

use futures::FutureExt;
use scripted_node::*;
use tokio::net::{TcpListener, TcpStream};
use xalog_client::{Branch, Client, ClientError, ClientOptions, operation, proto::*, run_with_retries};

const LONG_TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn pipelined_requests_are_matched_with_reordered_responses() {
    let mut node = ScriptedNode::start();
    let client = Client::new(&node.endpoint, ClientOptions::default()).unwrap();
    let (first, second) = (client.execute(create_execute("a")), client.execute(create_execute("b")));
    let mut stream = node.accept_stream().await;
    stream.accept_handshake(1).await;
    let (first_id, second_id) = (stream.receive_request().await.0, stream.receive_request().await.0);
    stream.send_response(second_id, create_execute_response("second"), 12);
    stream.send_response(first_id, create_execute_response("first"), 11);
    assert_eq!(first.await.unwrap().branch_token, b"first");
    assert_eq!(second.await.unwrap().branch_token, b"second");
    assert_eq!(client.get_history_point(), Some(create_point(1, 12)));
}

#[tokio::test]
async fn reconnection_presents_the_newest_point_and_resends_nothing() {
    let mut node = ScriptedNode::start();
    let client =
        Client::new(&node.endpoint, ClientOptions { wait_for_ready: true, ..Default::default() }).unwrap();
    let (answered, lost) = (client.execute(create_execute("a")), client.execute(create_execute("lost")));
    let mut stream = node.accept_stream().await;
    assert_eq!(stream.accept_handshake(1).await.known_point, None);
    let request_id = stream.receive_request().await.0;
    stream.receive_request().await;
    stream.send_response(request_id, create_execute_response(""), 99);
    drop(stream);
    answered.await.unwrap();
    assert!(lost.await.unwrap_err().is_outcome_unknown());

    let _next = client.execute(create_execute("next"));
    let mut stream = node.accept_stream().await;
    assert_eq!(stream.accept_handshake(2).await.known_point, Some(create_point(1, 99)));
    assert_eq!(stream.receive_request().await.1, Request::Execute(create_execute("next")));
    assert_eq!(client.get_history_point(), Some(create_point(2, 10)));
}

#[tokio::test]
async fn a_request_that_is_bound_to_a_stream_reaches_no_later_one() {
    let mut node = ScriptedNode::start();
    let options = ClientOptions { wait_for_ready: true, request_timeout: LONG_TIMEOUT, ..Default::default() };
    let client = Client::new(&node.endpoint, options).unwrap();
    let bound_client = client.bind_to_stream(client.get_stream_number());
    let queued = bound_client.execute(create_execute("queued"));
    drop(node.accept_stream().await);
    let mut stream = node.accept_stream().await;
    stream.accept_handshake(1).await;
    let late = bound_client.execute(create_execute("late"));
    let _next = client.bind_to_stream(client.get_stream_number()).execute(create_execute("next"));
    assert_eq!(stream.receive_request().await.1, Request::Execute(create_execute("next")));
    for response in [queued, late] {
        assert!(matches!(response.await, Err(ClientError::NotSent { .. })));
    }
}

#[tokio::test]
async fn no_request_reaches_a_store_that_refuses_the_handshake() {
    let mut node = ScriptedNode::start();
    let options = ClientOptions { expected_store_id: Some(vec![9; 16]), ..Default::default() };
    let client = Client::new(&node.endpoint, options).unwrap();
    let response = client.execute(create_execute("a"));
    let mut stream = node.accept_stream().await;
    let handshake = stream.answer_handshake(create_refusal(ErrorCode::StaleStore)).await;
    assert_eq!(handshake.expected_store_id, [9; 16]);
    let error = response.await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::StaleStore));
    assert!(!error.is_retryable() && !error.is_outcome_unknown());
    assert!(!matches!(stream.requests.message().await, Ok(Some(_))));
}

#[tokio::test]
async fn no_request_reaches_a_node_of_the_first_release() {
    let mut node = ScriptedNode::start();
    let client = Client::new(&node.endpoint, ClientOptions::default()).unwrap();
    let response = client.execute(create_execute("a"));
    let mut stream = node.accept_stream().await;
    let store_info = GetStoreInfoResponse { point: Some(create_point(1, 10)), ..Default::default() };
    stream.answer_handshake(Response::GetStoreInfo(store_info)).await;
    let error = response.await.unwrap_err();
    assert!(!error.is_outcome_unknown() && error.to_string().contains("upgrade nodes before"), "{error}");
    assert!(!matches!(stream.requests.message().await, Ok(Some(_))));
}

#[tokio::test]
async fn no_request_reaches_a_node_without_a_protocol_version() {
    let mut node = ScriptedNode::start();
    let client = Client::new(&node.endpoint, ClientOptions::default()).unwrap();
    let response = client.execute(create_execute("a"));
    let mut stream = node.accept_stream().await;
    let point = Some(create_point(1, 10));
    let store_info = GetStoreInfoResponse {
        point,
        has_rollback_conditions: true,
        reports_expired_outcomes: true,
        ..Default::default()
    };
    stream.answer_handshake(Response::GetStoreInfo(store_info)).await;
    assert!(!matches!(stream.requests.message().await, Ok(Some(_))), "the node has got a request");
    let error = response.await.unwrap_err();
    assert!(
        !error.is_outcome_unknown() && error.to_string().contains("protocol_version is older"),
        "{error}"
    );
}

#[tokio::test]
async fn no_request_with_fields_reaches_an_older_successor() {
    use xalog_client::operation::{add_to_field, get_ranges, scan, update, with_keys_only};
    let mut node = ScriptedNode::start();
    let options = ClientOptions { wait_for_ready: true, ..ClientOptions::default() };
    let client = Client::new(&node.endpoint, options).unwrap();
    let send_operation = |operation| {
        client.execute(ExecuteRequest { operations: vec![operation], ..create_execute("fields") })
    };
    let response = send_operation(get_ranges("key", [(0, 1)]));
    let mut stream = node.accept_stream().await;
    stream.accept_handshake(1).await;
    stream.receive_request().await;
    drop(stream);
    assert!(response.await.unwrap_err().is_outcome_unknown());

    let queued_response = send_operation(get_ranges("key", [(0, 1)]));
    let _first_response = client.execute(create_execute("first"));
    let mut stream = node.accept_stream().await;
    let point = Some(create_point(2, 10));
    let store_info = GetStoreInfoResponse { point, protocol_version: 1, ..Default::default() };
    stream.answer_handshake(Response::GetStoreInfo(store_info)).await;
    assert_eq!(stream.receive_request().await.1, Request::Execute(create_execute("first")));
    let later_response = send_operation(update("key", [add_to_field(0, 1, None, None)]));
    let keys_response = send_operation(with_keys_only(scan("a", "b", 0)));
    let _second_response = client.execute(create_execute("second"));
    assert_eq!(stream.receive_request().await.1, Request::Execute(create_execute("second")));
    for response in [queued_response, later_response, keys_response] {
        let error = response.await.unwrap_err();
        assert!(!error.is_retryable() && error.to_string().contains("ranged gets require 2"), "{error}");
    }
}

#[tokio::test]
async fn a_timeout_tells_sent_from_unsent_requests() {
    let mut node = ScriptedNode::start();
    let client = Client::new(&node.endpoint, ClientOptions::default()).unwrap();
    let long_running = client.execute(create_execute("long"));
    let mut stream = node.accept_stream().await;
    let short_client = client.with_request_timeout(Duration::from_millis(500));
    let error = short_client.execute(create_execute("unsent")).await.unwrap_err();
    assert!(matches!(error, ClientError::NotSent { .. }), "{error}");

    stream.accept_handshake(1).await;
    let long_running_id = stream.receive_request().await.0;
    let response = short_client.execute(create_execute("sent"));
    let (late_id, request) = stream.receive_request().await;
    assert_eq!(request, Request::Execute(create_execute("sent")));
    assert!(response.await.unwrap_err().is_outcome_unknown());

    stream.send_response(late_id, create_execute_response("late"), 0);
    stream.send_response(long_running_id, create_execute_response("long"), 0);
    assert_eq!(long_running.await.unwrap().branch_token, b"long");
}

#[tokio::test]
async fn a_silent_peer_is_detected_and_then_fails_requests_at_once() {
    let mut node = ScriptedNode::start();
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = ClientOptions {
        request_timeout: LONG_TIMEOUT,
        keepalive_interval: Duration::from_millis(50),
        keepalive_timeout: Duration::from_secs(2),
        ..Default::default()
    };
    let client = Client::new(&proxy.local_addr().unwrap().to_string(), options).unwrap();
    let response = client.execute(create_execute("a"));
    let mut client_socket = proxy.accept().await.unwrap().0;
    let mut node_socket = TcpStream::connect(&node.endpoint).await.unwrap();
    let receive_one_request = async {
        let mut stream = node.accept_stream().await;
        stream.accept_handshake(1).await;
        stream.receive_request().await;
        stream
    };
    // From here on the sockets stay open but carry nothing.
    let _stream = tokio::select! {
        stream = receive_one_request => stream,
        _ = tokio::io::copy_bidirectional(&mut client_socket, &mut node_socket) => unreachable!(),
    };
    let error = response.await.unwrap_err();
    assert!(error.is_outcome_unknown() && !error.to_string().contains("request timed out"), "{error}");
    let error = client.execute(create_execute("b")).now_or_never().unwrap().unwrap_err();
    assert!(error.is_retryable() && !error.is_outcome_unknown());
}

#[tokio::test]
async fn dropping_the_client_finishes_its_requests_and_closes_the_stream() {
    let mut node = ScriptedNode::start();
    let response =
        Client::new(&node.endpoint, ClientOptions::default()).unwrap().execute(create_execute("a"));
    let mut stream = node.accept_stream().await;
    stream.accept_handshake(1).await;
    let request_id = stream.receive_request().await.0;
    stream.send_response(request_id, create_execute_response("token"), 0);
    assert_eq!(response.await.unwrap().branch_token, b"token");
    assert!(!matches!(stream.requests.message().await, Ok(Some(_))));
}

#[tokio::test]
async fn a_branch_carries_its_token_and_is_rollback_only_after_a_failure() {
    let mut node = ScriptedNode::start();
    let client = Client::new(&node.endpoint, ClientOptions::default()).unwrap();
    let mut branch = Branch::new(&client, "1:a:".parse().unwrap());
    let application = async {
        branch.execute(vec![operation::put("a", "1")]).await.unwrap();
        branch.execute(vec![operation::put("b", "1")]).await.unwrap_err();
        branch.prepare(Vec::new()).await.unwrap_err()
    };
    let script = async {
        let mut stream = node.accept_stream().await;
        stream.accept_handshake(1).await;
        let request_id = stream.receive_request().await.0;
        stream.send_response(request_id, create_execute_response("token"), 0);
        let (request_id, Request::Execute(request)) = stream.receive_request().await else { panic!() };
        assert_eq!(request.branch_token, b"token");
        stream.send_response(request_id, create_refusal(ErrorCode::Unavailable), 0);
        stream
    };
    let (error, _stream) = tokio::join!(application, script);
    assert!(error.to_string().contains("rollback-only"), "{error}");
}

#[tokio::test]
async fn invalid_endpoints_and_oversized_requests_are_refused_locally() {
    for endpoint in [
        "",
        "localhost",
        ":7420",
        "http://localhost:7420",
        "localhost:port",
        "localhost:70000",
        "localhost:1+",
    ] {
        let error = Client::new(endpoint, ClientOptions::default()).err().unwrap();
        assert!(error.to_string().contains("HOST:PORT"), "{endpoint}: {error}");
    }
    let client = Client::new(&ScriptedNode::start().endpoint, ClientOptions::default()).unwrap();
    let operations = vec![operation::put("key", vec![0; MAX_REQUEST_SIZE])];
    let error = client.execute(ExecuteRequest { operations, ..create_execute("a") }).await.unwrap_err();
    assert!(matches!(error, ClientError::InvalidArgument(_)), "{error}");
}

#[tokio::test]
async fn progress_passes_a_request_that_a_later_one_overtakes() {
    let mut node = ScriptedNode::start();
    let client = Client::new(&node.endpoint, ClientOptions::default()).unwrap();
    let _responses = ["waiting", "answered", "queued"].map(|name| client.execute(create_execute(name)));
    let mut stream = node.accept_stream().await;
    stream.accept_handshake(1).await;
    stream.receive_request().await;
    let request_id = stream.receive_request().await.0;
    stream.receive_request().await;
    assert!(client.wait_for_progress(0).now_or_never().is_none());
    stream.send_response(request_id, create_execute_response(""), 0);
    client.wait_for_progress(0).await;
    let progress = client.get_progress();
    assert_eq!(
        (progress.last_request_number, progress.last_finished_number, progress.pending_count),
        (3, 2, 2)
    );
    tokio::join!(biased; client.wait_for_progress(2), async { drop(stream) });
    assert_eq!(client.get_progress().pending_count, 0);
}

#[tokio::test]
async fn requests_that_wait_for_the_send_interval_are_sent_without_a_further_call_or_response() {
    let mut node = ScriptedNode::start();
    let client = Client::new(&node.endpoint, ClientOptions::default()).unwrap();
    drop(client.execute(create_execute("first")));
    let mut stream = node.accept_stream().await;
    stream.accept_handshake(1).await;
    for _ in 0..10 {
        let request_id = stream.receive_request().await.0;
        tokio::time::sleep(Duration::from_millis(40)).await;
        stream.send_response(request_id, create_execute_response(""), 0);
        client.wait_for_progress(request_id - 1).await;
        drop(client.execute(create_execute("slow")));
    }
    for expected_id in 11..20 {
        let request = tokio::time::timeout(LONG_TIMEOUT, stream.receive_request()).await;
        assert_eq!(request.unwrap().0, expected_id);
        drop(client.execute(create_execute("paced")));
    }
}

#[tokio::test]
async fn unknown_xid_is_retried_before_the_vote_but_not_after_the_decision() {
    let mut node = ScriptedNode::start();
    let client = &Client::new(&node.endpoint, ClientOptions::default()).unwrap();
    let booking = run_with_retries(LONG_TIMEOUT, |attempt| async move {
        let mut branch = Branch::new(client, "1:a:".parse().unwrap()).with_attempt(attempt);
        branch.execute_and_prepare(vec![operation::put("a", "1")], Vec::new()).await?;
        assert_eq!(attempt.get_retry_count(), 1);
        branch.commit().await
    });
    tokio::spawn(async move {
        let mut stream = node.accept_stream().await;
        stream.accept_handshake(1).await;
        for response in [create_refusal(ErrorCode::UnknownXid), create_execute_response("")].iter().cycle() {
            let Ok(Some(request)) = stream.requests.message().await else { return };
            stream.send_response(request.request_id, response.clone(), 0);
        }
    });
    let error = booking.await.unwrap_err();
    assert!(matches!(error, ClientError::UndeliveredCommit(_)), "{error}");
}

#[tokio::test]
async fn no_attempt_follows_one_that_may_have_committed() {
    let cases = [
        (create_execute_response(""), 0),
        (create_refusal(ErrorCode::Unavailable), 0),
        (create_refusal(ErrorCode::LockConflict), 1),
    ];
    for (commit_response, expected_retry_count) in cases {
        let mut node = ScriptedNode::start();
        let client = &Client::new(&node.endpoint, ClientOptions::default()).unwrap();
        let last_retry_count = &std::cell::Cell::new(0);
        let run_attempt = |attempt: xalog_client::Attempt| async move {
            if last_retry_count.replace(attempt.get_retry_count()) < attempt.get_retry_count() {
                return Ok(());
            }
            let mut branch = Branch::new(client, "1:a:".parse().unwrap()).with_attempt(attempt);
            let _result = branch.execute_and_commit(vec![operation::put("a", "1")]).await;
            Err(ClientError::NotSent { endpoint: "other:1".into(), reason: "it is down".into() })
        };
        let script = async {
            let mut stream = node.accept_stream().await;
            stream.accept_handshake(1).await;
            let request_id = stream.receive_request().await.0;
            stream.send_response(request_id, commit_response, 0);
            stream
        };
        let result = tokio::join!(run_with_retries(LONG_TIMEOUT, run_attempt), script).0;
        assert_eq!(last_retry_count.get(), expected_retry_count);
        assert_eq!(result.is_ok(), expected_retry_count == 1);
    }
}
