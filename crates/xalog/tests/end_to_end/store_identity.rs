//! Clients that meet another store, or that have used a copy of the right one.

use std::{process::Command, time::Duration};

use xalog_client::{Client, operation};
use xalog_proto::{resource_manager_client::ResourceManagerClient, *};

use crate::support::{group::TestGroup, *};

async fn get_point(client: &Client) -> HistoryPoint {
    client.get_store_info(Default::default()).await.unwrap().point.unwrap()
}

fn create_session_request(epoch: u64) -> GetStoreInfoRequest {
    GetStoreInfoRequest { session: Some(Session { owner_id: b"owner".into(), epoch }), ..Default::default() }
}

#[tokio::test]
async fn a_follower_states_and_checks_its_store() {
    let group = TestGroup::start().await;
    let store_id = get_point(&group.connect_to_leader().await).await.store_id;
    let follower_address = group.members[(group.wait_for_leader().await + 1) % 3].get_endpoint();
    let channel = build_client_options().build_transport(&follower_address).unwrap().connect().await.unwrap();
    let get_refusal = async |expected_store_id| {
        let request = GetStoreInfoRequest { expected_store_id, ..Default::default() };
        let status = ResourceManagerClient::new(channel.clone()).get_store_info(request).await.unwrap_err();
        let trailer = status.metadata().get_bin(ERROR_TRAILER).unwrap().to_bytes().unwrap();
        <Error as prost::Message>::decode(trailer).unwrap()
    };
    let refusal = get_refusal(store_id.clone()).await;
    assert_eq!((refusal.code(), refusal.store_id), (ErrorCode::NotLeader, store_id));
    assert_eq!(get_refusal(vec![7; 16]).await.code(), ErrorCode::StaleStore);
}

/// Returns the point of a backup of `endpoint` that serves after an accepted loss.
async fn get_point_of_restored_copy(endpoint: &str) -> HistoryPoint {
    let mut copy = TestNode::start();
    copy.process.kill().unwrap();
    std::fs::remove_dir_all(&copy.process.data_directory).unwrap();
    let backup_path = copy.directory.path().join("backup");
    let [backup_directory, data_directory] =
        [&backup_path, &copy.process.data_directory].map(|path| path.to_str().unwrap());
    run_xalog(&["backup", "--endpoint", endpoint, "--backup-directory", backup_directory]).assert_success();
    let directories = ["--backup-directory", backup_directory, "--data-directory", data_directory];
    run_xalog(&[&["restore", "--accept-data-loss"], &directories[..]].concat()).assert_success();
    copy.process.start().unwrap();
    get_point(&copy.create_client()).await
}

#[tokio::test]
async fn a_group_refuses_only_the_client_of_a_restored_copy() {
    let group = TestGroup::start().await;
    let known_point = Some(get_point_of_restored_copy(&group.get_endpoint()).await);
    let client = group.connect_to_leader().await;
    let result = client.get_store_info(GetStoreInfoRequest { known_point, ..Default::default() }).await;
    assert!(assert_refused(result, ErrorCode::StaleStore).message.contains("restored"));
    try_put(&client, "key", "value").await.unwrap();

    // A point of its own lost history still stops it.
    let point = get_point(&client).await;
    let known_point = Some(HistoryPoint { incarnation: point.incarnation + (1 << 32), ..point });
    let result = client.get_store_info(GetStoreInfoRequest { known_point, ..Default::default() }).await;
    assert_refused(result, ErrorCode::StaleStore);
    assert_refused(try_get(&client, "key").await, ErrorCode::StaleStore);
}

#[tokio::test]
async fn a_recently_restored_group_refuses_only_the_client_of_a_restored_copy() {
    let mut group = TestGroup::start().await;
    group.members.iter_mut().for_each(|member| member.kill().unwrap());
    group.members[1..].iter().for_each(|member| std::fs::remove_dir_all(&member.data_directory).unwrap());
    let data_directory = group.members[0].data_directory.to_str().unwrap();
    run_xalog(&["accept-data-loss", "--data-directory", data_directory]).assert_success();
    group.start_members().await;
    let known_point = Some(get_point_of_restored_copy(&group.get_endpoint()).await);
    let client = group.connect_to_leader().await;
    let result = client.get_store_info(GetStoreInfoRequest { known_point, ..Default::default() }).await;
    assert_refused(result, ErrorCode::StaleStore);
    try_put(&client, "key", "value").await.unwrap();
}

#[tokio::test]
async fn a_client_of_a_restored_copy_marks_the_single_node_that_it_replaces_as_stale() {
    let node = TestNode::start();
    let known_point = Some(get_point_of_restored_copy(&node.process.get_endpoint()).await);
    let result =
        node.create_client().get_store_info(GetStoreInfoRequest { known_point, ..Default::default() }).await;
    assert!(!assert_refused(result, ErrorCode::StaleStore).is_loss_accepted);
    assert_refused(try_get(&node.create_client(), "key").await, ErrorCode::StaleStore);
}

