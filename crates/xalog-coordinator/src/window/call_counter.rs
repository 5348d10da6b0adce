//! Counts the recent first calls that await a node.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// A call stops counting after this many periods, so that a stalled branch's waiters keep nobody out.
pub(super) const COUNTED_PERIOD_COUNT: usize = 8;

/// By the period of the call's start, modulo the array's length. An update that races with
/// `start_period` can leave a count off by one until its next period.
#[derive(Default)]
pub(crate) struct CallCounter([AtomicU32; COUNTED_PERIOD_COUNT]);

impl CallCounter {
    pub fn start_period(&self, period: usize) {
        self.0[period % COUNTED_PERIOD_COUNT].store(0, Relaxed);
    }

    pub(super) fn add_call(&self, period: usize) {
        self.0[period % COUNTED_PERIOD_COUNT].fetch_add(1, Relaxed);
    }

    pub(super) fn remove_call(&self, start_period: usize, period: usize) {
        if period - start_period < COUNTED_PERIOD_COUNT {
            let count = &self.0[start_period % COUNTED_PERIOD_COUNT];
            let _ = count.try_update(Relaxed, Relaxed, |count| count.checked_sub(1));
        }
    }

    pub(super) fn count_calls(&self) -> u64 {
        self.0.iter().map(|count| u64::from(count.load(Relaxed))).sum()
    }
}
