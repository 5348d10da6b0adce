//! A server refuses a file system that is known to lose acknowledged commits, unless the operator allows it.

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use xalog_harness::power_loss::{FileSystemType, PowerLossVolume};

use crate::support::*;

#[tokio::test]
async fn a_server_starts_on_tmpfs_only_with_permission() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let data_directory = directory.path().to_str().unwrap();
    run_xalog(&["init", "--data-directory", data_directory]).assert_success();
    for subcommand in ["serve", "mirror"] {
        // `timeout` ends a server that has started.
        let mut command = Command::new("timeout");
        command.args([
            "60",
            EXECUTABLE,
            subcommand,
            "--data-directory",
            data_directory,
            "--listen",
            "127.0.0.1:0",
        ]);
        let result =
            CommandResult::from(command.env_remove("XALOG_ALLOW_UNSAFE_FILE_SYSTEM").output().unwrap());
        result.assert_failure(2, "--allow-unsafe-file-system");
    }
    // The harness gives the permission.
    let mut node = TestNode::start();
    node.process.data_directory = directory.path().into();
    try_put(&node.crash_and_restart(), "key", "value").await.unwrap();
}

/// An open bug: see `journal/bugs/k21-unsafe-file-system-only-warns.md`.
#[test]
#[ignore = "needs root"]
#[should_panic(expected = "the node serves on ext4 without a journal")]
fn a_node_refuses_ext4_without_a_journal() {
    let directory = create_directory();
    let path = directory.path().join("volume");
    let _volume =
        PowerLossVolume::create_with_type(&path, 256 << 20, FileSystemType::Ext4WithoutJournal).unwrap();
    let path = path.to_str().unwrap();
    run_xalog(&["init", "--data-directory", path]).assert_success();
    let mut command = Command::new(EXECUTABLE);
    command.args(["serve", "--data-directory", path, "--listen=127.0.0.1:0", "--log-format=json"]);
    let mut child =
        command.env_remove("XALOG_ALLOW_UNSAFE_FILE_SYSTEM").stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map_while(Result::ok);
    let is_serving = lines.any(|line| line.contains(r#""message":"serving""#));
    if is_serving {
        child.kill().unwrap();
    }
    let status = child.wait().unwrap();
    assert!(!is_serving, "the node serves on ext4 without a journal");
    assert_eq!(status.code(), Some(2));
}
