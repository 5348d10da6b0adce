//! A fleet is at one cut, or a command says that it is not.

use std::fs;

use xalog_client::AdminClient;
use xalog_coordinator::Coordinator;

use super::*;
use crate::support::group::TestGroup;

#[tokio::test]
async fn a_restored_store_does_not_catch_up_from_a_member_that_has_later_commits() {
    let mut group = TestGroup::start_with(2, &[]).await;
    let backup_flag = format!("--backup-directory={}", group.directory.path().join("backup").display());
    try_put(&group.create_client(), "before", "value").await.unwrap();
    run_xalog(&["backup", &backup_flag, "--endpoints", &group.get_endpoint(), LONG_HOLD_FLAG])
        .assert_success();
    try_put(&group.create_client(), "after", "value").await.unwrap();
    // The other member's incarnation then exceeds the one that the restore starts.
    for _ in 0..2 {
        group.start_members().await;
    }
    let store_id = group.members[0].read_store_id().unwrap().to_string();
    group.lose_disk(0);
    let path = group.members[0].data_directory.to_str().unwrap();
    run_xalog(&[
        "restore",
        &backup_flag,
        "--store-id",
        &store_id,
        "--data-directory",
        path,
        "--accept-data-loss",
    ])
    .assert_success();
    // It may exit at once.
    let _ = group.members[0].start();
    let client = group.create_client();
    let is_refused = async || {
        group.members.iter().any(|member| member.read_log_tail().contains("Two histories of one store"))
    };
    tokio::select! {
        Ok(value) = try_get(&client, "after") => panic!("the group serves: {value:?}"),
        () = wait_until("a member refuses the other history", is_refused) => {}
    }

    group.lose_disk(1);
    group.start_members().await;
    assert!(try_get(&client, "before").await.unwrap().is_some());
    assert_eq!(try_get(&client, "after").await.unwrap(), None);
}

/// Returns the group and its store ID. The cut has the key `before`, but not `after`.
async fn start_restored_group() -> (TestGroup, String) {
    let mut group = TestGroup::start().await;
    let backup_flag = format!("--backup-directory={}", group.directory.path().join("backup").display());
    let client = Client::new(&group.get_endpoint(), build_client_options()).unwrap();
    try_put(&client, "before", "value").await.unwrap();
    run_xalog(&["backup", &backup_flag, "--endpoints", &group.get_endpoint(), LONG_HOLD_FLAG])
        .assert_success();
    try_put(&client, "after", "value").await.unwrap();
    drop(client);
    let store_id = group.members[0].read_store_id().unwrap().to_string();
    for member in &mut group.members {
        member.kill().unwrap();
        fs::remove_dir_all(&member.data_directory).unwrap();
    }
    let path = group.members[0].data_directory.to_str().unwrap();
    run_xalog(&[
        "restore",
        &backup_flag,
        "--store-id",
        &store_id,
        "--data-directory",
        path,
        "--accept-data-loss",
    ])
    .assert_success();
    group.start_members().await;
    (group, store_id)
}

#[tokio::test]
async fn a_group_serves_the_cut_after_one_member_is_restored_and_the_others_are_emptied() {
    let (group, store_id) = start_restored_group().await;
    // The members that started empty know the cut too.
    group.transfer_leadership(1).await;
    let status = AdminClient::new(&group.get_endpoint(), build_client_options()).unwrap().get_status().await;
    assert_eq!(status.unwrap().timeline.unwrap().ancestry[0].cut_store_ids, [hex::decode(store_id).unwrap()]);
    let client = group.connect_to_leader().await;
    assert_eq!(
        [try_get(&client, "before").await.unwrap(), try_get(&client, "after").await.unwrap()],
        [Some("value".into()), None]
    );
}

