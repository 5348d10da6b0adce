//! The machines of a group, their supervisor, and the operator's last resorts.

use std::{path::Path, time::Duration};

use anyhow::{Result, ensure};
use futures::channel::mpsc;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::Instant;
use xalog_engine::EngineOptions;
use xalog_platform::{
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{Delays, Hold},
};
use xalog_replication::{
    control::{MemberPhase, MemberReport, MemberRole, VotingRole},
    group::MemberOptions,
    protocol::ControlRequest,
    replica::Replica,
};

use super::{
    justification::FaultHistory,
    machine::{Leadership, MemberProcess, SHUTDOWN_REASON},
    network::{Host, Network},
};
use crate::{
    DATA_DIRECTORY, World, coverage::Coverage, model::Model, plan::UNLIMITED_CAPACITY, workload::choose_one,
    world::has_file,
};

const COPY_ADDRESS: &str = "copy";

pub struct Machine {
    pub disk: SimulatedDisk,
    /// Taken while it was recovered.
    pub images: Vec<SimulatedDisk>,
    pub process: Option<MemberProcess>,
    /// `None` after it has been removed and stopped.
    restart_time: Option<Instant>,
    leader_priority: u32,
    pub is_isolated: bool,
    pub is_flapping: bool,
}

/// A member that has lost data, and is not recovered yet.
#[derive(Clone, Copy)]
pub struct Loss {
    pub index: usize,
    /// What was acknowledged before it.
    pub sequence: u64,
    /// The directory has then lost its vote too.
    pub has_lost_id: bool,
}

/// What has happened since every member last counted.
#[derive(Default)]
pub struct RecentFaults {
    pub damaged_indexes: Vec<usize>,
    pub filled_indexes: Vec<usize>,
    pub removal_count: usize,
}

pub struct Group {
    pub random: SmallRng,
    pub coverage: Coverage,
    /// The clients set it to a record that is durable.
    pub acknowledged_sequence: u64,
    pub machines: Vec<Machine>,
    /// Runs on a copy of a member's directory, at an address that no member has.
    pub copy: Option<MemberProcess>,
    pub network: Network,
    /// A sender and a recipient.
    pub cut_links: Vec<(usize, usize)>,
    pub stalls: Vec<Hold>,
    /// The store as `xalog init` left it.
    pub initial_image: SimulatedDisk,
    pub backup_disk: SimulatedDisk,
    /// Each with the model of what it must hold.
    pub restored_backups: Vec<(SimulatedDisk, Model)>,
    /// A copy of the last one, until a member uses it: it has a directory ID.
    pub unused_backup: Option<SimulatedDisk>,
    /// When every member last counted. 0 until the group has formed.
    pub voter_count: usize,
    pub loss: Option<Loss>,
    pub recent_faults: RecentFaults,
    pub fault_history: FaultHistory,
    /// When faults last kept a record of the leader unconfirmed for long enough to justify a refusal.
    pub last_stall_time: Option<Instant>,
    pub may_lose_tables: bool,
    max_leader_priority: u32,
    options: EngineOptions,
    delays: Delays,
    leaderships: mpsc::UnboundedSender<Leadership>,
    /// Set if faults are printed.
    trace_start_time: Option<Instant>,
}

pub fn format_address(index: usize) -> String {
    format!("member-{index}")
}

impl Group {
    pub fn new(world: &mut World, leaderships: mpsc::UnboundedSender<Leadership>) -> Self {
        let mut random = SmallRng::from_rng(&mut world.random);
        let mut group = Self {
            coverage: Coverage::default(),
            machines: Vec::new(),
            copy: None,
            network: Network::new(random.random()),
            cut_links: Vec::new(),
            stalls: Vec::new(),
            initial_image: world.disk.fork(random.random()),
            backup_disk: SimulatedDisk::new(random.random()),
            restored_backups: Vec::new(),
            unused_backup: None,
            voter_count: 0,
            loss: None,
            recent_faults: RecentFaults::default(),
            fault_history: FaultHistory::default(),
            last_stall_time: None,
            acknowledged_sequence: 0,
            may_lose_tables: world.model.may_have_damaged_tables,
            max_leader_priority: choose_one(&mut random, &[0, 0, 0, 2]),
            options: world.options.clone(),
            delays: world.delays,
            leaderships,
            trace_start_time: world.is_traced.then(Instant::now),
            random,
        };
        for _ in 0..choose_one(&mut group.random, &[1, 2, 3, 3, 3, 4, 5, 5]) {
            group.add_machine();
        }
        group.machines[0].disk = world.disk.clone();
        group.network.0.lock().rejects_cut_links = group.random.random_bool(0.7);
        group
    }

    /// Returns its index.
    pub fn add_machine(&mut self) -> usize {
        self.machines.push(Machine {
            disk: SimulatedDisk::new(self.random.random()),
            images: Vec::new(),
            process: None,
            restart_time: Some(Instant::now()),
            is_isolated: false,
            is_flapping: false,
            leader_priority: self.random.random_range(0..=self.max_leader_priority),
        });
        self.machines.len() - 1
    }

