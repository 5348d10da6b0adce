//! Connects the log of a running node to the sessions of its mirrors, and maintains their membership.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};
use xalog_engine::Engine;
use xalog_log::{LogTip, Manifest, ReplicaSpace, Replicator, SegmentId};

use crate::{
    condition::Watched,
    error::{Result, fail},
    former_mirror::spawn_removal_notifier,
    node::MirroredNode,
    open_store::OpenStore,
    protocol::{Link, MirrorPhase, MirrorSummary, ReplicaStatus, Request},
    set_state::{MirrorState, SetState},
    space_policy::estimate_least_space,
    split_brain::require_accepted_risk,
    startup::Statuses,
    state::{FormerMember, Member, MembershipVersion, ReplicaState},
    tuning::MEMBERSHIP_RETRY_DELAY,
};

pub type RepairRequest = (SegmentId, oneshot::Sender<bool>);

/// The part that the log owns. It must not refer to the engine.
struct SetReplicator {
    state: Watched<SetState>,
    repair_requests: mpsc::UnboundedSender<RepairRequest>,
}

impl Replicator for SetReplicator {
    fn send_batch(&self, tip: LogTip, bytes: &[u8]) {
        let bytes = Bytes::copy_from_slice(bytes);
        self.state.modify(|state| {
            for sender in state.mirrors.values().filter_map(|mirror| mirror.sender.upgrade()) {
                sender.lock().offer_batch(&bytes, tip);
            }
            state.sent_tip = tip;
            state.queue_bytes += bytes.len();
            state.queue.push_back((tip, bytes));
            state.trim_queue();
        });
    }

    fn send_requested_round(&self) {
        self.state.modify(|state| {
            for sender in state.mirrors.values().filter_map(|mirror| mirror.sender.upgrade()) {
                sender.lock().offer_empty_append(state.sent_tip);
            }
        });
    }

    fn has_members(&self) -> bool {
        !self.state.lock().membership.members.is_empty()
    }

    fn is_connected(&self) -> bool {
        self.state.lock().get_released_tip().is_some()
    }

    fn permits_cleaning(&self, manifest: &Manifest) -> bool {
        self.state.lock().permits_cleaning(manifest)
    }

    fn estimate_space(&self, manifest: &Manifest, index_bytes: u64) -> Option<ReplicaSpace> {
        let mirrors = self.state.lock().list_mirror_spaces();
        estimate_least_space(&mirrors, manifest, index_bytes)
    }

    fn repair_segment(&self, segment: SegmentId) -> BoxFuture<'_, bool> {
        let (responder, result) = oneshot::channel();
        let _ = self.repair_requests.send((segment, responder));
        Box::pin(async { result.await.unwrap_or(false) })
    }
}

pub struct MirrorSet {
    pub node: Arc<MirroredNode>,
    pub store: Arc<OpenStore>,
    pub engine: Engine,
    pub state: Watched<SetState>,
    /// Held while a group replaces a member.
    pub replacement_lock: tokio::sync::Mutex<()>,
    /// Shared while a mirror installs a checkpoint, which delays its vote. A leadership transfer excludes that.
    pub installation_lock: tokio::sync::RwLock<()>,
}

impl MirrorSet {
    /// `statuses` are the replies to the startup's promise requests. From here on, no batch is durable without
    /// a mirror unless the membership is empty.
    pub fn start(
        node: &Arc<MirroredNode>,
        store: &Arc<OpenStore>,
        stored: ReplicaState,
        statuses: &Statuses,
    ) -> Arc<Self> {
        let (engine, membership) = (store.engine.clone(), stored.membership.clone());
        let tip = engine.get_log().get_tip();
        let describe_member = |Member { address, id }: &Member| {
            if membership.has_elections {
                // Each session learns the rest.
                return (address.clone(), MirrorState { id: *id, is_ready: true, ..MirrorState::default() });
            }
            let status = statuses.get(address);
            let mirror = MirrorState {
                id: *id,
                is_ready: true,
                dropped_at: status.is_none().then_some(tip),
                added_version: if status.is_some_and(ReplicaStatus::has_joined) {
                    Default::default()
                } else {
                    membership.version
                },
                stored_version: status.map_or(membership.version, |status| status.membership.version),
                is_admitted: status.is_some_and(|status| status.is_admitted),
                highest_tip: status
                    .filter(|status| !status.is_discarded)
                    .and_then(|status| status.reached_tip),
                ..MirrorState::default()
            };
            (address.clone(), mirror)
        };
        let is_mirror = |member: &&Member| !membership.has_elections || member.id != stored.id;
        let mirrors = membership.members.iter().filter(is_mirror).map(describe_member).collect();
        let state = Watched::new(SetState {
            membership,
            new_member_ids: stored.new_member_ids.clone(),
            mirrors,
            queue: VecDeque::new(),
            queue_bytes: 0,
            sent_tip: tip,
            confirmed_sequence: 0,
            leaving_id: None,
            witnessed_version: None,
        });
        let (repair_requests, repair_receiver) = mpsc::unbounded_channel();
        engine.get_log().set_replicator(Arc::new(SetReplicator { state: state.clone(), repair_requests }));
        let set = Arc::new(Self {
            node: node.clone(),
            store: store.clone(),
            engine,
            state,
            replacement_lock: Default::default(),
            installation_lock: Default::default(),
        });
        set.spawn_task(set.clone().report_confirmations());
        set.spawn_task(set.clone().report_epoch_rounds());
        set.spawn_task(set.clone().maintain_membership(stored));
        set.spawn_task(set.clone().serve_repairs(repair_receiver));
        set.spawn_task(set.clone().supply_table_copies());
        for mirror in set.list_mirrors().into_iter().filter(|mirror| mirror.phase != MirrorPhase::Dropping) {
            set.spawn_task(set.clone().run_sessions(mirror.address));
        }
        set
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.node.spawn_task(&self.engine, task);
    }

