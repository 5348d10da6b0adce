//! Keeps the connections on as few request threads as their load needs.
//!
//! A thread that sleeps between requests pays for a wake-up and for cold caches each time, which is more than the request
//! itself costs; see `journal/thread-packing.md`. A thread that is saturated or blocked loses connections to others.

mod placement;
mod starvation;

use std::{
    convert::Infallible,
    mem,
    time::{Duration, Instant},
};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{runtime::Handle, time::sleep};
use xalog_platform::task_group::{TaskGroup, TaskGroupUsage};

use self::{
    placement::{ConnectionSample, Placement},
    starvation::StarvationMonitor,
};
use crate::{
    request_threads::RequestThread,
    tuning::{BALANCING_INTERVAL, MAX_SAMPLED_DELAY},
};

struct State {
    placement: Placement,
    /// In the order of `placement.connections`.
    groups: Vec<TaskGroup>,
    /// Of each thread, at `sample_time`.
    busy_times: Vec<Duration>,
    sample_time: Instant,
    handshake_thread_index: usize,
}

pub(crate) struct Balancer {
    pub threads: Vec<RequestThread>,
    state: Mutex<State>,
}

/// A leader's tasks that read its followers' confirmations.
struct CommitTasks {
    group: TaskGroup,
    own_runtime: Handle,
}

impl Drop for CommitTasks {
    /// They outlive the request threads.
    fn drop(&mut self) {
        self.group.move_to(&self.own_runtime);
    }
}

impl Balancer {
    pub fn new(threads: Vec<RequestThread>) -> Self {
        let state = State {
            placement: Placement::new(threads.len()),
            groups: Vec::new(),
            busy_times: threads.iter().map(RequestThread::get_busy_time).collect(),
            sample_time: Instant::now(),
            handshake_thread_index: 0,
        };
        Self { threads, state: Mutex::new(state) }
    }

    /// For a new connection's handshake. All threads take turns, because every client connects at once after a failover.
    pub fn create_group(&self) -> TaskGroup {
        let mut state = self.state.lock();
        state.handshake_thread_index = state.placement.choose_handshake_thread(state.handshake_thread_index);
        TaskGroup::new(self.threads[state.handshake_thread_index].runtime.clone())
    }

    /// Balances `group` from now on, until it has no task.
    pub fn add_connection(&self, group: TaskGroup) {
        let mut state = self.state.lock();
        group.move_to(&self.threads[state.placement.add_connection()].runtime);
        state.groups.push(group);
    }

    /// Must not run on a request thread, and must be dropped before they stop. `report_starvation` gets the result of
    /// each [`StarvationMonitor::sample_threads`].
    pub async fn run(&self, commit_tasks: TaskGroup, report_starvation: impl Fn(Duration)) -> Infallible {
        let commit_tasks = CommitTasks { own_runtime: commit_tasks.get_runtime(), group: commit_tasks };
        let mut starvation_monitor = StarvationMonitor::new(self.threads.len());
        loop {
            self.wait_for_work().await;
            sleep(BALANCING_INTERVAL).await;
            starvation_monitor.sample_threads(&self.threads).into_iter().for_each(&report_starvation);
            let mut state = self.state.lock();
            self.sample_loads(&mut state);
            state.placement.rebalance();
            for (group, connection) in state.groups.iter().zip(&state.placement.connections) {
                group.move_to(&self.threads[connection.thread_index].runtime);
            }
            let commit_runtime =
                state.placement.commit_thread_index.map(|index| &self.threads[index].runtime);
            commit_tasks.group.move_to(commit_runtime.unwrap_or(&commit_tasks.own_runtime));
        }
    }

    /// Returns at once, unless no thread has work and further ticks would change nothing.
    async fn wait_for_work(&self) {
        let unpark_signal = &self.threads[0].unpark_signal;
        unpark_signal.notified().now_or_never();
        if self.state.lock().placement.is_settled() && self.threads.iter().all(RequestThread::is_parked) {
            unpark_signal.notified().await;
            // The next sample covers only its own interval.
            let state = &mut *self.state.lock();
            state.sample_time = Instant::now();
            state.busy_times = self.threads.iter().map(RequestThread::get_busy_time).collect();
        }
    }

