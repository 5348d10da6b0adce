//! Keeps a process from using another directory that has taken the path of one of its own.
//!
//! A lock belongs to an inode, but files are named by their paths. After `mv data old; mv new data`, the process would
//! otherwise write its manifest into `new`, whose next start then deletes the segments that it does not list.

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use parking_lot::RwLock;

use crate::file_system::{File, FileSystem, MissedRead, OsFileSystem};

/// The device and the inode.
type FileId = (u64, u64);

fn read_file_id(path: &Path) -> io::Result<FileId> {
    fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino()))
}

/// The operating system's file system, for the files of one store or decision log. Once it finds that a directory
/// which it has locked is gone, or that one which it has listed or created is replaced, it opens, lists and changes no path any more.
#[derive(Default)]
pub struct LockCheckingFileSystem {
    directories: RwLock<BTreeMap<PathBuf, FileId>>,
    locked_paths: RwLock<BTreeSet<PathBuf>>,
    /// Permanent, because a caller may take the error for damage, and try to repair the other directory.
    replaced_path: OnceLock<PathBuf>,
}

impl LockCheckingFileSystem {
    /// Checks only the directories that contain `path`, so that a stalled volume delays no other.
    fn check_path(&self, path: &Path) -> io::Result<OsFileSystem> {
        for ancestor in path.ancestors() {
            let Some(expected_id) = self.directories.read().get(ancestor).copied() else { continue };
            match read_file_id(ancestor) {
                Ok(file_id) if file_id == expected_id => {}
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                // Derived files may be deleted. The entry stays, because this may be the middle of a swap.
                Err(_) if !self.locked_paths.read().contains(ancestor) => {}
                _ => _ = self.replaced_path.set(ancestor.into()),
            }
        }
        match self.replaced_path.get() {
            // Not `NotFound`, which callers take for the absence of their file.
            Some(path) => Err(io::Error::other(format!("{path:?} was moved or replaced while in use"))),
            None => Ok(OsFileSystem),
        }
    }

    fn record_directory(&self, path: &Path) -> io::Result<()> {
        let file_id = read_file_id(path)?;
        self.directories.write().entry(path.into()).or_insert(file_id);
        Ok(())
    }
}

impl FileSystem for LockCheckingFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.check_path(path)?.create_file(path)
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.check_path(path)?.open_for_reading(path)
    }

    fn open_if_cached(&self, path: &Path) -> Option<Arc<dyn File>> {
        self.check_path(path).ok()?.open_if_cached(path)
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.check_path(path)?.open_for_writing(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.check_path(path)?.remove_file(path)
    }

    fn truncate_file(&self, path: &Path, length: u64) -> io::Result<()> {
        self.check_path(path)?.truncate_file(path, length)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.check_path(source).and(self.check_path(destination))?.rename_file(source, destination)
    }

    fn exchange_files(&self, first: &Path, second: &Path) -> io::Result<()> {
        self.check_path(first)?.exchange_files(first, second)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let file_system = self.check_path(path)?;
        // A directory that this process creates again is its own.
        for ancestor in path.ancestors().take_while(|ancestor| matches!(ancestor.try_exists(), Ok(false))) {
            self.directories.write().remove(ancestor);
        }
        file_system.create_directory(path)?;
        self.record_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let names = self.check_path(path)?.list_directory(path)?;
        self.record_directory(path).map(|()| names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.check_path(path)?.sync_directory(path)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        let lock = self.check_path(path)?.lock_directory(path)?;
        self.locked_paths.write().insert(path.into());
        self.record_directory(path).map(|()| lock)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_path_is_changed_after_the_swap_of_a_listed_or_formerly_locked_directory() {
        for is_locked in [false, true] {
            let (root, file_system) = (tempfile::tempdir().unwrap(), LockCheckingFileSystem::default());
            let [path, old, new] = ["path", "old", "new"].map(|name| root.path().join(name));
            fs::create_dir(&path).and_then(|()| fs::create_dir(&new)).unwrap();
            match is_locked {
                true => drop(file_system.lock_directory(&path).unwrap()),
                false => drop(file_system.list_directory(&path).unwrap()),
            }
            file_system.create_file(&path.join("first")).unwrap();

            fs::rename(&path, &old).and_then(|()| fs::rename(&new, &path)).unwrap();
            for file_path in [path.join("second"), root.path().join("third")] {
                let error = file_system.create_file(&file_path).err().expect("the file was created");
                assert!(error.to_string().contains("was moved or replaced"), "{error}");
                assert!(!file_path.exists());
            }
        }
    }

    #[test]
    fn a_deleted_directory_that_was_only_listed_can_be_created_again() {
        let (root, file_system) = (tempfile::tempdir().unwrap(), LockCheckingFileSystem::default());
        let path = root.path().join("index");
        fs::create_dir(&path).unwrap();
        file_system.list_directory(&path).unwrap();
        // Prevents the reuse of the inode.
        let _handle = fs::File::open(&path).unwrap();
        fs::remove_dir(&path).unwrap();
        assert_eq!(file_system.list_directory(&path).unwrap_err().kind(), io::ErrorKind::NotFound);
        file_system.create_directory(&path).unwrap();
        file_system.create_file(&path.join("table")).unwrap();
    }
}
