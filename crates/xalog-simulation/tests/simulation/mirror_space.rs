//! Mirrors whose volumes are too small for two copies of the store, or whose snapshots are late.

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use xalog_engine::{Engine, EngineOptions, create_store};
use xalog_log::MIN_SEGMENT_SIZE;
use xalog_mirror::{
    Mirror, MirrorError, MirroredNode, promote_mirror,
    protocol::{Call, MirrorPhase, Peer, Reply, Request, Transport},
};
use xalog_platform::{
    Environment,
    scheduler::Scheduler,
    simulated_disk::{Fault, SimulatedDisk},
    simulated_scheduler::{Delays, SimulatedScheduler, build_runtime},
};
use xalog_proto::{Completion, Operation, Response, Xid};
use xalog_simulation::{DATA_DIRECTORY, requests::*};

const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(600);
const CAPACITY: u64 = 2 << 20;
/// One commit then takes two blocks.
const VALUE_LENGTH: usize = 7000;
const COMMIT_LENGTH: u64 = 8 << 10;

#[derive(Default)]
struct NetworkState {
    mirrors: BTreeMap<usize, Arc<Mirror>>,
    file_delay: Duration,
    discard_calls: Vec<Call>,
}

/// A mirror's address is its index. Delays the files of snapshots, and not the batches.
#[derive(Clone)]
struct Network {
    state: Arc<Mutex<NetworkState>>,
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
        let mirror = state.mirrors.get(&self.mirror_index).cloned();
        let delay = if self.is_for_files { state.file_delay } else { Duration::ZERO };
        Box::pin(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            mirror.ok_or(MirrorError::Unreachable("it is stopped".into()))?.connect().call(call).await
        })
    }
}

