//! Bookings of three kinds of manager, with a record of what each client saw.
//!
//! A booking writes its row and adds to a counter on two stores, and reads another worker's last booking on a third.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::future::{join_all, try_join_all};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{task::JoinHandle, time::sleep};
use xalog_client::{
    Client,
    operation::{get, increment, put},
};
use xalog_coordinator::{Branch, Coordinator, TransactionError};
use xalog_proto::{
    BranchState, Completion, ExecuteRequest, Operation, OperationResult, PrepareRequest, RollbackRequest,
};

use super::fixture::{Rows, get_unix_time_ms};
use crate::support::*;

pub const STORE_COUNT: usize = 3;
const WORKER_COUNT: usize = 48;

pub struct Booking {
    /// The store after the next has the read.
    first_store: usize,
    pub start_time_ms: u64,
    /// Whether it committed, and when its client knew that. `None` if the client never did.
    pub outcome: Option<(bool, u64)>,
    /// The key of the booking whose write it has read.
    dependency: Option<Vec<u8>>,
}

/// By the key of their rows.
pub type Bookings = BTreeMap<Vec<u8>, Booking>;

struct Worker {
    index: usize,
    random: StdRng,
    coordinator: Coordinator,
    clients: Vec<Client>,
}

/// Whether a booking committed, and the results of its read.
type BookingResult = (Option<bool>, Option<Vec<OperationResult>>);

fn convert_error(error: TransactionError) -> BookingResult {
    ((error.is_committed() || error.is_rolled_back()).then_some(error.is_committed()), None)
}

impl Worker {
    /// A manager sometimes stalls for several rounds, or across a base.
    async fn stall(&mut self) {
        let max_delay_ms = if self.random.random_bool(0.003) { 3000 } else { 3 };
        sleep(Duration::from_millis(self.random.random_range(0..max_delay_ms))).await;
    }

    async fn run_marked(&mut self, branches: Vec<Branch>) -> BookingResult {
        let result = self.coordinator.begin().execute_and_decide(branches).await;
        result.map_or_else(convert_error, |(_, mut results)| (Some(true), results.pop()))
    }

    async fn run_unmarked(&mut self, branches: Vec<Branch>) -> Result<BookingResult, TransactionError> {
        let (prepared, mut results) = self.coordinator.begin().execute_and_prepare(branches).await?;
        self.stall().await;
        prepared.commit().await.map(|_| (Some(true), results.pop()))
    }

    /// As a JTA manager does: each branch votes under a new XID, and the decisions are sent one by one.
    async fn run_foreign(&mut self, name: &str, branches: Vec<Branch>) -> BookingResult {
        let old_name = format!("old-{name}");
        let votes = branches.iter().map(async |Branch { node_index, operations }| {
            let client = &self.clients[*node_index];
            let request = create_execute(&old_name, operations.clone(), Completion::default());
            let response =
                client.execute(ExecuteRequest { lock_timeout_ms: Some(20), ..request }).await.ok()?;
            let (xid, new_xid) = (Some(create_xid(&old_name)), Some(create_xid(name).into()));
            let request =
                PrepareRequest { xid, new_xid, branch_token: response.branch_token, ..Default::default() };
            Some((client.prepare(request).await.ok()?.state(), response.results))
        });
        let mut votes = join_all(votes).await;
        let commits = votes.iter().all(Option::is_some) && self.random.random_bool(0.9);
        for (branch, vote) in branches.iter().zip(&votes) {
            self.stall().await;
            let client = &self.clients[branch.node_index];
            let roll_back = async |name: &str| {
                let result = client
                    .rollback(RollbackRequest { xid: Some(create_xid(name)), ..Default::default() })
                    .await;
                result
                    .err()
                    .is_none_or(|error| error.get_code() == Some(xalog_proto::ErrorCode::AlreadyDecided))
            };
            let decide_branch = async || match vote {
                Some((BranchState::ReadOnly, _)) => true,
                _ if commits => client.commit(create_commit(name)).await.is_ok(),
                _ => roll_back(&old_name).await && roll_back(name).await,
            };
            let deadline = Instant::now() + LONG_TIMEOUT;
            while !decide_branch().await {
                assert!(Instant::now() < deadline, "cannot decide {name}");
                sleep(Duration::from_millis(20)).await;
            }
        }
        (Some(commits), votes.pop().flatten().map(|(_, results)| results))
    }

