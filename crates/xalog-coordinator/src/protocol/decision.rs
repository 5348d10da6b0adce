//! Phase two: logs a decision and delivers it.

use std::{sync::atomic::Ordering, time::Duration};

use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};
use xalog_platform::prefetch::prefetch_for_write;
use xalog_proto::Xid;

use crate::{
    Decision, TransactionError,
    messages::{Acknowledgement, build_decision_request},
    protocol::{
        branch_handle::{BranchHandle, BranchStatus},
        branches::BranchSet,
    },
    state::{
        decision_log::Record,
        resolution_task::ResolutionTask,
        table::{Participant, Phase, Progress},
    },
    tuning::OUTCOME_QUERY_INTERVAL,
};

/// How far a decision has got. Either way it is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Every participant has acknowledged it.
    Complete,
    /// A participant has not; its branch keeps its locks until recovery reaches it.
    Pending,
}

/// A rollback is neither logged nor remembered: a scan finds whatever this call does not reach. Until
/// `resend_timeout`, one that a group's leader has not answered is sent to its successor.
pub(crate) async fn roll_back_branches(
    mut branch_set: Box<BranchSet>,
    resend_timeout: Duration,
) -> Result<Delivery, TransactionError> {
    if branch_set.coordinator.get_shared().is_closed() {
        return Ok(Delivery::Pending);
    }
    branch_set.send_decision(Decision::Rollback);
    branch_set.handles.iter_mut().for_each(|handle| handle.status = BranchStatus::Finished);
    let mut responses = std::mem::take(&mut branch_set.responses);
    let shared = branch_set.coordinator.get_shared();
    let (mut delivery, mut has_conflict) = (Delivery::Complete, false);
    let mut stores_to_scan = Vec::new();
    let start_time = Instant::now();
    while let Some((tag, mut response)) = responses.receive_response().await {
        let store = branch_set.get_store(tag as usize);
        let client = &branch_set.get_stream(tag as usize).decision_client;
        if response.as_ref().is_err_and(|error| error.is_retryable() && client.is_group())
            && let Some(remaining_time) = resend_timeout.checked_sub(start_time.elapsed())
        {
            let request = build_decision_request(Decision::Rollback, shared.id.encode_xid(branch_set.id));
            let resend = client.resend_after_failover(|| client.send_request(request.clone()));
            response = Box::pin(timeout(remaining_time, resend)).await.unwrap_or(response);
        }
        match Acknowledgement::from_response(response) {
            Ok(Acknowledgement::Plain | Acknowledgement::Released) => continue,
            Ok(Acknowledgement::Heuristic) => {}
            Ok(Acknowledgement::Contrary { state, is_heuristic }) => {
                shared.report_conflict(branch_set.id, store, Decision::Rollback, state, is_heuristic);
                has_conflict = true;
            }
            Err(_) => delivery = Delivery::Pending,
        }
        stores_to_scan.push(store);
    }
    // A scan skips a transaction that is still in the table.
    if !stores_to_scan.is_empty() {
        shared.table.lock_shard(branch_set.id).finish_transaction(branch_set.id);
        stores_to_scan.into_iter().for_each(|store| _ = store.request_scan());
    }
    if has_conflict {
        Err(TransactionError::Conflict(shared.recovery_results.list_conflicts(branch_set.id)))
    } else {
        Ok(delivery)
    }
}

/// A transaction with every vote. Recovery leaves it alone while it exists; dropping it rolls it back.
pub struct PreparedTransaction(Box<BranchSet>);

impl PreparedTransaction {
    pub(crate) fn new(branch_set: Box<BranchSet>) -> Self {
        let participants = branch_set.handles.iter().enumerate().map(|(index, handle)| {
            Participant::new(branch_set.get_store(index).key, handle.status == BranchStatus::Finished)
        });
        if let Some(entry) = branch_set
            .coordinator
            .get_shared()
            .table
            .lock_shard(branch_set.id)
            .entries
            .get_mut(&branch_set.id)
        {
            entry.phase = Phase::Prepared;
            entry.participants.extend(participants);
        }
        Self(branch_set)
    }

    pub fn get_xid(&self) -> Xid {
        self.0.coordinator.get_id().encode_xid(self.0.id)
    }

    /// Syncs the decision, sends it, and returns as [`DecidedTransaction::deliver`] does.
    /// If the future is dropped after its first poll, the commit continues in the background.
    pub async fn commit(self) -> Result<Delivery, TransactionError> {
        self.decide_commit().await?.deliver().await
    }

    pub async fn rollback(self) -> Result<Delivery, TransactionError> {
        let delivery_timeout = self.0.coordinator.get_shared().options.delivery_timeout;
        roll_back_branches(self.0, delivery_timeout).await
    }

    /// Leaves the branches in doubt, with their locks, until the next epoch rolls them back.
    pub fn leave_undecided(mut self) {
        self.0.keeps_entry = true;
    }

