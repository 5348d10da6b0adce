//! A node bounds its released ranges by merging the runs of xalog's coordinator, but never across a branch.

use xalog_proto::*;

use crate::support::*;

const MAX_RANGE_COUNT: usize = 200;

/// The first ID of the epoch that starts at `time_s`, plus `offset`.
fn encode_first_id(coordinator: u8, time_s: u64, offset: u64) -> Vec<u8> {
    let epoch = (1 << 63) + time_s * 1_000_000_000 + offset;
    [[coordinator; 8], epoch.to_be_bytes(), [0; 8]].concat()
}

fn create_node() -> TestNode {
    let mut options = get_small_options();
    options.limits.max_released_range_count = MAX_RANGE_COUNT;
    TestNode::create(options)
}

fn create_session(coordinator: u8, time_s: u64) -> Session {
    let epoch = u64::from_be_bytes(encode_first_id(coordinator, time_s, 0)[8..16].try_into().unwrap());
    Session { owner_id: vec![coordinator; 8], epoch }
}

/// Coordinator 1 has had a run every 2 s, and the others no earlier one.
async fn release_epoch(node: &TestNode, coordinator: u8, time_s: u64) {
    let [start_id, end_id] = [0, 1].map(|offset| encode_first_id(coordinator, time_s, offset));
    let previous_time_s = time_s.checked_sub(2).filter(|_| coordinator == 1);
    let request = ReleaseOutcomesRequest {
        format_id: COORDINATOR_FORMAT_ID,
        start_id,
        end_id,
        gap_start_id: previous_time_s.map_or(Vec::new(), |time_s| encode_first_id(coordinator, time_s, 1)),
        gap_session: previous_time_s.map(|time_s| create_session(coordinator, time_s)),
        defers_sync: true,
        defers_response: false,
    };
    let response = node.engine.handle_durably(Request::ReleaseOutcomes(request), &"test".into()).await;
    assert!(matches!(response, Ok(Response::ReleaseOutcomes(_))), "{response:?}");
}

fn create_xid(coordinator: u8, time_s: u64) -> Option<Xid> {
    let global_transaction_id = encode_first_id(coordinator, time_s, 0);
    Some(Xid { format_id: COORDINATOR_FORMAT_ID, global_transaction_id, branch_qualifier: Vec::new() })
}

async fn is_released(node: &TestNode, coordinator: u8, time_s: u64) -> bool {
    node.engine.get_transaction(create_xid(coordinator, time_s)).await.unwrap().is_released
}

#[tokio::test(start_paused = true)]
async fn released_range_count_is_bounded_and_no_gap_with_a_branch_is_released() {
    let node = create_node();
    let branches = [(101, Completion::Commit), (201, Completion::Prepare), (301, Completion::Unspecified)];
    for (time_s, completion) in branches {
        let (xid, operations) = (create_xid(1, time_s), vec![put(&time_s.to_string(), "value")]);
        let request = ExecuteRequest { xid, operations, completion: completion.into(), ..Default::default() };
        node.execute(request).await.unwrap();
    }
    for run_index in 0..2 * MAX_RANGE_COUNT as u64 {
        release_epoch(&node, 1, 2 * run_index).await;
    }
    release_epoch(&node, 2, 2).await;
    let node = node.lose_power().await;
    for (time_s, _) in branches {
        assert!(is_released(&node, 1, time_s - 2).await && !is_released(&node, 1, time_s).await, "{time_s}");
    }
    assert!(!is_released(&node, 1, 1).await, "a gap is released although the node has few ranges");
    assert!(!is_released(&node, 1, 10_000).await && !is_released(&node, 2, 1).await);
    assert_eq!(node.engine.get_status().released_range_count, 6);
}

#[tokio::test(start_paused = true)]
async fn gap_that_starts_before_an_accepted_loss_is_not_released() {
    let node = create_node();
    node.engine.get_log().start_timeline(0, None).unwrap();
    let node = node.lose_power().await;
    let session = Some(create_session(1, 22));
    let request = Request::GetStoreInfo(GetStoreInfoRequest { session, ..Default::default() });
    node.engine.handle_durably(request, &"test".into()).await.unwrap();
    for run_index in 0..20 {
        release_epoch(&node, 1, 2 * run_index).await;
    }
    assert!(!is_released(&node, 1, 21).await && is_released(&node, 1, 23).await);
}

/// The key of an outcome continues with the branch qualifier, so it may sort after the gap that has its ID.
#[tokio::test(start_paused = true)]
async fn gap_with_an_id_that_is_a_prefix_of_its_end_is_not_released() {
    let node = create_node();
    for coordinator in 2..5 {
        release_epoch(&node, coordinator, 0).await;
    }
    let xid = to_xid("booking-1").map(|xid| Xid { branch_qualifier: "inventory".into(), ..xid });
    node.write_own_key(xid.clone(), Completion::Commit).await.unwrap();
    for (name, is_used) in [("booking", true), ("invoice", false)] {
        let [gap_start_id, start_id, end_id] =
            ["0", "10", "11"].map(|number| format!("{name}-{number}").into());
        let request =
            ReleaseOutcomesRequest { format_id: 1, start_id, end_id, gap_start_id, ..Default::default() };
        node.engine.handle_durably(Request::ReleaseOutcomes(request), &"test".into()).await.unwrap();
        let response = node.engine.get_transaction(to_xid(&format!("{name}-1"))).await.unwrap();
        assert_eq!(response.is_released, !is_used, "{name}");
    }
    assert_eq!(node.get_state(xid).await, Ok(BranchState::Committed));
}
