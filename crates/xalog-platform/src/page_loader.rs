//! Reads pages from the device asynchronously, on the thread that missed them.
//!
//! A thread submits all the reads of one pass through its run queue with one system call, and wakes no
//! other thread. See `journal/cold-reads.md`.

mod aio_context;
mod ring;

use std::{
    cell::{Cell, RefCell},
    fs, io,
    mem::ManuallyDrop,
    ops::Range,
    os::fd::{AsRawFd, RawFd},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime,
    sync::{Semaphore, SemaphorePermit, mpsc, oneshot},
};

use self::{aio_context::AioContext, ring::Ring};

/// Reads in flight in the process. It is below a block device's usual 256 request slots, for want of
/// which a submission would block its thread.
const MAX_QUEUE_DEPTH: usize = 128;
/// A larger read is left to a blocking thread, because its submission and copy take too long.
pub const MAX_LOAD_LENGTH: usize = 64 << 10;
/// The alignment of a load's offset, length and buffer, which suits `O_DIRECT` on any common device.
pub const PAGE_SIZE: usize = 4096;

/// How a load's file is open, which determines the kernel interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoadKind {
    Buffered,
    Direct,
}

static QUEUE_PERMITS: Semaphore = Semaphore::const_new(MAX_QUEUE_DEPTH);
/// By [`LoadKind`]. A container runtime or a sysctl forbids the interface, or the kernel lacks it.
static IS_UNAVAILABLE: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];

/// Leads to the task that owns one of a thread's queues, in the runtime that the thread last ran.
type LoadSender = (runtime::Id, mpsc::UnboundedSender<Load>);

thread_local! {
    /// By [`LoadKind`].
    static LOAD_SENDERS: RefCell<[Option<LoadSender>; 2]> = const { RefCell::new([None, None]) };
    /// For [`read_directly`].
    static IDLE_CONTEXT: Cell<Option<AioContext>> = const { Cell::new(None) };
}

/// Whole pages of a file, or fewer bytes at its end.
pub struct Pages {
    file_offset: u64,
    buffer: Vec<u8>,
    /// The part of `buffer` that starts at an aligned address.
    range: Range<usize>,
}

impl Pages {
    fn allocate_for_range(offset: u64, length: usize) -> Self {
        let padding_length = offset as usize % PAGE_SIZE;
        let length = (padding_length + length).next_multiple_of(PAGE_SIZE);
        let buffer = vec![0; length + PAGE_SIZE];
        let start = buffer.as_ptr().align_offset(PAGE_SIZE);
        Self { file_offset: offset - padding_length as u64, buffer, range: start..start + length }
    }

    fn build_submission(&mut self, slot_index: usize, file: &fs::File) -> Submission {
        let (buffer, length) = (self.buffer[self.range.clone()].as_mut_ptr(), self.range.len() as u32);
        Submission { slot_index, descriptor: file.as_raw_fd(), offset: self.file_offset, buffer, length }
    }

    fn apply_result(&mut self, result: i64) {
        self.range.end = self.range.start + usize::try_from(result).unwrap_or(0);
    }

    pub fn get_bytes(&self, file_offset: u64, length: usize) -> Option<&[u8]> {
        self.buffer[self.range.clone()]
            .get(file_offset.checked_sub(self.file_offset)? as usize..)?
            .get(..length)
    }
}

struct Load {
    file: Arc<fs::File>,
    /// Leaked if the queue is dropped first, because the kernel may still write to it.
    pages: ManuallyDrop<Pages>,
    responder: oneshot::Sender<Pages>,
    _permit: SemaphorePermit<'static>,
}

struct Submission {
    slot_index: usize,
    descriptor: RawFd,
    offset: u64,
    buffer: *mut u8,
    length: u32,
}

/// A kernel queue for up to [`MAX_QUEUE_DEPTH`] reads. Its descriptor signals each completion.
trait ReadQueue: AsRawFd + Sized + Send + Sync + 'static {
    fn create_queue() -> io::Result<Self>;
    /// # Safety
    ///
    /// Each buffer and descriptor must stay valid, and the buffer unused, until its completion is visited.
    unsafe fn submit_reads(&mut self, reads: &[Submission]) -> io::Result<()>;
    /// Passes each slot index with its byte count, or a negative error code. Does not wait.
    fn visit_completions(&mut self, visitor: impl FnMut(usize, i64)) -> io::Result<()>;
}

