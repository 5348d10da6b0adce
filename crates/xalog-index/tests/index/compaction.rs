//! Space, write amplification and scheduling.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use xalog_index::{Entry, Index, IndexOptions};
use xalog_platform::simulated_disk::IoKind;

use crate::support::*;

/// Flushes `run_count` runs whose keys interleave, without compacting them.
fn add_overlapping_runs(index: &Index, run_count: u64, entry_count: u64, create_entry: fn(u64) -> Entry) {
    for run in 0..run_count {
        insert_entries(index, (0..entry_count).map(|number| number * run_count + run), create_entry);
        flush_memtable(index);
    }
}

#[test]
fn ascending_keys_are_written_once() {
    let (_, index) = create_index(&get_small_options());
    for batch in 0..100 {
        insert_entries(&index, batch * 500..(batch + 1) * 500, create_location);
        flush_and_compact(&index);
    }
    let statistics = index.get_statistics();
    assert_eq!(statistics.written_bytes, statistics.disk_bytes);
    assert!(statistics.run_count <= 8, "{statistics:?}");
}

#[test]
fn run_count_and_write_amplification_are_logarithmic() {
    let (_, index) = create_index(&get_small_options());
    for batch in 0..512 {
        insert_entries(&index, (0..100).map(|number| number * 512 + batch), create_location);
        flush_and_compact(&index);
        assert!(index.get_statistics().run_count <= 11);
    }
    let statistics = index.get_statistics();
    assert!(statistics.written_bytes < 7 * statistics.disk_bytes, "{statistics:?}");
}

#[test]
fn overwritten_entries_return_their_space() {
    let (_, index) = create_index(&get_small_options());
    for batch in 0..200 {
        insert_entries(&index, (0..500).map(|number| number * 20 + batch % 20), create_location);
        flush_and_compact(&index);
        assert!(index.get_statistics().entry_count <= 20_000);
    }
}

#[test]
fn ascending_inserts_and_deletes_return_their_space() {
    for static_count in [0, 20_000] {
        let (disk, index) = create_index(&get_small_options());
        insert_entries(&index, (0..static_count).map(|number| number * 1000 + 999), create_location);
        let list_keys = |batch: u64| batch * 1000..batch * 1000 + 500;
        for batch in 0..200 {
            insert_entries(&index, list_keys(batch + 3), create_location);
            insert_entries(&index, list_keys(batch), create_tombstone);
            flush_and_compact(&index);
            assert!(index.get_statistics().entry_count <= 2 * (static_count + 2000));
        }
        insert_entries(&index, (200..203).flat_map(list_keys), create_tombstone);
        insert_entries(&index, (0..static_count).map(|number| number * 1000 + 999), create_tombstone);
        flush_and_compact(&index);
        assert_eq!(disk.list_files(DIRECTORY).len(), 0);
    }
}

#[test]
fn outcomes_that_become_obsolete_return_their_space_without_an_insert() {
    let (disk, index) = create_index(&get_small_options());
    for batch in 0..40 {
        insert_entries(&index, batch * 1000..(batch + 1) * 1000, create_outcome);
        flush_and_compact(&index);
    }
    for released_count in [10_000, 39_000, 40_000] {
        // Each idle call samples only a few tables.
        for _ in 0..10 {
            while index.compact(&|_, entry| entry.version < released_count).unwrap() {}
        }
        let entry_count = index.get_statistics().entry_count;
        assert!((40_000 - released_count..=(40_000 - released_count) * 3 / 2).contains(&entry_count));
    }
    index.delete_obsolete_tables().unwrap();
    assert_eq!(disk.list_files(DIRECTORY).len(), 0);
}

#[test]
fn large_merge_needs_a_few_tables_of_extra_space_and_resumes_after_a_restart() {
    let options = get_small_options();
    let (disk, mut index) = create_index(&options);
    add_overlapping_runs(&index, 4, 20_000, create_location);
    let (initial_bytes, expected) = (index.get_statistics().disk_bytes, scan_all(&index).unwrap());
    let mut written_bytes = 0;
    loop {
        let state = index.pin_state().get_state();
        disk.lose_power();
        index = try_open_index(&disk, &options, &state).unwrap();
        if !index.compact(&|_, _| false).unwrap() {
            break;
        }
        let statistics = index.get_statistics();
        assert!(statistics.written_bytes < 2 * options.table_size);
        assert!(statistics.disk_bytes + statistics.obsolete_bytes < initial_bytes + 6 * options.table_size);
        written_bytes += statistics.written_bytes;
    }
    assert_eq!((index.get_statistics().run_count, index.get_statistics().disk_bytes), (1, written_bytes));
    assert_eq!(scan_all(&index).unwrap(), expected);
}

#[test]
fn small_merge_overtakes_a_large_one() {
    let (_, index) = create_index(&get_small_options());
    add_overlapping_runs(&index, 4, 20_000, create_location);
    assert!(index.compact(&|_, _| false).unwrap());
    add_overlapping_runs(&index, 30, 10, create_location);
    assert!(index.is_compaction_behind());
    assert!(index.compact(&|_, _| false).unwrap());
    assert_eq!(index.get_statistics().run_count, 1 + 1 + 4);
    assert!(!index.is_compaction_behind());
}

#[test]
fn stop_ends_a_running_step_and_removes_its_file() {
    let (disk, index) = create_index(&get_small_options());
    add_overlapping_runs(&index, 4, 100, create_outcome);
    let (files, call_count) = (disk.list_files(DIRECTORY), AtomicU64::new(0));
    let has_worked = index.compact(&|_, _| {
        if call_count.fetch_add(1, Relaxed) == 50 {
            index.stop();
        }
        false
    });
    assert!(!has_worked.unwrap());
    assert_eq!((call_count.into_inner(), disk.list_files(DIRECTORY)), (51, files));
    assert_eq!(scan_all(&index).unwrap().len(), 400);
}

#[test]
fn small_writes_give_the_same_files() {
    let [(large_write_count, expected_files), (small_write_count, files)] = [false, true].map(|is_enabled| {
        let (disk, index) = create_index(&IndexOptions::default());
        index.set_small_writes(is_enabled);
        add_overlapping_runs(&index, 1, 100_000, create_location);
        disk.lose_power();
        let files: Vec<_> = disk.list_files(DIRECTORY).iter().map(|path| disk.read_file(path)).collect();
        (disk.get_operation_count(Some(IoKind::Write)), files)
    });
    assert!(files == expected_files);
    assert!(small_write_count > 2 * large_write_count, "{small_write_count} and {large_write_count}");
}
