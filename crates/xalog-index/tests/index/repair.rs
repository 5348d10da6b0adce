//! The replacement of damaged tables in an index that is in use.

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use xalog_index::{Entry, Index, IndexError, IndexOptions, Value};
use xalog_platform::file_system::ReadMode;

use crate::support::*;

const TABLE_PATH: &str = "/index/00000001.table";

fn create_source(model: &Model) -> Index {
    let (_, source) = create_index(&get_small_options());
    model.iter().for_each(|(key, entry)| source.insert(key.clone(), *entry));
    flush_memtable(&source);
    source
}

fn compact_around_damage(index: &Index) {
    assert!((0..10_000).any(|_| matches!(index.compact(&|_, _| false), Ok(false))));
    assert!(!index.is_compaction_behind());
}

#[test]
fn reads_are_right_or_refused_during_a_repair_and_right_after_it() {
    const KEY_COUNT: u64 = 1500;
    let mut refusal_count = 0;
    for seed in 0..40 {
        let options = IndexOptions { table_size: 4 << 10, block_size: 64, ..get_small_options() };
        let ((disk, index), mut model) = (create_index(&options), Model::new());
        let (mut random, mut version) = (SmallRng::seed_from_u64(seed), 0);
        let mut add_runs = |model: &mut Model, run_count| {
            for _ in 0..run_count {
                for _ in 0..random.random_range(1..300) {
                    version += 1;
                    let entry = if random.random_bool(0.15) {
                        create_tombstone(version)
                    } else {
                        create_location(version)
                    };
                    let key = create_key(random.random_range(0..KEY_COUNT));
                    index.insert(key.clone(), entry);
                    model.insert(key, entry);
                }
                flush_memtable(&index);
                // One step only, so that merges are in progress.
                let _ = index.compact(&|_, _| false);
            }
            model.retain(|_, entry| is_live(entry));
        };
        let count_refusals = |model: &Model| {
            let is_refused = |key: &xalog_index::Key| {
                index
                    .get(key, ReadMode::Blocking)
                    .map(|entry| assert_eq!(entry.filter(is_live).as_ref(), model.get(key)))
                    .is_err()
            };
            (0..KEY_COUNT).map(create_key).filter(is_refused).count()
        };
        add_runs(&mut model, 5 + seed % 20);
        let mut random = SmallRng::seed_from_u64(seed);
        for table in index.list_tables().choose_multiple(&mut random, 3) {
            disk.flip_bit(
                format!("{DIRECTORY}/{}", table.file_name),
                random.random_range(0..table.length),
                0,
            );
            let _ = index.verify_table(table.number);
        }
        refusal_count += count_refusals(&model);
        let plan = index.plan_repair().unwrap();
        add_runs(&mut model, 3);
        let source = create_source(&model);
        add_runs(&mut model, seed % 30);
        compact_around_damage(&index);
        count_refusals(&model);

        index.repair_tables(&plan, &source, 0).unwrap();
        assert_eq!((count_refusals(&model), index.get_statistics().damaged_table_count), (0, 0));
        flush_and_compact(&index);
        disk.lose_power();
        let index = try_open_index(&disk, &options, &index.pin_state().get_state()).unwrap();
        assert_eq!(scan_all(&index).unwrap(), model, "seed {seed}");
    }
    // Some reads met the damage, and most did not.
    assert!((1..30_000).contains(&refusal_count), "{refusal_count} of 60,000 reads were refused");
}

#[test]
fn a_key_that_is_deleted_during_a_repair_stays_deleted() {
    let (disk, index) = create_index(&get_small_options());
    insert_entries(&index, (0..500).map(|number| 2 * number), create_location);
    flush_memtable(&index);
    let mut model =
        Model::from_iter((0..500).map(|number| (create_key(2 * number), create_location(2 * number))));
    disk.flip_bit(TABLE_PATH, 0, 0);
    // This caches the table's filter, which excludes key 1.
    assert!(index.get(&create_key(0), ReadMode::Blocking).is_err());
    assert_eq!(index.get(&create_key(200), ReadMode::Blocking).unwrap(), Some(create_location(200)));
    let plan = index.plan_repair().unwrap();
    index.insert(create_key(1), create_location(1));
    model.insert(create_key(1), create_location(1));
    let source = create_source(&model);
    for _ in 0..4 {
        index.insert(create_key(1), create_tombstone(2));
        flush_memtable(&index);
    }
    compact_around_damage(&index);
    assert_eq!(index.get_statistics().run_count, 2);
    index.repair_tables(&plan, &source, 0).unwrap();
    model.remove(&create_key(1));
    assert_eq!(scan_all(&index).unwrap(), model);
}

#[test]
fn a_cached_row_follows_the_repaired_table_to_another_copy_of_its_value() {
    let (disk, index) = create_index(&get_small_options());
    index.insert(create_key(1), create_location(1));
    flush_memtable(&index);
    index.get(&create_key(1), ReadMode::Blocking).unwrap();
    disk.delete_file(TABLE_PATH);
    assert!(index.verify_table(1).is_err());
    let copy = Entry { version: 1, value: Value::Location { segment: 9, offset: 9, length: 1 } };
    let source = create_source(&[(create_key(1), copy)].into());
    index.repair_tables(&index.plan_repair().unwrap(), &source, 0).unwrap();
    assert_eq!(index.get(&create_key(1), ReadMode::Blocking).unwrap(), Some(copy));
}

#[test]
fn only_an_intact_copy_restores_a_table() {
    let (disk, index) = create_index(&get_small_options());
    insert_entries(&index, 0..100, create_location);
    flush_memtable(&index);
    let bytes = disk.read_file(TABLE_PATH);
    disk.flip_bit(TABLE_PATH, 500, 0);
    assert!(scan_all(&index).is_err());
    for copy in [&disk.read_file(TABLE_PATH), &bytes[1..], &[]] {
        assert!(matches!(index.restore_table(1, copy), Err(IndexError::Damaged { .. })));
    }
    assert_eq!(disk.list_files(DIRECTORY).len(), 1);
    index.restore_table(1, &bytes).unwrap();
    disk.lose_power();
    let index = try_open_index(&disk, &get_small_options(), &index.pin_state().get_state()).unwrap();
    assert_eq!(scan_all(&index).unwrap().len(), 100);
}
