//! Limits the transactions that a restarted node gets at first.
//!
//! Its caches are empty and every retried transaction reaches it at once. With the limit, the retries queue here
//! and not behind locks. Meanwhile its branches run first, as [`crate::protocol::stages`] describes, before any
//! latency has shown that it is slow. See `journal/storm.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Instant,
};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout_at,
};

use crate::tuning::{INITIAL_SLOW_START_WINDOW, SLOW_START_DOUBLING_TIME, SLOW_START_WINDOW_DURATION};

struct Restart {
    time: Instant,
    window: Arc<Semaphore>,
    window_size: usize,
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
            let new_restart = Restart { time: now, window: Arc::new(Semaphore::new(0)), window_size: 0 };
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
                restart.take_if(|restart| get_time() - restart.time >= SLOW_START_WINDOW_DURATION);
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
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_a_new_incarnation_begins_a_slow_start() {
        let (slow_start, now) = (SlowStart::new(0), Instant::now());
        for (incarnation, is_active) in [(7, false), (7, false), (8, true)] {
            slow_start.record_connection(incarnation, now);
            assert_eq!(slow_start.is_active(|| now), is_active);
        }
        assert!(!slow_start.is_active(|| now + SLOW_START_WINDOW_DURATION));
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
}
