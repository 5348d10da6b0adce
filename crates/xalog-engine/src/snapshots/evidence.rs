//! The rule for the branches that are in doubt at a cut. It decides no branch.
//!
//! Every store of a snapshot reports what its cut shows of each transaction that is in doubt in any cut. Each then
//! applies [`choose_visibility`] to the same reports, so all show a transaction or none does.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xalog_log::Manifest;
use xalog_proto::{
    BranchState, OutcomeExpiry, StoreKey, TransactionBranch, VoteTime, Voter, list_one_sync_voters,
};

use crate::{
    error::StoreError,
    format::{branch_id::BranchId, records::PrepareRecord},
    snapshots::cut::{Cut, InDoubtBranch},
    state::{
        accepted_loss::{list_intact_history, precedes_accepted_loss},
        released::Coverage,
        retention::{RetainedOutcomes, measure_vote_age_ms},
    },
    store_view::StoreView,
    xa::transaction_lookup::find_decided_branches,
};

/// A branch in doubt, about whose transaction every store is asked.
#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub id: BranchId,
    /// Empty unless the vote has a participant list.
    voters: Vec<Voter>,
    /// An upper bound. Unknown after a restart of the branch's store.
    age_ms: Option<u64>,
    /// It follows the encoded message, where release 0.3.0 ignores it. `None` from a store of that release.
    #[serde(skip)]
    pub vote_time: Option<VoteTime>,
}

fn list_voters(vote: &PrepareRecord) -> Vec<Voter> {
    list_one_sync_voters(vote.id.get_format_id(), &vote.coordinator_context)
}

impl Question {
    pub fn from_branch(branch: &InDoubtBranch, unix_time_ms: i64) -> Self {
        let age_ms = measure_vote_age_ms(branch.start_time, &branch.vote, unix_time_ms);
        let vote_time = Some(VoteTime::new(branch.vote.time_unix_ms, unix_time_ms, age_ms));
        Self { id: branch.vote.id.clone(), voters: list_voters(&branch.vote), age_ms, vote_time }
    }

    fn has_foreign_format(&self) -> bool {
        OutcomeExpiry::from_format_id(self.id.get_format_id()) == OutcomeExpiry::AfterRetention
    }
}

/// What one cut shows of a transaction. Of all stores' evidence, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Evidence {
    /// The store has voted, or has no branch and need not be a participant.
    Inconclusive,
    /// The store may have had a commit whose record is gone.
    MayBeLost,
    /// The cut has a rollback or lacks a participant's vote, so no cut has a commit.
    NotCommitted,
    Committed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Visibility {
    Shown,
    /// Shown once the branch is committed, hidden once it is rolled back, and refused until then.
    FollowsDecision,
    Refused,
    /// Hidden, although its manager may have acknowledged it.
    Flagged,
    Hidden,
}

/// `start_sequence` was the end of the log when the store received `CreateSnapshot`. `is_reused` says that the
/// branch's XID had an outcome before it started.
pub fn choose_visibility(
    branch: &InDoubtBranch,
    is_reused: bool,
    evidence: Evidence,
    manifest: &Manifest,
    start_sequence: u64,
) -> Visibility {
    let has_participant_list = !list_voters(&branch.vote).is_empty();
    match evidence {
        // The commit may be that of the earlier transaction.
        Evidence::Committed if is_reused => Visibility::Refused,
        Evidence::Committed => Visibility::Shown,
        Evidence::MayBeLost => Visibility::Refused,
        // The store may have acknowledged a commit, after which the others' outcomes were released.
        _ if precedes_accepted_loss(manifest, branch.sequence) => Visibility::Refused,
        // Unlike in a backup, the votes do not suffice: the owner may still withdraw one.
        Evidence::Inconclusive if has_participant_list => Visibility::FollowsDecision,
        _ if !has_participant_list && branch.sequence <= start_sequence => Visibility::Flagged,
        _ => Visibility::Hidden,
    }
}

