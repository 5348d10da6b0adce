//! The phases of a run: load with faults, resolution, audit and check.

use std::{
    collections::BTreeMap,
    fs,
    ops::ControlFlow,
    sync::{Arc, atomic::Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;
use xalog_client::split_endpoint;
use xalog_proto::Xid;

use super::{
    ChaosOptions, ChaosReport, FaultKind, HISTORY_FILE_NAME, MaintenanceActivity, Nodes, RESOLUTION_TIMEOUT,
    audit::{query_unanswered_commits, read_node_contents},
    direct_load::{ROLES, Role, create_field_rows, run_direct_client},
    disk_faults::restart_with_empty_disk,
    faults::{Target, inject_fault},
    operations::OperationGenerator,
    proxy::MAX_DELAY,
    system::{ChaosNode, Crash, System},
};
use crate::history::{EventKind, History, Recorder, checker::check_history};

const WORKER_THREAD_COUNT: usize = 2;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
const MAX_FAULT_GAP: Duration = Duration::from_millis(1000);

/// Receives the number of faults so far. `Break` abandons the run.
type ProgressCallback<'a> = &'a dyn Fn(usize) -> ControlFlow<()>;

struct Run<'a> {
    options: &'a ChaosOptions,
    runtime: &'a Runtime,
    system: System,
    schedule: Mutex<FaultSchedule>,
    maintenance: Mutex<Vec<MaintenanceActivity>>,
    start_time: Instant,
}

/// Draws the kinds without replacement, so that even a short run has each of them.
struct FaultSchedule {
    random: SmallRng,
    undrawn_kinds: Vec<FaultKind>,
    started_count: usize,
    completed_counts: BTreeMap<String, usize>,
    is_abandoned: bool,
}

/// Blocks. A violation is part of the report; an error means that the run could not take place.
pub fn run_chaos(options: &ChaosOptions, report_progress: ProgressCallback) -> Result<ChaosReport> {
    options.validate()?;
    fs::create_dir_all(&options.directory)
        .with_context(|| format!("cannot create {:?}", options.directory))?;
    let history_path = options.directory.join(HISTORY_FILE_NAME);
    let recorder = Arc::new(Recorder::create(&history_path)?);
    let runtime = Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build()?;
    let system = runtime.block_on(async { System::start(options, recorder.clone()) })?;
    for (node, endpoint) in system.endpoints.iter().enumerate() {
        let item_count =
            runtime.block_on(read_node_contents(endpoint, &[])).context(format!("node {node}"))?;
        ensure!(
            item_count == 0,
            "node {node} has {item_count} rows and in-doubt branches; the run needs empty stores"
        );
    }
    runtime.block_on(try_join_all(system.endpoints.iter().map(|endpoint| create_field_rows(endpoint))))?;

    let observe_node = |node: &ChaosNode| MaintenanceActivity::new(&node.process.data_directory);
    let maintenance = (system.nodes.iter().map(|node| observe_node(&node.lock())))
        .chain(system.groups.iter().map(|group| observe_node(&group.lock().nodes[0])));
    let run = Run {
        options,
        runtime: &runtime,
        maintenance: Mutex::new(maintenance.collect()),
        system,
        schedule: Mutex::new(FaultSchedule {
            random: SmallRng::seed_from_u64(options.seed),
            undrawn_kinds: Vec::new(),
            started_count: 0,
            completed_counts: BTreeMap::new(),
            is_abandoned: false,
        }),
        start_time: Instant::now(),
    };
    if let Err(error) = run.run_load(report_progress).and_then(|xids| run.audit_nodes(&xids)) {
        recorder.record_event(EventKind::Failure(format!("{error:#}")));
    }
    let Run { system, schedule, maintenance, start_time, .. } = run;
    let duration_seconds = start_time.elapsed().as_secs_f64();
    system.stop_processes()?;
    runtime.shutdown_timeout(RESOLUTION_TIMEOUT);
    recorder.flush()?;
    ensure!(report_progress(options.fault_count).is_continue(), "the run was interrupted");

    let check = check_history(&History::load(&history_path)?);
    if !check.is_valid() {
        system.save_volumes()?;
    }
    let (fault_counts, maintenance) = (schedule.into_inner().completed_counts, maintenance.into_inner());
    Ok(ChaosReport { seed: options.seed, duration_seconds, fault_counts, maintenance, check })
}

impl Run<'_> {
    /// Returns, for each node, the XIDs whose outcomes it has to keep.
    fn run_load(&self, report_progress: ProgressCallback) -> Result<Vec<Vec<Xid>>> {
        let shutdown = CancellationToken::new();
        let mut clients = Vec::new();
        for (node, endpoint) in self.system.endpoints.iter().enumerate() {
            // The others leave a replaced leader at once, and so would hardly notice a stale read.
            let members = split_endpoint(endpoint).filter(|address| address != endpoint);
            let member_readers = members.flat_map(|address| [(address, Role::Reader); 2]);
            for (endpoint, role) in ROLES.map(|role| (&**endpoint, role)).into_iter().chain(member_readers) {
                let client_id = self.system.next_client_id.fetch_add(1, Ordering::Relaxed);
                let generator = OperationGenerator::new(self.options.seed, client_id);
                let client = run_direct_client(endpoint.into(), role, generator, shutdown.clone());
                clients.push((node, self.runtime.spawn(client)));
            }
        }
        self.system.coordinators.iter().try_for_each(|coordinator| coordinator.lock().process.start())?;

        thread::scope(|scope| {
            let injectors: Vec<_> = (0..self.options.concurrent_fault_count)
                .map(|_| {
                    scope.spawn(|| {
                        self.inject_faults().inspect_err(|_| self.schedule.lock().is_abandoned = true)
                    })
                })
                .collect();
            while !injectors.iter().all(|injector| injector.is_finished()) {
                self.maintenance.lock().iter_mut().for_each(|node| drop(node.sample_files()));
                let fault_count = self.schedule.lock().completed_counts.values().sum();
                self.schedule.lock().is_abandoned |= report_progress(fault_count).is_break();
                thread::sleep(SAMPLE_INTERVAL);
            }
            injectors.into_iter().try_for_each(|injector| injector.join().expect("inject_faults panicked"))
        })?;
        ensure!(!self.schedule.lock().is_abandoned, "the run was abandoned");
        self.system.visit_nodes(|node| node.process.check_process())?;

        // No delayed prepare may arrive after the coordinators' last recovery.
        thread::sleep(2 * MAX_DELAY);
        shutdown.cancel();
        self.system.coordinators.iter().try_for_each(|coordinator| coordinator.lock().process.finish())?;
        let mut xids = vec![Vec::new(); self.system.endpoints.len()];
        for (node, client) in clients {
            xids[node].extend(self.runtime.block_on(client)?.with_context(|| format!("node {node}"))?);
        }
        Ok(xids)
    }

    fn inject_faults(&self) -> Result<()> {
        while let Some((kind, mut random)) = self.draw_fault()? {
            let target_count = match kind.get_target() {
                Target::Node | Target::Network => self.system.endpoints.len(),
                Target::Coordinator => self.system.coordinators.len(),
            };
            let index = random.random_range(0..target_count);
            thread::sleep(random.random_range(Duration::ZERO..MAX_FAULT_GAP));
            self.system.recorder.record_event(EventKind::Note(format!("start of {kind} on {index}")));
            inject_fault(&self.system, kind, index, &mut random)
                .with_context(|| format!("{kind} on {index}"))?;
            self.system.recorder.record_event(EventKind::Note(format!("end of {kind} on {index}")));
            *self.schedule.lock().completed_counts.entry(kind.to_string()).or_default() += 1;
        }
        Ok(())
    }

    /// The faults go on until every local node has also cleaned its log and written a checkpoint.
    fn draw_fault(&self) -> Result<Option<(FaultKind, SmallRng)>> {
        let schedule = &mut *self.schedule.lock();
        let elapsed = self.start_time.elapsed();
        let is_complete =
            schedule.started_count >= self.options.fault_count && elapsed >= self.options.duration;
        let idle_node = self.maintenance.lock().iter().position(|node| !node.is_observed());
        if schedule.is_abandoned || (is_complete && idle_node.is_none()) {
            return Ok(None);
        }
        ensure!(
            !is_complete || elapsed < RESOLUTION_TIMEOUT,
            "node {} did not clean its log and write a checkpoint in {elapsed:.0?}; use smaller segments or a higher rate",
            idle_node.unwrap_or_default()
        );
        if schedule.undrawn_kinds.is_empty() {
            schedule.undrawn_kinds = self.options.fault_kinds.clone();
            schedule.undrawn_kinds.shuffle(&mut schedule.random);
        }
        schedule.started_count += 1;
        Ok(schedule.undrawn_kinds.pop().map(|kind| (kind, SmallRng::from_rng(&mut schedule.random))))
    }

    /// Reads every node as it is, then after a crash, then after a rebuild from its log alone, and
    /// then after a recovery from its followers alone.
    fn audit_nodes(&self, xids: &[Vec<Xid>]) -> Result<()> {
        self.system.recorder.record_event(EventKind::AuditStarted(()));
        let history = self.system.recorder.load_history()?;
        for (node, endpoint) in self.system.endpoints.iter().enumerate() {
            self.runtime
                .block_on(query_unanswered_commits(&history, node, endpoint))
                .context("the audit failed")?;
        }
        drop(history);
        let read_nodes = || {
            let reads = self
                .system
                .endpoints
                .iter()
                .zip(xids)
                .map(|(endpoint, xids)| read_node_contents(endpoint, xids));
            self.runtime.block_on(try_join_all(reads)).context("the audit failed")
        };
        read_nodes()?;
        let Nodes::Local { group_size, .. } = self.options.nodes else { return Ok(()) };
        for should_delete_index in [false, true] {
            for group in &self.system.groups {
                let group = &mut *group.lock();
                group.wait_for_redundancy()?;
                group.crash_members(group.nodes[0].get_hardest_crash())?;
                group.nodes.iter().filter(|_| should_delete_index).try_for_each(ChaosNode::delete_index)?;
                group.start_members()?;
            }
            for node in &self.system.nodes {
                let mut node = node.lock();
                let crash = node.get_hardest_crash();
                node.crash(crash)?;
                if should_delete_index {
                    node.delete_index()?;
                }
                node.process.start()?;
            }
            read_nodes()?;
        }
        if group_size.is_some_and(|size| size.voter_count >= FaultKind::DiskLoss.get_min_voter_count()) {
            for group in &self.system.groups {
                let mut group = group.lock();
                let leader_index = group.wait_for_redundancy()?;
                group.nodes[leader_index].end_process(Crash::Kill)?;
                restart_with_empty_disk(&mut group.nodes[leader_index])?;
            }
            read_nodes()?;
        }
        Ok(())
    }
}
