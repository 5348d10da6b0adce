//! Limits the log lines that clients can cause. A rejected client reconnects ten times a second.
//!
//! Each source has a limit of its own, so that none can keep another's lines out of the log.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::{IpAddr, SocketAddr},
    sync::LazyLock,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Distinct lines of one source within one interval.
const MAX_WARNING_COUNT: usize = 100;
const MAX_HOST_WARNING_COUNT: usize = 10;
/// Hosts need no certificate, so nothing else bounds their number.
const MAX_REJECTED_HOST_COUNT: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum WarningSource {
    /// Of a certificate's subject.
    Denials(Option<String>),
    /// Of a certificate's subject.
    OperatorCalls(Option<String>),
    Rejections(IpAddr),
    /// Of the hosts beyond [`MAX_REJECTED_HOST_COUNT`].
    OtherRejections,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Due,
    Omitted,
    /// Omitted, and the source's first line in this interval beyond its limit.
    LimitReached,
}

/// By source, the last time of each line. `None` stands for the notice of omitted lines.
type WarningTimes = HashMap<Option<(IpAddr, String)>, Instant>;

#[derive(Default)]
struct WarningTable {
    sources: HashMap<WarningSource, WarningTimes>,
    last_sweep_time: Option<Instant>,
}

static WARNING_TABLE: LazyLock<Mutex<WarningTable>> = LazyLock::new(Mutex::default);

impl WarningTable {
    fn record_warning(
        &mut self,
        source: &mut WarningSource,
        client_ip: IpAddr,
        reason: &str,
        now: Instant,
    ) -> Verdict {
        let is_recent = |time: &Instant| now - *time < WARNING_INTERVAL;
        if !self.last_sweep_time.as_ref().is_some_and(is_recent) {
            self.sources.retain(|_, times| times.values().any(is_recent));
            self.last_sweep_time = Some(now);
        }
        let is_host = |source: &WarningSource| matches!(source, WarningSource::Rejections(_));
        if is_host(source)
            && !self.sources.contains_key(source)
            && self.sources.keys().filter(|source| is_host(source)).count() >= MAX_REJECTED_HOST_COUNT
        {
            *source = WarningSource::OtherRejections;
        }
        let times = self.sources.entry(source.clone()).or_default();
        times.retain(|_, time| is_recent(time));
        let key = Some((client_ip, reason.to_owned()));
        let max_count = if is_host(source) { MAX_HOST_WARNING_COUNT } else { MAX_WARNING_COUNT };
        if times.contains_key(&key) {
            Verdict::Omitted
        } else if times.keys().flatten().count() < max_count {
            times.insert(key, now);
            Verdict::Due
        } else if let Entry::Vacant(notice_time) = times.entry(None) {
            notice_time.insert(now);
            Verdict::LimitReached
        } else {
            Verdict::Omitted
        }
    }
}

/// True once in each interval for each `source`, `client_ip` and `reason`, within the limit of `source`.
pub(crate) fn is_warning_due(mut source: WarningSource, client_ip: IpAddr, reason: &str) -> bool {
    let verdict = WARNING_TABLE.lock().record_warning(&mut source, client_ip, reason, Instant::now());
    if verdict == Verdict::LimitReached {
        tracing::warn!(?source, interval = ?WARNING_INTERVAL, "omitting further log lines of one source");
    }
    verdict == Verdict::Due
}

/// Logs that the connection of `client` is closed before its first call.
pub fn warn_of_rejection(client: SocketAddr, reason: &str) {
    if is_warning_due(WarningSource::Rejections(client.ip()), client.ip(), reason) {
        tracing::warn!(%client, reason, "rejected a connection");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejected_hosts_have_bounded_lines_and_suppress_no_subject() {
        let (mut table, start_time) = (WarningTable::default(), Instant::now());
        let get_address = |index: u32| IpAddr::from(index.to_be_bytes());
        let verdicts = Vec::from_iter((0..1_000).map(get_address).map(|address| {
            table.record_warning(&mut WarningSource::Rejections(address), address, "expired", start_time)
        }));
        let count_verdicts = |expected| verdicts.iter().filter(|verdict| **verdict == expected).count();
        assert_eq!(count_verdicts(Verdict::Due), MAX_REJECTED_HOST_COUNT + MAX_WARNING_COUNT);
        assert_eq!(count_verdicts(Verdict::LimitReached), 1);

        let mut source = WarningSource::Denials(Some("CN=billing".into()));
        for (elapsed_s, expected) in [(5, Verdict::Due), (14, Verdict::Omitted), (15, Verdict::Due)] {
            let now = start_time + Duration::from_secs(elapsed_s);
            assert_eq!(table.record_warning(&mut source, get_address(0), "Read", now), expected);
        }
        assert_eq!(table.sources.len(), 1);
    }
}
