//! Reads through the page cache, which only io_uring can make without blocking a thread.

use std::{
    io,
    os::fd::{AsRawFd, RawFd},
};

use io_uring::{IoUring, opcode, types::Fd};

use super::{MAX_QUEUE_DEPTH, ReadQueue, Submission};

pub(super) struct Ring(IoUring);

impl AsRawFd for Ring {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

impl ReadQueue for Ring {
    fn create_queue() -> io::Result<Self> {
        // A completion then waits for the thread's next system call, instead of interrupting it.
        IoUring::builder().setup_coop_taskrun().build(MAX_QUEUE_DEPTH as u32).map(Self)
    }

    unsafe fn submit_reads(&mut self, reads: &[Submission]) -> io::Result<()> {
        for read in reads {
            let entry = opcode::Read::new(Fd(read.descriptor), read.buffer, read.length).offset(read.offset);
            // SAFETY: the caller keeps the buffer and the descriptor valid.
            unsafe { self.0.submission().push(&entry.build().user_data(read.slot_index as u64)) }
                .expect("each load holds a permit");
        }
        while !self.0.submission().is_empty() {
            self.0.submit()?;
        }
        Ok(())
    }

    fn visit_completions(&mut self, mut visitor: impl FnMut(usize, i64)) -> io::Result<()> {
        self.0.completion().for_each(|entry| visitor(entry.user_data() as usize, entry.result().into()));
        Ok(())
    }
}
