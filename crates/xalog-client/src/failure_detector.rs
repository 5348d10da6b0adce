//! Detects a node that has stopped responding, long before its connection times out.
//!
//! A machine that loses power closes no connection. A wrong suspicion closes none either: it starts a
//! search for a successor, and a coordinator retries some transactions. See `journal/client-failover.md`.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use http_body::Frame;
use prost::bytes::Bytes;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};
use xalog_proto::{GetStoreInfoRequest, Request, Response};

use crate::{
    ResponseSet,
    connection::{Connection, Phase},
    members::Leader,
    request_table::PendingRequest,
    tuning::{
        FAILURE_CHECK_INTERVAL, HEARTBEAT_INTERVAL, MAX_CHECK_COUNT, MEMBER_REFRESH_INTERVAL,
        MIN_HEARTBEAT_FRAME_SIZE, PROBE_CHECK_COUNT, STREAM_PROBE_TIMEOUT,
    },
};

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// Written under the lock of the connection's state. Every transaction of a coordinator reads it.
    is_unresponsive: AtomicBool,
    change_signal: Notify,
    large_frame_signal: Notify,
}

impl FailureDetector {
    pub fn is_unresponsive(&self) -> bool {
        self.is_unresponsive.load(Relaxed)
    }

    pub fn set_unresponsive(&self, is_unresponsive: bool) {
        if self.is_unresponsive() != is_unresponsive {
            self.is_unresponsive.store(is_unresponsive, Relaxed);
            self.change_signal.notify_waiters();
        }
    }

    async fn wait_for_state(&self, is_unresponsive: bool) {
        loop {
            let notified = self.change_signal.notified();
            if self.is_unresponsive() == is_unresponsive {
                return;
            }
            notified.await;
        }
    }
}

impl Connection {
    /// A request that a node answers without waiting for a lock or a sync.
    fn send_probe(self: &Arc<Self>) -> ResponseSet {
        self.request_store_info(GetStoreInfoRequest::default(), None)
    }

    pub(crate) fn request_store_info(
        self: &Arc<Self>,
        request: GetStoreInfoRequest,
        stream_number: Option<u64>,
    ) -> ResponseSet {
        let (request, mut responses) = (Request::GetStoreInfo(request), ResponseSet::default());
        let deadline = Instant::now() + STREAM_PROBE_TIMEOUT;
        let pending =
            PendingRequest { inbox: responses.add_request(), tag: 0, deadline, requires_version_2: false };
        self.enqueue_request(&request, request.encoded_len(), pending, false, stream_number);
        responses
    }

    /// Returns the observer of a stream's frames, which starts [`Self::send_heartbeats`].
    pub(crate) fn create_frame_observer(
        self: &Arc<Self>,
    ) -> impl FnMut(Frame<Bytes>) -> Frame<Bytes> + use<> {
        let connection = self.clone();
        move |frame| {
            if frame.data_ref().is_some_and(|data| data.len() >= MIN_HEARTBEAT_FRAME_SIZE) {
                connection.failure_detector.large_frame_signal.notify_one();
            }
            frame
        }
    }

    /// Sends probes from a large frame until the next whole response. A node rolls back the bound branches of a silent
    /// connection, and its ping may be waiting behind that response.
    pub(crate) async fn send_heartbeats(self: &Arc<Self>) -> Infallible {
        let get_progress = || {
            let state = self.state.lock();
            (state.stream_number, state.response_count)
        };
        let is_waiting = || {
            let state = self.state.lock();
            !state.is_closed
                && matches!(state.phase, Phase::Connected)
                && state.requests.get_pending_count() > 0
        };
        loop {
            self.failure_detector.large_frame_signal.notified().await;
            let initial_progress = get_progress();
            while get_progress() == initial_progress {
                sleep(HEARTBEAT_INTERVAL).await;
                if !is_waiting() {
                    break;
                }
                self.send_probe();
            }
        }
    }

    /// Sets no timer for a node without peers, unless `detects_failures` is set.
    pub(crate) async fn detect_failures(self: &Arc<Self>) -> Infallible {
        if !self.options.detects_failures {
            self.members.wait_until_group().await;
        }
        // The checks in a row that have found this `response_count` and an unanswered request.
        let (mut check_count, mut response_count) = (0u32, 0);
        loop {
            sleep(FAILURE_CHECK_INTERVAL).await;
            let state = self.state.lock();
            if state.response_count != response_count || matches!(state.phase, Phase::Down(_)) {
                (check_count, response_count) = (0, state.response_count);
            }
            let has_due_request = state.requests.has_due_request();
            check_count = check_count.saturating_add((check_count > 0 || has_due_request).into());
            if check_count == MAX_CHECK_COUNT {
                self.failure_detector.set_unresponsive(true);
                state.requests.wake_pending_requests();
            }
            drop(state);
            // The other requests may all be waiting for locks, or may have timed out.
            if check_count == PROBE_CHECK_COUNT || (check_count > PROBE_CHECK_COUNT && !has_due_request) {
                self.send_probe();
            }
        }
    }

    /// One leader can outlast all of its followers. These probes also show an idle client that it has failed.
    pub(crate) async fn refresh_members(self: &Arc<Self>) -> Infallible {
        loop {
            self.members.wait_until_group().await;
            sleep(MEMBER_REFRESH_INTERVAL).await;
            // An empty list would end the refreshes, and may be older than an update of `watch_members`.
            if let Some((_, Ok(Response::GetStoreInfo(response)))) =
                self.send_probe().receive_response().await
                && !response.member_addresses.is_empty()
            {
                self.members.record_members(response.member_addresses);
            }
        }
    }

    /// Searches only while the leader is unresponsive. Returns once a later incarnation serves, which proves
    /// that the present one will acknowledge nothing more.
    pub(crate) async fn wait_for_successor(&self) -> Leader {
        let is_later = |incarnation| {
            self.state.lock().leader.as_ref().is_none_or(|leader| incarnation > leader.incarnation)
        };
        loop {
            self.members.wait_until_group().await;
            // A new leader counts as unresponsive until it has answered the handshake.
            sleep(FAILURE_CHECK_INTERVAL).await;
            self.failure_detector.wait_for_state(true).await;
            let store_id = self.get_store_id();
            tokio::select! {
                result = self.members.find_leader(store_id.as_deref(), is_later) => {
                    if let Ok(successor) = result {
                        return successor;
                    }
                }
                () = self.failure_detector.wait_for_state(false) => {}
            }
        }
    }
}
