//! The client against a scripted node, so that each test decides what is answered and when.

use std::{convert::Infallible, task::Poll, time::Duration};

use futures::{FutureExt, channel::mpsc, future::BoxFuture, stream::StreamExt};
use tokio::net::{TcpListener, TcpStream};
use tonic::{
    Status, Streaming,
    body::Body,
    codegen::{Service, http},
    transport::{Server, server::TcpIncoming},
};
use xalog_client::{Branch, Client, ClientError, ClientOptions, operation, proto::*};

const STORE_ID: [u8; 16] = [7; 16];
const LONG_TIMEOUT: Duration = Duration::from_secs(60);

struct ScriptedStream {
    requests: Streaming<MultiplexRequest>,
    responses: mpsc::UnboundedSender<Result<MultiplexResponse, Status>>,
}

impl ScriptedStream {
    async fn receive_request(&mut self) -> (u64, Request) {
        let message = self.requests.message().await.unwrap().unwrap();
        (message.request_id, message.request.unwrap())
    }

    fn send_response(&self, request_id: u64, response: Response, synced_position: u64) {
        let message = MultiplexResponse { request_id, response: Some(response), synced_position };
        self.responses.unbounded_send(Ok(message)).unwrap();
    }

    async fn answer_handshake(&mut self, response: Response) -> GetStoreInfoRequest {
        let (request_id, Request::GetStoreInfo(handshake)) = self.receive_request().await else {
            panic!("the first request is not GetStoreInfo")
        };
        self.send_response(request_id, response, 0);
        handshake
    }

    async fn accept_handshake(&mut self, incarnation: u64) -> GetStoreInfoRequest {
        let point = Some(create_point(incarnation, 10));
        self.answer_handshake(Response::GetStoreInfo(GetStoreInfoResponse { point, ..Default::default() }))
            .await
    }
}

/// Hands each `Multiplex` stream to the test.
#[derive(Clone)]
struct ScriptedService(mpsc::UnboundedSender<ScriptedStream>);

impl Service<tonic::Request<Streaming<MultiplexRequest>>> for ScriptedService {
    type Response = tonic::Response<mpsc::UnboundedReceiver<Result<MultiplexResponse, Status>>>;
    type Error = Status;
    type Future = std::future::Ready<Result<Self::Response, Status>>;

    fn poll_ready(&mut self, _: &mut std::task::Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: tonic::Request<Streaming<MultiplexRequest>>) -> Self::Future {
        let (responses, receiver) = mpsc::unbounded();
        let _ = self.0.unbounded_send(ScriptedStream { requests: request.into_inner(), responses });
        std::future::ready(Ok(receiver.into()))
    }
}

#[derive(Clone)]
struct HttpService(ScriptedService);

impl Service<http::Request<Body>> for HttpService {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut std::task::Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let service = self.0.clone();
        let codec = tonic_prost::ProstCodec::default();
        async move { Ok(tonic::server::Grpc::new(codec).streaming(service, request).await) }.boxed()
    }
}

struct ScriptedNode {
    endpoint: String,
    streams: mpsc::UnboundedReceiver<ScriptedStream>,
}

impl ScriptedNode {
    fn start() -> Self {
        let incoming = TcpIncoming::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let endpoint = incoming.local_addr().unwrap().to_string();
        let (sender, streams) = mpsc::unbounded();
        tokio::spawn(Server::builder().serve_with_incoming(HttpService(ScriptedService(sender)), incoming));
        Self { endpoint, streams }
    }

    async fn accept_stream(&mut self) -> ScriptedStream {
        self.streams.next().await.unwrap()
    }
}

fn create_point(incarnation: u64, synced_position: u64) -> HistoryPoint {
    HistoryPoint { store_id: STORE_ID.into(), incarnation, synced_position }
}

fn create_execute(name: &str) -> ExecuteRequest {
    ExecuteRequest { xid: Some(format!("1:{name}:").parse().unwrap()), ..Default::default() }
}

fn create_execute_response(branch_token: &str) -> Response {
    Response::Execute(ExecuteResponse { branch_token: branch_token.into(), ..Default::default() })
}

fn create_refusal(code: ErrorCode) -> Response {
    Response::Error(Error { code: code.into(), ..Default::default() })
}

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
    for endpoint in ["", "localhost", ":7420", "http://localhost:7420", "localhost:port", "localhost:70000"] {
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
