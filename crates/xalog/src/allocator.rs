//! The global allocator, and whether a node's heap lies on transparent huge pages.
//!
//! A node with a cold store has about 80 threads. mimalloc keeps pages for each of them, which took 140 MiB
//! beyond the live data, where jemalloc's shared arenas take 55. See `journal/memory-bounds.md`.

use std::{
    ffi::c_char,
    fs::File,
    io::{self, Read, Seek},
    thread,
    time::Duration,
};

use tikv_jemalloc_ctl::raw;
use tikv_jemallocator::Jemalloc;
use xalog_engine::EngineOptions;

#[global_allocator]
static ALLOCATOR: Jemalloc = Jemalloc;

/// jemalloc reads this before `main`. Free memory of one arena is of no use to the others, so they are few.
/// The background thread returns the memory of idle arenas.
#[unsafe(export_name = "_rjem_malloc_conf")]
static mut ALLOCATOR_OPTIONS: *const c_char =
    c"narenas:4,background_thread:true,max_background_threads:1,thp:always".as_ptr();

/// Huge pages save CPU time, but make every hole in the heap resident. Only a cache of this size affords that.
const MIN_HUGE_PAGE_CACHE_SIZE: usize = 2 << 30;
/// What they waste. It is taken from the cache, so that the node's memory bound holds.
const HUGE_PAGE_OVERHEAD: usize = 512 << 20;
/// With a smaller cache, free pages return to the operating system within this time. The default is 10 s.
const DECAY_TIME_MS: isize = 1000;
/// What the sizing rule allows beside the cache and the branch memory.
const BASE_MEMORY_BYTES: usize = 256 << 20;
/// Large requests free a few tens of megabytes in this time.
const RESIDENT_SIZE_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// In bytes a second. Below the threshold, a check waits for the time that the heap would need to reach it at this rate.
const MAX_GROWTH_RATE: f64 = (8_u64 << 30) as f64;
const STATUS_PATH: &str = "/proc/self/status";

/// Chooses the page size of a node's heap, adjusts its cache to that, and keeps its free pages within the sizing rule.
pub fn configure_heap(options: &mut EngineOptions) {
    // The rule's further quarter of the branch memory is the margin for the time until the next check.
    let threshold_bytes = (options.cache_size.saturating_add(BASE_MEMORY_BYTES))
        .saturating_add(options.limits.max_branch_memory_bytes);
    configure_pages(options);
    let warn_of_failure = |error: io::Error| {
        tracing::warn!(%error, "cannot watch the resident size; the node may need more memory");
    };
    let watch_heap = move || purge_above_threshold(threshold_bytes).unwrap_or_else(warn_of_failure);
    thread::Builder::new().name("heap-monitor".into()).spawn(watch_heap).map_or_else(warn_of_failure, drop);
}

/// Free pages stay resident for the decay time, so their size follows the rate of requests, which no budget limits.
/// Returns only after an error.
fn purge_above_threshold(threshold_bytes: usize) -> io::Result<()> {
    let mut status_file = File::open(STATUS_PATH)?;
    loop {
        let threshold_bytes = threshold_bytes.saturating_add(xalog_index::get_extra_cache_bytes());
        let headroom_bytes = threshold_bytes.saturating_sub(read_resident_bytes(&mut status_file)?);
        if headroom_bytes == 0 {
            purge_free_pages();
        }
        let growth_time = Duration::from_secs_f64(headroom_bytes as f64 / MAX_GROWTH_RATE);
        thread::sleep(growth_time.max(RESIDENT_SIZE_CHECK_INTERVAL));
    }
}

fn read_resident_bytes(status_file: &mut File) -> io::Result<usize> {
    let mut status = Vec::new();
    status_file.rewind()?;
    status_file.read_to_end(&mut status)?;
    let text = String::from_utf8_lossy(&status);
    let mut words = text.split_whitespace().skip_while(|word| *word != "VmRSS:");
    words.nth(1).unwrap_or_default().parse().map(|kib: usize| kib << 10).map_err(io::Error::other)
}

/// A decay time of 0 purges an arena at once. The safe interface cannot call `arena.<i>.purge`, which takes no value.
fn purge_free_pages() {
    // This count includes the arena of allocations from 8 MiB on.
    for index in 0..tikv_jemalloc_ctl::arenas::narenas::read().unwrap_or(0) {
        let name = format!("arena.{index}.dirty_decay_ms\0");
        // SAFETY: the control is an `ssize_t`. It fails for an arena that does not exist yet.
        unsafe {
            if let Ok(time_ms) = raw::read::<isize>(name.as_bytes()) {
                let _ = raw::write(name.as_bytes(), 0_isize);
                let _ = raw::write(name.as_bytes(), time_ms);
            }
        }
    }
}

fn configure_pages(options: &mut EngineOptions) {
    if options.cache_size >= MIN_HUGE_PAGE_CACHE_SIZE {
        options.cache_size -= HUGE_PAGE_OVERHEAD;
        options.has_fixed_cache_shares = true;
        return;
    }
    set_decay_time(DECAY_TIME_MS).expect("jemalloc has these controls");
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot disable transparent huge pages; the node may need more memory");
    }
}

fn set_decay_time(time_ms: isize) -> tikv_jemalloc_ctl::Result<()> {
    // SAFETY: both controls take an `ssize_t`. The first is the default for arenas that do not exist yet, for
    // which the second fails.
    unsafe {
        raw::write(b"arenas.dirty_decay_ms\0", time_ms)?;
        for index in 0..tikv_jemalloc_ctl::opt::narenas::read()? {
            let _ = raw::write(format!("arena.{index}.dirty_decay_ms\0").as_bytes(), time_ms);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_with_the_default_cache_has_four_arenas_of_small_pages_that_decay_quickly() {
        configure_pages(&mut EngineOptions::default());
        purge_free_pages();
        assert_eq!(tikv_jemalloc_ctl::opt::narenas::read(), Ok(4));
        // SAFETY: the control is an `ssize_t`.
        assert_eq!(unsafe { raw::read(b"arena.0.dirty_decay_ms\0") }, Ok(DECAY_TIME_MS));
        assert_eq!(rustix::thread::transparent_huge_pages_are_disabled(), Ok(true));
        assert_free_pages_are_purged_above_threshold();
    }

    /// It changes the whole process's heap, so it cannot run as a concurrent test.
    fn assert_free_pages_are_purged_above_threshold() {
        let mut options = EngineOptions { cache_size: 0, ..EngineOptions::default() };
        options.limits.max_branch_memory_bytes = 0;
        configure_heap(&mut options);
        // Without decay, only the monitor returns pages.
        set_decay_time(-1).unwrap();
        let mut status_file = File::open(STATUS_PATH).unwrap();
        drop(std::hint::black_box(vec![vec![1_u8; 64 << 10]; (2 * BASE_MEMORY_BYTES) >> 16]));
        let is_purged = (0..3000).any(|_| {
            thread::sleep(RESIDENT_SIZE_CHECK_INTERVAL);
            read_resident_bytes(&mut status_file).unwrap() <= BASE_MEMORY_BYTES
        });
        assert!(is_purged, "more than {BASE_MEMORY_BYTES} bytes have stayed resident");
    }
}
