//! The meaning of each request, and of locks.

use std::time::Duration;

use tokio::time::sleep;
use xalog_engine::{EngineOptions, Limits};
use xalog_proto::{
    Add, BranchState,
    Completion::{Commit, Prepare, Unspecified},
    ErrorCode, ExecuteRequest, Operation, OperationResult,
    operation::Kind,
};

use crate::support::*;

fn list_keys(result: &OperationResult) -> Vec<String> {
    result.rows.iter().map(|row| String::from_utf8(row.key.to_vec()).unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_prepared_branch_keeps_every_kind_of_lock_across_restarts() {
    let mut node = TestNode::create(get_small_options());
    node.start("x", vec![get("read"), scan("k1", "k9", 0), put("written", "1")], Prepare).await.unwrap();
    for round in 0..3 {
        for key in ["read", "k5", "written"] {
            let error = node.start(&format!("{round}{key}"), vec![put(key, "2")], Commit).await.unwrap_err();
            assert_eq!(
                (error.code(), error.retryable, error.blocking_xid),
                (ErrorCode::LockConflict, true, to_xid("x"))
            );
        }
        assert_eq!(get_code(node.read(scan("w", "", 0)).await), ErrorCode::LockConflict);
        node.start(&format!("{round}"), vec![get("read"), get("k5"), put("k9", "free")], Commit)
            .await
            .unwrap();
        node.engine.write_checkpoint().await.unwrap();
        node = if round == 1 { node.rebuild().await } else { node.lose_power().await };
    }
    node.commit("x").await.unwrap();
    assert_eq!(node.read_value("written").await.unwrap(), b"1");
    assert_eq!(node.engine.get_status().branch_memory_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn a_stale_token_is_refused_without_effect() {
    let node = TestNode::create(get_small_options());
    let first_token = node.start("x", vec![put("a", "1")], Unspecified).await.unwrap().branch_token;
    let request = ExecuteRequest {
        xid: to_xid("x"),
        branch_token: first_token.clone(),
        operations: vec![put("b", "2")],
        ..Default::default()
    };
    let second_token = node.execute(request.clone()).await.unwrap().branch_token;
    assert_eq!(get_code(node.execute(request).await), ErrorCode::InvalidState);
    assert_eq!(get_code(node.prepare("x", &first_token).await), ErrorCode::InvalidState);
    assert_eq!(get_code(node.commit("x").await), ErrorCode::InvalidState);
    assert_eq!(node.prepare("x", &second_token).await, Ok(BranchState::Prepared));
    assert_eq!(node.prepare("x", b"").await, Ok(BranchState::Prepared));
}

#[tokio::test(start_paused = true)]
async fn a_failed_operation_rolls_the_branch_back_for_good() {
    let node = TestNode::create(get_small_options());
    let add =
        |delta| Operation { kind: Some(Kind::Add(Add { key: b"stock".into(), delta, minimum: Some(0) })) };
    node.start("load", vec![put("stock", [&5i64.to_be_bytes()[..], b"rest"].concat())], Commit)
        .await
        .unwrap();
    let error = node.start("x", vec![add(-3), add(-3)], Prepare).await.unwrap_err();
    assert_eq!(
        (error.code(), error.state(), error.operation_index),
        (ErrorCode::ConditionFailed, BranchState::RolledBack, Some(1))
    );
    let node = node.lose_power().await;
    assert_eq!(get_code(node.start("x", vec![], Prepare).await), ErrorCode::DuplicateXid);
    assert_eq!(node.start("y", vec![add(-5)], Commit).await.unwrap().results[0].value, Some(vec![0; 8]));
    assert_eq!(node.read_value("stock").await.unwrap(), b"\0\0\0\0\0\0\0\0rest");
}

#[tokio::test(start_paused = true)]
async fn a_scan_sees_its_own_writes_and_locks_only_what_it_covered() {
    let node = TestNode::create(get_small_options());
    node.start("load", ["a", "b", "c", "e", "g"].map(|key| put(key, key)).into(), Commit).await.unwrap();
    node.start("other", vec![put("f", "f")], Prepare).await.unwrap();
    let results = node
        .start("x", vec![delete("b"), put("d", "d"), scan("a", "", 3)], Unspecified)
        .await
        .unwrap()
        .results;
    assert_eq!(
        (list_keys(&results[2]), results[2].resume_key.as_deref()),
        (vec!["a".into(), "c".into(), "d".into()], Some(&b"d\0"[..]))
    );
    assert_eq!(get_code(node.start("gap", vec![put("cc", "")], Commit).await), ErrorCode::LockConflict);
    node.start("beyond", vec![put("d\0", "")], Commit).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn waiters_are_served_in_order_and_a_waiting_scan_delays_no_other_key() {
    let node = TestNode::create(get_small_options());
    node.start("holder", vec![put("m", "holder")], Prepare).await.unwrap();
    let mut waiters = Vec::new();
    for (name, operation) in [("1", put("m", "first")), ("2", scan("a", "z", 0)), ("3", put("m", "last"))] {
        let node = node.clone();
        waiters.push(tokio::spawn(async move {
            node.start_waiting(name, vec![operation], Commit, 60_000).await.unwrap()
        }));
        sleep(Duration::from_millis(100)).await;
    }
    node.start("in range", vec![put("b", "")], Commit).await.unwrap();
    assert_eq!(node.engine.list_branches(1, 10).len(), 1);
    assert_eq!(
        node.engine
            .list_branches(10, 10)
            .iter()
            .find(|branch| branch.xid == to_xid("holder").unwrap())
            .unwrap()
            .waiter_count,
        3
    );
    node.commit("holder").await.unwrap();
    let responses = futures::future::try_join_all(waiters).await.unwrap();
    assert_eq!(responses[1].results[0].rows[1].value, "first");
    assert_eq!(node.read_value("m").await.unwrap(), b"last");
}

#[tokio::test(start_paused = true)]
async fn rollback_timeout_and_a_dropped_request_each_free_the_locks() {
    let node = TestNode::create(get_small_options());
    node.start("holder", vec![put("held", "")], Prepare).await.unwrap();
    let wait = |name: &'static str| {
        let node = node.clone();
        tokio::spawn(async move {
            node.start_waiting(name, vec![put(name, ""), put("held", "")], Prepare, 600_000).await
        })
    };
    let (cancelled, dropped, expired) = (wait("cancelled"), wait("dropped"), wait("expired"));
    sleep(Duration::from_secs(1)).await;
    dropped.abort();
    assert!(!node.roll_back("cancelled", None).await.unwrap().was_unknown);
    assert_eq!(cancelled.await.unwrap().unwrap_err().state(), BranchState::RolledBack);
    assert_eq!(expired.await.unwrap().unwrap_err().state(), BranchState::RolledBack);
    node.start("x", ["cancelled", "dropped", "expired"].map(|key| put(key, "")).into(), Commit)
        .await
        .unwrap();
    node.commit("holder").await.unwrap();
    assert_eq!(node.engine.get_status().branch_memory_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn recover_lists_each_branch_once_across_pages() {
    let node = TestNode::create(get_small_options());
    for index in 0..25 {
        node.start(&format!("x{index:02}"), vec![put(&index.to_string(), "")], Prepare).await.unwrap();
    }
    let (mut listed, mut page_token) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        let page = node.recover(10, page_token).await;
        listed.extend(page.branches.into_iter().map(|branch| branch.xid));
        node.commit(&format!("x{:02}", listed.len() - 1)).await.unwrap();
        page_token = page.next_page_token;
    }
    assert_eq!(
        (listed, page_token),
        ((0..25).map(|index| to_xid(&format!("x{index:02}"))).collect(), Vec::new())
    );
}

#[tokio::test(start_paused = true)]
async fn recover_pages_are_full_and_in_xid_order_whether_a_shard_holds_more_or_less_than_a_page() {
    let node = TestNode::create(get_small_options());
    // The last byte of an XID does not select the shard.
    let names: Vec<String> = (0..700).map(|index| format!("{index:03}x")).collect();
    for (index, name) in names.iter().enumerate() {
        node.start(name, vec![put(name, "")], Prepare).await.unwrap();
        if index % 3 == 0 {
            node.roll_back(name, Some("stuck")).await.unwrap();
        }
    }
    for page_size in [1, 4, 100, 699, 700] {
        let mut page_token = Vec::new();
        for expected_names in names.chunks(page_size) {
            let page = node.recover(page_size as u32, page_token).await;
            let (heuristic_names, prepared_names): (Vec<_>, Vec<_>) =
                expected_names.iter().partition(|name| name[..3].parse::<usize>().unwrap() % 3 == 0);
            assert!(
                page.branches
                    .into_iter()
                    .map(|branch| branch.xid)
                    .eq(prepared_names.iter().map(|name| to_xid(name)))
            );
            assert!(
                page.heuristic_branches
                    .into_iter()
                    .map(|branch| branch.xid)
                    .eq(heuristic_names.iter().map(|name| to_xid(name)))
            );
            page_token = page.next_page_token;
            assert_eq!(page_token.is_empty(), expected_names.last() == names.last());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_heuristic_decision_is_reported_until_it_is_forgotten() {
    let node = TestNode::create(get_small_options());
    node.start("x", vec![put("a", "1")], Prepare).await.unwrap();
    assert!(node.roll_back("x", Some("stuck")).await.unwrap().heuristic);
    node.overwrite_other_keys(0, 1 << 20).await;
    node.engine.clean_log().await.unwrap();
    let node = node.rebuild().await;
    assert_eq!(node.recover(0, Vec::new()).await.heuristic_branches[0].reason, "stuck");
    assert!(node.commit("x").await.unwrap_err().heuristic);
    assert_eq!(get_code(node.release("x", "y").await), ErrorCode::InvalidState);
    node.forget("x").await.unwrap();
    let node = node.lose_power().await;
    assert_eq!(node.recover(0, Vec::new()).await.heuristic_branches, []);
    let error = node.commit("x").await.unwrap_err();
    assert_eq!(
        (error.code(), error.state(), error.heuristic),
        (ErrorCode::AlreadyDecided, BranchState::RolledBack, false)
    );
}

#[tokio::test(start_paused = true)]
async fn limits_refuse_new_work_but_not_a_restart_or_a_decision() {
    let node = TestNode::create(get_small_options());
    for name in ["x", "y"] {
        node.start(name, vec![put(name, "")], Prepare).await.unwrap();
    }
    node.engine.close().await;
    let limits = Limits { max_prepared_count: 1, max_key_bytes: 4, ..Limits::default() };
    let node = TestNode::open(node.disk, EngineOptions { limits, ..get_small_options() });
    assert_eq!(get_code(node.start("z", vec![put("z", "")], Prepare).await), ErrorCode::Overloaded);
    assert_eq!(
        node.read(get("12345")).await.unwrap_err().message,
        "key length is 5, which exceeds the limit of 4"
    );
    node.commit("x").await.unwrap();
    node.roll_back("y", None).await.unwrap();
    node.start("z2", vec![put("z", "")], Prepare).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_marks_itself_stale_for_good() {
    let node = TestNode::create(get_small_options());
    let (old_disk, old_point) = (node.disk.fork(2), node.get_store_info(None).await.unwrap());
    node.start("x", vec![put("a", "1")], Prepare).await.unwrap();
    let point = node.get_store_info(None).await.unwrap();
    node.lose_power().await.get_store_info(Some(point.clone())).await.unwrap();
    old_disk.lose_power();
    let old_node = TestNode::open(old_disk.into(), get_small_options());
    old_node.get_store_info(Some(old_point)).await.unwrap();
    assert_eq!(get_code(old_node.get_store_info(Some(point)).await), ErrorCode::StaleStore);
    assert_eq!(get_code(old_node.lose_power().await.read(get("a")).await), ErrorCode::StaleStore);
}

#[tokio::test(start_paused = true)]
async fn a_failed_condition_names_its_operation_and_key() {
    let node = TestNode::create(get_small_options());
    let check = Kind::Check(xalog_proto::Check { key: "k".into(), expected_value: Some("v".into()) });
    let add = Kind::Add(xalog_proto::Add { key: "k".into(), delta: -1, minimum: Some(0) });
    for (index, kind) in [Some(check), Some(add), increment("k", -1).kind].into_iter().enumerate() {
        let operations = vec![put("other", ""), Operation { kind }];
        let error = node.start(&index.to_string(), operations, Commit).await.unwrap_err();
        assert_eq!((error.code(), error.operation_index), (ErrorCode::ConditionFailed, Some(1)));
        let condition = error.failed_condition.unwrap();
        assert_eq!((&condition.key[..], condition.field_index), (&b"k"[..], None));
    }
}
