//! Disk use, write amplification and latency while the cleaner runs.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use xalog_launcher::{process::ProcessUsage, session::XidSequence};

use super::{
    direct_load::{run_direct_load, run_one_phase},
    figures::{Figures, convert_to_mib, convert_to_milliseconds},
    fixture::{
        Fixture, SATURATION, ScenarioContext, UNLIMITED, build_mix, build_workload, describe_disk,
        describe_load, get_row_bytes,
    },
    restart::crash_repeatedly,
    store_files::{DiskUsage, list_segments},
};
use crate::{
    bench::{
        load::{LoadControl, LoadOptions, Pace},
        report::divide_rounded,
    },
    machine::DeviceUsage,
    workload::{RowCodec, RowKind, SEQUENCE_BITS, Workload},
};

/// Disk use has settled when it has not fallen for this long.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// Restart times drift with the machine's other load, so the two nodes take turns.
const STALLED_ROUND_COUNT: usize = 8;
/// Only the restart time is compared, so the next crash needs no more than a full tail.
const STALLED_OBSERVATION_TIME: Duration = Duration::from_millis(200);

/// Disk use in the four quarters of a run. The second half counts as the steady state.
#[derive(Default)]
struct DiskSamples([Vec<DiskUsage>; 4]);

impl DiskSamples {
    /// `progress` runs from 0 to 1.
    fn add_sample(&mut self, progress: f64, usage: DiskUsage) {
        self.0[((progress * 4.0) as usize).min(3)].push(usage);
    }

    fn list_steady_samples(&self) -> impl Iterator<Item = &DiskUsage> {
        self.0[2..].iter().flatten()
    }

    fn get_mean_bytes(&self) -> u64 {
        self.list_steady_samples().map(DiskUsage::get_total_bytes).sum::<u64>()
            / self.list_steady_samples().count().max(1) as u64
    }

    fn describe_samples(&self) -> Figures {
        let list_maximums = |get_bytes: fn(&DiskUsage) -> u64| {
            self.0.each_ref().map(|samples| samples.iter().map(get_bytes).max().map(convert_to_mib))
        };
        Figures::default()
            .add_value("max_log_mib_by_quarter", list_maximums(|usage| usage.log_bytes))
            .add_value("max_index_mib_by_quarter", list_maximums(|usage| usage.index_bytes))
            .add_value("mean_disk_mib", convert_to_mib(self.get_mean_bytes()))
    }
}

/// Follows disk use and write amplification until a load has written `total_bytes` of rows.
struct WriteMeter {
    total_bytes: u64,
    start_time: Instant,
    samples: DiskSamples,
    /// Row bytes and counters when half had been written.
    midpoint: Option<(u64, ProcessUsage, Option<DeviceUsage>)>,
}

impl WriteMeter {
    fn new(total_bytes: u64) -> Self {
        eprintln!("Writing {} MiB of rows", convert_to_mib(total_bytes));
        Self { total_bytes, start_time: Instant::now(), samples: DiskSamples::default(), midpoint: None }
    }

    /// `row_count` rows have been written so far. Returns the figures once that is enough.
    fn sample_progress(&mut self, fixture: &mut Fixture, row_count: u64) -> Result<Option<Figures>> {
        let (written_bytes, usage) =
            (row_count * get_row_bytes(&fixture.workload), fixture.measure_process()?);
        let directory = fixture.get_data_directory();
        self.samples.add_sample(written_bytes as f64 / self.total_bytes as f64, fixture.measure_disk());
        if written_bytes < self.total_bytes / 2 {
            return Ok(None);
        }
        let (midpoint_bytes, midpoint_usage, midpoint_device_usage) =
            *self.midpoint.get_or_insert_with(|| (written_bytes, usage, DeviceUsage::measure(directory)));
        if written_bytes < self.total_bytes {
            return Ok(None);
        }
        let divide_by_row_bytes =
            |bytes: u64| divide_rounded(bytes as f64, (written_bytes - midpoint_bytes) as f64);
        // The device also sees the file system's journal and the coordinators' logs.
        let device_usage = DeviceUsage::measure_since(directory, midpoint_device_usage);
        Ok(Some(
            Figures::default()
                .add_value("written_mib", convert_to_mib(written_bytes))
                .add_value("seconds", self.start_time.elapsed().as_secs())
                .add_figures(self.samples.describe_samples())
                .add_value("peak_resident_mib", convert_to_mib(usage.peak_resident_bytes))
                .add_value(
                    "write_amplification",
                    divide_by_row_bytes(usage.written_bytes - midpoint_usage.written_bytes),
                )
                .add_value(
                    "device_write_amplification",
                    device_usage.map(|usage| divide_by_row_bytes(usage.written_bytes)),
                ),
        ))
    }
}

