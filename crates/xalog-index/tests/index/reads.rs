//! What reads cost, and when they block.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use xalog_index::{
    Direction::{Ascending, Descending},
    IndexError, IndexOptions, Key,
};
use xalog_platform::{
    file_system::ReadMode::{Blocking, CachedOnly},
    simulated_disk::IoKind,
};

use crate::support::*;

#[test]
fn open_reads_nothing_and_a_cold_lookup_reads_three_blocks() {
    let options = get_small_options();
    let (disk, index) = create_index(&options);
    insert_entries(&index, (0..20_000).map(|number| number * 2), create_location);
    flush_memtable(&index);
    let read_count = disk.get_operation_count(Some(IoKind::Read));
    let index = try_open_index(&disk, &options, &index.pin_state().get_state()).unwrap();
    assert!(matches!(index.get(&create_key(500), CachedOnly), Err(IndexError::WouldBlock)));
    assert_eq!(index.get(&create_key(40_000), CachedOnly).unwrap(), None);
    assert_eq!(disk.get_operation_count(Some(IoKind::Read)), read_count);

    assert_eq!(index.get(&create_key(500), Blocking).unwrap(), Some(create_location(500)));
    assert_eq!(index.get(&create_key(500), CachedOnly).unwrap(), Some(create_location(500)));
    assert_eq!(disk.get_operation_count(Some(IoKind::Read)), read_count + 3);
}

#[test]
fn filters_exclude_99_percent_of_absent_keys() {
    let (_, index) = create_index(&IndexOptions { cache_size: 0, ..IndexOptions::default() });
    // Unlike `get`, a search from this generation on makes no seek for an empty range.
    let generation = index.get_generation();
    insert_entries(&index, (0..20_000).map(|number| number * 2), create_location);
    flush_memtable(&index);
    let read_count = index.get_statistics().block_read_count;
    for number in 0..10_000 {
        assert_eq!(index.get_since(&create_key(number * 2 + 1), generation, Blocking).unwrap(), None);
    }
    // Without a cache, each lookup reads the root and a partition.
    assert!(index.get_statistics().block_read_count - read_count - 20_000 < 100);
}

#[test]
fn ascending_absent_keys_need_no_read_until_a_flush_adds_one_of_them() {
    let (_, index) = create_index(&IndexOptions { cache_size: 0, ..get_small_options() });
    for numbers in [[0, 90_000], [1, 50_000]] {
        insert_entries(&index, numbers.into_iter(), create_location);
        flush_memtable(&index);
    }
    let count_reads = |numbers: std::ops::Range<u64>| {
        let read_count = index.get_statistics().block_read_count;
        numbers.for_each(|number| assert_eq!(index.get(&create_key(number), Blocking).unwrap(), None));
        index.get_statistics().block_read_count - read_count
    };
    assert!(count_reads(1000..2000) > 0);
    assert_eq!(count_reads(2000..50_000), 0);
    for number in [1, 50_000] {
        assert_eq!(index.get(&create_key(number), Blocking).unwrap(), Some(create_location(number)));
    }

    insert_entries(&index, 3000..3001, create_location);
    for advance in [|_: &_| {}, xalog_index::Index::freeze, flush_memtable, flush_and_compact] {
        advance(&index);
        count_reads(2000..3000);
        assert_eq!(index.get(&create_key(3000), Blocking).unwrap(), Some(create_location(3000)));
    }
}

#[test]
fn get_since_reads_no_older_run() {
    let (_, index) = create_index(&IndexOptions { cache_size: 0, ..get_small_options() });
    insert_entries(&index, 0..100, create_outcome);
    flush_memtable(&index);
    let (generation, read_count) = (index.get_generation(), index.get_statistics().block_read_count);
    assert_eq!(index.get_since(&create_key(5), generation, Blocking).unwrap(), None);
    assert_eq!(index.get_statistics().block_read_count, read_count);
}

