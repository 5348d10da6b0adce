//! When outcomes expire. Only a node's running time counts, so no step of the wall clock shortens
//! `outcome_retention`. See `journal/outcome-retention.md`.
//!
//! The *uptime* is the monotonic time for which the store could answer, over all its starts. A
//! decision's timestamp is the wall clock, but at least `uptime + timestamp_offset`. It expires once it
//! is below `uptime + expiry_offset - retention`. `expiry_offset` takes the value of `timestamp_offset`
//! only after that has applied for a whole retention period. So an expired outcome either was decided
//! before that period, or has a timestamp that proves its age.
//!
//! The horizon and the retained age follow the uptime too, so no step of the wall clock changes them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering},
    },
    time::Duration,
};

use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_log::{CREATION_VERSION_PROPERTY, Log, Manifest, REPLICATED_PROPERTY};
use xalog_platform::scheduler::Scheduler;

use crate::{format::records::PrepareRecord, options::EngineOptions};

/// The manifest property with a [`ClockState`]. Followers and backups get it with the manifest. An old or
/// missing value only delays expiry; see also [`RetentionClock::protect_outcomes`].
const CLOCK_PROPERTY: &str = "retention-clock";
/// The manifest property with the highest value of [`RetentionClock::get_outcome_horizon`] so far. It outlasts
/// the retention period's setting, and tells a backup's reader which outcomes may be missing.
const HORIZON_PROPERTY: &str = "outcome-horizon";
/// The manifest property with the latest [`UptimeBound`]s, oldest first. An old or missing value only adds doubt.
const UPTIME_BOUNDS_PROPERTY: &str = "uptime-bounds";
/// They span more than half of the retention period.
const UPTIME_BOUND_COUNT: usize = SAVES_PER_RETENTION as usize / 2 + 2;
/// A restart loses the uptime since the last save.
const MAX_SAVE_INTERVAL_MS: u64 = 600_000;
const MIN_SAVE_INTERVAL_MS: u64 = 1000;
const SAVES_PER_RETENTION: u64 = 16;
/// A restart of an upgraded store loses at most this fraction of its uptime.
const UPGRADE_SAVE_DIVISOR: u64 = 8;

#[derive(Clone, Copy)]
struct ClockState {
    uptime_ms: u64,
    /// Never decreases.
    timestamp_offset_ms: u64,
    /// The uptime since which `timestamp_offset_ms` applies.
    period_start_ms: u64,
    /// An earlier value of `timestamp_offset_ms`, or 0.
    expiry_offset_ms: u64,
}

impl ClockState {
    fn parse_property(text: &str) -> Option<Self> {
        let fields: Vec<u64> = text.split(' ').map(|field| field.parse().ok()).collect::<Option<_>>()?;
        let [uptime_ms, timestamp_offset_ms, period_start_ms, expiry_offset_ms] = fields.try_into().ok()?;
        Some(Self { uptime_ms, timestamp_offset_ms, period_start_ms, expiry_offset_ms })
    }

    fn format_property(self) -> String {
        let Self { uptime_ms, timestamp_offset_ms, period_start_ms, expiry_offset_ms } = self;
        format!("{uptime_ms} {timestamp_offset_ms} {period_start_ms} {expiry_offset_ms}")
    }
}

/// Every record from `sequence` on was logged at `uptime_ms` or later. Unlike a vote's age, it outlasts a restart.
#[derive(Clone, Copy)]
struct UptimeBound {
    sequence: u64,
    uptime_ms: u64,
}

/// The result is not empty.
fn read_uptime_bounds(manifest: &Manifest) -> Vec<UptimeBound> {
    let parse_bound = |text: &str| {
        let (sequence, uptime_ms) = text.split_once(':')?;
        Some(UptimeBound { sequence: sequence.parse().ok()?, uptime_ms: uptime_ms.parse().ok()? })
    };
    let text = manifest.properties.get(UPTIME_BOUNDS_PROPERTY);
    text.and_then(|text| text.split(' ').map(parse_bound).collect())
        .unwrap_or_else(|| vec![UptimeBound { sequence: 0, uptime_ms: 0 }])
}

