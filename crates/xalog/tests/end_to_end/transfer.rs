//! `xalog import` and `xalog export` against real nodes.

mod formats;
mod lost_response;
mod restored_store;
mod resumption;
mod snapshots;

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::FileExt,
    path::Path,
    process::{Child, Command, Stdio},
    time::UNIX_EPOCH,
};

use serde_json::{Value, json};
use xalog_client::operation;

use crate::support::*;

fn get_path(node: &TestNode, name: &str) -> String {
    node.directory.path().join(name).to_str().unwrap().into()
}

fn write_input(node: &TestNode, content: impl AsRef<[u8]>) -> String {
    let path = get_path(node, "input.jsonl");
    fs::write(&path, content).unwrap();
    path
}

/// Each key has two lines, 20,000 lines apart. Returns the file and the sorted lines that must win.
fn generate_rows() -> (String, Vec<String>) {
    let format_line =
        |index| json!({ "key": format!("row/{:06}", index % 20_000), "value": format!("{index:0100}") });
    let lines: Vec<String> = (0..40_000).map(|index| format_line(index).to_string()).collect();
    (lines.join("\n"), lines[20_000..].to_vec())
}

fn sort_lines(text: &str) -> Vec<String> {
    let mut lines: Vec<String> = text.lines().map(String::from).collect();
    lines.sort();
    lines
}

fn scan_rows(node: &TestNode) -> Vec<String> {
    sort_lines(&node.run_command(&["scan", "--json"]).assert_success())
}

fn spawn_command(node: &TestNode, arguments: &[&str]) -> Child {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments).args(["--json", "--endpoint", &node.process.get_endpoint()]);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Returns once the command has met a lock conflict.
fn wait_for_retry(child: &mut Child) {
    use std::io::{BufRead, BufReader};
    let mut lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("retrying")));
}

#[test]
fn export_then_import_preserves_text_and_binary_rows() {
    let (source, destination) = (TestNode::start(), TestNode::start());
    let mut rows = vec![
        json!({ "key": "", "value": "" }),
        json!({ "key": "Hämeenlinna\n\"7\"", "value": "\u{0}\u{1b}[2J\u{feff}\r\n" }),
        json!({ "key": "large", "value": "v".repeat(8 << 20) }),
    ];
    rows.extend((0..30_000u32).map(|index| {
        let key = [&index.wrapping_mul(0x9e37_79b9).to_be_bytes()[..], &[0xff]].concat();
        json!({ "key_hex": hex::encode(key), "value_hex": format!("ff{index:08x}") })
    }));
    let text = rows.iter().map(Value::to_string).collect::<Vec<_>>().join("\n");
    let summary = source.run_command(&["import", &write_input(&source, &text), "--json"]).parse_json();
    assert_eq!(summary["row_count"], 30_003);

    let output = get_path(&source, "output.jsonl");
    assert!(source.run_command(&["export", &output]).assert_success().contains("exported 30003 rows"));
    assert!(sort_lines(&fs::read_to_string(&output).unwrap()) == sort_lines(&text));
    source.run_command(&["export", &output]).assert_failure(2, "exists");
    destination.run_command(&["import", &output]).assert_success();
    let ordered = get_path(&destination, "ordered.jsonl");
    destination.run_command(&["export", &ordered, "--connections", "1"]).assert_success();
    assert!(fs::read_to_string(ordered).unwrap() == source.run_command(&["scan", "--json"]).assert_success());
    let names = fs::read_dir(source.directory.path()).unwrap().map(|entry| entry.unwrap().file_name());
    assert!(!names.into_iter().any(|name| name.to_str().unwrap().contains(".jsonl.")));
}

#[test]
fn byte_order_mark_crlf_and_blank_lines_are_accepted() {
    let node = TestNode::start();
    let text =
        "\u{feff}{\"key\":\"a\",\"value\":\"1\"}\r\n\r\n \t\n { \"value_hex\": \"4A\", \"key\": \"b\" }";
    node.run_command(&["import", &write_input(&node, text)]).assert_success();
    assert_eq!(node.run_command(&["scan"]).assert_success(), "a\t1\nb\tJ\n");
}

