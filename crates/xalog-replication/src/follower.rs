//! A member's directory while it does not lead: a replica that obeys its promised epoch only.

use std::{
    convert::Infallible,
    path::Path,
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use parking_lot::RwLock;
use tokio::{sync::SetOnce, time::sleep};
use xalog_engine::{FollowerReserve, Promotion, ScrubPosition, ScrubbedFile, StoreError, scrub_files};
use xalog_log::{IoAction, Location, LogError, LogTip, Manifest};
use xalog_platform::Environment;

use crate::{
    control::{DamageReport, LogReport, RecordId, StoredState},
    error::{ReplicationError, Result, fail},
    exhaustion::retry_while_exhausted,
    history::{HistoryExchange, check_discarded_tail, save_discarded_tail},
    protocol::{Call, ReplicaStatus, Reply, Request, Response, run_blocking},
    replica::Replica,
    space_guard::SpaceGuard,
    state::{ReplicaState, Role},
    tuning::{MAX_REPAIR_RETRY_DELAY, MIN_REPAIR_RETRY_DELAY, SCRUB_RETRY_DELAY},
};

impl LogReport {
    pub(crate) fn new(tip: Option<LogTip>, manifest: Option<&Manifest>) -> Self {
        Self {
            tip: tip.map(Into::into),
            epoch_floor: manifest
                .map_or(0, Manifest::get_incarnation_floor)
                .max(tip.map_or(0, |tip| tip.incarnation)),
            lost_record: None,
            discarded_tip: None,
            damage: DamageReport::default(),
            active_format: manifest.map_or(0, Manifest::get_active_format),
            timeline_id: manifest.map(|manifest| manifest.timelines.get_current_id()),
        }
    }
}

#[derive(Default)]
struct Promise {
    /// 0 is no epoch.
    epoch: u64,
    /// The leader cannot go on without this copy.
    is_required: bool,
}

impl Promise {
    fn new(StoredState { id, promised_epoch, membership, .. }: &StoredState) -> Self {
        Self { epoch: *promised_epoch, is_required: !membership.can_spare(*id) }
    }
}

pub struct Follower {
    pub replica: Arc<Replica>,
    /// Read-locked during every request, so none of an old epoch takes effect after a promise.
    promise: RwLock<Promise>,
    failure: SetOnce<ReplicationError>,
    space_guard: SpaceGuard,
    process_id: u64,
    /// See [`LogReport::lost_record`].
    lost_record: Option<RecordId>,
    reserve: FollowerReserve,
    history_exchange: HistoryExchange,
}

impl Follower {
    /// Locks the directory, which may be missing or empty. Blocks.
    pub fn open(
        environment: &Environment,
        data_directory: &Path,
        process_id: u64,
        damage: Option<LogError>,
    ) -> Result<Arc<Self>> {
        let reserve = FollowerReserve::new(environment, data_directory);
        let replica = Replica::create(&reserve.environment, data_directory)?;
        replica.files.enable_saved_headers();
        damage.into_iter().for_each(|error| replica.report_damage(error));
        let mut lost_record = None;
        if let Some(error) = replica.get_damage() {
            let header = replica.create_scanner().find_last_settled_header()?;
            lost_record = header
                .map(|header| RecordId { epoch: header.incarnation, sequence: header.first_sequence - 1 });
            tracing::error!(%error, "the copy is damaged, and does not count until the leader has repaired it");
        }
        let (space_guard, failure) = (SpaceGuard::new(&replica), SetOnce::new());
        let follower = Arc::new(Self {
            replica,
            promise: RwLock::default(),
            failure,
            space_guard,
            process_id,
            lost_record,
            reserve,
            history_exchange: HistoryExchange::default(),
        });
        follower.refill_reserve(None).map(|()| follower)
    }

    /// `state` was read after [`Self::open`]. Blocks.
    pub fn load_state(&self, state: &ReplicaState, has_state_files: bool) -> Result<()> {
        if has_state_files {
            state.repair_files(&self.replica.files.environment, &self.replica.files.data_directory)?;
        }
        self.set_promise(&mut self.promise.write(), Promise::new(&state.stored));
        Ok(())
    }

    fn set_promise(&self, promise: &mut Promise, new_promise: Promise) {
        self.set_confirmable_epoch(new_promise.epoch);
        *promise = new_promise;
    }

    fn set_confirmable_epoch(&self, epoch: u64) {
        self.replica.confirmable_log.modify(|log| log.promised_epoch = epoch);
    }

    /// Returns the log as it is after the promise. Blocks.
    pub fn store_state(&self, stored: StoredState) -> Result<LogReport> {
        let (mut promise, files) = (self.promise.write(), &self.replica.files);
        self.check_failure()?;
        if stored.promised_epoch != promise.epoch {
            self.set_confirmable_epoch(0);
        }
        let state = ReplicaState { role: Role::Member, stored };
        let result = state.write(&files.environment, &files.data_directory);
        result.map_err(ReplicationError::from).inspect_err(|error| self.record_failure(error))?;
        self.set_promise(&mut promise, Promise::new(&state.stored));
        // Any adoption has ended.
        self.replica.staging.is_adopting.store(false, Ordering::Relaxed);
        Ok(self.describe_log())
    }

    /// Blocks while an append or an installation runs.
    pub fn describe_log(&self) -> LogReport {
        let (tip, discarded_tip) = self.replica.get_tip_or_discarded_tip();
        let mut log = LogReport::new(tip, self.replica.get_manifest().as_deref());
        log.discarded_tip = discarded_tip.map(Into::into);
        let requests = self.replica.repair_requests.lock();
        let damage = DamageReport {
            segment_count: requests.get_segment_count(),
            repair_request_count: requests.get_request_count(),
        };
        LogReport { lost_record: self.lost_record.filter(|_| log.tip.is_none()), damage, ..log }
    }

    /// See [`Replica::restore_batch`]. Blocks.
    pub fn restore_batch(&self, location: Location, bytes: &[u8]) -> Result<bool> {
        let _promise = self.promise.read();
        self.check_failure()?;
        self.replica.restore_batch(location, bytes).inspect_err(|error| self.record_failure(error))
    }

    fn refill_reserve(&self, length: Option<u64>) -> Result<()> {
        if self.replica.is_empty() { Ok(()) } else { Ok(self.reserve.refill(length)?) }
    }

    /// Unlocks the directory for the engine, also if it fails. Blocks.
    pub fn close_for_leadership(&self) -> Result<Option<Promotion>> {
        self.set_promise(&mut self.promise.write(), Promise::default());
        // Damage since the vote must not pass for a torn tail.
        let result = self
            .replica
            .get_damage()
            .map_or_else(|| self.replica.delete_staged_files(), |error| Err(error.into()));
        let has_batch = self.replica.get_tip().is_some();
        let promotion = self.replica.close_for_promotion();
        result.map(|()| promotion.filter(|_| has_batch))
    }

    fn check_failure(&self) -> Result<()> {
        let Some(failure) = self.failure.get() else { return Ok(()) };
        fail!(Unreachable, "the follower has failed: {failure}")
    }

    /// Looks for damage in the background. Returns after a failed write or sync, which is never
    /// retried: the process must exit.
    pub async fn run_until_failure(&self) -> ReplicationError {
        let environment = &self.replica.files.environment;
        let list_segments = || async {
            loop {
                let replica = self.replica.clone();
                let job =
                    move || replica.require_log().map(|(directory, tip)| directory.list_used_segments(tip));
                match run_blocking(environment, job).await {
                    Ok(segments) => {
                        return segments
                            .into_iter()
                            .map(|(segment, length)| (ScrubbedFile::Segment(segment), length))
                            .collect();
                    }
                    Err(_) => sleep(SCRUB_RETRY_DELAY).await,
                }
            }
        };
        let check_segment = |file, _| async move {
            let ScrubbedFile::Segment(segment) = file else { return };
            let start_check = || {
                let replica = self.replica.clone();
                run_blocking(environment, move || replica.check_segment(segment))
            };
            loop {
                match retry_while_exhausted(start_check).await {
                    Ok(true) => return,
                    Ok(false) => {}
                    Err(error) => tracing::error!(%segment, %error, "cannot check a segment"),
                }
                sleep(SCRUB_RETRY_DELAY).await;
            }
        };
        let position = ScrubPosition::new(environment, &self.replica.files.data_directory);
        tokio::select! {
            biased;
            failure = self.failure.wait() => failure.clone(),
            () = scrub_files(position, list_segments, check_segment) => unreachable!("scrubbing never ends"),
            never = self.repeat_repair_requests() => match never {},
        }
    }

    /// A transfer may have failed, or the member with the intact batch may have been down.
    async fn repeat_repair_requests(&self) -> Infallible {
        let mut delay = MIN_REPAIR_RETRY_DELAY;
        loop {
            sleep(delay).await;
            let has_damage = self.replica.repair_requests.lock().repeat_requests();
            delay = if has_damage { MAX_REPAIR_RETRY_DELAY.min(2 * delay) } else { MIN_REPAIR_RETRY_DELAY };
        }
    }

    /// Must be called before the lock on the promise is released, so that no request follows a failure.
    fn record_failure(&self, error: &ReplicationError) {
        if let ReplicationError::Store(StoreError::Log(cause @ LogError::Io { action, .. })) = error
            && !cause.is_storage_full()
            && !matches!(action, IoAction::Open | IoAction::Read)
            && !(matches!(action, IoAction::List) && cause.is_resource_exhausted())
        {
            self.set_confirmable_epoch(0);
            let _ = self.failure.set(error.clone());
        }
    }

    pub async fn answer_call(self: Arc<Self>, call: Call) -> Reply {
        // An append blocks the thread of its connection, which has nothing else to do until
        // the reply is sent. That saves two thread wake-ups in every commit.
        if matches!(call.request, Request::Append { .. }) {
            return self.execute_call(call);
        }
        run_blocking(&self.replica.files.environment.clone(), move || self.execute_call(call)).await
    }

    /// Blocks.
    pub fn execute_call(&self, Call { epoch, request, data }: Call) -> Reply {
        if matches!(request, Request::WaitForWrites) {
            drop(self.promise.write());
        }
        self.replica.prepare_standby(&request);
        let promise = self.promise.read();
        self.check_failure()?;
        match &request {
            _ if epoch == 0 => {
                fail!(Refused, "this member does not lead its group; back up its leader instead")
            }
            _ if epoch != promise.epoch => {
                fail!(Superseded, "it has promised epoch {}, not epoch {epoch}", promise.epoch)
            }
            Request::WaitForWrites => return Ok((Response::Done, Bytes::new())),
            Request::GetStatus => {
                let (tip, reached_tip) = (self.replica.get_tip(), self.replica.get_reached_tip());
                return Ok((
                    Response::Status(ReplicaStatus { process_id: self.process_id, tip, reached_tip }),
                    Bytes::new(),
                ));
            }
            // A transport reconnects by itself.
            Request::Install { process_id: Some(id), .. } if *id != self.process_id => {
                return Err(ReplicationError::HandshakeNeeded);
            }
            Request::DiscardCopy { file_set: None, .. } => {
                self.history_exchange.check_discard(&self.replica, epoch)?
            }
            Request::Install { file_set, .. } | Request::DiscardCopy { file_set: Some(file_set), .. } => {
                check_discarded_tail(&self.replica, file_set)?;
                save_discarded_tail(&self.replica, file_set)
                    .inspect_err(|error| self.record_failure(error))?;
                self.history_exchange.record_comparison(epoch);
            }
            Request::ListMissingFiles { .. } if self.history_exchange.awaits_history(epoch) => {
                return Ok((Response::MissingFiles(Vec::new()), Bytes::new()));
            }
            Request::ReserveSpace { reserve, .. } => {
                self.refill_reserve(Some(reserve.length)).inspect_err(|error| self.record_failure(error))?
            }
            _ => {}
        }
        self.space_guard
            .execute(&self.replica, request, data, promise.is_required)
            .inspect_err(|error| self.record_failure(error))
    }
}
