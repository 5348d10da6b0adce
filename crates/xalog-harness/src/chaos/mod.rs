//! Runs real nodes and coordinators under load and random faults, and checks the recorded history.

mod audit;
mod coordinator_load;
mod coordinator_process;
mod direct_load;
mod disk_faults;
mod faults;
mod group;
mod group_faults;
mod maintenance;
mod operations;
mod peer_network;
mod proxy;
mod run;
mod system;

use std::{
    collections::BTreeMap,
    fmt,
    path::PathBuf,
    process::ExitStatus,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use faults::Target;
use serde::Serialize;
use xalog_launcher::cluster::group::GroupSize;

use crate::{history::checker::Report, power_loss::PowerLossVolume};

pub use coordinator_load::{CoordinatorLoad, run_coordinator_load};
pub use faults::FaultKind;
pub use maintenance::MaintenanceActivity;
pub use run::run_chaos;

pub const HISTORY_FILE_NAME: &str = "history";

/// A node or a branch that is unavailable for this long fails the run.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(90);

/// Polls a process that has been asked to end, so that one that hangs fails the run instead of blocking it.
fn wait_for_exit(mut poll_exit: impl FnMut() -> Result<Option<ExitStatus>>) -> Result<ExitStatus> {
    let start_time = Instant::now();
    loop {
        if let Some(status) = poll_exit()? {
            return Ok(status);
        }
        ensure!(
            start_time.elapsed() < 2 * RESOLUTION_TIMEOUT,
            "a process did not exit in {:?}",
            2 * RESOLUTION_TIMEOUT
        );
        thread::sleep(Duration::from_millis(2));
    }
}

pub enum Nodes {
    Local {
        /// The `xalog` binary.
        executable: PathBuf,
        count: usize,
        /// Set if each node is a group.
        group_size: Option<GroupSize>,
        serve_arguments: Vec<String>,
    },
    /// Empty stores that nothing else uses. Their processes and disks are not under the run's control.
    Remote { endpoints: Vec<String> },
}

pub struct ChaosOptions {
    /// The `xalog-harness` binary, whose `chaos-coordinator` the coordinator processes run.
    pub coordinator_executable: PathBuf,
    /// Empty or absent. Receives the history, the data directories and the processes' logs.
    pub directory: PathBuf,
    pub nodes: Nodes,
    pub coordinator_count: usize,
    pub transactions_per_second: f64,
    pub fault_kinds: Vec<FaultKind>,
    /// The run lasts until it has reached both `fault_count` and `duration`.
    pub fault_count: usize,
    pub duration: Duration,
    pub concurrent_fault_count: usize,
    /// Determines the faults and each client's operations, but not their interleaving.
    pub seed: u64,
}

#[derive(Serialize)]
pub struct ChaosReport {
    pub seed: u64,
    pub duration_seconds: f64,
    pub fault_counts: BTreeMap<String, usize>,
    /// For each local node.
    pub maintenance: Vec<MaintenanceActivity>,
    #[serde(flatten)]
    pub check: Report,
}

impl Nodes {
    /// The kinds that apply to these nodes.
    pub fn list_fault_kinds(&self) -> impl Iterator<Item = FaultKind> {
        let is_local = matches!(self, Self::Local { .. });
        let voter_count = match self {
            Self::Local { group_size: Some(size), .. } => size.voter_count,
            _ => 1,
        };
        FaultKind::value_variants()
            .iter()
            .copied()
            .filter(move |kind| is_local || kind.get_target() != Target::Node)
            .filter(move |kind| kind.get_min_voter_count() <= voter_count)
    }
}

impl ChaosOptions {
    pub fn validate(&self) -> Result<()> {
        ensure!(!self.fault_kinds.is_empty(), "the list of faults is empty");
        let has_sole_voters =
            matches!(self.nodes, Nodes::Local { group_size: Some(GroupSize { voter_count: 1, .. }), .. });
        ensure!(
            !has_sole_voters,
            "the faults of a group need --voters 2 or more; omit --failover for single nodes"
        );
        for kind in &self.fault_kinds {
            let reason = match kind.get_min_voter_count() {
                3 => "needs --failover with three or more voters",
                2 => "needs --failover",
                _ => "cannot be injected into nodes given by their endpoints",
            };
            ensure!(
                self.nodes.list_fault_kinds().any(|applicable| applicable == *kind),
                "the fault {kind} {reason}"
            );
            let is_permitted = !kind.needs_root() || PowerLossVolume::is_supported();
            ensure!(is_permitted, "the fault {kind} needs root and /dev/loop-control");
        }
        let is_empty = self.directory.read_dir().map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_empty, "the directory {:?} is not empty", self.directory);
        Ok(())
    }
}

impl fmt::Display for ChaosReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fault_count: usize = self.fault_counts.values().sum();
        writeln!(
            formatter,
            "{fault_count:>10}  faults in {:.0} s with seed {}",
            self.duration_seconds, self.seed
        )?;
        for (kind, count) in &self.fault_counts {
            writeln!(formatter, "{count:>10}    {kind}")?;
        }
        if !self.maintenance.is_empty() {
            let sum_counts = |get_count: fn(&MaintenanceActivity) -> usize| {
                self.maintenance.iter().map(get_count).sum::<usize>()
            };
            writeln!(
                formatter,
                "{:>10}  segments seen removed",
                sum_counts(|node| node.removed_segment_count)
            )?;
            writeln!(
                formatter,
                "{:>10}  segments seen written by the cleaner",
                sum_counts(|node| node.relocation_segment_count)
            )?;
            writeln!(formatter, "{:>10}  checkpoints seen", sum_counts(|node| node.checkpoint_count))?;
        }
        self.check.fmt(formatter)
    }
}
