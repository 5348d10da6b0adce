//! The life of an active branch: `Execute`, `Prepare` and the branch timeout. Also `Read`.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::Instant;
use xalog_log::LargePayload;
use xalog_proto::{
    BranchState, Completion, ErrorCode, ExecuteRequest, ExecuteResponse, PrepareRequest, PrepareResponse,
    ReadRequest, ReadResponse, Response, operation::Kind,
};

use crate::{
    admission::{MemoryCharge, request_size::check_context_length},
    format::{
        branch_id::BranchId,
        records::{LogRecord, Outcome, PrepareRecord, encode_record},
    },
    locks::{contention::WaitParameters, escrow::SharedCounter},
    node::Node,
    operations::OperationExecutor,
    reads::ReadPriority,
    reply::Reply,
    request_error::RequestError,
    request_origin::RequestOrigin,
    space::{MIN_LARGE_RECORD_SIZE, WriteKind, estimate_vote_bytes},
    state::{
        branches::{ActiveBranch, BranchLookup, BranchShard, PreparedBranch},
        workspace::Workspace,
    },
    trace::{WaitKind, start_wait},
    tuning::{DEFAULT_BRANCH_TIMEOUT_MS, MAX_CONTEXT_LENGTH, MAX_UNSYNCED_BYTES, MIN_WAITING_RECORD_BYTES},
    xa::{
        authorization::{CallerPermissions, authorize_completion, authorize_operations, authorize_start},
        rename::{VoteResult, parse_new_id},
        update::{Update, append_record},
        xid_claims::get_logged_owner,
    },
};

