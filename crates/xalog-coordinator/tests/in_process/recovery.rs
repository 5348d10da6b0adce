use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use futures::future::join_all;
use xalog_client::operation;
use xalog_coordinator::*;
use xalog_proto::{BranchState::*, Xid};

use crate::{cluster::*, proxy::Flow};

#[tokio::test(flavor = "multi_thread")]
async fn restart_commits_logged_decisions_and_rolls_back_the_rest() {
    let cluster = Cluster::start(3).await;
    let first = cluster.open_coordinator().await;
    let undecided =
        join_all((0..500).map(async |index| prepare_puts(&first, 0..3, &format!("u{index}")).await)).await;
    let prepare_and_log =
        async |index| prepare_puts(&first, 1..3, &format!("d{index}")).await.log_commit().await.unwrap();
    let decided = join_all((0..300).map(prepare_and_log)).await;
    first.close().await;

    let second = cluster.open_coordinator().await;
    let report = second.recover(TIMEOUT).await;
    assert_eq!((report.committed_branch_count, report.rolled_back_branch_count), (600, 1500));
    assert_eq!((second.get_id(), cluster.count_in_doubt().await), (first.get_id(), 0));
    assert_eq!(cluster.list_states(&undecided[7].get_xid()).await, [RolledBack; 3]);
    assert_eq!(cluster.list_presence("d299").await, [false, true, true]);
    assert!(second.begin().get_xid().global_transaction_id > decided[299].get_xid().global_transaction_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_is_pending_while_a_node_is_down_and_delivered_when_it_returns() {
    let mut cluster = Cluster::start(3).await;
    let coordinator = cluster.open_with(build_short_delivery_options()).await;
    let prepared = prepare_puts(&coordinator, 0..2, "k").await;
    let xid = prepared.get_xid();
    cluster.nodes[1].stop().await;
    assert_eq!(prepared.commit().await.unwrap(), Delivery::Pending);
    commit_puts(&coordinator, [0, 2], "k").await;
    assert!(coordinator.begin().execute_and_commit(build_puts(0..2, "x")).await.unwrap_err().is_retryable());
    let report = coordinator.recover(SHORT_WAIT).await;
    assert_eq!((&report.unresolved[0].xid, report.unresolved[0].decision), (&xid, Some(Decision::Commit)));

    cluster.nodes[1].start().await;
    cluster.wait_for_states(&xid, &[Committed, Committed, Unspecified]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_returns_although_a_node_never_answers() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_with(build_short_delivery_options()).await;
    let prepared = prepare_puts(&coordinator, 0..2, "k").await;
    let xid = prepared.get_xid();
    cluster.nodes[1].proxy.set_flow(Flow::RequestsHeld);
    assert_eq!(prepared.commit().await.unwrap(), Delivery::Pending);
    cluster.nodes[1].proxy.set_flow(Flow::Closed);
    cluster.wait_for_states(&xid, &[Committed; 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reconnection_rolls_back_a_branch_whose_rollback_was_lost() {
    let mut cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let prepared = prepare_puts(&coordinator, 0..2, "k").await;
    let xid = prepared.get_xid();
    cluster.nodes[1].stop().await;
    assert_eq!(prepared.rollback().await.unwrap(), Delivery::Pending);
    cluster.nodes[1].start().await;
    cluster.wait_for_states(&xid, &[RolledBack; 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reconnection_alone_starts_a_scan() {
    let cluster = Cluster::start(1).await;
    let coordinator = cluster.open_coordinator().await;
    let xid = coordinator.begin().get_xid();
    cluster.nodes[0].prepare_put(&xid).await;
    cluster.nodes[0].proxy.set_flow(Flow::Closed);
    cluster.wait_for_states(&xid, &[RolledBack]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn periodic_scan_rolls_back_a_late_prepare() {
    let cluster = Cluster::start(1).await;
    let options = CoordinatorOptions { recovery_interval: Duration::from_millis(20), ..build_options() };
    let coordinator = cluster.open_with(options).await;
    let xid = coordinator.begin().get_xid();
    cluster.nodes[0].prepare_put(&xid).await;
    cluster.wait_for_states(&xid, &[RolledBack]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn periodic_scan_reaches_a_late_prepare_behind_several_pages_of_running_transactions() {
    let cluster = Cluster::start(1).await;
    let options = CoordinatorOptions { recovery_interval: Duration::from_millis(20), ..build_options() };
    let coordinator = cluster.open_with(options).await;
    let prepare_put = async |index| prepare_puts(&coordinator, 0..1, &format!("k{index}")).await;
    let prepared = join_all((0..600).map(prepare_put)).await;
    let xid = coordinator.begin().get_xid();
    cluster.nodes[0].prepare_put(&xid).await;
    cluster.wait_for_states(&xid, &[RolledBack]).await;
    assert_eq!(cluster.count_in_doubt().await, prepared.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_leaves_running_transactions_and_other_managers_alone() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let other = Coordinator::open(&cluster.get_path("other"), &cluster.get_endpoints(), build_options())
        .await
        .unwrap();
    let (held, others) = (prepare_puts(&coordinator, 0..2, "a").await, prepare_puts(&other, 0..2, "b").await);
    let stalled = prepare_puts(&coordinator, 0..2, "c").await;
    let stalled_xid = stalled.get_xid();
    stalled.leave_undecided();
    other.close().await;
    cluster.nodes[0].prepare_put(&"1:foreign:".parse::<Xid>().unwrap()).await;

    assert!(coordinator.recover(TIMEOUT).await.is_complete());
    assert_eq!(cluster.count_in_doubt().await, 7);
    assert!(coordinator.owns_xid(&stalled_xid) && !coordinator.owns_xid(&others.get_xid()));
    assert_eq!(held.commit().await.unwrap(), Delivery::Complete);
}

/// A recovery scan races with live prepares.
#[tokio::test(flavor = "multi_thread")]
async fn continuous_recovery_never_splits_or_aborts_a_live_booking() {
    let cluster = Cluster::start(3).await;
    let options = CoordinatorOptions {
        streams_per_node: 3,
        release_interval: Some(Duration::from_millis(1)),
        ..build_options()
    };
    let coordinator = cluster.open_with(options).await;
    let is_finished = AtomicBool::new(false);
    let scan_continuously = async {
        while !is_finished.load(Ordering::SeqCst) {
            assert_eq!(coordinator.recover(TIMEOUT).await.conflicts, []);
        }
    };
    let run_bookings = |worker: usize| {
        let coordinator = coordinator.clone();
        tokio::spawn(async move {
            for round in 0..100 {
                let operations = vec![operation::add(format!("k{worker}"), 1, None)];
                let branches = (0..3).map(|node_index| Branch { node_index, operations: operations.clone() });
                let mut transaction = coordinator.begin();
                transaction.set_lock_policy(LockPolicy::Parallel { lock_timeout: TIMEOUT });
                let (prepared, results) = transaction.execute_and_prepare(branches.collect()).await.unwrap();
                let expected = Some(i64::to_be_bytes(round - round / 5 + 1).to_vec());
                assert!(results.iter().all(|results| results[0].value == expected), "{results:?}");
                let delivery =
                    if round % 5 == 4 { prepared.rollback().await } else { prepared.commit().await };
                assert_eq!(delivery.unwrap(), Delivery::Complete);
            }
        })
    };
    let run_workers = async {
        let results = join_all((0..16).map(run_bookings)).await;
        is_finished.store(true, Ordering::SeqCst);
        results.into_iter().for_each(Result::unwrap);
    };
    tokio::join!(scan_continuously, run_workers);
    assert_eq!(cluster.count_in_doubt().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn participants_are_found_by_store_id_after_the_endpoint_list_changes() {
    let mut cluster = Cluster::start(3).await;
    let first = cluster.open_coordinator().await;
    let decided = prepare_puts(&first, 0..2, "k").await.log_commit().await.unwrap();
    first.close().await;

    let unlisted_endpoint = cluster.get_endpoints().remove(1);
    let endpoints = [2, 0].map(|index| cluster.get_endpoints().remove(index));
    let second = cluster.open_at(&endpoints, build_short_delivery_options()).await;
    cluster.wait_for_states(&decided.get_xid(), &[Committed, Prepared, Unspecified]).await;
    let report = second.recover(SHORT_WAIT).await;
    assert!(
        report.unreachable.iter().any(|node| node.endpoint.as_ref() == Some(&unlisted_endpoint)),
        "{report:?}"
    );
    second.close().await;

    cluster.nodes[1].move_to_new_endpoint().await;
    let _third = cluster.open_coordinator().await;
    assert_eq!(cluster.list_presence("k").await, [true, true, false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn compaction_bounds_the_log_and_keeps_undelivered_decisions() {
    let cluster = Cluster::start(2).await;
    let options = CoordinatorOptions { log_segment_size: 32 << 10, ..build_options() };
    let first = cluster.open_with(options.clone()).await;
    let decided = prepare_puts(&first, 0..2, "stalled").await.log_commit().await.unwrap();
    let list_segments = || {
        let names = std::fs::read_dir(cluster.get_coordinator_directory().join("decisions")).unwrap();
        let names = names.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names
            .filter_map(|name| xalog_log::SegmentId::from_file_name(&name))
            .map(|id| id.get_number())
            .collect::<Vec<_>>()
    };
    // Up to four files of removed segments wait to be reused.
    wait_until(async || {
        join_all((0..50).map(async |index| commit_puts(&first, 0..2, &format!("k{index}")).await)).await;
        tokio::time::sleep(Duration::from_millis(10)).await;
        let numbers = list_segments();
        numbers.iter().max() > Some(&20) && numbers.len() <= 10 && !numbers.contains(&0)
    })
    .await;
    first.close().await;

    let second = cluster.open_with(options).await;
    assert_eq!(second.get_id(), first.get_id());
    assert_eq!(cluster.list_states(&decided.get_xid()).await, [Committed; 2]);
    second.close().await;
    let logged_endpoints =
        Coordinator::list_logged_endpoints(&cluster.get_coordinator_directory(), &[]).await.unwrap();
    assert_eq!(logged_endpoints.unwrap().len(), 2);
}
