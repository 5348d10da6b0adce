//! The rate at which new branches may write: a token bucket whose rate falls as background work falls behind.
//!
//! The rate is a function of the backlog alone. So the backlog settles where the rate equals what the
//! background work sustains, and no throughput has to be estimated. See `journal/admission-queue.md`.

use tokio::time::Instant;

use crate::tuning::{BURST_DURATION, MAX_UNSYNCED_BYTES, MAX_WRITE_RATE, MIN_WRITE_RATE, RAMP_DURATION};

/// How far one kind of background work is behind.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// New branches are slowed above 0, and stopped from 1 on.
    pub pressure: f64,
    /// The subject of "is behind" in error messages.
    pub work_name: &'static str,
}

pub struct WriteRateLimiter {
    backlog: Backlog,
    /// Rises with `backlog` at once, and falls over [`RAMP_DURATION`].
    pressure: f64,
    /// Includes admitted requests that are not logged yet. Past the limit, large ones would wait for the
    /// log in branch memory.
    unsynced_bytes: u64,
    /// Negative after a request that was larger than the balance.
    balance_bytes: f64,
    refill_time: Instant,
}

impl Default for WriteRateLimiter {
    fn default() -> Self {
        Self {
            backlog: Backlog::default(),
            pressure: 0.0,
            unsynced_bytes: 0,
            balance_bytes: 0.0,
            refill_time: Instant::now(),
        }
    }
}

impl WriteRateLimiter {
    pub fn set_backlog(&mut self, backlog: Backlog) {
        // The previous name stays for the ramp.
        let work_name = if backlog.pressure > 0.0 { backlog.work_name } else { self.backlog.work_name };
        self.backlog = Backlog { pressure: backlog.pressure.clamp(0.0, 1.0), work_name };
    }

    pub fn refill_balance(&mut self, unsynced_bytes: u64) {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.refill_time, now);
        self.unsynced_bytes = unsynced_bytes;
        self.pressure = (self.pressure - elapsed.div_duration_f64(RAMP_DURATION)).max(self.backlog.pressure);
        let rate = self.compute_rate();
        self.balance_bytes =
            (self.balance_bytes + rate * elapsed.as_secs_f64()).min(rate * BURST_DURATION.as_secs_f64());
    }

    /// The debt is bounded, because started branches add to it without waiting.
    pub fn consume_bytes(&mut self, byte_count: usize) {
        self.unsynced_bytes += byte_count as u64;
        self.balance_bytes = (self.balance_bytes - byte_count as f64).max(-(MAX_UNSYNCED_BYTES as f64));
    }

    pub fn has_capacity(&self) -> bool {
        self.balance_bytes >= 0.0 && self.compute_rate() > 0.0
    }

    pub fn get_pressure(&self) -> f64 {
        self.pressure
    }

    pub fn describe_limit(&self) -> String {
        if self.pressure > 0.0 && self.unsynced_bytes <= MAX_UNSYNCED_BYTES {
            let (work_name, rate) = (self.backlog.work_name, self.compute_rate());
            format!("{work_name} is behind, which limits new branches to {rate:.0} bytes/s")
        } else {
            format!(
                "the log has {} unsynced bytes, with a limit of {MAX_UNSYNCED_BYTES}",
                self.unsynced_bytes
            )
        }
    }

    /// In bytes per second.
    fn compute_rate(&self) -> f64 {
        if self.pressure >= 1.0 || self.unsynced_bytes > MAX_UNSYNCED_BYTES {
            return 0.0;
        }
        MAX_WRITE_RATE * (MIN_WRITE_RATE / MAX_WRITE_RATE).powf(self.pressure)
    }
}
