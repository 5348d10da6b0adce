//! A snapshot shows the rows of one step between its request and its reply, in all of its reads.

use anyhow::{Result, ensure};
use xalog_proto::{Operation, OperationResult};

use super::{
    Fact, Model, Phase, Step,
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

impl Model {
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
        let has_undecided_write = self.branches.iter().any(|branch| {
            let is_prepared = |step| {
                branch.list_phases_since(step).next().is_some_and(|(_, phase)| phase == Phase::Prepared)
            };
            let Changes { writes, increments } = &branch.work.changes;
            is_prepared(start_step)
                && is_prepared(step)
                && writes.keys().chain(increments.keys()).any(|key| range.contains_key(key))
        });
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
