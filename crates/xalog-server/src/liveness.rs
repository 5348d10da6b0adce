//! Detects that a stream's client has disconnected or stopped responding.
//!
//! The node pings a quiet connection, and every HTTP/2 implementation answers, even while flow control stalls
//! its streams. So a live client needs no heartbeat of its own. Silence closes nothing, because a paused
//! client would lose the responses to its prepares and commits.
//!
//! The checks and the frequent pings run only while a branch is bound, so that idle clients are no load.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use futures::FutureExt;
use tokio_util::sync::{CancellationToken, DropGuard};
use xalog_engine::StreamLiveness;
use xalog_platform::task_group::TaskGroup;

use crate::{
    connection::ConnectionInfo,
    ping_timer::PingTimer,
    tuning::{LIVENESS_CHECK_INTERVAL, MAX_UNRESPONSIVE_CHECK_COUNT},
};

/// Reports the client as absent when dropped.
pub(crate) struct LivenessMonitor {
    liveness: StreamLiveness,
    socket_read_count: Arc<AtomicU64>,
    ping_timer: PingTimer,
    tasks: TaskGroup,
    check_guard: Option<DropGuard>,
}

impl LivenessMonitor {
    pub fn new(liveness: StreamLiveness, connection: &ConnectionInfo) -> Self {
        let ConnectionInfo { socket_read_count, ping_timer, tasks, .. } = connection.clone();
        Self { liveness, socket_read_count, ping_timer, tasks, check_guard: None }
    }

    /// Idempotent. The checks run on the thread that reads the socket, so that a stall of one stalls the other.
    pub fn start_checks(&mut self) {
        self.check_guard.get_or_insert_with(|| {
            let (stop_token, liveness) = (CancellationToken::new(), self.liveness.clone());
            let checks = detect_unresponsive_client(
                liveness.clone(),
                self.socket_read_count.clone(),
                self.ping_timer.clone(),
            );
            let checks = stop_token.clone().run_until_cancelled_owned(checks);
            // During a move, the last check can run on another thread than the drop, and after it.
            self.tasks.spawn(checks.map(move |_| liveness.set_unresponsive(true)));
            stop_token.drop_guard()
        });
    }
}

impl Drop for LivenessMonitor {
    fn drop(&mut self) {
        self.liveness.set_unresponsive(true);
    }
}

async fn detect_unresponsive_client(
    liveness: StreamLiveness,
    socket_read_count: Arc<AtomicU64>,
    ping_timer: PingTimer,
) {
    let mut unresponsive_check_count = 0;
    loop {
        if !liveness.has_branches() {
            unresponsive_check_count = 0;
            liveness.set_unresponsive(false);
            liveness.wait_for_branch().await;
        }
        let previous_read_count = socket_read_count.load(Relaxed);
        ping_timer.request_ping();
        tokio::time::sleep(LIVENESS_CHECK_INTERVAL).await;
        let is_unresponsive = socket_read_count.load(Relaxed) == previous_read_count;
        unresponsive_check_count = if is_unresponsive { unresponsive_check_count + 1 } else { 0 };
        liveness.set_unresponsive(unresponsive_check_count >= MAX_UNRESPONSIVE_CHECK_COUNT);
    }
}
