//! `xalog-harness bench-backup`: backs a fleet up under load, restores it, and audits the result.

mod audit;
mod load;

use std::{
    fs,
    path::PathBuf,
    process::Command,
    sync::{Arc, atomic::Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use xalog_launcher::{
    cluster::{ClusterOptions, LocalCluster},
    process::run_command,
};

use self::{audit::audit_fleet, load::Load};

const RATE_PER_THREAD: f64 = 5000.0;

/// What `xalog backup --json` prints.
#[derive(Debug, Serialize, Deserialize)]
pub struct BackupReport {
    pub pause_us: u64,
    pub in_doubt_transaction_count: u64,
    pub copied_bytes: u64,
    pub total_bytes: u64,
}

/// What `xalog restore --json` prints.
#[derive(Deserialize)]
struct RestoreReport {
    stores: Vec<RestoredStore>,
}

#[derive(Deserialize)]
struct RestoredStore {
    data_directory: PathBuf,
}

#[derive(Debug, Serialize)]
pub struct RoundReport {
    #[serde(flatten)]
    pub backup: BackupReport,
    /// Bookings a second in the second half of the warm-up.
    pub rate_before_backup: u64,
    pub rate_during_backup: u64,
    /// Of the bookings that ended during the backup, from their actual start.
    pub max_latency_us: u64,
    pub backup_duration_ms: u64,
    pub audited_booking_count: u64,
}

/// A running fleet, and the directory of its backups.
pub struct BackupBench {
    pub cluster: LocalCluster,
    /// The addresses at which `xalog backup` reaches the nodes.
    pub backup_endpoints: Vec<String>,
    pub backup_arguments: Vec<String>,
    options: ClusterOptions,
    load: Arc<Load>,
}

impl BackupBench {
    /// Keeps all files in the `log_directory` of `options`. `rate` is in bookings a second.
    pub fn start_fleet(options: ClusterOptions, rate: f64, client_count: usize) -> Result<Self> {
        let cluster = LocalCluster::start(&options)?;
        let load = Arc::new(Load {
            endpoints: cluster.get_endpoints(),
            rate,
            booking_counts: (0..client_count).map(|_| 0.into()).collect(),
            max_latency_us: 0.into(),
            is_stopped: false.into(),
        });
        Ok(Self {
            backup_endpoints: cluster.get_endpoints(),
            backup_arguments: Vec::new(),
            cluster,
            options,
            load,
        })
    }

    fn build_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.options.executable);
        command
            .args([subcommand, "--json", "--backup-directory"])
            .arg(self.options.log_directory.join("backup"));
        command
    }

    /// Returns the result of `action`, and the bookings a second while it ran.
    fn measure_rate<T>(&self, action: impl FnOnce() -> T) -> (T, u64) {
        let count_bookings = || self.load.get_booking_counts().into_iter().map(f64::from).sum::<f64>();
        let (start_time, start_count) = (Instant::now(), count_bookings());
        (action(), ((count_bookings() - start_count) / start_time.elapsed().as_secs_f64()) as u64)
    }

    /// Runs `action` once every client has committed a booking.
    fn run_under_load<T>(&self, action: impl FnOnce() -> Result<T>) -> Result<T> {
        let (load, directory) = (&self.load, &self.options.log_directory);
        let (thread_count, start_counts) =
            ((load.rate / RATE_PER_THREAD).ceil() as usize, load.get_booking_counts());
        load.is_stopped.store(false, Ordering::Relaxed);
        thread::scope(|scope| {
            let spawn_thread = |index: usize| {
                let client_indexes = (index..load.booking_counts.len()).step_by(thread_count);
                scope.spawn(move || {
                    load.run_clients(&directory.join(format!("coordinator-{index}")), client_indexes)
                })
            };
            let threads: Vec<_> = (0..thread_count).map(spawn_thread).collect();
            let has_idle_client =
                || load.get_booking_counts().iter().zip(&start_counts).any(|(count, start)| count == start);
            while has_idle_client() && !threads.iter().any(|thread| thread.is_finished()) {
                thread::sleep(Duration::from_millis(10));
            }
            let result = action();
            load.is_stopped.store(true, Ordering::Relaxed);
            threads.into_iter().try_for_each(|thread| thread.join().expect("a load thread panicked"))?;
            result
        })
    }

    /// Runs the load for `warm_up` and during one backup. Then restores that backup and audits it.
    pub fn run_round(&self, warm_up: Duration) -> Result<RoundReport> {
        let (mut report, min_counts, max_counts) = self.run_under_load(|| {
            thread::sleep(warm_up / 2);
            let ((), rate_before_backup) = self.measure_rate(|| thread::sleep(warm_up / 2));
            let mut command = self.build_command("backup");
            command.args(["--endpoints", &self.backup_endpoints.join(",")]).args(&self.backup_arguments);
            let (min_counts, start_time) = (self.load.get_booking_counts(), Instant::now());
            self.load.max_latency_us.store(0, Ordering::Relaxed);
            let (output, rate_during_backup) = self.measure_rate(|| run_command(&mut command));
            let report = RoundReport {
                backup: serde_json::from_str(&output?)?,
                rate_before_backup,
                rate_during_backup,
                max_latency_us: self.load.max_latency_us.load(Ordering::Relaxed),
                backup_duration_ms: start_time.elapsed().as_millis() as u64,
                audited_booking_count: 0,
            };
            Ok((report, min_counts, self.load.get_booking_counts()))
        })?;
        let directory = self.options.log_directory.join("restored");
        let mut command = self.build_command("restore");
        command.args(["--accept-data-loss", "--presume-abort", "--data-directory"]).arg(&directory);
        let RestoreReport { stores } = serde_json::from_str(&run_command(&mut command)?)?;
        let restored_cluster = LocalCluster::start(&ClusterOptions {
            data_directories: stores.into_iter().map(|store| store.data_directory).collect(),
            ..ClusterOptions::new(&self.options.executable, &directory, 0)
        })?;
        report.audited_booking_count =
            audit_fleet(&restored_cluster.get_endpoints(), &min_counts, &max_counts)
                .context("the audit failed")?;
        let endpoints = restored_cluster.get_endpoints().join(",");
        run_command(Command::new(&self.options.executable).args(["status", "--endpoints", &endpoints]))?;
        drop(restored_cluster);
        fs::remove_dir_all(directory)?;
        Ok(report)
    }
}
