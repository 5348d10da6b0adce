//! No step of the wall clock shortens `outcome_retention`, and outcomes still expire after one.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{advance, sleep};
use xalog_engine::{EngineOptions, offline::OfflineStore};
use xalog_log::REPLICATED_PROPERTY;
use xalog_proto::{Completion, ErrorCode};

use crate::support::*;

const DAY: Duration = Duration::from_secs(24 * 3600);
const DAY_MS: i64 = DAY.as_millis() as i64;
const YEAR_MS: i64 = 365 * DAY_MS;
const RETENTION_DAYS: u32 = 30;

fn build_options() -> EngineOptions {
    EngineOptions { outcome_retention: Some(RETENTION_DAYS * DAY), ..get_small_options() }
}

async fn run_for_days(day_count: u32) {
    for _ in 0..day_count {
        advance(DAY - Duration::from_secs(1)).await;
        sleep(Duration::from_secs(1)).await;
    }
}

async fn commit_branch(node: &TestNode, name: &str) {
    node.start(name, vec![put(name, "value")], Completion::Prepare).await.unwrap();
    node.commit(name).await.unwrap();
}

async fn is_retained(node: &TestNode, name: &str) -> bool {
    node.commit(name).await.inspect_err(|error| assert_eq!(error.code(), ErrorCode::UnknownXid)).is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_forward_step_expires_nothing() {
    let node = TestNode::create(build_options());
    run_for_days(2 * RETENTION_DAYS + 5).await;
    commit_branch(&node, "x").await;
    node.scheduler.adjust_unix_time(YEAR_MS);
    run_for_days(RETENTION_DAYS - 1).await;
    node.engine.clean_log().await.unwrap();
    assert_eq!(get_code(node.roll_back("x", None).await), ErrorCode::AlreadyDecided);
    run_for_days(2).await;
    assert!(!is_retained(&node, "x").await);
}

/// An open bug: see `journal/bugs/repeated-decision-after-expiry.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the repeated commit has got UNKNOWN_XID")]
async fn a_commit_that_is_repeated_after_the_retention_gets_the_same_answer() {
    let node = TestNode::create(build_options());
    commit_branch(&node, "x").await;
    run_for_days(2 * RETENTION_DAYS + 1).await;
    assert!(is_retained(&node, "x").await, "the repeated commit has got UNKNOWN_XID");
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_corrected_during_a_restart_expires_nothing() {
    let node = TestNode::create(build_options());
    node.scheduler.adjust_unix_time(-YEAR_MS);
    commit_branch(&node, "x").await;
    let mut node = node.rebuild().await;
    for _ in 1..RETENTION_DAYS {
        run_for_days(1).await;
        node = node.lose_power().await;
        assert!(is_retained(&node, "x").await);
    }
    run_for_days(2).await;
    assert!(!is_retained(&node, "x").await);
}

#[tokio::test(start_paused = true)]
async fn a_duplicate_start_flags_the_rollback_of_an_expired_commit_as_unproven() {
    let node = TestNode::create(build_options());
    commit_branch(&node, "expired").await;
    run_for_days(2 * RETENTION_DAYS + 1).await;
    node.start("active", Vec::new(), xalog_proto::Completion::Unspecified).await.unwrap();
    for (name, has_unproven_rollback) in [("active", false), ("expired", true)] {
        node.roll_back(name, None).await.unwrap();
        let error = node.start(name, Vec::new(), xalog_proto::Completion::Commit).await.unwrap_err();
        assert_eq!(
            (error.code(), error.has_unproven_rollback),
            (xalog_proto::ErrorCode::DuplicateXid, has_unproven_rollback)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_retention_that_is_set_later_counts_the_earlier_uptime() {
    let node = TestNode::create(get_small_options());
    commit_branch(&node, "old").await;
    run_for_days(2).await;
    commit_branch(&node, "recent").await;
    run_for_days(RETENTION_DAYS - 1).await;
    node.engine.close().await;
    let node = TestNode::open(node.disk, build_options());
    sleep(Duration::from_secs(1)).await;
    assert_eq!((is_retained(&node, "old").await, is_retained(&node, "recent").await), (false, true));
}

#[tokio::test(start_paused = true)]
async fn random_steps_and_restarts_never_shorten_the_retention() {
    for seed in 0..8 {
        let mut random = StdRng::seed_from_u64(seed);
        let has_backward_steps = seed % 2 == 1;
        let mut node = TestNode::create(build_options());
        for day in 0..5 * RETENTION_DAYS {
            let step_ms = random.random_range(if has_backward_steps { -YEAR_MS } else { 0 }..YEAR_MS);
            match random.random_range(0..8) {
                0 => node.scheduler.adjust_unix_time(step_ms),
                1 => node = node.restart_with_clock_step(step_ms).await,
                _ => {}
            }
            commit_branch(&node, &day.to_string()).await;
            run_for_days(1).await;
            if let Some(commit_day) = (day + 2).checked_sub(RETENTION_DAYS) {
                assert!(is_retained(&node, &commit_day.to_string()).await, "seed {seed}, day {day}");
            }
            if let Some(commit_day) = day.checked_sub(2 * RETENTION_DAYS + 3).filter(|_| !has_backward_steps)
            {
                assert!(!is_retained(&node, &commit_day.to_string()).await, "seed {seed}, day {day}");
            }
        }
        node.engine.close().await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_step_understates_the_age_of_a_vote_or_overstates_the_retained_age() {
    let node = TestNode::create(build_options());
    node.start("x", vec![put("x", "value")], Completion::Prepare).await.unwrap();
    run_for_days(2).await;
    for (step_ms, expected_age_days) in [(-YEAR_MS, 2), (2 * YEAR_MS, 367)] {
        node.scheduler.adjust_unix_time(step_ms);
        let response = node.engine.get_transaction(to_xid("x")).await.unwrap();
        let ages_ms = [response.branches[0].age_ms, response.retained_age_ms];
        assert_eq!(ages_ms.map(|age_ms| age_ms.unwrap() as i64 / DAY_MS), [expected_age_days, 15]);
    }
}

async fn get_retained_days(node: &TestNode) -> f64 {
    node.roll_back("unknown", None).await.unwrap().retained_age_ms.unwrap() as f64 / DAY_MS as f64
}

#[tokio::test(start_paused = true)]
async fn a_forward_step_after_the_retention_is_raised_does_not_overstate_the_retained_age() {
    let node = TestNode::create(EngineOptions { outcome_retention: Some(DAY), ..get_small_options() });
    commit_branch(&node, "x").await;
    run_for_days(3).await;
    node.engine.write_checkpoint().await.unwrap();
    node.engine.close().await;
    let node = TestNode::open(node.disk, build_options());
    node.scheduler.adjust_unix_time(YEAR_MS);
    assert!(!is_retained(&node, "x").await);
    assert!((0.4..=0.5).contains(&get_retained_days(&node).await));
    run_for_days(2).await;
    assert!((2.4..=2.5).contains(&get_retained_days(&node).await));
}

#[tokio::test(start_paused = true)]
async fn a_brief_forward_step_does_not_shorten_the_retained_age() {
    let node = TestNode::create(build_options());
    run_for_days(1).await;
    for step_ms in [YEAR_MS, -YEAR_MS] {
        node.scheduler.adjust_unix_time(step_ms);
        sleep(Duration::from_secs(1000)).await;
    }
    assert_eq!(get_retained_days(&node).await, 15.0);
    assert!(get_retained_days(&node.restart_with_clock_step(0).await).await > 14.9);
}

/// One node plays both members. The second leads with an old state of the clock, and the first with its own again.
#[tokio::test(start_paused = true)]
async fn an_outcome_that_a_member_with_an_older_clock_state_has_decided_gets_the_whole_retention() {
    const CLOCK_PROPERTY: &str = "retention-clock";
    for rebuilds_index in [false, true] {
        let node = TestNode::create(build_options());
        node.engine.get_log().set_property(REPLICATED_PROPERTY, Some("")).unwrap();
        run_for_days(1).await;
        let read_state =
            |node: &TestNode| node.engine.get_log().get_manifest().properties[CLOCK_PROPERTY].clone();
        let old_state = read_state(&node);
        node.scheduler.adjust_unix_time(YEAR_MS);
        run_for_days(2 * RETENTION_DAYS + 2).await;
        let new_state = read_state(&node);

        node.engine.get_log().set_property(CLOCK_PROPERTY, Some(&old_state)).unwrap();
        let node = node.restart_with_clock_step(-YEAR_MS).await;
        commit_branch(&node, "x").await;
        node.engine.get_log().set_property(CLOCK_PROPERTY, Some(&new_state)).unwrap();
        let node = if rebuilds_index { node.rebuild().await } else { node.restart_with_clock_step(0).await };
        run_for_days(1).await;
        node.engine.write_checkpoint().await.unwrap();
        let node = node.restart_with_clock_step(0).await;
        run_for_days(RETENTION_DAYS - 2).await;
        assert!(is_retained(&node, "x").await, "rebuilds_index {rebuilds_index}");
        run_for_days(3).await;
        assert!(!is_retained(&node, "x").await, "rebuilds_index {rebuilds_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_shows_exactly_the_outcomes_that_its_node_has_not_expired() {
    let node = TestNode::create(build_options());
    for name in ["expired", "retained"] {
        commit_branch(&node, name).await;
        run_for_days(2 * RETENTION_DAYS / 3).await;
    }
    let node_expiry = node.engine.get_transaction(to_xid("any")).await.unwrap().expiry_timestamp;
    node.disk.lose_power();
    node.engine.close().await;
    let store =
        OfflineStore::open(&node.scheduler.create_environment(&node.disk), DATA_DIRECTORY.as_ref()).unwrap();
    let describe_outcome = |name, expiry_timestamp| {
        let response = store.get_transaction_with_expiry(&to_xid(name).unwrap(), expiry_timestamp).unwrap();
        (response.branches.len(), response.is_expired)
    };
    assert_eq!(describe_outcome("retained", node_expiry), (1, false));
    assert_eq!(describe_outcome("expired", node_expiry).0, 0);
    assert_eq!(describe_outcome("unknown", node_expiry), (0, false));
    // A node of release 0.3.0 reports no expiry timestamp.
    assert_eq!(describe_outcome("retained", None), (0, true));
    assert_eq!(describe_outcome("unknown", None), (0, false));
}
