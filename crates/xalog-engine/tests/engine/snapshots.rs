//! The leases and budgets of snapshots, and each rule for a branch in doubt.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xalog_engine::{
    EngineOptions,
    records::{Decision, LogRecord, Outcome},
};
use xalog_log::RecordBuffer;
use xalog_proto::{
    Completion::{Commit, Prepare},
    ErrorCode::*,
    operation::Kind,
    *,
};

use crate::support::*;

pub async fn call_node(node: &TestNode, request: Request) -> Result<Response, Error> {
    match node.engine.handle_durably(request, &"test".into()).await.unwrap() {
        Response::Error(error) => Err(error),
        response => Ok(response),
    }
}

async fn start_snapshot(
    node: &TestNode,
    request: CreateSnapshotRequest,
) -> Result<CreateSnapshotResponse, Error> {
    let Response::CreateSnapshot(response) = call_node(node, Request::CreateSnapshot(request)).await? else {
        panic!("wrong response type")
    };
    Ok(response)
}

pub async fn create_snapshot(node: &TestNode) -> u64 {
    start_snapshot(node, Default::default()).await.unwrap().snapshot_id
}

async fn advance_snapshot(node: &TestNode, messages: &[Vec<u8>]) -> Result<Vec<u8>, Error> {
    let request = Request::AdvanceSnapshot(AdvanceSnapshotRequest { messages: messages.into() });
    let Response::AdvanceSnapshot(response) = call_node(node, request).await? else {
        panic!("wrong response type")
    };
    Ok(response.message)
}

async fn advance_all(nodes: &[TestNode], messages: &[Vec<u8>]) -> Result<Vec<Vec<u8>>, Error> {
    join_all(nodes.iter().map(|node| advance_snapshot(node, messages))).await.into_iter().collect()
}

/// Returns the snapshot IDs and the messages.
async fn start_fleet_snapshot(nodes: &[TestNode]) -> Result<(Vec<u64>, Vec<Vec<u8>>), Error> {
    let request = CreateSnapshotRequest { store_count: nodes.len() as u32, ..Default::default() };
    let responses = join_all(nodes.iter().map(|node| start_snapshot(node, request.clone()))).await;
    responses
        .into_iter()
        .map(|result| result.map(|response| (response.snapshot_id, response.message)))
        .collect()
}

pub async fn create_fleet_snapshot(nodes: &[TestNode]) -> Vec<u64> {
    let (snapshot_ids, mut messages) = start_fleet_snapshot(nodes).await.unwrap();
    while !messages[0].is_empty() {
        messages = advance_all(nodes, &messages).await.unwrap();
    }
    snapshot_ids
}

fn get_in_snapshot(snapshot_id: u64, key: &str) -> Operation {
    Operation { kind: Some(Kind::Get(Get { key: key.into(), snapshot_id, ..Get::default() })) }
}

/// How the snapshot treats the write of a branch that has created `key`.
pub async fn get_visibility(node: &TestNode, snapshot_id: u64, key: &str) -> &'static str {
    match node.read(get_in_snapshot(snapshot_id, key)).await {
        Ok(OperationResult { value: Some(_), has_undecided_write: false, .. }) => "shown",
        Ok(OperationResult { value: None, has_undecided_write: false, .. }) => "hidden",
        Ok(OperationResult { value: None, .. }) => "flagged",
        Err(error) if error.code() == LockConflict && error.retryable && error.blocking_xid.is_some() => {
            "refused"
        }
        result => panic!("key {key} got {result:?}"),
    }
}

pub fn create_fleet(options: EngineOptions) -> [TestNode; 2] {
    [1, 2].map(|seed| TestNode::create_with_seed(options.clone(), seed))
}

fn to_one_sync_xid(name: &str) -> Option<Xid> {
    to_xid(name).map(|xid| Xid { format_id: COORDINATOR_FORMAT_ID, ..xid })
}

