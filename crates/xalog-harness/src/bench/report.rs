//! The figures of one run, as JSON and as text.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::{Deserialize, Serialize};
use xalog_launcher::process::ProcessUsage;

use super::{
    booking_runner::Mode,
    commit_gaps::{GapReport, MIN_GAP, report_gaps},
    load::{LoadOptions, Pace},
    statistics::{LatencyHistogram, LatencySummary, LoadStatistics, STAGE_NAMES},
};
use crate::{
    machine::{DeviceUsage, Machine},
    workload::Workload,
};

/// The output of `xalog-harness bench --json`.
#[derive(Debug, Serialize)]
pub struct BenchReport {
    /// Counts the bookings whose last commit acknowledgement arrived in the measured time.
    pub bookings_per_second: f64,
    /// From the intended start to that acknowledgement or the failure, retries included.
    pub latency_ms: LatencySummary,
    /// From the intended start to the last vote, when the caller learns of the commit.
    pub commit_point_latency_ms: LatencySummary,
    /// Attempts after a booking's first.
    pub retry_count: u64,
    /// Bookings that were refused, failed otherwise or never started, warm-up included.
    pub failed_count: u64,
    pub audit_passed: bool,
    pub mode: Mode,
    pub rate: Option<f64>,
    pub concurrency: Option<usize>,
    pub duration_seconds: f64,
    pub node_count: usize,
    pub process_count: usize,
    pub coordinator_count: usize,
    pub committed_count: u64,
    /// Planned rollbacks, which no latency includes.
    pub rolled_back_count: u64,
    pub unstarted_count: u64,
    pub deadline_ms: f64,
    /// Commits within `deadline_ms` of their intended start. `late_count` has the others.
    pub goodput_per_second: f64,
    pub late_count: u64,
    /// Bookings that were given up after a retryable error.
    pub refused_count: u64,
    pub cold_key_refused_count: u64,
    pub refusal_latency_ms: Option<LatencySummary>,
    pub committed_latency_ms: LatencySummary,
    pub first_failure: Option<String>,
    pub branches_per_second: f64,
    /// Committed updates of the most popular key, on the node where it has the most.
    pub hottest_key_updates_per_second: Option<f64>,
    /// From the median hold time of an uncontended lock outside the run.
    pub idle_key_bound: Option<KeyBound>,
    /// The same during the run.
    pub loaded_key_bound: Option<KeyBound>,
    /// Of bookings without a key that has 0.1% or more of its node's choices. Counters do not count.
    pub cold_key_latency_ms: Option<LatencySummary>,
    /// The parts of `latency_ms`: until the `start`, the last vote (`prepare`) and the last
    /// acknowledgement (`commit`).
    pub stage_latency_ms: BTreeMap<&'static str, LatencySummary>,
    pub nodes: Option<UsageReport>,
    pub generator: UsageReport,
    /// The whole device's I/O.
    pub disk: Option<DeviceUsage>,
    pub setup_seconds: f64,
    pub audit: AuditReport,
    pub machine: Machine,
    pub start_unix_ms: u64,
    /// Intervals of 20 ms or more without a committed booking on a node, longest first. A booking on
    /// several nodes ends a gap only if it was decided in it.
    pub commit_gaps: Vec<GapReport>,
    /// From `start_unix_ms`: commits by their acknowledgement, latency and refusals by intended start.
    pub per_second: TimeSeries,
}

/// The highest rate of updates to one key that a lock hold time permits.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct KeyBound {
    pub hold_time_ms: f64,
    pub updates_per_second: f64,
    /// The hottest key's rate, divided by the bound.
    pub share_reached: f64,
}

