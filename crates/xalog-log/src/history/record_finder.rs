//! Finds one record by its sequence number: in its head segment, or else where the cleaner has relocated it.

use std::collections::BTreeMap;

use xalog_platform::file_system::ReadMode;

use super::{ConfirmedLog, HistoryError};
use crate::{
    batch::BLOCK_SIZE,
    checksum_seed::ChecksumSeed,
    error::{IoAction, IoContext, LogError, retry_failed_read},
    reader::SegmentReader,
    record::Record,
    segment::{Location, SegmentId},
};

/// About 10 MiB, and more than the default limit of prepared branches.
const MAX_LOCATION_COUNT: usize = 250_000;

#[derive(Clone, Copy)]
struct RelocatedRecord {
    location: Location,
    length: u32,
    seed: ChecksumSeed,
}

/// Remembers the relocated records of the segments that it has scanned, because stalled branches commit together.
#[derive(Default)]
pub struct RecordFinder {
    records: BTreeMap<u64, RelocatedRecord>,
    /// Grows by the size of each batch, segment or record that is read. The caller may reset it.
    pub read_byte_count: usize,
}

impl RecordFinder {
    /// Returns the result of `visitor` for the confirmed record `sequence`. `visitor` must verify the payload, and is
    /// called with another copy if it fails. Blocks.
    pub fn visit_record<T>(
        &mut self,
        log: &ConfirmedLog,
        sequence: u64,
        visitor: impl Fn(&Record<'_>) -> Result<T, LogError>,
    ) -> Result<T, HistoryError> {
        if let Ok(Some(result)) = self.visit_known_copy(log, sequence, &visitor) {
            return Ok(result);
        }
        let head_result = log.visit_batch_of(sequence, |batch| {
            self.read_byte_count += batch.bytes.len();
            let index = (sequence - batch.header.first_sequence) as usize;
            visitor(&batch.parse_records().nth(index).expect("the batch has the record")?)
        });
        let Err(mut error) = head_result else { return head_result };
        let segments = log.directory.list_readable_segments(|segment| !segment.is_head());
        let manifest = log.directory.get_manifest();
        // Only the manifest has the bounds, so the listed segments are the cheaper ones to search.
        let (mut listed_segments, removed_segments): (Vec<_>, Vec<_>) =
            segments.into_iter().rev().partition(|segment| manifest.segments.contains_key(segment));
        listed_segments.retain(|segment| {
            manifest.get_relocated_sequences(*segment).is_some_and(|sequences| sequences.contains(&sequence))
        });
        for segment in listed_segments.into_iter().chain(removed_segments) {
            let scan_result = self.scan_segment(log, segment);
            match (self.visit_known_copy(log, sequence, &visitor), scan_result) {
                (Ok(Some(result)), _) => return Ok(result),
                (Err(cause), _) | (_, Err(cause)) => error = cause.into(),
                (Ok(None), Ok(())) => {}
            }
        }
        Err(error)
    }

    fn scan_segment(&mut self, log: &ConfirmedLog, segment: SegmentId) -> Result<(), LogError> {
        let Some((file, path)) = log.directory.open_readable_segment(segment)? else { return Ok(()) };
        if self.records.len() > MAX_LOCATION_COUNT {
            self.records.clear();
        }
        let (mut reader, mut offset) =
            (SegmentReader::new(file, path, segment, log.directory.identity.salt)?, 0);
        while let Some(batch) = reader.read_batch(offset)? {
            self.read_byte_count += batch.bytes.len();
            // The cleaner's own records have no sequence number.
            for record in batch.parse_records().flatten().filter(|record| record.sequence != 0) {
                let Record { location, seed, .. } = record;
                self.records
                    .insert(record.sequence, RelocatedRecord { location, length: record.get_length(), seed });
            }
            if batch.header.ends_segment {
                break;
            }
            offset += batch.bytes.len() as u32;
        }
        Ok(())
    }

    fn visit_known_copy<T>(
        &mut self,
        log: &ConfirmedLog,
        sequence: u64,
        visitor: impl Fn(&Record<'_>) -> Result<T, LogError>,
    ) -> Result<Option<T>, LogError> {
        let Some(RelocatedRecord { location, length, seed }) = self.records.remove(&sequence) else {
            return Ok(None);
        };
        let Some((file, path)) = log.directory.open_readable_segment(location.segment)? else {
            return Ok(None);
        };
        let mut bytes = vec![0; length as usize];
        self.read_byte_count += bytes.len().max(BLOCK_SIZE);
        retry_failed_read(|| file.read_at(&mut bytes, location.offset.into(), ReadMode::Blocking))
            .with_path(IoAction::Read, &path)?;
        let record = Record::parse(&bytes, location, &path, seed)?;
        // After a failover, the segment's number may belong to another file.
        (record.sequence == sequence).then(|| visitor(&record)).transpose()
    }
}
