//! Reads the values of a scan's rows into one buffer.
//!
//! Rows that were loaded or moved together are adjacent in the log, and one read fetches many of them.
//! They bypass the value cache, which would be no faster, and which a long scan would flush.

use std::ops::Range;

use xalog_index::{Entry, Key, KeyUse, MAX_PREFETCHED_KEY_COUNT, Value};
use xalog_log::{Location, ReadError, SegmentId, file_system::ReadMode};
use xalog_proto::{Bytes, KeyValue};

use crate::{
    engine::Node,
    keys::to_user_key,
    reads::ReadFailure,
    records::{VALUE_CHECKSUM_SIZE, verify_value},
};

/// Copying this many unused bytes costs less than another system call.
const MAX_GAP_BYTES: u64 = 4 << 10;
/// Keeps the buffer in the processor's cache.
const MAX_EXTENT_BYTES: u64 = 32 << 10;
/// Fewer adjacent values are read one by one, through the value cache.
const MIN_EXTENT_ROW_COUNT: usize = 4;
/// The search for adjacent values ends after this many consecutive rows that are elsewhere.
const MAX_SKIPPED_ROW_COUNT: usize = 6;

/// The entry is `None` for a row that the branch itself wrote.
pub type PlannedRow = (Key, Option<Entry>);

/// A byte range of a segment.
struct Extent {
    segment: u64,
    offsets: Range<u64>,
}

struct ValueReader<'a> {
    node: &'a Node,
    mode: ReadMode,
    durable_sequence: u64,
    /// What `buffer` starts with.
    buffered_extent: Option<Extent>,
    buffer: Vec<u8>,
    /// After a failed read, values are read one by one, so that an error names the value that it affects.
    has_failed: bool,
}

impl ValueReader<'_> {
    /// The stored value with its checksum, if it is synced.
    fn get_extent(&self, entry: &Option<Entry>) -> Option<Extent> {
        let entry = entry.as_ref().filter(|entry| entry.version <= self.durable_sequence)?;
        let Value::Location { segment, offset, length } = entry.value else { return None };
        let start = u64::from(offset);
        Some(Extent { segment, offsets: start..start + u64::from(VALUE_CHECKSUM_SIZE) + u64::from(length) })
    }

    fn get_buffered_bytes(&self, entry: &Option<Entry>) -> Option<&[u8]> {
        let (buffered, Extent { segment, offsets }) =
            (self.buffered_extent.as_ref()?, self.get_extent(entry)?);
        let start = offsets.start.checked_sub(buffered.offsets.start)?;
        (segment == buffered.segment && offsets.end <= buffered.offsets.end)
            .then(|| &self.buffer[start as usize..(offsets.end - buffered.offsets.start) as usize])
    }

    /// The extent that starts with the first of `rows`, if it holds enough of the others.
    fn find_shared_extent(&self, rows: &[PlannedRow]) -> Option<Extent> {
        let mut extent = self.get_extent(&rows[0].1)?;
        let (mut row_count, mut skipped_count) = (1, 0);
        for (_, entry) in &rows[1..] {
            let is_adjacent = |next: &Extent| {
                next.segment == extent.segment
                    && (extent.offsets.end..=extent.offsets.end + MAX_GAP_BYTES).contains(&next.offsets.start)
            };
            match self.get_extent(entry).filter(is_adjacent) {
                Some(next) if next.offsets.end - extent.offsets.start > MAX_EXTENT_BYTES => break,
                Some(next) => {
                    (extent.offsets.end, row_count, skipped_count) = (next.offsets.end, row_count + 1, 0)
                }
                None if skipped_count == MAX_SKIPPED_ROW_COUNT => break,
                None => skipped_count += 1,
            }
        }
        (row_count >= MIN_EXTENT_ROW_COUNT).then_some(extent)
    }

    fn load_extent(&mut self, extent: Extent) -> Result<(), ReadFailure> {
        let length = (extent.offsets.end - extent.offsets.start) as usize;
        if self.buffer.len() < length {
            self.buffer.resize(length, 0);
        }
        self.buffered_extent = None;
        let location = Location { segment: SegmentId(extent.segment), offset: extent.offsets.start as u32 };
        match self.node.log.read_at(location, &mut self.buffer[..length], self.mode) {
            Ok(()) => self.buffered_extent = Some(extent),
            Err(ReadError::WouldBlock) => return Err(ReadFailure::WouldBlock),
            Err(ReadError::SegmentRemoved | ReadError::Failed(_)) => self.has_failed = true,
        }
        Ok(())
    }

    /// Returns the verified value of the first of `rows`, if it is read together with others.
    fn read_adjacent_value(&mut self, rows: &[PlannedRow]) -> Result<Option<&[u8]>, ReadFailure> {
        let (key, entry) = &rows[0];
        if self.get_buffered_bytes(entry).is_none()
            && !self.has_failed
            && let Some(extent) = self.find_shared_extent(rows)
        {
            self.load_extent(extent)?;
        }
        Ok(self.get_buffered_bytes(entry).and_then(|stored| verify_value(key, stored)))
    }

    /// Prefetches the cached values of a prefix of `rows`, and returns its length.
    fn prefetch_values(&self, rows: &[PlannedRow]) -> usize {
        let mut row_count = 0;
        let unbuffered_rows = rows
            .iter()
            .inspect(|_| row_count += 1)
            .filter(|(_, entry)| self.get_buffered_bytes(entry).is_none());
        let keys =
            unbuffered_rows.take(MAX_PREFETCHED_KEY_COUNT).map(|(key, _)| (key, KeyUse::GetCachedValue));
        self.node.state.index.prefetch_keys(keys);
        row_count
    }
}

