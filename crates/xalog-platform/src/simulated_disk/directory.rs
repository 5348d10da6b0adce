//! One directory: its visible entries, its durable entries, and the changes between them.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;

use super::Writeback;

pub(super) type InodeNumber = u64;

/// The entries that one creation, removal or rename sets or clears atomically.
type Change = Vec<(String, Option<InodeNumber>)>;

fn apply_change(entries: &mut BTreeMap<String, InodeNumber>, change: Change) {
    for (name, inode_number) in change {
        match inode_number {
            Some(inode_number) => entries.insert(name, inode_number),
            None => entries.remove(&name),
        };
    }
}

#[derive(Clone, Default)]
pub(super) struct Directory {
    pub entries: BTreeMap<String, InodeNumber>,
    durable_entries: BTreeMap<String, InodeNumber>,
    unsynced_changes: Vec<Change>,
    pub is_locked: bool,
}

impl Directory {
    pub fn change_entries(&mut self, change: Change) {
        self.unsynced_changes.push(change.clone());
        apply_change(&mut self.entries, change);
    }

    pub fn sync(&mut self) {
        for change in self.unsynced_changes.drain(..) {
            apply_change(&mut self.durable_entries, change);
        }
    }

    /// Keeps any subset of the unsynced changes, except that changes to one name stay in order.
    pub fn lose_power(&mut self, writeback: Writeback, random: &mut SmallRng) {
        let mut lost_names = BTreeSet::new();
        for change in self.unsynced_changes.drain(..) {
            if change.iter().all(|(name, _)| !lost_names.contains(name)) && writeback.choose_to_keep(random) {
                apply_change(&mut self.durable_entries, change);
            } else {
                lost_names.extend(change.into_iter().map(|(name, _)| name));
            }
        }
        self.entries = self.durable_entries.clone();
    }

    /// Returns the inodes that are linked now or may be after a power loss.
    pub fn list_reachable_inodes(&self) -> impl Iterator<Item = InodeNumber> {
        let unsynced = self.unsynced_changes.iter().flatten().filter_map(|(_, inode_number)| *inode_number);
        self.durable_entries.values().copied().chain(unsynced)
    }
}
