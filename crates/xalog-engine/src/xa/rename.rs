//! A vote under a new XID. `crates/xalog-coordinator/model/rename.pml` checks these rules.
//!
//! The old XID's outcome precedes the vote's record, so no vote survives a crash without it. Only an unknown XID can
//! be taken, so the new XID has that branch's vote if the same incarnation has logged both. In a later one, a crash
//! has lost the vote, and another branch has taken the XID.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use xalog_proto::{BranchState, ErrorCode, ORDERED_FORMAT_ID, Xid};

use crate::{
    format::{branch_id::BranchId, records::Outcome},
    node::Node,
    reads::ReadPriority,
    request_error::RequestError,
    state::{
        branches::{ActiveBranch, BranchLookup, BranchShard},
        workspace::Workspace,
    },
    xa::{
        active_branch::take_token,
        authorization::{CallerPermissions, authorize_branch},
    },
};

/// The state that a vote reports, and the sequence number that must be durable first.
pub(super) type VoteResult = Result<(BranchState, u64), RequestError>;

/// A new XID whose state cannot change.
pub(super) struct RenameTarget<'a> {
    id: &'a BranchId,
    lookup: BranchLookup,
    /// `None` if it is the shard of the old XID.
    shard: Option<MutexGuard<'a, BranchShard>>,
}

pub(super) fn parse_new_id(id: &BranchId, new_xid: Option<&Xid>) -> Result<Option<BranchId>, RequestError> {
    let Some(new_xid) = new_xid else { return Ok(None) };
    let refuse = |reason: &str| RequestError::from_invalid_argument(format!("new_xid: {reason}"));
    match BranchId::from_request(Some(new_xid)) {
        Err(refusal) => Err(refuse(&refusal.error.message)),
        Ok(new_id) if new_id == *id => Err(refuse("it equals xid")),
        Ok(_) if new_xid.format_id == ORDERED_FORMAT_ID => Err(refuse("format_id is that of ordered IDs")),
        Ok(new_id) => Ok(Some(new_id)),
    }
}

impl Node {
    /// Returns the shard of `id`. No shard is held while the outcome of `new_id` is read from the disk.
    pub(super) async fn lock_for_rename<'a>(
        self: &'a Arc<Self>,
        id: &BranchId,
        new_id: &'a BranchId,
    ) -> Result<(MutexGuard<'a, BranchShard>, RenameTarget<'a>), RequestError> {
        let mut earlier_lookup = None;
        loop {
            {
                let (shard, new_shard) = self.state.branches.lock_shard_pair([id, new_id]);
                if let Some((lookup, _)) =
                    self.find_state(new_shard.as_ref().unwrap_or(&shard), new_id, earlier_lookup)
                {
                    return Ok((shard, RenameTarget { id: new_id, lookup, shard: new_shard }));
                }
            }
            earlier_lookup = Some(Box::pin(self.read_outcome(new_id, &mut ReadPriority::Admitted)).await?);
        }
    }

    /// A `Prepare` with `new_xid`, or its repetition.
    pub(super) async fn prepare_under_new_id(
        self: &Arc<Self>,
        id: &BranchId,
        new_id: &BranchId,
        token: &[u8],
        permissions: CallerPermissions<'_>,
        log_vote: impl FnOnce(&mut BranchShard, &ActiveBranch) -> VoteResult,
    ) -> VoteResult {
        {
            let (mut shard, target) = self.lock_for_rename(id, new_id).await?;
            let lookup = shard.find_branch(id);
            lookup.iter().try_for_each(|lookup| {
                authorize_branch(&self.xid_claims, permissions, &shard, id, lookup, 0)
            })?;
            let lookup = lookup.map(|lookup| self.apply_timeout(&mut shard, lookup));
            if let Some(BranchLookup::Active(branch)) = lookup {
                take_token(&branch, token)?;
                return self.vote_under_new_id(&mut shard, &branch, target, log_vote);
            }
        }
        let check_renamed = |_: &mut BranchShard, lookup| match lookup {
            BranchLookup::Decided { outcome: Outcome::Renamed, sequence, .. } => Ok(sequence),
            lookup => Err(self.create_state_error("rename", id, &lookup)),
        };
        let rename_sequence =
            self.with_branch(id, permissions, ReadPriority::Admitted, check_renamed).await?;
        let manifest = self.log.get_manifest();
        let get_incarnation = |sequence| manifest.get_history_position(sequence).incarnation;
        let follows_restart = |sequence| get_incarnation(sequence) > get_incarnation(rename_sequence);
        let repeat_own_vote = |_: &mut BranchShard, lookup| match lookup {
            BranchLookup::Prepared { sequence }
            | BranchLookup::Decided { outcome: Outcome::ReadOnly, sequence, .. }
                if follows_restart(sequence) =>
            {
                Err(RequestError::from_state("rename", id, &BranchLookup::Unknown))
            }
            // The commit may be that of either branch.
            BranchLookup::Decided { outcome, sequence, .. }
                if outcome.is_committed() && follows_restart(sequence) =>
            {
                let renamed =
                    BranchLookup::Decided { outcome: Outcome::Renamed, sequence, is_heuristic: false };
                Err(RequestError::from_state("rename", id, &renamed))
            }
            lookup => self.repeat_vote(new_id, lookup),
        };
        self.with_branch(new_id, permissions, ReadPriority::Admitted, repeat_own_vote).await
    }

    /// Moves the locks and writes of `branch` to `target`, and calls `log_vote`, which rolls back the branch that it
    /// gets if it fails. After any failure, `branch` is rolled back.
    pub(super) fn vote_under_new_id(
        &self,
        shard: &mut BranchShard,
        branch: &ActiveBranch,
        mut target: RenameTarget<'_>,
        log_vote: impl FnOnce(&mut BranchShard, &ActiveBranch) -> VoteResult,
    ) -> VoteResult {
        if !matches!(target.lookup, BranchLookup::Unknown) {
            let message =
                format!("cannot rename branch {}: new_xid {} is already known", branch.id, target.id);
            return Err(self.fail_branch(shard, branch, RequestError::new(ErrorCode::DuplicateXid, message)));
        }
        let finished_workspace = Workspace { is_finished: true, ..Workspace::default() };
        let workspace = std::mem::replace(&mut *branch.workspace.lock(), finished_workspace);
        self.locks.rename_owner(workspace.keys.keys(), &workspace.ranges, &branch.id, target.id);
        let renamed_branch = ActiveBranch {
            id: target.id.clone(),
            client: branch.client.clone(),
            client_name: branch.client_name.clone(),
            owner: branch.owner.clone(),
            liveness: None,
            workspace: Mutex::new(workspace),
            ..*branch
        };
        self.finish_active(shard, branch, Outcome::Renamed);
        let vote = log_vote(target.shard.as_deref_mut().unwrap_or(shard), &renamed_branch);
        if vote.is_err() {
            let decision = self.create_decision(&branch.id, Outcome::RolledBack, None);
            self.get_writer().log_decision(shard, decision, branch.get_subject());
        }
        vote
    }
}
