//! The kinds of faults. To add one, add a variant and its arms in `get_target` and `inject_fault`.

use std::{fmt, fs, thread::sleep, time::Duration};

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use rand::{Rng, rngs::SmallRng};
use rustix::process::Signal;

use super::{
    group_faults::inject_group_fault,
    proxy::{Condition, MAX_DELAY},
    system::{Crash, System},
};

const MAX_DOWNTIME: Duration = Duration::from_millis(300);
/// Longer than a client's request timeout.
pub const MAX_PAUSE: Duration = Duration::from_millis(1500);
pub const MAX_RECOVERY_TIME: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum FaultKind {
    /// SIGKILL a node
    Kill,
    /// SIGKILL every node at once
    KillAll,
    /// SIGKILL a node, and crash it again just after its restart
    RecoveryCrash,
    /// SIGTERM a node
    Stop,
    /// SIGSTOP a node
    Pause,
    /// SIGKILL a node and drop its unsynced writes (needs root)
    PowerLoss,
    /// SIGKILL a node and delete its index, which it must rebuild from the log
    IndexLoss,
    /// SIGKILL a node and delete its directory (needs --failover)
    DiskLoss,
    /// SIGKILL a node and put back an earlier copy of its directory (needs --failover)
    OldDisk,
    /// SIGKILL a node and delete or garble a file of its log (needs --failover)
    Corruption,
    /// Cut a member off from all others, or all but one
    Partition,
    /// The same, in one direction only
    OneWayPartition,
    /// Cut and restore a member's links several times, for about an election timeout
    FlappingLink,
    /// Make a member's writes to its disk wait (needs root)
    DiskStall,
    /// Kill, pause or cut off the leader while a follower catches up
    CatchUpElection,
    /// Keep a minority of the voters down until it is demoted, and restart another voter
    Demotion,
    /// Run `xalog transfer-leadership`
    Transfer,
    /// Run `xalog replace-member`, for a lost member or a running one
    Replacement,
    /// Refuse a node's streams, or drop its requests or its responses
    Cut,
    /// Delay and reorder a node's messages
    Delay,
    /// Duplicate a node's requests, replay old ones and contradict old decisions
    Duplicate,
    /// SIGKILL a coordinator
    CoordinatorKill,
    /// SIGSTOP a coordinator
    CoordinatorPause,
    /// SIGKILL a coordinator and drop its unsynced writes (needs root)
    CoordinatorPowerLoss,
    /// SIGKILL an additional coordinator, which runs only one-sync transactions, and delete its log
    CoordinatorLogLoss,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Target {
    Node,
    Network,
    Coordinator,
}

impl FaultKind {
    pub fn get_target(self) -> Target {
        match self {
            Self::Cut | Self::Delay | Self::Duplicate => Target::Network,
            kind if kind >= Self::CoordinatorKill => Target::Coordinator,
            _ => Target::Node,
        }
    }

    pub fn get_min_voter_count(self) -> usize {
        match self {
            // Of two voters, the survivor of either needs an operator.
            Self::DiskLoss | Self::Demotion => 3,
            kind if (Self::OldDisk..=Self::Replacement).contains(&kind) => 2,
            _ => 1,
        }
    }

    pub(super) fn get_crash(self) -> Crash {
        match self {
            Self::PowerLoss => Crash::PowerLoss,
            Self::Stop => Crash::Terminate,
            _ => Crash::Kill,
        }
    }

    pub fn needs_root(self) -> bool {
        matches!(self, Self::PowerLoss | Self::DiskStall | Self::CoordinatorPowerLoss)
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("no variant is skipped").get_name())
    }
}

