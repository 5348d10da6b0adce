//! Nodes in this process, and the steps that the tests share.

use std::{
    ffi::OsStr,
    fs,
    io::ErrorKind,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use futures::future::join_all;
use tempfile::TempDir;
use tokio::{sync::oneshot, task::JoinHandle};
use xalog_client::{Client, ClientOptions, operation};
use xalog_coordinator::*;
use xalog_engine::{EngineOptions, Environment};
use xalog_log::{
    LogError, LogOptions, MANIFEST_FILE_NAME, RecordBuffer, RecoveringLog, SYNCED_POSITION_FILE_NAME,
    create_log,
};
use xalog_proto::{BranchState, CommitRequest, ErrorCode, GetBranchRequest, RollbackRequest, Xid};
use xalog_server::{ServerOptions, run_server};

use crate::proxy::{Flow, Proxy};

/// For what must happen.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// For what cannot happen.
pub const SHORT_WAIT: Duration = Duration::from_millis(100);
pub const VALUE: &str = "booked";

/// Without periodic work, so that a test sees what its own steps cause.
pub fn build_options() -> CoordinatorOptions {
    CoordinatorOptions {
        request_timeout: TIMEOUT,
        delivery_timeout: TIMEOUT,
        recovery_interval: Duration::MAX,
        takeover_timeout: None,
        release_interval: None,
        lock_timeout: TIMEOUT,
        log_segment_size: 256 << 10,
        ..CoordinatorOptions::default()
    }
}

pub fn build_short_delivery_options() -> CoordinatorOptions {
    CoordinatorOptions { delivery_timeout: SHORT_WAIT, ..build_options() }
}

pub fn build_release_options() -> CoordinatorOptions {
    CoordinatorOptions { release_interval: Some(Duration::from_millis(10)), ..build_options() }
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll_condition = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_condition).await.expect("the condition did not become true");
}

/// An attempt of `run_with_retries`, for a test that drives it and expects no retry. It follows one
/// `Unavailable` from each node, so it does not roll back when a node is silent, and then another error, so
/// that none of them runs first.
pub async fn begin_retried(coordinator: &Coordinator) -> Transaction {
    let mut errors = (0..coordinator.get_node_count())
        .map(|node_index| TransactionError::Unavailable { node_index, reason: String::new() })
        .chain([TransactionError::KeyTimeout(SHORT_WAIT)]);
    let attempt = |transaction| std::future::ready(errors.next().map_or(Ok(transaction), Err));
    coordinator.run_with_retries(attempt).await.result.unwrap()
}

pub fn build_puts(node_indexes: impl IntoIterator<Item = usize>, key: &str) -> Vec<Branch> {
    node_indexes
        .into_iter()
        .map(|node_index| Branch { node_index, operations: vec![operation::put(key, VALUE)] })
        .collect()
}

/// A machine that does not run a node for 200 ms makes it silent, which ends an attempt without any conflict.
pub fn is_unresponsive_node(error: &TransactionError) -> bool {
    matches!(error, TransactionError::Unavailable { reason, .. } if reason.contains("has sent no response"))
}

pub async fn prepare_puts(
    coordinator: &Coordinator,
    node_indexes: impl IntoIterator<Item = usize>,
    key: &str,
) -> PreparedTransaction {
    let branches = build_puts(node_indexes, key);
    let start_time = std::time::Instant::now();
    loop {
        let retried =
            coordinator.run_with_retries(|transaction| transaction.execute_and_prepare(branches.clone()));
        match retried.await.result {
            // Some tests have a `retry_timeout` of zero.
            Err(error) if is_unresponsive_node(&error) && start_time.elapsed() < TIMEOUT => {
                tokio::time::sleep(SHORT_WAIT).await
            }
            result => return result.unwrap().0,
        }
    }
}

pub async fn commit_puts(
    coordinator: &Coordinator,
    node_indexes: impl IntoIterator<Item = usize>,
    key: &str,
) -> Xid {
    let prepared = prepare_puts(coordinator, node_indexes, key).await;
    let xid = prepared.get_xid();
    prepared.commit().await.unwrap();
    xid
}

pub type Booking = JoinHandle<Result<Delivery, TransactionError>>;

/// Returns once the booking has voted on both nodes, or with `Flow::RequestsHeld` on node 0 only. The
/// owner has not received the vote of node 1.
pub async fn start_stalled_booking(cluster: &Cluster, owner: &Coordinator, flow: Flow) -> (Xid, Booking) {
    cluster.nodes[1].proxy.set_flow(flow);
    let transaction = owner.begin();
    let xid = transaction.get_xid();
    let booking = tokio::spawn(async { Ok(transaction.execute_and_commit(build_puts(0..2, "k")).await?.0) });
    let second_state =
        if flow == Flow::RequestsHeld { BranchState::Unspecified } else { BranchState::Prepared };
    cluster.wait_for_states(&xid, &[BranchState::Prepared, second_state]).await;
    (xid, booking)
}

