//! The index's key spaces. The first byte of an index key is its space.

use serde::{Deserialize, Serialize};
use xalog_index::{Direction, Key};

pub const ROW_SPACE: u8 = 0;
/// Heuristic decisions that are not forgotten, vote fences, stale marks and claims of XIDs. They are stored,
/// cleaned and rebuilt as rows are.
pub const HEURISTIC_SPACE: u8 = 1;
pub const OUTCOME_SPACE: u8 = 2;

pub fn to_row_key(user_key: &[u8]) -> Key {
    Key::from_parts(&[&[ROW_SPACE], user_key])
}

pub fn to_user_key(key: &[u8]) -> &[u8] {
    &key[1..]
}

/// The smallest key that is greater than `key`.
pub fn to_successor(key: &[u8]) -> Key {
    Direction::Ascending.get_bound_after(key)
}

/// Quotes a user's key for a message, with its unprintable bytes escaped.
pub fn describe_key(key: &[u8]) -> String {
    const MAX_DESCRIBED_LENGTH: usize = 128;
    let user_key = to_user_key(key);
    let suffix = if user_key.len() > MAX_DESCRIBED_LENGTH { "..." } else { "" };
    format!("\"{}\"{suffix}", user_key[..user_key.len().min(MAX_DESCRIBED_LENGTH)].escape_ascii())
}

/// The index keys in `[start, end)`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Key,
    pub end: Key,
}

impl KeyRange {
    /// An empty `end_key` means no upper bound.
    pub fn from_user_keys(start_key: &[u8], end_key: &[u8]) -> Self {
        let end = if end_key.is_empty() { Key::from(&[ROW_SPACE + 1][..]) } else { to_row_key(end_key) };
        Self { start: to_row_key(start_key), end }
    }

    pub fn from_bounds(first_bound: &Key, last_bound: &Key, direction: Direction) -> Self {
        let (start, end) = direction.orient_pair(first_bound, last_bound);
        Self { start: start.clone(), end: end.clone() }
    }

    /// The bounds at which a scan in `direction` starts and ends.
    pub fn get_bounds(&self, direction: Direction) -> (&Key, &Key) {
        direction.orient_pair(&self.start, &self.end)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        &*self.start <= key && key < &*self.end
    }
}
