//! Walks the records of a segment from any of them on, in constant memory beside one record's metadata.
//!
//! Unlike [`crate::SegmentReader`], it reads only the parts of a batch that its caller asks for, and bypasses a full
//! page cache.

use std::path::Path;

use serde::{Deserialize, Serialize};
use xalog_platform::file_system::{DirectRead, ReadMode, with_loaded_ranges};

use crate::{
    batch::{BATCH_HEADER_SIZE, BLOCK_SIZE, BatchHeader, SegmentTag},
    directory::LogDirectory,
    record::{RECORD_HEADER_SIZE, Record},
    segment::{Location, SegmentId},
};

/// The default is the first record of a segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPosition {
    batch_offset: u32,
    /// From the start of the batch's body.
    body_offset: u32,
}

/// Each method returns `None` if bytes are unreadable or damaged, or if the first position was invalid.
pub struct RecordWalk<'a> {
    directory: &'a LogDirectory,
    segment: SegmentId,
    /// Nothing is read ahead beyond it.
    end_offset: usize,
    read_size: usize,
    position: RecordPosition,
    /// Of the batch at `position`, once it is read.
    header: Option<BatchHeader>,
    /// Of the record at `position`, once it is read.
    record_length: u32,
    buffer: Vec<u8>,
    buffer_offset: usize,
    read_bytes: usize,
}

impl<'a> RecordWalk<'a> {
    pub fn new(
        directory: &'a LogDirectory,
        segment: SegmentId,
        position: RecordPosition,
        end_offset: u32,
        read_size: usize,
    ) -> Self {
        Self {
            directory,
            segment,
            end_offset: end_offset as usize,
            read_size,
            position,
            header: None,
            record_length: 0,
            buffer: Vec::new(),
            buffer_offset: 0,
            read_bytes: 0,
        }
    }

    /// A later walk can start here.
    pub fn get_position(&self) -> RecordPosition {
        self.position
    }

    pub fn get_read_bytes(&self) -> usize {
        self.read_bytes
    }

    pub fn is_buffered(&self, offset: usize, length: usize) -> bool {
        offset >= self.buffer_offset && offset + length <= self.buffer_offset + self.buffer.len()
    }

    fn load_range(&mut self, offset: usize, length: usize, read_size: usize) -> Option<&[u8]> {
        if !self.is_buffered(offset, length) {
            // This also bounds the allocation for a damaged length.
            let block_end = self.end_offset.next_multiple_of(BLOCK_SIZE);
            if offset + length > block_end {
                return None;
            }
            let start = offset - offset % BLOCK_SIZE;
            let end = (offset + length).max(start + read_size).next_multiple_of(BLOCK_SIZE).min(block_end);
            let location = Location { segment: self.segment, offset: start as u32 };
            let read = self.directory.plan_direct_read(self.segment, location.offset..end as u32);
            self.buffer.resize(end - start, 0);
            (self.buffer_offset, self.read_bytes) = (start, self.read_bytes + end - start);
            let result = with_loaded_ranges(&mut DirectRead::load_all(read.into_iter()), || {
                self.directory.read_at(location, &mut self.buffer, ReadMode::Blocking)
            });
            result.inspect_err(|_| self.buffer.clear()).ok()?;
        }
        Some(&self.buffer[offset - self.buffer_offset..][..length])
    }

    /// Reads ahead.
    pub fn read_range(&mut self, offset: usize, length: usize) -> Option<&[u8]> {
        self.load_range(offset, length, self.read_size)
    }

    /// Returns the record at the position, without its payload. The caller reads nothing between its metadata and
    /// `next_needed_offset`.
    pub fn read_record(&mut self, next_needed_offset: u32) -> Option<Record<'_>> {
        let tag = SegmentTag::new(self.directory.identity.salt, self.segment);
        // The walk of a later page resumes inside a batch or a record, where reading ahead would be in vain.
        let is_resuming = self.read_bytes == 0 && self.position != RecordPosition::default();
        let choose_read_size = |walk: &Self, offset: usize| {
            let is_near = offset + walk.read_size / 8 >= next_needed_offset as usize;
            if is_resuming && !is_near { 0 } else { walk.read_size }
        };
        let header = loop {
            let offset = self.position.batch_offset;
            let header = match self.header {
                Some(header) => header,
                None => {
                    let block = self.load_range(
                        offset as usize,
                        BLOCK_SIZE,
                        choose_read_size(self, offset as usize),
                    )?;
                    BatchHeader::parse(block, tag, offset)?
                }
            };
            if self.position.body_offset < header.body_length {
                break *self.header.insert(header);
            }
            let batch_offset = offset.checked_add(header.get_batch_length() as u32)?;
            (self.position, self.header) = (RecordPosition { batch_offset, body_offset: 0 }, None);
        };
        let offset =
            self.position.batch_offset as usize + BATCH_HEADER_SIZE + self.position.body_offset as usize;
        let read_size = choose_read_size(self, offset);
        let (metadata_length, payload_length) =
            Record::peek_lengths(self.load_range(offset, RECORD_HEADER_SIZE, read_size)?);
        let length = RECORD_HEADER_SIZE + metadata_length + payload_length;
        if self.position.body_offset as usize + length > header.body_length as usize {
            return None;
        }
        self.record_length = length as u32;
        let location = Location { segment: self.segment, offset: offset as u32 };
        let bytes = self.load_range(offset, RECORD_HEADER_SIZE + metadata_length, read_size)?;
        Record::parse_metadata(bytes, location, Path::new(""), header.seed).ok()
    }

    /// Moves past the record that [`Self::read_record`] has returned.
    pub fn skip_record(&mut self) {
        self.position.body_offset += std::mem::take(&mut self.record_length);
    }
}
