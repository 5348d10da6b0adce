//! The tuning constants, except the cleaner's. [`crate::EngineOptions`] has those that a caller can set.

use std::time::Duration;

// Branches

/// Bounds the time for which a vanished client keeps the locks of an active branch.
pub const DEFAULT_BRANCH_TIMEOUT_MS: u32 = 60_000;
/// Memory and every checkpoint hold the `coordinator_context` of each prepared branch.
pub const MAX_CONTEXT_LENGTH: usize = 4 << 10;
/// A request of this size is charged from its arrival. Only the server's budgets count smaller ones until they run.
pub const MIN_LARGE_REQUEST_BYTES: usize = 64 << 10;
/// Memory holds a `heuristic_reason` until `Forget`.
pub const MAX_REASON_LENGTH: usize = 1 << 10;
/// A shard is locked during an append, so request threads should rarely share one. A checkpoint locks all.
pub const BRANCH_SHARD_COUNT: usize = 256;
/// A long request lets other tasks run after this many operations.
pub const YIELD_INTERVAL: usize = 256;
/// Keeps a commit record small enough for the spare segments of a full volume.
pub const MAX_MERGED_WRITE_BYTES: usize = 512 << 10;
/// Each commit of an `Update` copies and logs the whole value, under the row's mutex.
pub const MAX_UPDATED_VALUE_LENGTH: usize = 4096;
/// Of one operation, and of one branch's lock on one key.
pub const MAX_FIELD_COUNT: usize = 64;
/// A row keeps the state of this many fields after their last reservation.
pub const MAX_IDLE_COUNTER_COUNT: usize = 8;
/// A commit makes the damage of a row permanent, so it repeats a read that a transient fault may have failed.
pub const RESTORED_ROW_READ_COUNT: usize = 3;
pub const RESTORED_ROW_RETRY_INTERVAL: Duration = Duration::from_millis(100);

// Branch memory

/// Estimated bytes of table entries and futures for one branch or read, and for one lock.
pub const BRANCH_OVERHEAD: usize = 512;
pub const LOCK_OVERHEAD: usize = 512;
/// Of a locked key: in its branch, in the lock table, and in a checkpoint that is being written or read.
pub const KEY_COPY_COUNT: usize = 3;
/// Estimated bytes of a counter or an added field that one branch holds alone.
pub const COUNTER_OVERHEAD: usize = 1024;
/// Likewise for a field that it reads.
pub const FIELD_OVERHEAD: usize = 256;
/// All threads share the memory counters, so a branch updates them in steps of at least this size.
pub const MEMORY_RESERVATION_STEP: usize = 4096;
/// A read takes this much without a reservation, so reads that wait for a lock cannot exclude small
/// reads of other keys. The server bounds the number of waiting requests.
pub const UNRESERVED_READ_BYTES: usize = 4096;

// Reads and scans

/// An index block and a value. A read starts over and queues again for each range that it loads, so one
/// that needs more goes to a blocking thread.
pub const MAX_LOAD_COUNT: usize = 2;
/// A cold read starts those of this many following operations, under its own admission.
pub const LOOKAHEAD_OPERATION_COUNT: usize = 15;
/// The values that all requests together may be reading from the disk, in reads of at least the smaller size.
pub const MAX_COLD_READ_BYTES: usize = 32 << 20;
pub const MIN_LARGE_READ_BYTES: usize = 64 << 10;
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
/// A cold scan gives the disk this many reads at once, or as many as reach this size. A log sync queues behind them.
pub const MAX_SCAN_READ_COUNT: usize = 4;
pub const MAX_SCAN_READ_BYTES: usize = 128 << 10;
/// A connection's thread encodes and encrypts a page in one step, while its other requests wait.
pub const MAX_SNAPSHOT_PAGE_BYTES: usize = 256 << 10;
/// The index entries that one request of a scan in log order visits, in some tens of milliseconds.
pub const MAX_SWEEP_STEP_ENTRY_COUNT: usize = 256 * MAX_PAGE_ROW_COUNT;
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

// The admission queue; see `journal/admission-queue.md`

