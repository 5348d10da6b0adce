//! Mirrors, as an operator uses them. The simulation and `xalog chaos` cover the interleavings.

#[path = "mirror/split_brain.rs"]
mod split_brain;
mod support;

use std::{
    fs,
    net::{TcpListener, TcpStream},
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use support::{failing_link::*, *};
use tokio::time::timeout;
use xalog_client::{Client, ClientOptions, operation};
use xalog_harness::cluster::{ClusterOptions, LocalCluster, LocalNode};
use xalog_log::{Manifest, metadata_file};
use xalog_platform::file_system::OsFileSystem;
use xalog_proto::{RollbackCondition, RollbackRequest};
use xalog_replication::{
    grpc::GrpcTransport,
    protocol::{Link, Request, Transport},
};

/// For what must not happen. A slow machine only makes the test weaker.
const SHORT_TIMEOUT: Duration = Duration::from_millis(700);
const RISK_FLAG: &str = "--accept-split-brain-risk";

/// Nodes 1 and up are stopped, and their directories and mirrors are unused spares.
fn start_cluster(node_count: usize, mirror_count: usize) -> (TestNode, Vec<LocalNode>) {
    let directory = create_directory();
    let mut options = ClusterOptions::new(EXECUTABLE, directory.path(), node_count);
    (options.mirror_count, options.serve_arguments) = (mirror_count, vec!["--segment-size=64KiB".into()]);
    let mut nodes = LocalCluster::start(&options).unwrap().nodes;
    for spare in &mut nodes[1..] {
        spare.kill().unwrap();
        fs::remove_dir_all(&spare.data_directory).unwrap();
        spare.mirrors.iter_mut().for_each(empty_directory);
    }
    (TestNode { process: nodes.remove(0), directory }, nodes)
}

fn empty_directory(process: &mut LocalNode) {
    process.kill().unwrap();
    fs::remove_dir_all(&process.data_directory).unwrap();
}

fn connect(process: &LocalNode) -> Client {
    Client::new(&process.get_endpoint(), build_client_options()).unwrap()
}

fn run_on_directory(arguments: &[&str], directory: &Path) -> CommandResult {
    run_xalog(&[arguments, &["--data-directory", directory.to_str().unwrap()]].concat())
}

async fn wait_for_states(node: &TestNode, expected_states: &[&str]) {
    let has_states = async || {
        let listing = node.run_command(&["mirrors", "--json"]).assert_success();
        let parse_state =
            |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["state"].to_string();
        let mut states: Vec<String> =
            listing.lines().map(|line| parse_state(line).replace('"', "")).collect();
        states.sort();
        states == expected_states
    };
    wait_until(&format!("the mirrors are {expected_states:?}"), has_states).await;
}

/// Leaves a row, a branch in doubt and an outcome.
async fn fill_store(client: &Client) {
    try_put(client, "row", "value").await.unwrap();
    prepare_branch(client, "in-doubt", vec![operation::put("locked", "pending")]).await;
    prepare_branch(client, "decided", vec![operation::put("other", "value")]).await;
    client.commit(create_commit("decided")).await.unwrap();
}

/// The first call, with `UnlessVoted`, fences the branch.
async fn assert_fenced(client: &Client, condition: RollbackCondition) {
    let request = RollbackRequest {
        xid: Some(create_xid("in-doubt")),
        condition: condition.into(),
        ..Default::default()
    };
    assert_refused(client.rollback(request).await, xalog_proto::ErrorCode::InvalidState);
}

async fn check_store(client: &Client) {
    assert_eq!(try_get(client, "row").await.unwrap().as_deref(), Some("value"));
    assert_eq!(list_in_doubt(client).await, ["in-doubt"]);
    assert_refused(try_get(client, "locked").await, xalog_proto::ErrorCode::LockConflict);
    client.commit(create_commit("decided")).await.unwrap();
}

#[tokio::test]
async fn an_empty_directory_recovers_the_store_and_all_mirrors_from_one_address() {
    let (mut node, _) = start_cluster(1, 2);
    wait_for_states(&node, &["counting", "counting"]).await;
    // Only the second mirror gets the records, and the replacement is told only of the first.
    node.process.mirrors[0].kill().unwrap();
    fill_store(&node.create_client()).await;
    empty_directory(&mut node.process);
    node.process.mirrors[0].start().unwrap();
    node.process.serve_arguments.pop();
    check_store(&node.crash_and_restart()).await;
    wait_for_states(&node, &["counting", "counting"]).await;
}

#[tokio::test]
async fn a_store_waits_for_its_mirror_without_the_flag_until_it_is_dropped() {
    let (mut node, _) = start_cluster(1, 1);
    let (client, address) = (node.create_client(), node.process.mirrors[0].get_endpoint());
    fill_store(&client).await;
    node.process.mirrors[0].kill().unwrap();
    assert!(timeout(SHORT_TIMEOUT, try_put(&client, "key", "value")).await.is_err());
    assert!(timeout(SHORT_TIMEOUT, client.recover_all()).await.is_err());

    node.process.serve_arguments.clear();
    let client = node.crash_and_restart();
    wait_for_states(&node, &["awaited"]).await;
    assert!(timeout(SHORT_TIMEOUT, client.wait_until_ready(LONG_TIMEOUT)).await.is_err());
    node.run_command(&["drop-mirror", &address]).assert_failure(4, RISK_FLAG);
    node.run_command(&["drop-mirror", &address, RISK_FLAG]).assert_success();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    check_store(&client).await;
    check_store(&node.crash_and_restart()).await;
    assert_eq!(node.run_command(&["mirrors"]).assert_success(), "no mirrors\n");
}

#[tokio::test]
async fn a_paused_mirror_with_an_append_in_flight_becomes_unreachable_until_it_resumes() {
    let (node, _) = start_cluster(1, 1);
    wait_for_states(&node, &["counting"]).await;
    node.process.mirrors[0].pause().unwrap();
    let client = node.create_client();
    let put = tokio::spawn(async move { try_put(&client, "key", "value").await });
    wait_for_states(&node, &["unreachable"]).await;
    assert!(!put.is_finished());
    node.process.mirrors[0].resume().unwrap();
    put.await.unwrap().unwrap();
}

#[tokio::test]
async fn an_append_connection_to_a_server_with_only_grpc_fails_with_a_hint_at_the_version() {
    let node = TestNode::start();
    let transport = GrpcTransport(ClientOptions { connect_timeout: LONG_TIMEOUT, ..build_client_options() });
    let result = transport.connect(&node.process.get_endpoint()).unwrap().open_stream().await;
    assert!(result.err().unwrap().to_string().contains("earlier version"));
}

#[tokio::test]
async fn a_mirror_is_dropped_from_a_stopped_node() {
    let (mut node, _) = start_cluster(1, 1);
    fill_store(&node.create_client()).await;
    node.process.kill().unwrap();
    node.process.serve_arguments.clear();
    empty_directory(&mut node.process.mirrors[0]);
    let address = node.process.mirrors[0].get_endpoint();
    run_on_directory(&["drop-mirror", &address], &node.process.data_directory).assert_failure(4, RISK_FLAG);
    let drop_mirror = |store_id: &str| {
        run_on_directory(
            &["drop-mirror", &address, RISK_FLAG, "--store-id", store_id],
            &node.process.data_directory,
        )
    };
    drop_mirror(&"0".repeat(32)).assert_failure(8, "but --store-id is");
    drop_mirror(&node.process.read_store_id().unwrap().to_string()).assert_success();
    check_store(&node.crash_and_restart()).await;
    assert_eq!(node.run_command(&["mirrors"]).assert_success(), "no mirrors\n");
}

#[tokio::test]
async fn a_mirror_at_a_new_address_is_recognized_by_its_directory() {
    let (mut node, mut spares) = start_cluster(2, 1);
    fill_store(&node.create_client()).await;
    node.process.mirrors[0].kill().unwrap();
    spares[0].mirrors[0].data_directory = node.process.mirrors[0].data_directory.clone();
    spares[0].mirrors[0].start().unwrap();
    node.process.serve_arguments.pop();
    node.process.serve_arguments.extend(spares[0].serve_arguments.pop());
    let client = node.crash_and_restart();
    wait_for_states(&node, &["counting"]).await;
    try_put(&client, "last", "value").await.unwrap();

    empty_directory(&mut node.process);
    let client = node.crash_and_restart();
    check_store(&client).await;
    assert!(try_get(&client, "last").await.unwrap().is_some());
}

#[tokio::test]
async fn a_replaced_node_that_is_started_again_takes_the_store_back_with_its_successors_writes() {
    let (mut node, mut spares) = start_cluster(2, 1);
    fill_store(&node.create_client()).await;
    node.process.kill().unwrap();
    spares[0].serve_arguments = node.process.serve_arguments.clone();
    spares[0].start().unwrap();
    let successor_client = connect(&spares[0]);
    try_put(&successor_client, "last", "value").await.unwrap();

    let client = node.crash_and_restart();
    check_store(&client).await;
    assert!(try_get(&client, "last").await.unwrap().is_some());
    assert_eq!(spares[0].wait_for_exit().unwrap().code(), Some(8));
}

#[tokio::test]
async fn a_replaced_node_that_wakes_answers_nothing_and_exits_for_good() {
    let (mut node, mut spares) = start_cluster(2, 1);
    let old_client = node.create_client();
    fill_store(&old_client).await;
    node.process.pause().unwrap();
    spares[0].serve_arguments = node.process.serve_arguments.clone();
    spares[0].start().unwrap();
    let client = connect(&spares[0]);
    check_store(&client).await;
    try_put(&client, "row", "newer").await.unwrap();

    let old_client = old_client.with_request_timeout(Duration::from_secs(3));
    let (read, listing) =
        (old_client.read(create_get("row", Duration::ZERO)), old_client.recover(Default::default()));
    let commit = old_client.commit(create_commit("in-doubt"));
    node.process.resume().unwrap();
    assert!(read.await.is_err() && listing.await.is_err() && commit.await.is_err());
    assert_eq!(node.process.wait_for_exit().unwrap().code(), Some(8));
    assert!(node.process.read_log_tail().contains("another node has replaced this one"));
    assert_eq!(list_in_doubt(&client).await, ["in-doubt"]);
}

#[tokio::test]
async fn add_mirror_returns_if_every_snapshot_fails() {
    let (node, mut spares) = start_cluster(2, 1);
    try_put(&node.create_client(), "row", vec![1; 2 * MAX_FORWARDED_BYTES]).await.unwrap();
    let mirror = &mut spares[0].mirrors[0];
    mirror.start().unwrap();
    let (address, endpoint) = (start_failing_link(mirror.get_endpoint()).await, node.process.get_endpoint());
    assert_command_reports_failing_copy(&["add-mirror", &address, "--endpoint", &endpoint]).await;
}

#[tokio::test]
async fn a_mirror_is_added_to_a_running_node_and_later_promoted_without_a_rebuild() {
    let (mut node, mut spares) = start_cluster(2, 1);
    wait_for_states(&node, &["counting"]).await;
    let (old_address, mirror) = (node.process.mirrors[0].get_endpoint(), &mut spares[0].mirrors[0]);
    let client = node.create_client();
    fill_store(&client).await;
    node.run_command(&["checkpoint"]).assert_success();
    node.run_command(&["add-mirror", &mirror.get_endpoint()]).assert_failure(4, "Connection refused");
    run_on_directory(&["init", "--mirror"], &mirror.data_directory).assert_success();
    mirror.start().unwrap();
    node.run_command(&["add-mirror", &mirror.get_endpoint()]).assert_success();
    node.run_command(&["drop-mirror", &old_address]).assert_success();
    try_put(&client, "last", "value").await.unwrap();
    assert_fenced(&client, RollbackCondition::UnlessVoted).await;
    empty_directory(&mut node.process);

    let directory = mirror.data_directory.clone();
    run_on_directory(&["promote"], &directory).assert_failure(1, "in use");
    mirror.kill().unwrap();
    run_on_directory(&["serve", "--listen=127.0.0.1:0"], &directory).assert_failure(4, "xalog promote");
    run_on_directory(&["promote"], &directory).assert_success();
    (node.process.data_directory, node.process.serve_arguments) = (directory, Vec::new());
    let client = node.crash_and_restart();
    check_store(&client).await;
    assert!(try_get(&client, "last").await.unwrap().is_some());
    assert_fenced(&client, RollbackCondition::UnlessFenced).await;
    assert!(node.process.read_log_tail().lines().last().unwrap().contains("was_rebuilt=false"));
}

#[tokio::test]
async fn a_lost_node_is_not_replaced_from_a_lagging_mirror_while_the_other_is_empty() {
    let (mut node, _) = start_cluster(1, 2);
    wait_for_states(&node, &["counting", "counting"]).await;
    node.process.mirrors[0].kill().unwrap();
    fill_store(&node.create_client()).await;
    empty_directory(&mut node.process);
    empty_directory(&mut node.process.mirrors[1]);
    node.process.mirrors.iter_mut().for_each(|mirror| mirror.start().unwrap());
    let client = node.crash_and_restart();
    wait_for_states(&node, &["awaited"]).await;
    assert!(timeout(SHORT_TIMEOUT, client.wait_until_ready(LONG_TIMEOUT)).await.is_err());

    empty_directory(&mut node.process.mirrors[0]);
    node.process.kill().unwrap();
    node.process.mirrors[0].start().unwrap();
    assert!(node.process.start().unwrap_err().to_string().contains("no mirror has a complete copy"));
}

#[tokio::test]
async fn a_new_store_never_overwrites_the_mirror_of_another() {
    let (mut node, _) = start_cluster(1, 1);
    fill_store(&node.create_client()).await;
    empty_directory(&mut node.process);
    node.process.create_store().unwrap();
    let store_id_argument = node.process.serve_arguments.remove(0);
    assert!(node.process.start().unwrap_err().to_string().contains("belongs to store"));
    node.process.serve_arguments.push(store_id_argument);
    empty_directory(&mut node.process);
    check_store(&node.crash_and_restart()).await;
    run_on_directory(&["mirror", "--listen=127.0.0.1:0"], &node.process.data_directory)
        .assert_failure(1, "in use");
    node.process.kill().unwrap();
    run_on_directory(&["mirror", "--listen=127.0.0.1:0"], &node.process.data_directory)
        .assert_failure(4, "a node's store");
}

#[tokio::test]
async fn a_damaged_value_is_repaired_by_the_read_that_finds_it() {
    let (node, _) = start_cluster(1, 1);
    let client = node.create_client();
    try_put(&client, "key", "a recognizable value").await.unwrap();
    let path = node.process.data_directory.join("log/head-000000000000.segment");
    let offset = find_value_offset(&path).unwrap();
    damage_file(&path, offset);
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("a recognizable value"));
    assert_eq!(find_value_offset(&path), Some(offset));
}

