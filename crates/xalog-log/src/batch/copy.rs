//! A second copy of the newest batch, for a log without mirrors.
//!
//! After a power loss, nothing may prove the sync of the last batch, and damage to it then looks like a torn write.
//! So its sync also covers a copy at the far end of its segment. An intact copy is always safe to adopt: it only
//! completes a write that had begun. A copy is masked, so that it never passes for a batch or a torn tail.

use std::ops::Range;

use super::{BATCH_HEADER_SIZE, BLOCK_SIZE, BatchHeader, SegmentTag};
use crate::tuning::MAX_COPIED_BATCH_LENGTH;

const MASK: u8 = 0x5a;

/// Turns a batch into its copy, and back.
pub(crate) fn toggle_mask(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().map(|byte| byte ^ MASK).collect()
}

/// Returns the header in `block`, if that starts a copy of the batch at `batch_offset`.
pub(crate) fn parse_header(block: &[u8], tag: SegmentTag, batch_offset: u32) -> Option<BatchHeader> {
    let header: [u8; BATCH_HEADER_SIZE] = std::array::from_fn(|index| block[index] ^ MASK);
    BatchHeader::parse(&header, tag, batch_offset)
}

/// Where the copy of `batch` goes in a file of `file_length`. It spares the sync stamp after `batch`, and
/// `previous_copy`, which is needed until `batch` is synced. `None` if there is no room, or the batch is too long.
pub(crate) fn choose_range(
    batch: &Range<u64>,
    previous_copy: &Range<u64>,
    file_length: u64,
) -> Option<Range<u64>> {
    let (length, file_end) = (batch.end - batch.start, file_length - file_length % BLOCK_SIZE as u64);
    let end = if previous_copy.end + length <= file_end { file_end } else { previous_copy.start };
    let start = end.checked_sub(length)?;
    (length <= MAX_COPIED_BATCH_LENGTH && start > batch.end).then_some(start..end)
}
