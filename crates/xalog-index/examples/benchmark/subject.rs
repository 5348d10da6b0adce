//! The index under test.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use xalog_index::{Direction, Entry, Index, IndexOptions, Value};
use xalog_platform::file_system::{OsFileSystem, ReadMode};

/// Outcomes with an earlier time are obsolete.
pub static RELEASE_TIME: AtomicU32 = AtomicU32::new(0);

fn is_obsolete(_key: &[u8], entry: &Entry) -> bool {
    matches!(entry.value, Value::Outcome { time, .. } if time < RELEASE_TIME.load(Ordering::Relaxed))
}

pub struct Subject {
    index: Index,
    state_path: PathBuf,
}

impl Subject {
    pub fn open(directory: &Path, options: IndexOptions) -> Self {
        let state_path = directory.join("checkpoint");
        let state =
            fs::read(&state_path).map(|bytes| postcard::from_bytes(&bytes).unwrap()).unwrap_or_default();
        Self { index: Index::open(Arc::new(OsFileSystem), directory, options, state).unwrap(), state_path }
    }

    pub fn insert(&self, key: &[u8], entry: Entry) {
        self.index.insert(key.into(), entry);
    }

    pub fn get(&self, key: &[u8]) -> Option<Entry> {
        self.index.get(key, ReadMode::Blocking).unwrap()
    }

    pub fn count_range(&self, start: &[u8], end: &[u8], direction: Direction, limit: usize) -> usize {
        self.index.scan_in_direction(start, end, direction, limit, ReadMode::Blocking).unwrap().entries.len()
    }

    /// Makes every earlier insert survive a restart.
    pub fn write_checkpoint(&self) {
        self.index.freeze();
        self.index.flush(&is_obsolete).unwrap();
        let pin = self.index.pin_state();
        let bytes = postcard::to_stdvec(&pin.get_state()).unwrap();
        xalog_log::metadata_file::replace(&OsFileSystem, &self.state_path, &bytes).unwrap();
        self.index.delete_obsolete_tables().unwrap();
    }

    pub fn compact(&self) -> bool {
        self.index.compact(&is_obsolete).unwrap()
    }

    pub fn is_compaction_behind(&self) -> bool {
        self.index.is_compaction_behind()
    }
}