/// The transaction's participants are all of `nodes`. Its branch writes the key `name`.
async fn prepare_one_sync_branch(nodes: &[TestNode], node_index: usize, name: &str) {
    let voters = nodes.iter().map(|node| Voter {
        store: StoreKey::from_store_id(&node.engine.get_store_id().0),
        incarnation: node.engine.get_status().incarnation,
        synced_position: node.engine.get_durable_sequence(),
    });
    let request = ExecuteRequest {
        xid: to_one_sync_xid(name),
        operations: vec![put(name, "")],
        completion: Prepare.into(),
        coordinator_context: encode_participant_list(voters),
        ..Default::default()
    };
    nodes[node_index].execute(request).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_sibling_commit_in_the_cut_shows_a_branch_with_its_increments_unless_it_is_heuristic() {
    let nodes = create_fleet(get_small_options());
    for node in &nodes {
        for (name, delta) in [("committed", 1), ("heuristic", 10), ("undecided", 100)] {
            node.start(name, vec![put(name, ""), increment("total", delta)], Prepare).await.unwrap();
        }
        node.start("load", vec![increment("total", 1000)], Commit).await.unwrap();
    }
    nodes[1].commit("committed").await.unwrap();
    let request = CommitRequest {
        xid: to_xid("heuristic"),
        heuristic_reason: Some("reason".into()),
        ..Default::default()
    };
    call_node(&nodes[1], Request::Commit(request)).await.unwrap();
    let snapshot_id = create_fleet_snapshot(&nodes).await[0];
    nodes[0].commit("undecided").await.unwrap();
    for (key, expected) in
        [("committed", "shown"), ("heuristic", "flagged"), ("undecided", "flagged"), ("other", "hidden")]
    {
        assert_eq!(get_visibility(&nodes[0], snapshot_id, key).await, expected, "{key}");
    }
    let result = nodes[0].read(get_in_snapshot(snapshot_id, "total")).await.unwrap();
    assert_eq!((result.value, result.has_undecided_write), (Some(1001i64.to_be_bytes().into()), true));
}

#[tokio::test(start_paused = true)]
async fn a_one_sync_branch_follows_its_decision_only_if_every_vote_is_in_the_cut() {
    let nodes = create_fleet(get_small_options());
    for (node_index, name) in
        [(0, "committed"), (1, "committed"), (0, "withdrawn"), (1, "withdrawn"), (0, "late")]
    {
        prepare_one_sync_branch(&nodes, node_index, name).await;
    }
    let (node, snapshot_id) = (&nodes[0], create_fleet_snapshot(&nodes).await[0]);
    assert_eq!(get_visibility(node, snapshot_id, "withdrawn").await, "refused");
    assert_eq!(get_visibility(node, create_snapshot(node).await, "late").await, "refused");

    prepare_one_sync_branch(&nodes, 1, "late").await;
    let read =
        ReadRequest { operations: vec![get_in_snapshot(snapshot_id, "committed")], lock_timeout_ms: None };
    let (result, ()) = tokio::join!(call_node(node, Request::Read(read)), async {
        sleep(Duration::from_millis(500)).await;
        for name in ["committed", "late"] {
            call_node(
                node,
                Request::Commit(CommitRequest { xid: to_one_sync_xid(name), ..Default::default() }),
            )
            .await
            .unwrap();
        }
    });
    result.unwrap();
    node.send_rollback(RollbackRequest { xid: to_one_sync_xid("withdrawn"), ..Default::default() })
        .await
        .unwrap();
    for (key, expected) in [("committed", "shown"), ("withdrawn", "hidden"), ("late", "hidden")] {
        assert_eq!(get_visibility(node, snapshot_id, key).await, expected, "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_branch_is_refused_if_a_sibling_may_have_released_or_expired_its_commit() {
    let retention = Duration::from_secs(60);
    let nodes = create_fleet(EngineOptions { outcome_retention: Some(retention), ..get_small_options() });
    for name in ["expired", "released"] {
        for node in &nodes {
            node.start(name, vec![put(name, "")], Prepare).await.unwrap();
        }
        nodes[1].commit(name).await.unwrap();
    }
    nodes[1].release("r", "s").await.unwrap();
    nodes[1].engine.write_checkpoint().await.unwrap();
    let snapshot_id = create_fleet_snapshot(&nodes).await[0];
    assert_eq!(get_visibility(&nodes[0], snapshot_id, "released").await, "refused");
    assert_eq!(get_visibility(&nodes[0], snapshot_id, "expired").await, "shown");

    nodes[0].start("old", vec![put("old", "")], Prepare).await.unwrap();
    sleep(2 * retention).await;
    assert_eq!(get_visibility(&nodes[0], create_fleet_snapshot(&nodes).await[0], "old").await, "refused");
    assert_eq!(get_visibility(&nodes[0], create_snapshot(&nodes[0]).await, "old").await, "refused");
}

#[tokio::test(start_paused = true)]
async fn exact_prefix_refuses_only_a_snapshot_with_an_undecided_write_under_it() {
    let node = TestNode::create(get_small_options());
    node.start("stalled", vec![put("invoice/7", "")], Prepare).await.unwrap();
    let build_request =
        |prefix: &str| CreateSnapshotRequest { exact_prefix: Some(prefix.into()), ..Default::default() };
    let error = start_snapshot(&node, build_request("invoice/")).await.unwrap_err();
    assert_eq!((error.code(), error.blocking_xid), (LockConflict, to_xid("stalled")));
    assert_eq!(node.engine.get_status().snapshot_count, 0);
    start_snapshot(&node, build_request("shipment/")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn abandoned_holds_delay_a_commit_briefly_and_take_a_tenth_of_the_time() {
    let (nodes, start_time) = (create_fleet(get_small_options()), Instant::now());
    let mut hold_count = 0;
    while start_time.elapsed() < Duration::from_secs(20) {
        let Ok((_, messages)) =
            start_fleet_snapshot(&nodes).await.inspect_err(|error| assert_eq!(error.code(), Overloaded))
        else {
            sleep(Duration::from_millis(10)).await;
            continue;
        };
        let (messages, hold_time) = (advance_all(&nodes, &messages).await.unwrap(), Instant::now());
        nodes[0].start(&hold_count.to_string(), vec![put("key", "")], Commit).await.unwrap();
        assert!((200..210).contains(&hold_time.elapsed().as_millis()), "{:?}", hold_time.elapsed());
        assert_eq!(get_code(advance_all(&nodes, &messages).await), Overloaded);
        hold_count += 1;
    }
    assert!((10..=13).contains(&hold_count), "{hold_count} holds");
    assert_eq!(nodes[0].engine.get_status().snapshot_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_step_needs_the_latest_message_of_every_store() {
    let nodes = create_fleet(get_small_options());
    let (snapshot_ids, messages) = start_fleet_snapshot(&nodes).await.unwrap();
    let (node, own_message, other_message) = (&nodes[0], &messages[0], &messages[1]);
    assert_eq!(get_code(node.read(get_in_snapshot(snapshot_ids[0], "key")).await), InvalidState);
    assert_eq!(get_code(advance_snapshot(node, &messages[..1]).await), InvalidState);
    assert_eq!(get_code(advance_snapshot(node, &messages[1..]).await), InvalidArgument);
    assert_eq!(
        get_code(advance_snapshot(node, &[own_message.clone(), own_message.clone()]).await),
        InvalidArgument
    );
    assert_eq!(
        get_code(advance_snapshot(node, &[own_message.clone(), b"text".into()]).await),
        InvalidArgument
    );
    let holding_message = advance_snapshot(node, &messages).await.unwrap();
    assert_eq!(get_code(advance_snapshot(node, &messages).await), InvalidState);
    // The other store does not hold commits yet.
    assert_eq!(
        get_code(advance_snapshot(node, &[holding_message, other_message.clone()]).await),
        InvalidState
    );
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_expires_at_its_timeout_its_release_and_a_restart() {
    let node = TestNode::create(get_small_options());
    let request = CreateSnapshotRequest { timeout_ms: 1000, ..Default::default() };
    let idle_id = start_snapshot(&node, request).await.unwrap().snapshot_id;
    let other_ids = join_all((1..64).map(|_| create_snapshot(&node))).await;
    assert_eq!(get_code(start_snapshot(&node, Default::default()).await), Overloaded);
    assert_eq!(
        get_code(node.start("reader", vec![get_in_snapshot(idle_id, "key")], Commit).await),
        InvalidArgument
    );
    for _ in 0..3 {
        sleep(Duration::from_millis(900)).await;
        node.read(Operation::for_renewal(idle_id)).await.unwrap();
    }
    sleep(Duration::from_secs(2)).await;
    let error = node.read(get_in_snapshot(idle_id, "key")).await.unwrap_err();
    assert!(error.code() == SnapshotExpired && error.message.ends_with("not used for 1s"), "{error:?}");

    call_node(&node, Request::ReleaseSnapshot(ReleaseSnapshotRequest { snapshot_id: other_ids[0] }))
        .await
        .unwrap();
    assert_eq!(get_code(node.read(get_in_snapshot(other_ids[0], "key")).await), SnapshotExpired);
    assert_eq!(node.engine.get_status().snapshot_count, 62);
    let node = node.lose_power().await;
    assert_eq!(get_code(node.read(get_in_snapshot(other_ids[1], "key")).await), SnapshotExpired);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_keeps_only_its_own_segments_and_expires_before_a_write_is_refused() {
    let node = TestNode::create(get_small_options());
    node.start("old", vec![put("key", "old")], Commit).await.unwrap();
    node.overwrite_other_keys(0, 200_000).await;
    let (snapshot_id, log_bytes) = (create_snapshot(&node).await, node.engine.get_status().log_bytes);
    node.start("new", vec![put("key", "new")], Commit).await.unwrap();
    node.overwrite_other_keys(1, 3_000_000).await;
    node.engine.clean_log().await.unwrap();
    assert!((1..=log_bytes).contains(&node.engine.get_status().retained_segment_bytes));
    assert_eq!(node.read(get_in_snapshot(snapshot_id, "key")).await.unwrap().value.unwrap(), b"old");

    node.disk.set_capacity(node.disk.get_used_bytes() + (3 << 20));
    for index in 0.. {
        node.start(&format!("fill/{index}"), vec![put(&format!("fill/{index}"), [7; 8000])], Commit)
            .await
            .unwrap();
        sleep(Duration::from_millis(50)).await;
        if let Err(error) = node.read(get_in_snapshot(snapshot_id, "key")).await {
            assert!(error.code() == SnapshotExpired && error.message.ends_with("nearly full"), "{error:?}");
            break;
        }
    }
    assert_eq!(node.engine.get_status().retained_segment_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn an_expired_commit_does_not_show_a_later_branch_with_its_xid() {
    let retention = Duration::from_secs(60);
    let node = TestNode::create(EngineOptions { outcome_retention: Some(retention), ..get_small_options() });
    node.engine.write_checkpoint().await.unwrap();
    node.start("reused", vec![put("first", "")], Commit).await.unwrap();
    sleep(2 * retention).await;
    node.start("reused", vec![put("second", "")], Prepare).await.unwrap();
    assert_eq!(get_visibility(&node, create_snapshot(&node).await, "second").await, "flagged");
}

/// Repeats the last decision as release 0.1.0 logged an operator's commit: as the manager's.
async fn remove_heuristic_mark(node: TestNode) -> TestNode {
    let log = node.engine.get_log();
    let (mut reader, mut last_decision) =
        (log.open_reader(log.get_end_position().batch.segment).unwrap(), None);
    while let Ok(Some(batch)) = reader.read_next_batch() {
        for record in batch.parse_records() {
            if let Ok(LogRecord::Update { decision, .. }) = record.unwrap().decode() {
                last_decision = decision.or(last_decision);
            }
        }
    }
    let decision = Decision { outcome: Outcome::Committed, prepare_sequence: None, ..last_decision.unwrap() };
    let record = RecordBuffer::encode(&LogRecord::Update { decision: Some(decision), writes: Vec::new() }, 0);
    log.wait_until_durable(log.append(&record).sequence).await.unwrap();
    node.rebuild().await
}

#[tokio::test(start_paused = true)]
async fn an_operators_commit_of_version_1_shows_no_sibling() {
    let [first, second] = create_fleet(get_small_options());
    for node in [&first, &second] {
        node.start("booking", vec![put("booking", "")], Prepare).await.unwrap();
    }
    let commit =
        CommitRequest { xid: to_xid("booking"), heuristic_reason: Some("test".into()), ..Default::default() };
    call_node(&second, Request::Commit(commit)).await.unwrap();
    let nodes = [first, remove_heuristic_mark(second).await];
    let snapshot_id = create_fleet_snapshot(&nodes).await[0];
    assert_eq!(get_visibility(&nodes[0], snapshot_id, "booking").await, "flagged");
}

/// A suspension of the machine stops only the monotonic clock.
#[tokio::test(start_paused = true)]
async fn a_vote_is_old_if_only_the_wall_clock_has_advanced() {
    let retention = Duration::from_secs(60);
    let nodes = create_fleet(EngineOptions { outcome_retention: Some(retention), ..get_small_options() });
    sleep(retention).await;
    nodes[0].start("booking", vec![put("booking", "")], Prepare).await.unwrap();
    for expected in ["flagged", "refused"] {
        let snapshot_id = create_fleet_snapshot(&nodes).await[0];
        assert_eq!(get_visibility(&nodes[0], snapshot_id, "booking").await, expected);
        nodes[0].scheduler.adjust_unix_time(retention.as_millis() as i64);
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_expires_after_the_cut_shows_its_sibling() {
    let retention = Duration::from_secs(10);
    let nodes = create_fleet(EngineOptions { outcome_retention: Some(retention), ..get_small_options() });
    sleep(2 * retention).await;
    let (snapshot_ids, mut messages) = start_fleet_snapshot(&nodes).await.unwrap();
    for node in &nodes {
        node.start("booking", vec![put("booking", "")], Prepare).await.unwrap();
    }
    nodes[1].commit("booking").await.unwrap();
    for step_number in 2..=5 {
        if step_number == 4 {
            sleep(2 * retention).await;
            assert_eq!(get_code(nodes[1].commit("booking").await), UnknownXid);
        }
        messages = advance_all(&nodes, &messages).await.unwrap();
    }
    for (node, snapshot_id) in nodes.iter().zip(snapshot_ids) {
        assert_eq!(get_visibility(node, snapshot_id, "booking").await, "shown");
    }
}

#[tokio::test(start_paused = true)]
async fn a_vote_from_before_a_restart_is_refused_only_if_a_later_commit_may_have_expired() {
    let retention = Duration::from_secs(160);
    for store_age in [Duration::ZERO, 3 * retention] {
        let node =
            TestNode::create(EngineOptions { outcome_retention: Some(retention), ..get_small_options() });
        sleep(store_age).await;
        node.start("booking", vec![put("booking", "")], Prepare).await.unwrap();
        sleep(retention / 8).await;
        let node = node.restart_with_clock_step(0).await;
        assert_eq!(get_visibility(&node, create_snapshot(&node).await, "booking").await, "flagged");

        sleep(2 * retention).await;
        node.engine.close().await;
        let options = EngineOptions { outcome_retention: Some(100 * retention), ..get_small_options() };
        let node = TestNode::open(node.disk, options);
        for _ in 0..2 {
            assert_eq!(get_visibility(&node, create_snapshot(&node).await, "booking").await, "refused");
            sleep(10 * retention).await;
        }
    }
}

/// An open bug: see `journal/bugs/restart-blocks-fleet-export.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "no commit can have expired")]
async fn a_fleet_snapshot_flags_a_young_vote_from_before_a_restart() {
    let retention = Duration::from_secs(60);
    let [first, second] =
        create_fleet(EngineOptions { outcome_retention: Some(retention), ..get_small_options() });
    sleep(2 * retention).await;
    for node in [&first, &second] {
        node.start("booking", vec![put("booking", "")], Prepare).await.unwrap();
    }
    let nodes = [first.restart_with_clock_step(0).await, second];
    let visibility = get_visibility(&nodes[0], create_fleet_snapshot(&nodes).await[0], "booking").await;
    assert_eq!(visibility, "flagged", "no commit can have expired");
}

#[tokio::test(start_paused = true)]
async fn decision_timeout_awaits_only_the_earlier_branches_under_the_exact_prefix() {
    let node = TestNode::create(get_small_options());
    node.start("stalled", vec![put("shipment/1", "")], Prepare).await.unwrap();
    node.start("earlier", vec![increment("invoice/1", 1)], Prepare).await.unwrap();
    let build_request = |prefix: &str| CreateSnapshotRequest {
        exact_prefix: Some(prefix.into()),
        decision_timeout_ms: u32::MAX,
        ..Default::default()
    };
    let start_time = Instant::now();
    let (result, ()) = tokio::join!(start_snapshot(&node, build_request("invoice/")), async {
        sleep(Duration::from_secs(2)).await;
        node.start("later", vec![put("invoice/2", "")], Prepare).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        node.commit("earlier").await.unwrap();
    });
    assert_eq!(start_time.elapsed().as_secs(), 3);
    let snapshot_id = result.unwrap().snapshot_id;
    assert_eq!(get_visibility(&node, snapshot_id, "invoice/1").await, "shown");
    assert_eq!(get_visibility(&node, snapshot_id, "invoice/2").await, "hidden");
    assert_eq!(get_code(start_snapshot(&node, build_request("shipment/")).await), LockConflict);
    assert_eq!(start_time.elapsed().as_secs(), 13);
}

#[tokio::test(start_paused = true)]
async fn only_an_idle_evictable_or_unread_snapshot_yields_to_a_new_one_at_the_limit() {
    let node = TestNode::create(get_small_options());
    let create_read_snapshot = async |is_evictable| {
        let request = CreateSnapshotRequest { is_evictable, ..Default::default() };
        let snapshot_id = start_snapshot(&node, request).await?.snapshot_id;
        node.read(Operation::for_renewal(snapshot_id)).await.map(|_| snapshot_id)
    };
    let other_ids = join_all((0..62).map(|_| create_read_snapshot(false))).await;
    let (unread_id, evictable_id) = (create_snapshot(&node).await, create_read_snapshot(true).await.unwrap());
    // The evictions are due after 15 s and 60 s.
    for (refusal_delay_s, evicted_id) in [(14, evictable_id), (43, unread_id)] {
        sleep(Duration::from_secs(refusal_delay_s)).await;
        assert_eq!(get_code(create_read_snapshot(false).await), Overloaded);
        sleep(Duration::from_secs(2)).await;
        create_read_snapshot(false).await.unwrap();
        let error = node.read(get_in_snapshot(evicted_id, "key")).await.unwrap_err();
        assert!(error.code() == SnapshotExpired && error.message.contains("at its limit"), "{error:?}");
    }
    assert_eq!(get_code(create_read_snapshot(false).await), Overloaded);
    for snapshot_id in other_ids {
        node.read(Operation::for_renewal(snapshot_id.unwrap())).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_evictable_snapshot_in_use_counts_as_a_running_export() {
    let node = TestNode::create(get_small_options());
    create_snapshot(&node).await;
    assert!(!node.engine.has_running_export());
    let request = CreateSnapshotRequest { is_evictable: true, ..Default::default() };
    let snapshot_id = start_snapshot(&node, request).await.unwrap().snapshot_id;
    sleep(Duration::from_secs(16)).await;
    assert!(!node.engine.has_running_export());
    node.read(Operation::for_renewal(snapshot_id)).await.unwrap();
    assert!(node.engine.has_running_export());
}
