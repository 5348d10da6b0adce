//! `backup`, `restore` and `accept-data-loss`.

mod leader_change;

use std::{
    path::{Path, PathBuf},
    pin::pin,
    time::Duration,
};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use serde_json::json;
use tokio::time::timeout;
use xalog_backup::{
    CopyReport, KeptFileCheck, StoreBackup, open_indexed_file_set, restore_rehearsal_store, restore_store,
};
use xalog_client::{find_leader_address, split_endpoint};
use xalog_engine::Environment;
use xalog_replication::{
    FileSetSummary, ReplicationError, TransferProgress, accept_data_loss,
    grpc::GrpcTransport,
    state::{ReplicaState, Role},
};

use self::leader_change::{AttemptStore, repeat_after_leader_change};
use super::{
    fleet_backup::{
        FleetDirectory, FleetRestoreArguments, RestoreOptions, back_up_fleet, restore_fleet, restore_plan,
    },
    members::check_store_id,
    verify::check_restored_store,
};
use crate::{
    arguments::{ConnectionArguments, ExplicitFlags, parse_duration},
    exit_status::ExitStatus,
    fleet::FleetArguments,
    linked_directories::claim_linked_directories,
    output::{create_byte_progress_bar, print_line},
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// Draws a bar while `future` runs. `measure_progress` returns the completed and the total bytes.
pub async fn run_with_progress<T>(
    measure_progress: impl Fn() -> (u64, u64),
    future: impl Future<Output = T>,
) -> T {
    let (bar, mut future) = (create_byte_progress_bar(0), pin!(future));
    loop {
        if let Ok(result) = timeout(PROGRESS_INTERVAL, &mut future).await {
            return result;
        }
        let (completed_bytes, total_bytes) = measure_progress();
        bar.set_length(total_bytes.max(completed_bytes));
        bar.set_position(completed_bytes);
    }
}

/// Draws the sum of `transfers` while `future` runs.
pub async fn run_with_progress_bar<T>(transfers: &[TransferProgress], future: impl Future<Output = T>) -> T {
    let sum_bytes = |get_bytes: fn(&TransferProgress) -> u64| transfers.iter().map(get_bytes).sum();
    let measure_progress =
        || (sum_bytes(TransferProgress::get_completed_bytes), sum_bytes(TransferProgress::get_total_bytes));
    run_with_progress(measure_progress, future).await
}

/// Says what a backup into `directory` has repaired, and what it lacks.
pub fn print_backup_warnings(directory: &Path, report: &CopyReport) {
    for damage in &report.damage {
        eprintln!("warning: replaced a damaged part of {directory:?}, whose device may be failing: {damage}");
    }
    warn_of_missing_index(directory, report);
}

fn warn_of_missing_index(directory: &Path, report: &CopyReport) {
    if !report.summary.has_checkpoint {
        let content = if report.truncation.is_some() { "no index" } else { "every record but no index" };
        eprintln!("warning: {directory:?} has {content}, so a node must read its whole log before it serves");
    }
}

/// Runs `copy` with a progress bar, and returns its description as text or as JSON.
async fn run_copy(
    json: bool,
    copy: impl AsyncFnOnce(&TransferProgress) -> Result<CopyReport, ReplicationError>,
) -> Result<(String, CopyReport)> {
    let progress = TransferProgress::default();
    let report = run_with_progress_bar(std::slice::from_ref(&progress), copy(&progress)).await?;
    let FileSetSummary { store_id, incarnation, last_sequence, total_bytes, .. } = report.summary;
    let copied_bytes = progress.get_completed_bytes();
    let description = if json {
        json!({
            "store_id": store_id.to_string(),
            "incarnation": incarnation,
            "last_record": last_sequence,
            "total_bytes": total_bytes,
            "copied_bytes": copied_bytes,
        })
        .to_string()
    } else {
        let (copied_size, total_size) = (ByteSize(copied_bytes), ByteSize(total_bytes));
        format!("store {store_id} up to record {last_sequence}: copied {copied_size} of {total_size}")
    };
    Ok((description, report))
}

/// Back up a running store, or a whole fleet at one consistent cut
///
/// Repeating it copies only what has changed or is damaged. If it is interrupted, the directory keeps the
/// previous backup, and the next run resumes.
#[derive(Args)]
pub struct BackupArguments {
    #[command(flatten)]
    explicit_flags: ExplicitFlags,
    /// Missing, empty, or an earlier backup of the same store or fleet
    #[arg(long, env = "XALOG_BACKUP_DIRECTORY", value_name = "DIRECTORY")]
    backup_directory: PathBuf,
    /// Print the result as a JSON object
    #[arg(long)]
    json: bool,
    /// Read and repair every file of the earlier backup [default: as many bytes as are copied, and at least 1 GiB]
    #[arg(long)]
    check_all: bool,
    /// For a fleet: a node that has held commits for this long resumes them, and the backup fails
    #[arg(long, value_name = "DURATION", default_value = "500ms", value_parser = parse_duration)]
    hold_timeout: Duration,
    #[command(flatten)]
    fleet: FleetArguments,
}

pub async fn run_backup(
    BackupArguments { explicit_flags, backup_directory, json, check_all, hold_timeout, fleet }: BackupArguments,
) -> Result<()> {
    let kept_file_check = if check_all { KeptFileCheck::All } else { KeptFileCheck::default() };
    if fleet.is_fleet() {
        let run_attempt = async |_, stores: Vec<AttemptStore>| {
            let store_ids = stores.iter().filter_map(|store| Some((&store.endpoint[..], store.store_id?)));
            back_up_fleet(
                &fleet.with_endpoints(stores.iter().map(|store| store.endpoint.clone()).collect()),
                &store_ids.collect(),
                FleetDirectory(&backup_directory),
                hold_timeout,
                kept_file_check,
                json,
            )
            .await
        };
        return repeat_after_leader_change(&fleet.list_stores()?, run_attempt).await;
    }
    explicit_flags.refuse_flag("hold_timeout", "it needs --fleet or --endpoints")?;
    let connection = &fleet.connection;
    check_store_id(connection).await?;
    claim_linked_directories(&backup_directory)?;
    // A single address is first used as it is, so that a stale store can be backed up too.
    let has_several_addresses = split_endpoint(&connection.endpoint).count() != 1;
    let run_attempt = async |attempt_index, mut stores: Vec<AttemptStore>| {
        let AttemptStore { endpoint, store_id } = stores.remove(0);
        let connection = ConnectionArguments {
            endpoint,
            store_id: store_id.or(connection.store_id),
            ..connection.clone()
        };
        back_up_single_store(
            &connection,
            has_several_addresses || attempt_index > 0,
            &backup_directory,
            kept_file_check,
            json,
        )
        .await
    };
    repeat_after_leader_change(&fleet.list_stores()?, run_attempt).await
}

async fn back_up_single_store(
    connection: &ConnectionArguments,
    searches_for_leader: bool,
    backup_directory: &Path,
    kept_file_check: KeptFileCheck,
    json: bool,
) -> Result<()> {
    let (environment, transport) =
        (Environment::from_os(), GrpcTransport(connection.build_client_options()?));
    let endpoint = &connection.endpoint;
    let address = match searches_for_leader {
        false => endpoint.clone(),
        true => find_leader_address(endpoint, &transport.0).await?,
    };
    let copy = async |progress: &_| {
        let mut backup =
            StoreBackup::new(&environment, &transport, &address, connection.timeout, backup_directory)?;
        backup.kept_file_check = kept_file_check;
        let result = async {
            open_indexed_file_set(&mut backup, &address, &transport.0).await?;
            backup.copy_file_set(progress).await
        };
        let result = result.await;
        backup.close().await;
        result
    };
    let (description, report) =
        run_copy(json, copy).await.with_context(|| format!("cannot back up {endpoint}"))?;
    print_backup_warnings(backup_directory, &report);
    Ok(print_line(description)?)
}

/// Copy a backup, or a time in an archive, into a new data directory
///
/// The result lacks every later commit. It serves once their loss is accepted. From a fleet backup or
/// a plan, this also decides every branch that is in doubt. If it is interrupted, repeat it.
#[derive(Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    explicit_flags: ExplicitFlags,
    #[arg(long, env = "XALOG_BACKUP_DIRECTORY", value_name = "DIRECTORY", required_unless_present = "plan")]
    backup_directory: Option<PathBuf>,
    /// The result of `xalog plan-restore`, instead of --backup-directory
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    /// With --plan: this machine's URL of the archive [default: the plan's]
    #[arg(long, value_name = "URL", requires = "plan")]
    archive: Option<String>,
    /// Missing or empty
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Also do what `xalog accept-data-loss` does
    #[arg(long)]
    accept_data_loss: bool,
    /// Make a copy with new store IDs, whose clients cannot affect the original. Implies --accept-data-loss
    #[arg(long)]
    rehearsal: bool,
    /// Print the result as a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    fleet: FleetRestoreArguments,
}

