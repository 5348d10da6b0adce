//! The lock table: locks on keys and on their fields, and shared range locks.
//!
//! Waiters queue first in, first out for each key. The first one starts a *phase*, which every waiter that is compatible
//! with it joins, so a row alternates between all of its readers and all of its field writers. A range request never queues as a range: it
//! waits for a shared lock on one conflicting key and then tries again, so it delays no other key.
//!
//! A key request locks one bucket. While ranges are being requested, the keys that have a writer are
//! also kept in order beside the range locks, in partitions of the key space, so that a range
//! request locks no bucket, and usually one partition.
//! See `journal/lock-table.md`.

pub mod contention;
pub mod escrow;
pub mod fields;

mod bucket;
mod conflict_budget;
mod holders;
mod key_lock;
mod partitions;
mod range_table;
mod ranges;
#[cfg(test)]
mod tests;
mod wait_queue;
mod writer_sweep;

use std::sync::atomic::{AtomicU64, Ordering};

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard};
use tokio::{sync::oneshot, time::Instant};
use xalog_index::{Direction, Key};
use xalog_platform::prefetch::prefetch_for_write;

pub use self::wait_queue::WaitLimit;
use self::{
    bucket::{Bucket, KeyHash, ReleaseSequences},
    holders::Hold,
    key_lock::{KeyLock, ObserverId},
    range_table::{KeyView, RangeTable},
    wait_queue::Waiter,
};
use crate::{
    format::{branch_id::BranchId, keys::KeyRange},
    locks::{escrow::SharedRow, fields::Field},
};

/// About the number of locks that a saturated node holds.
const BUCKET_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LockMode {
    /// Reads some fields.
    FieldRead,
    /// Reads the whole row.
    #[default]
    Shared,
    /// Adds to some fields or to a counter, and may read other fields; see [`crate::locks::escrow`].
    Escrow,
    Exclusive,
}

impl LockMode {
    /// Empty `fields` stand for the whole row.
    pub fn for_read(fields: &[Field]) -> Self {
        if fields.is_empty() { Self::Shared } else { Self::FieldRead }
    }

    /// Two locks that both have fields also conflict if their fields do.
    pub fn is_compatible_with(self, other: Self) -> bool {
        self.combine_with(other) != Self::Exclusive
    }

    /// The weakest mode that permits what both modes permit.
    pub fn combine_with(self, other: Self) -> Self {
        match (self, other) {
            (Self::FieldRead, mode) | (mode, Self::FieldRead) => mode,
            _ if self == other => self,
            _ => Self::Exclusive,
        }
    }

    pub fn is_write(self) -> bool {
        matches!(self, Self::Escrow | Self::Exclusive)
    }

