//! The background work for one store: scans, resent decisions and releases.
//!
//! Each store has its own worker, so a store that is down delays no other. A worker takes its steps
//! one after another, so a scan never lists a branch that the same worker has already resolved.

pub mod assessment;
mod logged_commits;
pub(crate) mod release;
mod release_check;
pub(crate) mod report;
pub(crate) mod resolution;
pub mod resolver;
pub(crate) mod scan_order;
pub(crate) mod separate_votes;

use std::{collections::hash_map, sync::atomic::Ordering};

use tokio::time::{Instant, sleep, timeout};
use xalog_client::ClientError;
use xalog_proto::{BranchState, ExpectedVote, ForgetRequest, RecoverRequest, Xid};

use crate::{
    Decision,
    id::{TransactionId, decode_context},
    messages::{Acknowledgement, add_expected_vote, build_decision_request},
    one_sync::OneSyncTransaction,
    recovery::release::ReleasedRanges,
    state::{
        CoordinatorState,
        decision_log::Record,
        recovery_results::UnresolvedTransaction,
        resolution_task::ResolutionTask,
        store::Store,
        table::{Entry, Participant, Phase, Progress},
    },
    tuning::{PERIODIC_PAGE_INTERVAL, PERIODIC_PAGE_SIZE, RECOVERY_RETRY_DELAY, SCAN_PAGE_SIZE},
};

impl CoordinatorState {
    /// Queues a `decision` that the participants' answers have proved. The caller holds the lock of `entry`.
    pub fn start_delivery(&self, id: TransactionId, entry: &mut Entry, decision: Decision) {
        entry.participants.retain(|participant| !self.stores.retired_keys.contains(&participant.store));
        let is_logged = matches!(entry.phase, Phase::Committing { .. });
        for participant in
            entry.participants.iter_mut().filter(|each| !is_logged || each.progress != Progress::Done)
        {
            // One that has not answered may have the transaction queued already; a second request is harmless.
            participant.progress = Progress::Pending;
            self.stores.enqueue_transaction(participant.store, id);
        }
        // The answers are durable evidence, so delivery need not wait for these records.
        match (decision, is_logged) {
            (Decision::Commit, false) if !entry.may_be_foreign() => {
                _ = self.append_record(&Record::from_participants(id, &entry.participants))
            }
            (Decision::Rollback, true) => {
                _ = self.append_record(&Record::Delivered { ids: vec![id], points: Vec::new() })
            }
            _ => {}
        }
        entry.phase = match decision {
            Decision::Commit if is_logged => entry.phase,
            Decision::Commit => Phase::Committing { log_sequence: 0 },
            Decision::Rollback => Phase::RollingBack,
        };
    }
}

pub(crate) struct RecoveryWorker<'a> {
    shared: &'a CoordinatorState,
    store: &'a Store,
    /// Contrary heuristic decisions, checked again at each scan until the operator forgets them.
    conflicting_ids: Vec<TransactionId>,
    released_ranges: ReleasedRanges,
    last_scan_time: Instant,
    /// The scan count that the last expiry of `recovery_interval` requested.
    periodic_scan_count: u64,
}

impl<'a> RecoveryWorker<'a> {
    pub fn new(shared: &'a CoordinatorState, store: &'a Store) -> Self {
        let (conflicting_ids, released_ranges) = Default::default();
        Self {
            shared,
            store,
            conflicting_ids,
            released_ranges,
            last_scan_time: Instant::now(),
            periodic_scan_count: 0,
        }
    }

    pub async fn run(mut self) {
        let store = self.store;
        loop {
            let failure = self.run_round().await.err().map(|error| error.to_string());
            let previous_failure = std::mem::replace(&mut *store.last_error.lock(), failure.clone());
            if let Some(reason) = &failure {
                if failure != previous_failure {
                    tracing::warn!(store = %store.key, reason, "recovery work failed and will be retried");
                }
                store.request_scan();
                let _ = timeout(RECOVERY_RETRY_DELAY, store.connection_signal.notified()).await;
                continue;
            }
            let time_until_scan =
                self.shared.options.recovery_interval.saturating_sub(self.last_scan_time.elapsed());
            if time_until_scan.is_zero()
                || timeout(time_until_scan, store.work_signal.notified()).await.is_err()
            {
                self.periodic_scan_count = store.request_scan();
            }
        }
    }

    async fn run_round(&mut self) -> Result<(), ClientError> {
        if let Some(scan_count) = self.store.get_unserved_scan_count() {
            self.store.record_scan(self.scan_branches()).await?;
            std::mem::take(&mut self.conflicting_ids).into_iter().for_each(|id| self.enqueue_here(id));
            self.store.served_scan_count.store(scan_count, Ordering::SeqCst);
            self.last_scan_time = Instant::now();
        }
        // One branch that keeps failing must not stop the release of the others.
        let queue_result = self.process_queue().await;
        let Some(ranges) = self.store.releasable_ranges.lock().take() else { return queue_result };
        queue_result.and(self.released_ranges.release_outcomes(self.shared, self.store, ranges).await)
    }

