//! The node's rules for its mirrors' space: how far the cleaner may be ahead of them, and which of them
//! may discard its copy. `journal/mirror-space.md` has the reasons.

use std::{sync::Arc, time::Duration};

use xalog_engine::RESERVED_INODE_COUNT;
use xalog_log::{LogTip, Manifest, ReplicaSpace, SegmentId};

use crate::{
    set_state::{MirrorState, SetState},
    space_report::SpaceReport,
    tuning::FREE_BYTES_PER_OUTPUT_BYTE,
};

/// Even a full node waits this long for a snapshot. A mirror that it leaves behind usually has to discard its copy, and
/// the store tolerates no failure until that is whole again.
pub const SLOW_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);

/// How much the cleaner may write after the last snapshot that a mirror installed. The mirror must
/// stage all of it before the next snapshot frees anything.
#[derive(Clone, Copy)]
pub struct CleaningBudget {
    first_unsent_segment: SegmentId,
    byte_limit: u64,
}

impl CleaningBudget {
    pub fn new(installed_manifest: &Manifest, available_bytes: u64) -> Self {
        Self {
            first_unsent_segment: SegmentId::from_sealed_number(installed_manifest.next_sealed_number),
            byte_limit: available_bytes / FREE_BYTES_PER_OUTPUT_BYTE,
        }
    }

    /// False while the mirror has all output, however small the limit, so cleaning always continues.
    pub fn is_exceeded(&self, manifest: &Manifest) -> bool {
        let later_segments = manifest.segments.range(self.first_unsent_segment..);
        let unsent_segments = later_segments.filter(|(segment, _)| !segment.is_head());
        unsent_segments.map(|(_, length)| u64::from(*length)).sum::<u64>() > self.byte_limit
    }
}

/// A copy of what the node knows, so that an estimate holds no lock that the writer needs.
pub struct MirrorSpace {
    report: Arc<SpaceReport>,
    has_snapshot_failed: bool,
    /// It keeps up with the batches.
    is_current: bool,
}

impl MirrorSpace {
    /// A mirror that has used a share of its reserved inodes ranks like one that has used as much of its reserved bytes.
    fn compute_rank(&self, space: &ReplicaSpace) -> impl Ord + use<> {
        let max_bytes = match space.usable_inode_count {
            count @ ..RESERVED_INODE_COUNT => self.report.reserve_length * count / RESERVED_INODE_COUNT,
            _ => u64::MAX,
        };
        (space.usable_bytes.min(max_bytes), space.eventual_bytes)
    }
}

/// The space of the mirror with the most, because one confirmation suffices. The store also waits for each current
/// mirror that lacks only a snapshot, which would otherwise fill up and have to discard its copy.
pub fn estimate_least_space(
    mirrors: &[MirrorSpace],
    manifest: &Manifest,
    index_bytes: u64,
) -> Option<ReplicaSpace> {
    let spaces = Vec::from_iter(
        mirrors
            .iter()
            .map(|mirror| mirror.report.estimate_space(manifest, index_bytes, mirror.has_snapshot_failed)),
    );
    let pairs = || mirrors.iter().zip(&spaces);
    let mut limit = *pairs().max_by_key(|(mirror, space)| mirror.compute_rank(space))?.1;
    let pairs_with_inodes = pairs().filter(|(_, space)| space.eventual_inode_count >= RESERVED_INODE_COUNT);
    let largest_bytes = pairs_with_inodes.clone().map(|(_, space)| space.eventual_bytes).max().unwrap_or(0);
    for (mirror, space) in pairs_with_inodes {
        // A smaller or a filled volume must not make the store refuse what another mirror can take.
        let reserve_length = mirror.report.reserve_length;
        let has_equal_space =
            space.eventual_bytes >= largest_bytes.saturating_sub(reserve_length).max(reserve_length);
        if mirror.is_current && !space.has_snapshot_failed && has_equal_space {
            limit.usable_bytes = limit.usable_bytes.min(space.usable_bytes);
            limit.eventual_bytes = limit.eventual_bytes.max(space.eventual_bytes);
        }
    }
    Some(limit)
}

impl MirrorState {
    pub fn has_cleaning_budget(&self, manifest: &Manifest) -> bool {
        self.cleaning_budget.is_some_and(|budget| !budget.is_exceeded(manifest))
    }

