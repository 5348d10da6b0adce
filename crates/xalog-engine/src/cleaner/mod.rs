//! The cleaner: it copies what is live in some segments, the victims, into one sealed segment.
//!
//! A `sweep` of the index marks the live values of the next victims. A pass copies them (`copy`, into
//! `output`), waits until all that it observed is durable, lists the output, points the index and the
//! in-doubt branches at it (`swap`), and retires the victims. The next checkpoint removes them. A crash at any
//! step leaves the victims listed, and at most a redundant output. `docs/cleaner.md` argues why each drop is safe.

mod copy;
mod full_volume;
mod mark_file;
mod output;
mod plan;
mod planner;
mod policy;
mod swap;
mod sweep;
mod tuning;
mod unreadable_victims;
mod usage;

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xalog_log::SegmentId;
use xalog_platform::thread_priority::ThreadPriority;

use self::{
    copy::{Copier, CopyError},
    full_volume::VolumeState,
    mark_file::{get_mark_path, remove_mark_file},
    plan::PassPlan,
    planner::Work,
    policy::{CleaningMode, compute_space_pressure},
    swap::Swapper,
    sweep::SweepPlan,
    tuning::REPLANNING_FREE_SHARE,
    unreadable_victims::UnreadableVictims,
};
pub use self::{mark_file::MARK_FILE_NAME, tuning::THREAD_COUNT, usage::measure_space};
use crate::{
    background::trigger::{Trigger, answer_requests},
    checkpoint::{Checkpointer, STORAGE_FULL_RETRY_INTERVAL},
    error::StoreError,
    space::compute_cleaning_margin,
    state::segments::{Availability, SegmentUsage},
    store_view::StoreView,
};

/// As of the latest plan.
#[derive(Clone, Copy)]
struct Backlog {
    max_log_bytes: u64,
    dead_bytes: u64,
    free_bytes: u64,
    /// A pass or a sweep is running or due.
    has_work: bool,
}

#[derive(Default)]
pub struct Cleaner {
    pub trigger: Trigger,
    /// [`CleaningMode::Full`] takes each of these once, however little of it is dead.
    pub requested_segments: Mutex<BTreeSet<SegmentId>>,
    /// Those of formats 1 and 2 that the scrub has found. An idle cleaner takes each once, to bind its checksums.
    unbound_segments: Mutex<BTreeSet<SegmentId>>,
    backlog: Mutex<Option<Backlog>>,
    last_sweep_times: Mutex<Option<Range<Instant>>>,
    /// False from the start, because an earlier process may have left the file.
    is_mark_file_removed: AtomicBool,
    /// Since when deletes are refused for lack of space, and no pass, merge or checkpoint can free any.
    stall_start_time: Mutex<Option<Instant>>,
    unreadable_victims: UnreadableVictims,
    /// Held during a sweep too, which has reserved the best victims.
    planning_lock: tokio::sync::Mutex<()>,
    /// A large record is in memory twice while it is copied, so only one pass at a time copies one.
    large_batch_lock: tokio::sync::Mutex<()>,
    /// Each running pass or sweep shares it.
    pause_lock: tokio::sync::RwLock<()>,
}

