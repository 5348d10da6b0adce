//! The transport between processes. Calls reuse gRPC streams, because a unary call takes three
//! packets where a message on a stream takes one. A stream of appends has its own connection, in
//! `append_connection`.

mod chunks;
mod codec;

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    channel::mpsc,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tonic::{Code, Status, Streaming, transport::Channel};
use xalog_client::{ClientOptions, HostCache, describe_status};
use xalog_log::{
    LogError,
    batch::padding::{remove_padding, restore_padding},
};
use xalog_platform::{
    task_group::TaskGroup,
    thread_priority::{ThreadPriority, set_thread_priority},
};
use xalog_tls::{Caller, Role};

pub(crate) use self::generated::Frame;
use self::generated::{
    replication_client::ReplicationClient,
    replication_server::{Replication, ReplicationServer},
};
use self::{
    chunks::{receive_message, split_message},
    codec::DecodeError,
};
use crate::{
    append_connection::{self, ConnectionKind, ElectionPeer},
    authorization::{authorize_request, get_permitted_roles},
    error::{ReplicationError, Result},
    protocol::{Call, CallSender, Peer, Reply, Request, Transport},
    tuning::MAX_FRAME_SIZE,
};

mod generated {
    include!(concat!(env!("OUT_DIR"), "/xalog.replication.v1.rs"));
}

/// A file set holds a whole checkpoint, which lists every prepared branch.
pub(crate) const MAX_MESSAGE_SIZE: usize = i32::MAX as usize;
/// An append of up to this many bytes is sent without its padding. A larger one is not worth the copy.
const MAX_UNPADDED_APPEND_SIZE: usize = 1 << 20;
/// Of a request that carries no files or batches.
pub const MAX_CONTROL_SIZE: usize = 64 << 10;
pub const CALL_PATH: &str = "/xalog.replication.v1.Replication/Call";
const VERSION_ADVICE: &str =
    "the members of a group and the commands that manage or copy them must run the same release";

/// On a leader, the sessions use this thread while the request threads are busy, so a confirmation does not queue
/// behind requests. On a follower, it reads, syncs and confirms the appends.
pub(crate) static LOG_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| start_foreground_runtime("follower-log"));
static FILE_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| start_runtime("follower-files", 4));

/// Sends and answers a group's heartbeats, and never blocks.
pub(crate) static ELECTION_RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| start_foreground_runtime("election"));

fn start_foreground_runtime(name: &str) -> Runtime {
    let runtime = start_runtime(name, 1);
    runtime.spawn(async { set_thread_priority(ThreadPriority::Foreground) });
    runtime
}

/// A runtime needs file descriptors, so a server calls this before its connections and files can take them all.
pub fn start_runtimes() {
    for runtime in [&LOG_RUNTIME, &FILE_RUNTIME, &ELECTION_RUNTIME] {
        LazyLock::force(runtime);
    }
}

fn start_runtime(name: &str, thread_count: usize) -> Runtime {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_name(name).enable_all().build().expect("cannot start threads")
}

pub(crate) fn encode_call(Call { epoch, request, data }: Call) -> Frame {
    let is_small_append = matches!(request, Request::Append { .. }) && data.len() <= MAX_UNPADDED_APPEND_SIZE;
    let unpadded = is_small_append.then(|| remove_padding(&data)).flatten();
    let (omits_padding, data) = (unpadded.is_some(), unpadded.map_or(data, Bytes::from));
    Frame { message: codec::encode_request(epoch, request), data, omits_padding, ..Frame::default() }
}

/// Every call from another process passes through here, so none escapes the check of its role.
pub(crate) fn decode_call(frame: Frame, caller: &Caller) -> Result<Call, Status> {
    // Such a caller cannot decode a reply, but it prints a status.
    if !frame.format_3_header.is_empty() {
        return Err(Status::failed_precondition(format!(
            "the caller has format version 3 or earlier, unlike the receiver; {VERSION_ADVICE}"
        )));
    }
    let (epoch, request) =
        codec::decode_request(&frame.message).map_err(|error| Status::invalid_argument(error.to_string()))?;
    authorize_request(caller, &request).map_err(|denial| Status::permission_denied(denial.0))?;
    if !frame.omits_padding {
        return Ok(Call { epoch, request, data: frame.data });
    }
    let batches = restore_padding(&frame.data, MAX_UNPADDED_APPEND_SIZE).ok_or_else(|| {
        Status::invalid_argument(format!(
            "data ends inside a batch, or exceeds {MAX_UNPADDED_APPEND_SIZE} bytes with its padding"
        ))
    })?;
    Ok(Call { epoch, request, data: batches.into() })
}

