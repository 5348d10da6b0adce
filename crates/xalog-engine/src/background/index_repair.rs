//! Repairs damaged index tables while the node serves: from a follower, or else from the log.
//! `journal/index-repair.md` argues why each step is safe.

use std::{
    io,
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit, watch},
    time::{Instant, sleep, timeout},
};
use xalog_index::{Index, IndexOptions, RepairPlan, TableSummary, is_table_file_name};
use xalog_log::{IoAction, IoContext, LogError, LogPosition, SegmentId, SegmentScanner};
use xalog_platform::{file_system::FileSystem, parallel::run_jobs, thread_priority::ThreadPriority};
use xalog_proto::ErrorCode;

use crate::format::value_damage::has_only_value_damage;
use crate::{
    background::{index_salvage::LogDamage, trigger::Trigger},
    checkpoint::Checkpointer,
    cleaner::Cleaner,
    error::StoreError,
    recovery::log_sort::{LogSort, LogSortOptions, PAIRING_DIRECTORY_NAME},
    request_error::RequestError,
    store_view::StoreView,
    tuning::{
        DAMAGED_READ_RETRY_DELAY, MAX_REPAIR_THREAD_COUNT, MAX_REPAIR_WAITER_COUNT, MIN_REPAIR_RETRY_DELAY,
        REPAIR_WAIT_PERIOD, TABLE_COPY_TIMEOUT,
    },
};

/// In the index directory. It holds the entries of the lost keys until they are in new tables.
const SORT_DIRECTORY_NAME: &str = "repair";

pub struct IndexRepair {
    pub trigger: Trigger,
    /// True from a request for the followers' copies until all of them have been tried.
    needs_copies: watch::Sender<bool>,
    repair_count: AtomicU64,
    /// Why the last repair from the log failed, until one succeeds.
    failure: Mutex<Option<String>>,
    /// When a decision first waited for the current repair.
    wait_start_time: Mutex<Option<Instant>>,
    /// For the decisions that wait beyond [`REPAIR_WAIT_PERIOD`].
    waiter_permits: Semaphore,
}

impl Default for IndexRepair {
    fn default() -> Self {
        Self {
            trigger: Trigger::default(),
            needs_copies: watch::Sender::default(),
            repair_count: AtomicU64::new(0),
            failure: Mutex::default(),
            wait_start_time: Mutex::default(),
            waiter_permits: Semaphore::new(MAX_REPAIR_WAITER_COUNT),
        }
    }
}

