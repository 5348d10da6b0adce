//! Record framing.
//!
//! A record's checksum covers its frame and metadata but not its payload. The payload holds values
//! that carry their own checksums, so that a damaged value does not make its neighbours unreadable.

use std::path::Path;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    batch::BATCH_HEADER_SIZE, checksum_seed::ChecksumSeed, error::LogError, large_payload::LargePayload,
    segment::Location,
};

/// Checksum (4), metadata length (4), payload length (4), sequence number (8).
pub const RECORD_HEADER_SIZE: usize = 20;
pub(crate) const CHECKSUM_SIZE: usize = 4;
const TRUNCATION_REASON: &str = "record extends past the end of its batch";

pub(crate) fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(bytes[offset..offset + 4].try_into().expect("the slice has 4 bytes"))
}

pub(crate) fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(bytes[offset..offset + 8].try_into().expect("the slice has 8 bytes"))
}

/// A record that is encoded before the log's mutex is taken. It lacks only its sequence number and position.
pub struct RecordBuffer {
    /// Metadata, then payload.
    bytes: Vec<u8>,
    metadata_length: usize,
    metadata_checksum: u32,
    /// From the start of the payload.
    checksum_offsets: SmallVec<[u32; 8]>,
}

impl RecordBuffer {
    /// Encodes `metadata` with postcard. `capacity` is a hint for the size of the whole record.
    pub fn encode(metadata: &impl Serialize, capacity: usize) -> Self {
        let bytes = Vec::with_capacity(capacity);
        Self::from_metadata(postcard::to_extend(metadata, bytes).expect("encoding into memory cannot fail"))
    }

    /// For [`crate::Log::append_with_payload`]. Pads `metadata` with zeros, which decoding ignores.
    pub fn encode_for_payload(metadata: &impl Serialize, payload: &LargePayload) -> Self {
        let mut bytes = vec![0; payload.get_metadata_length()];
        postcard::to_slice(metadata, &mut bytes).expect("metadata_length is an upper bound");
        Self::from_metadata(bytes)
    }

    pub fn from_metadata(bytes: Vec<u8>) -> Self {
        Self {
            metadata_length: bytes.len(),
            metadata_checksum: crc32c::crc32c(&bytes),
            bytes,
            checksum_offsets: SmallVec::new(),
        }
    }

    pub fn extend_payload(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    /// Extends the payload by `checksum`, which the log binds to its position; see [`ChecksumSeed`].
    pub fn append_checksum(&mut self, checksum: u32) {
        self.checksum_offsets.push((self.bytes.len() - self.metadata_length) as u32);
        self.extend_payload(&checksum.to_le_bytes());
    }

    pub(crate) fn get_checksum_offsets(&self) -> &[u32] {
        &self.checksum_offsets
    }

    /// The distance from the start of the record to its payload.
    pub fn get_payload_offset(&self) -> u32 {
        (RECORD_HEADER_SIZE + self.metadata_length) as u32
    }

    pub fn get_length(&self) -> usize {
        RECORD_HEADER_SIZE + self.bytes.len()
    }

    #[inline]
    pub(crate) fn encode_header(
        &self,
        sequence: u64,
        extra_payload_length: usize,
    ) -> [u8; RECORD_HEADER_SIZE] {
        let payload_length = self.bytes.len() - self.metadata_length + extra_payload_length;
        let mut header = [0; RECORD_HEADER_SIZE];
        header[4..8].copy_from_slice(&(self.metadata_length as u32).to_le_bytes());
        header[8..12].copy_from_slice(&(payload_length as u32).to_le_bytes());
        header[12..].copy_from_slice(&sequence.to_le_bytes());
        let checksum = crc32c::crc32c_append(self.metadata_checksum, &header[4..]);
        header[..4].copy_from_slice(&checksum.to_le_bytes());
        header
    }

    /// Writes the record as if its payload started with `payload`, into the buffer of `payload`.
    pub(crate) fn write_around_payload(&self, payload: &mut LargePayload, sequence: u64) {
        let (metadata, own_payload) = self.bytes.split_at(self.metadata_length);
        let (header, metadata_space) =
            payload.batch_bytes[BATCH_HEADER_SIZE..payload.range.start].split_at_mut(RECORD_HEADER_SIZE);
        header.copy_from_slice(&self.encode_header(sequence, payload.range.len()));
        metadata_space.copy_from_slice(metadata);
        payload.batch_bytes.extend_from_slice(own_payload);
    }

    /// Writes the record as if its payload had been extended by `extra_payload`.
    #[inline]
    pub(crate) fn write_with_payload(&self, output: &mut Vec<u8>, sequence: u64, extra_payload: &[u8]) {
        output.extend_from_slice(&self.encode_header(sequence, extra_payload.len()));
        output.extend_from_slice(&self.bytes);
        output.extend_from_slice(extra_payload);
    }
}

/// A record read from a segment. Its metadata is verified; its payload is not.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub sequence: u64,
    pub location: Location,
    pub metadata: &'a [u8],
    pub payload: &'a [u8],
    /// Of its batch.
    pub seed: ChecksumSeed,
    /// The segment file, for error messages.
    pub path: &'a Path,
}

