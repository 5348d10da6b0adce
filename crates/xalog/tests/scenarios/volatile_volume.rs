//! A server refuses a file system that is known to lose acknowledged commits, unless the operator allows it.

use std::process::Command;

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
