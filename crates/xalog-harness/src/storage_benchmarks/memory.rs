//! A node's memory and disk reads as its data outgrows its cache.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;
use xalog_launcher::session::NodeSession;

use super::{
    figures::{Figures, compute_rate, convert_to_mib},
    fixture::{Fixture, ScenarioContext, describe_disk, describe_load},
    random_reads::measure_random_reads,
};
use crate::{
    bench::{
        load::{LoadControl, LoadOptions, Pace},
        report::divide_rounded,
        statistics::{LatencyHistogram, LatencySummary},
    },
    machine::DeviceUsage,
    workload::Workload,
};

/// A node serves a stream on one thread, and needs all eight to reach the disk's bound.
const COORDINATOR_COUNT: usize = 2;
const STREAMS_PER_COORDINATOR: usize = 4;
/// A row outside the workload, which is read often enough to stay in memory.
const CACHED_KEY: &[u8] = b"cached";
const CACHED_VALUE: &[u8] = &[7; 400];
const CACHED_READ_INTERVAL: Duration = Duration::from_millis(1);

pub struct MemoryOptions {
    pub row_counts: Vec<u64>,
    pub prepared_count: u64,
    pub concurrency: usize,
    pub duration: Duration,
}

/// Runs `larger-than-memory.toml` with each row count.
pub async fn measure_memory(context: &ScenarioContext, options: &MemoryOptions) -> Result<()> {
    let base_workload: Workload = include_str!("../../../../workloads/larger-than-memory.toml").parse()?;
    let load_options = LoadOptions {
        coordinator_count: Some(COORDINATOR_COUNT),
        streams_per_node: STREAMS_PER_COORDINATOR,
        ..LoadOptions::new(Pace::Concurrency(options.concurrency), options.duration)
    };
    for &keys_per_node in &options.row_counts {
        let mut fixture =
            Fixture::start(context, Workload { keys_per_node, ..base_workload.clone() }, false).await?;
        fixture.stalled_branches.prepare_branches(options.prepared_count).await?;
        fixture.dataset.session.put_value(CACHED_KEY, CACHED_VALUE).await?;
        let bulk_load_usage = fixture.measure_process()?;
        fixture.crash_node()?;
        let disk_read_rate = measure_random_reads(fixture.get_data_directory(), options.duration / 5)?;
        fixture.start_node().await?;
        let restart_usage = fixture.measure_process()?;
        eprintln!("Warming the cache, then measuring");
        fixture.run_load(&load_options).await?;
        let load_figures = measure_reads(&mut fixture, &load_options, disk_read_rate).await?;
        let figures = Figures::new("memory")
            .add_value("row_count", keys_per_node)
            .add_value("bulk_load_peak_resident_mib", convert_to_mib(bulk_load_usage.peak_resident_bytes))
            .add_value("restart_resident_mib", convert_to_mib(restart_usage.resident_bytes))
            .add_value("peak_resident_mib", convert_to_mib(fixture.measure_process()?.peak_resident_bytes))
            .add_figures(load_figures)
            .add_value("idle_resident_mib", convert_to_mib(fixture.measure_idle_memory().await?))
            .add_figures(describe_disk(fixture.measure_disk()));
        context
            .report_figures(figures.add_value("audited_row_count", fixture.audit_node().await?.row_count))?;
    }
    Ok(())
}

/// Runs the load beside reads of one cached row. `disk_read_rate` is what the idle disk can do.
async fn measure_reads(fixture: &mut Fixture, options: &LoadOptions, disk_read_rate: f64) -> Result<Figures> {
    let observe_load = async |fixture: &mut Fixture, control: &LoadControl| {
        let (process_before, device_before) =
            (fixture.measure_process()?, DeviceUsage::measure(fixture.get_data_directory()));
        let cached_latency = time_cached_reads(&fixture.dataset.session, control).await?;
        let device_usage = DeviceUsage::measure_since(fixture.get_data_directory(), device_before);
        Ok((cached_latency, fixture.measure_process()?.subtract_counters(process_before), device_usage))
    };
    let (statistics, (cached_latency, process_usage, device_usage)) =
        fixture.run_observed_load(options, observe_load).await?;
    let lookup_count = statistics.sum_intervals().committed_count * fixture.workload.branch.updates as u64;
    let read_count = device_usage.map(|usage| usage.read_count);
    let read_rate = read_count.map(|count| compute_rate(count, options.duration));
    Ok(describe_load(&statistics, options.duration, process_usage)
        .add_value(
            "disk_reads_per_lookup",
            read_count.map(|count| divide_rounded(count as f64, lookup_count as f64)),
        )
        .add_value("disk_reads_per_second", read_rate.map(f64::round))
        .add_value("max_disk_reads_per_second", disk_read_rate.round())
        .add_value("disk_bound_share", read_rate.map(|rate| divide_rounded(rate, disk_read_rate)))
        .add_value("cached_read_p50_ms", cached_latency.p50)
        .add_value("cached_read_p99_ms", cached_latency.p99))
}

async fn time_cached_reads(session: &NodeSession, control: &LoadControl) -> Result<LatencySummary> {
    let mut histogram = LatencyHistogram::default();
    while !control.is_finished() {
        let start_time = Instant::now();
        let value = session.get_value(CACHED_KEY).await?;
        histogram.record_latency(start_time.elapsed());
        ensure!(value.as_deref() == Some(CACHED_VALUE), "the cached row has a wrong value");
        sleep(CACHED_READ_INTERVAL).await;
    }
    Ok(histogram.summarize_latency())
}
