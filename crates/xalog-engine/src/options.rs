use std::time::Duration;

/// Tests may set a lower [`Limits::max_prepared_count`].
pub(crate) const MAX_PREPARED_COUNT: usize = 200_000;

/// The cleaner's marks may take this much memory beside the cache. More is taken from the cache.
const BASE_MARK_BYTES: usize = 16 << 20;
const MIN_ADMISSION_QUEUE_BYTES: usize = 16 << 20;

/// Limits on new work. None applies at restart or to the decision of a prepared branch.
#[derive(Clone, Debug)]
pub struct Limits {
    pub max_key_bytes: usize,
    pub max_value_bytes: usize,
    /// Keys and values that one branch locks and writes. Also bounds the values in one response.
    pub max_branch_bytes: usize,
    pub max_branch_operation_count: usize,
    /// A longer `branch_timeout_ms` is reduced to this.
    pub max_branch_timeout: Duration,
    pub max_prepared_count: usize,
    /// Buffered writes, locks and unfinished requests of all branches together.
    pub max_branch_memory_bytes: usize,
    pub max_released_range_count: usize,
    /// A scan stops once its response holds this many bytes.
    pub scan_response_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_key_bytes: 4 << 10,
            max_value_bytes: 8 << 20,
            // 64 MiB of values, and their keys.
            max_branch_bytes: 65 << 20,
            max_branch_operation_count: 100_000,
            max_branch_timeout: Duration::from_secs(600),
            max_prepared_count: MAX_PREPARED_COUNT,
            max_branch_memory_bytes: 512 << 20,
            max_released_range_count: 250_000,
            scan_response_bytes: 2 << 20,
        }
    }
}

impl Limits {
    /// Memory of the requests that wait for admission. They start together at worst, so it is a small
    /// part of what they may then take.
    pub(crate) fn get_admission_queue_bytes(&self) -> usize {
        (self.max_branch_memory_bytes / 8).max(MIN_ADMISSION_QUEUE_BYTES)
    }

    /// Memory that reads outside any branch may use together, even if branches hold all of
    /// `max_branch_memory_bytes`.
    pub(crate) fn get_min_read_memory_bytes(&self) -> usize {
        (self.max_branch_memory_bytes / 8).max(2 * self.max_value_bytes)
    }
}

#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// The size that segments grow to.
    pub segment_size: u64,
    /// Memory for the index and for small values. The operating system caches the rest.
    pub cache_size: usize,
    /// See [`xalog_index::IndexOptions::extra_filter_bytes`]. `xalog serve` sets it unless it has `--cache-size`.
    pub extra_filter_bytes: usize,
    /// See [`xalog_index::IndexOptions::has_fixed_shares`].
    pub has_fixed_cache_shares: bool,
    /// Discards outcomes after this running time, which limits the idempotence of decisions to it. It
    /// bounds disk use under a transaction manager that never calls `ReleaseOutcomes`.
    pub outcome_retention: Option<Duration>,
    /// The age at which the expiry threshold passes an ordered ID, unless the node has too many released ranges.
    pub ordered_id_retention: Duration,
    /// A longer gap between two ticks of the monitor does not count towards `outcome_retention`, because the
    /// process was suspended. Only a test that skips simulated time needs another value.
    pub max_uptime_step: Duration,
    /// What the change feed and an archive can still read after the cleaner. `xalog serve` sets it.
    pub history_retention: xalog_log::HistoryRetention,
    pub limits: Limits,
    /// Log bytes between checkpoints, and so the most that a restart normally replays. At most
    /// four segments' worth is used.
    pub checkpoint_log_bytes: u64,
    /// Index memory between checkpoints. It bounds the replay of many small writes.
    pub checkpoint_memtable_bytes: usize,
    /// What the log's files may take beyond 1.46 times live data before new branches are delayed. The
    /// rest of the documented 512 MiB is for files that are being written or deleted.
    pub log_slack_bytes: u64,
    /// The values of a branch of this size are written before its record is appended. A smaller record
    /// delays later ones about as much as a full batch does.
    pub min_staged_record_bytes: usize,
    pub index_table_size: u64,
    /// Memory for sorting while the index is repaired from the log. A rebuild at startup adds a part of the cache.
    pub rebuild_memory_bytes: usize,
    /// Turning this off lets the log grow without bound. It exists to measure the cleaner's cost;
    /// see `journal/cleaner.md`.
    pub is_cleaner_enabled: bool,
    /// Each sweep for victims also writes the live lists that no tombstone needs yet. That only adds writes, so
    /// it is off; the simulation turns it on to reach the lists' rules. See `journal/cold-cleaning.md`.
    pub always_writes_live_lists: bool,
    /// See [`xalog_log::LogOptions::syncs_inline`]. `xalog serve` turns it on.
    pub syncs_inline: bool,
    /// See [`xalog_log::LogOptions::sync_interval`].
    pub sync_interval: Duration,
    /// The incarnation that the followers have promised to follow. `xalog-replication` sets it.
    pub incarnation: Option<u64>,
    /// In its place, for a sole voter with a state file: its promise, which the log's own choice must exceed.
    pub promised_epoch: Option<u64>,
    /// The last record that the log had when it was compared with its other copies. `xalog-replication` sets it.
    pub agreed_sequence: u64,
    /// A follower can repair damage, so the engine reports it even where it could go on.
    pub has_followers: bool,
    /// The exceptions to that. `xalog-replication` sets it.
    pub damaged_values: std::sync::Arc<crate::replication::DamagedValues>,
    /// Accepts a rollback of a vote from before an accepted loss. A fleet restore sets it, having compared the stores.
    pub trusts_rollbacks: bool,
    /// Callers are limited by access rules, so one must not be trusted with another's transactions.
    pub has_access_rules: bool,
}