pub async fn run_restore(mut arguments: RestoreArguments) -> Result<()> {
    arguments.fleet.resolve_store_name()?;
    let RestoreArguments { backup_directory, data_directory, rehearsal, json, fleet, .. } = &arguments;
    let accepts_data_loss = arguments.accept_data_loss || *rehearsal;
    let options =
        RestoreOptions { fleet, data_directory, accepts_data_loss, is_rehearsal: *rehearsal, is_json: *json };
    if let Some(plan_path) = &arguments.plan {
        arguments.explicit_flags.refuse_flag("backup_directory", "--plan restores from an archive")?;
        return restore_plan(plan_path, arguments.archive.as_deref(), options).await;
    }
    let backup_directory = backup_directory.as_ref().expect("clap requires it without --plan");
    let fleet_directory = FleetDirectory(backup_directory);
    if fleet_directory.is_fleet_backup() || fleet.has_flags() {
        return restore_fleet(fleet_directory, options).await;
    }
    claim_linked_directories(data_directory)?;
    let environment = Environment::from_os();
    let copy = async |progress: &_| match rehearsal {
        true => restore_rehearsal_store(&environment, backup_directory, data_directory, progress).await,
        false => restore_store(&environment, backup_directory, data_directory, progress).await,
    };
    let (description, report) = run_copy(*json, copy).await?;
    warn_of_missing_index(data_directory, &report);
    if let Some(truncation) = &report.truncation {
        if let Err(error) = check_restored_store(data_directory, &report.damage) {
            eprintln!("error: {error:#}");
        }
        // The flag accepts the loss of what the backup lacks, and this is more.
        return Err(ExitStatus::DamagedStore.with_message(format!(
            "{truncation}. If `xalog verify` finds no damage in the backup, reads have failed: run `xalog restore` again. \
             Otherwise `xalog dump` reads the later records of the backup, and {data_directory:?} serves after \
             `xalog accept-data-loss`"
        )));
    }
    if accepts_data_loss {
        accept_data_loss(&environment, data_directory)?;
    } else if ReplicaState::read(&environment, data_directory)?.is_none_or(|state| state.role != Role::Node) {
        eprintln!("note: it serves after `xalog accept-data-loss`");
    }
    print_line(description)?;
    check_restored_store(data_directory, &report.damage)
}

/// Let a restored, stale or incomplete store serve without the commits that it lacks
///
/// Transactions that committed here after this copy was made are then split: their other branches
/// stay committed. Clients that remember those commits are still refused.
#[derive(Args)]
pub struct AcceptArguments {
    /// The directory of a stopped node
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: PathBuf,
}

pub async fn run_accept(AcceptArguments { data_directory }: AcceptArguments) -> Result<()> {
    let environment = Environment::from_os();
    claim_linked_directories(&data_directory)?;
    let (store_id, sequence) = accept_data_loss(&environment, &data_directory)?;
    Ok(print_line(format_args!("store {store_id} may serve; everything after record {sequence} is lost"))?)
}
