//! Range scans in either direction.

use std::{mem, sync::Arc};

use parking_lot::{MappedMutexGuard, MutexGuard};
use xalog_platform::file_system::ReadMode;

use crate::{
    Direction, Entry, Generation, Index, IndexError, IndexView, Key,
    cursor::MergeCursor,
    deleted_ranges::{Gap, RangeList},
    key::hash_key,
    memtable::{FrozenMemtable, Shard, get_shard_index},
    tree::IndexLayout,
    tuning::{
        FIRST_BATCH_DIVISOR, MAX_CACHED_TOMBSTONE_COUNT, MAX_RESERVED_ENTRY_COUNT, MAX_SCAN_BATCH_SIZE,
        MIN_RECORDED_TOMBSTONE_COUNT, MIN_SCAN_BATCH_SIZE,
    },
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanPage {
    /// In the scan's direction, without tombstones.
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

impl ScanWitness {
    pub fn get_heap_bytes(&self) -> usize {
        let keys = self.active_entries.iter().map(|(key, _)| key).chain([&self.range.0, &self.range.1]);
        self.active_entries.capacity() * size_of::<(Key, Entry)>()
            + keys.map(Key::get_heap_bytes).sum::<usize>()
    }
}

struct Scan<'a> {
    index: &'a Index,
    /// The active memtable and the deleted ranges describe the present, so a scan of a view ignores them.
    view: Option<&'a IndexView>,
    first_bound: &'a [u8],
    direction: Direction,
    limit: usize,
    mode: ReadMode,
    deleted_ranges: &'a RangeList,
    page: ScanPage,
    tombstone_count: usize,
    /// The first tombstone since the last returned entry, unless `gap_tombstone_count` is 0.
    gap_first_key: Key,
    gap_tombstone_count: usize,
}

impl<'a> Scan<'a> {
    fn is_complete(&self) -> bool {
        self.page.entries.len() >= self.limit
    }

    /// The bound after the last entry, or the first bound.
    fn get_covered_bound(&self) -> Key {
        let last_entry = self.page.entries.last();
        last_entry.map_or_else(|| self.first_bound.into(), |(key, _)| self.direction.get_bound_after(key))
    }

    /// If a deleted range follows `bound`, returns the bound after it, where the scan must continue.
    fn skip_deleted_range(&mut self, bound: &[u8]) -> Option<&'a Key> {
        let range = self.deleted_ranges.find_confirmed(bound, self.direction)?;
        self.page.max_version = self.page.max_version.max(range.max_version);
        Some(self.direction.orient_pair(&range.confirmed.start, &range.confirmed.end).1)
    }

    #[inline]
    fn close_gap(&mut self, get_last_bound: impl FnOnce() -> Key) {
        let tombstone_count = mem::take(&mut self.gap_tombstone_count);
        if tombstone_count >= MIN_RECORDED_TOMBSTONE_COUNT && self.view.is_none() {
            let tombstone_key = self.gap_first_key.clone();
            let (start, end) = self.direction.orient_pair(self.get_covered_bound(), get_last_bound());
            let gap =
                Gap { range: start..end, tombstone_key, tombstone_count, max_version: self.page.max_version };
            self.index.deleted_ranges.record_gap(self.deleted_ranges, &gap);
        }
    }

    /// Returns the bound at which the scan must continue, if it skips keys.
    fn visit_entry(&mut self, key: &[u8], entry: Entry) -> Result<Option<&'a Key>, IndexError> {
        self.page.max_version = self.page.max_version.max(entry.version);
        if !entry.is_tombstone() {
            let direction = self.direction;
            self.close_gap(|| direction.get_bound_before(key));
            self.page.entries.push((key.into(), entry));
            return Ok(None);
        }
        if self.gap_tombstone_count == 0 {
            self.gap_first_key = key.into();
        }
        self.gap_tombstone_count += 1;
        self.tombstone_count += 1;
        if self.mode == ReadMode::CachedOnly && self.tombstone_count > MAX_CACHED_TOMBSTONE_COUNT {
            return Err(IndexError::WouldBlock);
        }
        // The key is not a row, so the bound below it serves both directions.
        Ok(self.skip_deleted_range(key))
    }

    /// Scans from `first_bound` towards `last_bound` for at most `batch_size` entries of each memtable,
    /// and returns the bound at which to continue.
    fn scan_batch(
        &mut self,
        first_bound: &[u8],
        last_bound: &[u8],
        batch_size: usize,
    ) -> Result<Key, IndexError> {
        let (mut last_bound, direction) = (Key::from(last_bound), self.direction);
        let current_layout = self.index.layout.load();
        // A view's `key_order` is empty.
        let layout = self.view.map_or(&**current_layout, |view| &view.0);
        let lock_shard = |index| self.index.lock_active_shard(layout, index);
        let Some(active_keys) =
            layout.key_order.list_keys(lock_shard, first_bound, &mut last_bound, direction, batch_size)
        else {
            return Ok(first_bound.into());
        };
        // Each key with its frozen memtable, unless it is in the active one.
        let mut memtable_keys: Vec<(Key, Option<&FrozenMemtable>)> =
            active_keys.into_iter().map(|key| (key, None)).collect();
        for memtable in &layout.frozen_memtables {
            let get_shard = |index| memtable.shards.get(index);
            let keys =
                memtable.key_order.list_keys(get_shard, first_bound, &mut last_bound, direction, batch_size);
            memtable_keys.extend(keys.into_iter().flatten().map(|key| (key, Some(&**memtable))));
        }
        // The sort is stable, so the newest memtable of each key remains.
        memtable_keys.retain(|(key, _)| direction.is_before_bound(key, &last_bound));
        memtable_keys.sort_by(|left, right| direction.compare_keys(&left.0, &right.0));
        memtable_keys.dedup_by(|left, right| left.0 == right.0);

        let (start, end) = direction.orient_pair(first_bound, &last_bound);
        let runs = layout.list_runs().map(|run| run.select_tables(start, Some(end)));
        let mut cursor = MergeCursor::seek(&self.index.storage, runs, first_bound, direction, self.mode)?;
        let mut memtable_keys = memtable_keys.iter().peekable();
        while !self.is_complete() {
            let table_key = cursor.peek_key().filter(|key| direction.is_before_bound(key, &last_bound));
            let is_next =
                |key: &Key| table_key.is_none_or(|other| direction.compare_keys(key, other).is_le());
            let next_bound =
                if let Some((key, frozen_memtable)) = memtable_keys.next_if(|(key, _)| is_next(key)) {
                    if table_key == Some(key) {
                        cursor.read_next()?;
                    }
                    let hash = hash_key(key);
                    let entry = match frozen_memtable {
                        Some(memtable) => memtable.shards[get_shard_index(hash)].get(key, hash),
                        None => self.index.get_active_entry(layout, key),
                    };
                    let Some(entry) = entry else { return Ok(direction.get_bound_before(key)) };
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
            if let Some(next_bound) = next_bound {
                return Ok(next_bound.clone());
            }
        }
        Ok(last_bound)
    }
}

