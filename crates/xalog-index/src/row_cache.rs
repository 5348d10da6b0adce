//! A set-associative cache of current entries, which saves hot keys the search through the runs.

use std::mem;
use xalog_platform::prefetch::{prefetch_for_read, prefetch_for_write};

use crate::{
    Entry, Value,
    key::{are_keys_equal, get_key_space, hash_key},
};

const WAY_COUNT: usize = 8;
const MAX_KEY_LENGTH: usize = 38;
const SET_BYTES: usize = WAY_COUNT * (size_of::<Slot>() + 1);
const EMPTY_TAG: u8 = 0;
const REFERENCED_BIT: u8 = 0x80;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Slot {
    entry: [u8; Entry::FIXED_SIZE],
    key_length: u8,
    key: [u8; MAX_KEY_LENGTH],
}

/// Holds only locations, which no compaction drops. It starts empty and grows with use.
#[derive(Default)]
pub(crate) struct RowCache {
    max_set_count: usize,
    /// One bit for each key space, modulo 64, that was ever cached. Keys of the others read no tag.
    key_spaces: u64,
    /// 7 bits of each slot's hash, and `REFERENCED_BIT`. An absent key rarely reads more than these.
    tags: Vec<[u8; WAY_COUNT]>,
    slots: Vec<Slot>,
    /// Since the last resize, including the entries that it kept.
    fill_count: usize,
    /// It varies between shards, which would otherwise all allocate, and stall their keys, at once.
    growth_fill_count: usize,
}

fn get_tag(hash: u64) -> u8 {
    ((hash >> 57) as u8).max(1)
}

/// Compares all tags at once, because a loop over them would mispredict a branch.
#[inline]
fn list_matching_ways(tags: [u8; WAY_COUNT], hash: u64) -> impl Iterator<Item = usize> {
    const LOW_BITS: u64 = u64::from_le_bytes([!REFERENCED_BIT; WAY_COUNT]);
    let differences = (u64::from_le_bytes(tags) ^ u64::from_le_bytes([get_tag(hash); WAY_COUNT])) & LOW_BITS;
    let mut matches = !(differences + LOW_BITS) & !LOW_BITS;
    std::iter::from_fn(move || {
        let way = (matches != 0).then(|| matches.trailing_zeros() as usize / 8)?;
        matches &= matches - 1;
        Some(way)
    })
}

impl Slot {
    fn get_key(&self) -> &[u8] {
        &self.key[..self.key_length.into()]
    }
}

