//! Finds the writers of a range without the ordered keys of [`super::range_table`].

use itertools::Itertools;
use xalog_index::Key;

use crate::{format::keys::KeyRange, locks::LockTable};

impl LockTable {
    /// Returns the lowest `limit` keys of `range` that have a writer throughout the call, and may return others that
    /// have one at some time. It visits every lock. Unlike [`Self::find_writer_key`], it does not make each later
    /// writer keep its key in order, which suits a caller that locks thousands of keys next.
    pub fn list_first_writer_keys(&self, range: &KeyRange, limit: usize) -> Vec<Key> {
        let keys = self.lock_each_bucket().flat_map(|bucket| {
            let locks =
                bucket.locks.list_locks().filter(|lock| range.contains(&lock.key) && lock.has_writer());
            locks.map(|lock| lock.key.clone()).collect_vec()
        });
        keys.k_smallest(limit).collect()
    }
}
