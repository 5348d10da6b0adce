//! A file that holds disk space for checkpoints, cleaning and decisions on a full volume.
//!
//! It is deleted only when a write has failed for lack of space. If it were deleted as soon as
//! space ran low, whatever is filling the volume would take it too.

use std::{
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
};

use parking_lot::Mutex;
use xalog_index::Index;
use xalog_log::{IoContext, LogDirectory, LogError, Manifest, file_system::FileSystem};

use crate::options::EngineOptions;

const RESERVE_FILE_NAME: &str = "reserve";

/// A checkpoint writes a table for each key space, its own file and the manifest, in whole blocks.
const CHECKPOINT_ROUNDING_BYTES: u64 = 32 << 10;

/// The free space that each kind of background work needs before it can free any.
#[derive(Clone, Copy)]
pub struct SpaceNeeds {
    checkpoint_bytes: u64,
    /// Of a whole merge, and of one step.
    compaction_bytes: u64,
    compaction_step_bytes: u64,
    largest_segment_bytes: u64,
}

impl SpaceNeeds {
    pub fn new(manifest: &Manifest, index: &Index, checkpoint_length: u64, options: &EngineOptions) -> Self {
        let index_bytes = index.get_statistics().disk_bytes;
        Self {
            checkpoint_bytes: index.get_memtable_bytes() as u64
                + 2 * checkpoint_length
                + CHECKPOINT_ROUNDING_BYTES,
            compaction_bytes: index_bytes.min(index.estimate_merge_bytes()),
            compaction_step_bytes: index_bytes.min(options.index_table_size + options.index_table_size / 4),
            largest_segment_bytes: manifest.segments.values().copied().max().map_or(0, u64::from),
        }
    }

    /// Enough to checkpoint, compact and clean, and to allocate at least three more head segments.
    pub fn get_reserve_size(&self, target_segment_size: u64) -> u64 {
        let head_bytes = self.largest_segment_bytes + 2 * target_segment_size;
        self.get_spare_segment_floor() + head_bytes
    }

    /// The free space below which new values are refused. It lets routine background work run beside
    /// the reserve. A segment of one large record is not routine: the reserve alone covers it.
    pub fn get_headroom(&self, target_segment_size: u64) -> u64 {
        let largest_segment_bytes = self.largest_segment_bytes.min(target_segment_size);
        Self { largest_segment_bytes, ..*self }.get_reserve_size(target_segment_size)
    }

    /// The needs once a record of `record_bytes` is in the log. It extends its segment to fit.
    pub fn with_record(self, record_bytes: u64) -> Self {
        Self { largest_segment_bytes: self.largest_segment_bytes.max(record_bytes), ..self }
    }

    /// What the reserve needs beyond its size to take `write_bytes` of unwritten records as well.
    pub fn get_write_extension(&self, write_bytes: u64) -> u64 {
        write_bytes.saturating_sub(self.largest_segment_bytes)
    }

    /// Whether `write_bytes` can be written and still leave room to checkpoint and clean.
    pub fn permits_write(&self, write_bytes: u64, available_bytes: u64) -> bool {
        available_bytes >= write_bytes + self.get_spare_segment_floor()
    }

    /// Enough to clean any one segment, remove it, and merge the index entries of its survivors.
    fn get_spare_segment_floor(&self) -> u64 {
        self.checkpoint_bytes + self.compaction_bytes + self.largest_segment_bytes
    }

    /// Checkpoints and cleaning get the last free bytes before spare segments do.
    pub fn set_floor(&self, directory: &LogDirectory, reserve: &Reserve) {
        directory.set_free_space_floor(self.get_spare_segment_floor().saturating_sub(reserve.get_length()));
    }

    /// Only a checkpoint frees the tables that a compaction replaces.
    pub fn permits_compaction_step(&self, available_bytes: u64) -> bool {
        self.get_spendable_bytes(available_bytes) >= self.compaction_step_bytes
    }

    /// Whether a merge still fits after one more pass has added its entries to the index.
    pub fn permits_index_growth(&self, available_bytes: u64) -> bool {
        let growth_bytes = self.largest_segment_bytes.min(self.compaction_bytes);
        self.get_spendable_bytes(available_bytes) >= self.compaction_bytes + growth_bytes
    }

    /// What other work may take of `available_bytes` without making a checkpoint impossible.
    pub fn get_spendable_bytes(&self, available_bytes: u64) -> u64 {
        available_bytes.saturating_sub(self.checkpoint_bytes)
    }
}

pub struct Reserve {
    path: PathBuf,
    /// Held while the file changes.
    change_lock: Mutex<()>,
    length: AtomicU64,
    /// The unwritten log bytes for which the file has been extended.
    covered_write_bytes: AtomicU64,
    is_release_requested: AtomicBool,
    /// On a full volume a cleaning pass or a compaction step holds this, from its check of the free
    /// space to its end, so that no two count on the same bytes.
    pub spending_lock: tokio::sync::Mutex<()>,
}

impl Reserve {
    pub fn open(file_system: &dyn FileSystem, data_directory: &Path) -> Result<Self, LogError> {
        let path = data_directory.join(RESERVE_FILE_NAME);
        let length = match file_system.open_for_reading(&path).and_then(|file| file.get_length()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            result => result.with_path("open", &path)?,
        };
        Ok(Self {
            path,
            change_lock: Mutex::new(()),
            length: AtomicU64::new(length),
            covered_write_bytes: AtomicU64::new(0),
            is_release_requested: AtomicBool::new(false),
            spending_lock: Default::default(),
        })
    }

    pub fn get_length(&self) -> u64 {
        self.length.load(Ordering::Relaxed)
    }

    pub fn get_covered_write_bytes(&self) -> u64 {
        self.covered_write_bytes.load(Ordering::Relaxed)
    }

    pub fn request_release(&self) {
        self.is_release_requested.store(true, Ordering::Relaxed);
    }

    pub fn take_release_request(&self) -> bool {
        self.is_release_requested.swap(false, Ordering::Relaxed)
    }

    pub fn release(&self, file_system: &dyn FileSystem) -> Result<(), LogError> {
        let _guard = self.change_lock.lock();
        self.covered_write_bytes.store(0, Ordering::Relaxed);
        if self.length.swap(0, Ordering::Relaxed) == 0 {
            return Ok(());
        }
        tracing::warn!(path = %self.path.display(), "the volume is full; using the reserve");
        file_system.remove_file(&self.path).with_path("delete", &self.path)?;
        // A journalling file system reuses freed blocks only after the deletion is committed.
        let directory = self.path.parent().expect("a file path has a parent");
        file_system.sync_directory(directory).with_path("sync", directory)
    }

    /// `length` includes the extension for `write_bytes`.
    pub fn grow_to(
        &self,
        file_system: &dyn FileSystem,
        length: u64,
        write_bytes: u64,
    ) -> Result<(), LogError> {
        let _guard = self.change_lock.lock();
        let file = if self.get_length() == 0 {
            file_system.create_file(&self.path)
        } else {
            file_system.open_for_writing(&self.path)
        };
        let file = file.with_path("open", &self.path)?;
        let result = file.allocate(length).with_path("allocate", &self.path);
        // A failed allocation may still have extended the file.
        self.length.store(file.get_length().with_path("read", &self.path)?, Ordering::Relaxed);
        result?;
        self.covered_write_bytes.fetch_max(write_bytes, Ordering::Relaxed);
        Ok(())
    }
}
