//! Promises 1 and 4: a branch's state only advances, and only as its clients request.

use xalog_proto::{
    BranchState, ErrorCode, Request, Response,
    RollbackCondition::{UnlessFenced, UnlessVoted},
};

use super::{
    Report, ViolationKind,
    branches::{Branch, Branches, Observation, Phase, State, Step, has_condition},
    sessions::Fences,
};
use crate::history::{Exchange, History, NEVER, Time};

pub fn check_outcomes(history: &History, branches: &Branches, fences: &Fences, report: &mut Report) {
    history.exchanges.iter().for_each(|exchange| check_response_type(exchange, report));
    for branch in &branches.all {
        let find_stop = |after: Time, before: Time| find_node_stop(history, branch.node, after, before);
        branch.observations.iter().for_each(|observation| check_observation(branch, observation, report));
        branch.exchanges.iter().for_each(|exchange| check_decision(branch, exchange, fences, report));
        check_tokens(branch, find_stop, report);
        if branch.prepared_at != NEVER {
            check_prepared_branch(branch, report);
            let has_crossed_restart = find_stop(branch.prepared_at, branch.get_in_doubt_end()).is_some();
            report.add_count("branches prepared", 1);
            report.add_count("votes fenced by a resolver", branch.is_fenced().into());
            report.add_count("branches in doubt across a restart", has_crossed_restart.into());
        }
    }
}

/// The first time that `node` stopped between `after` and `before`.
pub fn find_node_stop(history: &History, node: u32, after: Time, before: Time) -> Option<Time> {
    let later_stops = &history.node_stops[history.node_stops.partition_point(|(time, _)| *time < after)..];
    let mut stops = later_stops.iter().take_while(|(time, _)| *time < before);
    stops.find(|(_, stopped_node)| *stopped_node == node).map(|(time, _)| *time)
}

fn check_response_type(exchange: &Exchange, report: &mut Report) {
    let Some(response) = &exchange.response else { return };
    let is_expected = match (&exchange.request, response) {
        (_, Response::Error(error)) => match error.code() {
            ErrorCode::LockConflict
            | ErrorCode::Overloaded
            | ErrorCode::StorageFull
            | ErrorCode::NotLeader
            | ErrorCode::Unavailable => error.retryable,
            // The workload is valid, and no fault may cost a node an acknowledged record.
            ErrorCode::InvalidArgument | ErrorCode::StaleStore | ErrorCode::DataCorrupted => false,
            code => code != ErrorCode::Unspecified,
        },
        (Request::Execute(request), Response::Execute(response)) => {
            request.operations.len() == response.results.len()
        }
        (Request::Read(request), Response::Read(response)) => {
            request.operations.len() == response.results.len()
        }
        (Request::Commit(_), Response::Commit(response)) => response.state() == BranchState::Committed,
        (Request::Rollback(_), Response::Rollback(response)) => response.state() == BranchState::RolledBack,
        (Request::Prepare(_), Response::Prepare(_))
        | (Request::Recover(_), Response::Recover(_))
        | (Request::ReleaseOutcomes(_), Response::ReleaseOutcomes(_))
        | (Request::GetStoreInfo(_), Response::GetStoreInfo(_))
        | (Request::GetBranch(_), Response::GetBranch(_))
        | (Request::Forget(_), Response::Forget(_)) => true,
        _ => false,
    };
    if !is_expected {
        let message = format!("node {} answered {response:?}", exchange.node);
        report.add_violation(
            ViolationKind::UnexpectedResponse,
            [exchange.sent_at, exchange.received_at],
            message,
        );
    }
}

fn check_observation(branch: &Branch, &Observation { state, exchange }: &Observation, report: &mut Report) {
    let phase = state.get_phase();
    let mut add_violation = |kind, evidence_at: Time, reason: &str| {
        let message = format!("{branch} was reported {state:?} {reason}");
        report.add_violation(kind, [evidence_at, exchange.sent_at, exchange.received_at], message);
    };
    if phase < Phase::Decided && branch.decided_at < exchange.sent_at {
        add_violation(ViolationKind::OutcomeLost, branch.decided_at, "after it was decided");
    } else if phase < Phase::InDoubt && branch.prepared_at < exchange.sent_at {
        add_violation(ViolationKind::PreparedBranchLost, branch.prepared_at, "after it was prepared");
    } else if phase < Phase::Released && branch.release_acknowledged_at < exchange.sent_at {
        add_violation(ViolationKind::WrongRelease, branch.release_acknowledged_at, "after its release");
    }
    if phase == Phase::Decided && Some(state) != branch.outcome {
        add_violation(ViolationKind::OutcomeChanged, branch.decided_at, "after another outcome");
    }
    let (kind, requested_at) = match state {
        State::Prepared | State::ReadOnly => {
            (ViolationKind::UnrequestedDecision, branch.prepare_requested_at)
        }
        State::Committed => (ViolationKind::UnrequestedDecision, branch.commit_requested_at),
        State::RolledBack if branch.prepared_at != NEVER => {
            (ViolationKind::UnrequestedDecision, branch.rollback_requested_at)
        }
        State::Released => (ViolationKind::WrongRelease, branch.release_requested_at),
        _ => return,
    };
    if requested_at > exchange.received_at {
        add_violation(kind, branch.prepared_at, "although no client had requested that");
    }
}

