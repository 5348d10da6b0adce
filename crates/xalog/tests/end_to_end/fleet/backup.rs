use std::{fs, time::UNIX_EPOCH};

use xalog_coordinator::Coordinator;
use xalog_harness::fleet_backup::BackupBench;
use xalog_log::{CREATION_VERSION_PROPERTY, MANIFEST_FILE_NAME, Manifest, metadata_file};
use xalog_proto::{GetBranchRequest, ReleaseOutcomesRequest};

use super::*;

impl Fleet {
    pub fn get_backup_flag(&self) -> String {
        format!("--backup-directory={}", self.get_path("backup").display())
    }

    pub fn back_up(&self) -> CommandResult {
        self.run_command(&["backup", "--json", &self.get_backup_flag(), LONG_HOLD_FLAG])
    }

    pub fn restore_backup(&self, destination: &str, flags: &[&str]) -> CommandResult {
        let destination_flag = format!("--data-directory={}", self.get_path(destination).display());
        run_xalog(
            &[&["restore", &self.get_backup_flag(), &destination_flag, "--accept-data-loss"], flags].concat(),
        )
    }

    /// `fleet.json` as release 0.2.0 wrote it, which a test can edit.
    pub fn read_manifest_without_checksum(&self) -> String {
        let bytes = fs::read(self.get_path("backup/fleet.json")).unwrap();
        let mut manifest: serde_json::Value = serde_json::from_slice(&bytes).unwrap();
        manifest.as_object_mut().unwrap().remove("checksum");
        manifest.to_string()
    }

    /// Restarts each node on `restored/STORE_ID`, and checks the fleet.
    pub async fn serve_restored_stores(&mut self) {
        for node_index in 0..self.cluster.nodes.len() {
            let path = self.get_path("restored").join(self.get_store_id(node_index));
            self.cluster.nodes[node_index].data_directory = path;
            self.cluster.nodes[node_index].restart().unwrap();
        }
        self.wait_until_ready().await;
        self.run_command(&["status"]).assert_success();
    }

    pub async fn commit_everywhere(&self, name: &str) {
        for node_index in 0..self.cluster.nodes.len() {
            self.prepare_branch(name, node_index).await.commit().await.unwrap();
        }
    }
}

/// One node gets the backup's requests much later than the others. Without the hold, its backup has bookings
/// that theirs lack.
#[test]
fn a_fleet_that_is_backed_up_under_load_restores_to_whole_bookings() {
    for has_failover in [false, true] {
        let directory = create_directory();
        let mut options = ClusterOptions::new(EXECUTABLE, directory.path(), 4);
        options.serve_arguments = vec!["--segment-size=1MiB".into()];
        options.has_failover = has_failover;
        let mut bench = BackupBench::start_fleet(options, 2000.0, 64).unwrap();
        // The proxy forwards to one address, and a group has three.
        if !has_failover {
            bench.backup_endpoints[0] =
                start_delaying_proxy(bench.backup_endpoints[0].clone(), Duration::from_millis(50));
        }
        bench.backup_arguments.push(LONG_HOLD_FLAG.into());
        let mut in_doubt_count = 0;
        for _ in 0..3 {
            let report = bench.run_round(Duration::ZERO).unwrap();
            assert!(report.audited_booking_count >= 64, "{report:?}");
            in_doubt_count += report.backup.in_doubt_transaction_count;
        }
        assert!(in_doubt_count > 0);
    }
}

#[tokio::test]
async fn verify_checks_every_store_of_a_fleet_backup() {
    let fleet = Fleet::start(2, &[]).await;
    fleet.commit_everywhere("booking").await;
    fleet.back_up().assert_success();
    let store_ids = [0, 1].map(|node_index| fleet.get_store_id(node_index));
    let verify_backup = || run_xalog(&["verify", &fleet.get_backup_flag()]);
    let summaries = verify_backup().assert_success();
    assert!(store_ids.iter().all(|store_id| summaries.contains(store_id)), "{summaries}");
    run_xalog(&["dump", &fleet.get_backup_flag()]).assert_failure(1, "cut-N/STORE_ID");

    let first_store = fleet.get_path("backup/cut-1").join(&store_ids[0]);
    fs::write(first_store.join("log/manifest"), "damaged").unwrap();
    let result = verify_backup();
    assert!(result.stdout.contains(&format!("store {}", store_ids[1])), "{}", result.stdout);
    result.assert_failure(8, "1 of 2 stores failed");
    fs::remove_dir_all(first_store).unwrap();
    verify_backup().assert_failure(1, "1 of 2 stores failed");
}

