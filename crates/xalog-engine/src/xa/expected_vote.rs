//! Keeps a resolver from counting or deciding a branch of another transaction that has the same XID.
//!
//! A resolver takes the participants from one vote, which any application may have sent, and a store's first
//! application can vote under any XID. So each request names that vote, and the node compares it with its branch. Only
//! the node knows which subjects form one application. `journal/branch-owners.md` has the argument.

use std::sync::Arc;

use xalog_access::{Denial, Subject};
use xalog_proto::ExpectedVote;

use crate::{
    format::{branch_id::BranchId, records::Outcome},
    node::Node,
    request_error::RequestError,
    state::branches::{BranchLookup, BranchShard},
    xa::authorization::CallerPermissions,
};

impl Node {
    /// Refuses, without a state, if the branch may belong to another transaction than that of `expected`.
    ///
    /// Such a branch must not count as a missing vote either: one process may have sent both votes with the
    /// certificates of two applications, and may have acknowledged the commit.
    pub(super) fn check_expected_vote(
        &self,
        expected: Option<&ExpectedVote>,
        permissions: CallerPermissions,
        shard: &BranchShard,
        id: &BranchId,
        lookup: &BranchLookup,
        owner_number: u32,
    ) -> Result<(), RequestError> {
        let Some(expected) = expected else { return Ok(()) };
        let (owner, context) = match lookup {
            BranchLookup::Active(branch) => (branch.get_subject(), None),
            BranchLookup::Prepared { .. } => {
                let vote = &shard.prepared[id].vote;
                (vote.owner.as_ref(), Some(&vote.coordinator_context))
            }
            // Whoever has rolled the XID back, the transaction has no vote here.
            BranchLookup::Decided { outcome: Outcome::RolledBack | Outcome::RolledBackUnknown, .. }
            | BranchLookup::Released
            | BranchLookup::Expired => return Ok(()),
            // A rollback would take the XID from the claimant of its series.
            BranchLookup::Unknown => (None, None),
            BranchLookup::Decided { .. } => {
                (shard.heuristics.get(id).and_then(|heuristic| heuristic.details.owner.as_ref()), None)
            }
        };
        let owner = owner.cloned().or_else(|| self.xid_claims.outcome_owners.find_owner(owner_number));
        let owners = owner.map_or_else(|| self.xid_claims.list_claimants(id), |owner| vec![owner]);
        let expected_context = &expected.coordinator_context;
        let field = if !self.is_expected_owner(expected, permissions, &owners, lookup)? {
            "owner"
        } else if !expected_context.is_empty() && context.is_some_and(|context| context != expected_context) {
            "coordinator_context"
        } else {
            return Ok(());
        };
        Err(Denial(format!(
            "branch {id} has another {field} than the vote in expected_vote, so it may belong to another transaction; \
             unless its manager decides it, an operator must"
        ))
        .into())
    }

    /// Without access rules, and for a branch from before them, no application is distinguished. The last of `owners`
    /// is the current one.
    fn is_expected_owner(
        &self,
        expected: &ExpectedVote,
        permissions: CallerPermissions,
        owners: &[Arc<Subject>],
        lookup: &BranchLookup,
    ) -> Result<bool, RequestError> {
        let Some((permissions, (owner, former_owners))) = permissions.zip(owners.split_last()) else {
            return Ok(true);
        };
        if expected.is_own {
            return Ok(permissions.is_same_owner(permissions.get_labeled_subject(), owner));
        } else if expected.owner.is_empty() {
            return Ok(true);
        }
        let expected_owner: Subject = postcard::from_bytes(&expected.owner).map_err(|_| {
            RequestError::from_invalid_argument("expected_vote.owner is not one that a store returned")
        })?;
        // An application that a former claimant had left before the vote has no right to the unused XIDs.
        let is_former_owner = |former: &Arc<Subject>| {
            permissions.is_former_owner(&expected_owner, former)
                && (!matches!(lookup, BranchLookup::Unknown) || expected_owner.is_logged_with(former))
        };
        Ok(permissions.is_same_owner(&expected_owner, owner) || former_owners.iter().any(is_former_owner))
    }
}
