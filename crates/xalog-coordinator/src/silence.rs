//! Detects a node that has stopped responding, long before its connection times out.
//!
//! A machine that loses power closes no connection. Every transaction that waits for it would keep
//! its locks on the other nodes for seconds. A wrong suspicion costs one retry, so it applies only to
//! transactions that are retried anyway. See `journal/storm.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::time::{Instant, sleep};
use xalog_client::{Client, ResponseFuture, StreamProgress};
use xalog_proto::{GetStoreInfoRequest, GetStoreInfoResponse};

use crate::{
    TransactionError,
    branches::{BranchSet, BranchStatus},
    coordinator::Shared,
    store::Stream,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A node is silent after this many checks without any response. Checks are counted, and not time,
/// so that a pause of this process is no evidence.
const MAX_CHECK_COUNT: u32 = 4;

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

/// The state of one stream. Only `run_stream_checks` writes it.
#[derive(Default)]
pub(crate) struct SilenceDetector {
    /// As of the latest check. Every transaction reads it.
    was_silent: AtomicBool,
    response_count: AtomicU64,
    /// The checks in a row that found `response_count` and an unanswered request.
    check_count: AtomicU32,
}

/// A request that a node answers without waiting for a lock or a sync.
pub(crate) fn send_probe(client: &Client) -> ResponseFuture<GetStoreInfoResponse> {
    client.get_store_info(GetStoreInfoRequest::default())
}

impl Stream {
    /// Returns whether `was_silent` changed.
    fn check_silence(&self, progress: StreamProgress) -> bool {
        let detector = &self.silence_detector;
        let has_responded =
            detector.response_count.swap(progress.response_count, Relaxed) != progress.response_count;
        let previous_count =
            if has_responded || progress.is_down { 0 } else { detector.check_count.load(Relaxed) };
        let check_count =
            previous_count.saturating_add((previous_count > 0 || progress.pending_count > 0).into());
        detector.check_count.store(check_count, Relaxed);
        // The other requests may all be waiting for locks, or may have timed out.
        if check_count == 2 || (check_count > 2 && progress.pending_count == 0) {
            drop(send_probe(&self.client));
        }
        let is_silent = check_count >= MAX_CHECK_COUNT;
        detector.was_silent.swap(is_silent, Relaxed) != is_silent
    }

    pub fn is_silent(&self) -> bool {
        let detector = &self.silence_detector;
        detector.was_silent.load(Relaxed)
            && detector.response_count.load(Relaxed) == self.client.get_response_count()
    }
}

/// One task checks every stream, so that the cost does not grow with the transactions that wait.
pub(crate) async fn run_stream_checks(shared: Arc<Shared>) {
    let list_stores = || shared.nodes.iter().filter_map(|node| node.store.get());
    loop {
        sleep(CHECK_INTERVAL).await;
        let (now, mut has_changed) = (Instant::now(), false);
        for store in list_stores() {
            for stream in store.get_streams() {
                let progress = stream.client.get_progress();
                stream.window.update_size(progress, now);
                if stream.check_silence(progress) {
                    has_changed = true;
                    if stream.is_silent() {
                        stream.window.interrupt_waiters();
                    }
                    store.availability_signal.notify_waiters();
                }
            }
        }
        // A node that responds again also matters to those that wait for another: they now hold its locks.
        let silent_streams = list_stores()
            .flat_map(|store| store.get_streams())
            .filter(|stream| has_changed && stream.is_silent());
        for stream in silent_streams {
            stream.client.wake_pending_requests();
        }
    }
}

impl BranchSet {
    fn is_silent(&self, handle_index: usize) -> bool {
        self.get_stream(handle_index).is_silent()
    }

    fn refuse_silent_node(&self, handle_index: Option<usize>) -> Result<(), TransactionError> {
        let Some(handle_index) = handle_index else { return Ok(()) };
        let reason = format!("it has sent no response for {:?}", MAX_CHECK_COUNT * CHECK_INTERVAL);
        Err(TransactionError::Unavailable { node_index: self.handles[handle_index].node_index, reason })
    }

    /// Fails if a transaction on several nodes should not send its next requests.
    pub fn avoid_silent_nodes(&self) -> Result<(), TransactionError> {
        if self.silence_policy == SilencePolicy::Ignore || self.handles.len() == 1 {
            return Ok(());
        }
        self.refuse_silent_node((0..self.handles.len()).find(|&index| self.is_silent(index)))
    }

    /// Fails if the transaction should stop waiting for the handles in `awaited_indexes`.
    pub fn check_awaited_nodes(
        &self,
        awaited_indexes: impl Iterator<Item = usize>,
    ) -> Result<(), TransactionError> {
        let silent_index = awaited_indexes.filter(|&index| self.is_silent(index)).min();
        let holds_other_locks = || {
            (0..self.handles.len())
                .any(|index| self.handles[index].status == BranchStatus::Open && !self.is_silent(index))
        };
        let has_unsent_branch = || self.handles.iter().any(|handle| handle.status == BranchStatus::Unsent);
        self.refuse_silent_node(silent_index.filter(|_| holds_other_locks() || has_unsent_branch()))
    }
}
