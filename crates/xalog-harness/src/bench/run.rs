//! The phases of one benchmark run.

use std::{
    collections::HashMap,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use xalog_launcher::{process::ProcessUsage, session::NodeSession};

use super::{
    dataset::Dataset,
    group::{Group, GroupOptions},
    ledger::NodeLedger,
    load::{LoadGenerator, LoadOptions},
    progress::{create_load_describer, run_with_progress},
    report::{AuditReport, BenchReport, Measurements, divide_rounded},
    stalled::{StalledBranches, roll_back_stalled_branches},
    statistics::LoadStatistics,
};
use crate::{
    machine::{DeviceUsage, Machine},
    workload::Workload,
};

const ROW_PROGRESS_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct BenchOptions {
    pub workload: Workload,
    /// One for each node of the workload.
    pub endpoints: Vec<String>,
    /// Holds the coordinators' logs.
    pub directory: PathBuf,
    /// Measured before local nodes start, because they write at first.
    pub machine: Machine,
    pub load: LoadOptions,
    /// The nodes' processes, if they are on this machine.
    pub node_process_ids: Vec<u32>,
    pub connect_timeout: Duration,
    pub group: Option<GroupOptions>,
}

/// A node that this process loads and audits.
struct OwnedNode {
    node_index: usize,
    dataset: Dataset,
    stalled_branches: StalledBranches,
}

#[derive(Serialize, Deserialize)]
struct SetupMessage {
    workload: Workload,
    store_ids: Vec<Vec<u8>>,
    next_stream_number: u64,
    coordinator_count: usize,
}

pub struct Bench {
    options: BenchOptions,
    store_ids: Vec<Vec<u8>>,
    group: Group,
    nodes: Vec<OwnedNode>,
}

impl Bench {
    pub async fn connect(options: BenchOptions) -> Result<Self> {
        let BenchOptions { workload, endpoints, .. } = &options;
        let (node_count, endpoint_count) = (workload.node_count, endpoints.len());
        ensure!(
            node_count == endpoint_count,
            "node_count is {node_count}, but there are {endpoint_count} endpoints"
        );
        let connections = endpoints.iter().map(|endpoint| {
            NodeSession::connect_with_tls(endpoint, options.connect_timeout, options.load.tls.clone())
        });
        let sessions = try_join_all(connections).await?;
        let get_store_id =
            |session: &NodeSession| session.client.get_history_point().unwrap_or_default().store_id;
        let store_ids: Vec<_> = sessions.iter().map(get_store_id).collect();
        let mut endpoints_by_store = HashMap::new();
        for (store_id, endpoint) in store_ids.iter().zip(endpoints) {
            if let Some(other_endpoint) = endpoints_by_store.insert(store_id, endpoint) {
                bail!("endpoints {other_endpoint} and {endpoint} are the same node");
            }
        }
        let group = Group::join_group(sessions[0].clone(), options.group.as_ref()).await?;
        let create_node = |(node_index, session)| {
            let dataset = Dataset::new(session, workload, node_index);
            OwnedNode { node_index, stalled_branches: StalledBranches::new(&dataset), dataset }
        };
        let nodes = sessions
            .into_iter()
            .enumerate()
            .filter(|(index, _)| group.owns_node(*index))
            .map(create_node)
            .collect();
        Ok(Self { options, store_ids, group, nodes })
    }

    /// After this future is dropped, [`roll_back_stalled_branches`](Self::roll_back_stalled_branches)
    /// leaves the nodes with nothing in doubt.
    pub async fn run_phases(&self) -> Result<BenchReport> {
        let BenchOptions { workload, endpoints, directory, load, .. } = &self.options;
        let start_time = Instant::now();
        // A coordinator remembers its stores, so another set of stores gets other coordinators.
        let stores_checksum = crc32c::crc32c(&self.store_ids.concat());
        let coordinator_directory = directory.join(format!("coordinators-{stores_checksum:08x}"));
        let load = &LoadOptions { measures_hold_time: workload.key_zipf_theta > 0.0, ..load.clone() };
        let mut generator = LoadGenerator::open(workload, endpoints, coordinator_directory, load).await?;

        eprintln!("Loading {} rows on each of {} nodes", workload.keys_per_node, self.nodes.len());
        let set_up_node = async |node: &OwnedNode| {
            roll_back_stalled_branches(&node.dataset.session.client).await?;
            let summary = node.dataset.load_rows().await?;
            node.stalled_branches.prepare_branches(workload.stalled_branches_per_node).await?;
            anyhow::Ok(summary)
        };
        let baselines = self.run_with_row_progress(try_join_all(self.nodes.iter().map(set_up_node))).await?;
        let message = SetupMessage {
            workload: workload.clone(),
            store_ids: self.store_ids.clone(),
            next_stream_number: baselines.iter().map(|summary| summary.next_stream_number).max().unwrap_or(0),
            coordinator_count: generator.get_thread_count(),
        };
        let members = self.group.exchange_messages("set-up", message).await?;
        let is_same_run =
            |member: &SetupMessage| member.workload == *workload && member.store_ids == self.store_ids;
        ensure!(
            members.iter().all(is_same_run),
            "the members of the group differ in their workload or endpoints"
        );
        let count_coordinators =
            |members: &[SetupMessage]| members.iter().map(|member| member.coordinator_count).sum::<usize>();
        let first_stream_number = members.iter().map(|member| member.next_stream_number).max().unwrap_or(0)
            + count_coordinators(&members[..self.group.member_index]) as u64;
        let setup_time = start_time.elapsed();

        eprintln!("Running bookings for {:?} after a warm-up of {:?}", load.duration, load.warm_up);
        if self.group.size > 1 {
            eprintln!("The progress is that of one of {} processes", self.group.size);
        }
        let control = generator.start_load(first_stream_number);
        let measure_load = async {
            control.sleep_until(load.warm_up).await;
            let (before, device_before) = (self.measure_usage()?, DeviceUsage::measure(directory));
            control.sleep_until(Duration::MAX).await;
            let (after, device_usage) =
                (self.measure_usage()?, DeviceUsage::measure_since(directory, device_before));
            let statistics = generator.finish_load().await?;
            anyhow::Ok((
                statistics,
                after.0.subtract_counters(before.0),
                after.1.subtract_counters(before.1),
                device_usage,
            ))
        };
        let (own_statistics, node_usage, own_usage, device_usage) =
            run_with_progress(Duration::from_secs(1), measure_load, create_load_describer(&control)).await?;
        let (mut statistics, mut generator_usage) = (LoadStatistics::default(), ProcessUsage::default());
        for (member_statistics, usage) in
            self.group.exchange_messages("load", (own_statistics, own_usage)).await?
        {
            statistics += member_statistics;
            generator_usage += usage;
        }

        for (node, baseline) in self.nodes.iter().zip(baselines) {
            statistics.ledgers[node.node_index] += baseline.ledger;
            node.stalled_branches.record_increments(&mut statistics.ledgers[node.node_index]);
        }
        let mut audit = self.audit_nodes(&statistics.ledgers).await?;
        audit.errors.extend(statistics.fatal_error.clone());
        let measurements = Measurements {
            statistics,
            start_unix_time: control.start_unix_time + load.warm_up,
            duration: control.get_end().saturating_sub(load.warm_up),
            process_count: self.group.size,
            coordinator_count: count_coordinators(&members),
            node_usage: (!self.options.node_process_ids.is_empty()).then_some(node_usage),
            generator_usage,
            device_usage,
            setup_time,
            audit,
            machine: self.options.machine.clone(),
        };
        Ok(BenchReport::new(workload, load, measurements))
    }

    pub async fn roll_back_stalled_branches(&self) -> Result<()> {
        let clients = self.nodes.iter().map(|node| &node.dataset.session.client);
        try_join_all(clients.map(roll_back_stalled_branches)).await.map(drop)
    }

    /// Every other member of the group must have exited.
    pub async fn delete_group_rows(&self) -> Result<()> {
        self.group.delete_rows().await
    }

    /// `expected_ledgers` has an element for each node of the workload.
    async fn audit_nodes(&self, expected_ledgers: &[NodeLedger]) -> Result<AuditReport> {
        eprintln!("Auditing every row");
        let start_time = Instant::now();
        let audit_node = async |node: &OwnedNode| {
            // A counter cannot be read while a stalled branch holds an increment of it.
            let stalled_branches = node.stalled_branches.audit_and_resolve().await;
            (node.dataset.audit_rows(&expected_ledgers[node.node_index]).await, stalled_branches)
        };
        let results = self.run_with_row_progress(join_all(self.nodes.iter().map(audit_node))).await;
        let mut own_report = AuditReport::default();
        for (node, (rows, stalled_branches)) in self.nodes.iter().zip(results) {
            own_report.row_count += rows.as_ref().map_or(0, |summary| summary.row_count);
            own_report.stalled_branch_count += node.stalled_branches.get_count();
            let errors = rows.err().into_iter().chain(stalled_branches.err());
            own_report.errors.extend(errors.map(|error| format!("node {}: {error:#}", node.node_index)));
        }
        let mut total = AuditReport::default();
        for report in self.group.exchange_messages("audit", own_report).await? {
            total.row_count += report.row_count;
            total.stalled_branch_count += report.stalled_branch_count;
            total.errors.extend(report.errors);
        }
        total.seconds = divide_rounded(start_time.elapsed().as_secs_f64(), 1.0);
        Ok(total)
    }

    async fn run_with_row_progress<T>(&self, future: impl Future<Output = T>) -> T {
        let count_rows = || self.nodes.iter().map(|node| node.dataset.get_processed_row_count()).sum::<u64>();
        let initial_count = count_rows();
        run_with_progress(ROW_PROGRESS_PERIOD, future, || format!("{} rows", count_rows() - initial_count))
            .await
    }

    /// Of the nodes, and of this process.
    fn measure_usage(&self) -> Result<(ProcessUsage, ProcessUsage)> {
        Ok((
            ProcessUsage::measure_total(&self.options.node_process_ids)?,
            ProcessUsage::measure(std::process::id())?,
        ))
    }
}