/// Returns one element for each of `questions`, and the cut's own branches whose XIDs are reused. The questions
/// about the cut's branches start at `first_question_index`. Blocks.
pub(super) fn collect_evidence(
    store: StoreView,
    cut: &Cut,
    questions: &[Question],
    first_question_index: usize,
    unix_time_ms: i64,
) -> Result<(Vec<Evidence>, BTreeSet<BranchId>), StoreError> {
    let mut votes = BTreeMap::<&[u8], Vec<&InDoubtBranch>>::new();
    for branch in &cut.branches {
        votes.entry(branch.vote.id.get_transaction_key()).or_default().push(branch);
    }
    let manifest = store.log.get_manifest();
    let own_key = StoreKey::from_store_id(&manifest.store_id.0);
    let intact_history = list_intact_history(&manifest, cut.sequence);
    let is_intact = |voter: &&Voter| {
        let mut points = intact_history.iter();
        points.any(|point| {
            point.incarnation == voter.incarnation && point.synced_position >= voter.synced_position
        })
    };
    let RetainedOutcomes { expiry_unix_s, age_ms: retained_age_ms, first_sequence } = cut.retained;
    let may_have_expired = |index: usize, question: &Question| {
        // A commit follows the vote. Another store's vote may precede this store's first record.
        let own_branch = index.checked_sub(first_question_index).and_then(|index| cut.branches.get(index));
        let vote_sequence = own_branch.map_or(0, |branch| branch.sequence);
        let wall_age_ms = question.vote_time.map_or(0, |time| time.compute_age_ms(unix_time_ms));
        question.has_foreign_format()
            && first_sequence.is_none_or(|sequence| vote_sequence < sequence)
            && retained_age_ms.is_some_and(|retained_ms| {
                question.age_ms.is_none_or(|age_ms| age_ms.max(wall_age_ms) >= retained_ms)
            })
    };
    let may_have_discarded_commit = |question: &Question| {
        let coverage = cut.released.find_coverage(question.id.get_transaction_key());
        // xalog's own managers release a commit only after every acknowledgement.
        match OutcomeExpiry::from_format_id(question.id.get_format_id()) {
            OutcomeExpiry::Never => false,
            OutcomeExpiry::BelowThreshold => matches!(coverage, Some(Coverage::Expired { .. })),
            OutcomeExpiry::AfterRetention => coverage.is_some(),
        }
    };

    let mut reused_ids = BTreeSet::new();
    let find_evidence = |(index, question): (usize, &Question)| {
        let own_voters = Vec::from_iter(question.voters.iter().filter(|voter| voter.store == own_key));
        if own_voters.is_empty() && !question.voters.is_empty() {
            return Ok(Evidence::Inconclusive);
        }
        let transaction_key = question.id.get_transaction_key();
        let mut decided =
            find_decided_branches(store.state, Some(&cut.view), transaction_key, expiry_unix_s)?;
        let votes = votes.get(transaction_key).map_or(&[][..], Vec::as_slice);
        let reused_votes =
            votes.iter().filter(|branch| decided.remove_earlier_use(&branch.vote.id, branch.sequence));
        reused_ids.extend(reused_votes.map(|branch| branch.vote.id.clone()));
        // The rollback of an unknown XID proves no more than no record.
        let outcomes = Vec::from_iter(decided.branches.values().filter(|outcome| !outcome.was_unknown));
        // An operator's decision counts only as a vote.
        let has_decision =
            |state| outcomes.iter().any(|outcome| outcome.state() == state && !outcome.is_heuristic);
        let lacks_vote = outcomes.len() + votes.len() < own_voters.len();
        // Without a list of participants, a store that shows one branch may have had another.
        let may_lack_commit =
            lacks_vote || (question.voters.is_empty() && !has_decision(BranchState::RolledBack));
        let precedes_vote = |commit: &TransactionBranch| {
            let times = question.vote_time.zip(commit.decision_time_unix_s);
            question.has_foreign_format()
                && times.is_some_and(|(vote_time, time)| vote_time.follows_decision(time, unix_time_ms))
        };
        let mut commits = decided.list_commits().map(|(id, _)| &decided.branches[id]);
        Ok(if has_decision(BranchState::Committed) {
            if commits.all(precedes_vote) { Evidence::MayBeLost } else { Evidence::Committed }
        } else if !decided.is_complete
            || !own_voters.iter().all(is_intact)
            // After an expiry, even a rollback may be that of a late duplicate.
            || may_have_expired(index, question)
            || (may_lack_commit && may_have_discarded_commit(question))
        {
            Evidence::MayBeLost
        } else if has_decision(BranchState::RolledBack) || lacks_vote {
            Evidence::NotCommitted
        } else {
            Evidence::Inconclusive
        })
    };
    let evidence = questions.iter().enumerate().map(find_evidence).collect::<Result<_, StoreError>>()?;
    Ok((evidence, reused_ids))
}
