//! Recovery and takeover decide a branch only on proof, and otherwise leave it in doubt.

use std::path::PathBuf;

use xalog_client::AdminClient;
use xalog_coordinator::{assessment::assess_transaction, *};
use xalog_platform::{Environment, simulated_scheduler::SimulatedScheduler};
use xalog_proto::{BranchState::*, ForgetRequest, Xid};

use crate::{cluster::*, proxy::Flow};

async fn forget_branch(node: &Node, xid: &Xid) {
    node.create_client().forget(ForgetRequest { xid: Some(xid.clone()) }).await.unwrap();
}

/// Returns the XIDs that recovery leaves unresolved, once every node is scanned and nothing else is left to do.
async fn list_unresolved_xids(coordinator: &Coordinator) -> Vec<Xid> {
    let report = coordinator.recover(TIMEOUT).await;
    assert!(report.unreachable.is_empty() && report.conflicts.is_empty(), "{report:?}");
    report.unresolved.into_iter().map(|transaction| transaction.xid).collect()
}

/// Takes the simulated clock to the year 1995.
const UNSET_CLOCK_OFFSET_MS: i64 = -1_000_000_000_000;

fn accept_loss_with_clock_offset(data_directory: &std::path::Path, offset_ms: i64) {
    // The seed determines the timeline's ID.
    let scheduler = SimulatedScheduler::new(offset_ms as u64);
    scheduler.adjust_unix_time(offset_ms);
    xalog_replication::accept_data_loss(&Environment { scheduler, ..Environment::from_os() }, data_directory)
        .unwrap();
}

fn build_lost_log_options(cluster: &Cluster, previous: &Coordinator) -> CoordinatorOptions {
    std::fs::remove_dir_all(cluster.get_coordinator_directory()).unwrap();
    CoordinatorOptions { coordinator_id: Some(previous.get_id()), ..build_release_options() }
}

