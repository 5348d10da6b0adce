//! The only path to the disk, so that a simulated disk can replace it.

use std::{
    any::Any,
    fs::{self, OpenOptions},
    io::{self, IoSliceMut},
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    },
    path::Path,
    sync::Arc,
};

use rustix::{
    fs::{Advice, AtFlags, CWD, FallocateFlags, Mode, OFlags, RenameFlags, ResolveFlags, StatxFlags},
    io::{Errno, ReadWriteFlags},
    process::{Resource, getrlimit},
};

pub use crate::random_access_file::{DirectRead, LoadedRange, MissedRead, with_loaded_ranges};
use crate::{
    descriptor_wait::{open_with_retries, wait_for_descriptor},
    random_access_file::{self, RandomAccessFile},
};

/// The page cache makes a folio as large as the write that creates it, and every later sync of one
/// block in it walks the whole folio.
const MAX_WRITE_SIZE: usize = 64 << 10;
/// Beside a busy log, background work sends its output to the device in pieces of this size, so that
/// a log sync queues behind little of it. See `journal/log-writes.md`.
pub const SMALL_WRITE_SIZE: usize = 128 << 10;
/// A file system may discard the blocks that it frees, and log syncs wait for each discard; see
/// `journal/background-cpu.md`.
const MAX_FREED_SIZE: u64 = 2 << 20;
/// Segments and index tables each take one in this many file descriptors, and their direct reads together half as
/// many. Connections take half of all.
const FILE_DESCRIPTOR_DIVISOR: u64 = 8;
/// The segments of 12 TB. An open file takes about 1.5 KiB of kernel memory, with its inode.
const MAX_CACHED_FILE_COUNT: usize = 1 << 18;
/// The unit of `st_blocks`.
const STAT_BLOCK_SIZE: u64 = 512;

/// Whether a read may wait for the device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    Blocking,
    /// Fails with [`io::ErrorKind::WouldBlock`] unless the data is in memory.
    CachedOnly,
}

/// An open file. Writes and length changes are volatile until [`File::sync`] returns.
pub trait File: Send + Sync {
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()>;
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// `fdatasync`. After a failure, cached pages may differ from the device.
    fn sync(&self) -> io::Result<()>;
    /// Hints that the bytes up to `range.end` are final, and may go to the device now. Does not wait, and
    /// leaves any error to the next [`File::sync`].
    fn start_write_back(&self, _range: Range<u64>) {}
    /// Extends the file to at least `length` bytes and reserves the space of the added ones. After a failure
    /// the file may have grown by a part of them, as on ext4, or by none, as on XFS.
    fn allocate(&self, length: u64) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    /// Evicts the file's clean pages, so that later reads come from the device.
    fn drop_cache(&self) -> io::Result<()>;
    /// Hints that `length` bytes at `offset` will be read soon. Does not wait for the device.
    fn prefetch_range(&self, _offset: u64, _length: u64) {}
    /// [`Self::prefetch_range`] for bytes that should evict nothing from the page cache. If that lacks them, and
    /// is full or they are many, returns the read that loads them instead.
    fn plan_direct_read(&self, offset: u64, length: usize) -> Option<DirectRead> {
        self.prefetch_range(offset, length as u64);
        None
    }
}

