//! Reads a whole key space sequentially, past the block cache.

use std::collections::BTreeMap;

use xalog_platform::file_system::ReadMode;

use crate::{
    Direction, Entry, Index, IndexError, IndexView, Key, PinnedState,
    key::{compare_keys, hash_key},
    memtable::get_shard_index,
    merge::{Merge, Precedence},
    table::Table,
    tuning::MAX_SCAN_BATCH_SIZE,
};

/// Yields the newest entry of each key, in key order. Tombstones are included.
pub struct Sweep<'a>(Merge<'a>);

impl Sweep<'_> {
    #[inline]
    pub fn read_next(&mut self) -> Result<Option<Entry>, IndexError> {
        if self.0.get_current().is_none() {
            return Ok(None);
        }
        let entry = self.0.decode_entry()?;
        self.0.advance().map(|()| Some(entry))
    }
}

/// Overwritten entries and tombstones are included.
#[derive(Clone, Copy)]
pub struct KeySpaceSize {
    pub entry_count: u64,
    pub disk_bytes: u64,
}

impl IndexView {
    /// The newest entries of the memtables from `start` on, up to `end`, which it lowers if there are many.
    fn list_memtable_entries(&self, start: &[u8], end: &mut Key) -> BTreeMap<Key, Entry> {
        let mut entries = BTreeMap::new();
        for memtable in &self.0.frozen_memtables {
            let get_shard = |index| memtable.shards.get(index);
            let keys = memtable.key_order.list_keys(
                get_shard,
                start,
                end,
                Direction::Ascending,
                MAX_SCAN_BATCH_SIZE,
            );
            for key in keys.into_iter().flatten() {
                let hash = hash_key(&key);
                let entry = memtable.shards[get_shard_index(hash)].get(&key, hash);
                entries.entry(key).or_insert(entry.expect("a frozen memtable has each of its keys"));
            }
        }
        entries.retain(|key, _| key < end);
        entries
    }
}

impl Index {
    /// Returns fewer than `part_count` ascending keys, strictly between `start` and `end`, that divide the largest run
    /// of `view` about evenly. A range that is a small part of one table may get none.
    pub fn find_split_keys(
        &self,
        view: &IndexView,
        start: &Key,
        end: &Key,
        part_count: usize,
    ) -> Result<Vec<Key>, IndexError> {
        let get_size = |table: &Table| table.file.metadata.get_size();
        let sum_sizes = |tables: &&[Table]| tables.iter().map(get_size).sum::<u64>();
        let runs = view.0.list_runs().map(|run| run.select_tables(start, Some(end)));
        let tables = runs.max_by_key(sum_sizes).unwrap_or_default();
        let part_size = sum_sizes(&tables).div_ceil(part_count as u64);
        let (mut keys, mut split_offset) = (Vec::new(), part_size);
        for table in tables {
            while split_offset < get_size(table) {
                let fences = &table.file.get_root(&self.storage, ReadMode::Blocking)?.fences;
                let key =
                    fences.get_key((fences.extents.len() as u64 * split_offset / get_size(table)) as usize);
                if *keys.last().unwrap_or(start) < key && key < *end {
                    keys.push(key);
                }
                split_offset += part_size;
            }
            split_offset -= get_size(table);
        }
        Ok(keys)
    }

    /// Visits the entries of `view` from `position` up to `end`, as a [`Sweep`] yields them, and stops after about
    /// `max_count`. Moves `position` past the visited ones, except after an error.
    pub fn sweep_view(
        &self,
        view: &IndexView,
        position: &mut Key,
        end: &Key,
        max_count: usize,
        mut visitor: impl FnMut(&[u8], Entry),
    ) -> Result<(), IndexError> {
        let mut runs =
            Vec::from_iter(view.0.list_runs().map(|run| run.select_tables(position, Some(end)).to_vec()));
        for table in runs.iter_mut().filter_map(|tables| tables.first_mut()) {
            table.first_key = table.first_key.clone().max(position.clone());
        }
        let (mut merge, mut count) =
            (Merge::new(&self.storage, runs.iter().map(Vec::as_slice), Precedence::FirstRun)?, 0);
        while *position < *end {
            let mut batch_end = end.clone();
            let memtable_entries = view.list_memtable_entries(position, &mut batch_end);
            let memtable_entries = memtable_entries.iter().map(|(key, entry)| (key, Some(*entry)));
            for (bound, memtable_entry) in memtable_entries.chain([(&batch_end, None)]) {
                while let Some((key, _)) =
                    merge.get_current().filter(|(key, _)| compare_keys(key, bound).is_lt())
                {
                    if count >= max_count {
                        *position = Key::from(&**key);
                        return Ok(());
                    }
                    count += 1;
                    visitor(key, merge.decode_entry()?);
                    merge.advance()?;
                }
                let Some(entry) = memtable_entry else { break };
                count += 1;
                visitor(bound, entry);
                if merge.get_current().is_some_and(|(key, _)| **key == **bound) {
                    merge.advance()?;
                }
            }
            *position = batch_end;
            if count >= max_count {
                break;
            }
        }
        Ok(())
    }

    /// Reads only the tables of `pin`, which must come from this index, so it sees no later insert.
    pub fn start_sweep<'a>(&'a self, pin: &'a PinnedState, key_space: u8) -> Result<Sweep<'a>, IndexError> {
        let runs = pin.trees.get(&key_space).into_iter().flat_map(|tree| &tree.runs);
        Merge::new(&self.storage, runs.map(|run| &*run.tables), Precedence::FirstRun).map(Sweep)
    }

    /// What a sweep of `key_space` would read now.
    pub fn measure_key_space(&self, key_space: u8) -> KeySpaceSize {
        let layout = self.layout.load();
        let runs = layout.trees.get(&key_space).into_iter().flat_map(|tree| &tree.runs);
        let files = runs.flat_map(|run| run.tables.iter()).map(|table| &table.file.metadata);
        KeySpaceSize {
            entry_count: files.clone().map(|file| u64::from(file.entry_count)).sum(),
            disk_bytes: files.map(|file| file.get_size()).sum(),
        }
    }
}
