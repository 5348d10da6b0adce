//! Restores one store of a fleet backup: copies it, decides its branches in doubt, and starts a timeline.
//!
//! The store cannot serve before the last step, so no transaction manager can presume an abort first.

use std::{path::Path, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use xalog_engine::{Engine, EngineOptions, Failure, RecoveryProgress, offline::OfflineStore};
use xalog_log::{Cut, Incarnation, Log, Manifest, StoreId};
use xalog_platform::Environment;
use xalog_proto::{RecoverRequest, Request, Response};
use xalog_replication::{
    error::{ReplicationError, Result},
    fail,
    protocol::run_blocking,
    replica::Replica,
    start_timeline,
    state::{ReplicaState, Role},
    transfer::TransferProgress,
};

use crate::{
    backup::{FileOrigin, find_damaged_files, open_backup, restore_snapshot},
    rehearsal::{convert_to_rehearsal, derive_rehearsal_id},
};

/// The decisions of a fleet restore that can share one sync.
const CONCURRENT_DECISION_COUNT: usize = 1024;
/// A fleet restore fails once its log has lacked space for this long without a sync. The cleaner may free some meanwhile.
const RESTORE_SPACE_TIMEOUT: Duration = Duration::from_secs(5);

/// One store's part of a fleet backup.
pub struct StoreCut {
    /// See [`Cut::id`].
    pub cut_id: String,
    pub fleet_store_ids: Vec<StoreId>,
    pub store_id: StoreId,
    pub incarnation: u64,
    pub last_sequence: u64,
    /// A `Commit` or a `Rollback` for each branch in doubt.
    pub decisions: Vec<Request>,
    /// The result has other store IDs than these, which are the backup's.
    pub is_rehearsal: bool,
}

async fn list_damaged_segments(environment: &Environment, data_directory: &Path) -> Result<Vec<String>> {
    let replica = Replica::open(environment, data_directory)?;
    let files = find_damaged_files(&replica, &replica.describe_store()?, FileOrigin::Installed, &[]).await?;
    replica.close();
    Ok(files.into_iter().filter(|file| file.get_segment().is_some()).map(|file| file.name).collect())
}

async fn send_request(engine: &Engine, request: Request) -> Result<Response> {
    match engine.handle_durably(request, &"restore".into()).await {
        Ok(Response::Error(error)) => Err(ReplicationError::Refused(error.message)),
        Err(Failure::Storage(error)) => Err(error.into()),
        result => result.map_err(|failure| ReplicationError::Incomplete(failure.to_string())),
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
    let result = tokio::select! {
        biased;
        result = apply_decisions(&engine, decisions) => result,
        () = wait_until_blocked_by_space(engine.get_log()) => Err(ReplicationError::Refused(format!(
            "the volume of {data_directory:?} has no space for the log's next segment; free some space, and run \
             `xalog restore` again"
        ))),
    };
    engine.close().await;
    result
}

/// How far an earlier call of [`restore_cut`] has come.
enum EarlierRestore {
    Copied(Arc<Manifest>),
    /// The timeline has started, but the directory lacks the role in which it may serve.
    Decided,
    Finished,
}

/// `tip` is the cut's incarnation and last sequence number. Returns `None` if the directory has served since.
fn find_earlier_restore(
    environment: &Environment,
    data_directory: &Path,
    store_id: StoreId,
    tip: (u64, u64),
    cut: &Cut,
) -> Result<Option<EarlierRestore>> {
    let Some(role) = ReplicaState::read(environment, data_directory)?.map(|state| state.role) else {
        return Ok(None);
    };
    let manifest = match role {
        Role::Backup => None,
        _ => Replica::open(environment, data_directory)?.get_manifest(),
    };
    let Some(manifest) = manifest.filter(|manifest| manifest.store_id == store_id) else { return Ok(None) };
    if let Some(copied_tip) = manifest.timelines.unfinished_cut {
        return Ok((copied_tip == tip).then_some(EarlierRestore::Copied(manifest)));
    }
    let has_served = manifest.get_accepted_loss_bound() < manifest.get_incarnation_floor();
    match manifest.timelines.get_current_cut().filter(|_| !has_served) {
        None => Ok(None),
        Some(own_cut) if own_cut.id != cut.id => fail!(
            Refused,
            "{data_directory:?} was restored from another cut or with other decisions; use an empty directory"
        ),
        Some(_) if role == Role::Restored => Ok(Some(EarlierRestore::Decided)),
        Some(_) => Ok(Some(EarlierRestore::Finished)),
    }
}

/// Makes `data_directory` a store that may serve. Resumes an interrupted call, and does nothing after a complete one.
/// Returns the damaged segments that the result has.
pub async fn restore_cut(
    environment: &Environment,
    backup_directory: &Path,
    data_directory: &Path,
    store_cut: StoreCut,
    progress: &TransferProgress,
) -> Result<Vec<String>> {
    let StoreCut { cut_id, fleet_store_ids, store_id, incarnation, last_sequence, decisions, is_rehearsal } =
        store_cut;
    let convert_id = |store_id| if is_rehearsal { derive_rehearsal_id(store_id) } else { store_id };
    let cut = Cut {
        id: cut_id,
        store_ids: fleet_store_ids.into_iter().map(convert_id).collect(),
        ..Cut::default()
    };
    let tip = (incarnation, last_sequence);
    let (step, damage) =
        match find_earlier_restore(environment, data_directory, convert_id(store_id), tip, &cut)? {
            Some(step) => (step, list_damaged_segments(environment, data_directory).await?),
            None => {
                let overlay = OfflineStore::create_salvage_overlay(environment);
                let (source, mut snapshot) =
                    open_backup(&overlay, backup_directory, Some((store_id, incarnation, last_sequence)))?;
                // Installed together with the copy, which is thus never taken for the backup of a single store.
                snapshot.manifest.timelines.unfinished_cut = Some(tip);
                if is_rehearsal {
                    convert_to_rehearsal(&mut snapshot);
                }
                let step = EarlierRestore::Copied(Arc::new(snapshot.manifest.clone()));
                (
                    step,
                    restore_snapshot(environment, (source, snapshot), data_directory, progress).await?.damage,
                )
            }
        };
    match step {
        EarlierRestore::Copied(manifest) => {
            decide_branches(environment, data_directory, &manifest, decisions).await?
        }
        EarlierRestore::Decided => {}
        EarlierRestore::Finished => return Ok(damage),
    }
    let (job_environment, path) = (environment.clone(), data_directory.to_owned());
    run_blocking(environment, move || start_timeline(&job_environment, &path, Some(cut)).map(|_| damage))
        .await
}
