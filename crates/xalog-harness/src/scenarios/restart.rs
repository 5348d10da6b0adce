//! Restart time after a crash under load.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::{
    figures::{Figures, compute_rate, convert_to_mib, convert_to_milliseconds},
    fixture::{Fixture, SATURATION, ScenarioContext, UNLIMITED, build_workload, describe_disk},
    store_files::get_checkpoint_time,
};
use crate::{
    bench::{
        load::{LoadControl, LoadOptions, Pace},
        statistics::{IntervalStatistics, LoadStatistics},
    },
    workload::RowKind,
};

const INTERVAL: Duration = Duration::from_millis(100);
/// Latency is normal once this many consecutive intervals have at most twice the p99 before the crash.
const NORMAL_INTERVAL_COUNT: usize = 5;
const OBSERVATION_TIME: Duration = Duration::from_secs(4);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(120);
/// The replayed tail is longest just before the next checkpoint is published. Cycles vary in length,
/// so successive crashes take these shares of the previous cycle.
const CYCLE_SHARES: [f64; 5] = [0.9, 0.95, 0.8, 0.98, 0.85];

pub struct RestartOptions {
    pub data_bytes: u64,
    pub prepared_count: u64,
    /// `None` saturates the node.
    pub rate: Option<f64>,
    pub crash_count: usize,
    pub is_power_loss: bool,
}

struct Restart {
    crash_time: Duration,
    exec_time: Duration,
    duration: Duration,
    read_bytes: u64,
    cycle: Duration,
}

pub async fn measure_restart(context: &ScenarioContext, case: &str, options: &RestartOptions) -> Result<()> {
    let mut fixture =
        Fixture::start(context, build_workload(options.data_bytes, 400), options.is_power_loss).await?;
    fixture.stalled_branches.prepare_branches(options.prepared_count).await?;
    let pace = options.rate.map_or(SATURATION, Pace::Rate);
    let (_, restart_figures) = crash_repeatedly(&mut fixture, pace, options.crash_count).await?;
    let figures = Figures::new(case)
        .add_value("data_mib", convert_to_mib(options.data_bytes))
        .add_value("is_power_loss", options.is_power_loss)
        .add_value("prepared_count", options.prepared_count)
        .add_figures(restart_figures)
        .add_figures(describe_disk(fixture.measure_disk()));
    context.report_figures(figures.add_value("audited_row_count", fixture.audit_node().await?.row_count))
}

/// Crashes the node under load, each time late in its checkpoint cycle. Returns the median restart.
pub(super) async fn crash_repeatedly(
    fixture: &mut Fixture,
    pace: Pace,
    crash_count: usize,
) -> Result<(Duration, Figures)> {
    let options = LoadOptions { interval: INTERVAL, ..LoadOptions::new(pace, UNLIMITED) };
    let observe_load = async |fixture: &mut Fixture, control: &LoadControl| {
        let mut restarts = Vec::new();
        for share in CYCLE_SHARES.into_iter().cycle().take(crash_count) {
            wait_for_checkpoint(fixture, control).await?;
            let cycle = wait_for_checkpoint(fixture, control).await?;
            tokio::time::sleep(cycle.mul_f64(share)).await;
            restarts.push(crash_and_restart(fixture, control, cycle).await?);
            tokio::time::sleep(OBSERVATION_TIME).await;
        }
        Ok(restarts)
    };
    let (statistics, restarts) = fixture.run_observed_load(&options, observe_load).await?;

    let mut before_crash = IntervalStatistics::default();
    let interval_count = get_interval_index(restarts[0].crash_time).saturating_sub(1).max(1);
    statistics.intervals.iter().take(interval_count).for_each(|interval| before_crash += interval.clone());
    let normal_p99 = before_crash.latency.summarize_latency().p99;
    let list_values =
        |get_value: &dyn Fn(&Restart) -> Option<f64>| restarts.iter().map(get_value).collect::<Vec<_>>();
    let mut durations: Vec<Duration> = restarts.iter().map(|restart| restart.duration).collect();
    durations.sort();
    let figures = Figures::default()
        .add_value(
            "branches_per_second",
            compute_rate(before_crash.committed_count, INTERVAL * interval_count as u32).round(),
        )
        .add_value("p99_ms", normal_p99)
        .add_value("worst_restart_ms", durations.last().copied().map(convert_to_milliseconds))
        .add_value("restart_ms", list_values(&|restart| Some(convert_to_milliseconds(restart.duration))))
        .add_value("read_mib", list_values(&|restart| Some(convert_to_mib(restart.read_bytes))))
        .add_value(
            "normal_p99_after_ms",
            list_values(&|restart| find_normal_latency(&statistics, restart, normal_p99)),
        )
        .add_value(
            "checkpoint_cycle_ms",
            list_values(&|restart| Some(convert_to_milliseconds(restart.cycle))),
        )
        .add_value("failed_count", statistics.failed_count);
    Ok((durations[durations.len() / 2], figures))
}

