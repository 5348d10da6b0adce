//! The files that hold a [`ReplicaState`].
//!
//! Nothing else shows that a store is replicated, and no other directory knows this one's promise. So
//! `log/replica` has a copy, which is written with it, before anyone learns of the new state.

use std::{
    io,
    path::{Path, PathBuf},
};

use xalog_engine::{LOG_DIRECTORY_NAME, mirroring::REPLICA_FILE_NAME, ownership::REPLICA_COPY_FILE_NAME};
use xalog_log::{IoAction, IoContext, LogError, metadata_file};
use xalog_platform::Environment;

use super::{FormerMember, Member, MembershipVersion, ReplicaState, Role};

/// Its existence overrides the stored admission.
const REVOCATION_FILE_NAME: &str = "unadmitted";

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
    /// Format 2 added the second and third fields, and format 3 the others.
    fn encode(&self) -> Vec<u8> {
        let former_members = self.membership.former_members.iter();
        let (members, removal_versions): (Vec<_>, Vec<_>) =
            former_members.map(|former| (&former.member, former.removal_version)).unzip();
        metadata_file::encode(&(self, members, &self.own_epochs, &self.new_member_ids, removal_versions))
    }

    fn read_file(environment: &Environment, path: &Path) -> Result<Option<Self>, LogError> {
        let Some(bytes) = metadata_file::read_bytes(&*environment.file_system, path)? else {
            return Ok(None);
        };
        let (mut state, remainder) = metadata_file::decode_prefix::<Self>(&bytes, path)?;
        state.membership.has_elections = state.role == Role::Member;
        let mut remainder = &bytes[remainder];
        let (mut members, mut removal_versions) = (Vec::<Member>::new(), Vec::<MembershipVersion>::new());
        if !remainder.is_empty() {
            ((members, state.own_epochs), remainder) = metadata_file::decode_fields(remainder, path)?;
        }
        if !remainder.is_empty() {
            ((state.new_member_ids, removal_versions), _) = metadata_file::decode_fields(remainder, path)?;
        }
        removal_versions.resize(members.len(), state.membership.version);
        let former_members = members.into_iter().zip(removal_versions);
        state.membership.former_members = former_members
            .map(|(member, removal_version)| FormerMember { member, removal_version })
            .collect();
        Ok(Some(state))
    }

    /// `None` for an empty directory, and for a store that has never had a mirror.
    pub fn read(environment: &Environment, data_directory: &Path) -> Result<Option<Self>, LogError> {
        let read_copy = || Self::read_file(environment, &get_path(data_directory, REPLICA_COPY_FILE_NAME));
        let mut state = match Self::read_file(environment, &get_path(data_directory, REPLICA_FILE_NAME)) {
            Ok(None) => read_copy()?,
            Err(error @ (LogError::Corrupted { .. } | LogError::Io { .. }))
                if !error.is_resource_exhausted() =>
            {
                Some(read_copy()?.ok_or(error)?)
            }
            result => result?,
        };
        if let Some(state) = state.as_mut().filter(|state| state.is_admitted) {
            let path = get_path(data_directory, REVOCATION_FILE_NAME);
            state.is_admitted = metadata_file::read_bytes(&*environment.file_system, &path)?.is_none();
        }
        Ok(state)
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
        sync_log_directory(environment, data_directory)?;
        if self.is_admitted {
            delete_durably(environment, data_directory, REVOCATION_FILE_NAME)?;
        }
        Ok(())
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

    /// For a volume that is too full for [`Self::write`].
    pub fn revoke_admission(
        &mut self,
        environment: &Environment,
        data_directory: &Path,
    ) -> Result<(), LogError> {
        let path = get_path(data_directory, REVOCATION_FILE_NAME);
        let file_system = &environment.file_system;
        // Neither needs a free block, and the first needs no inode.
        file_system
            .rename_file(&get_path(data_directory, REPLICA_COPY_FILE_NAME), &path)
            .or_else(|_| file_system.create_file(&path).map(drop))
            .with_path(IoAction::Create, &path)?;
        self.is_admitted = false;
        sync_log_directory(environment, data_directory)
    }
}

#[cfg(test)]
mod tests {
    use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};

    use super::*;

    #[tokio::test]
    async fn a_file_is_read_with_and_without_its_later_fields() {
        let (disk, directory) = (SimulatedDisk::new(1), Path::new("/data"));
        let environment = SimulatedScheduler::new(1).create_environment(&disk);
        let first_state = ReplicaState::new(&environment, Role::Node);
        let mut second_state = first_state.clone();
        let member = Member { address: "mirror:7430".into(), id: 7 };
        second_state
            .membership
            .former_members
            .push(FormerMember { member: member.clone(), removal_version: (0, 0) });
        second_state.own_epochs.push(1 << 32);
        let mut state = ReplicaState { new_member_ids: vec![8], ..second_state.clone() };
        state.membership.former_members[0].removal_version = (1, 2);
        state.write(&environment, directory).unwrap();
        assert_eq!(ReplicaState::read(&environment, directory).unwrap(), Some(state));

        let second_fields = (&second_state, vec![member], &second_state.own_epochs);
        for (bytes, expected_state) in [
            (metadata_file::encode(&first_state), &first_state),
            (metadata_file::encode(&second_fields), &second_state),
        ] {
            disk.write_file(get_path(directory, REPLICA_FILE_NAME), &bytes);
            assert_eq!(ReplicaState::read(&environment, directory).unwrap().as_ref(), Some(expected_state));
        }
    }
}
