//! Keeps a process from using another directory that has taken the path of one that it has locked.
//!
//! A lock belongs to an inode, but files are named by their paths. After `mv data old; mv new data`, the process would
//! otherwise write its manifest into `new`, whose next start then deletes the segments that it does not list.

use std::{
    any::Any,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use parking_lot::RwLock;

use crate::file_system::{File, FileSystem, MissedRead, OsFileSystem};

struct LockedDirectory {
    path: PathBuf,
    /// The device and the inode. The lock's descriptor prevents their reuse.
    file_id: (u64, u64),
}

fn read_file_id(path: &Path) -> io::Result<(u64, u64)> {
    fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino()))
}

/// The operating system's file system, for the files of one store or decision log. Opening, listing or changing
/// a path fails while a directory that it has locked is no longer at its own path.
#[derive(Default)]
pub struct LockCheckingFileSystem(RwLock<Vec<Weak<LockedDirectory>>>);

impl LockCheckingFileSystem {
    fn check_locks(&self) -> io::Result<OsFileSystem> {
        for directory in self.0.read().iter().filter_map(Weak::upgrade) {
            match read_file_id(&directory.path) {
                Ok(file_id) if file_id == directory.file_id => {}
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                // Not `NotFound`, which callers take for the absence of their file.
                _ => {
                    let path = &directory.path;
                    return Err(io::Error::other(format!("{path:?} was moved or replaced while in use")));
                }
            }
        }
        Ok(OsFileSystem)
    }
}

impl FileSystem for LockCheckingFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.check_locks()?.create_file(path)
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.check_locks()?.open_for_reading(path)
    }

    fn open_if_cached(&self, path: &Path) -> Option<Arc<dyn File>> {
        self.check_locks().ok()?.open_if_cached(path)
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.check_locks()?.open_for_writing(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.check_locks()?.remove_file(path)
    }

    fn truncate_file(&self, path: &Path, length: u64) -> io::Result<()> {
        self.check_locks()?.truncate_file(path, length)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.check_locks()?.rename_file(source, destination)
    }

    fn exchange_files(&self, first: &Path, second: &Path) -> io::Result<()> {
        self.check_locks()?.exchange_files(first, second)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.check_locks()?.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.check_locks()?.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.check_locks()?.sync_directory(path)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        let lock = self.check_locks()?.lock_directory(path)?;
        let directory = Arc::new(LockedDirectory { path: path.into(), file_id: read_file_id(path)? });
        let mut directories = self.0.write();
        directories.retain(|directory| directory.strong_count() > 0);
        directories.push(Arc::downgrade(&directory));
        // The lock is outside the `Arc`, so that a concurrent check cannot delay its release.
        Ok(Box::new((directory, lock)))
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        OsFileSystem.get_available_bytes(path)
    }

    fn count_free_inodes(&self, path: &Path) -> io::Result<Option<u64>> {
        OsFileSystem.count_free_inodes(path)
    }

    fn is_hard_linked(&self, path: &Path) -> bool {
        OsFileSystem.is_hard_linked(path)
    }

    fn get_volume_id(&self, path: &Path) -> io::Result<u64> {
        OsFileSystem.get_volume_id(path)
    }

    fn owns_all_blocks(&self, path: &Path) -> io::Result<bool> {
        OsFileSystem.owns_all_blocks(path)
    }

    fn get_max_cached_file_count(&self) -> usize {
        OsFileSystem.get_max_cached_file_count()
    }

    fn take_missed_read(&self) -> Option<MissedRead> {
        OsFileSystem.take_missed_read()
    }

    fn count_pending_reads(&self) -> usize {
        OsFileSystem.count_pending_reads()
    }
}
