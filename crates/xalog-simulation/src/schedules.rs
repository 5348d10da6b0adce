//! Crash schedules. One schedule is a history of requests and faults that ends in a crash, followed
//! by a checked recovery and by a checked rebuild from the log alone.

mod log_damage;

use std::{path::Path, sync::Mutex};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use xalog_engine::offline::OfflineStore;
use xalog_platform::{
    simulated_disk::{Fault, FaultEffect, IoKind, SimulatedDisk},
    simulated_scheduler::{SimulatedScheduler, build_runtime},
};

use crate::{
    inspection::LogContents,
    plan::Plan,
    world::{DATA_DIRECTORY, World},
};

const RANDOM_PROCESS_COUNT: usize = 12;
/// A copy of the disk gets damaged index tables after this many processes, and another a damaged log.
const INDEX_DAMAGE_INTERVAL: usize = 4;

/// Does what `xalog verify` does, which must find no fault in what a crash leaves. Returns whether it had an index.
fn verify_offline(disk: &SimulatedDisk) -> Result<bool> {
    let runtime = build_runtime();
    let _context = runtime.enter();
    let (environment, faults) =
        (SimulatedScheduler::new(0).create_environment(&disk.fork(0)), Mutex::new(Vec::new()));
    let store = OfflineStore::open(&environment, Path::new(DATA_DIRECTORY))?;
    let verification = store.verify(1, &|_| {}, &|fault| faults.lock().unwrap().push(fault))?;
    let faults = faults.into_inner()?;
    ensure!(faults.is_empty(), "verify has found {faults:?}");
    Ok(verification.live_value_count.is_some())
}

impl World {
    /// The process is already dead. This decides whether the page cache is lost with it.
    pub(crate) fn choose_power_loss(&mut self) {
        let loses_power = self.random.random_bool(0.6);
        self.coverage.add_count("crash", if loses_power { "power loss" } else { "process only" }, 1);
        if loses_power {
            self.print_trace(format_args!("power loss"));
            self.disk.lose_power();
        }
    }

    /// [`Self::verify_recovery_and_rebuild`] and `xalog verify`, for a disk without injected damage.
    pub fn verify_intact_store(&mut self) -> Result<()> {
        self.verify_recovery_and_rebuild()?;
        self.coverage.add_count("process", "indexes verified offline", verify_offline(&self.disk)?.into());
        Ok(())
    }

    /// Restarts a copy of the disk, and checks its whole state. Then does the same for a copy of the
    /// recovered disk that has only its log left, which must give exactly the same state.
    pub fn verify_recovery_and_rebuild(&mut self) -> Result<()> {
        self.print_trace(format_args!("verifying a copy"));
        let seed = self.random.random();
        let mut restarted = self.fork(seed);
        let mut random = restarted.random.clone();
        let (disk, model) = restarted
            .run_process(async |process, workload| {
                let recovered = (process.disk.fork(random.random()), process.model.borrow().clone());
                process.check_state(workload, || random.random_bool(0.7)).await.map(|()| recovered)
            })
            .context("after a restart")?;

        (restarted.disk, restarted.model) = (disk, model);
        restarted.disk.lose_power();
        restarted.delete_derived_state();
        restarted
            .run_process(async |process, workload| {
                process.check_state(workload, || random.random_bool(0.7)).await
            })
            .context("after a rebuild")?;
        let log_contents = LogContents::read_from(&self.disk)?;
        log_contents.count_changes(&self.log_contents, &mut self.coverage);
        self.log_contents = log_contents;
        self.coverage.add_count("total", "crash schedules", 1);
        self.print_trace(format_args!("the copy is verified"));
        Ok(())
    }

    /// A creation that a crash interrupts either has succeeded or can be repeated.
    fn create_store_with_crash(&mut self) -> Result<()> {
        let skip_count = self.random.random_range(0..60);
        self.disk.schedule_fault(Fault::crash_after(skip_count));
        let result = self.create_store();
        self.disk.crash_process();
        ensure!(
            result.is_ok() == self.disk.take_injected_faults().is_empty(),
            "create_store returned {result:?}"
        );
        self.choose_power_loss();
        if result.is_err() {
            let repeated_result = self.create_store();
            self.run_process(async |_, _| Ok(()))
                .with_context(|| format!("repeating create_store gave {repeated_result:?}"))?;
        }
        Ok(())
    }

