//! Reads the values of a scan's rows into one buffer.
//!
//! Rows that were loaded or moved together are adjacent in the log, and one read fetches many of them.
//! They bypass the value cache, which would be no faster, and which a long scan would flush.

use std::{iter, ops::Range};

use xalog_index::{Entry, Key, KeyUse, MAX_PREFETCHED_KEY_COUNT, Value};
use xalog_log::{Location, ReadError, SegmentId};
use xalog_platform::file_system::{DirectRead, ReadMode, with_loaded_ranges};
use xalog_proto::{Bytes, KeyValue};

use crate::{
    format::{keys::to_user_key, records::VALUE_CHECKSUM_SIZE},
    state::values::{ReadFailure, ValueReader, verify_stored_value},
    tuning::{
        MAX_ADJACENT_READ_BYTES, MAX_SCAN_READ_BYTES, MAX_SCAN_READ_COUNT, MAX_VALUE_GAP_BYTES,
        MIN_ADJACENT_COUNT,
    },
};

/// The entry is `None` for a row that the branch itself wrote.
pub type PlannedRow = (Key, Option<Entry>);

/// Rows with empty values, whose keys share one buffer.
pub fn build_key_rows<'a>(keys: impl Iterator<Item = &'a Key> + Clone) -> Vec<KeyValue> {
    let mut bytes = Vec::with_capacity(keys.clone().map(|key| key.len()).sum());
    keys.clone().for_each(|key| bytes.extend_from_slice(to_user_key(key)));
    let mut bytes = Bytes::from(bytes);
    keys.map(|key| KeyValue { key: bytes.split_to(to_user_key(key).len()), value: Bytes::new() }).collect()
}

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

/// The values that one read fetches.
struct ValueGroup<'a> {
    values: &'a [StoredValue],
    segment: SegmentId,
    offsets: Range<u32>,
}

/// `values` are in log order.
fn group_adjacent_values(
    mut values: &[StoredValue],
    max_bytes: usize,
) -> impl Iterator<Item = ValueGroup<'_>> {
    iter::from_fn(move || {
        let first = values.first()?;
        let is_adjacent = |pair: &&[StoredValue]| {
            pair[1].segment == pair[0].segment
                && (pair[0].offsets.end..=pair[0].offsets.end + MAX_VALUE_GAP_BYTES)
                    .contains(&pair[1].offsets.start)
                && pair[1].offsets.end - first.offsets.start <= max_bytes
        };
        let group;
        (group, values) = values.split_at(1 + values.windows(2).take_while(is_adjacent).count());
        let offsets = first.offsets.start as u32..group.last()?.offsets.end as u32;
        Some(ValueGroup { values: group, segment: SegmentId(first.segment), offsets })
    })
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

        let mut output =
            RowBuffer { bytes: Vec::with_capacity(byte_count), value_ranges: vec![None; rows.len()] };
        match mode {
            ReadMode::CachedOnly => {
                let groups = group_adjacent_values(&synced_values, MAX_ADJACENT_READ_BYTES);
                let long_groups = groups.filter(|group| group.values.len() >= MIN_ADJACENT_COUNT);
                self.read_groups(rows, long_groups, mode, &mut output)?;
            }
            ReadMode::Blocking => self.read_cold_values(rows, &synced_values, &mut output)?,
        }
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

    /// Gives the disk several reads at once. A snapshot's bypass a full page cache, which a report would flush.
    fn read_cold_values(
        &self,
        rows: &[PlannedRow],
        values: &[StoredValue],
        output: &mut RowBuffer,
    ) -> Result<(), ReadFailure> {
        let mut groups = group_adjacent_values(values, MAX_SCAN_READ_BYTES).peekable();
        while let Some(first_group) = groups.next() {
            let (mut byte_count, mut batch) = (first_group.offsets.len(), vec![first_group]);
            while batch.len() < MAX_SCAN_READ_COUNT
                && let Some(group) =
                    groups.next_if(|group| byte_count + group.offsets.len() <= MAX_SCAN_READ_BYTES)
            {
                byte_count += group.offsets.len();
                batch.push(group);
            }
            let ranges = batch.iter().map(|group| (group.segment, group.offsets.clone()));
            let mut loaded_ranges = if self.is_for_snapshot {
                DirectRead::load_all(
                    ranges.filter_map(|(segment, offsets)| self.log.plan_direct_read(segment, offsets)),
                )
            } else {
                ranges.skip(1).for_each(|(segment, offsets)| self.log.prefetch_range(segment, offsets));
                Vec::new()
            };
            with_loaded_ranges(&mut loaded_ranges, || {
                self.read_groups(rows, batch, ReadMode::Blocking, output)
            })?;
        }
        Ok(())
    }

    /// Leaves out each value that is moved, unreadable or damaged. Reading it alone finds out which,
    /// and an error then names its key.
    fn read_groups<'a>(
        &self,
        rows: &[PlannedRow],
        groups: impl IntoIterator<Item = ValueGroup<'a>>,
        mode: ReadMode,
        output: &mut RowBuffer,
    ) -> Result<(), ReadFailure> {
        let mut buffer = Vec::new();
        for group in groups {
            let (start, length) = (group.offsets.start as usize, group.offsets.len());
            if buffer.len() < length {
                buffer = vec![0; length];
            }
            let location = Location { segment: group.segment, offset: start as u32 };
            match self.log.read_at(location, &mut buffer[..length], mode) {
                Ok(()) => {}
                Err(ReadError::WouldBlock) => return Err(ReadFailure::WouldBlock),
                Err(ReadError::SegmentRemoved | ReadError::Failed(_)) => continue,
            }
            for StoredValue { offsets, row_index, .. } in group.values {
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