#[tokio::test]
async fn restore_decides_each_branch_from_its_siblings_and_each_store_by_itself() {
    let mut fleet = Fleet::start(2, &[]).await;
    for name in ["committed", "committed-later", "rolled-back", "heuristic", "read-only"] {
        fleet.prepare_branch(name, 0).await;
    }
    fleet.prepare_branch("committed", 1).await.commit().await.unwrap();
    fleet.prepare_branch("rolled-back", 1).await.rollback().await.unwrap();
    fleet.prepare_branch("heuristic", 1).await;
    fleet.decide_branch("commit", "heuristic", 1);
    fleet.decide_branch("forget", "heuristic", 1);
    let mut reader = Branch::new(&fleet.create_client(1), create_branch_xid("read-only", 1));
    reader.execute(vec![operation::get("tariff")]).await.unwrap();
    reader.prepare(Vec::new()).await.unwrap();
    let late_branch = fleet.prepare_branch("committed-later", 1).await;
    assert_eq!(fleet.back_up().parse_json()["in_doubt_transaction_count"], 5);
    late_branch.commit().await.unwrap();

    let destination_flag = format!("--data-directory={}", fleet.get_path("restored").display());
    run_xalog(&["restore", &fleet.get_backup_flag(), &destination_flag])
        .assert_failure(4, "--accept-data-loss");
    fleet.restore_backup("restored", &["--rollback=1:committed:"]).assert_failure(2, "has committed");
    let [first_id, second_id] = [0, 1].map(|node_index| fleet.get_store_id(node_index));
    let (source, moved_source) = (fleet.get_path("backup/cut-1").join(&second_id), fleet.get_path("moved"));
    fs::rename(&source, &moved_source).unwrap();
    fleet
        .restore_backup(&format!("restored/{first_id}"), &["--store-id", &first_id, "--presume-abort"])
        .assert_success();
    fleet
        .restore_backup("restored", &["--presume-abort"])
        .assert_failure(4, &format!("cannot restore store {second_id}"));
    // A backup of the same store from another time is no substitute.
    run_xalog(&[
        "backup",
        "--endpoint",
        &fleet.get_endpoint(1),
        "--backup-directory",
        source.to_str().unwrap(),
    ])
    .assert_success();
    fleet.restore_backup("restored", &["--presume-abort"]).assert_failure(8, "but the fleet's cut is at");
    fs::remove_dir_all(&source).unwrap();
    fs::rename(&moved_source, &source).unwrap();
    fleet.restore_backup("restored", &["--presume-abort"]).assert_success();

    fleet.serve_restored_stores().await;
    for (name, expected_count) in
        [("committed", 2), ("heuristic", 2), ("committed-later", 0), ("rolled-back", 0), ("read-only", 0)]
    {
        assert_eq!(fleet.find_key(name).await.len(), expected_count, "{name}");
    }
    fleet.cluster.nodes.iter_mut().for_each(|node| node.kill().unwrap());
    fleet.restore_backup("restored", &["--presume-abort"]).assert_failure(4, "holds a node's store");
}

