//! A segment whose file every voter has lost.

use std::fs;

use crate::support::{group::TestGroup, *};

#[tokio::test]
async fn two_voters_keep_serving_after_both_have_lost_the_file_of_an_old_segment() {
    let group = TestGroup::start_with(2, &[]).await;
    let (client, keys) = (group.create_client(), Vec::from_iter((0..40).map(|index| format!("key{index}"))));
    for key in &keys {
        try_put(&client, key.as_str(), "v".repeat(100_000).as_str()).await.unwrap();
    }
    group.run_command(0, &["checkpoint"]).assert_success();
    let read_checkpoint =
        |index: usize| fs::read(group.members[index].data_directory.join("index/checkpoint")).ok();
    let is_replicated = async || read_checkpoint(0).is_some_and(|bytes| Some(bytes) == read_checkpoint(1));
    wait_until("the follower has the checkpoint", is_replicated).await;
    for member in &group.members {
        fs::remove_file(member.data_directory.join("log/head-000000000001.segment")).unwrap();
    }

    let mut refused_count = 0;
    for key in &keys {
        if let result @ Err(_) = try_get(&client, key.as_str()).await {
            assert_refused(result, xalog_proto::ErrorCode::DataCorrupted);
            refused_count += 1;
        }
    }
    assert!(refused_count > 0, "the deleted segment had no row");
    // A transfer of the leadership would begin within this time.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    try_put(&client, "other", "value").await.unwrap();
    assert!(try_get(&client, "key39").await.unwrap().is_some());
}
