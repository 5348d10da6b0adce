//! Files that hold disk space for checkpoints, cleaning and decisions on a full volume.
//!
//! Whatever filled the volume may still be writing. So a file shrinks only by what one failed write
//! needs, just before that write is repeated, and it takes back the space of each removed file.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use xalog_log::{IoAction, IoContext, LogError, batch::BLOCK_SIZE, is_resource_exhausted, is_storage_full};
use xalog_platform::file_system::FileSystem;

use super::inode_reserve::InodeReserve;

pub const RESERVE_FILE_NAME: &str = "reserve";
/// Covers a file system's metadata for one write.
const METADATA_BYTES: u64 = 16 << 10;

/// One [`ReserveFile`] of the whole size on each volume of the store. Every figure is that of the worst one.
pub struct Reserve {
    files: Vec<Arc<ReserveFile>>,
    /// Each subdirectory of the store, with the index of its volume in `files`.
    subdirectories: Vec<(PathBuf, usize)>,
}

impl Reserve {
    /// Each of `subdirectory_names` may be a link to another volume, or a mount point. Changes nothing.
    pub fn new(
        file_system: &Arc<dyn FileSystem>,
        data_directory: &Path,
        subdirectory_names: &[&str],
    ) -> Self {
        // Opening the store reports a directory that cannot be inspected, or creates it on this volume.
        let data_volume_id = file_system.get_volume_id(data_directory).unwrap_or_default();
        let (mut volume_ids, mut files, mut subdirectories) = (Vec::new(), Vec::new(), Vec::new());
        for subdirectory in subdirectory_names.iter().map(|name| data_directory.join(name)) {
            let volume_id = file_system.get_volume_id(&subdirectory).unwrap_or(data_volume_id);
            let index = volume_ids.iter().position(|id| *id == volume_id).unwrap_or(files.len());
            if index == files.len() {
                let directory = if volume_id == data_volume_id { data_directory } else { &subdirectory };
                files.push(Arc::new(ReserveFile::new(file_system.clone(), directory)));
                volume_ids.push(volume_id);
            }
            subdirectories.push((subdirectory, index));
        }
        Self { files, subdirectories }
    }

    /// Adopts the existing files. The caller must hold the store's lock.
    pub fn load_files(&self) -> Result<(), LogError> {
        self.files.iter().try_for_each(|file| file.load().with_path(IoAction::Open, &file.path))
    }

    /// The file on the volume of `path`.
    pub(super) fn find_file(&self, path: &Path) -> &Arc<ReserveFile> {
        let entry = self.subdirectories.iter().find(|(subdirectory, _)| path.starts_with(subdirectory));
        &self.files[entry.map_or(0, |(_, index)| *index)]
    }

    pub(super) fn get_length(&self) -> u64 {
        self.files.iter().map(|file| file.get_length()).min().unwrap_or(0)
    }

    pub(super) fn get_target_length(&self) -> u64 {
        self.files.iter().map(|file| file.target_length.load(Ordering::Relaxed)).max().unwrap_or(0)
    }

    /// The next [`Self::refill_to`] shortens the files.
    pub(super) fn lower_target_to(&self, length: u64) {
        for file in &self.files {
            file.covered_write_bytes.store(0, Ordering::Relaxed);
            file.target_length.fetch_min(length, Ordering::Relaxed);
        }
    }

    /// Notices files that another process has deleted or shortened.
    pub(super) fn check_files(&self) {
        for file in &self.files {
            if let Some(_guard) = file.change_lock.try_lock() {
                file.update_length();
            }
        }
    }

