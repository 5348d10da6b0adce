//! The writable log: the interface of appenders. [`crate::pipeline`] describes what is behind it.

use std::{
    ops::Deref,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use xalog_platform::prefetch::prefetch_for_write;

use crate::{
    batch::BLOCK_SIZE,
    directory::LogDirectory,
    epoch_rounds::EpochRounds,
    error::LogError,
    large_payload::LargePayload,
    manifest::{Incarnation, StoreId},
    pipeline::{Sender, WriterState},
    queue::{Appended, BatchQueue, SyncMode},
    record::RecordBuffer,
    recovery::LogEnd,
    replication::Replication,
    segment::{Location, LogPosition, SegmentId},
    sequence_waiter::SequenceWaiter,
    statistics::LogStatistics,
    tuning::{INITIAL_SEGMENT_SIZE, PENDING_BYTES_STEP},
    wait_analysis::DiskHistory,
    writer,
};

pub const MIN_SEGMENT_SIZE: u64 = 4 * BLOCK_SIZE as u64;
/// Leaves room in 32-bit offsets for a record that extends its segment.
pub const MAX_SEGMENT_SIZE: u64 = 1 << 30;

#[derive(Clone, Debug)]
pub struct LogOptions {
    /// The size that segments grow to, from [`MIN_SEGMENT_SIZE`] to [`MAX_SEGMENT_SIZE`]. A small,
    /// quiet log uses smaller ones.
    pub segment_size: u64,
    /// Lets [`Log::wait_until_durable`] block its thread for one sync, which saves two wake-ups; see
    /// `journal/threading.md`. Off by default because it stalls the caller's runtime. Turn it on where
    /// the waiting threads do little but serve this log.
    pub syncs_inline: bool,
    /// Inline syncs start at least this far apart, on average. With 2 ms, 40 logs on one disk queue less
    /// and commit 10% sooner; see `journal/log-writes.md`. Zero by default, because on a disk of its own
    /// a log only waits longer. Set it where dozens of logs saturate one disk with small syncs.
    pub sync_interval: Duration,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self { segment_size: 64 << 20, syncs_inline: false, sync_interval: Duration::ZERO }
    }
}

pub(crate) struct LogState {
    pub directory: Arc<LogDirectory>,
    pub incarnation: u64,
    /// Padded, so that an append does not evict the fields that every request reads.
    pub state: CachePadded<Mutex<WriterState>>,
    pub durable: CachePadded<SequenceWaiter>,
    /// That of [`WriterState::synced_tip`].
    pub synced: CachePadded<SequenceWaiter>,
    pub pending_bytes: CachePadded<AtomicU64>,
    pub replication: OnceLock<Replication>,
    pub epoch_rounds: Arc<EpochRounds>,
    pub disk_history: CachePadded<DiskHistory>,
    /// Set by [`Log::limit_segment_size`].
    pub segment_size_limit: AtomicU64,
    /// Set by [`Log::limit_spare_segments`].
    pub spare_end_number: AtomicU64,
    /// The size for new segments.
    pub target_segment_size: AtomicU64,
    pub min_segment_size: u64,
    pub max_segment_size: u64,
    /// The writer or the segment allocator is waiting for free space.
    pub is_out_of_space: AtomicBool,
    pub is_closing: AtomicBool,
    pub syncs_inline: bool,
    /// See [`Log::suspend_inline_syncs`].
    pub inline_sync_suspensions: Arc<()>,
    pub sync_interval: Duration,
    pub writer_signal: Notify,
    /// A batch is left for a waiter to write.
    pub waiter_signal: Notify,
    pub allocator_signal: Notify,
    pub deferral_signal: Notify,
    /// Each background task holds a receiver, so `closed` reports that all have ended.
    pub running_tasks: watch::Sender<()>,
}

impl LogState {
    /// A segment that is not listed yet will have at least the minimum size or be extended to it.
    pub fn get_segment_length(&self, segment: SegmentId) -> usize {
        get_segment_length(&self.directory, segment, self.min_segment_size)
    }

    pub fn is_closing(&self) -> bool {
        self.is_closing.load(Ordering::Acquire)
    }

    /// Fails every pending and later wait with the first `error`, and stops the threads.
    pub fn fail_with(&self, error: LogError) {
        self.durable.fail_with(error.clone());
        self.synced.fail_with(error.clone());
        self.epoch_rounds.confirmed.fail_with(error);
        self.begin_closing();
    }

    pub fn begin_closing(&self) {
        self.is_closing.store(true, Ordering::Release);
        self.writer_signal.notify_one();
        self.allocator_signal.notify_one();
        self.deferral_signal.notify_one();
    }
}

fn get_segment_length(directory: &LogDirectory, segment: SegmentId, default_length: u64) -> usize {
    directory.get_manifest().segments.get(&segment).map_or(default_length as usize, |length| *length as usize)
}

