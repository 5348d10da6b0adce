//! The path of a record from its append to its commit, and the state of that path.
//!
//! Records travel in batches. A batch is in exactly one of these stages, each of which is a field of [`WriterState`]:
//!
//! | Stage | Field | Holds | Ends when |
//! |---|---|---|---|
//! | Queued | `queue` | The open batch, and closed ones before it | [`LogState::plan_next_batch`] names who takes it |
//! | Sending | `sender` | At most one | It has its checksum, and the replicator has it |
//! | Sent | `unsynced_batches` | Batches of one segment | The holder of the `head` file has written and synced it |
//! | Synced | `unconfirmed` | Nothing without followers | [`crate::Log::confirm_batches`] reports a write quorum |
//! | Durable | [`LogState::durable`] | A sequence number | |
//!
//! Followers sync a batch while this member does, so its confirmation may come first. Whoever completes the later of the
//! two advances `durable`, which wakes the tasks that hold replies. The local sync alone advances [`LogState::synced`], for
//! provisional replies.
//!
//! A queued batch is *due* once it is closed, or something waits for one of its records. Three kinds of thread take one:
//!
//! | [`NextBatch`] | Thread | Sends | Syncs | Purpose |
//! |---|---|---|---|---|
//! | `SendAhead` | A waiter, or the receiver of a confirmation | Yes | No | Followers need not wait for this disk |
//! | `SyncInline` | A waiter | Yes | Yes | Saves two wake-ups where no follower confirms |
//! | `WriteOnWriterThread` | `log-writer` | Yes | Yes | Large batches, new segments, slow disks, closing |
//!
//! The writer thread also syncs what was sent ahead, all in one write. Whoever ends a stage calls
//! [`LogState::hand_over`] or plans the next batch itself, so a due batch always has a thread. [`crate::timers`] closes a
//! batch for which nothing waits.
//!
//! [`crate::waiting`] has a waiter's part, and [`crate::writer`] the writes. `journal/commit-path.md` and
//! `journal/threading.md` have the measurements.

use std::{
    collections::VecDeque,
    mem,
    sync::{Arc, atomic::Ordering},
};

use parking_lot::MutexGuard;
use tokio::time::Instant;

use crate::{
    batch::BatchBuilder,
    head_file::HeadFile,
    log::LogState,
    queue::BatchQueue,
    replication::{LogTip, UnconfirmedBatches},
    segment::{Location, SegmentId},
    statistics::LogStatistics,
    tuning::{MAX_DIRECT_SEND_BODY_LENGTH, MAX_INLINE_BODY_LENGTH, MAX_INLINE_SYNC_LATENCY},
};

/// Only one thread sends at a time, so the replicator gets the batches in order.
pub(crate) enum Sender {
    Idle,
    /// A thread has taken a batch from the queue.
    Preparing,
    /// The batch is finished, and the replicator is getting it. Reads of its records use these bytes.
    Offering(Location, Arc<Vec<u8>>),
}

/// Only the thread that has taken the head file writes.
pub(crate) enum Head {
    /// The file of the last batch, or `None` before the first.
    Idle(Option<HeadFile>),
    Taken,
    /// A write or a sync has failed. The kernel may have dropped its pages, so nothing more may be written.
    Failed,
}

/// Who takes the oldest queued batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NextBatch {
    /// None is due, or it must wait for an earlier one.
    NotReady,
    SendAhead,
    SyncInline,
    WriteOnWriterThread,
}

/// A batch that has left the queue, for [`LogState::send_batch`].
pub(crate) struct TakenBatch {
    pub builder: BatchBuilder,
    pub tip: LogTip,
}

/// A finished batch that is not synced in this directory yet.
#[derive(Clone)]
pub(crate) struct UnsyncedBatch {
    pub tip: LogTip,
    pub bytes: Arc<Vec<u8>>,
    pub body_length: usize,
    /// The replicator has received it, and will confirm it.
    pub is_replicated: bool,
    /// No follower has to confirm it.
    pub is_only_copy: bool,
}

/// What the last batch that was sent means for the next.
#[derive(Default)]
pub(crate) struct SentBatchSummary {
    pub needs_followers: bool,
    /// No later header records its sync yet, so an idle log writes a marker.
    pub has_records: bool,
}

