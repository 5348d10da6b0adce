//! Points the index and the in-doubt branches at a published output, unless they have moved on.

use tokio::time::sleep;
use xalog_index::{Entry, Generation, KeyUse, MAX_PREFETCHED_KEY_COUNT, Value};
use xalog_log::{Location, LogError, file_system::ReadMode};

use super::output::Relocation;
use crate::{
    checkpoint::STORAGE_FULL_RETRY_INTERVAL,
    engine::Node,
    error::StoreError,
    records::{LogRecord, Vote, get_row_size, list_row_entries, list_writes},
};

impl Node {
    /// `generation` was taken before the copy's lookups. Returns the bytes that died since then.
    pub(super) async fn swap_locations(
        &self,
        relocations: &[Relocation],
        generation: Generation,
    ) -> Result<i64, StoreError> {
        let mut superseded_bytes = 0;
        for relocation in relocations {
            self.environment.yield_at("cleaner.before_swap").await;
            superseded_bytes += loop {
                if self.is_stopped() {
                    return Err(LogError::Closed.into());
                }
                match self.swap_relocation(relocation, generation) {
                    // The output is listed, so the pass must end. Rows that the failed attempt swapped
                    // count as superseded, which affects only the choice of victims.
                    Err(StoreError::Log(error)) if error.is_resource_exhausted() => {
                        tracing::warn!(%error, "the cleaner will read the index again");
                        sleep(STORAGE_FULL_RETRY_INTERVAL).await;
                    }
                    result => break result?,
                }
            };
        }
        Ok(superseded_bytes)
    }

    fn swap_relocation(&self, relocation: &Relocation, generation: Generation) -> Result<i64, StoreError> {
        match relocation {
            Relocation::Rows { metadata, payload, sources } => {
                self.swap_rows(metadata, *payload, sources, generation)
            }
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

    fn swap_rows(
        &self,
        metadata: &[u8],
        payload: Location,
        sources: &[Location],
        generation: Generation,
    ) -> Result<i64, StoreError> {
        let Ok(LogRecord::Rows(rows)) = postcard::from_bytes(metadata) else {
            unreachable!("the cleaner encoded these rows")
        };
        let values = list_row_entries(&rows, payload).filter_map(|(key, entry)| match entry.value {
            Value::Location { length, .. } => Some((key, entry, length)),
            _ => None,
        });
        let mut superseded_bytes = 0;
        let values: Vec<_> = values.collect();
        for (index, (&(key, entry, length), source)) in values.iter().zip(sources).enumerate() {
            if index % MAX_PREFETCHED_KEY_COUNT == 0 {
                self.state
                    .index
                    .prefetch_keys(values[index..].iter().map(|(key, ..)| (key, KeyUse::Relocate)));
            }
            let expected = Entry {
                value: Value::Location { segment: source.segment.0, offset: source.offset, length },
                ..entry
            };
            if !self.state.index.replace_if_equal(key, expected, entry, generation)? {
                superseded_bytes += get_row_size(key, length);
            }
        }
        Ok(superseded_bytes)
    }

    /// Returns false if the branch was decided during the pass.
    fn move_in_doubt_branch(&self, vote: &Vote, source: Location, destination: Location) -> bool {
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
        vote: &Vote,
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
