//! Memtables: hash tables that are sorted only when a scan or a flush needs their order.

use std::sync::Arc;

use xalog_platform::prefetch::{prefetch_for_read, prefetch_for_write};

use crate::{Entry, key::are_keys_equal, key_order::KeyOrder, tuning::MIN_MEMTABLE_CHUNK_SIZE};

/// So many that a prefetched shard is rarely locked by another processor before its request runs.
pub(crate) const SHARD_COUNT: usize = 256;
const HEADER_SIZE: usize = Entry::FIXED_SIZE + 4;
/// A record's offset is its chunk's index, followed by this many bits for its position in the chunk.
const CHUNK_BITS: u32 = 13;
const MAX_PREFETCHED_CHUNK_COUNT: usize = (256 << 10) >> CHUNK_BITS;
const MAX_EXPECTED_KEY_COUNT: u32 = 450_000 / SHARD_COUNT as u32;

pub(crate) fn get_shard_index(hash: u64) -> usize {
    (hash >> 32) as usize % SHARD_COUNT
}

#[derive(Clone, Copy, Default)]
struct Bucket {
    offset: u32,
    /// Kept so that a resize reads no key. Zero if the bucket is empty.
    tag: u32,
}

fn get_tag(hash: u64) -> u32 {
    hash as u32 | 1
}

/// The part of a record that is worth a prefetch, which cannot wait to learn its length.
pub(crate) fn get_typical_record<T>(bytes: &[T]) -> &[T] {
    &bytes[..bytes.len().min(HEADER_SIZE + 32)]
}

#[derive(Clone, Default)]
pub(crate) struct Shard {
    /// Linear probing, at most five eighths full. Unlike a library's table, it exposes the one cache
    /// line that a lookup will need.
    buckets: Box<[Bucket]>,
    key_count: u32,
    /// One record per key: fixed-length entry, key length, key.
    /// Chunks are never reallocated, because the copy would stall every thread on the shard's lock.
    chunks: Vec<Vec<u8>>,

    /// The capacity that the first insert allocates.
    expected_key_count: u32,
}

impl Shard {
    /// Returns the contents, and leaves an empty shard that can take as many keys without a resize.
    pub fn take_contents(&mut self) -> Self {
        let expected_key_count = self.key_count.min(MAX_EXPECTED_KEY_COUNT);
        std::mem::replace(self, Self { expected_key_count, ..Self::default() })
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.chunks.iter().map(Vec::capacity).sum::<usize>() + size_of_val(&*self.buckets)
    }

    /// Returns the rest of the chunk from `offset` on.
    #[inline]
    pub fn get_record(&self, offset: usize) -> &[u8] {
        &self.chunks[offset >> CHUNK_BITS][offset % (1 << CHUNK_BITS)..]
    }

    #[inline]
    pub fn get_key(&self, offset: usize) -> &[u8] {
        let (bytes, length) = self.get_bytes_from_key(offset);
        &bytes[..length]
    }

    /// Returns the rest of the chunk from the record's key on, and the key's length.
    #[inline]
    pub fn get_bytes_from_key(&self, offset: usize) -> (&[u8], usize) {
        let (length, rest) =
            self.get_record(offset)[Entry::FIXED_SIZE..].split_first_chunk().expect("a record has a header");
        (rest, u32::from_le_bytes(*length) as usize)
    }

    #[inline]
    pub fn get_entry(&self, offset: usize) -> Entry {
        Entry::decode_fixed(self.get_record(offset).first_chunk().expect("a record has a header"))
    }

