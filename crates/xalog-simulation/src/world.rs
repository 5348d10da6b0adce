//! Everything that outlives a process: the disk, the model and the run's configuration.

use std::{cell::RefCell, path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{Instant, timeout};
use xalog_engine::{
    Engine, EngineOptions, Failure, LOG_DIRECTORY_NAME, Limits, RecoveryProgress, create_store,
};
use xalog_platform::{
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{Delays, SimulatedScheduler, build_runtime},
};

use crate::{
    coverage::Coverage,
    inspection::LogContents,
    model::{Model, SCAN_RESPONSE_BYTES},
    panics::catch_task_panics,
    plan::UNLIMITED_CAPACITY,
    process::{DEADLOCK_TIMEOUT, Process, ProcessStopped},
    workload::{Workload, choose_one},
};

pub const DATA_DIRECTORY: &str = "/data";
/// Far longer than a run, so that outcomes expire only in [`World::expire_outcomes`].
const OUTCOME_RETENTION: Duration = Duration::from_secs(24 * 3600);

/// Whether the store has a file of that name with any contents.
pub(crate) fn has_file(disk: &SimulatedDisk, name: &str) -> bool {
    get_file_length(disk, name) > 0
}

/// Returns 0 if no file has that name.
pub(crate) fn get_file_length(disk: &SimulatedDisk, name: &str) -> usize {
    let paths = disk.list_files(DATA_DIRECTORY).into_iter().filter(|path| path.ends_with(name));
    paths.map(|path| disk.read_file(path).len()).max().unwrap_or(0)
}

/// Sizes so small that a few requests roll a segment, cut a checkpoint and compact the index.
fn choose_options(random: &mut SmallRng, outcome_retention: Option<Duration>) -> EngineOptions {
    let (syncs_inline, sync_interval_ms) =
        choose_one(random, &[(false, 0), (false, 0), (true, 0), (true, 2)]);
    let options = EngineOptions {
        outcome_retention,
        max_uptime_step: Duration::MAX,
        limits: Limits { scan_response_bytes: SCAN_RESPONSE_BYTES, ..Limits::default() },
        syncs_inline,
        sync_interval: Duration::from_millis(sync_interval_ms),
        segment_size: choose_one(random, &[16 << 10, 16 << 10, 32 << 10, 64 << 10]),
        cache_size: choose_one(random, &[0, 16 << 10, 1 << 20]),
        checkpoint_log_bytes: choose_one(random, &[8 << 10, 32 << 10, 1 << 20]),
        checkpoint_memtable_bytes: choose_one(random, &[1 << 10, 8 << 10, 1 << 20]),
        index_table_size: choose_one(random, &[256, 4 << 10, 1 << 20]),
        rebuild_memory_bytes: choose_one(random, &[2 << 10, 32 << 10, 1 << 20]),
        // From a copy of the generator, so that recorded seeds keep their workloads.
        always_writes_live_lists: random.clone().random(),
        ..EngineOptions::default()
    };
    let stages_records = options.index_table_size == 4 << 10;
    EngineOptions { min_staged_record_bytes: if stages_records { 1 << 10 } else { usize::MAX }, ..options }
}

fn choose_delays(random: &mut SmallRng) -> Delays {
    Delays {
        yield_probability: choose_one(random, &[0.0, 0.3, 0.9]),
        sleep_probability: choose_one(random, &[0.0, 0.05, 0.3, 0.7]),
        max_sleep_ms: choose_one(random, &[1, 4, 20]),
    }
}

/// Why a process did not finish its work.
#[derive(Debug)]
pub enum Stop {
    Crashed,
    OpenFailed(xalog_engine::StoreError),
    Failed(Failure),
}

pub struct World {
    pub disk: SimulatedDisk,
    pub model: Model,
    pub workload: Workload,
    pub options: EngineOptions,
    pub delays: Delays,
    pub random: SmallRng,
    pub coverage: Coverage,
    /// Otherwise, a rebuild in spite of a checkpoint is a violation: it would hide a faulty checkpoint.
    pub is_index_damaged: bool,
    /// Ends a full disk during the check of a recovery, which may wait for a repair that needs space.
    pub(crate) full_disk_timeout: Option<Duration>,
    /// Prints every request, reply and fault.
    pub is_traced: bool,
    /// Adds a client that reads snapshots. It changes every schedule, so recorded seeds run without it.
    pub reads_snapshots: bool,
    pub(crate) unix_time_offset_ms: i64,
    /// As of the last verification.
    pub(crate) log_contents: LogContents,
}

impl World {
    /// The disk is empty until [`Self::create_store`].
    pub fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let workload = Workload::new(random.random());
        let disk = SimulatedDisk::new(random.random());
        disk.set_cache_miss_probability(choose_one(&mut random, &[0.0, 0.2, 1.0]));
        let outcome_retention = random.random_bool(0.2).then_some(OUTCOME_RETENTION);
        Self {
            disk,
            model: Model::new(workload.list_xids()),
            workload,
            options: choose_options(&mut random, outcome_retention),
            delays: choose_delays(&mut random),
            random,
            coverage: Coverage::default(),
            is_index_damaged: false,
            full_disk_timeout: None,
            is_traced: false,
            reads_snapshots: false,
            unix_time_offset_ms: 0,
            log_contents: LogContents::default(),
        }
    }

    /// Returns a copy without coverage counts. Copies with the same `seed` behave alike.
    pub fn fork(&self, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            disk: self.disk.fork(random.random()),
            model: self.model.clone(),
            workload: self.workload.clone(),
            options: self.options.clone(),
            random,
            coverage: Coverage::default(),
            log_contents: self.log_contents.clone(),
            ..*self
        }
    }

    pub fn print_trace(&self, message: std::fmt::Arguments<'_>) {
        if self.is_traced {
            eprintln!("--- {message}");
        }
    }

    pub fn create_store(&mut self) -> Result<(), xalog_engine::StoreError> {
        let runtime = build_runtime();
        let _context = runtime.enter();
        let environment = SimulatedScheduler::new(self.random.random()).create_environment(&self.disk);
        create_store(&environment, Path::new(DATA_DIRECTORY)).map(drop)
    }

    /// An operator restarts the node with other sizes.
    pub(crate) fn change_options(&mut self) {
        self.options = choose_options(&mut self.random, self.options.outcome_retention);
        self.print_trace(format_args!("{:?}", self.options));
    }

    /// Leaves the node idle for longer than its outcome retention, unless a heuristic decision is
    /// pending. The XIDs of the expired outcomes can then start again.
    pub(crate) fn expire_outcomes(&mut self) -> Result<()> {
        self.run_process(async |_, _| Ok(()))?;
        if self.model.list_branches(|phase| phase.is_listed() && !phase.holds_locks()).is_empty() {
            self.print_trace(format_args!("outcomes expire"));
            // After downtime or a clock step, an outcome may last for two periods.
            const PERIOD_COUNT: i64 = 2;
            self.run_process(async |_, _| {
                for _ in 0..PERIOD_COUNT {
                    tokio::time::advance(OUTCOME_RETENTION).await;
                    tokio::time::sleep(Duration::from_secs(2)).await;
                }
                Ok(())
            })?;
            self.unix_time_offset_ms += PERIOD_COUNT * OUTCOME_RETENTION.as_millis() as i64;
            self.coverage.add_count("process", "starts with expired outcomes", 1);
            self.model.expire_outcomes();
        }
        Ok(())
    }

    /// Deletes every file outside the log's directory, which forces a rebuild.
    pub fn delete_derived_state(&self) {
        self.print_trace(format_args!("deleting the derived state"));
        let log_directory = Path::new(DATA_DIRECTORY).join(LOG_DIRECTORY_NAME);
        let paths = self.disk.list_files(DATA_DIRECTORY);
        paths
            .iter()
            .filter(|path| !path.starts_with(&log_directory))
            .for_each(|path| self.disk.delete_file(path));
    }

    /// Starts the node, checks what it recovered, runs `work` and kills the process. The outer error
    /// is a violation; the inner one must be justified by a fault that the caller injected.
    pub fn try_run_process<T>(
        &mut self,
        work: impl AsyncFnOnce(&Process<'_>, &mut Workload) -> Result<T>,
    ) -> Result<Result<T, Stop>> {
        self.print_trace(format_args!("starting with {:?}", self.disk.list_files(DATA_DIRECTORY)));
        // The wall clock usually advances between processes, but may step back.
        self.unix_time_offset_ms += self.random.random_range(-5_000..60_000);
        catch_task_panics(|| build_runtime().block_on(self.supervise_process(work)))?
    }

    /// As [`Self::try_run_process`], for a process that no fault affects.
    pub fn run_process<T>(
        &mut self,
        work: impl AsyncFnOnce(&Process<'_>, &mut Workload) -> Result<T>,
    ) -> Result<T> {
        self.try_run_process(work)?.or_else(|stop| bail!("the node stopped without a fault: {stop:?}"))
    }

    async fn supervise_process<T>(
        &mut self,
        work: impl AsyncFnOnce(&Process<'_>, &mut Workload) -> Result<T>,
    ) -> Result<Result<T, Stop>> {
        let scheduler = SimulatedScheduler::new(self.random.random());
        scheduler.set_delays(self.delays);
        scheduler.adjust_unix_time(self.unix_time_offset_ms);
        let crash_count = self.disk.get_crash_count();
        let environment = scheduler.create_environment(&self.disk);
        let may_rebuild = self.is_index_damaged || !has_file(&self.disk, "checkpoint");
        let progress = RecoveryProgress::default();
        let engine =
            match Engine::open(environment, Path::new(DATA_DIRECTORY), self.options.clone(), &progress) {
                Ok(engine) => engine,
                Err(_) if self.disk.get_crash_count() != crash_count => return Ok(Err(Stop::Crashed)),
                Err(error) => {
                    self.disk.crash_process();
                    return Ok(Err(Stop::OpenFailed(error)));
                }
            };
        ensure!(may_rebuild || !progress.is_rebuilding(), "the node rejected its own checkpoint");
        let process = Process {
            engine,
            scheduler,
            disk: self.disk.clone(),
            model: RefCell::new(&mut self.model),
            coverage: RefCell::new(&mut self.coverage),
            crash_count,
            start_time: Instant::now(),
            is_traced: self.is_traced,
            has_outcome_retention: self.options.outcome_retention.is_some(),
        };
        let mut work = Box::pin(async {
            let end_full_disk = async {
                if let Some(duration) = self.full_disk_timeout {
                    tokio::time::sleep(duration).await;
                    process.disk.set_capacity(UNLIMITED_CAPACITY);
                }
                std::future::pending().await
            };
            let result = tokio::select! {
                biased;
                result = process.check_recovery() => result,
                result = end_full_disk => result,
            };
            result.context("wrong state after a restart")?;
            work(&process, &mut self.workload).await
        });
        let exit_delay = Duration::from_millis(self.random.random_range(0..10));
        let result = tokio::select! {
            biased;
            result = &mut work => result,
            // A failed node serves requests until its process exits.
            failure = process.engine.wait_for_failure() => match failure {
                Failure::Closed => work.as_mut().await,
                _ => timeout(exit_delay, &mut work).await.unwrap_or_else(|_| Err(ProcessStopped.into())),
            }
        };
        let result = match result {
            Err(error) if error.is::<ProcessStopped>() && self.disk.get_crash_count() != crash_count => {
                Err(Stop::Crashed)
            }
            Err(error) if error.is::<ProcessStopped>() => {
                let failure = timeout(Duration::from_secs(1), process.engine.wait_for_failure()).await;
                Err(Stop::Failed(failure.context("the engine stopped, but reports no failure")?))
            }
            Err(error) => {
                return Err(match process.engine.wait_for_failure().now_or_never() {
                    Some(failure) => error.context(format!("the engine has failed with \"{failure}\"")),
                    None => error,
                });
            }
            Ok(value) => Ok(value),
        };
        let result = match process.engine.wait_for_failure().now_or_never() {
            // As the server does. The next start rebuilds the index.
            Some(failure @ Failure::IndexDamaged(_)) if self.disk.get_crash_count() == crash_count => {
                // A stall ends with the work that injected it.
                drop(work);
                let closing = timeout(DEADLOCK_TIMEOUT, process.engine.close()).await;
                closing.context("closing after index damage deadlocked")?;
                Err(Stop::Failed(failure))
            }
            _ => result,
        };
        process.model.borrow_mut().acknowledge_replies(process.engine.get_log().get_durable_sequence());
        process.print_trace(|| format!("process ends: {:?}", result.as_ref().err()));
        for (point, count) in process.scheduler.get_visit_counts() {
            process.coverage.borrow_mut().add_count("point", point, count);
        }
        process.check_index_tables()?;
        let status = process.engine.get_status();
        let counts = [
            ("checkpoints", status.checkpoint_count),
            ("index sweeps", status.index_sweep_count),
            ("cleaner lookups", status.cleaner_lookup_count),
            ("cleaned segments", status.cleaned_segment_count),
            ("lock waits", status.lock_wait_count),
            ("escrow waits", status.escrow_wait_count),
            ("whole-row conflicts", status.whole_row_conflict_count),
            ("throttling periods", status.throttle_count),
            ("index repairs", status.index_repair_count),
            ("rebuilds", status.recovery.was_rebuilt.into()),
        ];
        counts
            .into_iter()
            .for_each(|(name, count)| process.coverage.borrow_mut().add_count("engine", name, count));
        // Before the engine and its tasks are dropped, so that no destructor reaches the disk.
        self.disk.crash_process();
        Ok(result)
    }
}
