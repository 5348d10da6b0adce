//! The I/O of a branch, and the restart time, in a generated store whose cleaner starts at once.

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use xalog_client::{AdminClient, Branch, Client, ClientOptions, operation};
use xalog_engine::{
    EngineOptions, Environment,
    offline::generator::{StoreShape, add_segments, generate_store},
};
use xalog_launcher::{
    cluster::{ClusterOptions, LocalCluster, LocalNode},
    process::ProcessUsage,
    session::{NodeSession, XidSequence, retry_request},
};

use super::{
    direct_load::LOCK_TIMEOUT,
    figures::{Figures, compute_rate, convert_to_mib, convert_to_milliseconds},
    fixture::{ScenarioContext, describe_disk},
    store_files::{DiskUsage, evict_files},
};
use crate::{
    bench::{pacing::PreciseTimer, report::divide_rounded, statistics::LatencyHistogram},
    machine::DeviceUsage,
};

const CONNECTION_COUNT: usize = 4;
const MAX_CONCURRENCY: usize = 256;
const RESTART_COUNT: usize = 3;
const AUDITED_ROW_COUNT: usize = 2000;
const READY_TIMEOUT: Duration = Duration::from_secs(600);
const SETTLING_TIME: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Counters with these prefixes are reported.
const METRIC_PREFIXES: [&str; 4] = ["log_", "checkpoint", "clean", "index_"];

/// The rows of a generated store.
#[derive(Clone, Copy)]
pub struct StoreOptions {
    pub row_count: u64,
    pub key_length: usize,
    pub value_length: u32,
    /// Live data in sparse segments, beside the rows. No load reads it.
    pub sparse_bytes: u64,
    pub has_deletes: bool,
    pub outcomes_per_segment: u64,
}

pub struct LoadOptions {
    /// Branches a second.
    pub rate: f64,
    pub warm_up: Duration,
    pub duration: Duration,
    pub is_group: bool,
    /// As a JTA manager does.
    pub retains_outcomes: bool,
}

impl StoreOptions {
    fn get_row_shape(&self) -> StoreShape {
        let segment_size = (self.row_count * (self.key_length as u64 + u64::from(self.value_length)) / 64)
            .clamp(64 << 10, 64 << 20);
        let shape = StoreShape::from_rows(self.row_count, self.key_length, self.value_length, segment_size);
        let outcomes_per_segment = if self.sparse_bytes == 0 { self.outcomes_per_segment } else { 0 };
        StoreShape { has_deletes: self.has_deletes, outcomes_per_segment, ..shape }
    }

    /// `data_directory` must not hold a store.
    pub async fn generate_store(&self, data_directory: &Path) -> Result<Figures> {
        let empty_shape = StoreShape { segment_count: 0, ..self.get_row_shape() };
        generate_store(&Environment::from_os(), data_directory, &EngineOptions::default(), &empty_shape)
            .await?;
        self.add_rows(data_directory)
    }

    fn add_rows(&self, data_directory: &Path) -> Result<Figures> {
        let (environment, options, start_time) =
            (Environment::from_os(), EngineOptions::default(), Instant::now());
        add_segments(&environment, data_directory, &options, &self.get_row_shape())?;
        if self.sparse_bytes > 0 {
            let shape = StoreShape {
                key_length: self.key_length + 1,
                has_deletes: self.has_deletes,
                outcomes_per_segment: self.outcomes_per_segment,
                ..StoreShape::from_sparse_bytes(self.sparse_bytes)
            };
            add_segments(&environment, data_directory, &options, &shape)?;
        }
        Ok(Figures::new("generation")
            .add_value("row_count", self.get_row_shape().get_row_count())
            .add_value("duration_ms", convert_to_milliseconds(start_time.elapsed()))
            .add_figures(describe_disk(DiskUsage::measure(data_directory))))
    }
}

