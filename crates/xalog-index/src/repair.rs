//! Replaces damaged tables while the index serves reads and inserts. See `journal/index-repair.md`.
//!
//! The first read that finds damage marks its table. The table's other blocks stay readable, but no merge
//! reads it, and no merge of newer runs drops a tombstone in its key range.

use std::{collections::BTreeSet, mem, ops::Range, path::PathBuf, sync::Arc, thread};

use xalog_platform::file_system::ReadMode;

use crate::{
    Direction, Entry, Index, IndexError, Key, Value,
    cursor::MergeCursor,
    key::{compare_keys, get_key_space, hash_key},
    storage::Storage,
    table::{Table, writer::RunWriter},
    tree::{Role, Run},
    tuning::{MAX_COPIED_TABLE_SIZE, MERGE_POLL_INTERVAL},
    verify::TableItem,
};

/// The damaged tables, and the keys whose entries they have lost.
#[derive(Default)]
pub struct RepairPlan {
    /// Each table's number and lost ranges, newest run first.
    tables: Vec<(u64, Vec<Range<Key>>)>,
    /// Disjoint, and in key order.
    lost_ranges: Vec<Range<Key>>,
}

impl RepairPlan {
    /// Returns the first lost range that ends after `key`.
    fn find_range(&self, key: &[u8]) -> Option<&Range<Key>> {
        self.lost_ranges.get(self.lost_ranges.partition_point(|range| compare_keys(&range.end, key).is_le()))
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.find_range(key).is_some_and(|range| compare_keys(&range.start, key).is_le())
    }

    /// False if every read succeeded when it was repeated.
    pub fn has_lost_keys(&self) -> bool {
        !self.lost_ranges.is_empty()
    }

    pub fn list_table_numbers(&self) -> Vec<u64> {
        self.tables.iter().map(|(number, _)| *number).collect()
    }

    /// The lost keys within `part`, for [`TableRewrite::add_part`].
    pub fn select_keys(&self, part: &Range<Key>) -> Self {
        let lost_ranges = self.lost_ranges.iter().filter_map(|range| intersect_ranges(range, part)).collect();
        Self { tables: Vec::new(), lost_ranges }
    }

    /// The plan for the first `table_count` tables that this one rewrites. None of them depends on the others.
    pub fn take_oldest_tables(mut self, table_count: usize) -> Self {
        let mut plan = Self::default();
        for (number, lost_ranges) in self.tables.split_off(self.tables.len().saturating_sub(table_count)) {
            plan.add_table(number, lost_ranges);
        }
        plan
    }

    fn add_table(&mut self, number: u64, lost_ranges: Vec<Range<Key>>) {
        self.lost_ranges.extend_from_slice(&lost_ranges);
        self.tables.push((number, lost_ranges));
        self.lost_ranges.sort_by(|left, right| left.start.cmp(&right.start));
        self.lost_ranges.dedup_by(|next, previous| {
            let is_adjacent = next.start <= previous.end;
            if is_adjacent && next.end > previous.end {
                previous.end = mem::take(&mut next.end);
            }
            is_adjacent
        });
    }
}

fn intersect_ranges(first: &Range<Key>, second: &Range<Key>) -> Option<Range<Key>> {
    let range = (&first.start).max(&second.start).clone()..(&first.end).min(&second.end).clone();
    (!range.is_empty()).then_some(range)
}

fn seek_range<'a>(
    storage: &'a Storage,
    runs: impl IntoIterator<Item = &'a Run>,
    range: &'a Range<Key>,
) -> Result<MergeCursor<'a>, IndexError> {
    let runs = runs.into_iter().map(|run| run.select_tables(&range.start, Some(&range.end)));
    MergeCursor::seek(storage, runs, &range.start, Direction::Ascending, ReadMode::Blocking)
}

/// Writes the entries below `end_key` that, above those of `older`, give those of `expected`.
fn write_differences(
    mut expected: MergeCursor<'_>,
    mut older: MergeCursor<'_>,
    end_key: &[u8],
    tombstone: Entry,
    writer: &mut RunWriter<'_>,
) -> Result<(), IndexError> {
    loop {
        let next_key = [expected.peek_key(), older.peek_key()].into_iter().flatten().min();
        let Some(key) = next_key.filter(|key| *key < end_key).map(Key::from) else { return Ok(()) };
        let take_entry = |cursor: &mut MergeCursor<'_>| {
            let next = if cursor.peek_key() == Some(&key) { cursor.read_next()? } else { None };
            Ok(next.map(|(_, entry)| entry).filter(|entry| !entry.is_tombstone()))
        };
        let expected_entry = take_entry(&mut expected)?;
        if expected_entry != take_entry(&mut older)? {
            writer.add(&key[..].into(), &expected_entry.unwrap_or(tombstone))?;
        }
    }
}

/// The replacement of one damaged table. It may be written in parts, each from a source of only that part's keys.
pub struct TableRewrite<'a> {
    index: &'a Index,
    table: Table,
    older_runs: Vec<Run>,
    writer: RunWriter<'a>,
}

