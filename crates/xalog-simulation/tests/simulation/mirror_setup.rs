//! A node with mirrors on simulated disks, for tests that inject chosen faults.

use std::{collections::BTreeMap, ops::Range, path::Path, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use xalog_engine::{Engine, EngineOptions, StoreId, create_store};
use xalog_log::{LogError, MIN_SEGMENT_SIZE};
use xalog_platform::{
    Environment,
    scheduler::Scheduler,
    simulated_disk::SimulatedDisk,
    simulated_scheduler::{Delays, SimulatedScheduler},
};
use xalog_proto::{Completion, Operation, Response, Xid};
use xalog_replication::{
    Mirror, MirrorError, MirroredNode, promote_mirror,
    protocol::{Call, Link, MirrorPhase, Peer, ReplicaStatus, Reply, Request, Transport},
};
use xalog_simulation::{DATA_DIRECTORY, mirrored::delete_replica_files, requests::*};

pub const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(600);
/// In simulated time. A start that needs no operator takes less than a second.
pub const START_TIMEOUT: Duration = Duration::from_secs(30);
pub const CAPACITY: u64 = 2 << 20;
/// One commit then takes two blocks.
const VALUE_LENGTH: usize = 7000;
const COMMIT_LENGTH: u64 = 8 << 10;

#[derive(Default)]
pub struct NetworkState {
    pub mirrors: BTreeMap<usize, Arc<Mirror>>,
    pub file_delay: Duration,
    /// The mirror to which `file_delay` does not apply.
    pub undelayed_index: Option<usize>,
    pub promise_delay: Duration,
    pub discard_calls: Vec<Call>,
    /// How many transfers of a snapshot have begun.
    pub transfer_count: usize,
    /// The mirror that receives no `Promise` request.
    pub lost_promise_index: Option<usize>,
    pub lost_promise_calls: Vec<Call>,
    /// The mirror that never answers `ReadBatch`.
    pub stalled_batch_index: Option<usize>,
    /// The mirror that never finishes `WriteFile`, and so never answers `WaitForWrites`.
    pub stalled_write_index: Option<usize>,
    /// The mirror that never answers `ReserveSpace`.
    pub stalled_report_index: Option<usize>,
}

/// A mirror's address is its index. Delays the files of snapshots, and not the batches.
#[derive(Clone)]
pub struct Network {
    pub state: Arc<Mutex<NetworkState>>,
    scheduler: Arc<SimulatedScheduler>,
}

struct Connection {
    network: Network,
    mirror_index: usize,
    is_for_files: bool,
}

impl Peer for Connection {
    fn call(&self, call: Call) -> BoxFuture<'static, Reply> {
        let mut state = self.network.state.lock();
        if matches!(call.request, Request::DiscardCopy { .. }) {
            state.discard_calls.push(call.clone());
        }
        state.transfer_count += usize::from(matches!(call.request, Request::ListMissingFiles { .. }));
        let (network, index) = (self.network.clone(), self.mirror_index);
        let is_lost =
            matches!(call.request, Request::Promise { .. }) && state.lost_promise_index == Some(index);
        if is_lost {
            state.lost_promise_calls.push(call.clone());
        }
        let stalled_index = match call.request {
            Request::ReadBatch { .. } => state.stalled_batch_index,
            Request::WriteFile { .. } | Request::WaitForWrites => state.stalled_write_index,
            Request::ReserveSpace(_) => state.stalled_report_index,
            _ => None,
        };
        if stalled_index == Some(index) {
            return Box::pin(std::future::pending());
        }
        let delay = match call.request {
            Request::Promise { .. } => state.promise_delay,
            _ if self.is_for_files && state.undelayed_index != Some(index) => state.file_delay,
            _ => Duration::ZERO,
        };
        Box::pin(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let mirror = network.state.lock().mirrors.get(&index).cloned().filter(|_| !is_lost);
            mirror.ok_or(MirrorError::Unreachable("it is stopped".into()))?.connect().call(call).await
        })
    }
}

impl Network {
    pub fn create_peer(&self, address: &str, is_for_files: bool) -> Arc<dyn Peer> {
        Arc::new(Connection { network: self.clone(), mirror_index: address.parse().unwrap(), is_for_files })
    }
}

impl Transport for Network {
    fn connect(&self, address: &str) -> Result<Arc<dyn Peer>, MirrorError> {
        Ok(self.create_peer(address, false))
    }

