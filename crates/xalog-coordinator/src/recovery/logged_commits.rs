//! Checks a logged commit of an earlier epoch against its participants before it is resent.
//!
//! A process with an older copy of the log may have run since, presumed the abort, and stopped halfway. It does
//! that only if no participant has committed, and no caller is told of an unmarked commit before one has.

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use xalog_proto::{BranchState, Response};

use crate::{
    Decision, StoreKey,
    id::{TransactionId, decode_marked_context},
    inquiry::{Answer, Evidence, Undecided},
    one_sync::ResponseResult,
    shared::Shared,
};

/// No resolver rolls back a marked transaction that has every vote.
fn shows_marked_vote(result: &ResponseResult) -> bool {
    let Ok(Response::GetBranch(branch)) = result else { return false };
    branch.in_doubt.as_ref().is_some_and(|vote| decode_marked_context(&vote.coordinator_context).is_some())
}

impl Shared {
    pub(super) async fn check_logged_commit(
        &self,
        id: TransactionId,
        stores: &[StoreKey],
    ) -> Result<Decision, Undecided> {
        let ask_store = |&store: &StoreKey| self.get_branch(id, store).map(move |result| (store, result));
        let mut results: FuturesUnordered<_> = stores.iter().map(ask_store).collect();
        let (mut missing_stores, mut rolled_back_store) = (Vec::new(), None);
        while let Some((store, result)) = results.next().await {
            if shows_marked_vote(&result) {
                return Ok(Decision::Commit);
            }
            match Answer::from_branch_result(result) {
                None => missing_stores.push(store),
                Some(Answer { evidence: Evidence::Committed | Evidence::Released, .. }) => {
                    return Ok(Decision::Commit);
                }
                Some(Answer { evidence: Evidence::RolledBack, may_have_lost_records: false, .. }) => {
                    rolled_back_store = Some(store)
                }
                Some(_) => {}
            }
        }
        if !missing_stores.is_empty() {
            return Err(Undecided::Unanswered(missing_stores));
        }
        let Some(store) = rolled_back_store else { return Ok(Decision::Commit) };
        let store = self.stores.get_or_create_store(store);
        self.report_conflict(id, &store, Decision::Commit, BranchState::RolledBack, false);
        Ok(Decision::Rollback)
    }
}
