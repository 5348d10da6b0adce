//! One store's state at one position of its log.

use std::sync::Arc;

use tokio::time::Instant;
use xalog_index::{Index, IndexView, PendingView};
use xalog_log::{Location, PinHolder, SegmentPin};

use crate::{
    format::records::PrepareRecord,
    state::{branches::DecisionSignal, released::ReleasedRanges, retention::RetainedOutcomes},
    store_view::StoreView,
};

pub struct InDoubtBranch {
    pub vote: Arc<PrepareRecord>,
    pub sequence: u64,
    pub start_time: Option<Instant>,
    pub payload_location: Location,
    pub decision: DecisionSignal,
}

pub struct Cut {
    /// Of the last record in the cut.
    pub sequence: u64,
    pub view: IndexView,
    pub segments: SegmentPin,
    pub released: Arc<ReleasedRanges>,
    /// From the time of the cut, like the votes' ages, because a client may pause before the next step.
    pub(super) retained: RetainedOutcomes,
    pub branches: Vec<InDoubtBranch>,
}

/// A [`Cut`] whose view of the index is not finished yet.
pub struct PendingCut {
    sequence: u64,
    view: PendingView,
    segments: SegmentPin,
    released: Arc<ReleasedRanges>,
    retained: RetainedOutcomes,
    branches: Vec<InDoubtBranch>,
}

impl PendingCut {
    /// Fixes the cut at the end of the log.
    pub fn start(StoreView { log, state, retention_clock, .. }: StoreView) -> Self {
        let mut shards = state.branches.lock_all_shards();
        let (position, view) = (log.get_end_position(), state.index.start_view());
        // It follows the view, so it has every output of the cleaner that the view points at. A victim is
        // removed only by a checkpoint that has locked all shards after its swap, so it has those too.
        let last_head_number = position.batch.segment.get_number();
        let segments = SegmentPin::with_last_head(log.get_directory(), PinHolder::Snapshot, last_head_number);
        let prepared = shards.iter_mut().flat_map(|shard| shard.prepared.values_mut());
        let branches = prepared.map(|branch| InDoubtBranch {
            vote: branch.vote.clone(),
            sequence: branch.sequence,
            start_time: branch.start_time,
            payload_location: branch.get_payload_location(),
            decision: branch.decision_signal.get_or_insert_default().clone(),
        });
        let (branches, released) = (branches.collect(), state.read_released().clone());
        let retained = retention_clock.describe_retained_outcomes(&log.get_manifest());
        Self { sequence: position.sequence, view, segments, released, retained, branches }
    }

    /// Blocks.
    pub fn finish(self, index: &Index) -> Cut {
        let Self { sequence, view, segments, released, retained, branches } = self;
        Cut { sequence, view: index.finish_view(view), segments, released, retained, branches }
    }
}
