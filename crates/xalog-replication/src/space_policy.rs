//! The leader's rules for its followers' space: how far the cleaner may be ahead of them, and which of them
//! may discard its copy. `journal/mirror-space.md` has the reasons.
//!
//! A minority never slows the majority. The cleaner and the limits of writes follow the best write quorum. A follower
//! for which [`ReplicatorState::can_spare_follower`] holds gets only spare space and bandwidth, and nothing waits for
//! it. See `journal/slow-follower.md`.

use std::{collections::BTreeMap, sync::Arc};

use xalog_engine::RESERVED_INODE_COUNT;
use xalog_log::{IndexSize, Manifest, ReplicaSpace, SegmentId};

use crate::{
    replicator::{FollowerState, ReplicatorState},
    space_report::SpaceReport,
    tuning::{FREE_BYTES_PER_OUTPUT_BYTE, MIN_OUTPUT_RESERVE_LIMIT},
};

/// The rest of a follower's reserved inodes is for tables, head segments and the installation.
const MAX_RESERVED_OUTPUT_COUNT: usize = RESERVED_INODE_COUNT as usize / 4;

/// How much the cleaner may write after the last file set that a follower installed. The follower must
/// stage all of it before the next file set frees anything.
#[derive(Clone, Copy)]
pub struct CleaningBudget {
    first_unsent_segment: SegmentId,
    byte_limit: u64,
    /// Set if the follower's reserve must cover the output.
    reserved_bytes: Option<u64>,
}

impl CleaningBudget {
    /// `next_sealed_number` is that of the installed manifest, and `reserve_length` that of the usual reserve.
    pub fn new(
        next_sealed_number: u64,
        available_bytes: u64,
        reserve_length: u64,
        reserved_bytes: Option<u64>,
    ) -> Self {
        let covered_bytes =
            reserved_bytes.map_or(u64::MAX, |bytes| bytes + reserve_length / FREE_BYTES_PER_OUTPUT_BYTE);
        Self {
            first_unsent_segment: SegmentId::from_sealed_number(next_sealed_number),
            byte_limit: (available_bytes / FREE_BYTES_PER_OUTPUT_BYTE).min(covered_bytes),
            reserved_bytes,
        }
    }

    pub fn has_installed(&self, sealed_segment: SegmentId) -> bool {
        sealed_segment < self.first_unsent_segment
    }

    /// What the follower sets aside for the output, beyond the usual reserve.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.reserved_bytes.unwrap_or(0)
    }

    /// See [`xalog_log::Replicator::covers_output`].
    pub fn covers_output(&self, manifest: &Manifest, byte_count: u64) -> bool {
        self.reserved_bytes.is_none_or(|reserved_bytes| {
            list_output_lengths(manifest, self.first_unsent_segment).sum::<u64>() + byte_count
                <= reserved_bytes
        })
    }

    /// False while the follower has all output, however small the limit, so cleaning always continues.
    pub fn is_exceeded(&self, manifest: &Manifest) -> bool {
        let lengths = list_output_lengths(manifest, self.first_unsent_segment);
        lengths.clone().sum::<u64>() > self.byte_limit
            || (self.reserved_bytes.is_some() && lengths.count() > MAX_RESERVED_OUTPUT_COUNT)
    }
}

fn list_output_lengths(manifest: &Manifest, first_segment: SegmentId) -> impl Iterator<Item = u64> + Clone {
    let next_output = SegmentId::from_sealed_number(manifest.next_sealed_number);
    let later_segments =
        manifest.segments.range(first_segment..).take_while(move |(segment, _)| **segment < next_output);
    later_segments.filter(|(segment, _)| !segment.is_head()).map(|(_, length)| u64::from(*length))
}

/// A copy of what the leader knows, so that an estimate holds no lock that the writer needs.
pub struct FollowerSpace {
    report: Arc<SpaceReport>,
    has_file_set_failed: bool,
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
    /// The space of the fullest follower in the write quorum with the most.
    pub fn estimate_least_space(&self, manifest: &Manifest, index_size: IndexSize) -> Option<ReplicaSpace> {
        let mut ranking = Vec::from_iter(self.followers.iter().map(|follower| {
            (follower, follower.report.estimate_space(manifest, index_size, follower.has_file_set_failed))
        }));
        ranking.sort_by_key(|(follower, space)| follower.compute_rank(space));
        Some(ranking.get(ranking.len().saturating_sub(self.required_count))?.1)
    }
}

impl FollowerState {
    pub fn has_cleaning_budget(&self, manifest: &Manifest) -> bool {
        self.cleaning_budget.is_some_and(|budget| !budget.is_exceeded(manifest))
    }