    fn sample_loads(&self, State { placement, groups, busy_times, sample_time, .. }: &mut State) {
        let previous_time = mem::replace(sample_time, Instant::now());
        let interval = *sample_time - previous_time;
        let compute_load = |time: Duration| time.div_duration_f64(interval).min(1.0);
        for ((thread, busy_time), load) in
            self.threads.iter().zip(busy_times).zip(&mut placement.thread_loads)
        {
            let previous_busy_time = mem::replace(busy_time, thread.get_busy_time());
            load.add_sample(compute_load(busy_time.saturating_sub(previous_busy_time)));
        }
        for index in (0..groups.len()).rev() {
            let TaskGroupUsage { poll_time, squared_poll_time_us, poll_count, is_polling, is_empty } =
                groups[index].take_usage();
            // A poll of length d is running for d / interval of the arrivals, and makes them wait d / 2.
            let delay =
                Duration::from_micros(squared_poll_time_us / (2 * interval.as_micros() as u64).max(1));
            let sample = ConnectionSample {
                load: compute_load(poll_time),
                delay: delay.min(MAX_SAMPLED_DELAY),
                has_finished_poll: poll_count > 0,
                is_polling,
            };
            placement.connections[index].add_sample(sample);
            if is_empty {
                groups.swap_remove(index);
                placement.connections.swap_remove(index);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{num::NonZeroUsize, sync::mpsc};

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
        sync::oneshot,
        time::timeout,
    };
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::request_threads::start_request_threads;

    /// Echoes bytes, and returns the client's end.
    async fn add_echo_connection(balancer: &Balancer) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, group) =
            (listener.accept().await.unwrap().0.into_std().unwrap(), balancer.create_group());
        group.spawn(async {
            let (mut socket, _) =
                xalog_tls::accept_handshake(TcpStream::from_std(socket).unwrap(), None).await.unwrap();
            while let Ok(byte) = socket.read_u8().await {
                socket.write_u8(byte).await.unwrap();
            }
        });
        balancer.add_connection(group);
        client
    }

    #[tokio::test]
    async fn a_socket_and_the_commit_tasks_are_served_while_their_thread_is_blocked() {
        let stop_token = CancellationToken::new();
        let _stop_guard = stop_token.clone().drop_guard();
        let balancer =
            Balancer::new(start_request_threads(NonZeroUsize::new(2).unwrap(), &stop_token).unwrap());
        let commit_tasks = TaskGroup::new(Handle::current());
        let check_service = async {
            let mut client = add_echo_connection(&balancer).await;
            // The first blockage has to wake the balancer.
            while !balancer.state.lock().placement.is_settled() {
                sleep(BALANCING_INTERVAL).await;
            }
            sleep(2 * BALANCING_INTERVAL).await;
            for byte in 0..4 {
                while commit_tasks.get_runtime().id() == Handle::current().id() {
                    sleep(BALANCING_INTERVAL).await;
                }
                let ((_unblock, unblocked), (block_sender, is_blocked)) =
                    (mpsc::channel::<()>(), oneshot::channel());
                commit_tasks.get_runtime().spawn(async move { (block_sender.send(()), unblocked.recv()) });
                is_blocked.await.unwrap();
                let (sender, has_run) = oneshot::channel();
                commit_tasks.spawn(async { sender.send(()).unwrap() });
                client.write_u8(byte).await.unwrap();
                assert_eq!(client.read_u8().await.unwrap(), byte);
                has_run.await.unwrap();
            }
            drop(client);
            while !balancer.state.lock().groups.is_empty() {
                sleep(BALANCING_INTERVAL).await;
            }
        };
        tokio::select! {
            result = timeout(Duration::from_secs(60), check_service) => result.unwrap(),
            never = balancer.run(commit_tasks.clone(), drop) => match never {},
        }
        assert_eq!(commit_tasks.get_runtime().id(), Handle::current().id());
    }
}
