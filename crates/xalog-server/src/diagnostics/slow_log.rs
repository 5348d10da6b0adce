//! Logs slow requests at a bounded rate.

use std::{mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep_until},
};
use xalog_engine::{Blocker, BranchId, Reply};
use xalog_proto::{ErrorCode, Response};

use super::phases::PhaseTimes;
use crate::{
    client_name::ClientIdentity,
    request_metrics::Call,
    tuning::{MAX_LOGGED_KEY_LENGTH, MAX_SLOW_LINE_COUNT, SLOW_LOG_INTERVAL},
};

pub(super) struct SlowRequest {
    call: Call,
    client: ClientIdentity,
    branch_id: Option<BranchId>,
    error_code: Option<ErrorCode>,
    blocker: Option<Blocker>,
    latency: Duration,
    phase_times: PhaseTimes,
}

impl SlowRequest {
    pub fn new(
        call: Call,
        client: &ClientIdentity,
        reply: &Reply,
        latency: Duration,
        phase_times: PhaseTimes,
    ) -> Self {
        let blocker = reply.trace.waits.as_ref().and_then(|waits| {
            waits.longest_lock_wait.as_ref().map(|(blocker, _)| blocker).or(waits.conflict.as_ref())
        });
        Self {
            call,
            client: client.clone(),
            branch_id: reply.trace.branch_id.clone(),
            error_code: if let Response::Error(error) = &reply.response { Some(error.code()) } else { None },
            blocker: blocker.cloned(),
            latency,
            phase_times,
        }
    }

    fn write_line(self) {
        let convert_to_ms = |time: Duration| (time.as_secs_f64() * 1e4).round() / 10.0;
        let [queue_ms, lock_ms, read_ms, sync_ms, replication_ms, other_ms] =
            self.phase_times.map(convert_to_ms);
        let blocker = self.blocker.as_ref();
        let key = blocker.map(Blocker::get_key).map(|key| {
            let suffix = if key.len() > MAX_LOGGED_KEY_LENGTH { "..." } else { "" };
            format!("\"{}\"{suffix}", key[..key.len().min(MAX_LOGGED_KEY_LENGTH)].escape_ascii())
        });
        tracing::info!(
            call = ?self.call,
            xid = self.branch_id.map(|id| id.to_string()),
            client = %self.client.address,
            client_name = self.client.name.as_deref(),
            error = self.error_code.map(|code| code.as_str_name().trim_start_matches("ERROR_CODE_")),
            total_ms = convert_to_ms(self.latency),
            queue_ms,
            lock_ms,
            read_ms,
            sync_ms,
            replication_ms,
            other_ms,
            key = key.map(display),
            blocking_xid = blocker.and_then(Blocker::to_xid).map(|xid| xid.to_string()),
            blocking_client = blocker.and_then(|blocker| blocker.client_name.as_deref()),
            "slow request"
        );
    }
}

#[derive(Default)]
struct RateLimit {
    interval_end: Option<Instant>,
    line_count: usize,
    /// While it is positive, a task waits to report it.
    suppressed_count: u64,
}

/// Lines are written on other threads, because standard error may block.
#[derive(Default)]
pub(super) struct SlowLog(Mutex<RateLimit>);

impl SlowLog {
    pub fn log_request(self: &Arc<Self>, now: Instant, describe_request: impl FnOnce() -> SlowRequest) {
        let mut limit = self.0.lock();
        let interval_end = limit.interval_end.filter(|end| now < *end).unwrap_or_else(|| {
            limit.line_count = 0;
            *limit.interval_end.insert(now + SLOW_LOG_INTERVAL)
        });
        if limit.line_count < MAX_SLOW_LINE_COUNT {
            limit.line_count += 1;
            drop(limit);
            let request = describe_request();
            spawn_blocking(|| request.write_line());
            return;
        }
        limit.suppressed_count += 1;
        if limit.suppressed_count == 1 {
            tokio::spawn(self.clone().report_suppressed(interval_end));
        }
    }

    async fn report_suppressed(self: Arc<Self>, time: Instant) {
        sleep_until(time).await;
        let suppressed_count = mem::take(&mut self.0.lock().suppressed_count);
        spawn_blocking(move || tracing::info!(suppressed_count, "further slow requests were not logged"));
    }
}
