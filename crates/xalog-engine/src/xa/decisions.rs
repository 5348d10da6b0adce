//! Phase two: `Commit`, `Rollback`, `Forget` and `ReleaseOutcomes`.

use std::{
    ops::{Bound, ControlFlow},
    sync::Arc,
};

use xalog_log::SyncMode;
use xalog_proto::{
    BranchState, CommitRequest, CommitResponse, ErrorCode, ForgetRequest, ForgetResponse,
    ReleaseOutcomesRequest, ReleaseOutcomesResponse, Response, RollbackRequest, RollbackResponse,
};

use crate::{
    format::{
        branch_id::BranchId,
        keys::KeyRange,
        records::{Access, Decision, HeuristicDetails, LockedKey, LogRecord, Outcome, encode_record},
    },
    node::Node,
    reads::ReadPriority,
    reply::Reply,
    request_error::RequestError,
    state::{
        branches::{ActiveBranch, AllShards, BranchLookup, BranchShard, Heuristic, PreparedBranch},
        released::Coverage,
    },
    tuning::MAX_REASON_LENGTH,
    xa::{
        authorization::{CallerPermissions, authorize_branch},
        epoch_gaps::is_unused_range,
        expiry_threshold::{get_range_count_limit, parse_start_time_ms},
        release_bounds::parse_release_bounds,
        restored_rows::list_unloaded_rows,
        update::{Update, append_with_mode},
        vote_fence::{ConditionalRollback, take_fence},
    },
};

fn check_reason(reason: Option<&String>) -> Result<(), RequestError> {
    RequestError::check_limit("heuristic_reason length", reason.map_or(0, String::len), MAX_REASON_LENGTH)
}

fn to_heuristic_outcome(outcome: Outcome) -> Outcome {
    if outcome.is_committed() { Outcome::HeuristicCommit } else { Outcome::HeuristicRollback }
}

/// `branches` is in order, and starts at the lowest XID in `range`.
fn take_in_range<'a, T: 'a>(
    branches: impl Iterator<Item = (&'a BranchId, &'a T)>,
    range: &KeyRange,
) -> impl Iterator<Item = (&'a BranchId, &'a T)> {
    branches.take_while(|(id, _)| range.contains(id.get_transaction_key()))
}

/// Fails if `range`, whose lowest XID is `first`, has a branch that its manager has not finished.
fn check_range_decided(
    shards: &AllShards<'_>,
    first: &BranchId,
    range: &KeyRange,
) -> Result<(), RequestError> {
    let bounds = (Bound::Included(first), Bound::Unbounded);
    for shard in shards {
        let prepared = take_in_range(shard.prepared.range(bounds), range).map(|(id, _)| (id, "is prepared"));
        let heuristic = take_in_range(shard.heuristics.range(bounds), range)
            .map(|(id, _)| (id, "has a heuristic decision that is not forgotten"));
        if let Some((id, reason)) = prepared.chain(heuristic).next() {
            let mut refusal = RequestError::new(
                ErrorCode::InvalidState,
                format!("cannot release the range: branch {id} in it {reason}"),
            );
            refusal.error.blocking_xid = Some(id.to_xid());
            return Err(refusal);
        }
    }
    Ok(())
}

fn list_active_branches(shard: &BranchShard, first: &BranchId, range: &KeyRange) -> Vec<Arc<ActiveBranch>> {
    take_in_range(shard.active.range(first..), range).map(|(_, branch)| branch.clone()).collect()
}

impl Node {
    pub fn create_decision(
        &self,
        id: &BranchId,
        outcome: Outcome,
        prepare_sequence: Option<u64>,
    ) -> Decision {
        let time_unix_s = self.retention_clock.get_timestamp();
        Decision { id: id.clone(), outcome, time_unix_s, prepare_sequence, owner_number: 0 }
    }

