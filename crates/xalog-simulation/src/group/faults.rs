//! What happens to the machines of a group.

use std::time::Duration;

use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use xalog_platform::simulated_disk::SimulatedDisk;
use xalog_replication::protocol::{ControlRequest, Replacement};

use self::Fault::*;
use super::{
    cluster::{Group, Loss, format_address},
    disk_faults::{choose_disk_fault, damage_batch, damage_log, fill_volume},
};
use crate::{index_damage::TableDamage, workload::choose_one, world::has_file};

const MAX_MACHINE_COUNT: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Crash,
    /// A follower gives its leader a stop notice first.
    Shutdown,
    LosePower,
    /// A copy of the member's directory runs beside it, until every member counts again. It reaches isolated members too.
    StartCopy,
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
    AddVoter,
    AddLearner,
    /// `add-member` for a machine that runs, which may be a learner or have been removed.
    AddAgain,
    Remove,
    /// A follower may then delete its tables.
    FillVolume,
    /// No other fault may occur until the scrub has found it.
    DamageBatch,
    /// Derived data only, so any number of members may have it at once.
    DamageTables,
}

#[rustfmt::skip]
const ALL_FAULTS: [Fault; 25] = [
    Crash, LosePower, FailDiskOperation, SaveImage, RestoreImage, EmptyDisk, DamageDisk, StallSync, Pause, Resume,
    Isolate, CutOneWay, Reconnect, FlapLink, LoseMessages, DelayMessages, TransferLeadership, Replace,
    AddVoter, AddLearner, AddAgain, Remove, Remove, Shutdown, StartCopy,
];

/// Sequences that chance would rarely produce. Each step has its member, of which 0 leads at first, and
/// the longest delay after it, in milliseconds.
#[rustfmt::skip]
const SCRIPTS: [&[(Fault, usize, u64)]; 17] = [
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
    // A survivor forgets a demotion, and meets the demoted voter.
    &[(SaveImage, 1, 0), (Isolate, 2, 9000), (Isolate, 0, 0), (RestoreImage, 1, 0), (Reconnect, 2, 3000)],
    // The leader forgets a promotion, after which the promoted voter may have been elected.
    &[(Isolate, 2, 9000), (SaveImage, 0, 0), (Reconnect, 2, 200), (Isolate, 1, 1000), (TransferLeadership, 2, 1000),
        (Isolate, 2, 0), (RestoreImage, 0, 0), (Reconnect, 1, 3000)],
    // Consecutive changes, which some voters miss.
    &[(SaveImage, 0, 0), (Isolate, 1, 0), (Replace, 1, 2000), (Isolate, 2, 0), (Remove, 2, 2000), (Isolate, 0, 0),
        (Reconnect, 1, 0), (Reconnect, 2, 2000), (RestoreImage, 0, 0), (Reconnect, 0, 2000)],
    // Of five voters, one of the three that have the latest records loses them, and meets the other two.
    &[(SaveImage, 2, 0), (Isolate, 3, 0), (Isolate, 4, 500), (Isolate, 0, 0), (Isolate, 1, 0), (RestoreImage, 2, 0),
        (Reconnect, 3, 0), (Reconnect, 4, 3000)],
    // Of five voters, a deposed leader has one witness for a follower that has forgotten the election.
    &[(Isolate, 0, 0), (Pause, 0, 0), (Isolate, 1, 0), (SaveImage, 2, 2000), (Isolate, 3, 0), (Isolate, 4, 0),
        (RestoreImage, 2, 200), (Reconnect, 0, 0), (Reconnect, 1, 0), (Resume, 0, 3000)],
    // A voter, which may have been the only one, forgets that the group has grown.
    &[(SaveImage, 0, 0), (AddVoter, 0, 2000), (AddVoter, 0, 2000), (RestoreImage, 0, 2000)],
    // A copy campaigns while its original is down, or beside a voter that is cut off.
    &[(StartCopy, 1, 500), (Isolate, 1, 0), (Crash, 0, 3000), (Reconnect, 1, 2000), (Isolate, 2, 3000)],
    // A member that has given a stop notice returns, takes part in an election, and forgets it.
    &[(SaveImage, 1, 0), (Shutdown, 1, 2000), (Isolate, 0, 0), (Pause, 0, 2000), (Isolate, 2, 0), (RestoreImage, 1, 200),
        (Reconnect, 0, 0), (Resume, 0, 3000)],
    &[(Isolate, 2, 1000), (Shutdown, 1, 3000), (Shutdown, 0, 3000)],
    // A follower restarts on a full volume, and the leader's disk is lost.
    &[(SaveImage, 0, 0), (FillVolume, 1, 2000), (Crash, 1, 3000), (RestoreImage, 0, 2000)],
];

