//! Adapts the lock timeout, and the number of transactions that hold locks, to the load.
//!
//! The key queues cannot foresee conflicts with scans or with other processes. Those grow with the
//! square of the transactions in flight, and each one lengthens the holds that cause the next. So
//! when nodes report many, further transactions wait here, holding nothing. Without such conflicts
//! there is no limit. See `journal/load-control.md`.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{CoordinatorOptions, coordinator::Shared, id::TransactionId};

/// The limit changes once in each period.
const PERIOD: Duration = Duration::from_millis(50);
/// A permit lapses after this many periods, so that transactions that wait for a stalled node or a
/// stalled branch do not keep the others out.
const PERMIT_PERIOD_COUNT: usize = 4;
const MIN_LIMIT: usize = 8;
/// The limit falls by a fifth if more of a period's transactions than this met a conflict on a node,
/// and by half if more than a tenth did. Otherwise it rises by up to an eighth.
const MAX_CONFLICT_PERCENT: usize = 4;
/// A limit rises by at most 1 plus the square of the periods since its last decrease, divided by this.
const STEP_DIVISOR: usize = 16;
/// Fewer conflicts in a period are no evidence.
const MIN_CONFLICT_COUNT: usize = 3;
/// A limit rises only while it is in use. After this many periods in a row without, it is removed, so
/// that it cannot delay a later burst of unrelated transactions.
const MAX_UNUSED_PERIOD_COUNT: usize = 40;
const TIMEOUT_HOLD_COUNT: u32 = 3;
/// The longest that the parallel lock timeout grows by itself.
const MAX_ADAPTIVE_TIMEOUT: Duration = Duration::from_millis(100);

/// The period in which a transaction was admitted.
#[derive(Debug)]
pub(crate) struct Permit(usize);

/// Identifies a transaction in the queue. The oldest goes first.
pub(crate) type Ticket = (u64, TransactionId);

struct State {
    limit: usize,
    period: usize,
    /// The permits that are not returned, by their period modulo the array's length.
    permit_counts: [usize; PERMIT_PERIOD_COUNT],
    /// Of this period.
    max_permit_count: usize,
    finished_count: usize,
    conflict_count: usize,
    /// The period in which the limit was last lowered. Older conflicts say nothing about the new limit.
    decrease_period: usize,
    /// The last period in which at least half of the limit was in use.
    last_used_period: usize,
    waiters: BTreeMap<Ticket, oneshot::Sender<Permit>>,
}

pub(crate) struct LoadControl {
    state: Mutex<State>,
    /// A moving average of the time from a commit's append to its last acknowledgement. That is two
    /// syncs and a round trip, as a lock's hold time is, but it never includes a wait for a lock.
    commit_latency_us: AtomicU32,
}

impl Default for LoadControl {
    fn default() -> Self {
        let state = State {
            limit: usize::MAX,
            period: 0,
            permit_counts: [0; PERMIT_PERIOD_COUNT],
            max_permit_count: 0,
            finished_count: 0,
            conflict_count: 0,
            decrease_period: 0,
            last_used_period: 0,
            waiters: BTreeMap::new(),
        };
        Self { state: Mutex::new(state), commit_latency_us: AtomicU32::new(0) }
    }
}

impl State {
    fn count_permits(&self) -> usize {
        self.permit_counts.iter().sum()
    }

    fn issue_permit(&mut self) -> Permit {
        self.permit_counts[self.period % PERMIT_PERIOD_COUNT] += 1;
        self.max_permit_count = self.max_permit_count.max(self.count_permits());
        Permit(self.period)
    }

    fn revoke_permit(&mut self, Permit(period): Permit) {
        if self.period - period < PERMIT_PERIOD_COUNT {
            self.permit_counts[period % PERMIT_PERIOD_COUNT] -= 1;
        }
    }

    fn admit_waiters(&mut self) {
        while self.count_permits() < self.limit
            && let Some((_, waiter)) = self.waiters.pop_first()
        {
            if let Err(permit) = waiter.send(self.issue_permit()) {
                self.revoke_permit(permit);
            }
        }
    }
}

