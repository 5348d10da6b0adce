//! The range locks and the keys that have a writer, divided into intervals of the key space.
//!
//! A key request or a short range request locks one interval. An interval whose mutex is contended
//! is split at the key of a request, so the boundaries follow the traffic.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering},
};

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard, RwLock};
use smallvec::SmallVec;
use xalog_index::{Direction, Key};

use super::{ReleaseSequence, ranges::RangeLocks};
use crate::format::{branch_id::BranchId, keys::KeyRange};

/// Tests have few keys, and must reach the limit.
const MAX_PARTITION_COUNT: usize = if cfg!(test) { 6 } else { 64 };
/// A partition asks to be split each time that this many requests have found it locked.
const SPLIT_CONTENTION_COUNT: u32 = 256;

#[derive(Default)]
pub struct Partition {
    /// The keys for which an exclusive lock is held or awaited.
    pub writer_keys: BTreeSet<Key>,
    /// The newest decision that released an exclusive lock on a key that has left `writer_keys`.
    pub release_sequence: ReleaseSequence,
    pub insertion_count: usize,
    /// Those that lay within this partition when they were locked, and still do.
    ranges: RangeLocks,
    /// Halved at each split, so that recent use counts most.
    use_count: usize,
    contention_count: u32,
}

pub struct Partitions {
    /// The first key of each partition but the first.
    boundaries: Vec<Key>,
    partitions: Vec<CachePadded<Mutex<Partition>>>,
    /// The other range locks. One changes only while all of its partitions are locked.
    wide_ranges: CachePadded<RwLock<RangeLocks>>,
    has_wide_ranges: AtomicBool,
}

impl Default for Partitions {
    fn default() -> Self {
        Self {
            boundaries: Vec::new(),
            partitions: vec![CachePadded::default()],
            wide_ranges: CachePadded::default(),
            has_wide_ranges: AtomicBool::new(false),
        }
    }
}

impl Partitions {
    fn find_index(&self, key: &[u8]) -> usize {
        self.boundaries.partition_point(|boundary| **boundary <= *key)
    }

