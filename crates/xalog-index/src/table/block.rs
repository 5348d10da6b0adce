//! Data blocks: prefix-compressed records, then the offsets of the restart records, then their count.

use std::ops::Range;

use xalog_platform::prefetch::prefetch_for_read;

use crate::{
    Entry,
    cache::Cacheable,
    entry::{EncodedEntry, read_varint, write_varint},
    key::{compare_keys, find_partition_point, get_common_prefix_length},
    padded_key::PaddedKey,
};

/// Every this many records, a key is stored whole.
pub(super) const RESTART_INTERVAL: usize = 16;
/// Of the two varints that start a record.
const MAX_LENGTHS_SIZE: usize = 16;
const MAX_PREFETCHED_SIZE: usize = 2560;

#[derive(Debug)]
pub(crate) struct MalformedBlock;

#[derive(Default)]
pub(crate) struct BlockBuilder {
    bytes: Vec<u8>,
    restarts: Vec<u32>,
    record_count: usize,
    first_key_length: usize,
}

impl BlockBuilder {
    pub fn is_empty(&self) -> bool {
        self.record_count == 0
    }

    /// Excludes the first key, so that long keys with a common prefix share a block.
    pub fn get_size(&self) -> usize {
        self.bytes.len() - self.first_key_length
    }

    /// `shared_length` is the length of the longest common prefix of `key` and its predecessor.
    #[inline]
    pub fn add(&mut self, key: &[u8], mut shared_length: usize, entry: EncodedEntry<'_>) {
        if self.record_count.is_multiple_of(RESTART_INTERVAL) {
            if self.is_empty() {
                self.first_key_length = key.len();
            }
            self.restarts.push(self.bytes.len() as u32);
            shared_length = 0;
        }
        self.record_count += 1;
        // A copy of a constant length needs no call.
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; MAX_LENGTHS_SIZE]);
        let end = write_varint(&mut self.bytes, start, shared_length as u64);
        let end = write_varint(&mut self.bytes, end, (key.len() - shared_length) as u64);
        self.bytes.truncate(end);
        self.bytes.extend_from_slice(&key[shared_length..]);
        self.bytes.extend_from_slice(entry.0);
    }

    /// Appends the block to `output` and resets the builder.
    pub fn finish(&mut self, output: &mut Vec<u8>) {
        output.append(&mut self.bytes);
        self.restarts.push(self.restarts.len() as u32);
        output.extend(self.restarts.drain(..).flat_map(u32::to_le_bytes));
        self.record_count = 0;
        self.first_key_length = 0;
    }
}

struct Record<'a> {
    shared_length: usize,
    suffix: &'a [u8],
    encoded_entry: &'a [u8],
}

#[inline]
fn read_record<'a>(input: &mut &'a [u8]) -> Option<Record<'a>> {
    let shared_length = read_varint(input)? as usize;
    let suffix_length = read_varint(input)? as usize;
    let suffix = input.split_off(..suffix_length)?;
    Some(Record { shared_length, suffix, encoded_entry: Entry::split_encoded(input)? })
}

/// Reads the record that starts `bytes[records]`. `key` holds the previous key and receives this one.
/// Returns the range of the encoded entry, which ends the record.
#[inline]
pub(crate) fn read_padded_record(
    bytes: &[u8],
    records: Range<usize>,
    key: &mut PaddedKey,
) -> Option<Range<usize>> {
    let mut input = &bytes[records.clone()];
    let record = read_record(&mut input).filter(|record| record.shared_length <= key.len())?;
    let end = records.end - input.len();
    let entry_start = end - record.encoded_entry.len();
    key.replace_suffix(record.shared_length, bytes, entry_start - record.suffix.len(), record.suffix.len());
    Some(entry_start..end)
}

/// Returns the length of a block without its trailer.
pub(crate) fn get_records_length(bytes: &[u8]) -> Option<usize> {
    let (rest, restart_count) = bytes.split_last_chunk()?;
    rest.len().checked_sub(u32::from_le_bytes(*restart_count) as usize * 4)
}

pub(crate) struct Block {
    bytes: Box<[u8]>,
    records_length: usize,
}

impl Cacheable for Block {
    const IS_METADATA: bool = false;

    fn get_memory_bytes(&self) -> usize {
        self.bytes.len()
    }
}

impl Block {
    pub fn decode(bytes: Vec<u8>) -> Option<Self> {
        Some(Self { records_length: get_records_length(&bytes)?, bytes: bytes.into() })
    }

    #[inline]
    fn get_restarts(&self) -> &[[u8; 4]] {
        self.bytes[self.records_length..self.bytes.len() - 4].as_chunks().0
    }

    pub fn get_records_length(&self) -> usize {
        self.records_length
    }

    /// Returns the offsets from the last restart record at or before `offset` to the next one.
    pub fn find_restart_interval(&self, offset: usize) -> Range<usize> {
        let get_offset = |restart: &[u8; 4]| u32::from_le_bytes(*restart) as usize;
        let restarts = self.get_restarts();
        let (earlier, later) =
            restarts.split_at(restarts.partition_point(|restart| get_offset(restart) <= offset));
        earlier.last().map_or(0, get_offset)..later.first().map_or(self.records_length, get_offset)
    }

    /// Returns the offset of the last restart record whose key is at most `key`, or 0.
    pub fn find_restart(&self, key: &[u8]) -> usize {
        let (records, restarts) = (&self.bytes[..self.records_length], self.get_restarts());
        let get_offset = |index: usize| u32::from_le_bytes(restarts[index]) as usize;
        let index = find_partition_point(1, restarts.len(), |index| {
            let record = records.get(get_offset(index)..).and_then(|mut input| read_record(&mut input));
            record.is_some_and(|record| compare_keys(record.suffix, key).is_le())
        });
        if index == 1 { 0 } else { get_offset(index - 1) }
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Entry>, MalformedBlock> {
        // The search would take its cache misses one after another.
        prefetch_for_read(&self.bytes[..self.bytes.len().min(MAX_PREFETCHED_SIZE)]);
        let mut input = &self.bytes[self.find_restart(key)..self.records_length];
        // The length of the common prefix of `key` and the previous record, which is less than `key`.
        let mut matched_length = 0;
        while !input.is_empty() {
            let record = read_record(&mut input).ok_or(MalformedBlock)?;
            if record.shared_length > matched_length {
                continue;
            }
            if record.shared_length < matched_length {
                break;
            }
            let rest = &key[matched_length..];
            let length = get_common_prefix_length(record.suffix, rest);
            match (record.suffix.get(length), rest.get(length)) {
                (None, None) => return Entry::decode(record.encoded_entry).map(Some).ok_or(MalformedBlock),
                (record_byte, key_byte) if record_byte > key_byte => break,
                _ => matched_length += length,
            }
        }
        Ok(None)
    }

    /// Decodes the record at `offset` and advances it. `key` holds the previous key and receives this one.
    #[inline(always)]
    pub fn read_next(&self, offset: &mut usize, key: &mut Vec<u8>) -> Result<Option<Entry>, MalformedBlock> {
        let mut input = self.bytes.get(*offset..self.records_length).ok_or(MalformedBlock)?;
        if input.is_empty() {
            return Ok(None);
        }
        let record = read_record(&mut input)
            .filter(|record| record.shared_length <= key.len())
            .ok_or(MalformedBlock)?;
        key.truncate(record.shared_length);
        key.extend_from_slice(record.suffix);
        *offset = self.records_length - input.len();
        Entry::decode(record.encoded_entry).map(Some).ok_or(MalformedBlock)
    }
}
