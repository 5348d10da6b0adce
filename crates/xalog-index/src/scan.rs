//! Range scans.

use xalog_log::file_system::ReadMode;

use crate::{
    Entry, Index, IndexError, Key,
    cursor::{Access, MergeCursor, Precedence},
    memtable::{SHARD_COUNT, Shard},
};

/// A `CachedOnly` scan that skips more tombstones fails with `WouldBlock`.
const MAX_CACHED_TOMBSTONE_COUNT: usize = 4096;
/// Bounds the time for which a scan holds a shard's lock.
const MAX_SHARD_BATCH_SIZE: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanPage {
    /// In ascending key order, without tombstones.
    pub entries: Vec<(Key, Entry)>,
    /// The highest version of `entries` and of the tombstones that the scan skipped, or 0.
    pub max_version: u64,
}

struct Scan<'a> {
    index: &'a Index,
    limit: usize,
    mode: ReadMode,
    page: ScanPage,
    tombstone_count: usize,
}

impl Scan<'_> {
    fn is_complete(&self) -> bool {
        self.page.entries.len() >= self.limit
    }

    fn visit_entry(&mut self, key: &[u8], entry: Entry) -> Result<(), IndexError> {
        self.page.max_version = self.page.max_version.max(entry.version);
        if entry.is_tombstone() {
            self.tombstone_count += 1;
        } else {
            self.page.entries.push((key.into(), entry));
        }
        if self.mode == ReadMode::CachedOnly && self.tombstone_count > MAX_CACHED_TOMBSTONE_COUNT {
            return Err(IndexError::WouldBlock);
        }
        Ok(())
    }

    /// Scans the prefix of `start..end` in which no memtable shard has more than `batch_size` entries,
    /// and returns that prefix's end.
    fn scan_batch(&mut self, start: &[u8], end: &[u8], batch_size: usize) -> Result<Key, IndexError> {
        let mut end = Key::from(end);
        let mut memtable_entries = Vec::new();
        let mut copy_range = |shard: &Shard| {
            if let Some(next_key) = shard.copy_range(start, &end, batch_size, &mut memtable_entries) {
                end = next_key;
            }
        };
        // The shards come first: an entry that has left one is in every later snapshot.
        self.index.shards.iter().for_each(|shard| copy_range(&shard.lock()));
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
            if let Some((key, entry)) =
                memtable_entries.next_if(|(key, _)| table_key.is_none_or(|other| &**key <= other))
            {
                if table_key == Some(key) {
                    cursor.read_next()?;
                }
                self.visit_entry(key, *entry)?;
            } else if table_key.is_some()
                && let Some((key, entry)) = cursor.read_next()?
            {
                self.visit_entry(key, entry)?;
            } else {
                break;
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
        let mut scan = Scan { index: self, limit, mode, page: ScanPage::default(), tombstone_count: 0 };
        let mut position = Key::from(start);
        let mut batch_size = limit / SHARD_COUNT * 2 + 3;
        while &*position < end && !scan.is_complete() {
            batch_size = batch_size.min(MAX_SHARD_BATCH_SIZE);
            position = scan.scan_batch(&position, end, batch_size)?;
            batch_size *= 4;
        }
        Ok(scan.page)
    }
}
