//! Changes of a group's members, by the operator and by the leader.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tokio::{task::JoinHandle, time::sleep};
use xalog_client::Client;
use xalog_proto::NodeState;
use xalog_replication::{
    grpc::GrpcTransport,
    protocol::{ControlRequest, Link, Transport},
};

use crate::{
    check_store, fill_store,
    outdated_copies::assert_nothing_is_served,
    support::{group::TestGroup, *},
};

impl TestGroup {
    /// Runs `xalog ARGUMENTS ADDRESS...` against member `index`.
    pub fn change_members(
        &self,
        index: usize,
        arguments: &[&str],
        subject_indexes: &[usize],
    ) -> CommandResult {
        let addresses =
            Vec::from_iter(subject_indexes.iter().map(|index| self.members[*index].get_endpoint()));
        self.run_command(
            index,
            &Vec::from_iter(arguments.iter().copied().chain(addresses.iter().map(String::as_str))),
        )
    }

    pub async fn wait_for_role(&self, index: usize, role: &str) {
        let address = self.members[index].get_endpoint();
        let has_role = async || {
            let listing = self.run_command(self.wait_for_leader().await, &["members", "--json"]).stdout;
            let mut members =
                listing.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
            members.any(|member| member["address"] == address && member["role"] == role)
        };
        wait_until(&format!("member {index} has the role {role}"), has_role).await;
    }
}

