//! Machines with a model of their disks, their network and the data plane, all driven by one seed.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use xalog_log::format::FORMAT_VERSION;

use crate::control::*;

const TICK_MS: u64 = 50;
const PROBE_MS: u64 = 2;
const RETRANSMISSION_MS: u64 = 200;
const STORE_ID: [u8; 16] = [7; 16];

#[derive(Clone, Default)]
pub struct Disk {
    pub stored: StoredState,
    /// The epoch of each batch.
    pub log: Vec<u64>,
    /// 0 stands for the initial one.
    pub log_format: u32,
}

fn get_tip(log: &[u64]) -> Option<Tip> {
    Some(Tip { epoch: *log.last()?, sequence: log.len() as u64, ..Tip::default() })
}

impl Disk {
    /// A binary without this format refuses to start.
    pub fn get_format(&self) -> u32 {
        self.stored.membership.get_required_format().max(self.log_format)
    }

    fn describe_log(&self) -> LogReport {
        LogReport {
            tip: get_tip(&self.log),
            epoch_floor: self.log.last().copied().unwrap_or(0),
            active_format: self.log_format,
            ..LogReport::default()
        }
    }
}

#[derive(Default)]
struct Engine {
    sent_log: Vec<u64>,
    /// By process ID.
    confirmed_lengths: BTreeMap<u64, usize>,
    /// By a write quorum.
    confirmed_length: usize,
}

pub struct Process {
    pub machine: Machine,
    engine: Option<Engine>,
    plan: ReplicationPlan,
    is_follower_open: bool,
    tick_time_ms: u64,
}

