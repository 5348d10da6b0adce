//! A second copy of the newest batch, for a log without followers.
//!
//! After a power loss, nothing may prove the sync of the last batch, and damage to it then looks like a torn write.
//! So its sync also covers a copy at the far end of its segment. An intact copy is always safe to adopt: it only
//! completes a write that had begun. A copy is masked, so that it never passes for a batch or a torn tail.
//!
//! Like a header, a copy proves the sync of every batch before its own. The log is therefore never cut before a
//! batch that has one, which would leave a copy of a discarded history behind.

use std::ops::Range;

use super::{BATCH_HEADER_SIZE, BLOCK_SIZE, BatchHeader, SegmentTag};
use crate::{
    record::read_u64,
    tuning::{MAX_COPIED_BATCH_LENGTH, MAX_COPY_ROOM_DIVISOR, MIN_COPY_ROOM},
};

const MASK: u8 = 0x5a;

/// Turns a batch into its copy, and back.
pub(crate) fn toggle_mask(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().map(|byte| byte ^ MASK).collect()
}

/// If `block` starts a copy of a batch at one of `batch_offsets`, returns that offset and the batch's header.
pub(crate) fn parse_header(
    block: &[u8],
    tag: SegmentTag,
    batch_offsets: Range<u32>,
) -> Option<(u32, BatchHeader)> {
    let header: [u8; BATCH_HEADER_SIZE] = std::array::from_fn(|index| block[index] ^ MASK);
    if read_u64(&header, 0) != tag.0 {
        return None;
    }
    // Only the header's checksum knows the offset.
    batch_offsets
        .step_by(BLOCK_SIZE)
        .find_map(|offset| Some((offset, BatchHeader::parse(&header, tag, offset)?)))
}

/// The bytes that a segment of `segment_length` needs for one more batch of about `batch_length`: one length for the
/// batch, and three for the two copies and the gap that [`choose_range`] may leave after them.
pub(crate) fn estimate_room(batch_length: usize, segment_length: usize) -> usize {
    (4 * batch_length).max(MIN_COPY_ROOM).min(segment_length / MAX_COPY_ROOM_DIVISOR)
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
