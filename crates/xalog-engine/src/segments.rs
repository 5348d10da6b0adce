//! Per-segment utilization. It only guides the choice of victims, so it may be slightly off.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
};

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use xalog_log::SegmentId;

use crate::{
    branches::AllShards,
    records::{ReplacedValue, SegmentSummary},
};

const MAX_FORWARDING_COUNT: usize = 8192;
const MAX_DEAD_OFFSET_COUNT: usize = 4 << 20;

#[derive(Default)]
struct UsageChange {
    live_bytes: i64,
    /// The first and last records appended to the segment.
    sequences: Option<(u64, u64)>,
}

pub fn extend_bounds(bounds: &mut Option<(u64, u64)>, sequence: u64) {
    let (first, last) = bounds.unwrap_or((sequence, sequence));
    *bounds = Some((first.min(sequence), last.max(sequence)));
}

/// Changes that are not in the [`SegmentTable`] yet.
#[derive(Default)]
pub struct UsageChanges {
    segments: HashMap<SegmentId, UsageChange, FixedState>,
    /// With their sizes. They are spread over many segments, so a list is cheaper to extend than a map.
    dead_values: Vec<(ReplacedValue, i64)>,
}

impl UsageChanges {
    pub fn add_record(&mut self, head: SegmentId, sequence: u64) {
        extend_bounds(&mut self.segments.entry(head).or_default().sequences, sequence);
    }

    pub fn add_live_bytes(&mut self, segment: SegmentId, byte_count: i64) {
        self.segments.entry(segment).or_default().live_bytes += byte_count;
    }

    pub fn add_dead_value(&mut self, value: ReplacedValue, byte_count: i64) {
        self.dead_values.push((value, byte_count));
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Availability {
    #[default]
    Cleanable,
    /// It is a victim or the output of a running pass.
    Busy,
    /// The cleaner could not parse it, so it stays as it is.
    Damaged,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SegmentUsage {
    /// Committed values that the index points at, and prepare records that are in doubt.
    pub live_bytes: i64,
    pub summary: SegmentSummary,
    #[serde(skip)]
    pub availability: Availability,
}

#[derive(Default, Serialize, Deserialize)]
pub struct SegmentTable {
    /// Every segment that has records and is not retired.
    pub segments: BTreeMap<SegmentId, SegmentUsage>,
    /// Victims whose survivors are relocated. The next checkpoint permits their removal.
    pub retired: Vec<SegmentId>,
    /// Maps recent victims to their outputs. A branch that read a value before it was relocated
    /// still names the victim when it commits.
    forwarding: BTreeMap<SegmentId, SegmentId>,
    /// Some of the values that commits have replaced. A location that is dead stays dead.
    #[serde(skip)]
    dead_offsets: BTreeMap<SegmentId, Vec<u32>>,
    #[serde(skip)]
    dead_offset_count: usize,
}

impl SegmentTable {
    pub fn add_head_record(&mut self, head: SegmentId, sequence: u64) {
        let summary = &mut self.segments.entry(head).or_default().summary;
        extend_bounds(&mut summary.prepare_sequences, sequence);
        (summary.horizon, _) = summary.prepare_sequences.expect("the bounds were just set");
    }

    pub fn add_live_bytes(&mut self, mut segment: SegmentId, byte_count: i64) {
        // An output is newer than its victims, so the chain ends.
        loop {
            if let Some(usage) = self.segments.get_mut(&segment) {
                usage.live_bytes = usage.live_bytes.saturating_add(byte_count);
                return;
            }
            let Some(output) = self
                .forwarding
                .get(&segment)
                .filter(|output| !output.is_head() && (segment.is_head() || **output > segment))
            else {
                return;
            };
            segment = *output;
        }
    }

    /// Unlocks the shards as soon as their changes are taken.
    pub fn collect_changes(&mut self, mut shards: AllShards<'_>) {
        let changes: Vec<UsageChanges> =
            shards.iter_mut().map(|shard| mem::take(&mut shard.usage_changes)).collect();
        drop(shards);
        // A segment may be new in one shard's changes and already have dead bytes in another's.
        for (head, change) in changes.iter().flat_map(|changes| &changes.segments) {
            if let Some((first, last)) = change.sequences {
                self.add_head_record(*head, first);
                self.add_head_record(*head, last);
            }
        }
        for UsageChanges { segments, dead_values } in changes {
            segments
                .into_iter()
                .for_each(|(segment, change)| self.add_live_bytes(segment, change.live_bytes));
            dead_values.into_iter().for_each(|(value, byte_count)| self.add_dead_value(value, byte_count));
        }
        while self.dead_offset_count > MAX_DEAD_OFFSET_COUNT {
            let oldest_segment = *self.dead_offsets.keys().next().expect("the count is not zero");
            self.take_dead_offsets(oldest_segment);
        }
    }

    fn add_dead_value(&mut self, value: ReplacedValue, byte_count: i64) {
        self.add_live_bytes(value.segment, -byte_count);
        if let Some(offset) = value.offset.filter(|_| self.segments.contains_key(&value.segment)) {
            self.dead_offsets.entry(value.segment).or_default().push(offset.get());
            self.dead_offset_count += 1;
        }
    }

    /// Returns offsets, in any order, of values in `segment` that are known to be dead.
    pub fn take_dead_offsets(&mut self, segment: SegmentId) -> Vec<u32> {
        let offsets = self.dead_offsets.remove(&segment).unwrap_or_default();
        self.dead_offset_count -= offsets.len();
        offsets
    }

    /// The part that a checkpoint stores.
    pub fn to_snapshot(&self) -> Self {
        Self {
            segments: self.segments.clone(),
            retired: self.retired.clone(),
            forwarding: self.forwarding.clone(),
            ..Self::default()
        }
    }

    pub fn retire_segment(&mut self, victim: SegmentId, output: Option<SegmentId>) {
        self.segments.remove(&victim);
        self.take_dead_offsets(victim);
        self.retired.push(victim);
        self.forwarding.extend(output.map(|output| (victim, output)));
        if self.forwarding.len() > MAX_FORWARDING_COUNT {
            let mut outputs: Vec<SegmentId> = self.forwarding.values().copied().collect();
            let median = *outputs.select_nth_unstable(MAX_FORWARDING_COUNT / 2).1;
            self.forwarding.retain(|_, output| *output > median);
        }
    }

    pub fn set_availability(&mut self, segment: SegmentId, availability: Availability) {
        self.segments.entry(segment).and_modify(|usage| usage.availability = availability);
    }
}
