//! The tuning constants of the request path. [`crate::Limits`] has those that a caller can set. The lock
//! policy and the admission queue keep theirs beside the formulas that combine them.

// Branches

/// Bounds the time for which a vanished client keeps the locks of an active branch.
pub const DEFAULT_BRANCH_TIMEOUT_MS: u32 = 60_000;
/// Memory and every checkpoint hold the `coordinator_context` of each prepared branch.
pub const MAX_CONTEXT_LENGTH: usize = 4 << 10;
/// Memory holds a `heuristic_reason` until `Forget`.
pub const MAX_REASON_LENGTH: usize = 1 << 10;
/// A shard is locked during an append, so request threads should rarely share one. A checkpoint locks all.
pub const BRANCH_SHARD_COUNT: usize = 256;
/// A long request lets other tasks run after this many operations.
pub const YIELD_INTERVAL: usize = 256;
/// Keeps a commit record small enough for the spare segments of a full volume.
pub const MAX_COUNTER_WRITE_BYTES: usize = 512 << 10;

// Branch memory

/// Estimated bytes of table entries and futures for one branch or read, and for one lock.
pub const BRANCH_OVERHEAD: usize = 512;
pub const LOCK_OVERHEAD: usize = 256;
/// Estimated bytes of a counter that one branch holds alone.
pub const COUNTER_OVERHEAD: usize = 768;
/// All threads share the memory counters, so a branch updates them in steps of at least this size.
pub const MEMORY_RESERVATION_STEP: usize = 4096;
/// A read takes this much without a reservation, so reads that wait for a lock cannot exclude small
/// reads of other keys. The server bounds the number of waiting requests.
pub const UNRESERVED_READ_BYTES: usize = 4096;

// Reads and scans

/// An index block and a value. A read starts over and queues again for each range that it loads, so one
/// that needs more goes to a blocking thread.
pub const MAX_LOAD_COUNT: usize = 2;
/// Bounds the memory and the duration of one index read of a scan, which is a page.
pub const MAX_PAGE_ROW_COUNT: usize = 1024;
/// A page has this many spare rows for each key that the scan has skipped, so pages grow geometrically.
pub const PAGE_GROWTH_FACTOR: usize = 2;
/// Framing bytes of one row in a response.
pub const ROW_OVERHEAD: usize = 16;
/// Each gap contains at least this many keys of the workspace. Fewer are cheaper to skip than another
/// index seek is, and the memory that is charged for their locks covers the gap's.
pub const MIN_GAP_KEY_COUNT: usize = 32;
/// Values that miss the cache are read this many to one hand-off to a blocking thread.
pub const READ_ROW_COUNT: usize = 128;
/// Copying this many unused bytes costs less than another system call.
pub const MAX_VALUE_GAP_BYTES: usize = 2 << 10;
/// Keeps the buffer of one read in the processor's cache.
pub const MAX_ADJACENT_READ_BYTES: usize = 32 << 10;
/// Fewer adjacent values are read one by one, through the value cache.
pub const MIN_ADJACENT_COUNT: usize = 4;

// `Recover`

/// For a `page_size` of 0, as the protocol documents.
pub const DEFAULT_RECOVER_PAGE_SIZE: usize = 1000;
/// Bounds the time for which a page occupies a request thread.
pub const MAX_RECOVER_PAGE_SIZE: usize = 10_000;
/// Keeps a page below gRPC's default message limit of 4 MiB.
pub const MAX_RECOVER_PAGE_BYTES: usize = 3 << 20;
/// Encoded bytes of a listed branch beyond its XID, context and reason.
pub const RECOVER_ENTRY_OVERHEAD: usize = 32;
