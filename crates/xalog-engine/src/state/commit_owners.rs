//! The owners of recent commits outside a series, for those without an owner number: format 5 is not active yet, or the
//! vote precedes the access rules. They do not survive a restart.

use std::{collections::VecDeque, sync::Arc};

use xalog_access::Subject;

/// For each shard. Consecutive commits of one owner take one element.
const MAX_RUN_COUNT: usize = 1024;

/// Each element has the sequence number of a commit, and its owner and that of the shard's later ones.
#[derive(Default)]
pub struct CommitOwners(VecDeque<(u64, Option<Arc<Subject>>)>);

impl CommitOwners {
    /// Must be called for every commit of the shard outside a series, in the order of the log.
    pub fn record_commit(&mut self, sequence: u64, owner: Option<&Arc<Subject>>) {
        if self.0.back().is_some_and(|(_, last_owner)| last_owner.as_ref() == owner) {
            return;
        }
        if self.0.len() == MAX_RUN_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((sequence, owner.cloned()));
    }

    /// Returns `None` if the commit at `sequence` is too old, and `Some(None)` if its vote precedes the access rules.
    pub fn find_owner(&self, sequence: u64) -> Option<Option<Arc<Subject>>> {
        let index =
            self.0.partition_point(|(first_sequence, _)| *first_sequence <= sequence).checked_sub(1)?;
        Some(self.0[index].1.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commit_has_its_own_owner_or_an_unknown_one() {
        let subjects = ["a", "b"].map(|name| Arc::new(Subject::from_attributes([("CN", name)])));
        let get_owner = |sequence: u64| &subjects[sequence as usize / 10 % 2];
        let (mut owners, end) = (CommitOwners::default(), 10 * MAX_RUN_COUNT as u64 + 20);
        (5..end).for_each(|sequence| owners.record_commit(sequence, Some(get_owner(sequence))));
        for sequence in 0..end {
            assert_eq!(
                owners.find_owner(sequence),
                (sequence >= 20).then(|| Some(get_owner(sequence).clone()))
            );
        }
    }
}
