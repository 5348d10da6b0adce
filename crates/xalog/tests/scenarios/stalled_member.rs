//! A group's member whose syncs stall, while its process still answers.

use futures::future::join_all;

use crate::{
    support::{group::TestGroup, *},
    tracer::Tracer,
};

async fn delay_syncs(group: &TestGroup, index: usize, delay: &str) -> Tracer {
    Tracer::attach_to_process(&group.members[index], "fsync,fdatasync", &format!("delay_enter={delay}"), &[])
        .await
}

#[tokio::test]
async fn a_leader_whose_disk_stalls_is_replaced_and_rejoins() {
    let group = TestGroup::start().await;
    let (leader, client) = (group.wait_for_leader().await, group.connect_to_leader().await);
    try_put(&client, "row", "value").await.unwrap();
    let tracer = delay_syncs(&group, leader, "1000s").await;
    tokio::spawn(async move { try_put(&client, "stalled", "value").await });
    wait_until("another member leads", async || group.wait_for_leader().await != leader).await;
    let client = group.connect_to_leader().await;
    assert_eq!(try_get(&client, "row").await.unwrap().as_deref(), Some("value"));
    try_put(&client, "other", "value").await.unwrap();
    drop(tracer);
    group.wait_until_redundant().await;
}

#[tokio::test]
async fn heartbeats_do_not_wait_behind_the_slow_syncs_of_followers() {
    let group = TestGroup::start().await;
    let (leader, client) = (group.wait_for_leader().await, group.connect_to_leader().await);
    let get_epoch =
        || group.run_command(leader, &["status", "--json"]).parse_json()[0]["member_epoch"].as_u64().unwrap();
    let epoch = get_epoch();
    let _tracers = join_all([1, 2].map(|offset| delay_syncs(&group, (leader + offset) % 3, "2s"))).await;
    try_put(&client, "row", "value").await.unwrap();
    assert_eq!(get_epoch(), epoch);
}
