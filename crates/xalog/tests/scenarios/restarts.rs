//! What a restart must keep, and what it must not revive.

use std::{
    fs,
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream};
use xalog_client::{Branch, Client, ClientOptions, operation::*};
use xalog_proto::{BranchState, ErrorCode, Xid};

use crate::{fixture::*, support::*};

#[tokio::test]
async fn a_prepared_branch_survives_graceful_stops_and_crashes_in_turn() {
    let mut node = TestNode::start();
    prepare_branch(&node.create_client(), "x", vec![put("a", "1")]).await;
    for is_graceful in [true, false, true] {
        if is_graceful {
            node.process.send_signal(rustix::process::Signal::TERM).unwrap();
            wait_until("the node exits", async || {
                node.process.poll_exit().unwrap().inspect(|status| assert!(status.success())).is_some()
            })
            .await;
        }
        let client = node.crash_and_restart();
        assert_eq!(list_in_doubt(&client).await, ["x"]);
        assert_blocked(&client, "a").await;
    }
    let client = node.create_client();
    client.commit(create_commit("x")).await.unwrap();
    assert_rows(&client, &build_rows(&[("a", "1")])).await;
}

#[tokio::test]
async fn in_doubt_writes_survive_crashes_during_startup_and_after_cleaning() {
    let mut node = TestNode::start_with(&SMALL_SEGMENTS);
    let client = node.create_client();
    try_put(&client, "b", "0").await.unwrap();
    prepare_branch(&client, "x", vec![put("a", "1"), delete("b")]).await;
    prepare_branch(&client, "y", vec![put("c", "1")]).await;
    for round in 0..5 {
        if round % 2 == 1 {
            run_churn(&node).await;
        }
        // The node announces its address before it recovers.
        for delay_ms in [0, 1, 3] {
            node.process.restart().unwrap();
            std::thread::sleep(Duration::from_millis(delay_ms));
        }
        assert_eq!(list_in_doubt(&node.crash_and_restart()).await, ["x", "y"]);
    }
    let client = node.create_client();
    client.commit(create_commit("x")).await.unwrap();
    assert!(!settle_branch(&client, "y").await);
    assert_rows(&client, &build_rows(&[("a", "1")])).await;
}

