//! The holders and waiters of one key.

use std::collections::{BTreeSet, VecDeque};

use tokio::sync::oneshot;
use xalog_index::Key;

use super::{Fence, LockMode};
use crate::branch_id::BranchId;

pub struct Waiter {
    pub owner: BranchId,
    pub mode: LockMode,
    /// The owner already has a shared lock on the key, so it waits at the front.
    pub is_upgrade: bool,
    pub grant: oneshot::Sender<Fence>,
}

pub struct KeyLock {
    pub key: Key,
    /// Meaningful only while there is a holder.
    pub mode: LockMode,
    /// `None` only if `other_holders` is empty. A sole holder costs no allocation.
    first_holder: Option<BranchId>,
    /// Every prepared branch of a node may share one key.
    other_holders: BTreeSet<BranchId>,
    pub waiters: VecDeque<Waiter>,
}

impl KeyLock {
    pub fn new(key: Key) -> Self {
        Self {
            key,
            mode: LockMode::Shared,
            first_holder: None,
            other_holders: BTreeSet::new(),
            waiters: VecDeque::new(),
        }
    }

    pub fn is_unused(&self) -> bool {
        self.first_holder.is_none() && self.waiters.is_empty()
    }

    /// Whether an exclusive lock is held or awaited. A shared request waits only for one of those,
    /// so any waiter implies one.
    pub fn has_writer(&self) -> bool {
        (self.mode == LockMode::Exclusive && self.first_holder.is_some()) || !self.waiters.is_empty()
    }

    pub fn list_holders(&self) -> impl Iterator<Item = &BranchId> {
        self.first_holder.iter().chain(&self.other_holders)
    }

    pub fn has_holder(&self, owner: &BranchId) -> bool {
        self.first_holder.as_ref() == Some(owner) || self.other_holders.contains(owner)
    }

    pub fn has_other_holder(&self, owner: &BranchId) -> bool {
        self.first_holder.as_ref().is_some_and(|holder| holder != owner || !self.other_holders.is_empty())
    }

    pub fn add_holder(&mut self, owner: &BranchId, mode: LockMode) {
        match &self.first_holder {
            None => (self.first_holder, self.mode) = (Some(owner.clone()), mode),
            Some(holder) if holder == owner => self.mode = self.mode.max(mode),
            Some(_) => drop(self.other_holders.insert(owner.clone())),
        }
    }

    /// Returns whether `owner` was a holder.
    pub fn remove_holder(&mut self, owner: &BranchId) -> bool {
        if self.first_holder.as_ref() != Some(owner) {
            return self.other_holders.remove(owner);
        }
        self.first_holder = self.other_holders.pop_first();
        true
    }
}
