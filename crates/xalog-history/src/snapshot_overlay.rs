//! The branches in doubt whose writes a consumer has loaded with its snapshot.
//!
//! The feed continues as if their commits preceded the snapshot's position. It omits those commits, and until each adds
//! that branch's deltas to the counters and fields that other commits log. Its puts and deletes need nothing, because it locks
//! their keys. Every position lists the branches that remain, so a consumer can resume anywhere.

use std::{collections::BTreeMap, ops::ControlFlow};

use xalog_engine::{
    BranchId, IncludedBranches, Inclusion,
    records::{Decision, LogRecord, decode_record},
};
use xalog_log::{ConfirmedLog, HistoryCursor, HistoryError, RecordFinder};
use xalog_proto::RowChange;

use crate::{
    StreamError,
    batch_stream::{PAGE_LOG_BYTES, Readiness},
    change_decoder::strip_row_space,
};

const MAX_MEMORY_BYTES: usize = 16 << 20;
/// Of a branch or an increment, without its keys.
const ENTRY_OVERHEAD: usize = 128;

/// One that writes under the feed's prefix.
struct WritingBranch {
    id: BranchId,
    /// Each with its key and offset.
    deltas: Vec<(Vec<u8>, u32, i64)>,
}

#[derive(Default)]
pub(crate) struct SnapshotOverlay {
    pub branches: IncludedBranches,
    /// The prepare records up to this one have been read.
    loaded_sequence: u64,
    writing_branches: BTreeMap<u64, WritingBranch>,
    memory_bytes: usize,
    /// By key and offset, of the branches that are always included. They wrap, because only a field's value must fit 64 bits.
    delta_sums: BTreeMap<Vec<u8>, BTreeMap<u32, i64>>,
    /// The branches whose increments the snapshot shows only if they commit. Each later value of those counters
    /// depends on that, so `lookahead` finds their decisions before the feed starts.
    awaited_branches: BTreeMap<u64, WritingBranch>,
    lookahead: Option<HistoryCursor>,
    /// The log's end when `lookahead` began its current pass, which thus ends however fast the log grows.
    pass_end_sequence: Option<u64>,
}

impl SnapshotOverlay {
    pub fn new(branches: IncludedBranches) -> Self {
        Self { branches, ..Self::default() }
    }

    /// Does one page's share of the work that precedes the first commit after record `start_sequence`. Blocks.
    pub fn load_branches(
        &mut self,
        log: &ConfirmedLog,
        start_sequence: u64,
        finder: &mut RecordFinder,
        key_prefix: &[u8],
    ) -> Result<Readiness, StreamError> {
        while finder.read_byte_count < PAGE_LOG_BYTES {
            let Some((&sequence, &inclusion)) = self.branches.0.range(self.loaded_sequence + 1..).next()
            else {
                return self.find_awaited_decisions(log, start_sequence);
            };
            self.loaded_sequence = sequence;
            let Some(branch) = read_branch(log, sequence, finder, key_prefix)? else { continue };
            self.memory_bytes +=
                branch.deltas.iter().map(|(key, ..)| 2 * (ENTRY_OVERHEAD + key.len())).sum::<usize>()
                    + ENTRY_OVERHEAD;
            if self.memory_bytes > MAX_MEMORY_BYTES {
                return Err(StreamError::InvalidPosition(format!(
                    "its {} branches in doubt need more than {MAX_MEMORY_BYTES} bytes of memory; decide them, and start \
                     again from a snapshot",
                    self.branches.0.len()
                )));
            }
            match inclusion {
                Inclusion::Always => self.include_branch(sequence, branch),
                Inclusion::IfCommitted if branch.deltas.is_empty() => {}
                Inclusion::IfCommitted => _ = self.awaited_branches.insert(sequence, branch),
            }
        }
        Ok(Readiness::Loading)
    }

    fn include_branch(&mut self, sequence: u64, branch: WritingBranch) {
        self.add_to_sums(&branch, 1);
        self.branches.0.insert(sequence, Inclusion::Always);
        self.writing_branches.insert(sequence, branch);
    }

