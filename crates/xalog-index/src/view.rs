//! Views of the index at one instant, which later inserts, flushes and merges do not change.
//!
//! Tables and frozen memtables are immutable, and are shared. The active memtable is copied, because freezing it
//! would add a run for each view. Each shard is copied before its next change, so the instant itself copies nothing.

use std::sync::Arc;

use parking_lot::Mutex;
use xalog_platform::file_system::ReadMode;

use crate::{
    Entry, Generation, Index, IndexError,
    key::hash_key,
    key_order::KeyOrder,
    memtable::{FrozenMemtable, SHARD_COUNT, Shard},
    shard::ActiveShard,
    tree::IndexLayout,
};

/// The element of a [`PendingView`] that still lacks its copy of one shard.
pub(crate) struct PendingCopy {
    shards: Arc<Mutex<Vec<Shard>>>,
    shard_index: usize,
}

impl ActiveShard {
    /// Must precede every change of the memtable.
    #[inline]
    pub(crate) fn copy_for_views(&mut self) {
        while let Some(PendingCopy { shards, shard_index }) = self.caches.pending_copies.pop() {
            let copy = self.memtable.clone();
            shards.lock()[shard_index] = copy;
        }
    }
}

/// A view whose instant is fixed. [`Index::finish_view`] makes it readable.
pub struct PendingView {
    layout: Arc<IndexLayout>,
    shards: Arc<Mutex<Vec<Shard>>>,
}

/// Keeps its tables on disk, and its memtables in memory.
pub struct IndexView(pub(crate) IndexLayout);

impl Index {
    /// Performs no I/O, and takes a time that is independent of the index's size.
    pub fn start_view(&self) -> PendingView {
        let copies = Arc::new(Mutex::new(Vec::from_iter((0..SHARD_COUNT).map(|_| Shard::default()))));
        let mut shards: Vec<_> = (0..SHARD_COUNT).map(|index| self.lock_shard_at(index)).collect();
        for (shard_index, shard) in shards.iter_mut().enumerate() {
            shard.caches.pending_copies.push(PendingCopy { shards: copies.clone(), shard_index });
        }
        PendingView { layout: self.layout.load_full(), shards: copies }
    }

    /// Copies the shards that have not changed yet, and locks one at a time.
    pub fn finish_view(&self, view: PendingView) -> IndexView {
        (0..SHARD_COUNT).for_each(|index| self.lock_shard_at(index).copy_for_views());
        let mut layout = IndexLayout { key_order: Arc::default(), ..IndexLayout::clone(&view.layout) };
        let memtable = FrozenMemtable {
            generation: layout.active_generation.0,
            shards: std::mem::take(&mut view.shards.lock()),
            key_order: Arc::new(KeyOrder::for_view()),
        };
        layout.frozen_memtables.insert(0, Arc::new(memtable));
        // The shared ones would describe later runs, from which a merge may have dropped outcomes.
        layout.trees.values_mut().for_each(|tree| tree.empty_ranges = Arc::default());
        IndexView(layout)
    }

    /// [`Self::get`] as of `view`.
    pub fn get_in_view(
        &self,
        view: &IndexView,
        key: &[u8],
        mode: ReadMode,
    ) -> Result<Option<Entry>, IndexError> {
        self.search_layout(&view.0, key, hash_key(key), Generation(0), mode)
    }

    /// The bytes of the tables of `view` that are no longer current.
    pub fn measure_obsolete_tables(&self, view: &IndexView) -> u64 {
        self.sum_obsolete_bytes(view.0.list_tables())
    }
}
