//! The lock table: shared and exclusive key locks, and shared range locks.
//!
//! Waiters queue first in, first out for each key. A range request never queues as a range: it
//! waits for a shared lock on one conflicting key and then tries again, so it delays no other key.

mod ranges;

use std::{collections::VecDeque, hash::BuildHasher, ops::Bound};

use crossbeam_utils::CachePadded;
use foldhash::fast::FixedState;
use parking_lot::{Mutex, MutexGuard, RwLock};
use smallvec::SmallVec;
use tokio::sync::oneshot;
use xalog_index::Key;

use self::ranges::RangeLocks;
use crate::{branch_id::BranchId, keys::KeyRange, lazy_order_map::LazyOrderMap};

const SHARD_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockMode {
    #[default]
    Shared,
    Exclusive,
}

/// A decision releases its locks before it is durable. Whoever then gets a conflicting lock must
/// not answer until this sequence number is durable, or the answer would reveal the decision.
pub type Fence = u64;

/// Receives the fence when the lock is granted, and an error when its owner's locks are released first.
pub type Grant = oneshot::Receiver<Fence>;

pub enum Acquisition {
    Granted(Fence),
    Queued(Grant),
    Refused,
}

struct Waiter {
    owner: BranchId,
    mode: LockMode,
    /// The owner already has a shared lock on the key, so it waits at the front.
    is_upgrade: bool,
    grant: oneshot::Sender<Fence>,
}

#[derive(Default)]
struct KeyLock {
    mode: LockMode,
    holders: SmallVec<[BranchId; 1]>,
    waiters: VecDeque<Waiter>,
}

/// Shard state that every key of the shard depends on.
#[derive(Clone, Copy, Default)]
struct ShardContext {
    /// Mirrors `!ranges.is_empty()`, so that key requests normally touch only their own shard.
    has_range_locks: bool,
    shared_request_fence: Fence,
    exclusive_request_fence: Fence,
}

impl ShardContext {
    fn get_fence(&self, requested_mode: LockMode) -> Fence {
        match requested_mode {
            LockMode::Shared => self.shared_request_fence,
            LockMode::Exclusive => self.exclusive_request_fence,
        }
    }

    fn raise_fence(&mut self, released_mode: LockMode, fence: Fence) {
        self.exclusive_request_fence = self.exclusive_request_fence.max(fence);
        if released_mode == LockMode::Exclusive {
            self.shared_request_fence = self.shared_request_fence.max(fence);
        }
    }
}

#[derive(Default)]
struct Shard {
    keys: LazyOrderMap<Key, KeyLock>,
    context: ShardContext,
}

#[derive(Default)]
pub struct LockTable {
    shards: [CachePadded<Mutex<Shard>>; SHARD_COUNT],
    /// Written only while every shard is locked.
    ranges: RwLock<RangeLocks>,
}

fn to_bounds(range: &KeyRange) -> (Bound<&[u8]>, Bound<&[u8]>) {
    (Bound::Included(&range.start[..]), Bound::Excluded(&range.end[..]))
}

