//! The holders and waiters of one key.

use std::{collections::BTreeMap, mem::take};

use tokio::{sync::oneshot, time::Instant};
use xalog_index::Key;

use super::{
    Grant, LockMode, ReleaseSequence,
    escrow::SharedRow,
    fields::{Field, FieldCounts, have_conflict},
    holders::{Hold, Holder, Holders},
    wait_queue::WaitQueue,
};
use crate::{
    format::branch_id::BranchId,
    tuning::{MAX_WAITER_SEARCH_LENGTH, STALLED_HOLD_TIME},
};

/// What only a key with locks on its fields needs.
#[derive(Default)]
struct FieldLocks {
    /// The holders with [`LockMode::FieldRead`].
    readers: Holders,
    /// Of those, and of the holders with [`LockMode::Escrow`].
    counts: FieldCounts,
    /// Dropped with the last escrow lock, because other writers do not update it.
    row: Option<SharedRow>,
    /// Each waits only for the holder that has its grant number, because older ones may hold other fields for hours.
    observers: BTreeMap<u64, BTreeMap<BranchId, oneshot::Sender<ReleaseSequence>>>,
}

/// A grant number and a request's owner. An observer of the whole row waits until no holder has a lower number.
pub type ObserverId = (u64, BranchId);

pub struct KeyLock {
    pub key: Key,
    /// That of `holders`, and meaningful only while there is one.
    mode: LockMode,
    /// All but those with [`LockMode::FieldRead`], which can hold the key beside them.
    holders: Holders,
    grant_count: u64,
    field_locks: Option<Box<FieldLocks>>,
    observers: BTreeMap<ObserverId, oneshot::Sender<ReleaseSequence>>,
    pub waiters: WaitQueue,
}

impl KeyLock {
    pub fn new(key: Key) -> Self {
        Self {
            key,
            mode: LockMode::Shared,
            holders: Holders::default(),
            grant_count: 0,
            field_locks: None,
            observers: BTreeMap::new(),
            waiters: WaitQueue::default(),
        }
    }

    fn get_field_readers(&self) -> Option<&Holders> {
        self.field_locks.as_ref().map(|locks| &locks.readers).filter(|readers| !readers.is_empty())
    }

    pub fn is_unused(&self) -> bool {
        self.holders.is_empty() && self.waiters.is_empty() && self.get_field_readers().is_none()
    }

    pub fn is_held_for_writing(&self) -> bool {
        self.mode.is_write() && !self.holders.is_empty()
    }

    pub fn is_held_exclusively(&self) -> bool {
        self.mode == LockMode::Exclusive && !self.holders.is_empty()
    }

    pub fn has_escrow_holder(&self) -> bool {
        self.mode == LockMode::Escrow && !self.holders.is_empty()
    }

    /// Whether a write lock is held or awaited. A request that only reads waits for nothing else,
    /// so any waiter implies one.
    pub fn has_writer(&self) -> bool {
        self.is_held_for_writing() || !self.waiters.is_empty()
    }

    /// The holders of each mode, oldest first.
    fn list_groups(&self) -> impl Iterator<Item = (LockMode, &Holders)> {
        let field_readers = self.get_field_readers().map(|readers| (LockMode::FieldRead, readers));
        [(self.mode, &self.holders)].into_iter().chain(field_readers)
    }

    /// Whether the first waiter waits for a holder of fields that may stay undecided for hours.
    pub fn has_stalled_queue(&self) -> bool {
        let Some(waiter) = self.waiters.front() else { return false };
        self.list_groups().filter(|(mode, _)| mode.has_fields()).any(|(mode, holders)| {
            let is_stalled = |holder: &&Holder| holder.hold.grant_time.elapsed() >= STALLED_HOLD_TIME;
            holders.list_holders().take_while(is_stalled).enumerate().any(|(index, holder)| {
                index >= MAX_WAITER_SEARCH_LENGTH
                    || !mode.is_compatible_with(waiter.mode)
                    || have_conflict(&holder.fields, &waiter.fields)
            })
        })
    }

