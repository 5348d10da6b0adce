//! Scans a snapshot in the order of the log, which reads the disk sequentially.
//!
//! Each cursor stands for a fixed set of rows, which its result's rows and cursors partition. So a request can be
//! repeated, and depends on no state but the snapshot. Keys come from the records that hold the live values.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use xalog_index::{Direction, Entry, Key, Value};
use xalog_log::{Location, RecordPosition, RecordWalk, SegmentId};
use xalog_platform::file_system::ReadMode;
use xalog_proto::{Bytes, ErrorCode, KeyValue, LogOrderResult, OperationResult};

use crate::{
    format::{
        keys::{to_row_key, to_user_key},
        records::{LogRecord, VALUE_CHECKSUM_SIZE, list_written_entries},
    },
    node::Node,
    operations::{
        OperationExecutor,
        scan_memory::estimate_result_memory,
        scan_plan::ScanQuery,
        snapshot_read::{Selection, SnapshotRead},
    },
    request_error::RequestError,
    snapshots::live_offsets::{LiveOffsets, MAX_LOG_ORDER_SCAN_COUNT, SegmentOffsets, SweepStep},
    state::values::{ReadFailure, ValueReader, verify_stored_value},
    tuning::{MAX_SCAN_READ_BYTES, MAX_SNAPSHOT_PAGE_BYTES, ROW_OVERHEAD},
};

/// Paces a client whose cursor cannot advance yet.
const BUSY_DELAY: Duration = Duration::from_millis(2);

/// Bounds the bytes of an encoded [`Cursor`] beside its key: a tag and at most four variable-length integers.
pub const MAX_CURSOR_OVERHEAD: usize = 32;

/// Clients hold cursors, so none of their fields is trusted.
#[derive(Clone, Serialize, Deserialize)]
enum Cursor {
    /// Every row.
    Start,
    /// The rows from this key on that a branch in doubt writes. No other cursor has those.
    ChangedKeys(Vec<u8>),
    /// The rows in this segment and in later ones.
    Segments(SegmentId),
    /// The rows of a segment from a value on, and the position of a record that does not follow that value.
    Records(Location, RecordPosition),
    /// The same from a key on, but found through the index, because a record is damaged.
    DamagedRecords(Location, Vec<u8>),
}

fn refuse_cursor() -> RequestError {
    RequestError::new(ErrorCode::InvalidArgument, "the cursor does not belong to this snapshot_id and range")
}

/// The rows that one request reads from a segment.
struct RecordPage<'a> {
    read: &'a SnapshotRead,
    node: &'a Node,
    segment: SegmentId,
    walk: RecordWalk<'a>,
    /// Of the values that are not read yet.
    offsets: &'a [u32],
    /// The page ends once the walk has read this much, and needs more.
    max_read_bytes: usize,
    /// Keys, each followed by its value.
    bytes: Vec<u8>,
    lengths: Vec<(usize, usize)>,
}

