//! The decision that the stores' states support, for a transaction of any manager.
//!
//! It turns each store's response into an [`Answer`], and applies the rule of the coordinator's recovery.

use std::collections::BTreeSet;

use xalog_proto::{
    BranchState, GetTransactionResponse, InDoubtBranch, OutcomeExpiry, TransactionBranch, VoteTime, Xid,
};

use crate::{
    Decision, StoreKey,
    id::{LEGACY_FORMAT_ID, ONE_SYNC_FORMAT_IDS, Voter, decode_context, decode_participant_list},
    participant_states::{Answer, CommitRule, Evidence, Resolution, weigh_evidence},
};

const OPERATOR_COMMIT_REASON: &str = "an operator has committed a branch, and none is rolled back";
const NO_COMMIT_REASON: &str = "its manager has committed no branch on these stores";
/// Ends a context of the Java client that has no space for every sibling.
const TRUNCATION_MARKER: &[u8] = b" ...";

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
    /// `decision` only follows an operator's decision of a branch.
    #[serde(default)]
    pub is_heuristic: bool,
    /// What operators have decided for single branches.
    #[serde(default)]
    pub heuristic_decisions: Vec<Decision>,
}

impl Assessment {
    /// For one that release 0.2.0 has saved. Only its `reason` shows that it follows an operator's decision.
    pub fn infer_heuristic_fields(&mut self) {
        let is_inferred = [OPERATOR_COMMIT_REASON, NO_COMMIT_REASON].contains(&self.reason.as_str());
        if is_inferred && !self.is_presumed_abort && !self.is_proven {
            self.is_heuristic = true;
            self.heuristic_decisions = match self.is_split {
                true => vec![Decision::Commit, Decision::Rollback],
                false => Vec::from_iter(self.decision),
            };
        }
    }

    /// Adopts the manager's `decision`, which an operator has looked up. Fails with the decision that the stores
    /// show, if that is the other one.
    pub fn override_decision(&mut self, decision: Decision, reason: String) -> Result<(), Decision> {
        match self.decision.filter(|_| !self.is_presumed_abort && !self.is_heuristic) {
            Some(shown_decision) if shown_decision == decision => {}
            Some(shown_decision) => return Err(shown_decision),
            None => {
                self.is_split = self.heuristic_decisions.iter().any(|&heuristic| heuristic != decision);
                (self.decision, self.reason) = (Some(decision), reason);
                (self.is_presumed_abort, self.is_heuristic) = (false, false);
            }
        }
        Ok(())
    }
}

/// What the XID and the oldest vote tell about the transaction.
struct TransactionDescription {
    format_id: i32,
    is_in_doubt: bool,
    /// The greatest age of a vote in doubt, unless one is unknown. A commit follows every vote, so it is younger than
    /// all of them but a late duplicate.
    vote_age_ms: Option<u64>,
    /// Of the votes in doubt on the stores that have reported their time.
    vote_times: Vec<VoteTime>,
    /// A branch in doubt has the XID of an earlier transaction, to which any outcome may belong.
    is_reused: bool,
    /// Empty unless xalog's coordinator has listed them.
    participants: Vec<StoreKey>,
    /// Empty unless the transaction is one-sync.
    voters: Vec<Voter>,
    /// The timelines that had started before every vote that is in doubt.
    earlier_timeline_ids: Vec<u64>,
}

fn get_store_key(response: &GetTransactionResponse) -> Option<StoreKey> {
    response.store_id.first_chunk().copied().map(StoreKey)
}

fn is_coordinator_format(format_id: i32) -> bool {
    ONE_SYNC_FORMAT_IDS.contains(&format_id) || format_id == LEGACY_FORMAT_ID
}

/// The stores that the Java client's `BranchContext` names: a run ID, and then " STORE_ID/..." or " STORE_ID:..." for
/// each sibling that writes. The list may be incomplete.
fn list_sibling_stores(context: &[u8]) -> impl Iterator<Item = StoreKey> {
    context.split(|byte| *byte == b' ').skip(1).filter_map(|word| {
        let (digits, suffix) = word.split_first_chunk::<32>()?;
        let store_id = hex::decode(digits).ok().filter(|_| matches!(suffix.first(), Some(b'/' | b':')))?;
        store_id.first_chunk().copied().map(StoreKey)
    })
}

