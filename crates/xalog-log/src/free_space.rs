//! Keeps the last free bytes of a volume for the work that frees more.
//!
//! Without it, spare segments could take the space that the cleaner and the next checkpoint need.

use std::{io, sync::atomic::Ordering};

use crate::{
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError},
    log::{Log, LogState},
    segment::SegmentId,
};

impl Log {
    /// Treats the volume as full for spare segments from `end_number` on, because no other copy has room for them.
    pub fn limit_spare_segments(&self, end_number: u64) {
        let old_end_number = self.0.spare_end_number.swap(end_number, Ordering::Relaxed);
        let next_number = self.get_manifest().next_head_number;
        // The allocator's last refusal is outdated, and must not refuse requests until its next attempt.
        if old_end_number <= next_number && end_number > next_number + crate::SPARE_SEGMENT_COUNT {
            self.0.is_out_of_space.store(false, Ordering::Relaxed);
            self.0.allocator_signal.notify_one();
        }
    }

    /// [`Self::limit_spare_segments`], unless that would raise the limit.
    pub fn lower_spare_segment_limit(&self, end_number: u64) {
        self.0.spare_end_number.fetch_min(end_number, Ordering::Relaxed);
    }

    /// The segment that takes the next record, if no later one is allocated.
    pub fn get_head_without_spare(&self) -> Option<SegmentId> {
        let head = self.0.state.lock().queue.get_open_segment();
        Some(head).filter(|head| self.get_manifest().next_head_number <= head.get_number() + 1)
    }
}

impl LogState {
    /// Fails as a full volume does unless the copies have room for the spare segment `number` of `length` bytes.
    pub(crate) fn check_spare_segment(&self, number: u64, length: u64) -> Result<(), LogError> {
        if number >= self.spare_end_number.load(Ordering::Relaxed) {
            return self.directory.refuse_allocation();
        }
        self.directory.check_free_space(length)
    }
}

impl LogDirectory {
    /// Sets the bytes that must stay free after a spare segment is allocated. A head segment that
    /// the writer already needs may take everything.
    pub fn set_free_space_floor(&self, floor: u64) {
        self.free_space_floor.store(floor, Ordering::Relaxed);
    }

    /// Fails as a full volume does unless the floor stays free after `length` more bytes are used.
    pub(crate) fn check_free_space(&self, length: u64) -> Result<(), LogError> {
        let (path, floor) = (self.get_path(), self.free_space_floor.load(Ordering::Relaxed));
        if floor > 0
            && self.environment.file_system.get_available_bytes(path).with_path(IoAction::Inspect, path)?
                < length + floor
        {
            return self.refuse_allocation();
        }
        Ok(())
    }

    fn refuse_allocation(&self) -> Result<(), LogError> {
        Err(io::Error::from(io::ErrorKind::StorageFull)).with_path(IoAction::Extend, self.get_path())
    }
}
