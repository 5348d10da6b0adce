//! The key space is a set of ranges, each read page by page. While connections are idle, a range
//! that has more pages is split, so the work spreads without knowing how the keys are distributed.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::{self, File},
    io::Write,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::task::JoinSet;
use xalog_client::{Client, operation};
use xalog_platform::file_system::{FileSystem, OsFileSystem};
use xalog_proto::ReadRequest;

use super::{
    Retries, SAVE_INTERVAL, SavedPoint, Totals, TransferArguments, append_suffix, describe_next_step,
    get_parent_directory, print_summary, progress_file::ProgressFile,
};
use crate::{exit_status::ExitStatus, output::insert_json_bytes};

const PAGE_ROW_COUNT: u32 = 4096;
/// Keys that share a longer prefix are read by one connection.
const MAX_SPLIT_KEY_LENGTH: usize = 256;

/// Write every committed row of a node to a JSON Lines file
///
/// Each page of rows is consistent, but the file is a snapshot only if nothing writes meanwhile. A
/// key that a branch in doubt has written is awaited, never skipped. Rows are in key order only with
/// --connections 1. Repeating an interrupted command resumes it.
#[derive(Args)]
pub struct Arguments {
    /// Must not exist; it is named FILE.partial until it is complete
    file: PathBuf,
    #[command(flatten)]
    transfer: TransferArguments,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    point: SavedPoint,
    /// What is in the file. Later bytes are cut off on resumption.
    totals: Totals,
    /// The ranges that remain, as start key and end key. An empty end key means no upper bound.
    ranges: BTreeMap<Vec<u8>, Vec<u8>>,
}

struct Page {
    lines: Vec<u8>,
    row_count: u64,
    resume_key: Option<Vec<u8>>,
}

/// Returns a key about halfway between `start` and `end`, and strictly between them.
fn find_midpoint(start: &[u8], end: &[u8]) -> Option<Vec<u8>> {
    let length = (start.len().max(end.len()) + 1).min(MAX_SPLIT_KEY_LENGTH);
    let get_digit = |key: &[u8], index: usize| u16::from(key.get(index).copied().unwrap_or(0));
    let mut midpoint = vec![0u8; length];
    // The keys are base-256 fractions, and an empty `end` is 1. Add them, then halve the sum.
    let mut carry = 0;
    for index in (0..length).rev() {
        let sum = get_digit(start, index) + get_digit(end, index) + carry;
        (midpoint[index], carry) = (sum as u8, sum >> 8);
    }
    carry += u16::from(end.is_empty());
    for digit in &mut midpoint {
        (*digit, carry) = (((carry << 8 | u16::from(*digit)) >> 1) as u8, u16::from(*digit & 1));
    }
    (start < &midpoint[..] && (end.is_empty() || &midpoint[..] < end)).then_some(midpoint)
}

async fn read_page(client: &Client, start: &[u8], end: &[u8], retry_timeout: Duration) -> Result<Page> {
    let mut retries = Retries::new(retry_timeout);
    let mut row_limit = PAGE_ROW_COUNT;
    let result = loop {
        let operations = vec![operation::scan(start, end, row_limit)];
        match client.read(ReadRequest { operations, lock_timeout_ms: None }).await {
            Ok(mut response) => break response.results.pop().context("the node's response has no result")?,
            Err(error) => retries.wait_after(error).await?,
        }
        // A shorter page needs fewer keys to be unlocked at the same time.
        row_limit = row_limit.div_ceil(4);
    };
    let mut lines = Vec::new();
    for row in &result.rows {
        let mut object = json!({});
        insert_json_bytes(&mut object, "key", &row.key);
        insert_json_bytes(&mut object, "value", &row.value);
        serde_json::to_writer(&mut lines, &object)?;
        lines.push(b'\n');
    }
    Ok(Page { lines, row_count: result.rows.len() as u64, resume_key: result.resume_key })
}

struct Export {
    clients: Vec<Client>,
    output: File,
    progress: Progress,
    progress_file: ProgressFile,
}

impl Export {
    fn save_progress(&mut self) -> Result<()> {
        self.output.sync_data()?;
        self.progress.point.advance(&self.clients);
        self.progress_file.save(&self.progress)
    }

