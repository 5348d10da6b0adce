//! The start of an active branch, its tokens, its timeout, and its end without a vote.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_proto::{BranchState, Completion, ErrorCode, ExecuteRequest};

use crate::{
    format::{branch_id::BranchId, records::Outcome},
    node::Node,
    request_error::RequestError,
    request_origin::RequestOrigin,
    space::WriteKind,
    state::branches::{ActiveBranch, BranchLookup, BranchShard},
    tuning::DEFAULT_BRANCH_TIMEOUT_MS,
    xa::authorization::authorize_start,
};

/// Runs its action when dropped, so that a request whose future is dropped leaves nothing behind.
pub(super) struct DropGuard<F: FnOnce()>(pub Option<F>);

impl<F: FnOnce()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        if let Some(action) = self.0.take() {
            action();
        }
    }
}

/// The token is consumed, so a duplicate of the request cannot run.
pub(super) fn take_token(branch: &ActiveBranch, token: &[u8]) -> Result<(), RequestError> {
    let taken_token = branch.workspace.lock().token.take_if(|expected| expected == token);
    taken_token.map(drop).ok_or_else(|| {
        let message = format!("branch_token is not the latest token of branch {}", branch.id);
        RequestError::new(ErrorCode::InvalidState, message).with_state(BranchState::Active)
    })
}

impl Node {
    pub(super) fn get_branch_timeout(&self, request: &ExecuteRequest) -> Duration {
        let timeout_ms = request
            .branch_timeout_ms
            .filter(|timeout_ms| *timeout_ms > 0)
            .unwrap_or(DEFAULT_BRANCH_TIMEOUT_MS);
        Duration::from_millis(timeout_ms.into()).min(self.options.limits.max_branch_timeout)
    }

    pub(super) fn start_branch(
        &self,
        shard: &mut BranchShard,
        lookup: BranchLookup,
        id: &BranchId,
        request: &ExecuteRequest,
        origin: RequestOrigin<'_>,
        may_claim_series: bool,
    ) -> Result<Arc<ActiveBranch>, RequestError> {
        if !matches!(lookup, BranchLookup::Unknown) {
            let mut refusal = RequestError::from_state("start", id, &lookup);
            // Clients need the state to know that this start never takes effect.
            if self.is_unproven_rollback(id, &lookup) {
                refusal.error.has_unproven_rollback = true;
                refusal.error.message +=
                    " as an unknown XID, so an earlier branch may have committed and expired";
            }
            if !matches!(lookup, BranchLookup::Released | BranchLookup::Expired) {
                refusal.error.set_code(ErrorCode::DuplicateXid);
            }
            return Err(refusal);
        }
        self.expiry_progress.admit_start_time(self.get_store_view(), id)?;
        // Refused before it starts, so that the refusal itself takes no space in the log.
        let is_one_phase = request.completion() == Completion::Commit;
        self.space.check_start(&self.log, WriteKind::from_operations(&request.operations), is_one_phase)?;
        if let Some(permissions) = origin.permissions.filter(|_| may_claim_series) {
            authorize_start(&self.xid_claims, self.get_writer(), permissions, shard, id)?;
        }
        let start_time = Instant::now();
        let deadline = start_time + self.get_branch_timeout(request);
        let branch = Arc::new(ActiveBranch {
            id: id.clone(),
            client: origin.client.clone(),
            client_name: origin.client_name.cloned(),
            owner: origin.permissions.cloned(),
            start_time,
            deadline,
            liveness: origin.liveness.filter(|_| request.bind_to_stream).map(|stream| stream.bind_branch()),
            workspace: Mutex::default(),
        });
        shard.active.insert(id.clone(), branch.clone());
        Ok(branch)
    }

    /// No token is ever issued twice for one XID, not even after a restart.
    pub(super) fn issue_token(&self, shard: &mut BranchShard, branch: &ActiveBranch) -> [u8; 16] {
        shard.token_count += 1;
        let token =
            (u128::from(self.log.get_incarnation()) << 64 | u128::from(shard.token_count)).to_be_bytes();
        *branch.workspace.lock().token.insert(token)
    }

    /// Ends an active branch without applying its writes. Returns the sequence number of its outcome.
    pub fn finish_active(&self, shard: &mut BranchShard, branch: &ActiveBranch, outcome: Outcome) -> u64 {
        let decision = self.create_decision(&branch.id, outcome, None);
        let sequence = self.get_writer().log_decision(shard, decision, branch.get_subject());
        shard.active.remove(&branch.id);
        branch.workspace.lock().release(&branch.id, &self.locks, &self.flow_control);
        sequence
    }

    pub(super) fn roll_back_if_active(&self, shard: &mut BranchShard, branch: &ActiveBranch) {
        if !branch.workspace.lock().is_finished {
            self.finish_active(shard, branch, Outcome::RolledBack);
        }
    }

    pub(super) fn fail_branch(
        &self,
        shard: &mut BranchShard,
        branch: &ActiveBranch,
        refusal: RequestError,
    ) -> RequestError {
        self.finish_active(shard, branch, Outcome::RolledBack);
        refusal.with_state(BranchState::RolledBack)
    }

    /// Rolls back an active branch whose timeout has passed, and returns its state after that.
    pub(super) fn apply_timeout(&self, shard: &mut BranchShard, lookup: BranchLookup) -> BranchLookup {
        match lookup {
            BranchLookup::Active(branch) if branch.is_expired(Instant::now()) => {
                let sequence = self.finish_active(shard, &branch, Outcome::RolledBack);
                BranchLookup::Decided { outcome: Outcome::RolledBack, sequence, is_heuristic: false }
            }
            lookup => lookup,
        }
    }

    pub fn roll_back_expired_branches(&self) {
        let now = Instant::now();
        for mut shard in self.state.branches.lock_each_shard() {
            let expired: Vec<_> =
                shard.active.values().filter(|branch| branch.is_expired(now)).cloned().collect();
            for branch in expired {
                self.finish_active(&mut shard, &branch, Outcome::RolledBack);
            }
        }
    }
}
