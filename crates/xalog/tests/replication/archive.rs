//! `xalog archive` and `xalog verify --archive`, on real stores.

mod fixture;
mod fleet;
mod fleet_file;
mod load;
mod ownership;
mod progress;
mod restore;
mod runbook;
mod s3;

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
};

use fixture::*;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde_json::Value;
use xalog_client::{Client, operation::put};
use xalog_launcher::cluster::LocalNode;
use xalog_log::format::{FORMAT_VERSION, TEST_FORMAT_VARIABLE};

use crate::support::{group::TestGroup, *};

#[tokio::test]
async fn each_restore_point_has_the_rows_of_its_time_after_failovers_crashes_and_races() {
    let (mut group, node, archive) = (TestGroup::start().await, TestNode::start(), TestArchive::create());
    let endpoints = [group.get_endpoint(), node.process.get_endpoint()];
    let mut archivers = [(); 2].map(|()| archive.start_archiver(&endpoints, &[]));
    archive.wait_for_restore_point().await;
    let store_ids = [&group.members[0], &node.process].map(|process| process.read_store_id().unwrap());
    prepare_branch(&group.connect_to_leader().await, "late", vec![put("late", "value")]).await;
    let mut expectations = Vec::new();
    for step in 0..3 {
        let client = group.connect_to_leader().await;
        write_rows(&client, step * 40..(step + 1) * 40).await;
        write_rows(&node.create_client(), step..step + 1).await;
        if step == 2 {
            client.commit(create_commit("late")).await.unwrap();
        }
        let leader = group.wait_for_leader().await;
        group.run_command(leader, &["clean"]).assert_success();
        group.members[leader].kill().unwrap();
        archivers[step as usize % 2] = archive.start_archiver(&endpoints, &[]);
        let rows =
            [read_rows(&group.connect_to_leader().await).await, read_rows(&node.create_client()).await];
        assert_eq!(rows[0].contains_key(&b"late"[..]), step == 2);
        expectations.push((archive.wait_for_restore_point().await, rows));
        group.members[leader].start().unwrap();
        group.wait_until_redundant().await;
    }
    archive.run_verify().assert_success();
    drop(archivers);
    assert!(fs::read_to_string(&node.process.log_path).unwrap().matches("ArchiveSource").count() < 20);
    for (step, (point, rows)) in expectations.into_iter().enumerate() {
        // The branch "late" is in doubt until step 2.
        let arguments: &[&str] = if step < 2 { &["--presume-abort"] } else { &[] };
        for (store_id, expected_rows) in store_ids.into_iter().zip(rows) {
            assert!(
                archive.replay_store_with(point.round.unix_time_ms, store_id, arguments).await
                    == expected_rows,
                "{point:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_leader_without_a_quorum_gives_no_position() {
    let group = TestGroup::start().await;
    let leader = group.wait_for_leader().await;
    let source = xalog_client::ArchiveSource::new(&group.get_endpoint(), build_client_options()).unwrap();
    let mut source = source.with_max_format(FORMAT_VERSION);
    source.get_log_end(false).await.unwrap();
    (0..3).filter(|index| *index != leader).for_each(|index| group.members[index].pause().unwrap());
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    let result = tokio::time::timeout(std::time::Duration::from_millis(500), source.get_log_end(false)).await;
    assert!(!matches!(result, Ok(Ok(_))), "{result:?}");
}

async fn expire_history(client: &Client, leader: &LocalNode) {
    for _ in 0..50 {
        try_put(client, "overwritten", vec![1; 100_000]).await.unwrap();
    }
    run_xalog(&["clean", "--endpoint", &leader.get_endpoint()]).assert_success();
    delete_history(leader);
}

fn delete_history(node: &LocalNode) {
    for entry in node.data_directory.join("log").read_dir().unwrap().map(Result::unwrap) {
        if xalog_log::is_history_file_name(entry.file_name().to_str().unwrap()) {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

#[tokio::test]
async fn batches_that_have_expired_on_the_leader_come_from_a_follower() {
    let (group, archive) = (TestGroup::start().await, TestArchive::create());
    let archiver = archive.start_archiver(&[group.get_endpoint()], &[]);
    archive.wait_for_restore_point().await;
    drop(archiver);
    let (client, leader) = (group.create_client(), &group.members[group.wait_for_leader().await]);
    expire_history(&client, leader).await;
    let _archiver = archive.start_archiver(&[group.get_endpoint()], &[]);
    let unix_time_ms = archive.wait_for_restore_point().await.round.unix_time_ms;
    archive.run_verify().assert_success();
    assert!(
        archive.replay_store(unix_time_ms, leader.read_store_id().unwrap()).await == read_rows(&client).await
    );
    let has_served =
        |member: &&LocalNode| fs::read_to_string(&member.log_path).unwrap().contains("ArchiveSource");
    assert!(group.members.iter().filter(has_served).count() > 1);
}

#[tokio::test]
async fn an_outage_within_the_history_leaves_no_gap_and_a_longer_one_gets_a_new_base() {
    let (node, archive) = (TestNode::start_with(&["--segment-size", "1MiB"]), TestArchive::create());
    let _archiver = archive.start_archiver(&[node.process.get_endpoint()], &[]);
    archive.wait_for_restore_point().await;
    let (client, store_id) = (node.create_client(), node.process.read_store_id().unwrap());
    let file_path = archive.directory.path().join("file");
    fs::write(&file_path, "").unwrap();
    let toggle_outage = || renameat_with(CWD, &archive.url, CWD, &file_path, RenameFlags::EXCHANGE).unwrap();

    toggle_outage();
    archive.wait_for_message("cannot write a round").await;
    write_rows(&client, 0..300).await;
    node.run_command(&["clean"]).assert_success();
    toggle_outage();
    let earlier_point = archive.wait_for_restore_point().await;
    archive.run_verify().assert_success();

    toggle_outage();
    expire_history(&client, &node.process).await;
    toggle_outage();
    let later_point = archive.wait_for_restore_point().await;
    archive.run_verify().assert_failure(10, &format!("store {store_id} has a gap"));
    let mut rows = read_rows(&client).await;
    assert!(archive.replay_store(later_point.round.unix_time_ms, store_id).await == rows);
    rows.remove(&b"overwritten"[..]);
    assert!(archive.replay_store(earlier_point.round.unix_time_ms, store_id).await == rows);
}

#[tokio::test]
async fn a_store_that_is_idle_for_longer_than_its_history_gets_no_gap() {
    let (mut node, archive) = (TestNode::start_with(&["--segment-size=64KiB"]), TestArchive::create());
    let _archiver = archive.start_archiver(&[node.process.get_endpoint()], &[]);
    archive.wait_for_restore_point().await;
    for _ in 0..3 {
        try_put(&node.create_client(), "overwritten", vec![1; 10_000]).await.unwrap();
    }
    // The markers of the starts fill the last record's segment. The archive needs them before the next record.
    for _ in 0..16 {
        node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    }
    archive.wait_for_restore_point().await;
    node.run_command(&["clean"]).assert_success();
    delete_history(&node.process);
    write_rows(&node.create_client(), 0..1).await;
    archive.wait_for_restore_point().await;
    archive.run_verify().assert_success();
}

#[tokio::test]
async fn a_silent_or_omitted_store_stops_the_restore_point_until_it_is_retired() {
    let (mut nodes, archive) = ([TestNode::start(), TestNode::start()], TestArchive::create());
    let (endpoints, reader) =
        (nodes.each_ref().map(|node| node.process.get_endpoint()), archive.open_reader());
    let archiver = archive.start_archiver(&endpoints, &METRICS_ARGUMENTS);
    archive.wait_for_restore_point().await;
    nodes[1].process.kill().unwrap();
    archive.wait_for_message(&format!("cannot read the position of {}", endpoints[1])).await;
    let read_last_round =
        async || reader.read_round(*reader.find_round_numbers().await.unwrap().end()).await.unwrap();
    write_rows(&nodes[0].create_client(), 0..3).await;
    let store_ids = nodes.each_ref().map(|node| node.process.read_store_id().unwrap());
    wait_until("the other store's records are archived", async || {
        let round = read_last_round().await;
        !round.is_complete && round.find_store(store_ids[0]).unwrap().position.sequence >= 6
    })
    .await;
    let point = read_last_round().await.restore_point.unwrap();

    let log = archive.read_log();
    let event: Value =
        serde_json::from_str(log.lines().find(|line| line.contains("/metrics")).unwrap()).unwrap();
    let (mut socket, mut metrics) =
        (TcpStream::connect(event["address"].as_str().unwrap()).unwrap(), String::new());
    socket
        .write_all(b"GET /metrics HTTP/1.0\r\n\r\n")
        .and_then(|()| socket.read_to_string(&mut metrics))
        .unwrap();
    let expected_line =
        format!("\nxalog_archive_restorable_timestamp_seconds {}\n", point.round.unix_time_ms / 1000);
    assert!(metrics.contains(&expected_line), "{metrics}");
    drop(archiver);

    let archiver = archive.start_archiver(&endpoints[..1], &[]);
    let round_number = read_last_round().await.number + 3;
    wait_until("three more rounds are written", async || read_last_round().await.number >= round_number)
        .await;
    assert_eq!(read_last_round().await.restore_point, Some(point));
    archive.wait_for_message(&format!("{} is not in --endpoints", store_ids[1])).await;
    drop(archiver);
    let _archiver = archive.start_archiver(&endpoints[..1], &["--retire-store", &store_ids[1].to_string()]);
    archive.wait_for_restore_point().await;
}

#[tokio::test]
async fn verify_names_a_damaged_object_until_it_is_pruned() {
    let (node, archive) = (TestNode::start(), TestArchive::create());
    let endpoints = [node.process.get_endpoint()];
    archive.run_verify().assert_failure(3, "no time is restorable");
    let archiver = archive.start_archiver(&endpoints, &[]);
    archive.wait_for_restore_point().await;
    write_rows(&node.create_client(), 0..3).await;
    let unix_time_ms = archive.wait_for_restore_point().await.round.unix_time_ms;
    drop(archiver);
    archive.run_plan(unix_time_ms - 3_600_000).assert_failure(3, "the earliest restorable time is");
    archive.run_plan(unix_time_ms + 3_600_000).assert_failure(3, "the latest restorable time is");
    archive.run_plan(unix_time_ms).assert_success();
    let get_last_time = |report: Value| report["restorable_times"][0]["until"].as_str().map(String::from);
    let intact_time = get_last_time(archive.run_verify().parse_json());
    let paths = compute_file_checksums(Path::new(&archive.url));
    for (extension, has_restorable_time) in [("chunk", true), ("part", false)] {
        let path =
            paths.keys().rfind(|path| path.extension().is_some_and(|other| other == extension)).unwrap();
        let mut bytes = fs::read(path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
        let result = archive.run_verify();
        assert!(result.stdout.contains(path.file_name().unwrap().to_str().unwrap()), "{result:?}");
        let last_time = get_last_time(serde_json::from_str(&result.stdout).unwrap());
        assert!(last_time < intact_time && last_time.is_some() == has_restorable_time, "{result:?}");
        result.assert_failure(8, "fails its checksum");
        let data_directory = node.directory.path().join(extension);
        let result = archive.run_restore(&data_directory, &["--accept-data-loss"]);
        let times = last_time.map_or("no time is restorable".into(), |time| format!("until {time}"));
        assert!(result.stderr.contains(&times), "{result:?}");
        result.assert_failure(8, path.file_name().unwrap().to_str().unwrap());
        // The restore can be resumed, but no command makes a store of what it has left.
        let result = run_xalog(&["accept-data-loss", "--data-directory", data_directory.to_str().unwrap()]);
        result.assert_failure(8, "holds no complete copy of a store");
    }
    let _archiver = archive.start_archiver(&endpoints, &["--retention", "1s", "--base-interval", "1s"]);
    wait_until("the damaged objects are pruned", async || archive.run_verify().exit_code == Some(0)).await;
}

#[test]
fn a_time_in_an_unknown_zone_is_refused() {
    let mut archive = TestArchive::create();
    archive.variables.push(("TZ", "CET-1CEST".into()));
    for (time, expected_message) in
        [("2027-01-09 18:00", "add the offset"), ("2027-01-09T18:00[Nowhere]", "known zone")]
    {
        let mut command = archive.build_command("plan-restore");
        command.args(["--until", time]).arg(archive.get_plan_path());
        CommandResult::from(command.output().unwrap()).assert_failure(2, expected_message);
    }
}

#[tokio::test]
async fn invalid_arguments_are_named() {
    let (node, archive) = (TestNode::start(), TestArchive::create());
    let (endpoint, url) = (&node.process.get_endpoint(), &archive.url[..]);
    for (endpoints, url, expected_message) in [
        (endpoint, "ftp://archive", "expected a directory or s3://"),
        (endpoint, &format!("{url}/missing"), "not an existing directory"),
        (&format!("{endpoint},{endpoint}"), url, "like an earlier one of --endpoints"),
        (&" ".into(), url, "--endpoints is empty"),
    ] {
        run_xalog(&[
            "archive",
            "--endpoints",
            endpoints,
            "--archive",
            url,
            "--staging-directory",
            &archive.url,
        ])
        .assert_failure(2, expected_message);
    }
}

#[tokio::test]
async fn a_pruned_plan_and_a_wrong_directory_are_not_called_damage() {
    let (node, archive, empty_archive) = (TestNode::start(), TestArchive::create(), TestArchive::create());
    let arguments = ["--retention", "1s", "--base-interval", "1s"];
    let (endpoints, data_directory) = ([node.process.get_endpoint()], node.directory.path().join("copy"));
    let archiver = archive.start_archiver(&endpoints, &[]);
    let point = archive.wait_for_restore_point().await;
    archive.run_plan(point.round.unix_time_ms).assert_success();
    drop(archiver);

    empty_archive.run_plan(point.round.unix_time_ms).assert_failure(3, "has no rounds");
    fs::copy(archive.get_plan_path(), empty_archive.get_plan_path()).unwrap();
    empty_archive.run_restore(&data_directory, &["--rehearsal"]).assert_failure(3, "has no rounds");

    let _archiver = archive.start_archiver(&endpoints, &arguments);
    let paths = compute_file_checksums(Path::new(&archive.url)).into_keys();
    let part_path = paths.filter(|path| path.extension().is_some_and(|extension| extension == "part")).min();
    wait_until("the plan's base is pruned", async || !part_path.as_ref().unwrap().exists()).await;
    archive
        .run_restore(&data_directory, &["--rehearsal"])
        .assert_failure(3, "has been pruned; the earliest restorable time is");
}

/// The node runs the next release, which is this binary with the test format.
#[tokio::test]
async fn finalize_upgrade_waits_for_the_upgrade_of_an_archiver() {
    let (mut node, mut archive) = (TestNode::start(), TestArchive::create());
    node.process.variables = vec![(TEST_FORMAT_VARIABLE, "1")];
    node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let endpoints = [node.process.get_endpoint()];
    let finalize_upgrade = |timeout| run_xalog(&["finalize-upgrade", "--endpoint", &endpoints[0], timeout]);
    let archiver = archive.start_archiver(&endpoints, &[]);
    archive.wait_for_restore_point().await;
    finalize_upgrade("--timeout=120s").assert_failure(4, "upgrade that archiver");
    write_rows(&node.create_client(), 0..1).await;
    archive.wait_for_restore_point().await;
    drop(archiver);

    archive.variables = vec![(TEST_FORMAT_VARIABLE, "1".into())];
    let archiver = archive.start_archiver(&endpoints, &[]);
    wait_until("the upgrade is final", async || finalize_upgrade("--timeout=120s").exit_code == Some(0))
        .await;
    write_rows(&node.create_client(), 1..2).await;
    archive.wait_for_restore_point().await;
    archive.run_verify().assert_success();
    drop(archiver);

    let mut source = xalog_client::ArchiveSource::new(&endpoints[0], build_client_options()).unwrap();
    let error = source.get_log_end(false).await.unwrap_err();
    assert!(error.to_string().contains("upgrade this archiver"), "{error}");
}
