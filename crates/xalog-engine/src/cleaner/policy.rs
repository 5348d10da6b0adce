//! When to clean, and which segments.

use std::{collections::BTreeSet, sync::atomic::Ordering};

use xalog_index::Generation;
use xalog_log::{Manifest, SegmentId};

use super::full_volume::VolumeState;
use crate::{
    engine::Node,
    state::{
        released::OutcomeFilter,
        segments::{Availability, SegmentTable, SegmentUsage},
    },
};

/// Cleaning starts when dead data exceeds this share of live data.
const DEAD_RATIO: f64 = 0.39;
/// A small store may keep this much more, which lowers its write amplification; see `journal/log-space.md`.
const MAX_TOLERATED_RATIO: f64 = 0.15;
/// The oldest segments are rewritten when they keep more tombstones alive than this share of live data.
const PINNED_RATIO: f64 = 0.05;
pub(super) const FULL_MODE_PINNED_RATIO: f64 = 0.005;
/// New branches are throttled once the log's files exceed live data by this share plus
/// [`crate::EngineOptions::log_slack_bytes`].
const BEHIND_RATIO: f64 = 0.46;
/// Spare, recyclable, retired and unreplayed segments, and the slack before cleaning starts.
const OVERHEAD_SEGMENT_COUNT: f64 = 11.0;
/// Cleaning is not paced once its backlog reaches this share of live data plus [`UNPACED_SLACK`].
const UNPACED_RATIO: f64 = 0.0175;
const UNPACED_SLACK: f64 = (64 << 20) as f64;
/// A segment with a smaller share of dead data is not worth copying.
pub(super) const MIN_DEAD_SHARE: f64 = 0.1;
/// Keeps the offsets of one output within 32 bits, even if every estimate is wrong.
const MAX_VICTIM_BYTES: u64 = 1 << 30;
const MAX_VICTIM_COUNT: usize = 8;
/// One pass at a time reads its victims at this multiple of the log's write rate, or faster.
const MIN_PACE_FACTOR: f64 = 3.0;
const MIN_PACED_WRITE_RATE: u64 = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CleaningMode {
    /// Only as much as the bound on log space requires.
    Normal,
    /// Everything that is worth copying.
    Full,
}

pub struct Plan {
    /// Oldest first, so that a decision follows its prepare record.
    pub victims: Vec<SegmentId>,
    pub output_size: u64,
    /// Bytes of victims to read per second. Steady copying delays fewer log syncs than bursts do.
    pub read_rate: f64,
    /// Every record before this one was applied when the pass started.
    pub horizon: u64,
    /// Taken before the pass learns that anything is live.
    pub generation: Generation,
    pub filter: OutcomeFilter,
    /// The lowest horizon among the segments that are not victims.
    other_horizon: u64,
    victim_horizons: Vec<u64>,
    /// Sorted and disjoint.
    head_prepares: Vec<PrepareBounds>,
    sealed_prepares: Vec<PrepareBounds>,
    last_sealed_prepare: u64,
}

struct PrepareBounds {
    segment: SegmentId,
    horizon: u64,
    first: u64,
    last: u64,
}

impl Plan {
    /// A tombstone with a lower version hides nothing once the first `copied_count` victims are gone.
    pub fn get_min_horizon(&self, copied_count: usize) -> u64 {
        self.victim_horizons[copied_count..].iter().copied().fold(self.other_horizon, u64::min)
    }

    /// Whether a copy of the prepare record may outlast the first `copied_count` victims. A segment
    /// whose horizon is past the decision was written when the branch was no longer in doubt.
    pub fn may_hold_prepare(
        &self,
        prepare_sequence: u64,
        decision_sequence: u64,
        copied_count: usize,
    ) -> bool {
        let head = self
            .head_prepares
            .get(self.head_prepares.partition_point(|bounds| bounds.last < prepare_sequence));
        let sealed =
            if prepare_sequence <= self.last_sealed_prepare { &self.sealed_prepares[..] } else { &[] };
        head.into_iter().chain(sealed).any(|bounds| {
            (bounds.first..=bounds.last).contains(&prepare_sequence)
                && bounds.horizon <= decision_sequence
                && !self.victims[..copied_count].contains(&bounds.segment)
        })
    }
}

