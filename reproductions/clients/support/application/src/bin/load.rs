//! Runs transactions through every public call of the coordinator, and records what each was told.
//! Usage: load DIRECTORY ENDPOINTS HISTORY_FILE RUN_NAME SECONDS WORKER_COUNT STREAM_COUNT NODE_NAMES [COORDINATOR_ID]

use std::{
    fs::File,
    io::Write,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use rand::{Rng, seq::SliceRandom};
use serde_json::json;
use tokio::time::{sleep, timeout};
use xalog_client::{Client, ClientOptions, operation};
use xalog_coordinator::*;
use xalog_proto::{Operation, OperationResult};

const ACCOUNT_COUNT: u32 = 24;

struct Context {
    coordinator: Coordinator,
    clients: Vec<Client>,
    history: Mutex<File>,
    run_name: String,
    node_names: Vec<String>,
    sequence: AtomicU64,
}

impl Context {
    fn record_event(&self, event: serde_json::Value) {
        self.history.lock().unwrap().write_all(format!("{event}\n").as_bytes()).unwrap();
    }
}

fn decode_integer(value: &Option<Vec<u8>>) -> i64 {
    value.as_ref().map_or(0, |bytes| i64::from_be_bytes(bytes[..8].try_into().unwrap()))
}

fn format_delivery(delivery: Delivery) -> &'static str {
    if delivery == Delivery::Complete { "complete" } else { "pending" }
}

async fn run_attempt(
    mut transaction: Transaction,
    mode: &str,
    mut branches: Vec<Branch>,
    policy: u32,
) -> Result<&'static str, TransactionError> {
    match policy {
        0 => transaction.set_lock_policy(LockPolicy::Ordered { lock_timeout: Duration::from_millis(300) }),
        1 => transaction.set_lock_policy(LockPolicy::Parallel { lock_timeout: Duration::from_millis(20) }),
        2 => transaction.set_branch_timeout(Duration::from_millis(rand::random_range(1..30))),
        _ => {}
    }
    Ok(match mode {
        "decide" => {
            transaction.execute_and_decide(branches).await?;
            "decided"
        }
        "commit" => format_delivery(transaction.execute_and_commit(branches).await?.0),
        "interactive" => {
            for branch in branches {
                transaction.execute(branch.node_index, branch.operations).await?;
            }
            format_delivery(transaction.commit().await?)
        }
        "parallel_interactive" => {
            transaction.execute_branches(branches).await?;
            transaction.execute_and_decide(Vec::new()).await?;
            "decided"
        }
        "mixed" => {
            let last = branches.pop().unwrap();
            transaction.execute_branches(branches).await?;
            transaction.execute_and_decide(vec![last]).await?;
            "decided"
        }
        "prepare_commit" => {
            format_delivery(transaction.execute_and_prepare(branches).await?.0.commit().await?)
        }
        "prepare_rollback" => {
            transaction.execute_and_prepare(branches).await?.0.rollback().await?;
            "rolled_back"
        }
        "prepare_drop" => {
            transaction.execute_and_prepare(branches).await?;
            "rolled_back"
        }
        "one_phase" => {
            transaction.commit_one_phase(branches.pop().unwrap()).await?;
            "complete"
        }
        _ => unreachable!(),
    })
}

/// Two-phase commit with the client alone. Each decision is repeated until it is acknowledged.
async fn run_client_attempt(
    context: &Context,
    id: &str,
    branches: &[Branch],
    attempt: xalog_client::Attempt,
) -> Result<(), xalog_client::ClientError> {
    let create_branch = |branch: &Branch| {
        let xid = format!("7:{id}-{}:", attempt.get_retry_count()).parse().unwrap();
        xalog_client::Branch::new(&context.clients[branch.node_index], xid)
            .with_attempt(attempt)
            .with_stream_binding()
    };
    let mut handles: Vec<_> = branches.iter().map(create_branch).collect();
    let votes = async {
        for (handle, branch) in handles.iter_mut().zip(branches) {
            handle.execute(branch.operations.clone()).await?;
        }
        futures::future::try_join_all(handles.iter().map(|handle| handle.prepare(Vec::new()))).await
    }
    .await;
    for (index, handle) in handles.iter().enumerate() {
        loop {
            let result = match &votes {
                Ok(votes) if votes[index] == xalog_proto::BranchState::ReadOnly => break,
                Ok(_) => handle.commit().await.map(drop),
                Err(_) => handle.rollback().await.map(drop),
            };
            match result {
                Err(error) if error.is_retryable() => sleep(Duration::from_millis(50)).await,
                Err(error) if votes.is_ok() => {
                    panic!("the commit of {} was refused: {error}", handle.get_xid())
                }
                _ => break,
            }
        }
    }
    votes.map(drop)
}

