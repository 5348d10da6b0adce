//! Conditional rollbacks, for transactions that are committed once every branch has voted yes.
//!
//! Their owner may roll a prepared branch back while another vote is missing, and a resolver commits
//! if it finds every vote. The fence orders the two on each branch: a vote that a resolver has
//! counted is never withdrawn. It is a row, so it survives whatever the vote survives.

use xalog_index::Key;
use xalog_log::Log;
use xalog_proto::{ErrorCode, HistoryPoint, RollbackCondition, RollbackRequest};

use crate::{
    format::{
        branch_id::BranchId,
        keys::HEURISTIC_SPACE,
        records::{Access, LockedKey, Outcome},
    },
    request_error::RequestError,
    state::branches::{BranchLookup, BranchShard},
    xa::update::{RecordWriter, Update},
};

/// The second byte of a heuristic decision's key is its outcome.
const FENCE_KEY_PREFIX: [u8; 2] = [HEURISTIC_SPACE, u8::MAX];

fn to_fence_key(id: &BranchId) -> Key {
    Key::from_parts(&[&FENCE_KEY_PREFIX, id.as_key()])
}

pub fn parse_fence_key(key: &[u8]) -> Option<BranchId> {
    BranchId::from_key(key.strip_prefix(&FENCE_KEY_PREFIX)?)
}

/// Returns the write that the record of the branch's decision must contain.
pub fn take_fence(shard: &mut BranchShard, id: &BranchId) -> Option<LockedKey> {
    let delete_row = || LockedKey { key: to_fence_key(id), access: Access::Delete { replaced: None } };
    shard.fenced_ids.remove(id).then(delete_row)
}

pub struct ConditionalRollback {
    condition: RollbackCondition,
    known_point: Option<HistoryPoint>,
}

impl ConditionalRollback {
    /// Returns `None` for a request without a condition.
    pub fn from_request(request: &RollbackRequest) -> Result<Option<Self>, RequestError> {
        match RollbackCondition::try_from(request.condition) {
            Ok(RollbackCondition::Unspecified) => Ok(None),
            Ok(condition) => Ok(Some(Self { condition, known_point: request.known_point.clone() })),
            Err(_) => Err(RequestError::from_invalid_argument(format!(
                "condition {} is unknown",
                request.condition
            ))),
        }
    }

    /// Succeeds if the request continues as a rollback without a condition.
    pub fn check_condition(
        self,
        writer: RecordWriter,
        shard: &mut BranchShard,
        id: &BranchId,
        lookup: &mut BranchLookup,
    ) -> Result<(), RequestError> {
        let Self { condition, known_point } = self;
        let is_final = matches!(
            lookup,
            BranchLookup::Released | BranchLookup::Decided { outcome: Outcome::Committed, .. }
        );
        if !is_final && known_point.is_some_and(|point| may_lack_records_after(writer.log, &point)) {
            let message = format!(
                "store {} is an old or restored copy, and may have lost the vote or \
                 the outcome of branch {id}; an operator must decide the transaction's branches",
                writer.log.get_store_id()
            );
            return Err(RequestError::new(ErrorCode::StaleStore, message));
        }
        match lookup {
            BranchLookup::Decided { outcome, is_heuristic, .. } => *is_heuristic |= outcome.is_heuristic(),
            BranchLookup::Prepared { .. } if condition == RollbackCondition::UnlessVoted => {
                fence_vote(writer, shard, id)?
            }
            // Its request ends in a vote or a failure even if the owner is dead. Rolling it back would keep
            // a live owner from ever committing a slow branch.
            BranchLookup::Active(branch)
                if condition == RollbackCondition::UnlessVoted
                    && branch.workspace.lock().has_running_request() =>
            {
                return Err(RequestError::from_state("resolve", id, lookup));
            }
            _ => {}
        }
        // The refusal reveals state, so it waits until the fence is durable.
        if shard.fenced_ids.contains(id) {
            Err(RequestError::from_state("roll back fenced", id, lookup))
        } else {
            Ok(())
        }
    }
}

fn may_lack_records_after(log: &Log, point: &HistoryPoint) -> bool {
    let manifest = log.get_manifest();
    point.incarnation < manifest.get_accepted_loss_bound()
        || !manifest.contains_point(point.incarnation, point.synced_position, log.get_durable_sequence())
}

fn fence_vote(writer: RecordWriter, shard: &mut BranchShard, id: &BranchId) -> Result<(), RequestError> {
    if !shard.fenced_ids.contains(id) {
        // The branch's decision deletes the fence.
        writer.space.check_last_segment(writer.log)?;
        let write = LockedKey { key: to_fence_key(id), access: Access::Put { length: 0, replaced: None } };
        writer.log_update(shard, Update { writes: vec![write], values: vec![&[]], ..Update::default() });
        shard.fenced_ids.insert(id.clone());
    }
    Ok(())
}
