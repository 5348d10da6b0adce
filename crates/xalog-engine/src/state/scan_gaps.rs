//! The ranges in which a branch's scans found no row, but many keys that it deleted or found absent.
//!
//! Later scans skip them, or "scan the first row, delete it" would be quadratic. The branch holds a
//! range lock on each gap, so only its own write can add a row to one. See `journal/scans.md`.

use std::collections::BTreeMap;

use xalog_index::{Direction, Key};

use crate::{
    format::{
        keys::{KeyRange, to_successor},
        range_set::RangeSet,
    },
    state::workspace::KeyState,
    tuning::MIN_GAP_KEY_COUNT,
};

#[derive(Default)]
pub struct ScanGaps(RangeSet);

impl ScanGaps {
    pub fn add_gaps(&mut self, gaps: Vec<KeyRange>) {
        gaps.into_iter().for_each(|gap| self.0.insert(gap));
    }

    /// Returns the part in `range` of the first gap that overlaps it.
    pub fn find_first_gap(&self, range: &KeyRange, direction: Direction) -> Option<KeyRange> {
        direction.orient_items(self.0.list_overlaps(range)).next()
    }

    pub fn exclude_key(&mut self, key: &Key, workspace_keys: &BTreeMap<Key, KeyState>) {
        let Some(gap) = self.0.take_range(key) else { return };
        for (start, end) in [(gap.start, key.clone()), (to_successor(key), gap.end)] {
            if workspace_keys.range::<Key, _>(&start..&end).nth(MIN_GAP_KEY_COUNT - 1).is_some() {
                self.0.insert(KeyRange { start, end });
            }
        }
    }
}