/// Dropping the log stops its threads; [`Log::close`] also waits for them.
pub struct Log(pub(crate) Arc<LogState>);

impl Log {
    pub(crate) fn start(
        directory: Arc<LogDirectory>,
        options: LogOptions,
        end: LogEnd,
        incarnation: u64,
    ) -> Result<Self, LogError> {
        let max_segment_size = options.segment_size.clamp(MIN_SEGMENT_SIZE, MAX_SEGMENT_SIZE);
        let min_segment_size =
            max_segment_size.min(INITIAL_SEGMENT_SIZE) / BLOCK_SIZE as u64 * BLOCK_SIZE as u64;
        if !directory.get_manifest().segments.contains_key(&end.next_batch.segment) {
            let add_segment = |length| {
                directory.add_head_segment(
                    length,
                    crate::head_allocation::ReplicationRole::Standalone,
                    &AtomicBool::new(false),
                )
            };
            match add_segment(min_segment_size as u32) {
                // A start writes only its marker, and the node can then serve reads.
                Err(error) if error.is_storage_full() => add_segment(BLOCK_SIZE as u32)?,
                result => result?,
            }
        }
        let get_length = |segment| get_segment_length(&directory, segment, min_segment_size);
        let segment_length = get_length(end.next_batch.segment);
        let mut queue =
            BatchQueue::new(directory.identity.salt, end.position, end.next_batch, segment_length);
        let tip = writer::write_first_marker(&directory, incarnation, &mut queue, get_length)?;
        let shared = Arc::new(LogState {
            directory,
            incarnation,
            state: Mutex::new(WriterState::new(queue, tip, end.next_batch)).into(),
            durable: SequenceWaiter::new(end.position.sequence).into(),
            synced: SequenceWaiter::new(end.position.sequence).into(),
            pending_bytes: CachePadded::default(),
            replication: OnceLock::new(),
            epoch_rounds: Arc::default(),
            disk_history: CachePadded::default(),
            segment_size_limit: AtomicU64::new(u64::MAX),
            spare_end_number: AtomicU64::new(u64::MAX),
            target_segment_size: AtomicU64::new(min_segment_size),
            min_segment_size,
            max_segment_size,
            is_out_of_space: AtomicBool::new(false),
            is_closing: AtomicBool::new(false),
            syncs_inline: options.syncs_inline,
            inline_sync_suspensions: Arc::default(),
            sync_interval: options.sync_interval,
            writer_signal: Notify::new(),
            waiter_signal: Notify::new(),
            allocator_signal: Notify::new(),
            deferral_signal: Notify::new(),
            running_tasks: watch::Sender::new(()),
        });
        shared
            .directory
            .add_incarnation(Incarnation { id: incarnation, first_sequence: end.position.sequence + 1 });
        writer::spawn_tasks(&shared);
        Ok(Self(shared))
    }

    /// Orders the record in the log. Never waits for I/O.
    pub fn append(&self, record: &RecordBuffer) -> Appended {
        self.append_with_payload(record, None, SyncMode::Immediate)
    }

    /// Appends `record` as if its payload started with `payload`; see [`RecordBuffer::encode_for_payload`].
    pub fn append_with_payload(
        &self,
        record: &RecordBuffer,
        payload: Option<Box<LargePayload>>,
        sync_mode: SyncMode,
    ) -> Appended {
        let shared = &*self.0;
        // The mutex and the queue span several lines, which the last appender has in its cache.
        prefetch_for_write(&*shared.state);
        let mut state = shared.state.lock();
        let appended = state.queue.push_record(record, payload, |segment| shared.get_segment_length(segment));
        let coarse_bytes = state.pending_bytes / PENDING_BYTES_STEP;
        state.pending_bytes += u64::from(appended.length);
        if state.pending_bytes / PENDING_BYTES_STEP != coarse_bytes {
            shared.pending_bytes.store(state.pending_bytes, Ordering::Relaxed);
        }
        if sync_mode == SyncMode::Deferred && state.queue.record_deferral(appended.sequence) {
            shared.deferral_signal.notify_one();
        }
        // A full batch is due even if all of its records are deferred.
        shared.request_sync(state, if sync_mode == SyncMode::Immediate { appended.sequence } else { 0 });
        appended
    }

    /// The position after the last record appended, which may not be durable yet.
    pub fn get_end_position(&self) -> LogPosition {
        self.0.state.lock().queue.position
    }

    /// The sync of the records after this one is deferred, and nothing has requested it.
    pub fn get_due_sequence(&self) -> u64 {
        self.0.state.lock().queue.due_sequence
    }

    /// The last record that a write quorum has synced, including this directory. Clients may know of every record up
    /// to it, and through a follower's confirmation of those up to [`Self::get_synced_sequence`].
    pub fn get_durable_sequence(&self) -> u64 {
        self.0.durable.get_sequence()
    }

