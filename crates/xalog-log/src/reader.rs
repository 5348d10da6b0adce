//! Sequential reading of one segment.

use std::{
    mem,
    path::{Path, PathBuf},
    sync::Arc,
};

use xalog_platform::file_system::{File, ReadMode};

use crate::{
    batch::{BATCH_HEADER_SIZE, BLOCK_SIZE, BatchHeader, SegmentTag, copy},
    checksum_seed::ChecksumSeed,
    error::{IoAction, IoContext, LogError, catch_failed_read, retry_failed_read},
    record::Record,
    replication::LogTip,
    segment::{Location, SegmentId},
    tuning::{BACKGROUND_READ_SIZE, MIN_EXACT_READ_SIZE, PREFETCH_DISTANCE, PREFETCH_SIZE, READ_SIZE},
    unbound_values::UNVERIFIABLE_BATCH_REASON,
};

pub struct Batch<'a> {
    pub header: BatchHeader,
    pub location: Location,
    /// The whole batch, with its header and padding.
    pub bytes: &'a [u8],
    path: &'a Path,
}

/// Whether damage to values alone explains a batch's checksum. Only the log's user knows where they are.
pub type ValueDamageCheck = fn(&Batch<'_>) -> bool;

impl<'a> Batch<'a> {
    /// Returns `None` unless `bytes` start with a whole batch that was written for `location`.
    pub fn parse(bytes: &'a [u8], tag: SegmentTag, location: Location) -> Option<Self> {
        let header = BatchHeader::parse(bytes.get(..BLOCK_SIZE)?, tag, location.offset)?;
        Some(Self { header, location, bytes: bytes.get(..header.get_batch_length())?, path: Path::new("") })
    }

    fn get_body(&self) -> &'a [u8] {
        &self.bytes[BATCH_HEADER_SIZE..][..self.header.body_length as usize]
    }

    /// Whether every byte of every record, payloads included, is as it was written.
    pub fn is_intact(&self) -> bool {
        crc32c::crc32c(self.get_body()) == self.header.body_checksum
    }

    /// Whether `differences` account for the whole mismatch of the batch's checksum. Each is an offset in the
    /// segment, and the XOR by which damage has changed a CRC that runs up to there. A CRC is linear, so that
    /// change reaches the batch's checksum shifted by the bytes that follow.
    pub fn is_mismatch_explained(&self, differences: impl Iterator<Item = (u32, u32)>) -> bool {
        let body_end = self.location.offset + BATCH_HEADER_SIZE as u32 + self.header.body_length;
        let shift =
            |(offset, difference)| crc32c::crc32c_combine(difference, 0, (body_end - offset) as usize);
        differences.map(shift).fold(crc32c::crc32c(self.get_body()), |left, right| left ^ right)
            == self.header.body_checksum
    }

    pub fn to_damage_error(&self) -> LogError {
        LogError::from_corruption(self.path, self.location.offset, "batch is damaged")
    }

    /// Whether each record and value that passes its own checksum is the one that was written there.
    pub(crate) fn has_proven_positions(&self, has_only_value_damage: ValueDamageCheck) -> bool {
        self.header.seed != ChecksumSeed::UNBOUND || self.is_intact() || has_only_value_damage(self)
    }

    /// Fails if a value that passes its own checksum could be another value of its key.
    pub fn check_value_positions(&self, has_only_value_damage: ValueDamageCheck) -> Result<(), LogError> {
        let to_error =
            || LogError::from_corruption(self.path, self.location.offset, UNVERIFIABLE_BATCH_REASON);
        self.has_proven_positions(has_only_value_damage).then_some(()).ok_or_else(to_error)
    }

    /// Fails if a record that parses could belong elsewhere, and hide the one that was written here. Without a
    /// seed only the batch's checksum excludes that, or in a head segment the sequence numbers.
    pub fn check_record_positions(&self, has_only_value_damage: ValueDamageCheck) -> Result<(), LogError> {
        if self.has_proven_positions(has_only_value_damage) {
            Ok(())
        } else if self.location.segment.is_head() {
            self.check_records().map(drop)
        } else {
            Err(self.to_damage_error())
        }
    }

    /// Fails if a replay of this batch of a head segment would. A replay reads no value. Returns the tip after it.
    pub fn check_records(&self) -> Result<LogTip, LogError> {
        self.visit_records_in_sequence(self.header.first_sequence, |_| Ok(()))
    }

    /// For a batch of a head segment, whose records must count from `first_sequence`. Returns the tip after it.
    pub(crate) fn visit_records_in_sequence<E: From<LogError>>(
        &self,
        first_sequence: u64,
        mut visitor: impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<LogTip, E> {
        let mut next_sequence = first_sequence;
        for record in self.parse_records() {
            let record = record?;
            if record.sequence != next_sequence {
                return Err(record
                    .to_error(format!("found record {}, expected {next_sequence}", record.sequence))
                    .into());
            }
            next_sequence += 1;
            visitor(record)?;
        }
        Ok(LogTip::new(&self.header, self.location, next_sequence.saturating_sub(1)))
    }

    /// Ends after the first error.
    pub fn parse_records(&self) -> impl Iterator<Item = Result<Record<'a>, LogError>> + use<'a> {
        let (mut rest, path, seed) = (self.get_body(), self.path, self.header.seed);
        let mut location = self.location.advance_by(BATCH_HEADER_SIZE as u32);
        std::iter::from_fn(move || {
            if rest.is_empty() {
                return None;
            }
            let result = Record::parse(rest, location, path, seed);
            let length = result.as_ref().map_or(rest.len() as u32, Record::get_length);
            rest = &rest[length as usize..];
            location = location.advance_by(length);
            Some(result)
        })
    }
}

/// What follows an offset at which no complete batch starts.
pub(crate) struct Remainder {
    /// The segment has a later batch, its copy or a sync stamp, so the one at the offset had been synced.
    pub has_later_batch: bool,
    /// The end of the last block that belongs to a batch of this segment.
    pub written_end: u32,
    /// The batch that belongs at the offset, if its [`copy`] is intact.
    pub copied_batch: Option<(BatchHeader, Vec<u8>)>,
}

pub struct SegmentReader {
    file: Arc<dyn File>,
    path: PathBuf,
    segment: SegmentId,
    tag: SegmentTag,
    /// Rounded down to whole blocks.
    file_length: usize,
    /// Holds `buffered_length` bytes of the file from `buffer_offset`.
    buffer: Vec<u8>,
    buffer_offset: usize,
    buffered_length: usize,
    prefetched_end: usize,
    /// The end of the last read that failed. Nothing before it is read ahead, because a bad sector fails slowly.
    failed_read_end: usize,
    /// Reads [`BACKGROUND_READ_SIZE`] at a time, and nothing ahead.
    pub(crate) is_background: bool,
    /// For [`Self::read_next_batch`]; `None` after the last batch.
    next_offset: Option<u32>,
}

impl SegmentReader {
    pub fn new(file: Arc<dyn File>, path: PathBuf, segment: SegmentId, salt: u64) -> Result<Self, LogError> {
        let file_length = retry_failed_read(|| file.get_length()).with_path(IoAction::Read, &path)?;
        let file_length = file_length.min(u32::MAX.into()) as usize;
        Ok(Self {
            file,
            path,
            segment,
            tag: SegmentTag::new(salt, segment),
            file_length: file_length - file_length % BLOCK_SIZE,
            buffer: Vec::new(),
            buffer_offset: 0,
            buffered_length: 0,
            prefetched_end: 0,
            failed_read_end: 0,
            is_background: false,
            next_offset: Some(0),
        })
    }

    pub fn get_file_length(&self) -> usize {
        self.file_length
    }

    /// Reads and prefetches nothing from `end_offset` on.
    pub(crate) fn limit_length(&mut self, end_offset: u32) {
        self.file_length = self.file_length.min(end_offset as usize);
    }

    /// Buffers `length` bytes at `offset` and up to `read_size` in all. Returns their index in the
    /// buffer, or `None` if the file ends first. Fails only if those `length` bytes are unreadable.
    fn load_range(
        &mut self,
        offset: usize,
        length: usize,
        read_size: usize,
    ) -> Result<Option<usize>, LogError> {
        if offset + length > self.file_length {
            return Ok(None);
        }
        let buffered_end = self.buffer_offset + self.buffered_length;
        if offset < self.buffer_offset || offset + length > buffered_end {
            let mut kept_length = 0;
            if (self.buffer_offset..buffered_end).contains(&offset) {
                kept_length = buffered_end - offset;
                self.buffer.copy_within(offset - self.buffer_offset..self.buffered_length, 0);
            }
            let is_long = length >= MIN_EXACT_READ_SIZE;
            let new_length = if is_long { length + BLOCK_SIZE } else { length.max(kept_length + read_size) };
            let new_length = if offset < self.failed_read_end { length } else { new_length };
            let mut new_length = new_length.min(self.file_length - offset);
            self.buffer.resize(new_length.max(self.buffer.len()), 0);
            (self.buffer_offset, self.buffered_length) = (offset, 0);
            if read_size == READ_SIZE && !self.is_background {
                self.prefetch_range(offset + kept_length, offset + new_length + PREFETCH_DISTANCE);
            }
            let chunk_size = if self.is_background { BACKGROUND_READ_SIZE } else { new_length };
            let mut start = kept_length;
            while start < new_length {
                let mut is_retry = false;
                let read_chunk = || {
                    if mem::replace(&mut is_retry, true) {
                        self.failed_read_end = offset + new_length.min(start + chunk_size);
                        new_length = length.max(start);
                    }
                    let chunk = &mut self.buffer[start..new_length.min(start + chunk_size)];
                    self.file.read_at(chunk, (offset + start) as u64, ReadMode::Blocking)
                };
                retry_failed_read(read_chunk).with_path(IoAction::Read, &self.path)?;
                start += chunk_size;
            }
            self.buffered_length = new_length;
        }
        Ok(Some(offset - self.buffer_offset))
    }

    fn prefetch_range(&mut self, start_offset: usize, end_offset: usize) {
        self.prefetched_end = self.prefetched_end.max(start_offset);
        while self.prefetched_end < end_offset.min(self.file_length) {
            self.file.prefetch_range(self.prefetched_end as u64, PREFETCH_SIZE as u64);
            self.prefetched_end += PREFETCH_SIZE;
        }
    }

    fn load_header(&mut self, offset: u32, read_size: usize) -> Result<Option<BatchHeader>, LogError> {
        let index = self.load_range(offset as usize, BLOCK_SIZE, read_size)?;
        Ok(index.and_then(|index| BatchHeader::parse(&self.buffer[index..], self.tag, offset)))
    }

    /// Reads one block only. Returns `None` unless a valid header is at `offset`.
    pub fn read_header(&mut self, offset: u32) -> Result<Option<BatchHeader>, LogError> {
        self.load_header(offset, BLOCK_SIZE)
    }

    /// Returns `None` unless a valid header is at `offset` and the file holds its whole batch.
    pub fn read_batch(&mut self, offset: u32) -> Result<Option<Batch<'_>>, LogError> {
        let Some(header) = self.load_header(offset, READ_SIZE)? else { return Ok(None) };
        let length = header.get_batch_length();
        Ok(self.load_range(offset as usize, length, READ_SIZE)?.map(|index| Batch {
            header,
            location: Location { segment: self.segment, offset },
            bytes: &self.buffer[index..index + length],
            path: &self.path,
        }))
    }

    /// Iterates over a segment that is known to be complete, so that a missing batch is corruption.
    pub fn read_next_batch(&mut self) -> Result<Option<Batch<'_>>, LogError> {
        let Some(offset) = self.next_offset else { return Ok(None) };
        let Some(header) = self.read_batch(offset)?.map(|batch| batch.header) else {
            return Err(LogError::from_corruption(&self.path, offset, "batch header is damaged or missing"));
        };
        self.next_offset = (!header.ends_segment).then(|| offset + header.get_batch_length() as u32);
        self.read_batch(offset)
    }

    /// The bytes that [`Self::read_next_batch`] will hold in memory, or 0 if it will return no batch.
    pub fn peek_batch_length(&mut self) -> Result<usize, LogError> {
        let header = self.next_offset.map(|offset| self.load_header(offset, READ_SIZE)).transpose()?;
        Ok(header.flatten().map_or(0, |header| header.get_batch_length()))
    }

    /// Reads the whole file and interprets nothing.
    pub fn load_into_page_cache(&mut self) -> Result<(), LogError> {
        let mut offsets = (0..self.file_length).step_by(READ_SIZE);
        offsets.try_for_each(|offset| self.load_range(offset, BLOCK_SIZE, READ_SIZE).map(drop))
    }

    /// With `is_end_proven`, an unreadable block counts as written.
    pub(crate) fn scan_remainder(
        &mut self,
        start_offset: u32,
        is_end_proven: bool,
    ) -> Result<Remainder, LogError> {
        let mut remainder =
            Remainder { has_later_batch: false, written_end: start_offset, copied_batch: None };
        let mut offset = start_offset;
        while offset as usize + BLOCK_SIZE <= self.file_length {
            let result = self.load_range(offset as usize, BLOCK_SIZE, READ_SIZE);
            let Some(index) = catch_failed_read(result, is_end_proven)?.flatten() else {
                offset += BLOCK_SIZE as u32;
                remainder.written_end = remainder.written_end.max(offset);
                continue;
            };
            let block = &self.buffer[index..index + BLOCK_SIZE];
            if offset > start_offset && self.tag.is_sync_stamp(block, offset) {
                remainder.has_later_batch = true;
                break;
            }
            if self.tag.is_in_block(block) {
                let header = BatchHeader::parse(block, self.tag, offset);
                let is_later_write =
                    |block_count| block_count * BLOCK_SIZE < (offset - start_offset) as usize;
                if header.is_some() && self.tag.read_unsynced_block_count(block).is_some_and(is_later_write) {
                    remainder.has_later_batch = true;
                    break;
                }
                let end = offset as usize + header.map_or(BLOCK_SIZE, |header| header.get_batch_length());
                remainder.written_end = remainder.written_end.max(end.min(self.file_length) as u32);
            } else if let Some((batch_offset, header)) =
                copy::parse_header(block, self.tag, start_offset..offset)
            {
                if batch_offset > start_offset {
                    remainder.has_later_batch = true;
                    break;
                }
                if remainder.copied_batch.is_none() {
                    let result = self.read_copy(offset, header.get_batch_length(), start_offset);
                    let bytes = catch_failed_read(result, is_end_proven)?.flatten();
                    remainder.copied_batch = bytes.map(|bytes| (header, bytes));
                }
            }
            offset += BLOCK_SIZE as u32;
        }
        Ok(remainder)
    }

    /// Returns the batch for `batch_offset`, if the `length` bytes at `offset` are an intact copy of it.
    fn read_copy(
        &mut self,
        offset: u32,
        length: usize,
        batch_offset: u32,
    ) -> Result<Option<Vec<u8>>, LogError> {
        let index = self.load_range(offset as usize, length, READ_SIZE)?;
        let location = Location { segment: self.segment, offset: batch_offset };
        let bytes = index.map(|index| copy::toggle_mask(&self.buffer[index..index + length]));
        Ok(bytes
            .filter(|bytes| Batch::parse(bytes, self.tag, location).is_some_and(|batch| batch.is_intact())))
    }
}
