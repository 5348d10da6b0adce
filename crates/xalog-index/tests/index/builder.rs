use std::{
    path::Path,
    sync::atomic::{AtomicUsize, Ordering},
};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use xalog_index::{Entry, IndexBuilder, IndexError, IndexState, Key, SortOptions};
use xalog_platform::{
    file_system::ReadMode,
    parallel::run_jobs,
    simulated_disk::{Fault, IoKind, SimulatedDisk},
};

use crate::support::*;

const THREAD_COUNT: usize = 3;

fn create_builder(disk: &SimulatedDisk, memory_limit: usize, group_prefix_length: usize) -> IndexBuilder {
    let options = SortOptions {
        memory_limit: THREAD_COUNT * memory_limit,
        thread_count: THREAD_COUNT,
        group_prefix_length,
    };
    IndexBuilder::new(disk.get_file_system(), Path::new(DIRECTORY), get_small_options(), options).unwrap()
}

fn add_entries(builder: &IndexBuilder, entries: Vec<(Key, Entry)>) {
    let mut buffers: [_; THREAD_COUNT] = std::array::from_fn(|_| builder.create_buffer());
    run_jobs(&mut buffers, entries, |buffer, (key, entry)| buffer.add_entry(&key, entry)).unwrap();
    buffers.iter_mut().for_each(|buffer| buffer.spill_entries().unwrap());
}

/// Also returns the entries that each thread visited.
fn finish_builder(builder: &IndexBuilder, keep: fn(&Entry) -> bool) -> (IndexState, Vec<Vec<(Key, Entry)>>) {
    let mut visited = vec![Vec::new(); THREAD_COUNT];
    let state = builder.finish(
        &mut visited,
        || Ok::<(), IndexError>(()),
        |visited, key, entry| {
            visited.push((Key::from(key), *entry));
            Ok(keep(entry))
        },
    );
    assert!(visited.iter().all(|entries| entries.is_sorted_by_key(|(key, _)| key)));
    (state.unwrap(), visited)
}

#[test]
fn keys_with_one_group_prefix_go_to_one_thread() {
    let builder = create_builder(&SimulatedDisk::new(1), 2000, 2);
    let create_entry = |number: u64| {
        (Key::from(&[0, (number / 250) as u8, (number % 250) as u8][..]), create_location(number))
    };
    add_entries(&builder, (0..10_000).map(create_entry).collect());
    let (job_count, previous) = (AtomicUsize::new(0), &mut [(0, None)]);
    let start_job = || {
        job_count.fetch_add(1, Ordering::Relaxed);
        Ok::<_, IndexError>(())
    };
    let result = builder.finish(previous, start_job, |previous, key, _| {
        let current = (job_count.load(Ordering::Relaxed), Some(key[1]));
        assert!(current.0 == previous.0 || current.1 != previous.1, "a job starts at {key:?}");
        *previous = current;
        Ok(false)
    });
    assert!(result.is_ok() && job_count.into_inner() >= THREAD_COUNT);
}

#[test]
fn highest_version_wins_in_any_order_and_with_any_memory_limit() {
    for (seed, memory_limit) in [2000, 50_000, 1 << 30].into_iter().enumerate() {
        let mut random = SmallRng::seed_from_u64(seed as u64);
        let mut entries: Vec<_> = (0..10_000)
            .map(|version| {
                let key = Key::from_parts(&[
                    &[random.random_range(0..3)],
                    &create_key(random.random_range(0..1500)),
                ]);
                (key, [create_location, create_outcome, create_tombstone][random.random_range(0..3)](version))
            })
            .collect();
        let mut winners: Model = entries.iter().cloned().collect();
        winners.retain(|_, entry| is_live(entry));
        entries.shuffle(&mut random);

        let disk = SimulatedDisk::new(seed as u64);
        let builder = create_builder(&disk, memory_limit, usize::MAX);
        add_entries(&builder, entries);
        let (state, visited) = finish_builder(&builder, |entry| entry.version % 5 != 0);
        assert_eq!((visited.concat().len(), &Model::from_iter(visited.concat())), (winners.len(), &winners));
        assert_eq!(disk.list_files(DIRECTORY).len(), state.list_file_names().len());

        disk.lose_power();
        winners.retain(|_, entry| entry.version % 5 != 0);
        assert_eq!(scan_all(&try_open_index(&disk, &get_small_options(), &state).unwrap()).unwrap(), winners);
    }
}

/// Sorts and merges pad keys with zeros to multiples of 32 bytes, and end a run with a key of ones.
#[test]
fn keys_that_differ_late_or_only_in_padding_keep_their_order() {
    for (seed, memory_limit) in [20_000, 200_000, 1 << 30].into_iter().enumerate() {
        let mut random = SmallRng::seed_from_u64(seed as u64);
        let disk = SimulatedDisk::new(1);
        let mut entries = Vec::new();
        for version in 0..10_000 {
            let mut bytes = vec![[0, 0xff][random.random_range(0..2)]; random.random_range(0..100)];
            for _ in 0..random.random_range(0..3).min(bytes.len()) {
                let index = random.random_range(0..bytes.len());
                bytes[index] = random.random_range(0..3);
            }
            entries.push((bytes[..].into(), create_location(version)));
        }
        let builder = create_builder(&disk, memory_limit, usize::MAX);
        add_entries(&builder, entries.clone());
        let index =
            try_open_index(&disk, &get_small_options(), &finish_builder(&builder, |_| true).0).unwrap();
        let actual = index.scan(&[], &[0xff; 101], usize::MAX, ReadMode::Blocking).unwrap().entries;
        assert!(actual.into_iter().eq(Model::from_iter(entries)), "memory_limit {memory_limit}");
    }
}

#[test]
fn builder_deletes_old_tables_and_no_other_file() {
    let (disk, index) = create_index(&get_small_options());
    insert_entries(&index, 0..100, create_location);
    flush_memtable(&index);
    disk.write_file("/index/checkpoint", b"state");
    let (state, _) = finish_builder(&create_builder(&disk, 1000, usize::MAX), |_| true);
    assert!(state.list_file_names().is_empty());
    assert_eq!(disk.list_files(DIRECTORY), [Path::new("/index/checkpoint")]);
}

#[test]
fn failed_spill_loses_no_entry() {
    let disk = SimulatedDisk::new(1);
    let builder = create_builder(&disk, 2000, usize::MAX);
    let mut buffer = builder.create_buffer();
    disk.schedule_fault(Fault::fail_next(IoKind::Write, ""));
    let errors: Vec<_> = (0..200)
        .filter_map(|number| buffer.add_entry(&create_key(number), create_location(number)).err())
        .collect();
    assert!(matches!(errors[..], [IndexError::Io { .. }]));
    buffer.spill_entries().unwrap();
    let (state, _) = finish_builder(&builder, |_| true);
    assert_eq!(scan_all(&try_open_index(&disk, &get_small_options(), &state).unwrap()).unwrap().len(), 200);
}
