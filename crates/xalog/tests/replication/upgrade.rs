//! Rolling upgrades. The next release is this binary with the test format enabled.

use std::{fs, path::Path, process::Command};

use futures::{StreamExt, stream};
use xalog_client::operation;
use xalog_launcher::cluster::LocalNode;
use xalog_log::{
    Identity, SegmentId,
    batch::{BLOCK_SIZE, BatchHeader, SegmentTag},
    format::{FORMAT_VERSION, TEST_FORMAT_VARIABLE, TEST_FORMAT_VERSION},
    metadata_file,
};
use xalog_platform::file_system::OsFileSystem;
use xalog_proto::ErrorCode;

use crate::{
    check_store, fill_store,
    support::{bookings::BookingLoad, group::TestGroup, *},
};

const IN_DOUBT_COUNT: usize = 5000;
const REFUSAL: &str = "newer than the supported version";

/// Takes effect at the next start.
fn select_binary(node: &mut LocalNode, max_format: u32) {
    node.variables =
        Vec::from_iter((max_format == TEST_FORMAT_VERSION).then_some((TEST_FORMAT_VARIABLE, "1")));
}

fn run_next_release(arguments: &[&str]) -> CommandResult {
    Command::new(EXECUTABLE).args(arguments).env(TEST_FORMAT_VARIABLE, "1").output().unwrap().into()
}

/// Returns the format versions in the headers of the manifest, the member's state and the checkpoint.
fn read_file_formats(directory: &Path) -> [Option<u32>; 3] {
    ["log/manifest", "log/replica", "index/checkpoint"]
        .map(|name| metadata_file::peek_version(&fs::read(directory.join(name)).ok()?))
}

/// Returns the segments that start with a batch which this process, without the test format, cannot parse.
fn list_unreadable_segments(directory: &Path) -> Vec<SegmentId> {
    let identity: Identity =
        metadata_file::read(&OsFileSystem, &directory.join("log/identity")).unwrap().unwrap();
    let find_unreadable = |entry: fs::DirEntry| {
        let segment = SegmentId::from_file_name(entry.file_name().to_str()?)?;
        let (tag, bytes) = (SegmentTag::new(identity.salt, segment), fs::read(entry.path()).ok()?);
        let block = bytes.get(..BLOCK_SIZE)?;
        (tag.is_in_block(block) && BatchHeader::parse(block, tag, 0).is_none()).then_some(segment)
    };
    fs::read_dir(directory.join("log")).unwrap().flatten().filter_map(find_unreadable).collect()
}

/// `node` is stopped.
fn assert_previous_binary_changes_nothing(node: &mut LocalNode) {
    let checksums = compute_file_checksums(&node.data_directory);
    select_binary(node, FORMAT_VERSION);
    let mut serve_command = node.build_command("serve");
    serve_command.args(["--listen", &node.get_endpoint()]).args(&node.serve_arguments);
    for mut command in [serve_command, node.build_command("verify"), node.build_command("accept-data-loss")] {
        CommandResult::from(command.output().unwrap()).assert_failure(1, REFUSAL);
    }
    assert_eq!(compute_file_checksums(&node.data_directory), checksums);
    select_binary(node, TEST_FORMAT_VERSION);
}

impl TestGroup {
    async fn stop_safely(&mut self, index: usize) {
        let is_safe = async || self.run_command(index, &["status", "--safe-to-stop"]).exit_code == Some(0);
        wait_until("the member is safe to stop", is_safe).await;
        assert!(self.members[index].stop().unwrap().success());
    }

    /// Makes the leader clean its oldest segment, and write index tables and a checkpoint.
    async fn rewrite_files(&self) {
        let leader = self.wait_for_leader().await;
        let entries = fs::read_dir(self.members[leader].data_directory.join("log")).unwrap().flatten();
        let mut names = Vec::from_iter(entries.map(|entry| entry.file_name().into_string().unwrap()));
        names.retain(|name| SegmentId::from_file_name(name).is_some());
        names.sort();
        let is_cleaned =
            |name: &String| self.run_command(leader, &["clean", "--segment", name]).exit_code == Some(0);
        assert!(names.iter().any(is_cleaned));
        self.run_command(leader, &["checkpoint"]).assert_success();
    }

    /// Each member leads after its restart, so either binary leads the other.
    async fn replace_binaries(&mut self, max_format: u32, load: &BookingLoad) {
        for index in 0..self.member_count {
            self.stop_safely(index).await;
            assert_eq!(list_unreadable_segments(&self.members[index].data_directory), []);
            select_binary(&mut self.members[index], max_format);
            self.members[index].start().unwrap();
            self.ensure_leader(index).await;
            self.rewrite_files().await;
            load.wait_for_commits().await;
            assert_eq!(read_file_formats(&self.members[index].data_directory), [Some(FORMAT_VERSION); 3]);
            if index + 1 < self.member_count {
                self.run_command(index, &["finalize-upgrade"]).assert_failure(4, "upgrade that member first");
            }
        }
        self.assert_formats(FORMAT_VERSION, max_format);
    }

