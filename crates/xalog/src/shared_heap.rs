//! Blocks of a medium size that a thread rarely allocates come from the C library's heap, which all
//! threads and sizes share.
//!
//! mimalloc keeps a page of 512 KiB for each of twelve medium size classes in each thread. Such blocks
//! are mostly short-lived buffers, so those pages took 90 MiB for 14 MiB of data. See `journal/memory.md`.

use std::{
    cell::Cell,
    ops::Range,
    sync::atomic::{AtomicU32, Ordering},
};

use mimalloc::sys::mi_any_heap_contains;

use crate::allocator::MIN_LARGE_SIZE;

pub const MEDIUM_SIZES: Range<usize> = (10 << 10) + 1..MIN_LARGE_SIZE;
const BUCKET_WIDTH: usize = 8 << 10;
const BUCKET_COUNT: usize = MIN_LARGE_SIZE / BUCKET_WIDTH;
/// For one thread, bucket of sizes and period. Further blocks come from mimalloc, because the shared
/// heap would cost a load of medium values a tenth of its CPU.
const MAX_BLOCK_COUNT: u32 = 1000;

/// Counts seconds from 1. Zero while the shared heap is not in use.
static PERIOD: AtomicU32 = AtomicU32::new(0);

thread_local! {
    /// For each bucket, a period and the thread's blocks in it.
    static BLOCK_COUNTS: [Cell<(u32, u32)>; BUCKET_COUNT] = const { [const { Cell::new((0, 0)) }; BUCKET_COUNT] };
}

#[cfg(target_env = "gnu")]
pub fn enable_shared_heap() -> std::io::Result<()> {
    /// With one arena for each thread, which is glibc's default, each would keep free memory again.
    const ARENA_COUNT: libc::c_int = 2;
    /// `free` returns no memory, which the next block would have to fault in again. The thread below does.
    const TRIM_THRESHOLD: libc::c_int = libc::c_int::MAX;
    const PERIOD_LENGTH: std::time::Duration = std::time::Duration::from_secs(1);

    // SAFETY: these calls take the heap's lock, and change no allocated block.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, ARENA_COUNT);
        libc::mallopt(libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD);
    }
    std::thread::Builder::new().name("heap-trim".into()).spawn(|| {
        loop {
            std::thread::sleep(PERIOD_LENGTH);
            PERIOD.fetch_add(1, Ordering::Relaxed);
            // SAFETY: as above.
            unsafe { libc::malloc_trim(0) };
        }
    })?;
    PERIOD.fetch_add(1, Ordering::Relaxed);
    Ok(())
}

/// Only glibc's heap has been measured.
#[cfg(not(target_env = "gnu"))]
pub fn enable_shared_heap() -> std::io::Result<()> {
    Ok(())
}

#[inline(always)]
pub fn is_shared_heap_enabled() -> bool {
    PERIOD.load(Ordering::Relaxed) != 0
}

/// Whether a new block of `size` bytes belongs in the shared heap.
#[inline(always)]
pub fn admit_shared_block(size: usize) -> bool {
    MEDIUM_SIZES.contains(&size)
        && is_shared_heap_enabled()
        && count_block(size, PERIOD.load(Ordering::Relaxed)) <= MAX_BLOCK_COUNT
}

/// Returns the thread's number of blocks in `period` and in the bucket of `size`, including this one.
fn count_block(size: usize, period: u32) -> u32 {
    BLOCK_COUNTS.with(|counts| {
        let bucket = &counts[size / BUCKET_WIDTH];
        let (counted_period, count) = bucket.get();
        let count = if counted_period == period { count.saturating_add(1) } else { 1 };
        bucket.set((period, count));
        count
    })
}

#[inline(always)]
pub fn is_shared_block(block: *mut u8, size: usize) -> bool {
    // SAFETY: the call accepts any address.
    MEDIUM_SIZES.contains(&size) && !unsafe { mi_any_heap_contains(block.cast()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_are_counted_for_each_thread_bucket_and_period() {
        let blocks = [(20_000, 1), (21_000, 1), (MEDIUM_SIZES.end - 1, 1), (20_000, 1), (20_000, 2)];
        // No real period has these numbers.
        let count_blocks = move || blocks.map(|(size, period)| count_block(size, u32::MAX - period));
        assert_eq!(count_blocks(), [1, 2, 1, 3, 1]);
        assert_eq!(std::thread::spawn(count_blocks).join().unwrap(), [1, 2, 1, 3, 1]);
    }
}
