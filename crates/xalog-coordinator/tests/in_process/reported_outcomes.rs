//! What the caller is told when responses are lost or late.

use xalog_client::operation;
use xalog_coordinator::*;
use xalog_proto::BranchState::*;

use crate::{cluster::*, proxy::Flow};

#[tokio::test(flavor = "multi_thread")]
async fn one_phase_commit_whose_outcome_a_successor_has_released_is_not_reported_as_rolled_back() {
    let cluster = Cluster::start(1).await;
    let (first, node) = (cluster.open_coordinator().await, &cluster.nodes[0]);
    let mut transaction = first.begin();
    transaction.execute(0, Vec::new()).await.unwrap();
    node.proxy.set_flow(Flow::ResponsesHeld);
    let xid = transaction.get_xid();
    let commit = tokio::spawn(transaction.commit_one_phase(build_puts([0], "k").remove(0)));
    cluster.wait_for_states(&xid, &[Committed]).await;
    first.close().await;
    let second = cluster.open_with(build_release_options()).await;
    node.wait_for_release(&xid).await;
    second.close().await;
    drop(second);

    node.proxy.set_flow(Flow::Closed);
    let error = commit.await.unwrap().unwrap_err();
    assert!(error.is_outcome_unknown() && !error.is_xid_committed(), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn retried_one_phase_commit_learns_its_outcome_after_an_outage_beyond_the_delivery_timeout() {
    let cluster = Cluster::start(1).await;
    let (coordinator, node) = (cluster.open_with(build_short_delivery_options()).await, &cluster.nodes[0]);
    let mut transaction = begin_retried(&coordinator).await;
    transaction.execute(0, Vec::new()).await.unwrap();
    node.proxy.set_flow(Flow::ResponsesHeld);
    let xid = transaction.get_xid();
    let commit = tokio::spawn(transaction.commit_one_phase(build_puts([0], "k").remove(0)));
    cluster.wait_for_states(&xid, &[Committed]).await;
    let target = node.proxy.get_target();
    node.proxy.set_target(None);
    tokio::time::sleep(5 * SHORT_WAIT).await;
    node.proxy.set_target(target);
    commit.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn proven_commit_is_reported_as_one_although_a_response_is_lost() {
    check_proven_commit(true).await;
}

/// See `journal/bugs/k60-proven-commit-reported-unknown.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the outcome is unknown: the stores have committed")]
async fn proven_commit_is_reported_as_one_although_the_first_response_is_lost() {
    check_proven_commit(false).await;
}

async fn check_proven_commit(is_started: bool) {
    for has_value in [false, true] {
        let cluster = Cluster::start(2).await;
        let owner = cluster.open_coordinator().await;
        let mut transaction = owner.begin();
        if is_started {
            transaction.execute(1, Vec::new()).await.unwrap();
        }
        cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
        let xid = transaction.get_xid();
        let mut branches = build_puts(0..2, "k");
        branches[1].operations.push(if has_value {
            operation::add("n", 7, None)
        } else {
            operation::delete("n")
        });
        let booking = tokio::spawn(transaction.execute_and_commit(branches));
        let _survivor = open_survivor(&cluster).await;
        cluster.wait_for_states(&xid, &[Committed; 2]).await;
        cluster.nodes[1].proxy.set_flow(Flow::Closed);
        match booking.await.unwrap() {
            Ok((_, results)) => assert_eq!((has_value, results[1].len()), (false, 2)),
            Err(error) => assert!(has_value && error.is_committed() && !error.is_rolled_back(), "{error}"),
        }
    }
}

/// A process from the same memory image has the same XIDs, and its first request may be lost on a dead stream.
#[tokio::test(flavor = "multi_thread")]
async fn commit_of_another_process_under_the_same_xid_is_not_reported_as_the_own() {
    for (is_one_phase, flow) in [false, true]
        .into_iter()
        .flat_map(|is_one_phase| [Flow::Open, Flow::RequestsHeld].map(|flow| (is_one_phase, flow)))
    {
        let cluster = Cluster::start(1).await;
        let (copy, node) = (cluster.open_coordinator().await, &cluster.nodes[0]);
        let transaction = copy.begin();
        node.prepare_put(&transaction.get_xid()).await;
        node.decide(&transaction.get_xid(), Decision::Commit, None).await;
        node.proxy.set_flow(flow);
        let mut branches = build_puts([0], "unwritten");
        let commit = async {
            match is_one_phase {
                true => transaction.commit_one_phase(branches.remove(0)).await.map(drop),
                false => transaction.execute_and_decide(branches).await.map(drop),
            }
        };
        let cut_connection = async {
            if flow == Flow::RequestsHeld {
                tokio::time::sleep(SHORT_WAIT).await;
                node.proxy.set_flow(Flow::Closed);
            }
        };
        let error = tokio::join!(commit, cut_connection).0.expect_err("it has written nothing");
        assert!(!error.is_committed(), "{error}");
        assert_eq!(cluster.list_presence("unwritten").await, [false]);
    }
}

/// See `journal/bugs/cloned-coordinator-repeats-xids.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the original's vote is rolled back")]
async fn failed_transaction_leaves_the_vote_of_another_process_under_the_same_xid() {
    let cluster = Cluster::start(1).await;
    let transaction = cluster.open_coordinator().await.begin();
    let xid = transaction.get_xid();
    cluster.nodes[0].prepare_put(&xid).await;
    transaction.execute_and_decide(build_puts([0], "unwritten")).await.map(drop).unwrap_err();
    assert_eq!(cluster.list_states(&xid).await, [Prepared], "the original's vote is rolled back");
}

#[tokio::test(flavor = "multi_thread")]
async fn read_committed_get_runs_after_the_lock_that_precedes_it() {
    let cluster = Cluster::start(1).await;
    let reader = cluster.open_coordinator().await;
    let client = cluster.nodes[0].create_client();
    let mut writer = xalog_client::Branch::new(&client, "1:writer:".parse().unwrap());
    writer.execute(vec![operation::put("lock", VALUE)]).await.unwrap();

    let mut transaction = reader.begin();
    let operations = vec![operation::get_for_update("lock"), operation::get_committed("balance")];
    let xid = transaction.get_xid();
    let read = tokio::spawn(async move { transaction.execute(0, operations).await });
    cluster.wait_for_states(&xid, &[Active]).await;
    writer.execute_and_commit(vec![operation::put("balance", VALUE)]).await.unwrap();
    let values: Vec<_> = read.await.unwrap().unwrap().into_iter().map(|result| result.value).collect();
    assert_eq!(values, [Some(VALUE.into()), Some(VALUE.into())]);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_that_a_process_with_a_copy_of_the_log_has_rolled_back_is_not_reported_as_complete() {
    let mut cluster = Cluster::start(2).await;
    let owner = cluster.open_coordinator().await;
    let prepared = prepare_puts(&owner, 0..2, "k").await;
    let directory = cluster.get_path("copy");
    copy_directory(&cluster.get_coordinator_directory(), &directory);
    let copy =
        Coordinator::open(&directory, &cluster.get_endpoints(), build_release_options()).await.unwrap();
    for node in &cluster.nodes {
        node.wait_for_release(&prepared.get_xid()).await;
    }
    copy.close().await;
    drop(copy);
    // A node revokes each stream that the owner opens before the node has seen the end of the copy's.
    for node in &mut cluster.nodes {
        node.stop().await;
        node.start().await;
    }
    assert_eq!(owner.recover(TIMEOUT).await.conflicts, []);

    let result = prepared.commit().await;
    assert!(matches!(result, Err(TransactionError::Conflict(_))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn attempt_that_fails_after_its_commit_is_neither_repeated_nor_reported_as_rolled_back() {
    let cluster = Cluster::start(1).await;
    let coordinator = cluster.open_coordinator().await;
    for call in ["one_sync", "logged", "one_phase"] {
        let commit = move |transaction: Transaction| async move {
            let branch = Branch { node_index: 0, operations: vec![operation::add(call, 1, None)] };
            match call {
                "one_sync" => transaction.execute_and_commit(vec![branch]).await.map(drop),
                "logged" => transaction.execute_and_prepare(vec![branch]).await?.0.commit().await.map(drop),
                _ => transaction.commit_one_phase(branch).await.map(drop),
            }
        };
        let mut later_error = Some(TransactionError::KeyTimeout(SHORT_WAIT));
        let retried = coordinator.run_with_retries(|transaction| {
            let later_result = later_error.take().map_or(Ok(()), Err);
            async move { tokio::spawn(commit(transaction)).await.unwrap().and(later_result) }
        });
        let result = retried.await.result;
        let value = cluster.nodes[0].create_client().read_value(call).await.unwrap();
        assert_eq!(value, Some(1i64.to_be_bytes().into()), "{call}");
        assert!(!result.unwrap_err().is_rolled_back(), "{call}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_phase_commit_is_reported_only_once_it_survives_a_copy_of_the_log_from_its_own_epoch() {
    // A writer acknowledges it, or only the reader.
    for first_index in [0, 2] {
        let mut cluster = Cluster::start(3).await;
        let owner = cluster.open_with(build_short_delivery_options()).await;
        let log_copy = cluster.back_up(&cluster.get_coordinator_directory());
        let mut transaction = owner.begin();
        transaction.execute_branches(build_puts(0..2, "k")).await.unwrap();
        transaction.execute(2, vec![xalog_client::operation::get("k")]).await.unwrap();
        let prepared = transaction.prepare().await.unwrap();
        for node in &mut cluster.nodes {
            node.stop().await;
        }
        let mut commit = tokio::spawn(prepared.commit());
        tokio::time::timeout(10 * SHORT_WAIT, &mut commit).await.expect_err("only the log has the commit");
        cluster.nodes[first_index].start().await;
        assert_eq!(commit.await.unwrap().unwrap(), Delivery::Pending);
        owner.close().await;
        log_copy.restore();

        for index in [1, 2 - first_index] {
            cluster.nodes[index].start().await;
        }
        cluster.open_coordinator().await;
        assert_eq!(cluster.list_presence("k").await, [true, true, false]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_stays_atomic_when_a_newer_log_returns() {
    let mut cluster = Cluster::start(2).await;
    let owner = cluster.open_coordinator().await;
    let xid = {
        let decided = prepare_puts(&owner, 0..2, "k").await.log_commit().await.unwrap();
        owner.close().await;
        decided.get_xid()
    };
    // A process with a copy of the log from before the commit has got this far with its presumed abort.
    cluster.nodes[0].decide(&xid, Decision::Rollback, None).await;
    cluster.nodes[0].stop().await;

    let second = cluster.open_without_waiting(build_options()).await;
    commit_puts(&second, [1], "other").await;
    assert_eq!(second.recover(3 * SHORT_WAIT).await.unresolved[0].decision, Some(Decision::Commit));
    cluster.nodes[0].start().await;
    assert_eq!(second.recover(TIMEOUT).await.conflicts.len(), 1);
    assert_eq!(cluster.list_presence("k").await, [false; 2]);
    second.close().await;
    assert_eq!(cluster.open_coordinator().await.recover(TIMEOUT).await.conflicts, []);
}
