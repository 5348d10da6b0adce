use tokio::sync::oneshot::error::TryRecvError;

use super::*;
use crate::id::TransactionId;

const DELAY: Duration = Duration::from_millis(50);
const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

fn create_progress(last_finished_number: u64, queued_count: u64) -> StreamProgress {
    StreamProgress {
        last_request_number: last_finished_number + queued_count,
        last_finished_number,
        pending_count: 0,
        is_down: false,
    }
}

fn enqueue_waiter(window: &Window, priority: u64, deadline: Instant) -> oneshot::Receiver<Grant> {
    window.enqueue_waiter((priority, TransactionId { epoch: 1, sequence: priority }), 2, deadline)
}

#[test]
fn size_is_what_the_stream_serves_in_the_delay_however_often_it_is_updated() {
    for step_ms in [1, 50, 400] {
        let start_time = Instant::now();
        let window = Window::new(DELAY, start_time);
        let update_size = |time_ms, count| {
            window.update_size(create_progress(count, 0), start_time + Duration::from_millis(time_ms))
        };
        let sizes: Vec<u64> =
            (0..=2000).step_by(step_ms).map(|time_ms| update_size(time_ms, 20 * time_ms)).collect();
        assert!(sizes.last().unwrap().abs_diff(MIN_WINDOW_SIZE + 1000) <= 1, "{sizes:?}");
        assert_eq!(update_size(3000, 40_000), MIN_WINDOW_SIZE);
    }
}

#[test]
fn oldest_waiters_are_admitted_until_their_requests_fill_the_window() {
    let now = Instant::now();
    let window = Window::new(DELAY, now);
    let mut waiters = [3, 1, 2].map(|priority| enqueue_waiter(&window, priority, now + LONG_TIMEOUT));
    let progress = create_progress(0, MIN_WINDOW_SIZE - 4);
    assert!(window.admit_waiters(progress, now));
    let grants = waiters.each_mut().map(|waiter| waiter.try_recv().ok());
    assert_eq!(grants.each_ref().map(Option::is_some), [false, true, true]);
    assert!(window.admit_waiters(progress, now));

    drop(grants);
    assert!(window.is_full(create_progress(0, 0), false) && !window.is_full(progress, true));
    assert!(!window.admit_waiters(progress, now));
    assert!(!window.is_full(progress, false));
    assert!(window.is_full(create_progress(0, MAX_OVERCOMMIT_FACTOR * MIN_WINDOW_SIZE), true));
}

#[test]
fn cancelled_waiters_take_no_part_of_the_window() {
    let now = Instant::now();
    let window = Window::new(DELAY, now);
    (0..1000).for_each(|priority| drop(enqueue_waiter(&window, priority, now + LONG_TIMEOUT)));
    let mut waiter = enqueue_waiter(&window, 1000, now + LONG_TIMEOUT);
    window.admit_waiters(create_progress(0, 0), now);
    assert!(waiter.try_recv().is_ok());
}

#[test]
fn wait_fails_at_its_deadline_and_when_the_window_is_closed() {
    let now = Instant::now();
    let window = Window::new(DELAY, now);
    let (mut old, mut young) =
        (enqueue_waiter(&window, 1, now + LONG_TIMEOUT), enqueue_waiter(&window, 2, now + DELAY));
    window.admit_waiters(create_progress(0, MIN_WINDOW_SIZE), now + DELAY);
    assert_eq!(
        [old.try_recv().err(), young.try_recv().err()],
        [TryRecvError::Empty, TryRecvError::Closed].map(Some)
    );
    window.close();
    for mut waiter in [old, enqueue_waiter(&window, 3, now + LONG_TIMEOUT)] {
        assert_eq!(waiter.try_recv().err(), Some(TryRecvError::Closed));
    }
}
