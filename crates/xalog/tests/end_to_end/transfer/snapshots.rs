//! An export is one snapshot, of a store or of a fleet.

use rustix::process::{Pid, Signal, kill_process};
use xalog_client::{Branch, Client};
use xalog_proto::{COORDINATOR_FORMAT_ID, StoreKey, Voter, Xid, encode_participant_list};

use super::*;

/// A snapshot's reads wait for this one-sync transaction, so it stops an export at `key`.
async fn prepare_blocker(client: &Client, key: &str) -> Branch {
    let point = client.get_store_info(Default::default()).await.unwrap().point.unwrap();
    let store = StoreKey::from_store_id(point.store_id[..].try_into().unwrap());
    let voter = Voter { store, incarnation: point.incarnation, synced_position: point.synced_position };
    let mut branch = Branch::new(client, Xid { format_id: COORDINATOR_FORMAT_ID, ..create_xid("blocker") });
    branch
        .execute_and_prepare(vec![operation::put(key, "new")], encode_participant_list([voter].into_iter()))
        .await
        .unwrap();
    branch
}

fn format_row(key: &str, value: &str) -> String {
    json!({ "key": key, "value": value }).to_string()
}

fn read_rows(path: impl AsRef<Path>) -> Vec<String> {
    sort_lines(&fs::read_to_string(path).unwrap())
}

/// Returns the blocker, the output path, and the sorted rows of the export's snapshot.
async fn start_blocked_export(node: &TestNode) -> (Branch, String, Vec<String>) {
    let (text, mut expected_rows) = generate_rows();
    node.run_command(&["import", &write_input(node, text)]).assert_success();
    let blocker = prepare_blocker(&node.create_client(), "row/015000x").await;
    expected_rows.insert(15_001, format_row("row/015000x", "new"));
    let output = get_path(node, "output.jsonl");
    node.run_command(&["export", &output, "--retry-timeout=0s"]).assert_failure(5, ":blocker:");
    for key in ["row/000000", "row/015001"] {
        try_put(&node.create_client(), key, "later").await.unwrap();
    }
    (blocker, output, expected_rows)
}

#[tokio::test]
async fn export_waits_at_a_key_in_doubt_and_resumes_its_snapshot_after_a_kill() {
    let node = TestNode::start();
    let (blocker, output, expected_rows) = start_blocked_export(&node).await;
    node.run_command(&["export", &output, "--prefix=row/01"]).assert_failure(2, "another --prefix");
    let mut child = spawn_command(&node, &["export", &output]);
    wait_for_retry(&mut child);
    child.kill().unwrap();
    child.wait().unwrap();
    assert!(!Path::new(&output).exists());
    let partial_path = format!("{output}.partial");
    fs::write(&partial_path, fs::read_to_string(&partial_path).unwrap() + "{\"key\":\"torn").unwrap();

    let mut child = spawn_command(&node, &["export", &output, "--connections", "3"]);
    wait_for_retry(&mut child);
    blocker.commit().await.unwrap();
    let summary = CommandResult::from(child.wait_with_output().unwrap()).parse_json();
    assert!(summary["resumed_row_count"].as_u64().unwrap() > 0);
    assert!(read_rows(&output) == expected_rows);
    assert_eq!(node.run_command(&["status", "--json"]).parse_json()[0]["snapshots"], 0);
}

#[tokio::test]
async fn export_starts_again_after_a_restart_has_ended_its_snapshot() {
    let mut node = TestNode::start();
    let (blocker, output, _) = start_blocked_export(&node).await;
    let mut child = spawn_command(&node, &["export", &output]);
    wait_for_retry(&mut child);
    let request = xalog_proto::CommitRequest { xid: Some(blocker.get_xid().clone()), ..Default::default() };
    node.crash_and_restart().commit(request).await.unwrap();
    CommandResult::from(child.wait_with_output().unwrap()).assert_failure(5, "SNAPSHOT_EXPIRED");

    let result = node.run_command(&["export", &output, "--json"]);
    assert!(result.stderr.contains("starting again in a new snapshot"), "{result:?}");
    assert_eq!(result.parse_json()["resumed_row_count"], 0);
    assert!(read_rows(&output) == scan_rows(&node));
}