    /// The first half of `commit`, for fault tests. A copy of the log can still roll the transaction back.
    #[cfg(feature = "testing")]
    #[doc(hidden)]
    pub async fn log_commit(self) -> Result<DecidedTransaction, TransactionError> {
        self.decide_commit().await
    }

    /// A two-phase commit is then durable and not sent. It must not be reported before its delivery, because the
    /// decision log has its only copy.
    pub(crate) async fn decide_commit(self) -> Result<DecidedTransaction, TransactionError> {
        let mut branch_set = self.0;
        if !branch_set.has_participant_list && !branch_set.coordinator.get_shared().can_log_commits() {
            return Err(TransactionError::Closed);
        }
        if branch_set.handles.iter().all(|handle| handle.status == BranchStatus::Finished) {
            branch_set.has_participant_list = false;
            return Ok(CommitDelivery { branch_set, is_undelivered: false, is_sent: false }.into());
        }
        branch_set.keeps_entry = true;
        let mut decided = CommitDelivery { branch_set, is_undelivered: true, is_sent: false };
        if decided.branch_set.has_participant_list {
            decided.send_commits();
            decided.append_commit();
            return Ok(decided.into());
        }
        let log_sequence = decided.append_commit();
        let shared = decided.branch_set.coordinator.get_shared();
        let result = if shared.options.syncs_inline {
            // Boxed because it would enlarge every transaction's future.
            Box::pin(shared.log.wait_until_durable(log_sequence)).await
        } else {
            shared.durable.wait_for(log_sequence).await
        };
        prefetch_for_write(&*decided.branch_set);
        if let Err(error) = result {
            shared.has_log_failed.store(true, Ordering::Release);
            return Err(TransactionError::OutcomeUnknown(format!("the decision log has stopped: {error}")));
        }
        Ok(decided.into())
    }
}

/// A committed transaction whose participants have not acknowledged that. Dropping it delivers the
/// decision in the background.
pub struct DecidedTransaction(Option<DeliveryState>);

enum DeliveryState {
    Open(CommitDelivery),
    Ended(Box<Xid>, Delivery),
}

impl From<CommitDelivery> for DecidedTransaction {
    fn from(delivery: CommitDelivery) -> Self {
        Self(Some(DeliveryState::Open(delivery)))
    }
}

impl Drop for DecidedTransaction {
    /// Recovery would send each commit a second time.
    fn drop(&mut self) {
        if let Some(DeliveryState::Open(delivery)) = self.0.take()
            && delivery.is_sent
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(delivery.deliver_decision());
        }
    }
}

impl DecidedTransaction {
    pub fn get_xid(&self) -> Xid {
        match self.0.as_ref().expect("only deliver and drop take the delivery") {
            DeliveryState::Open(delivery) => delivery.get_xid(),
            DeliveryState::Ended(xid, _) => Xid::clone(xid),
        }
    }

    /// Returns after the last acknowledgement or `delivery_timeout`. A two-phase transaction waits up to
    /// `request_timeout` for the first one, and fails with `OutcomeUnknown` without it.
    pub async fn deliver(mut self) -> Result<Delivery, TransactionError> {
        match self.0.take().expect("only deliver and drop take the delivery") {
            DeliveryState::Open(delivery) => delivery.deliver_decision().await,
            DeliveryState::Ended(_, delivery) => Ok(delivery),
        }
    }

    /// [`Self::deliver`] ahead of the caller's own call, which gets the same result.
    pub(crate) async fn deliver_early(self) -> Result<Self, TransactionError> {
        let xid = self.get_xid().into();
        Ok(Self(Some(DeliveryState::Ended(xid, self.deliver().await?))))
    }
}

struct CommitDelivery {
    branch_set: Box<BranchSet>,
    /// This value, not recovery, is responsible for delivery.
    is_undelivered: bool,
    is_sent: bool,
}

impl Drop for CommitDelivery {
    fn drop(&mut self) {
        if self.is_undelivered {
            drop(self.hand_over_to_recovery());
        }
    }
}

impl CommitDelivery {
    fn get_xid(&self) -> Xid {
        self.branch_set.coordinator.get_id().encode_xid(self.branch_set.id)
    }

    fn send_commits(&mut self) {
        if !self.is_sent && !self.branch_set.coordinator.get_shared().is_closed() {
            self.branch_set.send_decision(Decision::Commit);
            self.is_sent = true;
        }
    }

