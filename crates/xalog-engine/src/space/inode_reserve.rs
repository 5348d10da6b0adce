//! Empty files that hold inodes for new segments, tables and manifests on a volume that has no other.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use xalog_log::{is_resource_exhausted, is_storage_full};
use xalog_platform::file_system::FileSystem;

pub const INODE_RESERVE_DIRECTORY_NAME: &str = "reserve.inodes";
/// Half are for spare segments, and half for checkpoints, cleaning and merges.
pub const RESERVED_INODE_COUNT: u64 = 64;
/// The second half.
pub const BACKGROUND_INODE_COUNT: u64 = RESERVED_INODE_COUNT / 2;
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// For a whole operation, because another process may take each released inode.
const MAX_RELEASE_POLL_COUNT: u32 = 100;

pub struct InodeReserve {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    /// The files are named by their numbers. Those below `RESERVED_INODE_COUNT - missing_count` exist.
    missing_count: AtomicU64,
    /// The volume's free inodes when files were last missing. A lack of blocks can leave some.
    free_count: AtomicU64,
    /// Until then, `missing_count` assumes that all files exist, so that a write can try each.
    is_loaded: AtomicBool,
    change_lock: Mutex<()>,
}

impl InodeReserve {
    pub fn new(file_system: Arc<dyn FileSystem>, parent: &Path) -> Self {
        let directory = parent.join(INODE_RESERVE_DIRECTORY_NAME);
        Self {
            file_system,
            directory,
            missing_count: AtomicU64::new(0),
            free_count: AtomicU64::new(0),
            is_loaded: AtomicBool::new(false),
            change_lock: Mutex::new(()),
        }
    }

    /// `None` if the volume has no limit.
    fn count_free_inodes(&self) -> io::Result<Option<u64>> {
        self.file_system.count_free_inodes(self.directory.parent().expect("it was joined to its parent"))
    }

    /// The free inodes and the files of the reserve, or `None` if the volume has no limit.
    pub fn count_usable_inodes(&self) -> io::Result<Option<u64>> {
        let _guard = self.change_lock.lock();
        let file_count =
            if self.is_loaded.load(Relaxed) { RESERVED_INODE_COUNT - self.get_missing_count() } else { 0 };
        Ok(self.count_free_inodes()?.map(|free_count| free_count.saturating_add(file_count)))
    }

    fn get_path(&self, number: u64) -> PathBuf {
        self.directory.join(number.to_string())
    }

    fn get_missing_count(&self) -> u64 {
        self.missing_count.load(Relaxed)
    }

    /// The missing files for which the volume has no free inode either.
    pub fn get_shortfall(&self) -> u64 {
        self.get_missing_count().saturating_sub(self.free_count.load(Relaxed))
    }

    /// Adopts the existing files. Deleting one that a copy shares would free no inode, so it is replaced.
    pub fn load(&self) -> io::Result<()> {
        if self.count_free_inodes()?.is_none() {
            return Ok(());
        }
        let _guard = self.change_lock.lock();
        let names = match self.file_system.list_directory(&self.directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let is_usable = |number: &u64| {
            names.contains(&number.to_string()) && !self.file_system.is_hard_linked(&self.get_path(*number))
        };
        let file_count = (0..RESERVED_INODE_COUNT).take_while(is_usable).count() as u64;
        self.missing_count.store(RESERVED_INODE_COUNT - file_count, Relaxed);
        self.is_loaded.store(true, Relaxed);
        Ok(())
    }

    /// Creates the missing files, as far as the volume permits.
    pub fn refill(&self) -> io::Result<()> {
        if self.get_missing_count() == 0 {
            return Ok(());
        }
        let _guard = self.change_lock.lock();
        let create_files = || {
            while self.get_missing_count() > 0 && self.count_free_inodes()? != Some(0) {
                let path = self.get_path(RESERVED_INODE_COUNT - self.get_missing_count());
                match self.file_system.create_file(&path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {
                        self.file_system.create_directory(&self.directory)?;
                        self.missing_count.store(RESERVED_INODE_COUNT, Relaxed);
                    }
                    result => result.map(|_| self.missing_count.fetch_sub(1, Relaxed)).map(drop)?,
                }
            }
            Ok(())
        };
        // The monitor tries again.
        create_files().or_else(|error| {
            if is_storage_full(&error) || is_resource_exhausted(&error) { Ok(()) } else { Err(error) }
        })?;
        self.free_count.store(self.count_free_inodes()?.unwrap_or(u64::MAX), Relaxed);
        Ok(())
    }

    /// Returns false, without any effect, if the file is missing or the directory of `new_path` cannot take it.
    fn move_file(&self, reserved_path: &Path, new_path: &Path) -> io::Result<bool> {
        match self.file_system.rename_file(reserved_path, new_path) {
            Err(error)
                if is_storage_full(&error)
                    || matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::CrossesDevices) =>
            {
                return Ok(false);
            }
            result => result?,
        }
        // A power loss must not restore the old name of a file with data, which a refill would truncate.
        self.file_system.sync_directory(&self.directory).map_err(io::Error::other)?;
        Ok(true)
    }