/// Injects one fault into target `index` and repairs it. Each target has a lock, so faults overlap
/// only on different targets; a node and the network in front of it are different targets.
pub fn inject_fault(system: &System, kind: FaultKind, index: usize, random: &mut SmallRng) -> Result<()> {
    let downtime = random.random_range(Duration::ZERO..MAX_DOWNTIME);
    let pause = random.random_range(Duration::ZERO..MAX_PAUSE);
    let hold_condition = |condition: Condition, breaks_streams: bool| {
        let proxy = system.proxies[index].lock();
        proxy.set_condition(condition);
        if condition == Condition::RefuseStreams {
            proxy.disconnect_streams();
        }
        sleep(pause);
        proxy.set_condition(Condition::Healthy);
        if breaks_streams {
            proxy.disconnect_streams();
        }
    };
    match kind {
        FaultKind::KillAll if !system.groups.is_empty() => {
            let mut groups: Vec<_> = system.groups.iter().map(|group| group.lock()).collect();
            groups.iter_mut().try_for_each(|group| group.wait_for_redundancy().map(drop))?;
            groups.iter_mut().try_for_each(|group| group.crash_members(Crash::Kill))?;
            sleep(downtime);
            groups.iter_mut().try_for_each(|group| group.start_members())?;
        }
        _ if kind.get_target() == Target::Node && !system.groups.is_empty() => {
            inject_group_fault(&mut system.groups[index].lock(), kind, random)?
        }
        FaultKind::Kill | FaultKind::PowerLoss | FaultKind::Stop | FaultKind::IndexLoss => {
            let mut node = system.nodes[index].lock();
            node.crash(kind.get_crash())?;
            if kind == FaultKind::IndexLoss {
                node.delete_index()?;
            }
            sleep(downtime);
            node.process.start()?;
        }
        FaultKind::KillAll => {
            let mut nodes: Vec<_> = system.nodes.iter().map(|node| node.lock()).collect();
            nodes.iter_mut().try_for_each(|node| node.crash(Crash::Kill))?;
            sleep(downtime);
            nodes.iter_mut().try_for_each(|node| node.process.start())?;
        }
        FaultKind::RecoveryCrash => {
            // A power loss after a kill shows whether recovery synced the tail that it replayed.
            let mut node = system.nodes[index].lock();
            for crash in [Crash::Kill, node.get_hardest_crash()] {
                node.crash(crash)?;
                node.process.start()?;
                sleep(random.random_range(Duration::ZERO..MAX_RECOVERY_TIME));
            }
        }
        FaultKind::Pause => {
            let mut node = system.nodes[index].lock();
            node.process.check_process()?;
            node.process.pause()?;
            sleep(pause);
            node.process.resume()?;
        }
        FaultKind::Cut => {
            let conditions = [Condition::RefuseStreams, Condition::DropRequests, Condition::DropResponses];
            hold_condition(conditions[random.random_range(0..conditions.len())], random.random());
        }
        FaultKind::Delay => {
            hold_condition(Condition::Delay(MAX_DELAY.mul_f64(random.random::<f64>().powi(2))), false)
        }
        FaultKind::Duplicate => hold_condition(Condition::Duplicate, false),
        FaultKind::CoordinatorKill | FaultKind::CoordinatorPowerLoss => {
            let coordinator = &mut *system.coordinators[index].lock();
            coordinator.process.send_signal(Signal::KILL)?;
            let volume = coordinator.volume.as_ref().filter(|_| kind.needs_root());
            ensure!(volume.is_some() == kind.needs_root(), "coordinator {index} has no power-loss volume");
            volume.iter().try_for_each(|volume| volume.cut_power())?;
            coordinator.process.kill()?;
            volume.iter().try_for_each(|volume| volume.remount())?;
            sleep(downtime);
            coordinator.process.start()?;
        }
        FaultKind::CoordinatorLogLoss => {
            let process = &mut system.coordinators.last().expect("there are coordinators").lock().process;
            process.send_signal(Signal::KILL)?;
            process.kill()?;
            if process.load.directory.exists() {
                fs::remove_dir_all(&process.load.directory)?;
            }
            // Either the other coordinators or its successor get to its transactions first.
            sleep(downtime);
            process.start()?;
        }
        FaultKind::CoordinatorPause => {
            let mut coordinator = system.coordinators[index].lock();
            coordinator.process.send_signal(Signal::STOP)?;
            sleep(pause);
            coordinator.process.send_signal(Signal::CONT)?;
        }
        _ => bail!("the fault {kind} needs --failover"),
    }
    Ok(())
}
