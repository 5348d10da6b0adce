use std::path::Path;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use xalog_index::{IndexBuilder, IndexError, IndexState, Key};
use xalog_platform::simulated_disk::{Fault, IoKind, SimulatedDisk};

use crate::support::*;

fn create_builder(disk: &SimulatedDisk, memory_limit: usize) -> IndexBuilder {
    IndexBuilder::new(disk.get_file_system(), Path::new(DIRECTORY), get_small_options(), memory_limit)
        .unwrap()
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
        let mut builder = create_builder(&disk, memory_limit);
        entries.into_iter().for_each(|(key, entry)| builder.add(key, entry).unwrap());
        let mut visited = Vec::new();
        let state = builder.finish(&mut |key, entry| {
            visited.push((Key::from(key), *entry));
            entry.version % 5 != 0
        });
        let state = state.unwrap();
        assert_eq!(visited, winners.clone().into_iter().collect::<Vec<_>>());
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
        let (mut builder, mut expected) = (create_builder(&disk, memory_limit), Model::new());
        for version in 0..10_000 {
            let mut bytes = vec![[0, 0xff][random.random_range(0..2)]; random.random_range(0..100)];
            for _ in 0..random.random_range(0..3).min(bytes.len()) {
                let index = random.random_range(0..bytes.len());
                bytes[index] = random.random_range(0..3);
            }
            builder.add(bytes[..].into(), create_location(version)).unwrap();
            expected.insert(bytes[..].into(), create_location(version));
        }
        let mut actual = Vec::new();
        let mut add_entry = |key: &[u8], entry: &_| {
            actual.push((Key::from(key), *entry));
            true
        };
        builder.finish(&mut add_entry).unwrap();
        assert!(actual.into_iter().eq(expected), "memory_limit {memory_limit}");
    }
}

#[test]
fn builder_deletes_old_tables_and_no_other_file() {
    let (disk, index) = create_index(&get_small_options());
    insert_entries(&index, 0..100, create_location);
    flush_memtable(&index);
    disk.write_file("/index/checkpoint", b"state");
    let state: IndexState = create_builder(&disk, 1000).finish(&mut |_, _| true).unwrap();
    assert!(state.list_file_names().is_empty());
    assert_eq!(disk.list_files(DIRECTORY), [Path::new("/index/checkpoint")]);
}

#[test]
fn failed_spill_loses_no_entry() {
    let disk = SimulatedDisk::new(1);
    let mut builder = create_builder(&disk, 2000);
    disk.schedule_fault(Fault::fail_next(IoKind::Write, ""));
    let errors: Vec<_> = (0..200)
        .filter_map(|number| builder.add(create_key(number), create_location(number)).err())
        .collect();
    assert!(matches!(errors[..], [IndexError::Io { .. }]));
    let state = builder.finish(&mut |_, _| true).unwrap();
    assert_eq!(scan_all(&try_open_index(&disk, &get_small_options(), &state).unwrap()).unwrap().len(), 200);
}