/// For each resource. One client gets at most half of what the others leave, as it does of the bytes.
pub const MAX_ADMISSION_WAITER_COUNT: usize = 8192;
/// Approximate memory of a waiting request beyond its operations: its task, future and timer.
pub const WAITER_OVERHEAD: usize = 4096;
/// Well below a client's usual timeout, so that an admitted request is still awaited when it ends.
pub const MAX_ADMISSION_WAIT: Duration = Duration::from_secs(2);
/// How long a scan that has found no branch memory waits behind other such scans.
pub const MAX_OVERCOMMIT_WAIT: Duration = Duration::from_secs(5);
/// A client with [`MIN_PIPELINE_LENGTH`] waiters gets no more while its oldest has waited this long.
pub const MAX_PIPELINE_DELAY: Duration = Duration::from_millis(500);
pub const MIN_PIPELINE_LENGTH: usize = 64;
/// The range of `retry_after_us`, before a jitter of 50%.
pub const MIN_OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(50);
pub const MAX_OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Enough to keep the disk busy.
pub const DISK_READ_SLOT_COUNT: usize = 128;
/// Memory of the writes that are admitted, but that their request threads have not run yet. Without this
/// bound, a busy thread would accumulate them and then start them all at once.
pub const MAX_STARTING_BYTES: usize = 2 << 20;
/// Between refills of the write rate while writes wait. It is the resolution of timers.
pub const DISPATCH_INTERVAL: Duration = Duration::from_millis(1);

// The write rate of new branches

/// No new branch starts while the log holds more than this that is not durable.
pub const MAX_UNSYNCED_BYTES: u64 = 32 << 20;
/// Nor does a started branch append a record of this size. A smaller one takes less than the branch did.
pub const MIN_WAITING_RECORD_BYTES: usize = MEMORY_RESERVATION_STEP;
/// Bytes per second at a pressure of 0, and just below 1. The rate is exponential between them, because
/// the throughput of disks differs by orders of magnitude.
pub const MAX_WRITE_RATE: f64 = (2u64 << 30) as f64;
pub const MIN_WRITE_RATE: f64 = (2 << 20) as f64;
/// The bucket holds what the rate yields in this time.
pub const BURST_DURATION: Duration = Duration::from_millis(5);
/// Pressure takes this long to fall from 1 to 0. A backlog shrinks in large steps, as when a checkpoint is
/// published, and the waiting and retried branches must not all start at that moment.
pub const RAMP_DURATION: Duration = Duration::from_millis(250);
/// Compaction reports only whether it is behind, so its pressure rises by this much at each update. The
/// monitor updates every 10 ms under pressure.
pub const COMPACTION_PRESSURE_STEP: f64 = 0.02;

// The lock policy; see `journal/lock-policy.md`

