//! The file is cut into chunks, and each chunk is divided among the connections by key. So the
//! lines of one key are written in order, and repeating a chunk after a crash is harmless.

use std::{
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Args;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use xalog_client::{Branch, Client, ClientError, ClientOptions, HandshakeHook, operation};
use xalog_proto::{BranchState, GetStoreInfoRequest, Operation, ReleaseOutcomesRequest, Session, Xid};

use super::{
    Retries, SAVE_INTERVAL, SavedPoint, Totals, TransferArguments, append_suffix, describe_next_step,
    print_summary, read_progress,
    row_file::{ContentHash, FilePosition, RowReader},
    save_progress,
};
use crate::{exit_status::ExitStatus, output::create_byte_progress_bar};

/// "ximp" in ASCII.
const FORMAT_ID: i32 = 0x7869_6d70;
/// The average size of one commit. Even if all 64 connections' rows fall to one, they fit in a branch.
const BATCH_ROW_COUNT: u64 = 1000;
const BATCH_BYTES: u64 = 512 << 10;
const QUEUED_BATCH_COUNT: usize = 4;
const MAX_REPORTED_LINE_COUNT: usize = 20;

/// Write the rows of a JSON Lines file to a node
///
/// Each line is {"key":"...","value":"..."}, with key_hex or value_hex for binary data. Every line
/// is checked before any is written. Existing keys are overwritten, and the last line of a key wins.
/// The import is not atomic; repeating an interrupted command resumes it.
#[derive(Args)]
pub struct Arguments {
    file: PathBuf,
    /// Exists until the import is complete [default: FILE.STORE_ID.progress]
    #[arg(long, value_name = "FILE")]
    progress_file: Option<PathBuf>,
    #[command(flatten)]
    transfer: TransferArguments,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    /// The session's owner, and the prefix of every global transaction ID.
    import_id: [u8; 16],
    /// Counts the runs. A run's session fences the requests that a killed run left in flight.
    epoch: u64,
    /// Of the whole input. Its length and modification time may equal those of another file.
    content_hash: ContentHash,
    point: SavedPoint,
    /// Every line up to here is committed.
    position: FilePosition,
}

#[derive(Debug)]
struct SessionHook(Session);

impl HandshakeHook for SessionHook {
    fn adjust_request(&self, request: &mut GetStoreInfoRequest) {
        request.session = Some(self.0.clone());
    }

    fn report_connection(&self) {}
}

/// The bytes that were imported differ from those that were checked.
#[derive(Debug, thiserror::Error)]
#[error("the input changed during the import")]
struct InputChanged;

/// One connection's rows of a chunk, and the end of that chunk.
type Batch = (Vec<Operation>, FilePosition);

fn check_lines(path: &Path, file_length: u64) -> Result<ContentHash> {
    let bar = create_byte_progress_bar(file_length);
    let mut reader = RowReader::new(File::open(path)?, FilePosition::default())?;
    let mut invalid_count = 0;
    while invalid_count < MAX_REPORTED_LINE_COUNT
        && let Some(row) = reader.read_row()?
    {
        if let Err(reason) = row {
            bar.suspend(|| eprintln!("{reason}"));
            invalid_count += 1;
        }
        if reader.position.row_count % BATCH_ROW_COUNT == 0 {
            bar.set_position(reader.position.offset);
        }
    }
    if invalid_count == 0 {
        return Ok(reader.finish_hash()?);
    }
    let prefix = if invalid_count == MAX_REPORTED_LINE_COUNT { "at least " } else { "" };
    Err(ExitStatus::InvalidArgument
        .with_message(format!("invalid lines in {path:?}: {prefix}{invalid_count}; nothing was imported")))
}

/// Returns early if a connection has failed.
fn distribute_rows(
    mut reader: RowReader,
    expected_hash: ContentHash,
    queues: Vec<mpsc::Sender<Batch>>,
) -> Result<()> {
    let (hasher, queue_count) = (RandomState::new(), queues.len() as u64);
    loop {
        let start = reader.position;
        let mut batches = vec![Vec::new(); queues.len()];
        while reader.position.offset - start.offset < BATCH_BYTES * queue_count
            && reader.position.row_count - start.row_count < BATCH_ROW_COUNT * queue_count
            && let Some(row) = reader.read_row()?
        {
            let row = row.map_err(|_| InputChanged)?;
            batches[(hasher.hash_one(&row.key) % queue_count) as usize]
                .push(operation::put(row.key, row.value));
        }
        if reader.position == start {
            anyhow::ensure!(reader.finish_hash()? == expected_hash, InputChanged);
            return Ok(());
        }
        let send_batch =
            |(queue, batch): (&mpsc::Sender<Batch>, _)| queue.blocking_send((batch, reader.position)).is_ok();
        if !queues.iter().zip(batches).all(send_batch) {
            return Ok(());
        }
    }
}

async fn commit_batch(
    client: &Client,
    import_id: [u8; 16],
    operations: Vec<Operation>,
    retry_timeout: Duration,
) -> Result<(), ClientError> {
    let mut retries = Retries::new(retry_timeout);
    loop {
        let global_transaction_id = [import_id, rand::random()].concat();
        let xid = Xid { format_id: FORMAT_ID, global_transaction_id, branch_qualifier: Vec::new() };
        let mut branch = Branch::new(client, xid);
        let Err(error) = branch.execute_and_commit(operations.clone()).await else { return Ok(()) };
        let is_outcome_unknown = error.is_outcome_unknown();
        retries.wait_after(error).await?;
        // Unless it is rolled back, the request could still overwrite a later line of the same key.
        while is_outcome_unknown && let Err(error) = branch.rollback().await {
            if error.get_node_error().is_some_and(|error| error.state() == BranchState::Committed) {
                return Ok(());
            }
            retries.wait_after(error).await?;
        }
    }
}

/// Writes everything after `progress.position`, and saves the progress as it goes.
async fn write_rows(
    arguments: &Arguments,
    clients: &[Client],
    progress: &mut Progress,
    progress_path: &Path,
) -> Result<()> {
    let (import_id, retry_timeout) = (progress.import_id, arguments.transfer.retry_timeout);
    let (mut queues, mut positions, mut writers) = (Vec::new(), Vec::new(), Vec::new());
    for client in clients {
        let client = client.clone();
        let (queue, mut batches) = mpsc::channel::<Batch>(QUEUED_BATCH_COUNT);
        let (position_sender, position) = watch::channel(progress.position);
        queues.push(queue);
        positions.push(position);
        let writer = tokio::spawn(async move {
            while let Some((operations, end)) = batches.recv().await {
                if !operations.is_empty() {
                    commit_batch(&client, import_id, operations, retry_timeout).await?;
                }
                position_sender.send_replace(end);
            }
            anyhow::Ok(())
        });
        writers.push(writer);
    }
    let (file, expected_hash) = (File::open(&arguments.file)?, progress.content_hash);
    let bar = create_byte_progress_bar(file.metadata()?.len()).with_position(progress.position.offset);
    let reader = RowReader::new(file, progress.position)?;
    writers.push(tokio::task::spawn_blocking(move || distribute_rows(reader, expected_hash, queues)));

    let mut writers = try_join_all(writers.into_iter().map(async |writer| writer.await?));
    loop {
        let result = tokio::time::timeout(SAVE_INTERVAL, &mut writers).await;
        progress.position =
            positions.iter().map(|position| *position.borrow()).min().expect("there are connections");
        if matches!(&result, Ok(Err(error)) if error.is::<InputChanged>()) {
            progress.position = FilePosition::default();
        }
        // Read after the positions, so that it covers their commits.
        progress.point.advance(clients);
        save_progress(progress_path, progress)?;
        bar.set_position(progress.position.offset);
        if let Ok(result) = result {
            return result.map(drop);
        }
    }
}

/// Frees the outcomes of the import's commits, and refuses any request of it that is still in flight.
async fn release_outcomes(client: &Client, import_id: [u8; 16], retry_timeout: Duration) -> Result<()> {
    let end_id = [&import_id[..], &[u8::MAX; 17]].concat();
    let request = ReleaseOutcomesRequest { format_id: FORMAT_ID, start_id: import_id.into(), end_id };
    let mut retries = Retries::new(retry_timeout);
    while let Err(error) = client.release_outcomes(request.clone()).await {
        retries.wait_after(error).await?;
    }
    Ok(())
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    let (start_time, path, transfer) = (Instant::now(), &arguments.file, &arguments.transfer);
    let refuse = |message: String| Err(ExitStatus::InvalidArgument.with_message(message));
    let metadata = fs::metadata(path).with_context(|| format!("cannot read {path:?}"))?;
    if !metadata.is_file() {
        return refuse(format!("{path:?} is not a regular file; the input is read twice"));
    }
    let compute_hash = || RowReader::new(File::open(path)?, FilePosition::default())?.finish_hash();
    let point = transfer.fetch_point().await?;
    let default_path = || append_suffix(path, &format!(".{}.progress", hex::encode(&point.store_id)));
    let progress_path = arguments.progress_file.clone().unwrap_or_else(default_path);
    let mut progress = match read_progress::<Progress>(&progress_path)? {
        Some(progress) if progress.content_hash != compute_hash()? => {
            return refuse(format!(
                "{path:?} has changed, or is not the file whose import {progress_path:?} records; delete the \
                 progress file to start from line 1"
            ));
        }
        Some(progress) => {
            eprintln!(
                "note: resuming after line {}; delete {progress_path:?} to start from line 1",
                progress.position.line_number
            );
            progress
        }
        None => Progress {
            import_id: rand::random(),
            epoch: 0,
            content_hash: check_lines(path, metadata.len())?,
            point,
            position: FilePosition::default(),
        },
    };
    progress.epoch += 1;
    save_progress(&progress_path, &progress)
        .context("--progress-file chooses another path for the progress")?;

    let session = Session { owner_id: progress.import_id.into(), epoch: progress.epoch };
    let options = ClientOptions {
        handshake_hook: Some(Arc::new(SessionHook(session))),
        ..transfer.connection.build_client_options()?
    };
    let clients = transfer.create_clients(options, &progress.point)?;
    let to_totals =
        |position: FilePosition| Totals { row_count: position.row_count, byte_count: position.offset };
    let resumed = to_totals(progress.position);
    let result = async {
        write_rows(&arguments, &clients, &mut progress, &progress_path).await?;
        release_outcomes(&clients[0], progress.import_id, transfer.retry_timeout).await
    };
    result.await.map_err(|error| {
        let (line_number, next_step) =
            (progress.position.line_number, describe_next_step(&error, &progress_path));
        error.context(format!("the import stopped after line {line_number}, and {next_step}"))
    })?;
    fs::remove_file(&progress_path).with_context(|| format!("cannot delete {progress_path:?}"))?;
    print_summary("imported", resumed, to_totals(progress.position), start_time, transfer.json)
}
