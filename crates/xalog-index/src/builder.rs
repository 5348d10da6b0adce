//! Builds an index from unsorted entries with a parallel external merge sort.
//!
//! Each thread sorts and spills its own runs. A merge is split into key ranges, which are independent jobs.

use std::{collections::BTreeMap, mem, path::Path, slice, sync::Arc};

use parking_lot::Mutex;
use xalog_platform::{
    file_system::{FileSystem, ReadMode},
    parallel::run_jobs,
};

use crate::{
    Entry, IndexError, IndexOptions, IndexState, Key,
    key::hash_key,
    memtable::Shard,
    merge::{Merge, Precedence},
    padded_key::PaddedKey,
    sort::write_sorted_entries,
    storage::Storage,
    table::{Table, writer::RunWriter},
    tree::{Role, select_tables, split_by_key_space},
    tuning::{
        MAX_SORT_BUFFER_BYTES, MAX_TABLES_PER_MERGE_JOB, MERGE_CURSOR_BYTES, MIN_MERGE_JOBS_PER_THREAD,
        MIN_SORT_MERGE_WIDTH, SAMPLES_PER_MERGE_JOB,
    },
};

#[derive(Clone, Copy, Debug)]
pub struct SortOptions {
    /// About the most bytes that all threads use together.
    pub memory_limit: usize,
    /// The number of [`SortBuffer`]s that exist at once, and of workers in [`IndexBuilder::finish`].
    pub thread_count: usize,
    /// Keys that share this many leading bytes are passed to one worker, consecutively.
    pub group_prefix_length: usize,
}

pub struct IndexBuilder {
    storage: Storage,
    options: SortOptions,
    /// Sorted runs, each of which may span key spaces.
    runs: Mutex<Vec<Vec<Table>>>,
}

/// The entries that one thread has not spilled yet.
pub struct SortBuffer<'a> {
    builder: &'a IndexBuilder,
    entries: Shard,
    memory_bytes: usize,
    max_memory_bytes: usize,
}

impl SortBuffer<'_> {
    /// Of the entries with equal keys, in all buffers, the one with the highest version wins.
    pub fn add_entry(&mut self, key: &[u8], entry: Entry) -> Result<(), IndexError> {
        let hash = hash_key(key);
        if self.entries.get(key, hash).is_none_or(|existing| existing.version < entry.version) {
            self.memory_bytes += self.entries.insert(key, hash, entry).unwrap_or(0);
        }
        if self.memory_bytes > self.max_memory_bytes { self.spill_entries() } else { Ok(()) }
    }

    /// Must follow the last [`Self::add_entry`].
    pub fn spill_entries(&mut self) -> Result<(), IndexError> {
        if self.entries.is_empty() {
            return Ok(());
        }
        let mut writer = RunWriter::new_temporary(&self.builder.storage);
        write_sorted_entries(slice::from_ref(&self.entries), |_, _| true, &mut writer)?;
        let run = writer.finish()?;
        self.builder.runs.lock().push(run);
        self.entries.take_contents();
        self.memory_bytes = 0;
        Ok(())
    }
}

