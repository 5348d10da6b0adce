//! No step of the wall clock shortens `outcome_retention`, and outcomes still expire after one.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{advance, sleep};
use xalog_engine::EngineOptions;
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
        assert_eq!(ages_ms.map(|age_ms| age_ms.unwrap() as i64 / DAY_MS), [expected_age_days, 2]);
    }
}
