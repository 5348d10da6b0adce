//! Measures small branches beside a bulk delete, and a cold scan past its rows. See `journal/cold-cleaning.md`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::time::{Instant, interval, sleep};
use xalog_client::operation::{delete, put};
use xalog_launcher::session::NodeSession;
use xalog_proto::Operation;

const LOADED_ROW_COUNT: u64 = 6_000_000;
const DELETED_ROW_COUNT: u64 = 3_000_000;
const ROWS_PER_BRANCH: u64 = 1000;
/// A prime, so that multiplying by it permutes the rows.
const LOAD_STRIDE: u64 = 2_654_435_761;

#[derive(Clone, ValueEnum)]
enum Phase {
    Load,
    Delete,
    /// Restart the node and drop the page cache first.
    Scan,
}

#[derive(Parser)]
struct Arguments {
    /// A node whose rows may be overwritten
    endpoint: String,
    phase: Phase,
    /// How long to measure after the last delete
    #[arg(long, default_value_t = 0)]
    trailing_seconds: u64,
}

fn format_key(id: u64) -> Vec<u8> {
    format!("row/{id:020}").into()
}

async fn write_rows(
    session: &NodeSession,
    row_count: u64,
    build_operation: fn(u64) -> Operation,
) -> Result<()> {
    let commit_batch = async |first: u64| {
        session
            .commit_operations(|| (first..first + ROWS_PER_BRANCH).map(build_operation).collect())
            .await
            .map(drop)
    };
    stream::iter((0..row_count).step_by(ROWS_PER_BRANCH as usize))
        .map(Ok)
        .try_for_each_concurrent(4, commit_batch)
        .await
}

/// An open loop of 1,000 one-phase commits a second, for as long as `work` runs.
async fn measure_latency(
    session: &NodeSession,
    label: &str,
    work: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (mut ticks, mut tasks) = (interval(Duration::from_millis(1)), Vec::new());
    let start_branches = async {
        loop {
            let (due_time, session, key) =
                (ticks.tick().await, session.clone(), format!("small/{}", tasks.len()));
            let branch = async move {
                session.put_value(key.as_bytes(), &[1; 400]).await.map(|()| due_time.elapsed())
            };
            tasks.push(tokio::spawn(branch));
        }
    };
    tokio::select! { result = work => result?, () = start_branches => {} }
    let mut latencies = try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>>>()?;
    latencies.sort_unstable();
    let count = latencies.len();
    println!(
        "{label}: {count} branches, p99 {:.1?}, maximum {:.1?}",
        latencies[count * 99 / 100],
        latencies[count - 1]
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { endpoint, phase, trailing_seconds } = Arguments::parse();
    let connect_session = || NodeSession::connect(&endpoint, Duration::from_secs(10));
    let (bulk_session, session) = (connect_session().await?, connect_session().await?);
    let wait_seconds = async |seconds| {
        sleep(Duration::from_secs(seconds)).await;
        Ok(())
    };
    match phase {
        Phase::Load => {
            let build_put = |position| put(format_key(position * LOAD_STRIDE % LOADED_ROW_COUNT), [1; 400]);
            write_rows(&bulk_session, LOADED_ROW_COUNT, build_put).await?;
            measure_latency(&session, "after the load", wait_seconds(5)).await
        }
        Phase::Delete => {
            let delete_rows = async {
                write_rows(&bulk_session, DELETED_ROW_COUNT, |id| delete(format_key(id))).await?;
                wait_seconds(trailing_seconds).await
            };
            measure_latency(&session, "beside the delete", delete_rows).await
        }
        Phase::Scan => {
            let start_time = Instant::now();
            let key = session.find_first_key(b"row/", b"row0").await?;
            ensure!(key == Some(format_key(DELETED_ROW_COUNT)), "the first remaining key is {key:?}");
            println!("scan past the deleted rows: {:.1?}", start_time.elapsed());
            Ok(())
        }
    }
}
