//! Votes under a new XID.

use xalog_engine::EngineOptions;
use xalog_platform::simulated_disk::Fault;
use xalog_proto::{BranchState::*, ErrorCode::*, *};

use crate::support::*;

async fn start_branch(node: &TestNode, name: &str, operations: Vec<Operation>) -> PrepareRequest {
    let branch_token = node.start(name, operations, Completion::Unspecified).await.unwrap().branch_token;
    PrepareRequest {
        xid: to_xid(name),
        branch_token,
        new_xid: to_xid("new").map(Box::new),
        ..Default::default()
    }
}

#[tokio::test(start_paused = true)]
async fn every_lock_and_write_passes_to_the_new_xid() {
    for has_restart in [false, true] {
        let mut node = TestNode::create(get_small_options());
        node.start("sibling", vec![get("shared"), increment("counter", 1)], Completion::Prepare)
            .await
            .unwrap();
        let operations = vec![put("key", "value"), get("shared"), increment("counter", 2), scan("m", "n", 0)];
        let request = start_branch(&node, "old", operations).await;
        assert_eq!(node.send_prepare(request.clone()).await, Ok(Prepared));
        node.commit("sibling").await.unwrap();
        if has_restart {
            node = node.rebuild().await;
        }
        assert_eq!(node.send_prepare(request).await, Ok(Prepared));
        let error = node.roll_back("old", None).await.unwrap_err();
        assert_eq!((error.code(), error.state()), (AlreadyDecided, Renamed));
        assert_eq!(get_code(node.start("old", Vec::new(), Completion::Commit).await), DuplicateXid);
        node.release("old", "ole").await.unwrap();

        let listed_xids: Vec<_> =
            node.recover(0, Vec::new()).await.branches.into_iter().map(|each| each.xid).collect();
        assert_eq!(listed_xids, [to_xid("new")]);
        let keys = ["key", "shared", "counter", "m1"];
        for key in keys {
            let error = node.start(key, vec![delete(key)], Completion::Commit).await.unwrap_err();
            assert_eq!(error.blocking_xid, to_xid("new"), "{key}");
        }
        node.commit("new").await.unwrap();
        assert_eq!(
            (node.read_value("key").await, node.read_counter("counter").await),
            (Some("value".into()), 3)
        );
        node.start("later", keys.map(delete).into(), Completion::Commit).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn read_only_vote_is_recorded_under_the_new_xid() {
    let node = TestNode::create(get_small_options());
    let request = start_branch(&node, "old", vec![get("key")]).await;
    for _ in 0..2 {
        assert_eq!(node.send_prepare(request.clone()).await, Ok(ReadOnly));
    }
    assert_eq!(node.get_state(to_xid("new")).await, Ok(ReadOnly));
    node.start("later", vec![put("key", "value")], Completion::Commit).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rollback_under_either_xid_prevents_a_late_vote() {
    for (name, expected_code) in [("old", AlreadyDecided), ("new", DuplicateXid)] {
        let node = TestNode::create(get_small_options());
        let request = start_branch(&node, "old", vec![put("key", "value")]).await;
        node.roll_back(name, None).await.unwrap();
        let error = node.send_prepare(request).await.unwrap_err();
        assert_eq!((error.code(), error.state()), (expected_code, RolledBack));
        assert_eq!(node.read_value("key").await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn vote_of_another_branch_is_neither_replaced_nor_repeated() {
    let node = TestNode::create(get_small_options());
    node.start("new", vec![put("other", "value")], Completion::Prepare).await.unwrap();
    let refused_request = start_branch(&node, "refused", vec![put("key", "value")]).await;
    assert_eq!(get_code(node.send_prepare(refused_request.clone()).await), DuplicateXid);
    let lost_request = start_branch(&node, "lost", vec![put("key", "value")]).await;
    let node = node.lose_power().await;
    assert_eq!(get_code(node.send_prepare(refused_request).await), AlreadyDecided);
    assert_eq!(get_code(node.send_prepare(lost_request).await), UnknownXid);
    node.commit("new").await.unwrap();
    assert_eq!((node.read_value("other").await, node.read_value("key").await), (Some("value".into()), None));
}

/// The node has 256 shards, so some of these pairs share one, and both lock orders occur.
#[tokio::test(start_paused = true)]
async fn execute_renames_small_and_staged_records_to_the_longest_xid() {
    let node = TestNode::create(EngineOptions { min_staged_record_bytes: 4096, ..EngineOptions::default() });
    for index in 0..1500 {
        let (name, value) = (format!("{index}."), vec![1; if index % 100 == 0 { 8192 } else { 1 }]);
        let global_transaction_id = format!("{index:<64}").into();
        let new_xid = Xid { format_id: 2, global_transaction_id, branch_qualifier: vec![0; 64] };
        let request = ExecuteRequest {
            xid: to_xid(&name),
            operations: vec![put(&name, value.clone())],
            completion: Completion::Prepare.into(),
            new_xid: Some(new_xid.clone().into()),
            ..Default::default()
        };
        assert_eq!(node.execute(request).await.unwrap().state(), Prepared);
        assert_eq!(node.get_state(to_xid(&name)).await, Ok(Renamed));
        node.send_commit(Some(new_xid)).await.unwrap();
        assert_eq!(node.read_value(&name).await, Some(value));
    }
}

#[tokio::test(start_paused = true)]
async fn invalid_new_xid_is_refused_without_effect() {
    let node = TestNode::create(get_small_options());
    let request = start_branch(&node, "old", vec![put("key", "value")]).await;
    let ordered_xid = format!("{ORDERED_FORMAT_ID}:long-enough:").parse().ok();
    for new_xid in [to_xid("old"), to_xid(""), ordered_xid] {
        let invalid_request = PrepareRequest { new_xid: new_xid.map(Box::new), ..request.clone() };
        let error = node.send_prepare(invalid_request).await.unwrap_err();
        assert!(error.code() == InvalidArgument && error.message.contains("new_xid"), "{error:?}");
    }
    let execute =
        ExecuteRequest { xid: to_xid("other"), new_xid: request.new_xid.clone(), ..Default::default() };
    assert_eq!(get_code(node.execute(execute).await), InvalidArgument);
    assert_eq!(node.send_prepare(request).await, Ok(Prepared));
}

/// A large vote has a batch of its own, so a crash can keep one of the rename's two records.
#[tokio::test(start_paused = true)]
async fn repeated_prepare_reports_exactly_the_vote_that_has_survived_a_crash() {
    let mut vote_counts = [0; 2];
    for skip_count in 0..60 {
        let node = TestNode::create(get_small_options());
        let request = start_branch(&node, "old", vec![put("key", vec![1; 100_000])]).await;
        node.disk.schedule_fault(Fault::crash_after(skip_count));
        let _ = node.engine.handle_durably(Request::Prepare(request.clone()), &"test".into()).await;
        node.disk.cancel_faults();
        let node = node.lose_power().await;
        let has_vote = node.get_state(to_xid("new")).await == Ok(Prepared);
        vote_counts[usize::from(has_vote)] += 1;
        let repeat_prepare = async || node.send_prepare(request.clone()).await.map_err(|error| error.code());
        assert_eq!(
            repeat_prepare().await,
            if has_vote { Ok(Prepared) } else { Err(UnknownXid) },
            "{skip_count}"
        );
        if !has_vote {
            node.start("new", vec![put("other", "value")], Completion::Prepare).await.unwrap();
            assert_eq!(repeat_prepare().await, Err(UnknownXid), "{skip_count}");
            node.commit("new").await.unwrap();
            assert_ne!(
                node.send_prepare(request.clone()).await.unwrap_err().state(),
                Committed,
                "{skip_count}"
            );
        }
    }
    assert!(vote_counts.iter().all(|count| *count > 0), "{vote_counts:?}");
}

/// journal/bugs/repeated-prepare-hides-commit.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the commit is hidden after a restart")]
async fn repeated_prepare_reports_the_commit_of_the_new_xid() {
    for (has_restart, description) in [(false, "without a restart"), (true, "after a restart")] {
        let mut node = TestNode::create(get_small_options());
        let request = start_branch(&node, "old", vec![put("key", "value")]).await;
        assert_eq!(node.send_prepare(request.clone()).await, Ok(Prepared));
        if has_restart {
            node = node.lose_power().await;
        }
        node.commit("new").await.unwrap();
        let error = node.send_prepare(request).await.unwrap_err();
        assert_eq!(error.code(), AlreadyDecided);
        assert_eq!(error.state(), Committed, "the commit is hidden {description}");
    }
}
