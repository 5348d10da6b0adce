//! The mutable state of the keys whose hashes select one shard, and the operations on its caches.

use std::{hint, sync::Arc};

use parking_lot::MutexGuard;
use smallvec::SmallVec;
use xalog_log::prefetch::prefetch_for_write;

use crate::{
    Index, IndexOptions, Value,
    key::hash_key,
    key_order::KeyOrder,
    memtable::{self, SHARD_COUNT, get_shard_index},
    row_cache::RowCache,
    value_cache::{Label, ValueCache},
};

/// Some tens of microseconds.
const MAX_SPIN_COUNT: usize = 1500;
/// More keys than this would exceed the misses that a processor can have outstanding.
pub const MAX_PREFETCHED_KEY_COUNT: usize = 8;

pub(crate) struct Caches {
    pub rows: RowCache,
    pub values: ValueCache,
}

/// With its mutex it fits the two cache lines that move to each processor that locks it.
pub(crate) struct ActiveShard {
    pub memtable: memtable::Shard,
    /// The same for all shards.
    pub key_order: Arc<KeyOrder>,
    pub caches: Box<Caches>,
}

impl ActiveShard {
    pub fn new(options: &IndexOptions, key_order: Arc<KeyOrder>) -> Self {
        let get_bytes = |percent: u8| options.cache_size / 100 * usize::from(percent) / SHARD_COUNT;
        let row_percent = options.row_cache_percent.min(100);
        let caches = Caches {
            rows: RowCache::new(get_bytes(row_percent)),
            values: ValueCache::new(get_bytes(options.value_cache_percent.min(100 - row_percent))),
        };
        Self { memtable: memtable::Shard::default(), key_order, caches: Box::new(caches) }
    }
}

/// What the caller of [`Index::prefetch_keys`] is about to do with a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeyUse {
    GetEntry,
    /// Its entry, and then its cached value.
    GetValue,
    GetCachedValue,
    Insert,
    Relocate,
}

pub(crate) fn to_label(value: Value) -> Option<Label> {
    let Value::Location { segment, offset, .. } = value else { return None };
    Some(Label::new(segment, offset))
}

/// Spins for longer than a lock does by itself. A hold of a few microseconds, such as a page fault,
/// would otherwise park every thread that reaches the lock, and each wake-up costs far more.
#[inline]
pub(crate) fn spin_to_lock<G>(try_lock: impl Fn() -> Option<G>) -> Option<G> {
    (0..MAX_SPIN_COUNT).find_map(|_| {
        try_lock().or_else(|| {
            hint::spin_loop();
            None
        })
    })
}

impl Index {
    #[inline]
    pub(crate) fn lock_shard(&self, hash: u64) -> MutexGuard<'_, ActiveShard> {
        self.lock_shard_at(get_shard_index(hash))
    }

    #[inline]
    pub(crate) fn lock_shard_at(&self, index: usize) -> MutexGuard<'_, ActiveShard> {
        let shard = &self.shards[index];
        spin_to_lock(|| shard.try_lock()).unwrap_or_else(|| shard.lock())
    }

    /// Runs `fill`, and counts the memory that it allocates against the cache size.
    pub(crate) fn fill_caches(&self, mut shard: MutexGuard<'_, ActiveShard>, fill: impl FnOnce(&mut Caches)) {
        let get_bytes = |caches: &Caches| caches.rows.get_memory_bytes() + caches.values.get_memory_bytes();
        let previous_bytes = get_bytes(&shard.caches);
        fill(&mut shard.caches);
        let added_bytes = get_bytes(&shard.caches) - previous_bytes;
        drop(shard);
        if added_bytes > 0 {
            self.storage.cache.reserve_bytes(added_bytes);
        }
    }

    /// Starts to load the memory that the first [`MAX_PREFETCHED_KEY_COUNT`] of `keys` need. Each key
    /// takes three dependent cache misses. Here the keys take each of them together.
    #[inline]
    pub fn prefetch_keys(&self, keys: impl Iterator<Item = (impl AsRef<[u8]>, KeyUse)>) {
        let mut hashes = SmallVec::<[(u64, KeyUse); MAX_PREFETCHED_KEY_COUNT]>::new();
        for (key, key_use) in keys.take(MAX_PREFETCHED_KEY_COUNT) {
            let hash = hash_key(key.as_ref());
            prefetch_for_write(&*self.shards[get_shard_index(hash)]);
            hashes.push((hash, key_use));
        }
        self.prefetch_hashes(&hashes);
    }

    fn prefetch_hashes(&self, hashes: &[(u64, KeyUse)]) {
        let lock_shards = || {
            hashes.iter().filter_map(|(hash, key_use)| {
                Some((self.shards[get_shard_index(*hash)].try_lock()?, *hash, *key_use))
            })
        };
        let is_insert = |key_use| matches!(key_use, KeyUse::Insert | KeyUse::Relocate);
        for (shard, hash, key_use) in lock_shards() {
            if key_use != KeyUse::GetCachedValue {
                shard.caches.rows.prefetch_set(hash);
                shard.memtable.prefetch_bucket(hash, is_insert(key_use));
            }
            if !matches!(key_use, KeyUse::GetEntry | KeyUse::Insert) {
                shard.caches.values.prefetch_set(hash);
            }
        }
        for (mut shard, hash, key_use) in lock_shards() {
            if key_use != KeyUse::GetCachedValue {
                shard.caches.rows.prefetch_slot(hash);
            }
            if matches!(key_use, KeyUse::GetValue | KeyUse::GetCachedValue) {
                shard.caches.values.prefetch_record(hash);
            } else if is_insert(key_use) {
                shard.memtable.prefetch_record(hash);
            }
        }
    }

    /// Returns the bytes at `location`, if they were cached for `key`.
    pub fn get_cached_value(&self, key: &[u8], location: Value) -> Option<Vec<u8>> {
        let hash = hash_key(key);
        self.lock_shard(hash).caches.values.get(hash, to_label(location)?).map(<[u8]>::to_vec)
    }

    /// `value` must be the bytes at `location` for as long as this index is open.
    pub fn cache_value(&self, key: &[u8], location: Value, value: &[u8]) {
        let (hash, Some(label)) = (hash_key(key), to_label(location)) else { return };
        self.fill_caches(self.lock_shard(hash), |caches| caches.values.insert(hash, label, value));
    }

    /// Like [`Self::cache_value`], but only if an earlier value of `key` is cached.
    pub fn replace_cached_value(&self, key: &[u8], location: Value, value: &[u8]) {
        let (hash, Some(label)) = (hash_key(key), to_label(location)) else { return };
        let shard = self.lock_shard(hash);
        if shard.caches.values.contains(hash) {
            self.fill_caches(shard, |caches| caches.values.insert(hash, label, value));
        }
    }
}