impl KeyBound {
    fn new(hold_times: &LatencyHistogram, hottest_key_rate: Option<f64>) -> Option<Self> {
        let hold_time_ms = hold_times.summarize_latency().p50;
        hottest_key_rate.filter(|_| hold_times.get_count() > 0).map(|rate| Self {
            hold_time_ms,
            updates_per_second: divide_rounded(1e3, hold_time_ms),
            share_reached: divide_rounded(rate * hold_time_ms, 1e3),
        })
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AuditReport {
    pub row_count: u64,
    pub stalled_branch_count: u64,
    pub seconds: f64,
    pub errors: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct UsageReport {
    pub cpu_us_per_booking: f64,
    pub cpu_cores: f64,
    pub written_bytes_per_booking: f64,
    pub disk_read_bytes_per_booking: f64,
    pub peak_resident_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct TimeSeries {
    pub committed_count: Vec<u64>,
    pub p50_ms: Vec<f64>,
    pub p99_ms: Vec<f64>,
    pub cold_key_p99_ms: Vec<f64>,
    pub refused_count: Vec<u64>,
}

impl TimeSeries {
    fn new(statistics: &LoadStatistics) -> Self {
        let intervals = statistics.intervals.iter();
        let latencies = intervals.clone().map(|interval| interval.latency.summarize_latency());
        let (p50_ms, p99_ms) = latencies.map(|latency| (latency.p50, latency.p99)).unzip();
        let (committed_count, refused_count) =
            intervals.clone().map(|interval| (interval.committed_count, interval.refused_count)).unzip();
        let cold_key_p99_ms =
            intervals.map(|interval| interval.cold_key_latency.summarize_latency().p99).collect();
        Self { committed_count, p50_ms, p99_ms, cold_key_p99_ms, refused_count }
    }
}

/// What the members of a run measured, added up.
pub(super) struct Measurements {
    pub statistics: LoadStatistics,
    pub start_unix_time: Duration,
    pub duration: Duration,
    pub process_count: usize,
    pub coordinator_count: usize,
    pub node_usage: Option<ProcessUsage>,
    pub generator_usage: ProcessUsage,
    pub device_usage: Option<DeviceUsage>,
    pub setup_time: Duration,
    pub audit: AuditReport,
    pub machine: Machine,
}

/// Rounds to three decimal places. A division by zero gives 0.
pub fn divide_rounded(dividend: f64, divisor: f64) -> f64 {
    if divisor > 0.0 { (dividend / divisor * 1e3).round() / 1e3 } else { 0.0 }
}

impl UsageReport {
    pub fn new(usage: ProcessUsage, booking_count: u64, duration: Duration) -> Self {
        let divide_by_bookings = |total: f64| divide_rounded(total, booking_count as f64);
        Self {
            cpu_us_per_booking: divide_by_bookings(usage.cpu_time.as_secs_f64() * 1e6),
            cpu_cores: divide_rounded(usage.cpu_time.as_secs_f64(), duration.as_secs_f64()),
            written_bytes_per_booking: divide_by_bookings(usage.written_bytes as f64),
            disk_read_bytes_per_booking: divide_by_bookings(usage.disk_read_bytes as f64),
            peak_resident_bytes: usage.peak_resident_bytes,
        }
    }
}

impl BenchReport {
    pub(super) fn new(workload: &Workload, options: &LoadOptions, measurements: Measurements) -> Self {
        let Measurements { mut statistics, start_unix_time, duration, process_count, audit, .. } =
            measurements;
        let total = statistics.sum_intervals();
        let get_rate = |count: u64| divide_rounded(count as f64, duration.as_secs_f64());
        let report_usage = |usage| UsageReport::new(usage, total.committed_count, duration);
        let stage_latency_ms = statistics.summarize_stages();
        let is_skewed = workload.key_zipf_theta > 0.0;
        let hottest_key_update_count = statistics.hottest_key_update_counts.iter().copied().max();
        let hottest_key_rate = hottest_key_update_count.filter(|_| is_skewed).map(get_rate);
        let has_cold_bookings = is_skewed && total.cold_key_latency.get_count() > 0;
        statistics
            .intervals
            .resize_with(duration.div_duration_f64(options.interval).ceil() as usize, Default::default);
        let (rate, concurrency) = match options.pace {
            Pace::Rate(rate) => (Some(rate), None),
            Pace::Concurrency(concurrency) => (None, Some(concurrency)),
        };
        Self {
            bookings_per_second: get_rate(total.committed_count),
            latency_ms: total.latency.summarize_latency(),
            commit_point_latency_ms: statistics.commit_point_latency.summarize_latency(),
            retry_count: statistics.retry_count,
            failed_count: statistics.failed_count,
            audit_passed: audit.errors.is_empty(),
            mode: options.mode,
            rate,
            concurrency,
            duration_seconds: duration.as_secs_f64(),
            node_count: workload.node_count,
            process_count,
            coordinator_count: measurements.coordinator_count,
            committed_count: total.committed_count,
            rolled_back_count: statistics.rolled_back_count,
            unstarted_count: statistics.unstarted_count,
            deadline_ms: options.deadline.as_micros() as f64 / 1e3,
            goodput_per_second: get_rate(total.committed_count - statistics.late_count),
            late_count: statistics.late_count,
            refused_count: total.refused_count,
            cold_key_refused_count: statistics.cold_key_refused_count,
            refusal_latency_ms: (total.refused_count > 0)
                .then(|| statistics.refusal_latency.summarize_latency()),
            committed_latency_ms: statistics.committed_latency.summarize_latency(),
            first_failure: statistics.first_failure.take(),
            branches_per_second: get_rate(statistics.committed_branch_count),
            hottest_key_updates_per_second: hottest_key_rate,
            idle_key_bound: KeyBound::new(&statistics.idle_hold_times, hottest_key_rate),
            loaded_key_bound: KeyBound::new(&statistics.loaded_hold_times, hottest_key_rate),
            cold_key_latency_ms: has_cold_bookings.then(|| total.cold_key_latency.summarize_latency()),
            stage_latency_ms,
            nodes: measurements.node_usage.map(report_usage),
            generator: report_usage(measurements.generator_usage),
            disk: measurements.device_usage,
            setup_seconds: divide_rounded(measurements.setup_time.as_secs_f64(), 1.0),
            audit,
            machine: measurements.machine,
            start_unix_ms: start_unix_time.as_millis() as u64,
            commit_gaps: report_gaps(&statistics.commit_gaps, start_unix_time..start_unix_time + duration),
            per_second: TimeSeries::new(&statistics),
        }
    }
}

impl fmt::Display for LatencySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, p999, max } = self;
        write!(formatter, "p50 {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms, max {max:.2} ms")
    }
}

impl fmt::Display for UsageReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:.1} cores; a booking costs {:.1} µs of CPU and writes {:.0} bytes",
            self.cpu_cores, self.cpu_us_per_booking, self.written_bytes_per_booking
        )
    }
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_line = |label: &str, text: fmt::Arguments<'_>| writeln!(formatter, "{label:<13}{text}");
        let Self {
            bookings_per_second, branches_per_second, committed_count, rolled_back_count, audit, ..
        } = self;
        write_line(
            "Throughput",
            format_args!("{bookings_per_second:.0} bookings/s, {branches_per_second:.0} branches/s"),
        )?;
        write_line("Latency", format_args!("{}", self.latency_ms))?;
        for name in STAGE_NAMES {
            write_line(&format!("  {name}"), format_args!("{}", self.stage_latency_ms[name]))?;
        }
        write_line("Commit point", format_args!("{}", self.commit_point_latency_ms))?;
        if let Some(latency) = self.cold_key_latency_ms {
            write_line("No hot key", format_args!("{latency}"))?;
        }
        if let Some(rate) = self.hottest_key_updates_per_second {
            write_line("Hottest key", format_args!("{rate:.0} updates/s"))?;
        }
        for (bound, condition) in [(self.idle_key_bound, "idle"), (self.loaded_key_bound, "under this load")]
        {
            if let Some(KeyBound { hold_time_ms, updates_per_second: rate, share_reached }) = bound {
                let percent = 100.0 * share_reached;
                write_line(
                    "",
                    format_args!(
                        "{percent:.0}% of {rate:.0}/s: a lock is held for {hold_time_ms:.2} ms {condition}"
                    ),
                )?;
            }
        }
        write_line(
            "Bookings",
            format_args!(
                "{committed_count} committed, {rolled_back_count} rolled back as planned, {} retries, {} failed",
                self.retry_count, self.failed_count
            ),
        )?;
        let Self { deadline_ms, goodput_per_second, late_count, refused_count, .. } = self;
        write_line(
            "Goodput",
            format_args!(
                "{goodput_per_second:.0} bookings/s within {deadline_ms} ms; {late_count} committed late"
            ),
        )?;
        if let Some(latency) = self.refusal_latency_ms {
            write_line("Committed", format_args!("{}", self.committed_latency_ms))?;
            write_line("Refused", format_args!("{latency}"))?;
            write_line(
                "",
                format_args!(
                    "{refused_count} bookings, {} of them without a hot key",
                    self.cold_key_refused_count
                ),
            )?;
        }
        match self.commit_gaps.first() {
            Some(GapReport { node_index, start_seconds, duration_ms }) => write_line(
                "Longest gap",
                format_args!(
                    "no commit on node {node_index} for {duration_ms:.0} ms, at {start_seconds:.1} s"
                ),
            ),
            None => {
                write_line("Longest gap", format_args!("under {MIN_GAP:?} between the commits on each node"))
            }
        }?;
        if let Some(failure) = &self.first_failure {
            write_line("Failure", format_args!("{}", failure.escape_debug()))?;
        }
        if let Some(usage) = &self.nodes {
            write_line("Nodes", format_args!("{usage}"))?;
        }
        write_line("Generator", format_args!("{}", self.generator))?;
        if let Some(disk) = self.disk {
            let divide_by_bookings = |total: u64| divide_rounded(total as f64, *committed_count as f64);
            let [bytes, flushes, reads] =
                [disk.written_bytes, disk.flush_count, disk.read_count].map(divide_by_bookings);
            write_line(
                "Disk",
                format_args!("a booking costs {bytes:.0} written bytes, {flushes} flushes and {reads} reads"),
            )?;
        }
        write_line("Machine", format_args!("{}", self.machine))?;
        let verdict = if self.audit_passed { "passed" } else { "FAILED" };
        write_line(
            "Audit",
            format_args!(
                "{verdict}: {} rows, {} stalled branches",
                audit.row_count, audit.stalled_branch_count
            ),
        )?;
        audit.errors.iter().try_for_each(|error| write_line("", format_args!("{}", error.escape_debug())))
    }
}
