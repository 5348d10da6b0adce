//! A file that holds disk space for checkpoints, cleaning and decisions on a full volume.
//!
//! Whatever filled the volume may still be writing. So the file shrinks only by what one failed write
//! needs, just before that write is repeated, and it takes back the space of each removed file.

use std::{
    any::Any,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use xalog_log::{
    IoContext, LogError,
    file_system::{File, FileSystem, ReadMode},
    is_resource_exhausted, is_storage_full,
};

pub const RESERVE_FILE_NAME: &str = "reserve";
/// Covers a file system's metadata for one write.
const METADATA_BYTES: u64 = 16 << 10;

pub struct Reserve {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    /// Held while the file changes, and until the space that it gave up is used.
    change_lock: Mutex<()>,
    length: AtomicU64,
    /// Never decreases.
    target_length: AtomicU64,
    /// The unwritten log bytes for which the file has been extended.
    covered_write_bytes: AtomicU64,
    /// On a full volume a cleaning pass or a compaction step holds this, from its check of the free
    /// space to its end, so that no two count on the same bytes.
    pub spending_lock: tokio::sync::Mutex<()>,
}

impl Reserve {
    pub fn new(file_system: Arc<dyn FileSystem>, data_directory: &Path) -> Self {
        Self {
            file_system,
            path: data_directory.join(RESERVE_FILE_NAME),
            change_lock: Mutex::new(()),
            length: AtomicU64::new(0),
            target_length: AtomicU64::new(0),
            covered_write_bytes: AtomicU64::new(0),
            spending_lock: Default::default(),
        }
    }

    /// Adopts the existing file. The caller must hold the store's lock.
    pub fn load(&self) -> Result<(), LogError> {
        // Two stores cannot spend the same space. The monitor creates a new file.
        if self.file_system.is_hard_linked(&self.path) {
            self.file_system.remove_file(&self.path).with_path("delete", &self.path)?;
        }
        let length = match self.file_system.open_for_reading(&self.path).and_then(|file| file.get_length()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            result => result.with_path("open", &self.path)?,
        };
        self.length.store(length, Ordering::Relaxed);
        self.target_length.fetch_max(length, Ordering::Relaxed);
        Ok(())
    }

    pub fn get_length(&self) -> u64 {
        self.length.load(Ordering::Relaxed)
    }

    pub fn is_complete(&self) -> bool {
        self.get_length() >= self.target_length.load(Ordering::Relaxed)
    }

    pub fn get_covered_write_bytes(&self) -> u64 {
        self.covered_write_bytes.load(Ordering::Relaxed)
    }

    /// The volume's free space, without the reserve.
    pub fn measure_free_bytes(&self) -> Result<u64, LogError> {
        self.file_system.get_available_bytes(self.get_directory()).with_path("inspect", self.get_directory())
    }

    fn get_directory(&self) -> &Path {
        self.path.parent().expect("a file path has a parent")
    }

    /// Grows to `length` at once, or fails. `length` includes the extension for `write_bytes`.
    pub fn grow_to(&self, length: u64, write_bytes: u64) -> Result<(), LogError> {
        let _guard = self.change_lock.lock();
        self.allocate(length).with_path("allocate", &self.path)?;
        self.target_length.fetch_max(length, Ordering::Relaxed);
        self.covered_write_bytes.fetch_max(write_bytes, Ordering::Relaxed);
        Ok(())
    }

    /// Grows towards `length`, or an earlier and larger one, as far as the volume permits.
    pub fn refill_to(&self, length: u64) -> Result<(), LogError> {
        self.target_length.fetch_max(length, Ordering::Relaxed);
        self.refill().with_path("allocate", &self.path)
    }

    fn refill(&self) -> io::Result<()> {
        if self.is_complete() {
            return Ok(());
        }
        let _guard = self.change_lock.lock();
        let free_bytes = self.file_system.get_available_bytes(self.get_directory())?;
        if free_bytes == 0 {
            return Ok(());
        }
        let length = self.get_length() + free_bytes;
        match self.allocate(length.min(self.target_length.load(Ordering::Relaxed))) {
            // The monitor tries again.
            Err(error) if is_storage_full(&error) || is_resource_exhausted(&error) => Ok(()),
            result => result,
        }
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        let file = match self.get_length() {
            0 => self.file_system.create_file(&self.path)?,
            _ => self.file_system.open_for_writing(&self.path)?,
        };
        let result = file.allocate(length);
        // A failed allocation may still have extended the file.
        self.length.store(file.get_length()?, Ordering::Relaxed);
        result
    }

    /// Repeats `operation` while it fails for lack of space and the reserve has some.
    /// `get_missing_bytes` is called after each failure.
    fn run_with_space<T>(
        &self,
        operation: impl Fn() -> io::Result<T>,
        get_missing_bytes: impl Fn() -> io::Result<u64>,
    ) -> io::Result<T> {
        let is_refused = |result: &io::Result<T>| result.as_ref().is_err_and(is_storage_full);
        let mut result = operation();
        if !is_refused(&result) {
            return result;
        }
        let (guard, mut metadata_bytes) = (self.change_lock.lock(), METADATA_BYTES);
        while is_refused(&result) && self.get_length() > 0 {
            self.shrink_by(get_missing_bytes()? + metadata_bytes)?;
            // Some file systems report freed space late. Doubling bounds the number of attempts.
            metadata_bytes *= 2;
            result = operation();
        }
        drop(guard);
        self.refill()?;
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

/// The volume as the node sees it: the reserve counts as available, and any write may use it.
pub struct ReservedFileSystem(pub Arc<Reserve>);

impl ReservedFileSystem {
    fn wrap_file(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(ReservedFile { file, reserve: self.0.clone() })
    }

    fn change_metadata<T>(&self, operation: impl Fn(&dyn FileSystem) -> io::Result<T>) -> io::Result<T> {
        self.0.run_with_space(|| operation(&*self.0.file_system), || Ok(0))
    }
}

impl FileSystem for ReservedFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.change_metadata(|file_system| file_system.create_file(path))?))
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.0.file_system.open_for_reading(path)
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.0.file_system.open_for_writing(path)?))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.0.file_system.remove_file(path)?;
        self.0.refill()
    }

    fn truncate_file(&self, path: &Path, length: u64) -> io::Result<()> {
        self.0.file_system.truncate_file(path, length)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.change_metadata(|file_system| file_system.rename_file(source, destination))?;
        self.0.refill()
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.change_metadata(|file_system| file_system.create_directory(path))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.file_system.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.0.file_system.sync_directory(path)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        self.0.file_system.lock_directory(path)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        let _guard = self.0.change_lock.lock();
        Ok(self.0.file_system.get_available_bytes(path)? + self.0.get_length())
    }

    fn is_hard_linked(&self, path: &Path) -> bool {
        self.0.file_system.is_hard_linked(path)
    }

    fn get_max_cached_file_count(&self) -> usize {
        self.0.file_system.get_max_cached_file_count()
    }

    fn take_missed_read(&self) -> Option<BoxFuture<'static, bool>> {
        self.0.file_system.take_missed_read()
    }

    fn count_pending_reads(&self) -> usize {
        self.0.file_system.count_pending_reads()
    }
}

struct ReservedFile {
    file: Arc<dyn File>,
    reserve: Arc<Reserve>,
}

impl ReservedFile {
    fn extend_to(&self, end_offset: u64, operation: impl Fn() -> io::Result<()>) -> io::Result<()> {
        self.reserve.run_with_space(operation, || Ok(end_offset.saturating_sub(self.file.get_length()?)))
    }
}

impl File for ReservedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()> {
        self.file.read_at(buffer, offset, mode)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.extend_to(offset + bytes.len() as u64, || self.file.write_at(bytes, offset))
    }

    /// Never repeated: after a failure, the pages may count as clean.
    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn write_back_range(&self, range: Range<u64>, poll_interval: Duration) -> io::Result<()> {
        self.file.write_back_range(range, poll_interval)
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
