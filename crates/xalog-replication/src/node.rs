//! What a node's process uses: opening its store, with or without mirrors, and serving backups and
//! the operator's changes of mirrors.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xalog_engine::{
    Engine, EngineOptions, LOG_DIRECTORY_NAME, Promotion, RecoveryProgress, StoreError, use_reserve,
};
use xalog_log::{
    IDENTITY_FILE_NAME, Identity, LogError, LogTip, MANIFEST_FILE_NAME, Manifest, REPLICATED_PROPERTY,
    StoreId, get_epoch_counter, metadata_file,
};
use xalog_platform::Environment;

use crate::{
    error::{MirrorError, Result, fail},
    former_mirror::spawn_removal_notifier,
    group::GroupMember,
    history::History,
    mirror_set::MirrorSet,
    open_store::OpenStore,
    protocol::{
        Call, Link, MirrorPhase, MirrorSummary, Peer, Reply, Request, Response, Transport, run_blocking,
    },
    replica::Replica,
    snapshot::{StoreFiles, catch_file_damage},
    split_brain::require_accepted_risk,
    startup::{Agreement, AwaitedMirror, Startup, Statuses},
    state::{ReplicaState, Role},
    transfer::TransferProgress,
    tuning::{STARTUP_POLL_INTERVAL, STARTUP_WAIT_TIMEOUT},
};

#[derive(Default)]
struct StartupState {
    dropped_addresses: Vec<String>,
    /// The operator has accepted it for the startup that is in progress.
    accepts_split_brain_risk: bool,
    awaited_mirrors: Vec<AwaitedMirror>,
    /// The mirrors that the state file lists and has not dropped.
    stored_addresses: Vec<String>,
}

pub struct MirroredNode {
    pub(crate) environment: Environment,
    pub(crate) transport: Arc<dyn Transport>,
    pub(crate) configured_addresses: Vec<String>,
    pub(crate) expected_store_id: Option<StoreId>,
    /// Of this node's catch-up, or of a mirror's.
    pub progress: TransferProgress,
    pub(crate) data_directory: PathBuf,
    /// Set if this node is to form a group with its mirrors.
    pub(crate) own_address: OnceLock<String>,
    pub(crate) has_formed_group: AtomicBool,
    /// Set in a process that can be a group's member.
    pub(crate) group_member: OnceLock<Weak<GroupMember>>,
    startup: Mutex<StartupState>,
    store: Mutex<Option<Arc<OpenStore>>>,
}

impl MirroredNode {
    /// The store uses the mirrors at `addresses`, in addition to those that it remembers. An empty
    /// directory is filled only with the store that `expected_store_id` names.
    pub fn new(
        environment: Environment,
        transport: Arc<dyn Transport>,
        data_directory: &Path,
        addresses: Vec<String>,
        expected_store_id: Option<StoreId>,
    ) -> Arc<Self> {
        Arc::new(Self {
            environment,
            transport,
            configured_addresses: addresses,
            expected_store_id,
            progress: TransferProgress::default(),
            data_directory: data_directory.into(),
            own_address: OnceLock::new(),
            has_formed_group: AtomicBool::new(false),
            group_member: OnceLock::new(),
            startup: Mutex::default(),
            store: Mutex::default(),
        })
    }

    pub(crate) fn connect(&self, address: &str, epoch: u64) -> Result<Link> {
        Ok(Link::new(self.transport.connect(address)?, epoch))
    }

    pub(crate) fn get_dropped_addresses(&self) -> Vec<String> {
        self.startup.lock().dropped_addresses.clone()
    }

    pub(crate) fn accepts_split_brain_risk(&self) -> bool {
        self.startup.lock().accepts_split_brain_risk
    }

    pub(crate) fn set_awaited_mirrors(&self, mirrors: Vec<AwaitedMirror>) {
        self.startup.lock().awaited_mirrors = mirrors;
    }

    /// The task ends with `engine`.
    pub(crate) fn spawn_task(&self, engine: &Engine, task: impl Future<Output = ()> + Send + 'static) {
        let engine = engine.clone();
        self.transport.spawn(Box::pin(async move {
            tokio::select! {
                biased;
                _ = engine.wait_for_failure() => {}
                () = task => {}
            }
        }));
    }