impl Group {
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
        for _ in (0..2).filter(|_| self.may_lose_tables) {
            let step = (
                choose_one(random, &[DamageTables, DamageTables, DamageTables, FillVolume]),
                random.random_range(0..indexes.len()),
                600,
            );
            steps.insert(random.random_range(0..=steps.len()), step);
        }
        let resolve_step = |(fault, position, max_delay_ms): (Fault, usize, u64)| {
            (
                fault,
                indexes[position % indexes.len()],
                Duration::from_millis(random.random_range(0..=max_delay_ms)),
            )
        };
        steps.into_iter().map(resolve_step).collect()
    }

    /// Returns the disk with which the member comes back, if it may lose data now.
    fn create_lossy_disk(&mut self, fault: Fault, index: usize) -> Option<SimulatedDisk> {
        let may_be_sole_voter = self.voter_count <= self.recent_faults.removal_count + 1;
        if may_be_sole_voter || self.loss.is_some() {
            return None;
        }
        let (seed, machine) = (self.random.random(), &mut self.machines[index]);
        let disk = match fault {
            RestoreImage if self.random.random_bool(0.8) => machine.images.last()?.fork(seed),
            RestoreImage => machine.images.choose(&mut self.random)?.fork(seed),
            EmptyDisk => match (self.random.random_range(0..3), self.unused_backup.take()) {
                // On any other machine, it would be refused as a copy of that member.
                (0, _) if index == 0 => self.initial_image.fork(seed),
                (1, Some(disk)) => disk,
                _ => SimulatedDisk::new(seed),
            },
            _ => {
                let disk = machine.disk.fork(seed);
                disk.lose_power();
                damage_log(&disk, &mut self.random).map(|()| disk)?
            }
        };
        Some(disk)
    }

    pub fn inject_fault(&mut self, fault: Fault, index: usize) -> Option<()> {
        let (address, indexes) = (format_address(index), self.list_indexes());
        match fault {
            Crash => self.stop_member(index),
            Shutdown => self.machines[index].process.as_ref()?.start_shutdown(),
            StartCopy => self.start_copy(index),
            LosePower => {
                self.stop_member(index);
                self.machines[index].disk.lose_power();
            }
            FailDiskOperation => {
                self.machines[index].disk.schedule_fault(choose_disk_fault(&mut self.random))
            }
            SaveImage => {
                let image =
                    self.is_recovered(index).then(|| self.machines[index].disk.fork(self.random.random()))?;
                self.machines[index].images.push(image);
            }
            RestoreImage | EmptyDisk | DamageDisk => {
                let disk = self.create_lossy_disk(fault, index)?;
                self.stop_member(index);
                let has_lost_id =
                    fault == EmptyDisk || !(has_file(&disk, "replica") || has_file(&disk, "replica.copy"));
                if has_lost_id {
                    self.machines[index].images.clear();
                }
                self.recent_faults.damaged_indexes.extend((fault == DamageDisk).then_some(index));
                self.machines[index].disk = disk;
                self.loss = Some(Loss { index, sequence: self.acknowledged_sequence, has_lost_id });
            }
            DamageBatch if self.voter_count < 2 => return None,
            DamageBatch => {
                let disks = Vec::from_iter(indexes.iter().map(|index| self.machines[*index].disk.clone()));
                self.stop_member(index);
                self.recent_faults.damaged_indexes.push(index);
                damage_batch(&self.machines[index].disk, &disks, &mut self.random)?;
            }
            FillVolume if !self.may_lose_tables => return None,
            FillVolume => {
                fill_volume(&self.machines[index].disk, &mut self.random);
                self.recent_faults.filled_indexes.push(index);
            }
            DamageTables => {
                let damage = TableDamage { seed: self.random.random(), delay: None };
                self.fault_history.damaged_tables.extend(damage.damage_tables(&self.machines[index].disk));
            }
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
                self.find_leader()?.1.send_command(ControlRequest::TransferLeadership(address))
            }
            Replace | AddVoter | AddLearner => {
                self.find_leader().filter(|_| indexes.len() < MAX_MACHINE_COUNT)?;
                let new_index = self.add_machine();
                self.start_member(new_index);
                let new_address = format_address(new_index);
                self.find_leader()?.1.send_command(match fault {
                    AddVoter => ControlRequest::AddVoter(new_address),
                    AddLearner => ControlRequest::AddLearner(new_address),
                    _ => ControlRequest::ReplaceMember(Replacement { old_address: address, new_address }),
                });
            }
            AddAgain => self.find_leader()?.1.send_command(ControlRequest::AddVoter(address)),
            Remove => {
                self.find_leader()?.1.send_command(ControlRequest::RemoveMember(address));
                self.recent_faults.removal_count += 1;
            }
        }
        self.update_links();
        self.fault_history.record_fault(fault, index);
        self.record_event(&format!("{fault:?}"), index);
        Some(())
    }
}
