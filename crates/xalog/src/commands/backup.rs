//! `backup`, `restore` and `accept-data-loss`.

use std::{path::PathBuf, pin::pin, time::Duration};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use serde_json::json;
use tokio::time::timeout;
use xalog_engine::Environment;
use xalog_mirror::{
    MirrorError, SnapshotSummary, TransferProgress, accept_data_loss, back_up_store, grpc::GrpcTransport,
    restore_store,
};

use super::mirror::check_store_id;
use crate::{
    arguments::ConnectionArguments,
    output::{create_byte_progress_bar, print_line},
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// Runs `copy` with a progress bar, and returns its description as text or as JSON.
async fn run_copy(
    json: bool,
    copy: impl AsyncFnOnce(&TransferProgress) -> Result<SnapshotSummary, MirrorError>,
) -> Result<String> {
    let bar = create_byte_progress_bar(0);
    let progress = TransferProgress::default();
    let mut copy = pin!(copy(&progress));
    let SnapshotSummary { store_id, incarnation, last_sequence, total_bytes } = loop {
        if let Ok(result) = timeout(PROGRESS_INTERVAL, &mut copy).await {
            break result?;
        }
        bar.set_length(progress.get_total_bytes());
        bar.set_position(progress.get_completed_bytes());
    };
    let copied_bytes = progress.get_completed_bytes();
    Ok(if json {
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
    })
}

/// Back up a running node, with its in-doubt branches and outcomes
///
/// Repeating it copies only what has changed. If it is interrupted, the directory keeps the previous
/// backup, and the next run resumes.
#[derive(Args)]
pub struct BackupArguments {
    /// Missing, empty, or an earlier backup of the same store
    #[arg(long, env = "XALOG_BACKUP_DIRECTORY", value_name = "DIRECTORY")]
    backup_directory: PathBuf,
    /// Print the result as a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_backup(
    BackupArguments { backup_directory, json, connection }: BackupArguments,
) -> Result<()> {
    check_store_id(&connection).await?;
    let (environment, transport) =
        (Environment::from_os(), GrpcTransport(connection.build_client_options()?));
    let endpoint = &connection.endpoint;
    let copy = async |progress: &_| {
        back_up_store(&environment, &transport, endpoint, connection.timeout, &backup_directory, progress)
            .await
    };
    Ok(print_line(run_copy(json, copy).await.with_context(|| format!("cannot back up {endpoint}"))?)?)
}

/// Copy a backup into a new data directory
///
/// The result lacks every later commit. It serves once it has caught up from a mirror, or once
/// their loss is accepted.
#[derive(Args)]
pub struct RestoreArguments {
    #[arg(long, env = "XALOG_BACKUP_DIRECTORY", value_name = "DIRECTORY")]
    backup_directory: PathBuf,
    /// Missing or empty
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Also do what `xalog accept-data-loss` does
    #[arg(long)]
    accept_data_loss: bool,
    /// Print the result as a JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run_restore(arguments: RestoreArguments) -> Result<()> {
    let RestoreArguments { backup_directory, data_directory, json, .. } = &arguments;
    let environment = Environment::from_os();
    let copy =
        async |progress: &_| restore_store(&environment, backup_directory, data_directory, progress).await;
    let description = run_copy(*json, copy).await?;
    if arguments.accept_data_loss {
        accept_data_loss(&environment, data_directory)?;
    } else {
        eprintln!(
            "note: it serves after `xalog accept-data-loss`, or after catching up with `xalog serve --mirror`"
        );
    }
    Ok(print_line(description)?)
}

/// Let a restored, stale or incomplete store serve without the commits that it lacks
///
/// Transactions that committed here after this copy was made are then split: their other branches
/// stay committed. Clients that remember those commits are still refused.
#[derive(Args)]
pub struct AcceptArguments {
    /// The directory of a stopped node or mirror
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: PathBuf,
}

pub async fn run_accept(AcceptArguments { data_directory }: AcceptArguments) -> Result<()> {
    let (store_id, sequence) = accept_data_loss(&Environment::from_os(), &data_directory)?;
    Ok(print_line(format_args!("store {store_id} may serve; everything after record {sequence} is lost"))?)
}
