//! Batches without the zeros between their bodies and their closing tags, for the network.

use super::{BATCH_HEADER_SIZE, TAG_SIZE, get_padded_length};
use crate::record::read_u32;

/// Returns the header and body of the batch that starts `bytes`, its padded length, and the remaining bytes.
fn split_content(bytes: &[u8]) -> Option<(&[u8], usize, &[u8])> {
    let body_length = read_u32(bytes.get(..BATCH_HEADER_SIZE)?, 16) as usize;
    let (content, remainder) = bytes.split_at_checked(BATCH_HEADER_SIZE + body_length)?;
    Some((content, get_padded_length(body_length), remainder))
}

/// Returns `None` unless `batches` ends with a whole batch. Verifies no checksum.
pub fn remove_padding(mut batches: &[u8]) -> Option<Vec<u8>> {
    let mut output = Vec::with_capacity(batches.len());
    while !batches.is_empty() {
        let (content, padded_length, _) = split_content(batches)?;
        output.extend_from_slice(content);
        output.extend_from_slice(batches.split_off(..padded_length)?.last_chunk::<TAG_SIZE>()?);
    }
    Some(output)
}

/// Reverses [`remove_padding`]. Returns `None` if `bytes` is truncated, or the result would exceed `max_length`.
pub fn restore_padding(mut bytes: &[u8], max_length: usize) -> Option<Vec<u8>> {
    let mut batches = Vec::new();
    while !bytes.is_empty() {
        let (content, padded_length, remainder) = split_content(bytes)?;
        let end_index = Some(batches.len() + padded_length).filter(|index| *index <= max_length)?;
        bytes = remainder;
        batches.reserve(padded_length);
        batches.extend_from_slice(content);
        batches.resize(end_index - TAG_SIZE, 0);
        batches.extend_from_slice(bytes.split_off(..TAG_SIZE)?);
    }
    Some(batches)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        batch::{BLOCK_SIZE, BatchBuilder},
        format::FORMAT_VERSION,
        record::{RECORD_HEADER_SIZE, RecordBuffer},
        segment::LogPosition,
    };

    fn build_batch(metadata: Option<Vec<u8>>) -> Vec<u8> {
        let mut batch = BatchBuilder::new(1, LogPosition::START.batch, 1, Vec::new());
        if let Some(metadata) = metadata {
            batch.push_record(&RecordBuffer::from_metadata(metadata), 1);
        }
        batch.finish(1, FORMAT_VERSION)
    }

    #[test]
    fn batches_with_any_padding_are_restored() {
        for length in 0..=BLOCK_SIZE {
            let batches = [build_batch(Some(vec![length as u8; length])), build_batch(None)].concat();
            let bytes = remove_padding(&batches).unwrap();
            assert_eq!(bytes.len(), 2 * (BATCH_HEADER_SIZE + TAG_SIZE) + RECORD_HEADER_SIZE + length);
            assert_eq!(restore_padding(&bytes, batches.len() - 1), None);
            assert_eq!(restore_padding(&bytes, batches.len()), Some(batches));
        }
    }

    #[test]
    fn a_truncated_batch_is_refused() {
        let batch = build_batch(Some(vec![7; 100]));
        let bytes = remove_padding(&batch).unwrap();
        assert!((1..batch.len()).all(|length| remove_padding(&batch[..length]).is_none()));
        assert!((1..bytes.len()).all(|length| restore_padding(&bytes[..length], usize::MAX).is_none()));
    }
}
