//! The policy for a full volume: which writes are admitted, and how much space is reserved for the work that
//! frees more. See `journal/full-volume.md`.

mod needs;
mod reserve;
mod reserved_file_system;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xalog_log::{Log, LogError, SegmentId};
use xalog_proto::ErrorCode;

pub use self::{
    needs::SpaceNeeds,
    reserve::{RESERVE_FILE_NAME, Reserve},
    reserved_file_system::ReservedFileSystem,
};
use crate::request_error::RequestError;

/// Smaller records rely on the spare segments and on the usual size of the reserve.
pub const MIN_LARGE_RECORD_SIZE: usize = 1 << 20;
/// Enough for a checkpoint, a pass over dead segments, and the checkpoint that removes them.
const MAX_DECISION_DELAY: Duration = Duration::from_secs(1);
const SPARE_SEGMENT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// New segments take at most this fraction of the free space each.
const SEGMENTS_PER_FREE_SPACE: u64 = 16;
/// The outputs of two passes, and two spare segments.
const CLEANING_MARGIN_SEGMENT_COUNT: u64 = 4;

/// The space that running passes and the allocator may take before a checkpoint removes any victim.
pub fn compute_cleaning_margin(log: &Log) -> u64 {
    CLEANING_MARGIN_SEGMENT_COUNT * log.get_target_segment_size()
}

pub struct DiskSpace {
    reserve: Arc<Reserve>,
    /// Only the reserve is left.
    is_full: AtomicBool,
    /// As of the latest [`Self::update_state`]: the free space, and the least at which values are admitted.
    available_bytes: AtomicU64,
    required_bytes: AtomicU64,
    /// What new values may take until the next update. Padded, because every branch reads `is_full`.
    writable_bytes: CachePadded<AtomicI64>,
    /// The latest segment for which decisions were delayed, and until when.
    decision_delay: Mutex<Option<(SegmentId, Instant)>>,
    allocation_lock: tokio::sync::Mutex<()>,
}

