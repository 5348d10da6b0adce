//! The rule that decides a transaction from its participants' states. Recovery, resolvers, restores and
//! `xalog transaction` all use it.
//!
//! A decision log may be an old copy, and a store a restored one, so the absence of a record proves nothing
//! by itself. `journal/coordinator-recovery.md` has the safety argument.

use std::fmt;

use futures::{StreamExt, stream::FuturesUnordered};
use xalog_client::ClientError;
use xalog_proto::{BranchState, ErrorCode, Response};

use crate::StoreKey;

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

/// What makes a transaction committed. All but the first are presumed abort, and differ in what is known of
/// the manager's log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum CommitRule {
    /// The transaction is one-sync.
    AllVotes,
    /// The log has the transaction's epoch, and no undelivered commit of it.
    LogWithoutCommit,
    /// The log lacks the transaction's epoch, so it would lack its commit too.
    LostLog,
    /// The caller has no access to the log.
    UnreadLog,
}

/// What one participant's state shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    Committed,
    RolledBack,
    /// A participant has no record of its branch, or the branch is active or renamed.
    NotVoted,
    /// xalog's coordinator has released the outcome.
    Released,
    /// An operator's decision, which says nothing about the manager's.
    Heuristic(Decision),
    /// Prepared, read-only, or a store without a branch that need not be a participant.
    Inconclusive,
}

