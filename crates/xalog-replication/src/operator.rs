//! An operator's decisions about a directory that no process has open. Each function blocks.

use std::path::Path;

use xalog_engine::mirroring::{ACCEPTED_LOSS_ORIGIN_UNIX_S, STALE_PROPERTY};
use xalog_engine::use_reserve;
use xalog_log::{ACCEPTED_LOSS_PROPERTY, LogError, LogTip, REPLICATED_PROPERTY, StoreId, get_epoch_counter};
use xalog_platform::Environment;

use crate::{
    error::{Result, fail},
    mirror::open_in_role,
    replica::Replica,
    restore_record::check_cut_resolved,
    split_brain::require_accepted_risk,
    state::{ReplicaState, Role},
};

/// The starts and elections that a lost history is assumed to have had at most.
const MAX_LOST_START_COUNT: u64 = 1 << 20;
/// The same for a clock that is behind an earlier loss. It is small because the counter is also the time of the loss,
/// which a restore with a correct clock must exceed.
const SLOW_CLOCK_COUNTER_STEP: u64 = 1 << 12;
/// Quick starts after an accepted loss take the counter ahead of a correct clock, by one second each.
const MAX_COUNTER_LEAD_S: u64 = 60;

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

/// Lets a restored, stale or incomplete copy serve as it is. Returns its store and its last record.
///
/// Its incarnations continue from the clock, above those of the lost history. A client that
/// remembers a lost point is refused by itself, and no longer marks the store stale.
pub fn accept_data_loss(environment: &Environment, data_directory: &Path) -> Result<(StoreId, u64)> {
    let replica = Replica::open(&use_reserve(environment, data_directory), data_directory)?;
    let state = ReplicaState::read(environment, data_directory)?;
    if state.as_ref().is_some_and(|state| state.role == Role::Backup) {
        fail!(Refused, "{data_directory:?} holds a backup; `xalog restore` makes a data directory from it");
    }
    let (directory, tip) = replica.require_log()?;
    check_cut_resolved(&replica)?;
    let clock_counter =
        (environment.scheduler.get_unix_time_ms() / 1000 - ACCEPTED_LOSS_ORIGIN_UNIX_S).max(0) as u64;
    let floor_counter = get_epoch_counter(directory.get_manifest().get_incarnation_floor());
    // A clock that is unset or slow does not exceed the starts of the lost history.
    let counter_step = match clock_counter {
        ..MAX_LOST_START_COUNT => MAX_LOST_START_COUNT,
        _ if clock_counter + MAX_COUNTER_LEAD_S < floor_counter => SLOW_CLOCK_COUNTER_STEP,
        _ => 1,
    };
    let counter = clock_counter.max(floor_counter + counter_step);
    directory.set_property(ACCEPTED_LOSS_PROPERTY, Some(&counter.to_string()))?;
    directory.set_property(STALE_PROPERTY, None)?;
    if let Some(mut state) = state {
        if state.role == Role::Member {
            // With a new ID and a later version, it takes no part in the elections of its group.
            state = ReplicaState::new(environment, Role::Node);
            state.membership.version = (counter << 32, 0);
        }
        leave_membership(&mut state);
        state.role = Role::Node;
        state.write(&use_reserve(environment, data_directory), data_directory)?;
    } else {
        directory.set_property(REPLICATED_PROPERTY, None)?;
    }
    Ok((directory.get_identity().store_id, tip.sequence))
}
