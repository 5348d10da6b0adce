//! The public interface, the shared state behind it, and the life cycle of its workers.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use futures::future::BoxFuture;
use tokio::sync::watch;
use xalog_log::{Log, LogError, StoreId};
use xalog_platform::Environment;
use xalog_proto::{ErrorCode, Request, Response};

use crate::{
    admission::{Admission, AdmissionQueue},
    background::index_repair::IndexRepair,
    background::scrub::Scrubber,
    background::warm_up::WarmUp,
    checkpoint::{self, Checkpointer},
    cleaner::{self, Cleaner},
    error::{Failure, StoreError},
    locks::{LockTable, contention::ContentionPolicy},
    mirroring::ReadBarrier,
    options::EngineOptions,
    recovery::{RecoveryProgress, recover_node, standby::Promotion},
    request_error::RequestError,
    space::DiskSpace,
    state::{State, retention::RetentionClock, stream_presence::StreamPresence},
    status::{BranchSummary, Counters, EngineStatus, RecoveryReport},
    store_view::StoreView,
    xa::commit_hold::CommitHolds,
};

/// A response, which must not be sent before the log is durable up to `durable_at`, and
/// `epoch_round` is confirmed.
#[derive(Debug)]
pub struct Reply {
    pub response: Response,
    pub durable_at: u64,
    /// For [`Engine::wait_for_epoch_confirmation`]. Zero if the reply needs no confirmation.
    pub epoch_round: u64,
}

impl Reply {
    pub fn new(response: Response, durable_at: u64) -> Self {
        Self { response, durable_at, epoch_round: 0 }
    }
}

pub(crate) struct Node {
    pub environment: Environment,
    pub options: EngineOptions,
    pub index_directory: PathBuf,
    pub log: Log,
    pub state: State,
    pub locks: LockTable,
    pub contention: ContentionPolicy,
    pub admission: Admission,
    pub admission_queue: AdmissionQueue,
    pub space: DiskSpace,
    pub checkpointer: Checkpointer,
    pub cleaner: Cleaner,
    pub commit_holds: CommitHolds,
    pub warm_up: WarmUp,
    pub index_repair: IndexRepair,
    pub scrubber: Scrubber,
    pub retention_clock: RetentionClock,
    pub counters: Counters,
    pub recovery_report: RecoveryReport,
    pub stale_reason: OnceLock<String>,
    pub last_forget_sequence: AtomicU64,
    pub read_count: AtomicU64,
    pub lifetime: Lifetime,
}

pub(crate) struct Lifetime {
    is_stopped: AtomicBool,
    failure: watch::Sender<Option<Failure>>,
    /// Each task that may write files holds a receiver, so `closed` reports that all have ended.
    running_tasks: watch::Sender<()>,
}

impl Default for Lifetime {
    fn default() -> Self {
        Self {
            is_stopped: AtomicBool::new(false),
            failure: watch::Sender::new(None),
            running_tasks: watch::Sender::new(()),
        }
    }
}

impl Node {
    pub fn is_stopped(&self) -> bool {
        self.lifetime.is_stopped.load(Ordering::Acquire)
    }

    /// Stops the workers and refuses every later request. The first failure is kept.
    pub fn stop_with(&self, failure: Failure) {
        self.lifetime
            .failure
            .send_if_modified(|current| current.is_none().then(|| *current = Some(failure)).is_some());
        self.lifetime.is_stopped.store(true, Ordering::Release);
        self.state.index.stop();
    }

    pub async fn wait_until_stopped(&self) -> Failure {
        let mut receiver = self.lifetime.failure.subscribe();
        let failure = receiver.wait_for(Option::is_some).await.expect("the node owns the sender");
        failure.clone().expect("the value was just checked")
    }

    pub fn refuse_stopped(&self) -> RequestError {
        let failure = self.lifetime.failure.borrow().clone().unwrap_or(Failure::Closed);
        RequestError::new(ErrorCode::Unavailable, format!("the node has stopped: {failure}"))
    }

