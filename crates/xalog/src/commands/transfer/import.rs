//! The file is cut into chunks, and each chunk is divided among the connections by key. So the
//! rows of one key are written in order, and repeating a chunk after a crash is harmless.

use std::{
    fs,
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
    input::{ContentHash, InputArguments},
    print_summary, read_progress, save_progress,
};
use crate::{
    exit_status::{ExitStatus, find_exit_status},
    output::create_byte_progress_bar,
};

/// "ximp" in ASCII.
const FORMAT_ID: i32 = 0x7869_6d70;
/// The average size of one commit. Even if all 64 connections' rows fall to one, they fit in a branch.
const BATCH_ROW_COUNT: u64 = 1000;
const BATCH_BYTES: u64 = 512 << 10;
const QUEUED_BATCH_COUNT: usize = 4;
const MAX_REPORTED_ROW_COUNT: usize = 20;

/// Write the rows of a JSON Lines, JSON or CSV file to a node
///
/// A row is {"key":"...","value":"..."}, or a CSV record under the header key,value. Binary data goes
/// under key_hex or value_hex. Every row is checked before any is written. Existing keys are
/// overwritten, and the last row of a key wins.
/// The import is not atomic; repeating an interrupted command resumes it.
#[derive(Args)]
pub struct Arguments {
    file: PathBuf,
    #[command(flatten)]
    input: InputArguments,
    /// Exists until the import is complete [default: FILE.STORE_ID.progress]
    #[arg(long, value_name = "FILE")]
    progress_file: Option<PathBuf>,
    #[command(flatten)]
    transfer: TransferArguments,
}

/// The point after one row.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct FilePosition {
    row_count: u64,
    /// Only for display: it includes what the parser has buffered.
    offset: u64,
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
    /// Every row up to here is committed.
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

fn check_rows(input: &InputArguments, path: &Path, file_length: u64) -> Result<ContentHash> {
    let (bar, mut displayed_offset, mut invalid_count) = (create_byte_progress_bar(file_length), 0, 0);
    let create_error = |count: String| {
        ExitStatus::InvalidArgument.with_message(format!("invalid rows: {count}; nothing was imported"))
    };
    let result = input.read_rows(path, |row, offset| {
        if let Err(reason) = row {
            bar.suspend(|| eprintln!("{reason}"));
            invalid_count += 1;
            if invalid_count == MAX_REPORTED_ROW_COUNT {
                return Err(create_error(format!("at least {invalid_count}")));
            }
        }
        if offset != displayed_offset {
            displayed_offset = offset;
            bar.set_position(offset);
        }
        Ok(())
    });
    result
        .and_then(
            |hash| if invalid_count == 0 { Ok(hash) } else { Err(create_error(invalid_count.to_string())) },
        )
        .with_context(|| format!("cannot import {path:?}"))
}

/// Collects the rows of one chunk.
struct ChunkBuilder {
    queues: Vec<mpsc::Sender<Batch>>,
    batches: Vec<Vec<Operation>>,
    hasher: RandomState,
    row_count: u64,
    byte_count: u64,
}

impl ChunkBuilder {
    fn new(queues: Vec<mpsc::Sender<Batch>>) -> Self {
        Self {
            batches: vec![Vec::new(); queues.len()],
            queues,
            hasher: RandomState::new(),
            row_count: 0,
            byte_count: 0,
        }
    }

    /// Sends the chunk if the row, which ends at `position`, fills it.
    fn add_row(&mut self, key: Vec<u8>, value: Vec<u8>, position: FilePosition) -> Result<()> {
        let queue_count = self.queues.len() as u64;
        self.row_count += 1;
        self.byte_count += (key.len() + value.len()) as u64;
        self.batches[(self.hasher.hash_one(&key) % queue_count) as usize].push(operation::put(key, value));
        if self.row_count >= BATCH_ROW_COUNT * queue_count || self.byte_count >= BATCH_BYTES * queue_count {
            self.send_chunk(position)?;
        }
        Ok(())
    }

    fn send_chunk(&mut self, end: FilePosition) -> Result<()> {
        (self.row_count, self.byte_count) = (0, 0);
        for (queue, batch) in self.queues.iter().zip(&mut self.batches) {
            queue.blocking_send((std::mem::take(batch), end))?;
        }
        Ok(())
    }
}

/// Sends every row after the first `skipped_row_count`.
fn distribute_rows(
    input: &InputArguments,
    path: &Path,
    skipped_row_count: u64,
    expected_hash: ContentHash,
    queues: Vec<mpsc::Sender<Batch>>,
) -> Result<()> {
    let (mut chunk, mut row_count) = (ChunkBuilder::new(queues), 0);
    let result = input.read_rows(path, |row, offset| {
        let row = row.map_err(|_| InputChanged)?;
        row_count += 1;
        if row_count > skipped_row_count {
            chunk.add_row(row.key, row.value, FilePosition { row_count, offset })?;
        }
        Ok(())
    });
    let result = result.and_then(|hash| {
        anyhow::ensure!(hash == expected_hash, InputChanged);
        chunk.send_chunk(FilePosition { row_count, offset: fs::metadata(path)?.len() })
    });
    match result {
        // A connection has failed, and reports its own error.
        Err(error) if error.is::<mpsc::error::SendError<Batch>>() => Ok(()),
        // The check found no syntax error.
        Err(error) if matches!(find_exit_status(&error), ExitStatus::InvalidArgument) => {
            Err(InputChanged.into())
        }
        result => result,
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
        // Unless it is rolled back, the request could still overwrite a later row of the same key.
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
    let (input, path) = (arguments.input.clone(), arguments.file.clone());
    let (start, expected_hash) = (progress.position, progress.content_hash);
    let bar = create_byte_progress_bar(fs::metadata(&path)?.len()).with_position(start.offset);
    writers.push(tokio::task::spawn_blocking(move || {
        distribute_rows(&input, &path, start.row_count, expected_hash, queues)
    }));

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
    let point = transfer.fetch_point().await?;
    let default_path = || append_suffix(path, &format!(".{}.progress", hex::encode(&point.store_id)));
    let progress_path = arguments.progress_file.clone().unwrap_or_else(default_path);
    let saved_progress = read_progress::<Progress>(&progress_path)?;
    let content_hash = check_rows(&arguments.input, path, metadata.len())?;
    let mut progress = match saved_progress {
        Some(progress) if progress.content_hash != content_hash => {
            return refuse(format!(
                "{path:?} has changed, or is not the file whose import {progress_path:?} records, or that import \
                 began with other flags; delete the progress file to start from the first row"
            ));
        }
        Some(progress) => {
            eprintln!(
                "note: resuming after {} rows; delete {progress_path:?} to start from the first",
                progress.position.row_count
            );
            progress
        }
        None => Progress {
            import_id: rand::random(),
            epoch: 0,
            content_hash,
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
        let (row_count, next_step) =
            (progress.position.row_count, describe_next_step(&error, &progress_path));
        error.context(format!("the import stopped after {row_count} rows, and {next_step}"))
    })?;
    fs::remove_file(&progress_path).with_context(|| format!("cannot delete {progress_path:?}"))?;
    print_summary("imported", resumed, to_totals(progress.position), start_time, transfer.json)
}
