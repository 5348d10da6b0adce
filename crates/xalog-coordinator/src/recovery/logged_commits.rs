//! Gets a logged commit accepted by one participant, before it is sent to all without a condition.
//!
//! A process with an older copy of the log may presume the abort, before this one runs or beside it. It rolls back
//! only after it has fenced every vote, and no fenced branch is the first to commit. So any one participant can
//! decide for the commit, and only all of them against it. `model/unmarked.pml` checks that.

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};
use xalog_proto::{BranchState, ErrorCode, Response};

use crate::{
    Decision, StoreKey,
    id::{TransactionId, decode_participant_list},
    messages::build_conditional_commit,
    one_sync::{ResponseResult, call_store, extract_answer},
    participant_states::{Answer, CommitRule, Evidence, Undecided, weigh_evidence},
    state::{CoordinatorState, table::Phase},
};

/// No resolver rolls back a one-sync transaction that has every vote.
fn shows_one_sync_vote(result: &ResponseResult) -> bool {
    let Ok(Response::GetBranch(branch)) = result else { return false };
    branch.in_doubt.as_ref().is_some_and(|vote| decode_participant_list(&vote.coordinator_context).is_some())
}

impl CoordinatorState {
    /// A branch in doubt waits at most `delivery_timeout` for the other answers, so that a node that is down keeps
    /// no committed keys locked on the others. `deadline` is the end of that wait, once it has begun.
    pub(super) async fn check_logged_commit(
        &self,
        id: TransactionId,
        stores: &[StoreKey],
        deadline: &mut Option<Instant>,
    ) -> Result<Decision, Undecided> {
        if id.epoch == self.table.epoch {
            return self.commit_unless_fenced(id, stores).await;
        }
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
            let Ok(next_result) = next_result else { return self.commit_unless_fenced(id, stores).await };
            let Some((store, result)) = next_result else { break };
            if shows_one_sync_vote(&result) {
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
            if answer.is_prepared() {
                self.record_listed_branch(id, store);
            }
            has_accepted_loss |= answer.may_have_lost_records;
            if has_open_branch && deadline.is_none() {
                *deadline = Instant::now().checked_add(self.options.delivery_timeout);
            }
        }
        if !missing_stores.is_empty() {
            return match deadline.filter(|_| has_open_branch && rolled_back_store.is_none()) {
                Some(deadline) if Instant::now() >= deadline => self.commit_unless_fenced(id, stores).await,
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
        match rolled_back_store {
            Some(store) => Ok(self.follow_rollback(id, store)),
            None => self.commit_unless_fenced(id, stores).await,
        }
    }

    /// The first commit may precede the scan that would list the branch.
    fn record_listed_branch(&self, id: TransactionId, store: StoreKey) {
        let mut shard = self.table.lock_shard(id);
        if let Some(participant) = shard.entries.get_mut(&id).and_then(|entry| entry.find_participant(store))
        {
            participant.is_listed = true;
        }
    }

    fn follow_rollback(&self, id: TransactionId, store: StoreKey) -> Decision {
        let store = self.stores.get_or_create_store(store);
        self.report_conflict(id, &store, Decision::Commit, BranchState::RolledBack, false);
        Decision::Rollback
    }

    async fn commit_unless_fenced(
        &self,
        id: TransactionId,
        stores: &[StoreKey],
    ) -> Result<Decision, Undecided> {
        let phase = self.table.lock_shard(id).entries[&id].phase;
        if let Phase::Committing { log_sequence } = phase {
            // If the log has failed, only the next epoch can tell whether the record is durable.
            self.log.wait_until_durable(log_sequence).await.map_err(|_| Undecided::Finished)?;
        }
        let send_commit = |&store: &StoreKey| {
            call_store(self, store, build_conditional_commit(self.id.encode_xid(id)))
                .map(move |result| (store, result))
        };
        let mut results: FuturesUnordered<_> = stores
            .iter()
            .filter(|store| !self.stores.retired_keys.contains(store))
            .map(send_commit)
            .collect();
        let (mut answers, mut missing_stores, mut refusing_store) = (Vec::new(), Vec::new(), None);
        while let Some((store, result)) = results.next().await {
            let is_lost = result.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::UnknownXid));
            let Some(answer) = extract_answer(&result).or(is_lost.then_some(Answer::LOST)) else {
                missing_stores.push(store);
                continue;
            };
            if answer.evidence == Evidence::Committed {
                return Ok(Decision::Commit);
            } else if answer.is_prepared() || answer.evidence == Evidence::RolledBack {
                refusing_store = Some(store);
            }
            answers.push(Some(answer));
        }
        if !missing_stores.is_empty() {
            return Err(Undecided::Unanswered(missing_stores));
        }
        // The process that has fenced the votes sees the same answers.
        Ok(match (refusing_store, weigh_evidence(CommitRule::LogWithoutCommit, &answers).get_decision()) {
            (Some(store), Some(Decision::Rollback)) => self.follow_rollback(id, store),
            _ => Decision::Commit,
        })
    }
}