    /// Whether a snapshot is going to renew its budget soon. A first copy of the store takes too long.
    fn is_following_cleaner(&self) -> bool {
        (self.confirmed_tip.is_some() || self.cleaning_budget.is_some())
            && self.dropped_at.is_none()
            && self.session_error.is_none()
            && self.checkpoint_error.is_none()
    }
}

impl SetState {
    /// Of the mirrors on which the store depends. One that is down counts only while all are, because its space
    /// takes no batch.
    pub fn list_mirror_spaces(&self) -> Vec<MirrorSpace> {
        let list_admitted =
            || self.list_members().map(|(_, mirror)| mirror).filter(|mirror| mirror.is_admitted);
        let are_all_down = list_admitted().all(|mirror| mirror.confirmed_tip.is_none());
        let describe_mirror = |mirror: &MirrorState| {
            Some(MirrorSpace {
                report: mirror.space_report.clone()?,
                has_snapshot_failed: mirror.checkpoint_error.is_some(),
                is_current: mirror.confirmed_tip.is_some_and(|tip| self.has_batches_after(tip)),
            })
        };
        let mirrors = list_admitted().filter(|mirror| are_all_down || mirror.confirmed_tip.is_some());
        mirrors.filter_map(describe_mirror).collect()
    }

    /// The reports of all members, or `None` unless each of them counts and keeps up with batches and snapshots.
    pub fn list_current_reports(&self) -> Option<Vec<Arc<SpaceReport>>> {
        let is_current = |mirror: &MirrorState| {
            self.is_counting(mirror)
                && mirror.is_following_cleaner()
                && mirror.confirmed_tip.is_some_and(|tip| self.has_batches_after(tip))
        };
        self.list_members()
            .map(|(_, mirror)| mirror.space_report.clone().filter(|_| is_current(mirror)))
            .collect()
    }

    /// Whether the queue has every batch that a mirror at `tip` lacks.
    pub fn has_batches_after(&self, tip: LogTip) -> bool {
        tip >= self.sent_tip
            || self.queue.front().is_some_and(|(first, _)| first.last_batch <= tip.next_batch)
    }

    /// The cleaner waits for every mirror that follows it. It leaves a failed mirror behind only while
    /// another member keeps up, so one complete copy can always be updated without being discarded.
    pub fn permits_cleaning(&self, manifest: &Manifest) -> bool {
        let mut members = self.list_members().peekable();
        let mut following_mirrors = self.mirrors.values().filter(|mirror| mirror.is_following_cleaner());
        (members.peek().is_none() || members.any(|(_, mirror)| mirror.has_cleaning_budget(manifest)))
            && following_mirrors.all(|mirror| mirror.has_cleaning_budget(manifest))
    }

    /// Whether the cleaner could go on without the mirror at `address`.
    pub fn does_other_keep_up(&self, address: &str, manifest: &Manifest) -> bool {
        self.list_members().any(|(other_address, other)| {
            other_address != address
                && self.is_counting(other)
                && other.confirmed_tip.is_some()
                && other.checkpoint_error.is_none()
                && other.has_cleaning_budget(manifest)
        })
    }

    /// False if the mirror at `address` may be the only one that has every acknowledged record. Another
    /// mirror may have lost its disk unnoticed, so it must have answered `epoch_round`.
    pub fn permits_discard(&self, address: &str, epoch_round: u64) -> bool {
        let Some(mirror) = self.mirrors.get(address) else { return false };
        let supersedes_mirror = |other: &MirrorState| match other.dropped_at {
            // The store cannot go on until this mirror has what only the dropped one had.
            Some(tip) => other.is_ready && Some(tip.sequence) > mirror.highest_tip.map(|tip| tip.sequence),
            None => {
                other.is_admitted
                    && other.confirmed_tip >= mirror.highest_tip
                    && other.confirmed_round >= epoch_round
            }
        };
        let lacks_confirmed_records =
            mirror.highest_tip.is_none_or(|tip| tip.sequence < self.confirmed_sequence);
        !mirror.is_admitted
            || lacks_confirmed_records
            || self
                .mirrors
                .iter()
                .any(|(other_address, other)| other_address != address && supersedes_mirror(other))
    }
}
