//! A set of keys, stored as merged ranges.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xalog_index::Key;

use crate::format::keys::KeyRange;

/// Maps start to end. The ranges neither overlap nor touch. Checkpoints store this type.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RangeSet(BTreeMap<Key, Key>);

impl RangeSet {
    pub fn get_range_count(&self) -> usize {
        self.0.len()
    }

    fn find_at_or_before(&self, key: &[u8]) -> Option<(&Key, &Key)> {
        // A `Key` compares inline, and a slice with a call of `memcmp`.
        self.0.range(..=Key::from(key)).next_back()
    }

    /// Returns the start and end of the range that contains `key`.
    pub fn find_range(&self, key: &[u8]) -> Option<(&Key, &Key)> {
        self.find_at_or_before(key).filter(|(_, end)| key < &end[..])
    }

    /// Removes and returns the range that contains `key`.
    pub fn take_range(&mut self, key: &Key) -> Option<KeyRange> {
        let start = self.find_range(key)?.0.clone();
        self.0.remove_entry(&start).map(|(start, end)| KeyRange { start, end })
    }

    /// The set covers `range`.
    pub fn remove(&mut self, range: &KeyRange) {
        let KeyRange { start, end } = self.take_range(&range.start).expect("the set covers the range");
        let rests = [(start, range.start.clone()), (range.end.clone(), end)];
        self.0.extend(rests.into_iter().filter(|(start, end)| start < end));
    }

    /// Returns the parts of `range` that are in the set, in ascending order. `range` is not empty.
    pub fn list_overlaps(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = KeyRange> {
        let first_start = self.find_range(&range.start).map_or(&range.start, |(start, _)| start);
        self.0.range::<Key, _>(first_start..&range.end).map(|(start, end)| KeyRange {
            start: start.max(&range.start).clone(),
            end: end.min(&range.end).clone(),
        })
    }

    /// Returns the start of each range that starts in `range`, in ascending order. `range` is not empty.
    pub fn list_starts(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = &Key> {
        self.0.range::<Key, _>(&range.start..&range.end).map(|(start, _)| start)
    }

    /// Returns the lowest part of `range` that is not in the set.
    pub fn find_missing_range(&self, range: &KeyRange) -> Option<KeyRange> {
        let start = self.find_range(&range.start).map_or(&range.start, |(_, end)| end);
        (*start < range.end).then(|| {
            let end = self.0.range::<Key, _>(start..&range.end).next().map_or(&range.end, |(start, _)| start);
            KeyRange { start: start.clone(), end: end.clone() }
        })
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

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn ranges_match_a_bitmap_and_stay_merged() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let (mut ranges, mut expected) = (RangeSet::default(), [false; 64]);
            for _ in 0..12 {
                let start = random.random_range(0..56u8);
                let end = start + random.random_range(1..8);
                let to_range =
                    |start, end| KeyRange { start: Key::from(&[start][..]), end: Key::from(&[end][..]) };
                let (range, keys) = (to_range(start, end), Vec::from_iter(start..end));
                let list_parts = |is_present| {
                    let is_member = move |key: &u8| expected[usize::from(*key)];
                    keys.chunk_by(move |left, right| is_member(left) == is_member(right))
                        .filter(move |part| is_member(&part[0]) == is_present)
                        .map(|part| to_range(part[0], part[0] + part.len() as u8))
                };
                assert!(ranges.list_overlaps(&range).eq(list_parts(true)));
                assert_eq!(ranges.find_missing_range(&range), list_parts(false).next());
                ranges.insert(range);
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