    pub fn has_fields(self) -> bool {
        matches!(self, Self::FieldRead | Self::Escrow)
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
    /// Requests for a whole row that found it held by escrow holders. Each stops the later ones until it is done.
    whole_row_conflict_count: CachePadded<AtomicU64>,
}

impl Default for LockTable {
    fn default() -> Self {
        Self::with_bucket_count(BUCKET_COUNT)
    }
}

fn is_compatible(
    ranges: &KeyView<'_>,
    lock: &KeyLock,
    owner: &BranchId,
    mode: LockMode,
    fields: &[Field],
) -> bool {
    lock.permits_request(owner, mode, fields)
        && !(mode.is_write() && ranges.find_owner(&lock.key, |other| other != owner).is_some())
}

/// The lock that `owner` has on the key, directly or through a range, if the key's waiters may be waiting for it. Its
/// request for `mode` then must not queue behind them.
fn find_awaited_mode(
    ranges: &KeyView<'_>,
    lock: &KeyLock,
    owner: &BranchId,
    mode: LockMode,
) -> Option<LockMode> {
    // A read of fields passes waiting readers of the whole row. If its add did so too, bookings would starve them.
    let is_awaited = |held_mode: &LockMode| {
        *held_mode != LockMode::FieldRead
            || mode == LockMode::Exclusive
            || lock.waiters.has_exclusive_waiter()
    };
    let find_range = || ranges.find_owner(&lock.key, |other| other == owner).map(|_| LockMode::Shared);
    lock.get_held_mode(owner).filter(is_awaited).or_else(find_range)
}

/// A holder of `key` other than `owner`, directly or through a range, for a request that is not granted. It conflicts with the
/// request, or else with a waiter ahead of it. Among each, branches precede reads, which have no XID.
fn find_other_holder(
    ranges: &KeyView<'_>,
    key: &Key,
    lock: Option<&KeyLock>,
    owner: &BranchId,
    mode: LockMode,
    fields: &[Field],
) -> Option<BranchId> {
    let find_holder = |requester: &BranchId, mode: LockMode, fields: &[Field]| {
        [false, true].into_iter().find_map(|may_be_read| {
            let is_match =
                |other: &BranchId| other != owner && other != requester && (may_be_read || other.is_branch());
            let holder = lock.and_then(|lock| lock.find_holder(mode, fields, is_match));
            holder.or_else(|| ranges.find_owner(key, is_match).filter(|_| mode.is_write()))
        })
    };
    find_holder(owner, mode, fields).or_else(|| {
        let waiters = &lock?.waiters;
        // That waiter may itself be queued behind the first.
        let candidates = [waiters.find_conflicting_waiter(owner, mode, fields), waiters.front()];
        candidates
            .into_iter()
            .flatten()
            .find_map(|waiter| find_holder(&waiter.owner, waiter.mode, &waiter.fields))
    })
}

impl LockTable {
    fn with_bucket_count(bucket_count: usize) -> Self {
        Self {
            buckets: (0..bucket_count).map(|_| CacheLine::default()).collect(),
            ranges: RangeTable::default(),
            range_release_sequence: CachePadded::default(),
            whole_row_conflict_count: CachePadded::default(),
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

    /// [`Self::acquire_fields`] for a `mode` that locks the whole row.
    pub fn acquire_key(&self, key: &Key, owner: &BranchId, mode: LockMode, limit: WaitLimit) -> Acquisition {
        self.acquire_fields(key, owner, mode, &[], limit)
    }

    /// `mode` and `fields` are added to those that `owner` has. No field of one owner conflicts with another.
    /// Whatever the result, the owner must later call [`Self::release_key`].
    pub fn acquire_fields(
        &self,
        key: &Key,
        owner: &BranchId,
        mode: LockMode,
        fields: &[Field],
        limit: WaitLimit,
    ) -> Acquisition {
        let hash = KeyHash::from_key(key);
        let Bucket { locks, release_sequences } = &mut *self.lock_bucket(hash);
        let lock = locks.find_or_insert_lock(hash, key);
        let had_writer = lock.has_writer();
        let mode = lock.get_held_mode(owner).map_or(mode, |held_mode| held_mode.combine_with(mode));
        self.ranges.visit_key(key, had_writer || mode.is_write(), |ranges| {
            let is_first_in_line = |lock: &KeyLock| {
                !lock.waiters.may_conflict_with(mode, fields)
                    || find_awaited_mode(ranges, lock, owner, mode).is_some()
                    || (mode.has_fields() && lock.has_stalled_queue())
            };
            let acquisition = if is_compatible(ranges, lock, owner, mode, fields) && is_first_in_line(lock) {
                lock.add_holder(owner, mode, fields, limit.retry_start_time);
                Acquisition::Granted(self.get_release_sequence(release_sequences, mode))
            } else {
                if !mode.has_fields() && lock.has_escrow_holder() {
                    self.whole_row_conflict_count.fetch_add(1, Ordering::Relaxed);
                }
                // The first waiter becomes a holder only some time after a range lock is released.
                let holder = find_other_holder(ranges, key, Some(lock), owner, mode, fields)
                    .or_else(|| Some(lock.waiters.front()?.owner.clone()))
                    .expect("a request conflicts only with holders and waiters");
                let (grant, receiver) = oneshot::channel();
                let waiter = Waiter {
                    owner: owner.clone(),
                    mode,
                    fields: fields.to_vec(),
                    held_mode: find_awaited_mode(ranges, lock, owner, mode),
                    retry_start_time: limit.retry_start_time,
                    grant,
                };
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

    /// Grants the waiter at `index`, if the holders and range locks permit that.
    fn try_grant_waiter(
        &self,
        ranges: &KeyView<'_>,
        release_sequences: &ReleaseSequences,
        lock: &mut KeyLock,
        index: usize,
    ) -> bool {
        let may_grant =
            |waiter: &Waiter| is_compatible(ranges, lock, &waiter.owner, waiter.mode, &waiter.fields);
        if !lock.waiters.get(index).is_some_and(may_grant) {
            return false;
        }
        let waiter = lock.waiters.remove_waiter(index);
        self.grant_waiter(release_sequences, lock, waiter);
        true
    }

    fn grant_waiter(&self, release_sequences: &ReleaseSequences, lock: &mut KeyLock, waiter: Waiter) {
        lock.add_holder(&waiter.owner, waiter.mode, &waiter.fields, waiter.retry_start_time);
        // A waiter that timed out is about to release the key.
        let _ = waiter.grant.send(self.get_release_sequence(release_sequences, waiter.mode));
    }

    /// Grants each waiter whose mode `may_pass` the earlier ones, if the holders and range locks permit that.
    fn grant_passing_waiters(
        &self,
        ranges: &KeyView<'_>,
        release_sequences: &ReleaseSequences,
        lock: &mut KeyLock,
        may_pass: fn(LockMode) -> bool,
    ) {
        for waiter in lock.waiters.take_waiters() {
            if may_pass(waiter.mode)
                && is_compatible(ranges, lock, &waiter.owner, waiter.mode, &waiter.fields)
            {
                self.grant_waiter(release_sequences, lock, waiter);
            } else {
                lock.waiters.add_waiter(waiter);
            }
        }
    }

    /// Grants what the holders and range locks of a key that had a writer now permit.
    fn grant_waiters(
        &self,
        ranges: &mut KeyView<'_>,
        release_sequences: &ReleaseSequences,
        lock: &mut KeyLock,
    ) {
        // One upgrade may wait for the lock of another, so their order does not count.
        for index in (0..lock.waiters.list_upgrades().count()).rev() {
            self.try_grant_waiter(ranges, release_sequences, lock, index);
        }
        // An upgrade starts no phase: the holders that joined it could upgrade in turn, and never let the first waiter in.
        let waiter_count = lock.waiters.len();
        while self.try_grant_waiter(ranges, release_sequences, lock, 0) {}
        // Later arrivals queue behind the waiters that remain, so a phase ends, and the first of those is next.
        if lock.waiters.len() < waiter_count
            && lock.waiters.has_sharing_waiter()
            && !lock.is_held_exclusively()
        {
            self.grant_passing_waiters(ranges, release_sequences, lock, |mode| mode != LockMode::Exclusive);
        }
        if !lock.has_writer() {
            ranges.remove_writer_key(&lock.key, release_sequences.get_release_sequence(LockMode::Shared));
        }
    }

    /// Grants the queued locks on fields of `key` if a holder has stalled its queue since they were queued.
    pub fn pass_stalled_queue(&self, key: &Key) {
        let hash = KeyHash::from_key(key);
        let Bucket { locks, release_sequences } = &mut *self.lock_bucket(hash);
        let Some(lock) = locks.find_lock(hash, key).filter(|lock| lock.has_stalled_queue()) else { return };
        self.ranges.visit_key(key, true, |ranges| {
            self.grant_passing_waiters(ranges, release_sequences, lock, LockMode::has_fields)
        });
    }

    pub fn get_whole_row_conflict_count(&self) -> u64 {
        self.whole_row_conflict_count.load(Ordering::Relaxed)
    }

    pub fn get_oldest_hold(&self, key: &Key) -> Option<Hold> {
        let hash = KeyHash::from_key(key);
        self.lock_bucket(hash).locks.find_lock(hash, key)?.get_oldest_hold()
    }

    pub fn find_hold(&self, key: &Key, owner: &BranchId) -> Option<Hold> {
        let hash = KeyHash::from_key(key);
        self.lock_bucket(hash).locks.find_lock(hash, key)?.find_hold(owner)
    }

    pub fn is_held_for_writing(&self, key: &Key) -> bool {
        let hash = KeyHash::from_key(key);
        self.lock_bucket(hash).locks.find_lock(hash, key).is_some_and(|lock| lock.is_held_for_writing())
    }

    pub fn has_escrow_holder(&self, key: &Key) -> bool {
        let hash = KeyHash::from_key(key);
        self.lock_bucket(hash).locks.find_lock(hash, key).is_some_and(|lock| lock.has_escrow_holder())
    }

    /// `None` unless `key` has an escrow holder.
    pub fn get_escrow_row(&self, key: &Key) -> Option<SharedRow> {
        let hash = KeyHash::from_key(key);
        self.lock_bucket(hash).locks.find_lock(hash, key)?.get_escrow_row()
    }

    /// Waits for the branches that have held `key` for writing since `start_time` or earlier. Takes no lock, so there
    /// is nothing to release. The guard must outlive the wait. Empty `fields` stand for the whole row. Otherwise the wait
    /// is for one holder of them, and the caller repeats the call until it is granted at once.
    pub fn observe_writers<'a>(
        &'a self,
        key: &'a Key,
        owner: &BranchId,
        fields: &[Field],
        start_time: Instant,
    ) -> (Acquisition, Option<ObserverGuard<'a>>) {
        let hash = KeyHash::from_key(key);
        let Bucket { locks, release_sequences } = &mut *self.lock_bucket(hash);
        let observer = locks.find_lock(hash, key).and_then(|lock| match fields {
            [] => lock.add_observer(owner, start_time),
            _ => lock.add_field_observer(owner, fields, start_time),
        });
        match observer {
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
        let held_mode = lock.remove_holder(owner);
        if let Some(held_mode) = held_mode {
            release_sequences.raise_release_sequence(held_mode, release_sequence);
            lock.wake_observers(release_sequences.get_release_sequence(LockMode::Shared));
        }
        if had_writer {
            // Most holders can be waiting only at the front, so a long queue is not searched for them.
            let searched_count = match held_mode {
                None | Some(LockMode::FieldRead) => lock.waiters.len(),
                Some(_) => lock.waiters.list_upgrades().count(),
            };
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
    /// `has_key_lock` tells whether `owner` has been granted a key lock. It has no lock on fields in `range`.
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

    /// Returns a holder other than `owner` whose lock on `key` blocks a request for `mode` and `fields`, directly
    /// or through a queued writer. The one that did so may have finished since the request failed.
    pub fn find_blocker(
        &self,
        key: &Key,
        owner: &BranchId,
        mode: LockMode,
        fields: &[Field],
    ) -> Option<BranchId> {
        let hash = KeyHash::from_key(key);
        let mut bucket = self.lock_bucket(hash);
        let lock = bucket.locks.find_lock(hash, key).map(|lock| &*lock);
        if !mode.is_write() && !lock.is_some_and(KeyLock::has_writer) {
            return None;
        }
        self.ranges.visit_key(key, true, |ranges| find_other_holder(ranges, key, lock, owner, mode, fields))
    }

    /// Returns a holder other than `owner` that can change `fields` of `key`. Empty `fields` stand for the whole row.
    pub fn find_writer(&self, key: &Key, owner: &BranchId, fields: &[Field]) -> Option<BranchId> {
        let hash = KeyHash::from_key(key);
        let mut bucket = self.lock_bucket(hash);
        bucket
            .locks
            .find_lock(hash, key)?
            .find_holder(LockMode::for_read(fields), fields, |other| other != owner)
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
