//! The child list of a root or partition: a lower bound of each child's keys, and its extent.

use serde::{Deserialize, Serialize};

use crate::key::{abbreviate_key, compare_keys, find_partition_point, get_common_prefix_length};

/// Locates a block and identifies its contents. A parent stores the checksums of its children, so a
/// block of another table, or of another offset, fails its check.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub offset: u64,
    pub length: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Fences {
    /// Common to all fence keys.
    prefix: crate::Key,
    #[serde(with = "serde_bytes")]
    suffixes: Box<[u8]>,
    suffix_ends: Box<[u32]>,
    pub extents: Box<[Extent]>,
    /// Lets most searches finish without reading `suffixes`.
    #[serde(skip)]
    abbreviations: Box<[u64]>,
}

impl Fences {
    /// `children` is sorted and not empty.
    pub fn new(children: &[(crate::Key, Extent)]) -> Self {
        let first_key = &children[0].0;
        let prefix_length = get_common_prefix_length(first_key, &children[children.len() - 1].0);
        let mut suffixes = Vec::new();
        let append_suffix = |(key, _): &(crate::Key, Extent)| {
            suffixes.extend_from_slice(&key[prefix_length..]);
            suffixes.len() as u32
        };
        Self {
            prefix: first_key[..prefix_length].into(),
            suffix_ends: children.iter().map(append_suffix).collect(),
            suffixes: suffixes.into(),
            extents: children.iter().map(|(_, extent)| *extent).collect(),
            abbreviations: Box::default(),
        }
    }

    /// Validates deserialized fences and prepares them for `find_child`.
    pub fn validate(mut self) -> Option<Self> {
        let is_valid = self.suffix_ends.len() == self.extents.len()
            && self.suffix_ends.is_sorted()
            && *self.suffix_ends.last()? as usize == self.suffixes.len();
        if !is_valid {
            return None;
        }
        self.abbreviations =
            (0..self.extents.len()).map(|index| abbreviate_key(self.get_suffix(index))).collect();
        Some(self)
    }

    fn get_suffix(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.suffix_ends[previous]);
        &self.suffixes[start as usize..self.suffix_ends[index] as usize]
    }

    /// The lowest key that child `index` may have.
    pub fn get_key(&self, index: usize) -> crate::Key {
        crate::Key::from_parts(&[&self.prefix, self.get_suffix(index)])
    }

    /// Returns the index of the last child whose fence is at most `key`, or 0.
    #[inline]
    pub fn find_child(&self, key: &[u8]) -> usize {
        let length = get_common_prefix_length(key, &self.prefix);
        if length < self.prefix.len() {
            return if key.get(length) < self.prefix.get(length) { 0 } else { self.extents.len() - 1 };
        }
        let suffix = &key[length..];
        let abbreviation = abbreviate_key(suffix);
        let mut end = self.abbreviations.partition_point(|other| *other <= abbreviation);
        if end > 0 && self.abbreviations[end - 1] == abbreviation {
            let start = self.abbreviations[..end].partition_point(|other| *other < abbreviation);
            end = find_partition_point(start, end, |index| {
                compare_keys(self.get_suffix(index), suffix).is_le()
            });
        }
        end.saturating_sub(1)
    }

    /// Whether `key` is less than every key of the children after `index`. It may be false anyway.
    #[inline]
    pub fn is_before_next_child(&self, index: usize, key: &[u8]) -> bool {
        let length = self.prefix.len();
        index + 1 == self.extents.len()
            || (get_common_prefix_length(key, &self.prefix) == length
                && compare_keys(&key[length..], self.get_suffix(index + 1)).is_lt())
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.prefix.len() + self.suffixes.len() + self.extents.len() * (size_of::<Extent>() + 4 + 8)
    }
}
