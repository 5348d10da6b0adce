//! Orders the history's files by the last head segment whose records need them.
//!
//! The cleaner removes segments in any order, and a reader needs every one after its position. It also needs the vote
//! of each decision there, which may be in a much older segment. Those are few, so the manifest lists them.

use std::collections::BTreeMap;

use crate::{manifest::Manifest, segment::SegmentId};

/// With a segment's file name, the manifest property with the number of the last head segment that needs it.
const PROPERTY_PREFIX: &str = "needed-until-";

/// A reference to the previous head segment is not, because that is the next to expire anyway.
pub(super) fn is_late(head: SegmentId, segment: SegmentId) -> bool {
    !segment.is_head() || segment.get_number() + 1 < head.get_number()
}

#[derive(Clone, Default, PartialEq)]
pub(super) struct LateReferences(BTreeMap<SegmentId, u64>);

impl LateReferences {
    pub fn from_manifest(manifest: &Manifest) -> Self {
        let parse_property = |(name, value): (&String, &String)| {
            Some((SegmentId::from_file_name(name.strip_prefix(PROPERTY_PREFIX)?)?, value.parse().ok()?))
        };
        Self(manifest.properties.iter().filter_map(parse_property).collect())
    }

    pub fn is_stored_in(&self, manifest: &Manifest) -> bool {
        *self == Self::from_manifest(manifest)
    }

    pub fn add_reference(&mut self, head: SegmentId, segment: SegmentId) {
        self.raise_number(segment, head.get_number());
    }

    fn raise_number(&mut self, segment: SegmentId, head_number: u64) {
        let number = self.0.entry(segment).or_default();
        *number = head_number.max(*number);
    }

    /// Afterwards both have the references of either, to segments that are listed or kept. Those of `manifest` may be
    /// a leader's.
    pub fn merge_with_manifest(&mut self, manifest: &mut Manifest, is_kept: impl Fn(SegmentId) -> bool) {
        for (segment, number) in Self::from_manifest(manifest).0 {
            self.raise_number(segment, number);
        }
        self.0.retain(|segment, _| manifest.segments.contains_key(segment) || is_kept(*segment));
        manifest.properties.retain(|name, _| !name.starts_with(PROPERTY_PREFIX));
        let properties = self
            .0
            .iter()
            .map(|(segment, number)| (format!("{PROPERTY_PREFIX}{segment}"), number.to_string()));
        manifest.properties.extend(properties);
    }

    /// Returns an index of `segments`, which are in the order of their removal.
    pub fn find_least_needed(
        &self,
        segments: impl Iterator<Item = SegmentId>,
        next_head_number: u64,
    ) -> usize {
        let mut max_number = 0;
        let numbers = segments.map(|segment| {
            let number = match self.0.get(&segment) {
                // It belongs to a discarded history.
                _ if segment.is_head() && segment.get_number() >= next_head_number => 0,
                Some(number) => *number,
                None if segment.is_head() => segment.get_number(),
                // Its votes have moved on, or an earlier release has decided them before its removal.
                None => max_number,
            };
            max_number = max_number.max(number);
            number
        });
        numbers.enumerate().min_by_key(|(_, number)| *number).map_or(0, |(index, _)| index)
    }
}
