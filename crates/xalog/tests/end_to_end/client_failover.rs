//! Bookings with retries while a group loses its leader in every way.

use crate::support::{bookings::BookingLoad, group::TestGroup, *};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_booking_commits_once_across_a_kill_a_pause_and_a_transfer() {
    let (mut group, other_group) = tokio::join!(TestGroup::start(), TestGroup::start());
    let endpoints = [group.get_endpoint(), other_group.get_endpoint()];
    let follower_address = group.members[(group.wait_for_leader().await + 1) % 3].get_endpoint();
    let load = BookingLoad::start(&endpoints, &follower_address).await;
    let leader = group.wait_for_leader().await;
    group.members[leader].kill().unwrap();
    load.wait_for_commits().await;
    let status = run_xalog(&["status", "--endpoints", &endpoints.join(",")]).assert_success();
    assert_eq!((status.lines().count(), status.matches(" serving ").count()), (7, 2), "{status}");
    group.members[leader].start().unwrap();
    group.transfer_leadership(leader).await;
    group.wait_until_redundant().await;
    load.wait_for_commits().await;
    group.members[leader].pause().unwrap();
    load.wait_for_commits().await;
    run_xalog(&["checkpoint", "--endpoint", &endpoints[0]]).assert_success();
    load.stop_and_audit().await;
}
