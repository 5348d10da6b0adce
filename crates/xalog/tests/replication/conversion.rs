//! The directories of format 3, from `scripts/create-replication-fixtures`, and the removed commands of mirror mode.

use std::{fs, path::Path, process::Command};

use xalog_client::Client;
use xalog_proto::ErrorCode;

use crate::{
    outdated_copies::assert_nothing_is_served,
    support::{group::TestGroup, *},
};

const ARCHIVE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/replication/format-3.tar.gz");
/// These two are the script's.
const FIRST_PORT: usize = 22000;
const ROW_COUNT: usize = 100;
const IN_DOUBT_NAMES: [&str; 2] = ["checkpointed", "logged"];

fn extract_fixture(name: &str, directory: &Path) {
    let output = Command::new("tar").args(["-xzf", ARCHIVE_PATH, name]).current_dir(directory).output();
    CommandResult::from(output.unwrap()).assert_success();
}

/// Changes nothing else but the file's checksum, so that the file keeps its format.
fn replace_stored_address(path: &Path, old_address: &str, new_address: &str) {
    let Ok(mut bytes) = fs::read(path) else { return };
    let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
    while let Some(offset) =
        content.windows(old_address.len()).position(|bytes| bytes == old_address.as_bytes())
    {
        content[offset..][..old_address.len()].copy_from_slice(new_address.as_bytes());
    }
    *checksum = crc32c::crc32c(content).to_le_bytes();
    fs::write(path, bytes).unwrap();
}

/// Member 0 has the node's directory, and the others those of its mirrors, or none. All are stopped.
fn load_fixture(name: &str, member_count: usize) -> TestGroup {
    let mut group = TestGroup::create_with_spares(member_count, 0);
    extract_fixture(name, group.directory.path());
    let addresses = Vec::from_iter(group.members.iter().map(|member| member.get_endpoint()));
    for (index, member) in group.members.iter_mut().enumerate() {
        member.data_directory = group.directory.path().join(format!("{name}/{index}"));
        for path in ["log/replica", "log/replica.copy"].map(|name| member.data_directory.join(name)) {
            for (port, address) in (FIRST_PORT..).zip(&addresses) {
                replace_stored_address(&path, &format!("127.0.0.1:{port}"), address);
            }
        }
    }
    group
}

async fn check_contents(client: &Client) {
    for index in 0..ROW_COUNT {
        let value = try_get(client, &format!("row-{index}")).await.unwrap();
        assert_eq!(value, Some(index.to_string().repeat(100)));
    }
    assert_eq!(try_get(client, "last").await.unwrap().as_deref(), Some("value"));
    assert_eq!(list_in_doubt(client).await, IN_DOUBT_NAMES);
    for name in IN_DOUBT_NAMES {
        assert_refused(try_get(client, name).await, ErrorCode::LockConflict);
    }
    client.commit(create_commit("decided")).await.unwrap();
}

async fn commit_branches(client: &Client) {
    for name in IN_DOUBT_NAMES {
        client.commit(create_commit(name)).await.unwrap();
        assert_eq!(try_get(client, name).await.unwrap().as_deref(), Some("prepared"));
    }
}

/// Each member must then have the whole store.
async fn check_conversion(mut group: TestGroup) {
    for _ in 0..2 {
        group.start_members().await;
        check_contents(&group.connect_to_leader().await).await;
    }
    for index in (0..group.member_count).filter(|_| group.member_count > 2) {
        group.transfer_leadership(index).await;
        check_contents(&group.connect_to_leader().await).await;
    }
    commit_branches(&group.connect_to_leader().await).await;
}

fn assert_refusal_without_peers(group: &mut TestGroup, index: usize) {
    let member = &mut group.members[index];
    let expected_checksums = compute_file_checksums(&member.data_directory);
    let serve_arguments = std::mem::take(&mut member.serve_arguments);
    let error = member.start().unwrap_err().to_string();
    assert!(error.contains("exit status: 4") && error.contains("xalog serve --peer"), "{error}");
    assert_eq!(compute_file_checksums(&member.data_directory), expected_checksums);
    member.serve_arguments = serve_arguments;
}

#[tokio::test]
async fn a_node_serves_alone_and_then_in_a_group() {
    let mut group = load_fixture("node", 3);
    let serve_arguments = std::mem::take(&mut group.members[0].serve_arguments);
    group.members[0].start().unwrap();
    check_contents(&group.connect_to_leader().await).await;
    group.members[0].serve_arguments = serve_arguments;
    check_conversion(group).await;
}