impl TableRewrite<'_> {
    fn get_key_range(&self) -> Range<Key> {
        self.table.first_key.clone()..Direction::Ascending.get_bound_after(&self.table.last_key)
    }

    /// Divides the table's key range into up to `part_count` parts, in which about equally many other tables start.
    pub fn list_parts(&self, part_count: usize) -> Vec<Range<Key>> {
        let (range, layout) = (self.get_key_range(), self.index.layout.load());
        let first_keys = layout.list_tables().map(|table| &table.first_key);
        let start_keys =
            BTreeSet::from_iter(first_keys.filter(|key| range.contains(key)).chain([&range.start]));
        let step = start_keys.len().div_ceil(part_count);
        let bounds: Vec<_> = start_keys.into_iter().step_by(step).chain([&range.end]).collect();
        bounds.windows(2).map(|pair| pair[0].clone()..pair[1].clone()).collect()
    }

    /// Parts come in key order. `source` is as for [`Index::repair_tables`], and of the same moment for all parts.
    pub fn add_part(
        &mut self,
        part: &Range<Key>,
        plan: &RepairPlan,
        source: &Index,
        version: u64,
    ) -> Result<(), IndexError> {
        let (storage, source_layout) = (&self.index.storage, source.layout.load_full());
        let tombstone = Entry { version, value: Value::Tombstone };
        self.table.visit_items(storage, |item| match item {
            TableItem::Entry(key, entry) => {
                let is_in_part = (&part.start[..]..&part.end[..]).contains(&key);
                if is_in_part { self.writer.add(&key.into(), &entry) } else { Ok(()) }
            }
            TableItem::Damage(range, error) => {
                let Some(range) = intersect_ranges(&range, part) else { return Ok(()) };
                let covers_range = |lost: &&Range<Key>| lost.start <= range.start && range.end <= lost.end;
                plan.find_range(&range.start).filter(covers_range).ok_or(error)?;
                let expected = seek_range(&source.storage, source_layout.list_runs(), &range)?;
                let older = seek_range(storage, &self.older_runs, &range)?;
                write_differences(expected, older, &range.end, tombstone, &mut self.writer)
            }
        })
    }

    /// Must follow the last part.
    pub fn finish(self) -> Result<(), IndexError> {
        self.index.replace_table(self.table.file.metadata.number, &self.writer.finish()?);
        Ok(())
    }
}

impl Index {
    /// Finds all damage in the marked tables, and in the older tables that their repair needs.
    pub fn plan_repair(&self) -> Result<RepairPlan, IndexError> {
        let mut plan = RepairPlan::default();
        let tables: Vec<Table> = self.layout.load().list_tables().cloned().collect();
        for table in tables {
            let is_needed =
                plan.find_range(&table.first_key).is_some_and(|range| range.start <= table.last_key);
            if self.is_stopped() || !(is_needed || table.file.is_damaged()) {
                continue;
            }
            let mut lost_ranges = Vec::new();
            table.visit_items(&self.storage, |item| {
                if let TableItem::Damage(range, _) = item
                    && !range.is_empty()
                {
                    lost_ranges.push(range);
                }
                Ok(())
            })?;
            if table.file.is_damaged() {
                plan.add_table(table.file.metadata.number, lost_ranges);
            }
        }
        Ok(plan)
    }

    /// Rewrites the tables of `plan`. For the lost keys, `source` must have the entries that were current
    /// at one moment after [`Self::plan_repair`] returned. Absent keys get tombstones of `version`.
    pub fn repair_tables(&self, plan: &RepairPlan, source: &Self, version: u64) -> Result<(), IndexError> {
        // Oldest first, because each rewrite reads the older runs.
        for &(number, _) in plan.tables.iter().rev().take_while(|_| !self.is_stopped()) {
            let Some(mut rewrite) = self.start_rewrite(number) else { continue };
            rewrite.add_part(&rewrite.get_key_range(), plan, source, version)?;
            rewrite.finish()?;
        }
        Ok(())
    }

    /// For a `source` as in [`Self::repair_tables`] that may lack keys, so that no table can be rewritten. Inserts
    /// those of its entries for which `is_current` holds, and which only the damage of `plan` hides. It looks at up
    /// to `limit` entries from `start` on, and returns the key at which the next call starts.
    pub fn insert_lost_entries(
        &self,
        plan: &RepairPlan,
        source: &Self,
        start: &Key,
        limit: usize,
        is_current: impl Fn(&[u8], &Entry) -> bool,
    ) -> Result<Option<Key>, IndexError> {
        let Some(last_range) = plan.lost_ranges.last().filter(|range| *start < range.end) else {
            return Ok(None);
        };
        let (layout, range) = (source.layout.load_full(), start.clone()..last_range.end.clone());
        let paths = BTreeSet::from_iter(plan.tables.iter().map(|(number, _)| self.storage.get_path(*number)));
        let mut cursor = seek_range(&source.storage, layout.list_runs(), &range)?;
        for _ in 0..limit {
            let Some((key, entry)) = cursor.read_next()? else { break };
            if is_current(key, &entry) {
                self.insert_above_damage(key, entry, &paths);
            }
        }
        Ok(cursor.peek_key().map(Key::from))
    }

