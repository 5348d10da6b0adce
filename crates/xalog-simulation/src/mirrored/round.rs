//! One round: every process starts, the node serves under faults, and all processes die.

mod rollback;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    ops::Range,
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;
use tokio::time::{Instant, sleep, timeout};
use xalog_backup::back_up_store;
use xalog_engine::{Engine, Reply};
use xalog_log::SegmentId;
use xalog_platform::simulated_disk::SimulatedDisk;
use xalog_proto::{ErrorCode, Response};
use xalog_replication::{
    MirroredNode, TransferProgress, promote_mirror,
    protocol::{Link, MirrorPhase, MirrorSummary, Request},
};

use super::{
    BACKUP_DIRECTORY,
    deployment::{Deployment, LOG_DIRECTORY, MirrorMachine},
    network::{Host, Network},
};
use crate::{
    DATA_DIRECTORY, Process, World,
    clients::run_clients,
    model::Model,
    process::ProcessStopped,
    requests::{build_get, build_read, build_recover},
};

const LIVENESS_TIMEOUT: Duration = Duration::from_secs(100);
/// Faults end after this time, so that every wait must end too.
const FAULT_DURATION: Duration = Duration::from_secs(20);
/// A throttled request is refused after 2 s. The throttle may begin a little before the log stalls.
const MIN_OVERLOADING_STALL: Duration = Duration::from_secs(1);
/// After such a stall, requests are refused at once until the checkpoint that waited for it is published.
const MAX_OVERLOAD_AFTER_STALL: Duration = Duration::from_millis(250);
/// The node learns of a mirror's free space with its next snapshot.
const MAX_SPACE_REPORT_DELAY: Duration = Duration::from_secs(5);
/// One interval each of the node's monitor and of its allocator, and the time in which a refusal is checked.
const MAX_SPACE_UPDATE_DELAY: Duration = Duration::from_millis(300);
const SCRUB_DURATION: Duration = Duration::from_secs(35);

#[derive(Clone, Debug)]
pub struct Plan {
    pub action_count: usize,
    /// For each tick.
    pub fault_probability: f64,
    pub has_node_fault: bool,
    /// Otherwise the node relies on the mirrors that it remembers.
    pub passes_addresses: bool,
    pub makes_backup: bool,
    /// Another node takes over while this one still runs.
    pub has_failover: bool,
    pub waits_for_redundancy: bool,
}

#[derive(Clone)]
struct NodeProcess {
    host: Host,
    node: Arc<MirroredNode>,
}

/// Samples of the log's end that are not durable yet, oldest first.
#[derive(Default)]
struct PendingRecords(VecDeque<(u64, Instant)>);

impl PendingRecords {
    /// `sequences` runs from the durable sequence number to the log's end.
    fn measure_oldest_age(&mut self, sequences: Range<u64>, now: Instant) -> Duration {
        self.0.push_back((sequences.end, now));
        self.0.drain(..self.0.partition_point(|&(sequence, _)| sequence <= sequences.start));
        self.0.front().map_or(Duration::ZERO, |&(_, sample_time)| now - sample_time)
    }
}

pub struct Round<'a> {
    pub plan: Plan,
    pub deployment: RefCell<&'a mut Deployment>,
    /// Each finished backup, with the model of what it must hold.
    pub backups: RefCell<Vec<(SimulatedDisk, Model)>>,
    network: Network,
    current_node: RefCell<Option<NodeProcess>>,
    fault_end_time: Cell<Instant>,
    takes_images: Cell<bool>,
    /// By address.
    mirror_images: RefCell<BTreeMap<String, SimulatedDisk>>,
}

/// Makes one of the mirrors the node. Returns its disk.
pub fn promote_random_mirror(deployment: &mut Deployment) -> Result<SimulatedDisk> {
    let index = deployment.random.random_range(0..deployment.mirrors.len());
    deployment.stop_mirror(index);
    let disk = deployment.mirrors.remove(index).disk;
    let host = deployment.start_host("promote", &disk);
    promote_mirror(&host.environment, Path::new(DATA_DIRECTORY), &[], false)
        .context("cannot promote a mirror")?;
    deployment.mirror_change_count += 1;
    if deployment.mirrors.is_empty() || deployment.random.random() {
        deployment.add_mirror();
    }
    deployment.record_event("a mirror is promoted");
    Ok(disk)
}