impl Node {
    /// Returns one element for each of `rows`: `None` if it has no entry. The caller holds their locks.
    pub fn read_rows(
        &self,
        rows: &[PlannedRow],
        mode: ReadMode,
    ) -> Result<Vec<Option<KeyValue>>, ReadFailure> {
        let mut reader = ValueReader {
            node: self,
            mode,
            durable_sequence: self.log.get_durable_sequence(),
            buffered_extent: None,
            buffer: Vec::new(),
            has_failed: false,
        };
        let get_length = |(key, entry): &PlannedRow| match entry {
            Some(Entry { value: Value::Location { length, .. }, .. }) => key.len() + *length as usize,
            _ => 0,
        };
        let mut bytes = Vec::with_capacity(rows.iter().map(get_length).sum());
        let mut value_ranges = Vec::with_capacity(rows.len());
        let mut prefetched_count = 0;
        for (index, (key, entry)) in rows.iter().enumerate() {
            let Some(entry) = *entry else {
                value_ranges.push(None);
                continue;
            };
            bytes.extend_from_slice(to_user_key(key));
            let start = bytes.len();
            let is_present = if let Some(value) = reader.read_adjacent_value(&rows[index..])? {
                bytes.extend_from_slice(value);
                true
            } else {
                if index >= prefetched_count {
                    prefetched_count = index + reader.prefetch_values(&rows[index..]);
                }
                self.state.index.append_cached_value(key, entry.value, &mut bytes)
                    || self.read_value(key, entry, mode)?.map(|value| bytes.extend(value)).is_some()
            };
            value_ranges.push(is_present.then_some(start..bytes.len()));
        }
        let bytes = Bytes::from(bytes);
        let slice_row = |((key, _), value_range): (&PlannedRow, Option<Range<usize>>)| {
            value_range.map(|range| KeyValue {
                key: bytes.slice(range.start - to_user_key(key).len()..range.start),
                value: bytes.slice(range),
            })
        };
        Ok(rows.iter().zip(value_ranges).map(slice_row).collect())
    }
}
