//! Looks up many keys together, one run at a time, so that their cache misses overlap.

use std::sync::Arc;

use xalog_platform::file_system::ReadMode;
use xalog_platform::prefetch::prefetch_for_write;

use crate::{
    Entry, Generation, Index, IndexError,
    cache::pin_epoch,
    key::{compare_keys, get_key_space, hash_key},
    memtable::get_shard_index,
    shard::MAX_PREFETCHED_KEY_COUNT,
    table::{FilterHash, FoundPartition, Table},
    tree::{IndexLayout, Run},
};

/// The filter lines of this many keys stay in the first-level cache until they are tested.
pub(crate) const GROUP_SIZE: usize = 256;

#[derive(Clone, Copy)]
pub(crate) struct Lookup<'a> {
    pub key: &'a [u8],
    pub hash: u64,
    pub result_index: usize,
}

type LookupResult = Result<Option<Entry>, IndexError>;

impl Index {
    /// Like [`Self::get`] for each of `keys`, which are unlikely to be read again: it bypasses the row
    /// cache.
    pub fn peek_all(&self, keys: &[&[u8]], mode: ReadMode) -> Vec<LookupResult> {
        let mut results: Vec<LookupResult> = keys.iter().map(|_| Ok(None)).collect();
        for (keys, results) in keys.chunks(GROUP_SIZE).zip(results.chunks_mut(GROUP_SIZE)) {
            let create_lookup = |(result_index, key)| Lookup { key, hash: hash_key(key), result_index };
            let lookups: Vec<Lookup> = keys.iter().copied().enumerate().map(create_lookup).collect();
            // The shards come first: an entry that has left one is in every later layout.
            let lookups = self.search_shards(&lookups, results);
            let on_found = |index: usize, found: Result<Entry, _>| results[index] = found.map(Some);
            self.search_layout_for_all(self.layout.load_full(), lookups, Generation(0), mode, on_found);
        }
        results
    }

    /// Returns the lookups that found nothing.
    fn search_shards<'a>(&self, lookups: &[Lookup<'a>], results: &mut [LookupResult]) -> Vec<Lookup<'a>> {
        let mut remaining = Vec::with_capacity(lookups.len());
        for group in lookups.chunks(MAX_PREFETCHED_KEY_COUNT) {
            group.iter().for_each(|lookup| prefetch_for_write(&*self.shards[get_shard_index(lookup.hash)]));
            for Lookup { hash, .. } in group {
                self.lock_shard(*hash).memtable.prefetch_bucket(*hash, false);
            }
            for lookup in group {
                match self.lock_shard(lookup.hash).memtable.get(lookup.key, lookup.hash) {
                    None => remaining.push(*lookup),
                    entry => results[lookup.result_index] = Ok(entry),
                }
            }
        }
        remaining
    }

    /// Calls `on_found` with the `result_index` of each lookup that finds an entry or fails. Skips what
    /// [`Self::get_since`] skips.
    pub(crate) fn search_layout_for_all(
        &self,
        layout: Arc<IndexLayout>,
        mut lookups: Vec<Lookup>,
        Generation(since): Generation,
        mode: ReadMode,
        mut on_found: impl FnMut(usize, Result<Entry, IndexError>),
    ) {
        let mut is_unresolved = |lookup: &Lookup, result: LookupResult| {
            result.transpose().map(|found| on_found(lookup.result_index, found)).is_none()
        };
        for memtable in layout.frozen_memtables.iter().take_while(|memtable| memtable.generation >= since) {
            let get_shard = |lookup: &Lookup| &memtable.shards[get_shard_index(lookup.hash)];
            lookups.iter().for_each(|lookup| get_shard(lookup).prefetch_bucket(lookup.hash, false));
            lookups
                .retain(|lookup| is_unresolved(lookup, Ok(get_shard(lookup).get(lookup.key, lookup.hash))));
        }
        if lookups.is_empty() {
            return;
        }
        // The reads may take seconds, and `layout` would keep flushed memtables in memory for as long.
        let trees = layout.trees.clone();
        drop(layout);
        for (key_space, tree) in &trees {
            let mut lookups: Vec<Lookup> =
                lookups.extract_if(.., |lookup| get_key_space(lookup.key) == *key_space).collect();
            let mut runs = tree.runs.iter().take_while(|run| run.generation >= since).peekable();
            if runs.peek().is_some() {
                // Neighbouring keys share partitions and blocks.
                lookups.sort_unstable_by(|left, right| compare_keys(left.key, right.key));
            }
            for run in runs {
                let mut results = self.search_cached_run(run, &lookups).into_iter();
                lookups.retain(|lookup| {
                    let result = match results.next().expect("each lookup has a result") {
                        Err(IndexError::WouldBlock) if mode == ReadMode::Blocking => {
                            let table =
                                run.find_overlap(lookup.key, lookup.key).expect("a table was searched");
                            table.file.search_blocking(
                                &self.storage,
                                lookup.key,
                                FilterHash::from_key(lookup.key),
                            )
                        }
                        result => result,
                    };
                    is_unresolved(lookup, result)
                });
            }
        }
    }

    /// `lookups` must be sorted by key. Does not wait for the device.
    fn search_cached_run(&self, run: &Run, lookups: &[Lookup]) -> Vec<LookupResult> {
        let guard = pin_epoch();
        let mut previous: Option<(&Table, FoundPartition)> = None;
        let find_partition = |Lookup { key, .. }: &Lookup| {
            let is_covering = |(table, found): &(&Table, FoundPartition)| {
                found.covers_later_key(key) && compare_keys(key, &table.last_key).is_le()
            };
            let (table, found) = match previous.filter(is_covering) {
                Some((table, found)) => (table, Ok(found)),
                None => {
                    let table = run.find_overlap(key, key)?;
                    (table, table.file.find_partition(&self.storage, key, &guard))
                }
            };
            if let Ok(found) = found {
                found.partition.prefetch_filter(FilterHash::from_key(key));
                previous = Some((table, found));
            }
            Some((&table.file, found.map(|found| found.partition)))
        };
        let partitions: Vec<_> = lookups.iter().map(find_partition).collect();
        let results = lookups.iter().zip(partitions).map(|(lookup, found)| {
            let Some((file, partition)) = found else { return Ok(None) };
            file.search_partition(
                &self.storage,
                partition?,
                lookup.key,
                FilterHash::from_key(lookup.key),
                &guard,
            )
        });
        results.collect()
    }
}