impl<'a> Round<'a> {
    pub fn new(deployment: &'a mut Deployment, plan: Plan) -> Self {
        Self {
            takes_images: Cell::new(plan.has_failover),
            mirror_images: RefCell::default(),
            plan,
            network: Network::new(deployment.random.random()),
            deployment: RefCell::new(deployment),
            backups: RefCell::default(),
            current_node: RefCell::default(),
            fault_end_time: Cell::new(Instant::now() + FAULT_DURATION),
        }
    }

    fn choose_seed(&self) -> u64 {
        self.deployment.borrow_mut().random.random()
    }

    fn choose_bool(&self, probability: f64) -> bool {
        self.deployment.borrow_mut().random.random_bool(probability)
    }

    pub async fn run(&self, world: &mut World) -> Result<()> {
        let result = tokio::select! {
            biased;
            result = self.run_machines() => result,
            result = self.run_nodes(world) => result,
            result = self.run_operator() => result,
        };
        let deployment = &mut **self.deployment.borrow_mut();
        deployment.crash_disk(&world.disk);
        (0..deployment.mirrors.len()).for_each(|index| deployment.stop_mirror(index));
        self.network.0.lock().listeners.clear();
        result.and_then(|()| deployment.record_discards(&self.network))
    }

    async fn run_machines(&self) -> Result<()> {
        self.deployment.borrow_mut().filled_addresses.clear();
        loop {
            {
                let deployment = &mut **self.deployment.borrow_mut();
                let name =
                    self.current_node.borrow().as_ref().map_or(String::new(), |node| node.host.name.clone());
                deployment.record_discards(&self.network)?;
                if Instant::now() >= self.fault_end_time.get() {
                    deployment.end_faults(&self.network, &name);
                } else if deployment.random.random_bool(self.plan.fault_probability) {
                    deployment.inject_fault(&self.network, &name)?;
                }
                deployment.restart_mirrors(&self.network)?;
            }
            self.take_mirror_images();
            sleep(Deployment::TICK).await;
        }
    }

    /// Drops the mirrors that are gone or that the node does not fill by itself, and adds those that are new.
    async fn run_operator(&self) -> Result<()> {
        loop {
            sleep(Duration::from_millis(self.choose_seed() % 300)).await;
            let Some(NodeProcess { node, host, .. }) = self.current_node.borrow().clone() else { continue };
            let (link, expected) =
                (Link::new(node.create_peer(), 0), self.deployment.borrow().list_addresses());
            let listed = node.list_mirrors();
            let unexpected = listed
                .iter()
                .find(|mirror| mirror.phase != MirrorPhase::Dropping && !expected.contains(&mirror.address));
            let mut refused = None;
            for mirror in listed.iter().filter(|mirror| mirror.phase != MirrorPhase::Dropping) {
                let (deployment, error) =
                    (&mut **self.deployment.borrow_mut(), mirror.last_error.as_deref().unwrap_or_default());
                let is_lost = deployment
                    .mirrors
                    .iter()
                    .all(|machine| machine.address != mirror.address || !machine.is_witness);
                if error.contains("--accept-split-brain-risk") {
                    ensure!(
                        !deployment.has_witness(mirror.phase == MirrorPhase::Awaited)?,
                        "the node needs a decision although a mirror has kept its promise: {listed:?}"
                    );
                    refused = if is_lost { Some(mirror) } else { refused.or(Some(mirror)) };
                } else if error.contains("it has lost its copy") {
                    ensure!(is_lost, "the node waits for a mirror that has lost nothing: {listed:?}");
                    deployment.record_event("a start waits for a lost copy");
                    refused = Some(mirror);
                }
                deployment.discard_diverged_mirror(&error.replacen("it", &mirror.address, 1));
            }
            let missing =
                expected.iter().find(|address| listed.iter().all(|mirror| mirror.address != **address));
            let (request, event) = match (unexpected.or(refused), missing) {
                (Some(mirror), _) => (
                    Request::DropMirror { address: mirror.address.clone(), accepts_split_brain_risk: true },
                    if unexpected.is_some() { "a mirror is dropped" } else { "the last mirror is replaced" },
                ),
                (_, Some(address)) => {
                    (Request::AddMirror { address: address.clone() }, "a mirror is added to a running node")
                }
                _ => continue,
            };
            if host.is_alive()
                && matches!(timeout(Duration::from_secs(5), link.call_for_mirrors(request)).await, Ok(Ok(_)))
            {
                let deployment = &mut **self.deployment.borrow_mut();
                deployment.record_event(event);
                // A damaged copy that is no member may hold another history, so it is added again only empty.
                let is_damaged = |machine: &MirrorMachine| {
                    deployment.has_latent_damage
                        && !machine.is_witness
                        && refused
                            .is_some_and(|mirror| unexpected.is_none() && mirror.address == machine.address)
                };
                if let Some(index) = deployment.mirrors.iter().position(is_damaged) {
                    deployment.empty_mirror(index);
                }
            }
        }
    }

