//! Retries of whole transactions.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use xalog_client::{Attempt, CommitRecord};

use crate::{
    Coordinator, Transaction, TransactionError, protocol::flow_control::FailurePolicy,
    tuning::MAX_OUTAGE_WAIT,
};

#[derive(Debug)]
pub struct Retried<T> {
    /// Of the last attempt.
    pub result: Result<T, TransactionError>,
    pub retry_count: u32,
}

impl Coordinator {
    /// Calls `attempt` with a new transaction until it succeeds, fails for good, or could not
    /// start again within `retry_timeout`. Between attempts it holds nothing, for as long as the node advises.
    /// An attempt on several nodes is rolled back as soon as one of them stops responding.
    ///
    /// An attempt that may have committed a transaction is not repeated. If it then fails with an error that
    /// would promise a rollback, the result is `OutcomeUnknown`.
    pub async fn run_with_retries<T, F: Future<Output = Result<T, TransactionError>>>(
        &self,
        mut attempt: impl FnMut(Transaction) -> F,
    ) -> Retried<T> {
        let shared = self.get_shared();
        let mut next_attempt = Attempt::new(shared.options.retry_timeout);
        let (mut priority, mut failed_node_indexes) = (None, Vec::new());
        let mut silent_node_index = None;
        // If a retry is not admitted, this is the better explanation of the failure.
        let mut previous_error = None;
        loop {
            let retry_count = next_attempt.get_retry_count();
            let permit = match shared.concurrency_limit.acquire_permit(&next_attempt).await {
                Ok(permit) => permit,
                Err(timeout) => {
                    return Retried {
                        result: Err(previous_error
                            .unwrap_or_else(|| TransactionError::Overloaded(timeout.to_string()))),
                        retry_count,
                    };
                }
            };
            let run_attempt = async {
                let failure_policy =
                    FailurePolicy::Abort { exempt_node_indexes: failed_node_indexes.clone() };
                let mut transaction = Transaction::begin(self, failure_policy);
                transaction.options.attempt = Some(next_attempt);
                transaction.options.silent_node_index = silent_node_index;
                transaction.options.priority = *priority.get_or_insert(transaction.options.priority);
                attempt(transaction).await
            };
            let (result, may_have_committed) = CommitRecord::observe_attempt(run_attempt).await;
            permit.finish_attempt(
                matches!(&result, Err(TransactionError::Node { source, .. }) if source.is_congested()),
            );
            let error = match (result, may_have_committed) {
                (Err(error), true) if error.is_rolled_back() => {
                    let message = format!("the attempt may have committed before it failed with: {error}");
                    return Retried { result: Err(TransactionError::OutcomeUnknown(message)), retry_count };
                }
                (Err(error @ TransactionError::Overloaded(_)), false) => {
                    return Retried { result: Err(previous_error.unwrap_or(error)), retry_count };
                }
                (Err(error), false) if error.is_retryable() => error,
                (result, _) => return Retried { result, retry_count },
            };
            silent_node_index = match error {
                TransactionError::Unavailable { node_index, .. } => Some(node_index),
                _ => None,
            };
            if let Some(node_index) = silent_node_index
                && !failed_node_indexes.contains(&node_index)
            {
                failed_node_indexes.push(node_index);
            }
            let advice = if let TransactionError::Node { source, .. } = &error {
                source.get_retry_delay()
            } else {
                None
            };
            let Some(delay) = next_attempt.schedule_retry(advice) else {
                return Retried { result: Err(error), retry_count };
            };
            if !Box::pin(self.wait_for_failed_node(&error, next_attempt.get_remaining_time())).await {
                sleep(delay).await;
            }
            previous_error = Some(error);
        }
    }

    /// Returns `false` at once unless `error` names a node that is down or unresponsive. An outage accumulates
    /// transactions, and polling for its end would take the CPU from those on other nodes.
    async fn wait_for_failed_node(&self, error: &TransactionError, remaining_time: Duration) -> bool {
        let shared = self.get_shared();
        let (TransactionError::Node { node_index, .. } | TransactionError::Unavailable { node_index, .. }) =
            error
        else {
            return false;
        };
        let Some(node) = shared.nodes.get(*node_index) else { return false };
        let max_wait = MAX_OUTAGE_WAIT.mul_f64(rand::random_range(0.5..1.0)).min(remaining_time);
        let Some(store) = node.store.get() else {
            // After a failed first connection this returns at once, and the usual delay applies.
            return !matches!(timeout(max_wait, node.wait_for_store()).await, Ok(Err(_)));
        };
        let signal = store.availability_signal.notified();
        if store.is_available() {
            return false;
        }
        let _ = timeout(max_wait, signal).await;
        true
    }
}
