//! Nothing with rows or decisions is open to the machine's other users, whatever the umask.

use std::{
    fs,
    io::{BufRead, BufReader},
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::Path,
    process::{Command, Stdio},
};

use rustix::{
    fs::{Mode, XattrFlags},
    process::umask,
};
use xalog_launcher::process::spawn_dependent_child;

use crate::support::*;

fn build_command(directory: &Path, command_line: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command
        .args(command_line.split(' '))
        .current_dir(directory)
        .env("XALOG_ALLOW_UNSAFE_FILE_SYSTEM", "true");
    command.env("XALOG_LOG_LEVEL", "error");
    let clear_umask = || {
        umask(Mode::empty());
        Ok(())
    };
    // SAFETY: the closure makes one system call and does not allocate.
    unsafe { command.pre_exec(clear_umask) };
    command
}

fn has_world_access(path: &Path) -> bool {
    fs::metadata(path).unwrap().permissions().mode() & 0o007 != 0
}

/// Checks everything under `directory`, and returns the names.
fn check_contents(directory: &Path) -> Vec<String> {
    let mut names = Vec::new();
    for entry in directory.read_dir().unwrap().map(Result::unwrap) {
        assert!(!has_world_access(&entry.path()), "{entry:?}");
        names.push(entry.file_name().into_string().unwrap());
        if entry.path().is_dir() {
            names.extend(check_contents(&entry.path()));
        }
    }
    names
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_history_backups_archives_exports_and_decision_logs_are_private() {
    let directory = create_directory();
    create_every_kind_of_file(directory.path()).await;
    let names = check_contents(directory.path());
    assert!(names.iter().any(|name| xalog_log::is_history_file_name(name)), "{names:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn files_are_private_below_a_default_acl_that_admits_other_users() {
    const ACL_VERSION: u32 = 2;
    // The tag and the permissions of the owner, the group and others, and an unused ID.
    let entries =
        [[0x01, 7], [0x04, 5], [0x20, 5]].map(|[tag, mode]| [tag, 0, mode, 0, 0xff, 0xff, 0xff, 0xff]);
    let (directory, acl) =
        (create_directory(), [&ACL_VERSION.to_le_bytes(), entries.as_flattened()].concat());
    rustix::fs::setxattr(directory.path(), "system.posix_acl_default", &acl, XattrFlags::empty()).unwrap();
    create_every_kind_of_file(directory.path()).await;
    // The archive's own directory is the operator's.
    for parent in [directory.path(), &directory.path().join("archive")] {
        for entry in parent.read_dir().unwrap().map(Result::unwrap) {
            assert!(!has_world_access(&entry.path()), "{entry:?}");
        }
    }
    for name in ["fleet-export", "salvaged"] {
        assert!(!check_contents(&directory.path().join(name)).is_empty());
    }
}

async fn create_every_kind_of_file(path: &Path) {
    let run_command =
        |command_line: &str| CommandResult::from(build_command(path, command_line).output().unwrap());
    run_command("init --data-directory=data").assert_success();
    let mut command =
        build_command(path, "serve --data-directory=data --listen=127.0.0.1:0 --segment-size=64KiB");
    command.stdout(Stdio::piped());
    let mut server = spawn_dependent_child(command).unwrap();
    let line = BufReader::new(server.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let endpoint = line.strip_prefix("listening on ").unwrap();
    let client = xalog_client::Client::new(endpoint, build_client_options()).unwrap();
    for _ in 0..10 {
        try_put(&client, "key", vec![7; 40_000]).await.unwrap();
    }
    fs::create_dir(path.join("archive")).unwrap();
    fs::set_permissions(path.join("archive"), PermissionsExt::from_mode(0o700)).unwrap();
    let archive_line = format!("archive --endpoints={endpoint} --archive=archive --staging-directory=.");
    let mut archiver = spawn_dependent_child(build_command(path, &archive_line)).unwrap();
    let is_restorable = async || run_command("verify --archive=archive").stdout.contains("restorable from");
    wait_until("the archive is restorable", is_restorable).await;
    archiver.kill().and_then(|()| archiver.wait()).unwrap();
    for command_line in [
        format!("clean --endpoint={endpoint}"),
        format!("backup --endpoint={endpoint} --backup-directory=backup"),
        format!("export --endpoint={endpoint} rows.jsonl"),
        format!("export --endpoints={endpoint} fleet-export"),
        "restore --backup-directory=backup --data-directory=restored".into(),
        "salvage --data-directory=backup salvaged".into(),
        "plan-restore --archive=archive --until=latest --staging-directory=. plan.json".into(),
    ] {
        run_command(&command_line).assert_success();
    }
    server.kill().and_then(|()| server.wait()).unwrap();
}

#[tokio::test]
async fn coordinator_log_is_private_without_the_command_lines_umask() {
    let directory = create_directory();
    let node = TestNode::start();
    let (log_directory, endpoints) = (directory.path().join("log"), [node.process.get_endpoint()]);
    let _coordinator =
        xalog_coordinator::Coordinator::open(&log_directory, &endpoints, Default::default()).await.unwrap();
    assert!(!check_contents(directory.path()).is_empty());
}

#[tokio::test]
async fn node_closes_the_directories_of_an_earlier_release() {
    let mut node = TestNode::start();
    node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let paths = ["log", "index"].map(|name| node.process.data_directory.join(name));
    paths.iter().for_each(|path| fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap());
    node.process.restart().unwrap();
    assert!(!paths.iter().any(|path| has_world_access(path)));
}
