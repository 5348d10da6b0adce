//! Replays a follower's log as it grows, so that promotion has almost nothing left to replay.
//!
//! A standby is a restart in progress: a checkpoint and a prefix of the tail after it. It writes no file.
//! Each new checkpoint starts another replay, which catches up before that checkpoint is installed, so
//! one of the two always matches the directory. See `journal/standby.md`. A checkpoint that is too large to be in
//! memory several times is not replayed, and promotion then recovers as a restart does.

use std::{
    mem,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};
use xalog_index::Index;
use xalog_log::{FollowerLog, LogDirectory, LogTip, metadata_file};
use xalog_platform::Environment;

use crate::{
    checkpoint::{CHECKPOINT_FILE_NAME, Checkpoint},
    error::StoreError,
    format::INDEX_DIRECTORY_NAME,
    options::EngineOptions,
    recovery::replay::TailReplay,
    space::{Reserve, attach_reserve},
    state::{State, branches::BranchTable, segments::MAX_UNCOLLECTED_LOG_BYTES},
    tuning::{
        BRANCH_MEMORY_PER_STANDBY_CHECKPOINT_BYTE, MIN_STANDBY_CHECKPOINT_LIMIT,
        STANDBY_CATCH_UP_ROUND_COUNT, STANDBY_REPLAY_BYTES, STANDBY_REPLAY_INTERVAL,
    },
};

/// One checkpoint, with the part of the log after it that has been replayed.
struct CheckpointReplay {
    /// A log that is opened again may have another tail, and gets another directory.
    directory: Arc<LogDirectory>,
    checkpoint_bytes: Vec<u8>,
    tail: TailReplay,
    collected_log_bytes: u64,
}

impl CheckpointReplay {
    fn is_based_on(&self, directory: &Arc<LogDirectory>, checkpoint_bytes: &[u8]) -> bool {
        Arc::ptr_eq(&self.directory, directory) && self.checkpoint_bytes == checkpoint_bytes
    }

    /// Returns false at `tip`, and at the memory limit, beyond which promotion replays the rest.
    fn replay_step(&mut self, tip: LogTip, options: &EngineOptions) -> Result<bool, StoreError> {
        // A follower caches nothing, so its two replays may share the cache's memory.
        let max_memtable_bytes = options.get_max_memtable_bytes().max(options.cache_size / 2);
        if self.tail.cursor.get_end().next_batch >= tip.next_batch
            || self.tail.recovered.state.index.get_memtable_bytes() >= max_memtable_bytes
        {
            return Ok(false);
        }
        self.tail.replay_step(&self.directory, tip)?;
        let replayed_bytes = self.tail.cursor.get_end().replayed_bytes;
        if replayed_bytes - self.collected_log_bytes > MAX_UNCOLLECTED_LOG_BYTES.min(options.segment_size) {
            let (mut segments, shards) = self.tail.recovered.state.lock_segments_and_shards();
            segments.collect_changes(shards);
            self.collected_log_bytes = replayed_bytes;
        }
        Ok(true)
    }
}

/// The replays of a standby that has stopped.
#[derive(Default)]
pub(crate) struct StandbyReplays(Vec<CheckpointReplay>);

impl StandbyReplays {
    pub fn select_replay(self, checkpoint_bytes: &[u8]) -> Option<TailReplay> {
        self.0
            .into_iter()
            .find(|replay| replay.checkpoint_bytes == checkpoint_bytes)
            .map(|replay| replay.tail)
    }
}

/// The argument of [`crate::Engine::open_promoted`]. It keeps the log locked.
pub struct Promotion {
    pub(crate) environment: Environment,
    pub(crate) reserve: Arc<Reserve>,
    pub(crate) log: FollowerLog,
    pub(crate) replays: StandbyReplays,
}

/// Lock order: `current`, then `staged` or `source`.
struct StandbyState {
    environment: Environment,
    reserve: Arc<Reserve>,
    index_directory: PathBuf,
    options: EngineOptions,
    /// The followed log and its last synced batch.
    source: Mutex<Option<(Arc<LogDirectory>, LogTip)>>,
    /// Of the installed checkpoint.
    current: Mutex<Option<CheckpointReplay>>,
    /// Of the checkpoint that is about to be installed.
    staged: Mutex<Option<CheckpointReplay>>,
    has_files_changed: AtomicBool,
    is_stopped: AtomicBool,
    /// Ends the wait for a change.
    signal: Notify,
    /// Ends the wait for more changes.
    urgent_signal: Notify,
}