#[tokio::test]
async fn verify_compares_every_store_with_the_fleet_manifest() {
    let fleet = Fleet::start(1, &[]).await;
    fleet.prepare_branch("booking", 0).await;
    fleet.back_up().assert_success();
    let verify_backup = || run_xalog(&["verify", &fleet.get_backup_flag()]);
    let (path, manifest) = (fleet.get_path("backup/fleet.json"), fleet.read_manifest_without_checksum());
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("rollback", "commit")).unwrap();
    verify_backup().assert_failure(8, "fleet.json\" is damaged");
    fleet.restore_backup("restored", &[]).assert_failure(8, "fleet.json\" is damaged");

    fs::write(&path, manifest.replace("1:booking:branch-0", "1:booking:branch-1")).unwrap();
    verify_backup().assert_failure(8, "whether branch 1:booking:branch-0 is in doubt");
    fs::write(&path, manifest).unwrap();
    verify_backup().assert_success();

    fleet.commit_everywhere("later").await;
    let store_path = fleet.get_path("backup/cut-1").join(fleet.get_store_id(0));
    run_xalog(&[
        "backup",
        "--endpoint",
        &fleet.get_endpoint(0),
        "--backup-directory",
        store_path.to_str().unwrap(),
    ])
    .assert_success();
    verify_backup().assert_failure(8, "but the fleet's cut is at");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_and_resolve_fail_unless_all_stores_are_restored_from_one_cut_with_the_same_decisions() {
    let mut fleet = Fleet::start(2, &[]).await;
    let store_ids = [0, 1].map(|node_index| fleet.get_store_id(node_index));
    let coordinator_path = fleet.get_path("coordinator");
    let coordinator =
        Coordinator::open(&coordinator_path, &fleet.cluster.get_endpoints(), Default::default())
            .await
            .unwrap();
    assert!(coordinator.recover(LONG_TIMEOUT).await.is_complete());
    coordinator.close().await;
    drop(coordinator);
    fleet.back_up().assert_success();
    fleet.restore_backup("earlier", &[]).assert_success();
    fleet.commit_everywhere("later").await;
    for node_index in 0..2 {
        fleet.prepare_branch("in-doubt", node_index).await;
    }
    fleet.back_up().assert_success();
    fleet.restore_backup("restored", &["--presume-abort"]).assert_success();
    fleet.restore_backup("committed", &["--commit=1:in-doubt:"]).assert_success();
    let serve_store = async |fleet: &mut Fleet, node_index: usize, name: &str| {
        fleet.cluster.nodes[node_index].data_directory = fleet.get_path(name).join(&store_ids[node_index]);
        fleet.cluster.nodes[node_index].restart().unwrap();
        fleet.wait_until_ready().await;
    };
    let resolve_arguments = [
        "resolve",
        "--directory",
        coordinator_path.to_str().unwrap(),
        "--accept-data-loss",
        &store_ids.join(","),
    ];

    serve_store(&mut fleet, 0, "restored").await;
    fleet.run_command(&["status"]).assert_failure(8, &format!("but {} was not", fleet.get_endpoint(1)));
    for name in ["earlier", "committed"] {
        serve_store(&mut fleet, 1, name).await;
        let expected_message = format!("but {} from cut", fleet.get_endpoint(1));
        fleet.run_command(&["status"]).assert_failure(8, &expected_message);
        fleet.run_command(&resolve_arguments).assert_failure(8, &expected_message);
    }
    serve_store(&mut fleet, 1, "restored").await;
    fleet.run_command(&["status"]).assert_success();
    fleet.run_command(&resolve_arguments).assert_success();

    // An operator who has no better backup accepts the split.
    serve_store(&mut fleet, 1, "earlier").await;
    fleet.run_command(&["status", "--waive-store", &store_ids[1]]).assert_success();
    fleet.commit_everywhere("booking").await;
}

#[tokio::test]
async fn a_backup_does_not_replace_the_cut_with_a_fleet_that_is_restored_in_part() {
    let mut fleet = Fleet::start(2, &[]).await;
    fleet.back_up().assert_success();
    fleet.commit_everywhere("later").await;
    fleet.serve_restored_store(0, "restored-0").await;
    fleet.back_up().assert_failure(8, &format!("but {} was not", fleet.get_endpoint(1)));
    let other_flag = format!("--backup-directory={}", fleet.get_path("other").display());
    fleet.run_command(&["backup", &other_flag, LONG_HOLD_FLAG]).assert_failure(8, "was not");
    fleet.serve_restored_store(1, "restored-1").await;
    assert_eq!(fleet.find_key("later").await, [0usize; 0]);
    fleet.back_up().assert_success();
}

