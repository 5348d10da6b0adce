//! One store's state at one position of its log.

use std::sync::Arc;

use tokio::time::Instant;
use xalog_index::IndexView;
use xalog_log::{Location, PinHolder, SegmentPin};

use crate::{
    format::records::PrepareRecord,
    node::Node,
    request_error::RequestError,
    snapshots::hold_budget::BudgetedHold,
    state::{branches::DecisionSignal, released::ReleasedRanges},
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
    pub branches: Vec<InDoubtBranch>,
}

impl Node {
    /// Takes the cut before its first await, and ends `hold` right after it.
    pub(super) async fn take_cut(
        self: &Arc<Self>,
        hold: Option<BudgetedHold>,
    ) -> Result<Arc<Cut>, RequestError> {
        let (position, view, segments, released, branches) = {
            let mut shards = self.state.branches.lock_all_shards();
            let (position, view) = (self.log.get_end_position(), self.state.index.start_view());
            // It follows the view, so it has every output of the cleaner that the view points at. A victim is
            // removed only by a checkpoint that has locked all shards after its swap, so it has those too.
            let last_head_number = position.batch.segment.get_number();
            let segments =
                SegmentPin::with_last_head(self.log.get_directory(), PinHolder::Snapshot, last_head_number);
            let prepared = shards.iter_mut().flat_map(|shard| shard.prepared.values_mut());
            let branches = prepared.map(|branch| InDoubtBranch {
                vote: branch.vote.clone(),
                sequence: branch.sequence,
                start_time: branch.start_time,
                payload_location: branch.get_payload_location(),
                decision: branch.decision_signal.get_or_insert_default().clone(),
            });
            (position, view, segments, self.state.read_released().clone(), branches.collect())
        };
        let hold_result = hold.map_or(Ok(()), BudgetedHold::release_requests);
        let view = self.run_blocking(move |node| node.state.index.finish_view(view)).await?;
        hold_result
            .map(|()| Arc::new(Cut { sequence: position.sequence, view, segments, released, branches }))
    }

    pub(super) async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, RequestError> {
        let node = self.clone();
        self.environment.run_blocking(move || job(&node)).await.ok_or_else(|| self.lifetime.refuse_stopped())
    }
}
