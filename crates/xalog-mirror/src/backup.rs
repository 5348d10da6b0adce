//! A backup is a replica that a snapshot of a running node updates. `docs/backup.md` describes it.

use std::{path::Path, sync::Arc, time::Duration};

use tokio::time::timeout;
use xalog_engine::{
    INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME,
    mirroring::REPLICA_FILE_NAME,
    ownership::{LOST_AND_FOUND_NAME, check_entries, find_entry},
};
use xalog_log::IDENTITY_FILE_NAME;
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
    let node = transport.connect(address)?;
    let replica = open_destination(environment, backup_directory, Role::Backup)?;
    let Ok(opened) = timeout(snapshot_timeout, Link::new(node.clone(), 0).open_snapshot()).await else {
        fail!(Unreachable, "no snapshot within {snapshot_timeout:?}; the node may be waiting for a mirror")
    };
    let (snapshot, lease) = opened?;
    let summary = snapshot.summarize();
    let result = async {
        check_history(&replica, &snapshot)?;
        let connect = || Ok((Link::new(transport.connect_for_files(address)?, lease), replica.connect()));
        Transfer::new(Pace::CATCH_UP, connect)?.copy_snapshot(snapshot, progress).await
    }
    .await;
    // If this is lost, the lease expires.
    let _ = Link::new(node, lease).call(Request::CloseSnapshot).await;
    result.and_then(|()| replica.require_log()).map(|_| summary)
}

/// Copies a backup into a new data directory, or resumes doing so. The result does not serve by
/// itself: see [`crate::accept_data_loss`]. Blocks while it opens the directories.
pub async fn restore_store(
    environment: &Environment,
    backup_directory: &Path,
    data_directory: &Path,
    progress: &TransferProgress,
) -> Result<SnapshotSummary> {
    if ReplicaState::read(environment, backup_directory)?.is_none_or(|state| state.role != Role::Backup) {
        fail!(Refused, "{backup_directory:?} holds no backup; `xalog backup` creates one");
    }
    let source = Replica::open(environment, backup_directory)?.connect();
    let (snapshot, _) = source.open_snapshot().await?;
    let replica = open_destination(environment, data_directory, Role::Restored)?;
    check_history(&replica, &snapshot)?;
    let summary = snapshot.summarize();
    let transfer = Transfer::new(Pace::CATCH_UP, || Ok((source.clone(), replica.connect())))?;
    transfer.copy_snapshot(snapshot, progress).await?;
    replica.require_log().map(|_| summary)
}
