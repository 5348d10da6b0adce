//! A follower's free space together with the files that it had then, from which the leader estimates that space
//! as the store changes.

use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use xalog_engine::SpaceDemand;
use xalog_log::{
    IndexSize, Manifest, ReplicaSpace, SPARE_SEGMENT_COUNT, SegmentId, SegmentLengths, batch::BLOCK_SIZE,
};

/// Bounds a file's entries in `log/install` and in the manifest.
const METADATA_BYTES_PER_FILE: u64 = 160;
/// Those two files and the checkpoint take whole blocks.
const METADATA_ROUNDING_BYTES: u64 = 4 * BLOCK_SIZE as u64;

/// What a follower writes to install a file set of `file_count` files. A leader needs no such space.
pub fn estimate_installation_bytes(file_count: usize) -> u64 {
    METADATA_ROUNDING_BYTES + METADATA_BYTES_PER_FILE * file_count as u64
}

#[derive(Clone, Debug)]
pub struct SpaceReport {
    /// Includes the reserve. It is measured last, so a file that is added meanwhile counts twice and is never missed.
    pub available_bytes: u64,
    /// Likewise for the volume of `index/`, which may be the same.
    pub index_available_bytes: u64,
    /// Whether that is another volume. False from release 0.3.0.
    pub has_index_volume: bool,
    /// The free inodes and those of the reserve, on the volume that has fewer. `u64::MAX` if neither has a limit.
    pub available_inode_count: u64,
    /// What the leader has asked for.
    pub reserve_length: u64,
    pub table_bytes: u64,
    /// `None` from release 0.3.0.
    pub table_count: Option<u64>,
    /// Empty in a reply whose request named `segments_digest`.
    pub segments: Arc<ReportedSegments>,
    pub segments_digest: u64,
    /// The head segment of the next batch. It and later ones grow to the leader's lengths.
    pub open_head_number: u64,
}

#[derive(Debug, Default)]
pub struct ReportedSegments {
    /// The follower's own lengths, which differ from the leader's for head segments.
    pub lengths: SegmentLengths,
    /// Estimates are far more frequent than changes of either list.
    last_comparison: Mutex<Option<Comparison>>,
}

/// The segments that only one of two lists has.
#[derive(Debug)]
struct Comparison {
    leader_lengths: SegmentLengths,
    missing_segments: Vec<(SegmentId, u32)>,
    extra_segments: Vec<(SegmentId, u32)>,
}

impl ReportedSegments {
    pub fn new(lengths: SegmentLengths) -> Arc<Self> {
        Arc::new(Self { lengths, last_comparison: Mutex::default() })
    }

    fn compare_with(&self, leader_lengths: &SegmentLengths) -> MappedMutexGuard<'_, Comparison> {
        MutexGuard::map(self.last_comparison.lock(), |comparison| {
            comparison.take_if(|comparison| !comparison.leader_lengths.is_same_version(leader_lengths));
            comparison.get_or_insert_with(|| {
                let (mut missing_segments, mut extra_segments) = (Vec::new(), Vec::new());
                for pair in
                    leader_lengths.iter().merge_join_by(&self.lengths, |left, right| left.0.cmp(right.0))
                {
                    match pair {
                        EitherOrBoth::Left((segment, length)) => missing_segments.push((*segment, *length)),
                        EitherOrBoth::Right((segment, length)) => extra_segments.push((*segment, *length)),
                        EitherOrBoth::Both(..) => {}
                    }
                }
                Comparison { leader_lengths: leader_lengths.clone(), missing_segments, extra_segments }
            })
        })
    }
}

impl SpaceReport {
    /// Whether this copy has removed `segment`, or has not installed it. A later head segment arrives as batches.
    pub fn lacks_segment(&self, segment: SegmentId) -> bool {
        !self.segments.lengths.contains_key(&segment)
            && (!segment.is_head() || segment.get_number() < self.open_head_number)
    }

    /// Whether this copy would admit values as the leader of a store with `manifest`.
    pub fn meets_demand(&self, manifest: &Manifest, demand: SpaceDemand) -> bool {
        let space = self.estimate_space(manifest, demand.index_size, false);
        // Release 0.3.0 reports no `table_count`, and its index may have a volume of its own.
        space.eventual_bytes >= demand.byte_count
            && (self.table_count.is_some() || self.index_available_bytes >= demand.byte_count)
            && space.eventual_inode_count >= demand.inode_count
    }

