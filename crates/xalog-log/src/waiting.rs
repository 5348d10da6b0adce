//! A waiter's part of the [pipeline](crate::pipeline): it sends its batch ahead, or syncs it on its own thread.

use std::{future::poll_fn, task::Poll};

use futures::FutureExt;
use parking_lot::MutexGuard;
use tokio::time::{Instant, timeout_at};

use crate::{
    error::LogError,
    log::LogState,
    pipeline::{Head, NextBatch, WriterState},
    tuning::RUN_QUEUE_PASS_COUNT,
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
    pub async fn sync_until_durable(&self, sequence: u64) -> Result<(), LogError> {
        if self.durable.get_sequence() >= sequence {
            return Ok(());
        }
        self.request_sync(self.state.lock(), sequence);
        if !self.syncs_inline {
            self.try_send_ahead();
            return self.durable.wait_for(sequence).await;
        }
        while self.durable.get_sequence() < sequence {
            if !self.sync_interval.is_zero() {
                let start_time = self.state.lock().next_sync_time;
                if start_time > Instant::now()
                    && let Ok(result) = timeout_at(start_time, self.durable.wait_for(sequence)).await
                {
                    return result;
                }
            }
            if self.may_start_batch() {
                run_arrived_requests().await;
            }
            let handed_over = self.waiter_signal.notified();
            if self.durable.get_sequence() < sequence {
                self.start_batch();
            }
            tokio::select! {
                biased;
                result = self.durable.wait_for(sequence) => return result,
                () = handed_over => {}
            }
        }
        Ok(())
    }

    /// False while a leader's next batch waits for a sync or a confirmation, whose thread then sends it.
    fn may_start_batch(&self) -> bool {
        let state = self.state.lock();
        !self.sends_ahead(&state) || self.plan_next_batch(&state) == NextBatch::SendAhead
    }

    pub fn try_send_ahead(&self) {
        let state = self.state.lock();
        if self.plan_next_batch(&state) == NextBatch::SendAhead {
            self.hand_over(state);
        }
    }

    fn start_batch(&self) {
        let state = self.state.lock();
        match self.plan_next_batch(&state) {
            NextBatch::SyncInline => self.sync_inline(state),
            _ => self.hand_over(state),
        }
    }

    fn sync_inline(&self, mut state: MutexGuard<'_, WriterState>) {
        let batch = self.take_batch(&mut state);
        let mut head = state.take_head().expect("an inline sync is planned only for an open file");
        // Unused intervals allow one more sync at once, so a lone branch does not wait to commit.
        state.next_sync_time = (state.next_sync_time + self.sync_interval).max(Instant::now());
        drop(state);
        // The copy of a hard-linked file may have to wait for space.
        let (result, unwritten_batch) = if head.is_hard_linked(self) {
            (Ok(()), Some(batch))
        } else {
            let write = write_batch(self, &mut head, batch, true);
            (write.now_or_never().expect("an inline write has nothing to wait for"), None)
        };
        let mut state = self.state.lock();
        unwritten_batch.into_iter().for_each(|batch| state.return_batch(batch));
        match result {
            Ok(()) => state.return_head(head),
            Err(error) => {
                state.head = Head::Failed;
                self.fail_with(error);
            }
        }
        // The writer thread may have found the head file taken.
        if self.is_closing() || !state.unsynced_batches.is_empty() {
            self.writer_signal.notify_one();
        }
        self.hand_over(state);
    }
}
