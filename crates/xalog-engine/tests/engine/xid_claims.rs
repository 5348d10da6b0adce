//! The owners of XIDs, which access rules need, are durable, and the claims of series are bounded.

use std::{sync::Arc, time::Duration};

use xalog_access::{Permissions, RuleSet, Subject};
use xalog_engine::{EngineOptions, RequestOrigin};
use xalog_proto::{
    AdvanceSnapshotRequest, BranchState, CommitRequest, Completion, CreateSnapshotRequest, ErrorCode,
    ExecuteRequest, GetBranchRequest, GetStoreInfoRequest, ORDERED_FORMAT_ID, ReadRequest,
    ReleaseOutcomesRequest, Request, Response, Xid,
};

use crate::support::*;

const RULES: &[u8] = br#"application = [
    { name = "a", subjects = [{ CN = "a" }], write = [""] },
    { name = "b", subjects = [{ CN = "b" }], write = [""] },
]"#;

/// Returns the code of a refusal.
async fn send_request(node: &TestNode, name: &str, request: Request) -> Option<ErrorCode> {
    send_under_rules(node, RULES, name, request).await
}

async fn send_under_rules(node: &TestNode, rules: &[u8], name: &str, request: Request) -> Option<ErrorCode> {
    if let Response::Error(error) = fetch_response(node, rules, name, request).await {
        Some(error.code())
    } else {
        None
    }
}

async fn fetch_response(node: &TestNode, rules: &[u8], name: &str, request: Request) -> Response {
    let (rules, subject) = (RuleSet::parse(rules).unwrap(), Subject::from_attributes([("CN", name)]));
    let permissions = Arc::new(Permissions::new(rules.into(), subject.into()));
    let origin = RequestOrigin {
        client: &name.into(),
        client_name: Some(&format!("client-{name}").into()),
        liveness: None,
        permissions: Some(&permissions),
    };
    let reply = node.engine.handle_from(request, origin).await;
    let reply = node.engine.wait_until_sendable(reply).await.unwrap();
    reply.response
}

async fn commit_row(node: &TestNode, name: &str, xid: Option<Xid>) {
    let (operations, completion) = (vec![put("key", "value")], Completion::Commit.into());
    let request = ExecuteRequest { xid, operations, completion, ..Default::default() };
    assert_eq!(send_request(node, name, Request::Execute(request)).await, None);
}

#[tokio::test(start_paused = true)]
async fn application_evicts_only_its_own_claims_of_finished_series_and_the_rest_are_durable() {
    let mut node = TestNode::create(get_small_options());
    let start_time_ms = node.create_owner(0).start_time_ms;
    let create_xid = |random_bits, sequence| Owner { start_time_ms, random_bits }.create_xid(sequence);
    for random_bits in 0..10_010 {
        commit_row(&node, if random_bits < 2 { "b" } else { "a" }, create_xid(random_bits, 0)).await;
        if [1, 3].contains(&random_bits) {
            node.release_xids(create_xid(random_bits, 0), create_xid(random_bits, 1)).await.unwrap();
        }
    }
    for step in 0..4 {
        match step {
            0 => {}
            1 => node = node.lose_power().await,
            2 => node.engine.clean_log().await.unwrap(),
            _ => node = node.rebuild().await,
        }
        for (random_bits, permitted_names) in
            [(0, "b"), (1, "b"), (2, "a"), (3, "ab"), (4, "a"), (10_009, "a")]
        {
            for name in ["a", "b"] {
                let request = Request::GetBranch(GetBranchRequest { xid: create_xid(random_bits, 1) });
                let expected = (!permitted_names.contains(name)).then_some(ErrorCode::PermissionDenied);
                let refusal = send_request(&node, name, request).await;
                assert_eq!(refusal, expected, "{name} in series {random_bits} in step {step}");
            }
        }
    }
}