    /// Returns the sequence number of the decision and whether it is heuristic.
    fn decide_prepared(
        &self,
        shard: &mut BranchShard,
        mut decision: Decision,
        heuristic_reason: Option<String>,
        sync_mode: SyncMode,
    ) -> (u64, bool) {
        if heuristic_reason.is_some() {
            decision.outcome = to_heuristic_outcome(decision.outcome);
        }
        let mut writes = Vec::from_iter(take_fence(shard, &decision.id));
        let (id, outcome) = (decision.id.clone(), decision.outcome);
        let branch = &shard.prepared[&id];
        self.prefetch_decision(&branch.vote);
        let escrow_holder =
            (outcome.is_committed() && !branch.escrow_rows.is_empty()).then(|| branch.clone());
        let (decision, list_escrow_rows) =
            (Some(decision), || escrow_holder.iter().flat_map(PreparedBranch::list_escrow_rows));
        let Some(reason) = heuristic_reason else {
            let update = Update {
                decision,
                writes,
                escrow_rows: list_escrow_rows().collect(),
                sync_mode,
                ..Update::default()
            };
            return (self.get_writer().log_update(shard, update), false);
        };
        tracing::warn!(xid = %id, ?outcome, ?reason, "heuristic decision");
        let details = HeuristicDetails {
            reason: self.space.fit_reason(&self.log, reason),
            time_unix_ms: self.environment.scheduler.get_unix_time_ms(),
            coordinator_context: shard.prepared[&id].vote.coordinator_context.clone(),
            owner: shard.prepared[&id].vote.owner.clone(),
        };
        let key = Heuristic::to_row_key(&id, outcome);
        let value = details.encode_value();
        writes.push(LockedKey { key, access: Access::Put { length: value.len() as u32, replaced: None } });
        let update = Update {
            decision,
            active_owner: None,
            writes,
            values: vec![&value],
            large_payload: None,
            escrow_rows: list_escrow_rows().collect(),
            sync_mode,
        };
        let sequence = self.get_writer().log_update(shard, update);
        shard.heuristics.insert(id, Heuristic { outcome, sequence, details });
        (sequence, true)
    }

    pub async fn commit(
        self: &Arc<Self>,
        mut request: CommitRequest,
        permissions: CallerPermissions<'_>,
    ) -> Result<Reply, RequestError> {
        let id = BranchId::from_request(request.xid.as_ref())?;
        check_reason(request.heuristic_reason.as_ref())?;
        let sync_mode = SyncMode::from_flag(request.defers_sync);
        let mut try_commit = |shard: &mut BranchShard, lookup: BranchLookup, owner_number| {
            let expected_vote = request.expected_vote.as_deref();
            self.check_expected_vote(expected_vote, permissions, shard, &id, &lookup, owner_number)?;
            match lookup {
                BranchLookup::Prepared { .. } if request.unless_fenced && shard.fenced_ids.contains(&id) => {
                    Err(RequestError::from_state("commit fenced", &id, &lookup))
                }
                BranchLookup::Prepared { sequence } => {
                    let branch = &shard.prepared[&id];
                    let unloaded_rows = list_unloaded_rows(branch);
                    if !unloaded_rows.is_empty() {
                        return Ok(ControlFlow::Continue(unloaded_rows));
                    }
                    let decision = self.create_decision(&id, Outcome::Committed, Some(sequence));
                    let owner = self.keeps_commit_owner(&id).then(|| branch.vote.owner.clone());
                    let (sequence, is_heuristic) =
                        self.decide_prepared(shard, decision, request.heuristic_reason.take(), sync_mode);
                    owner.inspect(|owner| shard.commit_owners.record_commit(sequence, owner.as_ref()));
                    Ok(ControlFlow::Break((sequence, is_heuristic)))
                }
                BranchLookup::Decided { outcome, sequence, is_heuristic } if outcome.is_committed() => {
                    Ok(ControlFlow::Break((sequence, is_heuristic)))
                }
                lookup => Err(self.create_state_error("commit", &id, &lookup)),
            }
        };
        let (durable_at, heuristic) = loop {
            match self
                .with_branch_and_owner(&id, permissions, ReadPriority::Decision, &mut try_commit)
                .await?
            {
                ControlFlow::Break(decided) => break decided,
                ControlFlow::Continue(unloaded_rows) => {
                    Box::pin(self.load_restored_rows(unloaded_rows)).await?
                }
            }
        };
        let response = Response::Commit(CommitResponse { state: BranchState::Committed.into(), heuristic });
        Ok(Reply { sync_mode, ..Reply::new(response, self.cover_forget(durable_at, heuristic)) })
    }

