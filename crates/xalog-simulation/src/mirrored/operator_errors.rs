//! An operator who runs commands in random order: promotions beside running nodes, restarts of
//! replaced nodes, mirrors that are recreated empty, and mirrors given to the wrong node.
//!
//! - No directory loses an acknowledged record unless the operator empties it.
//! - Unless the operator accepts the risk of a split brain, all acknowledged records form one history.

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Result, ensure};
use rand::{Rng, seq::IteratorRandom};
use tokio::time::{sleep, timeout};
use xalog_engine::{Engine, EngineOptions, StoreId, create_store};
use xalog_log::FollowerLog;
use xalog_platform::{scheduler::Scheduler, simulated_disk::SimulatedDisk};
use xalog_proto::{Completion, Response, Xid};
use xalog_replication::{
    Mirror, MirrorError, MirroredNode, accept_data_loss, drop_mirrors_offline, promote_mirror,
    protocol::{Link, Request},
};

use super::{
    deployment::{Deployment, LOG_DIRECTORY},
    network::{Host, Network},
};
use crate::{
    DATA_DIRECTORY,
    requests::{build_execute, build_put},
    workload::choose_one,
};

const STEP_COUNT: usize = 40;
const MIRROR_COUNT: usize = 3;
const MAX_NODE_COUNT: usize = 3;
const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);

/// An incarnation, and the sequence number of a record that it wrote.
type Point = (u64, u64);

#[derive(Clone)]
struct NodeProcess {
    node: Arc<MirroredNode>,
    startup_result: Arc<OnceLock<Result<Engine, MirrorError>>>,
}

struct Machine {
    address: String,
    disk: SimulatedDisk,
    is_running: bool,
    node_process: Option<NodeProcess>,
    /// The acknowledged records that the disk had at the last inspection.
    stored_points: BTreeSet<Point>,
}

pub struct OperatorSchedule<'a> {
    deployment: &'a mut Deployment,
    options: EngineOptions,
    network: Network,
    store_id: StoreId,
    /// The first `MIRROR_COUNT` run mirrors, and the others nodes.
    machines: Vec<Machine>,
    /// Such an operator also copies directories.
    accepts_split_brain_risk: bool,
    acknowledged_points: BTreeSet<Point>,
}

impl<'a> OperatorSchedule<'a> {
    pub async fn run_steps(deployment: &'a mut Deployment, options: EngineOptions) -> Result<()> {
        let disks: Vec<_> = (0..=MIRROR_COUNT).map(|_| deployment.create_disk()).collect();
        let environment = deployment.start_host("init", &disks[MIRROR_COUNT]).environment;
        let mut schedule = Self {
            options,
            network: Network::new(deployment.random.random()),
            store_id: create_store(&environment, Path::new(DATA_DIRECTORY))?,
            machines: Vec::new(),
            accepts_split_brain_risk: deployment.random.random(),
            acknowledged_points: BTreeSet::new(),
            deployment,
        };
        disks.into_iter().for_each(|disk| _ = schedule.add_machine(disk));
        (0..MIRROR_COUNT).try_for_each(|index| schedule.start_mirror(index))?;
        let addresses = (0..schedule.deployment.random.random_range(1..=2)).map(format_address).collect();
        schedule.start_node(MIRROR_COUNT, addresses);
        sleep(Duration::from_secs(2)).await;
        for _ in 0..STEP_COUNT {
            schedule.run_command().await?;
            sleep(Duration::from_millis(choose_one(&mut schedule.deployment.random, &[0, 10, 150, 800])))
                .await;
            if schedule.deployment.random.random_bool(0.6) {
                schedule.write_to_nodes().await?;
                schedule.check_disks()?;
            }
        }
        schedule.check_disks()?;
        (0..schedule.machines.len()).for_each(|index| schedule.stop_machine(index));
        schedule.network.0.lock().listeners.clear();
        Ok(())
    }

    fn print_trace(&self, message: std::fmt::Arguments) {
        if self.deployment.is_traced {
            eprintln!("--- {message}");
        }
    }

    fn add_machine(&mut self, disk: SimulatedDisk) -> usize {
        let (index, stored_points) = (self.machines.len(), BTreeSet::new());
        let address = format_address(index);
        self.machines.push(Machine { address, disk, is_running: false, node_process: None, stored_points });
        index
    }

