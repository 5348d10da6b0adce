//! Applies the policy to the segment table, and reserves the segments of the work that it chooses.

use std::{collections::BTreeSet, sync::atomic::Ordering};

use xalog_log::{Manifest, SegmentId};

use super::{
    Backlog, Cleaner,
    full_volume::VolumeState,
    plan::{PassPlan, PassStart},
    policy::{Candidate, CleaningMode, Policy, compute_allowed_dead_bytes, compute_max_log_bytes},
    sweep::SweepPlan,
    tuning::{
        FREE_BYTES_PER_RETIRED_BYTE, MARK_FILE_SPACE_DIVISOR, MIN_FREE_SEGMENT_COUNT_FOR_REWRITE,
        MIN_OVERWRITE_LIMIT, MIN_PACE_FACTOR, MIN_PACED_WRITE_RATE, UNPACED_RATIO, UNPACED_SLACK,
    },
    usage::{SpaceUsage, get_min_horizon, measure_segments},
};
use crate::{
    checkpoint::Checkpointer,
    format::keys::ROW_SPACE,
    live_list::LIVE_LIST_SEGMENT_HORIZON,
    state::{
        liveness::LivenessTracker,
        released::OutcomeFilter,
        segments::{Availability, SegmentTable},
    },
    store_view::StoreView,
};

pub enum Work<P = PassPlan> {
    Pass(P),
    Sweep(SweepPlan),
}

/// Returns the cleanable segments by descending dead share, the damaged ones, the value for [`Policy::space`], and
/// the dead bytes of busy segments.
fn list_candidates(
    table: &SegmentTable,
    manifest: &Manifest,
    filter: &OutcomeFilter,
    first_replayed: SegmentId,
) -> (Vec<Candidate>, Vec<Candidate>, SpaceUsage, u64) {
    let mut damaged_segments = Vec::new();
    let (mut candidates, mut space, mut busy_dead_bytes) = (Vec::new(), SpaceUsage::default(), 0);
    measure_segments(table, manifest, filter, |segment, usage, length, segment_space| {
        let (summary, dead_bytes) = (&usage.summary, segment_space.dead_bytes);
        let has_live_lists = summary.horizon == LIVE_LIST_SEGMENT_HORIZON;
        // A pass copies no live list.
        let is_needed =
            if segment.is_head() { segment >= first_replayed } else { has_live_lists && dead_bytes == 0 };
        let candidate = Candidate {
            segment,
            length,
            dead_bytes,
            horizon: summary.horizon,
            needs_lookups: !has_live_lists && !table.liveness.has_marks(segment),
            permits_live_list: segment.is_head() || (summary.prepare_sequences.is_none() && !has_live_lists),
        };
        if usage.availability == Availability::Cleanable && !is_needed {
            candidates.push(candidate);
            space.add_usage(&segment_space);
        } else {
            damaged_segments
                .extend((usage.availability == Availability::Damaged && !is_needed).then_some(candidate));
            space.live_bytes += segment_space.live_bytes;
            busy_dead_bytes += if usage.availability == Availability::Busy { dead_bytes } else { 0 };
        }
    });
    candidates.sort_by(|left, right| right.get_dead_share().total_cmp(&left.get_dead_share()));
    (candidates, damaged_segments, space, busy_dead_bytes)
}

/// Returns the first of `candidates` that is in `segments`, and removes it from those.
fn take_victim(segments: &mut BTreeSet<SegmentId>, candidates: &[Candidate]) -> Option<Candidate> {
    candidates.iter().copied().find(|candidate| segments.remove(&candidate.segment))
}

