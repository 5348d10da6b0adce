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
    locks::{
        LockTable,
        contention::ContentionPolicy,
        escrow::{CommittedRow, SharedRow},
    },
    space::DiskSpace,
    state::{
        State,
        branches::{BranchShard, PreparedBranch},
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
    /// The keys whose adds the decision commits, in key order, which is the order of the rows' mutexes. Each row is loaded.
    pub escrow_rows: SmallVec<[(&'a LockedKey, &'a SharedRow); 2]>,
    pub sync_mode: SyncMode,
}

/// Finds the live bytes that the deletion of a row outside the row space frees. They only guide the cleaner, so a
/// failed lookup costs no more than space.
pub fn locate_internal_row(state: &State, key: &[u8], mode: ReadMode) -> Option<ReplacedValue> {
    let location = ReplacedValue::from_value(state.index.get(key, mode).ok()??.value)?;
    // No lock keeps the row at its offset.
    Some(ReplacedValue { offset: None, ..location })
}

/// The write that commits the adds of `access`. `value` is their result, or `None` if the row is damaged.
fn to_merged_write(access: &Access, value: Option<&[u8]>, replaced: Option<ReplacedValue>) -> Access {
    match (access, value) {
        (_, None) => Access::DamagedCounter { replaced },
        (Access::Fields(_), Some(value)) => Access::MergedRow { length: value.len() as u32, replaced },
        (_, Some(value)) => Access::Counter {
            value: i64::from_be_bytes(value.try_into().expect("a counter has 8 bytes")),
            replaced,
        },
    }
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
        let Update { mut decision, active_owner, mut writes, values, large_payload, escrow_rows, sync_mode } =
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
        // Holders of one row commit under different shards. Each row stays locked until its new value is
        // in the index, so that the log, the index and the row have the commits in one order.
        let mut merged_rows = SmallVec::<[_; 2]>::new();
        for (LockedKey { key, access }, row) in escrow_rows {
            let row = row.lock();
            let value = row.merge_adds(access.list_adds());
            let replaced = row.get_committed().and_then(|committed| committed.location);
            writes.push(LockedKey {
                key: key.clone(),
                access: to_merged_write(access, value.as_deref(), replaced),
            });
            merged_rows.push((row, access, value));
        }
        let (put_count, mut values) = (values.len(), values);
        let field_rows = merged_rows.iter().filter(|(_, access, _)| matches!(access, Access::Fields(_)));
        values.extend(field_rows.filter_map(|(.., value)| value.as_deref()));
        let content = LogRecord::Update { decision, writes };
        let record = encode_record(&content, &values, large_payload.as_deref());
        let LogRecord::Update { decision, writes } = content else { unreachable!("the record is an update") };
        let Appended { sequence, location, .. } =
            append_with_mode(self.log, shard, &record, large_payload, sync_mode);
        let payload = location.advance_by(record.get_payload_offset());
        self.state.apply_writes(shard, &writes, payload, sequence);
        self.state.cache_values(&writes, payload, &values[..put_count]);
        let merged_writes = list_writes(&writes, payload).skip(writes.len() - merged_rows.len());
        for ((mut row, access, value), write) in merged_rows.into_iter().zip(merged_writes) {
            if let Some(value) = &value {
                self.state.index.replace_cached_value(write.key, write.value, value);
            }
            let location = ReplacedValue::from_value(write.value);
            row.commit_adds(access.list_adds(), CommittedRow { value, version: sequence, location });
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

    /// `decision` commits no add.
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
            for (locked, row) in branch.list_escrow_rows() {
                row.lock().release_adds(locked.access.list_adds(), sequence);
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
