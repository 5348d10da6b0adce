//! Random schedules. [`Cluster`] asserts that the acknowledged logs are one history.

use rand::{Rng, seq::IndexedRandom};
use xalog_log::format::{FORMAT_VERSION, TEST_FORMAT_VERSION};

use super::cluster::{Cluster, Disk};
use crate::control::{Command, Event, VotingRole};

const NODE_COUNT: usize = 7;
const FAULT_COUNT: usize = 40;

struct Schedule {
    cluster: Cluster,
    /// Earlier states of each node's disk.
    images: Vec<Vec<Disk>>,
    /// The fault model: one node at a time has lost data, until it is recovered again.
    lost_index: Option<usize>,
    /// An emptied voter is a dead one, so a further fault may need the operator.
    empties_disks: bool,
    has_shutdowns: bool,
}

impl Schedule {
    fn replace_disk(&mut self, index: usize, disk: Disk) {
        let is_recovered = |index: usize| {
            self.cluster.nodes[index].process.as_ref().is_some_and(|process| process.machine.is_recovered)
        };
        if self.lost_index.is_none_or(|lost_index| lost_index == index || is_recovered(lost_index)) {
            (self.cluster.nodes[index].disk, self.lost_index) = (disk, Some(index));
            self.cluster.restart_node(index);
        }
    }

    /// Keeps two voters, because a sole voter's old disk loses commits.
    fn change_members(&mut self, index: usize, other_index: usize) {
        let cluster = &mut self.cluster;
        let members = cluster.list_members();
        let voter_count = members.iter().filter(|member| member.role() == VotingRole::Voter).count();
        let is_changing = members.iter().any(|member| member.role() == VotingRole::Joining);
        let command = match cluster.random.random_range(0..4) {
            0 if voter_count > 2 && !is_changing => Command::RemoveMember { address: index.to_string() },
            _ if cluster.nodes[index].process.is_none() => return,
            1 => cluster.create_replacement(other_index, index),
            choice => cluster.create_addition(index, choice == 2),
        };
        let _ = cluster.run_command(command);
    }

    fn inject_fault(&mut self) {
        let cluster = &mut self.cluster;
        let [mut index, other_index] = [(); 2].map(|()| cluster.random.random_range(0..NODE_COUNT));
        if cluster.random.random_bool(0.25) {
            index = cluster.find_leader().unwrap_or(index);
        }
        for (images, node) in
            self.images.iter_mut().zip(&cluster.nodes).filter(|(_, node)| node.disk.stored.id != 0)
        {
            images.push(node.disk.clone());
        }
        match cluster.random.random_range(0..16) {
            0 => cluster.kill_process(index),
            1 | 2 => cluster.restart_node(index),
            12 if cluster.nodes[index].process.is_some() && self.has_shutdowns => {
                cluster.step_machine(index, Event::StopRequested).unwrap();
                for _ in 0..100 {
                    if cluster.get_machine(index).should_delay_shutdown() {
                        cluster.run_ticks(1);
                    }
                }
                cluster.step_machine(index, Event::Stopping).unwrap();
                cluster.run_ticks(1);
                cluster.nodes[index].process = None;
            }
            3 => cluster.isolate_node(index),
            4 => cluster.cut_links.push((index, other_index)),
            5 => {
                let indexes = Vec::from_iter((0..NODE_COUNT).filter(|_| cluster.random.random()));
                cluster.split_network(&indexes);
            }
            6 | 7 => self.repair_faults(),
            8..=10 => {
                if let Some(image) = self.images[index].choose(&mut cluster.random).cloned() {
                    self.replace_disk(index, image);
                }
            }
            11 if self.empties_disks => self.replace_disk(index, Disk::default()),
            _ => self.change_members(index, other_index),
        }
    }

