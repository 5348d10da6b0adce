//! `O_DIRECT` reads through Linux's native AIO, which container runtimes permit where they deny io_uring.

use std::{
    io,
    mem::{self, MaybeUninit},
    os::fd::{AsRawFd, OwnedFd, RawFd},
    ptr,
};

use libc::{c_long, c_ulong};
use rustix::event::{EventfdFlags, eventfd};

use super::{MAX_QUEUE_DEPTH, ReadQueue, Submission};

// From `linux/aio_abi.h`.
const IOCB_CMD_PREAD: u16 = 0;
const IOCB_FLAG_RESFD: u32 = 1;

#[repr(C)]
struct IoEvent {
    data: u64,
    control_block: u64,
    result: i64,
    secondary_result: i64,
}

pub(super) struct AioContext {
    id: c_ulong,
    /// Never read, because each completion triggers an edge whatever the count is.
    completion_signal: OwnedFd,
}

fn check_result(result: c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

impl AioContext {
    /// [`ReadQueue::visit_completions`], after a wait for `min_count` of them or for a signal.
    pub fn wait_for_completions(
        &mut self,
        min_count: usize,
        mut visitor: impl FnMut(usize, i64),
    ) -> io::Result<()> {
        let mut events = [const { MaybeUninit::<IoEvent>::uninit() }; MAX_QUEUE_DEPTH];
        let timeout = ptr::null::<libc::timespec>();
        // SAFETY: the call writes at most `MAX_QUEUE_DEPTH` events.
        let result = unsafe {
            libc::syscall(
                libc::SYS_io_getevents,
                self.id,
                min_count,
                MAX_QUEUE_DEPTH,
                events.as_mut_ptr(),
                timeout,
            )
        };
        let event_count = match check_result(result) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => 0,
            result => result?,
        };
        for event in &events[..event_count] {
            // SAFETY: the kernel has written this event.
            let event = unsafe { event.assume_init_ref() };
            visitor(event.data as usize, event.result);
        }
        Ok(())
    }

    fn build_control_block(&self, read: &Submission) -> libc::iocb {
        // SAFETY: the structure has only integers.
        let mut block: libc::iocb = unsafe { mem::zeroed() };
        block.aio_data = read.slot_index as u64;
        block.aio_lio_opcode = IOCB_CMD_PREAD;
        // The read then fails instead of waiting for a writer's lock of the inode.
        block.aio_rw_flags = libc::RWF_NOWAIT;
        block.aio_fildes = read.descriptor as u32;
        block.aio_buf = read.buffer as u64;
        block.aio_nbytes = read.length.into();
        block.aio_offset = read.offset as i64;
        block.aio_flags = IOCB_FLAG_RESFD;
        block.aio_resfd = self.as_raw_fd() as u32;
        block
    }
}

impl AsRawFd for AioContext {
    fn as_raw_fd(&self) -> RawFd {
        self.completion_signal.as_raw_fd()
    }
}

impl ReadQueue for AioContext {
    fn create_queue() -> io::Result<Self> {
        let (completion_signal, mut id) = (eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?, 0);
        // SAFETY: the call writes only `id`.
        check_result(unsafe { libc::syscall(libc::SYS_io_setup, MAX_QUEUE_DEPTH, &raw mut id) })?;
        Ok(Self { id, completion_signal })
    }

    unsafe fn submit_reads(&mut self, reads: &[Submission]) -> io::Result<()> {
        let mut blocks = Vec::from_iter(reads.iter().map(|read| self.build_control_block(read)));
        let pointers = Vec::from_iter(blocks.iter_mut().map(ptr::from_mut));
        let mut remaining = &pointers[..];
        while !remaining.is_empty() {
            // SAFETY: the kernel uses the blocks only during the call, and the caller keeps their buffers valid.
            let result =
                unsafe { libc::syscall(libc::SYS_io_submit, self.id, remaining.len(), remaining.as_ptr()) };
            remaining = &remaining[check_result(result)?..];
        }
        Ok(())
    }

    fn visit_completions(&mut self, visitor: impl FnMut(usize, i64)) -> io::Result<()> {
        self.wait_for_completions(0, visitor)
    }
}

impl Drop for AioContext {
    fn drop(&mut self) {
        // SAFETY: the call takes no pointer.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.id) };
    }
}