impl Cleaner {
    /// Makes the segments of the returned work busy. `volume` is set if the volume is full.
    pub(super) fn plan_work(
        &self,
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
        mode: CleaningMode,
        volume: Option<VolumeState>,
        may_sweep: bool,
    ) -> Option<Work> {
        // A restart replays the head segments from the checkpoint's onwards.
        let first_replayed = checkpointer.get_published().position?.batch.segment;
        let (mut table, shards) = store.state.lock_segments_and_shards();
        let start = PassStart {
            horizon: store.log.get_end_position().sequence + 1,
            generation: store.state.index.get_generation(),
            filter: store.create_outcome_filter(store.state.read_released().clone()),
        };
        table.collect_changes(shards);
        let has_other_work = table.has_busy_segments();
        let (manifest, free_bytes) = (store.log.get_manifest(), store.space.get_free_bytes_for_values());
        let retired_lengths = table.retired.iter().filter_map(|segment| manifest.segments.get(segment));
        let awaits_removal = mode == CleaningMode::Normal
            && retired_lengths.map(|length| u64::from(*length)).sum::<u64>()
                > free_bytes / FREE_BYTES_PER_RETIRED_BYTE;
        // A pass takes space, and only the checkpoint after it frees any. So on a nearly full volume they
        // alternate; otherwise outputs could fill it, or take the space that the checkpoint needs.
        if awaits_removal || (volume.is_some() && (!table.retired.is_empty() || has_other_work)) {
            checkpointer.is_removal_urgent.store(true, Ordering::Relaxed);
            checkpointer.trigger.wake_workers();
            return None;
        }

        // Spilled marks last for hours, and their file takes space.
        let max_overwrite_bytes = store.options.get_mark_bytes().max(MIN_OVERWRITE_LIMIT);
        if !has_other_work
            && table.liveness.has_spilled_marks()
            && (table.liveness.measure_overwrites() > max_overwrite_bytes
                || volume.as_ref().is_some_and(VolumeState::is_stalled))
        {
            table.liveness = LivenessTracker::default();
        }

        let retired: BTreeSet<SegmentId> = table.retired.iter().copied().collect();
        for segment in Vec::from_iter(manifest.segments.list_difference(&table.segments)) {
            // A head segment that holds only markers has no entry yet.
            if segment.is_head() && segment < first_replayed && !retired.contains(&segment) {
                table.segments.entry(segment).or_default().summary.horizon = start.horizon;
            }
        }
        let (candidates, damaged_segments, space, busy_dead_bytes) =
            list_candidates(&table, &manifest, &start.filter, first_replayed);
        let (output_size, slack_bytes) = (store.log.get_target_segment_size(), store.options.log_slack_bytes);
        let (live_bytes, dead_bytes) = (space.live_bytes, space.dead_bytes + busy_dead_bytes);
        let policy = Policy {
            mode,
            space,
            allowed_dead_bytes: compute_allowed_dead_bytes(live_bytes, output_size, slack_bytes, free_bytes),
            min_horizon: get_min_horizon(&table),
            output_size,
            index_size: store.state.index.measure_key_space(ROW_SPACE),
            mark_bytes: store.options.get_mark_bytes(),
            mark_file_bytes: free_bytes / MARK_FILE_SPACE_DIVISOR,
            always_writes_live_lists: store.options.always_writes_live_lists,
            damaged_segments,
        };
        let work = self.choose_work(store, checkpointer, &policy, &candidates, volume.as_ref(), may_sweep);
        self.set_stalled(work.is_none() && volume.as_ref().is_some_and(VolumeState::is_stalled));
        let max_log_bytes = compute_max_log_bytes(live_bytes, output_size, slack_bytes);
        *self.backlog.lock() = Some(Backlog {
            max_log_bytes,
            dead_bytes,
            free_bytes,
            has_work: work.is_some() || has_other_work,
        });

        // A rewrite frees no space, so it yields to all work that does, and its output must not slow new branches.
        let may_rewrite = mode == CleaningMode::Normal
            && volume.is_none()
            && !has_other_work
            && manifest.sum_segment_lengths() + store.log.get_recyclable_bytes() + output_size
                <= max_log_bytes
            && free_bytes >= MIN_FREE_SEGMENT_COUNT_FOR_REWRITE * output_size;
        let work = work.or_else(|| may_rewrite.then(|| self.choose_rewrite(&candidates))?);

        // From 0 where cleaning starts to 1, and no pacing, well before new branches are slowed.
        let excess_bytes = dead_bytes.saturating_sub(policy.allowed_dead_bytes + 2 * output_size);
        let margin_bytes = (UNPACED_RATIO * live_bytes as f64 + UNPACED_SLACK).min(free_bytes as f64 / 2.0);
        let urgency =
            if mode == CleaningMode::Normal { (excess_bytes as f64 / margin_bytes).min(1.0) } else { 1.0 };
        match work? {
            Work::Sweep(plan) if !has_other_work => {
                table.liveness = LivenessTracker::default();
                plan.list_reserved_segments().for_each(|segment| table.reserve_segment(segment));
                Some(Work::Sweep(plan))
            }
            Work::Pass(victims) if !has_other_work || urgency >= 1.0 => {
                let victims: Vec<_> = victims.iter().map(|victim| victim.segment).collect();
                victims.iter().for_each(|victim| table.reserve_segment(*victim));
                let write_rate = store.log.get_write_rate().max(MIN_PACED_WRITE_RATE);
                let read_rate = MIN_PACE_FACTOR * write_rate as f64 / (1.0 - urgency);
                Some(Work::Pass(PassPlan::new(&table, victims, start, output_size, read_rate)))
            }
            _ => None,
        }
    }