impl TransactionDescription {
    fn new(
        format_id: i32,
        oldest_vote: Option<&InDoubtBranch>,
        votes: &[&TransactionBranch],
        vote_times: Vec<VoteTime>,
        earlier_timeline_ids: Vec<u64>,
    ) -> Self {
        let ages_ms: Option<Vec<_>> = votes.iter().map(|vote| vote.age_ms).collect();
        let own_vote = oldest_vote.filter(|_| is_coordinator_format(format_id));
        let context = own_vote.map_or(&[][..], |vote| &vote.coordinator_context);
        let voters = decode_participant_list(context)
            .filter(|_| ONE_SYNC_FORMAT_IDS.contains(&format_id))
            .unwrap_or_default();
        let participants = decode_context(context)
            .map_or_else(|| voters.iter().map(|voter| voter.store).collect(), |keys| keys.to_vec());
        Self {
            format_id,
            is_in_doubt: oldest_vote.is_some(),
            vote_age_ms: ages_ms.and_then(|ages_ms| ages_ms.into_iter().max()),
            vote_times,
            is_reused: votes.iter().any(|vote| vote.is_reused),
            participants,
            voters,
            earlier_timeline_ids,
        }
    }

    fn may_use_store(&self, response: &GetTransactionResponse) -> bool {
        self.participants.is_empty()
            || get_store_key(response).is_some_and(|key| self.participants.contains(&key))
    }

    fn may_have_expired(&self, response: &GetTransactionResponse) -> bool {
        response.is_expired || self.may_exceed_retention(response)
    }

    /// Whether the store may have discarded a commit, and then started its XID again for a late duplicate. A vote of
    /// unknown age may be older than any outcome.
    fn may_exceed_retention(&self, response: &GetTransactionResponse) -> bool {
        let compute_age_ms = |time: &VoteTime| Some(time.compute_age_ms(response.time_unix_ms?));
        let wall_age_ms = self.vote_times.iter().filter_map(compute_age_ms).max().unwrap_or(0);
        let may_be_older = |retained_age_ms| {
            self.vote_age_ms.is_none_or(|age_ms| age_ms.max(wall_age_ms) >= retained_age_ms)
        };
        OutcomeExpiry::from_format_id(self.format_id) == OutcomeExpiry::AfterRetention
            && response.retained_age_ms.is_some_and(may_be_older)
    }

    fn is_earlier_commit(&self, response: &GetTransactionResponse, branch: &TransactionBranch) -> bool {
        let precedes_vote = |(decision_unix_s, store_unix_ms)| {
            self.vote_times.iter().any(|time| time.follows_decision(decision_unix_s, store_unix_ms))
        };
        OutcomeExpiry::from_format_id(self.format_id) == OutcomeExpiry::AfterRetention
            && branch.state() == BranchState::Committed
            && branch.decision_time_unix_s.zip(response.time_unix_ms).is_some_and(precedes_vote)
    }

    /// Whether the store is an old or restored copy that may lack records of the transaction.
    fn may_have_lost_records(&self, response: &GetTransactionResponse) -> bool {
        match self.voters.iter().find(|voter| Some(voter.store) == get_store_key(response)) {
            Some(voter) => !response.intact_history.iter().any(|point| {
                point.incarnation == voter.incarnation && point.synced_position >= voter.synced_position
            }),
            None if find_oldest_vote(response).is_some() => {
                response.branches.iter().any(|branch| branch.precedes_accepted_loss)
            }
            // A commit follows every vote, so a loss from before the votes has taken none.
            None => response.timeline_id != 0 && !self.earlier_timeline_ids.contains(&response.timeline_id),
        }
    }

