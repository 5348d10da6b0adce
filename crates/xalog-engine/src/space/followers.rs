//! Makes the follower with the most space one more volume of the store. See `journal/mirror-space.md`.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use xalog_log::{IndexSize, ReplicaSpace};
use xalog_proto::ErrorCode;

use super::{DiskSpace, MIN_LARGE_RECORD_SIZE, WriteKind, inode_reserve::RESERVED_INODE_COUNT};
use crate::{request_error::RequestError, store_view::StoreView};

/// What the node asks each follower to set aside. A follower receives every file that the node writes, so it needs the same.
#[derive(Clone, Copy, Debug)]
pub struct ReserveTarget {
    pub length: u64,
    /// The bytes that must stay available after the follower allocates a spare segment.
    pub spare_segment_floor: u64,
    /// The bytes of removed segments' files that the follower may keep for new segments.
    pub recycling_capacity: u64,
}

/// The free space and the reserve with which another copy would admit the values that this volume refuses.
#[derive(Clone, Copy, Debug)]
pub struct SpaceDemand {
    pub byte_count: u64,
    pub inode_count: u64,
    /// The node's tables, which that copy must receive first.
    pub index_size: IndexSize,
}

impl DiskSpace {
    pub fn record_follower_change(&self) {
        self.follower_change_count.fetch_add(1, Release);
    }

    /// Lowers the limit on spare segments to the followers' latest reports of free bytes. Until the next
    /// [`Self::update_state`], the log could otherwise take the space that their next file set needs.
    pub(crate) fn apply_follower_reports(&self, store: StoreView<'_>) {
        let manifest = store.log.get_manifest();
        let Some(space) = store.estimate_follower_space(&manifest) else { return };
        let (floor, segment_size) =
            (self.spare_segment_floor.load(Relaxed), store.log.get_target_segment_size());
        let spare_count = count_spare_segments(&space, floor, 0, segment_size);
        store.log.lower_spare_segment_limit(manifest.next_head_number + spare_count);
    }

    /// Whether a write may be refused by a limit from before the latest [`Self::record_follower_change`].
    pub fn has_outdated_follower_limit(&self) -> bool {
        self.applied_follower_change_count.load(Acquire) != self.follower_change_count.load(Acquire)
            && self.are_followers_limiting.load(Relaxed)
            && self.write_limits[WriteKind::StoresValues as usize].load(Relaxed)
                < MIN_LARGE_RECORD_SIZE as u64
    }

    /// What another copy needs to admit values as the leader. Uses no disk.
    pub fn get_leader_demand(&self, index_size: IndexSize) -> SpaceDemand {
        let byte_count = self.reserve.get_length() + self.required_bytes.load(Relaxed);
        SpaceDemand { byte_count, inode_count: 2 * RESERVED_INODE_COUNT, index_size }
    }

    /// `None` unless this volume is full. Uses no disk.
    pub fn get_successor_demand(&self, index_size: IndexSize) -> Option<SpaceDemand> {
        let required_bytes = self.required_bytes.load(Relaxed);
        // A quota leaves bytes that are reported as free, and may do so on the other volumes too.
        let unusable_bytes =
            if self.reserve.get_missing_inode_count() > 0 { 0 } else { self.get_available_bytes() };
        // A second headroom covers the files that only a node has, so an equal volume never meets the demand.
        let margin_bytes = required_bytes.saturating_sub(self.reserve.get_missing_bytes());
        self.is_full().then(|| SpaceDemand {
            byte_count: self.reserve.get_length() + required_bytes.max(unusable_bytes) + margin_bytes,
            inode_count: 2 * RESERVED_INODE_COUNT,
            index_size,
        })
    }
}

pub fn refuse_for_followers() -> RequestError {
    let message =
        "the volumes of too many followers are nearly full; free some space or inodes there, or delete rows";
    RequestError::new(ErrorCode::StorageFull, message)
}

fn count_spare_segments(space: &ReplicaSpace, floor: u64, inode_floor: u64, segment_size: u64) -> u64 {
    (space.usable_bytes.saturating_sub(floor) / segment_size)
        .min(space.usable_inode_count.saturating_sub(inode_floor))
}

/// Makes spare segments leave `floor` bytes and `inode_floor` inodes on that follower. Returns its space, which has no
/// limit without followers.
pub fn limit_log_to_followers(
    store: StoreView<'_>,
    floor: u64,
    inode_floor: u64,
    segment_size: u64,
) -> ReplicaSpace {
    let manifest = store.log.get_manifest();
    let unlimited_space = ReplicaSpace {
        usable_bytes: u64::MAX,
        eventual_bytes: u64::MAX,
        usable_inode_count: u64::MAX,
        eventual_inode_count: u64::MAX,
        has_file_set_failed: false,
    };
    let space = store.estimate_follower_space(&manifest).unwrap_or(unlimited_space);
    let spare_count = count_spare_segments(&space, floor, inode_floor, segment_size);
    store.log.limit_spare_segments(manifest.next_head_number + spare_count);
    space
}
