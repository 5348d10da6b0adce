//! An archive belongs to one fleet and one history, and a time is restorable only if its stores belong together.

use std::{fs, path::Path};

use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
};
use xalog_archive::{Round, RoundChecks};
use xalog_client::operation::put;
use xalog_harness::power_loss::{FileSystemType, PowerLossVolume};
use xalog_log::StoreId;

use super::fixture::*;
use crate::support::{group::TestGroup, *};

const PRUNING_ARGUMENTS: [&str; 4] = ["--retention", "1s", "--base-interval", "1s"];

fn list_endpoints(nodes: &[TestNode]) -> Vec<String> {
    nodes.iter().map(|node| node.process.get_endpoint()).collect()
}

fn get_store_id(node: &TestNode) -> StoreId {
    node.process.read_store_id().unwrap()
}

fn run_fleet_check(nodes: &[TestNode], arguments: &[&str]) -> CommandResult {
    run_xalog(&[&["status", "--endpoints", &list_endpoints(nodes).join(",")], arguments].concat())
}

async fn commit_booking(nodes: &[TestNode], name: &str) {
    for node in nodes {
        prepare_branch(&node.create_client(), name, vec![put(name, "")]).await;
    }
    for node in nodes {
        node.create_client().commit(create_commit(name)).await.unwrap();
    }
}

/// Serves the directory `name`, and keeps the previous one.
async fn serve_directory(node: &mut TestNode, name: &str) {
    node.process.kill().unwrap();
    node.process.data_directory = node.directory.path().join(name);
    node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
}

/// Serves the store's part of the last plan at its address.
async fn replace_store(archive: &TestArchive, node: &mut TestNode, name: &str) {
    let arguments = ["--store-id", &get_store_id(node).to_string(), "--accept-data-loss"];
    archive.run_restore(&node.directory.path().join(name), &arguments).assert_success();
    serve_directory(node, name).await;
}

impl TestArchive {
    async fn read_last_round(&self) -> Round {
        let reader = self.open_reader();
        reader.read_round(*reader.find_round_numbers().await.unwrap().end()).await.unwrap()
    }

    /// Returns the last `--accept-history-change` that the log names.
    fn read_advised_flag(&self) -> String {
        let log = self.read_log();
        let (_, suffix) = log.rsplit_once("--accept-history-change ").unwrap();
        format!("--accept-history-change={}", suffix.split_whitespace().next().unwrap())
    }

    async fn plan_present(&self) {
        self.run_plan(self.wait_for_restore_point().await.round.unix_time_ms).assert_success();
    }

    /// Returns the keys of each store at the latest restorable time.
    async fn list_latest_keys(&self, nodes: &[TestNode]) -> Vec<String> {
        let (point, mut keys) = (self.open_reader().find_latest_point().await.unwrap().unwrap(), Vec::new());
        for node in nodes {
            let rows = self.replay_store(point.round.unix_time_ms, get_store_id(node)).await;
            keys.push(Vec::from_iter(rows.into_keys().map(|key| String::from_utf8(key).unwrap())).join(" "));
        }
        keys
    }

    /// Waits for `message`, and for rounds after it, none of which may be complete.
    async fn assert_rounds_are_incomplete(&self, message: &str) {
        self.wait_for_message(message).await;
        let first_number = self.read_last_round().await.number + 1;
        wait_until("there are later rounds", async || {
            self.read_last_round().await.number > first_number + 10
        })
        .await;
        let round = self.read_last_round().await;
        assert!(!round.is_complete && round.previous_complete_number < first_number, "{round:?}");
    }

    async fn assert_archiver_is_refused(&self, endpoints: &[String], message: &str) {
        let (mut archiver, mut status) = (self.start_archiver(endpoints, &PRUNING_ARGUMENTS), None);
        wait_until("the archiver exits", async || {
            status = archiver.0.try_wait().unwrap();
            status.is_some()
        })
        .await;
        assert!(status.unwrap().code() == Some(2) && self.read_log().contains(message), "{status:?}");
    }
}

