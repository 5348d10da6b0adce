//! Every lock conflict names a holder and its client, and a request's trace names the holder that delayed it most.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use xalog_engine::{EngineOptions, Reply, RequestOrigin};
use xalog_proto::{
    Completion::{Commit, Prepare},
    *,
};

use crate::support::*;

async fn send_named(node: &TestNode, client_name: &str, request: Request) -> Reply {
    let (client, client_name) = (&"address".into(), Some(&Arc::from(client_name)));
    let reply = node
        .engine
        .handle_from(request, RequestOrigin { client, client_name, liveness: None, permissions: None })
        .await;
    node.engine.wait_until_sendable(reply).await.unwrap()
}

/// The client of the branch is `NAME-client`.
async fn start_named(node: &TestNode, name: &str, operation: Operation, lock_timeout_ms: u32) -> Reply {
    let (xid, lock_timeout_ms) = (to_xid(name), Some(lock_timeout_ms));
    let request = ExecuteRequest {
        xid,
        operations: vec![operation],
        completion: Prepare.into(),
        lock_timeout_ms,
        ..Default::default()
    };
    send_named(node, &format!("{name}-client"), Request::Execute(request)).await
}

#[track_caller]
fn assert_holder(error: &Error, expected_xid: Option<Xid>, client_name: &str) {
    let expected_holder = LockHolder { client_name: client_name.into(), is_read: expected_xid.is_none() };
    assert_eq!((error.code(), &error.blocking_xid), (ErrorCode::LockConflict, &expected_xid), "{error:?}");
    assert_eq!(error.holder.as_deref(), Some(&expected_holder));
    assert!(error.message.contains(&format!(" of client {client_name}")), "{error:?}");
}

