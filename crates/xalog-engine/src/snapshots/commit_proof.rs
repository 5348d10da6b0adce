//! Whether a commit under a branch's global transaction ID is its own manager's, under access rules.
//!
//! Only that one proves that every sibling has voted in the cuts. Another application can commit under the same ID at
//! any time, and one manager can also use the certificates of two applications, so a foreign commit proves nothing.
//!
//! A store appends [`ReportItem`]s to its evidence, where release 0.3.0 ignores them.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use xalog_access::{Permissions, Subject};

use crate::{
    error::StoreError,
    format::branch_id::BranchId,
    node::Node,
    snapshots::{
        cut::Cut,
        evidence::{Evidence, Question},
    },
    state::branches::encode_owner,
    xa::{transaction_lookup::find_decided_branches, xid_claims::get_series},
};

/// More than any subject with its labels. It bounds the memory of a decoded one.
const MAX_OWNER_LENGTH: usize = 4096;
/// A store reports no further former claimants once its distinct owners have its equal share of this size, which is a
/// quarter of the limit for all messages. An omitted owner can only make a proof [`CommitProof::Missing`].
const MAX_FORMER_CLAIMANT_BYTES: usize = 8 << 20;

/// Each is encoded by itself in postcard, so reading a report takes no memory.
#[derive(Serialize, Deserialize)]
enum ReportItem<'a> {
    /// An encoded subject, or nothing for a commit from before the rules.
    Owner(&'a [u8]),
    /// `owner_offset` is that of an `Owner` in the report. It is `None` if the owner is unknown.
    Commit { question_index: usize, owner_offset: Option<usize> },
    /// The store has the steps of [`super::late_votes`].
    SupportsLateVotes,
}

fn append_item(report: &mut Vec<u8>, item: &ReportItem) {
    *report = postcard::to_extend(item, std::mem::take(report)).expect("encoding into memory cannot fail");
}

fn list_items(mut report: &[u8]) -> impl Iterator<Item = ReportItem<'_>> {
    std::iter::from_fn(move || {
        let (item, rest) = postcard::take_from_bytes(report).ok()?;
        report = rest;
        Some(item)
    })
}

/// Whether the creation continues with [`super::late_votes`]. Every store derives the same result from all `reports`.
pub(super) fn needs_late_votes<'a>(mut reports: impl Iterator<Item = &'a [u8]> + Clone) -> bool {
    reports.clone().all(|report| matches!(list_items(report).next(), Some(ReportItem::SupportsLateVotes)))
        && reports.any(|report| list_items(report).any(|item| matches!(item, ReportItem::Commit { .. })))
}

/// Of all stores' proofs, the greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CommitProof {
    /// Each commit has another owner than the branch, or an unknown one.
    Missing,
    /// The store has no access rules, or runs release 0.3.0.
    Unreported,
    SameOwner,
}

impl Node {
    /// The claim of a series has the owner of its commits.
    pub(crate) fn keeps_commit_owner(&self, id: &BranchId) -> bool {
        self.options.has_access_rules && get_series(id).is_none()
    }

    /// The current one is last. An unknown one is omitted.
    fn list_commit_owners(&self, id: &BranchId, sequence: u64, owner_number: Option<&u32>) -> Vec<Vec<u8>> {
        if let Some(owner_number) = owner_number {
            let owner = self.xid_claims.outcome_owners.find_owner(*owner_number);
            return Vec::from_iter(owner.map(|owner| encode_owner(Some(&owner))));
        }
        if self.keeps_commit_owner(id) {
            let owner = self.state.branches.lock_shard(id).commit_owners.find_owner(sequence);
            return Vec::from_iter(owner.map(|owner| encode_owner(owner.as_deref())));
        }
        match &self.xid_claims.list_claimants(id)[..] {
            [] => vec![Vec::new()],
            claimants => claimants.iter().map(|claimant| encode_owner(Some(claimant))).collect(),
        }
    }

    /// `evidence` has one element for each of `questions`. Blocks.
    pub(super) fn encode_report(
        &self,
        cut: &Cut,
        questions: &[Question],
        evidence: &[Evidence],
        store_count: usize,
    ) -> Result<Vec<u8>, StoreError> {
        let (mut report, mut owner_offsets, mut owner_byte_count) = (Vec::new(), HashMap::new(), 0);
        append_item(&mut report, &ReportItem::SupportsLateVotes);
        if !self.options.has_access_rules {
            return Ok(report);
        }
        for (question_index, question) in questions.iter().enumerate() {
            if evidence[question_index] != Evidence::Committed {
                continue;
            }
            let (transaction_key, expiry_unix_s) =
                (question.id.get_transaction_key(), self.retention_clock.get_expiry_timestamp());
            let decided =
                find_decided_branches(&self.state, Some(&cut.view), transaction_key, expiry_unix_s)?;
            let mut offsets = BTreeSet::new();
            for (id, sequence) in decided.list_commits() {
                for (age_rank, owner) in self
                    .list_commit_owners(id, sequence, decided.owner_numbers.get(id))
                    .into_iter()
                    .rev()
                    .enumerate()
                {
                    let has_space =
                        age_rank == 0 || owner_byte_count < MAX_FORMER_CLAIMANT_BYTES / store_count;
                    if has_space && !owner_offsets.contains_key(&owner) {
                        owner_offsets.insert(owner.clone(), report.len());
                        owner_byte_count += owner.len();
                        append_item(&mut report, &ReportItem::Owner(&owner));
                    }
                    offsets.extend(owner_offsets.get(&owner).copied());
                }
            }
            // The commit may have an unknown owner, or may have expired since `evidence` was collected.
            for owner_offset in offsets.iter().copied().map(Some).chain(offsets.is_empty().then_some(None)) {
                append_item(&mut report, &ReportItem::Commit { question_index, owner_offset });
            }
        }
        Ok(report)
    }
}

/// Returns what one store's `report` proves for each branch of `cut`, whose questions are at `question_indexes`.
pub(super) fn list_commit_proofs(
    permissions: &Permissions,
    cut: &Cut,
    question_indexes: Range<usize>,
    report: &[u8],
) -> Vec<CommitProof> {
    let mut proofs = vec![None; cut.branches.len()];
    for item in list_items(report) {
        let ReportItem::Commit { question_index, owner_offset } = item else { continue };
        if !question_indexes.contains(&question_index) {
            continue;
        }
        let branch_index = question_index - question_indexes.start;
        let owner = owner_offset.and_then(|offset| list_items(report.get(offset..)?).next());
        let is_same_owner = match (owner, &cut.branches[branch_index].vote.owner) {
            (Some(ReportItem::Owner([])), _) | (_, None) => true,
            (Some(ReportItem::Owner(bytes)), Some(vote_owner)) if bytes.len() <= MAX_OWNER_LENGTH => {
                postcard::from_bytes::<Subject>(bytes)
                    .is_ok_and(|owner| permissions.is_same_owner(&owner, vote_owner))
            }
            _ => false,
        };
        let proof = if is_same_owner { CommitProof::SameOwner } else { CommitProof::Missing };
        proofs[branch_index] = proofs[branch_index].max(Some(proof));
    }
    proofs.into_iter().map(|proof| proof.unwrap_or(CommitProof::Unreported)).collect()
}