    fn run_random_process(&mut self) -> Result<()> {
        if self.random.random_bool(0.1) {
            self.change_options();
        }
        if self.options.outcome_retention.is_some() && self.random.random_bool(0.3) {
            self.expire_outcomes()?;
        }
        let plan = Plan::choose_randomly(&mut self.random);
        self.run_plan(&plan)?;
        self.choose_power_loss();
        if self.random.random_bool(0.1) {
            self.delete_derived_state();
            self.coverage.add_count("process", "starts with a rebuild", 1);
        }
        Ok(())
    }

    /// One history of a dozen processes, each ended by a random fault.
    pub fn run_random_schedules(&mut self) -> Result<()> {
        self.create_store_with_crash()?;
        for index in 0..RANDOM_PROCESS_COUNT {
            self.run_random_process()
                .and_then(|()| self.verify_intact_store())
                .with_context(|| format!("process {index}"))?;
            if index % INDEX_DAMAGE_INTERVAL == INDEX_DAMAGE_INTERVAL - 1 {
                let mut damaged = self.fork(self.random.clone().random());
                damaged
                    .verify_index_repair()
                    .with_context(|| format!("index damage after process {index}"))?;
                self.coverage.merge_counts(&damaged.coverage);
                let mut damaged = self.fork(self.random.clone().random());
                damaged.verify_log_damage().with_context(|| format!("log damage after process {index}"))?;
                self.coverage.merge_counts(&damaged.coverage);
            }
        }
        Ok(())
    }

    /// After a random history, repeats the life of one process, its recovery or rebuild included, with
    /// a fault at each of its I/O operations in turn. Half are followed by a crash during recovery.
    pub fn run_exhaustive_schedules(&mut self) -> Result<()> {
        self.create_store_with_crash()?;
        for _ in 0..self.random.random_range(0..6) {
            self.run_random_process()?;
        }
        if self.random.random_bool(0.2) {
            self.delete_derived_state();
        }
        self.log_contents = LogContents::read_from(&self.disk)?;
        let seed = self.random.random();
        let effect = if self.random.random_bool(0.75) { FaultEffect::Crash } else { FaultEffect::Error };
        for skip_count in 0.. {
            let mut world = self.fork(seed);
            let fault = Fault { effect, ..Fault::crash_after(skip_count) };
            let plan = Plan { action_count: 30, fault: Some(fault), ..Plan::default() };
            let mut run_schedule = || -> Result<bool> {
                let has_fault_occurred = world.run_plan(&plan)?;
                self.coverage.merge_counts(&world.coverage);
                world = world.fork(self.random.random());
                world.choose_power_loss();
                if world.random.random() {
                    let fault = Fault::crash_after(world.random.random_range(0..16));
                    world.run_plan(&Plan { fault: Some(fault), ..Plan::default() })?;
                    world.choose_power_loss();
                }
                world.verify_intact_store()?;
                self.coverage.merge_counts(&world.coverage);
                Ok(has_fault_occurred)
            };
            if !run_schedule().with_context(|| format!("{effect:?} after {skip_count} operations"))? {
                break;
            }
        }
        self.coverage.add_count("total", "processes with a fault at every operation", 1);
        Ok(())
    }

    /// Repeats the life of one more process, with one error or two at each of its opens and reads in turn.
    fn run_read_error_schedules(&mut self) -> Result<()> {
        let (seed, repeats_read_error) = self.random.random();
        for kind in [IoKind::Open, IoKind::Read] {
            for skip_count in 0.. {
                let mut world = self.fork(seed);
                let fault = Some(Fault { skip_count, ..Fault::fail_next(kind, "") });
                let plan = Plan { action_count: 10, fault, repeats_read_error, ..Plan::default() };
                let mut run_schedule = || -> Result<bool> {
                    let has_fault_occurred = world.run_plan(&plan)?;
                    world.run_process(async |process, workload| process.check_rows(workload).await)?;
                    Ok(has_fault_occurred)
                };
                let has_fault_occurred = run_schedule()
                    .with_context(|| format!("errors after {skip_count} operations of kind {kind:?}"))?;
                self.coverage.merge_counts(&world.coverage);
                if !has_fault_occurred {
                    break;
                }
            }
        }
        self.coverage.add_count("total", "processes with an error at every open and read", 1);
        Ok(())
    }

    /// The schedules of one seed. One seed in 32 is exhaustive, which gives about a third of all schedules.
    pub fn run_schedules(&mut self, seed: u64) -> Result<()> {
        self.print_trace(format_args!("{:?}, {:?}", self.options, self.delays));
        self.coverage.add_count("total", "seeds", 1);
        if seed % 32 == 31 {
            return self.run_exhaustive_schedules();
        }
        self.run_random_schedules()?;
        if seed % 32 == 15 { self.run_read_error_schedules() } else { Ok(()) }
    }
}
