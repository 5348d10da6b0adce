//! Checks a logged commit of an earlier epoch against its participants before it is resent.
//!
//! A process with an older copy of the log may have run since, presumed the abort, and stopped halfway. It does
//! that only if no participant has committed, and no caller is told of an unmarked commit before one has.

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};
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
    /// A branch in doubt waits at most `delivery_timeout` for the other answers, so that a node that is down keeps
    /// no committed keys locked on the others. `deadline` is the end of that wait, once it has begun.
    pub(super) async fn check_logged_commit(
        &self,
        id: TransactionId,
        stores: &[StoreKey],
        deadline: &mut Option<Instant>,
    ) -> Result<Decision, Undecided> {
        let ask_store = |&store: &StoreKey| self.get_branch(id, store).map(move |result| (store, result));
        let is_retired = |store: &StoreKey| self.stores.retired_keys.contains(store);
        let mut results: FuturesUnordered<_> =
            stores.iter().filter(|store| !is_retired(store)).map(ask_store).collect();
        let (mut missing_stores, mut rolled_back_store) = (Vec::new(), None);
        let (mut has_open_branch, mut has_accepted_loss) = (false, false);
        loop {
            let next_result = match deadline.filter(|_| has_open_branch && rolled_back_store.is_none()) {
                Some(deadline) => timeout_at(deadline, results.next()).await,
                None => Ok(results.next().await),
            };
            let Ok(next_result) = next_result else { return Ok(Decision::Commit) };
            let Some((store, result)) = next_result else { break };
            if shows_marked_vote(&result) {
                return Ok(Decision::Commit);
            }
            let Some(answer) = Answer::from_branch_result(result) else {
                missing_stores.push(store);
                continue;
            };
            match answer.evidence {
                Evidence::Committed | Evidence::Released => return Ok(Decision::Commit),
                Evidence::RolledBack => rolled_back_store = Some(store),
                Evidence::Heuristic(_) => has_open_branch = true,
                Evidence::NotVoted | Evidence::Inconclusive => has_open_branch |= answer.is_listed,
            }
            has_accepted_loss |= answer.may_have_lost_records;
            if has_open_branch && deadline.is_none() {
                *deadline = Instant::now().checked_add(self.options.delivery_timeout);
            }
        }
        if !missing_stores.is_empty() {
            return match deadline.filter(|_| has_open_branch && rolled_back_store.is_none()) {
                Some(deadline) if Instant::now() >= deadline => Ok(Decision::Commit),
                // Without a store to wait for, the caller asks again after its backoff.
                Some(_) => Err(Undecided::Unanswered(Vec::new())),
                None => Err(Undecided::Unanswered(missing_stores)),
            };
        }
        // A retired store may have committed its branch, and so may one whose outcome can expire.
        if has_accepted_loss && !has_open_branch && !stores.iter().any(is_retired) && !id.can_outcome_expire()
        {
            let xid = self.id.encode_xid(id);
            tracing::warn!(%xid, "an accepted loss of data has discarded a commit on every participant");
            self.recovery_results.discarded_xids.lock().push(xid);
            return Ok(Decision::Rollback);
        }
        let Some(store) = rolled_back_store else { return Ok(Decision::Commit) };
        let store = self.stores.get_or_create_store(store);
        self.report_conflict(id, &store, Decision::Commit, BranchState::RolledBack, false);
        Ok(Decision::Rollback)
    }
}
