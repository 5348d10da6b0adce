//! Restores one store of a fleet backup: copies it, decides its branches in doubt, and accepts the loss.
//!
//! The store cannot serve before the last step, so no transaction manager can presume an abort first.

use std::{path::Path, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use xalog_engine::{
    Engine, EngineOptions, Failure, RecoveryProgress, mirroring::FIRST_VOTE_TIME_PROPERTY,
    offline::OfflineStore, use_reserve,
};
use xalog_log::{Incarnation, Log, Manifest, StoreId};
use xalog_platform::Environment;
use xalog_proto::{RecoverRequest, Request, Response};
use xalog_replication::{
    accept_data_loss,
    error::{MirrorError, Result},
    fail,
    protocol::run_blocking,
    replica::Replica,
    restore_record::{
        COPIED_CUT_PROPERTY, EARLIER_RESTORES_PROPERTY, RESOLVED_CUT_PROPERTY, RESTORE_TIME_PROPERTY,
        RESTORED_CUT_PROPERTY,
    },
    state::{ReplicaState, Role},
    transfer::TransferProgress,
};

use crate::backup::{FileOrigin, find_damaged_files, open_backup, restore_snapshot};

/// The decisions of a fleet restore that can share one sync.
const CONCURRENT_DECISION_COUNT: usize = 1024;
/// A fleet restore fails once its log has lacked space for this long without a sync. The cleaner may free some meanwhile.
const RESTORE_SPACE_TIMEOUT: Duration = Duration::from_secs(5);

/// One store's part of a fleet backup.
pub struct StoreCut {
    /// Equal for two stores only if they are restored from the same cut with the same decisions. It has no spaces.
    pub name: String,
    pub fleet_store_ids: Vec<StoreId>,
    pub store_id: StoreId,
    pub incarnation: u64,
    pub last_sequence: u64,
    /// A `Commit` or a `Rollback` for each branch in doubt.
    pub decisions: Vec<Request>,
}

/// Sets [`RESTORED_CUT_PROPERTY`] to `fields`. Blocks.
fn record_restore(environment: &Environment, data_directory: &Path, fields: &str) -> Result<()> {
    let replica = Replica::open(&use_reserve(environment, data_directory), data_directory)?;
    let (directory, _) = replica.require_log()?;
    directory.set_property(EARLIER_RESTORES_PROPERTY, None)?;
    directory
        .set_property(RESTORE_TIME_PROPERTY, Some(&environment.scheduler.get_unix_time_ms().to_string()))?;
    directory.set_property(RESTORED_CUT_PROPERTY, Some(fields))?;
    // Only the stores of a cut are compared by their first votes.
    Ok(directory.set_property(FIRST_VOTE_TIME_PROPERTY, (!fields.is_empty()).then_some(""))?)
}

/// Records that the store need not match the others of any fleet restore up to now. Blocks.
pub fn detach_from_cut(environment: &Environment, data_directory: &Path) -> Result<()> {
    record_restore(environment, data_directory, "")
}

async fn list_damaged_segments(environment: &Environment, data_directory: &Path) -> Result<Vec<String>> {
    let replica = Replica::open(environment, data_directory)?;
    let files = find_damaged_files(&replica, &replica.describe_store()?, FileOrigin::Installed, &[]).await?;
    replica.close();
    Ok(files.into_iter().filter(|file| file.get_segment().is_some()).map(|file| file.name).collect())
}

async fn send_request(engine: &Engine, request: Request) -> Result<Response> {
    match engine.handle_durably(request, &"restore".into()).await {
        Ok(Response::Error(error)) => Err(MirrorError::Refused(error.message)),
        Err(Failure::Storage(error)) => Err(error.into()),
        result => result.map_err(|failure| MirrorError::Incomplete(failure.to_string())),
    }
}

async fn apply_decisions(engine: &Engine, decisions: Vec<Request>) -> Result<()> {
    let responses = stream::iter(decisions).map(|decision| send_request(engine, decision));
    responses.buffer_unordered(CONCURRENT_DECISION_COUNT).map_ok(drop).try_collect::<()>().await?;
    let mut page_token = Vec::new();
    loop {
        let request = Request::Recover(RecoverRequest { page_token, ..Default::default() });
        let Response::Recover(page) = send_request(engine, request).await? else {
            unreachable!("the request is Recover")
        };
        if let Some(xid) = page.branches.into_iter().find_map(|branch| branch.xid) {
            fail!(Incomplete, "the fleet backup's manifest has no decision for branch {xid}");
        }
        page_token = page.next_page_token;
        if page_token.is_empty() {
            return Ok(());
        }
    }
}

/// The writer waits for a head segment without a timeout. A log that lacks only spare segments still syncs batches.
async fn wait_until_blocked_by_space(log: &Log) {
    loop {
        let (was_out_of_space, synced_end) = (log.is_out_of_space(), log.get_synced_end());
        sleep(RESTORE_SPACE_TIMEOUT).await;
        if was_out_of_space && log.is_out_of_space() && log.get_synced_end() == synced_end {
            return;
        }
    }
}

async fn decide_branches(
    environment: &Environment,
    data_directory: &Path,
    manifest: &Manifest,
    decisions: Vec<Request>,
) -> Result<()> {
    let random = environment.scheduler.generate_random();
    let incarnation = Some(Incarnation::generate_id(manifest.get_incarnation_floor(), random));
    let options = EngineOptions { incarnation, trusts_rollbacks: true, ..EngineOptions::default() };
    let (job_environment, path) = (environment.clone(), data_directory.to_owned());
    let open_engine =
        move || Ok(Engine::open(job_environment, &path, options, &RecoveryProgress::default())?);
    let engine = run_blocking(environment, open_engine).await?;
    let write_decisions = async {
        apply_decisions(&engine, decisions).await?;
        // With a record of its own, this history has left the one that mirrors and members may still have. No
        // startup then mistakes the cut for an old disk, and catches up with the commits that it discards.
        Ok::<_, MirrorError>(engine.get_log().wait_until_durable(engine.request_batch()).await?)
    };
    let result = tokio::select! {
        biased;
        result = write_decisions => result,
        () = wait_until_blocked_by_space(engine.get_log()) => Err(MirrorError::Refused(format!(
            "the volume of {data_directory:?} has no space for the log's next segment; free some space, and run \
             `xalog restore` again"
        ))),
    };
    engine.close().await;
    result
}

/// Returns the manifest and the role of a directory into which `cut_name` has been copied, unless it has served since.
fn find_earlier_copy(
    environment: &Environment,
    data_directory: &Path,
    cut_name: &str,
    cut_incarnation: u64,
) -> Result<Option<(Arc<Manifest>, Role)>> {
    let state = ReplicaState::read(environment, data_directory)?;
    let Some(role @ (Role::Restored | Role::Node)) = state.map(|state| state.role) else { return Ok(None) };
    let manifest = Replica::open(environment, data_directory)?.get_manifest().filter(|manifest| {
        let loss_bound = manifest.get_accepted_loss_bound();
        let has_served = cut_incarnation < loss_bound && loss_bound < manifest.get_incarnation_floor();
        !has_served && manifest.properties.get(COPIED_CUT_PROPERTY).is_some_and(|name| name == cut_name)
    });
    Ok(manifest.map(|manifest| (manifest, role)))
}

/// Makes `data_directory` a store that may serve. Resumes an interrupted call, and does nothing after a complete one.
/// Returns the damaged segments that the result has.
pub async fn restore_cut(
    environment: &Environment,
    backup_directory: &Path,
    data_directory: &Path,
    StoreCut { name, fleet_store_ids, store_id, incarnation, last_sequence, decisions }: StoreCut,
    progress: &TransferProgress,
) -> Result<Vec<String>> {
    let cut_name = format!("{store_id} {incarnation} {last_sequence}");
    // The checksum tells a repetition from a call with other decisions.
    let commit_flags: Vec<u8> =
        decisions.iter().map(|decision| matches!(decision, Request::Commit(_)).into()).collect();
    let resolution_name = format!("{cut_name}/{:08x}", crc32c::crc32c(&commit_flags));
    let fields =
        Vec::from_iter([name].into_iter().chain(fleet_store_ids.iter().map(StoreId::to_string))).join(" ");
    let (manifest, damage) = match find_earlier_copy(environment, data_directory, &cut_name, incarnation)? {
        Some((manifest, Role::Restored)) => {
            (manifest, list_damaged_segments(environment, data_directory).await?)
        }
        Some((manifest, _))
            if manifest.properties.get(RESOLVED_CUT_PROPERTY) == Some(&resolution_name)
                && manifest.properties.get(RESTORED_CUT_PROPERTY).is_none_or(|own| *own == fields) =>
        {
            return list_damaged_segments(environment, data_directory).await;
        }
        Some(_) => {
            fail!(
                Refused,
                "{data_directory:?} was restored from another cut or with other decisions; use an empty directory"
            )
        }
        None => {
            let expected_tip = Some((store_id, incarnation, last_sequence));
            let (source, mut snapshot) = open_backup(
                &OfflineStore::create_salvage_overlay(environment),
                backup_directory,
                expected_tip,
            )?;
            // Installed together with the copy, which is thus never taken for the backup of a single store.
            snapshot.manifest.properties.insert(COPIED_CUT_PROPERTY.into(), cut_name);
            snapshot.manifest.properties.remove(RESOLVED_CUT_PROPERTY);
            let manifest = Arc::new(snapshot.manifest.clone());
            (
                manifest,
                restore_snapshot(environment, (source, snapshot), data_directory, progress).await?.damage,
            )
        }
    };
    // After an interrupted `accept_data_loss`, another incarnation would look as if the store had served.
    if manifest.properties.get(RESOLVED_CUT_PROPERTY) != Some(&resolution_name) {
        decide_branches(environment, data_directory, &manifest, decisions).await?;
    }
    let (job_environment, path) = (environment.clone(), data_directory.to_owned());
    let finish_restore = move || {
        record_restore(&job_environment, &path, &fields)?;
        Replica::open(&use_reserve(&job_environment, &path), &path)?
            .require_log()?
            .0
            .set_property(RESOLVED_CUT_PROPERTY, Some(&resolution_name))?;
        accept_data_loss(&job_environment, &path).map(|_| damage)
    };
    run_blocking(environment, finish_restore).await
}