    /// Returns `None` if an injected fault ends the process first, or the operator has to empty a directory.
    async fn start_node(
        &self,
        world: &mut World,
        name: &str,
        passes_addresses: bool,
    ) -> Result<Option<(NodeProcess, Engine)>> {
        let host = self.deployment.borrow_mut().start_host(name, &world.disk);
        host.scheduler.adjust_unix_time(world.unix_time_offset_ms);
        let addresses = if passes_addresses { self.deployment.borrow().list_addresses() } else { Vec::new() };
        let (transport, store_id) = (self.network.create_transport(&host), self.deployment.borrow().store_id);
        let node = MirroredNode::new(
            host.environment.clone(),
            transport,
            Path::new(DATA_DIRECTORY),
            addresses,
            store_id,
        );
        self.network.0.lock().listeners.insert(name.into(), (host.clone(), node.create_peer()));
        let process = NodeProcess { host, node };
        self.current_node.replace(Some(process.clone()));
        let result = tokio::select! {
            biased;
            () = process.host.wait_for_crash() => return Ok(None),
            result = timeout(LIVENESS_TIMEOUT, process.node.open_engine(world.options.clone(), Arc::default())) => result,
        };
        match result.with_context(|| format!("the node does not start: {:?}", process.node.list_mirrors()))? {
            Ok(engine) => Ok(Some((process, engine))),
            Err(_) if !world.disk.take_injected_faults().is_empty() => Ok(None),
            Err(error) => self.discard_diverged_copy(world, &error.to_string()).map(|()| None),
        }
    }

    /// A start may refuse only an old disk, with records that a later node has superseded.
    fn discard_diverged_copy(&self, world: &mut World, message: &str) -> Result<()> {
        let deployment = &mut **self.deployment.borrow_mut();
        if deployment.discard_diverged_mirror(message) {
            return Ok(());
        }
        let is_node_diverged = message.starts_with(&format!("{DATA_DIRECTORY:?} has records that"));
        ensure!(
            is_node_diverged && deployment.has_unverifiable_node_tail(),
            "the node cannot start: {message}"
        );
        deployment.crash_disk(&world.disk);
        (world.disk, deployment.node_image_change_count) = (deployment.create_disk(), None);
        deployment.record_event("a diverged node is emptied");
        Ok(())
    }

