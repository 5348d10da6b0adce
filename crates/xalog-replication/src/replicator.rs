//! The leader's data plane. It connects the log to a session for each follower, as the [`ReplicationPlan`] says.

mod state;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::{mpsc, oneshot};
use xalog_engine::Engine;
use xalog_log::{IndexSize, LogStatistics, LogTip, Manifest, ReplicaSpace, Replicator, SegmentId};

pub use self::state::{FollowerState, ReplicatorState};
use crate::{
    condition::Watched,
    control::{EngineReport, LogPhase, Readiness, ReplicationPlan, Version},
    error::Result,
    group::GroupMember,
    open_store::OpenStore,
    protocol::Link,
};

pub type RepairRequest = (SegmentId, oneshot::Sender<bool>);

/// The part that the log owns. It must not refer to the engine.
struct LogHook {
    state: Watched<ReplicatorState>,
    repair_requests: mpsc::UnboundedSender<RepairRequest>,
}

impl Replicator for LogHook {
    fn send_batch(&self, tip: LogTip, bytes: &[u8], synced_tip: LogTip) {
        let bytes = Bytes::copy_from_slice(bytes);
        self.state.modify(|state| {
            for sender in state.followers.values().filter_map(|follower| follower.sender.upgrade()) {
                sender.lock().offer_batch(&bytes, tip);
            }
            (state.sent_tip, state.synced_tip) = (tip, synced_tip);
            state.queue_bytes += bytes.len();
            state.queue.push_back((tip, bytes));
            state.trim_queue();
        });
    }

    fn send_requested_round(&self) {
        self.state.modify(|state| {
            for sender in state.followers.values().filter_map(|follower| follower.sender.upgrade()) {
                sender.lock().offer_empty_append(state.sent_tip);
            }
        });
    }

    fn has_members(&self) -> bool {
        self.state.lock().plan.needs_followers()
    }

    fn is_connected(&self) -> bool {
        self.state.lock().get_confirmed_tip().is_some()
    }

    fn permits_cleaning(&self, manifest: &Manifest) -> bool {
        self.state.lock().permits_cleaning(manifest)
    }

    fn covers_output(&self, manifest: &Manifest, byte_count: u64) -> bool {
        self.state.lock().is_write_quorum(|follower| {
            follower.can_confirm()
                && follower.cleaning_budget.is_some_and(|budget| budget.covers_output(manifest, byte_count))
        })
    }

    fn estimate_space(&self, manifest: &Manifest, index_size: IndexSize) -> Option<ReplicaSpace> {
        let spaces = self.state.lock().list_voter_spaces();
        spaces.estimate_least_space(manifest, index_size)
    }

    fn repair_segment(&self, segment: SegmentId) -> BoxFuture<'_, bool> {
        let (responder, result) = oneshot::channel();
        let _ = self.repair_requests.send((segment, responder));
        Box::pin(async { result.await.unwrap_or(false) })
    }
}

pub struct LeaderReplicator {
    pub member: Arc<GroupMember>,
    pub store: Arc<OpenStore>,
    pub engine: Engine,
    pub state: Watched<ReplicatorState>,
    /// Shared while a follower installs a checkpoint, which delays its vote. A leadership transfer excludes that.
    pub installation_lock: tokio::sync::RwLock<()>,
}

impl LeaderReplicator {
    /// No later batch is durable until [`Self::apply_plan`] has named a write quorum.
    pub fn start(member: &Arc<GroupMember>, store: &Arc<OpenStore>, plan: &ReplicationPlan) -> Arc<Self> {
        let engine = store.engine.clone();
        let state = Watched::new(ReplicatorState::new(engine.get_log().get_tip()));
        let (repair_requests, repair_receiver) = mpsc::unbounded_channel();
        engine.get_log().set_replicator(Arc::new(LogHook { state: state.clone(), repair_requests }));
        // The writer of a sole voter may have taken a batch already. The sessions learn of it from the next.
        if !plan.needs_followers() {
            engine.request_batch();
            state.modify(|state| state.awaits_first_batch = true);
        }
        let (member, store) = (member.clone(), store.clone());
        let replicator =
            Arc::new(Self { member, store, engine, state, installation_lock: Default::default() });
        // A repair may be due already, and would otherwise find no follower to ask.
        replicator.apply_plan(plan.clone());
        replicator.spawn_task(replicator.engine.mark_replicated());
        replicator.spawn_task(replicator.clone().report_confirmations());
        replicator.spawn_task(replicator.clone().report_epoch_rounds());
        replicator.spawn_task(replicator.clone().serve_repairs(repair_receiver));
        replicator.spawn_task(replicator.clone().supply_table_copies());
        replicator
    }

    /// Each process of a follower gets a task of its own, so that no confirmation of one counts for the next.
    pub fn apply_plan(self: &Arc<Self>, plan: ReplicationPlan) {
        self.state.modify(|state| {
            state.followers.retain(|address, follower| {
                plan.followers.get(address).is_some_and(|planned| planned.id == follower.id)
            });
            for (address, planned) in &plan.followers {
                let follower = state.followers.entry(address.clone()).or_default();
                if follower.process_id != planned.process_id {
                    state.task_count += 1;
                    follower.restart_sessions(planned.process_id, state.task_count);
                    if let Some(process_id) = planned.process_id {
                        self.spawn_task(self.clone().run_sessions(
                            address.clone(),
                            process_id,
                            follower.task_number,
                        ));
                    }
                }
                self.change_follower(follower, |follower| {
                    (follower.id, follower.is_counting) = (planned.id, planned.is_counting)
                });
            }
            if state.plan.membership != plan.membership {
                self.engine.record_follower_change();
            }
            state.plan = plan;
            state.trim_queue();
        });
    }

