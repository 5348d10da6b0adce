//! Opening a store: the checkpoint, then the log's tail, then the locks.

pub mod counter_recovery;
pub mod damaged_values;
pub mod lineage;
mod lock_recovery;
pub mod log_sort;
pub mod ownership;
mod rebuild;
pub mod replay;
pub mod standby;

use std::{
    mem,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use tokio::{sync::SetOnce, time::Instant};
use xalog_log::{
    IDENTITY_FILE_NAME, IoAction, IoContext, Log, LogDirectory, LogError, LogOptions, LogPosition, Manifest,
    RecoveringLog, SegmentId, StoreId, create_log,
};
use xalog_platform::{Environment, file_system::ReadMode};

use crate::{
    admission::FlowControl,
    checkpoint::{
        CHECKPOINT_COPY_FILE_NAME, CHECKPOINT_FILE_NAME, Checkpoint, Checkpointer, EncodedBranches,
        InheritedBacklog, PublishedCheckpoint,
    },
    error::StoreError,
    format::{
        INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME,
        keys::HEURISTIC_SPACE,
        records::{HeuristicDetails, PrepareRecord},
    },
    locks::LockTable,
    options::EngineOptions,
    recovery::{
        counter_recovery::HeldCounters,
        damaged_values::accept_damaged_value,
        lineage::check_lineage,
        lock_recovery::{RestoredLocks, recover_with_locks, restore_locks},
        ownership::{check_standalone, check_store_names_unused, find_entry},
        rebuild::rebuild_state,
        replay::{register_relocated_votes, replay_tail},
        standby::{Promotion, StandbyReplays},
    },
    space::{DiskSpace, Reserve, SpaceNeeds, attach_reserve},
    state::{
        State,
        branches::Heuristic,
        retention::RetentionClock,
        values::{ReadFailure, read_stored_value},
    },
    status::counters::RecoveryReport,
    xa::{
        known_timelines::{KnownTimelines, TIMELINE_KEY_PREFIX},
        stale_mark::{STALE_KEY_PREFIX, StaleMark},
        vote_fence::parse_fence_key,
        xid_claims::{CLAIM_KEY_PREFIX, XidClaims},
    },
};

/// Shared with whoever shows the progress of [`crate::Engine::open`].
#[derive(Debug, Default)]
pub struct RecoveryProgress {
    locked: SetOnce<()>,
    pub(crate) is_rebuilding: AtomicBool,
    pub(crate) completed_bytes: AtomicU64,
    pub(crate) total_bytes: AtomicU64,
}

impl RecoveryProgress {
    pub fn report_locked(&self) {
        let _ = self.locked.set(());
    }

    /// Returns once the directory is locked and known to hold a store of a supported format.
    pub async fn wait_until_locked(&self) {
        self.locked.wait().await;
    }

    /// Whether the whole log is being read, because the index is missing or damaged.
    pub fn is_rebuilding(&self) -> bool {
        self.is_rebuilding.load(Ordering::Relaxed)
    }

    /// Bytes of the log that the rebuild has read.
    pub fn get_completed_bytes(&self) -> u64 {
        self.completed_bytes.load(Ordering::Relaxed)
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes.load(Ordering::Relaxed)
    }
}

/// Creates an empty store. The data directory may exist, but must not hold a store.
pub fn create_store(environment: &Environment, data_directory: &Path) -> Result<StoreId, StoreError> {
    let log_directory = data_directory.join(LOG_DIRECTORY_NAME);
    // `create_log` has the better error for an existing store.
    if find_entry(&*environment.file_system, &log_directory, |name| name == IDENTITY_FILE_NAME)?.is_none() {
        check_store_names_unused(&*environment.file_system, data_directory)?;
    }
    Ok(create_log(environment, &log_directory)?)
}

pub(crate) struct RecoveredState {
    pub state: State,
    /// `None` after a rebuild.
    pub checkpoint_position: Option<LogPosition>,
    pub replayed_bytes: u64,
    /// Of the checkpoint's prepared branches that the replay decided.
    pub decided_votes: Vec<Arc<PrepareRecord>>,
    /// Of the prepare records that the recovery has read.
    pub last_vote_sequence: Option<u64>,
    pub counters: HeldCounters,
}

/// The parts of a store that recovery restores from the disk. The log is running, and no worker is.
pub(crate) struct RecoveredStore {
    pub environment: Environment,
    pub options: EngineOptions,
    pub log: Log,
    pub state: State,
    pub locks: LockTable,
    pub flow_control: FlowControl,
    pub space: DiskSpace,
    pub checkpointer: Checkpointer,
    pub known_timelines: KnownTimelines,
    pub xid_claims: XidClaims,
    pub retention_clock: RetentionClock,
    pub recovery_report: RecoveryReport,
    pub stale_mark: StaleMark,
}

/// Where the state in memory comes from.
enum StateSource {
    /// The checkpoint and the log's tail, which one of these may have replayed already.
    Checkpoint(StandbyReplays),
    WholeLog,
}

pub(crate) fn recover_store(
    environment: Environment,
    data_directory: &Path,
    options: EngineOptions,
    progress: &RecoveryProgress,
    mut promotion: Option<Promotion>,
) -> Result<RecoveredStore, StoreError> {
    let start_time = Instant::now();
    let (environment, reserve) = match &promotion {
        Some(promotion) => (promotion.environment.clone(), promotion.reserve.clone()),
        None => attach_reserve(environment, data_directory),
    };
    // A member was elected with its tip. Damage since then must not pass for a torn tail, in any attempt.
    let elected_tip = promotion.as_ref().and_then(|promotion| promotion.log.get_tip());
    let required_sequence = options.agreed_sequence.max(elected_tip.map_or(0, |tip| tip.sequence));
    let (mut must_rebuild, mut has_table_failed) = (false, false);
    loop {
        let log_options = LogOptions {
            segment_size: options.segment_size,
            syncs_inline: options.syncs_inline,
            sync_interval: options.sync_interval,
        };
        let (mut log, replays) = match promotion.take() {
            Some(Promotion { log, replays, .. }) => {
                (log.into_recovering_log(&environment, log_options)?, replays)
            }
            None => {
                let log_directory = data_directory.join(LOG_DIRECTORY_NAME);
                (RecoveringLog::open(&environment, &log_directory, log_options)?, StandbyReplays::default())
            }
        };
        log.require_records(required_sequence);
        log.get_directory().set_history_retention(options.history_retention);
        let source = if must_rebuild { StateSource::WholeLog } else { StateSource::Checkpoint(replays) };
        check_standalone(&environment, log.get_directory().get_path(), &options)?;
        if options.incarnation.or(options.promised_epoch).is_none() {
            // The check has found no replica file, which every copy of a store keeps for good.
            log.get_directory().infer_creation_version()?;
        }
        progress.report_locked();
        reserve.load_files()?;
        match assemble_store(&environment, data_directory, &options, progress, log, reserve.clone(), source) {
            Ok(mut store) => {
                store.recovery_report.duration = start_time.elapsed();
                return Ok(store);
            }
            // The table may only have been unreadable for a moment, and a rebuild deletes the checkpoint.
            Err(StoreError::TableDamaged(reason)) if !has_table_failed => {
                tracing::warn!(reason, "repeating the recovery");
                has_table_failed = true;
            }
            Err(StoreError::IndexDamaged(reason) | StoreError::TableDamaged(reason)) if !must_rebuild => {
                tracing::warn!(reason, "the index is damaged; rebuilding it from the log");
                must_rebuild = true;
            }

            Err(error) => return Err(error),
        }
    }
}

fn assemble_store(
    environment: &Environment,
    data_directory: &Path,
    options: &EngineOptions,
    progress: &RecoveryProgress,
    mut log: RecoveringLog,
    reserve: Arc<Reserve>,
    source: StateSource,
) -> Result<RecoveredStore, StoreError> {
    let index_directory = data_directory.join(INDEX_DIRECTORY_NAME);
    let (mut checkpoint, standby_replay) = match source {
        StateSource::WholeLog => (None, None),
        StateSource::Checkpoint(replays) => {
            let checkpoint =
                read_checkpoint_or_copy(environment, &index_directory, &log.get_directory().get_manifest())?;
            checkpoint.iter().try_for_each(|checkpoint| check_lineage(log.get_directory(), checkpoint))?;
            let replay =
                checkpoint.as_ref().and_then(|checkpoint| replays.select_replay(checkpoint.get_file_bytes()));
            (checkpoint, replay)
        }
    };
    let standby_bytes = standby_replay.as_ref().map_or(0, |replay| replay.cursor.get_end().replayed_bytes);
    let encoded_branches = checkpoint.as_mut().map(|checkpoint| mem::take(&mut checkpoint.prepared));
    // Every step that can fail precedes the start of the log's threads.
    let (
        RecoveredState { state, checkpoint_position, replayed_bytes, last_vote_sequence, .. },
        RestoredLocks { locks, flow_control },
    ) = if let Some(replay) = standby_replay {
        replay.recovered.state.index.reconcile_directory()?;
        restore_locks(replay.finish(&mut log)?)?
    } else {
        recover_with_locks(encoded_branches.unwrap_or_default(), |wait_for_branches| match checkpoint {
            Some(checkpoint) => {
                replay_tail(environment, &index_directory, options, &mut log, checkpoint, wait_for_branches)
            }
            None => rebuild_state(environment, &index_directory, options, &mut log, progress)
                .inspect(|recovered| register_relocated_votes(log.get_directory(), &recovered.state)),
        })?
    };
    // Taken before any table is restored, so that it lists the tables of the checkpoint file.
    let index_pin = state.index.pin_state();
    restore_heuristics(&state, log.get_directory(), options)?;
    let stale_mark = StaleMark::restore(&state, &log.get_directory().get_manifest())?;
    let known_timelines = KnownTimelines::restore(&state, log.get_directory(), last_vote_sequence)?;
    let xid_claims = XidClaims::restore(&state)?;
    let checkpoint_length = environment
        .file_system
        .open_for_reading(&index_directory.join(CHECKPOINT_FILE_NAME))
        .and_then(|file| file.get_length())
        .unwrap_or(0);
    let needs =
        SpaceNeeds::new(&log.get_directory().get_manifest(), &state.index, checkpoint_length, options);
    log.get_directory().set_free_space_floor(needs.get_spare_segment_floor());
    let log = match options.incarnation {
        Some(incarnation) => log.start_incarnation(incarnation)?,
        None => log.start_after(options.promised_epoch.unwrap_or(0))?,
    };
    // The cache is still empty, so the memtable may take half of its memory.
    let memtable_bytes =
        if standby_bytes > 0 { state.index.get_memtable_bytes().min(options.cache_size / 2) } else { 0 };
    let published = PublishedCheckpoint {
        position: checkpoint_position,
        log_bytes: 0,
        file_length: checkpoint_length,
        shared_bytes: Default::default(),
        stalled_count: state.branches.lock_each_shard().map(|shard| shard.prepared.len() as u64).sum(),
        time: Instant::now(),
        inherited_backlog: InheritedBacklog { log_bytes: standby_bytes, memtable_bytes },
        released: state.read_released().clone(),
        index_pin,
    };
    let retention_clock = RetentionClock::new(&log.get_manifest(), options, environment.scheduler.clone());
    retention_clock
        .protect_outcomes(&log.get_manifest(), state.lowest_replayed_timestamp.load(Ordering::Relaxed));
    Ok(RecoveredStore {
        environment: environment.clone(),
        options: options.clone(),
        log,
        state,
        locks,
        flow_control,
        space: DiskSpace::new(reserve),
        checkpointer: Checkpointer::new(index_directory, published, replayed_bytes),
        known_timelines,
        xid_claims,
        retention_clock,
        recovery_report: RecoveryReport {
            replayed_bytes,
            standby_bytes,
            was_rebuilt: progress.is_rebuilding(),
            duration: Default::default(),
        },
        stale_mark,
    })
}

/// [`read_checkpoint`], which replaces a missing, damaged or unreadable file with its copy. The copy is checked
/// first, because an unreadable checkpoint may be intact.
fn read_checkpoint_or_copy(
    environment: &Environment,
    index_directory: &Path,
    manifest: &Manifest,
) -> Result<Option<Checkpoint<EncodedBranches>>, StoreError> {
    let result = read_checkpoint(environment, index_directory, manifest);
    match &result {
        Ok(None) | Err(StoreError::IndexDamaged(_)) => {}
        Err(StoreError::Log(error @ LogError::Io { action: IoAction::Open | IoAction::Read, .. }))
            if !error.is_resource_exhausted() => {}
        _ => return result,
    }
    let copy = match read_checkpoint_file(environment, index_directory, CHECKPOINT_COPY_FILE_NAME, manifest) {
        Ok(None) | Err(StoreError::IndexDamaged(_)) => return result,
        copy => copy?,
    };
    let (file_system, path) = (&environment.file_system, index_directory.join(CHECKPOINT_COPY_FILE_NAME));
    file_system
        .rename_file(&path, &index_directory.join(CHECKPOINT_FILE_NAME))
        .with_path(IoAction::Rename, &path)?;
    file_system.sync_directory(index_directory).with_path(IoAction::Sync, index_directory)?;
    let reason = result.err().map(|error| error.to_string());
    tracing::warn!(path = %path.display(), reason, "replaced an unusable checkpoint with its copy");
    Ok(copy)
}

/// Returns a checkpoint that is consistent with the manifest, or `None` if there is no checkpoint.
pub(crate) fn read_checkpoint(
    environment: &Environment,
    index_directory: &Path,
    manifest: &Manifest,
) -> Result<Option<Checkpoint<EncodedBranches>>, StoreError> {
    read_checkpoint_file(environment, index_directory, CHECKPOINT_FILE_NAME, manifest)
}

fn read_checkpoint_file(
    environment: &Environment,
    index_directory: &Path,
    file_name: &str,
    manifest: &Manifest,
) -> Result<Option<Checkpoint<EncodedBranches>>, StoreError> {
    let path = index_directory.join(file_name);
    let checkpoint = match Checkpoint::read_file(&*environment.file_system, &path) {
        Ok(Some(checkpoint)) => checkpoint,
        Ok(None) => return Ok(None),
        Err(error @ LogError::Corrupted { .. }) => return Err(StoreError::IndexDamaged(error.to_string())),
        // A rebuild would delete a checkpoint that may be intact.
        Err(error) => return Err(error.into()),
    };
    // After a process crash it may be named only in the page cache, yet it permits deletions.
    environment.file_system.sync_directory(index_directory).with_path(IoAction::Sync, index_directory)?;
    if checkpoint.store_id != manifest.store_id {
        return Err(StoreError::IndexDamaged(format!(
            "{} belongs to store {}",
            path.display(),
            checkpoint.store_id
        )));
    }
    if !checkpoint.position.batch.segment.is_head() {
        return Err(StoreError::IndexDamaged(format!("{} is cut in a sealed segment", path.display())));
    }
    let was_listed = |segment: &SegmentId| {
        segment.get_number()
            < if segment.is_head() { manifest.next_head_number } else { manifest.next_sealed_number }
    };
    let known_segments = checkpoint.segments.segments.keys().copied();
    // A checkpoint that is ahead of the log is evidence of lost records, which a rebuild would hide.
    if !manifest.contains_point(checkpoint.incarnation, checkpoint.position.sequence, u64::MAX)
        || !known_segments.clone().all(|segment| was_listed(&segment))
    {
        let reason = format!(
            "the checkpoint at record {} is newer than the log, so the log has lost records",
            checkpoint.position.sequence
        );
        return Err(LogError::from_corruption(&path, 0u64, reason).into());
    }
    let tail = (checkpoint.position.batch.segment.get_number()..manifest.next_head_number)
        .map(SegmentId::from_head_number);
    match known_segments.chain(tail).find(|segment| !manifest.segments.contains_key(segment)) {
        Some(segment) => Err(StoreError::IndexDamaged(format!(
            "{} is outdated: {segment} has been cleaned since",
            path.display()
        ))),
        None => Ok(Some(checkpoint)),
    }
}

/// Details that a start cannot read are missing until the next one, so only a lasting error may lose them.
const DETAILS_READ_ATTEMPTS: usize = 8;

fn restore_heuristics(
    state: &State,
    directory: &LogDirectory,
    options: &EngineOptions,
) -> Result<(), StoreError> {
    state.index.restore_copied_tables()?;
    for (key, entry) in
        state.index.scan(&[HEURISTIC_SPACE], &[HEURISTIC_SPACE + 1], usize::MAX, ReadMode::Blocking)?.entries
    {
        if [STALE_KEY_PREFIX, TIMELINE_KEY_PREFIX, CLAIM_KEY_PREFIX]
            .iter()
            .any(|prefix| key.starts_with(prefix))
        {
            continue;
        }
        if let Some(id) = parse_fence_key(&key) {
            state.branches.lock_shard(&id).fenced_ids.insert(id.clone());
            continue;
        }
        let (id, outcome) = Heuristic::parse_row_key(&key)
            .ok_or_else(|| StoreError::IndexDamaged("malformed heuristic key".into()))?;
        let read_details = || read_stored_value(directory, &key, entry.value, ReadMode::Blocking);
        let result =
            (1..DETAILS_READ_ATTEMPTS).fold(read_details(), |result, _| result.or_else(|_| read_details()));
        let details = match result {
            Ok(value) => HeuristicDetails::decode_value(&value).unwrap_or_default(),
            // The key has the outcome. A later start reads the details again.
            Err(ReadFailure::DamagedValue(error))
                if error.is_failed_read()
                    || matches!(error, LogError::Corrupted { .. })
                        && accept_damaged_value(options, directory, entry.value, false)? =>
            {
                HeuristicDetails { reason: error.to_string(), ..Default::default() }
            }
            Err(ReadFailure::DamagedValue(error)) => return Err(error.into()),
            Err(ReadFailure::Store(error)) => return Err(error),
            Err(_) => {
                return Err(StoreError::IndexDamaged(format!(
                    "the heuristic decision of {id} is in a removed segment"
                )));
            }
        };
        state
            .branches
            .lock_shard(&id)
            .heuristics
            .insert(id.clone(), Heuristic { outcome, sequence: entry.version, details });
    }
    Ok(())
}
