//! A server refuses a file system that is known to lose acknowledged commits, unless the operator allows it.

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use xalog_harness::power_loss::{FileSystemType, PowerLossVolume};

use crate::support::*;

#[tokio::test]
async fn a_server_starts_on_tmpfs_only_with_permission() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let data_directory = directory.path().to_str().unwrap();
    run_xalog(&["init", "--data-directory", data_directory]).assert_success();
    // `timeout` ends a server that has started.
    let mut command = Command::new("timeout");
    command.args(["60", EXECUTABLE, "serve", "--data-directory", data_directory, "--listen", "127.0.0.1:0"]);
    let result = CommandResult::from(command.env_remove("XALOG_ALLOW_UNSAFE_FILE_SYSTEM").output().unwrap());
    result.assert_failure(2, "--allow-unsafe-file-system");
    // The harness gives the permission.
    let mut node = TestNode::start();
    node.process.data_directory = directory.path().into();
    try_put(&node.crash_and_restart(), "key", "value").await.unwrap();
}

/// Also returns whether the server has listened.
fn serve_on_ext4_without_a_journal(listen_address: &str) -> (CommandResult, bool) {
    let directory = create_directory();
    let path = directory.path().join("volume");
    let _volume =
        PowerLossVolume::create_with_type(&path, 256 << 20, FileSystemType::Ext4WithoutJournal).unwrap();
    let path = path.to_str().unwrap();
    run_xalog(&["init", "--data-directory", path]).assert_success();
    let mut command = Command::new(EXECUTABLE);
    command.args(["serve", "--data-directory", path, "--listen", listen_address, "--allow-insecure"]);
    command.env_remove("XALOG_ALLOW_UNSAFE_FILE_SYSTEM").stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let is_listening = BufReader::new(child.stdout.take().unwrap()).lines().next().is_some();
    if is_listening {
        // A clean stop writes the queued log messages.
        kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    }
    (child.wait_with_output().unwrap().into(), is_listening)
}

#[test]
#[ignore = "needs root"]
fn a_server_beyond_loopback_refuses_ext4_without_a_journal() {
    let (result, is_listening) = serve_on_ext4_without_a_journal("0.0.0.0:0");
    assert!(!is_listening);
    result.assert_failure(2, "is on ext4 without a journal");
}

#[test]
#[ignore = "needs root"]
fn a_node_on_loopback_warns_of_ext4_without_a_journal() {
    let (result, is_listening) = serve_on_ext4_without_a_journal("127.0.0.1:0");
    assert!(is_listening && result.stderr.contains("ext4 without a journal is not supported"), "{result:?}");
}

/// An open bug: see `journal/bugs/loopback-node-accepts-unsafe-file-system.md`.
#[test]
#[ignore = "needs root"]
#[should_panic(expected = "the node listens")]
fn a_server_on_loopback_refuses_ext4_without_a_journal() {
    assert!(!serve_on_ext4_without_a_journal("127.0.0.1:0").1, "the node listens");
}
