//! A timeline's ID has the time of its start, because clients and decision logs keep only IDs.
//!
//! Below [`MIN_RANDOM_ID`], an ID has 36 bits of time, the first byte of the store's ID, and 18 random bits. That byte
//! separates stores that are restored together, and excludes all but 1 in 256 of the random IDs of release 0.3.0.

use super::MIN_RANDOM_ID;
use crate::manifest::StoreId;

/// 2026-01-01. The range ends in 2060.
const EPOCH_UNIX_MS: i64 = 1_767_225_600_000;
const TICK_MS: i64 = 16;
const RANDOM_BIT_COUNT: u32 = 18;
const TIME_SHIFT: u32 = RANDOM_BIT_COUNT + u8::BITS;

/// Returns `None` if `unix_time_ms` is out of range.
pub fn encode_id(store_id: StoreId, unix_time_ms: i64, random: u64) -> Option<u64> {
    let tick_count = u64::try_from(unix_time_ms.checked_sub(EPOCH_UNIX_MS)?.div_euclid(TICK_MS)).ok()?;
    let low_bits = u64::from(store_id.0[0]) << RANDOM_BIT_COUNT | random >> (u64::BITS - RANDOM_BIT_COUNT);
    (tick_count < MIN_RANDOM_ID >> TIME_SHIFT).then_some(MIN_RANDOM_ID | tick_count << TIME_SHIFT | low_bits)
}

/// Returns the Unix time in milliseconds, rounded down to [`TICK_MS`].
pub fn decode_time(store_id: StoreId, id: u64) -> Option<i64> {
    let is_dated = id / MIN_RANDOM_ID == 1 && (id >> RANDOM_BIT_COUNT) as u8 == store_id.0[0];
    is_dated.then_some(EPOCH_UNIX_MS + ((id % MIN_RANDOM_ID) >> TIME_SHIFT) as i64 * TICK_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_has_its_time_only_in_the_range_and_for_its_store() {
        let (store_id, end_unix_ms) = (StoreId([7; 16]), EPOCH_UNIX_MS + (TICK_MS << 36));
        for unix_time_ms in [EPOCH_UNIX_MS, EPOCH_UNIX_MS + 1000 * TICK_MS, end_unix_ms - TICK_MS] {
            let id = encode_id(store_id, unix_time_ms + TICK_MS - 1, u64::MAX).unwrap();
            assert!((MIN_RANDOM_ID..=i64::MAX as u64).contains(&id));
            assert_eq!(decode_time(store_id, id), Some(unix_time_ms));
            assert_eq!(decode_time(StoreId([8; 16]), id), None);
        }
        for unix_time_ms in [i64::MIN, 0, EPOCH_UNIX_MS - 1, end_unix_ms, i64::MAX] {
            assert_eq!(encode_id(store_id, unix_time_ms, 0), None);
        }
    }
}