    /// Work that found no space even in the reserve, or a damaged table, is tried again later. Any other
    /// failed write or sync stops the node.
    pub fn report_background_error(&self, error: StoreError) {
        if error.is_storage_full() {
            tracing::debug!(%error, "background work waits for free space");
        } else if let StoreError::TableDamaged(_) = error {
            self.index_repair.trigger.wake_workers();
        } else {
            self.stop_with(error.into());
        }
    }

    /// Runs `task` on its own thread until the node stops. It is dropped at its next await.
    pub fn spawn_worker(
        self: &Arc<Self>,
        name: &'static str,
        task: for<'a> fn(&'a Arc<Self>) -> BoxFuture<'a, ()>,
    ) {
        let (node, guard) = (self.clone(), self.lifetime.running_tasks.subscribe());
        let worker = async move {
            tokio::select! {
                biased;
                _ = node.wait_until_stopped() => {}
                () = task(&node) => {}
            }
            drop((node, guard));
        };
        self.environment.scheduler.spawn_worker(name, Box::pin(worker));
    }

    /// Runs a job that writes files off the calling thread. Returns `None` once the node has stopped.
    pub async fn run_disk_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let guard = self.lifetime.running_tasks.subscribe();
        if self.is_stopped() {
            return None;
        }
        self.environment.run_blocking(move || (job(), drop(guard)).0).await
    }

    /// Outcomes from before this time, in Unix seconds, count as unknown.
    pub fn get_outcome_expiry(&self) -> u32 {
        self.retention_clock.get_expiry_timestamp()
    }

    pub fn get_store_view(&self) -> StoreView<'_> {
        let Self { environment, options, log, state, space, retention_clock, counters, .. } = self;
        let is_stopped = &self.lifetime.is_stopped;
        StoreView { environment, options, log, state, space, retention_clock, counters, is_stopped }
    }

    fn start_storage_workers(self: &Arc<Self>) {
        self.spawn_worker("checkpoint", |node| {
            let report_error = |error| node.report_background_error(error);
            Box::pin(node.checkpointer.run_checkpoints(
                node.get_store_view(),
                &node.cleaner.trigger,
                report_error,
            ))
        });
        for _ in 0..checkpoint::COMPACTION_THREAD_COUNT {
            self.spawn_worker("compaction", |node| {
                let report_error = |error| node.report_background_error(error);
                Box::pin(node.checkpointer.run_compaction(node.get_store_view(), report_error))
            });
        }
        for _ in 0..cleaner::THREAD_COUNT {
            self.spawn_worker("cleaner", |node| {
                let report_error = |error| node.report_background_error(error);
                Box::pin(node.cleaner.run_cleaning(node.get_store_view(), &node.checkpointer, report_error))
            });
        }
        self.spawn_worker("index-repair", |node| {
            let report_error = |error| node.report_background_error(error);
            let Self { index_repair, checkpointer, cleaner, .. } = &**node;
            Box::pin(index_repair.run_repairs(node.get_store_view(), checkpointer, cleaner, report_error))
        });
        self.spawn_worker("scrub", |node| {
            let report_error = |error| node.report_background_error(error);
            Box::pin(node.scrubber.scrub_store(node.get_store_view(), &node.checkpointer, report_error))
        });
    }

    pub fn reply_at_log_end(&self, response: Response) -> Reply {
        Reply::new(response, self.log.get_end_position().sequence)
    }

    async fn dispatch(
        self: &Arc<Self>,
        request: Request,
        client: &Arc<str>,
        presence: Option<&StreamPresence>,
    ) -> Result<Reply, RequestError> {
        if self.commit_holds.may_hold_request(&request) {
            Box::pin(self.commit_holds.wait_for_release()).await;
        }
        if self.is_stopped() {
            return Err(self.refuse_stopped());
        }
        self.check_not_stale()?;
        if self.log.is_out_of_space() && matches!(request, Request::Commit(_) | Request::Rollback(_)) {
            Box::pin(self.space.wait_for_spare_segment(&self.log)).await;
        }
        match request {
            Request::Execute(request) => self.execute(request, client, presence).await,
            Request::Prepare(request) => self.prepare(request).await,
            Request::Commit(request) => self.commit(request).await,
            Request::Rollback(request) => self.roll_back(request).await,
            Request::Recover(request) => self.recover(request),
            Request::Read(request) => self.read(request, client).await,
            Request::ReleaseOutcomes(request) => self.release_outcomes(request),
            Request::GetStoreInfo(request) => self.get_store_info(request).await,
            Request::GetBranch(request) => self.get_branch(request).await,
            Request::Forget(request) => self.forget(request),
        }
    }
}

