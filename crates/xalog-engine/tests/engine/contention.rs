//! The node's policy for a contended key.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xalog_proto::{
    Completion::{Commit, Prepare},
    ErrorCode::LockConflict,
    ExecuteRequest,
};

use crate::support::*;

fn build_write(name: &str) -> ExecuteRequest {
    ExecuteRequest {
        xid: to_xid(name),
        operations: vec![put("hot", name)],
        completion: Prepare.into(),
        ..Default::default()
    }
}

fn build_attempt(name: &str, transaction_age_ms: u32, remaining_time_ms: u32) -> ExecuteRequest {
    ExecuteRequest { transaction_age_ms, remaining_time_ms: Some(remaining_time_ms), ..build_write(name) }
}

async fn create_holder() -> TestNode {
    let node = TestNode::create(get_small_options());
    node.execute(build_write("holder")).await.unwrap();
    node
}

#[tokio::test(start_paused = true)]
async fn oldest_attempt_is_the_only_waiter_and_the_others_get_successive_turns() {
    let node = create_holder().await;
    let attempts =
        [10, 5, 30, 20, 1].map(|age_ms| node.execute(build_attempt(&age_ms.to_string(), age_ms, 1000)));
    let (mut results, _) = tokio::join!(biased; join_all(attempts), node.commit("holder"));
    results.remove(2).unwrap();
    let errors =
        results.into_iter().map(Result::unwrap_err).inspect(|error| assert_eq!(error.code(), LockConflict));
    let delays_us: Vec<_> = errors.map(|error| error.retry_after_us).collect();
    assert!(0 < delays_us[1] && delays_us[1] < delays_us[2] && delays_us[2] < delays_us[3], "{delays_us:?}");
}

/// Returns how many of six attempts get the key from a holder that commits after `hold_time`.
async fn count_served_attempts(node: &TestNode, round: u32, hold_time: Duration) -> usize {
    let holder = format!("holder {round}");
    node.execute(build_write(&holder)).await.unwrap();
    let run_attempt = async |index: u32| {
        let name = format!("{round}/{index}");
        node.execute(build_attempt(&name, 0, 60_000)).await?;
        node.commit(&name).await
    };
    let (results, _) = tokio::join!(biased; join_all((0..6).map(run_attempt)), async {
        sleep(hold_time).await;
        node.commit(&holder).await
    });
    results.iter().flatten().count()
}

