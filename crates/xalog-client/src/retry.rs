//! Retries with a deadline, at the times that the nodes advise.

use std::{sync::LazyLock, time::Duration};

use tokio::time::{Instant, sleep};
use xalog_proto::ExecuteRequest;

use crate::{
    AdmissionTimeout, ClientError, CommitRecord, ConcurrencyLimit,
    tuning::{MAX_RETRY_BACKOFF, MIN_RETRY_BACKOFF, RETRY_QUEUE_PENALTY},
};

/// One attempt at work that is retried until a deadline.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    start_time: Instant,
    timeout: Duration,
    retry_count: u32,
}

impl Attempt {
    /// The first attempt. No other starts later than `timeout` from now.
    pub fn new(timeout: Duration) -> Self {
        Self { start_time: Instant::now(), timeout, retry_count: 0 }
    }

    pub fn get_retry_count(&self) -> u32 {
        self.retry_count
    }

    pub fn get_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(self.start_time.elapsed())
    }

    /// The longest wait in a client's queue: half of the remaining time, so that admitted work can still finish.
    /// A `timeout` of zero means a single attempt, and sets no bound.
    pub fn get_max_queue_time(&self) -> Duration {
        if self.timeout.is_zero() { Duration::MAX } else { self.get_remaining_time() / 2 }
    }

    /// The earliest goes first in a [`ConcurrencyLimit`].
    pub(crate) fn get_queue_position(&self) -> Instant {
        self.start_time + RETRY_QUEUE_PENALTY * self.retry_count.min(1)
    }

    /// Tells the node the work's age and its remaining time, and thereby that it may refuse instead of queueing.
    pub fn annotate_request(&self, request: &mut ExecuteRequest) {
        let age = self.start_time.elapsed();
        let convert = |duration: Duration| duration.as_millis().try_into().unwrap_or(u32::MAX);
        request.transaction_age_ms = convert(age);
        request.remaining_time_ms = Some(convert(self.timeout.saturating_sub(age)));
    }

    /// Becomes the next attempt and returns the delay before it, or `None` if that ends after the deadline.
    pub fn schedule_retry(&mut self, advised_delay: Option<Duration>) -> Option<Duration> {
        let backoff = MAX_RETRY_BACKOFF.min(MIN_RETRY_BACKOFF * (1 << self.retry_count.min(16)));
        let delay = advised_delay.unwrap_or_else(|| backoff.mul_f64(rand::random_range(0.5..1.0)));
        (delay < self.get_remaining_time()).then(|| self.retry_count += 1).map(|()| delay)
    }
}

/// Calls `run_attempt` until it succeeds, fails for good, or could not start again within `timeout`.
///
/// Each call must use a new XID, pass its argument to [`crate::Branch::with_attempt`], and roll back its other
/// branches before it returns an error. An error whose outcome is unknown is returned, not retried, and so is
/// any error of an attempt in whose task a [`crate::Branch`] may have committed. All calls in a process
/// share one [`ConcurrencyLimit`].
pub async fn run_with_retries<T, F: Future<Output = Result<T, ClientError>>>(
    timeout: Duration,
    mut run_attempt: impl FnMut(Attempt) -> F,
) -> Result<T, ClientError> {
    static CONCURRENCY_LIMIT: LazyLock<ConcurrencyLimit> = LazyLock::new(ConcurrencyLimit::default);
    let mut attempt = Attempt::new(timeout);
    loop {
        let permit =
            CONCURRENCY_LIMIT.acquire_permit(&attempt).await.map_err(AdmissionTimeout::into_client_error)?;
        let (result, may_have_committed) =
            CommitRecord::observe_attempt(async { run_attempt(attempt).await }).await;
        permit.finish_attempt(result.as_ref().is_err_and(ClientError::is_congested));
        match (result, may_have_committed) {
            (Err(error), false) if error.is_transaction_retryable() && !error.is_outcome_unknown() => {
                sleep(attempt.schedule_retry(error.get_retry_delay()).ok_or(error)?).await;
            }
            (result, _) => return result,
        }
    }
}
