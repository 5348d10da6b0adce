//! Keeps the last free bytes of a volume for the work that frees more.
//!
//! Without it, spare segments or cleaner output could take the space that the next checkpoint
//! needs, and only a checkpoint permits the removal of a segment.

use std::{
    io,
    sync::atomic::{AtomicU64, Ordering},
};

use crate::{
    directory::LogDirectory,
    error::{IoContext, LogError},
};

/// Bytes that must stay free after each kind of allocation. A head segment that the writer already
/// needs may take everything.
#[derive(Default)]
pub(crate) struct FreeSpaceFloors {
    pub sealed_segment: AtomicU64,
    pub spare_segment: AtomicU64,
}

impl LogDirectory {
    pub fn set_free_space_floors(&self, after_sealed_segment: u64, after_spare_segment: u64) {
        self.floors.sealed_segment.store(after_sealed_segment, Ordering::Relaxed);
        self.floors.spare_segment.store(after_spare_segment, Ordering::Relaxed);
    }

    /// Fails as a full volume does unless `floor` bytes stay free after `length` more are used.
    pub(crate) fn check_free_space(&self, length: u64, floor: &AtomicU64) -> Result<(), LogError> {
        let (path, floor) = (self.get_path(), floor.load(Ordering::Relaxed));
        if floor > 0
            && self.environment.file_system.get_available_bytes(path).with_path("inspect", path)?
                < length + floor
        {
            return Err(io::Error::from(io::ErrorKind::StorageFull)).with_path("extend", path);
        }
        Ok(())
    }
}
