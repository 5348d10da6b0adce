//! Checkpoints, and the compaction of the index that they flush.
//!
//! A checkpoint is one atomically replaced file. It names the index tables, and holds everything
//! else that a restart needs, so that no old segment is read.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use xalog_index::{IndexState, PinnedState};
use xalog_log::{IoAction, IoContext, LogError, LogPosition, StoreId, metadata_file};
use xalog_platform::{file_system::FileSystem, thread_priority::ThreadPriority};

use crate::{
    background::trigger::{Trigger, answer_requests},
    engine::Node,
    error::StoreError,
    recovery::counter_recovery::HeldCounters,
    state::{branches::PreparedBranch, released::ReleasedRanges, segments::SegmentTable},
};

pub const CHECKPOINT_FILE_NAME: &str = "checkpoint";
const COMPACTION_THREAD_COUNT: usize = 2;
/// On a quiet node: how long retired files wait for their removal, and full segments for cleaning.
const MAX_REMOVAL_DELAY: Duration = Duration::from_secs(1);
const MAX_CLEANING_DELAY: Duration = Duration::from_secs(5);
pub const STORAGE_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// New branches are slowed, and then stopped, once a restart would replay this many checkpoint intervals.
const SLOWDOWN_BACKLOG_FACTOR: f64 = 3.0;
const MAX_BACKLOG_FACTOR: f64 = 5.0;
/// Restoring and listing a stalled branch lengthens a restart as much as replaying this many bytes
/// does; see `journal/restart.md`.
const REPLAY_BYTES_PER_STALLED_BRANCH: u64 = 4 << 10;
/// Stalled branches never shorten the interval to less than this multiple of the checkpoint's length.
const MIN_INTERVAL_PER_FILE_BYTE: u64 = 8;

/// [`crate::mirroring::CheckpointHeader`] repeats the leading fields.
#[derive(Serialize, Deserialize)]
pub struct Checkpoint<P = (Vec<PreparedBranch>, HeldCounters)> {
    pub store_id: StoreId,
    /// With `position`, a point that the log's history must contain.
    pub incarnation: u64,
    pub position: LogPosition,
    pub index: IndexState,
    pub segments: SegmentTable,
    pub released: Arc<ReleasedRanges>,
    pub prepared: P,
}

/// Takes no bytes as the last field of a [`Checkpoint`], so that another thread can decode that field.
#[derive(Default, Deserialize)]
pub struct EncodedBranches {
    /// The file's path, its checked bytes, and the range of the field in them.
    #[serde(skip)]
    file: Option<(PathBuf, Vec<u8>, Range<usize>)>,
}

impl Checkpoint<EncodedBranches> {
    /// Returns `None` if the file at `path` does not exist.
    pub fn read_file(file_system: &dyn FileSystem, path: &Path) -> Result<Option<Self>, LogError> {
        metadata_file::read_bytes(file_system, path)?.map(|bytes| Self::decode_file(bytes, path)).transpose()
    }

    pub fn decode_file(bytes: Vec<u8>, path: &Path) -> Result<Self, LogError> {
        let (checkpoint, range): (Self, _) = metadata_file::decode_prefix(&bytes, path)?;
        Ok(Self { prepared: EncodedBranches { file: Some((path.into(), bytes, range)) }, ..checkpoint })
    }

    pub fn get_file_bytes(&self) -> &[u8] {
        self.prepared.file.as_ref().map_or(&[], |(_, bytes, _)| bytes)
    }
}

impl EncodedBranches {
    pub fn decode_branches(self) -> Result<(Vec<PreparedBranch>, HeldCounters), StoreError> {
        let Some((path, bytes, range)) = self.file else { return Ok(Default::default()) };
        let decode = || match metadata_file::decode_fields(&bytes[range], &path)? {
            // Format version 1 ends after the branches.
            (branches, []) => Ok((branches, HeldCounters::default())),
            (branches, rest) => Ok((branches, metadata_file::decode_fields(rest, &path)?.0)),
        };
        decode().map_err(|error: LogError| StoreError::IndexDamaged(error.to_string()))
    }
}

/// What the node remembers of the checkpoint that a restart would use.
pub struct PublishedCheckpoint {
    /// `None` after a rebuild, until the first checkpoint.
    pub position: Option<LogPosition>,
    /// The value of [`Node::get_log_bytes`] at the cut.
    pub log_bytes: u64,
    pub file_length: u64,
    /// Branches that were prepared at the previous checkpoint too, or at the start of this process.
    pub stalled_count: u64,
    pub time: Instant,
    /// Only releases that are durable may discard outcomes from the index.
    pub released: Arc<ReleasedRanges>,
    /// Keeps the checkpoint's tables on disk.
    pub index_pin: PinnedState,
}

