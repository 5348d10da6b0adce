//! The branch table, sharded by XID.
//!
//! A record is appended and applied under the mutex of its branch's shard. So with every shard
//! locked, the state in memory reflects exactly the records that have been appended.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    ops::Bound,
    sync::Arc,
};

use crossbeam_utils::CachePadded;
use foldhash::fast::FixedState;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::{sync::SetOnce, time::Instant};
use xalog_access::{Permissions, Subject};
use xalog_index::Key;
use xalog_log::{Location, LogDirectory, SegmentId};
use xalog_proto::{
    BranchFilter, BranchState, ErrorCode, HeuristicBranch, InDoubtBranch, list_one_sync_voters,
};

use super::commit_owners::CommitOwners;
use crate::{
    format::{
        branch_id::BranchId,
        keys::HEURISTIC_SPACE,
        records::{HeuristicDetails, LockedKey, Outcome, PrepareRecord},
    },
    locks::escrow::SharedRow,
    request_error::RequestError,
    state::{segments::UsageChanges, stream_liveness::StreamBinding, workspace::Workspace},
    tuning::BRANCH_SHARD_COUNT,
};

pub struct ActiveBranch {
    pub id: BranchId,
    pub client: Arc<str>,
    pub client_name: Option<Arc<str>>,
    /// Under access rules, those of the request that has started it.
    pub owner: Option<Arc<Permissions>>,
    pub start_time: Instant,
    pub deadline: Instant,
    /// Of the stream to which the branch is bound.
    pub liveness: Option<StreamBinding>,
    pub workspace: Mutex<Workspace>,
}

impl ActiveBranch {
    pub fn get_subject(&self) -> Option<&Arc<Subject>> {
        Some(self.owner.as_ref()?.get_labeled_subject())
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        self.deadline <= now || self.liveness.as_ref().is_some_and(StreamBinding::is_unresponsive)
    }
}

/// Receives a prepared branch's outcome, with the sequence number of its record.
pub type DecisionSignal = Arc<SetOnce<(Outcome, u64)>>;

#[derive(Clone, Serialize, Deserialize)]
pub struct PreparedBranch {
    pub vote: Arc<PrepareRecord>,
    pub sequence: u64,
    /// The current copy of the prepare record. The cleaner moves it.
    pub location: Location,
    pub payload_offset: u32,
    pub record_length: u32,
    /// Unknown after a restart.
    #[serde(skip)]
    pub client: Option<Arc<str>>,
    #[serde(skip)]
    pub start_time: Option<Instant>,
    /// One for each of the [`PrepareRecord::list_merged_rows`] of `vote`, once its locks are held.
    #[serde(skip)]
    pub escrow_rows: SmallVec<[SharedRow; 2]>,
    /// Created by the first snapshot that needs the decision.
    #[serde(skip)]
    pub decision_signal: Option<DecisionSignal>,
}

impl PreparedBranch {
    pub fn from_record(vote: Arc<PrepareRecord>, record: &xalog_log::Record<'_>) -> Self {
        Self {
            vote,
            sequence: record.sequence,
            location: record.location,
            payload_offset: record.get_payload_offset(),
            record_length: record.get_length(),
            client: None,
            start_time: None,
            escrow_rows: SmallVec::new(),
            decision_signal: None,
        }
    }

    pub fn list_escrow_rows(&self) -> impl Iterator<Item = (&LockedKey, &SharedRow)> {
        self.vote.list_merged_rows().map(|(locked, _)| locked).zip(&self.escrow_rows)
    }

    pub fn get_payload_location(&self) -> Location {
        self.location.advance_by(self.payload_offset)
    }

    /// Keeps the vote in the history for as long as its decision in the segment `head`, if a change feed may read it.
    /// A snapshot's position lists a one-sync vote whatever its outcome.
    pub(crate) fn record_reference(&self, directory: &LogDirectory, head: SegmentId, is_committed: bool) {
        if is_committed
            || !list_one_sync_voters(self.vote.id.get_format_id(), &self.vote.coordinator_context).is_empty()
        {
            directory.record_reference(head, self.location.segment);
        }
    }
}

impl PrepareRecord {
    /// A step of the clock in either direction must not hide a branch for long.
    fn matches_filter(&self, filter: &BranchFilter, unix_time_ms: i64) -> bool {
        self.time_unix_ms.abs_diff(unix_time_ms) >= filter.min_age_ms.into()
            && self.coordinator_context.starts_with(&filter.coordinator_context_prefix)
    }

    pub(crate) fn to_message(&self) -> InDoubtBranch {
        InDoubtBranch {
            xid: Some(self.id.to_xid()),
            prepare_time_unix_ms: self.time_unix_ms,
            coordinator_context: self.coordinator_context.clone(),
            owner: encode_owner(self.owner.as_deref()),
        }
    }
}

