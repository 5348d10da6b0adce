//! One real `xalog serve` process for a test, and shorthands for requests to it.

// Each test binary uses a part of this module.
#![allow(dead_code)]

pub mod bookings;
pub mod delaying_proxy;
pub mod failing_link;
pub mod group;

use std::{
    collections::BTreeMap,
    fmt::Debug,
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::{Command, Output},
    time::{Duration, Instant},
};

use tempfile::TempDir;
use tonic::transport::Channel;
use xalog_client::{Branch, Client, ClientError, ClientOptions, operation};
use xalog_launcher::cluster::{ClusterOptions, LocalCluster, LocalNode};
use xalog_proto::*;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_xalog");
/// For what must happen eventually, on a machine of any speed.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(120);

/// Is killed when dropped.
pub struct ChildProcess(pub std::process::Child);

impl ChildProcess {
    pub fn start(command: &mut Command, log_path: &Path) -> Self {
        let log = std::fs::File::options().create(true).append(true).open(log_path).unwrap();
        Self(command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

pub struct TestNode {
    pub process: LocalNode,
    pub directory: TempDir,
}

impl TestNode {
    pub fn start() -> Self {
        Self::start_with(&[])
    }

    pub fn start_with(serve_arguments: &[&str]) -> Self {
        let directory = create_directory();
        let mut options = ClusterOptions::new(EXECUTABLE, directory.path(), 1);
        options.serve_arguments = serve_arguments.iter().map(ToString::to_string).collect();
        Self { process: LocalCluster::start(&options).unwrap().nodes.remove(0), directory }
    }

    /// Its requests wait for the node across restarts.
    pub fn create_client(&self) -> Client {
        Client::new(&self.process.get_endpoint(), build_client_options()).unwrap()
    }

    /// For the generated gRPC clients. Returns when the node has recovered.
    pub async fn connect_channel(&self) -> Channel {
        self.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
        build_client_options().build_transport(&self.process.get_endpoint()).unwrap().connect().await.unwrap()
    }

    /// `kill -9` and a new start. Returns a new client, which has no request on the old connection.
    pub fn crash_and_restart(&mut self) -> Client {
        self.process.restart().unwrap();
        self.create_client()
    }

    /// Runs `xalog ARGUMENTS` against this node.
    pub fn run_command(&self, arguments: &[&str]) -> CommandResult {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments).env("XALOG_ENDPOINT", self.process.get_endpoint()).output().unwrap().into()
    }
}

/// Compiles `support/NAME.c` into `directory`, for `LD_PRELOAD`.
pub fn build_preload_library(name: &str, directory: &Path) -> PathBuf {
    let library_path = directory.join(format!("{name}.so"));
    let source_path = format!("{}/tests/support/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let status =
        Command::new("cc").args(["-shared", "-fPIC", &source_path, "-o"]).arg(&library_path).status();
    assert!(status.unwrap().success());
    library_path
}

pub fn create_directory() -> TempDir {
    TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Replaces `destination`, if it exists, with a copy of `source`.
pub fn replace_directory(source: &Path, destination: &Path) {
    let _ = fs::remove_dir_all(destination);
    assert!(Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

/// The CRC-32C of every file under `directory`.
pub fn compute_file_checksums(directory: &Path) -> BTreeMap<PathBuf, u32> {
    let mut checksums = BTreeMap::new();
    for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            checksums.extend(compute_file_checksums(&path));
        } else {
            checksums.insert(path.clone(), crc32c::crc32c(&std::fs::read(path).unwrap()));
        }
    }
    checksums
}

pub fn build_client_options() -> ClientOptions {
    ClientOptions {
        wait_for_ready: true,
        request_timeout: LONG_TIMEOUT,
        keepalive_timeout: LONG_TIMEOUT,
        ..ClientOptions::default()
    }
}

#[derive(Debug)]
pub struct CommandResult {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl From<Output> for CommandResult {
    fn from(output: Output) -> Self {
        let decode = |bytes| String::from_utf8(bytes).unwrap();
        Self { exit_code: output.status.code(), stdout: decode(output.stdout), stderr: decode(output.stderr) }
    }
}

impl CommandResult {
    /// Returns standard output.
    #[track_caller]
    pub fn assert_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn assert_failure(self, expected_code: i32, expected_message: &str) {
        assert!(self.exit_code == Some(expected_code) && self.stderr.contains(expected_message), "{self:?}");
    }

    #[track_caller]
    pub fn parse_json(self) -> serde_json::Value {
        serde_json::from_str(&self.assert_success()).unwrap()
    }
}

pub const METRICS_ARGUMENTS: [&str; 4] = ["--metrics-listen", "127.0.0.1:0", "--log-format", "json"];

/// Returns the whole response from the metrics address that the node logged last.
pub fn get_http(process: &LocalNode, path: &str) -> String {
    let log = fs::read_to_string(&process.log_path).unwrap();
    let event: serde_json::Value =
        serde_json::from_str(log.lines().rfind(|line| line.contains("/metrics")).unwrap()).unwrap();
    let mut socket = TcpStream::connect(event["address"].as_str().unwrap()).unwrap();
    write!(socket, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    response
}

pub fn run_xalog(arguments: &[&str]) -> CommandResult {
    Command::new(EXECUTABLE).args(arguments).output().unwrap().into()
}

pub fn create_xid(name: &str) -> Xid {
    Xid { format_id: 1, global_transaction_id: name.into(), branch_qualifier: Vec::new() }
}

pub fn create_branch(client: &Client, name: &str) -> Branch {
    Branch::new(client, create_xid(name))
}

pub fn create_execute(name: &str, operations: Vec<Operation>, completion: Completion) -> ExecuteRequest {
    ExecuteRequest {
        xid: Some(create_xid(name)),
        operations,
        completion: completion.into(),
        ..Default::default()
    }
}

pub fn create_commit(name: &str) -> CommitRequest {
    CommitRequest { xid: Some(create_xid(name)), ..Default::default() }
}

pub fn create_get(key: &str, lock_timeout: Duration) -> ReadRequest {
    ReadRequest {
        operations: vec![operation::get(key)],
        lock_timeout_ms: Some(lock_timeout.as_millis() as u32),
    }
}

pub async fn prepare_branch(client: &Client, name: &str, operations: Vec<Operation>) {
    create_branch(client, name).execute_and_prepare(operations, Vec::new()).await.unwrap();
}

/// A one-phase commit that does not wait for locks.
pub async fn try_put(client: &Client, key: &str, value: impl Into<Vec<u8>>) -> Result<(), ClientError> {
    let name = format!("put-{:x}", rand::random::<u128>());
    let mut branch = create_branch(client, &name).with_lock_timeout(Duration::ZERO);
    branch.execute_and_commit(vec![operation::put(key, value)]).await.map(drop)
}

/// A read that does not wait for locks.
pub async fn try_get(client: &Client, key: &str) -> Result<Option<String>, ClientError> {
    let mut response = client.read(create_get(key, Duration::ZERO)).await?;
    Ok(response.results.remove(0).value.map(|value| String::from_utf8(value).unwrap()))
}

/// The sorted global transaction IDs of the branches that are in doubt.
pub async fn list_in_doubt(client: &Client) -> Vec<String> {
    let branches = client.recover_all().await.unwrap().branches.into_iter();
    let mut names: Vec<_> = branches
        .map(|branch| String::from_utf8(branch.xid.unwrap().global_transaction_id).unwrap())
        .collect();
    names.sort();
    names
}

#[track_caller]
pub fn assert_refused<T: Debug>(result: Result<T, ClientError>, expected_code: ErrorCode) -> Error {
    let error = result.unwrap_err();
    assert_eq!(error.get_code(), Some(expected_code), "{error}");
    error.get_node_error().unwrap().clone()
}

pub async fn wait_until(description: &str, mut is_satisfied: impl AsyncFnMut() -> bool) {
    let start_time = Instant::now();
    while !is_satisfied().await {
        assert!(start_time.elapsed() < LONG_TIMEOUT, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
