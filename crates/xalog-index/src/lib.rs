//! A log-structured merge index without a log or threads of its own. `docs/lsm-index.md` describes it.
//!
//! The first byte of a key is its key space. Each key space is a separate tree of sorted runs.

mod batch_lookup;
mod builder;
mod cache;
mod compaction;
mod cursor;
mod deleted_ranges;
mod direction;
mod empty_ranges;
mod entry;
mod index;
mod key;
mod key_order;
mod memtable;
mod merge;
mod padded_key;
mod range_size;
mod relocation;
mod repair;
mod row_cache;
mod scan;
mod shard;
mod sort;
mod state;
mod storage;
mod sweep;
mod table;
mod tree;
mod tuning;
mod value_cache;
mod verify;
mod view;

use std::{io, path::PathBuf};

pub use builder::{IndexBuilder, SortBuffer, SortOptions};
pub use cache::get_extra_cache_bytes;
pub use direction::Direction;
pub use entry::{Entry, Value};
pub use index::{Generation, Index, IndexStatistics};
pub use key::{Key, hash_key, set_hash_seed};
pub use range_size::RangeSize;
pub use relocation::Replacement;
pub use repair::{RepairPlan, TableRewrite};
pub use scan::{ScanPage, ScanWitness};
pub use shard::{KeyUse, MAX_PREFETCHED_KEY_COUNT};
pub use state::{IndexState, PinnedState};
pub use storage::is_table_file_name;
pub use sweep::{KeySpaceSize, Sweep};
pub use table::file_check::is_table_file_intact;
pub use verify::TableSummary;
pub use view::{IndexView, PendingView};

/// Marks outcomes that may be dropped without a tombstone, which can expose an older entry of the key.
pub type ObsoleteFilter<'a> = dyn Fn(&[u8], &Entry) -> bool + Sync + 'a;

#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    /// Only in `ReadMode::CachedOnly`. Repeat the call in `ReadMode::Blocking`.
    #[error("the index read would block")]
    WouldBlock,
    /// A table is missing, short, unreadable or not the listed one. Reads that need the damaged
    /// part fail until [`Index::repair_tables`] or [`Index::restore_table`] has replaced it.
    #[error("index file {} is damaged at offset {offset}: {reason}", path.display())]
    Damaged { path: PathBuf, offset: u64, reason: String },
    /// The index must be rebuilt.
    #[error("{0}")]
    InvalidState(String),
    /// A write, sync or removal failed, or a resource is exhausted. The index is intact.
    #[error("index I/O on {} failed: {source}", path.display())]
    Io { path: PathBuf, source: io::Error },
}

#[derive(Clone, Debug)]
pub struct IndexOptions {
    /// Bytes of cached filters, block indexes, data blocks, rows and values.
    pub cache_size: usize,
    /// Filters and block indexes may take this much beyond `cache_size`. They take about 3 bytes for each entry.
    pub extra_filter_bytes: usize,
    /// The share of `cache_size` to which the row cache may grow.
    pub row_cache_percent: u8,
    /// The share of `cache_size` to which the value cache may grow.
    pub value_cache_percent: u8,
    /// Keeps blocks out of those two shares even while they are unused. The block cache then never
    /// shrinks, which would leave holes that a heap of huge pages cannot return.
    pub has_fixed_shares: bool,
    /// Target bytes per table file, which also bounds one compaction step.
    pub table_size: u64,
    /// Target bytes per data block.
    pub block_size: usize,
    /// A table is synced after this many bytes, so that no single sync occupies the device for long.
    pub sync_interval: u64,
    /// [`IndexState`] holds a copy of each small table of this key space, which its owner needs to start.
    pub copied_key_space: Option<u8>,
    /// Limit on cached file handles. [`xalog_platform::file_system::FileSystem`] has one too.
    pub max_open_files: usize,
}

impl IndexOptions {
    /// Lowers the shares of rows and values to what the filters of `entry_count` rows leave. Those caches never shrink.
    fn reserve_filter_share(&mut self, entry_count: u64) {
        let filter_bytes =
            (entry_count * tuning::METADATA_BYTES_PER_ENTRY).saturating_sub(self.extra_filter_bytes as u64);
        let free_percent =
            100 - (100 * filter_bytes / self.cache_size.max(1) as u64).min(tuning::MAX_FILTER_PERCENT);
        for percent in [&mut self.row_cache_percent, &mut self.value_cache_percent] {
            *percent = (u64::from(*percent) * free_percent / 100) as u8;
        }
    }

    /// The most bytes of the row cache, and of the value cache.
    fn get_cache_shares(&self) -> (usize, usize) {
        let get_bytes = |percent: u8| self.cache_size / 100 * usize::from(percent);
        let row_percent = self.row_cache_percent.min(100);
        (get_bytes(row_percent), get_bytes(self.value_cache_percent.min(100 - row_percent)))
    }

    /// The most bytes of cached blocks.
    fn get_block_limit(&self) -> usize {
        let (row_bytes, value_bytes) = self.get_cache_shares();
        self.cache_size - if self.has_fixed_shares { row_bytes + value_bytes } else { 0 }
    }
}

impl Default for IndexOptions {
    fn default() -> Self {
        Self {
            cache_size: 256 << 20,
            extra_filter_bytes: 0,
            row_cache_percent: 40,
            value_cache_percent: 20,
            has_fixed_shares: false,
            table_size: 64 << 20,
            // With its last record and its trailer, a block then fits an allocator's 2 KiB size class.
            block_size: 1950,
            sync_interval: 2 << 20,
            copied_key_space: None,
            max_open_files: usize::MAX,
        }
    }
}
