//! One incarnation of a node's store: its file sets, and the leases under which backups read them.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use xalog_engine::{Engine, StoreError, ownership::is_table_file_name, replication::StorePin};
use xalog_log::{LogError, LogTip, Manifest, PinHolder};

use crate::{
    control::StoredState,
    error::{ReplicationError, Result, fail},
    file_set::{FileSet, InstalledSegments, StoreFiles},
    protocol::{ARCHIVE_BASE_DATA, Call, Link, LocalPeer, Reply, Request, Response, run_blocking},
    replicator::LeaderReplicator,
    state::{ReplicaState, Role},
    tuning::{LEASE_DURATION, MAX_HOLD_TIMEOUT, PIN_RETRY_DELAY},
};

/// How often a backup is charged for its index tables.
const TABLE_BUDGET_INTERVAL: Duration = Duration::from_millis(500);

/// One incarnation of the store.
pub struct OpenStore {
    pub engine: Engine,
    pub(crate) files: Arc<StoreFiles>,
    /// Unset while this incarnation has had no follower.
    pub replicator: OnceLock<Weak<LeaderReplicator>>,
    /// The pins of running backups, with the times at which they expire.
    leases: Mutex<BTreeMap<u64, (StorePin, Instant)>>,
    /// Locked while the state file is written.
    is_closed: Mutex<bool>,
}

/// `manifest` is that of the pin. The batches up to `tip` are later, so they may have a later format.
fn describe_pinned_store(
    engine: &Engine,
    files: &StoreFiles,
    mut manifest: Manifest,
    tip: LogTip,
    checkpoint: Option<Bytes>,
    installed: Option<&InstalledSegments>,
) -> Result<FileSet> {
    manifest.raise_active_format(engine.get_log().get_active_format());
    files.describe_increment(engine.get_log().get_identity(), manifest, tip, checkpoint, installed)
}

impl OpenStore {
    pub fn new(engine: Engine, files: StoreFiles) -> Arc<Self> {
        files.enable_saved_headers();
        Arc::new(Self {
            engine,
            files: Arc::new(files),
            replicator: OnceLock::new(),
            leases: Mutex::default(),
            is_closed: Mutex::new(false),
        })
    }

    /// Ends every lease, and returns the last synced tip of the log. Blocks during [`Self::write_state`].
    pub fn close(&self) -> LogTip {
        *self.is_closed.lock() = true;
        self.leases.lock().clear();
        self.engine.get_log().get_tip()
    }

    /// A write that is late must not replace a promise that this process has made since, as a follower.
    pub async fn write_state(self: &Arc<Self>, stored: StoredState) -> Result<()> {
        let state = ReplicaState { role: Role::Member, stored };
        self.replace_file(move |store| {
            state.write(store.engine.get_environment(), &store.files.data_directory)
        })
        .await
    }

    /// Each follower raises its own format when it receives the next batch.
    pub async fn raise_active_format(self: &Arc<Self>, format: u32) -> Result<()> {
        self.replace_file(move |store| {
            let log = store.engine.get_log();
            let _guard = log.hold_ownership()?;
            log.raise_active_format(format)
        })
        .await?;
        self.engine.request_batch();
        Ok(())
    }

    /// Any error except a full volume stops the engine.
    async fn replace_file(
        self: &Arc<Self>,
        write_file: impl FnOnce(&Self) -> Result<(), LogError> + Send + 'static,
    ) -> Result<()> {
        let store = self.clone();
        let job = move || match *store.is_closed.lock() {
            true => Err(LogError::Closed.into()),
            false => Ok(write_file(&store)?),
        };
        let result = run_blocking(&self.files.environment, job).await;
        // The file may have either state, and the next start or election must use the effective one.
        if let Err(ReplicationError::Store(StoreError::Log(error))) = &result
            && !error.is_storage_full()
        {
            self.engine.get_log().fail_with(error.clone());
        }
        result
    }

    /// Reads the store's files. The caller pins them.
    pub fn connect(&self) -> Link {
        let files = self.files.clone();
        let handler = move |call: Call| match call.request {
            Request::ReadFile { name, offset, length } => {
                let chunk = match files.read_chunk(&name, offset, length) {
                    // A pinned table that is missing is damaged, and is sent like an unreadable one.
                    Err(ReplicationError::Store(StoreError::Log(error)))
                        if is_table_file_name(&name) && !error.is_resource_exhausted() =>
                    {
                        vec![0; length as usize].into()
                    }
                    result => result?,
                };
                Ok((Response::Done, chunk))
            }
            _ => fail!(Refused, "this member leads, but the request is for a follower"),
        };
        Link::new(LocalPeer::create(&self.files.environment, handler), 0)
    }

    async fn pin_file_set(
        &self,
        holder: PinHolder,
        installed: Option<InstalledSegments>,
    ) -> Result<(StorePin, FileSet)> {
        loop {
            let (engine, files, installed) = (self.engine.clone(), self.files.clone(), installed.clone());
            let job = move || {
                let Some(pin) = engine.pin_store(holder)? else { return Ok(None) };
                let (manifest, tip) = (pin.segments.get_manifest().clone(), engine.get_log().get_tip());
                let file_set = describe_pinned_store(
                    &engine,
                    &files,
                    manifest,
                    tip,
                    pin.checkpoint.clone(),
                    installed.as_ref(),
                )?;
                Ok(Some((pin, file_set)))
            };
            match run_blocking(&self.files.environment, job).await? {
                Some(pinned) => return Ok(pinned),
                None => sleep(PIN_RETRY_DELAY).await,
            }
        }
    }