    /// The task ends with the engine.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let engine = self.engine.clone();
        self.member.transport.spawn_for_commits(Box::pin(async move {
            tokio::select! {
                biased;
                _ = engine.wait_for_failure() => {}
                () = task => {}
            }
        }));
    }

    /// Tells the engine if the space of `follower` begins to count through `change`.
    pub fn change_follower(&self, follower: &mut FollowerState, change: impl FnOnce(&mut FollowerState)) {
        let provided_space = follower.can_confirm();
        change(follower);
        if !provided_space && follower.can_confirm() {
            self.engine.record_follower_change();
        }
    }

    pub fn connect(&self, address: &str) -> Result<Link> {
        Ok(Link::new(self.member.transport.connect(address)?, self.engine.get_log().get_incarnation()))
    }

    /// The last batch that is synced here or being written.
    pub fn get_sent_tip(&self) -> LogTip {
        let synced_tip = self.engine.get_log().get_tip();
        synced_tip.max(self.state.lock().sent_tip)
    }

    pub async fn wait_for_quorum(&self, tip: LogTip) {
        self.state.wait_until(move |state| state.get_confirmed_tip() >= Some(tip.min(state.sent_tip))).await;
    }

    /// Runs on the thread of the sessions, so a confirmation wakes only the threads of its requests.
    async fn report_confirmations(self: Arc<Self>) {
        let mut reported_tip = None;
        loop {
            self.state.wait_until(move |state| state.get_confirmed_tip() > reported_tip).await;
            reported_tip = self.state.lock().advance_durable_tip();
            if let Some(tip) = reported_tip {
                self.engine.get_log().confirm_batches(tip);
            }
        }
    }

    async fn report_epoch_rounds(self: Arc<Self>) {
        let rounds = self.engine.get_log().get_epoch_rounds();
        loop {
            let own_rounds = rounds.clone();
            let has_news = move |state: &ReplicatorState| {
                let requested_round = own_rounds.get_requested_round();
                !own_rounds.is_confirmed(requested_round)
                    && !own_rounds.is_confirmed(state.get_confirmed_round(requested_round))
            };
            self.state.wait_until(has_news).await;
            let round = self.state.lock().get_confirmed_round(rounds.get_requested_round());
            rounds.confirm_round(round);
        }
    }

    pub fn assess_readiness(&self) -> Readiness {
        let (manifest, successor_demand) =
            (self.engine.get_log().get_manifest(), self.engine.get_successor_demand());
        let demand = successor_demand.unwrap_or_else(|| self.engine.get_leader_demand());
        let describe_follower =
            |follower: &FollowerState| (follower.id, follower.has_index, follower.space_report.clone());
        let (leader_id, followers) = {
            let state = self.state.lock();
            (state.plan.leader_id, Vec::from_iter(state.followers.values().map(describe_follower)))
        };
        let mut readiness = Readiness::default();
        readiness.full_ids.extend(successor_demand.map(|_| leader_id));
        for (id, has_index, report) in followers {
            let has_space = report.map(|report| report.meets_demand(&manifest, demand));
            readiness.unready_ids.extend((!has_index || has_space != Some(true)).then_some(id));
            readiness.full_ids.extend((has_space == Some(false)).then_some(id));
        }
        readiness
    }

    /// Whether a successor would admit the values that this leader refuses. It needs space itself, and followers with
    /// space, which this member is not. So the successor of a full member never transfers the leadership back to it.
    fn can_successor_store_values(&self) -> bool {
        let Some(demand) = self.engine.get_successor_demand() else { return false };
        let (manifest, mut reports) =
            (self.engine.get_log().get_manifest(), self.state.lock().collect_current_reports());
        reports.retain(|_, report| report.meets_demand(&manifest, demand));
        self.state.lock().plan.membership.is_write_quorum(|id| reports.contains_key(&id))
    }
}

pub fn describe_engine(store: &OpenStore, statistics: &LogStatistics) -> EngineReport {
    let (log, replicator) = (store.engine.get_log(), store.get_replicator());
    let (plan_version, sent_tip, confirmed_tip) =
        replicator.as_ref().map_or((Version::default(), None, None), |replicator| {
            let state = replicator.state.lock();
            let plan_version =
                if state.has_unknown_batch() { Version::default() } else { state.plan.membership.version };
            (plan_version, Some(state.sent_tip), state.get_confirmed_tip())
        });
    let synced_tip = log.get_tip();
    let sent_tip = sent_tip.unwrap_or(synced_tip).max(synced_tip);
    let log_phase = if confirmed_tip > Some(synced_tip) {
        LogPhase::Syncing
    } else if confirmed_tip == Some(sent_tip) && log.get_end_position().sequence > sent_tip.sequence {
        match log.get_manifest().segments.contains_key(&sent_tip.next_batch.segment) {
            true => LogPhase::Preparing,
            false => LogPhase::Allocating { step_count: statistics.allocation_step_count },
        }
    } else {
        LogPhase::Waiting
    };
    EngineReport {
        synced_tip: synced_tip.into(),
        sent_tip: sent_tip.into(),
        confirmed_tip: if replicator.is_some() { confirmed_tip } else { Some(sent_tip) }.map(Into::into),
        plan_version,
        log_phase,
        last_sync_latency: statistics.last_sync_latency,
        active_format: log.get_active_format(),
        is_checkpoint_overdue: store.engine.is_checkpoint_overdue(),
        lacks_space: replicator.is_some_and(|replicator| replicator.can_successor_store_values()),
    }
}
