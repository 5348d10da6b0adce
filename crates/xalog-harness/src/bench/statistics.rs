//! Counts and latency histograms that add up over threads and processes.

use std::{collections::BTreeMap, ops::AddAssign, time::Duration};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::{commit_gaps::CommitGaps, ledger::NodeLedger};

/// The consecutive parts of a committed booking's latency. `BenchReport` defines them.
pub const STAGE_NAMES: [&str; 3] = ["start", "prepare", "commit"];

/// Microseconds, to two significant digits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct LatencyHistogram(Histogram<u64>);

/// Milliseconds. Each is the upper bound of its histogram bucket, at most 1% too high.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LatencySummary {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl LatencyHistogram {
    pub fn record_latency(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram resizes");
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub fn summarize_latency(&self) -> LatencySummary {
        let get_quantile = |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3;
        LatencySummary {
            p50: get_quantile(0.5),
            p99: get_quantile(0.99),
            p999: get_quantile(0.999),
            max: get_quantile(1.0),
        }
    }
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 digits are supported"))
    }
}

impl AddAssign for LatencyHistogram {
    fn add_assign(&mut self, other: Self) {
        self.0.add(other.0).expect("the histogram resizes");
    }
}

impl From<LatencyHistogram> for Vec<(u64, u64)> {
    fn from(histogram: LatencyHistogram) -> Self {
        histogram
            .0
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}

impl From<Vec<(u64, u64)>> for LatencyHistogram {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        for (value, count) in buckets {
            histogram.0.record_n(value, count).expect("the histogram resizes");
        }
        histogram
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IntervalStatistics {
    /// Bookings whose commit was acknowledged in the interval.
    pub committed_count: u64,
    /// Of the bookings whose intended start lies in the interval.
    pub latency: LatencyHistogram,
    /// Of those among them without a hot key.
    pub cold_key_latency: LatencyHistogram,
    /// Those among them whose last attempt ended with a retryable error.
    pub refused_count: u64,
}

impl AddAssign for IntervalStatistics {
    fn add_assign(&mut self, other: Self) {
        self.committed_count += other.committed_count;
        self.latency += other.latency;
        self.cold_key_latency += other.cold_key_latency;
        self.refused_count += other.refused_count;
    }
}

/// Only `ledgers`, `commit_gaps`, `failed_count` and the messages include the warm-up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadStatistics {
    pub intervals: Vec<IntervalStatistics>,
    pub committed_latency: LatencyHistogram,
    pub commit_point_latency: LatencyHistogram,
    pub refusal_latency: LatencyHistogram,
    /// Of committed bookings, in the order of [`STAGE_NAMES`].
    pub stage_latencies: [LatencyHistogram; STAGE_NAMES.len()],
    pub idle_hold_times: LatencyHistogram,
    pub loaded_hold_times: LatencyHistogram,
    pub committed_branch_count: u64,
    pub rolled_back_count: u64,
    pub retry_count: u64,
    /// The commits in `intervals` that were acknowledged after their deadline.
    pub late_count: u64,
    pub cold_key_refused_count: u64,
    /// Includes `unstarted_count`.
    pub failed_count: u64,
    /// Bookings of an open-loop run that were still queued behind the in-flight limit at its end.
    pub unstarted_count: u64,
    /// For each node.
    pub hottest_key_update_counts: Vec<u64>,
    pub ledgers: Vec<NodeLedger>,
    pub commit_gaps: Vec<CommitGaps>,
    /// Why the first failed booking failed.
    pub first_failure: Option<String>,
    /// A wrong answer or an error that no retry can fix. It ends the run.
    pub fatal_error: Option<String>,
}

impl LoadStatistics {
    pub fn get_interval(&mut self, index: usize) -> &mut IntervalStatistics {
        if index >= self.intervals.len() {
            self.intervals.resize_with(index + 1, Default::default);
        }
        &mut self.intervals[index]
    }

    /// `times` has the start of each stage, and then the end of the last.
    pub fn record_stages(&mut self, times: [Duration; STAGE_NAMES.len() + 1]) {
        self.committed_latency.record_latency(times[STAGE_NAMES.len()] - times[0]);
        for (latency, bounds) in self.stage_latencies.iter_mut().zip(times.windows(2)) {
            latency.record_latency(bounds[1] - bounds[0]);
        }
    }

    pub fn summarize_stages(&self) -> BTreeMap<&'static str, LatencySummary> {
        STAGE_NAMES
            .into_iter()
            .zip(self.stage_latencies.iter().map(LatencyHistogram::summarize_latency))
            .collect()
    }

    pub fn sum_intervals(&self) -> IntervalStatistics {
        let mut total = IntervalStatistics::default();
        self.intervals.iter().for_each(|interval| total += interval.clone());
        total
    }
}

impl AddAssign for LoadStatistics {
    fn add_assign(&mut self, other: Self) {
        add_elements(&mut self.intervals, other.intervals);
        self.committed_latency += other.committed_latency;
        self.commit_point_latency += other.commit_point_latency;
        self.refusal_latency += other.refusal_latency;
        self.stage_latencies
            .iter_mut()
            .zip(other.stage_latencies)
            .for_each(|(total, addend)| *total += addend);
        self.idle_hold_times += other.idle_hold_times;
        self.loaded_hold_times += other.loaded_hold_times;
        self.committed_branch_count += other.committed_branch_count;
        self.rolled_back_count += other.rolled_back_count;
        self.retry_count += other.retry_count;
        self.late_count += other.late_count;
        self.cold_key_refused_count += other.cold_key_refused_count;
        self.failed_count += other.failed_count;
        self.unstarted_count += other.unstarted_count;
        add_elements(&mut self.hottest_key_update_counts, other.hottest_key_update_counts);
        add_elements(&mut self.ledgers, other.ledgers);
        add_elements(&mut self.commit_gaps, other.commit_gaps);
        self.first_failure = self.first_failure.take().or(other.first_failure);
        self.fatal_error = self.fatal_error.take().or(other.fatal_error);
    }
}

/// Adds element by element. Missing elements count as zero.
fn add_elements<T: AddAssign + Default>(totals: &mut Vec<T>, addends: Vec<T>) {
    totals.resize_with(totals.len().max(addends.len()), T::default);
    totals.iter_mut().zip(addends).for_each(|(total, addend)| *total += addend);
}