/// Each branch reads and overwrites two uniformly random rows and inserts one, in two phases.
struct RowLoad {
    shape: StoreShape,
    clients: Vec<Client>,
    xids: XidSequence,
    overwritten_rows: Mutex<HashSet<u64>>,
}

impl RowLoad {
    fn build_value(&self, row_number: u64) -> Vec<u8> {
        (row_number << 1 | 1)
            .to_le_bytes()
            .into_iter()
            .cycle()
            .take(self.shape.value_length as usize)
            .collect()
    }

    /// `is_overwritten` is as of the time before the read.
    fn check_value(&self, row_number: u64, is_overwritten: bool, value: Option<&[u8]>) -> Result<()> {
        let is_original = value == Some(&vec![0; self.shape.value_length as usize]);
        ensure!(
            value == Some(&self.build_value(row_number)) || (is_original && !is_overwritten),
            "row {row_number} has the value {value:?}, and is_overwritten is {is_overwritten}"
        );
        Ok(())
    }

    /// Returns false if the branch was refused, or lost with its leader.
    async fn attempt_branch(&self) -> Result<bool> {
        let mut rows = [0; 2].map(|_| rand::random_range(0..self.shape.get_row_count()));
        rows.sort_unstable();
        let are_overwritten = rows.map(|row| self.overwritten_rows.lock().contains(&row));
        let xid = self.xids.allocate_xid();
        let reads = rows.map(|row| operation::get_for_update(self.shape.build_key(row)));
        let puts = rows.map(|row| operation::put(self.shape.build_key(row), self.build_value(row)));
        let inserted_key = [&[b'i'; 8][..], &xid.global_transaction_id].concat();
        let insert = operation::put(inserted_key, self.build_value(0));
        let client = &self.clients[rand::random_range(0..self.clients.len())];
        let mut branch = Branch::new(client, xid).with_lock_timeout(LOCK_TIMEOUT);
        let operations = reads.into_iter().chain(puts).chain([insert]).collect();
        let results = match branch.execute_and_prepare(operations, Vec::new()).await {
            Err(error) if error.is_retryable() || error.is_outcome_unknown() => {
                return retry_request(client, || branch.rollback()).await.map(|_| false);
            }
            result => result?,
        };
        for ((row, is_overwritten), result) in rows.into_iter().zip(are_overwritten).zip(results) {
            self.check_value(row, is_overwritten, result.value.as_deref())?;
        }
        retry_request(client, || branch.commit()).await?;
        self.overwritten_rows.lock().extend(rows);
        Ok(true)
    }

    async fn run_branch(&self) -> Result<()> {
        let start_time = Instant::now();
        while !self.attempt_branch().await? {
            ensure!(start_time.elapsed() < LOCK_TIMEOUT, "a branch was refused for {LOCK_TIMEOUT:?}");
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// An open loop. Latencies count from the intended start.
    async fn run_branches(
        self: &Arc<Self>,
        options: &LoadOptions,
        duration: Duration,
    ) -> Result<LatencyHistogram> {
        let (start_time, rate) = (Instant::now(), options.rate);
        let due_times = stream::try_unfold((PreciseTimer::new()?, 0), async |(timer, index): (_, u32)| {
            let due_time = start_time + Duration::from_secs_f64(f64::from(index) / rate);
            timer
                .sleep(due_time.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1)))
                .await?;
            anyhow::Ok((start_time.elapsed() < duration).then_some((due_time, (timer, index + 1))))
        });
        let run_branch = async |due_time: Instant| {
            let load = self.clone();
            let task = async move { load.run_branch().await.map(|()| due_time.elapsed()) };
            tokio::spawn(task).await?
        };
        let mut histogram = LatencyHistogram::default();
        let latencies = due_times.map_ok(run_branch).try_buffer_unordered(MAX_CONCURRENCY);
        latencies.map_ok(|latency| histogram.record_latency(latency)).try_collect::<()>().await?;
        if !options.retains_outcomes {
            self.xids.release_outcomes(&self.clients[0]).await?;
        }
        Ok(histogram)
    }

