//! `backup`, `restore` and `accept-data-loss`. The simulation covers crashes during them.

mod damage;

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use xalog_client::{Client, ClientOptions, operation};
use xalog_proto::ErrorCode;

use crate::support::*;

struct Fixture {
    node: TestNode,
    backup_directory: PathBuf,
}

impl Fixture {
    fn start() -> Self {
        let node = TestNode::start_with(&["--segment-size=64KiB"]);
        Self { backup_directory: node.directory.path().join("backup"), node }
    }

    fn back_up(&self) -> CommandResult {
        self.node.run_command(&[
            "backup",
            "--json",
            "--backup-directory",
            self.backup_directory.to_str().unwrap(),
        ])
    }

    /// Points the stopped node at a new directory.
    fn restore(&mut self, name: &str, flags: &[&str]) -> CommandResult {
        self.node.process.kill().unwrap();
        self.node.process.data_directory = self.node.directory.path().join(name);
        let (source, destination) =
            (self.backup_directory.to_str().unwrap(), self.node.process.data_directory.to_str().unwrap());
        run_xalog(
            &[&["restore", "--backup-directory", source, "--data-directory", destination], flags].concat(),
        )
    }
}

async fn put_rows(client: &Client, value: u8) {
    for index in 0..100 {
        try_put(client, &format!("row-{index}"), vec![value; 10_000]).await.unwrap();
    }
}

#[tokio::test]
async fn a_restored_store_serves_only_after_its_loss_is_accepted() {
    let mut fixture = Fixture::start();
    let client = fixture.node.create_client();
    prepare_branch(&client, "in-doubt", vec![operation::put("locked", "pending")]).await;
    prepare_branch(&client, "decided", vec![operation::put("kept", "value")]).await;
    client.commit(create_commit("decided")).await.unwrap();
    let kept_point = client.get_history_point();
    fixture.back_up().assert_success();
    try_put(&client, "lost", "value").await.unwrap();
    let restarted_client = fixture.node.crash_and_restart();
    try_put(&restarted_client, "also lost", "value").await.unwrap();
    let lost_points = [client.get_history_point(), restarted_client.get_history_point()];
    drop((client, restarted_client));

    fixture.restore("restored", &[]).assert_success();
    assert!(fixture.node.process.start().unwrap_err().to_string().contains("accept-data-loss"));
    fixture
        .node
        .process
        .build_command("accept-data-loss")
        .output()
        .map(CommandResult::from)
        .unwrap()
        .assert_success();
    fixture.node.process.start().unwrap();
    let connect = |known_point| {
        Client::new(
            &fixture.node.process.get_endpoint(),
            ClientOptions { known_point, ..build_client_options() },
        )
        .unwrap()
    };
    // A client that saw a lost commit is told so, and the store goes on for everyone else.
    for point in lost_points {
        assert_refused(try_get(&connect(point), "kept").await, ErrorCode::StaleStore);
    }
    let client = connect(kept_point);
    assert_eq!(try_get(&client, "kept").await.unwrap().as_deref(), Some("value"));
    assert_eq!(try_get(&client, "lost").await.unwrap(), None);
    assert_eq!(list_in_doubt(&client).await, ["in-doubt"]);
    client.commit(create_commit("decided")).await.unwrap();
    client.commit(create_commit("in-doubt")).await.unwrap();
    assert_eq!(try_get(&client, "locked").await.unwrap().as_deref(), Some("pending"));
}

