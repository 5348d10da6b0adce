//! The hosts whose requests reach this member. A link fails for a whole host, so its connections count once.

use std::{collections::HashMap, net::IpAddr};

use tokio::time::Instant;

use crate::tuning::{
    CLIENT_SEARCH_GAP, CLIENT_SILENCE_TIMEOUT, MAX_CLIENT_HOST_COUNT, MIN_CLIENT_SEARCH_TIME,
};

/// Requests of one host with no gap beyond [`CLIENT_SEARCH_GAP`].
struct RequestSeries {
    first_time: Instant,
    last_time: Instant,
}

#[derive(Default)]
pub(super) struct ClientHosts {
    hosts: HashMap<IpAddr, RequestSeries>,
    /// The role to which `hosts` belongs.
    is_leader: bool,
}

impl ClientHosts {
    pub fn record_request(&mut self, host: IpAddr, now: Instant) {
        let has_capacity = self.hosts.len() < MAX_CLIENT_HOST_COUNT;
        let new_series = RequestSeries { first_time: now, last_time: now };
        match self.hosts.get_mut(&host) {
            Some(series) if now - series.last_time <= CLIENT_SEARCH_GAP => series.last_time = now,
            Some(series) => *series = new_series,
            None => self.hosts.extend(has_capacity.then_some((host, new_series))),
        }
    }

    /// See [`crate::control::HealthReport::client_host_count`].
    pub fn count_hosts(&mut self, is_leader: bool, now: Instant) -> u32 {
        let has_same_role = std::mem::replace(&mut self.is_leader, is_leader) == is_leader;
        self.hosts.retain(|_, series| has_same_role && now - series.last_time <= CLIENT_SILENCE_TIMEOUT);
        let is_searching = |series: &RequestSeries| {
            now - series.last_time <= CLIENT_SEARCH_GAP
                && series.last_time - series.first_time >= MIN_CLIENT_SEARCH_TIME
        };
        self.hosts.values().filter(|series| is_leader || is_searching(series)).count() as u32
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Each request is a host's number and a time in milliseconds.
    fn count_hosts(is_leader: bool, requests: impl IntoIterator<Item = (u32, u64)>, time_ms: u64) -> u32 {
        let (mut hosts, start_time) = (ClientHosts { is_leader, ..Default::default() }, Instant::now());
        for (host, time_ms) in requests {
            hosts.record_request(host.to_be_bytes().into(), start_time + Duration::from_millis(time_ms));
        }
        hosts.count_hosts(is_leader, start_time + Duration::from_millis(time_ms))
    }

    #[test]
    fn a_leader_counts_each_recent_host_once() {
        assert_eq!(count_hosts(true, [(1, 0), (2, 1500), (2, 1600), (3, 2900)], 3000), 2);
        assert_eq!(count_hosts(true, (0..100_000).map(|host| (host, 0)), 0), MAX_CLIENT_HOST_COUNT as u32);
    }

    #[test]
    fn a_follower_counts_only_a_host_that_keeps_searching() {
        let poll = |end_ms, interval_ms| (0..=end_ms).step_by(interval_ms).map(|time_ms| (1, time_ms));
        assert_eq!(count_hosts(false, poll(2000, 100), 2000), 1);
        assert_eq!(count_hosts(false, poll(300, 5), 300), 0, "a short search");
        assert_eq!(count_hosts(false, poll(2000, 100), 3000), 0, "a search that has ended");
        assert_eq!(count_hosts(false, poll(9000, 1000), 9000), 0, "a periodic health check");
    }
}