impl IndexRepair {
    /// Returns when a decision that has met `error` should look up its outcome again. It keeps `permit` until it ends.
    /// Fails if the repair has failed, because the wait might never end, or if too many decisions wait.
    pub async fn wait_for_retry<'a>(
        &'a self,
        error: &StoreError,
        permit: &mut Option<SemaphorePermit<'a>>,
    ) -> Result<(), RequestError> {
        let refusal = self.refuse_read(error);
        *permit = permit.take().or_else(|| self.waiter_permits.try_acquire().ok());
        let wait_time = self.wait_start_time.lock().get_or_insert_with(Instant::now).elapsed();
        if self.failure.lock().is_some() || (permit.is_none() && wait_time >= REPAIR_WAIT_PERIOD) {
            return Err(refusal);
        }
        sleep(DAMAGED_READ_RETRY_DELAY).await;
        Ok(())
    }

    /// `UNAVAILABLE` would make clients leave a node that serves its other keys.
    pub fn refuse_read(&self, error: &StoreError) -> RequestError {
        self.trigger.wake_workers();
        let message = match &*self.failure.lock() {
            Some(failure) => format!("{error}; the last attempt failed: {failure}"),
            None => error.to_string(),
        };
        let mut refusal = RequestError::new(ErrorCode::Overloaded, message);
        refusal.error.retry_after_us = DAMAGED_READ_RETRY_DELAY.as_micros() as u32;
        refusal
    }

    pub async fn supply_copies<F: Future>(&self, index: &Index, restore_table: impl Fn(TableSummary) -> F) {
        let mut needs_copies = self.needs_copies.subscribe();
        while needs_copies.wait_for(|is_needed| *is_needed).await.is_ok() {
            for table in list_damaged_tables(index) {
                restore_table(table).await;
            }
            self.needs_copies.send_replace(false);
        }
    }

    pub fn record_repair(&self, checkpointer: &Checkpointer) {
        self.repair_count.fetch_add(1, Ordering::Relaxed);
        self.failure.lock().take();
        self.wait_start_time.lock().take();
        checkpointer.compaction_trigger.wake_workers();
    }

    pub fn has_failed(&self) -> bool {
        self.failure.lock().is_some()
    }

    pub fn get_repair_count(&self) -> u64 {
        self.repair_count.load(Ordering::Relaxed)
    }

    /// Runs until the node stops.
    pub async fn run_repairs(
        &self,
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
        cleaner: &Cleaner,
        report_error: impl Fn(StoreError),
    ) {
        store.environment.scheduler.set_worker_priority(ThreadPriority::Background);
        let (index, mut retry_delay, mut size) = (&store.state.index, None, RepairSize::WHOLE);
        loop {
            if let Err(error) =
                remove_temporary_tables(&*store.environment.file_system, &checkpointer.index_directory)
            {
                tracing::warn!(%error, "temporary files of an index repair remain");
            }
            if let Some(delay) = retry_delay.take() {
                sleep(delay).await;
            }
            while index.get_statistics().damaged_table_count == 0 {
                size = RepairSize::WHOLE;
                self.trigger.wait_for_wake_or_timeout().await;
            }
            for table in list_damaged_tables(index) {
                tracing::warn!(reason = table.damage, "repairing an index table");
            }
            if store.may_have_followers() {
                self.wait_for_follower_copies().await;
                if index.get_statistics().damaged_table_count == 0 {
                    continue;
                }
            }
            let start_time = Instant::now();
            let result = repair_from_log(store, checkpointer, cleaner, &mut size).await;
            if store.check_running().is_err() {
                return;
            }
            let Err(error) = result else {
                tracing::info!(duration = ?start_time.elapsed(), "repaired the index from the log");
                self.record_repair(checkpointer);
                continue;
            };
            tracing::error!(%error, "the repair of the index has failed");
            *self.failure.lock() = Some(error.to_string());
            // The cleaner gets at least half of the time.
            retry_delay = Some(start_time.elapsed().max(MIN_REPAIR_RETRY_DELAY));
            match &error {
                StoreError::Log(cause) if store.repair_from_follower(cause).await => retry_delay = None,
                // The repair only reads the log, and a failed read need not stop the node.
                StoreError::Log(cause @ LogError::Io { path, .. })
                    if !cause.is_resource_exhausted() && !path.starts_with(store.log.get_path()) =>
                {
                    report_error(error)
                }
                _ => {}
            }
        }
    }

    async fn wait_for_follower_copies(&self) {
        self.needs_copies.send_replace(true);
        let (mut needs_copies, mut previous_count) = (self.needs_copies.subscribe(), None);
        while previous_count.replace(self.get_repair_count()) != previous_count
            && timeout(TABLE_COPY_TIMEOUT, needs_copies.wait_for(|is_needed| !is_needed)).await.is_err()
        {
        }
    }
}

fn list_damaged_tables(index: &Index) -> Vec<TableSummary> {
    index.list_tables().into_iter().filter(|table| table.damage.is_some()).collect()
}

fn remove_temporary_tables(file_system: &dyn FileSystem, index_directory: &Path) -> Result<(), LogError> {
    for directory in [SORT_DIRECTORY_NAME, PAIRING_DIRECTORY_NAME].map(|name| index_directory.join(name)) {
        let mut names = match file_system.list_directory(&directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result.with_path(IoAction::List, &directory)?,
        };
        names.sort_unstable();
        for path in names.iter().filter(|name| is_table_file_name(name)).map(|name| directory.join(name)) {
            file_system.remove_file(&path).with_path(IoAction::Delete, &path)?;
        }
    }
    Ok(())
}

/// How much one attempt repairs, so that its sort fits on the volume. Each part of a table reads the whole log.
struct RepairSize {
    max_table_count: usize,
    /// Above 1 only for a single table. One of a recent run may span every key of the store.
    part_count: usize,
    /// The usable space at the start of the latest attempt that did not fit.
    insufficient_bytes: u64,
}

impl RepairSize {
    const WHOLE: Self = Self { max_table_count: usize::MAX, part_count: 1, insufficient_bytes: 0 };
}

/// Halves `size` if the volume has no room for it.
async fn repair_from_log(
    store: StoreView<'_>,
    checkpointer: &Checkpointer,
    cleaner: &Cleaner,
    size: &mut RepairSize,
) -> Result<(), StoreError> {
    let usable_bytes = store.space.measure_usable_bytes()?;
    if usable_bytes / 2 > size.insufficient_bytes {
        *size = RepairSize::WHOLE;
    }
    let plan = store.state.index.plan_repair()?.take_oldest_tables(size.max_table_count);
    let result = run_repair_plan(store, checkpointer, cleaner, &plan, size.part_count).await;
    if result.as_ref().is_err_and(StoreError::is_storage_full) {
        let table_count = plan.list_table_numbers().len();
        *size = RepairSize {
            max_table_count: table_count.div_ceil(2).max(1),
            part_count: if table_count > 1 { 1 } else { size.part_count.saturating_mul(2) },
            insufficient_bytes: usable_bytes,
        };
    }
    result
}

