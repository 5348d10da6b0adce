//! Damaged files and a full disk.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use xalog_index::{IndexError, IndexOptions, IndexState};
use xalog_platform::{
    file_system::ReadMode,
    simulated_disk::{Fault, IoKind, SimulatedDisk},
};

use crate::support::*;

const TABLE_PATH: &str = "/index/00000001.table";

fn get_options() -> IndexOptions {
    IndexOptions { block_size: 20, ..get_small_options() }
}

/// The first table has two partitions.
fn create_tables(first_version: u64, run_count: u64) -> (SimulatedDisk, IndexState) {
    let (disk, index) = create_index(&get_options());
    for _ in 0..run_count {
        (0..70).for_each(|number| index.insert(create_key(number), create_location(first_version + number)));
        flush_memtable(&index);
    }
    (disk, index.pin_state().get_state())
}

fn assert_damaged<T>(result: Result<T, IndexError>) {
    match result.map(drop) {
        Err(IndexError::Damaged { path, .. }) => assert_eq!(path.to_str(), Some(TABLE_PATH)),
        result => panic!("expected damage, got {result:?}"),
    }
}

#[test]
fn flipped_bit_in_any_byte_is_reported_and_never_returned() {
    let (disk, state) = create_tables(0, 4);
    let first_state = create_tables(0, 1).1;
    for offset in 0..disk.read_file(TABLE_PATH).len() as u64 {
        let disk = disk.fork(offset);
        disk.flip_bit(TABLE_PATH, offset, offset as u8 % 8);
        disk.lose_power();
        assert_damaged(try_open_index(&disk, &get_options(), &state).unwrap().compact(&|_, _| false));
        let index = try_open_index(&disk, &get_options(), &first_state).unwrap();
        assert_damaged(scan_all(&index));
        assert_damaged((0..70).try_for_each(|number| {
            index
                .get(&create_key(number), ReadMode::Blocking)
                .map(|entry| assert_eq!(entry, Some(create_location(number))))
        }));
    }
}

#[test]
fn missing_short_foreign_or_unreadable_table_is_damage() {
    let (disk, state) = create_tables(0, 1);
    let read_key =
        || try_open_index(&disk, &get_options(), &state).unwrap().get(&create_key(0), ReadMode::Blocking);
    // A read is repeated once.
    (0..2).for_each(|_| disk.schedule_fault(Fault::fail_next(IoKind::Read, "")));
    assert_damaged(read_key());
    assert_eq!(read_key().unwrap(), Some(create_location(0)));

    let (bytes, foreign_bytes) = (disk.read_file(TABLE_PATH), create_tables(1, 1).0.read_file(TABLE_PATH));
    assert_eq!(bytes.len(), foreign_bytes.len());
    let foreign_block = [&foreign_bytes[..30], &bytes[30..]].concat();
    for contents in [&[], &bytes[..bytes.len() - 1], &foreign_bytes, &foreign_block] {
        disk.write_file(TABLE_PATH, contents);
        assert_damaged(read_key());
    }
    disk.delete_file(TABLE_PATH);
    assert_damaged(read_key());
    assert_eq!(
        try_open_index(&disk, &get_options(), &state).unwrap().get_statistics().damaged_table_count,
        1
    );
}

#[test]
fn open_deletes_unlisted_tables_and_no_other_file() {
    let (disk, _) = create_tables(0, 2);
    for name in ["checkpoint", "1.table", "00000001.table.old"] {
        disk.write_file(format!("{DIRECTORY}/{name}"), b"");
    }
    try_open_index(&disk, &get_options(), &IndexState::default()).unwrap();
    assert_eq!(disk.list_files(DIRECTORY).len(), 3);
    assert!(!disk.list_files(DIRECTORY).contains(&TABLE_PATH.into()));
}

#[test]
fn mutated_state_never_causes_a_panic() {
    let (disk, state) = create_tables(0, 4);
    let mut random = SmallRng::seed_from_u64(1);
    let mut opened_count = 0;
    for seed in 0..3000 {
        let mut bytes = postcard::to_stdvec(&state).unwrap();
        let offset = random.random_range(0..bytes.len());
        bytes[offset] = [0, 1, 2, random.random()][random.random_range(0..4)];
        let Ok(state) = postcard::from_bytes(&bytes) else { continue };
        let Ok(index) = try_open_index(&disk.fork(seed), &get_options(), &state) else { continue };
        opened_count += 1;
        let _ = (index.get(&create_key(5), ReadMode::Blocking), scan_all(&index), index.get_statistics());
        assert!((0..100).any(|_| !matches!(index.compact(&|_, _| false), Ok(true))));
    }
    assert!(opened_count > 500);
}

#[test]
fn full_disk_loses_nothing_and_leaves_no_partial_file() {
    let (disk, index) = create_index(&get_small_options());
    for run in 0..4 {
        insert_entries(&index, (0..3000).map(|number| number * 4 + run), create_location);
        index.freeze();
    }
    let expected = scan_all(&index).unwrap();
    let mut failure_counts = [0, 0];
    disk.set_capacity(0);
    let mut capacity = 0;
    loop {
        let (error, step) = match index.flush(&|_, _| false).map(|()| index.compact(&|_, _| false)) {
            Ok(Ok(true)) => continue,
            Ok(Ok(false)) => break,
            Err(error) => (error, 0),
            Ok(Err(error)) => (error, 1),
        };
        failure_counts[step] += 1;
        assert!(
            matches!(error, IndexError::Io { source, .. } if source.kind() == std::io::ErrorKind::StorageFull)
        );
        index.delete_obsolete_tables().unwrap();
        assert_eq!(disk.list_files(DIRECTORY).len(), index.get_statistics().table_count);
        assert_eq!(scan_all(&index).unwrap(), expected);
        capacity += 8192;
        disk.set_capacity(capacity);
    }
    assert!(failure_counts[0] > 0 && failure_counts[1] > 0);
    disk.lose_power();
    let index = try_open_index(&disk, &get_small_options(), &index.pin_state().get_state()).unwrap();
    assert_eq!(scan_all(&index).unwrap(), expected);
}

#[test]
fn failed_deletion_is_retried() {
    let (disk, state) = create_tables(0, 4);
    let index = try_open_index(&disk, &get_options(), &state).unwrap();
    while index.compact(&|_, _| false).unwrap() {}
    disk.schedule_fault(Fault::fail_next(IoKind::Remove, ""));
    assert!(matches!(index.delete_obsolete_tables(), Err(IndexError::Io { .. })));
    index.delete_obsolete_tables().unwrap();
    assert_eq!(disk.list_files(DIRECTORY).len(), 1);
}
