//! Points the index and the in-doubt branches at a published output, unless they have moved on.

use std::collections::HashSet;

use foldhash::fast::FixedState;
use tokio::time::sleep;
use xalog_index::{Entry, Generation, Replacement, Value};
use xalog_log::{Location, SegmentId};
use xalog_platform::file_system::ReadMode;

use super::{
    output::Relocation,
    tuning::{MAX_RECORDS_PER_SWAP, MEMTABLE_POLL_INTERVAL, ROWS_PER_SWAP},
};
use crate::{
    background::trigger::Trigger,
    checkpoint::STORAGE_FULL_RETRY_INTERVAL,
    error::StoreError,
    format::records::{PrepareRecord, get_row_size, list_row_entries, list_writes},
    state::liveness::UnlocatedKeys,
    store_view::StoreView,
};

/// Splits off one prepare record, or consecutive records of rows.
fn split_off_group<'a>(relocations: &mut &'a [Relocation]) -> Option<&'a [Relocation]> {
    let mut row_count = 0;
    let is_in_group = |relocation: &&Relocation| match relocation {
        Relocation::Rows(record) if row_count < ROWS_PER_SWAP => {
            row_count += record.source_offsets.len();
            true
        }
        _ => false,
    };
    let length = relocations.iter().take(MAX_RECORDS_PER_SWAP).take_while(is_in_group).count();
    relocations.split_off(..length.max(1))
}

fn get_value_length(entry: Entry) -> u32 {
    if let Value::Location { length, .. } = entry.value { length } else { 0 }
}

/// The values of the victims that died between their copy and the start of `generation`, at least. With them
/// a swap needs to search only the active memtable, and reads no index table.
struct Overwrites {
    generation: Generation,
    dead_locations: HashSet<(SegmentId, u32), FixedState>,
    unlocated_keys: UnlocatedKeys,
}

impl Overwrites {
    fn collect_from(store: StoreView<'_>, victims: &[SegmentId]) -> Self {
        let (mut table, shards) = store.state.lock_segments_and_shards();
        let generation = store.state.index.get_generation();
        table.collect_changes(shards);
        let list_locations =
            |&victim| table.liveness.get_dead_offsets(victim).iter().map(move |offset| (victim, *offset));
        let dead_locations = victims.iter().flat_map(list_locations).collect();
        Self { generation, dead_locations, unlocated_keys: table.liveness.get_unlocated_keys() }
    }
}

pub struct Swapper<'a> {
    store: StoreView<'a>,
    checkpoint_trigger: &'a Trigger,
    victims: &'a [SegmentId],
    /// Taken before the copy.
    start_generation: Generation,
    overwrites: Overwrites,
}

impl<'a> Swapper<'a> {
    pub fn new(
        store: StoreView<'a>,
        checkpoint_trigger: &'a Trigger,
        victims: &'a [SegmentId],
        start_generation: Generation,
    ) -> Self {
        Self {
            store,
            checkpoint_trigger,
            victims,
            start_generation,
            overwrites: Overwrites::collect_from(store, victims),
        }
    }

    /// Returns the bytes that died after their copy.
    pub async fn swap_locations(mut self, mut relocations: &[Relocation]) -> Result<i64, StoreError> {
        let mut superseded_bytes = 0;
        while let Some(group) = split_off_group(&mut relocations) {
            self.store.environment.yield_at("cleaner.before_swap").await;
            self.wait_for_memtable_capacity().await;
            let mut is_retry = false;
            superseded_bytes += loop {
                self.store.check_running()?;
                match self.swap_group(group, is_retry) {
                    // The output is listed, so the pass must end. Rows that the failed attempt swapped
                    // count as superseded, which affects only the choice of victims.
                    Err(StoreError::Log(error)) if error.is_resource_exhausted() => {
                        tracing::warn!(%error, "the cleaner will repeat a read");
                        is_retry = true;
                        sleep(STORAGE_FULL_RETRY_INTERVAL).await;
                    }
                    result => break result?,
                }
            };
        }
        Ok(superseded_bytes)
    }

    /// Each swapped row is a memtable insert, which the throttling of new branches does not limit.
    async fn wait_for_memtable_capacity(&self) {
        while self.store.state.index.get_memtable_bytes() > self.store.options.get_max_memtable_bytes() {
            self.checkpoint_trigger.wake_workers();
            sleep(MEMTABLE_POLL_INTERVAL).await;
        }
    }

