//! The manifest properties with which a fleet restore marks a store.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::timeout;
use xalog_engine::{Engine, mirroring::FIRST_VOTE_TIME_PROPERTY};
use xalog_log::StoreId;
use xalog_proto::{RestoredCut, StoreRestore};

use crate::{
    error::{Result, fail},
    node::MirroredNode,
    protocol::run_blocking,
    replica::Replica,
    set_state::{MirrorState, SetState},
    tuning::RESTORE_RECORD_TIMEOUT,
};

/// Manifest properties that name a cut, once it is copied and once its branches are decided.
pub const COPIED_CUT_PROPERTY: &str = "copied-cut";
pub const RESOLVED_CUT_PROPERTY: &str = "resolved-cut";
/// The manifest property that holds [`StoreCut::name`] and [`StoreCut::fleet_store_ids`], separated by spaces.
/// It is empty once the operator has accepted a loss of this store alone.
pub const RESTORED_CUT_PROPERTY: &str = "restored-cut";
/// When [`RESTORED_CUT_PROPERTY`] was set, in milliseconds of Unix time.
pub const RESTORE_TIME_PROPERTY: &str = "restore-time";
/// [`RestoredCut::earlier_restores`], each as `STORE_ID:TIME`, separated by spaces.
pub const EARLIER_RESTORES_PROPERTY: &str = "earlier-restores";

/// Fails for a copy that lacks the decisions of its cut. Neither an accepted loss nor a mirror can supply them.
pub(crate) fn check_cut_resolved(replica: &Replica) -> Result<()> {
    let Some(manifest) = replica.get_manifest() else { return Ok(()) };
    let resolution = manifest.properties.get(RESOLVED_CUT_PROPERTY).and_then(|value| value.split_once('/'));
    if manifest.properties.get(COPIED_CUT_PROPERTY).map(String::as_str)
        != resolution.map(|(cut_name, _)| cut_name)
    {
        let directory = &replica.files.data_directory;
        fail!(Refused, "{directory:?} is part of an unfinished fleet restore; run `xalog restore` again");
    }
    Ok(())
}

/// `properties` are a manifest's.
pub fn read_restored_cut(properties: &BTreeMap<String, String>) -> Option<RestoredCut> {
    let mut fields = properties.get(RESTORED_CUT_PROPERTY)?.split(' ');
    let name = fields.next()?.into();
    let store_ids = fields.filter_map(|field| Some(field.parse::<StoreId>().ok()?.0.into())).collect();
    let read_time = |property: &str| properties.get(property)?.parse().ok();
    let parse_restore = |field: &str| {
        let (store_id, time) = field.split_once(':')?;
        let store_id = store_id.parse::<StoreId>().ok()?.0.into();
        Some(StoreRestore { store_id, restore_time_unix_ms: time.parse().ok()? })
    };
    let restore_fields = properties.get(EARLIER_RESTORES_PROPERTY).map_or("", String::as_str).split(' ');
    Some(RestoredCut {
        earlier_restores: restore_fields.filter_map(parse_restore).collect(),
        name,
        store_ids,
        restore_time_unix_ms: read_time(RESTORE_TIME_PROPERTY).unwrap_or(0),
        first_vote_time_unix_ms: read_time(FIRST_VOTE_TIME_PROPERTY),
    })
}

/// Records that `restores`, which have ended before this call, precede the store's first vote. Does nothing if the
/// store has voted.
pub async fn record_earlier_restores(engine: &Engine, restores: Vec<StoreRestore>) -> Result<()> {
    let log = engine.get_log();
    if log.get_replicator().is_some() {
        // A deposed leader does not know of its successor's votes.
        let round = log.get_epoch_rounds().get_next_round();
        log.request_epoch_round(round);
        log.get_epoch_rounds().wait_for_confirmation(round).await?;
    }
    let cut = read_restored_cut(&log.get_manifest().properties);
    let Some(cut) = cut.filter(|cut| cut.first_vote_time_unix_ms.is_none()) else { return Ok(()) };
    let format_restore = |restore: &StoreRestore| {
        let store_id = StoreId(restore.store_id[..].try_into().ok()?);
        cut.store_ids
            .contains(&restore.store_id)
            .then(|| format!("{store_id}:{}", restore.restore_time_unix_ms))
    };
    let fields: BTreeSet<_> =
        cut.earlier_restores.iter().chain(&restores).filter_map(format_restore).collect();
    let (directory, value) = (log.get_directory().clone(), Vec::from_iter(fields).join(" "));
    let save_value = move || {
        // A deposed leader reopens the directory as a follower, whose manifest this job must not replace.
        let _guard = directory.hold_ownership()?;
        Ok(directory.set_property(EARLIER_RESTORES_PROPERTY, Some(&value))?)
    };
    run_blocking(engine.get_environment(), save_value).await
}

/// Waits until every mirror or follower has what [`record_earlier_restores`] has saved. Only a snapshot carries it,
/// and a successor without it takes a repeated restore for one that followed its first vote.
pub async fn wait_for_restore_record_copies(node: &MirroredNode) -> Result<()> {
    let Some(set) = node.get_mirror_set() else { return Ok(()) };
    let manifest = set.engine.get_log().get_manifest();
    let Some(value) = manifest.properties.get(EARLIER_RESTORES_PROPERTY).cloned() else { return Ok(()) };
    let find_outdated_address = move |state: &SetState| {
        let lacks_restore = |mirror: &MirrorState| {
            let copy = mirror.earlier_restores.as_deref().unwrap_or_default();
            value.split_whitespace().any(|field| !copy.split(' ').any(|copied_field| copied_field == field))
        };
        let mut mirrors =
            state.mirrors.iter().filter(|(_, mirror)| mirror.is_ready && mirror.dropped_at.is_none());
        mirrors.find(|(_, mirror)| lacks_restore(mirror)).map(|(address, _)| address.clone())
    };
    let find_address = find_outdated_address.clone();
    let _ = timeout(RESTORE_RECORD_TIMEOUT, set.state.wait_until(move |state| find_address(state).is_none()))
        .await;
    let Some(address) = find_outdated_address(&set.state.lock()) else { return Ok(()) };
    fail!(
        Unreachable,
        "{address} has not stored the record within {RESTORE_RECORD_TIMEOUT:?}; it does once it has caught up"
    )
}
