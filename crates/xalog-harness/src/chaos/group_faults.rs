//! The faults of a group. Each starts with all members recovered and none demoted, so one disk at a time is old or
//! empty.

use std::{
    fs,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, rngs::SmallRng};
use xalog_launcher::cluster::group::read_member_statuses;

use super::{
    FaultKind, RESOLUTION_TIMEOUT,
    disk_faults::{copy_directory, damage_log},
    faults::{MAX_PAUSE, MAX_RECOVERY_TIME},
    group::ChaosGroup,
    peer_network::Flow,
    system::Crash,
};

/// About an election timeout, so that some interruptions end just as an election starts.
const MAX_FLAP_DURATION: Duration = Duration::from_millis(600);
const FLAP_COUNT: usize = 4;
const MAX_CATCH_UP_TIME: Duration = Duration::from_millis(150);
/// Longer than a failover and a demotion usually take.
const DEMOTION_TIME: Duration = Duration::from_secs(5);
const COMMAND_RETRY_INTERVAL: Duration = Duration::from_millis(200);

struct GroupFault<'a> {
    group: &'a mut ChaosGroup,
    random: &'a mut SmallRng,
}

pub fn inject_group_fault(group: &mut ChaosGroup, kind: FaultKind, random: &mut SmallRng) -> Result<()> {
    let leader_index = group.wait_for_redundancy()?;
    let mut fault = GroupFault { group, random };
    let follower_index = fault.choose_other_member(leader_index);
    let index = if fault.random.random_ratio(2, 3) { leader_index } else { follower_index };
    match kind {
        FaultKind::CatchUpElection => fault.elect_during_catch_up(leader_index, follower_index),
        FaultKind::Demotion => fault.restart_beside_dead_voters(index),
        FaultKind::Transfer => fault.transfer_leadership(),
        FaultKind::Replacement => fault.replace_member(),
        kind => fault.inject_member_fault(kind, index),
    }
}

/// Leadership may change by itself, which makes a command fail.
fn retry_command(mut attempt: impl FnMut() -> Result<Result<()>>) -> Result<()> {
    let start_time = Instant::now();
    loop {
        match attempt()? {
            Err(_) if start_time.elapsed() < RESOLUTION_TIMEOUT => sleep(COMMAND_RETRY_INTERVAL),
            result => return result,
        }
    }
}