pub(super) struct Candidate {
    pub segment: SegmentId,
    length: u64,
    pub dead_bytes: u64,
    pub horizon: u64,
}

impl Candidate {
    pub fn get_dead_share(&self) -> f64 {
        self.dead_bytes as f64 / self.length as f64
    }

    pub fn get_kept_bytes(&self) -> u64 {
        self.length - self.dead_bytes
    }
}

/// How the bytes of segments divide.
#[derive(Default)]
pub struct SpaceUsage {
    /// Values, in-doubt prepare records and retained outcomes.
    pub live_bytes: u64,
    pub dead_bytes: u64,
    /// Tombstones and released decisions that older segments keep alive.
    pub pinned_bytes: u64,
}

fn measure_segment(
    segment: SegmentId,
    usage: &SegmentUsage,
    length: u64,
    min_horizon: u64,
    filter: &OutcomeFilter,
) -> SpaceUsage {
    let summary = &usage.summary;
    let mut space =
        SpaceUsage { live_bytes: (usage.live_bytes.max(0) as u64).min(length), ..SpaceUsage::default() };
    // Framing counts as dead only in a head segment, or a new output could be a victim at once.
    space.dead_bytes = if segment.is_head() { length } else { summary.copied_bytes.min(length) }
        .saturating_sub(space.live_bytes);
    let is_released =
        summary.outcome_sample.as_ref().is_some_and(|sample| filter.is_decision_obsolete(sample));
    *if is_released { &mut space.dead_bytes } else { &mut space.live_bytes } +=
        summary.outcome_bytes.min(length);
    *if summary.pinned_sequence < min_horizon { &mut space.dead_bytes } else { &mut space.pinned_bytes } +=
        summary.pinned_bytes.min(length);
    space.dead_bytes = space.dead_bytes.min(length);
    space
}

fn get_min_horizon(table: &SegmentTable) -> u64 {
    table.segments.values().map(|usage| usage.summary.horizon).min().unwrap_or(u64::MAX)
}

/// Calls `visitor` on each listed segment of `table`, with its length.
fn measure_segments(
    table: &SegmentTable,
    manifest: &Manifest,
    filter: &OutcomeFilter,
    mut visitor: impl FnMut(SegmentId, &SegmentUsage, u64, SpaceUsage),
) {
    let min_horizon = get_min_horizon(table);
    for (segment, usage) in &table.segments {
        if let Some(length) = manifest.segments.get(segment) {
            // The listed length includes a record that extends its segment only once that is synced.
            let length = u64::from(*length).max(usage.live_bytes.clamp(1, u32::MAX.into()) as u64);
            visitor(*segment, usage, length, measure_segment(*segment, usage, length, min_horizon, filter));
        }
    }
}

pub fn measure_space(table: &SegmentTable, manifest: &Manifest, filter: &OutcomeFilter) -> SpaceUsage {
    let mut total = SpaceUsage::default();
    measure_segments(table, manifest, filter, |_, _, _, space| total.add(&space));
    total
}

impl SpaceUsage {
    fn add(&mut self, other: &Self) {
        self.live_bytes += other.live_bytes;
        self.dead_bytes += other.dead_bytes;
        self.pinned_bytes += other.pinned_bytes;
    }
}

/// Takes candidates in order while their survivors fit in one output.
pub(super) fn take_victims<'a>(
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

