//! The range of XIDs in a `ReleaseOutcomes` request.

use xalog_index::Key;

use crate::{
    format::{branch_id::BranchId, keys::KeyRange},
    request_error::RequestError,
    xa::expiry_threshold::parse_start_time_ms,
};

/// A bound that follows the longest ID is one byte longer than it.
const MAX_RELEASE_BOUND_LENGTH: usize = 65;

/// Returns the lowest XID of a range, and its transaction keys.
pub(super) fn parse_release_bounds(
    format_id: i32,
    start_id: &[u8],
    end_id: &[u8],
) -> Result<(BranchId, KeyRange), RequestError> {
    RequestError::check_limit("start_id length", start_id.len(), MAX_RELEASE_BOUND_LENGTH)?;
    RequestError::check_limit("end_id length", end_id.len(), MAX_RELEASE_BOUND_LENGTH)?;
    if format_id == -1 {
        return Err(RequestError::from_invalid_argument("format_id is -1, which is the null XID"));
    }
    if start_id.is_empty() || start_id >= end_id {
        let (start_id, end_id) = (hex::encode(start_id), hex::encode(end_id));
        let message = format!(
            "start_id 0x{start_id} and end_id 0x{end_id} must both be set, with start_id below end_id"
        );
        return Err(RequestError::from_invalid_argument(message));
    }
    let [first, end] = [start_id, end_id].map(|bound| BranchId::from_parts(format_id, bound, &[]));
    if parse_start_time_ms(&first)? != parse_start_time_ms(&end)? {
        let message = format!("start_id {first} and end_id {end} are ordered IDs with different start times");
        return Err(RequestError::from_invalid_argument(message));
    }
    let range =
        KeyRange { start: Key::from(first.get_transaction_key()), end: Key::from(end.get_transaction_key()) };
    Ok((first, range))
}
