//! Fills the page cache after a start, if requests keep missing it. Sequential reads do so tens of
//! times faster than the misses would; see `journal/restart.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use tokio::{sync::Notify, time::sleep};
use xalog_log::{LogError, SegmentId};

use crate::engine::Node;

/// A node with fewer cold reads than this, such as an idle one, reads nothing ahead.
const MIN_COLD_READ_COUNT: u64 = 1000;
/// Transaction managers resolve their in-doubt branches first, and their reads would queue behind these.
const START_DELAY: Duration = Duration::from_millis(500);
/// A larger log takes too long to read, and requests would wait behind those reads all the while.
const MAX_LOG_BYTES: u64 = 4 << 30;

#[derive(Default)]
pub struct WarmUp {
    cold_read_count: AtomicU64,
    start_signal: Notify,
}

impl WarmUp {
    pub fn add_cold_read(&self) {
        if self.cold_read_count.fetch_add(1, Ordering::Relaxed) == MIN_COLD_READ_COUNT {
            self.start_signal.notify_one();
        }
    }
}

impl Node {
    pub fn start_warm_up(self: &Arc<Self>) {
        self.spawn_worker("warm-up", |node| Box::pin(node.run_warm_up()));
    }

    /// Runs once in a process.
    async fn run_warm_up(&self) {
        let manifest = self.log.get_manifest();
        if manifest.sum_segment_lengths() > MAX_LOG_BYTES {
            return;
        }
        sleep(START_DELAY).await;
        self.warm_up.start_signal.notified().await;
        for segment in manifest.segments.keys().take_while(|_| !self.is_stopped()) {
            // The segment may have been cleaned. Damage is reported by the read that needs the bytes.
            if let Err(error) = self.load_segment(*segment) {
                tracing::debug!(%error, "the warm-up skips a segment");
            }
        }
    }

    fn load_segment(&self, segment: SegmentId) -> Result<(), LogError> {
        self.log.open_reader(segment)?.load_into_page_cache()
    }
}
