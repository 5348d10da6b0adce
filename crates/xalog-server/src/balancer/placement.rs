//! The rules that assign connections to threads, without I/O. A load is a fraction of one thread's time.

use std::time::Duration;

use crate::tuning::{
    BACKLOG_LOAD, DELAY_SMOOTHING_FACTOR, LOAD_SMOOTHING_FACTOR, MAX_COMMIT_SHARING_LOAD, MAX_IDLE_LOAD,
    MAX_SHARED_DELAY, MERGE_TICK_COUNT, MIN_LOAD_DIFFERENCE, SPLIT_LOAD,
};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    /// In the last tick.
    current: f64,
    average: f64,
}

impl Load {
    pub fn add_sample(&mut self, load: f64) {
        *self = Self { current: load, average: self.average + LOAD_SMOOTHING_FACTOR * (load - self.average) };
    }

    fn has_backlog(&self) -> bool {
        self.current >= BACKLOG_LOAD
    }
}

/// What a connection's own tasks did in one tick.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ConnectionSample {
    pub load: f64,
    /// The mean time for which a request of another connection would have waited for a running poll to end.
    pub delay: Duration,
    pub has_finished_poll: bool,
    pub is_polling: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ConnectionState {
    pub thread_index: usize,
    sample: ConnectionSample,
    load: Load,
    average_delay: Duration,
}

impl ConnectionState {
    pub fn add_sample(&mut self, sample: ConnectionSample) {
        self.sample = sample;
        self.load.add_sample(sample.load);
        self.average_delay = self.average_delay.mul_f64(1.0 - DELAY_SMOOTHING_FACTOR)
            + sample.delay.mul_f64(DELAY_SMOOTHING_FACTOR);
    }

    fn is_slow(&self) -> bool {
        self.average_delay > MAX_SHARED_DELAY
    }

    /// Proportional to its share of its thread's load, also in the first tick of a burst.
    fn get_weight(&self) -> f64 {
        self.load.average + self.load.current
    }
}

/// A thread, as the rules see it.
#[derive(Clone, Copy)]
struct ThreadSummary {
    index: usize,
    load: f64,
    is_used: bool,
    /// It has spent the whole tick in one poll, in a sync, or without a CPU.
    is_blocked: bool,
    has_slow_connection: bool,
}

pub(super) struct Placement {
    pub thread_loads: Vec<Load>,
    pub connections: Vec<ConnectionState>,
    /// The request thread that also reads the followers' confirmations. With `None`, they have a thread of their own.
    pub commit_thread_index: Option<usize>,
    /// Since the last move.
    stable_tick_count: u32,
}

impl Placement {
    pub fn new(thread_count: usize) -> Self {
        let thread_loads = vec![Load::default(); thread_count];
        Self { thread_loads, connections: Vec::new(), commit_thread_index: None, stable_tick_count: 0 }
    }

    /// From the lowest load to the highest.
    fn list_threads(&self) -> Vec<ThreadSummary> {
        let mut threads =
            Vec::from_iter(self.thread_loads.iter().enumerate().map(|(index, load)| ThreadSummary {
                index,
                load: if load.has_backlog() { load.current } else { load.average },
                is_used: false,
                is_blocked: load.has_backlog(),
                has_slow_connection: false,
            }));
        for connection in &self.connections {
            let thread = &mut threads[connection.thread_index];
            thread.is_used = true;
            thread.is_blocked &= !connection.sample.has_finished_poll;
            thread.has_slow_connection |= connection.is_slow();
        }
        threads.sort_by(|a, b| a.load.total_cmp(&b.load));
        threads
    }

    /// Prefers a thread that is in use, has connections of the same kind and can take `added_load`. Otherwise it is the
    /// one with the lowest load.
    fn choose_thread(&self, added_load: f64, is_slow: bool) -> ThreadSummary {
        let rank = |thread: &ThreadSummary| {
            let fits = thread.is_used
                && thread.has_slow_connection == is_slow
                && thread.load + added_load < SPLIT_LOAD;
            (thread.is_blocked, !fits, !is_slow && thread.has_slow_connection && thread.load < SPLIT_LOAD)
        };
        self.list_threads().into_iter().min_by_key(rank).expect("there is a thread")
    }

    /// Returns its thread.
    pub fn add_connection(&mut self) -> usize {
        let thread_index = self.choose_thread(0.0, false).index;
        self.connections.push(ConnectionState { thread_index, ..ConnectionState::default() });
        thread_index
    }

    /// Returns the next thread after `previous_index`, in turn, but one with a backlog only if all have one.
    pub fn choose_handshake_thread(&self, previous_index: usize) -> usize {
        let thread_count = self.thread_loads.len();
        let indexes = (1..=thread_count).map(|offset| (previous_index + offset) % thread_count);
        indexes.min_by_key(|index| self.thread_loads[*index].has_backlog()).expect("there is a thread")
    }

    /// Whether the threads are almost idle, and the last tick could have merged them.
    pub fn is_settled(&self) -> bool {
        self.stable_tick_count >= MERGE_TICK_COUNT
            && self.thread_loads.iter().all(|load| load.current.max(load.average) < MAX_IDLE_LOAD)
    }

