//! `export`. A run resumes only in the snapshot of the previous one, and otherwise starts again.

mod files;
mod parts;

use std::{
    collections::BTreeMap,
    ffi::OsString,
    io::Write,
    os::unix::ffi::OsStringExt,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Args;
use futures::future::{join_all, try_join_all};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::task::JoinSet;
use xalog_client::{Client, ClientError, ClientOptions, create_snapshot_ids};
use xalog_platform::file_system::{FileSystem, OsFileSystem};
use xalog_proto::{CreateSnapshotRequest, ErrorCode, GetStoreInfoRequest, Operation, ReleaseSnapshotRequest};

use self::{
    files::{
        OutputFile, check_directory_unused, check_path_unused, get_store_path, publish_file, withdraw_file,
    },
    parts::{Part, PartQueue, StoreProgress},
};
use super::{
    Retries, SAVE_INTERVAL, Totals, TransferArguments, append_suffix, print_summary,
    progress_file::ProgressFile, retry_request,
};
use crate::{exit_status::ExitStatus, fleet::FleetArguments};

/// An interrupted export can resume for this long.
const SNAPSHOT_TIMEOUT_MS: u32 = 3_600_000;
/// Each attempt holds a fleet's commits.
const CREATION_RETRY_INTERVAL: Duration = Duration::from_millis(400);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// Earlier progress files name no snapshot.
const MIN_PROGRESS_VERSION: u32 = 4;

/// Write a snapshot of a store, or of a fleet, as JSON Lines
///
/// A key that a branch in doubt has written is awaited, never skipped. Rows are in key order only with
/// --connections 1. Repeating an interrupted command resumes it, or starts again if its snapshot has expired.
#[derive(Args)]
pub struct Arguments {
    /// A file that does not exist, or with --endpoints a directory for the files STORE_ID.jsonl
    path: PathBuf,
    /// Export only the keys that start with this
    #[arg(long)]
    prefix: Option<OsString>,
    /// Do not wait for a two-phase branch in doubt: leave its transaction out, with a warning
    #[arg(long)]
    last_committed: bool,
    #[command(flatten)]
    transfer: TransferArguments<FleetArguments>,
}

/// By store ID. Every list of stores has this order.
type Stores<T> = BTreeMap<Vec<u8>, T>;

#[derive(Serialize, Deserialize)]
struct Progress {
    prefix: Vec<u8>,
    is_last_committed: bool,
    stores: Stores<StoreProgress>,
    /// Every run has had one connection.
    #[serde(deserialize_with = "decode_optional_flag")]
    is_in_key_order: bool,
}

/// The progress file of release 0.3.0 ends before the flag.
fn decode_optional_flag<'de, D: Deserializer<'de>>(deserializer: D) -> Result<bool, D::Error> {
    Ok(bool::deserialize(deserializer).unwrap_or(false))
}

impl Progress {
    /// Returns why a run for `requested` and the stores of `clients` cannot continue this one.
    fn find_mismatch(&self, requested: &Self, clients: &Stores<Vec<Client>>) -> Option<&'static str> {
        if !self.stores.keys().eq(clients.keys()) {
            Some("belongs to another store or fleet")
        } else if (&self.prefix, self.is_last_committed) != (&requested.prefix, requested.is_last_committed) {
            Some("was started with another --prefix or --last-committed")
        } else if requested.is_in_key_order && !self.is_in_key_order {
            Some("may have rows out of key order, so --connections 1 cannot resume it")
        } else {
            None
        }
    }

    fn sum_totals(&self) -> Totals {
        self.stores.values().fold(Totals::default(), |sum, store| Totals {
            row_count: sum.row_count + store.totals.row_count,
            byte_count: sum.byte_count + store.totals.byte_count,
        })
    }
}

/// Does not retry, so that a wrong address is reported at once.
async fn connect_stores(transfer: &TransferArguments<FleetArguments>) -> Result<Stores<Vec<Client>>> {
    let mut stores = Stores::new();
    for (endpoint, options) in transfer.connection.list_stores()? {
        let response =
            Client::new(endpoint, options.clone())?.get_store_info(GetStoreInfoRequest::default()).await?;
        let store_id = response.point.unwrap_or_default().store_id;
        let options = ClientOptions { expected_store_id: Some(store_id.clone()), ..options.clone() };
        let clients = (0..transfer.connections).map(|_| Client::new(endpoint, options.clone()));
        let clients: Vec<_> = clients.collect::<Result<_, _>>()?;
        // Only a stream learns of new members, and those of `endpoint` may be replaced before a client's first read.
        join_all(clients.iter().map(|client| client.get_store_info(GetStoreInfoRequest::default()))).await;
        if stores.insert(store_id.clone(), clients).is_some() {
            let message = format!("--endpoints lists store {} twice", hex::encode(store_id));
            return Err(ExitStatus::InvalidArgument.with_message(message));
        }
    }
    Ok(stores)
}

struct Export {
    clients: Stores<Vec<Client>>,
    outputs: Vec<OutputFile>,
    progress_file: ProgressFile,
    retry_timeout: Duration,
    request_timeout: Duration,
}

