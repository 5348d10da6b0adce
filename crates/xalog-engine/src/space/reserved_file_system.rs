//! The volume as the node sees it: the reserve counts as available, and any write may use it.

use std::{any::Any, io, ops::Range, path::Path, sync::Arc};

use xalog_log::is_storage_full;
use xalog_platform::file_system::{File, FileSystem, MissedRead, ReadMode};

use super::reserve::{Reserve, ReserveFile};
use crate::ownership::REPLICA_FILE_NAME;

/// XFS needs about 200 KiB to create a file.
pub(super) const VOTE_RESERVE_BYTES: u64 = 512 << 10;

pub struct ReservedFileSystem {
    pub file_system: Arc<dyn FileSystem>,
    pub reserve: Arc<Reserve>,
    /// Set for a follower: the last bytes of its reserve, which only the files of its state may use.
    pub follower_vote_bytes: Option<u64>,
}

impl ReservedFileSystem {
    /// The part of the reserve that a write to `path` must leave.
    fn get_kept_bytes(&self, path: &Path) -> u64 {
        let is_state_file = path.file_stem().is_some_and(|stem| stem == REPLICA_FILE_NAME);
        self.follower_vote_bytes.filter(|_| !is_state_file).unwrap_or(0)
    }

    fn wrap_file(&self, path: &Path, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(ReservedFile {
            file,
            reserve_file: self.reserve.find_file(path).clone(),
            kept_bytes: self.get_kept_bytes(path),
        })
    }

    fn change_metadata<T>(&self, path: &Path, operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let file = self.reserve.find_file(path);
        file.run_with_space(
            self.get_kept_bytes(path),
            || file.inodes.run_with_inode(None, &operation),
            || Ok(0),
        )
    }
}

impl FileSystem for ReservedFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let file = self.reserve.find_file(path);
        let create_file = || file.inodes.run_with_inode(Some(path), || self.file_system.create_file(path));
        Ok(self.wrap_file(path, file.run_with_space(self.get_kept_bytes(path), create_file, || Ok(0))?))
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.file_system.open_for_reading(path)
    }

    fn open_if_cached(&self, path: &Path) -> Option<Arc<dyn File>> {
        self.file_system.open_if_cached(path)
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(path, self.file_system.open_for_writing(path)?))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.reserve.find_file(path).reclaim_space(|| self.file_system.remove_file(path))
    }

    fn truncate_file(&self, path: &Path, length: u64) -> io::Result<()> {
        self.reserve.find_file(path).reclaim_space(|| self.file_system.truncate_file(path, length))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.change_metadata(source, || self.file_system.rename_file(source, destination))?;
        self.reserve.find_file(source).refill()
    }

    fn exchange_files(&self, first: &Path, second: &Path) -> io::Result<()> {
        self.change_metadata(first, || self.file_system.exchange_files(first, second))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.change_metadata(path, || self.file_system.create_directory(path))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.file_system.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.file_system.sync_directory(path)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        self.file_system.lock_directory(path)
    }

    /// Of the store's fullest volume, because the log cannot be cleaned without a checkpoint. A follower cleans nothing.
    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        if let Some(vote_bytes) = self.follower_vote_bytes {
            return self.reserve.find_file(path).measure_usable_bytes(vote_bytes);
        }
        self.reserve.measure_usable_bytes().map_err(io::Error::other)
    }

    fn count_free_inodes(&self, path: &Path) -> io::Result<Option<u64>> {
        self.reserve.find_file(path).inodes.count_usable_inodes()
    }

    fn is_hard_linked(&self, path: &Path) -> bool {
        self.file_system.is_hard_linked(path)
    }

    fn get_volume_id(&self, path: &Path) -> io::Result<u64> {
        self.file_system.get_volume_id(path)
    }

    fn owns_all_blocks(&self, path: &Path) -> io::Result<bool> {
        self.file_system.owns_all_blocks(path)
    }

    fn get_max_cached_file_count(&self) -> usize {
        self.file_system.get_max_cached_file_count()
    }

    fn take_missed_read(&self) -> Option<MissedRead> {
        self.file_system.take_missed_read()
    }

    fn count_pending_reads(&self) -> usize {
        self.file_system.count_pending_reads()
    }
}

struct ReservedFile {
    file: Arc<dyn File>,
    reserve_file: Arc<ReserveFile>,
    kept_bytes: u64,
}

impl ReservedFile {
    fn extend_to(&self, end_offset: u64, operation: impl Fn() -> io::Result<()>) -> io::Result<()> {
        self.reserve_file.run_with_space(self.kept_bytes, operation, || {
            Ok(end_offset.saturating_sub(self.file.get_length()?))
        })
    }
}

impl File for ReservedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()> {
        self.file.read_at(buffer, offset, mode)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (end_offset, write) = (offset + bytes.len() as u64, || self.file.write_at(bytes, offset));
        match write() {
            // An allocation takes the reserve's space at once. A write would leave it free while it copies.
            Err(error) if is_storage_full(&error) => {
                self.allocate(end_offset)?;
                self.extend_to(end_offset, write)
            }
            result => result,
        }
    }

    /// Never repeated: after a failure, the pages may count as clean.
    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn start_write_back(&self, range: Range<u64>) {
        self.file.start_write_back(range);
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.extend_to(length, || self.file.allocate(length))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.file.drop_cache()
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        self.file.prefetch_range(offset, length);
    }
}