    /// Any application can roll back a branch of its own under another manager's global transaction ID. Under xalog's
    /// coordinator, that takes the XID of the participant, which then cannot vote.
    fn is_foreign_rollback(&self, branch: &TransactionBranch, votes: &[&TransactionBranch]) -> bool {
        !is_coordinator_format(self.format_id)
            && branch.state() == BranchState::RolledBack
            && !branch.is_heuristic
            && !branch.application_name.is_empty()
            && votes.iter().any(|vote| !vote.application_name.is_empty() && !has_same_owner(vote, branch))
    }

    /// Returns the store's answers, each with a predicate that describes it. `votes` are those in doubt on all stores.
    fn list_answers(
        &self,
        response: &GetTransactionResponse,
        votes: &[&TransactionBranch],
    ) -> Vec<(Answer, &'static str)> {
        const LOSS_PREDICATE: &str = "is an old or restored copy, and may have lost records";
        let may_have_lost_records = self.may_have_lost_records(response);
        let convert_branch = |branch: &TransactionBranch| {
            let evidence = Evidence::from_state(branch.state(), branch.is_heuristic);
            let may_have_lost_records = may_have_lost_records && self.is_in_doubt;
            if (self.is_reused && !matches!(evidence, Evidence::Inconclusive | Evidence::NotVoted))
                || self.is_earlier_commit(response, branch)
            {
                return (
                    Answer::LOST,
                    "has an outcome that may be that of an earlier transaction with this ID",
                );
            }
            if matches!(evidence, Evidence::RolledBack | Evidence::NotVoted)
                && self.is_in_doubt
                && self.may_exceed_retention(response)
            {
                return (Answer::LOST, "may have started its branch again after the expiry of a commit");
            }
            let predicate = match branch.state() {
                _ if may_have_lost_records && evidence != Evidence::Committed => LOSS_PREDICATE,
                BranchState::Committed => "has committed",
                BranchState::RolledBack => "has rolled back",
                BranchState::Prepared | BranchState::ReadOnly => "has voted",
                BranchState::Active | BranchState::Unspecified => "has not voted",
                BranchState::Renamed => return (Answer::LOST, "has voted under another XID"),
            };
            (Answer { evidence, is_listed: branch.in_doubt.is_some(), may_have_lost_records }, predicate)
        };
        let branches =
            list_started_branches(response).filter(|branch| !self.is_foreign_rollback(branch, votes));
        let mut answers: Vec<_> = branches.map(convert_branch).collect();
        let voter_count =
            self.voters.iter().filter(|voter| Some(voter.store) == get_store_key(response)).count();
        if answers.len() < voter_count.max(1) {
            let are_participants_known = !self.participants.is_empty();
            answers.push(if response.is_released {
                // xalog's coordinator releases a commit only after every acknowledgement. Others may not wait.
                (
                    if are_participants_known { Evidence::Released.into() } else { Answer::LOST },
                    "has released the outcome",
                )
            } else if may_have_lost_records {
                (Answer::LOST, LOSS_PREDICATE)
            } else if self.may_have_expired(response) {
                (Answer::LOST, "may have discarded an expired outcome")
            } else if are_participants_known {
                (Evidence::NotVoted.into(), "has not voted")
            } else {
                (Evidence::Inconclusive.into(), "has no branch")
            });
        }
        answers
    }
}

/// A rollback of an unknown XID proves no more than no record: it may follow an expired commit, or have
/// gone to a store that is no participant.
fn list_started_branches(response: &GetTransactionResponse) -> impl Iterator<Item = &TransactionBranch> {
    response.branches.iter().filter(|branch| !branch.was_unknown)
}

fn find_oldest_vote(response: &GetTransactionResponse) -> Option<&InDoubtBranch> {
    list_started_branches(response)
        .filter_map(|branch| branch.in_doubt.as_ref())
        .min_by_key(|vote| vote.prepare_time_unix_ms)
}

fn list_vote_times(response: &GetTransactionResponse) -> impl Iterator<Item = VoteTime> {
    response.branches.iter().filter_map(|branch| {
        Some(VoteTime::new(
            branch.in_doubt.as_ref()?.prepare_time_unix_ms,
            response.time_unix_ms?,
            branch.age_ms,
        ))
    })
}