    pub(crate) async fn write_state(&self, state: ReplicaState) -> Result<()> {
        let (environment, directory) = (self.environment.clone(), self.data_directory.clone());
        run_blocking(&self.environment, move || {
            Ok(state.write(&use_reserve(&environment, &directory), &directory)?)
        })
        .await
    }

    /// Returns once the store has every acknowledged record and, if it has mirrors, one of them has
    /// confirmed the new incarnation. May be called again after the engine is closed.
    pub async fn open_engine(
        self: &Arc<Self>,
        options: EngineOptions,
        progress: Arc<RecoveryProgress>,
    ) -> Result<Engine> {
        self.close_store().await;
        let mut damage: Option<LogError> = None;
        let (engine, agreement) = loop {
            let (agreement, tip) = self.prepare_directory(&progress, damage.clone()).await?.unzip();
            let options = EngineOptions {
                agreed_sequence: tip.flatten().map_or(0, |tip| tip.sequence),
                ..options.clone()
            };
            match self.recover_engine(agreement.as_ref(), &options, &progress, None).await {
                // The same damage twice is in the mirror's copy as well.
                Err(MirrorError::Store(StoreError::Log(error @ LogError::Corrupted { .. })))
                    if agreement.is_some()
                        && damage.as_ref().is_none_or(|last| last.to_string() != error.to_string()) =>
                {
                    damage = Some(error);
                }
                result => break (result?, agreement),
            }
        };
        self.start_replication(&engine, agreement);
        self.wait_for_first_copy().await;
        Ok(engine)
    }

    /// Follows the closing of the engine. Returns the last synced tip of its log.
    pub(crate) async fn close_store(&self) -> Option<LogTip> {
        let store = self.store.lock().take()?;
        self.environment.run_blocking(move || store.close()).await
    }

    pub(crate) async fn recover_engine(
        &self,
        agreement: Option<&Agreement>,
        options: &EngineOptions,
        progress: &Arc<RecoveryProgress>,
        promotion: Option<Promotion>,
    ) -> Result<Engine> {
        let options = EngineOptions {
            incarnation: agreement.map(|agreement| agreement.epoch),
            has_mirrors: agreement.is_some_and(|agreement| !agreement.state.membership.members.is_empty()),
            ..options.clone()
        };
        let (environment, directory, progress) =
            (self.environment.clone(), self.data_directory.clone(), progress.clone());
        run_blocking(&self.environment, move || {
            Ok(Engine::open_promoted(environment, &directory, options, &progress, promotion)?)
        })
        .await
    }

    pub(crate) fn start_replication(self: &Arc<Self>, engine: &Engine, agreement: Option<Agreement>) {
        let (state, statuses) = agreement.map_or_else(
            || (ReplicaState::new(&self.environment, Role::Node), Statuses::new()),
            |agreement| (agreement.state, agreement.statuses),
        );
        self.startup.lock().accepts_split_brain_risk = false;
        for former in &state.membership.former_members {
            spawn_removal_notifier(self, engine, former.clone(), state.membership.clone());
        }
        let files = StoreFiles::new(&self.environment, &self.data_directory);
        let store = OpenStore::new(engine.clone(), files, state);
        if !store.state.membership.members.is_empty() {
            self.spawn_task(engine, engine.mark_replicated());
            self.start_mirror_set(&store, &statuses);
        }
        *self.store.lock() = Some(store);
    }

    pub(crate) fn get_mirror_set(&self) -> Option<Arc<MirrorSet>> {
        self.store.lock().as_ref()?.get_mirror_set()
    }

    /// Returns once a mirror has the first batch of the incarnation, or the engine has failed.
    pub(crate) async fn wait_for_first_copy(&self) {
        let Some(set) = self.get_mirror_set() else { return };
        tokio::select! {
            biased;
            _ = set.engine.wait_for_failure() => {}
            () = set.wait_for_copy(set.engine.get_log().get_tip()) => {}
        }
    }

