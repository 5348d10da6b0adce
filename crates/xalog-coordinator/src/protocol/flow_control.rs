//! Decides when one transaction may send its requests, and when it stops waiting for a node.

use std::time::Duration;

use tokio::time::{Instant, timeout};
use xalog_client::{Attempt, MAX_REQUEST_TIMEOUT};

use crate::{
    TransactionError,
    id::TransactionId,
    protocol::branch_handle::{BranchHandle, BranchStatus},
    scheduling::key_queue::{KeyReservations, KeyUses},
    state::{CoordinatorState, store::Stream},
    tuning::MAX_HANDSHAKE_WAIT,
};

/// What a transaction on several nodes does about an unresponsive one. While it waits, it keeps its locks on the
/// other nodes. A wrong suspicion costs one retry, so only retried transactions react; see `journal/storm.md`.
#[derive(PartialEq)]
pub(crate) enum FailurePolicy {
    Ignore,
    /// It does not start. It also rolls back, if it has locks or key reservations for a node that responds.
    Abort {
        /// The nodes that have ended an earlier attempt. A started transaction waits for them, because its own
        /// large request or their distance would end every attempt.
        exempt_node_indexes: Vec<usize>,
    },
}

/// [`Self::release_keys`] must be called, also after the future of `wait_for_admission` has been dropped.
pub(crate) struct FlowControl {
    id: TransactionId,
    failure_policy: FailurePolicy,
    key_reservations: KeyReservations,
}

fn refuse_unresponsive_node(handle: Option<&BranchHandle>) -> Result<(), TransactionError> {
    let Some(&BranchHandle { node_index, .. }) = handle else { return Ok(()) };
    Err(TransactionError::Unavailable {
        node_index,
        reason: "it has sent no response, not even to a probe".into(),
    })
}

impl FlowControl {
    pub fn new(id: TransactionId, failure_policy: FailurePolicy) -> Self {
        Self { id, failure_policy, key_reservations: KeyReservations::None }
    }

    /// Whether `run_with_retries` runs the transaction.
    pub fn is_retried(&self) -> bool {
        self.failure_policy != FailurePolicy::Ignore
    }