/// The outcomes that have not expired at one instant.
#[derive(Clone, Copy)]
pub(crate) struct RetainedOutcomes {
    /// See [`RetentionClock::get_expiry_timestamp`].
    pub expiry_unix_s: u32,
    /// See [`RetentionClock::get_retained_age_ms`].
    pub age_ms: Option<u64>,
    /// No outcome that was logged at this sequence number or later has expired. `None` if no such number is known.
    pub first_sequence: Option<u64>,
}

/// The node's progress at one tick of the monitor.
#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    end_sequence: u64,
    durable_sequence: u64,
}

/// It also runs without a retention period, so that one which is set later applies at once.
pub(crate) struct RetentionClock {
    scheduler: Arc<dyn Scheduler>,
    retention_ms: u64,
    start_time: Instant,
    start_uptime_ms: u64,
    max_uptime_step: Duration,
    last_sample: Mutex<Sample>,
    /// The part of the time from `start_time` to `last_sample` in which the store could not answer.
    outage_us: AtomicU64,
    /// The time of this start, if nothing shows when release 0.1.0 last served the store. It recorded no horizon.
    upgrade_horizon: u32,
    /// Release 0.1.0 may have served the store, so only the saved uptime proves a retained age after a restart.
    may_be_upgraded: bool,
    /// No outcome that was younger than this at `start_time` had expired.
    start_retained_age_ms: u64,
    /// `state` has changed by more than its uptime since the last save.
    needs_save: AtomicBool,
    /// Its `uptime_ms` is that of the last save.
    state: Mutex<ClockState>,
    /// A copy that requests read without the lock.
    timestamp_offset_ms: AtomicU64,
    expiry_timestamp: AtomicU32,
}

impl RetentionClock {
    pub fn new(manifest: &Manifest, options: &EngineOptions, scheduler: Arc<dyn Scheduler>) -> Self {
        let (retention, start_time) = (options.outcome_retention, Instant::now());
        let saved_state =
            manifest.properties.get(CLOCK_PROPERTY).and_then(|text| ClockState::parse_property(text));
        // The state is saved long before the first expiry, and each time after a horizon that covers it.
        let start_retained_age_ms = saved_state.map_or(u64::MAX, |state| {
            let horizon_ms = u64::from(read_outcome_horizon(manifest)) * 1000;
            (state.uptime_ms + state.timestamp_offset_ms).saturating_sub(horizon_ms)
        });
        let state = saved_state.unwrap_or(ClockState {
            uptime_ms: 0,
            timestamp_offset_ms: get_wall_time_ms(&*scheduler),
            period_start_ms: 0,
            expiry_offset_ms: 0,
        });
        let later_release_properties = [CREATION_VERSION_PROPERTY, CLOCK_PROPERTY];
        let has_horizon = later_release_properties.iter().any(|&name| manifest.properties.contains_key(name));
        let clock = Self {
            upgrade_horizon: if has_horizon { 0 } else { to_timestamp(get_wall_time_ms(&*scheduler) + 1000) },
            may_be_upgraded: !manifest.properties.contains_key(CREATION_VERSION_PROPERTY),
            start_retained_age_ms,
            needs_save: false.into(),
            scheduler,
            retention_ms: retention.and_then(|period| period.as_millis().try_into().ok()).unwrap_or(u64::MAX),
            start_time,
            max_uptime_step: options.max_uptime_step,
            last_sample: Mutex::new(Sample { time: start_time, end_sequence: 0, durable_sequence: 0 }),
            outage_us: 0.into(),
            start_uptime_ms: state.uptime_ms,
            state: Mutex::new(state),
            timestamp_offset_ms: state.timestamp_offset_ms.into(),
            expiry_timestamp: 0.into(),
        };
        clock.publish_state(state);
        clock
    }

