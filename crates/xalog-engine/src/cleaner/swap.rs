//! Points the index and the in-doubt branches at a published output, unless they have moved on.

use std::time::Duration;

use tokio::time::sleep;
use xalog_index::{Entry, Generation, Replacement, Value};
use xalog_log::{Location, LogError};
use xalog_platform::file_system::ReadMode;

use super::{borrowed::decode_rows, output::Relocation};
use crate::{
    checkpoint::STORAGE_FULL_RETRY_INTERVAL,
    engine::Node,
    error::StoreError,
    format::records::{PrepareRecord, get_row_size, list_row_entries, list_writes},
};

/// Rows are swapped in groups of about this many, so that several of them share each lock of a shard.
const ROWS_PER_SWAP: usize = 4096;
/// Bounds the memory of a group with long keys or many tombstones.
const MAX_RECORDS_PER_SWAP: usize = 32;
const MEMTABLE_POLL_INTERVAL: Duration = Duration::from_millis(5);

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

impl Node {
    /// `generation` was taken before the copy. Returns the bytes that died since then.
    pub(super) async fn swap_locations(
        &self,
        mut relocations: &[Relocation],
        generation: Generation,
    ) -> Result<i64, StoreError> {
        let mut superseded_bytes = 0;
        while let Some(group) = split_off_group(&mut relocations) {
            self.environment.yield_at("cleaner.before_swap").await;
            self.wait_for_memtable_capacity().await;
            superseded_bytes += loop {
                if self.is_stopped() {
                    return Err(LogError::Closed.into());
                }
                match self.swap_group(group, generation) {
                    // The output is listed, so the pass must end. Rows that the failed attempt swapped
                    // count as superseded, which affects only the choice of victims.
                    Err(StoreError::Log(error)) if error.is_resource_exhausted() => {
                        tracing::warn!(%error, "the cleaner will repeat a read");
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
        while self.state.index.get_memtable_bytes() > self.options.get_max_memtable_bytes() {
            self.checkpointer.trigger.wake_workers();
            sleep(MEMTABLE_POLL_INTERVAL).await;
        }
    }

    fn swap_group(&self, group: &[Relocation], generation: Generation) -> Result<i64, StoreError> {
        match &group[0] {
            Relocation::Rows(_) => self.swap_rows(group, generation),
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

    fn swap_rows(&self, group: &[Relocation], generation: Generation) -> Result<i64, StoreError> {
        let records = group.iter().filter_map(|relocation| match relocation {
            Relocation::Rows(record) => {
                Some(record.read_metadata(&self.log).map(|metadata| (record, metadata)))
            }
            Relocation::Prepare { .. } => None,
        });
        let records = records.collect::<Result<Vec<_>, _>>()?;
        let records: Vec<_> =
            records.iter().map(|(record, metadata)| (record, decode_rows(metadata))).collect();
        let row_count = records.iter().map(|(record, _)| record.source_offsets.len()).sum();
        let (mut replacements, mut row_sizes) =
            (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
        for (record, rows) in &records {
            let values =
                list_row_entries(rows, record.payload).filter_map(|(key, entry)| match entry.value {
                    Value::Location { length, .. } => Some((key, entry, length)),
                    _ => None,
                });
            for ((key, new, length), &offset) in values.zip(&record.source_offsets) {
                let value = Value::Location { segment: record.source_segment.0, offset, length };
                replacements.push(Replacement { key, expected: Entry { value, ..new }, new });
                row_sizes.push(get_row_size(key, length));
            }
        }
        let is_replaced = self.state.index.replace_all_if_equal(&replacements, generation)?;
        Ok(row_sizes
            .into_iter()
            .zip(is_replaced)
            .filter(|(_, is_replaced)| !is_replaced)
            .map(|(size, _)| size)
            .sum())
    }

    /// Returns false if the branch was decided during the pass.
    fn move_in_doubt_branch(&self, vote: &PrepareRecord, source: Location, destination: Location) -> bool {
        let mut shard = self.state.branches.lock_shard(&vote.id);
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
        let index = &self.state.index;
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
