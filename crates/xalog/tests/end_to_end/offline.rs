//! `xalog verify` and `xalog dump` on the directories of real nodes.

mod dump;

use std::{
    collections::BTreeMap,
    fs,
    io::Write,
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::{Path, PathBuf},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use xalog_client::operation;
use xalog_engine::{Environment, replication::CheckpointHeader};
use xalog_log::{format::FORMAT_VERSION, metadata_file};

use crate::support::*;

/// A killed node with a dead, a live and an in-doubt value before its checkpoint, and a commit after it.
async fn create_store() -> (TestNode, PathBuf) {
    let mut node = TestNode::start();
    let client = node.create_client();
    try_put(&client, "slot", "dead-value").await.unwrap();
    prepare_branch(&client, "booking", vec![operation::put("slot", "live-value"), operation::get("read")])
        .await;
    client.commit(create_commit("booking")).await.unwrap();
    prepare_branch(&client, "undecided", vec![operation::put(*b"\x1b\xff", "doubt-value")]).await;
    node.run_command(&["checkpoint"]).assert_success();
    try_put(&client, "tail", "tail-value").await.unwrap();
    node.process.kill().unwrap();
    let directory = node.process.data_directory.clone();
    (node, directory)
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = ["log", "index"].iter().flat_map(|name| fs::read_dir(directory.join(name)).unwrap());
    let paths = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

pub fn find_bytes(directory: &Path, extension: &str, pattern: &str) -> (PathBuf, usize) {
    let files = read_files(directory).into_iter();
    let mut files = files.filter(|(path, _)| path.extension().is_some_and(|other| other == extension));
    let find_offset =
        |bytes: &[u8]| bytes.windows(pattern.len()).position(|window| window == pattern.as_bytes());
    files.find_map(|(path, bytes)| Some((path, find_offset(&bytes)?))).unwrap()
}

fn flip_byte(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn run_offline(subcommand: &str, directory: &Path, flags: &[&str]) -> CommandResult {
    run_xalog(&[&[subcommand, "--data-directory", directory.to_str().unwrap()], flags].concat())
}

#[track_caller]
fn run_json(subcommand: &str, directory: &Path, flags: &[&str], expected_code: i32) -> Vec<Value> {
    let result = run_offline(subcommand, directory, &[flags, &["--json"]].concat());
    assert_eq!(result.exit_code, Some(expected_code), "{result:?}");
    result.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn intact_store_passes_and_is_not_changed() {
    let (_node, directory) = create_store().await;
    // A start would delete these.
    fs::write(directory.join("index/00009999.table"), "unlisted").unwrap();
    fs::write(directory.join("log/sealed-000000009999.segment"), "unlisted").unwrap();
    let files = read_files(&directory);
    let summary = &run_json("verify", &directory, &[], 0)[0];
    let counts =
        ["fault_count", "value_count", "live_value_count", "in_doubt_count"].map(|name| &summary[name]);
    assert_eq!(counts, [0, 4, 2, 1]);
    run_offline("dump", &directory, &[]).assert_success();
    assert!(read_files(&directory) == files);

    fs::remove_dir_all(directory.join("index")).unwrap();
    assert_eq!(run_json("verify", &directory, &[], 0)[0]["live_value_count"], Value::Null);
    assert!(!directory.join("index").exists());
}

#[tokio::test]
async fn damaged_value_is_named_with_its_key_and_liveness() {
    let (_node, directory) = create_store().await;
    for (value, expected_fault, (field, key), expected_code) in [
        ("dead-value", "dead_value", ("key", "slot"), 10),
        ("live-value", "live_value", ("key", "slot"), 8),
        ("doubt-value", "in_doubt_value", ("key_hex", "1bff"), 8),
    ] {
        let (path, offset) = find_bytes(&directory, "segment", value);
        flip_byte(&path, offset);
        let lines = run_json("verify", &directory, &[], expected_code);
        let reason = "value checksum mismatch";
        let expected = json!({ "fault": expected_fault, "file": path, "offset": offset - 4, field: key, "reason": reason });
        assert_eq!(lines[..lines.len() - 1], [expected]);
        assert!(run_offline("dump", &directory, &[]).stdout.contains("(damaged)"));
        flip_byte(&path, offset);
    }
}

#[tokio::test]
async fn damaged_header_and_record_are_named_and_later_records_are_read() {
    let (_node, directory) = create_store().await;
    let (path, record_offset) = find_bytes(&directory, "segment", "booking");
    let batch_offset = record_offset / 4096 * 4096;
    for (offset, expected_offset) in [(record_offset, batch_offset + 40), (batch_offset + 16, batch_offset)] {
        flip_byte(&path, offset);
        let lines = run_json("verify", &directory, &[], 8);
        assert_eq!(lines.len(), 2, "{lines:?}");
        assert_eq!(
            ["fault", "file", "offset"].map(|name| lines[0][name].clone()),
            [json!("log"), json!(path), json!(expected_offset)]
        );
        assert_eq!(run_json("dump", &directory, &["--key", "tail"], 8).len(), 1);
        flip_byte(&path, offset);
    }
    fs::remove_file(&path).unwrap();
    assert_eq!(run_json("verify", &directory, &[], 8)[0]["file"], json!(path));
}

#[tokio::test]
async fn damaged_index_is_distinguished_from_damaged_data() {
    let (_node, directory) = create_store().await;
    let (table_path, offset) = find_bytes(&directory, "table", "slot");
    for (path, offset) in [(table_path, offset), (directory.join("index/checkpoint"), 20)] {
        flip_byte(&path, offset);
        let fault = &run_json("verify", &directory, &[], 10)[0];
        assert_eq!((&fault["fault"], &fault["file"]), (&json!("index"), &json!(path)));
        flip_byte(&path, offset);
    }
}

/// Gives the checkpoint an index of `entries`, with valid checksums.
fn replace_index(directory: &Path, entries: &[(&[u8], xalog_index::Entry)]) {
    let (index_directory, file_system) = (directory.join("index"), Environment::from_os().file_system);
    let checkpoint_path = index_directory.join("checkpoint");
    let bytes = fs::read(&checkpoint_path).unwrap();
    let header: CheckpointHeader = metadata_file::decode(&bytes, &checkpoint_path).unwrap();
    let encode_header = |index| {
        let bytes = metadata_file::encode(
            FORMAT_VERSION,
            &(header.store_id, header.incarnation, header.position, index),
        );
        bytes[..bytes.len() - 4].to_vec()
    };
    let rest = &bytes[encode_header(header.index.clone()).len()..bytes.len() - 4];
    let index =
        xalog_index::Index::open(file_system, &index_directory, Default::default(), Default::default())
            .unwrap();
    for (key, entry) in entries {
        index.insert((*key).into(), *entry);
    }
    index.freeze();
    index.flush(&|_, _| false).unwrap();
    let content = [&encode_header(index.pin_state().get_state())[..], rest].concat();
    fs::write(&checkpoint_path, [&content[..], &crc32c::crc32c(&content).to_le_bytes()].concat()).unwrap();
}

/// The entry of the 10 bytes of "dead-value", if `shift` is 0.
fn create_dead_entry(directory: &Path, version: u64, shift: u32) -> xalog_index::Entry {
    let offset = find_bytes(directory, "segment", "dead-value").1 as u32 - 4 + shift;
    xalog_index::Entry { version, value: xalog_index::Value::Location { segment: 0, offset, length: 10 } }
}

#[track_caller]
fn assert_index_fault(directory: &Path, expected_reason: &str) {
    let lines = run_json("verify", directory, &[], 10);
    let is_expected =
        |fault: &Value| fault["key"] == "slot" && fault["reason"].as_str().unwrap().contains(expected_reason);
    assert!(lines.len() == 2 && is_expected(&lines[0]), "{lines:?}");
}

#[tokio::test]
async fn index_with_valid_checksums_and_wrong_entries_is_found() {
    let (_node, directory) = create_store().await;
    for (version, shift, expected_reason) in [(1, 0, "older version"), (99, 1, "not here")] {
        replace_index(&directory, &[(b"\0slot", create_dead_entry(&directory, version, shift))]);
        assert_index_fault(&directory, expected_reason);
    }
}

#[tokio::test]
async fn index_that_lacks_a_row_is_found() {
    let (_node, directory) = create_store().await;
    replace_index(&directory, &[]);
    assert_index_fault(&directory, "lacks this row");
}

#[tokio::test]
async fn outdated_entry_is_found_if_its_prepare_and_its_commit_are_in_different_segments() {
    for (write, expected_reason) in [
        (operation::put("slot", "live-value"), "older version"),
        (operation::delete("slot"), "has deleted it"),
    ] {
        let mut node = TestNode::start();
        let client = node.create_client();
        try_put(&client, "slot", "dead-value").await.unwrap();
        prepare_branch(&client, "booking", vec![write]).await;
        for name in ["first", "second", "third"] {
            prepare_branch(&client, name, vec![operation::put(name, vec![1; 2 << 20])]).await;
        }
        client.commit(create_commit("booking")).await.unwrap();
        node.run_command(&["checkpoint"]).assert_success();
        node.process.kill().unwrap();
        let directory = &node.process.data_directory;
        replace_index(directory, &[(b"\0slot", create_dead_entry(directory, 1, 0))]);
        assert_index_fault(directory, expected_reason);
    }
}

#[tokio::test]
async fn zeroed_end_of_the_log_is_found_after_a_kill() {
    let (_node, directory) = create_store().await;
    let (path, offset) = find_bytes(&directory, "segment", "tail-value");
    let mut bytes = fs::read(&path).unwrap();
    bytes[offset / 4096 * 4096..].fill(0);
    fs::write(&path, bytes).unwrap();
    assert_eq!(run_json("verify", &directory, &[], 8)[0]["file"], json!(path));
    let output_directory = directory.join("salvaged");
    run_offline("salvage", &directory, &[output_directory.to_str().unwrap()]).assert_failure(8, "");
    assert_eq!(fs::read_to_string(output_directory.join("current.jsonl")).unwrap(), "");
}

#[tokio::test]
async fn dump_prints_a_vote_without_the_manifest() {
    let (_node, directory) = create_store().await;
    flip_byte(&directory.join("log/manifest"), 20);
    let records = run_json("dump", &directory, &["--xid", "1:undecided:"], 8);
    assert_eq!(Vec::from_iter(records.iter().map(|record| &record["keys"][0]["value"])), ["doubt-value"]);
}

#[tokio::test]
async fn dump_filters_by_xid_key_and_segment() {
    let (_node, directory) = create_store().await;
    let records = run_json("dump", &directory, &["--xid", "1:booking:"], 0);
    let keys = json!([{ "action": "put", "key": "slot", "value": "live-value" }, { "action": "shared", "key": "read" }]);
    assert_eq!((records.len(), &records[0]["keys"], &records[1]["outcome"]), (2, &keys, &json!("committed")));
    let records = run_json("dump", &directory, &["--key", "slot"], 0);
    assert_eq!(
        records.iter().map(|record| &record["kind"]).collect::<Vec<_>>(),
        ["decision", "prepare", "decision"]
    );
    let text = run_offline("dump", &directory, &["--key-hex", "1bff"]).assert_success();
    assert!(text.ends_with("prepare 1:undecided:\n    put \\u{1b}\\xff = doubt-value\n"), "{text}");
    assert_eq!(run_json("dump", &directory, &["--segment", "head-000000000000.segment"], 0).len(), 5);
    run_offline("dump", &directory, &["--segment", "head-000000000099.segment"])
        .assert_failure(3, "does not list");
    run_offline("dump", &directory, &["--key", "absent"]).assert_failure(3, "no record matches");
}

#[tokio::test]
async fn running_node_is_refused_and_its_cleaned_backup_passes() {
    let node = TestNode::start_with(&["--segment-size", "1MiB"]);
    let client = node.create_client();
    for index in 0..200 {
        let key = if index % 10 == 0 { format!("kept/{index}") } else { "overwritten".into() };
        try_put(&client, &key, vec![b'v'; 50_000]).await.unwrap();
    }
    node.run_command(&["clean"]).assert_success();
    run_offline("verify", &node.process.data_directory, &[]).assert_failure(1, "in use");
    let backup = node.directory.path().join("backup");
    node.run_command(&["backup", "--backup-directory", backup.to_str().unwrap()]).assert_success();
    assert_eq!(run_json("verify", &backup, &[], 0)[0]["live_value_count"], 21);
    assert_eq!(run_json("dump", &backup, &["--key", "kept/0"], 0)[0]["kind"], "rows");
}

#[tokio::test]
async fn cleaning_a_named_segment_removes_its_dead_damaged_value() {
    let mut node = TestNode::start_with(&["--segment-size", "1MiB"]);
    let client = node.create_client();
    try_put(&client, "slot", "damaged-value").await.unwrap();
    for index in 0..15 {
        try_put(&client, &format!("kept/{index}"), vec![b'v'; 200_000]).await.unwrap();
    }
    try_put(&client, "slot", "repaired").await.unwrap();
    node.process.stop().unwrap();
    let directory = node.process.data_directory.clone();
    let (path, offset) = find_bytes(&directory, "segment", "damaged-value");
    flip_byte(&path, offset);
    node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let backup = node.directory.path().join("backup");
    let backup_arguments = ["backup", "--backup-directory", backup.to_str().unwrap()];
    node.run_command(&["clean"]).assert_success();
    node.run_command(&backup_arguments).assert_failure(8, "is damaged");

    node.run_command(&["clean", "--segment", path.to_str().unwrap()]).assert_success();
    node.run_command(&backup_arguments).assert_success();
    assert_eq!(run_json("verify", &backup, &[], 0)[0]["live_value_count"], 16);
    node.run_command(&["clean", "--segment", path.to_str().unwrap()]).assert_failure(2, "no segment");
    let (newest_path, _) = find_bytes(&directory, "segment", "repaired");
    node.run_command(&["clean", "--segment", newest_path.to_str().unwrap()])
        .assert_failure(4, "still appending");
}

#[tokio::test]
async fn verify_passes_an_intact_store_although_the_temporary_directory_is_full() {
    let (mut node, directory) = (TestNode::start(), create_directory());
    let client = node.create_client();
    try_put(&client, "deleted", "value").await.unwrap();
    let request =
        create_execute("deletion", vec![operation::delete("deleted")], xalog_proto::Completion::Commit);
    client.execute(request).await.unwrap();
    // A rebuilt index has no tombstone, so the check must sort the key's records.
    node.process.kill().unwrap();
    fs::remove_dir_all(node.process.data_directory.join("index")).unwrap();
    node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    node.run_command(&["checkpoint"]).assert_success();
    node.process.kill().unwrap();
    let mut command = node.process.build_command("verify");
    command.env("LD_PRELOAD", build_preload_library("full_temporary_directory", directory.path()));
    let result = CommandResult::from(command.env("TMPDIR", directory.path()).output().unwrap());
    assert!(result.stderr.contains("TMPDIR is too small"), "{result:?}");
    result.assert_success();
}

#[tokio::test]
async fn an_interrupted_verification_deletes_its_sort_directory() {
    let (node, data_directory) = create_store().await;
    let (path, offset) = find_bytes(&data_directory, "segment", "dead-value");
    flip_byte(&path, offset);
    for signal in [Signal::INT, Signal::TERM] {
        // The report of the fault blocks on the full socket, so the sort cannot end before the signal.
        let (_reader, mut writer) = UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        while writer.write(&[0; 64]).is_ok() {}
        writer.set_nonblocking(false).unwrap();
        let (directory, mut command) = (create_directory(), node.process.build_command("verify"));
        let mut child =
            command.env("TMPDIR", directory.path()).stdout(OwnedFd::from(writer)).spawn().unwrap();
        let count_entries = || fs::read_dir(directory.path()).unwrap().count();
        wait_until("the sort directory exists", async || count_entries() > 0).await;
        kill_process(Pid::from_child(&child), signal).unwrap();
        let status = child.wait().unwrap();
        assert_eq!((count_entries(), status.code()), (0, Some(128 + signal.as_raw())));
    }
}
