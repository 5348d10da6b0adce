//! A file for random reads. It remembers the range that a cached read missed, and answers the repeated read
//! from the pages that were loaded for it.

use std::{
    cell::{Cell, RefCell},
    fs, io,
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    sync::{Arc, LazyLock, OnceLock, Weak},
};

use rustix::io::Errno;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{
    file_system::{File, FileSystem, OsFileSystem, ReadMode},
    page_admission::{PageAdmission, count_pages},
    page_loader::{LoadKind, MAX_LOAD_LENGTH, PAGE_SIZE, Pages, is_available, load_range, read_directly},
};

static PAGE_ADMISSION: PageAdmission = PageAdmission::new();
static PENDING_READS: LazyLock<Arc<()>> = LazyLock::new(Arc::default);
/// Bounds the second descriptors of all files. A file without one is read through the page cache.
static DIRECT_DESCRIPTOR_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(OsFileSystem.get_max_cached_file_count() / 2));

thread_local! {
    static MISSED_READ: Cell<Option<MissedRead>> = const { Cell::new(None) };
    /// Empty outside [`with_loaded_ranges`].
    static LOADED_RANGES: RefCell<Vec<LoadedRange>> = const { RefCell::new(Vec::new()) };
}

struct Descriptors {
    buffered: Arc<fs::File>,
    /// `None` if the open has failed, as on a file system without `O_DIRECT`.
    direct: OnceLock<Option<(Arc<fs::File>, SemaphorePermit<'static>)>>,
}

impl Descriptors {
    fn get_direct_file(&self) -> Option<Arc<fs::File>> {
        if !is_available(LoadKind::Direct) {
            return None;
        }
        if self.direct.get().is_none() {
            let permit = DIRECT_DESCRIPTOR_PERMITS.try_acquire().ok()?;
            // The file's own path may name another file by now.
            let path = format!("/proc/self/fd/{}", self.buffered.as_raw_fd());
            let file = fs::File::options().read(true).custom_flags(libc::O_DIRECT).open(path);
            self.direct.get_or_init(|| Some((Arc::new(file.ok()?), permit)));
        }
        Some(self.direct.get()?.as_ref()?.0.clone())
    }
}

/// A read that failed in [`ReadMode::CachedOnly`].
pub struct MissedRead {
    /// Weak, so that a forgotten miss does not keep the space of a deleted file.
    file: Weak<Descriptors>,
    offset: u64,
    length: usize,
    kind: LoadKind,
    /// A clone of [`PENDING_READS`], once a request has taken the read.
    _counter: Option<Arc<()>>,
}

/// The pages of a [`MissedRead`] or a [`DirectRead`].
pub struct LoadedRange {
    file: Weak<Descriptors>,
    pages: Pages,
}

impl MissedRead {
    /// Blocks no thread. Returns `None` if a blocking read is needed.
    pub async fn load_pages(self) -> Option<LoadedRange> {
        let (file, mut pages) = (self.file.upgrade()?, None);
        if self.kind == LoadKind::Direct
            && let Some(direct_file) = file.get_direct_file()
        {
            pages = load_range(LoadKind::Direct, direct_file, self.offset, self.length).await;
        }
        if pages.is_none() {
            pages = load_range(LoadKind::Buffered, file.buffered.clone(), self.offset, self.length).await;
        }
        Some(LoadedRange { file: self.file, pages: pages? })
    }
}

/// A read that bypasses the page cache.
pub struct DirectRead {
    file: Weak<Descriptors>,
    range: (Arc<fs::File>, u64, usize),
}

impl DirectRead {
    /// Gives the device all `reads` at once, and blocks. One that fails is left to [`File::read_at`].
    pub fn load_all(reads: impl Iterator<Item = Self>) -> Vec<LoadedRange> {
        let (files, ranges): (Vec<_>, Vec<_>) = reads.map(|read| (read.file, read.range)).unzip();
        let buffers = read_directly(&ranges).unwrap_or_default();
        files.into_iter().zip(buffers).map(|(file, pages)| LoadedRange { file, pages }).collect()
    }
}

/// See [`FileSystem::take_missed_read`].
pub(crate) fn take_missed_read() -> Option<MissedRead> {
    Some(MissedRead { _counter: Some(PENDING_READS.clone()), ..MISSED_READ.take()? })
}

/// See [`FileSystem::count_pending_reads`].
pub(crate) fn count_pending_reads() -> usize {
    Arc::strong_count(&PENDING_READS) - 1
}

/// Runs `read`, whose reads within `ranges` return the bytes as of their load. So no 4 KiB page of a file may
/// change while any of its bytes are in use.
pub fn with_loaded_ranges<T>(ranges: &mut Vec<LoadedRange>, read: impl FnOnce() -> T) -> T {
    struct Guard<'a>(&'a mut Vec<LoadedRange>);
    impl Drop for Guard<'_> {
        fn drop(&mut self) {
            *self.0 = LOADED_RANGES.take();
        }
    }
    LOADED_RANGES.set(std::mem::take(ranges));
    let _guard = Guard(ranges);
    read()
}

pub(crate) struct RandomAccessFile(Arc<Descriptors>);

