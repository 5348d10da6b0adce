//! Remembers key ranges that hold only tombstones, so that scans of a queue skip its consumed head.
//!
//! A range is first watched and only later confirmed. A scan that finds only tombstones in a range
//! publishes it as watched, and from then on an insert into it shortens it. That scan may have missed
//! a concurrent insert. A scan that starts after the publication cannot miss one that the watch also
//! misses, so it confirms the range.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use arc_swap::{ArcSwap, Guard};

use crate::{Direction, Key, tuning::MAX_DELETED_RANGE_COUNT};

#[derive(Clone)]
pub(crate) struct DeletedRange {
    /// Not empty.
    watched: Range<Key>,
    /// Holds only tombstones. It is empty, or a part of `watched`.
    pub confirmed: Range<Key>,
    /// At least the version of each confirmed tombstone.
    pub max_version: u64,
    /// An insert keeps the side of the range that has this key, because a queue may grow in either direction.
    tombstone_key: Key,
    /// An estimate. Of several ranges in one gap, the one with the most tombstones is extended.
    tombstone_count: usize,
    /// Higher for ranges that were recorded more recently.
    sequence: u64,
}

fn intersect_ranges(left: &Range<Key>, right: &Range<Key>) -> Range<Key> {
    (&left.start).max(&right.start).clone()..(&left.end).min(&right.end).clone()
}

/// The ranges overlap or touch.
fn join_ranges(left: &Range<Key>, right: &Range<Key>) -> Range<Key> {
    (&left.start).min(&right.start).clone()..(&left.end).max(&right.end).clone()
}

impl DeletedRange {
    fn overlaps_range(&self, other: &Range<Key>) -> bool {
        self.watched.start < other.end && other.start < self.watched.end
    }

    fn exclude_key(&mut self, key: &[u8]) {
        if key < &*self.tombstone_key {
            self.watched.start = Direction::Ascending.get_bound_after(key);
        } else {
            self.watched.end = key.into();
        }
        self.confirmed = intersect_ranges(&self.confirmed, &self.watched);
    }

    /// `known` overlaps this new range, and had no insert since before the scan that found it.
    fn confirm_with(&mut self, known: &Self) {
        self.confirmed = intersect_ranges(&self.watched, &known.watched);
        let overlap = intersect_ranges(&self.watched, &known.confirmed);
        if !known.confirmed.is_empty() && overlap.start <= overlap.end {
            self.confirmed = join_ranges(&self.confirmed, &known.confirmed);
            self.watched = join_ranges(&self.watched, &known.confirmed);
            self.max_version = self.max_version.max(known.max_version);
        }
        self.tombstone_key = known.tombstone_key.clone();
        self.tombstone_count += known.tombstone_count;
    }
}

/// Disjoint ranges in key order.
#[derive(Default)]
pub(crate) struct RangeList(Vec<Arc<DeletedRange>>);

impl RangeList {
    #[inline]
    fn find_watching_index(&self, key: &[u8]) -> Option<usize> {
        let index = self.0.partition_point(|range| &*range.watched.end <= key);
        (&*self.0.get(index)?.watched.start <= key).then_some(index)
    }

    /// Returns the range whose confirmed part a scan enters, or is in, at `bound`.
    pub fn find_confirmed(&self, bound: &[u8], direction: Direction) -> Option<&DeletedRange> {
        let index = self.0.partition_point(|range| &*range.watched.end < bound);
        // Two ranges can touch at `bound`.
        self.0[index..].iter().take(2).map(|range| &**range).find(|range| {
            let (first_bound, last_bound) =
                direction.orient_pair(&range.confirmed.start, &range.confirmed.end);
            direction.compare_keys(first_bound, bound).is_le()
                && direction.compare_keys(bound, last_bound).is_lt()
        })
    }
}

/// A key range in which a scan found only tombstones.
pub(crate) struct Gap {
    pub range: Range<Key>,
    pub tombstone_key: Key,
    pub tombstone_count: usize,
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
                Arc::make_mut(&mut ranges[index]).exclude_key(key);
                ranges.retain(|range| !range.watched.is_empty());
            }
            RangeList(ranges)
        });
    }

    /// `known_list` must have been loaded before the scan that found `gap` read anything.
    pub fn record_gap(&self, known_list: &RangeList, gap: &Gap) {
        if !self.is_used.load(Ordering::SeqCst) {
            self.is_used.store(true, Ordering::SeqCst);
        }
        let known_ranges = known_list.0.iter().filter(|known| known.overlaps_range(&gap.range));
        let known_range = known_ranges.max_by_key(|known| known.tombstone_count);
        self.list.rcu(|list| {
            let mut range = DeletedRange {
                watched: gap.range.clone(),
                confirmed: gap.range.start.clone()..gap.range.start.clone(),
                tombstone_key: gap.tombstone_key.clone(),
                tombstone_count: gap.tombstone_count,
                max_version: gap.max_version,
                sequence: list.0.iter().map(|range| range.sequence + 1).max().unwrap_or(0),
            };
            // An insert into the known range since it was loaded would have replaced it.
            if let Some(known) =
                known_range.filter(|known| list.0.iter().any(|range| Arc::ptr_eq(range, known)))
            {
                range.confirm_with(known);
            }
            let mut ranges = list.0.clone();
            ranges.retain(|other| !other.overlaps_range(&range.watched));
            if ranges.len() == MAX_DELETED_RANGE_COUNT {
                let oldest_sequence = ranges.iter().map(|range| range.sequence).min();
                ranges.retain(|range| Some(range.sequence) != oldest_sequence);
            }
            let index = ranges.partition_point(|other| other.watched.start < range.watched.start);
            ranges.insert(index, Arc::new(range));
            RangeList(ranges)
        });
    }
}