#[tokio::test]
async fn read_and_gap_locks_come_back_from_the_log_a_checkpoint_and_a_rebuild() {
    let mut node = TestNode::start_with(&SMALL_SEGMENTS);
    let client = node.create_client();
    commit_operations(&client, vec![put("r", "0"), put("k2", "0")]).await.unwrap();
    prepare_branch(&client, "x", vec![get("r"), get("m"), scan("k1", "k9", 0), put("w", "1")]).await;
    let check_locks = async |client: Client| {
        for key in ["r", "m", "k1", "k5", "w"] {
            assert_refused(try_put(&client, key, "intruder").await, ErrorCode::LockConflict);
        }
        assert_blocked(&client, "w").await;
        assert_eq!(try_get(&client, "r").await.unwrap().as_deref(), Some("0"));
        for key in ["k9", "z"] {
            try_put(&client, key, "free").await.unwrap();
        }
    };
    check_locks(client).await;
    check_locks(node.crash_and_restart()).await;
    run_churn(&node).await;
    check_locks(node.crash_and_restart()).await;
    check_locks(node.crash_and_rebuild()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_that_retry_during_startup_never_precede_the_restored_locks() {
    let mut node = TestNode::start();
    let names = create_names("key", 5000);
    prepare_named_branches(&node.create_client(), &names).await;
    node.process.kill().unwrap();
    let spawn_intruder = |index: usize| {
        let options = ClientOptions {
            wait_for_ready: false,
            max_reconnect_backoff: Duration::from_millis(1),
            ..build_client_options()
        };
        let (client, names) = (Client::new(&node.process.get_endpoint(), options).unwrap(), names.clone());
        tokio::spawn(async move {
            // The last branches are the last to be replayed.
            for name in names.iter().rev().skip(index * 20).take(20) {
                loop {
                    let result = match index % 3 {
                        0 => try_put(&client, name, "intruder").await,
                        1 => try_get(&client, name).await.map(drop),
                        _ => client.recover_all().await.map(|list| assert_eq!(list.branches.len(), 5000)),
                    };
                    match result.map_err(|error| error.get_code()) {
                        Err(None | Some(ErrorCode::Unavailable)) => tokio::task::yield_now().await,
                        Ok(()) if index % 3 == 2 => break,
                        result => break assert_eq!(result, Err(Some(ErrorCode::LockConflict))),
                    }
                }
            }
        })
    };
    let intruders: Vec<_> = (0..9).map(spawn_intruder).collect();
    node.process.start().unwrap();
    join_all(intruders).await.into_iter().for_each(Result::unwrap);
    let client = node.create_client();
    commit_branches(&client, &names).await;
    assert_rows(&client, &get_named_rows(&names)).await;
}

#[tokio::test]
async fn binary_and_nearly_equal_xids_stay_distinct_across_a_crash() {
    let create_xid = |(format_id, global_transaction_id, branch_qualifier): (i32, &[u8], &[u8])| Xid {
        format_id,
        global_transaction_id: global_transaction_id.into(),
        branch_qualifier: branch_qualifier.into(),
    };
    let parts: [(i32, &[u8], &[u8]); 12] = [
        (1, b"\0", b""),
        (1, b"\0\0", b""),
        (1, b"\0", b"\0"),
        (1, b"\xff\n", b"\n\0\xff"),
        (1, &[0xff; 64], &[0xff; 64]),
        (1, &[0; 64], &[0; 64]),
        (i32::MIN, b"a", b""),
        (i32::MAX, b"a", b""),
        (1, b"ab", b"c"),
        (1, b"a", b"bc"),
        (0, b"a", b"bc"),
        (1, b"abc", b""),
    ];
    let xids = parts.map(create_xid);
    for uses_command_line in [false, true] {
        let mut node = TestNode::start();
        let (client, keys) = (node.create_client(), create_names("key", xids.len()));
        for (xid, key) in xids.iter().zip(&keys) {
            let mut branch = Branch::new(&client, xid.clone());
            branch.execute_and_prepare(vec![put(&**key, &**key)], Vec::new()).await.unwrap();
        }
        for xid in [create_xid((1, &[7; 65], b"")), create_xid((1, b"a", &[7; 65]))] {
            let result = Branch::new(&client, xid).execute(vec![put("long", "1")]).await;
            assert!(assert_refused(result, ErrorCode::InvalidArgument).message.contains("65"));
        }
        node.clean_log().await;
        let client = node.crash_and_restart();
        let branches = client.recover_all().await.unwrap().branches;
        let listed: Vec<Xid> = branches.into_iter().map(|branch| branch.xid.unwrap()).collect();
        assert!(listed.len() == xids.len() && xids.iter().all(|xid| listed.contains(xid)), "{listed:?}");
        let table = node.run_command(&["recover"]).assert_success();
        let mut expected = Rows::new();
        for (index, line) in table.lines().skip(1).enumerate() {
            let (text, commits) = (line.split_whitespace().next().unwrap(), index % 2 == 0);
            let xid = if uses_command_line { text.parse().unwrap() } else { listed[index].clone() };
            let branch = Branch::new(&client, xid.clone());
            match (uses_command_line, commits) {
                (true, true) => drop(node.run_command(&["commit", text]).assert_success()),
                (true, false) => drop(node.run_command(&["rollback", text]).assert_success()),
                (false, true) => assert_eq!(branch.commit().await.unwrap().state(), BranchState::Committed),
                (false, false) => assert!(!branch.rollback().await.unwrap().was_unknown),
            }
            let key = &keys[xids.iter().position(|other| *other == xid).unwrap()];
            expected.extend(get_named_rows(commits.then_some(key)));
        }
        assert_eq!(expected.len(), xids.len() / 2);
        assert_rows(&node.crash_and_rebuild(), &expected).await;
    }
}

#[tokio::test]
async fn an_xid_that_is_reused_after_a_crash_has_none_of_its_earlier_writes() {
    let mut node = TestNode::start();
    let client = node.create_client();
    create_branch(&client, "x").execute(create_puts(&create_rows("a", 6, 8 * MIB))).await.unwrap();
    try_put(&client, "synced", "1").await.unwrap();
    let client = node.crash_and_restart();
    prepare_branch(&client, "x", vec![put("b", "2")]).await;
    client.commit(create_commit("x")).await.unwrap();
    let expected = build_rows(&[("b", "2"), ("synced", "1")]);
    assert_rows(&node.crash_and_restart(), &expected).await;
    assert_rows(&node.crash_and_rebuild(), &expected).await;
}

#[tokio::test]
async fn a_yes_vote_stays_committable_and_a_read_only_vote_leaves_nothing() {
    let mut node = TestNode::start();
    let client = node.create_client();
    let cases = [
        ("empty", vec![], BranchState::ReadOnly),
        ("get", vec![get_for_update("get")], BranchState::ReadOnly),
        ("put-and-delete", vec![put("put-and-delete", "1"), delete("put-and-delete")], BranchState::Prepared),
    ];
    for (name, operations, expected_vote) in &cases {
        let mut branch = create_branch(&client, name);
        branch.execute(operations.clone()).await.unwrap();
        assert_eq!(branch.prepare(Vec::new()).await.unwrap(), *expected_vote);
        // A prepare that comes with the operations always votes yes.
        prepare_branch(&client, &format!("one-shot-{name}"), vec![get("shared")]).await;
    }
    prepare_branch(&client, "one-shot-nothing", Vec::new()).await;
    assert_free(&client, "get").await;
    let client = node.crash_and_restart();
    let in_doubt = list_in_doubt(&client).await;
    assert_eq!(
        in_doubt,
        ["one-shot-empty", "one-shot-get", "one-shot-nothing", "one-shot-put-and-delete", "put-and-delete"]
    );
    assert_free(&client, "get").await;
    for _ in 0..2 {
        let client = node.crash_and_restart();
        commit_branches(&client, &in_doubt).await;
        for name in ["empty", "get"] {
            let error = assert_refused(client.commit(create_commit(name)).await, ErrorCode::AlreadyDecided);
            assert_eq!((error.state(), error.retryable), (BranchState::ReadOnly, false));
        }
        assert_rows(&client, &Rows::new()).await;
    }
}

/// Bytes that the process has obtained from read calls, cached or not.
fn get_read_bytes(node: &TestNode) -> usize {
    let counters = fs::read_to_string(format!("/proc/{}/io", node.get_process_id())).unwrap();
    counters.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

#[tokio::test]
async fn replay_is_bounded_by_the_checkpoint_interval_after_1_and_8_gib_of_history() {
    // Throttling starts at five checkpoint intervals of 48 MiB; the rest is for work in progress.
    const MAX_REPLAY_BYTES: usize = 320 * MIB;
    const ROW_COUNT: usize = 1024;
    let _permit = acquire_large_test_permit().await;
    let mut node = TestNode::start();
    let names = create_names("held", 5000);
    prepare_named_branches(&node.create_client(), &names).await;
    for versions in [0..ROW_COUNT, ROW_COUNT..8 * ROW_COUNT] {
        let client = node.create_client();
        let write_row = async |version: usize| {
            let (key, value) =
                (format!("row{}", version % ROW_COUNT), create_value(&version.to_string(), MIB));
            commit_with_retries(&client, vec![put(key, value)]).await;
        };
        stream::iter(versions.clone()).for_each_concurrent(8, write_row).await;
        let mut max_replay_bytes = MAX_REPLAY_BYTES;
        for _ in 0..2 {
            node.process.kill().unwrap();
            let start_time = Instant::now();
            let client = node.crash_and_restart();
            let value = client.read_value("row0").await.unwrap().unwrap();
            let read_bytes = get_read_bytes(&node);
            assert_eq!(list_in_doubt(&client).await, names);
            let (duration, replay_bytes) =
                (start_time.elapsed(), node.get_metric("recovery_replayed_bytes").await);
            println!(
                "history {} MiB: {duration:?}, replayed {replay_bytes}, read {read_bytes}",
                versions.end
            );
            assert!(value == create_value(&(versions.end - ROW_COUNT).to_string(), MIB));
            assert!(replay_bytes <= max_replay_bytes, "{replay_bytes} > {max_replay_bytes}");
            // The cleaner may have started reading too.
            assert!(read_bytes <= 2 * MAX_REPLAY_BYTES, "{read_bytes}");
            // Each start appends a marker, which may end a segment.
            max_replay_bytes = replay_bytes + MIB;
        }
    }
    commit_branches(&node.create_client(), &names).await;
}