    /// `None` for an empty directory. Corrupted state files count as a node's, whose startup repairs them from
    /// another copy. An I/O error shows no role, and is returned. Blocks.
    pub(crate) fn read_role(&self) -> Result<Option<Role>> {
        let has_file = |name| {
            let path = self.data_directory.join(LOG_DIRECTORY_NAME).join(name);
            let result = metadata_file::read_bytes(&*self.environment.file_system, &path);
            catch_file_damage(result).map(|bytes| !matches!(bytes, Some(None)))
        };
        match ReplicaState::read(&self.environment, &self.data_directory) {
            Ok(Some(state)) => Ok(Some(state.role)),
            Ok(None) if !has_file(IDENTITY_FILE_NAME)? && !has_file(MANIFEST_FILE_NAME)? => Ok(None),
            Ok(None) | Err(LogError::Corrupted { .. }) => Ok(Some(Role::Node)),
            Err(error) => Err(error.into()),
        }
    }

    /// Blocks.
    pub fn is_group_member(&self) -> Result<bool> {
        Ok(self.read_role()? == Some(Role::Member))
    }

    /// Opening the store reports an identity that is missing or damaged. Blocks.
    pub(crate) fn check_store_id(&self) -> Result<()> {
        let Some(expected) = self.expected_store_id else { return Ok(()) };
        let (directory, file_system) = (&self.data_directory, &*self.environment.file_system);
        let get_path = |name| directory.join(LOG_DIRECTORY_NAME).join(name);
        let store_id = match metadata_file::read::<Identity>(file_system, &get_path(IDENTITY_FILE_NAME)) {
            // The next read may succeed, and open another store.
            Err(error @ LogError::Io { .. }) => {
                let manifest = metadata_file::read::<Manifest>(file_system, &get_path(MANIFEST_FILE_NAME))?;
                Some(manifest.ok_or(error)?.store_id)
            }
            result => result.ok().flatten().map(|identity| identity.store_id),
        };
        if let Some(store_id) = store_id.filter(|store_id| *store_id != expected) {
            fail!(Refused, "{directory:?} holds store {store_id}, but --store-id is {expected}");
        }
        Ok(())
    }

    /// For a directory without state files. Opening the store reports a manifest that is missing or damaged. Blocks.
    fn check_unreplicated(&self) -> Result<()> {
        let directory = &self.data_directory;
        let path = directory.join(LOG_DIRECTORY_NAME).join(MANIFEST_FILE_NAME);
        match metadata_file::read::<Manifest>(&*self.environment.file_system, &path) {
            Err(error @ LogError::Io { .. }) => Err(error.into()),
            Ok(Some(manifest)) if manifest.properties.contains_key(REPLICATED_PROPERTY) => fail!(
                Refused,
                "{directory:?} is a copy of a replicated store, and has lost log/replica and log/replica.copy, so \
                 another copy may have later records; empty it if it was a mirror or a group's member, pass --mirror \
                 if it was the node, or run `xalog accept-data-loss` if no other copy exists"
            ),
            _ => Ok(()),
        }
    }

    /// Also returns the tip that was compared with the mirrors. Returns `None` for a store that has never had one.
    async fn prepare_directory(
        self: &Arc<Self>,
        progress: &RecoveryProgress,
        damage: Option<LogError>,
    ) -> Result<Option<(Agreement, Option<LogTip>)>> {
        let (environment, directory) = (self.environment.clone(), self.data_directory.clone());
        let (has_addresses, node) = (!self.configured_addresses.is_empty(), self.clone());
        let job = move || {
            node.check_store_id()?;
            let state = match ReplicaState::read(&environment, &directory) {
                Ok(None) if !has_addresses => return node.check_unreplicated().map(|()| None),
                // The mirrors know the membership too, so the store is fetched like a damaged one.
                Err(error @ LogError::Corrupted { .. }) if has_addresses => Err(error),
                result => Ok(result?),
            };
            match state.as_ref().ok().and_then(|state| Some(state.as_ref()?.role)) {
                Some(Role::Mirror) => {
                    fail!(Refused, "{directory:?} holds a mirror; `xalog promote` makes it the node")
                }
                Some(Role::Member) => fail!(Refused, "{directory:?} holds a member of a group"),
                Some(Role::Backup) => {
                    fail!(Refused, "{directory:?} holds a backup; `xalog restore` makes a store of it")
                }
                _ => {}
            }
            if let Ok(Some(state)) = &state {
                node.startup.lock().stored_addresses = state.list_remaining_addresses();
            }
            let replica = Replica::create(&environment, &directory)?;
            replica.staging.repairs_received_segments.store(true, Ordering::Relaxed);
            // Another process may have changed the state until the directory was locked.
            if let Ok(Some(state)) = ReplicaState::read(&environment, &directory) {
                state.repair_files(&environment, &directory)?;
            }
            if let Some(error) = damage.or(state.clone().err()) {
                replica.report_damage(error);
            }
            Ok(Some((
                replica,
                state.ok().flatten().unwrap_or_else(|| ReplicaState::new(&environment, Role::Node)),
            )))
        };
        let Some((replica, state)) = run_blocking(&self.environment, job).await? else { return Ok(None) };
        if let Some(error) = replica.get_damage() {
            tracing::error!(%error, "the store is damaged; trying to repair it from a mirror");
        }
        let agreement =
            Startup { node: self, replica: replica.clone(), state, progress, timeout_count: 0.into() }
                .reach_agreement()
                .await?;
        let tip = replica.get_tip();
        let job = move || replica.delete_staged_files().map(|()| replica.close());
        run_blocking(&self.environment, job).await?;
        Ok(Some((agreement, tip)))
    }

