//! Marked transactions, which are committed once every vote is durable.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use tokio::sync::RwLock;
use xalog_client::{Client, operation};
use xalog_coordinator::{
    one_sync::{ResponseResult, Transport},
    *,
};
use xalog_proto::{BranchState::*, Request, Xid};

use crate::{cluster::*, proxy::Flow};

/// On one thread, so that no commit is written between the caller's answer and `set_flow`.
#[tokio::test]
async fn reported_commit_that_no_node_has_received_survives_the_loss_of_the_decision_log() {
    let cluster = Cluster::start(2).await;
    let first = cluster.open_coordinator().await;
    let (decided, _) = first.begin().execute_and_decide(build_puts(0..2, "k")).await.unwrap();
    cluster.nodes.iter().for_each(|node| node.proxy.set_flow(Flow::RequestsHeld));
    first.close().await;
    std::fs::remove_dir_all(cluster.get_coordinator_directory()).unwrap();
    assert_eq!(cluster.list_states(&decided.get_xid()).await, [Prepared; 2]);

    let second = cluster
        .open_with(CoordinatorOptions { coordinator_id: Some(first.get_id()), ..build_options() })
        .await;
    assert_eq!(second.recover(TIMEOUT).await.committed_branch_count, 2);
    assert_eq!(cluster.list_presence("k").await, [true; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_that_nobody_awaits_is_visible_and_then_released() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_with(build_release_options()).await;
    let xid = coordinator.begin().execute_and_decide(build_puts(0..2, "k")).await.unwrap().0.get_xid();
    cluster.nodes[1].wait_for_release(&xid).await;
    assert_eq!(cluster.list_presence("k").await, [true; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_with_deferred_acknowledgements_is_visible_and_then_released() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_with(build_release_options()).await;
    let (xid, _) = coordinator.begin().execute_and_commit_in_background(build_puts(0..2, "k")).await.unwrap();
    assert_eq!(cluster.list_presence("k").await, [true; 2]);
    cluster.nodes[1].wait_for_release(&xid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survivor_resolves_only_one_sync_transactions_and_the_owner_agrees() {
    for (flow, expected_state) in [(Flow::ResponsesHeld, Committed), (Flow::RequestsHeld, RolledBack)] {
        let cluster = Cluster::start(2).await;
        let owner = cluster.open_coordinator().await;
        let two_phase = prepare_puts(&owner, 0..2, "two-phase").await;
        let (xid, booking) = start_stalled_booking(&cluster, &owner, flow).await;
        let _survivor = open_survivor(&cluster).await;
        cluster.wait_for_states(&xid, &[expected_state; 2]).await;
        assert_eq!(cluster.list_states(&two_phase.get_xid()).await, [Prepared; 2]);

        cluster.nodes[1].proxy.set_flow(Flow::Open);
        let result = booking.await.unwrap().map_err(|error| error.is_retryable());
        assert_eq!(result, if expected_state == Committed { Ok(Delivery::Complete) } else { Err(true) });
        owner.begin().execute_and_commit(build_puts(0..2, "k")).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn survivor_lets_a_slow_branch_finish() {
    let cluster = Cluster::start(2).await;
    let owner = cluster.open_coordinator().await;
    let lock_holder = prepare_puts(&owner, [1], "k").await;
    let mut transaction = owner.begin();
    transaction.set_lock_policy(LockPolicy::Parallel { lock_timeout: TIMEOUT });
    let xid = transaction.get_xid();
    let booking = tokio::spawn(transaction.execute_and_commit(build_puts(0..2, "k")));
    cluster.wait_for_states(&xid, &[Prepared, Active]).await;
    let _survivor = open_survivor(&cluster).await;
    tokio::time::sleep(3 * SHORT_WAIT).await;
    lock_holder.rollback().await.unwrap();
    booking.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_that_lost_a_vote_reports_the_commit_of_a_survivor_only_if_it_has_started_the_branch() {
    for is_started in [true, false] {
        let cluster = Cluster::start(2).await;
        let owner = cluster.open_coordinator().await;
        let mut transaction = owner.begin();
        let xid = transaction.get_xid();
        if is_started {
            transaction.execute(1, Vec::new()).await.unwrap();
        }
        cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
        let booking = tokio::spawn(transaction.execute_and_commit(build_puts(0..2, "k")));
        cluster.wait_for_states(&xid, &[Prepared; 2]).await;
        let _survivor = open_survivor(&cluster).await;
        cluster.wait_for_states(&xid, &[Committed; 2]).await;
        cluster.nodes[1].proxy.set_flow(Flow::Closed);
        match booking.await.unwrap() {
            Ok((delivery, _)) => assert_eq!((is_started, delivery), (true, Delivery::Complete)),
            Err(error) => {
                assert!(!is_started && error.is_outcome_unknown() && error.is_xid_committed(), "{error}")
            }
        }
        let report = owner.recover(TIMEOUT).await;
        assert!(report.is_complete() && report.conflicts.is_empty(), "{report:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retried_booking_that_gives_up_on_a_slow_node_too_late_reports_its_commit() {
    let cluster = Cluster::start(2).await;
    let owner = cluster.open_coordinator().await;
    cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
    let begin_first_attempt =
        async || owner.run_with_retries(async |transaction| Ok(transaction)).await.result.unwrap();
    let transaction = begin_first_attempt().await;
    let xid = transaction.get_xid();
    let mut booking = Box::pin(transaction.execute_and_commit(build_puts(0..2, "k")));
    // The owner sends its requests, and runs again only after the survivor has committed.
    assert!((&mut booking).now_or_never().is_none());
    let survivor = open_survivor(&cluster).await;
    cluster.wait_for_states(&xid, &[Committed; 2]).await;
    // It would commit `other_booking` too, before the owner finds node 1 unresponsive.
    survivor.close().await;
    let other_booking = begin_first_attempt().await.execute_and_commit(build_puts(0..2, "other"));
    let error = other_booking.await.unwrap_err();
    assert!(is_unresponsive_node(&error), "{error:?}");
    tokio::time::timeout(SHORT_WAIT, &mut booking).await.unwrap_err();
    cluster.nodes[1].proxy.set_flow(Flow::Open);
    assert!(booking.await.unwrap().1.iter().all(|results| results.len() == 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn survivor_that_cannot_reach_a_participant_lets_the_owner_roll_back() {
    let cluster = Cluster::start(2).await;
    let owner = cluster.open_coordinator().await;
    let (xid, booking) = start_stalled_booking(&cluster, &owner, Flow::ResponsesHeld).await;
    let options = CoordinatorOptions { takeover_timeout: Some(Duration::from_millis(1)), ..build_options() };
    let endpoints = cluster.get_endpoints();
    tokio::time::timeout(3 * SHORT_WAIT, resolver::watch_nodes(&endpoints[..1], &options, &|_, _| ()))
        .await
        .unwrap_err();
    cluster.nodes[1].proxy.set_target(None);
    assert!(booking.await.unwrap().unwrap_err().is_rolled_back());
    assert_eq!(cluster.list_states(&xid).await, [RolledBack, Prepared]);
}

#[tokio::test(flavor = "multi_thread")]
async fn read_only_vote_is_not_released_while_the_outcome_is_unknown() {
    let mut cluster = Cluster::start(2).await;
    let owner = cluster
        .open_with(CoordinatorOptions { delivery_timeout: SHORT_WAIT, ..build_release_options() })
        .await;
    let mut transaction = owner.begin();
    let xid = transaction.get_xid();
    transaction.execute(0, vec![operation::get("k")]).await.unwrap();
    transaction.execute(1, vec![operation::get("k")]).await.unwrap();
    cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
    let booking = tokio::spawn(transaction.commit());
    cluster.wait_for_states(&xid, &[ReadOnly; 2]).await;
    cluster.nodes[1].stop().await;
    assert!(booking.await.unwrap().unwrap_err().is_outcome_unknown());
    cluster.nodes[0].wait_for_release(&commit_puts(&owner, [0], "later").await).await;
    assert_eq!(cluster.nodes[0].get_state(&xid).await, Some(ReadOnly));

    cluster.nodes[1].start().await;
    cluster.nodes[0].wait_for_release(&xid).await;
}

/// Otherwise another transaction could write what this one has read, and read what it is about to write.
#[tokio::test(flavor = "multi_thread")]
async fn branch_that_only_read_keeps_its_locks_while_the_last_writes_are_unanswered() {
    let cluster = Cluster::start(2).await;
    let owner = cluster.open_coordinator().await;
    let mut transaction = owner.begin();
    let xid = transaction.get_xid();
    transaction.execute(0, vec![operation::get("k")]).await.unwrap();
    cluster.nodes[1].proxy.set_flow(Flow::RequestsHeld);
    let booking = tokio::spawn(transaction.execute_and_commit(build_puts([1], "k")));
    cluster.wait_for_states(&xid, &[Prepared, Unspecified]).await;
    cluster.nodes[1].proxy.set_flow(Flow::Open);
    booking.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn store_that_may_have_lost_a_vote_is_no_evidence() {
    for case in ["old", "restored", "retired"] {
        let mut cluster = Cluster::start(2).await;
        let first = cluster.open_coordinator().await;
        let backup = cluster.back_up(&cluster.nodes[1].directory);
        if case == "old" {
            commit_puts(&first, [1], "after the backup").await;
        }
        let (xid, _booking) = start_stalled_booking(&cluster, &first, Flow::ResponsesHeld).await;
        let store = cluster.nodes[1].get_store_key().await;
        first.close().await;
        cluster.nodes[1].stop().await;
        // No client that remembers the lost records may reach the node, because it would mark the store stale.
        cluster.nodes[1].move_to_new_endpoint().await;
        std::fs::remove_dir_all(cluster.get_coordinator_directory()).unwrap();
        backup.restore();
        if case == "restored" {
            xalog_replication::accept_data_loss(
                &xalog_platform::Environment::from_os(),
                &cluster.nodes[1].directory,
            )
            .unwrap();
        }
        cluster.nodes[1].start().await;

        let retired_stores = Vec::from_iter((case == "retired").then_some(store));
        let options =
            CoordinatorOptions { coordinator_id: Some(first.get_id()), retired_stores, ..build_options() };
        let second = cluster.open_without_waiting(options).await;
        wait_until(async || {
            let report = second.recover(3 * SHORT_WAIT).await;
            report.unreachable.len() == usize::from(case == "retired")
                && report.unresolved[0].pending_stores == [store]
        })
        .await;
        assert_eq!(cluster.list_states(&xid).await, [Prepared, Unspecified], "{case}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_with_the_previous_format_id_is_recovered_and_released() {
    let cluster = Cluster::start(1).await;
    let epoch = 1_700_000_000 * 1_000_000_000;
    cluster.create_log_of_earlier_release([7; 8], epoch).await;
    let first = cluster.open_coordinator().await;
    let xid: Xid = format!("2019650663:0x{}{epoch:016x}{:016x}:", first.get_id(), 7).parse().unwrap();
    first.close().await;
    cluster.nodes[0].prepare_put(&xid).await;
    let second = cluster.open_with(build_release_options()).await;
    assert_eq!(second.recover(TIMEOUT).await.rolled_back_branch_count, 1);
    cluster.nodes[0].wait_for_release(&xid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_watcher_reports_no_rollback_of_a_commit_that_is_released() {
    let cluster = Cluster::start(2).await;
    let owner = cluster.open_with(build_release_options()).await;
    let (xid, booking) = start_stalled_booking(&cluster, &owner, Flow::ResponsesHeld).await;
    let mut transport = PausedTransport::default();
    for client in cluster.nodes.iter().map(Node::create_client) {
        let store_id = client.get_store_info(Default::default()).await.unwrap().point.unwrap().store_id;
        transport.clients.insert(StoreKey::from_store_id(&store_id.try_into().unwrap()), client);
    }
    let pause_guard = transport.pause_lock.write().await;
    let report_decision = |_: &Xid, decision| assert_eq!(decision, Decision::Commit);
    let finish_booking = async {
        wait_until(async || transport.request_count.load(SeqCst) > 0).await;
        cluster.nodes[1].proxy.set_flow(Flow::Open);
        booking.await.unwrap().unwrap();
        join_all(cluster.nodes.iter().map(|node| node.wait_for_release(&xid))).await;
        drop(pause_guard);
        // Two probes, at least one conditional rollback, and two decisions.
        wait_until(async || transport.request_count.load(SeqCst) >= 5).await;
        tokio::time::sleep(3 * SHORT_WAIT).await;
    };
    tokio::select! {
        never = resolver::run_resolver(&transport, SHORT_WAIT, None, &report_decision) => match never {},
        () = finish_booking => {}
    }
}

/// Every request but `Recover` is counted, and waits for `pause_lock`.
#[derive(Default)]
struct PausedTransport {
    clients: BTreeMap<StoreKey, Client>,
    pause_lock: Arc<RwLock<()>>,
    request_count: AtomicUsize,
}

impl Transport for PausedTransport {
    fn list_stores(&self) -> Vec<StoreKey> {
        self.clients.keys().copied().collect()
    }

    fn send_request(&self, store: StoreKey, request: Request) -> Option<BoxFuture<'static, ResponseResult>> {
        let (client, pause_lock) = (self.clients[&store].clone(), self.pause_lock.clone());
        if matches!(request, Request::Recover(_)) {
            return Some(client.send_request(request).boxed());
        }
        self.request_count.fetch_add(1, SeqCst);
        Some(pause_lock.read_owned().then(move |_| client.send_request(request)).boxed())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commit_succeeds_although_the_response_with_its_only_read_only_vote_is_lost() {
    let cluster = Cluster::start(1).await;
    let (coordinator, node) = (cluster.open_coordinator().await, &cluster.nodes[0]);
    let mut transaction = begin_retried(&coordinator).await;
    let xid = transaction.get_xid();
    let branch = Branch { node_index: 0, operations: vec![operation::get("key")] };
    transaction.execute_branches(vec![branch]).await.unwrap();
    node.proxy.set_flow(Flow::ResponsesHeld);
    let lose_response = async {
        wait_until(async || node.get_state(&xid).await == Some(ReadOnly)).await;
        node.proxy.set_flow(Flow::Closed);
    };
    tokio::join!(transaction.commit(), lose_response).0.unwrap();
}
