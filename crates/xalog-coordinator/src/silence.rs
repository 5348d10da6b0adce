//! What transactions do about a node that its client reports as unresponsive.
//!
//! Every transaction that waits for it would keep its locks on the other nodes for seconds. A wrong
//! suspicion costs one retry, so it applies only to transactions that are retried anyway. See
//! `journal/storm.md`.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};
use xalog_client::{Client, ResponseFuture};
use xalog_proto::{GetStoreInfoRequest, GetStoreInfoResponse};

use crate::{
    TransactionError,
    branches::{BranchSet, BranchStatus},
    coordinator::Shared,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// What a transaction on several nodes does about a silent one.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum SilencePolicy {
    #[default]
    Ignore,
    /// It does not start. This follows `Abort`, in case its own large request had silenced the stream.
    Avoid,
    /// It also rolls back, if it has locks or key claims for a node that responds.
    Abort,
}

/// A request that a node answers without waiting for a lock or a sync.
pub(crate) fn send_probe(client: &Client) -> ResponseFuture<GetStoreInfoResponse> {
    client.get_store_info(GetStoreInfoRequest::default())
}

/// One task checks every stream, so that the cost does not grow with the transactions that wait.
pub(crate) async fn run_stream_checks(shared: Arc<Shared>) {
    let list_stores = || shared.nodes.iter().filter_map(|node| node.store.get());
    // The store and the index of each stream that the previous check found unresponsive.
    let mut unresponsive_streams = foldhash::HashSet::default();
    loop {
        sleep(CHECK_INTERVAL).await;
        let (now, mut has_recovered_stream) = (Instant::now(), false);
        for store in list_stores() {
            for (index, stream) in store.get_streams().iter().enumerate() {
                stream.window.update_size(stream.client.get_progress(), now);
                if !stream.client.is_unresponsive() {
                    has_recovered_stream |= unresponsive_streams.remove(&(store.key, index));
                } else if unresponsive_streams.insert((store.key, index)) {
                    stream.window.interrupt_waiters();
                }
            }
            // Even without a change, because a stream can fail and recover between two checks.
            if store.is_available() {
                store.availability_signal.notify_waiters();
            }
        }
        // A node that responds again also matters to those that wait for another: they now hold its locks.
        for stream in list_stores().flat_map(|store| store.get_streams()) {
            if has_recovered_stream && stream.client.is_unresponsive() {
                stream.client.wake_pending_requests();
            }
        }
    }
}

impl BranchSet {
    fn is_unresponsive(&self, handle_index: usize) -> bool {
        self.get_stream(handle_index).client.is_unresponsive()
    }

    fn refuse_silent_node(&self, handle_index: Option<usize>) -> Result<(), TransactionError> {
        let Some(handle_index) = handle_index else { return Ok(()) };
        let reason = "it has sent no response, not even to a probe".into();
        Err(TransactionError::Unavailable { node_index: self.handles[handle_index].node_index, reason })
    }

    /// Fails if a transaction on several nodes should not send its next requests.
    pub fn avoid_silent_nodes(&self) -> Result<(), TransactionError> {
        if self.silence_policy == SilencePolicy::Ignore || self.handles.len() == 1 {
            return Ok(());
        }
        self.refuse_silent_node((0..self.handles.len()).find(|&index| self.is_unresponsive(index)))
    }

    /// Fails if the transaction should stop waiting for the handles in `awaited_indexes`.
    pub fn check_awaited_nodes(
        &self,
        awaited_indexes: impl Iterator<Item = usize>,
    ) -> Result<(), TransactionError> {
        let silent_index = awaited_indexes.filter(|&index| self.is_unresponsive(index)).min();
        let holds_other_locks = || {
            (0..self.handles.len())
                .any(|index| self.handles[index].status == BranchStatus::Open && !self.is_unresponsive(index))
        };
        let has_unsent_branch = || self.handles.iter().any(|handle| handle.status == BranchStatus::Unsent);
        self.refuse_silent_node(silent_index.filter(|_| holds_other_locks() || has_unsent_branch()))
    }
}
