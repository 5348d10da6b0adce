//! Decides from a directory's files as what it opens. Each function blocks.

use serde::de::DeserializeOwned;
use xalog_engine::LOG_DIRECTORY_NAME;
use xalog_log::{
    IDENTITY_FILE_NAME, Identity, LogError, MANIFEST_FILE_NAME, Manifest, REPLICATED_PROPERTY, metadata_file,
};

use super::GroupMember;
use crate::{
    error::{Result, fail},
    operator::check_cut_resolved,
    state::{ReplicaState, Role},
};

impl GroupMember {
    fn read_log_file<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, LogError> {
        let path = self.options.data_directory.join(LOG_DIRECTORY_NAME).join(name);
        metadata_file::read(&*self.environment.file_system, &path)
    }

    /// Also returns whether the state is from the state files.
    pub(super) fn read_state(&self) -> Result<(ReplicaState, bool)> {
        self.check_store_id()?;
        let (directory, has_peers) = (&self.options.data_directory, !self.options.peer_addresses.is_empty());
        let state = match ReplicaState::read(&self.environment, directory) {
            Ok(Some(state)) => state,
            Ok(None) => return Ok((self.create_missing_state(has_peers)?, false)),
            // It has lost its promise, so it joins as a new directory.
            Err(LogError::Corrupted { .. }) if has_peers => {
                return Ok((ReplicaState::new(&self.environment, Role::Member), false));
            }
            Err(error) => return Err(error.into()),
        };
        if state.role == Role::Restored {
            check_cut_resolved(self.read_log_file(MANIFEST_FILE_NAME)?.as_ref(), directory)?;
        }
        match state.role {
            Role::Backup => {
                fail!(Refused, "{directory:?} holds a backup; `xalog restore` makes a store of it")
            }
            Role::Restored if !has_peers => fail!(
                Incomplete,
                "{directory:?} is a restored backup, which lacks later commits; pass --peer to catch up from its group, \
                 or run `xalog accept-data-loss`"
            ),
            Role::Mirrored if !has_peers => fail!(
                Refused,
                "{directory:?} is a copy of a store with mirrors, which have become a group; run `xalog serve --peer` on \
                 every copy, or `xalog accept-data-loss` if no other copy exists"
            ),
            _ => Ok((state, true)),
        }
    }

    /// Opening the store reports a manifest that is missing or damaged.
    fn create_missing_state(&self, has_peers: bool) -> Result<ReplicaState> {
        let manifest = match self.read_log_file::<Manifest>(MANIFEST_FILE_NAME) {
            Err(error @ LogError::Io { .. }) => return Err(error.into()),
            result => result.ok().flatten(),
        };
        match manifest {
            Some(manifest) if !manifest.properties.contains_key(REPLICATED_PROPERTY) => {
                Ok(ReplicaState::from_manifest(&manifest))
            }
            _ if has_peers => Ok(ReplicaState::new(&self.environment, Role::Member)),
            None => Ok(ReplicaState::new(&self.environment, Role::Node)),
            Some(_) => fail!(
                Refused,
                "{:?} is a copy of a replicated store, and has lost log/replica and log/replica.copy, so another copy may \
                 have later records; pass --peer to join its group, or run `xalog accept-data-loss` if no other copy exists",
                self.options.data_directory
            ),
        }
    }

    /// Opening the store reports an identity that is missing or damaged.
    fn check_store_id(&self) -> Result<()> {
        let Some(expected) = self.options.expected_store_id else { return Ok(()) };
        let store_id = match self.read_log_file::<Identity>(IDENTITY_FILE_NAME) {
            // The next read may succeed, and open another store.
            Err(error @ LogError::Io { .. }) => {
                Some(self.read_log_file::<Manifest>(MANIFEST_FILE_NAME)?.ok_or(error)?.store_id)
            }
            result => result.ok().flatten().map(|identity| identity.store_id),
        };
        if let Some(store_id) = store_id.filter(|store_id| *store_id != expected) {
            fail!(
                Refused,
                "{:?} holds store {store_id}, but --store-id is {expected}",
                self.options.data_directory
            );
        }
        Ok(())
    }
}
