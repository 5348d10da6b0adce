//! Merges whole runs. It reads a partition at a time, caches nothing, and leaves entries encoded.

use std::{cmp::Ordering, hint::select_unpredictable, ops::Range, sync::Arc, vec};

use xalog_platform::file_system::ReadMode;

use crate::{
    Entry, IndexError,
    entry::EncodedEntry,
    padded_key::PaddedKey,
    storage::Storage,
    table::{Root, Table, block, fences::Extent},
    tuning::{MIN_STREAK_LENGTH, READ_AHEAD_BYTES},
};

/// Which of the entries with equal keys a merge yields.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Precedence {
    FirstRun,
    HighestVersion,
}

/// Points at an entry of a run.
#[derive(Default)]
struct RunReader<'a> {
    key: PaddedKey,
    /// These two index `bytes`. `records` is the rest of the current block.
    entry: Range<usize>,
    records: Range<usize>,
    /// The data blocks of the current partition, which start at `bytes_offset` in the file.
    bytes: Vec<u8>,
    bytes_offset: u64,
    /// Another run has the same key, and precedence.
    is_shadowed: bool,
    is_finished: bool,
    /// The current table, then the later ones.
    tables: &'a [Table],
    root: Option<Arc<Root>>,
    next_partition_index: usize,
    /// In the current table.
    prefetched_end: u64,
    later_blocks: vec::IntoIter<Extent>,
}

impl RunReader<'_> {
    #[inline]
    fn get_entry(&self) -> EncodedEntry<'_> {
        EncodedEntry(&self.bytes[self.entry.clone()])
    }

    fn report_malformed_block(&self, storage: &Storage) -> IndexError {
        let offset = self.bytes_offset + self.records.start as u64;
        self.tables[0].file.report_malformed_block(storage, Extent { offset, length: 0, checksum: 0 })
    }

    #[inline]
    fn advance(&mut self, storage: &Storage) -> Result<(), IndexError> {
        self.is_shadowed = false;
        if self.records.is_empty() { self.advance_block(storage) } else { self.read_record(storage) }
    }

    #[inline]
    fn read_record(&mut self, storage: &Storage) -> Result<(), IndexError> {
        let entry = block::read_padded_record(&self.bytes, self.records.clone(), &mut self.key);
        self.entry = entry.ok_or_else(|| self.report_malformed_block(storage))?;
        self.records.start = self.entry.end;
        Ok(())
    }

    /// Moves to the first entry after the current block that belongs to the run.
    #[cold]
    fn advance_block(&mut self, storage: &Storage) -> Result<(), IndexError> {
        while let Some(table) = self.tables.first() {
            if !self.records.is_empty() {
                self.read_record(storage)?;
                if *self.key >= *table.first_key {
                    return Ok(());
                }
            } else if let Some(extent) = self.later_blocks.next() {
                let malformed = || table.file.report_malformed_block(storage, extent);
                let start = extent.offset.wrapping_sub(self.bytes_offset) as usize;
                let bytes = self.bytes.get(start..).and_then(|rest| rest.get(..extent.length as usize));
                let bytes = bytes.ok_or_else(malformed)?;
                table.file.verify_checksum(storage, extent, bytes)?;
                self.records = start..start + block::get_records_length(bytes).ok_or_else(malformed)?;
            } else {
                self.advance_partition(storage, table)?;
            }
        }
        // No key has a greater window, so only ties need to read the flag.
        self.key.set_bytes(&[0xff; 32], 32);
        (self.is_finished, self.bytes) = (true, Vec::new());
        Ok(())
    }

    fn advance_partition(&mut self, storage: &Storage, table: &Table) -> Result<(), IndexError> {
        let root = match &mut self.root {
            Some(root) => root,
            empty => {
                let root = empty.insert(table.file.get_root(storage, ReadMode::Blocking)?);
                self.next_partition_index = root.fences.find_child(&table.first_key);
                root
            }
        };
        let Some(&extent) = root.fences.extents.get(self.next_partition_index) else {
            (self.tables, self.root, self.prefetched_end) = (&self.tables[1..], None, 0);
            return Ok(());
        };
        self.next_partition_index += 1;
        self.prefetched_end = self.prefetched_end.max(extent.offset);
        while self.prefetched_end
            < extent.offset.saturating_add(2 * READ_AHEAD_BYTES).min(table.file.metadata.get_size())
        {
            storage.prefetch_bytes(table.file.metadata.number, self.prefetched_end, READ_AHEAD_BYTES);
            self.prefetched_end += READ_AHEAD_BYTES;
        }
        let blocks = table.file.read_partition(storage, extent, ReadMode::Blocking)?.fences.extents;
        self.bytes_offset = blocks[0].offset;
        let length = extent.offset.saturating_sub(self.bytes_offset);
        self.bytes = table.file.read_bytes(storage, self.bytes_offset, length, ReadMode::Blocking)?;
        self.later_blocks = blocks.into_iter();
        Ok(())
    }
}