#[tokio::test]
async fn restore_asks_the_operator_if_a_commit_may_have_expired_or_been_released() {
    let mut fleet = Fleet::start(2, &["--outcome-retention=1s"]).await;
    for name in ["expired", "released"] {
        fleet.prepare_branch(name, 0).await;
        fleet.prepare_branch(name, 1).await.commit().await.unwrap();
    }
    let client = fleet.create_client(1);
    let release = ReleaseOutcomesRequest {
        format_id: 1,
        start_id: "r".into(),
        end_id: "s".into(),
        ..Default::default()
    };
    client.release_outcomes(release).await.unwrap();
    let is_absent = |fleet: &Fleet| {
        let report = fleet.run_command(&["transaction", "--json", "1:expired:"]).parse_json();
        report["stores"][1]["branches"][0].is_null()
    };
    // Under a retention, a lookup also omits an expired outcome that the store still has.
    wait_until("the outcome has been discarded", async || {
        let client = fleet.create_client(1);
        let mut was_absent = false;
        wait_until("a cleaning pass has followed the outcome's expiry", async || {
            for index in 0..20 {
                try_put(&client, &format!("row-{index}"), vec![0; 10_000]).await.unwrap();
            }
            run_xalog(&["clean", "--endpoint", &fleet.get_endpoint(1)]).assert_success();
            std::mem::replace(&mut was_absent, is_absent(&fleet))
        })
        .await;
        // A crash would otherwise undo the compaction that has discarded it.
        run_xalog(&["checkpoint", "--endpoint", &fleet.get_endpoint(1)]).assert_success();
        // The store must remember that it once had a retention period.
        let retention_flag = fleet.cluster.nodes[1].serve_arguments.pop();
        fleet.cluster.nodes[1].restart().unwrap();
        fleet.wait_until_ready().await;
        if is_absent(&fleet) {
            return true;
        }
        fleet.cluster.nodes[1].serve_arguments.extend(retention_flag);
        fleet.cluster.nodes[1].restart().unwrap();
        fleet.wait_until_ready().await;
        false
    })
    .await;
    assert_eq!(fleet.back_up().parse_json()["undecided_transaction_count"], 2);

    fleet.restore_backup("restored", &[]).assert_failure(4, "may have discarded an expired outcome");
    fleet.restore_backup("restored", &["--commit=1:expired:"]).assert_failure(4, "has released the outcome");
    assert!(!fleet.get_path("restored").exists());
    fleet.restore_backup("restored", &["--commit=1:expired:", "--commit=1:released:"]).assert_success();
    fleet
        .restore_backup("restored", &["--commit=1:expired:", "--rollback=1:released:"])
        .assert_failure(4, "other decisions");
    fleet.serve_restored_stores().await;
    assert_eq!([fleet.find_key("expired").await, fleet.find_key("released").await], [[0, 1]; 2]);
}

/// A test cannot set the clock, so this writes the properties of a store of 0.1.0 that was upgraded with a slow one.
#[tokio::test]
async fn restore_asks_the_operator_about_a_vote_from_before_an_upgrade_with_a_slow_clock() {
    let mut fleet = Fleet::start(2, &[]).await;
    fleet.prepare_branch("expired", 0).await;
    // A horizon is rounded to seconds.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let node = &mut fleet.cluster.nodes[1];
    node.kill().unwrap();
    let path = node.data_directory.join("log").join(MANIFEST_FILE_NAME);
    let mut manifest: Manifest = metadata_file::decode(&fs::read(&path).unwrap(), &path).unwrap();
    let upgrade_time = UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(86_400);
    manifest.properties.remove(CREATION_VERSION_PROPERTY).unwrap();
    manifest.properties.insert("retention-clock".into(), format!("0 {} 0 0", upgrade_time.as_millis()));
    fs::write(&path, manifest.encode_file()).unwrap();
    node.start().unwrap();
    fleet.wait_until_ready().await;

    assert_eq!(fleet.back_up().parse_json()["undecided_transaction_count"], 1);
    fleet.restore_backup("restored", &[]).assert_failure(4, "may have discarded an expired outcome");
}

#[tokio::test]
async fn restore_lets_the_operator_override_a_presumed_abort_and_reports_a_split() {
    let mut fleet = Fleet::start(3, &[]).await;
    for node_index in 0..3 {
        fleet.prepare_branch("committed-elsewhere", node_index).await;
    }
    fleet.prepare_branch("split", 0).await.commit().await.unwrap();
    fleet.prepare_branch("split", 1).await;
    fleet.prepare_branch("split", 2).await;
    fleet.decide_branch("rollback", "split", 2);
    fleet.back_up().assert_success();
    let flags = ["--commit=1:committed-elsewhere:", "--rollback=1:committed-elsewhere:"];
    fleet.restore_backup("restored", &flags).assert_failure(2, "the operator passed --commit");
    fleet.restore_backup("restored", &flags[..1]).assert_failure(9, "1:split:");
    fleet.serve_restored_stores().await;
    assert_eq!(fleet.find_key("committed-elsewhere").await, [0, 1, 2]);
    assert_eq!(fleet.find_key("split").await, [0, 1]);
}

