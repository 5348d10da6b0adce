//! A repeated restore replaces the batches that an earlier one could not read. The log of that directory may have grown
//! since, so no file can be replaced as a whole.

use std::{path::Path, sync::Arc};

use xalog_log::{Location, LogError, Manifest};
use xalog_platform::Environment;
use xalog_replication::{
    error::{ReplicationError, Result},
    file_set::{FileEntry, FileSet},
    protocol::{Link, Request},
    replica::Replica,
    state::{ReplicaState, Role},
};

use super::{CopyReport, FileOrigin, find_damaged_files};

/// Whether a node has started on the current timeline.
pub fn has_served(manifest: &Manifest) -> bool {
    manifest.get_accepted_loss_bound() < manifest.get_incarnation_floor()
}

/// Fails if the log does not open.
pub async fn list_damaged_segments(environment: &Environment, data_directory: &Path) -> Result<Vec<String>> {
    let replica = Replica::open(environment, data_directory)?;
    let list_files =
        async { find_damaged_files(&replica, &replica.describe_store()?, FileOrigin::Installed, &[]).await };
    let files = list_files.await;
    replica.close();
    let files = files.map_err(|error| match error {
        // Its message names the source of a copy, whereas this file is the destination's.
        ReplicationError::DamagedFile(name) => ReplicationError::Incomplete(format!(
            "{name} in {data_directory:?} is damaged beyond repair; restore into an empty directory"
        )),
        error => error,
    });
    Ok(files?.into_iter().filter(|file| file.get_segment().is_some()).map(|file| file.name).collect())
}

async fn replace_batches(replica: &Arc<Replica>, source: &Link, file_set: &FileSet) -> Result<()> {
    for segment in file_set.files.iter().filter_map(FileEntry::get_segment) {
        let (mut start_offset, mut written_offset) = (Some(0), None);
        while let Some(offset) = start_offset
            && let Some((location, next_header_offset)) =
                replica.find_segment_damage(Location { segment, offset }, Some(file_set.tip))?
        {
            // A batch that the source cannot supply stays damaged, and the caller reports it.
            let is_written = written_offset != Some(location.offset)
                && match source.call(Request::ReadBatch { location }).await {
                    Ok(bytes) => replica.overwrite_from_origin(location, &bytes)?,
                    Err(_) => false,
                };
            written_offset = Some(location.offset);
            start_offset = if is_written { written_offset } else { next_header_offset };
        }
    }
    Ok(())
}

/// `data_directory` is a copy of `file_set`, whose files `source` has. Returns the segments that stay damaged.
pub async fn repair_segments(
    environment: &Environment,
    source: &Link,
    file_set: &FileSet,
    data_directory: &Path,
) -> Result<Vec<String>> {
    let replica = Replica::open(environment, data_directory)?;
    replica.report_damage(LogError::from_corruption(data_directory, 0u64, "the restored copy is damaged"));
    let result = replace_batches(&replica, source, file_set).await;
    replica.close();
    result?;
    list_damaged_segments(environment, data_directory).await
}

/// Returns `None`, without any effect, unless `data_directory` is a copy of `file_set` whose loss is accepted, and
/// which has not served.
pub async fn repair_accepted_copy(
    environment: &Environment,
    source: &Link,
    file_set: &FileSet,
    data_directory: &Path,
) -> Result<Option<CopyReport>> {
    // The caller reports any other directory.
    if !matches!(ReplicaState::read(environment, data_directory), Ok(Some(state)) if state.role == Role::Node)
    {
        return Ok(None);
    }
    let replica = Replica::open(environment, data_directory)?;
    let is_copy = replica.get_store_id() == Some(file_set.identity.store_id)
        && replica.get_tip() == Some(file_set.tip)
        && replica.get_manifest().is_some_and(|manifest| !has_served(&manifest));
    replica.close();
    if !is_copy {
        return Ok(None);
    }
    let mut damage = list_damaged_segments(environment, data_directory).await?;
    if !damage.is_empty() {
        damage = repair_segments(environment, source, file_set, data_directory).await?;
    }
    Ok(Some(CopyReport { summary: file_set.summarize(), damage, truncation: None }))
}
