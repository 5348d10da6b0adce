//! A group whose member 0 leads, and one more process on an empty directory.

use futures::channel::mpsc;
use xalog_engine::EngineOptions;
use xalog_platform::simulated_scheduler::{Delays, build_runtime};
use xalog_replication::{
    ReplicationError,
    control::{MemberPhase, MemberReport},
    group::MemberOptions,
    protocol::Link,
};

use super::*;
use crate::{
    World,
    group::{LIVENESS_TIMEOUT, network::Network},
};

const SEED_COUNT: u64 = 8;

pub struct Fixture {
    pub seed: u64,
    pub network: Network,
    pub processes: Vec<MemberProcess>,
    pub leader_engine: Engine,
    pub later_leaderships: mpsc::UnboundedReceiver<Leadership>,
    /// The member that has a higher `--leader-priority` from its next start on.
    pub preferred_index: Option<usize>,
    launcher: Launcher,
}

struct Launcher {
    voter_count: usize,
    /// Each process needs its own, because it generates IDs.
    last_seed: u64,
    leadership_sender: mpsc::UnboundedSender<Leadership>,
    options: EngineOptions,
    delays: Delays,
}

impl Launcher {
    /// `--peer` lists the other initial voters.
    fn start_process(
        &mut self,
        network: &Network,
        index: usize,
        disk: &SimulatedDisk,
        leader_priority: u32,
    ) -> MemberProcess {
        self.last_seed += 1;
        let host = Host::start(&format_address(index), disk, self.last_seed, self.delays);
        let peer_addresses =
            (0..self.voter_count).filter(|other| *other != index).map(format_address).collect();
        let member_options = MemberOptions { peer_addresses, leader_priority, ..Default::default() };
        MemberProcess::start(
            host,
            network,
            member_options,
            self.options.clone(),
            self.leadership_sender.clone(),
        )
    }
}

impl Fixture {
    pub async fn start(seed: u64, world: &World, voter_count: usize) -> Self {
        let (network, (leadership_sender, mut later_leaderships)) = (Network::new(seed), mpsc::unbounded());
        let (options, delays) = (world.options.clone(), world.delays);
        let mut launcher =
            Launcher { voter_count, last_seed: seed << 32, leadership_sender, options, delays };
        let start_member = |index| {
            let disk = if index == LEADER_INDEX { world.disk.clone() } else { SimulatedDisk::new(seed) };
            launcher.start_process(&network, index, &disk, 0)
        };
        let processes = (0..=voter_count).map(start_member).collect();
        let leader_engine = later_leaderships.select_next_some().await.engine;
        let fixture = Self {
            seed,
            network,
            processes,
            leader_engine,
            later_leaderships,
            preferred_index: None,
            launcher,
        };
        fixture.wait_for_members(&Vec::from_iter(0..voter_count)).await;
        fixture
    }

    pub fn get_report(&self, index: usize) -> MemberReport {
        self.processes[index].member.get_report()
    }