    /// `manifest` and `index_size` are the leader's.
    pub fn estimate_space(
        &self,
        manifest: &Manifest,
        index_size: IndexSize,
        has_file_set_failed: bool,
    ) -> ReplicaSpace {
        // A follower deletes its old tables first if the new ones do not fit beside them.
        let missing_table_bytes = index_size.byte_count.saturating_sub(self.table_bytes);
        let (mut missing_bytes, index_volume_bytes) = match self.has_index_volume {
            true => (0, self.index_available_bytes.saturating_sub(missing_table_bytes)),
            false => (missing_table_bytes, u64::MAX),
        };
        let missing_table_count =
            self.table_count.map_or(0, |count| index_size.table_count.saturating_sub(count));
        let Comparison { missing_segments, extra_segments, .. } =
            &*self.segments.compare_with(&manifest.segments);
        let missing_count = missing_segments.len() as u64 + missing_table_count;
        missing_bytes += missing_segments.iter().map(|(_, length)| u64::from(*length)).sum::<u64>();
        let (mut head_length, mut later_head_count) = (0, 0);
        let next_head = SegmentId::from_head_number(manifest.next_head_number);
        let later_heads = (manifest.segments.range(SegmentId::from_head_number(self.open_head_number)..))
            .take_while(|(segment, _)| **segment < next_head)
            .filter(|(segment, _)| segment.is_head());
        for (segment, &length) in later_heads {
            let own_length = self.segments.lengths.get(segment);
            missing_bytes += u64::from(own_length.map_or(0, |own_length| length.saturating_sub(*own_length)));
            (head_length, later_head_count) = (u64::from(length), later_head_count + 1);
        }
        let (mut removed_bytes, mut removed_count) = (0, 0);
        for &(segment, length) in extra_segments {
            let is_spare = segment.is_head() && segment.get_number() >= manifest.next_head_number;
            if !is_spare {
                removed_bytes += u64::from(length);
                removed_count += 1;
                later_head_count +=
                    u64::from(segment.is_head() && segment.get_number() >= self.open_head_number);
            }
        }
        // These head segments were written and removed since the report. The follower has received them as batches.
        let unlisted_count =
            manifest.next_head_number.saturating_sub(self.open_head_number + later_head_count);
        // The follower does not know of the outputs that it lacks, so its own spare segments may take their room.
        let lacks_output = missing_segments.iter().any(|(segment, _)| !segment.is_head());
        let transient_count = unlisted_count + u64::from(lacks_output) * SPARE_SEGMENT_COUNT;
        let available_bytes =
            self.available_bytes.saturating_sub(estimate_installation_bytes(manifest.segments.len()));
        ReplicaSpace {
            usable_bytes: available_bytes
                .saturating_sub(missing_bytes + transient_count * head_length)
                .min(index_volume_bytes),
            eventual_bytes: (available_bytes + removed_bytes)
                .saturating_sub(missing_bytes)
                .min(index_volume_bytes),
            usable_inode_count: self.available_inode_count.saturating_sub(missing_count + transient_count),
            eventual_inode_count: self
                .available_inode_count
                .saturating_add(removed_count)
                .saturating_sub(missing_count),
            has_file_set_failed,
        }
    }
}

#[cfg(test)]
mod tests {
    use xalog_log::StoreId;

    use super::*;

    #[test]
    fn an_estimate_follows_each_change_of_the_manifest() {
        let (head, output) = (SegmentId::from_head_number, SegmentId::from_sealed_number(0));
        let mut manifest = Manifest { next_head_number: 2, ..Manifest::new(StoreId([0; 16])) };
        manifest.segments.extend([(head(0), 100), (head(1), 100)]);
        let report = SpaceReport {
            available_bytes: 10_000 + estimate_installation_bytes(2),
            index_available_bytes: 10_000,
            available_inode_count: 50,
            reserve_length: 0,
            table_bytes: 0,
            table_count: Some(0),
            has_index_volume: false,
            segments: ReportedSegments::new(manifest.segments.clone()),
            segments_digest: 1,
            open_head_number: 1,
        };
        let estimate_space = |manifest: &Manifest| {
            let space = report.estimate_space(manifest, IndexSize::default(), false);
            (space.eventual_bytes, space.eventual_inode_count)
        };
        assert_eq!(estimate_space(&manifest), (10_000, 50));
        manifest.segments.insert(output, 30);
        assert_eq!(estimate_space(&manifest), (9_970 - METADATA_BYTES_PER_FILE, 49));
        manifest.segments.remove(&head(0));
        assert_eq!(estimate_space(&manifest), (10_070, 50));
        manifest.segments.insert(head(1), 105);
        assert_eq!(estimate_space(&manifest), (10_065, 50));

        let index_size = IndexSize { byte_count: 1_000, table_count: 7 };
        let space = report.estimate_space(&manifest, index_size, false);
        assert_eq!((space.eventual_bytes, space.eventual_inode_count), (9_065, 43));
        for (index_available_bytes, expected_bytes) in [(1_500, 500), (20_000, 10_065)] {
            let report = SpaceReport { has_index_volume: true, index_available_bytes, ..report.clone() };
            assert_eq!(report.estimate_space(&manifest, index_size, false).eventual_bytes, expected_bytes);
        }
    }
}
