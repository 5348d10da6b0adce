//! A directory and its `cp -al` copy are independent, whichever of them is written.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use xalog_client::{Client, operation};
use xalog_coordinator::{Branch, Coordinator};
use xalog_launcher::cluster::LocalNode;

use crate::support::{group::TestGroup, *};

const SEGMENT_SIZE_FLAG: &str = "--segment-size=64KiB";

fn create_linked_copy(directory: &Path) -> PathBuf {
    let copy_directory = directory.with_extension("copy");
    // A running process may rename a file while `cp` reads the directory.
    for _ in 0..100 {
        if Command::new("cp").arg("-al").arg(directory).arg(&copy_directory).status().unwrap().success() {
            return copy_directory;
        }
        std::fs::remove_dir_all(&copy_directory).unwrap();
    }
    panic!("cannot copy {directory:?}");
}

/// Fills the spare segments, and makes the cleaner remove and recycle every earlier one.
async fn overwrite_rows(process: &LocalNode, client: &Client, value: &str) {
    for round in 0..3 {
        try_put(client, &format!("{value}-{round}"), value).await.unwrap();
        for index in 0..40 {
            let (key, value) = (format!("row-{}", index % 4), value.repeat(10_000));
            try_put(client, &key, &*value).await.unwrap();
            assert!(try_get(client, &key).await.unwrap() == Some(value));
        }
        run_xalog(&["clean", "--endpoint", &process.get_endpoint()]).assert_success();
    }
}

#[tokio::test]
async fn a_store_and_its_copy_are_independent() {
    let mut node = TestNode::start_with(&[SEGMENT_SIZE_FLAG]);
    overwrite_rows(&node.process, &node.create_client(), "a").await;
    node.process.kill().unwrap();
    let original_directory = node.process.data_directory.clone();
    node.process.data_directory = create_linked_copy(&original_directory);
    let expected_checksums = compute_file_checksums(&original_directory);

    node.process.start().unwrap();
    overwrite_rows(&node.process, &node.create_client(), "b").await;
    assert_eq!(try_get(&node.crash_and_restart(), "b-0").await.unwrap().as_deref(), Some("b"));
    assert_eq!(compute_file_checksums(&original_directory), expected_checksums);
    node.process.data_directory = original_directory;
    let client = node.crash_and_restart();
    assert!(try_get(&client, "row-0").await.unwrap() == Some("a".repeat(10_000)));
    assert_eq!(try_get(&client, "b-0").await.unwrap(), None);
}

#[tokio::test]
async fn copies_of_a_running_leader_and_its_follower_get_no_later_writes() {
    let mut group = TestGroup::start_with(2, &[]).await;
    let client = group.create_client();
    overwrite_rows(&group.members[0], &client, "a").await;
    // The read leaves a handle of the head segment in the node's cache.
    try_put(&client, "key", "a".repeat(10_000)).await.unwrap();
    try_get(&client, "key").await.unwrap();
    let copy_directories =
        [&group.members[0], &group.members[1]].map(|process| create_linked_copy(&process.data_directory));

    overwrite_rows(&group.members[0], &client, "b").await;
    for directory in copy_directories {
        for path in compute_file_checksums(&directory.join("log")).into_keys() {
            let bytes = std::fs::read(&path).unwrap();
            assert!(!bytes.windows(64).any(|window| window == [b'b'; 64]), "{path:?} has a later write");
        }
    }
    // The follower's own files have every record.
    assert_eq!(try_get(&group.serve_alone(1), "b-0").await.unwrap().as_deref(), Some("b"));
}

#[tokio::test]
async fn updating_a_backup_leaves_its_copy_unchanged() {
    let node = TestNode::start_with(&[SEGMENT_SIZE_FLAG]);
    let (client, backup_directory) = (node.create_client(), node.directory.path().join("backup"));
    let arguments = ["backup", "--backup-directory", backup_directory.to_str().unwrap()];
    overwrite_rows(&node.process, &client, "a").await;
    node.run_command(&arguments).assert_success();
    let copy_directory = create_linked_copy(&backup_directory);
    let expected_checksums = compute_file_checksums(&copy_directory);
    try_put(&client, "key", "value").await.unwrap();
    node.run_command(&arguments).assert_success();
    overwrite_rows(&node.process, &client, "b").await;
    node.run_command(&arguments).assert_success();
    assert_eq!(compute_file_checksums(&copy_directory), expected_checksums);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_leaves_a_copy_of_its_decision_log_unchanged() {
    let nodes = [TestNode::start(), TestNode::start()];
    for node in &nodes {
        node.create_client().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    }
    let directory = nodes[0].directory.path().join("coordinator");
    let endpoints = nodes.each_ref().map(|node| node.process.get_endpoint());
    let commit_transaction = async || {
        let coordinator = Coordinator::open(&directory, &endpoints, Default::default()).await.unwrap();
        let branches =
            [0, 1].map(|node_index| Branch { node_index, operations: vec![operation::put("key", "value")] });
        coordinator.begin().execute_and_commit(branches.into()).await.unwrap();
        coordinator.close().await;
    };
    commit_transaction().await;
    let copy_directory = create_linked_copy(&directory);
    let expected_checksums = compute_file_checksums(&copy_directory);
    commit_transaction().await;
    assert_eq!(compute_file_checksums(&copy_directory), expected_checksums);
}
