//! The file is cut into chunks, and each chunk is divided into one batch for each connection, by key. So the
//! rows of one key are written in order. Every run forms the same batches, and skips the committed ones:
//! writing one again would overwrite what applications have written since.

mod batches;
mod start_marker;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use clap::Args;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use xalog_client::{Client, ClientOptions, HandshakeHook, operation};
use xalog_proto::{GetStoreInfoRequest, Operation, Session};
use xxhash_rust::xxh3::xxh3_64;

use self::{
    batches::{BatchWriter, OutcomeExpired},
    start_marker::MarkerSet,
};
use super::{
    SAVE_INTERVAL, SavedPoint, Totals, TransferArguments, append_suffix, describe_next_step,
    input::{ContentHash, InputArguments},
    print_summary,
    progress_file::ProgressFile,
    retry_request,
};
use crate::{
    exit_status::{ExitStatus, find_exit_status},
    output::create_byte_progress_bar,
};

/// The average size of one commit. Even if all 64 connections' rows fall to one, they fit in a branch.
const BATCH_ROW_COUNT: u64 = 1000;
const BATCH_BYTES: u64 = 512 << 10;
const QUEUED_BATCH_COUNT: usize = 4;
const MAX_REPORTED_ROW_COUNT: usize = 20;
/// The first format version with the current fields of [`Progress`].
const MIN_PROGRESS_VERSION: u32 = 3;

/// Write the rows of a JSON Lines, JSON or CSV file to a node
///
/// A row is {"key":"...","value":"..."}, or a CSV record under the header key,value. Binary data goes
/// under key_hex or value_hex. Every row is checked before any is written. Existing keys are
/// overwritten, and the last row of a key wins.
/// The import is not atomic; repeating an interrupted command resumes it, and writes no row twice.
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
    /// One for each connection. The latest does not cover the others: a connection that has seen no lost record
    /// accepts a restored store.
    points: Vec<SavedPoint>,
    /// The run that has written last.
    writing_epoch: u64,
    connections: Vec<ConnectionProgress>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ConnectionProgress {
    /// Each of its rows up to here is committed.
    position: FilePosition,
    /// Its committed batches. A chunk without rows for it has none.
    batch_count: u64,
    /// Set if later batches may have committed, all of them after this time.
    unsettled_since: Option<SystemTime>,
}

impl Progress {
    /// Every row up to here is committed.
    fn get_position(&self) -> FilePosition {
        self.connections.iter().map(|connection| connection.position).min().unwrap_or_default()
    }
}

/// Fails if another run has taken over the progress file at `path`.
fn check_latest_run(path: &Path, import_id: [u8; 16], epoch: u64) -> Result<()> {
    match ProgressFile::open::<Progress>(path, MIN_PROGRESS_VERSION)? {
        (_, Some(progress)) if (progress.import_id, progress.epoch) == (import_id, epoch) => Ok(()),
        (file, _) => Err(file.create_takeover_error()),
    }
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
    row_count: u64,
    byte_count: u64,
}

impl ChunkBuilder {
    fn new(queues: Vec<mpsc::Sender<Batch>>) -> Self {
        Self { batches: vec![Vec::new(); queues.len()], queues, row_count: 0, byte_count: 0 }
    }

