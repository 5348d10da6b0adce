//! Retries, with the lock policy that suits each attempt.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use xalog_client::{Attempt, ClientError};
use xalog_proto::ErrorCode;

use crate::{Coordinator, Transaction, TransactionError, silence::SilencePolicy};

pub(crate) fn has_switch(name: &str) -> bool {
    static NAMES: std::sync::LazyLock<Vec<String>> = std::sync::LazyLock::new(|| {
        std::env::vars().map(|(name, _)| name).filter(|name| name.starts_with("XALOG_")).collect()
    });
    NAMES.iter().any(|other| other == name)
}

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
        let mut schedule = Attempt::new(options.retry_timeout);
        let (mut priority, mut conflict_period, mut is_contended) = (None, None, false);
        let mut silence_policy = SilencePolicy::Abort;
        loop {
            let mut transaction = Transaction::begin(self, silence_policy);
            transaction.options.is_contended = is_contended;
            transaction.options.attempt = Some(schedule).filter(|_| !has_switch("XALOG_LEGACY"));
            transaction.set_retried_conflict_period(conflict_period.take());
            transaction.options.priority = *priority.get_or_insert(transaction.options.priority);
            let retry_count = schedule.get_retry_count();
            let error = match attempt(transaction).await {
                Err(error) if error.is_retryable() => error,
                result => return Retried { result, retry_count },
            };
            if matches!(error, TransactionError::Unavailable { .. }) {
                silence_policy = SilencePolicy::Avoid;
            }
            let node_error =
                if let TransactionError::Node { source, .. } = &error { Some(source) } else { None };
            let advice =
                node_error.and_then(ClientError::get_retry_delay).filter(|_| !has_switch("XALOG_LEGACY"));
            let Some(delay) = schedule.schedule_retry(advice) else {
                return Retried { result: Err(error), retry_count };
            };
            let is_node_conflict =
                node_error.and_then(ClientError::get_code) == Some(ErrorCode::LockConflict);
            if is_node_conflict
                && retry_count == 0
                && (has_switch("XALOG_LEGACY") || has_switch("XALOG_LIMIT"))
            {
                conflict_period = Some(self.get_shared().load_control.get_period());
            }
            if is_node_conflict && !is_contended && has_switch("XALOG_LEGACY") {
                is_contended = true;
            } else if !Box::pin(self.wait_for_failed_node(&error, schedule.get_remaining_time())).await {
                is_contended |= is_node_conflict && has_switch("XALOG_ORDERED");
                sleep(delay).await;
            }
        }
    }

    /// Returns `false` at once unless `error` names a node that is down or silent. An outage accumulates
    /// transactions, and polling for its end would take the CPU from those on other nodes.
    async fn wait_for_failed_node(&self, error: &TransactionError, remaining_time: Duration) -> bool {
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
        let _ =
            timeout(MAX_OUTAGE_WAIT.mul_f64(rand::random_range(0.5..1.0)).min(remaining_time), signal).await;
        true
    }
}
