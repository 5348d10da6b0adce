//! A restored fleet votes only after a check that compares timelines, and members replicate only their own timeline.

use std::{fs, path::Path};

use xalog_client::AdminClient;
use xalog_log::{MANIFEST_FILE_NAME, Manifest, metadata_file};
use xalog_proto::{
    Completion, ErrorCode, GetStoreInfoRequest, KnownTimeline, NodeState, RecordTimelinesRequest,
    RestorePhase, TimelineStatus,
};

use super::*;
use crate::support::group::TestGroup;

impl Fleet {
    async fn serve_directory(&mut self, node_index: usize, name: &str) {
        self.cluster.nodes[node_index].data_directory = self.get_path(name);
        self.cluster.nodes[node_index].restart().unwrap();
        self.create_client(node_index).wait_until_ready(LONG_TIMEOUT).await.unwrap();
    }

    /// Restores the store of `node_index` into the directory `name`, and serves that.
    pub async fn serve_restored_store(&mut self, node_index: usize, name: &str) {
        self.restore_backup(name, &["--store-id", &self.get_store_id(node_index)]).assert_success();
        self.serve_directory(node_index, name).await;
    }

    async fn accept_loss(&mut self, node_index: usize) {
        let node = &mut self.cluster.nodes[node_index];
        node.kill().unwrap();
        run_xalog(&["accept-data-loss", "--data-directory", node.data_directory.to_str().unwrap()])
            .assert_success();
        node.restart().unwrap();
        self.wait_until_ready().await;
    }

    fn waive_store(&self, node_index: usize) -> CommandResult {
        self.run_command(&["status", "--waive-store", &self.get_store_id(node_index)])
    }
}

/// Store N serves `first-N`, and no check has run.
async fn start_restored_fleet(node_count: usize) -> Fleet {
    let mut fleet = Fleet::start(node_count, &[]).await;
    fleet.back_up().assert_success();
    for node_index in 0..node_count {
        fleet.serve_restored_store(node_index, &format!("first-{node_index}")).await;
    }
    fleet
}

async fn get_timeline_status(endpoint: &str) -> TimelineStatus {
    AdminClient::new(endpoint, build_client_options()).unwrap().get_status().await.unwrap().timeline.unwrap()
}

async fn assert_writes_are_refused(fleet: &Fleet, node_index: usize) {
    let client = fleet.create_client(node_index);
    let mut branch = create_branch(&client, &format!("refused-{}", rand::random::<u64>()));
    let vote = branch.execute_and_prepare(vec![operation::put("refused", "value")], Vec::new()).await;
    assert!(assert_refused(vote, ErrorCode::InvalidState).message.contains("xalog status --endpoints"));
    assert_refused(try_put(&client, "refused", "value").await, ErrorCode::InvalidState);
    assert_eq!(try_get(&client, "refused").await.unwrap(), None);
}

#[tokio::test]
async fn a_restored_store_refuses_votes_and_commits_until_a_check_of_every_store_has_passed() {
    let mut fleet = start_restored_fleet(3).await;
    assert_writes_are_refused(&fleet, 0).await;
    let export_directory = fleet.get_path("export");
    let export_arguments = ["export", export_directory.to_str().unwrap()];
    fleet.run_command(&export_arguments).assert_failure(4, "xalog status --endpoints");
    let result = run_xalog(&["status", "--endpoints", &fleet.cluster.get_endpoints()[..2].join(",")]);
    assert!(result.stdout.contains("awaits the check of its fleet restore"), "{result:?}");
    assert!(result.stderr.contains("upgrade any store of a release before 0.3.0"), "{result:?}");
    result.assert_failure(4, &format!("together with store {}", fleet.get_store_id(2)));
    fleet.serve_directory(0, "first-0").await;
    assert_writes_are_refused(&fleet, 0).await;

    let table = fleet.run_command(&["status"]).assert_success();
    assert!(!table.contains("awaits the check"), "{table}");
    fleet.cluster.nodes[0].kill().unwrap();
    fs::remove_dir_all(fleet.get_path("first-0/index")).unwrap();
    fleet.serve_directory(0, "first-0").await;
    fleet.commit_everywhere("booking").await;
    fleet.run_command(&export_arguments).assert_success();
    run_xalog(&["status", "--endpoint", &fleet.get_endpoint(0)]).assert_success();
    fleet.back_up().assert_success();
}

#[tokio::test]
async fn one_store_may_be_restored_again_only_until_another_has_voted() {
    let mut fleet = start_restored_fleet(2).await;
    fleet.run_command(&["status"]).assert_success();
    fleet.serve_restored_store(0, "second-0").await;
    fleet.run_command(&["status"]).assert_success();
    fleet.commit_everywhere("booking").await;
    fleet.run_command(&["status"]).assert_success();

    fleet.serve_restored_store(0, "third-0").await;
    fleet.serve_directory(1, "first-1").await;
    fleet.run_command(&["status"]).assert_failure(8, &format!("but {} had voted", fleet.get_endpoint(1)));
    fleet.back_up().assert_failure(8, "had voted");
    assert_writes_are_refused(&fleet, 0).await;
    fleet.serve_directory(0, "first-0").await;
    fleet.run_command(&["status"]).assert_failure(8, "is not the restore with which");
    fleet.serve_restored_store(1, "second-1").await;
    fleet.run_command(&["status"]).assert_success();
}

#[tokio::test]
async fn a_one_phase_commit_of_a_last_resource_counts_as_a_vote() {
    let mut fleet = start_restored_fleet(2).await;
    fleet.run_command(&["status"]).assert_success();
    let branch = fleet.prepare_branch("booking", 0).await;
    let request = create_execute("booking", vec![operation::put("booking", "value")], Completion::Commit);
    fleet.create_client(1).execute(request).await.unwrap();
    branch.commit().await.unwrap();
    fleet.serve_restored_store(0, "second-0").await;
    fleet.run_command(&["status"]).assert_failure(8, &format!("but {} had voted", fleet.get_endpoint(1)));
}

