//! The decision that the stores' states support, for a transaction of any manager.
//!
//! It turns each store's answer into [`Evidence`], and applies the rule of the coordinator's recovery.

use xalog_proto::{BranchState, GetTransactionResponse, InDoubtBranch, TransactionBranch, Xid};

use crate::{
    Decision, FORMAT_ID, StoreKey,
    id::{LEGACY_FORMAT_ID, Voter, decode_context, decode_marked_context},
    inquiry::{CommitRule, Evidence, infer_decision},
};

/// The name of a store, and its response unless it gave none.
pub type StoreAnswer<'a> = (&'a str, Option<&'a GetTransactionResponse>);

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Assessment {
    /// `None` if missing evidence could change it.
    pub decision: Option<Decision>,
    /// A branch shows the manager's decision. Otherwise the manager may have made, or still make, the other one.
    pub is_proven: bool,
    /// `decision` is a rollback only for lack of a commit: no store has evidence against the other one.
    pub is_presumed_abort: bool,
    /// A decided branch contradicts `decision`.
    pub is_split: bool,
    pub reason: String,
}

/// What the XID and the oldest vote tell about the transaction.
struct TransactionDescription {
    format_id: i32,
    /// `None` if no branch is in doubt.
    prepare_time_unix_ms: Option<i64>,
    /// Empty unless xalog's coordinator has listed them.
    participants: Vec<StoreKey>,
    /// Empty unless the transaction is marked.
    voters: Vec<Voter>,
}

fn get_store_key(response: &GetTransactionResponse) -> Option<StoreKey> {
    response.store_id.first_chunk().copied().map(StoreKey)
}

fn is_coordinator_format(format_id: i32) -> bool {
    [FORMAT_ID, LEGACY_FORMAT_ID].contains(&format_id)
}

impl TransactionDescription {
    fn new(format_id: i32, oldest_vote: Option<&InDoubtBranch>) -> Self {
        let own_vote = oldest_vote.filter(|_| is_coordinator_format(format_id));
        let context = own_vote.map_or(&[][..], |vote| &vote.coordinator_context);
        let voters = decode_marked_context(context).filter(|_| format_id == FORMAT_ID).unwrap_or_default();
        let participants = decode_context(context)
            .map_or_else(|| voters.iter().map(|voter| voter.store).collect(), |keys| keys.to_vec());
        Self {
            format_id,
            prepare_time_unix_ms: oldest_vote.map(|vote| vote.prepare_time_unix_ms),
            participants,
            voters,
        }
    }

    fn may_use_store(&self, response: &GetTransactionResponse) -> bool {
        self.participants.is_empty()
            || get_store_key(response).is_some_and(|key| self.participants.contains(&key))
    }

    fn may_precede(&self, time_unix_s: i64) -> bool {
        self.prepare_time_unix_ms.unwrap_or(0) < time_unix_s.saturating_mul(1000)
    }

    /// Whether the store is an old or restored copy that may lack records of the transaction.
    fn may_have_lost_records(&self, response: &GetTransactionResponse) -> bool {
        match self.voters.iter().find(|voter| Some(voter.store) == get_store_key(response)) {
            Some(voter) => !response.intact_history.iter().any(|point| {
                point.incarnation == voter.incarnation && point.synced_position >= voter.synced_position
            }),
            None => self.may_precede(response.loss_time_unix_s),
        }
    }

    /// Returns the store's evidence, each with a predicate that describes it. `None` is lost evidence.
    fn list_evidence(
        &self,
        response: &GetTransactionResponse,
        does_release_prove_rollback: bool,
    ) -> Vec<(Option<Evidence>, &'static str)> {
        const LOST: (Option<Evidence>, &str) =
            (None, "is an old or restored copy, and may have lost records");
        let may_have_lost_records = self.may_have_lost_records(response);
        let convert_branch = |branch: &TransactionBranch| {
            let predicate = match branch.state() {
                BranchState::Committed => "has committed",
                _ if may_have_lost_records && self.prepare_time_unix_ms.is_some() => return LOST,
                BranchState::RolledBack => "has rolled back",
                BranchState::Prepared | BranchState::ReadOnly => "has voted",
                BranchState::Active | BranchState::Unspecified => "has not voted",
            };
            (Some(Evidence::from_state(branch.state(), branch.is_heuristic)), predicate)
        };
        let mut evidence: Vec<_> = list_started_branches(response).map(convert_branch).collect();
        if evidence.is_empty() {
            evidence.push(if response.is_released {
                (does_release_prove_rollback.then_some(Evidence::NotCommitted), "has released the outcome")
            } else if may_have_lost_records {
                LOST
            } else if self.format_id != FORMAT_ID && self.may_precede(response.outcome_horizon_unix_s) {
                (None, "may have discarded an expired outcome")
            } else if self.participants.is_empty() {
                (Some(Evidence::Inconclusive), "has no branch")
            } else {
                (Some(Evidence::NotCommitted), "has not voted")
            });
        }
        evidence
    }
}

