//! Checks the replies to requests that name an XID.

use anyhow::{Context, Result, bail, ensure};
use tokio::time::Instant;
use xalog_proto::{
    BranchState, Completion, Error, ErrorCode, ExecuteRequest, ExecuteResponse, GetBranchResponse,
    HeuristicBranch, InDoubtBranch, Operation, Request, Response, operation::Kind,
};

use super::{
    Call, Model, Phase,
    counters::has_empty_bounds,
    locks::{Lock, LockMode, has_conflict, list_upgrades},
    rows::{Evaluation, Failure},
};

impl Model {
    pub(super) fn check_branch_reply(
        &mut self,
        call: &Call,
        index: usize,
        response: &Response,
    ) -> Result<()> {
        let phase = self.branches[index].get_phase();
        match (&call.request, response) {
            (_, Response::Error(error)) => self.check_branch_error(call, index, error),
            (Request::Execute(request), Response::Execute(response)) => {
                match request.operations.first().and_then(|operation| operation.kind.as_ref()) {
                    Some(Kind::DeleteRange(delete)) => {
                        self.check_range_delete(call, index, request, delete, response)
                    }
                    _ => self.check_execute(call, index, request, response),
                }
            }
            (Request::Prepare(request), Response::Prepare(response)) => {
                ensure!(
                    matches!(response.state(), BranchState::Prepared | BranchState::ReadOnly),
                    "not a vote"
                );
                if phase == Phase::Active {
                    self.check_token(index, &request.branch_token)?;
                    self.check_reservations(index)?;
                    let work = &mut self.branches[index].work;
                    work.coordinator_context = request.coordinator_context.clone();
                    let vote =
                        if work.changes.is_empty() { BranchState::ReadOnly } else { BranchState::Prepared };
                    self.enter_phase(index, Phase::from_state(vote, false));
                }
                self.observe_phase(call, index, Phase::from_state(response.state(), false))
            }
            (Request::Commit(request), Response::Commit(response)) => {
                ensure!(response.state() == BranchState::Committed, "state must be COMMITTED");
                if phase == Phase::Prepared {
                    self.decide_branch(index, BranchState::Committed, request.heuristic_reason.as_ref())?;
                }
                self.observe_phase(call, index, Phase::from_state(response.state(), response.heuristic))
            }
            (Request::Rollback(request), Response::Rollback(response)) => {
                ensure!(response.state() == BranchState::RolledBack, "state must be ROLLED_BACK");
                let branch = &mut self.branches[index];
                if phase == Phase::Unknown && branch.work.earliest_timeout.is_none() {
                    ensure!(response.was_unknown, "was_unknown must be set");
                }
                if branch.history.iter().any(|(_, phase)| phase.holds_locks()) {
                    ensure!(!response.was_unknown, "was_unknown must not be set");
                }
                branch.decision.was_unknown.check_value("was_unknown", response.was_unknown)?;
                if phase == Phase::Unknown || phase.holds_locks() {
                    let reason = request.heuristic_reason.as_ref().filter(|_| phase == Phase::Prepared);
                    self.decide_branch(index, BranchState::RolledBack, reason)?;
                }
                self.observe_phase(call, index, Phase::from_state(response.state(), response.heuristic))
            }
            (Request::GetBranch(_), Response::GetBranch(response)) => {
                self.observe_phase(
                    call,
                    index,
                    Phase::from_state(response.state(), response.heuristic.is_some()),
                )?;
                self.check_branch_details(index, response)
            }
            (Request::Forget(_), Response::Forget(_)) => {
                if let Phase::Decided { state, is_heuristic: true } = phase {
                    self.enter_phase(index, Phase::from_state(state, false));
                }
                let phase =
                    self.branches[index].list_phases_since(call.start_step).map(|(_, phase)| phase).find(
                        |phase| matches!(phase, Phase::Unknown | Phase::Decided { is_heuristic: false, .. }),
                    );
                match phase {
                    // The reply does not reveal an ordinary outcome, only the end of a heuristic one.
                    Some(phase)
                        if self.branches[index].history.iter().any(|(_, phase)| phase.is_listed()) =>
                    {
                        self.observe_phase(call, index, phase)
                    }
                    Some(_) => Ok(()),
                    None => self.check_locks_released(index),
                }
            }
            _ => bail!("the response has the wrong type"),
        }
    }

    fn check_token(&self, index: usize, token: &[u8]) -> Result<()> {
        let branch = &self.branches[index];
        ensure!(branch.accepts_token(token), "the branch must refuse token {token:?}");
        ensure!(
            branch.work.latest_timeout.is_none_or(|deadline| Instant::now() <= deadline),
            "the branch has outlived its timeout"
        );
        Ok(())
    }

