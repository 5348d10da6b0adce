//! The locks and buffered writes of an active branch, or of a read outside any branch.

use std::collections::BTreeMap;

use tokio::sync::oneshot;
use xalog_index::Key;

use crate::{
    admission::{FlowControl, MemoryCharge},
    format::{
        branch_id::BranchId,
        keys::KeyRange,
        range_set::RangeSet,
        records::{Access, LockedKey, PreparedFields, PreparedIncrement, ReplacedValue},
    },
    locks::{
        LockMode, LockTable,
        escrow::{CommittedValue, ReservedAdd, SharedRow},
        fields::Field,
    },
    state::scan_gaps::ScanGaps,
};

#[derive(Default)]
pub struct KeyState {
    /// The strongest mode requested. A request that fails ends the workspace.
    pub mode: LockMode,
    /// The committed value, once it has been looked up under the lock.
    pub committed: Option<Option<ReplacedValue>>,
    /// `Some(None)` deletes the key.
    pub write: Option<Option<Vec<u8>>>,
}

impl Access {
    pub(crate) fn get_lock_mode(&self) -> LockMode {
        match self {
            Self::Shared => LockMode::Shared,
            Self::Exclusive | Self::Put { .. } | Self::Delete { .. } => LockMode::Exclusive,
            Self::Fields(fields) if fields.adds.is_empty() => LockMode::FieldRead,
            Self::Increment(_)
            | Self::Fields(_)
            | Self::Counter { .. }
            | Self::DamagedCounter { .. }
            | Self::MergedRow { .. } => LockMode::Escrow,
        }
    }
}

pub struct EscrowHold {
    pub row: SharedRow,
    /// The granted reservations, one for each offset.
    pub adds: Vec<ReservedAdd>,
    /// Of the committed value.
    pub value_length: u32,
}

#[derive(Default)]
pub struct Workspace {
    pub keys: BTreeMap<Key, KeyState>,
    /// The requested fields of each of `keys` whose mode has fields.
    pub field_locks: BTreeMap<Key, Vec<Field>>,
    /// One for each of `keys` whose mode is [`LockMode::Escrow`], once its value is known.
    pub escrow_holds: BTreeMap<Key, EscrowHold>,
    /// What the rows of `escrow_holds` add to the commit record.
    pub merged_write_bytes: usize,
    /// The range locks as the lock table has them. They are disjoint.
    pub ranges: Vec<KeyRange>,
    /// The union of `ranges`.
    pub merged_ranges: RangeSet,
    pub scan_gaps: ScanGaps,
    /// The key on which a range request is queued; see [`crate::locks`].
    pub range_wait_key: Option<Key>,
    pub memory: MemoryCharge,
    /// Bytes of keys and values, for the branch size limit.
    pub byte_count: usize,
    pub operation_count: usize,
    /// A full volume admits a batch without rows like the delete of an absent row, because later batches may have some.
    pub has_range_delete: bool,
    /// The token that the next request must present. `None` while a request is running.
    pub token: Option<[u8; 16]>,
    /// Its locks were released or handed over, so a request that is still running must take no more.
    pub is_finished: bool,
    /// The `Prepare` requests that are staging its record, and have not taken the token yet.
    pub staging_request_count: usize,
    /// Dropped with the workspace's contents, which ends a wait that no lock table entry of its owner would.
    pub release_signal: Option<oneshot::Sender<()>>,
}

impl Workspace {
    /// Must be called whenever the branch writes a value to `key` or adds to it.
    pub fn exclude_from_scan_gaps(&mut self, key: &Key) {
        self.scan_gaps.exclude_key(key, &self.keys);
    }

    /// Whether a `read_committed` read of `key` uses the branch's lock instead of waiting for its writers. A lock that only
    /// reads fields would have to grow, and then delay later writers.
    pub fn reads_under_lock(&self, key: &Key) -> bool {
        self.keys.get(key).is_some_and(|state| state.mode != LockMode::FieldRead)
    }

    pub fn has_running_request(&self) -> bool {
        self.token.is_none() || self.staging_request_count > 0
    }

    pub fn has_writes(&self) -> bool {
        !self.escrow_holds.is_empty() || self.keys.values().any(|state| state.write.is_some())
    }

    pub fn has_puts(&self) -> bool {
        !self.escrow_holds.is_empty() || self.keys.values().any(|state| matches!(state.write, Some(Some(_))))
    }

    /// `committed_values` are those of [`Self::list_counters`]. Only a prepare record needs them.
    pub fn list_locked_keys(
        &self,
        mut committed_values: impl Iterator<Item = CommittedValue>,
    ) -> impl Iterator<Item = LockedKey> {
        self.keys.iter().map(move |(key, state)| {
            let replaced = state.committed.flatten();
            let access = match (&state.write, state.mode) {
                (Some(Some(value)), _) => Access::Put { length: value.len() as u32, replaced },
                (Some(None), _) => Access::Delete { replaced },
                (None, LockMode::Exclusive) => Access::Exclusive,
                (None, LockMode::Shared) => Access::Shared,
                (None, LockMode::Escrow) if self.is_counter(key) => {
                    Access::Increment(Box::new(PreparedIncrement {
                        reservation: self
                            .get_adds(key)
                            .first()
                            .map(|add| add.reservation)
                            .unwrap_or_default(),
                        committed: committed_values.next().unwrap_or_default(),
                    }))
                }
                (None, LockMode::Escrow | LockMode::FieldRead) => Access::Fields(Box::new(PreparedFields {
                    locks: self.field_locks[key].clone(),
                    adds: self.get_adds(key).to_vec(),
                    value_length: self.escrow_holds.get(key).map_or(0, |hold| hold.value_length),
                })),
            };
            LockedKey { key: key.clone(), access }
        })
    }

    pub fn list_puts(&self) -> impl Iterator<Item = (&Key, &[u8])> {
        self.keys.iter().filter_map(|(key, state)| Some((key, state.write.as_ref()?.as_deref()?)))
    }

    /// The value of each put, in key order.
    pub fn list_values(&self) -> Vec<&[u8]> {
        let mut values = Vec::with_capacity(self.keys.len());
        values.extend(self.list_puts().map(|(_, value)| value));
        values
    }

    fn is_counter(&self, key: &Key) -> bool {
        self.field_locks[key] == [Field::COUNTER]
    }

    fn get_adds(&self, key: &Key) -> &[ReservedAdd] {
        self.escrow_holds.get(key).map_or(&[], |hold| &hold.adds)
    }

    /// The rows that the branch has incremented, in key order.
    pub fn list_counters(&self) -> impl Iterator<Item = &SharedRow> {
        self.escrow_holds.iter().filter(|(key, _)| self.is_counter(key)).map(|(_, hold)| &hold.row)
    }

    /// In key order.
    pub fn list_escrow_rows(&self) -> impl Iterator<Item = &SharedRow> {
        self.escrow_holds.values().map(|hold| &hold.row)
    }

    /// Releases everything, and wakes a request that is waiting for a lock. May be repeated.
    pub fn release(&mut self, owner: &BranchId, locks: &LockTable, flow_control: &FlowControl) {
        let finished = std::mem::replace(self, Self { is_finished: true, ..Self::default() });
        for hold in finished.escrow_holds.values() {
            hold.row.lock().release_adds(hold.adds.iter().copied(), 0);
        }
        // No release sequence: a crash releases these locks too, so their release reveals nothing.
        for key in finished.keys.keys().chain(&finished.range_wait_key) {
            locks.release_key(key, owner, 0);
        }
        locks.release_ranges(&finished.ranges, owner, 0);
        finished.memory.release_reservation(flow_control);
    }
}
