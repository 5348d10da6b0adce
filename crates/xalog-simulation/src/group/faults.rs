//! The machines of a group, and what happens to them.

use std::{cell::Cell, path::Path, rc::Rc, time::Duration};

use anyhow::{Result, ensure};
use futures::channel::mpsc;
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};
use tokio::time::Instant;
use xalog_engine::{EngineOptions, LOG_DIRECTORY_NAME};
use xalog_log::MANIFEST_FILE_NAME;
use xalog_platform::{
    simulated_disk::{self, FaultEffect, SimulatedDisk},
    simulated_scheduler::{Delays, Hold},
};
use xalog_replication::{
    group::{MEMBER_COUNT, MemberReport, MemberRole},
    protocol::{MirrorPhase, Request},
};

use self::Fault::*;
use super::machine::{Leadership, MemberProcess};
use crate::{
    DATA_DIRECTORY, World,
    coverage::Coverage,
    group::network::{Host, Network},
    index_damage::TableDamage,
    workload::choose_one,
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Crash,
    LosePower,
    FailDiskOperation,
    SaveImage,
    RestoreImage,
    EmptyDisk,
    DamageDisk,
    StallSync,
    Pause,
    Resume,
    Isolate,
    /// The member cannot open connections to one other, which can still open them to it.
    CutOneWay,
    Reconnect,
    FlapLink,
    LoseMessages,
    DelayMessages,
    TransferLeadership,
    Replace,
    /// Derived data only, so any number of members may have it at once.
    DamageTables,
}

#[rustfmt::skip]
const ALL_FAULTS: [Fault; 18] = [
    Crash, LosePower, FailDiskOperation, SaveImage, RestoreImage, EmptyDisk, DamageDisk, StallSync, Pause, Resume,
    Isolate, CutOneWay, Reconnect, FlapLink, LoseMessages, DelayMessages, TransferLeadership, Replace,
];

/// Sequences that chance would rarely produce. Each step has its member, of which 0 leads at first, and
/// the longest delay after it, in milliseconds.
#[rustfmt::skip]
const SCRIPTS: [&[(Fault, usize, u64)]; 7] = [
    // A deposed leader reaches only a follower that has forgotten the election.
    &[(Isolate, 0, 0), (Pause, 0, 100), (SaveImage, 1, 2000), (Isolate, 2, 0), (RestoreImage, 1, 200),
        (Reconnect, 0, 0), (Resume, 0, 3000)],
    // The only follower that has the latest records loses them, or cannot be the candidate.
    &[(SaveImage, 1, 0), (Isolate, 2, 500), (Isolate, 0, 0), (RestoreImage, 1, 0), (Reconnect, 2, 3000)],
    &[(Isolate, 2, 500), (Isolate, 0, 0), (Reconnect, 2, 0), (CutOneWay, 1, 3000)],
    // An election during a catch-up, after which the leader's disk may be lost.
    &[(SaveImage, 0, 0), (SaveImage, 1, 0), (DelayMessages, 1, 0), (DelayMessages, 2, 0), (Isolate, 2, 2000),
        (RestoreImage, 1, 0), (Reconnect, 2, 800), (RestoreImage, 0, 2000)],
    // The member that is replaced has records that the retained one lacks.
    &[(SaveImage, 0, 0), (Isolate, 1, 500), (Replace, 2, 1500), (Isolate, 0, 0), (Reconnect, 1, 2000)],
    // Only the leader stores a replacement, and a voter of its successor forgets that election.
    &[(SaveImage, 1, 0), (Isolate, 2, 0), (Replace, 2, 100), (Isolate, 1, 200), (Isolate, 0, 0), (Reconnect, 1, 0),
        (Reconnect, 2, 4000), (Isolate, 2, 0), (RestoreImage, 1, 0), (Reconnect, 0, 4000)],
    &[(Replace, 2, 300), (Crash, 0, 1500), (Replace, 1, 300), (TransferLeadership, 2, 1000)],
];

struct Machine {
    disk: SimulatedDisk,
    /// Taken while it was admitted with its current ID.
    images: Vec<SimulatedDisk>,
    process: Option<MemberProcess>,
    /// `None` after it has been replaced and stopped.
    restart_time: Option<Instant>,
    is_isolated: bool,
    is_flapping: bool,
}

