//! Restores one store of a fleet's cut: copies it, decides its branches in doubt, and starts a timeline.
//!
//! The store cannot serve before the last step, so no transaction manager can presume an abort first.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use xalog_engine::{Engine, EngineOptions, Failure, RecoveryProgress};
use xalog_log::{Cut, Incarnation, Log, Manifest, StoreId};
use xalog_platform::Environment;
use xalog_proto::{RecoverRequest, Request, Response};
use xalog_replication::{
    error::{ReplicationError, Result},
    fail,
    file_set::FileSet,
    protocol::{Link, run_blocking},
    replica::Replica,
    start_timeline,
    state::{ReplicaState, Role},
    transfer::TransferProgress,
};

use crate::{
    backup::{
        open_backup,
        repeated_restore::{has_served, list_damaged_segments, repair_segments},
        restore_file_set,
    },
    rehearsal::{convert_to_rehearsal, derive_rehearsal_id},
};

/// The decisions of a fleet restore that can share one sync.
const CONCURRENT_DECISION_COUNT: usize = 1024;
/// A fleet restore fails once its log has lacked space for this long without a sync. The cleaner may free some meanwhile.
const RESTORE_SPACE_TIMEOUT: Duration = Duration::from_secs(5);

/// One store's part of a fleet's cut.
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

/// Bytes of each step of [`restore_cut`].
#[derive(Default)]
pub struct RestoreProgress {
    pub transfer: TransferProgress,
    /// Of [`CutSource::extend_log`].
    pub appended_bytes: AtomicU64,
    pub rebuild: Arc<RecoveryProgress>,
}

impl RestoreProgress {
    pub fn get_completed_bytes(&self) -> u64 {
        self.transfer.get_completed_bytes()
            + self.appended_bytes.load(Ordering::Relaxed)
            + self.rebuild.get_completed_bytes()
    }
}

/// Has a store's records up to its cut.
#[expect(async_fn_in_trait, reason = "no caller spawns the futures")]
pub trait CutSource {
    type Error: From<ReplicationError>;

    /// Returns a copy that ends at or before the cut, and the peer that has its files.
    async fn open_file_set(
        &self,
        environment: &Environment,
        cut: &StoreCut,
    ) -> Result<(Link, FileSet), Self::Error>;

    /// Appends the records up to the cut that `replica` lacks.
    async fn extend_log(
        &self,
        _replica: &Arc<Replica>,
        _: &StoreCut,
        _: &RestoreProgress,
    ) -> Result<(), Self::Error> {
        Ok(())
    }
}

/// The directory of one store's backup.
impl CutSource for Path {
    type Error = ReplicationError;

    async fn open_file_set(&self, environment: &Environment, cut: &StoreCut) -> Result<(Link, FileSet)> {
        let (source, file_set) =
            open_backup(environment, self, (cut.store_id, cut.incarnation, cut.last_sequence))?;
        Ok((source.connect(), file_set))
    }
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
            fail!(Incomplete, "the fleet's cut has no decision for branch {xid}");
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
    progress: &Arc<RecoveryProgress>,
) -> Result<()> {
    let random = environment.scheduler.generate_random();
    let incarnation = Some(Incarnation::generate_id(manifest.get_incarnation_floor(), random));
    let options = EngineOptions { incarnation, trusts_rollbacks: true, ..EngineOptions::default() };
    let (job_environment, path, job_progress) =
        (environment.clone(), data_directory.to_owned(), progress.clone());
    let open_engine = move || Ok(Engine::open(job_environment, &path, options, &job_progress)?);
    let engine = run_blocking(environment, open_engine).await?;
    let finish_store = async {
        apply_decisions(&engine, decisions).await?;
        // Otherwise the first start would rebuild the index again.
        if progress.is_rebuilding() {
            engine.write_checkpoint().await?;
        }
        Ok(())
    };
    let result = tokio::select! {
        biased;
        result = finish_store => result,
        () = wait_until_blocked_by_space(engine.get_log()) => Err(ReplicationError::Refused(format!(
            "the volume of {data_directory:?} has no space for the log's next segment; free some space, and run \
             `xalog restore` again"
        ))),
    };
    engine.close().await;
    result
}