/// Returns the number of commits, none of which may fail.
fn start_load(client: Client, should_stop: Arc<AtomicBool>) -> JoinHandle<u64> {
    tokio::spawn(async move {
        let mut commit_count = 0;
        while !should_stop.load(Relaxed) {
            commit_count += 1;
            try_put(&client, "count", commit_count.to_string()).await.unwrap();
        }
        commit_count
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_node_grows_to_five_voters_under_load_and_survives_two_failures() {
    let mut group = TestGroup::create_with_spares(5, 1);
    group.members[0].serve_arguments.clear();
    group.members.iter_mut().for_each(|member| member.start().unwrap());
    fill_store(&group.connect_to_leader().await).await;
    let should_stop = Arc::new(AtomicBool::new(false));
    let load = start_load(group.connect_to_leader().await, should_stop.clone());
    for index in [1, 2, 2, 3, 4] {
        group.change_members(0, &["add-member"], &[index]).assert_success();
    }
    group.change_members(0, &["add-member"], &[5]).assert_failure(4, "at most 5 voters");
    group.change_members(0, &["replace-member"], &[4, 5]).assert_success();
    group.change_members(0, &["remove-member"], &[3]).assert_success();
    group.change_members(0, &["add-member"], &[4]).assert_success();
    should_stop.store(true, Relaxed);
    let commit_count = load.await.unwrap();

    [0, 1, 3].into_iter().for_each(|index| group.lose_disk(index));
    let client = group.connect_to_leader().await;
    check_store(&client).await;
    assert_eq!(try_get(&client, "count").await.unwrap(), Some(commit_count.to_string()));
}

#[tokio::test]
async fn a_group_shrinks_to_a_single_node_without_its_leader() {
    let mut group = TestGroup::start().await;
    fill_store(&group.create_client()).await;
    for index in [0, 1] {
        group.change_members(2, &["remove-member"], &[index]).assert_success();
        group.lose_disk(index);
    }
    group.change_members(2, &["remove-member"], &[2]).assert_failure(4, "too few voters");
    group.members[2].serve_arguments.clear();
    group.members[2].restart().unwrap();
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test]
async fn the_survivors_restart_beside_a_demoted_member() {
    let mut group = TestGroup::start().await;
    fill_store(&group.create_client()).await;
    group.members[2].kill().unwrap();
    group.wait_for_role(2, "demoted").await;
    for indexes in [1..2, 0..1, 0..2] {
        group.members[indexes.clone()].iter_mut().for_each(|member| member.kill().unwrap());
        group.members[indexes].iter_mut().for_each(|member| member.start().unwrap());
        check_store(&group.create_client()).await;
    }
    group.members[2].start().unwrap();
    group.wait_until_redundant().await;
    group.lose_disk(group.wait_for_leader().await);
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test]
async fn a_follower_that_was_paused_stands_in_for_a_lost_leader() {
    let mut group = TestGroup::start().await;
    group.members[2].pause().unwrap();
    fill_store(&group.connect_to_leader().await).await;
    // Longer than a demotion takes. A slow machine only makes the test weaker.
    sleep(Duration::from_secs(5)).await;
    group.lose_disk(0);
    group.members[2].resume().unwrap();
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test]
async fn a_snapshot_of_a_running_single_node_neither_joins_nor_deposes_it() {
    let mut group = TestGroup::create_with_spares(3, 0);
    group.members[0].serve_arguments.clear();
    group.members[0].start().unwrap();
    let client = group.connect_to_leader().await;
    try_put(&client, "row", "old").await.unwrap();
    group.members[0].pause().unwrap();
    replace_directory(&group.members[0].data_directory, &group.members[1].data_directory);
    group.members[0].resume().unwrap();
    try_put(&client, "row", "new").await.unwrap();
    group.members[1..].iter_mut().for_each(|member| member.start().unwrap());
    wait_until("the copy names its blocker", async || {
        group.run_command(1, &["members", "--timeout=1s"]).stdout.contains("a copy of the other")
    })
    .await;
    group.change_members(0, &["add-member"], &[1]).assert_failure(4, "or a copy of it");
    assert_eq!(try_get(&client, "row").await.unwrap().as_deref(), Some("new"));
}

#[tokio::test]
async fn a_change_for_an_address_that_is_not_listed_reports_that_it_removes_nothing() {
    let mut group = TestGroup::create_with_spares(2, 1);
    group.members[0].serve_arguments.clear();
    group.restart_members();
    group.change_members(0, &["add-member", "--learner"], &[1]).assert_success();
    let [old_address, new_address] = [0, 1].map(|index| group.members[index].get_endpoint());
    let (host, port) = old_address.rsplit_once(':').unwrap();
    let alias = format!("{host}:0{port}");
    group.run_command(0, &["replace-member", &alias, &new_address]).assert_failure(4, "is not a member");
    group.change_members(0, &["replace-member"], &[2, 1]).assert_failure(4, "is not a member");
    let output = group.change_members(0, &["remove-member"], &[2]).assert_success();
    assert!(output.contains("has removed none") && output.contains(&old_address), "{output}");

    let output = group.change_members(0, &["replace-member"], &[0, 1]).assert_success();
    assert!(output.contains("is a member and counts") && !output.contains("has removed none"), "{output}");
    let output = group.change_members(1, &["replace-member"], &[0, 1]).assert_success();
    assert!(output.contains("has removed none"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_survivors_restart_while_an_emptied_member_is_refilled() {
    let mut group = TestGroup::create_with_spares(2, 1);
    group.start_members().await;
    group.members[2].start().unwrap();
    let address = failing_link::start_failing_link(group.members[2].get_endpoint()).await;
    group.run_command(0, &["add-member", &address]).assert_success();
    group.lose_disk(2);
    // The link fails in each transfer of this row, so the refill never ends.
    let client = group.connect_to_leader().await;
    try_put(&client, "large", vec![1; 2 * failing_link::MAX_FORWARDED_BYTES]).await.unwrap();
    fill_store(&client).await;
    group.members[2].start().unwrap();
    wait_until("the new directory is listed", async || {
        group.run_command(0, &["members"]).stdout.contains("joining")
    })
    .await;
    group.restart_members();
    check_store(&group.connect_to_leader().await).await;
    assert_eq!(group.get_state(2).await, Some(NodeState::Joining));
}

#[tokio::test]
async fn a_replacement_resumes_after_a_crash_of_every_member() {
    for delay_ms in [0, 100, 200] {
        let mut group = TestGroup::create(4);
        group.start_members().await;
        fill_store(&group.create_client()).await;
        group.members[3].start().unwrap();
        let [endpoint, old_address, new_address] = [0, 2, 3].map(|index| group.members[index].get_endpoint());
        let arguments = ["replace-member", &old_address, &new_address, "--endpoint", &endpoint];
        let mut command = std::process::Command::new(EXECUTABLE).args(arguments).spawn().unwrap();
        let state_path = group.members[3].data_directory.join("log/replica");
        wait_until("the new member is listed", async || state_path.exists()).await;
        sleep(Duration::from_millis(delay_ms)).await;
        command.kill().and_then(|()| command.wait()).unwrap();
        group.members.iter_mut().for_each(|member| member.kill().unwrap());
        group.members.iter_mut().for_each(|member| member.start().unwrap());
        group.wait_for_role(3, "voter").await;
        group.lose_disk(2);
        group.wait_until_redundant().await;
        check_store(&group.connect_to_leader().await).await;
    }
}

#[tokio::test]
async fn the_survivor_of_two_voters_goes_on_only_after_a_forced_removal() {
    check_forced_removal(0, "no leader").await;
    check_forced_removal(1, "too few voters").await;
}

async fn check_forced_removal(leader_index: usize, expected_error: &str) {
    let mut group = TestGroup::start_with(2, &[]).await;
    group.ensure_leader(leader_index).await;
    fill_store(&group.create_client()).await;
    group.members[0].kill().unwrap();
    assert_nothing_is_served(&group).await;
    group.change_members(1, &["remove-member", "--timeout=1s"], &[0]).assert_failure(6, expected_error);
    group.change_members(1, &["remove-member", "--accept-split-brain-risk"], &[0]).assert_success();
    check_store(&group.connect_to_leader().await).await;

    group.lose_disk(0);
    group.members[0].start().unwrap();
    group.change_members(1, &["add-member"], &[0]).assert_success();
    group.transfer_leadership(0).await;
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test]
async fn no_commit_waits_for_a_learner_which_can_become_a_voter() {
    let mut group = TestGroup::create_with_spares(2, 0);
    group.members[0].serve_arguments.clear();
    group.restart_members();
    group.change_members(0, &["add-member", "--learner"], &[1]).assert_success();
    group.members[1].pause().unwrap();
    fill_store(&group.connect_to_leader().await).await;
    group.members[0].restart().unwrap();
    check_store(&group.connect_to_leader().await).await;

    group.members[1].resume().unwrap();
    group.change_members(0, &["add-member"], &[1]).assert_success();
    group.transfer_leadership(1).await;
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test]
async fn the_leadership_returns_to_the_highest_priority() {
    let mut group = TestGroup::create(3);
    group.members[2].serve_arguments.push("--leader-priority=1".into());
    group.restart_members();
    group.wait_for_state(2, NodeState::Serving).await;
    group.wait_until_redundant().await;
    group.members[2].kill().unwrap();
    group.wait_for_leader().await;
    group.members[2].start().unwrap();
    group.wait_for_state(2, NodeState::Serving).await;
}

#[tokio::test]
async fn a_member_is_safe_to_stop_only_while_the_others_can_commit() {
    let mut group = TestGroup::start_with(3, &METRICS_ARGUMENTS).await;
    let check_member = |group: &TestGroup, index| group.run_command(index, &["status", "--safe-to-stop"]);
    for index in 0..3 {
        wait_until("it is safe to stop", async || check_member(&group, index).exit_code == Some(0)).await;
    }
    let get_health = |group: &TestGroup| get_http(&group.members[0], "/health/safe-to-stop");
    wait_until("the endpoint agrees", async || get_health(&group).starts_with("HTTP/1.0 200")).await;
    group.members[2].kill().unwrap();
    group.wait_for_role(2, "demoted").await;
    check_member(&group, 0).assert_failure(5, "is not safe to stop");
    assert!(get_health(&group).starts_with("HTTP/1.0 503"));
    run_xalog(&["status", "--safe-to-stop", "--endpoint", &group.get_endpoint()])
        .assert_failure(2, "one member");
}

/// A member whose own peers are down answers as one does that is cut off from them.
#[tokio::test]
async fn members_prints_the_view_of_a_cut_off_member_only_with_a_failure() {
    let (group, mut other_group) = tokio::join!(TestGroup::start(), TestGroup::start_with(2, &[]));
    other_group.members[0].kill().unwrap();
    other_group.run_command(1, &["members"]).assert_failure(5, "may be cut off");
    let endpoint = format!("{}+{}", other_group.members[1].get_endpoint(), group.get_endpoint());
    for _ in 0..20 {
        let listing = run_xalog(&["members", "--endpoint", &endpoint]).assert_success();
        assert!(
            listing.contains("leading") && listing.contains(&group.members[0].get_endpoint()),
            "{listing}"
        );
    }
}

#[tokio::test]
async fn a_node_without_a_free_file_descriptor_survives_its_first_add_member() {
    let mut group = TestGroup::create_with_spares(2, 0);
    group.members[0].serve_arguments.clear();
    group.members.iter_mut().for_each(|member| member.start().unwrap());
    let client = group.connect_to_leader().await;
    fill_store(&client).await;
    let peer = GrpcTransport(build_client_options()).connect(&group.members[0].get_endpoint()).unwrap();
    let link = Link::new(peer, 0);
    // Opens the connection while the node can accept it.
    link.run_command(ControlRequest::ListMembers(())).await.unwrap();

    let process_id = Pid::from_raw(group.members[0].get_process_id().unwrap() as i32);
    let zero_limit = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
    let old_limit = prlimit(process_id, Resource::Nofile, zero_limit).unwrap();
    let result = link.run_command(ControlRequest::AddVoter(group.members[1].get_endpoint())).await;
    let error = result.unwrap_err().to_string();
    assert!(error.contains("Too many open files"), "{error}: {}", group.members[0].read_log_tail());
    prlimit(process_id, Resource::Nofile, old_limit).unwrap();
    group.change_members(0, &["add-member"], &[1]).assert_success();
    group.wait_for_role(1, "voter").await;
    group.members[0].check_process().unwrap();
    check_store(&client).await;
}

#[tokio::test]
async fn commands_ignore_another_store_at_one_address_of_the_endpoint() {
    let (mut group, other_node) = (TestGroup::start().await, TestNode::start());
    other_node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let [first, second, third] = [0, 1, 2].map(|index| group.members[index].get_endpoint());
    let endpoint = format!("{}+{second}+{third}", other_node.process.get_endpoint());
    let run_command = |arguments: &[&str]| run_xalog(&[arguments, &["--endpoint", &endpoint]].concat());
    for _ in 0..10 {
        let listing = run_command(&["members"]).stdout;
        assert!(listing.contains(&first), "{listing}");
    }
    run_command(&["remove-member", &first]).assert_success();
    let listing = group.run_command(1, &["members"]).stdout;
    assert!(listing.contains(&second) && !listing.contains(&first), "{listing}");

    group.members.iter_mut().for_each(|member| member.kill().unwrap());
    run_command(&["members"]).assert_failure(6, "not members of its store");
    let status = run_command(&["status"]);
    assert!(status.exit_code != Some(0) && status.stdout.contains("would not use"), "{}", status.stdout);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_addition_fails_once_it_is_cancelled() {
    let mut group = TestGroup::create_with_spares(2, 0);
    group.members[0].serve_arguments.clear();
    group.restart_members();
    // The link fails in each transfer of this row, so the copy never ends.
    let client = group.connect_to_leader().await;
    try_put(&client, "large", vec![1; 2 * failing_link::MAX_FORWARDED_BYTES]).await.unwrap();
    let (address, endpoint) = (
        failing_link::start_failing_link(group.members[1].get_endpoint()).await,
        group.members[0].get_endpoint(),
    );
    let arguments = ["add-member", &address, "--endpoint", &endpoint, "--timeout=10m"].map(String::from);
    let addition = tokio::task::spawn_blocking(move || run_xalog(&arguments.each_ref().map(String::as_str)));
    // The command may miss a cancellation that directly follows its request.
    let is_cancelled = async || {
        if group.run_command(0, &["members"]).stdout.contains(&address) {
            sleep(Duration::from_secs(1)).await;
            group.run_command(0, &["remove-member", &address]).assert_success();
            sleep(Duration::from_secs(1)).await;
        }
        addition.is_finished()
    };
    wait_until("the addition has ended", is_cancelled).await;
    addition.await.unwrap().assert_failure(4, "has cancelled this change");
}

/// Every quorum needs the three survivors, so the leader stays without one.
#[tokio::test]
async fn a_follower_forces_a_removal_beside_a_leader_without_a_quorum() {
    let mut group = TestGroup::start_with(4, &[]).await;
    fill_store(&group.create_client()).await;
    group.members[3].kill().unwrap();
    group.wait_for_role(3, "demoted").await;
    group.members[2].kill().unwrap();
    group.change_members(1, &["remove-member", "--accept-split-brain-risk"], &[2]).assert_success();
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test]
async fn a_removal_is_forced_although_the_leader_has_not_noticed_the_silence_yet() {
    let group = TestGroup::start_with(2, &[]).await;
    fill_store(&group.create_client()).await;
    group.members[1].pause().unwrap();
    group.change_members(0, &["remove-member", "--accept-split-brain-risk"], &[1]).assert_success();
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test]
async fn the_replacement_of_a_learner_may_be_repeated_with_the_same_address_only() {
    let mut group = TestGroup::create_with_spares(2, 2);
    group.members[0].serve_arguments.clear();
    group.restart_members();
    group.members[2].start().unwrap();
    group.change_members(0, &["add-member", "--learner"], &[1]).assert_success();
    for _ in 0..2 {
        let output = group.change_members(0, &["replace-member"], &[1, 2]).assert_success();
        assert!(output.contains("is a learner and has caught up"), "{output}");
    }
    group.change_members(0, &["replace-member"], &[3, 2]).assert_failure(4, "is not a member");
}

/// As with TLS at a round trip of 300 ms, or with a name whose first address is silent.
async fn start_slow_handshake_proxy(endpoint: String) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let endpoint = endpoint.clone();
            tokio::spawn(async move {
                sleep(Duration::from_millis(1200)).await;
                let mut node = tokio::net::TcpStream::connect(endpoint).await?;
                client.set_nodelay(true).and(node.set_nodelay(true))?;
                tokio::io::copy_bidirectional(&mut client, &mut node).await
            });
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_whose_connections_open_more_slowly_than_a_probe_times_out_finds_the_leader() {
    let node = TestNode::start();
    node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let mut addresses = Vec::new();
    for _ in 0..2 {
        addresses.push(start_slow_handshake_proxy(node.process.get_endpoint()).await);
    }
    let client = Client::new(&addresses.join("+"), build_client_options()).unwrap();
    wait_until("the client reads", async || try_get(&client, "key").await.is_ok()).await;
}

#[tokio::test]
async fn a_client_remembers_the_new_address_of_a_single_node_across_its_restart() {
    let mut group = TestGroup::create_with_spares(2, 0);
    group.members[0].serve_arguments.clear();
    group.restart_members();
    let client = Client::new(&group.members[0].get_endpoint(), build_client_options()).unwrap();
    try_put(&client, "key", "value").await.unwrap();
    group.change_members(0, &["replace-member"], &[0, 1]).assert_success();
    group.members[0].kill().unwrap();
    group.members[1].serve_arguments.retain(|argument| !argument.starts_with("--peer"));
    for _ in 0..2 {
        wait_until("the client reads", async || try_get(&client, "key").await.is_ok()).await;
        group.members[1].restart().unwrap();
    }
    wait_until("the client reads", async || try_get(&client, "key").await.is_ok()).await;
}

#[tokio::test]
async fn a_new_client_accepts_a_sole_voter_beside_a_demoted_member() {
    let mut group = TestGroup::start().await;
    group.ensure_leader(0).await;
    group.members[2].kill().unwrap();
    group.wait_for_role(2, "demoted").await;
    group.members[1].kill().unwrap();
    assert_nothing_is_served(&group).await;
    group.change_members(0, &["remove-member", "--accept-split-brain-risk"], &[1]).assert_success();
    group.wait_for_state(0, NodeState::Serving).await;
    run_xalog(&["put", "key", "value", "--endpoint", &group.get_endpoint()]).assert_success();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_whose_connections_open_more_slowly_than_a_heartbeat_times_out_joins() {
    let mut group = TestGroup::create(4);
    let address = start_slow_handshake_proxy(group.members[3].get_endpoint()).await;
    group.members[3].serve_arguments.push(format!("--advertise={address}"));
    group.members[3].start().unwrap();
    group.start_members().await;
    try_put(&group.connect_to_leader().await, "key", "value").await.unwrap();
    group.run_command(group.wait_for_leader().await, &["add-member", "--learner", &address]).assert_success();
    group.wait_for_state(3, NodeState::Following).await;
}

#[tokio::test]
async fn an_addition_explains_an_endpoint_that_lists_the_new_member_beside_a_single_node() {
    let mut group = TestGroup::create_with_spares(2, 0);
    group.members[0].serve_arguments.clear();
    group.members[0].start().unwrap();
    group.wait_for_leader().await;
    let result =
        run_xalog(&["add-member", &group.members[1].get_endpoint(), "--endpoint", &group.get_endpoint()]);
    result.assert_failure(6, "at least half of the addresses");
}