impl RandomAccessFile {
    /// Disables read-ahead.
    pub fn new(file: fs::File) -> Self {
        // Only a hint, so its failure says nothing about the file.
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        Self(Arc::new(Descriptors { buffered: Arc::new(file), direct: OnceLock::new() }))
    }

    /// Returns whether a loaded range has the bytes.
    fn copy_loaded_bytes(&self, buffer: &mut [u8], offset: u64) -> bool {
        LOADED_RANGES.with_borrow(|ranges| {
            let mut own_ranges = ranges.iter().filter(|range| range.file.as_ptr() == Arc::as_ptr(&self.0));
            let bytes = own_ranges.find_map(|range| range.pages.get_bytes(offset, buffer.len()));
            bytes.map(|bytes| buffer.copy_from_slice(bytes)).is_some()
        })
    }
}

impl File for RandomAccessFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()> {
        if self.copy_loaded_bytes(buffer, offset) {
            return Ok(());
        }
        let (file, length) = (&*self.0.buffered, buffer.len());
        let kind = if mode == ReadMode::CachedOnly
            && length <= MAX_LOAD_LENGTH
            && PAGE_ADMISSION.is_cache_full()
            && count_pages(file, offset, length)
                .is_some_and(|counts| PAGE_ADMISSION.should_bypass_cache(counts))
        {
            LoadKind::Direct
        } else {
            match file.read_at(buffer, offset, mode) {
                Err(error) if Errno::from_io_error(&error) == Some(Errno::AGAIN) => {
                    PAGE_ADMISSION.record_admitted_miss(file, offset);
                    LoadKind::Buffered
                }
                result => return result,
            }
        };
        MISSED_READ.set(Some(MissedRead {
            file: Arc::downgrade(&self.0),
            offset,
            length,
            kind,
            _counter: None,
        }));
        Err(Errno::AGAIN.into())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.buffered.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.buffered.sync()
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.0.buffered.allocate(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.buffered.get_length()
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.0.buffered.drop_cache()
    }

    fn plan_direct_read(&self, offset: u64, length: usize) -> Option<DirectRead> {
        let page_count = (offset as usize % PAGE_SIZE + length).div_ceil(PAGE_SIZE) as u64;
        let direct_file = match count_pages(&self.0.buffered, offset, length) {
            Some(counts) if counts.cached == page_count => return None,
            // A file that was never cached has no trace of an eviction, and a scan reads a long range only once.
            counts => counts
                .filter(|counts| length >= MAX_LOAD_LENGTH || PAGE_ADMISSION.record_read(*counts))
                .and_then(|_| self.0.get_direct_file()),
        };
        if direct_file.is_none() {
            self.prefetch_range(offset, length as u64);
        }
        Some(DirectRead { file: Arc::downgrade(&self.0), range: (direct_file?, offset, length) })
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        self.0.buffered.prefetch_range(offset, length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page_admission::PageCounts;

    const PAGE_COUNT: usize = 200;

    #[tokio::test]
    async fn misses_of_a_full_cache_return_their_own_files_bytes_and_mostly_stay_uncached() {
        // The system's temporary directory may be a tmpfs, which evicts nothing.
        let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().with_file_name("")).unwrap();
        let contents = Vec::from_iter((0..PAGE_COUNT * PAGE_SIZE - 100).map(|offset| (offset % 251) as u8));
        // Both have had the same path, as a recycled or repaired segment has.
        let [file, other_file] = [&contents, &vec![0; contents.len()]].map(|contents| {
            let path = directory.path().join("file");
            fs::write(&path, contents).unwrap();
            let file = RandomAccessFile::new(fs::File::open(&path).unwrap());
            fs::remove_file(path).unwrap();
            file
        });
        let count_cached_pages =
            || count_pages(&file.0.buffered, 0, contents.len()).map(|counts| counts.cached);
        let check_read = |offset: usize, length, ranges: &mut Vec<LoadedRange>| {
            let (mut bytes, mut other_bytes) = (vec![1; length], vec![1; length]);
            with_loaded_ranges(ranges, || {
                file.read_at(&mut bytes, offset as u64, ReadMode::Blocking).unwrap();
                other_file.read_at(&mut other_bytes, offset as u64, ReadMode::Blocking).unwrap();
            });
            assert!(bytes == contents[offset..][..length] && other_bytes == vec![0; length]);
        };
        let mut counts = PageCounts::default();
        counts.evicted = 1;
        PAGE_ADMISSION.record_read(counts);
        file.sync().and_then(|()| file.drop_cache()).unwrap();

        let ranges = [(5, 100_000), (contents.len() - 10, 10)];
        let reads =
            ranges.iter().filter_map(|(offset, length)| file.plan_direct_read(*offset as u64, *length));
        let mut loaded_ranges = DirectRead::load_all(reads);
        ranges.iter().for_each(|(offset, length)| check_read(*offset, *length, &mut loaded_ranges));
        assert_eq!(count_cached_pages().unwrap_or(0), 0);

        for offset in (7..contents.len()).step_by(PAGE_SIZE) {
            if file.read_at(&mut [0; 300], offset as u64, ReadMode::CachedOnly).is_err() {
                check_read(offset, 300, &mut Vec::from_iter(take_missed_read().unwrap().load_pages().await));
            }
        }
        assert!(count_cached_pages().unwrap_or(0) < PAGE_COUNT as u64 / 4);
    }
}