    /// Of a holder that only reads fields, if the key has no other.
    pub fn get_oldest_hold(&self) -> Option<Hold> {
        self.list_groups().find_map(|(_, holders)| holders.get_oldest()).map(|holder| holder.hold)
    }

    pub fn find_hold(&mut self, owner: &BranchId) -> Option<Hold> {
        let readers = self.field_locks.as_mut().map(|locks| &mut locks.readers);
        self.holders.find_holder(owner).or_else(|| readers?.find_holder(owner)).map(|holder| holder.hold)
    }

    /// Finds a holder that conflicts with `mode` or `fields`, and satisfies `is_match`.
    pub fn find_holder(
        &self,
        mode: LockMode,
        fields: &[Field],
        is_match: impl Fn(&BranchId) -> bool,
    ) -> Option<BranchId> {
        let holder = self.list_groups().find_map(|(held_mode, holders)| {
            let mut matches = holders.list_holders().filter(|holder| is_match(&holder.owner));
            if !held_mode.is_compatible_with(mode) {
                matches.next()
            } else if self.has_field_conflict(fields) {
                matches.find(|holder| have_conflict(&holder.fields, fields))
            } else {
                None
            }
        });
        holder.map(|holder| holder.owner.clone())
    }

    pub fn get_held_mode(&self, owner: &BranchId) -> Option<LockMode> {
        self.list_groups().find(|(_, holders)| holders.contains(owner)).map(|(mode, _)| mode)
    }

    fn has_field_conflict(&self, fields: &[Field]) -> bool {
        !fields.is_empty()
            && self.field_locks.as_ref().is_some_and(|locks| locks.counts.conflicts_with(fields))
    }

    /// Whether the other holders permit a request of `owner`, as in [`super::LockTable::acquire_fields`].
    pub fn permits_request(&self, owner: &BranchId, mode: LockMode, fields: &[Field]) -> bool {
        let is_compatible = |(held_mode, holders): (LockMode, &Holders)| {
            mode.is_compatible_with(held_mode) || !holders.has_other_holder(owner)
        };
        self.list_groups().all(is_compatible) && !self.has_field_conflict(fields)
    }

    /// The request is one that [`Self::permits_request`].
    pub fn add_holder(
        &mut self,
        owner: &BranchId,
        mode: LockMode,
        fields: &[Field],
        retry_start_time: Option<Instant>,
    ) {
        let mut held_fields = Vec::new();
        if let Some(locks) = self.field_locks.as_mut().filter(|_| mode != LockMode::FieldRead) {
            held_fields = locks.readers.remove_holder(owner).map(|reader| reader.fields).unwrap_or_default();
        }
        let holders = if mode == LockMode::FieldRead {
            &mut self.field_locks.get_or_insert_default().readers
        } else {
            self.mode = mode;
            &mut self.holders
        };
        if !holders.contains(owner) {
            let hold = Hold { grant_time: Instant::now(), retry_start_time };
            holders.add_holder(Holder {
                owner: owner.clone(),
                grant_number: self.grant_count,
                hold,
                fields: held_fields,
            });
            self.grant_count += 1;
        }
        let held_fields = &mut holders.find_holder(owner).expect("the holder was added").fields;
        if mode.has_fields() {
            held_fields.extend(fields);
            self.field_locks.get_or_insert_default().counts.add_fields(fields);
        } else {
            // A lock on the whole row replaces the owner's fields.
            let held_fields = take(held_fields);
            if let Some(locks) = &mut self.field_locks {
                locks.counts.remove_fields(&held_fields);
                locks.row = None;
            }
        }
    }

    pub fn rename_holder(&mut self, owner: &BranchId, new_owner: &BranchId) {
        self.holders.rename_holder(owner, new_owner);
        self.field_locks.iter_mut().for_each(|locks| locks.readers.rename_holder(owner, new_owner));
    }

