//! A member's delay: how long the operation lasts that a request would find in progress at a random moment.
//!
//! That is the sum of the operations' squared durations, divided by the elapsed time. Unlike a mean or a median of the
//! durations, it shows rare long stalls among many fast operations, and is zero for a slow resource that nobody uses.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    time::Duration,
};

use prost::Message;

use crate::tuning::{DELAY_PERIOD, DELAY_PERIOD_COUNT, PROBED_ROUND_TRIP, PROBING_DURATION};

/// By source, in microseconds.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Delay {
    /// Of the writes and syncs of its log.
    #[prost(uint32, tag = 1)]
    pub sync_us: u32,
    /// Of its heartbeats to the fastest write quorum, beyond the shortest round trip of each link.
    #[prost(uint32, tag = 2)]
    pub network_us: u32,
    /// Of its ticks and its request threads.
    #[prost(uint32, tag = 3)]
    pub scheduling_us: u32,
}

impl Delay {
    pub fn get_total(&self) -> Duration {
        Duration::from_micros([self.sync_us, self.network_us, self.scheduling_us].map(u64::from).iter().sum())
    }
}

impl fmt::Display for Delay {
    /// Names the largest source.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (_, source) =
            (self.sync_us, "disk").max((self.network_us, "network")).max((self.scheduling_us, "CPU"));
        write!(formatter, "a delay of {} ms, mostly from its {source}", self.get_total().as_millis())
    }
}

/// What has happened since the previous tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct HealthSample {
    pub elapsed: Duration,
    /// By how much this tick is late.
    pub tick_lateness: Duration,
    /// The longest that a request thread has been kept from its CPU.
    pub starvation: Duration,
    /// The sum of the squared seconds of the log's syncs that have ended.
    pub squared_sync_seconds: f64,
    /// See [`super::HealthReport::client_host_count`].
    pub client_host_count: u32,
    /// An export or a backup is reading from this leader, and would fail at a handover.
    pub has_bulk_reader: bool,
}

struct Link {
    /// Distance is no fault, so this part of each round trip does not count.
    min_round_trip: Duration,
    squared_seconds: f64,
}

#[derive(Default)]
pub(super) struct DelayMonitor {
    /// These three and those in `links` are sums over the current period.
    elapsed: Duration,
    squared_sync_seconds: f64,
    squared_lateness_seconds: f64,
    /// By address.
    links: BTreeMap<String, Link>,
    /// The latest first.
    periods: VecDeque<Delay>,
    remaining_probe_time: Duration,
}

fn convert_to_microseconds(seconds: f64) -> u32 {
    (seconds * 1e6) as u32
}

impl DelayMonitor {
    pub fn record_round_trip(&mut self, address: &str, round_trip: Duration, is_answered: bool) {
        // A timeout is a lower bound, but a refused connection would pass for a fast link.
        if !is_answered && round_trip < PROBED_ROUND_TRIP {
            self.links.remove(address);
            return;
        }
        let link = Link { min_round_trip: round_trip, squared_seconds: 0.0 };
        let link = self.links.entry(address.into()).or_insert(link);
        link.min_round_trip = link.min_round_trip.min(round_trip);
        let excess = round_trip - link.min_round_trip;
        link.squared_seconds += excess.as_secs_f64().powi(2);
        if is_answered && excess >= PROBED_ROUND_TRIP {
            self.remaining_probe_time = PROBING_DURATION;
        }
    }

    /// One heartbeat in each tick is too few to tell packet loss from a single lost packet within seconds.
    pub fn needs_probes(&self) -> bool {
        !self.remaining_probe_time.is_zero()
    }

    /// Returns whether [`Self::end_period`] is due.
    pub fn record_sample(&mut self, sample: HealthSample) -> bool {
        self.elapsed += sample.elapsed;
        self.remaining_probe_time = self.remaining_probe_time.saturating_sub(sample.elapsed);
        self.squared_sync_seconds += sample.squared_sync_seconds;
        self.squared_lateness_seconds += sample.tick_lateness.max(sample.starvation).as_secs_f64().powi(2);
        // Otherwise the periods that one sync has outlasted would pass for idle ones.
        let sync_seconds = sample.squared_sync_seconds.sqrt();
        let outlasted_count = (sync_seconds - self.elapsed.as_secs_f64()) / DELAY_PERIOD.as_secs_f64();
        for period in self.periods.iter_mut().take(outlasted_count as usize) {
            period.sync_us = convert_to_microseconds(sync_seconds);
        }
        self.elapsed >= DELAY_PERIOD
    }

    /// `voter_addresses` are those of the other voters that answer, of which a commit needs `required_count`.
    pub fn end_period(&mut self, voter_addresses: &[String], required_count: usize) {
        let seconds = std::mem::take(&mut self.elapsed).as_secs_f64();
        let take_delay = |sum: &mut f64| convert_to_microseconds(std::mem::take(sum) / seconds);
        self.links.retain(|address, _| voter_addresses.contains(address));
        let mut link_delays =
            Vec::from_iter(self.links.values_mut().map(|link| take_delay(&mut link.squared_seconds)));
        link_delays.sort_unstable();
        self.periods.push_front(Delay {
            sync_us: take_delay(&mut self.squared_sync_seconds),
            network_us: link_delays.into_iter().take(required_count).max().unwrap_or(0),
            scheduling_us: take_delay(&mut self.squared_lateness_seconds),
        });
        self.periods.resize(DELAY_PERIOD_COUNT, Delay::default());
    }

    /// Returns the second lowest and the second highest delay of the last periods.
    pub fn compute_range(&self) -> (Delay, Delay) {
        let mut delays = Vec::from(self.periods.clone());
        delays.sort_by_key(Delay::get_total);
        let get_delay = |index| delays.get(index).copied().unwrap_or_default();
        (get_delay(1), get_delay(DELAY_PERIOD_COUNT - 2))
    }
}