/// A failed replay is discarded, because promotion can always recover as a restart does.
pub struct Standby(Arc<StandbyState>);

impl Standby {
    /// `options` must have the index and cache sizes that the promoted engine gets.
    pub fn start(environment: Environment, data_directory: &Path, options: EngineOptions) -> Self {
        let (environment, reserve) = attach_reserve(environment, data_directory);
        let shared = Arc::new(StandbyState {
            environment,
            reserve,
            index_directory: data_directory.join(INDEX_DIRECTORY_NAME),
            options,
            source: Mutex::default(),
            current: Mutex::default(),
            staged: Mutex::default(),
            has_files_changed: AtomicBool::new(true),
            is_stopped: AtomicBool::new(false),
            signal: Notify::new(),
            urgent_signal: Notify::new(),
        });
        shared.environment.scheduler.spawn_worker("standby", Box::pin(shared.clone().run_worker()));
        Self(shared)
    }

    /// Called after `log` has grown. Does not wait.
    pub fn report_append(&self, log: &FollowerLog) {
        let source = log.get_tip().map(|tip| (log.get_directory().clone(), tip));
        let previous_source = mem::replace(&mut *self.0.source.lock(), source);
        let get_chunk =
            |LogTip { next_batch, .. }| (next_batch.segment, next_batch.offset / STANDBY_REPLAY_BYTES);
        if previous_source.map(|(_, tip)| get_chunk(tip)) != log.get_tip().map(get_chunk) {
            self.0.urgent_signal.notify_one();
        }
        self.0.signal.notify_one();
    }

    /// Called after `log` was opened, or a checkpoint was installed. Does not wait.
    pub fn report_installation(&self, log: &FollowerLog) {
        self.report_append(log);
        self.0.has_files_changed.store(true, Ordering::SeqCst);
        self.0.wake_worker();
    }

    /// Replays the log after a checkpoint of it that is about to be installed. Blocks.
    pub fn stage_checkpoint(&self, checkpoint_bytes: &[u8]) {
        if let Err(error) = self.0.stage_checkpoint(checkpoint_bytes) {
            tracing::debug!(%error, "cannot replay the log after a checkpoint that is not installed yet");
        }
    }

    /// Closes every file, so that deleting one frees its space. The next installation starts a new replay. Blocks.
    pub fn discard_replays(&self) {
        let mut current = self.0.current.lock();
        self.0.has_files_changed.store(false, Ordering::SeqCst);
        *current = None;
        *self.0.staged.lock() = None;
        *self.0.source.lock() = None;
    }

    /// Stops the replay. `log` must be the log that was last reported.
    pub fn stop_for_promotion(&self, log: FollowerLog) -> Promotion {
        self.stop_replay();
        let StandbyState { environment, reserve, current, staged, .. } = &*self.0;
        let replays = [current, staged].into_iter().filter_map(|slot| slot.lock().take());
        let replays = replays.filter(|replay| Arc::ptr_eq(&replay.directory, log.get_directory())).collect();
        Promotion {
            environment: environment.clone(),
            reserve: reserve.clone(),
            log,
            replays: StandbyReplays(replays),
        }
    }

    pub fn stop_replay(&self) {
        self.0.is_stopped.store(true, Ordering::SeqCst);
        self.0.wake_worker();
    }
}

impl Drop for Standby {
    fn drop(&mut self) {
        self.stop_replay();
    }
}

impl StandbyState {
    fn wake_worker(&self) {
        self.urgent_signal.notify_one();
        self.signal.notify_one();
    }

    /// Returns `None` once the standby has stopped.
    fn get_source(&self) -> Option<(Arc<LogDirectory>, LogTip)> {
        self.source.lock().clone().filter(|_| !self.is_stopped.load(Ordering::SeqCst))
    }

    fn is_too_large(&self, checkpoint_length: u64) -> bool {
        let limit = self.options.limits.max_branch_memory_bytes / BRANCH_MEMORY_PER_STANDBY_CHECKPOINT_BYTE;
        checkpoint_length > limit.max(MIN_STANDBY_CHECKPOINT_LIMIT) as u64
    }

