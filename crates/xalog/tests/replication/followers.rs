//! The connections, file descriptors and files of a follower.

use std::{
    fs,
    net::{TcpListener, TcpStream},
    os::unix::fs::PermissionsExt,
};

use tokio::time::timeout;
use xalog_client::Client;
use xalog_proto::{RollbackCondition, RollbackRequest};

use crate::{
    check_store, fill_store,
    support::{group::TestGroup, *},
};

/// The first call, with `UnlessVoted`, fences the branch.
async fn assert_fenced(client: &Client, condition: RollbackCondition) {
    let request = RollbackRequest {
        xid: Some(create_xid("in-doubt")),
        condition: condition.into(),
        ..Default::default()
    };
    assert_refused(client.rollback(request).await, xalog_proto::ErrorCode::InvalidState);
}

#[tokio::test]
async fn a_successor_has_the_fence_of_a_branch_and_rebuilds_no_index() {
    let mut group = TestGroup::start().await;
    let client = group.create_client();
    fill_store(&client).await;
    group.run_command(0, &["checkpoint"]).assert_success();
    // A leader sends its checkpoints once a second, and a new store may have had none at the first transfer.
    let read_checkpoint =
        |index: usize| fs::read(group.members[index].data_directory.join("index/checkpoint")).ok();
    let is_copied = async || (1..3).all(|index| read_checkpoint(index) == read_checkpoint(0));
    wait_until("the followers have the checkpoint", is_copied).await;
    assert_fenced(&client, RollbackCondition::UnlessVoted).await;
    group.lose_disk(0);
    let client = group.connect_to_leader().await;
    check_store(&client).await;
    assert_fenced(&client, RollbackCondition::UnlessFenced).await;
    let log_path = &group.members[group.wait_for_leader().await].log_path;
    // A node can answer before it has logged that it serves.
    wait_until("the successor has logged its start", async || {
        fs::read_to_string(log_path).unwrap().contains("was_rebuilt=")
    })
    .await;
    let log = fs::read_to_string(log_path).unwrap();
    assert!(log.contains("was_rebuilt=false"), "{log}");
}

#[tokio::test]
async fn a_paused_follower_with_an_append_in_flight_becomes_unreachable_until_it_resumes() {
    let group = TestGroup::start_with(2, &[]).await;
    let client = group.connect_to_leader().await;
    group.members[1].pause().unwrap();
    let put = tokio::spawn(async move { try_put(&client, "key", "value").await });
    let is_unreachable = async || group.run_command(0, &["members"]).stdout.contains("unreachable");
    wait_until("the follower is unreachable", is_unreachable).await;
    assert!(!put.is_finished());
    group.members[1].resume().unwrap();
    put.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_new_store_never_overwrites_a_member_of_another() {
    let mut group = TestGroup::start_with(2, &[]).await;
    fill_store(&group.create_client()).await;
    let data_directory = group.members[0].data_directory.clone();
    group.members[0].data_directory.set_extension("new");
    group.members[0].create_store().unwrap();
    // It may exit at once.
    let _ = group.members[0].restart();
    let is_refused =
        async || group.members.iter().any(|member| member.read_log_tail().contains("belongs to store"));
    wait_until("a member refuses the other store", is_refused).await;
    group.members[0].data_directory = data_directory;
    group.members[0].restart().unwrap();
    check_store(&group.connect_to_leader().await).await;
}

#[tokio::test]
async fn connections_cannot_take_the_file_descriptors_that_a_follower_needs() {
    let mut group = TestGroup::start_with(2, &[]).await;
    let script_path = group.directory.path().join("xalog-with-few-descriptors");
    fs::write(&script_path, format!("#!/bin/sh\nulimit -n 256\nexec '{EXECUTABLE}' \"$@\"\n")).unwrap();
    fs::set_permissions(&script_path, PermissionsExt::from_mode(0o755)).unwrap();
    let metrics_address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let (client, follower) = (group.create_client(), &mut group.members[1]);
    follower.executable = script_path;
    follower.serve_arguments.push(format!("--metrics-listen={metrics_address}"));
    follower.restart().unwrap();
    fill_store(&client).await;

    let addresses = [metrics_address, follower.get_endpoint()];
    let open_sockets = |address| (0..300).map(move |_| TcpStream::connect(address).unwrap());
    let sockets: Vec<_> = addresses.iter().flat_map(open_sockets).collect();
    // Each of these fills a segment, so the follower has to open files.
    for _ in 0..20 {
        timeout(LONG_TIMEOUT, try_put(&client, "key", vec![7; 60_000])).await.unwrap().unwrap();
    }
    drop(sockets);
    follower.check_process().unwrap();
    check_store(&client).await;
}

#[tokio::test]
async fn a_follower_frees_what_its_leader_has_cleaned() {
    let group = TestGroup::start_with(2, &[]).await;
    let client = group.create_client();
    for _ in 0..400 {
        try_put(&client, "key", vec![7; 20_000]).await.unwrap();
    }
    group.run_command(0, &["clean"]).assert_success();
    let directory = group.members[1].data_directory.join("log");
    let measure_log = || {
        fs::read_dir(&directory)
            .unwrap()
            .flatten()
            .filter(|entry| entry.path().extension() != Some("history".as_ref()))
            .filter_map(|entry| Some(entry.metadata().ok()?.len()))
            .sum::<u64>()
    };
    wait_until("the follower holds a tenth of the 8 MB written", async || measure_log() < 800_000).await;
}