#[tokio::test(start_paused = true)]
async fn queue_is_longer_until_conflicts_or_long_timeouts_are_frequent() {
    for (hold_time, round_count) in [(Duration::ZERO, 50), (Duration::from_secs(1), 1)] {
        let node = TestNode::create(get_small_options());
        for name in (0..1500).map(|index| format!("cold {index}")) {
            node.execute(build_write(&name)).await.unwrap();
            node.commit(&name).await.unwrap();
        }
        assert_eq!(count_served_attempts(&node, 0, Duration::ZERO).await, 4);
        for round in 1..=round_count {
            count_served_attempts(&node, round, hold_time).await;
        }
        assert_eq!(count_served_attempts(&node, round_count + 1, Duration::ZERO).await, 1, "{hold_time:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn attempts_that_cannot_finish_in_time_take_no_turn() {
    let node = create_holder().await;
    let attempts = (0..1000).map(|index| node.execute(build_attempt(&index.to_string(), 0, 100)));
    let delays_us = join_all(attempts).await.into_iter().map(|result| result.unwrap_err().retry_after_us);
    let max_delay_us = delays_us.max().unwrap();
    assert!((100_000..150_000).contains(&max_delay_us), "{max_delay_us}");
}

#[tokio::test(start_paused = true)]
async fn full_schedule_gives_up_new_work_but_not_work_that_has_waited() {
    let node = create_holder().await;
    join_all((0..4000).map(|index| node.execute(build_attempt(&index.to_string(), 0, 10_000)))).await;
    for (age_ms, remaining_time_ms, is_given_up) in [(0, 4000, true), (1500, 2500, false), (3500, 500, true)]
    {
        let attempt = build_attempt(&format!("age {age_ms}"), age_ms, remaining_time_ms);
        let delay_ms = node.execute(attempt).await.unwrap_err().retry_after_us / 1000;
        assert_eq!(
            delay_ms > remaining_time_ms / 2,
            is_given_up,
            "delay_ms is {delay_ms} at age_ms {age_ms}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn queue_is_bounded_by_default_and_unbounded_with_an_explicit_timeout() {
    for (lock_timeout_ms, expected_counts) in [(None, 8..100), (Some(60_000), 200..201)] {
        let node = create_holder().await;
        let run_writer = async |index: u32| {
            let name = index.to_string();
            node.execute(ExecuteRequest { lock_timeout_ms, ..build_write(&name) }).await?;
            node.commit(&name).await
        };
        let (results, _) = tokio::join!(join_all((0..200).map(run_writer)), async {
            sleep(Duration::from_millis(10)).await;
            node.commit("holder").await
        });
        let commit_count = results.iter().flatten().count();
        assert!(expected_counts.contains(&commit_count), "{commit_count} with {lock_timeout_ms:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_that_follows_the_advice_needs_few_attempts_and_none_starves() {
    let (node, start_time) = (TestNode::create(get_small_options()), Instant::now());
    let run_booking = async |index: u32| {
        for attempt_count in 1..=20 {
            let name = format!("{index}/{attempt_count}");
            match node.execute(build_attempt(&name, start_time.elapsed().as_millis() as u32, 60_000)).await {
                Err(error) => sleep(Duration::from_micros(error.retry_after_us.into())).await,
                Ok(_) => {
                    sleep(Duration::from_millis(2)).await;
                    return node.commit(&name).await.map(|_| attempt_count).unwrap();
                }
            }
        }
        panic!("booking {index} starved");
    };
    let attempt_count: u32 = join_all((0..500).map(run_booking)).await.into_iter().sum();
    assert!(attempt_count < 4 * 500, "{attempt_count} attempts");
}

#[tokio::test(start_paused = true)]
async fn a_lock_that_is_restored_from_a_checkpoint_ages_by_the_clock_of_the_runtime() {
    // Separates the simulated clock from the real one.
    sleep(Duration::from_secs(3600)).await;
    let node = create_holder().await;
    let get_retry_delay_us = async |node: &TestNode, name| {
        let request = ExecuteRequest { lock_timeout_ms: Some(0), ..build_write(name) };
        let error = node.execute(request).await.unwrap_err();
        assert_eq!(error.code(), LockConflict);
        error.retry_after_us
    };
    node.engine.write_checkpoint().await.unwrap();
    let node = node.lose_power().await;
    assert!(get_retry_delay_us(&node, "early").await < 100_000);
    sleep(Duration::from_secs(1)).await;
    assert!(get_retry_delay_us(&node, "late").await >= 500_000);
}

#[tokio::test(start_paused = true)]
async fn conflicts_are_congestion_unless_their_key_is_hot_or_their_holder_has_stalled() {
    let node = create_holder().await;
    let keys: Vec<String> = (0..100).map(|index| format!("key {index}")).collect();
    let operations = keys.iter().map(|key| put(key, "held")).collect();
    node.execute(ExecuteRequest { operations, ..build_write("wide holder") }).await.unwrap();
    let is_congested = async |name: String, key: &str| {
        let request = ExecuteRequest {
            operations: vec![put(key, "new")],
            lock_timeout_ms: Some(0),
            ..build_write(&name)
        };
        node.execute(request).await.unwrap_err().is_congested
    };
    for (round, expected_counts) in [80..101, 0..1].into_iter().enumerate() {
        let request_keys = keys.iter().flat_map(|key| ["hot", key]).enumerate();
        let flags =
            join_all(request_keys.map(|(index, key)| is_congested(format!("{round}/{index}"), key))).await;
        assert!(!flags.iter().step_by(2).any(|flag| *flag), "the hot key is congested");
        let congested_count = flags.into_iter().filter(|flag| *flag).count();
        assert!(expected_counts.contains(&congested_count), "{congested_count} in round {round}");
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn conflicts_on_many_keys_are_no_congestion_once_each_has_a_backlog() {
    // Only a caller that retries gets a turn, so the other case has no backlog.
    for (remaining_time_ms, expected_counts) in [(Some(60_000), 0..1), (None, 20..31)] {
        let node = TestNode::create(get_small_options());
        let keys: Vec<String> = (0..30).map(|index| format!("key {index}")).collect();
        let operations = keys.iter().map(|key| put(key, "held")).collect();
        node.execute(ExecuteRequest { operations, ..build_write("holder") }).await.unwrap();
        let requests = keys.iter().cycle().take(20 * keys.len()).enumerate().map(|(index, key)| {
            node.execute(ExecuteRequest {
                operations: vec![put(key, "new")],
                lock_timeout_ms: Some(0),
                remaining_time_ms,
                ..build_write(&index.to_string())
            })
        });
        let last_round = join_all(requests).await.into_iter().rev().take(keys.len());
        let congested_count = last_round.filter(|result| result.as_ref().unwrap_err().is_congested).count();
        assert!(expected_counts.contains(&congested_count), "{congested_count} with {remaining_time_ms:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_retrying_writer_gets_a_key_that_slow_readers_always_hold() {
    for hold_time in [40, 300].map(Duration::from_millis) {
        let (node, start_time) = (TestNode::create(get_small_options()), Instant::now());
        let run_reader = async |index: u32| {
            sleep(hold_time * index / 4).await;
            for name in (0..).map(|round: u32| format!("reader {index}/{round}")) {
                let operations = vec![get("hot"), put(&name, "row")];
                node.start_waiting(&name, operations, Prepare, 60_000).await.unwrap();
                sleep(hold_time).await;
                node.commit(&name).await.unwrap();
            }
        };
        let run_writer = async {
            sleep(hold_time).await;
            for name in (0..).map(|round: u32| format!("writer {round}")) {
                let age_ms = (start_time.elapsed() - hold_time).as_millis() as u32;
                assert!(age_ms < 10_000, "the writer starves among readers that hold for {hold_time:?}");
                match node.execute(build_attempt(&name, age_ms, 10_000 - age_ms)).await {
                    Ok(_) => break,
                    Err(error) => sleep(Duration::from_micros(error.retry_after_us.into())).await,
                }
            }
        };
        tokio::select! {
            biased;
            () = run_writer => {}
            _ = join_all((0..4).map(run_reader)) => unreachable!(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refused_readers_leave_the_turns_to_the_writers() {
    let node = create_holder().await;
    let reads = (0..1000).map(|index| {
        let attempt = build_attempt(&index.to_string(), 0, 1000);
        node.execute(ExecuteRequest { operations: vec![get("hot")], ..attempt })
    });
    assert!(join_all(reads).await.iter().all(Result::is_err));
    let delay_us = node.execute(build_attempt("writer", 100, 900)).await.unwrap_err().retry_after_us;
    assert!(delay_us < 100_000, "the only refused writer must return after {delay_us} µs");
}

#[tokio::test(start_paused = true)]
async fn writers_behind_a_stalled_reader_stop_later_readers_for_a_bounded_share_of_the_time() {
    let node = TestNode::create(get_small_options());
    node.start_waiting("stalled", vec![get("hot"), put("row", "")], Prepare, 0).await.unwrap();
    let run_writers = async {
        for index in 0.. {
            let error =
                node.execute(build_attempt(&format!("writer {index}"), 400, 60_000)).await.unwrap_err();
            sleep(Duration::from_micros(error.retry_after_us.into())).await;
        }
    };
    let try_read = async |index: u32| {
        sleep(Duration::from_millis(50) * index).await;
        node.start_waiting(&format!("reader {index}"), vec![get("hot")], Commit, 0).await.is_ok()
    };
    let read_count = tokio::select! {
        () = run_writers => unreachable!(),
        results = join_all((0..200).map(try_read)) => results.into_iter().filter(|is_ok| *is_ok).count(),
    };
    assert!((160..195).contains(&read_count), "read_count is {read_count}");
}

/// A limit in a reader's client would not shorten the writer's locks, and would delay that client's other keys.
#[tokio::test(start_paused = true)]
async fn conflict_on_a_hot_key_is_congestion_if_a_reader_refuses_a_writer_and_not_the_reverse() {
    for (held, requested, is_congested) in
        [(put("hot", "new"), get("hot"), false), (get("hot"), put("hot", "new"), true)]
    {
        let node = TestNode::create(get_small_options());
        node.start_waiting("holder", vec![held, put("row", "")], Prepare, 0).await.unwrap();
        for name in ["first", "second"] {
            let error = node.start_waiting(name, vec![requested.clone()], Prepare, 0).await.unwrap_err();
            assert_eq!((error.code(), error.is_congested), (LockConflict, is_congested));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refusal_of_a_hot_keys_reader_is_congestion_only_while_readers_keep_writers_out() {
    let node = create_holder().await;
    node.start_waiting("reader", vec![get("tariff"), put("row", "")], Prepare, 0).await.unwrap();
    for round in 0..2 {
        node.start_waiting(&format!("writer {round}"), vec![put("tariff", "")], Prepare, 0)
            .await
            .unwrap_err();
        for index in 0..20 {
            let error = node
                .start_waiting(&format!("{round}/{index}"), vec![get("hot")], Prepare, 0)
                .await
                .unwrap_err();
            assert_eq!(error.is_congested, index < 16, "refusal {index} of round {round}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_reader_of_another_key_makes_no_refusal_of_a_hot_keys_reader_congestion() {
    let node = TestNode::create(get_small_options());
    node.start_waiting("stalled", vec![get("customer"), put("row", "")], Prepare, 0).await.unwrap();
    tokio::time::sleep(Duration::from_secs(60)).await;
    node.start_waiting("holder", vec![put("hot", "")], Prepare, 0).await.unwrap();
    node.start_waiting("first", vec![get("hot")], Prepare, 0).await.unwrap_err();
    node.start_waiting("writer", vec![put("customer", "")], Prepare, 0).await.unwrap_err();
    let error = node.start_waiting("second", vec![get("hot")], Prepare, 0).await.unwrap_err();
    assert_eq!((error.code(), error.is_congested), (LockConflict, false));
}
