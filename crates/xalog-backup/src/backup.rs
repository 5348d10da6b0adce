//! A backup is a replica that a file set of a running node updates. `docs/backup.md` describes it.

mod checked_copy;
mod damaged_tail;
mod read_timeout;
pub(crate) mod repeated_restore;
#[cfg(test)]
mod tests;

use std::{
    path::Path,
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::time::{Instant, timeout};
use xalog_engine::{
    INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME, ScrubPosition,
    offline::OfflineStore,
    ownership::{LOST_AND_FOUND_NAME, REPLICA_COPY_FILE_NAME, check_entries, find_entry},
    replication::REPLICA_FILE_NAME,
};
use xalog_log::{IDENTITY_FILE_NAME, LogTip, StoreId};
use xalog_platform::Environment;
use xalog_replication::{
    LEASE_DURATION,
    error::{ReplicationError, Result},
    fail,
    file_set::{FileSet, FileSetSummary},
    open_in_role,
    protocol::{ARCHIVE_BASE_DATA, Link, Request, Transport},
    replica::Replica,
    state::{ReplicaState, Role},
    transfer::{Pace, Transfer, TransferProgress},
};

pub use self::checked_copy::KeptFileCheck;
use self::checked_copy::{
    FileOrigin, discard_staged_files, find_damaged_files, mark_damaged_files, remove_index,
    restage_damaged_files, stage_files,
};

/// A restore gets zeros for a failed read, so it accepts damage only if it finds it again after each of these.
const REREAD_DELAYS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(2)];

/// The store, the incarnation and the sequence number at which a backup ends.
pub type BackupTip = (StoreId, u64, u64);

/// The result of a backup or a restore.
#[derive(Clone, Debug)]
pub struct CopyReport {
    pub summary: FileSetSummary,
    /// After a backup, the damage of the previous one, which is repaired. After a restore, the damaged
    /// segments that the result has.
    pub damage: Vec<String>,
    /// Why a restore has ended before the backup's last record.
    pub truncation: Option<String>,
}

/// Opens a directory that already has `role`, or gives it to one that has no files.
fn open_destination(environment: &Environment, directory: &Path, role: Role) -> Result<Arc<Replica>> {
    let (log_directory, index_directory) =
        (directory.join(LOG_DIRECTORY_NAME), directory.join(INDEX_DIRECTORY_NAME));
    let file_system = &*environment.file_system;
    let is_replica_file = |name: &str| [REPLICA_FILE_NAME, REPLICA_COPY_FILE_NAME].contains(&name);
    let is_store_file = |name: &str| name == IDENTITY_FILE_NAME || is_replica_file(name);
    if find_entry(file_system, &log_directory, is_store_file)?.is_none() {
        check_entries(file_system, directory, |name| {
            ![LOG_DIRECTORY_NAME, INDEX_DIRECTORY_NAME, LOST_AND_FOUND_NAME].contains(&name)
        })?;
        check_entries(file_system, &index_directory, |name| name != LOST_AND_FOUND_NAME)?;
        // An interrupted first run may have left the temporary files.
        check_entries(file_system, &log_directory, |name| {
            name != LOST_AND_FOUND_NAME && !name.strip_suffix(".tmp").is_some_and(is_replica_file)
        })?;
    }
    Ok(open_in_role(environment, directory, role)?.0)
}

/// An update discards what the destination has beyond the file set, so there must be nothing.
fn check_history(replica: &Replica, file_set: &FileSet) -> Result<()> {
    let directory = &replica.files.data_directory;
    if let Some(store_id) = replica.get_store_id().filter(|store_id| *store_id != file_set.identity.store_id)
    {
        fail!(Refused, "{directory:?} holds store {store_id}, not store {}", file_set.identity.store_id);
    }
    let (incarnation, sequence) = match (replica.get_tip(), replica.get_damage()) {
        (Some(tip), _) => (tip.incarnation, tip.sequence),
        (None, None) => return Ok(()),
        // These directories grow only by file sets, whose manifest has the last record.
        (None, Some(damage)) => {
            let manifest = replica.get_manifest();
            let end = manifest
                .and_then(|manifest| Some((manifest.incarnations.last()?.id, manifest.synced_sequence)));
            let Some(end) = end else {
                fail!(
                    Incomplete,
                    "{damage}; {directory:?} may have records that the source lacks, so use another directory"
                )
            };
            end
        }
    };
    if !file_set.manifest.contains_point(incarnation, sequence, file_set.tip.sequence) {
        fail!(
            Refused,
            "{directory:?} has record {sequence} of incarnation {incarnation}, which the source lacks; use another directory"
        );
    }
    Ok(())
}

