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
use tokio::time::Instant;
use xalog_proto::ExecuteRequest;

use crate::locks::{LockMode, WaitLimit};

const DEFAULT_LOCK_TIMEOUT_MS: u32 = 1000;
/// A caller that neither retries nor sets a lock timeout is refused if its wait would be longer.
const MAX_EXPECTED_WAIT: Duration = Duration::from_millis(100);
const MIN_DEFAULT_GROUP_COUNT: usize = 8;
const MIN_RETRIED_TIMEOUT: Duration = Duration::from_millis(2);
const INITIAL_HOLD_TIME_US: u32 = 2000;
/// One decision in this many updates the hold time, which every thread shares.
const HOLD_SAMPLE_INTERVAL: u64 = 7;
/// The longest advice on account of a stalled holder, and so the longest that its key is idle afterwards.
const MAX_STALL_DELAY: Duration = Duration::from_millis(500);
/// Keys with equal hashes share a schedule.
const SCHEDULE_COUNT: usize = 4096;

pub struct Tuning {
    pub evict: usize,
    groups: usize,
    young: f64,
    old: f64,
    spacing: f64,
    blind: bool,
    turn: u32,
    pub readers: u32,
    agespace: f64,
    down: u32,
    pub sync: bool,
}
pub static TUNING: std::sync::LazyLock<Tuning> = std::sync::LazyLock::new(|| {
    let get = |name, default: f64| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    Tuning {
        evict: get("XALOG_EVICT", 1.0) as usize,
        groups: get("XALOG_GROUPS", 1.0) as usize,
        young: get("XALOG_YOUNG", 1.0),
        old: get("XALOG_OLD", 8.0),
        spacing: get("XALOG_SPACING", 1.0),
        down: get("XALOG_DOWN", 4.0) as u32,
        readers: get("XALOG_READERS", 0.0) as u32,
        agespace: get("XALOG_AGESPACE", 1.0),
        turn: get("XALOG_TURN", 0.0) as u32,
        blind: get("XALOG_BLIND", 0.0) > 0.0,
        sync: get("XALOG_SYNC", 0.0) > 0.0,
    }
});

/// What one request says about its waits.
#[derive(Clone, Copy)]
pub struct WaitTerms {
    /// For all of its waits together.
    pub lock_timeout: Duration,
    /// The caller chose `lock_timeout`, or holds no lock elsewhere.
    queues_freely: bool,
    /// Set if the caller retries: the start of its first attempt, and its deadline.
    retry_period: Option<(Instant, Instant)>,
}

impl WaitTerms {
    pub fn for_read(lock_timeout_ms: Option<u32>) -> Self {
        let lock_timeout = Duration::from_millis(lock_timeout_ms.unwrap_or(DEFAULT_LOCK_TIMEOUT_MS).into());
        Self { lock_timeout, queues_freely: true, retry_period: None }
    }

    pub fn for_execute(request: &ExecuteRequest) -> Self {
        let mut terms = Self {
            queues_freely: request.lock_timeout_ms.is_some(),
            ..Self::for_read(request.lock_timeout_ms)
        };
        if let Some(remaining_time_ms) = request.remaining_time_ms {
            let [age, remaining_time] = [request.transaction_age_ms, remaining_time_ms]
                .map(|time_ms| Duration::from_millis(time_ms.into()));
            let now = Instant::now();
            terms.lock_timeout = terms.lock_timeout.min(remaining_time);
            terms.retry_period = Some((now.checked_sub(age).unwrap_or(now), now + remaining_time));
        }
        terms
    }

    pub fn is_retried(&self) -> bool {
        self.retry_period.is_some()
    }
}

pub struct ContentionPolicy {
    start_time: Instant,
    /// A running median of the time from a branch's start to its decision.
    hold_time_us: AtomicU32,
    /// For each key, the last time at which a refused request was told to return, since `start_time`.
    return_times_us: Box<[AtomicU64]>,
}