impl PublishedCheckpoint {
    /// The share of an interval that a restart can replay beside its work for stalled branches.
    fn compute_interval_share(&self, interval_bytes: u64) -> f64 {
        let budget = interval_bytes.saturating_sub(self.stalled_count * REPLAY_BYTES_PER_STALLED_BRANCH);
        let budget = budget.max(self.file_length * MIN_INTERVAL_PER_FILE_BYTE);
        (budget as f64 / interval_bytes as f64).clamp(0.5, 1.0)
    }
}

pub struct Checkpointer {
    pub trigger: Trigger,
    pub compaction_trigger: Trigger,
    published: Mutex<Arc<PublishedCheckpoint>>,
}

impl Checkpointer {
    pub fn new(published: PublishedCheckpoint) -> Self {
        Self {
            trigger: Trigger::default(),
            compaction_trigger: Trigger::default(),
            published: Mutex::new(Arc::new(published)),
        }
    }

    pub fn get_published(&self) -> Arc<PublishedCheckpoint> {
        self.published.lock().clone()
    }
}

pub fn remove_checkpoint(file_system: &dyn FileSystem, index_directory: &Path) -> Result<(), LogError> {
    let path = index_directory.join(CHECKPOINT_FILE_NAME);
    match file_system.remove_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        result => result.with_path(IoAction::Delete, &path)?,
    }
    file_system.sync_directory(index_directory).with_path(IoAction::Sync, index_directory)
}

impl Node {
    pub fn start_checkpointer(self: &Arc<Self>) {
        self.spawn_worker("checkpoint", |node| Box::pin(node.run_checkpointer()));
        for _ in 0..COMPACTION_THREAD_COUNT {
            self.spawn_worker("compaction", |node| Box::pin(node.run_compaction()));
        }
    }

    /// Bytes of head segments, counted from the checkpoint at which this process started.
    pub fn get_log_bytes(&self) -> u64 {
        self.recovery_report.replayed_bytes + self.log.get_statistics().written_bytes
    }

    /// The bytes that a restart would replay now.
    pub fn get_replay_bytes(&self) -> u64 {
        let log_bytes_at_cut = self.checkpointer.get_published().log_bytes;
        self.get_log_bytes() - log_bytes_at_cut
    }

    /// The cost of a restart now, in whole checkpoint intervals.
    fn get_backlog_factor(&self) -> f64 {
        self.get_replay_bytes() as f64 / self.options.get_checkpoint_log_bytes().max(1) as f64
    }

    /// 0 where new branches begin to be slowed, and 1 where they stop.
    pub fn compute_checkpoint_pressure(&self) -> f64 {
        (self.get_backlog_factor() - SLOWDOWN_BACKLOG_FACTOR) / (MAX_BACKLOG_FACTOR - SLOWDOWN_BACKLOG_FACTOR)
    }

    /// Likewise for the last checkpoint interval below the memory limit of the memtables.
    pub fn compute_memtable_pressure(&self) -> f64 {
        let excess_bytes =
            self.state.index.get_memtable_bytes() as f64 - self.options.get_max_memtable_bytes() as f64;
        1.0 + excess_bytes / self.options.checkpoint_memtable_bytes.max(1) as f64
    }

    pub fn is_checkpoint_due(&self) -> bool {
        let published = self.checkpointer.get_published();
        let Some(position) = published.position else { return true };
        let is_storage_full = self.space.is_full();
        let interval_bytes = self.options.get_checkpoint_log_bytes().max(1);
        let interval_share = published.compute_interval_share(interval_bytes);
        // Jitter of 25%. Nodes that share a disk and a load would otherwise all flush at one moment.
        let delay_factor = interval_share * (0.75 + (position.sequence % 512) as f64 / 1024.0);
        let has_waited =
            |delay: Duration| is_storage_full || published.time.elapsed() >= delay.mul_f64(delay_factor);
        let has_removable_files = || {
            !self.state.segments.lock().retired.is_empty()
                || self.state.index.get_statistics().obsolete_bytes > 0
        };
        self.state.index.get_memtable_bytes() >= self.options.checkpoint_memtable_bytes.max(1)
            || self.get_replay_bytes() as f64 >= interval_share * interval_bytes as f64
            || (has_waited(MAX_REMOVAL_DELAY) && has_removable_files())
            || (self.is_cleaner_behind() && !self.state.segments.lock().retired.is_empty())
            || (has_waited(MAX_CLEANING_DELAY)
                && self.log.get_end_position().batch.segment != position.batch.segment)
    }

