//! Phase two: `Commit`, `Rollback`, `Forget` and `ReleaseOutcomes`.

use std::{ops::Bound, sync::Arc};

use xalog_index::Key;
use xalog_log::{Appended, Location, RecordBuffer};
use xalog_proto::{
    BranchState, CommitRequest, CommitResponse, ErrorCode, ForgetRequest, ForgetResponse,
    ReleaseOutcomesRequest, ReleaseOutcomesResponse, Response, RollbackRequest, RollbackResponse,
};

use crate::{
    branch_id::BranchId,
    branches::{BranchShard, Heuristic, Known, PreparedBranch},
    engine::{Node, Reply},
    keys::KeyRange,
    reads::ReadPriority,
    records::{Access, Decision, HeuristicDetails, LockedKey, LogRecord, Outcome, compute_value_checksum},
    refusal::Refusal,
};

const MAX_REASON_LENGTH: usize = 1 << 10;
/// A bound that follows the longest ID is one byte longer than it.
const MAX_RELEASE_BOUND_LENGTH: usize = 65;
const SMALL_RECORD_CAPACITY: usize = 160;

fn check_reason(reason: Option<&String>) -> Result<(), Refusal> {
    Refusal::check_limit("heuristic_reason length", reason.map_or(0, String::len), MAX_REASON_LENGTH)
}

/// `branches` is in order, and starts at the lowest XID in `range`.
fn take_in_range<'a, T: 'a>(
    branches: impl Iterator<Item = (&'a BranchId, &'a T)>,
    range: &KeyRange,
) -> impl Iterator<Item = (&'a BranchId, &'a T)> {
    branches.take_while(|(id, _)| range.contains(id.get_transaction_key()))
}

impl Node {
    pub fn append_record(&self, shard: &mut BranchShard, record: &RecordBuffer) -> Appended {
        let appended = self.log.append(record);
        shard.usage_changes.add_record(appended.location.segment, appended.sequence);
        appended
    }

    pub fn create_decision(
        &self,
        id: &BranchId,
        outcome: Outcome,
        prepare_sequence: Option<u64>,
    ) -> Decision {
        let time_unix_s = (self.environment.scheduler.get_unix_time_ms() / 1000) as u32;
        Decision { id: id.clone(), outcome, time_unix_s, prepare_sequence }
    }

    /// Appends and applies `record`, the encoding of the update `content`. Returns its sequence number
    /// and the location of its payload.
    pub fn log_update(
        &self,
        shard: &mut BranchShard,
        content: &LogRecord,
        record: &RecordBuffer,
    ) -> (u64, Location) {
        let LogRecord::Update { decision, writes } = content else { unreachable!("the record is an update") };
        let Appended { sequence, location } = self.append_record(shard, record);
        let payload = location.advance_by(record.get_payload_offset());
        self.state.apply_writes(shard, writes, payload, sequence);
        if !writes.is_empty() {
            shard.usage_changes.add_commit(location, 0);
        }
        if let Some(decision) = decision {
            shard.outcome_counts[decision.outcome as usize] += 1;
            if let Some(branch) = self.state.apply_decision(shard, decision, sequence) {
                if decision.outcome == Outcome::Committed {
                    shard.usage_changes.add_commit(branch.location, sequence.wrapping_sub(branch.sequence));
                }
                self.release_prepared_locks(&branch, decision.outcome, sequence);
            }
        }
        (sequence, payload)
    }

    pub fn log_decision(&self, shard: &mut BranchShard, decision: Decision) -> u64 {
        let content = LogRecord::Update { decision: Some(decision), writes: Vec::new() };
        self.log_update(shard, &content, &RecordBuffer::encode(&content, SMALL_RECORD_CAPACITY)).0
    }

    /// The decision is ordered in the log but not synced yet. Releasing now takes one sync out of
    /// the time for which a hot key is held.
    fn release_prepared_locks(&self, branch: &PreparedBranch, outcome: Outcome, sequence: u64) {
        let vote = &*branch.vote;
        for LockedKey { key, access } in &vote.keys {
            // The version in the index already makes the next holder of a written key wait.
            let is_written =
                outcome == Outcome::Committed && matches!(access, Access::Put { .. } | Access::Delete { .. });
            self.locks.release_key(key, &vote.id, if is_written { 0 } else { sequence });
        }
        self.locks.release_ranges(&vote.ranges, &vote.id, sequence);
        self.admission.remove_prepared(vote);
    }

