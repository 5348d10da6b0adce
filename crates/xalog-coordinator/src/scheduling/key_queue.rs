//! Orders this process's transactions that conflict on a key, before any node sees them.
//!
//! A transaction that waits on one node keeps its locks on the others, which stalls their waiters
//! and can deadlock. Here it waits holding nothing, and starts when all of its keys are free. This
//! is only scheduling: the nodes' locks still provide isolation. See `journal/coordinator-hot-keys.md`.
//!
//! Whoever frees a key tries its waiters' other keys for them. So a hot key is never idle while a
//! task wakes up only to find another of its keys taken.

use std::{fmt, hash::BuildHasher, sync::Arc, time::Instant};

use foldhash::quality::RandomState;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::oneshot;
use xalog_proto::{Operation, operation::Kind};

use self::shard::ShardTable;
use crate::{
    StoreKey,
    tuning::{MAX_QUEUED_OPERATION_COUNT, MAX_YIELDING_TIME, MAX_YIELDING_WAIT_COUNT},
};

mod shard;
#[cfg(test)]
mod tests;

/// A hash of (store, key) whose lowest bit is set for shared access.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct KeyUse(u64);

impl KeyUse {
    fn new(key_id: u64, is_shared: bool) -> Self {
        Self(key_id << 1 | u64::from(is_shared))
    }

    fn get_key_id(self) -> u64 {
        self.0 >> 1
    }

    fn is_shared(self) -> bool {
        self.0 & 1 == 1
    }
}

/// Ascending, with each key once.
pub(crate) type KeyUses = SmallVec<[KeyUse; 12]>;

/// Keys whose first waiter may be able to proceed.
type FreedKeys = SmallVec<[u64; 4]>;

struct Waiter {
    priority: u64,
    key_use: KeyUse,
    reservations: Arc<Mutex<QueuedReservations>>,
}

/// Coordinators that use the same nodes from one process should share one value.
pub struct KeyQueues {
    start_time: Instant,
    hasher: RandomState,
    shards: ShardTable,
}

/// The progress of a transaction that had to wait. Its mutex is taken before a shard's.
pub(crate) struct QueuedReservations {
    key_uses: KeyUses,
    priority: u64,
    /// The transaction holds this many of `key_uses`, from the first on.
    reserved_count: usize,
    awaited_key_id: u64,
    wait_count: u32,
    second_wait_time: Option<Instant>,
    /// `None` once every key is reserved, or the transaction has given up.
    completion: Option<oneshot::Sender<()>>,
}

/// One transaction's keys. Its owner must pass it to [`KeyQueues::release_keys`], even while it waits.
#[derive(Default)]
pub(crate) enum KeyReservations {
    #[default]
    None,
    Immediate(KeyUses),
    Queued(Arc<Mutex<QueuedReservations>>),
}

/// Returns the key and whether the operation shares it. How far a scan reaches is not known in
/// advance, so it counts as a read of its first key. That of a reverse scan is unknown too.
pub(crate) fn get_locked_key(operation: &Operation) -> Option<(&[u8], bool)> {
    Some(match operation.kind.as_ref()? {
        Kind::Get(get) if get.read_committed => return None,
        Kind::Scan(scan) if scan.read_committed => return None,
        // These share a key with each other, unless the node finds that their bytes or bounds conflict.
        Kind::Increment(_) | Kind::Update(_) => return None,
        Kind::DeleteRange(_) | Kind::EstimateRange(_) => return None,
        Kind::Get(get) if !get.ranges.is_empty() && !get.for_update => return None,
        Kind::Get(get) => (&get.key[..], !get.for_update),
        Kind::Put(put) => (&put.key[..], false),
        Kind::Delete(delete) => (&delete.key[..], false),
        Kind::Add(add) => (&add.key[..], false),
        Kind::Check(check) => (&check.key[..], true),
        Kind::Scan(scan) if scan.reverse => return None,
        Kind::Scan(scan) => (&scan.start_key[..], true),
    })
}

impl Default for KeyQueues {
    fn default() -> Self {
        Self { start_time: Instant::now(), hasher: RandomState::default(), shards: ShardTable::default() }
    }
}

impl fmt::Debug for KeyQueues {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("KeyQueues").finish_non_exhaustive()
    }
}