    async fn run_booking(&mut self, name: &str) -> Booking {
        let (first_store, start_time_ms) = (self.random.random_range(0..STORE_COUNT), get_unix_time_ms());
        let writes =
            vec![put(name, ""), increment("total", 1, None, None), put(format!("last/{}", self.index), name)];
        let read = vec![get(format!("last/{}", self.random.random_range(0..WORKER_COUNT)))];
        let build_branch = |(operations, offset): (Vec<Operation>, usize)| Branch {
            node_index: (first_store + offset) % STORE_COUNT,
            operations,
        };
        let branches = [writes.clone(), writes, read].into_iter().zip(0..).map(build_branch).collect();
        let (is_committed, results) = match self.index % 3 {
            0 => self.run_marked(branches).await,
            1 => self.run_unmarked(branches).await.unwrap_or_else(convert_error),
            _ => self.run_foreign(name, branches).await,
        };
        Booking {
            first_store,
            start_time_ms,
            outcome: is_committed.map(|is_committed| (is_committed, get_unix_time_ms())),
            dependency: results.and_then(|results| results[0].value.as_deref().map(<[u8]>::to_vec)),
        }
    }
}

pub struct Load {
    is_stopped: Arc<AtomicBool>,
    workers: Vec<JoinHandle<Bookings>>,
}

impl Load {
    pub fn start(coordinator: &Coordinator, clients: &[Client]) -> Self {
        let is_stopped = Arc::<AtomicBool>::default();
        let spawn_worker = |index| {
            let (random, is_stopped) = (StdRng::seed_from_u64(index as u64), is_stopped.clone());
            let mut worker =
                Worker { index, random, coordinator: coordinator.clone(), clients: clients.into() };
            tokio::spawn(async move {
                let mut bookings = Bookings::new();
                while !is_stopped.load(Relaxed) {
                    let name = format!("booking/{index}/{}", bookings.len());
                    bookings.insert(name.clone().into(), worker.run_booking(&name).await);
                    sleep(Duration::from_millis(2)).await;
                }
                bookings
            })
        };
        Self { workers: (0..WORKER_COUNT).map(spawn_worker).collect(), is_stopped }
    }

    pub async fn stop(self) -> Bookings {
        self.is_stopped.store(true, Relaxed);
        try_join_all(self.workers).await.unwrap().into_iter().flatten().collect()
    }
}

/// `rows` are restored to `time_ms`, in a round that began after `earlier_time_ms`. Returns the number of their bookings.
pub fn audit_rows(bookings: &Bookings, rows: &[Rows], earlier_time_ms: u64, time_ms: u64) -> usize {
    let is_present = |key: &Vec<u8>| rows[bookings[key].first_store].contains_key(key);
    let mut row_counts = [0_i64; STORE_COUNT];
    for (key, booking) in bookings {
        let (name, second_store) = (key.escape_ascii(), (booking.first_store + 1) % STORE_COUNT);
        assert_eq!(is_present(key), rows[second_store].contains_key(key), "{name} is split");
        if !is_present(key) {
            let is_lost =
                matches!(booking.outcome, Some((true, report_time_ms)) if report_time_ms < earlier_time_ms);
            assert!(!is_lost, "{name} is lost");
            continue;
        }
        assert!(booking.start_time_ms <= time_ms, "{name} began later");
        let was_rolled_back =
            matches!(booking.outcome, Some((false, report_time_ms)) if report_time_ms < time_ms);
        assert!(!was_rolled_back, "{name} was rolled back");
        assert!(
            booking.dependency.as_ref().is_none_or(is_present),
            "{name} lacks the booking that it has read"
        );
        row_counts[booking.first_store] += 1;
        row_counts[second_store] += 1;
    }
    for (rows, row_count) in rows.iter().zip(row_counts) {
        assert_eq!(rows.get(&b"total"[..]).map_or(&[0; 8][..], Vec::as_slice), row_count.to_be_bytes());
        let mut last_bookings = rows.iter().filter(|(key, _)| key.starts_with(b"last/"));
        assert!(last_bookings.all(|(_, key)| rows.contains_key(key)));
    }
    row_counts.iter().sum::<i64>() as usize / 2
}
