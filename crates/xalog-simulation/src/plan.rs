//! The life of one process in a schedule: its workload, its faults, and which stops they justify.

use std::{future::pending, time::Duration};

use anyhow::{Result, bail};
use rand::{Rng, rngs::SmallRng};
use tokio::time::sleep;
use xalog_engine::{Failure, Limits, StoreError};
use xalog_log::LogError;
use xalog_platform::{
    simulated_disk::{BLOCK_SIZE, Fault, FaultEffect, IoKind, SimulatedDisk},
    simulated_scheduler::BLOCKING_JOB_POINT,
};
use xalog_proto::ErrorCode;

use crate::{
    clients::run_clients,
    index_damage::TableDamage,
    process::Process,
    snapshot_reader::read_snapshots,
    workload::choose_one,
    world::{Stop, World, get_file_length, has_file},
};

pub(crate) const UNLIMITED_CAPACITY: u64 = 1 << 40;

/// Another user of the volume takes all but `free_bytes`.
#[derive(Clone, Copy, Debug)]
pub struct FullDisk {
    free_bytes: u64,
    /// `None` fills the disk before the process starts.
    start_delay: Option<Duration>,
    duration: Duration,
}

impl FullDisk {
    fn fill_disk(&self, disk: &SimulatedDisk) {
        disk.set_capacity(disk.get_used_bytes() + self.free_bytes);
    }

    async fn vary_capacity(&self, disk: &SimulatedDisk) {
        if let Some(delay) = self.start_delay {
            sleep(delay).await;
            self.fill_disk(disk);
        }
        sleep(self.duration).await;
        disk.set_capacity(UNLIMITED_CAPACITY);
    }
}

/// The points at which a thread may stall. Most stalls are in the log's writer, so that much is
/// unsynced while other work goes on.
const WRITER_POINTS: [&str; 2] = ["log.before_write", "log.before_sync"];
const OTHER_POINTS: [&str; 13] = [
    "log.before_allocating_head",
    "checkpoint.before_cut",
    "checkpoint.after_cut",
    "checkpoint.after_flush",
    "checkpoint.after_publish",
    "compaction.before_step",
    "cleaner.before_sweep",
    "cleaner.before_lookups",
    "cleaner.after_copy",
    "cleaner.after_publish",
    "cleaner.before_swap",
    "cleaner.after_swap",
    BLOCKING_JOB_POINT,
];

/// Tasks stall at one point for far longer than the scheduler's usual delays.
#[derive(Clone, Copy, Debug)]
pub struct Stall {
    pub point: &'static str,
    pub skip_count: u64,
    pub duration: Duration,
    /// The process is killed before the stall ends.
    pub is_final: bool,
}

impl Stall {
    pub fn choose_randomly(random: &mut SmallRng) -> Self {
        let is_in_writer = random.random();
        Self {
            point: choose_one(random, if is_in_writer { &WRITER_POINTS } else { &OTHER_POINTS }),
            skip_count: random.random_range(0..if is_in_writer { 25 } else { 3 }),
            duration: Duration::from_millis(choose_one(random, &[30, 300, 1_200])),
            is_final: random.random_bool(if is_in_writer { 0.8 } else { 0.3 }),
        }
    }

