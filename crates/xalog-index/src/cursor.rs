//! Ordered iteration, through the block cache, over one run and over the merge of several.

use std::sync::Arc;

use xalog_log::file_system::ReadMode;

use crate::{
    Entry, IndexError,
    key::compare_keys,
    storage::Storage,
    table::{Partition, Root, Table, block::Block},
};

/// A position in one table file.
struct TablePosition {
    root: Arc<Root>,
    partition_index: usize,
    partition: Arc<Partition>,
    block_index: usize,
    block: Arc<Block>,
    record_offset: usize,
}

#[derive(Clone, Copy)]
struct TableReader<'a> {
    storage: &'a Storage,
    table: &'a Table,
    mode: ReadMode,
}

impl TableReader<'_> {
    fn load_partition(&self, root: &Root, index: usize) -> Result<Arc<Partition>, IndexError> {
        let load = || self.table.file.read_partition(self.storage, root.fences.extents[index], self.mode);
        self.storage.cache.get_or_load_shared(&root.partitions, index, load)
    }

    fn load_block(&self, partition: &Partition, index: usize) -> Result<Arc<Block>, IndexError> {
        let load = || self.table.file.read_block(self.storage, partition.fences.extents[index], self.mode);
        self.storage.cache.get_or_load_shared(&partition.blocks, index, load)
    }

    /// Returns a position at most one restart interval before `key`.
    fn seek(&self, key: &[u8]) -> Result<TablePosition, IndexError> {
        let root = self.table.file.get_root(self.storage, self.mode)?;
        let partition_index = root.fences.find_child(key);
        let partition = self.load_partition(&root, partition_index)?;
        let block_index = partition.fences.find_child(key);
        let block = self.load_block(&partition, block_index)?;
        let record_offset = block.find_restart(key);
        Ok(TablePosition { root, partition_index, partition, block_index, block, record_offset })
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
            position.partition = self.load_partition(&position.root, position.partition_index)?;
            position.block_index = 0;
        }
        position.block = self.load_block(&position.partition, position.block_index)?;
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
        mode: ReadMode,
    ) -> Result<Option<Self>, IndexError> {
        let mut later_tables = &tables[tables.partition_point(|table| &*table.last_key < start)..];
        while let Some(table) = later_tables.split_off_first() {
            let reader = TableReader { storage, table, mode };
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
        let next = Self::seek(self.reader.storage, self.later_tables, &[], self.reader.mode)?;
        Ok(next.map(|cursor| *self = cursor).is_some())
    }
}

/// Of the entries with equal keys, it yields that of the first run.
pub(crate) struct MergeCursor<'a> {
    cursors: Vec<RunCursor<'a>>,
    /// Indexes of the unfinished cursors, as a binary min-heap on key and then index.
    heap: Vec<usize>,
    key: Vec<u8>,
}

impl<'a> MergeCursor<'a> {
    pub fn seek(
        storage: &'a Storage,
        runs: impl IntoIterator<Item = &'a [Table]>,
        start: &[u8],
        mode: ReadMode,
    ) -> Result<Self, IndexError> {
        let mut cursors = Vec::new();
        for tables in runs {
            cursors.extend(RunCursor::seek(storage, tables, start, mode)?);
        }
        let mut heap: Vec<usize> = (0..cursors.len()).collect();
        heap.sort_by_key(|index| &cursors[*index].key);
        Ok(Self { cursors, heap, key: Vec::new() })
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
        let winner = self.cursors[*index].entry;
        let mut previous_index = *index;
        self.advance_minimum()?;
        // A run has no duplicates, so the comparison is needed only when another run comes first.
        while self.heap.first() != Some(&previous_index) && self.peek_key() == Some(&self.key) {
            previous_index = self.heap[0];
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
