//! Schedules in which every copy that runs is outdated, and nothing on its disk shows that.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use xalog_client::Client;
use xalog_launcher::cluster::LocalNode;
use xalog_proto::NodeState;

use crate::support::{group::TestGroup, *};

/// Several election timeouts. A slow machine only makes a test weaker.
pub const OBSERVATION_TIME: Duration = Duration::from_secs(3);

/// Keeps sending reads and writes to each member.
pub async fn assert_nothing_is_served(group: &TestGroup) {
    let probe_member = async |member: &LocalNode| {
        let client = Client::new(&member.get_endpoint(), build_client_options()).unwrap();
        loop {
            tokio::select! {
                Ok(value) = try_get(&client, "row") => panic!("{} answers {value:?}", member.get_endpoint()),
                Ok(()) = try_put(&client, "probe", "") => panic!("{} commits", member.get_endpoint()),
                else => sleep(Duration::from_millis(50)).await,
            }
        }
    };
    timeout(OBSERVATION_TIME, join_all(group.members.iter().map(probe_member))).await.unwrap_err();
}

async fn commit_row(client: &Client, value: &str) {
    wait_until("the row is committed", async || try_put(client, "row", value).await.is_ok()).await;
}

async fn assert_row_is_new(group: &TestGroup) {
    group.wait_until_redundant().await;
    assert_eq!(try_get(&group.connect_to_leader().await, "row").await.unwrap().as_deref(), Some("new"));
}

/// Leaves the process paused.
fn save_image(member: &LocalNode) {
    member.pause().unwrap();
    replace_directory(&member.data_directory, &member.data_directory.with_extension("image"));
}

fn restart_on_image(member: &mut LocalNode) {
    member.kill().unwrap();
    replace_directory(&member.data_directory.with_extension("image"), &member.data_directory);
    member.start().unwrap();
}

/// K8. The image has every batch that the follower has confirmed to that leader.
#[tokio::test]
async fn a_replaced_leader_does_not_serve_with_a_follower_that_is_rolled_back_to_the_replacement() {
    let mut group = TestGroup::start().await;
    commit_row(&group.create_client(), "old").await;
    group.members[0].pause().unwrap();
    save_image(&group.members[1]);
    group.members[1].resume().unwrap();
    commit_row(&group.connect_to_leader().await, "new").await;

    group.members[2].kill().unwrap();
    restart_on_image(&mut group.members[1]);
    group.members[0].resume().unwrap();
    assert_nothing_is_served(&group).await;
    group.members[2].start().unwrap();
    assert_row_is_new(&group).await;
}

/// K9.
#[tokio::test]
async fn a_member_that_was_replaced_while_it_was_stopped_never_serves() {
    let mut group = TestGroup::create(4);
    group.start_members().await;
    commit_row(&group.create_client(), "old").await;
    group.members[2].kill().unwrap();
    group.members[3].start().unwrap();
    let [old_address, new_address] = [2, 3].map(|index| group.members[index].get_endpoint());
    group.run_command(0, &["replace-member", &old_address, &new_address]).assert_success();
    commit_row(&group.connect_to_leader().await, "new").await;

    [0, 1, 3].into_iter().for_each(|index| group.lose_disk(index));
    group.members.iter_mut().for_each(|member| member.start().unwrap());
    assert_nothing_is_served(&group).await;
    group.members[2].serve_arguments.clear();
    group.members[2].restart().unwrap();
    assert_nothing_is_served(&group).await;
}

#[tokio::test]
async fn a_disk_from_the_time_as_a_single_node_waits_for_its_peers() {
    let mut group = TestGroup::create(3);
    let serve_arguments = std::mem::take(&mut group.members[0].serve_arguments);
    group.members[0].start().unwrap();
    commit_row(&group.connect_to_leader().await, "old").await;
    save_image(&group.members[0]);
    group.members[0].serve_arguments = serve_arguments;
    group.start_members().await;
    commit_row(&group.create_client(), "new").await;

    group.members[1..].iter().for_each(|member| member.pause().unwrap());
    restart_on_image(&mut group.members[0]);
    assert_nothing_is_served(&group).await;
    group.members[1..].iter().for_each(|member| member.resume().unwrap());
    assert_row_is_new(&group).await;
}

/// An open bug: see `journal/bugs/old-disk-without-peers-serves.md`.
#[tokio::test]
#[should_panic(expected = "the reverted member serves an old row")]
async fn a_disk_from_the_time_as_a_single_node_serves_no_old_row_without_peers() {
    let mut group = TestGroup::create(3);
    let serve_arguments = std::mem::take(&mut group.members[0].serve_arguments);
    group.members[0].start().unwrap();
    commit_row(&group.connect_to_leader().await, "old").await;
    save_image(&group.members[0]);
    group.members[0].serve_arguments = serve_arguments;
    group.start_members().await;
    commit_row(&group.create_client(), "new").await;

    group.members[1..].iter().for_each(|member| member.pause().unwrap());
    group.members[0].serve_arguments.clear();
    restart_on_image(&mut group.members[0]);
    let client = Client::new(&group.members[0].get_endpoint(), build_client_options()).unwrap();
    let value = timeout(LONG_TIMEOUT, try_get(&client, "row")).await.ok().and_then(Result::ok).flatten();
    assert_ne!(value.as_deref(), Some("old"), "the reverted member serves an old row");
}

#[tokio::test]
async fn a_single_nodes_image_that_has_served_alone_is_not_the_member_that_it_was() {
    let mut group = TestGroup::create(3);
    let serve_arguments = std::mem::take(&mut group.members[0].serve_arguments);
    group.restart_members();
    commit_row(&group.connect_to_leader().await, "old").await;
    save_image(&group.members[0]);
    group.members[0].resume().unwrap();
    for index in [1, 2] {
        group.run_command(0, &["add-member", &group.members[index].get_endpoint()]).assert_success();
    }
    commit_row(&group.create_client(), "new").await;

    group.members[1..].iter().for_each(|member| member.pause().unwrap());
    restart_on_image(&mut group.members[0]);
    // Its epoch then exceeds the group's next one.
    for _ in 0..5 {
        group.wait_for_state(0, NodeState::Serving).await;
        group.members[0].restart().unwrap();
    }
    group.members[0].serve_arguments = serve_arguments;
    group.members[0].restart().unwrap();
    group.members[1..].iter().for_each(|member| member.resume().unwrap());
    let is_refused =
        async || group.run_command(1, &["members"]).stdout.contains("later epoch than the leader");
    wait_until("the leader refuses the image", is_refused).await;
    group.lose_disk(0);
    group.members[0].start().unwrap();
    assert_row_is_new(&group).await;
}