pub struct Group {
    pub random: SmallRng,
    pub coverage: Coverage,
    /// The clients set it to a record that is durable.
    pub acknowledged_sequence: Rc<Cell<u64>>,
    machines: Vec<Machine>,
    network: Network,
    /// A sender and a recipient.
    cut_links: Vec<(usize, usize)>,
    stalls: Vec<Hold>,
    /// The store as `xalog init` left it.
    initial_image: SimulatedDisk,
    has_formed: bool,
    /// The member that has lost data and is not admitted yet.
    lost_index: Option<usize>,
    /// What was acknowledged before that loss.
    lost_sequence: u64,
    /// These two are since the group was last redundant.
    has_emptied_disk: bool,
    has_replaced_member: bool,
    damages_tables: bool,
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
            network: Network::new(random.random()),
            cut_links: Vec::new(),
            stalls: Vec::new(),
            initial_image: world.disk.fork(random.random()),
            has_formed: false,
            lost_index: None,
            lost_sequence: 0,
            acknowledged_sequence: Rc::default(),
            has_emptied_disk: false,
            has_replaced_member: false,
            damages_tables: world.model.may_have_damaged_tables,
            options: world.options.clone(),
            delays: world.delays,
            leaderships,
            trace_start_time: world.is_traced.then(Instant::now),
            random,
        };
        (0..MEMBER_COUNT).for_each(|_| group.add_machine());
        group.machines[0].disk = world.disk.clone();
        group
    }

    fn add_machine(&mut self) {
        self.machines.push(Machine {
            disk: SimulatedDisk::new(self.random.random()),
            images: Vec::new(),
            process: None,
            restart_time: Some(Instant::now()),
            is_isolated: false,
            is_flapping: false,
        });
    }

    fn record_event(&mut self, name: &str, index: usize) {
        if let Some(start_time) = self.trace_start_time {
            eprintln!("--- {} ms: {name} at member {index}", start_time.elapsed().as_millis());
        }
        self.coverage.add_count("group", name, 1);
    }

    fn get_report(&self, index: usize) -> Option<MemberReport> {
        Some(self.machines[index].process.as_ref()?.member.get_report())
    }

    fn is_admitted(&self, index: usize) -> bool {
        self.get_report(index).is_some_and(|report| report.is_admitted)
    }

    fn list_indexes(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|index| self.machines[*index].restart_time.is_some()).collect()
    }

    fn find_leader(&self) -> Option<(usize, &MemberProcess)> {
        let reports = (0..self.machines.len()).filter_map(|index| Some((index, self.get_report(index)?)));
        let leaders = reports.filter(|(_, report)| report.role == MemberRole::Leader);
        let (index, _) = leaders.max_by_key(|(_, report)| report.promised_epoch)?;
        Some((index, self.machines[index].process.as_ref()?))
    }

    fn start_member(&mut self, index: usize) {
        let host = Host::start(
            &format_address(index),
            &self.machines[index].disk,
            self.random.random(),
            self.delays,
        );
        let peers = self.list_indexes().into_iter().filter(|other| *other != index);
        let peers = peers.take(MEMBER_COUNT - 1).map(format_address).collect();
        let (options, leaderships) = (self.options.clone(), self.leaderships.clone());
        self.machines[index].process =
            Some(MemberProcess::start(host, &self.network, peers, options, leaderships));
    }

    fn stop_member(&mut self, index: usize) {
        let delay = Duration::from_millis(choose_one(&mut self.random, &[0, 0, 100, 1500]));
        let machine = &mut self.machines[index];
        (machine.process, machine.restart_time) = (None, Some(Instant::now() + delay));
    }

    /// Fails if a process has exited without a fault of its disk.
    pub fn restart_members(&mut self) -> Result<()> {
        for index in self.list_indexes() {
            let machine = &mut self.machines[index];
            machine.is_isolated ^= machine.is_flapping && self.random.random_bool(0.1);
            match machine
                .process
                .as_ref()
                .map(|process| (process.host.is_alive(), process.exit_reason.lock().clone()))
            {
                Some((true, None)) => {}
                Some((_, reason)) => {
                    ensure!(
                        !machine.disk.take_injected_faults().is_empty(),
                        "member {index} has exited: {reason:?}"
                    );
                    self.stop_member(index);
                }
                None if machine.restart_time <= Some(Instant::now()) => self.start_member(index),
                None => {}
            }
        }
        if let Some(report) = self.lost_index.and_then(|index| self.get_report(index))
            && report.is_admitted
        {
            ensure!(
                report.last_sequence >= self.lost_sequence,
                "a member is admitted without record {}: {report:?}",
                self.lost_sequence
            );
            self.lost_index = None;
        }
        self.update_links();
        Ok(())
    }

    fn update_links(&self) {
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

    /// Returns each fault with its machine and the delay after it.
    pub fn plan_faults(&mut self) -> Vec<(Fault, usize, Duration)> {
        let (mut indexes, leader_index) = (self.list_indexes(), self.find_leader().map(|(index, _)| index));
        let random = &mut self.random;
        indexes.shuffle(random);
        indexes.sort_by_key(|index| Some(*index) != leader_index);
        let mut steps = if random.random() { choose_one(random, &SCRIPTS).to_vec() } else { Vec::new() };
        for _ in 0..random.random_range(if steps.is_empty() { 1..10 } else { 0..2 }) {
            let step = (
                choose_one(random, &ALL_FAULTS),
                random.random_range(0..indexes.len()),
                choose_one(random, &[0, 50, 600, 2000]),
            );
            steps.insert(random.random_range(0..=steps.len()), step);
        }
        for _ in (0..2).filter(|_| self.damages_tables) {
            let step = (DamageTables, random.random_range(0..indexes.len()), 600);
            steps.insert(random.random_range(0..=steps.len()), step);
        }
        let resolve_step = |(fault, position, max_delay_ms): (Fault, usize, u64)| {
            (fault, indexes[position], Duration::from_millis(random.random_range(0..=max_delay_ms)))
        };
        steps.into_iter().map(resolve_step).collect()
    }

    /// Returns the disk with which the member comes back, if it may lose data now.
    fn create_lossy_disk(&mut self, fault: Fault, index: usize) -> Option<SimulatedDisk> {
        let (seed, machine) = (self.random.random(), &mut self.machines[index]);
        match fault {
            _ if !self.has_formed || self.lost_index.is_some() => None,
            RestoreImage if self.random.random_bool(0.8) => Some(machine.images.last()?.fork(seed)),
            RestoreImage => Some(machine.images.choose(&mut self.random)?.fork(seed)),
            EmptyDisk => {
                machine.images.clear();
                self.has_emptied_disk = true;
                Some(if self.random.random() {
                    self.initial_image.fork(seed)
                } else {
                    SimulatedDisk::new(seed)
                })
            }
            _ => {
                let disk = machine.disk.fork(seed);
                let path = Path::new(DATA_DIRECTORY).join(LOG_DIRECTORY_NAME).join(MANIFEST_FILE_NAME);
                disk.lose_power();
                disk.list_files(DATA_DIRECTORY).contains(&path).then(|| disk.flip_bit(path, 20, 0))?;
                Some(disk)
            }
        }
    }

    pub fn inject_fault(&mut self, fault: Fault, index: usize) -> Option<()> {
        let (address, indexes) = (format_address(index), self.list_indexes());
        match fault {
            Crash => self.stop_member(index),
            LosePower => {
                self.stop_member(index);
                self.machines[index].disk.lose_power();
            }
            FailDiskOperation => {
                let effect = choose_one(&mut self.random, &[FaultEffect::Crash, FaultEffect::Error]);
                let fault = simulated_disk::Fault::crash_after(self.random.random_range(0..40));
                self.machines[index].disk.schedule_fault(simulated_disk::Fault { effect, ..fault });
            }
            SaveImage => {
                let image =
                    self.is_admitted(index).then(|| self.machines[index].disk.fork(self.random.random()))?;
                self.machines[index].images.push(image);
            }
            RestoreImage | EmptyDisk | DamageDisk => {
                let disk = self.create_lossy_disk(fault, index)?;
                self.stop_member(index);
                (self.machines[index].disk, self.lost_index) = (disk, Some(index));
                self.lost_sequence = self.acknowledged_sequence.get();
            }
            DamageTables => TableDamage { seed: self.random.random(), delay: None }
                .damage_tables(&self.machines[index].disk),
            StallSync => self
                .stalls
                .push(self.machines[index].process.as_ref()?.host.scheduler.hold_point("log.before_sync")),
            Pause => self.machines[index].process.as_ref()?.pause_tasks(),
            Resume => self.machines[index].process.as_ref()?.resume_tasks(),
            Isolate | Reconnect => self.machines[index].is_isolated = fault == Isolate,
            CutOneWay => self.cut_links.push((index, choose_one(&mut self.random, &indexes))),
            FlapLink => self.machines[index].is_flapping = true,
            LoseMessages => {
                self.network.0.lock().loss_probability = choose_one(&mut self.random, &[0.01, 0.1])
            }
            DelayMessages => {
                self.network
                    .0
                    .lock()
                    .max_delays_ms
                    .insert(address, choose_one(&mut self.random, &[10, 50, 150]));
            }
            TransferLeadership => {
                self.find_leader()?.1.send_command(Request::TransferLeadership { address: Some(address) })
            }
            Replace => {
                let new_index = self.machines.len();
                let request =
                    Request::ReplaceMember { old_address: address, new_address: format_address(new_index) };
                self.find_leader().filter(|_| self.has_formed)?.1.send_command(request);
                self.has_replaced_member = true;
                self.add_machine();
                self.start_member(new_index);
            }
        }
        self.update_links();
        self.record_event(&format!("{fault:?}"), index);
        Some(())
    }

    pub fn end_faults(&mut self) {
        for machine in &mut self.machines {
            (machine.is_isolated, machine.is_flapping) = (false, false);
            machine.disk.cancel_faults();
            machine.process.iter().for_each(MemberProcess::resume_tasks);
        }
        self.cut_links.clear();
        self.stalls.clear();
        let network = &mut *self.network.0.lock();
        network.loss_probability = 0.0;
        network.max_delays_ms.clear();
    }

    /// Returns whether a leader has two admitted followers. Any other machine is then stopped for good.
    pub fn check_redundancy(&mut self) -> bool {
        let Some((leader_index, leader)) = self.find_leader() else { return false };
        let members = leader.member.list_members();
        let is_counting = |index: &usize| {
            let member = members.iter().find(|member| member.address == format_address(*index));
            self.is_admitted(*index)
                && member.is_some_and(|member| {
                    matches!(member.phase, MirrorPhase::Leading | MirrorPhase::Counting)
                })
        };
        let (member_indexes, other_indexes): (Vec<_>, Vec<_>) =
            self.list_indexes().into_iter().partition(is_counting);
        if members.len() != MEMBER_COUNT || member_indexes.len() != MEMBER_COUNT {
            return false;
        }
        for index in other_indexes {
            (self.machines[index].process, self.machines[index].restart_time) = (None, None);
        }
        (self.has_formed, self.lost_index) = (true, None);
        (self.has_emptied_disk, self.has_replaced_member) = (false, false);
        self.record_event("all members are admitted", leader_index);
        true
    }

    /// Does nothing unless a new directory may be waiting to join.
    pub fn admit_intact_members(&mut self) {
        for index in self.list_indexes() {
            if (self.has_emptied_disk || self.has_replaced_member)
                && self.lost_index != Some(index)
                && !self.is_admitted(index)
                && let Some(process) = &self.machines[index].process
            {
                process.send_command(Request::ForceAdmission);
                self.record_event("the operator admits a member", index);
            }
        }
    }

    /// A new member may not have joined when another lost data.
    pub fn may_lack_two_members(&mut self) -> bool {
        let lost_index = self.lost_index.filter(|_| self.has_replaced_member);
        lost_index
            .inspect(|index| self.record_event("a loss during a replacement stops the group", *index))
            .is_some()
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
        let listeners = std::mem::take(&mut self.network.0.lock().listeners);
        drop(listeners);
    }
}
