//! Divides the bytes of segments into live, dead and pinned ones.

use itertools::Itertools;
use xalog_log::{Manifest, SegmentId};

use crate::{
    live_list::LIVE_LIST_SEGMENT_HORIZON,
    state::{
        released::OutcomeFilter,
        segments::{SegmentTable, SegmentUsage},
    },
};

/// How the bytes of segments divide.
#[derive(Default)]
pub struct SpaceUsage {
    /// Values, in-doubt prepare records and retained outcomes.
    pub live_bytes: u64,
    /// The retained outcomes among those.
    pub outcome_bytes: u64,
    pub dead_bytes: u64,
    /// Tombstones and released decisions that older segments keep alive.
    pub pinned_bytes: u64,
    /// The highest sequence number among those.
    pub pinned_sequence: u64,
}

fn measure_segment(
    segment: SegmentId,
    usage: &SegmentUsage,
    length: u64,
    min_horizon: u64,
    filter: &OutcomeFilter,
) -> SpaceUsage {
    let summary = &usage.summary;
    if summary.horizon == LIVE_LIST_SEGMENT_HORIZON {
        // Once every horizon is past its lists, each of their segments is gone or has a newer list.
        let dead_bytes = if summary.pinned_sequence < min_horizon { length } else { 0 };
        return SpaceUsage { dead_bytes, ..SpaceUsage::default() };
    }
    let mut space = SpaceUsage {
        live_bytes: (usage.live_bytes.max(0) as u64).min(length),
        pinned_sequence: summary.pinned_sequence,
        ..SpaceUsage::default()
    };
    // Framing counts as dead only in a head segment, or a new output could be a victim at once.
    space.dead_bytes = if segment.is_head() { length } else { summary.copied_bytes.min(length) }
        .saturating_sub(space.live_bytes);
    let is_released =
        summary.outcome_sample.as_ref().is_some_and(|sample| filter.is_decision_obsolete(sample));
    *if is_released { &mut space.dead_bytes } else { &mut space.live_bytes } +=
        summary.outcome_bytes.min(length);
    space.outcome_bytes = if is_released { 0 } else { summary.outcome_bytes.min(length) };
    *if summary.pinned_sequence < min_horizon { &mut space.dead_bytes } else { &mut space.pinned_bytes } +=
        summary.pinned_bytes.min(length);
    space.dead_bytes = space.dead_bytes.min(length);
    space
}

pub fn get_min_horizon(table: &SegmentTable) -> u64 {
    table.segments.values().map(|usage| usage.summary.horizon).min().unwrap_or(u64::MAX)
}

/// Calls `visitor` on each listed segment of `table`, with its length.
pub fn measure_segments(
    table: &SegmentTable,
    manifest: &Manifest,
    filter: &OutcomeFilter,
    mut visitor: impl FnMut(SegmentId, &SegmentUsage, u64, SpaceUsage),
) {
    let min_horizon = get_min_horizon(table);
    for pair in table.segments.iter().merge_join_by(&manifest.segments, |left, right| left.0.cmp(right.0)) {
        if let Some(((segment, usage), (_, length))) = pair.both() {
            // The listed length includes a record that extends its segment only once that is synced.
            let length = u64::from(*length).max(usage.live_bytes.clamp(1, u32::MAX.into()) as u64);
            visitor(*segment, usage, length, measure_segment(*segment, usage, length, min_horizon, filter));
        }
    }
}

pub fn measure_space(table: &SegmentTable, manifest: &Manifest, filter: &OutcomeFilter) -> SpaceUsage {
    let mut total = SpaceUsage::default();
    measure_segments(table, manifest, filter, |_, _, _, space| total.add_usage(&space));
    total
}

impl SpaceUsage {
    pub(super) fn add_usage(&mut self, other: &Self) {
        self.live_bytes += other.live_bytes;
        self.outcome_bytes += other.outcome_bytes;
        self.dead_bytes += other.dead_bytes;
        self.pinned_bytes += other.pinned_bytes;
        self.pinned_sequence = self.pinned_sequence.max(other.pinned_sequence);
    }
}
