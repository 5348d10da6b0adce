//! Keys and values. A value is an 8-byte update counter followed by a payload that depends only on
//! the seed, the node and the key, so any row can be verified without remembering it.

use std::iter;

use anyhow::{Context, Result, ensure};
use xalog_client::operation;
use xalog_proto::Operation;

use super::{Bounds, Workload};

/// Every key that a benchmark writes starts with this.
pub const KEY_PREFIX: &[u8] = b"xb/";
/// An inserted row's ID is its generator's stream number followed by this many bits of sequence.
pub const SEQUENCE_BITS: u32 = 36;
/// IDs are written in base 32, in digits whose byte order is their numeric order.
const DIGITS: &[u8; 32] = b"0123456789abcdefghijklmnopqrstuv";
const ID_DIGIT_COUNT: usize = 12;
const COUNTER_BYTES: usize = 8;
/// The node checks this bound for every increment, and no run reaches it.
const MAX_COUNTER_VALUE: i64 = 1 << 60;

#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(u8)]
pub enum RowKind {
    Preloaded = b'k',
    Inserted = b'n',
    /// Preloaded too, but without a payload, as `Increment` requires.
    Counter = b'c',
    /// Written by a branch that stays in doubt.
    Stalled = b's',
}

/// The SplitMix64 finalizer.
pub fn mix_bits(input: u64) -> u64 {
    let mut bits = input.wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Builds and verifies the rows of one node.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct RowCodec {
    node_seed: u64,
    key_bytes: usize,
    value_bytes: Bounds,
}

impl RowCodec {
    pub fn new(workload: &Workload, node_index: usize) -> Self {
        Self {
            node_seed: mix_bits(mix_bits(workload.seed) ^ node_index as u64),
            key_bytes: workload.key_bytes,
            value_bytes: workload.value_bytes,
        }
    }

    /// The first key of `kind` and the first key after it.
    pub fn get_key_range(kind: RowKind) -> (Vec<u8>, Vec<u8>) {
        ([KEY_PREFIX, &[kind as u8]].concat(), [KEY_PREFIX, &[kind as u8 + 1]].concat())
    }

    pub fn build_key(&self, kind: RowKind, id: u64) -> Vec<u8> {
        let mut key = vec![b'0'; self.key_bytes];
        Self::rewrite_key(&mut key, kind, id);
        key
    }

    /// Turns a key from [`Self::build_key`] into another, without an allocation.
    pub fn rewrite_key(key: &mut [u8], kind: RowKind, id: u64) {
        key[..KEY_PREFIX.len()].copy_from_slice(KEY_PREFIX);
        key[KEY_PREFIX.len()] = kind as u8;
        for (index, digit) in key.iter_mut().rev().take(ID_DIGIT_COUNT).enumerate() {
            *digit = DIGITS[(id >> (5 * index)) as usize % DIGITS.len()];
        }
    }

    pub fn parse_key(&self, kind: RowKind, key: &[u8]) -> Result<u64> {
        let digits = str::from_utf8(&key[key.len().saturating_sub(ID_DIGIT_COUNT)..]).ok();
        let id = digits.and_then(|digits| u64::from_str_radix(digits, 32).ok());
        id.filter(|id| self.build_key(kind, *id) == key)
            .with_context(|| format!("key {} was never written", key.escape_ascii()))
    }

    /// The row's value with a counter of zero.
    pub fn build_value(&self, kind: RowKind, id: u64) -> Vec<u8> {
        let (length, row_seed) = self.choose_length_and_seed(kind, id);
        let payload = (0..length.div_ceil(COUNTER_BYTES) - 1).map(|index| generate_word(row_seed, index));
        let words: Vec<_> = iter::once([0; COUNTER_BYTES]).chain(payload).collect();
        let mut value = words.into_flattened();
        value.truncate(length);
        value
    }

    pub fn build_increment(&self, counter_id: u64) -> Operation {
        operation::increment(
            self.build_key(RowKind::Counter, counter_id),
            1,
            Some(0),
            Some(MAX_COUNTER_VALUE),
        )
    }

    /// Reads and locks a preloaded row without its counter.
    pub fn build_payload_read(&self, row: u64) -> Operation {
        let (length, _) = self.choose_length_and_seed(RowKind::Preloaded, row);
        let range = (COUNTER_BYTES as u32, (length - COUNTER_BYTES) as u32);
        operation::get_ranges(self.build_key(RowKind::Preloaded, row), [range])
    }

    /// Adds 1 to a preloaded row's counter. With `read_payload`, also checks that its first 8 bytes are still current.
    pub fn build_field_update(&self, row: u64, read_payload: Option<&[u8]>) -> Operation {
        let check = read_payload.map(|payload| operation::check_field(COUNTER_BYTES as u32, &payload[..8]));
        let add = operation::add_to_field(0, 1, Some(0), Some(MAX_COUNTER_VALUE));
        operation::update(
            self.build_key(RowKind::Preloaded, row),
            Vec::from_iter(check.into_iter().chain([add])),
        )
    }

    /// Checks the result of [`Self::build_payload_read`].
    pub fn verify_payload(&self, row: u64, payload: Option<&[u8]>) -> Result<()> {
        let value = payload.map(|payload| [&[0; COUNTER_BYTES], payload].concat());
        self.verify_value(RowKind::Preloaded, row, value.as_deref()).map(drop)
    }

    /// Checks the length and every payload byte, and returns the counter.
    pub fn verify_value(&self, kind: RowKind, id: u64, value: Option<&[u8]>) -> Result<u64> {
        let describe_row = || format!("row {}", self.build_key(kind, id).escape_ascii());
        let value = value.with_context(|| format!("{} is missing", describe_row()))?;
        let (length, row_seed) = self.choose_length_and_seed(kind, id);
        ensure!(value.len() == length, "{} has {} bytes, expected {length}", describe_row(), value.len());
        let (counter, payload) = value.split_first_chunk().expect("every value has at least 8 bytes");
        let (words, remainder) = payload.as_chunks::<8>();
        let is_intact =
            are_words_intact(row_seed, words) && generate_word(row_seed, words.len()).starts_with(remainder);
        ensure!(is_intact, "{} has wrong contents", describe_row());
        Ok(u64::from_be_bytes(*counter))
    }

    fn choose_length_and_seed(&self, kind: RowKind, id: u64) -> (usize, u64) {
        let row_seed = mix_bits(self.node_seed ^ mix_bits(id) ^ kind as u64);
        if kind == RowKind::Counter {
            return (COUNTER_BYTES, row_seed);
        }
        let Bounds { min, max } = self.value_bytes;
        (min + (row_seed % (max - min + 1) as u64) as usize, row_seed)
    }
}

#[inline(always)]
fn generate_word(row_seed: u64, index: usize) -> [u8; 8] {
    mix_bits(row_seed.wrapping_add(index as u64)).to_le_bytes()
}

fn are_words_intact(row_seed: u64, words: &[[u8; 8]]) -> bool {
    /// Without an early exit, so that it is vectorized. Narrower vectors cannot multiply 64-bit lanes.
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512dq,avx512vl")]
    fn compare_with_vectors(row_seed: u64, words: &[[u8; 8]]) -> bool {
        let compute_difference = |(index, word): (usize, &[u8; 8])| {
            u64::from_le_bytes(*word) ^ u64::from_le_bytes(generate_word(row_seed, index))
        };
        words.iter().enumerate().map(compute_difference).fold(0, |left, right| left | right) == 0
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512vl") {
        // SAFETY: the processor has both features.
        return unsafe { compare_with_vectors(row_seed, words) };
    }
    words.iter().enumerate().all(|(index, word)| *word == generate_word(row_seed, index))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CODEC: RowCodec =
        RowCodec { node_seed: 7, key_bytes: 16, value_bytes: Bounds { min: 32, max: 47 } };

    #[test]
    fn keys_round_trip_in_numeric_order() {
        let ids = [0, 9, 10, 31, 32, 1 << SEQUENCE_BITS, (1 << 60) - 1];
        let keys = ids.map(|id| CODEC.build_key(RowKind::Inserted, id));
        assert!(keys.is_sorted());
        assert_eq!(keys.map(|key| CODEC.parse_key(RowKind::Inserted, &key).unwrap()), ids);
        assert!(CODEC.parse_key(RowKind::Inserted, b"xb/n").is_err());
        assert!(CODEC.parse_key(RowKind::Inserted, &CODEC.build_key(RowKind::Preloaded, 1)).is_err());
    }

    #[test]
    fn any_changed_byte_is_detected() {
        for id in 0..100 {
            let value = CODEC.build_value(RowKind::Preloaded, id);
            assert_eq!(CODEC.verify_value(RowKind::Preloaded, id, Some(&value)).unwrap(), 0);
            assert!(CODEC.verify_value(RowKind::Preloaded, id + 1, Some(&value)).is_err());
            assert!(CODEC.verify_value(RowKind::Preloaded, id, Some(&value[..value.len() - 1])).is_err());
            for index in 0..value.len() {
                let mut changed = value.clone();
                changed[index] ^= 1;
                assert!(!matches!(CODEC.verify_value(RowKind::Preloaded, id, Some(&changed)), Ok(0)));
            }
        }
    }
}