    async fn copy_ranges(&mut self, retry_timeout: Duration) -> Result<()> {
        let style = ProgressStyle::with_template("{spinner} {bytes} {bytes_per_sec}")?;
        let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        let mut idle_clients = self.clients.clone();
        let mut waiting_starts: VecDeque<Vec<u8>> = self.progress.ranges.keys().cloned().collect();
        let mut reads = JoinSet::new();
        let mut save_time = Instant::now();
        loop {
            while !idle_clients.is_empty()
                && let Some(start) = waiting_starts.pop_front()
            {
                let (client, end) = (idle_clients.remove(0), self.progress.ranges[&start].clone());
                reads.spawn(
                    async move { (read_page(&client, &start, &end, retry_timeout).await, start, client) },
                );
            }
            let Some(result) = reads.join_next().await else { return Ok(()) };
            let (page, start, client) = result?;
            let page = page?;
            idle_clients.push(client);
            self.output.write_all(&page.lines).context("cannot write the file")?;
            self.progress.totals.row_count += page.row_count;
            self.progress.totals.byte_count += page.lines.len() as u64;
            bar.set_position(self.progress.totals.byte_count);

            let mut end =
                self.progress.ranges.remove(&start).expect("a range stays until its page is written");
            if let Some(start) = page.resume_key.filter(|start| end.is_empty() || *start < end) {
                while waiting_starts.len() + 1 < idle_clients.len()
                    && let Some(midpoint) = find_midpoint(&start, &end)
                {
                    self.progress
                        .ranges
                        .insert(midpoint.clone(), std::mem::replace(&mut end, midpoint.clone()));
                    waiting_starts.push_back(midpoint);
                }
                self.progress.ranges.insert(start.clone(), end);
                waiting_starts.push_front(start);
            }
            if save_time.elapsed() >= SAVE_INTERVAL {
                self.save_progress()?;
                save_time = Instant::now();
            }
        }
    }
}

fn check_path_unused(path: &Path) -> Result<()> {
    if path.symlink_metadata().is_ok() {
        let message = format!("{path:?} exists; delete it or choose another name");
        return Err(ExitStatus::InvalidArgument.with_message(message));
    }
    Ok(())
}

#[tokio::main]
pub async fn run(Arguments { file: path, transfer }: Arguments) -> Result<()> {
    let start_time = Instant::now();
    let refuse = |message: String| Err(ExitStatus::InvalidArgument.with_message(message));
    check_path_unused(&path)?;
    let point = transfer.fetch_point().await?;
    let (partial_path, progress_path) =
        (append_suffix(&path, ".partial"), append_suffix(&path, ".partial.progress"));
    let output = File::options().create(true).append(true).open(&partial_path);
    let output = output.with_context(|| format!("cannot create {partial_path:?}"))?;
    output.try_lock().with_context(|| format!("another export is writing {partial_path:?}"))?;
    let metadata = output.metadata()?;
    if metadata.nlink() > 1 {
        return refuse(format!("{partial_path:?} has another hard link; replace it by a copy, or delete it"));
    }
    let (progress_file, saved_progress) = ProgressFile::open::<Progress>(&progress_path, 1)?;
    let progress = match saved_progress {
        None if metadata.len() > 0 => {
            return refuse(format!(
                "{partial_path:?} exists without {progress_path:?}; delete it or choose another name"
            ));
        }
        Some(progress) if metadata.len() > 0 && progress.point.store_id != point.store_id => {
            return refuse(format!("{partial_path:?} belongs to another store; delete it to start again"));
        }
        Some(progress) if (1..=metadata.len()).contains(&progress.totals.byte_count) => {
            eprintln!(
                "note: resuming after {} rows; delete {partial_path:?} to start again",
                progress.totals.row_count
            );
            progress
        }
        _ => Progress { point, totals: Totals::default(), ranges: [Default::default()].into() },
    };
    output.set_len(progress.totals.byte_count)?;

    let resumed = progress.totals;
    let clients = transfer.create_clients(
        transfer.connection.build_client_options()?,
        &vec![progress.point.clone(); transfer.connections.into()],
    )?;
    let mut export = Export { clients, output, progress, progress_file };
    export.save_progress()?;
    let result = export.copy_ranges(transfer.retry_timeout).await;
    result.and(export.save_progress()).map_err(|error| {
        let next_step = describe_next_step(&error, &partial_path);
        error.context(format!("the export stopped, and {next_step}"))
    })?;
    check_path_unused(&path)?;
    fs::rename(&partial_path, &path).with_context(|| format!("cannot rename {partial_path:?}"))?;
    OsFileSystem.sync_directory(&get_parent_directory(&path)?)?;
    // Progress that a crash leaves here is ignored, because its partial file is gone.
    export.progress_file.delete()?;
    print_summary("exported", resumed, export.progress.totals, start_time, transfer.json)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn midpoint_lies_strictly_inside_its_range() {
        assert_eq!(find_midpoint(b"", b""), Some(vec![0x80]));
        assert_eq!(find_midpoint(b"a", b"b"), Some(b"a\x80".into()));
        assert_eq!(find_midpoint(b"\xff", b""), Some(b"\xff\x80".into()));
        assert_eq!(find_midpoint(b"\xfe\xff", b"\xff\x01"), Some(b"\xff\0\0".into()));
        assert_eq!(find_midpoint(b"a", b"a\0"), None);
        assert_eq!(find_midpoint(&[7; 300], &[7; 301]), None);
    }
}