pub(crate) fn encode_reply(reply: Reply) -> Frame {
    let (response, data) = match reply {
        Ok((response, data)) => (Ok(response), data),
        Err(error) => (Err(error), Bytes::new()),
    };
    Frame { message: codec::encode_response(response), data, ..Frame::default() }
}

pub(crate) fn decode_reply(frame: Frame) -> Reply {
    // As a `LogError`, either would count as a fault of this process's store, and end the process for good.
    let response = codec::decode_response(&frame.message).map_err(|error| match error {
        DecodeError::Manifest(LogError::NewerFormat { .. }) => ReplicationError::Refused(error.to_string()),
        _ => ReplicationError::Unreachable(format!("undecodable reply: {error}")),
    })?;
    Ok((response?, frame.data))
}

#[derive(Clone)]
pub struct GrpcTransport(pub ClientOptions);

/// Members check each other's identity, so all of their connections may share outdated addresses.
pub(crate) static HOST_CACHE: LazyLock<HostCache> = LazyLock::new(HostCache::default);

impl GrpcTransport {
    fn connect_on(&self, runtime: &Runtime, address: &str) -> Result<Arc<dyn Peer>> {
        let endpoint =
            self.0.build_transport(address).map_err(|error| ReplicationError::Refused(error.to_string()))?;
        let _context = runtime.enter();
        let endpoint = endpoint.with_host_cache(HOST_CACHE.clone());
        let client = ReplicationClient::new(endpoint.with_max_frame_size(MAX_FRAME_SIZE).connect_lazy());
        Ok(Arc::new(GrpcPeer {
            client: client.max_decoding_message_size(MAX_MESSAGE_SIZE),
            idle_streams: Arc::default(),
            destination: Arc::new((address.into(), self.0.clone())),
        }))
    }
}

impl Transport for GrpcTransport {
    fn connect(&self, address: &str) -> Result<Arc<dyn Peer>> {
        self.connect_on(&LOG_RUNTIME, address)
    }

    fn connect_for_files(&self, address: &str) -> Result<Arc<dyn Peer>> {
        let peer = self.connect_on(&FILE_RUNTIME, address)?;
        Ok(Arc::new(SpawningPeer(peer)))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        LOG_RUNTIME.spawn(task);
    }

    fn connect_for_election(&self, address: &str) -> Result<Arc<dyn Peer>> {
        Ok(Arc::new(ElectionPeer::new(address, self.0.clone())))
    }

    fn spawn_for_election(&self, task: BoxFuture<'static, ()>) {
        ELECTION_RUNTIME.spawn(task);
    }
}

/// A member's transport, whose leader tasks its server can move to a request thread.
pub struct MemberTransport {
    peers: GrpcTransport,
    pub commit_tasks: TaskGroup,
}

impl MemberTransport {
    pub fn new(peers: GrpcTransport) -> Self {
        Self { peers, commit_tasks: TaskGroup::new(LOG_RUNTIME.handle().clone()) }
    }
}

impl Transport for MemberTransport {
    fn connect(&self, address: &str) -> Result<Arc<dyn Peer>> {
        self.peers.connect(address)
    }

    fn connect_for_files(&self, address: &str) -> Result<Arc<dyn Peer>> {
        self.peers.connect_for_files(address)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.peers.spawn(task);
    }

    fn spawn_for_commits(&self, task: BoxFuture<'static, ()>) {
        self.commit_tasks.spawn(task);
    }

    fn connect_for_election(&self, address: &str) -> Result<Arc<dyn Peer>> {
        self.peers.connect_for_election(address)
    }

    fn spawn_for_election(&self, task: BoxFuture<'static, ()>) {
        self.peers.spawn_for_election(task);
    }
}

fn open_stream(
    mut client: ReplicationClient<Channel>,
    requests: impl futures::Stream<Item = Frame> + Send + 'static,
) -> BoxFuture<'static, Result<Streaming<Frame>, Status>> {
    Box::pin(async move { Ok(client.call(requests).await?.into_inner()) })
}

