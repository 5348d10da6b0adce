//! Whether a commit under a branch's global transaction ID is its own manager's, under access rules.
//!
//! Only that one proves that every sibling has voted in the cuts. Another application can commit under the same ID at
//! any time, and one manager can also use the certificates of two applications, so a foreign commit proves nothing.
//!
//! A store appends the owners of its commits to its evidence, where release 0.3.0 ignores them. Each is a pair in
//! postcard: the index of the question, and the encoded owner, which is `None` if unknown and empty if there is none.

use std::ops::Range;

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
/// A store reports no former claimants once its owners have its equal share of this size, which is a quarter of the
/// limit for all messages. An omitted owner can only make a proof [`CommitProof::Missing`].
const MAX_FORMER_CLAIMANT_BYTES: usize = 8 << 20;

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

    fn list_commit_owners(
        &self,
        id: &BranchId,
        sequence: u64,
        includes_former_claimants: bool,
    ) -> Vec<Option<Vec<u8>>> {
        if self.keeps_commit_owner(id) {
            let owner = self.state.branches.lock_shard(id).commit_owners.find_owner(sequence);
            return vec![owner.map(|owner| encode_owner(owner.as_deref()))];
        }
        match &self.xid_claims.list_claimants(id)[..] {
            [] => vec![Some(Vec::new())],
            [.., claimant] if !includes_former_claimants => vec![Some(encode_owner(Some(claimant)))],
            claimants => claimants.iter().map(|claimant| Some(encode_owner(Some(claimant)))).collect(),
        }
    }

    /// `evidence` has one element for each of `questions`. Blocks.
    pub(super) fn encode_commit_owners(
        &self,
        cut: &Cut,
        questions: &[Question],
        evidence: &[Evidence],
        store_count: usize,
    ) -> Result<Vec<u8>, StoreError> {
        let mut bytes = Vec::new();
        for (index, question) in questions.iter().enumerate() {
            if !self.options.has_access_rules || evidence[index] != Evidence::Committed {
                continue;
            }
            let (transaction_key, expiry_unix_s) =
                (question.id.get_transaction_key(), self.retention_clock.get_expiry_timestamp());
            let decided =
                find_decided_branches(&self.state, Some(&cut.view), transaction_key, expiry_unix_s)?;
            let includes_former_claimants = bytes.len() < MAX_FORMER_CLAIMANT_BYTES / store_count;
            let mut owners =
                Vec::from_iter(decided.list_commits().flat_map(|(id, sequence)| {
                    self.list_commit_owners(id, sequence, includes_former_claimants)
                }));
            // The commit may have expired since `evidence` was collected.
            owners.push(None);
            owners.sort_unstable();
            owners.dedup();
            for owner in owners {
                bytes =
                    postcard::to_extend(&(index, owner), bytes).expect("encoding into memory cannot fail");
            }
        }
        Ok(bytes)
    }
}

/// Returns what one store's `owner_bytes` prove for each branch of `cut`, whose questions are at `question_indexes`.
pub(super) fn list_commit_proofs(
    permissions: &Permissions,
    cut: &Cut,
    question_indexes: Range<usize>,
    mut owner_bytes: &[u8],
) -> Vec<CommitProof> {
    let mut proofs = vec![None; cut.branches.len()];
    while let Ok(((index, owner), rest)) = postcard::take_from_bytes::<(usize, Option<&[u8]>)>(owner_bytes) {
        owner_bytes = rest;
        if !question_indexes.contains(&index) {
            continue;
        }
        let branch_index = index - question_indexes.start;
        let is_same_owner = match (owner, &cut.branches[branch_index].vote.owner) {
            (Some([]), _) | (_, None) => true,
            (Some(bytes), Some(vote_owner)) if bytes.len() <= MAX_OWNER_LENGTH => {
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
