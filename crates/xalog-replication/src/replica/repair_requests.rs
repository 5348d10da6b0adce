//! The damaged segments of a copy that still counts, and its requests for their repair.

use std::collections::BTreeMap;

use xalog_log::{Manifest, SegmentId};

use crate::tuning::REPAIR_ATTEMPT_COUNT;

/// A request lasts for a few file transfers only. Otherwise a segment that no copy can supply would fail all of them,
/// and the follower would get no further checkpoint.
#[derive(Default)]
pub struct RepairRequests {
    /// For each damaged segment, the number of transfers that will still list it as missing.
    attempt_counts: BTreeMap<SegmentId, u32>,
    request_count: u64,
}

impl RepairRequests {
    pub fn get_segment_count(&self) -> u32 {
        self.attempt_counts.len() as u32
    }

    /// The leader starts a file transfer when it changes.
    pub fn get_request_count(&self) -> u64 {
        self.request_count
    }

    pub fn list_segments(&self) -> Vec<SegmentId> {
        self.attempt_counts.keys().copied().collect()
    }

    pub(super) fn contains_segment(&self, segment: SegmentId) -> bool {
        self.attempt_counts.contains_key(&segment)
    }

    pub fn request_repair(&mut self, segment: SegmentId) {
        self.attempt_counts.insert(segment, REPAIR_ATTEMPT_COUNT);
        self.request_count += 1;
    }

    /// Returns false if no segment is damaged.
    pub fn repeat_requests(&mut self) -> bool {
        let segments = self.list_segments();
        segments.iter().for_each(|segment| self.request_repair(*segment));
        !segments.is_empty()
    }

    /// Returns whether the transfer that begins is to include `segment`.
    pub(super) fn take_attempt(&mut self, segment: SegmentId) -> bool {
        self.attempt_counts.get_mut(&segment).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }

    /// An installation has replaced the file of `segment`.
    pub(super) fn record_replacement(&mut self, segment: SegmentId, is_damaged: bool) {
        if is_damaged {
            self.attempt_counts.insert(segment, 0);
        } else {
            self.attempt_counts.remove(&segment);
        }
    }

    pub(super) fn retain_listed_segments(&mut self, manifest: &Manifest) {
        self.attempt_counts.retain(|segment, _| manifest.segments.contains_key(segment));
    }
}