    fn stop_machine(&mut self, index: usize) {
        self.print_trace(format_args!("machine {index} stops"));
        let machine = &mut self.machines[index];
        let process = machine.node_process.take();
        if let Some(Err(error)) = process.as_ref().and_then(|process| process.startup_result.get())
            && error.to_string().contains("may have been acknowledged")
        {
            self.deployment.record_event("a start refuses two histories");
        }
        machine.disk.crash_process();
        machine.is_running = false;
    }

    fn start_host(&mut self, index: usize) -> Host {
        self.stop_machine(index);
        self.deployment.start_host(&self.machines[index].address, &self.machines[index].disk)
    }

    fn start_mirror(&mut self, index: usize) -> Result<()> {
        let host = self.start_host(index);
        self.print_trace(format_args!("mirror {index} starts"));
        let mirror = Mirror::open(&host.environment, Path::new(DATA_DIRECTORY))?;
        self.network.0.lock().listeners.insert(host.name.clone(), (host, mirror.connect()));
        self.machines[index].is_running = true;
        Ok(())
    }

    fn start_node(&mut self, index: usize, addresses: Vec<String>) {
        let host = self.start_host(index);
        self.print_trace(format_args!("node {index} starts with {addresses:?}"));
        let (transport, path) = (self.network.create_transport(&host), Path::new(DATA_DIRECTORY));
        let node = MirroredNode::new(host.environment, transport, path, addresses, Some(self.store_id));
        let (process, options) = (NodeProcess { node, startup_result: Arc::default() }, self.options.clone());
        (self.machines[index].node_process, self.machines[index].is_running) = (Some(process.clone()), true);
        let startup = async move {
            let _ = process.startup_result.set(process.node.open_engine(options, Arc::default()).await);
        };
        host.scheduler.spawn_worker("main", Box::pin(startup));
    }

    fn start_node_with_random_mirrors(&mut self, index: usize) {
        let indices = (0..MIRROR_COUNT).filter(|_| self.deployment.random.random_bool(0.3));
        let addresses = indices.map(format_address).collect();
        self.start_node(index, addresses);
    }

    fn empty_mirror(&mut self, index: usize) -> Result<()> {
        self.stop_machine(index);
        self.print_trace(format_args!("mirror {index} is emptied"));
        self.machines[index].disk = self.deployment.create_disk();
        self.machines[index].stored_points.clear();
        if self.deployment.random.random_bool(0.7) { self.start_mirror(index) } else { Ok(()) }
    }

    fn copy_disk(&mut self, index: usize) -> SimulatedDisk {
        let disk = self.machines[index].disk.fork(self.deployment.random.random());
        disk.crash_process();
        disk
    }

    fn promote_mirror(&mut self, index: usize) -> Result<()> {
        self.stop_machine(index);
        let disk = self.copy_disk(index);
        let environment = self.deployment.start_host("promote", &disk).environment;
        if promote_mirror(&environment, Path::new(DATA_DIRECTORY), &[], false).is_err() {
            return self.start_mirror(index);
        }
        self.print_trace(format_args!("mirror {index} is promoted"));
        let node_index = self.add_machine(disk);
        self.start_node_with_random_mirrors(node_index);
        if self.accepts_split_brain_risk && self.deployment.random.random_bool(0.3) {
            return self.start_mirror(index);
        }
        self.empty_mirror(index)
    }

    /// Returns whether the node accepts the request.
    async fn call_node(&self, index: usize, request: Request) -> bool {
        let Some(process) = &self.machines[index].node_process else { return false };
        let link = Link::new(process.node.create_peer(), 0);
        let result = timeout(REQUEST_TIMEOUT, link.call_for_mirrors(request.clone())).await;
        self.print_trace(format_args!("node {index}: {request:?}: {result:?}"));
        matches!(result, Ok(Ok(_)))
    }

    async fn drop_mirror(&mut self, node_index: usize, mirror_index: usize) -> Result<()> {
        let (address, accepts_split_brain_risk) =
            (format_address(mirror_index), self.accepts_split_brain_risk);
        let is_dropped = if self.machines[node_index].is_running {
            self.call_node(node_index, Request::DropMirror { address, accepts_split_brain_risk }).await
        } else {
            let (environment, path) = (self.start_host(node_index).environment, Path::new(DATA_DIRECTORY));
            let result = drop_mirrors_offline(&environment, path, &[address], accepts_split_brain_risk);
            self.print_trace(format_args!(
                "stopped node {node_index} drops mirror {mirror_index}: {result:?}"
            ));
            result.is_ok()
        };
        // The manual says to empty a dropped mirror.
        if is_dropped && !accepts_split_brain_risk { self.empty_mirror(mirror_index) } else { Ok(()) }
    }

