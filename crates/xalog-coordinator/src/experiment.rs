//! Selects a contention policy from the environment, to compare them with one binary.

use std::{str::FromStr, sync::LazyLock};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Policy {
    /// Parallel, with `XALOG_PARALLEL_TIMEOUT_MS`; retries back off.
    Timeout,
    /// Every attempt is ordered.
    Ordered,
    /// `Timeout` first, and `Ordered` after a conflict.
    TimeoutThenOrdered,
    /// Parallel; the node refuses a waiter that is younger than the holder.
    WaitDie,
    /// `TimeoutThenOrdered` behind the key queues.
    KeyQueues,
}

pub(crate) fn read_variable<T: FromStr>(name: &str) -> Option<T> {
    std::env::var(name).ok()?.parse().ok()
}

pub(crate) static POLICY: LazyLock<Policy> =
    LazyLock::new(|| match read_variable::<String>("XALOG_POLICY").as_deref() {
        Some("timeout") => Policy::Timeout,
        Some("ordered") => Policy::Ordered,
        Some("timeout-then-ordered") => Policy::TimeoutThenOrdered,
        Some("wait-die") => Policy::WaitDie,
        Some("key-queues") | None => Policy::KeyQueues,
        Some(name) => panic!("XALOG_POLICY {name:?} is unknown"),
    });

pub(crate) static MAX_YIELDING_WAIT_COUNT: LazyLock<u32> =
    LazyLock::new(|| read_variable("XALOG_YIELDING_WAITS").unwrap_or(16));
