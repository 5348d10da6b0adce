//! The size of a key range, from a bounded number of reads.
//!
//! The fences give the bytes of each table that the range covers. Evenly spaced data blocks in those bytes are a
//! systematic sample of all runs together. An entry counts if it is the newest of its key, so overwritten and deleted
//! rows do not. See `journal/range-delete.md` for the error.

use std::ops::Range;

use xalog_platform::file_system::ReadMode;

use crate::{
    Entry, Generation, Index, IndexError, Key, Value,
    key::hash_key,
    memtable::{SHARD_COUNT, Shard},
    table::{Root, Table},
    tree::IndexLayout,
};

const SAMPLED_BLOCK_COUNT: u64 = 512;
/// The entries of a sampled block that are looked up in the newer runs.
const PROBE_COUNT: usize = 8;
/// A range is counted if it covers at most this many bytes of tables, and as many rows of memtables as follow.
const MAX_COUNTED_TABLE_BYTES: u64 = 2 << 20;
const MAX_COUNTED_MEMTABLE_ROW_COUNT: f64 = 100_000.0;
const PAGE_ROW_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RangeSize {
    pub row_count: u64,
    /// Of the keys, and of the values that their entries locate.
    pub byte_count: u64,
    /// The rows were counted, not sampled.
    pub is_exact: bool,
}

#[derive(Default)]
struct Totals {
    row_count: f64,
    byte_count: f64,
}

impl Totals {
    fn add_row(&mut self, key: &[u8], entry: &Entry, weight: f64) {
        if let Value::Location { length, .. } = entry.value {
            self.row_count += weight;
            self.byte_count += weight * (key.len() as f64 + f64::from(length));
        }
    }

    fn to_size(&self, is_exact: bool) -> RangeSize {
        RangeSize {
            row_count: self.row_count.round() as u64,
            byte_count: self.byte_count.round() as u64,
            is_exact,
        }
    }
}

/// The bytes of partition `index` and of its data blocks, which precede it.
fn get_partition_offsets(root: &Root, index: usize) -> Range<u64> {
    let get_end =
        |index: usize| root.fences.extents[index].offset + u64::from(root.fences.extents[index].length);
    index.checked_sub(1).map_or(0, get_end)..get_end(index)
}

struct Estimator<'a> {
    index: &'a Index,
    layout: &'a IndexLayout,
    range: Range<&'a [u8]>,
    totals: Totals,
}

impl Estimator<'_> {
    fn is_newest_entry(&self, key: &[u8], entry: Entry) -> Result<bool, IndexError> {
        let hash = hash_key(key);
        let active_entry = self.index.lock_shard(hash).memtable.get(key, hash);
        let newest_entry = match active_entry {
            None => self.index.search_layout(self.layout, key, hash, Generation(0), ReadMode::Blocking)?,
            entry => entry,
        };
        Ok(newest_entry == Some(entry))
    }

    fn list_shard_rows<'a>(&self, shard: &'a Shard) -> impl Iterator<Item = (&'a [u8], Entry)> {
        let offsets = shard.list_offsets(None).filter(|offset| self.range.contains(&shard.get_key(*offset)));
        offsets
            .map(|offset| (shard.get_key(offset), shard.get_entry(offset)))
            .filter(|(_, entry)| !entry.is_tombstone())
    }

    fn add_memtables(&mut self) -> Result<(), IndexError> {
        let mut totals = Totals::default();
        for shard_index in 0..SHARD_COUNT {
            let shard = self.index.lock_shard_at(shard_index);
            self.list_shard_rows(&shard.memtable).for_each(|(key, entry)| totals.add_row(key, &entry, 1.0));
            drop(shard);
            for memtable in &self.layout.frozen_memtables {
                for (key, entry) in self.list_shard_rows(&memtable.shards[shard_index]) {
                    if self.is_newest_entry(key, entry)? {
                        totals.add_row(key, &entry, 1.0);
                    }
                }
            }
        }
        self.totals = totals;
        Ok(())
    }

    /// The partitions of `table` that may have a key of the range. Only a table at one of its bounds needs a read.
    fn find_covered_offsets(&self, table: &Table) -> Result<Range<u64>, IndexError> {
        if self.range.start <= &table.first_key[..] && &table.last_key[..] < self.range.end {
            return Ok(0..table.file.metadata.root.offset);
        }
        let root = table.file.get_root(&self.index.storage, ReadMode::Blocking)?;
        let find_offsets = |key: &[u8]| get_partition_offsets(&root, root.fences.find_child(key));
        let (first_key, last_key) =
            (self.range.start.max(&table.first_key), self.range.end.min(&table.last_key));
        Ok(find_offsets(first_key).start..find_offsets(last_key).end)
    }

    /// Adds the data block at about `offset`, which stands for `stride` bytes of tables.
    fn add_sample(&mut self, table: &Table, offset: u64, stride: u64) -> Result<(), IndexError> {
        let (storage, mode) = (&self.index.storage, ReadMode::Blocking);
        let root = table.file.get_root(storage, mode)?;
        let partition_index =
            root.fences.extents.partition_point(|extent| extent.offset + u64::from(extent.length) <= offset);
        let partition = table.file.get_partition(storage, &root, partition_index, mode)?;
        let offsets = get_partition_offsets(&root, partition_index);
        let blocks_per_byte = partition.fences.extents.len() as f64 / (offsets.end - offsets.start) as f64;
        let block_index = ((offset - offsets.start) as f64 * blocks_per_byte) as usize;
        let block = table.file.get_block(storage, &partition, block_index, mode)?;

        let (mut rows, mut key, mut record_offset) = (Vec::new(), Vec::new(), 0);
        let report_damage =
            |_| table.file.report_malformed_block(storage, partition.fences.extents[block_index]);
        while let Some(entry) = block.read_next(&mut record_offset, &mut key).map_err(report_damage)? {
            if !entry.is_tombstone() && self.range.contains(&&key[..]) && table.first_key[..] <= key[..] {
                rows.push((Key::from(&key[..]), entry));
            }
        }
        // The probe's position in its group varies, so that no periodic pattern of deletes biases it.
        for group in rows.chunks(rows.len().div_ceil(PROBE_COUNT).max(1)) {
            let (probe_key, probe_entry) = &group[hash_key(&group[0].0) as usize % group.len()];
            if self.is_newest_entry(probe_key, *probe_entry)? {
                group.iter().for_each(|(key, entry)| {
                    self.totals.add_row(key, entry, stride as f64 * blocks_per_byte)
                });
            }
        }
        Ok(())
    }
}

