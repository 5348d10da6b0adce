//! An old copy of the decision log must keep the outcomes of every run that it lacks.

use xalog_coordinator::*;
use xalog_proto::{BranchState::Committed, Xid};

use crate::cluster::*;

fn encode_global_id(coordinator_id: &[u8], epoch: u64, sequence: u64) -> Vec<u8> {
    [coordinator_id, &epoch.to_be_bytes(), &sequence.to_be_bytes()].concat()
}

/// A participant that the log does not know may still need the commit of `xid`.
async fn assert_commit_is_kept(cluster: &Cluster, xid: &Xid) {
    let coordinator = cluster.open_with(build_release_options()).await;
    cluster.nodes[0].wait_for_release(&commit_puts(&coordinator, [0], "later").await).await;
    assert_eq!(cluster.nodes[0].get_state(xid).await, Some(Committed), "the commit was released");
    coordinator.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_keeps_the_outcomes_of_a_run_without_release_interval() {
    let cluster = Cluster::start(1).await;
    cluster.open_coordinator().await.close().await;
    let backup = cluster.back_up(&cluster.get_coordinator_directory());
    let lost = cluster.open_with(CoordinatorOptions { release_interval: None, ..build_options() }).await;
    let xid = commit_puts(&lost, [0], "k").await;
    lost.close().await;
    backup.restore();
    assert_commit_is_kept(&cluster, &xid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_of_an_earlier_release_keeps_the_outcomes_of_every_run_that_it_has_not_recorded() {
    for (format_id, logged_epoch) in [(i32::from_be_bytes(*b"xalg"), 1000), (FORMAT_ID, (1 << 63) + 1000)] {
        let cluster = Cluster::start(1).await;
        let id = [7; 8];
        cluster.create_log_of_earlier_release(id, logged_epoch).await;
        let xids = [logged_epoch - 100, logged_epoch, logged_epoch + 100].map(|epoch| Xid {
            format_id,
            global_transaction_id: encode_global_id(&id, epoch, 0),
            branch_qualifier: Vec::new(),
        });
        for xid in &xids {
            cluster.nodes[0].prepare_put(xid).await;
            cluster.nodes[0].decide(xid, Decision::Commit, None).await;
        }
        assert_commit_is_kept(&cluster, &xids[2]).await;
        cluster.nodes[0].wait_for_release(&xids[1]).await;
        assert_commit_is_kept(&cluster, &xids[0]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_keeps_the_outcomes_of_a_run_with_a_replacement_log() {
    let cluster = Cluster::start(1).await;
    let first = cluster.open_coordinator().await;
    first.close().await;
    let backup = cluster.back_up(&cluster.get_coordinator_directory());
    std::fs::remove_dir_all(cluster.get_coordinator_directory()).unwrap();
    let options = CoordinatorOptions {
        coordinator_id: Some(first.get_id()),
        release_interval: None,
        ..build_options()
    };
    let replacement = cluster.open_with(options).await;
    let xid = commit_puts(&replacement, [0], "k").await;
    replacement.close().await;
    backup.restore();
    assert_commit_is_kept(&cluster, &xid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_log_keeps_the_outcomes_of_a_lost_run_after_a_run_with_a_slow_clock() {
    let cluster = Cluster::start(1).await;
    cluster.open_coordinator().await.close().await;
    let slow = cluster.open_coordinator().await;
    let global_id = slow.begin().get_xid().global_transaction_id;
    slow.close().await;
    let (id, slow_epoch) = (&global_id[..8], u64::from_be_bytes(global_id[8..16].try_into().unwrap()));
    // The test cannot set the clock, so it gives the lost run an epoch after this one.
    let global_transaction_id = encode_global_id(id, slow_epoch + 100, 0);
    let xid = Xid { format_id: FORMAT_ID, global_transaction_id, branch_qualifier: Vec::new() };
    cluster.nodes[0].prepare_put(&xid).await;
    cluster.nodes[0].decide(&xid, Decision::Commit, None).await;
    assert_commit_is_kept(&cluster, &xid).await;
}

/// An open bug: see `journal/bugs/old-log-releases-without-unpinned-node.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the commit was released")]
async fn old_log_keeps_the_outcomes_of_a_run_whose_unanswered_endpoint_is_omitted() {
    let mut cluster = Cluster::start(2).await;
    cluster.nodes[1].stop().await;
    let owner = cluster.open_without_waiting(build_options()).await;
    commit_puts(&owner, [0], "first").await;
    let backup = cluster.back_up(&cluster.get_coordinator_directory());
    cluster.nodes[1].start().await;
    assert!(owner.recover(TIMEOUT).await.is_complete());
    let decided = prepare_puts(&owner, 0..2, "k").await.log_commit().await.unwrap();
    owner.close().await;
    cluster.nodes[0].decide(&decided.get_xid(), Decision::Commit, None).await;
    backup.restore();

    let second = cluster.open_at(&cluster.get_endpoints()[..1], build_release_options()).await;
    second.recover(TIMEOUT).await;
    assert_eq!(
        cluster.nodes[0].get_state(&decided.get_xid()).await,
        Some(Committed),
        "the commit was released"
    );
}
