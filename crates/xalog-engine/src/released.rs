//! Which outcomes the node may discard: released XID ranges, and the optional retention period.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use xalog_index::{Entry, Key, Value};

use crate::{branch_id::get_transaction_key, keys::KeyRange, records::Decision};

/// Maps start to end, both transaction keys. The ranges neither overlap nor touch.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReleasedRanges(BTreeMap<Key, Key>);

impl ReleasedRanges {
    pub fn get_range_count(&self) -> usize {
        self.0.len()
    }

    fn find_at_or_before(&self, key: &[u8]) -> Option<(&Key, &Key)> {
        // A `Key` compares inline, and a slice with a call of `memcmp`.
        self.0.range(..=Key::from(key)).next_back()
    }

    /// Returns the start and end of the range that contains `transaction_key`.
    pub fn find_range(&self, transaction_key: &[u8]) -> Option<(&Key, &Key)> {
        self.find_at_or_before(transaction_key).filter(|(_, end)| transaction_key < &end[..])
    }

    pub fn covers(&self, range: &KeyRange) -> bool {
        self.find_range(&range.start).is_some_and(|(_, end)| range.end <= *end)
    }

    /// Whether inserting `range` would merge it with another.
    pub fn touches(&self, range: &KeyRange) -> bool {
        self.find_at_or_before(&range.end).is_some_and(|(_, end)| range.start <= *end)
    }

    pub fn insert(&mut self, mut range: KeyRange) {
        while self.touches(&range) {
            let start = self.find_at_or_before(&range.end).expect("a range touches").0.clone();
            let end = self.0.remove(&start).expect("the range was just found");
            range = KeyRange { start: start.min(range.start), end: end.max(range.end) };
        }
        self.0.insert(range.start, range.end);
    }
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
        time < self.expiry_unix_s
            || get_transaction_key(key).is_some_and(|key| self.released.find_range(key).is_some())
    }

    pub fn is_decision_obsolete(&self, decision: &Decision) -> bool {
        self.is_obsolete(decision.id.as_key(), &decision.to_entry(0))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn ranges_match_a_bitmap_and_stay_merged() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let (mut ranges, mut expected) = (ReleasedRanges::default(), [false; 64]);
            for _ in 0..12 {
                let start = random.random_range(0..56u8);
                let end = start + random.random_range(1..8);
                ranges.insert(KeyRange { start: Key::from(&[start][..]), end: Key::from(&[end][..]) });
                expected[start.into()..end.into()].fill(true);
                let actual: Vec<bool> = (0..64).map(|key| ranges.find_range(&[key]).is_some()).collect();
                assert_eq!(actual, expected);
                assert_eq!(
                    ranges.get_range_count(),
                    expected.chunk_by(bool::eq).filter(|run| run[0]).count()
                );
            }
        }
    }
}
