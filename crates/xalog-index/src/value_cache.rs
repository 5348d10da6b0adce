//! Caches small values, which saves a read its system call, its page lookup and its checksum.
//!
//! A record is labelled with the value's location, and the bytes at a location never change. So the
//! cache needs no invalidation, and the key's hash only has to suggest where to look. Records lie in
//! a ring that overwrites the oldest, and a key's next value takes over its record.

use xalog_platform::prefetch::{CACHE_LINE_SIZE, prefetch_for_read, prefetch_for_write};

use crate::tuning::{MAX_VALUE_CHUNK_SIZE, MIN_RECORDS_PER_CHUNK, SET_SHARE_DIVISOR};

const WAY_COUNT: usize = 8;
/// The label, the record's size and the value's length. Positions count in this unit.
const HEADER_SIZE: usize = 16;
const LINE_COUNT_MASK: u32 = 0xf;

/// The segment and the offset of a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Label([u8; 12]);

impl Label {
    pub fn new(segment: u64, offset: u32) -> Self {
        let bytes = (u128::from(offset) << 64 | u128::from(segment)).to_le_bytes();
        Self(*bytes.first_chunk().expect("16 bytes include 12"))
    }
}

#[derive(Clone, Copy, Default)]
struct Slot {
    /// 28 bits of the hash, then the number of cache lines to prefetch. Zero if the slot is empty.
    tag: u32,
    /// Counts every byte that was ever added, so that an overwritten record has a low position.
    position: u32,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Set([Slot; WAY_COUNT]);

#[derive(Default)]
pub(crate) struct ValueCache {
    sets: Vec<Set>,
    chunks: Vec<Box<[u8]>>,
    chunk_bits: u32,
    max_chunk_count: usize,
    max_set_count: usize,
    /// The ring holds the records in `start_position..end_position`.
    start_position: u32,
    end_position: u32,
    added_count: usize,
}

fn read_field(record: &[u8], offset: usize) -> usize {
    u16::from_le_bytes([record[offset], record[offset + 1]]).into()
}

impl ValueCache {
    /// Allocates nothing, and grows with use up to `max_bytes`.
    pub fn new(max_bytes: usize) -> Self {
        // The ring's positions must not wrap around within one turn.
        let max_bytes = max_bytes.min(1 << 34);
        let set_bytes = max_bytes / SET_SHARE_DIVISOR;
        let chunk_bits = (max_bytes / 4).clamp(HEADER_SIZE, MAX_VALUE_CHUNK_SIZE).ilog2();
        Self {
            chunk_bits,
            max_chunk_count: (max_bytes - set_bytes) >> chunk_bits,
            max_set_count: set_bytes / size_of::<Set>(),
            ..Self::default()
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.sets) + (self.chunks.len() << self.chunk_bits)
    }

    fn get_set_index(&self, hash: u32) -> usize {
        ((u64::from(hash & !LINE_COUNT_MASK) * self.sets.len() as u64) >> 32) as usize
    }

    fn is_occupied(&self, slot: Slot) -> bool {
        slot.tag != 0 && slot.position >= self.start_position
    }

    /// Returns the indexes of the set and the way. Keys with equal hashes share a slot.
    #[inline]
    fn find_slot(&self, hash: u64) -> Option<(usize, usize)> {
        let set_index = self.get_set_index(hash as u32);
        let is_match = |slot: &Slot| slot.tag ^ hash as u32 <= LINE_COUNT_MASK && self.is_occupied(*slot);
        Some((set_index, self.sets.get(set_index)?.0.iter().position(is_match)?))
    }

    /// Returns the index of the chunk and the offset in it.
    #[inline]
    fn locate_record(&self, position: u32) -> (usize, usize) {
        let offset = position as usize * HEADER_SIZE;
        ((offset >> self.chunk_bits) % self.max_chunk_count, offset % (1 << self.chunk_bits))
    }

    /// Returns the rest of the chunk from the record on.
    #[inline]
    fn find_record(&mut self, hash: u64) -> Option<(Slot, &mut [u8])> {
        let (set_index, way) = self.find_slot(hash)?;
        let slot = self.sets[set_index].0[way];
        let (chunk_index, offset) = self.locate_record(slot.position);
        Some((slot, &mut self.chunks[chunk_index][offset..]))
    }

    #[inline]
    pub fn prefetch_set(&self, hash: u64) {
        if let Some(set) = self.sets.get(self.get_set_index(hash as u32)) {
            prefetch_for_read(set);
        }
    }

    #[inline]
    pub fn prefetch_record(&mut self, hash: u64) {
        if let Some((slot, record)) = self.find_record(hash) {
            let length = (slot.tag & LINE_COUNT_MASK) as usize * CACHE_LINE_SIZE;
            prefetch_for_write(&record[..length.min(record.len())]);
        }
    }

    #[inline]
    pub fn prefetch_label(&mut self, hash: u64) {
        if let Some((_, record)) = self.find_record(hash) {
            prefetch_for_write(&record[0]);
        }
    }

    #[inline]
    pub fn get(&mut self, hash: u64, label: Label) -> Option<&[u8]> {
        let (_, record) = self.find_record(hash)?;
        (record[..12] == label.0).then(|| &record[HEADER_SIZE..][..read_field(record, 14)])
    }

    /// The value at `old_label` has been copied to `new_label`.
    #[inline]
    pub fn relabel(&mut self, hash: u64, old_label: Label, new_label: Label) {
        if let Some((_, record)) = self.find_record(hash)
            && record[..12] == old_label.0
        {
            record[..12].copy_from_slice(&new_label.0);
        }
    }

    #[inline]
    pub fn contains(&self, hash: u64) -> bool {
        self.find_slot(hash).is_some()
    }

