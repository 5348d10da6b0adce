//! Lets a task that waits for durability write and sync a small batch on its own thread.
//!
//! That saves two wake-ups for each sync. Requests that arrive meanwhile wake nobody either, and they
//! would have had to wait for the next sync anyway. Large batches, slow disks and anything unusual
//! are left to the writer thread, so that requests run while it syncs. See `journal/threading.md`.

use std::{future::poll_fn, sync::Arc, task::Poll};

use futures::FutureExt;
use tokio::time::{Instant, timeout_at};

use crate::{
    error::LogError,
    log::{LogState, WriterState},
    sequence_waiter::SequenceWaiter,
    tuning::{MAX_INLINE_BODY_LENGTH, MAX_INLINE_SYNC_LATENCY, RUN_QUEUE_PASS_COUNT},
    writer::write_batch,
};

/// Lets the thread send its finished responses, and append the requests that have arrived.
async fn run_arrived_requests() {
    // This polls the sockets, but resumes before the tasks that their readers wake. Without the further
    // passes, every request that arrived during one sync would miss the next.
    tokio::task::yield_now().await;
    let mut pass_count = 1;
    poll_fn(|context| {
        if pass_count == RUN_QUEUE_PASS_COUNT {
            return Poll::Ready(());
        }
        pass_count += 1;
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

impl LogState {
    /// Whether the queue is left to a waiter, rather than to the writer thread.
    pub fn is_left_to_waiters(&self, state: &WriterState) -> bool {
        if self.sends_ahead(state) {
            return self.syncs_inline && self.can_send_ahead(state);
        }
        let Some(batch) = state.find_small_batch(MAX_INLINE_BODY_LENGTH) else { return false };
        self.syncs_inline
            // That may wait for a file descriptor.
            && !state.head.as_ref().is_some_and(|head| head.needs_manifest(batch))
            && state.last_sync_latency <= MAX_INLINE_SYNC_LATENCY
            // A task that waits for a follower's confirmation does not return to write later records.
            && state.unconfirmed.is_empty()
            && !self.is_closing()
            && Arc::strong_count(&self.inline_sync_suspensions) == 1
            // The thread would neither submit nor finish its cold reads during the sync.
            && self.directory.environment.file_system.count_pending_reads() == 0
    }

    /// A waiter that would only send the batch is not worth a wake-up.
    pub fn is_synced_by_waiters(&self, state: &WriterState) -> bool {
        !self.sends_ahead(state) && self.is_left_to_waiters(state)
    }

    /// Has whoever is responsible write what is queued. The caller has just stopped writing.
    pub fn hand_over(&self, state: &WriterState) {
        if self.is_closing()
            || !state.unsynced_batches.is_empty()
            || (state.queue.has_due_batch() && !self.is_synced_by_waiters(state))
        {
            self.writer_signal.notify_one();
        } else if state.queue.has_due_batch() {
            self.waiter_signal.notify_waiters();
        }
    }

    /// `waiter` is `self.durable` or `self.committed`.
    pub async fn sync_until_reached(&self, waiter: &SequenceWaiter, sequence: u64) -> Result<(), LogError> {
        if waiter.get_sequence() < sequence {
            self.request_sync(self.state.lock(), sequence);
        }
        if !self.syncs_inline {
            self.try_send_ahead();
            return waiter.wait_for(sequence).await;
        }
        while waiter.get_sequence() < sequence {
            if !self.sync_interval.is_zero() {
                let start_time = self.state.lock().next_sync_time;
                if start_time > Instant::now()
                    && let Ok(result) = timeout_at(start_time, waiter.wait_for(sequence)).await
                {
                    return result;
                }
            }
            if self.may_start_batch() {
                run_arrived_requests().await;
            }
            let handed_over = self.waiter_signal.notified();
            if waiter.get_sequence() < sequence {
                self.try_start_batch();
            }
            tokio::select! {
                biased;
                result = waiter.wait_for(sequence) => return result,
                () = handed_over => {}
            }
        }
        Ok(())
    }

    /// False while a leader's next batch waits for a sync or a confirmation, whose thread then sends it.
    fn may_start_batch(&self) -> bool {
        let state = self.state.lock();
        !self.sends_ahead(&state) || self.can_send_ahead(&state)
    }

    fn try_start_batch(&self) {
        let mut state = self.state.lock();
        if self.can_send_ahead(&state) {
            return self.send_ahead(state);
        }
        if !state.can_begin_write() || !state.queue.has_due_batch() {
            return;
        }
        if !self.is_left_to_waiters(&state) {
            return self.writer_signal.notify_one();
        }
        let (batch, last_sequence) = state.begin_write(self).expect("the queue is not empty");
        // Unused intervals allow one more sync at once, so a lone branch does not wait to commit.
        state.next_sync_time = (state.next_sync_time + self.sync_interval).max(Instant::now());
        let mut head = state.head.take().expect("head_extent describes an open file");
        drop(state);
        if head.is_hard_linked(self) {
            // Its copy may have to wait for space.
            let mut state = self.state.lock();
            (state.head, state.handed_batch) = (Some(head), Some((batch, last_sequence)));
            return self.writer_signal.notify_one();
        }
        let write = write_batch(self, &mut head, batch, last_sequence, true);
        let result = write.now_or_never().expect("an inline write has nothing to wait for");
        let mut state = self.state.lock();
        state.end_write(head);
        if let Err(error) = result {
            state.has_failed = true;
            self.fail_with(error);
        }
        self.hand_over(&state);
    }
}