#[tokio::test]
async fn a_store_that_the_cut_lacks_needs_a_waiver_unless_it_is_empty() {
    let (mut fleet, added_nodes) = (Fleet::start(2, &[]).await, [TestNode::start(), TestNode::start()]);
    fleet.back_up().assert_success();
    fleet.prepare_branch("booking", 0).await.commit().await.unwrap();
    prepare_branch(&added_nodes[0].create_client(), "booking", vec![operation::put("booking", "value")])
        .await;
    added_nodes[0].create_client().commit(create_commit("booking")).await.unwrap();
    let flags = added_nodes.each_ref().map(|node| {
        format!("--endpoints={},{}", fleet.cluster.get_endpoints().join(","), node.process.get_endpoint())
    });
    let added_id = added_nodes[0].process.read_store_id().unwrap().to_string();
    for node_index in 0..2 {
        fleet.serve_restored_store(node_index, &format!("first-{node_index}")).await;
    }
    run_xalog(&["status", &flags[0]]).assert_failure(8, &format!("{added_id} is not in that cut"));
    assert_writes_are_refused(&fleet, 0).await;
    run_xalog(&["status", &flags[0], "--waive-store", &added_id]).assert_success();
    run_xalog(&["status", &flags[0]]).assert_success();

    for node_index in 0..2 {
        fleet.serve_restored_store(node_index, &format!("second-{node_index}")).await;
    }
    added_nodes[1].create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    run_xalog(&["status", &flags[1]]).assert_success();
    fleet.commit_everywhere("later").await;
}

/// Restores a fleet from a backup that precedes the returned store, which keeps its branch of a discarded booking.
async fn restore_without_added_store(node_count: usize) -> (Fleet, TestNode) {
    let (mut fleet, added_node) = (Fleet::start(node_count, &[]).await, TestNode::start());
    fleet.back_up().assert_success();
    let branch = fleet.prepare_branch("booking", 0).await;
    prepare_branch(&added_node.create_client(), "booking", vec![operation::put("booking", "value")]).await;
    branch.commit().await.unwrap();
    added_node.create_client().commit(create_commit("booking")).await.unwrap();
    for node_index in 0..node_count {
        fleet.serve_restored_store(node_index, &format!("first-{node_index}")).await;
    }
    (fleet, added_node)
}

fn check_with_endpoint(fleet: &Fleet, endpoint: &str) -> CommandResult {
    run_xalog(&["status", &format!("--endpoints={},{endpoint}", fleet.cluster.get_endpoints().join(","))])
}

#[tokio::test]
async fn a_check_confirms_no_store_while_a_listed_one_does_not_answer() {
    let (fleet, mut added_node) = restore_without_added_store(2).await;
    let endpoint = added_node.process.get_endpoint();
    added_node.process.kill().unwrap();
    let result = check_with_endpoint(&fleet, &endpoint);
    // A node before release 0.3.0 counts as one that does not answer.
    assert!(result.stderr.contains("upgrade any of a release before 0.3.0"), "{result:?}");
    result.assert_failure(6, "not serving");
    assert_writes_are_refused(&fleet, 0).await;
    added_node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    check_with_endpoint(&fleet, &endpoint).assert_failure(8, "is not in that cut");
}

#[tokio::test]
async fn a_check_confirms_no_store_while_a_listed_one_shows_only_a_follower() {
    let (fleet, group) = (start_restored_fleet(2).await, TestGroup::start().await);
    try_put(&group.connect_to_leader().await, "key", "value").await.unwrap();
    let follower = &group.members[(group.wait_for_leader().await + 1) % 3];
    let result = check_with_endpoint(&fleet, &follower.get_endpoint());
    assert_ne!(result.exit_code, Some(0), "{result:?}");
    assert_writes_are_refused(&fleet, 0).await;
}

#[tokio::test]
async fn a_store_that_a_cut_of_one_store_lacks_needs_a_waiver() {
    let (fleet, added_node) = restore_without_added_store(1).await;
    let endpoint = added_node.process.get_endpoint();
    check_with_endpoint(&fleet, &endpoint).assert_failure(8, "is not in that cut");
    let endpoints_flag = format!("--endpoints={},{endpoint}", fleet.get_endpoint(0));
    let added_id = added_node.process.read_store_id().unwrap().to_string();
    run_xalog(&["status", &endpoints_flag, "--waive-store", &added_id]).assert_success();
    check_with_endpoint(&fleet, &endpoint).assert_success();
}

#[tokio::test]
async fn a_store_that_the_first_check_omits_fails_the_next_one() {
    let (fleet, added_node) = restore_without_added_store(2).await;
    fleet.run_command(&["status"]);
    let result = check_with_endpoint(&fleet, &added_node.process.get_endpoint());
    assert_eq!(result.exit_code, Some(8), "the split fleet passes");
}

#[tokio::test]
async fn a_check_of_the_previous_release_does_not_clear_a_store_that_the_first_check_omits() {
    let (fleet, added_node) = restore_without_added_store(2).await;
    fleet.run_command(&["status"]).assert_success();
    let store_id = added_node.process.read_store_id().unwrap().0.to_vec();
    for endpoint in fleet.cluster.get_endpoints() {
        // As release 0.3.0 logs a store that has accepted a loss.
        let status = get_timeline_status(&endpoint).await;
        let request = RecordTimelinesRequest {
            expected_status: Some(TimelineStatus {
                creation_time_unix_ms: None,
                timeline_time_unix_ms: None,
                ..status
            }),
            known_timelines: vec![KnownTimeline {
                store_id: store_id.clone(),
                timeline_id: 1,
                is_waived: false,
            }],
            confirms_restore: false,
        };
        AdminClient::new(&endpoint, build_client_options()).unwrap().record_timelines(request).await.unwrap();
    }
    check_with_endpoint(&fleet, &added_node.process.get_endpoint()).assert_failure(8, "is not in that cut");
}