#[test]
fn replace_fails_after_a_newer_tombstone_was_dropped() {
    let (_, index) = create_index(&get_small_options());
    insert_entries(&index, 0..1, create_location);
    flush_memtable(&index);
    let generation = index.get_generation();
    insert_entries(&index, 0..1, create_tombstone);
    flush_and_compact(&index);
    assert_eq!(index.get_statistics().entry_count, 0);
    assert!(
        !index.replace_if_equal(&create_key(0), create_location(0), create_location(9), generation).unwrap()
    );
    assert_eq!(index.get(&create_key(0), Blocking).unwrap(), None);
}

#[test]
fn repeated_scans_skip_a_deleted_range_until_a_key_is_inserted_into_it() {
    // The second queue has a stalled first entry.
    for first_deleted_number in [0, 1] {
        let (_, index) = create_index(&get_small_options());
        insert_entries(&index, 0..10_001, create_location);
        flush_memtable(&index);
        insert_entries(&index, first_deleted_number..10_000, create_tombstone);
        let scan_last_version = |mode| {
            let page = index.scan(&[], END_KEY, first_deleted_number as usize + 1, mode)?;
            Ok::<_, IndexError>(page.entries.last().unwrap().1.version)
        };
        assert!(matches!(scan_last_version(CachedOnly), Err(IndexError::WouldBlock)));
        for mode in [Blocking, Blocking, CachedOnly] {
            assert_eq!(scan_last_version(mode).unwrap(), 10_000);
        }
        assert!(index.scan(&create_key(1), &create_key(10_000), 1, CachedOnly).unwrap().max_version >= 9999);
        insert_entries(&index, 7000..7001, create_location);
        assert_eq!(scan_last_version(CachedOnly).unwrap(), 7000);
    }
}

#[test]
fn scan_is_exact_while_a_large_memtable_is_partly_sorted() {
    let (_, index) = create_index(&get_small_options());
    insert_entries(&index, (0..30_000).map(|number| number * 7919 % 30_000), create_location);
    for (start, limit) in [(29_990, 20), (5, 1), (100, 300), (0, 30_000), (77, 77)] {
        let page = index.scan(&create_key(start), END_KEY, limit as usize, CachedOnly).unwrap();
        assert!(page.entries.iter().map(|(_, entry)| entry.version).eq(start..(start + limit).min(30_000)));
    }
}

#[test]
fn a_scan_stays_current_until_an_insert_into_the_range_that_it_covered() {
    let (_, index) = create_index(&get_small_options());
    insert_entries(&index, (0..100).step_by(4), create_location);
    flush_memtable(&index);
    insert_entries(&index, (2..100).step_by(4), create_location);
    for (number, is_current) in [(9, true), (19, true), (11, false), (12, false), (14, false), (10, false)] {
        let page = index.scan(&create_key(10), END_KEY, 5, Blocking).unwrap();
        index.insert(create_key(number), create_location(1000 + number));
        assert_eq!(index.is_scan_current(&page.witness), is_current, "key {number}");
    }
}

#[test]
fn a_descending_scan_reads_as_many_blocks_as_an_ascending_one() {
    let (_, index) =
        create_index(&IndexOptions { cache_size: 0, table_size: 1 << 20, ..IndexOptions::default() });
    for parity in [0, 1] {
        insert_entries(&index, (parity..200_000).step_by(2), create_location);
        flush_memtable(&index);
    }
    for numbers in [0..200_000, 70_001..70_021] {
        let [ascending_count, descending_count] = [Ascending, Descending].map(|direction| {
            let read_count = index.get_statistics().block_read_count;
            let (start, end) = match direction {
                Ascending => (create_key(numbers.start), END_KEY.into()),
                Descending => (create_key(0), create_key(numbers.end)),
            };
            let page =
                index.scan_in_direction(&start, &end, direction, numbers.clone().count(), Blocking).unwrap();
            let versions = page.entries.iter().map(|(_, entry)| entry.version);
            assert!(versions.eq(direction.orient_items(numbers.clone())));
            index.get_statistics().block_read_count - read_count
        });
        // Each run reads one entry beyond the last row.
        assert!(descending_count <= ascending_count + 2, "{descending_count} and {ascending_count} reads");
    }
}

