//! The requests that wait for one key.

use std::{collections::VecDeque, ops::Deref};

use tokio::{sync::oneshot, time::Instant};

use super::{LockMode, ReleaseSequence};
use crate::{format::branch_id::BranchId, tuning::MAX_WAITER_SEARCH_LENGTH};

/// The conditions under which a request waits; see [`crate::locks::contention`].
#[derive(Clone, Copy)]
pub struct WaitLimit {
    /// The most exclusive requests that may be waiting, this one included. With 0, no request waits.
    pub max_exclusive_count: usize,
    /// The start of the first attempt, if the caller retries. It may then replace a younger waiter that retries.
    pub retry_start_time: Option<Instant>,
}

impl WaitLimit {
    pub const NO_WAIT: Self = Self { max_exclusive_count: 0, retry_start_time: None };
    pub const UNLIMITED: Self = Self { max_exclusive_count: usize::MAX, retry_start_time: None };
}

pub struct Waiter {
    pub owner: BranchId,
    pub mode: LockMode,
    /// The owner already has a weaker lock on the key, so it waits at the front.
    pub is_upgrade: bool,
    pub retry_start_time: Option<Instant>,
    pub grant: oneshot::Sender<ReleaseSequence>,
}

/// Reads go through `Deref`.
#[derive(Default)]
pub struct WaitQueue {
    waiters: VecDeque<Waiter>,
    exclusive_count: usize,
}

impl Deref for WaitQueue {
    type Target = VecDeque<Waiter>;

    fn deref(&self) -> &Self::Target {
        &self.waiters
    }
}

impl WaitQueue {
    fn add_waiter(&mut self, waiter: Waiter) {
        self.exclusive_count += usize::from(waiter.mode == LockMode::Exclusive);
        if waiter.is_upgrade { self.waiters.push_front(waiter) } else { self.waiters.push_back(waiter) }
    }

    pub fn remove_waiter(&mut self, index: usize) -> Waiter {
        let waiter = self.waiters.remove(index).expect("index is in the queue");
        self.exclusive_count -= usize::from(waiter.mode == LockMode::Exclusive);
        waiter
    }

    /// Returns whether `waiter` was queued. A waiter that it replaces sees its grant closed.
    pub fn try_add_waiter(&mut self, waiter: Waiter, max_exclusive_count: usize) -> bool {
        // Two upgrades of one key wait for each other.
        let is_deadlock = waiter.is_upgrade && self.waiters.front().is_some_and(|front| front.is_upgrade);
        if max_exclusive_count == 0 || is_deadlock {
            return false;
        }
        let is_exclusive = waiter.mode == LockMode::Exclusive;
        if waiter.is_upgrade || self.exclusive_count + usize::from(is_exclusive) <= max_exclusive_count {
            self.add_waiter(waiter);
            return true;
        }
        let Some(start_time) = waiter.retry_start_time.filter(|_| is_exclusive) else { return false };
        let is_replaceable = |other: &&mut Waiter| {
            other.mode == LockMode::Exclusive
                && !other.is_upgrade
                && other.retry_start_time > Some(start_time)
        };
        self.waiters
            .iter_mut()
            .take(MAX_WAITER_SEARCH_LENGTH)
            .find(is_replaceable)
            .map(|other| *other = waiter)
            .is_some()
    }
}
