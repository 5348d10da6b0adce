//! Keys, and the byte-string operations on them.

use std::{
    borrow::Borrow,
    cmp::Ordering,
    fmt,
    hash::{Hash, Hasher},
    ops::Deref,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

const INLINE_SIZE: usize = 40;

/// A byte string that is stored inline up to 40 bytes. It compares and hashes as its slice.
#[derive(Default)]
pub struct Key(SmallVec<[u8; INLINE_SIZE]>);

impl Key {
    pub fn get_heap_bytes(&self) -> usize {
        if self.0.spilled() { self.0.capacity() } else { 0 }
    }

    #[inline]
    pub fn from_parts(parts: &[&[u8]]) -> Self {
        if parts.iter().map(|part| part.len()).sum::<usize>() > INLINE_SIZE {
            return Self(parts.concat().into());
        }
        let (mut bytes, mut length) = ([0; INLINE_SIZE], 0);
        for part in parts {
            bytes[length..][..part.len()].copy_from_slice(part);
            length += part.len();
        }
        Self(SmallVec::from_buf_and_len(bytes, length))
    }
}

impl Clone for Key {
    // The derived implementation would copy byte by byte.
    #[inline]
    fn clone(&self) -> Self {
        Self::from(&**self)
    }
}

impl From<&[u8]> for Key {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Borrow<[u8]> for Key {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl AsRef<[u8]> for Key {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        are_keys_equal(self, other)
    }
}

impl Eq for Key {}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        compare_keys(self, other)
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{}\"", self.escape_ascii())
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from)
    }
}

/// Fixed unless it is set, so that tests and the simulation are deterministic.
static HASH_SEED: AtomicU64 = AtomicU64::new(0);

/// Must precede every use of [`hash_key`] in the process. With a secret seed, nobody can choose keys that collide.
pub fn set_hash_seed(seed: u64) {
    HASH_SEED.store(seed, Relaxed);
}

/// For tables in memory. It differs between processes, so it must never be stored.
#[inline]
pub fn hash_key(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(key, HASH_SEED.load(Relaxed))
}

/// The empty key sorts first, so it belongs to key space 0.
pub(crate) fn get_key_space(key: &[u8]) -> u8 {
    key.first().copied().unwrap_or(0)
}

#[inline]
pub(crate) fn get_common_prefix_length(left: &[u8], right: &[u8]) -> usize {
    let mut length = 0;
    for (left_word, right_word) in left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0) {
        let difference = u64::from_le_bytes(*left_word) ^ u64::from_le_bytes(*right_word);
        if difference != 0 {
            return length + difference.trailing_zeros() as usize / 8;
        }
        length += 8;
    }
    length + left[length..].iter().zip(&right[length..]).take_while(|(left, right)| left == right).count()
}

/// Orders like `Ord` for slices, without the call of `memcmp`, which dominates for short keys.
#[inline]
pub(crate) fn compare_keys(left: &[u8], right: &[u8]) -> Ordering {
    let length = get_common_prefix_length(left, right);
    left.get(length).cmp(&right.get(length))
}

#[inline]
pub(crate) fn are_keys_equal(left: &[u8], right: &[u8]) -> bool {
    left.len() == right.len() && get_common_prefix_length(left, right) == left.len()
}

/// Returns the first 8 bytes, zero-padded, as an integer. Unequal results order as the strings do.
#[inline]
pub(crate) fn abbreviate_key(bytes: &[u8]) -> u64 {
    match bytes.first_chunk::<8>() {
        Some(word) => u64::from_be_bytes(*word),
        None => bytes
            .iter()
            .enumerate()
            .fold(0, |word, (index, byte)| word | u64::from(*byte) << (56 - 8 * index)),
    }
}

/// Returns the first index in `low..high` for which `is_before` is false, or `high`.
pub(crate) fn find_partition_point(
    mut low: usize,
    mut high: usize,
    is_before: impl Fn(usize) -> bool,
) -> usize {
    while low < high {
        let middle = low + (high - low) / 2;
        if is_before(middle) {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    low
}
