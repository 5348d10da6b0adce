//! Groups of three members, as an operator uses them. The simulation covers the interleavings.

mod support;

use std::{fs, os::unix::fs::FileExt, time::Duration};

use support::{failing_link::*, group::TestGroup, *};
use tokio::time::{sleep, timeout};
use xalog_client::operation;
use xalog_proto::{
    ErrorCode, GetStoreInfoRequest, NodeState, resource_manager_client::ResourceManagerClient,
};

/// Several election timeouts, for what must not happen. A slow machine only makes the test weaker.
const OBSERVATION_TIME: Duration = Duration::from_millis(1500);
const ADMIT_COMMAND: [&str; 2] = ["admit-member", "--accept-data-loss-risk"];

async fn fill_store(group: &TestGroup) {
    let client = group.connect_to_leader().await;
    try_put(&client, "row", "value").await.unwrap();
    prepare_branch(&client, "in-doubt", vec![operation::put("locked", "pending")]).await;
}

async fn check_store(group: &TestGroup) {
    let client = group.connect_to_leader().await;
    assert_eq!(try_get(&client, "row").await.unwrap().as_deref(), Some("value"));
    assert_eq!(list_in_doubt(&client).await, ["in-doubt"]);
    assert_refused(try_get(&client, "locked").await, ErrorCode::LockConflict);
    try_put(&client, "other", "value").await.unwrap();
}

/// Returns the indexes of the leader and of both followers.
async fn start_filled_group() -> (TestGroup, [usize; 3]) {
    let group = TestGroup::start().await;
    fill_store(&group).await;
    let leader = group.wait_for_leader().await;
    (group, [0, 1, 2].map(|offset| (leader + offset) % 3))
}

async fn get_store_info(
    group: &TestGroup,
    index: usize,
    request: GetStoreInfoRequest,
) -> Result<xalog_proto::GetStoreInfoResponse, xalog_proto::Error> {
    let address = format!("http://{}", group.members[index].get_endpoint());
    let result = ResourceManagerClient::connect(address).await.unwrap().get_store_info(request).await;
    result.map(tonic::Response::into_inner).map_err(|status| {
        let trailer = status.metadata().get_bin(xalog_proto::ERROR_TRAILER).unwrap();
        prost::Message::decode(trailer.to_bytes().unwrap()).unwrap()
    })
}

#[tokio::test]
async fn a_follower_replaces_each_killed_leader_with_its_commits_and_locks() {
    let (mut group, _) = start_filled_group().await;
    for _ in 0..3 {
        let leader = group.wait_for_leader().await;
        group.members[leader].kill().unwrap();
        check_store(&group).await;
        group.members[leader].start().unwrap();
        group.wait_until_redundant().await;
    }
}

#[tokio::test]
async fn a_follower_names_the_leader_which_lists_the_members() {
    let (group, [leader, follower, _]) = start_filled_group().await;
    let info = get_store_info(&group, leader, Default::default()).await.unwrap();
    let mut addresses: Vec<_> = group.get_endpoint().split('+').map(String::from).collect();
    addresses.sort();
    assert_eq!(info.member_addresses, addresses);
    let error = get_store_info(&group, follower, Default::default()).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::NotLeader);
    let expected_hint = (group.members[leader].get_endpoint(), info.point.unwrap().incarnation);
    assert_eq!((error.leader_address, error.leader_epoch), expected_hint);

    let listing = group.run_command(follower, &["mirrors", "--json"]).assert_success();
    assert_eq!(
        (listing.matches("leading").count(), listing.matches("counting").count()),
        (1, 2),
        "{listing}"
    );
    let status = &group.run_command(follower, &["status", "--json"]).parse_json()[0];
    assert_eq!((&status["state"], &status["member_admitted"]), (&"following".into(), &1.into()));
}

