//! Runs a transaction's branches on slow, restarted or recently silent nodes before its others.
//!
//! Their siblings would otherwise hold their locks for as long as the slowest branch takes, and delay transactions
//! that never use that node. The second stage bypasses the key queues, so this applies only to transactions that
//! are retried. See `journal/slow-store.md`.

use std::time::Instant;

use smallvec::SmallVec;
use xalog_proto::Completion;

use crate::{
    Branch, BranchResults, TransactionError,
    protocol::branches::{BranchSet, ExecuteOptions},
    scheduling::latency::is_much_faster,
    tuning::MAX_SECOND_STAGE_LOCK_TIMEOUT,
};

/// Handle indexes of the slow nodes, and of the others.
pub(crate) type Stages = [SmallVec<[usize; 4]>; 2];

impl BranchSet {
    /// Returns `None` unless the transaction has both kinds of node.
    pub fn plan_stages(&self, silent_node_index: Option<usize>) -> Option<Stages> {
        let get_latency = |index: usize| self.get_store(index).latency.get_latency();
        let max_latency = (0..self.handles.len()).map(get_latency).max()?;
        self.partition_handles(|&index| self.get_store(index).slow_start.is_active(Instant::now))
            .or_else(|| self.partition_handles(|&index| !is_much_faster(get_latency(index), max_latency)))
            // The attempt waits for that node however long it is silent, so it should hold no other node's locks.
            .or_else(|| {
                let node_index = silent_node_index?;
                self.partition_handles(|&index| self.handles[index].node_index == node_index)
            })
    }

    fn partition_handles(&self, is_slow: impl Fn(&usize) -> bool) -> Option<Stages> {
        let stages: Stages = (0..self.handles.len()).partition::<SmallVec<_>, _>(is_slow).into();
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

        let first_results =
            self.send_branches(first_branches, &stages[0], completion, false, first_policy, options).await?;
        let second_results = self
            .send_branches(second_branches, &stages[1], completion, false, second_policy, options)
            .await?;

        let mut results = vec![Vec::new(); branches.len()];
        for (&index, result) in stages.iter().flatten().zip(first_results.into_iter().chain(second_results)) {
            results[index] = result;
        }
        Ok(results)
    }
}