/// Stops the workers when the last [`Engine`] is dropped.
struct Handle(Arc<Node>);

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.stop_with(Failure::Closed);
    }
}

/// One open store. Clones share it.
#[derive(Clone)]
pub struct Engine(Arc<Handle>);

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
        let node = Arc::new(recover_node(environment, data_directory, options, progress, promotion)?);
        let engine = Self(Arc::new(Handle(node.clone())));
        node.start_monitor()?;
        node.start_admission();
        node.start_storage_workers();
        node.start_warm_up();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = node.wait_until_stopped() => {}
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
        self.handle_with_presence(request, client, None)
    }

    /// [`Self::handle_request`]. `presence` is that of the request's stream, which `bind_to_stream` requires.
    pub async fn handle_with_presence(
        &self,
        request: Request,
        client: &Arc<str>,
        presence: Option<&StreamPresence>,
    ) -> Reply {
        let node = self.get_node();
        let read_barrier = ReadBarrier::for_request(&node.log, &request);
        let mut reply = node.dispatch(request, client, presence).await.unwrap_or_else(|refusal| {
            let response = Response::Error(*refusal.error);
            if refusal.reveals_state { node.reply_at_log_end(response) } else { Reply::new(response, 0) }
        });
        if let Some(read_barrier) = read_barrier {
            read_barrier.apply_to_reply(&node.log, &mut reply);
        }
        reply
    }

    /// [`Self::handle_request`], followed by the wait that makes its response safe to use.
    pub async fn handle_durably(&self, request: Request, client: &Arc<str>) -> Result<Response, Failure> {
        let reply = self.handle_request(request, client).await;
        self.wait_until_sendable(&reply).await.map(|()| reply.response)
    }

    pub async fn wait_until_sendable(&self, reply: &Reply) -> Result<(), Failure> {
        self.wait_until_durable(reply.durable_at).await?;
        self.wait_for_epoch_confirmation(reply.epoch_round).await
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
        self.get_node().get_status()
    }

    /// Lists up to `limit` active, in-doubt and heuristically decided branches, oldest first, each
    /// with up to `lock_limit` of its locks.
    pub fn list_branches(&self, limit: usize, lock_limit: usize) -> Vec<BranchSummary> {
        self.get_node().list_branches(limit, lock_limit)
    }

    async fn run_until_stopped(
        &self,
        work: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        tokio::select! {
            biased;
            result = work => result,
            _ = self.get_node().wait_until_stopped() => Err(LogError::Closed.into()),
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
        node.cleaner.requested_segments.lock().extend(&segments);
        let result = self.clean_log().await;
        node.cleaner.requested_segments.lock().retain(|segment| !segments.contains(segment));
        let manifest = node.log.get_manifest();
        segments.retain(|segment| manifest.segments.contains_key(segment));
        result.map(|()| segments)
    }

    /// Returns [`Failure::Closed`] after [`Self::close`].
    pub async fn wait_for_failure(&self) -> Failure {
        self.get_node().wait_until_stopped().await
    }

    /// Stops the workers and unlocks the directory. Decides nothing.
    pub async fn close(&self) {
        let node = self.get_node();
        node.stop_with(Failure::Closed);
        node.lifetime.running_tasks.closed().await;
        // Without its checkpoint, the next open rebuilds the index.
        if let Failure::IndexDamaged(_) = node.wait_until_stopped().await
            && let Err(error) =
                checkpoint::remove_checkpoint(&*node.environment.file_system, &node.index_directory)
        {
            tracing::error!(%error, "cannot invalidate the damaged index");
        }
        node.log.close().await;
    }
}
