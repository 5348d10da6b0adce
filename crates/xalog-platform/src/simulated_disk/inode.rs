//! One file: its page cache, its contents on the device, and the writeback between them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use rand::{Rng, rngs::SmallRng};

use super::{BLOCK_SIZE, SECTOR_SIZE, Writeback};

/// Copy-on-write, so that a sync or a copy of the disk moves no bytes.
type Block = Arc<[u8; BLOCK_SIZE]>;

const ZERO_BLOCK: &[u8; BLOCK_SIZE] = &[0; BLOCK_SIZE];

#[derive(Clone, Default)]
struct Contents {
    /// `None` reads as zeros.
    blocks: Vec<Option<Block>>,
    length: u64,
}

impl Contents {
    fn get_block(&self, index: usize) -> Option<&Block> {
        self.blocks.get(index)?.as_ref()
    }

    fn get_slot(&mut self, index: usize) -> &mut Option<Block> {
        if self.blocks.len() <= index {
            self.blocks.resize(index + 1, None);
        }
        &mut self.blocks[index]
    }

    fn get_bytes_mut(&mut self, index: usize) -> &mut [u8; BLOCK_SIZE] {
        Arc::make_mut(self.get_slot(index).get_or_insert_with(|| Arc::new(*ZERO_BLOCK)))
    }

    fn set_length(&mut self, length: u64) {
        self.length = length;
        let (index, offset) = (length as usize / BLOCK_SIZE, length as usize % BLOCK_SIZE);
        self.blocks.truncate(length.div_ceil(BLOCK_SIZE as u64) as usize);
        if self.get_block(index).is_some() {
            self.get_bytes_mut(index)[offset..].fill(0);
        }
    }
}

/// Splits a byte range into (block index, range within the block, range within the buffer).
fn split_into_blocks(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    let (start, end) = (offset as usize, offset as usize + length);
    let end_index = if length == 0 { 0 } else { end.div_ceil(BLOCK_SIZE) };
    (start / BLOCK_SIZE..end_index).map(move |index| {
        let base = index * BLOCK_SIZE;
        let (first, last) = (start.max(base), end.min(base + BLOCK_SIZE));
        (index, first - base..last - base, first - start..last - start)
    })
}

#[derive(Clone, Default)]
pub(super) struct Inode {
    cache: Contents,
    device: Contents,
    /// Every unsynced version of each dirty block, oldest first.
    dirty_blocks: BTreeMap<usize, Vec<Block>>,
    has_unsynced_truncation: bool,
    /// Reads of these blocks fail until a write replaces them.
    pub unreadable_blocks: BTreeSet<usize>,
    is_block_allocated: Vec<bool>,
    pub allocated_block_count: u64,
    pub is_linked: bool,
    pub handle_count: usize,
}

impl Inode {
    pub fn get_length(&self) -> u64 {
        self.cache.length
    }

    pub fn is_readable(&self, offset: u64, length: usize) -> bool {
        split_into_blocks(offset, length).all(|(index, ..)| !self.unreadable_blocks.contains(&index))
    }

    pub fn read(&self, buffer: &mut [u8], offset: u64) {
        for (index, block_range, buffer_range) in split_into_blocks(offset, buffer.len()) {
            let block = self.cache.get_block(index).map_or(ZERO_BLOCK, |block| block);
            buffer[buffer_range].copy_from_slice(&block[block_range]);
        }
    }

    /// Allocates up to `free_block_count` blocks and returns how many of the `length` bytes fit.
    pub fn reserve_blocks(&mut self, offset: u64, length: usize, mut free_block_count: u64) -> usize {
        for (index, _, buffer_range) in split_into_blocks(offset, length) {
            if self.is_block_allocated.len() <= index {
                self.is_block_allocated.resize(index + 1, false);
            }
            if !self.is_block_allocated[index] {
                if free_block_count == 0 {
                    return buffer_range.start;
                }
                free_block_count -= 1;
                self.is_block_allocated[index] = true;
                self.allocated_block_count += 1;
            }
        }
        length
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) {
        for (index, block_range, buffer_range) in split_into_blocks(offset, bytes.len()) {
            self.extend(offset + buffer_range.end as u64);
            self.unreadable_blocks.remove(&index);
            self.cache.get_bytes_mut(index)[block_range].copy_from_slice(&bytes[buffer_range]);
            self.dirty_blocks.entry(index).or_default().extend(self.cache.get_block(index).cloned());
        }
    }

    pub fn extend(&mut self, length: u64) {
        self.cache.length = self.cache.length.max(length);
    }

    pub fn truncate(&mut self) {
        self.cache = Contents::default();
        self.dirty_blocks.clear();
        self.unreadable_blocks.clear();
        self.is_block_allocated.clear();
        self.allocated_block_count = 0;
        self.has_unsynced_truncation = true;
    }

