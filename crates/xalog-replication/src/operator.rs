//! An operator's decisions about a directory that no process has open. Each function blocks.

use std::{path::Path, sync::Arc};

use xalog_engine::{offline::OfflineStore, use_reserve};
use xalog_log::{Cut, Manifest, REPLICATED_PROPERTY, StoreId};
use xalog_platform::Environment;
use xalog_proto::RestorePhase;

use crate::{
    error::{Result, fail},
    replica::Replica,
    state::{ReplicaState, Role},
};

/// Opens a directory that has `role`, or gives that role to a missing or empty one.
pub fn open_in_role(
    environment: &Environment,
    data_directory: &Path,
    role: Role,
) -> Result<(Arc<Replica>, ReplicaState)> {
    let replica = Replica::create(environment, data_directory)?;
    let state = match ReplicaState::read(environment, data_directory)? {
        // A rewritten file has the current format, and the release that wrote a backup must be able to restore it
        // until a file set replaces it. `StoreBackup::copy_file_set` repairs the files then.
        Some(state) if state.role == role && role == Role::Backup => state,
        Some(state) if state.role == role => {
            state.repair_files(environment, data_directory).map(|()| state)?
        }
        None if replica.is_empty() => {
            let state = ReplicaState::new(environment, role);
            state.write(environment, data_directory)?;
            state
        }
        state => {
            let found = state.map_or(Role::Node, |state| state.role).describe();
            fail!(
                Refused,
                "{data_directory:?} holds {found}; expected {} or an empty directory",
                role.describe()
            )
        }
    };
    Ok((replica, state))
}

/// Fails for a copy that lacks the decisions of its cut. Neither an accepted loss nor a member can supply them.
pub(crate) fn check_cut_resolved(manifest: Option<&Manifest>, directory: &Path) -> Result<()> {
    if manifest.is_some_and(|manifest| manifest.timelines.unfinished_cut.is_some()) {
        fail!(Refused, "{directory:?} is part of an unfinished fleet restore; run `xalog restore` again");
    }
    Ok(())
}

/// Lets a restored, stale or incomplete copy serve as it is, on a new timeline. Returns its store and its last record.
pub fn accept_data_loss(environment: &Environment, data_directory: &Path) -> Result<(StoreId, u64)> {
    let mut replica = open_data_directory(environment, data_directory)?;
    let (manifest, mut cut) = (replica.require_log()?.0.get_manifest(), None);
    check_cut_resolved(Some(&manifest), data_directory)?;
    if manifest.timelines.get_current_cut().is_some() && !manifest.has_recorded_first_vote() {
        drop(replica);
        cut = find_unchecked_cut(environment, data_directory, &manifest);
        replica = open_data_directory(environment, data_directory)?;
    }
    start_replica_timeline(environment, &replica, cut)
}

/// Returns the cut of a fleet restore whose check the store still awaits, or may await because its index is unreadable.
fn find_unchecked_cut(environment: &Environment, data_directory: &Path, manifest: &Manifest) -> Option<Cut> {
    let cut = manifest.timelines.get_current_cut().filter(|cut| !cut.has_imported_vote)?;
    let phase = OfflineStore::open(environment, data_directory).and_then(|store| store.read_restore_phase());
    let is_unchecked = match phase {
        Ok(RestorePhase::Unconfirmed) => true,
        // The only store of a cut is checked until its first vote, which release 0.3.0 may not have logged.
        Ok(RestorePhase::Confirmed) => cut.store_ids.len() == 1 && manifest.get_timeline_time().is_some(),
        Ok(RestorePhase::Voted | RestorePhase::Unspecified) => false,
        Err(error) => {
            tracing::warn!(%error, "cannot read whether the fleet check has passed, so the store needs it again");
            true
        }
    };
    is_unchecked.then(|| Cut { id: cut.id.clone(), store_ids: cut.store_ids.clone(), ..Cut::default() })
}

fn open_data_directory(environment: &Environment, data_directory: &Path) -> Result<Arc<Replica>> {
    let replica = Replica::open(&use_reserve(environment, data_directory), data_directory)?;
    if ReplicaState::read(environment, data_directory)?.is_some_and(|state| state.role == Role::Backup) {
        fail!(Refused, "{data_directory:?} holds a backup; `xalog restore` makes a data directory from it");
    }
    Ok(replica)
}

/// With `cut`, the last step of a fleet restore.
pub fn start_timeline(
    environment: &Environment,
    data_directory: &Path,
    cut: Option<Cut>,
) -> Result<(StoreId, u64)> {
    start_replica_timeline(environment, &*open_data_directory(environment, data_directory)?, cut)
}

fn start_replica_timeline(
    environment: &Environment,
    replica: &Replica,
    cut: Option<Cut>,
) -> Result<(StoreId, u64)> {
    let data_directory = &replica.files.data_directory;
    let state = ReplicaState::read(environment, data_directory)?;
    let (directory, tip) = replica.require_log()?;
    directory.start_timeline(tip.sequence, cut)?;
    if state.is_some() {
        // With a new ID, it takes no part in the elections of its group.
        ReplicaState::new(environment, Role::Node)
            .write(&use_reserve(environment, data_directory), data_directory)?;
    } else {
        directory.set_property(REPLICATED_PROPERTY, None)?;
    }
    Ok((directory.get_identity().store_id, tip.sequence))
}
