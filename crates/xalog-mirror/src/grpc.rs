//! The transport between processes: one unary gRPC call for each request.

use std::{
    path::Path,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};
use tonic::{Status, transport::Channel};
use xalog_client::{ClientOptions, describe_status};
use xalog_log::metadata_file;

use self::generated::{
    Frame,
    replication_client::ReplicationClient,
    replication_server::{Replication, ReplicationServer},
};
use crate::{
    error::{MirrorError, Result},
    protocol::{Call, Peer, Reply, Request, Response, Transport},
};

mod generated {
    include!(concat!(env!("OUT_DIR"), "/xalog.replication.v1.rs"));
}

/// A snapshot holds a whole checkpoint, which lists every prepared branch.
const MAX_MESSAGE_SIZE: usize = i32::MAX as usize;
const MAX_FRAME_SIZE: u32 = 1 << 20;
const THREAD_COUNT: usize = 4;

/// Apart from the node's request threads, so that a batch never queues behind requests. A process
/// that has no mirror never starts it.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(THREAD_COUNT)
        .thread_name("mirror")
        .enable_all()
        .build()
        .expect("cannot start threads")
});

fn decode_header<T: serde::de::DeserializeOwned>(frame: &Frame) -> Result<T, xalog_log::LogError> {
    metadata_file::decode(&frame.header, Path::new("the message"))
}

#[derive(Clone)]
pub struct GrpcTransport(pub ClientOptions);

impl Transport for GrpcTransport {
    fn connect(&self, address: &str) -> Result<Arc<dyn Peer>> {
        let endpoint =
            self.0.build_transport(address).map_err(|error| MirrorError::Refused(error.to_string()))?;
        let _context = RUNTIME.enter();
        let client = ReplicationClient::new(endpoint.max_frame_size(MAX_FRAME_SIZE).connect_lazy());
        Ok(Arc::new(GrpcPeer(client.max_decoding_message_size(MAX_MESSAGE_SIZE))))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        RUNTIME.spawn(task);
    }
}

struct GrpcPeer(ReplicationClient<Channel>);

impl Peer for GrpcPeer {
    fn call(&self, Call { epoch, request, data }: Call) -> BoxFuture<'static, Reply> {
        let mut client = self.0.clone();
        Box::pin(async move {
            let result =
                client.call(Frame { header: metadata_file::encode(&(epoch, request)).into(), data }).await;
            let frame =
                result.map_err(|status| MirrorError::Unreachable(describe_status(&status)))?.into_inner();
            Ok((decode_header::<Result<Response>>(&frame)??, frame.data))
        })
    }
}

pub struct GrpcService(Arc<dyn Peer>);

pub fn create_service(peer: Arc<dyn Peer>) -> ReplicationServer<GrpcService> {
    ReplicationServer::new(GrpcService(peer)).max_decoding_message_size(MAX_MESSAGE_SIZE)
}

#[tonic::async_trait]
impl Replication for GrpcService {
    async fn call(&self, call: tonic::Request<Frame>) -> Result<tonic::Response<Frame>, Status> {
        let frame = call.into_inner();
        let (epoch, request): (u64, Request) =
            decode_header(&frame).map_err(|error| Status::invalid_argument(error.to_string()))?;
        let (result, data) = match self.0.call(Call { epoch, request, data: frame.data }).await {
            Ok((response, data)) => (Ok(response), data),
            Err(error) => (Err(error.into_remote()), Bytes::new()),
        };
        Ok(tonic::Response::new(Frame { header: metadata_file::encode(&result).into(), data }))
    }
}
