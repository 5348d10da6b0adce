//! Writes a sealed segment: records that keep their original sequence numbers, in any order.

use std::{mem, path::PathBuf, sync::Arc};

use xalog_platform::file_system::{File, SMALL_WRITE_SIZE};

use crate::{
    batch::BatchBuilder,
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError},
    record::{Record, RecordBuffer},
    segment::{Location, SegmentId},
    tuning::{BACKGROUND_WRITE_SIZE, MAX_REUSED_SEALED_BUFFER_SIZE},
};

/// Dropping the writer before [`Self::publish`] deletes its file.
pub struct SealedWriter {
    directory: Arc<LogDirectory>,
    file: Arc<dyn File>,
    path: PathBuf,
    batch: BatchBuilder,
    synced_length: u32,
    may_be_listed: bool,
    /// Bounds for the records of [`Self::append_copy`].
    relocated_sequences: Option<(u64, u64)>,
}

impl SealedWriter {
    pub fn create(directory: &Arc<LogDirectory>) -> Result<Self, LogError> {
        let segment = directory.allocate_sealed_id();
        let path = directory.get_segment_path(segment);
        let file_system = &*directory.environment.file_system;
        let surplus_file = directory.recyclable_files.lock().take_surplus_file();
        let file = match surplus_file {
            Some((old_segment, _)) if directory.is_hard_linked(old_segment) => {
                directory.delete_file(old_segment)?;
                file_system.create_file(&path).with_path(IoAction::Create, &path)
            }
            Some((old_segment, _)) if directory.recycle_file(old_segment, segment)? => {
                file_system.open_for_writing(&path).with_path(IoAction::Open, &path)
            }
            _ => file_system.create_file(&path).with_path(IoAction::Create, &path),
        };
        let file = file.inspect_err(|_| directory.discard_file(segment))?;
        let batch =
            BatchBuilder::new(directory.identity.salt, Location { segment, offset: 0 }, 0, Vec::new());
        Ok(Self {
            directory: directory.clone(),
            file,
            path,
            batch,
            synced_length: 0,
            may_be_listed: false,
            relocated_sequences: None,
        })
    }

    pub fn get_segment(&self) -> SegmentId {
        self.batch.start.segment
    }

    pub fn get_length(&self) -> u64 {
        self.batch.get_end_offset(0) as u64
    }

    pub fn append(&mut self, record: &RecordBuffer, sequence: u64) -> Result<Location, LogError> {
        let location = self.batch.push_record(record, sequence);
        self.write_full_batch().map(|()| location)
    }

    /// Appends `record`, without a sequence number, as if its payload had been extended by `payload`, which
    /// has unbound checksums at `checksum_offsets`.
    pub fn append_with_payload(
        &mut self,
        record: &RecordBuffer,
        payload: &[u8],
        checksum_offsets: &[u32],
    ) -> Result<Location, LogError> {
        let location = self.batch.push_with_payload(record, 0, payload, checksum_offsets);
        self.write_full_batch().map(|()| location)
    }

    /// Appends a record of another segment, with its sequence number. Its payload has checksums at `checksum_offsets`.
    pub fn append_copy(
        &mut self,
        record: &Record<'_>,
        checksum_offsets: &[u32],
    ) -> Result<Location, LogError> {
        let (first, last) = self.relocated_sequences.unwrap_or((u64::MAX, 0));
        self.relocated_sequences = Some((first.min(record.sequence), last.max(record.sequence)));
        let location = self.batch.push_copy(record, checksum_offsets);
        self.write_full_batch().map(|()| location)
    }

    fn write_full_batch(&mut self) -> Result<(), LogError> {
        let batch_size = if self.directory.is_busy() { SMALL_WRITE_SIZE } else { BACKGROUND_WRITE_SIZE };
        if self.batch.get_body_length() >= batch_size { self.write_batch() } else { Ok(()) }
    }

    fn write_batch(&mut self) -> Result<(), LogError> {
        let (start, is_last) = (self.batch.start, self.batch.ends_segment);
        let end = Location { segment: start.segment, offset: self.batch.get_end_offset(0) as u32 };
        let salt = self.directory.identity.salt;
        let batch = mem::replace(&mut self.batch, BatchBuilder::new(salt, end, 0, Vec::new()));
        // A number can be reused after a restart, so copies are compared by incarnation as well.
        let incarnation = self.directory.get_manifest().get_incarnation_floor();
        let bytes = batch.finish(incarnation, self.directory.get_active_format());
        self.file.write_at(&bytes, start.offset.into()).with_path(IoAction::Write, &self.path)?;
        if bytes.capacity() <= MAX_REUSED_SEALED_BUFFER_SIZE {
            self.batch = BatchBuilder::new(salt, end, 0, bytes);
        }
        if !is_last && ((end.offset - self.synced_length) as usize) < BACKGROUND_WRITE_SIZE {
            self.file.start_write_back(start.offset.into()..end.offset.into());
            return Ok(());
        }
        self.synced_length = end.offset;
        self.file.sync().with_path(IoAction::Sync, &self.path)
    }

    /// Syncs the segment and lists it in the manifest. Returns its length.
    pub fn publish(mut self) -> Result<u32, LogError> {
        self.batch.ends_segment = true;
        let length = self.get_length() as u32;
        // A recycled file may be longer. The last batch's sync makes the new length durable.
        if self.file.get_length().with_path(IoAction::Inspect, &self.path)? > length.into() {
            let file_system = &self.directory.environment.file_system;
            file_system.truncate_file(&self.path, length.into()).with_path(IoAction::Truncate, &self.path)?;
        }
        self.write_batch()?;
        let result = self.directory.add_sealed_segment(self.get_segment(), length, self.relocated_sequences);
        self.may_be_listed = !result.as_ref().is_err_and(LogError::is_storage_full);
        result.map(|()| length)
    }
}

impl Drop for SealedWriter {
    fn drop(&mut self) {
        if !self.may_be_listed {
            self.directory.discard_file(self.get_segment());
        }
    }
}
