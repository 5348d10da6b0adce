//! Range scans.

use std::mem;

use xalog_log::file_system::ReadMode;

use crate::{
    Entry, Index, IndexError, Key,
    cursor::{Access, MergeCursor, Precedence},
    deleted_ranges::{Gap, RangeList},
    memtable::{SHARD_COUNT, Shard},
};

/// A `CachedOnly` scan that skips more tombstones fails with `WouldBlock`.
const MAX_CACHED_TOMBSTONE_COUNT: usize = 4096;
/// Fewer consecutive tombstones are cheaper to skip again than to record.
const MIN_RECORDED_TOMBSTONE_COUNT: usize = 32;
/// Bounds the time for which a scan holds a shard's lock.
const MAX_SHARD_BATCH_SIZE: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanPage {
    /// In ascending key order, without tombstones.
    pub entries: Vec<(Key, Entry)>,
    /// At least the version of each of `entries` and of each tombstone that the scan skipped.
    pub max_version: u64,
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

    /// Scans the prefix of `start..end` in which no memtable shard has more than `batch_size` entries,
    /// and returns the key at which to continue.
    fn scan_batch(&mut self, start: &[u8], end: &[u8], batch_size: usize) -> Result<Key, IndexError> {
        let mut end = Key::from(end);
        let mut memtable_entries = Vec::new();
        let mut copy_range = |shard: &Shard| {
            if let Some(next_key) = shard.copy_range(start, &end, batch_size, &mut memtable_entries) {
                end = next_key;
            }
        };
        // The shards come first: an entry that has left one is in every later snapshot.
        self.index.shards.iter().for_each(|shard| copy_range(&shard.lock().memtable));
        let snapshot = self.index.snapshot.load();
        snapshot.frozen_memtables.iter().flat_map(|memtable| &memtable.shards).for_each(copy_range);
        // The sort is stable, so the newest entry of each key remains.
        memtable_entries.retain(|(key, _)| *key < end);
        memtable_entries.sort_by(|left, right| left.0.cmp(&right.0));
        memtable_entries.dedup_by(|left, right| left.0 == right.0);

        let runs = snapshot
            .list_runs()
            .map(|run| &run.tables[..run.tables.partition_point(|table| table.first_key < end)]);
        let mut cursor = MergeCursor::seek(
            &self.index.storage,
            runs,
            start,
            Access::Cached(self.mode),
            Precedence::FirstRun,
        )?;
        let mut memtable_entries = memtable_entries.iter().peekable();
        while !self.is_complete() {
            let table_key = cursor.peek_key().filter(|key| *key < &*end);
            let next_key = if let Some((key, entry)) =
                memtable_entries.next_if(|(key, _)| table_key.is_none_or(|other| &**key <= other))
            {
                if table_key == Some(key) {
                    cursor.read_next()?;
                }
                self.visit_entry(key, *entry)?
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
        let deleted_ranges = &self.deleted_ranges.load_list();
        let mut scan = Scan {
            index: self,
            start,
            limit,
            mode,
            deleted_ranges,
            page: ScanPage::default(),
            tombstone_count: 0,
            gap_first_key: None,
            gap_tombstone_count: 0,
        };
        let mut position = scan.skip_deleted_range(start).map_or_else(|| start.into(), Key::clone);
        let mut batch_size = limit / SHARD_COUNT * 2 + 3;
        while &*position < end && !scan.is_complete() {
            batch_size = batch_size.min(MAX_SHARD_BATCH_SIZE);
            position = scan.scan_batch(&position, end, batch_size)?;
            batch_size *= 4;
        }
        scan.close_gap(end);
        Ok(scan.page)
    }
}
