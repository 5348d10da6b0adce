//! Waits for a file's pages to reach the device by polling, so that their completion wakes no thread.
//!
//! A virtual disk with one queue completes every request on one CPU, where waking a thread on an idle
//! CPU takes about 16 µs. That limits the syncs of all logs on the disk. A timer expires on the thread's
//! own CPU. See `journal/shared-disk.md`.

use std::{fs::File, io, ops::Range, os::fd::AsRawFd, thread, time::Duration};

/// The number of `cachestat`, which is the same on every architecture that Rust supports but MIPS.
const CACHESTAT_CALL_NUMBER: libc::c_long = 451;
/// Then the device has stalled, and the caller's sync waits for it without using CPU.
const MAX_POLL_COUNT: usize = 16;

/// The kernel's `struct cachestat`.
#[repr(C)]
#[derive(Default)]
struct PageCounts {
    cached: u64,
    dirty: u64,
    under_writeback: u64,
    evicted: u64,
    recently_evicted: u64,
}

/// Returns `None` before Linux 6.5, and where a sandbox refuses the call.
fn count_pages(file: &File, range: &Range<u64>) -> Option<PageCounts> {
    let (offset_and_length, mut counts) = ([range.start, range.end - range.start], PageCounts::default());
    // SAFETY: both pointers are to structures with the kernel's layout, which outlive the call.
    let result = unsafe {
        libc::syscall(
            CACHESTAT_CALL_NUMBER,
            file.as_raw_fd(),
            &raw const offset_and_length,
            &raw mut counts,
            0,
        )
    };
    (result == 0).then_some(counts)
}

/// Makes nothing durable. The sync that must follow waits for the write, and reports the device's errors:
/// without a `WAIT` flag, this call does not consume them.
pub(crate) fn start_write_back(file: &File, range: &Range<u64>) -> io::Result<()> {
    let (offset, length) = (range.start as _, (range.end - range.start) as _);
    // SAFETY: the call takes no pointer.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, libc::SYNC_FILE_RANGE_WRITE) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}

/// May return before the write has ended.
pub(crate) fn write_back_range(file: &File, range: Range<u64>, poll_interval: Duration) -> io::Result<()> {
    start_write_back(file, &range)?;
    wait_for_writeback(|| count_pages(file, &range), poll_interval);
    Ok(())
}

fn wait_for_writeback(mut count_pages: impl FnMut() -> Option<PageCounts>, poll_interval: Duration) {
    for _ in 0..MAX_POLL_COUNT {
        if count_pages().is_none_or(|counts| counts.under_writeback == 0) {
            return;
        }
        thread::sleep(poll_interval);
    }
}

#[cfg(test)]
mod tests {
    use std::{iter, os::fd::OwnedFd};

    use super::*;

    /// `results` gives `under_writeback` for each poll.
    fn count_polls(mut results: impl Iterator<Item = Option<u64>>) -> usize {
        let mut poll_count = 0;
        let count_pages = || {
            poll_count += 1;
            Some(PageCounts { under_writeback: results.next().unwrap()?, ..Default::default() })
        };
        wait_for_writeback(count_pages, Duration::ZERO);
        poll_count
    }

    #[test]
    fn polling_ends_with_the_write_or_without_the_call_or_on_a_stalled_device() {
        assert_eq!(count_polls([3, 1, 0].map(Some).into_iter()), 3);
        assert_eq!(count_polls(iter::once(None)), 1);
        assert_eq!(count_polls(iter::repeat(Some(1))), MAX_POLL_COUNT);
    }

    #[test]
    fn a_refused_writeback_is_an_error() {
        let pipe = File::from(OwnedFd::from(io::pipe().unwrap().1));
        let error = write_back_range(&pipe, 0..4096, Duration::ZERO).unwrap_err();
        assert_eq!(error.raw_os_error(), Some(libc::ESPIPE));
    }
}
