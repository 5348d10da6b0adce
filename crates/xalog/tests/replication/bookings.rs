//! No booking fails, and a branch in doubt keeps its lock, while the members of a store change or fail.

use std::process::{Command, Stdio};

use crate::{
    check_store, fill_store,
    support::{bookings::BookingLoad, group::TestGroup, *},
};

/// The node is the other participant of the bookings.
async fn start_bookings(group: &TestGroup, endpoint: String) -> (BookingLoad, TestNode) {
    fill_store(&group.connect_to_leader().await).await;
    let node = TestNode::start();
    (BookingLoad::start(&[endpoint.clone(), node.process.get_endpoint()], &endpoint).await, node)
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
