//! Reuses each thread's most recently freed small blocks first.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page, so a request's
//! short-lived blocks were always out of the processor's cache. See `journal/hot-path.md`.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

use mimalloc::MiMalloc;
use xalog_log::prefetch::prefetch_address_for_write;

use crate::allocator::{Allocator, is_main_heap_size};

/// Every small block has a multiple of this size, and this alignment.
const GRANULE_SIZE: usize = 16;
const MAX_BLOCK_SIZE: usize = 2048;
const CLASS_COUNT: usize = MAX_BLOCK_SIZE / GRANULE_SIZE + 1;
const MAX_BYTES_PER_CLASS: usize = 8 << 10;
/// Locks and votes are allocated and freed in bursts, a batch of requests at a time. Together the two
/// limits bound a thread's cache at 1.4 MiB, of which a real load uses a few classes.
const MAX_BYTES_PER_SMALL_CLASS: usize = 32 << 10;
const MAX_SMALL_CLASS_SIZE: usize = 256;

struct FreeList {
    /// Each free block starts with the address of the next.
    head: Cell<*mut u8>,
    byte_count: Cell<usize>,
}

struct FreeLists([FreeList; CLASS_COUNT]);

thread_local! {
    static FREE_LISTS: FreeLists = const {
        FreeLists([const { FreeList { head: Cell::new(ptr::null_mut()), byte_count: Cell::new(0) } }; CLASS_COUNT])
    };
}

impl FreeLists {
    #[inline(always)]
    fn pop_block(&self, size: usize) -> Option<*mut u8> {
        let list = &self.0[size / GRANULE_SIZE];
        // SAFETY: the list owns its blocks, and each starts with an address.
        let next = *unsafe { list.head.get().cast::<*mut u8>().as_ref() }?;
        if !next.is_null() {
            // A block that was freed in an earlier burst has left the processor's cache.
            prefetch_address_for_write(next, size.min(MAX_SMALL_CLASS_SIZE));
        }
        list.byte_count.update(|count| count - size);
        Some(list.head.replace(next))
    }

    /// Returns false if the list is full. Otherwise it owns `block`, which has `size` bytes.
    #[inline(always)]
    unsafe fn push_block(&self, block: *mut u8, size: usize) -> bool {
        let list = &self.0[size / GRANULE_SIZE];
        let max_bytes =
            if size <= MAX_SMALL_CLASS_SIZE { MAX_BYTES_PER_SMALL_CLASS } else { MAX_BYTES_PER_CLASS };
        let has_capacity = list.byte_count.get() + size <= max_bytes;
        if has_capacity {
            list.byte_count.update(|count| count + size);
            // SAFETY: an address fits one granule.
            unsafe { block.cast::<*mut u8>().write(list.head.replace(block)) };
        }
        has_capacity
    }
}

impl Drop for FreeLists {
    fn drop(&mut self) {
        for size in (GRANULE_SIZE..=MAX_BLOCK_SIZE).step_by(GRANULE_SIZE) {
            while let Some(block) = self.pop_block(size) {
                // SAFETY: every block of the class was allocated with this layout.
                unsafe { Allocator.dealloc(block, Layout::from_size_align_unchecked(size, GRANULE_SIZE)) };
            }
        }
    }
}

/// Returns the layout of the size class of `layout`, if it has one.
#[inline(always)]
fn get_class_layout(layout: Layout) -> Option<Layout> {
    let is_small = layout.size() <= MAX_BLOCK_SIZE && layout.align() <= GRANULE_SIZE;
    is_small.then(|| layout.align_to(GRANULE_SIZE).expect("the size is small").pad_to_align())
}

pub struct ThreadCachingAllocator;

// SAFETY: `Allocator` always sees a small block with the layout of its class, which covers the caller's.
unsafe impl GlobalAlloc for ThreadCachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(layout) = get_class_layout(layout) else { return unsafe { Allocator.alloc(layout) } };
        let block = FREE_LISTS.try_with(|lists| lists.pop_block(layout.size()));
        block.ok().flatten().unwrap_or_else(|| unsafe { Allocator.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Allocator.alloc_zeroed(get_class_layout(layout).unwrap_or(layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            if get_class_layout(layout).or(get_class_layout(new_layout)).is_none()
                && is_main_heap_size(layout.size().max(new_size))
            {
                return MiMalloc.realloc(block, layout, new_size);
            }
            // The block may change its class or its heap.
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            let Some(layout) = get_class_layout(layout) else { return Allocator.dealloc(block, layout) };
            if FREE_LISTS.try_with(|lists| lists.push_block(block, layout.size())) != Ok(true) {
                Allocator.dealloc(block, layout);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn the_block_that_was_freed_last_is_reused_first() {
        let blocks = [(); 2].map(|()| Vec::<u8>::with_capacity(1000));
        let addresses = blocks.each_ref().map(|block| block.as_ptr());
        drop(blocks);
        let blocks = [993, 1008].map(Vec::<u8>::with_capacity);
        assert_eq!([blocks[1].as_ptr(), blocks[0].as_ptr()], addresses);
    }

    #[test]
    fn blocks_keep_their_contents_through_resizes_and_moves_between_threads() {
        let mut blocks = vec![Vec::new(); 200];
        for seed in 0..8 {
            let resize_blocks = move || {
                let mut random = StdRng::seed_from_u64(seed);
                for _ in 0..5000 {
                    let index = random.random_range(0..blocks.len());
                    let (block, length) = (&mut blocks[index], random.random_range(0..2 * MAX_BLOCK_SIZE));
                    assert!(block.iter().all(|byte| *byte == index as u8));
                    block.resize(length, index as u8);
                    block.shrink_to_fit();
                    assert!(std::hint::black_box(vec![0u8; length]).iter().all(|byte| *byte == 0));
                }
                blocks
            };
            blocks = std::thread::spawn(resize_blocks).join().unwrap();
        }
    }
}