impl GroupFault<'_> {
    fn choose_other_member(&mut self, index: usize) -> usize {
        let member_count = self.group.size.count_members();
        (index + self.random.random_range(1..member_count)) % member_count
    }

    fn sleep_up_to(&mut self, max_duration: Duration) {
        sleep(self.random.random_range(Duration::ZERO..max_duration));
    }

    fn inject_one_of(&mut self, kinds: &[FaultKind], index: usize) -> Result<FaultKind> {
        let kind = kinds[self.random.random_range(0..kinds.len())];
        self.inject_member_fault(kind, index).map(|()| kind)
    }

    fn inject_member_fault(&mut self, kind: FaultKind, index: usize) -> Result<()> {
        let node = &mut self.group.nodes[index];
        node.record_note(format!("{kind} of member {index}"));
        match kind {
            FaultKind::Pause => {
                node.process.pause()?;
                sleep(self.random.random_range(Duration::ZERO..MAX_PAUSE));
                node.process.resume()
            }
            FaultKind::DiskStall => {
                let volume = node.volume.as_ref().context("the member has no volume")?;
                volume.stall_writes(self.random.random_range(Duration::ZERO..2 * MAX_PAUSE))
            }
            FaultKind::Partition | FaultKind::OneWayPartition => {
                let flows = self.choose_flows(index, kind == FaultKind::OneWayPartition)?;
                self.block_flows(&flows, MAX_PAUSE);
                Ok(())
            }
            FaultKind::FlappingLink => {
                let is_one_way = self.random.random();
                let flows = self.choose_flows(index, is_one_way)?;
                for _ in 0..FLAP_COUNT {
                    self.block_flows(&flows, MAX_FLAP_DURATION);
                    self.sleep_up_to(MAX_FLAP_DURATION / 4);
                }
                Ok(())
            }
            FaultKind::RecoveryCrash => {
                let is_on_volume = node.volume.is_some();
                self.restart_member(FaultKind::Kill, index)?;
                self.sleep_up_to(MAX_RECOVERY_TIME);
                self.restart_member(if is_on_volume { FaultKind::PowerLoss } else { FaultKind::Kill }, index)
            }
            FaultKind::OldDisk => self.roll_back_disk(index),
            kind => self.restart_member(kind, index),
        }
    }

    fn restart_member(&mut self, kind: FaultKind, index: usize) -> Result<()> {
        let node = &mut self.group.nodes[index];
        node.end_process(kind.get_crash())?;
        match kind {
            FaultKind::Kill | FaultKind::Stop | FaultKind::PowerLoss => {}
            FaultKind::IndexLoss => node.delete_index()?,
            FaultKind::DiskLoss => fs::remove_dir_all(&node.process.data_directory)?,
            FaultKind::Corruption => damage_log(&node.process.data_directory, self.random)?,
            _ => bail!("{kind} is not a fault of one member"),
        }
        self.sleep_up_to(MAX_PAUSE / 2);
        self.group.start_member(index)
    }

    /// The disk loses records, and usually a vote.
    fn roll_back_disk(&mut self, index: usize) -> Result<()> {
        let directory = self.group.nodes[index].process.data_directory.clone();
        let image = directory.with_added_extension("old");
        self.group.nodes[index].end_process(Crash::Kill)?;
        copy_directory(&directory, &image)?;
        self.group.start_member(index)?;
        let leader_index = self.group.wait_for_redundancy()?;
        self.inject_one_of(&[FaultKind::Pause, FaultKind::Partition], leader_index)?;
        self.group.nodes[index].end_process(Crash::Kill)?;
        copy_directory(&image, &directory)?;
        self.group.start_member(index)
    }

    /// Those between member `index` and all others, or all but one.
    fn choose_flows(&mut self, index: usize, is_one_way: bool) -> Result<Vec<Flow>> {
        let spared_index =
            if self.random.random_ratio(1, 3) { self.choose_other_member(index) } else { index };
        let (is_outgoing, blocks_responses): (bool, bool) = self.random.random();
        let mut flows = Vec::new();
        for other_index in
            (0..self.group.size.count_members()).filter(|other| ![index, spared_index].contains(other))
        {
            let (sender, receiver) = if is_outgoing { (index, other_index) } else { (other_index, index) };
            flows.push(self.group.create_flow(sender, receiver, false)?);
            // With neither, the receiver's own connections still work, as through a stateful firewall.
            if !is_one_way || blocks_responses {
                flows.push(self.group.create_flow(receiver, sender, true)?);
            }
            if !is_one_way {
                flows.push(self.group.create_flow(receiver, sender, false)?);
                flows.push(self.group.create_flow(sender, receiver, true)?);
            }
        }
        Ok(flows)
    }

    fn block_flows(&mut self, flows: &[Flow], max_duration: Duration) {
        self.group.network.set_blocked_flows(flows);
        self.sleep_up_to(max_duration);
        if self.random.random_ratio(1, 3) {
            self.group.network.close_connections();
        }
        self.group.network.set_blocked_flows(&[]);
    }

    fn elect_during_catch_up(&mut self, leader_index: usize, follower_index: usize) -> Result<()> {
        use FaultKind::{DiskLoss, Kill, OldDisk, Partition, Pause};
        let mut kinds = vec![Kill, Pause, OldDisk, DiskLoss];
        kinds.retain(|kind| kind.get_min_voter_count() <= self.group.size.voter_count);
        let kind = self.inject_one_of(&kinds, follower_index)?;
        self.sleep_up_to(MAX_CATCH_UP_TIME);
        // An empty disk has no vote, so a restart beside it needs an operator.
        let kinds: &[_] = if kind == DiskLoss { &[Pause, Partition] } else { &[Pause, Partition, Kill] };
        self.inject_one_of(kinds, leader_index).map(drop)
    }

    fn restart_beside_dead_voters(&mut self, first_index: usize) -> Result<()> {
        let voter_count = self.group.size.voter_count;
        let indexes = Vec::from_iter((0..voter_count).map(|offset| (first_index + offset) % voter_count));
        let (dead_indexes, surviving_indexes) = indexes.split_at((voter_count - 1) / 2);
        self.group.nodes[0].record_note(format!("demotion of the members {dead_indexes:?}"));
        dead_indexes.iter().try_for_each(|index| self.group.nodes[*index].end_process(Crash::Kill))?;
        sleep(DEMOTION_TIME);
        self.inject_member_fault(FaultKind::Kill, surviving_indexes[0])?;
        self.sleep_up_to(MAX_PAUSE);
        dead_indexes.iter().try_for_each(|index| self.group.start_member(*index))
    }

    fn transfer_leadership(&mut self) -> Result<()> {
        retry_command(|| {
            let leader_index = self.group.wait_for_redundancy()?;
            let voter_count = self.group.size.voter_count;
            let successor_index = (leader_index + self.random.random_range(1..voter_count)) % voter_count;
            let arguments = ["transfer-leadership", "--to", &self.group.relay_addresses[successor_index]];
            Ok(self.group.nodes[self.random.random_range(0..self.group.size.count_members())]
                .process
                .run_command(&arguments))
        })
    }

    /// Member 0 stays, because the run samples its files. The replaced member keeps running for a while.
    fn replace_member(&mut self) -> Result<()> {
        let index = self.choose_other_member(0);
        let spare_index = self.group.size.count_members();
        let group = &mut *self.group;
        group.nodes.swap(index, spare_index);
        group.relay_addresses.swap(index, spare_index);
        let is_old_member_lost = self.random.random() && group.size.voter_count > 2;
        if is_old_member_lost {
            group.nodes[spare_index].end_process(Crash::Kill)?;
        }
        group.start_member(index)?;
        let [first_address, new_address, old_address] =
            [0, index, spare_index].map(|index| &*group.relay_addresses[index]);
        retry_command(|| {
            let statuses = read_member_statuses(&group.list_client_addresses())?;
            if statuses[index].is_some_and(|status| status.is_recovered) {
                return Ok(Ok(()));
            }
            let result = match statuses[spare_index].is_some_and(|status| status.is_serving()) {
                true => group.nodes[0].process.run_command(&["transfer-leadership", "--to", first_address]),
                false => group.nodes[0].process.run_command(&["replace-member", old_address, new_address]),
            };
            Ok(result.and_then(|()| bail!("the new member is not recovered: {statuses:?}")))
        })?;
        if !is_old_member_lost {
            let leader_index = self.group.wait_for_redundancy()?;
            self.inject_member_fault(FaultKind::Pause, leader_index)?;
            let status = read_member_statuses(&self.group.list_client_addresses())?[spare_index];
            ensure!(!status.is_some_and(|status| status.is_serving()), "the replaced member serves");
            self.group.nodes[spare_index].process.kill()?;
        }
        Ok(fs::remove_dir_all(&self.group.nodes[spare_index].process.data_directory)?)
    }
}