#[tokio::test]
async fn an_archiver_of_another_fleet_or_of_a_copy_changes_nothing() {
    let (nodes, other_nodes, archive) = ([TestNode::start()], [TestNode::start()], TestArchive::create());
    let archiver = archive.start_archiver(&list_endpoints(&nodes), &["--base-interval=1s"]);
    commit_booking(&nodes, "booking").await;
    archive.plan_present().await;
    wait_until("a retention of 1 s would prune a base", async || {
        archive.read_last_round().await.uptime_ms > 4000
    })
    .await;
    drop(archiver);
    let checksums = compute_file_checksums(Path::new(&archive.url));
    archive.assert_archiver_is_refused(&list_endpoints(&other_nodes), "belongs to another fleet").await;
    let copies = [archive.start_restored_node(get_store_id(&nodes[0]), &[])];
    commit_booking(&copies, "replacement").await;
    archive.assert_archiver_is_refused(&list_endpoints(&copies), "give a copy its own archive").await;
    assert!(compute_file_checksums(Path::new(&archive.url)) == checksums);

    let _archiver = archive.start_archiver(&list_endpoints(&copies), &[&archive.read_advised_flag()]);
    archive.wait_for_restore_point().await;
    assert_eq!(archive.list_latest_keys(&copies).await, ["booking replacement"]);
    archive.assert_archiver_is_refused(&list_endpoints(&nodes), "on timeline 0").await;
}