#[tokio::test]
async fn a_damaged_index_table_is_taken_from_the_mirror_whose_copy_is_intact() {
    let (node, _) = start_cluster(1, 2);
    let client = node.create_client();
    try_put(&client, "key", "value").await.unwrap();
    node.run_command(&["clean"]).assert_success();
    let get_path = |process: &LocalNode| process.data_directory.join("index/00000001.table");
    let is_mirrored = async || node.process.mirrors.iter().all(|mirror| get_path(mirror).exists());
    wait_until("the mirrors have the table", is_mirrored).await;
    let first_mirror = node.process.mirrors.iter().min_by_key(|mirror| mirror.get_endpoint()).unwrap();
    [&node.process, first_mirror].into_iter().for_each(|process| damage_file(&get_path(process), 0));
    assert_refused(try_get(&client, "key").await, xalog_proto::ErrorCode::Overloaded);
    let read_log = || fs::read_to_string(&node.process.log_path).unwrap();
    wait_until("the table is restored", async || read_log().contains("restored a damaged index table")).await;
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("value"));
    assert!(read_log().contains("cannot restore an index table") && !read_log().contains("from the log"));
}

#[tokio::test]
async fn a_mirror_without_its_index_directory_confirms_batches() {
    let (mut node, _) = start_cluster(1, 1);
    let client = node.create_client();
    try_put(&client, "first", "value").await.unwrap();
    let mirror = &mut node.process.mirrors[0];
    mirror.kill().unwrap();
    fs::remove_dir_all(mirror.data_directory.join("index")).unwrap();
    mirror.start().unwrap();
    timeout(LONG_TIMEOUT, try_put(&client, "second", "value")).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_mirror_keeps_its_index_when_the_node_loses_a_table() {
    let (mut node, _) = start_cluster(1, 1);
    let [node_index, mirror_index] =
        [&node.process, &node.process.mirrors[0]].map(|process| process.data_directory.join("index"));
    let read_checkpoint = |directory: &Path| fs::read(directory.join("checkpoint")).ok();
    for key in ["first", "second"] {
        try_put(&node.create_client(), key, "value").await.unwrap();
        if key == "second" {
            fs::remove_file(node_index.join("00000001.table")).unwrap();
        }
        node.run_command(&["checkpoint"]).assert_success();
        let is_mirrored = async || read_checkpoint(&mirror_index) == read_checkpoint(&node_index);
        wait_until("the mirror has the node's checkpoint", is_mirrored).await;
    }
    let client = node.crash_and_restart();
    let read_log = || fs::read_to_string(&node.process.log_path).unwrap();
    wait_until("the table is restored", async || read_log().contains("restored a damaged index table")).await;
    assert_eq!(try_get(&client, "first").await.unwrap().as_deref(), Some("value"));
}

#[tokio::test]
async fn a_prepared_increment_survives_a_rebuild_that_finds_its_counter_damaged() {
    let (mut node, _) = start_cluster(1, 1);
    let (client, value) = (node.create_client(), *b"counter1");
    let create_increment = |delta| vec![operation::increment("key", delta, None, None)];
    try_put(&client, "key", "counter0").await.unwrap();
    prepare_branch(&client, "in-doubt", create_increment(5)).await;
    create_branch(&client, "later").execute_and_commit(create_increment(1)).await.unwrap();
    // Damage to the last batch would count as a torn write.
    try_put(&client, "other", "").await.unwrap();
    node.process.kill().unwrap();
    let path = node.process.data_directory.join("log/head-000000000000.segment");
    damage_file(&path, fs::read(&path).unwrap().windows(8).position(|bytes| bytes == value).unwrap());
    fs::remove_dir_all(node.process.data_directory.join("index")).unwrap();
    let client = node.crash_and_restart();
    client.commit(create_commit("in-doubt")).await.unwrap();
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("counter6"));
}

