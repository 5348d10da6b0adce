//! Finds the branches of one global transaction, whatever their qualifiers, decided ones included.

use std::{borrow::Borrow, collections::BTreeMap, ops::Bound};

use xalog_access::Subject;
use xalog_index::{Direction, IndexView, Key, Value};
use xalog_log::Manifest;
use xalog_platform::file_system::ReadMode;
use xalog_proto::{BranchState, GetTransactionResponse, MAX_XID_PART_LENGTH, TransactionBranch};

use crate::{
    error::StoreError,
    format::{
        branch_id::BranchId,
        keys::{HEURISTIC_SPACE, to_successor},
        records::Outcome,
    },
    state::{
        State,
        accepted_loss::{list_intact_history, precedes_accepted_loss},
        branches::Heuristic,
        released::{Coverage, is_expired},
        retention::{measure_vote_age_ms, read_lookup_horizon},
    },
    xa::{
        known_timelines::TimelineRows,
        outcome_owners::create_owner_id,
        xid_claims::{get_series, read_claimants},
    },
};

const SCAN_PAGE_SIZE: usize = 1000;
/// The scan also passes the outcomes of every longer ID that starts with the requested one.
const MAX_SCAN_PAGE_COUNT: usize = 10_000;

/// Follows every key that adds a branch qualifier to `prefix`.
fn to_range_end(prefix: &[u8]) -> Vec<u8> {
    [prefix, &[u8::MAX; MAX_XID_PART_LENGTH + 1]].concat()
}

/// What the index has of one transaction.
#[derive(Default)]
pub(crate) struct DecidedBranches {
    /// The outcomes that have not expired, and the heuristic decisions that are not forgotten. An expired outcome may
    /// be that of an earlier transaction with the same ID, so it counts no more than one that is discarded.
    pub branches: BTreeMap<BranchId, TransactionBranch>,
    /// The sequence number of each outcome, expired ones included.
    pub outcome_sequences: BTreeMap<BranchId, u64>,
    /// Of the outcomes that have one.
    pub owner_numbers: BTreeMap<BranchId, u32>,
    /// False if the scan has reached its limit.
    pub is_complete: bool,
}

impl DecidedBranches {
    /// Removes the outcome of `id` and returns `true`, if it precedes the vote at `vote_sequence`.
    pub fn remove_earlier_use(&mut self, id: &BranchId, vote_sequence: u64) -> bool {
        let is_reused = self.outcome_sequences.get(id).is_some_and(|sequence| *sequence < vote_sequence);
        if is_reused {
            self.branches.remove(id);
        }
        is_reused
    }

    /// The branches that their manager has committed, each with the sequence number of its outcome.
    pub fn list_commits(&self) -> impl Iterator<Item = (&BranchId, u64)> {
        let commits = self
            .branches
            .iter()
            .filter(|(_, branch)| branch.state() == BranchState::Committed && !branch.is_heuristic);
        commits.filter_map(|(id, _)| Some((id, *self.outcome_sequences.get(id)?)))
    }

    fn collect_outcomes(
        &mut self,
        state: &State,
        view: Option<&IndexView>,
        transaction_key: &[u8],
        expiry_unix_s: u32,
    ) -> Result<(), StoreError> {
        let end = to_range_end(transaction_key);
        let mut start = Key::from(transaction_key);
        for _ in 0..MAX_SCAN_PAGE_COUNT {
            let entries = state
                .index
                .scan_in_view(view, &start, &end, Direction::Ascending, SCAN_PAGE_SIZE, ReadMode::Blocking)?
                .entries;
            for (key, entry) in &entries {
                if let Some(id) =
                    BranchId::from_key(key).filter(|id| id.get_transaction_key() == transaction_key)
                    && let Value::Outcome { kind, time, owner_number } = entry.value
                    && let Some(outcome) = Outcome::from_kind(kind)
                {
                    self.outcome_sequences.insert(id.clone(), entry.version);
                    self.owner_numbers.extend((owner_number != 0).then(|| (id.clone(), owner_number)));
                    if !is_expired(key, time, expiry_unix_s) {
                        let branch = TransactionBranch {
                            xid: Some(id.to_xid()),
                            decision_time_unix_s: Some(time),
                            ..outcome.to_branch()
                        };
                        self.branches.insert(id, branch);
                    }
                }
            }
            match entries.get(SCAN_PAGE_SIZE - 1) {
                Some((last_key, _)) => start = to_successor(last_key),
                None => {
                    self.is_complete = true;
                    break;
                }
            }
        }
        Ok(())
    }

    /// They outlive their outcomes, which release 0.1.0 did not mark as heuristic. An offline store has them only in
    /// its index.
    fn collect_heuristic_decisions(
        &mut self,
        state: &State,
        view: Option<&IndexView>,
        transaction_key: &[u8],
    ) -> Result<(), StoreError> {
        for outcome in Outcome::ALL {
            let start = [&[HEURISTIC_SPACE, outcome as u8], transaction_key].concat();
            let end = to_range_end(&start);
            let page = state.index.scan_in_view(
                view,
                &start,
                &end,
                Direction::Ascending,
                usize::MAX,
                ReadMode::Blocking,
            )?;
            for (key, _) in page.entries {
                if let Some((id, _)) = Heuristic::parse_row_key(&key)
                    .filter(|(id, _)| id.get_transaction_key() == transaction_key)
                {
                    let branch =
                        TransactionBranch { is_heuristic: true, ..create_branch(&id, outcome.to_state()) };
                    self.branches.insert(id, branch);
                }
            }
        }
        Ok(())
    }
}

