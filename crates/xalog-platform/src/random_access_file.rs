//! A file for random reads, which remembers the range that a cached read missed.

use std::{
    cell::Cell,
    fs, io,
    os::fd::AsRawFd,
    sync::{Arc, Weak},
};

use futures::future::BoxFuture;
use rustix::io::Errno;

use crate::{
    file_system::{File, ReadMode},
    page_loader::load_range,
};

/// `libc` does not define it for every target. Linux before 6.5 fails it, which counts as "unknown".
const SYS_CACHESTAT: libc::c_long = 451;
/// After a miss, this many cached reads of the thread first check the page cache.
const PROBED_READ_COUNT: u32 = 1000;

struct MissedRange {
    /// Weak, so that a forgotten miss does not keep the space of a deleted file.
    file: Weak<fs::File>,
    offset: u64,
    length: usize,
}

thread_local! {
    static MISSED_RANGE: Cell<Option<MissedRange>> = const { Cell::new(None) };
    static REMAINING_PROBE_COUNT: Cell<u32> = const { Cell::new(0) };
}

/// See [`crate::file_system::FileSystem::take_missed_read`].
pub fn take_missed_read() -> Option<BoxFuture<'static, bool>> {
    let MissedRange { file, offset, length } = MISSED_RANGE.take()?;
    Some(Box::pin(async move {
        let Some(file) = file.upgrade() else { return false };
        load_range(file, offset, length).await
    }))
}

pub struct RandomAccessFile(pub Arc<fs::File>);

impl RandomAccessFile {
    /// Recent kernels start reading the device even for `RWF_NOWAIT`. That takes tens of microseconds,
    /// blocks while the device's queue is full, and evades admission. `cachestat` starts nothing, but
    /// costs a system call, so it is used only while misses are frequent.
    fn is_known_to_be_missing(&self, offset: u64, length: usize) -> bool {
        let Some(probe_count) = REMAINING_PROBE_COUNT.get().checked_sub(1).filter(|_| length > 0) else {
            return false;
        };
        REMAINING_PROBE_COUNT.set(probe_count);
        // `struct cachestat_range`, and `struct cachestat`, whose first field counts the cached pages.
        let (range, mut page_counts) = ([offset, length as u64], [0u64; 5]);
        // SAFETY: the arrays have the layouts that the system call reads and writes.
        let result = unsafe {
            libc::syscall(SYS_CACHESTAT, self.0.as_raw_fd(), &raw const range, &raw mut page_counts, 0)
        };
        let page_size = rustix::param::page_size() as u64;
        result == 0 && page_counts[0] < (offset + length as u64).div_ceil(page_size) - offset / page_size
    }
}

impl File for RandomAccessFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> io::Result<()> {
        let result = if mode == ReadMode::CachedOnly && self.is_known_to_be_missing(offset, buffer.len()) {
            Err(Errno::AGAIN.into())
        } else {
            self.0.read_at(buffer, offset, mode)
        };
        if result.as_ref().is_err_and(|error| Errno::from_io_error(error) == Some(Errno::AGAIN)) {
            MISSED_RANGE.set(Some(MissedRange {
                file: Arc::downgrade(&self.0),
                offset,
                length: buffer.len(),
            }));
            REMAINING_PROBE_COUNT.set(PROBED_READ_COUNT);
        }
        result
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.0.allocate(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.0.drop_cache()
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        self.0.prefetch_range(offset, length);
    }
}
