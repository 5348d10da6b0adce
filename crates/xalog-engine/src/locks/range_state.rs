//! The range locks, and the keys that conflict with a range request: those with a writer.
//!
//! Keeping those keys in order makes every exclusive request take one global lock. So the order is
//! built when a range is requested or released, by a sweep of the buckets, and lapses when it has
//! gone unused for about as long as another sweep would take.
//!
//! The range locks change only while the order is complete. A request that has locked its bucket and
//! finds no order therefore knows that they cannot change until it unlocks the bucket.

use std::{
    collections::BTreeSet,
    ops::Deref,
    sync::atomic::{AtomicU8, Ordering},
};

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use xalog_index::Key;

use super::{Fence, LockMode, bucket::Bucket, ranges::RangeLocks};
use crate::{branch_id::BranchId, keys::KeyRange};

/// The values of [`RangeTable::required_access`].
const NO_ACCESS: u8 = 0;
const READ_ACCESS: u8 = 1;
const WRITE_ACCESS: u8 = 2;

#[derive(Default)]
struct WriterOrder {
    keys: BTreeSet<Key>,
    /// The newest decision that released an exclusive lock.
    fence: Fence,
    /// Insertions that the order outlasts its last use by. `None` during the sweep.
    lifetime: Option<usize>,
    insertion_count: usize,
}

#[derive(Default)]
pub struct RangeState {
    locks: RangeLocks,
    order: Option<WriterOrder>,
}

#[derive(Default)]
pub struct RangeTable {
    /// How a request that involves a writer must lock `state`. Written under its write lock.
    required_access: CachePadded<AtomicU8>,
    state: CachePadded<RwLock<RangeState>>,
    sweep_mutex: Mutex<()>,
}

/// A key request's view of the range state. It must not outlive the lock on the key's bucket.
pub enum RangeAccess<'a> {
    None,
    Read(RwLockReadGuard<'a, RangeState>),
    Write(RwLockWriteGuard<'a, RangeState>, &'a AtomicU8),
}

/// The range state with a complete order.
pub struct SortedRangeState<'a>(RwLockWriteGuard<'a, RangeState>);

impl RangeTable {
    /// The caller has locked the key's bucket. Ranges matter only to a request that `involves_writer`.
    #[inline]
    pub fn lock_for_key(&self, involves_writer: bool) -> RangeAccess<'_> {
        match if involves_writer { self.required_access.load(Ordering::Acquire) } else { NO_ACCESS } {
            NO_ACCESS => RangeAccess::None,
            READ_ACCESS => RangeAccess::Read(self.state.read()),
            _ => RangeAccess::Write(self.state.write(), &self.required_access),
        }
    }

    fn try_lock_sorted(&self) -> Option<SortedRangeState<'_>> {
        let mut state = self.state.write();
        state.order.as_mut().filter(|order| order.lifetime.is_some())?.insertion_count = 0;
        Some(SortedRangeState(state))
    }

    /// `buckets` locks each bucket in turn, and is used only if the order has lapsed.
    pub fn lock_sorted(
        &self,
        buckets: impl Iterator<Item = impl Deref<Target = Bucket>>,
    ) -> SortedRangeState<'_> {
        if let Some(state) = self.try_lock_sorted() {
            return state;
        }
        let _sweep_guard = self.sweep_mutex.lock();
        if let Some(state) = self.try_lock_sorted() {
            return state;
        }
        let mut state = self.state.write();
        state.order = Some(WriterOrder::default());
        self.required_access.store(WRITE_ACCESS, Ordering::Release);
        drop(state);

        let (mut sweep_cost, mut fence) = (0, 0);
        for bucket in buckets {
            fence = bucket.fences.get_fence(LockMode::Shared).max(fence);
            sweep_cost += 1;
            for lock in bucket.locks.list_locks() {
                sweep_cost += 1;
                if lock.has_writer() {
                    self.state.write().get_order().keys.insert(lock.key.clone());
                }
            }
        }
        let mut state = self.state.write();
        let order = state.get_order();
        (order.lifetime, order.insertion_count) = (Some(sweep_cost), 0);
        order.fence = order.fence.max(fence);
        SortedRangeState(state)
    }

    #[cfg(test)]
    pub fn has_order(&self) -> bool {
        self.state.read().order.is_some()
    }
}

impl RangeState {
    fn get_order(&mut self) -> &mut WriterOrder {
        self.order.as_mut().expect("the order lapses neither during its sweep nor under the write lock")
    }
}

impl RangeAccess<'_> {
    /// Returns an owner that satisfies `predicate` and has a range that contains `key`.
    #[inline]
    pub fn find_owner(&self, key: &[u8], predicate: impl Fn(&BranchId) -> bool) -> Option<&BranchId> {
        match self {
            Self::None => None,
            Self::Read(state) => state.locks.find_owner(key, predicate),
            Self::Write(state, _) => state.locks.find_owner(key, predicate),
        }
    }

    #[inline]
    pub fn add_writer_key(&mut self, key: &Key) {
        let Self::Write(state, required_access) = self else { return };
        let Some(order) = &mut state.order else { return };
        order.keys.insert(key.clone());
        order.insertion_count += 1;
        if order.lifetime.is_some_and(|lifetime| order.insertion_count > lifetime.max(2 * order.keys.len())) {
            state.order = None;
            let access = if state.locks.is_empty() { NO_ACCESS } else { READ_ACCESS };
            required_access.store(access, Ordering::Release);
        }
    }

    /// `fence` covers every decision that released an exclusive lock on `key`.
    #[inline]
    pub fn remove_writer_key(&mut self, key: &Key, fence: Fence) {
        if let Self::Write(state, _) = self
            && let Some(order) = &mut state.order
        {
            order.keys.remove(key);
            order.fence = order.fence.max(fence);
        }
    }
}

impl SortedRangeState<'_> {
    pub fn try_insert_range(
        mut self,
        range: &KeyRange,
        owner: &BranchId,
        has_key_lock: impl Fn(&Key) -> bool,
    ) -> Result<Fence, Key> {
        let RangeState { locks, order } = &mut *self.0;
        let order = order.as_ref().expect("the state is sorted");
        // Yielding to queued writers keeps a stream of scans from starving them. But the writer of a
        // key on which `owner` has a lock is either `owner` itself or waiting for it.
        let is_held =
            |key: &Key| has_key_lock(key) || locks.find_owner(key, |other| other == owner).is_some();
        if let Some(key) = order.keys.range::<Key, _>(&range.start..&range.end).find(|key| !is_held(key)) {
            return Err(key.clone());
        }
        locks.insert(range, owner);
        Ok(order.fence)
    }

    /// Returns the keys in `range` that have a writer.
    pub fn remove_range(mut self, range: &KeyRange, owner: &BranchId) -> Vec<Key> {
        self.0.locks.remove(range, owner);
        self.0.get_order().keys.range::<Key, _>(&range.start..&range.end).cloned().collect()
    }
}