impl RecordPage<'_> {
    fn is_full(&self, next_offset: u32, next_length: usize) -> bool {
        let ScanQuery { row_limit, byte_limit, .. } = self.read.query;
        let row_count = self.lengths.len();
        row_count == row_limit
            || (row_count > 0 && self.bytes.len() + row_count * ROW_OVERHEAD >= byte_limit)
            || (self.walk.get_read_bytes() >= self.max_read_bytes
                && !self.walk.is_buffered(next_offset as usize, next_length))
    }

    fn add_row(
        &mut self,
        key: &Key,
        entry: Entry,
        offset: u32,
        stored_length: usize,
    ) -> Result<(), ReadFailure> {
        let (location, mode) = (Location { segment: self.segment, offset }, ReadMode::Blocking);
        let is_intact = |stored: &&[u8]| {
            matches!(verify_stored_value(&self.node.log, key, stored, location, mode), Ok(true))
        };
        let user_key = to_user_key(key);
        self.bytes.extend_from_slice(user_key);
        match self.walk.read_range(offset as usize, stored_length).filter(is_intact) {
            Some(stored) => self.bytes.extend_from_slice(&stored[VALUE_CHECKSUM_SIZE as usize..]),
            // Reading it alone avoids a neighbour's bad sector, and an error then names its key.
            None => {
                let reader = ValueReader { is_for_snapshot: true, ..self.node.get_value_reader() };
                self.bytes.extend(reader.read_value(key, entry, mode)?.expect("the entry has a location"));
            }
        }
        self.lengths.push((user_key.len(), stored_length - VALUE_CHECKSUM_SIZE as usize));
        Ok(())
    }

    /// Returns the cursor of the remaining rows.
    fn read_records(&mut self) -> Result<Option<Cursor>, ReadFailure> {
        let segment = self.segment;
        let start_key = || to_user_key(&self.read.query.range.start).to_vec();
        let search_index =
            |offset| Ok(Some(Cursor::DamagedRecords(Location { segment, offset }, start_key())));
        let mut is_first_record = true;
        while let Some(&next_offset) = self.offsets.first() {
            if !std::mem::take(&mut is_first_record) && self.is_full(next_offset, 0) {
                break;
            }
            let Some(record) = self.walk.read_record(next_offset) else { return search_index(next_offset) };
            let (Ok(content), true) = (record.decode::<LogRecord>(), record.location.offset < next_offset)
            else {
                return search_index(next_offset);
            };
            let (entries, metadata_length) = (list_written_entries(&record, &content), record.metadata.len());
            if self.lengths.is_empty() {
                // Each page of a large record reads its metadata again, and must still advance.
                let read_bytes = self.walk.get_read_bytes() + metadata_length;
                self.max_read_bytes = self.max_read_bytes.max(read_bytes.min(3 * metadata_length));
            }
            for (key, entry) in entries {
                let Value::Location { offset, length, .. } = entry.value else { continue };
                if self.offsets.first() != Some(&offset) || !self.read.query.range.contains(key) {
                    continue;
                }
                let stored_length = (VALUE_CHECKSUM_SIZE + length) as usize;
                if !self.lengths.is_empty() && self.is_full(offset, stored_length) {
                    return Ok(Some(Cursor::Records(Location { segment, offset }, self.walk.get_position())));
                }
                self.add_row(key, entry, offset, stored_length)?;
                self.offsets = &self.offsets[1..];
            }
            self.walk.skip_record();
        }
        let position = self.walk.get_position();
        Ok(self.offsets.first().map(|&offset| Cursor::Records(Location { segment, offset }, position)))
    }
}

fn read_page(
    read: &SnapshotRead,
    node: &Node,
    live_offsets: &SegmentOffsets,
    Location { segment, offset }: Location,
    position: RecordPosition,
) -> Result<(Vec<KeyValue>, Option<Cursor>), ReadFailure> {
    let mut page = RecordPage {
        read,
        node,
        segment,
        walk: RecordWalk::new(&node.log, segment, position, live_offsets.end_offset, MAX_SCAN_READ_BYTES),
        offsets: &live_offsets.offsets[live_offsets.offsets.partition_point(|other| *other < offset)..],
        max_read_bytes: MAX_SNAPSHOT_PAGE_BYTES,
        bytes: Vec::with_capacity(MAX_SNAPSHOT_PAGE_BYTES),
        lengths: Vec::new(),
    };
    let cursor = page.read_records()?;
    // The rows keep the whole allocation, and are charged for their length.
    page.bytes.shrink_to_fit();
    let mut bytes = Bytes::from(page.bytes);
    let split_row = |(key_length, value_length)| KeyValue {
        key: bytes.split_to(key_length),
        value: bytes.split_to(value_length),
    };
    Ok((page.lengths.into_iter().map(split_row).collect(), cursor))
}

fn build_result(page: OperationResult, cursors: impl IntoIterator<Item = Cursor>) -> OperationResult {
    let encode = |cursor| postcard::to_allocvec(&cursor).expect("encoding into memory cannot fail");
    let result =
        LogOrderResult { next_cursors: cursors.into_iter().map(encode).collect(), requires_key_order: false };
    OperationResult { log_order: Some(Box::new(result)), resume_key: None, ..page }
}

fn require_key_order() -> OperationResult {
    let result = LogOrderResult { next_cursors: Vec::new(), requires_key_order: true };
    OperationResult { log_order: Some(Box::new(result)), ..OperationResult::default() }
}

