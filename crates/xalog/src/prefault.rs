//! Faults in huge pages before the heap grows into them.
//!
//! The first write to a huge page clears all of it. In a virtual machine whose host has yet to back
//! that memory, this takes up to 9 ms, and the writer usually holds a lock that every request needs.
//! See `journal/hot-path.md`.

use std::{
    io, ptr,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    thread::{self, Thread},
};

use rustix::mm::{Advice, madvise};

const HUGE_PAGE_SIZE: usize = 2 << 20;
/// mimalloc fills each region in ascending order, and takes at most two huge pages at a time.
const AHEAD_PAGE_COUNT: usize = 3;
const SLOT_COUNT: usize = 4096;
const PENDING_BIT: usize = 1;

/// The addresses of the pages that hold a block. A collision only repeats or omits a hint.
static USED_PAGES: [AtomicUsize; SLOT_COUNT] = [const { AtomicUsize::new(0) }; SLOT_COUNT];
static WORKER: OnceLock<Thread> = OnceLock::new();

/// The heap must never return the pages that [`record_block`] is told of.
pub fn start_prefaulting() -> io::Result<()> {
    let worker = thread::Builder::new().name("prefault".into()).spawn(|| {
        loop {
            for slot in USED_PAGES.iter().filter(|slot| slot.load(Ordering::Acquire) & PENDING_BIT != 0) {
                let page = slot.fetch_and(!PENDING_BIT, Ordering::AcqRel) & !PENDING_BIT;
                for address in (1..=AHEAD_PAGE_COUNT).map(|index| page + index * HUGE_PAGE_SIZE) {
                    // SAFETY: the advice changes no contents. It fails past the end of the heap.
                    _ = unsafe {
                        madvise(ptr::without_provenance_mut(address), 1, Advice::LinuxPopulateWrite)
                    };
                }
            }
            thread::park();
        }
    })?;
    WORKER.get_or_init(|| worker.thread().clone());
    Ok(())
}

/// Allocates nothing, so the allocator may call it.
#[inline]
pub fn record_block(block: *mut u8, size: usize) {
    let Some(worker) = WORKER.get() else { return };
    let page_number = (block.addr() + size - 1) / HUGE_PAGE_SIZE;
    let (slot, page) = (&USED_PAGES[page_number % SLOT_COUNT], page_number * HUGE_PAGE_SIZE);
    if slot.load(Ordering::Relaxed) & !PENDING_BIT != page {
        slot.store(page | PENDING_BIT, Ordering::Release);
        worker.unpark();
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

    use super::*;

    #[test]
    fn the_pages_after_a_block_become_resident_and_keep_their_contents() {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let mapping =
            unsafe { mmap_anonymous(ptr::null_mut(), 8 * HUGE_PAGE_SIZE, protection, MapFlags::PRIVATE) };
        let mapping = mapping.unwrap().cast::<u8>();
        let get_page =
            |index| mapping.wrapping_add(mapping.align_offset(HUGE_PAGE_SIZE) + index * HUGE_PAGE_SIZE);
        let is_resident = |index| {
            let mut flags = 0;
            assert_eq!(unsafe { libc::mincore(get_page(index).cast(), 1, &raw mut flags) }, 0);
            flags & 1 == 1
        };
        unsafe { get_page(1).write(7) };
        start_prefaulting().unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        while !is_resident(AHEAD_PAGE_COUNT) {
            assert!(Instant::now() < deadline, "the page was not faulted in");
            record_block(get_page(0), 100);
            thread::sleep(Duration::from_millis(1));
        }
        assert!(is_resident(2) && !is_resident(AHEAD_PAGE_COUNT + 1));
        assert_eq!(unsafe { get_page(1).read() }, 7);
    }
}
