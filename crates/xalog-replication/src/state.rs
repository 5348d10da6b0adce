//! The file `log/replica`: what a directory is, and what it has promised.
//!
//! Nothing else shows that a store is replicated, and no other directory knows this one's promise. So the file has a
//! copy, which is written with it, before anyone learns of the new state.

mod format;

use std::{
    io,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use xalog_engine::{LOG_DIRECTORY_NAME, ownership::REPLICA_COPY_FILE_NAME, replication::REPLICA_FILE_NAME};
use xalog_log::{IoAction, IoContext, LogError, Manifest, metadata_file};
use xalog_platform::Environment;

use crate::control::{Membership, StoredState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A sole voter that has had no other member since its creation or its last accepted loss.
    Node,
    Member,
    Backup,
    /// A copy of a backup. It serves after it has caught up from its group, or its loss is accepted.
    Restored,
    /// A node with mirrors, or a mirror, of format 3 or earlier. It has made no promise to a group yet.
    Mirrored,
}

impl Role {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Node => "a node's store",
            Self::Member | Self::Mirrored => "a member of a group",
            Self::Backup => "a backup",
            Self::Restored => "a restored backup",
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct ReplicaState {
    pub role: Role,
    pub stored: StoredState,
}

fn get_path(data_directory: &Path, name: &str) -> PathBuf {
    data_directory.join(LOG_DIRECTORY_NAME).join(name)
}

fn sync_log_directory(environment: &Environment, data_directory: &Path) -> Result<(), LogError> {
    let path = data_directory.join(LOG_DIRECTORY_NAME);
    // A name has changed, so even ENOSPC must not read as "no effect".
    environment.file_system.sync_directory(&path).map_err(io::Error::other).with_path(IoAction::Sync, &path)
}

fn delete_durably(environment: &Environment, data_directory: &Path, name: &str) -> Result<(), LogError> {
    let path = get_path(data_directory, name);
    match environment.file_system.remove_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.map_err(io::Error::other).with_path(IoAction::Delete, &path)?,
    }
    sync_log_directory(environment, data_directory)
}

impl ReplicaState {
    /// With a new ID. Only [`Role::Node`] has a membership.
    pub fn new(environment: &Environment, role: Role) -> Self {
        let id = environment.scheduler.generate_random();
        let membership =
            if role == Role::Node { Membership::from_sole_voter(id) } else { Membership::default() };
        Self { role, stored: StoredState { id, membership, ..StoredState::default() } }
    }

    /// A group must recognize the last image of a single node as the old disk of its member, but not one that has led
    /// alone since: that one's later epoch would win an election. So the ID depends on `last_epoch`, that of the log's tip.
    pub(crate) fn into_stored_state(self, last_epoch: u64) -> StoredState {
        if self.role != Role::Node {
            return self.stored;
        }
        let id = self.stored.id ^ last_epoch;
        let membership =
            Membership { version: self.stored.membership.version, ..Membership::from_sole_voter(id) };
        StoredState { id, membership, ..self.stored }
    }

    /// Of a single node without state files.
    pub(crate) fn from_manifest(manifest: &Manifest) -> Self {
        let id = u128::from_le_bytes(manifest.store_id.0) as u64 ^ manifest.timelines.get_current_id();
        Self {
            role: Role::Node,
            stored: StoredState { id, membership: Membership::from_sole_voter(id), ..StoredState::default() },
        }
    }

    fn read_file(environment: &Environment, path: &Path) -> Result<Option<Self>, LogError> {
        metadata_file::read_bytes(&*environment.file_system, path)?
            .map(|bytes| Self::decode(&bytes, path))
            .transpose()
    }

    /// `None` for an empty directory, and for a store that has never had another member.
    pub fn read(environment: &Environment, data_directory: &Path) -> Result<Option<Self>, LogError> {
        let read_copy = || Self::read_file(environment, &get_path(data_directory, REPLICA_COPY_FILE_NAME));
        Ok(match Self::read_file(environment, &get_path(data_directory, REPLICA_FILE_NAME)) {
            Ok(None) => read_copy()?,
            Err(error @ (LogError::Corrupted { .. } | LogError::Io { .. }))
                if !error.is_resource_exhausted() =>
            {
                Some(read_copy()?.ok_or(error)?)
            }
            result => result?,
        })
    }

    /// An error for which [`LogError::is_storage_full`] holds leaves the old state.
    pub fn write(&self, environment: &Environment, data_directory: &Path) -> Result<(), LogError> {
        let (file_system, log_directory) =
            (&*environment.file_system, data_directory.join(LOG_DIRECTORY_NAME));
        file_system.create_directory(&log_directory).with_path(IoAction::Create, &log_directory)?;
        let replace_file = |name| {
            metadata_file::replace_without_directory_sync(
                file_system,
                &get_path(data_directory, name),
                &self.encode(),
            )
        };
        replace_file(REPLICA_FILE_NAME)?;
        match replace_file(REPLICA_COPY_FILE_NAME) {
            // An outdated copy would be worse than none.
            Err(error) if error.is_storage_full() => {
                delete_durably(environment, data_directory, REPLICA_COPY_FILE_NAME)?
            }
            result => result?,
        }
        // One sync for both names, because each vote waits for this.
        sync_log_directory(environment, data_directory)
    }

    /// Rewrites both files unless they are equal to this state, which [`Self::read`] has returned. The caller
    /// holds the directory's lock.
    pub fn repair_files(&self, environment: &Environment, data_directory: &Path) -> Result<(), LogError> {
        let read_file = |name| Self::read_file(environment, &get_path(data_directory, name)).ok().flatten();
        let [state, copy] = [REPLICA_FILE_NAME, REPLICA_COPY_FILE_NAME].map(read_file);
        if state.is_some() && state == copy {
            return Ok(());
        }
        match self.write(environment, data_directory) {
            Err(error) if error.is_storage_full() && state.is_some() => {
                delete_durably(environment, data_directory, REPLICA_COPY_FILE_NAME)
            }
            Err(error) if error.is_storage_full() => Ok(()),
            result => result,
        }
    }
}