fn find_value_offset(path: &Path) -> Option<usize> {
    fs::read(path).ok()?.windows(12).position(|bytes| bytes == b"recognizable")
}

/// Has the cleaner move the value of "key". Returns the node's sealed segments that hold it, once the
/// first mirror has them too.
async fn seal_value(node: &TestNode) -> Vec<PathBuf> {
    let client = node.create_client();
    try_put(&client, "key", "a recognizable value").await.unwrap();
    for _ in 0..40 {
        try_put(&client, "overwritten", vec![7; 20_000]).await.unwrap();
    }
    node.run_command(&["clean"]).assert_success();
    // Unlisted files, which wait to be recycled, may hold the value too.
    let list_sealed_segments = |process: &LocalNode| {
        let path = process.data_directory.join("log/manifest");
        let manifest: Manifest = metadata_file::read(&OsFileSystem, &path).unwrap().unwrap();
        manifest.segments.into_keys().filter(|segment| !segment.is_head()).collect::<Vec<_>>()
    };
    let is_mirrored =
        async || list_sealed_segments(&node.process) == list_sealed_segments(&node.process.mirrors[0]);
    wait_until("both manifests list the same sealed segments", is_mirrored).await;
    let get_path = |segment| node.process.data_directory.join(format!("log/{segment}"));
    let mut paths: Vec<_> = list_sealed_segments(&node.process).into_iter().map(get_path).collect();
    paths.retain(|path| find_value_offset(path).is_some());
    assert!(!paths.is_empty());
    paths
}

