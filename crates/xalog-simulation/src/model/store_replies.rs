//! Checks the replies to requests that do not name an XID.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use xalog_proto::{
    ErrorCode, HistoryPoint, ReadRequest, ReadResponse, RecoverResponse, ReleaseOutcomesRequest, Request,
    Response,
};

use super::{
    Call, Fact, Model, Phase,
    locks::Lock,
    rows::{Changes, Evaluation, Failure},
};

impl Model {
    pub(super) fn check_store_reply(&mut self, call: &Call, response: &Response) -> Result<()> {
        match (&call.request, response) {
            (Request::Read(request), Response::Read(response)) => self.check_read(call, request, response),
            (Request::Read(_), Response::Error(error)) if error.code() == ErrorCode::LockConflict => {
                ensure!(call.is_contended, "no other request or branch held a conflicting lock");
                Ok(())
            }
            (Request::Read(request), Response::Error(error))
                if error.code() == ErrorCode::ConditionFailed =>
            {
                let failure = Failure::from_error(error, &request.operations)?;
                let observed_commits = (call.start_step..=self.step).find_map(|step| {
                    let mut evaluation =
                        Evaluation::new(&self.rows, call.start_step, step, Changes::default());
                    evaluation
                        .explains_failure(&request.operations, failure)
                        .then_some(evaluation.observed_commits)
                });
                self.revealed_facts
                    .extend(observed_commits.context("that operation is not the first to fail")?);
                Ok(())
            }
            (Request::Recover(_), Response::Recover(response)) => self.check_listing(call, response),
            (Request::ReleaseOutcomes(request), Response::ReleaseOutcomes(_)) => {
                for index in self.list_branches_in_range(request) {
                    let branch = &self.branches[index];
                    ensure!(!branch.get_phase().is_listed(), "{} is {:?}", branch.xid, branch.get_phase());
                    if branch.get_phase() != Phase::Released {
                        self.enter_phase(index, Phase::Released);
                    }
                    self.observe_phase(call, index, Phase::Released)?;
                }
                Ok(())
            }
            (Request::ReleaseOutcomes(request), Response::Error(error))
                if error.code() == ErrorCode::InvalidState =>
            {
                let was_listed = |index: usize| {
                    self.branches[index]
                        .list_phases_since(call.start_step)
                        .any(|(_, phase)| phase.is_listed())
                };
                ensure!(
                    self.list_branches_in_range(request).into_iter().any(was_listed),
                    "the range is finished"
                );
                Ok(())
            }
            (Request::GetStoreInfo(_), Response::GetStoreInfo(response)) => {
                let point = response.point.as_ref().context("point must be set")?;
                let get_order = |point: &HistoryPoint| (point.incarnation, point.synced_position);
                if let Request::GetStoreInfo(request) = &call.request
                    && let Some(known) = &request.known_point
                {
                    ensure!(point.store_id == known.store_id, "store_id changed");
                    ensure!(get_order(point) >= get_order(known), "the point precedes known_point");
                }
                Ok(())
            }
            _ => bail!("the response is not a valid answer to this request"),
        }
    }

    /// Records a point from an acknowledged reply.
    pub fn set_history_point(&mut self, point: Option<HistoryPoint>) {
        self.history_point = point;
    }

    fn list_branches_in_range(&self, range: &ReleaseOutcomesRequest) -> Vec<usize> {
        let is_in_range = |index: &usize| {
            let xid = &self.branches[*index].xid;
            xid.format_id == range.format_id
                && (&range.start_id..&range.end_id).contains(&&xid.global_transaction_id)
        };
        (0..self.branches.len()).filter(is_in_range).collect()
    }

    fn check_read(&mut self, call: &Call, request: &ReadRequest, response: &ReadResponse) -> Result<()> {
        let is_flagged = response.results.iter().any(|result| result.has_undecided_write);
        ensure!(call.is_contended || !is_flagged, "has_undecided_write is set without a writer");
        let mut result = Ok(Vec::new());
        for step in call.start_step..=self.step {
            let mut evaluation = Evaluation::new(&self.rows, call.start_step, step, Changes::default());
            result = evaluation
                .check_results(&request.operations, &response.results)
                .map(|()| evaluation.observed_commits);
            if result.is_ok() {
                break;
            }
        }
        self.revealed_facts.extend(result?);
        let locks = Lock::from_unflagged_results(&request.operations, &response.results);
        self.reveal_lock_releases(&locks, call.start_step, None);
        self.check_blockers_released(call, &response.results)
    }

    fn check_listing(&mut self, call: &Call, response: &RecoverResponse) -> Result<()> {
        let (mut in_doubt_indexes, mut heuristic_indexes) = (BTreeSet::new(), BTreeSet::new());
        for details in &response.branches {
            let index = self.find_branch(details.xid.as_ref())?;
            ensure!(in_doubt_indexes.insert(index), "{:?} is listed twice", details.xid);
            self.observe_phase(call, index, Phase::Prepared)?;
            self.check_in_doubt_details(index, details)?;
        }
        for details in &response.heuristic_branches {
            let index = self.find_branch(details.xid.as_ref())?;
            ensure!(heuristic_indexes.insert(index), "{:?} is listed twice", details.xid);
            self.observe_phase(call, index, Phase::from_state(details.state(), true))?;
            self.check_heuristic_details(index, details)?;
        }
        for (branch_index, branch) in self.branches.iter().enumerate() {
            if in_doubt_indexes.contains(&branch_index) || heuristic_indexes.contains(&branch_index) {
                continue;
            }
            let (start_index, start_phase) =
                branch.list_phases_since(call.start_step).next().context("no phase")?;
            let history_index = start_index + usize::from(start_phase.is_listed());
            ensure!(history_index < branch.history.len(), "{} is {start_phase:?} but not listed", branch.xid);
            // The omission reveals that the branch is no longer in doubt.
            if branch.history[..history_index].iter().any(|(_, phase)| phase.is_listed()) {
                self.revealed_facts.push(Fact { branch_index, history_index });
            }
        }
        Ok(())
    }
}