    fn start_mirror_set(self: &Arc<Self>, store: &Arc<OpenStore>, statuses: &Statuses) {
        store
            .set
            .get_or_init(|| Arc::downgrade(&MirrorSet::start(self, store, store.state.clone(), statuses)));
    }

    pub fn list_mirrors(&self) -> Vec<MirrorSummary> {
        if let Some(store) = self.store.lock().clone() {
            return store.get_mirror_set().map_or(Vec::new(), |set| set.list_mirrors());
        }
        let describe = |AwaitedMirror { address, reason, .. }: &AwaitedMirror| MirrorSummary {
            address: address.clone(),
            phase: MirrorPhase::Awaited,
            lag_record_count: 0,
            last_error: Some(reason.clone()),
        };
        self.startup.lock().awaited_mirrors.iter().map(describe).collect()
    }

    /// An empty list would report a store without mirrors.
    pub(crate) fn list_startup_mirrors(&self) -> Vec<MirrorSummary> {
        let awaited_mirrors = self.list_mirrors();
        if !awaited_mirrors.is_empty() {
            return awaited_mirrors;
        }
        let startup = self.startup.lock();
        let addresses: BTreeSet<&String> =
            self.configured_addresses.iter().chain(&startup.stored_addresses).collect();
        let describe_mirror = |address: &String| MirrorSummary {
            address: address.clone(),
            phase: MirrorPhase::Starting,
            lag_record_count: 0,
            last_error: None,
        };
        let is_remaining = |address: &&String| !startup.dropped_addresses.contains(address);
        addresses.into_iter().filter(is_remaining).map(describe_mirror).collect()
    }

    async fn add_mirror(self: &Arc<Self>, store: &Arc<OpenStore>, address: &str) -> Result<()> {
        let status = self.connect(address, 0)?.call_for_status(Request::GetStatus).await;
        let status = status.map_err(|error| MirrorError::Refused(format!("mirror {address}: {error}")))?;
        let (store_id, log) = (store.engine.get_store_id(), store.engine.get_log());
        if let Some(other_id) = status.store_id.filter(|other_id| *other_id != store_id) {
            fail!(Refused, "mirror {address} belongs to store {other_id}, not to store {store_id}");
        }
        let is_member =
            store.get_mirror_set().is_some_and(|set| set.state.lock().membership.contains_id(status.id));
        if let Some(conflict) = History::from_log(log).find_mirror_conflict(&status, is_member) {
            fail!(Refused, "mirror {address} {conflict}");
        }
        let (promised_epoch, epoch) = (status.promised_epoch, log.get_incarnation());
        if promised_epoch != epoch && get_epoch_counter(promised_epoch) >= get_epoch_counter(epoch) {
            fail!(Refused, "mirror {address} follows a later node of this store; empty its directory first");
        }
        if store.set.get().is_none() {
            self.start_mirror_set(store, &Statuses::new());
        }
        if store.get_mirror_set().is_some_and(|set| set.list_mirrors().is_empty()) {
            // After this batch, none is in flight that the replicator has not seen.
            log.wait_until_durable(store.engine.request_batch()).await?;
        }
        store.get_mirror_set().ok_or(LogError::Closed)?.add_mirror(address, status.id)?;
        self.startup.lock().dropped_addresses.retain(|dropped| dropped != address);
        Ok(())
    }

