//! Writes memtable shards in key order.
//!
//! It is a most-significant-digit sort whose digits skip the bytes that all keys of a group share. So
//! comparisons read no key, and most keys are sorted by their first digit.

use smallvec::SmallVec;
use xalog_platform::prefetch::prefetch_for_read;

use crate::{
    Entry, IndexError,
    key::{compare_keys, get_key_space},
    memtable::{SHARD_COUNT, Shard, get_typical_record},
    padded_key::{PaddedKey, WINDOW_SIZE, Window, load_window},
    table::writer::RunWriter,
    tuning::{MAX_SMALL_GROUP_SIZE, SORT_PREFETCH_DISTANCE},
};

const DIGIT_SIZE: usize = 10;
const DIGIT_SHIFT: u32 = 48;

const _: () = assert!(SHARD_COUNT <= 1 << 16);

/// From the highest bits down: a digit, a shard's index (16) and a record's offset (32).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Item(u128);

#[derive(Clone, Copy)]
struct Records<'a>(&'a [Shard]);

impl<'a> Records<'a> {
    #[inline]
    fn locate_record(self, item: Item) -> (&'a Shard, usize) {
        (&self.0[usize::from((item.0 >> 32) as u16)], item.0 as u32 as usize)
    }

    #[inline]
    fn get_key(self, item: Item) -> &'a [u8] {
        let (shard, offset) = self.locate_record(item);
        shard.get_key(offset)
    }

    /// Returns the window of the key from `depth` on, and the key's length.
    #[inline]
    fn get_window(self, item: Item, depth: usize) -> (Window, usize) {
        let (shard, offset) = self.locate_record(item);
        let (bytes, length) = shard.get_bytes_from_key(offset);
        let start = depth.min(length);
        (load_window(&bytes[start..], length - start), length)
    }

    #[inline]
    fn prefetch_later_item(self, items: &[Item], index: usize) {
        if let Some((shard, offset)) =
            items.get(index + SORT_PREFETCH_DISTANCE).map(|item| self.locate_record(*item))
        {
            prefetch_for_read(get_typical_record(shard.get_record(offset)));
        }
    }

    /// Sorts `group`, whose keys are equal before `depth` if they are padded with zeros, by one digit.
    /// Returns the depth that ties continue at, or `None` if the order is final.
    fn sort_by_digit(self, group: &mut [Item], mut depth: usize) -> Option<usize> {
        if group.len() <= MAX_SMALL_GROUP_SIZE {
            group.sort_unstable_by(|left, right| compare_keys(self.get_key(*left), self.get_key(*right)));
            return None;
        }
        let positions = loop {
            let (first_window, mut max_length) = self.get_window(group[0], depth);
            let mut differences = Window::default();
            for (index, item) in group.iter().enumerate() {
                self.prefetch_later_item(group, index);
                let (window, length) = self.get_window(*item, depth);
                differences =
                    std::array::from_fn(|index| differences[index] | (window[index] ^ first_window[index]));
                max_length = max_length.max(length);
            }
            let positions: SmallVec<[usize; DIGIT_SIZE]> =
                (0..WINDOW_SIZE).filter(|index| differences[*index] != 0).take(DIGIT_SIZE).collect();
            if !positions.is_empty() {
                break positions;
            }
            depth += WINDOW_SIZE;
            if depth >= max_length {
                // The keys differ only in their trailing zeros.
                group.sort_unstable_by_key(|item| self.get_key(*item).len());
                return None;
            }
        };
        // Repeating the last position changes no order, and gives the loop below a constant length.
        let positions: [usize; DIGIT_SIZE] =
            std::array::from_fn(|index| positions[index.min(positions.len() - 1)]);
        for index in 0..group.len() {
            self.prefetch_later_item(group, index);
            let (window, _) = self.get_window(group[index], depth);
            let digit = positions
                .iter()
                .fold(0, |digit, position| digit << 8 | u128::from(window[position % WINDOW_SIZE]));
            group[index].0 = digit << DIGIT_SHIFT | group[index].0 & ((1 << DIGIT_SHIFT) - 1);
        }
        group.sort_unstable();
        Some(depth + positions[DIGIT_SIZE - 1] + 1)
    }

    fn sort_items(self, items: &mut [Item]) {
        let mut groups = vec![(items, 0)];
        while let Some((group, depth)) = groups.pop() {
            let Some(depth) = self.sort_by_digit(group, depth) else { continue };
            let ties = group.chunk_by_mut(|left, right| left.0 >> DIGIT_SHIFT == right.0 >> DIGIT_SHIFT);
            groups.extend(ties.filter(|ties| ties.len() > 1).map(|ties| (ties, depth)));
        }
    }
}

/// Adds the entries of `shards` for which `keep` is true to `writer`. Keys must be distinct.
pub(crate) fn write_sorted_entries(
    shards: &[Shard],
    mut keep: impl FnMut(&[u8], &Entry) -> bool,
    writer: &mut RunWriter<'_>,
) -> Result<(), IndexError> {
    // Keys of different spaces share no bytes, which would fill the first digit.
    let mut key_spaces = vec![Vec::new(); 256];
    for (shard_index, shard) in shards.iter().enumerate() {
        shard.prefetch_records();
        for offset in shard.list_offsets(None) {
            let key = shard.get_key(offset);
            if keep(key, &shard.get_entry(offset)) {
                key_spaces[usize::from(get_key_space(key))].push(Item((shard_index << 32 | offset) as u128));
            }
        }
    }
    let (records, mut key) = (Records(shards), PaddedKey::default());
    for mut items in key_spaces {
        records.sort_items(&mut items);
        for (index, item) in items.iter().enumerate() {
            records.prefetch_later_item(&items, index);
            let (shard, offset) = records.locate_record(*item);
            let (bytes, length) = shard.get_bytes_from_key(offset);
            key.set_bytes(bytes, length);
            writer.add(&key, &shard.get_entry(offset))?;
        }
    }
    Ok(())
}
