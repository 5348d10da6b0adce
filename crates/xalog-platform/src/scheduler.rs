//! Threads, wall-clock time and randomness, behind a trait so that a simulation can control them.
//!
//! Timers use `tokio::time`, which a simulation pauses. Every `select!` is `biased`, so that a
//! single-threaded runtime is deterministic.

use std::{
    cell::Cell,
    sync::{Arc, LazyLock},
    time::{SystemTime, UNIX_EPOCH},
};

use futures::future::BoxFuture;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::oneshot,
};

use crate::{
    file_system::{FileSystem, OsFileSystem},
    lock_checking_file_system::LockCheckingFileSystem,
    thread_priority::{ThreadPriority, set_thread_priority},
};

pub trait Scheduler: Send + Sync {
    /// Runs a long-lived task that may block on I/O.
    fn spawn_worker(&self, name: &'static str, task: BoxFuture<'static, ()>);
    /// Called by a task of [`Self::spawn_worker`], for itself.
    fn set_worker_priority(&self, _priority: ThreadPriority) {}
    /// Runs a short job that may block on I/O.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);
    /// [`Self::spawn_blocking`] at [`ThreadPriority::Background`]. The caller bounds the number of such jobs.
    fn spawn_background(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }
    /// Marks a point at which a real thread could be preempted. A test returns a future to delay
    /// the caller there.
    fn get_delay(&self, point: &'static str) -> Option<BoxFuture<'static, ()>>;
    /// The number of threads that can usefully compute at once.
    fn get_parallelism(&self) -> usize {
        1
    }
    fn get_unix_time_ms(&self) -> i64;
    fn generate_random(&self) -> u64;
}

thread_local! { static IS_BACKGROUND_WORKER: Cell<bool> = const { Cell::new(false) }; }

/// Operating-system threads on the current Tokio runtime.
pub struct OsScheduler(Handle);

impl Scheduler for OsScheduler {
    fn spawn_worker(&self, name: &'static str, task: BoxFuture<'static, ()>) {
        let runtime = self.0.clone();
        std::thread::Builder::new()
            .name(name.into())
            .spawn(move || runtime.block_on(task))
            .unwrap_or_else(|error| panic!("cannot start thread {name}: {error}"));
    }

    fn set_worker_priority(&self, priority: ThreadPriority) {
        IS_BACKGROUND_WORKER.set(priority == ThreadPriority::Background);
        set_thread_priority(priority);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        if IS_BACKGROUND_WORKER.get() {
            // A pool thread that started here would keep the low priority, and later run requests' reads.
            self.0.spawn(async { drop(tokio::task::spawn_blocking(job)) });
        } else {
            self.0.spawn_blocking(job);
        }
    }

    fn spawn_background(&self, job: Box<dyn FnOnce() + Send>) {
        // A thread cannot return to the normal priority, so these jobs have their own pool.
        static POOL: LazyLock<Runtime> = LazyLock::new(|| {
            let mut builder = Builder::new_current_thread();
            builder
                .thread_name("background")
                .on_thread_start(|| set_thread_priority(ThreadPriority::Background));
            builder.build().expect("a runtime without drivers needs no resource")
        });
        POOL.spawn_blocking(job);
    }

    fn get_delay(&self, _point: &'static str) -> Option<BoxFuture<'static, ()>> {
        None
    }

    fn get_parallelism(&self) -> usize {
        std::thread::available_parallelism().map_or(1, usize::from)
    }

    fn get_unix_time_ms(&self) -> i64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as i64)
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }
}

/// Everything outside the process that the log and the engine depend on.
#[derive(Clone)]
pub struct Environment {
    pub file_system: Arc<dyn FileSystem>,
    pub scheduler: Arc<dyn Scheduler>,
}

impl Environment {
    /// The real disk and threads. Must be called and used inside a Tokio runtime with its I/O driver.
    pub fn from_os() -> Self {
        Self { file_system: Arc::new(OsFileSystem), scheduler: Arc::new(OsScheduler(Handle::current())) }
    }

    /// As [`Self::from_os`], for one store or decision log that stays open. Its file operations fail once its directory
    /// is moved or replaced.
    pub fn from_os_with_lock_checks() -> Self {
        Self { file_system: Arc::<LockCheckingFileSystem>::default(), ..Self::from_os() }
    }

    /// See [`Scheduler::get_delay`].
    pub async fn yield_at(&self, point: &'static str) {
        if let Some(delay) = self.scheduler.get_delay(point) {
            delay.await;
        }
    }

    /// Runs `job` off the calling thread. Returns `None` if the runtime shuts down first.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        self.run_with_priority(ThreadPriority::Foreground, job).await
    }

    /// See [`Self::run_blocking`].
    pub async fn run_with_priority<T: Send + 'static>(
        &self,
        priority: ThreadPriority,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let job = Box::new(move || drop(sender.send(job())));
        match priority {
            ThreadPriority::Foreground => self.scheduler.spawn_blocking(job),
            ThreadPriority::Background => self.scheduler.spawn_background(job),
        }
        receiver.await.ok()
    }
}
