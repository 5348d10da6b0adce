//! The `ArchiveSource` service. It keeps no state for an archiver.

use std::sync::Arc;

use tokio::sync::Semaphore;
use tonic::Status;
use xalog_engine::Environment;
use xalog_history::{StreamError, read_batch_range};
use xalog_log::{HistoryPosition, Location, SegmentId};
use xalog_proto::{
    BatchCursor, ErrorCode, GetLogEndRequest, LogEnd, ReadBatchesRequest, ReadBatchesResponse,
    RecoverRequest, Request, Response,
    archive_source_server::{ArchiveSource, ArchiveSourceServer},
};

use crate::{
    node::ServerState,
    status_code::{convert_to_status, create_error},
};

/// Bounds the memory of the responses that are being built.
const MAX_CALL_COUNT: usize = 4;
/// The most threads that archivers take together.
const MAX_READ_COUNT: usize = 1;

pub(crate) struct ArchiveSourceService {
    node: Arc<ServerState>,
    calls: Semaphore,
    reads: Semaphore,
}

pub(crate) fn create_service(node: Arc<ServerState>) -> ArchiveSourceServer<ArchiveSourceService> {
    let (calls, reads) = (Semaphore::new(MAX_CALL_COUNT), Semaphore::new(MAX_READ_COUNT));
    ArchiveSourceServer::new(ArchiveSourceService { node, calls, reads })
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

#[tonic::async_trait]
impl ArchiveSource for ArchiveSourceService {
    async fn get_log_end(
        &self,
        call: tonic::Request<GetLogEndRequest>,
    ) -> Result<tonic::Response<LogEnd>, Status> {
        let engine = self.node.wait_for_engine(call.metadata()).await?;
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
        if call.get_ref().includes_cursor {
            let position = manifest.get_history_position(log.sequence);
            let next_batch = Environment::from_os().run_blocking(move || Ok(log.find_next_batch()?)).await;
            let next_batch =
                next_batch.unwrap_or(Err(StreamError::NoLeader)).map_err(convert_stream_error)?;
            cursor = Some(encode_cursor(position, next_batch));
        }
        Ok(tonic::Response::new(LogEnd {
            store_id: identity.store_id.0.into(),
            salt: identity.salt,
            position: manifest.get_history_position(sequence).to_string(),
            cursor,
            member_addresses: self.node.member.list_voter_addresses(),
            oldest_vote_sequence,
        }))
    }

    async fn read_batches(
        &self,
        call: tonic::Request<ReadBatchesRequest>,
    ) -> Result<tonic::Response<ReadBatchesResponse>, Status> {
        self.node.wait_for_phase(call.metadata()).await?;
        let ReadBatchesRequest { cursor, last_sequence } = call.into_inner();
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
        Ok(tonic::Response::new(ReadBatchesResponse { batches: range.unpadded_batches, cursor }))
    }
}
