//! Refuses a directory in which a new store would delete or overwrite files that it did not create,
//! or that belongs to a mirror, a backup or a mirrored store.

use std::{
    io,
    path::{Path, PathBuf},
};

pub use xalog_index::is_table_file_name;
use xalog_log::{IoAction, IoContext, LogError};
use xalog_platform::{Environment, file_system::FileSystem};

use crate::{
    checkpoint::{CHECKPOINT_COPY_FILE_NAME, CHECKPOINT_FILE_NAME},
    format::INDEX_DIRECTORY_NAME,
    options::EngineOptions,
    space::{INODE_RESERVE_DIRECTORY_NAME, RESERVE_FILE_NAME},
};

/// In `log/` of a mirror, of a backup, and of a store that has had mirrors. `xalog-replication` owns it.
pub const REPLICA_FILE_NAME: &str = "replica";
pub const REPLICA_COPY_FILE_NAME: &str = "replica.copy";
/// In the root of an empty ext4 volume.
pub const LOST_AND_FOUND_NAME: &str = "lost+found";

/// Returns the first entry of `directory`, which may be missing, whose name satisfies `is_match`.
pub fn find_entry(
    file_system: &dyn FileSystem,
    directory: &Path,
    is_match: impl Fn(&str) -> bool,
) -> Result<Option<PathBuf>, LogError> {
    let names = match file_system.list_directory(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.with_path(IoAction::List, directory)?,
    };
    Ok(names.into_iter().filter(|name| is_match(name)).min().map(|name| directory.join(name)))
}

/// Fails if `directory` has an entry whose name satisfies `is_unrelated`.
pub fn check_entries(
    file_system: &dyn FileSystem,
    directory: &Path,
    is_unrelated: impl Fn(&str) -> bool,
) -> Result<(), LogError> {
    find_entry(file_system, directory, is_unrelated)?
        .map_or(Ok(()), |path| Err(LogError::UnrelatedFile(path)))
}

/// For a `data_directory` that has no log. A store touches no other name outside `log/`.
pub fn check_store_names_unused(file_system: &dyn FileSystem, data_directory: &Path) -> Result<(), LogError> {
    let is_reserve = |name: &str| [RESERVE_FILE_NAME, INODE_RESERVE_DIRECTORY_NAME].contains(&name);
    check_entries(file_system, data_directory, is_reserve)?;
    check_entries(file_system, &data_directory.join(INDEX_DIRECTORY_NAME), |name| {
        [CHECKPOINT_FILE_NAME, CHECKPOINT_COPY_FILE_NAME].contains(&name)
            || is_reserve(name)
            || is_table_file_name(name)
    })
}

/// Refuses a directory that may serve only after `xalog-replication` has found it complete.
pub(crate) fn check_standalone(
    environment: &Environment,
    log_directory: &Path,
    options: &EngineOptions,
) -> Result<(), LogError> {
    let names =
        environment.file_system.list_directory(log_directory).with_path(IoAction::List, log_directory)?;
    let is_replica_file = |name: &String| name == REPLICA_FILE_NAME || name == REPLICA_COPY_FILE_NAME;
    if options.incarnation.or(options.promised_epoch).is_none() && names.iter().any(is_replica_file) {
        let message = format!("{} is a mirror, a backup or a mirrored store", log_directory.display());
        return Err(LogError::Superseded(message));
    }
    Ok(())
}
