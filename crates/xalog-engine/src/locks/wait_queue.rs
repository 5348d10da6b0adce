//! The requests that wait for one key.

use std::{collections::VecDeque, ops::Deref};

use tokio::{sync::oneshot, time::Instant};

use super::{Fence, LockMode};
use crate::branch_id::BranchId;

/// Bounds the work of one request. A longer run of waiters keeps its turn.
const MAX_EVICTION_COUNT: usize = 64;

/// On what terms a request waits; see [`crate::contention`].
#[derive(Clone, Copy)]
pub struct WaitLimit {
    /// The most groups that may be waiting, the request's included. A group is one exclusive waiter, or all
    /// waiters of another mode.
    pub max_group_count: usize,
    /// The start of the first attempt, if the caller retries. It may then replace younger waiters that retry.
    pub retry_start_time: Option<Instant>,
}

impl WaitLimit {
    pub const NO_WAIT: Self = Self { max_group_count: 0, retry_start_time: None };
    pub const UNLIMITED: Self = Self { max_group_count: usize::MAX, retry_start_time: None };
}

pub struct Waiter {
    pub owner: BranchId,
    pub mode: LockMode,
    /// The owner already has a weaker lock on the key, so it waits at the front.
    pub is_upgrade: bool,
    pub retry_start_time: Option<Instant>,
    pub grant: oneshot::Sender<Fence>,
}

/// Reads go through `Deref`.
#[derive(Default)]
pub struct WaitQueue {
    waiters: VecDeque<Waiter>,
    /// Indexed by [`LockMode`].
    mode_counts: [u32; 3],
}

impl Deref for WaitQueue {
    type Target = VecDeque<Waiter>;

    fn deref(&self) -> &Self::Target {
        &self.waiters
    }
}

impl WaitQueue {
    pub fn add_waiter(&mut self, waiter: Waiter) {
        self.mode_counts[waiter.mode as usize] += 1;
        if waiter.is_upgrade { self.waiters.push_front(waiter) } else { self.waiters.push_back(waiter) }
    }

    pub fn remove_waiter(&mut self, index: usize) -> Waiter {
        let waiter = self.waiters.remove(index).expect("index is in the queue");
        self.mode_counts[waiter.mode as usize] -= 1;
        waiter
    }

    /// Returns whether a request for `mode` may queue. Waiters that it replaces see their grants closed.
    pub fn make_room(&mut self, mode: LockMode, limit: WaitLimit) -> bool {
        let mut counts = self.mode_counts;
        counts[mode as usize] += 1;
        let is_younger = |waiter: &&Waiter| {
            !waiter.is_upgrade
                && limit.retry_start_time.is_some()
                && waiter.retry_start_time > limit.retry_start_time
        };
        let mut candidates = self
            .waiters
            .iter()
            .rev()
            .take(MAX_EVICTION_COUNT * crate::contention::TUNING.evict)
            .take_while(is_younger);
        let count_groups =
            |[shared, escrow, exclusive]: [u32; 3]| (shared.min(1) + escrow.min(1) + exclusive) as usize;
        let readers = crate::contention::TUNING.readers;
        if readers == 1 && mode == LockMode::Shared && count_groups(counts) > limit.max_group_count {
            return false;
        }
        let count_groups =
            |counts: [u32; 3]| if readers == 2 { counts[2] as usize } else { count_groups(counts) };
        let mut kept_count = self.waiters.len();
        while count_groups(counts) > limit.max_group_count {
            let Some(waiter) = candidates.next() else { return false };
            counts[waiter.mode as usize] -= 1;
            kept_count -= 1;
        }
        (kept_count..self.waiters.len()).rev().for_each(|index| drop(self.remove_waiter(index)));
        true
    }
}