    fn drop_mirror(
        &self,
        store: Option<&OpenStore>,
        address: String,
        accepts_split_brain_risk: bool,
    ) -> Result<()> {
        let mut startup = self.startup.lock();
        match store.map(OpenStore::get_mirror_set) {
            Some(Some(set)) => set.drop_mirror(&address, accepts_split_brain_risk)?,
            Some(None) => fail!(Refused, "the store has no mirrors"),
            None => {
                let Some(mirror) = startup.awaited_mirrors.iter().find(|mirror| mirror.address == address)
                else {
                    fail!(Unreachable, "the node is starting, and does not wait for a mirror at {address:?}")
                };
                if !mirror.is_drop_safe {
                    require_accepted_risk(&address, accepts_split_brain_risk)?;
                }
                startup.accepts_split_brain_risk |= accepts_split_brain_risk;
            }
        }
        tracing::warn!(address, accepts_split_brain_risk, "the operator drops a mirror");
        startup.dropped_addresses.push(address);
        Ok(())
    }

    async fn handle_call(self: Arc<Self>, call: Call) -> Reply {
        let deadline = Instant::now() + STARTUP_WAIT_TIMEOUT;
        let needs_store = matches!(call.request, Request::OpenSnapshot | Request::AddMirror { .. });
        while needs_store && self.store.lock().is_none() && Instant::now() < deadline {
            sleep(STARTUP_POLL_INTERVAL).await;
        }
        let store = self.store.lock().clone();
        let require_store =
            || store.as_ref().ok_or_else(|| MirrorError::Unreachable("the node is starting".into()));
        match call.request {
            Request::ListMirrors if store.is_none() => {
                return Ok((Response::Mirrors(self.list_startup_mirrors()), Bytes::new()));
            }
            Request::ListMirrors => {
                // The set ends with the engine. An empty list would report an unfinished drop as complete.
                if let Some(set) = store.as_ref().and_then(|store| store.set.get()) {
                    let Some(set) = set.upgrade() else {
                        fail!(Unreachable, "the node's engine has stopped")
                    };
                    return Ok((Response::Mirrors(set.list_mirrors()), Bytes::new()));
                }
            }
            Request::AddMirror { address } => self.add_mirror(require_store()?, &address).await?,
            Request::DropMirror { address, accepts_split_brain_risk } => {
                self.drop_mirror(store.as_deref(), address, accepts_split_brain_risk)?
            }
            Request::OpenSnapshot => return Ok((require_store()?.open_lease().await?, Bytes::new())),
            Request::HoldCommits { timeout } => require_store()?.hold_commits(call.epoch, timeout)?,
            Request::TakeCut => return Ok((require_store()?.take_cut(call.epoch).await?, Bytes::new())),
            Request::CheckTable { name } => require_store()?.engine.check_table(name).await,
            Request::CloseSnapshot => require_store()?.close_lease(call.epoch),
            request @ Request::ReadFile { .. } => {
                let store = require_store()?;
                store.renew_lease(call.epoch)?;
                let data = store.connect().call(request).await;
                // Only an unexpired lease proves that the file was not recycled or deleted during the read.
                store.renew_lease(call.epoch)?;
                return Ok((Response::Done, data?));
            }
            _ => fail!(Refused, "this is a node, but the request is for a mirror"),
        }
        Ok((Response::Mirrors(self.list_mirrors()), Bytes::new()))
    }

    pub fn create_peer(self: &Arc<Self>) -> Arc<dyn Peer> {
        Arc::new(NodePeer(self.clone()))
    }
}

struct NodePeer(Arc<MirroredNode>);

impl Peer for NodePeer {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let node = self.0.clone();
        Box::pin(async move { node.handle_call(call).await.map_err(MirrorError::into_remote) })
    }
}
