//! Immutable layouts of everything but the active memtable.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Generation,
    empty_ranges::EmptyRanges,
    key::{compare_keys, get_key_space},
    key_order::KeyOrder,
    memtable::FrozenMemtable,
    table::Table,
};

/// A merge in progress is one `Output` run followed by its `Input` runs. The output holds the keys
/// below the merge's position, and the inputs hold the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Idle,
    Output,
    Input,
}

/// Tables with disjoint key ranges, in key order.
#[derive(Clone)]
pub(crate) struct Run {
    /// Unique within the process.
    pub id: u64,
    /// The newest memtable generation whose entries the run may hold.
    pub generation: u64,
    pub role: Role,
    pub tables: Arc<[Table]>,
}

impl Run {
    /// Returns the first table whose range intersects `first_key..=last_key`.
    #[inline]
    pub fn find_overlap(&self, first_key: &[u8], last_key: &[u8]) -> Option<&Table> {
        let is_before = |table: &Table| compare_keys(&table.last_key, first_key).is_lt();
        // Monotonic keys lie beyond the last table.
        let (last_table, others) = self.tables.split_last().filter(|(table, _)| !is_before(table))?;
        let table = others.get(others.partition_point(is_before)).unwrap_or(last_table);
        compare_keys(&table.first_key, last_key).is_le().then_some(table)
    }

    pub fn select_tables(&self, start: &[u8], end: Option<&[u8]>) -> &[Table] {
        select_tables(&self.tables, start, end)
    }

    pub fn find_table_index(&self, number: u64) -> Option<usize> {
        self.tables.iter().position(|table| table.file.metadata.number == number)
    }

    pub fn has_damaged_table(&self) -> bool {
        self.tables.iter().any(|table| table.file.is_damaged())
    }

    pub fn count_entries(&self) -> u64 {
        self.tables.iter().map(|table| u64::from(table.file.metadata.entry_count)).sum()
    }
}

/// The runs of one key space.
#[derive(Clone, Default)]
pub(crate) struct Tree {
    /// Newest first. For each key, the first run that holds it has its current entry.
    pub runs: Vec<Run>,
    /// The newest generation that may have lost an entry to a filter.
    pub filtered_generation: u64,
    /// Must be replaced when `runs` gains a key.
    pub empty_ranges: Arc<EmptyRanges>,
}

#[derive(Clone, Default)]
pub(crate) struct IndexLayout {
    /// Of the memtable that is active for as long as the shards have this order too.
    pub key_order: Arc<KeyOrder>,
    /// Of the same memtable.
    pub active_generation: Generation,
    /// Newest first.
    pub frozen_memtables: Vec<Arc<FrozenMemtable>>,
    /// By key space.
    pub trees: BTreeMap<u8, Tree>,
}

impl IndexLayout {
    pub fn list_runs(&self) -> impl Iterator<Item = &Run> {
        self.trees.values().flat_map(|tree| &tree.runs)
    }

    pub fn list_tables(&self) -> impl Iterator<Item = &Table> {
        self.list_runs().flat_map(|run| run.tables.iter())
    }

    /// Returns the table `number`, and the runs of its tree that are older than its own.
    pub fn find_table(&self, number: u64) -> Option<(Table, Vec<Run>)> {
        self.trees.values().find_map(|tree| {
            let mut runs = tree.runs.iter();
            let table = runs.find_map(|run| Some(run.tables[run.find_table_index(number)?].clone()))?;
            Some((table, runs.cloned().collect()))
        })
    }
}

/// Returns those of a run's `tables` whose ranges intersect `start..end`. Without `end` there is no upper bound.
pub(crate) fn select_tables<'a>(tables: &'a [Table], start: &[u8], end: Option<&[u8]>) -> &'a [Table] {
    let tables = &tables[tables.partition_point(|table| compare_keys(&table.last_key, start).is_lt())..];
    &tables
        [..tables.partition_point(|table| end.is_none_or(|end| compare_keys(&table.first_key, end).is_lt()))]
}

/// Splits sorted tables into the runs of their key spaces.
pub(crate) fn split_by_key_space(tables: &[Table]) -> impl Iterator<Item = (u8, &[Table])> {
    let get_space = |table: &Table| get_key_space(&table.first_key);
    tables
        .chunk_by(move |left, right| get_space(left) == get_space(right))
        .map(move |run| (get_space(&run[0]), run))
}
