//! Nodes on private volumes, and the workloads and audits that several scenarios share.

use std::{
    collections::BTreeMap,
    fs,
    ops::{Deref, DerefMut},
    path::{Path, PathBuf},
    time::Duration,
};

use futures::{StreamExt, future::try_join_all, stream};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};
use xalog_client::{AdminClient, Client, ClientError, ClientOptions, operation::*};
use xalog_harness::power_loss::{FileSystemType, PowerLossVolume};
use xalog_launcher::{
    cluster::{ClusterOptions, LocalCluster},
    process::{ProcessUsage, run_command},
};
use xalog_proto::{BranchState, ErrorCode, Operation, ReadRequest};

use crate::support::*;

pub const MIB: usize = 1 << 20;
pub const SMALL_SEGMENTS: [&str; 2] = ["--segment-size", "1MiB"];
/// The keys of [`run_churn`] sort after this, and so after every other key.
const CHURN_PREFIX: &str = "~";

pub type Rows = BTreeMap<String, Vec<u8>>;

/// Bounds the disk space and memory of the tests that each take about a gigabyte.
pub async fn acquire_large_test_permit() -> SemaphorePermit<'static> {
    static PERMITS: Semaphore = Semaphore::const_new(3);
    PERMITS.acquire().await.unwrap()
}

/// Returns when the cleaner's victims have left the log.
pub async fn clean_log(admin: &AdminClient) {
    admin.write_checkpoint().await.unwrap();
    admin.clean_log().await.unwrap();
    admin.write_checkpoint().await.unwrap();
}

pub fn start_node(adjust_options: impl FnOnce(&mut ClusterOptions)) -> TestNode {
    let directory = create_directory();
    let mut options = ClusterOptions::new(EXECUTABLE, directory.path(), 1);
    adjust_options(&mut options);
    TestNode { process: LocalCluster::start(&options).unwrap().nodes.remove(0), directory }
}

/// The fields are dropped in this order.
pub struct VolumeNode {
    node: TestNode,
    pub volume: PowerLossVolume,
    _directory: TempDir,
}

impl VolumeNode {
    pub fn start(volume_size: usize, serve_arguments: &[&str]) -> Self {
        Self::start_with_type(volume_size, serve_arguments, FileSystemType::Ext4)
    }

    pub fn start_with_type(
        volume_size: usize,
        serve_arguments: &[&str],
        file_system_type: FileSystemType,
    ) -> Self {
        let directory = create_directory();
        let mount_point = directory.path().join("volume");
        let volume =
            PowerLossVolume::create_with_type(&mount_point, volume_size as u64, file_system_type).unwrap();
        let node = start_node(|options| {
            options.data_directories = vec![volume.get_directory().join("node")];
            options.serve_arguments = serve_arguments.iter().map(ToString::to_string).collect();
        });
        Self { node, volume, _directory: directory }
    }

    pub fn lose_power_and_restart(&mut self) -> Client {
        self.volume.cut_power().unwrap();
        self.node.process.kill().unwrap();
        self.volume.remount().unwrap();
        self.node.crash_and_restart()
    }
}

impl Deref for VolumeNode {
    type Target = TestNode;

    fn deref(&self) -> &TestNode {
        &self.node
    }
}

impl DerefMut for VolumeNode {
    fn deref_mut(&mut self) -> &mut TestNode {
        &mut self.node
    }
}

impl TestNode {
    /// Its requests fail while the node is down. Returns when the node has recovered.
    pub async fn connect_fail_fast_client(&self) -> Client {
        let options = ClientOptions { wait_for_ready: false, ..build_client_options() };
        let client = Client::new(&self.process.get_endpoint(), options).unwrap();
        client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
        client
    }

    pub fn create_admin_client(&self) -> AdminClient {
        AdminClient::new(&self.process.get_endpoint(), build_client_options()).unwrap()
    }

