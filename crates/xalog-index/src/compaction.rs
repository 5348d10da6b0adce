//! Chooses runs to merge, and merges them one table at a time.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use crate::{
    Index, IndexError, Key, ObsoleteFilter,
    cache::pin_epoch,
    index::Catalog,
    key::are_keys_equal,
    merge::{Merge, Precedence},
    table::{FilterHash, Table, writer::RunWriter},
    tree::{IndexLayout, Role, Run, Tree},
    tuning::{MAX_RUN_COUNT, MAX_TABLES_PER_STEP, MIN_MERGE_WIDTH, TOMBSTONE_RATIO},
};

/// Returns the run indexes of each merge in progress: its output, then its inputs.
fn list_merges(tree: &Tree) -> impl Iterator<Item = Range<usize>> {
    (0..tree.runs.len()).filter(|index| tree.runs[*index].role == Role::Output).map(|index| {
        index..index + 1 + tree.runs[index + 1..].iter().take_while(|run| run.role == Role::Input).count()
    })
}

/// Whether `merge` waits for the repair of an input.
fn is_suspended(runs: &[Run], merge: &Range<usize>) -> bool {
    runs[merge.start + 1..merge.end].iter().any(Run::has_damaged_table)
}

/// Returns the indexes of adjacent idle runs that should be merged.
fn select_runs(tree: &Tree) -> Option<Range<usize>> {
    if tree.runs.iter().all(|run| run.role == Role::Idle) {
        let tables = tree.runs.iter().flat_map(|run| run.tables.iter());
        let tombstone_count: u64 = tables.map(|table| u64::from(table.file.metadata.tombstone_count)).sum();
        if tombstone_count > 0
            && tombstone_count * TOMBSTONE_RATIO >= tree.runs.iter().map(Run::count_entries).sum()
        {
            return Some(0..tree.runs.len());
        }
    }
    // A run is merged once the newer runs together are as large. Each merge thus at least doubles it,
    // which bounds both the run count and the rewrites of an entry by the logarithm of the tree's size.
    let mut start = 0;
    for runs in tree.runs.split(|run| run.role != Role::Idle) {
        let mut newer_entry_count = 0;
        let mut width = 0;
        for (index, run) in runs.iter().enumerate() {
            let entry_count = run.count_entries();
            if newer_entry_count >= entry_count {
                width = index + 1;
            }
            newer_entry_count += entry_count;
        }
        // Overwritten entries return their space without waiting for more runs.
        let is_whole_tree = width == tree.runs.len() && width > 1;
        if width >= MIN_MERGE_WIDTH || (is_whole_tree && runs[width - 1].tables.len() > 1) {
            return Some(start..start + width);
        }
        start += runs.len() + 1;
    }
    None
}

pub(crate) fn is_behind(layout: &IndexLayout) -> bool {
    layout.trees.values().any(|tree| {
        let (suspended, running): (Vec<_>, Vec<_>) =
            list_merges(tree).partition(|merge| is_suspended(&tree.runs, merge));
        let widest_merge = running.iter().map(Range::len).max();
        tree.runs.len() - suspended.iter().map(Range::len).sum::<usize>() - widest_merge.unwrap_or(0)
            > MAX_RUN_COUNT
            && (widest_merge.is_some() || select_runs(tree).is_some())
    })
}

fn start_merge(catalog: &mut Catalog, tree: &mut Tree, inputs: Range<usize>) {
    let generation = tree.runs[inputs.start].generation;
    tree.runs[inputs.clone()].iter_mut().for_each(|run| run.role = Role::Input);
    tree.runs.insert(
        inputs.start,
        Run { id: catalog.allocate_run_id(), generation, role: Role::Output, tables: Arc::default() },
    );
}

/// The exclusive right to advance one merge.
struct Step<'a> {
    index: &'a Index,
    key_space: u8,
    output_id: u64,
    /// The remaining tables of the merge's inputs, newest run first.
    inputs: Vec<Run>,
    older_runs: Vec<Run>,
}

impl Drop for Step<'_> {
    fn drop(&mut self) {
        self.index.catalog.lock().reserved_merges.remove(&self.output_id);
    }
}