/// Creations, renames and removals are volatile until their directory is synced.
pub trait FileSystem: Send + Sync {
    /// Creates an empty file for reading and writing, in place of any existing one. Other hard links of
    /// that file keep its contents.
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Opens a file for reads at random offsets, without read-ahead.
    fn open_for_reading(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// [`Self::open_for_reading`], or `None` if that would fail or wait for the device.
    fn open_if_cached(&self, _path: &Path) -> Option<Arc<dyn File>> {
        None
    }
    /// For a file that a cache of descriptors lacks. Another thread would cost far more than the open.
    fn open_in_mode(&self, path: &Path, mode: ReadMode) -> io::Result<Arc<dyn File>> {
        match mode {
            ReadMode::Blocking => self.open_for_reading(path),
            ReadMode::CachedOnly => self.open_if_cached(path).ok_or(io::ErrorKind::WouldBlock.into()),
        }
    }
    /// Opens an existing file for reading and writing.
    fn open_for_writing(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Handles that are still open may no longer read the contents.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Shortens a file to `length` bytes. Its space is reused only once that is durable.
    fn truncate_file(&self, path: &Path, length: u64) -> io::Result<()>;
    /// Atomically replaces `destination`. If `source` is in another directory of the volume, a power loss may
    /// leave neither name until both directories are synced.
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;
    /// Atomically swaps two names in one directory, or fails with [`io::ErrorKind::Unsupported`].
    fn exchange_files(&self, _first: &Path, _second: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Durably creates the directory and its missing ancestors. It may already exist.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the names of the entries, in any order.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Locks the directory until the guard is dropped, or fails with [`io::ErrorKind::WouldBlock`].
    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>>;
    /// Returns the free bytes of the volume that holds `path`.
    fn get_available_bytes(&self, path: &Path) -> io::Result<u64>;
    /// Of the volume that holds `path`. `None` if it has no limit.
    fn count_free_inodes(&self, _path: &Path) -> io::Result<Option<u64>> {
        Ok(None)
    }
    /// Whether the file exists and has another name, under which a write would be visible too. True if
    /// that cannot be determined.
    fn is_hard_linked(&self, _path: &Path) -> bool {
        false
    }
    /// Equal for two paths if they share their free space. Follows symbolic links.
    fn get_volume_id(&self, _path: &Path) -> io::Result<u64> {
        Ok(0)
    }
    /// Whether shortening the file would free as many bytes. In a copy they may be holes, or be shared
    /// with the original.
    fn owns_all_blocks(&self, _path: &Path) -> io::Result<bool> {
        Ok(true)
    }
    /// The most files that one cache may keep open, so that other opens do not fail.
    fn get_max_cached_file_count(&self) -> usize {
        MAX_CACHED_FILE_COUNT
    }
    /// Takes this thread's latest read that failed in [`ReadMode::CachedOnly`].
    fn take_missed_read(&self) -> Option<MissedRead> {
        None
    }
    /// The number of such reads that are taken and not yet loaded.
    fn count_pending_reads(&self) -> usize {
        0
    }
}

/// The operating system's file system.
pub struct OsFileSystem;

struct DirectoryLock(fs::File);

impl Drop for DirectoryLock {
    /// Closing is not enough: a child that another thread has forked shares the lock until it executes.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl File for fs::File {
    fn read_at(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()> {
        if mode == ReadMode::Blocking {
            return self.read_exact_at(buffer, offset);
        }
        let length = buffer.len();
        match rustix::io::preadv2(self, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
            Ok(read_count) if read_count == length => Ok(()),
            Ok(_) | Err(Errno::AGAIN) => Err(Errno::AGAIN.into()),
            // Without an error code, because loading the range would not make the next attempt succeed.
            Err(Errno::OPNOTSUPP | Errno::INTR) => Err(io::ErrorKind::WouldBlock.into()),
            Err(error) => Err(error.into()),
        }
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut chunks = (offset..).step_by(MAX_WRITE_SIZE).zip(bytes.chunks(MAX_WRITE_SIZE));
        chunks.try_for_each(|(offset, chunk)| self.write_all_at(chunk, offset))
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn start_write_back(&self, range: Range<u64>) {
        // The last folio waits for the next call, because a later write may change it.
        let [start, end] = [range.start, range.end].map(|offset| offset - offset % MAX_WRITE_SIZE as u64);
        if start < end {
            // Without a `WAIT` flag, the call leaves the device's errors to the next sync.
            // SAFETY: the call takes no pointer.
            unsafe {
                libc::sync_file_range(
                    self.as_raw_fd(),
                    start as _,
                    (end - start) as _,
                    libc::SYNC_FILE_RANGE_WRITE,
                )
            };
        }
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        // XFS needs free space for the whole range, even for the blocks that the file already has.
        let offset = self.get_length()?;
        if offset < length {
            rustix::fs::fallocate(self, FallocateFlags::empty(), offset, length - offset)?;
        }
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        // Since Linux 6.13, a query of the timestamps makes the next write update the inode, and the next write of every
        // other file too; see `journal/group-limits.md`. A seccomp filter may deny `statx`.
        match rustix::fs::statx(self, "", AtFlags::EMPTY_PATH, StatxFlags::SIZE) {
            Ok(status) => Ok(status.stx_size),
            Err(_) => Ok(self.metadata()?.len()),
        }
    }

    fn drop_cache(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(self, 0, None, Advice::DontNeed)?)
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        // The read itself reports any error.
        let _ = rustix::fs::fadvise(self, offset, length.try_into().ok(), Advice::WillNeed);
    }
}

/// Returns bytes. While another process's allocation is failing, XFS can report a negative `block_count`.
fn convert_free_blocks(block_count: u64, block_size: u64) -> u64 {
    block_count.cast_signed().saturating_mul(block_size.cast_signed()).max(0).cast_unsigned()
}

fn shorten_gradually(file: &fs::File, length: u64) -> io::Result<()> {
    let intermediate_lengths = (length..file.metadata()?.len()).step_by(MAX_FREED_SIZE as usize).skip(1);
    let lengths: Vec<u64> = [length].into_iter().chain(intermediate_lengths).collect();
    lengths.into_iter().rev().try_for_each(|length| file.set_len(length))
}

impl FileSystem for OsFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        if self.is_hard_linked(path) {
            fs::remove_file(path)?;
        }
        let mut options = OpenOptions::new();
        // Other users get no access, whatever the umask of the program that embeds a coordinator.
        options.read(true).write(true).create(true).truncate(true).mode(0o660);
        let open_file = || open_with_retries(&options, path);
        let file = open_file().or_else(|error| {
            // Another account's file can be replaced, but not overwritten.
            let was_removed =
                error.kind() == io::ErrorKind::PermissionDenied && fs::remove_file(path).is_ok();
            if was_removed { open_file() } else { Err(error) }
        });
        Ok(Arc::new(file?))
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(RandomAccessFile::new(fs::File::open(path)?)))
    }

    fn open_if_cached(&self, path: &Path) -> Option<Arc<dyn File>> {
        // Linux before 5.12 refuses the flag.
        let file = rustix::fs::openat2(
            CWD,
            path,
            OFlags::RDONLY | OFlags::CLOEXEC,
            Mode::empty(),
            ResolveFlags::CACHED,
        );
        Some(Arc::new(RandomAccessFile::new(file.ok()?.into())))
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(open_with_retries(OpenOptions::new().read(true).write(true), path)?))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let is_large = fs::symlink_metadata(path)?.len() > MAX_FREED_SIZE;
        let file = is_large.then(|| OpenOptions::new().write(true).open(path).ok()).flatten();
        fs::remove_file(path)?;
        // Another name may keep the contents.
        if let Some(file) = file.filter(|file| file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)) {
            // Without the sync, a power loss could restore the name of a shortened file. The kernel reports a
            // failed sync once, so a later one would not show it. Even ENOSPC must not read as "no effect".
            self.sync_directory(&path.with_file_name(".")).map_err(io::Error::other)?;
            // After an error, closing the file frees the rest at once.
            let _ = shorten_gradually(&file, 0);
        }
        Ok(())
    }

    fn truncate_file(&self, path: &Path, length: u64) -> io::Result<()> {
        shorten_gradually(&open_with_retries(OpenOptions::new().write(true), path)?, length)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(source, destination)
    }

    fn exchange_files(&self, first: &Path, second: &Path) -> io::Result<()> {
        match rustix::fs::renameat_with(CWD, first, CWD, second, RenameFlags::EXCHANGE) {
            Err(Errno::INVAL | Errno::NOSYS) => Err(io::ErrorKind::Unsupported.into()),
            result => Ok(result?),
        }
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::DirBuilder::new().recursive(true).mode(0o770).create(&path)?;
        // The parent is synced even if `path` exists: its creator may have crashed before the sync.
        path.ancestors().skip(1).take(missing_count.max(1)).try_for_each(|parent| self.sync_directory(parent))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        wait_for_descriptor(path, || fs::read_dir(path))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        open_with_retries(OpenOptions::new().read(true), path)?.sync_all()
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        let directory = fs::File::open(path)?;
        directory.try_lock()?;
        Ok(Box::new(DirectoryLock(directory)))
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(path)?;
        Ok(convert_free_blocks(statistics.f_bavail, statistics.f_frsize))
    }

    fn count_free_inodes(&self, path: &Path) -> io::Result<Option<u64>> {
        let statistics = rustix::fs::statvfs(path)?;
        Ok((statistics.f_files > 0).then_some(statistics.f_favail))
    }

    fn get_volume_id(&self, path: &Path) -> io::Result<u64> {
        Ok(fs::metadata(path)?.dev())
    }

    fn owns_all_blocks(&self, path: &Path) -> io::Result<bool> {
        let metadata = fs::metadata(path)?;
        Ok(metadata.nlink() == 1 && metadata.blocks() * STAT_BLOCK_SIZE >= metadata.len())
    }

    fn is_hard_linked(&self, path: &Path) -> bool {
        // Since Linux 6.13, a query of the timestamps makes the next write update the inode.
        match rustix::fs::statx(CWD, path, AtFlags::empty(), StatxFlags::NLINK) {
            Ok(status) => status.stx_nlink > 1,
            Err(Errno::NOENT) => false,
            Err(_) => fs::metadata(path).map_or_else(
                |error| error.kind() != io::ErrorKind::NotFound,
                |metadata| metadata.nlink() > 1,
            ),
        }
    }

    fn get_max_cached_file_count(&self) -> usize {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        MAX_CACHED_FILE_COUNT.min((descriptor_limit / FILE_DESCRIPTOR_DIVISOR) as usize)
    }

    fn take_missed_read(&self) -> Option<MissedRead> {
        random_access_file::take_missed_read()
    }

    fn count_pending_reads(&self) -> usize {
        random_access_file::count_pending_reads()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_negative_count_of_free_blocks_means_a_full_volume() {
        assert_eq!(
            [3, 0, -256i64].map(|count| convert_free_blocks(count.cast_unsigned(), 4096)),
            [12_288, 0, 0]
        );
    }

    #[test]
    fn a_large_file_is_emptied_only_by_the_removal_of_its_last_name() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link] = ["file", "link"].map(|name| directory.path().join(name));
        let file = OsFileSystem.create_file(&path).unwrap();
        file.write_at(b"end", 5 * MAX_FREED_SIZE).unwrap();
        OsFileSystem.truncate_file(&path, 2 * MAX_FREED_SIZE + 7).unwrap();
        fs::hard_link(&path, &link).unwrap();
        OsFileSystem.remove_file(&path).unwrap();
        assert_eq!((path.exists(), file.get_length().unwrap()), (false, 2 * MAX_FREED_SIZE + 7));
        OsFileSystem.remove_file(&link).unwrap();
        assert_eq!((link.exists(), file.get_length().unwrap()), (false, 0));
        assert_eq!(OsFileSystem.remove_file(&link).unwrap_err().kind(), io::ErrorKind::NotFound);
    }

    #[test]
    fn creating_a_file_leaves_other_hard_links_of_its_path_unchanged() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link] = ["file", "link"].map(|name| directory.path().join(name));
        fs::write(&path, "old").unwrap();
        fs::hard_link(&path, &link).unwrap();
        OsFileSystem.create_file(&path).unwrap().write_at(b"new", 0).unwrap();
        assert_eq!([path, link].map(|path| fs::read_to_string(path).unwrap()), ["new", "old"]);
    }

    #[test]
    fn a_dropped_lock_is_free_although_its_descriptor_has_a_copy() {
        let directory = tempfile::tempdir().unwrap();
        let lock = OsFileSystem.lock_directory(directory.path()).unwrap();
        let _copy = lock.downcast_ref::<DirectoryLock>().unwrap().0.try_clone().unwrap();
        assert!(OsFileSystem.lock_directory(directory.path()).is_err());
        drop(lock);
        OsFileSystem.lock_directory(directory.path()).unwrap();
    }
}