fn choose_victims(
    candidates: &mut [Candidate],
    space: &SpaceUsage,
    mode: CleaningMode,
    min_horizon: u64,
    output_size: u64,
    slack: u64,
) -> Vec<SegmentId> {
    let exceeds =
        |bytes: u64, ratio: f64, slack: u64| bytes as f64 > ratio * space.live_bytes as f64 + slack as f64;
    let (has_excess_dead, has_excess_pinned) = match mode {
        CleaningMode::Normal => (
            exceeds(space.dead_bytes, DEAD_RATIO, slack),
            exceeds(space.pinned_bytes, PINNED_RATIO, slack / 2),
        ),
        CleaningMode::Full => (true, exceeds(space.pinned_bytes, FULL_MODE_PINNED_RATIO, 0)),
    };
    let is_worthwhile = |candidate: &&Candidate| candidate.get_dead_share() >= MIN_DEAD_SHARE;
    let mut victims = Vec::new();
    if has_excess_pinned && candidates.iter().any(|candidate| candidate.horizon == min_horizon) {
        candidates.sort_by_key(|candidate| candidate.horizon);
        take_victims(candidates.iter(), &mut victims, output_size);
    } else if has_excess_dead {
        candidates.sort_by(|left, right| right.get_dead_share().total_cmp(&left.get_dead_share()));
        let mut excess_bytes = if mode == CleaningMode::Normal {
            space.dead_bytes.saturating_sub((DEAD_RATIO * space.live_bytes as f64) as u64)
        } else {
            u64::MAX
        };
        let needed = candidates.iter().filter(is_worthwhile).take_while(|candidate| {
            let is_needed = excess_bytes > 0;
            excess_bytes = excess_bytes.saturating_sub(candidate.dead_bytes);
            is_needed
        });
        take_victims(needed, &mut victims, output_size);
    }
    if !victims.is_empty() {
        // Small outputs are absorbed by a pass of at least half their size, so that their number
        // stays logarithmic and each byte is copied a logarithmic number of times.
        let mut small: Vec<&Candidate> = candidates
            .iter()
            .filter(|candidate| !candidate.segment.is_head() && candidate.length <= output_size / 4)
            .collect();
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
    victims.iter().map(|victim| victim.segment).collect()
}

/// The size of the log's files above which new branches wait for the cleaner.
fn compute_max_log_bytes(live_bytes: u64, segment_size: u64, slack_bytes: u64) -> u64 {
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

impl Node {
    /// Chooses victims and marks them busy. Returns `None` if there is nothing to do. `volume` is set
    /// if the volume is full.
    pub(super) fn plan_pass(&self, mode: CleaningMode, volume: Option<VolumeState>) -> Option<Plan> {
        // A restart replays the head segments from the checkpoint's onwards.
        let first_replayed = self.checkpointer.get_published().position?.batch.segment;
        let (mut table, shards) = self.state.lock_segments_and_shards();
        // A pass takes space, and only the checkpoint after it frees any. So on a full volume they
        // alternate; otherwise outputs could take the space that the checkpoint needs.
        let is_busy = |usage: &SegmentUsage| usage.availability == Availability::Busy;
        if volume.is_some() && (!table.retired.is_empty() || table.segments.values().any(is_busy)) {
            self.checkpointer.trigger.wake_workers();
            return None;
        }

        let horizon = self.log.get_end_position().sequence + 1;
        let generation = self.state.index.get_generation();
        let filter = self.create_outcome_filter(self.state.read_released().clone());
        table.collect_changes(shards);

        let manifest = self.log.get_manifest();
        let retired: BTreeSet<SegmentId> = table.retired.iter().copied().collect();
        for segment in manifest.segments.range(..first_replayed).map(|(segment, _)| *segment) {
            // A head segment that holds only markers has no entry yet.
            if segment.is_head() && !retired.contains(&segment) && !table.segments.contains_key(&segment) {
                table.segments.entry(segment).or_default().summary.horizon = horizon;
            }
        }
        let (mut candidates, mut space, mut busy_dead_bytes) = (Vec::new(), SpaceUsage::default(), 0);
        measure_segments(&table, &manifest, &filter, |segment, usage, length, segment_space| {
            if usage.availability == Availability::Cleanable
                && (!segment.is_head() || segment < first_replayed)
            {
                candidates.push(Candidate {
                    segment,
                    length,
                    dead_bytes: segment_space.dead_bytes,
                    horizon: usage.summary.horizon,
                });
                space.add(&segment_space);
            } else {
                space.live_bytes += segment_space.live_bytes;
                busy_dead_bytes +=
                    if usage.availability == Availability::Busy { segment_space.dead_bytes } else { 0 };
            }
        });
        let output_size = self.log.get_target_segment_size();
        if mode == CleaningMode::Normal && volume.is_none() {
            let available_bytes = self.space.get_available_bytes();
            let tolerated_bytes = compute_tolerated_bytes(
                space.live_bytes,
                output_size,
                self.options.log_slack_bytes,
                available_bytes,
            );
            space.dead_bytes = space.dead_bytes.saturating_sub(tolerated_bytes);
        }
        let requested_victim = (mode == CleaningMode::Full).then(|| {
            let mut requested = self.cleaner.requested_segments.lock();
            candidates.iter().find_map(|candidate| requested.take(&candidate.segment))
        });
        let is_stalled = volume.as_ref().is_some_and(VolumeState::is_stalled);
        let victims = match (requested_victim.flatten(), volume) {
            (Some(victim), _) => vec![victim],
            (None, Some(volume)) => {
                let (victims, should_merge) =
                    volume.choose_work(&mut candidates, &space, get_min_horizon(&table), output_size);
                if should_merge {
                    self.state.index.start_full_merges();
                    self.checkpointer.compaction_trigger.wake_workers();
                }
                victims
            }
            (None, None) => choose_victims(
                &mut candidates,
                &space,
                mode,
                get_min_horizon(&table),
                output_size,
                2 * output_size,
            ),
        };
        self.cleaner.set_stalled(is_stalled && victims.is_empty());
        let overhead_bytes = (space.dead_bytes + space.pinned_bytes + busy_dead_bytes) as f64;
        let has_other_pass = table.segments.values().any(is_busy);
        let max_log_bytes =
            compute_max_log_bytes(space.live_bytes, output_size, self.options.log_slack_bytes);
        self.cleaner.max_log_bytes.store(max_log_bytes, Ordering::Relaxed);
        self.cleaner.has_victims.store(!victims.is_empty() || has_other_pass, Ordering::Relaxed);
        // From 0 where cleaning starts to 1, and no pacing, well before new branches are delayed.
        let excess_bytes = overhead_bytes - DEAD_RATIO * space.live_bytes as f64 - 2.0 * output_size as f64;
        let margin_bytes = UNPACED_RATIO * space.live_bytes as f64 + UNPACED_SLACK;
        let pressure =
            if mode == CleaningMode::Normal { (excess_bytes / margin_bytes).clamp(0.0, 1.0) } else { 1.0 };
        if victims.is_empty() || (has_other_pass && pressure < 1.0) {
            return None;
        }
        let read_rate =
            MIN_PACE_FACTOR * self.log.get_write_rate().max(MIN_PACED_WRITE_RATE) as f64 / (1.0 - pressure);

        victims.iter().for_each(|victim| table.set_availability(*victim, Availability::Busy));
        let others = table.segments.iter().filter(|(segment, _)| !victims.contains(segment));
        let prepare_bounds = table.segments.iter().filter_map(|(segment, usage)| {
            let (first, last) = usage.summary.prepare_sequences?;
            Some(PrepareBounds { segment: *segment, horizon: usage.summary.horizon, first, last })
        });
        let (head_prepares, sealed_prepares): (Vec<_>, Vec<_>) =
            prepare_bounds.partition(|bounds| bounds.segment.is_head());
        Some(Plan {
            output_size,
            read_rate,
            horizon,
            generation,
            filter,
            other_horizon: others.map(|(_, usage)| usage.summary.horizon).fold(horizon, u64::min),
            victim_horizons: victims.iter().map(|victim| table.segments[victim].summary.horizon).collect(),
            last_sealed_prepare: sealed_prepares.iter().map(|bounds| bounds.last).max().unwrap_or(0),
            head_prepares,
            sealed_prepares,
            victims,
        })
    }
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
