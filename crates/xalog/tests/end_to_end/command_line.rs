//! The subcommands that talk to a running node.

use futures::future::join_all;
use serde_json::json;
use xalog_client::{
    Branch,
    operation::{add_to_field, increment, put, update},
};
use xalog_proto::{ErrorCode, Xid};

use crate::support::*;

async fn start_node() -> (TestNode, xalog_client::Client) {
    let node = TestNode::start();
    let client = node.create_client();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    (node, client)
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_can_be_written_read_scanned_and_deleted() {
    let (node, _) = start_node().await;
    for (key, value) in [("a/1", "-5"), ("a/2", "Hämeenlinna"), ("b", "")] {
        node.run_command(&["put", key, value]).assert_success();
        assert_eq!(node.run_command(&["get", key]).assert_success(), format!("{value}\n"));
    }
    let scan = |arguments: &[&str]| node.run_command(&[&["scan"], arguments].concat()).assert_success();
    assert_eq!(scan(&[]), "a/1\t-5\na/2\tHämeenlinna\nb\t\n");
    assert_eq!(scan(&["--prefix", "a/"]), "a/1\t-5\na/2\tHämeenlinna\n");
    assert_eq!(scan(&["a/2", "b"]), "a/2\tHämeenlinna\n");
    assert_eq!(scan(&["--prefix", "a/", "--reverse", "--limit", "1"]), "a/2\tHämeenlinna\n");
    assert_eq!(scan(&["--limit", "1", "--json"]), "{\"key\":\"a/1\",\"value\":\"-5\"}\n");
    node.run_command(&["delete", "a/1"]).assert_success();
    node.run_command(&["get", "a/1"]).assert_failure(3, "absent");
}

#[tokio::test(flavor = "multi_thread")]
async fn counters_are_written_incremented_and_printed_as_numbers() {
    let (node, client) = start_node().await;
    let run_command = |line: &str| node.run_command(&line.split(' ').collect::<Vec<_>>());
    run_command("put --counter slots 10").assert_success();
    run_command("increment credit -5 --minimum -5 --maximum -1").assert_success();
    prepare_branch(&client, "holder", vec![increment("slots", -6, Some(0), None)]).await;
    run_command("increment slots -3 --minimum 0").assert_success();
    run_command("increment slots -2 --minimum 0 --lock-timeout 0s").assert_failure(5, "1:holder:");
    run_command("increment slots -8 --minimum 0").assert_failure(4, "CONDITION_FAILED");
    run_command("get slots --read-committed --lock-timeout 0s").assert_failure(5, "1:holder:");
    client.commit(create_commit("holder")).await.unwrap();
    assert_eq!(run_command("get slots --counter --read-committed").assert_success(), "1\n");
    assert_eq!(run_command("scan --counter").assert_success(), "credit\t-5\nslots\t1\n");
    assert_eq!(
        run_command("get credit --counter --json").parse_json(),
        json!({ "key": "credit", "value": -5 })
    );

    run_command("increment slots 1 --maximum 1").assert_failure(4, "CONDITION_FAILED");
    run_command("increment slots 1 --minimum 2 --maximum 1").assert_failure(2, "minimum 2 exceeds maximum 1");
    run_command("put --counter slots 1.5").assert_failure(2, "not a signed 64-bit integer");
    run_command("put text 10").assert_success();
    for line in ["increment text 1", "get text --counter", "scan --counter"] {
        run_command(line).assert_failure(2, "2 bytes, but a counter has 8");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fields_are_updated_and_read_beside_an_undecided_update() {
    let (node, client) = start_node().await;
    let run_command = |line: &str| node.run_command(&line.split(' ').collect::<Vec<_>>());
    // 10 free slots, and then "a:b".
    run_command("put --hex 73 000000000000000a613a62").assert_success();
    prepare_branch(&client, "holder", vec![update("s", [add_to_field(0, -6, Some(0), None)])]).await;
    run_command("update s --add 0:-3:0 --check 8:a:b").assert_success();
    run_command("update --hex 73 --check 8:61").assert_success();
    assert_eq!(run_command("get s --range 10:1 --range 8:2").assert_success(), "ba:\n");
    run_command("get s --range 0:8 --lock-timeout 0s").assert_failure(5, "1:holder:");
    client.commit(create_commit("holder")).await.unwrap();
    assert_eq!(run_command("get s --range 0:8 --counter").assert_success(), "1\n");

    for line in
        ["update s --add 0:-2:0", "update s --add 0:1::1", "update s --check 8:b", "get s --range 9:3"]
    {
        run_command(line).assert_failure(4, "CONDITION_FAILED");
    }
    run_command("update absent --add 0:1").assert_failure(4, "CONDITION_FAILED");
    run_command("update s").assert_failure(2, "--check");
    run_command("update s --add 0").assert_failure(2, "expected OFFSET:DELTA");
    run_command("update s --add 0:1:x").assert_failure(2, "MINIMUM \"x\" is invalid");
    run_command("update s --check 8:").assert_failure(2, "at least 1 byte");
    run_command("get s --range 0:0").assert_failure(2, "LENGTH \"0\" is invalid");
    run_command("get s --range 0:4 --counter").assert_failure(2, "--range selects 4 bytes");
}

#[tokio::test(flavor = "multi_thread")]
async fn binary_rows_round_trip_and_never_reach_the_terminal_unescaped() {
    let (node, _) = start_node().await;
    node.run_command(&["put", "--hex", "ff00", "1b5b324a0a"]).assert_success();
    assert_eq!(node.run_command(&["scan"]).assert_success(), "\\xff\\0\t\\u{1b}[2J\\n\n");
    assert_eq!(node.run_command(&["scan", "--hex", "--prefix", "ff"]).assert_success(), "ff00\t1b5b324a0a\n");
    assert_eq!(
        node.run_command(&["scan", "--json"]).parse_json(),
        json!({ "key_hex": "ff00", "value": "\x1b[2J\n" })
    );
    assert_eq!(node.run_command(&["get", "--hex", "--raw", "ff00"]).assert_success(), "\x1b[2J\n");
    node.run_command(&["get", "--hex", "fg"]).assert_failure(2, "not hexadecimal");
}

#[tokio::test(flavor = "multi_thread")]
async fn scan_and_recover_follow_every_page() {
    let (node, client) = start_node().await;
    let operations = (0..25_000).map(|index| put(format!("row/{index:05}"), "value")).collect();
    create_branch(&client, "load").execute_and_commit(operations).await.unwrap();
    let expected: String = (0..25_000).map(|index| format!("row/{index:05}\tvalue\n")).collect();
    assert!(node.run_command(&["scan"]).assert_success() == expected);
    assert!(node.run_command(&["scan", "--reverse"]).assert_success().lines().eq(expected.lines().rev()));

    let names: Vec<String> = (0..2500).map(|index| index.to_string()).collect();
    join_all(names.iter().map(|name| prepare_branch(&client, name, vec![put(&**name, "")]))).await;
    assert_eq!(
        node.run_command(&["recover", "--json"]).parse_json()["branches"].as_array().unwrap().len(),
        2500
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn every_printed_xid_can_be_pasted_back() {
    let (node, client) = start_node().await;
    let xids: [(i32, &[u8], &[u8]); 4] = [
        (1, b"plain", b""),
        (-7, b"\0\xff\n", b"a:b"),
        (0, b"0x41", b" "),
        (i32::MAX, &[0x1b; 64], &[0; 64]),
    ];
    for (index, (format_id, global_transaction_id, branch_qualifier)) in xids.into_iter().enumerate() {
        let xid = Xid {
            format_id,
            global_transaction_id: global_transaction_id.into(),
            branch_qualifier: branch_qualifier.into(),
        };
        let operations = vec![put(index.to_string(), "value")];
        Branch::new(&client, xid).execute_and_prepare(operations, b"\x1b[2J\n".into()).await.unwrap();
    }
    let table = node.run_command(&["recover"]).assert_success();
    assert!(!table.contains('\x1b'));
    for line in table.lines().skip(1) {
        node.run_command(&["commit", line.split_whitespace().next().unwrap()]).assert_success();
    }
    assert_eq!(node.run_command(&["scan"]).assert_success().lines().count(), xids.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_s_decision_stays_visible_to_the_manager_until_it_is_forgotten() {
    let (mut node, client) = start_node().await;
    prepare_branch(&client, "booking", vec![put("key", "value")]).await;
    let result = node.run_command(&["rollback", "1:booking:", "--reason", "manager lost"]);
    assert!(result.stderr.contains("heuristic decision"), "{result:?}");
    assert_eq!(result.assert_success(), "rolled back 1:booking:\n");

    let client = node.crash_and_restart();
    assert!(
        assert_refused(client.commit(create_commit("booking")).await, ErrorCode::AlreadyDecided).heuristic
    );
    let listed = &node.run_command(&["recover", "--json"]).parse_json()["heuristic_branches"][0];
    assert_eq!((&listed["state"], &listed["reason"]), (&json!("rolled_back"), &json!("manager lost")));
    node.run_command(&["forget", "1:booking:"]).assert_success();
    assert_eq!(node.run_command(&["recover"]).assert_success(), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_kind_of_failure_has_its_own_exit_code() {
    let (mut node, client) = start_node().await;
    prepare_branch(&client, "holder", vec![put("key", "value")]).await;
    node.run_command(&["commit", "holder"])
        .assert_failure(2, "FORMAT_ID:GLOBAL_TRANSACTION_ID:BRANCH_QUALIFIER");
    node.run_command(&["put", &"k".repeat(5000), "value"]).assert_failure(2, "4096");
    node.run_command(&["commit", "1:unknown:"]).assert_failure(3, "UNKNOWN_XID");
    node.run_command(&["get", "key", "--lock-timeout", "0s"]).assert_failure(5, "1:holder:");
    node.run_command(&["commit", "1:holder:"]).assert_success();
    node.run_command(&["rollback", "1:holder:"]).assert_failure(4, "ALREADY_DECIDED");
    node.run_command(&["get", "key", "--store-id", &"0".repeat(32)]).assert_failure(8, "STALE_STORE");
    node.process.kill().unwrap();
    node.run_command(&["get", "key"]).assert_failure(6, &node.process.get_endpoint());
}

#[tokio::test]
async fn status_prefers_an_endpoint_flag_to_the_variable_of_a_fleet() {
    let ((flag_node, _), (variable_node, _)) = (start_node().await, start_node().await);
    let [flag_endpoint, variable_endpoint] =
        [&flag_node, &variable_node].map(|node| node.process.get_endpoint());
    for (flags, expected_endpoint) in
        [(&["--endpoint", &flag_endpoint][..], &flag_endpoint), (&[], &variable_endpoint)]
    {
        let mut command = std::process::Command::new(EXECUTABLE);
        command.args(["status", "--json"]).args(flags).env("XALOG_ENDPOINTS", &variable_endpoint);
        let statuses = CommandResult::from(command.output().unwrap()).parse_json();
        assert_eq!(statuses[0]["endpoint"], **expected_endpoint);
    }
}
