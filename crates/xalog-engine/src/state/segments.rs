//! Per-segment utilization. It only guides the choice of victims, so it may be slightly off.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
    num::NonZeroU32,
};

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use xalog_log::{Location, SegmentId};

use crate::{
    format::records::{ReplacedValue, SegmentSummary},
    state::{
        branches::AllShards,
        liveness::{Commit, Histories, SegmentHistory},
    },
};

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
    events: Vec<(SegmentId, Event)>,
}

enum Event {
    Commit(Commit),
    DeadValue { offset: Option<NonZeroU32>, byte_count: u32 },
}

impl UsageChanges {
    pub fn add_record(&mut self, head: SegmentId, sequence: u64) {
        extend_bounds(&mut self.segments.entry(head).or_default().sequences, sequence);
    }

    pub fn add_live_bytes(&mut self, segment: SegmentId, byte_count: i64) {
        self.segments.entry(segment).or_default().live_bytes += byte_count;
    }

    pub fn add_dead_value(&mut self, value: ReplacedValue, byte_count: i64) {
        self.events
            .push((value.segment, Event::DeadValue { offset: value.offset, byte_count: byte_count as u32 }));
    }

    /// The writes of the record at `location` were committed `sequence_distance` records after it. A replay
    /// must not call this, because the log lacks the offsets of the values that it overwrites.
    pub fn add_commit(&mut self, location: Location, sequence_distance: u64) {
        if let Ok(sequence_distance) = sequence_distance.try_into() {
            let commit = Commit { record_offset: location.offset, sequence_distance };
            self.events.push((location.segment, Event::Commit(commit)));
        }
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
    /// A pass may have moved some of its values, so their overwrites no longer name this segment.
    #[serde(skip)]
    was_copied: bool,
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
    pub histories: Histories,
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
        let mut totals: HashMap<SegmentId, (i64, SegmentHistory), FixedState> = HashMap::default();
        for UsageChanges { segments, events } in changes {
            for (segment, change) in segments {
                totals.entry(segment).or_default().0 += change.live_bytes;
            }
            for (segment, event) in events {
                let (live_bytes, history) = totals.entry(segment).or_default();
                match event {
                    Event::Commit(commit) => history.commits.push(commit),
                    Event::DeadValue { offset, byte_count } => {
                        *live_bytes -= i64::from(byte_count);
                        history.dead_offsets.extend(offset.map(NonZeroU32::get));
                    }
                }
            }
        }
        for (segment, (live_bytes, events)) in totals {
            self.add_live_bytes(segment, live_bytes);
            if self.segments.get(&segment).is_some_and(|usage| !usage.was_copied) {
                self.histories.add_events(segment, &events);
            }
        }
    }

    /// Returns the history of `victim` as of the latest [`Self::collect_changes`], and ends it.
    pub fn start_copy(&mut self, victim: SegmentId) -> SegmentHistory {
        self.segments.entry(victim).and_modify(|usage| usage.was_copied = true);
        self.histories.take_history(victim)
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
        self.histories.take_history(victim);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::branches::BranchTable;

    #[test]
    fn a_history_takes_no_commit_after_a_pass_has_started() {
        let (mut table, branches) = (SegmentTable::default(), BranchTable::default());
        table.histories.max_bytes = 1 << 20;
        let location = Location { segment: SegmentId(0), offset: 40 };
        let commit_counts = [1, 2].map(|sequence| {
            let mut shards = branches.lock_all_shards();
            shards[0].usage_changes.add_record(location.segment, sequence);
            shards[0].usage_changes.add_commit(location, 0);
            table.collect_changes(shards);
            table.start_copy(location.segment).commits.len()
        });
        assert_eq!(commit_counts, [1, 0]);
    }
}
