//! Checks every checksum of single files, which need not form a store yet.

use std::path::Path;

use xalog_index::{Index, IndexError, IndexOptions};
use xalog_log::{LogError, LogPosition, Manifest, Record, SegmentReader};
use xalog_platform::Environment;

use crate::format::records::list_written_entries;
use crate::{
    error::StoreError,
    format::records::{decode_record, is_value_intact},
    recovery::read_checkpoint,
    replication::CheckpointHeader,
};

/// A valid batch checksum proves nothing about a value that was damaged before the cleaner copied it.
fn has_intact_values(record: &Record<'_>) -> bool {
    decode_record(record).is_ok_and(|content| {
        list_written_entries(record, &content)
            .into_iter()
            .all(|(key, entry)| is_value_intact(record, key, entry.value))
    })
}

/// Checks the batches, records and values up to `end_offset`, or up to the batch that ends the segment.
pub fn is_segment_intact(reader: &mut SegmentReader, end_offset: u32) -> Result<bool, LogError> {
    let mut offset = 0;
    while offset < end_offset {
        let Some(batch) = reader.read_batch(offset)? else { return Ok(false) };
        if !batch.is_intact()
            || !batch.parse_records().all(|record| record.is_ok_and(|record| has_intact_values(&record)))
        {
            return Ok(false);
        }
        if batch.header.ends_segment {
            break;
        }
        offset += batch.bytes.len() as u32;
    }
    Ok(true)
}

/// Reads the tables of one checkpoint.
pub struct TableChecker(Index);

impl TableChecker {
    pub fn new(
        environment: &Environment,
        index_directory: &Path,
        checkpoint: CheckpointHeader,
    ) -> Result<Self, StoreError> {
        let options = IndexOptions { cache_size: 1 << 20, max_open_files: 1, ..IndexOptions::default() };
        Ok(Self(Index::from_state(
            environment.file_system.clone(),
            index_directory,
            options,
            checkpoint.index,
        )?))
    }

    /// Each table's file name and number.
    pub fn list_tables(&self) -> impl Iterator<Item = (String, u64)> + use<> {
        self.0.list_tables().into_iter().map(|table| (table.file_name, table.number))
    }

    pub fn is_table_intact(&self, number: u64) -> Result<bool, StoreError> {
        match self.0.verify_table(number) {
            Err(IndexError::Damaged { .. }) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }
}

/// Returns the checkpoint's position if the log is a state that a crash could leave wherever it ends after that.
/// A later pass of the cleaner may have dropped a value that only a later record replaces. Blocks.
pub fn find_earliest_log_end(
    environment: &Environment,
    index_directory: &Path,
    manifest: &Manifest,
) -> Result<Option<LogPosition>, StoreError> {
    // This fails if a segment that the checkpoint knows has been removed.
    let checkpoint = match read_checkpoint(environment, index_directory, manifest) {
        Err(StoreError::IndexDamaged(_)) => None,
        result => result?,
    };
    Ok(checkpoint.and_then(|checkpoint| {
        let known = &checkpoint.segments;
        let mut outputs = manifest.segments.keys().filter(|segment| !segment.is_head());
        let has_no_later_pass =
            outputs.all(|segment| known.segments.contains_key(segment) || known.retired.contains(segment));
        has_no_later_pass.then_some(checkpoint.position)
    }))
}