/// A rollback of an unknown XID proves no more than no record: it may follow an expired commit, or have
/// gone to a store that is no participant.
fn list_started_branches(response: &GetTransactionResponse) -> impl Iterator<Item = &TransactionBranch> {
    response.branches.iter().filter(|branch| !branch.was_unknown)
}

/// `answers` must cover every store that the transaction may have used.
pub fn assess_transaction(xid: &Xid, answers: &[StoreAnswer<'_>]) -> Assessment {
    let list_responses = || answers.iter().filter_map(|(_, response)| *response);
    let votes =
        list_responses().flat_map(list_started_branches).filter_map(|branch| branch.in_doubt.as_ref());
    let description =
        TransactionDescription::new(xid.format_id, votes.min_by_key(|vote| vote.prepare_time_unix_ms));
    // xalog's coordinator releases a commit only after every acknowledgement. Other managers may not wait.
    let does_release_prove_rollback = !description.participants.is_empty()
        && list_responses().any(|response| {
            response.branches.iter().any(|branch| branch.in_doubt.is_some())
                && !description.may_have_lost_records(response)
        });

    let mut store_evidence: Vec<(Option<Evidence>, String)> = Vec::new();
    for &(name, response) in answers {
        let evidence = match response {
            Some(response) if description.may_use_store(response) => {
                description.list_evidence(response, does_release_prove_rollback)
            }
            None if description.participants.is_empty() => vec![(None, "has not answered")],
            _ => continue,
        };
        store_evidence.extend(
            evidence.into_iter().map(|(evidence, predicate)| (evidence, format!("{name} {predicate}"))),
        );
    }
    for &key in &description.participants {
        if !list_responses().any(|response| get_store_key(response) == Some(key)) {
            store_evidence.push((None, format!("participant {key} has not answered")));
        }
    }

    let commit_rule =
        if description.voters.is_empty() { CommitRule::LoggedDecision } else { CommitRule::AllVotes };
    let decision = infer_decision(commit_rule, store_evidence.iter().map(|(evidence, _)| *evidence));
    let describe_evidence = |expected: Option<Evidence>| {
        let texts =
            store_evidence.iter().filter(|(evidence, _)| *evidence == expected).map(|(_, text)| &text[..]);
        Some(texts.collect::<Vec<_>>().join("; ")).filter(|text| !text.is_empty())
    };
    let default_reason = match (commit_rule, decision) {
        (CommitRule::AllVotes, _) => "every participant of this one-sync transaction has voted",
        (_, Some(Decision::Commit)) => "an operator has committed a branch, and none is rolled back",
        _ => "its manager has committed no branch on these stores",
    };
    let reason = [Some(Evidence::Committed), Some(Evidence::NotCommitted), None]
        .into_iter()
        .find_map(describe_evidence);

    let list_used_stores = || list_responses().filter(|response| description.may_use_store(response));
    let list_branches = || list_used_stores().flat_map(list_started_branches);
    let (decided_state, contrary_state) = match decision {
        Some(Decision::Commit) => (BranchState::Committed, BranchState::RolledBack),
        _ => (BranchState::RolledBack, BranchState::Committed),
    };
    let is_proven = list_branches().any(|branch| branch.state() == decided_state && !branch.is_heuristic)
        || (does_release_prove_rollback && list_used_stores().any(|response| response.is_released));
    Assessment {
        decision,
        is_proven: decision.is_some() && is_proven,
        is_presumed_abort: decision == Some(Decision::Rollback)
            && store_evidence.iter().all(|(evidence, _)| *evidence == Some(Evidence::Inconclusive)),
        is_split: decision.is_some() && list_branches().any(|branch| branch.state() == contrary_state),
        reason: reason.unwrap_or_else(|| default_reason.into()),
    }
}

#[cfg(test)]
mod tests {
    use xalog_proto::HistoryPoint;

    use super::*;
    use crate::id::{encode_context, encode_marked_context};

    const PREPARE_TIME_UNIX_S: i64 = 1000;

    /// `words` describes the state of the store at `store_index`.
    fn build_response(store_index: usize, words: &str, context: &[u8]) -> Option<GetTransactionResponse> {
        let has_word = |expected: &str| words.split(' ').any(|word| word == expected);
        let states = [
            ("active", BranchState::Active),
            ("prepared", BranchState::Prepared),
            ("read_only", BranchState::ReadOnly),
            ("committed", BranchState::Committed),
            ("rolled_back", BranchState::RolledBack),
        ];
        let branches =
            states.into_iter().filter(|(word, _)| has_word(word)).map(|(_, state)| TransactionBranch {
                xid: None,
                state: state.into(),
                is_heuristic: has_word("heuristic"),
                was_unknown: has_word("was_unknown"),
                in_doubt: has_word("prepared").then(|| InDoubtBranch {
                    xid: None,
                    prepare_time_unix_ms: PREPARE_TIME_UNIX_S * 1000,
                    coordinator_context: context.into(),
                }),
            });
        let synced_position = if has_word("restored") { 4 } else { 5 };
        (!has_word("down")).then(|| GetTransactionResponse {
            store_id: vec![store_index as u8; 16],
            branches: branches.collect(),
            is_released: has_word("released"),
            outcome_horizon_unix_s: PREPARE_TIME_UNIX_S + i64::from(has_word("expired")),
            loss_time_unix_s: PREPARE_TIME_UNIX_S + i64::from(has_word("restored")),
            intact_history: vec![HistoryPoint { store_id: Vec::new(), incarnation: 1, synced_position }],
        })
    }

    #[test]
    fn decision_follows_the_evidence_under_each_kind_of_manager() {
        let keys = [0, 1].map(|index| StoreKey([index; 8]));
        let voters = keys.map(|store| Voter { store, incarnation: 1, synced_position: 5 });
        let managers = [
            (131077, Vec::new()),
            (FORMAT_ID, encode_context(keys.into_iter())),
            (FORMAT_ID, encode_marked_context(voters.into_iter())),
        ];
        // The third store is no participant. Results are for a foreign, an unmarked and a marked transaction.
        // "?" marks a decision that is not proven, and "!" a split.
        let cases = [
            (["prepared", "committed", "down"], ["commit", "commit", "commit"]),
            (["prepared", "rolled_back", ""], ["rollback", "rollback", "rollback"]),
            (["prepared", "prepared", ""], ["rollback?", "rollback?", "commit?"]),
            (["prepared", "read_only", ""], ["rollback?", "rollback?", "commit?"]),
            (["prepared", "active", "down"], ["rollback?", "rollback?", "rollback?"]),
            (["prepared", "", ""], ["rollback?", "rollback?", "rollback?"]),
            (["prepared", "down", ""], ["", "", ""]),
            (["prepared", "prepared", "down"], ["", "rollback?", "commit?"]),
            (["prepared", "prepared", "released"], ["", "rollback?", "commit?"]),
            (["prepared", "released", ""], ["", "rollback", "rollback"]),
            (["prepared restored", "released", ""], ["", "", ""]),
            (["prepared", "restored", ""], ["", "", ""]),
            (["prepared", "committed restored", ""], ["commit", "commit", "commit"]),
            (["prepared", "expired", ""], ["", "rollback?", "rollback?"]),
            (["prepared", "expired rolled_back was_unknown", ""], ["", "rollback?", "rollback?"]),
            (["prepared expired", "prepared expired", ""], ["rollback?", "rollback?", "commit?"]),
            (["prepared", "committed heuristic", ""], ["commit?", "commit?", "commit?"]),
            (["prepared", "rolled_back heuristic", ""], ["rollback?", "rollback?", "commit?!"]),
            (["committed", "rolled_back heuristic", ""], ["commit!", "commit!", "commit!"]),
            (["released", "released", "released"], ["", "", ""]),
        ];
        for (stores, expected) in cases {
            let results = managers.clone().map(|(format_id, context)| {
                let responses = [0, 1, 2].map(|index| build_response(index, stores[index], &context));
                let answers = responses.each_ref().map(|response| ("node", response.as_ref()));
                let assessment = assess_transaction(&Xid { format_id, ..Xid::default() }, &answers);
                let Assessment { decision: Some(decision), is_proven, is_split, .. } = assessment else {
                    return String::new();
                };
                format!("{decision}{}{}", if is_proven { "" } else { "?" }, if is_split { "!" } else { "" })
            });
            assert_eq!(results, expected, "{stores:?}");
        }
    }
}
