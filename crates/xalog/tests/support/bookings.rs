//! Bookings with retries on two stores, none of which may fail or commit twice.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
};

use futures::future::try_join_all;
use tempfile::TempDir;
use tokio::task::JoinHandle;
use xalog_client::{Branch, Client, ClientOptions, ConfirmationMode, operation, run_with_retries};
use xalog_coordinator::{Coordinator, CoordinatorOptions};

use super::{LONG_TIMEOUT, create_directory, wait_until};

const WORKER_COUNT: usize = 9;

/// `worker_index` selects one of three ways to commit. Each adds 1 to the counter of the first store.
async fn run_booking(worker_index: usize, coordinator: &Coordinator, client: &Client) {
    let build_operations = || vec![operation::increment("counter", 1, None, None)];
    let build_branch = |node_index| xalog_coordinator::Branch { node_index, operations: build_operations() };
    match worker_index % 3 {
        0 => {
            let booking = coordinator.run_with_retries(|transaction| {
                transaction.execute_and_commit([0, 1].map(build_branch).into())
            });
            booking.await.result.unwrap();
        }
        1 => {
            let booking =
                coordinator.run_with_retries(|transaction| transaction.commit_one_phase(build_branch(0)));
            booking.await.result.unwrap();
        }
        _ => {
            let booking = run_with_retries(LONG_TIMEOUT, |attempt| async move {
                let xid = format!("1:{}:", rand::random::<u64>()).parse().unwrap();
                let mut branch = Branch::new(client, xid).with_attempt(attempt).with_stream_binding();
                branch.execute(build_operations()).await?;
                branch.execute_and_commit(Vec::new()).await
            });
            booking.await.unwrap();
        }
    }
}

pub struct BookingLoad {
    clients: [Client; 2],
    commit_counts: Arc<[AtomicI64; WORKER_COUNT]>,
    is_stopped: Arc<AtomicBool>,
    workers: Vec<JoinHandle<()>>,
    _directory: TempDir,
}

impl BookingLoad {
    /// The workers without a coordinator reach the first store through `client_endpoint`.
    pub async fn start(endpoints: &[String; 2], client_endpoint: &str) -> Self {
        Self::start_with_mode(endpoints, client_endpoint, ConfirmationMode::Auto).await
    }

    pub async fn start_with_mode(
        endpoints: &[String; 2],
        client_endpoint: &str,
        follower_confirmation: ConfirmationMode,
    ) -> Self {
        let directory = create_directory();
        let options =
            CoordinatorOptions { retry_timeout: LONG_TIMEOUT, follower_confirmation, ..Default::default() };
        let coordinator = Coordinator::open(directory.path(), endpoints, options).await.unwrap();
        let options =
            ClientOptions { connect_timeout: LONG_TIMEOUT, follower_confirmation, ..Default::default() };
        let clients =
            [client_endpoint, &endpoints[1]].map(|endpoint| Client::new(endpoint, options.clone()).unwrap());
        let (commit_counts, is_stopped) =
            (Arc::<[AtomicI64; WORKER_COUNT]>::default(), Arc::<AtomicBool>::default());
        let spawn_worker = |index: usize| {
            let (coordinator, client) = (coordinator.clone(), clients[0].clone());
            let (commit_counts, is_stopped) = (commit_counts.clone(), is_stopped.clone());
            tokio::spawn(async move {
                while !is_stopped.load(Relaxed) {
                    run_booking(index, &coordinator, &client).await;
                    commit_counts[index].fetch_add(1, Relaxed);
                }
            })
        };
        let workers = (0..WORKER_COUNT).map(spawn_worker).collect();
        let load = Self { clients, commit_counts, is_stopped, workers, _directory: directory };
        load.wait_for_commits().await;
        load
    }

    pub async fn wait_for_commits(&self) {
        for (count, worker) in self.commit_counts.iter().zip(&self.workers) {
            let expected_count = count.load(Relaxed) + 3;
            let has_committed = async || {
                assert!(!worker.is_finished(), "a booking has failed");
                count.load(Relaxed) >= expected_count
            };
            wait_until("each worker commits", has_committed).await;
        }
    }

    pub async fn stop_and_audit(self) {
        self.is_stopped.store(true, Relaxed);
        try_join_all(self.workers).await.unwrap();
        for (client, worker_step) in self.clients.iter().zip([1, 3]) {
            let expected_sum: i64 =
                self.commit_counts.iter().step_by(worker_step).map(|count| count.load(Relaxed)).sum();
            let counter = run_with_retries(LONG_TIMEOUT, |_| client.read_value("counter")).await;
            assert_eq!(counter.unwrap().unwrap(), expected_sum.to_be_bytes());
        }
    }
}
