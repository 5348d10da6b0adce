//! The record that precedes each release; see `recovery/release_check.rs`.

use serde::{Deserialize, Serialize};

use crate::{
    id::TransactionId,
    state::table::{Phase, TransactionTable},
};

/// The transactions of one epoch that are rolled back, or committed and acknowledged. Encoded with postcard in the
/// decision log.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct FinishedIds {
    end: TransactionId,
    /// The exceptions below `end`, sorted.
    unfinished_sequences: Vec<u64>,
}

impl FinishedIds {
    pub fn from_table(table: &TransactionTable) -> Self {
        let (end, mut unfinished_sequences) = (table.get_next_id(), Vec::new());
        table.visit_entries(|id, entry| {
            if id.epoch == end.epoch && id < end && entry.phase != Phase::RollingBack {
                unfinished_sequences.push(id.sequence);
            }
        });
        unfinished_sequences.sort_unstable();
        Self { end, unfinished_sequences }
    }

    pub fn get_epoch(&self) -> u64 {
        self.end.epoch
    }

    /// The union. A compaction's record may follow a newer one.
    pub fn merge_ids(self, other: Self) -> Self {
        let (mut later, earlier) = if self.end < other.end { (other, self) } else { (self, other) };
        let epoch = later.get_epoch();
        later
            .unfinished_sequences
            .retain(|&sequence| !earlier.contains_id(TransactionId { epoch, sequence }));
        later
    }

    pub fn contains_id(&self, id: TransactionId) -> bool {
        id < self.end && self.unfinished_sequences.binary_search(&id.sequence).is_err()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_records_have_the_finished_ids_of_both_in_either_order() {
        let create_id = |sequence| TransactionId { epoch: 1, sequence };
        let first = FinishedIds { end: create_id(3), unfinished_sequences: vec![0, 1] };
        let second = FinishedIds { end: create_id(5), unfinished_sequences: vec![1, 2, 4] };
        for ids in [first.clone().merge_ids(second.clone()), second.merge_ids(first)] {
            assert_eq!(
                Vec::from_iter((0..7).filter(|&sequence| ids.contains_id(create_id(sequence)))),
                [0, 2, 3]
            );
        }
    }
}
