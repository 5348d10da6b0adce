//! The intervals in which no booking committed on a node, such as during a failover.

use std::{
    ops::Range,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

use super::report::divide_rounded;

/// Shorter intervals are not recorded.
pub const MIN_GAP: Duration = Duration::from_millis(20);
const MAX_REPORTED_GAP_COUNT: usize = 1000;

/// Of one node. Times count from the Unix epoch, so that those of several processes are comparable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CommitGaps {
    /// Ascending. The first starts at zero.
    closed_gaps: Vec<Range<Duration>>,
    last_commit_time: Duration,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct GapReport {
    pub node_index: usize,
    /// From the end of the warm-up, like the index of a time series.
    pub start_seconds: f64,
    pub duration_ms: f64,
}

pub fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

fn intersect_gaps(left: &Range<Duration>, right: &Range<Duration>) -> Option<Range<Duration>> {
    let gap = left.start.max(right.start)..left.end.min(right.end);
    (gap.end.saturating_sub(gap.start) >= MIN_GAP).then_some(gap)
}

impl CommitGaps {
    /// The node acknowledged a commit at some time in `delivery`. That ends no gap which began meanwhile,
    /// because the booking may have waited only for another node.
    pub fn record_commit(&mut self, delivery: Range<Duration>) {
        if delivery.end >= self.last_commit_time + MIN_GAP {
            if delivery.start < self.last_commit_time {
                return;
            }
            self.closed_gaps.push(self.last_commit_time..delivery.end);
        }
        self.last_commit_time = delivery.end;
    }

    fn list_gaps(&self) -> impl Iterator<Item = Range<Duration>> {
        self.closed_gaps.iter().cloned().chain(Some(self.last_commit_time..Duration::MAX))
    }
}

/// Keeps the intervals in which neither operand has a commit.
impl std::ops::AddAssign for CommitGaps {
    fn add_assign(&mut self, other: Self) {
        let other_gaps: Vec<_> = other.list_gaps().collect();
        let mut closed_gaps = Vec::new();
        for gap in self.list_gaps() {
            let later_gaps =
                &other_gaps[other_gaps.partition_point(|other_gap| other_gap.end <= gap.start)..];
            let overlapping_gaps = later_gaps.iter().take_while(|other_gap| other_gap.start < gap.end);
            closed_gaps.extend(overlapping_gaps.filter_map(|other_gap| intersect_gaps(&gap, other_gap)));
        }
        let open_gap = closed_gaps.pop().expect("the last gaps of both have no end");
        *self = Self { closed_gaps, last_commit_time: open_gap.start };
    }
}

/// Returns the longest gaps of all `nodes` within `window`, longest first.
pub fn report_gaps(nodes: &[CommitGaps], window: Range<Duration>) -> Vec<GapReport> {
    let mut reports = Vec::new();
    for (node_index, node) in nodes.iter().enumerate() {
        reports.extend(node.list_gaps().filter_map(|gap| intersect_gaps(&gap, &window)).map(|gap| {
            GapReport {
                node_index,
                start_seconds: divide_rounded((gap.start - window.start).as_secs_f64(), 1.0),
                duration_ms: (gap.end - gap.start).as_micros() as f64 / 1e3,
            }
        }));
    }
    reports.sort_by(|left, right| right.duration_ms.total_cmp(&left.duration_ms));
    reports.truncate(MAX_REPORTED_GAP_COUNT);
    reports
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_bookings(bookings_ms: &[(u64, u64)]) -> CommitGaps {
        let mut gaps = CommitGaps::default();
        for (start, end) in bookings_ms {
            gaps.record_commit(Duration::from_millis(*start)..Duration::from_millis(*end));
        }
        gaps
    }

    #[test]
    fn a_gap_lasts_until_any_thread_delivers_a_commit_that_was_decided_in_it() {
        let mut total = CommitGaps::default();
        total += record_bookings(&[(1000, 1005), (1005, 1010), (1008, 1200), (1200, 1600)]);
        total += record_bookings(&[(1002, 1020), (1020, 1500)]);
        let reports =
            report_gaps(&[total, CommitGaps::default()], Duration::from_secs(1)..Duration::from_secs(2));
        let gaps: Vec<_> =
            reports.iter().map(|gap| (gap.node_index, gap.start_seconds, gap.duration_ms)).collect();
        assert_eq!(gaps, [(1, 0.0, 1000.0), (0, 0.02, 480.0), (0, 0.6, 400.0), (0, 0.5, 100.0)]);
    }
}