#[tokio::test]
async fn a_later_backup_copies_the_difference_and_follows_the_cleaner() {
    let mut fixture = Fixture::start();
    let client = fixture.node.create_client();
    put_rows(&client, b'a').await;
    fixture.node.run_command(&["clean"]).assert_success();
    let first = fixture.back_up().parse_json();
    assert_eq!(first["copied_bytes"], first["total_bytes"]);
    try_put(&client, "new", "value").await.unwrap();
    let second = fixture.back_up().parse_json();
    assert!(
        second["copied_bytes"].as_u64().unwrap() * 4 < first["total_bytes"].as_u64().unwrap(),
        "{second}"
    );

    for value in *b"bcd" {
        put_rows(&client, value).await;
    }
    fixture.node.run_command(&["clean"]).assert_success();
    fixture.back_up().assert_success();
    let entries = fs::read_dir(fixture.backup_directory.join("log")).unwrap();
    assert!(entries.map(|entry| entry.unwrap().metadata().unwrap().len()).sum::<u64>() < 2_000_000);
    fixture.restore("restored", &["--accept-data-loss"]).assert_success();
    let client = fixture.node.crash_and_restart();
    assert_eq!(try_get(&client, "row-99").await.unwrap(), Some("d".repeat(10_000)));
    // A node can answer before it has logged that it serves.
    let has_logged_start = async || {
        let log = fs::read_to_string(&fixture.node.process.log_path).unwrap();
        log.matches("was_rebuilt=").count() >= 2
    };
    wait_until("the restored node has logged its start", has_logged_start).await;
    let log = fs::read_to_string(&fixture.node.process.log_path).unwrap();
    assert!(log.rsplit_once("was_rebuilt=").is_some_and(|(_, value)| value.starts_with("false")), "{log}");
}

#[tokio::test]
async fn a_finished_restore_can_be_repeated_until_its_store_has_served() {
    let mut fixture = Fixture::start();
    try_put(&fixture.node.create_client(), "key", "value").await.unwrap();
    fixture.back_up().assert_success();
    for (name, flag) in [("rehearsal", "--rehearsal"), ("restored", "--accept-data-loss")] {
        for _ in 0..2 {
            fixture.restore(name, &[flag]).assert_success();
        }
        fixture.node.process.start().unwrap();
        assert_eq!(fixture.node.run_command(&["get", "key"]).assert_success().trim_end(), "value");
        fixture.restore(name, &[flag]).assert_failure(4, "holds a node's store");
    }
}

#[tokio::test]
async fn the_rehearsal_of_one_store_refuses_the_decision_flags_of_a_fleet() {
    let mut fixture = Fixture::start();
    try_put(&fixture.node.create_client(), "key", "value").await.unwrap();
    fixture.back_up().assert_success();
    for flag in ["--presume-abort", "--presume-commit"] {
        fixture.restore("rehearsal", &["--rehearsal", flag]).assert_failure(4, "no complete fleet backup");
    }
}

#[tokio::test]
async fn no_command_overwrites_data_that_its_source_lacks() {
    let mut fixture = Fixture::start();
    let client = fixture.node.create_client();
    try_put(&client, "first", "value").await.unwrap();
    fixture.back_up().assert_success();
    let old_backup = fixture.node.directory.path().join("old-backup");
    fs::rename(&fixture.backup_directory, &old_backup).unwrap();
    try_put(&client, "second", "value").await.unwrap();
    fixture.back_up().assert_success();
    drop(client);

    let other_node = TestNode::start();
    other_node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let flag = format!("--backup-directory={}", fixture.backup_directory.display());
    other_node.run_command(&["backup", &flag]).assert_failure(4, "holds store");
    fixture.restore("node-0", &[]).assert_failure(4, "holds a node's store");
    fixture.node.process.data_directory = fixture.backup_directory.clone();
    assert!(fixture.node.process.start().unwrap_err().to_string().contains("holds a backup"));

    fixture.backup_directory = old_backup;
    fixture.restore("restored", &["--accept-data-loss"]).assert_success();
    fixture.node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    fixture.node.run_command(&["backup", &flag]).assert_failure(4, "which the source lacks");
}