#[derive(Default)]
pub struct Node {
    pub disk: Disk,
    pub process: Option<Process>,
    pub config: Config,
    /// Its tasks and messages wait, so a leader does not notice that it was replaced.
    pub is_paused: bool,
    /// While it has no process.
    pub refuses_connections: bool,
    /// A firewall refuses the connections to its address, and permits those that it opens.
    pub rejects_connections: bool,
    /// Its heartbeats lack [`Heartbeat::is_stop_requested`], as those of release 0.3.0 do.
    pub omits_stop_request: bool,
    /// It neither sends nor receives claims, as release 0.3.0 does.
    pub ignores_claims: bool,
    /// It does not learn which members are full or unready, as release 0.3.0 does not.
    pub ignores_readiness: bool,
    /// Its certificate lacks the host of its address, so no member can connect to it.
    pub has_name_mismatch: bool,
    /// The connections for its appends fail, and those for its heartbeats work.
    pub has_failing_sessions: bool,
    /// It lacks the index or the space to lead.
    pub is_unready: bool,
    /// Its leader knows that it lacks the space for new values.
    pub is_full: bool,
    pub is_index_volume_stalled: bool,
    /// While it follows, a write blocks its log.
    pub is_log_blocked: bool,
    /// While it is set, the log has stalled in that phase.
    pub log_phase: Option<LogPhase>,
    pub is_checkpoint_overdue: bool,
    pub lacks_space: bool,
    /// Until a later leader's log arrives.
    pub has_discarded_copy: bool,
    /// Any further write of its state fails.
    pub remaining_write_count: Option<u32>,
    pub degradation: Degradation,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Degradation {
    pub has_bulk_reader: bool,
    /// Of each of its syncs, which follow each other without a pause.
    pub sync_ms: u64,
    /// Added to that while it leads.
    pub leader_sync_ms: u64,
    /// In each tick.
    pub starvation_ms: u64,
    /// It runs for only the first 20 ms of each such period.
    pub pause_period_ms: Option<u64>,
    /// Of each of its heartbeats, which then arrives after a retransmission.
    pub loss_probability: f64,
}

enum Task {
    Tick,
    Step(Event),
    Request { sender: (usize, u64), address: usize, heartbeat: Heartbeat, start_time_ms: u64 },
    Probe,
    OpenFollower,
    Write(StoredState),
    Adopt { epoch: u64, tip: Tip, source_index: usize },
    OpenEngine,
    Append { leader: (usize, u64), log: Vec<u64>, format: u32 },
    Confirmation { process_id: u64, tip: Tip },
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub random: SmallRng,
    pub acknowledged_log: Vec<u64>,
    /// Pairs of a sender and a recipient.
    pub cut_links: Vec<(usize, usize)>,
    /// Pairs of a sender and a recipient. The sender opens no connection, but still answers the recipient's calls.
    pub blocked_connections: Vec<(usize, usize)>,
    /// A firewall then refuses the connections over `cut_links`, so that members which still run are demoted.
    pub rejects_cut_links: bool,
    /// By sender and address: the node that it reaches there, unless that has the address as its index.
    pub routes: BTreeMap<(usize, usize), usize>,
    /// Of a lost message, a long delay and a failed write.
    pub fault_probability: f64,
    pub recovery_tick_count: u32,
    /// No leader writes a further batch.
    pub is_idle: bool,
    /// For each client host, the nodes that it cannot reach.
    pub client_hosts: Vec<Vec<usize>>,
    /// By sender and recipient. A sender has one call in progress, so it sends nothing until then.
    retransmission_times_ms: BTreeMap<(usize, usize), u64>,
    /// Of the first leader that has raised the format of its log.
    upgrade_epoch: Option<u64>,
    time_ms: u64,
    task_count: u64,
    /// By time. A task with a process ID is dropped if that process has ended.
    tasks: BTreeMap<(u64, u64), (usize, Option<u64>, Task)>,
}

impl Cluster {
    /// Node 0 has a new store, and the next nodes up to `voter_count` as its peers. An address is a node's index.
    pub fn new(seed: u64, voter_count: usize, node_count: usize) -> Self {
        let mut cluster = Self {
            nodes: (0..node_count).map(|_| Node::default()).collect(),
            random: SmallRng::seed_from_u64(seed),
            acknowledged_log: Vec::new(),
            cut_links: Vec::new(),
            blocked_connections: Vec::new(),
            rejects_cut_links: false,
            routes: BTreeMap::new(),
            fault_probability: 0.0,
            recovery_tick_count: 0,
            is_idle: false,
            client_hosts: Vec::new(),
            retransmission_times_ms: BTreeMap::new(),
            upgrade_epoch: None,
            time_ms: 0,
            task_count: 0,
            tasks: BTreeMap::new(),
        };
        cluster.nodes[0].disk.stored = StoredState {
            id: 1,
            store_id: STORE_ID.into(),
            promised_epoch: 0,
            membership: Membership::from_sole_voter(1),
        };
        cluster.nodes[0].config.peer_addresses = (1..voter_count).map(|index| index.to_string()).collect();
        (0..node_count).for_each(|index| cluster.restart_node(index));
        cluster.wait_until_healthy();
        cluster
    }

    pub fn restart_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.refuses_connections = false;
        (node.config.process_id, node.config.own_address) = (self.random.random(), index.to_string());
        // The operator replaces a binary that refuses the disk.
        node.config.max_format = node.config.max_format.max(node.disk.get_format());
        let machine = Machine::new(node.config.clone());
        node.process = Some(Process {
            machine,
            engine: None,
            plan: ReplicationPlan::default(),
            is_follower_open: false,
            tick_time_ms: self.time_ms,
        });
        self.schedule_locally(index, Task::Tick);
        self.schedule_locally(index, Task::OpenFollower);
    }

    /// Its host then refuses connections. Taking the process from a node silences the host too.
    pub fn kill_process(&mut self, index: usize) {
        (self.nodes[index].process, self.nodes[index].refuses_connections) = (None, true);
    }

    fn refuse_connection(&mut self, task: Task) {
        self.fail_connection(task, "connection refused", true);
    }

    fn fail_connection(&mut self, task: Task, message: &str, is_refused: bool) {
        let Task::Request { sender, address, heartbeat, .. } = task else { return };
        let event = Event::HeartbeatAnswered {
            address: address.to_string(),
            serial_number: heartbeat.serial_number,
            reply: Err(message.into()),
            is_refused,
            round_trip: Duration::ZERO,
        };
        self.schedule_task(1, sender.0, Some(sender.1), Task::Step(event));
    }

