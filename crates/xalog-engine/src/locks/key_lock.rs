//! The holders and waiters of one key.

use std::collections::{BTreeMap, HashMap};

use foldhash::fast::FixedState;
use tokio::{sync::oneshot, time::Instant};
use xalog_index::Key;

use super::{Grant, LockMode, ReleaseSequence, wait_queue::WaitQueue};
use crate::{format::branch_id::BranchId, locks::escrow::SharedCounter, tuning::STALLED_HOLD_TIME};

#[derive(Clone, Copy)]
pub struct Hold {
    pub grant_time: Instant,
    /// As in [`super::WaitLimit`].
    pub retry_start_time: Option<Instant>,
}

struct Holder {
    owner: BranchId,
    /// Counts the grants of this lock.
    grant_number: u64,
    hold: Hold,
}

/// What only a key that several requests use needs. A sole holder costs no allocation.
#[derive(Default)]
struct Sharing {
    /// The holders after the oldest, by grant number. Every prepared branch of a node may share one key.
    later_holders: BTreeMap<u64, Holder>,
    grant_numbers: HashMap<BranchId, u64, FixedState>,
    observers: BTreeMap<ObserverId, oneshot::Sender<ReleaseSequence>>,
}

/// A grant number and a request's owner, which waits until no holder has a lower one.
pub type ObserverId = (u64, BranchId);

pub struct KeyLock {
    pub key: Key,
    /// Meaningful only while there is a holder.
    pub mode: LockMode,
    oldest_holder: Option<Holder>,
    grant_count: u64,
    sharing: Option<Box<Sharing>>,
    /// Dropped with the last escrow lock, because other writers do not update it.
    pub counter: Option<SharedCounter>,
    pub waiters: WaitQueue,
}

impl KeyLock {
    pub fn new(key: Key) -> Self {
        Self {
            key,
            mode: LockMode::Shared,
            oldest_holder: None,
            grant_count: 0,
            sharing: None,
            counter: None,
            waiters: WaitQueue::default(),
        }
    }

    pub fn is_unused(&self) -> bool {
        self.oldest_holder.is_none() && self.waiters.is_empty()
    }

    pub fn is_held_for_writing(&self) -> bool {
        self.mode.is_write() && self.oldest_holder.is_some()
    }

    /// Whether a write lock is held or awaited. A shared request waits only for one of those,
    /// so any waiter implies one.
    pub fn has_writer(&self) -> bool {
        self.is_held_for_writing() || !self.waiters.is_empty()
    }

    /// Whether the waiters wait for an escrow holder that may stay undecided for hours.
    pub fn has_stalled_escrow(&self) -> bool {
        self.mode == LockMode::Escrow
            && self
                .oldest_holder
                .as_ref()
                .is_some_and(|holder| holder.hold.grant_time.elapsed() >= STALLED_HOLD_TIME)
    }

    pub fn get_oldest_hold(&self) -> Option<Hold> {
        self.oldest_holder.as_ref().map(|holder| holder.hold)
    }

    /// Oldest first.
    pub fn list_holders(&self) -> impl Iterator<Item = &BranchId> {
        let later_holders = self.sharing.iter().flat_map(|sharing| sharing.later_holders.values());
        self.oldest_holder.iter().chain(later_holders).map(|holder| &holder.owner)
    }

    fn is_oldest_holder(&self, owner: &BranchId) -> bool {
        self.oldest_holder.as_ref().is_some_and(|holder| holder.owner == *owner)
    }

    pub fn has_holder(&self, owner: &BranchId) -> bool {
        self.is_oldest_holder(owner)
            || self.sharing.as_ref().is_some_and(|sharing| sharing.grant_numbers.contains_key(owner))
    }

    pub fn has_other_holder(&self, owner: &BranchId) -> bool {
        self.list_holders().any(|holder| holder != owner)
    }