    async fn run_nodes(&self, world: &mut World) -> Result<()> {
        world.model.tolerated_codes =
            Vec::from_iter(self.plan.has_node_fault.then_some(ErrorCode::Unavailable));
        if self.plan.has_node_fault {
            world.disk.schedule_fault(self.deployment.borrow_mut().choose_fault());
        }
        let Some((first, engine)) = self.start_node(world, "node", self.plan.passes_addresses).await? else {
            return Ok(());
        };
        let is_running = self
            .serve_clients(world, &first, &engine, self.plan.waits_for_redundancy && !self.plan.has_failover)
            .await?;
        self.deployment.borrow_mut().record_discards(&self.network)?;
        if !(is_running && self.plan.has_failover && self.deployment.borrow().is_redundant) {
            return Ok(());
        }
        world.disk.cancel_faults();
        let has_rollback = self.choose_bool(0.4);
        if has_rollback {
            self.outdate_mirror_images(&first, &engine).await?;
        }
        let (old_disk, old_change_count) = (world.disk.clone(), self.deployment.borrow().mirror_change_count);
        let old_addresses = self.deployment.borrow().list_addresses();
        let is_promotion = self.choose_bool(0.5);
        for address in old_addresses.iter().filter(|_| self.choose_bool(0.75)) {
            self.network.0.lock().cut_links.insert((first.host.name.clone(), address.clone()));
        }
        {
            let deployment = &mut **self.deployment.borrow_mut();
            world.disk =
                if is_promotion { promote_random_mirror(deployment)? } else { deployment.create_disk() };
            deployment.is_redundant = false;
            deployment.mirror_change_count += 1;
            deployment.record_event("a running node is replaced");
        }
        let is_replaced = Cell::new(false);
        let serve_successor = async {
            let (second, successor) =
                self.start_node(world, "successor", true).await?.context("no fault was injected")?;
            is_replaced.set(true);
            world.model.acknowledge_replies(engine.get_durable_sequence());
            self.serve_clients(world, &second, &successor, self.plan.waits_for_redundancy || has_rollback)
                .await?;
            // The other mirror remembers the promise that this one forgets.
            let deployment_addresses = self.deployment.borrow().list_addresses();
            let kept_addresses: Vec<_> =
                old_addresses.iter().filter(|address| deployment_addresses.contains(address)).collect();
            let (is_redundant, mut old_mirror_index) = (self.deployment.borrow().is_redundant, None);
            if let Some(address) = kept_addresses.first().filter(|_| has_rollback && is_redundant) {
                old_mirror_index = self.roll_back_mirror(address, &second.host.name);
                // With another of its mirrors, it would take the store back.
                if old_mirror_index.is_some() && kept_addresses.len() == 1 {
                    self.restart_replaced_node(&old_disk, world.options.clone()).await?;
                }
            } else if is_redundant && old_addresses.len() == 2 && old_addresses == deployment_addresses {
                self.fault_end_time.set(Instant::now() + FAULT_DURATION);
                self.network.0.lock().cut_links.insert((second.host.name.clone(), old_addresses[0].clone()));
                self.deployment.borrow_mut().empty_mirror(0);
                self.deployment.borrow_mut().record_event("a replaced node finds an empty mirror");
            }
            self.network.0.lock().cut_links.retain(|(sender, _)| *sender != first.host.name);
            sleep(Duration::from_secs(2)).await;
            old_mirror_index.inspect(|index| self.deployment.borrow_mut().empty_mirror(*index));
            Ok(())
        };
        let result = tokio::select! {
            biased;
            result = probe_replaced_node(&engine, &is_replaced) => result,
            result = serve_successor => result,
        };
        let deployment = &mut **self.deployment.borrow_mut();
        deployment.crash_disk(&old_disk);
        deployment.node_images.push((old_disk, old_change_count));
        result
    }

    /// Returns whether the node is still running.
    async fn serve_clients(
        &self,
        world: &mut World,
        node: &NodeProcess,
        engine: &Engine,
        waits_for_redundancy: bool,
    ) -> Result<bool> {
        let process = Process {
            engine: engine.clone(),
            scheduler: node.host.scheduler.clone(),
            disk: node.host.disk.clone(),
            model: RefCell::new(&mut world.model),
            coverage: RefCell::new(&mut world.coverage),
            crash_count: node.host.crash_count,
            start_time: Instant::now(),
            is_traced: world.is_traced,
            has_outcome_retention: world.options.outcome_retention.is_some(),
        };
        // Until then, the model's pending replies have the sequence numbers of an earlier process.
        let has_recovered = Cell::new(false);
        let work = async {
            process.check_recovery().await.context("wrong state after a restart")?;
            has_recovered.set(true);
            process.check_history_point().await?;
            process.check_rows(&world.workload).await?;
            let clients =
                run_clients(&process, &mut world.workload, self.plan.action_count, self.choose_seed());
            futures::future::try_join(clients, self.back_up_node(&process, &node.host.name)).await?;
            if waits_for_redundancy {
                timeout(LIVENESS_TIMEOUT, self.wait_for_redundancy(node, engine)).await.with_context(
                    || format!("the mirrors do not catch up: {:?}", node.node.list_mirrors()),
                )?;
            }
            Ok(())
        };
        let result: Result<()> = tokio::select! {
            biased;
            () = node.host.wait_for_crash() => Err(ProcessStopped.into()),
            _ = engine.wait_for_failure() => Err(ProcessStopped.into()),
            never = self.tolerate_overload_during_stalls(&process) => match never {},
            never = self.tolerate_full_mirrors(&node.node, &process) => match never {},
            result = work => result,
        };
        process.model.borrow_mut().tolerated_codes.retain(|code| *code != ErrorCode::Overloaded);
        self.deployment.borrow_mut().acknowledged_sequence = engine.get_durable_sequence();
        if has_recovered.get() {
            process.model.borrow_mut().acknowledge_replies(engine.get_durable_sequence());
        }
        match result {
            Err(error) if error.is::<ProcessStopped>() => {
                let failure = timeout(Duration::from_millis(1), engine.wait_for_failure()).await;
                ensure!(
                    !process.disk.take_injected_faults().is_empty(),
                    "the node stopped without a fault: {failure:?}"
                );
                Ok(false)
            }
            result => result.map(|()| process.disk.take_injected_faults().is_empty()),
        }
    }

