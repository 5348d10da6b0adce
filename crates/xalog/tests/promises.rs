//! The five promises, on a real process, across `kill -9`.

mod support;

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use support::*;
use xalog_client::operation::{add, delete, get, put, scan};
use xalog_proto::*;

#[tokio::test]
async fn a_prepared_branch_survives_repeated_crashes_and_its_timeout() {
    let mut node = TestNode::start();
    let client = node.create_client();
    let branch_timeout = Duration::from_secs(2);
    let mut branch = create_branch(&client, "booking").with_branch_timeout(branch_timeout);
    branch.execute_and_prepare(vec![put("slot", "taken")], b"billing,shipments".into()).await.unwrap();
    let expected = client.recover_all().await.unwrap();
    assert_eq!(expected.branches[0].coordinator_context, b"billing,shipments");
    drop((branch, client));
    tokio::time::sleep(branch_timeout * 3 / 2).await;
    for _ in 0..3 {
        // The first crash of each pair usually interrupts recovery.
        node.crash_and_restart();
        assert_eq!(node.crash_and_restart().recover_all().await.unwrap(), expected);
    }
}

#[tokio::test]
async fn five_thousand_prepared_branches_are_locked_before_the_first_request() {
    let mut node = TestNode::start();
    let client = node.create_client();
    let names: Vec<String> = (0..5000).map(|index| format!("{index:04}")).collect();
    join_all(names.iter().map(|name| prepare_branch(&client, name, vec![put(&**name, &**name)]))).await;
    let client = node.crash_and_restart();
    for result in join_all(names.iter().rev().map(|name| try_put(&client, name, "intruder"))).await {
        assert_refused(result, ErrorCode::LockConflict);
    }
    assert_eq!(list_in_doubt(&client).await, names);
    try_join_all(names.iter().map(|name| client.commit(create_commit(name)))).await.unwrap();
    let client = node.crash_and_restart();
    let values = try_join_all(names.iter().map(|name| try_get(&client, name))).await.unwrap();
    assert_eq!(values, names.into_iter().map(Some).collect::<Vec<_>>());
}

#[tokio::test]
async fn a_decision_after_a_crash_applies_or_removes_every_write() {
    let mut node = TestNode::start();
    let client = node.create_client();
    for name in ["committed", "rolled-back", "active"] {
        try_put(&client, &format!("{name}/updated"), "old").await.unwrap();
        try_put(&client, &format!("{name}/deleted"), "old").await.unwrap();
        let mut branch = create_branch(&client, name);
        branch.execute(vec![put(format!("{name}/updated"), "new")]).await.unwrap();
        branch
            .execute(vec![delete(format!("{name}/deleted")), put(format!("{name}/added"), "new")])
            .await
            .unwrap();
        if name != "active" {
            assert_eq!(branch.prepare(Vec::new()).await.unwrap(), BranchState::Prepared);
        }
    }
    let client = node.crash_and_restart();
    assert_eq!(list_in_doubt(&client).await, ["committed", "rolled-back"]);
    create_branch(&client, "committed").commit().await.unwrap();
    create_branch(&client, "rolled-back").rollback().await.unwrap();
    assert_refused(create_branch(&client, "active").prepare(Vec::new()).await, ErrorCode::UnknownXid);
    let expected = [
        "active/deleted=old",
        "active/updated=old",
        "committed/added=new",
        "committed/updated=new",
        "rolled-back/deleted=old",
        "rolled-back/updated=old",
    ];
    for _ in 0..2 {
        let client = node.create_client();
        let request = ReadRequest { operations: vec![scan("", "", 0)], lock_timeout_ms: Some(0) };
        let rows = client.read(request).await.unwrap().results.remove(0).rows;
        let rows = rows.iter().map(|row| format!("{}={}", row.key.escape_ascii(), row.value.escape_ascii()));
        assert_eq!(rows.collect::<Vec<_>>(), expected);
        assert!(list_in_doubt(&client).await.is_empty());
        node.crash_and_restart();
    }
}

#[tokio::test]
async fn an_in_doubt_branch_keeps_every_kind_of_lock_and_blocks_nothing_else() {
    let mut node = TestNode::start();
    let client = node.create_client();
    try_put(&client, "written", "old").await.unwrap();
    prepare_branch(
        &client,
        "holder",
        vec![put("written", "new"), get("read"), scan("range/a", "range/z", 0)],
    )
    .await;
    for _ in 0..2 {
        let client = node.create_client();
        let error = assert_refused(try_get(&client, "written").await, ErrorCode::LockConflict);
        assert!(error.retryable);
        assert_eq!(error.blocking_xid, Some(create_xid("holder")));
        for key in ["written", "read", "range/m"] {
            assert_refused(try_put(&client, key, "intruder").await, ErrorCode::LockConflict);
        }
        assert_eq!(try_get(&client, "read").await.unwrap(), None);
        try_put(&client, "range/z", "free").await.unwrap();
        node.crash_and_restart();
    }
    let client = node.create_client();
    let waiter = client.read(create_get("written", LONG_TIMEOUT));
    client.commit(create_commit("holder")).await.unwrap();
    assert_eq!(waiter.await.unwrap().results[0].value.as_deref(), Some(&b"new"[..]));
}