    /// The last record that is synced in this directory. Unlike [`Self::get_tip`], it takes no lock.
    pub fn get_synced_sequence(&self) -> u64 {
        self.0.synced.get_sequence()
    }

    /// Waits for [`Self::get_synced_sequence`], and starts no sync.
    pub async fn watch_synced_sequence(&self, sequence: u64) -> Result<(), LogError> {
        self.0.synced.wait_for(sequence).await
    }

    /// Fails if the log closes or a write or sync fails first. A failure is final.
    pub async fn wait_until_durable(&self, sequence: u64) -> Result<(), LogError> {
        self.0.sync_until_durable(sequence).await
    }

    /// [`Self::wait_until_durable`] without starting a sync. A record of [`SyncMode::Deferred`] gets one by itself.
    pub async fn wait_for_deferred_sync(&self, sequence: u64) -> Result<(), LogError> {
        self.0.durable.wait_for(sequence).await
    }

    /// Makes the records up to `sequence` due without waiting for them. The caller must wait for one of them.
    pub fn request_sync(&self, sequence: u64) {
        self.0.request_sync(self.0.state.lock(), sequence);
        self.0.try_send_ahead();
    }

    /// Whether a wait that starts now may block its thread for a sync.
    pub fn may_sync_inline(&self) -> bool {
        self.0.syncs_inline && !self.0.sends_ahead(&self.0.state.lock())
    }

    /// Leaves each sync to the writer thread until the result is dropped, so that none delays a request.
    pub fn suspend_inline_syncs(&self) -> Arc<()> {
        self.0.inline_sync_suspensions.clone()
    }

    /// Returns [`LogError::Closed`] after an orderly close.
    pub async fn wait_for_failure(&self) -> LogError {
        self.0.durable.wait_for(u64::MAX).await.expect_err("no record has the highest sequence number")
    }

    pub fn get_directory(&self) -> &Arc<LogDirectory> {
        &self.0.directory
    }

    pub fn get_store_id(&self) -> StoreId {
        self.0.directory.identity.store_id
    }

    pub fn get_incarnation(&self) -> u64 {
        self.0.incarnation
    }

    /// Includes the empty head segments that are allocated ahead of the writer.
    pub fn list_segments(&self) -> Vec<SegmentId> {
        self.get_manifest().segments.keys().copied().collect()
    }

    /// Bytes of records that are appended but not synced, up to 64 KiB too few. The caller bounds them.
    pub fn get_pending_bytes(&self) -> u64 {
        self.0.pending_bytes.load(Ordering::Relaxed)
    }

    pub fn get_target_segment_size(&self) -> u64 {
        self.0.target_segment_size.load(Ordering::Relaxed)
    }

    /// Makes new segments smaller than their usual size, as the volume fills up.
    pub fn limit_segment_size(&self, size: u64) {
        self.0.segment_size_limit.store(size, Ordering::Relaxed);
    }

    /// The end of the last synced batch. Bytes of head segments from here on cannot be read yet.
    pub fn get_synced_end(&self) -> Location {
        self.0.state.lock().synced_end
    }

    /// Copies appended bytes that are not synced yet. Returns `None` if they are synced by now, and
    /// also for the moment in which the writer is taking their batch.
    pub fn read_unsynced(&self, location: Location, length: usize) -> Option<Vec<u8>> {
        let state = self.0.state.lock();
        let queued = state.queue.list_batches().map(|batch| (batch.start, batch.get_bytes()));
        let sending = match &state.sender {
            Sender::Offering(start, bytes) => Some((*start, &bytes[..])),
            Sender::Idle | Sender::Preparing => None,
        };
        let sent = state.unsynced_batches.iter().map(|batch| (batch.tip.last_batch, &batch.bytes[..]));
        let mut batches = queued.chain(sending).chain(sent);
        batches.find_map(|(start, bytes)| {
            let index =
                location.offset.checked_sub(start.offset).filter(|_| start.segment == location.segment)?
                    as usize;
            bytes.get(index..index + length).map(<[u8]>::to_vec)
        })
    }

    /// Bytes of head segments written per second, over about the last half second.
    pub fn get_write_rate(&self) -> u64 {
        self.0.state.lock().write_rate
    }

    /// Whether the next head segment cannot be allocated because the volume is full.
    pub fn is_out_of_space(&self) -> bool {
        self.0.is_out_of_space.load(Ordering::Relaxed)
    }

    pub fn get_statistics(&self) -> LogStatistics {
        self.0.state.lock().statistics.clone()
    }

    /// Stops the threads and unlocks the directory. What is appended is synced first, unless it
    /// would have to wait for a new segment.
    pub async fn close(&self) {
        self.0.begin_closing();
        self.0.running_tasks.closed().await;
        self.0.directory.unlock();
    }
}

impl Deref for Log {
    type Target = LogDirectory;

    fn deref(&self) -> &LogDirectory {
        &self.0.directory
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.0.begin_closing();
    }
}
