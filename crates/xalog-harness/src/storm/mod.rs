//! The rack storm: half of the nodes lose power with thousands of branches in doubt, their
//! coordinator restarts, and the decisions arrive shuffled, duplicated and contradicted.

mod cpu_split;
mod in_doubt;
mod rack;
mod report;

use std::{
    collections::HashSet,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cpu_split::CpuSplit;
use futures::future::try_join_all;
use in_doubt::{InDoubtSet, ResendCounts};
use rack::Rack;
use tokio::task::block_in_place;
use xalog_coordinator::{Coordinator, CoordinatorOptions};
use xalog_launcher::{cluster::ClusterOptions, session::NodeSession};
use xalog_proto::Xid;

use crate::{
    bench::{
        dataset::Dataset,
        load::{LoadGenerator, LoadOptions, Pace},
        statistics::LoadStatistics,
    },
    machine::Machine,
    workload::Workload,
};

pub use rack::Crash;
pub use report::StormReport;

const WARM_UP: Duration = Duration::from_secs(2);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

pub struct StormOptions {
    /// The second half of its nodes crashes.
    pub workload: Workload,
    pub cluster: ClusterOptions,
    /// Holds the coordinators' logs.
    pub directory: PathBuf,
    /// Holds the data of the nodes that crash, in place of their directories in `cluster`.
    pub rack_directory: Option<PathBuf>,
    pub crash: Crash,
    /// Before their first crash the nodes are frozen for this long, with their connections open.
    pub silence: Duration,
    pub prepared_count_per_node: usize,
    pub has_second_crash: bool,
    /// Half of these bookings use only the surviving nodes, and half use all nodes.
    pub bookings_per_second: f64,
    /// The load is measured for this long before the crash, and again after the resolution.
    pub steady_duration: Duration,
}

/// Times since the end of the warm-up.
#[derive(Default)]
struct Timeline {
    crashed_at: Duration,
    restarted_at: Duration,
    first_serving_at: Duration,
    last_serving_at: Duration,
    resolved_at: Duration,
    resends: ResendCounts,
    in_doubt_count_after_second_crash: Option<usize>,
}

impl StormOptions {
    fn get_survivor_count(&self) -> usize {
        self.workload.node_count / 2
    }

    pub fn validate(&self) -> Result<()> {
        let Workload { node_count, nodes_per_booking, .. } = &self.workload;
        let min_node_count = 2 * nodes_per_booking.max.max(2);
        ensure!(
            *node_count >= min_node_count,
            "node_count is {node_count}; a storm needs at least {min_node_count}"
        );
        self.crash.check_support()
    }
}

/// Needs a multi-threaded runtime. Anything lost, half applied or wrongly answered is an error.
pub async fn run_storm(options: &StormOptions) -> Result<StormReport> {
    options.validate()?;
    let (workload, survivor_count) = (&options.workload, options.get_survivor_count());
    let machine = Machine::measure(&options.directory)?;
    let mut cluster = options.cluster.clone();
    if let Some(rack_directory) = &options.rack_directory {
        for (index, directory) in cluster.data_directories.iter_mut().enumerate().skip(survivor_count) {
            *directory = rack_directory.join(format!("node-{index}"));
        }
    }
    let mut rack = block_in_place(|| Rack::start(cluster, survivor_count, options.crash))?;
    let endpoints = rack.get_endpoints();

    eprintln!("Loading {} rows on each of {} nodes", workload.keys_per_node, workload.node_count);
    let load_node = async |(index, endpoint): (usize, &String)| {
        let dataset = Dataset::new(NodeSession::connect(endpoint, RECOVERY_TIMEOUT).await?, workload, index);
        dataset.load_rows().await.map(|_| dataset)
    };
    let datasets = try_join_all(endpoints.iter().enumerate().map(load_node)).await?;

    eprintln!("Preparing {} branches on each of {} nodes", options.prepared_count_per_node, rack.get_size());
    let rack_endpoints = &endpoints[survivor_count..];
    let in_doubt = InDoubtSet::new(workload, rack_endpoints, options.prepared_count_per_node);
    let coordinator = open_coordinator(options, rack_endpoints).await?;
    let undelivered = in_doubt.prepare_transactions(&coordinator).await?;

    let cpu_split = if options.cluster.cpu_list.is_none() { CpuSplit::new()? } else { CpuSplit::default() };
    cpu_split.restrict_processes(&rack.get_process_ids(), survivor_count)?;
    // After the outage, a generator works off its backlog at about twice its rate.
    let coordinator_count = LoadOptions::new(Pace::Rate(options.bookings_per_second), Duration::MAX)
        .get_coordinator_count(workload);
    let load_options = LoadOptions {
        warm_up: WARM_UP,
        coordinator_count: Some(coordinator_count),
        ..LoadOptions::new(Pace::Rate(options.bookings_per_second / 2.0), Duration::MAX)
    };
    let survivor_workload = Workload { node_count: survivor_count, ..workload.clone() };
    let open_load = async |workload: &Workload, name: &str| {
        let (endpoints, directory) = (&endpoints[..workload.node_count], options.directory.join(name));
        cpu_split
            .run_beside_survivors(LoadGenerator::open(workload, endpoints, directory, &load_options))
            .await
    };
    let mut survivor_load = open_load(&survivor_workload, "survivor-load").await?;
    let mut fleet_load = open_load(workload, "fleet-load").await?;
    let control = survivor_load.start_load(0);
    let fleet_control = fleet_load.start_load(survivor_load.get_thread_count() as u64);
    control.sleep_until(WARM_UP + options.steady_duration).await;

    eprintln!("Crashing {} nodes and their coordinator", rack.get_size());
    let origin = control.get_start_time() + WARM_UP;
    let mut timeline = Timeline { crashed_at: origin.elapsed(), ..Timeline::default() };
    if !options.silence.is_zero() {
        (0..rack.get_size()).try_for_each(|node| rack.pause_node(node))?;
        tokio::time::sleep(options.silence).await;
    }
    block_in_place(|| rack.crash_nodes())?;
    coordinator.close().await;
    drop(undelivered);
    if options.has_second_crash {
        let in_doubt_count = crash_during_resolution(options, &mut rack, &in_doubt).await?;
        timeline.in_doubt_count_after_second_crash = Some(in_doubt_count);
    }
    let coordinator = resolve_branches(options, &mut rack, &in_doubt, origin, &mut timeline).await?;

    let end = Duration::from_secs((origin.elapsed() + options.steady_duration).as_secs() + 1);
    control.sleep_until(WARM_UP + end).await;
    control.request_stop();
    fleet_control.request_stop();
    let (survivors, fleet) = (survivor_load.finish_load().await?, fleet_load.finish_load().await?);
    coordinator.close().await;

    eprintln!("Auditing every row");
    let mut total = LoadStatistics::default();
    total += survivors.clone();
    total += fleet.clone();
    ensure!(total.fatal_error.is_none(), "a booking failed: {}", total.fatal_error.unwrap_or_default());
    in_doubt.audit_nodes().await?;
    try_join_all(datasets.iter().zip(&total.ledgers).map(|(dataset, ledger)| dataset.audit_rows(ledger)))
        .await?;
    Ok(StormReport::new(options, machine, in_doubt.get_branch_count(), timeline, survivors, fleet, end))
}

async fn open_coordinator(options: &StormOptions, endpoints: &[String]) -> Result<Coordinator> {
    Ok(Coordinator::open(&options.directory.join("coordinator"), endpoints, CoordinatorOptions::default())
        .await?)
}

/// Restarts the rack, decides a third of its branches, and crashes it again while the restarted
/// coordinator delivers the rest. Returns the number of branches that are then in doubt.
async fn crash_during_resolution(
    options: &StormOptions,
    rack: &mut Rack,
    in_doubt: &InDoubtSet,
) -> Result<usize> {
    block_in_place(|| rack.start_nodes())?;
    let acknowledged =
        try_join_all((0..rack.get_size()).map(|node| in_doubt.resend_some_decisions(node))).await?;
    let pause_during_delivery = async |(node, decided_xids): (usize, &HashSet<&Xid>)| {
        in_doubt.wait_for_further_decision(node, decided_xids).await?;
        rack.pause_node(node)
    };
    let pauses = try_join_all(acknowledged.iter().enumerate().map(pause_during_delivery));
    let (coordinator, _) = tokio::try_join!(open_coordinator(options, in_doubt.get_endpoints()), pauses)?;
    block_in_place(|| rack.crash_nodes())?;
    coordinator.close().await;
    block_in_place(|| rack.start_nodes())?;
    let listings =
        acknowledged.iter().enumerate().map(|(node, xids)| in_doubt.count_listed_branches(node, xids));
    Ok(try_join_all(listings).await?.into_iter().sum())
}

/// Starts the nodes that are down and the coordinator at the same time. Returns when the coordinator
/// has every acknowledgement and every duplicate is answered.
async fn resolve_branches(
    options: &StormOptions,
    rack: &mut Rack,
    in_doubt: &InDoubtSet,
    origin: Instant,
    timeline: &mut Timeline,
) -> Result<Coordinator> {
    timeline.restarted_at = origin.elapsed();
    let recover = async {
        let coordinator = open_coordinator(options, in_doubt.get_endpoints()).await?;
        let report = coordinator.recover(RECOVERY_TIMEOUT).await;
        ensure!(report.is_complete() && report.conflicts.is_empty(), "recovery ended with {report:?}");
        Ok((coordinator, origin.elapsed()))
    };
    let resend = async |node: usize| {
        let client = in_doubt.connect_node(node).await?;
        let serving_at = origin.elapsed();
        let counts = in_doubt
            .resend_all_decisions(node, &client)
            .await
            .with_context(|| format!("rack node {node}"))?;
        anyhow::Ok((serving_at, counts))
    };
    let resends = try_join_all((0..rack.get_size()).map(resend));
    let runtime = tokio::runtime::Handle::current();
    let ((coordinator, resolved_at), resends) = block_in_place(|| {
        std::thread::scope(|scope| {
            let restart = scope.spawn(|| rack.start_nodes());
            let result = runtime.block_on(async { tokio::try_join!(recover, resends) });
            restart.join().expect("start_nodes panicked").and(result)
        })
    })?;
    timeline.resolved_at = resolved_at;
    timeline.first_serving_at = resends.iter().map(|(serving_at, _)| *serving_at).min().unwrap_or_default();
    timeline.last_serving_at = resends.iter().map(|(serving_at, _)| *serving_at).max().unwrap_or_default();
    resends.into_iter().for_each(|(_, counts)| timeline.resends += counts);
    Ok(coordinator)
}