    /// Does nothing if the mirror is no longer listed.
    pub fn update_mirror(&self, address: &str, change: impl FnOnce(&mut MirrorState)) {
        self.state.modify(|state| {
            if let Some(mirror) = state.mirrors.get_mut(address) {
                self.apply_mirror_change(mirror, change);
            }
            state.trim_queue();
        });
    }

    /// Tells the engine if the space of `mirror` begins to count through `change`.
    pub fn apply_mirror_change(&self, mirror: &mut MirrorState, change: impl FnOnce(&mut MirrorState)) {
        let provides_space = |mirror: &MirrorState| mirror.is_admitted && mirror.confirmed_tip.is_some();
        let provided_space = provides_space(mirror);
        change(mirror);
        if !provided_space && provides_space(mirror) {
            self.engine.record_mirror_join();
        }
    }

    pub fn connect(&self, address: &str) -> Result<Link> {
        self.node.connect(address, self.engine.get_log().get_incarnation())
    }

    /// The last batch that is synced here or being written.
    pub fn get_tip(&self) -> LogTip {
        let synced_tip = self.engine.get_log().get_tip();
        synced_tip.max(self.state.lock().sent_tip)
    }

    pub async fn wait_for_copy(&self, tip: LogTip) {
        let is_copied = move |state: &SetState| {
            state.membership.members.is_empty() || state.get_confirmed_tip() >= Some(tip)
        };
        self.state.wait_until(is_copied).await;
    }

    /// Waits until the mirror at `address`, which has promised `previous_epoch`, may learn of the membership.
    pub async fn create_promise_request(
        &self,
        address: &str,
        previous_epoch: u64,
        keeps_admission: bool,
    ) -> (Request, MembershipVersion) {
        let address = address.to_owned();
        let may_send = move |state: &SetState| {
            state.mirrors.get(&address).is_none_or(|mirror| state.may_send_membership(mirror))
        };
        let membership = loop {
            self.state.wait_until(may_send.clone()).await;
            let state = self.state.lock();
            if may_send(&state) {
                break state.membership.clone();
            }
        };
        let required_tip = (!keeps_admission).then(|| self.get_tip());
        let (store_id, version) = (self.engine.get_store_id(), membership.version);
        (
            Request::Promise { store_id, base_version: version, membership, required_tip, previous_epoch },
            version,
        )
    }

    pub fn add_mirror(self: &Arc<Self>, address: &str, id: u64) -> Result<()> {
        let mut result = Ok(false);
        self.state.modify(|state| {
            result = match state.mirrors.iter().find(|(other, mirror)| *other == address || mirror.id == id) {
                Some((other, mirror)) if other == address && mirror.dropped_at.is_none() => Ok(false),
                Some((other, _)) => Err(other.clone()),
                None => Ok(state
                    .mirrors
                    .insert(address.into(), MirrorState { id, ..MirrorState::default() })
                    .is_none()),
            };
        });
        match result {
            Ok(true) => self.spawn_task(self.clone().run_sessions(address.into())),
            Ok(false) => {}
            Err(other) => {
                fail!(Refused, "mirror {address} is already listed as {other}, or is being dropped")
            }
        }
        Ok(())
    }

    pub fn drop_mirror(&self, address: &str, accepts_split_brain_risk: bool) -> Result<()> {
        let tip = self.get_tip();
        self.state.modify(|state| {
            if state.is_last_witness(address) {
                require_accepted_risk(address, accepts_split_brain_risk)?;
            }
            let Some(mirror) = state.mirrors.get_mut(address) else {
                let addresses: Vec<&String> = state.mirrors.keys().collect();
                fail!(Refused, "{address:?} is not a mirror of this store; its mirrors are {addresses:?}");
            };
            // Every batch that the mirror may have confirmed alone is before this tip.
            mirror.dropped_at.get_or_insert(tip.max(state.sent_tip));
            Ok(())
        })
    }