    /// Changes the assignment, after the samples of one tick.
    pub fn rebalance(&mut self) {
        self.stable_tick_count = self.stable_tick_count.saturating_add(1);
        for thread in self.list_threads().into_iter().rev().filter(|thread| thread.is_used) {
            if thread.is_blocked {
                // The connection that blocks it stays, so that it cannot block the others again.
                self.evacuate_thread(thread, |connection| !connection.sample.is_polling);
            } else if thread.load >= SPLIT_LOAD {
                self.split_thread(thread);
            } else if thread.has_slow_connection {
                self.evacuate_thread(thread, |connection| !connection.is_slow());
            }
        }
        if self.stable_tick_count >= MERGE_TICK_COUNT {
            self.merge_threads(false);
            self.merge_threads(true);
        }
        self.place_commit_tasks();
    }

    fn move_connections(
        &mut self,
        source_index: usize,
        target_index: usize,
        mut is_selected: impl FnMut(&ConnectionState) -> bool,
    ) {
        for connection in &mut self.connections {
            if connection.thread_index == source_index && is_selected(connection) {
                (connection.thread_index, self.stable_tick_count) = (target_index, 0);
                self.thread_loads[target_index].average += connection.load.average;
            }
        }
    }

    fn evacuate_thread(&mut self, source: ThreadSummary, is_selected: impl Fn(&ConnectionState) -> bool) {
        let connections =
            self.connections.iter().filter(|connection| connection.thread_index == source.index);
        let load = connections
            .filter(|connection| is_selected(connection))
            .map(|connection| connection.load.average)
            .sum();
        let target = self.choose_thread(load, false);
        if !target.is_blocked
            && (source.is_blocked || (!target.has_slow_connection && target.load < SPLIT_LOAD))
        {
            self.move_connections(source.index, target.index, is_selected);
        }
    }

    /// Returns the index of each of `thread`'s connections with its share of the load, the busiest first.
    fn divide_load(&self, thread: &ThreadSummary) -> Vec<(usize, f64)> {
        let connections = self
            .connections
            .iter()
            .enumerate()
            .filter(|(_, connection)| connection.thread_index == thread.index);
        let mut loads =
            Vec::from_iter(connections.map(|(index, connection)| (index, connection.get_weight())));
        let total_weight = loads.iter().map(|(_, weight)| weight).sum::<f64>().max(f64::MIN_POSITIVE);
        loads.iter_mut().for_each(|(_, weight)| *weight = *weight / total_weight * thread.load);
        loads.sort_by(|a, b| b.1.total_cmp(&a.1));
        loads
    }

    /// Moves the busiest connections that bring the loads of `source` and of a target closer.
    fn split_thread(&mut self, source: ThreadSummary) {
        let target = self.choose_thread(source.load / 2.0, source.has_slow_connection);
        let (mut source_load, mut target_load) = (source.load, target.load);
        for (index, load) in self.divide_load(&source).into_iter().filter(|(_, load)| *load > 0.0) {
            if target_load + load + MIN_LOAD_DIFFERENCE <= source_load {
                (self.connections[index].thread_index, self.stable_tick_count) = (target.index, 0);
                (source_load, target_load) = (source_load - load, target_load + load);
            }
        }
        if target_load > target.load {
            for (index, load) in [(source.index, source_load), (target.index, target_load)] {
                self.thread_loads[index] = Load { current: load, average: load };
            }
        }
    }

    /// Divides the connections of the thread with the lowest load among the others of its kind, if they fit. Joining only
    /// pairs would keep the threads of a past burst, because their wake-ups make each of them half busy.
    fn merge_threads(&mut self, is_slow: bool) {
        let mut threads = self.list_threads();
        threads.retain(|thread| thread.is_used && thread.has_slow_connection == is_slow);
        let [source, targets @ ..] = &mut threads[..] else { return };
        let mut moves = Vec::new();
        for (connection_index, load) in self.divide_load(source) {
            let Some(target) = targets.iter_mut().min_by(|a, b| a.load.total_cmp(&b.load)) else { return };
            target.load += load;
            if target.load >= SPLIT_LOAD {
                return;
            }
            moves.push((connection_index, target.index));
        }
        for (connection_index, target_index) in moves {
            self.connections[connection_index].thread_index = target_index;
        }
        (self.thread_loads[source.index], self.stable_tick_count) = (Load::default(), 0);
    }

    /// A confirmation saves a wake-up on the only thread in use. With several, it would wait for one on behalf of all.
    fn place_commit_tasks(&mut self) {
        let used_threads = Vec::from_iter(self.list_threads().into_iter().filter(|thread| thread.is_used));
        let max_load = if self.commit_thread_index.is_some() { SPLIT_LOAD } else { MAX_COMMIT_SHARING_LOAD };
        self.commit_thread_index = match used_threads[..] {
            [thread] if thread.load < max_load && !thread.has_slow_connection => Some(thread.index),
            _ => None,
        };
    }
}

#[cfg(test)]
mod tests;
