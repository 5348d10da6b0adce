//! The public interface of an open store, which starts and stops its workers.

use std::{path::Path, sync::Arc};

use xalog_log::{LogError, StoreId};
use xalog_platform::Environment;
use xalog_proto::{OverloadLimit, Request, Response};

use crate::{
    background::monitor::start_monitor,
    checkpoint::{self},
    cleaner::{self},
    error::{Failure, StoreError},
    format::branch_id::BranchId,
    node::Node,
    options::EngineOptions,
    recovery::{RecoveryProgress, recover_store, standby::Promotion},
    reply::Reply,
    request_origin::RequestOrigin,
    space::SpaceDemand,
    status::{
        EngineStatus,
        branch_list::{BranchSummary, list_branches},
        collect_status,
    },
    trace::{finish_trace, run_traced},
    tuning::COMPACTION_THREAD_COUNT,
    xa::read_barrier::ReadBarrier,
};

fn start_storage_workers(node: &Arc<Node>) {
    node.spawn_worker("checkpoint", |node| {
        let report_error = |error| node.report_background_error(error);
        Box::pin(node.checkpointer.run_checkpoints(
            node.get_store_view(),
            &node.cleaner.trigger,
            report_error,
        ))
    });
    for _ in 0..COMPACTION_THREAD_COUNT {
        node.spawn_worker("compaction", |node| {
            let report_error = |error| node.report_background_error(error);
            Box::pin(node.checkpointer.run_compaction(node.get_store_view(), report_error))
        });
    }
    for _ in 0..cleaner::THREAD_COUNT {
        node.spawn_worker("cleaner", |node| {
            let report_error = |error| node.report_background_error(error);
            Box::pin(node.cleaner.run_cleaning(node.get_store_view(), &node.checkpointer, report_error))
        });
    }
    node.spawn_worker("index-repair", |node| {
        let report_error = |error| node.report_background_error(error);
        let Node { index_repair, checkpointer, cleaner, .. } = &**node;
        Box::pin(index_repair.run_repairs(node.get_store_view(), checkpointer, cleaner, report_error))
    });
    node.spawn_worker("scrub", |node| {
        let report_error = |error| node.report_background_error(error);
        Box::pin(node.scrubber.scrub_store(
            node.get_store_view(),
            &node.checkpointer,
            &node.cleaner,
            report_error,
        ))
    });
}

/// Stops the workers when the last [`Engine`] is dropped.
struct StopGuard(Arc<Node>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.stop_with(Failure::Closed);
    }
}

/// One open store. Clones share it.
#[derive(Clone)]
pub struct Engine(Arc<StopGuard>);

impl Engine {
    /// Recovers the store, restores every lock and starts the workers. Blocks, and must be called
    /// inside a Tokio runtime.
    pub fn open(
        environment: Environment,
        data_directory: &Path,
        options: EngineOptions,
        progress: &RecoveryProgress,
    ) -> Result<Self, StoreError> {
        Self::open_promoted(environment, data_directory, options, progress, None)
    }