    /// A reply without the heuristic flag reveals a `Forget`, so it must wait for that too.
    fn cover_forget(&self, sequence: u64, is_heuristic: bool) -> u64 {
        if is_heuristic { sequence } else { sequence.max(self.get_last_forget_sequence()) }
    }

    pub async fn roll_back(
        self: &Arc<Self>,
        request: RollbackRequest,
        permissions: CallerPermissions<'_>,
    ) -> Result<Reply, RequestError> {
        let id = BranchId::from_request(request.xid.as_ref())?;
        check_reason(request.heuristic_reason.as_ref())?;
        let conditional = ConditionalRollback::from_request(&request)?;
        let condition = request.condition();
        let roll_back_branch = |shard: &mut BranchShard, lookup| match lookup {
            BranchLookup::Prepared { sequence } => {
                let decision = self.create_decision(&id, Outcome::RolledBack, Some(sequence));
                Ok((
                    self.decide_prepared(shard, decision, request.heuristic_reason, SyncMode::Immediate),
                    false,
                ))
            }
            BranchLookup::Active(branch) => {
                Ok(((self.finish_active(shard, &branch, Outcome::RolledBack), false), false))
            }
            BranchLookup::Unknown => {
                self.space.admit_unknown_rollback(&self.log, condition)?;
                let decision = self.create_decision(&id, Outcome::RolledBackUnknown, None);
                Ok(((self.get_writer().log_decision(shard, decision, None), false), true))
            }
            BranchLookup::Decided { outcome, sequence, is_heuristic }
                if outcome.to_state() == BranchState::RolledBack =>
            {
                Ok(((sequence, is_heuristic), outcome == Outcome::RolledBackUnknown))
            }
            lookup => Err(RequestError::from_state("roll back", &id, &lookup)),
        };
        let decided = self.with_branch_and_owner(
            &id,
            permissions,
            ReadPriority::Decision,
            |shard, mut lookup, owner_number| {
                self.check_expected_vote(
                    request.expected_vote.as_deref(),
                    permissions,
                    shard,
                    &id,
                    &lookup,
                    owner_number,
                )?;
                if let Some(conditional) = conditional {
                    conditional.check_condition(self.get_writer(), shard, &id, &mut lookup)?;
                }
                roll_back_branch(shard, lookup)
            },
        );
        let ((durable_at, heuristic), was_unknown) = decided.await?;
        let retained_age_ms = was_unknown.then(|| self.get_retained_age_ms(&id)).flatten();
        let response = Response::Rollback(RollbackResponse {
            state: BranchState::RolledBack.into(),
            was_unknown,
            heuristic,
            retained_age_ms,
            time_unix_ms: retained_age_ms.map(|_| self.environment.scheduler.get_unix_time_ms()),
        });
        Ok(Reply::new(response, self.cover_forget(durable_at, heuristic)))
    }

    pub fn forget(
        &self,
        request: ForgetRequest,
        permissions: CallerPermissions,
    ) -> Result<Reply, RequestError> {
        let id = BranchId::from_request(request.xid.as_ref())?;
        let shard = &mut *self.state.branches.lock_shard(&id);
        let lookup = shard.find_branch(&id);
        authorize_branch(
            &self.xid_claims,
            permissions,
            shard,
            &id,
            lookup.as_ref().unwrap_or(&BranchLookup::Unknown),
            0,
        )?;
        match lookup {
            Some(BranchLookup::Decided { outcome, .. }) => {
                let write = LockedKey {
                    key: Heuristic::to_row_key(&id, outcome),
                    access: Access::Delete { replaced: None },
                };
                // Release 0.1.0 logged it as the manager's outcome, which only the deleted row has contradicted.
                let decision = (!outcome.is_heuristic())
                    .then(|| self.create_decision(&id, to_heuristic_outcome(outcome), None));
                let update = Update { decision, writes: vec![write], ..Update::default() };
                let sequence = self.get_writer().log_update(shard, update);
                self.set_last_forget_sequence(sequence);
                shard.heuristics.remove(&id);
            }
            Some(lookup) => return Err(RequestError::from_state("forget", &id, &lookup)),
            None => {}
        }
        Ok(self.reply_at_log_end(Response::Forget(ForgetResponse {})))
    }

