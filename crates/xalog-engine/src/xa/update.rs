//! Appends and applies an update record: a decision, writes, or both.

use std::sync::Arc;

use smallvec::SmallVec;
use xalog_access::Subject;
use xalog_log::{Appended, LargePayload, Log, RecordBuffer, SyncMode};
use xalog_platform::file_system::ReadMode;

use crate::{
    admission::FlowControl,
    format::{
        keys::ROW_SPACE,
        records::{
            Access, Decision, LockedKey, LogRecord, Outcome, ReplacedValue, encode_record, list_writes,
        },
    },
    locks::{LockTable, contention::ContentionPolicy, escrow::CommittedValue},
    space::DiskSpace,
    state::{
        State,
        branches::{BranchShard, PreparedBranch},
        workspace::HeldIncrement,
    },
    xa::xid_claims::XidClaims,
};

#[derive(Default)]
pub struct Update<'a> {
    pub decision: Option<Decision>,
    /// The owner of the branch that `decision` ends, unless that has voted.
    pub active_owner: Option<&'a Arc<Subject>>,
    pub writes: Vec<LockedKey>,
    /// One for each put in `writes`.
    pub values: Vec<&'a [u8]>,
    /// Holds `values` already.
    pub large_payload: Option<Box<LargePayload>>,
    /// Those that the decision commits, in key order, which is the order of the counters' mutexes.
    pub increments: SmallVec<[HeldIncrement<'a>; 2]>,
    pub sync_mode: SyncMode,
}

/// Finds the live bytes that the deletion of a row outside the row space frees. They only guide the cleaner, so a
/// failed lookup costs no more than space.
pub fn locate_internal_row(state: &State, key: &[u8], mode: ReadMode) -> Option<ReplacedValue> {
    let location = ReplacedValue::from_value(state.index.get(key, mode).ok()??.value)?;
    // No lock keeps the row at its offset.
    Some(ReplacedValue { offset: None, ..location })
}

pub fn append_record(
    log: &Log,
    shard: &mut BranchShard,
    record: &RecordBuffer,
    payload: Option<Box<LargePayload>>,
) -> Appended {
    append_with_mode(log, shard, record, payload, SyncMode::Immediate)
}

pub fn append_with_mode(
    log: &Log,
    shard: &mut BranchShard,
    record: &RecordBuffer,
    payload: Option<Box<LargePayload>>,
    sync_mode: SyncMode,
) -> Appended {
    let appended = log.append_with_payload(record, payload, sync_mode);
    shard.usage_changes.add_record(appended.location.segment, appended.sequence);
    appended
}

/// The parts of an open store that an update record changes.
#[derive(Clone, Copy)]
pub struct RecordWriter<'a> {
    pub log: &'a Log,
    pub state: &'a State,
    pub locks: &'a LockTable,
    pub contention: &'a ContentionPolicy,
    pub flow_control: &'a FlowControl,
    pub space: &'a DiskSpace,
    pub xid_claims: &'a XidClaims,
}

impl RecordWriter<'_> {
    /// Returns the sequence number of the record.
    pub fn log_update(&self, shard: &mut BranchShard, update: Update<'_>) -> u64 {
        let Update { mut decision, active_owner, mut writes, values, large_payload, increments, sync_mode } =
            update;
        if let Some(decision) = &mut decision {
            decision.owner_number =
                self.xid_claims.outcome_owners.assign_number(*self, shard, decision, active_owner);
        }
        for LockedKey { key, access } in writes.iter_mut().take_while(|write| write.key[0] != ROW_SPACE) {
            if let Access::Delete { replaced: replaced @ None } = access {
                *replaced = locate_internal_row(self.state, key, ReadMode::CachedOnly);
            }
        }
        // Holders of one counter commit under different shards. Each counter stays locked until its new
        // value is in the index, so that the log, the index and the counter have the commits in one order.
        let mut counters = SmallVec::<[_; 2]>::new();
        for (key, reservation, counter) in increments {
            let counter = counter.lock();
            let committed = counter.get_committed();
            if committed.is_damaged() {
                let access = Access::DamagedCounter { replaced: committed.location };
                writes.push(LockedKey { key: key.clone(), access });
                counters.push((counter, reservation, None));
                continue;
            }
            let value = reservation.add_to(committed.value).expect("a granted reservation can always commit");
            writes.push(LockedKey {
                key: key.clone(),
                access: Access::Counter { value, replaced: committed.location },
            });
            counters.push((counter, reservation, Some(value)));
        }
        let content = LogRecord::Update { decision, writes };
        let record = encode_record(&content, &values, large_payload.as_deref());
        let LogRecord::Update { decision, writes } = content else { unreachable!("the record is an update") };
        let Appended { sequence, location, .. } =
            append_with_mode(self.log, shard, &record, large_payload, sync_mode);
        let payload = location.advance_by(record.get_payload_offset());
        self.state.apply_writes(shard, &writes, payload, sequence);
        self.state.cache_values(&writes, payload, &values);
        let counter_writes = list_writes(&writes, payload).skip(writes.len() - counters.len());
        for ((mut counter, reservation, value), write) in counters.into_iter().zip(counter_writes) {
            counter.release_reservation(Some(reservation), sequence);
            let location = ReplacedValue::from_value(write.value);
            let Some(value) = value else {
                counter.committed = Some(CommittedValue::from_damaged_value(location));
                continue;
            };
            assert!(counter.get_committed().version < sequence, "the versions of a counter must ascend");
            counter.committed = Some(CommittedValue { value, version: sequence, location });
            self.state.index.replace_cached_value(write.key, write.value, &value.to_be_bytes());
        }
        if let Some(decision) = &decision {
            shard.outcome_counts[decision.outcome as usize] += 1;
            if decision.outcome == Outcome::RolledBack {
                self.space.record_rollback();
            }
            if let Some(branch) = self.state.apply_decision(shard, decision, sequence) {
                branch.record_reference(self.log, location.segment, decision.outcome.is_committed());
                self.xid_claims.record_decision(&decision.id);
                if decision.outcome.is_committed() {
                    branch
                        .start_time
                        .inspect(|start_time| self.contention.record_commit(*start_time, sequence));
                }
                self.release_prepared_locks(&branch, decision.outcome, sequence);
            }
        }
        sequence
    }

    /// `decision` commits no increment.
    pub fn log_decision(
        &self,
        shard: &mut BranchShard,
        decision: Decision,
        active_owner: Option<&Arc<Subject>>,
    ) -> u64 {
        self.log_update(shard, Update { decision: Some(decision), active_owner, ..Update::default() })
    }

    /// The decision is ordered in the log but not synced yet. Releasing now takes one sync out of
    /// the time for which a hot key is held.
    fn release_prepared_locks(&self, branch: &PreparedBranch, outcome: Outcome, sequence: u64) {
        let vote = &*branch.vote;
        if !outcome.is_committed() {
            for (_, reservation, counter) in branch.list_increments() {
                counter.lock().release_reservation(Some(reservation), sequence);
            }
        }
        for LockedKey { key, access } in &vote.keys {
            // The version in the index already makes the next holder of a written key wait.
            let is_written = outcome.is_committed() && access.is_write();
            self.locks.release_key(key, &vote.id, if is_written { 0 } else { sequence });
        }
        self.locks.release_ranges(&vote.ranges, &vote.id, sequence);
        self.flow_control.remove_prepared(vote);
    }
}
