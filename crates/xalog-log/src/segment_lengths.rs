//! The list of a manifest's segments. A store of 3 TB has 70,000, and periodic checks of space must not walk them.

use std::{
    collections::{BTreeMap, btree_map},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::{Deref, DerefMut},
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize};

use crate::segment::SegmentId;

/// A copy-on-write map, whose aggregates are computed at most once after each change.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SegmentLengths(Arc<Version>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Version {
    lengths: BTreeMap<SegmentId, u32>,
    #[serde(skip)]
    aggregates: Aggregates,
}

#[derive(Clone, Debug, Default)]
struct Aggregates {
    total_bytes: OnceLock<u64>,
    max_length: OnceLock<u32>,
    digest: OnceLock<u64>,
}

impl SegmentLengths {
    pub fn get_total_bytes(&self) -> u64 {
        *self.0.aggregates.total_bytes.get_or_init(|| self.values().copied().map(u64::from).sum())
    }

    pub fn get_max_length(&self) -> u32 {
        *self.0.aggregates.max_length.get_or_init(|| self.values().copied().max().unwrap_or(0))
    }

    /// Never 0. Another build may compute another digest of the same list.
    pub fn get_digest(&self) -> u64 {
        *self
            .0
            .aggregates
            .digest
            .get_or_init(|| BuildHasherDefault::<DefaultHasher>::new().hash_one(&**self).max(1))
    }

    /// The segments that `other` lacks.
    pub fn list_difference<'a, V>(
        &'a self,
        other: &'a BTreeMap<SegmentId, V>,
    ) -> impl Iterator<Item = SegmentId> {
        let mut other_segments = other.keys().peekable();
        self.keys().copied().filter(move |segment| {
            while other_segments.next_if(|other| *other < segment).is_some() {}
            other_segments.peek() != Some(&segment)
        })
    }

    /// Whether one is an unchanged clone of the other.
    pub fn is_same_version(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Deref for SegmentLengths {
    type Target = BTreeMap<SegmentId, u32>;

    fn deref(&self) -> &Self::Target {
        &self.0.lengths
    }
}

impl DerefMut for SegmentLengths {
    fn deref_mut(&mut self) -> &mut Self::Target {
        let version = Arc::make_mut(&mut self.0);
        version.aggregates = Aggregates::default();
        &mut version.lengths
    }
}

impl PartialEq for SegmentLengths {
    fn eq(&self, other: &Self) -> bool {
        self.is_same_version(other) || **self == **other
    }
}

impl Eq for SegmentLengths {}

impl FromIterator<(SegmentId, u32)> for SegmentLengths {
    fn from_iter<T: IntoIterator<Item = (SegmentId, u32)>>(entries: T) -> Self {
        BTreeMap::from_iter(entries).into()
    }
}

impl From<BTreeMap<SegmentId, u32>> for SegmentLengths {
    fn from(lengths: BTreeMap<SegmentId, u32>) -> Self {
        Self(Arc::new(Version { lengths, aggregates: Aggregates::default() }))
    }
}

impl<'a> IntoIterator for &'a SegmentLengths {
    type Item = (&'a SegmentId, &'a u32);
    type IntoIter = btree_map::Iter<'a, SegmentId, u32>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_updates_the_aggregates_of_only_that_clone() {
        let get_totals = |lengths: &SegmentLengths| (lengths.get_total_bytes(), lengths.get_max_length());
        let original = SegmentLengths::from_iter([(SegmentId(1), 10), (SegmentId(2), 30)]);
        let mut clone = original.clone();
        let digest = clone.get_digest();
        assert_eq!(get_totals(&clone), (40, 30));
        assert!(clone.is_same_version(&original));

        clone.remove(&SegmentId(2));
        assert!(!clone.is_same_version(&original));
        assert_eq!((get_totals(&clone), get_totals(&original)), ((10, 10), (40, 30)));
        assert_ne!(clone.get_digest(), digest);

        clone.insert(SegmentId(2), 30);
        assert_eq!((get_totals(&clone), clone.get_digest()), ((40, 30), digest));
    }

    #[test]
    fn the_encoding_is_that_of_the_map() {
        let lengths = SegmentLengths::from_iter([(SegmentId(1), 10), (SegmentId(2), 30)]);
        assert_eq!(postcard::to_stdvec(&lengths).unwrap(), [2, 1, 10, 2, 30]);
    }
}