fn damage_file(path: &Path, offset: usize) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"????", offset as u64).unwrap();
}

#[tokio::test]
async fn a_sealed_segment_with_only_a_damaged_header_is_repaired() {
    let (node, mut spares) = start_cluster(2, 1);
    let paths = seal_value(&node).await;
    let read_files = || paths.iter().map(|path| fs::read(path).unwrap()).collect::<Vec<_>>();
    let expected_contents = read_files();
    paths.iter().for_each(|path| damage_file(path, 0));

    // A read does not use the header, but a new mirror verifies it.
    let new_mirror = &mut spares[0].mirrors[0];
    new_mirror.start().unwrap();
    // Unlike the command, the request does not wait for the mirror to count.
    let peer = GrpcTransport(build_client_options()).connect(&node.process.get_endpoint()).unwrap();
    let request = Request::AddMirror { address: new_mirror.get_endpoint() };
    Link::new(peer, 0).call_for_mirrors(request).await.unwrap();
    wait_for_states(&node, &["counting", "counting"]).await;
    assert!(read_files() == expected_contents);
}

#[tokio::test]
async fn a_sealed_segment_without_a_header_is_not_overwritten_with_other_bytes() {
    let (node, _) = start_cluster(1, 1);
    let paths = seal_value(&node).await;
    // To the node, this is also what a mirror's segment from another incarnation looks like.
    for path in &paths {
        damage_file(path, find_value_offset(path).unwrap());
        damage_file(path, 0);
    }
    assert_refused(try_get(&node.create_client(), "key").await, xalog_proto::ErrorCode::DataCorrupted);
    assert!(paths.iter().all(|path| fs::read(path).unwrap().starts_with(b"????")));
}

