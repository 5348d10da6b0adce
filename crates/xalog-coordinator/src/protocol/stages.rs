//! Runs a transaction's branches on restarted nodes before its others; see [`crate::scheduling::slow_start`].

use std::time::Instant;

use smallvec::SmallVec;
use xalog_proto::Completion;

use crate::{
    Branch, BranchResults, TransactionError,
    protocol::branches::{BranchSet, ExecuteOptions},
    tuning::MAX_SECOND_STAGE_LOCK_TIMEOUT,
};

/// Handle indexes of the restarted nodes, and of the others.
pub(crate) type Stages = [SmallVec<[usize; 4]>; 2];

impl BranchSet {
    /// Returns `None` unless the transaction has both kinds of node.
    pub fn plan_stages(&self) -> Option<Stages> {
        let is_restarted = |index: &usize| self.get_store(*index).slow_start.is_active(Instant::now);
        if !(0..self.handles.len()).any(|index| is_restarted(&index)) {
            return None;
        }
        let stages: Stages = (0..self.handles.len()).partition::<SmallVec<_>, _>(is_restarted).into();
        stages.iter().all(|stage| !stage.is_empty()).then_some(stages)
    }

    /// Only for the first call, whose branches are in the order of the handles.
    pub async fn execute_in_stages(
        &mut self,
        stages: Stages,
        mut branches: Vec<Branch>,
        completion: Completion,
        options: ExecuteOptions,
    ) -> Result<BranchResults, TransactionError> {
        let [first_branches, second_branches] = stages.each_ref().map(|stage| -> Vec<Branch> {
            let take_branch = |&index: &usize| Branch {
                node_index: branches[index].node_index,
                operations: std::mem::take(&mut branches[index].operations),
            };
            stage.iter().map(take_branch).collect()
        });
        // One window only: waiting for a second would leave the first one's permit unused.
        let _permit = self.get_store(stages[0][0]).slow_start.enter_window().await;
        // The other keys are not claimed: a claim would delay their writers just as a lock does.
        self.wait_for_admission(&first_branches, &stages[0], options).await?;
        let first_policy = self.choose_lock_policy(options, first_branches.len());
        let (is_ordered, lock_timeout) = self.choose_lock_policy(options, self.handles.len());
        let second_policy = (is_ordered, lock_timeout.min(MAX_SECOND_STAGE_LOCK_TIMEOUT));

        let start_time = Instant::now();
        let first_results =
            self.send_branches(first_branches, &stages[0], completion, false, first_policy, options).await?;
        let middle_time = Instant::now();
        let second_results = self
            .send_branches(second_branches, &stages[1], completion, false, second_policy, options)
            .await?;
        let end_time = Instant::now();
        for &index in &stages[0] {
            let latencies = [middle_time - start_time, end_time - middle_time];
            self.get_store(index).slow_start.record_latencies(latencies, end_time);
        }

        let mut results = vec![Vec::new(); branches.len()];
        for (&index, result) in stages.iter().flatten().zip(first_results.into_iter().chain(second_results)) {
            results[index] = result;
        }
        Ok(results)
    }
}