pub async fn open_survivor(cluster: &Cluster) -> Coordinator {
    let options =
        CoordinatorOptions { takeover_timeout: Some(Duration::from_millis(10)), ..build_release_options() };
    Coordinator::open(&cluster.get_path("survivor"), &cluster.get_endpoints(), options).await.unwrap()
}

struct Server {
    address: SocketAddr,
    shutdown: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

/// The coordinator reaches it through `proxy`, and the test directly.
pub struct Node {
    pub directory: PathBuf,
    pub proxy: Proxy,
    /// Applies from the next start.
    pub outcome_retention: Option<Duration>,
    server: Option<Server>,
}

impl Node {
    pub fn create_store(&self) {
        xalog_engine::create_store(&Environment::from_os(), &self.directory).unwrap();
    }

    pub async fn start(&mut self) {
        let options = ServerOptions {
            thread_count: std::num::NonZeroUsize::MIN,
            data_directory: self.directory.clone(),
            engine: EngineOptions {
                segment_size: 1 << 20,
                cache_size: 4 << 20,
                outcome_retention: self.outcome_retention,
                ..EngineOptions::default()
            },
            listen_address: "127.0.0.1:0".parse().unwrap(),
            metrics_address: None,
            slow_request_threshold: Duration::MAX,
            tls: None,
            access_rules: None,
            expected_store_id: None,
            group: Default::default(),
            peer_transport: xalog_replication::grpc::GrpcTransport(Default::default()),
        };
        let ((address_sender, address), (shutdown, shutdown_receiver)) =
            (oneshot::channel(), oneshot::channel());
        let server = run_server(options, |address| _ = address_sender.send(address), async {
            _ = shutdown_receiver.await
        });
        let task = tokio::spawn(async { server.await.unwrap() });
        let address = address.await.unwrap();
        self.server = Some(Server { address, shutdown, task });
        // A stale store never becomes ready, and says so at once.
        let _ = self.create_client().wait_until_ready(TIMEOUT).await;
        self.proxy.set_target(Some(address));
    }

    pub async fn stop(&mut self) {
        self.proxy.set_target(None);
        let Server { shutdown, task, .. } = self.server.take().unwrap();
        drop(shutdown);
        task.await.unwrap();
        // Shutdown is bounded in time, so on a loaded machine the store can be locked a little longer.
        let (file_system, log_directory) = (Environment::from_os().file_system, self.directory.join("log"));
        wait_until(async || file_system.lock_directory(&log_directory).is_ok()).await;
    }

    pub async fn move_to_new_endpoint(&mut self) {
        self.proxy = Proxy::start().await;
        self.proxy.set_target(self.server.as_ref().map(|server| server.address));
    }

    pub fn create_client(&self) -> Client {
        Client::new(&self.server.as_ref().unwrap().address.to_string(), ClientOptions::default()).unwrap()
    }

    pub async fn get_store_key(&self) -> StoreKey {
        let point = self.create_client().get_store_info(Default::default()).await.unwrap().point.unwrap();
        StoreKey::from_store_id(&point.store_id.try_into().unwrap())
    }

    /// Restarts the node on another data directory, and returns the previous one.
    pub async fn replace_directory(&mut self, directory: PathBuf) -> PathBuf {
        self.stop().await;
        let previous_directory = std::mem::replace(&mut self.directory, directory);
        if !self.directory.exists() {
            self.create_store();
        }
        self.start().await;
        previous_directory
    }

    /// Returns `None` if the outcome is released.
    pub async fn get_state(&self, xid: &Xid) -> Option<BranchState> {
        match self.create_client().get_branch(GetBranchRequest { xid: Some(xid.clone()) }).await {
            Err(error) if error.get_code() == Some(ErrorCode::OutcomeReleased) => None,
            result => Some(result.unwrap().state()),
        }
    }

    pub async fn wait_for_release(&self, xid: &Xid) {
        wait_until(async || self.get_state(xid).await.is_none()).await;
    }

    /// Prepares a branch without the coordinator's knowledge.
    pub async fn prepare_put(&self, xid: &Xid) {
        let mut branch = xalog_client::Branch::new(&self.create_client(), xid.clone());
        branch.execute_and_prepare(vec![operation::put(xid.to_string(), VALUE)], vec![1]).await.unwrap();
    }

    pub async fn decide(&self, xid: &Xid, decision: Decision, heuristic_reason: Option<&str>) {
        let (client, xid, heuristic_reason) =
            (self.create_client(), Some(xid.clone()), heuristic_reason.map(String::from));
        match decision {
            Decision::Commit => {
                _ = client
                    .commit(CommitRequest { xid, heuristic_reason, ..Default::default() })
                    .await
                    .unwrap()
            }
            Decision::Rollback => {
                _ = client
                    .rollback(RollbackRequest { xid, heuristic_reason, ..Default::default() })
                    .await
                    .unwrap()
            }
        }
    }

