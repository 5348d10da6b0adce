//! The server's tuning constants. [`crate::pools`] has the memory budgets.

use std::time::Duration;

use xalog_proto::MAX_REQUEST_SIZE;

// Connections

/// After a restart, every client connects at once.
pub const LISTEN_BACKLOG: u32 = 4096;
/// A failed `accept`, as without a free descriptor, would fail again at once.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Keeps connections that cannot be accepted from flooding the log.
pub const ACCEPT_WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Connections take at most the descriptor limit divided by this, so that the store can still open its files.
pub const GRPC_DESCRIPTOR_DIVISOR: u64 = 2;
/// The same for the metrics port, which has few clients.
pub const METRICS_DESCRIPTOR_DIVISOR: u64 = 32;
/// Unread requests that one stream may buffer.
pub const STREAM_WINDOW_SIZE: u32 = 2 << 20;
/// HTTP/2's maximum, so that only the streams' windows apply, and paused streams stall no other. Also, h2
/// closes a connection whose unread small frames, at up to 255 bytes each, exceed half of this window.
pub const CONNECTION_WINDOW_SIZE: u32 = i32::MAX as u32;
const _: () = assert!(255 * STREAM_WINDOW_SIZE < CONNECTION_WINDOW_SIZE / 2);
/// h2 closes a connection with more calls that were cancelled before they started. Any number of deadlines
/// can expire while a thread syncs, and a cancelled call costs no more than another, of which none is refused.
pub const MAX_UNSTARTED_CANCELLED_CALL_COUNT: usize = usize::MAX;
/// HTTP/2's default of 16 KiB would split a large request into many frames.
pub const MAX_FRAME_SIZE: u32 = 256 << 10;
/// A connection that answers no ping for this long, as that of a vanished client does, is closed.
pub const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(60).saturating_sub(PING_INTERVAL);
/// A live client answers several pings before [`MAX_UNRESPONSIVE_CHECK_COUNT`] is reached.
pub const PING_INTERVAL: Duration = Duration::from_millis(500);
/// `TCP_NOTSENT_LOWAT`, which does not limit the bytes in flight. A full send buffer of megabytes takes no write until
/// a third of it is free, so a client that reads slowly would seem to have stalled.
pub const MAX_UNSENT_BYTES: u32 = 128 << 10;
pub const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Silence is counted in checks, not in time, so that a pause of the node itself counts only once.
pub const MAX_UNRESPONSIVE_CHECK_COUNT: u32 = 25;

// Request threads; a load is the fraction of its time in which a thread has work

/// A blocked thread loses its connections within two of these.
pub const BALANCING_INTERVAL: Duration = Duration::from_millis(20);
/// The weight of one interval in a load's average.
pub const LOAD_SMOOTHING_FACTOR: f64 = 0.1;
/// A thread with this average gives connections to another. More threads cost more CPU time for each request.
/// A merge must stay below it too. The hysteresis is that merged connections need fewer wake-ups.
pub const SPLIT_LOAD: f64 = 0.8;
/// Leaves room below [`SPLIT_LOAD`] for reading the followers' confirmations.
pub const MAX_COMMIT_SHARING_LOAD: f64 = 0.65;
/// A connection whose polls would delay another's request by more, on average, is kept apart from the quick ones.
pub const MAX_SHARED_DELAY: Duration = Duration::from_micros(150);
/// The weight of one interval in that average. With [`MAX_SAMPLED_DELAY`], one long request counts for about 4 s.
pub const DELAY_SMOOTHING_FACTOR: f64 = 0.01;
pub const MAX_SAMPLED_DELAY: Duration = Duration::from_millis(100);
/// One interval with this load shows a backlog, so a burst gets more threads without waiting for the average.
pub const BACKLOG_LOAD: f64 = 0.98;
/// A move must lower the higher load of its two threads by this much, so that noise moves nothing.
pub const MIN_LOAD_DIFFERENCE: f64 = 0.1;
/// Below this load on every thread, the balancer sleeps until one has work.
pub const MAX_IDLE_LOAD: f64 = 0.02;
/// Intervals from a move until the next merge, in which the averages settle.
pub const MERGE_TICK_COUNT: u32 = 15;

// Requests