async fn forward_connections(listener: TcpListener, target: watch::Receiver<String>) {
    while let Ok((mut client, _)) = listener.accept().await {
        let address = target.borrow().clone();
        tokio::spawn(async move {
            copy_bidirectional(&mut client, &mut TcpStream::connect(address).await?).await
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_archiver_follows_a_restore_at_the_same_address_unless_another_reaches_the_original() {
    let (nodes, archive) = ([TestNode::start()], TestArchive::create());
    let (listener, (target, target_receiver)) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), watch::channel(nodes[0].process.get_endpoint()));
    let endpoints = [listener.local_addr().unwrap().to_string()];
    tokio::spawn(forward_connections(listener, target_receiver));
    let archiver = archive.start_archiver(&endpoints, &[]);
    archive.plan_present().await;
    let copies = [archive.start_restored_node(get_store_id(&nodes[0]), &[])];
    commit_booking(&copies, "later").await;
    // The first archiver keeps its connection, so one address names two nodes, as in two networks.
    target.send_replace(copies[0].process.get_endpoint());
    archive.assert_archiver_is_refused(&endpoints, "another archiver still reaches").await;
    drop(archiver);

    let _archiver = archive.start_archiver(&endpoints, &[]);
    archive.wait_for_restore_point().await;
    assert_eq!(archive.list_latest_keys(&copies).await, ["later"]);
}

#[tokio::test]
async fn no_time_of_a_partly_restored_fleet_or_of_a_replaced_directory_is_restorable() {
    let (mut nodes, archive) = ([TestNode::start(), TestNode::start()], TestArchive::create());
    let _archiver = archive.start_archiver(&list_endpoints(&nodes), &[]);
    commit_booking(&nodes, "first").await;
    archive.plan_present().await;
    let first_plan = fs::read(archive.get_plan_path()).unwrap();
    commit_booking(&nodes, "second").await;
    archive.wait_for_restore_point().await;

    replace_store(&archive, &mut nodes[0], "abandoned").await;
    archive.assert_rounds_are_incomplete("was not").await;
    assert_eq!(archive.list_latest_keys(&nodes).await, ["first second"; 2]);

    fs::write(archive.get_plan_path(), first_plan).unwrap();
    for name in ["abandoned", "current"] {
        for node in &mut nodes[usize::from(name == "abandoned")..] {
            replace_store(&archive, node, name).await;
        }
        run_fleet_check(&nodes, &[]).assert_success();
        commit_booking(&nodes, name).await;
        archive.wait_for_restore_point().await;
    }
    for node in &mut nodes {
        serve_directory(node, "abandoned").await;
    }
    archive.assert_rounds_are_incomplete("which has replaced it").await;
    assert_eq!(archive.list_latest_keys(&nodes).await, ["current first"; 2]);
}

#[tokio::test]
async fn no_time_is_restorable_beside_an_added_store_that_the_first_check_has_omitted() {
    let mut nodes = [TestNode::start(), TestNode::start(), TestNode::start()];
    let backup_flag = format!("--backup-directory={}", nodes[0].directory.path().join("backup").display());
    commit_booking(&nodes[..2], "first").await;
    let endpoints = list_endpoints(&nodes[..2]).join(",");
    run_xalog(&["backup", &backup_flag, "--endpoints", &endpoints, "--hold-timeout=30s"]).assert_success();
    commit_booking(&nodes, "second").await;
    for node in &mut nodes[..2] {
        let directory_flag = format!("--data-directory={}", node.directory.path().join("restored").display());
        let store_id = get_store_id(node).to_string();
        run_xalog(&["restore", &backup_flag, &directory_flag, "--store-id", &store_id, "--accept-data-loss"])
            .assert_success();
        serve_directory(node, "restored").await;
    }
    run_fleet_check(&nodes[..2], &[]).assert_success();

    let archive = TestArchive::create();
    let _archiver = archive.start_archiver(&list_endpoints(&nodes), &[]);
    archive.wait_for_message("is not in that cut").await;
    assert!(archive.open_reader().find_latest_point().await.ok().flatten().is_none());
    run_fleet_check(&nodes, &["--waive-store", &get_store_id(&nodes[2]).to_string()]).assert_success();
    archive.wait_for_restore_point().await;
}

/// Release 0.3.0 made the same rounds of a waived store as of one that was not restored.
#[tokio::test]
async fn a_plan_checks_the_cuts_of_a_round_that_its_archiver_has_not_checked() {
    let (mut nodes, archive) = ([TestNode::start(), TestNode::start()], TestArchive::create());
    let archiver = archive.start_archiver(&list_endpoints(&nodes), &[]);
    archive.plan_present().await;
    replace_store(&archive, &mut nodes[0], "restored").await;
    let waiver = ["--waive-store", &get_store_id(&nodes[1]).to_string()];
    run_fleet_check(&nodes, &waiver).assert_success();
    archive.plan_present().await;
    drop(archiver);

    let (reader, last_round) = (archive.open_reader(), archive.read_last_round().await);
    let number = last_round.restore_point.unwrap().round.number;
    let round = Round { checks: RoundChecks::default(), ..reader.read_round(number).await.unwrap() };
    fs::remove_file(format!(
        "{}/rounds/{:012}/{number:012}.round",
        archive.url,
        number.next_multiple_of(1000)
    ))
    .unwrap();
    assert!(reader.create_round(&round).await.unwrap());
    archive.run_plan(round.unix_time_ms).assert_failure(8, &format!("but store {} was not", waiver[1]));
    archive
        .run_verify()
        .assert_failure(8, &format!("but store {} was not, so `plan-restore` refuses", waiver[1]));
    let plan_path = archive.get_plan_path();
    let arguments =
        ["plan-restore", "--archive", &archive.url, "--until=latest", plan_path.to_str().unwrap()];
    run_xalog(&[&arguments[..], &waiver].concat()).assert_success();
}

#[tokio::test]
async fn a_plan_names_a_store_that_was_added_later_and_its_fleet_check_needs_a_waiver() {
    let (mut nodes, archive) = ([TestNode::start(), TestNode::start()], TestArchive::create());
    let archiver = archive.start_archiver(&list_endpoints(&nodes[..1]), &[]);
    let unix_time_ms = archive.wait_for_restore_point().await.round.unix_time_ms;
    drop(archiver);
    let archiver = archive.start_archiver(&list_endpoints(&nodes), &[]);
    wait_until("the store is added", async || archive.read_last_round().await.stores.len() == 2).await;
    commit_booking(&nodes, "booking").await;

    let (result, added_id) = (archive.run_plan(unix_time_ms), get_store_id(&nodes[1]).to_string());
    assert!(result.stderr.contains(&format!("warning: store {added_id}")), "{result:?}");
    replace_store(&archive, &mut nodes[0], "restored").await;
    run_fleet_check(&nodes, &[]).assert_failure(8, "was not");
    run_fleet_check(&nodes[..1], &[]).assert_failure(4, &added_id);
    run_fleet_check(&nodes[..1], &["--waive-store", &added_id]).assert_success();

    drop(archiver);
    let _archiver = archive.start_archiver(&list_endpoints(&nodes[..1]), &["--retire-store", &added_id]);
    commit_booking(&nodes[..1], "later").await;
    archive.wait_for_restore_point().await;
    assert_eq!(archive.list_latest_keys(&nodes[..1]).await, ["later"]);
}

fn accept_loss(node: &mut TestNode) {
    node.process.kill().unwrap();
    let data_directory = node.process.data_directory.to_str().unwrap();
    run_xalog(&["accept-data-loss", "--data-directory", data_directory]).assert_success();
    node.process.start().unwrap();
}

/// Creates files until not even one of a single byte fits. A sync may release reserved blocks.
fn fill_volume(directory: &Path) {
    let create_path = || directory.join(format!("filler-{}", rand::random::<u64>()));
    for length in [1 << 20, 1, 1] {
        while fs::write(create_path(), vec![0; length]).is_ok() {}
        rustix::fs::syncfs(fs::File::open(directory).unwrap()).unwrap();
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_restarted_archiver_prunes_a_full_volume_after_an_accepted_loss() {
    for replaces_every_store in [false, true] {
        let (mut nodes, archive) = ([TestNode::start(), TestNode::start()], TestArchive::create());
        let volume = PowerLossVolume::create_with_type(archive.url.as_ref(), 64 << 20, FileSystemType::Ext4);
        let (volume, endpoints) = (volume.unwrap(), list_endpoints(&nodes));
        commit_booking(&nodes, "first").await;
        let archiver = archive.start_archiver(&endpoints, &["--base-interval=1s"]);
        wait_until("a retention of 1 s would prune several bases", async || {
            let numbers = archive.open_reader().find_round_numbers().await.unwrap();
            !numbers.is_empty() && archive.read_last_round().await.uptime_ms > 6000
        })
        .await;
        archive.wait_for_restore_point().await;
        drop(archiver);
        fill_volume(volume.get_directory());
        nodes[usize::from(!replaces_every_store)..].iter_mut().for_each(accept_loss);
        wait_until("the fleet check passes", async || run_fleet_check(&nodes, &[]).exit_code == Some(0))
            .await;
        commit_booking(&nodes, "later").await;

        let mut archiver = archive.start_archiver(&endpoints, &["--retention=1s"]);
        if replaces_every_store {
            archive.wait_for_message("cannot prune the full archive").await;
            drop(archiver);
            assert_eq!(*archive.open_reader().find_round_numbers().await.unwrap().start(), 1);
            archiver = archive.start_archiver(&endpoints, &["--retention=1s", &archive.read_advised_flag()]);
        }
        archive.wait_for_restore_point().await;
        drop(archiver);
        assert_eq!(archive.list_latest_keys(&nodes).await, ["first later"; 2]);
        let report = archive.open_reader().verify_objects(|_, _| ()).await.unwrap();
        assert!(report.damage.is_empty(), "{:?}", report.damage);
        for unix_time_ms in report.restorable_times.iter().flat_map(|times| [*times.start(), *times.end()]) {
            for node in &nodes {
                assert!(
                    archive.replay_store(unix_time_ms, get_store_id(node)).await.contains_key(&b"first"[..])
                );
            }
        }
    }
}

fn copy_directory(node: &mut TestNode, name: &str) {
    node.process.kill().unwrap();
    let path = node.directory.path().join(name);
    fs::create_dir(&path).unwrap();
    replace_directory(&node.process.data_directory, &path);
    node.process.start().unwrap();
}

#[tokio::test]
async fn no_time_of_an_old_disk_is_restorable_until_its_loss_is_accepted() {
    for uses_flag in [false, true] {
        let (mut nodes, archive) = ([TestNode::start(), TestNode::start()], TestArchive::create());
        commit_booking(&nodes, "first").await;
        copy_directory(&mut nodes[0], "old");
        let mut archiver = archive.start_archiver(&list_endpoints(&nodes), &[]);
        commit_booking(&nodes, "lost").await;
        archive.wait_for_restore_point().await;
        serve_directory(&mut nodes[0], "old").await;
        archive.assert_rounds_are_incomplete("lacks archived records").await;
        for name in ["later", "latest"] {
            commit_booking(&nodes, name).await;
        }
        archive.assert_rounds_are_incomplete("lacks archived records").await;
        assert_eq!(archive.list_latest_keys(&nodes).await, ["first lost"; 2]);

        if uses_flag {
            drop(archiver);
            let flag = format!(
                "--accept-history-change={}",
                archive.read_last_round().await.previous_complete_number
            );
            archiver = archive.start_archiver(&list_endpoints(&nodes), &[&flag]);
        } else {
            accept_loss(&mut nodes[0]);
        }
        let result = archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms);
        assert_eq!(result.stderr.contains("had lost its archived position"), uses_flag, "{result:?}");
        archive.run_verify().assert_failure(10, "has a gap");
        assert_eq!(archive.list_latest_keys(&nodes[..1]).await, ["first later latest"]);
        drop(archiver);
    }
}

#[tokio::test]
async fn a_store_that_loses_only_the_markers_of_its_base_gets_a_new_base() {
    let (mut nodes, archive) = ([TestNode::start()], TestArchive::create());
    commit_booking(&nodes, "before").await;
    copy_directory(&mut nodes[0], "old");
    for _ in 0..3 {
        nodes[0].crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    }
    let archiver = archive.start_archiver(&list_endpoints(&nodes), &[]);
    let first_point = archive.wait_for_restore_point().await;
    let first_base = archive.read_last_round().await.stores[0].base;
    serve_directory(&mut nodes[0], "old").await;
    commit_booking(&nodes, "later").await;
    archive.wait_for_restore_point().await;
    assert_eq!(archive.list_latest_keys(&nodes).await, ["before later"]);
    drop(archiver);
    archive.run_verify().assert_failure(10, "has a gap");
    let rows = archive.replay_store(first_point.round.unix_time_ms, get_store_id(&nodes[0])).await;
    assert!(rows.keys().eq([b"before"]) && first_base != archive.read_last_round().await.stores[0].base);
}

#[tokio::test]
async fn an_archiver_with_a_slow_clock_yields_to_another() {
    let (nodes, mut archive) = ([TestNode::start()], TestArchive::create());
    let archiver = archive.start_archiver(&list_endpoints(&nodes), &[]);
    archive.wait_for_restore_point().await;
    let library_path = build_preload_library("clock_offset", archive.directory.path());
    archive.variables =
        vec![("LD_PRELOAD", library_path.display().to_string()), ("CLOCK_OFFSET_S", "-3600".into())];
    let _slow_archiver = archive.start_archiver(&list_endpoints(&nodes), &[]);
    archive.wait_for_message("behind the last round").await;
    for _ in 0..10 {
        archive.wait_for_restore_point().await;
    }
    assert_eq!(archive.read_last_round().await.clock_round_number, 0);
    drop(archiver);
    wait_until("the other archiver takes over", async || {
        archive.read_last_round().await.clock_round_number > 0
    })
    .await;
}

/// Returns the original, its clone, and an archive that lacks the original's booking `later`. No archiver runs.
async fn start_clone() -> ([TestNode; 1], TestNode, TestArchive) {
    let (mut nodes, mut clone, archive) = ([TestNode::start()], TestNode::start(), TestArchive::create());
    let archiver = archive.start_archiver(&list_endpoints(&nodes), &[]);
    commit_booking(&nodes, "first").await;
    archive.wait_for_restore_point().await;
    drop(archiver);
    copy_directory(&mut nodes[0], "clone");
    serve_directory(&mut clone, nodes[0].directory.path().join("clone").to_str().unwrap()).await;
    nodes[0].create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    commit_booking(&nodes, "later").await;
    (nodes, clone, archive)
}

impl TestArchive {
    /// Runs an archiver of `clone` until it warns or writes rounds, and asserts that it has made no time restorable.
    async fn assert_clone_is_not_archived(&self, clone: &TestNode) {
        let last_number = self.read_last_round().await.number;
        let archiver = self.start_archiver(&[clone.process.get_endpoint()], &[]);
        wait_until("the archiver warns or writes rounds", async || {
            self.read_log().contains("may serve a clone")
                || self.read_last_round().await.number > last_number + 10
        })
        .await;
        drop(archiver);
        let point = self.open_reader().find_latest_point().await.unwrap().unwrap();
        assert!(point.round.number <= last_number, "the latest time lacks a commit");
    }
}

#[tokio::test]
async fn an_archiver_of_an_idle_clone_makes_no_time_restorable() {
    let (_nodes, clone, archive) = start_clone().await;
    let last_round = archive.read_last_round().await;
    for _ in 0..2 {
        archive.assert_archiver_is_refused(&[clone.process.get_endpoint()], "two copies of store").await;
    }
    assert_eq!(archive.read_last_round().await, last_round);
}

#[tokio::test]
async fn an_archiver_of_an_idle_clone_of_an_unreachable_store_makes_no_time_restorable() {
    let (mut nodes, clone, archive) = start_clone().await;
    nodes[0].process.kill().unwrap();
    archive.assert_clone_is_not_archived(&clone).await;

    nodes[0].crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let _archiver = archive.start_archiver(&list_endpoints(&nodes), &[]);
    archive.wait_for_restore_point().await;
    assert_eq!(archive.list_latest_keys(&nodes).await, ["first later"]);
}

#[tokio::test]
async fn an_archiver_of_a_clone_that_has_logged_only_outcomes_makes_no_time_restorable() {
    let (mut nodes, clone, archive) = start_clone().await;
    nodes[0].process.kill().unwrap();
    let request = create_execute(
        "read-only",
        vec![xalog_client::operation::get("key")],
        xalog_proto::Completion::Commit,
    );
    clone.create_client().execute(request).await.unwrap();
    archive.assert_clone_is_not_archived(&clone).await;
}

#[tokio::test]
async fn an_archiver_of_a_written_clone_of_an_unreachable_store_makes_no_time_restorable() {
    let (mut nodes, clone, archive) = start_clone().await;
    nodes[0].process.kill().unwrap();
    try_put(&clone.create_client(), "test", "value").await.unwrap();
    archive.assert_clone_is_not_archived(&clone).await;
}

/// `journal/bugs/written-clone-is-archived.md` describes this open bug.
#[tokio::test]
#[should_panic(expected = "the latest time lacks a commit")]
async fn an_archiver_of_a_clone_with_the_address_of_its_original_makes_no_time_restorable() {
    let (mut nodes, mut clone, archive) = start_clone().await;
    clone.process.kill().unwrap();
    serve_directory(&mut nodes[0], "clone").await;
    archive.assert_clone_is_not_archived(&nodes[0]).await;
}

#[tokio::test]
async fn an_archiver_follows_a_store_to_another_host_name_and_with_the_flag_to_another_address() {
    let (mut nodes, archive) = ([TestNode::start(), TestNode::start()], TestArchive::create());
    let endpoints = list_endpoints(&nodes);
    for endpoint in [endpoints[0].clone(), endpoints[0].replace("127.0.0.1", "localhost")] {
        let _archiver = archive.start_archiver(&[endpoint], &[]);
        archive.wait_for_restore_point().await;
    }
    nodes[0].process.kill().unwrap();
    let path = nodes[0].process.data_directory.clone();
    serve_directory(&mut nodes[1], path.to_str().unwrap()).await;
    let archiver = archive.start_archiver(&endpoints[1..], &[]);
    commit_booking(&nodes[1..], "moved").await;
    archive.wait_for_message("may serve a clone").await;
    drop(archiver);
    let _archiver = archive.start_archiver(&endpoints[1..], &[&archive.read_advised_flag()]);
    archive.wait_for_restore_point().await;
    assert_eq!(archive.list_latest_keys(&nodes[1..]).await, ["moved"]);
}

#[tokio::test]
async fn an_archiver_names_an_old_disk_at_another_address() {
    let (mut nodes, archive) = ([TestNode::start(), TestNode::start()], TestArchive::create());
    commit_booking(&nodes[..1], "first").await;
    copy_directory(&mut nodes[0], "old");
    let archiver = archive.start_archiver(&list_endpoints(&nodes[..1]), &[]);
    commit_booking(&nodes[..1], "lost").await;
    archive.wait_for_restore_point().await;
    drop(archiver);
    nodes[0].process.kill().unwrap();
    let path = nodes[0].directory.path().join("old");
    serve_directory(&mut nodes[1], path.to_str().unwrap()).await;
    let _archiver = archive.start_archiver(&list_endpoints(&nodes[1..]), &[]);
    archive.wait_for_message("--accept-history-change").await;
    let log = archive.read_log();
    assert!(log.contains("lacks archived records") && !log.contains("If the store has moved"), "{log}");
}

#[tokio::test]
async fn a_restarted_archiver_follows_an_idle_store_to_the_member_that_has_replaced_its_node() {
    let (mut group, archive) = (TestGroup::create_with_spares(2, 0), TestArchive::create());
    group.members[0].serve_arguments.clear();
    group.restart_members();
    try_put(&group.connect_to_leader().await, "first", "").await.unwrap();
    let archiver = archive.start_archiver(&[group.members[0].get_endpoint()], &[]);
    archive.wait_for_restore_point().await;
    group.change_members(0, &["replace-member"], &[0, 1]).assert_success();
    archive.wait_for_restore_point().await;
    group.members[0].kill().unwrap();
    archive.wait_for_restore_point().await;
    drop(archiver);

    let last_number = archive.read_last_round().await.number;
    let _archiver = archive.start_archiver(&[group.members[1].get_endpoint()], &[]);
    wait_until("the archiver makes a later time restorable", async || {
        assert!(!archive.read_log().contains("may serve a clone"), "{}", archive.read_log());
        let point = archive.open_reader().find_latest_point().await.unwrap().unwrap();
        point.round.number > last_number
    })
    .await;
}
