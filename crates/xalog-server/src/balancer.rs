//! Keeps the connections on as few request threads as their load needs.
//!
//! A thread that sleeps between requests pays for a wake-up and cold caches each time, which is more than the request
//! itself costs; see `journal/thread-packing.md`. A thread that is saturated or blocked loses connections to others.

mod placement;

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::time::sleep;
use xalog_platform::task_group::{TaskGroup, TaskGroupUsage};

use self::placement::{ConnectionState, Placement};
use crate::{request_threads::RequestThread, tuning::BALANCING_INTERVAL};

struct State {
    placement: Placement,
    /// In the order of `placement.connections`, each with its last sample.
    groups: Vec<(TaskGroup, TaskGroupUsage)>,
    /// The last sample of each thread.
    idle_times: Vec<Duration>,
    sample_time: Instant,
}

pub(crate) struct Balancer {
    pub threads: Vec<RequestThread>,
    state: Mutex<State>,
}

impl Balancer {
    pub fn new(threads: Vec<RequestThread>) -> Arc<Self> {
        let state = State {
            placement: Placement::new(threads.len()),
            groups: Vec::new(),
            idle_times: threads.iter().map(RequestThread::get_idle_time).collect(),
            sample_time: Instant::now(),
        };
        Arc::new(Self { threads, state: Mutex::new(state) })
    }

    /// Moves `group`, which must have a task, to a request thread. Balances it until it has none.
    pub fn add_connection(&self, group: TaskGroup) {
        let mut state = self.state.lock();
        let thread_index = state.placement.choose_thread(0.0);
        group.move_to(&self.threads[thread_index].runtime);
        state.placement.connections.push(ConnectionState { thread_index, ..ConnectionState::default() });
        let usage = group.get_usage();
        state.groups.push((group, usage));
    }

    /// Must not run on a request thread.
    pub async fn run(&self) -> Infallible {
        loop {
            sleep(BALANCING_INTERVAL).await;
            let mut state = self.state.lock();
            self.sample_loads(&mut state);
            let previous_connections = state.placement.connections.clone();
            state.placement.rebalance();
            for (index, connection) in state.placement.connections.iter().enumerate() {
                if connection.thread_index != previous_connections[index].thread_index {
                    state.groups[index].0.move_to(&self.threads[connection.thread_index].runtime);
                }
            }
        }
    }

    fn sample_loads(&self, State { placement, groups, idle_times, sample_time }: &mut State) {
        let previous_time = std::mem::replace(sample_time, Instant::now());
        let compute_load = |time: Duration| time.div_duration_f64(*sample_time - previous_time).min(1.0);
        for ((thread, idle_time), load) in
            self.threads.iter().zip(idle_times).zip(&mut placement.thread_loads)
        {
            let previous_idle_time = std::mem::replace(idle_time, thread.get_idle_time());
            load.add_sample(1.0 - compute_load(idle_time.saturating_sub(previous_idle_time)));
        }
        for index in (0..groups.len()).rev() {
            let ((group, usage), connection) = (&mut groups[index], &mut placement.connections[index]);
            let previous_usage = std::mem::replace(usage, group.get_usage());
            connection.load.add_sample(compute_load(usage.poll_time - previous_usage.poll_time));
            (connection.has_run, connection.is_running) =
                (usage.poll_count > previous_usage.poll_count, usage.is_polling);
            if group.is_empty() {
                groups.swap_remove(index);
                placement.connections.swap_remove(index);
            }
        }
    }
}
