//! Under access rules, keeps one application from taking the last released ranges that a store may have.
//!
//! A range has no owner, so the counts are only in memory. See `journal/bugs/applications-share-the-released-ranges.md`.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use xalog_access::{Ownership, Permissions, Subject};
use xalog_proto::ErrorCode;

use crate::request_error::RequestError;

/// This fraction of `max_released_range_count` is the reserve.
const RESERVE_DIVISOR: usize = 8;

/// The ranges that each subject has added since the store last had its whole reserve.
#[derive(Default)]
pub struct RangeShares(Mutex<HashMap<Arc<Subject>, usize>>);

impl RangeShares {
    /// Counts a range that makes the total `range_count`, which is at most `limit`. Fails if the caller's application
    /// has already added more of the reserve than would remain.
    pub(super) fn admit_range(
        &self,
        permissions: &Permissions,
        range_count: usize,
        limit: usize,
    ) -> Result<(), RequestError> {
        let (mut counts, free_count) = (self.0.lock(), limit - range_count);
        if free_count >= limit / RESERVE_DIVISOR {
            counts.clear();
            return Ok(());
        }
        let own_counts =
            counts.iter().filter(|(owner, _)| permissions.find_ownership(owner) != Ownership::Foreign);
        let own_count: usize = own_counts.map(|(_, count)| count).sum();
        if own_count > free_count {
            let message = format!(
                "released range count would be {range_count}, and this application has added {own_count} of the last \
                 ones; the rest of the limit of {limit} is reserved for other applications"
            );
            return Err(RequestError::new(ErrorCode::Overloaded, message));
        }
        *counts.entry(permissions.get_subject().clone()).or_default() += 1;
        Ok(())
    }
}