impl Network {
    fn create_peer(&self, address: &str, is_for_files: bool) -> Arc<dyn Peer> {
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
struct Setup {
    network: Network,
    node_disk: SimulatedDisk,
    mirror_disks: Vec<SimulatedDisk>,
    process: Option<(Arc<MirroredNode>, Engine)>,
    /// The byte that each key's value repeats, or `None` after a delete.
    rows: BTreeMap<u64, Option<u8>>,
    branch_count: u64,
}

fn build_options() -> EngineOptions {
    EngineOptions { segment_size: 2 * MIN_SEGMENT_SIZE, ..EngineOptions::default() }
}

fn count_rows(volume_percent: u64) -> u64 {
    CAPACITY * volume_percent / 100 / COMMIT_LENGTH
}

impl Setup {
    async fn start(mirror_count: usize, mirror_capacity: u64) -> Self {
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

    fn create_environment(&self, disk: &SimulatedDisk) -> Environment {
        self.network.scheduler.create_environment(disk)
    }

    async fn start_node(&mut self) {
        let addresses = (0..self.mirror_disks.len()).map(|index| index.to_string()).collect();
        let (environment, transport) =
            (self.create_environment(&self.node_disk), Arc::new(self.network.clone()));
        let node = MirroredNode::new(environment, transport, Path::new(DATA_DIRECTORY), addresses, None);
        let engine = timeout(DEADLOCK_TIMEOUT, node.open_engine(build_options(), Arc::default())).await;
        self.process = Some((node, engine.expect("the node does not start").unwrap()));
    }

    fn get_node(&self) -> &MirroredNode {
        &self.process.as_ref().unwrap().0
    }

    fn get_engine(&self) -> &Engine {
        &self.process.as_ref().unwrap().1
    }

    fn start_mirror(&self, index: usize) {
        let mirror =
            Mirror::open(&self.create_environment(&self.mirror_disks[index]), Path::new(DATA_DIRECTORY));
        self.network.state.lock().mirrors.insert(index, mirror.unwrap());
    }

    fn stop_mirror(&self, index: usize) {
        self.network.state.lock().mirrors.remove(&index);
        self.mirror_disks[index].lose_power();
    }

    async fn wait_for<T>(&self, name: &str, future: impl Future<Output = T>) -> T {
        let result = timeout(DEADLOCK_TIMEOUT, future).await;
        result.unwrap_or_else(|_| panic!("{name} timed out: {:?}", self.get_node().list_mirrors()))
    }

    async fn wait_until(&self, name: &str, is_satisfied: impl Fn() -> bool) {
        let poll_condition = async {
            while !is_satisfied() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        self.wait_for(name, poll_condition).await;
    }

    /// Whether the first mirror counts, and has every record and the cleaner's output.
    fn has_mirror_caught_up(&self) -> bool {
        let (mirror, log) = (&self.get_node().list_mirrors()[0], self.get_engine().get_log());
        let paths = self.mirror_disks[0].list_files(DATA_DIRECTORY);
        (mirror.phase, mirror.lag_record_count, &mirror.last_error) == (MirrorPhase::Counting, 0, &None)
            && log
                .list_segments()
                .iter()
                .all(|segment| segment.is_head() || paths.contains(&log.get_segment_path(*segment)))
    }

    async fn wait_for_mirror(&self) {
        self.wait_until("the catch-up", || self.has_mirror_caught_up()).await;
    }

    async fn clean_log(&self) {
        self.wait_for("the cleaning", self.get_engine().clean_log()).await.unwrap();
    }

    async fn write_rows(&mut self, keys: impl IntoIterator<Item = u64>, value_byte: Option<u8>) {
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
    async fn overwrite_rows(&mut self, row_count: u64) {
        for first_key in (0..row_count).step_by(20) {
            self.write_rows(first_key..row_count.min(first_key + 20), Some(2)).await;
            self.clean_log().await;
        }
    }

    async fn audit_rows(&self, engine: &Engine) {
        let operations: Vec<Operation> =
            self.rows.keys().map(|key| build_get(&key.to_be_bytes(), false)).collect();
        let response = engine.handle_durably(build_read(operations), &"audit".into()).await;
        let Ok(Response::Read(response)) = response else { panic!("{response:?}") };
        let expected_values = self.rows.values().map(|byte| byte.map(|byte| vec![byte; VALUE_LENGTH]));
        assert!(response.results.into_iter().map(|result| result.value).eq(expected_values));
    }

    /// Promotes a copy of the first mirror's disk, and opens it without mirrors.
    fn promote_copy(&self) -> Result<Engine, MirrorError> {
        let (disk, path) = (self.mirror_disks[0].fork(1), Path::new(DATA_DIRECTORY));
        disk.lose_power();
        promote_mirror(&self.create_environment(&disk), path, &[], false)?;
        disk.delete_file(path.join("log/replica"));
        disk.set_capacity(4 * CAPACITY);
        Ok(Engine::open(self.create_environment(&disk), path, build_options(), &Default::default()).unwrap())
    }

    async fn audit_mirror(&self) {
        let engine = self.promote_copy().unwrap();
        self.audit_rows(&engine).await;
        engine.close().await;
    }

    fn count_discards(&self) -> usize {
        self.network.state.lock().discard_calls.len()
    }
}

/// Mirrors at over 72% of their capacity, on which every segment has a dead value.
async fn start_fragmented_store(mirror_count: usize) -> Setup {
    let mut setup = Setup::start(mirror_count, CAPACITY).await;
    setup.write_rows(0..count_rows(72), Some(1)).await;
    setup.write_rows((0..count_rows(72)).step_by(4), None).await;
    setup
}

/// Two mirrors, of which the first is stopped and has none of the node's segments.
async fn start_with_outdated_mirror() -> Setup {
    let mut setup = Setup::start(2, CAPACITY).await;
    setup.write_rows(0..count_rows(55), Some(1)).await;
    setup.wait_for_mirror().await;
    setup.stop_mirror(0);
    setup.overwrite_rows(count_rows(55)).await;
    setup
}

/// Another process fills the volume of the first mirror while the cleaner runs.
async fn check_copy_survives_full_volume(setup: &Setup) {
    setup.mirror_disks[0].take_free_space();
    let free_space = async {
        let get_error = || setup.get_node().list_mirrors().remove(0).last_error.unwrap_or_default();
        setup.wait_until("the report", || get_error().contains("free space on that volume")).await;
        sleep(Duration::from_secs(60)).await;
        setup.audit_mirror().await;
        setup.mirror_disks[0].set_capacity(CAPACITY);
    };
    tokio::join!(setup.clean_log(), free_space);
    setup.wait_for_mirror().await;
    assert_eq!(setup.count_discards(), 0);
}

#[test]
fn a_mirror_with_late_snapshots_delays_the_node_and_never_fills_its_volume() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, 1 << 20).await;
        setup.network.state.lock().file_delay = Duration::from_secs(1);
        // Four times the mirror's capacity, of which 70 KB stay live.
        for number in 0..600 {
            setup.write_rows([number % 10], Some(7)).await;
            if number % 10 == 0 {
                setup.clean_log().await;
            }
        }
    });
}

#[test]
fn the_only_mirror_stays_complete_while_the_whole_store_is_cleaned() {
    build_runtime().block_on(async {
        let mut setup = start_fragmented_store(1).await;
        setup.network.state.lock().file_delay = Duration::from_millis(200);
        let engine = setup.get_engine().clone();
        let cleaning = tokio::spawn(async move { timeout(DEADLOCK_TIMEOUT, engine.clean_log()).await });
        while !cleaning.is_finished() {
            setup.write_rows([1], Some(setup.branch_count as u8)).await;
            setup.audit_mirror().await;
            sleep(Duration::from_secs(2)).await;
        }
        cleaning.await.unwrap().unwrap().unwrap();
        setup.wait_for_mirror().await;
        setup.audit_mirror().await;
        assert_eq!(setup.count_discards(), 0);
    });
}

#[test]
fn the_cleaner_waits_for_the_only_mirror_while_it_is_down() {
    build_runtime().block_on(async {
        let setup = start_fragmented_store(1).await;
        setup.stop_mirror(0);
        let restart_mirror = async {
            sleep(Duration::from_secs(60)).await;
            setup.start_mirror(0);
        };
        tokio::join!(setup.clean_log(), restart_mirror);
        setup.wait_for_mirror().await;
        setup.audit_mirror().await;
        assert_eq!(setup.count_discards(), 0);
    });
}

#[test]
fn the_only_mirror_keeps_its_copy_when_another_process_fills_its_volume() {
    build_runtime().block_on(async {
        let setup = start_fragmented_store(1).await;
        sleep(Duration::from_secs(5)).await;
        check_copy_survives_full_volume(&setup).await;
    });
}

#[test]
fn an_outdated_mirror_is_complete_or_refuses_promotion_after_each_power_loss() {
    build_runtime().block_on(async {
        let mut setup = start_with_outdated_mirror().await;
        let (image, mut refusal_count) = (setup.mirror_disks[0].fork(0), 0);
        // Every operation up to the first deletions, and every seventh of the transfer.
        for skip_count in (0..20).chain((20..).step_by(7)) {
            let disk = image.fork(skip_count);
            setup.mirror_disks[0] = disk.clone();
            disk.set_capacity(CAPACITY);
            setup.start_mirror(0);
            let crash_count = disk.get_crash_count();
            disk.schedule_fault(Fault::crash_after(skip_count));
            let has_crashed = || disk.get_crash_count() > crash_count;
            setup.wait_until("the crash", || has_crashed() || setup.has_mirror_caught_up()).await;
            if !has_crashed() {
                break;
            }
            setup.stop_mirror(0);
            // Opening the engine fails if a segment is missing.
            match setup.promote_copy() {
                Ok(engine) => engine.close().await,
                Err(error) => {
                    refusal_count += usize::from(error.to_string().contains("the copy is incomplete"))
                }
            }
            setup.start_mirror(0);
            setup.wait_for_mirror().await;
            setup.audit_mirror().await;
            setup.stop_mirror(0);
            setup.wait_until("the disconnection", || !setup.has_mirror_caught_up()).await;
        }
        assert!(refusal_count > 10, "only {refusal_count} crashes interrupted the replacement");
    });
}

#[test]
fn a_late_duplicate_of_a_discard_has_no_effect() {
    build_runtime().block_on(async {
        let setup = start_with_outdated_mirror().await;
        setup.start_mirror(0);
        setup.wait_for_mirror().await;
        let call = setup.network.state.lock().discard_calls[0].clone();
        let error = setup.network.create_peer("0", false).call(call).await.unwrap_err();
        assert!(error.to_string().contains("the copy has changed"), "{error}");
        setup.audit_mirror().await;
    });
}

#[test]
fn a_node_with_an_outdated_disk_catches_up_without_room_for_two_copies() {
    build_runtime().block_on(async {
        let mut setup = Setup::start(1, CAPACITY).await;
        setup.write_rows(0..count_rows(55), Some(1)).await;
        let image = setup.node_disk.fork(1);
        setup.overwrite_rows(count_rows(55)).await;
        setup.wait_for_mirror().await;
        setup.get_engine().close().await;
        image.lose_power();
        image.set_capacity(CAPACITY);
        setup.node_disk = image;
        setup.start_node().await;
        setup.audit_rows(setup.get_engine()).await;
    });
}

#[test]
fn a_full_mirror_keeps_its_copy_while_the_other_does_not_answer() {
    build_runtime().block_on(async {
        let setup = start_fragmented_store(2).await;
        sleep(Duration::from_secs(5)).await;
        setup.stop_mirror(1);
        check_copy_survives_full_volume(&setup).await;
    });
}