/// Serves an image of the disk of `node` for one start, and then the current disk again. Returns the point of a client
/// that has written nothing to the image.
async fn get_point_of_reverted_disk(node: &mut TestNode) -> HistoryPoint {
    let data_directory = node.process.data_directory.clone();
    let [image, current_disk] = ["image", "current"].map(|name| node.directory.path().join(name));
    node.process.kill().unwrap();
    assert!(Command::new("cp").arg("-a").args([&data_directory, &image]).status().unwrap().success());
    node.process.start().unwrap();
    try_put(&node.create_client(), "key", "value").await.unwrap();
    node.process.kill().unwrap();
    std::fs::rename(&data_directory, &current_disk).unwrap();
    std::fs::rename(&image, &data_directory).unwrap();
    node.process.start().unwrap();
    let point = get_point(&node.create_client()).await;
    node.process.kill().unwrap();
    std::fs::rename(&data_directory, &image).unwrap();
    std::fs::rename(&current_disk, &data_directory).unwrap();
    node.process.start().unwrap();
    point
}

/// The point does not show whether another client has written to the reverted disk.
#[tokio::test]
async fn a_reader_of_the_reverted_disk_marks_the_current_disk_as_stale() {
    let mut node = TestNode::start();
    let known_point = Some(get_point_of_reverted_disk(&mut node).await);
    let client = node.create_client();
    let result = client.get_store_info(GetStoreInfoRequest { known_point, ..Default::default() }).await;
    assert_refused(result, ErrorCode::StaleStore);
    assert_refused(try_get(&client, "key").await, ErrorCode::StaleStore);
}

/// `journal/bugs/client-of-reverted-disk-stops-current-disk.md` describes this open bug.
#[tokio::test]
#[should_panic(expected = "the current disk is stale")]
async fn the_current_disk_serves_after_it_has_refused_a_reader_of_the_reverted_disk() {
    let mut node = TestNode::start();
    let known_point = Some(get_point_of_reverted_disk(&mut node).await);
    let result =
        node.create_client().get_store_info(GetStoreInfoRequest { known_point, ..Default::default() }).await;
    assert_refused(result, ErrorCode::StaleStore);
    assert!(try_get(&node.create_client(), "key").await.is_ok(), "the current disk is stale");
}

/// "A stale or lost disk" in `docs/runbook.md`.
#[tokio::test]
async fn after_an_accepted_loss_the_current_disk_refuses_only_the_client_of_the_reverted_disk() {
    let mut node = TestNode::start();
    let known_point = Some(get_point_of_reverted_disk(&mut node).await);
    let request = GetStoreInfoRequest { known_point, ..Default::default() };
    assert_refused(node.create_client().get_store_info(request.clone()).await, ErrorCode::StaleStore);
    node.process.kill().unwrap();
    let data_directory = node.process.data_directory.to_str().unwrap();
    run_xalog(&["accept-data-loss", "--data-directory", data_directory]).assert_success();
    node.process.start().unwrap();
    let result = node.create_client().get_store_info(request).await;
    assert!(assert_refused(result, ErrorCode::StaleStore).is_loss_accepted);
    assert_eq!(node.run_command(&["get", "key"]).stdout.trim(), "value");
}

#[tokio::test]
async fn a_refused_session_fences_no_stream() {
    let node = TestNode::start();
    let client = node.create_client();
    client.get_store_info(create_session_request(1)).await.unwrap();
    let request = GetStoreInfoRequest { expected_store_id: vec![7; 16], ..create_session_request(2) };
    assert_refused(node.create_client().get_store_info(request).await, ErrorCode::StaleStore);
    try_put(&client, "key", "value").await.unwrap();
}

#[tokio::test]
async fn a_unary_call_refuses_a_session() {
    let node = TestNode::start();
    let mut client = ResourceManagerClient::new(node.connect_channel().await);
    let status = client.get_store_info(create_session_request(1)).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::InvalidArgument);
}

#[tokio::test]
async fn a_later_session_ends_a_waiting_request_and_frees_its_locks() {
    let node = TestNode::start();
    let (old_client, new_client) = (node.create_client(), node.create_client());
    prepare_branch(&new_client, "holder", vec![operation::put("held", "value")]).await;
    old_client.get_store_info(create_session_request(1)).await.unwrap();
    let operations = vec![operation::put("other", "old"), operation::put("held", "old")];
    let request = create_execute("waiter", operations, Completion::Commit);
    let waiter = old_client.execute(ExecuteRequest {
        lock_timeout_ms: Some(u32::MAX),
        branch_timeout_ms: Some(u32::MAX),
        ..request
    });
    wait_until("the waiter has its first lock", async || try_get(&new_client, "other").await.is_err()).await;
    new_client.get_store_info(create_session_request(2)).await.unwrap();
    assert_refused(tokio::time::timeout(LONG_TIMEOUT, waiter).await.unwrap(), ErrorCode::InvalidState);
    try_put(&new_client, "other", "new").await.unwrap();
}

