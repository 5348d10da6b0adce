//! Batch framing. A batch is the unit of writing and syncing.
//!
//! It fills whole blocks, so a torn write cannot damage an earlier batch. It is written only after
//! every earlier batch is synced, so a valid header proves that everything before it was durable.
//! A follower writes several at once, and each of its headers excludes the earlier ones from that proof.

pub(crate) mod copy;
pub mod padding;
#[cfg(feature = "generator")]
pub mod sparse_writer;

use std::ops::Range;

use crate::{
    checksum_seed::ChecksumSeed,
    format::{TEST_FORMAT_VERSION, get_supported_formats},
    large_payload::{LargePayload, StagedFile},
    record::{Record, RecordBuffer, read_u32, read_u64},
    segment::{Location, SegmentId},
};

pub const BLOCK_SIZE: usize = 4096;
/// Tag (8), header checksum (4), body checksum (4), body length (4), flag and seed (4), first
/// sequence number (8), incarnation (8).
pub const BATCH_HEADER_SIZE: usize = 40;
const TAG_SIZE: usize = 8;
const FLAG_ENDS_SEGMENT: u32 = 1;
const SEED_SHIFT: u32 = 1;
/// Offsets have 32 bits.
const MAX_SEGMENT_BLOCK_COUNT: u64 = (1 << u32::BITS) / BLOCK_SIZE as u64;

/// Starts and ends every batch of one segment. The bytes that a recycled file still holds have
/// another segment's tag, so they never parse.
#[derive(Clone, Copy)]
pub struct SegmentTag(u64);

impl SegmentTag {
    pub fn new(salt: u64, segment: SegmentId) -> Self {
        // An odd multiplier is a bijection, so no two segments of a store share a tag. The top bit
        // keeps a tag distinct from zero-filled space.
        Self(salt ^ segment.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1 << 63)
    }

    /// Whether `block` is the first or the last block of a batch of this segment.
    pub fn is_in_block(self, block: &[u8]) -> bool {
        self.read_unsynced_block_count(block).is_some() || read_u64(block, BLOCK_SIZE - TAG_SIZE) == self.0
    }

    /// Returns how many blocks before `header` were written together with it. A header's tag is XORed with that
    /// count. `None` if `header` lacks this tag.
    pub(crate) fn read_unsynced_block_count(self, header: &[u8]) -> Option<usize> {
        let block_count = read_u64(header, 0) ^ self.0;
        (block_count < MAX_SEGMENT_BLOCK_COUNT).then_some(block_count as usize)
    }

    /// `header` must be valid, and stays so.
    pub(crate) fn write_unsynced_block_count(self, header: &mut [u8], offset: u32, block_count: usize) {
        let mask = read_u32(header, 8) ^ self.compute_header_checksum(header, offset);
        header[..TAG_SIZE].copy_from_slice(&(self.0 ^ block_count as u64).to_le_bytes());
        let checksum = self.compute_header_checksum(header, offset) ^ mask;
        header[8..12].copy_from_slice(&checksum.to_le_bytes());
    }

    /// Returns the block that follows a batch from its sync until the next batch overwrites it at `offset`.
    pub(crate) fn encode_sync_stamp(self, offset: u32) -> [u8; BLOCK_SIZE] {
        let mut block = [0; BLOCK_SIZE];
        block[..TAG_SIZE].copy_from_slice(&(!self.0).to_le_bytes());
        block[TAG_SIZE..][..4].copy_from_slice(&offset.to_le_bytes());
        block
    }

    /// Whether `block`, which is at `offset`, proves that the segment was synced up to there.
    pub(crate) fn is_sync_stamp(self, block: &[u8], offset: u32) -> bool {
        read_u64(block, 0) == !self.0 && read_u32(block, TAG_SIZE) == offset
    }

    /// Of every batch of the segment that is not staged.
    pub(crate) fn get_seed(self) -> ChecksumSeed {
        ChecksumSeed::from_bits(self.0)
    }