pub(crate) struct WriterState {
    pub queue: BatchQueue,
    pub sender: Sender,
    pub last_sent: SentBatchSummary,
    /// The first ones may be being written.
    pub unsynced_batches: VecDeque<UnsyncedBatch>,
    pub head: Head,
    /// The segment and the length of the head file, when it was last returned.
    head_extent: (SegmentId, u64),
    /// The last synced batch, and the offset after it.
    pub synced_tip: LogTip,
    pub synced_end: Location,
    pub unconfirmed: UnconfirmedBatches,
    /// The writer thread waits for a signal, and has not been sent one by [`LogState::request_sync`].
    pub is_writer_idle: bool,
    /// No inline sync starts earlier.
    pub next_sync_time: Instant,
    /// Of the records that are appended and not synced.
    pub pending_bytes: u64,
    /// Bytes written per second, lately.
    pub write_rate: u64,
    pub statistics: LogStatistics,
}

impl WriterState {
    /// `queue` starts after `synced_tip`.
    pub fn new(queue: BatchQueue, synced_tip: LogTip, synced_end: Location) -> Self {
        Self {
            queue,
            sender: Sender::Idle,
            last_sent: SentBatchSummary::default(),
            unsynced_batches: VecDeque::new(),
            head: Head::Idle(None),
            head_extent: (synced_end.segment, 0),
            synced_tip,
            synced_end,
            unconfirmed: UnconfirmedBatches::default(),
            is_writer_idle: false,
            next_sync_time: Instant::now(),
            pending_bytes: 0,
            write_rate: 0,
            statistics: LogStatistics::default(),
        }
    }

    /// Whether a batch has left the queue and is not synced yet.
    pub fn is_busy(&self) -> bool {
        !matches!((&self.sender, &self.head), (Sender::Idle, Head::Idle(_)))
            || !self.unsynced_batches.is_empty()
    }

    pub fn can_begin_write(&self) -> bool {
        !self.is_busy() && !self.unconfirmed.is_full()
    }

    /// In a replicated log, a marker also records that a follower has confirmed every batch before it.
    pub fn is_marker_due(&self) -> bool {
        self.last_sent.has_records && !self.is_busy() && self.unconfirmed.is_empty()
    }

    /// Requires [`Head::Idle`].
    pub fn take_head(&mut self) -> Option<HeadFile> {
        let Head::Idle(file) = mem::replace(&mut self.head, Head::Taken) else {
            panic!("the head file is taken or has failed")
        };
        file
    }

    pub fn return_head(&mut self, file: HeadFile) {
        (self.head_extent, self.head) = ((file.segment, file.length), Head::Idle(Some(file)));
    }

    /// Undoes [`LogState::take_batch`]. The batch is then closed, and so left to the writer thread.
    pub fn return_batch(&mut self, batch: TakenBatch) {
        self.queue.restore_batch(batch.builder);
        self.sender = Sender::Idle;
    }

    /// The open batch, if no other is queued, its body has at most `max_length` bytes, and the head file has room for it.
    fn find_small_batch(&self, max_length: usize) -> Option<&BatchBuilder> {
        let (segment, file_length) = self.head_extent;
        self.queue.get_only_batch().filter(|batch| {
            batch.get_body_length() <= max_length
                && batch.start.segment == segment
                && batch.get_end_offset(0) as u64 <= file_length
        })
    }
}

impl LogState {
    pub fn plan_next_batch(&self, state: &WriterState) -> NextBatch {
        let is_closing = self.is_closing();
        if !is_closing && !state.queue.has_due_batch() {
            NextBatch::NotReady
        } else if !is_closing && self.can_send_ahead(state) {
            NextBatch::SendAhead
        } else if !state.can_begin_write() {
            NextBatch::NotReady
        } else if !is_closing && self.can_sync_inline(state) {
            NextBatch::SyncInline
        } else {
            NextBatch::WriteOnWriterThread
        }
    }

    /// Whether batches may be sent ahead of the local sync. A sync interval limits the followers' syncs too.
    pub fn sends_ahead(&self, state: &WriterState) -> bool {
        state.last_sent.needs_followers && self.sync_interval.is_zero()
    }

    /// One batch at a time is neither synced here nor durable, so the faster of the two sets the batches' size.
    fn can_send_ahead(&self, state: &WriterState) -> bool {
        let batches = &state.unsynced_batches;
        self.sends_ahead(state)
            && matches!(state.sender, Sender::Idle)
            && batches.back().is_none_or(|batch| batch.tip.sequence <= self.durable.get_sequence())
            && state.unconfirmed.has_capacity(batches.iter().map(|batch| batch.bytes.len()))
            && state.find_small_batch(MAX_DIRECT_SEND_BODY_LENGTH).is_some()
    }