    /// Accepts `STORAGE_FULL` only in a round's period of faults, once a mirror's volume has been filled, and unless
    /// another mirror has counted for [`MAX_SPACE_UPDATE_DELAY`]. It runs at each poll of the task, before any reply is checked.
    fn tolerate_full_mirrors(
        &self,
        node: &MirroredNode,
        process: &Process<'_>,
    ) -> impl Future<Output = Infallible> {
        let mut refusal_end_time = Instant::now();
        std::future::poll_fn(move |_| {
            let filled_addresses = &self.deployment.borrow().filled_addresses;
            let has_room = |mirror: &MirrorSummary| {
                mirror.phase == MirrorPhase::Counting && !filled_addresses.contains(&mirror.address)
            };
            if !filled_addresses.is_empty() && !node.list_mirrors().iter().any(has_room) {
                refusal_end_time = Instant::now() + MAX_SPACE_UPDATE_DELAY;
            }
            let codes = &mut process.model.borrow_mut().tolerated_codes;
            codes.retain(|code| *code != ErrorCode::StorageFull);
            if Instant::now() < refusal_end_time.min(self.fault_end_time.get() + MAX_SPACE_REPORT_DELAY) {
                codes.push(ErrorCode::StorageFull);
            }
            std::task::Poll::Pending
        })
    }

    /// Accepts `OVERLOADED` only in a round's period of faults, once a record is unconfirmed for [`MIN_OVERLOADING_STALL`].
    async fn tolerate_overload_during_stalls(&self, process: &Process<'_>) -> Infallible {
        let (engine, mut pending_records) = (&process.engine, PendingRecords::default());
        let mut overload_end_time = Instant::now();
        loop {
            let sequences = engine.get_durable_sequence()..engine.get_log().get_end_position().sequence;
            if pending_records.measure_oldest_age(sequences, Instant::now()) >= MIN_OVERLOADING_STALL {
                overload_end_time = Instant::now() + MAX_OVERLOAD_AFTER_STALL;
            }
            // A mirror needs a moment to return after the last fault.
            let has_faults = self.plan.fault_probability > 0.0
                && Instant::now() < self.fault_end_time.get() + Duration::from_secs(1);
            {
                let codes = &mut process.model.borrow_mut().tolerated_codes;
                codes.retain(|code| *code != ErrorCode::Overloaded);
                if has_faults && Instant::now() < overload_end_time {
                    codes.push(ErrorCode::Overloaded);
                }
            }
            sleep(Deployment::TICK).await;
        }
    }

    async fn back_up_node(&self, process: &Process<'_>, address: &str) -> Result<()> {
        if !self.plan.makes_backup {
            return Ok(());
        }
        sleep(Duration::from_millis(self.choose_seed() % 200)).await;
        let disk = self.deployment.borrow().backup_disk.clone();
        disk.crash_process();
        let host = self.deployment.borrow_mut().start_host("backup", &disk);
        if self.choose_bool(0.3) {
            disk.schedule_fault(self.deployment.borrow_mut().choose_fault());
        }
        process.model.borrow_mut().acknowledge_replies(process.engine.get_durable_sequence());
        let (transport, progress) = (self.network.create_transport(&host), TransferProgress::default());
        let result = back_up_store(
            &host.environment,
            &*transport,
            address,
            LIVENESS_TIMEOUT,
            Path::new(BACKUP_DIRECTORY),
            &progress,
        )
        .await;
        let is_disturbed = !disk.take_injected_faults().is_empty()
            || self.plan.fault_probability > 0.0
            || self.plan.has_node_fault;
        let deployment = &mut **self.deployment.borrow_mut();
        disk.lose_power();
        match result {
            Ok(_) => {
                deployment.has_backup = true;
                self.backups
                    .borrow_mut()
                    .push((disk.fork(deployment.random.random()), process.model.borrow().clone()));
            }
            Err(_) if is_disturbed || deployment.has_latent_damage => {
                deployment.record_event("a backup is interrupted")
            }
            Err(error) => bail!("the backup failed without a fault: {error}"),
        }
        Ok(())
    }

