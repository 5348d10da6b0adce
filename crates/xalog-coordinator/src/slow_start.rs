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
use smallvec::SmallVec;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout_at,
};
use xalog_proto::Completion;

use crate::{
    Branch, BranchResults, TransactionError,
    branches::{BranchSet, ExecuteOptions},
};

/// The limit on transactions in their two stages starts at this for each node, and doubles periodically.
const INITIAL_WINDOW: usize = 2;
const WINDOW_DOUBLING_TIME: Duration = Duration::from_millis(400);
/// After this there is no limit.
const WINDOW_DURATION: Duration = Duration::from_secs(3);
/// Latencies are compared over periods of this length.
const COMPARISON_PERIOD: Duration = Duration::from_secs(3);
/// The slow start ends after a period in which the node took at most this multiple of the others' time.
const MAX_LATENCY_RATIO: u32 = 2;
const MAX_DURATION: Duration = Duration::from_secs(60);
/// Coordinators end a slow start at different times, and so may disagree on the order of two nodes.
/// This ends such a deadlock.
const MAX_SECOND_STAGE_LOCK_TIMEOUT: Duration = Duration::from_millis(50);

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

    fn is_active(&self, get_time: impl FnOnce() -> Instant) -> bool {
        self.is_active.load(Ordering::Relaxed)
            && self.update_restart(|restart| {
                restart.take_if(|restart| get_time() - restart.time >= MAX_DURATION);
            })
    }

    /// Grows the window to its size at `now`. Returns it with the time of its end, unless that has passed.
    fn grow_window(&self, now: Instant) -> Option<(Arc<Semaphore>, Instant)> {
        let mut restart = self.restart.lock();
        let restart = restart.as_mut().filter(|restart| now < restart.time + WINDOW_DURATION)?;
        let doubling_count = (now - restart.time).div_duration_f64(WINDOW_DOUBLING_TIME);
        let size = (INITIAL_WINDOW as f64 * doubling_count.exp2()) as usize;
        restart.window.add_permits(size.saturating_sub(restart.window_size));
        restart.window_size = restart.window_size.max(size);
        Some((restart.window.clone(), restart.time + WINDOW_DURATION))
    }

    async fn enter_window(&self) -> Option<OwnedSemaphorePermit> {
        let (window, end_time) = self.grow_window(Instant::now())?;
        let permit = timeout_at(end_time.into(), window.acquire_owned()).await.ok()?.ok();
        self.grow_window(Instant::now());
        permit
    }

    fn record_latencies(&self, latencies: [Duration; 2], now: Instant) {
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

/// Handle indexes of the restarted nodes, and of the others.
pub(crate) type Stages = [SmallVec<[usize; 4]>; 2];

impl BranchSet {
    /// Returns `None` unless the transaction has both kinds of node.
    pub fn plan_stages(&self) -> Option<Stages> {
        let is_restarted = |index: &usize| self.get_store(*index).slow_start.is_active(Instant::now);
        if !(0..self.handles.len()).any(|index| is_restarted(&index)) {
            return None;
        }
        let stages: Stages = (0..self.handles.len()).partition::<SmallVec<_>, _>(is_restarted).into();
        stages.iter().all(|stage| !stage.is_empty()).then_some(stages)
    }

    /// Only for the first call, whose branches are in the order of the handles.
    pub async fn execute_in_stages(
        &mut self,
        stages: Stages,
        mut branches: Vec<Branch>,
        completion: Completion,
        options: ExecuteOptions,
    ) -> Result<BranchResults, TransactionError> {
        let [first_branches, second_branches] = stages.each_ref().map(|stage| -> Vec<Branch> {
            let take_branch = |&index: &usize| Branch {
                node_index: branches[index].node_index,
                operations: std::mem::take(&mut branches[index].operations),
            };
            stage.iter().map(take_branch).collect()
        });
        // One window only: waiting for a second would leave the first one's permit unused.
        let _permit = self.get_store(stages[0][0]).slow_start.enter_window().await;
        // The other keys are not claimed: a claim would delay their writers just as a lock does.
        self.wait_for_turn(&first_branches, &stages[0], options).await?;
        let first_policy = self.choose_lock_policy(options, first_branches.len());
        let (is_ordered, lock_timeout) = self.choose_lock_policy(options, self.handles.len());
        let second_policy = (is_ordered, lock_timeout.min(MAX_SECOND_STAGE_LOCK_TIMEOUT));

        let start_time = Instant::now();
        let first_results =
            self.send_branches(first_branches, &stages[0], completion, false, first_policy, options).await?;
        let middle_time = Instant::now();
        let second_results = self
            .send_branches(second_branches, &stages[1], completion, false, second_policy, options)
            .await?;
        let end_time = Instant::now();
        for &index in &stages[0] {
            let latencies = [middle_time - start_time, end_time - middle_time];
            self.get_store(index).slow_start.record_latencies(latencies, end_time);
        }

        let mut results = vec![Vec::new(); branches.len()];
        for (&index, result) in stages.iter().flatten().zip(first_results.into_iter().chain(second_results)) {
            results[index] = result;
        }
        Ok(results)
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
        assert!(!slow_start.is_active(|| now + MAX_DURATION));
    }

    #[test]
    fn window_doubles_periodically_and_then_ends() {
        let (slow_start, start_time) = (SlowStart::new(1), Instant::now());
        slow_start.record_connection(2, start_time);
        let sizes = [Duration::ZERO, 2 * WINDOW_DOUBLING_TIME, WINDOW_DURATION].map(|age| {
            slow_start.grow_window(start_time + age).map(|(window, _)| window.available_permits())
        });
        assert_eq!(sizes, [Some(INITIAL_WINDOW), Some(4 * INITIAL_WINDOW), None]);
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