/// Returns the time that it waited.
async fn wait_for_checkpoint(fixture: &Fixture, control: &LoadControl) -> Result<Duration> {
    let (start_time, previous) = (Instant::now(), get_checkpoint_time(fixture.get_data_directory()));
    while get_checkpoint_time(fixture.get_data_directory()) == previous {
        ensure!(!control.is_finished(), "the load ended before the next checkpoint");
        ensure!(
            start_time.elapsed() < CHECKPOINT_TIMEOUT,
            "no checkpoint was published in {CHECKPOINT_TIMEOUT:?}"
        );
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    Ok(start_time.elapsed())
}

/// Times from exec until a conflicting write is refused, Recover has listed every stalled branch,
/// and a cold read has returned.
async fn crash_and_restart(fixture: &mut Fixture, control: &LoadControl, cycle: Duration) -> Result<Restart> {
    let crash_time = control.get_elapsed();
    fixture.crash_node()?;
    let exec_time = control.get_elapsed();
    fixture.start_node().await?;
    let (dataset, stalled_branches) = (&fixture.dataset, &fixture.stalled_branches);
    let check_conflict = async {
        match stalled_branches.get_count() {
            0 => Ok(()),
            count => stalled_branches.check_locked(rand::random_range(0..count)).await,
        }
    };
    let read_cold_row = async {
        let row = rand::random_range(0..fixture.workload.keys_per_node);
        let value = dataset.session.get_value(&dataset.codec.build_key(RowKind::Preloaded, row)).await?;
        dataset.codec.verify_value(RowKind::Preloaded, row, value.as_deref())
    };
    tokio::try_join!(check_conflict, stalled_branches.check_listed(), read_cold_row)?;
    let duration = control.get_elapsed() - exec_time;
    eprintln!("  restarted in {duration:.1?}");
    Ok(Restart {
        crash_time,
        exec_time,
        duration,
        read_bytes: fixture.measure_process()?.disk_read_bytes,
        cycle,
    })
}

fn get_interval_index(time: Duration) -> usize {
    time.div_duration_f64(INTERVAL) as usize
}

/// Milliseconds from exec. `None` if latency was not normal within `OBSERVATION_TIME`.
fn find_normal_latency(statistics: &LoadStatistics, restart: &Restart, normal_p99: f64) -> Option<f64> {
    let is_normal = |index: usize| {
        let latency = statistics.intervals.get(index).map(|interval| &interval.latency);
        latency.is_some_and(|latency| {
            latency.get_count() > 0 && latency.summarize_latency().p99 <= 2.0 * normal_p99
        })
    };
    let ready_time = restart.exec_time + restart.duration;
    let first_index = (get_interval_index(ready_time) + 1..get_interval_index(ready_time + OBSERVATION_TIME))
        .find(|index| (*index..index + NORMAL_INTERVAL_COUNT).all(is_normal))?;
    Some(convert_to_milliseconds(INTERVAL * first_index as u32 - restart.exec_time))
}