    /// Repeats `operation` while it fails for lack of space, no inode is free, and the reserve has one.
    ///
    /// If `operation` creates or truncates the file `new_path`, a reserved file is renamed to that path. Its inode is
    /// then never free, so no other process can take it.
    pub fn run_with_inode<T>(
        &self,
        new_path: Option<&Path>,
        operation: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        let is_refused = |result: &io::Result<T>| result.as_ref().is_err_and(is_storage_full);
        let result = operation();
        if !is_refused(&result) || self.count_free_inodes()? != Some(0) {
            return result;
        }
        let (_guard, mut result) = (self.change_lock.lock(), operation());
        let mut remaining_poll_count = MAX_RELEASE_POLL_COUNT;
        while is_refused(&result)
            && self.get_missing_count() < RESERVED_INODE_COUNT
            && self.count_free_inodes()? == Some(0)
        {
            self.free_count.store(0, Relaxed);
            let number = RESERVED_INODE_COUNT - 1 - self.missing_count.fetch_add(1, Relaxed);
            let reserved_path = self.get_path(number);
            if let Some(new_path) = new_path
                && self.move_file(&reserved_path, new_path)?
            {
                return operation();
            }
            match self.file_system.remove_file(&reserved_path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
            // XFS frees an unlinked inode in the background. Without this wait, one operation deletes many files.
            loop {
                let is_released = self.count_free_inodes()? != Some(0);
                result = operation();
                if !is_refused(&result) || is_released || remaining_poll_count == 0 {
                    break;
                }
                remaining_poll_count -= 1;
                thread::sleep(RELEASE_POLL_INTERVAL);
            }
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use xalog_platform::simulated_disk::{Fault, IoKind, SimulatedDisk};

    use super::*;

    #[test]
    fn a_renamed_file_is_not_used_until_the_removal_of_its_old_name_is_durable() {
        let disk = SimulatedDisk::new(1);
        let (file_system, path) = (disk.get_file_system(), Path::new("/data/new"));
        file_system.create_directory(Path::new("/data")).unwrap();
        disk.set_max_file_count(RESERVED_INODE_COUNT);
        let reserve = InodeReserve::new(file_system.clone(), Path::new("/data"));
        reserve.load().and_then(|()| reserve.refill()).unwrap();
        disk.schedule_fault(Fault::fail_next(IoKind::SyncDirectory, "/data"));
        assert!(reserve.run_with_inode(Some(path), || file_system.create_file(path)).is_err());
        assert_eq!(disk.take_injected_faults().len(), 1);
    }

    #[test]
    fn an_operation_deletes_one_file_if_its_inode_is_released_late() {
        let disk = SimulatedDisk::new(1);
        let (file_system, directory) = (disk.get_file_system(), Path::new("/data"));
        file_system.create_directory(directory).unwrap();
        disk.set_max_file_count(RESERVED_INODE_COUNT);
        let reserve = InodeReserve::new(file_system.clone(), directory);
        reserve.load().and_then(|()| reserve.refill()).unwrap();
        // An open handle keeps the inode of an unlinked file allocated.
        let open_file = |number| file_system.open_for_reading(&reserve.get_path(number)).unwrap();
        let handles = RefCell::new(Vec::from_iter((0..RESERVED_INODE_COUNT).map(open_file)));
        let attempt_count = Cell::new(0);
        let create_file = || {
            if attempt_count.replace(attempt_count.get() + 1) == 10 {
                handles.borrow_mut().clear();
            }
            file_system.create_file(&directory.join("new"))
        };
        reserve.run_with_inode(None, create_file).unwrap();
        assert_eq!(reserve.get_missing_count(), 1);
    }
}
