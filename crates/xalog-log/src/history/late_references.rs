//! Orders the history's files by the last head segment whose records need them.
//!
//! The cleaner removes segments in any order, and a reader needs every one after its position. It also needs the vote
//! of each decision there, which may be in a much older segment. Those are few, so the manifest lists them.

use std::collections::{BTreeMap, BTreeSet};

use crate::{manifest::Manifest, segment::SegmentId};

/// With a segment's file name, the manifest property with the number of the last head segment that needs it.
const PROPERTY_PREFIX: &str = "needed-until-";
/// Absent if it is 0. See [`LateReferences::first_complete_number`].
const FIRST_COMPLETE_PROPERTY: &str = "references-from";
/// Under an earlier active format, release 0.3.0 may decide branches, and it records no references.
const MIN_REFERENCE_FORMAT: u32 = 5;

/// A reference to the previous head segment is not, because that is the next to expire anyway.
pub(super) fn is_late(head: SegmentId, segment: SegmentId) -> bool {
    !segment.is_head() || segment.get_number() + 1 < head.get_number()
}

#[derive(Clone, Default)]
pub(super) struct LateReferences {
    head_numbers: BTreeMap<SegmentId, u64>,
    /// The references of earlier head segments are unknown, so any of them may need any segment.
    first_complete_number: u64,
}

impl LateReferences {
    pub fn from_manifest(manifest: &Manifest) -> Self {
        let parse_property = |(name, value): (&String, &String)| {
            Some((SegmentId::from_file_name(name.strip_prefix(PROPERTY_PREFIX)?)?, value.parse().ok()?))
        };
        let first_complete_number = if manifest.get_active_format() < MIN_REFERENCE_FORMAT {
            manifest.next_head_number
        } else {
            manifest.properties.get(FIRST_COMPLETE_PROPERTY).and_then(|text| text.parse().ok()).unwrap_or(0)
        };
        Self {
            head_numbers: manifest.properties.iter().filter_map(parse_property).collect(),
            first_complete_number,
        }
    }

    pub fn is_stored_in(&self, manifest: &Manifest) -> bool {
        self.head_numbers == Self::from_manifest(manifest).head_numbers
    }

    pub fn add_reference(&mut self, head: SegmentId, segment: SegmentId) {
        self.raise_number(segment, head.get_number());
    }

    /// Whether an unknown reference may need `segment`, which then expires in the order of its removal.
    pub fn may_lack_reference(&self, segment: SegmentId) -> bool {
        self.first_complete_number > if segment.is_head() { segment.get_number() } else { 0 }
    }

    fn raise_number(&mut self, segment: SegmentId, head_number: u64) {
        let number = self.head_numbers.entry(segment).or_default();
        *number = head_number.max(*number);
    }

    /// Afterwards both have the references of either, to segments that are listed or kept. Those of `manifest` may be
    /// a leader's.
    pub fn merge_with_manifest(&mut self, manifest: &mut Manifest, is_kept: impl Fn(SegmentId) -> bool) {
        let stored = Self::from_manifest(manifest);
        self.first_complete_number = self.first_complete_number.max(stored.first_complete_number);
        if self.first_complete_number > 0 && manifest.get_active_format() >= MIN_REFERENCE_FORMAT {
            manifest
                .properties
                .insert(FIRST_COMPLETE_PROPERTY.into(), self.first_complete_number.to_string());
        }
        for (segment, number) in stored.head_numbers {
            self.raise_number(segment, number);
        }
        self.head_numbers.retain(|segment, _| manifest.segments.contains_key(segment) || is_kept(*segment));
        manifest.properties.retain(|name, _| !name.starts_with(PROPERTY_PREFIX));
        let properties = self
            .head_numbers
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
        let segments = Vec::from_iter(segments);
        // A failover may list a removed segment again. Readers open only its last file.
        let mut later_segments = BTreeSet::new();
        if let Some(index) = segments.iter().rposition(|segment| !later_segments.insert(*segment)) {
            return index;
        }
        let numbers = segments.into_iter().map(|segment| match self.head_numbers.get(&segment) {
            // It belongs to a discarded history.
            _ if segment.is_head() && segment.get_number() >= next_head_number => 0,
            Some(number) => self.first_complete_number.max(*number),
            None if segment.is_head() => self.first_complete_number.max(segment.get_number()),
            // Its votes have moved on or were rolled back, unless their references are unknown.
            None => self.first_complete_number,
        });
        numbers.enumerate().min_by_key(|(_, number)| *number).map_or(0, |(index, _)| index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{StoreId, format::FORMAT_VERSION};

    const NEXT_HEAD_NUMBER: u64 = 30;

    /// Returns the head number of the file that is evicted first.
    fn select_evicted_head(references: &LateReferences, head_numbers: &[u64]) -> u64 {
        let segments = head_numbers.iter().copied().map(SegmentId::from_head_number);
        head_numbers[references.find_least_needed(segments, NEXT_HEAD_NUMBER)]
    }

    /// Returns what a start finds after release 0.3.0 has written 20 head segments, and the upgrade was finalized.
    fn load_upgraded_references() -> LateReferences {
        let mut manifest = Manifest::create_in_format(StoreId(Default::default()), 4);
        manifest.next_head_number = 20;
        let mut references = LateReferences::from_manifest(&manifest);
        manifest.raise_active_format(FORMAT_VERSION);
        references.merge_with_manifest(&mut manifest, |_| true);
        manifest.next_head_number = NEXT_HEAD_NUMBER;
        LateReferences::from_manifest(&manifest)
    }

    #[test]
    fn the_earlier_file_of_a_segment_that_was_removed_twice_is_evicted_first() {
        let segments = [4, 5, 6, 5].map(SegmentId::from_head_number);
        assert_eq!(LateReferences::default().find_least_needed(segments.into_iter(), NEXT_HEAD_NUMBER), 1);
    }

    #[test]
    fn a_segment_whose_vote_the_previous_release_may_have_committed_outlasts_earlier_removals() {
        let references = load_upgraded_references();
        assert_eq!(select_evicted_head(&references, &[10, 11, 0]), 10);
        assert_eq!(select_evicted_head(&references, &[22, 23, 0]), 0);
        assert_eq!(select_evicted_head(&references, &[23, 22]), 22);
    }

    /// See `journal/bugs/old-segments-displace-history-before-upgrade.md`.
    #[test]
    #[should_panic(expected = "a later segment is evicted")]
    fn a_segment_of_the_previous_format_without_a_late_vote_is_evicted_before_later_ones() {
        assert_eq!(
            select_evicted_head(&load_upgraded_references(), &[18, 0]),
            0,
            "a later segment is evicted"
        );
    }
}
