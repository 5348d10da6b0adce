//! Writes valid sealed segments whose large values are holes, so that tests can have terabytes of log.
//! See `journal/terabytes.md`.

use std::{mem, path::PathBuf, sync::Arc};

use xalog_platform::file_system::File;

use super::{BATCH_HEADER_SIZE, BLOCK_SIZE, BatchBuilder, TAG_SIZE};
use crate::{
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError},
    record::{RECORD_HEADER_SIZE, RecordBuffer},
    segment::{Location, SegmentId},
    tuning::BACKGROUND_WRITE_SIZE,
};

/// Zeros whose checksum is computed once.
pub struct ZeroRun {
    length: usize,
    checksum: u32,
    /// All zeros between uses, so that few of its pages are ever resident.
    buffer: Vec<u8>,
}

impl ZeroRun {
    pub fn new(length: usize) -> Self {
        Self { length, checksum: crc32c::crc32c(&vec![0; length]), buffer: Vec::new() }
    }

    /// The CRC-32C of the bytes that have `checksum`, followed by the zeros.
    pub fn extend_checksum(&self, checksum: u32) -> u32 {
        crc32c::crc32c_combine(checksum, self.checksum, self.length)
    }
}

/// Unlike [`crate::SealedWriter`], it syncs once and lists nothing; see [`LogDirectory::list_sparse_segments`].
pub struct SparseWriter<'a> {
    directory: &'a LogDirectory,
    incarnation: u64,
    file: Arc<dyn File>,
    path: PathBuf,
    batch: BatchBuilder,
}

impl<'a> SparseWriter<'a> {
    pub fn create(
        directory: &'a LogDirectory,
        segment: SegmentId,
        incarnation: u64,
    ) -> Result<Self, LogError> {
        let path = directory.get_segment_path(segment);
        let file = directory.environment.file_system.create_file(&path).with_path(IoAction::Create, &path)?;
        let batch =
            BatchBuilder::new(directory.identity.salt, Location { segment, offset: 0 }, 0, Vec::new());
        Ok(Self { directory, incarnation, file, path, batch })
    }

    /// Returns the location of the record's payload.
    pub fn append_record(&mut self, record: &RecordBuffer) -> Result<Location, LogError> {
        let location = self.batch.push_record(record, 0);
        if self.batch.get_body_length() >= BACKGROUND_WRITE_SIZE {
            self.write_batch()?;
        }
        Ok(location.advance_by(record.get_payload_offset()))
    }

    /// [`Self::append_record`] for a record whose payload continues with `zeros`. It ends its batch.
    pub fn append_before_hole(
        &mut self,
        record: &RecordBuffer,
        zeros: &mut ZeroRun,
    ) -> Result<Location, LogError> {
        let record_index = BATCH_HEADER_SIZE + self.batch.get_body_length();
        let location = self.batch.push_record(record, 0);
        let mut batch = self.take_batch(zeros.length);
        batch.bytes[record_index..][..RECORD_HEADER_SIZE]
            .copy_from_slice(&record.encode_header(0, zeros.length));
        batch.bind_checksums(record_index, 0, &[]);

        let (start_offset, hole) = (batch.start.offset, batch.bytes.len()..batch.bytes.len() + zeros.length);
        let mut bytes = mem::take(&mut zeros.buffer);
        if bytes.len() < hole.end {
            bytes = vec![0; hole.end + 2 * BLOCK_SIZE];
        }
        bytes.truncate(hole.end);
        bytes[..hole.start].copy_from_slice(&batch.bytes);
        (batch.bytes, batch.staged_payload) = (bytes, Some((hole.clone(), zeros.checksum)));
        let mut bytes = batch.finish(self.incarnation, self.directory.get_active_format());
        for range in [0..hole.start, bytes.len() - TAG_SIZE..bytes.len()] {
            let offset = u64::from(start_offset) + range.start as u64;
            self.file.write_at(&bytes[range.clone()], offset).with_path(IoAction::Write, &self.path)?;
            bytes[range].fill(0);
        }
        zeros.buffer = bytes;
        Ok(location.advance_by(record.get_payload_offset()))
    }

    /// Starts the batch that follows the current one, once that has grown by `extra_length`.
    fn take_batch(&mut self, extra_length: usize) -> BatchBuilder {
        let end = Location { offset: self.batch.get_end_offset(extra_length) as u32, ..self.batch.start };
        mem::replace(&mut self.batch, BatchBuilder::new(self.directory.identity.salt, end, 0, Vec::new()))
    }

    fn write_batch(&mut self) -> Result<(), LogError> {
        let batch = self.take_batch(0);
        let offset = batch.start.offset.into();
        let bytes = batch.finish(self.incarnation, self.directory.get_active_format());
        self.file.write_at(&bytes, offset).with_path(IoAction::Write, &self.path)
    }

    /// Returns the segment's length.
    pub fn finish_segment(mut self) -> Result<u32, LogError> {
        self.batch.ends_segment = true;
        self.write_batch()?;
        self.file.sync().with_path(IoAction::Sync, &self.path)?;
        Ok(self.batch.start.offset)
    }
}

impl LogDirectory {
    /// Lists the finished segments of [`SparseWriter`]s, with their lengths, in one write of the manifest.
    pub fn list_sparse_segments(&self, segments: &[(SegmentId, u32)]) -> Result<(), LogError> {
        let path = self.get_path();
        self.environment.file_system.sync_directory(path).with_path(IoAction::Sync, path)?;
        self.update_manifest(|manifest| {
            manifest.segments.extend(segments.iter().copied());
            let next_numbers = segments.iter().map(|(segment, _)| segment.get_number() + 1);
            manifest.next_sealed_number = next_numbers.fold(manifest.next_sealed_number, u64::max);
        })
    }
}
