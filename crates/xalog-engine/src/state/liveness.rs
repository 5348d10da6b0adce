//! Which values of the next victims are live, known without a lookup of their keys.
//!
//! A sweep of a checkpoint's index *marks* the values that it points at in the tracked segments. Tracking
//! starts before that checkpoint's cut, and records every later overwrite. The invariants are:
//!
//! - **An unmarked value is dead,** unless its prepare record was in doubt when tracking started. Only a
//!   commit or a swap makes a value live, and the output of a running pass is not tracked.
//! - **A row value that was live while tracked is live still,** unless its offset is recorded as dead or its
//!   key as *unlocated*. A writer names the location that the index held under its lock. Its key is
//!   unlocated if a restart has lost the offset, or if a pass may have moved the value since.

use std::{
    collections::{BTreeMap, HashSet},
    hash::BuildHasher,
    mem,
    sync::Arc,
};

use foldhash::fast::FixedState;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use xalog_log::SegmentId;

use crate::format::keys::ROW_SPACE;

/// A collision only costs a lookup.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct KeyHash(u32);

impl KeyHash {
    pub fn from_key(key: &[u8]) -> Self {
        Self((FixedState::default().hash_one(key) >> 32) as u32)
    }
}

/// Keys of which a value has died at an unknown location, or `None` if there is no such key. Clones share
/// the set, so a clone may also contain keys that were added after it. Those only cost a lookup.
#[derive(Clone, Default)]
pub struct UnlocatedKeys(Option<Arc<RwLock<HashSet<KeyHash, FixedState>>>>);