#[tokio::test]
async fn a_segment_that_a_running_node_cannot_repair_is_replaced_at_a_start_without_it() {
    let (mut node, _) = start_cluster(1, 1);
    let paths = seal_value(&node).await;
    for path in &paths {
        damage_file(path, find_value_offset(path).unwrap());
        damage_file(path, 0);
    }
    assert_refused(try_get(&node.create_client(), "key").await, xalog_proto::ErrorCode::DataCorrupted);
    assert!(node.process.read_log_tail().contains("move the segment out of log/"));
    node.process.kill().unwrap();
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    let client = node.crash_and_restart();
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("a recognizable value"));
}

#[tokio::test]
async fn a_repair_that_cannot_read_a_sealed_segment_logs_the_read_error() {
    let (node, _) = start_cluster(1, 1);
    let paths = seal_value(&node).await;
    paths.iter().for_each(|path| fs::write(path, "").unwrap());
    assert_refused(try_get(&node.create_client(), "key").await, xalog_proto::ErrorCode::DataCorrupted);
    let log_tail = node.process.read_log_tail();
    let is_report = |line: &str| line.contains("cannot repair") && line.contains("at offset 40");
    assert!(log_tail.lines().any(is_report), "{log_tail}");
    assert!(paths.iter().all(|path| fs::read(path).unwrap().is_empty()));
}

