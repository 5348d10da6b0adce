//! The epochs that a decision log has recorded.
//!
//! A log that is an old copy, or that replaces a lost one, lacks epochs that have run. It knows neither their
//! decisions nor their participants, so it may not presume their aborts or release their outcomes.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{
    id::{FORMAT_BOUNDARY, TransactionId},
    tuning::MAX_RECORDED_EPOCH_COUNT,
};

fn get_first_id(epoch: u64) -> TransactionId {
    TransactionId { epoch, sequence: 0 }
}

/// Sorted, disjoint and never empty. Encoded with postcard in the decision log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct EpochHistory(Vec<RangeInclusive<u64>>);

impl EpochHistory {
    /// For a log of an earlier release, which has recorded only its last epoch.
    pub fn with_all_epochs_up_to(epoch: u64) -> Self {
        // No gap may span two format IDs.
        Self(vec![0..=epoch.max(FORMAT_BOUNDARY.epoch)])
    }

    /// For a new log, which may replace a lost one.
    pub fn with_only_epoch(epoch: u64) -> Self {
        Self(vec![epoch..=epoch])
    }

    pub fn get_last_epoch(&self) -> u64 {
        self.0.last().map_or(0, |epochs| *epochs.end())
    }

    pub fn add_epoch(&mut self, epoch: u64) {
        self.0.push(epoch..=epoch);
        self.0.drain(..self.0.len().saturating_sub(MAX_RECORDED_EPOCH_COUNT));
    }

    pub fn contains_epoch(&self, epoch: u64) -> bool {
        self.0.iter().any(|epochs| epochs.contains(&epoch))
    }

    /// No lower ID may be released.
    pub fn get_first_id(&self) -> TransactionId {
        get_first_id(self.0.first().map_or(0, |epochs| *epochs.start()))
    }

    /// Whether `gap` follows the last epoch of an earlier release. That release marks no gap, and may have run again.
    pub fn follows_unmarked_epochs(&self, gap: &Range<TransactionId>) -> bool {
        self.0.first().is_some_and(|epochs| *epochs.start() == 0 && epochs.end() + 1 == gap.start.epoch)
    }

    /// The IDs between consecutive epochs. Only an epoch that this log lacks can have used them.
    pub fn list_gaps(&self) -> impl Iterator<Item = Range<TransactionId>> {
        let gaps =
            self.0.windows(2).map(|pair| get_first_id(pair[0].end() + 1)..get_first_id(*pair[1].start()));
        gaps.filter(|gap| !gap.is_empty())
    }
}
