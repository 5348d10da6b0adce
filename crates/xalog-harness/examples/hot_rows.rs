//! Measures field updates beside exclusive writers and readers of the same rows. See `journal/field-updates.md`.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::Parser;
use futures::future::{join_all, try_join_all};
use rand::Rng;
use rand_distr::Zipf;
use tokio::time::{Instant, sleep};
use xalog_client::{Attempt, Branch, Client, ClientError, ClientOptions, operation, run_with_retries};
use xalog_proto::{Operation, Xid};

const ROW_LENGTH: usize = 400;
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(5);

/// A closed loop of transactions, each of which uses one row on every node.
#[derive(Parser)]
struct Arguments {
    /// Nodes whose rows may be overwritten
    #[arg(required = true)]
    endpoints: Vec<String>,
    /// On each node, drawn with a Zipf exponent of 0.99
    #[arg(long, default_value_t = 10_000)]
    row_count: u32,
    /// Of the operations, those that read their whole row under a lock
    #[arg(long, default_value_t = 0.0)]
    read_share: f64,
    /// Of the others, those that use Add instead of Update
    #[arg(long, default_value_t = 0.0)]
    exclusive_share: f64,
    #[arg(long, default_value_t = 256)]
    concurrency: usize,
    /// Between the votes and the decision, in place of a network's round trip
    #[arg(long, default_value_t = 1)]
    delay_ms: u64,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Access {
    Update,
    Read,
    Exclusive,
}

/// A transaction's highest [`Access`], its latency, and its number of adds unless it failed.
type Sample = (Access, Duration, Option<usize>);

fn create_branch(client: &Client) -> Branch {
    let global_transaction_id = rand::random::<[u8; 16]>().into();
    Branch::new(client, Xid { format_id: 1, global_transaction_id, branch_qualifier: Vec::new() })
}

fn format_key(row: u32) -> String {
    format!("row/{row:010}")
}

fn draw_operation(arguments: &Arguments) -> (Access, Operation) {
    let mut random = rand::rng();
    let rows = Zipf::new(f64::from(arguments.row_count), 0.99).expect("row_count is positive");
    let key = format_key(random.sample(rows) as u32);
    if random.random_bool(arguments.read_share) {
        return (Access::Read, operation::get(key));
    } else if random.random_bool(arguments.exclusive_share) {
        return (Access::Exclusive, operation::add(key, 1, Some(0)));
    }
    let fields = [operation::check_field(8, [0; 8]), operation::add_to_field(0, 1, Some(0), None)];
    (Access::Update, operation::update(key, fields))
}

async fn run_attempt(
    clients: &[Client],
    operations: &[Operation],
    delay: Duration,
    attempt: Attempt,
) -> Result<(), ClientError> {
    let mut branches =
        Vec::from_iter(clients.iter().map(|client| create_branch(client).with_attempt(attempt)));
    let pairs = branches.iter_mut().zip(operations);
    let votes = join_all(
        pairs.map(|(branch, operation)| branch.execute_and_prepare(vec![operation.clone()], Vec::new())),
    );
    let votes = votes.await.into_iter().collect::<Result<Vec<_>, _>>();
    if !delay.is_zero() {
        sleep(delay).await;
    }
    match votes {
        Ok(_) => try_join_all(branches.iter().map(Branch::commit)).await.map(drop),
        Err(error) => try_join_all(branches.iter().map(Branch::rollback)).await.and(Err(error)),
    }
}

async fn run_loop(
    arguments: Arc<Arguments>,
    clients: Arc<[Client]>,
    end_time: Instant,
) -> Result<Vec<Sample>> {
    let (mut samples, delay) = (Vec::new(), Duration::from_millis(arguments.delay_ms));
    while Instant::now() < end_time {
        let (accesses, operations): (Vec<_>, Vec<_>) =
            clients.iter().map(|_| draw_operation(&arguments)).unzip();
        let start_time = Instant::now();
        let result = run_with_retries(TRANSACTION_TIMEOUT, |attempt| {
            run_attempt(&clients, &operations, delay, attempt)
        });
        let add_count = match result.await {
            Ok(()) => Some(accesses.iter().filter(|access| **access != Access::Read).count()),
            Err(error) if error.is_transaction_retryable() && !error.is_outcome_unknown() => None,
            Err(error) => return Err(error.into()),
        };
        samples.push((accesses.into_iter().max().expect("there is a node"), start_time.elapsed(), add_count));
    }
    Ok(samples)
}

async fn sum_rows(client: &Client, row_count: u32) -> Result<usize> {
    let values = try_join_all((1..=row_count).map(|row| client.read_value(format_key(row)))).await?;
    let fields = values.iter().flatten().filter_map(|value| value.first_chunk());
    Ok(fields.map(|bytes| i64::from_be_bytes(*bytes) as usize).sum())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arc::new(Arguments::parse());
    let clients = arguments.endpoints.iter().map(|endpoint| Client::new(endpoint, ClientOptions::default()));
    let clients = clients.collect::<Result<Arc<[_]>, _>>()?;
    for client in clients.iter() {
        let puts = (1..=arguments.row_count).map(|row| operation::put(format_key(row), [0; ROW_LENGTH]));
        create_branch(client).execute_and_commit(puts.collect()).await?;
    }
    let start_time = Instant::now();
    let end_time = start_time + Duration::from_secs(arguments.seconds);
    let tasks = (0..arguments.concurrency)
        .map(|_| tokio::spawn(run_loop(arguments.clone(), clients.clone(), end_time)));
    let samples = try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let commit_count = samples.iter().filter(|sample| sample.2.is_some()).count();
    let rate = commit_count as f64 / start_time.elapsed().as_secs_f64();
    print!("{rate:.0} commits/s, {} failed", samples.len() - commit_count);
    for (access, name) in
        [(Access::Update, "update"), (Access::Read, "read"), (Access::Exclusive, "exclusive")]
    {
        let mut latencies =
            Vec::from_iter(samples.iter().filter(|sample| sample.0 == access).map(|sample| sample.1));
        latencies.sort();
        if let [Some(median), Some(tail)] =
            [50, 99].map(|percent| latencies.get(latencies.len() * percent / 100))
        {
            print!("; {name} p50 {median:.1?}, p99 {tail:.1?}");
        }
    }
    println!();
    let sums = try_join_all(clients.iter().map(|client| sum_rows(client, arguments.row_count))).await?;
    let (sum, add_count) =
        (sums.iter().sum::<usize>(), samples.iter().filter_map(|sample| sample.2).sum::<usize>());
    ensure!(sum == add_count, "the rows add up to {sum}, but {add_count} adds have committed");
    Ok(())
}