impl Export {
    /// Fails rather than discard rows that another command has exported.
    fn check_ownership(&self, saved: Option<&Progress>, requested: &Progress) -> Result<()> {
        let Some(output) = self.outputs.iter().find(|output| output.initial_length > 0) else {
            return Ok(());
        };
        let problem = match saved {
            None => format!("exists without {:?}", self.progress_file.path),
            Some(saved) => match saved.find_mismatch(requested, &self.clients) {
                Some(problem) => problem.into(),
                None => return Ok(()),
            },
        };
        let message = format!("{:?} {problem}; delete it or choose another name", output.partial_path);
        Err(ExitStatus::InvalidArgument.with_message(message))
    }

    async fn can_resume(&self, saved: &Progress) -> Result<bool> {
        let has_rows =
            |(store, output): (&StoreProgress, &OutputFile)| store.totals.byte_count <= output.initial_length;
        let row_count = saved.sum_totals().row_count;
        if row_count == 0
            || !saved.stores.keys().eq(self.clients.keys())
            || !saved.stores.values().zip(&self.outputs).all(has_rows)
        {
            return Ok(false);
        }
        let renewals =
            saved.stores.iter().filter(|(_, store)| !store.parts.is_empty()).map(|(store_id, store)| {
                let client = &self.clients[store_id][0];
                retry_request(self.retry_timeout, || {
                    client.run_read(Operation::for_renewal(store.snapshot_id), None)
                })
            });
        match try_join_all(renewals).await {
            Err(error) if error.get_code() == Some(ErrorCode::SnapshotExpired) => {
                eprintln!("note: discarding {row_count} rows, and starting again in a new snapshot: {error}");
                return Ok(false);
            }
            result => result?,
        };
        eprintln!(
            "note: resuming the earlier snapshot after {row_count} rows; delete the .partial files to start again"
        );
        Ok(true)
    }

    async fn create_snapshot(&self, progress: &mut Progress) -> Result<()> {
        let mut request = CreateSnapshotRequest {
            store_count: self.clients.len() as u32,
            timeout_ms: SNAPSHOT_TIMEOUT_MS,
            exact_prefix: (!progress.is_last_committed).then(|| progress.prefix.clone()),
            decision_timeout_ms: 0,
            is_evictable: true,
        };
        let (clients, mut retries) =
            (Vec::from_iter(self.clients.values()), Retries::new(self.retry_timeout));
        let start_time = Instant::now();
        let snapshot_ids = loop {
            // Each attempt meets other branches in doubt, so it must wait for them. The first names a blocker at once.
            let elapsed_time = start_time.elapsed();
            let decision_timeout = elapsed_time
                .min(self.retry_timeout.saturating_sub(elapsed_time))
                .min(self.request_timeout / 2);
            request.decision_timeout_ms = decision_timeout.as_millis().try_into().unwrap_or(u32::MAX);
            match create_snapshot_ids(request.clone(), |index, request| {
                clients[index][0].send_request(request)
            })
            .await
            {
                Ok(snapshot_ids) => break snapshot_ids,
                Err(error) => retries.wait_after(error).await.context("cannot create a snapshot")?,
            }
            tokio::time::sleep(CREATION_RETRY_INTERVAL).await;
        };
        for (store_id, (snapshot_id, position)) in self.clients.keys().zip(snapshot_ids) {
            let part = if self.clients[store_id].len() == 1 {
                Part::from_prefix(&progress.prefix)
            } else {
                Part::Log { cursor: Vec::new() }
            };
            let store = StoreProgress {
                snapshot_id,
                position,
                totals: Totals::default(),
                parts: [part].into(),
                has_undecided_write: false,
            };
            progress.stores.insert(store_id.clone(), store);
        }
        Ok(())
    }

    /// A store that is not reached releases its part at the timeout.
    async fn release_snapshot(&self, progress: &Progress) {
        let releases = progress.stores.iter().filter_map(|(store_id, store)| {
            let client = self.clients.get(store_id)?[0].with_request_timeout(RELEASE_TIMEOUT);
            Some(client.release_snapshot(ReleaseSnapshotRequest { snapshot_id: store.snapshot_id }))
        });
        join_all(releases).await;
    }

    fn save_progress(&mut self, progress: &Progress) -> Result<()> {
        self.outputs.iter().try_for_each(|output| output.file.sync_data())?;
        self.progress_file.save(progress)
    }

