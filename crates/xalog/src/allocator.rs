//! The global allocator, and whether a node's heap lies on transparent huge pages.
//!
//! Huge pages save CPU time, but make each thread's barely used pages and every hole resident: 600 MiB
//! for 290 MiB of live data. Only a node with a large cache can afford that. See `journal/memory-bounds.md`.

use std::ffi::c_long;

use mimalloc::{
    MiMalloc,
    sys::{mi_option_allow_thp, mi_option_purge_delay},
};
use xalog_engine::EngineOptions;

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// From this cache size on, the heap stays on huge pages.
const MIN_HUGE_PAGE_CACHE_SIZE: usize = 2 << 30;
/// What they waste. It is taken from the cache, so that the node's memory bound holds.
const HUGE_PAGE_OVERHEAD: usize = 512 << 20;
/// mimalloc waits four times this long before it returns free memory. Its default is a second.
const PURGE_DELAY_MS: c_long = 200;
const NO_PURGE: c_long = -1;

/// Chooses the page size of a node's heap, and adjusts its cache to that.
pub fn configure_heap(options: &mut EngineOptions) {
    if options.cache_size >= MIN_HUGE_PAGE_CACHE_SIZE {
        options.cache_size -= HUGE_PAGE_OVERHEAD;
        options.has_fixed_cache_shares = true;
        // Returning a page interrupts every core, and the next use faults it in again.
        mimalloc::option_set(mi_option_purge_delay, NO_PURGE);
        return;
    }
    mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY_MS);
    // The option makes mimalloc return less than a huge page. Its first arena has already asked for them.
    mimalloc::option_set(mi_option_allow_thp, 0);
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot disable transparent huge pages; the node may need more memory");
    }
}
