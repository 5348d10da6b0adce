//! Measures one coordinator on a multi-threaded runtime. `xalog-harness bench` gives each thread its own.
//!
//! `throughput DIRECTORY ENDPOINTS NODES_PER_TRANSACTION STREAMS_PER_NODE CONCURRENCY SECONDS`
//!
//! Each branch adds 1 to its worker's counter, and every sum that a node returns is checked.

use std::{
    error::Error,
    time::{Duration, Instant},
};

use xalog_client::operation;
use xalog_coordinator::{Branch, Coordinator, CoordinatorOptions, TransactionError};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Returns the number of committed transactions.
async fn run_worker(
    coordinator: Coordinator,
    branch_count: usize,
    end_time: Instant,
) -> Result<u64, TransactionError> {
    let (key, node_count) =
        (coordinator.begin().get_xid().global_transaction_id, coordinator.get_node_count());
    let (mut expected_sums, mut committed_count) = (vec![0i64; node_count], 0);
    while Instant::now() < end_time {
        let node_indexes = rand::seq::index::sample(&mut rand::rng(), node_count, branch_count);
        let build_branch =
            |node_index| Branch { node_index, operations: vec![operation::add(key.clone(), 1, None)] };
        let branches = node_indexes.iter().map(build_branch).collect();
        let (_, results) = coordinator.begin().execute_and_commit(branches).await?;
        for (node_index, results) in node_indexes.iter().zip(results) {
            expected_sums[node_index] += 1;
            assert_eq!(results[0].value.as_deref(), Some(&expected_sums[node_index].to_be_bytes()[..]));
        }
        committed_count += 1;
    }
    Ok(committed_count)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, endpoints, branch_count, streams_per_node, concurrency, seconds] = &arguments[..] else {
        return Err(
            "expected DIRECTORY ENDPOINTS NODES_PER_TRANSACTION STREAMS_PER_NODE CONCURRENCY SECONDS".into(),
        );
    };
    let endpoints: Vec<String> = endpoints.split(',').map(String::from).collect();
    let options =
        CoordinatorOptions { streams_per_node: streams_per_node.parse()?, ..CoordinatorOptions::default() };
    let coordinator = Coordinator::open(directory.as_ref(), &endpoints, options).await?;
    let report = coordinator.recover(Duration::from_secs(30)).await;
    if !report.is_complete() {
        return Err(format!("recovery is incomplete: {report:?}").into());
    }
    let (branch_count, start_time) = (branch_count.parse()?, Instant::now());
    let end_time = start_time + Duration::from_secs(seconds.parse()?);
    let workers = (0..concurrency.parse()?)
        .map(|_| tokio::spawn(run_worker(coordinator.clone(), branch_count, end_time)));
    let committed_count: u64 =
        futures::future::try_join_all(workers).await?.into_iter().sum::<Result<_, _>>()?;
    println!("{:.0} transactions/s", committed_count as f64 / start_time.elapsed().as_secs_f64());
    coordinator.close().await;
    Ok(())
}