    /// Returns when the process is to be killed.
    async fn run_stall(&self, process: &Process<'_>) {
        let hold = process.scheduler.hold_point_after(self.point, self.skip_count);
        while !hold.is_reached() {
            sleep(Duration::from_millis(20)).await;
        }
        process.coverage.borrow_mut().add_count("stall at", self.point, 1);
        sleep(self.duration).await;
        if !self.is_final {
            drop(hold);
            pending().await
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Plan {
    pub action_count: usize,
    pub fault: Option<Fault>,
    /// If the fault is a failed open or read, so is the next one, which is usually its repetition.
    pub repeats_read_error: bool,
    pub full_disk: Option<FullDisk>,
    pub stall: Option<Stall>,
    pub table_damage: Option<TableDamage>,
    /// Limits on memory and on prepared branches that the workload reaches.
    pub has_low_limits: bool,
    /// Ends by deciding every branch, after which no lock or memory may be held.
    pub drains_branches: bool,
    pub closes_engine: bool,
}

fn choose_fault(random: &mut SmallRng, effect: FaultEffect) -> Fault {
    use IoKind::{Allocate, Create, Read, Remove, Rename, Sync, SyncDirectory, Write};
    if random.random_bool(0.05) {
        // A process seldom recycles more than one segment, so the filters below almost never hit that.
        return Fault { effect, kind: Some(Rename), path_substring: "head", skip_count: 0 };
    }
    // A filter makes the operations that are rare as likely to be hit as the common ones.
    let kinds = [Read, Write, Sync, Sync, Allocate, Create, Remove, Rename, SyncDirectory];
    let kind = random.random_bool(0.45).then(|| choose_one(random, &kinds));
    let path_substring = choose_one(random, &["", "", "", "head", "sealed", "manifest", "index"]);
    let is_rare = kind != Some(Read) && (kind.is_some() || !path_substring.is_empty());
    let max_skip_count = if is_rare { 12 } else { choose_one(random, &[12, 200]) };
    let skip_count = random.random_range(0..max_skip_count);
    // From a copy of the generator, so that recorded seeds keep their workloads.
    let kind = if kind == Some(Read) && random.clone().random_bool(0.3) { Some(IoKind::Open) } else { kind };
    Fault { effect, kind, path_substring, skip_count }
}

impl Plan {
    pub fn choose_randomly(random: &mut SmallRng) -> Self {
        use FaultEffect::{Crash, Error};
        Self {
            action_count: choose_one(random, &[0, 5, 20, 50, 50, 120]),
            fault: choose_one(random, &[None, Some(Error), Some(Crash), Some(Crash)])
                .map(|effect| choose_fault(random, effect)),
            repeats_read_error: random.clone().random_bool(0.8),
            full_disk: random.random_bool(0.12).then(|| FullDisk {
                free_bytes: choose_one(random, &[0, 0, 1, 5, 20]) * BLOCK_SIZE as u64,
                start_delay: random
                    .random::<bool>()
                    .then(|| Duration::from_millis(random.random_range(0..100))),
                duration: Duration::from_millis(choose_one(random, &[50, 500, 5_000])),
            }),
            stall: random.random_bool(0.4).then(|| Stall::choose_randomly(random)),
            table_damage: None,
            has_low_limits: random.random_bool(0.08),
            drains_branches: random.random_bool(0.1),
            closes_engine: random.random_bool(0.08),
        }
    }

    fn has_read_error(&self) -> bool {
        self.fault.as_ref().is_some_and(|fault| {
            fault.effect == FaultEffect::Error && matches!(fault.kind, Some(IoKind::Open | IoKind::Read))
        })
    }

    fn list_tolerated_codes(&self) -> Vec<ErrorCode> {
        let codes = [
            (ErrorCode::StorageFull, self.full_disk.is_some()),
            (ErrorCode::Overloaded, self.full_disk.is_some() || self.has_low_limits),
            (
                ErrorCode::Unavailable,
                self.fault.as_ref().is_some_and(|fault| fault.effect == FaultEffect::Error),
            ),
            (ErrorCode::Overloaded, self.table_damage.is_some() || self.has_read_error()),
            (ErrorCode::DataCorrupted, self.has_read_error()),
        ];
        codes.into_iter().filter_map(|(code, is_tolerated)| is_tolerated.then_some(code)).collect()
    }
}

impl World {
    /// Returns whether the planned fault occurred.
    pub(crate) fn run_plan(&mut self, plan: &Plan) -> Result<bool> {
        self.print_trace(format_args!("{plan:?}"));
        let disk = self.disk.clone();
        // A start may need a block for a new head segment, and one for the manifest that lists it.
        let can_start_when_full =
            get_file_length(&disk, "reserve") >= 2 * BLOCK_SIZE && has_file(&disk, "checkpoint");
        self.model.tolerated_codes = plan.list_tolerated_codes();
        // Damage outlasts the process, and a read error does not.
        let has_damaged_files = self.model.may_have_damaged_tables || plan.table_damage.is_some();
        self.model.may_have_damaged_tables = has_damaged_files || plan.has_read_error();
        self.full_disk_timeout =
            plan.full_disk.filter(|_| self.model.may_have_damaged_tables).map(|disk| disk.duration);
        let limits = self.options.limits.clone();
        if plan.has_low_limits {
            self.options.limits =
                Limits { max_prepared_count: 3, max_branch_memory_bytes: 40 << 10, ..limits };
        }
        plan.table_damage
            .iter()
            .filter(|damage| damage.delay.is_none())
            .for_each(|damage| drop(damage.damage_tables(&disk)));
        let fault_count = if plan.has_read_error() && plan.repeats_read_error { 2 } else { 1 };
        plan.fault.iter().cycle().take(fault_count).for_each(|fault| disk.schedule_fault(fault.clone()));
        if let Some(full_disk) = plan.full_disk {
            full_disk.start_delay.is_none().then(|| full_disk.fill_disk(&disk));
            self.coverage.add_count("process", "with a full disk", 1);
        }

        let (seed, reads_rows): (u64, bool) = (self.random.random(), self.random.random_bool(0.3));
        let (mut has_started, reads_snapshots, keys) =
            (false, self.reads_snapshots, self.workload.keys.clone());
        let result = self.try_run_process(async |process, workload| {
            has_started = true;
            let vary_capacity = async {
                if let Some(full_disk) = plan.full_disk {
                    full_disk.vary_capacity(&disk).await;
                }
                pending().await
            };
            let stall = async {
                match plan.stall {
                    Some(stall) => stall.run_stall(process).await,
                    None => pending().await,
                }
            };
            let work = async {
                if reads_rows {
                    process.check_rows(workload).await?;
                }
                tokio::select! {
                    biased;
                    result = run_clients(process, workload, plan.action_count, seed) => result?,
                    result = read_snapshots(process, &keys, seed), if reads_snapshots => match result? {},
                }
                if plan.drains_branches {
                    process.drain_branches(workload).await?;
                }
                if plan.closes_engine {
                    process.wait_for("closing", process.engine.close()).await?;
                }
                Ok(())
            };
            tokio::select! {
                biased;
                result = vary_capacity => result,
                result = TableDamage::damage_after_delay(plan.table_damage, &disk) => result,
                () = stall => Ok(()),
                result = work => result,
            }
        })?;
        disk.set_capacity(UNLIMITED_CAPACITY);
        self.model.tolerated_codes.clear();
        self.full_disk_timeout = None;
        self.model.may_have_damaged_tables = has_damaged_files;
        self.options.limits = limits;

        let faults = disk.take_injected_faults();
        self.print_trace(format_args!("injected faults: {faults:?}, stop: {:?}", result.as_ref().err()));
        faults.iter().for_each(|fault| self.coverage.add_fault(fault));
        let stage = if has_started { "stopped while serving" } else { "stopped during recovery" };
        self.coverage.add_count("process", stage, 1);
        match result {
            Ok(()) | Err(Stop::Crashed) => {}
            // A first start or a rebuild needs space, and a reserve that was used up cannot give it.
            Err(Stop::OpenFailed(error))
                if error.is_storage_full() && plan.full_disk.is_some() && !can_start_when_full => {}
            Err(
                Stop::OpenFailed(StoreError::Log(LogError::Io { .. }))
                | Stop::Failed(Failure::Storage(LogError::Io { .. })),
            ) if !faults.is_empty() => {}
            Err(stop) => bail!("the faults {faults:?} do not justify {stop:?}"),
        }
        Ok(!faults.is_empty())
    }
}
