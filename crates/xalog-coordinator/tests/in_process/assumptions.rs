//! What happens outside the assumptions of `docs/guarantees.md`: the only durable record of a commit is rolled back
//! unnoticed.

use xalog_proto::BranchState::*;

use crate::{cluster::*, proxy::Flow};

/// On one thread, so that no commit is written between the caller's answer and `set_flow`.
#[tokio::test]
async fn disk_image_from_just_before_a_vote_rolls_back_a_one_sync_commit_on_every_node() {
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
    assert_eq!(state, Some(RolledBack));
    assert_eq!(cluster.list_presence("k").await, [false; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn disk_that_is_rolled_back_together_with_the_log_loses_only_its_own_branch() {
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
    assert_eq!(cluster.list_presence("k").await, [true, false]);
}
