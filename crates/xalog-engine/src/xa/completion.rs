//! The completion of an active branch: its vote, or its commit in one phase.

use std::sync::Arc;

use smallvec::SmallVec;
use tokio::time::Instant;
use xalog_log::LargePayload;
use xalog_proto::{BranchState, PrepareRequest, PrepareResponse, Response};

use crate::{
    admission::request_size::check_context_length,
    format::{
        branch_id::BranchId,
        records::{LogRecord, Outcome, PrepareRecord, encode_record},
    },
    node::Node,
    reads::ReadPriority,
    reply::Reply,
    request_error::RequestError,
    space::{MIN_LARGE_RECORD_SIZE, WriteKind, estimate_vote_bytes},
    state::{
        branches::{ActiveBranch, BranchLookup, BranchShard, PreparedBranch},
        workspace::Workspace,
    },
    trace::{WaitKind, start_wait},
    tuning::{MAX_CONTEXT_LENGTH, MAX_UNSYNCED_BYTES, MIN_WAITING_RECORD_BYTES},
    xa::{
        active_branch::{DropGuard, take_token},
        authorization::{CallerPermissions, authorize_completion, authorize_start},
        rename::{VoteResult, parse_new_id},
        update::{Update, append_record},
        xid_claims::get_logged_owner,
    },
};

impl Node {
    /// Whether the record must wait for its admission. Once it is appended, no memory limit counts it.
    pub(super) fn has_large_record(&self, branch: &ActiveBranch) -> bool {
        let byte_count = branch.workspace.lock().byte_count;
        byte_count >= MIN_LARGE_RECORD_SIZE.min(self.options.min_staged_record_bytes)
            || (byte_count >= MIN_WAITING_RECORD_BYTES && self.log.get_pending_bytes() > MAX_UNSYNCED_BYTES)
    }

    /// [`Self::stage_large_record`], and then the admission that must directly precede the append.
    pub(super) async fn stage_and_admit_record(
        self: &Arc<Self>,
        branch: &Arc<ActiveBranch>,
        token: Option<[u8; 16]>,
        coordinator_context: &[u8],
        deadline: Option<Instant>,
    ) -> Result<Option<Box<LargePayload>>, RequestError> {
        let staged =
            self.stage_large_record(branch, token, coordinator_context.len().min(MAX_CONTEXT_LENGTH)).await?;
        let _wait = start_wait(WaitKind::Queue);
        self.admit_large_record(branch, deadline).await?;
        Ok(staged.map(|staged| staged.payload))
    }

    /// For a `branch` that is about to vote under a new XID. A refusal rolls it back.
    pub(super) fn claim_new_series(
        &self,
        shard: &mut BranchShard,
        branch: &ActiveBranch,
        permissions: CallerPermissions,
    ) -> Result<(), RequestError> {
        let Some(permissions) = permissions else { return Ok(()) };
        authorize_start(&self.xid_claims, self.get_writer(), permissions, shard, &branch.id)
            .map_err(|refusal| self.fail_branch(shard, branch, refusal))
    }

    pub async fn prepare(
        self: &Arc<Self>,
        request: PrepareRequest,
        permissions: CallerPermissions<'_>,
    ) -> Result<Reply, RequestError> {
        let id = BranchId::from_request(request.xid.as_ref())?;
        let new_id = parse_new_id(&id, request.new_xid.as_deref())?;
        let large_branch = self
            .state
            .branches
            .lock_shard(&id)
            .active
            .get(&id)
            .filter(|branch| self.has_large_record(branch))
            .cloned();
        let admission = match large_branch {
            Some(branch) => {
                branch.workspace.lock().staging_request_count += 1;
                let _guard = DropGuard(Some(|| {
                    // The end of the branch resets the count.
                    let count = &mut branch.workspace.lock().staging_request_count;
                    *count = count.saturating_sub(1);
                }));
                let token = Some(request.branch_token[..].try_into().unwrap_or_default());
                Box::pin(self.stage_and_admit_record(&branch, token, &request.coordinator_context, None))
                    .await
            }
            None => Ok(None),
        };
        let log_vote = |shard: &mut BranchShard, branch: &ActiveBranch| {
            authorize_completion(permissions, branch)
                .map_err(|denial| self.fail_branch(shard, branch, denial))?;
            self.claim_new_series(shard, branch, permissions.filter(|_| new_id.is_some()))?;
            if !branch.workspace.lock().has_writes() {
                return Ok((BranchState::ReadOnly, self.finish_active(shard, branch, Outcome::ReadOnly)));
            }
            self.prepare_or_roll_back(shard, branch, request.coordinator_context, admission)
        };
        let token = &request.branch_token;
        let (state, durable_at) = match &new_id {
            Some(new_id) => {
                Box::pin(self.prepare_under_new_id(&id, new_id, token, permissions, log_vote)).await?
            }
            None => {
                let vote = self.with_branch(&id, permissions, ReadPriority::Admitted, |shard, lookup| {
                    match self.apply_timeout(shard, lookup) {
                        BranchLookup::Active(branch) => {
                            take_token(&branch, token).and_then(|()| log_vote(shard, &branch))
                        }
                        lookup => self.repeat_vote(&id, lookup),
                    }
                });
                vote.await?
            }
        };
        Ok(Reply::new(Response::Prepare(PrepareResponse { state: state.into() }), durable_at))
    }

