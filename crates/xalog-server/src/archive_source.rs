//! The `ArchiveSource` service. It keeps no position for an archiver.

use std::sync::Arc;

use axum::{
    Router,
    extract::{self, State},
    response,
    routing::any,
};
use futures::stream;
use prost::Message;
use tokio::sync::Semaphore;
use tonic::{Status, metadata::MetadataMap};
use xalog_engine::Environment;
use xalog_history::{StreamError, read_batch_range};
use xalog_log::{HistoryPosition, Location, SegmentId, format::get_max_format};
use xalog_proto::{
    BatchCursor, ErrorCode, GetLogEndRequest, LogEnd, MAX_FORMAT_METADATA, ReadBatchesRequest,
    ReadBatchesResponse, RecoverRequest, Request, Response, put_bulk_field_header,
};

use crate::{
    framing::{decode_request, send_encoded_messages},
    node::ServerState,
    status_code::{convert_to_status, create_error},
};

/// Bounds the memory of the responses that are being built.
const MAX_CALL_COUNT: usize = 4;
/// The most threads that archivers take together.
const MAX_READ_COUNT: usize = 1;
/// The format of the first release with an archiver.
const FIRST_ARCHIVE_FORMAT: u32 = 4;

struct ArchiveSourceService {
    node: Arc<ServerState>,
    calls: Semaphore,
    reads: Semaphore,
}

pub(crate) fn create_routes(node: Arc<ServerState>) -> Router {
    let (calls, reads) = (Semaphore::new(MAX_CALL_COUNT), Semaphore::new(MAX_READ_COUNT));
    let get_log_end = async |State(service): State<Arc<ArchiveSourceService>>, call| {
        send_reply(service.get_log_end(call).await.map(|log_end| vec![log_end.encode_to_vec()]))
    };
    let read_batches = async |State(service): State<Arc<ArchiveSourceService>>, call| {
        send_reply(service.read_batches(call).await)
    };
    Router::new()
        .route("/xalog.v1.ArchiveSource/GetLogEnd", any(get_log_end))
        .route("/xalog.v1.ArchiveSource/ReadBatches", any(read_batches))
        .with_state(Arc::new(ArchiveSourceService { node, calls, reads }))
}

fn send_reply(parts: Result<Vec<Vec<u8>>, Status>) -> response::Response {
    parts.map_or_else(Status::into_http, |parts| send_encoded_messages(stream::iter([Ok(parts)])))
}

fn encode_cursor(position: HistoryPosition, next_batch: Location) -> BatchCursor {
    BatchCursor {
        position: position.to_string(),
        segment_id: next_batch.segment.0,
        offset: next_batch.offset,
    }
}

fn convert_stream_error(error: StreamError) -> Status {
    convert_to_status(error.into())
}

impl ArchiveSourceService {
    /// An archiver parses the batches that it copies. One of release 0.3.0 does not name its newest format.
    fn check_archiver_format(&self, metadata: &MetadataMap, active_format: u32) -> Result<(), Status> {
        let max_format =
            metadata.get(MAX_FORMAT_METADATA).and_then(|value| value.to_str().ok()?.parse().ok());
        let max_format = max_format.unwrap_or(FIRST_ARCHIVE_FORMAT);
        if max_format < active_format {
            let message = format!(
                "the store has format {active_format}, but the caller supports formats up to {max_format}; \
                 upgrade this archiver"
            );
            return Err(convert_to_status(create_error(ErrorCode::InvalidState, message)));
        }
        if max_format < get_max_format() {
            self.node.member.record_outdated_archiver();
        }
        Ok(())
    }

    async fn get_log_end(&self, call: extract::Request) -> Result<LogEnd, Status> {
        let (parts, body) = call.into_parts();
        let GetLogEndRequest { includes_cursor } = decode_request(body).await?;
        let metadata = MetadataMap::from_headers(parts.headers);
        let engine = self.node.wait_for_engine(&metadata).await?;
        self.check_archiver_format(&metadata, engine.get_log().get_directory().get_active_format())?;
        // Unlike `GetStoreInfo`, this passes the read barrier.
        let barrier = Request::Recover(RecoverRequest { page_size: 1, ..RecoverRequest::default() });
        // Before the barrier, which makes the decisions that it has seen durable.
        let oldest_vote_sequence = engine.find_oldest_vote_sequence();
        let end_sequence = engine.get_log().get_end_position().sequence;
        let result = match engine.handle_durably(barrier, &Arc::default()).await {
            Ok(Response::Error(error)) => return Err(convert_to_status(error)),
            // A reply need not wait for the leader's own sync.
            Ok(_) => engine.wait_until_durable(end_sequence).await,
            Err(failure) => Err(failure),
        };
        let log = result.ok().and_then(|()| engine.get_log().get_confirmed_log());
        let log = log.ok_or_else(|| convert_stream_error(StreamError::NoLeader))?;
        let sequence = engine.get_durable_sequence();
        let (identity, manifest) = (log.directory.get_identity(), log.directory.get_manifest());
        let mut cursor = None;
        if includes_cursor {
            let position = manifest.get_history_position(log.sequence);
            let next_batch = Environment::from_os().run_blocking(move || Ok(log.find_next_batch()?)).await;
            let next_batch =
                next_batch.unwrap_or(Err(StreamError::NoLeader)).map_err(convert_stream_error)?;
            cursor = Some(encode_cursor(position, next_batch));
        }
        Ok(LogEnd {
            store_id: identity.store_id.0.into(),
            salt: identity.salt,
            position: manifest.get_history_position(sequence).to_string(),
            cursor,
            member_addresses: self.node.member.list_voter_addresses(),
            oldest_vote_sequence,
        })
    }

    /// Returns the parts of an encoded [`ReadBatchesResponse`].
    async fn read_batches(&self, call: extract::Request) -> Result<Vec<Vec<u8>>, Status> {
        let (parts, body) = call.into_parts();
        let ReadBatchesRequest { cursor, last_sequence } = decode_request(body).await?;
        self.node.wait_for_phase(&MetadataMap::from_headers(parts.headers)).await?;
        let BatchCursor { position, segment_id, offset } = cursor.unwrap_or_default();
        let next_batch = Location { segment: SegmentId(segment_id), offset };
        let Some(position) = position.parse().ok().filter(|_| next_batch.segment.is_head()) else {
            let message = "cursor is not one that GetLogEnd or ReadBatches returned".to_owned();
            return Err(convert_to_status(create_error(ErrorCode::InvalidArgument, message)));
        };
        let (_permit, member) = (self.calls.acquire().await, self.node.member.clone());
        let range = read_batch_range(
            Environment::from_os(),
            member,
            (position, next_batch),
            last_sequence,
            &self.reads,
        );
        let range = range.await.map_err(convert_stream_error)?;
        let cursor = Some(encode_cursor(range.position, range.next_batch));
        let mut header = ReadBatchesResponse { batches: Vec::new(), cursor }.encode_to_vec();
        put_bulk_field_header(&mut header, range.unpadded_batches.iter().map(Vec::len).sum());
        Ok([header].into_iter().chain(range.unpadded_batches).collect())
    }
}
