//! The victims of one pass, and the bounds by which it drops tombstones and decisions.

use xalog_index::Generation;
use xalog_log::SegmentId;

use crate::state::{released::OutcomeFilter, segments::SegmentTable};

pub struct PassPlan {
    /// Oldest first, so that a decision follows its prepare record.
    pub victims: Vec<SegmentId>,
    pub output_size: u64,
    /// Bytes of victims to read per second. Steady copying delays fewer log syncs than bursts do.
    pub read_rate: f64,
    pub start: PassStart,
    /// The lowest horizon among the segments that are not victims.
    other_horizon: u64,
    victim_horizons: Vec<u64>,
    /// Sorted and disjoint.
    head_prepares: Vec<PrepareBounds>,
    sealed_prepares: Vec<PrepareBounds>,
    last_sealed_prepare: u64,
}

struct PrepareBounds {
    segment: SegmentId,
    horizon: u64,
    first: u64,
    last: u64,
}

/// The state of the store at one point in the log, taken with every branch shard locked.
pub struct PassStart {
    /// Every record before this one was applied when the pass started.
    pub horizon: u64,
    /// Taken before the pass learns that anything is live.
    pub generation: Generation,
    pub filter: OutcomeFilter,
}

impl PassPlan {
    pub fn new(
        table: &SegmentTable,
        victims: Vec<SegmentId>,
        start: PassStart,
        output_size: u64,
        read_rate: f64,
    ) -> Self {
        let others = table.segments.iter().filter(|(segment, _)| !victims.contains(segment));
        let prepare_bounds = table.segments.iter().filter_map(|(segment, usage)| {
            let (first, last) = usage.summary.prepare_sequences?;
            // A live list may have advanced the horizon of a head segment past its decisions.
            let horizon = if segment.is_head() { first } else { usage.summary.horizon };
            Some(PrepareBounds { segment: *segment, horizon, first, last })
        });
        let (head_prepares, sealed_prepares): (Vec<_>, Vec<_>) =
            prepare_bounds.partition(|bounds| bounds.segment.is_head());
        Self {
            output_size,
            read_rate,
            other_horizon: others.map(|(_, usage)| usage.summary.horizon).fold(start.horizon, u64::min),
            victim_horizons: victims.iter().map(|victim| table.segments[victim].summary.horizon).collect(),
            last_sealed_prepare: sealed_prepares.iter().map(|bounds| bounds.last).max().unwrap_or(0),
            head_prepares,
            sealed_prepares,
            victims,
            start,
        }
    }

    /// A tombstone with a lower version hides nothing once the first `copied_count` victims are gone.
    pub fn get_min_horizon(&self, copied_count: usize) -> u64 {
        self.victim_horizons[copied_count..].iter().copied().fold(self.other_horizon, u64::min)
    }

    /// Whether a copy of the prepare record may outlast the first `copied_count` victims. A segment
    /// whose horizon is past the decision was written when the branch was no longer in doubt.
    pub fn may_hold_prepare(
        &self,
        prepare_sequence: u64,
        decision_sequence: u64,
        copied_count: usize,
    ) -> bool {
        let head = self
            .head_prepares
            .get(self.head_prepares.partition_point(|bounds| bounds.last < prepare_sequence));
        let sealed =
            if prepare_sequence <= self.last_sealed_prepare { &self.sealed_prepares[..] } else { &[] };
        head.into_iter().chain(sealed).any(|bounds| {
            (bounds.first..=bounds.last).contains(&prepare_sequence)
                && bounds.horizon <= decision_sequence
                && !self.victims[..copied_count].contains(&bounds.segment)
        })
    }
}
