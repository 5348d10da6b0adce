//! Keeps a manager's presumed abort from a vote whose commit the store may have lost.
//!
//! A manager forgets a transaction once every store has acknowledged its commit. If a restored store then lists
//! the branch again, the manager takes it for an orphan. One that has asked the other participants says so.

use xalog_proto::{BranchState, ErrorCode, RollbackCondition, RollbackRequest};

use crate::{
    format::branch_id::BranchId,
    node::Node,
    request_error::RequestError,
    state::{accepted_loss::precedes_accepted_loss, branches::BranchLookup},
    xa::authorization::{CallerPermissions, authorize_branch},
};

impl Node {
    /// Needs no lock until the rollback: a branch cannot become prepared before a loss that is already accepted.
    pub(super) fn check_rollback_after_loss(
        &self,
        request: &RollbackRequest,
        permissions: CallerPermissions,
    ) -> Result<(), RequestError> {
        if request.is_verified
            // Its own check refuses it, with an error that cannot be mistaken for a fenced vote.
            || (request.condition() == RollbackCondition::UnlessFenced && request.known_point.is_some())
            || request.heuristic_reason.is_some()
            || request.condition() == RollbackCondition::UnlessVoted
            || self.options.trusts_rollbacks
        {
            return Ok(());
        }
        let manifest = self.log.get_manifest();
        if manifest.get_accepted_loss_bound() == 0 {
            return Ok(());
        }
        let id = BranchId::from_request(request.xid.as_ref())?;
        let shard = self.state.branches.lock_shard(&id);
        match shard.find_branch(&id) {
            Some(lookup @ BranchLookup::Prepared { sequence })
                if precedes_accepted_loss(&manifest, sequence) =>
            {
                authorize_branch(&self.xid_claims, permissions, &shard, &id, &lookup, 0)?;
                let message = format!(
                    "branch {id} was prepared before an accepted loss of data, which may include its commit; an \
                     operator must decide it with `xalog commit` or `xalog rollback`"
                );
                let mut refusal = RequestError::new(ErrorCode::InvalidState, message);
                refusal.error.set_state(BranchState::Prepared);
                Err(refusal)
            }
            _ => Ok(()),
        }
    }
}