#[tokio::test]
async fn an_expired_commit_is_not_reported_as_rolled_back() {
    let node = TestNode::start_with(&["--outcome-retention", "2s"]);
    let client = node.create_client();
    let mut branch = create_branch(&client, "expired");
    branch.execute_and_commit(vec![operation::put("key", "value")]).await.unwrap();
    let get_state = async || {
        client.get_branch(GetBranchRequest { xid: Some(create_xid("expired")) }).await.unwrap().state()
    };
    wait_until("the outcome expires", async || get_state().await == BranchState::Unspecified).await;

    assert!(branch.rollback().await.unwrap_err().is_outcome_unknown());
    assert_eq!(get_state().await, BranchState::Unspecified);
    assert_refused(client.commit(create_commit("expired")).await, ErrorCode::UnknownXid);
    // Presumed abort still works.
    let response = create_branch(&client, "unknown").rollback().await.unwrap();
    assert!(response.proves_rollback(Duration::ZERO) && !response.proves_rollback(Duration::from_secs(2)));
}

#[tokio::test]
async fn a_write_whose_lock_wait_outlasts_the_branch_timeout_is_retryable() {
    let node = TestNode::start_with(&["--max-branch-timeout", "1s"]);
    prepare_branch(&node.create_client(), "holder", vec![operation::put("key", "value")]).await;
    node.run_command(&["put", "key", "other", "--lock-timeout", "100s"]).assert_failure(5, "wait for a lock");
}

#[tokio::test]
async fn the_advice_after_an_unanswered_write_names_the_store() {
    let mut node = TestNode::start();
    let (client, endpoint) = (node.create_client(), node.process.get_endpoint());
    let store_id = hex::encode(get_point(&client).await.store_id);
    prepare_branch(&client, "holder", vec![operation::put("key", "value")]).await;
    let advice = format!(" --endpoint {endpoint} --store-id {store_id}` reveals");
    let run_write = move || run_xalog(&["put", "key", "other", "--lock-timeout=5m", "--endpoint", &endpoint]);
    let write = tokio::task::spawn_blocking(run_write);
    wait_until("the write waits", async || node.run_command(&["branches"]).stdout.contains("active")).await;
    node.process.kill().unwrap();
    write.await.unwrap().assert_failure(7, &advice);
}

#[tokio::test]
async fn a_command_with_another_stores_id_has_no_effect_on_a_follower() {
    let group = TestGroup::start().await;
    let follower = (group.wait_for_leader().await + 1) % 3;
    for arguments in
        [&["admit-member", "--accept-data-loss-risk"][..], &["transfer-leadership"], &["members"]]
    {
        let store_id = "07".repeat(16);
        let arguments = [arguments, &["--store-id", &store_id]].concat();
        group.run_command(follower, &arguments).assert_failure(8, "the caller expects store");
    }
}

#[tokio::test]
async fn a_flag_that_a_command_would_ignore_is_refused() {
    let (node, directory) = (TestNode::start(), tempfile::tempdir().unwrap());
    let (path, store_id) = (directory.path().join("output"), "07".repeat(16));
    let (path_text, endpoints) =
        (path.to_str().unwrap(), format!("--endpoints={}", node.process.get_endpoint()));
    for arguments in [
        &["backup", "--backup-directory", path_text][..],
        &["export", path_text],
        &["branches"],
        &["recover"],
        &["transaction", "1:01:01"],
        &["top"],
    ] {
        let arguments = [arguments, &[&endpoints, "--store-id", &store_id]].concat();
        run_xalog(&arguments).assert_failure(2, "--store-id does not apply");
        assert!(!path.exists());
    }
    node.run_command(&["status", "--safe-to-stop", &endpoints])
        .assert_failure(2, "--endpoints does not apply");
    run_xalog(&["restore", "--plan=plan.json", "--backup-directory=backup", "--data-directory", path_text])
        .assert_failure(2, "--backup-directory does not apply");
    for flag in ["--backup-directory=backup", "--archive=file:///archive"] {
        run_xalog(&["verify", flag, "--data-directory", path_text])
            .assert_failure(2, "--data-directory does not apply");
    }
    // A member's environment has the variable for `serve`.
    let mut command = std::process::Command::new(EXECUTABLE);
    assert!(
        command
            .args(["recover", &endpoints])
            .env("XALOG_STORE_ID", store_id)
            .output()
            .unwrap()
            .status
            .success()
    );
}

#[tokio::test]
async fn a_member_that_waits_for_its_peer_checks_the_store_id() {
    let mut group = TestGroup::start_with(2, &[]).await;
    try_put(&group.create_client(), "key", "value").await.unwrap();
    group.members[1].kill().unwrap();
    group.members[0].restart().unwrap();
    group
        .run_command(0, &["members", "--store-id", &"07".repeat(16)])
        .assert_failure(8, "the caller expects store");
    let store_id = group.members[0].read_store_id().unwrap().to_string();
    group.run_command(0, &["members", "--store-id", &store_id]).assert_failure(5, "no leader answers");
}
