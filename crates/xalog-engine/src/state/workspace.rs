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
        records::{Access, LockedKey, PreparedIncrement, ReplacedValue},
    },
    locks::{
        LockMode, LockTable,
        escrow::{CommittedValue, Reservation, SharedCounter},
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
            Self::Increment(_) | Self::Counter { .. } | Self::DamagedCounter { .. } => LockMode::Escrow,
        }
    }
}

/// A granted reservation, with its key and its counter.
pub type HeldIncrement<'a> = (&'a Key, Reservation, &'a SharedCounter);

pub struct EscrowHold {
    pub counter: SharedCounter,
    /// `None` only while the branch's first increment of the key is running.
    pub reservation: Option<Reservation>,
}

impl EscrowHold {
    pub fn get_reservation(&self) -> Reservation {
        self.reservation.unwrap_or_default()
    }
}

#[derive(Default)]
pub struct Workspace {
    pub keys: BTreeMap<Key, KeyState>,
    /// One for each of `keys` whose mode is [`LockMode::Escrow`].
    pub escrow_holds: BTreeMap<Key, EscrowHold>,
    /// What the counters add to the commit record.
    pub counter_write_bytes: usize,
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
    /// Must be called whenever the branch writes a value to `key` or increments it.
    pub fn exclude_from_scan_gaps(&mut self, key: &Key) {
        self.scan_gaps.exclude_key(key, &self.keys);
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

    /// `committed_values` are those of [`Self::list_increments`]. Only a record needs them.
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
                (None, LockMode::Escrow) => Access::Increment(Box::new(PreparedIncrement {
                    reservation: self
                        .escrow_holds
                        .get(key)
                        .map(EscrowHold::get_reservation)
                        .unwrap_or_default(),
                    committed: committed_values.next().unwrap_or_default(),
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

    pub fn list_increments(&self) -> impl Iterator<Item = HeldIncrement<'_>> {
        self.escrow_holds.iter().map(|(key, hold)| (key, hold.get_reservation(), &hold.counter))
    }

    /// Releases everything, and wakes a request that is waiting for a lock. May be repeated.
    pub fn release(&mut self, owner: &BranchId, locks: &LockTable, flow_control: &FlowControl) {
        let finished = std::mem::replace(self, Self { is_finished: true, ..Self::default() });
        for hold in finished.escrow_holds.values() {
            hold.counter.lock().release_reservation(hold.reservation, 0);
        }
        // No release sequence: a crash releases these locks too, so their release reveals nothing.
        for key in finished.keys.keys().chain(&finished.range_wait_key) {
            locks.release_key(key, owner, 0);
        }
        locks.release_ranges(&finished.ranges, owner, 0);
        finished.memory.release_reservation(flow_control);
    }
}
