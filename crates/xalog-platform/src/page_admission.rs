//! Chooses the misses that enter the page cache. The others are read with `O_DIRECT`.
//!
//! Once the cache is full, each page that enters it evicts another, which costs more CPU time than the read
//! itself. So a miss then enters only by chance, which a page that is read often soon gets. See
//! `journal/cold-reads.md`.

use std::{
    fs,
    os::fd::AsRawFd,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

/// One miss in this many enters a full cache.
const ADMISSION_INTERVAL: u32 = 32;
/// The cache counts as full until this many consecutive reads have found no trace of an eviction. The kernel
/// keeps such traces for several times as many pages as it caches.
const FULL_CACHE_READ_COUNT: u32 = 4096;
/// A read that `RWF_NOWAIT` starts replaces its own trace, so this many following bytes are searched.
const TRACE_SEARCH_LENGTH: usize = 256 << 10;
/// `cachestat`, which has this number on every architecture but Alpha and MIPS.
const SYS_CACHESTAT: libc::c_long = 451;

/// `struct cachestat`, in pages.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct PageCounts {
    pub cached: u64,
    dirty: u64,
    in_write_back: u64,
    /// For lack of memory. Pages that were dropped on request do not count.
    pub evicted: u64,
    recently_evicted: u64,
}

/// Starts no read, unlike `RWF_NOWAIT`. Returns `None` before Linux 6.5.
pub fn count_pages(file: &fs::File, offset: u64, length: usize) -> Option<PageCounts> {
    let (range, mut counts) = ([offset, length.max(1) as u64], PageCounts::default());
    // SAFETY: both arguments have the kernel's layout, and it writes only `counts`.
    let result =
        unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &raw const range, &raw mut counts, 0) };
    (result == 0).then_some(counts)
}

pub struct PageAdmission {
    /// Until the cache no longer counts as full.
    remaining_read_count: AtomicU32,
}

impl PageAdmission {
    pub const fn new() -> Self {
        Self { remaining_read_count: AtomicU32::new(0) }
    }

    /// While this is false, a cached read saves the system call of [`count_pages`].
    pub fn is_cache_full(&self) -> bool {
        self.remaining_read_count.load(Relaxed) > 0
    }

    /// `counts` are those of a range that is read. Returns whether the cache is full.
    pub fn record_read(&self, counts: PageCounts) -> bool {
        let count_read =
            |count: u32| if counts.evicted > 0 { Some(FULL_CACHE_READ_COUNT) } else { count.checked_sub(1) };
        self.remaining_read_count.fetch_update(Relaxed, Relaxed, count_read).is_ok()
    }

    /// Follows a read with `RWF_NOWAIT` that has missed at `offset`.
    pub fn record_admitted_miss(&self, file: &fs::File, offset: u64) {
        if !self.is_cache_full() {
            self.record_read(count_pages(file, offset, TRACE_SEARCH_LENGTH).unwrap_or_default());
        }
    }

    /// `counts` are those of the range that is about to be read.
    pub fn should_bypass_cache(&self, counts: PageCounts) -> bool {
        self.record_read(counts) && counts.cached == 0 && !rand::random_ratio(1, ADMISSION_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_misses_bypass_the_cache_only_while_pages_are_being_evicted() {
        let (admission, miss) = (PageAdmission::new(), PageCounts::default());
        let count_bypasses = |counts| {
            (0..FULL_CACHE_READ_COUNT).filter(|_| admission.should_bypass_cache(counts)).count() as u32
        };
        let most = FULL_CACHE_READ_COUNT / 2..FULL_CACHE_READ_COUNT;
        assert_eq!(count_bypasses(miss), 0);
        assert!(most.contains(&count_bypasses(PageCounts { evicted: 1, ..miss })));
        assert_eq!(count_bypasses(PageCounts { cached: 1, evicted: 1, ..miss }), 0);
        assert!(most.contains(&count_bypasses(miss)));
        assert_eq!(count_bypasses(miss), 0);
    }
}