    /// Only acknowledged batches are cleaned. So a new leader needs no write quorum to know that this copy is outdated.
    fn lacks_cleaned_batches(&self, manifest: &Manifest) -> bool {
        let first_number = self.highest_tip.map_or(u64::MAX, |tip| tip.next_batch.segment.get_number());
        (first_number..manifest.next_head_number)
            .any(|number| !manifest.segments.contains_key(&SegmentId::from_head_number(number)))
    }

    fn follows_cleaner(&self, manifest: &Manifest) -> bool {
        self.can_confirm() && self.has_cleaning_budget(manifest)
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
                has_file_set_failed: follower.checkpoint_error.is_some(),
            })
        };
        let followers = self.list_voters().filter(|follower| follower.can_confirm() || !has_quorum);
        VoterSpaces {
            followers: followers.filter_map(describe_follower).collect(),
            required_count: self.plan.membership.voters.write_quorum.saturating_sub(1) as usize,
        }
    }

    /// By ID, the reports of the other voters that keep up with batches and files.
    pub fn collect_current_reports(&self) -> BTreeMap<u64, Arc<SpaceReport>> {
        let keeps_up = |follower: &&FollowerState| {
            follower.is_counting
                && follower.checkpoint_error.is_none()
                && follower.confirmed_tip.is_some_and(|tip| self.has_batches_after(tip))
        };
        let followers = self.list_voters().filter(keeps_up);
        followers.filter_map(|follower| Some((follower.id, follower.space_report.clone()?))).collect()
    }

    /// Returns the [`CleaningBudget::get_reserved_bytes`] that follow a file set with `next_sealed_number`, or `None` if the
    /// others are a write quorum. Otherwise the follower cannot discard its copy, and so must be able to stage the output
    /// even if other files fill its volume. The usual reserve, of `reserve_length`, covers little more than one pass.
    pub fn plan_output_reserve(
        &self,
        address: &str,
        manifest: &Manifest,
        next_sealed_number: u64,
        reserve_length: u64,
    ) -> Option<u64> {
        let follower = self.followers.get(address)?;
        if self.is_write_quorum(|other| other.id != follower.id && other.can_confirm()) {
            return None;
        }
        let available_bytes = follower.space_report.as_ref().map_or(0, |report| report.available_bytes);
        let max_bytes = (available_bytes / FREE_BYTES_PER_OUTPUT_BYTE)
            .min(MIN_OUTPUT_RESERVE_LIMIT.max(2 * reserve_length));
        // It decays while the cleaner is idle, because other programs cannot use it.
        let next_output = SegmentId::from_sealed_number(manifest.next_sealed_number);
        let planned_bytes = follower.cleaning_budget.map_or(0, |budget| {
            if budget.first_unsent_segment < next_output {
                max_bytes
            } else {
                budget.get_reserved_bytes() / 2
            }
        });
        let unsent_lengths = list_output_lengths(manifest, SegmentId::from_sealed_number(next_sealed_number));
        Some(planned_bytes.max(unsent_lengths.sum()))
    }

    /// The cleaner waits for a write quorum, so that quorum's copies can always be updated without being discarded.
    pub fn permits_cleaning(&self, manifest: &Manifest) -> bool {
        self.is_write_quorum(|follower| follower.follows_cleaner(manifest))
    }

    /// Whether a write quorum confirms batches without the follower at `address`, and follows the cleaner at least as well.
    pub fn can_spare_follower(&self, address: &str, manifest: &Manifest) -> bool {
        let Some(follower) = self.followers.get(address) else { return true };
        let get_next_output = |follower: &FollowerState| {
            follower
                .cleaning_budget
                .filter(|_| follower.can_confirm())
                .map(|budget| budget.first_unsent_segment)
        };
        self.is_write_quorum(|other| {
            other.id != follower.id
                && other.checkpoint_error.is_none()
                && (get_next_output(other) > get_next_output(follower) || other.follows_cleaner(manifest))
        })
    }

    /// False unless a write quorum has every acknowledged record without the follower at `address`. Another follower may
    /// have lost its disk unnoticed, so it must have answered `epoch_round`.
    pub fn permits_discard(&self, address: &str, manifest: &Manifest, epoch_round: u64) -> bool {
        let Some(follower) = self.followers.get(address) else { return false };
        let supersedes_follower = |other: &FollowerState| {
            other.id != follower.id
                && other.can_confirm()
                && other.confirmed_tip >= follower.highest_tip
                && other.confirmed_round >= epoch_round
        };
        // A voter that has restarted does not count yet, but its copy is as necessary as before.
        !self.plan.membership.is_voter(follower.id)
            || (!follower.is_counting && follower.highest_tip.is_none())
            || follower.highest_tip < self.durable_tip
            || follower.lacks_cleaned_batches(manifest)
            || self.is_write_quorum(supersedes_follower)
    }
}