    fn get_stream<'a>(&self, shared: &'a CoordinatorState, handle: &BranchHandle) -> &'a Stream {
        handle.get_store(shared).get_stream(self.id)
    }

    /// Otherwise each retry during an outage would cost every other participant a prepare, a rollback and
    /// the wait of whoever needs the same keys.
    pub fn check_nodes(
        &self,
        shared: &CoordinatorState,
        handles: &[BranchHandle],
    ) -> Result<(), TransactionError> {
        for handle in handles.iter().filter(|handle| handle.status == BranchStatus::Unsent) {
            if let Some(source) = self.get_stream(shared, handle).client.get_connection_error() {
                return Err(TransactionError::Node { node_index: handle.node_index, source });
            }
        }
        self.avoid_unresponsive_nodes(shared, handles)
    }

    fn avoid_unresponsive_nodes(
        &self,
        shared: &CoordinatorState,
        handles: &[BranchHandle],
    ) -> Result<(), TransactionError> {
        if self.failure_policy == FailurePolicy::Ignore || handles.len() == 1 {
            return Ok(());
        }
        refuse_unresponsive_node(
            handles.iter().find(|handle| self.get_stream(shared, handle).client.is_unresponsive()),
        )
    }

    /// The failure detector has no evidence before a node's first handshake, so a timeout replaces it.
    pub async fn wait_for_handshake<T>(
        &self,
        handles: &[BranchHandle],
        node_index: usize,
        handshake: impl Future<Output = Result<T, TransactionError>>,
    ) -> Result<T, TransactionError> {
        if !self.is_retried() || handles.iter().all(|handle| handle.status != BranchStatus::Open) {
            return handshake.await;
        }
        timeout(MAX_HANDSHAKE_WAIT, handshake).await.unwrap_or_else(|_| {
            let reason = format!("its first handshake has not finished within {MAX_HANDSHAKE_WAIT:?}");
            Err(TransactionError::Unavailable { node_index, reason })
        })
    }

    /// Fails if the transaction should stop waiting for the handles in `awaited_indexes`.
    pub fn check_awaited_nodes(
        &self,
        shared: &CoordinatorState,
        handles: &[BranchHandle],
        awaited_indexes: impl Iterator<Item = usize>,
    ) -> Result<(), TransactionError> {
        let FailurePolicy::Abort { exempt_node_indexes } = &self.failure_policy else { return Ok(()) };
        if handles.len() == 1 {
            return Ok(());
        }
        let is_unresponsive = |handle| self.get_stream(shared, handle).client.is_unresponsive();
        let unresponsive_index = awaited_indexes
            .filter(|&index| is_unresponsive(&handles[index]))
            .filter(|&index| !exempt_node_indexes.contains(&handles[index].node_index))
            .min();
        let delays_other_nodes = || {
            handles.iter().any(|handle| match handle.status {
                BranchStatus::Unsent => true,
                BranchStatus::Open => !is_unresponsive(handle),
                BranchStatus::Finished => false,
            })
        };
        refuse_unresponsive_node(
            unresponsive_index.filter(|_| delays_other_nodes()).map(|index| &handles[index]),
        )
    }

    /// Only for a transaction that holds no lock. It waits for the windows, and then for its keys.
    pub async fn wait_for_admission(
        &mut self,
        shared: &CoordinatorState,
        handles: &[BranchHandle],
        key_uses: KeyUses,
        priority: u64,
        attempt: Option<Attempt>,
    ) -> Result<(), TransactionError> {
        if self.wait_for_windows(shared, handles, priority, attempt).await? {
            self.check_nodes(shared, handles)?;
        }
        let completion;
        (self.key_reservations, completion) = shared.key_queues.reserve_keys(key_uses, priority);
        let Some(completion) = completion else { return Ok(()) };
        let remaining_time = attempt.map_or(Duration::MAX, |attempt| attempt.get_remaining_time());
        let key_timeout = remaining_time.min(shared.options.lock_timeout);
        let result = Box::pin(timeout(key_timeout, completion)).await;
        result.ok().and_then(Result::ok).ok_or(TransactionError::KeyTimeout(key_timeout))
    }

    /// Waits at the full window with the oldest waiter. Returns whether it waited.
    async fn wait_for_windows(
        &self,
        shared: &CoordinatorState,
        handles: &[BranchHandle],
        priority: u64,
        attempt: Option<Attempt>,
    ) -> Result<bool, TransactionError> {
        let mut deadline = None;
        loop {
            let full_windows = handles.iter().filter_map(|handle| {
                let Stream { window, client, .. } = self.get_stream(shared, handle);
                window
                    .is_full(client.get_progress(), deadline.is_some())
                    .then_some((handle.node_index, window))
            });
            let Some((node_index, window)) =
                full_windows.min_by_key(|(_, window)| window.get_first_priority())
            else {
                return Ok(deadline.is_some());
            };
            let request_timeout = shared.options.request_timeout;
            let (max_wait, deadline) = *deadline.get_or_insert_with(|| {
                let max_queue_time = attempt.map_or(Duration::MAX, |attempt| attempt.get_max_queue_time());
                let max_wait = request_timeout.min(max_queue_time);
                (max_wait, Instant::now() + max_wait.min(MAX_REQUEST_TIMEOUT))
            });
            let grant = window.enqueue_waiter((priority, self.id), handles.len() as u64, deadline);
            // After the enqueuing, so that a node which stops responding meanwhile interrupts the wait.
            self.avoid_unresponsive_nodes(shared, handles)?;
            let is_granted = grant.await.is_ok();
            if shared.is_closed() {
                return Err(TransactionError::Closed);
            } else if !is_granted && Instant::now() >= deadline {
                if max_wait < request_timeout {
                    let reason = format!(
                        "the window of node {node_index} did not admit the transaction within {max_wait:.0?}"
                    );
                    return Err(TransactionError::Overloaded(reason));
                }
                let reason = format!("its backlog outlasted the request_timeout of {request_timeout:?}");
                return Err(TransactionError::Unavailable { node_index, reason });
            }
        }
    }

    /// Call it once the transaction has all of its locks, so that waiting for it on a node is safe.
    pub fn release_shared_keys(&mut self, shared: &CoordinatorState) {
        shared.key_queues.release_shared_keys(&mut self.key_reservations);
    }

    /// Lets other transactions start. May be repeated.
    pub fn release_keys(&mut self, shared: &CoordinatorState) {
        shared.key_queues.release_keys(&mut self.key_reservations);
    }
}
