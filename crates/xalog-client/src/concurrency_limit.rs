//! Limits the attempts in flight while the nodes report congestion.
//!
//! Conflicts grow with the square of the transactions in flight, and each one wastes an attempt. A backlog
//! therefore waits here, before its transactions begin. Without congestion there is no limit. The Java and Python
//! clients have the same rules; see `journal/congestion.md`.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};
use xalog_proto::ErrorCode;

use crate::{
    Attempt, ClientError,
    tuning::{
        CONGESTION_SAMPLE_COUNT, CONGESTION_THRESHOLD, INITIAL_ATTEMPT_TIME, LIMIT_DOUBLING_INTERVAL,
        LIMIT_INCREMENT, MIN_CONCURRENCY_LIMIT, SLOW_ATTEMPT_RATIO,
    },
};

#[cfg(test)]
mod tests;

/// [`Attempt::get_queue_position`], and a unique number.
type Ticket = (Instant, u64);

/// The work has waited for half of its remaining time. Nothing was sent.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "lock conflicts have reduced this client's concurrency limit to {limit}, \
     and the attempt was not admitted within {max_wait:.0?}"
)]
pub struct AdmissionTimeout {
    limit: usize,
    max_wait: Duration,
}

impl AdmissionTimeout {
    /// `OVERLOADED`, as if a node had refused.
    pub(crate) fn into_client_error(self) -> ClientError {
        let (code, message) = (ErrorCode::Overloaded.into(), self.to_string());
        ClientError::Node(xalog_proto::Error { code, message, retryable: true, ..Default::default() }.into())
    }
}

struct State {
    /// Infinite until the first congestion.
    limit: f64,
    running_count: usize,
    /// A moving average of the share of attempts that ended with `Error.is_congested`.
    congested_ratio: f64,
    /// A running 33rd percentile of the attempts' durations.
    typical_time: Duration,
    /// When `limit` doubles, unless an attempt reports congestion first.
    doubling_time: Instant,
    waiters: BTreeMap<Ticket, oneshot::Sender<()>>,
    ticket_count: u64,
}

impl State {
    /// Afterwards there is a waiter only if `running_count` has reached `limit`.
    fn admit_waiters(&mut self) {
        // Attempts that wait for a stalled node report nothing, and must not keep the others out.
        while self.limit.is_finite() && self.doubling_time <= Instant::now() {
            self.limit *= 2.0;
            self.doubling_time += LIMIT_DOUBLING_INTERVAL;
        }
        while self.has_capacity()
            && let Some((_, sender)) = self.waiters.pop_first()
        {
            self.running_count += 1;
            // If the receiver is gone, its permit is about to be dropped.
            let _ = sender.send(());
        }
    }

    fn has_capacity(&self) -> bool {
        (self.running_count as f64) < self.limit
    }

    fn record_attempt(&mut self, is_congested: bool, attempt_time: Duration) {
        // A slow store that a minority of the attempts use must not limit the others.
        let is_congested = is_congested && attempt_time <= SLOW_ATTEMPT_RATIO * self.typical_time;
        // Two steps up balance one step down.
        if attempt_time > self.typical_time {
            self.typical_time += self.typical_time / 32 + Duration::from_micros(1);
        } else {
            self.typical_time -= self.typical_time / 16;
        }
        self.congested_ratio += (f64::from(is_congested) - self.congested_ratio) / CONGESTION_SAMPLE_COUNT;
        if !is_congested {
            // The second term is the same for every limit in one round trip, so processes converge to equal limits.
            self.limit += LIMIT_INCREMENT * (1.0 + MIN_CONCURRENCY_LIMIT / self.limit);
            return;
        }
        if self.congested_ratio > CONGESTION_THRESHOLD {
            self.limit = self.limit.min(self.running_count as f64);
        }
        self.limit = (self.limit - 1.0).max(MIN_CONCURRENCY_LIMIT);
        self.doubling_time = Instant::now() + LIMIT_DOUBLING_INTERVAL;
    }
}

/// The retry helpers' limit. A custom retry loop holds a [`Permit`] during each attempt.
pub struct ConcurrencyLimit(Mutex<State>);

/// A position in the queue, and then one running attempt. Dropping it frees either.
pub struct Permit<'a> {
    limit: &'a ConcurrencyLimit,
    ticket: Option<Ticket>,
    start_time: Instant,
    is_congested: Option<bool>,
}

impl Permit<'_> {
    /// `is_congested` is that of the node's error, or false if there is none.
    pub fn finish_attempt(mut self, is_congested: bool) {
        self.is_congested = Some(is_congested);
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.limit.0.lock();
        if self.ticket.and_then(|ticket| state.waiters.remove(&ticket)).is_none() {
            self.is_congested
                .inspect(|is_congested| state.record_attempt(*is_congested, self.start_time.elapsed()));
            state.running_count -= 1;
            state.admit_waiters();
        }
    }
}

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        Self(Mutex::new(State {
            limit: f64::INFINITY,
            running_count: 0,
            congested_ratio: 0.0,
            typical_time: INITIAL_ATTEMPT_TIME,
            doubling_time: Instant::now(),
            waiters: BTreeMap::new(),
            ticket_count: 0,
        }))
    }
}

impl ConcurrencyLimit {
    /// Waits for at most [`Attempt::get_max_queue_time`].
    pub async fn acquire_permit(&self, attempt: &Attempt) -> Result<Permit<'_>, AdmissionTimeout> {
        let create_permit =
            |ticket| Permit { limit: self, ticket, start_time: Instant::now(), is_congested: None };
        let (ticket, grant) = {
            let mut state = self.0.lock();
            state.admit_waiters();
            if state.has_capacity() {
                state.running_count += 1;
                return Ok(create_permit(None));
            }
            state.ticket_count += 1;
            let (ticket, (sender, grant)) =
                ((attempt.get_queue_position(), state.ticket_count), oneshot::channel());
            state.waiters.insert(ticket, sender);
            (ticket, grant)
        };
        let mut permit = create_permit(Some(ticket));
        // Boxed because it is rare, and would enlarge every transaction's future.
        Box::pin(self.wait_for_grant(grant, attempt.get_max_queue_time())).await?;
        permit.start_time = Instant::now();
        Ok(permit)
    }

    /// Applies the doublings, because no attempt may start or end meanwhile. The intervals grow, so that a long
    /// queue costs few wake-ups.
    async fn wait_for_grant(
        &self,
        mut grant: oneshot::Receiver<()>,
        max_wait: Duration,
    ) -> Result<(), AdmissionTimeout> {
        let start_time = Instant::now();
        loop {
            let elapsed = start_time.elapsed();
            let interval = (elapsed / 2).max(LIMIT_DOUBLING_INTERVAL).min(max_wait.saturating_sub(elapsed));
            if timeout(interval, &mut grant).await.is_ok() {
                return Ok(());
            }
            let mut state = self.0.lock();
            state.admit_waiters();
            if grant.is_empty() && start_time.elapsed() >= max_wait {
                return Err(AdmissionTimeout { limit: state.limit.ceil() as usize, max_wait });
            }
        }
    }
}