    /// A file set without an index would make a follower delete its own, including its copy of the lost table.
    pub async fn pin_file_set_for_follower(
        &self,
        installed: Option<InstalledSegments>,
    ) -> Result<(StorePin, FileSet)> {
        let (pin, mut file_set) = self.pin_file_set(PinHolder::Follower, installed).await?;
        pin.checkpoint.iter().try_for_each(|checkpoint| file_set.add_incomplete_index(checkpoint))?;
        Ok((pin, file_set))
    }

    /// A failover must not take back a record of the backup, and a replaced node must make none.
    async fn confirm_tip(&self, tip: LogTip) -> Result<()> {
        // A record of this epoch must prove that the adopted log is confirmed; see `find_last_settled_header`.
        if let Some(replicator) = self.get_replicator() {
            tokio::select! {
                biased;
                () = replicator.wait_for_quorum(tip) => {}
                result = self.engine.get_log().watch_durable_sequence(u64::MAX) => result?,
            }
        }
        let sequence =
            if self.replicator.get().is_some() { self.engine.request_batch() } else { tip.sequence };
        Ok(self.engine.get_log().wait_until_durable(sequence).await?)
    }

    async fn open_lease(self: &Arc<Self>, holder: PinHolder) -> Result<Response> {
        let (pin, file_set) = self.pin_file_set(holder, None).await?;
        self.confirm_tip(file_set.tip).await?;
        let lease = self.files.environment.scheduler.generate_random();
        self.leases.lock().insert(lease, (pin, Instant::now() + LEASE_DURATION));
        let store = Arc::downgrade(self);
        tokio::spawn(async move {
            let check_lease = || {
                let store = store.upgrade()?;
                let mut leases = store.leases.lock();
                leases.retain(|_, (_, expiry)| *expiry > Instant::now());
                let (pin, expiry) = leases.get_mut(&lease)?;
                store.engine.enforce_table_budget(pin);
                Some((Instant::now() + TABLE_BUDGET_INTERVAL).min(*expiry))
            };
            while let Some(next_check_time) = check_lease() {
                sleep_until(next_check_time).await;
            }
        });
        Ok(Response::FileSet { file_set: Box::new(file_set), lease })
    }

    /// Renews the lease.
    fn with_pin<T>(&self, lease: u64, action: impl FnOnce(&mut StorePin) -> T) -> Result<T> {
        let mut leases = self.leases.lock();
        let Some((pin, expiry)) = leases.get_mut(&lease) else {
            fail!(Unreachable, "the node has restarted, or the backup read nothing for {LEASE_DURATION:?}")
        };
        pin.segments.check_expiry().map_err(LogError::from)?;
        *expiry = Instant::now() + LEASE_DURATION;
        Ok(action(pin))
    }

    fn renew_lease(&self, lease: u64) -> Result<()> {
        self.with_pin(lease, |_| ())
    }

    fn hold_commits(&self, lease: u64, timeout: Duration) -> Result<()> {
        if timeout > MAX_HOLD_TIMEOUT {
            fail!(
                Refused,
                "the hold timeout is {timeout:?}, which exceeds the limit of {MAX_HOLD_TIMEOUT:?}"
            );
        }
        self.with_pin(lease, |pin| pin.commit_hold = Some(self.engine.hold_commits(timeout)))
    }

    /// The pin keeps every later head segment, so the hold lasts only until the tip is read.
    async fn take_cut(&self, lease: u64) -> Result<Response> {
        let hold = self.with_pin(lease, |pin| pin.commit_hold.take())?;
        let tip = self.engine.get_log().get_tip();
        let Some(hold_duration) = hold.and_then(|hold| hold.release_requests()) else {
            fail!(Unreachable, "the node resumed commits before the cut; try again, or raise --hold-timeout")
        };
        let (manifest, checkpoint) =
            self.with_pin(lease, |pin| (pin.segments.get_manifest().clone(), pin.checkpoint.clone()))?;
        let (engine, files) = (self.engine.clone(), self.files.clone());
        let job = move || describe_pinned_store(&engine, &files, manifest, tip, checkpoint, None);
        let file_set = Box::new(run_blocking(&self.files.environment, job).await?);
        self.confirm_tip(tip).await?;
        Ok(Response::Cut { file_set, hold_duration })
    }

    /// `None` also after the engine has stopped.
    pub fn get_replicator(&self) -> Option<Arc<LeaderReplicator>> {
        self.replicator.get()?.upgrade()
    }

    /// The epoch of a backup's call is its lease.
    pub async fn answer_call(self: Arc<Self>, Call { epoch: lease, request, data }: Call) -> Reply {
        match request {
            Request::OpenFileSet => {
                let holder = if data == ARCHIVE_BASE_DATA { PinHolder::Base } else { PinHolder::Backup };
                return Ok((self.open_lease(holder).await?, Bytes::new()));
            }
            Request::TakeCut => return Ok((self.take_cut(lease).await?, Bytes::new())),
            Request::HoldCommits { timeout } => self.hold_commits(lease, timeout)?,
            Request::CheckTable { name } => self.engine.check_table(name).await,
            Request::CloseFileSet => drop(self.leases.lock().remove(&lease)),
            request @ Request::ReadFile { .. } => {
                self.renew_lease(lease)?;
                let data = self.connect().call(request).await;
                // Only an unexpired lease proves that the file was not recycled or deleted during the read.
                self.renew_lease(lease)?;
                return Ok((Response::Done, data?));
            }
            _ => fail!(Refused, "this member leads, but the request is for a follower"),
        }
        Ok((Response::Done, Bytes::new()))
    }
}

#[cfg(test)]
mod tests;
