//! The workload's rows on one node: loading them, and reading every one back.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;
use xalog_client::operation;
use xalog_launcher::session::NodeSession;

use super::ledger::NodeLedger;
use crate::workload::{RowCodec, RowKind, SEQUENCE_BITS, Workload, find_hottest_counter};

/// Holds the description of a completely loaded data set, or an empty value during a load.
const DESCRIPTION_KEY: &[u8] = b"xb/dataset";
pub const LOAD_BATCH_BYTES: usize = 512 << 10;
const SCAN_TASK_ROW_COUNT: usize = 20_000;
/// A prime above every row count, so multiplying by it permutes the rows.
const SCATTER_MULTIPLIER: u64 = 0x9e37_79b1_85eb_ca87;
const TASK_COUNT_PER_NODE: usize = 16;
/// Bounds the memory of loads and scans over all nodes.
static TASK_PERMITS: Semaphore = Semaphore::const_new(64);

#[derive(Clone)]
pub struct Dataset {
    pub session: NodeSession,
    pub codec: RowCodec,
    /// Of the kinds that are loaded before a run.
    row_counts: [(RowKind, u64); 2],
    pub hottest_counter_id: Option<u64>,
    max_row_bytes: usize,
    pub load_batch_bytes: usize,
    /// The distance between the IDs of consecutively loaded rows, modulo their count.
    load_stride: u64,
    /// Rows loaded or scanned so far, for progress reports.
    processed_row_count: Arc<AtomicU64>,
}

/// What a scan of every row found.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScanSummary {
    pub ledger: NodeLedger,
    pub row_count: u64,
    /// Keys and values.
    pub live_bytes: u64,
    /// Larger than the stream number of every inserted row.
    pub next_stream_number: u64,
}

impl Dataset {
    pub fn new(session: NodeSession, workload: &Workload, node_index: usize) -> Self {
        Self {
            session,
            codec: RowCodec::new(workload, node_index),
            row_counts: [
                (RowKind::Counter, workload.counters.count_per_node),
                (RowKind::Preloaded, workload.keys_per_node),
            ],
            hottest_counter_id: find_hottest_counter(workload, node_index),
            max_row_bytes: workload.key_bytes + workload.value_bytes.max,
            load_batch_bytes: LOAD_BATCH_BYTES,
            load_stride: if workload.scatters_rows { SCATTER_MULTIPLIER } else { 1 },
            processed_row_count: Arc::default(),
        }
    }

    pub fn get_processed_row_count(&self) -> u64 {
        self.processed_row_count.load(Ordering::Relaxed)
    }

    /// Loads the rows unless an earlier run has. Returns the state that bookings start from.
    pub async fn load_rows(&self) -> Result<ScanSummary> {
        let row_counts = self.row_counts.map(|(_, row_count)| row_count);
        let description = serde_json::to_vec(&(self.codec, row_counts))?;
        let stored_description = self.session.get_value(DESCRIPTION_KEY).await?;
        let is_loaded = stored_description.as_ref() == Some(&description);
        if !is_loaded && stored_description.is_some() {
            self.session.put_value(DESCRIPTION_KEY, b"").await?;
        }
        for kind in [RowKind::Stalled, RowKind::Inserted, RowKind::Preloaded, RowKind::Counter] {
            let (start_key, end_key) = RowCodec::get_key_range(kind);
            if stored_description.is_none() {
                if let Some(key) = self.session.find_first_key(&start_key, &end_key).await? {
                    let endpoint = self.session.client.get_endpoint();
                    bail!("node {endpoint} has the key {}, which no benchmark wrote", key.escape_ascii());
                }
            } else if !is_loaded || kind == RowKind::Stalled {
                self.session.delete_range(start_key, end_key).await?;
            }
        }
        if is_loaded {
            return self.scan_rows().await.context("cannot verify the rows of an earlier run");
        }
        self.session.put_value(DESCRIPTION_KEY, b"").await?;
        let batch_row_count = self.load_batch_bytes.div_ceil(self.max_row_bytes);
        for (kind, row_count) in self.row_counts {
            let batches = split_rows(row_count, batch_row_count);
            run_tasks(batches.map(|rows| self.clone().load_batch(kind, rows, row_count)), drop).await?;
        }
        self.session.put_value(DESCRIPTION_KEY, &description).await?;
        self.session.release_outcomes().await?;
        Ok(ScanSummary { row_count: row_counts.iter().sum(), ..ScanSummary::default() })
    }

    async fn load_batch(self, kind: RowKind, rows: Range<u64>, row_count: u64) -> Result<()> {
        let build_put = |position| {
            let id = (u128::from(position) * u128::from(self.load_stride) % u128::from(row_count)) as u64;
            operation::put(self.codec.build_key(kind, id), self.codec.build_value(kind, id))
        };
        self.session.commit_operations(|| rows.clone().map(build_put).collect()).await?;
        self.processed_row_count.fetch_add(rows.end - rows.start, Ordering::Relaxed);
        Ok(())
    }

