//! No booking fails, and a branch in doubt keeps its lock, while the members of a store change or fail.

use std::{
    process::{Command, Stdio},
    time::Duration,
};

use xalog_proto::{
    GetStoreInfoRequest, MultiplexRequest, NodeState, Request, Response,
    resource_manager_client::ResourceManagerClient,
};

use crate::{
    check_store, fill_store,
    support::{bookings::BookingLoad, delaying_proxy::start_delaying_proxy, group::TestGroup, *},
};

/// The node is the other participant of the bookings.
async fn start_bookings(group: &TestGroup, endpoint: String) -> (BookingLoad, TestNode) {
    fill_store(&group.connect_to_leader().await).await;
    let node = TestNode::start();
    (BookingLoad::start(&[endpoint.clone(), node.process.get_endpoint()], &endpoint).await, node)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_single_node_grows_to_three_voters() {
    let mut group = TestGroup::create(3);
    group.members[0].serve_arguments = vec!["--leader-priority=1".into()];
    group.restart_members();
    let (load, _node) = start_bookings(&group, group.members[0].get_endpoint()).await;
    for index in [1, 2] {
        group.change_members(0, &["add-member"], &[index]).assert_success();
        load.wait_for_commits().await;
    }
    load.stop_and_audit().await;
    group.lose_disk(0);
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test]
async fn a_client_from_before_the_growth_of_a_single_node_finds_its_successor() {
    let mut group = TestGroup::create(3);
    group.members[0].serve_arguments = vec!["--leader-priority=1".into()];
    group.restart_members();
    let client = group.connect_to_leader().await.with_request_timeout(Duration::from_secs(3));
    try_put(&client, "row", "initial").await.unwrap();
    for index in [1, 2] {
        group.change_members(0, &["add-member"], &[index]).assert_success();
    }
    group.members[0].kill().unwrap();
    group.wait_for_leader().await;
    try_put(&client, "row", "value").await.unwrap();
}

/// A client that does not set `watch_members` may rely on one response for each request.
#[tokio::test]
async fn only_a_stream_with_watch_members_gets_the_added_voter() {
    let mut group = TestGroup::create(3);
    group.members[0].serve_arguments = vec!["--leader-priority=1".into()];
    group.restart_members();
    group.wait_for_leader().await;
    let mut client =
        ResourceManagerClient::connect(format!("http://{}", group.members[0].get_endpoint())).await.unwrap();
    let create_request = |request_id, watch_members| MultiplexRequest {
        request_id,
        request: Some(Request::GetStoreInfo(GetStoreInfoRequest { watch_members, ..Default::default() })),
    };
    let mut streams = Vec::new();
    for (watch_members, expected_request_id) in [(true, 1), (false, 2)] {
        let (sender, requests) = futures::channel::mpsc::unbounded();
        sender.unbounded_send(create_request(1, watch_members)).unwrap();
        let mut responses = client.multiplex(requests).await.unwrap().into_inner();
        assert_eq!(responses.message().await.unwrap().unwrap().request_id, 1);
        streams.push((sender, responses, expected_request_id));
    }
    group.change_members(0, &["add-member"], &[1]).assert_success();
    for (sender, mut responses, expected_request_id) in streams {
        sender.unbounded_send(create_request(2, false)).unwrap();
        let message = responses.message().await.unwrap().unwrap();
        assert_eq!(message.request_id, expected_request_id);
        let Some(Response::GetStoreInfo(info)) = message.response else {
            panic!("unexpected response {message:?}")
        };
        assert!(info.member_addresses.contains(&group.members[1].get_endpoint()));
    }
}

/// None of the addresses that the clients were given remains.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_replaces_its_leader_and_shrinks_to_the_new_member() {
    let mut group = TestGroup::create(4);
    group.start_members().await;
    group.members[3].start().unwrap();
    let (load, _node) = start_bookings(&group, group.get_endpoint()).await;
    for (index, command, subject_indexes) in
        [(1, "replace-member", &[0, 3][..]), (3, "remove-member", &[1]), (3, "remove-member", &[2])]
    {
        group.change_members(index, &[command], subject_indexes).assert_success();
        load.wait_for_commits().await;
        group.lose_disk(subject_indexes[0]);
    }
    load.stop_and_audit().await;
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_outlasts_the_member_at_its_endpoint() {
    let mut group = TestGroup::create(4);
    group.start_members().await;
    group.members[3].start().unwrap();
    let (client, path) = (group.connect_to_leader().await, group.directory.path().join("rows.jsonl"));
    // Several pages, so that the export needs its further connections.
    for index in 0..8 {
        try_put(&client, &format!("row/{index}"), vec![b'x'; 256 << 10]).await.unwrap();
    }
    prepare_branch(&client, "undecided", vec![xalog_client::operation::put("row/8", "")]).await;
    let mut export = Command::new(EXECUTABLE);
    export.args(["export", "--connections=4", "--retry-timeout=60s", "--endpoint"]);
    let mut export = export.arg(group.members[0].get_endpoint()).arg(&path).spawn().unwrap();
    wait_until("the export has connected", async || path.with_extension("jsonl.partial").exists()).await;
    group.change_members(1, &["replace-member"], &[0, 3]).assert_success();
    group.lose_disk(0);
    group.connect_to_leader().await.commit(create_commit("undecided")).await.unwrap();
    assert!(export.wait().unwrap().success());
    assert_eq!(std::fs::read_to_string(path).unwrap().lines().count(), 9);
}

/// The simulation has every crash after every step of a change.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_change_can_be_repeated_after_a_crash_of_the_leader_or_of_the_new_member() {
    let mut group = TestGroup::create(6);
    group.start_members().await;
    let (load, _node) = start_bookings(&group, group.get_endpoint()).await;
    for (command, subject_indexes, crashes_leader) in
        [("add-member", &[3][..], true), ("add-member", &[4], false), ("replace-member", &[3, 5], true)]
    {
        let (leader, new_index) = (group.wait_for_leader().await, *subject_indexes.last().unwrap());
        group.members[new_index].start().unwrap();
        let mut child = Command::new(EXECUTABLE);
        child.args([command, "--endpoint", &group.get_endpoint()]).stdout(Stdio::null());
        let mut child = child
            .args(subject_indexes.iter().map(|index| group.members[*index].get_endpoint()))
            .spawn()
            .unwrap();
        let state_path = group.members[new_index].data_directory.join("log/replica");
        let address = group.members[new_index].get_endpoint();
        let is_listed = async || {
            String::from_utf8_lossy(&std::fs::read(&state_path).unwrap_or_default()).contains(&address)
        };
        wait_until("the new member is listed", is_listed).await;
        child.kill().and_then(|()| child.wait()).unwrap();
        group.members[if crashes_leader { leader } else { new_index }].restart().unwrap();
        // A successor may not have stored the change, so the operator repeats the command.
        load.wait_for_commits().await;
        group.change_members(group.wait_for_leader().await, &[command], subject_indexes).assert_success();
        group.wait_for_role(new_index, "voter").await;
        load.wait_for_commits().await;
    }
    load.stop_and_audit().await;
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_voters_survive_each_pair_of_failures() {
    let mut group = TestGroup::start_with(5, &[]).await;
    let (load, _node) = start_bookings(&group, group.get_endpoint()).await;
    for indexes in (0..5).flat_map(|first| (0..first).map(move |second| [first, second])) {
        indexes.iter().for_each(|index| group.members[*index].kill().unwrap());
        load.wait_for_commits().await;
        indexes.iter().for_each(|index| group.members[*index].start().unwrap());
        group.wait_until_redundant().await;
    }
    load.stop_and_audit().await;
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_distant_learner_keeps_up_and_never_leads_in_spite_of_its_priority() {
    let mut group = TestGroup::create(4);
    let address = start_delaying_proxy(group.members[3].get_endpoint(), Duration::from_millis(70));
    group.members[3].serve_arguments.extend([format!("--advertise={address}"), "--leader-priority=2".into()]);
    group.members[1].serve_arguments.push("--leader-priority=1".into());
    group.start_members().await;
    group.wait_for_state(1, NodeState::Serving).await;
    let (load, _node) = start_bookings(&group, group.get_endpoint()).await;
    group.members[3].start().unwrap();
    group.run_command(0, &["add-member", "--learner", &address]).assert_success();

    group.members[1].kill().unwrap();
    load.wait_for_commits().await;
    assert_ne!(group.wait_for_leader().await, 3);
    group.members[1].start().unwrap();
    group.wait_for_state(1, NodeState::Serving).await;
    load.wait_for_commits().await;
    load.stop_and_audit().await;

    let client = group.connect_to_leader().await;
    let expected_counter = client.read_value("counter").await.unwrap();
    let has_no_lag = async || {
        group.run_command(1, &["members", "--json"]).stdout.matches(r#""lag_records":0"#).count() == 4
    };
    wait_until("the learner has every record", has_no_lag).await;
    let client = group.serve_alone(3);
    assert_eq!(client.read_value("counter").await.unwrap(), expected_counter);
    check_store(&client).await;
}