    fn resolve_address(&self, sender_index: usize, address: usize) -> usize {
        self.routes.get(&(sender_index, address)).copied().unwrap_or(address)
    }

    pub fn replace_binary(&mut self, index: usize, max_format: u32) {
        self.nodes[index].config.max_format = max_format;
        self.restart_node(index);
    }

    /// Upgrades every node, and activates the newest format.
    pub fn finalize_upgrade(&mut self) {
        for index in 0..self.nodes.len() {
            self.replace_binary(index, FORMAT_VERSION);
            self.wait_until_healthy();
        }
        self.run_command(Command::FinalizeUpgrade).unwrap();
        self.run_ticks(10);
    }

    pub fn get_machine(&self, index: usize) -> &Machine {
        &self.nodes[index].process.as_ref().expect("the node runs").machine
    }

    pub fn find_leader(&self) -> Option<usize> {
        let has_engine = |index: &usize| {
            self.nodes[*index].process.as_ref().is_some_and(|process| process.engine.is_some())
        };
        (0..self.nodes.len())
            .filter(has_engine)
            .max_by_key(|index| self.nodes[*index].disk.stored.promised_epoch)
    }

    pub fn list_members(&self) -> Vec<MemberSummary> {
        self.find_leader().map_or(Vec::new(), |index| self.get_machine(index).list_members().members)
    }

    /// Whether every member keeps up in its intended role.
    pub fn is_healthy(&self) -> bool {
        let is_settled = |member: &MemberSummary| {
            matches!(member.role(), VotingRole::Voter | VotingRole::Learner)
                && member.phase >= MemberPhase::Following.into()
        };
        self.list_members().iter().all(is_settled)
            && self
                .find_leader()
                .is_some_and(|index| self.get_machine(index).stored.membership.old_voters.is_none())
    }

    #[track_caller]
    pub fn wait_until(&mut self, max_tick_count: u32, condition: impl Fn(&Self) -> bool) -> u32 {
        for tick_count in 0..=max_tick_count {
            if condition(self) {
                return tick_count;
            }
            self.run_ticks(1);
        }
        for process in self.nodes.iter().filter_map(|node| node.process.as_ref()) {
            eprintln!("{}: {:x?}", process.machine.config.own_address, process.machine.create_heartbeat());
        }
        panic!("the condition does not hold after {max_tick_count} ticks");
    }

    #[track_caller]
    pub fn wait_for_commit(&mut self, max_tick_count: u32) {
        let length = self
            .nodes
            .iter()
            .map(|node| node.disk.log.len())
            .max()
            .unwrap_or(0)
            .min(self.acknowledged_log.len() + 2);
        self.wait_until(max_tick_count, |cluster| cluster.acknowledged_log.len() > length + 1);
    }

    #[track_caller]
    pub fn wait_until_healthy(&mut self) {
        self.wait_for_commit(600);
        self.wait_until(600, Self::is_healthy);
    }

    pub fn run_ticks(&mut self, tick_count: u32) {
        let end_ms = self.time_ms + u64::from(tick_count) * TICK_MS;
        while let Some(entry) = self.tasks.first_entry().filter(|entry| entry.key().0 <= end_ms) {
            let ((time_ms, _), (index, process_id, task)) = entry.remove_entry();
            self.time_ms = time_ms;
            if self.nodes[index].is_paused {
                self.schedule_task(TICK_MS, index, process_id, task);
            } else if let Some(period_ms) = self.nodes[index].degradation.pause_period_ms
                && time_ms % period_ms >= 20
            {
                self.schedule_task(period_ms - time_ms % period_ms, index, process_id, task);
            } else if self.nodes[index].process.is_some()
                && process_id.is_none_or(|id| id == self.nodes[index].config.process_id)
            {
                self.run_task(index, task);
                let Node { disk, config, .. } = &self.nodes[index];
                assert!(
                    disk.get_format() <= config.max_format,
                    "node {index} has stored a format that its binary lacks"
                );
            } else if self.nodes[index].refuses_connections {
                self.refuse_connection(task);
            }
        }
        self.time_ms = end_ms;
    }