    fn choose_rewrite(&self, candidates: &[Candidate]) -> Option<Work<Vec<Candidate>>> {
        let victim = take_victim(&mut self.unbound_segments.lock(), candidates)?;
        tracing::info!(segment = %victim.segment, "rewriting a segment from before format version 3");
        Some(Work::Pass(vec![victim]))
    }

    /// Prefers marked victims to a sweep, and a sweep to victims that need lookups.
    fn choose_work(
        &self,
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
        policy: &Policy,
        candidates: &[Candidate],
        volume: Option<&VolumeState>,
        may_sweep: bool,
    ) -> Option<Work<Vec<Candidate>>> {
        if policy.mode == CleaningMode::Full
            && let Some(victim) = take_victim(&mut self.requested_segments.lock(), candidates)
        {
            return Some(Work::Pass(vec![victim]));
        }
        let choose_victims = |candidates: &[Candidate]| match volume {
            Some(volume) => volume.choose_work(candidates, policy),
            None => (policy.choose_victims(candidates), false),
        };
        let (victims, should_merge) = choose_victims(candidates);
        if should_merge {
            store.state.index.start_full_merges();
            checkpointer.compaction_trigger.wake_workers();
        }
        // A sweep needs a checkpoint, which a full volume affords only to avoid cold lookups.
        let may_sweep =
            may_sweep && (volume.is_none() || policy.index_size.disk_bytes > store.options.cache_size as u64);
        let plan_sweep = || policy.plan_sweep(candidates, &victims, volume.is_none()).map(Work::Sweep);
        if victims.is_empty() {
            let is_due = self.last_sweep_times.lock().as_ref().is_none_or(|times| {
                times.end.elapsed() >= policy.compute_horizon_sweep_delay(times.end - times.start)
            });
            return if may_sweep && is_due { plan_sweep() } else { None };
        }
        if victims.iter().any(|victim| victim.needs_lookups) {
            let marked: Vec<_> =
                candidates.iter().copied().filter(|candidate| !candidate.needs_lookups).collect();
            let (marked_victims, _) = choose_victims(&marked);
            let are_marks_outdated = may_sweep && policy.are_marks_outdated(candidates, &marked_victims);
            if !marked_victims.is_empty() && !are_marks_outdated {
                return Some(Work::Pass(marked_victims));
            }
            if may_sweep && policy.is_sweep_cheaper_than_lookups(candidates) {
                return plan_sweep();
            }
        }
        Some(Work::Pass(victims))
    }
}
