//! A binary of its own, because the seed belongs to the process.

use std::collections::HashSet;

use xalog_index::{hash_key, set_hash_seed};

/// XXH3 multiplies the next 8 bytes of a key by the difference between its first 8 and these.
const DEFAULT_SECRET_PREFIX: [u8; 8] = [0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe];

#[test]
fn keys_that_are_crafted_to_collide_have_distinct_hashes_under_a_seed() {
    let create_key = |index: u64| [DEFAULT_SECRET_PREFIX, index.to_le_bytes(), [0; 8], [0; 8]].concat();
    let count_hashes = || (0..10_000).map(|index| hash_key(&create_key(index))).collect::<HashSet<_>>().len();
    assert_eq!(count_hashes(), 1);
    set_hash_seed(0x9e37_79b9_7f4a_7c15);
    assert_eq!(count_hashes(), 10_000);
}
