//! What happens outside the assumptions of `docs/guarantees.md`: the only durable record of a commit is rolled back
//! unnoticed.

use xalog_proto::{BranchState::*, CommitRequest, ForgetRequest, Xid};

use crate::{cluster::*, proxy::Flow};

/// On one thread, so that no commit is written between the caller's answer and `set_flow`.
async fn revert_disk_to_just_before_a_vote() -> (Option<xalog_proto::BranchState>, Vec<bool>) {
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
    (state, cluster.list_presence("k").await)
}

#[tokio::test]
async fn disk_image_from_just_before_a_vote_rolls_back_a_one_sync_commit_on_every_node() {
    assert_eq!(revert_disk_to_just_before_a_vote().await, (Some(RolledBack), vec![false; 2]));
}

/// An open bug: see `journal/bugs/reverted-single-disk-rolls-back-commit.md`.
#[tokio::test]
#[should_panic(expected = "a reported commit is rolled back")]
async fn reported_commit_is_not_rolled_back_beside_a_reverted_disk() {
    assert_ne!(
        revert_disk_to_just_before_a_vote().await.0,
        Some(RolledBack),
        "a reported commit is rolled back"
    );
}

/// The copies have a branch in doubt on node 1. Its transaction then commits on both nodes, and is released.
async fn revert_disk_with_a_vote_together_with_the_log(has_participant_list: bool) -> (Cluster, Xid) {
    let mut cluster = Cluster::start(2).await;
    let owner = cluster.open_with(build_release_options()).await;
    // Its release follows a record in the log, which the copy thus has.
    let earlier = prepare_puts(&owner, 0..2, "earlier").await;
    let earlier_xid = earlier.get_xid();
    earlier.commit().await.unwrap();
    cluster.nodes[0].wait_for_release(&earlier_xid).await;
    let log_copy = cluster.back_up(&cluster.get_coordinator_directory());
    let (xid, image);
    if has_participant_list {
        let (decided, _) = owner.begin().execute_and_decide(build_puts(0..2, "k")).await.unwrap();
        cluster.nodes[1].proxy.set_flow(Flow::RequestsHeld);
        (xid, image) = (decided.get_xid(), cluster.copy_disk(1));
        cluster.nodes[1].proxy.set_flow(Flow::Open);
        decided.deliver().await.unwrap();
    } else {
        let prepared = prepare_puts(&owner, 0..2, "k").await;
        (xid, image) = (prepared.get_xid(), cluster.copy_disk(1));
        prepared.commit().await.unwrap();
    }
    cluster.nodes[0].wait_for_release(&xid).await;
    owner.close().await;
    log_copy.restore();
    cluster.nodes[1].move_to_new_endpoint().await;
    cluster.nodes[1].replace_directory(image).await;
    (cluster, xid)
}

/// On one thread, so that no commit is written between the caller's answer and `copy_disk`.
#[tokio::test]
async fn release_that_the_log_lacks_does_not_roll_back_the_vote_of_a_reverted_disk() {
    for has_participant_list in [false, true] {
        let (cluster, xid) = revert_disk_with_a_vote_together_with_the_log(has_participant_list).await;
        let second = cluster.open_without_waiting(build_options()).await;
        let report = second.recover(TIMEOUT).await;
        assert_eq!(
            cluster.nodes[1].get_state(&xid).await,
            Some(Prepared),
            "has_participant_list={has_participant_list}"
        );
        assert!(report.unresolved[0].is_unprovable, "{report:?}");

        let client = cluster.nodes[1].create_client();
        let (xid, heuristic_reason) = (Some(xid), Some("test".into()));
        client
            .commit(CommitRequest { xid: xid.clone(), heuristic_reason, ..Default::default() })
            .await
            .unwrap();
        client.forget(ForgetRequest { xid }).await.unwrap();
        wait_until(async || second.recover(TIMEOUT).await.is_complete()).await;
        assert_eq!(cluster.list_presence("k").await, [true; 2]);
    }
}

/// Returns whether each store has the row of a transaction that has committed on both after the copies.
async fn revert_disk_together_with_the_log() -> Vec<bool> {
    let mut cluster = Cluster::start(2).await;
    let owner = cluster.open_with(build_release_options()).await;
    let (log_copy, image) = (cluster.back_up(&cluster.get_coordinator_directory()), cluster.copy_disk(1));
    commit_puts(&owner, 0..2, "k").await;
    owner.close().await;
    log_copy.restore();
    cluster.nodes[1].move_to_new_endpoint().await;
    cluster.nodes[1].replace_directory(image).await;

    let _second = cluster.open_coordinator().await;
    cluster.list_presence("k").await
}

#[tokio::test(flavor = "multi_thread")]
async fn disk_that_is_rolled_back_together_with_the_log_loses_only_its_own_branch() {
    assert_eq!(revert_disk_together_with_the_log().await, [true, false]);
}

/// An open bug: see `journal/bugs/disk-reverted-with-coordinator-log.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the transaction is split")]
async fn transaction_stays_atomic_if_a_disk_is_rolled_back_together_with_the_log() {
    assert_eq!(revert_disk_together_with_the_log().await, [true; 2], "the transaction is split");
}
