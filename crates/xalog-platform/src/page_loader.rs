//! Loads missing pages into the page cache through io_uring, on the thread that missed them.
//!
//! A thread submits all the reads of one pass through its run queue with one system call, and wakes no
//! other thread. The caller then repeats its read from the cache. See `journal/cold-reads.md`.

use std::{
    cell::{RefCell, UnsafeCell},
    fs, io,
    os::fd::AsRawFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use io_uring::{IoUring, opcode, types::Fd};
use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime,
    sync::{Semaphore, SemaphorePermit, mpsc, oneshot},
};

/// Reads in flight in the process. It is below a block device's usual 256 request slots, for want of
/// which a submission would block its thread.
const MAX_QUEUE_DEPTH: usize = 128;
/// A larger read is left to a blocking thread, because its submission and copy take too long.
pub const MAX_LOAD_LENGTH: usize = 64 << 10;

/// The destination of every read. It outlives a ring that is dropped with reads in flight.
struct DiscardedBytes(UnsafeCell<[u8; MAX_LOAD_LENGTH]>);

// SAFETY: only the kernel accesses the bytes.
unsafe impl Sync for DiscardedBytes {}

static DISCARDED_BYTES: DiscardedBytes = DiscardedBytes(UnsafeCell::new([0; MAX_LOAD_LENGTH]));
static QUEUE_PERMITS: Semaphore = Semaphore::const_new(MAX_QUEUE_DEPTH);
/// A container runtime or the `io_uring_disabled` sysctl forbids io_uring, or Linux is older than 5.19.
static IS_UNAVAILABLE: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// Leads to the task that owns this thread's ring, in the runtime that the thread last ran.
    static LOAD_SENDER: RefCell<Option<(runtime::Id, mpsc::UnboundedSender<Load>)>> = const { RefCell::new(None) };
}

struct Load {
    file: Arc<fs::File>,
    offset: u64,
    length: u32,
    /// Receives whether all the bytes were read.
    responder: oneshot::Sender<bool>,
    _permit: SemaphorePermit<'static>,
}

/// The number of loads in flight in the process.
pub fn count_loads() -> usize {
    MAX_QUEUE_DEPTH - QUEUE_PERMITS.available_permits()
}

/// Returns false if the range was not loaded, for any reason: a blocking read then reports the error.
/// Must be called inside a Tokio runtime with its I/O driver.
pub async fn load_range(file: Arc<fs::File>, offset: u64, length: usize) -> bool {
    if length > MAX_LOAD_LENGTH || IS_UNAVAILABLE.load(Ordering::Relaxed) {
        return false;
    }
    let permit = QUEUE_PERMITS.acquire().await.expect("the semaphore is never closed");
    let (responder, result) = oneshot::channel();
    LOAD_SENDER.with_borrow_mut(|sender| {
        let runtime_id = runtime::Handle::current().id();
        if sender.as_ref().is_none_or(|(id, sender)| *id != runtime_id || sender.is_closed()) {
            *sender = start_ring().inspect_err(report_ring_error).ok().map(|sender| (runtime_id, sender));
        }
        let load = Load { file, offset, length: length as u32, responder, _permit: permit };
        sender.as_ref().map(|(_, sender)| sender.send(load));
    });
    result.await.unwrap_or(false)
}

fn report_ring_error(error: &io::Error) {
    let is_permanent = matches!(
        error.kind(),
        io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported | io::ErrorKind::InvalidInput
    );
    if is_permanent && !IS_UNAVAILABLE.swap(true, Ordering::Relaxed) {
        tracing::warn!(%error, "io_uring is not available; reads that miss the cache use threads, at a higher CPU cost");
    }
}

fn start_ring() -> io::Result<mpsc::UnboundedSender<Load>> {
    // A completion then waits for the thread's next system call, instead of interrupting it.
    let ring = IoUring::builder().setup_coop_taskrun().build(MAX_QUEUE_DEPTH as u32)?;
    // SAFETY: the ring owns its file descriptor, and is never replaced inside the `AsyncFd`.
    let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
    let (sender, receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move { run_ring(ring, receiver).await.inspect_err(report_ring_error) });
    Ok(sender)
}

/// An error drops the ring and its loads. The thread's next load starts another ring.
async fn run_ring(mut ring: AsyncFd<IoUring>, mut receiver: mpsc::UnboundedReceiver<Load>) -> io::Result<()> {
    // Indexed by each read's `user_data`. The permits bound the loads, so neither this nor the ring overflows.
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
            readiness = ring.readable() => readiness?.clear_ready(),
        }
        let ring = ring.get_mut();
        for load in new_loads.drain(..) {
            let index = free_indexes.pop().expect("each load holds a permit");
            let read =
                opcode::Read::new(Fd(load.file.as_raw_fd()), DISCARDED_BYTES.0.get().cast(), load.length);
            // SAFETY: the buffer is static and long enough, and the slot keeps the file open.
            unsafe { ring.submission().push(&read.offset(load.offset).build().user_data(index as u64)) }
                .expect("each load holds a permit");
            slots[index] = Some(load);
        }
        while !ring.submission().is_empty() {
            ring.submit()?;
        }
        for completion in ring.completion() {
            let index = completion.user_data() as usize;
            let load = slots[index].take().expect("a read completes once");
            let _ = load.responder.send(completion.result() == load.length as i32);
            free_indexes.push(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use futures::{FutureExt, future::join_all};

    use super::*;

    #[test]
    fn loads_finish_beyond_the_queue_depth_after_cancellations_and_in_a_second_runtime() {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&[1; 1 << 20]).unwrap();
        let file = Arc::new(file);
        let runtimes = [(); 2].map(|()| runtime::Builder::new_current_thread().enable_all().build().unwrap());
        for runtime in &runtimes {
            runtime.block_on(async {
                for _ in 0..2 * MAX_QUEUE_DEPTH {
                    load_range(file.clone(), 0, 100).now_or_never();
                }
                let results =
                    join_all((0..1000).map(|index| load_range(file.clone(), index * 1000, 5000))).await;
                assert_eq!(results, [!IS_UNAVAILABLE.load(Ordering::Relaxed); 1000]);
                assert!(
                    !load_range(file.clone(), (1 << 20) - 10, 20).await,
                    "the file ends inside the range"
                );
                assert!(!load_range(file.clone(), 0, MAX_LOAD_LENGTH + 1).await);
            });
        }
        assert_eq!((count_loads(), Arc::strong_count(&file)), (0, 1));
    }
}