#[tokio::test]
async fn a_store_needs_no_waiver_if_a_check_has_accepted_it_or_it_was_created_after_the_restore() {
    for node_count in [1, 2] {
        let earlier_node = TestNode::start();
        earlier_node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
        let fleet = start_restored_fleet(node_count).await;
        check_with_endpoint(&fleet, &earlier_node.process.get_endpoint()).assert_success();
        try_put(&earlier_node.create_client(), "key", "value").await.unwrap();
        check_with_endpoint(&fleet, &earlier_node.process.get_endpoint()).assert_success();

        fleet.commit_everywhere("booking").await;
        let later_node = TestNode::start();
        try_put(&later_node.create_client(), "key", "value").await.unwrap();
        check_with_endpoint(&fleet, &later_node.process.get_endpoint()).assert_success();
    }
}

/// As release 0.3.0 creates and restores a store.
fn remove_times(node: &mut xalog_launcher::cluster::LocalNode) {
    node.kill().unwrap();
    let path = node.data_directory.join("log/manifest");
    let mut manifest: xalog_log::Manifest =
        xalog_log::metadata_file::decode(&fs::read(&path).unwrap(), &path).unwrap();
    manifest.properties.retain(|name, _| !["creation-time", "dated-timeline"].contains(&&name[..]));
    fs::write(path, manifest.encode_file()).unwrap();
    node.start().unwrap();
}

#[tokio::test]
async fn the_only_store_of_a_cut_that_the_previous_release_has_restored_accepts_another_store() {
    let (mut fleet, added_node) = (start_restored_fleet(1).await, TestNode::start());
    remove_times(&mut fleet.cluster.nodes[0]);
    fleet.wait_until_ready().await;
    try_put(&added_node.create_client(), "key", "value").await.unwrap();
    check_with_endpoint(&fleet, &added_node.process.get_endpoint()).assert_success();
}

/// `journal/bugs/undated-restore-accepts-omitted-store.md` describes this open bug.
#[tokio::test]
#[should_panic(expected = "the split fleet passes")]
async fn a_store_that_the_first_check_of_a_restore_by_the_previous_release_omits_fails_the_next_one() {
    let (mut fleet, added_node) = restore_without_added_store(2).await;
    fleet.cluster.nodes.iter_mut().for_each(remove_times);
    fleet.wait_until_ready().await;
    fleet.run_command(&["status"]).assert_success();
    let result = check_with_endpoint(&fleet, &added_node.process.get_endpoint());
    assert_eq!(result.exit_code, Some(8), "the split fleet passes");
}

#[tokio::test]
async fn a_store_of_the_previous_release_that_the_first_check_omits_fails_the_next_one() {
    let (fleet, mut added_node) = restore_without_added_store(2).await;
    remove_times(&mut added_node.process);
    added_node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    fleet.run_command(&["status"]).assert_success();
    let result = check_with_endpoint(&fleet, &added_node.process.get_endpoint());
    assert_eq!(result.exit_code, Some(8), "the split fleet passes");
}

#[tokio::test]
async fn an_unused_store_needs_no_waiver_after_earlier_checks_and_restores() {
    let (mut fleet, mut unused_node) = (start_restored_fleet(2).await, TestNode::start());
    unused_node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let endpoint = unused_node.process.get_endpoint();
    run_xalog(&["status", &format!("--endpoints={},{endpoint}", fleet.get_endpoint(0))])
        .assert_failure(4, &fleet.get_store_id(1));
    (0..2).for_each(|_| _ = check_with_endpoint(&fleet, &endpoint).assert_success());
    for node_index in 0..2 {
        fleet.serve_restored_store(node_index, &format!("second-{node_index}")).await;
    }
    unused_node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    check_with_endpoint(&fleet, &endpoint).assert_success();
    fleet.commit_everywhere("booking").await;

    // It has logged the others' current timelines, so their lack of a branch decides its first vote.
    prepare_branch(&unused_node.create_client(), "first", vec![operation::put("first", "value")]).await;
    let endpoints_flag = format!("--endpoints={},{endpoint}", fleet.cluster.get_endpoints().join(","));
    assert_eq!(
        run_xalog(&["transaction", "--json", "1:first:", &endpoints_flag]).parse_json()["decision"],
        "rollback"
    );
    for node_index in 0..2 {
        fleet.serve_restored_store(node_index, &format!("third-{node_index}")).await;
    }
    check_with_endpoint(&fleet, &endpoint).assert_failure(8, "is not in that cut");
}

/// Returns the request of a client of the restore that the only store serves.
async fn commit_on_restore(fleet: &Fleet, key: &str) -> GetStoreInfoRequest {
    let client = fleet.create_client(0);
    try_put(&client, key, "value").await.unwrap();
    GetStoreInfoRequest {
        known_point: client.get_store_info(Default::default()).await.unwrap().point,
        ..Default::default()
    }
}

#[tokio::test]
async fn an_abandoned_restore_stops_serving_once_it_has_seen_the_current_one() {
    let mut fleet = start_restored_fleet(1).await;
    let abandoned_request = commit_on_restore(&fleet, "abandoned").await;
    fleet.serve_restored_store(0, "current").await;
    let result = fleet.create_client(0).get_store_info(abandoned_request).await;
    assert!(assert_refused(result, ErrorCode::StaleStore).is_loss_accepted);
    let current_request = commit_on_restore(&fleet, "current").await;

    fleet.serve_directory(0, "first-0").await;
    let result = fleet.create_client(0).get_store_info(current_request.clone()).await;
    assert!(assert_refused(result, ErrorCode::StaleStore).message.contains("another restore"));
    assert_refused(try_get(&fleet.create_client(0), "current").await, ErrorCode::StaleStore);
    assert_refused(try_put(&fleet.create_client(0), "later", "value").await, ErrorCode::StaleStore);

    // The operator keeps this one after all.
    fleet.accept_loss(0).await;
    let result = fleet.create_client(0).get_store_info(current_request).await;
    assert!(assert_refused(result, ErrorCode::StaleStore).is_loss_accepted);
    assert_eq!(fleet.find_key("abandoned").await, [0]);
}

/// Returns whether the only store still serves new clients after it has refused `request`.
async fn is_serving_after_refusal(fleet: &Fleet, request: &GetStoreInfoRequest) -> bool {
    assert_refused(fleet.create_client(0).get_store_info(request.clone()).await, ErrorCode::StaleStore);
    try_get(&fleet.create_client(0), "key").await.is_ok()
}

