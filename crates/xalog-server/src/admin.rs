//! The `Admin` service.

use std::sync::Arc;

use tonic::{Request, Response, Status};
use xalog_engine::{LockTarget, StoreError};
use xalog_proto::{admin_server::Admin, lock_summary::Target, *};
use xalog_replication::control::{MemberList, MemberSummary};

use crate::{
    metrics::MetricsReading,
    node::{ServerState, check_metadata},
    status_code::{convert_to_status, create_error, create_stopping_error},
    tuning::DEFAULT_BRANCH_LIMIT,
};

pub(crate) struct AdminService(pub Arc<ServerState>);

fn create_response<T>(message: T) -> Response<T> {
    let mut response = Response::new(message);
    response.metadata_mut().insert(MAX_FORMAT_METADATA, xalog_log::format::get_max_format().into());
    response
}

impl AdminService {
    async fn collect_status(&self, probes_disks: bool) -> Response<NodeStatus> {
        let stop_objection = self.0.member.fetch_stop_blocker(probes_disks).await.unwrap_or_default();
        let MetricsReading { state, engine_status, metrics } = MetricsReading::collect(&self.0).await;
        let point = match &engine_status {
            Some(status) => Some(HistoryPoint {
                store_id: status.store_id.0.into(),
                incarnation: status.incarnation,
                synced_position: status.durable_sequence,
                timeline_ids: status.timeline_ids.clone(),
            }),
            // It may be a restored copy that its group refuses.
            None if state == NodeState::Joining => self.0.read_manifest_point().await,
            None => None,
        };
        create_response(NodeStatus {
            has_accepted_loss: engine_status
                .as_ref()
                .is_some_and(|status| status.timeline.get_current_id() != 0),
            timeline: engine_status.as_ref().map(|status| status.timeline.clone()),
            stop_objection,
            state: state.into(),
            version: env!("CARGO_PKG_VERSION").into(),
            point,
            stale_reason: engine_status.and_then(|status| status.stale_reason).unwrap_or_default(),
            metrics: metrics.into_iter().map(|metric| (metric.name.into(), metric.value)).collect(),
        })
    }
}

fn convert_store_error(error: StoreError) -> Status {
    let code = match &error {
        _ if error.is_storage_full() => ErrorCode::StorageFull,
        StoreError::Log(xalog_log::LogError::Corrupted { .. }) => ErrorCode::DataCorrupted,
        _ => ErrorCode::Unavailable,
    };
    convert_to_status(create_error(code, error.to_string()))
}

fn convert_lock(lock: xalog_engine::LockSummary) -> LockSummary {
    let target = match lock.target {
        LockTarget::Key(key) => Target::Key(key),
        LockTarget::Range { start, end } => Target::Range(KeyRange { start_key: start, end_key: end }),
    };
    LockSummary { target: Some(target), access: lock.access.into(), waiter_count: lock.waiter_count as u64 }
}

fn convert_branch(branch: xalog_engine::BranchSummary) -> BranchSummary {
    BranchSummary {
        xid: Some(branch.xid),
        state: branch.state.into(),
        age_ms: branch.age.as_millis() as u64,
        client: branch.client.as_deref().unwrap_or_default().into(),
        heuristic_reason: branch.heuristic_reason,
        lock_count: branch.lock_count as u64,
        write_count: branch.write_count as u64,
        waiter_count: branch.waiter_count as u64,
        awaited_key: branch.awaited_key,
        client_name: branch.client_name.as_deref().unwrap_or_default().into(),
        locks: branch.locks.into_iter().map(convert_lock).collect(),
    }
}

fn convert_member(member: MemberSummary) -> MemberDiagnostics {
    let health = member.health.unwrap_or_default();
    MemberDiagnostics {
        state: member.phase().get_name().into(),
        address: member.address,
        lag_record_count: member.lag_record_count,
        is_slow: health.is_slow,
        sync_delay_us: health.sustained_delay.sync_us.into(),
        network_delay_us: health.sustained_delay.network_us.into(),
        scheduling_delay_us: health.sustained_delay.scheduling_us.into(),
    }
}