/// One run of one node's backup. [`Self::open_file_set`] is its first step, and [`Self::close`] its last.
pub struct StoreBackup<'a> {
    transport: &'a dyn Transport,
    address: &'a str,
    response_timeout: Duration,
    replica: Arc<Replica>,
    /// Its epoch is the lease of `file_set`.
    node: Link,
    file_set: Option<FileSet>,
    /// The node releases the files of a base before it refuses a write.
    pub is_archive_base: bool,
    pub kept_file_check: KeptFileCheck,
}

async fn wait_for_response<T>(
    name: &str,
    duration: Duration,
    response: impl Future<Output = Result<T>>,
) -> Result<T> {
    let Ok(result) = timeout(duration, response).await else {
        fail!(
            Unreachable,
            "no {name} within {duration:?}; the node may be stalled, or waiting for a follower"
        )
    };
    result
}

impl<'a> StoreBackup<'a> {
    /// Blocks while it opens the directory.
    pub fn new(
        environment: &Environment,
        transport: &'a dyn Transport,
        address: &'a str,
        response_timeout: Duration,
        backup_directory: &Path,
    ) -> Result<Self> {
        let node = Link::new(transport.connect(address)?, 0);
        let replica = open_destination(environment, backup_directory, Role::Backup)?;
        Ok(Self {
            transport,
            address,
            response_timeout,
            replica,
            node,
            file_set: None,
            is_archive_base: false,
            kept_file_check: KeptFileCheck::default(),
        })
    }

    /// The file set has every commit that the node acknowledged before this call.
    pub async fn open_file_set(&mut self) -> Result<FileSetSummary> {
        self.close_file_set().await;
        let response =
            self.node.open_file_set_with(if self.is_archive_base { ARCHIVE_BASE_DATA } else { b"" });
        let (file_set, lease) = wait_for_response("file set", self.response_timeout, response).await?;
        self.node.epoch = lease;
        Ok(self.file_set.insert(file_set).summarize())
    }

    pub fn get_file_set(&self) -> Option<&FileSet> {
        self.file_set.as_ref()
    }

    /// The node delays votes and commits until [`Self::take_cut`], [`Self::close`] or `hold_timeout`.
    pub async fn hold_commits(&self, hold_timeout: Duration) -> Result<()> {
        let response = self.node.call(Request::HoldCommits { timeout: hold_timeout });
        wait_for_response("hold on commits (see --hold-timeout)", hold_timeout, response).await.map(drop)
    }

    /// Extends the file set to a tip from within the hold, and ends the hold. Returns the hold's duration.
    pub async fn take_cut(&mut self) -> Result<Duration> {
        let (file_set, hold_duration) =
            wait_for_response("cut", self.response_timeout, self.node.take_cut()).await?;
        self.file_set = Some(file_set);
        Ok(hold_duration)
    }

    /// Keeps the lease from expiring during `work`, which reads nothing from the node.
    async fn renew_lease_during<T>(&self, file_set: &FileSet, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            if let Ok(result) = timeout(LEASE_DURATION / 4, &mut work).await {
                return result;
            }
            let request = Request::ReadFile { name: file_set.files[0].name.clone(), offset: 0, length: 0 };
            // After a failure, so does the next read.
            let _ = timeout(LEASE_DURATION / 4, self.node.call(request)).await;
        }
    }

    /// Replaces the directory's backup by the file set, unless that would make it worse in any way.
    pub async fn copy_file_set(&self, progress: &TransferProgress) -> Result<CopyReport> {
        let (replica, mut file_set) =
            (&self.replica, self.file_set.clone().expect("open_file_set has succeeded"));
        check_history(replica, &file_set)?;
        let accept_missing_index = || match replica.files.read_checkpoint()? {
            None => Ok(()),
            Some(_) => fail!(
                Refused,
                "the node's index is damaged or being rebuilt, and {:?} would lose its own; try again once the node \
                 has repaired it, or use another directory",
                replica.files.data_directory
            ),
        };
        if file_set.checkpoint.is_none() {
            accept_missing_index()?;
        }
        let mut damage = Vec::from_iter(replica.get_damage().map(|error| error.to_string()));
        let check_kept_files = mark_damaged_files(replica, &file_set, self.kept_file_check);
        let (damaged_names, last_checked_file) = self.renew_lease_during(&file_set, check_kept_files).await?;
        damage.extend(damaged_names.iter().map(|name| format!("{name} is damaged")));
        let last_reply_time = Arc::new(Mutex::new(Instant::now()));
        let connect = || {
            let peer = self.transport.connect_for_files(self.address)?;
            let peer = Arc::new(read_timeout::TimedPeer { peer, last_reply_time: last_reply_time.clone() });
            Ok((Link::new(peer, self.node.epoch), replica.connect()))
        };
        let transfer = Transfer::new(Pace::CATCH_UP, connect)?;
        let damaged_files = stage_files(replica, &transfer, &file_set, progress).await?;
        if !damaged_files.is_empty() {
            discard_staged_files(replica, &file_set, &damaged_files)?;
            for file in &damaged_files {
                // If this is lost, the next run or the node's scrub finds the damage again.
                let request = Request::CheckTable { name: file.name.clone() };
                let _ = timeout(self.response_timeout, self.node.call(request)).await;
            }
            if let Some(file) = damaged_files.into_iter().find(|file| file.get_segment().is_some()) {
                return Err(ReplicationError::DamagedFile(file.name));
            }
            accept_missing_index()?;
            remove_index(replica, &mut file_set).await?;
        }
        let summary = file_set.summarize();
        transfer.install_file_set(file_set).await?;
        replica.require_log()?;
        let (environment, directory) = (&replica.files.environment, &replica.files.data_directory);
        if let Some(state) = ReplicaState::read(environment, directory)? {
            state.repair_files(environment, directory)?;
        }
        // Only now are the damaged files among those replaced.
        if last_checked_file.is_some() {
            ScrubPosition::new(environment, directory).write_last_file(last_checked_file).await;
        }
        Ok(CopyReport { summary, damage, truncation: None })
    }

    async fn close_file_set(&mut self) {
        if self.file_set.take().is_some() {
            // If this is lost, the lease expires.
            let _ = timeout(self.response_timeout, self.node.call(Request::CloseFileSet)).await;
        }
    }

    /// Releases the node's files and any hold, and unlocks the directory.
    pub async fn close(mut self) {
        self.close_file_set().await;
        self.replica.close();
    }
}