    fn schedule_task(&mut self, delay_ms: u64, index: usize, process_id: Option<u64>, task: Task) {
        self.task_count += 1;
        self.tasks.insert((self.time_ms + delay_ms, self.task_count), (index, process_id, task));
    }

    fn draw_delay_ms(&mut self) -> u64 {
        let max_delay_ms = if self.random.random_bool(self.fault_probability) { 3000 } else { 5 };
        self.random.random_range(0..max_delay_ms)
    }

    fn schedule_locally(&mut self, index: usize, task: Task) {
        let delay_ms = self.draw_delay_ms();
        self.schedule_task(delay_ms, index, Some(self.nodes[index].config.process_id), task);
    }

    fn send_message(&mut self, sender_index: usize, index: usize, process_id: Option<u64>, task: Task) {
        if !self.cut_links.contains(&(sender_index, index))
            && !self.random.random_bool(self.fault_probability)
        {
            let delay_ms = self.draw_delay_ms();
            self.schedule_task(delay_ms, index, process_id, task);
        }
    }

    fn send_heartbeat(&mut self, sender: (usize, u64), address: usize, heartbeat: Heartbeat) {
        let index = self.resolve_address(sender.0, address);
        let (link, loss_probability) = ((sender.0, index), self.nodes[sender.0].degradation.loss_probability);
        if self.blocked_connections.contains(&link)
            || self.retransmission_times_ms.get(&link) > Some(&self.time_ms)
        {
            return;
        }
        let task = Task::Request { sender, address, heartbeat, start_time_ms: self.time_ms };
        if self.nodes[index].rejects_connections || (self.rejects_cut_links && self.cut_links.contains(&link))
        {
            self.refuse_connection(task);
        } else if self.nodes[index].has_name_mismatch {
            self.fail_connection(task, peers::NAME_MISMATCH_MESSAGE, false);
        } else if loss_probability > 0.0 && self.random.random_bool(loss_probability) {
            self.retransmission_times_ms.insert(link, self.time_ms + RETRANSMISSION_MS);
            self.schedule_task(RETRANSMISSION_MS, index, None, task);
        } else {
            self.send_message(sender.0, index, None, task);
        }
    }

    fn observe_health(&mut self, index: usize) {
        let leader_index = self.find_leader();
        let is_leader = leader_index == Some(index);
        let is_counted = |unreachable_indexes: &&Vec<usize>| {
            !unreachable_indexes.contains(&index)
                && (is_leader || leader_index.is_none_or(|leader| unreachable_indexes.contains(&leader)))
        };
        let Node { process: Some(process), degradation, config, .. } = &mut self.nodes[index] else { return };
        let elapsed_ms = self.time_ms - std::mem::replace(&mut process.tick_time_ms, self.time_ms);
        let sync_ms = degradation.sync_ms + if is_leader { degradation.leader_sync_ms } else { 0 };
        let sample = HealthSample {
            elapsed: Duration::from_millis(elapsed_ms),
            tick_lateness: Duration::from_millis(elapsed_ms.saturating_sub(TICK_MS)),
            starvation: Duration::from_millis(degradation.starvation_ms),
            squared_sync_seconds: (sync_ms * elapsed_ms) as f64 / 1e6,
            client_host_count: self.client_hosts.iter().filter(is_counted).count() as u32,
            has_bulk_reader: degradation.has_bulk_reader,
        };
        // Probes would hide the lost messages of the other schedules.
        if degradation.loss_probability > 0.0 && process.machine.needs_probes() {
            let process_id = Some(config.process_id);
            for delay_ms in (0..TICK_MS).step_by(PROBE_MS as usize) {
                self.schedule_task(delay_ms, index, process_id, Task::Probe);
            }
        }
        self.step_machine(index, Event::HealthObserved(sample)).unwrap();
    }