#[tokio::test]
async fn a_restore_that_has_refused_a_sibling_in_its_first_run_serves_after_each_restart() {
    let mut fleet = start_restored_fleet(1).await;
    let request = commit_on_restore(&fleet, "abandoned").await;
    fleet.serve_restored_store(0, "current").await;
    for _ in 0..3 {
        assert!(is_serving_after_refusal(&fleet, &request).await);
        fleet.serve_directory(0, "current").await;
    }

    // An accepted loss makes the sibling the current restore again.
    fleet.serve_directory(0, "first-0").await;
    fleet.accept_loss(0).await;
    let request = commit_on_restore(&fleet, "later").await;
    fleet.serve_directory(0, "current").await;
    assert!(!is_serving_after_refusal(&fleet, &request).await);
}

#[tokio::test]
async fn a_sibling_marks_no_store_that_has_accepted_its_loss() {
    let mut fleet = start_restored_fleet(1).await;
    commit_on_restore(&fleet, "kept").await;
    fleet.serve_restored_store(0, "second").await;
    let request = commit_on_restore(&fleet, "discarded").await;
    fleet.serve_directory(0, "first-0").await;
    assert!(!is_serving_after_refusal(&fleet, &request).await);
    fleet.accept_loss(0).await;
    for _ in 0..2 {
        fleet.serve_directory(0, "first-0").await;
        assert!(is_serving_after_refusal(&fleet, &request).await);
    }
}

/// `journal/bugs/late-old-client-stops-restarted-restore.md` describes this open bug.
#[tokio::test]
#[should_panic(expected = "the current restore is stale")]
async fn the_current_restore_serves_although_a_client_of_a_sibling_first_connects_after_a_restart() {
    let mut fleet = start_restored_fleet(1).await;
    let request = commit_on_restore(&fleet, "abandoned").await;
    fleet.serve_restored_store(0, "current").await;
    commit_on_restore(&fleet, "current").await;
    fleet.serve_directory(0, "current").await;
    assert!(is_serving_after_refusal(&fleet, &request).await, "the current restore is stale");
}

#[tokio::test]
async fn an_abandoned_restore_of_a_group_stops_serving_once_it_has_seen_the_current_one() {
    let (mut current, mut group) = (Fleet::start(1, &[]).await, TestGroup::start().await);
    let (backup_flag, path) = (current.get_backup_flag(), current.get_path("current"));
    run_xalog(&["backup", &backup_flag, "--endpoint", &group.get_endpoint()]).assert_success();
    restore_group(&mut group, &[&backup_flag]).await;
    group.members.iter_mut().for_each(|member| member.kill().unwrap());
    run_xalog(&["restore", &backup_flag, "--data-directory", path.to_str().unwrap(), "--accept-data-loss"])
        .assert_success();
    current.serve_directory(0, "current").await;
    let request = commit_on_restore(&current, "current").await;
    group.start_members().await;
    assert_refused(group.connect_to_leader().await.get_store_info(request).await, ErrorCode::StaleStore);
    assert!(try_get(&group.create_client(), "current").await.is_err(), "the abandoned restore serves");
}

#[tokio::test]
async fn an_abandoned_restore_that_has_never_stopped_stops_serving_once_it_has_seen_the_current_one() {
    let (fleet, mut current) = (start_restored_fleet(1).await, Fleet::start(1, &[]).await);
    fleet.restore_backup("current", &["--store-id", &fleet.get_store_id(0)]).assert_success();
    current.serve_directory(0, fleet.get_path("current").to_str().unwrap()).await;
    let request = commit_on_restore(&current, "current").await;
    assert_refused(fleet.create_client(0).get_store_info(request).await, ErrorCode::StaleStore);
    assert!(try_get(&fleet.create_client(0), "current").await.is_err(), "the abandoned restore serves");
}

/// `journal/bugs/wrong-clock-hides-later-restore.md` describes this open bug.
#[tokio::test]
#[should_panic(expected = "the abandoned restore serves")]
async fn an_abandoned_restore_stops_serving_although_the_clock_of_the_current_restore_was_slow() {
    let (fleet, mut current) = (start_restored_fleet(1).await, Fleet::start(1, &[]).await);
    let path = fleet.get_path("current");
    let output = std::process::Command::new(EXECUTABLE)
        .env("LD_PRELOAD", build_preload_library("clock_offset", &fleet.get_path("")))
        .env("CLOCK_OFFSET_S", "-3600")
        .args([
            "restore",
            "--accept-data-loss",
            &fleet.get_backup_flag(),
            "--store-id",
            &fleet.get_store_id(0),
        ])
        .arg("--data-directory")
        .arg(&path)
        .output();
    CommandResult::from(output.unwrap()).assert_success();
    current.serve_directory(0, path.to_str().unwrap()).await;
    let request = commit_on_restore(&current, "current").await;
    assert!(!is_serving_after_refusal(&fleet, &request).await, "the abandoned restore serves");
}

/// Restores `earlier`, which does not start, and then serves `later`. Returns the request of a client of `later`.
async fn serve_later_of_two_restores() -> (Fleet, GetStoreInfoRequest) {
    let mut fleet = Fleet::start(1, &[]).await;
    fleet.back_up().assert_success();
    fleet.restore_backup("earlier", &["--store-id", &fleet.get_store_id(0)]).assert_success();
    // A timeline's time has a resolution of 16 ms.
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    fleet.serve_restored_store(0, "later").await;
    let request = commit_on_restore(&fleet, "later").await;
    (fleet, request)
}

#[tokio::test]
async fn an_abandoned_restore_that_first_starts_after_the_current_one_stops_serving() {
    let (mut fleet, request) = serve_later_of_two_restores().await;
    fleet.serve_directory(0, "earlier").await;
    assert!(!is_serving_after_refusal(&fleet, &request).await, "the abandoned restore serves");
}

/// `journal/bugs/rejected-restore-stops-current-group.md` describes this open bug.
#[tokio::test]
#[should_panic(expected = "the chosen restore is stale")]
async fn a_chosen_restore_serves_although_a_rejected_one_was_restored_later() {
    let (mut fleet, request) = serve_later_of_two_restores().await;
    fleet.serve_directory(0, "earlier").await;
    assert!(is_serving_after_refusal(&fleet, &request).await, "the chosen restore is stale");
}

