//! Lists branches and their locks for an operator.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use xalog_index::Key;
use xalog_platform::scheduler::Scheduler;
use xalog_proto::{BranchState, Xid};

use crate::{
    format::{
        branch_id::BranchId,
        keys::{KeyRange, to_user_key},
        records::LockedKey,
    },
    locks::LockTable,
    state::branches::BranchTable,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LockTarget {
    Key(Vec<u8>),
    /// An empty `end` means no upper bound.
    Range {
        start: Vec<u8>,
        end: Vec<u8>,
    },
}

#[derive(Clone, Debug)]
pub struct LockSummary {
    pub target: LockTarget,
    /// `shared`, `exclusive`, `put` or `delete`.
    pub access: &'static str,
    /// Other requests that wait for the key, or for a key in the range.
    pub waiter_count: usize,
}

#[derive(Clone, Debug)]
pub struct BranchSummary {
    pub xid: Xid,
    /// Committed or rolled back for a heuristic decision that is not forgotten.
    pub state: BranchState,
    /// Since it started, was prepared or was decided, according to its state.
    pub age: Duration,
    /// Unknown after a restart.
    pub client: Option<Arc<str>>,
    pub client_name: Option<Arc<str>>,
    pub heuristic_reason: Option<String>,
    pub lock_count: usize,
    pub write_count: usize,
    /// Over all of its locks, listed or not.
    pub waiter_count: usize,
    /// The key that an active branch is waiting for.
    pub awaited_key: Option<Vec<u8>>,
    pub locks: Vec<LockSummary>,
}

/// The owners of the waiting requests, by key.
type Waiters = BTreeMap<Key, Vec<BranchId>>;

impl BranchSummary {
    fn new(id: &BranchId, state: BranchState, age: Duration, client: Option<Arc<str>>) -> Self {
        Self {
            xid: id.to_xid(),
            state,
            age,
            client,
            client_name: None,
            heuristic_reason: None,
            lock_count: 0,
            write_count: 0,
            waiter_count: 0,
            awaited_key: None,
            locks: Vec::new(),
        }
    }

    fn add_lock(
        &mut self,
        lock_limit: usize,
        access: &'static str,
        waiter_count: usize,
        get_target: impl FnOnce() -> LockTarget,
    ) {
        self.lock_count += 1;
        self.waiter_count += waiter_count;
        if self.locks.len() < lock_limit {
            self.locks.push(LockSummary { target: get_target(), access, waiter_count });
        }
    }

    fn add_locks(
        &mut self,
        id: &BranchId,
        keys: impl Iterator<Item = impl std::borrow::Borrow<LockedKey>>,
        ranges: &[KeyRange],
        waiters: &Waiters,
        lock_limit: usize,
    ) {
        for locked in keys {
            let LockedKey { key, access } = locked.borrow();
            let key_waiters = waiters.get(key).map_or(&[][..], Vec::as_slice);
            if key_waiters.contains(id) {
                self.awaited_key = Some(to_user_key(key).to_vec());
                continue;
            }
            self.write_count += usize::from(access.is_write());
            self.add_lock(lock_limit, access.get_name(), key_waiters.len(), || {
                LockTarget::Key(to_user_key(key).to_vec())
            });
        }
        for KeyRange { start, end } in ranges {
            let waiter_count = waiters
                .range::<Key, _>(start..end)
                .flat_map(|(_, owners)| owners)
                .filter(|owner| *owner != id)
                .count();
            self.add_lock(lock_limit, "shared", waiter_count, || LockTarget::Range {
                start: to_user_key(start).to_vec(),
                end: to_user_key(end).to_vec(),
            });
        }
    }
}

pub(super) fn compute_age(scheduler: &dyn Scheduler, time_unix_ms: i64) -> Duration {
    Duration::from_millis(scheduler.get_unix_time_ms().saturating_sub(time_unix_ms).max(0) as u64)
}

pub fn list_branches(
    branches: &BranchTable,
    locks: &LockTable,
    scheduler: &dyn Scheduler,
    limit: usize,
    lock_limit: usize,
) -> Vec<BranchSummary> {
    let mut waiters = Waiters::new();
    for (key, owner) in locks.list_waiters() {
        waiters.entry(key).or_default().push(owner);
    }
    let mut summaries = Vec::new();
    for shard in branches.lock_each_shard() {
        let active: Vec<_> = shard.active.values().cloned().collect();
        let prepared: Vec<_> = shard.prepared.values().cloned().collect();
        for (id, heuristic) in &shard.heuristics {
            let summary = BranchSummary::new(
                id,
                heuristic.outcome.to_state(),
                compute_age(scheduler, heuristic.details.time_unix_ms),
                None,
            );
            summaries
                .push(BranchSummary { heuristic_reason: Some(heuristic.details.reason.clone()), ..summary });
        }
        drop(shard);
        for branch in active {
            let mut summary = BranchSummary::new(
                &branch.id,
                BranchState::Active,
                branch.start_time.elapsed(),
                Some(branch.client.clone()),
            );
            summary.client_name = branch.client_name.clone();
            let workspace = branch.workspace.lock();
            summary.awaited_key = workspace.range_wait_key.as_ref().map(|key| to_user_key(key).to_vec());
            summary.add_locks(
                &branch.id,
                workspace.list_locked_keys(std::iter::empty()),
                &workspace.ranges,
                &waiters,
                lock_limit,
            );
            summaries.push(summary);
        }
        for branch in prepared {
            let vote = branch.vote;
            let mut summary = BranchSummary::new(
                &vote.id,
                BranchState::Prepared,
                compute_age(scheduler, vote.time_unix_ms),
                branch.client,
            );
            summary.client_name = vote.client_name.clone();
            summary.add_locks(&vote.id, vote.keys.iter(), &vote.ranges, &waiters, lock_limit);
            summaries.push(summary);
        }
        summaries.sort_by_key(|summary| std::cmp::Reverse(summary.age));
        summaries.truncate(limit);
    }
    summaries
}