    pub fn record_event(&mut self, name: &str, index: usize) {
        if let Some(start_time) = self.trace_start_time {
            eprintln!("--- {} ms: {name} at member {index}", start_time.elapsed().as_millis());
        }
        self.coverage.add_count("group", name, 1);
    }

    pub fn get_report(&self, index: usize) -> Option<MemberReport> {
        Some(self.machines[index].process.as_ref()?.member.get_report())
    }

    pub fn is_recovered(&self, index: usize) -> bool {
        self.get_report(index).is_some_and(|report| report.is_recovered)
    }

    pub fn list_indexes(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|index| self.machines[*index].restart_time.is_some()).collect()
    }

    pub fn find_leader(&self) -> Option<(usize, &MemberProcess)> {
        let reports = (0..self.machines.len()).filter_map(|index| Some((index, self.get_report(index)?)));
        let leaders = reports.filter(|(_, report)| report.role == MemberRole::Leader);
        let (index, _) = leaders.max_by_key(|(_, report)| report.promised_epoch)?;
        Some((index, self.machines[index].process.as_ref()?))
    }

    pub fn start_host(&mut self, name: &str, disk: &SimulatedDisk) -> Host {
        Host::start(name, disk, self.random.random(), self.delays)
    }

    /// `--peer` lists every other machine that is in use.
    pub fn start_member(&mut self, index: usize) {
        let host = self.start_host(&format_address(index), &self.machines[index].disk.clone());
        let peers = self.list_indexes().into_iter().filter(|other| *other != index);
        let member_options = MemberOptions {
            peer_addresses: peers.map(format_address).collect(),
            leader_priority: self.machines[index].leader_priority,
            ..Default::default()
        };
        let (options, leaderships) = (self.options.clone(), self.leaderships.clone());
        self.machines[index].process =
            Some(MemberProcess::start(host, &self.network, member_options, options, leaderships));
    }

    /// `--peer` lists every machine that is in use, including the one with `index`.
    pub fn start_copy(&mut self, index: usize) {
        let disk = self.machines[index].disk.fork(self.random.random());
        disk.crash_process();
        disk.cancel_faults();
        let host = self.start_host(COPY_ADDRESS, &disk);
        let peer_addresses = self.list_indexes().into_iter().map(format_address).collect();
        let member_options = MemberOptions { peer_addresses, ..Default::default() };
        let (options, leaderships) = (self.options.clone(), self.leaderships.clone());
        self.copy = Some(MemberProcess::start(host, &self.network, member_options, options, leaderships));
    }

    pub fn stop_member(&mut self, index: usize) {
        let delay = Duration::from_millis(choose_one(&mut self.random, &[0, 0, 100, 1500]));
        let machine = &mut self.machines[index];
        (machine.process, machine.restart_time) = (None, Some(Instant::now() + delay));
    }

    /// The leader would repair the copy, which would hide a fault in a recovery.
    fn check_undamaged(&mut self, index: usize) -> Result<()> {
        let disk = self.machines[index].disk.fork(0);
        let is_discarded = disk.list_files(DATA_DIRECTORY).iter().any(|path| path.ends_with("incomplete"));
        if self.recent_faults.damaged_indexes.contains(&index) || is_discarded || !has_file(&disk, "identity")
        {
            return Ok(());
        }
        disk.crash_process();
        disk.cancel_faults();
        disk.set_capacity(UNLIMITED_CAPACITY);
        let damage =
            Replica::open(&self.start_host("inspection", &disk).environment, Path::new(DATA_DIRECTORY))?
                .get_damage();
        ensure!(damage.is_none(), "a crash has damaged member {index}: {damage:?}");
        Ok(())
    }

    /// Fails if a process has exited without a fault of its disk.
    pub fn restart_members(&mut self) -> Result<()> {
        for index in self.list_indexes() {
            let machine = &mut self.machines[index];
            self.fault_history.record_received_damage(&format_address(index), &machine.disk, &self.network);
            machine.is_isolated ^= machine.is_flapping && self.random.random_bool(0.1);
            match machine
                .process
                .as_ref()
                .map(|process| (process.host.is_alive(), process.exit_reason.lock().clone()))
            {
                Some((true, None)) => {}
                Some((true, Some(reason))) if reason == SHUTDOWN_REASON => self.stop_member(index),
                Some((_, reason)) => {
                    ensure!(
                        !machine.disk.take_injected_faults().is_empty()
                            || self.recent_faults.filled_indexes.contains(&index),
                        "member {index} has exited: {reason:?}"
                    );
                    self.stop_member(index);
                    if self.random.random() {
                        self.machines[index].disk.lose_power();
                    }
                }
                None if machine.restart_time <= Some(Instant::now()) => {
                    self.check_undamaged(index)?;
                    self.start_member(index);
                }
                None => {}
            }
        }
        if let Some(report) = self.copy.as_ref().map(|copy| copy.member.get_report()) {
            ensure!(
                !report.is_recovered && report.role != MemberRole::Leader,
                "a copy of a member's directory is recovered or elected: {report:?}"
            );
        }
        if let Some(loss) = self.loss
            && let Some(report) = self.get_report(loss.index)
            && report.is_recovered
        {
            ensure!(
                report.last_sequence >= loss.sequence,
                "a member is recovered without record {}: {report:?}",
                loss.sequence
            );
            self.loss = None;
        }
        let members =
            self.find_leader().into_iter().flat_map(|(_, leader)| leader.member.list_members().members);
        let demoted_count = members.filter(|member| member.role() == VotingRole::Demoted).count();
        self.coverage.add_count("group", "polls that find a demoted voter", demoted_count as u64);
        self.update_links();
        Ok(())
    }

    pub fn update_links(&self) {
        let indexes = self.list_indexes();
        let links = indexes.iter().flat_map(|sender| indexes.iter().map(|recipient| (*sender, *recipient)));
        let cut_links = links.filter(|link @ (sender, recipient)| {
            self.machines[*sender].is_isolated
                || self.machines[*recipient].is_isolated
                || self.cut_links.contains(link)
        });
        self.network.0.lock().cut_links = cut_links
            .map(|(sender, recipient)| (format_address(sender), format_address(recipient)))
            .collect();
    }

    pub fn end_faults(&mut self) {
        for machine in &mut self.machines {
            (machine.is_isolated, machine.is_flapping) = (false, false);
            machine.disk.cancel_faults();
            machine.disk.set_capacity(UNLIMITED_CAPACITY);
            machine.process.iter().for_each(MemberProcess::resume_tasks);
        }
        self.cut_links.clear();
        self.stalls.clear();
        self.fault_history.end_faults();
        let network = &mut *self.network.0.lock();
        network.loss_probability = 0.0;
        network.max_delays_ms.clear();
    }

    /// Returns whether every member keeps up in its intended role. Any other machine is then stopped for good.
    pub fn check_redundancy(&mut self) -> bool {
        let Some((leader_index, leader)) = self.find_leader() else { return false };
        let members = leader.member.list_members().members;
        let is_current = |index: &usize| {
            let member = members.iter().find(|member| member.address == format_address(*index));
            self.is_recovered(*index)
                && self.get_report(*index).is_some_and(|report| report.damaged_segment_count == 0)
                && matches!(
                    member.map(|member| (member.role(), member.phase())),
                    Some(
                        (VotingRole::Voter, MemberPhase::Leading | MemberPhase::Counting)
                            | (VotingRole::Learner, MemberPhase::Following)
                    )
                )
        };
        let (member_indexes, other_indexes): (Vec<_>, Vec<_>) =
            self.list_indexes().into_iter().partition(is_current);
        if member_indexes.len() != members.len() {
            return false;
        }
        for index in other_indexes {
            (self.machines[index].process, self.machines[index].restart_time) = (None, None);
        }
        self.voter_count = members.iter().filter(|member| member.role() == VotingRole::Voter).count();
        (self.loss, self.recent_faults, self.copy) = Default::default();
        self.record_event(&format!("all of {} voters count", self.voter_count), leader_index);
        if self.voter_count < members.len() {
            self.record_event("a learner follows", leader_index);
        }
        true
    }

    /// Only the loss of a directory's ID may need the operator: without its vote, the others may be no quorum.
    /// The operator does not know which member can force a removal, so `removal_attempt_index` selects each in turn.
    pub fn intervene_after_lost_vote(&mut self, removal_attempt_index: Option<usize>) -> Option<()> {
        let emptied_index = self.loss.filter(|loss| loss.has_lost_id)?.index;
        let mut intact_indexes = self.list_indexes();
        intact_indexes.retain(|index| *index != emptied_index);
        for &index in &intact_indexes {
            if self.get_report(index).is_some_and(|report| !report.is_recovered && report.last_sequence > 0) {
                self.machines[index].process.as_ref()?.send_command(ControlRequest::ForceAdmission(()));
                self.record_event("the operator admits a member", index);
            }
        }
        let index = intact_indexes[removal_attempt_index?.checked_rem(intact_indexes.len())?];
        self.machines[index]
            .process
            .as_ref()?
            .send_command(ControlRequest::ForceRemoval(format_address(emptied_index)));
        // They would have its retired ID.
        self.machines[index].images.clear();
        self.record_event("the operator forces a removal", index);
        Some(())
    }

    pub fn describe_members(&self) -> String {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        let describe = |MemberProcess { host, member, .. }: &MemberProcess| {
            format!("\n{}: {:?} {:?}", host.name, member.get_report(), member.list_members())
        };
        processes.map(describe).collect()
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // The listeners refer to the network.
        self.machines.clear();
        self.copy = None;
        let listeners = std::mem::take(&mut self.network.0.lock().listeners);
        drop(listeners);
    }
}