#[tokio::test]
async fn an_unfinished_restore_cannot_serve_and_resumes() {
    let mut fleet = Fleet::start(1, &[]).await;
    fleet.prepare_branch("booking", 0).await;
    fleet.back_up().assert_success();
    // The restore then stops after the copy, with the branch still in doubt.
    let manifest_path = fleet.get_path("backup/fleet.json");
    let manifest = fleet.read_manifest_without_checksum();
    fs::write(&manifest_path, manifest.replace("1:booking:branch-0", "1:booking:other")).unwrap();
    fleet
        .restore_backup("restored", &["--presume-abort"])
        .assert_failure(8, "no decision for branch 1:booking:branch-0");
    let destination = fleet.get_path("restored").join(fleet.get_store_id(0));
    run_xalog(&["accept-data-loss", "--data-directory", destination.to_str().unwrap()])
        .assert_failure(4, "unfinished fleet restore");
    run_xalog(&["serve", "--listen=127.0.0.1:0", "--data-directory", destination.to_str().unwrap()])
        .assert_failure(4, "unfinished fleet restore");
    fs::write(&manifest_path, manifest).unwrap();
    fleet.restore_backup("restored", &["--presume-abort"]).assert_success();
    fleet.serve_restored_stores().await;
    let request = GetBranchRequest { xid: Some(create_branch_xid("booking", 0)) };
    assert_eq!(
        fleet.create_client(0).get_branch(request).await.unwrap().state(),
        xalog_proto::BranchState::RolledBack
    );
}

#[tokio::test]
async fn a_failed_backup_keeps_the_previous_cut_and_the_next_one_resumes() {
    let mut fleet = Fleet::start(2, &[]).await;
    for index in 0..100 {
        try_put(&fleet.create_client(0), &format!("row-{index}"), vec![1; 10_000]).await.unwrap();
    }
    run_xalog(&["clean", "--endpoint", &fleet.get_endpoint(0)]).assert_success();
    let back_up = |endpoints: &[&str], flag: &str| {
        run_xalog(&["backup", &fleet.get_backup_flag(), "--endpoints", &endpoints.join(","), flag])
    };
    let (first, slow_second) =
        (fleet.get_endpoint(0), start_delaying_proxy(fleet.get_endpoint(1), Duration::from_millis(20)));
    back_up(&[&first, &slow_second], "--hold-timeout=10ms").assert_failure(6, "--hold-timeout");
    fleet.restore_backup("restored", &[]).assert_failure(4, "no complete fleet backup");
    fleet.commit_everywhere("first").await;
    let total_bytes = fleet.back_up().parse_json()["total_bytes"].as_u64().unwrap();
    let checksums = compute_file_checksums(&fleet.get_path("backup"));

    fleet.commit_everywhere("second").await;
    back_up(&[&first, &slow_second], "--hold-timeout=10ms").assert_failure(6, "--hold-timeout");
    back_up(&[&first], LONG_HOLD_FLAG).assert_failure(4, &format!("lacks store {}", fleet.get_store_id(1)));
    back_up(&[&first, &fleet.get_endpoint(1), &slow_second], LONG_HOLD_FLAG)
        .assert_failure(8, "both serve store");
    run_xalog(&["backup", &fleet.get_backup_flag(), "--endpoint", &first]).assert_failure(4, "backup");
    // This run fails while it copies.
    try_put(&fleet.create_client(1), "key", "a recognizable value").await.unwrap();
    let replace_bytes = |old: &[u8], new: &[u8]| {
        for entry in fs::read_dir(fleet.get_path("node-1/log")).unwrap() {
            let path = entry.unwrap().path();
            if let Some(offset) =
                fs::read(&path).unwrap_or_default().windows(old.len()).position(|bytes| bytes == old)
            {
                let file = fs::File::options().write(true).open(path).unwrap();
                std::os::unix::fs::FileExt::write_all_at(&file, new, offset as u64).unwrap();
            }
        }
    };
    replace_bytes(b"recognizable", b"RECOGNIZABLE");
    back_up(&[&first, &slow_second], LONG_HOLD_FLAG).assert_failure(8, "is damaged");
    let later_checksums = compute_file_checksums(&fleet.get_path("backup"));
    assert!(checksums.iter().all(|(path, checksum)| later_checksums.get(path) == Some(checksum)));

    replace_bytes(b"RECOGNIZABLE", b"recognizable");
    fleet.commit_everywhere("third").await;
    let report = fleet.back_up().parse_json();
    assert!(report["copied_bytes"].as_u64().unwrap() * 2 < total_bytes, "{report}");
    assert!(!fleet.get_path("backup/cut-1").exists());
    fleet.restore_backup("restored", &[]).assert_success();
    fleet.serve_restored_stores().await;
    assert_eq!(fleet.find_key("third").await, [0, 1]);
    assert_eq!(fleet.find_key("row-99").await, [0]);
}