async fn run_work(context: &Context) {
    let id = format!("{}-{}", context.run_name, context.sequence.fetch_add(1, Ordering::Relaxed));
    let key = format!("w/{id}");
    let (mode, branches, writers, policy, is_retried, drop_after) = {
        let mut random = rand::rng();
        let modes = [
            "decide",
            "decide",
            "decide",
            "commit",
            "interactive",
            "parallel_interactive",
            "mixed",
            "prepare_commit",
            "prepare_rollback",
            "prepare_drop",
            "one_phase",
            "client",
        ];
        let mode = modes[random.random_range(0..modes.len())];
        // Nothing recovers this mode's branches, so it runs only while the file `$CLIENT_TWO_PHASE_FILE` exists.
        let allows_two_phase =
            std::env::var("CLIENT_TWO_PHASE_FILE").is_ok_and(|path| std::fs::exists(path).unwrap());
        let mode = if allows_two_phase && random.random_bool(0.4) { "client_two_phase" } else { mode };
        let mut nodes: Vec<usize> = (0..context.node_names.len()).collect();
        nodes.shuffle(&mut random);
        nodes.truncate(if matches!(mode, "one_phase" | "client") {
            1
        } else {
            random.random_range(1..=nodes.len())
        });
        let writer_count = random.random_range(1..=nodes.len());
        let touches_accounts = random.random_bool(0.4);
        let mut branches = Vec::new();
        for (index, &node_index) in nodes.iter().enumerate() {
            let mut account = || format!("a/{:02}", random.random_range(0..ACCOUNT_COUNT));
            let mut operations: Vec<Operation> = Vec::new();
            if index < writer_count {
                operations.push(if mode == "client" {
                    operation::increment(key.clone(), 1, None, None)
                } else {
                    operation::add(key.clone(), 1, None)
                });
                if touches_accounts {
                    operations.push(operation::add(account(), 1, None));
                }
                if touches_accounts && index == 0 {
                    operations.push(operation::add(account(), -(writer_count as i64), None));
                }
            } else {
                operations.push(operation::get(if touches_accounts { account() } else { key.clone() }));
            }
            if random.random_bool(0.02) {
                operations.push(operation::check("absent", Some(vec![1])));
            }
            branches.push(Branch { node_index, operations });
        }
        branches.shuffle(&mut random);
        let drop_after = if mode != "client_two_phase" && random.random_bool(0.15) {
            Duration::from_micros(random.random_range(0..20_000))
        } else {
            Duration::from_secs(90)
        };
        (
            mode,
            branches,
            nodes[..writer_count].to_vec(),
            random.random_range(0..12),
            random.random_bool(0.7),
            drop_after,
        )
    };
    let names: Vec<_> = writers.iter().map(|&index| &context.node_names[index]).collect();
    context.record_event(
        json!({"event": "begin", "id": id, "mode": mode, "writers": names, "retried": is_retried}),
    );
    let work = async {
        if mode == "client_two_phase" {
            let run_attempt = |attempt| run_client_attempt(context, &id, &branches, attempt);
            return match xalog_client::run_with_retries(Duration::from_secs(10), run_attempt).await {
                Ok(()) => ("complete", String::new()),
                Err(error) => ("rolled_back", format!("client: {error}")),
            };
        }
        if mode == "client" {
            let (client, operations) = (&context.clients[writers[0]], &branches[0].operations);
            let result = xalog_client::run_with_retries(Duration::from_secs(10), |attempt| {
                let xid = format!("7:{id}-{}:", attempt.get_retry_count()).parse().unwrap();
                async move {
                    xalog_client::Branch::new(client, xid)
                        .with_attempt(attempt)
                        .execute_and_commit(operations.clone())
                        .await
                }
            })
            .await;
            return match result {
                Ok(_) => ("complete", String::new()),
                Err(error) if error.is_outcome_unknown() => ("unknown", error.to_string()),
                Err(error)
                    if error
                        .get_node_error()
                        .is_some_and(|error| error.state() == xalog_proto::BranchState::Committed) =>
                {
                    ("complete", error.to_string())
                }
                Err(error) => ("rolled_back", error.to_string()),
            };
        }
        let result = if is_retried {
            context
                .coordinator
                .run_with_retries(|transaction| run_attempt(transaction, mode, branches.clone(), policy))
                .await
                .result
        } else {
            run_attempt(context.coordinator.begin(), mode, branches.clone(), policy).await
        };
        match result {
            Ok(outcome) => (outcome, String::new()),
            Err(error) if error.is_rolled_back() => {
                ("rolled_back", format!("retryable={} {error}", error.is_retryable()))
            }
            Err(error) if error.is_committed() => ("decided", error.to_string()),
            Err(error) if error.is_outcome_unknown() => ("unknown", error.to_string()),
            Err(error) => ("conflict", error.to_string()),
        }
    };
    let (outcome, error) = timeout(drop_after, work)
        .await
        .unwrap_or((if drop_after.as_secs() > 1 { "hang" } else { "dropped" }, String::new()));
    context.record_event(json!({"event": "end", "id": id, "outcome": outcome, "error": error}));
    if matches!(outcome, "complete" | "decided" | "pending") && rand::random_bool(0.3) {
        let node_index = writers[rand::random_range(0..writers.len())];
        if let Ok(results) = context.coordinator.read(node_index, vec![operation::get(key)]).await {
            context
                .record_event(json!({"event": "read", "id": id, "value": decode_integer(&results[0].value)}));
        }
    }
}