impl OperationExecutor<'_> {
    pub async fn scan_in_log_order(
        &mut self,
        snapshot_id: u64,
        mut query: ScanQuery,
        cursor: &[u8],
    ) -> Result<OperationResult, RequestError> {
        if snapshot_id == 0 || query.direction == Direction::Descending {
            let message = "log_order needs a snapshot_id, and excludes reverse";
            return Err(RequestError::new(ErrorCode::InvalidArgument, message));
        }
        let cursor = match cursor {
            [] => Cursor::Start,
            bytes => postcard::from_bytes(bytes).map_err(|_| refuse_cursor())?,
        };
        let (selection, start_key) = match &cursor {
            Cursor::ChangedKeys(key) => (Selection::ChangedKeys, key),
            Cursor::DamagedRecords(location, key) => (Selection::SegmentRemainder(*location), key),
            _ => return self.read_live_values(snapshot_id, query, cursor).await,
        };
        query.range.start = query.range.start.max(to_row_key(start_key));
        let mut page = self.read_snapshot(snapshot_id, query, selection).await?;
        let next_cursor = page.resume_key.take().map(|key| match selection {
            Selection::SegmentRemainder(location) => Cursor::DamagedRecords(location, key),
            _ => Cursor::ChangedKeys(key),
        });
        Ok(build_result(page, next_cursor))
    }

    async fn read_live_values(
        &mut self,
        snapshot_id: u64,
        query: ScanQuery,
        cursor: Cursor,
    ) -> Result<OperationResult, RequestError> {
        let snapshots = &self.node.snapshots;
        let snapshot = snapshots.get_snapshot(snapshot_id)?;
        if query.range.start >= query.range.end {
            return Ok(build_result(OperationResult::default(), None));
        }
        let live_offsets = snapshots.live_offsets.get_or_add_scan(
            snapshot_id,
            &query.range,
            self.node.options.get_scan_offset_bytes(),
        );
        let read = Arc::new(SnapshotRead { snapshot_id, snapshot, query, selection: Selection::AllKeys });
        let (start, position) = match cursor {
            Cursor::Segments(segment) => (Location { segment, offset: 0 }, RecordPosition::default()),
            Cursor::Records(location, position) => (location, position),
            _ => return self.start_scan(&read, live_offsets).await,
        };
        let Some(live_offsets) = live_offsets else {
            let message = format!(
                "{MAX_LOG_ORDER_SCAN_COUNT} other scans in log order have started while this one was idle"
            );
            return Err(RequestError::new(ErrorCode::Overloaded, message));
        };
        let Some(segment_offsets) = live_offsets.get_segment_offsets(start.segment) else {
            self.advance_sweep(&read, &live_offsets, Some(start.segment)).await?;
            return Ok(build_result(OperationResult::default(), [cursor]));
        };
        let next_segment = segment_offsets.next_segment.filter(|_| matches!(cursor, Cursor::Segments(_)));
        let (rows, next_cursor) = loop {
            let live_offsets = segment_offsets.clone();
            let read_page = move |read: &SnapshotRead, node: &Node, _| {
                read_page(read, node, &live_offsets, start, position)
            };
            let (rows, next_cursor) = self.run_in_snapshot(&read, MAX_SNAPSHOT_PAGE_BYTES, read_page).await?;
            let byte_count = rows.iter().map(|row| row.key.len() + row.value.len() + ROW_OVERHEAD).sum();
            if self.try_charge_scan(estimate_result_memory(rows.len(), byte_count))? {
                self.add_scan_result(rows.len(), byte_count)?;
                break (rows, next_cursor);
            }
            drop(rows);
            self.wait_for_overcommit().await?;
        };
        if !matches!(next_cursor, Some(Cursor::Records(..))) {
            live_offsets.finish_segment(start.segment);
        }
        let page = OperationResult { rows, ..OperationResult::default() };
        Ok(build_result(page, next_cursor.into_iter().chain(next_segment.map(Cursor::Segments))))
    }

    async fn start_scan(
        &mut self,
        read: &Arc<SnapshotRead>,
        live_offsets: Option<Arc<LiveOffsets>>,
    ) -> Result<OperationResult, RequestError> {
        let Some(live_offsets) = live_offsets else { return Ok(require_key_order()) };
        self.advance_sweep(read, &live_offsets, None).await?;
        let cursors = match live_offsets.get_summary() {
            None => vec![Cursor::Start],
            Some(summary) if summary.is_faster_in_key_order => {
                self.node.snapshots.live_offsets.remove_scan(&live_offsets);
                return Ok(require_key_order());
            }
            Some(summary) => {
                let changed_keys = Cursor::ChangedKeys(Vec::new());
                summary.first_segment.map(Cursor::Segments).into_iter().chain([changed_keys]).collect()
            }
        };
        Ok(build_result(OperationResult::default(), cursors))
    }

    async fn advance_sweep(
        &mut self,
        read: &Arc<SnapshotRead>,
        live_offsets: &Arc<LiveOffsets>,
        segment: Option<SegmentId>,
    ) -> Result<(), RequestError> {
        let (live_offsets, now) = (live_offsets.clone(), Instant::now());
        let advance = move |read: &SnapshotRead, node: &Node, _| {
            let thread_count = node.environment.scheduler.get_parallelism();
            Ok(live_offsets.advance_sweep(&node.state.index, &read.snapshot, segment, now, thread_count)?)
        };
        match self.run_in_snapshot(read, 0, advance).await? {
            SweepStep::Advanced => {}
            SweepStep::Busy => sleep(BUSY_DELAY).await,
            SweepStep::UnusedSegment => return Err(refuse_cursor()),
        }
        Ok(())
    }
}
