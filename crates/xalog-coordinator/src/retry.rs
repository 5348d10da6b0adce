//! Retries, with the lock policy that suits each attempt.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use xalog_proto::ErrorCode;

use crate::{Coordinator, Transaction, TransactionError, silence::SilencePolicy};

const MIN_BACKOFF: Duration = Duration::from_millis(1);
const MAX_BACKOFF: Duration = Duration::from_millis(100);
/// A retry waits this long for a node that is down or silent, because the next attempt may choose another.
const MAX_OUTAGE_WAIT: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Retried<T> {
    /// Of the last attempt.
    pub result: Result<T, TransactionError>,
    pub retry_count: u32,
}

impl Coordinator {
    /// Calls `attempt` with a new transaction until it succeeds, fails for good, or `retry_timeout`
    /// has passed. After a lock conflict on a node, attempts take their nodes in order and wait longer.
    /// An attempt on several nodes is rolled back as soon as one of them stops responding.
    pub async fn run_with_retries<T, F: Future<Output = Result<T, TransactionError>>>(
        &self,
        mut attempt: impl FnMut(Transaction) -> F,
    ) -> Retried<T> {
        let options = &self.get_shared().options;
        let start_time = Instant::now();
        let (mut retry_count, mut backoff, mut is_contended) = (0, MIN_BACKOFF, false);
        let (mut priority, mut conflict_period) = (None, None);
        let mut silence_policy = SilencePolicy::Abort;
        loop {
            let mut transaction = Transaction::begin(self, silence_policy);
            transaction.options.is_contended = is_contended;
            transaction.set_retried_conflict_period(conflict_period.take());
            transaction.options.priority = *priority.get_or_insert(transaction.options.priority);
            let error = match attempt(transaction).await {
                Err(error) if error.is_retryable() && start_time.elapsed() < options.retry_timeout => error,
                result => return Retried { result, retry_count },
            };
            retry_count += 1;
            if matches!(error, TransactionError::Unavailable { .. }) {
                silence_policy = SilencePolicy::Avoid;
            }
            let is_node_conflict = matches!(&error, TransactionError::Node { source, .. } if source.get_code() == Some(ErrorCode::LockConflict));
            if is_node_conflict && !is_contended {
                is_contended = true;
                conflict_period = Some(self.get_shared().load_control.get_period());
            } else if !Box::pin(self.wait_for_failed_node(&error, start_time)).await {
                sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
                backoff = (backoff * 2).min(MAX_BACKOFF);
            }
        }
    }

    /// Returns `false` at once unless `error` names a node that is down or silent. An outage accumulates
    /// transactions, and polling for its end would take the CPU from those on other nodes.
    async fn wait_for_failed_node(&self, error: &TransactionError, start_time: Instant) -> bool {
        let shared = self.get_shared();
        let (TransactionError::Node { node_index, .. } | TransactionError::Unavailable { node_index, .. }) =
            error
        else {
            return false;
        };
        let Some(store) = shared.nodes.get(*node_index).and_then(|node| node.store.get()) else {
            return false;
        };
        let signal = store.availability_signal.notified();
        if store.is_available() {
            return false;
        }
        let remaining_time = shared.options.retry_timeout.saturating_sub(start_time.elapsed());
        let _ =
            timeout(MAX_OUTAGE_WAIT.mul_f64(rand::random_range(0.5..1.0)).min(remaining_time), signal).await;
        true
    }
}
