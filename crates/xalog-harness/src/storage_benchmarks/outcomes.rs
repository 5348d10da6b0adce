//! The cost of outcomes that no transaction manager ever releases.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tokio::task::JoinSet;
use xalog_client::{Branch, Client, operation};
use xalog_launcher::session::retry_until_admitted;
use xalog_proto::{BranchState, ErrorCode, Xid};

use super::{
    direct_load::{connect_clients, run_direct_load, run_two_phases},
    figures::{Figures, compute_rate, convert_to_mib},
    fixture::{Fixture, PROGRESS_PERIOD, ScenarioContext, build_mix, build_workload},
    space::wait_for_settled_disk,
    store_files::DiskUsage,
};
use crate::{
    bench::{progress::run_with_progress, report::divide_rounded, stalled::run_concurrently},
    workload::{Workload, mix_bits},
};

const FILL_CONCURRENCY: usize = 2048;
const LOAD_CONCURRENCY: usize = 1024;
const CHECKED_OUTCOME_COUNT: u64 = 100_000;

#[derive(Clone, Copy, Debug, serde::Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum XidStyle {
    /// Two 28-byte identifiers, each of host, process, start time and a counter, and a node name
    Narayana,
    /// 16 random bytes in each part
    Random,
}

impl XidStyle {
    fn build_xid(self, number: u64) -> Xid {
        let build_part = |counter: u64, suffix: &[u8]| match self {
            Self::Narayana => {
                let host_process_time: [u32; 6] = [0, 0, 0xffff, 0x0a00_0017, 43_211, 1_790_000_000];
                [
                    host_process_time.map(u32::to_be_bytes).as_flattened(),
                    &(counter as u32).to_be_bytes(),
                    suffix,
                ]
                .concat()
            }
            Self::Random => [mix_bits(counter), mix_bits(!counter)].map(u64::to_be_bytes).concat(),
        };
        Xid {
            format_id: 131_077,
            global_transaction_id: build_part(number * 3, b"booking-service-1"),
            branch_qualifier: build_part(number * 3 + 2, &[0, 0, 0, 1, 0, 0, 0, 0]),
        }
    }
}

fn is_rollback(number: u64) -> bool {
    mix_bits(number).is_multiple_of(100)
}

pub async fn measure_outcomes(
    context: &ScenarioContext,
    style: XidStyle,
    outcome_count: u64,
    duration: Duration,
) -> Result<()> {
    // Updates only, so that the outcomes are all that grows.
    let workload = Workload { branch: build_mix(3, 0, 0), ..build_workload(40 << 20, 400) };
    let mut fixture = Fixture::start(context, workload, false).await?;
    let next_number = Arc::new(AtomicU64::new(0));
    let run_load = async |fixture: &mut Fixture, case: &str| {
        let (retained_count, numbers) = (next_number.load(Relaxed), next_number.clone());
        let run_call = move |call| run_two_phases(call, style.build_xid(numbers.fetch_add(1, Relaxed)));
        let figures = run_direct_load(fixture, LOAD_CONCURRENCY, duration, run_call).await?;
        let usage = fixture.measure_process()?;
        let header =
            Figures::new(case).add_value("xid_style", style).add_value("retained_count", retained_count);
        context.report_figures(
            header
                .add_figures(figures)
                .add_value("peak_resident_mib", convert_to_mib(usage.peak_resident_bytes)),
        )
    };
    run_load(&mut fixture, "few outcomes").await?;

    let disk_before = measure_cleaned_disk(&fixture).await?;
    let numbers = next_number.load(Relaxed)..next_number.load(Relaxed) + outcome_count;
    let fill_time = add_outcomes(&fixture, style, &next_number, numbers.end).await?;
    let disk_after = measure_cleaned_disk(&fixture).await?;
    let get_growth =
        |after: u64, before: u64| divide_rounded(after as f64 - before as f64, outcome_count as f64);
    let figures = Figures::new("retained outcomes")
        .add_value("xid_style", style)
        .add_value("added_count", outcome_count)
        .add_value("added_per_second", compute_rate(outcome_count, fill_time).round())
        .add_value("log_bytes_per_outcome", get_growth(disk_after.log_bytes, disk_before.log_bytes))
        .add_value("index_bytes_per_outcome", get_growth(disk_after.index_bytes, disk_before.index_bytes));
    run_load(&mut fixture, "many outcomes").await?;

    check_outcomes(&fixture.dataset.session.client, style, &numbers).await?;
    let idle_bytes = fixture.measure_idle_memory().await?;
    check_outcomes(&fixture.dataset.session.client, style, &numbers).await?;
    let rebuild_time = fixture.rebuild_index().await?;
    let checked_count = check_outcomes(&fixture.dataset.session.client, style, &numbers).await?;
    context.report_figures(
        figures
            .add_value("idle_resident_mib", convert_to_mib(idle_bytes))
            .add_value("rebuild_seconds", divide_rounded(rebuild_time.as_secs_f64(), 1.0))
            .add_value(
                "rebuild_peak_resident_mib",
                convert_to_mib(fixture.measure_process()?.peak_resident_bytes),
            )
            .add_value("checked_outcome_count", checked_count)
            .add_value("audited_row_count", fixture.audit_node().await?.row_count),
    )
}

