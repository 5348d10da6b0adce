//! When to clean or sweep, and which segments. It has no side effects.

use std::{collections::BTreeSet, time::Duration};

use xalog_index::KeySpaceSize;
use xalog_log::SegmentId;

use super::{
    sweep::{SweepPlan, SweepTarget},
    tuning::*,
    usage::SpaceUsage,
};
use crate::state::liveness::MARK_BYTES;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CleaningMode {
    /// Only as much as the bound on log space requires.
    Normal,
    /// Everything that is worth copying.
    Full,
}

#[derive(Clone, Copy)]
pub struct Candidate {
    pub segment: SegmentId,
    pub length: u64,
    pub dead_bytes: u64,
    pub horizon: u64,
    /// It may hold values, and has no marks.
    pub needs_lookups: bool,
    /// False for a segment of lists, and for a sealed one whose horizon keeps the decisions of its prepare records.
    pub permits_live_list: bool,
}

impl Candidate {
    pub fn get_dead_share(&self) -> f64 {
        self.dead_bytes as f64 / self.length as f64
    }

    fn is_worth_copying(&self) -> bool {
        self.get_dead_share() >= MIN_DEAD_SHARE
    }

    fn is_small_output(&self, output_size: u64) -> bool {
        !self.segment.is_head() && self.length <= output_size / 4
    }

    pub fn get_kept_bytes(&self) -> u64 {
        self.length - self.dead_bytes
    }
}

/// Takes candidates in order while their survivors fit in one output.
pub fn take_victims<'a>(
    candidates: impl Iterator<Item = &'a Candidate>,
    victims: &mut Vec<&'a Candidate>,
    output_size: u64,
) {
    for candidate in candidates {
        let sum = |get_bytes: fn(&Candidate) -> u64| {
            victims.iter().copied().chain([candidate]).map(get_bytes).sum::<u64>()
        };
        let fits = sum(Candidate::get_kept_bytes) <= output_size
            && sum(|candidate| candidate.length) <= MAX_VICTIM_BYTES;
        if !victims.is_empty() && (!fits || victims.len() >= MAX_VICTIM_COUNT) {
            return;
        }
        victims.push(candidate);
    }
}

/// The inputs of one choice of work.
pub struct Policy {
    pub mode: CleaningMode,
    /// The dead and pinned bytes are those of the candidates.
    pub space: SpaceUsage,
    /// Cleaning starts two segments above this, and ends at it.
    pub allowed_dead_bytes: u64,
    pub min_horizon: u64,
    pub output_size: u64,
    pub index_size: KeySpaceSize,
    pub mark_bytes: usize,
    /// For the marks beyond `mark_bytes`.
    pub mark_file_bytes: u64,
    pub always_writes_live_lists: bool,
    /// No pass can copy these. A live list needs only the index, so their horizons can still advance.
    pub damaged_segments: Vec<Candidate>,
}

impl Policy {
    /// Above 1 if the lowest horizons should advance.
    fn compute_pinned_factor(&self) -> f64 {
        let max_pinned_bytes = match self.mode {
            CleaningMode::Normal => PINNED_RATIO * self.space.live_bytes as f64 + self.output_size as f64,
            CleaningMode::Full => FULL_MODE_PINNED_RATIO * self.space.live_bytes as f64,
        };
        self.space.pinned_bytes as f64 / max_pinned_bytes.max(1.0)
    }

    /// The time from the end of a sweep to one that only advances horizons. It falls to zero as the
    /// tombstones reach [`MAX_PINNED_FACTOR`] times their limit.
    pub fn compute_horizon_sweep_delay(&self, sweep_duration: Duration) -> Duration {
        match self.mode {
            CleaningMode::Normal => sweep_duration.mul_f64(
                HORIZON_SWEEP_DELAY_FACTOR * (MAX_PINNED_FACTOR - self.compute_pinned_factor()).max(0.0)
                    / (MAX_PINNED_FACTOR - 1.0),
            ),
            CleaningMode::Full => Duration::ZERO,
        }
    }