    async fn audit_rows(&self, session: &NodeSession, row_count: usize) -> Result<()> {
        let rows = Vec::from_iter(self.overwritten_rows.lock().iter().copied().take(row_count));
        let check_row = async |row| {
            self.check_value(row, true, session.get_value(&self.shape.build_key(row)).await?.as_deref())
        };
        stream::iter(rows).map(check_row).buffer_unordered(MAX_CONCURRENCY).try_collect().await
    }
}

/// The counters of one node.
struct Sample {
    process: ProcessUsage,
    device: Option<DeviceUsage>,
    /// By the name of the thread, without its number.
    written_bytes: BTreeMap<String, f64>,
    metrics: BTreeMap<String, f64>,
}

impl Sample {
    async fn measure(node: &LocalNode) -> Result<Self> {
        let process_id = node.get_process_id().context("the node is down")?;
        let mut written_bytes = BTreeMap::new();
        for path in fs::read_dir(format!("/proc/{process_id}/task"))?.flatten().map(|entry| entry.path()) {
            // The thread may have ended.
            let [Ok(name), Ok(counters)] = ["comm", "io"].map(|name| fs::read_to_string(path.join(name)))
            else {
                continue;
            };
            let bytes = counters.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse::<f64>().ok());
            let name = name.trim_end_matches(|character: char| !character.is_alphabetic());
            *written_bytes.entry(name.into()).or_default() += bytes.unwrap_or_default();
        }
        let status = AdminClient::new(&node.get_endpoint(), ClientOptions::default())?.get_status().await?;
        Ok(Self {
            process: ProcessUsage::measure(process_id)?,
            device: DeviceUsage::measure(&node.data_directory),
            written_bytes,
            metrics: status.metrics.into_iter().collect(),
        })
    }

    /// The members of a group share the device, so its counters are their mean.
    fn describe_since(&self, earlier: &Self, branch_count: f64, member_count: usize) -> Figures {
        let subtract = |later: &BTreeMap<String, f64>, earlier: &BTreeMap<String, f64>, divisor: f64| {
            let compute_change = |(name, value): (&String, &f64)| {
                (name.clone(), divide_rounded(value - earlier.get(name).unwrap_or(&0.0), divisor))
            };
            Vec::from_iter(later.iter().map(compute_change).filter(|(_, change)| *change >= 1.0))
        };
        let divide_device_count = |get_count: fn(DeviceUsage) -> u64| {
            let count = get_count(self.device?) - get_count(earlier.device?);
            Some(divide_rounded(count as f64, branch_count * member_count as f64))
        };
        let counters = subtract(&self.metrics, &earlier.metrics, 1.0).into_iter().filter(|(name, _)| {
            name.ends_with("_total") && METRIC_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
        });
        let process = self.process.subtract_counters(earlier.process);
        let written_bytes = subtract(&self.written_bytes, &earlier.written_bytes, branch_count);
        Figures::default()
            .add_value("device_reads", divide_device_count(|usage| usage.read_count))
            .add_value("device_written_bytes", divide_device_count(|usage| usage.written_bytes))
            .add_value("read_bytes", (process.disk_read_bytes as f64 / branch_count).round())
            .add_value("written_bytes", BTreeMap::from_iter(written_bytes))
            .add_value("cpu_us", (process.cpu_time.as_secs_f64() * 1e6 / branch_count).round())
            .add_value("resident_mib", convert_to_mib(process.resident_bytes))
            .add_value("counters", BTreeMap::from_iter(counters))
    }
}

