//! Fills the page cache after a start, if requests queue up for the disk. Sequential reads do so tens of
//! times faster than the misses would; see `journal/restart.md` and `journal/storm.md`.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use futures::FutureExt;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};
use xalog_log::{Log, LogError, SegmentId};

use crate::{
    lifetime::Lifetime,
    tuning::{MAX_WARM_UP_LOG_BYTES, MIN_WARM_UP_QUEUE_DEPTH, WARM_UP_DELAY, WARM_UP_WINDOW_READ_COUNT},
};

#[derive(Default)]
pub struct WarmUp {
    cold_read_count: AtomicU64,
    cold_read_microseconds: AtomicU64,
    window_signal: Notify,
}

impl WarmUp {
    /// `duration` includes the wait for admission.
    pub fn add_cold_read(&self, duration: Duration) {
        self.cold_read_microseconds.fetch_add(duration.as_micros() as u64, Ordering::Relaxed);
        if (self.cold_read_count.fetch_add(1, Ordering::Relaxed) + 1)
            .is_multiple_of(WARM_UP_WINDOW_READ_COUNT)
        {
            self.window_signal.notify_one();
        }
    }

    /// Runs once in a process.
    pub async fn load_log_when_needed(&self, log: &Log, lifetime: &Lifetime) {
        let manifest = log.get_manifest();
        if manifest.sum_segment_lengths() > MAX_WARM_UP_LOG_BYTES {
            return;
        }
        sleep(WARM_UP_DELAY).await;
        self.wait_for_deep_queue().await;
        tracing::info!("requests are waiting for the disk; reading the log into the page cache");
        for segment in manifest.segments.keys().take_while(|_| !lifetime.is_stopped()) {
            // The segment may have been cleaned. Damage is reported by the read that needs the bytes.
            if let Err(error) = load_segment(log, *segment) {
                tracing::debug!(%error, "the warm-up skips a segment");
            }
        }
    }

    async fn wait_for_deep_queue(&self) {
        // Starts the first window here, and discards the signal of an earlier one.
        self.cold_read_count.store(0, Ordering::Relaxed);
        self.window_signal.notified().now_or_never();
        loop {
            let start_time = Instant::now();
            self.cold_read_microseconds.store(0, Ordering::Relaxed);
            self.window_signal.notified().await;
            let read_time = Duration::from_micros(self.cold_read_microseconds.load(Ordering::Relaxed));
            if read_time >= start_time.elapsed() * MIN_WARM_UP_QUEUE_DEPTH {
                return;
            }
        }
    }
}

fn load_segment(log: &Log, segment: SegmentId) -> Result<(), LogError> {
    log.open_reader(segment)?.load_into_page_cache()
}