    pub(super) fn get_missing_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.get_missing_bytes()).max().unwrap_or(0)
    }

    pub(super) fn get_missing_inode_count(&self) -> u64 {
        self.files.iter().map(|file| file.inodes.get_shortfall()).max().unwrap_or(0)
    }

    pub(super) fn get_covered_write_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.covered_write_bytes.load(Ordering::Relaxed)).min().unwrap_or(0)
    }

    /// The free space without the reserve.
    pub(super) fn measure_free_bytes(&self) -> Result<u64, LogError> {
        self.measure_minimum(ReserveFile::measure_free_bytes)
    }

    /// The free space and the reserve.
    pub(super) fn measure_usable_bytes(&self) -> Result<u64, LogError> {
        self.measure_minimum(|file| file.measure_usable_bytes(0))
    }

    fn measure_minimum(&self, measure: fn(&ReserveFile) -> io::Result<u64>) -> Result<u64, LogError> {
        self.files.iter().try_fold(u64::MAX, |minimum, file| {
            Ok(minimum.min(measure(file).with_path(IoAction::Inspect, file.get_directory())?))
        })
    }

    /// Grows to `length` at once, or fails. `length` includes the extension for `write_bytes`.
    pub(super) fn grow_to(&self, length: u64, write_bytes: u64) -> Result<(), LogError> {
        for file in &self.files {
            let _guard = file.change_lock.lock();
            file.allocate(length).with_path(IoAction::Allocate, &file.path)?;
            file.target_length.fetch_max(length, Ordering::Relaxed);
            file.covered_write_bytes.fetch_max(write_bytes, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Brings the files to `length`, or to a larger target, as far as each volume permits.
    pub(super) fn refill_to(&self, length: u64) -> Result<(), LogError> {
        self.files.iter().try_for_each(|file| {
            file.target_length.fetch_max(length, Ordering::Relaxed);
            file.release_surplus().and_then(|()| file.refill()).with_path(IoAction::Allocate, &file.path)
        })
    }
}

pub(super) struct ReserveFile {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    pub inodes: InodeReserve,
    /// Held while the file changes, and until the space that it gave up is used.
    change_lock: Mutex<()>,
    length: AtomicU64,
    target_length: AtomicU64,
    /// The unwritten log bytes for which the file has been extended.
    covered_write_bytes: AtomicU64,
}

impl ReserveFile {
    fn new(file_system: Arc<dyn FileSystem>, directory: &Path) -> Self {
        Self {
            inodes: InodeReserve::new(file_system.clone(), directory),
            file_system,
            path: directory.join(RESERVE_FILE_NAME),
            change_lock: Mutex::new(()),
            length: AtomicU64::new(0),
            target_length: AtomicU64::new(0),
            covered_write_bytes: AtomicU64::new(0),
        }
    }

    fn measure_length(&self) -> io::Result<u64> {
        match self.file_system.open_for_reading(&self.path).and_then(|file| file.get_length()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            result => result,
        }
    }

    /// The caller holds `change_lock`. After a failed measurement, the next change of the file reports the cause.
    fn update_length(&self) {
        if let Ok(length) = self.measure_length()
            && self.length.swap(length, Ordering::Relaxed) > length
        {
            self.covered_write_bytes.store(0, Ordering::Relaxed);
        }
    }

    fn release_surplus(&self) -> io::Result<()> {
        let get_surplus = || self.get_length().saturating_sub(self.target_length.load(Ordering::Relaxed));
        if get_surplus() == 0 {
            return Ok(());
        }
        let _guard = self.change_lock.lock();
        self.update_length();
        if get_surplus() == 0 { Ok(()) } else { self.shrink_by(get_surplus()) }
    }

    fn load(&self) -> io::Result<()> {
        self.inodes.load()?;
        let length = self.measure_length()?;
        if length == 0 {
            return Ok(());
        }
        // `cp` turns unwritten blocks into a hole, and two stores cannot spend the same blocks. The next
        // refill creates a new file. If there is no room for one, a shared file is better than none.
        let is_irreplaceable =
            self.file_system.is_hard_linked(&self.path) && self.measure_free_bytes()? < length;
        if !is_irreplaceable && !self.file_system.owns_all_blocks(&self.path)? {
            return self.file_system.remove_file(&self.path);
        }
        self.length.store(length, Ordering::Relaxed);
        self.target_length.fetch_max(length, Ordering::Relaxed);
        Ok(())
    }

    fn get_length(&self) -> u64 {
        self.length.load(Ordering::Relaxed)
    }

    fn get_missing_bytes(&self) -> u64 {
        self.target_length.load(Ordering::Relaxed).saturating_sub(self.get_length())
    }

    fn measure_free_bytes(&self) -> io::Result<u64> {
        self.file_system.get_available_bytes(self.get_directory())
    }

    /// The free space, and the reserve above `kept_bytes`.
    pub fn measure_usable_bytes(&self, kept_bytes: u64) -> io::Result<u64> {
        let _guard = self.change_lock.lock();
        Ok(self.measure_free_bytes()? + self.get_length().saturating_sub(kept_bytes))
    }

    fn get_directory(&self) -> &Path {
        self.path.parent().expect("a file path has a parent")
    }

    pub fn refill(&self) -> io::Result<()> {
        self.reclaim_space(|| Ok(()))
    }

    /// Runs `operation` and takes the space that it frees. The lock comes first, so that the space is not
    /// free during a wait for it.
    pub fn reclaim_space(&self, operation: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        if self.get_missing_bytes() == 0 {
            operation()?;
        } else {
            let _guard = self.change_lock.lock();
            operation()?;
            self.allocate_free_space()?;
        }
        self.inodes.refill()
    }

    /// Takes all free space up to the target length. The caller holds `change_lock`.
    ///
    /// It tries even if no free space is reported. ext4 reports freed blocks only after a journal
    /// commit, and XFS frees a removed file in the background; an allocation that lacks space forces both.
    fn allocate_free_space(&self) -> io::Result<()> {
        // A failure takes long enough for another process to write, so the part that surely fits goes first.
        let mut step = match self.measure_free_bytes()?.saturating_sub(4 * METADATA_BYTES) {
            0 => self.get_missing_bytes(),
            free_bytes => free_bytes.min(self.get_missing_bytes()),
        };
        while step > 0 {
            match self.allocate(self.get_length() + step) {
                // XFS allocates nothing unless the whole step and its metadata fit.
                Err(error) if is_storage_full(&error) => {
                    step = (step / 2).min(self.measure_free_bytes()?);
                    step -= step % BLOCK_SIZE as u64;
                }
                // The monitor tries again.
                Err(error) if is_resource_exhausted(&error) => break,
                result => result?,
            }
            step = step.min(self.get_missing_bytes());
        }
        Ok(())
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        let file = match self.get_length() {
            0 => self.file_system.create_file(&self.path)?,
            _ => match self.file_system.open_for_writing(&self.path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    self.length.store(0, Ordering::Relaxed);
                    self.file_system.create_file(&self.path)?
                }
                result => result?,
            },
        };
        let result = file.allocate(length);
        // A failed allocation may still have extended the file.
        self.length.store(file.get_length()?, Ordering::Relaxed);
        result
    }

    /// Repeats `operation` while it fails for lack of space and the reserve has over `kept_bytes`.
    /// `get_missing_bytes` is called after each failure.
    pub fn run_with_space<T>(
        &self,
        kept_bytes: u64,
        operation: impl Fn() -> io::Result<T>,
        get_missing_bytes: impl Fn() -> io::Result<u64>,
    ) -> io::Result<T> {
        let is_refused = |result: &io::Result<T>| result.as_ref().is_err_and(is_storage_full);
        let mut result = operation();
        if !is_refused(&result) {
            return result;
        }
        let (_guard, mut metadata_bytes) = (self.change_lock.lock(), METADATA_BYTES);
        self.update_length();
        while is_refused(&result) && self.get_length() > kept_bytes {
            self.shrink_by((get_missing_bytes()? + metadata_bytes).min(self.get_length() - kept_bytes))?;
            // XFS needs about 200 KiB to create a file. Doubling bounds the number of attempts.
            metadata_bytes *= 2;
            result = operation();
        }
        self.allocate_free_space()?;
        result
    }

    fn shrink_by(&self, byte_count: u64) -> io::Result<()> {
        let length = self.get_length().saturating_sub(byte_count);
        match length {
            0 => self.file_system.remove_file(&self.path)?,
            _ => self.file_system.truncate_file(&self.path, length)?,
        }
        self.length.store(length, Ordering::Relaxed);
        self.covered_write_bytes.store(0, Ordering::Relaxed);
        Ok(())
    }
}