    pub async fn wait_until_recovered(&self, index: usize) {
        while !self.get_report(index).is_recovered {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until each of these members lists exactly these, and finds that all keep up.
    pub async fn wait_for_members(&self, indexes: &[usize]) {
        let has_members = |index: &usize| {
            let members = self.processes[*index].member.list_members().members;
            !members
                .iter()
                .any(|member| matches!(member.phase(), MemberPhase::Unreachable | MemberPhase::CatchingUp))
                && members
                    .into_iter()
                    .map(|member| member.address)
                    .eq(indexes.iter().copied().map(format_address))
        };
        while !indexes.iter().all(has_members) {
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn exchange_heartbeats(&self, index: usize, heartbeat: Heartbeat) -> Heartbeat {
        Link::new(self.processes[index].create_peer(), 0).exchange_heartbeats(heartbeat.into()).await.unwrap()
    }

    /// Returns once a leader has accepted `request`.
    pub async fn run_command(&self, request: ControlRequest) {
        for process in self.processes.iter().cycle() {
            if process.member.get_report().role == MemberRole::Leader {
                match Link::new(process.create_peer(), 0).run_command(request.clone()).await {
                    Err(ReplicationError::Unreachable(_)) => {}
                    result => return result.map(drop).unwrap(),
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Writes the row `name`, and follows the leadership as a client does.
    pub async fn commit_on_leader(&mut self, name: &str) {
        for attempt_index in 0.. {
            let xid =
                Xid { global_transaction_id: format!("{name}/{attempt_index}").into(), ..Xid::default() };
            let (request, client) = (
                build_execute(xid, vec![build_put(name.as_bytes(), b"")], Completion::Commit),
                "client".into(),
            );
            let leadership = tokio::select! {
                biased;
                leadership = self.later_leaderships.select_next_some() => leadership,
                Ok(Response::Execute(_)) = self.leader_engine.handle_durably(request, &client) => return,
            };
            self.leader_engine = leadership.engine;
        }
    }

    /// Only the writer starts a segment. After this, two batches fit in the open one.
    pub async fn start_next_segment(&self) {
        sleep(Duration::from_secs(5)).await;
        let log = self.leader_engine.get_log();
        loop {
            log.wait_until_durable(self.leader_engine.request_batch()).await.unwrap();
            if log.get_tip().last_batch.offset == 0 {
                break;
            }
        }
    }

    /// Separates these members from all others, and restores every other link.
    pub fn partition_members(&self, indexes: &[usize]) {
        let others = (0..self.processes.len()).filter(|other| !indexes.contains(other));
        let links =
            others.flat_map(|other| indexes.iter().flat_map(move |&index| [[index, other], [other, index]]));
        self.network.0.lock().cut_links = links.map(|link| link.map(format_address).into()).collect();
    }

    pub fn isolate_member(&self, index: usize) {
        self.partition_members(&[index]);
    }

    /// As a crash of the process would leave it.
    pub fn copy_disk(&self, index: usize) -> SimulatedDisk {
        let disk = self.processes[index].host.disk.fork(self.seed);
        disk.crash_process();
        disk
    }

    /// Replaces the process at `index`, and returns the previous one.
    pub fn start_process(&mut self, index: usize, disk: &SimulatedDisk) -> MemberProcess {
        let leader_priority = u32::from(self.preferred_index == Some(index));
        let process = self.launcher.start_process(&self.network, index, disk, leader_priority);
        std::mem::replace(&mut self.processes[index], process)
    }

    /// [`Self::start_process`] with the process ID of the first process at `index`.
    pub fn start_with_first_process_id(&mut self, index: usize, disk: &SimulatedDisk) -> MemberProcess {
        self.launcher.last_seed = (self.seed << 32) + index as u64;
        self.start_process(index, disk)
    }

    pub fn kill_process(&self, index: usize) {
        self.processes[index].host.disk.crash_process();
        self.processes[index].pause_tasks();
    }

    pub fn restart_process(&mut self, index: usize) {
        self.start_process(index, &self.copy_disk(index));
    }
}

pub fn run_schedule(schedule: impl AsyncFn(Fixture)) {
    run_schedule_with(MEMBER_COUNT, schedule);
}

pub fn run_schedule_with(voter_count: usize, schedule: impl AsyncFn(Fixture)) {
    run_schedule_with_options(voter_count, |_| {}, schedule);
}

/// `change_options` overrides the engine options that each seed chooses.
pub fn run_schedule_with_options(
    voter_count: usize,
    change_options: fn(&mut EngineOptions),
    schedule: impl AsyncFn(Fixture),
) {
    for seed in 0..SEED_COUNT {
        let mut world = World::new(seed);
        change_options(&mut world.options);
        world.create_store().unwrap();
        let run_seed = async { schedule(Fixture::start(seed, &world, voter_count).await).await };
        let result = build_runtime().block_on(async { timeout(LIVENESS_TIMEOUT, run_seed).await });
        assert!(result.is_ok(), "seed {seed} has not finished within {LIVENESS_TIMEOUT:?} of simulated time");
    }
}

pub async fn commit_value(engine: &Engine, name: &str, length: usize) {
    let xid = Xid { global_transaction_id: name.into(), ..Xid::default() };
    let request = build_execute(xid, vec![build_put(name.as_bytes(), &vec![1; length])], Completion::Commit);
    let response = engine.handle_durably(request, &"client".into()).await;
    assert!(matches!(response, Ok(Response::Execute(_))), "{response:?}");
}

pub async fn assert_row_exists(engine: &Engine, name: &str) {
    let request = build_read(vec![build_get(name.as_bytes(), false)]);
    let response = engine.handle_durably(request, &"client".into()).await;
    let Ok(Response::Read(response)) = response else { panic!("expected rows: {response:?}") };
    assert!(response.results[0].value.is_some(), "the acknowledged row {name:?} is lost");
}
