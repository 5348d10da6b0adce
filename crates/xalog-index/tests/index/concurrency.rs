//! Real threads, with flushes and two compactions running behind them.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    thread,
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use xalog_index::{Direction, Entry, Index, IndexOptions, Replacement, Value};
use xalog_platform::file_system::ReadMode::Blocking;

use crate::support::*;

type Task<'a> = &'a (dyn Fn(&Index, &mut SmallRng) + Sync);

/// Runs `main_task` once. Meanwhile, each of `repeated_tasks` runs in a loop on two threads.
fn run_concurrently(cache_size: usize, main_task: Task, repeated_tasks: &[Task]) {
    let (_, index) = create_index(&IndexOptions { cache_size, table_size: 1000, ..get_small_options() });
    let checkpoint: Task = &|index, _| {
        flush_memtable(index);
        index.delete_obsolete_tables().unwrap();
    };
    let compact: Task = &|index, _| while index.compact(&|_, _| false).unwrap() {};
    let (index, is_finished) = (&index, &AtomicBool::new(false));
    thread::scope(|scope| {
        for (seed, task) in
            [repeated_tasks, &[checkpoint, compact]].concat().repeat(2).into_iter().enumerate()
        {
            scope.spawn(move || {
                let mut random = SmallRng::seed_from_u64(seed as u64);
                while !is_finished.load(SeqCst) {
                    task(index, &mut random);
                    thread::yield_now();
                }
            });
        }
        let result = scope.spawn(|| main_task(index, &mut SmallRng::seed_from_u64(99))).join();
        is_finished.store(true, SeqCst);
        result.unwrap();
    });
}

#[test]
fn reads_and_replacements_never_miss_or_undo_an_insert() {
    const KEY_COUNT: usize = 50;
    for cache_size in [2000, 1 << 20] {
        // Odd versions are deletions.
        let started: Vec<AtomicU64> = (0..KEY_COUNT).map(|_| 1.into()).collect();
        let completed: Vec<AtomicU64> = (0..KEY_COUNT).map(|_| 1.into()).collect();
        let check_read = |index: &Index, number: usize| {
            let oldest_version = completed[number].load(SeqCst);
            let entry = index.get(&create_key(number as u64), Blocking).unwrap().filter(is_live);
            let mut versions = oldest_version..=started[number].load(SeqCst);
            match entry {
                Some(entry) => assert!(versions.contains(&entry.version), "{entry:?} is not in {versions:?}"),
                None => {
                    assert!(versions.any(|version| version % 2 == 1), "version {oldest_version} is missing")
                }
            }
            entry
        };
        let write: Task = &|index, random| {
            for count in 0..40_000 {
                let number = random.random_range(0..KEY_COUNT);
                check_read(index, number);
                let step = random.random_range(1..3);
                let version = started[number].fetch_add(step, SeqCst) + step;
                index.insert(
                    create_key(number as u64),
                    [create_location, create_tombstone][version as usize % 2](version),
                );
                completed[number].store(version, SeqCst);
                if count % 100 == 0 {
                    flush_and_compact(index);
                }
            }
        };
        let relocate: Task = &|index, random| {
            let generation = index.get_generation();
            let numbers = random.random_range(0..KEY_COUNT)..KEY_COUNT;
            let rows: Vec<_> = numbers
                .filter_map(|number| Some((create_key(number as u64), check_read(index, number)?)))
                .collect();
            let value = Value::Location { segment: random.random(), offset: 0, length: 0 };
            let replacements: Vec<_> = rows
                .iter()
                .map(|(key, entry)| Replacement { key, expected: *entry, new: Entry { value, ..*entry } })
                .collect();
            index.replace_all_if_equal(&replacements, generation).unwrap();
        };
        run_concurrently(cache_size, write, &[relocate]);
    }
}

#[test]
fn replacements_of_one_key_are_atomic() {
    let success_count = AtomicU64::new(0);
    let key = create_key(0);
    let increment: Task = &|index, _| {
        let generation = index.get_generation();
        if let Some(entry) = index.get(&key, Blocking).unwrap()
            && index.replace_if_equal(&key, entry, create_location(entry.version + 1), generation).unwrap()
        {
            success_count.fetch_add(1, SeqCst);
        }
    };
    let check: Task = &|index, random| {
        index.insert(key.clone(), create_location(0));
        for _ in 0..50_000 {
            increment(index, random);
            let expected_minimum = success_count.load(SeqCst);
            assert!(index.get(&key, Blocking).unwrap().unwrap().version >= expected_minimum);
        }
    };
    run_concurrently(1 << 20, check, &[increment]);
}

#[test]
fn scans_see_each_completed_insert_into_a_deleted_range() {
    check_inserts_into_a_deleted_range(Direction::Ascending);
    check_inserts_into_a_deleted_range(Direction::Descending);
}

fn check_inserts_into_a_deleted_range(direction: Direction) {
    const KEY_COUNT: u64 = 300;
    let scan_head = |index: &Index| {
        index
            .scan_in_direction(&[], END_KEY, direction, 1, Blocking)
            .unwrap()
            .entries
            .pop()
            .map(|(key, _)| key)
    };
    let check: Task = &|index, random| {
        for _ in 0..100 {
            insert_entries(index, 0..KEY_COUNT, create_location);
            insert_entries(index, 0..KEY_COUNT, create_tombstone);
            for _ in 0..10 {
                for _ in 0..random.random_range(0..3) {
                    assert_eq!(scan_head(index), None);
                }
                let number = random.random_range(0..KEY_COUNT);
                insert_entries(index, number..number + 1, create_location);
                for _ in 0..3 {
                    assert_eq!(scan_head(index), Some(create_key(number)));
                }
                insert_entries(index, number..number + 1, create_tombstone);
            }
        }
    };
    run_concurrently(1 << 20, check, &[&|index, _| drop(scan_head(index))]);
}

/// A freeze takes the insert out of the active memtable, which is all that the check reads.
#[test]
fn an_outdated_scan_is_not_current_at_any_moment_of_a_freeze() {
    let check: Task = &|index, _| {
        for number in 0..200 {
            let page = index.scan(&create_key(number), END_KEY, 1, Blocking).unwrap();
            let generation = index.get_generation();
            insert_entries(index, number..number + 1, create_location);
            while index.get_generation() == generation {
                assert!(!index.is_scan_current(&page.witness), "the insert of key {number} was missed");
            }
        }
    };
    run_concurrently(1 << 20, check, &[]);
}
