//! An operator's decisions about a directory that no process has open. Each function blocks.

use std::path::Path;

use xalog_engine::use_reserve;
use xalog_log::{Cut, LogError, LogTip, REPLICATED_PROPERTY, StoreId};
use xalog_platform::Environment;

use crate::{
    error::{Result, fail},
    mirror::open_in_role,
    replica::Replica,
    split_brain::require_accepted_risk,
    state::{ReplicaState, Role},
};

pub fn create_mirror(environment: &Environment, data_directory: &Path) -> Result<()> {
    if ReplicaState::read(environment, data_directory)?.is_some() {
        return Err(LogError::NotEmpty(data_directory.into()).into());
    }
    open_in_role(environment, data_directory, Role::Mirror).map(drop)
}

/// Returns the addresses of the mirrors that remain.
fn drop_members(state: &mut ReplicaState, addresses: &[String]) -> Result<Vec<String>> {
    let members = state.membership.members.iter().map(|member| member.address.clone());
    let members: Vec<String> = members.collect();
    // An empty directory learns the members only from a mirror.
    let is_known = state.membership.version != Default::default();
    if let Some(address) = addresses.iter().find(|address| is_known && !members.contains(address)) {
        fail!(Refused, "{address:?} is not a mirror of this store; its mirrors are {members:?}");
    }
    state.dropped_addresses.extend_from_slice(addresses);
    Ok(state.list_remaining_addresses())
}

/// A mirror that becomes the node is no longer one of the mirrors.
fn leave_membership(state: &mut ReplicaState) {
    let own_entry = state.membership.members.iter().find(|member| member.id == state.id);
    state.dropped_addresses.extend(own_entry.map(|member| member.address.clone()));
}

/// Makes a stopped mirror the node's data directory. Returns its store, its tip, and the mirrors
/// that the node must hear from when it starts.
pub fn promote_mirror(
    environment: &Environment,
    data_directory: &Path,
    dropped_addresses: &[String],
    accepts_split_brain_risk: bool,
) -> Result<(StoreId, LogTip, Vec<String>)> {
    let replica = Replica::open(environment, data_directory)?;
    let state = ReplicaState::read(environment, data_directory)?;
    let Some(mut state) = state.filter(|state| matches!(state.role, Role::Mirror | Role::Promoted)) else {
        fail!(Refused, "{data_directory:?} holds no mirror")
    };
    let (directory, tip) = replica.require_log()?;
    if !state.is_admitted {
        fail!(
            Incomplete,
            "{data_directory:?} was dropped or had not caught up, so it may lack acknowledged records; promote \
             another mirror, or run `xalog accept-data-loss`"
        );
    }
    leave_membership(&mut state);
    let remaining_addresses = drop_members(&mut state, dropped_addresses)?;
    // The node that is being replaced can go on with any mirror whose promise this one lacks.
    if !dropped_addresses.is_empty() {
        require_accepted_risk(&dropped_addresses.join(" and "), accepts_split_brain_risk)?;
    }
    state.role = Role::Promoted;
    state.write(&use_reserve(environment, data_directory), data_directory)?;
    Ok((directory.get_identity().store_id, tip, remaining_addresses))
}

/// Lets a stopped node start without these mirrors. Returns the mirrors that remain, if it knows them.
pub fn drop_mirrors_offline(
    environment: &Environment,
    data_directory: &Path,
    addresses: &[String],
    accepts_split_brain_risk: bool,
) -> Result<Option<Vec<String>>> {
    let replica = Replica::open(environment, data_directory)?;
    let mut state = match ReplicaState::read(environment, data_directory)? {
        Some(state) if !matches!(state.role, Role::Mirror | Role::Backup | Role::Member) => state,
        Some(state) => {
            fail!(Refused, "{data_directory:?} holds {}; expected a node's store", state.role.describe())
        }
        None if replica.is_empty() => ReplicaState::new(environment, Role::Node),
        None => fail!(Refused, "the store in {data_directory:?} has no mirrors"),
    };
    let remaining_addresses = drop_members(&mut state, addresses)?;
    let replaces_node = state.role != Role::Node || replica.get_log().is_none();
    if replaces_node || remaining_addresses.is_empty() {
        require_accepted_risk(&addresses.join(" and "), accepts_split_brain_risk)?;
    }
    state.write(&use_reserve(environment, data_directory), data_directory)?;
    Ok((state.membership.version != Default::default()).then_some(remaining_addresses))
}

/// Fails for a copy that lacks the decisions of its cut. Neither an accepted loss nor a member can supply them.
pub(crate) fn check_cut_resolved(replica: &Replica) -> Result<()> {
    if replica.get_manifest().is_some_and(|manifest| manifest.timelines.unfinished_cut.is_some()) {
        let directory = &replica.files.data_directory;
        fail!(Refused, "{directory:?} is part of an unfinished fleet restore; run `xalog restore` again");
    }
    Ok(())
}

/// Lets a restored, stale or incomplete copy serve as it is, on a new timeline. Returns its store and its last record.
pub fn accept_data_loss(environment: &Environment, data_directory: &Path) -> Result<(StoreId, u64)> {
    start_timeline(environment, data_directory, None)
}

/// [`accept_data_loss`], or with `cut` the last step of a fleet restore.
pub fn start_timeline(
    environment: &Environment,
    data_directory: &Path,
    cut: Option<Cut>,
) -> Result<(StoreId, u64)> {
    let replica = Replica::open(&use_reserve(environment, data_directory), data_directory)?;
    let state = ReplicaState::read(environment, data_directory)?;
    if state.as_ref().is_some_and(|state| state.role == Role::Backup) {
        fail!(Refused, "{data_directory:?} holds a backup; `xalog restore` makes a data directory from it");
    }
    let (directory, tip) = replica.require_log()?;
    if cut.is_none() {
        check_cut_resolved(&replica)?;
    }
    directory.start_timeline(tip.sequence, cut)?;
    if let Some(mut state) = state {
        if state.role == Role::Member || !state.membership.members.is_empty() {
            // With a new ID and a later version, it takes no part in the elections of its group.
            state = ReplicaState::new(environment, Role::Node);
            state.membership.version = (directory.get_manifest().get_accepted_loss_bound(), 0);
        }
        leave_membership(&mut state);
        state.role = Role::Node;
        state.write(&use_reserve(environment, data_directory), data_directory)?;
    } else {
        directory.set_property(REPLICATED_PROPERTY, None)?;
    }
    Ok((directory.get_identity().store_id, tip.sequence))
}
