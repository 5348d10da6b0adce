//! A node's memory and disk reads as its data outgrows its cache.

use std::time::Duration;

use anyhow::Result;

use super::{
    figures::{Figures, convert_to_mib},
    fixture::{Fixture, ScenarioContext, describe_disk},
};
use crate::{
    bench::{
        load::{LoadOptions, Pace},
        report::divide_rounded,
    },
    machine::DeviceUsage,
    workload::Workload,
};

pub struct MemoryOptions {
    pub row_counts: Vec<u64>,
    pub prepared_count: u64,
    pub concurrency: usize,
    pub duration: Duration,
}

/// Runs `larger-than-memory.toml` with each row count.
pub async fn measure_memory(context: &ScenarioContext, options: &MemoryOptions) -> Result<()> {
    let base_workload: Workload = include_str!("../../../../workloads/larger-than-memory.toml").parse()?;
    let load_options = LoadOptions::new(Pace::Concurrency(options.concurrency), options.duration);
    let mut points = Vec::new();
    for &keys_per_node in &options.row_counts {
        let mut fixture =
            Fixture::start(context, Workload { keys_per_node, ..base_workload.clone() }, false).await?;
        fixture.stalled_branches.prepare_branches(options.prepared_count).await?;
        let bulk_load_usage = fixture.measure_process()?;
        fixture.crash_node()?;
        fixture.start_node().await?;
        let restart_usage = fixture.measure_process()?;
        eprintln!("Warming the cache, then measuring");
        fixture.run_load(&load_options).await?;
        let device_before = DeviceUsage::measure(fixture.get_data_directory());
        let (statistics, load_figures) = fixture.run_load(&load_options).await?;
        let read_count = DeviceUsage::measure_since(fixture.get_data_directory(), device_before)
            .map(|usage| usage.read_count);
        let lookup_count = statistics.sum_intervals().committed_count * base_workload.branch.updates as u64;
        let figures = Figures::new("memory")
            .add_value("row_count", keys_per_node)
            .add_value("bulk_load_peak_resident_mib", convert_to_mib(bulk_load_usage.peak_resident_bytes))
            .add_value("restart_resident_mib", convert_to_mib(restart_usage.resident_bytes))
            .add_value("peak_resident_mib", convert_to_mib(fixture.measure_process()?.peak_resident_bytes))
            .add_value(
                "disk_reads_per_lookup",
                read_count.map(|count| divide_rounded(count as f64, lookup_count as f64)),
            )
            .add_figures(load_figures);
        // Without a tail to replay, what is resident after a start is the cost of the data's size.
        fixture.stop_after_checkpoint().await?;
        fixture.start_node().await?;
        let idle_bytes = fixture.measure_process()?.resident_bytes;
        points.push((keys_per_node as f64, idle_bytes as f64));
        let figures = figures
            .add_value("idle_resident_mib", convert_to_mib(idle_bytes))
            .add_figures(describe_disk(fixture.measure_disk()));
        context
            .report_figures(figures.add_value("audited_row_count", fixture.audit_node().await?.row_count))?;
    }
    if let [first, .., last] = points[..] {
        let mib_per_billion_keys = (last.1 - first.1) / (last.0 - first.0) * 1e9 / f64::from(1 << 20);
        context.report_figures(
            Figures::new("extrapolation")
                .add_value("idle_mib_per_billion_keys", mib_per_billion_keys.round()),
        )?;
    }
    Ok(())
}
