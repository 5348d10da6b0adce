//! Bounds the released ranges of a transaction manager that leaves a gap between the IDs of its runs.
//!
//! It releases each run alone, because a run that its log lacks may have used the IDs in between. Only the node can
//! see that such a gap holds no branch. Releasing it then discards nothing: beside a branch in doubt, a released
//! outcome and a missing vote both mean rollback.

use std::{collections::BTreeMap, ops::Bound};

use parking_lot::Mutex;
use xalog_platform::file_system::ReadMode;
use xalog_proto::{MAX_XID_PART_LENGTH, ReleaseOutcomesRequest, Session};

use crate::{
    format::{branch_id::BranchId, keys::KeyRange},
    state::State,
    store_view::StoreView,
    xa::{release_bounds::parse_release_bounds, transaction_lookup::find_decided_branches},
};

/// Gaps stay until the node has this fraction of `max_released_range_count`. A run with a slow clock can use one.
const RANGE_LIMIT_DIVISOR: usize = 100;
/// Beyond this, the entry of an arbitrary coordinator is dropped, which leaves one more of its gaps.
const MAX_SESSION_OWNER_COUNT: usize = 4096;

/// The first epoch in which each coordinator has connected to this process, and thus to the current timeline.
#[derive(Default)]
pub struct SessionEpochs(Mutex<BTreeMap<Vec<u8>, u64>>);

impl SessionEpochs {
    pub(super) fn record_session_epoch(&self, session: &Session) {
        if session.owner_id.len() > MAX_XID_PART_LENGTH {
            return;
        }
        let mut epochs = self.0.lock();
        epochs.entry(session.owner_id.clone()).or_insert(session.epoch);
        if epochs.len() > MAX_SESSION_OWNER_COUNT {
            epochs.pop_first();
        }
    }

    /// Returns the first XID and the range of the gap that `request` names, if it is worth releasing.
    pub(super) fn find_gap(
        &self,
        store: StoreView,
        request: &ReleaseOutcomesRequest,
    ) -> Option<(BranchId, KeyRange)> {
        let (first_id, gap) =
            parse_release_bounds(request.format_id, &request.gap_start_id, &request.start_id).ok()?;
        let released = store.state.read_released();
        if released.get_range_count() < store.options.limits.max_released_range_count / RANGE_LIMIT_DIVISOR {
            return None;
        }
        // An accepted loss may have emptied the gap, and then a missing vote proves nothing.
        let has_connected = |session: &Session| {
            self.0.lock().get(&session.owner_id).is_some_and(|epoch| *epoch <= session.epoch)
        };
        let follows_loss = store.log.get_manifest().timelines.get_current_id() == 0
            || request.gap_session.as_ref().is_some_and(has_connected);
        follows_loss.then_some((first_id, gap))
    }
}

/// A branch moves from the branch table to the index, so they are read in that order. Blocks.
pub(super) fn is_unused_range(state: &State, first_id: BranchId, range: KeyRange) -> bool {
    let bounds = (Bound::Included(&first_id), Bound::Unbounded);
    let has_open_branch = state.branches.lock_each_shard().any(|shard| {
        let active_id = shard.active.range(bounds).next().map(|(id, _)| id);
        let prepared_id = shard.prepared.range(bounds).next().map(|(id, _)| id);
        active_id.into_iter().chain(prepared_id).any(|id| range.contains(id.get_transaction_key()))
    });
    let scan_outcomes = || state.index.scan(&range.start, &range.end, 1, ReadMode::Blocking);
    // An outcome's key continues with the qualifier, so that of a prefix of `range.end` may sort after the range.
    let mut prefixes =
        (0..range.end.len()).map(|length| &range.end[..length]).filter(|key| range.contains(key));
    let is_unused = |transaction_key| {
        find_decided_branches(state, None, transaction_key, 0)
            .is_ok_and(|decided| decided.is_complete && decided.branches.is_empty())
    };
    !has_open_branch && scan_outcomes().is_ok_and(|page| page.entries.is_empty()) && prefixes.all(is_unused)
}