impl Index {
    /// An ascending [`Self::scan_in_direction`].
    pub fn scan(
        &self,
        start: &[u8],
        end: &[u8],
        limit: usize,
        mode: ReadMode,
    ) -> Result<ScanPage, IndexError> {
        self.scan_in_direction(start, end, Direction::Ascending, limit, mode)
    }

    /// Returns the first `limit` entries of `start..end`, in `direction`, that are not tombstones. The
    /// result is exact for keys that are not inserted concurrently.
    pub fn scan_in_direction(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        limit: usize,
        mode: ReadMode,
    ) -> Result<ScanPage, IndexError> {
        self.scan_in_view(None, start, end, direction, limit, mode)
    }

    /// [`Self::scan_in_direction`] as of `view`, or of the present without one. A view's page has no valid witness.
    pub fn scan_in_view(
        &self,
        view: Option<&IndexView>,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        limit: usize,
        mode: ReadMode,
    ) -> Result<ScanPage, IndexError> {
        let (first_bound, last_bound) = direction.orient_pair(start, end);
        let generation = self.get_generation();
        let (current_ranges, no_ranges) = (self.deleted_ranges.load_list(), RangeList::default());
        let deleted_ranges = if view.is_some() { &no_ranges } else { &**current_ranges };
        let mut scan = Scan {
            index: self,
            view,
            first_bound,
            direction,
            limit,
            mode,
            deleted_ranges,
            page: ScanPage {
                entries: Vec::with_capacity(limit.min(MAX_RESERVED_ENTRY_COUNT)),
                ..ScanPage::default()
            },
            tombstone_count: 0,
            gap_first_key: Key::default(),
            gap_tombstone_count: 0,
        };
        let mut position =
            scan.skip_deleted_range(first_bound).map_or_else(|| first_bound.into(), Key::clone);
        let mut batch_size = limit / FIRST_BATCH_DIVISOR + MIN_SCAN_BATCH_SIZE;
        while direction.compare_keys(&position, last_bound).is_lt() && !scan.is_complete() {
            batch_size = batch_size.min(MAX_SCAN_BATCH_SIZE);
            position = scan.scan_batch(&position, last_bound, batch_size)?;
            // Only tombstones make a scan need more keys than it has rows left to return.
            let spare_count = 4 * scan.tombstone_count + MIN_SCAN_BATCH_SIZE;
            batch_size = (4 * batch_size).min((limit - scan.page.entries.len()).saturating_add(spare_count));
        }
        scan.close_gap(|| last_bound.into());
        let covered_bound = if scan.is_complete() { scan.get_covered_bound() } else { last_bound.into() };
        let witness = &mut scan.page.witness;
        (witness.generation, witness.range) =
            (generation, direction.orient_pair(first_bound.into(), covered_bound));
        Ok(scan.page)
    }

    /// Whether a scan would return the same page now. It reads no table, and may be false anyway.
    pub fn is_scan_current(&self, witness: &ScanWitness) -> bool {
        let ScanWitness { generation, range: (start, end), active_entries } = witness;
        let layout = self.layout.load();
        if layout.active_generation != *generation {
            return false;
        }
        let lock_shard = |index| self.lock_active_shard(&layout, index);
        let limit = active_entries.len() + 1;
        let keys =
            layout.key_order.list_keys(lock_shard, start, &mut end.clone(), Direction::Ascending, limit);
        let is_unchanged = |(key, entry): &(Key, Entry)| self.get_active_entry(&layout, key) == Some(*entry);
        keys.is_some_and(|keys| keys.len() == active_entries.len()) && active_entries.iter().all(is_unchanged)
    }

    /// Returns `None` if the memtable that `layout` knows as active has been frozen.
    fn lock_active_shard(&self, layout: &IndexLayout, index: usize) -> Option<MappedMutexGuard<'_, Shard>> {
        let shard = self.lock_shard_at(index);
        Arc::ptr_eq(&shard.caches.key_order, &layout.key_order)
            .then(|| MutexGuard::map(shard, |shard| &mut shard.memtable))
    }

    fn get_active_entry(&self, layout: &IndexLayout, key: &[u8]) -> Option<Entry> {
        let hash = hash_key(key);
        self.lock_active_shard(layout, get_shard_index(hash))?.get(key, hash)
    }
}
