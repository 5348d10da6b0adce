//! Remembers key ranges that hold only tombstones, so that scans of a queue skip its consumed head.
//!
//! A range is first watched and only later confirmed. A scan that finds only tombstones in a range
//! publishes it as watched, and from then on an insert into it shortens it. That scan may have missed
//! a concurrent insert. A scan that starts after the publication cannot miss one that the watch also
//! misses, so it confirms the range.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use arc_swap::{ArcSwap, Guard};

use crate::Key;

const MAX_RANGE_COUNT: usize = 256;

pub(crate) struct DeletedRange {
    start: Key,
    /// `start..confirmed_end` holds only tombstones.
    pub confirmed_end: Key,
    /// At least `confirmed_end`, and greater than `start`.
    watched_end: Key,
    /// At least the version of each confirmed tombstone.
    pub max_version: u64,
    /// Higher for ranges that were recorded more recently.
    sequence: u64,
}

/// Disjoint ranges in key order.
#[derive(Default)]
pub(crate) struct RangeList(Vec<Arc<DeletedRange>>);

impl RangeList {
    #[inline]
    fn find_watching_index(&self, key: &[u8]) -> Option<usize> {
        let index = self.0.partition_point(|range| &*range.watched_end <= key);
        (&*self.0.get(index)?.start <= key).then_some(index)
    }

    pub fn find_confirmed(&self, key: &[u8]) -> Option<&DeletedRange> {
        self.find_watching_index(key).map(|index| &*self.0[index]).filter(|range| key < &*range.confirmed_end)
    }
}

/// A key range in which a scan found only tombstones.
pub(crate) struct Gap<'a> {
    pub start: &'a [u8],
    /// The first key that the scan skipped.
    pub first_key: &'a [u8],
    pub end: &'a [u8],
    pub max_version: u64,
}

#[derive(Default)]
pub(crate) struct DeletedRanges {
    list: ArcSwap<RangeList>,
    /// Set before the first range is published. Until then an insert need not load `list`.
    is_used: AtomicBool,
}

impl DeletedRanges {
    pub fn load_list(&self) -> Guard<Arc<RangeList>> {
        self.list.load()
    }

    /// Must be called for every insert, while the lock of its shard is held.
    #[inline]
    pub fn exclude_key(&self, key: &[u8]) {
        if !self.is_used.load(Ordering::SeqCst) || self.list.load().find_watching_index(key).is_none() {
            return;
        }
        self.list.rcu(|list| {
            let mut ranges = list.0.clone();
            if let Some(index) = list.find_watching_index(key) {
                let range = &*list.0[index];
                let (start, confirmed_end) = (range.start.clone(), key.min(&range.confirmed_end).into());
                ranges[index] =
                    Arc::new(DeletedRange { start, confirmed_end, watched_end: key.into(), ..*range });
                ranges.retain(|range| range.start < range.watched_end);
            }
            RangeList(ranges)
        });
    }

    /// `known_list` must have been loaded before the scan that found `gap` read anything.
    pub fn record_gap(&self, known_list: &RangeList, gap: &Gap) {
        if !self.is_used.load(Ordering::SeqCst) {
            self.is_used.store(true, Ordering::SeqCst);
        }
        let known_range = known_list.find_watching_index(gap.first_key).map(|index| &known_list.0[index]);
        self.list.rcu(|list| {
            let mut range = DeletedRange {
                start: gap.start.into(),
                confirmed_end: gap.start.into(),
                watched_end: gap.end.into(),
                max_version: gap.max_version,
                sequence: list.0.iter().map(|range| range.sequence + 1).max().unwrap_or(0),
            };
            // An insert into the known range since it was loaded would have replaced it.
            if let Some(known) =
                known_range.filter(|known| list.0.iter().any(|range| Arc::ptr_eq(range, known)))
            {
                if gap.start <= &*known.confirmed_end {
                    range.start = known.start.clone();
                    range.max_version = range.max_version.max(known.max_version);
                }
                range.confirmed_end = gap.end.min(&known.watched_end).into();
            }
            let mut ranges = list.0.clone();
            ranges.retain(|other| other.watched_end <= range.start || range.watched_end <= other.start);
            if ranges.len() == MAX_RANGE_COUNT {
                let oldest_sequence = ranges.iter().map(|range| range.sequence).min();
                ranges.retain(|range| Some(range.sequence) != oldest_sequence);
            }
            ranges.insert(ranges.partition_point(|other| other.start < range.start), Arc::new(range));
            RangeList(ranges)
        });
    }
}