#[tonic::async_trait]
impl Admin for AdminService {
    async fn get_status(&self, call: Request<GetStatusRequest>) -> Result<Response<NodeStatus>, Status> {
        if call.metadata().contains_key(xalog_proto::STORE_ID_METADATA) {
            check_metadata(self.0.find_store_id().await?, call.metadata())?;
        }
        Ok(self.collect_status(call.get_ref().probes_disks).await)
    }

    async fn get_diagnostics(
        &self,
        call: Request<GetDiagnosticsRequest>,
    ) -> Result<Response<Diagnostics>, Status> {
        let (node, phase) = (&self.0, self.0.get_phase());
        check_metadata(phase.get_store_id(), call.metadata())?;
        let MemberList { members, is_from_leader, .. } = node.member.list_members();
        Ok(create_response(Diagnostics {
            is_from_leader,
            state: node.get_state(&phase).await.into(),
            members: members.into_iter().map(convert_member).collect(),
            leader_address: node.member.get_report().leader.map(|leader| leader.address).unwrap_or_default(),
            ..node.diagnostics.create_report(phase.get_engine(), call.get_ref().key_limit as usize)
        }))
    }

    async fn list_branches(
        &self,
        call: Request<ListBranchesRequest>,
    ) -> Result<Response<ListBranchesResponse>, Status> {
        let engine = self.0.wait_for_engine(call.metadata()).await?;
        let ListBranchesRequest { branch_limit, lock_limit } = call.into_inner();
        let limit = if branch_limit == 0 { DEFAULT_BRANCH_LIMIT } else { branch_limit as usize };
        let job = tokio::task::spawn_blocking(move || engine.list_branches(limit + 1, lock_limit as usize));
        let branches = job.await.map_err(|_| convert_to_status(create_stopping_error()))?;
        Ok(create_response(ListBranchesResponse {
            is_truncated: branches.len() > limit,
            branches: branches.into_iter().take(limit).map(convert_branch).collect(),
        }))
    }

    async fn get_transaction(
        &self,
        call: Request<GetTransactionRequest>,
    ) -> Result<Response<GetTransactionResponse>, Status> {
        let engine = self.0.wait_for_engine(call.metadata()).await?;
        let result = engine.get_transaction(call.into_inner().xid).await;
        result.map(create_response).map_err(|error| convert_to_status(*error))
    }

    async fn write_checkpoint(
        &self,
        call: Request<WriteCheckpointRequest>,
    ) -> Result<Response<NodeStatus>, Status> {
        self.0
            .wait_for_engine(call.metadata())
            .await?
            .write_checkpoint()
            .await
            .map_err(convert_store_error)?;
        Ok(self.collect_status(false).await)
    }

    async fn record_timelines(
        &self,
        call: Request<RecordTimelinesRequest>,
    ) -> Result<Response<TimelineStatus>, Status> {
        let engine = self.0.wait_for_engine(call.metadata()).await?;
        let result = engine.record_timelines(call.get_ref()).await;
        result.map(create_response).map_err(|error| convert_to_status(*error))
    }

    async fn clean_log(&self, call: Request<CleanLogRequest>) -> Result<Response<NodeStatus>, Status> {
        let engine = self.0.wait_for_engine(call.metadata()).await?;
        let manifest = engine.get_log().get_manifest();
        let parse_segment = |name: &String| {
            let segment = xalog_log::SegmentId::from_file_name(name);
            segment.filter(|segment| manifest.segments.contains_key(segment)).ok_or_else(|| {
                let message = format!("the log has no segment named {name:?}");
                convert_to_status(create_error(ErrorCode::InvalidArgument, message))
            })
        };
        let segments = call.get_ref().segments.iter().map(parse_segment).collect::<Result<_, _>>()?;
        if let Some(segment) = engine.clean_segments(segments).await.map_err(convert_store_error)?.first() {
            let message = format!(
                "{segment} remains: the node is still appending to it, or has logged damage that it cannot copy"
            );
            return Err(convert_to_status(create_error(ErrorCode::InvalidState, message)));
        }
        Ok(self.collect_status(false).await)
    }
}
