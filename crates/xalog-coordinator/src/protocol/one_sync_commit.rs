//! Connects [`crate::one_sync`] to a coordinator's streams and to its table of transactions.
//!
//! Once every vote has been requested, a one-sync transaction leaves the table only with proof of its
//! outcome. Until then no participant's outcome is released, and no scan rolls a branch back.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use tokio::time::{Instant, timeout};
use xalog_client::ClientError;
use xalog_proto::{ErrorCode, Request, Xid};

use crate::{
    Decision, StoreKey, TransactionError,
    id::MAX_VOTER_COUNT,
    one_sync::{OneSyncTransaction, ResponseResult, Transport, Voter},
    protocol::{
        branch_handle::BranchStatus,
        branches::{Branch, BranchSet},
    },
    resolver::run_resolver,
    state::{CoordinatorState, resolution_task::ResolutionTask},
};

impl Transport for CoordinatorState {
    fn list_stores(&self) -> Vec<StoreKey> {
        self.stores
            .stores
            .read()
            .values()
            .filter(|store| store.is_connected())
            .map(|store| store.key)
            .collect()
    }

    fn send_request(&self, key: StoreKey, request: Request) -> Option<BoxFuture<'static, ResponseResult>> {
        let store = self
            .stores
            .stores
            .read()
            .get(&key)
            .filter(|store| store.is_connected() && !self.is_closed())?
            .clone();
        let id = request.get_xid().and_then(|xid| self.id.decode_xid(xid));
        let stream = id.map_or(&store.get_streams()[0], |id| store.get_stream(id));
        let is_rollback = matches!(request, Request::Rollback(_));
        let response = stream.client.send_request(request);
        let record_refusal = move |error: &ClientError| {
            if is_rollback && error.get_code() == Some(ErrorCode::StorageFull) {
                store.refuses_rollbacks.store(true, Ordering::Relaxed);
            }
            if matches!(
                error.get_code(),
                Some(
                    ErrorCode::StorageFull
                        | ErrorCode::DataCorrupted
                        | ErrorCode::StaleStore
                        | ErrorCode::PermissionDenied
                )
            ) {
                *store.last_refusal.lock() = Some(error.to_string());
            }
        };
        Some(response.inspect_err(record_refusal).boxed())
    }
}

pub(crate) async fn run_takeover(shared: Arc<CoordinatorState>, takeover_timeout: Duration) {
    let report_decision = |xid: &Xid, decision: Decision| tracing::info!(%xid, %decision, "resolved another coordinator's transaction");
    match run_resolver(&*shared, takeover_timeout, Some(shared.id), &report_decision).await {}
}

impl BranchSet {
    pub fn list_voters(&self) -> impl ExactSizeIterator<Item = Voter> {
        self.handles.iter().map(|handle| handle.voter)
    }

    /// Whether the transaction can commit in one sync once it has `branches` too.
    ///
    /// A one-sync transaction that is refused needs a recorded rollback on one participant. If none has space for the
    /// owner's, only a resolver ends it, with space that the stores keep for deletes. Presumed abort needs no record.
    pub fn can_commit_in_one_sync(&self, branches: &[Branch]) -> bool {
        let nodes = &self.coordinator.get_shared().nodes;
        let refuses_rollbacks = |branch: &Branch| {
            let store = nodes.get(branch.node_index).and_then(|node| node.store.get());
            store.is_some_and(|store| store.refuses_rollbacks.load(Ordering::Relaxed))
        };
        let is_new =
            |branch: &&Branch| self.handles.iter().all(|handle| handle.node_index != branch.node_index);
        // A store rolls back a branch that has started, even on a full volume.
        let can_record_rollback = !self.handles.is_empty() || !branches.iter().all(refuses_rollbacks);
        can_record_rollback && self.handles.len() + branches.iter().filter(is_new).count() <= MAX_VOTER_COUNT
    }

    /// Call it when every participant has voted.
    pub fn clear_rollback_refusals(&self) {
        let flags = (0..self.handles.len()).map(|index| &self.get_store(index).refuses_rollbacks);
        // Every thread reads these flags, so they are written only when they change.
        flags
            .filter(|flag| flag.load(Ordering::Relaxed))
            .for_each(|flag| flag.store(false, Ordering::Relaxed));
    }

    fn describe_transaction(&self) -> OneSyncTransaction {
        OneSyncTransaction::create_as_owner(
            self.coordinator.get_id().encode_xid(self.id),
            self.list_voters().collect(),
        )
    }

    /// Whether a resolver could find every vote.
    pub fn may_be_committed(&self) -> bool {
        self.has_participant_list
            && self.vote_request_count > 0
            && self.vote_request_count == self.handles.len()
    }

    /// Rolls back unless that is too late, and leaves the rest to recovery.
    pub fn abandon_votes(&self) {
        let (shared, transaction) = (self.coordinator.get_shared(), self.describe_transaction());
        if tokio::runtime::Handle::try_current().is_ok() {
            drop(transaction.roll_back_as_owner(shared));
        }
        let mut shard = shared.table.lock_shard(self.id);
        shard.entries.insert(self.id, shared.start_resolution(self.id, ResolutionTask::OneSync(transaction)));
    }

    /// Tries to roll back after `error`, when every vote has been requested. Returns the decision that holds.
    pub async fn withdraw_votes(
        &mut self,
        error: &mut TransactionError,
    ) -> Result<Decision, TransactionError> {
        let (coordinator, transaction) = (self.coordinator.clone(), self.describe_transaction());
        let (shared, start_time) = (coordinator.get_shared(), Instant::now());
        let decision = transaction.roll_back_as_owner(shared);
        self.flow_control.release_keys(shared);
        let Ok(Some(decision)) = timeout(self.get_outcome_timeout(), decision).await else {
            let xid = &transaction.xid;
            return Err(TransactionError::OutcomeUnknown(format!(
                "no participant of {xid} has confirmed its rollback after: {error}"
            )));
        };
        if decision == Decision::Rollback {
            self.handles.iter_mut().for_each(|handle| handle.status = BranchStatus::Finished);
            self.has_participant_list = false;
            error.shorten_retry_delay(start_time.elapsed());
        }
        Ok(decision)
    }
}
