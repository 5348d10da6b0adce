//! The rows of a snapshot: those of its cut, beneath the writes of the branches in doubt that it shows.

use std::{collections::BTreeMap, sync::Arc};

use smallvec::SmallVec;
use xalog_index::{Entry, Key, Value};

use crate::{
    format::{
        keys::KeyRange,
        records::{ReservedAdd, list_writes},
    },
    request_error::RequestError,
    snapshots::{
        cut::Cut,
        evidence::Visibility,
        position::{IncludedBranches, Inclusion},
    },
    state::branches::DecisionSignal,
    trace,
};

enum Change {
    Write(Value),
    Add(ReservedAdd),
}

pub struct Snapshot {
    pub cut: Arc<Cut>,
    /// One for each of the cut's branches.
    visibilities: Vec<Visibility>,
    /// Each with the index of its branch. A key has one write, or adds.
    changes: BTreeMap<Key, SmallVec<[(usize, Change); 1]>>,
}

/// What a read has learned about branches in doubt.
#[derive(Default)]
pub struct Observations {
    pub has_undecided_write: bool,
    /// The newest decision that the result reveals.
    pub durable_at: u64,
}

/// A key exists if it has an entry or an add.
pub struct Row {
    /// Never a tombstone.
    pub entry: Option<Entry>,
    pub adds: Vec<ReservedAdd>,
}

/// A branch that keeps a key from being read.
pub struct Blocker {
    pub holder: trace::Blocker,
    /// `None` if the evidence may be lost.
    pub decision: Option<DecisionSignal>,
}

impl Blocker {
    pub fn into_refusal(self) -> RequestError {
        let reason = match self.decision {
            Some(_) => "is in doubt",
            None => "may have lost the evidence of its decision; decide it, and create a new snapshot",
        };
        let mut refusal = self.holder.into_refusal("is written by", &format!(", which {reason}"));
        refusal.error.needs_new_snapshot = self.decision.is_none();
        refusal
    }
}

impl Snapshot {
    pub(super) fn new(cut: Arc<Cut>, visibilities: Vec<Visibility>) -> Self {
        let mut changes = BTreeMap::<Key, SmallVec<_>>::new();
        for (index, branch) in cut.branches.iter().enumerate() {
            if visibilities[index] == Visibility::Hidden {
                continue;
            }
            for write in list_writes(&branch.vote.keys, branch.payload_location) {
                changes.entry(write.key.clone()).or_default().push((index, Change::Write(write.value)));
            }
            for (key, add) in branch.vote.list_adds() {
                changes.entry(key.clone()).or_default().push((index, Change::Add(add)));
            }
        }
        Self { cut, visibilities, changes }
    }

    /// A change feed from this snapshot must not repeat their writes.
    pub(super) fn list_included_branches(&self) -> IncludedBranches {
        let branches = self.cut.branches.iter().zip(&self.visibilities).filter_map(|(branch, visibility)| {
            match visibility {
                Visibility::Shown => Some((branch.sequence, Inclusion::Always)),
                Visibility::FollowsDecision => Some((branch.sequence, Inclusion::IfCommitted)),
                Visibility::Refused | Visibility::Flagged | Visibility::Hidden => None,
            }
        });
        IncludedBranches(branches.collect())
    }

    pub fn list_changed_keys(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = &Key> {
        self.changes.range::<Key, _>(&range.start..&range.end).map(|(key, _)| key)
    }

    pub fn is_changed(&self, key: &Key) -> bool {
        self.changes.contains_key(key)
    }

    /// Fails if a key in `range` is flagged or refused.
    pub(super) fn check_exact(&self, range: &KeyRange) -> Result<(), RequestError> {
        let is_inexact =
            |index: &usize| matches!(self.visibilities[*index], Visibility::Flagged | Visibility::Refused);
        for key in self.list_changed_keys(range) {
            if let Some(index) = self.changes[key].iter().map(|(index, _)| *index).find(is_inexact) {
                return Err(self.create_blocker(key, index).into_refusal());
            }
        }
        Ok(())
    }

    fn create_blocker(&self, key: &Key, branch_index: usize) -> Blocker {
        let branch = &self.cut.branches[branch_index];
        let decision =
            (self.visibilities[branch_index] != Visibility::Refused).then(|| branch.decision.clone());
        let (id, client_name) = (branch.vote.id.clone(), branch.vote.client_name.clone());
        Blocker { holder: trace::Blocker { key: key.clone(), id, client_name }, decision }
    }

    /// `entry` is that of `key` in the cut's index.
    pub fn resolve_row(
        &self,
        key: &Key,
        mut entry: Option<Entry>,
        observations: &mut Observations,
    ) -> Result<Row, Blocker> {
        let mut adds = Vec::new();
        for (index, change) in self.changes.get(key).into_iter().flatten() {
            let branch = &self.cut.branches[*index];
            let is_shown = match self.visibilities[*index] {
                Visibility::Shown => true,
                Visibility::Hidden => false,
                Visibility::Flagged => {
                    observations.has_undecided_write = true;
                    false
                }
                Visibility::Refused => return Err(self.create_blocker(key, *index)),
                Visibility::FollowsDecision => {
                    let (outcome, sequence) =
                        branch.decision.get().ok_or_else(|| self.create_blocker(key, *index))?;
                    observations.durable_at = observations.durable_at.max(*sequence);
                    outcome.is_committed()
                }
            };
            match change {
                _ if !is_shown => {}
                Change::Write(value) => entry = Some(Entry { version: branch.sequence, value: *value }),
                Change::Add(add) => adds.push(*add),
            }
        }
        Ok(Row { entry: entry.filter(|entry| entry.value != Value::Tombstone), adds })
    }
}
