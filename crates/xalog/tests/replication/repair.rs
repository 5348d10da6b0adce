//! Damaged files that one member repairs from another.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use tokio::time::timeout;
use xalog_client::{Client, operation};
use xalog_harness::cluster::LocalNode;
use xalog_log::{Manifest, metadata_file};
use xalog_platform::file_system::OsFileSystem;

use crate::{
    check_store, fill_store,
    outdated_copies::assert_nothing_is_served,
    support::{group::TestGroup, *},
};

/// Kills member 0, and returns a client once it leads again.
async fn restart_leader(group: &mut TestGroup) -> Client {
    group.members[0].restart().unwrap();
    group.ensure_leader(0).await;
    group.connect_to_leader().await
}

#[tokio::test]
async fn a_damaged_value_is_repaired_by_the_read_that_finds_it() {
    let group = TestGroup::start_with(2, &[]).await;
    let client = group.create_client();
    try_put(&client, "key", "a recognizable value").await.unwrap();
    let path = group.members[0].data_directory.join("log/head-000000000000.segment");
    let offset = find_value_offset(&path).unwrap();
    damage_file(&path, offset);
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("a recognizable value"));
    assert_eq!(find_value_offset(&path), Some(offset));
}

#[tokio::test]
async fn a_damaged_index_table_is_taken_from_the_follower_whose_copy_is_intact() {
    let group = TestGroup::start_with(3, &[]).await;
    let client = group.create_client();
    try_put(&client, "key", "value").await.unwrap();
    group.run_command(0, &["clean"]).assert_success();
    let get_path = |process: &LocalNode| process.data_directory.join("index/00000001.table");
    let is_replicated = async || group.members[1..].iter().all(|follower| get_path(follower).exists());
    wait_until("the followers have the table", is_replicated).await;
    let first_follower = group.members[1..].iter().min_by_key(|follower| follower.get_endpoint()).unwrap();
    [&group.members[0], first_follower].into_iter().for_each(|process| damage_file(&get_path(process), 0));
    assert_refused(try_get(&client, "key").await, xalog_proto::ErrorCode::Overloaded);
    let read_log = || fs::read_to_string(&group.members[0].log_path).unwrap();
    wait_until("the table is restored", async || read_log().contains("restored a damaged index table")).await;
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("value"));
    assert!(read_log().contains("cannot restore an index table") && !read_log().contains("from the log"));
}

#[tokio::test]
async fn a_follower_without_its_index_directory_confirms_batches() {
    let mut group = TestGroup::start_with(2, &[]).await;
    let client = group.create_client();
    try_put(&client, "first", "value").await.unwrap();
    let follower = &mut group.members[1];
    follower.kill().unwrap();
    fs::remove_dir_all(follower.data_directory.join("index")).unwrap();
    follower.start().unwrap();
    timeout(LONG_TIMEOUT, try_put(&client, "second", "value")).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_follower_keeps_its_index_when_the_leader_loses_a_table() {
    let mut group = TestGroup::start_with(2, &[]).await;
    let [leader_index, follower_index] =
        [&group.members[0], &group.members[1]].map(|process| process.data_directory.join("index"));
    let read_checkpoint = |directory: &Path| fs::read(directory.join("checkpoint")).ok();
    for key in ["first", "second"] {
        try_put(&group.create_client(), key, "value").await.unwrap();
        if key == "second" {
            fs::remove_file(leader_index.join("00000001.table")).unwrap();
        }
        group.run_command(0, &["checkpoint"]).assert_success();
        let is_replicated = async || read_checkpoint(&follower_index) == read_checkpoint(&leader_index);
        wait_until("the follower has the leader's checkpoint", is_replicated).await;
    }
    // As a follower, it would get the table with the next checkpoint.
    group.members[0].serve_arguments.push("--leader-priority=1".into());
    group.start_members().await;
    let client = group.connect_to_leader().await;
    let read_log = || fs::read_to_string(&group.members[0].log_path).unwrap();
    wait_until("the table is restored", async || read_log().contains("restored a damaged index table")).await;
    assert_eq!(try_get(&client, "first").await.unwrap().as_deref(), Some("value"));
}

#[tokio::test]
async fn a_prepared_increment_survives_a_rebuild_that_finds_its_counter_damaged() {
    let mut group = TestGroup::start_with(2, &[]).await;
    let (client, value) = (group.create_client(), *b"counter1");
    let create_increment = |delta| vec![operation::increment("key", delta, None, None)];
    try_put(&client, "key", "counter0").await.unwrap();
    prepare_branch(&client, "in-doubt", create_increment(5)).await;
    create_branch(&client, "later").execute_and_commit(create_increment(1)).await.unwrap();
    // Damage to the last batch would count as a torn write.
    try_put(&client, "other", "").await.unwrap();
    group.members[0].kill().unwrap();
    let path = group.members[0].data_directory.join("log/head-000000000000.segment");
    damage_file(&path, fs::read(&path).unwrap().windows(8).position(|bytes| bytes == value).unwrap());
    fs::remove_dir_all(group.members[0].data_directory.join("index")).unwrap();
    let client = restart_leader(&mut group).await;
    client.commit(create_commit("in-doubt")).await.unwrap();
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("counter6"));
}

