//! The rule that decides a transaction from its participants' states. Recovery, resolvers, restores and
//! `xalog transaction` all use it.
//!
//! A decision log may be an old copy, so the absence of a commit record proves nothing until the
//! participants confirm it. `journal/coordinator-recovery.md` has the safety argument.

use std::fmt;

use xalog_proto::BranchState;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Decision {
    Commit,
    Rollback,
}

impl fmt::Display for Decision {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::Commit { "commit" } else { "rollback" })
    }
}

/// What makes a transaction committed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CommitRule {
    /// Presumed abort.
    LoggedDecision,
    /// The transaction is marked.
    AllVotes,
}

/// What one participant's state proves about the transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    /// Only a committed transaction leads here.
    Committed,
    /// The participant never voted, was rolled back, or had its outcome released. A commit needs
    /// every vote, and its outcomes are released only when no branch is in doubt any more.
    NotCommitted,
    /// An operator's decision, which says nothing about the coordinator's.
    Heuristic(Decision),
    /// Prepared, read-only or retired.
    Inconclusive,
}

impl Evidence {
    pub fn from_state(state: BranchState, is_heuristic: bool) -> Self {
        match (state, is_heuristic) {
            (BranchState::Committed, true) => Self::Heuristic(Decision::Commit),
            (BranchState::RolledBack, true) => Self::Heuristic(Decision::Rollback),
            (BranchState::Committed, false) => Self::Committed,
            (BranchState::Prepared | BranchState::ReadOnly, _) => Self::Inconclusive,
            (BranchState::Unspecified | BranchState::Active | BranchState::RolledBack, _) => {
                Self::NotCommitted
            }
        }
    }
}

/// Takes one item per participant, `None` for one that has not answered. Returns `None` while a
/// missing answer could change the decision.
pub(crate) fn infer_decision(
    commit_rule: CommitRule,
    answers: impl Iterator<Item = Option<Evidence>> + Clone,
) -> Option<Decision> {
    let contains = |expected: Option<Evidence>| answers.clone().any(|answer| answer == expected);
    let is_commit_the_only_atomic_decision = || {
        contains(Some(Evidence::Heuristic(Decision::Commit)))
            && !contains(Some(Evidence::Heuristic(Decision::Rollback)))
    };
    if contains(Some(Evidence::Committed)) {
        Some(Decision::Commit)
    } else if contains(Some(Evidence::NotCommitted)) {
        Some(Decision::Rollback)
    } else if contains(None) {
        None
    } else if commit_rule == CommitRule::AllVotes || is_commit_the_only_atomic_decision() {
        Some(Decision::Commit)
    } else {
        Some(Decision::Rollback)
    }
}

#[cfg(test)]
mod tests {
    use super::{Decision::*, Evidence::*, *};

    #[test]
    fn decision_follows_the_evidence() {
        let cases: [(&[Option<Evidence>], Option<Decision>); 9] = [
            (&[Some(Inconclusive), Some(Inconclusive)], Some(Rollback)),
            (&[Some(Inconclusive), None], None),
            (&[Some(Inconclusive), Some(Committed), None], Some(Commit)),
            (&[Some(Inconclusive), Some(NotCommitted), None], Some(Rollback)),
            (&[Some(Heuristic(Rollback)), None], None),
            (&[Some(Heuristic(Rollback)), Some(Committed)], Some(Commit)),
            (&[Some(Heuristic(Commit)), Some(Inconclusive)], Some(Commit)),
            (&[Some(Heuristic(Commit)), Some(NotCommitted)], Some(Rollback)),
            (&[Some(Heuristic(Commit)), Some(Heuristic(Rollback)), Some(Inconclusive)], Some(Rollback)),
        ];
        for (answers, expected) in cases {
            assert_eq!(
                infer_decision(CommitRule::LoggedDecision, answers.iter().copied()),
                expected,
                "{answers:?}"
            );
        }
    }
}