    #[track_caller]
    fn assert_formats(&self, active_format: u32, max_format: u32) {
        let listing = self.run_command(0, &["members", "--json"]).assert_success();
        let members = listing.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        let statuses = (0..self.member_count)
            .map(|index| self.run_command(index, &["status", "--json"]).parse_json()[0].take());
        let formats = members
            .chain(statuses)
            .map(|value| ["active_format", "max_format"].map(|name| value[name].as_u64()));
        let expected_formats = [active_format, max_format].map(|format| Some(format.into()));
        assert_eq!(Vec::from_iter(formats), vec![expected_formats; 2 * self.member_count]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_upgrades_goes_back_and_finalizes_without_a_failed_booking() {
    let (mut group, node) = (TestGroup::start().await, TestNode::start());
    let mut names = Vec::from_iter((0..IN_DOUBT_COUNT).map(|index| format!("branch-{index:04}")));
    let client = group.create_client();
    stream::iter(&names)
        .for_each_concurrent(64, |name| {
            prepare_branch(&client, name, vec![operation::put(&**name, "pending")])
        })
        .await;
    let endpoint = group.get_endpoint();
    let load = BookingLoad::start(&[endpoint.clone(), node.process.get_endpoint()], &endpoint).await;
    for max_format in [TEST_FORMAT_VERSION, FORMAT_VERSION, TEST_FORMAT_VERSION] {
        group.replace_binaries(max_format, &load).await;
    }
    let image_directory = group.directory.path().join("image");
    group.stop_safely(0).await;
    replace_directory(&group.members[0].data_directory, &image_directory);
    group.members[0].start().unwrap();
    group.wait_until_redundant().await;

    for _ in 0..2 {
        group.run_command(0, &["finalize-upgrade"]).assert_success();
        group.assert_formats(TEST_FORMAT_VERSION, TEST_FORMAT_VERSION);
    }
    let has_new_files = |member: &LocalNode| {
        let segments = list_unreadable_segments(&member.data_directory);
        [true, false].iter().all(|is_head| segments.iter().any(|segment| segment.is_head() == *is_head))
            && read_file_formats(&member.data_directory) == [Some(TEST_FORMAT_VERSION); 3]
    };
    wait_until("every member has each kind of file in the new format", async || {
        load.wait_for_commits().await;
        group.rewrite_files().await;
        group.members.iter().all(has_new_files)
    })
    .await;

    // A machine returns to its state from before the upgrade.
    group.stop_safely(0).await;
    assert_previous_binary_changes_nothing(&mut group.members[0]);
    replace_directory(&image_directory, &group.members[0].data_directory);
    select_binary(&mut group.members[0], FORMAT_VERSION);
    group.members[0].start().unwrap();
    let is_reported =
        async || group.run_command(1, &["members"]).stdout.contains("its binary supports formats");
    wait_until("the leader reports the previous binary", is_reported).await;
    load.wait_for_commits().await;
    assert_eq!(read_file_formats(&group.members[0].data_directory), [Some(FORMAT_VERSION); 3]);
    select_binary(&mut group.members[0], TEST_FORMAT_VERSION);
    group.members[0].restart().unwrap();
    group.ensure_leader(0).await;
    load.wait_for_commits().await;
    group.assert_formats(TEST_FORMAT_VERSION, TEST_FORMAT_VERSION);

    load.stop_and_audit().await;
    let client = group.connect_to_leader().await;
    let mut in_doubt_names = list_in_doubt(&client).await;
    in_doubt_names.retain(|name| name.starts_with("branch-"));
    assert_eq!(in_doubt_names, names);
    let name = names.pop().unwrap();
    assert_refused(try_get(&client, &name).await, ErrorCode::LockConflict);
    client.commit(create_commit(&name)).await.unwrap();
    assert_eq!(try_get(&client, &name).await.unwrap().as_deref(), Some("pending"));
}

#[test]
fn finalize_upgrade_fails_if_no_member_has_the_release_of_the_command() {
    let node = TestNode::start();
    run_next_release(&["finalize-upgrade", "--endpoint", &node.process.get_endpoint()])
        .assert_failure(4, "upgrade the members first");
}

#[tokio::test]
async fn a_single_node_and_its_backups_keep_their_format_until_the_upgrade_is_finalized() {
    let mut node = TestNode::start();
    select_binary(&mut node.process, TEST_FORMAT_VERSION);
    fill_store(&node.crash_and_restart()).await;
    let [backup_path, first_path, second_path] =
        ["backup", "first", "second"].map(|name| node.directory.path().join(name).display().to_string());
    let endpoint = node.process.get_endpoint();
    let backup_arguments = ["backup", "--endpoint", &endpoint, "--backup-directory", &backup_path];
    let [first_restore, second_restore] = [&first_path, &second_path]
        .map(|path| ["restore", "--backup-directory", &backup_path, "--data-directory", path]);
    node.run_command(&["checkpoint"]).assert_success();
    run_next_release(&backup_arguments).assert_success();
    run_xalog(&first_restore).assert_success();
    assert!(node.run_command(&["status"]).assert_success().contains("finalize-upgrade"));

    node.run_command(&["finalize-upgrade"]).assert_success();
    assert!(!node.run_command(&["status"]).assert_success().contains("finalize-upgrade"));
    try_put(&node.create_client(), "later", "value").await.unwrap();
    run_xalog(&backup_arguments).assert_failure(4, REFUSAL);
    run_next_release(&backup_arguments).assert_success();
    run_xalog(&second_restore).assert_failure(1, REFUSAL);
    run_next_release(&second_restore).assert_success();

    node.process.kill().unwrap();
    assert_previous_binary_changes_nothing(&mut node.process);
    for is_restored in [false, true] {
        if is_restored {
            node.process.data_directory = second_path.clone().into();
            CommandResult::from(node.process.build_command("accept-data-loss").output().unwrap())
                .assert_success();
        }
        let client = node.crash_and_restart();
        check_store(&client).await;
        assert_eq!(try_get(&client, "later").await.unwrap().as_deref(), Some("value"));
    }
}