    async fn copy_parts(&mut self, progress: &mut Progress) -> Result<()> {
        let style = ProgressStyle::with_template("{spinner} {bytes} {bytes_per_sec}")?;
        let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        let stores = self.clients.values().zip(progress.stores.values());
        let mut queues =
            Vec::from_iter(stores.map(|(clients, store)| PartQueue::new(clients, store, &progress.prefix)));
        let (mut reads, mut save_time) = (JoinSet::new(), Instant::now());
        loop {
            for (store_index, (queue, store)) in queues.iter_mut().zip(progress.stores.values()).enumerate() {
                while let Some(read) = queue.start_read(store, self.retry_timeout) {
                    reads.spawn(async move { read.await.map(|page| (store_index, page)) });
                }
            }
            let Some(result) = reads.join_next().await else { return Ok(()) };
            let (store_index, page) = result??;
            let OutputFile { file, partial_path, .. } = &mut self.outputs[store_index];
            file.write_all(&page.lines).with_context(|| format!("cannot write {partial_path:?}"))?;
            let store = progress.stores.values_mut().nth(store_index).expect("each store has a queue");
            queues[store_index].finish_read(store, page);
            bar.set_position(progress.sum_totals().byte_count);
            if save_time.elapsed() >= SAVE_INTERVAL {
                self.save_progress(progress)?;
                save_time = Instant::now();
            }
        }
    }

    async fn explain_failure(&self, progress: &Progress, error: anyhow::Error) -> anyhow::Error {
        let node_error = error.downcast_ref().and_then(ClientError::get_node_error);
        let next_step = match error.downcast_ref().and_then(ClientError::get_code) {
            Some(ErrorCode::SnapshotExpired) => "repeating the command starts again in a new snapshot",
            _ if node_error.is_some_and(|error| error.needs_new_snapshot) => {
                "starts again in a new snapshot once the branch is decided"
            }
            Some(ErrorCode::DataCorrupted) => {
                "starts again once you overwrite or delete each key that `xalog verify` lists as a damaged \
                 `live_value`, or another member repairs it"
            }
            _ => return error.context("the export stopped, and repeating the command resumes it"),
        };
        self.release_snapshot(progress).await;
        error.context(format!("the export stopped, and {next_step}"))
    }
}

#[tokio::main]
pub async fn run(Arguments { path, prefix, last_committed, transfer }: Arguments) -> Result<()> {
    let (start_time, is_fleet) = (Instant::now(), transfer.connection.is_fleet());
    let progress_path =
        if is_fleet { path.join("export.progress") } else { append_suffix(&path, ".partial.progress") };
    if !is_fleet && !progress_path.exists() {
        check_path_unused(&path)?;
    }
    let clients = connect_stores(&transfer).await?;
    let paths = if is_fleet {
        OsFileSystem.create_directory(&path).with_context(|| format!("cannot create {path:?}"))?;
        clients.keys().map(|store_id| get_store_path(&path, store_id)).collect()
    } else {
        vec![path.clone()]
    };
    let (progress_file, saved_progress) =
        ProgressFile::open::<Progress>(&progress_path, MIN_PROGRESS_VERSION)?;
    let prefix = prefix.unwrap_or_default().into_vec();
    let mut progress = Progress {
        prefix,
        is_last_committed: last_committed,
        stores: Stores::new(),
        is_in_key_order: transfer.connections == 1,
    };
    if let Some(saved) = &saved_progress
        && saved.stores.values().all(|store| store.parts.is_empty())
        && saved.find_mismatch(&progress, &clients).is_none()
    {
        for (path, store) in paths.iter().zip(saved.stores.values()) {
            withdraw_file(path, store.totals.byte_count, &progress_file)?;
        }
    }
    if is_fleet { check_directory_unused(&path) } else { check_path_unused(&path) }?;
    let outputs = paths.iter().map(|path| OutputFile::open(path)).collect::<Result<_>>()?;
    let mut export = Export {
        clients,
        outputs,
        progress_file,
        retry_timeout: transfer.retry_timeout,
        request_timeout: transfer.connection.connection.timeout,
    };

    export.check_ownership(saved_progress.as_ref(), &progress)?;
    match saved_progress {
        Some(saved) if export.can_resume(&saved).await? => {
            progress = Progress { is_in_key_order: progress.is_in_key_order, ..saved }
        }
        saved => {
            join_all(saved.iter().map(|saved| export.release_snapshot(saved))).await;
            export.create_snapshot(&mut progress).await?;
        }
    }
    for (output, store) in export.outputs.iter().zip(progress.stores.values()) {
        output.file.set_len(store.totals.byte_count)?;
    }
    let resumed = progress.sum_totals();
    export.save_progress(&progress)?;
    export.outputs.iter_mut().for_each(|output| output.is_kept = true);
    let result = export.copy_parts(&mut progress).await;
    if let Err(error) = result.and(export.save_progress(&progress)) {
        return Err(export.explain_failure(&progress, error).await);
    }
    export.release_snapshot(&progress).await;
    paths.iter().try_for_each(|path| publish_file(path))?;
    export.progress_file.delete()?;
    for (path, _) in paths.iter().zip(progress.stores.values()).filter(|(_, store)| store.has_undecided_write)
    {
        eprintln!(
            "warning: {path:?} lacks the writes of a branch in doubt, whose commit may be acknowledged already"
        );
    }
    let positions = Vec::from_iter(
        progress.stores.iter().map(|(store_id, store)| (hex::encode(store_id), &*store.position)),
    );
    print_summary("exported", resumed, progress.sum_totals(), &positions, start_time, transfer.json)
}
