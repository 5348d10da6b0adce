//! Range scans.

use std::{mem, sync::Arc};

use parking_lot::{MappedMutexGuard, MutexGuard};
use xalog_log::file_system::ReadMode;

use crate::{
    Entry, Generation, Index, IndexError, Key,
    cursor::MergeCursor,
    deleted_ranges::{Gap, RangeList},
    key::hash_key,
    memtable::{FrozenMemtable, Shard, get_shard_index},
    tree::Snapshot,
};

/// A `CachedOnly` scan that skips more tombstones fails with `WouldBlock`.
const MAX_CACHED_TOMBSTONE_COUNT: usize = 4096;
/// Fewer consecutive tombstones are cheaper to skip again than to record.
const MIN_RECORDED_TOMBSTONE_COUNT: usize = 32;
/// Bounds the time for which a scan holds the lock of a memtable's order.
const MAX_BATCH_SIZE: usize = 2048;
const MIN_BATCH_SIZE: usize = 5;
const MAX_RESERVED_ENTRY_COUNT: usize = 256;
/// A memtable usually has few of a scan's rows, and the keys that it lists beyond the last are wasted.
const FIRST_BATCH_DIVISOR: usize = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanPage {
    /// In ascending key order, without tombstones.
    pub entries: Vec<(Key, Entry)>,
    /// At least the version of each of `entries` and of each tombstone that the scan skipped.
    pub max_version: u64,
    pub witness: ScanWitness,
}

/// What a scan saw of the active memtable. Every insert goes there, so it shows whether the result
/// still holds; see [`Index::is_scan_current`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanWitness {
    generation: Generation,
    range: (Key, Key),
    active_entries: Vec<(Key, Entry)>,
}

struct Scan<'a> {
    index: &'a Index,
    start: &'a [u8],
    limit: usize,
    mode: ReadMode,
    deleted_ranges: &'a RangeList,
    page: ScanPage,
    tombstone_count: usize,
    /// The first key that was skipped since the last returned entry.
    gap_first_key: Option<Key>,
    gap_tombstone_count: usize,
}

impl<'a> Scan<'a> {
    fn is_complete(&self) -> bool {
        self.page.entries.len() >= self.limit
    }

    /// Returns the end of the deleted range that contains `key`, where the scan must continue.
    fn skip_deleted_range(&mut self, key: &[u8]) -> Option<&'a Key> {
        let range = self.deleted_ranges.find_confirmed(key)?;
        self.page.max_version = self.page.max_version.max(range.max_version);
        self.gap_first_key.get_or_insert_with(|| key.into());
        Some(&range.confirmed_end)
    }

    fn close_gap(&mut self, end: &[u8]) {
        if let Some(first_key) = self.gap_first_key.take()
            && mem::take(&mut self.gap_tombstone_count) >= MIN_RECORDED_TOMBSTONE_COUNT
        {
            let successor = self.page.entries.last().map(|(key, _)| Key::from_parts(&[key, &[0]]));
            let start = successor.as_deref().unwrap_or(self.start);
            let gap = Gap { start, first_key: &first_key, end, max_version: self.page.max_version };
            self.index.deleted_ranges.record_gap(self.deleted_ranges, &gap);
        }
    }

    /// Returns the key at which the scan must continue, if it is not the next one.
    fn visit_entry(&mut self, key: &[u8], entry: Entry) -> Result<Option<&'a Key>, IndexError> {
        self.page.max_version = self.page.max_version.max(entry.version);
        if !entry.is_tombstone() {
            self.close_gap(key);
            self.page.entries.push((key.into(), entry));
            return Ok(None);
        }
        self.gap_first_key.get_or_insert_with(|| key.into());
        self.gap_tombstone_count += 1;
        self.tombstone_count += 1;
        if self.mode == ReadMode::CachedOnly && self.tombstone_count > MAX_CACHED_TOMBSTONE_COUNT {
            return Err(IndexError::WouldBlock);
        }
        Ok(self.skip_deleted_range(key))
    }

    /// Scans the prefix of `start..end` in which no memtable has more than `batch_size` entries, and
    /// returns the key at which to continue.
    fn scan_batch(&mut self, start: &[u8], end: &[u8], batch_size: usize) -> Result<Key, IndexError> {
        let mut end = Key::from(end);
        let snapshot = self.index.snapshot.load();
        let lock_shard = |index| self.index.lock_active_shard(&snapshot, index);
        let Some(active_keys) = snapshot.key_order.list_keys(lock_shard, start, &mut end, batch_size) else {
            return Ok(start.into());
        };
        // Each key with its frozen memtable, unless it is in the active one.
        let mut memtable_keys: Vec<(Key, Option<&FrozenMemtable>)> =
            active_keys.into_iter().map(|key| (key, None)).collect();
        for memtable in &snapshot.frozen_memtables {
            let keys =
                memtable.key_order.list_keys(|index| memtable.shards.get(index), start, &mut end, batch_size);
            memtable_keys.extend(keys.into_iter().flatten().map(|key| (key, Some(&**memtable))));
        }
        // The sort is stable, so the newest memtable of each key remains.
        memtable_keys.retain(|(key, _)| *key < end);
        memtable_keys.sort_by(|left, right| left.0.cmp(&right.0));
        memtable_keys.dedup_by(|left, right| left.0 == right.0);

        let runs = snapshot
            .list_runs()
            .map(|run| &run.tables[..run.tables.partition_point(|table| table.first_key < end)]);
        let mut cursor = MergeCursor::seek(&self.index.storage, runs, start, self.mode)?;
        let mut memtable_keys = memtable_keys.iter().peekable();
        while !self.is_complete() {
            let table_key = cursor.peek_key().filter(|key| *key < &*end);
            let next_key = if let Some((key, frozen_memtable)) =
                memtable_keys.next_if(|(key, _)| table_key.is_none_or(|other| &**key <= other))
            {
                if table_key == Some(key) {
                    cursor.read_next()?;
                }
                let hash = hash_key(key);
                let entry = match frozen_memtable {
                    Some(memtable) => memtable.shards[get_shard_index(hash)].get(key, hash),
                    None => self.index.get_active_entry(&snapshot, key),
                };
                let Some(entry) = entry else { return Ok(key.clone()) };
                if frozen_memtable.is_none() {
                    self.page.witness.active_entries.push((key.clone(), entry));
                }
                self.visit_entry(key, entry)?
            } else if table_key.is_some()
                && let Some((key, entry)) = cursor.read_next()?
            {
                self.visit_entry(key, entry)?
            } else {
                break;
            };
            if let Some(next_key) = next_key {
                return Ok(next_key.clone());
            }
        }
        Ok(end)
    }
}

