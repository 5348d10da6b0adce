//! The threads that run connections. Each has its own runtime, so it reads, runs and answers a request without waking
//! another. [`crate::balancer`] chooses a connection's thread.

use std::{
    io,
    num::NonZeroUsize,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;
use xalog_platform::thread_priority::{ThreadPriority, set_thread_priority};

/// The settings of a request thread's runtime, which the caller of `run_server` should use too.
pub fn create_runtime_builder() -> Builder {
    let mut builder = Builder::new_current_thread();
    // By default one task that another thread has woken runs for every 31 local ones, and a busy stream's task
    // runs many requests each time. A granted lock would wait for seconds; see `journal/overload.md`.
    builder.global_queue_interval(1).enable_all();
    builder
}

#[derive(Default)]
struct IdleClock {
    finished_time: Duration,
    park_time: Option<Instant>,
}

impl IdleClock {
    fn get_total_time(&self) -> Duration {
        self.finished_time + self.park_time.map_or(Duration::ZERO, |park_time| park_time.elapsed())
    }
}

pub(crate) struct RequestThread {
    pub runtime: Handle,
    idle_clock: Arc<Mutex<IdleClock>>,
}

impl RequestThread {
    fn start(stop_token: CancellationToken) -> io::Result<Self> {
        let idle_clock = Arc::<Mutex<IdleClock>>::default();
        let (park_clock, unpark_clock) = (idle_clock.clone(), idle_clock.clone());
        let runtime = create_runtime_builder()
            .on_thread_park(move || park_clock.lock().park_time = Some(Instant::now()))
            .on_thread_unpark(move || {
                let mut clock = unpark_clock.lock();
                *clock = IdleClock { finished_time: clock.get_total_time(), park_time: None };
            })
            .build()?;
        let handle = runtime.handle().clone();
        thread::Builder::new().name("requests".into()).spawn(move || {
            set_thread_priority(ThreadPriority::Foreground);
            runtime.block_on(stop_token.cancelled());
        })?;
        Ok(Self { runtime: handle, idle_clock })
    }

    /// For how long it has had no task to run. Waiting for a CPU, a mutex or a sync is not idle.
    pub fn get_idle_time(&self) -> Duration {
        self.idle_clock.lock().get_total_time()
    }
}

/// The threads and their tasks end with `stop_token`.
pub(crate) fn start_request_threads(
    thread_count: NonZeroUsize,
    stop_token: &CancellationToken,
) -> io::Result<Vec<RequestThread>> {
    (0..thread_count.get()).map(|_| RequestThread::start(stop_token.clone())).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[test]
    fn tasks_that_another_thread_wakes_run_before_local_ones() {
        let runtime = create_runtime_builder().build().unwrap();
        let (handle, run_count) = (runtime.handle().clone(), Arc::new(AtomicUsize::new(0)));
        let count_at_local_task = runtime.block_on(async {
            let counter = run_count.clone();
            let local_task = tokio::spawn(async move { counter.load(Relaxed) });
            let spawn_remotely = move || {
                for counter in std::iter::repeat_n(run_count, 100) {
                    handle.spawn(async move { counter.fetch_add(1, Relaxed) });
                }
            };
            thread::spawn(spawn_remotely).join().unwrap();
            local_task.await.unwrap()
        });
        assert_eq!(count_at_local_task, 100);
    }
}