    /// `mode` is compatible with every other holder's.
    pub fn add_holder(&mut self, owner: &BranchId, mode: LockMode, retry_start_time: Option<Instant>) {
        if self.has_holder(owner) {
            self.mode = self.mode.combine_with(mode);
            self.counter.take_if(|_| self.mode != LockMode::Escrow);
            return;
        }
        let holder = Holder {
            owner: owner.clone(),
            grant_number: self.grant_count,
            hold: Hold { grant_time: Instant::now(), retry_start_time },
        };
        self.grant_count += 1;
        if self.oldest_holder.is_none() {
            (self.oldest_holder, self.mode) = (Some(holder), mode);
        } else {
            let sharing = self.sharing.get_or_insert_default();
            sharing.grant_numbers.insert(owner.clone(), holder.grant_number);
            sharing.later_holders.insert(holder.grant_number, holder);
        }
    }

    /// Keeps the hold's position among the holders. `new_owner` is no holder.
    pub fn rename_holder(&mut self, owner: &BranchId, new_owner: &BranchId) {
        if let Some(holder) = self.oldest_holder.as_mut().filter(|holder| holder.owner == *owner) {
            holder.owner = new_owner.clone();
        } else if let Some(sharing) = &mut self.sharing
            && let Some(grant_number) = sharing.grant_numbers.remove(owner)
        {
            sharing.grant_numbers.insert(new_owner.clone(), grant_number);
            sharing.later_holders.entry(grant_number).and_modify(|holder| holder.owner = new_owner.clone());
        }
    }

    /// Returns whether `owner` was a holder.
    pub fn remove_holder(&mut self, owner: &BranchId) -> bool {
        if !self.is_oldest_holder(owner) {
            let remove =
                |sharing: &mut Sharing| sharing.later_holders.remove(&sharing.grant_numbers.remove(owner)?);
            return self.sharing.as_deref_mut().and_then(remove).is_some();
        }
        self.oldest_holder = self.sharing.as_mut().and_then(|sharing| {
            let (_, holder) = sharing.later_holders.pop_first()?;
            sharing.grant_numbers.remove(&holder.owner);
            Some(holder)
        });
        self.counter.take_if(|_| self.oldest_holder.is_none());
        true
    }

    /// Returns `None` unless the key is held for writing since `start_time` or earlier. The grant arrives once the
    /// holders of that age are gone, of which it also returns the oldest.
    pub fn add_observer(
        &mut self,
        owner: &BranchId,
        start_time: Instant,
    ) -> Option<(ObserverId, Grant, BranchId)> {
        let is_awaited = |holder: &&Holder| holder.hold.grant_time <= start_time;
        let holder = self.oldest_holder.as_ref().filter(|_| self.mode.is_write()).filter(is_awaited)?;
        let sharing = self.sharing.get_or_insert_default();
        let last_holder = sharing.later_holders.values().rfind(is_awaited).unwrap_or(holder);
        let (id, (sender, grant)) = ((last_holder.grant_number + 1, owner.clone()), oneshot::channel());
        sharing.observers.insert(id.clone(), sender);
        Some((id, grant, holder.owner.clone()))
    }

    /// A key can stay locked for hours, so it keeps no allocation of a finished observer.
    pub fn remove_observer(&mut self, id: &ObserverId) {
        let Some(sharing) = &mut self.sharing else { return };
        sharing.observers.remove(id);
        self.sharing.take_if(|sharing| sharing.observers.is_empty() && sharing.later_holders.is_empty());
    }

    pub fn wake_observers(&mut self, release_sequence: ReleaseSequence) {
        let Some(sharing) = &mut self.sharing else { return };
        let oldest_number = self.oldest_holder.as_ref().map_or(u64::MAX, |holder| holder.grant_number);
        while let Some(entry) = sharing.observers.first_entry().filter(|entry| entry.key().0 <= oldest_number)
        {
            let _ = entry.remove().send(release_sequence);
        }
    }
}