    fn enqueue_here(&self, id: TransactionId) {
        self.shared.stores.enqueue_transaction(self.store.key, id);
    }

    /// Whether nothing but `recovery_interval` has requested a scan since the last one.
    fn is_scan_periodic(&self) -> bool {
        self.store.get_unserved_scan_count() == Some(self.periodic_scan_count)
            && self.store.served_scan_count.load(Ordering::SeqCst) + 1 == self.periodic_scan_count
    }

    async fn scan_branches(&self) -> Result<(), ClientError> {
        let client = &self.store.get_streams()[0].client;
        let mut unadopted_xids = Vec::new();
        let mut page_token = Vec::new();
        loop {
            let page_size = if self.is_scan_periodic() { PERIODIC_PAGE_SIZE } else { SCAN_PAGE_SIZE };
            let page = client.recover(RecoverRequest { page_size, page_token, filter: None }).await?;
            let prepared = page
                .branches
                .into_iter()
                .map(|branch| (branch.xid, branch.coordinator_context, branch.owner));
            let heuristic = page
                .heuristic_branches
                .into_iter()
                .map(|branch| (branch.xid, branch.coordinator_context, branch.owner));
            for (xid, context, owner) in prepared.chain(heuristic) {
                let xid = xid.unwrap_or_default();
                if self.shared.id.decode_xid(&xid).is_some_and(|id| !self.adopt_branch(id, &context, &owner))
                {
                    unadopted_xids.push(xid);
                }
            }
            page_token = page.next_page_token;
            if page_token.is_empty() {
                self.shared.recovery_results.set_unadopted_xids(self.store.key, unadopted_xids);
                return Ok(());
            }
            if self.is_scan_periodic() {
                sleep(PERIODIC_PAGE_INTERVAL).await;
            }
        }
    }

    /// Takes over a listed branch unless its transaction is running. Returns `false` for a branch
    /// that must be left alone: one of a later epoch, or without a list of participants.
    fn adopt_branch(&self, id: TransactionId, context: &[u8], owner: &[u8]) -> bool {
        let (shared, key) = (self.shared, self.store.key);
        let create_vote =
            || ExpectedVote { owner: owner.into(), coordinator_context: context.into(), is_own: false };
        let shard = &mut *shared.table.lock_shard(id);
        let entry = match shard.entries.entry(id) {
            hash_map::Entry::Occupied(occupied) => occupied.into_mut(),
            hash_map::Entry::Vacant(_) if id >= shared.table.get_next_id() => return false,
            hash_map::Entry::Vacant(vacant) if id.epoch == shared.table.epoch => {
                vacant.insert(Entry::new(Phase::RollingBack, Default::default()))
            }
            hash_map::Entry::Vacant(vacant) => {
                let Some(resolution) = self.create_resolution(id, context, owner) else { return false };
                let listed_vote = Some(create_vote().into());
                vacant.insert(Entry { listed_vote, ..shared.start_resolution(id, resolution) })
            }
        };
        if (entry.may_be_foreign() || !owner.is_empty())
            && entry.listed_vote.as_deref().is_some_and(|vote| *vote != create_vote())
        {
            let Some(resolution) = self.create_resolution(id, context, owner) else { return false };
            if let hash_map::Entry::Vacant(vacant) = shard.separate_votes.entry((id, create_vote())) {
                let (xid, pending_stores) = (shared.id.encode_xid(id), resolution.list_stores());
                vacant.insert(Some(UnresolvedTransaction {
                    xid,
                    decision: None,
                    pending_stores,
                    is_unprovable: false,
                }));
                shared.start_separate_resolution(id, create_vote(), resolution);
            }
            if entry.find_participant(key).is_none() {
                return true;
            }
        }
        let phase = entry.phase;
        if matches!(phase, Phase::Running | Phase::Prepared) {
            return true;
        }
        if entry.find_participant(key).is_none() {
            entry.participants.push(Participant::new(key, true));
        }
        let participant = entry.find_participant(key).expect("the participant was just added");
        participant.is_listed = true;
        if phase == Phase::RollingBack && participant.progress == Progress::Done {
            participant.progress = Progress::Pending;
            self.enqueue_here(id);
        }
        true
    }

    /// Returns `None` if `context` is malformed.
    fn create_resolution(&self, id: TransactionId, context: &[u8], owner: &[u8]) -> Option<ResolutionTask> {
        let (shared, own_key) = (self.shared, self.store.key);
        if let Some(transaction) = OneSyncTransaction::from_branch(&shared.id.encode_xid(id), context) {
            return Some(ResolutionTask::OneSync(transaction.with_owner(owner.into())));
        }
        let mut siblings = decode_context(context)?;
        siblings.retain(|key| *key != own_key && !shared.stores.retired_keys.contains(key));
        Some(ResolutionTask::TwoPhase([&[own_key], &siblings[..]].concat()))
    }

