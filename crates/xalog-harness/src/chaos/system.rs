//! The processes, volumes and proxies of one run.

use std::{
    fs,
    path::PathBuf,
    process::Command,
    sync::{Arc, atomic::AtomicU32},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;
use xalog_launcher::{
    cluster::{ClusterOptions, LocalCluster, LocalNode},
    process::run_command,
};

use super::{
    ChaosOptions, FaultKind, Nodes, coordinator_load::CoordinatorLoad,
    coordinator_process::CoordinatorProcess, group::ChaosGroup, proxy::Proxy, wait_for_exit,
};
use crate::{
    history::{EventKind, Recorder},
    power_loss::PowerLossVolume,
};

/// The images are sparse.
const VOLUME_SIZE: u64 = 4 << 30;

pub struct System {
    /// Empty if the nodes run elsewhere, or are `groups`.
    pub nodes: Vec<Mutex<ChaosNode>>,
    pub groups: Vec<Mutex<ChaosGroup>>,
    pub proxies: Vec<Mutex<Proxy>>,
    pub coordinators: Vec<Mutex<Coordinator>>,
    /// The proxies' endpoints, through which every client connects.
    pub endpoints: Vec<String>,
    pub next_client_id: Arc<AtomicU32>,
    pub recorder: Arc<Recorder>,
}

/// The process is declared before its volume, so it ends before the volume is unmounted.
pub struct ChaosNode {
    pub process: LocalNode,
    pub volume: Option<PowerLossVolume>,
    /// Of its store.
    pub index: usize,
    pub recorder: Arc<Recorder>,
}

pub struct Coordinator {
    pub process: CoordinatorProcess,
    pub volume: Option<PowerLossVolume>,
}

#[derive(Clone, Copy)]
pub enum Crash {
    Terminate,
    Kill,
    PowerLoss,
}

impl System {
    /// Starts the nodes and the proxies. The coordinators start with the load.
    pub fn start(options: &ChaosOptions, recorder: Arc<Recorder>) -> Result<Self> {
        let (mut nodes, mut groups) = (Vec::new(), Vec::new());
        let node_endpoints: Vec<String> = match options.nodes {
            Nodes::Remote { ref endpoints } => endpoints.clone(),
            Nodes::Local { ref executable, count, group_size, ref serve_arguments } => {
                let cluster = ClusterOptions {
                    serve_arguments: serve_arguments.clone(),
                    ..ClusterOptions::new(executable, &options.directory, count)
                };
                if let Some(group_size) = group_size {
                    let cluster = ClusterOptions { group_size, ..cluster };
                    let start_group = |index| ChaosGroup::start(options, &cluster, index, &recorder);
                    groups = (0..count).map(start_group).collect::<Result<_>>()?;
                    groups.iter().map(|group| group.list_client_addresses().join("+")).collect()
                } else {
                    nodes = start_nodes(options, cluster, &recorder)?;
                    nodes.iter().map(|node| node.process.get_endpoint()).collect()
                }
            }
        };
        let proxies: Vec<Proxy> = (node_endpoints.iter().enumerate())
            .map(|(index, endpoint)| {
                Proxy::start(index, endpoint, recorder.clone(), options.seed ^ index as u64)
            })
            .collect::<Result<_>>()?;
        let endpoints: Vec<String> = proxies.iter().map(|proxy| proxy.endpoint.clone()).collect();
        let next_client_id = Arc::new(AtomicU32::new(0));

        let create_coordinator = |index: usize| -> Result<Mutex<Coordinator>> {
            let name = format!("coordinator-{index}");
            let (directory, volume) = create_storage(options, &name, &[FaultKind::CoordinatorPowerLoss])?;
            let process = CoordinatorProcess {
                executable: options.coordinator_executable.clone(),
                log_path: options.directory.join(name + ".log"),
                load: CoordinatorLoad {
                    directory,
                    endpoints: endpoints.clone(),
                    seed: options.seed,
                    first_client_id: 0,
                    is_one_sync_only: index == options.coordinator_count,
                    transactions_per_second: options.transactions_per_second
                        / options.coordinator_count as f64,
                },
                next_client_id: next_client_id.clone(),
                recorder: recorder.clone(),
                running: None,
            };
            Ok(Coordinator { process, volume }.into())
        };
        let can_lose_log = options.fault_kinds.contains(&FaultKind::CoordinatorLogLoss);
        let coordinator_count = options.coordinator_count + usize::from(can_lose_log);
        let coordinators = (0..coordinator_count).map(create_coordinator).collect::<Result<_>>()?;
        let (nodes, proxies) = (nodes.into_iter().map(Mutex::new), proxies.into_iter().map(Mutex::new));
        Ok(Self {
            nodes: nodes.collect(),
            groups: groups.into_iter().map(Mutex::new).collect(),
            proxies: proxies.collect(),
            coordinators,
            endpoints,
            next_client_id,
            recorder,
        })
    }

    pub fn stop_processes(&self) -> Result<()> {
        self.coordinators.iter().try_for_each(|coordinator| coordinator.lock().process.kill())?;
        self.visit_nodes(|node| node.process.kill())
    }

    /// Includes the members of groups.
    pub fn visit_nodes(&self, mut visit: impl FnMut(&mut ChaosNode) -> Result<()>) -> Result<()> {
        self.nodes.iter().try_for_each(|node| visit(&mut node.lock()))?;
        self.groups.iter().try_for_each(|group| group.lock().nodes.iter_mut().try_for_each(&mut visit))
    }

    /// Copies the contents of each volume to `VOLUME.saved`, since the volume ends with the run.
    pub fn save_volumes(&self) -> Result<()> {
        self.visit_nodes(|node| node.volume.iter().try_for_each(save_volume))?;
        self.coordinators
            .iter()
            .try_for_each(|process| process.lock().volume.iter().try_for_each(save_volume))
    }
}

impl ChaosNode {
    pub fn get_hardest_crash(&self) -> Crash {
        if self.volume.is_some() { Crash::PowerLoss } else { Crash::Kill }
    }

    pub fn delete_index(&self) -> Result<()> {
        let index_directory = self.process.data_directory.join("index");
        if index_directory.exists() {
            fs::remove_dir_all(index_directory)?;
        }
        Ok(())
    }

    pub fn record_note(&self, note: String) {
        self.recorder.record_event(EventKind::Note(format!("node {}: {note}", self.index)));
    }

    /// [`Self::end_process`] for the last process of a store.
    pub fn crash(&mut self, crash: Crash) -> Result<()> {
        self.end_process(crash)?;
        self.recorder.record_node_event(self.index, EventKind::NodeStopped(()));
        Ok(())
    }

    /// Fails if the process had already exited by itself.
    pub fn end_process(&mut self, crash: Crash) -> Result<()> {
        self.process.check_process()?;
        match crash {
            Crash::Terminate => {
                self.process.send_signal(Signal::TERM)?;
                let status = wait_for_exit(|| self.process.poll_exit())?;
                ensure!(
                    status.success(),
                    "SIGTERM ended node {} with {status}:\n{}",
                    self.index,
                    self.process.read_log_tail()
                );
            }
            Crash::Kill => self.process.kill()?,
            Crash::PowerLoss => {
                let volume = self.volume.as_ref().context("the node has no power-loss volume")?;
                // A machine without power does not see its disk fail. SIGKILL, unlike SIGSTOP, reaches
                // every thread at once, and the cut can still interrupt a sync that is in progress.
                self.process.send_signal(Signal::KILL)?;
                volume.cut_power()?;
                self.process.kill()?;
                volume.remount()?;
            }
        }
        Ok(())
    }
}

fn start_nodes(
    options: &ChaosOptions,
    cluster: ClusterOptions,
    recorder: &Arc<Recorder>,
) -> Result<Vec<ChaosNode>> {
    let storages = (0..cluster.data_directories.len())
        .map(|index| create_storage(options, &format!("node-{index}"), &[FaultKind::PowerLoss]));
    let (data_directories, volumes): (Vec<_>, Vec<_>) = storages.collect::<Result<_>>()?;
    let cluster = LocalCluster::start(&ClusterOptions { data_directories, ..cluster })?;
    let nodes = cluster.nodes.into_iter().zip(volumes).enumerate();
    Ok(nodes
        .map(|(index, (process, volume))| ChaosNode { process, volume, index, recorder: recorder.clone() })
        .collect())
}

/// Returns a data directory, which is on a volume of its own if the run includes one of `volume_kinds`.
pub fn create_storage(
    options: &ChaosOptions,
    name: &str,
    volume_kinds: &[FaultKind],
) -> Result<(PathBuf, Option<PowerLossVolume>)> {
    let directory = options.directory.join(name);
    let needs_volume = volume_kinds.iter().any(|kind| options.fault_kinds.contains(kind));
    let volume = needs_volume.then(|| PowerLossVolume::create(&directory, VOLUME_SIZE)).transpose()?;
    Ok((directory.join("data"), volume))
}

fn save_volume(volume: &PowerLossVolume) -> Result<()> {
    let directory = volume.get_directory();
    run_command(Command::new("cp").arg("-a").arg(directory).arg(directory.with_added_extension("saved")))
        .map(drop)
}
