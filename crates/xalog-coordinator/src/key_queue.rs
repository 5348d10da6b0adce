//! Orders this process's transactions that write the same keys, before any node sees them.
//!
//! A transaction that waits on one node keeps its locks on the others, which stalls their waiters
//! and can deadlock. Here it waits holding nothing, and starts when all of its keys are free. This
//! is only scheduling: the nodes' locks still provide isolation. See `journal/coordinator-hot-keys.md`.

use std::{
    collections::{VecDeque, hash_map},
    fmt,
    hash::BuildHasher,
    time::Instant,
};

use foldhash::{HashMap, quality::RandomState};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::oneshot;
use xalog_proto::{Operation, operation::Kind};

use crate::{Branch, StoreKey};

const SHARD_COUNT: u64 = 256;
/// A call with more operations is a bulk load, whose keys would cost more to track than they save.
const MAX_OPERATION_COUNT: usize = 256;
/// After this many waits a transaction keeps the keys that it gets, so that it cannot starve.
const MAX_YIELDING_WAIT_COUNT: u32 = 16;

/// Hashes of (store, key), sorted and distinct.
pub(crate) type KeyHashes = SmallVec<[u64; 12]>;

struct Waiter {
    priority: u64,
    grant: oneshot::Sender<()>,
}

/// A key is claimed while it has an entry.
#[derive(Default)]
#[repr(align(128))]
struct Shard(Mutex<HashMap<u64, VecDeque<Waiter>>>);

/// Coordinators that use the same nodes from one process should share one value.
pub struct KeyQueues {
    start_time: Instant,
    hasher: RandomState,
    shards: Box<[Shard]>,
}

/// One transaction's keys. Its owner must pass it to [`KeyQueues::release_keys`], also after it has
/// dropped the future of [`KeyQueues::claim_keys`].
#[derive(Default)]
pub(crate) struct KeyClaims {
    claimed: KeyHashes,
    awaited: Option<(u64, oneshot::Receiver<()>)>,
}

fn get_exclusive_key(operation: &Operation) -> Option<&[u8]> {
    match operation.kind.as_ref()? {
        Kind::Get(get) if get.for_update => Some(&get.key),
        Kind::Put(put) => Some(&put.key),
        Kind::Delete(delete) => Some(&delete.key),
        Kind::Add(add) => Some(&add.key),
        Kind::Get(_) | Kind::Check(_) | Kind::Scan(_) => None,
    }
}

impl Default for KeyQueues {
    fn default() -> Self {
        Self {
            start_time: Instant::now(),
            hasher: RandomState::default(),
            shards: (0..SHARD_COUNT).map(|_| Shard::default()).collect(),
        }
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

    /// `stores` has the store of each branch.
    pub(crate) fn hash_exclusive_keys(
        &self,
        branches: &[Branch],
        stores: impl Iterator<Item = StoreKey>,
    ) -> KeyHashes {
        let mut hashes = KeyHashes::new();
        if branches.iter().map(|branch| branch.operations.len()).sum::<usize>() <= MAX_OPERATION_COUNT {
            for (branch, store) in branches.iter().zip(stores) {
                let keys = branch.operations.iter().filter_map(get_exclusive_key);
                hashes.extend(keys.map(|key| self.hasher.hash_one((u64::from_ne_bytes(store.0), key))));
            }
        }
        hashes.sort_unstable();
        hashes.dedup();
        hashes
    }

    fn get_shard(&self, hash: u64) -> &Shard {
        &self.shards[(hash % SHARD_COUNT) as usize]
    }

    /// Claims the key, or joins its queue and returns the grant.
    fn claim_key(&self, hash: u64, priority: u64) -> Option<oneshot::Receiver<()>> {
        let mut shard = self.get_shard(hash).0.lock();
        let waiters = match shard.entry(hash) {
            hash_map::Entry::Occupied(occupied) => occupied.into_mut(),
            hash_map::Entry::Vacant(vacant) => {
                vacant.insert(VecDeque::new());
                return None;
            }
        };
        // Without this, waiters that timed out would pile up behind a stalled transaction.
        while waiters.pop_front_if(|waiter| waiter.grant.is_closed()).is_some() {}
        let (grant, receiver) = oneshot::channel();
        waiters
            .insert(waiters.partition_point(|waiter| waiter.priority < priority), Waiter { priority, grant });
        Some(receiver)
    }

    /// Passes the key to its oldest waiter.
    fn release_key(&self, hash: u64) {
        let mut shard = self.get_shard(hash).0.lock();
        let hash_map::Entry::Occupied(mut entry) = shard.entry(hash) else { return };
        while let Some(waiter) = entry.get_mut().pop_front() {
            if waiter.grant.send(()).is_ok() {
                return;
            }
        }
        entry.remove();
    }

    /// Claims `hashes` in order up to the first key that is taken, and joins that key's queue.
    /// Returns whether every key is claimed.
    pub(crate) fn try_claim_keys(&self, claims: &mut KeyClaims, hashes: &[u64], priority: u64) -> bool {
        for &hash in hashes {
            if !claims.claimed.contains(&hash) {
                match self.claim_key(hash, priority) {
                    None => claims.claimed.push(hash),
                    Some(grant) => {
                        claims.awaited = Some((hash, grant));
                        return false;
                    }
                }
            }
        }
        true
    }

    /// Continues after `try_claim_keys` has failed, until every key is claimed.
    pub(crate) async fn claim_keys(&self, claims: &mut KeyClaims, hashes: &[u64], priority: u64) {
        let mut wait_count = 0;
        while let Some((awaited_hash, grant)) = &mut claims.awaited {
            wait_count += 1;
            // Only keys below the awaited one are ever kept, so the waits cannot form a cycle.
            let kept_bound = if wait_count > MAX_YIELDING_WAIT_COUNT { *awaited_hash } else { 0 };
            claims.claimed.retain(|&mut hash| {
                if hash >= kept_bound {
                    self.release_key(hash);
                }
                hash < kept_bound
            });
            grant.await.expect("a waiter is dropped only after its receiver");
            claims.claimed.push(*awaited_hash);
            claims.awaited = None;
            self.try_claim_keys(claims, hashes, priority);
        }
    }

    pub(crate) fn release_keys(&self, claims: &mut KeyClaims) {
        if let Some((hash, mut grant)) = claims.awaited.take() {
            grant.close();
            if grant.try_recv().is_ok() {
                self.release_key(hash);
            }
        }
        claims.claimed.drain(..).for_each(|hash| self.release_key(hash));
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        sync::{
            Arc,
            atomic::{AtomicBool, Ordering},
        },
    };

    use futures::FutureExt;
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::index::sample};

