//! The key locks that hash to one cache line.
//!
//! Any core locks any key, so each line that two keys share costs a transfer between cores. Here the
//! mutex, the search and the release sequences take one line. A lock itself is in memory that its first
//! requester allocated, which other cores read only when they ask for the same key.

use hashbrown::HashTable;
use xalog_index::{Key, hash_key};
use xalog_platform::prefetch::prefetch_for_write;

use super::{LockMode, ReleaseSequence, key_lock::KeyLock};

const SLOT_COUNT: usize = 3;

/// Each use of the hash has its own bits; the overflow table takes the lowest and the highest.
#[derive(Clone, Copy)]
pub struct KeyHash(u64);

impl KeyHash {
    pub fn from_key(key: &[u8]) -> Self {
        Self(hash_key(key))
    }

    /// `bucket_count` is a power of two.
    pub fn get_bucket_index(self, bucket_count: usize) -> usize {
        (self.0 >> 24) as usize & (bucket_count - 1)
    }

    fn get_tag(self) -> u16 {
        (self.0 >> 40) as u16
    }
}

/// The newest decisions that released a lock, for each mode of a request that it would have blocked.
#[derive(Clone, Copy, Default)]
pub struct ReleaseSequences {
    shared_request_sequence: ReleaseSequence,
    exclusive_request_sequence: ReleaseSequence,
}

impl ReleaseSequences {
    pub fn get_release_sequence(&self, requested_mode: LockMode) -> ReleaseSequence {
        match requested_mode {
            LockMode::FieldRead | LockMode::Shared => self.shared_request_sequence,
            LockMode::Escrow | LockMode::Exclusive => self.exclusive_request_sequence,
        }
    }

    pub fn raise_release_sequence(&mut self, released_mode: LockMode, release_sequence: ReleaseSequence) {
        self.exclusive_request_sequence = self.exclusive_request_sequence.max(release_sequence);
        if released_mode.is_write() {
            self.shared_request_sequence = self.shared_request_sequence.max(release_sequence);
        }
    }
}

#[derive(Default)]
pub struct LockSlots {
    tags: [u16; SLOT_COUNT],
    slots: [Option<Box<KeyLock>>; SLOT_COUNT],
    overflow: Option<Box<HashTable<KeyLock>>>,
}

#[derive(Default)]
pub struct Bucket {
    pub locks: LockSlots,
    pub release_sequences: ReleaseSequences,
}

fn rehash_lock(lock: &KeyLock) -> u64 {
    KeyHash::from_key(&lock.key).0
}

impl LockSlots {
    fn find_slot(&self, hash: KeyHash, key: &[u8]) -> Option<usize> {
        (0..SLOT_COUNT).find(|&index| {
            self.tags[index] == hash.get_tag()
                && self.slots[index].as_ref().is_some_and(|lock| *lock.key == *key)
        })
    }

    pub fn prefetch_lock(&self, hash: KeyHash) {
        let slots = self.tags.iter().zip(&self.slots).filter(|(tag, _)| **tag == hash.get_tag());
        slots.filter_map(|(_, slot)| slot.as_deref()).for_each(prefetch_for_write);
    }

    pub fn find_lock(&mut self, hash: KeyHash, key: &[u8]) -> Option<&mut KeyLock> {
        match self.find_slot(hash, key) {
            Some(index) => self.slots[index].as_deref_mut(),
            None => self.overflow.as_mut()?.find_mut(hash.0, |lock| *lock.key == *key),
        }
    }

    pub fn find_or_insert_lock(&mut self, hash: KeyHash, key: &Key) -> &mut KeyLock {
        let has_key = |lock: &KeyLock| lock.key == *key;
        let create_lock = || KeyLock::new(key.clone());
        let slot_index = self.find_slot(hash, key).or_else(|| {
            let is_in_overflow =
                self.overflow.as_ref().is_some_and(|table| table.find(hash.0, has_key).is_some());
            self.slots.iter().position(Option::is_none).filter(|_| !is_in_overflow)
        });
        let Some(index) = slot_index else {
            let entry = self.overflow.get_or_insert_default().entry(hash.0, has_key, rehash_lock);
            return entry.or_insert_with(create_lock).into_mut();
        };
        self.tags[index] = hash.get_tag();
        self.slots[index].get_or_insert_with(|| Box::new(create_lock()))
    }

    pub fn remove_lock(&mut self, hash: KeyHash, key: &[u8]) {
        if let Some(index) = self.find_slot(hash, key) {
            self.slots[index] = None;
        } else if let Some(table) = &mut self.overflow
            && let Ok(entry) = table.find_entry(hash.0, |lock| *lock.key == *key)
        {
            entry.remove();
            // One large branch must leave no memory behind.
            if table.is_empty() {
                self.overflow = None;
            } else if table.capacity() > 8 * table.len() {
                table.shrink_to(2 * table.len(), rehash_lock);
            }
        }
    }

    pub fn list_locks(&self) -> impl Iterator<Item = &KeyLock> {
        let overflow = self.overflow.iter().flat_map(|table| table.iter());
        self.slots.iter().filter_map(Option::as_deref).chain(overflow)
    }
}