#[tokio::test]
async fn an_earlier_restore_that_accepts_the_loss_of_a_later_one_refuses_only_its_clients() {
    let (mut fleet, request) = serve_later_of_two_restores().await;
    run_xalog(&["accept-data-loss", "--data-directory", fleet.get_path("earlier").to_str().unwrap()])
        .assert_success();
    fleet.serve_directory(0, "earlier").await;
    assert!(is_serving_after_refusal(&fleet, &request).await);
}

#[tokio::test]
async fn the_current_restore_of_a_group_refuses_only_the_client_of_an_earlier_one_after_a_handover() {
    let mut group = TestGroup::start().await;
    let backup_flag = format!("--backup-directory={}", group.directory.path().join("backup").display());
    run_xalog(&["backup", &backup_flag, "--endpoint", &group.get_endpoint()]).assert_success();
    restore_group(&mut group, &[&backup_flag]).await;
    let known_point = group.connect_to_leader().await.get_store_info(Default::default()).await.unwrap().point;
    restore_group(&mut group, &[&backup_flag]).await;
    group.transfer_leadership((group.wait_for_leader().await + 1) % 3).await;
    let request = GetStoreInfoRequest { known_point, ..Default::default() };
    let result = group.connect_to_leader().await.get_store_info(request).await;
    assert!(assert_refused(result, ErrorCode::StaleStore).is_loss_accepted);
    try_put(&group.connect_to_leader().await, "key", "value").await.unwrap();
}

#[tokio::test]
async fn a_later_leader_refuses_only_the_client_of_a_sibling_that_its_predecessor_has_refused() {
    let (mut abandoned, mut group) = (Fleet::start(1, &[]).await, TestGroup::start().await);
    let (backup_flag, path) = (abandoned.get_backup_flag(), abandoned.get_path("abandoned"));
    run_xalog(&["backup", &backup_flag, "--endpoint", &group.get_endpoint()]).assert_success();
    let library_path =
        &*build_preload_library("clock_offset", &abandoned.get_path("")).display().to_string().leak();
    let output = std::process::Command::new(EXECUTABLE)
        .envs([("LD_PRELOAD", library_path), ("CLOCK_OFFSET_S", "3600")])
        .args(["restore", "--accept-data-loss", &backup_flag, "--data-directory", path.to_str().unwrap()])
        .output();
    CommandResult::from(output.unwrap()).assert_success();
    abandoned.serve_directory(0, "abandoned").await;
    let request = commit_on_restore(&abandoned, "abandoned").await;
    // For this member, the sibling's time has passed.
    group.members[2].variables = vec![("LD_PRELOAD", library_path), ("CLOCK_OFFSET_S", "7200")];
    restore_group(&mut group, &[&backup_flag]).await;
    for leader_index in [0, 2] {
        group.transfer_leadership(leader_index).await;
        let result = group.connect_to_leader().await.get_store_info(request.clone()).await;
        assert!(assert_refused(result, ErrorCode::StaleStore).is_loss_accepted, "member {leader_index}");
    }
    try_put(&group.connect_to_leader().await, "key", "value").await.unwrap();
}

#[tokio::test]
async fn a_store_that_is_not_restored_needs_a_waiver_whenever_it_has_accepted_a_loss() {
    let mut fleet = Fleet::start(2, &[]).await;
    fleet.back_up().assert_success();
    fleet.waive_store(1).assert_failure(2, "no serving store was restored");
    fleet.accept_loss(1).await;
    fleet.commit_everywhere("later").await;
    fleet.serve_restored_store(0, "restored").await;
    for _ in 0..2 {
        fleet.run_command(&["status"]).assert_failure(8, &format!("but {} was not", fleet.get_endpoint(1)));
        fleet.accept_loss(1).await;
    }
    fleet.waive_store(1).assert_success();
    fleet.commit_everywhere("booking").await;
    fleet.run_command(&["status"]).assert_success();

    fleet.serve_restored_store(0, "restored-again").await;
    fleet.run_command(&["status"]).assert_failure(8, "was not");
}

#[tokio::test]
async fn a_lost_store_is_waived_and_needs_another_waiver_if_it_is_restored_after_a_vote() {
    let mut fleet = start_restored_fleet(2).await;
    fleet.cluster.nodes[1].kill().unwrap();
    run_xalog(&["status", "--endpoints", &fleet.get_endpoint(0), "--waive-store", &fleet.get_store_id(1)])
        .assert_success();
    fleet.prepare_branch("alone", 0).await.commit().await.unwrap();
    fleet.serve_directory(1, "first-1").await;
    fleet.run_command(&["status"]).assert_failure(8, "had voted");
    fleet.waive_store(1).assert_success();
    fleet.commit_everywhere("booking").await;
}

#[tokio::test]
async fn an_accepted_loss_keeps_the_check_that_a_restored_store_awaits() {
    for has_index in [true, false] {
        let mut fleet = Fleet::start(2, &[]).await;
        fleet.back_up().assert_success();
        fleet.commit_everywhere("later").await;
        fleet.serve_restored_store(0, "restored-0").await;
        if !has_index {
            fleet.cluster.nodes[0].kill().unwrap();
            fs::remove_dir_all(fleet.get_path("restored-0/index")).unwrap();
        }
        for _ in 0..2 {
            fleet.accept_loss(0).await;
            assert_writes_are_refused(&fleet, 0).await;
            fleet.run_command(&["status"]).assert_failure(8, "was not");
        }
        fleet.serve_restored_store(1, "restored-1").await;
        fleet.run_command(&["status"]).assert_success();
        fleet.accept_loss(0).await;
        fleet.commit_everywhere("booking").await;
    }
}

