//! The constants that trade speed, memory and space. Any of them can change without a new file format.

use std::time::Duration;

// The external sort.

/// An estimate of the root, the partition and the data blocks that a merge holds for one run.
pub const MERGE_CURSOR_BYTES: usize = 128 << 10;
/// A merge takes this many runs however little memory it has, which bounds the number of passes.
pub const MIN_SORT_MERGE_WIDTH: usize = 8;
/// Keeps a buffer's offsets within 32 bits.
pub const MAX_SORT_BUFFER_BYTES: usize = 1 << 30;
/// A job first reads one partition of each run, which is little beside this many full tables.
pub const MAX_TABLES_PER_MERGE_JOB: u64 = 4;
/// Key ranges differ in cost, so a thread that finishes early needs another job.
pub const MIN_MERGE_JOBS_PER_THREAD: u64 = 3;
/// Keeps the sizes of key ranges within about an eighth of their mean.
pub const SAMPLES_PER_MERGE_JOB: u64 = 64;

// Repair.

/// A repair waits for at most one merge step, which takes about a second.
pub const MERGE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// About 10,000 entries. Every checkpoint writes the copies again.
pub const MAX_COPIED_TABLE_SIZE: u64 = 512 << 10;
/// About four partitions. A scan that has crossed a whole partition reads this far ahead, and a merge or a
/// sweep twice as far. The kernel truncates larger hints.
pub const READ_AHEAD_BYTES: u64 = 256 << 10;