    pub async fn get_metric(&self, name: &str) -> usize {
        self.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
        self.create_admin_client().get_status().await.unwrap().metrics[name] as usize
    }

    pub async fn clean_log(&self) {
        self.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
        clean_log(&self.create_admin_client()).await;
    }

    /// The next start has only the log to go by.
    pub fn crash_and_rebuild(&mut self) -> Client {
        self.process.kill().unwrap();
        fs::remove_dir_all(self.process.data_directory.join("index")).unwrap();
        self.crash_and_restart()
    }

    pub fn list_files(&self, subdirectory: &str, name_prefix: &str) -> Vec<PathBuf> {
        let mut paths = list_directory(&self.process.data_directory.join(subdirectory));
        paths.retain(|path| get_file_name(path).starts_with(name_prefix));
        paths
    }

    pub fn print_peak_memory(&self, label: &str) {
        let usage = ProcessUsage::measure(self.get_process_id()).unwrap();
        println!("{label}: at most {} MiB were resident", usage.peak_resident_bytes >> 20);
    }

    pub fn get_process_id(&self) -> u32 {
        self.process.get_process_id().unwrap()
    }
}

pub fn list_directory(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

pub fn get_file_name(path: &Path) -> &str {
    path.file_name().unwrap().to_str().unwrap()
}

/// A value that differs for each `label`, at every offset.
pub fn create_value(label: &str, length: usize) -> Vec<u8> {
    let pattern = format!("<{label}>");
    let mut value = pattern.as_bytes().repeat(length / pattern.len() + 1);
    value.truncate(length);
    value
}

pub fn create_names(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|index| format!("{prefix}{index:06}")).collect()
}

pub fn create_rows(prefix: &str, count: usize, value_length: usize) -> Rows {
    create_names(prefix, count)
        .into_iter()
        .map(|key| (key.clone(), create_value(&key, value_length)))
        .collect()
}

pub fn create_puts(rows: &Rows) -> Vec<Operation> {
    rows.iter().map(|(key, value)| put(&**key, &**value)).collect()
}

pub async fn commit_operations(client: &Client, operations: Vec<Operation>) -> Result<(), ClientError> {
    let name = format!("{:x}", rand::random::<u128>());
    create_branch(client, &name)
        .with_lock_timeout(LONG_TIMEOUT)
        .execute_and_commit(operations)
        .await
        .map(drop)
}

/// Prepares one branch for each name. It writes its name to the key of that name.
pub async fn prepare_named_branches(client: &Client, names: &[String]) {
    let prepare = async |name: &String| prepare_branch(client, name, vec![put(&**name, &**name)]).await;
    stream::iter(names).for_each_concurrent(1000, prepare).await;
}

pub fn get_named_rows<'a>(names: impl IntoIterator<Item = &'a String>) -> Rows {
    names.into_iter().map(|name| (name.clone(), name.clone().into_bytes())).collect()
}

pub async fn commit_branches(client: &Client, names: &[String]) {
    try_join_all(names.iter().map(|name| client.commit(create_commit(name)))).await.unwrap();
}

/// Rolls the branch back, unless it has committed. Returns whether it has.
pub async fn settle_branch(client: &Client, name: &str) -> bool {
    let result = create_branch(client, name).rollback().await;
    result.is_err() && assert_refused(result, ErrorCode::AlreadyDecided).state() == BranchState::Committed
}

/// Overwrites 256 KiB of unrelated rows.
pub async fn write_churn_batch(client: &Client) -> Result<(), ClientError> {
    let first_index = rand::random_range(0..8) * 16;
    let create_put = |index| put(format!("{CHURN_PREFIX}{index}"), vec![b'~'; 16 << 10]);
    commit_operations(client, (first_index..first_index + 16).map(create_put).collect()).await
}