#[tokio::test]
async fn a_repeated_decision_returns_its_outcome_and_a_conflicting_one_is_refused() {
    let mut node = TestNode::start();
    let client = node.create_client();
    prepare_branch(&client, "committed", vec![put("a", "first")]).await;
    prepare_branch(&client, "rolled-back", vec![put("b", "first")]).await;
    create_branch(&client, "committed").commit().await.unwrap();
    create_branch(&client, "rolled-back").rollback().await.unwrap();
    try_put(&client, "a", "second").await.unwrap();
    for _ in 0..3 {
        let client = node.create_client();
        let (committed, rolled_back) =
            (create_branch(&client, "committed"), create_branch(&client, "rolled-back"));
        assert_eq!(committed.commit().await.unwrap().state(), BranchState::Committed);
        assert_eq!(rolled_back.rollback().await.unwrap().state(), BranchState::RolledBack);
        let error = assert_refused(committed.rollback().await, ErrorCode::AlreadyDecided);
        assert_eq!(error.state(), BranchState::Committed);
        let error = assert_refused(rolled_back.commit().await, ErrorCode::AlreadyDecided);
        assert_eq!(error.state(), BranchState::RolledBack);
        assert_eq!(try_get(&client, "a").await.unwrap().as_deref(), Some("second"));
        assert_eq!(try_get(&client, "b").await.unwrap(), None);
        node.crash_and_restart();
    }
}

#[tokio::test]
async fn acknowledged_commits_survive_a_crash_under_load() {
    const WRITER_COUNT: usize = 16;
    let mut node = TestNode::start();
    for round in 0..5 {
        let options = xalog_client::ClientOptions { wait_for_ready: false, ..build_client_options() };
        let client = xalog_client::Client::new(&node.process.get_endpoint(), options).unwrap();
        client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
        let get_key = |writer: usize| format!("counter/{round}/{writer}");
        let total_count = std::cell::Cell::new(0);
        let run_writer = async |writer: usize| {
            for count in 0i64.. {
                let mut branch = create_branch(&client, &format!("{round}-{writer}-{count}"));
                let prepared =
                    branch.execute_and_prepare(vec![add(get_key(writer), 1, None)], Vec::new()).await;
                if prepared.is_err() || branch.commit().await.is_err() {
                    return count;
                }
                total_count.set(total_count.get() + 1);
            }
            unreachable!()
        };
        let crash = async {
            wait_until("the writers are busy", async || total_count.get() > 200).await;
            node.process.kill().unwrap();
        };
        let (acknowledged_counts, ()) = tokio::join!(join_all((0..WRITER_COUNT).map(run_writer)), crash);
        let client = node.crash_and_restart();
        for (writer, count) in acknowledged_counts.into_iter().enumerate() {
            // The crash interrupted one branch. Its rollback settles whether it counts.
            let is_committed = match create_branch(&client, &format!("{round}-{writer}-{count}"))
                .rollback()
                .await
            {
                Ok(_) => false,
                result => assert_refused(result, ErrorCode::AlreadyDecided).state() == BranchState::Committed,
            };
            let value = client.read_value(get_key(writer)).await.unwrap().unwrap_or(vec![0; 8]);
            assert_eq!(value, (count + i64::from(is_committed)).to_be_bytes());
        }
    }
}

#[tokio::test]
async fn a_client_that_outlives_a_crash_detects_an_old_copy_of_the_disk() {
    let mut node = TestNode::start();
    let client = node.create_client();
    try_put(&client, "key", "old").await.unwrap();
    node.process.kill().unwrap();
    let old_directory = node.directory.path().join("old");
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-r").args([&node.process.data_directory, &old_directory]).status().unwrap().success());
    node.process.start().unwrap();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    try_put(&client, "key", "new").await.unwrap();

    node.process.data_directory = old_directory;
    node.crash_and_restart();
    assert_refused(client.wait_until_ready(LONG_TIMEOUT).await, ErrorCode::StaleStore);
    assert_refused(try_get(&node.crash_and_restart(), "key").await, ErrorCode::StaleStore);
}
