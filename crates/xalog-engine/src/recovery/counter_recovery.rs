//! Recovers the committed value of each counter that a prepared branch holds.
//!
//! A prepare record and a checkpoint each have the values as of their position in the log, and every
//! later commit has the new value in its metadata. So a restart reads no old segment for them.

use std::collections::{BTreeMap, btree_map};

use serde::{Deserialize, Serialize};
use xalog_index::{Entry, Index, Key, Value};
use xalog_log::{Location, LogDirectory, LogError, SegmentId};
use xalog_platform::file_system::ReadMode;

use crate::{
    error::StoreError,
    format::{
        keys::describe_key,
        records::{Access, LockedKey, LogRecord, PrepareRecord, ReplacedValue, decode_record, list_writes},
    },
    locks::escrow::CommittedValue,
    options::EngineOptions,
    recovery::damaged_values::accept_damaged_value,
    state::{
        branches::PreparedBranch,
        values::{ReadFailure, parse_counter, read_stored_value},
    },
};

#[derive(Default, Serialize, Deserialize)]
struct HeldCounter {
    committed: CommittedValue,
    holder_count: u64,
}

/// The counters of the prepared branches, at one position in the log.
#[derive(Default, Serialize, Deserialize)]
pub struct HeldCounters(BTreeMap<Key, HeldCounter>);

/// Returns the copy of a counter's value in the metadata of its commit, if `entry` still points into that record.
fn read_logged_value(directory: &LogDirectory, key: &Key, entry: Entry) -> Result<Option<i64>, LogError> {
    let Value::Location { segment, offset, .. } = entry.value else { return Ok(None) };
    let mut reader = directory.open_reader(SegmentId(segment))?;
    while let Some(batch) = reader.read_next_batch()? {
        if batch.location.offset as usize + batch.bytes.len() <= offset as usize {
            continue;
        }
        for record in batch.parse_records() {
            let record = record?;
            if record.sequence == entry.version
                && let LogRecord::Update { writes, .. } = decode_record(&record)?
                && let Some(LockedKey { access: Access::Counter { value, .. }, .. }) =
                    writes.iter().rfind(|write| write.key == *key)
            {
                return Ok(Some(*value));
            }
        }
        break;
    }
    Ok(None)
}

impl HeldCounters {
    /// Every branch shard must be locked.
    pub fn from_live_branches(branches: &[PreparedBranch]) -> Self {
        let mut counters = BTreeMap::new();
        let rows = branches.iter().flat_map(PreparedBranch::list_escrow_rows);
        for (LockedKey { key, .. }, row) in
            rows.filter(|(locked, _)| matches!(locked.access, Access::Increment(_)))
        {
            let read_counter = || {
                let committed = row.lock().get_committed().expect("a held counter is loaded").to_counter();
                HeldCounter { committed, holder_count: 0 }
            };
            counters.entry(key.clone()).or_insert_with(read_counter).holder_count += 1;
        }
        Self(counters)
    }

    /// A rebuild reads records in any order, so it takes the values from the finished `index`.
    pub fn from_rebuilt_index(
        branches: &[PreparedBranch],
        index: &Index,
        directory: &LogDirectory,
        options: &EngineOptions,
    ) -> Result<Self, StoreError> {
        let mut counters = Self::default();
        branches.iter().for_each(|branch| counters.add_holder(&branch.vote));
        for (key, HeldCounter { committed, .. }) in &mut counters.0 {
            // Nothing deletes a held key, so an absent one was absent at every prepare too.
            let entry = index.get(key, ReadMode::Blocking)?;
            let Some(entry) = entry.filter(|entry| entry.value != Value::Tombstone) else {
                *committed = CommittedValue::default();
                continue;
            };
            if entry.version != committed.version {
                let stored = read_stored_value(directory, key, entry.value, ReadMode::Blocking);
                if let Err(ReadFailure::DamagedValue(LogError::Corrupted { .. })) = &stored
                    && let Some(value) = read_logged_value(directory, key, entry)?
                {
                    let location = ReplacedValue::from_value(entry.value);
                    *committed = CommittedValue { value, version: entry.version, location };
                    continue;
                }
                // A holder's commit makes the damage permanent.
                if let Err(ReadFailure::DamagedValue(error @ LogError::Corrupted { .. })) = &stored
                    && accept_damaged_value(options, directory, entry.value, true)?
                {
                    tracing::error!(%error, "a counter that prepared branches hold is damaged");
                    *committed = CommittedValue::from_damaged_value(ReplacedValue::from_value(entry.value));
                    continue;
                }
                let stored = stored.map_err(|failure| match failure {
                    ReadFailure::DamagedValue(error) => error.into(),
                    ReadFailure::Store(error) => error,
                    _ => StoreError::IndexDamaged(format!(
                        "counter {} is in a removed segment",
                        describe_key(key)
                    )),
                })?;
                committed.value = parse_counter(key, Some(stored)).map_err(StoreError::IndexDamaged)?;
            }
            (committed.version, committed.location) = (entry.version, ReplacedValue::from_value(entry.value));
        }
        Ok(counters)
    }

    /// A commit must get a higher version than the value that it replaces.
    pub fn check_versions(&self, last_sequence: u64) -> Result<(), StoreError> {
        for (key, HeldCounter { committed, .. }) in &self.0 {
            if committed.version > last_sequence && !committed.is_damaged() {
                return Err(StoreError::IndexDamaged(format!(
                    "counter {} has version {}, but the log ends at sequence {last_sequence}",
                    describe_key(key),
                    committed.version
                )));
            }
        }
        Ok(())
    }

    pub fn get_committed(&self, key: &Key) -> Option<CommittedValue> {
        self.0.get(key).map(|counter| counter.committed)
    }

    pub fn add_holder(&mut self, vote: &PrepareRecord) {
        for (key, increment) in vote.list_increments() {
            let counter = self.0.entry(key.clone()).or_default();
            *counter = HeldCounter { committed: increment.committed, holder_count: counter.holder_count + 1 };
        }
    }

    pub fn remove_holder(&mut self, vote: &PrepareRecord) {
        for (key, _) in vote.list_increments() {
            if let btree_map::Entry::Occupied(mut entry) = self.0.entry(key.clone()) {
                entry.get_mut().holder_count -= 1;
                if entry.get().holder_count == 0 {
                    entry.remove();
                }
            }
        }
    }

    /// `writes` are those of the update with the sequence number `version`, whose payload starts at `payload`.
    pub fn apply_writes(&mut self, writes: &[LockedKey], payload: Location, version: u64) {
        for (locked, write) in writes.iter().zip(list_writes(writes, payload)) {
            let location = ReplacedValue::from_value(write.value);
            let committed = match locked.access {
                Access::Counter { value, .. } => CommittedValue { value, version, location },
                Access::DamagedCounter { .. } => CommittedValue::from_damaged_value(location),
                _ => continue,
            };
            if let Some(counter) = self.0.get_mut(write.key) {
                counter.committed = committed;
            }
        }
    }
}