/// Creates or updates the backup in `backup_directory`. It then holds every commit that the node at
/// `address` acknowledged before this call. Blocks while it opens the directory.
pub async fn back_up_store(
    environment: &Environment,
    transport: &dyn Transport,
    address: &str,
    file_set_timeout: Duration,
    backup_directory: &Path,
    progress: &TransferProgress,
) -> Result<CopyReport> {
    let mut backup = StoreBackup::new(environment, transport, address, file_set_timeout, backup_directory)?;
    backup.open_file_set().await?;
    let result = backup.copy_file_set(progress).await;
    backup.close().await;
    result
}

/// Copies a backup into a new data directory, or resumes doing so. The result does not serve by
/// itself: see [`xalog_replication::accept_data_loss`]. Blocks while it opens the directories.
pub async fn restore_store(
    environment: &Environment,
    backup_directory: &Path,
    data_directory: &Path,
    progress: &TransferProgress,
) -> Result<CopyReport> {
    let (source, file_set, truncation) = open_intact_prefix(environment, backup_directory).await?;
    let report =
        restore_or_repair(environment, (source.connect(), file_set), data_directory, progress).await?;
    Ok(CopyReport { truncation, ..report })
}

/// [`restore_store`], with the store ID of [`crate::derive_rehearsal_id`].
pub async fn restore_rehearsal_store(
    environment: &Environment,
    backup_directory: &Path,
    data_directory: &Path,
    progress: &TransferProgress,
) -> Result<CopyReport> {
    let (source, mut file_set, truncation) = open_intact_prefix(environment, backup_directory).await?;
    crate::rehearsal::convert_to_rehearsal(&mut file_set);
    let report =
        restore_or_repair(environment, (source.connect(), file_set), data_directory, progress).await?;
    Ok(CopyReport { truncation, ..report })
}

async fn restore_or_repair(
    environment: &Environment,
    (source, file_set): (Link, FileSet),
    data_directory: &Path,
    progress: &TransferProgress,
) -> Result<CopyReport> {
    match repeated_restore::repair_accepted_copy(environment, &source, &file_set, data_directory).await? {
        Some(report) => Ok(report),
        None => restore_file_set(environment, (source, file_set), data_directory, progress).await,
    }
}

/// Opens the backup of a single store. Also returns a description of the damage, if the file set ends at it. Blocks.
async fn open_intact_prefix(
    environment: &Environment,
    backup_directory: &Path,
) -> Result<(Arc<Replica>, FileSet, Option<String>)> {
    let (mut delays, mut earlier_tips) = (REREAD_DELAYS.into_iter(), Vec::<LogTip>::new());
    loop {
        let source =
            open_source_replica(&OfflineStore::create_salvage_overlay(environment), backup_directory)?;
        let Some((file_set, truncation)) = damaged_tail::describe_intact_prefix(&source)? else {
            let source = open_padded_replica(environment, source, backup_directory)?;
            return source.describe_store().map(|file_set| (source, file_set, None));
        };
        let Some(delay) = delays.next() else {
            if let Some(tip) = earlier_tips.into_iter().find(|tip| *tip != file_set.tip) {
                fail!(
                    Incomplete,
                    "the log in {backup_directory:?} was readable up to record {} in one scan and {} in another, so \
                     reads fail intermittently; check its device, and run `xalog restore` again",
                    tip.sequence,
                    file_set.tip.sequence
                );
            }
            return Ok((source, file_set, Some(truncation)));
        };
        earlier_tips.push(file_set.tip);
        source.close();
        tokio::time::sleep(delay).await;
    }
}

