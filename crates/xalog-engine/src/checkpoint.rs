//! Checkpoints, and the compaction of the index that they flush.
//!
//! A checkpoint is one atomically replaced file. It names the index tables, and holds everything
//! else that a restart needs, so that no old segment is read.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep};
use xalog_access::Subject;
use xalog_index::{IndexState, PinnedState};
use xalog_log::{IoAction, IoContext, LogError, LogPosition, StoreId, batch::BLOCK_SIZE, metadata_file};
use xalog_platform::{file_system::FileSystem, thread_priority::ThreadPriority};

use crate::{
    background::trigger::{Trigger, answer_requests},
    error::StoreError,
    format::records::PrepareRecord,
    recovery::counter_recovery::HeldCounters,
    space::SpaceNeeds,
    state::{
        branches::PreparedBranch,
        released::ReleasedRanges,
        sealed_identity::{SealedIdentity, identify_newest_output},
        segments::SegmentTable,
    },
    store_view::StoreView,
    tuning::{
        MAX_BACKLOG_FACTOR, MAX_CLEANING_DELAY, MAX_REMOVAL_DELAY, MIN_DELAY_PER_SEGMENT,
        MIN_INTERVAL_PER_FILE_BYTE, REPLAY_BYTES_PER_STALLED_BRANCH, SLOWDOWN_BACKLOG_FACTOR,
    },
};

pub const CHECKPOINT_FILE_NAME: &str = "checkpoint";
/// Replaces a damaged or missing checkpoint at a start. Whoever replaces or removes the checkpoint must first remove
/// this file: after a failover, the segments that it names may be others of the same names.
pub const CHECKPOINT_COPY_FILE_NAME: &str = "checkpoint.copy";
pub const STORAGE_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The client's name and the owner of each prepared branch.
type VoteOrigins = (Vec<Arc<str>>, Vec<Option<Arc<Subject>>>);

/// [`crate::replication::CheckpointHeader`] repeats the leading fields.
#[derive(Serialize, Deserialize)]
pub struct Checkpoint<P = (Option<SealedIdentity>, Vec<PreparedBranch>, HeldCounters, VoteOrigins)> {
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
    /// Precedes the branches since format version 3.
    #[serde(skip)]
    newest_output: Option<SealedIdentity>,
}

/// Writes the branches as they were read.
#[cfg(feature = "generator")]
impl Serialize for EncodedBranches {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeTuple;
        let bytes = self.file.as_ref().map_or(&[][..], |(_, bytes, range)| &bytes[range.clone()]);
        let mut tuple = serializer.serialize_tuple(bytes.len())?;
        bytes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl Checkpoint<EncodedBranches> {
    /// Returns `None` if the file at `path` does not exist.
    pub fn read_file(file_system: &dyn FileSystem, path: &Path) -> Result<Option<Self>, LogError> {
        metadata_file::read_bytes(file_system, path)?.map(|bytes| Self::decode_file(bytes, path)).transpose()
    }

    pub fn decode_file(bytes: Vec<u8>, path: &Path) -> Result<Self, LogError> {
        let (checkpoint, range): (Self, _) = metadata_file::decode_prefix(&bytes, path)?;
        let (newest_output, rest) = match metadata_file::peek_version(&bytes) {
            Some(..=2) => (None, &bytes[range.clone()]),
            _ => metadata_file::decode_fields(&bytes[range.clone()], path)?,
        };
        let range = range.end - rest.len()..range.end;
        Ok(Self {
            prepared: EncodedBranches { file: Some((path.into(), bytes, range)), newest_output },
            ..checkpoint
        })
    }

    pub fn get_file_bytes(&self) -> &[u8] {
        self.prepared.file.as_ref().map_or(&[], |(_, bytes, _)| bytes)
    }
}

fn decode_optional_fields<'a, T: DeserializeOwned + Default>(
    bytes: &'a [u8],
    path: &Path,
) -> Result<(T, &'a [u8]), LogError> {
    if bytes.is_empty() { Ok(Default::default()) } else { metadata_file::decode_fields(bytes, path) }
}

