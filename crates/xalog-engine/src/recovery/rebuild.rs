//! Rebuilds all derived state at startup, when there is no usable checkpoint.

use std::{
    collections::HashMap,
    path::Path,
    sync::{Arc, atomic::Ordering},
};

use foldhash::fast::FixedState;
use xalog_index::{Entry, Index, Value};
use xalog_log::{IoAction, IoContext, LogError, RecoveringLog, ReplayCursor, SegmentId, SegmentScanner};
use xalog_platform::{Environment, file_system::ReadMode, parallel::run_jobs};

use crate::format::value_damage::has_only_value_damage;
use crate::{
    checkpoint::remove_checkpoint,
    error::StoreError,
    format::records::{Access, LockedKey, get_row_size},
    options::EngineOptions,
    recovery::counter_recovery::HeldCounters,
    recovery::log_sort::{LogSort, LogSortOptions, RecordCollector},
    recovery::{RecoveredState, RecoveryProgress},
    state::State,
    state::branches::{BranchTable, PreparedBranch},
    state::released::OutcomeFilter,
    state::retention::RetentionClock,
    tuning::MAX_REBUILD_THREAD_COUNT,
};

/// Passes every record of the log to one of `collectors`.
fn collect_records(
    log: &mut RecoveringLog,
    collectors: &mut [RecordCollector<'_>],
    progress: &RecoveryProgress,
) -> Result<(), StoreError> {
    let directory = log.get_directory().clone();
    let scanner = SegmentScanner::new(&directory, has_only_value_damage);
    let heads = run_jobs(collectors, log.list_complete_segments()?, |collector, (segment, length)| {
        let head = scanner.scan_segment(segment, None, |record| collector.add_record(&record));
        progress.completed_bytes.fetch_add(length.into(), Ordering::Relaxed);
        head
    })?;
    let cursor = ReplayCursor::from_scanned_heads(heads.into_iter().flatten());
    let last_sequence =
        log.finish_replay(cursor, |record| collectors[0].add_record(&record))?.position.sequence;
    match collectors.iter().filter_map(|collector| collector.highest_sequence).max() {
        // A copy of a record that the head segments never reached is evidence of lost records.
        Some((sequence, location)) if sequence > last_sequence => {
            let reason = format!("copy of record {sequence}, but the log ends at record {last_sequence}");
            let path = directory.get_segment_path(location.segment);
            Err(LogError::from_corruption(&path, location.offset, reason).into())
        }
        _ => Ok(()),
    }
}

/// The prepare record names the segments that the values had at that time, and a rebuild does not know where
/// the cleaner has moved them. The branch's locks keep the index at those values.
fn locate_replaced_values(branch: &mut PreparedBranch, index: &Index) -> Result<(), StoreError> {
    let vote = Arc::get_mut(&mut branch.vote).expect("the record was just decoded");
    for LockedKey { key, access } in &mut vote.keys {
        if let Access::Put { replaced: Some(replaced), .. } | Access::Delete { replaced: Some(replaced) } =
            access
            && let Some(Entry { value: Value::Location { segment, .. }, .. }) =
                index.get(key, ReadMode::Blocking)?
        {
            replaced.segment = SegmentId(segment);
        }
    }
    Ok(())
}

pub(crate) fn rebuild_state(
    environment: &Environment,
    index_directory: &Path,
    options: &EngineOptions,
    log: &mut RecoveringLog,
    progress: &RecoveryProgress,
) -> Result<RecoveredState, StoreError> {
    let file_system = &environment.file_system;
    let directory = log.get_directory().clone();
    let manifest = directory.get_manifest();
    let total_bytes = manifest.sum_segment_lengths();
    progress.total_bytes.store(total_bytes, Ordering::Relaxed);
    progress.completed_bytes.store(0, Ordering::Relaxed);
    // The first start of a new store takes this path too, with nothing to read.
    progress.is_rebuilding.store(total_bytes > 0, Ordering::Relaxed);

    file_system.create_directory(index_directory).with_path(IoAction::Create, index_directory)?;
    // A crash from here on leaves no checkpoint, so the next start rebuilds again.
    remove_checkpoint(&**file_system, index_directory)?;
    directory.delete_unused_files()?;
    let thread_count = environment.scheduler.get_parallelism().min(MAX_REBUILD_THREAD_COUNT);
    let sort = LogSort::new(
        file_system,
        &directory,
        LogSortOptions {
            index_directory,
            output_directory: index_directory,
            index_options: options.to_index_options(),
            memory_limit: options.get_startup_sort_bytes(),
            thread_count,
            repair_plan: None,
            damaged_segments: Default::default(),
        },
    )?;
    let mut collectors = sort.create_collectors();
    collect_records(log, &mut collectors, progress)?;
    let last_vote_sequence = collectors.iter().filter_map(|collector| collector.last_vote_sequence).max();
    let mut prepared = sort.pair_records(collectors, &directory, || Ok(()))?;

    let clock = RetentionClock::new(&manifest, options, environment.scheduler.clone());
    clock.protect_outcomes(&manifest, 0);
    let released = Arc::new(sort.released.into_inner());
    let filter = OutcomeFilter { released, expiry_unix_s: clock.get_expiry_timestamp() };
    let mut live_bytes = vec![HashMap::<SegmentId, i64, FixedState>::default(); thread_count];
    let index_state = sort.entries.finish(
        &mut live_bytes,
        || Ok::<(), StoreError>(()),
        |live_bytes, key, entry| {
            if let Value::Location { segment, length, .. } = entry.value {
                *live_bytes.entry(SegmentId(segment)).or_default() += get_row_size(key, length);
            }
            Ok(!filter.is_obsolete(key, entry))
        },
    )?;
    let mut segments = sort.segments.into_inner();
    for (segment, byte_count) in live_bytes.into_iter().flatten() {
        segments.add_live_bytes(segment, byte_count);
    }
    for branch in &prepared {
        segments.add_live_bytes(branch.location.segment, branch.record_length.into());
    }
    let index = Index::open(file_system.clone(), index_directory, options.to_index_options(), index_state)?;
    prepared.iter_mut().try_for_each(|branch| locate_replaced_values(branch, &index))?;
    progress.completed_bytes.store(total_bytes, Ordering::Relaxed);
    let counters = HeldCounters::from_rebuilt_index(&prepared, &index, &directory, options)?;
    let mut state = State::new(index, segments, filter.released, BranchTable::from_prepared(prepared));
    state.lowest_replayed_timestamp = 0.into();
    Ok(RecoveredState {
        counters,
        state,
        checkpoint_position: None,
        replayed_bytes: 0,
        decided_votes: Vec::new(),
        last_vote_sequence,
    })
}
