//! One loaded node, with the ledger of everything that has been committed on it.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use xalog_client::{AdminClient, ClientOptions};
use xalog_launcher::{
    cluster::{ClusterOptions, LocalCluster, LocalNode},
    process::{ProcessUsage, run_command},
    session::NodeSession,
};

use super::{
    figures::{Figures, compute_rate, convert_to_mib},
    store_files::{DiskUsage, evict_files},
};
use crate::{
    bench::{
        dataset::{Dataset, ScanSummary},
        ledger::NodeLedger,
        load::{LoadControl, LoadGenerator, LoadOptions, Pace},
        progress::{create_load_describer, run_with_progress},
        stalled::StalledBranches,
        statistics::LoadStatistics,
    },
    power_loss::PowerLossVolume,
    workload::{BranchMix, Workload},
};

pub const PROGRESS_PERIOD: Duration = Duration::from_secs(5);
/// Enough bookings in flight to saturate a node.
pub const SATURATION: Pace = Pace::Concurrency(2048);
/// The duration of a load that its observer ends.
pub const UNLIMITED: Duration = Duration::MAX;
const PACED_COORDINATOR_COUNT: usize = 3;
/// Left outside a volume, for the coordinators' logs.
const SPARE_DISK_BYTES: u64 = 256 << 20;
const IDLE_SAMPLE_COUNT: usize = 5;
const DATA_DIRECTORY: &str = "volume/node";
/// Covers a rebuild of the index.
const READY_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub struct ScenarioContext {
    /// Each node gets a new directory under `log_directory`, which replaces `data_directories`.
    pub cluster_options: ClusterOptions,
    pub load_batch_bytes: usize,
    pub is_json: bool,
}

impl ScenarioContext {
    pub fn report_figures(&self, figures: Figures) -> Result<()> {
        Ok(figures.print_figures(self.is_json)?)
    }
}

/// `single-node.toml` with about `data_bytes` of rows.
pub fn build_workload(data_bytes: u64, value_bytes: usize) -> Workload {
    let mut workload: Workload =
        include_str!("../../../../workloads/single-node.toml").parse().expect("it is tested");
    (workload.value_bytes.min, workload.value_bytes.max) = (value_bytes, value_bytes);
    workload.keys_per_node = (data_bytes / get_row_bytes(&workload)).max(100);
    workload
}

pub fn get_row_bytes(workload: &Workload) -> u64 {
    (workload.key_bytes + (workload.value_bytes.min + workload.value_bytes.max) / 2) as u64
}

pub fn build_mix(updates: usize, inserts: usize, deletes: usize) -> BranchMix {
    BranchMix { reads: 0, committed_reads: 0, updates, inserts, deletes, scans: 0, scan_rows: 0 }
}

/// The fields drop in order: the node before its volume, and the volume before its directory.
pub struct Fixture {
    cluster: LocalCluster,
    volume: Option<PowerLossVolume>,
    directory: TempDir,
    /// Fields that do not describe the preloaded rows may change between loads.
    pub workload: Workload,
    pub dataset: Dataset,
    pub stalled_branches: StalledBranches,
    pub ledger: NodeLedger,
    pub next_stream_number: u64,
    pub load_time: Duration,
}

impl Fixture {
    pub async fn start(context: &ScenarioContext, workload: Workload, uses_volume: bool) -> Result<Self> {
        workload.validate()?;
        let (directory, volume) = create_storage(context, &workload, uses_volume)?;
        let mut cluster = LocalCluster::start(&ClusterOptions {
            data_directories: vec![directory.path().join(DATA_DIRECTORY)],
            log_directory: directory.path().to_owned(),
            ..context.cluster_options.clone()
        })?;
        // A fork of this process takes 10 to 40 ms under load, which would count as restart time.
        cluster.nodes[0].should_avoid_fork = true;
        let mut dataset = Dataset::new(connect_session(&mut cluster).await?, &workload, 0);
        dataset.load_batch_bytes = context.load_batch_bytes;
        eprintln!("Loading {} rows", workload.keys_per_node);
        let start_time = Instant::now();
        let describe_progress = || format!("{} rows", dataset.get_processed_row_count());
        let result = run_with_progress(PROGRESS_PERIOD, dataset.load_rows(), describe_progress).await;
        cluster.check_nodes().and(result)?;
        Ok(Self {
            cluster,
            volume,
            directory,
            workload,
            stalled_branches: StalledBranches::new(&dataset),
            dataset,
            ledger: NodeLedger::default(),
            next_stream_number: 0,
            load_time: start_time.elapsed(),
        })
    }

