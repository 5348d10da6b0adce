//! The keys of one memtable in order. Scans build it, so a memtable that nobody scans pays nothing.
//!
//! Its lock comes before the lock of a shard.

use std::{
    collections::BTreeSet,
    ops::Deref,
    sync::atomic::{AtomicU64, AtomicUsize, Ordering},
};

use parking_lot::{RwLock, RwLockWriteGuard};

use crate::{
    Direction, Key,
    memtable::{SHARD_COUNT, Shard},
};

/// A scan sorts at most this many new keys of each shard and filters the others, so that an
/// occasional scan does not sort a whole memtable.
const MAX_SORTED_COUNT_PER_SCAN: usize = 2048 / SHARD_COUNT;
/// One key's share of partly filled B-tree nodes.
const KEY_OVERHEAD: usize = 2 * size_of::<Key>();

struct SortedKeys {
    keys: BTreeSet<Key>,
    /// For each shard, the last record whose key is in `keys`. So are those of all earlier ones.
    newest_offsets: [Option<usize>; SHARD_COUNT],
}

impl Default for SortedKeys {
    fn default() -> Self {
        Self { keys: BTreeSet::new(), newest_offsets: [None; SHARD_COUNT] }
    }
}

/// One bit for each shard.
#[derive(Default)]
#[repr(align(64))]
struct ShardMask([AtomicU64; SHARD_COUNT / 64]);

impl ShardMask {
    #[inline]
    fn locate_bit(&self, shard_index: usize) -> (&AtomicU64, u64) {
        (&self.0[shard_index / 64], 1 << (shard_index % 64))
    }

    fn list_shard_indexes(&self) -> impl Iterator<Item = usize> {
        self.0.iter().enumerate().flat_map(|(word_index, word)| {
            let nonzero = |bits: u64| (bits != 0).then_some(bits);
            std::iter::successors(nonzero(word.load(Ordering::SeqCst)), move |bits| {
                nonzero(bits & (bits - 1))
            })
            .map(move |bits| word_index * 64 + bits.trailing_zeros() as usize)
        })
    }
}

#[derive(Default)]
pub(crate) struct KeyOrder {
    /// The shards that have keys which are not sorted yet. A bit changes only under its shard's lock.
    unsorted_shards: ShardMask,
    sorted: RwLock<SortedKeys>,
    memory_bytes: AtomicUsize,
    /// The first scan sorts every key. No insert waits for that.
    is_for_view: bool,
}

/// Keeps the first `limit` keys of a range, which may arrive in any order.
struct Selection<'a> {
    first_bound: &'a [u8],
    last_bound: &'a mut Key,
    direction: Direction,
    limit: usize,
    keys: Vec<Key>,
}

impl Selection<'_> {
    fn add_key(&mut self, key: &[u8]) {
        if self.direction.is_before_bound(key, self.last_bound)
            && !self.direction.is_before_bound(key, self.first_bound)
        {
            self.keys.push(key.into());
            if self.keys.len() > 2 * self.limit {
                self.apply_limit();
            }
        }
    }

    fn apply_limit(&mut self) {
        if self.keys.len() > self.limit {
            let compare_keys = |left: &Key, right: &Key| self.direction.compare_keys(left, right);
            let (_, next_key, _) = self.keys.select_nth_unstable_by(self.limit, compare_keys);
            *self.last_bound = self.direction.get_bound_before(next_key);
            self.keys.truncate(self.limit);
        }
    }
}

impl KeyOrder {
    /// For the shards that a view has copied, none of whose keys is sorted yet.
    pub fn for_view() -> Self {
        let order = Self { is_for_view: true, ..Self::default() };
        (0..SHARD_COUNT).for_each(|shard_index| order.mark_unsorted(shard_index));
        order
    }

    /// Must be called for every new key, while its shard is locked.
    #[inline]
    pub fn mark_unsorted(&self, shard_index: usize) {
        let (word, bit) = self.unsorted_shards.locate_bit(shard_index);
        if word.load(Ordering::Relaxed) & bit == 0 {
            word.fetch_or(bit, Ordering::SeqCst);
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Ordering::Relaxed)
    }

    /// Returns the first `limit` keys between the bounds, in any order. If there is another, moves
    /// `last_bound` before it. Returns `None` if `get_shard` does.
    pub fn list_keys<S: Deref<Target = Shard>>(
        &self,
        get_shard: impl Fn(usize) -> Option<S>,
        first_bound: &[u8],
        last_bound: &mut Key,
        direction: Direction,
        limit: usize,
    ) -> Option<Vec<Key>> {
        let mut selection = Selection { first_bound, last_bound, direction, limit, keys: Vec::new() };
        let sorted = if self.unsorted_shards.list_shard_indexes().next().is_none() {
            self.sorted.read()
        } else {
            let mut sorted = self.sorted.write();
            for shard_index in self.unsorted_shards.list_shard_indexes() {
                self.sort_new_keys(&mut sorted, get_shard(shard_index)?, shard_index, &mut selection);
            }
            RwLockWriteGuard::downgrade(sorted)
        };
        let (start, end) = direction.orient_pair(Key::from(first_bound), selection.last_bound.clone());
        if start < end {
            for key in direction.orient_items(sorted.keys.range(start..end)).take(limit + 1) {
                selection.keys.push(key.clone());
            }
        }
        drop(sorted);
        selection.apply_limit();
        Some(selection.keys)
    }

    /// The keys that remain unsorted go to `selection`.
    fn sort_new_keys(
        &self,
        sorted: &mut SortedKeys,
        shard: impl Deref<Target = Shard>,
        shard_index: usize,
        selection: &mut Selection<'_>,
    ) {
        let newest_offset = &mut sorted.newest_offsets[shard_index];
        let mut offsets = shard.list_offsets(*newest_offset).peekable();
        let mut new_keys = Vec::new();
        let max_count = if self.is_for_view { usize::MAX } else { MAX_SORTED_COUNT_PER_SCAN };
        for offset in offsets.by_ref().take(max_count) {
            new_keys.push(Key::from(shard.get_key(offset)));
            *newest_offset = Some(offset);
        }
        if offsets.peek().is_none() {
            let (word, bit) = self.unsorted_shards.locate_bit(shard_index);
            word.fetch_and(!bit, Ordering::SeqCst);
        }
        offsets.for_each(|offset| selection.add_key(shard.get_key(offset)));
        drop(shard);
        let added_bytes = new_keys.iter().map(|key| KEY_OVERHEAD + key.get_heap_bytes()).sum();
        self.memory_bytes.fetch_add(added_bytes, Ordering::Relaxed);
        sorted.keys.extend(new_keys);
    }
}
