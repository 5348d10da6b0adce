//! The order of a scan, and the operations that let one algorithm serve both orders.
//!
//! A scan moves from one *bound* to another. A bound is the start or end of a half-open range, so it
//! lies between two keys: immediately below the key that has the same bytes.

use std::cmp::Ordering;

use crate::{Key, key::compare_keys};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Ascending,
    Descending,
}

impl Direction {
    /// Converts `(lower, upper)` to `(first, last)`, and back.
    #[inline]
    pub fn orient_pair<T>(self, left: T, right: T) -> (T, T) {
        match self {
            Self::Ascending => (left, right),
            Self::Descending => (right, left),
        }
    }

    /// Yields the ascending `items` in this direction.
    #[inline]
    pub fn orient_items<T>(self, mut items: impl DoubleEndedIterator<Item = T>) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || self.take_next(&mut items))
    }

    /// Removes the first in this direction of the ascending `items`.
    #[inline]
    pub fn take_next<T>(self, items: &mut impl DoubleEndedIterator<Item = T>) -> Option<T> {
        match self {
            Self::Ascending => items.next(),
            Self::Descending => items.next_back(),
        }
    }

    /// Compares two keys, or two bounds. The one that a scan reaches first is less.
    #[inline]
    pub fn compare_keys(self, left: &[u8], right: &[u8]) -> Ordering {
        let (left, right) = self.orient_pair(left, right);
        compare_keys(left, right)
    }

    /// Whether a scan reaches `key` before `bound`.
    #[inline]
    pub fn is_before_bound(self, key: &[u8], bound: &[u8]) -> bool {
        compare_keys(key, bound).is_lt() == (self == Self::Ascending)
    }

    /// The bound at which a scan continues after `key`.
    pub fn get_bound_after(self, key: &[u8]) -> Key {
        match self {
            Self::Ascending => Key::from_parts(&[key, &[0]]),
            Self::Descending => key.into(),
        }
    }

    /// The bound from which a scan reaches `key` first.
    pub fn get_bound_before(self, key: &[u8]) -> Key {
        let (_, opposite) = self.orient_pair(Self::Ascending, Self::Descending);
        opposite.get_bound_after(key)
    }
}
