//! The leader's rules for its followers' space: how far the cleaner may be ahead of them, and which of them
//! may discard its copy. `journal/mirror-space.md` has the reasons.
//!
//! A minority does not slow the majority: the cleaner and the limits of writes follow the best write quorum. The store
//! waits for another follower only to prevent the discard of its copy, and only until it is lagging. See
//! `journal/slow-follower.md`.

use std::{sync::Arc, time::Duration};

use xalog_engine::RESERVED_INODE_COUNT;
use xalog_log::{Manifest, ReplicaSpace, SegmentId};

use crate::{
    replicator::{FollowerState, ReplicatorState},
    space_report::SpaceReport,
    tuning::FREE_BYTES_PER_OUTPUT_BYTE,
};

/// Even a full leader waits this long for a snapshot. A follower that it leaves behind usually has to discard its copy, and
/// the store tolerates no failure until that is whole again.
pub const SLOW_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);

/// How much the cleaner may write after the last snapshot that a follower installed. The follower must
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

    /// False while the follower has all output, however small the limit, so cleaning always continues.
    pub fn is_exceeded(&self, manifest: &Manifest) -> bool {
        let next_output = SegmentId::from_sealed_number(manifest.next_sealed_number);
        let later_segments = (manifest.segments.range(self.first_unsent_segment..))
            .take_while(|(segment, _)| **segment < next_output);
        let unsent_segments = later_segments.filter(|(segment, _)| !segment.is_head());
        unsent_segments.map(|(_, length)| u64::from(*length)).sum::<u64>() > self.byte_limit
    }
}

/// A copy of what the leader knows, so that an estimate holds no lock that the writer needs.
pub struct FollowerSpace {
    report: Arc<SpaceReport>,
    has_snapshot_failed: bool,
    is_lagging: bool,
}

impl FollowerSpace {
    /// A follower that has used a share of its reserved inodes ranks like one that has used as much of its reserved bytes.
    fn compute_rank(&self, space: &ReplicaSpace) -> impl Ord + use<> {
        let max_bytes = match space.usable_inode_count {
            count @ ..RESERVED_INODE_COUNT => self.report.reserve_length * count / RESERVED_INODE_COUNT,
            _ => u64::MAX,
        };
        (space.usable_bytes.min(max_bytes), space.eventual_bytes)
    }
}

pub struct VoterSpaces {
    followers: Vec<FollowerSpace>,
    /// The followers of a write quorum.
    required_count: usize,
}

impl VoterSpaces {
    /// The space of the fullest follower in the write quorum with the most. The store also waits for each follower
    /// that is not lagging and lacks only a file transfer, which would otherwise fill up and have to discard its copy.
    pub fn estimate_least_space(&self, manifest: &Manifest, index_bytes: u64) -> Option<ReplicaSpace> {
        let Self { followers, required_count } = self;
        let spaces = Vec::from_iter(followers.iter().map(|follower| {
            follower.report.estimate_space(manifest, index_bytes, follower.has_snapshot_failed)
        }));
        let pairs = || followers.iter().zip(&spaces);
        let mut ranking = Vec::from_iter(pairs());
        ranking.sort_by_key(|(follower, space)| follower.compute_rank(space));
        let mut limit = *ranking.get(ranking.len().saturating_sub(*required_count))?.1;
        let pairs_with_inodes =
            pairs().filter(|(_, space)| space.eventual_inode_count >= RESERVED_INODE_COUNT);
        let largest_bytes =
            pairs_with_inodes.clone().map(|(_, space)| space.eventual_bytes).max().unwrap_or(0);
        for (follower, space) in pairs_with_inodes {
            // A smaller or a filled volume must not make the store refuse what another follower can take.
            let reserve_length = follower.report.reserve_length;
            let has_equal_space =
                space.eventual_bytes >= largest_bytes.saturating_sub(reserve_length).max(reserve_length);
            if !follower.is_lagging && has_equal_space {
                limit.usable_bytes = limit.usable_bytes.min(space.usable_bytes);
                limit.eventual_bytes = limit.eventual_bytes.max(space.eventual_bytes);
            }
        }
        Some(limit)
    }
}

