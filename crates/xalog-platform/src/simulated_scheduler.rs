//! A scheduler for a single-threaded Tokio runtime with paused time, whose interleavings follow
//! from one seed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::watch,
    task::JoinSet,
    time::Instant,
};

use crate::{
    scheduler::{Environment, Scheduler},
    simulated_disk::SimulatedDisk,
};

/// The point at which every blocking job may be delayed or held before it runs.
pub const BLOCKING_JOB_POINT: &str = "blocking_job";

/// Returns a single-threaded runtime whose clock advances only while every task waits.
pub fn build_runtime() -> Runtime {
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().expect("a runtime without I/O needs no resources")
}

/// What happens to a task at each point that is not held.
#[derive(Clone, Copy, Debug)]
pub struct Delays {
    /// Probability of letting the other runnable tasks go first, one to four times.
    pub yield_probability: f64,
    /// Probability of sleeping for 1 to `max_sleep_ms` milliseconds.
    pub sleep_probability: f64,
    pub max_sleep_ms: u64,
}

impl Delays {
    pub const NONE: Self = Self { yield_probability: 0.0, sleep_probability: 0.0, max_sleep_ms: 1 };
}

impl Default for Delays {
    fn default() -> Self {
        Self { yield_probability: 0.4, sleep_probability: 0.2, max_sleep_ms: 5 }
    }
}

struct SchedulerState {
    random: SmallRng,
    delays: Delays,
    unix_time_at_start_ms: i64,
    /// The last visit that each hold lets pass, and a count of the tasks that it has suspended. The
    /// channel has no receiver once the hold is released.
    holds: BTreeMap<&'static str, (u64, watch::Sender<usize>)>,
    visit_counts: BTreeMap<&'static str, u64>,
}

/// Runs workers and blocking jobs as tasks of the current runtime.
pub struct SimulatedScheduler {
    runtime: Handle,
    start_time: Instant,
    state: Mutex<SchedulerState>,
    tasks: Mutex<JoinSet<()>>,
}

impl SimulatedScheduler {
    /// Must be called inside a runtime such as that of [`build_runtime`].
    pub fn new(seed: u64) -> Arc<Self> {
        let state = SchedulerState {
            random: SmallRng::seed_from_u64(seed),
            delays: Delays::default(),
            unix_time_at_start_ms: 1_800_000_000_000,
            holds: BTreeMap::new(),
            visit_counts: BTreeMap::new(),
        };
        Arc::new(Self {
            runtime: Handle::current(),
            start_time: Instant::now(),
            state: Mutex::new(state),
            tasks: Mutex::default(),
        })
    }

    /// Returns the environment of the current process on `disk`.
    pub fn create_environment(self: &Arc<Self>, disk: &SimulatedDisk) -> Environment {
        Environment { file_system: disk.get_file_system(), scheduler: self.clone() }
    }

    pub fn set_delays(&self, delays: Delays) {
        self.state.lock().delays = delays;
    }

    /// Steps the wall clock, forwards or backwards, without affecting timers.
    pub fn adjust_unix_time(&self, offset_ms: i64) {
        self.state.lock().unix_time_at_start_ms += offset_ms;
    }

    /// Suspends every task that reaches `point` until the result is released or dropped.
    pub fn hold_point(&self, point: &'static str) -> Hold {
        self.hold_point_after(point, 0)
    }

    /// As [`Self::hold_point`], but lets the next `skip_count` visits pass.
    pub fn hold_point_after(&self, point: &'static str, skip_count: u64) -> Hold {
        let (sender, arrival_count) = watch::channel(0);
        let mut state = self.state.lock();
        let visit_count = state.visit_counts.get(point).copied().unwrap_or(0);
        state.holds.insert(point, (visit_count + skip_count, sender));
        Hold { point, arrival_count }
    }

    /// Returns how often tasks have reached each point.
    pub fn get_visit_counts(&self) -> BTreeMap<&'static str, u64> {
        self.state.lock().visit_counts.clone()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        let mut tasks = self.tasks.lock();
        while let Some(result) = tasks.try_join_next() {
            propagate_panic(result);
        }
        tasks.spawn_on(task, &self.runtime);
    }
}

fn propagate_panic(result: Result<(), tokio::task::JoinError>) {
    if let Err(Ok(payload)) = result.map_err(|error| error.try_into_panic()) {
        std::panic::resume_unwind(payload);
    }
}

impl Scheduler for SimulatedScheduler {
    fn spawn_worker(&self, _name: &'static str, task: BoxFuture<'static, ()>) {
        self.spawn_task(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let delay = self.get_delay(BLOCKING_JOB_POINT);
        self.spawn_task(Box::pin(futures::future::OptionFuture::from(delay).map(|_| job())));
    }

    fn get_delay(&self, point: &'static str) -> Option<BoxFuture<'static, ()>> {
        let state = &mut *self.state.lock();
        let visit_count = state.visit_counts.entry(point).or_default();
        *visit_count += 1;
        if let Some((last_free_visit, hold)) = state.holds.get(point).cloned()
            && *visit_count > last_free_visit
            && !hold.is_closed()
        {
            hold.send_modify(|arrival_count| *arrival_count += 1);
            return Some(Box::pin(async move { hold.closed().await }));
        }
        if state.random.random_bool(state.delays.sleep_probability) {
            let duration = Duration::from_millis(state.random.random_range(1..=state.delays.max_sleep_ms));
            return Some(Box::pin(tokio::time::sleep(duration)));
        }
        if !state.random.random_bool(state.delays.yield_probability) {
            return None;
        }
        let yield_count = state.random.random_range(1..=4);
        Some(Box::pin(async move {
            for _ in 0..yield_count {
                tokio::task::yield_now().await;
            }
        }))
    }

    fn get_unix_time_ms(&self) -> i64 {
        self.state.lock().unix_time_at_start_ms + self.start_time.elapsed().as_millis() as i64
    }

    fn generate_random(&self) -> u64 {
        self.state.lock().random.random()
    }
}

/// See [`SimulatedScheduler::hold_point`].
#[must_use = "dropping a hold releases it"]
pub struct Hold {
    point: &'static str,
    arrival_count: watch::Receiver<usize>,
}

impl Hold {
    pub fn is_reached(&self) -> bool {
        *self.arrival_count.borrow() > 0
    }

    /// Panics if no task reaches the point within ten minutes of simulated time.
    pub async fn wait_until_reached(&mut self) {
        let arrival = self.arrival_count.wait_for(|arrival_count| *arrival_count > 0);
        let result = tokio::time::timeout(Duration::from_secs(600), arrival).await;
        assert!(matches!(result, Ok(Ok(_))), "no task reached the point {:?}", self.point);
    }

    pub fn release(self) {}
}
