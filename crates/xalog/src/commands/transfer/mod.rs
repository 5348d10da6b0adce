//! `import` and `export`, and what they share: retries, progress files and the summary.

pub mod export;
pub mod import;
mod input;
mod progress_file;

use std::{
    ffi::OsString,
    io,
    path::{Path, PathBuf},
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use serde::{Deserialize, Serialize};
use serde_json::json;
use xalog_client::{Client, ClientError, ClientOptions};
use xalog_proto::{ErrorCode, GetStoreInfoRequest, HistoryPoint};

use crate::{
    arguments::{ConnectionArguments, parse_duration},
    output::print_line,
};

/// The most work that a killed command repeats.
const SAVE_INTERVAL: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
struct TransferArguments<C: Args = ConnectionArguments> {
    /// Connections to the node, each with one request in flight
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=64))]
    connections: u8,
    /// Longest time for which to retry while a key is locked or the node is down or full
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    retry_timeout: Duration,
    /// Print the result as a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: C,
}

impl TransferArguments {
    /// Does not retry, so that a wrong address is reported at once.
    async fn fetch_point(&self) -> Result<SavedPoint> {
        let response =
            self.connection.create_client()?.get_store_info(GetStoreInfoRequest::default()).await?;
        Ok(response.point.unwrap_or_default().into())
    }

    /// Returns one client for each of `points`.
    fn create_clients(&self, options: ClientOptions, points: &[SavedPoint]) -> Result<Vec<Client>> {
        let create_client = |SavedPoint { store_id, incarnation, synced_position }| {
            let known_point =
                Some(HistoryPoint { store_id, incarnation, synced_position, ..Default::default() });
            Ok(Client::new(&self.connection.endpoint, ClientOptions { known_point, ..options.clone() })?)
        };
        points.iter().cloned().map(create_client).collect()
    }
}

/// A resumed command presents this point, so it refuses a store that has lost its earlier work.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SavedPoint {
    store_id: Vec<u8>,
    incarnation: u64,
    synced_position: u64,
}

impl From<HistoryPoint> for SavedPoint {
    fn from(HistoryPoint { store_id, incarnation, synced_position, .. }: HistoryPoint) -> Self {
        Self { store_id, incarnation, synced_position }
    }
}

impl SavedPoint {
    fn advance(&mut self, clients: &[Client]) {
        let points = clients.iter().filter_map(Client::get_history_point).map(Self::from);
        *self = points.fold(self.clone(), Ord::max);
    }
}

/// The retries of one request.
struct Retries {
    timeout: Duration,
    first_failure_time: Option<Instant>,
}

impl Retries {
    fn new(timeout: Duration) -> Self {
        Self { timeout, first_failure_time: None }
    }

    /// Returns `error` if it is final or the timeout has passed. Otherwise waits for the next attempt.
    async fn wait_after(&mut self, error: ClientError) -> Result<(), ClientError> {
        let is_first = self.first_failure_time.is_none();
        if !error.is_retryable()
            || self.first_failure_time.get_or_insert_with(Instant::now).elapsed() >= self.timeout
        {
            return Err(error);
        }
        // Every connection meets the same outage.
        static LAST_WARNING_TIME: Mutex<Option<Instant>> = Mutex::new(None);
        let claim_warning = || {
            let mut last_time = LAST_WARNING_TIME.lock().expect("no holder panics");
            let is_due = last_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL);
            is_due.then(|| *last_time = Some(Instant::now())).is_some()
        };
        if is_first && claim_warning() {
            eprintln!("warning: retrying for up to {}: {error}", humantime::format_duration(self.timeout));
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
        Ok(())
    }
}

async fn retry_request<T, F: Future<Output = Result<T, ClientError>>>(
    timeout: Duration,
    send_request: impl Fn() -> F,
) -> Result<T, ClientError> {
    let mut retries = Retries::new(timeout);
    loop {
        match send_request().await {
            Ok(response) => return Ok(response),
            Err(error) => retries.wait_after(error).await?,
        }
    }
}

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    OsString::from_iter([path.as_os_str(), suffix.as_ref()]).into()
}

fn get_parent_directory(path: &Path) -> io::Result<PathBuf> {
    Ok(std::path::absolute(path)?.with_file_name(""))
}

/// Tells the user how to go on after `error`. Deleting `state_path` discards the progress.
fn describe_next_step(error: &anyhow::Error, state_path: &Path) -> String {
    match error.downcast_ref().and_then(ClientError::get_code) {
        Some(ErrorCode::StaleStore) => format!(
            "it resumes only on a store that has its earlier work; delete {state_path:?} to start again"
        ),
        Some(ErrorCode::OutcomeReleased) => {
            format!("an earlier run has completed it; delete {state_path:?} to start again")
        }
        Some(ErrorCode::DataCorrupted) => {
            "overwrite or delete each key that `xalog verify` lists as a damaged `live_value`, unless a follower repairs it; \
             repeating the command then resumes it".into()
        }
        Some(ErrorCode::PermissionDenied) => {
            "repeating the command resumes it only with an operator's certificate, or with one of the first run's \
             application that may write the rows".into()
        }
        _ => "repeating the command resumes it".into(),
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Totals {
    row_count: u64,
    /// Bytes of the file.
    byte_count: u64,
}

/// The rates count only the work of this run.
/// `positions` has an export's position in the change feed of each store ID.
fn print_summary(
    verb: &str,
    resumed: Totals,
    totals: Totals,
    positions: &[(String, &str)],
    start_time: Instant,
    json: bool,
) -> Result<()> {
    let seconds = start_time.elapsed().as_secs_f64();
    let rows_per_second = ((totals.row_count - resumed.row_count) as f64 / seconds) as u64;
    let bytes_per_second = ((totals.byte_count - resumed.byte_count) as f64 / seconds) as u64;
    Ok(print_line(if json {
        let mut summary = json!({
                    "row_count": totals.row_count,
                    "byte_count": totals.byte_count,
                    "resumed_row_count": resumed.row_count,
                    "seconds": seconds,
                    "rows_per_second": rows_per_second,
                    "bytes_per_second": bytes_per_second,
        });
        positions.iter().for_each(|(store_id, position)| summary["positions"][store_id] = json!(position));
        summary.to_string()
    } else {
        for (store_id, position) in positions {
            eprintln!("note: the later commits of store {store_id} follow position {position}");
        }
        let (size, rate) = (ByteSize(totals.byte_count), ByteSize(bytes_per_second));
        format!(
            "{verb} {} rows ({size}) in {seconds:.1} s: {rows_per_second} rows/s, {rate}/s",
            totals.row_count
        )
    })?)
}