/// Outcomes from before `expiry_unix_s` may have expired. Blocks.
pub(crate) fn find_decided_branches(
    state: &State,
    view: Option<&IndexView>,
    transaction_key: &[u8],
    expiry_unix_s: u32,
) -> Result<DecidedBranches, StoreError> {
    let mut decided = DecidedBranches::default();
    decided.collect_outcomes(state, view, transaction_key, expiry_unix_s)?;
    decided.collect_heuristic_decisions(state, view, transaction_key)?;
    Ok(decided)
}

fn create_branch(id: &BranchId, state: BranchState) -> TransactionBranch {
    TransactionBranch { xid: Some(id.to_xid()), state: state.into(), ..Default::default() }
}

/// The last of `owners` is the current one.
pub fn set_owners(branch: &mut TransactionBranch, owners: &[impl Borrow<Subject>]) {
    let Some((owner, former_owners)) = owners.split_last() else { return };
    if let Some((subject, application_name)) = owner.borrow().describe_owner() {
        (branch.owner_subject, branch.application_name) = (subject, application_name.into());
    }
    branch.former_owner_subjects =
        former_owners.iter().map(|former| former.borrow().describe_attributes()).collect();
    branch.applications = owners.iter().filter_map(|owner| owner.borrow().decode_application()).collect();
}

/// `first_id` has an empty qualifier. An offline store has no `time_unix_ms`. Blocks.
///
/// A branch moves from the branch table to the index, and from there into a released range. They are read
/// in that order, so a branch that moves meanwhile is not missed.
pub(crate) fn find_transaction(
    state: &State,
    manifest: &Manifest,
    last_sequence: u64,
    first_id: &BranchId,
    expiry_unix_s: u32,
    time_unix_ms: Option<i64>,
) -> Result<GetTransactionResponse, StoreError> {
    let transaction_key = first_id.get_transaction_key();
    let is_sibling = |id: &BranchId| id.get_transaction_key() == transaction_key;
    let bounds = (Bound::Included(first_id), Bound::Unbounded);
    let (mut branches, mut votes) = (BTreeMap::new(), Vec::new());
    let timeline_rows = TimelineRows::read_from_index(state, manifest)?;
    for shard in state.branches.lock_each_shard() {
        for (id, _) in shard.active.range(bounds).take_while(|(id, _)| is_sibling(id)) {
            branches.insert(id.clone(), create_branch(id, BranchState::Active));
        }
        for (id, prepared) in shard.prepared.range(bounds).take_while(|(id, _)| is_sibling(id)) {
            let mut branch = TransactionBranch {
                in_doubt: Some(prepared.vote.to_message()),
                age_ms: time_unix_ms
                    .and_then(|time| measure_vote_age_ms(prepared.start_time, &prepared.vote, time)),
                precedes_accepted_loss: precedes_accepted_loss(manifest, prepared.sequence),
                earlier_timeline_ids: timeline_rows.list_earlier_ids(prepared.sequence),
                ..create_branch(id, BranchState::Prepared)
            };
            set_owners(&mut branch, prepared.vote.owner.as_slice());
            votes.push((id.clone(), prepared.sequence, branch));
        }
    }
    let mut decided = find_decided_branches(state, None, transaction_key, expiry_unix_s)?;
    for (id, sequence, branch) in votes {
        let is_reused = decided.remove_earlier_use(&id, sequence);
        branches.insert(id, TransactionBranch { is_reused, ..branch });
    }
    let is_complete = decided.is_complete;
    // The horizon of an offline store may hide an outcome that is younger than its node's retained age.
    let hides_outcome = time_unix_ms.is_none()
        && decided
            .outcome_sequences
            .keys()
            .any(|id| !decided.branches.contains_key(id) && !branches.contains_key(id));
    let claimants = read_claimants(state, first_id)?;
    decided.branches.values_mut().for_each(|branch| set_owners(branch, &claimants));
    for (id, sequence) in Vec::from_iter(decided.list_commits().map(|(id, sequence)| (id.clone(), sequence)))
    {
        let owner = state.branches.lock_shard(&id).commit_owners.find_owner(sequence);
        if let Some(owner) = owner.filter(|_| get_series(&id).is_none()) {
            decided.branches.entry(id).and_modify(|branch| set_owners(branch, owner.as_slice()));
        }
    }
    for (id, owner_number) in decided.owner_numbers {
        let owners = read_claimants(state, &create_owner_id(owner_number))?;
        decided.branches.entry(id).and_modify(|branch| set_owners(branch, &owners));
    }
    branches.extend(decided.branches);
    let coverage = state.read_released().find_coverage(transaction_key);
    Ok(GetTransactionResponse {
        store_id: manifest.store_id.0.into(),
        branches: branches.into_values().collect(),
        is_released: coverage == Some(Coverage::Released),
        is_expired: !is_complete || hides_outcome || matches!(coverage, Some(Coverage::Expired { .. })),
        retained_age_ms: (read_lookup_horizon(manifest) > 0).then_some(0),
        outcome_horizon_unix_s: if is_complete { read_lookup_horizon(manifest).into() } else { i64::MAX },
        timeline_id: manifest.timelines.get_current_id(),
        intact_history: list_intact_history(manifest, last_sequence),
        time_unix_ms,
        expiry_timestamp: time_unix_ms.map(|_| expiry_unix_s),
    })
}