impl Evidence {
    pub fn from_state(state: BranchState, is_heuristic: bool) -> Self {
        match (state, is_heuristic) {
            (BranchState::Committed, true) => Self::Heuristic(Decision::Commit),
            (BranchState::RolledBack, true) => Self::Heuristic(Decision::Rollback),
            (BranchState::Committed, false) => Self::Committed,
            (BranchState::RolledBack, false) => Self::RolledBack,
            (BranchState::Prepared | BranchState::ReadOnly, _) => Self::Inconclusive,
            (BranchState::Unspecified | BranchState::Active | BranchState::Renamed, _) => Self::NotVoted,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Answer {
    pub evidence: Evidence,
    /// `Recover` lists the branch, so it has not acknowledged a decision. Beside `Evidence::Released`, this
    /// must have been observed after a release.
    pub is_listed: bool,
    /// The store may once have had a later state of the branch.
    pub may_have_lost_records: bool,
}

impl From<Evidence> for Answer {
    fn from(evidence: Evidence) -> Self {
        Self { evidence, is_listed: false, may_have_lost_records: false }
    }
}

impl Answer {
    /// The branch is not in doubt, and the store no longer tells whether it has voted or committed.
    pub const LOST: Self =
        Self { evidence: Evidence::Inconclusive, is_listed: false, may_have_lost_records: true };

    /// Returns `None` unless `error` says that the store has discarded the branch's outcome.
    pub fn from_discarded_outcome(error: &ClientError) -> Option<Self> {
        match error.get_code()? {
            ErrorCode::OutcomeReleased => Some(Evidence::Released.into()),
            ErrorCode::OutcomeExpired => Some(Self::LOST),
            _ => None,
        }
    }

    /// Returns `None` if `GetBranch` got no answer.
    pub fn from_branch_result(result: Result<Response, ClientError>) -> Option<Self> {
        match result {
            Ok(Response::GetBranch(branch)) => Some(Self {
                evidence: Evidence::from_state(
                    branch.state(),
                    branch.was_heuristic || branch.heuristic.is_some(),
                ),
                is_listed: branch.in_doubt.is_some() || branch.heuristic.is_some(),
                may_have_lost_records: branch.may_have_lost_records,
            }),
            Ok(_) => None,
            Err(error) => Self::from_discarded_outcome(&error),
        }
    }

    pub fn is_prepared(self) -> bool {
        self.is_listed && self.evidence == Evidence::Inconclusive
    }

    /// Whether the store may have shown the manager's decision, and no longer does.
    pub fn may_hide_decision(self) -> bool {
        self.may_have_lost_records || self.evidence == Evidence::Released
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Resolution {
    /// A participant shows the manager's decision.
    Proven(Decision),
    /// The votes imply it, provided that the manager can neither request nor withdraw one any more.
    Implied(Decision),
    /// No participant shows the manager's decision, so the transaction follows an operator's.
    Heuristic(Decision),
    PresumedAbort,
    /// A missing answer could decide the transaction.
    Unanswered,
    /// The evidence is lost, and only an operator can decide the listed branches.
    Unprovable,
    /// The evidence is lost, but no branch needs a decision.
    Finished,
}

impl Resolution {
    pub fn get_decision(self) -> Option<Decision> {
        match self {
            Self::Proven(decision) | Self::Implied(decision) | Self::Heuristic(decision) => Some(decision),
            Self::PresumedAbort => Some(Decision::Rollback),
            Self::Unanswered | Self::Unprovable | Self::Finished => None,
        }
    }
}

/// `answers` has one item for each participant, `None` for one that has not answered.
pub(crate) fn weigh_evidence(commit_rule: CommitRule, answers: &[Option<Answer>]) -> Resolution {
    let list_answers = || answers.iter().flatten();
    let list_intact_answers = || list_answers().filter(|answer| !answer.may_have_lost_records);
    let contains = |evidence| list_answers().any(|answer| answer.evidence == evidence);
    let contains_intact = |evidence| list_intact_answers().any(|answer| answer.evidence == evidence);
    // A commit is released, and dropped from the decision log, only after every acknowledgement. A store that
    // has lost records may have lost its acknowledgement.
    let is_unacknowledged = list_intact_answers().any(|answer| answer.is_listed);
    if contains(Evidence::Committed) {
        return Resolution::Proven(Decision::Commit);
    } else if contains_intact(Evidence::RolledBack) || (contains(Evidence::Released) && is_unacknowledged) {
        return Resolution::Proven(Decision::Rollback);
    } else if contains_intact(Evidence::NotVoted) {
        return Resolution::Implied(Decision::Rollback);
    } else if answers.contains(&None) {
        return Resolution::Unanswered;
    }
    let resolution_without_evidence = if list_answers().any(|answer| answer.is_listed) {
        Resolution::Unprovable
    } else {
        Resolution::Finished
    };
    let would_log_have_commit = commit_rule == CommitRule::LogWithoutCommit && is_unacknowledged;
    if list_answers().any(|answer| answer.may_hide_decision()) && !would_log_have_commit {
        resolution_without_evidence
    } else if commit_rule == CommitRule::AllVotes {
        Resolution::Implied(Decision::Commit)
    } else if contains(Evidence::Heuristic(Decision::Rollback)) {
        Resolution::Heuristic(Decision::Rollback)
    } else if contains(Evidence::Heuristic(Decision::Commit)) {
        Resolution::Heuristic(Decision::Commit)
    } else if commit_rule == CommitRule::LostLog {
        resolution_without_evidence
    } else {
        Resolution::PresumedAbort
    }
}

/// Why the participants' answers do not decide a transaction.
#[derive(Clone, Debug, PartialEq)]
pub enum Undecided {
    /// The answers of these stores are missing.
    Unanswered(Vec<StoreKey>),
    /// These stores, or else the decision log, have lost the evidence. An operator must decide the branches.
    Unprovable(Vec<StoreKey>),
    /// No branch needs a decision any more.
    Finished,
}

pub(crate) enum MissingAnswer {
    Unanswered,
    /// The store was not asked, because of another one.
    Withheld,
}

/// Asks each of `stores`, and returns as soon as the answers decide the transaction.
///
/// `ask_stores` returns one future for each store. Its argument says whether a release has been seen: every
/// store is then asked again, because an earlier answer may be from before the delivery of a commit.
pub(crate) async fn collect_decision<F: Future<Output = Result<Answer, MissingAnswer>>>(
    commit_rule: CommitRule,
    stores: &[StoreKey],
    ask_stores: impl Fn(bool) -> Vec<F>,
) -> Result<Decision, Undecided> {
    let mut has_seen_release = false;
    'round: loop {
        let add_index = |(index, answer): (usize, F)| async move { (index, answer.await) };
        let mut results: FuturesUnordered<_> =
            ask_stores(has_seen_release).into_iter().enumerate().map(add_index).collect();
        let (mut answers, mut missing_stores) = (vec![None; stores.len()], Vec::new());
        while let Some((index, result)) = results.next().await {
            match result {
                Ok(answer) if answer.evidence == Evidence::Released && !has_seen_release => {
                    has_seen_release = true;
                    continue 'round;
                }
                Ok(answer) => answers[index] = Some(answer),
                Err(MissingAnswer::Unanswered) => missing_stores.push(stores[index]),
                Err(MissingAnswer::Withheld) => {}
            }
            if let Some(decision) = weigh_evidence(commit_rule, &answers).get_decision() {
                return Ok(decision);
            }
        }
        return Err(match weigh_evidence(commit_rule, &answers) {
            Resolution::Finished => Undecided::Finished,
            Resolution::Unprovable => {
                let pairs = stores.iter().zip(answers);
                let pairs = pairs.filter(|(_, answer)| answer.is_some_and(Answer::may_hide_decision));
                Undecided::Unprovable(pairs.map(|(&store, _)| store).collect())
            }
            _ => Undecided::Unanswered(missing_stores),
        });
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::{CommitRule::*, Decision::*, *};

    /// `words` describes one participant.
    fn parse_answer(words: &str) -> Option<Answer> {
        let evidence = match words.split(' ').next()? {
            "down" => return None,
            "committed" => Evidence::Committed,
            "rolled_back" => Evidence::RolledBack,
            "absent" => Evidence::NotVoted,
            "released" => Evidence::Released,
            "operator_commit" => Evidence::Heuristic(Commit),
            "operator_rollback" => Evidence::Heuristic(Rollback),
            _ => Evidence::Inconclusive,
        };
        let is_listed = words.contains("prepared") || words.contains("listed");
        Some(Answer { evidence, is_listed, may_have_lost_records: words.contains("restored") })
    }

    #[test]
    fn resolution_follows_the_evidence_under_each_rule() {
        use Resolution::*;
        let cases: [(&[&str], [Resolution; 4]); 16] = [
            (&["prepared", "prepared"], [Implied(Commit), PresumedAbort, Unprovable, PresumedAbort]),
            (&["prepared", "down"], [Unanswered; 4]),
            (&["prepared", "committed restored", "down"], [Proven(Commit); 4]),
            (&["prepared restored", "rolled_back", "down"], [Proven(Rollback); 4]),
            (&["prepared restored", "absent", "down"], [Implied(Rollback); 4]),
            (&["prepared", "absent restored", "down"], [Unanswered; 4]),
            (&["prepared", "rolled_back restored"], [Unprovable, PresumedAbort, Unprovable, Unprovable]),
            (&["prepared", "released", "down"], [Proven(Rollback); 4]),
            (&["operator_commit listed", "released"], [Proven(Rollback); 4]),
            (&["prepared restored", "released"], [Unprovable; 4]),
            (&["prepared restored", "read_only"], [Unprovable; 4]),
            (&["operator_commit restored", "released"], [Finished; 4]),
            (&["operator_rollback", "down"], [Unanswered; 4]),
            (&["operator_commit listed", "absent"], [Implied(Rollback); 4]),
            (
                &["operator_commit", "prepared"],
                [Implied(Commit), Heuristic(Commit), Heuristic(Commit), Heuristic(Commit)],
            ),
            (
                &["operator_commit", "operator_rollback", "prepared"],
                [Implied(Commit), Heuristic(Rollback), Heuristic(Rollback), Heuristic(Rollback)],
            ),
        ];
        for (stores, expected) in cases {
            let answers: Vec<_> = stores.iter().copied().map(parse_answer).collect();
            let rules = [AllVotes, LogWithoutCommit, LostLog, UnreadLog];
            assert_eq!(rules.map(|rule| weigh_evidence(rule, &answers)), expected, "{stores:?}");
        }
    }

    #[test]
    fn branch_that_was_in_doubt_only_before_a_release_proves_no_rollback() {
        let rounds = Cell::new([["prepared", "released"], ["committed", "released"]].as_slice());
        let ask_stores = |_| {
            let (round, later_rounds) = rounds.get().split_first().unwrap();
            rounds.set(later_rounds);
            round.map(|words| std::future::ready(Ok(parse_answer(words).unwrap()))).into()
        };
        let stores = [StoreKey([0; 8]), StoreKey([1; 8])];
        assert_eq!(futures::executor::block_on(collect_decision(AllVotes, &stores, ask_stores)), Ok(Commit));
    }
}
