//! The lock table: shared, escrow and exclusive key locks, and shared range locks.
//!
//! Waiters queue first in, first out for each key. A range request never queues as a range: it
//! waits for a shared lock on one conflicting key and then tries again, so it delays no other key.
//!
//! A key request locks one bucket. While ranges are being requested, the keys that have a writer are
//! also kept in order beside the range locks, in partitions of the key space, so that a range
//! request locks no bucket, and usually one partition.
//! See `journal/lock-table.md`.

pub mod contention;
pub mod escrow;

mod bucket;
mod conflict_budget;
mod key_lock;
mod partitions;
mod range_table;
mod ranges;
#[cfg(test)]
mod tests;
mod wait_queue;

use std::sync::atomic::{AtomicU64, Ordering};

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard};
use tokio::{sync::oneshot, time::Instant};
use xalog_index::{Direction, Key};
use xalog_platform::prefetch::prefetch_for_write;

pub use self::wait_queue::WaitLimit;
use self::{
    bucket::{Bucket, KeyHash, ReleaseSequences},
    key_lock::{Hold, KeyLock, ObserverId},
    range_table::{KeyView, RangeTable},
    wait_queue::Waiter,
};
use crate::{
    format::{branch_id::BranchId, keys::KeyRange},
    locks::escrow::SharedCounter,
};

/// About the number of locks that a saturated node holds.
const BUCKET_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LockMode {
    #[default]
    Shared,
    /// Shared among increments; see [`crate::locks::escrow`].
    Escrow,
    Exclusive,
}

impl LockMode {
    pub fn is_compatible_with(self, other: Self) -> bool {
        self == other && self != Self::Exclusive
    }

    /// The weakest mode that permits what both modes permit.
    pub fn combine_with(self, other: Self) -> Self {
        if self == other { self } else { Self::Exclusive }
    }

    pub fn is_write(self) -> bool {
        self != Self::Shared
    }
}

/// A decision releases its locks before it is durable. Whoever then gets a conflicting lock must
/// not answer until this sequence number is durable, or the answer would reveal the decision.
pub type ReleaseSequence = u64;

/// Receives the release sequence when the lock is granted, and an error when its owner's locks are released first.
pub type Grant = oneshot::Receiver<ReleaseSequence>;

/// A request that is not granted gets a holder that prevents it. That one may finish at any time, so a later search
/// could find none.
pub enum Acquisition {
    Granted(ReleaseSequence),
    Queued(Grant, BranchId),
    Refused(BranchId),
}

/// Removes an observer from its key when it is dropped.
pub struct ObserverGuard<'a> {
    locks: &'a LockTable,
    key: &'a Key,
    id: ObserverId,
}

impl Drop for ObserverGuard<'_> {
    fn drop(&mut self) {
        let hash = KeyHash::from_key(self.key);
        if let Some(lock) = self.locks.lock_bucket(hash).locks.find_lock(hash, self.key) {
            lock.remove_observer(&self.id);
        }
    }
}

#[derive(Default)]
#[repr(align(64))]
struct CacheLine(Mutex<Bucket>);

const _: () = assert!(size_of::<CacheLine>() == 64);

pub struct LockTable {
    buckets: Box<[CacheLine]>,
    ranges: RangeTable,
    /// The newest decision that released a range lock.
    range_release_sequence: CachePadded<AtomicU64>,
}

impl Default for LockTable {
    fn default() -> Self {
        Self::with_bucket_count(BUCKET_COUNT)
    }
}

fn is_compatible(ranges: &KeyView<'_>, lock: &KeyLock, owner: &BranchId, mode: LockMode) -> bool {
    let mode = if lock.has_holder(owner) { mode.combine_with(lock.mode) } else { mode };
    (mode.is_compatible_with(lock.mode) || !lock.has_other_holder(owner))
        && !(mode.is_write() && ranges.find_owner(&lock.key, |other| other != owner).is_some())
}

/// Whether `owner` has a lock on the key, directly or through a range. The key's waiters may then
/// be waiting for `owner`, so it must not queue behind them.
fn is_holder(ranges: &KeyView<'_>, lock: &KeyLock, owner: &BranchId) -> bool {
    lock.has_holder(owner) || ranges.find_owner(&lock.key, |other| other == owner).is_some()
}