#[test]
fn invalid_lines_are_named_and_nothing_is_written() {
    let node = TestNode::start();
    let long_key = json!({ "key": "k".repeat(4097), "value": "" }).to_string();
    let cases = BTreeMap::<&[u8], _>::from([
        (&br#"{"key":"a","value":true}"#[..], "expected a string"),
        (br#"{"key":"a"}"#, "`value` or `value_hex` is required"),
        (br#"{"key":"a","key_hex":"61","value":""}"#, "exclude each other"),
        (br#"{"key":"a","key":"b","value":""}"#, "duplicate field"),
        (br#"{"key":"a","value_hex":"abc"}"#, "not hexadecimal"),
        (br#"{"key":"a","value":"","\u001b":1}"#, r"unknown field `\u{1b}`"),
        (br#"{"key":"a","val"#, "EOF"),
        (br#"["a",null,"b",null]"#, "expected one object"),
        (b"{\"key\":\"\xe4\",\"value\":\"\"}", "not UTF-8"),
        (long_key.as_bytes(), "the key has 4097 bytes"),
    ]);
    let lines = [&br#"{"key":"valid","value":""}"#[..], b""].into_iter().chain(cases.keys().copied());
    let result = node.run_command(&["import", &write_input(&node, lines.collect::<Vec<_>>().join(&b'\n'))]);
    for ((line_number, expected), message) in (3..).zip(cases.values()).zip(result.stderr.lines()) {
        assert!(
            message.starts_with(&format!("line {line_number}: ")) && message.contains(expected),
            "{message}"
        );
    }
    result.assert_failure(2, ": 10; nothing was imported");
    assert_eq!(scan_rows(&node), [""; 0]);
}

#[tokio::test]
async fn import_resumes_after_the_command_and_the_node_are_killed() {
    let mut node = TestNode::start();
    let (text, expected_rows) = generate_rows();
    let input = write_input(&node, text);
    // The branch in doubt stops the import at a known line.
    prepare_branch(&node.create_client(), "blocker", vec![operation::put("row/015000", "")]).await;
    let arguments = ["import", &input, "--connections", "2"];
    let mut child = spawn_command(&node, &arguments);
    wait_for_retry(&mut child);
    child.kill().unwrap();
    child.wait().unwrap();
    let result = node.run_command(&[&arguments[..], &["--retry-timeout", "0s"]].concat());
    assert!(result.stderr.contains("resuming after") && result.stderr.contains("1:blocker:"), "{result:?}");
    result.assert_failure(5, "stopped after 14000 rows");

    let mut child = spawn_command(&node, &arguments);
    wait_for_retry(&mut child);
    node.crash_and_restart().commit(create_commit("blocker")).await.unwrap();
    let summary = CommandResult::from(child.wait_with_output().unwrap()).parse_json();
    assert_eq!((&summary["resumed_row_count"], &summary["row_count"]), (&json!(14_000), &json!(40_000)));
    assert!(scan_rows(&node) == expected_rows);
}

#[tokio::test]
async fn import_does_not_resume_a_changed_file() {
    let node = TestNode::start();
    prepare_branch(&node.create_client(), "blocker", vec![operation::put("a", "")]).await;
    let input = write_input(&node, r#"{"key":"a","value":"1"}"#);
    node.run_command(&["import", &input, "--retry-timeout", "0s"]).assert_failure(5, "LOCK_CONFLICT");
    write_input(&node, r#"{"key":"b","value":"22"}"#);
    node.run_command(&["import", &input]).assert_failure(2, "has changed");
}

#[tokio::test]
async fn import_does_not_resume_another_file_of_equal_length_and_time() {
    let node = TestNode::start();
    let (client, (text, expected_rows)) = (node.create_client(), generate_rows());
    // `rows.tmp` is also the obvious temporary name for the progress file.
    let [first, second, progress] =
        ["rows.tmp", "other.jsonl", "rows.progress"].map(|name| get_path(&node, name));
    for (path, text) in [(&first, text.clone()), (&second, text.replacen("row/", "new/", 1))] {
        fs::write(path, text).unwrap();
        fs::File::open(path).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }
    let run_import =
        |path| node.run_command(&["import", path, "--progress-file", &progress, "--retry-timeout=0s"]);
    prepare_branch(&client, "blocker", vec![operation::put("row/015000", "")]).await;
    run_import(&first).assert_failure(5, "LOCK_CONFLICT");
    client.commit(create_commit("blocker")).await.unwrap();
    run_import(&second).assert_failure(2, "is not the file whose import");
    node.run_command(&["import", &first, "--progress-file", &progress]).assert_success();
    assert!(scan_rows(&node) == expected_rows);
}

#[tokio::test]
async fn import_detects_a_concurrent_change_that_keeps_the_length_and_time() {
    let node = TestNode::start();
    let (client, (text, expected_rows)) = (node.create_client(), generate_rows());
    let input = write_input(&node, &text);
    let file = fs::File::options().write(true).open(&input).unwrap();
    let write_last_digit = |digit| {
        file.write_all_at(&[digit], text.len() as u64 - 3).unwrap();
        file.set_modified(UNIX_EPOCH).unwrap();
    };
    write_last_digit(b'9');
    prepare_branch(&client, "blocker", vec![operation::put("row/000000", "")]).await;
    let mut child = spawn_command(&node, &["import", &input, "--connections=1"]);
    wait_for_retry(&mut child);
    write_last_digit(b'0');
    client.commit(create_commit("blocker")).await.unwrap();
    CommandResult::from(child.wait_with_output().unwrap()).assert_failure(1, "changed during the import");
    write_last_digit(b'9');
    node.run_command(&["import", &input]).assert_success();
    assert!(scan_rows(&node) == expected_rows);
}

#[tokio::test]
async fn export_overwrites_no_file_that_it_did_not_create() {
    let node = TestNode::start();
    let client = node.create_client();
    prepare_branch(&client, "blocker", vec![operation::put("key", "value")]).await;
    let [output, partial, link] = ["rows", "rows.partial", "link"].map(|name| get_path(&node, name));
    fs::write(&partial, "unrelated").unwrap();
    let arguments = ["export", &output, "--retry-timeout=0s"];
    node.run_command(&arguments).assert_failure(2, "rows.partial\" exists");
    fs::hard_link(&partial, &link).unwrap();
    node.run_command(&arguments).assert_failure(2, "has another hard link");
    fs::remove_file(&partial).unwrap();

    let mut child = spawn_command(&node, &["export", &output]);
    wait_for_retry(&mut child);
    fs::rename(&link, &output).unwrap();
    client.commit(create_commit("blocker")).await.unwrap();
    CommandResult::from(child.wait_with_output().unwrap()).assert_failure(2, "rows\" exists");
    assert_eq!(fs::read_to_string(&output).unwrap(), "unrelated");
}

#[tokio::test]
async fn a_transfer_that_began_on_a_restored_copy_does_not_mark_the_original_stale() {
    let mut node = TestNode::start();
    let input = write_input(&node, generate_rows().0);
    node.run_command(&["import", &input]).assert_success();
    prepare_branch(&node.create_client(), "blocker", vec![operation::put("row/015000", "")]).await;
    let [backup, copy, output] = ["backup", "copy", "output.jsonl"].map(|name| get_path(&node, name));
    node.run_command(&["backup", "--backup-directory", &backup]).assert_success();
    run_xalog(&["restore", "--backup-directory", &backup, "--data-directory", &copy, "--accept-data-loss"])
        .assert_success();
    let original_directory = std::mem::replace(&mut node.process.data_directory, copy.into());
    node.crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
    node.run_command(&["export", &output, "--retry-timeout=0s"]).assert_failure(5, "LOCK_CONFLICT");
    let mut child = spawn_command(&node, &["import", &input]);
    wait_for_retry(&mut child);

    // The running import reconnects to the original, and then both commands are repeated.
    node.process.data_directory = original_directory;
    let client = node.crash_and_restart();
    let expected_message = "resumes only on a store that has its earlier work";
    CommandResult::from(child.wait_with_output().unwrap()).assert_failure(8, expected_message);
    node.run_command(&["import", &input]).assert_failure(8, expected_message);
    node.run_command(&["export", &output, "--retry-timeout=0s"]).assert_failure(5, "LOCK_CONFLICT");
    client.commit(create_commit("blocker")).await.unwrap();
    assert!(!Path::new(&format!("{output}.partial")).exists(), "a refused export has left a file");
    assert_eq!(node.run_command(&["export", &output, "--json"]).parse_json()["row_count"], 20_000);
}