    /// Inserts `entry` if a lookup of `key` ends at the damage of a table in `paths`. That shows that nothing has
    /// been inserted for `key` since that table was written. Any other table may be newer than `entry`.
    fn insert_above_damage(&self, key: &[u8], entry: Entry, paths: &BTreeSet<PathBuf>) {
        let hash = hash_key(key);
        loop {
            let generation = self.get_generation();
            let result = self.get(key, ReadMode::Blocking);
            if !matches!(result, Err(IndexError::Damaged { path, .. }) if paths.contains(&path)) {
                return;
            }
            let shard = &mut self.lock_shard(hash);
            if self.get_generation() == generation {
                if shard.memtable.get(key, hash).is_none() {
                    self.insert_into_shard(shard, key, hash, entry);
                }
                return;
            }
        }
    }

    /// Returns `None` if the index no longer has the marked table `number`.
    pub fn start_rewrite(&self, number: u64) -> Option<TableRewrite<'_>> {
        let (table, older_runs) = self.wait_for_unreserved_table(number)?;
        Some(TableRewrite { index: self, table, older_runs, writer: RunWriter::new(&self.storage) })
    }

    /// Replaces the marked table `number` with a file of `bytes`, or fails with [`IndexError::Damaged`]
    /// unless they are an intact copy.
    pub fn restore_table(&self, number: u64, bytes: &[u8]) -> Result<(), IndexError> {
        let Some((table, _)) = self.wait_for_unreserved_table(number) else { return Ok(()) };
        let mut writer = RunWriter::new(&self.storage);
        writer.add_copy(&table, bytes)?.verify_blocks(&self.storage)?;
        self.replace_table(number, &writer.finish()?);
        Ok(())
    }

    fn is_copied(&self, table: &Table) -> bool {
        Some(get_key_space(&table.first_key)) == self.storage.options.copied_key_space
            && table.file.metadata.get_size() <= MAX_COPIED_TABLE_SIZE
    }

    /// The file of `table` must have just been written or verified.
    pub(crate) fn load_copy(&self, table: &Table) -> Result<(), IndexError> {
        if self.is_copied(table) {
            let bytes = table.file.read_bytes(
                &self.storage,
                0,
                table.file.metadata.get_size(),
                ReadMode::Blocking,
            )?;
            table.file.copy.get_or_init(|| bytes);
        }
        Ok(())
    }

    /// Verifies the small tables of [`crate::IndexOptions::copied_key_space`], and restores damaged ones.
    pub fn restore_copied_tables(&self) -> Result<(), IndexError> {
        for table in self.layout.load_full().list_tables().filter(|table| self.is_copied(table)) {
            match (table.verify_blocks(&self.storage), table.file.copy.get()) {
                (Err(IndexError::Damaged { .. }), Some(bytes)) => {
                    self.restore_table(table.file.metadata.number, bytes)?
                }
                (result, _) => result.and_then(|()| self.load_copy(table))?,
            }
        }
        Ok(())
    }

    /// Waits for a merge step that began before the table `number` was marked. That step may trim or
    /// consume the table, and would undo a replacement when it publishes its inputs.
    fn wait_for_unreserved_table(&self, number: u64) -> Option<(Table, Vec<Run>)> {
        loop {
            let catalog = self.catalog.lock();
            let layout = self.layout.load();
            let mut is_reserved = false;
            let is_in_use = layout.list_runs().any(|run| {
                if run.role != Role::Input {
                    is_reserved = catalog.reserved_merges.contains(&run.id);
                }
                is_reserved && run.role == Role::Input && run.find_table_index(number).is_some()
            });
            if !is_in_use {
                let found = layout.find_table(number)?;
                assert!(found.0.file.is_damaged(), "table {number} is not marked, so a merge may reserve it");
                return Some(found);
            }
            drop((catalog, layout));
            thread::sleep(MERGE_POLL_INTERVAL);
        }
    }

    fn replace_table(&self, number: u64, new_tables: &[Table]) {
        self.warm_tables(new_tables);
        self.update_layout(&mut self.catalog.lock(), |catalog, layout| {
            catalog.register_tables(new_tables);
            for tree in layout.trees.values_mut() {
                for run in &mut tree.runs {
                    if let Some(index) = run.find_table_index(number) {
                        run.tables =
                            [&run.tables[..index], new_tables, &run.tables[index + 1..]].concat().into();
                        let is_ordered =
                            run.tables.is_sorted_by(|left, right| left.last_key < right.first_key);
                        assert!(is_ordered, "the replacement of table {number} overlaps its neighbours");
                        tree.empty_ranges = Arc::default();
                    }
                }
                tree.runs.retain(|run| run.role != Role::Idle || !run.tables.is_empty());
            }
        });
        // If the log has two copies of a value, `new_tables` may point at the one that is not cached.
        self.shards.iter().for_each(|shard| shard.lock().caches.rows.remove_all());
    }
}