/// The bytes of large requests that all connections together may be receiving.
pub const RECEIVE_LIMIT: usize = 2 * MAX_REQUEST_SIZE;
/// Smaller requests, and so all decisions, need no share of [`RECEIVE_LIMIT`].
pub const MIN_LARGE_REQUEST_SIZE: usize = 64 << 10;
/// The elements of its lists are not counted first, and an empty one takes 40 times its size once it is decoded.
pub const MAX_ADMIN_REQUEST_SIZE: usize = 1 << 20;
/// Decoding more would delay the other connections of the thread for over a millisecond.
pub const MAX_INLINE_DECODE_SIZE: usize = 2 << 20;
/// A client that sends nothing of a large request for this long loses its share, and its call.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Approximate memory of a waiting request beyond its message: its task, future and timer.
pub const REQUEST_OVERHEAD: usize = 4096;
/// A larger `Read` is not kept for a second run, so it does not wait for the memory for its response.
pub const MAX_COPIED_READ_SIZE: usize = 1 << 20;
/// How long a call waits for recovery before it gets `UNAVAILABLE`.
pub const RECOVERY_WAIT: Duration = Duration::from_secs(5);

// Responses

/// Responses that are ready together are sent in pieces of about this size.
pub const SEND_BATCH_SIZE: usize = 32 << 10;
/// Holds a few small responses, so that a quiet stream allocates little.
pub const INITIAL_SEND_CAPACITY: usize = 1 << 10;
/// Replies of one stream that may wait for the log's sync.
pub const MAX_HELD_REPLY_COUNT: usize = 16_384;
/// Smaller replies are bounded by their count alone, which keeps shared counters off the fast path.
pub const MIN_RESERVED_REPLY_SIZE: usize = 256;
/// Smaller replies are sent even while other clients have exhausted the node's memory for replies.
pub const MIN_LARGE_REPLY_SIZE: usize = 64 << 10;
/// How long a `Read` waits for that memory. Closing the connections that hold it takes a quarter of this.
pub const MAX_REPLY_MEMORY_WAIT: Duration = Duration::from_secs(10);
/// In which a closed connection frees its replies, before the next one is closed.
pub const EVICTION_INTERVAL: Duration = Duration::from_millis(10);

// Replication

// Monitoring and shutdown

/// Bounds a listing of branches whose request sets no limit.
pub const DEFAULT_BRANCH_LIMIT: usize = 1000;
/// Request threads that share a shard of the counters contend for its cache lines.
pub const METRICS_SHARD_COUNT: usize = 16;
/// The longest delay with which a health `Watch` reports a change.
pub const HEALTH_WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// A node is `blocked` while a probe has waited this long for the log's sync or for a follower.
pub const STALL_PROBE_TIMEOUT: Duration = Duration::from_secs(5);
pub const STALL_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Between the log lines of a long recovery.
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// At shutdown, the time for sending finished responses, and then for closing the engine.
pub const DRAIN_TIMEOUT: Duration = Duration::from_millis(250);
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// After its incarnation, the time in which a stream's client may read its finished responses.
pub const STREAM_DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

// Groups

/// How often a busy stream tells the group's member that its client's requests arrive.
pub const HOST_RECORD_INTERVAL: Duration = Duration::from_millis(200);
/// As often as the member's ticks.
pub const STARVATION_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A request thread may wait for a CPU this many times as long as it runs, as it does beside its own node's other threads.
pub const TOLERATED_WAIT_FACTOR: u32 = 2;
/// `xalog top` shows the current period and the previous one.
pub(crate) const DIAGNOSTICS_PERIOD: Duration = Duration::from_secs(5);
/// A limit counts as in force for this long after its latest refusal, so that a scrape finds an intermittent one.
pub(crate) const LIMIT_REPORT_DURATION: Duration = Duration::from_secs(10);
/// Their product is the keys that each period tracks, of up to 4 KiB each.
pub(crate) const CONTENTION_SHARD_COUNT: usize = 16;
pub(crate) const KEYS_PER_CONTENTION_SHARD: usize = 32;
/// The slow-request log writes at most [`MAX_SLOW_LINE_COUNT`] lines in this time.
pub(crate) const SLOW_LOG_INTERVAL: Duration = Duration::from_secs(5);
pub(crate) const MAX_SLOW_LINE_COUNT: usize = 10;
pub(crate) const MAX_LOGGED_KEY_LENGTH: usize = 128;

/// A `ConfirmationToken` with the processes of four followers has 56 bytes.
pub const MAX_TOKEN_SIZE: usize = 256;
