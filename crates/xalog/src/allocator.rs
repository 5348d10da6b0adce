//! The global allocator: mimalloc, with a node's huge pages confined to a pool of fixed size.
//!
//! mimalloc puts its whole heap on transparent huge pages, which makes each thread's barely used pages
//! and every hole resident: 600 MiB for 290 MiB of live data. Only large blocks, which hold the caches
//! and memtables, are dense and read at random. [`crate::shared_heap`] takes the rare medium ones.
//! A node with a large cache can afford that waste, and is faster for it. See `journal/memory.md`.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr::{self, NonNull},
    sync::OnceLock,
};

use anyhow::{Context, Result};
use mimalloc::{
    Arena, ExternalMemory, Heap, MiMalloc,
    sys::{mi_option_allow_thp, mi_option_arena_reserve, mi_option_purge_delay},
};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use xalog_engine::EngineOptions;

use crate::prefault::{record_block, start_prefaulting};
use crate::shared_heap::{
    MEDIUM_SIZES, admit_shared_block, enable_shared_heap, is_shared_block, is_shared_heap_enabled,
};

/// The chunk sizes of memtables and of the value cache.
const CHUNK_SIZES: [usize; 2] = [8 << 10, 32 << 10];
/// From this cache size on, the whole heap stays on huge pages.
const MIN_UNCONFINED_CACHE_SIZE: usize = 2 << 30;
/// What that wastes. It is taken from the cache, so that the node's memory bound holds.
const UNCONFINED_OVERHEAD: usize = 512 << 20;
/// Below this, each thread would keep a mostly empty mimalloc page of 512 KiB for each size class.
pub const MIN_LARGE_SIZE: usize = 96 << 10;
/// mimalloc waits four times this long before it returns free memory. Its default is a second.
const PURGE_DELAY_MS: std::ffi::c_long = 200;
const NO_PURGE: std::ffi::c_long = -1;
/// For memtables and buffers, beside five eighths of the cache size for the row and value caches.
const BASE_POOL_SIZE: usize = 64 << 20;
/// A failed allocation collects the heap first, so a thread skips a full pool for this many blocks.
const FULL_POOL_SKIP_COUNT: u32 = 100;

enum HugePages {
    WholeHeap,
    Pool(Heap),
}

/// Set only in a node.
static HUGE_PAGES: OnceLock<HugePages> = OnceLock::new();

thread_local! {
    static REMAINING_SKIP_COUNT: Cell<u32> = const { Cell::new(0) };
}

pub struct Allocator;

/// Chooses which of a node's memory lies on huge pages, and adjusts its cache to that.
pub fn configure_heap(options: &mut EngineOptions) -> Result<()> {
    if options.cache_size >= MIN_UNCONFINED_CACHE_SIZE {
        options.cache_size -= UNCONFINED_OVERHEAD;
        options.has_fixed_cache_shares = true;
        // Returning a page interrupts every core, and the next use faults it in again.
        mimalloc::option_set(mi_option_purge_delay, NO_PURGE);
        HUGE_PAGES.get_or_init(|| HugePages::WholeHeap);
        return Ok(start_prefaulting()?);
    }
    mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY_MS);
    enable_shared_heap()?;
    // A kernel without huge pages refuses the advice, and then they cost no memory either.
    if let Err(error) = confine_huge_pages(options.cache_size) {
        tracing::debug!(%error, "the node has no pool of huge pages");
    }
    Ok(())
}

/// From now on, large blocks come from a pool of huge pages while it has room. All other memory uses
/// small pages, and returns to the operating system when it is freed.
fn confine_huge_pages(cache_size: usize) -> Result<()> {
    mimalloc::option_set(mi_option_allow_thp, 0);
    // That option affects only later arenas. The heap is still small, so any block is near the start of the first.
    let (heap_block, alignment) = (Box::new(0u8), Arena::min_alignment());
    let arena_start =
        ptr::from_ref(&*heap_block).cast_mut().map_addr(|address| address - address % alignment);
    let arena_size = (mimalloc::option_get(mi_option_arena_reserve) as usize) << 10;
    // SAFETY: the advice changes no contents.
    unsafe { madvise(arena_start.cast(), arena_size, Advice::LinuxNoHugepage) }?;

    let pool_size = cache_size / 8 * 5 + BASE_POOL_SIZE;
    let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
    // Returning part of a huge page would split it, so the pool is pinned.
    let properties =
        ExternalMemory { exclusive: true, committed: true, zeroed: true, pinned: true, numa_node: None };
    // SAFETY: the mapping is new and is never unmapped, and it contains the aligned pool.
    let arena = unsafe {
        let mapping = mmap_anonymous(ptr::null_mut(), pool_size + alignment, protection, flags)?.cast::<u8>();
        let start = NonNull::new_unchecked(mapping.add(mapping.align_offset(alignment)));
        madvise(start.as_ptr().cast(), pool_size, Advice::LinuxHugepage)?;
        Arena::from_external_memory(NonNull::slice_from_raw_parts(start, pool_size), properties)
    };
    let heap = arena.and_then(Heap::try_new_in_arena).context("mimalloc refuses the pool")?;
    HUGE_PAGES.get_or_init(|| HugePages::Pool(heap));
    Ok(start_prefaulting()?)
}