/// Cleans thoroughly first, so that garbage does not count as outcomes.
async fn measure_cleaned_disk(fixture: &Fixture) -> Result<DiskUsage> {
    fixture.create_admin_client()?.clean_log().await?;
    Ok(wait_for_settled_disk(fixture).await)
}

/// Runs the smallest branches that write, until `next_number` is `end_number`.
async fn add_outcomes(
    fixture: &Fixture,
    style: XidStyle,
    next_number: &Arc<AtomicU64>,
    end_number: u64,
) -> Result<Duration> {
    let (clients, start_time) = (connect_clients(fixture, FILL_CONCURRENCY).await?, Instant::now());
    let mut tasks = JoinSet::new();
    for (task_index, client) in clients.into_iter().cycle().take(FILL_CONCURRENCY).enumerate() {
        let next_number = next_number.clone();
        tasks.spawn(async move {
            while let Ok(number) = next_number
                .fetch_update(Relaxed, Relaxed, |number| (number < end_number).then_some(number + 1))
            {
                retry_until_admitted(|| async {
                    let mut branch = Branch::new(&client, style.build_xid(number));
                    let operations = vec![operation::put(format!("xb/o{task_index}"), "")];
                    if is_rollback(number) {
                        branch.execute_and_prepare(operations, Vec::new()).await?;
                        branch.rollback().await?;
                    } else {
                        branch.execute_and_commit(operations).await?;
                    }
                    Ok(())
                })
                .await?;
            }
            anyhow::Ok(())
        });
    }
    let describe_progress = || format!("{} outcomes", next_number.load(Relaxed));
    let results = run_with_progress(PROGRESS_PERIOD, tasks.join_all(), describe_progress).await;
    results.into_iter().collect::<Result<()>>().map(|()| start_time.elapsed())
}

/// Repeats and contradicts an evenly spaced sample of the decisions. Returns the sample's size.
async fn check_outcomes(client: &Client, style: XidStyle, numbers: &Range<u64>) -> Result<usize> {
    let sample =
        numbers.clone().step_by((numbers.end - numbers.start).div_ceil(CHECKED_OUTCOME_COUNT) as usize);
    let check_outcome = |number| async move {
        let branch = Branch::new(client, style.build_xid(number));
        let expected = if is_rollback(number) { BranchState::RolledBack } else { BranchState::Committed };
        // Commit goes first: unlike Rollback, it cannot record an outcome that the node has lost.
        let commit = branch.commit().await.map(|response| response.state());
        let rollback = branch.rollback().await.map(|response| response.state());
        let (repeated, conflicting) =
            if is_rollback(number) { (rollback, commit) } else { (commit, rollback) };
        let refusal = conflicting
            .as_ref()
            .err()
            .and_then(|error| error.get_node_error())
            .map(|error| (error.code(), error.state()));
        ensure!(
            repeated.as_ref().ok() == Some(&expected)
                && refusal == Some((ErrorCode::AlreadyDecided, expected)),
            "{} was {expected:?}, but its decision now gets {repeated:?} and the opposite one {conflicting:?}",
            branch.get_xid()
        );
        Ok(())
    };
    run_concurrently(sample.clone(), check_outcome).await?;
    Ok(sample.count())
}