    /// Sets `needs_split` if the caller should call [`Self::split_at`] once it has released everything.
    fn lock_partition(&self, index: usize, needs_split: &mut bool) -> MutexGuard<'_, Partition> {
        let mutex = &self.partitions[index];
        let mut partition = mutex.try_lock().unwrap_or_else(|| {
            let mut partition = mutex.lock();
            partition.contention_count = (partition.contention_count + 1) % SPLIT_CONTENTION_COUNT;
            *needs_split |= partition.contention_count == 0;
            partition
        });
        partition.use_count += 1;
        partition
    }

    pub fn lock_key(&self, key: &[u8], needs_split: &mut bool) -> MutexGuard<'_, Partition> {
        self.lock_partition(self.find_index(key), needs_split)
    }

    fn lock_range(
        &self,
        range: &KeyRange,
        needs_split: &mut bool,
    ) -> SmallVec<[MutexGuard<'_, Partition>; 2]> {
        let first_index = self.find_index(&range.start);
        let inner_count =
            self.boundaries[first_index..].iter().take_while(|boundary| **boundary < range.end).count();
        // No split helps a range that needs several partitions.
        let needs_split = if inner_count == 0 { needs_split } else { &mut false };
        (first_index..=first_index + inner_count)
            .map(|index| self.lock_partition(index, needs_split))
            .collect()
    }

    /// Returns an owner that satisfies `predicate` and has a range that contains `key`, which lies in `partition`.
    pub fn find_owner(
        &self,
        partition: &Partition,
        key: &[u8],
        predicate: impl Fn(&BranchId) -> bool,
    ) -> Option<BranchId> {
        partition.ranges.find_owner(key, &predicate).cloned().or_else(|| {
            let has_wide_ranges = self.has_wide_ranges.load(Ordering::Acquire);
            has_wide_ranges.then(|| self.wide_ranges.read().find_owner(key, &predicate).cloned())?
        })
    }

    fn update_wide_ranges(&self, update: impl FnOnce(&mut RangeLocks)) {
        let mut ranges = self.wide_ranges.write();
        update(&mut ranges);
        self.has_wide_ranges.store(!ranges.is_empty(), Ordering::Release);
    }

    /// Returns the partitions' release sequence, or a key that prevents the lock.
    pub fn try_insert_range(
        &self,
        range: &KeyRange,
        owner: &BranchId,
        has_key_lock: impl Fn(&Key) -> bool,
        needs_split: &mut bool,
    ) -> Result<ReleaseSequence, Key> {
        let mut partitions = self.lock_range(range, needs_split);
        for partition in &partitions {
            // Yielding to queued writers keeps a stream of scans from starving them. But the writer
            // of a key on which `owner` has a lock is either `owner` itself or waiting for it.
            let is_held = |key: &Key| {
                has_key_lock(key) || self.find_owner(partition, key, |other| other == owner).is_some()
            };
            if let Some(key) = partition.list_writer_keys(range).find(|key| !is_held(key)) {
                return Err(key.clone());
            }
        }
        match &mut partitions[..] {
            [partition] => partition.ranges.insert(range, owner),
            _ => self.update_wide_ranges(|ranges| ranges.insert(range, owner)),
        }
        Ok(partitions.iter().map(|partition| partition.release_sequence).max().unwrap_or_default())
    }

    /// Also returns the partitions' release sequence.
    pub fn find_writer_key(
        &self,
        range: &KeyRange,
        direction: Direction,
        predicate: impl Fn(&Key) -> bool,
        needs_split: &mut bool,
    ) -> (Option<Key>, ReleaseSequence) {
        let partitions = self.lock_range(range, needs_split);
        let keys = partitions.iter().flat_map(|partition| partition.list_writer_keys(range));
        let key = direction.orient_items(keys).find(|key| predicate(key)).cloned();
        (key, partitions.iter().map(|partition| partition.release_sequence).max().unwrap_or_default())
    }

    /// Returns the keys in `range` that have a writer.
    pub fn remove_range(&self, range: &KeyRange, owner: &BranchId, needs_split: &mut bool) -> Vec<Key> {
        let mut partitions = self.lock_range(range, needs_split);
        // A range stays among the wide ones when its partitions are merged. An owner that locked one
        // range twice releases it twice, so a copy in each tree is removed too.
        if !partitions[0].ranges.remove(range, owner) && self.has_wide_ranges.load(Ordering::Acquire) {
            self.update_wide_ranges(|ranges| _ = ranges.remove(range, owner));
        }
        partitions.iter().flat_map(|partition| partition.list_writer_keys(range)).cloned().collect()
    }

    pub fn rename_range_owner(
        &self,
        range: &KeyRange,
        owner: &BranchId,
        new_owner: &BranchId,
        needs_split: &mut bool,
    ) {
        let mut partitions = self.lock_range(range, needs_split);
        let rename_owner =
            |ranges: &mut RangeLocks| ranges.remove(range, owner).then(|| ranges.insert(range, new_owner));
        if rename_owner(&mut partitions[0].ranges).is_none() {
            self.update_wide_ranges(|ranges| _ = rename_owner(ranges));
        }
    }

    /// Returns whether any range is locked.
    pub fn clear_writer_keys(&mut self) -> bool {
        let mut has_ranges = *self.has_wide_ranges.get_mut();
        for partition in self.partitions.iter_mut().map(|partition| partition.get_mut()) {
            partition.writer_keys.clear();
            has_ranges |= !partition.ranges.is_empty();
        }
        has_ranges
    }

    pub fn split_at(&mut self, key: &Key) {
        let Err(index) = self.boundaries.binary_search(key) else { return };
        let lower = self.partitions[index].get_mut();
        let upper = Partition {
            writer_keys: lower.writer_keys.split_off(key),
            ranges: lower.ranges.split_off(key, self.wide_ranges.get_mut()),
            release_sequence: lower.release_sequence,
            use_count: lower.use_count,
            ..Partition::default()
        };
        *self.has_wide_ranges.get_mut() = !self.wide_ranges.get_mut().is_empty();
        self.boundaries.insert(index, key.clone());
        self.partitions.insert(index + 1, CachePadded::new(Mutex::new(upper)));
        if self.partitions.len() > MAX_PARTITION_COUNT {
            self.merge_least_used_pair();
        }
        self.partitions.iter_mut().for_each(|partition| partition.get_mut().use_count /= 2);
    }

    fn merge_least_used_pair(&mut self) {
        // A merge moves the smaller set of keys, so that counts as well.
        let get_cost = |&index: &usize| {
            let [lower, upper] = [index, index + 1].map(|index| self.partitions[index].lock());
            lower.use_count + upper.use_count + lower.writer_keys.len().min(upper.writer_keys.len())
        };
        let index = (0..self.boundaries.len()).min_by_key(get_cost).expect("there are two partitions");
        self.boundaries.remove(index);
        let mut upper = CachePadded::into_inner(self.partitions.remove(index + 1)).into_inner();
        let lower = self.partitions[index].get_mut();
        if lower.writer_keys.len() < upper.writer_keys.len() {
            std::mem::swap(&mut lower.writer_keys, &mut upper.writer_keys);
        }
        lower.writer_keys.extend(upper.writer_keys);
        lower.ranges.append(upper.ranges);
        lower.release_sequence = lower.release_sequence.max(upper.release_sequence);
        lower.use_count += upper.use_count;
    }
}

impl Partition {
    fn list_writer_keys<'a>(
        &'a self,
        range: &KeyRange,
    ) -> impl DoubleEndedIterator<Item = &'a Key> + use<'a> {
        self.writer_keys.range::<Key, _>(&range.start..&range.end)
    }
}
