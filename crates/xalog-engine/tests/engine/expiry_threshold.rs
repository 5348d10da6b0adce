//! The expiry of ordered IDs, under right and wrong clocks.

use std::time::Duration;

use tokio::time::{advance, sleep};
use xalog_engine::EngineOptions;
use xalog_proto::{BranchState::*, Completion, ErrorCode::*, ExecuteRequest, RollbackRequest, Xid};

use crate::support::*;

const HOUR: Duration = Duration::from_secs(3600);
const YEAR_MS: i64 = 365 * 24 * 3_600_000;
const RETENTION_HOURS: u32 = 24;

fn create_node() -> TestNode {
    TestNode::create(EngineOptions { ordered_id_retention: RETENTION_HOURS * HOUR, ..get_small_options() })
}

async fn run_for_hours(hour_count: u32) {
    for _ in 0..hour_count {
        advance(HOUR - Duration::from_secs(1)).await;
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn outcomes_and_ranges_of_a_dead_owner_expire_and_its_votes_stay() {
    let mut node = create_node();
    let owner = node.create_owner(0);
    for (sequence, completion) in [(0, Completion::Commit), (1, Completion::Commit), (2, Completion::Prepare)]
    {
        node.write_own_key(owner.create_xid(sequence), completion).await.unwrap();
    }
    node.release_xids(owner.create_xid(0), owner.create_xid(1)).await.unwrap();
    let list_states = async |node: &TestNode| {
        futures::future::join_all((0..4).map(|sequence| node.get_state(owner.create_xid(sequence)))).await
    };
    run_for_hours(RETENTION_HOURS - 1).await;
    let no_record = Ok(xalog_proto::BranchState::Unspecified);
    assert_eq!(list_states(&node).await, [Err(OutcomeReleased), Ok(Committed), Ok(Prepared), no_record]);
    run_for_hours(3).await;
    for round in 0..3 {
        let expired = Err(OutcomeExpired);
        assert_eq!(list_states(&node).await, [expired, expired, Ok(Prepared), expired], "round {round}");
        assert_eq!(
            get_code(node.write_own_key(owner.create_xid(3), Completion::Prepare).await),
            OutcomeExpired
        );
        let rollback = RollbackRequest { xid: owner.create_xid(1), ..Default::default() };
        assert_eq!(get_code(node.send_rollback(rollback).await), OutcomeExpired);
        node.release_xids(owner.create_xid(0), owner.create_xid(2)).await.unwrap();
        assert_eq!(node.engine.get_status().released_range_count, 1 + u64::from(round > 0));
        node.overwrite_other_keys(round, 200_000).await;
        node.engine.clean_log().await.unwrap();
        node = if round == 0 { node.restart_with_clock_step(-YEAR_MS).await } else { node.rebuild().await };
    }
}

#[tokio::test(start_paused = true)]
async fn late_decision_stays_for_the_retention_although_its_xid_is_below_the_expiry_threshold() {
    let node = create_node();
    let xid = node.create_owner(0).create_xid(0);
    node.write_own_key(xid.clone(), Completion::Prepare).await.unwrap();
    run_for_hours(2 * RETENTION_HOURS).await;
    node.send_commit(xid.clone()).await.unwrap();
    run_for_hours(RETENTION_HOURS - 1).await;
    node.engine.clean_log().await.unwrap();
    assert_eq!(node.get_state(xid.clone()).await, Ok(Committed));
    run_for_hours(3).await;
    assert_eq!(get_code(node.send_commit(xid).await), OutcomeExpired);
}

#[tokio::test(start_paused = true)]
async fn wrong_clock_of_a_client_is_refused_and_does_not_affect_the_others() {
    let node = create_node();
    for (offset_ms, expected_text) in
        [(YEAR_MS, "ahead of the node's clock"), (-YEAR_MS, "behind the node's clock")]
    {
        let owner = node.create_owner(offset_ms);
        let error = node.write_own_key(owner.create_xid(0), Completion::Prepare).await.unwrap_err();
        assert!(error.code() == ClockMismatch && error.message.contains(expected_text), "{error:?}");
        node.send_rollback(RollbackRequest { xid: owner.create_xid(0), ..Default::default() }).await.unwrap();
        node.release_xids(owner.create_xid(0), owner.create_xid(1)).await.unwrap();
    }
    for _ in 0..2 {
        node.write_own_key(node.create_owner(0).create_xid(0), Completion::Commit).await.unwrap();
        run_for_hours(2 * RETENTION_HOURS).await;
    }
}

/// An open bug: see `journal/bugs/wrong-clocks-refuse-work.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the expiry threshold is ahead of the corrected clocks")]
async fn ordered_ids_start_again_once_the_fast_clocks_of_a_node_and_a_client_are_corrected() {
    let node = create_node();
    node.scheduler.adjust_unix_time(YEAR_MS);
    node.write_own_key(node.create_owner(0).create_xid(0), Completion::Commit).await.unwrap();
    run_for_hours(2 * RETENTION_HOURS).await;
    node.scheduler.adjust_unix_time(-YEAR_MS);
    let result = node.write_own_key(node.create_owner(0).create_xid(0), Completion::Commit).await;
    result.expect("the expiry threshold is ahead of the corrected clocks");
}

/// To the node, a long outage is the same step.
#[tokio::test(start_paused = true)]
async fn forward_step_of_the_clock_expires_nothing_recent_and_leaves_no_refusal_behind() {
    for earlier_hours in [0, 2 * RETENTION_HOURS] {
        let node = create_node();
        node.write_own_key(node.create_owner(-1).create_xid(0), Completion::Commit).await.unwrap();
        run_for_hours(earlier_hours).await;
        let owner = node.create_owner(0);
        node.write_own_key(owner.create_xid(0), Completion::Commit).await.unwrap();
        let node = node.restart_with_clock_step(YEAR_MS).await;
        run_for_hours(RETENTION_HOURS * 3 / 4).await;
        assert_eq!(
            get_code(node.write_own_key(owner.create_xid(1), Completion::Commit).await),
            ClockMismatch
        );
        assert_eq!(node.get_state(owner.create_xid(0)).await, Ok(Committed));
        node.scheduler.adjust_unix_time(-YEAR_MS);
        node.write_own_key(node.create_owner(0).create_xid(0), Completion::Commit).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn malformed_ordered_ids_cannot_start_or_move_the_expiry_threshold() {
    let node = create_node();
    let [earlier_xid, later_xid] = [0, 1].map(|offset_ms| node.create_owner(offset_ms).create_xid(0));
    let mut bare_time: Option<Xid> = earlier_xid.clone();
    bare_time.as_mut().unwrap().global_transaction_id.truncate(8);
    assert_eq!(get_code(node.write_own_key(bare_time.clone(), Completion::Commit).await), InvalidArgument);
    assert_eq!(get_code(node.release_xids(bare_time, earlier_xid.clone()).await), InvalidArgument);
    assert_eq!(get_code(node.release_xids(earlier_xid, later_xid).await), InvalidArgument);
    run_for_hours(2 * RETENTION_HOURS).await;
    assert_eq!(
        node.engine.get_status().released_range_count,
        0,
        "a store without ordered IDs has an expiry threshold"
    );
}

/// Ten owners start each second. Each leaves a released range, an outcome and a vote that a resolver commits.
async fn run_short_lived_owners(options: EngineOptions, owner_count: u64) {
    let range_limit = options.limits.max_released_range_count as u64 / 10;
    let node = TestNode::create(EngineOptions { max_uptime_step: Duration::MAX, ..options });
    let mut used_bytes = Vec::new();
    for owner_number in 1..=owner_count {
        let owner = Owner { random_bits: owner_number.into(), ..node.create_owner(0) };
        for (sequence, completion) in
            [(0, Completion::Commit), (1, Completion::Commit), (2, Completion::Prepare)]
        {
            let (xid, operations) = (owner.create_xid(sequence), vec![increment("counter", 1)]);
            node.execute(ExecuteRequest {
                xid,
                operations,
                completion: completion.into(),
                ..Default::default()
            })
            .await
            .unwrap();
        }
        node.release_xids(owner.create_xid(0), owner.create_xid(1)).await.unwrap();
        node.send_commit(owner.create_xid(2)).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        if owner_number % (owner_count / 6) == 0 {
            node.engine.clean_log().await.unwrap();
            let status = node.engine.get_status();
            let (range_count, outcome_bytes) = (status.released_range_count, status.retained_outcome_bytes);
            let disk_bytes = node.disk.get_used_bytes();
            println!(
                "{owner_number} owners: {range_count} ranges, {outcome_bytes} B of outcomes, {disk_bytes} B on disk"
            );
            assert!(
                range_count <= range_limit + 610,
                "{range_count} ranges exceed the limit and those of 61 s"
            );
            used_bytes.push([outcome_bytes, disk_bytes]);
        }
    }
    assert_eq!(node.read_counter("counter").await, 3 * owner_count as i64);
    // The number of owners triples between these samples.
    assert!((0..2).all(|kind| used_bytes[5][kind] < used_bytes[1][kind] * 3 / 2), "{used_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn more_owners_than_the_range_limit_use_bounded_space() {
    let mut options = get_small_options();
    options.limits.max_released_range_count = 10_000;
    run_short_lived_owners(options, 12_000).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "the default limits at full scale; see journal/ordered-ids.md"]
async fn full_scale_three_hundred_thousand_owners_use_bounded_space() {
    run_short_lived_owners(EngineOptions { segment_size: 1 << 20, ..EngineOptions::default() }, 300_000)
        .await;
}

#[tokio::test(start_paused = true)]
async fn release_below_the_expiry_threshold_refuses_a_vote_and_rolls_back_an_active_branch() {
    let retention = Duration::from_secs(10);
    let node = TestNode::create(EngineOptions { ordered_id_retention: retention, ..get_small_options() });
    let owner = node.create_owner(0);
    node.write_own_key(owner.create_xid(0), Completion::Prepare).await.unwrap();
    let (xid, operations) = (owner.create_xid(1), vec![put("key", "value")]);
    let request = ExecuteRequest { xid, operations, branch_timeout_ms: Some(60_000), ..Default::default() };
    let branch_token = node.execute(request.clone()).await.unwrap().branch_token;
    sleep(3 * retention).await;
    assert_eq!(node.get_state(owner.create_xid(2)).await, Err(OutcomeExpired));
    assert_eq!(node.get_state(owner.create_xid(1)).await, Ok(Active));

    let error = node.release_xids(owner.create_xid(0), owner.create_xid(2)).await.unwrap_err();
    assert_eq!((error.code(), error.blocking_xid), (InvalidState, owner.create_xid(0)));
    node.release_xids(owner.create_xid(1), owner.create_xid(2)).await.unwrap();
    let commit = ExecuteRequest { branch_token, completion: Completion::Commit.into(), ..request };
    assert_eq!(node.execute(commit).await.unwrap_err().state(), RolledBack);
    assert_eq!(node.read_value("key").await, None);
}