    /// Keeps the outcomes from `lowest_timestamp` on for a whole retention period from this start, if the store is
    /// replicated. Another member may have decided them with an older state than this one's. Its own state arrives with
    /// its first checkpoint, so the outcomes in the log's tail need this.
    pub fn protect_outcomes(&self, manifest: &Manifest, lowest_timestamp: u32) {
        let mut state = self.state.lock();
        let offset_ms = (u64::from(lowest_timestamp) * 1000).saturating_sub(state.uptime_ms);
        if manifest.properties.contains_key(REPLICATED_PROPERTY)
            && state.uptime_ms > 0
            && offset_ms < state.timestamp_offset_ms
        {
            state.expiry_offset_ms = state.expiry_offset_ms.min(offset_ms);
            state.period_start_ms = state.uptime_ms;
            self.needs_save.store(true, Ordering::Relaxed);
            self.publish_state(*state);
        }
    }

    /// Exact at the last sample. After it an upper bound, which can only delay an outcome's expiry.
    fn get_uptime_ms(&self, time: Instant) -> u64 {
        let outage = Duration::from_micros(self.outage_us.load(Ordering::Relaxed));
        self.start_uptime_ms + (time - self.start_time).saturating_sub(outage).as_millis() as u64
    }

    /// Counts the time since the last sample if a client could have learnt an outcome in it. Returns the uptime.
    fn take_sample(&self, log: &Log, is_serving: bool) -> u64 {
        let sample = Sample {
            time: Instant::now(),
            end_sequence: log.get_end_position().sequence,
            durable_sequence: log.get_durable_sequence(),
        };
        let previous = std::mem::replace(&mut *self.last_sample.lock(), sample);
        let is_stalled = sample.durable_sequence == previous.durable_sequence
            && sample.durable_sequence < previous.end_sequence;
        let interval = sample.time - previous.time;
        if !is_serving || is_stalled || interval > self.max_uptime_step {
            self.outage_us.fetch_add(interval.as_micros() as u64, Ordering::Relaxed);
        }
        self.get_uptime_ms(sample.time)
    }

    /// For a decision that is made now, in Unix seconds.
    pub fn get_timestamp(&self) -> u32 {
        let minimum_ms =
            self.get_uptime_ms(Instant::now()) + self.timestamp_offset_ms.load(Ordering::Relaxed);
        to_timestamp(get_wall_time_ms(&*self.scheduler).max(minimum_ms))
    }

    /// Outcomes with a lower timestamp have expired.
    pub fn get_expiry_timestamp(&self) -> u32 {
        self.expiry_timestamp.load(Ordering::Relaxed)
    }

    /// A timestamp that no expired outcome reaches. Half of the retention period is a margin for the age of the saved
    /// value.
    fn get_outcome_horizon(&self, uptime_ms: u64) -> u32 {
        let minimum_ms = uptime_ms + self.timestamp_offset_ms.load(Ordering::Relaxed);
        let horizon_ms = minimum_ms.saturating_sub(self.retention_ms / 2);
        to_timestamp(horizon_ms.next_multiple_of(1000)).max(self.upgrade_horizon)
    }

    /// A Unix time in seconds that no expired outcome reaches, under any earlier retention period or release. Half of
    /// the retention period is a margin for the clocks of other nodes.
    pub fn get_highest_horizon(&self, manifest: &Manifest) -> u32 {
        let own_horizon = self.get_timestamp().saturating_sub(to_timestamp(self.retention_ms / 2));
        let earlier_horizon = read_lookup_horizon(manifest).max(self.get_uptime_horizon(manifest));
        own_horizon.max(self.upgrade_horizon).max(earlier_horizon)
    }