impl Cleaner {
    /// Waits for the running passes and sweeps. No other starts while the guard exists.
    pub async fn pause_for_repair(&self) -> tokio::sync::RwLockWriteGuard<'_, ()> {
        self.pause_lock.write().await
    }

    /// The scrub calls this, and so limits the rate of the rewrites to its own.
    pub fn report_unbound_segment(&self, segment: SegmentId) {
        self.unbound_segments.lock().insert(segment);
        self.trigger.wake_workers();
    }

    /// 0 where new branches begin to be slowed, and 1 where they stop. It is 0 unless a pass or a checkpoint
    /// is going to remove files, so throttling always ends.
    pub fn compute_pressure(&self, store: StoreView<'_>) -> f64 {
        let Some(Backlog { max_log_bytes, dead_bytes, has_work, .. }) = *self.backlog.lock() else {
            return 0.0;
        };
        let will_remove_files = has_work || !store.state.segments.lock().retired.is_empty();
        if !(store.options.is_cleaner_enabled && will_remove_files) || self.pause_lock.try_read().is_err() {
            return 0.0;
        }
        let log_bytes = store.log.get_manifest().sum_segment_lengths() + store.log.get_recyclable_bytes();
        let free_bytes = store.space.get_free_bytes_for_values();
        let margin_bytes = compute_cleaning_margin(store.log);
        compute_space_pressure(log_bytes as f64 - max_log_bytes as f64, dead_bytes, free_bytes, margin_bytes)
    }

    /// The allowed dead data falls with the free space, and a volume can fill between two checkpoints.
    pub fn is_plan_outdated(&self, free_bytes: u64) -> bool {
        let backlog = *self.backlog.lock();
        backlog.is_some_and(|backlog| (free_bytes as f64) < REPLANNING_FREE_SHARE * backlog.free_bytes as f64)
    }

    /// Each of [`THREAD_COUNT`] workers runs this.
    pub async fn run_cleaning(
        &self,
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
        report_error: impl Fn(StoreError),
    ) {
        store.environment.scheduler.set_worker_priority(ThreadPriority::Background);
        while store.check_running().is_ok() {
            self.unreadable_victims.release_due_victims(store);
            let requests = self.trigger.take_requests();
            let result = if !requests.is_empty() {
                let result = self.clean_fully(store, checkpointer).await;
                answer_requests(requests, &result);
                result.map(|()| true)
            } else if store.options.is_cleaner_enabled {
                let mode =
                    if store.space.is_space_urgent() { CleaningMode::Full } else { CleaningMode::Normal };
                self.run_step(store, checkpointer, mode).await
            } else {
                Ok(false)
            };
            match result {
                Ok(true) => {}
                Ok(false) => self.trigger.wait_for_wake_or_timeout().await,
                Err(error) => {
                    report_error(error);
                    sleep(STORAGE_FULL_RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Under load new garbage never stops coming, so the number of steps is bounded. A segment
    /// takes up to three: for its values, to advance its horizon, and for its tombstones.
    async fn clean_fully(&self, store: StoreView<'_>, checkpointer: &Checkpointer) -> Result<(), StoreError> {
        let mut remaining_step_count = 3 * store.log.get_manifest().segments.len();
        while remaining_step_count > 0 && store.check_running().is_ok() {
            let has_other_work = store.state.segments.lock().has_busy_segments();
            if self.run_step(store, checkpointer, CleaningMode::Full).await? {
                remaining_step_count -= 1;
            } else if has_other_work || store.state.segments.lock().has_busy_segments() {
                sleep(Duration::from_millis(10)).await;
            } else {
                break;
            }
        }
        Ok(())
    }

    /// Runs at most one sweep, and then at most one pass. Returns whether there was anything to do.
    async fn run_step(
        &self,
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
        mode: CleaningMode,
    ) -> Result<bool, StoreError> {
        let mut has_swept = false;
        loop {
            store.environment.yield_at("cleaner.before_plan").await;
            let planning_guard = self.planning_lock.lock().await;
            let allocation_guard = store.acquire_cleaning_permit().await;
            let _pause_guard = (self.pause_lock.try_read())
                .map_err(|_| StoreError::TableDamaged("cleaning is paused until the repair ends".into()))?;
            let volume = allocation_guard.as_ref().map(|_| VolumeState::inspect_volume(store, checkpointer));
            let result = match self.plan_work(store, checkpointer, mode, volume.transpose()?, !has_swept) {
                None => {
                    self.remove_unused_marks(store, checkpointer);
                    Ok(has_swept)
                }
                Some(Work::Pass(plan)) => {
                    let _planning_guard = (!store.permits_concurrent_passes()).then_some(planning_guard);
                    self.run_pass(store, checkpointer, &plan).await.map(|()| true)
                }
                Some(Work::Sweep(plan)) => match self.run_sweep(store, checkpointer, &plan).await {
                    Ok(()) => {
                        has_swept = true;
                        continue;
                    }
                    Err(error) => Err(error),
                },
            };
            return match result {
                Err(StoreError::Log(error)) if error.is_failed_read() => {
                    tracing::warn!(%error, "the cleaner will try again");
                    Ok(false)
                }
                result => result,
            };
        }
    }

    /// The caller holds `planning_lock`, so no sweep runs.
    fn remove_unused_marks(&self, store: StoreView<'_>, checkpointer: &Checkpointer) {
        let is_in_use = || {
            let table = store.state.segments.lock();
            table.liveness.has_spilled_marks() || table.has_busy_segments()
        };
        if !self.is_mark_file_removed.load(Ordering::Relaxed) && !is_in_use() {
            self.is_mark_file_removed.store(true, Ordering::Relaxed);
            remove_mark_file(store, &get_mark_path(&checkpointer.index_directory));
        }
    }

    async fn run_sweep(
        &self,
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
        plan: &SweepPlan,
    ) -> Result<(), StoreError> {
        let start_time = Instant::now();
        self.is_mark_file_removed.store(false, Ordering::Relaxed);
        let result = plan.run_sweep(store, checkpointer).await;
        *self.last_sweep_times.lock() = Some(start_time..Instant::now());
        let mut table = store.state.segments.lock();
        plan.list_reserved_segments().for_each(|segment| table.release_segment(segment));
        result.inspect(|()| store.counters.add_index_sweep(start_time.elapsed()))
    }

    async fn run_pass(
        &self,
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
        plan: &PassPlan,
    ) -> Result<(), StoreError> {
        let result = match self.clean_victims(store, checkpointer, plan).await {
            Err(CopyError::DamagedVictim(_, error)) if error.is_resource_exhausted() => Err(error.into()),
            Err(CopyError::DamagedVictim(_, error)) if store.repair_from_follower(&error).await => Ok(()),
            result => result,
        };
        checkpointer.is_removal_urgent.store(self.compute_pressure(store) > 0.0, Ordering::Relaxed);
        let mut table = store.state.segments.lock();
        plan.victims.iter().for_each(|victim| table.release_segment(*victim));
        match result {
            Ok(()) => Ok(()),
            Err(CopyError::DamagedVictim(victim, error)) => {
                tracing::error!(%error, "the cleaner leaves a damaged segment as it is");
                table.set_availability(victim, Availability::Damaged);
                if error.is_failed_read() {
                    self.unreadable_victims.record_failure(victim);
                }
                Ok(())
            }
            Err(CopyError::Store(error)) => Err(error),
        }
    }

    async fn clean_victims(
        &self,
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
        plan: &PassPlan,
    ) -> Result<(), CopyError> {
        let mark_path = get_mark_path(&checkpointer.index_directory);
        let mut copier = Copier::new(store, plan, &self.large_batch_lock, &mark_path);
        for victim in &plan.victims {
            copier.copy_victim(*victim).await?;
            // The estimate was low. The remaining victims are left for another pass.
            if copier.output.get_length() >= plan.output_size {
                break;
            }
        }
        let (victims, output) = copier.finish()?;
        store.environment.yield_at("cleaner.after_copy").await;
        // Records were dropped because of newer ones, which a crash must not take back.
        store.log.wait_until_durable(store.log.get_end_position().sequence).await?;
        let Some(output) = output.publish()? else {
            retire_victims(store, &victims, None);
            return Ok(());
        };
        store.counters.add_cleaner_output(output.length);
        {
            let mut table = store.state.segments.lock();
            table.segments.insert(output.segment, SegmentUsage::from_summary(output.summary.clone()));
            table.add_live_bytes(output.segment, output.summary.copied_bytes as i64);
            table.set_availability(output.segment, Availability::Busy);
        }
        store.environment.yield_at("cleaner.after_publish").await;
        let swapper = Swapper::new(store, &checkpointer.trigger, &victims, plan.start.generation);
        let result = swapper.swap_locations(&output.relocations).await;
        let superseded_bytes = result.inspect_err(|_| {
            let mut table = store.state.segments.lock();
            victims.iter().for_each(|victim| table.record_moved_values(*victim));
            table.release_segment(output.segment);
        })?;
        store.environment.yield_at("cleaner.after_swap").await;
        retire_victims(store, &victims, Some((output.segment, superseded_bytes)));
        Ok(())
    }
}

/// `output` comes with the bytes of its rows that died before their swap.
fn retire_victims(store: StoreView<'_>, victims: &[SegmentId], output: Option<(SegmentId, i64)>) {
    let (mut table, shards) = store.state.lock_segments_and_shards();
    // Earlier changes to the victims must not be forwarded to the output, which already reflects them.
    table.collect_changes(shards);
    if let Some((segment, superseded_bytes)) = output {
        table.add_live_bytes(segment, -superseded_bytes);
        table.release_segment(segment);
    }
    victims.iter().for_each(|victim| table.retire_segment(*victim, output.map(|(segment, _)| segment)));
    store.counters.add_cleaned_segments(victims.len());
}