    fn connect_for_files(&self, address: &str) -> Result<Arc<dyn Peer>, MirrorError> {
        Ok(self.create_peer(address, true))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.scheduler.spawn_worker("mirror", task);
    }
}

/// A node and its mirrors, with the rows that it has acknowledged.
pub struct Setup {
    pub network: Network,
    pub node_disk: SimulatedDisk,
    pub mirror_disks: Vec<SimulatedDisk>,
    process: Option<(Arc<MirroredNode>, Engine)>,
    /// The byte that each key's value repeats, or `None` after a delete.
    rows: BTreeMap<u64, Option<u8>>,
    pub branch_count: u64,
}

pub fn build_options() -> EngineOptions {
    EngineOptions { segment_size: 2 * MIN_SEGMENT_SIZE, ..EngineOptions::default() }
}

pub fn count_rows(volume_percent: u64) -> u64 {
    CAPACITY * volume_percent / 100 / COMMIT_LENGTH
}

impl Setup {
    pub async fn start(mirror_count: usize, mirror_capacity: u64) -> Self {
        let scheduler = SimulatedScheduler::new(1);
        scheduler.set_delays(Delays::NONE);
        let mut setup = Self {
            network: Network { state: Arc::default(), scheduler },
            node_disk: SimulatedDisk::new(2),
            mirror_disks: (0..mirror_count).map(|_| SimulatedDisk::new(1)).collect(),
            process: None,
            rows: BTreeMap::new(),
            branch_count: 0,
        };
        for index in 0..mirror_count {
            setup.mirror_disks[index].set_capacity(mirror_capacity);
            setup.start_mirror(index);
        }
        create_store(&setup.create_environment(&setup.node_disk), Path::new(DATA_DIRECTORY)).unwrap();
        setup.start_node().await;
        setup
    }

    pub fn create_environment(&self, disk: &SimulatedDisk) -> Environment {
        self.network.scheduler.create_environment(disk)
    }

    pub fn create_node(&self) -> Arc<MirroredNode> {
        self.create_node_with_mirrors(0..self.mirror_disks.len())
    }

    /// After the first start, an empty `node_disk` becomes a replacement of the node.
    pub fn create_node_with_mirrors(&self, indices: Range<usize>) -> Arc<MirroredNode> {
        self.create_node_of_store(indices, self.process.as_ref().map(|(_, engine)| engine.get_store_id()))
    }

    pub fn create_node_of_store(
        &self,
        indices: Range<usize>,
        store_id: Option<StoreId>,
    ) -> Arc<MirroredNode> {
        let addresses = indices.map(|index| index.to_string()).collect();
        let (environment, transport) =
            (self.create_environment(&self.node_disk), Arc::new(self.network.clone()));
        MirroredNode::new(environment, transport, Path::new(DATA_DIRECTORY), addresses, store_id)
    }

    pub async fn start_node(&mut self) {
        self.open_engine(self.create_node()).await;
    }

    /// The start must wait for that mirror, and must require the risk to be accepted if and only if `has_risk`.
    pub async fn start_node_without_first_mirror(&mut self, has_risk: bool) {
        let node = self.create_node();
        let drop_first_mirror = async {
            sleep(START_TIMEOUT).await;
            assert_eq!(drop_mirror(&node, 0, false).await.is_err(), has_risk);
            if has_risk {
                drop_mirror(&node, 0, true).await.unwrap();
            }
        };
        tokio::join!(self.open_engine(node.clone()), drop_first_mirror);
    }

    pub fn crash_node(&self) {
        self.node_disk.crash_process();
        self.get_engine().get_log().fail_with(LogError::Closed);
    }

    pub fn get_mirror_status(&self, index: usize) -> ReplicaStatus {
        self.network.state.lock().mirrors[&index].get_status()
    }

    pub async fn open_engine(&mut self, node: Arc<MirroredNode>) {
        let engine = timeout(DEADLOCK_TIMEOUT, node.open_engine(build_options(), Arc::default())).await;
        self.process = Some((node, engine.expect("the node does not start").unwrap()));
    }

    pub fn get_node(&self) -> &Arc<MirroredNode> {
        &self.process.as_ref().unwrap().0
    }

    pub fn get_engine(&self) -> &Engine {
        &self.process.as_ref().unwrap().1
    }

    pub fn start_mirror(&self, index: usize) {
        let mirror =
            Mirror::open(&self.create_environment(&self.mirror_disks[index]), Path::new(DATA_DIRECTORY));
        self.network.state.lock().mirrors.insert(index, mirror.unwrap());
    }