impl LoadControl {
    /// The error receives the permit later. A waiter that gives up must call [`Self::cancel_wait`].
    pub fn acquire_permit(&self, ticket: Ticket) -> Result<Permit, oneshot::Receiver<Permit>> {
        let mut state = self.state.lock();
        if state.count_permits() < state.limit {
            return Ok(state.issue_permit());
        }
        let (sender, receiver) = oneshot::channel();
        state.waiters.insert(ticket, sender);
        Err(receiver)
    }

    /// A permit that was sent but never received lapses like any other.
    pub fn cancel_wait(&self, ticket: Ticket) {
        self.state.lock().waiters.remove(&ticket);
    }

    pub fn get_period(&self) -> usize {
        self.state.lock().period
    }

    /// Counts a lock conflict of `period` whose retry has succeeded. One that persists is due to a
    /// stalled branch, which no limit helps against.
    pub fn record_resolved_conflict(&self, period: usize) {
        let mut state = self.state.lock();
        state.conflict_count += usize::from(period >= state.decrease_period);
    }

    pub fn return_permit(&self, permit: Permit) {
        let mut state = self.state.lock();
        state.finished_count += 1;
        state.revoke_permit(permit);
        state.admit_waiters();
    }

    fn end_period(&self) {
        let state = &mut *self.state.lock();
        state.period += 1;
        state.permit_counts[state.period % PERMIT_PERIOD_COUNT] = 0;
        let has_many_conflicts = state.conflict_count * 100 > state.finished_count * MAX_CONFLICT_PERCENT;
        if has_many_conflicts && state.conflict_count >= MIN_CONFLICT_COUNT {
            let divisor = if state.conflict_count * 10 > state.finished_count { 2 } else { 5 };
            let limit = state.limit.min(state.max_permit_count);
            state.limit = (limit - limit / divisor).max(MIN_LIMIT);
            state.decrease_period = state.period;
        } else if !has_many_conflicts && state.max_permit_count >= state.limit / 2 {
            // Soon after a decrease the step does not depend on the limit, so that the limits of competing
            // coordinators converge. With proportional steps alone, their ratios would persist.
            let max_step = 1 + (state.period - state.decrease_period).saturating_pow(2) / STEP_DIVISOR;
            state.limit = state.limit.saturating_add((state.limit / 8).min(max_step));
        }
        if state.max_permit_count >= state.limit / 2 || state.decrease_period == state.period {
            state.last_used_period = state.period;
        } else if state.period - state.last_used_period >= MAX_UNUSED_PERIOD_COUNT {
            state.limit = usize::MAX;
        }
        (state.finished_count, state.conflict_count) = (0, 0);
        state.max_permit_count = state.count_permits();
        state.admit_waiters();
    }

    pub fn record_commit_latency(&self, latency: Duration) {
        let sample = latency.min(MAX_ADAPTIVE_TIMEOUT).as_micros() as u32;
        // A lost update only drops a sample.
        let average = self.commit_latency_us.load(Ordering::Relaxed);
        self.commit_latency_us.store(average - average / 16 + sample / 16, Ordering::Relaxed);
    }

    /// Long enough to wait for a few holders in turn, so that mostly deadlocks time out.
    pub fn get_parallel_lock_timeout(&self, options: &CoordinatorOptions) -> Duration {
        let hold_time = Duration::from_micros(self.commit_latency_us.load(Ordering::Relaxed).into());
        let timeout = (TIMEOUT_HOLD_COUNT * hold_time).min(MAX_ADAPTIVE_TIMEOUT).min(options.lock_timeout);
        timeout.max(options.parallel_lock_timeout)
    }
}