fn list_earlier_timeline_ids<'a>(responses: impl Iterator<Item = &'a GetTransactionResponse>) -> Vec<u64> {
    let mut votes =
        responses.flat_map(|response| &response.branches).filter(|branch| branch.in_doubt.is_some());
    let mut ids = votes.next().map_or_else(Vec::new, |vote| vote.earlier_timeline_ids.clone());
    votes.for_each(|vote| ids.retain(|id| vote.earlier_timeline_ids.contains(id)));
    ids
}

fn has_same_owner(vote: &TransactionBranch, other: &TransactionBranch) -> bool {
    other.owner_subject == vote.owner_subject
        || other.former_owner_subjects.contains(&vote.owner_subject)
        || vote
            .applications
            .iter()
            .any(|own| other.applications.iter().any(|each| own.is_same_application(each)))
}

/// Describes two branches that may belong to different transactions. Under access rules, another application can
/// vote under the XID on a store that the series has not used. Any other manager's transaction may span
/// applications, and another application's rollback is no evidence, so only a commit conflicts.
fn describe_owner_conflict(format_id: i32, answers: &[StoreAnswer<'_>]) -> Option<String> {
    let list_owned_branches = || {
        let branches = answers.iter().flat_map(|(name, response)| {
            response
                .iter()
                .flat_map(move |response| response.branches.iter().map(move |branch| (name, branch)))
        });
        branches.filter(|(_, branch)| {
            !branch.application_name.is_empty()
                && (branch.state() != BranchState::RolledBack || branch.is_heuristic)
        })
    };
    list_owned_branches().filter(|(_, vote)| vote.in_doubt.is_some()).find_map(|(vote_store, vote)| {
        let (other_store, other) = list_owned_branches().find(|(_, other)| {
            (is_coordinator_format(format_id) || other.state() == BranchState::Committed)
                && !has_same_owner(vote, other)
        })?;
        let has_same_name = vote.application_name == other.application_name;
        let detail = if has_same_name { " with other subjects" } else { "" };
        let state = if other.state() == BranchState::Committed { "; the latter has committed" } else { "" };
        Some(format!(
            "the branch on {vote_store} belongs to the application {:?}, and that on {other_store} to {:?}{detail}, so \
             they may be different transactions{state}",
            vote.application_name, other.application_name
        ))
    })
}

/// Whether `answer` is a cause of `resolution`.
fn explains_resolution(answer: Option<Answer>, resolution: Resolution) -> bool {
    let Some(answer) = answer else { return resolution == Resolution::Unanswered };
    match (resolution, answer.evidence) {
        (Resolution::Proven(Decision::Commit), evidence) => evidence == Evidence::Committed,
        (Resolution::Proven(_), Evidence::RolledBack | Evidence::Released)
        | (Resolution::Implied(_), Evidence::NotVoted) => !answer.may_have_lost_records,
        _ => resolution.get_decision().is_none() && answer.may_hide_decision(),
    }
}

/// `answers` must cover every store that the transaction may have used. If one of them shows a release, they must
/// be simultaneous, or all have been requested after that store's release was seen.
pub fn assess_transaction(xid: &Xid, answers: &[StoreAnswer<'_>]) -> Assessment {
    let list_responses = || answers.iter().filter_map(|(_, response)| *response);
    let oldest_vote =
        list_responses().filter_map(find_oldest_vote).min_by_key(|vote| vote.prepare_time_unix_ms);
    let votes = Vec::from_iter(
        list_responses().flat_map(|response| &response.branches).filter(|branch| branch.in_doubt.is_some()),
    );
    let earlier_timeline_ids = list_earlier_timeline_ids(list_responses());
    let vote_times = list_responses().flat_map(list_vote_times).collect();
    let description =
        TransactionDescription::new(xid.format_id, oldest_vote, &votes, vote_times, earlier_timeline_ids);

    let mut described_answers: Vec<(Option<Answer>, String)> = Vec::new();
    for &(name, response) in answers {
        match response {
            Some(response) if description.may_use_store(response) => {
                let add_name = |(answer, predicate)| (Some(answer), format!("{name} {predicate}"));
                described_answers
                    .extend(description.list_answers(response, &votes).into_iter().map(add_name));
            }
            None if description.participants.is_empty() => {
                described_answers.push((None, format!("{name} has not answered")));
            }
            _ => {}
        }
    }
    let contexts = votes.iter().flat_map(|vote| &vote.in_doubt).map(|vote| &vote.coordinator_context);
    let contexts = contexts.filter(|_| !is_coordinator_format(xid.format_id));
    if contexts
        .clone()
        .any(|context| context.ends_with(TRUNCATION_MARKER) && list_sibling_stores(context).next().is_some())
    {
        described_answers.push((None, "a vote names only some of the participants".into()));
    }
    let sibling_stores = contexts.flat_map(|context| list_sibling_stores(context));
    for key in BTreeSet::from_iter(sibling_stores.chain(description.participants.iter().copied())) {
        if !list_responses().any(|response| get_store_key(response) == Some(key)) {
            described_answers.push((None, format!("participant {key} has not answered")));
        }
    }

    let commit_rule =
        if description.voters.is_empty() { CommitRule::UnreadLog } else { CommitRule::AllVotes };
    let mut resolution =
        weigh_evidence(commit_rule, &Vec::from_iter(described_answers.iter().map(|(answer, _)| *answer)));
    // Without a list of participants, a store that shows one branch may have had another. With one, the branch may
    // be a late duplicate.
    let may_hide_commit = |response: &GetTransactionResponse| {
        (description.participants.is_empty() && (response.is_released || response.is_expired))
            || (description.may_use_store(response) && description.may_exceed_retention(response))
    };
    if matches!(resolution, Resolution::PresumedAbort | Resolution::Heuristic(Decision::Rollback))
        && description.is_in_doubt
        && let Some((name, _)) = answers.iter().find(|(_, response)| response.is_some_and(may_hide_commit))
    {
        described_answers
            .push((Some(Answer::LOST), format!("{name} may have discarded the outcome of another branch")));
        resolution = Resolution::Unprovable;
    }
    // The rollback may be the manager's own, under another certificate, which would outrank the operator.
    let has_foreign_rollback = |response| {
        list_started_branches(response).any(|branch| description.is_foreign_rollback(branch, &votes))
    };
    if resolution == Resolution::Heuristic(Decision::Commit)
        && let Some((name, _)) =
            answers.iter().find(|(_, response)| response.is_some_and(has_foreign_rollback))
    {
        described_answers
            .push((Some(Answer::LOST), format!("{name} has rolled back a branch of another application")));
        resolution = Resolution::Unprovable;
    }
    if let Some(text) = describe_owner_conflict(xid.format_id, answers) {
        described_answers.push((Some(Answer::LOST), text));
        resolution = Resolution::Unprovable;
    }
    let causes = described_answers.iter().filter(|(answer, _)| explains_resolution(*answer, resolution));
    let reason = match resolution {
        Resolution::Implied(Decision::Commit) => {
            "every participant of this one-sync transaction has voted".into()
        }
        Resolution::Heuristic(Decision::Commit) => OPERATOR_COMMIT_REASON.into(),
        Resolution::Heuristic(_) | Resolution::PresumedAbort => NO_COMMIT_REASON.into(),
        _ => causes.map(|(_, text)| &text[..]).collect::<Vec<_>>().join("; "),
    };

    let list_branches = || {
        list_responses()
            .filter(|response| description.may_use_store(response))
            .flat_map(list_started_branches)
    };
    let has_branch_against = |decision| {
        let state =
            if decision == Decision::Commit { BranchState::RolledBack } else { BranchState::Committed };
        list_branches().any(|branch| branch.state() == state)
    };
    let has_operator_decided = |&decision: &Decision| {
        let evidence = Evidence::Heuristic(decision);
        described_answers.iter().any(|(answer, _)| answer.is_some_and(|answer| answer.evidence == evidence))
    };
    Assessment {
        decision: resolution.get_decision(),
        is_proven: matches!(resolution, Resolution::Proven(_)),
        is_presumed_abort: resolution == Resolution::PresumedAbort,
        is_split: resolution.get_decision().is_some_and(has_branch_against),
        reason,
        is_heuristic: matches!(resolution, Resolution::Heuristic(_)),
        heuristic_decisions: [Decision::Commit, Decision::Rollback]
            .into_iter()
            .filter(has_operator_decided)
            .collect(),
    }
}

#[cfg(test)]
mod tests {
    use xalog_proto::HistoryPoint;

    use super::*;
    use crate::id::{FORMAT_ID, encode_context, encode_participant_list};

    const PREPARE_TIME_UNIX_S: i64 = 1000;

    /// `words` describes the state of the store at `store_index`.
    fn build_response(store_index: usize, words: &str, context: &[u8]) -> Option<GetTransactionResponse> {
        let has_word = |expected: &str| words.split(' ').any(|word| word == expected);
        let states = [
            ("active", BranchState::Active),
            ("prepared", BranchState::Prepared),
            ("read_only", BranchState::ReadOnly),
            ("renamed", BranchState::Renamed),
            ("committed", BranchState::Committed),
            ("rolled_back", BranchState::RolledBack),
        ];
        let branches =
            states.into_iter().filter(|(word, _)| has_word(word)).map(|(_, state)| TransactionBranch {
                xid: None,
                state: state.into(),
                is_heuristic: has_word("heuristic"),
                was_unknown: has_word("was_unknown"),
                age_ms: has_word("prepared").then_some(2000),
                is_reused: false,
                decision_time_unix_s: None,
                owner_subject: String::new(),
                former_owner_subjects: Vec::new(),
                applications: Vec::new(),
                application_name: String::new(),
                precedes_accepted_loss: has_word("restored") && has_word("prepared"),
                earlier_timeline_ids: Vec::from_iter(has_word("after_the_loss").then_some(1)),
                in_doubt: has_word("prepared").then(|| InDoubtBranch {
                    xid: None,
                    prepare_time_unix_ms: PREPARE_TIME_UNIX_S * 1000,
                    coordinator_context: context.into(),
                    owner: Vec::new(),
                }),
            });
        let synced_position = if has_word("restored") { 4 } else { 5 };
        (!has_word("down")).then(|| GetTransactionResponse {
            store_id: vec![store_index as u8; 16],
            branches: branches.collect(),
            is_released: has_word("released"),
            retained_age_ms: has_word("expired").then_some(1000),
            is_expired: has_word("below_threshold"),
            timeline_id: has_word("restored").into(),
            intact_history: vec![HistoryPoint { incarnation: 1, synced_position, ..Default::default() }],
            ..Default::default()
        })
    }

    #[test]
    fn decision_follows_the_evidence_under_each_kind_of_manager() {
        let keys = [0, 1].map(|index| StoreKey([index; 8]));
        let voters = keys.map(|store| Voter { store, incarnation: 1, synced_position: 5 });
        let managers = [
            (131077, Vec::new()),
            (FORMAT_ID, encode_context(keys.into_iter())),
            (FORMAT_ID, encode_participant_list(voters.into_iter())),
            (xalog_proto::ORDERED_FORMAT_ID, encode_participant_list(voters.into_iter())),
        ];
        // The third store is no participant. Results are for a foreign, a two-phase and a one-sync transaction.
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
            (["prepared restored", "prepared", ""], ["", "", ""]),
            (["prepared", "restored", ""], ["", "", ""]),
            (["prepared", "prepared", "restored"], ["", "rollback?", "commit?"]),
            (["prepared after_the_loss", "prepared", "restored"], ["", "rollback?", "commit?"]),
            (["prepared after_the_loss", "", "restored"], ["rollback?", "rollback?", "rollback?"]),
            (["prepared", "committed restored", ""], ["commit", "commit", "commit"]),
            (["prepared", "expired", ""], ["", "rollback?", "rollback?"]),
            (["prepared", "expired rolled_back was_unknown", ""], ["", "rollback?", "rollback?"]),
            (["prepared expired", "prepared expired", ""], ["", "rollback?", "commit?"]),
            (["prepared", "below_threshold", ""], ["", "", ""]),
            (["prepared below_threshold", "committed below_threshold", ""], ["commit", "commit", "commit"]),
            (["prepared", "prepared", "below_threshold"], ["", "rollback?", "commit?"]),
            (["renamed", "", ""], ["", "", ""]),
            (["prepared", "committed heuristic", ""], ["commit?", "commit?", "commit?"]),
            (["prepared", "rolled_back heuristic", ""], ["rollback?", "rollback?", "commit?!"]),
            (["committed", "rolled_back heuristic", ""], ["commit!", "commit!", "commit!"]),
            (["released", "released", "released"], ["", "", ""]),
        ];
        for (stores, [foreign, two_phase, one_sync]) in cases {
            let results = managers.clone().map(|(format_id, context)| {
                let responses = [0, 1, 2].map(|index| build_response(index, stores[index], &context));
                let answers = responses.each_ref().map(|response| ("node", response.as_ref()));
                let assessment = assess_transaction(&Xid { format_id, ..Xid::default() }, &answers);
                let Assessment { decision: Some(decision), is_proven, is_split, .. } = assessment else {
                    return String::new();
                };
                format!("{decision}{}{}", if is_proven { "" } else { "?" }, if is_split { "!" } else { "" })
            });
            assert_eq!(results, [foreign, two_phase, one_sync, one_sync], "{stores:?}");
        }
    }

    #[test]
    fn operator_commit_beside_a_rollback_of_another_application_decides_nothing() {
        let states =
            [("prepared", "billing"), ("committed heuristic", "billing"), ("rolled_back", "inventory")];
        let responses = Vec::from_iter(states.into_iter().enumerate().map(|(index, (words, owner))| {
            let mut response = build_response(index, words, b"").unwrap();
            (response.branches[0].application_name, response.branches[0].owner_subject) =
                (owner.into(), owner.into());
            response
        }));
        let answers = Vec::from_iter(responses.iter().map(|response| ("node", Some(response))));
        assert_eq!(assess_transaction(&Xid::default(), &answers[..2]).decision, Some(Decision::Commit));
        assert_eq!(assess_transaction(&Xid::default(), &answers).decision, None);
    }

    #[test]
    fn store_that_a_java_vote_names_must_answer() {
        for (sibling, expected) in [("01", Some(Decision::Rollback)), ("02", None)] {
            for (suffix, expected) in [("/04:0a", expected), (":0a", expected), (":0a ...", None)] {
                let context = format!("{} {}{suffix}", "f".repeat(32), sibling.repeat(16));
                let responses = [(0, "prepared"), (1, "")]
                    .map(|(index, words)| build_response(index, words, context.as_bytes()).unwrap());
                let answers = responses.each_ref().map(|response| ("node", Some(response)));
                assert_eq!(assess_transaction(&Xid::default(), &answers).decision, expected, "{context}");
            }
        }
    }

    #[test]
    fn an_ellipsis_in_a_foreign_context_hides_no_store() {
        let response = build_response(0, "prepared", b"booking 17 for Aurora Shipping ...").unwrap();
        let assessment = assess_transaction(&Xid::default(), &[("node", Some(&response))]);
        assert_eq!(assessment.decision, Some(Decision::Rollback));
    }

    #[test]
    fn missing_outcome_is_doubted_unless_a_monotonic_age_excludes_its_expiry() {
        let cases = [(Some(999), Some(Decision::Rollback)), (Some(1000), None), (None, None)];
        for ((age_ms, expected), clock_offset_ms) in
            cases.into_iter().flat_map(|case| [-3_600_000, 0, 3_600_000].map(|offset| (case, offset)))
        {
            let mut responses = [(0, "prepared"), (1, "expired")]
                .map(|(index, words)| build_response(index, words, &[]).unwrap());
            responses[0].branches[0].in_doubt.as_mut().unwrap().prepare_time_unix_ms += clock_offset_ms;
            responses[0].branches[0].age_ms = age_ms;
            let answers = responses.each_ref().map(|response| ("node", Some(response)));
            assert_eq!(assess_transaction(&Xid::default(), &answers).decision, expected, "{age_ms:?}");
        }
    }
}
