//! The load generator. Each of its threads owns a runtime, a coordinator and that coordinator's
//! streams, so a booking never crosses threads except for the decision log's sync.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tokio::sync::oneshot;
use xalog_coordinator::CoordinatorOptions;

use super::{
    booking_runner::Mode, commit_gaps::get_unix_time, load_thread::LoadThread, statistics::LoadStatistics,
};
use crate::workload::{Workload, list_key_shares};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pace {
    /// Open loop: bookings a second.
    Rate(f64),
    /// Closed loop: bookings in flight.
    Concurrency(usize),
}

#[derive(Clone, Debug)]
pub struct LoadOptions {
    pub mode: Mode,
    pub pace: Pace,
    pub warm_up: Duration,
    pub duration: Duration,
    /// A booking is retried for this long. One that commits later after its intended start is late.
    pub deadline: Duration,
    /// `pace` and `max_in_flight` are divided among this many processes.
    pub process_count: usize,
    pub process_index: usize,
    /// The resolution of the time series.
    pub interval: Duration,
    /// In each process. Each runs on its own thread. The default depends on `pace`.
    pub coordinator_count: Option<usize>,
    /// Of each coordinator. A node serves one stream on one core.
    pub streams_per_node: usize,
    pub tls: Option<xalog_client::TlsOptions>,
    /// Open loop: further bookings queue, and their latency keeps running. The default is the rate.
    pub max_in_flight: Option<usize>,
    /// Each coordinator keeps one transaction of its own prepared on the first node for the whole run.
    pub has_stalled_transaction: bool,
    /// The first coordinator samples the lock hold time, before the run and during it.
    pub measures_hold_time: bool,
}

impl LoadOptions {
    pub fn new(pace: Pace, duration: Duration) -> Self {
        Self {
            mode: Mode::OneShot,
            pace,
            warm_up: Duration::ZERO,
            duration,
            deadline: CoordinatorOptions::default().retry_timeout,
            process_count: 1,
            process_index: 0,
            interval: Duration::from_secs(1),
            coordinator_count: None,
            streams_per_node: 1,
            tls: None,
            max_in_flight: None,
            has_stalled_transaction: false,
            measures_hold_time: false,
        }
    }

    /// Fewer coordinators batch better, so the default is the fewest that leave each thread slack.
    pub fn get_coordinator_count(&self, workload: &Workload) -> usize {
        const BRANCH_RATE_PER_THREAD: f64 = 25_000.0;
        const BRANCHES_IN_FLIGHT_PER_THREAD: f64 = 192.0;
        const MIN_WIDE_NODE_COUNT: usize = 32;
        let branch_count = (workload.nodes_per_booking.min + workload.nodes_per_booking.max) as f64 / 2.0;
        let peak_factor = if workload.load.has_bursts() { workload.load.burst_factor.max(1.0) } else { 1.0 };
        let request_factor = match self.mode {
            // An interactive branch has twice the requests.
            Mode::Interactive => 2.0,
            // Few requests share a write; see `journal/shared-disk.md`.
            Mode::OneShot if workload.node_count >= MIN_WIDE_NODE_COUNT => 1.5,
            Mode::OneShot => 1.0,
        };
        let thread_demand = match self.pace {
            Pace::Rate(rate) => {
                rate * request_factor * estimate_branch_cost(workload) / BRANCH_RATE_PER_THREAD
            }
            Pace::Concurrency(concurrency) => {
                (concurrency as f64).min(estimate_max_running_count(workload, branch_count))
                    / BRANCHES_IN_FLIGHT_PER_THREAD
            }
        };
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let max_count = core_count.div_ceil(estimate_cores_per_thread(workload)).min(12);
        let default_count =
            ((thread_demand * branch_count * peak_factor).ceil() as usize).clamp(1, max_count);
        self.coordinator_count.unwrap_or(default_count.div_ceil(self.process_count))
    }
}

/// The cores that a request thread or a generator thread needs together with its log's writer, whose
/// share is negligible beside very large branches.
pub fn estimate_cores_per_thread(workload: &Workload) -> usize {
    const MIN_LARGE_BRANCH_COST: f64 = 12.0;
    if estimate_branch_cost(workload) >= MIN_LARGE_BRANCH_COST { 1 } else { 2 }
}

/// Further bookings only wait for a hot key, which takes no thread's time.
fn estimate_max_running_count(workload: &Workload, branch_count: f64) -> f64 {
    /// A booking's latency, in lock hold times, with some slack.
    const HOLD_TIME_COUNT: f64 = 3.0;
    let key_share = list_key_shares(workload.keys_per_node, workload.key_zipf_theta).next().unwrap_or(1.0);
    let update_count =
        branch_count * (1.0 - workload.read_only_branch_ratio) * workload.branch.updates as f64;
    HOLD_TIME_COUNT * workload.node_count as f64 / (key_share * update_count)
}

/// A generator thread's time for one branch, relative to a branch of `fleet.toml`.
fn estimate_branch_cost(workload: &Workload) -> f64 {
    let mix = workload.branch;
    let row_count = mix.scans as f64 * f64::from(mix.scan_rows);
    let operation_count = (mix.reads + mix.updates + mix.inserts + mix.deletes) as f64;
    let value_length = (workload.value_bytes.min + workload.value_bytes.max) as f64 / 2.0;
    let byte_count = (row_count + (mix.reads + mix.inserts) as f64) * value_length;
    ((operation_count + row_count / 2.0) / 6.0 + byte_count / 32_768.0).max(1.0)
}

