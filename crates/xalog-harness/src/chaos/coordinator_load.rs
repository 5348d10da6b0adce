//! The program of a coordinator process: random distributed transactions, until its input ends.

use std::{io, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use futures::future::join_all;
use prost::Message;
use rand::{Rng, seq::index::sample};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Mutex,
    time::{MissedTickBehavior, interval, sleep},
};
use tokio_util::sync::CancellationToken;
use xalog_coordinator::{Branch, Coordinator, CoordinatorOptions, LockPolicy, Transaction, TransactionError};

use super::{
    RESOLUTION_TIMEOUT,
    operations::{BRANCH_TIMEOUT, OperationGenerator, REQUEST_TIMEOUT},
};
use crate::history::{Event, EventKind, TransactionResult};

pub const CLIENTS_PER_COORDINATOR: u32 = 32;
const MAX_NODES_PER_TRANSACTION: usize = 3;
const MAX_DECISION_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Serialize, Deserialize)]
pub struct CoordinatorLoad {
    pub directory: PathBuf,
    pub endpoints: Vec<String>,
    pub seed: u64,
    /// This process uses [`CLIENTS_PER_COORDINATOR`] client IDs from this one.
    pub first_client_id: u32,
    pub transactions_per_second: f64,
    /// No commit then depends on the decision log, which may be lost.
    pub is_one_sync_only: bool,
}

