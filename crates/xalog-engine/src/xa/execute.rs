//! `Execute` in three steps: admission, execution of the operations, and completion.

use std::{mem::take, sync::Arc};

use xalog_log::LargePayload;
use xalog_proto::{
    BranchState, Completion, ExecuteRequest, ExecuteResponse, OperationResult, Response, operation::Kind,
};

use crate::{
    admission::request_size::RequestCharge,
    format::{branch_id::BranchId, records::Outcome},
    locks::contention::WaitParameters,
    node::Node,
    operations::OperationExecutor,
    reads::ReadPriority,
    reply::Reply,
    request_error::RequestError,
    request_origin::RequestOrigin,
    space::WriteKind,
    state::branches::{ActiveBranch, BranchLookup, BranchShard},
    xa::{
        active_branch::{DropGuard, take_token},
        authorization::{CallerPermissions, authorize_completion, authorize_operations},
        rename::{RenameTarget, parse_new_id},
    },
};

/// An [`ExecuteRequest`] whose fields are valid.
struct ExecuteCall<'a> {
    request: ExecuteRequest,
    origin: RequestOrigin<'a>,
    id: BranchId,
    new_id: Option<BranchId>,
    completion: Completion,
    wait_parameters: WaitParameters,
}

impl<'a> ExecuteCall<'a> {
    fn from_request(request: ExecuteRequest, origin: RequestOrigin<'a>) -> Result<Self, RequestError> {
        let id = BranchId::from_request(request.xid.as_ref())?;
        let completion = Completion::try_from(request.completion).map_err(|_| {
            RequestError::from_invalid_argument(format!("completion {} is unknown", request.completion))
        })?;
        let new_id = parse_new_id(&id, request.new_xid.as_deref())?;
        if new_id.is_some() && completion != Completion::Prepare {
            return Err(RequestError::from_invalid_argument("new_xid requires COMPLETION_PREPARE"));
        }
        if request.bind_to_stream && origin.liveness.is_none() {
            return Err(RequestError::from_invalid_argument("bind_to_stream requires a Multiplex stream"));
        }
        let is_batch = request.operations.len() == 1
            && request.branch_token.is_empty()
            && completion == Completion::Commit;
        if !is_batch
            && request.operations.iter().any(|operation| matches!(operation.kind, Some(Kind::DeleteRange(_))))
        {
            return Err(RequestError::from_invalid_argument(
                "DeleteRange must be the only operation of a branch's first request, with COMPLETION_COMMIT",
            ));
        }
        let wait_parameters = WaitParameters::for_execute(&request);
        Ok(Self { request, origin, id, new_id, completion, wait_parameters })
    }
}

/// What admission passes to execution.
struct Admission<'a> {
    /// A refused request runs no operation, and fails its branch: only a durable rollback excludes a vote.
    refusal: Option<RequestError>,
    read_priority: ReadPriority,
    charge: Option<RequestCharge<'a>>,
}

/// What execution passes to completion.
struct Execution {
    results: Vec<OperationResult>,
    /// The newest record whose effect `results` reveal.
    durable_at: u64,
    large_payload: Option<Box<LargePayload>>,
}

impl Node {
    pub async fn execute(
        self: &Arc<Self>,
        request: ExecuteRequest,
        origin: RequestOrigin<'_>,
        hold_refusal: Option<RequestError>,
    ) -> Result<Reply, RequestError> {
        let mut call = ExecuteCall::from_request(request, origin)?;
        let (branch, admission) = self.admit_call(&mut call, hold_refusal).await?;
        let lock_shard = || self.state.branches.lock_shard(&branch.id);
        let mut guard = DropGuard(Some(|| self.roll_back_if_active(&mut lock_shard(), &branch)));
        let execution = self.run_call(&mut call, &branch, admission).await;
        self.environment.yield_at("execute.before_completion").await;
        let (mut shard, rename_target) = match &call.new_id {
            Some(new_id) => Box::pin(self.lock_for_rename(&call.id, new_id))
                .await
                .map(|(shard, target)| (shard, Some(target)))?,
            None => (lock_shard(), None),
        };
        guard.0 = None;
        let context = take(&mut call.request.coordinator_context);
        self.complete_call(&mut shard, &call, context, &branch, execution, rename_target)
    }