    /// Sends the chunk if the row, which ends at `position`, fills it.
    fn add_row(&mut self, key: Vec<u8>, value: Vec<u8>, position: FilePosition) -> Result<()> {
        let queue_count = self.queues.len() as u64;
        self.row_count += 1;
        self.byte_count += (key.len() + value.len()) as u64;
        self.batches[(xxh3_64(&key) % queue_count) as usize].push(operation::put(key, value));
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

/// Sends every batch of the file.
fn distribute_rows(
    input: &InputArguments,
    path: &Path,
    expected_hash: ContentHash,
    queues: Vec<mpsc::Sender<Batch>>,
) -> Result<()> {
    let (mut chunk, mut row_count) = (ChunkBuilder::new(queues), 0);
    let result = input.read_rows(path, |row, offset| {
        let row = row.map_err(|_| InputChanged)?;
        row_count += 1;
        chunk.add_row(row.key, row.value, FilePosition { row_count, offset })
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

/// Commits the batches of one connection that `progress` lacks.
async fn write_batches(
    writer: BatchWriter,
    mut batches: mpsc::Receiver<Batch>,
    progress: watch::Sender<ConnectionProgress>,
) -> Result<()> {
    let (mut batch_count, mut result) = (0, Ok(()));
    while let Some((operations, end)) = batches.recv().await {
        let batch_index = batch_count;
        batch_count += u64::from(!operations.is_empty());
        if batch_count > progress.borrow().batch_count {
            match writer.commit_batch(batch_index, operations).await {
                Ok(()) => {}
                Err(failure) if failure.may_have_committed => return Err(failure.error),
                Err(failure) => {
                    result = Err(failure.error);
                    break;
                }
            }
        }
        progress.send_modify(|progress| {
            progress.position = progress.position.max(end);
            progress.batch_count = progress.batch_count.max(batch_count);
            progress.unsettled_since = Some(SystemTime::now());
        });
    }
    progress.send_modify(|progress| progress.unsettled_since = None);
    result
}

struct Import<'a> {
    arguments: &'a Arguments,
    /// One for each of `progress.connections`.
    clients: Vec<Client>,
    progress: Progress,
    progress_file: ProgressFile,
    markers: MarkerSet,
}

impl Import<'_> {
    fn create_writer(&self, connection_index: usize) -> BatchWriter {
        BatchWriter {
            client: self.clients[connection_index].clone(),
            import_id: self.progress.import_id,
            epoch: self.progress.writing_epoch,
            connection_index: connection_index as u8,
            retry_timeout: self.arguments.transfer.retry_timeout,
            progress_path: self.progress_file.path.clone(),
        }
    }

    /// Call it after the connections' progress is read, so that the points cover their commits.
    fn save_progress(&mut self) -> Result<()> {
        for (point, client) in self.progress.points.iter_mut().zip(&self.clients) {
            point.advance(std::slice::from_ref(client));
        }
        self.progress_file.save(&self.progress)
    }

    /// Fails unless the store has the commits of every connection, also of one that has no more rows to write.
    async fn check_history(&self) -> Result<()> {
        let check_client = |client| {
            retry_request(self.arguments.transfer.retry_timeout, move || {
                Client::get_store_info(client, GetStoreInfoRequest::default())
            })
        };
        let result = try_join_all(self.clients.iter().map(check_client)).await;
        result.map(drop).map_err(|error| self.describe_failure(error.into()))
    }

    /// Adds the batches that the last run committed after it saved its progress.
    async fn settle_last_run(&mut self) -> Result<()> {
        let connections = &self.progress.connections;
        let Some(start_time) = connections.iter().filter_map(|connection| connection.unsettled_since).min()
        else {
            return Ok(());
        };
        let count_batches = async |(index, connection): (usize, &ConnectionProgress)| {
            self.create_writer(index).settle_batches(connection.batch_count).await
        };
        let batch_counts = try_join_all(connections.iter().enumerate().map(count_batches)).await?;
        if let Some(retained_age) = self.create_writer(0).fetch_retained_age().await? {
            let find_witness = async |(index, connection): (usize, &ConnectionProgress)| match connection
                .unsettled_since
            {
                Some(_) => {
                    self.create_writer(index).has_witness(connection.batch_count, batch_counts[index]).await
                }
                None => Ok(true),
            };
            // The witnesses depend on the node's clock, and the age on this machine's.
            if start_time.elapsed().unwrap_or(Duration::MAX) >= retained_age
                || try_join_all(connections.iter().enumerate().map(find_witness)).await?.contains(&false)
            {
                return Err(OutcomeExpired.into());
            }
        }
        for (connection, batch_count) in self.progress.connections.iter_mut().zip(batch_counts) {
            connection.batch_count = batch_count;
        }
        Ok(())
    }

    /// It uses a connection of its own, so that a stalled one delays no other's batches.
    async fn create_witnesses(&self) -> Result<()> {
        let transfer = &self.arguments.transfer;
        let options = transfer.connection.build_client_options()?;
        let client = transfer.create_clients(options, &self.progress.points[..1])?.remove(0);
        let create_witness = async |(index, connection): (usize, &ConnectionProgress)| {
            let writer = BatchWriter { client: client.clone(), ..self.create_writer(index) };
            writer.create_witness(connection.batch_count).await
        };
        try_join_all(self.progress.connections.iter().enumerate().map(create_witness)).await?;
        Ok(())
    }

    /// Writes every batch that is not committed, and saves the progress as it goes. The outer error says that
    /// the progress could not be saved.
    async fn write_rows(&mut self) -> Result<Result<()>> {
        self.progress.writing_epoch = self.progress.epoch;
        if let Err(error) = self.create_witnesses().await {
            return Ok(Err(error));
        }
        self.progress
            .connections
            .iter_mut()
            .for_each(|connection| connection.unsettled_since = Some(SystemTime::now()));
        self.save_progress()?;
        let (mut queues, mut receivers, mut tasks) = (Vec::new(), Vec::new(), Vec::new());
        for (index, connection) in self.progress.connections.iter().enumerate() {
            let (queue, batches) = mpsc::channel::<Batch>(QUEUED_BATCH_COUNT);
            let (sender, receiver) = watch::channel(*connection);
            queues.push(queue);
            receivers.push(receiver);
            tasks.push(tokio::spawn(write_batches(self.create_writer(index), batches, sender)));
        }
        let (input, path) = (self.arguments.input.clone(), self.arguments.file.clone());
        let bar = create_byte_progress_bar(fs::metadata(&path)?.len())
            .with_position(self.progress.get_position().offset);
        let expected_hash = self.progress.content_hash;
        tasks.insert(
            0,
            tokio::task::spawn_blocking(move || distribute_rows(&input, &path, expected_hash, queues)),
        );

        // After a failure the other connections finish their queues, so that the saved progress is exact.
        let mut tasks = join_all(tasks.into_iter().map(async |task| task.await?));
        loop {
            let results = tokio::time::timeout(SAVE_INTERVAL, &mut tasks).await;
            self.progress.connections = receivers.iter().map(|receiver| *receiver.borrow()).collect();
            self.save_progress()?;
            bar.set_position(self.progress.get_position().offset);
            if let Ok(results) = results {
                return Ok(results.into_iter().collect());
            }
        }
    }

    fn describe_failure(&self, error: anyhow::Error) -> anyhow::Error {
        let row_count = self.progress.get_position().row_count;
        if error.is::<OutcomeExpired>() {
            return ExitStatus::Refused.with_message(format!(
                "{error}, so it is unknown which of the rows after the first {row_count} are written; delete {:?} to \
                 write every row again",
                self.progress_file.path
            ));
        }
        let next_step = describe_next_step(&error, &self.progress_file.path);
        let error = error.context(format!(
            "the import stopped after {row_count} rows, with some later ones written, and {next_step}"
        ));
        // That status describes only the last retry, and promises that the command has sent nothing.
        if matches!(find_exit_status(&error), ExitStatus::Unreachable)
            && self.progress.writing_epoch == self.progress.epoch
        {
            return ExitStatus::OutcomeUnknown.with_message(format!("{error:#}"));
        }
        error
    }

    async fn import_rows(&mut self) -> Result<()> {
        if self.progress.writing_epoch > 0 {
            self.check_history().await?;
        }
        self.settle_last_run().await.map_err(|error| self.describe_failure(error))?;
        let result = match self.write_rows().await? {
            Err(error) if !error.is::<InputChanged>() => return Err(self.describe_failure(error)),
            result => result.context("repeating the command writes every row again"),
        };
        if result.is_ok() {
            self.check_history().await?;
        }
        let release_result = self.create_writer(0).release_outcomes().await;
        // The progress of a changed input describes no file, so it must go in any case.
        if result.is_ok() {
            release_result.map_err(|error| self.describe_failure(error.into()))?;
        }
        self.markers
            .report_end(&self.progress.points[0].store_id)
            .context("cannot tell other runs of this command that the import has ended")?;
        self.progress_file.delete()?;
        result
    }
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    let (start_time, path, transfer) = (Instant::now(), &arguments.file, &arguments.transfer);
    let refuse = |message: String| Err(ExitStatus::InvalidArgument.with_message(message));
    let metadata = fs::metadata(path).with_context(|| format!("cannot read {path:?}"))?;
    if !metadata.is_file() {
        return refuse(format!("{path:?} is not a regular file; the input is read twice"));
    }
    let save_context = "cannot record the progress, whose path --progress-file chooses";
    let markers = MarkerSet::new(arguments.progress_file.as_ref().unwrap_or(path))?;
    let start_marker = markers.create_marker().context(save_context)?;
    let point = transfer.fetch_point().await?;
    let store_id = point.store_id.clone();
    let default_path = || append_suffix(path, &format!(".{}.progress", hex::encode(&store_id)));
    let progress_path = arguments.progress_file.clone().unwrap_or_else(default_path);
    let (mut progress_file, saved_progress) =
        ProgressFile::open::<Progress>(&progress_path, MIN_PROGRESS_VERSION)?;
    let is_first_run = saved_progress.is_none();
    // The content hash binds only a run that may have written.
    let mut progress =
        saved_progress.filter(|progress| progress.writing_epoch > 0).unwrap_or_else(|| Progress {
            import_id: rand::random(),
            epoch: 0,
            content_hash: ContentHash::default(),
            points: vec![point; transfer.connections.into()],
            writing_epoch: 0,
            connections: vec![ConnectionProgress::default(); transfer.connections.into()],
        });
    // A run learns of a takeover only through a file that it holds. A complete run leaves none, so without this
    // save, one could start and end unnoticed during the check.
    if is_first_run {
        progress_file.save(&progress).context(save_context)?;
    }
    let check_import = || {
        if start_marker.has_import_ended(&store_id).context("cannot check for other runs of this command")? {
            return Err(ExitStatus::Refused.with_message(format!(
                "another run of this command has taken over and ended the import of {path:?}; this one wrote nothing"
            )));
        }
        check_rows(&arguments.input, path, metadata.len())
    };
    let content_hash = check_import().inspect_err(|_| {
        if is_first_run {
            // The next run ignores a file that remains.
            let _ = progress_file.delete();
        }
    })?;
    if progress.writing_epoch > 0 {
        if progress.content_hash != content_hash {
            return refuse(format!(
                "{path:?} has changed, or is not the file whose import {progress_path:?} records, or that import \
                 began with other flags; delete the progress file to start from the first row"
            ));
        }
        eprintln!(
            "note: resuming after {} rows; delete {progress_path:?} to start from the first",
            progress.get_position().row_count
        );
    }
    (progress.content_hash, progress.epoch) = (content_hash, progress.epoch + 1);
    progress_file.save(&progress).context(save_context)?;

    let session = Session { owner_id: progress.import_id.into(), epoch: progress.epoch };
    let options = ClientOptions {
        handshake_hook: Some(Arc::new(SessionHook(session))),
        ..transfer.connection.build_client_options()?
    };
    let clients = transfer.create_clients(options, &progress.points)?;
    let to_totals =
        |position: FilePosition| Totals { row_count: position.row_count, byte_count: position.offset };
    let resumed = to_totals(progress.get_position());
    let mut import = Import { arguments: &arguments, clients, progress, progress_file, markers };
    import.import_rows().await?;
    print_summary(
        "imported",
        resumed,
        to_totals(import.progress.get_position()),
        &[],
        start_time,
        transfer.json,
    )
}