impl IndexBuilder {
    /// Deletes all table files in `directory`.
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        index_options: IndexOptions,
        options: SortOptions,
    ) -> Result<Self, IndexError> {
        let index_options =
            IndexOptions { cache_size: 0, extra_filter_bytes: 0, sync_interval: u64::MAX, ..index_options };
        let storage = Storage::new(file_system, directory, index_options);
        for number in storage.list_tables()? {
            storage.remove_table(number)?;
        }
        Ok(Self { storage, options, runs: Mutex::default() })
    }

    fn get_thread_memory_bytes(&self) -> usize {
        self.options.memory_limit / self.options.thread_count
    }

    pub fn create_buffer(&self) -> SortBuffer<'_> {
        // Resizing the hash table and sorting need memory too.
        let max_memory_bytes = (self.get_thread_memory_bytes() / 2).min(MAX_SORT_BUFFER_BYTES);
        SortBuffer { builder: self, entries: Shard::default(), memory_bytes: 0, max_memory_bytes }
    }

    /// Returns the ascending first keys of ranges that hold about equal shares of `runs`.
    fn split_key_range(&self, runs: &[Vec<Table>]) -> Result<Vec<Key>, IndexError> {
        let total_bytes: u64 = runs.iter().flatten().map(|table| table.file.metadata.get_size()).sum();
        let job_count = (total_bytes / self.storage.options.table_size.max(1) / MAX_TABLES_PER_MERGE_JOB)
            .max(MIN_MERGE_JOBS_PER_THREAD * self.options.thread_count as u64);
        let bytes_per_sample = (total_bytes / (job_count * SAMPLES_PER_MERGE_JOB)).max(1);
        let (mut samples, mut unsampled_bytes) = (vec![Key::default()], 0);
        for table in runs.iter().flatten() {
            let fences = &table.file.get_root(&self.storage, ReadMode::Blocking)?.fences;
            for index in 0..fences.extents.len() {
                unsampled_bytes += table.file.metadata.get_size() / fences.extents.len() as u64;
                if unsampled_bytes >= bytes_per_sample {
                    unsampled_bytes %= bytes_per_sample;
                    let key = fences.get_key(index);
                    samples.push(key[..key.len().min(self.options.group_prefix_length)].into());
                }
            }
        }
        samples.sort_unstable();
        let samples_per_job = samples.len().div_ceil(job_count as usize);
        let mut start_keys: Vec<Key> = samples.into_iter().step_by(samples_per_job).collect();
        start_keys.dedup();
        Ok(start_keys)
    }

    /// Deletes each input table once it is consumed, so that the merge needs little extra space.
    fn merge_runs<'a, W: Send, E: Send + From<IndexError>>(
        &'a self,
        runs: &[Vec<Table>],
        workers: &mut [W],
        create_writer: impl Fn() -> Result<RunWriter<'a>, E> + Sync,
        keep: impl Fn(&mut W, &[u8], &Entry) -> Result<bool, E> + Sync,
    ) -> Result<Vec<Table>, E> {
        let start_keys = self.split_key_range(runs)?;
        let count_jobs = |table: &Table| {
            let count_started_jobs = |key: &Key| start_keys.partition_point(|start| start <= key);
            count_started_jobs(&table.last_key) - count_started_jobs(&table.first_key) + 1
        };
        let job_counts = runs.iter().flatten().map(|table| (table.file.metadata.number, count_jobs(table)));
        let unfinished_job_counts = Mutex::new(BTreeMap::from_iter(job_counts));
        let outputs = run_jobs(workers, start_keys.iter().enumerate(), |worker, (job_index, start)| {
            let end = start_keys.get(job_index + 1).map(|key| PaddedKey::from(&**key));
            let trim_table =
                |table: &Table| Table { first_key: start.max(&table.first_key).clone(), ..table.clone() };
            let inputs: Vec<Vec<Table>> = (runs.iter())
                .map(|run| Vec::from_iter(select_tables(run, start, end.as_deref()).iter().map(trim_table)))
                .filter(|tables| !tables.is_empty())
                .collect();
            let mut writer = create_writer()?;
            let mut merge =
                Merge::new(&self.storage, inputs.iter().map(Vec::as_slice), Precedence::HighestVersion)?;
            while let Some((key, entry)) = merge.get_current()
                && end.as_ref().is_none_or(|end| key.compare(end).is_lt())
            {
                if keep(worker, key, &merge.decode_entry()?)? {
                    writer.add_encoded(key, entry)?;
                }
                merge.advance()?;
            }
            for number in inputs.iter().flatten().map(|table| table.file.metadata.number) {
                if *unfinished_job_counts.lock().entry(number).and_modify(|count| *count -= 1).or_default()
                    == 0
                {
                    self.storage.remove_table(number)?;
                }
            }
            Ok::<_, E>(writer.finish()?)
        })?;
        Ok(outputs.concat())
    }

    /// Calls `keep` once on each winner that is not a tombstone, and writes and syncs those for which it
    /// returns true. Each of `workers` is the state of one thread, and gets its keys in ascending order.
    /// `check_cancelled` precedes each job.
    pub fn finish<W: Send, E: Send + From<IndexError>>(
        &self,
        workers: &mut [W],
        check_cancelled: impl Fn() -> Result<(), E> + Sync,
        keep: impl Fn(&mut W, &[u8], &Entry) -> Result<bool, E> + Sync,
    ) -> Result<IndexState, E> {
        let mut runs = mem::take(&mut *self.runs.lock());
        let max_width = (self.get_thread_memory_bytes() / MERGE_CURSOR_BYTES).max(MIN_SORT_MERGE_WIDTH);
        while runs.len() > max_width {
            let inputs: Vec<Vec<Table>> = runs.drain(..max_width.min(runs.len() - max_width + 1)).collect();
            let create_writer = || check_cancelled().map(|()| RunWriter::new_temporary(&self.storage));
            runs.push(self.merge_runs(&inputs, workers, create_writer, |_, _, _| Ok(true))?);
        }
        let create_writer = || check_cancelled().map(|()| RunWriter::new(&self.storage));
        let tables = self.merge_runs(&runs, workers, create_writer, |worker, key, entry| {
            Ok(!entry.is_tombstone() && keep(worker, key, entry)?)
        })?;
        let mut state = IndexState::default();
        for (key_space, tables) in split_by_key_space(&tables) {
            state.append_run(key_space, Role::Idle, tables);
        }
        Ok(state)
    }
}
