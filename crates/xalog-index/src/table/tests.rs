//! Checksums keep damaged bytes from the decoders, so these tests call the decoders directly.

use std::path::Path;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use xalog_platform::simulated_disk::SimulatedDisk;

use super::{writer::RunWriter, *};
use crate::{IndexOptions, Value, padded_key::PaddedKey};

fn create_key(number: u64) -> PaddedKey {
    let (mut key, bytes) = (PaddedKey::default(), format!("key/{number:05}").into_bytes());
    key.set_bytes(&bytes, bytes.len());
    key
}

fn write_table() -> (Storage, Table, Vec<u8>) {
    let disk = SimulatedDisk::new(1);
    let options = IndexOptions { block_size: 500, ..IndexOptions::default() };
    let storage = Storage::new(disk.get_file_system(), Path::new("/index"), options);
    storage.list_tables().unwrap();
    let mut writer = RunWriter::new(&storage);
    for version in 0..3000 {
        let location = Value::Location { segment: version, offset: 7, length: 300 };
        let value = [Value::Tombstone, Value::Outcome { kind: 1, time: 2, owner_number: 0 }, location]
            [version as usize % 3];
        writer.add(&create_key(version), &Entry { version, value }).unwrap();
    }
    let table = writer.finish().unwrap().remove(0);
    let bytes = disk.read_file(storage.get_path(1));
    (storage, table, bytes)
}

/// If this fails, existing tables are unreadable: change the format versions in `ROOT_MAGIC` and
/// `IndexState`. The root's checksum covers the whole file, including the filters' hash function.
#[test]
fn table_format_is_unchanged() {
    let root = write_table().1.file.metadata.root;
    assert_eq!((root.offset, root.checksum), (39_149, 1_919_312_056));
}

#[test]
fn decoders_accept_or_reject_mutated_blocks_without_a_panic() {
    let (storage, table, file_bytes) = write_table();
    let root = table.file.get_root(&storage, ReadMode::Blocking).unwrap();
    let partition = table.file.read_partition(&storage, root.fences.extents[0], ReadMode::Blocking).unwrap();
    let extents = [table.file.metadata.root, root.fences.extents[0], partition.fences.extents[0]];
    let mut random = SmallRng::seed_from_u64(1);
    let mut accepted_counts = [0; 3];
    for extent in extents.repeat(10_000) {
        let mut bytes = file_bytes[extent.offset as usize..][..extent.length as usize].to_vec();
        for _ in 0..random.random_range(1..6) {
            let offset = random.random_range(0..bytes.len());
            bytes[offset] = [0, 0xff, random.random()][random.random_range(0..3)];
        }
        if random.random_bool(0.1) {
            bytes.truncate(random.random_range(0..bytes.len()));
        }
        let key = create_key(random.random_range(0..60));
        if let Some(root) = Root::decode(bytes.clone()) {
            assert!(root.fences.find_child(&key) < root.fences.extents.len());
            accepted_counts[0] += 1;
        }
        if let Some(partition) = Partition::decode(bytes.clone()) {
            partition.filter.may_contain(FilterHash::from_key(&random.random::<[u8; 8]>()));
            assert!(partition.fences.find_child(&key) < partition.fences.extents.len());
            accepted_counts[1] += 1;
        }
        let (mut records, mut padded_key) =
            (0..block::get_records_length(&bytes).unwrap_or(0), PaddedKey::default());
        while let Some(entry) = block::read_padded_record(&bytes, records.clone(), &mut padded_key) {
            records.start = entry.end;
        }
        if let Some(block) = Block::decode(bytes) {
            let _ = block.get(&key);
            let (mut offset, mut previous_key) = (block.find_restart(&key), Vec::new());
            while let Ok(Some(_)) = block.read_next(&mut offset, &mut previous_key) {}
            accepted_counts[2] += 1;
        }
    }
    assert!(accepted_counts.iter().all(|count| *count > 1000), "{accepted_counts:?}");
}