    pub fn step_machine(&mut self, index: usize, mut event: Event) -> Result<(), CommandError> {
        if let Event::LogObserved { log, .. } | Event::StateStored { log: Some(log), .. } = &mut event
            && self.nodes[index].has_discarded_copy
        {
            log.discarded_tip = log.tip.take();
        }
        if let Event::HeartbeatReceived(peer) | Event::HeartbeatAnswered { reply: Ok(peer), .. } = &mut event
            && self
                .nodes
                .iter()
                .any(|node| node.omits_stop_request && node.config.process_id == peer.process_id)
        {
            peer.is_stop_requested = None;
        }
        if let Event::HeartbeatReceived(peer) | Event::HeartbeatAnswered { reply: Ok(peer), .. } = &mut event
            && (self.nodes[index].ignores_claims
                || self
                    .nodes
                    .iter()
                    .any(|node| node.ignores_claims && node.config.process_id == peer.process_id))
        {
            peer.process_identities.clear();
        }
        if let Event::HeartbeatReceived(peer) | Event::HeartbeatAnswered { reply: Ok(peer), .. } = &mut event
            && self.nodes[index].ignores_readiness
        {
            (peer.full_ids, peer.unready_ids, peer.is_unready) = (Vec::new(), Vec::new(), false);
        }
        let process_id = self.nodes[index].config.process_id;
        let process = self.nodes[index].process.as_mut().expect("the node runs");
        let (actions, mut result) = (process.machine.step(event), Ok(()));
        if !process.machine.is_leader() && process.engine.take().is_some() {
            self.schedule_locally(index, Task::OpenFollower);
        }
        for action in actions {
            let process = self.nodes[index].process.as_mut().expect("the node runs");
            match action {
                Action::SendHeartbeat { address, heartbeat } => {
                    self.send_heartbeat((index, process_id), address.parse().unwrap(), *heartbeat)
                }
                Action::StoreState(state) => self.schedule_locally(index, Task::Write(state)),
                Action::AdoptLog { epoch, tip, sources } => self.schedule_locally(
                    index,
                    Task::Adopt {
                        epoch,
                        tip,
                        source_index: self.resolve_address(index, sources[0].parse().unwrap()),
                    },
                ),
                Action::OpenEngine => {
                    process.is_follower_open = false;
                    self.schedule_task(
                        u64::from(self.recovery_tick_count) * TICK_MS,
                        index,
                        Some(process_id),
                        Task::OpenEngine,
                    );
                }
                Action::Replicate(plan) => process.plan = plan,
                Action::TransferLeadership { address, cause } => {
                    let mut successors = process.machine.list_successors().into_iter();
                    let successor = successors.find(|successor| {
                        address.as_ref().is_none_or(|address| *address == successor.address)
                    });
                    self.step_machine(
                        index,
                        Event::LogDrained { cause, successor_id: successor.unwrap().id },
                    )?;
                }
                Action::ProbeIndexVolume if self.nodes[index].is_index_volume_stalled => {}
                Action::ProbeIndexVolume => {
                    self.schedule_locally(index, Task::Step(Event::IndexVolumeProbed))
                }
                Action::RejectCommand(error) => result = Err(error),
            }
        }
        result
    }