    pub fn list_mirrors(&self) -> Vec<MirrorSummary> {
        let state = self.state.lock();
        let describe = |(address, mirror): (&String, &MirrorState)| MirrorSummary {
            address: address.clone(),
            phase: match mirror {
                MirrorState { dropped_at: Some(_), .. } => MirrorPhase::Dropping,
                MirrorState { session_error: Some(_), .. } => MirrorPhase::Unreachable,
                _ if mirror.confirmed_tip.is_some() && state.is_counting(mirror) => MirrorPhase::Counting,
                _ => MirrorPhase::CatchingUp,
            },
            lag_record_count: state
                .sent_tip
                .sequence
                .saturating_sub(mirror.highest_tip.map_or(0, |tip| tip.sequence)),
            last_error: mirror
                .session_error
                .clone()
                .or_else(|| mirror.checkpoint_error.clone())
                .or_else(|| mirror.witness_error.clone().filter(|_| !mirror.is_admitted)),
        };
        state.mirrors.iter().map(describe).collect()
    }

    /// Runs on the thread of the sessions, so a confirmation wakes only the threads of its requests.
    async fn report_confirmations(self: Arc<Self>) {
        let mut reported_tip = None;
        loop {
            self.state.wait_until(move |state| state.get_released_tip() > reported_tip).await;
            reported_tip = reported_tip.max(self.state.lock().get_released_tip());
            if let Some(tip) = reported_tip {
                self.engine.get_log().confirm_batches(tip);
            }
        }
    }

    async fn report_epoch_rounds(self: Arc<Self>) {
        let rounds = self.engine.get_log().get_epoch_rounds();
        loop {
            let own_rounds = rounds.clone();
            self.state
                .wait_until(move |state| !own_rounds.is_confirmed(state.get_released_round(&own_rounds)))
                .await;
            let round = self.state.lock().get_released_round(rounds);
            rounds.confirm_round(round);
        }
    }

    async fn maintain_membership(self: Arc<Self>, mut stored: ReplicaState) {
        let own_address = self.node.own_address.get();
        while !stored.membership.has_elections {
            let (dropped_addresses, forms_group) = (stored.dropped_addresses.clone(), own_address.is_some());
            let has_change = move |state: &SetState| {
                state.is_membership_outdated(&dropped_addresses)
                    || state.find_filled_new_member().is_some()
                    || (forms_group && state.can_form_group())
            };
            self.state.wait_until(has_change).await;
            let filled_id = self.state.lock().find_filled_new_member();
            if let Some(id) = filled_id {
                self.record_first_admission(&mut stored, id).await;
                continue;
            }
            let mut planned = stored.clone();
            match own_address.filter(|_| self.state.lock().can_form_group()) {
                Some(address) => planned = self.plan_group(&stored, address),
                None => {
                    (planned.membership.members, planned.dropped_addresses) =
                        self.state.lock().plan_membership()
                }
            }
            self.change_membership(&mut stored, planned).await;
        }
        self.replace_members(stored).await;
    }

    async fn record_first_admission(&self, stored: &mut ReplicaState, id: u64) {
        let mut planned = stored.clone();
        planned.new_member_ids.retain(|new_id| *new_id != id);
        if let Err(error) = self.store.write_state(planned.clone()).await {
            tracing::error!(%error, "cannot record the admission of a mirror");
            return sleep(MEMBERSHIP_RETRY_DELAY).await;
        }
        *stored = planned;
        self.state.modify(|state| state.new_member_ids.clone_from(&stored.new_member_ids));
    }

    /// Makes a change of the membership durable here, and only then effective.
    pub async fn change_membership(&self, stored: &mut ReplicaState, mut planned: ReplicaState) {
        planned.membership.members.sort_by(|left, right| left.address.cmp(&right.address));
        planned.membership.version =
            (self.engine.get_log().get_incarnation(), stored.membership.version.1 + 1);
        planned.membership.record_former_members(&stored.membership);
        planned.new_member_ids = stored.list_new_member_ids(&planned.membership, &stored.membership);
        if let Err(error) = self.store.write_state(planned.clone()).await {
            tracing::error!(%error, "cannot record a change of mirrors");
            return sleep(MEMBERSHIP_RETRY_DELAY).await;
        }
        self.node.has_formed_group.store(planned.membership.has_elections, Ordering::Release);
        *stored = planned;
        let membership = &stored.membership;
        let addresses: Vec<&str> = membership.members.iter().map(|member| &*member.address).collect();
        tracing::info!(?addresses, membership.has_elections, "the store's mirrors have changed");
        let mut removed = Vec::new();
        self.state.modify(|state| {
            let is_removed = |address: &String, mirror: &mut MirrorState| {
                (mirror.dropped_at.is_some() || state.membership.contains_address(address))
                    && !membership.contains_address(address)
            };
            let removed_mirrors = state.mirrors.extract_if(.., is_removed);
            removed.extend(removed_mirrors.map(|(address, mirror)| Member { address, id: mirror.id }));
            for mirror in state.mirrors.values_mut() {
                // A new directory at a listed address is a new member too.
                if !state.membership.contains_id(mirror.id) {
                    mirror.added_version = membership.version;
                }
            }
            state.membership = membership.clone();
            state.new_member_ids.clone_from(&stored.new_member_ids);
        });
        for member in removed {
            let former = FormerMember { member, removal_version: membership.version };
            spawn_removal_notifier(&self.node, &self.engine, former, membership.clone());
        }
    }
}