pub(crate) async fn run_load_control(shared: Arc<Shared>) {
    loop {
        tokio::time::sleep(PERIOD).await;
        shared.load_control.end_period();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_ticket(priority: u64) -> Ticket {
        (priority, TransactionId { epoch: 1, sequence: priority })
    }

    /// Admits up to `demand` transactions together, ends them, and returns their number.
    fn run_period(control: &LoadControl, demand: usize, conflict_count: usize) -> usize {
        let permits: Vec<_> =
            (0..demand).map_while(|_| control.acquire_permit(create_ticket(0)).ok()).collect();
        control.cancel_wait(create_ticket(0));
        let admitted_count = permits.len();
        permits.into_iter().for_each(|permit| control.return_permit(permit));
        (0..conflict_count).for_each(|_| control.record_resolved_conflict(control.get_period()));
        control.end_period();
        admitted_count
    }

    fn create_limited_control() -> LoadControl {
        let control = LoadControl::default();
        (0..20).for_each(|_| _ = run_period(&control, 1000, 1000));
        control
    }

    #[test]
    fn rare_conflicts_set_no_limit() {
        let control = LoadControl::default();
        assert!((0..20).all(|_| run_period(&control, 5000, 50) == 5000));
    }

    #[test]
    fn conflicts_from_before_a_decrease_cause_no_second_one() {
        let control = LoadControl::default();
        run_period(&control, 1000, 1000);
        (0..1000).for_each(|_| control.record_resolved_conflict(0));
        assert_eq!(run_period(&control, 1000, 0), 500);
        assert!(run_period(&control, 1000, 0) > 500);
    }

    #[test]
    fn limit_falls_with_conflicts_and_rises_again_without() {
        let control = create_limited_control();
        assert_eq!(run_period(&control, 1000, 0), MIN_LIMIT);
        assert!((0..60).any(|_| run_period(&control, 1000, 0) == 1000));
    }

    #[test]
    fn limits_of_coordinators_that_conflict_with_each_other_converge() {
        let controls = [LoadControl::default(), LoadControl::default()];
        let mut counts = [run_period(&controls[0], 400, 400), run_period(&controls[1], 40, 40)];
        for _ in 0..400 {
            let conflict_count = if counts[0] + counts[1] > 200 { 100 } else { 0 };
            counts = controls.each_ref().map(|control| run_period(control, 1000, conflict_count));
        }
        assert!(counts[0].abs_diff(counts[1]) <= 10 && counts[1] >= 40, "{counts:?}");
    }

    #[test]
    fn unused_limit_is_removed() {
        let control = create_limited_control();
        (0..MAX_UNUSED_PERIOD_COUNT).for_each(|_| _ = run_period(&control, 1, 0));
        assert_eq!(run_period(&control, 5000, 0), 5000);
    }

    #[test]
    fn oldest_waiter_is_admitted_first_and_a_dropped_one_takes_no_permit() {
        let control = create_limited_control();
        let mut permits: Vec<_> =
            (0..MIN_LIMIT).map(|_| control.acquire_permit(create_ticket(0)).unwrap()).collect();
        let [mut young, dropped, mut old] =
            [3, 1, 2].map(|age| control.acquire_permit(create_ticket(age)).unwrap_err());
        drop(dropped);
        control.return_permit(permits.pop().unwrap());
        assert!(old.try_recv().is_ok() && young.try_recv().is_err());
    }

    #[test]
    fn stalled_transactions_stop_counting_against_the_limit() {
        let control = create_limited_control();
        let stalled: Vec<_> =
            (0..MIN_LIMIT).map(|_| control.acquire_permit(create_ticket(0)).unwrap()).collect();
        (0..PERMIT_PERIOD_COUNT).for_each(|_| control.end_period());
        assert_eq!(control.state.lock().count_permits(), 0);
        stalled.into_iter().for_each(|permit| control.return_permit(permit));
        assert_eq!(run_period(&control, MIN_LIMIT, 0), MIN_LIMIT);
    }

    #[test]
    fn parallel_lock_timeout_follows_the_commit_latency_within_its_bounds() {
        let (control, options) = (LoadControl::default(), CoordinatorOptions::default());
        let get_timeout_ms = |latency_ms, options| {
            (0..200).for_each(|_| control.record_commit_latency(Duration::from_millis(latency_ms)));
            (control.get_parallel_lock_timeout(options).as_secs_f64() * 1e3).round()
        };
        assert_eq!(
            [1, 10, 5000, 1].map(|latency_ms| get_timeout_ms(latency_ms, &options)),
            [5.0, 30.0, 100.0, 5.0]
        );
        let short_options = CoordinatorOptions { lock_timeout: Duration::from_millis(20), ..options.clone() };
        assert_eq!(get_timeout_ms(10, &short_options), 20.0);
    }
}