    /// Moves the store to the directory of `context`, and starts it with that context's arguments.
    pub async fn move_store(&mut self, context: &ScenarioContext, uses_volume: bool) -> Result<()> {
        self.stop_after_checkpoint().await?;
        let (directory, volume) = create_storage(context, &self.workload, uses_volume)?;
        let (node, data_directory) = (&mut self.cluster.nodes[0], directory.path().join(DATA_DIRECTORY));
        run_command(Command::new("cp").arg("-a").arg(&node.data_directory).arg(&data_directory))?;
        rustix::fs::syncfs(fs::File::open(&data_directory)?)?;
        node.data_directory = data_directory;
        node.log_path = directory.path().join("node.log");
        node.serve_arguments = context.cluster_options.serve_arguments.clone();
        self.volume = volume;
        self.directory = directory;
        self.start_node().await
    }

    pub fn get_node(&self) -> &LocalNode {
        &self.cluster.nodes[0]
    }

    pub fn get_data_directory(&self) -> &Path {
        &self.get_node().data_directory
    }

    pub fn measure_disk(&self) -> DiskUsage {
        DiskUsage::measure(self.get_data_directory())
    }

    pub fn measure_process(&mut self) -> Result<ProcessUsage> {
        self.cluster.check_nodes()?;
        ProcessUsage::measure(self.get_node().get_process_id().context("the node is down")?)
    }

    /// Runs bookings while `observe_load` runs, and stops them when it returns.
    pub async fn run_observed_load<T>(
        &mut self,
        options: &LoadOptions,
        observe_load: impl AsyncFnOnce(&mut Self, &LoadControl) -> Result<T>,
    ) -> Result<(LoadStatistics, T)> {
        self.workload.validate()?;
        // The default count barely sustains the rate, so the generator would be the bottleneck after any pause.
        let coordinator_count = matches!(options.pace, Pace::Rate(_)).then_some(PACED_COORDINATOR_COUNT);
        let options = &LoadOptions { coordinator_count, ..options.clone() };
        let directory: PathBuf = self.directory.path().join("coordinators");
        let mut generator =
            LoadGenerator::open(&self.workload, &self.cluster.get_endpoints(), directory, options).await?;
        let control = generator.start_load(self.next_stream_number);
        self.next_stream_number += generator.get_thread_count() as u64;
        let observation =
            run_with_progress(PROGRESS_PERIOD, observe_load(self, &control), create_load_describer(&control))
                .await;
        control.request_stop();
        self.cluster.check_nodes()?;
        let statistics = generator.finish_load().await?;
        ensure!(statistics.fatal_error.is_none(), "{}", statistics.fatal_error.unwrap_or_default());
        self.ledger += statistics.ledgers[0];
        Ok((statistics, observation?))
    }

    /// Runs bookings for the duration in `options`, and describes them.
    pub async fn run_load(&mut self, options: &LoadOptions) -> Result<(LoadStatistics, Figures)> {
        let observe_load = async |fixture: &mut Self, control: &LoadControl| {
            control.sleep_until(options.warm_up).await;
            let before = fixture.measure_process()?;
            control.sleep_until(UNLIMITED).await;
            Ok(fixture.measure_process()?.subtract_counters(before))
        };
        let (statistics, usage) = self.run_observed_load(options, observe_load).await?;
        let figures = describe_load(&statistics, options.duration, usage);
        Ok((statistics, figures))
    }

    /// A power loss if the node is on a volume, and otherwise SIGKILL. Either leaves a cold cache.
    pub fn crash_node(&mut self) -> Result<()> {
        self.volume.iter().try_for_each(PowerLossVolume::cut_power)?;
        self.cluster.nodes[0].kill()?;
        match &self.volume {
            Some(volume) => volume.remount(),
            None => Ok(evict_files(self.get_data_directory())?),
        }
    }

    pub fn create_admin_client(&self) -> Result<AdminClient> {
        Ok(AdminClient::new(&self.get_node().get_endpoint(), ClientOptions::default())?)
    }