fn find_value_offset(path: &Path) -> Option<usize> {
    fs::read(path).ok()?.windows(12).position(|bytes| bytes == b"recognizable")
}

/// Has the cleaner move the value of "key". Returns the leader's sealed segments that hold it, once the
/// first follower has them too.
async fn seal_value(group: &TestGroup) -> Vec<PathBuf> {
    let client = group.create_client();
    try_put(&client, "key", "a recognizable value").await.unwrap();
    for _ in 0..40 {
        try_put(&client, "overwritten", vec![7; 20_000]).await.unwrap();
    }
    group.run_command(0, &["clean"]).assert_success();
    // Unlisted files, which wait to be recycled, may hold the value too.
    let list_sealed_segments = |process: &LocalNode| {
        let path = process.data_directory.join("log/manifest");
        let manifest: Manifest = metadata_file::read(&OsFileSystem, &path).unwrap().unwrap();
        manifest.segments.keys().copied().filter(|segment| !segment.is_head()).collect::<Vec<_>>()
    };
    let is_replicated =
        async || list_sealed_segments(&group.members[0]) == list_sealed_segments(&group.members[1]);
    wait_until("both manifests list the same sealed segments", is_replicated).await;
    let get_path = |segment| group.members[0].data_directory.join(format!("log/{segment}"));
    let mut paths: Vec<_> = list_sealed_segments(&group.members[0]).into_iter().map(get_path).collect();
    paths.retain(|path| find_value_offset(path).is_some());
    assert!(!paths.is_empty());
    paths
}

fn damage_file(path: &Path, offset: usize) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"????", offset as u64).unwrap();
}

#[tokio::test]
async fn a_sealed_segment_with_only_a_damaged_header_is_repaired() {
    let mut group = TestGroup::start().await;
    let paths = seal_value(&group).await;
    let read_files = || paths.iter().map(|path| fs::read(path).unwrap()).collect::<Vec<_>>();
    let expected_contents = read_files();
    paths.iter().for_each(|path| damage_file(path, 0));

    // A read does not use the header, but a new follower verifies it.
    group.lose_disk(2);
    group.members[2].start().unwrap();
    group.wait_until_redundant().await;
    assert!(read_files() == expected_contents);
}

#[tokio::test]
async fn a_running_leader_restores_the_bytes_of_a_sealed_segment_without_a_header() {
    let remove_header: fn(&Path) = |path| {
        damage_file(path, find_value_offset(path).unwrap());
        damage_file(path, 0);
    };
    for damage_segment in [remove_header, |path| fs::write(path, "").unwrap()] {
        let group = TestGroup::start_with(2, &[]).await;
        let paths = seal_value(&group).await;
        let read_files = || Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
        let expected_contents = read_files();
        paths.iter().for_each(|path| damage_segment(path));
        let value = try_get(&group.create_client(), "key").await.unwrap();
        assert_eq!(value.as_deref(), Some("a recognizable value"));
        assert!(read_files() == expected_contents);
    }
}

