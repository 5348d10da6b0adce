//! The tuning constants. [`crate::ClientOptions`] has those that a caller can set.

use std::time::Duration;

// Connections

/// The backoff grows from this to `max_reconnect_backoff`.
pub const MIN_RECONNECT_BACKOFF: Duration = Duration::from_millis(5);
/// Longer than the time for which a recovering node holds a request.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Shortest time between two scans for expired requests.
pub const DEADLINE_RESOLUTION: Duration = Duration::from_millis(5);
/// Responses that have arrived together are delivered in groups of this size, whose cache misses overlap.
pub const MAX_RESPONSE_GROUP_SIZE: usize = 64;
/// Between the attempts of [`crate::Client::wait_until_ready`].
pub const CONNECTION_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A connection attempt waits this long for a name lookup, and then uses the previous answer.
pub const LOOKUP_WAIT_TIMEOUT: Duration = Duration::from_millis(50);
/// Far above the number of a store's members.
pub const MAX_CACHED_HOST_COUNT: usize = 1024;

// Buffers

/// HTTP/2 receive window: responses that the node may send before this client reads them.
pub const RECEIVE_WINDOW_SIZE: u32 = 8 << 20;
/// The protocol's minimum. The keepalive sees only whole frames, so a slow link must carry one a second.
pub const MAX_FRAME_SIZE: u32 = 16 << 10;
/// A chunk of this length takes no more requests, so that a stalled stream leaves the rest unsent.
pub const FULL_CHUNK_LENGTH: usize = 32 << 10;
pub const MIN_CHUNK_CAPACITY: usize = 4 << 10;
/// A longer response is decoded on arrival, which saves a copy.
pub const MAX_ENCODED_RESPONSE_LENGTH: usize = 2 << 10;
/// Holds the votes of four branches with a few operations each.
pub const INLINE_RESPONSE_BYTES: usize = 208;

// Send pacing

/// The send interval is the average round trip minus this.
pub const MAX_UNPACED_ROUND_TRIP: Duration = Duration::from_millis(10);
/// Tokio's timers cannot keep a shorter interval, so there is none.
pub const MIN_SEND_INTERVAL: Duration = Duration::from_millis(2);
/// Longer samples count as this, which bounds the interval at 30 ms.
pub const MAX_ROUND_TRIP: Duration = Duration::from_millis(40);
/// The weight of a sample in the moving average is the reciprocal of this.
pub const ROUND_TRIP_SAMPLE_COUNT: u32 = 8;

// Failure detection

pub const FAILURE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A probe is sent after this many checks without any response.
pub const PROBE_CHECK_COUNT: u32 = 2;
/// A node is unresponsive after this many. Checks are counted, and not time, so that a pause of this
/// process is no evidence.
pub const MAX_CHECK_COUNT: u32 = 4;
/// A probe is sent this often from a frame of at least [`MIN_HEARTBEAT_FRAME_SIZE`] until the next whole response.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
pub const MIN_HEARTBEAT_FRAME_SIZE: usize = 16 << 10;
pub const STREAM_PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// One leader can outlast all of its followers, so its member list is requested this often.
pub const MEMBER_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

// Leader search

pub const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The poll interval is the search's duration so far divided by this, so it lengthens an outage by 5%.
pub const POLL_INTERVAL_DIVISOR: u32 = 20;
/// The next probe then opens a new connection, instead of waiting for TCP's retransmission backoff.
pub const MEMBER_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Longest wait for a configured address that the leader does not list, before the store is pinned.
pub const STORE_CHECK_TIMEOUT: Duration = Duration::from_millis(250);

// Retries

/// For an error without `retry_after_us`.
pub const MIN_RETRY_BACKOFF: Duration = Duration::from_millis(1);
pub const MAX_RETRY_BACKOFF: Duration = Duration::from_millis(100);

// The concurrency limit; see `journal/congestion.md`

pub const MIN_CONCURRENCY_LIMIT: f64 = 4.0;
/// An attempt with congestion subtracts 1 and any other adds about this, so it is the ratio of the two at the limit.
pub const LIMIT_INCREMENT: f64 = 0.1;
/// Above this share of congested attempts, the limit falls to the number in flight.
pub const CONGESTION_THRESHOLD: f64 = 2.0 * LIMIT_INCREMENT;
/// That share is a moving average over about this many attempts.
pub const CONGESTION_SAMPLE_COUNT: f64 = 64.0;
/// The congestion of an attempt is ignored if it took more than this multiple of the typical attempt's time.
pub const SLOW_ATTEMPT_RATIO: u32 = 4;
pub const INITIAL_ATTEMPT_TIME: Duration = Duration::from_millis(100);
/// The limit doubles after each such interval without congestion.
pub const LIMIT_DOUBLING_INTERVAL: Duration = Duration::from_millis(100);
/// A retry queues as if its work had begun this much later. Most retries have a contended key, so the work that has
/// none passes them. Without a bound, a lasting backlog of first attempts would make every retry time out.
pub const RETRY_QUEUE_PENALTY: Duration = Duration::from_secs(1);

/// A follower confirms responses only if its round trip is this much shorter than the leader's.
pub const MIN_CONFIRMATION_GAIN: Duration = Duration::from_micros(500);
/// Further provisional responses are dropped, and their requests get the ordinary one.
pub const MAX_PENDING_TOKEN_COUNT: usize = 4096;
/// The interval between two selections of a follower doubles within these bounds.
pub const MIN_SELECTION_INTERVAL: Duration = Duration::from_secs(1);
pub const MAX_SELECTION_INTERVAL: Duration = Duration::from_secs(32);
/// A stream with fewer responses since the last selection is not worth another.
pub const MIN_SELECTION_RESPONSE_COUNT: u64 = 100;
/// A round trip is the shortest of this many.
pub const SELECTION_SAMPLE_COUNT: usize = 8;
/// For the connection to one member and its samples.
pub const SELECTION_TIMEOUT: Duration = Duration::from_secs(2);