impl LockTable {
    fn lock_shard(&self, key: &[u8]) -> MutexGuard<'_, Shard> {
        self.shards[FixedState::default().hash_one(key) as usize % SHARD_COUNT].lock()
    }

    fn lock_all_shards(&self) -> [MutexGuard<'_, Shard>; SHARD_COUNT] {
        self.shards.each_ref().map(|shard| shard.lock())
    }

    fn find_range_owner(
        &self,
        context: &ShardContext,
        key: &[u8],
        predicate: impl Fn(&BranchId) -> bool,
    ) -> Option<BranchId> {
        context.has_range_locks.then(|| self.ranges.read().find_owner(key, predicate).cloned())?
    }

    fn is_compatible(
        &self,
        context: &ShardContext,
        key: &[u8],
        lock: &KeyLock,
        owner: &BranchId,
        mode: LockMode,
    ) -> bool {
        let is_sole_holder = || lock.holders.iter().all(|holder| holder == owner);
        match mode {
            LockMode::Shared => lock.mode == LockMode::Shared || is_sole_holder(),
            LockMode::Exclusive => {
                is_sole_holder() && self.find_range_owner(context, key, |other| other != owner).is_none()
            }
        }
    }

    /// Whether `owner` has a lock on `key`, directly or through a range. The key's waiters may then
    /// be waiting for `owner`, so it must not queue behind them.
    fn is_holder(&self, context: &ShardContext, key: &[u8], lock: &KeyLock, owner: &BranchId) -> bool {
        lock.holders.contains(owner) || self.find_range_owner(context, key, |other| other == owner).is_some()
    }

    fn add_holder(lock: &mut KeyLock, owner: &BranchId, mode: LockMode) {
        lock.mode = if lock.holders.is_empty() { mode } else { lock.mode.max(mode) };
        if !lock.holders.contains(owner) {
            lock.holders.push(owner.clone());
        }
    }

    /// Whatever the result, the owner must later call [`Self::release_key`].
    pub fn acquire_key(&self, key: &Key, owner: &BranchId, mode: LockMode, may_wait: bool) -> Acquisition {
        let Shard { keys, context } = &mut *self.lock_shard(key);
        let lock = keys.get_or_insert_with(key.clone(), KeyLock::default);
        let is_first_in_line = lock.waiters.is_empty() || self.is_holder(context, key, lock, owner);
        if is_first_in_line && self.is_compatible(context, key, lock, owner, mode) {
            Self::add_holder(lock, owner, mode);
            return Acquisition::Granted(context.get_fence(mode));
        }
        let is_upgrade = self.is_holder(context, key, lock, owner);
        // Two upgrades of one key wait for each other.
        if !may_wait || (is_upgrade && lock.waiters.front().is_some_and(|waiter| waiter.is_upgrade)) {
            return Acquisition::Refused;
        }
        let (grant, receiver) = oneshot::channel();
        let index = if is_upgrade { 0 } else { lock.waiters.len() };
        lock.waiters.insert(index, Waiter { owner: owner.clone(), mode, is_upgrade, grant });
        Acquisition::Queued(receiver)
    }

    fn grant_waiters(&self, context: &ShardContext, key: &[u8], lock: &mut KeyLock) {
        while lock
            .waiters
            .front()
            .is_some_and(|waiter| self.is_compatible(context, key, lock, &waiter.owner, waiter.mode))
        {
            let waiter = lock.waiters.pop_front().expect("the queue has a front");
            Self::add_holder(lock, &waiter.owner, waiter.mode);
            // A waiter that timed out is about to release the key.
            let _ = waiter.grant.send(context.get_fence(waiter.mode));
        }
    }

    /// Releases the owner's lock on the key and cancels its wait for it.
    pub fn release_key(&self, key: &Key, owner: &BranchId, fence: Fence) {
        let Shard { keys, context } = &mut *self.lock_shard(key);
        let Some(lock) = keys.get_mut(key) else { return };
        let holder_index = lock.holders.iter().position(|holder| holder == owner);
        if let Some(index) = holder_index {
            lock.holders.swap_remove(index);
            context.raise_fence(lock.mode, fence);
        }
        // A holder can be waiting only at the front, so a long queue is not searched for it.
        let searched_count = if holder_index.is_some() { 1 } else { lock.waiters.len() };
        if let Some(index) =
            lock.waiters.iter().take(searched_count).position(|waiter| waiter.owner == *owner)
        {
            lock.waiters.remove(index);
        }
        self.grant_waiters(context, key, lock);
        if lock.holders.is_empty() && lock.waiters.is_empty() {
            keys.remove(key);
        }
    }

    /// Takes a shared lock on a range that is not empty, or returns a key that prevents it.
    pub fn try_acquire_range(&self, range: &KeyRange, owner: &BranchId) -> Result<Fence, Key> {
        let mut shards = self.lock_all_shards();
        for shard in &mut shards {
            shard.keys.sort_keys();
            for (key, lock) in shard.keys.get_range(to_bounds(range)) {
                // Yielding to queued writers keeps a stream of scans from starving them.
                let is_behind_waiter =
                    !lock.waiters.is_empty() && !self.is_holder(&shard.context, key, lock, owner);
                if is_behind_waiter || !self.is_compatible(&shard.context, key, lock, owner, LockMode::Shared)
                {
                    return Err(key.clone());
                }
            }
        }
        self.ranges.write().insert(range, owner);
        shards.iter_mut().for_each(|shard| shard.context.has_range_locks = true);
        Ok(shards.iter().map(|shard| shard.context.get_fence(LockMode::Shared)).max().unwrap_or_default())
    }

    pub fn release_ranges(&self, ranges: &[KeyRange], owner: &BranchId, fence: Fence) {
        for range in ranges {
            let shards = self.lock_all_shards();
            let has_range_locks = {
                let mut range_locks = self.ranges.write();
                range_locks.remove(range, owner);
                !range_locks.is_empty()
            };
            for mut shard in shards {
                let Shard { keys, context } = &mut *shard;
                context.has_range_locks = has_range_locks;
                context.raise_fence(LockMode::Shared, fence);
                keys.sort_keys();
                let awaited_locks =
                    keys.get_range(to_bounds(range)).filter(|(_, lock)| !lock.waiters.is_empty());
                for key in awaited_locks.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
                    self.grant_waiters(context, &key, keys.get_mut(&key).expect("the key was just listed"));
                }
            }
        }
    }

    /// Returns a branch other than `owner` whose lock on `key` blocks a request for `mode`, directly
    /// or through a queued writer. The one that did so may have finished since the request failed.
    pub fn find_blocker(&self, key: &[u8], owner: &BranchId, mode: LockMode) -> Option<BranchId> {
        let shard = self.lock_shard(key);
        let has_writer = |lock: &KeyLock| {
            (lock.mode == LockMode::Exclusive && !lock.holders.is_empty())
                || lock.waiters.iter().any(|waiter| waiter.mode == LockMode::Exclusive)
        };
        if mode == LockMode::Shared && !shard.keys.get(key).is_some_and(has_writer) {
            return None;
        }
        let is_blocker = |other: &BranchId| other != owner && other.is_branch();
        let holder = shard
            .keys
            .get(key)
            .and_then(|lock| lock.holders.iter().find(|holder| is_blocker(holder)).cloned());
        holder.or_else(|| self.find_range_owner(&shard.context, key, is_blocker))
    }

    /// Returns each waiting request's key and owner, in queue order for each key.
    pub fn list_waiters(&self) -> Vec<(Key, BranchId)> {
        let mut waiters = Vec::new();
        for shard in &self.shards {
            for (key, lock) in shard.lock().keys.iter() {
                waiters.extend(lock.waiters.iter().map(|waiter| (key.clone(), waiter.owner.clone())));
            }
        }
        waiters
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_is_named_as_a_blocker_only_where_a_writer_is_involved() {
        let (locks, key) = (LockTable::default(), Key::from(&b"slot"[..]));
        let [writer, reader, refused] = [b"w", b"r", b"x"].map(|name| BranchId::from_parts(1, name, &[]));
        let is_blocker =
            |expected: Option<&BranchId>, mode| locks.find_blocker(&key, &refused, mode).as_ref() == expected;
        locks.acquire_key(&key, &writer, LockMode::Exclusive, false);
        locks.acquire_key(&key, &reader, LockMode::Shared, true);
        assert!(is_blocker(Some(&writer), LockMode::Shared));

        // The writer finishes between a request's timeout and the search for its blocker.
        locks.release_key(&key, &writer, 0);
        assert!(is_blocker(None, LockMode::Shared));
        assert!(is_blocker(Some(&reader), LockMode::Exclusive));

        locks.acquire_key(&key, &writer, LockMode::Exclusive, true);
        assert!(is_blocker(Some(&reader), LockMode::Shared));
    }
}
