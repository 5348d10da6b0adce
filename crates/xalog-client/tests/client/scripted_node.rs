//! A node whose responses the test sends.

use std::{convert::Infallible, sync::Arc, task::Poll};

use futures::{FutureExt, channel::mpsc, future::BoxFuture, stream::StreamExt};
use parking_lot::Mutex;
use prost::Message;
use tonic::{
    Status, Streaming,
    body::Body,
    codegen::{Service, http},
    metadata::MetadataValue,
    transport::{Server, server::TcpIncoming},
};
use xalog_client::proto::*;

pub const STORE_ID: [u8; 16] = [7; 16];

/// The node's side of the unary `GetStoreInfo`.
#[derive(Default)]
pub struct Probes {
    /// `None` never answers.
    pub response: Option<Response>,
    pub count: usize,
}

async fn answer_probe(probes: Arc<Mutex<Probes>>) -> Result<tonic::Response<GetStoreInfoResponse>, Status> {
    probes.lock().count += 1;
    let response = probes.lock().response.clone();
    match response {
        Some(Response::GetStoreInfo(response)) => Ok(response.into()),
        Some(Response::Error(error)) => {
            let mut status = Status::unavailable("");
            status
                .metadata_mut()
                .insert_bin(ERROR_TRAILER, MetadataValue::from_bytes(&error.encode_to_vec()));
            Err(status)
        }
        _ => std::future::pending().await,
    }
}

pub struct ScriptedStream {
    pub requests: Streaming<MultiplexRequest>,
    responses: mpsc::UnboundedSender<Result<MultiplexResponse, Status>>,
}

impl ScriptedStream {
    pub async fn receive_request(&mut self) -> (u64, Request) {
        let message = self.requests.message().await.unwrap().unwrap();
        (message.request_id, message.request.unwrap())
    }

    pub fn send_response(&self, request_id: u64, response: Response, synced_position: u64) {
        let message =
            MultiplexResponse { request_id, response: Some(response), synced_position, token: None };
        self.responses.unbounded_send(Ok(message)).unwrap();
    }

    pub fn send_provisional_response(&self, request_id: u64, response: Response, token: ConfirmationToken) {
        let (response, token) = (Some(response), Some(token.into()));
        self.responses
            .unbounded_send(Ok(MultiplexResponse { request_id, response, synced_position: 0, token }))
            .unwrap();
    }

    pub async fn answer_handshake(&mut self, response: Response) -> GetStoreInfoRequest {
        let (request_id, Request::GetStoreInfo(handshake)) = self.receive_request().await else {
            panic!("the first request is not GetStoreInfo")
        };
        self.send_response(request_id, response, 0);
        handshake
    }

    pub async fn accept_handshake(&mut self, incarnation: u64) -> GetStoreInfoRequest {
        let point = Some(create_point(incarnation, 10));
        self.answer_handshake(Response::GetStoreInfo(GetStoreInfoResponse {
            point,
            has_rollback_conditions: true,
            reports_expired_outcomes: true,
            protocol_version: xalog_proto::PROTOCOL_VERSION,
            ..Default::default()
        }))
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
struct HttpService(ScriptedService, Arc<Mutex<Probes>>, mpsc::UnboundedSender<TokenStream>);

/// The node's side of `ConfirmTokens`.
pub type TokenStream =
    (Streaming<ConfirmationToken>, mpsc::UnboundedSender<Result<TokenConfirmation, Status>>);

impl Service<http::Request<Body>> for HttpService {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut std::task::Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        if request.uri().path().ends_with("/GetStoreInfo") {
            let probes = self.1.clone();
            let service =
                tower::service_fn(move |_: tonic::Request<GetStoreInfoRequest>| answer_probe(probes.clone()));
            let mut server = tonic::server::Grpc::new(tonic_prost::ProstCodec::default());
            return async move { Ok(server.unary(service, request).await) }.boxed();
        }
        if request.uri().path().ends_with("/ConfirmTokens") {
            let streams = self.2.clone();
            let service = tower::service_fn(move |call: tonic::Request<Streaming<ConfirmationToken>>| {
                let (confirmations, receiver) = mpsc::unbounded();
                let _ = streams.unbounded_send((call.into_inner(), confirmations));
                std::future::ready(Ok(tonic::Response::new(receiver)))
            });
            let mut server = tonic::server::Grpc::new(tonic_prost::ProstCodec::default());
            return async move { Ok(server.streaming(service, request).await) }.boxed();
        }
        let service = self.0.clone();
        let codec = tonic_prost::ProstCodec::default();
        async move { Ok(tonic::server::Grpc::new(codec).streaming(service, request).await) }.boxed()
    }
}

pub struct ScriptedNode {
    pub endpoint: String,
    pub probes: Arc<Mutex<Probes>>,
    pub token_streams: mpsc::UnboundedReceiver<TokenStream>,
    streams: mpsc::UnboundedReceiver<ScriptedStream>,
}

impl ScriptedNode {
    pub fn start() -> Self {
        let incoming = TcpIncoming::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let endpoint = incoming.local_addr().unwrap().to_string();
        let (sender, streams) = mpsc::unbounded();
        let (token_sender, token_streams) = mpsc::unbounded();
        let probes = Arc::<Mutex<Probes>>::default();
        tokio::spawn(Server::builder().serve_with_incoming(
            HttpService(ScriptedService(sender), probes.clone(), token_sender),
            incoming,
        ));
        Self { endpoint, probes, token_streams, streams }
    }

    pub async fn accept_stream(&mut self) -> ScriptedStream {
        self.streams.next().await.unwrap()
    }
}

pub fn create_point(incarnation: u64, synced_position: u64) -> HistoryPoint {
    HistoryPoint { store_id: STORE_ID.into(), incarnation, synced_position, timeline_ids: vec![1 << 62] }
}

pub fn create_execute(name: &str) -> ExecuteRequest {
    ExecuteRequest { xid: Some(format!("1:{name}:").parse().unwrap()), ..Default::default() }
}

pub fn create_execute_response(branch_token: &str) -> Response {
    Response::Execute(ExecuteResponse { branch_token: branch_token.into(), ..Default::default() })
}

pub fn create_refusal(code: ErrorCode) -> Response {
    Response::Error(Error { code: code.into(), ..Default::default() })
}