#[tokio::test]
async fn a_restored_store_that_has_voted_needs_no_check_after_an_accepted_loss_without_its_index() {
    let mut fleet = start_restored_fleet(2).await;
    fleet.run_command(&["status"]).assert_success();
    fleet.commit_everywhere("booking").await;
    fleet.back_up().assert_success();
    let path = fleet.get_path("alone");
    let backup_flag = format!("{}/cut-2/{}", fleet.get_backup_flag(), fleet.get_store_id(0));
    run_xalog(&["restore", &backup_flag, "--data-directory", path.to_str().unwrap()]).assert_success();
    fs::remove_dir_all(path.join("index")).unwrap();
    fleet.cluster.nodes[0].data_directory = path;
    fleet.accept_loss(0).await;
    fleet.commit_everywhere("later").await;
}

#[tokio::test]
async fn an_accepted_loss_keeps_the_check_of_the_only_store_of_a_cut() {
    let (mut fleet, added_node) = restore_without_added_store(1).await;
    fleet.accept_loss(0).await;
    check_with_endpoint(&fleet, &added_node.process.get_endpoint()).assert_failure(8, "is not in that cut");
}

#[tokio::test]
async fn a_loss_that_descends_from_a_checked_restore_needs_no_waiver() {
    let mut fleet = start_restored_fleet(2).await;
    fleet.run_command(&["status"]).assert_success();
    fleet.commit_everywhere("booking").await;
    fleet.accept_loss(1).await;
    fleet.back_up().assert_success();
}

#[tokio::test]
async fn a_missing_branch_is_evidence_only_if_the_voter_had_logged_the_timeline_of_its_store() {
    let mut fleet = Fleet::start(2, &[]).await;
    fleet.accept_loss(1).await;
    fleet.prepare_branch("unordered", 0).await;
    fleet.run_command(&["status"]).assert_success();
    fleet.prepare_branch("later", 0).await;
    // The rows keep their order with the votes when the cleaner moves them, and when the index is rebuilt.
    for _ in 0..10 {
        try_put(&fleet.create_client(0), "row", vec![0; 50_000]).await.unwrap();
    }
    let client = AdminClient::new(&fleet.get_endpoint(0), build_client_options()).unwrap();
    client.clean_log().await.unwrap();
    let node = &mut fleet.cluster.nodes[0];
    node.kill().unwrap();
    fs::remove_dir_all(node.data_directory.join("index")).unwrap();
    node.restart().unwrap();
    fleet.wait_until_ready().await;

    fleet.back_up().assert_success();
    let result = fleet.restore_backup("restored", &[]);
    assert!(!result.stderr.contains("1:later:"), "{result:?}");
    result.assert_failure(4, "1:unordered:");
}

#[tokio::test]
async fn a_rehearsal_has_the_rows_under_other_store_ids_and_its_clients_leave_the_original_serving() {
    let (fleet, mut rehearsal) = (Fleet::start(2, &[]).await, Fleet::start(2, &[]).await);
    fleet.commit_everywhere("booking").await;
    fleet.back_up().assert_success();
    let restore_rehearsal = |backup_flag: &str, path: &Path, flags: &[&str]| {
        let arguments = ["restore", "--rehearsal", backup_flag, "--data-directory", path.to_str().unwrap()];
        run_xalog(&[&arguments, flags].concat()).assert_success();
    };
    for (node_index, name) in ["copy-0", "copy-1"].into_iter().enumerate() {
        let flags = ["--store-id", &fleet.get_store_id(node_index)];
        (0..2).for_each(|_| restore_rehearsal(&fleet.get_backup_flag(), &rehearsal.get_path(name), &flags));
        rehearsal.serve_directory(node_index, name).await;
    }
    assert_writes_are_refused(&rehearsal, 0).await;
    rehearsal.run_command(&["status"]).assert_success();
    rehearsal.commit_everywhere("rehearsed").await;

    let store_flag = format!("{}/cut-1/{}", fleet.get_backup_flag(), fleet.get_store_id(1));
    restore_rehearsal(&store_flag, &rehearsal.get_path("single"), &[]);
    run_xalog(&["verify", "--data-directory", rehearsal.get_path("single").to_str().unwrap()])
        .assert_success();
    rehearsal.serve_directory(1, "single").await;
    assert_eq!(rehearsal.find_key("booking").await, [0, 1]);
    for node_index in 0..2 {
        assert_ne!(rehearsal.get_store_id(node_index), fleet.get_store_id(node_index));
        let known_point =
            rehearsal.create_client(node_index).get_store_info(Default::default()).await.unwrap().point;
        let request = GetStoreInfoRequest { known_point, ..Default::default() };
        assert_refused(fleet.create_client(node_index).get_store_info(request).await, ErrorCode::StaleStore);
    }
    fleet.commit_everywhere("later").await;
}

fn restore_member(group: &mut TestGroup, index: usize, flags: &[&str]) {
    let member = &mut group.members[index];
    member.kill().unwrap();
    fs::remove_dir_all(&member.data_directory).unwrap();
    run_xalog(&[&["restore", "--data-directory", member.data_directory.to_str().unwrap()], flags].concat())
        .assert_success();
}

/// Restores the first member with an accepted loss, and starts the others empty.
async fn restore_group(group: &mut TestGroup, flags: &[&str]) {
    for member in &mut group.members[1..] {
        member.kill().unwrap();
        fs::remove_dir_all(&member.data_directory).unwrap();
    }
    restore_member(group, 0, &[flags, &["--accept-data-loss"]].concat());
    group.start_members().await;
}

#[tokio::test]
async fn a_check_finds_the_leader_of_a_restored_group_that_is_listed_by_a_follower() {
    let (mut fleet, mut group) = (Fleet::start(1, &[]).await, TestGroup::start().await);
    let backup_flag = fleet.get_backup_flag();
    let endpoints_flag = format!("--endpoints={},{}", fleet.get_endpoint(0), group.get_endpoint());
    run_xalog(&["backup", &backup_flag, &endpoints_flag, LONG_HOLD_FLAG]).assert_success();
    let store_id = group.members[0].read_store_id().unwrap().to_string();
    restore_group(&mut group, &[&backup_flag, "--store-id", &store_id]).await;
    let follower_endpoint = group.members[(group.wait_for_leader().await + 1) % 3].get_endpoint();
    check_with_endpoint(&fleet, &follower_endpoint).assert_failure(8, "was not");
    fleet.serve_restored_store(0, "restored").await;
    for endpoint in [follower_endpoint, group.get_endpoint().replace('+', ",")] {
        check_with_endpoint(&fleet, &endpoint).assert_success();
        try_put(&group.connect_to_leader().await, "key", "value").await.unwrap();
    }
}