#[tokio::test]
async fn a_fleet_backup_deletes_no_unrelated_file() {
    let fleet = Fleet::start(1, &[]).await;
    fs::create_dir_all(fleet.get_path("backup/cut-1")).unwrap();
    fs::write(fleet.get_path("backup/cut-1/notes.txt"), "text").unwrap();
    fleet.back_up().assert_failure(4, "notes.txt");
    assert!(fleet.get_path("backup/cut-1/notes.txt").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_whose_log_is_newer_than_the_cut_splits_no_transaction() {
    let mut fleet = Fleet::start(2, &[]).await;
    let (directory, endpoints) = (fleet.get_path("coordinator"), fleet.cluster.get_endpoints());
    let open_coordinator =
        async || Coordinator::open(&directory, &endpoints, Default::default()).await.unwrap();
    let build_branches = |key: &str| {
        let build_branch = |node_index| xalog_coordinator::Branch {
            node_index,
            operations: vec![operation::put(key, "value")],
        };
        vec![build_branch(0), build_branch(1)]
    };
    let coordinator = open_coordinator().await;
    coordinator.begin().execute_and_commit(build_branches("before")).await.unwrap();
    let (prepared, _) = coordinator.begin().execute_and_prepare(build_branches("after")).await.unwrap();
    fleet.back_up().assert_success();
    // The log keeps this commit, because no node acknowledges it.
    fleet.cluster.nodes.iter_mut().for_each(|node| node.kill().unwrap());
    let xid = prepared.get_xid().to_string();
    prepared.log_commit().await.unwrap();
    coordinator.close().await;
    drop(coordinator);

    fleet.restore_backup("restored", &["--presume-abort"]).assert_success();
    fleet.serve_restored_stores().await;
    let store_ids = [0, 1].map(|node_index| fleet.get_store_id(node_index)).join(",");
    let result =
        run_xalog(&["resolve", "--directory", directory.to_str().unwrap(), "--accept-data-loss", &store_ids]);
    let discarded_xids = result.stdout.split_once("discarded on every store").map_or("", |(_, rest)| rest);
    assert!(result.exit_code == Some(0) && discarded_xids.contains(&xid), "{result:?}");
    let coordinator = open_coordinator().await;
    coordinator.begin().execute_and_commit(build_branches("new")).await.unwrap();
    coordinator.close().await;
    for (key, expected_count) in [("before", 2), ("after", 0), ("new", 2)] {
        assert_eq!(fleet.find_key(key).await.len(), expected_count, "{key}");
    }
}

/// The horizon passes an outcome after half of its retention period. This raises the horizon instead of waiting.
#[tokio::test]
async fn restore_follows_an_unexpired_commit_below_the_horizon() {
    let mut fleet = Fleet::start(2, &["--outcome-retention=1h"]).await;
    fleet.prepare_branch("booking", 0).await;
    fleet.prepare_branch("booking", 1).await.commit().await.unwrap();
    let node = &mut fleet.cluster.nodes[1];
    node.kill().unwrap();
    let path = node.data_directory.join("log").join(MANIFEST_FILE_NAME);
    let mut manifest: Manifest = metadata_file::decode(&fs::read(&path).unwrap(), &path).unwrap();
    let horizon = UNIX_EPOCH.elapsed().unwrap().as_secs() + 60;
    manifest.properties.insert("outcome-horizon".into(), horizon.to_string());
    fs::write(&path, manifest.encode_file()).unwrap();
    node.start().unwrap();
    fleet.wait_until_ready().await;

    assert_eq!(fleet.back_up().parse_json()["undecided_transaction_count"], 0);
    fleet.restore_backup("restored", &[]).assert_success();
    fleet.serve_restored_stores().await;
    assert_eq!(fleet.find_key("booking").await, [0, 1]);
}
