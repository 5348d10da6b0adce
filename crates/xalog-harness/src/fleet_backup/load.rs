//! Bookings that a restored fleet can be audited for without any record but each client's count.
//!
//! A client commits its bookings 0, 1, 2... in order, and a booking's nodes and rows depend only on its ID.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::{TryFutureExt, future::try_join_all};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index::sample};
use tokio::{
    task::JoinSet,
    time::{Instant, interval_at},
};
use xalog_client::{Client, ClientOptions, operation};
use xalog_coordinator::{Branch, Coordinator, CoordinatorOptions, Delivery, Transaction};
use xalog_proto::{Operation, Xid};

pub const ROW_PREFIX: u8 = b'b';
pub const COUNTER_PREFIX: u8 = b'c';
const COUNTER_COUNT: u8 = 16;
const VALUE_REPETITION_COUNT: usize = 8;
const NARAYANA_FORMAT_ID: i32 = 131077;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
enum Protocol {
    /// Acknowledged once every vote is durable, before any branch has committed.
    OneSync,
    LoggedDecision,
    /// Like a JTA manager's: each branch has its own qualifier, and none lists the participants.
    External,
    OnePhase,
}

pub struct Booking {
    pub key: Vec<u8>,
    pub counter_key: [u8; 2],
    pub node_indexes: Vec<usize>,
    protocol: Protocol,
}

impl Booking {
    pub fn new(client_index: u32, number: u32, node_count: usize) -> Self {
        let id = u64::from(client_index) << 32 | u64::from(number);
        let mut random = SmallRng::seed_from_u64(id);
        let branch_count = random.random_range(2..=4).min(node_count);
        let (protocol, branch_count) = match random.random_range(0..100) {
            0..50 => (Protocol::OneSync, branch_count),
            50..65 => (Protocol::LoggedDecision, branch_count),
            65..95 => (Protocol::External, branch_count),
            _ => (Protocol::OnePhase, 1),
        };
        Self {
            key: [&[ROW_PREFIX][..], &id.to_be_bytes()].concat(),
            counter_key: [COUNTER_PREFIX, random.random_range(0..COUNTER_COUNT)],
            node_indexes: sample(&mut random, node_count, branch_count).into_vec(),
            protocol,
        }
    }

    pub fn build_value(&self) -> Vec<u8> {
        self.key.repeat(VALUE_REPETITION_COUNT)
    }

    fn build_operations(&self) -> Vec<Operation> {
        vec![
            operation::increment(self.counter_key, 1, Some(0), None),
            operation::put(&self.key[..], self.build_value()),
        ]
    }
}

pub fn connect_clients(endpoints: &[String]) -> Result<Vec<Client>> {
    let options =
        ClientOptions { wait_for_ready: true, request_timeout: REQUEST_TIMEOUT, ..Default::default() };
    endpoints.iter().map(|endpoint| Ok(Client::new(endpoint, options.clone())?)).collect()
}

async fn commit_externally(clients: &[Client], booking: &Booking) -> Result<()> {
    for attempt in 0u32.. {
        let create_branch = |&node_index: &usize| {
            let xid = Xid {
                format_id: NARAYANA_FORMAT_ID,
                global_transaction_id: [&booking.key[..], &attempt.to_be_bytes()].concat(),
                branch_qualifier: node_index.to_string().into(),
            };
            xalog_client::Branch::new(&clients[node_index], xid)
        };
        let mut branches: Vec<_> = booking.node_indexes.iter().map(create_branch).collect();
        let votes = branches
            .iter_mut()
            .map(|branch| branch.execute_and_prepare(booking.build_operations(), Vec::new()));
        let Err(error) = try_join_all(votes).await else {
            try_join_all(branches.iter().map(xalog_client::Branch::commit)).await?;
            break;
        };
        ensure!(error.get_node_error().is_some_and(|refusal| refusal.retryable), error);
        try_join_all(branches.iter().map(xalog_client::Branch::rollback)).await?;
    }
    Ok(())
}

async fn commit_booking(coordinator: &Coordinator, clients: &[Client], booking: &Booking) -> Result<()> {
    let build_branch = |&node_index: &usize| Branch { node_index, operations: booking.build_operations() };
    let build_branches = || booking.node_indexes.iter().map(build_branch).collect();
    match booking.protocol {
        Protocol::OneSync => {
            coordinator
                .run_with_retries(|transaction| transaction.execute_and_decide(build_branches()))
                .await
                .result?;
        }
        Protocol::LoggedDecision => {
            let attempt = |transaction: Transaction| {
                transaction.execute_and_prepare(build_branches()).and_then(|(prepared, _)| prepared.commit())
            };
            let delivery = coordinator.run_with_retries(attempt).await.result?;
            ensure!(
                delivery == Delivery::Complete,
                "a commit was not acknowledged within {REQUEST_TIMEOUT:?}"
            );
        }
        Protocol::OnePhase => {
            let attempt = |transaction: Transaction| {
                transaction.commit_one_phase(build_branch(&booking.node_indexes[0]))
            };
            coordinator.run_with_retries(attempt).await.result?;
        }
        Protocol::External => commit_externally(clients, booking).await?,
    }
    Ok(())
}

pub struct Load {
    pub endpoints: Vec<String>,
    /// Bookings a second.
    pub rate: f64,
    /// The acknowledged bookings of each client.
    pub booking_counts: Vec<AtomicU32>,
    pub max_latency_us: AtomicU64,
    pub is_stopped: AtomicBool,
}

impl Load {
    pub fn get_booking_counts(&self) -> Vec<u32> {
        self.booking_counts.iter().map(|count| count.load(Ordering::SeqCst)).collect()
    }

    /// Runs the clients with these indexes on this thread, with one coordinator, until `is_stopped` is set.
    #[tokio::main(flavor = "current_thread")]
    pub async fn run_clients(
        self: &Arc<Self>,
        directory: &Path,
        client_indexes: impl Iterator<Item = usize>,
    ) -> Result<()> {
        let options = CoordinatorOptions {
            request_timeout: REQUEST_TIMEOUT,
            delivery_timeout: REQUEST_TIMEOUT,
            retry_timeout: REQUEST_TIMEOUT,
            ..Default::default()
        };
        let coordinator = Coordinator::open(directory, &self.endpoints, options).await?;
        let clients: Arc<[Client]> = connect_clients(&self.endpoints)?.into();
        let mut tasks: JoinSet<_> = client_indexes
            .map(|index| self.clone().run_client(index, coordinator.clone(), clients.clone()))
            .collect();
        while let Some(result) = tasks.join_next().await {
            result??;
        }
        coordinator.close().await;
        Ok(())
    }

    async fn run_client(
        self: Arc<Self>,
        client_index: usize,
        coordinator: Coordinator,
        clients: Arc<[Client]>,
    ) -> Result<()> {
        let get_offset = |booking_count: usize| Duration::from_secs_f64(booking_count as f64 / self.rate);
        let count = &self.booking_counts[client_index];
        let mut ticks =
            interval_at(Instant::now() + get_offset(client_index), get_offset(self.booking_counts.len()));
        while !self.is_stopped.load(Ordering::Relaxed) {
            ticks.tick().await;
            let start_time = Instant::now();
            let booking = Booking::new(client_index as u32, count.load(Ordering::SeqCst), clients.len());
            commit_booking(&coordinator, &clients, &booking).await?;
            count.fetch_add(1, Ordering::SeqCst);
            self.max_latency_us.fetch_max(start_time.elapsed().as_micros() as u64, Ordering::Relaxed);
        }
        Ok(())
    }
}