#[tokio::test(start_paused = true)]
async fn each_kind_of_conflict_names_the_branch_and_its_client() {
    let cases = [
        (put("key", "1"), put("key", "2")),
        (put("key", "1"), get("key")),
        (put("key", "1"), get_committed("key")),
        (put("key", "1"), scan("a", "z", 0)),
        (put("key", "1"), increment("key", 1)),
        (get("key"), put("key", "2")),
        (scan("a", "z", 0), put("key", "2")),
        (increment("key", 1), get("key")),
        (increment("key", 1), increment("key", -1)),
    ];
    for (held, refused) in cases {
        let node = TestNode::create(get_small_options());
        start_named(&node, "holder", held, 0).await;
        for lock_timeout_ms in [0, 50] {
            let result = node
                .start_waiting(&format!("x{lock_timeout_ms}"), vec![refused.clone()], Commit, lock_timeout_ms)
                .await;
            assert_holder(&result.unwrap_err(), to_xid("holder"), "holder-client");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_conflict_with_a_read_names_its_client_also_behind_a_queued_writer() {
    let node = TestNode::create(get_small_options());
    start_named(&node, "holder", put("second", ""), 0).await;
    let longest_name = "r".repeat(MAX_CLIENT_NAME_LENGTH);
    let read = ReadRequest { operations: vec![get("first"), get("second")], lock_timeout_ms: Some(100) };
    let check_conflicts = async {
        sleep(Duration::from_millis(1)).await;
        let (writer_result, reader_result) = tokio::join!(biased; node.start_waiting("writer", vec![put("first", "")], Commit, 10), node.read(get("first")));
        assert_holder(&writer_result.unwrap_err(), None, &longest_name);
        assert_holder(&reader_result.unwrap_err(), None, &longest_name);
    };
    tokio::join!(send_named(&node, &longest_name, Request::Read(read)), check_conflicts);
}

#[tokio::test(start_paused = true)]
async fn a_waiter_that_is_replaced_names_the_holder_although_that_has_finished() {
    let node = TestNode::create(get_small_options());
    start_named(&node, "holder", put("key", ""), 0).await;
    let create_retry = |name: &str, transaction_age_ms| ExecuteRequest {
        xid: to_xid(name),
        operations: vec![put("key", "")],
        completion: Commit.into(),
        transaction_age_ms,
        remaining_time_ms: Some(10_000),
        ..Default::default()
    };
    let mut young = Box::pin(node.execute(create_retry("young", 0)));
    assert!(futures::poll!(&mut young).is_pending());
    // These fill the queue and then replace the youngest waiter, which runs again only when the key is free.
    let older =
        futures::future::join_all((1..30).map(|age| node.execute(create_retry(&format!("old{age}"), age))));
    tokio::join!(biased; older, node.commit("holder")).1.unwrap();
    assert_holder(&young.await.unwrap_err(), to_xid("holder"), "holder-client");
}

/// A holder may finish on another thread between the refusal of a request and the creation of its error.
#[test]
fn a_conflict_names_a_holder_that_finishes_at_the_same_time() {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_time().build().unwrap();
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (_guard, environment) = (runtime.enter(), xalog_engine::Environment::from_os());
    xalog_engine::create_store(&environment, directory.path()).unwrap();
    let engine = xalog_engine::Engine::open(
        environment,
        directory.path(),
        EngineOptions::default(),
        &Default::default(),
    )
    .unwrap();
    let run_requests = async |engine: xalog_engine::Engine, task_index: usize| {
        let mut index = 0;
        for _ in 0..1000 {
            let error = loop {
                index += 1;
                let operations = match index % 5 {
                    0 => vec![put("key", [0; 8])],
                    1 => vec![scan("a", "z", 0)],
                    2 => vec![get_committed("key")],
                    3 => vec![increment("key", 1)],
                    _ => vec![increment("key", -1)],
                };
                let (xid, completion) = (to_xid(&format!("{task_index}/{index}")), Commit.into());
                let request = ExecuteRequest {
                    xid,
                    operations,
                    completion,
                    lock_timeout_ms: Some(0),
                    ..Default::default()
                };
                match engine.handle_request(Request::Execute(request), &"test".into()).await.response {
                    Response::Error(error) if error.code() == ErrorCode::LockConflict => break error,
                    _ if index > 20_000 => return,
                    _ => {}
                }
            };
            assert!(error.blocking_xid.is_some(), "{error:?}");
        }
    };
    let tasks = (0..4).map(|task_index| runtime.spawn(run_requests(engine.clone(), task_index)));
    runtime.block_on(futures::future::try_join_all(tasks)).unwrap();
    runtime.block_on(engine.close());
}

#[tokio::test(start_paused = true)]
async fn a_trace_names_the_holder_that_caused_most_of_the_wait() {
    let node = TestNode::create(get_small_options());
    start_named(&node, "first", put("key", ""), 0).await;
    let decide_holders = async {
        for (name, hold_time_ms) in [("first", 20), ("stalled", 500), ("last", 20)] {
            sleep(Duration::from_millis(hold_time_ms)).await;
            node.commit(name).await.unwrap();
        }
    };
    let wait = |name| start_named(&node, name, put("key", ""), 10_000);
    let (_, _, reply, ()) =
        tokio::join!(biased; wait("stalled"), wait("last"), wait("waiter"), decide_holders);
    let waits = reply.trace.waits.unwrap();
    let (blocker, wait_time) = waits.longest_lock_wait.unwrap();
    assert_eq!((blocker.to_xid(), blocker.get_key()), (to_xid("stalled"), &b"key"[..]));
    assert_eq!(blocker.client_name.as_deref(), Some("stalled-client"));
    assert!((540..560).contains(&wait_time.as_millis()) && waits.lock_time == wait_time, "{wait_time:?}");
}

#[tokio::test(start_paused = true)]
async fn a_prepared_branch_keeps_its_client_name_through_replays_checkpoints_cleaning_and_rebuilds() {
    let mut node = TestNode::create(EngineOptions { min_staged_record_bytes: 10_000, ..get_small_options() });
    let long_name = "n".repeat(MAX_CLIENT_NAME_LENGTH);
    for (name, client_name, value_length) in
        [("large", Some(&*long_name), 20_000), ("nameless", None, 20_000), ("small", Some("7@host/app"), 1)]
    {
        let operations = vec![put(name, vec![1; value_length])];
        let request = ExecuteRequest {
            xid: to_xid(name),
            operations,
            completion: Prepare.into(),
            ..Default::default()
        };
        match client_name {
            Some(client_name) => drop(send_named(&node, client_name, Request::Execute(request)).await),
            None => drop(node.execute(request).await.unwrap()),
        }
    }
    for step in 0..3 {
        if step == 1 {
            node.overwrite_other_keys(0, 500_000).await;
            node.engine.clean_log().await.unwrap();
        }
        node = if step < 2 { node.lose_power().await } else { node.rebuild().await };
        let mut branches = node.engine.list_branches(10, 0);
        branches.sort_by_key(|branch| branch.xid.global_transaction_id.clone());
        let names = Vec::from_iter(branches.iter().map(|branch| branch.client_name.as_deref()));
        assert_eq!(names, [Some(&*long_name), None, Some("7@host/app")], "step {step}");
        assert_holder(&node.read(get("small")).await.unwrap_err(), to_xid("small"), "7@host/app");
    }
}
