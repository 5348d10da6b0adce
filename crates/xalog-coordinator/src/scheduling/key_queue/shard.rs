//! The keys that have a holder or a waiter, in a hash table with one lock for each cache line.

use std::collections::VecDeque;

use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use xalog_platform::prefetch::prefetch_for_write;

use super::{KeyUse, Waiter};

/// Enough for about 5,000 transactions of nine keys before most shards need a second cache line.
const SHARD_COUNT: usize = 1 << 15;

/// Exists while the key has a holder or a waiter.
pub(super) struct KeyState {
    key_id: u64,
    pub holder_count: u32,
    pub is_shared: bool,
    /// By priority. Boxed because few keys ever have one.
    #[expect(clippy::box_collection)]
    waiters: Option<Box<VecDeque<Waiter>>>,
}

impl KeyState {
    pub fn is_compatible(&self, key_use: KeyUse) -> bool {
        self.holder_count == 0 || (self.is_shared && key_use.is_shared())
    }

    pub fn get_first_waiter(&self) -> Option<&Waiter> {
        self.waiters.as_ref()?.front()
    }

    pub fn get_or_create_waiters(&mut self) -> &mut VecDeque<Waiter> {
        self.waiters.get_or_insert_default()
    }
}

#[derive(Default)]
pub(super) struct Shard(SmallVec<[KeyState; 2]>);

impl Shard {
    pub fn find_key(&mut self, key_id: u64) -> Option<&mut KeyState> {
        self.0.iter_mut().find(|state| state.key_id == key_id)
    }

    pub fn find_or_insert_key(&mut self, key_id: u64) -> &mut KeyState {
        let index = self.0.iter().position(|state| state.key_id == key_id).unwrap_or_else(|| {
            self.0.push(KeyState { key_id, holder_count: 0, is_shared: false, waiters: None });
            self.0.len() - 1
        });
        &mut self.0[index]
    }

    pub fn remove_key_if_unused(&mut self, key_id: u64) {
        let is_unused = |state: &KeyState| {
            state.key_id == key_id && state.holder_count == 0 && state.get_first_waiter().is_none()
        };
        if let Some(index) = self.0.iter().position(is_unused) {
            self.0.swap_remove(index);
            if self.0.spilled() && self.0.len() <= 1 {
                self.0.shrink_to_fit();
            }
        }
    }
}

#[derive(Default)]
#[repr(align(64))]
struct AlignedShard(Mutex<Shard>);

pub(super) struct ShardTable(Box<[AlignedShard]>);

impl Default for ShardTable {
    fn default() -> Self {
        Self((0..SHARD_COUNT).map(|_| AlignedShard::default()).collect())
    }
}

impl ShardTable {
    pub fn lock_shard(&self, key_id: u64) -> MutexGuard<'_, Shard> {
        self.0[key_id as usize % SHARD_COUNT].0.lock()
    }

    pub fn prefetch_shard(&self, key_id: u64) {
        prefetch_for_write(&self.0[key_id as usize % SHARD_COUNT]);
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|shard| shard.0.lock().0.is_empty())
    }
}

#[cfg(target_pointer_width = "64")]
const _: () = assert!(size_of::<AlignedShard>() == 64);