/// Returns `None` unless the whole range was read, for any reason: a blocking read then reports the error.
/// Must be called inside a Tokio runtime with its I/O driver.
pub async fn load_range(kind: LoadKind, file: Arc<fs::File>, offset: u64, length: usize) -> Option<Pages> {
    if length > MAX_LOAD_LENGTH || !is_available(kind) {
        return None;
    }
    let permit = QUEUE_PERMITS.acquire().await.expect("the semaphore is never closed");
    let (responder, result) = oneshot::channel();
    LOAD_SENDERS.with_borrow_mut(|senders| {
        let (sender, runtime_id) = (&mut senders[kind as usize], runtime::Handle::current().id());
        if sender.as_ref().is_none_or(|(id, sender)| *id != runtime_id || sender.is_closed()) {
            let new_sender = match kind {
                LoadKind::Buffered => start_queue::<Ring>(kind),
                LoadKind::Direct => start_queue::<AioContext>(kind),
            };
            let new_sender = new_sender.inspect_err(|error| report_queue_error(kind, error));
            *sender = Some((runtime_id, new_sender.ok()?));
        }
        let pages = ManuallyDrop::new(Pages::allocate_for_range(offset, length));
        sender.as_ref()?.1.send(Load { file, pages, responder, _permit: permit }).ok()
    })?;
    result.await.ok().filter(|pages| pages.get_bytes(offset, length).is_some())
}

/// Reads all `ranges` of `O_DIRECT` files at once, and blocks until they are done. The pages of a failed read
/// have no bytes.
pub fn read_directly(ranges: &[(Arc<fs::File>, u64, usize)]) -> Option<Vec<Pages>> {
    if ranges.is_empty() || ranges.len() > MAX_QUEUE_DEPTH || !is_available(LoadKind::Direct) {
        return None;
    }
    let read_all = || {
        let mut context = IDLE_CONTEXT.take().map_or_else(AioContext::create_queue, Ok)?;
        let buffers = ranges.iter().map(|(_, offset, length)| Pages::allocate_for_range(*offset, *length));
        let mut buffers = ManuallyDrop::new(Vec::from_iter(buffers));
        let reads = buffers
            .iter_mut()
            .enumerate()
            .map(|(index, pages)| pages.build_submission(index, &ranges[index].0));
        // SAFETY: the buffers are leaked unless every completion is visited.
        unsafe { context.submit_reads(&Vec::from_iter(reads)) }?;
        let mut pending_count = ranges.len();
        while pending_count > 0 {
            context.wait_for_completions(pending_count, |index, result| {
                buffers[index].apply_result(result);
                pending_count -= 1;
            })?;
        }
        IDLE_CONTEXT.set(Some(context));
        Ok(ManuallyDrop::into_inner(buffers))
    };
    read_all().inspect_err(|error| report_queue_error(LoadKind::Direct, error)).ok()
}

pub fn is_available(kind: LoadKind) -> bool {
    !IS_UNAVAILABLE[kind as usize].load(Ordering::Relaxed)
}

fn report_queue_error(kind: LoadKind, error: &io::Error) {
    use io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported, WouldBlock};
    // `WouldBlock` means that the machine's contexts have reached `fs.aio-max-nr`.
    let is_permanent = matches!(error.kind(), PermissionDenied | Unsupported | InvalidInput | WouldBlock);
    if !is_permanent || IS_UNAVAILABLE[kind as usize].swap(true, Ordering::Relaxed) {
        return;
    }
    match kind {
        LoadKind::Buffered => {
            tracing::info!(%error, "io_uring is not available; threads fill the page cache")
        }
        LoadKind::Direct => {
            tracing::warn!(%error, "io_setup failed, so cold reads cost more CPU time; check fs.aio-max-nr");
        }
    }
}

fn start_queue<Q: ReadQueue>(kind: LoadKind) -> io::Result<mpsc::UnboundedSender<Load>> {
    // SAFETY: the queue owns its file descriptor, and is never replaced inside the `AsyncFd`.
    let queue = unsafe { AsyncFd::register_with_interest(Q::create_queue()?, Interest::READABLE) }?;
    let (sender, receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        run_queue(queue, receiver).await.inspect_err(|error| report_queue_error(kind, error))
    });
    Ok(sender)
}