impl Step<'_> {
    /// Whether `table`, of input `input_index`, can join the output without being rewritten.
    fn is_movable(
        &self,
        input_index: usize,
        table: &Table,
        is_obsolete: &ObsoleteFilter,
    ) -> Result<bool, IndexError> {
        let storage = &self.index.storage;
        let overlaps = |(index, run): (usize, &Run)| {
            index != input_index && run.find_overlap(&table.first_key, &table.last_key).is_some()
        };
        Ok(!table.is_trimmed
            && table.file.metadata.tombstone_count == 0
            && table.file.metadata.get_size() >= storage.options.table_size / 8
            && !self.inputs.iter().enumerate().any(overlaps)
            && !table.file.is_worth_filtering(storage, is_obsolete)?)
    }

    /// Removes the entries below `position` from the inputs; all of them if it is `None`.
    fn trim_inputs(&mut self, position: Option<&[u8]>) {
        for run in &mut self.inputs {
            let remaining = run.tables.iter().filter_map(|table| {
                let position = position.filter(|position| *position <= &*table.last_key)?;
                let mut table = table.clone();
                if &*table.first_key < position {
                    table.first_key = position.into();
                    table.is_trimmed = true;
                }
                Some(table)
            });
            run.tables = remaining.collect();
        }
    }

    fn move_tables(&mut self, is_obsolete: &ObsoleteFilter) -> Result<Vec<Table>, IndexError> {
        let mut moved_tables = Vec::new();
        while moved_tables.len() < MAX_TABLES_PER_STEP {
            let first_tables =
                self.inputs.iter().enumerate().filter_map(|(index, run)| Some((index, run.tables.first()?)));
            match first_tables.min_by_key(|(_, table)| &table.first_key) {
                Some((index, table)) if self.is_movable(index, table, is_obsolete)? => {
                    moved_tables.push(table.clone());
                    self.inputs[index].tables = self.inputs[index].tables[1..].into();
                }
                _ => break,
            }
        }
        Ok(moved_tables)
    }

    /// Returns the first key of the next movable table, where rewriting should pause.
    fn find_rewrite_limit(&self, is_obsolete: &ObsoleteFilter) -> Result<Option<&Key>, IndexError> {
        let mut limit: Option<&Key> = None;
        for (index, run) in self.inputs.iter().enumerate() {
            for table in run.tables.iter().take(MAX_TABLES_PER_STEP) {
                if limit.is_none_or(|limit| table.first_key < *limit)
                    && self.is_movable(index, table, is_obsolete)?
                {
                    limit = Some(&table.first_key);
                }
            }
        }
        Ok(limit)
    }

    /// Whether an older run may hold an entry that a tombstone of `key` hides.
    fn is_tombstone_needed(&self, key: &[u8]) -> bool {
        let mut tables = self.older_runs.iter().filter_map(|run| run.find_overlap(key, key));
        tables.any(|table| table.file.may_contain(key, FilterHash::from_key(key), &pin_epoch()))
    }

    /// Writes at most one table. Returns it and whether an entry was dropped, or `None` after `stop`.
    fn rewrite_tables(
        &mut self,
        is_obsolete: &ObsoleteFilter,
    ) -> Result<Option<(Vec<Table>, bool)>, IndexError> {
        let storage = &self.index.storage;
        let limit = self.find_rewrite_limit(is_obsolete)?;
        let runs = self.inputs.iter().map(|run| &*run.tables);
        let mut merge = Merge::new(storage, runs, Precedence::FirstRun)?;
        let mut writer = RunWriter::new(storage);
        let mut dropped_count = 0;
        while let Some((key, entry)) = merge.get_current() {
            if self.index.is_stopped() {
                return Ok(None);
            }
            if (entry.is_outcome() && is_obsolete(key, &merge.decode_entry()?))
                || (entry.is_tombstone() && !self.is_tombstone_needed(key))
            {
                dropped_count += 1;
            } else {
                writer.add_encoded(key, entry)?;
            }
            merge.advance()?;
            // A table holds fewer than `table_size / 8` entries, so dropping is bounded like writing.
            if writer.is_table_full()
                || dropped_count > storage.options.table_size / 8
                || limit.zip(merge.get_current()).is_some_and(|(limit, (key, _))| are_keys_equal(limit, key))
            {
                break;
            }
        }
        let position = merge.get_current().map(|(key, _)| Key::from(&**key));
        let tables = writer.finish()?;
        self.index.warm_tables(&tables);
        self.trim_inputs(position.as_deref());
        Ok(Some((tables, dropped_count > 0)))
    }

    fn publish(&self, new_tables: &[Table], has_dropped_entries: bool) {
        self.index.update_layout(&mut self.index.catalog.lock(), |catalog, layout| {
            catalog.register_tables(new_tables);
            let tree = layout.trees.get_mut(&self.key_space).expect("trees are never removed");
            let start =
                tree.runs.iter().position(|run| run.id == self.output_id).expect("a reserved merge exists");
            let mut output = tree.runs[start].clone();
            output.tables = output.tables.iter().chain(new_tables).cloned().collect();
            if has_dropped_entries {
                tree.filtered_generation = tree.filtered_generation.max(output.generation);
            }
            let inputs: Vec<Run> = self.inputs.iter().filter(|run| !run.tables.is_empty()).cloned().collect();
            if inputs.is_empty() {
                output.role = Role::Idle;
            }
            let output = Some(output).filter(|run| run.role == Role::Output || !run.tables.is_empty());
            tree.runs.splice(start..start + 1 + self.inputs.len(), output.into_iter().chain(inputs));
        });
    }
}

