//! The threads that run connections. Each has its own runtime, so it reads, runs and answers a request without waking
//! another. [`crate::balancer`] chooses a connection's thread.

use std::{
    fs::File,
    io,
    num::NonZeroUsize,
    sync::{Arc, OnceLock},
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock};
use tokio::{
    runtime::{Builder, Handle},
    sync::Notify,
    time::sleep,
};
use tokio_util::sync::{CancellationToken, DropGuard};
use xalog_platform::{
    task_group::TaskGroup,
    thread_priority::{ThreadPriority, set_thread_priority},
};

use crate::tuning::BALANCING_INTERVAL;

const SCHEDSTAT_PATH: &str = "/proc/thread-self/schedstat";

/// The settings of a request thread's runtime, which the caller of `run_server` should use too.
pub fn create_runtime_builder() -> Builder {
    let mut builder = Builder::new_current_thread();
    // By default one task that another thread has woken runs for every 31 local ones, and a busy stream's task
    // runs many requests each time. A granted lock would wait for seconds; see `journal/overload.md`.
    builder.global_queue_interval(1).enable_all();
    builder
}

#[derive(Default)]
struct BusyClock {
    finished_time: Duration,
    /// `None` while the thread is parked.
    unpark_time: Option<Instant>,
}

impl BusyClock {
    fn get_total_time(&self) -> Duration {
        self.finished_time + self.unpark_time.map_or(Duration::ZERO, |unpark_time| unpark_time.elapsed())
    }
}

pub(crate) struct RequestThread {
    pub runtime: Handle,
    /// Shared by all threads. Each signals it when it has work again.
    pub unpark_signal: Arc<Notify>,
    /// The kernel's statistics of the thread's scheduling, if it has any.
    pub schedstat: Arc<OnceLock<File>>,
    busy_clock: Arc<Mutex<BusyClock>>,
}

impl RequestThread {
    /// Each thread holds a read lock of `polling_lock` while it runs tasks.
    fn start(
        stop_token: CancellationToken,
        polling_lock: Arc<RwLock<()>>,
        unpark_signal: Arc<Notify>,
    ) -> io::Result<Self> {
        let busy_clock =
            Arc::new(Mutex::new(BusyClock { unpark_time: Some(Instant::now()), ..BusyClock::default() }));
        let (park_clock, unpark_clock, signal) =
            (busy_clock.clone(), busy_clock.clone(), unpark_signal.clone());
        let runtime = create_runtime_builder()
            .on_thread_park(move || {
                let mut clock = park_clock.lock();
                *clock = BusyClock { finished_time: clock.get_total_time(), unpark_time: None };
            })
            .on_thread_unpark(move || {
                unpark_clock.lock().unpark_time = Some(Instant::now());
                signal.notify_one();
            })
            .build()?;
        let schedstat = Arc::<OnceLock<File>>::default();
        let own_schedstat = schedstat.clone();
        let handle = runtime.handle().clone();
        thread::Builder::new().name("requests".into()).spawn(move || {
            set_thread_priority(ThreadPriority::Foreground);
            match File::open(SCHEDSTAT_PATH) {
                Ok(file) => _ = own_schedstat.set(file),
                Err(error) => {
                    tracing::info!(%error, "cannot open {SCHEDSTAT_PATH}, so CPU starvation moves no leadership")
                }
            }
            let polling_guard = polling_lock.read();
            runtime.block_on(stop_token.cancelled());
            drop(polling_guard);
            // A task that has moved keeps this runtime's timers, and polling one after the runtime's end panics.
            drop(polling_lock.write());
        })?;
        Ok(Self { runtime: handle, unpark_signal, schedstat, busy_clock })
    }

    /// For how long it has had a task to run. That includes waiting for a CPU, a mutex or a sync.
    pub fn get_busy_time(&self) -> Duration {
        self.busy_clock.lock().get_total_time()
    }

    pub fn is_parked(&self) -> bool {
        self.busy_clock.lock().unpark_time.is_none()
    }
}

/// The threads and their tasks end with `stop_token`.
pub(crate) fn start_request_threads(
    thread_count: NonZeroUsize,
    stop_token: &CancellationToken,
) -> io::Result<Vec<RequestThread>> {
    let (polling_lock, unpark_signal) = (Arc::<RwLock<()>>::default(), Arc::<Notify>::default());
    let start_thread =
        |_| RequestThread::start(stop_token.clone(), polling_lock.clone(), unpark_signal.clone());
    (0..thread_count.get()).map(start_thread).collect()
}

/// Drops `stop_guard` once `tasks` is empty. They have left the request threads, but still use their timers and sockets.
pub(crate) async fn stop_after_tasks(tasks: TaskGroup, stop_guard: DropGuard) {
    while !tasks.take_usage().is_empty {
        sleep(BALANCING_INTERVAL).await;
    }
    drop(stop_guard);
}

#[cfg(test)]
mod tests {
    use std::sync::{
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    };

    use tokio::sync::oneshot;

    use super::*;

    /// Returns a task of `runtime` that has a timer of it, and polls that timer again after each move.
    async fn start_timer_task(runtime: &Handle, stop_token: CancellationToken) -> TaskGroup {
        let (tasks, (sender, has_started)) = (TaskGroup::new(runtime.clone()), oneshot::channel());
        tasks.spawn(async move {
            let timer = sleep(Duration::from_hours(1));
            sender.send(()).unwrap();
            stop_token.run_until_cancelled(timer).await;
        });
        has_started.await.unwrap();
        tasks
    }

    #[tokio::test]
    async fn the_threads_stop_only_after_a_moved_task_that_has_one_of_their_timers() {
        let (stop_token, task_token) = (CancellationToken::new(), CancellationToken::new());
        let threads = start_request_threads(NonZeroUsize::MIN, &stop_token).unwrap();
        let tasks = start_timer_task(&threads[0].runtime, task_token.clone()).await;
        tasks.move_to(&Handle::current());
        let stop = tokio::spawn(stop_after_tasks(tasks, stop_token.clone().drop_guard()));
        sleep(5 * BALANCING_INTERVAL).await;
        assert!(!stop_token.is_cancelled());
        task_token.cancel();
        stop.await.unwrap();
        assert!(stop_token.is_cancelled());
    }

    #[tokio::test]
    async fn no_runtime_ends_while_another_thread_runs_a_task() {
        let stop_token = CancellationToken::new();
        let threads = start_request_threads(NonZeroUsize::new(2).unwrap(), &stop_token).unwrap();
        let tasks = start_timer_task(&threads[0].runtime, CancellationToken::new()).await;
        let ((unblock, unblocked), (sender, is_blocked)) = (mpsc::channel::<()>(), oneshot::channel());
        threads[1].runtime.spawn(async move { (sender.send(()), unblocked.recv()) });
        is_blocked.await.unwrap();
        stop_token.cancel();
        sleep(5 * BALANCING_INTERVAL).await;
        assert!(!tasks.take_usage().is_empty);
        drop(unblock);
        let stop = stop_after_tasks(tasks, stop_token.drop_guard());
        tokio::time::timeout(Duration::from_secs(60), stop).await.unwrap();
    }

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