/// The accounts of all nodes sum to 0 in every committed transaction.
async fn audit_accounts(context: &Context) {
    let branches: Vec<_> = (0..context.node_names.len())
        .map(|node_index| Branch { node_index, operations: vec![operation::scan("a/", "a0", 0)] })
        .collect();
    let mut transaction = context.coordinator.begin();
    transaction.set_lock_policy(LockPolicy::Ordered { lock_timeout: Duration::from_millis(200) });
    let results: Result<Vec<Vec<OperationResult>>, TransactionError> = async {
        if rand::random() {
            return Ok(transaction.execute_and_decide(branches).await?.1);
        }
        let results = transaction.execute_branches(branches).await?;
        transaction.commit().await?;
        Ok(results)
    }
    .await;
    if let Ok(results) = results {
        let sum: i64 = results
            .iter()
            .flat_map(|results| &results[0].rows)
            .map(|row| decode_integer(&Some(row.value.to_vec())))
            .sum();
        context.record_event(json!({"event": "audit", "sum": sum}));
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    let arguments: Vec<String> = std::env::args().collect();
    let endpoints: Vec<String> = arguments[2].split(',').map(String::from).collect();
    let options = CoordinatorOptions {
        streams_per_node: arguments[7].parse().unwrap(),
        log_segment_size: 1 << 20,
        coordinator_id: arguments.get(9).map(|id| id.parse().unwrap()),
        takeover_timeout: Some(Duration::from_millis(
            std::env::var("TAKEOVER_MS").map_or(1500, |text| text.parse().unwrap()),
        )),
        ..Default::default()
    };
    let choose_duration = |range| Duration::from_millis(rand::random_range(range));
    let options = match std::env::var("SHORT_TIMEOUTS") {
        Ok(_) => CoordinatorOptions {
            request_timeout: choose_duration(30..600),
            delivery_timeout: choose_duration(1..60),
            recovery_interval: choose_duration(1..50),
            takeover_timeout: Some(choose_duration(1..40)),
            release_interval: Some(choose_duration(1..10)),
            log_segment_size: 64 << 10,
            ..options
        },
        Err(_) => options,
    };
    let release_interval = options.release_interval.filter(|_| std::env::var("KEEPS_OUTCOMES").is_err());
    let options = CoordinatorOptions { release_interval, ..options };
    let coordinator = Coordinator::open(arguments[1].as_ref(), &endpoints, options).await.unwrap();
    let context = Arc::new(Context {
        clients: endpoints
            .iter()
            .map(|endpoint| Client::new(endpoint, ClientOptions::default()).unwrap())
            .collect(),
        coordinator,
        history: Mutex::new(File::options().create(true).append(true).open(&arguments[3]).unwrap()),
        run_name: arguments[4].clone(),
        node_names: arguments[8].split(',').map(String::from).collect(),
        sequence: AtomicU64::new(0),
    });
    context
        .record_event(json!({"event": "open", "coordinator_id": context.coordinator.get_id().to_string()}));
    let deadline = Instant::now() + Duration::from_secs_f64(arguments[5].parse().unwrap());
    let audits = std::env::var("AUDIT").is_ok();
    let workers: Vec<_> = (0..arguments[6].parse::<u32>().unwrap())
        .map(|worker_index| {
            let context = context.clone();
            tokio::spawn(async move {
                while Instant::now() < deadline + Duration::from_millis(300) {
                    if worker_index == 0 && audits {
                        audit_accounts(&context).await;
                        sleep(Duration::from_millis(200)).await
                    } else {
                        run_work(&context).await
                    }
                    sleep(Duration::from_millis(rand::random_range(0..30))).await;
                }
            })
        })
        .collect();
    tokio::time::sleep_until(deadline.into()).await;
    // Transactions are still running during `close`.
    context.coordinator.close().await;
    for worker in workers {
        worker.await.unwrap();
    }
}
