//! A snapshot shows the rows of one step between its request and its reply, in all of its reads.

use anyhow::{Result, ensure};
use xalog_proto::{Operation, OperationResult, OutcomeExpiry, Xid};

use super::{
    Fact, Model, Phase, Step,
    branch::Branch,
    locks::Lock,
    rows::{Changes, Evaluation},
};

pub struct SnapshotModel {
    start_step: Step,
    /// The steps that explain every read so far.
    possible_steps: Vec<Step>,
    /// Of the reply to `CreateSnapshot`.
    durable_at: u64,
}

impl Branch {
    /// Whether it is prepared at both steps, and writes a key in `range`.
    fn has_undecided_write(&self, steps: [Step; 2], range: &Lock) -> bool {
        let is_prepared =
            |step| self.list_phases_since(step).next().is_some_and(|(_, phase)| phase == Phase::Prepared);
        steps.into_iter().all(is_prepared) && self.work.changes.list_keys().any(|key| range.contains_key(key))
    }

    /// The commit of a sibling may have expired only if a retention period has passed since the vote.
    fn refuses_read(&self, step: Step, range: &Lock) -> bool {
        OutcomeExpiry::from_format_id(self.xid.format_id) == OutcomeExpiry::AfterRetention
            && self.work.precedes_expiry
            && self.has_undecided_write([0, step], range)
    }
}

impl Model {
    /// Whether the branch `xid` justifies a `LOCK_CONFLICT` of `operation`.
    pub fn explains_conflict(&self, snapshot: &SnapshotModel, operation: &Operation, xid: &Xid) -> bool {
        let range = Lock::from_operation(operation, None);
        self.branch_indexes.get(xid).is_some_and(|&index| {
            let mut steps = snapshot.possible_steps.iter();
            steps.any(|&step| self.branches[index].refuses_read(step, &range))
        })
    }

    pub fn start_snapshot(&self) -> SnapshotModel {
        SnapshotModel { start_step: self.step, possible_steps: Vec::new(), durable_at: 0 }
    }

    pub fn finish_snapshot(&self, snapshot: &mut SnapshotModel, durable_at: u64) {
        (snapshot.possible_steps, snapshot.durable_at) =
            ((snapshot.start_step..=self.step).collect(), durable_at);
    }

    pub fn check_snapshot_read(
        &mut self,
        snapshot: &mut SnapshotModel,
        operation: &Operation,
        result: &OperationResult,
    ) -> Result<()> {
        let (mut revealed_facts, mut last_error) = (None, Ok(()));
        snapshot.possible_steps.retain(|step| {
            self.check_read_at(snapshot.start_step, *step, operation, result)
                .map(|facts| _ = revealed_facts.get_or_insert(facts))
                .map_err(|error| last_error = Err(error.context(format!("{operation:?} got {result:?}"))))
                .is_ok()
        });
        let Some(facts) = revealed_facts else { return last_error };
        self.unacknowledged_facts.extend(facts.into_iter().map(|fact| (snapshot.durable_at, fact)));
        Ok(())
    }

    fn check_read_at(
        &self,
        start_step: Step,
        step: Step,
        operation: &Operation,
        result: &OperationResult,
    ) -> Result<Vec<Fact>> {
        let range = Lock::from_operation(operation, result.resume_key.as_ref());
        let is_refused = self.branches.iter().any(|branch| branch.refuses_read(step, &range));
        ensure!(!is_refused, "a vote from before an expiry must refuse the read");
        let has_undecided_write =
            self.branches.iter().any(|branch| branch.has_undecided_write([start_step, step], &range));
        ensure!(
            result.has_undecided_write == has_undecided_write,
            "has_undecided_write must be {has_undecided_write}"
        );
        let mut evaluation = Evaluation::new(&self.rows, step, step, Changes::default());
        let result = OperationResult { has_undecided_write: false, ..result.clone() };
        evaluation.check_results(std::slice::from_ref(operation), &[result])?;
        Ok(evaluation.observed_commits)
    }
}