impl Default for EngineOptions {
    fn default() -> Self {
        Self {
            segment_size: xalog_log::LogOptions::default().segment_size,
            cache_size: 256 << 20,
            extra_filter_bytes: 0,
            has_fixed_cache_shares: false,
            outcome_retention: None,
            ordered_id_retention: Duration::from_secs(30 * 24 * 3600),
            max_uptime_step: Duration::from_secs(1),
            history_retention: Default::default(),
            limits: Limits::default(),
            checkpoint_log_bytes: 48 << 20,
            checkpoint_memtable_bytes: 24 << 20,
            log_slack_bytes: 352 << 20,
            min_staged_record_bytes: 4 << 20,
            index_table_size: xalog_index::IndexOptions::default().table_size,
            rebuild_memory_bytes: 96 << 20,
            is_cleaner_enabled: true,
            always_writes_live_lists: false,
            syncs_inline: false,
            sync_interval: Duration::ZERO,
            incarnation: None,
            promised_epoch: None,
            agreed_sequence: 0,
            has_followers: false,
            damaged_values: Default::default(),
            trusts_rollbacks: false,
            has_access_rules: false,
        }
    }
}

impl EngineOptions {
    pub(crate) fn to_index_options(&self) -> xalog_index::IndexOptions {
        xalog_index::IndexOptions {
            cache_size: self.cache_size - self.get_mark_bytes().saturating_sub(BASE_MARK_BYTES),
            extra_filter_bytes: self.extra_filter_bytes,
            table_size: self.index_table_size,
            copied_key_space: Some(crate::format::keys::HEURISTIC_SPACE),
            has_fixed_shares: self.has_fixed_cache_shares,
            ..Default::default()
        }
    }

    /// The memory limit of one sweep's [`crate::state::liveness::SegmentMarks`]. Further ones are spilled.
    pub(crate) fn get_mark_bytes(&self) -> usize {
        self.cache_size / 16
    }

    /// For each scan in log order. It sweeps the index once for each time that the offsets of its rows fill this.
    pub(crate) fn get_scan_offset_bytes(&self) -> usize {
        self.cache_size / 8
    }

    /// The size of the active and frozen memtables at which new branches and the cleaner stop: one that is
    /// being flushed, one that is being filled, and as much again for a slow flush.
    pub(crate) fn get_max_memtable_bytes(&self) -> usize {
        self.checkpoint_memtable_bytes.saturating_mul(3)
    }

    /// The cache is still empty during a rebuild. More than this share of it would hardly save a merge pass.
    pub(crate) fn get_startup_sort_bytes(&self) -> usize {
        self.rebuild_memory_bytes + self.cache_size.min(8 * self.rebuild_memory_bytes)
    }

    pub(crate) fn get_checkpoint_log_bytes(&self) -> u64 {
        self.checkpoint_log_bytes.min(self.segment_size.saturating_mul(4))
    }
}