/// Returns a store under access rules in which the ranges of one application exceed the expiry threshold's limit.
async fn fill_released_ranges(range_count: u128) -> TestNode {
    let mut options = EngineOptions { has_access_rules: true, ..get_small_options() };
    options.limits.max_released_range_count = 1000;
    let node = TestNode::create(options);
    for random_bits in 0..range_count {
        let owner = Owner { random_bits, ..node.create_owner(-300_000) };
        send_request(&node, "b", create_release(&owner)).await;
    }
    node
}

fn create_release(owner: &Owner) -> Request {
    let [start_id, end_id] = [0, 1].map(|sequence| owner.create_xid(sequence).unwrap().global_transaction_id);
    Request::ReleaseOutcomes(ReleaseOutcomesRequest {
        format_id: ORDERED_FORMAT_ID,
        start_id,
        end_id,
        ..Default::default()
    })
}

#[tokio::test(start_paused = true)]
async fn releases_of_another_application_expire_no_running_series() {
    let node = fill_released_ranges(200).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert_eq!(node.get_state(node.create_owner(-600_000).create_xid(0)).await, Ok(BranchState::Unspecified));
}

async fn check_room_for_ranges(range_count: u128) {
    let node = fill_released_ranges(1000).await;
    for random_bits in 0..range_count {
        let release = create_release(&Owner { random_bits, ..node.create_owner(0) });
        assert_eq!(send_request(&node, "a", release).await, None, "another application has taken the ranges");
    }
}

#[tokio::test(start_paused = true)]
async fn releases_of_another_application_leave_room_for_ranges() {
    check_room_for_ranges(30).await;
}

/// An open bug: see `journal/bugs/applications-share-the-released-ranges.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "another application has taken the ranges")]
async fn releases_of_another_application_leave_an_equal_share_of_the_ranges() {
    check_room_for_ranges(300).await;
}

