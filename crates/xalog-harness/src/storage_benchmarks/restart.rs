//! Restart time after a crash under load.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use xalog_client::AdminClient;

use super::{
    figures::{Figures, compute_rate, convert_to_mib, convert_to_milliseconds},
    fixture::{Fixture, SATURATION, ScenarioContext, UNLIMITED, build_workload},
    store_files::DiskUsage,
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
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(120);
/// Normal latency is measured in this time, after a warm-up and before the node's status is polled.
const BASELINE_TIME: Duration = Duration::from_secs(3);
/// The node is crashed when the log that it would replay reaches this share of the cycle's peak.
const PEAK_SHARE: f64 = 0.97;
/// A restart that replays less than this share of the peak is repeated, at most [`MAX_MISS_COUNT`] times in a row.
const MIN_REPLAYED_SHARE: f64 = 0.25;
const MAX_MISS_COUNT: usize = 8;
const SMALL_SEGMENT_BYTES: u64 = 16 << 10;
/// What is left of a small segment after framing and padding.
pub const ROW_BYTES_PER_SMALL_SEGMENT: u64 = 10_000;
const INDEX_BYTES_PER_ROW: u64 = 16;

pub struct RestartOptions {
    pub data_bytes: u64,
    pub prepared_count: u64,
    /// `None` saturates the node.
    pub rate: Option<f64>,
    pub crash_count: usize,
    /// How long the load runs after each restart.
    pub observation_time: Duration,
    pub is_power_loss: bool,
    /// Reports throughput and p99 for every interval of the run.
    pub has_timeline: bool,
}

struct Restart {
    exec_time: Duration,
    duration: Duration,
    /// From exec until the node answered its first request.
    ready_duration: Duration,
    read_bytes: u64,
    replayed_bytes: u64,
    disk_usage: DiskUsage,
}

pub async fn measure_restart(context: &ScenarioContext, options: &RestartOptions) -> Result<()> {
    let fixture =
        Fixture::start(context, build_workload(options.data_bytes, 400), options.is_power_loss).await?;
    report_restarts(context, Figures::new("restart"), fixture, options).await
}

/// Loads `options.data_bytes` into tiny segments and about `table_count` tiny index tables, then
/// crashes a node whose new segments have the usual size.
pub async fn measure_many_files(
    context: &ScenarioContext,
    options: &RestartOptions,
    table_count: u64,
) -> Result<()> {
    // Small values give the most index for the least log.
    let workload = build_workload(options.data_bytes, 32);
    let mut context = context.clone();
    let table_bytes = workload.keys_per_node * INDEX_BYTES_PER_ROW / table_count;
    context.cluster_options.serve_arguments.push(format!("--index-table-size={table_bytes}"));
    // A larger record would extend its segment.
    let mut load_context =
        ScenarioContext { load_batch_bytes: SMALL_SEGMENT_BYTES as usize / 8, ..context.clone() };
    load_context.cluster_options.serve_arguments.push(format!("--segment-size={SMALL_SEGMENT_BYTES}"));
    // Each new segment costs several syncs, which are free in memory.
    load_context.cluster_options.log_directory = "/dev/shm".into();
    let mut fixture = Fixture::start(&load_context, workload, false).await?;
    fixture.move_store(&context, options.is_power_loss).await?;
    report_restarts(&context, Figures::new("many files"), fixture, options).await
}

async fn report_restarts(
    context: &ScenarioContext,
    figures: Figures,
    mut fixture: Fixture,
    options: &RestartOptions,
) -> Result<()> {
    fixture.stalled_branches.prepare_branches(options.prepared_count).await?;
    let pace = options.rate.map_or(SATURATION, Pace::Rate);
    let crashes = crash_repeatedly(&mut fixture, pace, options.crash_count, options.observation_time).await?;
    if options.has_timeline {
        context.report_figures(crashes.timeline)?;
    }
    let figures = figures
        .add_value("data_mib", convert_to_mib(options.data_bytes))
        .add_value("is_power_loss", options.is_power_loss)
        .add_value("prepared_count", options.prepared_count)
        .add_figures(crashes.figures)
        .add_value("idle_resident_mib", convert_to_mib(fixture.measure_idle_memory().await?));
    context.report_figures(figures.add_value("audited_row_count", fixture.audit_node().await?.row_count))
}

pub(super) struct CrashReport {
    pub restart_times: Vec<Duration>,
    pub figures: Figures,
    pub timeline: Figures,
}

/// Crashes the node under load, each time late in its checkpoint cycle.
pub(super) async fn crash_repeatedly(
    fixture: &mut Fixture,
    pace: Pace,
    crash_count: usize,
    observation_time: Duration,
) -> Result<CrashReport> {
    let options = LoadOptions { interval: INTERVAL, ..LoadOptions::new(pace, UNLIMITED) };
    let warm_up = observation_time / 2;
    let observe_load = async |fixture: &mut Fixture, control: &LoadControl| {
        let (mut restarts, mut peak_tail_bytes) = (Vec::new(), 0.0);
        control.sleep_until(warm_up + BASELINE_TIME).await;
        let (mut miss_count, mut repeated_times) = (0, Vec::new());
        while restarts.len() < crash_count {
            wait_for_longest_tail(fixture, control, &mut peak_tail_bytes).await?;
            let restart = crash_and_restart(fixture, control).await?;
            // A checkpoint may be published between the last poll and the crash, which is then the easiest case.
            if (restart.replayed_bytes as f64) < peak_tail_bytes * MIN_REPLAYED_SHARE
                && miss_count < MAX_MISS_COUNT
            {
                eprintln!("  a checkpoint preceded the crash; repeating it");
                repeated_times.push(restart.duration);
                miss_count += 1;
            } else {
                restarts.push(restart);
                miss_count = 0;
            }

            tokio::time::sleep(observation_time).await;
        }
        Ok((restarts, repeated_times))
    };
    let (statistics, (restarts, repeated_times)) = fixture.run_observed_load(&options, observe_load).await?;

    let mut before_crash = IntervalStatistics::default();
    let interval_count = get_interval_index(BASELINE_TIME);
    statistics
        .intervals
        .iter()
        .skip(get_interval_index(warm_up))
        .take(interval_count)
        .for_each(|interval| before_crash += interval.clone());
    let normal_p99 = before_crash.latency.summarize_latency().p99;
    let list_values =
        |get_value: &dyn Fn(&Restart) -> Option<f64>| restarts.iter().map(get_value).collect::<Vec<_>>();
    let restart_times: Vec<Duration> = restarts.iter().map(|restart| restart.duration).collect();
    // A restart can be slow for another reason than its replay.
    let worst_time = restart_times.iter().chain(&repeated_times).max();
    let figures = Figures::default()
        .add_value(
            "branches_per_second",
            compute_rate(before_crash.committed_count, INTERVAL * interval_count as u32).round(),
        )
        .add_value("p99_ms", normal_p99)
        .add_value("worst_restart_ms", worst_time.copied().map(convert_to_milliseconds))
        .add_value("repeated_crash_count", repeated_times.len())
        .add_value("restart_ms", list_values(&|restart| Some(convert_to_milliseconds(restart.duration))))
        .add_value("ready_ms", list_values(&|restart| Some(convert_to_milliseconds(restart.ready_duration))))
        .add_value("read_mib", list_values(&|restart| Some(convert_to_mib(restart.read_bytes))))
        .add_value(
            "normal_p99_after_ms",
            list_values(&|restart| find_normal_latency(&statistics, restart, normal_p99, observation_time)),
        )
        .add_value("replayed_mib", list_values(&|restart| Some(convert_to_mib(restart.replayed_bytes))))
        .add_value("min_segment_count", restarts.iter().map(|restart| restart.disk_usage.segment_count).min())
        .add_value(
            "min_index_file_count",
            restarts.iter().map(|restart| restart.disk_usage.index_file_count).min(),
        )
        .add_value("failed_count", statistics.failed_count);
    let timeline = describe_timeline(&statistics, &restarts);
    Ok(CrashReport { restart_times, figures, timeline })
}

/// The input of `scripts/plot-restart`. Latency is that of the branches that were due in an interval.
fn describe_timeline(statistics: &LoadStatistics, restarts: &[Restart]) -> Figures {
    let list_times = |get_time: fn(&Restart) -> Duration| -> Vec<f64> {
        restarts.iter().map(get_time).map(convert_to_milliseconds).collect()
    };
    let list_values = |get_value: fn(&IntervalStatistics) -> Option<f64>| -> Vec<Option<f64>> {
        statistics.intervals.iter().map(get_value).collect()
    };
    Figures::new("timeline")
        .add_value("interval_ms", convert_to_milliseconds(INTERVAL))
        .add_value("exec_time_ms", list_times(|restart| restart.exec_time))
        .add_value("restart_ms", list_times(|restart| restart.duration))
        .add_value(
            "branches_per_second",
            list_values(|interval| Some(compute_rate(interval.committed_count, INTERVAL))),
        )
        .add_value(
            "p99_ms",
            list_values(|interval| {
                (interval.latency.get_count() > 0).then(|| interval.latency.summarize_latency().p99)
            }),
        )
}

/// Returns when the log to replay is again nearly as long as `peak_bytes`, which it updates at each
/// checkpoint. It watches at least one checkpoint, and two while `peak_bytes` is zero.
async fn wait_for_longest_tail(fixture: &Fixture, control: &LoadControl, peak_bytes: &mut f64) -> Result<()> {
    let (admin, start_time) = (fixture.create_admin_client()?, Instant::now());
    let min_checkpoint_count = if *peak_bytes > 0.0 { 1 } else { 2 };
    let (mut previous_bytes, mut checkpoint_count) = (0.0, 0);
    loop {
        let lag_bytes = get_metric(&admin, "checkpoint_lag_bytes").await?;
        if lag_bytes < previous_bytes {
            checkpoint_count += 1;
            // The decay keeps one unusually long cycle from setting a target that no other reaches.
            *peak_bytes = (*peak_bytes * PEAK_SHARE).max(previous_bytes);
        } else if checkpoint_count >= min_checkpoint_count && lag_bytes >= *peak_bytes * PEAK_SHARE {
            return Ok(());
        }
        previous_bytes = lag_bytes;
        ensure!(!control.is_finished(), "the load ended before the crash");
        ensure!(
            start_time.elapsed() < CHECKPOINT_TIMEOUT,
            "only {checkpoint_count} checkpoints in {CHECKPOINT_TIMEOUT:?}"
        );
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

async fn get_metric(admin: &AdminClient, name: &str) -> Result<f64> {
    admin.get_status().await?.metrics.remove(name).with_context(|| format!("the node has no metric {name}"))
}

/// Times from exec until a conflicting write is refused, Recover has listed every stalled branch,
/// and a cold read has returned.
async fn crash_and_restart(fixture: &mut Fixture, control: &LoadControl) -> Result<Restart> {
    fixture.crash_node()?;
    let exec_time = control.get_elapsed();
    fixture.start_node().await?;
    let ready_duration = control.get_elapsed() - exec_time;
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
    let list_branches = async { Ok(dataset.session.client.recover_all().await?) };
    let ((), listing, _) = tokio::try_join!(check_conflict, list_branches, read_cold_row)?;
    let duration = control.get_elapsed() - exec_time;
    stalled_branches.check_listing(listing)?;
    eprintln!("  restarted in {duration:.1?}");
    Ok(Restart {
        exec_time,
        duration,
        ready_duration,
        read_bytes: fixture.measure_process()?.disk_read_bytes,
        replayed_bytes: get_metric(&fixture.create_admin_client()?, "recovery_replayed_bytes").await? as u64,
        disk_usage: fixture.measure_disk(),
    })
}

fn get_interval_index(time: Duration) -> usize {
    time.div_duration_f64(INTERVAL) as usize
}

/// Milliseconds from exec. `None` if latency was not normal within `observation_time`.
fn find_normal_latency(
    statistics: &LoadStatistics,
    restart: &Restart,
    normal_p99: f64,
    observation_time: Duration,
) -> Option<f64> {
    let is_normal = |index: usize| {
        let latency = statistics.intervals.get(index).map(|interval| &interval.latency);
        latency.is_some_and(|latency| {
            latency.get_count() > 0 && latency.summarize_latency().p99 <= 2.0 * normal_p99
        })
    };
    let ready_time = restart.exec_time + restart.duration;
    let first_index = (get_interval_index(ready_time) + 1..get_interval_index(ready_time + observation_time))
        .find(|index| (*index..index + NORMAL_INTERVAL_COUNT).all(is_normal))?;
    Some(convert_to_milliseconds(INTERVAL * first_index as u32 - restart.exec_time))
}
