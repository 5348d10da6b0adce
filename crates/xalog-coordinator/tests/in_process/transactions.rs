use std::{
    pin::pin,
    sync::OnceLock,
    time::{Duration, Instant},
};

use futures::poll;
use xalog_client::operation;
use xalog_coordinator::*;
use xalog_proto::{BranchState::*, ErrorCode};

use crate::{cluster::*, proxy::Flow};

#[tokio::test(flavor = "multi_thread")]
async fn one_shot_commit_applies_every_branch_and_returns_results_in_call_order() {
    let cluster = Cluster::start(3).await;
    let coordinator = cluster.open_with(CoordinatorOptions { streams_per_node: 2, ..build_options() }).await;
    let lock_timeout = TIMEOUT;
    for (round, policy) in
        [(1i64, LockPolicy::Parallel { lock_timeout }), (2, LockPolicy::Ordered { lock_timeout })]
    {
        let mut transaction = coordinator.begin();
        transaction.set_lock_policy(policy);
        let xid = transaction.get_xid();
        let branches = [2, 0, 1].map(|node_index| Branch {
            node_index,
            operations: vec![operation::add("k", node_index as i64, None)],
        });
        let (delivery, results) = transaction.execute_and_commit(branches.into()).await.unwrap();
        assert_eq!(delivery, Delivery::Complete);
        let values: Vec<_> = results.iter().map(|results| results[0].value.clone().unwrap()).collect();
        assert_eq!(values, [2, 0, 1].map(|delta| (round * delta).to_be_bytes()));
        assert_eq!(cluster.list_states(&xid).await, [Committed; 3]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn interactive_transaction_reads_its_writes_and_commits_its_reader_too() {
    let cluster = Cluster::start(3).await;
    let coordinator = cluster.open_coordinator().await;
    let mut transaction = coordinator.begin();
    let xid = transaction.get_xid();
    transaction.execute_branches(build_puts(0..2, "k")).await.unwrap();
    assert_eq!(transaction.execute(2, vec![operation::get("k")]).await.unwrap()[0].value, None);
    assert_eq!(transaction.execute(0, vec![operation::get("k")]).await.unwrap()[0].value, Some(VALUE.into()));
    assert_eq!(transaction.commit().await.unwrap(), Delivery::Complete);
    assert_eq!(cluster.list_states(&xid).await, [Committed; 3]);
    assert_eq!(coordinator.read(1, vec![operation::get("k")]).await.unwrap()[0].value, Some(VALUE.into()));
    assert_eq!(coordinator.begin().commit().await.unwrap(), Delivery::Complete);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_shot_call_also_prepares_branches_that_started_earlier() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let mut transaction = coordinator.begin();
    transaction.execute(0, vec![operation::get("k")]).await.unwrap();
    let (prepared, _) = transaction.execute_and_prepare(build_puts(1..2, "k")).await.unwrap();
    assert_eq!(cluster.list_states(&prepared.get_xid()).await, [Prepared; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_condition_rolls_back_every_branch_and_is_not_retried() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let mut xid = Default::default();
    let Retried { result, retry_count } = coordinator
        .run_with_retries(|transaction| {
            xid = transaction.get_xid();
            let mut branches = build_puts(0..2, "k");
            branches[1].operations.push(operation::add("slots", -1, Some(0)));
            transaction.execute_and_commit(branches)
        })
        .await;
    let error = result.unwrap_err();
    assert_eq!(
        (error.get_code(), error.is_rolled_back(), retry_count),
        (Some(ErrorCode::ConditionFailed), true, 0)
    );
    cluster.wait_for_states(&xid, &[RolledBack; 2]).await;
    assert_eq!(cluster.list_presence("k").await, [false; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn updates_and_ranged_gets_share_a_row_and_a_failure_names_its_field() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let encode_row = |slot_count: i64| [&slot_count.to_be_bytes()[..], b"open"].concat();
    let build_branches = |operations: &[xalog_proto::Operation]| {
        (0..2).map(|node_index| Branch { node_index, operations: operations.into() }).collect::<Vec<_>>()
    };
    let build_update = |delta| {
        operation::update(
            "k",
            [operation::check_field(8, "open"), operation::add_to_field(0, delta, Some(0), None)],
        )
    };
    coordinator
        .begin()
        .execute_and_commit(build_branches(&[operation::put("k", encode_row(10))]))
        .await
        .unwrap();

    // The undecided transaction holds no key of the coordinator's queues, for which the others would wait.
    let booking = [operation::get_ranges("k", [(8, 4)]), build_update(-3)];
    let (prepared, results) =
        coordinator.begin().execute_and_prepare(build_branches(&booking)).await.unwrap();
    assert_eq!(results[1][0].value, Some("open".into()));
    let Retried { result, retry_count } = coordinator
        .run_with_retries(|transaction| transaction.execute_and_commit(build_branches(&booking)))
        .await;
    assert_eq!((result.unwrap().0, retry_count), (Delivery::Complete, 0));
    prepared.commit().await.unwrap();
    assert_eq!(coordinator.read(1, vec![operation::get("k")]).await.unwrap()[0].value, Some(encode_row(4)));

    // The coordinator sends "k" before "z".
    let mut branches = build_branches(&[operation::put("z", "")]);
    branches[1].operations.push(build_update(-5));
    let error = coordinator.begin().execute_and_commit(branches).await.unwrap_err();
    let expected = xalog_client::FailedCondition { key: b"k", operation_index: 1, field_index: Some(1) };
    assert_eq!(error.get_failed_condition(), Some((1, expected)));
}

/// Node 0 answers `LOCK_CONFLICT` at once, and node 1 answers `CONDITION_FAILED` when its responses flow again.
async fn start_conflict_before_failed_condition() -> (Cluster, Coordinator, Vec<Branch>) {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    coordinator.begin().execute_and_commit(build_puts(0..2, "first")).await.unwrap();
    prepare_puts(&coordinator, [0], "k").await.leave_undecided();
    cluster.nodes[1].proxy.set_flow(Flow::ResponsesHeld);
    let mut branches = build_puts(0..2, "k");
    branches[1].operations.push(operation::add("slots", -1, Some(0)));
    (cluster, coordinator, branches)
}

const NO_WAIT_POLICY: LockPolicy = LockPolicy::Parallel { lock_timeout: Duration::ZERO };

#[tokio::test(flavor = "multi_thread")]
async fn failed_condition_is_reported_after_another_nodes_lock_conflict() {
    // The failure detector needs four checks at intervals of 50 ms.
    const MIN_DETECTION_TIME: Duration = Duration::from_millis(150);
    for is_polled_between_responses in [false, true] {
        let (cluster, coordinator, branches) = start_conflict_before_failed_condition().await;
        let (start_time, xid) = (Instant::now(), OnceLock::new());
        let mut booking = pin!(coordinator.run_with_retries(|mut transaction| {
            xid.set(transaction.get_xid()).expect("there is one attempt");
            transaction.set_lock_policy(NO_WAIT_POLICY);
            transaction.execute_and_commit(branches.clone())
        }));
        assert!(poll!(&mut booking).is_pending());
        cluster.wait_for_states(xid.get().unwrap(), &[RolledBack; 2]).await;
        coordinator.read(0, vec![operation::get("first")]).await.unwrap();
        if is_polled_between_responses && start_time.elapsed() < MIN_DETECTION_TIME / 2 {
            assert!(poll!(&mut booking).is_pending());
        }
        cluster.nodes[1].proxy.set_flow(Flow::Open);
        coordinator.read(1, vec![operation::get("first")]).await.unwrap();

        let error = booking.await.result.unwrap_err();
        let TransactionError::Node { node_index: 1, source } = &error else { panic!("{error}") };
        assert_eq!(source.get_node_error().unwrap().operation_index, Some(1));
        assert_eq!((error.get_code(), error.is_retryable()), (Some(ErrorCode::ConditionFailed), false));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lock_conflict_does_not_await_the_condition_of_an_unresponsive_node() {
    let (_cluster, coordinator, branches) = start_conflict_before_failed_condition().await;
    let mut transaction = coordinator.begin();
    transaction.set_lock_policy(NO_WAIT_POLICY);
    let error = transaction.execute_and_commit(branches).await.unwrap_err();
    assert_eq!((error.get_code(), error.is_retryable()), (Some(ErrorCode::LockConflict), true));
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_cannot_commit_after_a_failed_call() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let mut transaction = coordinator.begin();
    transaction.execute_branches(build_puts(0..1, "k")).await.unwrap();
    transaction.execute(1, vec![operation::check("k", Some(vec![1]))]).await.unwrap_err();
    assert!(matches!(transaction.commit().await, Err(TransactionError::InvalidUse(_))));
    assert_eq!(cluster.list_presence("k").await, [false; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_arguments_name_the_cause() {
    let cluster = Cluster::start(2).await;
    let directory = cluster.get_coordinator_directory();
    for (endpoints, streams_per_node, expected) in [
        (vec!["no-port".to_owned()], 1, "HOST:PORT"),
        (vec![cluster.get_endpoints().remove(0); 2], 1, "listed twice"),
        (vec![], 0, "streams_per_node"),
    ] {
        let options = CoordinatorOptions { streams_per_node, ..build_options() };
        let error = Coordinator::open(&directory, &endpoints, options).await.err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
    let coordinator = cluster.open_coordinator().await;
    assert!(
        Coordinator::open(&directory, &[], build_options())
            .await
            .err()
            .unwrap()
            .to_string()
            .contains("in use")
    );
    for (branches, expected) in [(build_puts([2], "k"), "out of range"), (build_puts([1, 1], "k"), "twice")] {
        let error = coordinator.begin().execute_and_commit(branches).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    let mut transaction = coordinator.begin();
    transaction.execute_branches(build_puts([0], "k")).await.unwrap();
    let error = transaction.commit_one_phase(build_puts([1], "k").remove(0)).await.unwrap_err();
    assert!(error.to_string().contains("not atomic"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn future_dropped_at_any_poll_leaves_an_atomic_outcome_and_no_locks() {
    let cluster = Cluster::start(3).await;
    let coordinator = cluster.open_coordinator().await;
    let mut outcomes = std::collections::BTreeSet::new();
    for round in 0..120 {
        let (key, is_interactive, poll_limit) = (format!("k{round}"), round % 2 == 0, round / 2 % 15);
        let mut transaction = coordinator.begin();
        let mut future = Box::pin(async {
            if is_interactive {
                transaction.execute_branches(build_puts(0..3, &key)).await?;
                transaction.commit().await
            } else {
                Ok(transaction.execute_and_commit(build_puts(0..3, &key)).await?.0)
            }
        });
        let mut poll_count = 0;
        std::future::poll_fn(|context| {
            let is_ready = future.as_mut().poll(context).is_ready();
            poll_count += 1;
            if is_ready || poll_count > poll_limit {
                std::task::Poll::Ready(())
            } else {
                std::task::Poll::Pending
            }
        })
        .await;
        drop(future);
        // Waits for the same keys in the coordinator and on the nodes.
        let read_keys = coordinator.run_with_retries(|transaction| {
            let operations = vec![operation::get_for_update(key.clone())];
            transaction.execute_and_commit(
                (0..3).map(|node_index| Branch { node_index, operations: operations.clone() }).collect(),
            )
        });
        let presence: Vec<bool> =
            read_keys.await.result.unwrap().1.iter().map(|results| results[0].value.is_some()).collect();
        assert_eq!(presence, [presence[0]; 3], "round {round}");
        outcomes.insert(presence[0]);
    }
    assert_eq!(outcomes.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn dropped_transaction_is_rolled_back_before_its_decision_and_committed_after_it() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let mut active = coordinator.begin();
    active.execute_branches(build_puts(0..2, "a")).await.unwrap();
    let prepared = prepare_puts(&coordinator, 0..2, "b").await;
    let decided = prepare_puts(&coordinator, 0..2, "c").await.log_commit().await.unwrap();
    let expectations =
        [(active.get_xid(), RolledBack), (prepared.get_xid(), RolledBack), (decided.get_xid(), Committed)];
    drop((active, prepared, decided));
    for (xid, state) in expectations {
        cluster.wait_for_states(&xid, &[state; 2]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_one_phase_response_is_settled_by_asking_the_node() {
    let cluster = Cluster::start(1).await;
    let coordinator = cluster.open_coordinator().await;
    for (flow, key, expected_state) in
        [(Flow::ResponsesHeld, "a", Committed), (Flow::RequestsHeld, "b", RolledBack)]
    {
        assert!(coordinator.recover(TIMEOUT).await.is_complete());
        let mut transaction = coordinator.begin();
        transaction.execute(0, Vec::new()).await.unwrap();
        cluster.nodes[0].proxy.set_flow(flow);
        let xid = transaction.get_xid();
        let cut_connection = async {
            let state_before_cut = if flow == Flow::ResponsesHeld { Committed } else { Active };
            tokio::time::sleep(Duration::from_millis(20)).await;
            cluster.wait_for_states(&xid, &[state_before_cut]).await;
            cluster.nodes[0].proxy.set_flow(Flow::Closed);
        };
        let (result, ()) =
            tokio::join!(transaction.commit_one_phase(build_puts([0], key).remove(0)), cut_connection);
        assert_eq!(
            result.map_err(|error| error.is_rolled_back()).err(),
            (expected_state == RolledBack).then_some(true)
        );
        assert_eq!(cluster.list_states(&xid).await, [expected_state]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_phase_commit_is_rolled_back_if_the_start_of_its_branch_is_unanswered() {
    for (flow, state_before_cut) in [(Flow::ResponsesHeld, Active), (Flow::RequestsHeld, Unspecified)] {
        let cluster = Cluster::start(1).await;
        let coordinator = cluster.open_coordinator().await;
        assert!(coordinator.recover(TIMEOUT).await.is_complete());
        cluster.nodes[0].proxy.set_flow(flow);
        let transaction = coordinator.begin();
        let xid = transaction.get_xid();
        let cut_connection = async {
            tokio::time::sleep(SHORT_WAIT).await;
            cluster.wait_for_states(&xid, &[state_before_cut]).await;
            cluster.nodes[0].proxy.set_flow(Flow::Closed);
        };
        let (result, ()) =
            tokio::join!(transaction.commit_one_phase(build_puts([0], "k").remove(0)), cut_connection);
        let error = result.unwrap_err();
        assert!(error.is_rolled_back() && error.is_retryable(), "{error}");
        wait_until(async || cluster.list_states(&xid).await != [Active]).await;
        assert_eq!(cluster.list_presence("k").await, [false]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn closed_coordinator_decides_nothing() {
    let cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    let prepared = prepare_puts(&coordinator, 0..2, "k").await;
    let xid = prepared.get_xid();
    coordinator.close().await;
    assert!(matches!(prepared.commit().await, Err(TransactionError::Closed)));
    assert!(matches!(coordinator.begin().commit().await, Err(TransactionError::Closed)));
    assert_eq!(cluster.list_states(&xid).await, [Prepared; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_on_a_node_that_is_down_sends_nothing_to_its_other_nodes() {
    let mut cluster = Cluster::start(2).await;
    let coordinator = cluster.open_coordinator().await;
    cluster.nodes[1].stop().await;
    wait_until(async || {
        let result = coordinator.read(1, Vec::new()).await;
        matches!(
            result,
            Err(TransactionError::Node { source: xalog_client::ClientError::NotSent { .. }, .. })
        )
    })
    .await;

    let transaction = coordinator.begin();
    let xid = transaction.get_xid();
    let error = transaction.execute_and_commit(build_puts([0, 1], "k")).await.unwrap_err();
    assert!(error.is_retryable() && matches!(error, TransactionError::Node { node_index: 1, .. }), "{error}");
    // This follows any request of the failed transaction on the same stream.
    coordinator.begin().execute_and_commit(build_puts([0], "k")).await.unwrap();
    assert_eq!(cluster.nodes[0].get_state(&xid).await, Some(Unspecified));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transaction_without_votes_frees_its_locks_after_close() {
    let cluster = Cluster::start(1).await;
    let coordinator = cluster.open_coordinator().await;
    let mut transaction = coordinator.begin();
    transaction.set_branch_timeout(2 * TIMEOUT);
    let xid = transaction.get_xid();
    transaction.execute_branches(build_puts([0], "key")).await.unwrap();
    coordinator.close().await;
    drop(transaction);
    cluster.wait_for_states(&xid, &[xalog_proto::BranchState::RolledBack]).await;
}
