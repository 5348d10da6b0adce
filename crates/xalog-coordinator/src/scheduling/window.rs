//! Keeps a backlog in the coordinator, where it holds no lock and takes no CPU.
//!
//! A request that is queued for a node, in a socket or behind this process's other tasks, lengthens the
//! lock holds of its whole transaction. So a transaction starts only while each of its streams has fewer
//! queued requests than its window: what the stream has recently served in `max_queue_delay`. A request stops
//! counting once a later one has a response, so neither a lock wait nor a slow sync closes the window.
//! See `journal/overload.md`.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, timeout},
};
use xalog_client::{Client, StreamProgress};

use crate::{
    id::TransactionId,
    messages::send_probe,
    tuning::{MAX_OVERCOMMIT_FACTOR, MIN_WINDOW_SIZE, WAITER_EXPIRY_INTERVAL},
};

/// Identifies a transaction in a queue. The oldest goes first.
type Ticket = (u64, TransactionId);

#[cfg(test)]
mod tests;

const NO_WAITER: u64 = u64::MAX;

/// The requests of the waiters that are woken and have not run yet.
#[derive(Default)]
struct Reservations {
    request_count: AtomicU64,
    /// Signals a first waiter, or that `request_count` has returned to 0.
    signal: Notify,
}

pub(crate) struct Grant {
    reservations: Arc<Reservations>,
    request_count: u64,
}

impl Drop for Grant {
    fn drop(&mut self) {
        if self.reservations.request_count.fetch_sub(self.request_count, Relaxed) == self.request_count {
            self.reservations.signal.notify_one();
        }
    }
}

struct Waiter {
    /// Dropped at the deadline, and by `interrupt_waiters`.
    sender: oneshot::Sender<Grant>,
    /// On all of its nodes. Every window admits transactions at once, and each also fills the others.
    request_count: u64,
    deadline: Instant,
}

struct State {
    /// The requests that have left the queue, each weighted by `exp(-age / max_queue_delay)`.
    served_count: f64,
    last_finished_number: u64,
    update_time: Instant,
    expiry_time: Instant,
    waiters: BTreeMap<Ticket, Waiter>,
    is_closed: bool,
}

/// The state of one stream.
pub(crate) struct Window {
    max_queue_delay: Duration,
    /// As of the latest `update_size`.
    size: AtomicU64,
    /// Of the oldest waiter, or `NO_WAITER`.
    first_priority: AtomicU64,
    reservations: Arc<Reservations>,
    state: Mutex<State>,
}

fn count_queued_requests(progress: StreamProgress) -> u64 {
    progress.last_request_number - progress.last_finished_number
}

impl Window {
    pub fn new(max_queue_delay: Duration, now: Instant) -> Self {
        let state = State {
            served_count: 0.0,
            last_finished_number: 0,
            update_time: now,
            expiry_time: now,
            waiters: BTreeMap::new(),
            is_closed: false,
        };
        Self {
            max_queue_delay,
            size: MIN_WINDOW_SIZE.into(),
            first_priority: NO_WAITER.into(),
            reservations: Arc::default(),
            state: Mutex::new(state),
        }
    }

    /// Assumes that the requests since the previous call were served at a constant rate.
    pub fn update_size(&self, progress: StreamProgress, now: Instant) -> u64 {
        let state = &mut *self.state.lock();
        let age = (now - state.update_time).div_duration_f64(self.max_queue_delay).max(1e-9);
        let new_count = progress.last_finished_number.saturating_sub(state.last_finished_number);
        state.served_count = state.served_count * (-age).exp() - new_count as f64 * (-age).exp_m1() / age;
        state.last_finished_number += new_count;
        state.update_time = state.update_time.max(now);
        let size = MIN_WINDOW_SIZE + state.served_count as u64;
        self.size.store(size, Relaxed);
        size
    }

    /// Whether a transaction must wait here. One that `has_waited` may overtake the waiters.
    pub fn is_full(&self, progress: StreamProgress, has_waited: bool) -> bool {
        let (queued_count, size) = (count_queued_requests(progress), self.size.load(Relaxed));
        if has_waited {
            return queued_count >= MAX_OVERCOMMIT_FACTOR * size;
        }
        self.first_priority.load(Relaxed) != NO_WAITER
            || queued_count + self.reservations.request_count.load(Relaxed) >= size
    }

    /// The priority of the oldest waiter, or the highest value if there is none.
    pub fn get_first_priority(&self) -> u64 {
        self.first_priority.load(Relaxed)
    }

    pub fn enqueue_waiter(
        &self,
        ticket: Ticket,
        request_count: u64,
        deadline: Instant,
    ) -> oneshot::Receiver<Grant> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        if !state.is_closed {
            state.waiters.insert(ticket, Waiter { sender, request_count, deadline });
            if self.first_priority.fetch_min(ticket.0, Relaxed) == NO_WAITER {
                self.reservations.signal.notify_one();
            }
        }
        receiver
    }

    /// Wakes the oldest waiters that fit, and those that have timed out. Returns whether any remain.
    fn admit_waiters(&self, progress: StreamProgress, now: Instant) -> bool {
        let free_count = self.update_size(progress, now).saturating_sub(count_queued_requests(progress));
        let mut state = self.state.lock();
        while self.reservations.request_count.load(Relaxed) < free_count
            && let Some((_, Waiter { sender, request_count, deadline })) = state.waiters.pop_first()
        {
            if deadline > now {
                self.reservations.request_count.fetch_add(request_count, Relaxed);
                let _ = sender.send(Grant { reservations: self.reservations.clone(), request_count });
            }
        }
        if now >= state.expiry_time {
            state.expiry_time = now + WAITER_EXPIRY_INTERVAL;
            state.waiters.retain(|_, waiter| waiter.deadline > now);
        }
        self.first_priority
            .store(state.waiters.first_key_value().map_or(NO_WAITER, |(ticket, _)| ticket.0), Relaxed);
        !state.waiters.is_empty()
    }

    /// Wakes every waiter without a grant, so that those which avoid an unresponsive node can fail.
    pub fn interrupt_waiters(&self) {
        self.state.lock().waiters.clear();
    }

    /// Fails every wait from now on, because `serve_waiters` has stopped.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.waiters.clear();
    }

    /// The background task of the stream. It sleeps while nobody waits.
    pub async fn serve_waiters(&self, client: &Client) {
        let mut probe = None;
        loop {
            let progress = client.get_progress();
            let signal = self.reservations.signal.notified();
            if !self.admit_waiters(progress, Instant::now()) {
                signal.await;
                continue;
            }
            let probe_delay = (self.max_queue_delay / 2).min(WAITER_EXPIRY_INTERVAL);
            tokio::select! {
                biased;
                () = signal => {}
                result = timeout(probe_delay, client.wait_for_progress(progress.last_finished_number)) => {
                    // A probe overtakes the requests that wait for a lock or a sync. One at a time suffices.
                    if result.is_err() {
                        probe.take_if(|probe| FutureExt::now_or_never(probe).is_some());
                        probe.get_or_insert_with(|| send_probe(client));
                    }
                }
            }
        }
    }
}
