//! A follower's free space together with the files that it had then, from which the leader estimates that space
//! as the store changes.

use std::collections::BTreeMap;

use xalog_engine::SpaceDemand;
use xalog_log::{Manifest, ReplicaSpace, SPARE_SEGMENT_COUNT, SegmentId};

#[derive(Clone, Debug)]
pub struct SpaceReport {
    /// Includes the reserve. It is measured last, so a file that is added meanwhile counts twice and is never missed.
    pub available_bytes: u64,
    /// Likewise for the volume of `index/`, which may be the same.
    pub index_available_bytes: u64,
    /// The free inodes and those of the reserve, on the volume that has fewer. `u64::MAX` if neither has a limit.
    pub available_inode_count: u64,
    /// What the leader has asked for.
    pub reserve_length: u64,
    pub table_bytes: u64,
    /// The follower's own lengths, which differ from the leader's for head segments.
    pub segments: BTreeMap<SegmentId, u32>,
    /// The head segment of the next batch. It and later ones grow to the leader's lengths.
    pub open_head_number: u64,
}

impl SpaceReport {
    /// Whether this copy would admit values as the leader of a store with `manifest`.
    pub fn meets_demand(&self, manifest: &Manifest, demand: SpaceDemand) -> bool {
        let space = self.estimate_space(manifest, demand.index_bytes, false);
        space.eventual_bytes.min(self.index_available_bytes) >= demand.byte_count
            && space.eventual_inode_count >= demand.inode_count
    }

    /// `manifest` and `index_bytes` are the leader's.
    pub fn estimate_space(
        &self,
        manifest: &Manifest,
        index_bytes: u64,
        has_snapshot_failed: bool,
    ) -> ReplicaSpace {
        // A follower deletes its old tables first if the new ones do not fit beside them.
        let mut missing_bytes = index_bytes.saturating_sub(self.table_bytes);
        let (mut head_length, mut later_head_count, mut missing_count) = (0, 0, 0);
        for (segment, &length) in &manifest.segments {
            let own_length = self.segments.get(segment).copied();
            missing_count += u64::from(own_length.is_none());
            let is_later_head = segment.is_head() && segment.get_number() >= self.open_head_number;
            if own_length.is_none() || is_later_head {
                missing_bytes += u64::from(length.saturating_sub(own_length.unwrap_or(0)));
            }
            if is_later_head {
                (head_length, later_head_count) = (u64::from(length), later_head_count + 1);
            }
        }
        let (mut removed_bytes, mut removed_count) = (0, 0);
        for (segment, &length) in &self.segments {
            let is_spare = segment.is_head() && segment.get_number() >= manifest.next_head_number;
            if !is_spare && !manifest.segments.contains_key(segment) {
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
        let lacks_output = manifest
            .segments
            .keys()
            .any(|segment| !segment.is_head() && !self.segments.contains_key(segment));
        let transient_count = unlisted_count + u64::from(lacks_output) * SPARE_SEGMENT_COUNT;
        ReplicaSpace {
            usable_bytes: self.available_bytes.saturating_sub(missing_bytes + transient_count * head_length),
            eventual_bytes: (self.available_bytes + removed_bytes).saturating_sub(missing_bytes),
            usable_inode_count: self.available_inode_count.saturating_sub(missing_count + transient_count),
            eventual_inode_count: self
                .available_inode_count
                .saturating_add(removed_count)
                .saturating_sub(missing_count),
            has_snapshot_failed,
        }
    }
}
