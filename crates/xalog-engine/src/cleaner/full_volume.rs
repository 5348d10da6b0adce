//! Which segments to clean when only the reserve is left.
//!
//! A pass gives each survivor a new index entry, and only a merge of the index removes the old one.
//! With small rows that takes more space than the pass frees. Merges therefore go first when space
//! is short, and passes that lose space run only while a merge still fits. See `journal/full-volume.md`.

use tokio::time::Instant;
use xalog_log::{LogError, batch::BLOCK_SIZE};

use super::{
    Cleaner,
    policy::{Candidate, Policy, take_victims},
    tuning::{FULL_MODE_PINNED_RATIO, MERGE_ENTRY_RATIO, MIN_DEAD_SHARE, MIN_STALL_DURATION},
};
use crate::{checkpoint::Checkpointer, store_view::StoreView};

/// Padding of the output and of the index table that a pass causes.
const ROUNDING_BYTES: u64 = 2 * BLOCK_SIZE as u64;

pub struct VolumeState {
    /// What a pass may take, the reserve included, and still leave room for its checkpoint.
    spendable_bytes: u64,
    /// A pass that lost space could leave too little for a merge.
    is_space_low: bool,
    can_compact: bool,
    /// Even deletes are refused, so no more dead data is coming.
    is_log_blocked: bool,
    is_checkpoint_due: bool,
    index_bytes: u64,
    entry_count: u64,
    mergeable_entry_count: u64,
}

impl VolumeState {
    pub(super) fn inspect_volume(
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
    ) -> Result<Self, LogError> {
        let (needs, statistics) =
            (checkpointer.compute_space_needs(store), store.state.index.get_statistics());
        let usable_bytes = store.measure_usable_bytes()?;
        Ok(VolumeState {
            spendable_bytes: needs.get_spendable_bytes(usable_bytes),
            is_space_low: !needs.permits_index_growth(usable_bytes),
            can_compact: needs.permits_compaction_step(usable_bytes),
            is_log_blocked: store.log.is_out_of_space(),
            is_checkpoint_due: checkpointer.is_checkpoint_due(store),
            index_bytes: statistics.disk_bytes,
            entry_count: statistics.entry_count,
            mergeable_entry_count: store.state.index.count_mergeable_entries(),
        })
    }

    /// Whether only a pass or more deletes can end the refusal of deletes.
    pub(super) fn is_stalled(&self) -> bool {
        self.is_log_blocked
            && !self.is_checkpoint_due
            && !(self.can_compact && self.mergeable_entry_count > 0)
    }

    /// Returns the victims, and whether to merge the whole index. `candidates` must descend by dead share.
    pub(super) fn choose_work(&self, candidates: &[Candidate], policy: &Policy) -> (Vec<Candidate>, bool) {
        let Policy { ref space, min_horizon, output_size, .. } = *policy;
        let index_ratio = (self.index_bytes as f64 / space.live_bytes.max(1) as f64).min(1.0);
        let budget =
            (self.spendable_bytes.saturating_sub(ROUNDING_BYTES) as f64 / (1.0 + index_ratio)) as u64;
        let select = |candidates: &[Candidate], is_eligible: &dyn Fn(&Candidate) -> bool| {
            let mut victims = Vec::new();
            let eligible = candidates
                .iter()
                .filter(|candidate| candidate.get_kept_bytes() <= budget && is_eligible(candidate));
            take_victims(eligible, &mut victims, output_size.min(budget));
            victims.sort_by_key(|victim| victim.horizon);
            Some(victims.into_iter().copied().collect::<Vec<_>>()).filter(|list| !list.is_empty())
        };
        let gains_at = |ratio: f64| {
            move |candidate: &Candidate| {
                candidate.dead_bytes > (ratio * candidate.get_kept_bytes() as f64) as u64 + ROUNDING_BYTES
            }
        };
        if self.is_space_low && self.mergeable_entry_count > 0 {
            // An entry is never larger than its row, so a ratio of 1 needs no estimate.
            let ratio = if self.can_compact { 1.0 } else { index_ratio };
            return (select(candidates, &gains_at(ratio)).unwrap_or_default(), true);
        }
        let victims = select(candidates, &|candidate| candidate.get_dead_share() >= MIN_DEAD_SHARE)
            .or_else(|| select(candidates, &gains_at(0.0)).filter(|_| self.is_log_blocked));
        let max_pinned_bytes = match self.is_log_blocked {
            true => ROUNDING_BYTES,
            false => (FULL_MODE_PINNED_RATIO * space.live_bytes as f64) as u64,
        };
        // Rewriting the oldest segments frees nothing until all of them are done, so it comes last.
        let victims = victims.or_else(|| {
            let mut candidates = candidates.to_vec();
            candidates.sort_by_key(|candidate| candidate.horizon);
            let oldest = candidates.first().filter(|oldest| oldest.horizon == min_horizon)?;
            let is_useful = space.pinned_bytes > max_pinned_bytes && oldest.get_kept_bytes() <= budget;
            select(&candidates, &|_| is_useful)
        });
        let should_merge = victims.is_none()
            && (self.is_log_blocked || self.mergeable_entry_count * MERGE_ENTRY_RATIO >= self.entry_count);
        (victims.unwrap_or_default(), should_merge)
    }
}

impl Cleaner {
    pub(super) fn set_stalled(&self, is_stalled: bool) {
        let mut start_time = self.stall_start_time.lock();
        *start_time = is_stalled.then(|| start_time.unwrap_or_else(Instant::now));
    }

    /// Whether the room for a merge should go to deletes, because nothing else can free space.
    pub fn needs_deletes(&self) -> bool {
        self.stall_start_time.lock().is_some_and(|start_time| start_time.elapsed() >= MIN_STALL_DURATION)
    }
}