/// Returns `None` if a block of `size` bytes belongs on small pages, or does not fit the pool.
/// `allocate` uses the main heap unless it is given another.
#[inline(always)]
fn allocate_on_huge_pages(size: usize, allocate: impl FnOnce(Option<&Heap>) -> *mut u8) -> Option<*mut u8> {
    let pool = match HUGE_PAGES.get()? {
        HugePages::WholeHeap => None,
        HugePages::Pool(_) if !CHUNK_SIZES.contains(&size) && size < MIN_LARGE_SIZE => return None,
        HugePages::Pool(pool) => Some(pool),
    };
    if let Some(skip_count) = REMAINING_SKIP_COUNT.get().checked_sub(1) {
        REMAINING_SKIP_COUNT.set(skip_count);
        return None;
    }
    let block = allocate(pool);
    if block.is_null() {
        REMAINING_SKIP_COUNT.set(FULL_POOL_SKIP_COUNT);
        return None;
    }
    record_block(block, size);
    Some(block)
}

/// Whether blocks of up to `size` bytes are all in mimalloc's main heap, which can resize one in place.
/// That heap refuses to resize a block of the pool.
#[inline(always)]
pub fn is_main_heap_size(size: usize) -> bool {
    size < MEDIUM_SIZES.start.min(CHUNK_SIZES[0]) || (HUGE_PAGES.get().is_none() && !is_shared_heap_enabled())
}

// SAFETY: each method forwards its contract to the block's allocator. mimalloc frees blocks of the pool too.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let allocate = |pool: Option<&Heap>| {
            pool.map_or_else(|| unsafe { MiMalloc.alloc(layout) }, |pool| pool.alloc(layout))
        };
        allocate_on_huge_pages(layout.size(), allocate).unwrap_or_else(|| unsafe {
            if admit_shared_block(layout.size()) { System.alloc(layout) } else { MiMalloc.alloc(layout) }
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let allocate = |pool: Option<&Heap>| {
            pool.map_or_else(|| unsafe { MiMalloc.alloc_zeroed(layout) }, |pool| pool.alloc_zeroed(layout))
        };
        allocate_on_huge_pages(layout.size(), allocate).unwrap_or_else(|| unsafe {
            if admit_shared_block(layout.size()) {
                System.alloc_zeroed(layout)
            } else {
                MiMalloc.alloc_zeroed(layout)
            }
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if is_shared_block(block, layout.size()) {
                System.dealloc(block, layout)
            } else {
                MiMalloc.dealloc(block, layout)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_env = "gnu")]
    fn medium_blocks_keep_their_contents_as_they_enter_and_leave_the_shared_heap() {
        let is_shared = |block: &Vec<u8>| is_shared_block(block.as_ptr().cast_mut(), block.capacity());
        let mut block = vec![7; 20_000];
        assert!(!is_shared(&block));
        crate::shared_heap::enable_shared_heap().unwrap();
        for (size, is_medium) in [
            (30_000, true),
            (90_000, true),
            (200_000, false),
            (11_000, true),
            (9000, false),
            (12_000, true),
            (10, false),
        ] {
            block.resize(size, 7);
            block.shrink_to_fit();
            assert_eq!(is_shared(&block), is_medium, "{size} bytes");
            assert!(block.iter().all(|byte| *byte == 7));
            assert!(std::hint::black_box(vec![0u8; size]).iter().all(|byte| *byte == 0));
        }
    }

    #[test]
    fn large_blocks_fill_the_pool_and_then_overflow_with_their_contents() {
        if !std::path::Path::new("/sys/kernel/mm/transparent_hugepage").exists() {
            return assert!(confine_huge_pages(0).is_err());
        }
        confine_huge_pages(0).unwrap();
        let Some(HugePages::Pool(pool)) = HUGE_PAGES.get() else { panic!("there is no pool") };
        let is_pooled = |block: &Vec<u8>| pool.contains(block.as_ptr());
        let mut growing = vec![7; CHUNK_SIZES[1] / 2];
        assert!(!is_pooled(&growing));
        growing.resize(CHUNK_SIZES[1], 7);
        assert!(is_pooled(&growing));

        assert!(is_pooled(&vec![7; CHUNK_SIZES[0]]));
        let boundaries = [2048, CHUNK_SIZES[0], MEDIUM_SIZES.start, CHUNK_SIZES[1], MIN_LARGE_SIZE];
        let sizes = boundaries.map(|size| [size - 1, size, size + 1]).concat();
        for (old_size, new_size) in sizes.iter().flat_map(|old| sizes.iter().map(move |new| (*old, *new))) {
            let mut block = vec![7; old_size];
            block.reserve_exact(new_size.saturating_sub(old_size));
            block.resize(new_size, 7);
            block.shrink_to_fit();
            assert_eq!(block, vec![7; new_size]);
        }

        let blocks: Vec<Vec<u8>> = (0..200).map(|_| vec![0; 1 << 20]).collect();
        let pooled_count = blocks.iter().filter(|block| is_pooled(block)).count();
        assert!((16..=BASE_POOL_SIZE >> 20).contains(&pooled_count), "{pooled_count} blocks are pooled");
        assert!(blocks.iter().all(|block| block.iter().step_by(4096).all(|byte| *byte == 0)));

        growing.resize(4 << 20, 7);
        assert!(!is_pooled(&growing) && growing.iter().all(|byte| *byte == 7));
    }
}
