//! Steps 5 to 7 of a creation, for a two-phase branch beside a commit that may be another manager's.
//!
//! Such a commit does not prove that all of the transaction's votes are in the cuts, so these steps check it. A store
//! waits for the branch's decision, and then every store looks for a vote after its cut. Every vote precedes a commit,
//! so if none is found, the branch may follow its decision. See `journal/bugs/export-starves-across-applications.md`.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::{Instant, timeout_at};

use crate::{
    error::StoreError, format::branch_id::BranchId, node::Node, snapshots::cut::Cut,
    xa::transaction_lookup::find_decided_branches,
};

/// For all branches of a cut together.
const DECISION_TIMEOUT: Duration = Duration::from_millis(500);
/// An older branch is stalled, and delays no snapshot.
const MAX_AWAITED_VOTE_AGE: Duration = Duration::from_secs(10);

/// Returns those of the cut's branches at `branch_indexes` that their managers have decided within the timeout.
pub(super) async fn wait_for_decisions(cut: &Cut, branch_indexes: Vec<usize>) -> Vec<usize> {
    let (now, mut decided_indexes) = (Instant::now(), Vec::new());
    for index in branch_indexes {
        let branch = &cut.branches[index];
        if branch.start_time.is_some_and(|start_time| now < start_time + MAX_AWAITED_VOTE_AGE) {
            let _ = timeout_at(now + DECISION_TIMEOUT, branch.decision.wait()).await;
        }
        if branch.decision.get().is_some_and(|(outcome, _)| !outcome.is_heuristic()) {
            decided_indexes.push(index);
        }
    }
    decided_indexes
}

impl Node {
    /// Returns for each of `ids` whether its transaction may have voted here after `cut`. `start_timestamp` is the
    /// retention clock's before the cut. Blocks.
    pub(super) fn find_late_votes(
        &self,
        cut: &Cut,
        ids: &[BranchId],
        start_timestamp: u32,
    ) -> Result<Vec<bool>, StoreError> {
        let cut_ids = BTreeSet::from_iter(cut.branches.iter().map(|branch| &branch.vote.id));
        // A branch moves from the branch table to the index, and is then released or expires, so that is the order.
        let may_have_late_vote = |id: &BranchId| {
            let transaction_key = id.get_transaction_key();
            let first_id = BranchId::from_parts(id.get_format_id(), id.get_global_id(), &[]);
            let has_late_vote = self.state.branches.lock_each_shard().any(|shard| {
                let votes = shard.prepared.range(&first_id..);
                let mut votes = votes.take_while(|(id, _)| id.get_transaction_key() == transaction_key);
                votes.any(|(_, branch)| branch.sequence > cut.sequence)
            });
            let decided = find_decided_branches(&self.state, None, transaction_key, 0)?;
            let mut outcomes = decided.outcome_sequences.iter();
            Ok(has_late_vote
                || outcomes.any(|(id, sequence)| *sequence > cut.sequence && !cut_ids.contains(id))
                || !decided.is_complete
                || self.state.read_released().find_coverage(transaction_key).is_some()
                || self.retention_clock.get_expiry_timestamp() > start_timestamp)
        };
        ids.iter().map(may_have_late_vote).collect()
    }
}