    /// The candidates by ascending horizon, if advancing those would free enough tombstones.
    fn list_pinning_candidates<'a>(&'a self, candidates: &'a [Candidate]) -> Vec<&'a Candidate> {
        let listable_segments = self.damaged_segments.iter().filter(|segment| segment.permits_live_list);
        let candidates = candidates.iter().chain(listable_segments);
        let is_needed = self.compute_pinned_factor() > 1.0
            && candidates.clone().any(|candidate| candidate.horizon == self.min_horizon);
        let mut oldest: Vec<_> = candidates
            .filter(|candidate| is_needed && candidate.horizon <= self.space.pinned_sequence)
            .collect();
        oldest.sort_by_key(|candidate| candidate.horizon);
        oldest
    }

    /// `candidates` must descend by dead share.
    pub fn choose_victims(&self, candidates: &[Candidate]) -> Vec<Candidate> {
        let (mut victims, output_size) = (Vec::new(), self.output_size);
        let oldest = self.list_pinning_candidates(candidates).into_iter();
        take_victims(oldest.take_while(|candidate| !candidate.permits_live_list), &mut victims, output_size);
        if victims.is_empty() {
            let mut excess_bytes = match self.mode {
                CleaningMode::Normal
                    if self.space.dead_bytes <= self.allowed_dead_bytes + 2 * output_size =>
                {
                    0
                }
                CleaningMode::Normal => self.space.dead_bytes - self.allowed_dead_bytes,
                CleaningMode::Full => u64::MAX,
            };
            let needed = candidates.iter().take_while(|candidate| {
                let is_needed = excess_bytes > 0 && candidate.is_worth_copying();
                excess_bytes = excess_bytes.saturating_sub(candidate.dead_bytes);
                is_needed
            });
            take_victims(needed, &mut victims, output_size);
        }
        if !victims.is_empty() {
            // Small outputs are absorbed by a pass of at least half their size, so that their number
            // stays logarithmic and each byte is copied a logarithmic number of times.
            let mut small: Vec<&Candidate> =
                candidates.iter().filter(|candidate| candidate.is_small_output(output_size)).collect();
            small.sort_by_key(|candidate| candidate.length);
            let mut kept_bytes: u64 = victims.iter().map(|victim| victim.get_kept_bytes()).sum();
            for candidate in small.into_iter().take(MAX_VICTIM_COUNT) {
                let fits = candidate.length <= 2 * kept_bytes.max(xalog_log::MIN_SEGMENT_SIZE)
                    && kept_bytes + candidate.length <= output_size;
                if fits && !victims.iter().any(|victim| victim.segment == candidate.segment) {
                    kept_bytes += candidate.length;
                    victims.push(candidate);
                }
            }
        }
        victims.sort_by_key(|victim| victim.horizon);
        victims.into_iter().copied().collect()
    }

    /// Whether a sweep reads less than lookups for the unmarked candidates would.
    pub fn is_sweep_cheaper_than_lookups(&self, candidates: &[Candidate]) -> bool {
        let unmarked =
            candidates.iter().filter(|candidate| candidate.needs_lookups && candidate.is_worth_copying());
        unmarked.map(|candidate| candidate.length).sum::<u64>() * LOOKUP_READ_AMPLIFICATION
            >= self.index_size.disk_bytes
    }

    /// Whether unmarked candidates free space so much more cheaply than `marked_victims` that it pays for a
    /// sweep. Freeing a byte from segments with a dead share of s reads and writes 2 / s - 1 bytes.
    pub fn are_marks_outdated(&self, candidates: &[Candidate], marked_victims: &[Candidate]) -> bool {
        let marked_share =
            marked_victims.iter().map(Candidate::get_dead_share).fold(MIN_DEAD_SHARE, f64::max);
        let compute_saving = |candidate: &Candidate| {
            2 * ((candidate.dead_bytes as f64 / marked_share) as u64).saturating_sub(candidate.length)
        };
        let saved_bytes: u64 =
            candidates.iter().filter(|candidate| candidate.needs_lookups).map(compute_saving).sum();
        saved_bytes > MIN_SWEEP_GAIN_FACTOR * (self.index_size.disk_bytes + self.output_size)
    }