    /// Starts or continues the branch. An error leaves it unchanged.
    async fn admit_call<'a>(
        self: &'a Arc<Self>,
        call: &mut ExecuteCall<'_>,
        hold_refusal: Option<RequestError>,
    ) -> Result<(Arc<ActiveBranch>, Admission<'a>), RequestError> {
        let ExecuteCall { request, origin, id, new_id, .. } = call;
        let (id, permissions) = (&*id, origin.permissions);
        let denial =
            permissions.and_then(|permissions| authorize_operations(permissions, &request.operations).err());
        let (charge, refusal) = match self.charge_execute(request) {
            Ok(charge) => (Some(charge), denial.or(hold_refusal)),
            Err(refusal) => (None, denial.or(Some(refusal))),
        };
        if refusal.is_some() {
            request.operations = Vec::new();
        }
        let has_new_series = || new_id.iter().chain([id]).any(|id| self.xid_claims.is_eviction_due(id));
        if let Some(permissions) = permissions.filter(|_| refusal.is_none() && has_new_series()) {
            Box::pin(self.evict_claims(permissions)).await;
        }
        self.prefetch_operations(Some(id), &request.operations);
        let mut read_priority = self.admit_execute(request, origin.client).await?;
        let branch = if request.branch_token.is_empty() {
            let mut space_admission = Ok(());
            if self.space.refuses_empty_deletes(&self.log)
                && WriteKind::from_operations(&request.operations) == WriteKind::DeletesRows
            {
                space_admission = Box::pin(self.admit_deletes(request, &mut read_priority)).await;
            }
            self.with_branch(id, permissions, read_priority, |shard, lookup| {
                // A known XID gets its state. Its rows may be absent because it has committed.
                if matches!(lookup, BranchLookup::Unknown) {
                    space_admission?;
                }
                self.start_branch(shard, lookup, id, request, *origin, refusal.is_none())
            })
            .await?
        } else {
            self.with_branch(id, permissions, ReadPriority::Admitted, |shard, lookup| {
                match self.apply_timeout(shard, lookup) {
                    BranchLookup::Active(branch) => {
                        take_token(&branch, &request.branch_token).map(|()| branch)
                    }
                    lookup => Err(self.create_state_error("continue", id, &lookup)),
                }
            })
            .await?
        };
        Ok((branch, Admission { refusal, read_priority, charge }))
    }

    /// Runs the operations, and every wait that must precede the completion's record. An error fails the branch.
    async fn run_call(
        self: &Arc<Self>,
        call: &mut ExecuteCall<'_>,
        branch: &Arc<ActiveBranch>,
        Admission { refusal, read_priority, charge }: Admission<'_>,
    ) -> Result<Execution, RequestError> {
        let mut executor =
            OperationExecutor::new(self, &call.id, &branch.workspace, call.wait_parameters, read_priority);
        drop(charge);
        let results = executor.run_operations(take(&mut call.request.operations)).await;
        refusal.map_or(Ok(()), Err)?;
        let has_completion = call.completion != Completion::Unspecified;
        if has_completion {
            authorize_completion(call.origin.permissions, branch)?;
        }
        let (results, mut large_payload) = (results?, None);
        if has_completion && self.has_large_record(branch) {
            let (context, deadline) =
                (&call.request.coordinator_context, call.wait_parameters.get_deadline());
            large_payload = Box::pin(self.stage_and_admit_record(branch, None, context, deadline)).await?;
        }
        Ok(Execution { results, durable_at: executor.durable_at, large_payload })
    }

    /// Issues the next token, votes, commits in one phase, or rolls back after a failed `execution`.
    fn complete_call(
        &self,
        shard: &mut BranchShard,
        call: &ExecuteCall<'_>,
        coordinator_context: Vec<u8>,
        branch: &Arc<ActiveBranch>,
        execution: Result<Execution, RequestError>,
        rename_target: Option<RenameTarget<'_>>,
    ) -> Result<Reply, RequestError> {
        if branch.workspace.lock().is_finished {
            let lookup =
                BranchLookup::Decided { outcome: Outcome::RolledBack, sequence: 0, is_heuristic: false };
            return Err(RequestError::from_state("continue", &call.id, &lookup));
        }
        let fail_branch = |shard: &mut BranchShard, refusal| {
            if call.completion == Completion::Commit {
                self.space.record_failed_commit();
            }
            self.fail_branch(shard, branch, refusal)
        };
        let Execution { results, durable_at, large_payload } =
            execution.map_err(|refusal| fail_branch(shard, refusal))?;
        let mut branch_token = Vec::new();
        let (state, durable_at) = match call.completion {
            Completion::Unspecified => {
                branch_token = self.issue_token(shard, branch).to_vec();
                (BranchState::Active, durable_at)
            }
            Completion::Prepare => {
                let claimant: CallerPermissions = call.origin.permissions.filter(|_| call.new_id.is_some());
                let log_vote = |shard: &mut BranchShard, branch: &ActiveBranch| {
                    self.claim_new_series(shard, branch, claimant)?;
                    self.prepare_or_roll_back(shard, branch, coordinator_context, Ok(large_payload))
                };
                match rename_target {
                    Some(target) => self.vote_under_new_id(shard, branch, target, log_vote)?,
                    None => log_vote(shard, branch)?,
                }
            }
            Completion::Commit => {
                let sequence = self.log_one_phase_commit(shard, branch, large_payload);
                (BranchState::Committed, sequence.map_err(|refusal| fail_branch(shard, refusal))?)
            }
        };
        let response = ExecuteResponse { results, state: state.into(), branch_token };
        Ok(Reply::new(Response::Execute(response), durable_at))
    }
}