#[tokio::test]
async fn a_node_and_its_mirrors_serve_only_as_a_group() {
    for (name, copy_indexes, member_count) in [
        ("one-mirror", 0..2, 2),
        ("one-mirror", 0..2, 3),
        ("two-mirrors", 0..3, 3),
        ("promoted-only-mirror", 1..2, 2),
        ("promoted-lagging-mirror", 1..3, 3),
    ] {
        println!("{name} with {member_count} members");
        let mut group = load_fixture(name, member_count);
        copy_indexes.for_each(|index| assert_refusal_without_peers(&mut group, index));
        check_conversion(group).await;
    }
}

#[tokio::test]
async fn a_mirror_whose_first_copy_was_interrupted_is_filled() {
    let group = load_fixture("one-mirror", 2);
    let paths = compute_file_checksums(&group.members[1].data_directory).into_keys();
    paths
        .filter(|path| path.file_stem() != Some("replica".as_ref()))
        .for_each(|path| fs::remove_file(path).unwrap());
    check_conversion(group).await;
}

#[tokio::test]
async fn a_group_keeps_its_members() {
    check_conversion(load_fixture("group", 3)).await;
}

#[tokio::test]
async fn a_backup_of_a_mirrored_node_is_restored_to_a_group() {
    let mut group = TestGroup::create(3);
    group.lose_disk(0);
    extract_fixture("backup", group.directory.path());
    let mut command = group.members[0].build_command("restore");
    command.args(["--accept-data-loss", "--backup-directory"]).arg(group.directory.path().join("backup"));
    CommandResult::from(command.output().unwrap()).assert_success();
    check_conversion(group).await;
}

/// In the last case, only the copy that is down has the last records.
#[tokio::test]
async fn a_conversion_waits_for_every_copy() {
    for (name, member_count) in [("two-mirrors", 3), ("promoted-lagging-mirror", 3)] {
        println!("{name}");
        let mut group = load_fixture(name, member_count);
        group.members[..member_count - 1].iter_mut().for_each(|member| member.start().unwrap());
        assert_nothing_is_served(&group).await;
        check_conversion(group).await;
    }
}

/// The mirror may have been dropped since, so only the operator can choose it.
#[tokio::test]
async fn a_node_from_before_its_mirror_never_serves_beside_it() {
    let mut group = load_fixture("old-node", 2);
    group.restart_members();
    assert_nothing_is_served(&group).await;
    check_contents(&group.serve_alone(1)).await;
}

/// K9. The node went on alone, and is lost.
#[tokio::test]
async fn a_mirror_that_was_dropped_while_it_was_stopped_never_serves() {
    let mut group = load_fixture("dropped-mirror", 2);
    group.lose_disk(0);
    assert_refusal_without_peers(&mut group, 1);
    group.restart_members();
    assert_nothing_is_served(&group).await;
}

#[tokio::test]
async fn a_node_that_has_dropped_its_mirror_serves_alone() {
    let mut group = load_fixture("dropped-mirror", 2);
    group.members[0].serve_arguments.clear();
    group.members[0].start().unwrap();
    check_contents(&group.connect_to_leader().await).await;
}

#[tokio::test]
async fn either_copy_serves_alone_after_an_accepted_loss() {
    for index in 0..2 {
        let mut group = load_fixture("one-mirror", 2);
        let client = group.serve_alone(index);
        check_contents(&client).await;
        commit_branches(&client).await;
    }
}

#[test]
fn removed_commands_flags_and_variables_name_their_replacements() {
    let directory = create_directory();
    let run_command = |arguments: &str, mirror_addresses: &str| {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).env("XALOG_DATA_DIRECTORY", directory.path());
        command.envs([("XALOG_LISTEN", "127.0.0.1:0"), ("XALOG_MIRROR", mirror_addresses)]);
        CommandResult::from(command.output().unwrap())
    };
    for (arguments, expected_message) in [
        ("mirror", "on every member"),
        ("serve --mirror ADDRESS", "on every member"),
        ("serve --mirror=ADDRESS", "on every member"),
        ("init --mirror", "on every member"),
        ("promote", "xalog transfer-leadership"),
        ("help promote", "xalog transfer-leadership"),
        ("add-mirror ADDRESS", "xalog add-member"),
        ("drop-mirror ADDRESS", "xalog remove-member"),
        ("cluster --mirrors 2", "use --failover"),
    ] {
        run_command(arguments, "").assert_failure(2, expected_message);
    }
    run_command("serve", "ADDRESS").assert_failure(2, "set XALOG_PEER");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