    async fn run_checkpointer(&self) {
        self.environment.scheduler.set_worker_priority(ThreadPriority::Background);
        loop {
            let requests = self.checkpointer.trigger.take_requests();
            if !requests.is_empty() || self.is_checkpoint_due() {
                let result = self.write_checkpoint().await;
                answer_requests(requests, &result);
                if let Err(error) = result {
                    self.report_background_error(error);
                    sleep(STORAGE_FULL_RETRY_INTERVAL).await;
                }
            }
            self.checkpointer.trigger.wait_for_wake().await;
        }
    }

    async fn write_checkpoint(&self) -> Result<(), StoreError> {
        let state = &self.state;
        self.environment.yield_at("checkpoint.before_cut").await;
        let (position, log_bytes, segments, released, prepared, counters) = {
            // The table is held across the freeze. So every swap of a retired victim is in the frozen
            // memtable, and every segment that the frozen memtable points at is in the table.
            let (mut segments, shards) = state.lock_segments_and_shards();

            state.index.freeze();
            let prepared: Vec<_> = shards.iter().flat_map(|shard| shard.prepared.values().cloned()).collect();
            let (position, released) = (self.log.get_end_position(), state.read_released().clone());
            let log_bytes = self.get_log_bytes();
            let counters = HeldCounters::from_live_branches(&prepared);
            segments.collect_changes(shards);
            (position, log_bytes, segments.to_snapshot(), released, prepared, counters)
        };
        let previous_sequence =
            self.checkpointer.get_published().position.map_or(0, |position| position.sequence);
        let stalled_count =
            prepared.iter().filter(|branch| branch.sequence <= previous_sequence).count() as u64;
        self.environment.yield_at("checkpoint.after_cut").await;
        self.log.wait_until_durable(position.sequence).await?;
        let filter = self.create_outcome_filter(released.clone());
        state.index.set_small_writes(self.log.is_busy());
        state.index.flush(&|key, entry| filter.is_obsolete(key, entry))?;
        self.checkpointer.compaction_trigger.wake_workers();
        self.environment.yield_at("checkpoint.after_flush").await;

        self.log.persist_incarnations()?;
        let index_pin = state.index.pin_state();
        let checkpoint = Checkpoint {
            store_id: self.log.get_store_id(),
            incarnation: self.log.get_incarnation(),
            position,
            index: index_pin.get_state(),
            segments,
            released: released.clone(),
            prepared: (prepared, counters),
        };
        let bytes = metadata_file::encode(&checkpoint);
        metadata_file::replace(
            &*self.environment.file_system,
            &self.index_directory.join(CHECKPOINT_FILE_NAME),
            &bytes,
        )?;
        *self.checkpointer.published.lock() = Arc::new(PublishedCheckpoint {
            position: Some(position),
            log_bytes,
            file_length: bytes.len() as u64,
            stalled_count,
            time: Instant::now(),
            released,
            index_pin,
        });
        self.counters.add_checkpoint(bytes.len());
        // Compaction may now drop the outcomes of the newly published ranges.
        self.checkpointer.compaction_trigger.wake_workers();
        self.environment.yield_at("checkpoint.after_publish").await;

        state.index.delete_obsolete_tables()?;
        let retired = checkpoint.segments.retired;
        self.log.remove_segments(&retired)?;
        state.segments.lock().retired.retain(|segment| !retired.contains(segment));
        self.cleaner.trigger.wake_workers();
        Ok(())
    }

    async fn run_compaction(&self) {
        self.environment.scheduler.set_worker_priority(ThreadPriority::Background);
        while !self.is_stopped() {
            self.environment.yield_at("compaction.before_step").await;
            let allocation_guard = self.space.lock_allocation_if_full().await;
            if allocation_guard.is_some() && !self.has_space_for_compaction() {
                drop(allocation_guard);
                sleep(STORAGE_FULL_RETRY_INTERVAL).await;
                continue;
            }
            let filter = self.create_outcome_filter(self.checkpointer.get_published().released.clone());
            self.state.index.set_small_writes(self.log.is_busy());
            let result = self.state.index.compact(&|key, entry| filter.is_obsolete(key, entry));
            drop(allocation_guard);
            match result.map_err(StoreError::from) {
                Ok(true) => {}
                Ok(false) => self.checkpointer.compaction_trigger.wait_for_wake_or_timeout().await,
                Err(StoreError::Log(error)) if error.is_resource_exhausted() => {
                    tracing::warn!(%error, "a compaction step will be tried again");
                    self.checkpointer.compaction_trigger.wait_for_wake_or_timeout().await;
                }
                Err(error) => {
                    self.report_background_error(error);
                    sleep(STORAGE_FULL_RETRY_INTERVAL).await;
                }
            }
        }
    }
}
