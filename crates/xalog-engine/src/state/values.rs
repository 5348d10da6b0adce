//! Reads and verifies the values that index entries point at.

use xalog_index::{Entry, Index, IndexError, Key, Value};
use xalog_log::{Location, Log, LogDirectory, LogError, ReadError, SegmentId};
use xalog_platform::file_system::ReadMode;

use crate::{
    error::StoreError,
    format::{
        keys::describe_key,
        records::{VALUE_CHECKSUM_SIZE, split_stored_value},
        value_damage::has_only_value_damage,
    },
};

pub enum ReadFailure {
    WouldBlock,
    /// The value is in a batch that is not written yet. It is once this record is durable.
    NotWritten(u64),
    /// The cleaner has moved the value.
    SegmentRemoved,
    DamagedValue(LogError),
    Store(StoreError),
}

impl From<IndexError> for ReadFailure {
    fn from(error: IndexError) -> Self {
        match error {
            IndexError::WouldBlock => Self::WouldBlock,
            error => Self::Store(error.into()),
        }
    }
}

impl From<ReadError> for ReadFailure {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::WouldBlock => Self::WouldBlock,
            ReadError::SegmentRemoved => Self::SegmentRemoved,
            ReadError::Failed(error) if error.is_resource_exhausted() => Self::Store(error.into()),
            ReadError::Failed(error) => Self::DamagedValue(error),
        }
    }
}

pub fn get_value_length(entry: Entry) -> usize {
    if let Value::Location { length, .. } = entry.value { length as usize } else { 0 }
}

/// Whether `stored`, a checksum and a value, is what was written for `key` at `location`.
#[inline]
pub fn verify_stored_value(
    directory: &LogDirectory,
    key: &[u8],
    stored: &[u8],
    location: Location,
    mode: ReadMode,
) -> Result<bool, ReadError> {
    directory.verify_mask(location, stored, split_stored_value(key, stored).1, mode, has_only_value_damage)
}

/// Reads and verifies the value at a synced location.
pub fn read_stored_value(
    directory: &LogDirectory,
    key: &[u8],
    value: Value,
    mode: ReadMode,
) -> Result<Vec<u8>, ReadFailure> {
    let Value::Location { segment, offset, length } = value else {
        return Err(ReadFailure::Store(StoreError::IndexDamaged(format!(
            "key {} has no location",
            describe_key(key)
        ))));
    };
    let location = Location { segment: SegmentId(segment), offset };
    let mut stored = vec![0; length as usize + VALUE_CHECKSUM_SIZE as usize];
    directory.read_at(location, &mut stored, mode)?;
    if !verify_stored_value(directory, key, &stored, location, mode)? {
        let reason = format!("checksum mismatch in the value of key {}", describe_key(key));
        let path = directory.get_segment_path(location.segment);
        return Err(ReadFailure::DamagedValue(LogError::from_corruption(&path, offset, reason)));
    }
    stored.drain(..VALUE_CHECKSUM_SIZE as usize);
    Ok(stored)
}

/// Reads values from the value cache, the unsynced batches or the segments.
pub struct ValueReader<'a> {
    pub log: &'a Log,
    pub index: &'a Index,
    /// The entries are a snapshot's. The current index has newer values, and the cache is kept for those.
    pub is_for_snapshot: bool,
}

impl ValueReader<'_> {
    /// Reads the value that `entry` points at. The caller's lock keeps the key's value the same,
    /// but the cleaner may move it.
    pub fn read_value(
        &self,
        key: &Key,
        mut entry: Entry,
        mode: ReadMode,
    ) -> Result<Option<Vec<u8>>, ReadFailure> {
        loop {
            let Value::Location { segment, offset, length } = entry.value else { return Ok(None) };
            if let Some(value) = self.index.get_cached_value(key, entry.value) {
                return Ok(Some(value));
            }
            let location = Location { segment: SegmentId(segment), offset };
            let is_unsynced = entry.version > self.log.get_durable_sequence() && location.segment.is_head();
            if is_unsynced && location >= self.log.get_synced_end() {
                // Waiting for the sync would limit a key that one-phase commits update to one update per sync.
                let value = self.log.read_unsynced(location.advance_by(VALUE_CHECKSUM_SIZE), length as usize);
                return value.map(Some).ok_or(ReadFailure::NotWritten(entry.version));
            }
            match read_stored_value(self.log, key, entry.value, mode) {
                result if self.is_for_snapshot => return result.map(Some),
                Err(ReadFailure::SegmentRemoved) => match self.index.get(key, mode)? {
                    Some(moved) if moved == entry => {
                        let reason =
                            format!("key {} points at the removed {}", describe_key(key), location.segment);
                        return Err(ReadFailure::Store(StoreError::IndexDamaged(reason)));
                    }
                    Some(moved) => entry = moved,
                    None => return Ok(None),
                },
                result => {
                    return result.inspect(|value| self.index.cache_value(key, entry.value, value)).map(Some);
                }
            }
        }
    }
}

pub fn parse_counter(key: &[u8], value: Option<Vec<u8>>) -> Result<i64, String> {
    value.map_or(Ok(0), |value| value.try_into().map(i64::from_be_bytes)).map_err(|value| {
        format!("key {} has a value of {} bytes, but a counter has 8", describe_key(key), value.len())
    })
}