impl Index {
    /// Estimates the rows in `start..end`. It blocks, and may miscount keys that are inserted concurrently.
    pub fn estimate_range(&self, start: &[u8], end: &[u8]) -> Result<RangeSize, IndexError> {
        if start >= end {
            return Ok(Totals::default().to_size(true));
        }
        let layout = self.layout.load_full();
        let mut estimator =
            Estimator { index: self, layout: &layout, range: start..end, totals: Totals::default() };
        estimator.add_memtables()?;
        let mut spans = Vec::new();
        for table in layout.list_runs().flat_map(|run| run.select_tables(start, Some(end))) {
            spans.push((table, estimator.find_covered_offsets(table)?));
        }
        let sum_bytes =
            |spans: &[(&Table, Range<u64>)]| spans.iter().map(|(_, span)| span.end - span.start).sum::<u64>();
        if sum_bytes(&spans) <= MAX_COUNTED_TABLE_BYTES
            && estimator.totals.row_count <= MAX_COUNTED_MEMTABLE_ROW_COUNT
        {
            return self.count_range(start, end);
        }
        spans.retain(|(table, _)| table.file.metadata.tombstone_count < table.file.metadata.entry_count);
        let stride = sum_bytes(&spans).div_ceil(SAMPLED_BLOCK_COUNT).max(1);
        let mut distance = stride / 2;
        for (table, span) in spans {
            while distance < span.end - span.start {
                estimator.add_sample(table, span.start + distance, stride)?;
                distance += stride;
            }
            distance -= span.end - span.start;
        }
        Ok(estimator.totals.to_size(false))
    }

    fn count_range(&self, start: &[u8], end: &[u8]) -> Result<RangeSize, IndexError> {
        let (mut totals, mut start) = (Totals::default(), Key::from(start));
        loop {
            let entries = self.scan(&start, end, PAGE_ROW_COUNT, ReadMode::Blocking)?.entries;
            entries.iter().for_each(|(key, entry)| totals.add_row(key, entry, 1.0));
            let Some((last_key, _)) = entries.get(PAGE_ROW_COUNT - 1) else {
                return Ok(totals.to_size(true));
            };
            start = Key::from_parts(&[last_key, &[0]]);
        }
    }

    /// Lowers `end` until `start..end` covers at most two tables of each run, which bounds the tombstones that a scan of
    /// it passes. The result is above `start` if `end` is.
    pub fn limit_scan_end(&self, start: &[u8], end: &[u8]) -> Key {
        let layout = self.layout.load();
        let later_tables = layout.list_runs().filter_map(|run| run.select_tables(start, Some(end)).get(2));
        later_tables.map(|table| &table.first_key[..]).min().unwrap_or(end).into()
    }
}