pub const DEFAULT_LOCK_TIMEOUT_MS: u32 = 1000;
/// A caller that neither retries nor sets a lock timeout is refused if its wait would be longer.
pub const MAX_EXPECTED_LOCK_WAIT: Duration = Duration::from_millis(100);
pub const MIN_DEFAULT_WAITER_COUNT: usize = 8;
/// A caller that retries waits for one hold time, or for this many if it is older than the holder.
pub const OLDER_WAIT_HOLD_COUNT: u32 = 8;
/// While conflicts are rare, this many callers that retry may wait for a key, for this many further hold times.
pub const LONG_QUEUE_WAITER_COUNT: usize = 4;
pub const LONG_WAIT_HOLD_COUNT: u32 = 7;
/// Conflicts are rare while the node has this many commits for each wait or refusal, and for each long timeout.
pub const CONFLICT_COST: i32 = 8;
pub const LONG_WAIT_TIMEOUT_COST: i32 = 512;
/// Covers the waiters behind a client that has paused once.
pub const MAX_CONFLICT_BALANCE: i32 = 16 * LONG_WAIT_TIMEOUT_COST;
/// The resolution of timers.
pub const MIN_LOCK_WAIT_TIMEOUT: Duration = Duration::from_millis(1);
/// A slow holder lengthens a turn by at most this many hold times.
pub const MAX_TURN_EXTENSION_HOLD_COUNT: u32 = 4;
/// Of the hold time plus the holder's age, which is half a hold time on average. With longer turns new requests
/// take the key while the backlog reaches its deadline. See `journal/narayana-profile.md`.
pub const TURN_LENGTH_PERCENT: u32 = 60;
pub const INITIAL_HOLD_TIME_US: u32 = 2000;
/// One commit in this many updates the hold time, which every thread shares.
pub const HOLD_SAMPLE_INTERVAL: u64 = 7;
/// The longest `retry_after_us` for a stalled holder, and so the longest that its key is idle afterwards.
pub const MAX_STALL_DELAY: Duration = Duration::from_millis(500);
/// A writer for which no turn is early enough still retries if its work is this old, and has this much time left.
pub const MIN_PASSING_AGE: Duration = Duration::from_millis(200);
pub const MIN_PASSING_REMAINING_TIME: Duration = Duration::from_secs(1);
/// Keys with equal hashes share a schedule.
pub const RETRY_SCHEDULE_COUNT: usize = 4096;
/// A writer of at least this age may wait for readers for half of its age, up to the maximum.
pub const MIN_STARVING_AGE: Duration = Duration::from_millis(200);
pub const MAX_EXTENDED_WAIT: Duration = Duration::from_secs(1);
/// The next such wait of a node starts this many times the length of the last one after its start.
pub const EXTENSION_PERIOD_RATIO: u32 = 8;
/// A key is hot if it has two of this many consecutive refusals of its node.
pub const HOT_KEY_REFUSAL_INTERVAL: u32 = 16;
/// Increments and locks on fields queue behind a request that waits for the escrow holders, so that it cannot starve. Once the
/// oldest holder has had its lock for this long, they pass that request instead.
pub const STALLED_HOLD_TIME: Duration = Duration::from_millis(200);
/// A request for fields passes this many waiters with which it has no conflict, which bounds its work.
pub const MAX_PASSED_WAITER_COUNT: usize = 1024;
/// Every decision wakes all waiting increments, so their number bounds its work.
pub const MAX_ESCROW_WAITER_COUNT: usize = 16;
/// Bounds the search for an outcome within an increment's bounds, which holds the counter's mutex.
pub const MAX_ESCROW_SEARCH_LENGTH: usize = 1024;
/// Bounds the work of one request. A waiter further back is not replaced.
pub const MAX_WAITER_SEARCH_LENGTH: usize = 64;

// Checkpoints

pub const COMPACTION_THREAD_COUNT: usize = 2;
/// On a quiet node: how long retired files wait for their removal, and full segments for cleaning.
pub const MAX_REMOVAL_DELAY: Duration = Duration::from_secs(1);
pub const MAX_CLEANING_DELAY: Duration = Duration::from_secs(5);
/// Each checkpoint lists every segment, so either delay is at least this for each: 10 s at 2 TB.
pub const MIN_DELAY_PER_SEGMENT: Duration = Duration::from_micros(250);
/// New branches are slowed, and then stopped, once a restart would replay this many checkpoint intervals.
pub const SLOWDOWN_BACKLOG_FACTOR: f64 = 3.0;
pub const MAX_BACKLOG_FACTOR: f64 = 5.0;
/// Restoring and listing a stalled branch lengthens a restart as much as replaying this many bytes
/// does; see `journal/restart.md`.
pub const REPLAY_BYTES_PER_STALLED_BRANCH: u64 = 4 << 10;
/// Stalled branches never shorten the interval to less than this multiple of the checkpoint's length.
pub const MIN_INTERVAL_PER_FILE_BYTE: u64 = 8;

// The monitor and the scrubber

/// The resolution of branch timeouts.
pub const MONITOR_IDLE_INTERVAL: Duration = Duration::from_millis(100);
/// Used while a checkpoint interval would pass in a few idle intervals.
pub const MONITOR_BUSY_INTERVAL: Duration = Duration::from_millis(10);
pub const FIRST_SCRUB_DELAY: Duration = Duration::from_secs(30);
pub const SCRUB_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// One pass over 2 TB takes a day and a half.
pub const SCRUB_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// A restart repeats at most this much of a pass, which is about a minute.
pub const MAX_UNSAVED_SCRUB_BYTES: u64 = 1 << 30;
/// A smaller file counts as this many bytes, because its open and the wake-up cost as much.
pub const MIN_SCRUB_FILE_BYTES: u64 = 256 << 10;
/// After a check has failed for lack of file descriptors or memory.
pub const SCRUB_RETRY_DELAY: Duration = Duration::from_secs(1);

