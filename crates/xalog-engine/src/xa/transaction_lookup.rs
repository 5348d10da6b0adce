//! Finds the branches of one global transaction, whatever their qualifiers, decided ones included.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use xalog_index::{Direction, IndexView, Key, Value};
use xalog_log::Manifest;
use xalog_platform::file_system::ReadMode;
use xalog_proto::{
    BranchState, ErrorCode, GetTransactionResponse, HistoryPoint, MAX_XID_PART_LENGTH, Request, Response,
    TransactionBranch, Xid,
};

use crate::{
    engine::Engine,
    error::StoreError,
    format::{
        branch_id::BranchId,
        keys::{HEURISTIC_SPACE, to_successor},
        records::Outcome,
    },
    node::Node,
    request_error::RequestError,
    state::{State, branches::Heuristic, released::Coverage, retention::read_lookup_horizon},
    xa::{known_timelines::TimelineRows, read_barrier::ReadBarrier},
};

const SCAN_PAGE_SIZE: usize = 1000;
/// The scan also passes the outcomes of every longer ID that starts with the requested one.
const MAX_SCAN_PAGE_COUNT: usize = 10_000;

/// Follows every key that adds a branch qualifier to `prefix`.
fn to_range_end(prefix: &[u8]) -> Vec<u8> {
    [prefix, &[u8::MAX; MAX_XID_PART_LENGTH + 1]].concat()
}

/// Adds the outcomes of `transaction_key`, expired ones too. Returns `false` if the scan reached its limit.
pub(crate) fn collect_outcomes(
    state: &State,
    view: Option<&IndexView>,
    transaction_key: &[u8],
    branches: &mut BTreeMap<BranchId, TransactionBranch>,
) -> Result<bool, StoreError> {
    let end = to_range_end(transaction_key);
    let mut start = Key::from(transaction_key);
    for _ in 0..MAX_SCAN_PAGE_COUNT {
        let entries = state
            .index
            .scan_in_view(view, &start, &end, Direction::Ascending, SCAN_PAGE_SIZE, ReadMode::Blocking)?
            .entries;
        for (key, entry) in &entries {
            if let Some(id) = BranchId::from_key(key).filter(|id| id.get_transaction_key() == transaction_key)
                && let Value::Outcome { kind, .. } = entry.value
                && let Some(outcome) = Outcome::from_kind(kind)
            {
                let branch = TransactionBranch { xid: Some(id.to_xid()), ..outcome.to_branch() };
                branches.insert(id, branch);
            }
        }
        match entries.get(SCAN_PAGE_SIZE - 1) {
            Some((last_key, _)) => start = to_successor(last_key),
            None => return Ok(true),
        }
    }
    Ok(false)
}

/// Adds the decisions that are not forgotten. They outlive their outcomes, which release 0.1.0 did not mark as
/// heuristic. An offline store has them only in its index.
fn collect_heuristic_decisions(
    state: &State,
    transaction_key: &[u8],
    branches: &mut BTreeMap<BranchId, TransactionBranch>,
) -> Result<(), StoreError> {
    for outcome in Outcome::ALL {
        let start = [&[HEURISTIC_SPACE, outcome as u8], transaction_key].concat();
        for (key, _) in
            state.index.scan(&start, &to_range_end(&start), usize::MAX, ReadMode::Blocking)?.entries
        {
            if let Some((id, _)) =
                Heuristic::parse_row_key(&key).filter(|(id, _)| id.get_transaction_key() == transaction_key)
            {
                let branch =
                    TransactionBranch { is_heuristic: true, ..create_branch(&id, outcome.to_state()) };
                branches.insert(id, branch);
            }
        }
    }
    Ok(())
}

fn create_branch(id: &BranchId, state: BranchState) -> TransactionBranch {
    TransactionBranch { xid: Some(id.to_xid()), state: state.into(), ..Default::default() }
}

/// The last point of each incarnation since the last accepted loss.
pub(crate) fn list_intact_history(manifest: &Manifest, last_sequence: u64) -> Vec<HistoryPoint> {
    let ends =
        manifest.incarnations.iter().skip(1).map(|next| next.first_sequence - 1).chain([last_sequence]);
    let points = manifest.incarnations.iter().zip(ends).map(|(incarnation, synced_position)| HistoryPoint {
        incarnation: incarnation.id,
        synced_position,
        ..Default::default()
    });
    points.filter(|point| point.incarnation >= manifest.get_accepted_loss_bound()).collect()
}

/// Whether an accepted loss of data may have taken records that followed the one at `sequence`.
pub(crate) fn precedes_accepted_loss(manifest: &Manifest, sequence: u64) -> bool {
    let loss_bound = manifest.get_accepted_loss_bound();
    let first_incarnation = manifest.incarnations.iter().find(|incarnation| incarnation.id >= loss_bound);
    loss_bound > 0 && first_incarnation.is_none_or(|incarnation| sequence < incarnation.first_sequence)
}