#[tokio::test(start_paused = true)]
async fn revoked_subject_decides_its_votes_after_a_replay_cleaning_and_a_rebuild() {
    let mut node = TestNode::create(EngineOptions { min_staged_record_bytes: 10_000, ..get_small_options() });
    let start_time_ms = node.create_owner(0).start_time_ms;
    let list_xids = |step: u64| {
        let ordered_xid = Owner { start_time_ms, random_bits: 1 }.create_xid(step);
        [(ordered_xid, 1), (to_xid(&format!("small-{step}")), 1), (to_xid(&format!("large-{step}")), 20_000)]
    };
    for (index, (xid, value_length)) in (0..3).flat_map(list_xids).enumerate() {
        let operations = vec![put(&index.to_string(), vec![1; value_length])];
        let request =
            ExecuteRequest { xid, operations, completion: Completion::Prepare.into(), ..Default::default() };
        assert_eq!(send_request(&node, "a", Request::Execute(request)).await, None);
    }
    for step in 0..3 {
        if step == 1 {
            node.overwrite_other_keys(0, 500_000).await;
            node.engine.clean_log().await.unwrap();
        }
        node = if step < 2 { node.lose_power().await } else { node.rebuild().await };
        for (xid, _) in list_xids(step) {
            let description = format!("{xid:?} in step {step}");
            let commit = Request::Commit(CommitRequest { xid, ..Default::default() });
            let refusal = send_request(&node, "b", commit.clone()).await;
            assert_eq!(refusal, Some(ErrorCode::PermissionDenied), "{description}");
            assert_eq!(
                send_under_rules(&node, b"application = []", "a", commit).await,
                None,
                "{description}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn outcomes_outside_a_series_keep_their_owners_after_a_replay_cleaning_and_a_rebuild() {
    let mut node = TestNode::create(get_small_options());
    let create_named_xid = |name: &str, kind: &str| {
        Some(Xid {
            format_id: 1,
            global_transaction_id: format!("{name} {kind}").into(),
            ..Default::default()
        })
    };
    let kinds = ["one-phase", "commit", "rollback", "active"];
    for (name, kind) in ["a", "b"].into_iter().flat_map(|name| kinds.map(|kind| (name, kind))) {
        let (xid, operations) = (create_named_xid(name, kind), vec![put("key", "value")]);
        let completion = match kind {
            "one-phase" => Completion::Commit,
            "active" => Completion::Unspecified,
            _ => Completion::Prepare,
        };
        let request = ExecuteRequest {
            xid: xid.clone(),
            operations,
            completion: completion.into(),
            ..Default::default()
        };
        let decision = match kind {
            "one-phase" | "commit" => Request::Commit(CommitRequest { xid, ..Default::default() }),
            _ => Request::Rollback(xalog_proto::RollbackRequest { xid, ..Default::default() }),
        };
        for request in [Request::Execute(request), decision] {
            assert_eq!(send_request(&node, name, request).await, None);
        }
    }
    for step in 0..4 {
        match step {
            0 => {}
            1 => node = node.lose_power().await,
            2 => node.engine.clean_log().await.unwrap(),
            _ => node = node.rebuild().await,
        }
        for (owner, caller) in [("a", "a"), ("a", "b"), ("b", "a"), ("b", "b")] {
            for kind in kinds {
                let request = Request::GetBranch(GetBranchRequest { xid: create_named_xid(owner, kind) });
                let expected = (owner != caller).then_some(ErrorCode::PermissionDenied);
                assert_eq!(
                    send_request(&node, caller, request).await,
                    expected,
                    "{caller} reads {owner}'s {kind} in step {step}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn claim_covers_a_vote_without_an_owner_after_handovers_and_restarts() {
    let mut node = TestNode::create(get_small_options());
    let owner = node.create_owner(1);
    commit_row(&node, "a", owner.create_xid(0)).await;
    // Release 0.3.0 logs no owner with a vote in a series, like a node without rules.
    let (operations, completion) = (vec![put("voted", "value")], Completion::Prepare.into());
    let vote = Request::Execute(ExecuteRequest {
        xid: owner.create_xid(1),
        operations,
        completion,
        ..Default::default()
    });
    let reply = node.engine.handle_request(vote, &Arc::default()).await;
    node.engine.wait_until_sendable(reply).await.unwrap();
    let commit = Request::Commit(CommitRequest { xid: owner.create_xid(1), ..Default::default() });
    for index in 2..22 {
        node = node.lose_power().await;
        assert_eq!(
            send_request(&node, "b", commit.clone()).await,
            Some(ErrorCode::PermissionDenied),
            "before handover {index}"
        );
        let rules =
            format!("application = [{{ name = 'a', subjects = [{{ CN = 'a{index}' }}], write = [''] }}]");
        let request = ExecuteRequest {
            xid: owner.create_xid(index),
            operations: vec![put("key", "value")],
            completion: Completion::Commit.into(),
            ..Default::default()
        };
        assert_eq!(
            send_under_rules(&node, rules.as_bytes(), &format!("a{index}"), Request::Execute(request)).await,
            None
        );
    }
    assert_eq!(send_request(&node, "a", commit).await, None);
}

#[tokio::test(start_paused = true)]
async fn snapshots_of_another_application_leave_room_for_one() {
    let (node, request) =
        (TestNode::create(get_small_options()), Request::CreateSnapshot(Default::default()));
    // Two applications and the operators have 21 each.
    for (name, expected_count) in [("b", 64), ("a", 21)] {
        for index in 0..=expected_count {
            let expected = (index == expected_count).then_some(ErrorCode::Overloaded);
            assert_eq!(
                send_request(&node, name, request.clone()).await,
                expected,
                "snapshot {index} of {name}"
            );
        }
    }
}

/// Starts the hold of a snapshot of `nodes` on the first one, and lets it time out. Returns the code of a refusal.
async fn start_hold(nodes: &[TestNode; 2], name: &str) -> Option<ErrorCode> {
    let mut messages = Vec::new();
    for node in nodes {
        let request = Request::CreateSnapshot(CreateSnapshotRequest { store_count: 2, ..Default::default() });
        match fetch_response(node, RULES, name, request).await {
            Response::CreateSnapshot(response) => messages.push(response.message),
            Response::Error(error) => return Some(error.code()),
            response => panic!("{response:?}"),
        }
    }
    send_request(&nodes[0], name, Request::AdvanceSnapshot(AdvanceSnapshotRequest { messages })).await
}

#[tokio::test(start_paused = true)]
async fn holds_of_another_application_leave_a_share() {
    let nodes = [1, 2].map(|seed| TestNode::create_with_seed(get_small_options(), seed));
    for (name, expected_count) in [("b", 3), ("a", 1)] {
        for index in 0..=expected_count {
            let expected = (index == expected_count).then_some(ErrorCode::Overloaded);
            assert_eq!(start_hold(&nodes, name).await, expected, "hold {index} of {name}");
        }
    }
}

/// An open bug: see `journal/bugs/snapshot-holds-delay-other-applications.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "another application has delayed the commit")]
async fn hold_of_another_application_delays_no_commit() {
    let nodes = [1, 2].map(|seed| TestNode::create_with_seed(get_small_options(), seed));
    assert_eq!(start_hold(&nodes, "b").await, None);
    let request = ExecuteRequest {
        xid: to_xid("held"),
        operations: vec![put("key", "value")],
        completion: Completion::Commit.into(),
        remaining_time_ms: Some(100),
        ..Default::default()
    };
    let refusal = send_request(&nodes[0], "a", Request::Execute(request)).await;
    assert_eq!(refusal, None, "another application has delayed the commit");
}

/// An open bug: see `journal/bugs/metadata-crosses-applications.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "another application has seen the XID")]
async fn snapshot_message_shows_no_xid_of_another_application() {
    let nodes = [1, 2].map(|seed| TestNode::create_with_seed(get_small_options(), seed));
    let xid = nodes[0].create_owner(0).create_xid(0);
    let (operations, completion) = (vec![put("key", "value")], Completion::Prepare.into());
    let vote = ExecuteRequest { xid: xid.clone(), operations, completion, ..Default::default() };
    assert_eq!(send_request(&nodes[0], "a", Request::Execute(vote)).await, None);
    let mut request = Request::CreateSnapshot(CreateSnapshotRequest { store_count: 2, ..Default::default() });
    let global_id = xid.unwrap().global_transaction_id;
    for _ in 0..3 {
        let mut messages = Vec::new();
        for node in &nodes {
            messages.push(match fetch_response(node, RULES, "b", request.clone()).await {
                Response::CreateSnapshot(response) => response.message,
                Response::AdvanceSnapshot(response) => response.message,
                response => panic!("{response:?}"),
            });
        }
        let has_xid = messages[0].windows(global_id.len()).any(|bytes| bytes == global_id);
        assert!(!has_xid, "another application has seen the XID");
        request = Request::AdvanceSnapshot(AdvanceSnapshotRequest { messages });
    }
}

/// A recovery with the certificate of another application takes that rollback for the outcome.
#[tokio::test(start_paused = true)]
async fn rollback_of_an_unknown_xid_excludes_a_late_commit_of_any_application() {
    let node = TestNode::create(get_small_options());
    let rollback = xalog_proto::RollbackRequest { xid: to_xid("late"), ..Default::default() };
    assert_eq!(send_request(&node, "b", Request::Rollback(rollback)).await, None);
    let (operations, completion) = (vec![put("key", "value")], Completion::Commit.into());
    let request = ExecuteRequest { xid: to_xid("late"), operations, completion, ..Default::default() };
    assert_eq!(send_request(&node, "a", Request::Execute(request)).await, Some(ErrorCode::DuplicateXid));
}

/// In format 4, the subject "old" has claimed a series with a vote without an owner, and "new" then commits in it.
/// Returns the refusal of another application's request, after the rules have lost "old".
async fn replace_subject_in_format_4(is_vote_decided_first: bool) -> Option<ErrorCode> {
    let format_rules = |subjects: &str| {
        format!(
            "application = [{{ name = 'a', subjects = [{subjects}], write = [''] }}, \
             {{ name = 'b', subjects = [{{ CN = 'b' }}], write = [''] }}]"
        )
    };
    let rules = format_rules("{ CN = 'old' }, { CN = 'new' }");
    let node = crate::format::open_fixture(4);
    let owner = node.create_owner(1);
    let create_request = |index: u64, completion: Completion| {
        Request::Execute(ExecuteRequest {
            xid: owner.create_xid(index),
            operations: vec![put(&format!("series/{index}"), "value")],
            completion: completion.into(),
            ..Default::default()
        })
    };
    let request = create_request(0, Completion::Commit);
    assert_eq!(send_under_rules(&node, rules.as_bytes(), "old", request).await, None);
    let reply = node.engine.handle_request(create_request(1, Completion::Prepare), &Arc::default()).await;
    node.engine.wait_until_sendable(reply).await.unwrap();
    let node = node.lose_power().await;

    let decision = Request::Commit(CommitRequest { xid: owner.create_xid(1), ..Default::default() });
    let mut requests = [decision, create_request(2, Completion::Commit)];
    requests.rotate_left(usize::from(!is_vote_decided_first));
    for request in requests {
        assert_eq!(send_under_rules(&node, rules.as_bytes(), "new", request).await, None);
    }
    let request = Request::GetBranch(GetBranchRequest { xid: owner.create_xid(2) });
    send_under_rules(&node, format_rules("{ CN = 'new' }").as_bytes(), "b", request).await
}

#[tokio::test(start_paused = true)]
async fn claim_passes_to_a_new_subject_in_format_4_after_the_decision_of_a_vote_without_an_owner() {
    assert_eq!(replace_subject_in_format_4(true).await, Some(ErrorCode::PermissionDenied));
}

#[tokio::test(start_paused = true)]
async fn claim_passes_to_a_new_subject_in_format_4_beside_a_vote_without_an_owner() {
    let refusal = replace_subject_in_format_4(false).await;
    assert_eq!(refusal, Some(ErrorCode::PermissionDenied), "the series has lost its owner");
}

#[tokio::test(start_paused = true)]
async fn vote_without_an_owner_stays_with_its_application_in_format_4_after_handovers_and_restarts() {
    // The vote's own subject, which is revoked by then, and a successor.
    for deciding_name in ["a", "a5"] {
        decide_vote_after_handovers(deciding_name).await;
    }
}

async fn decide_vote_after_handovers(deciding_name: &str) {
    let format_rules = |names: &[&str]| {
        let subjects = Vec::from_iter(names.iter().map(|name| format!("{{ CN = '{name}' }}"))).join(", ");
        format!(
            "application = [{{ name = 'a', subjects = [{subjects}], write = [''] }}, \
             {{ name = 'b', subjects = [{{ CN = 'b' }}], write = [''] }}]"
        )
    };
    let mut node = crate::format::open_fixture(4);
    let owner = node.create_owner(1);
    let create_request = |index: u64, completion: Completion| {
        let operations = vec![put(&format!("series/{index}"), "value")];
        let (xid, completion) = (owner.create_xid(index), completion.into());
        Request::Execute(ExecuteRequest { xid, operations, completion, ..Default::default() })
    };
    assert_eq!(send_request(&node, "a", create_request(0, Completion::Commit)).await, None);
    let reply = node.engine.handle_request(create_request(1, Completion::Prepare), &Arc::default()).await;
    node.engine.wait_until_sendable(reply).await.unwrap();
    node = node.lose_power().await;

    let decision = Request::Commit(CommitRequest { xid: owner.create_xid(1), ..Default::default() });
    for (index, names) in (2..).zip(["a", "a2", "a", "a3", "a4", "a5"].windows(2)) {
        if names[1] == "a5" {
            assert_eq!(
                send_under_rules(&node, format_rules(names).as_bytes(), deciding_name, decision.clone())
                    .await,
                None,
                "the decision of {deciding_name}"
            );
        }
        let request = create_request(index, Completion::Commit);
        assert_eq!(send_under_rules(&node, format_rules(names).as_bytes(), names[1], request).await, None);
        for step in 0..3 {
            node = match step {
                0 => node,
                1 => node.lose_power().await,
                _ => node.rebuild().await,
            };
            for request in [decision.clone(), create_request(100, Completion::Commit)] {
                let refusal =
                    send_under_rules(&node, format_rules(&names[1..]).as_bytes(), "b", request).await;
                assert_eq!(refusal, Some(ErrorCode::PermissionDenied), "{names:?} in step {step}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_claims_do_not_count_as_live() {
    let node = TestNode::create(get_small_options());
    let start_time_ms = node.create_owner(0).start_time_ms;
    let mut live_bytes = Vec::new();
    for random_bits in 0..24_000 {
        let owner = Owner { start_time_ms, random_bits };
        commit_row(&node, "a", owner.create_xid(0)).await;
        node.release_xids(owner.create_xid(0), owner.create_xid(1)).await.unwrap();
        if random_bits % 12_000 == 11_999 {
            node.engine.write_checkpoint().await.unwrap();
            live_bytes.push(node.engine.get_status().live_bytes);
        }
    }
    assert!(live_bytes[1] < live_bytes[0] + 10_000, "the live bytes have grown: {live_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn lock_conflict_names_only_a_holder_of_the_callers_application() {
    let node = TestNode::create(get_small_options());
    for completion in [Completion::Unspecified, Completion::Prepare] {
        let key = completion.as_str_name();
        let create_request = |xid| {
            let (operations, completion) = (vec![put(key, "value")], completion.into());
            let lock_timeout_ms = Some(0);
            Request::Execute(ExecuteRequest {
                xid,
                operations,
                completion,
                lock_timeout_ms,
                ..Default::default()
            })
        };
        let holder_xid = to_xid(&format!("holder-{key}"));
        assert_eq!(send_request(&node, "a", create_request(holder_xid.clone())).await, None);
        for (name, is_named) in [("a", true), ("b", false)] {
            let read = ReadRequest { operations: vec![get(key)], lock_timeout_ms: Some(0) };
            let reads = (completion == Completion::Prepare).then_some(Request::Read(read));
            for request in reads.into_iter().chain([create_request(to_xid(&format!("{name}-{key}")))]) {
                let Response::Error(error) = fetch_response(&node, RULES, name, request).await else {
                    panic!()
                };
                assert!(error.code() == ErrorCode::LockConflict && error.message.contains(key), "{error:?}");
                assert_eq!(error.blocking_xid, holder_xid.clone().filter(|_| is_named));
                let text = format!("{error:?}");
                assert_eq!(["holder-", "client-a"].map(|part| text.contains(part)), [is_named; 2], "{text}");
            }
        }
    }
}

/// The node gets the same request over the same state as from an application that invents the point.
#[tokio::test(start_paused = true)]
async fn point_of_one_application_keeps_an_old_disk_from_serving_another() {
    let [current_node, old_node] = [4; 2].map(crate::format::open_fixture);
    commit_row(&current_node, "a", to_xid("lost")).await;
    let known_point = Some(current_node.get_store_info(None).await.unwrap());
    let request = Request::GetStoreInfo(GetStoreInfoRequest { known_point, ..Default::default() });
    assert_eq!(send_request(&old_node, "b", request).await, Some(ErrorCode::StaleStore));
    let read = Request::Read(ReadRequest { operations: vec![get("key")], lock_timeout_ms: None });
    let refusal = send_request(&old_node, "a", read).await;
    assert_eq!(
        refusal,
        Some(ErrorCode::StaleStore),
        "the old disk has answered without an acknowledged write"
    );
}
