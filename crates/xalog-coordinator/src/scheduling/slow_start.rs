//! Keeps a restarted node's latency away from the locks on other nodes.
//!
//! Its caches are empty and every retried transaction reaches it at once, so a branch takes tens of
//! times longer there. Its siblings would hold their locks for as long, and delay transactions that
//! never use that node. Such branches therefore run first, while their transaction holds nothing
//! else. Their number is limited at first, so that the retries queue here and not behind locks.
//! The second stage bypasses the key queues, so this applies only to transactions that are retried.
//! See `journal/storm.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout_at,
};

use crate::tuning::{
    COMPARISON_PERIOD, INITIAL_SLOW_START_WINDOW, MAX_LATENCY_RATIO, MAX_SLOW_START_DURATION,
    SLOW_START_DOUBLING_TIME, SLOW_START_WINDOW_DURATION,
};

struct Restart {
    time: Instant,
    window: Arc<Semaphore>,
    window_size: usize,
    period_start_time: Instant,
    /// Sums over the period's transactions, for the restarted nodes and for the others.
    stage_latencies: [Duration; 2],
}

/// The state of one store.
pub(crate) struct SlowStart {
    /// Whether `restart` is set. Every transaction reads it.
    is_active: AtomicBool,
    /// 0 if none is known.
    incarnation: AtomicU64,
    restart: Mutex<Option<Restart>>,
}

impl SlowStart {
    pub fn new(incarnation: u64) -> Self {
        Self { is_active: false.into(), incarnation: incarnation.into(), restart: Mutex::default() }
    }

    /// Begins a slow start if the node has restarted since the previous connection.
    pub fn record_connection(&self, incarnation: u64, now: Instant) {
        if ![0, incarnation].contains(&self.incarnation.swap(incarnation, Ordering::Relaxed)) {
            let new_restart = Restart {
                time: now,
                window: Arc::new(Semaphore::new(0)),
                window_size: 0,
                period_start_time: now,
                stage_latencies: Default::default(),
            };
            self.update_restart(|restart| *restart = Some(new_restart));
        }
    }

    /// Returns whether the slow start is active afterwards.
    fn update_restart(&self, update: impl FnOnce(&mut Option<Restart>)) -> bool {
        let mut restart = self.restart.lock();
        update(&mut restart);
        self.is_active.store(restart.is_some(), Ordering::Relaxed);
        restart.is_some()
    }

    pub fn is_active(&self, get_time: impl FnOnce() -> Instant) -> bool {
        self.is_active.load(Ordering::Relaxed)
            && self.update_restart(|restart| {
                restart.take_if(|restart| get_time() - restart.time >= MAX_SLOW_START_DURATION);
            })
    }

    /// Grows the window to its size at `now`. Returns it with the time of its end, unless that has passed.
    fn grow_window(&self, now: Instant) -> Option<(Arc<Semaphore>, Instant)> {
        let mut restart = self.restart.lock();
        let restart = restart.as_mut().filter(|restart| now < restart.time + SLOW_START_WINDOW_DURATION)?;
        let doubling_count = (now - restart.time).div_duration_f64(SLOW_START_DOUBLING_TIME);
        let size = (INITIAL_SLOW_START_WINDOW as f64 * doubling_count.exp2()) as usize;
        restart.window.add_permits(size.saturating_sub(restart.window_size));
        restart.window_size = restart.window_size.max(size);
        Some((restart.window.clone(), restart.time + SLOW_START_WINDOW_DURATION))
    }

    pub async fn enter_window(&self) -> Option<OwnedSemaphorePermit> {
        let (window, end_time) = self.grow_window(Instant::now())?;
        let permit = timeout_at(end_time.into(), window.acquire_owned()).await.ok()?.ok();
        self.grow_window(Instant::now());
        permit
    }

    pub fn record_latencies(&self, latencies: [Duration; 2], now: Instant) {
        self.update_restart(|restart| {
            restart.take_if(|Restart { period_start_time, stage_latencies, .. }| {
                *stage_latencies = [0, 1].map(|stage| stage_latencies[stage] + latencies[stage]);
                if now - *period_start_time < COMPARISON_PERIOD {
                    return false;
                }
                *period_start_time = now;
                let [restarted_latency, other_latency] = std::mem::take(stage_latencies);
                restarted_latency <= MAX_LATENCY_RATIO * other_latency
            });
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_incarnation_begins_a_slow_start() {
        let (slow_start, now) = (SlowStart::new(0), Instant::now());
        for (incarnation, is_active) in [(7, false), (7, false), (8, true)] {
            slow_start.record_connection(incarnation, now);
            assert_eq!(slow_start.is_active(|| now), is_active);
        }
        assert!(!slow_start.is_active(|| now + MAX_SLOW_START_DURATION));
    }

    #[test]
    fn window_doubles_periodically_and_then_ends() {
        let (slow_start, start_time) = (SlowStart::new(1), Instant::now());
        slow_start.record_connection(2, start_time);
        let sizes = [Duration::ZERO, 2 * SLOW_START_DOUBLING_TIME, SLOW_START_WINDOW_DURATION].map(|age| {
            slow_start.grow_window(start_time + age).map(|(window, _)| window.available_permits())
        });
        assert_eq!(sizes, [Some(INITIAL_SLOW_START_WINDOW), Some(4 * INITIAL_SLOW_START_WINDOW), None]);
    }

    #[test]
    fn slow_start_ends_after_a_whole_period_of_normal_latency() {
        let (slow_start, start_time) = (SlowStart::new(1), Instant::now());
        slow_start.record_connection(2, start_time);
        for (second, latency_ms, is_active) in [(1, 90, true), (3, 1, true), (4, 1, true), (6, 3, false)] {
            let now = start_time + Duration::from_secs(second);
            slow_start.record_latencies([latency_ms, 1].map(Duration::from_millis), now);
            assert_eq!(slow_start.is_active(|| now), is_active, "at second {second}");
        }
    }
}