/// `first_id` has an empty qualifier. Blocks.
///
/// A branch moves from the branch table to the index, and from there into a released range. They are read
/// in that order, so a branch that moves meanwhile is not missed.
pub(crate) fn find_transaction(
    state: &State,
    manifest: &Manifest,
    last_sequence: u64,
    first_id: &BranchId,
) -> Result<GetTransactionResponse, StoreError> {
    let transaction_key = first_id.get_transaction_key();
    let is_sibling = |id: &BranchId| id.get_transaction_key() == transaction_key;
    let bounds = (Bound::Included(first_id), Bound::Unbounded);
    let mut branches = BTreeMap::new();
    let timeline_rows = TimelineRows::read_from_index(state, manifest)?;
    for shard in state.branches.lock_each_shard() {
        for (id, _) in shard.active.range(bounds).take_while(|(id, _)| is_sibling(id)) {
            branches.insert(id.clone(), create_branch(id, BranchState::Active));
        }
        for (id, prepared) in shard.prepared.range(bounds).take_while(|(id, _)| is_sibling(id)) {
            let branch = TransactionBranch {
                in_doubt: Some(prepared.vote.to_message()),
                age_ms: prepared.start_time.map(|time| time.elapsed().as_millis() as u64),
                precedes_accepted_loss: precedes_accepted_loss(manifest, prepared.sequence),
                earlier_timeline_ids: timeline_rows.list_earlier_ids(prepared.sequence),
                ..create_branch(id, BranchState::Prepared)
            };
            branches.insert(id.clone(), branch);
        }
    }
    let is_complete = collect_outcomes(state, None, transaction_key, &mut branches)?;
    collect_heuristic_decisions(state, transaction_key, &mut branches)?;
    let coverage = state.read_released().find_coverage(transaction_key);
    Ok(GetTransactionResponse {
        store_id: manifest.store_id.0.into(),
        branches: branches.into_values().collect(),
        is_released: coverage == Some(Coverage::Released),
        is_expired: !is_complete || matches!(coverage, Some(Coverage::Expired { .. })),
        retained_age_ms: (read_lookup_horizon(manifest) > 0).then_some(0),
        outcome_horizon_unix_s: if is_complete { read_lookup_horizon(manifest).into() } else { i64::MAX },
        timeline_id: manifest.timelines.get_current_id(),
        intact_history: list_intact_history(manifest, last_sequence),
        time_unix_ms: None,
    })
}

fn to_first_branch_id(xid: Option<Xid>) -> Result<BranchId, RequestError> {
    BranchId::from_request(xid.map(|xid| xid.to_transaction_xid()).as_ref())
}

impl Node {
    async fn get_transaction(
        self: &Arc<Self>,
        xid: Option<Xid>,
    ) -> Result<GetTransactionResponse, RequestError> {
        let (node, first_id) = (self.clone(), to_first_branch_id(xid)?);
        let job = move || {
            find_transaction(
                &node.state,
                &node.log.get_manifest(),
                node.log.get_committed_sequence(),
                &first_id,
            )
        };
        let result =
            self.environment.run_blocking(job).await.ok_or_else(|| self.lifetime.refuse_stopped())?;
        let mut response =
            result.map_err(|error| RequestError::new(ErrorCode::Unavailable, error.to_string()))?;
        let current_horizon = self.retention_clock.get_highest_horizon(&self.log.get_manifest()).into();
        response.outcome_horizon_unix_s = response.outcome_horizon_unix_s.max(current_horizon);
        response.retained_age_ms =
            self.retention_clock.get_monotonic_retained_age_ms(&self.log.get_manifest());
        let time_unix_ms = *response.time_unix_ms.insert(self.environment.scheduler.get_unix_time_ms());
        // The monotonic clock may stop while the machine is suspended. A greater age only adds doubt.
        for branch in &mut response.branches {
            if let Some((age_ms, vote)) = branch.age_ms.as_mut().zip(branch.in_doubt.as_ref()) {
                *age_ms = (*age_ms).max(time_unix_ms.saturating_sub(vote.prepare_time_unix_ms).max(0) as u64);
            }
        }
        Ok(response)
    }
}

impl Engine {
    /// The `GetTransaction` call. Its result is evidence for a decision, so it waits as a `GetBranch` does.
    pub async fn get_transaction(
        &self,
        xid: Option<Xid>,
    ) -> Result<GetTransactionResponse, Box<xalog_proto::Error>> {
        self.run_linearizably(async || self.get_node().get_transaction(xid).await).await
    }

    /// Returns the result of `action` once all that it has seen is durable, and this node still leads.
    pub(super) async fn run_linearizably<T>(
        &self,
        action: impl AsyncFnOnce() -> Result<T, RequestError>,
    ) -> Result<T, Box<xalog_proto::Error>> {
        let node = self.get_node();
        let read_barrier = ReadBarrier::for_request(&node.log, &Request::GetBranch(Default::default()));
        let result = match node.check_not_stale() {
            Ok(()) => Ok(action().await.map_err(|refusal| refusal.error)?),
            Err(refusal) => Err(refusal.error),
        };
        let mut reply = node.reply_at_log_end(Response::GetBranch(Default::default()));
        if let Some(read_barrier) = read_barrier {
            read_barrier.apply_to_reply(&node.log, &mut reply);
        }
        self.wait_until_sendable(&reply).await.map_err(|_| node.lifetime.refuse_stopped().error)?;
        result
    }
}