/// Runs bookings until they have written `bytes`, and prepares `stalled_count` branches at even steps.
async fn write_rows(
    fixture: &mut Fixture,
    options: &LoadOptions,
    bytes: u64,
    stalled_count: u64,
) -> Result<(DiskSamples, Figures)> {
    let mut meter = WriteMeter::new(bytes);
    let rows_per_branch = (fixture.workload.branch.updates + fixture.workload.branch.inserts) as u64;
    let total_row_count = bytes.div_ceil(get_row_bytes(&fixture.workload));
    let observe_load = async |fixture: &mut Fixture, control: &LoadControl| {
        loop {
            let row_count = control.committed_count.load(Relaxed) * rows_per_branch;
            let prepared_count = (stalled_count * row_count / total_row_count).min(stalled_count);
            fixture.stalled_branches.prepare_branches(prepared_count).await?;
            if let Some(figures) = meter.sample_progress(fixture, row_count)? {
                return Ok(figures);
            }
            ensure!(!control.is_finished(), "the load ended after {row_count} of {total_row_count} rows");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let (_, figures) = fixture.run_observed_load(options, observe_load).await?;
    Ok((meter.samples, figures))
}

/// Updates rows with one-phase commits. In two phases a lock is held several times as long, and the
/// hottest key would keep a skewed load far below the rate that stresses the cleaner.
async fn write_rows_in_one_phase(fixture: &mut Fixture, bytes: u64) -> Result<Figures> {
    const ROUND_DURATION: Duration = Duration::from_millis(500);
    let (mut meter, xids) = (WriteMeter::new(bytes), XidSequence::default());
    loop {
        let round_xids = xids.clone();
        run_direct_load(fixture, 1024, ROUND_DURATION, move |call| {
            run_one_phase(call, round_xids.allocate_xid())
        })
        .await?;
        xids.release_outcomes(&fixture.dataset.session.client).await?;
        if let Some(figures) =
            meter.sample_progress(fixture, fixture.ledger.updates.get_weight_sum() as u64)?
        {
            return Ok(figures);
        }
    }
}

/// Three updates a branch: as many bytes as an ordinary branch, over a constant live set.
fn build_update_workload(live_bytes: u64, key_zipf_theta: f64) -> Workload {
    Workload { key_zipf_theta, branch: build_mix(3, 0, 0), ..build_workload(live_bytes, 400) }
}

fn get_log_bound(live_bytes: u64) -> f64 {
    convert_to_mib(live_bytes * 3 / 2 + (512 << 20))
}

pub async fn measure_space(
    context: &ScenarioContext,
    live_bytes: u64,
    written_bytes: u64,
    key_zipf_theta: f64,
) -> Result<()> {
    let mut fixture =
        Fixture::start(context, build_update_workload(live_bytes, key_zipf_theta), false).await?;
    let figures = if key_zipf_theta > 0.0 {
        write_rows_in_one_phase(&mut fixture, written_bytes).await?
    } else {
        write_rows(&mut fixture, &LoadOptions::new(SATURATION, UNLIMITED), written_bytes, 0).await?.1
    };
    let summary = fixture.audit_node().await?;
    context.report_figures(
        Figures::new("space")
            .add_value("key_zipf_theta", key_zipf_theta)
            .add_value("live_mib", convert_to_mib(summary.live_bytes))
            .add_value("log_bound_mib", get_log_bound(summary.live_bytes))
            .add_figures(figures)
            .add_value("audited_row_count", summary.row_count),
    )
}

pub struct StalledOptions {
    pub live_bytes: u64,
    pub written_bytes: u64,
    pub value_bytes: usize,
    pub stalled_count: u64,
    /// Of the load under which the node is crashed.
    pub rate: f64,
    /// In each of [`STALLED_ROUND_COUNT`] rounds.
    pub crash_count: usize,
}

/// The same run without and with stalled branches. Those are always of the ordinary size.
pub async fn measure_stalled_branches(context: &ScenarioContext, options: &StalledOptions) -> Result<()> {
    let ordinary_workload = build_workload(0, 400);
    let (mut fixtures, mut mean_disk_bytes) = (Vec::new(), Vec::new());
    for stalled_count in [0, options.stalled_count] {
        let workload = Workload {
            branch: build_mix(3, 0, 0),
            ..build_workload(options.live_bytes, options.value_bytes)
        };
        let mut fixture = Fixture::start(context, workload, false).await?;
        fixture.stalled_branches.codec = RowCodec::new(&ordinary_workload, 0);
        let load_options = LoadOptions::new(Pace::Concurrency(512), UNLIMITED);
        let (samples, figures) =
            write_rows(&mut fixture, &load_options, options.written_bytes, stalled_count).await?;
        context.report_figures(
            Figures::new("stalled").add_value("stalled_count", stalled_count).add_figures(figures),
        )?;
        fixtures.push(fixture);
        mean_disk_bytes.push(samples.get_mean_bytes() as f64);
    }

    // The same bytes a second as `rate` ordinary branches.
    let pace =
        Pace::Rate(options.rate * ordinary_workload.value_bytes.max as f64 / options.value_bytes as f64);
    let mut restart_times = [Vec::new(), Vec::new()];
    for _ in 0..STALLED_ROUND_COUNT {
        for (fixture, times) in fixtures.iter_mut().zip(&mut restart_times) {
            let crashes =
                crash_repeatedly(fixture, pace, options.crash_count, STALLED_OBSERVATION_TIME).await?;
            times.extend(crashes.restart_times);
            let figures =
                Figures::new("restarts").add_value("stalled_count", fixture.stalled_branches.get_count());
            context.report_figures(figures.add_figures(crashes.figures))?;
        }
    }
    let restart_ms =
        restart_times.map(|times| times.into_iter().map(convert_to_milliseconds).collect::<Vec<_>>());
    let median_restart_ms = restart_ms.clone().map(compute_median);
    let mut audited_row_counts = Vec::new();
    for fixture in &mut fixtures {
        audited_row_counts.push(fixture.audit_node().await?.row_count);
    }
    context.report_figures(
        Figures::new("stalled against none")
            .add_value("mean_disk_ratio", divide_rounded(mean_disk_bytes[1], mean_disk_bytes[0]))
            .add_value("median_restart_ms", median_restart_ms)
            .add_value("median_restart_ratio", divide_rounded(median_restart_ms[1], median_restart_ms[0]))
            .add_value("ratio_95_percent_interval", estimate_ratio_interval(&restart_ms[1], &restart_ms[0]))
            .add_value("audited_row_count", audited_row_counts),
    )
}

fn compute_median(mut samples: Vec<f64>) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}

/// The bootstrap's 95% confidence interval for the ratio of the two medians.
fn estimate_ratio_interval(dividends: &[f64], divisors: &[f64]) -> [f64; 2] {
    let mut random = StdRng::seed_from_u64(0);
    let mut resample_median = |samples: &[f64]| {
        compute_median(samples.iter().filter_map(|_| samples.choose(&mut random)).copied().collect())
    };
    let mut ratios: Vec<f64> =
        (0..1000).map(|_| divide_rounded(resample_median(dividends), resample_median(divisors))).collect();
    ratios.sort_by(f64::total_cmp);
    [ratios[25], ratios[974]]
}

/// Inserts `written_bytes` and deletes them all; then writes as much again, deleting each row at once.
pub async fn measure_deletes(context: &ScenarioContext, written_bytes: u64) -> Result<()> {
    // Long keys and short values make tombstones as large as the rows that they delete.
    let workload = Workload { key_bytes: 128, branch: build_mix(0, 10, 0), ..build_workload(0, 128) };
    let mut fixture = Fixture::start(context, workload, false).await?;
    let load_options = LoadOptions::new(SATURATION, UNLIMITED);
    write_rows(&mut fixture, &load_options, written_bytes, 0).await?;
    let (summary, full_usage) = (fixture.audit_node().await?, fixture.measure_disk());
    context.report_figures(
        Figures::new("inserted")
            .add_value("row_count", summary.row_count)
            .add_figures(describe_disk(full_usage)),
    )?;

    eprintln!("Deleting every inserted row");
    let (dataset, stream_count) = (&fixture.dataset, fixture.next_stream_number);
    let build_key =
        |stream_number: u64| dataset.codec.build_key(RowKind::Inserted, stream_number << SEQUENCE_BITS);
    let deletions = (0..stream_count)
        .map(|number| dataset.session.delete_range(build_key(number), build_key(number + 1)));
    futures::future::try_join_all(deletions).await?;
    dataset.session.release_outcomes().await?;
    fixture.ledger.inserted_rows = Default::default();
    let figures =
        Figures::new("all deleted").add_figures(describe_disk(wait_for_settled_disk(&fixture).await));
    context.report_figures(figures.add_value("audited_row_count", fixture.audit_node().await?.row_count))?;

    fixture.workload.branch = build_mix(0, 10, 10);
    let (_, figures) = write_rows(&mut fixture, &load_options, written_bytes, 0).await?;
    let figures = Figures::new("insert and delete")
        .add_figures(figures)
        .add_figures(describe_disk(wait_for_settled_disk(&fixture).await));
    // A tombstone that was dropped too early would let the rebuild revive its row.
    fixture.rebuild_index().await?;
    context.report_figures(figures.add_value("audited_row_count", fixture.audit_node().await?.row_count))
}

pub(super) async fn wait_for_settled_disk(fixture: &Fixture) -> DiskUsage {
    let (mut min_bytes, mut fall_time) = (u64::MAX, Instant::now());
    loop {
        let usage = fixture.measure_disk();
        if usage.get_total_bytes() < min_bytes {
            (min_bytes, fall_time) = (usage.get_total_bytes(), Instant::now());
        } else if fall_time.elapsed() > SETTLING_TIME {
            return usage;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// Our coordinator releases outcomes while one of its own transactions stays in doubt.
pub async fn measure_released_outcomes(context: &ScenarioContext, outcome_count: u64) -> Result<()> {
    let workload = Workload { branch: build_mix(1, 0, 0), ..build_workload(4 << 20, 32) };
    let written_bytes = outcome_count * get_row_bytes(&workload);
    let mut fixture = Fixture::start(context, workload, false).await?;
    let options = LoadOptions { has_stalled_transaction: true, ..LoadOptions::new(SATURATION, UNLIMITED) };
    let (_, figures) = write_rows(&mut fixture, &options, written_bytes, 0).await?;
    let figures = Figures::new("released outcomes").add_figures(figures);
    context.report_figures(figures.add_value("audited_row_count", fixture.audit_node().await?.row_count))
}

/// Compares latency before the log has enough garbage to be cleaned with latency in the steady state.
pub async fn measure_cleaning(
    context: &ScenarioContext,
    live_bytes: u64,
    rate: f64,
    duration: Duration,
) -> Result<()> {
    let mut fixture = Fixture::start(context, build_update_workload(live_bytes, 0.0), false).await?;
    // Rewriting a quarter of the rows leaves too little garbage for the cleaner to start.
    let quarter_time = Duration::from_secs_f64(fixture.workload.keys_per_node as f64 / 4.0 / 3.0 / rate);
    wait_for_settled_disk(&fixture).await;
    let baseline_p99 =
        run_paced_updates(context, &mut fixture, "before cleaning", rate, quarter_time.min(duration)).await?;
    write_rows(&mut fixture, &LoadOptions::new(SATURATION, UNLIMITED), live_bytes * 2, 0).await?;
    let cleaning_p99 = run_paced_updates(context, &mut fixture, "while cleaning", rate, duration).await?;
    let summary = fixture.audit_node().await?;
    context.report_figures(
        Figures::new("cleaning against none")
            .add_value("p99_ratio", divide_rounded(cleaning_p99, baseline_p99))
            .add_value("log_bound_mib", get_log_bound(summary.live_bytes))
            .add_value("audited_row_count", summary.row_count),
    )
}

/// Returns p99.
async fn run_paced_updates(
    context: &ScenarioContext,
    fixture: &mut Fixture,
    case: &str,
    rate: f64,
    duration: Duration,
) -> Result<f64> {
    let options =
        LoadOptions { warm_up: Duration::from_secs(1), ..LoadOptions::new(Pace::Rate(rate), duration) };
    let (mut samples, mut removed_count) = (DiskSamples::default(), 0);
    let observe_load = async |fixture: &mut Fixture, control: &LoadControl| {
        control.sleep_until(options.warm_up).await;
        let (usage_before, mut segments) =
            (fixture.measure_process()?, list_segments(fixture.get_data_directory()));
        while !control.is_finished() {
            samples.add_sample(
                control.get_elapsed().div_duration_f64(control.get_end()),
                fixture.measure_disk(),
            );
            tokio::time::sleep(Duration::from_millis(100)).await;
            let previous_segments =
                std::mem::replace(&mut segments, list_segments(fixture.get_data_directory()));
            removed_count += previous_segments.difference(&segments).count();
        }
        Ok(fixture.measure_process()?.subtract_counters(usage_before))
    };
    let (statistics, usage) = fixture.run_observed_load(&options, observe_load).await?;
    context.report_figures(
        Figures::new(case)
            .add_value("seconds", divide_rounded(duration.as_secs_f64(), 1.0))
            .add_figures(describe_load(&statistics, duration, usage))
            .add_value("removed_segment_count", removed_count)
            .add_figures(samples.describe_samples()),
    )?;
    Ok(statistics.sum_intervals().latency.summarize_latency().p99)
}
