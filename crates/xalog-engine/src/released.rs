//! Which outcomes the node may discard: released XID ranges, and the optional retention period.

use std::sync::Arc;

use xalog_index::{Entry, Value};

use crate::{branch_id::get_transaction_key, range_set::RangeSet, records::Decision};

/// Ranges of transaction keys.
pub type ReleasedRanges = RangeSet;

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
        time < self.expiry_unix_s
            || get_transaction_key(key).is_some_and(|key| self.released.find_range(key).is_some())
    }

    pub fn is_decision_obsolete(&self, decision: &Decision) -> bool {
        self.is_obsolete(decision.id.as_key(), &decision.to_entry(0))
    }
}