/// Returns `source`, unless it lacks segments whose loss its index covers. Blocks.
fn open_padded_replica(
    environment: &Environment,
    source: Arc<Replica>,
    backup_directory: &Path,
) -> Result<Arc<Replica>> {
    let overlay = OfflineStore::create_salvage_overlay(environment);
    if !damaged_tail::pad_incomplete_segments(&source, &overlay)? {
        return Ok(source);
    }
    // Its overlay holds the directory's lock.
    drop(source);
    open_source_replica(&overlay, backup_directory)
}

fn open_source_replica(overlay: &Environment, backup_directory: &Path) -> Result<Arc<Replica>> {
    if ReplicaState::read(overlay, backup_directory)?.is_none_or(|state| state.role != Role::Backup) {
        fail!(Refused, "{backup_directory:?} holds no backup; `xalog backup` creates one");
    }
    Replica::open(overlay, backup_directory)
}

/// Opens one store of a fleet's backup as the source of a restore, without changing the directory.
pub(crate) fn open_backup(
    environment: &Environment,
    backup_directory: &Path,
    expected_tip: BackupTip,
) -> Result<(Arc<Replica>, FileSet)> {
    let replica = open_source_replica(&OfflineStore::create_salvage_overlay(environment), backup_directory)?;
    let replica = open_padded_replica(environment, replica, backup_directory)?;
    describe_backup(&replica, expected_tip.into()).map(|file_set| (replica, file_set))
}

fn describe_backup(replica: &Replica, expected_tip: Option<BackupTip>) -> Result<FileSet> {
    let backup_directory = &replica.files.data_directory;
    let file_set = replica.describe_store()?;
    let tip = (file_set.identity.store_id, file_set.tip.incarnation, file_set.tip.sequence);
    if let Some(expected_tip) = expected_tip.filter(|expected_tip| *expected_tip != tip) {
        let [found, expected] = [tip, expected_tip].map(|(store_id, incarnation, sequence)| {
            format!("record {sequence} of store {store_id}, incarnation {incarnation}")
        });
        fail!(Incomplete, "{backup_directory:?} ends at {found}, but the fleet's cut is at {expected}");
    }
    Ok(file_set)
}

/// Fails if the backup's log does not open, or ends at another tip. Finishes an interrupted run in `overlay`, as a restore does.
pub fn check_backup(
    overlay: &Environment,
    backup_directory: &Path,
    expected_tip: Option<BackupTip>,
) -> Result<()> {
    describe_backup(&*open_source_replica(overlay, backup_directory)?, expected_tip).map(drop)
}

/// [`check_backup`] for a directory of any role. In `overlay`, it then has the files that its next process sees.
pub fn check_replica(overlay: &Environment, directory: &Path) -> Result<()> {
    // Only a directory with this file receives file sets or groups of batches.
    let state = ReplicaState::read(overlay, directory);
    if !matches!(state, Ok(None)) {
        Replica::open(overlay, directory)?.get_damage().map_or(Ok(()), Err)?;
    }
    Ok(state.map(drop)?)
}

/// [`restore_store`], from a peer that has the files of `file_set`.
pub(crate) async fn restore_file_set(
    environment: &Environment,
    (source, mut file_set): (Link, FileSet),
    data_directory: &Path,
    progress: &TransferProgress,
) -> Result<CopyReport> {
    let replica = open_destination(environment, data_directory, Role::Restored)?;
    check_history(&replica, &file_set)?;
    mark_damaged_files(&replica, &file_set, KeptFileCheck::All).await?;
    let transfer = Transfer::new(Pace::CATCH_UP, || Ok((source.clone(), replica.connect())))?;
    let damaged_files = stage_files(&replica, &transfer, &file_set, progress).await?;
    let damaged_files = restage_damaged_files(&replica, &transfer, &file_set, damaged_files).await?;
    // There is no other source, and a node serves the intact rows of a damaged segment.
    let (segments, tables): (Vec<_>, Vec<_>) =
        damaged_files.into_iter().partition(|file| file.get_segment().is_some());
    if !tables.is_empty() {
        remove_index(&replica, &mut file_set).await?;
    }
    let summary = file_set.summarize();
    transfer.install_file_set(file_set).await?;
    replica.require_log()?;
    // A finished job may still refer to the replica, and the caller may open the directory next.
    replica.close();
    Ok(CopyReport { summary, damage: segments.into_iter().map(|file| file.name).collect(), truncation: None })
}