#[tokio::test(flavor = "multi_thread")]
async fn resolve_accepts_no_loss_that_the_store_has_not_accepted() {
    for has_earlier_loss in [false, true] {
        check_resolve_on_old_disk(has_earlier_loss).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resolve_accepts_every_store_of_a_cut_for_a_coordinator_that_has_used_only_some() {
    let mut fleet = Fleet::start(2, &[]).await;
    let directory_flag = format!("--directory={}", fleet.get_path("coordinator").display());
    let endpoints_flag = format!("--endpoints={}", fleet.get_endpoint(0));
    run_xalog(&["resolve", &directory_flag, &endpoints_flag, "--coordinator-id=0123456789abcdef"])
        .assert_success();
    fleet.back_up().assert_success();
    for node_index in 0..2 {
        fleet.serve_restored_store(node_index, &format!("restored-{node_index}")).await;
    }
    fleet.run_command(&["status"]).assert_success();
    let accept_losses = |other_id: &str| {
        run_xalog(&[
            "resolve",
            &directory_flag,
            &format!("--accept-data-loss={},{other_id}", fleet.get_store_id(0)),
        ])
    };
    accept_losses(&"ab".repeat(16)).assert_failure(2, "has no store");
    accept_losses(&fleet.get_store_id(1)).assert_success();
}

async fn check_resolve_on_old_disk(has_earlier_loss: bool) {
    let accept_loss = |path: &PathBuf| {
        run_xalog(&["accept-data-loss", "--data-directory", path.to_str().unwrap()]).assert_success();
    };
    let mut fleet = Fleet::start(1, &[]).await;
    let (coordinator_path, old_path) = (fleet.get_path("coordinator"), fleet.get_path("old"));
    fleet.cluster.nodes[0].kill().unwrap();
    if has_earlier_loss {
        accept_loss(&fleet.cluster.nodes[0].data_directory);
    }
    let copy = std::process::Command::new("cp")
        .arg("-R")
        .args([&fleet.cluster.nodes[0].data_directory, &old_path])
        .status();
    assert!(copy.unwrap().success());
    fleet.cluster.nodes[0].start().unwrap();
    fleet.wait_until_ready().await;
    let resolve_with = |fleet: &Fleet, flag: &str, value: &str| {
        fleet.run_command(&["resolve", "--directory", coordinator_path.to_str().unwrap(), flag, value])
    };
    resolve_with(&fleet, "--coordinator-id", "0123456789abcdef").assert_success();

    fleet.cluster.nodes[0].data_directory = old_path.clone();
    fleet.cluster.nodes[0].restart().unwrap();
    fleet.wait_until_ready().await;
    let store_id = fleet.get_store_id(0);
    let other_fleet = Fleet::start(1, &[]).await;
    resolve_with(&other_fleet, "--accept-data-loss", &store_id).assert_failure(4, "no endpoint serves store");
    resolve_with(&fleet, "--accept-data-loss", &store_id).assert_failure(4, "`xalog accept-data-loss`");
    fleet.cluster.nodes[0].kill().unwrap();
    accept_loss(&old_path);
    fleet.cluster.nodes[0].start().unwrap();
    fleet.wait_until_ready().await;
    resolve_with(&fleet, "--accept-data-loss", &store_id).assert_success();
}

#[tokio::test]
async fn only_an_operator_or_a_fleet_restore_rolls_back_a_foreign_vote_from_before_an_accepted_loss() {
    let mut fleet = Fleet::start(1, &[]).await;
    for name in ["forgotten", "undecided"] {
        fleet.prepare_branch(name, 0).await;
    }
    let node = &mut fleet.cluster.nodes[0];
    node.kill().unwrap();
    run_xalog(&["accept-data-loss", "--data-directory", node.data_directory.to_str().unwrap()])
        .assert_success();
    node.start().unwrap();
    fleet.wait_until_ready().await;
    let client = fleet.create_client(0);
    let roll_back = |name| {
        client.rollback(xalog_proto::RollbackRequest {
            xid: Some(create_branch_xid(name, 0)),
            ..Default::default()
        })
    };
    assert_refused(roll_back("forgotten").await, xalog_proto::ErrorCode::InvalidState);
    fleet.prepare_branch("later", 0).await;
    roll_back("later").await.unwrap();
    fleet.decide_branch("rollback", "forgotten", 0);
    assert!(roll_back("forgotten").await.unwrap().heuristic);

    fleet.back_up().assert_success();
    fleet.restore_backup("restored", &["--rollback=1:undecided:"]).assert_success();
}

/// "Accepting a loss" in `docs/backup.md`.
/// Returns the stores that have a booking of two, after the first was restored from an earlier backup.
async fn find_booking_after_restore_of_one_store() -> Vec<usize> {
    let mut fleet = Fleet::start(2, &[]).await;
    run_xalog(&["backup", &fleet.get_backup_flag(), "--endpoint", &fleet.get_endpoint(0)]).assert_success();
    fleet.commit_everywhere("booking").await;
    fleet.restore_backup("restored", &[]).assert_success();
    fleet.cluster.nodes[0].data_directory = fleet.get_path("restored");
    fleet.cluster.nodes[0].restart().unwrap();
    fleet.wait_until_ready().await;
    fleet.find_key("booking").await
}

#[tokio::test]
async fn restoring_one_store_loses_only_its_own_branches_of_later_transactions() {
    assert_eq!(find_booking_after_restore_of_one_store().await, [1]);
}

/// `journal/bugs/store-restored-alone-stays-split.md` describes this open bug.
#[tokio::test]
#[should_panic(expected = "the booking is split")]
async fn restoring_one_store_splits_no_transaction() {
    assert_ne!(find_booking_after_restore_of_one_store().await.len(), 1, "the booking is split");
}

/// `journal/bugs/restore-commits-without-later-vote.md` describes this open bug.
#[tokio::test]
#[should_panic(expected = "the booking is split")]
async fn a_fleet_restore_commits_no_transaction_that_lacks_a_vote() {
    let mut fleet = Fleet::start(2, &[]).await;
    let branch = fleet.prepare_branch("booking", 0).await;
    fleet.back_up().assert_success();
    fleet.prepare_branch("booking", 1).await.commit().await.unwrap();
    branch.commit().await.unwrap();
    if fleet.restore_backup("restored", &["--commit", "1:booking:"]).exit_code == Some(0) {
        fleet.serve_restored_stores().await;
        assert_ne!(fleet.find_key("booking").await.len(), 1, "the booking is split");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fleet_restore_needs_no_flag_for_a_vote_after_the_start_of_its_backup() {
    let fleet = Fleet::start(2, &[]).await;
    // The backup waits for this branch, so later ones can vote before its cut.
    fleet.prepare_branch("stuck", 0).await;
    let mut vote_count = 0;
    // A slow machine may complete no vote during that wait.
    let restore_without_flag = async || {
        let mut command = std::process::Command::new(EXECUTABLE);
        command.args(["backup", &fleet.get_backup_flag(), LONG_HOLD_FLAG, "--endpoints"]);
        command.arg(fleet.cluster.get_endpoints().join(","));
        let backup = tokio::task::spawn_blocking(move || CommandResult::from(command.output().unwrap()));
        while !backup.is_finished() {
            vote_count += 1;
            fleet.prepare_branch(&format!("vote-{vote_count:06}"), 1).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        backup.await.unwrap().assert_success();
        let manifest: serde_json::Value =
            serde_json::from_str(&fleet.read_manifest_without_checksum()).unwrap();
        let transactions = manifest["in_doubt_transactions"].as_array().unwrap().iter();
        let mut flags =
            Vec::from_iter(transactions.map(|item| format!("--rollback={}", item["xid"].as_str().unwrap())));
        // Only the last vote of the cut gets no flag.
        flags.sort();
        flags.pop();
        let result = fleet.restore_backup("restored", &Vec::from_iter(flags.iter().map(String::as_str)));
        assert!(matches!(result.exit_code, Some(0 | 4)), "{result:?}");
        result.exit_code == Some(0)
    };
    wait_until("the restore needs no flag for the last vote", restore_without_flag).await;
}

#[tokio::test]
async fn a_fleet_restore_rolls_back_no_transaction_that_its_manager_has_committed() {
    let mut fleet = Fleet::start(2, &[]).await;
    let branches = [fleet.prepare_branch("booking", 0).await, fleet.prepare_branch("booking", 1).await];
    fleet.back_up().assert_success();
    for branch in branches {
        branch.commit().await.unwrap();
    }
    fleet.restore_backup("restored", &[]).assert_failure(4, "1:booking:");
    assert!(!fleet.get_path("restored").exists());
    fleet.restore_backup("presumed", &["--presume-abort"]).assert_success();
    fleet.restore_backup("rolled-back", &["--rollback", "1:booking:"]).assert_success();
    fleet.restore_backup("restored", &["--commit", "1:booking:"]).assert_success();
    fleet.serve_restored_stores().await;
    assert_eq!(fleet.find_key("booking").await, [0, 1]);
}

#[tokio::test]
async fn a_fleet_restore_refuses_a_link_whose_target_belongs_to_another_directory() {
    let fleet = Fleet::start(1, &[]).await;
    fleet.back_up().assert_success();
    let store_id = fleet.get_store_id(0);
    for name in ["log", "index"] {
        let target = fleet.get_path(&format!("{name}-target"));
        fs::create_dir(&target).unwrap();
        let [original, copy] = ["original", "copy"].map(|suffix| format!("{name}-{suffix}"));
        for parent in [&original, &copy] {
            let data_directory = fleet.get_path(parent).join(&store_id);
            fs::create_dir_all(&data_directory).unwrap();
            std::os::unix::fs::symlink(&target, data_directory.join(name)).unwrap();
        }
        fleet.restore_backup(&original, &[]).assert_success();
        fleet.restore_backup(&copy, &[]).assert_failure(1, "its target belongs to");
        fleet
            .restore_backup(&format!("{copy}/{store_id}"), &["--store-id", &store_id])
            .assert_failure(1, "its target belongs to");
        fleet.restore_backup(&original, &[]).assert_success();
    }
}
