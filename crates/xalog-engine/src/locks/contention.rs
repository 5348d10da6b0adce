//! The policy for a contended key: who may wait, for how long, and when the others should return.
//!
//! A waiter keeps its other locks, on other nodes too, so a long queue on one key stops unrelated work.
//! The queue is therefore short, and the backlog waits in the clients, holding nothing. See
//! `journal/lock-policy.md`.

use std::{
    hash::BuildHasher,
    sync::atomic::{AtomicU32, AtomicU64, Ordering},
    time::Duration,
};

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_proto::ExecuteRequest;

use crate::{
    locks::{LockMode, WaitLimit, conflict_budget::ConflictBudget},
    tuning::{
        CONFLICT_COST, DEFAULT_LOCK_TIMEOUT_MS, EXTENSION_PERIOD_RATIO, HOLD_SAMPLE_INTERVAL,
        HOT_KEY_REFUSAL_INTERVAL, INITIAL_HOLD_TIME_US, LONG_QUEUE_WAITER_COUNT, LONG_WAIT_HOLD_COUNT,
        LONG_WAIT_TIMEOUT_COST, MAX_EXPECTED_LOCK_WAIT, MAX_EXTENDED_WAIT, MAX_STALL_DELAY,
        MAX_TURN_EXTENSION_HOLD_COUNT, MIN_DEFAULT_WAITER_COUNT, MIN_LOCK_WAIT_TIMEOUT, MIN_PASSING_AGE,
        MIN_PASSING_REMAINING_TIME, MIN_STARVING_AGE, OLDER_WAIT_HOLD_COUNT, RETRY_SCHEDULE_COUNT,
        STALLED_HOLD_TIME, TURN_LENGTH_PERCENT,
    },
};

/// What one request says about its waits.
#[derive(Clone, Copy)]
pub struct WaitParameters {
    /// For all of its waits together.
    pub lock_timeout: Duration,
    /// The caller chose `lock_timeout`, or holds no lock elsewhere.
    permits_unlimited_queue: bool,
    /// Set if the caller retries: the start of its first attempt, and its deadline.
    retry_period: Option<(Instant, Instant)>,
}

impl WaitParameters {
    pub fn for_read(lock_timeout_ms: Option<u32>) -> Self {
        let lock_timeout = Duration::from_millis(lock_timeout_ms.unwrap_or(DEFAULT_LOCK_TIMEOUT_MS).into());
        Self { lock_timeout, permits_unlimited_queue: true, retry_period: None }
    }

    /// When the caller gives the work up, if it has said so.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.retry_period.map(|(_, deadline)| deadline)
    }

    pub fn for_execute(request: &ExecuteRequest) -> Self {
        let mut parameters = Self {
            permits_unlimited_queue: request.lock_timeout_ms.is_some(),
            ..Self::for_read(request.lock_timeout_ms)
        };
        if let Some(remaining_time_ms) = request.remaining_time_ms {
            let [age, remaining_time] = [request.transaction_age_ms, remaining_time_ms]
                .map(|time_ms| Duration::from_millis(time_ms.into()));
            let now = Instant::now();
            parameters.lock_timeout = parameters.lock_timeout.min(remaining_time);
            parameters.retry_period = Some((now.checked_sub(age).unwrap_or(now), now + remaining_time));
        }
        parameters
    }
}

pub struct ContentionPolicy {
    start_time: Instant,
    conflict_budget: ConflictBudget,
    /// A running 20th percentile of the time from a branch's start to its commit.
    hold_time_us: AtomicU32,
    /// For each key, the last time at which a refused request was told to return, since `start_time`.
    last_turns_us: Box<[AtomicU64]>,
    refusal_count: AtomicU32,
    /// `refusal_count` at the last refusal of an exclusive request whose key only readers held, none of them stalled.
    last_starvation_number: Mutex<Option<u32>>,
    /// For each key, `refusal_count` at its last refusal.
    last_refusal_numbers: Box<[AtomicU32]>,
    /// No [`ExtendedWait`] starts before this.
    next_extension_time: Mutex<Instant>,
}

impl Default for ContentionPolicy {
    fn default() -> Self {
        Self {
            start_time: Instant::now(),
            conflict_budget: ConflictBudget::default(),
            hold_time_us: INITIAL_HOLD_TIME_US.into(),
            next_extension_time: Instant::now().into(),
            refusal_count: AtomicU32::new(0),
            last_starvation_number: Mutex::default(),
            last_refusal_numbers: (0..RETRY_SCHEDULE_COUNT).map(|_| AtomicU32::new(0)).collect(),
            last_turns_us: (0..RETRY_SCHEDULE_COUNT).map(|_| AtomicU64::new(0)).collect(),
        }
    }
}

