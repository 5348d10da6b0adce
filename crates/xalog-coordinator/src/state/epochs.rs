//! The epochs that a decision log has recorded.
//!
//! A log that is an old copy, or that replaces a lost one, lacks epochs that have run. It knows neither their
//! decisions nor their participants, so it may not presume their aborts or release their outcomes. Any epoch
//! that it has not recorded may be one of those.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{id::TransactionId, state::finished_ids::FinishedIds, tuning::MAX_RECORDED_EPOCH_COUNT};

pub(crate) fn get_epoch_range(epoch: u64) -> Range<TransactionId> {
    TransactionId { epoch, sequence: 0 }..TransactionId { epoch: epoch + 1, sequence: 0 }
}

/// Sorted. Encoded with postcard in the decision log, where the [`FinishedIds`] of the earlier epochs have records
/// of their own.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EpochHistory(Vec<u64>, #[serde(skip)] BTreeMap<u64, FinishedIds>);

impl EpochHistory {
    pub fn get_first_epoch(&self) -> u64 {
        self.0.first().copied().unwrap_or(0)
    }

    pub fn get_last_epoch(&self) -> u64 {
        self.0.last().copied().unwrap_or(0)
    }

    /// Does nothing unless `epoch` follows the last one. A log of an earlier release repeats it at a compaction.
    pub fn add_epoch(&mut self, epoch: u64) {
        if epoch > self.get_last_epoch() {
            self.0.push(epoch);
            self.0.drain(..self.0.len().saturating_sub(MAX_RECORDED_EPOCH_COUNT));
        }
    }

    pub fn set_finished_ids(&mut self, ids_by_epoch: BTreeMap<u64, FinishedIds>) {
        self.1 = ids_by_epoch.into_iter().filter(|(epoch, _)| self.contains_epoch(*epoch)).collect();
    }

    pub fn find_finished_ids(&self, epoch: u64) -> Option<&FinishedIds> {
        self.1.get(&epoch)
    }

    pub fn list_finished_ids(&self) -> impl Iterator<Item = &FinishedIds> {
        self.1.values()
    }

    pub fn contains_epoch(&self, epoch: u64) -> bool {
        self.0.binary_search(&epoch).is_ok()
    }

    /// Returns the previous recorded epoch, if `range` is a whole epoch with the same format ID.
    pub fn find_epoch_before_gap(&self, range: &Range<TransactionId>) -> Option<u64> {
        let previous_epoch = self.0[self.0.binary_search(&range.start.epoch).ok()?.checked_sub(1)?];
        let has_same_format =
            get_epoch_range(previous_epoch).end.get_format_id() == range.start.get_format_id();
        (has_same_format && *range == get_epoch_range(range.start.epoch)).then_some(previous_epoch)
    }

    /// The parts of `range` that recorded epochs have issued. Each lies in one epoch, and so has one format ID.
    pub fn list_recorded_ranges(
        &self,
        range: Range<TransactionId>,
    ) -> impl Iterator<Item = Range<TransactionId>> {
        let epochs = &self.0[self.0.partition_point(|&epoch| epoch < range.start.epoch)..];
        let intersect = move |&epoch: &u64| {
            let Range { start, end } = get_epoch_range(epoch);
            range.start.max(start)..range.end.min(end)
        };
        epochs.iter().map(intersect).take_while(|range| !range.is_empty())
    }
}