    pub(super) fn repeat_vote(&self, id: &BranchId, lookup: BranchLookup) -> VoteResult {
        match lookup {
            BranchLookup::Prepared { sequence } => Ok((BranchState::Prepared, sequence)),
            BranchLookup::Decided { outcome: Outcome::ReadOnly, sequence, .. } => {
                Ok((BranchState::ReadOnly, sequence))
            }
            lookup => Err(self.create_state_error("prepare", id, &lookup)),
        }
    }

    /// `admission` is the result of [`Self::stage_and_admit_record`].
    pub(super) fn prepare_or_roll_back(
        &self,
        shard: &mut BranchShard,
        branch: &ActiveBranch,
        coordinator_context: Vec<u8>,
        admission: Result<Option<Box<LargePayload>>, RequestError>,
    ) -> VoteResult {
        match admission.and_then(|payload| self.log_prepare(shard, branch, coordinator_context, payload)) {
            Ok(sequence) => Ok((BranchState::Prepared, sequence)),
            Err(refusal) => Err(self.fail_branch(shard, branch, refusal)),
        }
    }

    /// Turns an active branch into a prepared one, which takes over its locks. Returns the sequence number.
    fn log_prepare(
        &self,
        shard: &mut BranchShard,
        branch: &ActiveBranch,
        coordinator_context: Vec<u8>,
        large_payload: Option<Box<LargePayload>>,
    ) -> Result<u64, RequestError> {
        check_context_length(&coordinator_context)?;
        self.known_timelines.admit_vote(self.get_writer(), shard)?;
        let mut workspace = branch.workspace.lock();
        // Locked until the append, so that no commit precedes the record and is missing from its values.
        let locked_counters: SmallVec<[_; 2]> = workspace.list_counters().map(|row| row.lock()).collect();
        let committed_values =
            locked_counters.iter().map(|row| row.get_committed().expect("it was read").to_counter());
        let vote = Arc::new(PrepareRecord {
            id: branch.id.clone(),
            time_unix_ms: self.environment.scheduler.get_unix_time_ms(),
            coordinator_context,
            keys: workspace.list_locked_keys(committed_values).collect(),
            ranges: workspace.ranges.clone(),
            client_name: branch.client_name.clone(),
            owner: branch.owner.as_ref().map(|owner| get_logged_owner(&self.log, owner).clone()),
        });
        let (kind, prepared_bytes) =
            (WriteKind::from_workspace(&workspace), self.flow_control.get_prepared_bytes());
        self.space.admit_record(
            &self.log,
            kind,
            workspace.byte_count,
            estimate_vote_bytes(&vote),
            prepared_bytes,
        )?;
        self.space.record_deletes(&workspace);
        self.flow_control.add_prepared(
            &vote,
            workspace.memory.get_reserved_bytes(),
            self.options.limits.max_prepared_count,
        )?;
        let values = workspace.list_values();
        let record = encode_record(&LogRecord::Prepare(vote.clone()), &values, large_payload.as_deref());
        let appended = append_record(&self.log, shard, &record, large_payload);
        drop(locked_counters);
        let payload = appended.location.advance_by(record.get_payload_offset());
        self.state.cache_values(&vote.keys, payload, &values);
        let escrow_rows = workspace.list_escrow_rows().cloned().collect();
        *workspace = Workspace { is_finished: true, ..Workspace::default() };
        shard.active.remove(&branch.id);
        let prepared = PreparedBranch {
            vote,
            sequence: appended.sequence,
            location: appended.location,
            payload_offset: record.get_payload_offset(),
            record_length: appended.length,
            client: Some(branch.client.clone()),
            start_time: Some(branch.start_time),
            escrow_rows,
            decision_signal: None,
        };
        self.state.apply_prepare(shard, prepared);
        Ok(appended.sequence)
    }

    pub(super) fn log_one_phase_commit(
        &self,
        shard: &mut BranchShard,
        branch: &ActiveBranch,
        large_payload: Option<Box<LargePayload>>,
    ) -> Result<u64, RequestError> {
        self.known_timelines.admit_vote(self.get_writer(), shard)?;
        let mut workspace = branch.workspace.lock();
        self.space.admit_record(
            &self.log,
            WriteKind::from_workspace(&workspace),
            workspace.byte_count + workspace.merged_write_bytes,
            0,
            0,
        )?;
        self.space.record_deletes(&workspace);
        let keys = workspace.list_locked_keys(std::iter::empty()).filter(|locked| locked.access.is_write());
        let (writes, merged_keys): (_, Vec<_>) =
            keys.partition(|locked| locked.access.get_stored_row().is_some());
        let update = Update {
            decision: Some(self.create_decision(&branch.id, Outcome::Committed, None)),
            active_owner: branch.get_subject(),
            writes,
            values: workspace.list_values(),
            large_payload,
            escrow_rows: merged_keys.iter().zip(workspace.list_escrow_rows()).collect(),
            ..Update::default()
        };
        let sequence = self.get_writer().log_update(shard, update);
        if self.keeps_commit_owner(&branch.id) {
            shard.commit_owners.record_commit(sequence, branch.get_subject());
        }
        // The commit has released their reservations.
        workspace.escrow_holds.clear();
        shard.active.remove(&branch.id);
        workspace.release(&branch.id, &self.locks, &self.flow_control);
        Ok(sequence)
    }
}