#[tokio::test]
async fn damage_in_the_store_fails_the_backup_and_keeps_the_previous_one() {
    let mut fixture = Fixture::start();
    let client = fixture.node.create_client();
    try_put(&client, "key", "a recognizable value").await.unwrap();
    fixture.back_up().assert_success();
    try_put(&client, "later", "value").await.unwrap();
    let path = fixture.node.process.data_directory.join("log/head-000000000000.segment");
    let offset = fs::read(&path).unwrap().windows(12).position(|window| window == b"recognizable").unwrap();
    fs::File::options().write(true).open(&path).unwrap().write_all_at(b"?", offset as u64).unwrap();
    fixture.back_up().assert_failure(8, "head-000000000000.segment is damaged");

    fixture.restore("restored", &["--accept-data-loss"]).assert_success();
    let value = try_get(&fixture.node.crash_and_restart(), "key").await.unwrap();
    assert_eq!(value.as_deref(), Some("a recognizable value"));
}

#[tokio::test]
async fn a_sealed_segment_with_a_damaged_header_is_matched_by_content_and_not_by_name() {
    let mut fixture = Fixture::start();
    let client = fixture.node.create_client();
    try_put(&client, "key", "a recognizable value").await.unwrap();
    for _ in 0..40 {
        try_put(&client, "overwritten", vec![7; 20_000]).await.unwrap();
    }
    fixture.node.run_command(&["clean"]).assert_success();
    fixture.back_up().assert_success();
    fixture.node.process.kill().unwrap();
    let find_value =
        |path: &Path| fs::read(path).unwrap().windows(12).position(|bytes| bytes == b"recognizable");
    let overwrite_bytes = |path: &Path, offset: usize| {
        fs::File::options().write(true).open(path).unwrap().write_all_at(b"????", offset as u64).unwrap()
    };
    let backup_log = fixture.backup_directory.join("log");
    let name = fs::read_dir(&backup_log)
        .unwrap()
        .map(|entry| entry.unwrap().file_name().into_string().unwrap())
        .find(|name| name.starts_with("sealed") && find_value(&backup_log.join(name)).is_some())
        .unwrap();
    overwrite_bytes(&fixture.node.process.data_directory.join("log").join(&name), 0);
    fixture.node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    fixture.back_up().assert_success();

    // Another incarnation's segment of the same name has a valid header and other bytes.
    overwrite_bytes(&backup_log.join(&name), find_value(&backup_log.join(&name)).unwrap());
    fixture.back_up().assert_failure(8, &format!("{name} is damaged"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_uses_a_restored_store_only_after_its_loss_is_accepted() {
    let mut fixture = Fixture::start();
    fixture.node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let store_id = fixture.back_up().parse_json()["store_id"].as_str().unwrap().to_owned();
    let (directory, endpoints) =
        (fixture.node.directory.path().join("coordinator"), [fixture.node.process.get_endpoint()]);
    let commit_put = async || {
        let coordinator =
            xalog_coordinator::Coordinator::open(&directory, &endpoints, Default::default()).await.unwrap();
        let branch =
            xalog_coordinator::Branch { node_index: 0, operations: vec![operation::put("key", "value")] };
        let result = coordinator.begin().execute_and_commit(vec![branch]).await;
        coordinator.close().await;
        result.map(drop)
    };
    commit_put().await.unwrap();
    fixture.restore("restored", &["--accept-data-loss"]).assert_success();
    fixture.node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    assert!(commit_put().await.unwrap_err().to_string().contains("xalog resolve --accept-data-loss"));

    let resolve = |store_id| {
        run_xalog(&["resolve", "--directory", directory.to_str().unwrap(), "--accept-data-loss", store_id])
    };
    resolve("0123456789abcdef0123456789abcdef").assert_failure(2, "has no store");
    resolve(&store_id).assert_success();
    commit_put().await.unwrap();
}

#[tokio::test]
async fn a_backup_and_a_dump_recover_a_store_whose_index_repair_fails_at_a_damaged_record() {
    let mut fixture = Fixture::start();
    let client = fixture.node.create_client();
    try_put(&client, "damaged-record", "first").await.unwrap();
    put_rows(&client, b'a').await;
    fixture.back_up().assert_success();
    try_put(&client, "later", "second").await.unwrap();
    fixture.node.run_command(&["checkpoint"]).assert_success();
    fixture.node.process.kill().unwrap();
    let damaged_directory = fixture.node.process.data_directory.clone();
    let path = damaged_directory.join("log/head-000000000000.segment");
    let offset = fs::read(&path).unwrap().windows(14).position(|window| window == b"damaged-record").unwrap();
    fs::File::options().write(true).open(&path).unwrap().write_all_at(b"?", offset as u64).unwrap();
    let index_paths =
        fs::read_dir(damaged_directory.join("index")).unwrap().map(|entry| entry.unwrap().path());
    for path in index_paths.filter(|path| path.extension() == Some("table".as_ref())) {
        fs::remove_file(path).unwrap();
    }

    fixture.node.crash_and_restart();
    wait_until("the failed repair names the damaged segment", async || {
        fs::read_to_string(&fixture.node.process.log_path).unwrap().lines().any(|line| {
            line.contains("the repair of the index has failed") && line.contains("head-000000000000.segment")
        })
    })
    .await;
    let export_path = fixture.node.directory.path().join("rows.jsonl");
    let export_arguments = ["export", export_path.to_str().unwrap(), "--retry-timeout", "0s"];
    fixture.node.run_command(&export_arguments).assert_failure(5, ".table is damaged");
    fixture.node.run_command(&["clean"]).assert_failure(7, ".table is damaged");

    fixture.restore("restored", &["--accept-data-loss"]).assert_success();
    let client = fixture.node.crash_and_restart();
    let dump = run_xalog(&[
        "dump",
        "--json",
        "--key",
        "later",
        "--data-directory",
        damaged_directory.to_str().unwrap(),
    ]);
    let record: serde_json::Value = serde_json::from_str(&dump.stdout).unwrap();
    try_put(&client, "later", record["keys"][0]["value"].as_str().unwrap().to_owned()).await.unwrap();
    put_rows(&client, b'b').await;
    fixture.node.run_command(&["clean"]).assert_success();
    for (key, expected_value) in [("damaged-record", "first"), ("later", "second")] {
        assert_eq!(try_get(&client, key).await.unwrap().as_deref(), Some(expected_value));
    }
}

/// The addresses in the endpoint of a backup.
#[derive(Clone, Copy)]
enum ListedAddresses {
    Leader,
    EveryMember,
    TwoMembersAndOtherStore,
}

/// Runs `fault` while a backup is stopped before it copies a file to `store_path`. The backup must then resume.
async fn interrupt_backup(store_path: &str, arguments: &[&str], fault: impl Future<Output = ()>) {
    use std::{
        io::{BufRead, BufReader},
        process::{Command, Stdio},
    };

    use rustix::process::{Pid, Signal, kill_process};

    let mut command = Command::new("strace");
    // It first reads the volume's free space after it has opened the file set, and before it reads a file.
    command.args(["--daemonize", "--follow-forks", "--trace=statfs", "--inject=statfs:signal=STOP:when=1"]);
    command.args(["--trace-path", &format!("{store_path}/log")]);
    command.args([EXECUTABLE, "backup"]).args(arguments);
    let mut backup = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(backup.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("stopped by SIGSTOP")));
    fault.await;
    let mut stderr = String::new();
    kill_process(Pid::from_child(&backup), Signal::CONT).unwrap();
    for line in lines {
        // The count of `when` is for each thread.
        if line.contains("stopped by SIGSTOP") {
            let _ = kill_process(Pid::from_child(&backup), Signal::CONT);
        }
        stderr += &format!("{line}\n");
    }
    assert!(backup.wait().unwrap().success() && stderr.contains("has changed its leader"), "{stderr}");
}

async fn back_up_during_leader_change(endpoint_flag: &str, addresses: ListedAddresses, kills_leader: bool) {
    let (mut node, mut group) = (TestNode::start(), group::TestGroup::start().await);
    try_put(&group.create_client(), "key", "value").await.unwrap();
    let store_id = group.members[0].read_store_id().unwrap().to_string();
    let [backup_path, restored_path] =
        ["backup", "restored"].map(|name| group.directory.path().join(name).display().to_string());
    let is_fleet = endpoint_flag == "--endpoints";
    let store_path = if is_fleet { format!("{backup_path}/cut-1/{store_id}") } else { backup_path.clone() };
    let endpoint = match addresses {
        ListedAddresses::Leader => group.members[group.wait_for_leader().await].get_endpoint(),
        ListedAddresses::EveryMember => group.get_endpoint(),
        ListedAddresses::TwoMembersAndOtherStore => [&group.members[0], &group.members[1], &node.process]
            .map(|process| process.get_endpoint())
            .join("+"),
    };
    let mut arguments = vec!["--backup-directory", &backup_path, endpoint_flag, &endpoint];
    arguments.extend(is_fleet.then_some("--hold-timeout=30s"));
    interrupt_backup(&store_path, &arguments, async {
        let leader_index = group.wait_for_leader().await;
        group.transfer_leadership((leader_index + 1) % 3).await;
        if kills_leader {
            group.wait_until_redundant().await;
            group.members[leader_index].kill().unwrap();
            try_put(&group.create_client(), "other", "value").await.unwrap();
        }
    })
    .await;

    let mut arguments =
        vec!["restore", "--backup-directory", &backup_path, "--data-directory", &restored_path];
    arguments.extend(["--accept-data-loss", "--store-id", &store_id].iter().take(if is_fleet {
        3
    } else {
        1
    }));
    run_xalog(&arguments).assert_success();
    node.process.kill().unwrap();
    node.process.data_directory = restored_path.into();
    assert_eq!(try_get(&node.crash_and_restart(), "key").await.unwrap().as_deref(), Some("value"));
}

/// A relay causes the outage, so that its length does not depend on the time that the node takes to start.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs root and strace"]
async fn a_backup_resumes_after_the_restart_of_a_single_node() {
    use std::time::{Duration, Instant};

    use tokio::net::{TcpListener, TcpStream};

    let (mut node, listener) = (TestNode::start(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    try_put(&node.create_client(), "key", "value").await.unwrap();
    let (endpoint, node_address) = (listener.local_addr().unwrap().to_string(), node.process.get_endpoint());
    let (end_sender, outage_end) = tokio::sync::watch::channel(Instant::now());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            if Instant::now() >= *outage_end.borrow()
                && let Ok(mut server) = TcpStream::connect(&node_address).await
            {
                tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server).await });
            }
        }
    });
    let path = node.directory.path().join("backup").display().to_string();
    interrupt_backup(&path, &["--backup-directory", &path, "--endpoint", &endpoint], async {
        node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
        end_sender.send_replace(Instant::now() + Duration::from_millis(300));
    })
    .await;
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn a_backup_resumes_on_the_next_leader() {
    back_up_during_leader_change("--endpoint", ListedAddresses::EveryMember, false).await;
    back_up_during_leader_change("--endpoint", ListedAddresses::Leader, false).await;
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn a_backup_resumes_although_an_address_of_its_endpoint_serves_another_store() {
    for endpoint_flag in ["--endpoint", "--endpoints"] {
        back_up_during_leader_change(endpoint_flag, ListedAddresses::TwoMembersAndOtherStore, false).await;
    }
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn a_fleet_backup_takes_another_cut_after_a_leader_change() {
    back_up_during_leader_change("--endpoints", ListedAddresses::EveryMember, false).await;
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn a_backup_resumes_after_the_only_member_that_it_names_has_stopped() {
    back_up_during_leader_change("--endpoint", ListedAddresses::Leader, true).await;
    back_up_during_leader_change("--endpoints", ListedAddresses::Leader, true).await;
}
