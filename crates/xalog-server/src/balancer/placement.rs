//! The rules that assign connections to threads, without I/O. A load is a fraction of one thread's time.

use crate::tuning::{BACKLOG_LOAD, LOAD_SMOOTHING_FACTOR, MERGE_TICK_COUNT, MIN_LOAD_DIFFERENCE};

pub fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}
static SPLIT: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| knob("K_SPLIT", 0.8));
static MERGE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| knob("K_MERGE", 0.9));

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    /// In the last tick.
    pub current: f64,
    pub average: f64,
}

impl Load {
    pub fn add_sample(&mut self, load: f64) {
        *self = Self { current: load, average: self.average + LOAD_SMOOTHING_FACTOR * (load - self.average) };
    }

    fn get_peak(&self) -> f64 {
        if self.current >= BACKLOG_LOAD { self.current } else { self.average }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ConnectionState {
    pub thread_index: usize,
    /// Its share of the work that is not in its own tasks is missing.
    pub load: Load,
    /// One of its polls has finished in the last tick.
    pub has_run: bool,
    pub is_running: bool,
}

pub(super) struct Placement {
    pub thread_loads: Vec<Load>,
    pub connections: Vec<ConnectionState>,
    /// Since the last change.
    stable_tick_count: u32,
}

impl Placement {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_loads: vec![Load::default(); thread_count],
            connections: Vec::new(),
            stable_tick_count: 0,
        }
    }

    fn list_connections(&self, thread_index: usize) -> impl Iterator<Item = &ConnectionState> + Clone {
        self.connections.iter().filter(move |connection| connection.thread_index == thread_index)
    }

    /// Returns the threads that have connections, and then the others, each from the lowest load to the highest.
    pub fn sort_threads(&self) -> [Vec<usize>; 2] {
        let mut indexes = Vec::from_iter(0..self.thread_loads.len());
        indexes.sort_by(|a, b| self.thread_loads[*a].get_peak().total_cmp(&self.thread_loads[*b].get_peak()));
        indexes
            .into_iter()
            .partition::<Vec<_>, _>(|index| self.list_connections(*index).next().is_some())
            .into()
    }

    /// Prefers a thread that is in use, if it can take `added_load`.
    pub fn choose_thread(&self, added_load: f64) -> usize {
        let [used_indexes, unused_indexes] = self.sort_threads();
        let get_load = |index: &usize| self.thread_loads[*index].get_peak();
        let candidates = used_indexes.first().into_iter().chain(unused_indexes.first());
        (candidates.clone().find(|index| get_load(index) + added_load < *SPLIT))
            .or_else(|| candidates.min_by(|a, b| get_load(a).total_cmp(&get_load(b))))
            .copied()
            .expect("there is a thread")
    }

    /// Changes the connections' threads, after the samples of one tick.
    pub fn rebalance(&mut self) {
        self.stable_tick_count += 1;
        let [used_indexes, _] = self.sort_threads();
        for index in used_indexes.into_iter().rev() {
            let load = self.thread_loads[index];
            if load.current >= BACKLOG_LOAD
                && self.list_connections(index).all(|connection| !connection.has_run)
            {
                self.evacuate_thread(index);
            } else if load.get_peak() >= *SPLIT {
                self.split_thread(index);
            }
        }
        if self.stable_tick_count >= MERGE_TICK_COUNT {
            self.merge_threads();
        }
    }

    /// For a thread that is blocked. The connection that blocks it stays, so that it cannot block the others again.
    fn evacuate_thread(&mut self, source_index: usize) {
        let load = self.list_connections(source_index).map(|connection| connection.load.average).sum();
        let target_index = self.choose_thread(load);
        if self.thread_loads[target_index].current >= BACKLOG_LOAD
            && self.list_connections(target_index).all(|connection| !connection.has_run)
        {
            return;
        }
        for connection in &mut self.connections {
            if connection.thread_index == source_index && !connection.is_running {
                (connection.thread_index, self.stable_tick_count) = (target_index, 0);
            }
        }
        self.thread_loads[target_index].average += load;
    }

    /// Moves the busiest connections that bring the loads of the source and a target closer.
    fn split_thread(&mut self, source_index: usize) {
        let source_load = self.thread_loads[source_index].get_peak();
        let target_index = self.choose_thread(source_load / 4.0);
        let mut difference = source_load - self.thread_loads[target_index].get_peak();
        let get_weight = |connection: &ConnectionState| connection.load.average + connection.load.current;
        let total_weight: f64 = self.list_connections(source_index).map(get_weight).sum();
        let mut connections =
            Vec::from_iter((self.connections.iter_mut()).filter(|connection| {
                connection.thread_index == source_index && get_weight(connection) > 0.0
            }));
        connections.sort_by(|a, b| get_weight(b).total_cmp(&get_weight(a)));
        let mut moved_load = 0.0;
        for connection in connections {
            let load = source_load * get_weight(connection) / total_weight;
            if load + MIN_LOAD_DIFFERENCE <= difference {
                (connection.thread_index, self.stable_tick_count) = (target_index, 0);
                (difference, moved_load) = (difference - 2.0 * load, moved_load + load);
            }
        }
        if moved_load > 0.0 {
            let target_load = self.thread_loads[target_index].get_peak() + moved_load;
            for (index, load) in [(source_index, source_load - moved_load), (target_index, target_load)] {
                self.thread_loads[index] = Load { current: load, average: load };
            }
        }
    }

    /// Empties the thread with the lowest load into the next, if the two fit.
    fn merge_threads(&mut self) {
        let [used_indexes, _] = self.sort_threads();
        let [source_index, target_index, ..] = used_indexes[..] else { return };
        let load = self.thread_loads[source_index].get_peak() + self.thread_loads[target_index].get_peak();
        if load < *MERGE {
            for connection in
                self.connections.iter_mut().filter(|connection| connection.thread_index == source_index)
            {
                connection.thread_index = target_index;
            }
            (self.thread_loads[source_index], self.stable_tick_count) = (Load::default(), 0);
        }
    }
}
