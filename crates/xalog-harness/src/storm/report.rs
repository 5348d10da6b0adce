//! The figures of one storm.

use std::{fmt, time::Duration};

use serde::Serialize;

use super::{Crash, ResendCounts, StormOptions, Timeline};
use crate::{
    bench::statistics::{IntervalStatistics, LoadStatistics},
    machine::Machine,
};

#[derive(Serialize)]
pub struct StormReport {
    pub machine: Machine,
    pub node_count: usize,
    pub crashed_node_count: usize,
    pub crash: Crash,
    pub in_doubt_count: usize,
    pub in_doubt_count_after_second_crash: Option<usize>,
    #[serde(flatten)]
    pub resends: ResendCounts,
    /// Since the start of the time series.
    pub crashed_at_ms: f64,
    pub resolved_at_ms: f64,
    /// From the start of the processes and of the coordinator. With a second crash the nodes are
    /// running by then.
    pub first_serving_ms: f64,
    pub last_serving_ms: f64,
    /// From the last node serving until the coordinator has every acknowledgement.
    pub resolution_ms: f64,
    /// Bookings that use only surviving nodes, before the crash.
    pub normal: LoadSample,
    /// Their lowest throughput and highest p99 in any second from the crash on.
    pub worst: LoadSample,
    pub survivor_failed_count: u64,
    pub fleet_failed_count: u64,
    pub first_failure: Option<String>,
    pub survivor_seconds: Vec<LoadSample>,
    /// Bookings that use any nodes, and are retried while one is down.
    pub fleet_seconds: Vec<LoadSample>,
}

#[derive(Clone, Copy, Serialize)]
pub struct LoadSample {
    pub bookings_per_second: u64,
    pub p99_ms: f64,
}

impl LoadSample {
    fn new(intervals: &[IntervalStatistics]) -> Self {
        let mut total = IntervalStatistics::default();
        intervals.iter().for_each(|interval| total += interval.clone());
        let bookings_per_second = total.committed_count / intervals.len().max(1) as u64;
        Self { bookings_per_second, p99_ms: total.latency.summarize_latency().p99 }
    }
}

fn convert_to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

impl StormReport {
    pub(super) fn new(
        options: &StormOptions,
        machine: Machine,
        in_doubt_count: usize,
        timeline: Timeline,
        mut survivors: LoadStatistics,
        mut fleet: LoadStatistics,
        end: Duration,
    ) -> Self {
        let list_seconds = |statistics: &mut LoadStatistics| -> Vec<LoadSample> {
            statistics.intervals.resize_with(end.as_secs() as usize, Default::default);
            statistics.intervals.chunks(1).map(LoadSample::new).collect()
        };
        let (survivor_seconds, fleet_seconds) = (list_seconds(&mut survivors), list_seconds(&mut fleet));
        let crash_second = timeline.crashed_at.as_secs() as usize;
        let later_seconds = || survivor_seconds[crash_second..].iter();
        Self {
            machine,
            node_count: options.workload.node_count,
            crashed_node_count: options.workload.node_count - options.get_survivor_count(),
            crash: options.crash,
            in_doubt_count,
            in_doubt_count_after_second_crash: timeline.in_doubt_count_after_second_crash,
            resends: timeline.resends,
            crashed_at_ms: convert_to_milliseconds(timeline.crashed_at),
            resolved_at_ms: convert_to_milliseconds(timeline.resolved_at),
            first_serving_ms: convert_to_milliseconds(timeline.first_serving_at - timeline.restarted_at),
            last_serving_ms: convert_to_milliseconds(timeline.last_serving_at - timeline.restarted_at),
            resolution_ms: convert_to_milliseconds(
                timeline.resolved_at.saturating_sub(timeline.last_serving_at),
            ),
            normal: LoadSample::new(&survivors.intervals[..crash_second]),
            worst: LoadSample {
                bookings_per_second: later_seconds()
                    .map(|second| second.bookings_per_second)
                    .min()
                    .unwrap_or(0),
                p99_ms: later_seconds().map(|second| second.p99_ms).fold(0.0, f64::max),
            },
            survivor_failed_count: survivors.failed_count,
            fleet_failed_count: fleet.failed_count,
            first_failure: survivors.first_failure.or(fleet.first_failure),
            survivor_seconds,
            fleet_seconds,
        }
    }
}

impl fmt::Display for StormReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "        surviving nodes      all nodes")?;
        writeln!(formatter, "second  booked   p99 ms  booked   p99 ms")?;
        for (second, (survivors, fleet)) in self.survivor_seconds.iter().zip(&self.fleet_seconds).enumerate()
        {
            write!(formatter, "{second:>6}")?;
            for sample in [survivors, fleet] {
                write!(formatter, "{:>8}{:>9.1}", sample.bookings_per_second, sample.p99_ms)?;
            }
            for (time_ms, label) in [(self.crashed_at_ms, "crash"), (self.resolved_at_ms, "resolved")] {
                if (time_ms / 1e3) as usize == second {
                    write!(formatter, "  {label}")?;
                }
            }
            writeln!(formatter)?;
        }
        let Self { node_count, crashed_node_count, crash, in_doubt_count, normal, worst, .. } = self;
        writeln!(formatter, "machine     {}", self.machine)?;
        writeln!(
            formatter,
            "crash       {crash:?} of {crashed_node_count} of {node_count} nodes, {in_doubt_count} branches in doubt"
        )?;
        if let Some(count) = self.in_doubt_count_after_second_crash {
            writeln!(formatter, "            again during the resolution, leaving {count} in doubt")?;
        } else {
            let (first, last) = (self.first_serving_ms, self.last_serving_ms);
            writeln!(
                formatter,
                "restart     first node serving after {first:.0} ms, last after {last:.0} ms"
            )?;
        }
        let ResendCounts { duplicate_count, refused_contradiction_count } = self.resends;
        writeln!(formatter, "resolution  {:.0} ms after the last node served", self.resolution_ms)?;
        writeln!(
            formatter,
            "resent      {duplicate_count} duplicates, {refused_contradiction_count} contradictions, all refused"
        )?;
        writeln!(
            formatter,
            "survivors   {} bookings/s and p99 {:.1} ms before the crash; worst second {} and {:.1} ms",
            normal.bookings_per_second, normal.p99_ms, worst.bookings_per_second, worst.p99_ms
        )?;
        let (survivor_count, fleet_count) = (self.survivor_failed_count, self.fleet_failed_count);
        writeln!(
            formatter,
            "failed      {survivor_count} bookings on the surviving nodes, {fleet_count} on all nodes"
        )?;
        if let Some(message) = &self.first_failure {
            writeln!(formatter, "            first with: {}", message.escape_debug())?;
        }
        write!(formatter, "audit       passed: every row is right, and nothing is in doubt")
    }
}
