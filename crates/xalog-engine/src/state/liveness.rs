//! Commits and overwrites that this process has applied, which spare the cleaner its index lookups.
//!
//! The invariant: **if a segment's history lists the commit of a record, it also lists every row value of
//! that record that is dead.** A later writer of the key locks it after that commit, so in this process,
//! and names the location that the index held under its lock. Only a pass over this segment changes that
//! location, and a history takes no more commits once a pass has started. A history may be dropped whole.

use std::collections::BTreeMap;

use xalog_log::{Record, SegmentId};

/// The commit of the writes in one record.
#[derive(Clone, Copy)]
pub struct Commit {
    pub record_offset: u32,
    /// The commit's sequence number less the record's.
    pub sequence_distance: u32,
}

/// Both lists are in any order.
#[derive(Default)]
pub struct SegmentHistory {
    pub commits: Vec<Commit>,
    /// A location that is dead stays dead.
    pub dead_offsets: Vec<u32>,
}

impl SegmentHistory {
    fn get_memory_bytes(&self) -> usize {
        self.commits.capacity() * size_of::<Commit>() + self.dead_offsets.capacity() * size_of::<u32>()
    }
}

/// Grows by a quarter, because doubling would waste a third of the memory limit.
fn append_items<T: Copy>(items: &mut Vec<T>, new_items: &[T]) {
    if items.capacity() - items.len() < new_items.len() {
        items.reserve_exact(new_items.len().max(items.len() / 4));
    }
    items.extend_from_slice(new_items);
}

#[derive(Default)]
pub struct Histories {
    pub max_bytes: usize,
    segments: BTreeMap<SegmentId, SegmentHistory>,
    memory_bytes: usize,
    eviction_count: u32,
}

impl Histories {
    /// `events` holds all events of `segment` since the previous call, up to one point in the log.
    pub fn add_events(&mut self, segment: SegmentId, events: &SegmentHistory) {
        if events.commits.is_empty() && events.dead_offsets.is_empty() {
            return;
        }
        let history = self.segments.entry(segment).or_default();
        self.memory_bytes -= history.get_memory_bytes();
        append_items(&mut history.commits, &events.commits);
        append_items(&mut history.dead_offsets, &events.dead_offsets);
        self.memory_bytes += history.get_memory_bytes();
        // Pseudorandom, because the oldest segments are the next victims, or are never cleaned at all.
        while self.memory_bytes > self.max_bytes {
            self.eviction_count = self.eviction_count.wrapping_add(1);
            let fraction = u64::from(self.eviction_count.wrapping_mul(0x9e37_79b9));
            let index = (fraction * self.segments.len() as u64) >> 32;
            let evicted = *self.segments.keys().nth(index as usize).expect("the index is below the length");
            self.take_history(evicted);
        }
    }

    pub fn take_history(&mut self, segment: SegmentId) -> SegmentHistory {
        let history = self.segments.remove(&segment).unwrap_or_default();
        self.memory_bytes -= history.get_memory_bytes();
        history
    }
}

/// Answers queries about one segment. Their offsets must ascend.
#[derive(Default)]
pub struct HistoryCursor {
    /// Sorted by descending offset. Entries below the latest query are removed.
    remaining: SegmentHistory,
}

impl HistoryCursor {
    pub fn new(mut history: SegmentHistory) -> Self {
        history.commits.sort_unstable_by_key(|commit| !commit.record_offset);
        history.dead_offsets.sort_unstable_by_key(|offset| !offset);
        Self { remaining: history }
    }

    /// The version of the writes in `record`, if their commit is listed.
    pub fn find_version(&mut self, record: &Record<'_>) -> Option<u64> {
        let (commits, offset) = (&mut self.remaining.commits, record.location.offset);
        while commits.pop_if(|commit| commit.record_offset < offset).is_some() {}
        let commit = commits.last().filter(|commit| commit.record_offset == offset)?;
        Some(record.sequence.wrapping_add(commit.sequence_distance.into()))
    }

    pub fn is_dead(&mut self, value_offset: u32) -> bool {
        let offsets = &mut self.remaining.dead_offsets;
        while offsets.pop_if(|offset| *offset < value_offset).is_some() {}
        offsets.last() == Some(&value_offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_keeps_the_memory_limit_and_every_overwrite_that_follows_a_listed_commit() {
        let mut histories = Histories { max_bytes: 20_000, ..Histories::default() };
        for offset in 1..=1000 {
            for segment in (0..20).map(SegmentId) {
                // Each value is overwritten one collection after its commit.
                let commits = vec![Commit { record_offset: offset, sequence_distance: 0 }];
                histories.add_events(segment, &SegmentHistory { commits, dead_offsets: vec![offset - 1] });
                let actual_bytes: usize = histories.segments.values().map(|h| h.get_memory_bytes()).sum();
                assert!(actual_bytes == histories.memory_bytes && actual_bytes <= 20_000);
            }
        }
        let mut commit_count = 0;
        for history in (0..20).map(|number| histories.take_history(SegmentId(number))) {
            commit_count += history.commits.len();
            for Commit { record_offset, .. } in history.commits {
                assert_eq!(history.dead_offsets.contains(&record_offset), record_offset < 1000);
            }
        }
        assert!(commit_count > 500, "{commit_count} commits remain");
        assert_eq!(histories.memory_bytes, 0);
    }
}