    /// The phase of `id`, if it needs a request to this store.
    fn get_unanswered_phase(&self, id: TransactionId) -> Option<Phase> {
        let mut shard = self.shared.table.lock_shard(id);
        let entry = shard.entries.get_mut(&id)?;
        let progress = entry.find_participant(self.store.key)?.progress;
        matches!(progress, Progress::Pending | Progress::Conflicting).then_some(entry.phase)
    }

    /// Sends a request for every queued transaction before it waits for the first response.
    async fn process_queue(&mut self) -> Result<(), ClientError> {
        let mut ids = self.store.take_queue();
        let queued_count = ids.len();
        ids.sort_unstable();
        ids.dedup();
        let mut requests = Vec::with_capacity(ids.len());
        for id in ids {
            let xid = self.shared.id.encode_xid(id);
            let decision = match self.get_unanswered_phase(id) {
                Some(Phase::RollingBack) => Decision::Rollback,
                Some(Phase::Committing { log_sequence }) => {
                    // If the log has failed, only the next epoch can tell whether the record is durable.
                    if self.shared.log.wait_until_durable(log_sequence).await.is_err() {
                        continue;
                    }
                    Decision::Commit
                }
                _ => continue,
            };
            let request =
                add_expected_vote(build_decision_request(decision, xid), self.shared.get_expected_vote(id));
            requests.push((id, decision, self.store.get_stream(id).client.send_request(request)));
        }
        let mut failures = Vec::new();
        let mut forget_requests = Vec::new();
        for (id, decision, response) in requests {
            match Acknowledgement::from_response(response.await) {
                Ok(Acknowledgement::Released) if self.is_logged_commit_of_this_epoch(id) => {
                    self.record_contrary_outcome(id, decision, BranchState::Unspecified, false);
                }
                Ok(Acknowledgement::Plain | Acknowledgement::Released) => {
                    self.record_acknowledgement(id, decision)
                }
                Ok(Acknowledgement::Heuristic) => {
                    let xid = self.shared.id.encode_xid(id);
                    let request = ForgetRequest { xid: Some(xid.clone()) };
                    forget_requests.push((
                        id,
                        decision,
                        xid,
                        self.store.get_stream(id).client.forget(request),
                    ));
                }
                Ok(Acknowledgement::Contrary { state, is_heuristic }) => {
                    self.record_contrary_outcome(id, decision, state, is_heuristic);
                }
                Err(error) => failures.push((id, error)),
            }
        }
        for (id, decision, xid, response) in forget_requests {
            match response.await {
                Ok(_) => self.record_forgotten_heuristic(id, decision, &xid),
                Err(error) => failures.push((id, error)),
            }
        }
        failures.iter().for_each(|&(id, _)| self.enqueue_here(id));
        self.shared.stores.queued_count.fetch_sub(queued_count, Ordering::SeqCst);
        failures.pop().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Only a process with a copy of the log can have released such a commit, and its copy may lack the record.
    fn is_logged_commit_of_this_epoch(&self, id: TransactionId) -> bool {
        matches!(self.get_unanswered_phase(id), Some(Phase::Committing { log_sequence: 1.. }))
    }

    fn record_acknowledgement(&self, id: TransactionId, decision: Decision) {
        let mut shard = self.shared.table.lock_shard(id);
        let participant = shard.entries.get_mut(&id).and_then(|entry| entry.find_participant(self.store.key));
        if participant.is_some_and(|participant| participant.is_listed) {
            self.shared.recovery_results.count_resolved_branch(decision);
        }
        shard.record_progress(id, self.store.key, Progress::Done);
    }

    fn record_forgotten_heuristic(&self, id: TransactionId, decision: Decision, xid: &Xid) {
        tracing::warn!(%xid, store = %self.store.key, %decision, "forgot a heuristic decision that matches");
        self.shared.recovery_results.forgotten_heuristic_count.fetch_add(1, Ordering::Relaxed);
        self.shared.table.lock_shard(id).record_progress(id, self.store.key, Progress::Done);
    }

    fn record_contrary_outcome(
        &mut self,
        id: TransactionId,
        decision: Decision,
        state: BranchState,
        is_heuristic: bool,
    ) {
        // A running transaction can commit and finish between a scan's listing and its adoption.
        let is_stale_listing =
            decision == Decision::Rollback && id.epoch == self.shared.table.epoch && !is_heuristic;
        if !is_stale_listing {
            self.shared.report_conflict(id, self.store, decision, state, is_heuristic);
        }
        if is_heuristic {
            self.conflicting_ids.push(id);
        }
        let progress = if is_heuristic { Progress::Conflicting } else { Progress::Done };
        self.shared.table.lock_shard(id).record_progress(id, self.store.key, progress);
    }
}
