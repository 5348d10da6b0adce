//! A set-associative cache of current entries, which saves hot keys the search through the runs.

use crate::{Entry, Value};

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
    /// 7 bits of each slot's hash, and `REFERENCED_BIT`. An absent key rarely reads more than these.
    tags: Vec<[u8; WAY_COUNT]>,
    slots: Vec<Slot>,
    /// Since the last resize.
    fill_count: usize,
    /// It varies between shards, which would otherwise all allocate, and stall their keys, at once.
    growth_fill_count: usize,
}

fn get_tag(hash: u64) -> u8 {
    ((hash >> 57) as u8).max(1)
}

impl RowCache {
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
    fn find_slot(&mut self, key: &[u8], hash: u64) -> Option<(&mut u8, &mut Slot)> {
        let set_index = self.get_set_index(hash);
        let ways = self.tags.get_mut(set_index)?.iter_mut().zip(&mut self.slots[set_index * WAY_COUNT..]);
        ways.filter(|(tag, _)| **tag & !REFERENCED_BIT == get_tag(hash))
            .find(|(_, slot)| slot.key[..slot.key_length.into()] == *key)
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

    /// Adds the current `entry` of `key`, which must be cacheable, within `max_bytes`.
    pub fn fill(&mut self, key: &[u8], hash: u64, entry: &Entry, max_bytes: usize) {
        let mut slot =
            Slot { entry: entry.encode_fixed(), key_length: key.len() as u8, key: [0; MAX_KEY_LENGTH] };
        slot.key[..key.len()].copy_from_slice(key);

        let max_set_count = max_bytes / SET_BYTES;
        if self.fill_count >= self.growth_fill_count && self.tags.len() < max_set_count {
            // The contents are discarded, because rehashing them would hold the shard's lock for longer.
            let set_count = (self.tags.len() * 4).clamp(1, max_set_count);
            let (tags, slots) = (vec![[EMPTY_TAG; WAY_COUNT]; set_count], vec![slot; set_count * WAY_COUNT]);
            let growth_fill_count = slots.len() / 4 + (hash >> 16) as usize % slots.len();
            *self = Self { tags, slots, fill_count: 0, growth_fill_count };
        }
        if self.tags.is_empty() || self.find_slot(key, hash).is_some() {
            return;
        }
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
