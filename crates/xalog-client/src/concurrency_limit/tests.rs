use std::cell::Cell;

use futures::{FutureExt, future::join_all};
use tokio::time::sleep;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);

/// Takes up to 1,000 permits that need no wait.
fn take_free_permits(limit: &ConcurrencyLimit) -> Vec<Permit<'_>> {
    (0..1000).map_while(|_| limit.acquire_permit(&Attempt::new(TIMEOUT)).now_or_never()?.ok()).collect()
}

fn create_congested_limit() -> ConcurrencyLimit {
    let limit = ConcurrencyLimit::default();
    take_free_permits(&limit).into_iter().for_each(|permit| permit.finish_attempt(true));
    limit
}

#[tokio::test(start_paused = true)]
async fn backlog_needs_few_retries_where_attempts_beyond_a_capacity_conflict() {
    let (limit, running_count) = (ConcurrencyLimit::default(), Cell::new(0));
    let run_booking = async |_| {
        let attempt = Attempt::new(TIMEOUT);
        for retry_count in 0u32.. {
            let permit = limit.acquire_permit(&attempt).await.unwrap();
            let is_congested = running_count.replace(running_count.get() + 1) >= 50;
            sleep(Duration::from_millis(5)).await;
            running_count.set(running_count.get() - 1);
            permit.finish_attempt(is_congested);
            if !is_congested {
                return retry_count;
            }
            assert!(retry_count < 20, "the retries sustain the congestion");
        }
        unreachable!()
    };
    let start_time = Instant::now();
    let retry_count: u32 = join_all((0..2000).map(run_booking)).await.into_iter().sum();
    assert!(retry_count < 3000, "retry_count is {retry_count}");
    // In simulated time. Exactly 50 in flight would take 200 ms.
    assert!(start_time.elapsed() < Duration::from_millis(600), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn rare_congestion_and_that_of_a_slow_minority_set_no_limit() {
    for (period, congested_time_ms) in [(50, 2), (3, 50)] {
        let limit = ConcurrencyLimit::default();
        for index in 0..=600 {
            let is_congested = index >= 200 && index % period == 0;
            let permit = limit.acquire_permit(&Attempt::new(TIMEOUT)).await.unwrap();
            sleep(Duration::from_millis(if is_congested { congested_time_ms } else { 2 })).await;
            permit.finish_attempt(is_congested);
        }
        assert_eq!(take_free_permits(&limit).len(), 1000, "with period {period}");
    }
}

#[tokio::test(start_paused = true)]
async fn oldest_work_goes_first_and_the_rest_fails_at_half_of_its_time() {
    let old_attempt = Attempt::new(TIMEOUT);
    sleep(Duration::from_millis(1)).await;
    let (limit, young_attempt) = (create_congested_limit(), Attempt::new(Duration::from_millis(80)));
    let mut permits = take_free_permits(&limit);
    let (young, old, ()) = tokio::join!(biased;
        limit.acquire_permit(&young_attempt),
        limit.acquire_permit(&old_attempt),
        async { permits.truncate(3) },
    );
    assert!(old.is_ok() && young.is_err());
    assert_eq!(young_attempt.get_remaining_time(), Duration::from_millis(40));
    drop((permits, old));
    assert_eq!(take_free_permits(&limit).len(), 4);
}

#[tokio::test(start_paused = true)]
async fn first_attempt_passes_a_retry_unless_that_is_a_second_older() {
    for (retry_age_ms, is_retry_first) in [(900, false), (1100, true)] {
        let mut retry = Attempt::new(TIMEOUT);
        retry.schedule_retry(None).unwrap();
        sleep(Duration::from_millis(retry_age_ms)).await;
        let (limit, first_attempt) = (create_congested_limit(), Attempt::new(TIMEOUT));
        let mut permits = take_free_permits(&limit);
        let mut waits = [&retry, &first_attempt].map(|attempt| Box::pin(limit.acquire_permit(attempt)));
        assert!(waits.iter_mut().all(|wait| wait.now_or_never().is_none()));
        permits.pop();
        let results = waits.each_mut().map(|wait| wait.now_or_never());
        assert_eq!(results.each_ref().map(Option::is_some), [is_retry_first, !is_retry_first]);
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_attempts_keep_no_other_out() {
    let (limit, attempt) = (create_congested_limit(), Attempt::new(TIMEOUT));
    let permits = join_all((0..32).map(|_| limit.acquire_permit(&attempt))).await;
    assert!(permits.iter().all(Result::is_ok));
    assert_eq!(attempt.get_queue_position().elapsed(), 3 * LIMIT_DOUBLING_INTERVAL);
}

/// See journal/bugs/hot-key-delays-other-keys.md. A first attempt does not tell the limit which keys it will use.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "bookings on other keys were refused")]
async fn first_attempts_on_a_hot_key_cause_no_refusal_on_other_keys() {
    let limit = &ConcurrencyLimit::default();
    // 5,000 bookings a second, of which one in 50 lacks the hot key.
    let is_refused_on_other_key = async |index: u32| {
        sleep(Duration::from_micros(200) * index).await;
        let has_hot_key = !index.is_multiple_of(50);
        let Ok(permit) = limit.acquire_permit(&Attempt::new(Duration::from_secs(1))).await else {
            return !has_hot_key;
        };
        sleep(Duration::from_millis(5)).await;
        permit.finish_attempt(has_hot_key);
        false
    };
    let results = join_all((0..10_000).map(is_refused_on_other_key)).await;
    let refusal_count = results.into_iter().filter(|is_refused| *is_refused).count();
    assert!(refusal_count == 0, "{refusal_count} of 200 bookings on other keys were refused");
}