    /// Requests that arrive during an inline sync wake nobody, and would have had to wait for the next sync anyway. Large
    /// batches, slow disks and anything unusual are left to the writer thread, so that requests run while it syncs.
    fn can_sync_inline(&self, state: &WriterState) -> bool {
        let (Some(batch), Head::Idle(Some(head))) =
            (state.find_small_batch(MAX_INLINE_BODY_LENGTH), &state.head)
        else {
            return false;
        };
        self.syncs_inline
            && !self.sends_ahead(state)
            // That may wait for a file descriptor.
            && !head.needs_manifest(batch)
            && state.statistics.last_sync_latency <= MAX_INLINE_SYNC_LATENCY
            // A task that waits for a follower's confirmation does not return to write later records.
            && state.unconfirmed.is_empty()
            && Arc::strong_count(&self.inline_sync_suspensions) == 1
            // The thread would neither submit nor finish its cold reads during the sync.
            && self.directory.environment.file_system.count_pending_reads() == 0
    }

    /// Makes the records up to `sequence` due, and wakes the writer thread unless a waiter will take their batch.
    pub fn request_sync(&self, mut state: MutexGuard<'_, WriterState>, sequence: u64) {
        state.queue.mark_due(sequence);
        let wakes_writer = state.is_writer_idle
            && match self.plan_next_batch(&state) {
                NextBatch::NotReady | NextBatch::SyncInline => false,
                NextBatch::SendAhead => !self.syncs_inline,
                NextBatch::WriteOnWriterThread => true,
            };
        state.is_writer_idle &= !wakes_writer;
        drop(state);
        if wakes_writer {
            self.writer_signal.notify_one();
        }
    }

    /// Gives the next batch to whoever takes it. Never waits for I/O.
    pub fn hand_over(&self, mut state: MutexGuard<'_, WriterState>) {
        match self.plan_next_batch(&state) {
            NextBatch::NotReady => {}
            NextBatch::SendAhead => {
                let batch = self.take_batch(&mut state);
                drop(state);
                self.send_batch(batch);
                self.writer_signal.notify_one();
            }
            NextBatch::SyncInline => self.waiter_signal.notify_waiters(),
            NextBatch::WriteOnWriterThread => self.writer_signal.notify_one(),
        }
    }

    /// Requires a queued batch, and [`Sender::Idle`].
    pub fn take_batch(&self, state: &mut WriterState) -> TakenBatch {
        let get_segment_length = |segment| self.get_segment_length(segment);
        // A batch without a copy would wait for the manifest's two syncs; see `journal/segment-ends.md`.
        if !state.last_sent.needs_followers
            && state.queue.lacks_room_for_copies()
            && self.has_spare_after(state.queue.get_open_segment())
        {
            state.queue.close_batch(true, get_segment_length);
        }
        let (builder, sequence) = state.queue.pop_batch(get_segment_length).expect("a batch is queued");
        state.sender = Sender::Preparing;
        TakenBatch { tip: builder.compute_tip(self.incarnation, sequence), builder }
    }

    /// Whether the writer can leave `segment` without a wait, and without taking space that decisions may need.
    fn has_spare_after(&self, segment: SegmentId) -> bool {
        !self.is_out_of_space.load(Ordering::Relaxed)
            && self.directory.get_manifest().segments.contains_key(&segment.get_successor())
    }

    /// Finishes the batch, and gives it to the replicator, if there is one.
    pub fn send_batch(&self, TakenBatch { builder, tip }: TakenBatch) {
        let body_length = builder.get_body_length();
        let bytes = Arc::new(builder.finish(self.incarnation, self.directory.get_active_format()));
        let synced_tip = {
            let mut state = self.state.lock();
            state.sender = Sender::Offering(tip.last_batch, bytes.clone());
            state.synced_tip
        };
        let replication = self.replication.get();
        let needs_followers =
            replication.is_some_and(|replication| replication.send_batch(tip, &bytes, synced_tip));
        let (has_records, is_replicated) = (body_length > 0, replication.is_some());
        let is_only_copy = has_records && !needs_followers;
        let mut state = self.state.lock();
        (state.sender, state.last_sent) = (Sender::Idle, SentBatchSummary { needs_followers, has_records });
        state.unsynced_batches.push_back(UnsyncedBatch {
            tip,
            bytes,
            body_length,
            is_replicated,
            is_only_copy,
        });
    }
}

impl BatchBuilder {
    /// `sequence` is the last record that the sync of this batch makes durable.
    pub(crate) fn compute_tip(&self, incarnation: u64, sequence: u64) -> LogTip {
        let length = self.get_end_offset(0) - self.start.offset as usize;
        let next_batch = self.start.skip_batch(length, self.ends_segment);
        LogTip { incarnation, last_batch: self.start, next_batch, sequence }
    }
}