fn damage_manifest(process: &LocalNode) {
    fs::write(process.data_directory.join("log/manifest"), "damaged").unwrap();
}

#[tokio::test]
async fn a_damaged_node_whose_last_batches_no_mirror_confirmed_is_repaired() {
    let (mut node, _) = start_cluster(1, 1);
    let client = node.create_client();
    fill_store(&client).await;
    node.process.mirrors[0].kill().unwrap();
    for index in 0..2 * xalog_log::MAX_UNCONFIRMED_BATCH_COUNT {
        let key = format!("unconfirmed-{index}");
        assert!(timeout(Duration::from_millis(10), try_put(&client, &key, "value")).await.is_err());
    }
    drop(client);
    node.process.kill().unwrap();
    damage_manifest(&node.process);
    node.process.mirrors[0].start().unwrap();
    check_store(&node.crash_and_restart()).await;
}

#[tokio::test]
async fn a_damaged_node_is_not_overwritten_from_a_mirror_that_was_rolled_back() {
    // The marker of a clean stop shows that one lost batch was confirmed. Without it, only their number does.
    for (batch_count, stops_cleanly) in [(1, true), (xalog_log::MAX_UNCONFIRMED_BATCH_COUNT + 1, false)] {
        let (mut node, _) = start_cluster(1, 1);
        let (client, old_directory) = (node.create_client(), node.directory.path().join("old-mirror"));
        fill_store(&client).await;
        let mirror = &mut node.process.mirrors[0];
        mirror.kill().unwrap();
        let status = Command::new("cp").arg("-a").args([&mirror.data_directory, &old_directory]).status();
        assert!(status.unwrap().success());
        mirror.start().unwrap();
        for _ in 0..batch_count {
            try_put(&client, "row", "newer").await.unwrap();
        }
        if stops_cleanly {
            assert!(node.process.stop().unwrap().success());
        }
        node.process.kill().unwrap();
        damage_manifest(&node.process);
        let mirror = &mut node.process.mirrors[0];
        mirror.kill().unwrap();
        mirror.data_directory = old_directory;
        mirror.start().unwrap();
        assert!(node.process.start().unwrap_err().to_string().contains("may have been acknowledged"));
    }
}

