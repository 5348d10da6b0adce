//! A backup is a replica that a snapshot of a running node updates. `docs/backup.md` describes it.

mod checked_copy;
mod damaged_tail;
#[cfg(test)]
mod tests;

use std::{path::Path, pin::pin, sync::Arc, time::Duration};

use tokio::time::timeout;
use xalog_engine::{
    INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME,
    offline::OfflineStore,
    ownership::{LOST_AND_FOUND_NAME, REPLICA_COPY_FILE_NAME, check_entries, find_entry},
    replication::REPLICA_FILE_NAME,
};
use xalog_log::{IDENTITY_FILE_NAME, LogTip, StoreId};
use xalog_platform::Environment;
use xalog_replication::{
    LEASE_DURATION,
    error::{ReplicationError, Result},
    fail, open_in_role,
    protocol::{Link, Request, Transport},
    replica::Replica,
    snapshot::{Snapshot, SnapshotSummary},
    state::{ReplicaState, Role},
    transfer::{Pace, Transfer, TransferProgress},
};

pub(crate) use self::checked_copy::{FileOrigin, find_damaged_files};
use self::checked_copy::{
    discard_staged_files, mark_damaged_files, remove_index, restage_damaged_files, stage_files,
};

/// A restore gets zeros for a failed read, so it accepts damage only if it finds it again after each of these.
const REREAD_DELAYS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(2)];

/// The store, the incarnation and the sequence number at which a backup ends.
pub type BackupTip = (StoreId, u64, u64);

/// The result of a backup or a restore.
#[derive(Clone, Debug)]
pub struct CopyReport {
    pub summary: SnapshotSummary,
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

/// An update discards what the destination has beyond the snapshot, so there must be nothing.
fn check_history(replica: &Replica, snapshot: &Snapshot) -> Result<()> {
    let directory = &replica.files.data_directory;
    if let Some(store_id) = replica.get_store_id().filter(|store_id| *store_id != snapshot.identity.store_id)
    {
        fail!(Refused, "{directory:?} holds store {store_id}, not store {}", snapshot.identity.store_id);
    }
    let (incarnation, sequence) = match (replica.get_tip(), replica.get_damage()) {
        (Some(tip), _) => (tip.incarnation, tip.sequence),
        (None, None) => return Ok(()),
        // These directories grow only by snapshots, whose manifest has the last record.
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
    if !snapshot.manifest.contains_point(incarnation, sequence, snapshot.tip.sequence) {
        fail!(
            Refused,
            "{directory:?} has record {sequence} of incarnation {incarnation}, which the source lacks; use another directory"
        );
    }
    Ok(())
}

/// One run of one node's backup. [`Self::open_snapshot`] is its first step, and [`Self::close`] its last.
pub struct StoreBackup<'a> {
    transport: &'a dyn Transport,
    address: &'a str,
    response_timeout: Duration,
    replica: Arc<Replica>,
    /// Its epoch is the lease of `snapshot`.
    node: Link,
    snapshot: Option<Snapshot>,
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
        Ok(Self { transport, address, response_timeout, replica, node, snapshot: None })
    }

    /// The snapshot has every commit that the node acknowledged before this call.
    pub async fn open_snapshot(&mut self) -> Result<SnapshotSummary> {
        self.close_snapshot().await;
        let (snapshot, lease) =
            wait_for_response("snapshot", self.response_timeout, self.node.open_snapshot()).await?;
        self.node.epoch = lease;
        Ok(self.snapshot.insert(snapshot).summarize())
    }

    pub fn get_snapshot(&self) -> Option<&Snapshot> {
        self.snapshot.as_ref()
    }

    /// The node delays votes and commits until [`Self::take_cut`], [`Self::close`] or `hold_timeout`.
    pub async fn hold_commits(&self, hold_timeout: Duration) -> Result<()> {
        let response = self.node.call(Request::HoldCommits { timeout: hold_timeout });
        wait_for_response("hold on commits (see --hold-timeout)", hold_timeout, response).await.map(drop)
    }

    /// Extends the snapshot to a tip from within the hold, and ends the hold. Returns the hold's duration.
    pub async fn take_cut(&mut self) -> Result<Duration> {
        let (snapshot, hold_duration) =
            wait_for_response("cut", self.response_timeout, self.node.take_cut()).await?;
        self.snapshot = Some(snapshot);
        Ok(hold_duration)
    }

