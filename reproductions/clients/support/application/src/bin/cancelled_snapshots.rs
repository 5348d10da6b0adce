//! Calls `Snapshot::create_for_fleet` COUNT times, each under a timeout, and drops every snapshot that it gets.
//! Usage: cancelled_snapshots ENDPOINTS COUNT TIMEOUT_MS

use std::time::Duration;

use tokio::{io::AsyncReadExt, time::timeout};
use xalog_client::{Client, ClientOptions, Snapshot};

#[tokio::main(worker_threads = 2)]
async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let clients: Vec<_> = arguments[1]
        .split(',')
        .map(|endpoint| Client::new(endpoint, ClientOptions::default()).unwrap())
        .collect();
    for client in &clients {
        client.wait_until_ready(Duration::from_secs(10)).await.unwrap();
    }
    println!("connected");
    tokio::io::stdin().read_u8().await.unwrap();
    let caller_timeout = Duration::from_millis(arguments[3].parse().unwrap());
    let create_snapshot =
        || timeout(caller_timeout, Snapshot::create_for_fleet(&clients, Duration::from_secs(600)));
    let mut cancelled_count = 0;
    for _ in 0..arguments[2].parse::<u32>().unwrap() {
        cancelled_count += u32::from(create_snapshot().await.is_err());
    }
    println!("{cancelled_count}");
    // The clients stay connected, so that they can still send releases.
    let _ = tokio::io::stdin().read_u8().await;
}