    /// Returns the sequence number that must be durable before a `Commit` is sent.
    fn append_commit(&self) -> u64 {
        let BranchSet { coordinator, id, handles, .. } = &*self.branch_set;
        let participants = (0..handles.len()).map(|index| {
            (self.branch_set.get_store(index).key, self.branch_set.get_stream(index).get_point())
        });
        let record = Record::Commit { id: *id, participants: participants.collect() }.encode();
        let shared = coordinator.get_shared();
        // Appended under the shard's lock: compaction must find the entry of every appended record.
        let mut shard = shared.table.lock_shard(*id);
        let log_sequence = if self.branch_set.has_participant_list {
            shard.deferred_records.push(record);
            0
        } else {
            shared.log.append(&record).sequence
        };
        let entry = shard.entries.get_mut(id).expect("only its owner removes a prepared transaction");
        entry.phase = Phase::Committing { log_sequence };
        log_sequence
    }

    /// The receiver wakes when every participant has responded.
    fn hand_over_to_recovery(&mut self) -> oneshot::Receiver<()> {
        self.is_undelivered = false;
        let (shared, id) = (self.branch_set.coordinator.get_shared(), self.branch_set.id);
        let (sender, receiver) = oneshot::channel();
        let mut shard = shared.table.lock_shard(id);
        let writer_count = shard.entries[&id].list_pending_stores().count();
        for (index, handle) in self.branch_set.handles.iter().enumerate() {
            if handle.status == BranchStatus::Finished {
                shard.record_progress(id, self.branch_set.get_store(index).key, Progress::Done);
            }
        }
        if let Some(entry) = shard.entries.get_mut(&id) {
            entry.waiter = Some(sender);
            // A store's queue sends commits without a condition, so one participant must have accepted the commit.
            if self.branch_set.has_participant_list || entry.list_pending_stores().count() < writer_count {
                entry.list_pending_stores().for_each(|store| shared.stores.enqueue_transaction(store, id));
            } else {
                shared.queue_resolution(
                    id,
                    ResolutionTask::LoggedCommit(entry.list_pending_stores().collect()),
                );
            }
        }
        receiver
    }

    /// The result while no participant has acknowledged the commit. A two-phase one then exists only in the
    /// decision log, and recovery with an older copy of that would roll it back.
    fn report_unacknowledged(&self) -> Result<Delivery, TransactionError> {
        if self.branch_set.has_participant_list {
            return Ok(Delivery::Pending);
        }
        Err(TransactionError::OutcomeUnknown(format!(
            "the commit of {} is logged and will be resent, but no participant has acknowledged it",
            self.get_xid()
        )))
    }

    async fn deliver_decision(mut self) -> Result<Delivery, TransactionError> {
        if !self.is_undelivered {
            return Ok(Delivery::Complete);
        }
        self.send_commits();
        if !self.is_sent {
            return self.report_unacknowledged();
        }
        let is_open = |handle: &&BranchHandle| handle.status != BranchStatus::Finished;
        let writer_count = self.branch_set.handles.iter().filter(is_open).count();
        let start_time = Instant::now();
        let mut is_complete = true;
        while let Some((handle_index, response)) = self.branch_set.receive_response().await {
            match Acknowledgement::from_response(response) {
                Ok(Acknowledgement::Plain) => {
                    self.branch_set.handles[handle_index].status = BranchStatus::Finished
                }
                Ok(Acknowledgement::Contrary { state, is_heuristic }) => {
                    let BranchSet { coordinator, id, .. } = &*self.branch_set;
                    let store = self.branch_set.get_store(handle_index);
                    coordinator.get_shared().report_conflict(
                        *id,
                        store,
                        Decision::Commit,
                        state,
                        is_heuristic,
                    );
                    is_complete = false;
                }
                _ => is_complete = false,
            }
        }
        let id = self.branch_set.id;
        if is_complete {
            self.is_undelivered = false;
            let shared = self.branch_set.coordinator.get_shared();
            shared.table.lock_shard(id).finish_transaction(id);
            return Ok(Delivery::Complete);
        }
        // Resending, and everything heuristic, is recovery's job.
        let mut receiver = self.hand_over_to_recovery();
        let shared = self.branch_set.coordinator.get_shared();
        let remaining_time = shared.options.delivery_timeout.saturating_sub(start_time.elapsed());
        let mut is_delivered = timeout(remaining_time, &mut receiver).await.is_ok();
        let count_pending_stores = || {
            shared
                .table
                .lock_shard(id)
                .entries
                .get(&id)
                .map_or(0, |entry| entry.list_pending_stores().count())
        };
        while !is_delivered && !self.branch_set.has_participant_list && count_pending_stores() >= writer_count
        {
            if shared.is_closed() || start_time.elapsed() >= shared.options.request_timeout {
                return self.report_unacknowledged();
            }
            is_delivered = timeout(OUTCOME_QUERY_INTERVAL, &mut receiver).await.is_ok();
        }
        match shared.recovery_results.list_conflicts(id) {
            conflicts if !conflicts.is_empty() => Err(TransactionError::Conflict(conflicts)),
            _ if is_delivered => Ok(Delivery::Complete),
            _ => Ok(Delivery::Pending),
        }
    }
}
