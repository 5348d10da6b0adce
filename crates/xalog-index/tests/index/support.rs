use std::{collections::BTreeMap, path::Path};

use xalog_index::{Entry, Index, IndexError, IndexOptions, IndexState, Key, Value};
use xalog_log::{file_system::ReadMode, simulated_disk::SimulatedDisk};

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
    Entry { version, value: Value::Outcome { kind: version as u8, time: !version as u32 } }
}

pub fn is_live(entry: &Entry) -> bool {
    entry.value != Value::Tombstone
}

pub fn scan_all(index: &Index) -> Result<Model, IndexError> {
    Ok(index.scan(&[], END_KEY, usize::MAX, ReadMode::Blocking)?.entries.into_iter().collect())
}
