//! Marks the live values of many segments in one sequential read of the index; see [`crate::state::liveness`].

use std::collections::HashMap;

use foldhash::fast::FixedState;
use xalog_index::{Entry, PinnedState, Value};
use xalog_log::SegmentId;

use super::tuning::SWEEP_ENTRIES_PER_STOP_CHECK;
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
    /// Busy and tracked, unless damaged. At the memory limit the last ones are left unmarked.
    pub targets: Vec<SweepTarget>,
    /// This many are marked whatever the memory limit, so that the sweep is followed by progress.
    pub min_target_count: usize,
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
        self.mark_values(store, &checkpoint.index_pin, &mut marks)?;
        let horizon = checkpoint.position.expect("a checkpoint was just published").sequence + 1;
        self.advance_horizons(store, horizon, &marks)?;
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

    /// `marks` has an element for each target, and loses those that exceed the memory limit.
    fn mark_values(
        &self,
        store: StoreView<'_>,
        index_pin: &PinnedState,
        marks: &mut Vec<SegmentMarks>,
    ) -> Result<(), StoreError> {
        let target_indexes: HashMap<u64, usize, FixedState> =
            self.targets.iter().enumerate().map(|(index, target)| (target.segment.0, index)).collect();
        let (max_memory_bytes, mut memory_bytes, mut entry_count) = (store.options.get_mark_bytes(), 0, 0);
        for key_space in [ROW_SPACE, HEURISTIC_SPACE] {
            let mut sweep = store.state.index.start_sweep(index_pin, key_space)?;
            while let Some(Entry { version, value }) = sweep.read_next()? {
                if let Value::Location { segment, offset, .. } = value
                    && let Some(segment_marks) =
                        target_indexes.get(&segment).and_then(|index| marks.get_mut(*index))
                {
                    memory_bytes += segment_marks.add_mark(offset, version);
                    while memory_bytes > max_memory_bytes && marks.len() > self.min_target_count {
                        memory_bytes -= marks.pop().map_or(0, |marks| marks.get_memory_bytes());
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
        marks: &[SegmentMarks],
    ) -> Result<(), StoreError> {
        let listed = self.targets.iter().zip(marks).filter(|(target, _)| target.needs_live_list);
        if listed.clone().next().is_none() {
            return Ok(());
        }
        let lists = listed.clone().map(|(target, marks)| (target.segment, marks.list_offsets()));
        let (list_segment, length, summary) = write_live_lists(store.log.get_directory(), horizon, lists)?;
        store.counters.add_cleaner_output(length);
        // Under one lock, because a restart removes a sealed segment that its checkpoint does not know.
        let mut table = store.state.segments.lock();
        table.segments.insert(list_segment, SegmentUsage::from_summary(summary));
        for (target, _) in listed {
            table.advance_horizon(target.segment, horizon);
        }
        Ok(())
    }
}
