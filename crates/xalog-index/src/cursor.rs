//! Ordered iteration over one run and over the merge of several.

use std::sync::Arc;

use xalog_log::file_system::ReadMode;

use crate::{
    Entry, IndexError,
    key::compare_keys,
    storage::Storage,
    table::{Partition, Root, Table, block::Block},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    /// Reads single blocks through the cache.
    Cached(ReadMode),
    /// Reads all data blocks of a partition at once, and caches none.
    Sequential,
}

/// A position in one table file.
struct TablePosition {
    root: Arc<Root>,
    partition_index: usize,
    partition: Arc<Partition>,
    /// The partition's data blocks, in sequential access.
    partition_bytes: Vec<u8>,
    block_index: usize,
    block: Arc<Block>,
    record_offset: usize,
}

#[derive(Clone, Copy)]
struct TableReader<'a> {
    storage: &'a Storage,
    table: &'a Table,
    access: Access,
}

impl TableReader<'_> {
    fn load_partition(&self, root: &Root, index: usize) -> Result<(Arc<Partition>, Vec<u8>), IndexError> {
        let (storage, file, extent) = (self.storage, &self.table.file, root.fences.extents[index]);
        if let Access::Cached(mode) = self.access {
            let load = || file.read_partition(storage, extent, mode);
            return Ok((storage.cache.get_or_load_shared(&root.partitions, index, load)?, Vec::new()));
        }
        let partition = file.read_partition(storage, extent, ReadMode::Blocking)?;
        let start = partition.fences.extents[0].offset;
        let bytes =
            file.read_bytes(storage, start, extent.offset.saturating_sub(start), ReadMode::Blocking)?;
        Ok((Arc::new(partition), bytes))
    }

    fn load_block(
        &self,
        partition: &Partition,
        partition_bytes: &[u8],
        index: usize,
    ) -> Result<Arc<Block>, IndexError> {
        let (storage, file, extent) = (self.storage, &self.table.file, partition.fences.extents[index]);
        if let Access::Cached(mode) = self.access {
            return storage
                .cache
                .get_or_load_shared(&partition.blocks, index, || file.read_block(storage, extent, mode));
        }
        let start = extent.offset.wrapping_sub(partition.fences.extents[0].offset) as usize;
        let bytes = partition_bytes.get(start..).and_then(|rest| rest.get(..extent.length as usize));
        let bytes = bytes.ok_or_else(|| file.report_malformed_block(storage, extent))?;
        file.decode_block(storage, extent, bytes.to_vec(), Block::decode).map(Arc::new)
    }

    /// Returns a position at most one restart interval before `key`.
    fn seek(&self, key: &[u8]) -> Result<TablePosition, IndexError> {
        let mode = if let Access::Cached(mode) = self.access { mode } else { ReadMode::Blocking };
        let root = self.table.file.get_root(self.storage, mode)?;
        let partition_index = root.fences.find_child(key);
        let (partition, partition_bytes) = self.load_partition(&root, partition_index)?;
        let block_index = partition.fences.find_child(key);
        let block = self.load_block(&partition, &partition_bytes, block_index)?;
        let record_offset = block.find_restart(key);
        Ok(TablePosition {
            root,
            partition_index,
            partition,
            partition_bytes,
            block_index,
            block,
            record_offset,
        })
    }

    /// Returns false at the end of the table.
    #[cold]
    fn advance_block(&self, position: &mut TablePosition) -> Result<bool, IndexError> {
        position.block_index += 1;
        if position.block_index == position.partition.fences.extents.len() {
            position.partition_index += 1;
            if position.partition_index == position.root.fences.extents.len() {
                return Ok(false);
            }
            (position.partition, position.partition_bytes) =
                self.load_partition(&position.root, position.partition_index)?;
            position.block_index = 0;
        }
        position.block =
            self.load_block(&position.partition, &position.partition_bytes, position.block_index)?;
        position.record_offset = 0;
        Ok(true)
    }

    #[inline]
    fn read_next(
        &self,
        position: &mut TablePosition,
        key: &mut Vec<u8>,
    ) -> Result<Option<Entry>, IndexError> {
        loop {
            let entry = position.block.read_next(&mut position.record_offset, key).map_err(|_| {
                self.table.file.report_malformed_block(
                    self.storage,
                    position.partition.fences.extents[position.block_index],
                )
            })?;
            if entry.is_some() || !self.advance_block(position)? {
                return Ok(entry);
            }
        }
    }
}

