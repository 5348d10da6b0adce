//! A backup is a replica that a snapshot of a running node updates. `docs/backup.md` describes it.

use std::{path::Path, sync::Arc, time::Duration};

use tokio::time::timeout;
use xalog_engine::{
    INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME,
    mirroring::REPLICA_FILE_NAME,
    ownership::{LOST_AND_FOUND_NAME, check_entries, find_entry},
};
use xalog_log::{IDENTITY_FILE_NAME, StoreId};
use xalog_platform::Environment;

use crate::{
    error::{Result, fail},
    mirror::open_in_role,
    protocol::{Link, Request, Transport},
    replica::Replica,
    snapshot::{Snapshot, SnapshotSummary},
    state::{ReplicaState, Role},
    transfer::{Pace, Transfer, TransferProgress},
};

/// Opens a directory that already has `role`, or gives it to one that has no files.
fn open_destination(environment: &Environment, directory: &Path, role: Role) -> Result<Arc<Replica>> {
    let (log_directory, index_directory) =
        (directory.join(LOG_DIRECTORY_NAME), directory.join(INDEX_DIRECTORY_NAME));
    let file_system = &*environment.file_system;
    let is_store_file = |name: &str| [REPLICA_FILE_NAME, IDENTITY_FILE_NAME].contains(&name);
    if find_entry(file_system, &log_directory, is_store_file)?.is_none() {
        check_entries(file_system, directory, |name| {
            ![LOG_DIRECTORY_NAME, INDEX_DIRECTORY_NAME, LOST_AND_FOUND_NAME].contains(&name)
        })?;
        check_entries(file_system, &index_directory, |name| name != LOST_AND_FOUND_NAME)?;
        // An interrupted first run may have left the temporary file.
        check_entries(file_system, &log_directory, |name| {
            name != LOST_AND_FOUND_NAME && name.strip_suffix(".tmp") != Some(REPLICA_FILE_NAME)
        })?;
    }
    Ok(open_in_role(environment, directory, role)?.0)
}

/// An update discards what the destination has beyond the snapshot, so there must be nothing.
fn check_history(replica: &Replica, snapshot: &Snapshot) -> Result<()> {
    let is_same_store = replica.get_store_id() == Some(snapshot.identity.store_id);
    if let Some(tip) = replica.get_tip().filter(|_| is_same_store)
        && !snapshot.manifest.contains_point(tip.incarnation, tip.sequence, snapshot.tip.sequence)
    {
        fail!(
            Refused,
            "{:?} has record {} of incarnation {}, which the source lacks; use another directory",
            replica.files.data_directory,
            tip.sequence,
            tip.incarnation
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
        fail!(Unreachable, "no {name} within {duration:?}; the node may be stalled, or waiting for a mirror")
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

    /// Replaces the directory's backup by the snapshot.
    pub async fn copy_snapshot(&self, progress: &TransferProgress) -> Result<SnapshotSummary> {
        let snapshot = self.snapshot.as_ref().expect("open_snapshot has succeeded");
        check_history(&self.replica, snapshot)?;
        let connect = || {
            Ok((
                Link::new(self.transport.connect_for_files(self.address)?, self.node.epoch),
                self.replica.connect(),
            ))
        };
        Transfer::new(Pace::CATCH_UP, connect)?.copy_snapshot(snapshot.clone(), progress).await?;
        self.replica.require_log().map(|_| snapshot.summarize())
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
) -> Result<SnapshotSummary> {
    let mut backup = StoreBackup::new(environment, transport, address, snapshot_timeout, backup_directory)?;
    backup.open_snapshot().await?;
    let result = backup.copy_snapshot(progress).await;
    backup.close().await;
    result
}

/// Copies a backup into a new data directory, or resumes doing so. The result does not serve by
/// itself: see [`crate::accept_data_loss`]. Blocks while it opens the directories.
pub async fn restore_store(
    environment: &Environment,
    backup_directory: &Path,
    data_directory: &Path,
    progress: &TransferProgress,
) -> Result<SnapshotSummary> {
    restore_snapshot(environment, backup_directory, data_directory, None, progress).await
}

/// [`restore_store`]. `expected_tip` has the store, incarnation and sequence number at which the backup must end.
pub(crate) async fn restore_snapshot(
    environment: &Environment,
    backup_directory: &Path,
    data_directory: &Path,
    expected_tip: Option<(StoreId, u64, u64)>,
    progress: &TransferProgress,
) -> Result<SnapshotSummary> {
    if ReplicaState::read(environment, backup_directory)?.is_none_or(|state| state.role != Role::Backup) {
        fail!(Refused, "{backup_directory:?} holds no backup; `xalog backup` creates one");
    }
    let source = Replica::open(environment, backup_directory)?.connect();
    let (snapshot, _) = source.open_snapshot().await?;
    let tip = (snapshot.identity.store_id, snapshot.tip.incarnation, snapshot.tip.sequence);
    if let Some(expected_tip) = expected_tip.filter(|expected_tip| *expected_tip != tip) {
        let [found, expected] = [tip, expected_tip].map(|(store_id, incarnation, sequence)| {
            format!("record {sequence} of store {store_id}, incarnation {incarnation}")
        });
        fail!(Incomplete, "{backup_directory:?} ends at {found}, but the fleet's cut is at {expected}");
    }
    let replica = open_destination(environment, data_directory, Role::Restored)?;
    check_history(&replica, &snapshot)?;
    let summary = snapshot.summarize();
    let transfer = Transfer::new(Pace::CATCH_UP, || Ok((source.clone(), replica.connect())))?;
    transfer.copy_snapshot(snapshot, progress).await?;
    replica.require_log()?;
    // A finished job may still refer to the replica, and the caller may open the directory next.
    replica.close();
    Ok(summary)
}