/// A writer's wait beyond its timeout, for the readers that held its key when it was queued. It stops every later
/// reader, so a node has one at a time, for a bounded share of the time.
pub struct ExtendedWait<'a> {
    policy: &'a ContentionPolicy,
    start_time: Instant,
    pub timeout: Duration,
}

impl Drop for ExtendedWait<'_> {
    fn drop(&mut self) {
        *self.policy.next_extension_time.lock() =
            self.start_time + EXTENSION_PERIOD_RATIO * self.start_time.elapsed();
    }
}

fn compute_key_index(key: &[u8]) -> usize {
    FixedState::default().hash_one(key) as usize % RETRY_SCHEDULE_COUNT
}

impl ContentionPolicy {
    /// Records a refusal, and returns `Error.is_congested`. Fewer transactions in flight would
    /// not prevent the conflicts of a stalled holder, or those of a hot key, which has a large share of the refusals
    /// or a backlog. They would leave gaps between a hot key's readers, which matters only while readers keep writers
    /// out. Without a `hold_age`, the holder is a range lock, which may have stalled.
    pub fn record_refusal(
        &self,
        key: &[u8],
        mode: LockMode,
        is_held_for_writing: bool,
        hold_age: Option<Duration>,
    ) -> bool {
        let number = self.refusal_count.fetch_add(1, Ordering::Relaxed);
        let is_recent = |last_number: u32| number.wrapping_sub(last_number) <= HOT_KEY_REFUSAL_INTERVAL;
        let key_index = compute_key_index(key);
        let is_hot = is_recent(self.last_refusal_numbers[key_index].swap(number, Ordering::Relaxed))
            || self.has_backlog(key_index);
        let is_between_writers = mode.is_write() && is_held_for_writing;
        let is_holder_active = hold_age
            .is_some_and(|age| age < STALLED_HOLD_TIME.max(OLDER_WAIT_HOLD_COUNT * self.get_hold_time()));
        // Adds get their phase together, which fewer transactions in flight would only make smaller.
        if mode == LockMode::Exclusive && !is_held_for_writing && is_holder_active {
            *self.last_starvation_number.lock() = Some(number);
        }
        (!is_hot || (!is_between_writers && self.last_starvation_number.lock().is_some_and(is_recent)))
            && is_holder_active
    }

    /// Whether the key's turns reach beyond the longest wait. Among many saturated keys, none has a large share of
    /// the refusals. See `journal/saturated-rows.md`.
    fn has_backlog(&self, key_index: usize) -> bool {
        let last_turn = Duration::from_micros(self.last_turns_us[key_index].load(Ordering::Relaxed));
        last_turn > self.start_time.elapsed() + OLDER_WAIT_HOLD_COUNT * self.get_hold_time()
    }

    /// The median would include waits for locks, so longer timeouts would lengthen it without bound.
    pub fn record_commit(&self, branch_start_time: Instant, sequence: u64) {
        if sequence.is_multiple_of(HOLD_SAMPLE_INTERVAL) {
            self.conflict_budget.change_balance(HOLD_SAMPLE_INTERVAL as i32);
            let time_us = self.hold_time_us.load(Ordering::Relaxed);
            let is_longer = branch_start_time.elapsed().as_micros() > time_us.into();
            // Four steps up balance one step down.
            let time_us =
                if is_longer { time_us.saturating_add(time_us / 64 + 1) } else { time_us - time_us / 16 };
            self.hold_time_us.store(time_us, Ordering::Relaxed);
        }
    }

    pub fn get_hold_time(&self) -> Duration {
        Duration::from_micros(self.hold_time_us.load(Ordering::Relaxed).into())
    }

    /// What a long wait adds to [`Self::get_wait_timeout`].
    pub fn get_long_wait_time(&self) -> Duration {
        self.get_hold_time().max(MIN_LOCK_WAIT_TIMEOUT) * LONG_WAIT_HOLD_COUNT
    }

    pub fn permits_long_wait(&self, parameters: &WaitParameters) -> bool {
        parameters.retry_period.is_some() && self.conflict_budget.is_available()
    }