/// Returns the manifest. An interrupted restore from an archive may have left a copy that ends before `last_sequence`.
fn close_complete_copy(replica: &Replica, last_sequence: u64) -> Result<Arc<Manifest>> {
    let (directory, tip) = replica.require_log()?;
    if tip.sequence < last_sequence {
        let path = &replica.files.data_directory;
        fail!(Incomplete, "{path:?} ends at record {}, but the cut is at {last_sequence}", tip.sequence);
    }
    let manifest = directory.get_manifest();
    replica.close();
    Ok(manifest)
}

/// How far an earlier call of [`restore_cut`] has come.
enum EarlierRestore {
    Copied,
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
        return Ok((copied_tip == tip).then_some(EarlierRestore::Copied));
    }
    match manifest.timelines.get_current_cut().filter(|_| !has_served(&manifest)) {
        None => Ok(None),
        Some(own_cut) if own_cut.id != cut.id => fail!(
            Refused,
            "{data_directory:?} was restored from another cut or with other decisions; use an empty directory"
        ),
        Some(_) if role == Role::Restored => Ok(Some(EarlierRestore::Decided)),
        Some(_) => Ok(Some(EarlierRestore::Finished)),
    }
}

/// Makes `data_directory` a store that may serve. Resumes an interrupted call, and only repairs damage after a complete one.
/// Returns the damaged segments that the result has.
pub async fn restore_cut<S: CutSource + ?Sized>(
    environment: &Environment,
    source: &S,
    data_directory: &Path,
    store_cut: StoreCut,
    progress: &RestoreProgress,
) -> Result<Vec<String>, S::Error> {
    let convert_id = |store_id| if store_cut.is_rehearsal { derive_rehearsal_id(store_id) } else { store_id };
    let cut = Cut {
        id: store_cut.cut_id.clone(),
        store_ids: store_cut.fleet_store_ids.iter().copied().map(convert_id).collect(),
        ..Cut::default()
    };
    let (store_id, tip) = (convert_id(store_cut.store_id), (store_cut.incarnation, store_cut.last_sequence));
    let (step, damage) = match find_earlier_restore(environment, data_directory, store_id, tip, &cut)? {
        Some(step) => match list_damaged_segments(environment, data_directory).await {
            Ok(damage) if damage.is_empty() => (step, damage),
            // An error that is not due to damage occurs again.
            _ => {
                let (link, file_set) = source.open_file_set(environment, &store_cut).await?;
                (step, repair_segments(environment, &link, &file_set, data_directory).await?)
            }
        },
        None => {
            let (link, mut file_set) = source.open_file_set(environment, &store_cut).await?;
            // Installed together with the copy, which is thus never taken for the backup of a single store.
            file_set.manifest.timelines.unfinished_cut = Some(tip);
            if store_cut.is_rehearsal {
                convert_to_rehearsal(&mut file_set);
            }
            let report =
                restore_file_set(environment, (link, file_set), data_directory, &progress.transfer).await?;
            (EarlierRestore::Copied, report.damage)
        }
    };
    match step {
        EarlierRestore::Copied => {
            let replica = Replica::open(environment, data_directory)?;
            source.extend_log(&replica, &store_cut, progress).await?;
            let manifest = close_complete_copy(&replica, store_cut.last_sequence)?;
            decide_branches(environment, data_directory, &manifest, store_cut.decisions, &progress.rebuild)
                .await?
        }
        EarlierRestore::Decided => {}
        EarlierRestore::Finished => return Ok(damage),
    }
    let (job_environment, path) = (environment.clone(), data_directory.to_owned());
    run_blocking(environment, move || start_timeline(&job_environment, &path, Some(cut))).await?;
    Ok(damage)
}