pub fn encode_owner(owner: Option<&Subject>) -> Vec<u8> {
    owner.map_or_else(Vec::new, |owner| {
        postcard::to_allocvec(owner).expect("encoding into memory cannot fail")
    })
}

/// An operator's decision that the transaction manager has not acknowledged.
#[derive(Clone)]
pub struct Heuristic {
    pub outcome: Outcome,
    pub sequence: u64,
    pub details: HeuristicDetails,
}

impl Heuristic {
    /// The key holds the outcome, so that damage to the row's value loses only the details.
    pub fn to_row_key(id: &BranchId, outcome: Outcome) -> Key {
        Key::from_parts(&[&[HEURISTIC_SPACE, outcome as u8], id.as_key()])
    }

    pub fn parse_row_key(key: &[u8]) -> Option<(BranchId, Outcome)> {
        let [HEURISTIC_SPACE, kind, id @ ..] = key else { return None };
        BranchId::from_key(id).zip(Outcome::from_kind(*kind))
    }

    pub fn to_message(&self, id: &BranchId) -> HeuristicBranch {
        HeuristicBranch {
            xid: Some(id.to_xid()),
            state: self.outcome.to_state().into(),
            reason: self.details.reason.clone(),
            decision_time_unix_ms: self.details.time_unix_ms,
            coordinator_context: self.details.coordinator_context.clone(),
            owner: encode_owner(self.details.owner.as_deref()),
        }
    }
}

/// A branch that `Recover` lists.
pub enum ListedBranch {
    Prepared(Arc<PrepareRecord>),
    Heuristic(BranchId, Box<Heuristic>),
}

impl ListedBranch {
    pub fn get_id(&self) -> &BranchId {
        match self {
            Self::Prepared(vote) => &vote.id,
            Self::Heuristic(id, _) => id,
        }
    }
}

/// What the node knows of one XID.
pub enum BranchLookup {
    Unknown,
    Active(Arc<ActiveBranch>),
    Prepared {
        sequence: u64,
    },
    Decided {
        outcome: Outcome,
        sequence: u64,
        is_heuristic: bool,
    },
    Released,
    /// An ordered ID below the expiry threshold, without a record.
    Expired,
}

impl BranchLookup {
    pub fn get_state(&self) -> BranchState {
        match self {
            Self::Unknown | Self::Released | Self::Expired => BranchState::Unspecified,
            Self::Active(_) => BranchState::Active,
            Self::Prepared { .. } => BranchState::Prepared,
            Self::Decided { outcome, .. } => outcome.to_state(),
        }
    }
}

impl RequestError {
    /// The refusal of `action` because the branch is in the state `lookup`.
    pub fn from_state(action: &str, id: &BranchId, lookup: &BranchLookup) -> Self {
        let (code, reason) = match lookup {
            BranchLookup::Unknown => (
                ErrorCode::UnknownXid,
                "it never started here, was active when the node restarted, or its outcome has expired"
                    .into(),
            ),
            BranchLookup::Released => (
                ErrorCode::OutcomeReleased,
                "its transaction is finished and its outcome was released".into(),
            ),
            BranchLookup::Expired => (
                ErrorCode::OutcomeExpired,
                "its start time is below the store's expiry threshold, so any outcome of it has expired; if the XID is \
                 recent, check the clock of its client"
                    .into(),
            ),
            BranchLookup::Active(_) => (ErrorCode::InvalidState, "it is active".into()),
            BranchLookup::Prepared { .. } => (ErrorCode::InvalidState, "it is prepared".into()),
            BranchLookup::Decided { outcome, is_heuristic, .. } => {
                let origin = if *is_heuristic { " by an operator's heuristic decision" } else { "" };
                (ErrorCode::AlreadyDecided, format!("it {}{origin}", outcome.describe()))
            }
        };
        let mut refusal =
            Self::new(code, format!("cannot {action} branch {id}: {reason}")).with_state(lookup.get_state());
        refusal.error.heuristic = matches!(lookup, BranchLookup::Decided { is_heuristic: true, .. });
        refusal
    }
}

#[derive(Default)]
pub struct BranchShard {
    pub active: BTreeMap<BranchId, Arc<ActiveBranch>>,
    pub prepared: BTreeMap<BranchId, PreparedBranch>,
    pub heuristics: BTreeMap<BranchId, Heuristic>,
    /// The prepared branches that have a fence row; see [`crate::xa::vote_fence`].
    pub fenced_ids: BTreeSet<BranchId>,
    /// Kept here so that a request takes no global mutex for them.
    pub usage_changes: UsageChanges,
    pub token_count: u64,
    /// Empty without access rules.
    pub commit_owners: CommitOwners,
    /// Decisions since the start, indexed by [`Outcome`].
    pub outcome_counts: [u64; Outcome::ALL.len()],
}