    /// Keeps the lease from expiring during `work`, which reads nothing from the node.
    async fn renew_lease_during<T>(&self, snapshot: &Snapshot, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            if let Ok(result) = timeout(LEASE_DURATION / 4, &mut work).await {
                return result;
            }
            let request = Request::ReadFile { name: snapshot.files[0].name.clone(), offset: 0, length: 0 };
            // After a failure, so does the next read.
            let _ = timeout(LEASE_DURATION / 4, self.node.call(request)).await;
        }
    }

    /// Replaces the directory's backup by the snapshot, unless that would make it worse in any way.
    pub async fn copy_snapshot(&self, progress: &TransferProgress) -> Result<CopyReport> {
        let (replica, mut snapshot) =
            (&self.replica, self.snapshot.clone().expect("open_snapshot has succeeded"));
        check_history(replica, &snapshot)?;
        let accept_missing_index = || match replica.files.read_checkpoint()? {
            None => Ok(()),
            Some(_) => fail!(
                Refused,
                "the node's index is damaged or being rebuilt, and {:?} would lose its own; try again once the node \
                 has repaired it, or use another directory",
                replica.files.data_directory
            ),
        };
        if snapshot.checkpoint.is_none() {
            accept_missing_index()?;
        }
        let mut damage = Vec::from_iter(replica.get_damage().map(|error| error.to_string()));
        let damaged_names =
            self.renew_lease_during(&snapshot, mark_damaged_files(replica, &snapshot)).await?;
        damage.extend(damaged_names.iter().map(|name| format!("{name} is damaged")));
        let connect = || {
            Ok((
                Link::new(self.transport.connect_for_files(self.address)?, self.node.epoch),
                replica.connect(),
            ))
        };
        let transfer = Transfer::new(Pace::CATCH_UP, connect)?;
        let damaged_files = stage_files(replica, &transfer, &snapshot, progress).await?;
        if !damaged_files.is_empty() {
            discard_staged_files(replica, &snapshot, &damaged_files)?;
            for table in damaged_files.iter().filter(|file| file.get_segment().is_none()) {
                // If this is lost, the next run or the node's scrub finds the damage again.
                let request = Request::CheckTable { name: table.name.clone() };
                let _ = timeout(self.response_timeout, self.node.call(request)).await;
            }
            if let Some(file) = damaged_files.into_iter().find(|file| file.get_segment().is_some()) {
                return Err(ReplicationError::DamagedFile(file.name));
            }
            accept_missing_index()?;
            remove_index(replica, &mut snapshot).await?;
        }
        let summary = snapshot.summarize();
        transfer.install_snapshot(snapshot).await?;
        replica.require_log()?;
        let (environment, directory) = (&replica.files.environment, &replica.files.data_directory);
        if let Some(state) = ReplicaState::read(environment, directory)? {
            state.repair_files(environment, directory)?;
        }
        Ok(CopyReport { summary, damage, truncation: None })
    }

    async fn close_snapshot(&mut self) {
        if self.snapshot.take().is_some() {
            // If this is lost, the lease expires.
            let _ = timeout(self.response_timeout, self.node.call(Request::CloseSnapshot)).await;
        }
    }

    /// Releases the node's files and any hold, and unlocks the directory.
    pub async fn close(mut self) {
        self.close_snapshot().await;
        self.replica.close();
    }
}

/// Creates or updates the backup in `backup_directory`. It then holds every commit that the node at
/// `address` acknowledged before this call. Blocks while it opens the directory.
pub async fn back_up_store(
    environment: &Environment,
    transport: &dyn Transport,
    address: &str,
    snapshot_timeout: Duration,
    backup_directory: &Path,
    progress: &TransferProgress,
) -> Result<CopyReport> {
    let mut backup = StoreBackup::new(environment, transport, address, snapshot_timeout, backup_directory)?;
    backup.open_snapshot().await?;
    let result = backup.copy_snapshot(progress).await;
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
    let (source, snapshot, truncation) = open_intact_prefix(environment, backup_directory).await?;
    let report =
        restore_snapshot(environment, (source.connect(), snapshot), data_directory, progress).await?;
    Ok(CopyReport { truncation, ..report })
}

/// [`restore_store`], with the store ID of [`crate::derive_rehearsal_id`].
pub async fn restore_rehearsal_store(
    environment: &Environment,
    backup_directory: &Path,
    data_directory: &Path,
    progress: &TransferProgress,
) -> Result<CopyReport> {
    let (source, mut snapshot, truncation) = open_intact_prefix(environment, backup_directory).await?;
    crate::rehearsal::convert_to_rehearsal(&mut snapshot);
    let report =
        restore_snapshot(environment, (source.connect(), snapshot), data_directory, progress).await?;
    Ok(CopyReport { truncation, ..report })
}