    fn swap_group(&mut self, group: &[Relocation], is_retry: bool) -> Result<i64, StoreError> {
        match &group[0] {
            Relocation::Rows(_) => self.swap_rows(group, is_retry),
            Relocation::Prepare { vote, source, destination, .. }
                if self.move_in_doubt_branch(vote, *source, *destination) =>
            {
                Ok(0)
            }
            Relocation::Prepare { vote, source, destination, payload_offset, record_length } => {
                let live_bytes = self.swap_decided_values(
                    vote,
                    source.advance_by(*payload_offset),
                    destination.advance_by(*payload_offset),
                )?;
                Ok(i64::from(*record_length) - live_bytes)
            }
        }
    }

    /// A retry compares every row with the index. A write to a row that the failed attempt has swapped names
    /// the output, so [`Overwrites`] lacks it.
    fn swap_rows(&mut self, group: &[Relocation], is_retry: bool) -> Result<i64, StoreError> {
        let records = group.iter().filter_map(|relocation| match relocation {
            Relocation::Rows(record) => Some(record.read_rows(self.store.log).map(|rows| (record, rows))),
            Relocation::Prepare { .. } => None,
        });
        let records = records.collect::<Result<Vec<_>, _>>()?;
        if self.store.state.index.get_generation() != self.overwrites.generation {
            self.overwrites = Overwrites::collect_from(self.store, self.victims);
        }
        let Overwrites { generation, dead_locations, unlocated_keys } = &self.overwrites;
        let row_count = records.iter().map(|(record, _)| record.source_offsets.len()).sum();
        let (mut located, mut unlocated, mut superseded_bytes) =
            (Vec::with_capacity(row_count), Vec::new(), 0);
        for (record, rows) in &records {
            let values =
                list_row_entries(rows, record.payload).filter(|(_, entry)| entry.value != Value::Tombstone);
            for ((key, new), &offset) in values.zip(&record.source_offsets) {
                let length = get_value_length(new);
                let value = Value::Location { segment: record.source_segment.0, offset, length };
                let replacement = Replacement { key, expected: Entry { value, ..new }, new };
                if dead_locations.contains(&(record.source_segment, offset)) {
                    superseded_bytes += get_row_size(key, length);
                } else if is_retry || unlocated_keys.may_contain(key) {
                    unlocated.push(replacement);
                } else {
                    located.push(replacement);
                }
            }
        }
        for (replacements, generation) in [(located, *generation), (unlocated, self.start_generation)] {
            let is_replaced = self.store.state.index.replace_all_if_equal(&replacements, generation)?;
            let superseded = replacements.iter().zip(is_replaced).filter(|(_, is_replaced)| !is_replaced);
            superseded_bytes +=
                superseded.map(|(row, _)| get_row_size(row.key, get_value_length(row.new))).sum::<i64>();
        }
        Ok(superseded_bytes)
    }

    /// Returns false if the branch was decided during the pass.
    fn move_in_doubt_branch(&self, vote: &PrepareRecord, source: Location, destination: Location) -> bool {
        let mut shard = self.store.state.branches.lock_shard(&vote.id);
        shard
            .prepared
            .get_mut(&vote.id)
            .filter(|branch| branch.location == source)
            .map(|branch| branch.location = destination)
            .is_some()
    }

    /// A commit during the pass pointed the index into the old copy of the prepare record. The new
    /// copy holds the same values, and the segment's summary keeps the decision in the log for it.
    /// Returns the bytes that are live there.
    fn swap_decided_values(
        &self,
        vote: &PrepareRecord,
        old_payload: Location,
        new_payload: Location,
    ) -> Result<i64, StoreError> {
        let index = &self.store.state.index;
        let mut live_bytes = 0;
        for (old, new) in list_writes(&vote.keys, old_payload).zip(list_writes(&vote.keys, new_payload)) {
            let Value::Location { length, .. } = old.value else { continue };
            let generation = index.get_generation();
            if let Some(current) =
                index.get(old.key, ReadMode::Blocking)?.filter(|current| current.value == old.value)
                && index.replace_if_equal(
                    old.key,
                    current,
                    Entry { value: new.value, ..current },
                    generation,
                )?
            {
                live_bytes += get_row_size(old.key, length);
            }
        }
        Ok(live_bytes)
    }
}
