//! A group on simulated disks, in which one fixed member leads.

use std::{cell::Cell, collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use futures::{StreamExt, channel::mpsc};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use xalog_engine::{Engine, EngineOptions, create_store};
use xalog_log::MIN_SEGMENT_SIZE;
use xalog_platform::{Environment, simulated_disk::SimulatedDisk, simulated_scheduler::Delays};
use xalog_proto::{Completion, Operation, Response, Xid};
use xalog_replication::{
    ReplicationError,
    control::{MemberPhase, MemberReport, MemberSummary},
    group::{GroupMember, MemberOptions},
    protocol::{ControlRequest, Link},
    replica::Replica,
};
use xalog_simulation::{
    DATA_DIRECTORY,
    group::{
        delete_state_files,
        machine::{Leadership, MemberProcess},
        network::Host,
    },
    requests::*,
};

use super::network::{NetworkState, create_transport};

pub const LEADER_ADDRESS: &str = "leader";
pub const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(600);
/// In simulated time. A start that needs no operator takes less than a second.
pub const START_TIMEOUT: Duration = Duration::from_secs(30);
/// A follower uses this part of its volume only for its votes.
pub const VOTE_RESERVE_BYTES: u64 = 512 << 10;
pub const CAPACITY: u64 = 2 << 20;
/// One commit then takes two blocks.
const VALUE_LENGTH: usize = 7000;
const COMMIT_LENGTH: u64 = 8 << 10;

/// A leader and its followers, with the rows that it has acknowledged.
pub struct Setup {
    pub network: Arc<Mutex<NetworkState>>,
    pub leader_disk: SimulatedDisk,
    pub follower_disks: Vec<SimulatedDisk>,
    /// The last one that the member at [`LEADER_ADDRESS`] has opened.
    engine: Option<Engine>,
    leadership_sender: mpsc::UnboundedSender<Leadership>,
    leaderships: mpsc::UnboundedReceiver<Leadership>,
    /// Each process needs its own, because it generates IDs.
    last_seed: Cell<u64>,
    /// The byte that each key's value repeats, or `None` after a delete.
    pub rows: BTreeMap<u64, Option<u8>>,
    pub branch_count: u64,
}

pub fn build_options() -> EngineOptions {
    EngineOptions { segment_size: 2 * MIN_SEGMENT_SIZE, ..EngineOptions::default() }
}

pub fn count_rows(volume_percent: u64) -> u64 {
    CAPACITY * volume_percent / 100 / COMMIT_LENGTH
}

impl Setup {
    /// Returns once every follower counts.
    pub async fn start(follower_count: usize, follower_capacity: u64) -> Self {
        let (leadership_sender, leaderships) = mpsc::unbounded();
        let mut setup = Self {
            network: Arc::default(),
            leader_disk: SimulatedDisk::new(2),
            follower_disks: (0..follower_count).map(|_| SimulatedDisk::new(1)).collect(),
            engine: None,
            leadership_sender,
            leaderships,
            last_seed: Cell::default(),
            rows: BTreeMap::new(),
            branch_count: 0,
        };
        for index in 0..follower_count {
            setup.follower_disks[index].set_capacity(follower_capacity + VOTE_RESERVE_BYTES);
            setup.start_follower(index);
        }
        create_store(&setup.create_environment(&setup.leader_disk), Path::new(DATA_DIRECTORY)).unwrap();
        setup.start_leader().await;
        let count_followers = || {
            setup.list_followers().iter().filter(|follower| follower.phase() == MemberPhase::Counting).count()
        };
        setup.wait_until("the recoveries", || count_followers() == follower_count).await;
        setup
    }

    fn start_host(&self, address: &str, disk: &SimulatedDisk) -> Host {
        self.last_seed.update(|seed| seed + 1);
        Host::start(address, disk, self.last_seed.get(), Delays::NONE)
    }

    pub fn create_environment(&self, disk: &SimulatedDisk) -> Environment {
        self.start_host("operator", disk).environment
    }

    /// Its peers are the leader and the first `follower_count` followers.
    fn start_process(&self, address: &str, disk: &SimulatedDisk, follower_count: usize) {
        self.stop_process(address);
        let addresses = (0..follower_count).map(|index| index.to_string()).chain([LEADER_ADDRESS.into()]);
        let (host, peer_addresses) =
            (self.start_host(address, disk), addresses.filter(|peer| peer != address).collect());
        let transport = create_transport(&self.network, &host);
        let process = MemberProcess::start_with_transport(
            host,
            transport,
            MemberOptions {
                peer_addresses,
                leader_priority: (address == LEADER_ADDRESS).into(),
                ..Default::default()
            },
            build_options(),
            self.leadership_sender.clone(),
        );
        self.network.lock().processes.insert(address.into(), process);
    }

    fn stop_process(&self, address: &str) {
        let process = self.network.lock().processes.remove(address);
        drop(process);
    }

    pub fn get_member(&self, address: &str) -> Arc<GroupMember> {
        self.network.lock().processes[address].member.clone()
    }

    pub fn get_exit_reason(&self, address: &str) -> Option<String> {
        self.network.lock().processes[address].exit_reason.lock().clone()
    }

    /// `peer_count` is the number of addresses in `--peer`.
    pub fn start_leader_process(&self, peer_count: usize) {
        self.start_process(LEADER_ADDRESS, &self.leader_disk, peer_count);
    }

    /// Its priority makes any other leader hand over. Fails if the process exits.
    pub async fn wait_for_leadership(&mut self) -> Result<(), String> {
        let deadline = Instant::now() + DEADLOCK_TIMEOUT;
        while Instant::now() < deadline {
            if let Ok(Some(leadership)) = timeout(Duration::from_secs(1), self.leaderships.next()).await
                && leadership.host.name == LEADER_ADDRESS
                && leadership.host.is_alive()
            {
                self.engine = Some(leadership.engine);
                return Ok(());
            }
            self.get_exit_reason(LEADER_ADDRESS).map_or(Ok(()), Err)?;
        }
        Err(format!("it is not elected: {:?}", self.list_followers()))
    }

    pub async fn start_leader(&mut self) {
        self.start_leader_process(self.follower_disks.len());
        self.wait_for_leadership().await.expect("the leader does not start");
    }

    pub fn crash_leader(&self) {
        self.stop_process(LEADER_ADDRESS);
        self.get_engine().get_log().fail_with(xalog_log::LogError::Closed);
    }

    pub fn get_engine(&self) -> &Engine {
        self.engine.as_ref().unwrap()
    }

    /// As the member at [`LEADER_ADDRESS`] sees them, by index.
    pub fn list_followers(&self) -> Vec<MemberSummary> {
        let mut members = self.get_member(LEADER_ADDRESS).list_members().members;
        members.retain(|member| member.address != LEADER_ADDRESS);
        members
    }

    pub fn get_follower_report(&self, index: usize) -> MemberReport {
        self.get_member(&index.to_string()).get_report()
    }

    pub fn start_follower(&self, index: usize) {
        self.start_process(&index.to_string(), &self.follower_disks[index], self.follower_disks.len());
    }

    pub fn stop_follower(&self, index: usize) {
        self.stop_process(&index.to_string());
        self.follower_disks[index].lose_power();
    }

    pub fn restart_follower_on(&mut self, index: usize, disk: SimulatedDisk) {
        self.stop_follower(index);
        self.follower_disks[index] = disk;
        self.start_follower(index);
    }

    /// Starts a process with the next index, for [`Self::add_follower`]. Returns once it has opened its directory.
    pub async fn start_spare(&mut self, disk: SimulatedDisk) {
        self.follower_disks.push(disk);
        self.start_follower(self.follower_disks.len() - 1);
        sleep(Duration::from_secs(1)).await;
    }

    pub async fn add_follower(&self, index: usize) {
        let link = Link::new(self.get_member(LEADER_ADDRESS).create_peer(), 0);
        link.run_command(ControlRequest::AddVoter(index.to_string())).await.unwrap();
        while self.list_followers().len() <= index && self.get_exit_reason(LEADER_ADDRESS).is_none() {
            sleep(Duration::from_millis(1)).await;
        }
    }

    pub async fn wait_for<T>(&self, name: &str, future: impl Future<Output = T>) -> T {
        let result = timeout(DEADLOCK_TIMEOUT, future).await;
        result.unwrap_or_else(|_| panic!("{name} timed out: {:?}", self.list_followers()))
    }

    pub async fn wait_until(&self, name: &str, is_satisfied: impl Fn() -> bool) {
        let poll_condition = async {
            while !is_satisfied() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        self.wait_for(name, poll_condition).await;
    }

    /// Whether the first follower counts, and has every record and the cleaner's output.
    pub fn has_follower_caught_up(&self) -> bool {
        let (follower, log) = (&self.list_followers()[0], self.get_engine().get_log());
        let paths = self.follower_disks[0].list_files(DATA_DIRECTORY);
        (follower.phase(), follower.lag_record_count, &follower.last_error)
            == (MemberPhase::Counting, 0, &None)
            && log
                .list_segments()
                .iter()
                .all(|segment| segment.is_head() || paths.contains(&log.get_segment_path(*segment)))
    }

    pub async fn wait_for_follower(&self) {
        self.wait_until("the catch-up", || self.has_follower_caught_up()).await;
    }

    pub async fn clean_log(&self) {
        self.wait_for("the cleaning", self.get_engine().clean_log()).await.unwrap();
    }

    pub async fn write_rows(&mut self, keys: impl IntoIterator<Item = u64>, value_byte: Option<u8>) {
        for key in keys {
            self.branch_count += 1;
            let xid = Xid { global_transaction_id: self.branch_count.to_be_bytes().into(), ..Xid::default() };
            let operation = match value_byte {
                Some(byte) => build_put(&key.to_be_bytes(), &[byte; VALUE_LENGTH]),
                None => build_delete(&key.to_be_bytes()),
            };
            let request = build_execute(xid, vec![operation], Completion::Commit);
            let response =
                self.wait_for("a commit", self.get_engine().handle_durably(request, &"client".into())).await;
            assert!(
                matches!(response, Ok(Response::Execute(_))),
                "row {key}: {response:?}; {:?}",
                self.list_followers()
            );
            self.rows.insert(key, value_byte);
        }
    }

    /// Overwrites and cleans the first `row_count` rows in steps, so that the log never has two copies of them.
    pub async fn overwrite_rows(&mut self, row_count: u64) {
        for first_key in (0..row_count).step_by(20) {
            self.write_rows(first_key..row_count.min(first_key + 20), Some(2)).await;
            self.clean_log().await;
        }
    }

    pub async fn audit_rows(&self, engine: &Engine) {
        let operations: Vec<Operation> =
            self.rows.keys().map(|key| build_get(&key.to_be_bytes(), false)).collect();
        let response = engine.handle_durably(build_read(operations), &"audit".into()).await;
        let Ok(Response::Read(response)) = response else { panic!("{response:?}") };
        let expected_values = self.rows.values().map(|byte| byte.map(|byte| vec![byte; VALUE_LENGTH]));
        assert!(response.results.into_iter().map(|result| result.value).eq(expected_values));
    }

    /// Opens a copy of the first follower's disk as a single node. Fails if the copy is incomplete.
    pub fn open_follower_copy(&self) -> Result<Engine, ReplicationError> {
        let (disk, path) = (self.follower_disks[0].fork(1), Path::new(DATA_DIRECTORY));
        disk.lose_power();
        disk.set_capacity(disk.get_used_bytes() + 2 * CAPACITY);
        disk.set_max_file_count(10_000);
        Replica::open(&self.create_environment(&disk), path)?.require_log()?;
        delete_state_files(&disk);
        Ok(Engine::open(self.create_environment(&disk), path, build_options(), &Default::default()).unwrap())
    }

    pub async fn audit_follower(&self) {
        let engine = self.open_follower_copy().unwrap();
        self.audit_rows(&engine).await;
        engine.close().await;
    }

    pub fn count_discards(&self) -> usize {
        self.network.lock().discard_calls.len()
    }
}

impl Drop for Setup {
    fn drop(&mut self) {
        // The processes refer to the network.
        let processes = std::mem::take(&mut self.network.lock().processes);
        drop(processes);
    }
}

/// Two followers, of which the first is stopped and has none of the leader's segments.
pub async fn start_with_outdated_follower() -> Setup {
    let mut setup = Setup::start(2, CAPACITY).await;
    setup.write_rows(0..count_rows(55), Some(1)).await;
    setup.wait_for_follower().await;
    setup.stop_follower(0);
    setup.overwrite_rows(count_rows(55)).await;
    setup
}

/// Every follower has its spare segments and the latest checkpoint, so its manifest does not record the next batch.
pub async fn start_idle_store(follower_count: usize) -> Setup {
    let mut setup = Setup::start(follower_count, CAPACITY).await;
    setup.write_rows([0], Some(0)).await;
    sleep(Duration::from_secs(60)).await;
    setup
}
