//! Builds an index from unsorted entries with an external merge sort.

use std::{mem, path::Path, slice, sync::Arc};

use xalog_platform::file_system::FileSystem;

use crate::{
    Entry, IndexError, IndexOptions, IndexState, Key,
    key::hash_key,
    memtable::Shard,
    merge::{Merge, Precedence},
    sort::write_sorted_entries,
    storage::Storage,
    table::{Table, writer::RunWriter},
    tree::{Role, split_by_key_space},
};

/// An estimate of the root, partition and data blocks that the cursor of one run holds.
const CURSOR_MEMORY_BYTES: usize = 256 << 10;
/// Keeps the buffer's offsets within 32 bits.
const MAX_BUFFER_BYTES: usize = 1 << 30;

pub struct IndexBuilder {
    storage: Storage,
    memory_limit: usize,
    buffer: Shard,
    /// Sorted runs, each of which may span key spaces.
    runs: Vec<Vec<Table>>,
}

impl IndexBuilder {
    /// Deletes all table files in `directory`. The builder uses about `memory_limit` bytes.
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        options: IndexOptions,
        memory_limit: usize,
    ) -> Result<Self, IndexError> {
        let storage = Storage::new(
            file_system,
            directory,
            IndexOptions { cache_size: 0, sync_interval: u64::MAX, ..options },
        );
        for number in storage.list_tables()? {
            storage.remove_table(number)?;
        }
        Ok(Self { storage, memory_limit, buffer: Shard::default(), runs: Vec::new() })
    }

    /// Of the entries with equal keys, the one with the highest version wins.
    pub fn add(&mut self, key: Key, entry: Entry) -> Result<(), IndexError> {
        let hash = hash_key(&key);
        if self.buffer.get(&key, hash).is_none_or(|existing| existing.version < entry.version) {
            self.buffer.insert(&key, hash, entry);
        }
        // Resizing the hash table and sorting need memory too.
        if self.buffer.get_memory_bytes() > (self.memory_limit / 2).min(MAX_BUFFER_BYTES) {
            self.spill_buffer()?;
        }
        Ok(())
    }

    fn spill_buffer(&mut self) -> Result<(), IndexError> {
        let mut writer = RunWriter::new(&self.storage);
        write_sorted_entries(slice::from_ref(&self.buffer), |_, _| true, &mut writer)?;
        self.runs.push(writer.finish()?);
        self.buffer = Shard::default();
        Ok(())
    }

    /// Deletes each input table once it is consumed, so that the merge needs little extra space.
    fn merge_runs(
        &self,
        runs: &[Vec<Table>],
        keep: &mut dyn FnMut(&[u8], &Entry) -> bool,
    ) -> Result<Vec<Table>, IndexError> {
        let mut input_tables: Vec<&Table> = runs.iter().flatten().collect();
        input_tables.sort_by_key(|table| &table.last_key);
        let mut input_tables = input_tables.into_iter().peekable();
        let runs = runs.iter().map(Vec::as_slice);
        let mut merge = Merge::new(&self.storage, runs, Precedence::HighestVersion)?;
        let mut writer = RunWriter::new(&self.storage);
        while let Some((key, entry)) = merge.get_current() {
            if keep(key, &merge.decode_entry()?) {
                writer.add_encoded(key, entry)?;
            }
            merge.advance()?;
            let next_key = merge.get_current().map(|(key, _)| &**key);
            while let Some(table) =
                input_tables.next_if(|table| next_key.is_none_or(|key| &*table.last_key < key))
            {
                self.storage.remove_table(table.file.metadata.number)?;
            }
        }
        writer.finish()
    }

    /// Calls `keep` in ascending key order on each winner that is not a tombstone, and writes and syncs
    /// those for which it returns true.
    pub fn finish(mut self, keep: &mut dyn FnMut(&[u8], &Entry) -> bool) -> Result<IndexState, IndexError> {
        self.spill_buffer()?;
        let mut runs = mem::take(&mut self.runs);
        let max_width =
            (self.memory_limit / CURSOR_MEMORY_BYTES).min(self.storage.options.max_open_files / 2).max(8);
        while runs.len() > max_width {
            let inputs: Vec<Vec<Table>> = runs.drain(..max_width.min(runs.len() - max_width + 1)).collect();
            runs.push(self.merge_runs(&inputs, &mut |_, _| true)?);
        }
        let tables = self.merge_runs(&runs, &mut |key, entry| !entry.is_tombstone() && keep(key, entry))?;
        let mut state = IndexState::default();
        for (key_space, tables) in split_by_key_space(&tables) {
            state.append_run(key_space, Role::Idle, tables);
        }
        Ok(state)
    }
}
