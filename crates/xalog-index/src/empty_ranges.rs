//! Remembers key ranges in which the runs of one tree have no entry at all.
//!
//! New XIDs and new rows usually ascend within each client, so they fall between the last key of that
//! client and the first of the next. One comparison then replaces a search in every run. Only a flush
//! adds keys to a tree, and it starts a new list, so a list is true of every tree that shares it.

use std::sync::atomic::{AtomicU32, Ordering};

use arc_swap::ArcSwap;
use xalog_platform::file_system::ReadMode;

use crate::{
    Direction, Key,
    cursor::MergeCursor,
    key::compare_keys,
    storage::Storage,
    tree::Run,
    tuning::{EMPTY_RANGE_SAMPLING_INTERVAL, MAX_EMPTY_RANGE_SEEK_COUNT},
};

#[derive(Clone)]
struct EmptyRange {
    start: Key,
    /// The first key of the tree after `start`, if there is one.
    end: Option<Key>,
}

#[derive(Default)]
pub(crate) struct EmptyRanges {
    /// Disjoint, and in key order.
    ranges: ArcSwap<Vec<EmptyRange>>,
    seek_count: AtomicU32,
}

/// Returns the index of the first range that ends after `key`.
#[inline]
fn find_range_index(ranges: &[EmptyRange], key: &[u8]) -> usize {
    ranges.partition_point(|range| range.end.as_ref().is_some_and(|end| compare_keys(end, key).is_le()))
}

impl EmptyRanges {
    #[inline]
    pub fn contains(&self, key: &[u8]) -> bool {
        let ranges = self.ranges.load();
        ranges
            .get(find_range_index(&ranges, key))
            .is_some_and(|range| compare_keys(&range.start, key).is_le())
    }

    /// May add the range that starts at `key`. `runs` must be all runs of a tree that has this list.
    /// It never waits for the disk.
    pub fn sample_absent_key(&self, storage: &Storage, runs: &[Run], key: &[u8], hash: u64) {
        let add_seek = |count| (count < MAX_EMPTY_RANGE_SEEK_COUNT).then_some(count + 1);
        if !hash.is_multiple_of(EMPTY_RANGE_SAMPLING_INTERVAL)
            || self.seek_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_seek).is_err()
        {
            return;
        }
        let runs = runs.iter().map(|run| run.select_tables(key, None));
        // A damaged block is reported by a read that needs it.
        let Ok(cursor) = MergeCursor::seek(storage, runs, key, Direction::Ascending, ReadMode::CachedOnly)
        else {
            return;
        };
        let range = EmptyRange { start: key.into(), end: cursor.peek_key().map(Key::from) };
        self.ranges.rcu(|ranges| {
            let mut ranges = Vec::clone(ranges);
            let index = find_range_index(&ranges, key);
            match ranges.get_mut(index) {
                // The union of two empty ranges that touch is empty.
                Some(next) if range.end.as_ref().is_none_or(|end| next.start <= *end) => {
                    next.start = next.start.clone().min(range.start.clone());
                }
                _ => ranges.insert(index, range.clone()),
            }
            ranges
        });
    }
}
