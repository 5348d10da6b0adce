//! The components of an open store, which requests and workers share.

use std::sync::{Arc, atomic::AtomicU64};

use futures::future::BoxFuture;
use xalog_log::Log;
use xalog_platform::Environment;
use xalog_proto::Response;

use crate::{
    admission::{AdmissionQueue, FlowControl},
    background::{index_repair::IndexRepair, scrub::Scrubber, warm_up::WarmUp},
    checkpoint::Checkpointer,
    cleaner::Cleaner,
    error::{Failure, StoreError},
    lifetime::Lifetime,
    locks::{LockTable, contention::ContentionPolicy},
    options::EngineOptions,
    recovery::RecoveredStore,
    reply::Reply,
    snapshots::SnapshotTable,
    space::{DiskSpace, SpaceNeeds},
    state::{State, retention::RetentionClock, values::ValueReader},
    status::counters::{Counters, RecoveryReport},
    store_view::StoreView,
    xa::{
        commit_hold::CommitHolds, epoch_gaps::SessionEpochs, expiry_threshold::ExpiryProgress,
        known_timelines::KnownTimelines, range_shares::RangeShares, resolver_groups::ResolverGroups,
        stale_mark::StaleMark, update::RecordWriter, xid_claims::XidClaims,
    },
};

pub(crate) struct Node {
    pub environment: Environment,
    pub options: EngineOptions,
    pub log: Log,
    pub state: State,
    pub locks: LockTable,
    pub contention: ContentionPolicy,
    pub flow_control: FlowControl,
    pub admission_queue: AdmissionQueue,
    pub space: DiskSpace,
    pub checkpointer: Checkpointer,
    pub cleaner: Cleaner,
    pub commit_holds: CommitHolds,
    pub snapshots: SnapshotTable,
    pub known_timelines: KnownTimelines,
    pub xid_claims: XidClaims,
    pub session_epochs: SessionEpochs,
    pub warm_up: WarmUp,
    pub staging_lock: Arc<tokio::sync::Mutex<()>>,
    pub index_repair: IndexRepair,
    pub scrubber: Scrubber,
    pub retention_clock: RetentionClock,
    pub expiry_progress: ExpiryProgress,
    pub range_shares: RangeShares,
    pub resolver_groups: ResolverGroups,
    pub counters: Counters,
    pub recovery_report: RecoveryReport,
    pub stale_mark: StaleMark,
    pub last_forget_sequence: AtomicU64,
    pub read_count: AtomicU64,
    pub lifetime: Lifetime,
}

impl Node {
    pub fn new(store: RecoveredStore) -> Self {
        Self {
            admission_queue: AdmissionQueue::new(store.options.limits.get_admission_queue_bytes()),
            environment: store.environment,
            options: store.options,
            log: store.log,
            state: store.state,
            locks: store.locks,
            flow_control: store.flow_control,
            space: store.space,
            checkpointer: store.checkpointer,
            known_timelines: store.known_timelines,
            xid_claims: store.xid_claims,
            retention_clock: store.retention_clock,
            recovery_report: store.recovery_report,
            stale_mark: store.stale_mark,
            contention: Default::default(),
            cleaner: Default::default(),
            commit_holds: Default::default(),
            snapshots: Default::default(),
            session_epochs: Default::default(),
            warm_up: Default::default(),
            staging_lock: Default::default(),
            index_repair: Default::default(),
            scrubber: Default::default(),
            counters: Default::default(),
            last_forget_sequence: AtomicU64::new(0),
            expiry_progress: Default::default(),
            range_shares: Default::default(),
            resolver_groups: Default::default(),
            read_count: AtomicU64::new(0),
            lifetime: Default::default(),
        }
    }

    /// Stops the workers and refuses every later request. The first failure is kept.
    pub fn stop_with(&self, failure: Failure) {
        self.lifetime.record_failure(failure);
        self.state.index.stop();
    }

    /// Work that found no space even in the reserve, or a damaged table, is tried again later. Any other
    /// failed write or sync stops the node.
    pub fn report_background_error(&self, error: StoreError) {
        if error.is_storage_full() {
            self.space.record_failed_work();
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
                _ = node.lifetime.wait_until_stopped() => {}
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
        if self.lifetime.is_stopped() {
            return None;
        }
        self.environment.run_blocking(move || (job(), drop(guard)).0).await
    }

    /// Sets the manifest property `name`. On a full volume it keeps its value.
    pub async fn save_property(self: &Arc<Self>, name: &'static str, value: String) {
        let node = self.clone();
        let job = move || node.log.set_property(name, Some(&value));
        if let Some(Err(error)) = self.run_disk_job(job).await {
            self.report_background_error(error.into());
        }
    }

    pub fn get_store_view(&self) -> StoreView<'_> {
        let Self {
            environment,
            options,
            log,
            state,
            flow_control,
            space,
            retention_clock,
            counters,
            lifetime,
            ..
        } = self;
        StoreView {
            environment,
            options,
            log,
            state,
            flow_control,
            space,
            retention_clock,
            counters,
            lifetime,
        }
    }

    pub fn get_writer(&self) -> RecordWriter<'_> {
        let Self { log, state, locks, contention, flow_control, space, xid_claims, .. } = self;
        RecordWriter { log, state, locks, contention, flow_control, space, xid_claims }
    }

    pub fn get_value_reader(&self) -> ValueReader<'_> {
        ValueReader { log: &self.log, index: &self.state.index, is_for_snapshot: false }
    }

    pub fn compute_space_needs(&self) -> SpaceNeeds {
        self.checkpointer.compute_space_needs(self.get_store_view())
    }

    pub fn reply_at_log_end(&self, response: Response) -> Reply {
        Reply::new(response, self.log.get_end_position().sequence)
    }
}