/// Copies of a single node do not form a group, so each member generates the same segments from the same checkpoint.
async fn start_store(
    context: &ScenarioContext,
    store: &StoreOptions,
    is_group: bool,
) -> Result<LocalCluster> {
    let mut cluster =
        LocalCluster::start(&ClusterOptions { has_failover: is_group, ..context.cluster_options.clone() })?;
    let endpoint = cluster.get_endpoints().remove(0);
    let session = NodeSession::connect(&endpoint, READY_TIMEOUT).await?;
    session.put_value(b"first", b"").await?;
    session.put_value(b"first", b"").await?;
    let leader_index = find_leader(&mut cluster)?;
    let mut nodes = Vec::from_iter(cluster.list_processes());
    AdminClient::new(&nodes[leader_index].get_endpoint(), ClientOptions::default())?
        .write_checkpoint()
        .await?;
    let read_checkpoint = |node: &&mut LocalNode| fs::read(node.data_directory.join("index/checkpoint")).ok();
    let start_time = Instant::now();
    while HashSet::<_>::from_iter(nodes.iter().map(read_checkpoint)).len() > 1 {
        ensure!(
            start_time.elapsed() < READY_TIMEOUT,
            "the members' checkpoints differ after {READY_TIMEOUT:?}"
        );
        tokio::time::sleep(SETTLING_TIME).await;
    }
    // For the end of a follower's installation.
    tokio::time::sleep(SETTLING_TIME).await;
    nodes.iter().try_for_each(|node| node.pause())?;
    nodes.iter_mut().try_for_each(|node| node.kill())?;
    for node in &nodes {
        context.report_figures(store.add_rows(&node.data_directory)?)?;
        evict_files(&node.data_directory)?;
    }
    nodes.iter_mut().try_for_each(|node| node.start())?;
    find_leader(&mut cluster).map(|_| cluster)
}

fn find_leader(cluster: &mut LocalCluster) -> Result<usize> {
    cluster.groups.first_mut().map_or(Ok(0), |group| group.wait_for_redundancy())
}

/// Figures of the device, of threads and of CPU time are for one branch.
pub async fn measure_large_store(
    context: &ScenarioContext,
    store: &StoreOptions,
    options: &LoadOptions,
) -> Result<()> {
    let mut cluster = start_store(context, store, options.is_group).await?;
    let endpoint = cluster.get_endpoints().remove(0);
    let connect_session = async || NodeSession::connect(&endpoint, READY_TIMEOUT).await;
    let sessions = try_join_all((0..CONNECTION_COUNT).map(|_| connect_session())).await?;
    let load = Arc::new(RowLoad {
        shape: store.get_row_shape(),
        clients: sessions.into_iter().map(|session| session.client).collect(),
        xids: XidSequence::default(),
        overwritten_rows: Mutex::default(),
    });
    load.run_branches(options, options.warm_up).await?;

    let leader_index = find_leader(&mut cluster)?;
    let mut nodes = Vec::from_iter(cluster.list_processes());
    let earlier = Sample::measure(nodes[leader_index]).await?;
    let histogram = load.run_branches(options, options.duration).await?;
    let (later, latency) = (Sample::measure(nodes[leader_index]).await?, histogram.summarize_latency());
    let figures = Figures::new("large store")
        .add_value("per_second", compute_rate(histogram.get_count(), options.duration).round())
        .add_value("has_kept_leader", later.metrics.get("serving") == Some(&1.0))
        .add_value("p50_ms", latency.p50)
        .add_value("p99_ms", latency.p99)
        .add_figures(later.describe_since(&earlier, histogram.get_count() as f64, nodes.len()))
        .add_figures(describe_disk(DiskUsage::measure(&nodes[leader_index].data_directory)));

    let mut restart_times = Vec::new();
    for _ in 0..RESTART_COUNT {
        nodes.iter_mut().try_for_each(|node| node.kill())?;
        nodes.iter().try_for_each(|node| evict_files(&node.data_directory))?;
        let start_time = Instant::now();
        nodes.iter_mut().try_for_each(|node| node.start())?;
        let session = connect_session().await?;
        load.audit_rows(&session, 1).await?;
        restart_times.push(convert_to_milliseconds(start_time.elapsed()));
        load.audit_rows(&session, AUDITED_ROW_COUNT).await?;
    }
    context.report_figures(figures.add_value("restart_ms", restart_times))
}
