//! Lets a leader's batches reach its followers without waiting for its own disk.
//!
//! Whichever thread finds that the next batch may start sends it: a waiter, the receiver of a confirmation or the writer.
//! The writer thread then acts like a follower, and syncs all that has been sent. See `journal/commit-path.md`.

use std::sync::{Arc, atomic::Ordering};

use parking_lot::MutexGuard;

use crate::{
    batch::BatchBuilder,
    log::{LogState, WriterState},
    replication::LogTip,
    segment::SegmentId,
    tuning::MAX_DIRECT_SEND_BODY_LENGTH,
    writer::compute_tip,
};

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

impl WriterState {
    /// Takes the oldest batch for [`LogState::send_batch`], with the last sequence number that its sync makes durable.
    pub fn begin_send(&mut self, shared: &LogState) -> Option<(BatchBuilder, u64)> {
        let get_segment_length = |segment| shared.get_segment_length(segment);
        // A batch without a copy would wait for the manifest's two syncs; see `journal/segment-ends.md`.
        if !self.needs_followers
            && self.queue.lacks_room_for_copies()
            && shared.has_spare_after(self.queue.get_open_segment())
        {
            self.queue.close_batch(true, get_segment_length);
        }
        let (batch, last_sequence) = self.queue.pop_batch(get_segment_length)?;
        (self.is_sending, self.needs_marker) = (true, batch.get_body_length() > 0);
        Some((batch, last_sequence))
    }

    /// The open batch, if no other is queued, its body has at most `max_length` bytes, and the open file has room for it.
    pub fn find_small_batch(&self, max_length: usize) -> Option<&BatchBuilder> {
        let (segment, file_length) = self.head_extent;
        self.queue.get_only_batch().filter(|batch| {
            batch.get_body_length() <= max_length
                && batch.start.segment == segment
                && batch.get_end_offset(0) as u64 <= file_length
        })
    }
}

impl LogState {
    /// Whether the writer can leave `segment` without a wait, and without taking space that decisions may need.
    fn has_spare_after(&self, segment: SegmentId) -> bool {
        !self.is_out_of_space.load(Ordering::Relaxed)
            && self.directory.get_manifest().segments.contains_key(&segment.get_successor())
    }

    /// Whether batches may be sent ahead of the local sync. A sync interval limits the followers' syncs too.
    pub fn sends_ahead(&self, state: &WriterState) -> bool {
        state.needs_followers && self.sync_interval.is_zero()
    }

    /// One batch at a time is neither synced here nor committed, so the faster of the two sets the batches' size.
    pub fn can_send_ahead(&self, state: &WriterState) -> bool {
        let (batches, committed_sequence) = (&state.unsynced_batches, self.committed.get_sequence());
        self.sends_ahead(state)
            && !state.is_sending
            && state.queue.has_due_batch()
            && batches.back().is_none_or(|batch| batch.tip.sequence <= committed_sequence)
            && state.unconfirmed.has_capacity(batches.iter().map(|batch| batch.bytes.len()))
            && state.find_small_batch(MAX_DIRECT_SEND_BODY_LENGTH).is_some()
            && !self.is_closing()
    }

    pub fn try_send_ahead(&self) {
        let state = self.state.lock();
        if self.can_send_ahead(&state) {
            self.send_ahead(state);
        }
    }

    /// Requires [`Self::can_send_ahead`]. Never waits for I/O.
    pub fn send_ahead(&self, mut state: MutexGuard<'_, WriterState>) {
        let (batch, last_sequence) = state.begin_send(self).expect("a batch is due");
        drop(state);
        self.send_batch(batch, last_sequence);
        self.writer_signal.notify_one();
    }

    /// Finishes the batch of [`WriterState::begin_send`], and gives it to the replicator, if there is one.
    pub fn send_batch(&self, batch: BatchBuilder, last_sequence: u64) {
        let (tip, body_length) = (compute_tip(self, &batch, last_sequence), batch.get_body_length());
        let bytes = Arc::new(batch.finish(self.incarnation, self.directory.get_active_format()));
        let synced_tip = {
            let mut state = self.state.lock();
            state.sending_batch = Some((tip.last_batch, bytes.clone()));
            state.get_tip()
        };
        let replication = self.replication.get();
        let needs_followers =
            replication.is_some_and(|replication| replication.send_batch(tip, &bytes, synced_tip));
        let mut state = self.state.lock();
        (state.is_sending, state.sending_batch, state.needs_followers) = (false, None, needs_followers);
        let is_only_copy = body_length > 0 && !needs_followers;
        state.unsynced_batches.push_back(UnsyncedBatch {
            tip,
            bytes,
            body_length,
            is_replicated: replication.is_some(),
            is_only_copy,
        });
    }
}