impl DiskSpace {
    pub fn new(reserve: Arc<Reserve>) -> Self {
        Self {
            reserve,
            is_full: AtomicBool::new(false),
            available_bytes: AtomicU64::new(0),
            required_bytes: AtomicU64::new(0),
            writable_bytes: CachePadded::default(),
            decision_delay: Mutex::new(None),
            allocation_lock: Default::default(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// The free space at the latest update, without the reserve.
    pub fn get_available_bytes(&self) -> u64 {
        self.available_bytes.load(Relaxed)
    }

    /// The part of that above the level at which new values are refused.
    pub fn get_free_bytes_for_values(&self) -> u64 {
        self.get_available_bytes().saturating_sub(self.required_bytes.load(Relaxed))
    }

    pub fn get_reserve_bytes(&self) -> u64 {
        self.reserve.get_length()
    }

    /// The free space and the reserve.
    pub fn measure_usable_bytes(&self) -> Result<u64, LogError> {
        self.reserve.measure_usable_bytes()
    }

    /// Work that stores no value may use the reserve, but not the log's last spare segments. Those
    /// are for the branches that have already started.
    pub fn check_write(&self, log: &Log, stores_values: bool) -> Result<(), RequestError> {
        if log.is_out_of_space() || (stores_values && self.is_full()) {
            return Err(self.refuse_write(0));
        }
        Ok(())
    }

    /// Admits a record of about `byte_count` bytes.
    pub fn admit_record(
        &self,
        log: &Log,
        stores_values: bool,
        byte_count: usize,
    ) -> Result<(), RequestError> {
        self.check_write(log, stores_values)?;
        if stores_values && self.writable_bytes.fetch_sub(byte_count as i64, Relaxed) < byte_count as i64 {
            self.writable_bytes.fetch_add(byte_count as i64, Relaxed);
            return Err(self.refuse_write(byte_count as u64));
        }
        Ok(())
    }

    #[cold]
    pub fn refuse_write(&self, record_bytes: u64) -> RequestError {
        let message = format!(
            "the volume is nearly full: {} bytes were free at the last check, and new values need more than {}; \
             free some space or delete rows",
            self.get_available_bytes(),
            self.required_bytes.load(Relaxed) + record_bytes
        );
        RequestError::new(ErrorCode::StorageFull, message)
    }

    /// Delays a decision that would go to the log's last segment, once for each such segment. A
    /// decision that comes alone takes a whole block. If those blocks took the last free bytes, no
    /// checkpoint could be written, and so they could never be cleaned.
    pub async fn wait_for_spare_segment(&self, log: &Log) {
        while let Some(segment) = log.get_head_without_spare().filter(|_| log.is_out_of_space()) {
            let deadline = {
                let mut delay = self.decision_delay.lock();
                delay.take_if(|(delayed_segment, _)| *delayed_segment != segment);
                delay.get_or_insert_with(|| (segment, Instant::now() + MAX_DECISION_DELAY)).1
            };
            if Instant::now() >= deadline {
                return;
            }
            sleep(SPARE_SEGMENT_POLL_INTERVAL).await;
        }
    }

    /// On a full volume a cleaning pass or a compaction step holds this lock, from its check of the free
    /// space to its end, so that no two count on the same bytes. Otherwise it returns `None`.
    pub async fn lock_allocation_if_full(&self) -> Option<tokio::sync::MutexGuard<'_, ()>> {
        match self.is_full() {
            true => Some(self.allocation_lock.lock().await),
            false => None,
        }
    }

    /// Whether an earlier [`Self::extend_reserve`] still provides for `write_bytes` of unwritten records.
    pub fn covers_write(&self, write_bytes: u64) -> bool {
        self.reserve.get_covered_write_bytes() >= write_bytes
    }

    /// Makes the reserve large enough to write a record of `record_bytes`, which is the last of
    /// `write_bytes` unwritten ones, and to clean it later. Returns whether the record is admitted.
    pub fn extend_reserve(
        &self,
        log: &Log,
        current_needs: SpaceNeeds,
        record_bytes: u64,
        write_bytes: u64,
        stores_values: bool,
    ) -> Result<bool, LogError> {
        let (segment_size, needs) = (log.get_target_segment_size(), current_needs.with_record(record_bytes));
        let length = needs.get_reserve_size(segment_size) + needs.get_write_extension(write_bytes);
        let growth_bytes = length.saturating_sub(self.reserve.get_length());
        if self.reserve.measure_free_bytes()? >= growth_bytes + needs.get_headroom(segment_size) {
            match self.reserve.grow_to(length, write_bytes) {
                Err(error) if error.is_storage_full() => {}
                result => return result.map(|()| true),
            }
        }
        Ok(!stores_values && current_needs.permits_write(write_bytes, self.measure_usable_bytes()?))
    }

    /// New values are admitted while the reserve is complete and the headroom is free beside it.
    /// `needs_deletes` says that nothing can be cleaned or merged before more rows are deleted.
    pub fn update_state(&self, log: &Log, needs: SpaceNeeds, needs_deletes: bool) -> Result<(), LogError> {
        let segment_size = log.get_target_segment_size();
        let (reserve_size, headroom) =
            (needs.get_reserve_size(segment_size), needs.get_headroom(segment_size));
        // While space is plentiful, small changes of the size are not worth a change of the file.
        let is_close =
            reserve_size.saturating_sub(self.reserve.get_length()) <= reserve_size / 8 && !self.is_full();
        self.reserve.refill_to(if is_close { 0 } else { reserve_size })?;
        let available_bytes = self.reserve.measure_free_bytes()?;
        log.set_free_space_floor(match needs_deletes {
            true => needs.get_cleaning_floor(),
            false => needs.get_spare_segment_floor(),
        });
        log.limit_segment_size(available_bytes / SEGMENTS_PER_FREE_SPACE);
        let missing_bytes = self.reserve.get_missing_bytes();
        // The margin is for a record that is refused because it would cross the threshold.
        let required_bytes = missing_bytes + headroom + headroom / 16;
        self.available_bytes.store(available_bytes, Relaxed);
        self.required_bytes.store(required_bytes, Relaxed);
        self.writable_bytes
            .store(available_bytes as i64 - (headroom + log.get_pending_bytes()) as i64, Relaxed);
        let is_full = missing_bytes > 0 || available_bytes < required_bytes;
        match (self.is_full.swap(is_full, Relaxed), is_full) {
            (false, true) => tracing::warn!(
                available_bytes,
                required_bytes,
                reserve_size,
                "the volume is nearly full; refusing new values"
            ),
            (true, false) => {
                tracing::info!(available_bytes, "the volume has free space; accepting new values")
            }
            _ => {}
        }
        if is_full || log.is_out_of_space() {
            log.delete_unused_files()?;
        } else if self.get_free_bytes_for_values() < 2 * compute_cleaning_margin(log) {
            // A victim that waits to be recycled frees nothing. Pinned files stay until the volume is full.
            log.get_directory().delete_recyclable_files()?;
        }
        Ok(())
    }
}