impl KeyQueues {
    /// The current time as a priority. Lower is older, and goes first.
    pub(crate) fn create_priority(&self) -> u64 {
        self.start_time.elapsed().as_nanos() as u64
    }

    /// `branches` has the store and the operations of each branch.
    pub(crate) fn list_key_uses<'a>(
        &self,
        branches: impl Iterator<Item = (StoreKey, &'a [Operation])> + Clone,
    ) -> KeyUses {
        let mut key_uses = KeyUses::new();
        if branches.clone().map(|(_, operations)| operations.len()).sum::<usize>()
            <= MAX_QUEUED_OPERATION_COUNT
        {
            for (store, operations) in branches {
                key_uses.extend(operations.iter().filter_map(get_locked_key).map(|(key, is_shared)| {
                    KeyUse::new(self.hasher.hash_one((u64::from_ne_bytes(store.0), key)), is_shared)
                }));
            }
        }
        // An exclusive use sorts before a shared one of the same key, and so remains.
        key_uses.sort_unstable();
        key_uses.dedup_by_key(|key_use| key_use.get_key_id());
        self.prefetch_keys(&key_uses);
        key_uses
    }

    /// Otherwise each shard's lock would wait for the cache miss of the previous one.
    pub(crate) fn prefetch_keys(&self, key_uses: &[KeyUse]) {
        key_uses.iter().for_each(|key_use| self.shards.prefetch_shard(key_use.get_key_id()));
    }

    /// QueuedReservations keys in order up to the first that is taken or has an older waiter, and adds `reservations`
    /// to that key's queue. Returns the number reserved.
    fn claim_prefix(
        &self,
        key_uses: &[KeyUse],
        priority: u64,
        reservations: Option<&Arc<Mutex<QueuedReservations>>>,
    ) -> usize {
        let reserve_key = |&&key_use: &&KeyUse| {
            let mut shard = self.shards.lock_shard(key_use.get_key_id());
            let state = shard.find_or_insert_key(key_use.get_key_id());
            let is_granted = state.is_compatible(key_use)
                && state.get_first_waiter().is_none_or(|waiter| waiter.priority >= priority);
            if is_granted {
                state.holder_count += 1;
                state.is_shared = key_use.is_shared();
            } else if let Some(reservations) = reservations {
                let waiters = state.get_or_create_waiters();
                let index = waiters.partition_point(|waiter| waiter.priority < priority);
                waiters.insert(index, Waiter { priority, key_use, reservations: reservations.clone() });
            }
            is_granted
        };
        key_uses.iter().take_while(reserve_key).count()
    }

    fn release_reservations(&self, key_uses: &[KeyUse], freed_keys: &mut FreedKeys) {
        for key_id in key_uses.iter().map(|key_use| key_use.get_key_id()) {
            let mut shard = self.shards.lock_shard(key_id);
            let state = shard.find_key(key_id).expect("the key is held");
            state.holder_count -= 1;
            if state.holder_count == 0 && state.get_first_waiter().is_some() {
                freed_keys.push(key_id);
            }
            shard.remove_key_if_unused(key_id);
        }
    }

    /// QueuedReservations the remaining keys of a transaction that is in no queue, or queues it for one of them.
    fn advance_reservations(
        &self,
        shared_reservations: &Arc<Mutex<QueuedReservations>>,
        freed_keys: &mut FreedKeys,
    ) {
        let reservations = &mut *shared_reservations.lock();
        let Some(completion) = reservations.completion.take() else { return };
        let remaining = &reservations.key_uses[reservations.reserved_count..];
        reservations.reserved_count +=
            self.claim_prefix(remaining, reservations.priority, Some(shared_reservations));
        let Some(awaited) = reservations.key_uses.get(reservations.reserved_count) else {
            // If the receiver is gone, its owner is about to release the keys.
            let _ = completion.send(());
            return;
        };
        reservations.completion = Some(completion);
        reservations.awaited_key_id = awaited.get_key_id();
        reservations.wait_count += 1;
        let is_late = reservations.wait_count > 1
            && reservations.second_wait_time.get_or_insert_with(Instant::now).elapsed() > MAX_YIELDING_TIME;
        // Only keys below the awaited one are ever kept, so the waits cannot form a cycle.
        if reservations.wait_count <= MAX_YIELDING_WAIT_COUNT && !is_late {
            self.release_reservations(
                &reservations.key_uses[..std::mem::take(&mut reservations.reserved_count)],
                freed_keys,
            );
        }
    }

