use std::{collections::BTreeMap, path::Path};

use xalog_index::{Entry, Index, IndexError, IndexOptions, IndexState, Key, Value};
use xalog_platform::{file_system::ReadMode, simulated_disk::SimulatedDisk};

pub const DIRECTORY: &str = "/index";
pub const END_KEY: &[u8] = &[0xff; 64];

pub type Model = BTreeMap<Key, Entry>;

pub fn try_open_index(
    disk: &SimulatedDisk,
    options: &IndexOptions,
    state: &IndexState,
) -> Result<Index, IndexError> {
    let state = postcard::from_bytes(&postcard::to_stdvec(state).unwrap()).unwrap();
    Index::open(disk.get_file_system(), Path::new(DIRECTORY), options.clone(), state)
}

pub fn create_location(version: u64) -> Entry {
    let value =
        Value::Location { segment: version / 7, offset: version as u32 * 13, length: version as u32 % 999 };
    Entry { version, value }
}

pub fn create_tombstone(version: u64) -> Entry {
    Entry { version, value: Value::Tombstone }
}

pub fn create_outcome(version: u64) -> Entry {
    Entry {
        version,
        value: Value::Outcome {
            kind: version as u8,
            time: !version as u32,
            owner_number: (version % 3 * 200) as u32,
        },
    }
}

pub fn is_live(entry: &Entry) -> bool {
    entry.value != Value::Tombstone
}

pub fn scan_all(index: &Index) -> Result<Model, IndexError> {
    Ok(index.scan(&[], END_KEY, usize::MAX, ReadMode::Blocking)?.entries.into_iter().collect())
}

pub fn get_small_options() -> IndexOptions {
    IndexOptions { cache_size: 1 << 20, table_size: 16 << 10, block_size: 256, ..IndexOptions::default() }
}

pub fn create_index(options: &IndexOptions) -> (SimulatedDisk, Index) {
    let disk = SimulatedDisk::new(1);
    let index = try_open_index(&disk, options, &IndexState::default()).unwrap();
    (disk, index)
}

pub fn create_key(number: u64) -> Key {
    Key::from_parts(&[b"\x01row", &number.to_be_bytes()])
}

pub fn insert_entries(index: &Index, numbers: impl Iterator<Item = u64>, create_entry: fn(u64) -> Entry) {
    numbers.for_each(|number| index.insert(create_key(number), create_entry(number)));
}

pub fn flush_memtable(index: &Index) {
    index.freeze();
    index.flush(&|_, _| false).unwrap();
}

pub fn flush_and_compact(index: &Index) {
    flush_memtable(index);
    while index.compact(&|_, _| false).unwrap() {}
    index.delete_obsolete_tables().unwrap();
}