    /// Also checks that each mirror removes the segments that the node has removed.
    async fn wait_for_redundancy(&self, node: &NodeProcess, engine: &Engine) {
        self.fault_end_time.set(Instant::now());
        let has_latent_damage = self.deployment.borrow().has_latent_damage;
        sleep(if has_latent_damage { SCRUB_DURATION } else { Duration::ZERO }).await;
        loop {
            sleep(Duration::from_millis(700 + self.choose_seed() % 500)).await;
            let deployment = &mut **self.deployment.borrow_mut();
            let (mirrors, manifest) = (node.node.list_mirrors(), engine.get_log().get_manifest());
            let is_counting = |address: &String| {
                mirrors.iter().any(|mirror| {
                    mirror.address == *address
                        && mirror.phase == MirrorPhase::Counting
                        && mirror.lag_record_count == 0
                })
            };
            let has_segments = |disk: &SimulatedDisk| {
                let paths = disk.list_files(LOG_DIRECTORY);
                let segments: Vec<_> = paths
                    .iter()
                    .filter_map(|path| SegmentId::from_file_name(path.file_name()?.to_str()?))
                    .collect();
                // Three files wait to be recycled, and each side allocates two ahead.
                let extra_count =
                    segments.iter().filter(|segment| !manifest.segments.contains_key(segment)).count();
                extra_count <= 5
                    && manifest.segments.keys().all(|segment| segment.is_head() || segments.contains(segment))
            };
            if mirrors.len() == deployment.mirrors.len()
                && deployment
                    .mirrors
                    .iter()
                    .all(|machine| is_counting(&machine.address) && has_segments(&machine.disk))
            {
                deployment.record_redundancy();
                return;
            }
        }
    }
}

/// Keeps reading from a node and appending to its log. Nothing that starts after its successor has
/// started may be answered or become durable.
pub async fn probe_replaced_node(engine: &Engine, is_replaced: &Cell<bool>) -> Result<()> {
    let (mut late_replies, mut first_late_sequence) = (Vec::new(), u64::MAX);
    for request in [build_recover(0), build_read(vec![build_get(b"absent", false)])].iter().cycle() {
        let is_late = is_replaced.get();
        let reply = engine.handle_request(request.clone(), &Arc::from("probe")).await;
        if is_late
            && !matches!(&reply.response, Response::Error(error) if error.retryable)
            && late_replies.len() < 4
        {
            late_replies.push(reply);
        }
        let is_sendable = |reply: &&Reply| {
            reply.durable_at <= engine.get_durable_sequence() && engine.is_epoch_confirmed(reply.epoch_round)
        };
        if let Some(reply) = late_replies.iter().find(is_sendable) {
            bail!("a replaced node answered: {:?}", reply.response);
        }
        if matches!(request, xalog_proto::Request::Recover(_)) {
            let (is_late, sequence) = (is_replaced.get(), engine.request_batch());
            if is_late {
                first_late_sequence = first_late_sequence.min(sequence);
            }
        }
        ensure!(engine.get_durable_sequence() < first_late_sequence, "a replaced node made a record durable");
        sleep(Duration::from_millis(15)).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_lasts_until_its_last_record_is_confirmed() {
        let (mut records, start_time) = (PendingRecords::default(), Instant::now());
        for (time_ms, sequences, expected_age_ms) in
            [(0, 48..54, 0), (100, 48..62, 100), (2000, 54..64, 1900), (2100, 62..64, 100), (2200, 64..64, 0)]
        {
            let age = records.measure_oldest_age(sequences, start_time + Duration::from_millis(time_ms));
            assert_eq!(age.as_millis(), expected_age_ms, "at {time_ms} ms");
        }
    }
}