impl<'a> Record<'a> {
    /// Parses the record at the start of `bytes`, which were read from `location`.
    pub fn parse(
        bytes: &'a [u8],
        location: Location,
        path: &'a Path,
        seed: ChecksumSeed,
    ) -> Result<Self, LogError> {
        let record = Self::parse_metadata(bytes, location, path, seed)?;
        let payload = bytes[record.get_payload_offset() as usize..].get(..Self::peek_lengths(bytes).1);
        Ok(Self { payload: payload.ok_or_else(|| record.to_error(TRUNCATION_REASON))?, ..record })
    }

    /// The unverified lengths of the metadata and of the payload, from the first [`RECORD_HEADER_SIZE`] bytes.
    pub(crate) fn peek_lengths(header: &[u8]) -> (usize, usize) {
        (read_u32(header, 4) as usize, read_u32(header, 8) as usize)
    }

    /// [`Self::parse`] for `bytes` that may end after the metadata. The result has no payload.
    pub(crate) fn parse_metadata(
        bytes: &'a [u8],
        location: Location,
        path: &'a Path,
        seed: ChecksumSeed,
    ) -> Result<Self, LogError> {
        let corrupted = |reason| LogError::from_corruption(path, location.offset, reason);
        let truncated = || corrupted(TRUNCATION_REASON);
        let (header, rest) = bytes.split_at_checked(RECORD_HEADER_SIZE).ok_or_else(truncated)?;
        let metadata = rest.get(..Self::peek_lengths(header).0).ok_or_else(truncated)?;
        let checksum = crc32c::crc32c_append(crc32c::crc32c(metadata), &header[4..]);
        if checksum ^ seed.compute_mask(location.offset) != read_u32(header, 0) {
            return Err(corrupted("record checksum mismatch"));
        }
        Ok(Self { sequence: read_u64(header, 12), location, metadata, payload: &[], seed, path })
    }

    /// The inverse of [`RecordBuffer::encode`].
    pub fn decode<T: Deserialize<'a>>(&self) -> Result<T, LogError> {
        postcard::from_bytes(self.metadata)
            .map_err(|error| self.to_error(format!("undecodable record: {error}")))
    }

    pub fn to_error(&self, reason: impl ToString) -> LogError {
        LogError::from_corruption(self.path, self.location.offset, reason)
    }

    /// The distance from the start of the record to its payload.
    pub fn get_payload_offset(&self) -> u32 {
        (RECORD_HEADER_SIZE + self.metadata.len()) as u32
    }

    pub fn get_length(&self) -> u32 {
        self.get_payload_offset() + self.payload.len() as u32
    }
}
