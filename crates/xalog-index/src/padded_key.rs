//! Keys whose first bytes have a fixed width, so that sorts and merges handle them without loops or calls.

use std::{cmp::Ordering, ops::Deref};

use crate::key::{compare_keys, get_common_prefix_length};

pub(crate) const WINDOW_SIZE: usize = 32;

/// The first bytes of a string, padded with zeros.
pub(crate) type Window = [u8; WINDOW_SIZE];

/// Returns a window whose first `length` bytes have all bits set.
#[inline]
fn get_mask(length: usize) -> &'static Window {
    const MASKS: [Window; 2] = [[0xff; WINDOW_SIZE], [0; WINDOW_SIZE]];
    MASKS.as_flattened()[WINDOW_SIZE - length.min(WINDOW_SIZE)..].first_chunk().expect("a window remains")
}

/// Returns the window of `bytes[..length]`. It is fastest if `bytes` is at least as long as a window.
#[inline]
pub(crate) fn load_window(bytes: &[u8], length: usize) -> Window {
    let mut window = bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut window = Window::default();
        window[..bytes.len()].copy_from_slice(bytes);
        window
    });
    window.iter_mut().zip(get_mask(length)).for_each(|(byte, mask)| *byte &= mask);
    window
}

#[inline]
fn split_window(window: &Window) -> [[u8; 16]; 2] {
    let halves = window.as_chunks().0;
    [halves[0], halves[1]]
}

#[derive(Clone, Default)]
pub(crate) struct PaddedKey {
    window: Window,
    length: usize,
    /// The whole key, if it is longer than the window.
    long_key: Vec<u8>,
}

impl Deref for PaddedKey {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.window.get(..self.length).unwrap_or(&self.long_key)
    }
}

impl From<&[u8]> for PaddedKey {
    fn from(bytes: &[u8]) -> Self {
        let mut key = Self::default();
        key.set_bytes(bytes, bytes.len());
        key
    }
}

impl PaddedKey {
    /// Sets the key to `bytes[..length]`; see [`load_window`].
    #[inline]
    pub fn set_bytes(&mut self, bytes: &[u8], length: usize) {
        (self.window, self.length) = (load_window(bytes, length), length);
        if length > WINDOW_SIZE {
            bytes[..length].clone_into(&mut self.long_key);
        }
    }

    #[inline]
    pub fn set_key(&mut self, other: &Self) {
        (self.window, self.length) = (other.window, other.length);
        if other.length > WINDOW_SIZE {
            self.long_key.clone_from(&other.long_key);
        }
    }

    /// Keeps `shared_length` bytes, and appends the `suffix_length` bytes of `bytes` at `suffix_offset`.
    #[inline]
    pub fn replace_suffix(
        &mut self,
        shared_length: usize,
        bytes: &[u8],
        suffix_offset: usize,
        suffix_length: usize,
    ) {
        let length = shared_length + suffix_length;
        // The window that has the suffix at the same index as the key does.
        let aligned = suffix_offset.checked_sub(shared_length).and_then(|start| bytes[start..].first_chunk());
        match aligned.filter(|_| length <= WINDOW_SIZE) {
            Some(aligned) => {
                let (aligned, shared_mask, key_mask): (&Window, _, _) =
                    (aligned, get_mask(shared_length), get_mask(length));
                self.window = std::array::from_fn(|index| {
                    self.window[index] & shared_mask[index]
                        | aligned[index] & !shared_mask[index] & key_mask[index]
                });
            }
            None => {
                if self.length <= WINDOW_SIZE {
                    self.window[..].clone_into(&mut self.long_key);
                }
                self.long_key.truncate(shared_length);
                self.long_key.extend_from_slice(&bytes[suffix_offset..][..suffix_length]);
                self.window = load_window(&self.long_key, length);
            }
        }
        self.length = length;
    }

    /// Whether the key is less than `other`, or `None` if their windows are equal. A merge cannot
    /// predict the result, so it is computed without a branch.
    #[inline]
    pub fn is_window_less(&self, other: &Self) -> Option<bool> {
        let [left, right] = [self, other].map(|key| split_window(&key.window).map(u128::from_be_bytes));
        let is_less = (left[0] < right[0]) | ((left[0] == right[0]) & (left[1] < right[1]));
        ((left[0] ^ right[0]) | (left[1] ^ right[1]) != 0).then_some(is_less)
    }

    #[inline]
    pub fn compare(&self, other: &Self) -> Ordering {
        match self.is_window_less(other) {
            Some(is_less) => {
                if is_less {
                    Ordering::Less
                } else {
                    Ordering::Greater
                }
            }
            None => compare_keys(self, other),
        }
    }

    #[inline]
    pub fn get_shared_length(&self, other: &Self) -> usize {
        let [left, right] = [self, other].map(|key| split_window(&key.window).map(u128::from_le_bytes));
        let [first, second] = [0, 1].map(|half| (left[half] ^ right[half]).trailing_zeros() as usize / 8);
        let length = first + second * (first / 16);
        if length == WINDOW_SIZE {
            return get_common_prefix_length(self, other);
        }
        length.min(self.length).min(other.length)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn padded_keys_behave_as_their_slices() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut key, mut expected) = (PaddedKey::default(), Vec::new());
        for _ in 0..100_000 {
            let (mut previous, expected_previous) = (PaddedKey::default(), expected.clone());
            previous.set_key(&key);
            let bytes: Vec<u8> =
                (0..random.random_range(0..80)).map(|_| [0, 0, 1, 255][random.random_range(0..4)]).collect();
            let offset = random.random_range(0..=bytes.len());
            let length = random.random_range(0..=bytes.len() - offset);
            let shared_length = random.random_range(0..=expected.len());
            if random.random_bool(0.1) {
                key.set_bytes(&bytes[offset..], length);
                expected.clear();
            } else {
                key.replace_suffix(shared_length, &bytes, offset, length);
                expected.truncate(shared_length);
            }
            expected.extend_from_slice(&bytes[offset..][..length]);
            assert_eq!(*key, *expected);
            assert_eq!(key.compare(&previous), expected.cmp(&expected_previous));
            let common_count = expected.iter().zip(&expected_previous).take_while(|(a, b)| a == b).count();
            assert_eq!(key.get_shared_length(&previous), common_count);
        }
    }
}