impl RowCache {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_set_count: max_bytes / SET_BYTES, ..Self::default() }
    }

    pub fn is_cacheable(key: &[u8], entry: &Entry) -> bool {
        key.len() <= MAX_KEY_LENGTH && matches!(entry.value, Value::Location { .. })
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.tags.len() * SET_BYTES
    }

    fn get_set_index(&self, hash: u64) -> usize {
        ((u64::from(hash as u32) * self.tags.len() as u64) >> 32) as usize
    }

    #[inline]
    pub fn has_key_space(&self, key_space: u8) -> bool {
        self.key_spaces >> (key_space % 64) & 1 != 0
    }

    #[inline]
    fn find_slot(&mut self, key: &[u8], hash: u64) -> Option<(&mut u8, &mut Slot)> {
        if !self.has_key_space(get_key_space(key)) {
            return None;
        }
        let set_index = self.get_set_index(hash);
        let (tags, slots) = (self.tags.get_mut(set_index)?, &mut self.slots[set_index * WAY_COUNT..]);
        let way = list_matching_ways(*tags, hash).find(|way| are_keys_equal(slots[*way].get_key(), key))?;
        Some((&mut tags[way], &mut slots[way]))
    }

    #[inline]
    pub fn prefetch_set(&self, hash: u64) {
        if let Some(tags) = self.tags.get(self.get_set_index(hash)) {
            prefetch_for_read(tags);
        }
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: u64) {
        let set_index = self.get_set_index(hash);
        if let Some(way) = self.tags.get(set_index).and_then(|tags| list_matching_ways(*tags, hash).next()) {
            prefetch_for_write(&self.slots[set_index * WAY_COUNT + way]);
        }
    }

    #[inline]
    pub fn get(&mut self, key: &[u8], hash: u64) -> Option<Entry> {
        let (tag, slot) = self.find_slot(key, hash)?;
        if *tag & REFERENCED_BIT == 0 {
            *tag |= REFERENCED_BIT;
        }
        Some(Entry::decode_fixed(&slot.entry))
    }

    /// Must be called for every insert.
    #[inline]
    pub fn update(&mut self, key: &[u8], hash: u64, entry: &Entry) {
        match self.find_slot(key, hash) {
            Some((_, slot)) if Self::is_cacheable(key, entry) => slot.entry = entry.encode_fixed(),
            Some((tag, _)) => *tag = EMPTY_TAG,
            None => {}
        }
    }

    pub fn remove_all(&mut self) {
        self.tags.fill([EMPTY_TAG; WAY_COUNT]);
    }

    /// Adds the current `entry` of `key`, which must be cacheable.
    pub fn fill(&mut self, key: &[u8], hash: u64, entry: &Entry) {
        let mut slot =
            Slot { entry: entry.encode_fixed(), key_length: key.len() as u8, key: [0; MAX_KEY_LENGTH] };
        slot.key[..key.len()].copy_from_slice(key);
        self.key_spaces |= 1 << (get_key_space(key) % 64);

        if self.fill_count >= self.growth_fill_count && self.tags.len() < self.max_set_count {
            // Each size is half of the next, so that the allocator can reuse two freed tables for a new one.
            let set_counts = std::iter::successors(Some(self.max_set_count), |count| Some(count / 2));
            let set_count = set_counts
                .take_while(|count| *count > self.tags.len())
                .last()
                .expect("the maximum is larger");
            let tags = mem::replace(&mut self.tags, vec![[EMPTY_TAG; WAY_COUNT]; set_count]);
            let slots = mem::replace(&mut self.slots, vec![slot; set_count * WAY_COUNT]);
            self.fill_count = 0;
            for (_, slot) in tags.as_flattened().iter().zip(slots).filter(|(tag, _)| **tag != EMPTY_TAG) {
                self.add_slot(hash_key(slot.get_key()), slot);
            }
            let slot_count = self.slots.len();
            self.growth_fill_count = slot_count * 3 / 8 + (hash >> 16) as usize % (slot_count / 4);
        }
        if !self.tags.is_empty() && self.find_slot(key, hash).is_none() {
            self.add_slot(hash, slot);
        }
    }

    fn add_slot(&mut self, hash: u64, slot: Slot) {
        self.fill_count += 1;
        let set_index = self.get_set_index(hash);
        let tags = &mut self.tags[set_index];
        let way = tags.iter().position(|tag| *tag == EMPTY_TAG).unwrap_or_else(|| {
            // Second chance, from a rotating first way.
            let mut way = self.fill_count % WAY_COUNT;
            while tags[way] & REFERENCED_BIT != 0 {
                tags[way] &= !REFERENCED_BIT;
                way = (way + 1) % WAY_COUNT;
            }
            way
        });
        tags[way] = get_tag(hash);
        self.slots[set_index * WAY_COUNT + way] = slot;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const ENTRY: Entry = Entry { version: 1, value: Value::Location { segment: 1, offset: 2, length: 3 } };

    /// Returns the number of fills after which the cache has its full size.
    fn fill_until_grown(cache: &mut RowCache, shard_index: u32) -> u32 {
        let is_grown = |number: &u32| {
            let key = [shard_index, *number].map(u32::to_le_bytes).concat();
            cache.fill(&key, hash_key(&key), &ENTRY);
            cache.tags.len() == cache.max_set_count
        };
        (0..).find(is_grown).unwrap()
    }

    #[test]
    fn shards_grow_at_different_fill_counts() {
        let count_fills = |shard_index| fill_until_grown(&mut RowCache::new(1 << 20), shard_index) / 100;
        assert!((0..32).map(count_fills).collect::<BTreeSet<u32>>().len() >= 10);
    }

    #[test]
    fn growth_keeps_the_entries() {
        let mut cache = RowCache::new(1 << 20);
        let fill_count = fill_until_grown(&mut cache, 0);
        let keys = (0..fill_count).map(|number| [0, number].map(u32::to_le_bytes).concat());
        let hit_count = keys.filter(|key| cache.get(key, hash_key(key)) == Some(ENTRY)).count();
        assert!(hit_count * 10 > fill_count as usize * 9, "{hit_count} of {fill_count}");
    }
}