    pub fn stop_mirror(&self, index: usize) {
        self.network.state.lock().mirrors.remove(&index);
        self.mirror_disks[index].lose_power();
    }

    pub fn restart_mirror_on(&mut self, index: usize, disk: SimulatedDisk) {
        self.stop_mirror(index);
        self.mirror_disks[index] = disk;
        self.start_mirror(index);
    }

    pub fn needs_decision(&self) -> bool {
        let mut errors = self.get_node().list_mirrors().into_iter().filter_map(|mirror| mirror.last_error);
        errors.any(|error| error.contains("--accept-split-brain-risk"))
    }

    pub async fn wait_for<T>(&self, name: &str, future: impl Future<Output = T>) -> T {
        let result = timeout(DEADLOCK_TIMEOUT, future).await;
        result.unwrap_or_else(|_| panic!("{name} timed out: {:?}", self.get_node().list_mirrors()))
    }

    pub async fn wait_until(&self, name: &str, is_satisfied: impl Fn() -> bool) {
        let poll_condition = async {
            while !is_satisfied() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        self.wait_for(name, poll_condition).await;
    }

    /// Whether the first mirror counts, and has every record and the cleaner's output.
    pub fn has_mirror_caught_up(&self) -> bool {
        let (mirror, log) = (&self.get_node().list_mirrors()[0], self.get_engine().get_log());
        let paths = self.mirror_disks[0].list_files(DATA_DIRECTORY);
        (mirror.phase, mirror.lag_record_count, &mirror.last_error) == (MirrorPhase::Counting, 0, &None)
            && log
                .list_segments()
                .iter()
                .all(|segment| segment.is_head() || paths.contains(&log.get_segment_path(*segment)))
    }

    pub async fn wait_for_mirror(&self) {
        self.wait_until("the catch-up", || self.has_mirror_caught_up()).await;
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
            assert!(matches!(response, Ok(Response::Execute(_))), "{response:?}");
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

    /// Promotes a copy of the first mirror's disk, and opens it without mirrors.
    pub fn promote_copy(&self) -> Result<Engine, MirrorError> {
        let (disk, path) = (self.mirror_disks[0].fork(1), Path::new(DATA_DIRECTORY));
        disk.lose_power();
        promote_mirror(&self.create_environment(&disk), path, &[], false)?;
        delete_replica_files(&disk);
        disk.set_capacity(4 * CAPACITY);
        Ok(Engine::open(self.create_environment(&disk), path, build_options(), &Default::default()).unwrap())
    }

    pub async fn audit_mirror(&self) {
        let engine = self.promote_copy().unwrap();
        self.audit_rows(&engine).await;
        engine.close().await;
    }

    pub fn count_discards(&self) -> usize {
        self.network.state.lock().discard_calls.len()
    }
}

/// Two mirrors, of which the first is stopped and has none of the node's segments.
pub async fn start_with_outdated_mirror() -> Setup {
    let mut setup = Setup::start(2, CAPACITY).await;
    setup.write_rows(0..count_rows(55), Some(1)).await;
    setup.wait_for_mirror().await;
    setup.stop_mirror(0);
    setup.overwrite_rows(count_rows(55)).await;
    setup
}

/// Every mirror has its spare segments and the latest checkpoint, so its manifest does not record the next batch.
pub async fn start_idle_store(mirror_count: usize) -> Setup {
    let mut setup = Setup::start(mirror_count, CAPACITY).await;
    setup.write_rows([0], Some(0)).await;
    sleep(Duration::from_secs(60)).await;
    setup
}

pub async fn drop_mirror(
    node: &Arc<MirroredNode>,
    index: usize,
    accepts_split_brain_risk: bool,
) -> Result<(), MirrorError> {
    let request = Request::DropMirror { address: index.to_string(), accepts_split_brain_risk };
    Link::new(node.create_peer(), 0).call_for_mirrors(request).await.map(drop)
}

pub async fn add_mirror(node: &Arc<MirroredNode>, index: usize) {
    let request = Request::AddMirror { address: index.to_string() };
    Link::new(node.create_peer(), 0).call_for_mirrors(request).await.unwrap();
}

/// Returns `None` if the start waits.
pub async fn try_start(node: &Arc<MirroredNode>) -> Option<Result<(), MirrorError>> {
    let result = timeout(START_TIMEOUT, node.open_engine(build_options(), Arc::default())).await;
    result.ok().map(|result| result.map(drop))
}
