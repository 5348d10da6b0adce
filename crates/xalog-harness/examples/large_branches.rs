//! Measures the latency of small branches beside periodic large ones. See `journal/large-branches.md`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep_until};
use xalog_client::{Branch, Client, ClientOptions, operation::put};
use xalog_proto::{CommitRequest, Operation, Xid};

const SMALL_BRANCH_INTERVAL: Duration = Duration::from_micros(500);
const LARGE_BRANCH_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Parser)]
struct Arguments {
    /// A node whose rows may be overwritten
    endpoint: String,
    /// The size of each large branch; 0 sends none
    #[arg(long, default_value_t = 64)]
    large_mib: usize,
    #[arg(long, default_value_t = 60)]
    seconds: u32,
}

/// Prepares and commits one branch. Returns the time since `start_time`.
async fn run_branch(client: Client, operations: Vec<Operation>, start_time: Instant) -> Result<Duration> {
    let global_transaction_id = rand::random::<[u8; 16]>().into();
    let xid = Xid { format_id: 1, global_transaction_id, branch_qualifier: Vec::new() };
    Branch::new(&client, xid.clone()).execute_and_prepare(operations, Vec::new()).await?;
    client.commit(CommitRequest { xid: Some(xid), ..Default::default() }).await?;
    Ok(start_time.elapsed())
}

async fn connect_client(arguments: &Arguments) -> Result<Client> {
    let client = Client::new(&arguments.endpoint, ClientOptions::default())?;
    client.wait_until_ready(Duration::from_secs(10)).await?;
    Ok(client)
}

fn list_start_times(arguments: &Arguments, interval: Duration) -> impl Iterator<Item = (u32, Instant)> {
    let (start_time, count) = (Instant::now(), f64::from(arguments.seconds) / interval.as_secs_f64());
    (0..count as u32).map(move |index| (index, start_time + index * interval))
}

/// An open loop: latency counts from the time at which a branch was due.
#[tokio::main(flavor = "current_thread")]
async fn run_small_branches(arguments: &Arguments) -> Result<Vec<Duration>> {
    let (client, mut tasks) = (connect_client(arguments).await?, Vec::new());
    for (index, start_time) in list_start_times(arguments, SMALL_BRANCH_INTERVAL) {
        sleep_until(start_time).await;
        let operations = vec![put(format!("small/{index}"), vec![1; 400])];
        tasks.push(tokio::spawn(run_branch(client.clone(), operations, start_time)));
    }
    try_join_all(tasks).await?.into_iter().collect()
}

#[tokio::main(flavor = "current_thread")]
async fn run_large_branches(arguments: &Arguments) -> Result<Vec<Duration>> {
    let (client, mut latencies) = (connect_client(arguments).await?, Vec::new());
    for (index, start_time) in list_start_times(arguments, LARGE_BRANCH_INTERVAL) {
        let value = vec![index as u8; 1 << 20];
        let operations = (0..arguments.large_mib).map(|key| put(format!("large/{key}"), &*value)).collect();
        sleep_until(start_time).await;
        latencies.push(run_branch(client.clone(), operations, start_time).await?);
        ensure!(client.read_value("large/0").await? == Some(value), "branch {index} left a wrong value");
    }
    Ok(latencies)
}

fn print_percentiles(label: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    let [p50, p99, p999, maximum] =
        [0.5, 0.99, 0.999, 1.0].map(|share| latencies[((latencies.len() - 1) as f64 * share) as usize]);
    println!("{label}: p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, maximum {maximum:.1?}");
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    std::thread::scope(|scope| {
        let large_thread = (arguments.large_mib > 0).then(|| scope.spawn(|| run_large_branches(arguments)));
        print_percentiles("small", run_small_branches(arguments)?);
        if let Some(thread) = large_thread {
            print_percentiles("large", thread.join().expect("the thread does not panic")?);
        }
        Ok(())
    })
}
