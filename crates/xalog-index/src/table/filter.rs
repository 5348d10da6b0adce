//! A blocked Bloom filter: each key sets one bit in each 64-bit word of one cache line.

use xalog_platform::prefetch::prefetch_for_read;

use crate::{
    cache::Cacheable,
    tuning::{FILTER_BITS_PER_KEY, FILTER_TURN_COUNT},
};

const LINE_SIZE: usize = 64;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u64; 8]);

/// Has at least one line.
#[derive(Clone)]
pub(crate) struct Filter(Box<[Line]>);

/// Part of the table format, unlike [`crate::hash_key`]. A collision costs only one read of a block.
#[derive(Clone, Copy)]
pub(crate) struct FilterHash(u64);

impl FilterHash {
    #[inline]
    pub fn from_key(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }
}

fn get_line_index(FilterHash(hash): FilterHash, line_count: usize) -> usize {
    (((hash >> 32) * line_count as u64) >> 32) as usize
}

fn get_masks(FilterHash(hash): FilterHash) -> [u64; 8] {
    let bits = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
    std::array::from_fn(|index| 1 << ((bits >> (6 * index)) & 63))
}

impl Filter {
    pub fn encode(hashes: &[FilterHash]) -> Vec<u8> {
        let line_count = (hashes.len() * FILTER_BITS_PER_KEY).div_ceil(LINE_SIZE * 8).max(1);
        let mut lines = vec![Line::default(); line_count];
        for hash in hashes {
            for (word, mask) in lines[get_line_index(*hash, line_count)].0.iter_mut().zip(get_masks(*hash)) {
                *word |= mask;
            }
        }
        lines
            .iter()
            .map(|line| line.0.map(u64::to_le_bytes))
            .collect::<Vec<_>>()
            .into_flattened()
            .into_flattened()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (lines @ [_, ..], []) = bytes.as_chunks::<LINE_SIZE>() else { return None };
        let decode_line = |line: &[u8; LINE_SIZE]| {
            Line(std::array::from_fn(|index| u64::from_le_bytes(line.as_chunks().0[index])))
        };
        Some(Self(lines.iter().map(decode_line).collect()))
    }

    #[inline]
    pub fn prefetch_line(&self, hash: FilterHash) {
        prefetch_for_read(&self.0[get_line_index(hash, self.0.len())]);
    }

    #[inline]
    pub fn may_contain(&self, hash: FilterHash) -> bool {
        let line = &self.0[get_line_index(hash, self.0.len())];
        line.0.iter().zip(get_masks(hash)).fold(0, |missing, (word, mask)| missing | (mask & !word)) == 0
    }
}

impl Cacheable for Filter {
    const TURN_COUNT: u8 = FILTER_TURN_COUNT;

    fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}