    async fn run_worker(self: Arc<Self>) {
        while !self.is_stopped.load(Ordering::SeqCst) {
            match self.advance_current_replay() {
                Ok(true) => self.environment.yield_at("standby.after_step").await,
                result => {
                    if let Err(error) = result {
                        tracing::warn!(%error, "cannot replay the log; trying again after the next checkpoint");
                    }
                    let _ = timeout(STANDBY_REPLAY_INTERVAL, self.urgent_signal.notified()).await;
                    self.signal.notified().await;
                }
            }
        }
    }

    /// Returns whether another step is due at once. An error discards the replay, which may be inside a batch.
    fn advance_current_replay(&self) -> Result<bool, StoreError> {
        let mut current = self.current.lock();
        let has_files_changed = self.has_files_changed.swap(false, Ordering::SeqCst);
        let Some((directory, tip)) = self.get_source() else { return Ok(false) };
        let mut replay = current.take().filter(|replay| Arc::ptr_eq(&replay.directory, &directory));
        if has_files_changed {
            replay = self.load_installed_checkpoint(&directory, replay)?;
        }
        let Some(mut replay) = replay else { return Ok(false) };
        let has_advanced = replay.replay_step(tip, &self.options)?;
        Ok(has_advanced & (current.insert(replay).tail.cursor.get_end().next_batch < tip.next_batch))
    }

    fn load_installed_checkpoint(
        &self,
        directory: &Arc<LogDirectory>,
        previous: Option<CheckpointReplay>,
    ) -> Result<Option<CheckpointReplay>, StoreError> {
        let path = self.index_directory.join(CHECKPOINT_FILE_NAME);
        let file_system = &*self.environment.file_system;
        let length = file_system.open_for_reading(&path).and_then(|file| file.get_length());
        if length.is_ok_and(|length| self.is_too_large(length)) {
            tracing::debug!(path = %path.display(), "the checkpoint is too large for a standby");
            return Ok(None);
        }
        let Some(bytes) = metadata_file::read_bytes(file_system, &path)? else {
            return Ok(None);
        };
        let staged = self.staged.lock().take_if(|replay| replay.is_based_on(directory, &bytes));
        match previous.filter(|replay| replay.is_based_on(directory, &bytes)).or(staged) {
            Some(replay) => Ok(Some(replay)),
            None => self.start_replay(directory, bytes).map(Some),
        }
    }

    fn start_replay(
        &self,
        directory: &Arc<LogDirectory>,
        checkpoint_bytes: Vec<u8>,
    ) -> Result<CheckpointReplay, StoreError> {
        let path = self.index_directory.join(CHECKPOINT_FILE_NAME);
        let Checkpoint { position, index, segments, released, prepared, .. } =
            Checkpoint::decode_file(checkpoint_bytes.clone(), &path)?;
        let file_system = self.environment.file_system.clone();
        let index =
            Index::from_state(file_system, &self.index_directory, self.options.to_index_options(), index)?;
        let (branches, counters) = prepared.decode_branches()?;
        let state = State::new(index, segments, released, BranchTable::from_prepared(branches));
        let tail = TailReplay::new(directory, position, state, counters);
        Ok(CheckpointReplay { directory: directory.clone(), checkpoint_bytes, tail, collected_log_bytes: 0 })
    }

    fn stage_checkpoint(&self, checkpoint_bytes: &[u8]) -> Result<(), StoreError> {
        let Some((directory, _)) = self.get_source() else { return Ok(()) };
        let is_replayed = |slot: &Mutex<Option<CheckpointReplay>>| {
            slot.lock().as_ref().is_some_and(|replay| replay.is_based_on(&directory, checkpoint_bytes))
        };
        // The worker may not have taken the replay of the previous installation yet.
        self.advance_current_replay()?;
        if is_replayed(&self.current) || is_replayed(&self.staged) {
            return Ok(());
        }
        drop(mem::take(&mut *self.staged.lock()));
        if self.is_too_large(checkpoint_bytes.len() as u64) {
            return Ok(());
        }
        let mut replay = self.start_replay(&directory, checkpoint_bytes.to_vec())?;
        let get_tip =
            || self.get_source().filter(|(source, _)| Arc::ptr_eq(source, &directory)).map(|(_, tip)| tip);
        for _ in 0..STANDBY_CATCH_UP_ROUND_COUNT {
            let Some(tip) = get_tip() else { return Ok(()) };
            while get_tip().is_some() && replay.replay_step(tip, &self.options)? {}
        }
        *self.staged.lock() = Some(replay);
        Ok(())
    }
}
