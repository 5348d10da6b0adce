//! Iteration over one table file in either direction, through the block cache.

use std::sync::Arc;

use xalog_platform::file_system::ReadMode;

use super::{
    Partition, Root, Table,
    block::{Block, MalformedBlock, RESTART_INTERVAL},
};
use crate::{Direction, Entry, IndexError, storage::Storage, tuning::READ_AHEAD_BYTES};

pub(crate) struct TablePosition {
    root: Arc<Root>,
    first_partition_index: usize,
    partition_index: usize,
    partition: Arc<Partition>,
    block_index: usize,
    block: Arc<Block>,
    /// Separates the records of `block` that have been decoded from the others.
    record_offset: usize,
    /// Only for a descending scan.
    stack: RecordStack,
}

/// Reverses the records of one restart interval, which can only be decoded in ascending order.
#[derive(Default)]
struct RecordStack {
    keys: Vec<u8>,
    /// Each with the offset of its key in `keys`.
    entries: Vec<(usize, Entry)>,
}

impl RecordStack {
    #[inline]
    fn push_record(&mut self, key: &[u8], entry: Entry) {
        if self.entries.is_empty() {
            self.entries.reserve(RESTART_INTERVAL);
            self.keys.reserve(RESTART_INTERVAL * key.len());
        }
        self.entries.push((self.keys.len(), entry));
        self.keys.extend_from_slice(key);
    }

    #[inline]
    fn pop_record(&mut self, key: &mut Vec<u8>) -> Option<Entry> {
        let (key_offset, entry) = self.entries.pop()?;
        key.clear();
        key.extend_from_slice(&self.keys[key_offset..]);
        self.keys.truncate(key_offset);
        Some(entry)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct TableReader<'a> {
    pub storage: &'a Storage,
    pub table: &'a Table,
    pub direction: Direction,
    pub mode: ReadMode,
}

impl TableReader<'_> {
    fn load_partition(&self, root: &Root, index: usize) -> Result<Arc<Partition>, IndexError> {
        self.table.file.get_partition(self.storage, root, index, self.mode)
    }

    fn load_block(&self, partition: &Partition, index: usize) -> Result<Arc<Block>, IndexError> {
        self.table.file.get_block(self.storage, partition, index, self.mode)
    }

    /// Returns a position at most one restart interval before `bound`.
    pub fn seek(&self, bound: &[u8]) -> Result<TablePosition, IndexError> {
        let root = self.table.file.get_root(self.storage, self.mode)?;
        let partition_index = root.fences.find_child(bound);
        let partition = self.load_partition(&root, partition_index)?;
        let block_index = partition.fences.find_child(bound);
        let block = self.load_block(&partition, block_index)?;
        let restart_offset = block.find_restart(bound);
        let record_offset = match self.direction {
            Direction::Ascending => restart_offset,
            Direction::Descending => block.find_restart_interval(restart_offset).end,
        };
        let stack = RecordStack::default();
        Ok(TablePosition {
            root,
            first_partition_index: partition_index,
            partition_index,
            partition,
            block_index,
            block,
            record_offset,
            stack,
        })
    }

    /// Returns false at the end of the table.
    #[cold]
    fn advance_block(&self, position: &mut TablePosition) -> Result<bool, IndexError> {
        let direction = self.direction;
        let find_next_index = |index: usize, count: usize| {
            direction.orient_pair(index.checked_sub(1), (index + 1 < count).then_some(index + 1)).1
        };
        if let Some(index) = find_next_index(position.block_index, position.partition.fences.extents.len()) {
            position.block_index = index;
        } else if let Some(index) =
            find_next_index(position.partition_index, position.root.fences.extents.len())
        {
            if self.mode == ReadMode::Blocking && position.partition_index != position.first_partition_index {
                let offset = position.partition.fences.extents[position.block_index].offset;
                let start_offset = direction.orient_pair(offset, offset.saturating_sub(READ_AHEAD_BYTES)).0;
                self.storage.prefetch_bytes(self.table.file.metadata.number, start_offset, READ_AHEAD_BYTES);
            }
            position.partition_index = index;
            position.partition = self.load_partition(&position.root, index)?;
            position.block_index = direction.orient_pair(0, position.partition.fences.extents.len() - 1).0;
        } else {
            return Ok(false);
        }
        position.block = self.load_block(&position.partition, position.block_index)?;
        position.record_offset = direction.orient_pair(0, position.block.get_records_length()).0;
        Ok(true)
    }

    /// Replaces `key` and `entry` with the next ones. Returns false at the end of the table.
    /// Returning the entry instead would copy it at each level of calls; see `journal/scans.md`.
    #[inline]
    pub fn read_next(
        &self,
        position: &mut TablePosition,
        key: &mut Vec<u8>,
        entry: &mut Entry,
    ) -> Result<bool, IndexError> {
        loop {
            let has_record = position.read_record(self.direction, key, entry).map_err(|_| {
                let extent = position.partition.fences.extents[position.block_index];
                self.table.file.report_malformed_block(self.storage, extent)
            })?;
            if has_record {
                // An ascending scan seeks past the trimmed entries.
                let may_be_trimmed = self.table.is_trimmed && self.direction == Direction::Descending;
                return Ok(!may_be_trimmed || **key >= *self.table.first_key);
            }
            if !self.advance_block(position)? {
                return Ok(false);
            }
        }
    }
}

impl TablePosition {
    /// Returns false at the end of the block.
    #[inline]
    fn read_record(
        &mut self,
        direction: Direction,
        key: &mut Vec<u8>,
        entry: &mut Entry,
    ) -> Result<bool, MalformedBlock> {
        let store_entry = |next_entry| *entry = next_entry;
        if direction == Direction::Ascending {
            return Ok(self.block.read_next(&mut self.record_offset, key)?.map(store_entry).is_some());
        }
        if self.stack.entries.is_empty() && self.record_offset > 0 {
            self.decode_previous_interval(key)?;
        }
        Ok(self.stack.pop_record(key).map(store_entry).is_some())
    }

    fn decode_previous_interval(&mut self, key: &mut Vec<u8>) -> Result<(), MalformedBlock> {
        let mut offsets = self.block.find_restart_interval(self.record_offset - 1);
        self.record_offset = offsets.start;
        key.clear();
        while !offsets.is_empty() {
            let entry = self.block.read_next(&mut offsets.start, key)?.ok_or(MalformedBlock)?;
            self.stack.push_record(key, entry);
        }
        Ok(())
    }
}