    /// [`Self::open`], which takes over the open log and the replayed state of `promotion`.
    pub fn open_promoted(
        environment: Environment,
        data_directory: &Path,
        options: EngineOptions,
        progress: &RecoveryProgress,
        promotion: Option<Promotion>,
    ) -> Result<Self, StoreError> {
        let store = recover_store(environment, data_directory, options, progress, promotion)?;
        let node = Arc::new(Node::new(store));
        let engine = Self(Arc::new(StopGuard(node.clone())));
        start_monitor(&node)?;
        node.start_admission();
        start_storage_workers(&node);
        node.spawn_worker("warm-up", |node| {
            Box::pin(node.warm_up.load_log_when_needed(&node.log, &node.lifetime))
        });
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = node.lifetime.wait_until_stopped() => {}
                error = node.log.wait_for_failure() => node.stop_with(StoreError::from(error).into()),
            }
        });
        Ok(engine)
    }

    pub(crate) fn get_node(&self) -> &Arc<Node> {
        &self.0.0
    }

    /// Runs one request. Blocks the thread only for an inline sync, and is pending only for lock waits, cold reads
    /// and admission. Dropping the future of an `Execute` rolls its branch back.
    pub fn handle_request(&self, request: Request, client: &Arc<str>) -> impl Future<Output = Reply> {
        self.handle_from(
            request,
            RequestOrigin { client, client_name: None, liveness: None, permissions: None },
        )
    }

    /// [`Self::handle_request`], with everything that is known of the client.
    pub fn handle_from(&self, request: Request, origin: RequestOrigin<'_>) -> impl Future<Output = Reply> {
        run_traced(self.run_request(request, origin))
    }

    async fn run_request(&self, request: Request, origin: RequestOrigin<'_>) -> Reply {
        let node = self.get_node();
        let branch_id = request.get_xid().and_then(|xid| BranchId::from_request(Some(xid)).ok());
        let read_barrier = ReadBarrier::for_request(&node.log, &request);
        let mut reply = node.dispatch_request(request, origin).await.unwrap_or_else(|refusal| {
            let response = Response::Error(*refusal.error);
            if refusal.reveals_state { node.reply_at_log_end(response) } else { Reply::new(response, 0) }
        });
        if let Some(read_barrier) = read_barrier {
            read_barrier.apply_to_reply(&node.log, &mut reply);
        }
        reply.trace = finish_trace(branch_id);
        reply
    }

    /// [`Self::handle_request`], followed by the wait that makes its response safe to use.
    pub async fn handle_durably(&self, request: Request, client: &Arc<str>) -> Result<Response, Failure> {
        let reply = self.handle_request(request, client).await;
        Ok(self.wait_until_sendable(reply).await?.response)
    }

    pub fn get_durable_sequence(&self) -> u64 {
        self.get_node().log.get_durable_sequence()
    }

    pub async fn wait_until_durable(&self, sequence: u64) -> Result<(), Failure> {
        self.get_node().log.wait_until_durable(sequence).await.map_err(|error| StoreError::from(error).into())
    }

    pub fn get_store_id(&self) -> StoreId {
        self.get_node().log.get_store_id()
    }

    pub fn get_status(&self) -> EngineStatus {
        collect_status(self.get_node())
    }

    /// Whether this volume or those of the followers are so full that background work must free all that it can.
    pub fn is_space_urgent(&self) -> bool {
        self.get_node().space.is_space_urgent()
    }

    /// The free space of this volume at the monitor's latest run, without the reserve.
    pub fn get_available_bytes(&self) -> u64 {
        self.get_node().space.get_available_bytes()
    }

    /// What another copy needs to admit values as the leader. Uses no disk.
    pub fn get_leader_demand(&self) -> SpaceDemand {
        let node = self.get_node();
        node.space.get_leader_demand(node.get_store_view().get_index_size())
    }

    /// What another copy needs to admit values, if this volume is full. Uses no disk.
    pub fn get_successor_demand(&self) -> Option<SpaceDemand> {
        let node = self.get_node();
        node.space.get_successor_demand(node.get_store_view().get_index_size())
    }

    /// Whether work is refused until a checkpoint is published. A full volume counts only while a disk keeps that work
    /// waiting, because every member's volume may be full. Uses no disk.
    pub fn is_checkpoint_overdue(&self) -> bool {
        let node = self.get_node();
        let (checkpointer, store) = (&node.checkpointer, node.get_store_view());
        let pressure = checkpointer
            .compute_checkpoint_pressure(store)
            .max(checkpointer.compute_memtable_pressure(store));
        (pressure >= 1.0 && !node.space.is_full())
            || node.space.is_blocked_by_disk(checkpointer.get_write_start_time())
    }

    /// The limits that keep new work in the admission queue now, each with its description.
    pub fn list_admission_limits(&self) -> Vec<(OverloadLimit, String)> {
        let node = self.get_node();
        node.admission_queue.list_limits(node.log.get_pending_bytes())
    }

    /// Lists up to `limit` active, in-doubt and heuristically decided branches, oldest first, each
    /// with up to `lock_limit` of its locks.
    pub fn list_branches(&self, limit: usize, lock_limit: usize) -> Vec<BranchSummary> {
        let node = self.get_node();
        list_branches(&node.state.branches, &node.locks, &*node.environment.scheduler, limit, lock_limit)
    }

    /// Every prepare record with a lower sequence number has an appended decision, and every operator's commit with
    /// one has been forgotten.
    pub fn find_oldest_vote_sequence(&self) -> u64 {
        let node = self.get_node();
        let next_sequence = node.log.get_end_position().sequence + 1;
        let shards = node.state.branches.lock_each_shard();
        let sequences = shards.filter_map(|shard| {
            let commits = shard.heuristics.values().filter(|heuristic| heuristic.outcome.is_committed());
            let vote_sequences = shard.prepared.values().map(|branch| branch.sequence);
            vote_sequences.chain(commits.map(|heuristic| heuristic.sequence)).min()
        });
        sequences.fold(next_sequence, u64::min)
    }

    async fn run_until_stopped(
        &self,
        work: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        tokio::select! {
            biased;
            result = work => result,
            _ = self.get_node().lifetime.wait_until_stopped() => Err(LogError::Closed.into()),
        }
    }

    /// Publishes a checkpoint that covers everything appended so far.
    pub async fn write_checkpoint(&self) -> Result<(), StoreError> {
        self.run_until_stopped(self.get_node().checkpointer.trigger.request_run()).await
    }

    /// Cleans every full segment that has a worthwhile amount of dead data, and frees its space.
    pub async fn clean_log(&self) -> Result<(), StoreError> {
        self.write_checkpoint().await?;
        self.run_until_stopped(self.get_node().cleaner.trigger.request_run()).await?;
        self.write_checkpoint().await
    }

    /// [`Self::clean_log`], which also rewrites `segments`. Returns those of them that remain.
    pub async fn clean_segments(
        &self,
        mut segments: Vec<xalog_log::SegmentId>,
    ) -> Result<Vec<xalog_log::SegmentId>, StoreError> {
        let node = self.get_node();
        let lost_batches = node.state.lost_batches.lock().clone();
        segments.iter().for_each(|segment| node.state.segments.lock().clear_damage(*segment));
        node.cleaner.requested_segments.lock().extend(&segments);
        let result = self.clean_log().await;
        node.cleaner.requested_segments.lock().retain(|segment| !segments.contains(segment));
        let manifest = node.log.get_manifest();
        segments.retain(|segment| manifest.segments.contains_key(segment));
        // A failed pass has shown that no member has some batch, so the next checks it as a single node does.
        let has_new_evidence = |segment: &_| {
            self.list_lost_offsets(*segment).len() > lost_batches.get(segment).map_or(0, Vec::len)
        };
        if result.is_ok() && segments.iter().any(has_new_evidence) {
            return Box::pin(self.clean_segments(segments)).await;
        }
        result.map(|()| segments)
    }

    /// Returns [`Failure::Closed`] after [`Self::close`].
    pub async fn wait_for_failure(&self) -> Failure {
        self.get_node().lifetime.wait_until_stopped().await
    }

    /// Stops the workers and unlocks the directory. Decides nothing.
    pub async fn close(&self) {
        let node = self.get_node();
        node.stop_with(Failure::Closed);
        node.lifetime.running_tasks.closed().await;
        // Without its checkpoint, the next open rebuilds the index.
        if let Failure::IndexDamaged(_) = node.lifetime.wait_until_stopped().await
            && let Err(error) = checkpoint::remove_checkpoint(
                &*node.environment.file_system,
                &node.checkpointer.index_directory,
            )
        {
            tracing::error!(%error, "cannot invalidate the damaged index");
        }
        node.log.close().await;
    }
}
