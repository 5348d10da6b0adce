//! The locks and buffered writes of an active branch, or of a read outside any branch.

use std::collections::BTreeMap;

use xalog_index::{Index, Key};
use xalog_log::{Location, RecordBuffer};

use crate::{
    admission::{Admission, MemoryCharge},
    branch_id::BranchId,
    keys::KeyRange,
    locks::{LockMode, LockTable},
    records::{Access, LockedKey, LogRecord, ReplacedValue, compute_value_checksum, list_writes},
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

#[derive(Default)]
pub struct Workspace {
    pub keys: BTreeMap<Key, KeyState>,
    pub ranges: Vec<KeyRange>,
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
}

impl Workspace {
    pub fn has_writes(&self) -> bool {
        self.keys.values().any(|state| state.write.is_some())
    }

    pub fn has_puts(&self) -> bool {
        self.keys.values().any(|state| matches!(state.write, Some(Some(_))))
    }

    pub fn list_locked_keys(&self) -> impl Iterator<Item = LockedKey> {
        self.keys.iter().map(|(key, state)| {
            let replaced = state.committed.flatten();
            let access = match (&state.write, state.mode) {
                (Some(Some(value)), _) => Access::Put { length: value.len() as u32, replaced },
                (Some(None), _) => Access::Delete { replaced },
                (None, LockMode::Exclusive) => Access::Exclusive,
                (None, LockMode::Shared) => Access::Shared,
            };
            LockedKey { key: key.clone(), access }
        })
    }

    /// Encodes `content`, which lists this workspace's writes, with their values as the payload.
    pub fn encode_record(&self, content: &LogRecord) -> RecordBuffer {
        let mut record = RecordBuffer::encode(content, self.byte_count + 24 * self.keys.len() + 256);
        for (key, state) in &self.keys {
            if let Some(Some(value)) = &state.write {
                record.extend_payload(&compute_value_checksum(key, value));
                record.extend_payload(value);
            }
        }
        record
    }

    /// Keeps cached keys cached across their update. `keys` are those of the record whose payload starts
    /// at `payload`. The locks keep every reader from needing the old values before the decision.
    pub fn cache_values(&self, keys: &[LockedKey], payload: Location, index: &Index) {
        let values = self.keys.values().filter_map(|state| state.write.as_ref());
        for (write, value) in list_writes(keys, payload).zip(values) {
            if let Some(value) = value.as_ref().filter(|_| write.replaced.is_some()) {
                index.replace_cached_value(write.key, write.value, value);
            }
        }
    }

    /// Releases everything, and wakes a request that is waiting for a lock. May be repeated.
    pub fn release(&mut self, owner: &BranchId, locks: &LockTable, admission: &Admission) {
        let finished = std::mem::replace(self, Self { is_finished: true, ..Self::default() });
        // No fence: a crash releases these locks too, so their release reveals nothing.
        for key in finished.keys.keys().chain(&finished.range_wait_key) {
            locks.release_key(key, owner, 0);
        }
        locks.release_ranges(&finished.ranges, owner, 0);
        admission.release_memory(finished.memory.get_reserved_bytes());
    }
}
