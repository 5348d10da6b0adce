//! Two directories of one store have each acknowledged a row that the other lacks. Neither may overwrite the other.

use std::fs;

use xalog_client::Client;

use crate::support::{group::TestGroup, *};

/// By the index of the member that has it.
const ROW_VALUES: [&str; 2] = ["first-history", "second-history"];

fn kill_members(group: &mut TestGroup) {
    group.members.iter_mut().for_each(|member| member.kill().unwrap());
}

/// Each of two voters has removed the other by force, and committed its row. Both are stopped.
async fn split_group() -> TestGroup {
    let mut group = TestGroup::start_with(2, &[]).await;
    kill_members(&mut group);
    for (index, value) in ROW_VALUES.into_iter().enumerate() {
        group.members[index].start().unwrap();
        let other_address = group.members[1 - index].get_endpoint();
        let arguments = ["remove-member", "--accept-split-brain-risk", &other_address];
        group.run_command(index, &arguments).assert_success();
        let client = Client::new(&group.members[index].get_endpoint(), build_client_options()).unwrap();
        try_put(&client, "row", value).await.unwrap();
        kill_members(&mut group);
    }
    group
}

async fn wait_for_refusal(group: &TestGroup) {
    let has_refused = |index| {
        group.run_command(index, &["members", "--timeout=1s"]).stdout.contains("Two histories of one store")
    };
    wait_until("a member refuses the other history", async || (0..2).any(has_refused)).await;
}

async fn assert_both_rows_remain(group: &mut TestGroup) {
    for (index, value) in ROW_VALUES.into_iter().enumerate() {
        assert_eq!(try_get(&group.serve_alone(index), "row").await.unwrap().as_deref(), Some(value));
    }
}

#[tokio::test]
async fn voters_that_have_removed_each_other_form_no_group_with_peer() {
    let mut group = split_group().await;
    group.restart_members();
    wait_for_refusal(&group).await;
    crate::outdated_copies::assert_nothing_is_served(&group).await;
    assert_both_rows_remain(&mut group).await;
}

#[tokio::test]
async fn add_member_refuses_a_directory_with_another_history() {
    let mut group = split_group().await;
    group.members[0].serve_arguments.clear();
    group.restart_members();
    let arguments = ["add-member", &group.members[1].get_endpoint()];
    group.run_command(0, &arguments).assert_failure(4, "Two histories of one store");
    assert_both_rows_remain(&mut group).await;
}

/// The membership is equal, so only the logs show the divergence.
#[tokio::test]
async fn copies_of_a_group_that_diverge_without_any_command_are_not_overwritten() {
    let mut group = TestGroup::start_with(2, &[]).await;
    kill_members(&mut group);
    let directories = [0, 1].map(|index| group.members[index].data_directory.clone());
    directories.iter().for_each(|path| replace_directory(path, &path.with_extension("image")));
    for (directory, value) in directories.iter().zip(ROW_VALUES) {
        directories.iter().for_each(|path| replace_directory(&path.with_extension("image"), path));
        group.start_members().await;
        // A shorter tail cannot be told from the unconfirmed one of a deposed leader.
        let client = group.create_client();
        for _ in 0..=xalog_log::MAX_UNCONFIRMED_BATCH_COUNT {
            wait_until("the row is committed", async || try_put(&client, "row", value).await.is_ok()).await;
        }
        kill_members(&mut group);
        fs::rename(directory, directory.with_extension("diverged")).unwrap();
    }
    directories.iter().for_each(|path| replace_directory(&path.with_extension("diverged"), path));
    group.restart_members();
    wait_for_refusal(&group).await;
    assert_both_rows_remain(&mut group).await;
}