    pub fn record_long_wait_timeout(&self) {
        self.conflict_budget.change_balance(-LONG_WAIT_TIMEOUT_COST);
    }

    /// For each wait and each refusal.
    pub fn record_conflict(&self) {
        self.conflict_budget.change_balance(-CONFLICT_COST);
    }

    pub fn get_wait_limit(&self, parameters: &WaitParameters) -> WaitLimit {
        match parameters.retry_period {
            Some((start_time, _)) => {
                let max_exclusive_count =
                    if self.permits_long_wait(parameters) { LONG_QUEUE_WAITER_COUNT } else { 1 };
                WaitLimit { max_exclusive_count, retry_start_time: Some(start_time) }
            }
            None if parameters.permits_unlimited_queue => WaitLimit::UNLIMITED,
            None => {
                let count = MAX_EXPECTED_LOCK_WAIT.div_duration_f32(self.get_hold_time()) as usize;
                WaitLimit { max_exclusive_count: count.max(MIN_DEFAULT_WAITER_COUNT), retry_start_time: None }
            }
        }
    }

    /// No node sees a deadlock across nodes. Its younger party times out first, so that the older one proceeds.
    pub fn get_wait_timeout(
        &self,
        parameters: &WaitParameters,
        holder_start_time: Option<Instant>,
    ) -> Duration {
        let Some((start_time, _)) = parameters.retry_period else { return parameters.lock_timeout };
        let is_older = holder_start_time.is_none_or(|holder_start_time| start_time < holder_start_time);
        self.get_hold_time().max(MIN_LOCK_WAIT_TIMEOUT) * if is_older { OLDER_WAIT_HOLD_COUNT } else { 1 }
    }

    /// Readers that overlap, and that each hold a key for longer than a wait lasts, would otherwise starve its writers.
    pub fn try_extend_wait(&self, parameters: &WaitParameters) -> Option<ExtendedWait<'_>> {
        let now = Instant::now();
        let age = Some(now - parameters.retry_period?.0).filter(|age| *age >= MIN_STARVING_AGE)?;
        let mut next_time = Some(self.next_extension_time.lock()).filter(|next_time| **next_time <= now)?;
        let timeout = (age / 2).min(MAX_EXTENDED_WAIT);
        *next_time = now + EXTENSION_PERIOD_RATIO * timeout;
        Some(ExtendedWait { policy: self, start_time: now, timeout })
    }

    /// Returns the retry delay of a refused request. Refused writers get successive turns, about as
    /// far apart as the key can serve them. `hold_age` is the age of the key's oldest lock.
    pub fn schedule_retry(
        &self,
        key: &[u8],
        mode: LockMode,
        parameters: &WaitParameters,
        hold_age: Duration,
    ) -> Duration {
        let last_turn_us = &self.last_turns_us[compute_key_index(key)];
        let (now, hold_time) = (Instant::now(), self.get_hold_time());
        let turn_length =
            (hold_time + hold_age.min(MAX_TURN_EXTENSION_HOLD_COUNT * hold_time)) * TURN_LENGTH_PERCENT / 100;
        let stall_delay = (hold_age / 2).min(MAX_STALL_DELAY);
        // A lost update only gives two requests one turn.
        let last_turn = self.start_time + Duration::from_micros(last_turn_us.load(Ordering::Relaxed));
        let turn = last_turn.max(now + stall_delay) + turn_length;
        let Some((start_time, deadline)) = parameters.retry_period else { return turn - now };
        // A turn just before the deadline would replace waiters that can still finish, and then time out.
        let remaining_time = deadline.saturating_duration_since(now);
        let has_turn = turn - now < remaining_time / 2;
        if has_turn && mode == LockMode::Exclusive {
            last_turn_us.store((turn - self.start_time).as_micros() as u64, Ordering::Relaxed);
        }
        let age = now - start_time;
        let unscheduled_delay = stall_delay + turn_length + age / 4;
        match mode {
            LockMode::Exclusive if has_turn => turn - now,
            // Work that has already waited in the backlog passes it, so that only new work is given up.
            LockMode::Exclusive if age >= MIN_PASSING_AGE && remaining_time > MIN_PASSING_REMAINING_TIME => {
                unscheduled_delay.min(remaining_time / 2)
            }
            LockMode::Exclusive => remaining_time + turn_length,
            // Requests that share the key need not return one by one.
            LockMode::FieldRead | LockMode::Shared | LockMode::Escrow => unscheduled_delay,
        }
    }
}