    fn pop_compatible_waiter(&self, key_id: u64) -> Option<Waiter> {
        let mut shard = self.shards.lock_shard(key_id);
        let state = shard.find_key(key_id)?;
        let is_compatible =
            state.get_first_waiter().is_some_and(|waiter| state.is_compatible(waiter.key_use));
        let waiter = state.get_or_create_waiters().pop_front_if(|_| is_compatible);
        shard.remove_key_if_unused(key_id);
        waiter
    }

    fn serve_waiters(&self, mut freed_keys: FreedKeys) {
        while let Some(key_id) = freed_keys.pop() {
            while let Some(waiter) = self.pop_compatible_waiter(key_id) {
                self.advance_reservations(&waiter.reservations, &mut freed_keys);
            }
        }
    }

    /// Returns a receiver if the transaction must wait. It wakes when every key is reserved.
    pub(crate) fn reserve_keys(
        &self,
        key_uses: KeyUses,
        priority: u64,
    ) -> (KeyReservations, Option<oneshot::Receiver<()>>) {
        let reserved_count = self.claim_prefix(&key_uses, priority, None);
        if reserved_count == key_uses.len() {
            return (KeyReservations::Immediate(key_uses), None);
        }
        let (sender, receiver) = oneshot::channel();
        let completion = Some(sender);
        let reservations = QueuedReservations {
            key_uses,
            priority,
            reserved_count,
            awaited_key_id: 0,
            wait_count: 0,
            second_wait_time: None,
            completion,
        };
        let (reservations, mut freed_keys) = (Arc::new(Mutex::new(reservations)), FreedKeys::new());
        self.advance_reservations(&reservations, &mut freed_keys);
        self.serve_waiters(freed_keys);
        (KeyReservations::Queued(reservations), Some(receiver))
    }

    /// For a transaction that is not waiting.
    pub(crate) fn release_shared_keys(&self, key_reservations: &mut KeyReservations) {
        if let KeyReservations::Queued(reservations) = key_reservations {
            let key_uses = std::mem::take(&mut reservations.lock().key_uses);
            *key_reservations = KeyReservations::Immediate(key_uses);
        }
        let KeyReservations::Immediate(key_uses) = key_reservations else { return };
        let mut selected = KeyUses::new();
        key_uses.retain(|key_use| {
            let is_selected = key_use.is_shared();
            selected.extend(is_selected.then_some(*key_use));
            !is_selected
        });
        if !selected.is_empty() {
            self.prefetch_keys(&selected);
            self.release_keys(&mut KeyReservations::Immediate(selected));
        }
    }

    /// Also ends a wait. May be repeated.
    pub(crate) fn release_keys(&self, key_reservations: &mut KeyReservations) {
        let mut freed_keys = FreedKeys::new();
        match std::mem::take(key_reservations) {
            KeyReservations::None => {}
            KeyReservations::Immediate(key_uses) => self.release_reservations(&key_uses, &mut freed_keys),
            KeyReservations::Queued(shared_reservations) => {
                let reservations = &mut *shared_reservations.lock();
                if reservations.completion.take().is_some() {
                    self.remove_waiter(reservations, &shared_reservations);
                    // Readers may have been waiting only for this writer.
                    freed_keys.push(reservations.awaited_key_id);
                }
                self.release_reservations(
                    &reservations.key_uses[..reservations.reserved_count],
                    &mut freed_keys,
                );
            }
        }
        self.serve_waiters(freed_keys);
    }

    /// The waiter is absent if another thread has just popped it.
    fn remove_waiter(
        &self,
        reservations: &QueuedReservations,
        shared_reservations: &Arc<Mutex<QueuedReservations>>,
    ) {
        let mut shard = self.shards.lock_shard(reservations.awaited_key_id);
        let Some(state) = shard.find_key(reservations.awaited_key_id) else { return };
        let waiters = state.get_or_create_waiters();
        let start = waiters.partition_point(|waiter| waiter.priority < reservations.priority);
        let mut candidates =
            waiters.range(start..).take_while(|waiter| waiter.priority == reservations.priority);
        if let Some(offset) =
            candidates.position(|waiter| Arc::ptr_eq(&waiter.reservations, shared_reservations))
        {
            waiters.remove(start + offset);
        }
    }
}
