//! Finds the decisions of this coordinator's transactions that have no caller.

use std::sync::{Arc, atomic::Ordering};

use futures::{StreamExt, future::BoxFuture, stream};
use tokio::{sync::mpsc, time::sleep};
use xalog_proto::{ExpectedVote, GetBranchRequest, Request, RollbackCondition, RollbackRequest};

use crate::{
    Decision, StoreKey,
    id::{TransactionId, decode_participant_list},
    messages::add_expected_vote,
    one_sync::{ResponseResult, call_store, extract_answer},
    participant_states::{Answer, CommitRule, Evidence, MissingAnswer, Undecided, collect_decision},
    state::{
        CoordinatorState,
        resolution_task::ResolutionTask,
        table::{Entry, Participant, Phase, Progress},
    },
    tuning::{MAX_RESOLUTION_BACKOFF, MIN_RESOLUTION_BACKOFF},
};

/// The participants of a two-phase transaction need not have equal contexts.
pub(super) fn to_expected_vote(listed_vote: &ExpectedVote) -> ExpectedVote {
    match decode_participant_list(&listed_vote.coordinator_context) {
        Some(_) => listed_vote.clone(),
        None => ExpectedVote { owner: listed_vote.owner.clone(), ..Default::default() },
    }
}

impl CoordinatorState {
    /// Returns the transaction's table entry. The caller holds the lock of its shard.
    pub fn start_resolution(&self, id: TransactionId, resolution: ResolutionTask) -> Entry {
        let stores = resolution.list_stores();
        self.register_participants(&stores);
        // A logged commit waits for no retired store.
        let is_done = |store| {
            matches!(resolution, ResolutionTask::LoggedCommit(_)) && self.stores.retired_keys.contains(store)
        };
        let participants = stores.iter().map(|store| Participant::new(*store, is_done(store))).collect();
        let phase = match resolution {
            ResolutionTask::LoggedCommit(_) => Phase::Committing { log_sequence: 0 },
            _ => Phase::Resolving { is_unprovable: false },
        };
        self.queue_resolution(id, resolution);
        Entry::new(phase, participants)
    }

    /// A participant that the log lacks must be scanned too, before an earlier epoch is released.
    pub(super) fn register_participants(&self, stores: &[StoreKey]) {
        for &store in stores.iter().filter(|store| !self.stores.retired_keys.contains(store)) {
            self.stores.get_or_create_store(store);
        }
    }

    /// The caller holds the lock of the transaction's shard.
    pub fn queue_resolution(&self, id: TransactionId, resolution: ResolutionTask) {
        self.stores.queued_count.fetch_add(1, Ordering::SeqCst);
        // After `close`, the next epoch finds the branches.
        let _ = self.resolution_sender.send((id, resolution));
    }