    /// Marks `victims`, the segments whose horizons should advance, and the likely victims after them. Returns
    /// `None` if there are none of the first two kinds.
    pub fn plan_sweep(
        &self,
        candidates: &[Candidate],
        victims: &[Candidate],
        writes_live_lists: bool,
    ) -> Option<SweepPlan> {
        let row_size = self.space.live_bytes / self.index_size.entry_count.max(1);
        let spilled_count =
            (self.index_size.entry_count / ENTRIES_PER_MARK).min(self.mark_file_bytes / MARK_BYTES as u64);
        let max_mark_count = (self.mark_bytes / MARK_BYTES).max(spilled_count as usize);
        let markable_bytes = max_mark_count as u64 * row_size.max(1);
        let limit_kept_bytes = |max_bytes: u64| {
            let mut kept_bytes = 0;
            move |candidate: &&Candidate| {
                let has_room = kept_bytes <= max_bytes;
                kept_bytes += candidate.get_kept_bytes();
                has_room
            }
        };
        let oldest = match self.always_writes_live_lists && !victims.is_empty() {
            true => candidates.iter().collect(),
            false => self.list_pinning_candidates(candidates),
        };
        let listed: Vec<_> = oldest
            .into_iter()
            .filter(|candidate| writes_live_lists && candidate.permits_live_list)
            .take_while(limit_kept_bytes(markable_bytes / 2))
            .collect();
        let later_victims = candidates
            .iter()
            .filter(|candidate| candidate.is_worth_copying())
            .take_while(limit_kept_bytes(markable_bytes * TARGET_SURPLUS_FACTOR));
        let small_outputs = candidates
            .iter()
            .filter(|candidate| candidate.is_small_output(self.output_size))
            .take_while(limit_kept_bytes(markable_bytes / 4));
        let listed_segments: BTreeSet<_> = listed.iter().map(|candidate| candidate.segment).collect();
        let mut seen_segments = BTreeSet::new();
        let targets = (victims.iter().chain(listed).chain(small_outputs).chain(later_victims))
            .filter(|candidate| seen_segments.insert(candidate.segment))
            .map(|&Candidate { segment, .. }| SweepTarget {
                segment,
                needs_live_list: listed_segments.contains(&segment),
                is_damaged: self.damaged_segments.iter().any(|damaged| damaged.segment == segment),
            });
        let min_target_count = victims.len() + usize::from(!listed_segments.is_empty());
        (min_target_count > 0).then(|| SweepPlan {
            targets: targets.collect(),
            min_target_count,
            max_mark_count,
            max_file_bytes: if max_mark_count * MARK_BYTES > self.mark_bytes {
                self.mark_file_bytes
            } else {
                0
            },
        })
    }
}

/// 0 where new branches begin to be slowed, and 1 where they stop. `excess_bytes` is what the log's files have
/// above [`compute_max_log_bytes`], and `free_bytes` what the volume has left for new values. The last
/// `margin_bytes` of those are for the cleaner.
pub fn compute_space_pressure(excess_bytes: f64, dead_bytes: u64, free_bytes: u64, margin_bytes: u64) -> f64 {
    let writable_bytes = free_bytes.saturating_sub(margin_bytes).max(1) as f64;
    // The excess may take half of the space that was free without it. The second term is for a volume that
    // would be full before there is any excess.
    (excess_bytes / free_bytes.max(1) as f64)
        .max(1.0 - 2.0 * MAX_DEAD_BYTES_PER_FREE_BYTE as f64 * writable_bytes / dead_bytes as f64)
}