#[tokio::test]
async fn connections_cannot_take_the_file_descriptors_that_a_mirror_needs() {
    let (mut node, _) = start_cluster(1, 1);
    let script_path = node.directory.path().join("xalog-with-few-descriptors");
    fs::write(&script_path, format!("#!/bin/sh\nulimit -n 256\nexec '{EXECUTABLE}' \"$@\"\n")).unwrap();
    fs::set_permissions(&script_path, PermissionsExt::from_mode(0o755)).unwrap();
    let metrics_address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let (client, mirror) = (node.create_client(), &mut node.process.mirrors[0]);
    mirror.executable = script_path;
    mirror.serve_arguments.push(format!("--metrics-listen={metrics_address}"));
    mirror.restart().unwrap();
    fill_store(&client).await;

    let addresses = [metrics_address, mirror.get_endpoint()];
    let open_sockets = |address| (0..300).map(move |_| TcpStream::connect(address).unwrap());
    let sockets: Vec<_> = addresses.iter().flat_map(open_sockets).collect();
    // Each of these fills a segment, so the mirror has to open files.
    for _ in 0..20 {
        timeout(LONG_TIMEOUT, try_put(&client, "key", vec![7; 60_000])).await.unwrap().unwrap();
    }
    drop(sockets);
    mirror.check_process().unwrap();
    check_store(&client).await;
}

#[tokio::test]
async fn a_node_without_a_free_file_descriptor_survives_its_first_add_mirror() {
    let (mut node, (_cluster_owner, mut spares)) = (TestNode::start(), start_cluster(2, 1));
    let (client, mirror) = (node.create_client(), &mut spares[0].mirrors[0]);
    mirror.start().unwrap();
    fill_store(&client).await;
    let peer = GrpcTransport(build_client_options()).connect(&node.process.get_endpoint()).unwrap();
    let link = Link::new(peer, 0);
    link.call_for_mirrors(Request::ListMirrors).await.unwrap();

    let process_id = Pid::from_raw(node.process.get_process_id().unwrap() as i32);
    let zero_limit = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
    let old_limit = prlimit(process_id, Resource::Nofile, zero_limit).unwrap();
    let result = link.call_for_mirrors(Request::AddMirror { address: mirror.get_endpoint() }).await;
    let error = result.unwrap_err().to_string();
    assert!(error.contains("Too many open files"), "{error}: {}", node.process.read_log_tail());
    prlimit(process_id, Resource::Nofile, old_limit).unwrap();
    node.run_command(&["add-mirror", &mirror.get_endpoint()]).assert_success();
    wait_for_states(&node, &["counting"]).await;
    node.process.check_process().unwrap();
    check_store(&client).await;
}

#[tokio::test]
async fn a_mirror_frees_what_its_node_has_cleaned() {
    let (node, _) = start_cluster(1, 1);
    let client = node.create_client();
    for _ in 0..400 {
        try_put(&client, "key", vec![7; 20_000]).await.unwrap();
    }
    node.run_command(&["clean"]).assert_success();
    let directory = node.process.mirrors[0].data_directory.join("log");
    let measure_log = || {
        fs::read_dir(&directory)
            .unwrap()
            .filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()))
            .sum::<u64>()
    };
    wait_until("the mirror holds a tenth of the 8 MB written", async || measure_log() < 800_000).await;
}

#[test]
fn a_mirror_listens_beyond_loopback_only_with_tls_or_permission() {
    let directory = create_directory();
    run_on_directory(&["mirror", "--listen=0.0.0.0:0"], directory.path())
        .assert_failure(2, "--allow-insecure");
    run_on_directory(&["serve", "--mirror=no-port"], directory.path()).assert_failure(2, "HOST:PORT");
}

#[test]
fn a_short_chaos_run_with_lost_disks_breaks_no_promise() {
    let faults = "--faults=disk-loss,old-disk,corruption,promotion,mirror-disk-loss,mirror-kill,mirror-pause";
    let directory = create_directory();
    let arguments =
        ["chaos", "--mirrors=2", "--nodes=2", "--fault-count=7", "--seed=1", faults, "--directory"];
    run_xalog(&[&arguments[..], &[directory.path().to_str().unwrap()]].concat()).assert_success();
}