    fn decide_branch(
        &mut self,
        index: usize,
        state: BranchState,
        heuristic_reason: Option<&String>,
    ) -> Result<()> {
        let fact = self.enter_phase(index, Phase::from_state(state, heuristic_reason.is_some()));
        self.revealed_facts.push(fact);
        let branch = &mut self.branches[index];
        branch.decision.heuristic_reason = heuristic_reason.cloned().unwrap_or_default();
        if state == BranchState::Committed {
            let vote = branch.history.iter().find(|(_, phase)| *phase == Phase::Prepared);
            let vote_step = vote.map_or(self.step, |(step, _)| *step);
            self.rows.apply_changes(&branch.work.changes, vote_step, self.step, fact)?;
        }
        Ok(())
    }

    pub(super) fn check_execute(
        &mut self,
        call: &Call,
        index: usize,
        request: &ExecuteRequest,
        response: &ExecuteResponse,
    ) -> Result<()> {
        self.check_token(index, &request.branch_token)?;
        let changes = std::mem::take(&mut self.branches[index].work.changes);
        let mut evaluation = Evaluation::new(&self.rows, call.start_step, self.step, changes);
        evaluation.check_results(&request.operations, &response.results)?;
        let Evaluation { changes, observed_commits, .. } = evaluation;

        let requested_locks = Lock::from_unflagged_results(&request.operations, &response.results);
        let upgrades = list_upgrades(&requested_locks, &self.branches[index].work.locks);
        let (unlocked_reads, locks): (Vec<_>, Vec<_>) = requested_locks
            .into_iter()
            .chain(upgrades)
            .partition(|lock| lock.mode == LockMode::ReadCommitted);
        self.check_blockers_released(call, &response.results)?;
        for other_index in self.list_branches(Phase::holds_locks) {
            if other_index != index && has_conflict(&locks, &self.branches[other_index].work.locks) {
                self.check_locks_released(other_index)?;
            }
        }
        self.reveal_lock_releases(&locks, self.step, Some(index));
        self.reveal_lock_releases(&unlocked_reads, call.start_step, Some(index));
        self.reveal_reservation_releases(&locks, call.start_step, index);
        self.revealed_facts.extend(&observed_commits);
        self.branches[index].work.changes = changes;
        self.check_reservations(index)?;

        let branch = &mut self.branches[index];
        branch.work.dependencies.extend(observed_commits);
        branch.work.locks.extend(locks);
        branch.work.token = response.branch_token.clone();

        let expected_state = match request.completion() {
            Completion::Unspecified => {
                let token = &response.branch_token;
                ensure!(
                    !token.is_empty() && !branch.issued_tokens.contains(token),
                    "branch_token is not new"
                );
                branch.issued_tokens.push(token.clone());
                if branch.get_phase() == Phase::Unknown {
                    self.enter_phase(index, Phase::Active);
                }
                BranchState::Active
            }
            Completion::Prepare => {
                branch.work.coordinator_context = request.coordinator_context.clone();
                let fact = self.enter_phase(index, Phase::Prepared);
                self.revealed_facts.push(fact);
                BranchState::Prepared
            }
            Completion::Commit => {
                self.decide_branch(index, BranchState::Committed, None)?;
                BranchState::Committed
            }
        };
        ensure!(response.state() == expected_state, "state must be {expected_state:?}");
        Ok(())
    }

    fn check_branch_error(&mut self, call: &Call, index: usize, error: &Error) -> Result<()> {
        let reported_phase = Phase::from_state(error.state(), error.heuristic);
        let is_start = call.get_branch_timeout().is_some();
        let is_justified = match (error.code(), &call.request) {
            (ErrorCode::OutcomeReleased, _) => return self.observe_phase(call, index, Phase::Released),
            (
                ErrorCode::LockConflict | ErrorCode::ConditionFailed | ErrorCode::InvalidArgument,
                Request::Execute(request),
            ) => {
                self.check_failed_operation(call, index, request, error)?;
                reported_phase == Phase::ROLLED_BACK
            }
            (ErrorCode::DuplicateXid, _) => is_start && reported_phase != Phase::Unknown,
            (ErrorCode::UnknownXid, Request::Execute(_) | Request::Prepare(_) | Request::Commit(_)) => {
                !is_start && reported_phase == Phase::Unknown
            }
            // A release rolls back the active branches in its range, and so ends their requests.
            (ErrorCode::AlreadyDecided, Request::Execute(_))
                if reported_phase == Phase::ROLLED_BACK && self.was_released_while_running(call, index) =>
            {
                return self.observe_phase(call, index, Phase::Released);
            }
            (ErrorCode::AlreadyDecided, request) => {
                let Phase::Decided { state, .. } = reported_phase else { bail!("state must be an outcome") };
                match request {
                    Request::Commit(_) => state != BranchState::Committed,
                    Request::Rollback(_) => state != BranchState::RolledBack,
                    request => matches!(request, Request::Execute(_) | Request::Prepare(_)),
                }
            }
            (ErrorCode::InvalidState, Request::Commit(_)) => reported_phase == Phase::Active,
            (ErrorCode::InvalidState, Request::Forget(_)) => reported_phase.holds_locks(),
            (ErrorCode::InvalidState, Request::Execute(_)) if reported_phase == Phase::Prepared => !is_start,
            (ErrorCode::InvalidState, Request::Execute(_) | Request::Prepare(_)) => {
                let branch = &self.branches[index];
                let is_current = call.get_token().is_some_and(|token| branch.accepts_token(token));
                let may_be_consumed = call.has_duplicate || branch.work.abandoned_locks.is_some();
                !is_start && reported_phase == Phase::Active && (!is_current || may_be_consumed)
            }
            _ => false,
        };
        ensure!(is_justified, "the error is not a valid answer to this request");
        self.observe_phase(call, index, reported_phase)
    }