/// A decision for a prepared or decided branch succeeds, unless it contradicts the outcome.
fn check_decision(branch: &Branch, exchange: &Exchange, fences: &Fences, report: &mut Report) {
    let requested = match exchange.request {
        Request::Commit(_) => BranchState::Committed,
        Request::Rollback(_) => BranchState::RolledBack,
        _ => return,
    };
    if branch.prepared_at.min(branch.decided_at) > exchange.sent_at {
        return;
    }
    match &exchange.response {
        Some(Response::Error(error)) => match error.code() {
            ErrorCode::AlreadyDecided if ![requested, BranchState::Unspecified].contains(&error.state()) => {
                report.add_count("contradictory decisions refused", 1);
            }
            ErrorCode::OutcomeReleased => report.add_count("decisions refused after a release", 1),
            ErrorCode::InvalidState if fences.may_be_fenced(exchange) => {}
            ErrorCode::InvalidState
                if error.state() == BranchState::Prepared
                    && (has_condition(exchange, UnlessVoted) || has_condition(exchange, UnlessFenced))
                    && branch.find_first_rollback(UnlessVoted) < exchange.received_at => {}
            // `check_observation` reports an unknown XID.
            ErrorCode::NotLeader | ErrorCode::Unavailable | ErrorCode::UnknownXid => {}
            code => report.add_violation(
                ViolationKind::WrongDecisionResponse,
                [exchange.sent_at, exchange.received_at],
                format!(
                    "the decision {requested:?} for {branch} got {code:?} with state {:?}",
                    error.state()
                ),
            ),
        },
        Some(_) => report.add_count("decisions repeated", (branch.decided_at < exchange.sent_at).into()),
        None => {}
    }
}

fn check_prepared_branch(branch: &Branch, report: &mut Report) {
    for exchange in &branch.exchanges {
        if matches!(&exchange.response, Some(Response::Rollback(response)) if response.was_unknown) {
            let message = format!("{branch} was prepared, yet unknown when it was rolled back");
            report.add_violation(
                ViolationKind::PreparedBranchLost,
                [branch.prepared_at, exchange.received_at],
                message,
            );
        }
    }
    if branch.release_acknowledged_at < branch.get_in_doubt_end() {
        let message = format!("{branch} was released while it was in doubt");
        report.add_violation(
            ViolationKind::WrongRelease,
            [branch.prepared_at, branch.release_acknowledged_at],
            message,
        );
    }
    let requested_contexts = branch.exchanges.iter().filter_map(|exchange| match &exchange.request {
        Request::Execute(request) => Some(&request.coordinator_context),
        Request::Prepare(request) => Some(&request.coordinator_context),
        _ => None,
    });
    let Some(expected_context) = requested_contexts.max_by_key(|context| context.len()) else { return };
    for Observation { exchange, .. } in &branch.observations {
        let listed = match &exchange.response {
            Some(Response::Recover(page)) => {
                page.branches.iter().find(|listed| listed.xid.as_ref() == Some(branch.xid))
            }
            Some(Response::GetBranch(response)) => response.in_doubt.as_ref(),
            _ => None,
        };
        if listed.is_some_and(|listed| listed.coordinator_context != *expected_context) {
            let message =
                format!("{branch} is listed with another coordinator_context than it was prepared with");
            report.add_violation(ViolationKind::WrongListing, [exchange.received_at], message);
        }
    }
}

/// A token is accepted once, and never by a later process than the one that issued it.
fn check_tokens(branch: &Branch, find_stop: impl Fn(Time, Time) -> Option<Time>, report: &mut Report) {
    let steps: Vec<_> = branch.list_answered_steps().collect();
    for (index, step) in steps.iter().enumerate() {
        let token = &step.request.branch_token;
        // A branch that is active at a crash leaves no record, so a copy of its first request starts it anew.
        let starts_active_branch = token.is_empty() && !step.get_issued_token().is_empty();
        let is_copy = |earlier: &&Step| {
            earlier.request.branch_token == *token
                && (!starts_active_branch || earlier.get_issued_token() == step.get_issued_token())
        };
        if let Some(earlier) = steps[..index].iter().find(is_copy) {
            let message = format!("two copies of an Execute took effect on {branch}");
            report.add_violation(
                ViolationKind::RequestExecutedTwice,
                [earlier.received_at, step.received_at],
                message,
            );
        }
        if let Some(issuer) =
            steps.iter().find(|issuer| !token.is_empty() && issuer.get_issued_token() == token)
        {
            check_restart(branch, find_stop(issuer.received_at, step.sent_at), step.received_at, report);
        }
    }
    if let Some(last_step) = branch.completed_steps.last().filter(|step| !step.get_issued_token().is_empty())
    {
        let stopped_at = find_stop(last_step.received_at, branch.prepare_requested_at);
        check_restart(branch, stopped_at, branch.prepared_at, report);
    }
}

fn check_restart(branch: &Branch, stopped_at: Option<Time>, continued_at: Time, report: &mut Report) {
    if let Some(stopped_at) = stopped_at {
        let message = format!("{branch} was active when its node stopped, and continued afterwards");
        report.add_violation(ViolationKind::ActiveBranchSurvivedRestart, [stopped_at, continued_at], message);
    }
}
