//! The coordinator's tuning constants. None of them affects atomicity.

use std::time::Duration;

// Key queues

/// A call with more operations is a bulk load, whose keys would cost more to track than they save.
pub const MAX_QUEUED_OPERATION_COUNT: usize = 4096;
/// After this many waits a transaction keeps the keys that it gets, so that it cannot starve.
pub const MAX_YIELDING_WAIT_COUNT: u32 = 16;
/// Or this long after the end of its first wait. With long holds, it would time out before that count.
pub const MAX_YIELDING_TIME: Duration = Duration::from_millis(250);

// Windows

/// The window of an idle stream, in requests. It doubles in each round trip while it is full.
pub const MIN_WINDOW_SIZE: u64 = 64;
/// A transaction waits for one window only, unless another is this many times full when it wakes.
pub const MAX_OVERCOMMIT_FACTOR: u64 = 2;
/// Waiters have no timers. Their deadlines are checked this often.
pub const WAITER_EXPIRY_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds how long a retry sleeps on after its node has returned.
pub const STREAM_CHECK_INTERVAL: Duration = Duration::from_millis(50);

// Slow start

/// The limit on transactions in their two stages starts at this for each node, and doubles periodically.
pub const INITIAL_SLOW_START_WINDOW: usize = 2;
pub const SLOW_START_DOUBLING_TIME: Duration = Duration::from_millis(400);
/// After this there is no limit.
pub const SLOW_START_WINDOW_DURATION: Duration = Duration::from_secs(3);

// Slow stores

/// A store's latency is a moving average over about this many responses.
pub const LATENCY_SAMPLE_COUNT: u64 = 16;
/// A branch waits for a sibling whose store has this multiple of its own store's latency, and at least the minimum.
pub const SLOW_LATENCY_RATIO: u32 = 4;
pub const MIN_SLOW_LATENCY: Duration = Duration::from_millis(10);
/// Coordinators measure different latencies, and so may disagree on the order of two nodes.
/// This ends such a deadlock.
pub const MAX_SECOND_STAGE_LOCK_TIMEOUT: Duration = Duration::from_millis(50);

// Retries

/// A retry waits this long for a node that is down or unresponsive, because the next attempt may choose another.
pub const MAX_OUTAGE_WAIT: Duration = Duration::from_secs(1);
/// An attempt that holds locks waits this long for another node's first handshake, which goes on without it.
pub const MAX_HANDSHAKE_WAIT: Duration = Duration::from_millis(200);
/// A caller waits for the outcome of its one-phase commit, so this is short.
pub const OUTCOME_QUERY_INTERVAL: Duration = Duration::from_millis(10);
/// Usually another participant has confirmed the rollback by then.
pub const ROLLBACK_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A resolution holds locks, but thousands may wait for one node.
pub const MIN_RESOLUTION_BACKOFF: Duration = Duration::from_millis(5);
pub const MAX_RESOLUTION_BACKOFF: Duration = Duration::from_millis(250);
/// An endpoint is in use within the maximum after its node has started.
pub const MIN_PROBE_BACKOFF: Duration = Duration::from_millis(5);
pub const MAX_PROBE_BACKOFF: Duration = Duration::from_millis(100);

// Recovery

/// The branches of a crash under load fit in one page.
pub const SCAN_PAGE_SIZE: u32 = 10_000;
/// A periodic scan lists the in-doubt branches of every manager, and shares its threads with transactions,
/// here and on the node. So it takes small pages, with a pause after each; see `journal/wide-workloads.md`.
pub const PERIODIC_PAGE_SIZE: u32 = 250;
pub const PERIODIC_PAGE_INTERVAL: Duration = Duration::from_millis(4);
/// Longest wait after a failed round. A reconnection ends it at once.
pub const RECOVERY_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A branch is found within four thirds of `takeover_timeout`.
pub const SCANS_PER_TIMEOUT: u32 = 3;
pub const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(1);
/// An older epoch counts as lost: its branches that are still in doubt may need an operator.
pub const MAX_RECORDED_EPOCH_COUNT: usize = 1000;
/// Only `Coordinator::recover` polls, and its caller is waiting.
pub const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A restart resends the commits of about this long, and the logged history points lag by as much.
pub const DELIVERY_RECORD_INTERVAL: Duration = Duration::from_millis(50);

// Releases of outcomes

/// Fewer transactions than this are worth a request only after a wait.
pub const MIN_RANGE_LENGTH: u64 = 500;
pub const MAX_SKIPPED_INTERVAL_COUNT: u32 = 4;
/// A transaction that is unfinished for this many intervals counts as stalled.
pub const SETTLING_INTERVAL_COUNT: usize = 100;
/// Up to this many ranges are all sent, however short.
pub const MAX_EAGER_RANGE_COUNT: usize = 8;