#[tokio::test]
async fn fleet_export_has_whole_transactions_and_omits_an_undecided_one_only_on_request() {
    let nodes = [TestNode::start(), TestNode::start()];
    for client in nodes.each_ref().map(TestNode::create_client) {
        prepare_branch(&client, "half", vec![operation::put("invoice/1", "")]).await;
        prepare_branch(&client, "stalled", vec![operation::put("shipment/1", "")]).await;
    }
    nodes[0].create_client().commit(create_commit("half")).await.unwrap();
    let endpoints = nodes.each_ref().map(|node| node.process.get_endpoint()).join(",");
    let run_export =
        |name, flag| run_xalog(&["export", "--endpoints", &endpoints, flag, &get_path(&nodes[0], name)]);

    run_export("all", "--retry-timeout=0s").assert_failure(5, "1:stalled:");
    let result = run_export("all", "--last-committed");
    assert_eq!(result.stderr.matches("lacks the writes of a branch in doubt").count(), 2, "{result:?}");
    result.assert_success();
    run_export("invoices", "--prefix=invoice/").assert_success();
    run_export("invoices", "--prefix=invoice/").assert_failure(2, ".jsonl\" exists");
    for directory in ["all", "invoices"].map(|name| get_path(&nodes[0], name)) {
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
        for store_id in nodes.iter().map(|node| node.process.read_store_id().unwrap()) {
            assert_eq!(read_rows(format!("{directory}/{store_id}.jsonl")), [format_row("invoice/1", "")]);
        }
    }
}

#[tokio::test]
async fn changes_continues_a_fleet_export_without_the_branch_in_doubt_that_it_shows() {
    let nodes = [TestNode::start(), TestNode::start()];
    let clients = nodes.each_ref().map(TestNode::create_client);
    let add_to_total = |delta| vec![operation::increment("total", delta, None, None)];
    for client in &clients {
        prepare_branch(client, "half", add_to_total(10)).await;
    }
    clients[0].commit(create_commit("half")).await.unwrap();
    let endpoints = nodes.each_ref().map(|node| node.process.get_endpoint()).join(",");
    let summary = run_xalog(&["export", "--endpoints", &endpoints, "--json", &get_path(&nodes[0], "rows")])
        .parse_json();
    for name in ["before", "after"] {
        prepare_branch(&clients[1], name, add_to_total(1)).await;
    }
    for name in ["before", "half", "after"] {
        clients[1].commit(create_commit(name)).await.unwrap();
    }
    let mut position = summary["positions"][nodes[1].process.read_store_id().unwrap().to_string()].clone();
    for expected_total in [11_i64, 12] {
        let arguments = ["changes", "--from", position.as_str().unwrap(), "--limit=1", "--json"];
        let commit = nodes[1].run_command(&arguments).parse_json();
        assert_eq!(commit["changes"][0]["value"].as_str().unwrap().as_bytes(), expected_total.to_be_bytes());
        position = commit["position"].clone();
    }
}

#[tokio::test]
async fn get_and_scan_print_the_last_committed_rows_with_a_warning() {
    let node = TestNode::start();
    try_put(&node.create_client(), "key", "old").await.unwrap();
    prepare_branch(&node.create_client(), "stalled", vec![operation::put("key", "new")]).await;
    for subcommand in ["get", "scan"] {
        let result =
            node.run_command(&[subcommand, "key", "--last-committed", "--lock-timeout=0s", "--json"]);
        assert!(result.stderr.contains("undecided write"), "{result:?}");
        assert_eq!(result.parse_json(), json!({ "key": "key", "value": "old", "has_undecided_write": true }));
    }
}

