//! Copies, checksums and writes the payload of a large record before the record takes its position in the
//! log, so that later records do not wait for that work. See `journal/large-branches.md`.
//!
//! The payload is synced in an unlisted file, at the offset that it has in the first batch of a segment.
//! The writer gives that file the name of the next head segment, and writes only the blocks around the
//! payload. Until then the file has no batch header, so it is an empty segment under either name.

use std::{io, ops::Range, sync::Arc};

use crate::{
    batch::{BATCH_HEADER_SIZE, BLOCK_SIZE},
    checksum_seed::ChecksumSeed,
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError, is_storage_full},
    log::Log,
    record::RECORD_HEADER_SIZE,
    segment::SegmentId,
    tuning::BACKGROUND_WRITE_SIZE,
};

/// The leading part of a record's payload, in the buffer that becomes the record's batch.
pub struct LargePayload {
    pub(crate) batch_bytes: Vec<u8>,
    /// Within `batch_bytes`.
    pub(crate) range: Range<usize>,
    /// Within `batch_bytes`. They are bound once the payload is staged or appended.
    checksum_indexes: Vec<u32>,
    pub(crate) file: Option<StagedFile>,
}

impl LargePayload {
    /// The record's metadata will be padded to `metadata_length`. `capacity` bounds its whole payload.
    pub fn new(metadata_length: usize, capacity: usize) -> Self {
        let offset = BATCH_HEADER_SIZE + RECORD_HEADER_SIZE + metadata_length;
        let mut batch_bytes = Vec::with_capacity(offset + capacity + 2 * BLOCK_SIZE);
        batch_bytes.resize(offset, 0);
        Self { batch_bytes, range: offset..offset, checksum_indexes: Vec::new(), file: None }
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        assert!(self.file.is_none(), "the staged file would lack {} bytes", bytes.len());
        self.batch_bytes.extend_from_slice(bytes);
        self.range.end = self.batch_bytes.len();
    }

    /// See [`crate::RecordBuffer::append_checksum`].
    pub fn append_checksum(&mut self, checksum: u32) {
        self.checksum_indexes.push(self.batch_bytes.len() as u32);
        self.append_bytes(&checksum.to_le_bytes());
    }

    /// Binds the checksums for a batch at `batch_offset`, or reverses that.
    pub(crate) fn toggle_masks(&mut self, seed: ChecksumSeed, batch_offset: u32) {
        for &index in &self.checksum_indexes {
            seed.toggle_mask(&mut self.batch_bytes[index as usize..], batch_offset + index);
        }
    }

    pub fn get_metadata_length(&self) -> usize {
        self.range.start - BATCH_HEADER_SIZE - RECORD_HEADER_SIZE
    }
}

/// An unlisted file. Dropping it recycles or deletes the file.
pub(crate) struct StagedFile {
    directory: Arc<LogDirectory>,
    name: SegmentId,
    length: u32,
    pub seed: ChecksumSeed,
    /// Of the payload.
    pub checksum: u32,
    /// A crash could still give the file a listed name again.
    may_be_listed: bool,
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        if !self.may_be_listed {
            self.directory.release_files_later(vec![(self.name, self.length)]);
        }
    }
}

impl StagedFile {
    /// Swaps the file with that of `segment`, a listed head segment without a batch. Returns false, and
    /// changes nothing, if the volume is full or cannot swap files.
    pub(crate) fn replace_head(mut self, segment: SegmentId) -> Result<bool, LogError> {
        let (directory, file_system) = (&*self.directory, &*self.directory.environment.file_system);
        let (path, listed_length) =
            (directory.get_segment_path(self.name), directory.get_manifest().segments[&segment]);
        let exchange_files = || {
            // Recovery takes a file that is shorter than its listed length for a truncated one.
            if self.length < listed_length {
                let file = file_system.open_for_writing(&path)?;
                file.allocate(listed_length.into()).and_then(|()| file.sync())?;
            }
            file_system.exchange_files(&path, &directory.get_segment_path(segment))
        };
        match exchange_files() {
            Err(error) if error.kind() == io::ErrorKind::Unsupported || is_storage_full(&error) => {
                return Ok(false);
            }
            result => result.with_path(IoAction::Rename, &path)?,
        }
        directory.record_replaced_file(segment);
        self.may_be_listed = true;
        // The swap has happened, so even ENOSPC must not read as "no effect".
        let result = file_system.sync_directory(directory.get_path());
        result.map_err(io::Error::other).with_path(IoAction::Sync, directory.get_path())?;
        directory.extend_listed_length(segment, self.length);
        (self.length, self.may_be_listed) = (listed_length, false);
        Ok(true)
    }
}

impl Log {
    /// Syncs `payload` in a file of its own if the volume has ample space, and if starting a segment for it
    /// wastes little. Blocks.
    pub fn stage_payload(&self, payload: &mut LargePayload) -> Result<(), LogError> {
        let (unused_bytes, next_segment) = {
            let queue = &self.0.state.lock().queue;
            (queue.count_unused_segment_bytes(), queue.get_open_segment().get_successor())
        };
        let (bytes, segment_length) = (&payload.batch_bytes, self.0.get_segment_length(next_segment));
        if bytes.len() <= unused_bytes && 2 * bytes.len() < segment_length {
            return Ok(());
        }
        // Far above any listed number. It is random because the file may be deleted after the log has closed.
        let name = SegmentId::from_sealed_number(1 << 62 | self.environment.scheduler.generate_random() >> 3);
        let length = bytes.len().next_multiple_of(BLOCK_SIZE).max(segment_length);
        let seed = ChecksumSeed::from_bits(name.0);
        payload.toggle_masks(seed, 0);
        let result = self
            .check_free_space(2 * length as u64)
            .and_then(|()| self.write_staged_file(name, &payload.batch_bytes, length));
        if result.is_err() {
            self.discard_file(name);
            payload.toggle_masks(seed, 0);
        }
        match result {
            Ok(()) => {
                payload.file = Some(StagedFile {
                    directory: self.get_directory().clone(),
                    name,
                    length: length as u32,
                    seed,
                    checksum: crc32c::crc32c(&payload.batch_bytes[payload.range.clone()]),
                    may_be_listed: false,
                })
            }
            Err(error) if error.is_storage_full() => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Writes `bytes`, and then zeros up to `length`, as for any head segment.
    fn write_staged_file(&self, name: SegmentId, bytes: &[u8], length: usize) -> Result<(), LogError> {
        let path = &self.get_segment_path(name);
        let file = self.environment.file_system.create_file(path).with_path(IoAction::Create, path)?;
        file.allocate(length as u64).with_path(IoAction::Allocate, path)?;
        let (zeros, mut offset) = (vec![0; BACKGROUND_WRITE_SIZE.min(length)], 0);
        while offset < length {
            let rest = if offset < bytes.len() { &bytes[offset..] } else { &zeros };
            let chunk = &rest[..rest.len().min(BACKGROUND_WRITE_SIZE).min(length - offset)];
            file.write_at(chunk, offset as u64).with_path(IoAction::Write, path)?;
            file.sync().with_path(IoAction::Sync, path)?;
            offset += chunk.len();
        }
        Ok(())
    }
}
