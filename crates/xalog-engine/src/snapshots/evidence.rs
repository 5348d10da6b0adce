//! The rule for the branches that are in doubt at a cut. It decides no branch.
//!
//! Every store of a snapshot reports what its cut shows of each transaction that is in doubt in any cut. Each then
//! applies [`choose_visibility`] to the same reports, so all show a transaction or none does.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xalog_log::Manifest;
use xalog_proto::{BranchState, OutcomeExpiry, StoreKey, Voter, list_marked_voters};

use crate::{
    error::StoreError,
    format::{branch_id::BranchId, records::PrepareRecord},
    snapshots::cut::{Cut, InDoubtBranch},
    state::{
        accepted_loss::{list_intact_history, precedes_accepted_loss},
        released::Coverage,
    },
    store_view::StoreView,
    xa::transaction_lookup::collect_outcomes,
};

/// A branch in doubt, about whose transaction every store is asked.
#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub id: BranchId,
    /// Empty unless the transaction is marked.
    voters: Vec<Voter>,
    /// On the monotonic clock. Unknown after a restart of the branch's store.
    age_ms: Option<u64>,
}

fn list_voters(vote: &PrepareRecord) -> Vec<Voter> {
    list_marked_voters(vote.id.get_format_id(), &vote.coordinator_context)
}

impl Question {
    pub fn from_branch(branch: &InDoubtBranch) -> Self {
        let age_ms = branch.start_time.map(|time| time.elapsed().as_millis() as u64);
        Self { id: branch.vote.id.clone(), voters: list_voters(&branch.vote), age_ms }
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

/// `start_sequence` was the end of the log when the store received `CreateSnapshot`.
pub fn choose_visibility(
    branch: &InDoubtBranch,
    evidence: Evidence,
    manifest: &Manifest,
    start_sequence: u64,
) -> Visibility {
    let is_marked = !list_voters(&branch.vote).is_empty();
    match evidence {
        Evidence::Committed => Visibility::Shown,
        Evidence::MayBeLost => Visibility::Refused,
        // The store may have acknowledged a commit, after which the others' outcomes were released.
        _ if precedes_accepted_loss(manifest, branch.sequence) => Visibility::Refused,
        // Unlike in a backup, the votes do not suffice: the owner may still withdraw one.
        Evidence::Inconclusive if is_marked => Visibility::FollowsDecision,
        _ if !is_marked && branch.sequence <= start_sequence => Visibility::Flagged,
        _ => Visibility::Hidden,
    }
}

/// Returns one element for each of `questions`. Blocks.
pub(super) fn collect_evidence(
    store: StoreView,
    cut: &Cut,
    questions: &[Question],
) -> Result<Vec<Evidence>, StoreError> {
    let mut prepared_ids = BTreeMap::<&[u8], Vec<&BranchId>>::new();
    for branch in &cut.branches {
        prepared_ids.entry(branch.vote.id.get_transaction_key()).or_default().push(&branch.vote.id);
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
    let retained_age_ms = store.retention_clock.get_monotonic_retained_age_ms(&manifest);
    let may_have_discarded_commit = |question: &Question| {
        let coverage = cut.released.find_coverage(question.id.get_transaction_key());
        let may_be_older = |retained_age_ms| question.age_ms.is_none_or(|age_ms| age_ms >= retained_age_ms);
        // xalog's own managers release a commit only after every acknowledgement.
        match OutcomeExpiry::from_format_id(question.id.get_format_id()) {
            OutcomeExpiry::Never => false,
            OutcomeExpiry::BelowWatermark => matches!(coverage, Some(Coverage::Expired { .. })),
            OutcomeExpiry::AfterRetention => coverage.is_some() || retained_age_ms.is_some_and(may_be_older),
        }
    };

    let find_evidence = |question: &Question| {
        let own_voters = Vec::from_iter(question.voters.iter().filter(|voter| voter.store == own_key));
        if own_voters.is_empty() && !question.voters.is_empty() {
            return Ok(Evidence::Inconclusive);
        }
        let (transaction_key, mut outcomes) = (question.id.get_transaction_key(), BTreeMap::new());
        let is_complete = collect_outcomes(store.state, Some(&cut.view), transaction_key, &mut outcomes)?;
        let prepared_ids = prepared_ids.get(transaction_key).map_or(&[][..], Vec::as_slice);
        // The rollback of an unknown XID proves no more than no record. The outcome of a prepared XID is that
        // of an earlier use, which has expired.
        outcomes.retain(|id, outcome| !outcome.was_unknown && !prepared_ids.contains(&id));
        // An operator's decision counts only as a vote.
        let has_decision =
            |state| outcomes.values().any(|outcome| outcome.state() == state && !outcome.is_heuristic);
        let vote_count = outcomes.len() + prepared_ids.len();
        let has_no_record = vote_count < own_voters.len().max(1);
        Ok(if has_decision(BranchState::Committed) {
            Evidence::Committed
        } else if !is_complete
            || !own_voters.iter().all(is_intact)
            || (has_no_record && may_have_discarded_commit(question))
        {
            Evidence::MayBeLost
        } else if has_decision(BranchState::RolledBack) || (has_no_record && !own_voters.is_empty()) {
            Evidence::NotCommitted
        } else {
            Evidence::Inconclusive
        })
    };
    questions.iter().map(find_evidence).collect()
}
