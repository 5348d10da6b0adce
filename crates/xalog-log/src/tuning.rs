//! The constants that trade latency, memory and space. Any of them can change without a new file format.

use std::time::Duration;

// Batches and syncs.

/// Bounds the latency of one sync and the size of a torn tail. A larger record is a batch by itself.
pub const MAX_BATCH_BODY_LENGTH: usize = 4 << 20;
/// Appends publish the pending bytes in steps of this size, because every new branch reads them.
pub const PENDING_BYTES_STEP: u64 = 64 << 10;
/// A request thread syncs a batch of up to this size itself. A larger one would delay its reads.
pub const MAX_INLINE_BODY_LENGTH: usize = 32 << 10;
/// A thread other than the writer sends a batch of up to this size, which takes it under a millisecond.
pub const MAX_DIRECT_SEND_BODY_LENGTH: usize = 256 << 10;
/// The longest that reads on the syncing thread should normally have to wait.
pub const MAX_INLINE_SYNC_LATENCY: Duration = Duration::from_millis(10);
/// Passes through the run queue after the sockets are polled: one to read a request, one to execute it,
/// and two for a lock waiter that it wakes or a response that needs no sync.
pub const RUN_QUEUE_PASS_COUNT: usize = 4;
/// A deferred record gets its own sync after this time. A log with 1,000 syncs/s reaches it for 1% of them.
pub const MAX_SYNC_DELAY: Duration = Duration::from_millis(5);
/// A larger buffer is freed after its batch, so that one large record does not hold memory.
pub const MAX_REUSED_BUFFER_SIZE: usize = 8 << 20;
/// An idle log gets its marker within two of these intervals.
pub const TIMER_INTERVAL: Duration = Duration::from_millis(100);
/// The manifest records the synced position this often, which bounds what damage to the log's end can hide.
pub const SYNCED_POSITION_INTERVAL: Duration = Duration::from_millis(500);
/// A leader's manifest takes the position once in as many intervals as it has segments divided by this, and so costs
/// about a block for each interval. Tests have few segments, and must use `log/synced` too.
pub const SEGMENTS_PER_MANIFEST_INTERVAL: usize = if cfg!(debug_assertions) { 8 } else { 512 };
/// Without followers, a batch of up to this length is written twice. For a longer one the manifest is cheaper.
pub const MAX_COPIED_BATCH_LENGTH: u64 = 1 << 20;
/// Such a log ends a segment while this much is unused, so that a batch longer than the last still gets its copy.
pub const MIN_COPY_ROOM: usize = 128 << 10;
/// It thereby gives up at most the segment's length divided by this.
pub const MAX_COPY_ROOM_DIVISOR: usize = 16;

// Segment sizes.

/// A new store thus takes little space, and starts quickly.
pub const INITIAL_SEGMENT_SIZE: u64 = 4 << 20;
/// About eleven segments hold no live data at any time, and a small store must fit them in 512 MiB.
pub const MAX_RATE_BASED_SEGMENT_SIZE: u64 = 32 << 20;
/// Beyond that size a segment is at most this fraction of the log, for the same reason.
pub const MIN_SEGMENT_COUNT: u64 = 128;
/// For a segment that a batch is already waiting for.
pub const URGENT_SEGMENT_SIZE: u32 = 1 << 20;

// The allocation of head segments.

/// Empty head segments kept ahead of the writer. They also hold decisions while the volume is full.
pub const SPARE_SEGMENT_COUNT: u64 = 2;
/// Another process may free space without any signal.
pub const STORAGE_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A paced zero fill writes pieces of this size, at this multiple of the log's write rate.
pub const PACED_FILL_SIZE: usize = 256 << 10;
pub const FILL_RATE_FACTOR: f64 = 1.5;
/// A log that leaves less time between two pieces is too fast for the timer, so its fill is not paced.
pub const MIN_FILL_PAUSE: Duration = Duration::from_millis(4);
/// A quiet log still gets its spare before a burst needs it.
pub const MAX_FILL_PAUSE: Duration = Duration::from_millis(100);
/// Every request waits while the writer has no segment.
pub const SEGMENT_POLL_INTERVAL: Duration = Duration::from_millis(1);

// The files of removed segments.

/// This many files are kept whatever the write rate.
pub const MIN_RECYCLABLE_FILE_COUNT: usize = 3;
/// Checkpoints remove segments in bursts, so a busy log keeps files for this many seconds of writes.
pub const RECYCLING_CAPACITY_SECONDS: u64 = 6;
/// For each tick, so that a short pause in the writes deletes no files.
pub const RECYCLING_DECAY_FACTOR: f64 = 0.97;
/// All pins together may keep this many bytes, or as many as the log has.
pub const MIN_RETENTION_LIMIT: u64 = 4 << 30;

// Background writes.

/// Background writes are synced in pieces of this size, so that a log sync never queues behind more.
pub const BACKGROUND_WRITE_SIZE: usize = 1 << 20;
/// In bytes a second; see [`crate::LogDirectory::is_busy`].
pub const MIN_BUSY_WRITE_RATE: u64 = 64 << 20;
/// Like [`MAX_REUSED_BUFFER_SIZE`], for the smaller batches of a sealed segment.
pub const MAX_REUSED_SEALED_BUFFER_SIZE: usize = 4 * BACKGROUND_WRITE_SIZE;

// Sequential reads.

/// Few system calls, and a buffer that stays in the processor's cache.
pub const READ_SIZE: usize = 1 << 20;
/// A batch this long is read with the next header and no more, so that little moves within the buffer.
pub const MIN_EXACT_READ_SIZE: usize = 64 << 10;
/// The device reads this far ahead while the caller parses; see `journal/restart.md`.
pub const PREFETCH_DISTANCE: usize = 4 << 20;
/// The kernel truncates a hint to the device's largest request, so each hint is small.
pub const PREFETCH_SIZE: usize = 256 << 10;
/// More than the longest tail that checkpoints permit. A replay reads the rest as it goes.
pub const MAX_PREFETCHED_BYTES: u64 = 320 << 20;
pub const REPLAY_STEP_BYTES: u32 = 4 << 20;
/// A repair or a scrub has one read of this size in flight on each thread. With read-ahead, syncs
/// queued behind megabytes; see `journal/index-repair.md`.
pub const BACKGROUND_READ_SIZE: usize = 128 << 10;
/// A longer batch holds one large record.
pub const MAX_SMALL_BATCH_LENGTH: usize = 5 << 20;

// Values from before format version 3.

/// Groups of 64 blocks whose CRCs are cached. They take about 10 MiB, and cover 8 GiB of the log.
pub const MAX_VERIFIED_GROUP_COUNT: usize = 32 << 10;
/// The disk operations, and the advances of each `SequenceWaiter`, whose times explain a slow request.
pub const WAIT_HISTORY_LENGTH: usize = 1024;
