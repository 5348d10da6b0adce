//! The cleaner's tuning constants. None of them affects what a pass may drop.

use std::time::Duration;

// When to clean; see `journal/log-space.md`.

/// Cleaning starts when dead data exceeds this share of live data.
pub const DEAD_RATIO: f64 = 0.39;
/// A small store may keep this much more, which lowers its write amplification.
pub const MAX_TOLERATED_RATIO: f64 = 0.15;
/// It also starts when dead data exceeds this multiple of the free space, and new branches slow from twice that.
pub const MAX_DEAD_BYTES_PER_FREE_BYTE: u64 = 4;
/// The cleaner plans again, without a checkpoint, once the free space is below this share of that at its last plan.
pub const REPLANNING_FREE_SHARE: f64 = 0.875;
/// With less free space than this for each byte of retired victims, the next pass waits for their removal.
pub const FREE_BYTES_PER_RETIRED_BYTE: u64 = 4;
/// The lowest horizons are advanced when they keep more tombstones than this share of live data.
pub const PINNED_RATIO: f64 = 0.03;
pub const FULL_MODE_PINNED_RATIO: f64 = 0.005;
/// New branches are slowed once the log's files exceed live data by this share plus
/// [`crate::EngineOptions::log_slack_bytes`].
pub const BEHIND_RATIO: f64 = 0.46;
/// Spare, recyclable, retired and unreplayed segments, and the slack before cleaning starts.
pub const OVERHEAD_SEGMENT_COUNT: f64 = 11.0;
/// Segments of formats 1 and 2 are rewritten only while the free space for values would hold this many segments.
pub const MIN_FREE_SEGMENT_COUNT_FOR_REWRITE: u64 = 32;

// The victims of a pass.

/// A segment with a smaller share of dead data is not worth copying.
pub const MIN_DEAD_SHARE: f64 = 0.1;
/// Keeps the offsets of one output within 32 bits, even if every estimate is wrong.
pub const MAX_VICTIM_BYTES: u64 = 1 << 30;
pub const MAX_VICTIM_COUNT: usize = 8;

// Sweeps; see `journal/cold-cleaning.md`.

/// The index bytes that cold lookups read for each byte of an unmarked victim: two blocks for each row.
pub const LOOKUP_READ_AMPLIFICATION: u64 = 16;
/// Marks are discarded early if better victims would save this multiple of the bytes that a sweep reads.
pub const MIN_SWEEP_GAIN_FACTOR: u64 = 4;
/// A sweep marks at least one value for this many entries that it reads, whatever the memory.
pub const ENTRIES_PER_MARK: u64 = 32;
/// The marks beyond the memory limit take at most the free space divided by this.
pub const MARK_FILE_SPACE_DIVISOR: u64 = 16;
/// Spilled marks are discarded once the record of later overwrites exceeds this, or the marks' memory limit.
pub const MIN_OVERWRITE_LIMIT: usize = 16 << 20;
/// A segment of live lists ends after this many offsets, at about the size of other segments.
pub const MAX_LISTED_OFFSET_COUNT: usize = 32 << 20;
/// Row counts are estimates, so a sweep starts with targets for this multiple of its limit.
pub const TARGET_SURPLUS_FACTOR: u64 = 3;
/// A sweep that only advances horizons waits for up to this multiple of the previous sweep's duration.
pub const HORIZON_SWEEP_DELAY_FACTOR: f64 = 16.0;
/// It does not wait at this multiple of [`PINNED_RATIO`]. Tombstones keep growing during the sweeps that free them.
pub const MAX_PINNED_FACTOR: f64 = 1.5;
pub const SWEEP_ENTRIES_PER_STOP_CHECK: u64 = 1 << 16;

// The rate of a pass. Steady copying delays fewer log syncs than bursts do.

pub const THREAD_COUNT: usize = 2;
/// One pass at a time reads its victims at this multiple of the log's write rate, or faster.
pub const MIN_PACE_FACTOR: f64 = 3.0;
pub const MIN_PACED_WRITE_RATE: u64 = 4 << 20;
pub const MIN_PAUSE: Duration = Duration::from_millis(1);
/// Cleaning is not paced once its backlog reaches this share of live data plus [`UNPACED_SLACK`] bytes.
pub const UNPACED_RATIO: f64 = 0.0175;
pub const UNPACED_SLACK: f64 = (64 << 20) as f64;

// The memory of a pass.

/// A row takes about 250 bytes during its lookup, which can be ten times its size in the log.
pub const MAX_LOOKUP_ROW_COUNT: usize = 8192;
/// The metadata of the prepare records whose deletes wait for a decision later in the victim.
pub const MAX_UNDECIDED_DELETE_BYTES: usize = 1 << 20;
/// A longer batch holds one large record.
pub const MAX_SMALL_BATCH_LENGTH: usize = 5 << 20;
/// Rows are swapped in groups of about this many, so that several of them share each lock of a shard.
pub const ROWS_PER_SWAP: usize = 4096;
/// Bounds the memory of a group with long keys or many tombstones.
pub const MAX_RECORDS_PER_SWAP: usize = 32;
pub const MEMTABLE_POLL_INTERVAL: Duration = Duration::from_millis(5);

// A full volume; see `journal/full-volume.md`.

/// Without a shortage, the index is merged once one entry in this many may be obsolete.
pub const MERGE_ENTRY_RATIO: u64 = 10;
/// A shorter stall may only be waiting for removed files to be closed and deleted.
pub const MIN_STALL_DURATION: Duration = Duration::from_secs(1);