/// The restart closes the connection at once. The node's keepalive timeout does so after a minute.
#[tokio::test]
async fn scan_continues_after_losing_its_connection_while_its_reader_pauses() {
    let (mut node, (text, expected_rows)) = (TestNode::start(), generate_rows());
    node.run_command(&["import", &write_input(&node, text)]).assert_success();
    let mut child = spawn_command(&node, &["scan"]);
    // The rest of the first page does not fit the pipe.
    std::io::Read::read_exact(child.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    try_get(&node.crash_and_restart(), "row/000000").await.unwrap();
    let output = CommandResult::from(child.wait_with_output().unwrap()).assert_success();
    assert!(sort_lines(&format!("{{{output}")) == expected_rows);
}

#[tokio::test]
async fn export_starts_while_branches_in_doubt_overlap() {
    let node = TestNode::start();
    let client = node.create_client();
    let prepare_booking = async |index: usize| {
        prepare_branch(&client, &index.to_string(), vec![operation::put(format!("booking/{index}"), "")])
            .await;
    };
    for index in 0..10 {
        prepare_booking(index).await;
    }
    let mut child = spawn_command(&node, &["export", &get_path(&node, "rows")]);
    // Each branch is in doubt for at least 500 ms.
    for index in 0.. {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        prepare_booking(index + 10).await;
        client.commit(create_commit(&index.to_string())).await.unwrap();
        if child.try_wait().unwrap().is_some() {
            break;
        }
    }
    CommandResult::from(child.wait_with_output().unwrap()).assert_success();
}

#[tokio::test]
async fn export_with_one_connection_refuses_to_resume_rows_in_another_order() {
    let node = TestNode::start();
    let (blocker, output, expected_rows) = start_blocked_export(&node).await;
    let ordered_output = get_path(&node, "ordered.jsonl");
    node.run_command(&["export", &ordered_output, "--connections=1", "--retry-timeout=0s"])
        .assert_failure(5, ":blocker:");
    blocker.commit().await.unwrap();
    node.run_command(&["export", &output, "--connections=1"]).assert_failure(2, "out of key order");
    node.run_command(&["export", &output]).assert_success();
    assert!(read_rows(&output) == expected_rows);
    let summary = node.run_command(&["export", &ordered_output, "--connections=1", "--json"]).parse_json();
    assert!(summary["resumed_row_count"].as_u64().unwrap() > 0);
    assert!(fs::read_to_string(ordered_output).unwrap().lines().is_sorted());
}

#[tokio::test]
async fn export_abandons_a_snapshot_that_refuses_a_key_for_its_whole_life() {
    let node = TestNode::start_with(&["--outcome-retention=1s"]);
    let client = node.create_client();
    for index in (0..5000).step_by(1000) {
        let operations = (index..index + 1000).map(|index| operation::put(format!("row/{index:04}"), ""));
        create_branch(&client, &index.to_string()).execute_and_commit(operations.collect()).await.unwrap();
    }
    prepare_branch(&client, "stalled", vec![operation::put("shipment", "")]).await;
    let output = get_path(&node, "rows");
    let run_export = || {
        node.run_command(&["export", &output, "--last-committed", "--connections=1", "--retry-timeout=0s"])
    };
    wait_until("a sibling's commit may have expired", async || {
        let _ = fs::remove_file(&output);
        run_export().stderr.contains("may have lost the evidence")
    })
    .await;
    client.commit(create_commit("stalled")).await.unwrap();
    run_export().assert_success();
    assert_eq!(read_rows(&output).len(), 5001);
}

#[tokio::test]
async fn changes_prints_the_position_of_a_quiet_prefix() {
    use std::io::{BufRead, BufReader};

    let node = TestNode::start();
    let client = node.create_client();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let mut child = spawn_command(&node, &["changes", "--prefix=tariff/"]);
    assert!(
        BufReader::new(child.stderr.as_mut().unwrap()).lines().any(|line| line.unwrap().contains("starting"))
    );
    try_put(&client, "other", "").await.unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let line = tokio::time::timeout(LONG_TIMEOUT, tokio::task::spawn_blocking(move || lines.next())).await;
    child.kill().unwrap();
    child.wait().unwrap();
    let object: Value = serde_json::from_str(&line.unwrap().unwrap().unwrap().unwrap()).unwrap();
    assert_eq!(object["changes"], json!([]));
    try_put(&client, "tariff/1", "").await.unwrap();
    let arguments = ["changes", "--from", object["position"].as_str().unwrap(), "--limit=1", "--json"];
    assert_eq!(node.run_command(&arguments).parse_json()["changes"][0]["key"], "tariff/1");
}

fn kill_export_at_call(node: &TestNode, path: &str, call_name: &str, call_path: &str) {
    let mut command = Command::new("strace");
    command.args([format!("--trace={call_name}"), format!("--inject={call_name}:error=EIO:signal=KILL")]);
    command.args(["--follow-forks", "--trace-path", call_path]);
    command.args([EXECUTABLE, "export", path, "--endpoint", &node.process.get_endpoint()]);
    assert_eq!(command.output().unwrap().status.code(), None);
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn an_export_that_is_killed_after_it_has_named_its_file_can_be_repeated() {
    let node = TestNode::start();
    try_put(&node.create_client(), "key", "value").await.unwrap();
    let [path, progress_path] = ["rows", "rows.partial.progress"].map(|name| get_path(&node, name));
    kill_export_at_call(&node, &path, "/unlink", &progress_path);
    let read_rows = || fs::read_to_string(&path).unwrap();
    assert_eq!(read_rows().trim_end(), format_row("key", "value"));

    node.run_command(&["export", &path, "--prefix=other"]).assert_failure(2, "it is complete");
    assert!(Path::new(&path).exists());
    node.run_command(&["export", &path]).assert_success();
    assert_eq!(read_rows().trim_end(), format_row("key", "value"));
    assert!(!Path::new(&progress_path).exists());
    node.run_command(&["export", &path]).assert_failure(2, "it is complete");
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn a_second_export_does_not_rename_the_published_file_of_a_running_one() {
    let node = TestNode::start();
    try_put(&node.create_client(), "key", "value").await.unwrap();
    let [path, progress_path] = ["rows", "rows.partial.progress"].map(|name| get_path(&node, name));
    kill_export_at_call(&node, &path, "/unlink", &progress_path);
    // A run that is about to delete its progress file still has this lock.
    let file = fs::File::open(&path).unwrap();
    file.lock().unwrap();
    let output = node.run_command(&["export", &path]);
    assert_eq!(read_rows(&path), [format_row("key", "value")]);
    output.assert_failure(1, "another export is writing");
}

#[tokio::test]
#[ignore = "needs root and strace"]
async fn an_export_that_is_delayed_before_its_lock_leaves_the_file_that_another_has_published() {
    let node = TestNode::start();
    try_put(&node.create_client(), "key", "value").await.unwrap();
    let [path, partial_path, trace_path] =
        ["rows", "rows.partial", "trace"].map(|name| get_path(&node, name));
    kill_export_at_call(&node, &path, "write", &partial_path);
    let mut command = Command::new("strace");
    command.args(["--daemonize", "--follow-forks", "--trace=/open", "--inject=/open:signal=STOP:when=1"]);
    command.args(["--output", &trace_path, "--trace-path", &partial_path, EXECUTABLE, "export", &path]);
    command.args(["--endpoint", &node.process.get_endpoint()]);
    let delayed_export = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let is_stopped = async || fs::read_to_string(&trace_path).is_ok_and(|trace| trace.contains("stopped by"));
    wait_until("the delayed export has opened its file", is_stopped).await;
    node.run_command(&["export", &path]).assert_success();
    kill_process(Pid::from_child(&delayed_export), Signal::CONT).unwrap();
    let output = delayed_export.wait_with_output().unwrap();
    assert_eq!(read_rows(&path), [format_row("key", "value")]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("renamed or deleted"), "{output:?}");
}
