//! The two encodings that the cleaner handles for every row, without copying keys or allocating.

use serde_bytes::Bytes;
use xalog_log::Record;

use crate::format::records::{LockedKey, LogRecord, RelocatedRow, VALUE_CHECKSUM_SIZE};

pub type BorrowedRow<'a> = RelocatedRow<&'a Bytes>;

/// The variant of [`LogRecord`], the fields of a vote before its keys, and their count.
type PrepareHeader<'a> = (u32, &'a Bytes, i64, &'a Bytes, usize);
const PREPARE_VARIANT: u32 = 0;

/// Replaces `keys` by those of a prepare record. Returns `None` for any other record, and for one whose
/// keys or payload [`crate::format::records::decode_record`] would refuse.
pub fn decode_prepared_keys<'a>(record: &Record<'a>, keys: &mut Vec<LockedKey<&'a [u8]>>) -> Option<()> {
    let ((PREPARE_VARIANT, .., key_count), mut rest) =
        postcard::take_from_bytes::<PrepareHeader>(record.metadata).ok()?
    else {
        return None;
    };
    keys.clear();
    let mut payload_length = 0;
    for _ in 0..key_count {
        let locked: LockedKey<&[u8]>;
        (locked, rest) = postcard::take_from_bytes(rest).ok()?;
        if let Some(length) = locked.access.get_value_length() {
            payload_length += u64::from(length) + u64::from(VALUE_CHECKSUM_SIZE);
        }
        keys.push(Some(locked).filter(|locked| !locked.key.is_empty())?);
    }
    (payload_length == record.payload.len() as u64).then_some(())
}

/// The rows of one [`LogRecord::Rows`].
#[derive(Default)]
pub struct EncodedRows {
    bytes: Vec<u8>,
    row_count: usize,
}

impl EncodedRows {
    pub fn is_empty(&self) -> bool {
        self.row_count == 0
    }

    pub fn add_row(&mut self, row: &BorrowedRow<'_>) {
        postcard::to_io(row, &mut self.bytes).expect("encoding into memory cannot fail");
        self.row_count += 1;
    }

    /// Keeps the capacity.
    pub fn clear_rows(&mut self) {
        self.bytes.clear();
        self.row_count = 0;
    }

    pub fn to_metadata(&self) -> Vec<u8> {
        let mut metadata =
            postcard::to_allocvec(&LogRecord::Rows(Vec::new())).expect("encoding into memory cannot fail");
        // The count of zero.
        metadata.pop();
        postcard::to_io(&self.row_count, &mut metadata).expect("encoding into memory cannot fail");
        metadata.extend_from_slice(&self.bytes);
        metadata
    }
}

/// `metadata` must be a result of [`EncodedRows::to_metadata`].
pub fn decode_rows(metadata: &[u8]) -> Vec<BorrowedRow<'_>> {
    let (_variant, rows): (u32, _) = postcard::from_bytes(metadata).expect("to_metadata encoded the rows");
    rows
}

#[cfg(test)]
mod tests {
    use std::{path::Path, sync::Arc};

    use xalog_index::Key;
    use xalog_log::LogPosition;

    use super::*;
    use crate::format::{
        branch_id::BranchId,
        records::{Access, PrepareRecord},
    };

    #[test]
    fn encoded_rows_equal_the_encoding_of_their_record() {
        let create_row = |number: u32| RelocatedRow {
            key: Key::from(&vec![7; number as usize][..]),
            version: 1 << (number % 64),
            length: number.checked_sub(100),
        };
        let (rows, mut encoded): (Vec<_>, _) = ((0..200).map(create_row).collect(), EncodedRows::default());
        for RelocatedRow { key, version, length } in &rows {
            encoded.add_row(&RelocatedRow { key: Bytes::new(key), version: *version, length: *length });
        }
        assert_eq!(postcard::to_allocvec(&decode_rows(&encoded.to_metadata())), postcard::to_allocvec(&rows));
        assert_eq!(Ok(encoded.to_metadata()), postcard::to_allocvec(&LogRecord::Rows(rows)));
    }

    #[test]
    fn only_a_prepare_record_with_its_whole_payload_yields_its_keys() {
        let decode_keys = |content: &LogRecord, payload: &[u8]| {
            let (metadata, mut keys) = (&postcard::to_allocvec(content).unwrap(), Vec::new());
            let (location, path) = (LogPosition::START.batch, Path::new(""));
            decode_prepared_keys(&Record { sequence: 1, location, metadata, payload, path }, &mut keys)?;
            Some(keys.iter().map(|locked| locked.key.to_vec()).collect::<Vec<_>>())
        };
        let keys = [(b"a", Access::Shared), (b"b", Access::Put { length: 3, replaced: None })];
        let prepare = LogRecord::Prepare(Arc::new(PrepareRecord {
            id: BranchId::from_parts(1, b"transaction", b"branch"),
            time_unix_ms: 1 << 40,
            coordinator_context: b"context".to_vec(),
            keys: keys.map(|(key, access)| LockedKey { key: key[..].into(), access }).into(),
            ranges: Vec::new(),
        }));
        assert_eq!(decode_keys(&prepare, &[0; 7]), Some(vec![b"a".to_vec(), b"b".to_vec()]));
        assert_eq!(decode_keys(&prepare, &[0; 6]), None);
        assert_eq!(decode_keys(&LogRecord::Update { decision: None, writes: Vec::new() }, &[]), None);
    }
}