    /// Returns the sequence number of the decision and whether it is heuristic.
    fn decide_prepared(
        &self,
        shard: &mut BranchShard,
        decision: Decision,
        heuristic_reason: Option<String>,
    ) -> (u64, bool) {
        self.prefetch_decision(&shard.prepared[&decision.id].vote);
        let Some(reason) = heuristic_reason else { return (self.log_decision(shard, decision), false) };
        let (id, outcome) = (decision.id.clone(), decision.outcome);
        tracing::warn!(xid = %id, ?outcome, ?reason, "heuristic decision");
        let details = HeuristicDetails {
            reason,
            time_unix_ms: self.environment.scheduler.get_unix_time_ms(),
            coordinator_context: shard.prepared[&id].vote.coordinator_context.clone(),
        };
        let key = Heuristic::to_row_key(&id, outcome);
        let value = postcard::to_allocvec(&details).expect("encoding into memory cannot fail");
        let checksum = compute_value_checksum(&key, &value);
        let write = LockedKey { key, access: Access::Put { length: value.len() as u32, replaced: None } };
        let content = LogRecord::Update { decision: Some(decision), writes: vec![write] };
        let mut record = RecordBuffer::encode(&content, SMALL_RECORD_CAPACITY);
        record.extend_payload(&checksum);
        record.extend_payload(&value);
        let (sequence, _) = self.log_update(shard, &content, &record);
        shard.heuristics.insert(id, Heuristic { outcome, sequence, details });
        (sequence, true)
    }

    pub async fn commit(self: &Arc<Self>, request: CommitRequest) -> Result<Reply, Refusal> {
        let id = BranchId::from_request(request.xid.as_ref())?;
        check_reason(request.heuristic_reason.as_ref())?;
        let decided = self.with_branch(&id, ReadPriority::Admitted, |shard, known| match known {
            Known::Prepared { sequence } => {
                let decision = self.create_decision(&id, Outcome::Committed, Some(sequence));
                Ok(self.decide_prepared(shard, decision, request.heuristic_reason))
            }
            Known::Decided { outcome: Outcome::Committed, sequence, is_heuristic } => {
                Ok((sequence, is_heuristic))
            }
            known => Err(Refusal::from_state("commit", &id, &known)),
        });
        let (durable_at, heuristic) = decided.await?;
        let response = Response::Commit(CommitResponse { state: BranchState::Committed.into(), heuristic });
        Ok(Reply { response, durable_at: self.cover_forget(durable_at, heuristic) })
    }

    /// A reply without the heuristic flag reveals a `Forget`, so it must wait for that too.
    fn cover_forget(&self, sequence: u64, is_heuristic: bool) -> u64 {
        if is_heuristic { sequence } else { sequence.max(self.get_last_forget_sequence()) }
    }

    pub async fn roll_back(self: &Arc<Self>, request: RollbackRequest) -> Result<Reply, Refusal> {
        let id = BranchId::from_request(request.xid.as_ref())?;
        check_reason(request.heuristic_reason.as_ref())?;
        let decided = self.with_branch(&id, ReadPriority::Admitted, |shard, known| match known {
            Known::Prepared { sequence } => {
                let decision = self.create_decision(&id, Outcome::RolledBack, Some(sequence));
                Ok((self.decide_prepared(shard, decision, request.heuristic_reason), false))
            }
            Known::Active(branch) => {
                Ok(((self.finish_active(shard, &branch, Outcome::RolledBack), false), false))
            }
            Known::Unknown => {
                self.check_storage(false)?;
                let decision = self.create_decision(&id, Outcome::RolledBackUnknown, None);
                Ok(((self.log_decision(shard, decision), false), true))
            }
            Known::Decided { outcome, sequence, is_heuristic }
                if outcome.to_state() == BranchState::RolledBack =>
            {
                Ok(((sequence, is_heuristic), outcome == Outcome::RolledBackUnknown))
            }
            known => Err(Refusal::from_state("roll back", &id, &known)),
        });
        let ((durable_at, heuristic), was_unknown) = decided.await?;
        let response = Response::Rollback(RollbackResponse {
            state: BranchState::RolledBack.into(),
            was_unknown,
            heuristic,
        });
        Ok(Reply { response, durable_at: self.cover_forget(durable_at, heuristic) })
    }