    fn compute_header_checksum(self, header: &[u8], offset: u32) -> u32 {
        let unsynced_block_count = (read_u64(header, 0) ^ self.0) as u32;
        let prefix_checksum = crc32c::crc32c_append(offset, &self.0.to_le_bytes()) ^ unsynced_block_count;
        let checksum = crc32c::crc32c_append(prefix_checksum, &header[12..BATCH_HEADER_SIZE]);
        // A follower of an earlier release must not confirm a batch whose records it cannot verify.
        if read_seed(header) == ChecksumSeed::UNBOUND { checksum } else { !checksum }
    }
}

/// What a batch of `format` XORs into its header checksum.
fn get_checksum_mask(format: u32) -> u32 {
    match format {
        ..=4 => 0,
        5 => 0x3333_3333,
        TEST_FORMAT_VERSION => 0x5555_5555,
        _ => 0x0F0F_0F0F,
    }
}

fn read_seed(header: &[u8]) -> ChecksumSeed {
    ChecksumSeed(read_u32(header, 20) >> SEED_SHIFT)
}

fn get_padded_length(body_length: usize) -> usize {
    (BATCH_HEADER_SIZE + body_length + TAG_SIZE).next_multiple_of(BLOCK_SIZE)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BatchHeader {
    /// In a head segment: the sequence number after the last one that was synced before this batch.
    pub first_sequence: u64,
    pub incarnation: u64,
    pub ends_segment: bool,
    pub body_length: u32,
    pub body_checksum: u32,
    /// The earliest active format that permits this batch.
    pub format: u32,
    pub seed: ChecksumSeed,
}

impl BatchHeader {
    /// `block` is the block at `offset` of the segment.
    pub fn parse(block: &[u8], tag: SegmentTag, offset: u32) -> Option<Self> {
        tag.read_unsynced_block_count(block)?;
        let mask = read_u32(block, 8) ^ tag.compute_header_checksum(block, offset);
        get_supported_formats().find(|format| get_checksum_mask(*format) == mask).map(|format| Self {
            format,
            body_checksum: read_u32(block, 12),
            body_length: read_u32(block, 16),
            ends_segment: read_u32(block, 20) & FLAG_ENDS_SEGMENT != 0,
            seed: read_seed(block),
            first_sequence: read_u64(block, 24),
            incarnation: read_u64(block, 32),
        })
    }

    pub fn get_batch_length(&self) -> usize {
        get_padded_length(self.body_length as usize)
    }
}

/// A batch under construction, whose location is already fixed.
pub(crate) struct BatchBuilder {
    pub start: Location,
    pub first_sequence: u64,
    pub ends_segment: bool,
    tag: SegmentTag,
    pub seed: ChecksumSeed,
    bytes: Vec<u8>,
    /// The range of a staged [`LargePayload`] in `bytes`, and its checksum.
    pub staged_payload: Option<(Range<usize>, u32)>,
    /// Has that range, at the offsets that it has in `bytes`.
    pub staged_file: Option<Box<StagedFile>>,
}

impl BatchBuilder {
    /// `buffer` only lends its capacity.
    pub fn new(salt: u64, start: Location, first_sequence: u64, mut buffer: Vec<u8>) -> Self {
        let tag = SegmentTag::new(salt, start.segment);
        buffer.clear();
        buffer.resize(BATCH_HEADER_SIZE, 0);
        Self {
            start,
            first_sequence,
            ends_segment: false,
            tag,
            seed: tag.get_seed(),
            bytes: buffer,
            staged_payload: None,
            staged_file: None,
        }
    }

    /// The batch must be empty, and takes over the buffer of `payload`.
    pub fn push_large_record(
        &mut self,
        record: &RecordBuffer,
        sequence: u64,
        mut payload: LargePayload,
    ) -> Location {
        assert_eq!(self.get_body_length(), 0, "the batch would lose its records");
        assert!(payload.file.is_none() || self.start.offset == 0, "a staged payload must start a segment");
        match &payload.file {
            Some(file) => {
                (self.seed, self.staged_payload) = (file.seed, Some((payload.range.clone(), file.checksum)))
            }
            None => payload.toggle_masks(self.seed, self.start.offset),
        }
        record.write_around_payload(&mut payload, sequence);
        (self.bytes, self.staged_file) = (payload.batch_bytes, payload.file.map(Box::new));
        self.bind_checksums(BATCH_HEADER_SIZE, payload.range.end, record.get_checksum_offsets());
        self.start.advance_by(BATCH_HEADER_SIZE as u32)
    }

    /// Binds the checksum of the record at `record_index` of the batch, and those at `offsets` from `payload_index`.
    #[inline]
    fn bind_checksums(&mut self, record_index: usize, payload_index: usize, offsets: &[u32]) {
        for index in offsets.iter().map(|offset| payload_index + *offset as usize).chain([record_index]) {
            self.seed.toggle_mask(&mut self.bytes[index..], self.start.offset + index as u32);
        }
    }

    pub fn get_body_length(&self) -> usize {
        self.bytes.len() - BATCH_HEADER_SIZE
    }

    /// The offset at which the batch would end with `extra_length` more bytes of records.
    pub fn get_end_offset(&self, extra_length: usize) -> usize {
        self.start.offset as usize + get_padded_length(self.get_body_length() + extra_length)
    }

    /// The bytes so far. The header is not filled in yet.
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn push_record(&mut self, record: &RecordBuffer, sequence: u64) -> Location {
        self.push_with_payload(record, sequence, &[], record.get_checksum_offsets())
    }

    /// Pushes `record` as if its payload had been extended by `payload`. The whole payload has unbound checksums
    /// at `checksum_offsets`.
    #[inline]
    pub fn push_with_payload(
        &mut self,
        record: &RecordBuffer,
        sequence: u64,
        payload: &[u8],
        checksum_offsets: &[u32],
    ) -> Location {
        let index = self.bytes.len();
        record.write_with_payload(&mut self.bytes, sequence, payload);
        self.bind_checksums(index, index + record.get_payload_offset() as usize, checksum_offsets);
        self.start.advance_by(index as u32)
    }

    /// The payload of `record` has checksums at `checksum_offsets`. One that is invalid stays so.
    pub fn push_copy(&mut self, record: &Record<'_>, checksum_offsets: &[u32]) -> Location {
        // With the padding, because growing again would copy a large record.
        self.bytes.reserve(record.get_length() as usize + 2 * BLOCK_SIZE);
        let (index, buffer) = (self.bytes.len(), RecordBuffer::from_metadata(record.metadata.to_vec()));
        let location = self.push_with_payload(&buffer, record.sequence, record.payload, checksum_offsets);
        for offset in checksum_offsets.iter().map(|offset| record.get_payload_offset() + offset) {
            record
                .seed
                .toggle_mask(&mut self.bytes[index + offset as usize..], record.location.offset + offset);
        }
        location
    }

    pub fn finish(self, incarnation: u64, format: u32) -> Vec<u8> {
        let tag = self.tag;
        let body_length = self.get_body_length();
        let mut bytes = self.bytes;
        let body_checksum = match self.staged_payload {
            None => crc32c::crc32c(&bytes[BATCH_HEADER_SIZE..]),
            Some((range, checksum)) => {
                let prefix_checksum = crc32c::crc32c(&bytes[BATCH_HEADER_SIZE..range.start]);
                crc32c::crc32c_append(
                    crc32c::crc32c_combine(prefix_checksum, checksum, range.len()),
                    &bytes[range.end..],
                )
            }
        };
        let flags = self.seed.0 << SEED_SHIFT | if self.ends_segment { FLAG_ENDS_SEGMENT } else { 0 };
        bytes[..8].copy_from_slice(&tag.0.to_le_bytes());
        bytes[12..16].copy_from_slice(&body_checksum.to_le_bytes());
        bytes[16..20].copy_from_slice(&(body_length as u32).to_le_bytes());
        bytes[20..24].copy_from_slice(&flags.to_le_bytes());
        bytes[24..32].copy_from_slice(&self.first_sequence.to_le_bytes());
        bytes[32..40].copy_from_slice(&incarnation.to_le_bytes());
        let header_checksum =
            tag.compute_header_checksum(&bytes, self.start.offset) ^ get_checksum_mask(format);
        bytes[8..12].copy_from_slice(&header_checksum.to_le_bytes());
        bytes.resize(get_padded_length(body_length) - TAG_SIZE, 0);
        bytes.extend_from_slice(&tag.0.to_le_bytes());
        bytes
    }
}