/// A `CachedOnly` scan fails if it passes more than 4,096 tombstones one by one.
#[test]
fn queues_and_stacks_skip_their_tombstones_in_each_direction() {
    for push_direction in [Ascending, Descending] {
        for pop_direction in [Ascending, Descending] {
            let (_, index) = create_index(&get_small_options());
            let scan_first_entry =
                || index.scan_in_direction(&[], END_KEY, pop_direction, 1, CachedOnly).unwrap().entries.pop();
            for numbers in Vec::from_iter(push_direction.orient_items(0..6000)).chunks(3) {
                insert_entries(&index, numbers.iter().copied(), create_location);
                let lowest_number = numbers[0].min(numbers[2]);
                for number in pop_direction.orient_items(lowest_number..lowest_number + 3) {
                    assert_eq!(scan_first_entry(), Some((create_key(number), create_location(number))));
                    index.insert(create_key(number), create_tombstone(number));
                }
                assert_eq!(scan_first_entry(), None);
            }
        }
    }
}

/// Returns the block reads of a branch's new XID, and of its two rows, beside 30 million random XIDs' outcomes and
/// 19 million rows in the default cache. All three are divided by `divisor`.
fn count_reads_per_branch(divisor: u64) -> (f64, f64) {
    let (outcome_count, row_count, flush_interval) =
        (30_000_000 / divisor, 19_000_000 / divisor, 200_000 / divisor);
    let cache_size = IndexOptions::default().cache_size / divisor as usize;
    let (_, index) =
        create_index(&IndexOptions { cache_size, has_fixed_shares: true, ..IndexOptions::default() });
    let mut random = SmallRng::seed_from_u64(1);
    let generate_xid = |random: &mut SmallRng| Key::from_parts(&[b"\x02", &random.random::<[u8; 32]>()]);
    for number in 0..outcome_count {
        index.insert(generate_xid(&mut random), create_outcome(number));
        insert_entries(&index, (number < row_count).then_some(number).into_iter(), create_location);
        if number % flush_interval == 0 {
            flush_and_compact(&index);
        }
    }
    let count_reads = |key: &Key, is_present: bool| {
        let read_count = index.get_statistics().block_read_count;
        assert_eq!(
            index.get(key, CachedOnly).or_else(|_| index.get(key, Blocking)).unwrap().is_some(),
            is_present
        );
        (index.get_statistics().block_read_count - read_count) as f64
    };
    let branch_count = 10 * flush_interval;
    let mut run_branches = || {
        let (mut xid_read_count, mut row_read_count) = (0.0, 0.0);
        for number in 0..branch_count {
            let xid = generate_xid(&mut random);
            xid_read_count += count_reads(&xid, false);
            for _ in 0..2 {
                row_read_count += count_reads(&create_key(random.random_range(0..row_count)), true);
            }
            index.insert(xid, create_outcome(number));
            // Not divided, because the seeks for empty ranges cost the same after every flush.
            if number % 200_000 == 0 {
                flush_and_compact(&index);
            }
        }
        (xid_read_count / branch_count as f64, row_read_count / branch_count as f64)
    };
    // Fills the cache.
    run_branches();
    run_branches()
}

#[test]
fn reads_of_cold_rows_do_not_evict_the_filters_of_random_xids() {
    let (xid_read_count, row_read_count) = count_reads_per_branch(100);
    assert!(xid_read_count < 0.1 && row_read_count < 2.5, "{xid_read_count} and {row_read_count} reads");
}

#[test]
#[ignore = "takes minutes and 4 GB of memory"]
fn full_scale_reads_beside_thirty_million_random_xids() {
    let (xid_read_count, row_read_count) = count_reads_per_branch(1);
    println!("a branch reads {xid_read_count:.3} blocks for its XID and {row_read_count:.3} for its rows");
    assert!(xid_read_count < 0.1);
}