    /// The next start has no log to replay.
    pub async fn stop_after_checkpoint(&mut self) -> Result<()> {
        self.create_admin_client()?.write_checkpoint().await?;
        self.cluster.stop()
    }

    /// Returns when the node answers. The new session has no reconnection backoff to wait out.
    pub async fn start_node(&mut self) -> Result<()> {
        self.cluster.nodes[0].start()?;
        self.dataset.session.client = connect_session(&mut self.cluster).await?.client;
        self.stalled_branches.session = self.dataset.session.clone();
        Ok(())
    }

    /// The median resident set after several starts with no log to replay: the cost of the data's size.
    pub async fn measure_idle_memory(&mut self) -> Result<u64> {
        let mut samples = [0; IDLE_SAMPLE_COUNT];
        for sample in &mut samples {
            self.stop_after_checkpoint().await?;
            self.start_node().await?;
            *sample = self.measure_process()?.resident_bytes;
        }
        samples.sort_unstable();
        Ok(samples[IDLE_SAMPLE_COUNT / 2])
    }

    /// Crashes the node, deletes its index, and returns the time that it takes to answer again.
    pub async fn rebuild_index(&mut self) -> Result<Duration> {
        eprintln!("Rebuilding the index from the log");
        self.crash_node()?;
        fs::remove_dir_all(self.get_data_directory().join("index"))?;
        let start_time = Instant::now();
        self.start_node().await?;
        Ok(start_time.elapsed())
    }

    /// Checks every row, and checks and resolves the stalled branches.
    pub async fn audit_node(&mut self) -> Result<ScanSummary> {
        eprintln!("Auditing every row");
        let summary = self.dataset.audit_rows(&self.ledger).await;
        let summary = self.cluster.check_nodes().and(summary).context("the audit failed")?;
        self.stalled_branches.audit_and_resolve().await.context("the audit failed")?;
        self.stalled_branches = StalledBranches::new(&self.dataset);
        Ok(summary)
    }
}

/// Bindings drop in reverse order, so the volume is unmounted before its directory is deleted.
fn create_storage(
    context: &ScenarioContext,
    workload: &Workload,
    uses_volume: bool,
) -> Result<(TempDir, Option<PowerLossVolume>)> {
    let directory = TempDir::new_in(&context.cluster_options.log_directory)?;
    let volume_directory = directory.path().join("volume");
    fs::create_dir(&volume_directory)?;
    // The image is sparse, but keeps the blocks of deleted files, so it must fit in the free space.
    let statistics = rustix::fs::statvfs(directory.path())?;
    let volume_bytes = (workload.keys_per_node * get_row_bytes(workload) * 2 + (32 << 30))
        .min((statistics.f_bavail * statistics.f_frsize).saturating_sub(SPARE_DISK_BYTES));
    let volume = uses_volume.then(|| PowerLossVolume::create(&volume_directory, volume_bytes)).transpose()?;
    Ok((directory, volume))
}

async fn connect_session(cluster: &mut LocalCluster) -> Result<NodeSession> {
    let endpoint = cluster.nodes[0].get_endpoint();
    tokio::select! {
        error = cluster.wait_for_failure() => Err(error),
        session = NodeSession::connect(&endpoint, READY_TIMEOUT) => session,
    }
}

pub fn describe_load(statistics: &LoadStatistics, duration: Duration, node_usage: ProcessUsage) -> Figures {
    let total = statistics.sum_intervals();
    let latency = total.latency.summarize_latency();
    Figures::default()
        .add_value("per_second", compute_rate(total.committed_count, duration).round())
        .add_value("p50_ms", latency.p50)
        .add_value("p99_ms", latency.p99)
        .add_value("max_ms", latency.max)
        .add_value(
            "node_cpu_us",
            (node_usage.cpu_time.as_secs_f64() * 1e7 / total.committed_count as f64).round() / 10.0,
        )
        .add_value("failed_count", statistics.failed_count)
}

pub fn describe_disk(usage: DiskUsage) -> Figures {
    Figures::default()
        .add_value("log_mib", convert_to_mib(usage.log_bytes))
        .add_value("index_mib", convert_to_mib(usage.index_bytes))
        .add_value("segment_count", usage.segment_count)
        .add_value("index_file_count", usage.index_file_count)
}
