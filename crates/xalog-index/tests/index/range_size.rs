//! The error and the cost of a range's estimate.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use xalog_index::{Entry, Index, IndexOptions, Value};
use xalog_platform::{file_system::ReadMode, simulated_disk::IoKind};

use crate::support::*;

const KEY_COUNT: u64 = 600_000;

/// Returns the rows and the bytes.
fn count_rows(index: &Index, start: &[u8], end: &[u8]) -> [u64; 2] {
    let entries = index.scan(start, end, usize::MAX, ReadMode::Blocking).unwrap().entries;
    let get_length =
        |entry: &Entry| if let Value::Location { length, .. } = entry.value { length } else { 0 };
    [
        entries.len() as u64,
        entries.iter().map(|(key, entry)| key.len() as u64 + u64::from(get_length(entry))).sum(),
    ]
}

/// The first tenth has values 100 times as long. Skewed overwrites, a deleted range and deletes of every other row follow
/// in newer runs and in both kinds of memtable.
fn load_uneven_rows(index: &Index) {
    let (mut random, mut version) = (SmallRng::seed_from_u64(1), 0);
    let skewed_numbers =
        Vec::from_iter((0..150_000).map(|_| (random.random::<f64>().powi(3) * KEY_COUNT as f64) as u64));
    let mut put_rows = |numbers: &mut dyn Iterator<Item = u64>| {
        for number in numbers {
            version += 1;
            let length = random.random_range(0..if number < KEY_COUNT / 10 { 20_000 } else { 200 });
            index.insert(
                create_key(number),
                Entry { version, value: Value::Location { segment: 1, offset: 8, length } },
            );
        }
    };
    put_rows(&mut (0..KEY_COUNT));
    flush_memtable(index);
    put_rows(&mut skewed_numbers.iter().copied());
    flush_memtable(index);
    insert_entries(index, (100_000..200_000).chain((300_000..400_000).step_by(2)), create_tombstone);
    flush_memtable(index);
    put_rows(&mut (550_000..620_000));
    index.freeze();
    put_rows(&mut (600_000..630_000));
    insert_entries(index, 500_000..560_000, create_tombstone);
}

#[test]
fn an_estimate_of_uneven_rows_is_within_5_percent_and_a_small_range_is_exact() {
    let (disk, index) = create_index(&IndexOptions { table_size: 1 << 20, ..IndexOptions::default() });
    load_uneven_rows(&index);
    for (start, end, is_exact) in [
        (0, 700_000, false),
        (50_000, 350_000, false),
        (250_000, 610_000, false),
        (99_000, 101_000, true),
        (150_000, 151_000, true),
        (590_000, 640_000, true),
        (5, 5, true),
    ] {
        let (start, end) = (create_key(start), create_key(end));
        let read_count = disk.get_operation_count(Some(IoKind::Read));
        let size = index.estimate_range(&start, &end).unwrap();
        let read_count = disk.get_operation_count(Some(IoKind::Read)) - read_count;
        let expected = count_rows(&index, &start, &end);
        println!("{size:?} for {expected:?}, with {read_count} reads");
        assert!(size.is_exact == is_exact && read_count < 1500);
        for (actual, expected) in [size.row_count, size.byte_count].into_iter().zip(expected) {
            assert!(actual.abs_diff(expected) <= if is_exact { 0 } else { expected / 20 });
        }
    }
}

#[test]
fn a_limited_scan_end_advances_and_bounds_the_tombstones() {
    let (_disk, index) = create_index(&get_small_options());
    insert_entries(&index, 0..50_000, create_location);
    flush_memtable(&index);
    insert_entries(&index, 0..50_000, create_tombstone);
    flush_memtable(&index);
    let (mut start, end, mut step_count) = (create_key(0), create_key(50_000), 0);
    while start < end {
        let next_start = index.limit_scan_end(&start, &end);
        assert!(start < next_start && next_start <= end);
        (start, step_count) = (next_start, step_count + 1);
    }
    assert!(step_count > 10, "{step_count}");
}