/// Shared by the threads of one run. Times are relative to the start of the warm-up.
pub struct LoadControl {
    start_time: Instant,
    /// `start_time`, since the Unix epoch.
    pub start_unix_time: Duration,
    end_nanoseconds: AtomicU64,
    /// Bookings so far, warm-up included, for progress reports.
    pub committed_count: AtomicU64,
    pub failed_count: AtomicU64,
}

impl LoadControl {
    pub fn get_start_time(&self) -> Instant {
        self.start_time
    }

    pub fn get_elapsed(&self) -> Duration {
        self.start_time.elapsed()
    }

    pub fn get_end(&self) -> Duration {
        Duration::from_nanos(self.end_nanoseconds.load(Relaxed))
    }

    pub fn is_finished(&self) -> bool {
        self.get_elapsed() >= self.get_end()
    }

    /// Ends the run now. Bookings in flight still finish.
    pub fn request_stop(&self) {
        self.end_nanoseconds.fetch_min(self.get_elapsed().as_nanos() as u64, Relaxed);
    }

    /// Returns at `time`, or at the end of the run if that is earlier.
    pub async fn sleep_until(&self, time: Duration) {
        while let Some(remaining) = time.min(self.get_end()).checked_sub(self.get_elapsed()) {
            tokio::time::sleep(remaining.min(Duration::from_millis(50))).await;
        }
    }
}

pub(super) struct StartSignal {
    pub control: Arc<LoadControl>,
    pub stream_number: u64,
}

/// Dropping it stops the load and waits for the bookings in flight, so that none is left in doubt.
pub struct LoadGenerator {
    run_length: Duration,
    start_senders: Vec<oneshot::Sender<StartSignal>>,
    control: Option<Arc<LoadControl>>,
    result_receivers: Vec<oneshot::Receiver<Result<LoadStatistics>>>,
    threads: Vec<thread::JoinHandle<()>>,
}

impl LoadGenerator {
    /// Opens the coordinators under `directory`, which resolves what their earlier runs left in doubt.
    pub async fn open(
        workload: &Workload,
        endpoints: &[String],
        directory: PathBuf,
        options: &LoadOptions,
    ) -> Result<Self> {
        let mut generator = Self {
            run_length: options.warm_up.saturating_add(options.duration),
            start_senders: Vec::new(),
            control: None,
            result_receivers: Vec::new(),
            threads: Vec::new(),
        };
        let thread_count = options.get_coordinator_count(workload) * options.process_count;
        let key_queues = Arc::default();
        let mut ready_receivers = Vec::new();
        for thread_index in (options.process_index..thread_count).step_by(options.process_count) {
            let (ready_sender, ready_receiver) = oneshot::channel();
            let (start_sender, start_receiver) = oneshot::channel();
            let (result_sender, result_receiver) = oneshot::channel();
            let load_thread = LoadThread {
                workload: workload.clone(),
                endpoints: endpoints.to_vec(),
                directory: directory.join(format!("coordinator-{thread_index}")),
                options: options.clone(),
                thread_index,
                thread_count,
                key_queues: Arc::clone(&key_queues),
            };
            let run_thread =
                move || drop(result_sender.send(load_thread.run_load(ready_sender, start_receiver)));
            generator
                .threads
                .push(thread::Builder::new().name(format!("load-{thread_index}")).spawn(run_thread)?);
            generator.start_senders.push(start_sender);
            generator.result_receivers.push(result_receiver);
            ready_receivers.push(ready_receiver);
        }
        for (ready_receiver, result_receiver) in
            ready_receivers.into_iter().zip(&mut generator.result_receivers)
        {
            if ready_receiver.await.is_err() {
                result_receiver.await?.context("cannot open a coordinator")?;
            }
        }
        Ok(generator)
    }

    pub fn get_thread_count(&self) -> usize {
        self.threads.len()
    }

    /// The threads take consecutive stream numbers, which no inserted row may have yet.
    pub fn start_load(&mut self, first_stream_number: u64) -> Arc<LoadControl> {
        let control = Arc::new(LoadControl {
            start_time: Instant::now(),
            start_unix_time: get_unix_time(),
            end_nanoseconds: AtomicU64::new(self.run_length.as_nanos().try_into().unwrap_or(u64::MAX)),
            committed_count: AtomicU64::new(0),
            failed_count: AtomicU64::new(0),
        });
        for (sender, stream_number) in self.start_senders.drain(..).zip(first_stream_number..) {
            let _ = sender.send(StartSignal { control: control.clone(), stream_number });
        }
        self.control.insert(control).clone()
    }

    /// Waits for the end of the run and for every decision to be delivered.
    pub async fn finish_load(mut self) -> Result<LoadStatistics> {
        let mut total = LoadStatistics::default();
        for receiver in &mut self.result_receivers {
            total += receiver.await??;
        }
        Ok(total)
    }
}

impl Drop for LoadGenerator {
    fn drop(&mut self) {
        self.start_senders.clear();
        self.control.iter().for_each(|control| control.request_stop());
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