    fn run_task(&mut self, index: usize, task: Task) {
        let source = if let Task::Adopt { source_index, .. } = task {
            self.nodes[source_index].disk.clone()
        } else {
            Disk::default()
        };
        let Node { disk, process: Some(process), config, log_phase, remaining_write_count, .. } =
            &mut self.nodes[index]
        else {
            return;
        };
        let process_id = config.process_id;
        let event = match task {
            Task::Step(event) => event,
            Task::Tick => {
                self.schedule_task(TICK_MS, index, Some(process_id), Task::Tick);
                self.observe_directory(index);
                let list_ids = |is_listed: fn(&&Node) -> bool| {
                    self.nodes.iter().filter(is_listed).map(|node| node.disk.stored.id).collect()
                };
                let readiness = Readiness {
                    unready_ids: list_ids(|node| node.is_unready || node.is_full),
                    full_ids: list_ids(|node| node.is_full),
                };
                self.step_machine(index, Event::FollowersObserved(readiness)).unwrap();
                self.replicate_log(index);
                self.observe_health(index);
                Event::Tick
            }
            Task::Probe => Event::ProbeDue,
            Task::Request { sender, address, heartbeat, start_time_ms } => {
                let serial_number = heartbeat.serial_number;
                self.step_machine(index, Event::HeartbeatReceived(heartbeat)).unwrap();
                let reply = Ok(self.get_machine(index).create_heartbeat());
                let round_trip = Duration::from_millis(self.time_ms - start_time_ms);
                let event = Event::HeartbeatAnswered {
                    address: address.to_string(),
                    serial_number,
                    reply,
                    is_refused: false,
                    round_trip,
                };
                return self.send_message(index, sender.0, Some(sender.1), Task::Step(event));
            }
            Task::OpenFollower => {
                process.is_follower_open = true;
                let stored = StoredState {
                    id: if disk.stored.id == 0 { self.random.random() } else { disk.stored.id },
                    ..disk.stored.clone()
                };
                Event::FollowerOpened { stored, log: disk.describe_log(), has_synced_tip: true }
            }
            // The driver drops the write of a leadership that has ended.
            Task::Write(stored) if process.machine.pending_state.as_ref() != Some(&stored) => return,
            Task::Write(stored)
                if self.random.random_bool(self.fault_probability) || *remaining_write_count == Some(0) =>
            {
                Event::StoreFailed(stored)
            }
            Task::Write(stored) => {
                *remaining_write_count = remaining_write_count.map(|count| count - 1);
                disk.stored = stored.clone();
                Event::StateStored { stored, log: process.is_follower_open.then(|| disk.describe_log()) }
            }
            Task::Adopt { epoch, tip, .. } => {
                let is_copied = process.machine.leads_epoch(epoch)
                    && source.stored.promised_epoch == epoch
                    && get_tip(&source.log) == Some(tip);
                if is_copied {
                    (disk.log, disk.log_format) = (source.log, source.log_format);
                }
                Event::AdoptionEnded { epoch, log: is_copied.then(|| disk.describe_log()) }
            }
            Task::OpenEngine if !process.machine.is_leader() => {
                return self.run_task(index, Task::OpenFollower);
            }
            Task::OpenEngine => {
                let is_upgraded = self.upgrade_epoch.is_some_and(|epoch| epoch < disk.stored.promised_epoch);
                assert!(
                    !is_upgraded || disk.get_format() > FORMAT_VERSION,
                    "node {index} leads in the previous format"
                );
                disk.log.push(disk.stored.promised_epoch);
                process.engine = Some(Engine { sent_log: disk.log.clone(), ..Engine::default() });
                return;
            }
            Task::Append { .. } if log_phase.is_some() => return,
            Task::Append { leader, log, format } => {
                let tip = get_tip(&log).unwrap();
                if process.is_follower_open
                    && disk.stored.promised_epoch == tip.epoch
                    && Some(tip) >= get_tip(&disk.log)
                {
                    let has_same_epoch = disk.log.last() == log.last();
                    (disk.log, disk.log_format) = (log, disk.log_format.max(format));
                    self.nodes[index].has_discarded_copy &= has_same_epoch;
                    self.send_message(
                        index,
                        leader.0,
                        Some(leader.1),
                        Task::Confirmation { process_id, tip },
                    );
                }
                return;
            }
            Task::Confirmation { process_id, tip } => {
                if let Some(engine) =
                    process.engine.as_mut().filter(|_| tip.epoch == disk.stored.promised_epoch)
                {
                    engine.confirmed_lengths.insert(process_id, tip.sequence as usize);
                }
                return;
            }
        };
        self.step_machine(index, event).unwrap();
    }

