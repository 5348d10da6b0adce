//! The global allocator, and whether a node's heap lies on transparent huge pages.
//!
//! A node with a cold store has about 80 threads. mimalloc keeps pages for each of them, which took 140 MiB
//! beyond the live data, where jemalloc's shared arenas take 55. See `journal/memory-bounds.md`.

use std::ffi::c_char;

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

/// Chooses the page size of a node's heap, and adjusts its cache to that.
pub fn configure_heap(options: &mut EngineOptions) {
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
        configure_heap(&mut EngineOptions::default());
        assert_eq!(tikv_jemalloc_ctl::opt::narenas::read(), Ok(4));
        // SAFETY: the control is an `ssize_t`.
        assert_eq!(unsafe { raw::read(b"arena.0.dirty_decay_ms\0") }, Ok(DECAY_TIME_MS));
        assert_eq!(rustix::thread::transparent_huge_pages_are_disabled(), Ok(true));
    }
}