#[tokio::test(flavor = "multi_thread")]
async fn released_commit_stays_in_doubt_on_a_restored_store_until_an_operator_decides_it() {
    for has_participant_list in [false, true] {
        let mut cluster = Cluster::start(2).await;
        let first = cluster.open_with(build_release_options()).await;
        let (xid, backup);
        if has_participant_list {
            let booking;
            (xid, booking) = start_stalled_booking(&cluster, &first, Flow::ResponsesHeld).await;
            backup = cluster.copy_disk(1);
            cluster.nodes[1].proxy.set_flow(Flow::Open);
            booking.await.unwrap().unwrap();
        } else {
            let prepared = prepare_puts(&first, 0..2, "k").await;
            (xid, backup) = (prepared.get_xid(), cluster.copy_disk(1));
            prepared.commit().await.unwrap();
        }
        cluster.nodes[0].wait_for_release(&xid).await;
        first.close().await;
        xalog_replication::accept_data_loss(&Environment::from_os(), &backup).unwrap();
        cluster.nodes[1].replace_directory(backup).await;

        let _survivor = open_survivor(&cluster).await;
        let accepted_loss_stores = vec![cluster.nodes[1].get_store_key().await];
        let options = CoordinatorOptions { accepted_loss_stores, ..build_release_options() };
        let second = cluster.open_without_waiting(options).await;
        assert_eq!(
            list_unresolved_xids(&second).await,
            std::slice::from_ref(&xid),
            "has_participant_list {has_participant_list}"
        );
        tokio::time::sleep(3 * SHORT_WAIT).await;
        assert_eq!(cluster.nodes[1].get_state(&xid).await, Some(Prepared));
        if has_participant_list {
            let is_named = |node: &UnreachableNode| node.reason.contains("STALE_STORE");
            wait_until(async || second.recover(TIMEOUT).await.refusing.iter().any(is_named)).await;
        }

        cluster.nodes[1].decide(&xid, Decision::Commit, Some("the other store has the row")).await;
        forget_branch(&cluster.nodes[1], &xid).await;
        cluster.nodes[1].wait_for_release(&xid).await;
        assert_eq!(list_unresolved_xids(&second).await, []);
        assert_eq!(cluster.list_presence("k").await, [true; 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn release_still_proves_the_rollback_of_a_vote_from_after_an_accepted_loss() {
    let mut cluster = Cluster::start(2).await;
    let backup = cluster.copy_disk(1);
    xalog_replication::accept_data_loss(&Environment::from_os(), &backup).unwrap();
    cluster.nodes[1].replace_directory(backup).await;
    let first = cluster.open_with(build_release_options()).await;
    let prepared = prepare_puts(&first, 0..2, "k").await;
    let xid = prepared.get_xid();
    cluster.nodes[1].stop().await;
    drop(prepared);
    cluster.nodes[0].wait_for_release(&xid).await;
    first.close().await;
    cluster.nodes[1].start().await;
    assert_eq!(cluster.open_coordinator().await.recover(TIMEOUT).await.rolled_back_branch_count, 1);
}

/// The log that recovery uses is lost, or from before the coordinator first used node 1.
#[tokio::test(flavor = "multi_thread")]
async fn recovery_that_omits_a_participant_keeps_the_outcomes_of_epochs_that_its_log_lacks() {
    for is_log_lost in [true, false] {
        let mut cluster = Cluster::start(2).await;
        let first_endpoint = &cluster.get_endpoints()[..1];
        let first = cluster.open_at(first_endpoint, build_options()).await;
        commit_puts(&first, [0], "other").await;
        first.close().await;
        let backup = cluster.back_up(&cluster.get_coordinator_directory());
        let second = cluster.open_with(build_release_options()).await;
        let decided = prepare_puts(&second, 0..2, "k").await.log_commit().await.unwrap();
        second.close().await;
        cluster.nodes[0].decide(&decided.get_xid(), Decision::Commit, None).await;
        cluster.nodes[1].stop().await;
        backup.restore();
        let options =
            if is_log_lost { build_lost_log_options(&cluster, &first) } else { build_release_options() };

        for _ in 0..2 {
            let third = cluster.open_at(first_endpoint, options.clone()).await;
            assert_eq!(list_unresolved_xids(&third).await, []);
            cluster.nodes[0].wait_for_release(&commit_puts(&third, [0], "other").await).await;
            third.close().await;
        }
        cluster.nodes[1].start().await;
        cluster.open_coordinator().await;
        assert_eq!(cluster.list_presence("k").await, [true; 2], "is_log_lost {is_log_lost}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn log_remembers_an_endpoint_that_has_not_answered() {
    let mut cluster = Cluster::start(2).await;
    cluster.nodes[1].stop().await;
    let coordinator = cluster.open_without_waiting(build_options()).await;
    commit_puts(&coordinator, [0], "k").await;
    coordinator.close().await;
    let logged_endpoints =
        Coordinator::list_logged_endpoints(&cluster.get_coordinator_directory(), &[]).await;
    let mut expected = cluster.get_endpoints();
    expected.sort();
    assert_eq!(logged_endpoints.unwrap(), Some(expected));
}

/// The log is lost, or from before the transaction's epoch.
#[tokio::test(flavor = "multi_thread")]
async fn pending_commit_that_no_node_has_received_is_not_rolled_back_by_a_log_that_lacks_its_epoch() {
    for is_log_lost in [true, false] {
        let cluster = Cluster::start(2).await;
        cluster.open_coordinator().await.close().await;
        let backup = cluster.back_up(&cluster.get_coordinator_directory());
        let first = cluster.open_coordinator().await;
        let decided = prepare_puts(&first, 0..2, "k").await.log_commit().await.unwrap();
        let xid = decided.get_xid();
        first.close().await;
        assert!(decided.deliver().await.unwrap_err().is_outcome_unknown());
        backup.restore();
        let options = if is_log_lost { build_lost_log_options(&cluster, &first) } else { build_options() };

        let second = cluster.open_without_waiting(options.clone()).await;
        assert_eq!(
            list_unresolved_xids(&second).await,
            std::slice::from_ref(&xid),
            "is_log_lost {is_log_lost}"
        );
        second.close().await;
        let third = cluster.open_without_waiting(options).await;
        assert_eq!(list_unresolved_xids(&third).await, std::slice::from_ref(&xid));
        cluster.nodes[0].decide(&xid, Decision::Commit, Some("the customer has a receipt")).await;
        wait_until(async || cluster.count_in_doubt().await == 0).await;
        assert_eq!(cluster.list_presence("k").await, [true; 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn forgotten_heuristic_rollback_is_no_proof_against_a_commit_on_a_node_that_is_down() {
    let mut cluster = Cluster::start(3).await;
    let first = cluster.open_coordinator().await;
    let backup = cluster.back_up(&cluster.get_coordinator_directory());
    let decided = prepare_puts(&first, 0..3, "k").await.log_commit().await.unwrap();
    let xid = decided.get_xid();
    first.close().await;
    backup.restore();
    cluster.nodes[0].decide(&xid, Decision::Commit, None).await;
    cluster.nodes[0].stop().await;
    cluster.nodes[1].decide(&xid, Decision::Rollback, Some("stuck")).await;
    forget_branch(&cluster.nodes[1], &xid).await;

    let second = cluster.open_without_waiting(build_options()).await;
    let has_one_missing_answer = |transaction: &UnresolvedTransaction| transaction.pending_stores.len() == 1;
    wait_until(async || second.recover(SHORT_WAIT).await.unresolved.iter().any(has_one_missing_answer)).await;
    cluster.nodes[0].start().await;
    second.recover(TIMEOUT).await;
    assert_eq!(cluster.list_presence("k").await, [true, false, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lookup_knows_that_a_vote_precedes_a_loss_that_was_accepted_with_a_clock_that_is_behind() {
    let mut cluster = Cluster::start(1).await;
    let xid: Xid = "1:foreign:".parse().unwrap();
    cluster.nodes[0].prepare_put(&xid).await;
    let backup = cluster.copy_disk(0);
    accept_loss_with_clock_offset(&backup, UNSET_CLOCK_OFFSET_MS);
    cluster.nodes[0].replace_directory(backup).await;

    let client = AdminClient::new(&cluster.get_endpoints()[0], Default::default()).unwrap();
    let response = client.get_transaction(xid.clone()).await.unwrap();
    assert_eq!(assess_transaction(&xid, &[("node", Some(&response))]).decision, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_asks_neither_of_two_endpoints_that_serve_one_store() {
    let mut cluster = Cluster::start(3).await;
    let owner = cluster.open_at(&cluster.get_endpoints()[..2], build_options()).await;
    assert!(owner.recover(TIMEOUT).await.is_complete());
    let copy_without_vote = cluster.copy_disk(1);
    cluster.nodes[2].replace_directory(copy_without_vote).await;
    cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
    let transaction = owner.begin();
    let xid = transaction.get_xid();
    let _booking = tokio::spawn(transaction.execute_and_commit(build_puts(0..2, "k")));
    cluster.wait_for_states(&xid, &[Prepared, Prepared, Unspecified]).await;

    let options = CoordinatorOptions { takeover_timeout: Some(SHORT_WAIT), ..build_options() };
    let endpoints: Vec<_> = cluster.get_endpoints().into_iter().rev().collect();
    let watcher = resolver::watch_nodes(&endpoints, &options, &|_, _| ());
    tokio::time::timeout(10 * SHORT_WAIT, watcher).await.unwrap_err();
    assert_eq!(cluster.list_states(&xid).await, [Prepared, Prepared, Unspecified]);
}

async fn assert_old_client_does_not_undo_loss(cluster: &mut Cluster, backup: PathBuf, clock_offset_ms: i64) {
    for _ in 0..2 {
        cluster.nodes[0].stop().await;
        cluster.nodes[0].start().await;
    }
    let known_point =
        cluster.nodes[0].create_client().get_store_info(Default::default()).await.unwrap().point;
    accept_loss_with_clock_offset(&backup, clock_offset_ms);
    cluster.nodes[0].replace_directory(backup).await;

    let request = xalog_proto::GetStoreInfoRequest { known_point, ..Default::default() };
    cluster.nodes[0].create_client().get_store_info(request).await.unwrap_err();
    assert_eq!(cluster.nodes[0].create_client().read_value("k").await.expect("the store is stale"), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn old_client_does_not_undo_a_loss_that_was_accepted_with_an_unset_clock() {
    let mut cluster = Cluster::start(1).await;
    let backup = cluster.copy_disk(0);
    assert_old_client_does_not_undo_loss(&mut cluster, backup, UNSET_CLOCK_OFFSET_MS).await;
}

/// Restores one backup with a slow clock, and again `second_restore_delay_ms` after the loss that it has accepted.
async fn restore_twice_after_accepted_loss(second_restore_delay_ms: i64) {
    let mut cluster = Cluster::start(1).await;
    let backup = cluster.copy_disk(0);
    accept_loss_with_clock_offset(&backup, 0);
    cluster.nodes[0].replace_directory(backup).await;
    for (backup, clock_offset_ms) in
        [(cluster.copy_disk(0), -3_600_000), (cluster.copy_disk(0), second_restore_delay_ms)]
    {
        assert_old_client_does_not_undo_loss(&mut cluster, backup, clock_offset_ms).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_client_does_not_undo_a_loss_that_was_accepted_with_a_clock_behind_an_earlier_loss() {
    restore_twice_after_accepted_loss(7_200_000).await;
}

/// A counter that is ahead of a correct clock would put the second restore's history above the third's.
#[tokio::test(flavor = "multi_thread")]
async fn old_client_does_not_undo_the_restore_of_an_older_backup_soon_after_two_accepted_losses() {
    let mut cluster = Cluster::start(1).await;
    let oldest_backup = cluster.copy_disk(0);
    for clock_offset_ms in [0, 600_000] {
        let backup = cluster.copy_disk(0);
        assert_old_client_does_not_undo_loss(&mut cluster, backup, clock_offset_ms).await;
    }
    assert_old_client_does_not_undo_loss(&mut cluster, oldest_backup, 1_200_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_client_does_not_undo_a_loss_that_was_accepted_after_one_with_a_fast_clock() {
    let mut cluster = Cluster::start(1).await;
    for clock_offset_ms in [86_400_000, 0] {
        let backup = cluster.copy_disk(0);
        assert_old_client_does_not_undo_loss(&mut cluster, backup, clock_offset_ms).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_client_does_not_undo_a_loss_that_was_accepted_soon_after_one_with_a_slow_clock() {
    restore_twice_after_accepted_loss(600_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_that_a_retired_store_may_have_is_not_reported_as_discarded() {
    let mut cluster = Cluster::start(2).await;
    let first = cluster.open_coordinator().await;
    let backup = cluster.copy_disk(0);
    let xid = prepare_puts(&first, 0..2, "k").await.log_commit().await.unwrap().get_xid();
    first.close().await;
    cluster.nodes[1].decide(&xid, Decision::Commit, None).await;
    xalog_replication::accept_data_loss(&Environment::from_os(), &backup).unwrap();
    cluster.nodes[0].replace_directory(backup).await;

    let options = CoordinatorOptions {
        accepted_loss_stores: vec![cluster.nodes[0].get_store_key().await],
        retired_stores: vec![cluster.nodes[1].get_store_key().await],
        ..build_options()
    };
    let report = cluster.open_at(&cluster.get_endpoints()[..1], options).await.recover(TIMEOUT).await;
    assert!(report.is_complete() && report.discarded_xids.is_empty(), "{report:?}");
    assert_eq!(Vec::from_iter(report.conflicts.iter().map(|conflict| &conflict.xid)), [&xid]);
}
