//! Reads the values of a scan's rows into one buffer.
//!
//! Rows that were loaded or moved together are adjacent in the log, and one read fetches many of them.
//! They bypass the value cache, which would be no faster, and which a long scan would flush.

use std::ops::Range;

use xalog_index::{Entry, Key, KeyUse, MAX_PREFETCHED_KEY_COUNT, Value};
use xalog_log::{Location, ReadError, SegmentId};
use xalog_platform::file_system::ReadMode;
use xalog_proto::{Bytes, KeyValue};

use crate::{
    format::{keys::to_user_key, records::VALUE_CHECKSUM_SIZE},
    state::values::{ReadFailure, ValueReader, verify_stored_value},
    tuning::{MAX_ADJACENT_READ_BYTES, MAX_VALUE_GAP_BYTES, MIN_ADJACENT_COUNT},
};

/// The entry is `None` for a row that the branch itself wrote.
pub type PlannedRow = (Key, Option<Entry>);

/// Where a row's checksum and value are in the log.
struct StoredValue {
    segment: u64,
    offsets: Range<usize>,
    row_index: usize,
}

/// Keys, each followed by its value, in the order in which they were read.
struct RowBuffer {
    bytes: Vec<u8>,
    /// For each row, where its value is in `bytes`.
    value_ranges: Vec<Option<Range<usize>>>,
}

impl RowBuffer {
    /// `append_value` returns whether it has appended one, and so does this function.
    fn add_row(&mut self, index: usize, key: &Key, append_value: impl FnOnce(&mut Vec<u8>) -> bool) -> bool {
        let key_start = self.bytes.len();
        self.bytes.extend_from_slice(to_user_key(key));
        let value_start = self.bytes.len();
        let has_value = append_value(&mut self.bytes);
        if has_value {
            self.value_ranges[index] = Some(value_start..self.bytes.len());
        } else {
            self.bytes.truncate(key_start);
        }
        has_value
    }

    fn copy_row(&mut self, index: usize, key: &Key, value: &[u8]) {
        self.add_row(index, key, |bytes| {
            bytes.extend_from_slice(value);
            true
        });
    }
}

/// The number of leading `values`, which are in log order, that one read should fetch.
fn count_adjacent_values(values: &[StoredValue]) -> usize {
    let is_adjacent = |pair: &&[StoredValue]| {
        pair[1].segment == pair[0].segment
            && (pair[0].offsets.end..=pair[0].offsets.end + MAX_VALUE_GAP_BYTES)
                .contains(&pair[1].offsets.start)
            && pair[1].offsets.end - values[0].offsets.start <= MAX_ADJACENT_READ_BYTES
    };
    1 + values.windows(2).take_while(is_adjacent).count()
}

impl ValueReader<'_> {
    /// Returns one element for each of `rows`: `None` if it has no entry, or was deleted and cleaned since.
    pub fn read_rows(
        &self,
        rows: &[PlannedRow],
        mode: ReadMode,
    ) -> Result<Vec<Option<KeyValue>>, ReadFailure> {
        let durable_sequence = self.log.get_durable_sequence();
        let (mut synced_values, mut byte_count) = (Vec::with_capacity(rows.len()), 0);
        for (row_index, (key, entry)) in rows.iter().enumerate() {
            let Some(Entry { value: Value::Location { segment, offset, length }, version }) = *entry else {
                continue;
            };
            byte_count += key.len() + length as usize;
            if version <= durable_sequence {
                let end = offset as usize + VALUE_CHECKSUM_SIZE as usize + length as usize;
                synced_values.push(StoredValue { segment, offsets: offset as usize..end, row_index });
            }
        }
        synced_values.sort_by_key(|value| (value.segment, value.offsets.start));
        if self.is_for_snapshot && mode == ReadMode::Blocking {
            self.prefetch_values(&synced_values);
        }

        let mut output =
            RowBuffer { bytes: Vec::with_capacity(byte_count), value_ranges: vec![None; rows.len()] };
        self.read_adjacent_values(rows, &synced_values, mode, &mut output)?;
        self.read_remaining_values(rows, mode, &mut output)?;
        let bytes = Bytes::from(output.bytes);
        let slice_row = |((key, _), value_range): (&PlannedRow, Option<Range<usize>>)| {
            value_range.map(|range| KeyValue {
                key: bytes.slice(range.start - to_user_key(key).len()..range.start),
                value: bytes.slice(range),
            })
        };
        Ok(rows.iter().zip(output.value_ranges).map(slice_row).collect())
    }

    /// Gives the disk all reads of a page at once. One thread would otherwise wait for each in turn.
    fn prefetch_values(&self, mut values: &[StoredValue]) {
        while !values.is_empty() {
            let group;
            (group, values) = values.split_at(count_adjacent_values(values));
            let offsets = group[0].offsets.start as u32..group[group.len() - 1].offsets.end as u32;
            self.log.prefetch_range(SegmentId(group[0].segment), offsets);
        }
    }

    /// Leaves out each value that is moved, unreadable or damaged. Reading it alone finds out which,
    /// and an error then names its key.
    fn read_adjacent_values(
        &self,
        rows: &[PlannedRow],
        mut values: &[StoredValue],
        mode: ReadMode,
        output: &mut RowBuffer,
    ) -> Result<(), ReadFailure> {
        let mut buffer = Vec::new();
        while !values.is_empty() {
            let group;
            (group, values) = values.split_at(count_adjacent_values(values));
            if group.len() < MIN_ADJACENT_COUNT {
                continue;
            }
            let start = group[0].offsets.start;
            let length = group[group.len() - 1].offsets.end - start;
            if buffer.len() < length {
                buffer = vec![0; length];
            }
            let location = Location { segment: SegmentId(group[0].segment), offset: start as u32 };
            match self.log.read_at(location, &mut buffer[..length], mode) {
                Ok(()) => {}
                Err(ReadError::WouldBlock) => return Err(ReadFailure::WouldBlock),
                Err(ReadError::SegmentRemoved | ReadError::Failed(_)) => continue,
            }
            for StoredValue { offsets, row_index, .. } in group {
                let (key, stored) =
                    (&rows[*row_index].0, &buffer[offsets.start - start..offsets.end - start]);
                let location = Location { offset: offsets.start as u32, ..location };
                match verify_stored_value(self.log, key, stored, location, mode) {
                    Ok(true) => output.copy_row(*row_index, key, &stored[VALUE_CHECKSUM_SIZE as usize..]),
                    Ok(false) => {}
                    // Each further value could repeat the check of a whole batch.
                    Err(_) => break,
                }
            }
        }
        Ok(())
    }

    fn read_remaining_values(
        &self,
        rows: &[PlannedRow],
        mode: ReadMode,
        output: &mut RowBuffer,
    ) -> Result<(), ReadFailure> {
        let unread_rows = rows.iter().enumerate().filter(|(index, _)| output.value_ranges[*index].is_none());
        let unread_rows: Vec<_> =
            unread_rows.filter_map(|(index, (key, entry))| Some((index, key, (*entry)?))).collect();
        for group in unread_rows.chunks(MAX_PREFETCHED_KEY_COUNT) {
            self.index.prefetch_keys(group.iter().map(|(_, key, _)| (key, KeyUse::GetCachedValue)));
            for &(index, key, entry) in group {
                let append_value = |bytes: &mut _| self.index.append_cached_value(key, entry.value, bytes);
                if !output.add_row(index, key, append_value)
                    && let Some(value) = self.read_value(key, entry, mode)?
                {
                    output.copy_row(index, key, &value);
                }
            }
        }
        Ok(())
    }
}
