//! The constants that trade speed, memory and space. Any of them can change without a new file format.

use std::time::Duration;

// Compaction.

/// Narrower merges would rewrite each entry more often, and wider ones leave more runs to search.
pub const MIN_MERGE_WIDTH: usize = 4;
/// A whole tree is merged when one entry in this many is a tombstone.
pub const TOMBSTONE_RATIO: u64 = 5;
/// A tree with more runs, apart from those of its widest merge, is behind.
pub const MAX_RUN_COUNT: usize = 24;
/// Bounds the tables that one step moves, samples, or considers for a later move.
pub const MAX_TABLES_PER_STEP: usize = 16;
/// A run that supplies this many consecutive keys probably holds a range of ascending keys alone.
pub const MIN_STREAK_LENGTH: usize = 16;

// Tables.

/// A partition is then about one page, and its blocks are one read of 64 KiB.
pub const BLOCKS_PER_PARTITION: usize = 32;
/// Bounds the root's size and the entry counts whatever `table_size` is.
pub const MAX_PARTITION_COUNT: usize = 8192;
/// Enough to estimate the obsolete share of a table within about a tenth.
pub const MAX_OUTCOME_SAMPLE_COUNT: usize = 32;
/// Bounds the buffer of a table that is being written.
pub const TABLE_WRITE_SIZE: usize = 512 << 10;
/// Under 1% of the lookups of absent keys then read a data block.
pub const FILTER_BITS_PER_KEY: usize = 12;

// Memtables.

/// Keeps a memtable with few keys in each shard small.
pub const MIN_MEMTABLE_CHUNK_SIZE: usize = 128;
/// A loop loads the record that it will need this many steps later.
pub const SORT_PREFETCH_DISTANCE: usize = 12;
/// A group of at most this many keys is sorted by comparing them.
pub const MAX_SMALL_GROUP_SIZE: usize = 8;
/// Requests wait while a shard is locked, for about a microsecond with this many keys.
pub const MAX_KEYS_PER_LOCK: usize = 16;

// Caches.

/// Evictions between attempts to release evicted blocks.
pub const COLLECTION_INTERVAL: usize = 32;
/// Metadata leaves data blocks their share of the block cache divided by this, for scans and adjacent keys.
pub const DATA_SHARE_DIVISOR: usize = 8;
/// Each insert checks this many blocks of metadata for a deleted table.
pub const OBSOLETE_CHECK_COUNT: usize = 2;
/// An estimate of the cached roots and partitions, for one entry of a table.
pub const METADATA_BYTES_PER_ENTRY: u64 = 3;
/// Hot rows keep their shares of the rest.
pub const MAX_FILTER_PERCENT: u64 = 90;
/// An eviction holds the cache's lock. After this many blocks with turns left, it takes the next one anyway.
pub const MAX_SKIPPED_BLOCK_COUNT: usize = 2048;
/// Random XIDs visit each filter of 30 million outcomes once in 22,000 branches, whose cold rows turn the clock
/// several times; see `journal/outcome-filters.md`.
pub const FILTER_TURN_COUNT: u8 = 64;
/// The value cache grows by chunks, each of which is allocated under a shard's lock.
pub const MAX_VALUE_CHUNK_SIZE: usize = 32 << 10;
/// A chunk holds at least this many of the largest records.
pub const MIN_RECORDS_PER_CHUNK: usize = 7;
/// Sets take at most one in this many bytes.
pub const SET_SHARE_DIVISOR: usize = 16;
/// A seek costs about ten lookups, and gains nothing if keys are random. So only one absent key in
/// this many starts one. Tests have few keys, and must use the ranges too.
pub const EMPTY_RANGE_SAMPLING_INTERVAL: u64 = if cfg!(debug_assertions) { 2 } else { 32 };
/// For each flush. It also bounds the length of the list.
pub const MAX_EMPTY_RANGE_SEEK_COUNT: u32 = 64;
/// Every insert searches the list, and a change of the list copies it.
pub const MAX_DELETED_RANGE_COUNT: usize = 256;

// Scans.

/// A `CachedOnly` scan that skips more tombstones fails with `WouldBlock`.
pub const MAX_CACHED_TOMBSTONE_COUNT: usize = 4096;
/// Fewer consecutive tombstones are cheaper to skip again than to record.
pub const MIN_RECORDED_TOMBSTONE_COUNT: usize = 32;
/// Bounds the time for which a scan holds the lock of a memtable's order.
pub const MAX_SCAN_BATCH_SIZE: usize = 2048;
/// Each batch seeks in every run, which costs more than listing this many spare keys.
pub const MIN_SCAN_BATCH_SIZE: usize = 5;
/// A scan without a limit may return few rows.
pub const MAX_RESERVED_ENTRY_COUNT: usize = 256;
/// A memtable usually has few of a scan's rows, and the keys that it lists beyond the last are wasted.
pub const FIRST_BATCH_DIVISOR: usize = 6;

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