impl EncodedBranches {
    pub fn get_newest_output(&self) -> Option<SealedIdentity> {
        self.newest_output
    }

    pub fn decode_branches(self) -> Result<(Vec<PreparedBranch>, HeldCounters), StoreError> {
        let Some((path, bytes, range)) = self.file else { return Ok(Default::default()) };
        let decode = || {
            let (mut branches, rest): (Vec<PreparedBranch>, _) =
                metadata_file::decode_fields(&bytes[range], &path)?;
            // Format version 1 ends after the branches, and versions 2 and 3 after the counters.
            let (counters, rest) = decode_optional_fields(rest, &path)?;
            let (names, rest): (Vec<String>, _) = decode_optional_fields(rest, &path)?;
            let mut owners = decode_optional_fields::<Vec<_>>(rest, &path)?.0.into_iter();
            for (branch, name) in branches.iter_mut().zip(names) {
                PrepareRecord::set_origin(&mut branch.vote, &name, owners.next().flatten());
            }
            Ok((branches, counters))
        };
        decode().map_err(|error: LogError| StoreError::IndexDamaged(error.to_string()))
    }
}

/// What a standby had replayed after its checkpoint. It slows no branch, or a failover would last until
/// the new leader's first checkpoint.
#[derive(Clone, Copy, Default)]
pub struct InheritedBacklog {
    pub log_bytes: u64,
    pub memtable_bytes: usize,
}

/// What the node remembers of the checkpoint that a restart would use.
pub struct PublishedCheckpoint {
    /// `None` after a rebuild, until the first checkpoint.
    pub position: Option<LogPosition>,
    /// The value of [`Checkpointer::get_log_bytes`] at the cut.
    pub log_bytes: u64,
    pub file_length: u64,
    /// The file's content, while a backup or a follower's file set has it. All of them share one buffer.
    pub shared_bytes: Mutex<Weak<Vec<u8>>>,
    /// Branches that were prepared at the previous checkpoint too, or at the start of this process.
    pub stalled_count: u64,
    pub time: Instant,
    pub inherited_backlog: InheritedBacklog,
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
    /// The cleaner is behind, so its retired victims do not wait for [`MAX_REMOVAL_DELAY`].
    pub is_removal_urgent: AtomicBool,
    /// The last checkpoint has failed on a full volume, so no flush ends a throttle until space is freed.
    pub lacks_space: AtomicBool,
    pub index_directory: PathBuf,
    published: Mutex<Arc<PublishedCheckpoint>>,
    /// Set while a checkpoint's records are durable, so that only this node's disks delay it.
    write_start_time: Mutex<Option<Instant>>,
    /// The length of the checkpoint's file without its prepared branches.
    base_length: AtomicU64,
    /// By the start of this process.
    replayed_bytes: u64,
}

impl Checkpointer {
    pub fn new(index_directory: PathBuf, published: PublishedCheckpoint, replayed_bytes: u64) -> Self {
        Self {
            trigger: Trigger::default(),
            compaction_trigger: Trigger::default(),
            is_removal_urgent: AtomicBool::new(false),
            lacks_space: AtomicBool::new(false),
            index_directory,
            base_length: AtomicU64::new(published.file_length),
            published: Mutex::new(Arc::new(published)),
            write_start_time: Mutex::new(None),
            replayed_bytes,
        }
    }

    pub fn get_published(&self) -> Arc<PublishedCheckpoint> {
        self.published.lock().clone()
    }

    pub fn get_write_start_time(&self) -> Option<Instant> {
        *self.write_start_time.lock()
    }
}

fn remove_if_present(file_system: &dyn FileSystem, path: &Path) -> Result<(), LogError> {
    match file_system.remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_path(IoAction::Delete, path),
    }
}