pub(crate) struct Merge<'a> {
    storage: &'a Storage,
    readers: Vec<RunReader<'a>>,
    /// A tree of losers, as indexes of readers. Node 0 is the winner, and reader `i` is leaf `len + i`.
    nodes: Vec<usize>,
    precedence: Precedence,
    /// How often in a row the winner has won again.
    streak_length: usize,
    /// During a long streak: the reader with the next lowest window. The tree stays valid below its key.
    runner_up: Option<usize>,
}

impl<'a> Merge<'a> {
    pub fn new(
        storage: &'a Storage,
        runs: impl IntoIterator<Item = &'a [Table]>,
        precedence: Precedence,
    ) -> Result<Self, IndexError> {
        let mut readers: Vec<_> =
            runs.into_iter().map(|tables| RunReader { tables, ..RunReader::default() }).collect();
        readers.resize_with(readers.len().max(1), RunReader::default);
        readers.iter_mut().try_for_each(|reader| reader.advance(storage))?;
        let count = readers.len();
        let mut merge =
            Self { storage, readers, nodes: vec![0; count], precedence, streak_length: 0, runner_up: None };
        let mut winners: Vec<usize> = (0..count).chain(0..count).collect();
        for node in (1..count).rev() {
            (winners[node], merge.nodes[node]) =
                merge.order_readers(winners[2 * node], winners[2 * node + 1]);
        }
        merge.nodes[0] = winners[1];
        Ok(merge)
    }

    /// Returns the winner and the loser.
    #[inline]
    fn order_readers(&mut self, left: usize, right: usize) -> (usize, usize) {
        match self.readers[left].key.is_window_less(&self.readers[right].key) {
            Some(is_less) => select_unpredictable(is_less, (left, right), (right, left)),
            None => self.break_tie(left.min(right), left.max(right)),
        }
    }

    /// Every loser has met the current winner of its subtree, so each duplicate is marked here.
    fn break_tie(&mut self, newer: usize, older: usize) -> (usize, usize) {
        let [left, right] = [newer, older].map(|index| &self.readers[index]);
        let order = left.is_finished.cmp(&right.is_finished).then_with(|| left.key.compare(&right.key));
        let is_duplicate = order == Ordering::Equal && !left.is_finished;
        let is_older_first = if is_duplicate && self.precedence == Precedence::HighestVersion {
            let get_version = |reader: &RunReader| reader.get_entry().decode().map(|entry| entry.version);
            get_version(right) > get_version(left)
        } else {
            order == Ordering::Greater
        };
        let (winner, loser) = if is_older_first { (older, newer) } else { (newer, older) };
        self.readers[loser].is_shadowed |= is_duplicate;
        (winner, loser)
    }

    #[inline]
    pub fn get_current(&self) -> Option<(&PaddedKey, EncodedEntry<'_>)> {
        let reader = &self.readers[self.nodes[0]];
        (!reader.is_finished).then(|| (&reader.key, reader.get_entry()))
    }

    /// Decodes the current entry.
    #[inline]
    pub fn decode_entry(&self) -> Result<Entry, IndexError> {
        let reader = &self.readers[self.nodes[0]];
        reader.get_entry().decode().ok_or_else(|| reader.report_malformed_block(self.storage))
    }

    /// The best of the readers that lost to the winner.
    #[cold]
    fn find_runner_up(&self) -> Option<usize> {
        let leaf = self.nodes.len() + self.nodes[0];
        let losers = (1..=leaf.ilog2()).map(|height| self.nodes[leaf >> height]);
        losers.min_by(|left, right| self.readers[*left].key.compare(&self.readers[*right].key))
    }

    /// Moves to the next key.
    #[inline]
    pub fn advance(&mut self) -> Result<(), IndexError> {
        loop {
            let previous_winner = self.nodes[0];
            self.readers[previous_winner].advance(self.storage)?;
            if let Some(runner_up) = self.runner_up {
                if self.readers[previous_winner].key.is_window_less(&self.readers[runner_up].key)
                    == Some(true)
                {
                    return Ok(());
                }
                (self.streak_length, self.runner_up) = (0, None);
            }
            let (mut winner, mut node) = (previous_winner, (self.nodes.len() + previous_winner) / 2);
            while node > 0 {
                (winner, self.nodes[node]) = self.order_readers(winner, self.nodes[node]);
                node /= 2;
            }
            self.nodes[0] = winner;
            self.streak_length = select_unpredictable(winner == previous_winner, self.streak_length + 1, 0);
            if self.streak_length == MIN_STREAK_LENGTH {
                self.runner_up = self.find_runner_up();
            }
            if !self.readers[winner].is_shadowed {
                return Ok(());
            }
        }
    }
}
