//! Which outcomes the node may discard: released XID ranges, and the optional retention period.

use std::sync::Arc;

use xalog_index::{Entry, Value};
use xalog_proto::COORDINATOR_FORMAT_ID;

use crate::format::{branch_id::get_transaction_key, range_set::RangeSet, records::Decision};

/// Ranges of transaction keys.
pub type ReleasedRanges = RangeSet;

/// `key` and `time_unix_s` are those of an outcome.
pub fn is_expired(key: &[u8], time_unix_s: u32, expiry_unix_s: u32) -> bool {
    time_unix_s < expiry_unix_s && !key[1..].starts_with(&COORDINATOR_FORMAT_ID.to_be_bytes())
}

/// A snapshot of the rule for discarding outcomes.
#[derive(Clone)]
pub struct OutcomeFilter {
    pub released: Arc<ReleasedRanges>,
    /// Outcomes from before this time have expired.
    pub expiry_unix_s: u32,
}

impl OutcomeFilter {
    /// False for every entry that is not an outcome.
    pub fn is_obsolete(&self, key: &[u8], entry: &Entry) -> bool {
        let Value::Outcome { time, .. } = entry.value else { return false };
        is_expired(key, time, self.expiry_unix_s)
            || get_transaction_key(key).is_some_and(|key| self.released.find_range(key).is_some())
    }

    pub fn is_decision_obsolete(&self, decision: &Decision) -> bool {
        self.is_obsolete(decision.id.as_key(), &decision.to_entry(0))
    }
}