    #[inline]
    fn get_first_index(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.buckets.len() as u64) >> 32) as usize
    }

    /// Returns the index of the first bucket for `tag` that is empty or matches.
    #[inline]
    fn find_bucket(&self, tag: u32, is_match: impl Fn(usize) -> bool) -> Option<usize> {
        let mut index = self.get_first_index(tag);
        loop {
            let bucket = self.buckets.get(index)?;
            if bucket.tag == 0 || (bucket.tag == tag && is_match(bucket.offset as usize)) {
                return Some(index);
            }
            index = if index + 1 == self.buckets.len() { 0 } else { index + 1 };
        }
    }

    #[inline]
    fn find_offset(&self, hash: u64, is_match: impl Fn(usize) -> bool) -> Option<usize> {
        let bucket = self.buckets[self.find_bucket(get_tag(hash), is_match)?];
        (bucket.tag != 0).then_some(bucket.offset as usize)
    }

    #[inline]
    fn find_record(&self, key: &[u8], hash: u64) -> Option<usize> {
        self.find_offset(hash, |offset| are_keys_equal(self.get_key(offset), key))
    }

    fn add_bucket(&mut self, bucket: Bucket) {
        let index = self.find_bucket(bucket.tag, |_| false).expect("the table is allocated");
        self.buckets[index] = bucket;
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u64, is_insert: bool) {
        let Some(bucket) = self.buckets.get(self.get_first_index(get_tag(hash))) else { return };
        if is_insert {
            prefetch_for_write(bucket);
            self.chunks.last().map(prefetch_for_write);
        } else {
            prefetch_for_read(bucket);
        }
    }

    /// Loads the record that an insert will overwrite or add.
    #[inline]
    pub fn prefetch_record(&mut self, hash: u64) {
        if let Some(offset) = self.find_offset(hash, |_| true) {
            prefetch_for_write(get_typical_record(self.get_record(offset)));
        } else if let Some(chunk) = self.chunks.last_mut() {
            prefetch_for_write(get_typical_record(chunk.spare_capacity_mut()));
        }
    }

    pub fn get(&self, key: &[u8], hash: u64) -> Option<Entry> {
        self.find_record(key, hash).map(|offset| self.get_entry(offset))
    }

    /// If the key is new, returns the bytes that it added to [`Self::get_memory_bytes`].
    pub fn insert(&mut self, key: &[u8], hash: u64, entry: Entry) -> Option<usize> {
        if let Some(offset) = self.find_record(key, hash) {
            self.chunks[offset >> CHUNK_BITS][offset % (1 << CHUNK_BITS)..][..Entry::FIXED_SIZE]
                .copy_from_slice(&entry.encode_fixed());
            return None;
        }
        self.key_count += 1;
        let (key_count, mut added_bytes) = (self.key_count as usize, 0);
        if key_count * 8 > self.buckets.len() * 5 {
            let bucket_count = (key_count * 4).max(self.expected_key_count as usize * 2);
            added_bytes += (bucket_count - self.buckets.len()) * size_of::<Bucket>();
            let buckets = std::mem::replace(&mut self.buckets, vec![Bucket::default(); bucket_count].into());
            buckets.iter().filter(|bucket| bucket.tag != 0).for_each(|bucket| self.add_bucket(*bucket));
        }
        let record_size = HEADER_SIZE + key.len();
        if self.chunks.last().is_none_or(|chunk| chunk.capacity() - chunk.len() < record_size) {
            let chunk_size = (2 * self.chunks.last().map_or(0, Vec::capacity))
                .clamp(MIN_MEMTABLE_CHUNK_SIZE, 1 << CHUNK_BITS)
                .max(record_size);
            self.chunks.push(Vec::with_capacity(chunk_size));
            added_bytes += chunk_size;
        }
        let chunk_index = self.chunks.len() - 1;
        let chunk = &mut self.chunks[chunk_index];
        let offset =
            u32::try_from(chunk_index << CHUNK_BITS | chunk.len()).expect("a memtable shard exceeds 4 GiB");
        chunk.extend_from_slice(&entry.encode_fixed());
        chunk.extend_from_slice(&(key.len() as u32).to_le_bytes());
        chunk.extend_from_slice(key);
        self.add_bucket(Bucket { offset, tag: get_tag(hash) });
        Some(added_bytes)
    }

    /// Starts to load the records, as far as they fit a second-level cache.
    pub fn prefetch_records(&self) {
        self.chunks.iter().take(MAX_PREFETCHED_CHUNK_COUNT).for_each(|chunk| prefetch_for_read(&chunk[..]));
    }

    /// Returns the offsets of the records that were added after the one at `previous_offset`.
    pub fn list_offsets(&self, previous_offset: Option<usize>) -> impl Iterator<Item = usize> {
        let get_next_offset = |offset: &usize| {
            let record_size = HEADER_SIZE + self.get_key(*offset).len();
            if record_size < self.get_record(*offset).len() {
                return Some(offset + record_size);
            }
            let chunk_index = (offset >> CHUNK_BITS) + 1;
            (chunk_index < self.chunks.len()).then_some(chunk_index << CHUNK_BITS)
        };
        let first_offset = previous_offset.as_ref().map_or((!self.is_empty()).then_some(0), get_next_offset);
        std::iter::successors(first_offset, get_next_offset)
    }
}

/// An immutable memtable that awaits its flush.
pub(crate) struct FrozenMemtable {
    pub generation: u64,
    pub shards: Vec<Shard>,
    pub key_order: Arc<KeyOrder>,
}