    pub(super) fn get_branch(
        &self,
        id: TransactionId,
        store: StoreKey,
    ) -> BoxFuture<'static, ResponseResult> {
        call_store(self, store, Request::GetBranch(GetBranchRequest { xid: Some(self.id.encode_xid(id)) }))
    }

    /// Another application can vote under this coordinator's XIDs, on a store that the coordinator has never used.
    pub(super) fn get_expected_vote(&self, id: TransactionId) -> ExpectedVote {
        let shard = self.table.lock_shard(id);
        shard
            .entries
            .get(&id)
            .and_then(|entry| entry.listed_vote.as_deref())
            .map(to_expected_vote)
            .unwrap_or_default()
    }

    /// With `should_fence`, the answer is final: the branch can neither vote nor be the first to commit.
    async fn ask_participant(
        &self,
        id: TransactionId,
        store: StoreKey,
        expected_vote: &ExpectedVote,
        should_fence: bool,
    ) -> Option<Answer> {
        let mut answer = Answer::from_branch_result(self.get_branch(id, store).await)?;
        answer.may_have_lost_records |= answer.evidence == Evidence::NotVoted && id.can_outcome_expire();
        let is_heuristic = matches!(answer.evidence, Evidence::Heuristic(_));
        // `GetBranch` does not show whose outcome it is. The rollback does, and leaves an outcome unchanged.
        let needs_owner_check =
            (answer.evidence == Evidence::Committed || is_heuristic) && !expected_vote.owner.is_empty();
        let needs_fence = should_fence && (answer.is_prepared() || answer.evidence == Evidence::NotVoted);
        if !needs_owner_check && !needs_fence {
            return Some(answer);
        }
        let (xid, condition) = (Some(self.id.encode_xid(id)), RollbackCondition::UnlessVoted.into());
        let request = Request::Rollback(RollbackRequest { xid, condition, ..Default::default() });
        let final_answer = extract_answer(
            &call_store(self, store, add_expected_vote(request, expected_vote.clone())).await,
        )?;
        if is_heuristic {
            // Only `GetBranch` tells a listed heuristic decision from a forgotten one.
            return Some(answer);
        }
        Some(Answer { may_have_lost_records: answer.may_have_lost_records, ..final_answer })
    }

    pub(super) async fn find_two_phase_decision(
        &self,
        id: TransactionId,
        stores: &[StoreKey],
        expected_vote: &ExpectedVote,
    ) -> Result<Decision, Undecided> {
        let commit_rule = if self.epochs.contains_epoch(id.epoch) {
            CommitRule::LogWithoutCommit
        } else {
            CommitRule::LostLog
        };
        let ask_participants = |should_fence| {
            let ask_store = move |&store: &StoreKey| async move {
                self.ask_participant(id, store, expected_vote, should_fence)
                    .await
                    .ok_or(MissingAnswer::Unanswered)
            };
            collect_decision(commit_rule, stores, move |_| stores.iter().map(ask_store).collect())
        };
        // Another copy of the log may have the commit. Fences would defeat it even if this copy decides nothing.
        match ask_participants(false).await? {
            Decision::Commit => Ok(Decision::Commit),
            Decision::Rollback => ask_participants(true).await,
        }
    }

    fn is_store_down(&self, key: StoreKey) -> bool {
        self.stores.stores.read().get(&key).is_none_or(|store| !store.is_connected() || !store.is_available())
    }

    async fn resolve_transaction(&self, id: TransactionId, resolution: ResolutionTask) {
        let (mut backoff, mut is_queued, mut deadline) = (MIN_RESOLUTION_BACKOFF, true, None);
        loop {
            let mut result = match &resolution {
                ResolutionTask::OneSync(transaction) => transaction.find_decision(self).await,
                ResolutionTask::TwoPhase(stores) => {
                    self.find_two_phase_decision(id, stores, &self.get_expected_vote(id)).await
                }
                ResolutionTask::LoggedCommit(stores) => {
                    self.check_logged_commit(id, stores, &mut deadline).await
                }
                ResolutionTask::Separate(vote, resolution) => {
                    return self.resolve_separate_vote(id, vote, resolution).await;
                }
            };
            if !matches!(resolution, ResolutionTask::LoggedCommit(_)) {
                result = self.check_releases(id, &resolution.list_stores(), result).await;
            }
            self.record_resolution(id, &result);
            // Nobody waits for an operator's decision, which a later attempt finds.
            if !matches!(result, Err(Undecided::Unanswered(_))) && std::mem::take(&mut is_queued) {
                self.stores.queued_count.fetch_sub(1, Ordering::SeqCst);
            }
            let awaited_stores = match (result, &resolution) {
                (Ok(_) | Err(Undecided::Finished), _) => return,
                (
                    Err(Undecided::Unanswered(stores)),
                    ResolutionTask::TwoPhase(_) | ResolutionTask::LoggedCommit(_),
                ) => stores,
                _ => Vec::new(),
            };
            loop {
                sleep(backoff).await;
                backoff = (backoff * 2).min(MAX_RESOLUTION_BACKOFF);
                if awaited_stores.is_empty() || !awaited_stores.iter().all(|&store| self.is_store_down(store))
                {
                    break;
                }
            }
        }
    }

    fn record_resolution(&self, id: TransactionId, result: &Result<Decision, Undecided>) {
        let mut shard = self.table.lock_shard(id);
        let entry = shard.entries.get_mut(&id).expect("an entry stays until its resolution has ended");
        let (pending_stores, is_unprovable) = match result {
            Ok(decision) => return self.start_delivery(id, entry, *decision),
            Err(_) if matches!(entry.phase, Phase::Committing { .. }) => return,
            Err(Undecided::Finished) => return shard.finish_transaction(id),
            Err(Undecided::Unanswered(stores)) => (stores, false),
            Err(Undecided::Unprovable(stores)) => (stores, true),
        };
        let phase = Phase::Resolving { is_unprovable };
        if std::mem::replace(&mut entry.phase, phase) != phase && is_unprovable {
            report_unprovable_transaction(&self.id.encode_xid(id));
        }
        for participant in &mut entry.participants {
            let is_pending = pending_stores.contains(&participant.store);
            participant.progress = if is_pending { Progress::Pending } else { Progress::Answered };
        }
    }
}

pub(crate) fn report_unprovable_transaction(xid: &xalog_proto::Xid) {
    tracing::error!(%xid, "the evidence of the transaction's decision is lost; an operator must decide its branches");
}

pub(crate) async fn run_resolutions(
    shared: Arc<CoordinatorState>,
    mut receiver: mpsc::UnboundedReceiver<(TransactionId, ResolutionTask)>,
) {
    let resolutions = stream::poll_fn(|context| receiver.poll_recv(context));
    resolutions
        .for_each_concurrent(None, |(id, resolution)| shared.resolve_transaction(id, resolution))
        .await;
}
