//! Ordered iteration, through the block cache, over one run and over the merge of several.

use xalog_platform::file_system::ReadMode;

use crate::{
    Direction, Entry, IndexError, Value,
    storage::Storage,
    table::{
        Table,
        cursor::{TablePosition, TableReader},
    },
};

/// Points at an entry of a run.
struct RunCursor<'a> {
    reader: TableReader<'a>,
    position: TablePosition,
    first_bound: &'a [u8],
    unread_tables: &'a [Table],
    key: Vec<u8>,
    entry: Entry,
}

impl<'a> RunCursor<'a> {
    /// Finds the first entry after `first_bound`.
    fn seek(
        storage: &'a Storage,
        tables: &'a [Table],
        first_bound: &'a [u8],
        direction: Direction,
        mode: ReadMode,
    ) -> Result<Option<Self>, IndexError> {
        let mut tables = tables.iter();
        while let Some(table) = direction.take_next(&mut tables) {
            let reader = TableReader { storage, table, direction, mode };
            let bound = first_bound.max(&table.first_key);
            let mut position = reader.seek(bound)?;
            let (mut key, mut entry) = (Vec::new(), Entry { version: 0, value: Value::Tombstone });
            while reader.read_next(&mut position, &mut key, &mut entry)? {
                if !direction.is_before_bound(&key, bound) {
                    let unread_tables = tables.as_slice();
                    return Ok(Some(Self { reader, position, first_bound, unread_tables, key, entry }));
                }
            }
        }
        Ok(None)
    }

    /// Returns false at the end of the run.
    #[inline]
    fn advance(&mut self) -> Result<bool, IndexError> {
        Ok(self.reader.read_next(&mut self.position, &mut self.key, &mut self.entry)?
            || self.advance_table()?)
    }

    #[cold]
    fn advance_table(&mut self) -> Result<bool, IndexError> {
        let TableReader { storage, direction, mode, .. } = self.reader;
        let next = Self::seek(storage, self.unread_tables, self.first_bound, direction, mode)?;
        Ok(next.map(|cursor| *self = cursor).is_some())
    }
}

/// Of the entries with equal keys, it yields that of the first run.
pub(crate) struct MergeCursor<'a> {
    direction: Direction,
    cursors: Vec<RunCursor<'a>>,
    /// Indexes of the unfinished cursors, as a binary min-heap on key, in `direction`, and then index.
    heap: Vec<usize>,
    key: Vec<u8>,
}

impl<'a> MergeCursor<'a> {
    /// Each of `runs` should have only tables with a key after `first_bound`; the others cost a seek.
    pub fn seek(
        storage: &'a Storage,
        runs: impl IntoIterator<Item = &'a [Table]>,
        first_bound: &'a [u8],
        direction: Direction,
        mode: ReadMode,
    ) -> Result<Self, IndexError> {
        let mut cursors = Vec::new();
        for tables in runs {
            cursors.extend(RunCursor::seek(storage, tables, first_bound, direction, mode)?);
        }
        let mut heap: Vec<usize> = (0..cursors.len()).collect();
        heap.sort_by(|left, right| direction.compare_keys(&cursors[*left].key, &cursors[*right].key));
        Ok(Self { direction, cursors, heap, key: Vec::new() })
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
            let key_order = self.direction.compare_keys(&self.cursors[left].key, &self.cursors[right].key);
            key_order.then(left.cmp(&right)).is_lt()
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
