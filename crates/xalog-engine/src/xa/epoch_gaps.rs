//! Bounds the released ranges of xalog's coordinator.
//!
//! Its global transaction IDs are a coordinator ID, an epoch and a sequence number, each of 8 bytes. It releases
//! each epoch alone, because a run that its log lacks may have used the IDs in between. Only the node can see that
//! such a gap holds no branch. Releasing it then discards nothing: beside a branch in doubt, a released outcome
//! and a missing vote both mean rollback.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use parking_lot::Mutex;
use xalog_index::Key;
use xalog_platform::file_system::ReadMode;
use xalog_proto::{COORDINATOR_FORMAT_ID, ReleaseOutcomesRequest, Session};

use crate::{
    format::{branch_id::BranchId, keys::KeyRange},
    node::Node,
};

/// Gaps stay until the node has this fraction of `max_released_range_count`. A run with a slow clock can use one.
const RANGE_LIMIT_DIVISOR: usize = 100;
/// Beyond this, the entry of an arbitrary coordinator is dropped, which leaves one more of its gaps.
const MAX_SESSION_OWNER_COUNT: usize = 4096;

/// The first epoch in which each coordinator has connected to this process, and thus to the current timeline.
#[derive(Default)]
pub struct SessionEpochs(Mutex<BTreeMap<[u8; 8], u64>>);

/// Returns the epoch whose first ID is `global_id`.
fn decode_epoch_start(global_id: &[u8]) -> Option<u64> {
    let (&[_, epoch, [0, 0, 0, 0, 0, 0, 0, 0]], []) = global_id.as_chunks() else { return None };
    Some(u64::from_be_bytes(epoch))
}

fn to_branch_id(global_id: &[u8]) -> BranchId {
    BranchId::from_parts(COORDINATOR_FORMAT_ID, global_id, &[])
}

fn to_key_range(start_id: &[u8], end_id: &[u8]) -> KeyRange {
    let [start, end] = [start_id, end_id].map(|id| Key::from(to_branch_id(id).get_transaction_key()));
    KeyRange { start, end }
}

impl Node {
    pub(super) fn record_session_epoch(&self, session: &Session) {
        let Ok(owner_id) = session.owner_id[..].try_into() else { return };
        let mut epochs = self.session_epochs.0.lock();
        epochs.entry(owner_id).or_insert(session.epoch);
        if epochs.len() > MAX_SESSION_OWNER_COUNT {
            epochs.pop_first();
        }
    }

    /// Returns the first ID of the gap between the epoch that `request` releases and the previous released one.
    fn find_epoch_gap(&self, request: &ReleaseOutcomesRequest) -> Option<Vec<u8>> {
        let (start_id, released) = (&request.start_id, self.state.read_released());
        if request.format_id != COORDINATOR_FORMAT_ID
            || released.get_range_count() < self.options.limits.max_released_range_count / RANGE_LIMIT_DIVISOR
            || decode_epoch_start(start_id)?.checked_add(1) != Some(decode_epoch_start(&request.end_id)?)
        {
            return None;
        }
        let earlier_ids = to_key_range(&start_id[..8], start_id);
        let previous_end = released.list_overlaps(&earlier_ids).next_back()?.end;
        drop(released);
        let gap_start_id = &previous_end[earlier_ids.end.len() - start_id.len()..];
        let first_gap_epoch = decode_epoch_start(gap_start_id)?;
        // An accepted loss may have emptied the gap, and then a missing vote proves nothing.
        let follows_loss = self.log.get_manifest().timelines.get_current_id() == 0
            || self.session_epochs.0.lock().get(&start_id[..8]).is_some_and(|epoch| *epoch < first_gap_epoch);
        (follows_loss && gap_start_id != start_id).then(|| gap_start_id.into())
    }

    /// A branch moves from the branch table to the index, so they are read in that order. Blocks.
    fn is_unused_range(&self, start_id: &[u8], end_id: &[u8]) -> bool {
        let (first_id, range) = (to_branch_id(start_id), to_key_range(start_id, end_id));
        let bounds = (Bound::Included(&first_id), Bound::Unbounded);
        let has_open_branch = self.state.branches.lock_each_shard().any(|shard| {
            let active_id = shard.active.range(bounds).next().map(|(id, _)| id);
            let prepared_id = shard.prepared.range(bounds).next().map(|(id, _)| id);
            active_id.into_iter().chain(prepared_id).any(|id| range.contains(id.get_transaction_key()))
        });
        let scan_outcomes = || self.state.index.scan(&range.start, &range.end, 1, ReadMode::Blocking);
        !has_open_branch && scan_outcomes().is_ok_and(|page| page.entries.is_empty())
    }

    /// Returns `request`, with the gap before it if that is unused. The coordinator's session has fenced the
    /// earlier epochs, so the gap stays unused.
    pub(super) async fn include_unused_gap(
        self: &Arc<Self>,
        request: ReleaseOutcomesRequest,
    ) -> ReleaseOutcomesRequest {
        let Some(start_id) = self.find_epoch_gap(&request) else { return request };
        let (node, gap_end_id) = (self.clone(), request.start_id.clone());
        let job = move || node.is_unused_range(&start_id, &gap_end_id).then_some(start_id);
        match self.environment.run_blocking(job).await.flatten() {
            Some(start_id) => ReleaseOutcomesRequest { start_id, ..request },
            None => request,
        }
    }
}
