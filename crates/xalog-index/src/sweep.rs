//! Reads a whole key space sequentially, past the block cache.

use crate::{
    Entry, Index, IndexError, PinnedState,
    merge::{Merge, Precedence},
};

/// Yields the newest entry of each key, in key order. Tombstones are included.
pub struct Sweep<'a>(Merge<'a>);

impl Sweep<'_> {
    #[inline]
    pub fn read_next(&mut self) -> Result<Option<Entry>, IndexError> {
        if self.0.get_current().is_none() {
            return Ok(None);
        }
        let entry = self.0.decode_entry()?;
        self.0.advance().map(|()| Some(entry))
    }
}

/// Overwritten entries and tombstones are included.
#[derive(Clone, Copy)]
pub struct KeySpaceSize {
    pub entry_count: u64,
    pub disk_bytes: u64,
}

impl Index {
    /// Reads only the tables of `pin`, which must come from this index, so it sees no later insert.
    pub fn start_sweep<'a>(&'a self, pin: &'a PinnedState, key_space: u8) -> Result<Sweep<'a>, IndexError> {
        let runs = pin.trees.get(&key_space).into_iter().flat_map(|tree| &tree.runs);
        Merge::new(&self.storage, runs.map(|run| &*run.tables), Precedence::FirstRun).map(Sweep)
    }

    /// What a sweep of `key_space` would read now.
    pub fn measure_key_space(&self, key_space: u8) -> KeySpaceSize {
        let snapshot = self.snapshot.load();
        let runs = snapshot.trees.get(&key_space).into_iter().flat_map(|tree| &tree.runs);
        let files = runs.flat_map(|run| run.tables.iter()).map(|table| &table.file.metadata);
        KeySpaceSize {
            entry_count: files.clone().map(|file| u64::from(file.entry_count)).sum(),
            disk_bytes: files.map(|file| file.get_size()).sum(),
        }
    }
}
