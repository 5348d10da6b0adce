//! A group's member whose disk stalls or is full, while its process still answers.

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
async fn a_leader_whose_disk_stalls_before_it_sends_a_batch_is_replaced() {
    let group = TestGroup::start().await;
    let (leader, client) = (group.wait_for_leader().await, group.connect_to_leader().await);
    let _tracer =
        Tracer::attach_to_process(&group.members[leader], "fallocate", "delay_enter=1000s", &[]).await;
    tokio::spawn(async move { try_put(&client, "large", "v".repeat(256 << 10)).await });
    wait_until("another member leads", async || group.wait_for_leader().await != leader).await;
    try_put(&group.connect_to_leader().await, "row", "value").await.unwrap();
}

#[tokio::test]
async fn a_candidate_that_cannot_store_its_vote_does_not_block_the_other_members() {
    for (system_calls, injection) in [("fsync,fdatasync", "delay_enter=1000s"), ("pwrite64", "error=ENOSPC")]
    {
        let group = TestGroup::start().await;
        // One of the three has the highest ID, and so is the best candidate of an idle group.
        for index in 0..3 {
            group.transfer_leadership((index + 1) % 3).await;
            group.wait_until_redundant().await;
            let member = &group.members[index];
            let _tracer =
                Tracer::attach_to_process(member, system_calls, injection, &["log/replica.tmp"]).await;
            let result = group.run_command(index, &["transfer-leadership", "--to", &member.get_endpoint()]);
            result.assert_failure(5, "instead");
            try_put(&group.connect_to_leader().await, "row", "value").await.unwrap();
        }
    }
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

/// Two votes then take longer than the first attempt of an election may.
#[tokio::test]
async fn followers_with_slow_syncs_elect_a_leader() {
    let mut group = TestGroup::start().await;
    group.wait_until_redundant().await;
    let leader = group.wait_for_leader().await;
    let delay_votes = |offset| {
        let member = &group.members[(leader + offset) % 3];
        Tracer::attach_to_process(member, "fsync,fdatasync", "delay_enter=900ms", &["log/replica.tmp"])
    };
    let _tracers = join_all([1, 2].map(delay_votes)).await;
    group.members[leader].kill().unwrap();
    try_put(&group.connect_to_leader().await, "row", "value").await.unwrap();
}