/// Prints each outcome as a hexadecimal [`Event`]. When standard input ends, it finishes the running
/// transactions, and fails unless recovery then resolves every branch.
pub async fn run_coordinator_load(load: CoordinatorLoad) -> Result<()> {
    let options = CoordinatorOptions {
        request_timeout: REQUEST_TIMEOUT,
        delivery_timeout: Duration::from_millis(200),
        lock_timeout: Duration::from_millis(50),
        retry_timeout: Duration::from_millis(200),
        recovery_interval: Duration::from_millis(500),
        // Shorter than most pauses and delays, so that resolvers race with live owners.
        takeover_timeout: Some(Duration::from_millis(60)),
        // Small enough for the log to be compacted every few seconds.
        log_segment_size: 64 << 10,
        coordinator_id: load.is_one_sync_only.then(|| format!("{:016x}", load.seed).parse()).transpose()?,
        ..Default::default()
    };
    let coordinator = Coordinator::open(&load.directory, &load.endpoints, options).await?;
    let shutdown = CancellationToken::new();
    let input_guard = shutdown.clone().drop_guard();
    std::thread::spawn(move || (io::copy(&mut io::stdin(), &mut io::sink()), input_guard).0);

    let run_client = async |client_id: u32| {
        let mut generator = OperationGenerator::new(load.seed, client_id);
        let period =
            Duration::from_secs_f64(f64::from(CLIENTS_PER_COORDINATOR) / load.transactions_per_second);
        sleep(generator.choose_duration(period)).await;
        let mut ticks = interval(period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let generator = Mutex::new(generator);
        let run_attempt = async |transaction| {
            run_and_report_transaction(transaction, &load, &mut *generator.lock().await).await
        };
        while shutdown.run_until_cancelled(ticks.tick()).await.is_some() {
            // Only a retried transaction gets the early key hand-over, the slow start and the rollback
            // on a silent node. Each attempt has reported its own result.
            let _ = match client_id % 2 {
                0 => run_attempt(coordinator.begin()).await,
                _ => coordinator.run_with_retries(&run_attempt).await.result,
            };
        }
    };
    join_all((load.first_client_id..).take(CLIENTS_PER_COORDINATOR as usize).map(run_client)).await;

    let report = coordinator.recover(RESOLUTION_TIMEOUT).await;
    ensure!(report.is_complete() && report.conflicts.is_empty(), "recovery ended with {report:?}");
    coordinator.close().await;
    Ok(())
}

fn print_event(kind: EventKind) {
    println!("{}", hex::encode(Event { kind: Some(kind), ..Default::default() }.encode_to_vec()));
}

/// Prints nothing if the coordinator does not know the outcome. Returns whether `transaction` committed.
async fn run_and_report_transaction(
    mut transaction: Transaction,
    load: &CoordinatorLoad,
    generator: &mut OperationGenerator,
) -> Result<bool, TransactionError> {
    let lock_timeout = generator.choose_lock_timeout();
    match generator.random.random_range(0..3) {
        0 => transaction.set_lock_policy(LockPolicy::Parallel { lock_timeout }),
        1 => transaction.set_lock_policy(LockPolicy::Ordered { lock_timeout }),
        _ => {}
    }
    transaction.set_branch_timeout(BRANCH_TIMEOUT);
    let xid = transaction.get_xid();
    let node_count = load.endpoints.len();
    let branch_count = generator.random.random_range(1..=MAX_NODES_PER_TRANSACTION.min(node_count));
    let nodes = sample(&mut generator.random, node_count, branch_count).into_vec();
    let mut written_nodes = Vec::new();
    let result =
        run_transaction(transaction, &nodes, load.is_one_sync_only, generator, &mut written_nodes).await;
    let is_committed = match &result {
        Ok(is_committed) => *is_committed,
        Err(error @ (TransactionError::Conflict(_) | TransactionError::InvalidUse(_))) => {
            print_event(EventKind::Failure(format!("transaction {xid} failed: {error}")));
            return result;
        }
        Err(error) if error.is_rolled_back() => false,
        Err(error) if error.is_committed() => true,
        Err(_) => return result,
    };
    let (format_id, global_transaction_id) = (xid.format_id, xid.global_transaction_id);
    print_event(EventKind::Result(TransactionResult {
        format_id,
        global_transaction_id,
        is_committed,
        written_nodes,
    }));
    result
}

/// Returns whether the transaction committed.
async fn run_transaction(
    mut transaction: Transaction,
    nodes: &[usize],
    is_one_sync_only: bool,
    generator: &mut OperationGenerator,
    written_nodes: &mut Vec<u32>,
) -> Result<bool, TransactionError> {
    if let ([node_index], true) = (nodes, generator.random.random_ratio(1, 3)) {
        let mut operations = generator.create_reads();
        operations.push(generator.create_receipt());
        written_nodes.push(*node_index as u32);
        return transaction
            .commit_one_phase(Branch { node_index: *node_index, operations })
            .await
            .map(|_| true);
    }

    let interactive_round_count = generator.random.random_range(0..=2);
    let has_one_shot_round = interactive_round_count == 0 || generator.random.random_ratio(1, 4);
    let mut create_branches = |generator: &mut OperationGenerator| -> Vec<Branch> {
        let create_branch = |&node_index: &usize| match generator.random.random_ratio(3, 5) {
            true => {
                written_nodes.push(node_index as u32);
                Branch { node_index, operations: generator.create_writes() }
            }
            false => Branch { node_index, operations: generator.create_reads() },
        };
        nodes.iter().map(create_branch).collect()
    };
    for _ in 0..interactive_round_count {
        transaction.execute_branches(create_branches(generator)).await?;
    }
    if interactive_round_count > 0 && generator.random.random_ratio(1, 30) {
        return transaction.rollback().await.map(|_| false);
    }
    if is_one_sync_only || generator.random.random() {
        let branches = if has_one_shot_round { create_branches(generator) } else { Vec::new() };
        let (decided, _) = transaction.execute_and_decide(branches).await?;
        return if generator.random.random() { decided.deliver().await.map(|_| true) } else { Ok(true) };
    }
    let prepared = match has_one_shot_round {
        true => transaction.execute_and_prepare(create_branches(generator)).await?.0,
        false => transaction.prepare().await?,
    };

    // The delays widen the windows in which a crash finds a transaction in doubt or half delivered.
    match generator.random.random_range(0..20) {
        0 => return prepared.rollback().await.map(|_| false),
        1 => {
            sleep(generator.choose_duration(MAX_DECISION_DELAY)).await;
            prepared.commit().await?
        }
        2 => {
            let decided = prepared.log_commit().await?;
            sleep(generator.choose_duration(MAX_DECISION_DELAY)).await;
            decided.deliver().await?
        }
        _ => prepared.commit().await?,
    };
    Ok(true)
}
