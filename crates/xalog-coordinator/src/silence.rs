//! Detects a node that has stopped responding, long before its connection times out.
//!
//! A machine that loses power closes no connection. Every transaction that waits for it would keep
//! its locks on the other nodes for seconds. A wrong suspicion costs one retry, so it applies only to
//! transactions that are retried anyway. See `journal/storm.md`.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_client::Client;
use xalog_proto::{GetStoreInfoRequest, Request};

use crate::{
    TransactionError,
    branches::{BranchSet, BranchStatus},
};

/// A waiting transaction checks its nodes this often.
pub(crate) const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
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

struct Observation {
    response_count: u64,
    check_count: u32,
    time: Instant,
}

/// The state of one stream.
#[derive(Default)]
pub(crate) struct SilenceDetector {
    /// As of the latest check. Every transaction reads it.
    was_silent: AtomicBool,
    observation: Mutex<Option<Observation>>,
}

impl SilenceDetector {
    /// Returns whether the node is silent. Only a caller that awaits a response may call it.
    fn check_stream(&self, client: &Client) -> bool {
        let (mut observation, now) = (self.observation.lock(), Instant::now());
        let response_count = client.get_response_count();
        observation.take_if(|observation| observation.response_count != response_count);
        let observation =
            observation.get_or_insert(Observation { response_count, check_count: 1, time: now });
        if now - observation.time >= SILENCE_CHECK_INTERVAL {
            (observation.check_count, observation.time) = (observation.check_count.saturating_add(1), now);
            if observation.check_count == 2 {
                // The other requests may all be waiting for locks.
                drop(client.send_request(Request::GetStoreInfo(GetStoreInfoRequest::default())));
            }
        }
        let is_silent = observation.check_count >= MAX_CHECK_COUNT;
        self.was_silent.store(is_silent, Ordering::Relaxed);
        is_silent
    }

    fn is_silent(&self, client: &Client) -> bool {
        self.was_silent.load(Ordering::Relaxed) && self.check_stream(client)
    }
}

impl BranchSet {
    fn is_silent(&self, handle_index: usize) -> bool {
        let stream = self.get_stream(handle_index);
        stream.silence_detector.is_silent(&stream.client)
    }

    fn refuse_silent_node(&self, handle_index: Option<usize>) -> Result<(), TransactionError> {
        let Some(handle_index) = handle_index else { return Ok(()) };
        let reason = format!("it has sent no response for {:?}", MAX_CHECK_COUNT * SILENCE_CHECK_INTERVAL);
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
        let silent_indexes = awaited_indexes.filter(|&index| {
            let stream = self.get_stream(index);
            stream.silence_detector.check_stream(&stream.client)
        });
        let silent_index = silent_indexes.min();
        let holds_other_locks = || {
            (0..self.handles.len())
                .any(|index| self.handles[index].status == BranchStatus::Open && !self.is_silent(index))
        };
        let has_unsent_branch = || self.handles.iter().any(|handle| handle.status == BranchStatus::Unsent);
        self.refuse_silent_node(silent_index.filter(|_| holds_other_locks() || has_unsent_branch()))
    }
}
