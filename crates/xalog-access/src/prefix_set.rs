//! The keys that start with one of several prefixes.

use itertools::Itertools;
use xalog_proto::compute_prefix_end;

/// Ascending ranges that do not touch. An empty end means no upper bound, as in a scan.
#[derive(Debug, Default)]
pub(crate) struct PrefixSet(Vec<(Vec<u8>, Vec<u8>)>);

impl PrefixSet {
    pub fn new<'a>(prefixes: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut ranges: Vec<(Vec<u8>, Vec<u8>)> = Vec::new();
        for prefix in prefixes.into_iter().sorted() {
            match ranges.last_mut() {
                Some((_, end)) if end.is_empty() || prefix < &end[..] => {}
                Some((_, end)) if prefix == &end[..] => *end = compute_prefix_end(prefix),
                _ => ranges.push((prefix.to_vec(), compute_prefix_end(prefix))),
            }
        }
        Self(ranges)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The end of the last range that starts at or below `key`.
    fn find_end(&self, key: &[u8]) -> Option<&[u8]> {
        let index = self.0.partition_point(|(start, _)| &start[..] <= key).checked_sub(1)?;
        Some(&self.0[index].1)
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.find_end(key).is_some_and(|end| end.is_empty() || key < end)
    }

    /// Whether it has every key in `[start_key, end_key)`. An empty `end_key` means no upper bound.
    pub fn contains_range(&self, start_key: &[u8], end_key: &[u8]) -> bool {
        let is_bounded = !end_key.is_empty();
        (is_bounded && start_key >= end_key)
            || self.find_end(start_key).is_some_and(|end| end.is_empty() || (is_bounded && end_key <= end))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    #[test]
    fn keys_and_ranges_agree_with_a_comparison_of_each_key() {
        let list_keys = |bytes: &[u8], max_length| -> Vec<Vec<u8>> {
            (0..=max_length)
                .flat_map(|length| vec![bytes.to_vec(); length].into_iter().multi_cartesian_product())
                .collect()
        };
        // Any range between two bounds that leaves the prefixes contains one of these keys outside them.
        let (bounds, keys) = (list_keys(&[0, 1, 2, 255], 2), list_keys(&[0, 1, 2, 3, 255], 3));
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let prefix_count = random.random_range(0..5);
            let prefixes = bounds.choose_multiple(&mut random, prefix_count).collect_vec();
            let set = PrefixSet::new(prefixes.iter().map(|prefix| &prefix[..]));
            let has_prefix = |key: &Vec<u8>| prefixes.iter().any(|prefix| key.starts_with(prefix));
            for key in &keys {
                assert_eq!(set.contains_key(key), has_prefix(key), "{key:?} in {prefixes:?}");
            }
            for (start, end) in bounds.iter().cartesian_product(&bounds) {
                let expected =
                    keys.iter().filter(|key| start <= *key && (end.is_empty() || *key < end)).all(has_prefix);
                assert_eq!(set.contains_range(start, end), expected, "{start:?}..{end:?} in {prefixes:?}");
            }
        }
    }
}