const MAX_DRY_RUN_LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs its action when dropped, so that a request whose future is dropped leaves nothing behind.
struct DropGuard<F: FnOnce()>(Option<F>);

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
    /// Whether the record must wait for its admission. Once it is appended, no memory limit counts it.
    fn has_large_record(&self, branch: &ActiveBranch) -> bool {
        let byte_count = branch.workspace.lock().byte_count;
        byte_count >= MIN_LARGE_RECORD_SIZE.min(self.options.min_staged_record_bytes)
            || (byte_count >= MIN_WAITING_RECORD_BYTES && self.log.get_pending_bytes() > MAX_UNSYNCED_BYTES)
    }

    /// [`Self::stage_large_record`], and then the admission that must directly precede the append.
    async fn stage_and_admit_record(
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

    pub async fn execute(
        self: &Arc<Self>,
        mut request: ExecuteRequest,
        origin: RequestOrigin<'_>,
        hold_refusal: Option<RequestError>,
    ) -> Result<Reply, RequestError> {
        let id = BranchId::from_request(request.xid.as_ref())?;
        let completion = Completion::try_from(request.completion).map_err(|_| {
            RequestError::from_invalid_argument(format!("completion {} is unknown", request.completion))
        })?;
        let new_id = parse_new_id(&id, request.new_xid.as_deref())?;
        if new_id.is_some() && completion != Completion::Prepare {
            return Err(RequestError::from_invalid_argument("new_xid requires COMPLETION_PREPARE"));
        }
        let wait_parameters = WaitParameters::for_execute(&request);
        if request.bind_to_stream && origin.liveness.is_none() {
            return Err(RequestError::from_invalid_argument("bind_to_stream requires a Multiplex stream"));
        }
        let permissions = origin.permissions;
        // A refused request runs no operation, and fails its branch: only a durable rollback excludes a vote.
        let denial =
            permissions.and_then(|permissions| authorize_operations(permissions, &request.operations).err());
        let (request_charge, denial) = match self.charge_execute(&mut request) {
            Ok(charge) => (Some(charge), denial.or(hold_refusal)),
            Err(refusal) => (None, denial.or(Some(refusal))),
        };
        if denial.is_some() {
            request.operations = Vec::new();
        }
        let has_new_series = || new_id.iter().chain([&id]).any(|id| self.xid_claims.is_eviction_due(id));
        if let Some(permissions) = permissions.filter(|_| denial.is_none() && has_new_series()) {
            Box::pin(self.evict_claims(permissions)).await;
        }
        self.prefetch_operations(Some(&id), &request.operations);
        let deadline = wait_parameters.get_deadline();
        let mut read_priority = self.admit_execute(&request, origin.client).await?;
        let branch = if request.branch_token.is_empty() {
            let mut admission = Ok(());
            if self.space.refuses_empty_deletes(&self.log)
                && WriteKind::from_operations(&request.operations) == WriteKind::DeletesRows
            {
                admission = Box::pin(self.admit_deletes(&request, &mut read_priority)).await;
            }
            self.with_branch(&id, permissions, read_priority, |shard, lookup| {
                // A known XID gets its state. Its rows may be absent because it has committed.
                if matches!(lookup, BranchLookup::Unknown) {
                    admission?;
                }
                self.start_branch(shard, lookup, &id, &request, origin, denial.is_none())
            })
            .await?
        } else {
            self.with_branch(&id, permissions, ReadPriority::Admitted, |shard, lookup| {
                match self.apply_timeout(shard, lookup) {
                    BranchLookup::Active(branch) => {
                        take_token(&branch, &request.branch_token).map(|()| branch)
                    }
                    lookup => Err(self.create_state_error("continue", &id, &lookup)),
                }
            })
            .await?
        };
        let mut guard =
            DropGuard(Some(|| self.roll_back_if_active(&mut self.state.branches.lock_shard(&id), &branch)));
        let mut executor =
            OperationExecutor::new(self, &id, &branch.workspace, wait_parameters, read_priority);
        drop(request_charge);
        let mut results = executor.run_operations(request.operations).await;
        if let Some(denial) = denial {
            results = Err(denial);
        } else if completion != Completion::Unspecified {
            results = authorize_completion(permissions, &branch).and(results);
        }
        let mut large_payload = None;
        if completion != Completion::Unspecified && results.is_ok() && self.has_large_record(&branch) {
            let admission =
                Box::pin(self.stage_and_admit_record(&branch, None, &request.coordinator_context, deadline))
                    .await;
            results = admission.map(|payload| large_payload = payload).and(results);
        }
        self.environment.yield_at("execute.before_completion").await;
        let (mut shard, rename_target) = match &new_id {
            Some(new_id) => Box::pin(self.lock_for_rename(&id, new_id))
                .await
                .map(|(shard, target)| (shard, Some(target)))?,
            None => (self.state.branches.lock_shard(&id), None),
        };
        guard.0 = None;

        let shard = &mut *shard;
        if branch.workspace.lock().is_finished {
            let lookup =
                BranchLookup::Decided { outcome: Outcome::RolledBack, sequence: 0, is_heuristic: false };
            return Err(RequestError::from_state("continue", &id, &lookup));
        }
        let fail_branch = |shard: &mut BranchShard, refusal| {
            if completion == Completion::Commit {
                self.space.record_failed_commit();
            }
            self.fail_branch(shard, &branch, refusal)
        };
        let results = results.map_err(|refusal| fail_branch(shard, refusal))?;
        let mut branch_token = Vec::new();
        let (state, durable_at) = match completion {
            Completion::Unspecified => {
                branch_token = self.issue_token(shard, &branch).to_vec();
                (BranchState::Active, executor.durable_at)
            }
            Completion::Prepare => {
                let log_vote = |shard: &mut BranchShard, branch: &ActiveBranch| {
                    self.claim_new_series(shard, branch, permissions.filter(|_| new_id.is_some()))?;
                    self.prepare_or_roll_back(shard, branch, request.coordinator_context, Ok(large_payload))
                };
                match rename_target {
                    Some(target) => self.vote_under_new_id(shard, &branch, target, log_vote)?,
                    None => log_vote(shard, &branch)?,
                }
            }
            Completion::Commit => {
                let sequence = self.log_one_phase_commit(shard, &branch, large_payload);
                (BranchState::Committed, sequence.map_err(|refusal| fail_branch(shard, refusal))?)
            }
        };
        Ok(Reply::new(
            Response::Execute(ExecuteResponse { results, state: state.into(), branch_token }),
            durable_at,
        ))
    }

    fn get_branch_timeout(&self, request: &ExecuteRequest) -> Duration {
        let timeout_ms = request
            .branch_timeout_ms
            .filter(|timeout_ms| *timeout_ms > 0)
            .unwrap_or(DEFAULT_BRANCH_TIMEOUT_MS);
        Duration::from_millis(timeout_ms.into()).min(self.options.limits.max_branch_timeout)
    }

    fn start_branch(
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

    /// For a `branch` that is about to vote under a new XID. A refusal rolls it back.
    fn claim_new_series(
        &self,
        shard: &mut BranchShard,
        branch: &ActiveBranch,
        permissions: CallerPermissions,
    ) -> Result<(), RequestError> {
        let Some(permissions) = permissions else { return Ok(()) };
        authorize_start(&self.xid_claims, self.get_writer(), permissions, shard, &branch.id)
            .map_err(|refusal| self.fail_branch(shard, branch, refusal))
    }

    /// No token is ever issued twice for one XID, not even after a restart.
    fn issue_token(&self, shard: &mut BranchShard, branch: &ActiveBranch) -> [u8; 16] {
        shard.token_count += 1;
        let token =
            (u128::from(self.log.get_incarnation()) << 64 | u128::from(shard.token_count)).to_be_bytes();
        *branch.workspace.lock().token.insert(token)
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
    fn prepare_or_roll_back(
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
        let counters: SmallVec<_> =
            workspace.list_increments().map(|(.., counter)| counter.clone()).collect();
        // Locked until the append, so that no commit precedes the record and is missing from its values.
        let locked_counters: SmallVec<[_; 2]> =
            counters.iter().map(|counter: &SharedCounter| counter.lock()).collect();
        let vote = Arc::new(PrepareRecord {
            id: branch.id.clone(),
            time_unix_ms: self.environment.scheduler.get_unix_time_ms(),
            coordinator_context,
            keys: workspace
                .list_locked_keys(locked_counters.iter().map(|counter| counter.get_committed()))
                .collect(),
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
            counters,
            decision_signal: None,
        };
        self.state.apply_prepare(shard, prepared);
        Ok(appended.sequence)
    }

    fn log_one_phase_commit(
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
            workspace.byte_count,
            0,
            0,
        )?;
        self.space.record_deletes(&workspace);
        let keys = workspace.list_locked_keys(std::iter::empty());
        let update = Update {
            decision: Some(self.create_decision(&branch.id, Outcome::Committed, None)),
            active_owner: branch.get_subject(),
            writes: keys.filter(|locked| locked.access.get_stored_row().is_some()).collect(),
            values: workspace.list_values(),
            large_payload,
            increments: workspace.list_increments().collect(),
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

    /// Ends an active branch without applying its writes. Returns the sequence number of its outcome.
    pub fn finish_active(&self, shard: &mut BranchShard, branch: &ActiveBranch, outcome: Outcome) -> u64 {
        let decision = self.create_decision(&branch.id, outcome, None);
        let sequence = self.get_writer().log_decision(shard, decision, branch.get_subject());
        shard.active.remove(&branch.id);
        branch.workspace.lock().release(&branch.id, &self.locks, &self.flow_control);
        sequence
    }

    fn roll_back_if_active(&self, shard: &mut BranchShard, branch: &ActiveBranch) {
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

    /// Runs the operations of `request` under their locks, and discards their writes. It logs nothing.
    pub async fn execute_dry_run(
        self: &Arc<Self>,
        request: &ExecuteRequest,
        priority: &mut ReadPriority,
    ) -> Result<(), RequestError> {
        let owner = BranchId::from_read_number(self.read_count.fetch_add(1, Ordering::Relaxed));
        let workspace = Mutex::<Workspace>::default();
        let _guard = DropGuard(Some(|| workspace.lock().release(&owner, &self.locks, &self.flow_control)));
        let own_priority = std::mem::replace(priority, ReadPriority::Admitted);
        // No branch owns its locks, so no timeout or rollback releases them while it waits for another.
        let mut wait_parameters = WaitParameters::for_execute(request);
        wait_parameters.lock_timeout =
            wait_parameters.lock_timeout.min(self.get_branch_timeout(request)).min(MAX_DRY_RUN_LOCK_TIMEOUT);
        let mut executor = OperationExecutor::new(self, &owner, &workspace, wait_parameters, own_priority);
        let result = executor.run_operations(request.operations.clone()).await;
        *priority = executor.read_priority;
        result.map(drop)
    }

    pub async fn read(
        self: &Arc<Self>,
        request: ReadRequest,
        origin: RequestOrigin<'_>,
    ) -> Result<Reply, RequestError> {
        let is_read = |kind: &Option<Kind>| matches!(kind, Some(Kind::Get(_) | Kind::Scan(_)));
        if let Some(index) = request.operations.iter().position(|operation| !is_read(&operation.kind)) {
            return Err(RequestError::from_invalid_argument("Read accepts only Get and Scan")
                .with_operation_index(index));
        }
        self.prefetch_operations(None, &request.operations);
        let client_name = origin.client_name.map_or("", |name| name);
        let owner = BranchId::from_reader(self.read_count.fetch_add(1, Ordering::Relaxed), client_name);
        let workspace = Mutex::new(Workspace { memory: MemoryCharge::for_read(), ..Workspace::default() });
        let _guard = DropGuard(Some(|| workspace.lock().release(&owner, &self.locks, &self.flow_control)));
        let mut executor = OperationExecutor::new(
            self,
            &owner,
            &workspace,
            WaitParameters::for_read(request.lock_timeout_ms),
            ReadPriority::for_new_work(origin.client),
        );
        let results = executor.run_read_operations(request.operations).await?;
        Ok(Reply::new(Response::Read(ReadResponse { results }), executor.durable_at))
    }
}