    pub fn release_outcomes(
        &self,
        request: ReleaseOutcomesRequest,
        permissions: CallerPermissions<'_>,
    ) -> Result<Reply, RequestError> {
        let ReleaseOutcomesRequest { format_id, start_id, end_id, defers_sync, .. } = request;
        let sync_mode = SyncMode::from_flag(defers_sync);
        let (first, range) = parse_release_bounds(format_id, &start_id, &end_id)?;
        let coverage = {
            let released = self.state.read_released();
            released.find_coverage(&range.start).filter(|_| released.covers(&range))
        };
        match coverage {
            Some(Coverage::Released) => {}
            Some(Coverage::Expired { .. }) => self.finish_expired_range(&first, &range)?,
            None => {
                let limit = get_range_count_limit(self.get_store_view(), parse_start_time_ms(&first)?);
                self.release_range(&first, range, limit, sync_mode, permissions)?;
            }
        }
        Ok(Reply {
            sync_mode,
            ..self.reply_at_log_end(Response::ReleaseOutcomes(ReleaseOutcomesResponse {}))
        })
    }

    /// Below the expiry threshold no branch starts, so `range` needs no record. Unlike a release, it may have open
    /// branches.
    fn finish_expired_range(&self, first: &BranchId, range: &KeyRange) -> Result<(), RequestError> {
        let mut shards = self.state.branches.lock_all_shards();
        check_range_decided(&shards, first, range)?;
        for shard in &mut shards {
            for branch in list_active_branches(shard, first, range) {
                self.finish_active(shard, &branch, Outcome::RolledBack);
            }
        }
        Ok(())
    }

    fn release_range(
        &self,
        first: &BranchId,
        range: KeyRange,
        limit: usize,
        sync_mode: SyncMode,
        permissions: CallerPermissions<'_>,
    ) -> Result<(), RequestError> {
        self.space.check_last_segment(&self.log)?;
        let record = encode_record(&LogRecord::Release(range.clone()), &[], None);
        let mut shards = self.state.branches.lock_all_shards();
        check_range_decided(&shards, first, &range)?;
        let (range_count, is_merged) = {
            let released = self.state.read_released();
            (released.get_range_count() + 1, released.touches(&range))
        };
        if !is_merged && range_count > limit {
            let message =
                format!("released range count would be {range_count}, which exceeds the limit of {limit}");
            return Err(RequestError::new(ErrorCode::Overloaded, message));
        }
        if !is_merged {
            self.space.admit_disjoint_range(&self.log)?;
            if let Some(permissions) = permissions {
                let limit = self.options.limits.max_released_range_count;
                self.range_shares.admit_range(permissions, range_count, limit)?;
            }
        }
        append_with_mode(&self.log, &mut shards[0], &record, None, sync_mode);
        for shard in &mut shards {
            for branch in list_active_branches(shard, first, &range) {
                shard.active.remove(&branch.id);
                branch.workspace.lock().release(&branch.id, &self.locks, &self.flow_control);
            }
        }
        self.state.apply_release(range);
        Ok(())
    }

    /// Returns `request`, with the gap before it if that is unused. The coordinator's session has fenced the
    /// earlier epochs, so the gap stays unused.
    pub(super) async fn include_unused_gap(
        self: &Arc<Self>,
        request: ReleaseOutcomesRequest,
    ) -> ReleaseOutcomesRequest {
        let Some((first_id, gap)) = self.session_epochs.find_gap(self.get_store_view(), &request) else {
            return request;
        };
        let node = self.clone();
        match self.environment.run_blocking(move || is_unused_range(&node.state, first_id, gap)).await {
            Some(true) => ReleaseOutcomesRequest { start_id: request.gap_start_id.clone(), ..request },
            _ => request,
        }
    }
}