// Rebuilds and repairs of the index

/// More threads would each have so little memory that the sort needs another merge pass.
pub const MAX_REBUILD_THREAD_COUNT: usize = 16;
/// A repair takes half of the processors, up to this many, and leaves the rest to requests.
pub const MAX_REPAIR_THREAD_COUNT: usize = 4;
/// For followers that make no progress. It is short beside a pass over a large log.
pub const TABLE_COPY_TIMEOUT: Duration = Duration::from_secs(30);
/// Between two checks of the memtable's size. Their keys take at most a few megabytes.
pub const SALVAGED_ENTRIES_PER_STEP: usize = 1024;
/// The repairs that one read asks for while the device fails it. Wrong bytes get one, because they do not change.
pub const MAX_FAILED_READ_REPAIR_COUNT: usize = 3;
/// The `retry_after_us` of a read that needs a damaged table.
pub const DAMAGED_READ_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Every decision that needs a damaged table waits for this long after the first one did. A burst of them
/// stops its stream meanwhile, so this covers only a quick repair.
pub const REPAIR_WAIT_PERIOD: Duration = Duration::from_millis(600);
/// After that only this many do. The server stops reading a stream on which about 1,000 wait, and the decisions of
/// prepared branches would be stuck behind them until the repair ends.
pub const MAX_REPAIR_WAITER_COUNT: usize = 512;
pub const MIN_REPAIR_RETRY_DELAY: Duration = Duration::from_secs(1);

// Replies

/// This many replies that nobody waits for fill a packet by themselves.
pub const MAX_DEFERRED_REPLY_COUNT: usize = 64;

// The standby

/// Each replay costs a wake-up, an open and cold caches, so one waits for this time, or for this many bytes of the log.
/// That bounds what a promotion has left to replay. See `journal/request-path.md`.
pub const STANDBY_REPLAY_INTERVAL: Duration = Duration::from_millis(100);
pub const STANDBY_REPLAY_BYTES: u32 = 2 << 20;
/// Each round replays what has arrived during the previous one.
pub const STANDBY_CATCH_UP_ROUND_COUNT: usize = 3;
/// A follower with a standby holds up to five copies of a checkpoint's bytes during an installation, beside the
/// branches of two replays. A standby replays a checkpoint up to this length, or up to the share below if that is more.
pub const MIN_STANDBY_CHECKPOINT_LIMIT: usize = 32 << 20;
pub const BRANCH_MEMORY_PER_STANDBY_CHECKPOINT_BYTE: usize = 32;

// Warm-up

/// The mean number of cold reads in flight is evaluated after each this many.
pub const WARM_UP_WINDOW_READ_COUNT: u64 = 1000;
/// Below this mean the disk keeps up, and reading ahead would only delay the syncs of all who share it.
pub const MIN_WARM_UP_QUEUE_DEPTH: u32 = 32;
/// Transaction managers resolve their in-doubt branches first, and their reads would queue behind these.
pub const WARM_UP_DELAY: Duration = Duration::from_millis(500);
/// A larger log takes too long to read, and requests would wait behind those reads all the while.
pub const MAX_WARM_UP_LOG_BYTES: u64 = 4 << 30;
/// A request that waits for a lock looks up its holder this often at most, to name the one that delays it most.
pub const MIN_BLOCKER_SAMPLE_INTERVAL: Duration = Duration::from_millis(25);

/// The most keys of one `DeleteRange`. Its commit occupies a request thread; see `journal/range-delete.md`.
pub const MAX_DELETE_BATCH_KEY_COUNT: usize = 2048;
/// Likewise while writes are throttled, when other new branches wait until the batch's bytes are paid for.
pub const THROTTLED_DELETE_BATCH_KEY_COUNT: usize = 64;
/// Ends a `DeleteRange` of long keys.
pub const MAX_DELETE_BATCH_BYTES: usize = 256 << 10;
/// The most keys with a writer that one `DeleteRange` lists.
pub const MAX_DELETE_BATCH_WRITER_COUNT: usize = 256;

/// A larger response gets no provisional copy, because it would cross the network twice.
pub const MAX_PROVISIONAL_REPLY_SIZE: usize = 4 << 10;