/// Limited by the free space, so that cleaning starts before the volume is full.
pub fn compute_allowed_dead_bytes(
    live_bytes: u64,
    segment_size: u64,
    slack_bytes: u64,
    free_bytes: u64,
) -> u64 {
    let tolerated_bytes = compute_tolerated_bytes(live_bytes, segment_size, slack_bytes, free_bytes);
    let spare_bytes = free_bytes.saturating_sub(OVERHEAD_SEGMENT_COUNT as u64 * segment_size);
    ((DEAD_RATIO * live_bytes as f64) as u64 + tolerated_bytes)
        .min(spare_bytes.saturating_mul(MAX_DEAD_BYTES_PER_FREE_BYTE))
}

/// The size of the log's files above which new branches are slowed.
pub fn compute_max_log_bytes(live_bytes: u64, segment_size: u64, slack_bytes: u64) -> u64 {
    let overhead_bytes = (BEHIND_RATIO * live_bytes as f64 + slack_bytes as f64)
        .max(DEAD_RATIO * live_bytes as f64 + OVERHEAD_SEGMENT_COUNT * segment_size as f64);
    live_bytes + overhead_bytes as u64
}

/// Dead data that does not count towards cleaning, because small segments leave `slack_bytes` unused.
fn compute_tolerated_bytes(
    live_bytes: u64,
    segment_size: u64,
    slack_bytes: u64,
    available_bytes: u64,
) -> u64 {
    let unused_bytes = slack_bytes as f64 - OVERHEAD_SEGMENT_COUNT * segment_size as f64 - UNPACED_SLACK;
    (unused_bytes.min(MAX_TOLERATED_RATIO * live_bytes as f64) as u64).min(available_bytes / 16)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EngineOptions;

    /// Two outputs and a spare segment are written before they are listed, and a removed segment is
    /// deleted after it is unlisted.
    const UNLISTED_SEGMENT_COUNT: u64 = 4;

    #[test]
    fn tolerated_dead_data_leaves_the_cleaner_its_margin_before_the_throttle() {
        let slack_bytes = EngineOptions::default().log_slack_bytes;
        for live_bytes in (0..40_000u64).step_by(50).map(|mib| mib << 20) {
            for segment_size in (1..=64).map(|mib| mib << 20) {
                let tolerated_bytes =
                    compute_tolerated_bytes(live_bytes, segment_size, slack_bytes, u64::MAX);
                let unpaced_bytes = (1.0 + DEAD_RATIO + UNPACED_RATIO) * live_bytes as f64
                    + OVERHEAD_SEGMENT_COUNT * segment_size as f64
                    + UNPACED_SLACK;
                let max_log_bytes = compute_max_log_bytes(live_bytes, segment_size, slack_bytes);
                assert!(tolerated_bytes <= max_log_bytes.saturating_sub(unpaced_bytes as u64));
            }
        }
        assert_eq!(compute_tolerated_bytes(400_000_000, 8 << 20, slack_bytes, u64::MAX), 60_000_000);
        assert_eq!(compute_tolerated_bytes(400_000_000, 8 << 20, slack_bytes, 16_000_000), 1_000_000);
    }

    #[test]
    fn the_throttle_leaves_slack_below_the_documented_bound_at_every_size() {
        let options = EngineOptions::default();
        for live_bytes in (0..40_000u64).step_by(50).map(|mib| mib << 20) {
            let bound_bytes = live_bytes * 3 / 2 + (512 << 20);
            let segment_size =
                xalog_log::compute_segment_size(bound_bytes, u64::MAX).min(options.segment_size);
            let peak_bytes = compute_max_log_bytes(live_bytes, segment_size, options.log_slack_bytes)
                + UNLISTED_SEGMENT_COUNT * segment_size;
            let slack_bytes = (32 << 20) + live_bytes / 100;
            assert!(
                peak_bytes + slack_bytes <= bound_bytes,
                "{peak_bytes} bytes of log for {live_bytes} live bytes"
            );
        }
    }
}
