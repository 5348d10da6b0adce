use xalog_coordinator::*;
use xalog_proto::{BranchState::*, ForgetRequest};

use crate::cluster::*;

const REASON: Option<&str> = Some("stuck for an hour");

async fn apply_decision(
    prepared: PreparedTransaction,
    decision: Decision,
) -> Result<Delivery, TransactionError> {
    if decision == Decision::Commit { prepared.commit().await } else { prepared.rollback().await }
}

#[tokio::test(flavor = "multi_thread")]
async fn matching_heuristic_decision_is_forgotten() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    for decision in [Decision::Commit, Decision::Rollback] {
        let prepared = prepare_puts(&coordinator, 0..2, "k").await;
        cluster.nodes[1].decide(&prepared.get_xid(), decision, REASON).await;
        assert_eq!(apply_decision(prepared, decision).await.unwrap(), Delivery::Complete);
        wait_until(async || cluster.nodes[1].count_heuristics().await == 0).await;
    }
    let report = coordinator.recover(TIMEOUT).await;
    assert_eq!((report.forgotten_heuristic_count, report.conflicts), (2, vec![]));
}

#[tokio::test(flavor = "multi_thread")]
async fn contrary_heuristic_decision_is_reported_in_every_epoch_until_forgotten() {
    for (decision, heuristic, branch_state) in [
        (Decision::Commit, Decision::Rollback, RolledBack),
        (Decision::Rollback, Decision::Commit, Committed),
    ] {
        let cluster = Cluster::start(2).await;
        let first = cluster.open_with(build_release_options()).await;
        let prepared = prepare_puts(&first, 0..2, "k").await;
        let xid = prepared.get_xid();
        cluster.nodes[1].decide(&xid, heuristic, REASON).await;
        let Err(TransactionError::Conflict(conflicts)) = apply_decision(prepared, decision).await else {
            panic!("the conflict was not returned");
        };
        let (store, endpoint) = (conflicts[0].store, cluster.get_endpoints().remove(1));
        let expected =
            OutcomeConflict { xid: xid.clone(), store, endpoint, decision, branch_state, is_heuristic: true };
        assert_eq!(conflicts, [expected]);
        cluster.nodes[1].wait_for_release(&commit_puts(&first, 0..2, "later").await).await;
        first.close().await;

        let second = cluster.open_with(build_release_options()).await;
        assert_eq!(second.recover(TIMEOUT).await.conflicts, conflicts);
        assert_eq!(cluster.nodes[1].count_heuristics().await, 1);
        cluster.nodes[1].create_client().forget(ForgetRequest { xid: Some(xid.clone()) }).await.unwrap();
        second.recover(TIMEOUT).await;
        cluster.nodes[1].wait_for_release(&xid).await;
        second.close().await;
        assert_eq!(cluster.open_coordinator().await.recover(TIMEOUT).await.conflicts, []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn heuristic_commit_of_a_dropped_transaction_is_reported() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let prepared = prepare_puts(&coordinator, 0..2, "k").await;
    let xid = prepared.get_xid();
    cluster.nodes[0].decide(&xid, Decision::Commit, REASON).await;
    drop(prepared);
    assert_eq!(coordinator.recover(TIMEOUT).await.conflicts[0].xid, xid);
}

#[tokio::test(flavor = "multi_thread")]
async fn contradiction_that_the_operator_already_forgot_is_still_returned() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let prepared = prepare_puts(&coordinator, 0..2, "k").await;
    cluster.nodes[0].decide(&prepared.get_xid(), Decision::Rollback, None).await;
    let error = prepared.commit().await.unwrap_err();
    assert!(error.to_string().contains("is commit, but its branch") && !error.is_rolled_back(), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn undecided_transaction_follows_the_operator_if_that_keeps_it_atomic() {
    let cluster = Cluster::start(2).await;
    let first = cluster.open_coordinator().await;
    let (committed, rolled_back) =
        (prepare_puts(&first, 0..2, "a").await, prepare_puts(&first, 0..2, "b").await);
    first.close().await;
    cluster.nodes[0].decide(&committed.get_xid(), Decision::Commit, REASON).await;
    cluster.nodes[0].decide(&rolled_back.get_xid(), Decision::Rollback, REASON).await;
    let report = cluster.open_coordinator().await.recover(TIMEOUT).await;
    assert_eq!((report.forgotten_heuristic_count, report.conflicts), (2, vec![]));
    assert_eq!(cluster.list_states(&committed.get_xid()).await, [Committed; 2]);
    assert_eq!(cluster.list_states(&rolled_back.get_xid()).await, [RolledBack; 2]);
}