#[tokio::test]
async fn a_sealed_segment_that_is_moved_out_of_the_leader_is_replaced_at_its_start() {
    let mut group = TestGroup::start_with(2, &[]).await;
    let paths = seal_value(&group).await;
    group.members[0].kill().unwrap();
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    let client = restart_leader(&mut group).await;
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("a recognizable value"));
}

fn damage_manifest(process: &LocalNode) {
    fs::write(process.data_directory.join("log/manifest"), "damaged").unwrap();
}

#[tokio::test]
async fn a_damaged_leader_whose_last_batches_no_follower_confirmed_is_repaired() {
    let mut group = TestGroup::start_with(2, &[]).await;
    let client = group.create_client();
    fill_store(&client).await;
    group.members[1].kill().unwrap();
    for index in 0..2 * xalog_log::MAX_UNCONFIRMED_BATCH_COUNT {
        let key = format!("unconfirmed-{index}");
        assert!(!matches!(
            timeout(Duration::from_millis(10), try_put(&client, &key, "value")).await,
            Ok(Ok(()))
        ));
    }
    drop(client);
    group.members[0].kill().unwrap();
    damage_manifest(&group.members[0]);
    group.members[1].start().unwrap();
    check_store(&restart_leader(&mut group).await).await;
}

#[tokio::test]
async fn a_damaged_leader_is_not_overwritten_from_a_follower_that_was_rolled_back() {
    // The marker of a clean stop shows that one lost batch was confirmed. Without it, only their number does.
    for (batch_count, stops_cleanly) in [(1, true), (xalog_log::MAX_UNCONFIRMED_BATCH_COUNT + 1, false)] {
        let mut group = TestGroup::start_with(2, &[]).await;
        let (client, old_directory) = (group.create_client(), group.directory.path().join("old-follower"));
        fill_store(&client).await;
        let follower = &mut group.members[1];
        follower.kill().unwrap();
        replace_directory(&follower.data_directory, &old_directory);
        follower.start().unwrap();
        for _ in 0..batch_count {
            try_put(&client, "row", "newer").await.unwrap();
        }
        if stops_cleanly {
            assert!(group.members[0].stop().unwrap().success());
        }
        group.members[0].kill().unwrap();
        damage_manifest(&group.members[0]);
        let follower = &mut group.members[1];
        follower.kill().unwrap();
        follower.data_directory = old_directory;
        follower.start().unwrap();
        // It may exit at once.
        let _ = group.members[0].start();
        assert_nothing_is_served(&group).await;
        let paths = compute_file_checksums(&group.members[0].data_directory.join("log")).into_keys();
        let count_values =
            |path| fs::read(path).unwrap().windows(5).filter(|bytes| bytes == b"newer").count();
        assert!(
            paths.map(count_values).sum::<usize>() >= batch_count,
            "acknowledged batches are overwritten"
        );
    }
}

#[tokio::test]
async fn a_backup_that_finds_a_damaged_segment_has_the_leader_repair_it() {
    let group = TestGroup::start_with(2, &[]).await;
    try_put(&group.create_client(), "key", "a recognizable value").await.unwrap();
    let path = group.members[0].data_directory.join("log/head-000000000000.segment");
    wait_until("the leader has written the value", async || find_value_offset(&path).is_some()).await;
    damage_file(&path, find_value_offset(&path).unwrap());
    let backup_directory = group.directory.path().join("backup");
    let run_backup =
        || group.run_command(0, &["backup", "--backup-directory", backup_directory.to_str().unwrap()]);
    // This one fails, unless a file transfer has found the damage first.
    run_backup();
    run_backup().assert_success();
    assert!(find_value_offset(&path).is_some());
}