    async fn run_command(&mut self) -> Result<()> {
        let random = &mut self.deployment.random;
        let (mirror_index, node_index) =
            (random.random_range(0..MIRROR_COUNT), random.random_range(MIRROR_COUNT..self.machines.len()));
        let has_spare_machine = self.machines.len() < MIRROR_COUNT + MAX_NODE_COUNT;
        match random.random_range(0..20) {
            0 | 1 if has_spare_machine => self.promote_mirror(mirror_index)?,
            2 if has_spare_machine => {
                let is_copy = self.accepts_split_brain_risk && random.random();
                let disk = if is_copy { self.copy_disk(node_index) } else { self.deployment.create_disk() };
                let index = self.add_machine(disk);
                self.start_node(index, vec![format_address(mirror_index)]);
            }
            3 => self.empty_mirror(mirror_index)?,
            4 => self.stop_machine(mirror_index),
            5 => self.stop_machine(node_index),
            6..=9 => self.drop_mirror(node_index, mirror_index).await?,
            10..=12 => {
                _ = self
                    .call_node(node_index, Request::AddMirror { address: format_address(mirror_index) })
                    .await
            }
            13 | 14 => {
                let link = (format_address(node_index), format_address(mirror_index));
                let cut_links = &mut self.network.0.lock().cut_links;
                match cut_links.iter().choose(random).filter(|_| random.random()).cloned() {
                    Some(cut_link) => cut_links.remove(&cut_link),
                    None => cut_links.insert(link),
                };
                self.print_trace(format_args!("cut links: {cut_links:?}"));
            }
            15 | 16 => self.start_mirror(mirror_index)?,
            _ => self.start_node_with_random_mirrors(node_index),
        }
        Ok(())
    }

    async fn write_to_nodes(&mut self) -> Result<()> {
        for index in MIRROR_COUNT..self.machines.len() {
            let Some(process) = self.machines[index].node_process.clone() else { continue };
            let Some(Ok(engine)) = process.startup_result.get() else { continue };
            let key: [u8; 8] = self.deployment.random.random();
            let xid = Xid { global_transaction_id: key.into(), ..Xid::default() };
            let request = build_execute(xid, vec![build_put(&key, b"value")], Completion::Commit);
            let commit = async {
                let reply = engine.handle_request(request, &Arc::from("client")).await;
                engine.get_log().wait_until_durable(reply.durable_at).await.ok()?;
                (!matches!(reply.response, Response::Error(_))).then_some(reply.durable_at)
            };
            let Ok(Some(sequence)) = timeout(REQUEST_TIMEOUT, commit).await else { continue };
            let (manifest, incarnation) =
                (engine.get_log().get_manifest(), engine.get_log().get_incarnation());
            self.print_trace(format_args!("node {index} acknowledges {:?}", (incarnation, sequence)));
            let mut points = self.acknowledged_points.iter();
            if let Some(point) = points.find(|point| !manifest.contains_point(point.0, point.1, sequence)) {
                ensure!(
                    self.accepts_split_brain_risk,
                    "node {index} serves without the acknowledged {point:?}"
                );
                self.deployment.record_event("two histories acknowledge records");
            }
            self.acknowledged_points.insert((incarnation, sequence));
        }
        Ok(())
    }

    fn read_stored_points(&mut self, index: usize) -> Result<BTreeSet<Point>> {
        let disk = self.copy_disk(index);
        let environment = self.deployment.start_host("inspect", &disk).environment;
        // This also completes an interrupted installation.
        let Ok((_, last_sequence)) = accept_data_loss(&environment, Path::new(DATA_DIRECTORY)) else {
            return Ok(BTreeSet::new());
        };
        let manifest =
            FollowerLog::open(&environment, Path::new(LOG_DIRECTORY), None)?.get_directory().get_manifest();
        let points = self.acknowledged_points.iter().copied();
        Ok(points.filter(|point| manifest.contains_point(point.0, point.1, last_sequence)).collect())
    }

    fn check_disks(&mut self) -> Result<()> {
        for index in 0..self.machines.len() {
            let points = self.read_stored_points(index)?;
            let lost_points: Vec<_> = self.machines[index].stored_points.difference(&points).collect();
            ensure!(lost_points.is_empty(), "machine {index} has lost the acknowledged {lost_points:?}");
            self.machines[index].stored_points = points;
        }
        Ok(())
    }
}

fn format_address(index: usize) -> String {
    format!("machine-{index}")
}
