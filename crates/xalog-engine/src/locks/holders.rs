//! The holders of one key, in the order of their grants.

use std::collections::{BTreeMap, HashMap};

use foldhash::fast::FixedState;
use tokio::time::Instant;

use crate::{format::branch_id::BranchId, locks::fields::Field};

#[derive(Clone, Copy)]
pub struct Hold {
    pub grant_time: Instant,
    /// As in [`super::WaitLimit`].
    pub retry_start_time: Option<Instant>,
}

pub struct Holder {
    pub owner: BranchId,
    /// Counts the grants of this lock.
    pub grant_number: u64,
    pub hold: Hold,
    /// Empty for a lock on the whole row.
    pub fields: Vec<Field>,
}

/// Every prepared branch of a node may share one key.
#[derive(Default)]
struct LaterHolders {
    by_grant_number: BTreeMap<u64, Holder>,
    grant_numbers: HashMap<BranchId, u64, FixedState>,
}

/// A sole holder costs no allocation.
#[derive(Default)]
pub struct Holders {
    oldest: Option<Holder>,
    later: Option<Box<LaterHolders>>,
}

impl Holders {
    pub fn get_oldest(&self) -> Option<&Holder> {
        self.oldest.as_ref()
    }

    pub fn is_empty(&self) -> bool {
        self.oldest.is_none()
    }

    /// Oldest first.
    pub fn list_holders(&self) -> impl DoubleEndedIterator<Item = &Holder> {
        self.oldest.iter().chain(self.later.iter().flat_map(|later| later.by_grant_number.values()))
    }

    fn is_oldest(&self, owner: &BranchId) -> bool {
        self.oldest.as_ref().is_some_and(|holder| holder.owner == *owner)
    }

    pub fn contains(&self, owner: &BranchId) -> bool {
        self.is_oldest(owner)
            || self.later.as_ref().is_some_and(|later| later.grant_numbers.contains_key(owner))
    }

    pub fn has_other_holder(&self, owner: &BranchId) -> bool {
        self.list_holders().any(|holder| holder.owner != *owner)
    }

    pub fn find_holder(&mut self, owner: &BranchId) -> Option<&mut Holder> {
        if self.is_oldest(owner) {
            return self.oldest.as_mut();
        }
        let later = self.later.as_mut()?;
        later.by_grant_number.get_mut(later.grant_numbers.get(owner)?)
    }

    /// `holder` has the highest grant number, and its owner is no holder.
    pub fn add_holder(&mut self, holder: Holder) {
        if self.oldest.is_none() {
            self.oldest = Some(holder);
        } else {
            let later = self.later.get_or_insert_default();
            later.grant_numbers.insert(holder.owner.clone(), holder.grant_number);
            later.by_grant_number.insert(holder.grant_number, holder);
        }
    }

    /// Keeps the hold's position among the holders. `new_owner` is no holder.
    pub fn rename_holder(&mut self, owner: &BranchId, new_owner: &BranchId) {
        let Some(holder) = self.find_holder(owner) else { return };
        holder.owner = new_owner.clone();
        if let Some(later) = &mut self.later
            && let Some(grant_number) = later.grant_numbers.remove(owner)
        {
            later.grant_numbers.insert(new_owner.clone(), grant_number);
        }
    }

    pub fn remove_holder(&mut self, owner: &BranchId) -> Option<Holder> {
        if !self.is_oldest(owner) {
            let later = self.later.as_mut()?;
            return later.by_grant_number.remove(&later.grant_numbers.remove(owner)?);
        }
        let next = self.later.as_mut().and_then(|later| {
            let (_, holder) = later.by_grant_number.pop_first()?;
            later.grant_numbers.remove(&holder.owner);
            Some(holder)
        });
        std::mem::replace(&mut self.oldest, next)
    }

    /// Frees the memory of the holders that have left.
    pub fn shrink_to_fit(&mut self) {
        self.later.take_if(|later| later.by_grant_number.is_empty());
    }
}