impl UnlocatedKeys {
    /// Writes outside the row space need not name what they replace.
    pub fn may_contain(&self, key: &[u8]) -> bool {
        key[0] != ROW_SPACE
            || self.0.as_ref().is_some_and(|keys| keys.read().contains(&KeyHash::from_key(key)))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Mark {
    offset: u32,
    /// From [`SegmentMarks::base_version`], or `u32::MAX` if it does not fit.
    version_distance: u32,
}

pub const MARK_BYTES: usize = size_of::<Mark>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liveness {
    Dead,
    Live { version: u64 },
    Unknown,
}

/// Some marks of one segment, in the cleaner's mark file.
#[derive(Clone, Copy)]
pub struct MarkExtent {
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

/// The result of a sweep for one segment.
#[derive(Clone)]
pub struct SegmentMarks {
    marks: Vec<Mark>,
    /// Of the further marks, which must be loaded before any query.
    extents: Vec<MarkExtent>,
    spilled_count: usize,
    /// The sequence number of the segment's first prepare record. Other records state their versions.
    base_version: u64,
    /// Of the prepare records that were in doubt when tracking started.
    in_doubt_offsets: Vec<u32>,
}

impl SegmentMarks {
    pub fn new(base_version: u64, mut in_doubt_offsets: Vec<u32>) -> Self {
        in_doubt_offsets.sort_unstable();
        Self { marks: Vec::new(), extents: Vec::new(), spilled_count: 0, base_version, in_doubt_offsets }
    }

    /// Returns the bytes that it allocated.
    #[inline]
    pub fn add_mark(&mut self, offset: u32, version: u64) -> usize {
        let previous_bytes = self.get_memory_bytes();
        if self.marks.len() == self.marks.capacity() {
            // Doubling would waste a third of the memory limit.
            self.marks.reserve_exact(1 + self.marks.len() / 8);
        }
        let version_distance = version.wrapping_sub(self.base_version).try_into().unwrap_or(u32::MAX);
        self.marks.push(Mark { offset, version_distance });
        self.get_memory_bytes() - previous_bytes
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.marks.capacity() * MARK_BYTES + size_of_val(&*self.extents)
    }

    /// The spilled ones included.
    pub fn get_mark_count(&self) -> usize {
        self.marks.len() + self.spilled_count
    }

    pub fn has_resident_marks(&self) -> bool {
        !self.marks.is_empty()
    }

    pub fn encode_resident_marks(&self) -> Vec<u8> {
        postcard::to_allocvec(&self.marks).expect("encoding into memory cannot fail")
    }

    /// `extent` has the result of [`Self::encode_resident_marks`].
    pub fn replace_with_extent(&mut self, extent: MarkExtent) {
        self.spilled_count += mem::take(&mut self.marks).len();
        self.extents.push(extent);
    }

    /// The caller passes the bytes of each to [`Self::add_encoded_marks`].
    pub fn take_extents(&mut self) -> Vec<MarkExtent> {
        self.marks.reserve_exact(self.spilled_count);
        mem::take(&mut self.extents)
    }

    pub fn add_encoded_marks(&mut self, bytes: &[u8]) {
        let marks: Vec<Mark> = postcard::from_bytes(bytes).expect("encode_resident_marks made the bytes");
        self.spilled_count -= marks.len();
        self.marks.extend(marks);
    }

    /// In any order.
    pub fn list_offsets(&self) -> Vec<u32> {
        assert_eq!(self.spilled_count, 0, "a live list would lack the spilled marks");
        self.marks.iter().map(|mark| mark.offset).collect()
    }
}

/// Answers queries about one victim. Their value offsets must ascend.
#[derive(Default)]
pub struct LivenessCursor {
    /// `None` for an unmarked victim. The marks and `dead_offsets` descend, and those below the latest query
    /// are removed.
    remaining: Option<SegmentMarks>,
    dead_offsets: Vec<u32>,
    unlocated_keys: UnlocatedKeys,
}

impl LivenessCursor {
    pub fn has_marks(&self) -> bool {
        self.remaining.is_some()
    }

    /// Apart from [`LivenessTracker::start_copy`], so that it does not run under the segment table's lock.
    /// `load_marks` adds the spilled marks. If it returns `None`, the victim counts as unmarked.
    pub fn prepare_queries(&mut self, load_marks: impl FnOnce(SegmentMarks) -> Option<SegmentMarks>) {
        self.remaining = self.remaining.take().and_then(load_marks);
        self.remaining.iter_mut().for_each(|segment| segment.marks.sort_unstable_by_key(|mark| !mark.offset));
        self.dead_offsets.sort_unstable_by_key(|offset| !offset);
    }

    /// `stated_version` is `None` for a value in a prepare record.
    pub fn find_liveness(
        &mut self,
        key: &[u8],
        record_offset: u32,
        value_offset: u32,
        stated_version: Option<u64>,
    ) -> Liveness {
        let Some(SegmentMarks { marks, base_version, in_doubt_offsets, .. }) = &mut self.remaining else {
            return Liveness::Unknown;
        };
        while marks.pop_if(|mark| mark.offset < value_offset).is_some() {}
        while self.dead_offsets.pop_if(|offset| *offset < value_offset).is_some() {}
        match marks.last().filter(|mark| mark.offset == value_offset) {
            None if in_doubt_offsets.binary_search(&record_offset).is_ok() => Liveness::Unknown,
            None => Liveness::Dead,
            Some(_) if self.dead_offsets.last() == Some(&value_offset) => Liveness::Dead,
            Some(_) if self.unlocated_keys.may_contain(key) => Liveness::Unknown,
            Some(Mark { version_distance, .. }) => match (stated_version, *version_distance) {
                (Some(version), _) => Liveness::Live { version },
                (None, u32::MAX) => Liveness::Unknown,
                (None, distance) => Liveness::Live { version: base_version.wrapping_add(distance.into()) },
            },
        }
    }
}

#[derive(Default)]
struct TrackedSegment {
    marks: Option<SegmentMarks>,
    /// In any order. A location that is dead stays dead.
    dead_offsets: Vec<u32>,
}

#[derive(Default)]
pub struct LivenessTracker {
    /// The targets of the latest sweep, and the victims of running passes.
    segments: BTreeMap<SegmentId, TrackedSegment>,
    unlocated_keys: UnlocatedKeys,
}

impl LivenessTracker {
    pub fn start_tracking(&mut self, segment: SegmentId) {
        self.segments.entry(segment).or_default();
    }

    pub fn stop_tracking(&mut self, segment: SegmentId) {
        self.segments.remove(&segment);
        if self.segments.is_empty() {
            self.unlocated_keys = UnlocatedKeys::default();
        }
    }

    pub fn set_marks(&mut self, segment: SegmentId, marks: SegmentMarks) {
        self.segments.entry(segment).and_modify(|tracked| tracked.marks = Some(marks));
    }

    pub fn has_marks(&self, segment: SegmentId) -> bool {
        self.segments.get(&segment).is_some_and(|tracked| tracked.marks.is_some())
    }

    pub fn has_spilled_marks(&self) -> bool {
        self.segments
            .values()
            .filter_map(|tracked| tracked.marks.as_ref())
            .any(|marks| marks.spilled_count > 0)
    }

    /// The memory for the overwrites since the sweep, which grows for as long as its marks last.
    pub fn measure_overwrites(&self) -> usize {
        let offset_count: usize = self.segments.values().map(|tracked| tracked.dead_offsets.capacity()).sum();
        let key_count = self.unlocated_keys.0.as_ref().map_or(0, |keys| keys.read().capacity());
        (offset_count + key_count) * size_of::<u32>()
    }

    pub fn add_dead_offset(&mut self, segment: SegmentId, offset: u32) {
        self.segments.entry(segment).and_modify(|tracked| tracked.dead_offsets.push(offset));
    }

    pub fn add_unlocated_key(&mut self, key_hash: KeyHash) {
        if !self.segments.is_empty() {
            self.unlocated_keys.0.get_or_insert_default().write().insert(key_hash);
        }
    }

    pub fn get_unlocated_keys(&self) -> UnlocatedKeys {
        self.unlocated_keys.clone()
    }

    /// Takes what is known of `victim`. Its tracking continues, for [`Self::get_dead_offsets`].
    pub fn start_copy(&mut self, victim: SegmentId) -> LivenessCursor {
        let tracked = self.segments.get_mut(&victim).expect("a victim is tracked from its plan on");
        let TrackedSegment { marks, dead_offsets } = mem::take(tracked);
        LivenessCursor { remaining: marks, dead_offsets, unlocated_keys: self.get_unlocated_keys() }
    }

    /// Of the values that have died since [`Self::start_copy`].
    pub fn get_dead_offsets(&self, victim: SegmentId) -> &[u32] {
        &self.segments.get(&victim).expect("a swap that misses overwrites would revert them").dead_offsets
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overwrite_during_a_copy_does_not_clone_the_unlocated_keys() {
        let (mut tracker, victim) = (LivenessTracker::default(), SegmentId(1));
        let keys = [1, 2, 3].map(|suffix| [ROW_SPACE, suffix]);
        tracker.start_tracking(victim);
        tracker.add_unlocated_key(KeyHash::from_key(&keys[0]));
        let cursor = tracker.start_copy(victim);
        tracker.add_unlocated_key(KeyHash::from_key(&keys[1]));
        assert_eq!(keys.map(|key| cursor.unlocated_keys.may_contain(&key)), [true, true, false]);
    }

    #[test]
    fn a_version_that_does_not_fit_in_its_mark_needs_a_lookup() {
        let mut marks = SegmentMarks::new(100, Vec::new());
        marks.add_mark(20, 100 + (1 << 32));
        marks.add_mark(10, 98 + (1 << 32));
        let mut cursor = LivenessCursor { remaining: Some(marks), ..LivenessCursor::default() };
        cursor.prepare_queries(Some);
        assert_eq!(
            [10, 20].map(|offset| cursor.find_liveness(&[ROW_SPACE], 0, offset, None)),
            [Liveness::Live { version: 98 + (1 << 32) }, Liveness::Unknown]
        );
    }
}