/// Opens the backup of a single store. Also returns a description of the damage, if the snapshot ends at it. Blocks.
async fn open_intact_prefix(
    environment: &Environment,
    backup_directory: &Path,
) -> Result<(Arc<Replica>, Snapshot, Option<String>)> {
    let (mut delays, mut earlier_tips) = (REREAD_DELAYS.into_iter(), Vec::<LogTip>::new());
    loop {
        let source =
            open_source_replica(&OfflineStore::create_salvage_overlay(environment), backup_directory)?;
        let Some((snapshot, truncation)) = damaged_tail::describe_intact_prefix(&source)? else {
            return source.describe_store().map(|snapshot| (source, snapshot, None));
        };
        let Some(delay) = delays.next() else {
            if let Some(tip) = earlier_tips.into_iter().find(|tip| *tip != snapshot.tip) {
                fail!(
                    Incomplete,
                    "the log in {backup_directory:?} was readable up to record {} in one scan and {} in another, so \
                     reads fail intermittently; check its device, and run `xalog restore` again",
                    tip.sequence,
                    snapshot.tip.sequence
                );
            }
            return Ok((source, snapshot, Some(truncation)));
        };
        earlier_tips.push(snapshot.tip);
        source.close();
        tokio::time::sleep(delay).await;
    }
}

fn open_source_replica(overlay: &Environment, backup_directory: &Path) -> Result<Arc<Replica>> {
    if ReplicaState::read(overlay, backup_directory)?.is_none_or(|state| state.role != Role::Backup) {
        fail!(Refused, "{backup_directory:?} holds no backup; `xalog backup` creates one");
    }
    Replica::open(overlay, backup_directory)
}

/// Opens a backup as the source of a restore. `overlay` keeps the directory unchanged.
pub(crate) fn open_backup(
    overlay: &Environment,
    backup_directory: &Path,
    expected_tip: Option<BackupTip>,
) -> Result<(Arc<Replica>, Snapshot)> {
    let replica = open_source_replica(overlay, backup_directory)?;
    let snapshot = replica.describe_store()?;
    let tip = (snapshot.identity.store_id, snapshot.tip.incarnation, snapshot.tip.sequence);
    if let Some(expected_tip) = expected_tip.filter(|expected_tip| *expected_tip != tip) {
        let [found, expected] = [tip, expected_tip].map(|(store_id, incarnation, sequence)| {
            format!("record {sequence} of store {store_id}, incarnation {incarnation}")
        });
        fail!(Incomplete, "{backup_directory:?} ends at {found}, but the fleet's cut is at {expected}");
    }
    Ok((replica, snapshot))
}

/// Fails if a restore would refuse the backup. Finishes an interrupted run in `overlay`, as a restore does.
pub fn check_backup(
    overlay: &Environment,
    backup_directory: &Path,
    expected_tip: Option<BackupTip>,
) -> Result<()> {
    open_backup(overlay, backup_directory, expected_tip).map(drop)
}

/// [`check_backup`] for a directory of any role. In `overlay`, it then has the files that its next process sees.
pub fn check_replica(overlay: &Environment, directory: &Path) -> Result<()> {
    // Only a directory with this file receives snapshots or groups of batches.
    let state = ReplicaState::read(overlay, directory);
    if !matches!(state, Ok(None)) {
        Replica::open(overlay, directory)?.get_damage().map_or(Ok(()), Err)?;
    }
    Ok(state.map(drop)?)
}

/// [`restore_store`], from a peer that has the files of `snapshot`.
pub(crate) async fn restore_snapshot(
    environment: &Environment,
    (source, mut snapshot): (Link, Snapshot),
    data_directory: &Path,
    progress: &TransferProgress,
) -> Result<CopyReport> {
    let replica = open_destination(environment, data_directory, Role::Restored)?;
    check_history(&replica, &snapshot)?;
    mark_damaged_files(&replica, &snapshot).await?;
    let transfer = Transfer::new(Pace::CATCH_UP, || Ok((source.clone(), replica.connect())))?;
    let damaged_files = stage_files(&replica, &transfer, &snapshot, progress).await?;
    let damaged_files = restage_damaged_files(&replica, &transfer, &snapshot, damaged_files).await?;
    // There is no other source, and a node serves the intact rows of a damaged segment.
    let (segments, tables): (Vec<_>, Vec<_>) =
        damaged_files.into_iter().partition(|file| file.get_segment().is_some());
    if !tables.is_empty() {
        remove_index(&replica, &mut snapshot).await?;
    }
    let summary = snapshot.summarize();
    transfer.install_snapshot(snapshot).await?;
    replica.require_log()?;
    // A finished job may still refer to the replica, and the caller may open the directory next.
    replica.close();
    Ok(CopyReport { summary, damage: segments.into_iter().map(|file| file.name).collect(), truncation: None })
}