    /// The recorded time of an upgrade is too early if the wall clock was slow then. Only the time for which later
    /// releases have run the store proves how long ago release 0.1.0 stopped.
    fn get_uptime_horizon(&self, manifest: &Manifest) -> u32 {
        if manifest.properties.contains_key(CREATION_VERSION_PROPERTY) {
            return 0;
        }
        self.get_timestamp().saturating_sub(to_timestamp(self.start_uptime_ms + self.get_running_time_ms()))
    }

    fn get_running_time_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    /// A lower bound of the age below which no outcome has expired. `None` if no outcome of any age has.
    pub fn get_retained_age_ms(&self, manifest: &Manifest) -> Option<u64> {
        let start_age_ms = self.get_start_retained_age_ms(manifest);
        let age_ms = start_age_ms.saturating_add(self.get_running_time_ms()).min(self.retention_ms / 2);
        (self.get_highest_horizon(manifest) > 0).then_some(age_ms)
    }

    fn get_start_retained_age_ms(&self, manifest: &Manifest) -> u64 {
        match manifest.properties.contains_key(CREATION_VERSION_PROPERTY) {
            true => self.start_retained_age_ms,
            // Release 0.1.0 may have discarded any outcome.
            false => self.start_retained_age_ms.min(self.start_uptime_ms),
        }
    }

    pub fn describe_retained_outcomes(&self, manifest: &Manifest) -> RetainedOutcomes {
        let (expiry_unix_s, uptime_ms) = (self.get_expiry_timestamp(), self.get_uptime_ms(Instant::now()));
        // The first condition covers the retention periods of earlier starts.
        let is_retained = |bound: &UptimeBound| {
            self.start_uptime_ms < bound.uptime_ms.saturating_add(self.get_start_retained_age_ms(manifest))
                && uptime_ms < bound.uptime_ms.saturating_add(self.retention_ms / 2)
        };
        let first_sequence =
            read_uptime_bounds(manifest).into_iter().find(is_retained).map(|bound| bound.sequence);
        RetainedOutcomes { expiry_unix_s, age_ms: self.get_retained_age_ms(manifest), first_sequence }
    }

    /// Returns the property's next value if a save is due. It uses the saved uptime, below which no restart falls.
    fn extend_uptime_bounds(&self, log: &Log) -> Option<String> {
        let manifest = log.get_manifest();
        let uptime_ms = ClockState::parse_property(manifest.properties.get(CLOCK_PROPERTY)?)?.uptime_ms;
        let mut bounds = read_uptime_bounds(&manifest);
        if uptime_ms.saturating_sub(bounds.last()?.uptime_ms)
            < (self.retention_ms / SAVES_PER_RETENTION).max(1)
        {
            return None;
        }
        bounds.push(UptimeBound { sequence: log.get_end_position().sequence + 1, uptime_ms });
        let latest_bounds = bounds.iter().tail(UPTIME_BOUND_COUNT);
        Some(latest_bounds.map(|bound| format!("{}:{}", bound.sequence, bound.uptime_ms)).join(" "))
    }

    fn get_save_interval_ms(&self) -> u64 {
        (self.retention_ms / SAVES_PER_RETENTION).clamp(MIN_SAVE_INTERVAL_MS, MAX_SAVE_INTERVAL_MS)
    }

    fn publish_state(&self, state: ClockState) {
        self.timestamp_offset_ms.store(state.timestamp_offset_ms, Ordering::Relaxed);
        let expiry_ms = (state.uptime_ms + state.expiry_offset_ms).saturating_sub(self.retention_ms);
        self.expiry_timestamp.store(to_timestamp(expiry_ms), Ordering::Relaxed);
    }