    pub async fn count_heuristics(&self) -> usize {
        self.create_client().recover_all().await.unwrap().heuristic_branches.len()
    }
}

/// Also consistent for a log that is growing: the segments have every batch that the first files name.
pub fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    let copy_file = |name: &OsStr| match fs::copy(source.join(name), target.join(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        result => _ = result.unwrap(),
    };
    let first_names = [SYNCED_POSITION_FILE_NAME, MANIFEST_FILE_NAME].map(OsStr::new);
    first_names.into_iter().for_each(copy_file);
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &target.join(entry.file_name()));
        } else if !first_names.contains(&&*entry.file_name()) {
            copy_file(&entry.file_name());
        }
    }
}

pub struct Backup {
    original: PathBuf,
    copy: PathBuf,
}

impl Backup {
    pub fn restore(&self) {
        fs::remove_dir_all(&self.original).unwrap();
        copy_directory(&self.copy, &self.original);
    }
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    backup_count: AtomicUsize,
    directory: TempDir,
}

impl Drop for Cluster {
    /// `TempDir` alone stops at the first directory in which a running node or log has just created a file.
    fn drop(&mut self) {
        while fs::remove_dir_all(self.directory.path())
            .is_err_and(|e| e.kind() == ErrorKind::DirectoryNotEmpty)
        {}
    }
}

impl Cluster {
    pub async fn start(node_count: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let start_node = async |index| {
            let directory = directory.path().join(format!("node-{index}"));
            let mut node =
                Node { directory, proxy: Proxy::start().await, outcome_retention: None, server: None };
            node.create_store();
            node.start().await;
            node
        };
        Self { nodes: join_all((0..node_count).map(start_node)).await, backup_count: 0.into(), directory }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_coordinator_directory(&self) -> PathBuf {
        self.get_path("coordinator")
    }

    /// Its only record is the epoch record of format versions 1 and 2, which is variant 0.
    pub async fn create_log_of_earlier_release(&self, coordinator_id: [u8; 8], epoch: u64) {
        self.create_decision_log(&[RecordBuffer::encode(&(0u8, coordinator_id, epoch), 64)]).await;
    }

    pub async fn create_decision_log(&self, records: &[RecordBuffer]) {
        let (environment, directory) =
            (Environment::from_os(), self.get_coordinator_directory().join("decisions"));
        create_log(&environment, &directory).unwrap();
        let mut log = RecoveringLog::open(&environment, &directory, LogOptions::default()).unwrap();
        log.replay(None, |_| Ok::<_, LogError>(())).unwrap();
        let log = log.start().unwrap();
        for record in records {
            log.append(record);
        }
        log.wait_until_durable(log.get_end_position().sequence).await.unwrap();
        log.close().await;
    }

    pub fn get_endpoints(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.proxy.endpoint.clone()).collect()
    }

    pub fn back_up(&self, original: &Path) -> Backup {
        let copy = self.get_path(&format!("backup-{}", self.backup_count.fetch_add(1, Ordering::Relaxed)));
        copy_directory(original, &copy);
        Backup { original: original.into(), copy }
    }

    /// Returns a data directory with the log that a node has now. A copy of its index could be newer.
    pub fn copy_disk(&self, node_index: usize) -> PathBuf {
        let directory = self.get_path(&format!("disk-{}", self.backup_count.fetch_add(1, Ordering::Relaxed)));
        copy_directory(&self.nodes[node_index].directory.join("log"), &directory.join("log"));
        directory
    }

    /// For a cluster of two nodes.
    pub async fn exchange_disks(&mut self) {
        let [left, right] = &mut self.nodes[..] else { unreachable!() };
        tokio::join!(left.stop(), right.stop());
        std::mem::swap(&mut left.directory, &mut right.directory);
        tokio::join!(left.start(), right.start());
    }

    pub async fn open_without_waiting(&self, options: CoordinatorOptions) -> Coordinator {
        self.open_at(&self.get_endpoints(), options).await
    }

    /// Returns when recovery is complete.
    pub async fn open_with(&self, options: CoordinatorOptions) -> Coordinator {
        let coordinator = self.open_without_waiting(options).await;
        let report = coordinator.recover(TIMEOUT).await;
        assert!(report.is_complete(), "{report:?}");
        coordinator
    }

    pub async fn open_at(&self, endpoints: &[String], options: CoordinatorOptions) -> Coordinator {
        Coordinator::open(&self.get_coordinator_directory(), endpoints, options).await.unwrap()
    }

    pub async fn open_coordinator(&self) -> Coordinator {
        self.open_with(build_options()).await
    }

    pub async fn list_states(&self, xid: &Xid) -> Vec<BranchState> {
        join_all(
            self.nodes.iter().map(async |node| node.get_state(xid).await.expect("the outcome is released")),
        )
        .await
    }

    pub async fn wait_for_states(&self, xid: &Xid, expected: &[BranchState]) {
        wait_until(async || self.list_states(xid).await == expected).await;
    }

    pub async fn list_presence(&self, key: &str) -> Vec<bool> {
        join_all(
            self.nodes.iter().map(async |node| node.create_client().read_value(key).await.unwrap().is_some()),
        )
        .await
    }

    pub async fn count_in_doubt(&self) -> usize {
        let count_branches =
            async |node: &Node| node.create_client().recover_all().await.unwrap().branches.len();
        join_all(self.nodes.iter().map(count_branches)).await.into_iter().sum()
    }
}
