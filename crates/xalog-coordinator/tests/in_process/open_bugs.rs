//! Expected failures: a reported commit is lost when the only durable record of it is rolled back unnoticed.
//! `journal/bugs/` has an entry for each.

use xalog_coordinator::Decision;
use xalog_proto::BranchState::*;

use crate::{cluster::*, proxy::Flow};

/// On one thread, so that no commit is written between the caller's answer and `set_flow`.
#[tokio::test]
#[should_panic(expected = "the reported commit is rolled back")]
async fn one_sync_commit_survives_a_disk_image_from_just_before_its_vote() {
    let mut cluster = Cluster::start(2).await;
    let owner = cluster.open_coordinator().await;
    let (image, log_copy) = (cluster.copy_disk(1), cluster.back_up(&cluster.get_coordinator_directory()));
    let (decided, _) = owner.begin().execute_and_decide(build_puts(0..2, "k")).await.unwrap();
    cluster.nodes.iter().for_each(|node| node.proxy.set_flow(Flow::RequestsHeld));
    owner.close().await;
    // The log of a coordinator that has crashed within `DELIVERY_RECORD_INTERVAL`.
    log_copy.restore();
    cluster.nodes[1].move_to_new_endpoint().await;
    cluster.nodes[1].replace_directory(image).await;

    cluster.open_coordinator().await;
    let state = cluster.nodes[0].get_state(&decided.get_xid()).await;
    assert_ne!(state, Some(RolledBack), "the reported commit is rolled back");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the reported commit is rolled back")]
async fn commit_that_is_only_logged_survives_a_copy_of_the_log_from_its_own_epoch() {
    let cluster = Cluster::start(2).await;
    let owner = cluster.open_coordinator().await;
    let log_copy = cluster.back_up(&cluster.get_coordinator_directory());
    let decided = prepare_puts(&owner, 0..2, "k").await.log_commit().await.unwrap();
    owner.close().await;
    log_copy.restore();

    cluster.open_coordinator().await;
    let state = cluster.nodes[0].get_state(&decided.get_xid()).await;
    assert_ne!(state, Some(RolledBack), "the reported commit is rolled back");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the transaction is split")]
async fn transaction_stays_atomic_when_a_disk_is_rolled_back_together_with_the_log() {
    let mut cluster = Cluster::start(2).await;
    let owner = cluster.open_with(build_release_options()).await;
    let prepared = prepare_puts(&owner, 0..2, "k").await;
    let (log_copy, xid) = (cluster.back_up(&cluster.get_coordinator_directory()), prepared.get_xid());
    let image = cluster.copy_disk(1);
    prepared.commit().await.unwrap();
    cluster.nodes[0].wait_for_release(&xid).await;
    owner.close().await;
    log_copy.restore();
    cluster.nodes[1].move_to_new_endpoint().await;
    cluster.nodes[1].replace_directory(image).await;

    let _second = cluster.open_coordinator().await;
    assert_ne!(cluster.nodes[1].get_state(&xid).await, Some(RolledBack), "the transaction is split");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the transaction is split")]
async fn transaction_stays_atomic_when_a_copy_of_the_log_runs_while_the_owner_is_paused() {
    let cluster = Cluster::start(2).await;
    let owner = cluster.open_coordinator().await;
    let decided = prepare_puts(&owner, 0..2, "k").await.log_commit().await.unwrap();
    // The other process has got this far with its presumed abort, and its fences have ended with it.
    cluster.nodes[0].decide(&decided.get_xid(), Decision::Rollback, None).await;

    decided.deliver().await.unwrap_err();
    assert_eq!(cluster.list_presence("k").await, [false; 2], "the transaction is split");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the transaction is split")]
async fn transaction_stays_atomic_when_a_newer_log_returns_while_a_participant_is_silent() {
    let cluster = Cluster::start(2).await;
    let owner = cluster.open_coordinator().await;
    let decided = prepare_puts(&owner, 0..2, "k").await.log_commit().await.unwrap();
    owner.close().await;
    cluster.nodes[0].decide(&decided.get_xid(), Decision::Rollback, None).await;
    cluster.nodes[0].proxy.set_target(None);

    let _second = cluster.open_without_waiting(build_short_delivery_options()).await;
    wait_until(async || cluster.count_in_doubt().await == 0).await;
    assert_eq!(cluster.list_presence("k").await, [false; 2], "the transaction is split");
}
