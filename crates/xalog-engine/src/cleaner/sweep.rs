//! Marks the live values of many segments in one sequential read of the index; see [`crate::state::liveness`].

use std::{collections::HashMap, path::Path};

use foldhash::fast::FixedState;
use xalog_index::{Entry, PinnedState, Value};
use xalog_log::SegmentId;

use super::{
    mark_file::{MarkWriter, get_mark_path, load_marks},
    tuning::{MAX_LISTED_OFFSET_COUNT, SWEEP_ENTRIES_PER_STOP_CHECK},
};
use crate::{
    checkpoint::Checkpointer,
    error::StoreError,
    format::keys::{HEURISTIC_SPACE, ROW_SPACE},
    live_list::write_live_lists,
    state::{liveness::SegmentMarks, segments::SegmentUsage},
    store_view::StoreView,
};

#[derive(Clone, Copy)]
pub struct SweepTarget {
    pub segment: SegmentId,
    pub needs_live_list: bool,
    pub is_damaged: bool,
}

pub struct SweepPlan {
    /// Busy and tracked, unless damaged. At a limit the last ones are left unmarked.
    pub targets: Vec<SweepTarget>,
    /// This many are marked whatever the limits, so that the sweep is followed by progress.
    pub min_target_count: usize,
    pub max_mark_count: usize,
    /// For the marks that exceed the memory limit.
    pub max_file_bytes: u64,
}

impl SweepPlan {
    /// A damaged segment stays marked as such. No pass is planned during a sweep, even if a repair ends that.
    pub fn list_reserved_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.targets.iter().filter(|target| !target.is_damaged).map(|target| target.segment)
    }

    pub async fn run_sweep(
        &self,
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
    ) -> Result<(), StoreError> {
        let mut marks = self.create_empty_marks(store);
        checkpointer.trigger.request_run().await?;
        let checkpoint = checkpointer.get_published();
        store.environment.yield_at("cleaner.before_sweep").await;
        let mark_path = get_mark_path(&checkpointer.index_directory);
        self.mark_values(store, &checkpoint.index_pin, &mark_path, &mut marks)?;
        let horizon = checkpoint.position.expect("a checkpoint was just published").sequence + 1;
        self.advance_horizons(store, horizon, &mark_path, &marks)?;
        let mut table = store.state.segments.lock();
        for (target, marks) in self.targets.iter().zip(marks) {
            table.liveness.set_marks(target.segment, marks);
        }
        Ok(())
    }

    /// Must precede the cut of the swept checkpoint.
    fn create_empty_marks(&self, store: StoreView<'_>) -> Vec<SegmentMarks> {
        let mut in_doubt_offsets: HashMap<SegmentId, Vec<u32>, FixedState> = HashMap::default();
        for shard in store.state.branches.lock_each_shard() {
            for branch in shard.prepared.values() {
                in_doubt_offsets.entry(branch.location.segment).or_default().push(branch.location.offset);
            }
        }
        let table = store.state.segments.lock();
        let create_marks = |SweepTarget { segment, .. }: &SweepTarget| {
            let (base_version, _) = table.segments[segment].summary.prepare_sequences.unwrap_or_default();
            SegmentMarks::new(base_version, in_doubt_offsets.remove(segment).unwrap_or_default())
        };
        self.targets.iter().map(create_marks).collect()
    }

    /// `marks` has an element for each target, and loses those that exceed a limit.
    fn mark_values(
        &self,
        store: StoreView<'_>,
        index_pin: &PinnedState,
        mark_path: &Path,
        marks: &mut Vec<SegmentMarks>,
    ) -> Result<(), StoreError> {
        let target_indexes: HashMap<u64, usize, FixedState> =
            self.targets.iter().enumerate().map(|(index, target)| (target.segment.0, index)).collect();
        let (max_memory_bytes, mut memory_bytes, mut entry_count) = (store.options.get_mark_bytes(), 0, 0);
        let (mut writer, mut may_spill, mut mark_count) = (MarkWriter::new(store, mark_path), true, 0);
        for key_space in [ROW_SPACE, HEURISTIC_SPACE] {
            let mut sweep = store.state.index.start_sweep(index_pin, key_space)?;
            while let Some(Entry { version, value }) = sweep.read_next()? {
                if let Value::Location { segment, offset, .. } = value
                    && let Some(segment_marks) =
                        target_indexes.get(&segment).and_then(|index| marks.get_mut(*index))
                {
                    memory_bytes += segment_marks.add_mark(offset, version);
                    mark_count += 1;
                    if memory_bytes > max_memory_bytes && may_spill {
                        may_spill = writer.get_length() + memory_bytes as u64 <= self.max_file_bytes
                            && (writer.spill_marks(marks))
                                .inspect_err(
                                    |error| tracing::warn!(%error, "the sweep will mark fewer segments"),
                                )
                                .is_ok();
                        memory_bytes = marks.iter().map(SegmentMarks::get_memory_bytes).sum();
                        // What remains are the extents, and ever smaller spills would add ever more of them.
                        may_spill &= memory_bytes <= max_memory_bytes / 2;
                    }
                    while (memory_bytes > max_memory_bytes || mark_count > self.max_mark_count)
                        && marks.len() > self.min_target_count
                        && let Some(last_marks) = marks.pop()
                    {
                        memory_bytes -= last_marks.get_memory_bytes();
                        mark_count -= last_marks.get_mark_count();
                    }
                }
                entry_count += 1;
                if entry_count % SWEEP_ENTRIES_PER_STOP_CHECK == 0 {
                    store.check_running()?;
                }
            }
        }
        Ok(())
    }

    fn advance_horizons(
        &self,
        store: StoreView<'_>,
        horizon: u64,
        mark_path: &Path,
        marks: &[SegmentMarks],
    ) -> Result<(), StoreError> {
        let listed =
            Vec::from_iter(self.targets.iter().zip(marks).filter(|(target, _)| target.needs_live_list));
        let mut remaining = &listed[..];
        while !remaining.is_empty() {
            let mut offset_count = 0;
            let has_capacity = |(_, marks): &&(_, &SegmentMarks)| {
                offset_count += marks.get_mark_count();
                offset_count <= MAX_LISTED_OFFSET_COUNT
            };
            let group;
            (group, remaining) = remaining.split_at(remaining.iter().take_while(has_capacity).count().max(1));
            let lists = group.iter().map(|&(target, marks)| {
                Ok((target.segment, load_marks(store, mark_path, marks.clone())?.list_offsets()))
            });
            let (list_segment, length, summary) =
                write_live_lists(store.log.get_directory(), horizon, lists)?;
            store.counters.add_cleaner_output(length);
            // Under one lock, because a restart removes a sealed segment that its checkpoint does not know.
            let mut table = store.state.segments.lock();
            table.segments.insert(list_segment, SegmentUsage::from_summary(summary));
            for (target, _) in group {
                table.advance_horizon(target.segment, horizon);
            }
        }
        Ok(())
    }
}