    /// Returns the mode that `owner` had, if it was a holder.
    pub fn remove_holder(&mut self, owner: &BranchId) -> Option<LockMode> {
        let (mode, holder) = match self.holders.remove_holder(owner) {
            Some(holder) => (self.mode, holder),
            None => (LockMode::FieldRead, self.field_locks.as_mut()?.readers.remove_holder(owner)?),
        };
        if let Some(locks) = &mut self.field_locks {
            locks.counts.remove_fields(&holder.fields);
            locks.row.take_if(|_| self.holders.is_empty());
            // Each observes the key again, and gets its release sequence then.
            for (_, sender) in locks.observers.remove(&holder.grant_number).unwrap_or_default() {
                let _ = sender.send(0);
            }
        }
        Some(mode)
    }

    /// `None` unless the key has an escrow holder.
    pub fn get_escrow_row(&mut self) -> Option<SharedRow> {
        let has_escrow_holder = self.has_escrow_holder();
        Some(self.field_locks.as_mut().filter(|_| has_escrow_holder)?.row.get_or_insert_default().clone())
    }

    /// Returns `None` unless the key is held for writing since `start_time` or earlier. The grant arrives once the
    /// holders of that age are gone, of which it also returns the oldest.
    pub fn add_observer(
        &mut self,
        owner: &BranchId,
        start_time: Instant,
    ) -> Option<(ObserverId, Grant, BranchId)> {
        if !self.mode.is_write() {
            return None;
        }
        let is_awaited = |holder: &&Holder| holder.hold.grant_time <= start_time;
        let holder = self.holders.get_oldest().filter(is_awaited)?;
        let last_holder = self.holders.list_holders().rfind(is_awaited)?;
        let (id, (sender, grant)) = ((last_holder.grant_number + 1, owner.clone()), oneshot::channel());
        self.observers.insert(id.clone(), sender);
        Some((id, grant, holder.owner.clone()))
    }

    /// [`Self::add_observer`] for the holders that can change `fields`. The grant arrives once the newest of them is gone,
    /// which is usually the last to finish.
    pub fn add_field_observer(
        &mut self,
        owner: &BranchId,
        fields: &[Field],
        start_time: Instant,
    ) -> Option<(ObserverId, Grant, BranchId)> {
        if self.permits_request(owner, LockMode::FieldRead, fields) {
            return None;
        }
        let is_awaited = |holder: &&Holder| {
            holder.hold.grant_time <= start_time
                && (self.mode == LockMode::Exclusive || have_conflict(&holder.fields, fields))
        };
        let oldest_owner = self.holders.list_holders().find(is_awaited)?.owner.clone();
        let grant_number = self.holders.list_holders().rfind(is_awaited)?.grant_number;
        let (sender, grant) = oneshot::channel();
        let observers = &mut self.field_locks.get_or_insert_default().observers;
        observers.entry(grant_number).or_default().insert(owner.clone(), sender);
        Some(((grant_number, owner.clone()), grant, oldest_owner))
    }

    /// A key can stay locked for hours, so it keeps no allocation of a finished observer.
    pub fn remove_observer(&mut self, id: &ObserverId) {
        if let Some(locks) = &mut self.field_locks
            && let Some(observers) = locks.observers.get_mut(&id.0)
        {
            observers.remove(&id.1);
            if observers.is_empty() {
                locks.observers.remove(&id.0);
            }
        }
        self.observers.remove(id);
        if self.observers.is_empty() {
            self.observers = BTreeMap::new();
            self.holders.shrink_to_fit();
        }
    }

    pub fn wake_observers(&mut self, release_sequence: ReleaseSequence) {
        let oldest_number = self.holders.get_oldest().map_or(u64::MAX, |holder| holder.grant_number);
        while let Some(entry) = self.observers.first_entry().filter(|entry| entry.key().0 <= oldest_number) {
            let _ = entry.remove().send(release_sequence);
        }
    }
}