#[tokio::test]
async fn a_member_that_was_down_during_a_repeated_check_leads_with_its_result_and_the_first_vote() {
    let (mut fleet, mut group) = (Fleet::start(1, &[]).await, TestGroup::start().await);
    let backup_flag = fleet.get_backup_flag();
    let endpoints_flag = format!("--endpoints={},{}", fleet.get_endpoint(0), group.get_endpoint());
    let back_up = || run_xalog(&["backup", &backup_flag, &endpoints_flag, LONG_HOLD_FLAG]);
    back_up().assert_success();
    let store_id = group.members[0].read_store_id().unwrap().to_string();
    restore_group(&mut group, &[&backup_flag, "--store-id", &store_id]).await;
    fleet.serve_restored_store(0, "first").await;
    group.transfer_leadership(1).await;
    assert_eq!(get_timeline_status(&group.get_endpoint()).await.phase(), RestorePhase::Unconfirmed);
    run_xalog(&["status", &endpoints_flag]).assert_success();

    group.wait_until_redundant().await;
    group.members[2].kill().unwrap();
    fleet.serve_restored_store(0, "second").await;
    run_xalog(&["status", &endpoints_flag]).assert_success();
    prepare_branch(&group.connect_to_leader().await, "booking", vec![operation::put("key", "value")]).await;
    let status = get_timeline_status(&group.get_endpoint()).await;
    group.members[2].start().unwrap();
    group.wait_until_redundant().await;
    group.transfer_leadership(2).await;
    assert_eq!(get_timeline_status(&group.get_endpoint()).await, status);
    run_xalog(&["status", &endpoints_flag]).assert_success();

    fleet.serve_restored_store(0, "third").await;
    back_up().assert_failure(8, "had voted");
    fleet.serve_directory(0, "second").await;
    back_up().assert_success();
}

async fn wait_for_timeline_conflict(group: &TestGroup) {
    let has_conflict =
        async || group.members.iter().any(|member| member.read_log_tail().contains("is on timeline"));
    wait_until("a member refuses the other timeline", has_conflict).await;
}

/// Its log is a prefix of the leader's, and batches would not tell it of the accepted loss.
#[tokio::test]
async fn a_copy_from_before_a_restore_does_not_join_the_restored_group() {
    let mut group = TestGroup::start().await;
    let backup_flag = format!("--backup-directory={}", group.directory.path().join("backup").display());
    run_xalog(&["backup", &backup_flag, "--endpoint", &group.get_endpoint()]).assert_success();
    restore_group(&mut group, &[&backup_flag]).await;
    let follower_index = (group.wait_for_leader().await + 1) % 3;
    restore_member(&mut group, follower_index, &[&backup_flag]);
    // It may exit at once.
    let _ = group.members[follower_index].start();
    wait_for_timeline_conflict(&group).await;
    try_put(&group.connect_to_leader().await, "key", "value").await.unwrap();
}

#[tokio::test]
async fn the_members_of_the_lost_history_do_not_overwrite_a_restored_directory() {
    let mut group = TestGroup::start().await;
    let backup_flag = format!("--backup-directory={}", group.directory.path().join("backup").display());
    run_xalog(&["backup", &backup_flag, "--endpoint", &group.get_endpoint()]).assert_success();
    group.transfer_leadership(1).await;
    try_put(&group.connect_to_leader().await, "discarded", "value").await.unwrap();
    restore_member(&mut group, 0, &[&backup_flag, "--accept-data-loss"]);
    // It may exit at once.
    let _ = group.members[0].start();
    wait_for_timeline_conflict(&group).await;

    group.members.iter_mut().for_each(|member| member.kill().unwrap());
    group.members[1..].iter().for_each(|member| fs::remove_dir_all(&member.data_directory).unwrap());
    group.start_members().await;
    assert_eq!(try_get(&group.connect_to_leader().await, "discarded").await.unwrap(), None);
}

#[tokio::test]
async fn status_fails_while_a_group_serves_without_the_restore_of_one_member() {
    let mut group = TestGroup::start().await;
    let backup_flag = format!("--backup-directory={}", group.directory.path().join("backup").display());
    run_xalog(&["backup", &backup_flag, "--endpoint", &group.get_endpoint()]).assert_success();
    group.transfer_leadership(1).await;
    restore_member(&mut group, 0, &[&backup_flag, "--accept-data-loss"]);
    group.members[0].start().unwrap();
    wait_for_timeline_conflict(&group).await;
    let check_group = || run_xalog(&["status", "--endpoints", &group.get_endpoint()]);
    wait_until("the restored member and the leader answer", async || {
        let stdout = check_group().stdout;
        stdout.contains("joining") && stdout.contains("serving")
    })
    .await;
    let expected_message = format!("{} was restored", group.members[0].get_endpoint());
    check_group().assert_failure(8, &expected_message);
    let directory_flag = format!("--directory={}", group.directory.path().join("coordinator").display());
    let loss_flag = format!("--accept-data-loss={}", group.members[0].read_store_id().unwrap());
    let arguments = [
        "resolve",
        &directory_flag,
        "--coordinator-id=0123456789abcdef",
        "--endpoints",
        &group.get_endpoint(),
    ];
    run_xalog(&arguments).assert_success();
    run_xalog(&["resolve", &directory_flag, &loss_flag]).assert_failure(8, &expected_message);
    group.members[0].kill().unwrap();
    run_xalog(&["resolve", &directory_flag, &loss_flag]).assert_failure(4, "which its unreachable member");
}

/// Returns the `--restored-cut` of a restore with `flags`.
fn read_cut_flag(group: &TestGroup, flags: &[&str]) -> String {
    let copy_flag = format!("--data-directory={}", group.directory.path().join("copy").display());
    let summary = run_xalog(&[&["restore", "--json", &copy_flag], flags].concat()).parse_json();
    format!("--restored-cut={}", summary["cut"].as_str().unwrap())
}