pub fn remove_checkpoint(file_system: &dyn FileSystem, index_directory: &Path) -> Result<(), LogError> {
    remove_if_present(file_system, &index_directory.join(CHECKPOINT_COPY_FILE_NAME))?;
    remove_if_present(file_system, &index_directory.join(CHECKPOINT_FILE_NAME))?;
    file_system.sync_directory(index_directory).with_path(IoAction::Sync, index_directory)
}

impl Checkpointer {
    /// Bytes of head segments, counted from the checkpoint at which this process started.
    pub fn get_log_bytes(&self, store: StoreView<'_>) -> u64 {
        self.replayed_bytes + store.log.get_statistics().written_bytes
    }

    /// The bytes that a restart would replay now.
    pub fn get_replay_bytes(&self, store: StoreView<'_>) -> u64 {
        let log_bytes_at_cut = self.get_published().log_bytes;
        self.get_log_bytes(store) - log_bytes_at_cut
    }

    /// The cost of a restart now, in whole checkpoint intervals.
    fn get_backlog_factor(&self, store: StoreView<'_>) -> f64 {
        let inherited_bytes = self.get_published().inherited_backlog.log_bytes;
        self.get_replay_bytes(store).saturating_sub(inherited_bytes) as f64
            / store.options.get_checkpoint_log_bytes().max(1) as f64
    }

    /// 0 where new branches begin to be slowed, and 1 where they stop.
    pub fn compute_checkpoint_pressure(&self, store: StoreView<'_>) -> f64 {
        (self.get_backlog_factor(store) - SLOWDOWN_BACKLOG_FACTOR)
            / (MAX_BACKLOG_FACTOR - SLOWDOWN_BACKLOG_FACTOR)
    }

    /// Likewise for the last checkpoint interval below the memory limit of the memtables.
    pub fn compute_memtable_pressure(&self, store: StoreView<'_>) -> f64 {
        let inherited_bytes = self.get_published().inherited_backlog.memtable_bytes;
        let excess_bytes = store.state.index.get_memtable_bytes() as f64
            - store.options.get_max_memtable_bytes().saturating_add(inherited_bytes) as f64;
        1.0 + excess_bytes / store.options.checkpoint_memtable_bytes.max(1) as f64
    }

    /// Also for the state that a start has recovered, which is close to that of its checkpoint.
    pub fn record_base_length(&self, index: &IndexState, segments: &SegmentTable, released: &ReleasedRanges) {
        let length = serialized_size(&(index, segments, released)).expect("measuring cannot fail");
        self.base_length.store(length as u64, Ordering::Relaxed);
    }

    fn get_published_branch_bytes(&self) -> u64 {
        self.get_published().file_length.saturating_sub(self.base_length.load(Ordering::Relaxed))
    }

    pub fn compute_space_needs(&self, store: StoreView<'_>) -> SpaceNeeds {
        let base_length = self.base_length.load(Ordering::Relaxed);
        SpaceNeeds::new(&store.log.get_manifest(), &store.state.index, base_length, store.options)
            .with_published_branches(self.get_published_branch_bytes())
            .with_prepared_bytes(store.flow_control.get_prepared_bytes())
    }

    fn has_space_for_compaction(&self, store: StoreView<'_>) -> bool {
        let needs = self.compute_space_needs(store);
        store.measure_usable_bytes().is_ok_and(|usable_bytes| needs.permits_compaction_step(usable_bytes))
    }

