//! The periodic work: branch timeouts, free space, checkpoint triggers and throttling.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tokio::time::{Instant, sleep};
use xalog_log::{IoContext, LogError};

use crate::{engine::Node, space_needs::SpaceNeeds};

const IDLE_INTERVAL: Duration = Duration::from_millis(100);
/// Used while a checkpoint interval would pass in a few idle intervals.
const BUSY_INTERVAL: Duration = Duration::from_millis(10);
/// New segments take at most this fraction of the free space each.
const SEGMENTS_PER_FREE_SPACE: u64 = 16;

impl Node {
    /// The first check of free space precedes the first request.
    pub fn start_monitor(self: &Arc<Self>) -> Result<(), LogError> {
        self.update_storage(self.compute_space_needs())?;
        self.spawn_worker("monitor", |node| Box::pin(node.run_monitor()));
        Ok(())
    }

    async fn run_monitor(self: &Arc<Self>) {
        let (mut needs, mut is_busy) = (self.compute_space_needs(), false);
        let (mut previous_time, mut previous_log_bytes) = (Instant::now(), self.get_log_bytes());
        loop {
            let is_throttled = self.update_throttle();
            sleep(if is_busy || is_throttled { BUSY_INTERVAL } else { IDLE_INTERVAL }).await;
            if previous_time.elapsed() >= IDLE_INTERVAL {
                let log_bytes = self.get_log_bytes();
                is_busy = log_bytes - previous_log_bytes > self.options.get_checkpoint_log_bytes() / 16;
                if log_bytes != previous_log_bytes || self.admission.is_storage_full.load(Ordering::Relaxed) {
                    needs = self.compute_space_needs();
                }
                (previous_time, previous_log_bytes) = (Instant::now(), log_bytes);
                self.roll_back_expired_branches();
                self.persist_stale_mark().await;
                self.advance_retention_clock().await;
            }
            if let Err(error) = self.update_storage(needs) {
                self.report_background_error(error.into());
            }
            if self.is_checkpoint_due() {
                self.checkpointer.trigger.wake_workers();
            }
        }
    }

    /// The free space and the reserve.
    pub fn measure_usable_bytes(&self) -> Result<u64, LogError> {
        let path = self.log.get_path();
        self.environment.file_system.get_available_bytes(path).with_path("inspect", path)
    }

    pub fn has_space_for_compaction(&self) -> bool {
        self.measure_usable_bytes()
            .is_ok_and(|usable_bytes| self.compute_space_needs().permits_compaction_step(usable_bytes))
    }

    pub fn compute_space_needs(&self) -> SpaceNeeds {
        let checkpoint_length = self.checkpointer.get_published().file_length;
        SpaceNeeds::new(&self.log.get_manifest(), &self.state.index, checkpoint_length, &self.options)
    }

    /// Makes the reserve large enough to write a record of `record_bytes`, which is the last of
    /// `write_bytes` unwritten ones, and to clean it later. Returns whether the record is admitted.
    pub fn extend_reserve(
        &self,
        record_bytes: u64,
        write_bytes: u64,
        stores_values: bool,
    ) -> Result<bool, LogError> {
        let (segment_size, available_bytes) =
            (self.log.get_target_segment_size(), self.reserve.measure_free_bytes()?);
        let needs = self.compute_space_needs().with_record(record_bytes);
        let length = needs.get_reserve_size(segment_size) + needs.get_write_extension(write_bytes);
        if available_bytes
            >= length.saturating_sub(self.reserve.get_length()) + needs.get_headroom(segment_size)
        {
            match self.reserve.grow_to(length, write_bytes) {
                Err(error) if error.is_storage_full() => {}
                result => return result.map(|()| true),
            }
        }
        Ok(!stores_values
            && self.compute_space_needs().permits_write(write_bytes, self.measure_usable_bytes()?))
    }

    /// New values are admitted while the reserve is complete and the headroom is free beside it.
    fn update_storage(&self, needs: SpaceNeeds) -> Result<(), LogError> {
        let segment_size = self.log.get_target_segment_size();
        let (reserve_size, headroom) =
            (needs.get_reserve_size(segment_size), needs.get_headroom(segment_size));
        // While space is plentiful, small changes of the size are not worth a change of the file.
        let is_close = reserve_size.saturating_sub(self.reserve.get_length()) <= reserve_size / 8
            && !self.admission.is_storage_full.load(Ordering::Relaxed);
        self.reserve.refill_to(if is_close { 0 } else { reserve_size })?;
        let available_bytes = self.reserve.measure_free_bytes()?;
        // Room for a merge is useless if nothing can be cleaned or merged before more rows are deleted.
        self.log.set_free_space_floor(match self.cleaner.needs_deletes() {
            true => needs.get_cleaning_floor(),
            false => needs.get_spare_segment_floor(),
        });
        self.admission.available_bytes.store(available_bytes, Ordering::Relaxed);
        self.log.limit_segment_size(available_bytes / SEGMENTS_PER_FREE_SPACE);
        let writable_bytes = available_bytes as i64 - (headroom + self.log.get_pending_bytes()) as i64;
        self.admission.usage.writable_bytes.store(writable_bytes, Ordering::Relaxed);
        // The margin is for a record that is refused because it would cross the threshold.
        let is_full = !self.reserve.is_complete() || available_bytes < headroom + headroom / 16;
        match (self.admission.is_storage_full.swap(is_full, Ordering::Relaxed), is_full) {
            (false, true) => tracing::warn!(
                available_bytes,
                reserve_size,
                "the volume is nearly full; refusing new values"
            ),
            (true, false) => {
                tracing::info!(available_bytes, "the volume has free space; accepting new values")
            }
            _ => {}
        }
        if is_full || self.log.is_out_of_space() {
            self.log.delete_unused_files()?;
            self.cleaner.trigger.wake_workers();
        }
        Ok(())
    }
}