#[tokio::test]
async fn a_paused_leader_is_not_marked_stale_and_rejoins_in_the_same_process() {
    let (group, [leader, ..]) = start_filled_group().await;
    let old_client = group.connect_to_leader().await;
    group.members[leader].pause().unwrap();
    let lost_put = tokio::spawn(async move { try_put(&old_client, "unconfirmed", "value").await });
    let successor = group.wait_for_leader().await;
    check_store(&group).await;
    let known_point = get_store_info(&group, successor, Default::default()).await.unwrap().point;
    let request = get_store_info(&group, leader, GetStoreInfoRequest { known_point, ..Default::default() });
    let resume = async {
        sleep(Duration::from_millis(50)).await;
        group.members[leader].resume().unwrap();
    };
    assert!(tokio::join!(request, resume).0.unwrap_err().retryable);
    group.wait_until_redundant().await;
    let is_acknowledged = lost_put.await.unwrap().is_ok();
    group.transfer_leadership(leader).await;
    check_store(&group).await;
    let value = try_get(&group.connect_to_leader().await, "unconfirmed").await.unwrap();
    assert_eq!(value.is_some(), is_acknowledged);
}

#[tokio::test]
async fn a_deposed_leader_discards_its_unconfirmed_tail() {
    let (mut group, [leader, first, second]) = start_filled_group().await;
    let client = group.connect_to_leader().await;
    [first, second].iter().for_each(|index| group.members[*index].kill().unwrap());
    // The leader logs it, steps down and fails the request.
    assert!(!matches!(timeout(OBSERVATION_TIME, try_put(&client, "row", "unconfirmed")).await, Ok(Ok(()))));
    drop(client);
    group.members[leader].kill().unwrap();
    for index in [first, second] {
        group.members[index].start().unwrap();
        group.run_command(index, &ADMIT_COMMAND).assert_success();
    }
    check_store(&group).await;
    group.members[leader].start().unwrap();
    group.transfer_leadership(leader).await;
    check_store(&group).await;
}

