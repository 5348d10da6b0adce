//! An old copy of the decision log must keep the outcomes of every run that it lacks.

use xalog_coordinator::*;
use xalog_proto::{BranchState::Committed, ReleaseOutcomesRequest, Xid};

use crate::cluster::*;

fn encode_global_id(coordinator_id: &[u8], epoch: u64, sequence: u64) -> Vec<u8> {
    [coordinator_id, &epoch.to_be_bytes(), &sequence.to_be_bytes()].concat()
}

/// A participant that the log does not know may still need the commit of `xid`.
async fn assert_commit_is_kept(cluster: &Cluster, xid: &Xid) {
    let coordinator = cluster.open_with(build_release_options()).await;
    cluster.nodes[0].wait_for_release(&commit_puts(&coordinator, [0], "later").await).await;
    assert_eq!(cluster.nodes[0].get_state(xid).await, Some(Committed), "the commit was released");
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
async fn old_log_keeps_the_outcomes_of_a_run_that_found_only_the_end_mark() {
    let cluster = Cluster::start(1).await;
    cluster.open_coordinator().await.close().await;
    let backup = cluster.back_up(&cluster.get_coordinator_directory());
    let interrupted = cluster.open_at(&[], build_options()).await;
    let global_id = interrupted.begin().get_xid().global_transaction_id;
    interrupted.close().await;
    let (id, epoch) = (&global_id[..8], u64::from_be_bytes(global_id[8..16].try_into().unwrap()));
    let end_mark = ReleaseOutcomesRequest {
        format_id: FORMAT_ID,
        start_id: encode_global_id(id, epoch - 1, u64::MAX),
        end_id: encode_global_id(id, epoch, 0),
    };
    cluster.nodes[0].create_client().release_outcomes(end_mark).await.unwrap();
    // Its timer does not fire, and only `recover` releases earlier epochs without it.
    let options = CoordinatorOptions { release_interval: Some(100 * TIMEOUT), ..build_options() };
    let lost = cluster.open_without_waiting(options).await;
    let xid = commit_puts(&lost, [0], "k").await;
    lost.close().await;
    backup.restore();
    assert_commit_is_kept(&cluster, &xid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_of_format_version_2_keeps_the_outcomes_of_a_later_run_of_that_version() {
    let cluster = Cluster::start(1).await;
    let (id, logged_epoch) = ([7; 8], (1 << 63) + 1);
    cluster.create_log_of_earlier_release(id, logged_epoch).await;
    let global_transaction_id = encode_global_id(&id, logged_epoch + 100, 0);
    let xid = Xid { format_id: FORMAT_ID, global_transaction_id, branch_qualifier: Vec::new() };
    cluster.nodes[0].prepare_put(&xid).await;
    cluster.nodes[0].decide(&xid, Decision::Commit, None).await;
    assert_commit_is_kept(&cluster, &xid).await;
}

/// Known bug: a new log has no gap, so its runs leave no mark that the lost log's backup reads.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the commit was released")]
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

/// Known bug: a run with a slow clock divides the gap, and the lost run has not marked its second part.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the commit was released")]
async fn old_log_keeps_the_outcomes_of_a_lost_run_after_a_run_with_a_slow_clock() {
    let cluster = Cluster::start(1).await;
    let run_epoch = async || {
        let coordinator = cluster.open_coordinator().await;
        let global_id = coordinator.begin().get_xid().global_transaction_id;
        coordinator.close().await;
        (global_id[..8].to_vec(), u64::from_be_bytes(global_id[8..16].try_into().unwrap()))
    };
    let (id, logged_epoch) = run_epoch().await;
    let start_mark = ReleaseOutcomesRequest {
        format_id: FORMAT_ID,
        start_id: encode_global_id(&id, logged_epoch + 1, 0),
        end_id: encode_global_id(&id, logged_epoch + 1, 1),
    };
    cluster.nodes[0].create_client().release_outcomes(start_mark).await.unwrap();
    // The test cannot set the clock, so it gives the lost run an epoch after this one.
    let global_transaction_id = encode_global_id(&id, run_epoch().await.1 + 100, 0);
    let xid = Xid { format_id: FORMAT_ID, global_transaction_id, branch_qualifier: Vec::new() };
    cluster.nodes[0].prepare_put(&xid).await;
    cluster.nodes[0].decide(&xid, Decision::Commit, None).await;
    assert_commit_is_kept(&cluster, &xid).await;
}
