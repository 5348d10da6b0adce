//! Times a consumer of every commit of a store. `benchmarks/change-feed/run` supplies the store and its load.

use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use prost::Message;
use xalog_client::{Branch, ChangeFeed, Client, ClientOptions, operation::put};

const PROBE_KEY: &[u8] = b"change-feed-probe";
const PROBE_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Parser)]
enum Arguments {
    /// The time from a commit's acknowledgement to its arrival in the feed, or 0 if it arrives first
    Lag { endpoint: String, feed_endpoint: String, seconds: u64 },
    /// The rate from a position to the present
    CatchUp { endpoint: String, position: String },
}

async fn commit_probe(client: &Client, value: &str) -> Result<Instant> {
    let xid = format!("1:probe-{}:feed", rand::random::<u64>()).parse()?;
    Branch::new(client, xid).execute_and_commit(vec![put(PROBE_KEY, value)]).await?;
    Ok(Instant::now())
}

/// Returns the arrival of each probe before that of `last_value`, and the number and bytes of all commits.
async fn read_until_probe(mut feed: ChangeFeed, last_value: String) -> Result<(Vec<Instant>, usize, usize)> {
    let (mut arrival_times, mut commit_count, mut byte_count) = (Vec::new(), 0, 0);
    loop {
        let commit = feed.read_commit().await?;
        (commit_count, byte_count) = (commit_count + 1, byte_count + commit.encoded_len());
        if commit.changes[0].key == PROBE_KEY {
            if commit.changes[0].value() == last_value.as_bytes() {
                return Ok((arrival_times, commit_count, byte_count));
            }
            arrival_times.push(Instant::now());
        }
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let (options, last_value) = (ClientOptions::default(), rand::random::<u64>().to_string());
    match Arguments::parse() {
        Arguments::Lag { endpoint, feed_endpoint, seconds } => {
            let client = Client::new(&endpoint, options.clone())?;
            let feed = ChangeFeed::subscribe(&feed_endpoint, options, None, "").await?;
            let consumer = tokio::spawn(read_until_probe(feed, last_value.clone()));
            let (start_time, mut commit_times) = (Instant::now(), Vec::new());
            while start_time.elapsed().as_secs() < seconds {
                commit_times.push(commit_probe(&client, "").await?);
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
            commit_probe(&client, &last_value).await?;
            let (arrival_times, commit_count, _) = consumer.await??;
            let mut lags = Vec::from_iter(
                arrival_times.into_iter().zip(commit_times).map(|(arrival, commit)| arrival - commit),
            );
            lags.sort_unstable();
            let [p50, p99, max] = [50, 99, 100].map(|percent| lags[(lags.len() - 1) * percent / 100]);
            let rate = commit_count as u64 / seconds;
            println!(
                "lag of {} probes among {rate} commits/s: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}",
                lags.len()
            );
        }
        Arguments::CatchUp { endpoint, position } => {
            let start_time = commit_probe(&Client::new(&endpoint, options.clone())?, &last_value).await?;
            let feed = ChangeFeed::subscribe(&endpoint, options, Some(&position), "").await?;
            let (_, commit_count, byte_count) = read_until_probe(feed, last_value).await?;
            let (seconds, megabytes) = (start_time.elapsed().as_secs_f64(), byte_count as f64 / 1e6);
            let rate = megabytes / seconds;
            println!(
                "catch-up of {commit_count} commits, {megabytes:.0} MB, in {seconds:.2} s: {rate:.0} MB/s"
            );
        }
    }
    Ok(())
}