/// An error drops the queue and its loads. The thread's next load starts another queue.
async fn run_queue(
    mut queue: AsyncFd<impl ReadQueue>,
    mut receiver: mpsc::UnboundedReceiver<Load>,
) -> io::Result<()> {
    // The permits bound the loads, so neither this nor the queue overflows.
    let mut slots: Vec<Option<Load>> = (0..MAX_QUEUE_DEPTH).map(|_| None).collect();
    let (mut free_indexes, mut new_loads): (Vec<usize>, _) = ((0..MAX_QUEUE_DEPTH).collect(), Vec::new());
    loop {
        tokio::select! {
            biased;
            load_count = receiver.recv_many(&mut new_loads, MAX_QUEUE_DEPTH) => {
                if load_count == 0 {
                    return Ok(());
                }
            }
            readiness = queue.readable() => readiness?.clear_ready(),
        }
        let reads = Vec::from_iter(new_loads.drain(..).map(|load| {
            let slot_index = free_indexes.pop().expect("each load holds a permit");
            let Load { file, pages, .. } = slots[slot_index].insert(load);
            pages.build_submission(slot_index, file)
        }));
        // SAFETY: a slot keeps its file and its buffer until the completion. The kernel has its own reference to
        // the file of a submitted read, and a dropped slot leaks the buffer.
        unsafe { queue.get_mut().submit_reads(&reads) }?;
        queue.get_mut().visit_completions(|slot_index, result| {
            let load = slots[slot_index].take().expect("a read completes once");
            let mut pages = ManuallyDrop::into_inner(load.pages);
            pages.apply_result(result);
            let _ = load.responder.send(pages);
            free_indexes.push(slot_index);
        })?;
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use futures::{FutureExt, future::join_all};

    use super::*;

    #[test]
    fn loads_finish_beyond_the_queue_depth_after_cancellations_and_in_a_second_runtime() {
        let contents = Vec::from_iter((0..(1 << 20) + 100).map(|offset| (offset % 251) as u8));
        for kind in [LoadKind::Buffered, LoadKind::Direct] {
            // The system's temporary directory may be a tmpfs, which has no asynchronous direct reads.
            let mut file =
                tempfile::tempfile_in(std::env::current_exe().unwrap().with_file_name("")).unwrap();
            file.write_all(&contents).and_then(|()| file.sync_all()).unwrap();
            if kind == LoadKind::Direct {
                rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT).unwrap();
            }
            let file = Arc::new(file);
            let is_loaded = async |offset: usize, length| {
                let Some(pages) = load_range(kind, file.clone(), offset as u64, length).await else {
                    return false;
                };
                assert_eq!(pages.get_bytes(offset as u64, length), Some(&contents[offset..][..length]));
                true
            };
            let runtimes =
                [(); 2].map(|()| runtime::Builder::new_current_thread().enable_all().build().unwrap());
            for runtime in &runtimes {
                runtime.block_on(async {
                    for _ in 0..2 * MAX_QUEUE_DEPTH {
                        is_loaded(0, 100).now_or_never();
                    }
                    let offsets = (0..1000).map(|index| contents.len() - 5000 - index * 1000);
                    let results = join_all(offsets.map(|offset| is_loaded(offset, 5000))).await;
                    let lacks_ring = kind == LoadKind::Buffered && Ring::create_queue().is_err();
                    assert_eq!(results, [!lacks_ring; 1000], "{kind:?}");
                    assert!(!is_loaded(contents.len() - 10, 20).await, "the file ends inside the range");
                    assert!(!is_loaded(0, MAX_LOAD_LENGTH + 1).await);
                });
            }
            assert_eq!(Arc::strong_count(&file), 1);
            // Other tests hold permits briefly, and a leaked one never returns.
            let permits = QUEUE_PERMITS.acquire_many(MAX_QUEUE_DEPTH as u32);
            let timeout = std::time::Duration::from_secs(60);
            assert!(runtimes[0].block_on(async { tokio::time::timeout(timeout, permits).await }).is_ok());
        }
    }
}