type Stream = (mpsc::UnboundedSender<Frame>, Streaming<Frame>);

#[derive(Clone)]
struct GrpcPeer {
    client: ReplicationClient<Channel>,
    /// A call that fails or is dropped takes its stream with it, so none has a response pending.
    idle_streams: Arc<Mutex<Vec<Stream>>>,
    /// The address and the options for a stream of appends.
    destination: Arc<(String, ClientOptions)>,
}

impl GrpcPeer {
    async fn exchange_frames(self, request: Vec<Frame>) -> Result<Reply, Status> {
        let idle_stream = self.idle_streams.lock().pop();
        // If sending fails, reading the response reports why.
        let send_request = |sender: &mpsc::UnboundedSender<Frame>| {
            request.into_iter().for_each(|frame| drop(sender.unbounded_send(frame)))
        };
        let (sender, mut responses) = match idle_stream {
            Some((sender, responses)) => {
                send_request(&sender);
                (sender, responses)
            }
            None => {
                let (sender, requests) = mpsc::unbounded();
                send_request(&sender);
                (sender, open_stream(self.client, requests).await?)
            }
        };
        let response = receive_message(&mut responses, |frame| Ok(decode_reply(frame))).await?;
        let response = response.ok_or_else(|| Status::unavailable("the stream has ended"))?;
        self.idle_streams.lock().push((sender, responses));
        Ok(response)
    }
}

impl Peer for GrpcPeer {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        // A command fails at once. To a leader, a denial says nothing about the peer's state, and a
        // renewed certificate ends it.
        let is_command = get_permitted_roles(&call.request).contains(&Role::Operator);
        let convert_status = move |status: Status| match status.code() {
            Code::PermissionDenied if is_command => ReplicationError::Refused(describe_status(&status)),
            Code::InvalidArgument => ReplicationError::Unreachable(format!(
                "it cannot decode the call ({}); {VERSION_ADVICE}",
                status.message()
            )),
            _ => ReplicationError::Unreachable(describe_status(&status)),
        };
        let response = self.clone().exchange_frames(split_message(call, encode_call));
        response.map(move |reply| reply.map_err(convert_status)?).boxed()
    }

    fn open_stream(self: Arc<Self>) -> BoxFuture<'static, Result<(CallSender, BoxStream<'static, Reply>)>> {
        Box::pin(async move {
            append_connection::open_stream(ConnectionKind::Appends, &self.destination.0, &self.destination.1)
                .await
        })
    }
}

/// Decoding a response copies its data, in the task that awaits it.
struct SpawningPeer(Arc<dyn Peer>);

impl Peer for SpawningPeer {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let (task, reply) = self.0.call(call).remote_handle();
        FILE_RUNTIME.spawn(task);
        Box::pin(reply)
    }
}

pub struct GrpcService(Arc<dyn Peer>);

pub fn create_service(peer: Arc<dyn Peer>) -> ReplicationServer<GrpcService> {
    ReplicationServer::new(GrpcService(peer)).max_decoding_message_size(MAX_MESSAGE_SIZE)
}

#[tonic::async_trait]
impl Replication for GrpcService {
    type CallStream = BoxStream<'static, Result<Frame, Status>>;

    async fn call(
        &self,
        call: tonic::Request<Streaming<Frame>>,
    ) -> Result<tonic::Response<Self::CallStream>, Status> {
        let caller =
            call.extensions().get::<Arc<Caller>>().expect("the server identifies the caller").clone();
        // The first bad frame ends the calls, and its status follows their replies.
        let (status_sender, status) = mpsc::unbounded();
        let calls = stream::unfold(
            (call.into_inner(), caller, status_sender),
            |(mut frames, caller, status_sender)| async move {
                let call = receive_message(&mut frames, |frame| decode_call(frame, &caller)).await;
                let call = call.map_err(|status| status_sender.unbounded_send(status)).ok()??;
                Some((call, (frames, caller, status_sender)))
            },
        );
        let replies = self.0.clone().stream_calls(calls.fuse().boxed());
        let replies = replies.flat_map(|reply| stream::iter(split_message(reply, encode_reply)));
        Ok(tonic::Response::new(replies.map(Ok).chain(status.take(1).map(Err)).boxed()))
    }
}