/// Returns the indexes of a killed leader, of the follower that confirmed its records and was rolled back,
/// and of the follower that never had them.
async fn roll_back_only_copy() -> (TestGroup, [usize; 3]) {
    let mut group = TestGroup::start().await;
    let leader = group.wait_for_leader().await;
    let (old, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
    let image = group.directory.path().join("image");
    group.members[old].pause().unwrap();
    replace_directory(&group.members[old].data_directory, &image);
    group.members[old].resume().unwrap();
    group.members[lagging].pause().unwrap();
    let client = group.connect_to_leader().await;
    let write_batches = async || {
        for _ in 0..xalog_log::MAX_UNCONFIRMED_BATCH_COUNT {
            try_put(&client, "other", "value").await.unwrap();
        }
    };
    // The socket of a paused follower buffers this many.
    write_batches().await;
    fill_store(&group).await;
    // This many later batches show, on the leader's disk, that those records were confirmed.
    write_batches().await;
    [leader, old].iter().for_each(|index| group.members[*index].kill().unwrap());
    replace_directory(&image, &group.members[old].data_directory);
    group.members[old].start().unwrap();
    group.members[lagging].resume().unwrap();
    (group, [leader, old, lagging])
}

#[tokio::test]
async fn a_wrongly_forced_admission_does_not_overwrite_the_acknowledged_records() {
    let (mut group, [leader, old, _]) = roll_back_only_copy().await;
    group.run_command(old, &ADMIT_COMMAND).assert_success();
    assert_eq!(try_get(&group.connect_to_leader().await, "row").await.unwrap(), None);
    group.members[leader].start().unwrap();
    let is_refused =
        async || group.run_command(old, &["mirrors"]).stdout.contains("may have been acknowledged");
    wait_until("the old leader refuses the other history", is_refused).await;
    assert_eq!(group.get_state(leader).await, Some(NodeState::Joining));
}

#[tokio::test]
async fn a_forced_admission_lasts_although_it_precedes_the_first_answer_of_a_member() {
    // The order of two claims can depend on the random process IDs.
    for _ in 0..3 {
        let (mut group, [_, old, lagging]) = roll_back_only_copy().await;
        group.members[lagging].pause().unwrap();
        group.members[old].restart().unwrap();
        group.wait_for_state(old, NodeState::Joining).await;
        let endpoint = group.members[old].get_endpoint();
        let command = tokio::task::spawn_blocking(move || {
            run_xalog(&[&ADMIT_COMMAND[..], &["--endpoint", &endpoint]].concat())
        });
        sleep(Duration::from_millis(300)).await;
        group.members[lagging].resume().unwrap();
        command.await.unwrap().assert_success();
        assert_eq!(try_get(&group.connect_to_leader().await, "row").await.unwrap(), None);
    }
}

#[tokio::test]
async fn an_old_disk_and_a_lagging_follower_elect_nobody() {
    let (mut group, [leader, old, lagging]) = roll_back_only_copy().await;
    sleep(OBSERVATION_TIME).await;
    group.wait_for_state(lagging, NodeState::Electing).await;
    assert_eq!(group.get_state(old).await, Some(NodeState::Joining));
    group.members[leader].start().unwrap();
    check_store(&group).await;
}

#[tokio::test]
async fn an_emptied_member_is_filled_and_can_lead() {
    let (mut group, [leader, ..]) = start_filled_group().await;
    group.members[leader].kill().unwrap();
    fs::remove_dir_all(&group.members[leader].data_directory).unwrap();
    group.members[leader].start().unwrap();
    group.transfer_leadership(leader).await;
    check_store(&group).await;
}

#[tokio::test]
async fn a_disk_from_before_the_group_follows_it() {
    let mut group = TestGroup::create(3);
    let image = group.directory.path().join("image");
    replace_directory(&group.members[0].data_directory, &image);
    group.start_members().await;
    fill_store(&group).await;
    group.members[0].kill().unwrap();
    replace_directory(&image, &group.members[0].data_directory);
    group.members[0].start().unwrap();
    group.transfer_leadership(0).await;
    check_store(&group).await;
}

#[tokio::test]
async fn a_leader_has_a_successor_before_it_exits_on_sigterm() {
    let (mut group, [leader, first, second]) = start_filled_group().await;
    assert!(group.members[leader].stop().unwrap().success());
    let has_successor =
        [first, second].map(|index| group.members[index].read_log_tail().contains("starting an election"));
    assert!(has_successor.contains(&true));
    check_store(&group).await;
}

#[tokio::test]
async fn the_leadership_returns_to_a_member_as_soon_as_it_reports_following() {
    let (group, [leader, follower, _]) = start_filled_group().await;
    for index in [follower, leader].repeat(8) {
        group.wait_for_state(index, NodeState::Following).await;
        let address = group.members[index].get_endpoint();
        group.run_command(index, &["transfer-leadership", "--to", &address]).assert_success();
    }
    check_store(&group).await;
}

#[tokio::test]
async fn a_transfer_to_a_stopped_member_or_an_unknown_address_is_refused() {
    let (mut group, [leader, stopped, _]) = start_filled_group().await;
    group.members[stopped].kill().unwrap();
    let is_unreachable = async || group.run_command(leader, &["mirrors"]).stdout.contains("unreachable");
    wait_until("the session has failed", is_unreachable).await;
    let run_transfer = |address: &str| group.run_command(leader, &["transfer-leadership", "--to", address]);
    let address = group.members[stopped].get_endpoint();
    run_transfer(&address).assert_failure(4, "not a recovered follower");
    run_transfer(&address.replace("127.0.0.1", "localhost")).assert_failure(4, "not a member");
    check_store(&group).await;
}

#[tokio::test]
async fn mirrors_fails_on_a_member_that_has_not_joined() {
    let mut group = TestGroup::create(3);
    group.members[1].start().unwrap();
    for arguments in [&["mirrors"][..], &["mirrors", "--json"]] {
        group.run_command(1, arguments).assert_failure(6, "has not joined its group");
    }
}

#[tokio::test]
async fn a_store_moves_by_replacing_its_leader_and_a_lost_follower() {
    let mut group = TestGroup::create(5);
    group.start_members().await;
    fill_store(&group).await;
    for (old, new) in [(0, 3), (1, 4)] {
        group.members[new].start().unwrap();
        let [old_address, new_address] = [old, new].map(|index| group.members[index].get_endpoint());
        group
            .run_command(2, &["replace-member", "127.0.0.1:1", &new_address])
            .assert_failure(4, "not a member");
        group.run_command(2, &["replace-member", &old_address, &new_address]).assert_success();
        [0, 1].iter().for_each(|index| group.members[*index].kill().unwrap());
    }
    group.members[2].kill().unwrap();
    check_store(&group).await;
}

#[tokio::test]
async fn replace_member_returns_if_every_file_set_fails() {
    let mut group = TestGroup::create(4);
    group.start_members().await;
    group.transfer_leadership(0).await;
    try_put(&group.connect_to_leader().await, "row", vec![1; 2 * MAX_FORWARDED_BYTES]).await.unwrap();
    group.members[3].start().unwrap();
    let (old_address, endpoint) = (group.members[1].get_endpoint(), group.get_endpoint());
    let new_address = start_failing_link(group.members[3].get_endpoint()).await;
    assert_command_reports_failing_copy(&[
        "replace-member",
        &old_address,
        &new_address,
        "--endpoint",
        &endpoint,
    ])
    .await;
}

#[tokio::test]
async fn status_finds_a_leader_that_has_replaced_a_listed_member() {
    let mut group = TestGroup::create(4);
    group.start_members().await;
    group.members[3].start().unwrap();
    let [old_address, new_address] = [1, 3].map(|index| group.members[index].get_endpoint());
    group.run_command(2, &["replace-member", &old_address, &new_address]).assert_success();
    group.members[1].kill().unwrap();
    group.transfer_leadership(3).await;
    let rows = run_xalog(&["status", "--json", "--endpoint", &group.get_endpoint()]).parse_json();
    assert_eq!((&rows[3]["endpoint"], &rows[3]["state"]), (&new_address.into(), &"serving".into()), "{rows}");
}

#[tokio::test]
async fn status_and_health_fail_while_the_leader_has_no_recovered_follower() {
    let (mut group, [leader, lost, restarted]) = (TestGroup::create(3), [0, 1, 2]);
    group.members[leader].serve_arguments.extend(METRICS_ARGUMENTS.map(String::from));
    group.start_members().await;
    group.transfer_leadership(leader).await;
    fill_store(&group).await;
    group.members[lost].kill().unwrap();
    // The pause keeps the leader from stepping down while no follower answers.
    group.members[leader].pause().unwrap();
    group.members[restarted].restart().unwrap();
    group.wait_for_state(restarted, NodeState::Joining).await;
    group.members[leader].resume().unwrap();
    let run_status = || run_xalog(&["status", "--endpoint", &group.get_endpoint()]);
    wait_until("status fails", async || run_status().exit_code != Some(0)).await;
    // The state is `blocked`, or `electing` if a late reply has made the leader step down.
    let health = get_http(&group.members[leader], "/health");
    assert!(health.starts_with("HTTP/1.0 503"), "{health}");
    group.run_command(restarted, &ADMIT_COMMAND).assert_success();
    check_store(&group).await;
    run_status().assert_success();
}

#[tokio::test]
async fn two_restarted_members_go_on_without_the_third_only_after_the_operator_admits_them() {
    let (mut group, _) = start_filled_group().await;
    group.members.iter_mut().for_each(|member| member.kill().unwrap());
    for index in [1, 2] {
        group.members[index].start().unwrap();
        group.run_command(index, &["admit-member"]).assert_failure(2, "--accept-data-loss-risk");
    }
    sleep(OBSERVATION_TIME).await;
    for index in [1, 2] {
        assert_eq!(group.get_state(index).await, Some(NodeState::Joining));
        group.run_command(index, &ADMIT_COMMAND).assert_success();
    }
    check_store(&group).await;
}

#[tokio::test]
async fn the_only_surviving_member_starts_a_new_group() {
    let (mut group, [leader, first, second]) = start_filled_group().await;
    group.members.iter_mut().for_each(|member| member.kill().unwrap());
    [first, second]
        .iter()
        .for_each(|index| fs::remove_dir_all(&group.members[*index].data_directory).unwrap());
    assert!(group.members[leader].build_command("accept-data-loss").output().unwrap().status.success());
    group.start_members().await;
    check_store(&group).await;
}

/// "A stale or lost disk" in `docs/runbook.md`.
#[tokio::test]
async fn a_stale_group_serves_every_commit_from_the_current_disk_of_its_leader() {
    let mut group = TestGroup::start().await;
    group.members.iter_mut().for_each(|member| member.kill().unwrap());
    let images = [0, 1, 2].map(|index| group.directory.path().join(format!("image-{index}")));
    group
        .members
        .iter()
        .zip(&images)
        .for_each(|(member, image)| replace_directory(&member.data_directory, image));
    group.start_members().await;
    fill_store(&group).await;
    let leader = group.wait_for_leader().await;
    let known_point = get_store_info(&group, leader, Default::default()).await.unwrap().point;
    let request = GetStoreInfoRequest { known_point, ..Default::default() };
    group.members.iter_mut().for_each(|member| member.kill().unwrap());
    let current_disk = group.directory.path().join("current");
    replace_directory(&group.members[leader].data_directory, &current_disk);
    group
        .members
        .iter()
        .zip(&images)
        .for_each(|(member, image)| replace_directory(image, &member.data_directory));
    group.start_members().await;
    let error = get_store_info(&group, group.wait_for_leader().await, request.clone()).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::StaleStore, "{error:?}");

    for member in &mut group.members {
        member.kill().unwrap();
        fs::remove_dir_all(&member.data_directory).unwrap();
    }
    replace_directory(&current_disk, &group.members[leader].data_directory);
    assert!(group.members[leader].build_command("accept-data-loss").output().unwrap().status.success());
    group.start_members().await;
    group.members[leader].kill().unwrap();
    check_store(&group).await;
    get_store_info(&group, group.wait_for_leader().await, request).await.unwrap();
}

