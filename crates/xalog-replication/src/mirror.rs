//! The mirror's side of the protocol: a replica that obeys the latest epoch only.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use parking_lot::RwLock;
use tokio::{sync::SetOnce, time::sleep};
use xalog_engine::{FollowerReserve, Promotion, StoreError};
use xalog_log::{IoAction, LogError, LogTip, StoreId, get_epoch_counter};
use xalog_platform::Environment;

use crate::{
    error::{MirrorError, Result, fail},
    exhaustion::retry_while_exhausted,
    history::check_discarded_tail,
    merged_calls::answer_merged_calls,
    node::MirroredNode,
    protocol::{Call, Peer, ReplicaStatus, Reply, Request, Response, run_blocking},
    replica::Replica,
    space_guard::SpaceGuard,
    state::{Membership, MembershipVersion, ReplicaState, Role},
    tuning::SCRUB_RETRY_DELAY,
};

pub struct Mirror {
    replica: Arc<Replica>,
    /// Read-locked during every request, so none of an old epoch takes effect after a promise.
    state: RwLock<ReplicaState>,
    failure: SetOnce<MirrorError>,
    space_guard: SpaceGuard,
    /// Set in a process that can be a group's member.
    process_id: Option<u64>,
    /// See [`ReplicaStatus::start_id`].
    start_id: u64,
    reserve: FollowerReserve,
    /// That member has become the leader.
    is_closed: AtomicBool,
}

impl Mirror {
    /// A missing or empty directory becomes an empty mirror, which counts for nothing until a node
    /// has filled it. Blocks.
    pub fn open(environment: &Environment, data_directory: &Path) -> Result<Arc<Self>> {
        let reserve = FollowerReserve::new(environment, data_directory, false);
        let (replica, state) = open_in_role(&reserve.environment, data_directory, Role::Mirror)?;
        Self::new(replica, state, None, reserve)
    }

    fn new(
        replica: Arc<Replica>,
        state: ReplicaState,
        process_id: Option<u64>,
        reserve: FollowerReserve,
    ) -> Result<Arc<Self>> {
        if let Some(error) = replica.get_damage() {
            tracing::error!(%error, "the mirror's copy is damaged, and does not count until the node has repaired it");
        }
        let mirror = Arc::new(Self {
            space_guard: SpaceGuard::new(&replica),
            start_id: process_id.unwrap_or_else(|| replica.files.environment.scheduler.generate_random()),
            replica,
            state: RwLock::new(state),
            failure: SetOnce::new(),
            process_id,
            reserve,
            is_closed: AtomicBool::new(false),
        });
        mirror.refill_reserve(None).map(|()| mirror)
    }

    /// [`Self::open`] for a group's member. If this process has led, its log had reached `synced_tip`.
    pub(crate) fn open_follower(
        node: &MirroredNode,
        process_id: u64,
        synced_tip: Option<LogTip>,
        damage: Option<LogError>,
    ) -> Result<Arc<Self>> {
        let role = node.read_role()?.filter(|role| *role == Role::Member).unwrap_or(Role::Mirror);
        let reserve = FollowerReserve::new(&node.environment, &node.data_directory, true);
        let (replica, mut state) = open_in_role(&reserve.environment, &node.data_directory, role)?;
        if let Some(error) = damage {
            replica.report_damage(error);
        }
        state.store_id = state.store_id.or(node.expected_store_id);
        if role == Role::Member {
            // `VOLATILE_ADMISSION`
            state.is_admitted = synced_tip.is_some() && replica.get_tip() >= synced_tip;
        }
        Self::new(replica, state, Some(process_id), reserve)
    }

    fn refill_reserve(&self, length: Option<u64>) -> Result<()> {
        if self.replica.is_empty() { Ok(()) } else { Ok(self.reserve.refill(length)?) }
    }

    /// Unlocks the directory for the engine, unless this member has promised anything since `own_vote`.
    pub(crate) fn close_for_leadership(
        &self,
        own_vote: &ReplicaStatus,
    ) -> Result<(ReplicaState, Option<Promotion>)> {
        let mut state = self.state.write();
        check_epoch(&state, own_vote.promised_epoch)?;
        self.replica.require_log()?;
        self.replica.delete_staged_files()?;
        self.change_state(&mut state, |state| {
            // `VERSION_RENEWAL`: no unfinished change of an earlier leader outranks this membership.
            state.membership.version = (state.promised_epoch, 0);
            Ok(())
        })?;
        self.is_closed.store(true, Ordering::Release);
        Ok((state.clone(), self.replica.close_for_promotion()))
    }