async fn run_repair_plan(
    store: StoreView<'_>,
    checkpointer: &Checkpointer,
    cleaner: &Cleaner,
    plan: &RepairPlan,
    part_count: usize,
) -> Result<(), StoreError> {
    store.environment.yield_at("repair.after_plan").await;
    // A pass could remove a segment that the repair has read, or drop a tombstone that it has not.
    let _pause_guard = cleaner.pause_for_repair().await;
    // It removes the retired segments. Every later checkpoint then knows each segment that the new
    // tables can point at, and no crash takes back a record that they reflect.
    checkpointer.trigger.request_run().await?;
    let end = checkpointer.get_published().position.expect("a checkpoint was just published");
    store.environment.yield_at("repair.after_checkpoint").await;
    if let (&[number], 2..) = (&plan.list_table_numbers()[..], part_count) {
        let Some(mut rewrite) = store.state.index.start_rewrite(number) else { return Ok(()) };
        for part in rewrite.list_parts(part_count) {
            let plan = plan.select_keys(&part);
            let source = read_lost_entries(store, &checkpointer.index_directory, &plan, end, None).await?;
            rewrite.add_part(&part, &plan, &source, end.sequence)?;
        }
        store.state.segments.lock().forget_liveness();
        return Ok(rewrite.finish()?);
    }
    // With followers the first damage ends the pass, so that its segment is repaired.
    let damage = LogDamage::default();
    let tolerated_damage = (!store.may_have_followers()).then_some(&damage);
    let source = read_lost_entries(store, &checkpointer.index_directory, plan, end, tolerated_damage).await?;
    store.environment.yield_at("repair.after_sort").await;
    // The new tables may point at another copy of a value than the lost entries did.
    store.state.segments.lock().forget_liveness();
    damage.salvage_entries(store, checkpointer, plan, &source).await?;
    Ok(store.state.index.repair_tables(plan, &source, end.sequence)?)
}

/// Returns a temporary index of the lost keys of `plan`, as of the record at `end`. With `damage`, it lacks
/// the records that are noted there.
async fn read_lost_entries(
    store: StoreView<'_>,
    index_directory: &Path,
    plan: &RepairPlan,
    end: LogPosition,
    damage: Option<&LogDamage>,
) -> Result<Index, StoreError> {
    let file_system = &store.environment.file_system;
    let output_directory = index_directory.join(SORT_DIRECTORY_NAME);
    let index_options =
        IndexOptions { cache_size: 0, extra_filter_bytes: 0, ..store.options.to_index_options() };
    let thread_count = (store.environment.scheduler.get_parallelism() / 2).clamp(1, MAX_REPAIR_THREAD_COUNT);
    let sort = LogSort::new(
        file_system,
        store.log.get_directory(),
        LogSortOptions {
            index_directory,
            output_directory: &output_directory,
            index_options: index_options.clone(),
            memory_limit: store.options.rebuild_memory_bytes,
            thread_count,
            repair_plan: Some(plan),
            damaged_segments: Default::default(),
        },
    )?;
    assert!(
        store.state.segments.lock().retired.is_empty(),
        "a repaired table could point at a retired segment"
    );
    store.environment.yield_at("repair.before_scan").await;
    let is_needed =
        |segment: &SegmentId| plan.has_lost_keys() && (!segment.is_head() || *segment <= end.batch.segment);
    let check_cancelled = || Ok(store.check_running()?);
    let (scanner, mut collectors) =
        (SegmentScanner::new_background(store.log, has_only_value_damage), sort.create_collectors());
    run_jobs(
        &mut collectors,
        store.log.list_segments().into_iter().filter(is_needed),
        |collector, segment| {
            check_cancelled()?;
            if let Some(damage) = damage {
                return damage.scan_segment(store, &scanner, segment, end, collector);
            }
            scanner.scan_segment(segment, Some(end), |record| collector.add_record(&record)).map(drop)
        },
    )?;
    sort.pair_records(collectors, store.log, check_cancelled)?;
    let state = sort.entries.finish(&mut vec![(); thread_count], check_cancelled, |(), _, _| Ok(true))?;
    Ok(Index::open(file_system.clone(), &output_directory, index_options, state)?)
}