    /// Reads every row but the stalled branches'. Fails at a missing or surplus key or a wrong payload.
    pub async fn scan_rows(&self) -> Result<ScanSummary> {
        let mut summary = ScanSummary::default();
        let mut ranges = Vec::new();
        // The first and last ranges extend to the bounds of their kind, so no key goes unseen.
        for (kind, row_count) in self.row_counts {
            let (mut start_key, end_key) = RowCodec::get_key_range(kind);
            for rows in split_rows(row_count, SCAN_TASK_ROW_COUNT) {
                let next_key =
                    if rows.end < row_count { self.codec.build_key(kind, rows.end) } else { end_key.clone() };
                ranges.push((kind, start_key..next_key.clone(), Some(rows)));
                start_key = next_key;
            }
        }
        let (mut start_key, end_key) = RowCodec::get_key_range(RowKind::Inserted);
        while let Some(key) = self.session.find_first_key(&start_key, &end_key).await? {
            summary.next_stream_number =
                (self.codec.parse_key(RowKind::Inserted, &key)? >> SEQUENCE_BITS) + 1;
            start_key = self.codec.build_key(RowKind::Inserted, summary.next_stream_number << SEQUENCE_BITS);
            // These ranges are the longest, so they start first.
            ranges.insert(0, (RowKind::Inserted, key..start_key.clone(), None));
        }
        let tasks = ranges.into_iter().map(|(kind, keys, rows)| self.clone().scan_range(kind, keys, rows));
        run_tasks(tasks, |part| {
            summary.ledger += part.ledger;
            summary.row_count += part.row_count;
            summary.live_bytes += part.live_bytes;
        })
        .await?;
        Ok(summary)
    }

    /// The range holds exactly `preloaded_rows`, or inserted rows if that is `None`.
    async fn scan_range(
        self,
        kind: RowKind,
        keys: Range<Vec<u8>>,
        mut preloaded_rows: Option<Range<u64>>,
    ) -> Result<ScanSummary> {
        let describe_row = |id| format!("row {}", self.codec.build_key(kind, id).escape_ascii());
        let mut summary = ScanSummary::default();
        let mut scan = self.session.scan_range(keys.start, keys.end);
        while let Some(page) = scan.read_page().await? {
            for row in &page {
                let id = self.codec.parse_key(kind, &row.key)?;
                let counter = self.codec.verify_value(kind, id, Some(&row.value))?;
                if let Some(rows) = &mut preloaded_rows {
                    let expected_id =
                        rows.next().with_context(|| format!("{} was never written", describe_row(id)))?;
                    ensure!(id == expected_id, "{} is missing", describe_row(expected_id));
                    let NodeLedger { updates, increments, .. } = &mut summary.ledger;
                    let digest = if kind == RowKind::Counter { increments } else { updates };
                    digest.add_weight(id, counter as i64);
                } else {
                    ensure!(counter == 0, "{} has the counter {counter}, expected 0", describe_row(id));
                    summary.ledger.inserted_rows.add_weight(id, 1);
                }
                summary.live_bytes += (row.key.len() + row.value.len()) as u64;
            }
            summary.row_count += page.len() as u64;
            self.processed_row_count.fetch_add(page.len() as u64, Ordering::Relaxed);
        }
        match preloaded_rows.and_then(|mut rows| rows.next()) {
            Some(id) => bail!("{} is missing", describe_row(id)),
            None => Ok(summary),
        }
    }

    /// Checks every row against `expected`.
    pub async fn audit_rows(&self, expected: &NodeLedger) -> Result<ScanSummary> {
        let summary = self.scan_rows().await?;
        let differences = summary.ledger.describe_differences(expected, &self.codec);
        ensure!(differences.is_empty(), "{}", differences.join("; "));
        Ok(summary)
    }
}

fn split_rows(row_count: u64, batch_row_count: usize) -> impl Iterator<Item = Range<u64>> {
    let get_batch = move |first_row: u64| first_row..row_count.min(first_row + batch_row_count as u64);
    (0..row_count).step_by(batch_row_count).map(get_batch)
}

/// Runs `tasks` on the runtime's threads, a bounded number at a time, until the first failure.
async fn run_tasks<T: Send + 'static>(
    tasks: impl Iterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
    mut consume_result: impl FnMut(T),
) -> Result<()> {
    let run_task = |task| async {
        let _permit = TASK_PERMITS.acquire().await?;
        AbortOnDropHandle::new(tokio::spawn(task)).await?
    };
    let mut results = stream::iter(tasks).map(run_task).buffer_unordered(TASK_COUNT_PER_NODE);
    while let Some(result) = results.try_next().await? {
        consume_result(result);
    }
    Ok(())
}
