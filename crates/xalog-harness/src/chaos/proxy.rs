//! A `Multiplex` proxy in front of each member of one store. It records every message and injects network faults.

use std::{
    collections::HashMap,
    convert::Infallible,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use futures::StreamExt;
use parking_lot::Mutex;
use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::{
    Status, Streaming,
    metadata::MetadataValue,
    server::Grpc,
    transport::{Channel, Server, server::TcpIncoming},
};
use tonic_prost::ProstCodec;
use tower::service_fn;
use xalog_client::{ClientOptions, Transport, split_endpoint};
use xalog_proto::{
    CommitRequest, ERROR_TRAILER, GetStoreInfoRequest, GetStoreInfoResponse, MultiplexRequest,
    MultiplexResponse, Request, Response, RollbackRequest, resource_manager_client::ResourceManagerClient,
};

use crate::history::Recorder;

/// No message is held longer than this.
pub const MAX_DELAY: Duration = Duration::from_millis(300);
/// Each new entry replaces a random one, so some are many seconds and several crashes old.
const REPLAY_CAPACITY: usize = 20_000;

static NEXT_STREAM: AtomicU64 = AtomicU64::new(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Condition {
    Healthy,
    RefuseStreams,
    DropRequests,
    DropResponses,
    /// Holds each message for a random time up to this, which also reorders them.
    Delay(Duration),
    /// Follows each request with a copy of it, an old request, or the opposite of an old decision.
    Duplicate,
}

type ServerHandle = AbortOnDropHandle<Result<(), tonic::transport::Error>>;

pub struct Proxy {
    pub endpoint: String,
    link: Arc<Link>,
    _servers: Vec<ServerHandle>,
}

struct Link {
    node: usize,
    recorder: Arc<Recorder>,
    state: Mutex<LinkState>,
}

struct LinkState {
    condition: Condition,
    disconnection: CancellationToken,
    replayable_requests: Vec<Request>,
    random: SmallRng,
}

/// A request on its way to the node, with the client's `request_id` unless the proxy made it up.
type Outgoing = (Option<u64>, Request);

struct PendingRequest {
    client_request_id: Option<u64>,
    /// Safe to send once the request has succeeded: the node must refuse it.
    contradiction: Option<Request>,
}

impl Proxy {
    pub fn start(node: usize, node_endpoint: &str, recorder: Arc<Recorder>, seed: u64) -> Result<Self> {
        let state = LinkState {
            condition: Condition::Healthy,
            disconnection: CancellationToken::new(),
            replayable_requests: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
        };
        let link = Arc::new(Link { node, recorder, state: state.into() });
        let servers = split_endpoint(node_endpoint).map(|address| link.clone().start_server(address));
        let (addresses, servers): (Vec<_>, _) = servers.collect::<Result<_>>()?;
        Ok(Self { endpoint: addresses.join("+"), link, _servers: servers })
    }

    pub fn set_condition(&self, condition: Condition) {
        self.link.state.lock().condition = condition;
    }

    /// Ends every open stream, on both sides.
    pub fn disconnect_streams(&self) {
        std::mem::take(&mut self.link.state.lock().disconnection).cancel();
    }
}

/// Clients find the leader with this call, which has no effect and so is not recorded.
async fn relay_probe(
    channel: Channel,
    request: GetStoreInfoRequest,
) -> Result<tonic::Response<GetStoreInfoResponse>, Status> {
    let response =
        ResourceManagerClient::new(channel).get_store_info(request).await.map_err(remove_leader_address)?;
    Ok(GetStoreInfoResponse { member_addresses: Vec::new(), ..response.into_inner() }.into())
}

/// A client that learned a member's address would bypass the proxy, and the history would lack its requests.
fn remove_leader_address(status: Status) -> Status {
    let trailer = status.metadata().get_bin(ERROR_TRAILER).and_then(|value| value.to_bytes().ok());
    let mut status = Status::new(status.code(), status.message());
    if let Some(mut error) = trailer.and_then(|bytes| xalog_proto::Error::decode(bytes).ok()) {
        error.leader_address.clear();
        status.metadata_mut().insert_bin(ERROR_TRAILER, MetadataValue::from_bytes(&error.encode_to_vec()));
    }
    status
}

impl Link {
    /// Returns the address of a new server for the member at `address`.
    fn start_server(self: Arc<Self>, address: &str) -> Result<(String, ServerHandle)> {
        let transport = ClientOptions::default().build_transport(address)?;
        let probe_channel = transport.connect_lazy();
        let incoming =
            TcpIncoming::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)))?.with_nodelay(Some(true));
        let own_address = incoming.local_addr()?.to_string();
        let service = service_fn(move |request: tonic::codegen::http::Request<_>| {
            let (link, transport, probe_channel) = (self.clone(), transport.clone(), probe_channel.clone());
            async move {
                if request.uri().path().ends_with("/GetStoreInfo") {
                    let relay = service_fn(move |call: tonic::Request<_>| {
                        relay_probe(probe_channel.clone(), call.into_inner())
                    });
                    return Ok(Grpc::new(ProstCodec::default()).unary(relay, request).await);
                }
                let relay = service_fn(move |call: tonic::Request<_>| {
                    link.clone().relay_stream(transport.clone(), call.into_inner())
                });
                let mut grpc = Grpc::new(ProstCodec::default()).max_decoding_message_size(usize::MAX);
                Ok::<_, Infallible>(grpc.streaming(relay, request).await)
            }
        });
        let server = tokio::spawn(Server::builder().serve_with_incoming(service, incoming));
        Ok((own_address, AbortOnDropHandle::new(server)))
    }

    /// A client's stream maps to one stream to the node, so it never outlives an incarnation. Delayed
    /// requests still arrive after the client has died.
    async fn relay_stream(
        self: Arc<Self>,
        transport: Transport,
        mut requests: Streaming<MultiplexRequest>,
    ) -> Result<tonic::Response<UnboundedReceiverStream<Result<MultiplexResponse, Status>>>, Status> {
        let disconnection = match &*self.state.lock() {
            LinkState { condition: Condition::RefuseStreams, .. } => {
                return Err(Status::unavailable("the proxy refuses streams"));
            }
            state => state.disconnection.clone(),
        };
        let channel = transport.connect().await.map_err(|error| Status::unavailable(error.to_string()))?;

        let (node_sender, outgoing) = unbounded_channel::<Outgoing>();
        let link = self.clone();
        tokio::spawn(disconnection.clone().run_until_cancelled_owned(async move {
            while let Ok(Some(MultiplexRequest { request_id, request: Some(request) })) =
                requests.message().await
            {
                link.forward_request(request_id, request, &node_sender);
            }
        }));

        // A request is recorded when an established connection takes it, so it cannot reach a later
        // process than the one that is running at the recorded time.
        let pending_requests = Arc::new(Mutex::new(HashMap::new()));
        let stream = NEXT_STREAM.fetch_add(1, Ordering::Relaxed);
        let (link, sent_requests) = (self.clone(), pending_requests.clone());
        let outgoing = UnboundedReceiverStream::new(outgoing).map(move |(client_request_id, request)| {
            let request_id = link.recorder.record_request(link.node, stream, &request);
            let pending = PendingRequest { client_request_id, contradiction: create_contradiction(&request) };
            sent_requests.lock().insert(request_id, pending);
            MultiplexRequest { request_id, request: Some(request) }
        });
        let mut client = ResourceManagerClient::new(channel).max_decoding_message_size(usize::MAX);
        let mut responses = client.multiplex(outgoing).await.map_err(remove_leader_address)?.into_inner();

        let (client_sender, incoming) = unbounded_channel();
        tokio::spawn(async move {
            while let Some(Ok(Some(response))) = disconnection.run_until_cancelled(responses.message()).await
            {
                self.recorder.record_response(self.node, &response);
                if let Some(pending) = pending_requests.lock().remove(&response.request_id) {
                    self.forward_response(response, pending, &client_sender);
                }
            }
            let _ = client_sender.send(Err(Status::unavailable("the proxy's stream to the node ended")));
        });
        Ok(tonic::Response::new(UnboundedReceiverStream::new(incoming)))
    }

    fn forward_request(&self, request_id: u64, mut request: Request, sender: &UnboundedSender<Outgoing>) {
        // The proxy hides the members, and a history has at most one response for each request.
        if let Request::GetStoreInfo(request) = &mut request {
            (request.watch_members, request.sends_provisional_responses) = (false, None);
        }
        let state = &mut *self.state.lock();
        let mut delay = Duration::ZERO;
        // Valid only as the first request of its stream.
        let is_handshake = matches!(&request, Request::GetStoreInfo(request) if request.session.is_some());
        match state.condition {
            Condition::DropRequests => return,
            Condition::Delay(max_delay) => delay = state.random.random_range(Duration::ZERO..=max_delay),
            Condition::Duplicate if !is_handshake => {
                let old_index = state.random.random_range(0..=2 * state.replayable_requests.len());
                let copy = state.replayable_requests.get(old_index).unwrap_or(&request).clone();
                // Most copies race with the original; the others arrive after its successors.
                let copy_delay = MAX_DELAY.mul_f64(state.random.random_range(-1.0..1.0f64).max(0.0).powi(3));
                send_after(copy_delay, sender, (None, copy));
            }
            _ => {}
        }
        // An old page token need not be valid any more.
        if !is_handshake && !matches!(request, Request::Recover(_)) {
            state.keep_for_replay(request.clone());
        }
        send_after(delay, sender, (Some(request_id), request));
    }

    fn forward_response(
        &self,
        mut response: MultiplexResponse,
        pending: PendingRequest,
        sender: &UnboundedSender<Result<MultiplexResponse, Status>>,
    ) {
        match &mut response.response {
            Some(Response::GetStoreInfo(info)) => info.member_addresses.clear(),
            Some(Response::Error(error)) => error.leader_address.clear(),
            _ => {}
        }
        let state = &mut *self.state.lock();
        if !matches!(response.response, Some(Response::Error(_))) {
            pending.contradiction.into_iter().for_each(|request| state.keep_for_replay(request));
        }
        let delay = match state.condition {
            Condition::DropResponses => return,
            Condition::Delay(max_delay) => state.random.random_range(Duration::ZERO..=max_delay),
            _ => Duration::ZERO,
        };
        if let Some(request_id) = pending.client_request_id {
            send_after(delay, sender, Ok(MultiplexResponse { request_id, ..response }));
        }
    }
}

impl LinkState {
    fn keep_for_replay(&mut self, request: Request) {
        match self.replayable_requests.len() {
            REPLAY_CAPACITY => {
                self.replayable_requests[self.random.random_range(0..REPLAY_CAPACITY)] = request
            }
            _ => self.replayable_requests.push(request),
        }
    }
}

fn create_contradiction(request: &Request) -> Option<Request> {
    match request {
        Request::Commit(commit) => Some(Request::Rollback(RollbackRequest {
            xid: commit.xid.clone(),
            heuristic_reason: None,
            ..Default::default()
        })),
        Request::Rollback(rollback) => {
            Some(Request::Commit(CommitRequest { xid: rollback.xid.clone(), ..Default::default() }))
        }
        _ => None,
    }
}

fn send_after<T: Send + 'static>(delay: Duration, sender: &UnboundedSender<T>, message: T) {
    if delay.is_zero() {
        let _ = sender.send(message);
    } else {
        let sender = sender.clone();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            let _ = sender.send(message);
        });
    }
}