    pub fn get_max_value_length(&self) -> usize {
        let max_record_size = (1 << self.chunk_bits) / MIN_RECORDS_PER_CHUNK;
        (max_record_size - max_record_size % HEADER_SIZE).saturating_sub(HEADER_SIZE)
    }

    /// Does nothing if `value` is too large.
    pub fn insert(&mut self, hash: u64, label: Label, value: &[u8]) {
        let mut size = (HEADER_SIZE + value.len()).next_multiple_of(HEADER_SIZE);
        if size * MIN_RECORDS_PER_CHUNK > 1 << self.chunk_bits || self.max_set_count == 0 {
            return;
        }
        match self.find_record(hash).map(|(_, record)| read_field(record, 12)) {
            Some(existing_size) if existing_size >= size => size = existing_size,
            _ => self.add_record(hash, size),
        }
        let (_, record) = self.find_record(hash).expect("the record was just found or added");
        record[..12].copy_from_slice(&label.0);
        record[12..14].copy_from_slice(&(size as u16).to_le_bytes());
        record[14..16].copy_from_slice(&(value.len() as u16).to_le_bytes());
        record[HEADER_SIZE..][..value.len()].copy_from_slice(value);
    }

    fn add_record(&mut self, hash: u64, size: usize) {
        let (chunk_length, length) =
            ((1 << self.chunk_bits) / HEADER_SIZE as u32, (size / HEADER_SIZE) as u32);
        if self.end_position > u32::MAX - 3 * chunk_length {
            self.sets.fill(Set::default());
            (self.start_position, self.end_position) = (0, 0);
        }
        let next_chunk_position = self.end_position.next_multiple_of(chunk_length);
        if self.end_position + length > next_chunk_position {
            self.end_position = next_chunk_position;
            let ring_length = self.max_chunk_count as u32 * chunk_length;
            self.start_position = (next_chunk_position + chunk_length).saturating_sub(ring_length);
            if self.locate_record(next_chunk_position).0 == self.chunks.len() {
                self.chunks.push(vec![0; 1 << self.chunk_bits].into());
            }
        }
        // A ring that has made a turn holds no more records than it did then.
        self.added_count += usize::from(self.start_position == 0);
        if self.added_count * 3 > self.sets.len() * WAY_COUNT && self.sets.len() < self.max_set_count {
            self.grow_sets();
        }
        let line_count = (size.div_ceil(CACHE_LINE_SIZE) as u32).min(LINE_COUNT_MASK);
        let slot = Slot { tag: hash as u32 & !LINE_COUNT_MASK | line_count, position: self.end_position };
        self.end_position += length;
        match self.find_slot(hash) {
            Some((set_index, way)) => self.sets[set_index].0[way] = slot,
            None => self.replace_oldest_slot(slot),
        }
    }

    fn replace_oldest_slot(&mut self, slot: Slot) {
        let set_index = self.get_set_index(slot.tag);
        let oldest = self.sets[set_index].0.iter_mut().min_by_key(|slot| (slot.tag != 0, slot.position));
        *oldest.expect("a set has ways") = slot;
    }

    fn grow_sets(&mut self) {
        let sets = vec![Set::default(); (self.sets.len() * 2).clamp(1, self.max_set_count)];
        for slot in std::mem::replace(&mut self.sets, sets).iter().flat_map(|set| set.0) {
            if self.is_occupied(slot) {
                self.replace_oldest_slot(slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::key::hash_key;

    fn build_value(number: u64, length: usize) -> Vec<u8> {
        number.to_le_bytes().into_iter().cycle().take(length).collect()
    }

    #[test]
    fn a_hit_returns_the_value_of_its_label_within_the_memory_limit() {
        let mut random = StdRng::seed_from_u64(1);
        for max_bytes in [0, 100, 2_000, 30_000, 1 << 20] {
            let mut cache = ValueCache::new(max_bytes);
            let (mut latest, mut hit_count) = (vec![(0, 0, 0); 300], 0);
            for number in 1..40_000 {
                if number == 20_000 {
                    cache.sets.fill(Set::default());
                    // The positions wrap around soon.
                    cache.end_position = u32::MAX - 10_000;
                    cache.chunks.resize(cache.max_chunk_count, vec![0; 1 << cache.chunk_bits].into());
                }
                let key: usize = random.random_range(0..latest.len());
                // Pairs of keys collide.
                let hash = hash_key(&(key / 2).to_le_bytes());
                let (segment, content, length) = latest[key];
                if let Some(value) = cache.get(hash, Label::new(segment, 7)) {
                    assert_eq!(value, build_value(content, length));
                    hit_count += 1;
                }
                if random.random_bool(0.3) {
                    cache.relabel(hash, Label::new(segment, 7), Label::new(number, 7));
                    latest[key].0 = number;
                } else {
                    let length = random.random_range(0..max_bytes.clamp(1, 200_000) / 30 + 1);
                    cache.insert(hash, Label::new(number, 7), &build_value(number, length));
                    latest[key] = (number, number, length);
                }
                assert!(cache.get_memory_bytes() <= max_bytes);
            }
            assert_eq!(hit_count > 100, max_bytes >= 2_000, "{max_bytes}: {hit_count}");
        }
    }

    #[test]
    fn a_working_set_that_fits_stays_cached_while_it_is_updated() {
        let mut cache = ValueCache::new(8 << 20);
        let mut miss_count = 0;
        for round in 1..20 {
            for key in 0..10_000u32 {
                let hash = hash_key(&key.to_le_bytes());
                miss_count +=
                    usize::from(round > 10 && cache.get(hash, Label::new(round - 1, key)).is_none());
                cache.insert(hash, Label::new(round, key), &[0; 400]);
            }
        }
        assert!(miss_count < 900, "{miss_count} of 90,000 reads missed");
    }
}