impl FollowerState {
    pub fn has_cleaning_budget(&self, manifest: &Manifest) -> bool {
        self.cleaning_budget.is_some_and(|budget| !budget.is_exceeded(manifest))
    }

    /// Whether every segment of `manifest` fits beside its copy.
    fn has_space_for_catch_up(&self, manifest: &Manifest) -> bool {
        self.space_report
            .as_ref()
            .is_some_and(|report| report.available_bytes >= manifest.sum_segment_lengths())
    }
}

impl ReplicatorState {
    /// Of the followers on which the store depends. One that is down counts only while the others are no write quorum,
    /// because its space takes no batch.
    pub fn list_voter_spaces(&self) -> VoterSpaces {
        let has_quorum = self.is_write_quorum(FollowerState::can_confirm);
        let describe_follower = |follower: &FollowerState| {
            Some(FollowerSpace {
                report: follower.space_report.clone()?,
                has_snapshot_failed: follower.checkpoint_error.is_some(),
                is_lagging: self.is_lagging(follower),
            })
        };
        let followers = self.list_voters().filter(|follower| follower.can_confirm() || !has_quorum);
        VoterSpaces {
            followers: followers.filter_map(describe_follower).collect(),
            required_count: self.plan.membership.voters.write_quorum.saturating_sub(1) as usize,
        }
    }

    /// Whether `follower` lacks batches that have left the queue, or its file transfer has failed or is overdue.
    fn is_lagging(&self, follower: &FollowerState) -> bool {
        follower.checkpoint_error.is_some()
            || !follower.confirmed_tip.is_some_and(|tip| self.has_batches_after(tip))
    }

    /// The reports of the other voters. `None` unless they are a write quorum, and each keeps up with batches and files.
    pub fn list_current_reports(&self) -> Option<Vec<Arc<SpaceReport>>> {
        let keeps_up = |follower: &FollowerState| follower.is_counting && !self.is_lagging(follower);
        let reports =
            self.list_voters().map(|follower| follower.space_report.clone().filter(|_| keeps_up(follower)));
        reports.collect::<Option<_>>().filter(|_| self.plan.can_spare_leader())
    }

    /// The cleaner waits for a write quorum, so that quorum's copies can always be updated without being discarded.
    /// It waits for another follower only if that would have to discard its copy, and is not lagging.
    pub fn permits_cleaning(&self, manifest: &Manifest) -> bool {
        let has_budget = |follower: &FollowerState| follower.has_cleaning_budget(manifest);
        let needs_wait = |follower: &&FollowerState| {
            !self.is_lagging(follower) && !follower.has_space_for_catch_up(manifest)
        };
        self.is_write_quorum(has_budget) && self.followers.values().filter(needs_wait).all(has_budget)
    }

    /// Whether the follower at `address` is lagging while a write quorum keeps up without it.
    pub fn is_in_lagging_minority(&self, address: &str, manifest: &Manifest) -> bool {
        self.followers.get(address).is_some_and(|follower| self.is_lagging(follower))
            && self.does_other_keep_up(address, manifest)
    }

    /// Whether the cleaner could go on without the follower at `address`.
    pub fn does_other_keep_up(&self, address: &str, manifest: &Manifest) -> bool {
        let id = self.followers.get(address).map(|follower| follower.id);
        self.is_write_quorum(|other| {
            Some(other.id) != id
                && other.can_confirm()
                && other.checkpoint_error.is_none()
                && other.has_cleaning_budget(manifest)
        })
    }

    /// False unless a write quorum has every acknowledged record without the follower at `address`. Another follower may
    /// have lost its disk unnoticed, so it must have answered `epoch_round`.
    pub fn permits_discard(&self, address: &str, epoch_round: u64) -> bool {
        let Some(follower) = self.followers.get(address) else { return false };
        let supersedes_follower = |other: &FollowerState| {
            other.id != follower.id
                && other.can_confirm()
                && other.confirmed_tip >= follower.highest_tip
                && other.confirmed_round >= epoch_round
        };
        !follower.is_counting
            || follower.highest_tip < self.durable_tip
            || self.is_write_quorum(supersedes_follower)
    }
}