    pub fn shorten_durably(&mut self, length: u64) {
        self.sync();
        self.cache.set_length(length);
        self.device.set_length(length);
        self.free_blocks_past_end();
    }

    fn apply_truncation(&mut self) {
        if std::mem::take(&mut self.has_unsynced_truncation) {
            self.device = Contents::default();
        }
    }

    pub fn sync(&mut self) {
        self.apply_truncation();
        for (index, mut versions) in std::mem::take(&mut self.dirty_blocks) {
            *self.device.get_slot(index) = versions.pop();
        }
        self.device.length = self.cache.length;
    }

    /// Marks every dirty block clean although it may not have reached the device, as Linux does.
    pub fn fail_sync(&mut self, writeback: Writeback, random: &mut SmallRng) {
        self.apply_truncation();
        self.write_back_sectors(writeback, random);
    }

    pub fn drop_cache(&mut self) {
        for (index, block) in self.cache.blocks.iter_mut().enumerate() {
            if !self.dirty_blocks.contains_key(&index) {
                *block = self.device.get_block(index).filter(|_| !self.has_unsynced_truncation).cloned();
            }
        }
    }

    pub fn flip_bit(&mut self, offset: u64, bit_index: u8) {
        assert!(offset < self.cache.length, "offset {offset} is not below length {}", self.cache.length);
        let (index, offset) = (offset as usize / BLOCK_SIZE, offset as usize % BLOCK_SIZE);
        self.cache.get_bytes_mut(index)[offset] ^= 1 << bit_index;
        self.device.get_bytes_mut(index)[offset] ^= 1 << bit_index;
        for version in self.dirty_blocks.get_mut(&index).into_iter().flatten() {
            Arc::make_mut(version)[offset] ^= 1 << bit_index;
        }
    }

    fn write_back_sectors(&mut self, writeback: Writeback, random: &mut SmallRng) {
        let dirty_blocks = std::mem::take(&mut self.dirty_blocks);
        let sector_count = dirty_blocks.len() * (BLOCK_SIZE / SECTOR_SIZE);
        if sector_count == 0 {
            return;
        }
        // One pattern for the whole file: independent choices alone would almost never keep all
        // sectors, all but one, or a prefix.
        let (keep_probability, damage_probability, prefix_sector_count) = match writeback {
            Writeback::Nothing => (0.0, 0.0, 0),
            Writeback::Everything => (1.0, 0.0, sector_count),
            Writeback::Random => match random.random_range(0..7) {
                0 => (0.0, 0.0, 0),
                1 => (1.0, 0.0, sector_count),
                2 => (1.0, 0.0, random.random_range(0..sector_count)),
                3 => (0.5, 0.0, sector_count),
                4 => (1.0 - 1.0 / sector_count as f64, 0.0, sector_count),
                5 => (1.0, 1.0 / sector_count as f64, sector_count),
                _ => (0.7, 0.3, sector_count),
            },
        };
        let sectors = dirty_blocks.iter().flat_map(|(index, versions)| {
            (0..BLOCK_SIZE).step_by(SECTOR_SIZE).map(move |start| (*index, versions, start))
        });
        for (index, versions, start) in sectors.take(prefix_sector_count) {
            if !random.random_bool(keep_probability) {
                continue;
            }
            let oldest_version = if keep_probability == 1.0 { versions.len() - 1 } else { 0 };
            let source =
                &versions[random.random_range(oldest_version..versions.len())][start..][..SECTOR_SIZE];
            let sector = &mut self.device.get_bytes_mut(index)[start..][..SECTOR_SIZE];
            if !random.random_bool(damage_probability) {
                sector.copy_from_slice(source);
            } else if random.random() {
                let torn_length = random.random_range(1..SECTOR_SIZE);
                sector[..torn_length].copy_from_slice(&source[..torn_length]);
            } else {
                random.fill(sector);
            }
        }
    }

    pub fn lose_power(&mut self, writeback: Writeback, random: &mut SmallRng) {
        if self.has_unsynced_truncation && !writeback.choose_to_keep(random) {
            // New data goes to newly allocated blocks, so the old contents are intact.
            self.has_unsynced_truncation = false;
            self.dirty_blocks.clear();
        } else {
            self.apply_truncation();
            self.write_back_sectors(writeback, random);
            let (old_length, new_length) = (self.device.length, self.cache.length);
            let length = if old_length == new_length || writeback.choose_to_keep(random) {
                new_length
            } else if writeback.choose_to_keep(random) {
                random.random_range(old_length..=new_length)
            } else {
                old_length
            };
            self.device.set_length(length);
        }
        self.cache = self.device.clone();
        self.free_blocks_past_end();
    }

    fn free_blocks_past_end(&mut self) {
        self.is_block_allocated.truncate(self.cache.length.div_ceil(BLOCK_SIZE as u64) as usize);
        self.allocated_block_count = self.is_block_allocated.iter().map(|&flag| u64::from(flag)).sum();
    }
}
