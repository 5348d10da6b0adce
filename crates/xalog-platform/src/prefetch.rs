//! Hints that load cache lines early, so that the misses of independent lookups overlap.
//!
//! A hint neither faults nor changes any value, so every address is safe.

use std::{ptr, task::Waker};

pub const CACHE_LINE_SIZE: usize = 64;

#[inline(always)]
fn prefetch_line<const IS_WRITE: bool>(address: usize) {
    // SAFETY: these instructions access no memory and accept any address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        if IS_WRITE {
            std::arch::asm!("prefetchw [{}]", in(reg) address, options(nomem, nostack, preserves_flags));
        } else {
            std::arch::asm!("prefetcht0 [{}]", in(reg) address, options(nomem, nostack, preserves_flags));
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

#[inline(always)]
fn prefetch_lines<const IS_WRITE: bool>(start: usize, length: usize) {
    let mut address = start - start % CACHE_LINE_SIZE;
    while address < start + length {
        prefetch_line::<IS_WRITE>(address);
        address += CACHE_LINE_SIZE;
    }
}

#[inline(always)]
pub fn prefetch_for_read<T: ?Sized>(value: &T) {
    prefetch_lines::<false>(ptr::from_ref(value).addr(), size_of_val(value));
}

/// Also takes the lines out of the other processors' caches.
#[inline(always)]
pub fn prefetch_for_write<T: ?Sized>(value: &T) {
    prefetch_lines::<true>(ptr::from_ref(value).addr(), size_of_val(value));
}

/// Loads the task's header, which waking it writes.
#[inline(always)]
pub fn prefetch_waker(waker: &Waker) {
    prefetch_line::<true>(waker.data().addr());
}