    pub fn is_checkpoint_due(&self, store: StoreView<'_>) -> bool {
        let published = self.get_published();
        let Some(position) = published.position else { return true };
        let is_storage_full = store.space.is_space_urgent();
        let interval_bytes = store.options.get_checkpoint_log_bytes().max(1);
        let interval_share = published.compute_interval_share(interval_bytes);
        // Jitter of 25%. Nodes that share a disk and a load would otherwise all flush at one moment.
        let delay_factor = interval_share * (0.75 + (position.sequence % 512) as f64 / 1024.0);
        let min_delay = MIN_DELAY_PER_SEGMENT * store.log.get_manifest().segments.len() as u32;
        let has_waited = |delay: Duration| {
            is_storage_full || published.time.elapsed() >= delay.max(min_delay).mul_f64(delay_factor)
        };
        let has_removable_files = || {
            !store.state.segments.lock().retired.is_empty()
                || store.state.index.has_removable_tables(&published.index_pin)
        };
        store.state.index.get_memtable_bytes() >= store.options.checkpoint_memtable_bytes.max(1)
            || self.get_replay_bytes(store) as f64 >= interval_share * interval_bytes as f64
            || (has_waited(MAX_REMOVAL_DELAY) && has_removable_files())
            // Most of the file holds branches that are decided.
            || (is_storage_full
                && self.get_published_branch_bytes() > 2 * store.flow_control.get_prepared_bytes() + BLOCK_SIZE as u64)
            || (self.is_removal_urgent.load(Ordering::Relaxed)
                && !store.state.segments.lock().retired.is_empty())
            || (has_waited(MAX_CLEANING_DELAY)
                && store.log.get_end_position().batch.segment != position.batch.segment)
    }

    /// Wakes `cleaner_trigger` after each checkpoint, which makes more head segments cleanable.
    pub async fn run_checkpoints(
        &self,
        store: StoreView<'_>,
        cleaner_trigger: &Trigger,
        report_error: impl Fn(StoreError),
    ) {
        store.environment.scheduler.set_worker_priority(ThreadPriority::Background);
        // A crash may have left it, with the space that the next flush needs.
        let partial_path =
            metadata_file::get_temporary_path(&self.index_directory.join(CHECKPOINT_FILE_NAME));
        remove_if_present(&*store.environment.file_system, &partial_path)
            .unwrap_or_else(|error| report_error(error.into()));
        loop {
            let requests = self.trigger.take_requests();
            if !requests.is_empty() || self.is_checkpoint_due(store) {
                let result = self.write_checkpoint(store).await;
                *self.write_start_time.lock() = None;
                self.lacks_space
                    .store(result.as_ref().is_err_and(StoreError::is_storage_full), Ordering::Relaxed);
                answer_requests(requests, &result);
                match result {
                    Ok(()) => cleaner_trigger.wake_workers(),
                    Err(error) => {
                        report_error(error);
                        sleep(STORAGE_FULL_RETRY_INTERVAL).await;
                    }
                }
            }
            self.trigger.wait_for_wake().await;
        }
    }

