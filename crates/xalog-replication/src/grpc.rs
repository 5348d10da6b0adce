//! The transport between processes. Calls reuse gRPC streams, because a unary call takes three
//! packets where a message on a stream takes one. A stream of appends has its own connection, in
//! `append_connection`.

mod chunks;

use std::{
    path::Path,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    channel::mpsc,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use prost::Message;
use tokio::runtime::{Builder, Runtime};
use tonic::{Code, Status, Streaming, transport::Channel};
use xalog_client::{ClientOptions, HostCache, describe_status};
use xalog_log::metadata_file::{self, FORMAT_VERSION};
use xalog_platform::thread_priority::{ThreadPriority, set_thread_priority};
use xalog_tls::{Caller, Role};

use self::chunks::{receive_message, split_message};
pub(crate) use self::generated::Frame;
use self::generated::{
    replication_client::ReplicationClient,
    replication_server::{Replication, ReplicationServer},
};
use crate::{
    append_connection::{self, ConnectionKind, ElectionPeer},
    authorization::{authorize_request, get_permitted_roles},
    error::{ReplicationError, Result},
    protocol::{
        Call, CallSender, ControlRequest, ControlResponse, Peer, Reply, Request, Response, Transport,
    },
    tuning::MAX_FRAME_SIZE,
};

mod generated {
    include!(concat!(env!("OUT_DIR"), "/xalog.replication.v1.rs"));
}

/// A snapshot holds a whole checkpoint, which lists every prepared branch.
pub(crate) const MAX_MESSAGE_SIZE: usize = i32::MAX as usize;
/// Of a request that carries no files or batches.
pub const MAX_CONTROL_SIZE: usize = 64 << 10;
pub const CALL_PATH: &str = "/xalog.replication.v1.Replication/Call";
const VERSION_ADVICE: &str =
    "the members of a group and the commands that manage or copy them must run the same release";

/// On a leader, the sessions and their connections share this thread, so a confirmation never queues
/// behind requests. On a follower, it reads, syncs and confirms the appends.
pub(crate) static LOG_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| start_runtime("mirror-log", 1));
static FILE_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| start_runtime("mirror-files", 4));

/// Sends and answers a group's heartbeats, and never blocks.
pub(crate) static ELECTION_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = start_runtime("election", 1);
    runtime.spawn(async { set_thread_priority(ThreadPriority::Foreground) });
    runtime
});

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

fn decode_header<T: serde::de::DeserializeOwned>(frame: &Frame) -> Result<T, xalog_log::LogError> {
    metadata_file::decode(&frame.header, Path::new("the message"))
}

/// The content of `Frame::control` in a call.
#[derive(Message)]
struct ControlCall {
    #[prost(oneof = "ControlRequest", tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10")]
    request: Option<ControlRequest>,
}

/// The same in a reply. One field is set.
#[derive(Message)]
struct ControlReply {
    #[prost(oneof = "ControlResponse", tags = "1, 2")]
    response: Option<ControlResponse>,
    #[prost(string, optional, tag = 3)]
    refusal: Option<String>,
    #[prost(string, optional, tag = 4)]
    unavailability: Option<String>,
}

fn encode_control(message: impl Message) -> Frame {
    Frame { control: message.encode_to_vec().into(), ..Frame::default() }
}

fn encode_frame(header: &impl serde::Serialize, data: Bytes) -> Frame {
    Frame { header: metadata_file::encode(header).into(), data, ..Frame::default() }
}

pub(crate) fn encode_call(Call { epoch, request, data }: Call) -> Frame {
    match request {
        Request::Control(request) => encode_control(ControlCall { request: Some(request) }),
        request => encode_frame(&(epoch, request), data),
    }
}

fn decode_request(frame: &Frame) -> Result<(u64, Request), Status> {
    if !frame.control.is_empty() {
        let call = ControlCall::decode(frame.control.clone())
            .map_err(|error| Status::invalid_argument(error.to_string()))?;
        return Ok((
            0,
            Request::Control(call.request.ok_or_else(|| Status::invalid_argument("the request is unknown"))?),
        ));
    }
    // An earlier release cannot decode a reply, so its call must have no effect. It does print a status.
    if let Some(version) =
        metadata_file::peek_version(&frame.header).filter(|version| *version < FORMAT_VERSION)
    {
        return Err(Status::failed_precondition(format!(
            "the caller has format version {version}, but the receiver has {FORMAT_VERSION}; {VERSION_ADVICE}"
        )));
    }
    decode_header(frame).map_err(|error| Status::invalid_argument(error.to_string()))
}

/// Every call from another process passes through here, so none escapes the check of its role.
pub(crate) fn decode_call(frame: Frame, caller: &Caller) -> Result<Call, Status> {
    let (epoch, request) = decode_request(&frame)?;
    authorize_request(caller, &request).map_err(|denial| Status::permission_denied(denial.0))?;
    Ok(Call { epoch, request, data: frame.data })
}

pub(crate) fn encode_reply(reply: Reply) -> Frame {
    let empty_reply = ControlReply::default();
    match reply.map_err(ReplicationError::into_remote) {
        Ok((Response::Control(response), _)) => {
            encode_control(ControlReply { response: Some(response), ..empty_reply })
        }
        Ok((response, data)) => encode_frame(&Result::<_>::Ok(response), data),
        Err(ReplicationError::Refused(reason)) => {
            encode_control(ControlReply { refusal: Some(reason), ..empty_reply })
        }
        Err(ReplicationError::Unreachable(reason)) => {
            encode_control(ControlReply { unavailability: Some(reason), ..empty_reply })
        }
        Err(error) => encode_frame(&Result::<Response>::Err(error), Bytes::new()),
    }
}

/// As a `LogError`, it would count as corruption of this process's store, and end the process for good.
fn describe_undecodable_reply(error: impl std::fmt::Display) -> ReplicationError {
    ReplicationError::Unreachable(format!("undecodable reply: {error}"))
}

pub(crate) fn decode_reply(frame: Frame) -> Reply {
    if frame.control.is_empty() {
        return Ok((
            decode_header::<Result<Response>>(&frame).map_err(describe_undecodable_reply)??,
            frame.data,
        ));
    }
    match ControlReply::decode(frame.control).map_err(describe_undecodable_reply)? {
        ControlReply { response: Some(response), .. } => Ok((Response::Control(response), Bytes::new())),
        ControlReply { refusal: Some(reason), .. } => Err(ReplicationError::Refused(reason)),
        ControlReply { unavailability: Some(reason), .. } => Err(ReplicationError::Unreachable(reason)),
        _ => Err(describe_undecodable_reply("the response is unknown")),
    }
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
        let destination = Arc::new((address.into(), self.0.clone()));
        Ok(Arc::new(ElectionPeer { destination, idle_stream: Arc::default() }))
    }

    fn spawn_for_election(&self, task: BoxFuture<'static, ()>) {
        ELECTION_RUNTIME.spawn(task);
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
            // The peer cannot decode the call.
            Code::InvalidArgument => {
                ReplicationError::Unreachable(format!("{}; {VERSION_ADVICE}", status.message()))
            }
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
