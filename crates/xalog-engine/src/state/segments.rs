//! What is known of each segment. Utilization only guides the choice of victims, so it may be slightly off.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
};

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use xalog_log::SegmentId;

use crate::{
    format::records::{ReplacedValue, SegmentSummary, get_row_size},
    state::{
        branches::AllShards,
        liveness::{KeyHash, LivenessTracker},
    },
};

/// Usage changes take up to as many bytes as their records, so they are collected after this many.
pub const MAX_UNCOLLECTED_LOG_BYTES: u64 = 8 << 20;
const MAX_FORWARDING_COUNT: usize = 8192;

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
    /// They are spread over many segments, so a list is cheaper to extend than a map.
    dead_values: Vec<DeadValue>,
}

struct DeadValue {
    value: ReplacedValue,
    key_hash: KeyHash,
    row_size: u32,
}

impl UsageChanges {
    pub fn add_record(&mut self, head: SegmentId, sequence: u64) {
        extend_bounds(&mut self.segments.entry(head).or_default().sequences, sequence);
    }

    pub fn add_live_bytes(&mut self, segment: SegmentId, byte_count: i64) {
        self.segments.entry(segment).or_default().live_bytes += byte_count;
    }

    pub fn add_dead_value(&mut self, key: &[u8], value: ReplacedValue) {
        let (key_hash, row_size) = (KeyHash::from_key(key), get_row_size(key, value.length) as u32);
        self.dead_values.push(DeadValue { value, key_hash, row_size });
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Availability {
    #[default]
    Cleanable,
    /// It is a victim or the output of a running pass, or a target of a running sweep.
    Busy,
    /// The cleaner could not parse it, or found a live value damaged, so it stays as it is.
    Damaged,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SegmentUsage {
    /// Committed values that the index points at, and prepare records that are in doubt.
    pub live_bytes: i64,
    pub summary: SegmentSummary,
    #[serde(skip)]
    pub availability: Availability,
    /// A writer that names this segment may replace a copy of the value in another one.
    #[serde(skip)]
    may_have_moved_values: bool,
}

impl SegmentUsage {
    pub fn from_summary(summary: SegmentSummary) -> Self {
        Self { summary, ..Self::default() }
    }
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
    #[serde(skip)]
    pub liveness: LivenessTracker,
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
            dead_values.into_iter().for_each(|dead_value| self.add_dead_value(dead_value));
        }
    }

    fn add_dead_value(&mut self, DeadValue { value, key_hash, row_size }: DeadValue) {
        let mut offset = None;
        match self.segments.get_mut(&value.segment) {
            Some(usage) => {
                usage.live_bytes = usage.live_bytes.saturating_sub(row_size.into());
                offset = value.offset.filter(|_| !usage.may_have_moved_values);
            }
            None => self.add_live_bytes(value.segment, -i64::from(row_size)),
        }
        match offset {
            Some(offset) => self.liveness.add_dead_offset(value.segment, offset.get()),
            None => self.liveness.add_unlocated_key(key_hash),
        }
    }

    /// The index may now point at other copies of the values of `segment`, which stays in the table.
    pub fn record_moved_values(&mut self, segment: SegmentId) {
        self.segments.entry(segment).and_modify(|usage| usage.may_have_moved_values = true);
        self.liveness.stop_tracking(segment);
    }

    /// A live list of `segment` at `horizon` must be in a segment of this table.
    pub fn advance_horizon(&mut self, segment: SegmentId, horizon: u64) {
        let summary = &mut self.segments.get_mut(&segment).expect("a busy segment is not retired").summary;
        assert!(
            segment.is_head() || summary.prepare_sequences.is_none(),
            "the horizon of {segment} keeps the decisions of its prepare records"
        );
        summary.horizon = horizon;
    }

    /// For a pass or a sweep.
    pub fn reserve_segment(&mut self, segment: SegmentId) {
        assert!(
            self.segments[&segment].availability == Availability::Cleanable,
            "{segment} is reserved twice"
        );
        self.set_availability(segment, Availability::Busy);
        self.liveness.start_tracking(segment);
    }

    pub fn release_segment(&mut self, segment: SegmentId) {
        self.set_availability(segment, Availability::Cleanable);
        if !self.liveness.has_marks(segment) {
            self.liveness.stop_tracking(segment);
        }
    }

    /// Lets the cleaner try `segment` again, after a repair or an overwrite may have ended the damage.
    pub fn clear_damage(&mut self, segment: SegmentId) {
        if self.segments.get(&segment).is_some_and(|usage| usage.availability == Availability::Damaged) {
            self.set_availability(segment, Availability::Cleanable);
        }
    }

    pub fn has_busy_segments(&self) -> bool {
        self.segments.values().any(|usage| usage.availability == Availability::Busy)
    }

    /// The part that a checkpoint stores.
    pub fn copy_for_checkpoint(&self) -> Self {
        Self {
            segments: self.segments.clone(),
            retired: self.retired.clone(),
            forwarding: self.forwarding.clone(),
            ..Self::default()
        }
    }

    /// [`Self::record_moved_values`] for every segment.
    pub fn forget_liveness(&mut self) {
        Vec::from_iter(self.segments.keys().copied())
            .into_iter()
            .for_each(|segment| self.record_moved_values(segment));
    }

    pub fn retire_segment(&mut self, victim: SegmentId, output: Option<SegmentId>) {
        let was_busy =
            self.segments.remove(&victim).is_some_and(|usage| usage.availability == Availability::Busy);
        assert!(was_busy, "{victim} is retired, but no pass has copied it");
        self.liveness.stop_tracking(victim);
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
