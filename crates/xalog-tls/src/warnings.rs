//! Limits the warnings that clients can cause. A rejected client reconnects ten times a second.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::LazyLock,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Distinct warnings within one interval.
const MAX_WARNING_COUNT: usize = 100;

static LAST_WARNING_TIMES: LazyLock<Mutex<HashMap<(IpAddr, String), Instant>>> =
    LazyLock::new(Mutex::default);

/// True once in each interval for a pair of `client_ip` and `reason`.
pub(crate) fn is_warning_due(client_ip: IpAddr, reason: &str) -> bool {
    let mut times = LAST_WARNING_TIMES.lock();
    times.retain(|_, time| time.elapsed() < WARNING_INTERVAL);
    let key = (client_ip, reason.to_owned());
    let is_due = times.len() < MAX_WARNING_COUNT && !times.contains_key(&key);
    if is_due {
        times.insert(key, Instant::now());
    }
    is_due
}

/// Logs that the connection of `client` is closed before its first call.
pub fn warn_of_rejection(client: SocketAddr, reason: &str) {
    if is_warning_due(client.ip(), reason) {
        tracing::warn!(%client, reason, "rejected a connection");
    }
}