impl Default for ContentionPolicy {
    fn default() -> Self {
        Self {
            start_time: Instant::now(),
            hold_time_us: INITIAL_HOLD_TIME_US.into(),
            return_times_us: (0..SCHEDULE_COUNT).map(|_| AtomicU64::new(0)).collect(),
        }
    }
}

impl ContentionPolicy {
    /// A median, because a branch in doubt for hours must not move it.
    pub fn record_commit(&self, branch_start_time: Instant, sequence: u64) {
        if sequence.is_multiple_of(HOLD_SAMPLE_INTERVAL) {
            let median_us = self.hold_time_us.load(Ordering::Relaxed);
            let is_longer = branch_start_time.elapsed().as_micros() > median_us.into();
            let step_us = median_us / 64;
            let median_us = if is_longer {
                median_us.saturating_add(step_us + 1)
            } else {
                median_us - step_us * TUNING.down
            };
            self.hold_time_us.store(median_us, Ordering::Relaxed);
        }
    }

    pub fn get_hold_time(&self) -> Duration {
        Duration::from_micros(self.hold_time_us.load(Ordering::Relaxed).into())
    }

    pub fn get_wait_limit(&self, terms: &WaitTerms) -> WaitLimit {
        match terms.retry_period {
            Some((start_time, _)) => {
                WaitLimit { max_group_count: TUNING.groups, retry_start_time: Some(start_time) }
            }
            None if terms.queues_freely => WaitLimit::UNLIMITED,
            None => {
                let group_count = MAX_EXPECTED_WAIT.div_duration_f32(self.get_hold_time()) as usize;
                WaitLimit {
                    max_group_count: group_count.max(MIN_DEFAULT_GROUP_COUNT),
                    retry_start_time: None,
                }
            }
        }
    }

    /// No node sees a deadlock across nodes. Its younger party times out first, so that the older one proceeds.
    pub fn get_wait_timeout(&self, terms: &WaitTerms, holder_start_time: Option<Instant>) -> Duration {
        let Some((start_time, _)) = terms.retry_period else { return terms.lock_timeout };
        let is_older = holder_start_time.is_some_and(|holder_start_time| start_time < holder_start_time);
        self.get_hold_time().max(MIN_RETRIED_TIMEOUT / 2).mul_f64(if is_older {
            TUNING.old
        } else {
            TUNING.young
        })
    }

    /// Returns how long a refused request should stay away. Refused writers get successive turns, a little
    /// closer together than the key can serve them. `hold_age` is the age of the key's oldest lock.
    pub fn schedule_retry(
        &self,
        key: &[u8],
        mode: LockMode,
        terms: &WaitTerms,
        hold_age: Duration,
    ) -> Duration {
        if TUNING.blind {
            return Duration::ZERO;
        }
        let return_time_us =
            &self.return_times_us[FixedState::default().hash_one(key) as usize % SCHEDULE_COUNT];
        let now = Instant::now();
        let now_us = (now - self.start_time).as_micros() as u64;
        let interval_us = (self.get_hold_time().mul_f64(TUNING.spacing)
            + hold_age.min(4 * self.get_hold_time()).mul_f64(TUNING.agespace))
        .as_micros() as u64;
        let earliest_us = now_us + (hold_age / 2).min(MAX_STALL_DELAY).as_micros() as u64;
        // A lost update only gives two requests one turn.
        let turn_us = return_time_us.load(Ordering::Relaxed).max(earliest_us) + interval_us;
        let delay = Duration::from_micros(turn_us - now_us);
        if (mode == LockMode::Exclusive || matches!(TUNING.turn, 1 | 2))
            && terms.retry_period.is_some_and(|(_, deadline)| now + delay < deadline)
        {
            return_time_us.store(turn_us, Ordering::Relaxed);
        }
        if mode != LockMode::Exclusive && TUNING.turn >= 2 {
            let age = terms.retry_period.map_or(Duration::ZERO, |(start_time, _)| now - start_time);
            return Duration::from_micros(earliest_us + interval_us - now_us) + age / 4;
        }
        delay
    }
}