    /// `save_property` stores a name and a value in the manifest of `log`. Returns the uptime.
    pub async fn advance_clock<F: Future<Output = ()>>(
        &self,
        log: &Log,
        is_serving: bool,
        save_property: impl Fn(&'static str, String) -> F,
    ) -> u64 {
        let uptime_ms = self.take_sample(log, is_serving);
        let due_state = self.advance_state(uptime_ms);
        let horizon = self.get_outcome_horizon(uptime_ms);
        let lag_ms = u64::from(horizon.saturating_sub(read_outcome_horizon(&log.get_manifest()))) * 1000;
        if lag_ms >= if due_state.is_some() { 1 } else { self.get_save_interval_ms() } {
            save_property(HORIZON_PROPERTY, horizon.to_string()).await;
        }
        if let Some(state) = due_state {
            save_property(CLOCK_PROPERTY, state.format_property()).await;
        }
        if let Some(bounds) = self.extend_uptime_bounds(log) {
            save_property(UPTIME_BOUNDS_PROPERTY, bounds).await;
        }
        uptime_ms
    }

    /// Returns the state if a save is due.
    fn advance_state(&self, uptime_ms: u64) -> Option<ClockState> {
        let mut saved_state = self.state.lock();
        let mut state = ClockState { uptime_ms, ..*saved_state };
        let is_period_over = state.uptime_ms - state.period_start_ms >= self.retention_ms;
        if is_period_over {
            let wall_offset_ms = get_wall_time_ms(&*self.scheduler).saturating_sub(state.uptime_ms);
            state.expiry_offset_ms = state.timestamp_offset_ms;
            state.timestamp_offset_ms = state.timestamp_offset_ms.max(wall_offset_ms);
            state.period_start_ms = state.uptime_ms;
            *saved_state = ClockState { uptime_ms: saved_state.uptime_ms, ..state };
        }
        self.publish_state(state);
        let mut interval_ms = self.get_save_interval_ms();
        if self.may_be_upgraded {
            interval_ms =
                interval_ms.min((saved_state.uptime_ms / UPGRADE_SAVE_DIVISOR).max(MIN_SAVE_INTERVAL_MS));
        }
        let is_due = state.uptime_ms - saved_state.uptime_ms >= interval_ms;
        (self.needs_save.swap(false, Ordering::Relaxed) || is_due).then(|| {
            *saved_state = state;
            state
        })
    }
}

/// The saved horizon, or the end of release 0.1.0's use of the store if that may be later. Release 0.2.0 took no
/// account of earlier expiries, but its timestamp offset is at least the time of its first start.
pub(crate) fn read_lookup_horizon(manifest: &Manifest) -> u32 {
    let may_be_upgraded = !manifest.properties.contains_key(CREATION_VERSION_PROPERTY);
    let state = manifest.properties.get(CLOCK_PROPERTY).and_then(|text| ClockState::parse_property(text));
    let upgrade_time =
        state.filter(|_| may_be_upgraded).map_or(0, |state| to_timestamp(state.timestamp_offset_ms + 1000));
    read_outcome_horizon(manifest).max(upgrade_time)
}

fn read_outcome_horizon(manifest: &Manifest) -> u32 {
    manifest.properties.get(HORIZON_PROPERTY).and_then(|text| text.parse().ok()).unwrap_or(0)
}

fn get_wall_time_ms(scheduler: &dyn Scheduler) -> u64 {
    scheduler.get_unix_time_ms().max(0) as u64
}

/// Saturates, so that an outcome from a clock beyond the year 2106 does not look old.
fn to_timestamp(time_ms: u64) -> u32 {
    (time_ms / 1000).try_into().unwrap_or(u32::MAX)
}

/// An upper bound for the age of a vote, or `None` if its branch started before the node did. The monotonic clock may
/// stop while the machine is suspended, and the wall clock may step back, so the greater of their ages counts.
pub(crate) fn measure_vote_age_ms(
    start_time: Option<Instant>,
    vote: &PrepareRecord,
    unix_time_ms: i64,
) -> Option<u64> {
    let wall_age_ms = unix_time_ms.saturating_sub(vote.time_unix_ms).max(0) as u64;
    start_time.map(|time| (time.elapsed().as_millis() as u64).max(wall_age_ms))
}
