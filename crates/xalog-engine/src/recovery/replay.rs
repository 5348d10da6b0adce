//! Applies the log's tail to a checkpoint, for a restart and for a [`crate::Standby`].

use std::{path::Path, sync::atomic::Ordering};

use xalog_index::Index;
use xalog_log::{
    LogDirectory, LogPosition, LogTip, Manifest, Record, RecoveringLog, ReplayCursor, SegmentId,
};
use xalog_platform::Environment;

use crate::{
    checkpoint::{Checkpoint, EncodedBranches},
    error::StoreError,
    format::records::{LogRecord, decode_record, get_payload_location},
    options::EngineOptions,
    recovery::{RecoveredState, counter_recovery::HeldCounters},
    state::{
        State,
        branches::{BranchTable, PreparedBranch},
        segments::SegmentTable,
    },
};

/// Before [`Self::finish`] it uses no file but the head segments, so the checkpoint's files may arrive later.
pub(crate) struct TailReplay {
    pub recovered: RecoveredState,
    pub cursor: ReplayCursor,
}

impl TailReplay {
    /// `state` and `counters` are those of the checkpoint at `position`.
    pub fn new(
        directory: &LogDirectory,
        position: LogPosition,
        state: State,
        counters: HeldCounters,
    ) -> Self {
        // Before the replay, because a change feed also needs the votes that the tail decides.
        register_relocated_votes(directory, &state);
        let recovered = RecoveredState {
            state,
            checkpoint_position: Some(position),
            replayed_bytes: 0,
            decided_votes: Vec::new(),
            last_vote_sequence: None,
            counters,
        };
        Self { recovered, cursor: ReplayCursor::new(Some(position)) }
    }

    /// See [`ReplayCursor::replay_step`].
    pub fn replay_step(&mut self, directory: &LogDirectory, tip: LogTip) -> Result<(), StoreError> {
        self.cursor.replay_step(directory, tip, |record| self.recovered.apply_record(directory, &record))
    }

    /// Replays the rest of `log`.
    pub fn finish(self, log: &mut RecoveringLog) -> Result<RecoveredState, StoreError> {
        let Self { mut recovered, cursor } = self;
        let directory = log.get_directory().clone();
        let end = log.finish_replay(cursor, |record| recovered.apply_record(&directory, &record))?;
        recovered.counters.check_versions(end.position.sequence)?;
        retire_unfinished_outputs(recovered.state.segments.get_mut(), &log.get_directory().get_manifest());
        Ok(RecoveredState { replayed_bytes: end.replayed_bytes, ..recovered })
    }
}

impl RecoveredState {
    fn apply_record(&mut self, directory: &LogDirectory, record: &Record<'_>) -> Result<(), StoreError> {
        let branch =
            replay_record(directory, &self.state, &mut self.counters, &mut self.last_vote_sequence, record)?;
        let Some(branch) = branch else { return Ok(()) };
        if self.checkpoint_position.is_some_and(|position| branch.sequence <= position.sequence) {
            self.decided_votes.push(branch.vote);
        }
        Ok(())
    }
}

/// `get_branches` returns the prepared branches of `checkpoint`, and is called as late as possible.
pub(crate) fn replay_tail(
    environment: &Environment,
    index_directory: &Path,
    options: &EngineOptions,
    log: &mut RecoveringLog,
    checkpoint: Checkpoint<EncodedBranches>,
    get_branches: impl FnOnce() -> Result<(BranchTable, HeldCounters), StoreError>,
) -> Result<RecoveredState, StoreError> {
    let Checkpoint { position, index, segments, released, .. } = checkpoint;
    let index =
        Index::open(environment.file_system.clone(), index_directory, options.to_index_options(), index)?;
    // Only now, because the index's directory operations would wait behind these reads.
    log.prefetch_tail(position)?;
    let (branches, counters) = get_branches()?;
    let state = State::new(index, segments, released, branches);
    TailReplay::new(log.get_directory(), position, state, counters).finish(log)
}

/// See [`LogDirectory::register_relocated_records`].
pub(crate) fn register_relocated_votes(directory: &LogDirectory, state: &State) {
    let votes = state.branches.lock_each_shard().flat_map(|shard| {
        Vec::from_iter(shard.prepared.values().map(|branch| (branch.location.segment, branch.sequence)))
    });
    directory.register_relocated_records(votes);
}

/// A sealed segment that the checkpoint does not know is the output of an unfinished pass. Its
/// victims are still listed, and the index points only at them.
fn retire_unfinished_outputs(segments: &mut SegmentTable, manifest: &Manifest) {
    segments.retired.retain(|segment| manifest.segments.contains_key(segment));
    let is_unfinished = |segment: &SegmentId| {
        !segment.is_head() && !segments.segments.contains_key(segment) && !segments.retired.contains(segment)
    };
    let unfinished_outputs: Vec<SegmentId> =
        manifest.segments.keys().copied().filter(is_unfinished).collect();
    segments.retired.extend(unfinished_outputs);
}

/// Returns the prepared branch that `record` decides.
fn replay_record(
    directory: &LogDirectory,
    state: &State,
    counters: &mut HeldCounters,
    last_vote_sequence: &mut Option<u64>,
    record: &Record<'_>,
) -> Result<Option<PreparedBranch>, StoreError> {
    let content = decode_record(record)?;
    let mut shard = match &content {
        LogRecord::Prepare(vote) => state.branches.lock_shard(&vote.id),
        LogRecord::Update { decision: Some(decision), .. } => state.branches.lock_shard(&decision.id),
        _ => state.branches.lock_each_shard().next().expect("there are shards"),
    };
    shard.usage_changes.add_record(record.location.segment, record.sequence);
    match content {
        LogRecord::Prepare(vote) => {
            *last_vote_sequence = Some(record.sequence);
            counters.add_holder(&vote);
            state.apply_prepare(&mut shard, PreparedBranch::from_record(vote, record))
        }
        LogRecord::Update { decision, writes } => {
            state.apply_writes(&mut shard, &writes, get_payload_location(record), record.sequence);
            counters.apply_writes(&writes, get_payload_location(record), record.sequence);
            let Some(decision) = decision else { return Ok(None) };
            state.lowest_replayed_timestamp.fetch_min(decision.time_unix_s, Ordering::Relaxed);
            let branch = state.apply_decision(&mut shard, &decision, record.sequence);
            if branch.as_ref().map(|branch| branch.sequence) != decision.prepare_sequence {
                let reason = format!(
                    "record {} decides branch {}, which the checkpoint lacks",
                    record.sequence, decision.id
                );
                return Err(StoreError::IndexDamaged(reason));
            }
            if let Some(branch) = &branch {
                counters.remove_holder(&branch.vote);
                branch.record_reference(directory, record.location.segment, decision.outcome.is_committed());
            }
            return Ok(branch);
        }
        LogRecord::Release(range) => state.apply_release(range),
        LogRecord::Rows(_) | LogRecord::Decisions(_) | LogRecord::Summary(_) | LogRecord::LiveList(_) => {
            return Err(record.to_error("cleaner record in a head segment").into());
        }
    }
    Ok(None)
}
