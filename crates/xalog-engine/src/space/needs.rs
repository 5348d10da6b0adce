//! How much disk space checkpoints, merges and cleaning need before they can free any.

use xalog_index::Index;
use xalog_log::Manifest;

use crate::{
    format::records::{Access, PrepareRecord},
    options::EngineOptions,
};

/// A checkpoint writes a table for each key space, its own file and the manifest, in whole blocks.
const CHECKPOINT_ROUNDING_BYTES: u64 = 32 << 10;
/// Bounds what a checkpoint or a memtable takes for a key, a range or an outcome, beside its own bytes.
const ENTRY_OVERHEAD: usize = 64;

/// Bounds the space that a prepared branch takes in a checkpoint, and also what its commit adds to the index
/// and the log.
pub fn estimate_vote_bytes(vote: &PrepareRecord) -> u64 {
    // A commit writes the key and the value of each row that it adds to.
    let merged_lengths = vote.list_merged_rows().map(|(locked, length)| locked.key.len() + length as usize);
    let key_lengths = vote.keys.iter().map(|locked| match &locked.access {
        Access::Fields(fields) => locked.key.len() + fields.locks.len() * ENTRY_OVERHEAD,
        _ => locked.key.len(),
    });
    let range_lengths = vote.ranges.iter().map(|range| range.start.len() + range.end.len());
    let lengths = key_lengths.chain(merged_lengths).chain(range_lengths);
    let lock_bytes: usize = lengths.map(|length| length + ENTRY_OVERHEAD).sum();
    (vote.id.as_key().len() + ENTRY_OVERHEAD + vote.get_text_length() + lock_bytes) as u64
}

/// The free space that each kind of background work needs before it can free any.
#[derive(Clone, Copy)]
pub struct SpaceNeeds {
    /// Without the prepared branches.
    base_checkpoint_bytes: u64,
    /// The sum of [`estimate_vote_bytes`].
    prepared_bytes: u64,
    /// What prepared branches take of the current checkpoint. The next one frees it.
    published_branch_bytes: u64,
    index_bytes: u64,
    /// Of a whole merge, and of one step.
    merge_bytes: u64,
    compaction_step_bytes: u64,
    largest_segment_bytes: u64,
}

impl SpaceNeeds {
    /// `checkpoint_length` excludes the prepared branches.
    pub fn new(manifest: &Manifest, index: &Index, checkpoint_length: u64, options: &EngineOptions) -> Self {
        let index_bytes = index.get_statistics().disk_bytes;
        Self {
            base_checkpoint_bytes: index.get_memtable_bytes() as u64
                + 2 * checkpoint_length
                + CHECKPOINT_ROUNDING_BYTES,
            prepared_bytes: 0,
            published_branch_bytes: 0,
            index_bytes,
            merge_bytes: index.estimate_merge_bytes(),
            compaction_step_bytes: index_bytes.min(options.index_table_size + options.index_table_size / 4),
            largest_segment_bytes: manifest.segments.get_max_length().into(),
        }
    }

    pub fn with_published_branches(self, published_branch_bytes: u64) -> Self {
        Self { published_branch_bytes, ..self }
    }

    /// Never lowers the needs, because commits since they were computed have added to the memtable.
    pub fn with_prepared_bytes(self, prepared_bytes: u64) -> Self {
        Self { prepared_bytes: self.prepared_bytes.max(prepared_bytes), ..self }
    }

    pub fn get_prepared_bytes(&self) -> u64 {
        self.prepared_bytes
    }

    /// The next checkpoint keeps the space of the branches that are new in it. The one after it is written
    /// beside it, and holds each branch either as prepared or in a table.
    fn get_checkpoint_bytes(&self) -> u64 {
        let growth_bytes = self.prepared_bytes.saturating_sub(self.published_branch_bytes);
        self.base_checkpoint_bytes + growth_bytes + self.prepared_bytes
    }

    fn get_compaction_bytes(&self) -> u64 {
        self.merge_bytes.min(self.index_bytes + self.prepared_bytes)
    }

    /// Enough to checkpoint, compact and clean, and to allocate at least three more head segments.
    pub fn get_reserve_size(&self, target_segment_size: u64) -> u64 {
        let head_bytes = self.largest_segment_bytes + 2 * target_segment_size;
        self.get_spare_segment_floor() + head_bytes
    }

    /// The free space below which new values are refused. It lets routine background work run beside
    /// the reserve. A segment of one large record is not routine, nor are prepared branches: the reserve
    /// alone covers them.
    pub fn get_headroom(&self, target_segment_size: u64) -> u64 {
        let largest_segment_bytes = self.largest_segment_bytes.min(target_segment_size);
        Self { largest_segment_bytes, prepared_bytes: 0, ..*self }.get_reserve_size(target_segment_size)
    }

    /// The needs once a record of `record_bytes` is in the log. It extends its segment to fit.
    pub fn with_record(self, record_bytes: u64) -> Self {
        Self { largest_segment_bytes: self.largest_segment_bytes.max(record_bytes), ..self }
    }

    /// What the reserve needs beyond its size to take `write_bytes` of unwritten records as well.
    pub fn get_write_extension(&self, write_bytes: u64) -> u64 {
        write_bytes.saturating_sub(self.largest_segment_bytes)
    }

    /// Whether `write_bytes` can be written and still leave room to checkpoint and clean.
    pub fn permits_write(&self, write_bytes: u64, available_bytes: u64) -> bool {
        available_bytes >= write_bytes + self.get_spare_segment_floor()
    }

    /// Enough to clean any one segment, remove it, and merge the index entries of its survivors.
    pub fn get_spare_segment_floor(&self) -> u64 {
        self.get_cleaning_floor() + self.get_compaction_bytes()
    }

    /// Enough to clean any one segment and remove it.
    pub fn get_cleaning_floor(&self) -> u64 {
        self.get_checkpoint_bytes() + self.largest_segment_bytes
    }

    /// Only a checkpoint frees the tables that a compaction replaces.
    pub fn permits_compaction_step(&self, available_bytes: u64) -> bool {
        self.get_spendable_bytes(available_bytes) >= self.compaction_step_bytes
    }

    /// Whether a merge still fits after one more pass has added its entries to the index.
    pub fn permits_index_growth(&self, available_bytes: u64) -> bool {
        let compaction_bytes = self.get_compaction_bytes();
        let growth_bytes = self.largest_segment_bytes.min(compaction_bytes);
        self.get_spendable_bytes(available_bytes) >= compaction_bytes + growth_bytes
    }

    /// What other work may take of `available_bytes` without making a checkpoint impossible.
    pub fn get_spendable_bytes(&self, available_bytes: u64) -> u64 {
        available_bytes.saturating_sub(self.get_checkpoint_bytes())
    }
}