impl BranchShard {
    pub fn find_client_name(&self, id: &BranchId) -> Option<Arc<str>> {
        match self.prepared.get(id) {
            Some(prepared) => prepared.vote.client_name.clone(),
            None => self.active.get(id)?.client_name.clone(),
        }
    }

    /// Returns `None` for an XID that is not held in memory.
    pub fn find_branch(&self, id: &BranchId) -> Option<BranchLookup> {
        if let Some(prepared) = self.prepared.get(id) {
            return Some(BranchLookup::Prepared { sequence: prepared.sequence });
        }
        if let Some(active) = self.active.get(id) {
            return Some(BranchLookup::Active(active.clone()));
        }
        let heuristic = self.heuristics.get(id)?;
        Some(BranchLookup::Decided {
            outcome: heuristic.outcome,
            sequence: heuristic.sequence,
            is_heuristic: true,
        })
    }
}

pub type AllShards<'a> = Vec<MutexGuard<'a, BranchShard>>;

pub struct BranchTable(Vec<CachePadded<Mutex<BranchShard>>>);

impl Default for BranchTable {
    fn default() -> Self {
        Self((0..BRANCH_SHARD_COUNT).map(|_| Default::default()).collect())
    }
}

impl BranchTable {
    pub fn from_prepared(branches: Vec<PreparedBranch>) -> Self {
        let table = Self::default();
        for branch in branches {
            table.lock_shard(&branch.vote.id).prepared.entry(branch.vote.id.clone()).or_insert(branch);
        }
        table
    }

    /// The last byte of the global transaction ID does not count. So a manager's consecutive XIDs
    /// share a shard, which then stays in the cache of the core that serves its connection.
    fn get_shard_index(id: &BranchId) -> usize {
        let (transaction_key, qualifier) = id.as_key().split_at(id.get_transaction_key().len());
        let hash = FixedState::default().hash_one((&transaction_key[..transaction_key.len() - 1], qualifier));
        hash as usize % BRANCH_SHARD_COUNT
    }

    pub fn lock_shard(&self, id: &BranchId) -> MutexGuard<'_, BranchShard> {
        self.0[Self::get_shard_index(id)].lock()
    }

    /// Locks them in the order of [`Self::lock_all_shards`]. The second is `None` if both XIDs have one shard.
    pub fn lock_shard_pair(
        &self,
        ids: [&BranchId; 2],
    ) -> (MutexGuard<'_, BranchShard>, Option<MutexGuard<'_, BranchShard>>) {
        let [first_index, second_index] = ids.map(Self::get_shard_index);
        let lower_second = (second_index < first_index).then(|| self.0[second_index].lock());
        let first = self.0[first_index].lock();
        (first, lower_second.or_else(|| (second_index > first_index).then(|| self.0[second_index].lock())))
    }

    /// Locks each shard as the iterator reaches it.
    pub fn lock_each_shard(&self) -> impl Iterator<Item = MutexGuard<'_, BranchShard>> {
        self.0.iter().map(|shard| shard.lock())
    }

    /// The first `count` prepared or heuristic branches after `start`, in XID order. It locks one shard
    /// at a time, so a branch that changes meanwhile may appear in either state, but never twice.
    /// With a `filter`, `start` is not below the XIDs of its format.
    pub fn list_recoverable(
        &self,
        start: Bound<&BranchId>,
        count: usize,
        filter: Option<&BranchFilter>,
        unix_time_ms: i64,
    ) -> Vec<ListedBranch> {
        let compare_ids = |left: &ListedBranch, right: &ListedBranch| left.get_id().cmp(right.get_id());
        let (mut branches, mut end) = (Vec::new(), Bound::Unbounded);
        for shard in &self.0 {
            let (shard, bounds) = (shard.lock(), (start, end.as_ref()));
            let prepared = (shard.prepared.range(bounds))
                .take_while(|(id, _)| filter.is_none_or(|filter| id.get_format_id() == filter.format_id))
                .filter(|(_, branch)| {
                    filter.is_none_or(|filter| branch.vote.matches_filter(filter, unix_time_ms))
                })
                .take(count);
            branches.extend(prepared.map(|(_, branch)| ListedBranch::Prepared(branch.vote.clone())));
            let heuristics = shard.heuristics.range(bounds).take(if filter.is_some() { 0 } else { count });
            branches.extend(
                heuristics
                    .map(|(id, heuristic)| ListedBranch::Heuristic(id.clone(), heuristic.clone().into())),
            );
            drop(shard);
            if branches.len() > 2 * count {
                end = Bound::Excluded(branches.select_nth_unstable_by(count, compare_ids).1.get_id().clone());
                branches.truncate(count);
            }
        }
        // The stable sort merges the sorted runs of the shards.
        branches.sort_by(compare_ids);
        branches.truncate(count);
        branches
    }

    /// Holds off every append.
    pub fn lock_all_shards(&self) -> AllShards<'_> {
        self.lock_each_shard().collect()
    }
}
