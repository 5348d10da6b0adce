//! The mutable state of the keys whose hashes select one shard, and the operations on its caches.

use std::sync::Arc;

use parking_lot::MutexGuard;
use smallvec::SmallVec;
use xalog_platform::prefetch::prefetch_for_write;

use crate::{
    Index, IndexOptions, Value,
    key::{get_key_space, hash_key},
    key_order::KeyOrder,
    memtable::{self, SHARD_COUNT, get_shard_index},
    row_cache::RowCache,
    value_cache::{Label, ValueCache},
    view::PendingCopy,
};

/// More keys than this would exceed the misses that a processor can have outstanding.
pub const MAX_PREFETCHED_KEY_COUNT: usize = 8;

/// The part of a shard that is seldom written, and so stays in the cache of every processor.
pub(crate) struct Caches {
    /// The same for all shards.
    pub key_order: Arc<KeyOrder>,
    pub pending_copies: Vec<PendingCopy>,
    pub rows: RowCache,
    pub values: ValueCache,
}

/// With its mutex it fits the one cache line that moves to each processor that locks it.
pub(crate) struct ActiveShard {
    pub memtable: memtable::Shard,
    pub caches: Box<Caches>,
}

const _: () = assert!(size_of::<parking_lot::Mutex<ActiveShard>>() == 64);

impl ActiveShard {
    pub fn new(options: &IndexOptions, key_order: Arc<KeyOrder>) -> Self {
        let (row_bytes, value_bytes) = options.get_cache_shares();
        let caches = Caches {
            key_order,
            pending_copies: Vec::new(),
            rows: RowCache::new(row_bytes / SHARD_COUNT),
            values: ValueCache::new(value_bytes / SHARD_COUNT),
        };
        Self { memtable: memtable::Shard::default(), caches: Box::new(caches) }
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
}

#[derive(Clone, Copy)]
struct PrefetchedKey {
    hash: u64,
    key_space: u8,
    key_use: KeyUse,
}

pub(crate) fn to_label(value: Value) -> Option<Label> {
    let Value::Location { segment, offset, .. } = value else { return None };
    Some(Label::new(segment, offset))
}

impl Index {
    #[inline]
    pub(crate) fn lock_shard(&self, hash: u64) -> MutexGuard<'_, ActiveShard> {
        self.lock_shard_at(get_shard_index(hash))
    }

    #[inline]
    pub(crate) fn lock_shard_at(&self, index: usize) -> MutexGuard<'_, ActiveShard> {
        self.shards[index].lock()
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
        let mut hashes = SmallVec::<[PrefetchedKey; MAX_PREFETCHED_KEY_COUNT]>::new();
        for (key, key_use) in keys.take(MAX_PREFETCHED_KEY_COUNT) {
            let hash = hash_key(key.as_ref());
            prefetch_for_write(&*self.shards[get_shard_index(hash)]);
            hashes.push(PrefetchedKey { hash, key_space: get_key_space(key.as_ref()), key_use });
        }
        self.prefetch_hashes(&hashes);
    }

    fn prefetch_hashes(&self, keys: &[PrefetchedKey]) {
        let lock_shards =
            || keys.iter().filter_map(|key| Some((self.shards[get_shard_index(key.hash)].try_lock()?, *key)));
        for (shard, PrefetchedKey { hash, key_space, key_use }) in lock_shards() {
            if key_use != KeyUse::GetCachedValue {
                if shard.caches.rows.has_key_space(key_space) {
                    shard.caches.rows.prefetch_set(hash);
                }
                shard.memtable.prefetch_bucket(hash, key_use == KeyUse::Insert);
            }
            if matches!(key_use, KeyUse::GetValue | KeyUse::GetCachedValue) {
                shard.caches.values.prefetch_set(hash);
            }
        }
        for (mut shard, PrefetchedKey { hash, key_space, key_use }) in lock_shards() {
            if key_use != KeyUse::GetCachedValue && shard.caches.rows.has_key_space(key_space) {
                shard.caches.rows.prefetch_slot(hash);
            }
            if matches!(key_use, KeyUse::GetValue | KeyUse::GetCachedValue) {
                shard.caches.values.prefetch_record(hash);
            } else if key_use == KeyUse::Insert {
                shard.memtable.prefetch_record(hash);
            }
        }
    }

    pub fn get_max_cached_value_length(&self) -> usize {
        self.lock_shard_at(0).caches.values.get_max_value_length()
    }

    /// Returns the bytes at `location`, if they were cached for `key`.
    pub fn get_cached_value(&self, key: &[u8], location: Value) -> Option<Vec<u8>> {
        let hash = hash_key(key);
        self.lock_shard(hash).caches.values.get(hash, to_label(location)?).map(<[u8]>::to_vec)
    }

    /// Like [`Self::get_cached_value`], but appends to `output`. Returns whether the bytes were cached.
    pub fn append_cached_value(&self, key: &[u8], location: Value, output: &mut Vec<u8>) -> bool {
        let (hash, Some(label)) = (hash_key(key), to_label(location)) else { return false };
        self.lock_shard(hash).caches.values.get(hash, label).map(|value| output.extend(value)).is_some()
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
