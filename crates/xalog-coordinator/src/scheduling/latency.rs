//! A store's recent latency, which decides whether its branches run before their siblings.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use crate::tuning::{LATENCY_SAMPLE_COUNT, MIN_SLOW_LATENCY, SLOW_LATENCY_RATIO};

/// A moving average of the time from a branch's request to its successful response, in microseconds.
#[derive(Default)]
pub(crate) struct StoreLatency(AtomicU64);

impl StoreLatency {
    /// A lost update only drops one sample.
    pub fn record_latency(&self, latency: Duration) {
        let sum_us = self.0.load(Relaxed) * (LATENCY_SAMPLE_COUNT - 1) + latency.as_micros() as u64;
        self.0.store(sum_us / LATENCY_SAMPLE_COUNT, Relaxed);
    }

    pub fn get_latency(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }
}

/// Whether a store with `latency` should wait for one with `max_latency`. That adds little to the transaction's
/// time, and shortens the faster store's lock holds by `SLOW_LATENCY_RATIO` or more.
pub(crate) fn is_much_faster(latency: Duration, max_latency: Duration) -> bool {
    max_latency >= MIN_SLOW_LATENCY.max(SLOW_LATENCY_RATIO * latency)
}