    fn upgrade_binaries(&mut self) {
        for index in 0..NODE_COUNT {
            if self.cluster.nodes[index].config.max_format != TEST_FORMAT_VERSION {
                self.cluster.replace_binary(index, TEST_FORMAT_VERSION);
            }
        }
    }

    /// The next fault follows the command within two ticks. Members then go back to the previous binary if they can.
    fn interrupt_upgrade(&mut self) {
        let cluster = &mut self.cluster;
        if cluster.random.random_bool(0.3) && cluster.run_command(Command::FinalizeUpgrade).is_ok() {
            let tick_count = cluster.random.random_range(0..3);
            cluster.run_ticks(tick_count);
        }
        let index = cluster.random.random_range(0..NODE_COUNT);
        match cluster.random.random_range(0..4) {
            0 => cluster.replace_binary(index, FORMAT_VERSION),
            1 => self.upgrade_binaries(),
            _ => {}
        }
    }

    fn finish_upgrade(&mut self) {
        self.cluster.run_command(Command::FinalizeUpgrade).unwrap();
        self.cluster.wait_until(20, |cluster| {
            cluster.list_members().iter().map(|member| member.active_format).min()
                == Some(Some(TEST_FORMAT_VERSION))
        });
    }

    fn repair_faults(&mut self) {
        self.cluster.cut_links.clear();
        for index in 0..NODE_COUNT {
            if self.cluster.nodes[index].process.is_none() {
                self.cluster.restart_node(index);
            }
        }
    }
}

fn run_schedule(seed: u64, has_upgrade: bool, has_shutdowns: bool) {
    let mut cluster = Cluster::new(seed, 2 + seed as usize % 4, NODE_COUNT);
    cluster.fault_probability = *[0.0, 0.02, 0.2].choose(&mut cluster.random).unwrap();
    cluster.rejects_cut_links = !seed.is_multiple_of(3);
    let empties_disks = cluster.random.random_bool(0.3);
    let mut schedule = Schedule {
        cluster,
        images: vec![Vec::new(); NODE_COUNT],
        lost_index: None,
        empties_disks,
        has_shutdowns,
    };
    if has_upgrade {
        schedule.upgrade_binaries();
        schedule.cluster.run_ticks(40);
    }
    for _ in 0..FAULT_COUNT {
        if has_upgrade {
            schedule.interrupt_upgrade();
        }
        schedule.inject_fault();
        let tick_count = *[0, 1, 1, 2, 3, 5, 9, 12, 20, 70].choose(&mut schedule.cluster.random).unwrap();
        schedule.cluster.run_ticks(tick_count);
    }
    schedule.repair_faults();
    if has_upgrade {
        schedule.upgrade_binaries();
    }
    schedule.cluster.fault_probability = 0.0;
    schedule.cluster.run_ticks(100);
    if !empties_disks {
        schedule.cluster.wait_until_healthy();
        if has_upgrade {
            schedule.finish_upgrade();
        }
    }
}

/// `XALOG_CONTROL_SEEDS=FIRST..END` selects other schedules.
fn run_schedules(has_upgrade: bool, has_shutdowns: bool) {
    let seeds = std::env::var("XALOG_CONTROL_SEEDS").unwrap_or("0..100".into());
    let (first_seed, end_seed) = seeds.split_once("..").expect("XALOG_CONTROL_SEEDS is FIRST..END");
    for seed in first_seed.parse().unwrap()..end_seed.parse().unwrap() {
        assert!(
            std::panic::catch_unwind(|| run_schedule(seed, has_upgrade, has_shutdowns)).is_ok(),
            "seed {seed} has failed"
        );
    }
}

#[test]
fn random_faults_leave_one_history_and_the_group_recovers() {
    run_schedules(false, false);
}

#[test]
fn random_faults_during_an_upgrade_give_no_binary_a_format_that_it_lacks() {
    run_schedules(true, false);
}

#[test]
fn random_faults_with_shutdowns_leave_one_history_and_the_group_recovers() {
    run_schedules(false, true);
}