    async fn write_checkpoint(&self, store: StoreView<'_>) -> Result<(), StoreError> {
        let state = &store.state;
        store.environment.yield_at("checkpoint.before_cut").await;
        let (position, log_bytes, segments, released, prepared, counters) = {
            // The table is held across the freeze. So every swap of a retired victim is in the frozen
            // memtable, and every segment that the frozen memtable points at is in the table.
            let (mut segments, shards) = state.lock_segments_and_shards();

            state.index.freeze();
            let prepared: Vec<_> = shards.iter().flat_map(|shard| shard.prepared.values().cloned()).collect();
            let (position, released) = (store.log.get_end_position(), state.read_released().clone());
            let log_bytes = self.get_log_bytes(store);
            let counters = HeldCounters::from_live_branches(&prepared);
            segments.collect_changes(shards);
            (position, log_bytes, segments.copy_for_checkpoint(), released, prepared, counters)
        };
        let previous_sequence = self.get_published().position.map_or(0, |position| position.sequence);
        let stalled_count =
            prepared.iter().filter(|branch| branch.sequence <= previous_sequence).count() as u64;
        store.environment.yield_at("checkpoint.after_cut").await;
        store.log.wait_until_durable(position.sequence).await?;
        *self.write_start_time.lock() = Some(Instant::now());
        // Before the flush, which may need its space.
        let (file_system, copy_path) =
            (&*store.environment.file_system, self.index_directory.join(CHECKPOINT_COPY_FILE_NAME));
        remove_if_present(file_system, &copy_path)?;
        let filter = store.create_outcome_filter(released.clone());
        state.index.set_small_writes(store.log.is_busy());
        state.index.flush(&|key, entry| filter.is_obsolete(key, entry))?;
        self.compaction_trigger.wake_workers();
        store.environment.yield_at("checkpoint.after_flush").await;

        store.log.persist_incarnations()?;
        let newest_output = loop {
            match identify_newest_output(store.log, &segments) {
                // Unlike an open for writing, one for reading does not wait for a file descriptor.
                Err(error) if error.is_resource_exhausted() => {
                    tracing::warn!(%error, "the checkpoint will repeat a read");
                    sleep(STORAGE_FULL_RETRY_INTERVAL).await;
                }
                result => break result?,
            }
        };
        let index_pin = state.index.pin_state();
        let origins: VoteOrigins = prepared
            .iter()
            .map(|branch| (branch.vote.client_name.clone().unwrap_or_default(), branch.vote.owner.clone()))
            .unzip();
        let checkpoint = Checkpoint {
            store_id: store.log.get_store_id(),
            incarnation: store.log.get_incarnation(),
            position,
            index: index_pin.get_state(),
            segments,
            released: released.clone(),
            prepared: (newest_output, prepared, counters, origins),
        };
        self.record_base_length(&checkpoint.index, &checkpoint.segments, &released);
        let file_length = metadata_file::measure_length(&checkpoint);
        metadata_file::replace_with_value(
            file_system,
            &self.index_directory.join(CHECKPOINT_FILE_NAME),
            store.log.get_active_format(),
            &checkpoint,
        )?;
        *self.published.lock() = Arc::new(PublishedCheckpoint {
            position: Some(position),
            log_bytes,
            file_length: file_length as u64,
            shared_bytes: Mutex::default(),
            stalled_count,
            time: Instant::now(),
            inherited_backlog: InheritedBacklog::default(),
            released,
            index_pin,
        });
        store.counters.add_checkpoint(file_length);
        // Compaction may now drop the outcomes of the newly published ranges.
        self.compaction_trigger.wake_workers();
        store.environment.yield_at("checkpoint.after_publish").await;

        state.index.delete_obsolete_tables()?;
        let retired = &checkpoint.segments.retired;
        store.log.remove_segments(retired)?;
        state.segments.lock().retired.retain(|segment| !retired.contains(segment));
        // The copy is optional, so it takes nothing from the reserve.
        if !store.space.is_space_urgent() && store.space.get_free_bytes_for_values() > file_length as u64 {
            metadata_file::replace_with_value(
                file_system,
                &copy_path,
                store.log.get_active_format(),
                &checkpoint,
            )
            .or_else(|error| if error.is_storage_full() { Ok(()) } else { Err(error) })?;
        }
        Ok(())
    }

    pub async fn run_compaction(&self, store: StoreView<'_>, report_error: impl Fn(StoreError)) {
        store.environment.scheduler.set_worker_priority(ThreadPriority::Background);
        while store.check_running().is_ok() {
            store.environment.yield_at("compaction.before_step").await;
            let allocation_guard = store.space.lock_allocation_if_full().await;
            if allocation_guard.is_some() && !self.has_space_for_compaction(store) {
                drop(allocation_guard);
                sleep(STORAGE_FULL_RETRY_INTERVAL).await;
                continue;
            }
            let filter = store.create_outcome_filter(self.get_published().released.clone());
            store.state.index.set_small_writes(store.log.is_busy());
            let result = store.state.index.compact(&|key, entry| filter.is_obsolete(key, entry));
            drop(allocation_guard);
            match result.map_err(StoreError::from) {
                Ok(true) => {}
                Ok(false) => self.compaction_trigger.wait_for_wake_or_timeout().await,
                Err(StoreError::Log(error)) if error.is_resource_exhausted() => {
                    tracing::warn!(%error, "a compaction step will be tried again");
                    self.compaction_trigger.wait_for_wake_or_timeout().await;
                }
                Err(error) => {
                    report_error(error);
                    sleep(STORAGE_FULL_RETRY_INTERVAL).await;
                }
            }
        }
    }
}
