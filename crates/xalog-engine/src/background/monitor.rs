//! The periodic work: branch timeouts, free space, checkpoint triggers and throttling.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};
use xalog_log::LogError;

use crate::{engine::Node, space::SpaceNeeds};

const IDLE_INTERVAL: Duration = Duration::from_millis(100);
/// Used while a checkpoint interval would pass in a few idle intervals.
const BUSY_INTERVAL: Duration = Duration::from_millis(10);
/// Usage changes take up to as many bytes as their records, so they are collected after this many.
pub const MAX_UNCOLLECTED_LOG_BYTES: u64 = 8 << 20;

impl Node {
    /// The first check of free space precedes the first request.
    pub fn start_monitor(self: &Arc<Self>) -> Result<(), LogError> {
        self.update_space(self.compute_space_needs())?;
        self.spawn_worker("monitor", |node| Box::pin(node.run_monitor()));
        Ok(())
    }

    async fn run_monitor(self: &Arc<Self>) {
        let store = self.get_store_view();
        let (mut needs, mut is_busy) = (self.compute_space_needs(), false);
        let (mut previous_time, mut previous_log_bytes) =
            (Instant::now(), self.checkpointer.get_log_bytes(store));
        let mut collected_log_bytes = 0;
        loop {
            let is_throttled = self.update_throttle();
            sleep(if is_busy || is_throttled { BUSY_INTERVAL } else { IDLE_INTERVAL }).await;
            if previous_time.elapsed() >= IDLE_INTERVAL {
                let log_bytes = self.checkpointer.get_log_bytes(store);
                is_busy = log_bytes - previous_log_bytes > self.options.get_checkpoint_log_bytes() / 16;
                if log_bytes != previous_log_bytes || self.space.is_full() {
                    needs = self.compute_space_needs();
                }
                (previous_time, previous_log_bytes) = (Instant::now(), log_bytes);
                if log_bytes - collected_log_bytes > MAX_UNCOLLECTED_LOG_BYTES {
                    let (mut segments, shards) = self.state.lock_segments_and_shards();
                    segments.collect_changes(shards);
                    collected_log_bytes = log_bytes;
                }
                self.roll_back_expired_branches();
                self.persist_stale_mark().await;
                self.advance_retention_clock().await;
            }
            if let Err(error) = self.update_space(needs) {
                self.report_background_error(error.into());
            }
            if self.checkpointer.is_checkpoint_due(store) {
                self.checkpointer.trigger.wake_workers();
            }
        }
    }

    pub fn compute_space_needs(&self) -> SpaceNeeds {
        self.checkpointer.compute_space_needs(self.get_store_view())
    }

    fn update_space(&self, needs: SpaceNeeds) -> Result<(), LogError> {
        self.space.update_state(&self.log, needs, self.cleaner.needs_deletes())?;
        if self.space.is_full() || self.log.is_out_of_space() {
            self.cleaner.trigger.wake_workers();
        }
        Ok(())
    }
}