impl Index {
    /// Returns the first `limit` entries of `start..end` that are not tombstones. The result is exact
    /// for keys that are not inserted concurrently.
    pub fn scan(
        &self,
        start: &[u8],
        end: &[u8],
        limit: usize,
        mode: ReadMode,
    ) -> Result<ScanPage, IndexError> {
        let generation = self.get_generation();
        let deleted_ranges = &self.deleted_ranges.load_list();
        let mut scan = Scan {
            index: self,
            start,
            limit,
            mode,
            deleted_ranges,
            page: ScanPage {
                entries: Vec::with_capacity(limit.min(MAX_RESERVED_ENTRY_COUNT)),
                ..ScanPage::default()
            },
            tombstone_count: 0,
            gap_first_key: None,
            gap_tombstone_count: 0,
        };
        let mut position = scan.skip_deleted_range(start).map_or_else(|| start.into(), Key::clone);
        let mut batch_size = limit / FIRST_BATCH_DIVISOR + MIN_BATCH_SIZE;
        while &*position < end && !scan.is_complete() {
            batch_size = batch_size.min(MAX_BATCH_SIZE);
            position = scan.scan_batch(&position, end, batch_size)?;
            // Only tombstones make a scan need more keys than it has rows left to return.
            let spare_count = 4 * scan.tombstone_count + MIN_BATCH_SIZE;
            batch_size = (4 * batch_size).min((limit - scan.page.entries.len()).saturating_add(spare_count));
        }
        scan.close_gap(end);
        let scanned_end = match scan.page.entries.last().filter(|_| scan.is_complete()) {
            Some((key, _)) => Key::from_parts(&[key, &[0]]),
            None => end.into(),
        };
        let witness = &mut scan.page.witness;
        (witness.generation, witness.range) = (generation, (start.into(), scanned_end));
        Ok(scan.page)
    }

    /// Whether a scan would return the same page now. It reads no table, and may be false anyway.
    pub fn is_scan_current(&self, witness: &ScanWitness) -> bool {
        let ScanWitness { generation, range: (start, end), active_entries } = witness;
        let snapshot = self.snapshot.load();
        if snapshot.active_generation != *generation {
            return false;
        }
        let lock_shard = |index| self.lock_active_shard(&snapshot, index);
        let keys =
            snapshot.key_order.list_keys(lock_shard, start, &mut end.clone(), active_entries.len() + 1);
        let is_unchanged =
            |(key, entry): &(Key, Entry)| self.get_active_entry(&snapshot, key) == Some(*entry);
        keys.is_some_and(|keys| keys.len() == active_entries.len()) && active_entries.iter().all(is_unchanged)
    }

    /// Returns `None` if the memtable that `snapshot` knows as active has been frozen.
    fn lock_active_shard(&self, snapshot: &Snapshot, index: usize) -> Option<MappedMutexGuard<'_, Shard>> {
        let shard = self.lock_shard_at(index);
        Arc::ptr_eq(&shard.caches.key_order, &snapshot.key_order)
            .then(|| MutexGuard::map(shard, |shard| &mut shard.memtable))
    }

    fn get_active_entry(&self, snapshot: &Snapshot, key: &[u8]) -> Option<Entry> {
        let hash = hash_key(key);
        self.lock_active_shard(snapshot, get_shard_index(hash))?.get(key, hash)
    }
}