    pub fn forget(&self, request: ForgetRequest) -> Result<Reply, Refusal> {
        let id = BranchId::from_request(request.xid.as_ref())?;
        let shard = &mut *self.state.branches.lock_shard(&id);
        match shard.find_branch(&id) {
            Some(Known::Decided { outcome, .. }) => {
                let write = LockedKey {
                    key: Heuristic::to_row_key(&id, outcome),
                    access: Access::Delete { replaced: None },
                };
                let content = LogRecord::Update { decision: None, writes: vec![write] };
                let (sequence, _) =
                    self.log_update(shard, &content, &RecordBuffer::encode(&content, SMALL_RECORD_CAPACITY));
                self.set_last_forget_sequence(sequence);
                shard.heuristics.remove(&id);
            }
            Some(known) => return Err(Refusal::from_state("forget", &id, &known)),
            None => {}
        }
        Ok(self.reply_at_log_end(Response::Forget(ForgetResponse {})))
    }

    pub fn release_outcomes(&self, request: ReleaseOutcomesRequest) -> Result<Reply, Refusal> {
        let ReleaseOutcomesRequest { format_id, start_id, end_id } = request;
        Refusal::check_limit("start_id length", start_id.len(), MAX_RELEASE_BOUND_LENGTH)?;
        Refusal::check_limit("end_id length", end_id.len(), MAX_RELEASE_BOUND_LENGTH)?;
        if format_id == -1 {
            return Err(Refusal::from_invalid_argument("format_id is -1, which is the null XID"));
        }
        if start_id.is_empty() || start_id >= end_id {
            let (start_id, end_id) = (hex::encode(start_id), hex::encode(end_id));
            let message = format!(
                "start_id 0x{start_id} and end_id 0x{end_id} must both be set, with start_id below end_id"
            );
            return Err(Refusal::from_invalid_argument(message));
        }
        let [first, end] = [start_id, end_id].map(|bound| BranchId::from_parts(format_id, &bound, &[]));
        let range = KeyRange {
            start: Key::from(first.get_transaction_key()),
            end: Key::from(end.get_transaction_key()),
        };
        if !self.state.read_released().covers(&range) {
            self.release_range(&first, range)?;
        }
        Ok(self.reply_at_log_end(Response::ReleaseOutcomes(ReleaseOutcomesResponse {})))
    }

    fn release_range(&self, first: &BranchId, range: KeyRange) -> Result<(), Refusal> {
        self.check_storage(false)?;
        let record = RecordBuffer::encode(&LogRecord::Release(range.clone()), SMALL_RECORD_CAPACITY);
        let mut shards = self.state.branches.lock_sorted_shards();
        let bounds = (Bound::Included(first), Bound::Unbounded);
        for shard in &shards {
            let prepared =
                take_in_range(shard.prepared.get_range(bounds), &range).map(|(id, _)| (id, "is prepared"));
            let heuristic = take_in_range(shard.heuristics.range(bounds), &range)
                .map(|(id, _)| (id, "has a heuristic decision that is not forgotten"));
            if let Some((id, reason)) = prepared.chain(heuristic).next() {
                let mut refusal = Refusal::new(
                    ErrorCode::InvalidState,
                    format!("cannot release the range: branch {id} in it {reason}"),
                );
                refusal.error.blocking_xid = Some(id.to_xid());
                return Err(refusal);
            }
        }
        let (range_count, is_merged) = {
            let released = self.state.read_released();
            (released.get_range_count() + 1, released.touches(&range))
        };
        let limit = self.options.limits.max_released_range_count;
        if !is_merged && range_count > limit {
            let message =
                format!("released range count would be {range_count}, which exceeds the limit of {limit}");
            return Err(Refusal::new(ErrorCode::Overloaded, message));
        }
        self.append_record(&mut shards[0], &record);
        for shard in &mut shards {
            let branches: Vec<_> =
                take_in_range(shard.active.range(bounds), &range).map(|(_, branch)| branch.clone()).collect();
            for branch in branches {
                shard.active.remove(&branch.id);
                branch.workspace.lock().release(&branch.id, &self.locks, &self.admission);
            }
        }
        self.state.apply_release(range);
        Ok(())
    }
}