    fn was_released_while_running(&self, call: &Call, index: usize) -> bool {
        let phases: Vec<_> =
            self.branches[index].list_phases_since(call.start_step).map(|(_, phase)| phase).collect();
        matches!(phases[..], [.., Phase::Unknown | Phase::Active, Phase::Released])
    }

    fn check_failed_operation(
        &mut self,
        call: &Call,
        index: usize,
        request: &ExecuteRequest,
        error: &Error,
    ) -> Result<()> {
        if error.code() == ErrorCode::LockConflict {
            let is_range_delete =
                |operation: &Operation| matches!(operation.kind, Some(Kind::DeleteRange(_)));
            ensure!(!request.operations.iter().any(is_range_delete), "a range delete must skip a locked key");
            ensure!(
                call.is_contended || call.has_concurrent_increment,
                "no other request or branch held a conflicting lock"
            );
        } else {
            let failure = Failure::from_error(error, &request.operations)?;
            let operation_index = failure.operation_index;
            let needs_lock = !has_empty_bounds(&request.operations[operation_index]);
            for (blocker_index, _) in
                call.blockers.iter().filter(|blocker| needs_lock && blocker.1 == operation_index)
            {
                self.check_locks_released(*blocker_index)?;
            }
            let observed_commits = (call.start_step..=self.step).find_map(|step| {
                let changes = self.branches[index].work.changes.clone();
                let mut evaluation = Evaluation::new(&self.rows, call.start_step, step, changes);
                let is_explained = evaluation.explains_failure(&request.operations, failure);
                let is_premature = error.code() == ErrorCode::ConditionFailed
                    && evaluation.failed_counter.is_some_and(|id| {
                        self.depends_on_undecided_write(call, step, &id, &evaluation.changes.increments[&id])
                    });
                (is_explained && !is_premature).then_some(evaluation.observed_commits)
            });
            let message =
                "that operation is not the first to fail in every outcome of the undecided branches";
            self.revealed_facts.extend(observed_commits.context(message)?);
        }
        if self.branches[index].accepts_token(&request.branch_token) {
            self.enter_phase(index, Phase::ROLLED_BACK);
        }
        Ok(())
    }

    pub(super) fn check_branch_details(&mut self, index: usize, response: &GetBranchResponse) -> Result<()> {
        ensure!(response.in_doubt.is_some() == (response.state() == BranchState::Prepared), "wrong in_doubt");
        response.in_doubt.iter().try_for_each(|details| self.check_in_doubt_details(index, details))?;
        response.heuristic.iter().try_for_each(|details| self.check_heuristic_details(index, details))
    }

    pub(super) fn check_in_doubt_details(&mut self, index: usize, details: &InDoubtBranch) -> Result<()> {
        let branch = &mut self.branches[index];
        ensure!(details.xid.as_ref() == Some(&branch.xid), "xid must be {}", branch.xid);
        let context = &branch.work.coordinator_context;
        ensure!(details.coordinator_context == *context, "coordinator_context must be {context:?}");
        branch.work.prepare_time.check_value("prepare_time_unix_ms", details.prepare_time_unix_ms)
    }

    pub(super) fn check_heuristic_details(&mut self, index: usize, details: &HeuristicBranch) -> Result<()> {
        // The details are stored as a value. If that is damaged, the reason reports it.
        if self.tolerated_codes.contains(&ErrorCode::DataCorrupted)
            && details.reason.contains(".segment at offset")
        {
            return Ok(());
        }
        let branch = &mut self.branches[index];
        let (reason, context) = (&branch.decision.heuristic_reason, &branch.work.coordinator_context);
        ensure!(details.xid.as_ref() == Some(&branch.xid), "xid must be {}", branch.xid);
        ensure!(details.reason == *reason, "reason must be {reason:?}");
        ensure!(details.coordinator_context == *context, "coordinator_context must be {context:?}");
        branch.decision.time.check_value("decision_time_unix_ms", details.decision_time_unix_ms)
    }
}