#[tokio::test]
async fn status_with_the_cut_fails_while_the_restored_member_of_a_group_is_down() {
    let mut group = TestGroup::start().await;
    let backup_flag = format!("--backup-directory={}", group.directory.path().join("backup").display());
    let endpoints_flag = format!("--endpoints={}", group.get_endpoint());
    run_xalog(&["backup", &backup_flag, &endpoints_flag, LONG_HOLD_FLAG]).assert_success();
    let store_flag = format!("--store-id={}", group.members[0].read_store_id().unwrap());
    let flags = [&backup_flag, &store_flag, "--accept-data-loss"];
    let cut_flag = read_cut_flag(&group, &flags);
    let check_group = || run_xalog(&["status", &endpoints_flag, &cut_flag]);
    // In the second iteration, the other members serve an earlier restore of the same cut.
    for expected_message in ["no listed store serves it", "has voted since a restore of it"] {
        try_put(&group.connect_to_leader().await, "discarded", "").await.unwrap();
        group.wait_until_redundant().await;
        group.ensure_leader(1).await;
        restore_member(&mut group, 0, &flags);
        check_group().assert_failure(4, expected_message);
        restore_group(&mut group, &flags[..2]).await;
        check_group().assert_success();
        assert_eq!(try_get(&group.create_client(), "discarded").await.unwrap(), None);
    }
}

/// journal/bugs/fleet-check-passes-before-restored-member-starts.md
#[tokio::test]
#[should_panic(expected = "the ignored restore passes")]
async fn status_without_the_cut_fails_while_the_restored_member_of_a_group_is_down() {
    let mut group = TestGroup::start().await;
    let backup_flag = format!("--backup-directory={}", group.directory.path().join("backup").display());
    run_xalog(&["backup", &backup_flag, "--endpoint", &group.get_endpoint()]).assert_success();
    try_put(&group.connect_to_leader().await, "discarded", "").await.unwrap();
    group.ensure_leader(1).await;
    restore_member(&mut group, 0, &[&backup_flag, "--accept-data-loss"]);
    assert!(try_get(&group.connect_to_leader().await, "discarded").await.unwrap().is_some());
    let result = run_xalog(&["status", "--endpoints", &group.get_endpoint()]);
    assert_ne!(result.exit_code, Some(0), "the ignored restore passes");
}

/// A node of release 0.3.0 can lead only such a store, and records no vote for a one-phase commit.
#[tokio::test]
async fn status_with_the_cut_needs_every_listed_member_of_a_store_of_format_4() {
    for is_format_4 in [true, false] {
        let mut group = TestGroup::create(3);
        if is_format_4 {
            let path = group.members[0].data_directory.join("log").join(MANIFEST_FILE_NAME);
            let mut manifest: Manifest = metadata_file::decode(&fs::read(&path).unwrap(), &path).unwrap();
            manifest.properties.remove("active-format").unwrap();
            fs::write(&path, manifest.encode_file()).unwrap();
        }
        group.start_members().await;
        let backup_flag = format!("--backup-directory={}", group.directory.path().join("backup").display());
        let endpoints_flag = format!("--endpoints={}", group.get_endpoint());
        run_xalog(&["backup", &backup_flag, &endpoints_flag, LONG_HOLD_FLAG]).assert_success();
        let store_flag = format!("--store-id={}", group.members[0].read_store_id().unwrap());
        let flags = [&backup_flag, &store_flag, "--accept-data-loss"];
        let cut_flag = read_cut_flag(&group, &flags);
        let check_group = || run_xalog(&["status", &endpoints_flag, &cut_flag]);
        restore_group(&mut group, &flags[..2]).await;
        check_group().assert_success();
        group.ensure_leader(1).await;
        restore_member(&mut group, 0, &flags);
        if is_format_4 {
            check_group().assert_failure(4, "does not answer, and may have a later restore");
        } else {
            check_group().assert_success();
        }

        // An empty member without reachable peers reports no point, like a restored member of release 0.3.0.
        let mut empty_group = TestGroup::create(3);
        empty_group.members[1].start().unwrap();
        empty_group.wait_for_state(1, NodeState::Joining).await;
        let members = [&empty_group.members[1], &group.members[1], &group.members[2]];
        let endpoint = members.map(|member| member.get_endpoint()).join("+");
        let result = run_xalog(&["status", "--endpoints", &endpoint, &cut_flag]);
        if is_format_4 {
            result.assert_failure(4, &format!("{} has not caught up", members[0].get_endpoint()));
        } else {
            result.assert_success();
        }
    }
}

#[tokio::test]
async fn status_refuses_a_malformed_cut_instead_of_matching_an_accepted_loss() {
    let mut fleet = Fleet::start(2, &[]).await;
    fleet.accept_loss(0).await;
    for cut in ["", "/00000000", "2027-01-09T16:58:59.412Z", "2027-01-09T16:58:59.412Z/00000000;"] {
        fleet.run_command(&["status", "--restored-cut", cut]).assert_failure(2, "expected TIME/CHECKSUM");
    }
}

#[tokio::test]
async fn commands_of_format_3_cannot_decode_the_status_of_a_store_with_an_accepted_loss() {
    use prost::Message;

    #[derive(prost::Message)]
    struct Format3Status {
        #[prost(message, optional, tag = "6")]
        restored_cut: Option<()>,
    }

    let mut fleet = Fleet::start(2, &[]).await;
    fleet.accept_loss(0).await;
    for (node_index, is_decodable) in [(0, false), (1, true)] {
        let endpoint = format!("http://{}", fleet.get_endpoint(node_index));
        let mut client = xalog_proto::admin_client::AdminClient::connect(endpoint).await.unwrap();
        let response = client.get_status(xalog_proto::GetStatusRequest::default()).await.unwrap();
        assert_eq!(Format3Status::decode(&*response.get_ref().encode_to_vec()).is_ok(), is_decodable);
        assert!(response.metadata().contains_key(xalog_proto::MAX_FORMAT_METADATA));
    }
}
