//! Damaged files that one member repairs from another.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use tokio::time::{Instant, sleep, timeout};
use xalog_client::{Client, operation};
use xalog_launcher::cluster::LocalNode;
use xalog_log::{
    Identity, Manifest, SegmentId,
    batch::{BATCH_HEADER_SIZE, BLOCK_SIZE, BatchHeader, SegmentTag},
    metadata_file,
};
use xalog_platform::file_system::OsFileSystem;

use crate::{
    check_store, fill_store,
    outdated_copies::{OBSERVATION_TIME, assert_nothing_is_served},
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
    clean_log(group).await
}

/// The part of [`seal_value`] after the writes.
async fn clean_log(group: &TestGroup) -> Vec<PathBuf> {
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

/// A sole voter, which cannot leave its damage to a successor, and a learner. The learner's copy of the sealed segment
/// with the value of "key" is of another incarnation.
struct ForeignSegmentFixture {
    group: TestGroup,
    /// By member index.
    paths: [PathBuf; 2],
    own_bytes: Vec<u8>,
    header_offsets: Vec<usize>,
}

impl ForeignSegmentFixture {
    async fn start() -> Self {
        let mut group = TestGroup::create_with_spares(2, 0);
        group.members[0].serve_arguments = vec!["--segment-size=4MiB".into()];
        group.restart_members();
        group.run_command(0, &["add-member", "--learner", &group.members[1].get_endpoint()]).assert_success();
        let client = group.create_client();
        try_put(&client, "key", "a recognizable value").await.unwrap();
        for index in 0..50 {
            try_put(&client, &format!("row-{}", index % 25), vec![7; 100_000]).await.unwrap();
        }
        let path = clean_log(&group).await.remove(0);
        let (name, own_bytes) = (path.file_name().unwrap(), fs::read(&path).unwrap());
        let identity_path = path.with_file_name(xalog_log::IDENTITY_FILE_NAME);
        let Identity { salt, .. } = metadata_file::read(&OsFileSystem, &identity_path).unwrap().unwrap();
        let tag = SegmentTag::new(salt, SegmentId::from_file_name(name.to_str().unwrap()).unwrap());
        let parse_header = |bytes: &[u8], offset: usize| {
            BatchHeader::parse(&bytes[offset..][..BLOCK_SIZE], tag, offset as u32)
        };
        let offsets = (0..own_bytes.len()).step_by(BLOCK_SIZE);
        let header_offsets =
            Vec::from_iter(offsets.filter(|offset| parse_header(&own_bytes, *offset).is_some()));
        assert!(header_offsets.len() > 1 && find_value_offset(&path).unwrap() < header_offsets[1]);

        let mut foreign_bytes = own_bytes.clone();
        for &offset in &header_offsets {
            change_incarnation(&mut foreign_bytes[offset..][..BATCH_HEADER_SIZE]);
            let [own, foreign] =
                [&own_bytes, &foreign_bytes].map(|bytes| parse_header(bytes, offset).unwrap());
            assert_ne!(own.incarnation, foreign.incarnation);
        }
        let learner_path = group.members[1].data_directory.join("log").join(name);
        let fixture = Self { group, paths: [path, learner_path], own_bytes, header_offsets };
        fixture.write_learner_segment(&foreign_bytes);
        fixture
    }

    fn write_learner_segment(&self, bytes: &[u8]) {
        fs::File::options().write(true).open(&self.paths[1]).unwrap().write_all_at(bytes, 0).unwrap();
    }

    /// Damages the leader's value and its first `header_count` headers. Returns the file's new content.
    fn damage_leader_segment(&self, header_count: usize) -> Vec<u8> {
        let path = &self.paths[0];
        damage_file(path, find_value_offset(path).unwrap());
        self.header_offsets.iter().take(header_count).for_each(|offset| damage_file(path, *offset));
        fs::read(path).unwrap()
    }

    async fn assert_read_is_refused(&self, damaged_bytes: &[u8]) {
        let result = try_get(&self.group.connect_to_leader().await, "key").await;
        assert!(fs::read(&self.paths[0]).unwrap() == damaged_bytes, "the leader has taken a foreign batch");
        assert_refused(result, xalog_proto::ErrorCode::DataCorrupted);
    }

    /// Shows that only the incarnation has prevented the repair.
    async fn assert_own_segment_is_taken(&self) {
        let client = self.group.connect_to_leader().await;
        let is_repaired = async || {
            try_get(&client, "key").await.is_ok() && fs::read(&self.paths[0]).unwrap() == self.own_bytes
        };
        wait_until("the segment is repaired", is_repaired).await;
    }
}

/// Keeps `header` valid. A CRC is linear, so the change of its checksum does not depend on the segment's tag.
fn change_incarnation(header: &mut [u8]) {
    let old_checksum = crc32c::crc32c(&header[12..]);
    header[32] ^= 1;
    let difference = old_checksum ^ crc32c::crc32c(&header[12..]);
    header[8..12].iter_mut().zip(difference.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
}

#[tokio::test]
async fn a_running_leader_takes_no_sealed_batch_of_another_incarnation() {
    for header_count in [0, usize::MAX] {
        let fixture = ForeignSegmentFixture::start().await;
        fixture.assert_read_is_refused(&fixture.damage_leader_segment(header_count)).await;
        fixture.write_learner_segment(&fixture.own_bytes);
        fixture.assert_own_segment_is_taken().await;
    }
}

/// It has never read the segment's first header, so only a later header or the batch's body identifies the segment.
#[tokio::test]
async fn a_restarted_leader_takes_no_sealed_batch_of_another_incarnation() {
    for header_count in [1, usize::MAX] {
        let mut fixture = ForeignSegmentFixture::start().await;
        assert!(fixture.group.members[0].stop().unwrap().success());
        let damaged_bytes = fixture.damage_leader_segment(header_count);
        fixture.group.members[0].start().unwrap();
        // The learner answers no repair until it has heard of the new epoch, so one read is not enough.
        let start_time = Instant::now();
        while start_time.elapsed() < OBSERVATION_TIME {
            fixture.assert_read_is_refused(&damaged_bytes).await;
            sleep(Duration::from_millis(50)).await;
        }
        if header_count == 1 {
            fixture.write_learner_segment(&fixture.own_bytes);
            fixture.assert_own_segment_is_taken().await;
        }
    }
}

#[tokio::test]
async fn an_index_rebuild_takes_no_sealed_batch_of_another_incarnation() {
    for header_count in [0, 1] {
        let mut fixture = ForeignSegmentFixture::start().await;
        assert!(fixture.group.members[0].stop().unwrap().success());
        // A rebuild passes over a damaged value, but not over a damaged record header.
        damage_file(&fixture.paths[0], BATCH_HEADER_SIZE);
        let damaged_bytes = fixture.damage_leader_segment(header_count);
        let leader = &mut fixture.group.members[0];
        fs::remove_dir_all(leader.data_directory.join("index")).unwrap();
        // It may exit at once.
        let _ = leader.start();
        assert_nothing_is_served(&fixture.group).await;
        assert!(
            fs::read(&fixture.paths[0]).unwrap() == damaged_bytes,
            "the leader has taken a foreign batch"
        );
        fixture.write_learner_segment(&fixture.own_bytes);
        fixture.group.members[0].restart().unwrap();
        fixture.assert_own_segment_is_taken().await;
    }
}

#[tokio::test]
async fn a_failed_repair_logs_its_segment_and_cause() {
    let fixture = ForeignSegmentFixture::start().await;
    let name = fixture.paths[0].file_name().unwrap().to_str().unwrap();
    let has_report = |cause: &str| {
        let log = fs::read_to_string(&fixture.group.members[0].log_path).unwrap();
        log.lines().any(|line| ["cannot repair", name, cause].iter().all(|part| line.contains(part)))
    };
    let damaged_bytes = fixture.damage_leader_segment(0);
    fixture.assert_read_is_refused(&damaged_bytes).await;
    for cause in ["no follower has supplied the batch at offset 0", "move the segment out of log/"] {
        assert!(has_report(cause), "no report has the cause {cause:?}");
    }
    fixture.write_learner_segment(&damaged_bytes);
    // The learner's damage proves a loss only once it has reported the segment as installed.
    wait_until("the leader reports the loss", async || {
        fixture.assert_read_is_refused(&damaged_bytes).await;
        has_report("no member has an intact copy of the batch at offset 0")
    })
    .await;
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