/// A holder of `key` other than `owner`, directly or through a range. Branches precede reads, which have no XID.
fn find_other_holder(
    ranges: &KeyView<'_>,
    key: &Key,
    lock: Option<&KeyLock>,
    owner: &BranchId,
) -> Option<BranchId> {
    let find_holder = |may_be_read: bool| {
        let is_match = |other: &BranchId| other != owner && (may_be_read || other.is_branch());
        let holder = lock.and_then(|lock| lock.list_holders().find(|holder| is_match(holder)).cloned());
        holder.or_else(|| ranges.find_owner(key, is_match))
    };
    find_holder(false).or_else(|| find_holder(true))
}

impl LockTable {
    fn with_bucket_count(bucket_count: usize) -> Self {
        Self {
            buckets: (0..bucket_count).map(|_| CacheLine::default()).collect(),
            ranges: RangeTable::default(),
            range_release_sequence: CachePadded::default(),
        }
    }

    fn lock_bucket(&self, hash: KeyHash) -> MutexGuard<'_, Bucket> {
        self.buckets[hash.get_bucket_index(self.buckets.len())].0.lock()
    }

    pub fn prefetch_key(&self, key: &[u8]) {
        prefetch_for_write(&self.buckets[KeyHash::from_key(key).get_bucket_index(self.buckets.len())]);
    }

    /// Loads the lock that a release of `key` will change. It waits for [`Self::prefetch_key`].
    pub fn prefetch_held_lock(&self, key: &[u8]) {
        let hash = KeyHash::from_key(key);
        self.lock_bucket(hash).locks.prefetch_lock(hash);
    }

    fn lock_each_bucket(&self) -> impl Iterator<Item = MutexGuard<'_, Bucket>> {
        self.buckets.iter().map(|line| line.0.lock())
    }

    /// Must follow the request's check of the range locks.
    fn get_release_sequence(&self, release_sequences: &ReleaseSequences, mode: LockMode) -> ReleaseSequence {
        let range_sequence =
            if mode.is_write() { self.range_release_sequence.load(Ordering::Acquire) } else { 0 };
        release_sequences.get_release_sequence(mode).max(range_sequence)
    }

    /// Whatever the result, the owner must later call [`Self::release_key`].
    pub fn acquire_key(&self, key: &Key, owner: &BranchId, mode: LockMode, limit: WaitLimit) -> Acquisition {
        let hash = KeyHash::from_key(key);
        let Bucket { locks, release_sequences } = &mut *self.lock_bucket(hash);
        let lock = locks.find_or_insert_lock(hash, key);
        let had_writer = lock.has_writer();
        self.ranges.visit_key(key, had_writer || mode.is_write(), |ranges| {
            let is_first_in_line = lock.waiters.is_empty()
                || is_holder(ranges, lock, owner)
                || (mode == LockMode::Escrow && lock.has_stalled_escrow());
            let acquisition = if is_first_in_line && is_compatible(ranges, lock, owner, mode) {
                lock.add_holder(owner, mode, limit.retry_start_time);
                Acquisition::Granted(self.get_release_sequence(release_sequences, mode))
            } else {
                // The first waiter becomes a holder only some time after a range lock is released.
                let holder = find_other_holder(ranges, key, Some(lock), owner)
                    .or_else(|| Some(lock.waiters.front()?.owner.clone()))
                    .expect("a request conflicts only with holders and waiters");
                let is_upgrade = is_holder(ranges, lock, owner);
                let ((grant, receiver), retry_start_time) = (oneshot::channel(), limit.retry_start_time);
                let waiter = Waiter { owner: owner.clone(), mode, is_upgrade, retry_start_time, grant };
                if !lock.waiters.try_add_waiter(waiter, limit.max_exclusive_count) {
                    return Acquisition::Refused(holder);
                }
                Acquisition::Queued(receiver, holder)
            };
            if !had_writer && lock.has_writer() {
                ranges.add_writer_key(key);
            }
            acquisition
        })
    }

    fn grant_waiter(&self, release_sequences: &ReleaseSequences, lock: &mut KeyLock, waiter: Waiter) {
        lock.add_holder(&waiter.owner, waiter.mode, waiter.retry_start_time);
        // A waiter that timed out is about to release the key.
        let _ = waiter.grant.send(self.get_release_sequence(release_sequences, waiter.mode));
    }

    /// Grants what the holders and range locks of a key that had a writer now permit.
    fn grant_waiters(
        &self,
        ranges: &mut KeyView<'_>,
        release_sequences: &ReleaseSequences,
        lock: &mut KeyLock,
    ) {
        while lock
            .waiters
            .front()
            .is_some_and(|waiter| is_compatible(ranges, lock, &waiter.owner, waiter.mode))
        {
            let waiter = lock.waiters.remove_waiter(0);
            self.grant_waiter(release_sequences, lock, waiter);
        }
        if !lock.has_writer() {
            ranges.remove_writer_key(&lock.key, release_sequences.get_release_sequence(LockMode::Shared));
        }
    }

    /// Grants the queued escrow locks of `key` if its oldest holder has stalled since they were queued.
    pub fn grant_stalled_escrow(&self, key: &Key) {
        let hash = KeyHash::from_key(key);
        let Bucket { locks, release_sequences } = &mut *self.lock_bucket(hash);
        let Some(lock) = locks.find_lock(hash, key).filter(|lock| lock.has_stalled_escrow()) else { return };
        self.ranges.visit_key(key, true, |ranges| {
            for index in (0..lock.waiters.len()).rev() {
                let Waiter { owner, mode, .. } = &lock.waiters[index];
                if *mode == LockMode::Escrow && is_compatible(ranges, lock, owner, *mode) {
                    let waiter = lock.waiters.remove_waiter(index);
                    self.grant_waiter(release_sequences, lock, waiter);
                }
            }
        });
    }

    pub fn get_oldest_hold(&self, key: &Key) -> Option<Hold> {
        let hash = KeyHash::from_key(key);
        self.lock_bucket(hash).locks.find_lock(hash, key)?.get_oldest_hold()
    }

    pub fn is_held_for_writing(&self, key: &Key) -> bool {
        let hash = KeyHash::from_key(key);
        self.lock_bucket(hash).locks.find_lock(hash, key).is_some_and(|lock| lock.is_held_for_writing())
    }

    /// The caller has an escrow lock on `key`.
    pub fn get_counter(&self, key: &Key) -> SharedCounter {
        let hash = KeyHash::from_key(key);
        let mut bucket = self.lock_bucket(hash);
        let lock = bucket.locks.find_lock(hash, key).filter(|lock| lock.mode == LockMode::Escrow);
        lock.expect("the key has an escrow lock").counter.get_or_insert_default().clone()
    }

    /// Waits for the branches that have held `key` for writing since `start_time` or earlier. Takes no lock, so there
    /// is nothing to release. The guard must outlive the wait.
    pub fn observe_writers<'a>(
        &'a self,
        key: &'a Key,
        owner: &BranchId,
        start_time: Instant,
    ) -> (Acquisition, Option<ObserverGuard<'a>>) {
        let hash = KeyHash::from_key(key);
        let Bucket { locks, release_sequences } = &mut *self.lock_bucket(hash);
        match locks.find_lock(hash, key).and_then(|lock| lock.add_observer(owner, start_time)) {
            Some((id, grant, holder)) => {
                (Acquisition::Queued(grant, holder), Some(ObserverGuard { locks: self, key, id }))
            }
            None => (Acquisition::Granted(release_sequences.get_release_sequence(LockMode::Shared)), None),
        }
    }

    /// Releases the owner's lock on the key and cancels its wait for it.
    pub fn release_key(&self, key: &Key, owner: &BranchId, release_sequence: ReleaseSequence) {
        let hash = KeyHash::from_key(key);
        let Bucket { locks, release_sequences } = &mut *self.lock_bucket(hash);
        let Some(lock) = locks.find_lock(hash, key) else { return };
        let had_writer = lock.has_writer();
        let was_holder = lock.remove_holder(owner);
        if was_holder {
            release_sequences.raise_release_sequence(lock.mode, release_sequence);
            lock.wake_observers(release_sequences.get_release_sequence(LockMode::Shared));
        }
        if had_writer {
            // A holder can be waiting only at the front, so a long queue is not searched for it.
            let searched_count = if was_holder { 1 } else { lock.waiters.len() };
            if let Some(index) =
                lock.waiters.iter().take(searched_count).position(|waiter| waiter.owner == *owner)
            {
                lock.waiters.remove_waiter(index);
            }
            self.ranges.visit_key(key, true, |ranges| self.grant_waiters(ranges, release_sequences, lock));
        }
        if lock.is_unused() {
            locks.remove_lock(hash, key);
        }
    }

    /// Takes a shared lock on a range that is not empty, or returns a key that prevents it.
    /// `has_key_lock` tells whether `owner` has been granted a key lock. It has no escrow lock in `range`.
    pub fn try_acquire_range(
        &self,
        range: &KeyRange,
        owner: &BranchId,
        has_key_lock: impl Fn(&Key) -> bool,
    ) -> Result<ReleaseSequence, Key> {
        self.ranges.visit_range(
            range,
            || self.lock_each_bucket(),
            |partitions, sweep_sequence, needs_split| {
                Ok(partitions.try_insert_range(range, owner, has_key_lock, needs_split)?.max(sweep_sequence))
            },
        )
    }

    /// Returns the first key of `range` in `direction` that has a writer and satisfies `predicate`, and the release
    /// sequence for reading the keys without a writer.
    pub fn find_writer_key(
        &self,
        range: &KeyRange,
        direction: Direction,
        predicate: impl Fn(&Key) -> bool,
    ) -> (Option<Key>, ReleaseSequence) {
        self.ranges.visit_range(
            range,
            || self.lock_each_bucket(),
            |partitions, sweep_sequence, needs_split| {
                let (key, release_sequence) =
                    partitions.find_writer_key(range, direction, predicate, needs_split);
                (key, release_sequence.max(sweep_sequence))
            },
        )
    }

    pub fn release_ranges(&self, ranges: &[KeyRange], owner: &BranchId, release_sequence: ReleaseSequence) {
        for range in ranges {
            self.range_release_sequence.fetch_max(release_sequence, Ordering::Release);
            let writer_keys = self.ranges.visit_range(
                range,
                || self.lock_each_bucket(),
                |partitions, _, needs_split| partitions.remove_range(range, owner, needs_split),
            );
            for key in writer_keys {
                let hash = KeyHash::from_key(&key);
                let Bucket { locks, release_sequences } = &mut *self.lock_bucket(hash);
                if let Some(lock) = locks.find_lock(hash, &key).filter(|lock| !lock.waiters.is_empty()) {
                    self.ranges
                        .visit_key(&key, true, |ranges| self.grant_waiters(ranges, release_sequences, lock));
                }
            }
        }
    }

    /// Passes the locks of `owner`, which waits for none, to `new_owner`, which has none. No lock is ever free.
    pub fn rename_owner<'a>(
        &self,
        keys: impl Iterator<Item = &'a Key>,
        ranges: &[KeyRange],
        owner: &BranchId,
        new_owner: &BranchId,
    ) {
        for key in keys {
            let hash = KeyHash::from_key(key);
            if let Some(lock) = self.lock_bucket(hash).locks.find_lock(hash, key) {
                lock.rename_holder(owner, new_owner);
            }
        }
        for range in ranges {
            self.ranges.visit_range(
                range,
                || self.lock_each_bucket(),
                |partitions, _, needs_split| {
                    partitions.rename_range_owner(range, owner, new_owner, needs_split)
                },
            );
        }
    }

    /// Returns a holder other than `owner` whose lock on `key` blocks a request for `mode`, directly
    /// or through a queued writer. The one that did so may have finished since the request failed.
    pub fn find_blocker(&self, key: &Key, owner: &BranchId, mode: LockMode) -> Option<BranchId> {
        let hash = KeyHash::from_key(key);
        let mut bucket = self.lock_bucket(hash);
        let lock = bucket.locks.find_lock(hash, key).map(|lock| &*lock);
        if mode == LockMode::Shared && !lock.is_some_and(KeyLock::has_writer) {
            return None;
        }
        self.ranges.visit_key(key, true, |ranges| find_other_holder(ranges, key, lock, owner))
    }

    /// Returns each waiting request's key and owner, in queue order for each key.
    pub fn list_waiters(&self) -> Vec<(Key, BranchId)> {
        let mut waiters = Vec::new();
        for bucket in self.lock_each_bucket() {
            for lock in bucket.locks.list_locks() {
                waiters.extend(lock.waiters.iter().map(|waiter| (lock.key.clone(), waiter.owner.clone())));
            }
        }
        waiters
    }
}