    pub(crate) fn force_admission(&self) -> Result<()> {
        let admit = |state: &mut ReplicaState| {
            if state.role != Role::Member || !state.membership.contains_id(state.id) {
                fail!(
                    Refused,
                    "this directory has not joined a group, or was removed from it; if the leader was lost during \
                     `xalog replace-member`, see \"An interrupted replacement\" in docs/runbook.md"
                );
            }
            state.is_admitted = true;
            self.replica.require_log().map(drop)
        };
        self.update_state(admit).map(|_| tracing::warn!("the operator has admitted this member"))
    }

    pub(crate) fn get_replica(&self) -> &Arc<Replica> {
        &self.replica
    }

    fn check_open(&self) -> Result<()> {
        if let Some(failure) = self.failure.get() {
            fail!(Unreachable, "the mirror has failed: {failure}");
        }
        if self.is_closed.load(Ordering::Acquire) {
            fail!(Unreachable, "it has become the leader");
        }
        Ok(())
    }

    pub fn connect(self: &Arc<Self>) -> Arc<dyn Peer> {
        Arc::new(MirrorPeer(self.clone()))
    }

    /// Looks for damage in the background. Returns after a failed write or sync, which is never
    /// retried: the process must exit.
    pub async fn run_until_failure(&self) -> MirrorError {
        let environment = &self.replica.files.environment;
        let list_segments = || async {
            loop {
                let replica = self.replica.clone();
                let job =
                    move || replica.require_log().map(|(directory, tip)| directory.list_used_segments(tip));
                match run_blocking(environment, job).await {
                    Ok(segments) => return segments,
                    Err(_) => sleep(SCRUB_RETRY_DELAY).await,
                }
            }
        };
        let check_segment = |segment| async move {
            let start_check = || {
                let replica = self.replica.clone();
                run_blocking(environment, move || replica.check_segment(segment))
            };
            loop {
                match retry_while_exhausted(start_check).await {
                    Ok(true) => return,
                    Ok(false) => {}
                    Err(error) => tracing::error!(%segment, %error, "cannot check a segment"),
                }
                sleep(SCRUB_RETRY_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            failure = self.failure.wait() => failure.clone(),
            () = xalog_engine::scrub_files(list_segments, check_segment) => unreachable!("scrubbing never ends"),
        }
    }

    /// Blocks while an append or an installation runs.
    pub fn get_status(&self) -> ReplicaStatus {
        self.describe_replica(&self.state.read())
    }

    /// Blocks.
    pub fn handle_call(&self, call: Call) -> Reply {
        self.check_open()?;
        self.dispatch(call).map_err(MirrorError::into_remote)
    }

    /// Must be called before the lock on the state is released, so that no request follows a failure.
    fn record_failure(&self, error: &MirrorError) {
        if let MirrorError::Store(StoreError::Log(cause @ LogError::Io { action, .. })) = error
            && !cause.is_storage_full()
            && !matches!(action, IoAction::Open | IoAction::Read)
        {
            let _ = self.failure.set(error.clone());
        }
    }

    fn dispatch(&self, Call { epoch, request, data }: Call) -> Reply {
        let status = match request {
            Request::GetStatus => self.get_status(),
            Request::InspectCopy { salt } => {
                self.replica.scan_damaged_copy(salt).map(|()| self.get_status())?
            }
            Request::WaitForWrites => {
                drop(self.state.write());
                return Ok((Response::Done, Bytes::new()));
            }
            Request::Promise { store_id, base_version, membership, required_tip, previous_epoch } => self
                .update_state(|state| {
                    let is_new_epoch = is_new_epoch(state, epoch);
                    if !is_new_epoch {
                        check_epoch(state, epoch)?;
                    } else if state.promised_epoch != previous_epoch {
                        fail!(
                            Refused,
                            "it has promised epoch {}; expected {previous_epoch}",
                            state.promised_epoch
                        );
                    }
                    let max_version = if is_new_epoch { base_version } else { membership.version };
                    state.is_admitted &= self.replica.get_tip() >= required_tip;
                    self.record_promise(state, store_id, epoch, membership, max_version)
                })?,
            Request::Vote { store_id, membership } => self.update_state(|state| {
                // `EMPTY_ABSTENTION`
                if !state.membership.contains_id(state.id) || !membership.contains_id(state.id) {
                    fail!(Refused, "this directory is not a member");
                }
                // `SINGLE_VOTE`
                if get_epoch_counter(epoch) <= get_epoch_counter(state.promised_epoch) {
                    fail!(Refused, "it has promised epoch {}", state.promised_epoch);
                }
                let max_version = membership.version;
                state.is_admitted &= self.replica.get_tip().is_some();
                self.record_promise(state, store_id, epoch, membership, max_version)
            })?,
            Request::Admit { tip, process_id, version } => self.update_state(|state| {
                check_epoch(state, epoch)?;
                if self.replica.get_tip() < Some(tip) || !state.membership.contains_id(state.id) {
                    fail!(
                        Refused,
                        "the mirror is not a member that has caught up to record {}",
                        tip.sequence
                    );
                }
                // `READMISSION_NONCE`
                if state.role == Role::Member
                    && (process_id, version) != (self.process_id, state.membership.version)
                {
                    let own_version = state.membership.version;
                    fail!(
                        Refused,
                        "it has restarted, or its membership version {own_version:?} is not {version:?}"
                    );
                }
                state.is_admitted = true;
                Ok(())
            })?,
            Request::ListMirrors | Request::AddMirror { .. } | Request::DropMirror { .. } => {
                fail!(Refused, "this is a mirror, but the request is for a node")
            }
            Request::OpenSnapshot if epoch == 0 => {
                fail!(Refused, "this is a mirror; back up its node instead")
            }
            request => {
                self.replica.prepare_standby(&request);
                let state = self.state.read();
                check_epoch(&state, epoch)?;
                // A transport reconnects by itself, and the snapshot would erase the evidence of a rollback.
                if matches!(request, Request::Install { start_id: Some(id), .. } if id != self.start_id) {
                    return Err(MirrorError::HandshakeNeeded);
                }
                // A snapshot that was pinned before the damage would leave an admitted copy without confirmed records.
                if matches!(request, Request::Install { .. })
                    && state.is_admitted
                    && self.replica.get_tip().is_none()
                {
                    fail!(Refused, "the copy was damaged after the last handshake of epoch {epoch}");
                }
                if let (Request::Install { snapshot, .. }, Role::Member) = (&request, state.role) {
                    check_discarded_tail(&self.replica, snapshot)?;
                }
                if let Request::ReserveSpace(reserve) = &request {
                    self.refill_reserve(Some(reserve.length))
                        .inspect_err(|error| self.record_failure(error))?;
                }
                let is_only_mirror = state.membership.members.len() <= 1;
                let reply = self.space_guard.execute(&self.replica, request, data, is_only_mirror);
                return reply.inspect_err(|error| self.record_failure(error));
            }
        };
        Ok((Response::Status(Box::new(status)), Bytes::new()))
    }

    fn record_promise(
        &self,
        state: &mut ReplicaState,
        store_id: StoreId,
        epoch: u64,
        membership: Membership,
        max_version: MembershipVersion,
    ) -> Result<()> {
        if let Some(own_id) = state.store_id.filter(|own_id| *own_id != store_id) {
            fail!(Refused, "the mirror belongs to store {own_id}, not to store {store_id}");
        }
        // `VERSION_CHECK`
        if state.membership.version > max_version {
            fail!(
                Refused,
                "the mirror knows of a later change of the store's mirrors: version {:?}, not {max_version:?}",
                state.membership.version
            );
        }
        match (state.membership.has_elections, membership.has_elections) {
            (false, true) if self.process_id.is_none() => {
                fail!(Refused, "the store is a group; run `xalog serve --peer` on this mirror's directory")
            }
            (false, true) => (state.role, state.is_admitted) = (Role::Member, false),
            (true, false) => {
                fail!(Refused, "it is a member of a group that the node has left; empty its directory")
            }
            _ => {}
        }
        state.is_admitted &= membership.contains_id(state.id);
        (state.store_id, state.promised_epoch, state.membership) = (Some(store_id), epoch, membership);
        Ok(())
    }

    fn update_state(&self, update: impl FnOnce(&mut ReplicaState) -> Result<()>) -> Result<ReplicaStatus> {
        let mut state = self.state.write();
        self.change_state(&mut state, update)?;
        Ok(self.describe_replica(&state))
    }

    fn change_state(
        &self,
        state: &mut ReplicaState,
        update: impl FnOnce(&mut ReplicaState) -> Result<()>,
    ) -> Result<()> {
        self.check_open()?;
        let mut new_state = state.clone();
        update(&mut new_state)?;
        if new_state != *state {
            let files = &self.replica.files;
            let mut result = new_state.write(&files.environment, &files.data_directory);
            // A mirror that knows of its drop must not pass for a complete copy until its volume has space.
            if result.as_ref().is_err_and(LogError::is_storage_full)
                && (state.role, state.is_admitted, new_state.is_admitted) == (Role::Mirror, true, false)
            {
                result = state.revoke_admission(&files.environment, &files.data_directory).and(result);
            }
            result.map_err(MirrorError::from).inspect_err(|error| self.record_failure(error))?;
            tracing::info!(
                epoch = new_state.promised_epoch,
                is_admitted = new_state.is_admitted,
                member_count = new_state.membership.members.len(),
                "following a node"
            );
            *state = new_state;
        }
        Ok(())
    }

    fn describe_replica(&self, state: &ReplicaState) -> ReplicaStatus {
        // A log whose only batch is damaged opens as intact, without a tip.
        let tip = self.replica.get_tip();
        // A damaged copy reports them too, so that it is not taken for an empty one.
        let manifest = self.replica.get_manifest();
        ReplicaStatus {
            id: state.id,
            process_id: self.process_id,
            start_id: self.start_id,
            store_id: state.store_id,
            promised_epoch: state.promised_epoch,
            membership: state.membership.clone(),
            is_admitted: state.is_admitted && tip.is_some(),
            tip,
            reached_tip: tip.or_else(|| self.replica.get_reached_tip()),
            salt: self.replica.get_identity().map(|identity| identity.salt),
            is_discarded: self.replica.is_discarded(),
            timeline_id: manifest.as_ref().map(|manifest| manifest.timelines.get_current_id()),
            incarnations: manifest.map_or(Vec::new(), |manifest| manifest.incarnations.clone()),
        }
    }
}

struct MirrorPeer(Arc<Mirror>);

impl Peer for MirrorPeer {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let (mirror, environment) = (self.0.clone(), self.0.replica.files.environment.clone());
        Box::pin(async move {
            // An append blocks the thread of its connection, which has nothing else to do until
            // the reply is sent. That saves two thread wake-ups in every commit.
            if matches!(call.request, Request::Append { .. }) {
                return mirror.handle_call(call);
            }
            run_blocking(&environment, move || mirror.handle_call(call)).await
        })
    }

    fn stream_calls(self: Arc<Self>, calls: BoxStream<'static, Call>) -> BoxStream<'static, Reply> {
        answer_merged_calls(self, calls)
    }
}

/// A member that voted for the loser of an election follows its winner, whose epoch has the same counter.
fn is_new_epoch(state: &ReplicaState, epoch: u64) -> bool {
    let [counter, promised_counter, membership_counter] =
        [epoch, state.promised_epoch, state.membership.version.0].map(get_epoch_counter);
    counter > promised_counter
        || (state.role == Role::Member && counter == promised_counter && counter > membership_counter)
}

fn check_epoch(state: &ReplicaState, epoch: u64) -> Result<()> {
    let promised_epoch = state.promised_epoch;
    if epoch == promised_epoch && epoch != 0 {
        return Ok(());
    }
    if get_epoch_counter(epoch) > get_epoch_counter(promised_epoch) || epoch == 0 {
        fail!(Refused, "the mirror has not promised epoch {epoch}");
    }
    fail!(Superseded, "the mirror follows a node of epoch {promised_epoch}, which replaces epoch {epoch}")
}

/// Opens a directory that has `role`, or gives that role to a missing or empty one.
pub fn open_in_role(
    environment: &Environment,
    data_directory: &Path,
    role: Role,
) -> Result<(Arc<Replica>, ReplicaState)> {
    let replica = Replica::create(environment, data_directory)?;
    let state = match ReplicaState::read(environment, data_directory)? {
        // A rewritten file has the current format, and the release that wrote a backup must be able to restore it
        // until a snapshot replaces it. `StoreBackup::copy_snapshot` repairs the files then.
        Some(state) if state.role == role && role == Role::Backup => state,
        Some(state) if state.role == role => {
            state.repair_files(environment, data_directory).map(|()| state)?
        }
        None if replica.is_empty() => {
            let state = ReplicaState::new(environment, role);
            state.write(environment, data_directory)?;
            state
        }
        state => {
            let found = state.map_or(Role::Node, |state| state.role).describe();
            fail!(
                Refused,
                "{data_directory:?} holds {found}; expected {} or an empty directory",
                role.describe()
            )
        }
    };
    Ok((replica, state))
}