    use super::*;

    fn count_claimed_keys(queues: &KeyQueues) -> usize {
        queues.shards.iter().map(|shard| shard.0.lock().len()).sum()
    }

    #[test]
    fn waiting_transaction_holds_no_other_key() {
        let queues = KeyQueues::default();
        let [mut holder, mut waiter, mut bystander] = [(); 3].map(|()| KeyClaims::default());
        assert!(queues.try_claim_keys(&mut holder, &[2], 0));
        assert!(!queues.try_claim_keys(&mut waiter, &[1, 2], 1));
        let mut claim = pin!(queues.claim_keys(&mut waiter, &[1, 2], 1));
        assert_eq!(claim.as_mut().now_or_never(), None);
        assert!(queues.try_claim_keys(&mut bystander, &[1], 2));
        queues.release_keys(&mut holder);
        assert_eq!(claim.as_mut().now_or_never(), None);
        queues.release_keys(&mut bystander);
        assert_eq!(claim.now_or_never(), Some(()));
    }

    #[test]
    fn transaction_gets_two_keys_that_are_never_free_together() {
        let queues = KeyQueues::default();
        let mut holders = [(); 2].map(|()| KeyClaims::default());
        let mut waiter = KeyClaims::default();
        assert!(
            queues.try_claim_keys(&mut holders[0], &[0], 9)
                && queues.try_claim_keys(&mut holders[1], &[1], 9)
        );
        assert!(!queues.try_claim_keys(&mut waiter, &[0, 1], 1));
        let mut claim = pin!(queues.claim_keys(&mut waiter, &[0, 1], 1));
        let is_claimed = (0..4 * u64::from(MAX_YIELDING_WAIT_COUNT)).any(|step| {
            let holder = &mut holders[step as usize % 2];
            queues.release_keys(holder);
            let is_claimed = claim.as_mut().now_or_never().is_some();
            queues.try_claim_keys(holder, &[step % 2], 9);
            is_claimed
        });
        assert!(is_claimed);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn claims_are_exclusive_and_cancelled_waits_leak_nothing() {
        let queues = Arc::new(KeyQueues::default());
        let is_in_use: Arc<[AtomicBool; 6]> = Arc::default();
        let tasks = (0..16).map(|seed| {
            let (queues, is_in_use) = (queues.clone(), is_in_use.clone());
            tokio::spawn(async move {
                let mut random = StdRng::seed_from_u64(seed);
                for priority in 0..500 {
                    let mut hashes: Vec<u64> =
                        sample(&mut random, 6, 3).iter().map(|index| index as u64).collect();
                    hashes.sort_unstable();
                    let mut claims = KeyClaims::default();
                    if queues.try_claim_keys(&mut claims, &hashes, priority) || random.random_bool(0.8) {
                        queues.claim_keys(&mut claims, &hashes, priority).await;
                        assert!(
                            hashes.iter().all(|&hash| !is_in_use[hash as usize].swap(true, Ordering::SeqCst))
                        );
                        tokio::task::yield_now().await;
                        hashes
                            .iter()
                            .for_each(|&hash| is_in_use[hash as usize].store(false, Ordering::SeqCst));
                    } else {
                        tokio::task::yield_now().await;
                    }
                    queues.release_keys(&mut claims);
                }
            })
        });
        futures::future::try_join_all(tasks).await.unwrap();
        assert_eq!(count_claimed_keys(&queues), 0);
    }
}
