//! The requests that wait for one key.

use std::{collections::VecDeque, ops::Deref};

use tokio::{sync::oneshot, time::Instant};

use super::{
    LockMode, ReleaseSequence,
    fields::{Field, have_conflict},
};
use crate::{
    format::branch_id::BranchId,
    tuning::{MAX_PASSED_WAITER_COUNT, MAX_WAITER_SEARCH_LENGTH},
};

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
    pub fields: Vec<Field>,
    /// A weaker lock of the owner on the key, for which other waiters may wait. Such an *upgrade* waits at the front.
    pub held_mode: Option<LockMode>,
    pub retry_start_time: Option<Instant>,
    pub grant: oneshot::Sender<ReleaseSequence>,
}

impl Waiter {
    pub fn is_upgrade(&self) -> bool {
        self.held_mode.is_some()
    }

    fn conflicts_with(&self, mode: LockMode, fields: &[Field]) -> bool {
        !mode.is_compatible_with(self.mode) || have_conflict(fields, &self.fields)
    }

    fn is_deadlocked_with(&self, other: &Self) -> bool {
        let waits_for = |waiter: &Self, holder: &Self| {
            holder.held_mode.is_some_and(|held_mode| !held_mode.is_compatible_with(waiter.mode))
        };
        waits_for(self, other) && waits_for(other, self)
    }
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
    pub fn take_waiters(&mut self) -> VecDeque<Waiter> {
        std::mem::take(self).waiters
    }

    pub fn add_waiter(&mut self, waiter: Waiter) {
        self.exclusive_count += usize::from(waiter.mode == LockMode::Exclusive);
        if waiter.is_upgrade() { self.waiters.push_front(waiter) } else { self.waiters.push_back(waiter) }
    }

    pub fn list_upgrades(&self) -> impl Iterator<Item = &Waiter> {
        self.waiters.iter().take_while(|waiter| waiter.is_upgrade())
    }

    pub fn has_sharing_waiter(&self) -> bool {
        self.waiters.len() > self.exclusive_count
    }

    pub fn has_exclusive_waiter(&self) -> bool {
        self.exclusive_count > 0
    }

    /// False if a grant of `mode` and `fields` would delay no waiter.
    pub fn may_conflict_with(&self, mode: LockMode, fields: &[Field]) -> bool {
        self.waiters.iter().enumerate().any(|(index, waiter)| {
            !mode.has_fields() || index >= MAX_PASSED_WAITER_COUNT || waiter.conflicts_with(mode, fields)
        })
    }

    /// The first waiter ahead of `owner` that conflicts with its request. Searches only the front of a long queue.
    pub fn find_conflicting_waiter(
        &self,
        owner: &BranchId,
        mode: LockMode,
        fields: &[Field],
    ) -> Option<&Waiter> {
        let front = self.waiters.iter().take(MAX_WAITER_SEARCH_LENGTH);
        front.take_while(|waiter| waiter.owner != *owner).find(|waiter| waiter.conflicts_with(mode, fields))
    }

    pub fn remove_waiter(&mut self, index: usize) -> Waiter {
        let waiter = self.waiters.remove(index).expect("index is in the queue");
        self.exclusive_count -= usize::from(waiter.mode == LockMode::Exclusive);
        waiter
    }

    /// Returns whether `waiter` was queued. A waiter that it replaces sees its grant closed.
    pub fn try_add_waiter(&mut self, waiter: Waiter, max_exclusive_count: usize) -> bool {
        let is_exclusive = waiter.mode == LockMode::Exclusive;
        let is_deadlock =
            waiter.is_upgrade() && self.list_upgrades().any(|other| other.is_deadlocked_with(&waiter));
        if max_exclusive_count == 0 || is_deadlock {
            return false;
        }
        if waiter.is_upgrade() || self.exclusive_count + usize::from(is_exclusive) <= max_exclusive_count {
            self.add_waiter(waiter);
            return true;
        }
        let Some(start_time) = waiter.retry_start_time.filter(|_| is_exclusive) else { return false };
        let is_replaceable = |other: &&mut Waiter| {
            other.mode == LockMode::Exclusive
                && !other.is_upgrade()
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