#[tokio::test]
async fn a_node_that_is_becoming_a_group_lists_its_peers_while_one_is_paused() {
    let mut group = TestGroup::create(3);
    group.members[1..].iter_mut().for_each(|member| member.start().unwrap());
    group.members[1].pause().unwrap();
    group.members[0].start().unwrap();
    let address = group.members[1].get_endpoint();
    let is_awaited = |line: &str| line.starts_with(&address) && line.contains("every address of --peer");
    wait_until("the paused peer is awaited", async || {
        group.run_command(0, &["members"]).stdout.lines().any(is_awaited)
    })
    .await;
}

#[tokio::test]
async fn a_member_exits_when_its_virtual_machine_has_a_new_generation() {
    let (mut group, [leader, ..]) = start_filled_group().await;
    let device = fs::File::options().write(true).open(group.get_vm_clock_path(leader)).unwrap();
    device.write_all_at(&[1], 104).unwrap();
    assert!(!group.members[leader].wait_for_exit().unwrap().success());
    assert!(group.members[leader].read_log_tail().contains("restored from a snapshot"));
    check_store(&group).await;
}

#[test]
fn invalid_peers_are_refused() {
    let directory = create_directory();
    let serve = |arguments: &[&str]| {
        run_xalog(&[&["serve", "--data-directory", directory.path().to_str().unwrap()], arguments].concat())
    };
    serve(&["--peer=127.0.0.1:1,127.0.0.1:1"]).assert_failure(2, "different addresses");
    serve(&["--peer=no-port"]).assert_failure(2, "HOST:PORT");
    serve(&["--peer=127.0.0.1:2", "--listen=127.0.0.1:2"]).assert_failure(2, "other than");
    serve(&["--peer=127.0.0.1:1,127.0.0.1:2", "--listen=0.0.0.0:3", "--allow-insecure"])
        .assert_failure(2, "--advertise");
}