/// Points at an entry of a run.
struct RunCursor<'a> {
    reader: TableReader<'a>,
    position: TablePosition,
    later_tables: &'a [Table],
    key: Vec<u8>,
    entry: Entry,
}

impl<'a> RunCursor<'a> {
    /// Finds the first entry at or after `start`.
    fn seek(
        storage: &'a Storage,
        tables: &'a [Table],
        start: &[u8],
        access: Access,
    ) -> Result<Option<Self>, IndexError> {
        let mut later_tables = &tables[tables.partition_point(|table| &*table.last_key < start)..];
        while let Some(table) = later_tables.split_off_first() {
            let reader = TableReader { storage, table, access };
            let start = start.max(&table.first_key);
            let mut position = reader.seek(start)?;
            let mut key = Vec::new();
            while let Some(entry) = reader.read_next(&mut position, &mut key)? {
                if *key >= *start {
                    return Ok(Some(Self { reader, position, later_tables, key, entry }));
                }
            }
        }
        Ok(None)
    }

    /// Returns false at the end of the run.
    #[inline]
    fn advance(&mut self) -> Result<bool, IndexError> {
        if let Some(entry) = self.reader.read_next(&mut self.position, &mut self.key)? {
            self.entry = entry;
            return Ok(true);
        }
        let next = Self::seek(self.reader.storage, self.later_tables, &[], self.reader.access)?;
        Ok(next.map(|cursor| *self = cursor).is_some())
    }
}

/// Which of the entries with equal keys a merge yields.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Precedence {
    FirstRun,
    HighestVersion,
}

pub(crate) struct MergeCursor<'a> {
    cursors: Vec<RunCursor<'a>>,
    /// Indexes of the unfinished cursors, as a binary min-heap on key and then index.
    heap: Vec<usize>,
    precedence: Precedence,
    key: Vec<u8>,
}

impl<'a> MergeCursor<'a> {
    pub fn seek(
        storage: &'a Storage,
        runs: impl IntoIterator<Item = &'a [Table]>,
        start: &[u8],
        access: Access,
        precedence: Precedence,
    ) -> Result<Self, IndexError> {
        let mut cursors = Vec::new();
        for tables in runs {
            cursors.extend(RunCursor::seek(storage, tables, start, access)?);
        }
        let mut heap: Vec<usize> = (0..cursors.len()).collect();
        heap.sort_by_key(|index| &cursors[*index].key);
        Ok(Self { cursors, heap, precedence, key: Vec::new() })
    }

    /// Returns the key that `read_next` will yield.
    #[inline]
    pub fn peek_key(&self) -> Option<&[u8]> {
        self.heap.first().map(|index| &*self.cursors[*index].key)
    }

    #[inline]
    pub fn read_next(&mut self) -> Result<Option<(&[u8], Entry)>, IndexError> {
        let Some(index) = self.heap.first() else { return Ok(None) };
        self.key.clone_from(&self.cursors[*index].key);
        let mut winner = self.cursors[*index].entry;
        let mut previous_index = *index;
        self.advance_minimum()?;
        // A run has no duplicates, so the comparison is needed only when another run comes first.
        while self.heap.first() != Some(&previous_index) && self.peek_key() == Some(&self.key) {
            previous_index = self.heap[0];
            let entry = self.cursors[self.heap[0]].entry;
            if self.precedence == Precedence::HighestVersion && entry.version > winner.version {
                winner = entry;
            }
            self.advance_minimum()?;
        }
        Ok(Some((&self.key, winner)))
    }

    #[inline]
    fn advance_minimum(&mut self) -> Result<(), IndexError> {
        if !self.cursors[self.heap[0]].advance()? {
            self.heap.swap_remove(0);
        }
        let is_less = |left: usize, right: usize| {
            compare_keys(&self.cursors[left].key, &self.cursors[right].key).then(left.cmp(&right)).is_lt()
        };
        let mut parent = 0;
        while let Some(left) = self.heap.get(2 * parent + 1) {
            let is_right_less = self.heap.get(2 * parent + 2).is_some_and(|right| is_less(*right, *left));
            let child = 2 * parent + 1 + usize::from(is_right_less);
            if is_less(self.heap[parent], self.heap[child]) {
                break;
            }
            self.heap.swap(parent, child);
            parent = child;
        }
        Ok(())
    }
}