    fn observe_directory(&mut self, index: usize) {
        let Node { disk, process: Some(process), log_phase, is_checkpoint_overdue, lacks_space, .. } =
            &self.nodes[index]
        else {
            return;
        };
        let serial_number = process.machine.get_serial_number();
        let event = match &process.engine {
            None if !process.is_follower_open || self.nodes[index].is_log_blocked => return,
            None => Event::LogObserved { serial_number, log: disk.describe_log() },
            Some(engine) => {
                let engine = EngineReport {
                    synced_tip: get_tip(&disk.log).unwrap(),
                    sent_tip: get_tip(&engine.sent_log).unwrap(),
                    confirmed_tip: get_tip(&engine.sent_log[..engine.confirmed_length]),
                    plan_version: process.plan.membership.version,
                    log_phase: log_phase.unwrap_or(LogPhase::Waiting),
                    last_sync_latency: Duration::from_millis(self.nodes[index].degradation.sync_ms),
                    is_checkpoint_overdue: *is_checkpoint_overdue,
                    lacks_space: *lacks_space,
                    active_format: disk.log_format,
                };
                Event::EngineObserved { serial_number, engine }
            }
        };
        self.schedule_locally(index, Task::Step(event));
    }

    /// Syncs the last batch, acknowledges what a quorum has, and sends the next batch.
    fn replicate_log(&mut self, index: usize) {
        let Node {
            disk,
            process: Some(Process { engine: Some(engine), plan, machine, .. }),
            config,
            log_phase: None,
            ..
        } = &mut self.nodes[index]
        else {
            return;
        };
        disk.log.clone_from(&engine.sent_log);
        disk.log_format = disk.log_format.max(machine.get_agreed_format());
        let format = disk.log_format;
        if format > FORMAT_VERSION {
            self.upgrade_epoch.get_or_insert(disk.stored.promised_epoch);
        }
        let get_length = |id| {
            let follower =
                plan.followers.values().find(|follower| follower.id == id && follower.is_counting)?;
            engine.confirmed_lengths.get(&follower.process_id?).copied()
        };
        let lengths = engine.confirmed_lengths.values().copied().chain([disk.log.len()]);
        let length = lengths
            .filter(|length| plan.is_write_quorum(|id| get_length(id) >= Some(*length)))
            .max()
            .unwrap_or(0);
        engine.confirmed_length = length;
        if !self.acknowledged_log.starts_with(&disk.log[..length]) {
            assert!(
                disk.log[..length].starts_with(&self.acknowledged_log),
                "node {index} has acknowledged a second history"
            );
            self.acknowledged_log = disk.log[..length].into();
        }
        if length + 3 > disk.log.len() && !self.is_idle {
            engine.sent_log.push(disk.stored.promised_epoch);
        }
        let (leader, log) = ((index, config.process_id), engine.sent_log.clone());
        for (address, follower) in
            plan.followers.clone().into_iter().filter(|(_, follower)| follower.process_id.is_some())
        {
            if self.nodes[index].has_failing_sessions {
                self.step_machine(index, Event::SessionFailed { follower_id: follower.id }).unwrap();
                continue;
            }
            self.send_message(
                index,
                self.resolve_address(index, address.parse().unwrap()),
                follower.process_id,
                Task::Append { leader, log: log.clone(), format },
            );
        }
    }

    /// Cuts only the links between `indexes` and the other nodes.
    pub fn split_network(&mut self, indexes: &[usize]) {
        let other_indexes = (0..self.nodes.len()).filter(|index| !indexes.contains(index));
        let links = other_indexes
            .flat_map(|other| indexes.iter().flat_map(move |index| [(*index, other), (other, *index)]));
        self.cut_links = links.collect();
    }

    pub fn isolate_node(&mut self, index: usize) {
        self.cut_links.extend((0..self.nodes.len()).flat_map(|other| [(index, other), (other, index)]));
    }

    pub fn run_command(&mut self, command: Command) -> Result<(), CommandError> {
        let index = self.find_leader().ok_or(CommandError::Unavailable("no node leads".into()))?;
        self.step_machine(index, Event::Command(command))
    }

    pub fn create_addition(&self, index: usize, is_learner: bool) -> Command {
        Command::AddMember {
            address: index.to_string(),
            directory: self.get_machine(index).create_heartbeat(),
            is_learner,
        }
    }

    pub fn create_replacement(&self, old_index: usize, new_index: usize) -> Command {
        let directory = self.get_machine(new_index).create_heartbeat();
        Command::ReplaceMember {
            old_address: old_index.to_string(),
            new_address: new_index.to_string(),
            directory,
        }
    }
}
