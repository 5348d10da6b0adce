//! Resolves a listed vote that has another owner or context than the vote from which its XID's entry was created.
//!
//! Under access rules, another application can vote under this coordinator's XID on a store that the coordinator has
//! never used. A scan cannot tell which of two votes is the coordinator's, or whether their owners are one application.
//! So each vote is resolved with its own participants and `ExpectedVote`, and no store releases the XID meanwhile. If
//! both belong to one transaction, they reach the same decision, as any two resolvers do.

use std::sync::atomic::Ordering;

use futures::future::join_all;
use tokio::time::sleep;
use xalog_proto::ExpectedVote;

use crate::{
    Decision, StoreKey,
    id::TransactionId,
    messages::{Acknowledgement, add_expected_vote, build_decision_request},
    one_sync::call_store,
    participant_states::Undecided,
    recovery::resolution::to_expected_vote,
    state::{CoordinatorState, recovery_results::UnresolvedTransaction, resolution_task::ResolutionTask},
    tuning::{MAX_RESOLUTION_BACKOFF, MIN_RESOLUTION_BACKOFF},
};

impl CoordinatorState {
    /// The caller holds the lock of the transaction's shard, and has added `vote` to its `separate_votes`.
    pub(super) fn start_separate_resolution(
        &self,
        id: TransactionId,
        vote: ExpectedVote,
        resolution: ResolutionTask,
    ) {
        self.register_participants(&resolution.list_stores());
        self.queue_resolution(id, ResolutionTask::Separate(vote, resolution.into()));
    }

    /// Returns the stores that have not answered, or `None` if no branch is listed any more. A heuristic decision is
    /// listed until the XID's entry, or an operator, forgets it.
    async fn send_separate_decision(
        &self,
        id: TransactionId,
        decision: Decision,
        stores: &[StoreKey],
        expected_vote: &ExpectedVote,
    ) -> Option<Vec<StoreKey>> {
        let send_decision = async |&store: &StoreKey| {
            let request = build_decision_request(decision, self.id.encode_xid(id));
            let response = call_store(self, store, add_expected_vote(request, expected_vote.clone()));
            (store, Acknowledgement::from_response(response.await))
        };
        let stores = stores.iter().filter(|store| !self.stores.retired_keys.contains(store));
        let (mut pending_stores, mut has_heuristic) = (Vec::new(), false);
        for (store, result) in join_all(stores.map(send_decision)).await {
            match result {
                Ok(Acknowledgement::Plain | Acknowledgement::Released) => {}
                Ok(Acknowledgement::Heuristic) => has_heuristic = true,
                Ok(Acknowledgement::Contrary { state, is_heuristic }) => {
                    self.report_conflict(
                        id,
                        &self.stores.get_or_create_store(store),
                        decision,
                        state,
                        is_heuristic,
                    );
                    has_heuristic |= is_heuristic;
                }
                Err(_) => pending_stores.push(store),
            }
        }
        (has_heuristic || !pending_stores.is_empty()).then_some(pending_stores)
    }

    pub(super) async fn resolve_separate_vote(
        &self,
        id: TransactionId,
        vote: &ExpectedVote,
        resolution: &ResolutionTask,
    ) {
        let (key, stores, expected_vote) =
            ((id, vote.clone()), resolution.list_stores(), to_expected_vote(vote));
        let (mut backoff, mut is_queued, mut decision) = (MIN_RESOLUTION_BACKOFF, true, None);
        loop {
            let mut result = match (decision, resolution) {
                (Some(decision), _) => Ok(decision),
                (None, ResolutionTask::OneSync(transaction)) => transaction.find_decision(self).await,
                (None, _) => self.find_two_phase_decision(id, &stores, &expected_vote).await,
            };
            if decision.is_none() {
                result = self.check_releases(id, &stores, result).await;
            }
            decision = result.as_ref().ok().copied();
            let is_unprovable = matches!(result, Err(Undecided::Unprovable(_)));
            let pending_stores = match result {
                Ok(decision) => self.send_separate_decision(id, decision, &stores, &expected_vote).await,
                Err(Undecided::Unanswered(stores) | Undecided::Unprovable(stores)) => Some(stores),
                Err(Undecided::Finished) => None,
            };
            let Some(pending_stores) = pending_stores else { break };
            let awaits_operator = is_unprovable || (decision.is_some() && pending_stores.is_empty());
            let status = (is_unprovable || !pending_stores.is_empty()).then(|| UnresolvedTransaction {
                xid: self.id.encode_xid(id),
                decision,
                pending_stores,
                is_unprovable,
            });
            self.table.lock_shard(id).separate_votes.insert(key.clone(), status);
            if awaits_operator && std::mem::take(&mut is_queued) {
                self.stores.queued_count.fetch_sub(1, Ordering::SeqCst);
            }
            sleep(backoff).await;
            backoff = (backoff * 2).min(MAX_RESOLUTION_BACKOFF);
        }
        self.table.lock_shard(id).separate_votes.remove(&key);
        self.stores.queued_count.fetch_sub(is_queued.into(), Ordering::SeqCst);
    }
}
