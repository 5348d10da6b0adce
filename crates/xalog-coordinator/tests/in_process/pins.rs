//! Which store may answer at an endpoint, and how much of its history it must have.

use xalog_coordinator::*;
use xalog_proto::{BranchState::*, ErrorCode};

use crate::{
    cluster::*,
    proxy::{Flow, Proxy},
};

async fn try_booking(coordinator: &Coordinator, node_index: usize) -> Result<(), TransactionError> {
    coordinator.begin().execute_and_commit(build_puts([node_index], "probe")).await.map(drop)
}

async fn assert_refused(coordinator: &Coordinator, node_index: usize, expected_text: &str) {
    let error = try_booking(coordinator, node_index).await.unwrap_err();
    assert!(error.to_string().contains(expected_text), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn disk_that_lacks_a_one_phase_commit_is_refused() {
    let mut cluster = Cluster::start(1).await;
    let first = cluster.open_coordinator().await;
    let backup = cluster.copy_disk(0);
    first.begin().commit_one_phase(build_puts([0], "k").remove(0)).await.unwrap();
    first.close().await;
    drop(first);
    cluster.nodes[0].move_to_new_endpoint().await;
    cluster.nodes[0].replace_directory(backup).await;
    let second = cluster.open_without_waiting(build_options()).await;
    assert_eq!(try_booking(&second, 0).await.unwrap_err().get_code(), Some(ErrorCode::StaleStore));
    let error = second.begin().commit_one_phase(build_puts([0], "k").remove(0)).await.unwrap_err();
    assert!(error.is_rolled_back() && error.get_code() == Some(ErrorCode::StaleStore), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn endpoint_keeps_its_pin_when_its_store_is_reached_under_another_name() {
    let mut cluster = Cluster::start(1).await;
    cluster.open_coordinator().await.close().await;
    let alias = cluster.get_endpoints()[0].replace("127.0.0.1", "localhost");
    let resolver = cluster.open_at(&[alias], build_options()).await;
    assert!(resolver.recover(TIMEOUT).await.is_complete());
    resolver.close().await;
    let empty_directory = cluster.get_path("empty");
    cluster.nodes[0].replace_directory(empty_directory).await;
    assert_refused(&cluster.open_without_waiting(build_options()).await, 0, "the decision log has store")
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn previous_store_is_refused_after_a_repin() {
    let mut cluster = Cluster::start(1).await;
    cluster.open_coordinator().await.close().await;
    let new_directory = cluster.get_path("new");
    let previous_directory = cluster.nodes[0].replace_directory(new_directory).await;
    let options = CoordinatorOptions { repin_endpoints: true, ..build_options() };
    let repinned = cluster.open_without_waiting(options).await;
    try_booking(&repinned, 0).await.unwrap();
    repinned.close().await;
    cluster.nodes[0].replace_directory(previous_directory).await;
    assert_refused(&cluster.open_without_waiting(build_options()).await, 0, "the decision log has store")
        .await;
}

/// The copy answers at the endpoint of another store, or at a new one beside the original's.
#[tokio::test(flavor = "multi_thread")]
async fn copy_of_a_store_at_another_endpoint_receives_no_decision() {
    for is_endpoint_new in [false, true] {
        let mut cluster = Cluster::start(2).await;
        let endpoint_count = if is_endpoint_new { 1 } else { 2 };
        let first = cluster.open_at(&cluster.get_endpoints()[..endpoint_count], build_options()).await;
        let decided = prepare_puts(&first, [0], "k").await.log_commit().await.unwrap();
        assert!(first.recover(TIMEOUT).await.unreachable.is_empty());
        first.close().await;
        cluster.nodes[0].stop().await;
        let backup = cluster.copy_disk(0);
        cluster.nodes[1].replace_directory(backup).await;

        let second = cluster.open_without_waiting(build_options()).await;
        assert_refused(&second, 1, "the decision log has").await;
        second.recover(3 * SHORT_WAIT).await;
        cluster.nodes[0].start().await;
        wait_until(async || cluster.list_states(&decided.get_xid()).await.contains(&Committed)).await;
        assert_eq!(cluster.list_states(&decided.get_xid()).await, [Committed, Prepared]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_coordinator_uses_exchanged_disks_once_they_are_put_back() {
    let mut cluster = Cluster::start(2).await;
    cluster.open_coordinator().await.close().await;
    cluster.exchange_disks().await;
    let coordinator = cluster.open_without_waiting(build_options()).await;
    for node_index in 0..2 {
        assert_refused(&coordinator, node_index, "the decision log has store").await;
    }
    cluster.exchange_disks().await;
    for node_index in 0..2 {
        wait_until(async || try_booking(&coordinator, node_index).await.is_ok()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_old_disk_leaves_no_point_in_later_votes() {
    let mut cluster = Cluster::start(2).await;
    let backup = cluster.copy_disk(1);
    let first = cluster.open_coordinator().await;
    commit_puts(&first, 0..2, "after the backup").await;
    first.close().await;
    drop(first);
    let current_directory = cluster.nodes[1].replace_directory(backup.clone()).await;
    // The second start gives the old disk a higher incarnation than the current disk's next one.
    cluster.nodes[1].replace_directory(backup).await;
    let owner = cluster.open_without_waiting(build_options()).await;
    assert_refused(&owner, 1, "STALE_STORE").await;
    cluster.nodes[1].replace_directory(current_directory).await;
    assert!(owner.recover(TIMEOUT).await.is_complete());

    let (xid, _booking) = start_stalled_booking(&cluster, &owner, Flow::ResponsesHeld).await;
    let _survivor = open_survivor(&cluster).await;
    cluster.wait_for_states(&xid, &[Committed; 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn decision_log_of_which_only_the_manifest_is_left_is_refused() {
    let cluster = Cluster::start(1).await;
    cluster.open_coordinator().await.close().await;
    let directory = cluster.get_coordinator_directory();
    for entry in std::fs::read_dir(directory.join("decisions")).unwrap().map(Result::unwrap) {
        if entry.file_name() != xalog_log::MANIFEST_FILE_NAME {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    let error = Coordinator::open(&directory, &[], build_options()).await.err().expect("the log has opened");
    assert!(error.to_string().contains("file is missing"), "{error}");
}

/// The two proxies without a target stand for members that have been replaced.
#[tokio::test(flavor = "multi_thread")]
async fn pinned_store_is_found_at_a_minority_of_its_endpoints_addresses() {
    let cluster = Cluster::start(1).await;
    cluster.open_coordinator().await.close().await;
    let [second, third] = [Proxy::start().await, Proxy::start().await];
    let endpoints = [format!("{}+{}+{}", cluster.get_endpoints()[0], second.endpoint, third.endpoint)];
    for repin_endpoints in [false, true] {
        let coordinator =
            cluster.open_at(&endpoints, CoordinatorOptions { repin_endpoints, ..build_options() }).await;
        wait_until(async || try_booking(&coordinator, 0).await.is_ok()).await;
        coordinator.close().await;
    }
}
