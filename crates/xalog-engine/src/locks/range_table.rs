//! Decides when the keys that have a writer are kept in order, beside the range locks.
//!
//! That order costs each exclusive request a second mutex and a B-tree insertion. So it is built when
//! a range is locked or released, by a sweep of the buckets, and lapses when it has gone unused for
//! several times as long as another sweep would take.
//!
//! The range locks change only while the order is complete. A request that has locked its bucket and
//! finds the table inactive therefore knows that no range is locked until it unlocks the bucket.

use std::{
    ops::Deref,
    sync::{
        PoisonError,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use crossbeam_utils::{
    CachePadded,
    sync::{ShardedLock, ShardedLockReadGuard, ShardedLockWriteGuard},
};
use parking_lot::Mutex;
use xalog_index::Key;

use super::{
    LockMode, ReleaseSequence,
    bucket::Bucket,
    partitions::{Partition, Partitions},
};
use crate::format::{branch_id::BranchId, keys::KeyRange};

/// Each partition adds to the shared count of insertions in steps of this size.
const INSERTION_STEP: usize = 32;
/// The order outlasts its last use by this many insertions for each bucket and lock that a sweep visits.
const LIFETIME_FACTOR: usize = 2;

#[derive(Clone, Copy, Default, PartialEq)]
enum Order {
    #[default]
    Lapsed,
    Sweeping,
    Complete {
        /// In insertions since the last use.
        lifetime: usize,
        /// The newest decision that had released an exclusive lock at the time of the sweep.
        release_sequence: ReleaseSequence,
    },
}

#[derive(Default)]
struct State {
    order: Order,
    partitions: Partitions,
}

#[derive(Default)]
pub struct RangeTable {
    /// There is an order or a range lock. Written under the write lock of `state`.
    is_active: CachePadded<AtomicBool>,
    /// Readers on different threads share no cache line.
    state: ShardedLock<State>,
    /// Insertions into the order since a range request last used it.
    unused_insertion_count: CachePadded<AtomicUsize>,
    sweep_mutex: Mutex<()>,
}

/// What a request for one key sees of the table. It is `None` if nothing in it can matter.
pub struct KeyView<'a>(Option<(&'a State, &'a mut Partition)>);

impl KeyView<'_> {
    /// Returns an owner that satisfies `predicate` and has a range that contains `key`.
    #[inline]
    pub fn find_owner(&self, key: &[u8], predicate: impl Fn(&BranchId) -> bool) -> Option<BranchId> {
        let (state, partition) = self.0.as_ref()?;
        state.partitions.find_owner(partition, key, predicate)
    }

    #[inline]
    fn get_ordered_partition(&mut self) -> Option<&mut Partition> {
        self.0
            .as_mut()
            .filter(|(state, _)| state.order != Order::Lapsed)
            .map(|(_, partition)| &mut **partition)
    }

    #[inline]
    pub fn add_writer_key(&mut self, key: &Key) {
        if let Some(partition) = self.get_ordered_partition() {
            partition.writer_keys.insert(key.clone());
            partition.insertion_count += 1;
        }
    }

    /// `release_sequence` covers every decision that released an exclusive lock on `key`.
    #[inline]
    pub fn remove_writer_key(&mut self, key: &Key, release_sequence: ReleaseSequence) {
        if let Some(partition) = self.get_ordered_partition() {
            partition.writer_keys.remove(key);
            partition.release_sequence = partition.release_sequence.max(release_sequence);
        }
    }
}

impl RangeTable {
    fn read_state(&self) -> ShardedLockReadGuard<'_, State> {
        self.state.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write_state(&self) -> ShardedLockWriteGuard<'_, State> {
        self.state.write().unwrap_or_else(PoisonError::into_inner)
    }

    /// The caller has locked the key's bucket. Ranges matter only to a request that `involves_writer`.
    #[inline]
    pub fn visit_key<T>(
        &self,
        key: &Key,
        involves_writer: bool,
        visit: impl FnOnce(&mut KeyView<'_>) -> T,
    ) -> T {
        if involves_writer && self.is_active.load(Ordering::Acquire) {
            self.visit_partition(key, visit)
        } else {
            visit(&mut KeyView(None))
        }
    }

    #[inline(never)]
    fn visit_partition<T>(&self, key: &Key, visit: impl FnOnce(&mut KeyView<'_>) -> T) -> T {
        let (mut needs_split, mut is_expired) = (false, false);
        let state = self.read_state();
        let mut partition = state.partitions.lock_key(key, &mut needs_split);
        let result = visit(&mut KeyView(Some((&state, &mut partition))));
        if partition.insertion_count >= INSERTION_STEP {
            self.unused_insertion_count
                .fetch_add(std::mem::take(&mut partition.insertion_count), Ordering::Relaxed);
            is_expired = self.is_expired(&state);
        }
        drop(partition);
        drop(state);
        if is_expired {
            self.drop_expired_order();
        } else if needs_split {
            self.split_at(key);
        }
        result
    }

    fn is_expired(&self, state: &State) -> bool {
        let count = self.unused_insertion_count.load(Ordering::Relaxed);
        matches!(state.order, Order::Complete { lifetime, .. } if count > lifetime)
    }

    fn drop_expired_order(&self) {
        let mut state = self.write_state();
        if self.is_expired(&state) {
            state.order = Order::Lapsed;
            self.is_active.store(state.partitions.clear_writer_keys(), Ordering::Release);
        }
    }

    pub fn split_at(&self, key: &Key) {
        self.write_state().partitions.split_at(key);
    }

    /// Returns the state with a complete order, and the release sequence of its sweep.
    fn try_read_ordered_state(&self) -> Option<(ShardedLockReadGuard<'_, State>, ReleaseSequence)> {
        let state = self.read_state();
        let Order::Complete { release_sequence, .. } = state.order else { return None };
        if self.unused_insertion_count.load(Ordering::Relaxed) > 0 {
            self.unused_insertion_count.store(0, Ordering::Relaxed);
        }
        Some((state, release_sequence))
    }

    fn build_order(&self, buckets: impl Iterator<Item = impl Deref<Target = Bucket>>) {
        let _sweep_guard = self.sweep_mutex.lock();
        let mut state = self.write_state();
        if state.order != Order::Lapsed {
            return;
        }
        state.order = Order::Sweeping;
        self.is_active.store(true, Ordering::Release);
        drop(state);

        let (mut visit_count, mut release_sequence) = (0, 0);
        for bucket in buckets {
            release_sequence =
                bucket.release_sequences.get_release_sequence(LockMode::Shared).max(release_sequence);
            visit_count += 1;
            for lock in bucket.locks.list_locks() {
                visit_count += 1;
                self.visit_key(&lock.key, lock.has_writer(), |view| view.add_writer_key(&lock.key));
            }
        }
        let mut state = self.write_state();
        self.unused_insertion_count.store(0, Ordering::Relaxed);
        state.order = Order::Complete { lifetime: LIFETIME_FACTOR * visit_count, release_sequence };
    }

    /// Calls `visit` with a complete order, the release sequence of its sweep, and the flag `needs_split`.
    /// `lock_buckets` locks each bucket in turn, and is used only if the order has lapsed.
    pub fn visit_range<T, B: Iterator<Item: Deref<Target = Bucket>>>(
        &self,
        range: &KeyRange,
        lock_buckets: impl Fn() -> B,
        visit: impl FnOnce(&Partitions, ReleaseSequence, &mut bool) -> T,
    ) -> T {
        let (state, release_sequence) = loop {
            match self.try_read_ordered_state() {
                Some(ordered_state) => break ordered_state,
                None => self.build_order(lock_buckets()),
            }
        };
        let mut needs_split = false;
        let result = visit(&state.partitions, release_sequence, &mut needs_split);
        drop(state);
        if needs_split {
            self.split_at(&range.start);
        }
        result
    }

    #[cfg(test)]
    pub fn has_order(&self) -> bool {
        self.read_state().order != Order::Lapsed
    }
}