    fn add_to_sums(&mut self, branch: &WritingBranch, sign: i64) {
        for (key, offset, delta) in &branch.deltas {
            let sums = self.delta_sums.entry(key.clone()).or_default();
            let sum = sums.entry(*offset).or_default();
            *sum = sum.wrapping_add(delta.wrapping_mul(sign));
            if *sum == 0 {
                sums.remove(offset);
            }
            if sums.is_empty() {
                self.delta_sums.remove(key);
            }
        }
    }

    fn find_awaited_decisions(
        &mut self,
        log: &ConfirmedLog,
        start_sequence: u64,
    ) -> Result<Readiness, StreamError> {
        if self.awaited_branches.is_empty() {
            return Ok(Readiness::Ready);
        }
        let mut cursor = self.lookahead.unwrap_or(HistoryCursor::after_record(start_sequence));
        let mut byte_count = 0;
        cursor.read_batches(log, |batch| {
            for record in batch.parse_records() {
                if let LogRecord::Update { decision: Some(decision), .. } = decode_record(&record?)?
                    && let Some(sequence) = decision.prepare_sequence
                    && let Some(branch) = self.awaited_branches.remove(&sequence)
                {
                    match decision.outcome.is_committed() {
                        true => self.include_branch(sequence, branch),
                        false => _ = self.branches.0.remove(&sequence),
                    }
                }
            }
            byte_count += batch.bytes.len();
            Ok::<_, HistoryError>(match byte_count >= PAGE_LOG_BYTES || self.awaited_branches.is_empty() {
                true => ControlFlow::Break(batch.compute_tip().sequence),
                false => ControlFlow::Continue(()),
            })
        })?;
        self.lookahead = Some(cursor);
        let end_sequence = *self.pass_end_sequence.get_or_insert(log.sequence);
        Ok(match self.awaited_branches.values().next() {
            None => Readiness::Ready,
            Some(_) if cursor.get_sequence() < end_sequence => Readiness::Loading,
            Some(branch) => {
                self.pass_end_sequence = None;
                Readiness::AwaitsDecision(branch.id.clone())
            }
        })
    }

    /// Returns whether the branch of `decision` was included, so that the feed omits it.
    pub fn remove_branch(&mut self, decision: &Decision) -> Result<bool, StreamError> {
        let Some(sequence) = decision.prepare_sequence else { return Ok(false) };
        if let Some(branch) = self.writing_branches.remove(&sequence) {
            if !decision.outcome.is_committed() {
                return Err(StreamError::ShownBranchRolledBack(branch.id));
            }
            self.add_to_sums(&branch, -1);
        }
        Ok(self.branches.0.remove(&sequence).is_some())
    }

    /// For the writes of a commit record.
    pub fn add_included_deltas(&self, changes: &mut [RowChange]) {
        for RowChange { key, value, .. } in changes {
            for (offset, sum) in self.delta_sums.get(key).into_iter().flatten() {
                let field =
                    value.as_mut().and_then(|value| value.get_mut(*offset as usize..)?.first_chunk_mut());
                if let Some(bytes) = field {
                    *bytes = i64::from_be_bytes(*bytes).wrapping_add(*sum).to_be_bytes();
                }
            }
        }
    }
}

/// `None` if the branch of the prepare record `sequence` writes no row under `key_prefix`.
fn read_branch(
    log: &ConfirmedLog,
    sequence: u64,
    finder: &mut RecordFinder,
    key_prefix: &[u8],
) -> Result<Option<WritingBranch>, StreamError> {
    let LogRecord::Prepare(vote) = finder.visit_record(log, sequence, decode_record)? else {
        return Err(StreamError::InvalidPosition(format!("record {sequence} is not a vote")));
    };
    let deltas = vote.list_adds().filter_map(|(key, add)| {
        Some((strip_row_space(key, key_prefix)?.to_vec(), add.offset, add.reservation.delta as i64))
    });
    let mut written_keys = vote.keys.iter().filter(|locked| locked.access.is_write());
    let has_write = written_keys.any(|locked| strip_row_space(&locked.key, key_prefix).is_some());
    Ok(has_write.then(|| WritingBranch { id: vote.id.clone(), deltas: deltas.collect() }))
}
