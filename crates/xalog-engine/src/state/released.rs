//! Which outcomes the node may discard: released XID ranges, the expiry threshold, and the optional retention period.
//!
//! The expiry threshold of ordered IDs is stored as a range that starts at the empty global transaction ID, which no
//! request can name. So it is logged, replicated, cleaned and rebuilt as a release is, and absorbs the ranges below it.
//! Its end is a bare time, and thus touches no range of longer IDs.

use std::sync::Arc;

use xalog_index::{Entry, Key, Value};
use xalog_proto::{ORDERED_FORMAT_ID, OutcomeExpiry};

use crate::format::{
    branch_id::{PREFIX_LENGTH, get_format_id, get_transaction_key},
    keys::{KeyRange, OUTCOME_SPACE},
    range_set::RangeSet,
    records::Decision,
};

/// Ranges of transaction keys.
pub type ReleasedRanges = RangeSet;

/// Why the outcomes of a transaction may be missing.
#[derive(Clone, Copy, PartialEq)]
pub enum Coverage {
    Released,
    Expired { threshold_ms: u64 },
}

impl Coverage {
    /// A branch may stay in doubt until the expiry threshold has passed its XID. Its siblings still need its outcome.
    pub fn includes_outcome(self, decision_time_unix_s: u32) -> bool {
        match self {
            Self::Released => true,
            Self::Expired { threshold_ms } => u64::from(decision_time_unix_s) < threshold_ms / 1000,
        }
    }
}

/// The ordered IDs whose start time is below `time_unix_ms`.
pub fn to_ordered_range(time_unix_ms: u64) -> KeyRange {
    let start = Key::from_parts(&[&[OUTCOME_SPACE], &ORDERED_FORMAT_ID.to_be_bytes()]);
    KeyRange { end: Key::from_parts(&[&start, &time_unix_ms.to_be_bytes()]), start }
}

/// `bound` is that of a range of ordered IDs.
pub fn decode_bound_time_ms(bound: &[u8]) -> u64 {
    bound.get(PREFIX_LENGTH..).and_then(<[u8]>::first_chunk).copied().map_or(0, u64::from_be_bytes)
}

impl ReleasedRanges {
    pub fn find_coverage(&self, transaction_key: &[u8]) -> Option<Coverage> {
        let (start, end) = self.find_range(transaction_key)?;
        Some(match start.len() {
            PREFIX_LENGTH => Coverage::Expired { threshold_ms: decode_bound_time_ms(end) },
            _ => Coverage::Released,
        })
    }

    pub fn get_expiry_threshold_ms(&self) -> Option<u64> {
        self.find_range(&to_ordered_range(0).start).map(|(_, end)| decode_bound_time_ms(end))
    }
}

/// Whether `outcome_retention` has ended for an outcome with this `key` and `time_unix_s`.
pub fn is_expired(key: &[u8], time_unix_s: u32, expiry_unix_s: u32) -> bool {
    time_unix_s < expiry_unix_s
        && OutcomeExpiry::from_format_id(get_format_id(key)) == OutcomeExpiry::AfterRetention
}

/// An immutable copy of the rule for discarding outcomes.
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
        let Some(transaction_key) = get_transaction_key(key) else { return false };
        is_expired(key, time, self.expiry_unix_s)
            || self
                .released
                .find_coverage(transaction_key)
                .is_some_and(|coverage| coverage.includes_outcome(time))
    }

    pub fn is_decision_obsolete(&self, decision: &Decision) -> bool {
        self.is_obsolete(decision.id.as_key(), &decision.to_entry(0))
    }
}