impl Index {
    /// Performs one bounded step of a merge, and returns whether there was one to perform. After an
    /// error nothing is lost, and the call can be repeated. Several threads may call it at once.
    ///
    /// Outcomes become obsolete without an insert, so an idle owner should also call it periodically.
    pub fn compact(&self, is_obsolete: &ObsoleteFilter) -> Result<bool, IndexError> {
        if self.is_stopped() {
            return Ok(false);
        }
        let mut step = self.reserve_step();
        if step.is_none() && self.start_filtering_merge(is_obsolete)? {
            step = self.reserve_step();
        }
        let Some(mut step) = step else { return Ok(false) };
        let moved_tables = step.move_tables(is_obsolete)?;
        let output = if moved_tables.is_empty() {
            step.rewrite_tables(is_obsolete)?
        } else {
            Some((moved_tables, false))
        };
        Ok(output.map(|(tables, has_dropped_entries)| step.publish(&tables, has_dropped_entries)).is_some())
    }

    /// The entries outside the oldest run of each tree. A merge removes at most twice as many.
    pub fn count_mergeable_entries(&self) -> u64 {
        let layout = self.layout.load();
        let count_entries = |tree: &Tree| {
            let newer_count: u64 = tree.runs.iter().rev().skip(1).map(Run::count_entries).sum();
            // A merge that has just started has an empty output.
            newer_count.max(u64::from(tree.runs.len() > 1))
        };
        layout.trees.values().map(count_entries).sum()
    }

    /// The most that merges add to the index's files before they free any: an output table, and one
    /// table of each run, which stays until its last entry is copied.
    pub fn estimate_merge_bytes(&self) -> u64 {
        let get_largest_size =
            |run: &Run| run.tables.iter().map(|table| table.file.metadata.get_size()).max();
        self.storage.options.table_size
            + self.layout.load().list_runs().filter_map(get_largest_size).sum::<u64>()
    }

    /// Starts to merge each tree into one run, unless it is being merged. [`Self::compact`] does the work.
    pub fn start_full_merges(&self) {
        self.update_layout(&mut self.catalog.lock(), |catalog, layout| {
            for tree in layout.trees.values_mut() {
                let run_count = tree.runs.len();
                if run_count > 1 && tree.runs.iter().all(|run| run.role == Role::Idle) {
                    start_merge(catalog, tree, 0..run_count);
                }
            }
        });
    }

    /// Makes running and later calls of [`Self::compact`] return false promptly.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    /// Starts the merges that are due, and reserves the unreserved merge with the least remaining work.
    fn reserve_step(&self) -> Option<Step<'_>> {
        let mut catalog = self.catalog.lock();
        if self.layout.load().trees.values().any(|tree| select_runs(tree).is_some()) {
            self.update_layout(&mut catalog, |catalog, layout| {
                for tree in layout.trees.values_mut() {
                    if let Some(inputs) = select_runs(tree) {
                        start_merge(catalog, tree, inputs);
                    }
                }
            });
        }
        let layout = self.layout.load();
        let (key_space, runs, merge) = layout
            .trees
            .iter()
            .flat_map(|(key_space, tree)| list_merges(tree).map(|merge| (*key_space, &tree.runs, merge)))
            .filter(|(_, runs, merge)| !catalog.reserved_merges.contains(&runs[merge.start].id))
            .filter(|(_, runs, merge)| !is_suspended(runs, merge))
            .min_by_key(|(_, runs, merge)| {
                runs[merge.start + 1..merge.end].iter().map(Run::count_entries).sum::<u64>()
            })?;
        let output_id = runs[merge.start].id;
        catalog.reserved_merges.insert(output_id);
        Some(Step {
            index: self,
            key_space,
            output_id,
            inputs: runs[merge.start + 1..merge.end].to_vec(),
            older_runs: runs[merge.end..].to_vec(),
        })
    }

    /// Samples the next few tables with outcomes. If one is worth filtering, starts a merge of its run
    /// alone, which rewrites such tables and moves the others.
    fn start_filtering_merge(&self, is_obsolete: &ObsoleteFilter) -> Result<bool, IndexError> {
        let layout = self.layout.load_full();
        let mut candidates: Vec<(u64, &Table)> = layout
            .list_runs()
            .filter(|run| run.role == Role::Idle && !run.has_damaged_table())
            .flat_map(|run| run.tables.iter().map(|table| (run.id, table)))
            .filter(|(_, table)| table.file.metadata.outcome_count > 0)
            .collect();
        let last_number = self.catalog.lock().last_sampled_number;
        candidates.sort_by_key(|(_, table)| {
            (table.file.metadata.number <= last_number, table.file.metadata.number)
        });

        for (run_id, table) in candidates.into_iter().take(MAX_TABLES_PER_STEP) {
            self.catalog.lock().last_sampled_number = table.file.metadata.number;
            if table.file.is_worth_filtering(&self.storage, is_obsolete)? {
                self.update_layout(&mut self.catalog.lock(), |catalog, layout| {
                    for tree in layout.trees.values_mut() {
                        if let Some(index) =
                            tree.runs.iter().position(|run| run.id == run_id && run.role == Role::Idle)
                        {
                            start_merge(catalog, tree, index..index + 1);
                        }
                    }
                });
                return Ok(true);
            }
        }
        Ok(false)
    }
}