/// Overwrites unrelated rows until several checkpoints and cleaning passes have run by themselves,
/// and then cleans what is left. The node needs [`SMALL_SEGMENTS`].
pub async fn run_churn(node: &TestNode) {
    let get_counts = async || {
        (node.get_metric("checkpoints_total").await, node.get_metric("cleaned_segments_total").await)
    };
    let (client, initial_counts) = (node.create_client(), get_counts().await);
    wait_until("the node has checkpointed and cleaned", async || {
        for _ in 0..4 {
            write_churn_batch(&client).await.unwrap();
        }
        let counts = get_counts().await;
        counts.0 >= initial_counts.0 + 3 && counts.1 >= initial_counts.1 + 6
    })
    .await;
    node.clean_log().await;
}

/// Visits the rows in `[start_key, end_key)` without waiting for locks.
pub async fn visit_rows(
    client: &Client,
    start_key: &str,
    end_key: &str,
    mut visitor: impl FnMut(String, Vec<u8>),
) -> Result<(), ClientError> {
    let mut resume_key = Some(start_key.as_bytes().to_vec());
    while let Some(start_key) = resume_key {
        let request = ReadRequest { operations: vec![scan(start_key, end_key, 0)], lock_timeout_ms: Some(0) };
        let result = client.read(request).await?.results.remove(0);
        result
            .rows
            .into_iter()
            .for_each(|row| visitor(String::from_utf8(row.key.into()).unwrap(), row.value.into()));
        resume_key = result.resume_key;
    }
    Ok(())
}

/// Compares all rows except those of [`run_churn`].
pub async fn assert_rows(client: &Client, expected: &Rows) {
    let mut remaining = expected.iter();
    let check_row = |key, value| {
        let (expected_key, expected_value) =
            remaining.next().unwrap_or_else(|| panic!("{key} is unexpected"));
        assert_eq!(key, *expected_key);
        assert!(value == *expected_value, "{key} has the wrong value");
    };
    visit_rows(client, "", CHURN_PREFIX, check_row).await.unwrap();
    assert_eq!(remaining.next().map(|(key, _)| key), None, "a row is missing");
}

pub fn build_rows(pairs: &[(&str, &str)]) -> Rows {
    pairs.iter().map(|(key, value)| (key.to_string(), value.as_bytes().to_vec())).collect()
}

pub async fn assert_blocked(client: &Client, key: &str) {
    assert!(assert_refused(try_get(client, key).await, ErrorCode::LockConflict).retryable);
    assert_refused(try_put(client, key, "intruder").await, ErrorCode::LockConflict);
}

pub async fn assert_free(client: &Client, key: &str) {
    let name = format!("{:x}", rand::random::<u128>());
    let mut branch = create_branch(client, &name).with_lock_timeout(Duration::ZERO);
    branch.execute_and_commit(vec![get_for_update(key)]).await.unwrap();
}

/// Repeats the branch while the node asks for that, as it does when it has been throttled for long.
pub async fn commit_with_retries(client: &Client, operations: Vec<Operation>) {
    wait_until("a branch is admitted", async || {
        let result = commit_operations(client, operations.clone()).await;
        result.map_err(|error| assert_eq!(error.get_code(), Some(ErrorCode::Overloaded), "{error}")).is_ok()
    })
    .await;
}

/// The kernel kills this node if it needs more than 1 GiB, page cache included.
pub fn start_capped_node() -> TestNode {
    start_node(|options| {
        options.memory_limit_bytes = Some(1024 * MIB as u64);
        let arguments = ["--branch-memory=256MiB", "--cache-size=32MiB", "--segment-size=16MiB"];
        options.serve_arguments = arguments.map(String::from).into();
    })
}

impl Drop for VolumeNode {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let mut listing = std::process::Command::new("ls");
            let listing = run_command(listing.arg("-lR").arg(self.volume.get_directory()));
            println!("{}", self.run_command(&["status", "--json"]).stdout);
            println!("{}\n{}", listing.unwrap_or_default(), self.process.read_log_tail());
        }
    }
}
