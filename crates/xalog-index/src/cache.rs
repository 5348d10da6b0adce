//! A CLOCK cache without a hash table: each cached block has a pointer slot in its parent.
//!
//! A hit takes no lock and changes no reference count, so the blocks that every lookup visits stay
//! shared between the processors' caches. Epochs defer the release of an evicted block until its
//! readers are done.

use std::{
    collections::VecDeque,
    marker::PhantomData,
    ptr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicPtr, Ordering},
    },
};

use crossbeam_epoch::Guard;
use parking_lot::{Mutex, MutexGuard};

/// Allocation headers, reference counts and the queue entry of one block.
const RESIDENT_OVERHEAD: usize = 96;
/// Evictions between attempts to release evicted blocks.
const COLLECTION_INTERVAL: usize = 32;

pub(crate) trait Cacheable: Send + Sync + 'static {
    fn get_memory_bytes(&self) -> usize;
}

pub(crate) struct Slot<T> {
    /// Null, or the result of `Arc::into_raw`, whose reference this slot owns.
    pointer: AtomicPtr<T>,
    is_referenced: AtomicBool,
    ownership: PhantomData<Arc<T>>,
}

impl<T> Drop for Slot<T> {
    fn drop(&mut self) {
        let pointer = *self.pointer.get_mut();
        if !pointer.is_null() {
            // SAFETY: the slot owns this reference, and every `&T` obtained from it borrows the slot.
            drop(unsafe { Arc::from_raw(pointer) });
        }
    }
}

/// The cache slots of one block's children.
pub(crate) struct Slots<T>(Arc<[Slot<T>]>);

impl<T: Cacheable> Slots<T> {
    pub fn new(count: usize) -> Self {
        let create_slot =
            |_| Slot { pointer: AtomicPtr::default(), is_referenced: false.into(), ownership: PhantomData };
        Self((0..count).map(create_slot).collect())
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    #[inline]
    fn load_pointer(&self, index: usize) -> *const T {
        let slot = &self.0[index];
        let pointer = slot.pointer.load(Ordering::Acquire);
        if !pointer.is_null() && !slot.is_referenced.load(Ordering::Relaxed) {
            slot.is_referenced.store(true, Ordering::Relaxed);
        }
        pointer
    }

    #[inline]
    pub fn get<'a>(&'a self, index: usize, _guard: &'a Guard) -> Option<&'a T> {
        // SAFETY: eviction defers the release until `_guard`, which was pinned before the load, is dropped.
        unsafe { self.load_pointer(index).as_ref() }
    }
}

trait Resident: Send {
    /// Evicts the block at `index`, unless it was referenced since the last call.
    fn try_evict(&self, index: usize, guard: &Guard) -> bool;
}

impl<T: Cacheable> Resident for Slots<T> {
    fn try_evict(&self, index: usize, guard: &Guard) -> bool {
        let slot = &self.0[index];
        if slot.is_referenced.swap(false, Ordering::Relaxed) {
            return false;
        }
        let pointer = slot.pointer.swap(ptr::null_mut(), Ordering::AcqRel);
        assert!(!pointer.is_null(), "a queued cache slot is empty");
        // SAFETY: the swap transferred the slot's reference to this thread.
        let block = unsafe { Arc::from_raw(pointer) };
        guard.defer(move || drop(block));
        true
    }
}

struct QueueEntry {
    slots: Box<dyn Resident>,
    index: usize,
    size: usize,
}

#[derive(Default)]
struct Clock {
    /// Exactly one entry for each occupied slot. Children of an evicted block age out like any other.
    queue: VecDeque<QueueEntry>,
    size: usize,
    eviction_count: usize,
}

pub(crate) struct Cache {
    capacity: usize,
    clock: Mutex<Clock>,
}

impl Cache {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, clock: Mutex::default() }
    }

    pub fn get_size(&self) -> usize {
        self.clock.lock().size
    }

    /// Permanently counts `size` bytes of another cache against the capacity.
    pub fn reserve_bytes(&self, size: usize) {
        let mut clock = self.clock.lock();
        clock.size += size;
        self.evict_blocks(clock, &crossbeam_epoch::pin());
    }

    #[inline]
    pub fn get_or_load<'a, T: Cacheable, E>(
        &self,
        slots: &'a Slots<T>,
        index: usize,
        guard: &'a Guard,
        load: impl FnOnce() -> Result<T, E>,
    ) -> Result<&'a T, E> {
        let pointer = self.load_pointer(slots, index, guard, load)?;
        // SAFETY: `pointer` was in the slot while `guard` was pinned.
        Ok(unsafe { &*pointer })
    }

    /// Like `get_or_load`, for callers that keep the block too long to hold a `Guard`.
    pub fn get_or_load_shared<T: Cacheable, E>(
        &self,
        slots: &Slots<T>,
        index: usize,
        load: impl FnOnce() -> Result<T, E>,
    ) -> Result<Arc<T>, E> {
        let guard = crossbeam_epoch::pin();
        let pointer = self.load_pointer(slots, index, &guard, load)?;
        // SAFETY: `pointer` comes from `Arc::into_raw`, and `guard` keeps the slot's reference alive.
        unsafe {
            Arc::increment_strong_count(pointer);
            Ok(Arc::from_raw(pointer))
        }
    }

    #[inline]
    fn load_pointer<T: Cacheable, E>(
        &self,
        slots: &Slots<T>,
        index: usize,
        guard: &Guard,
        load: impl FnOnce() -> Result<T, E>,
    ) -> Result<*const T, E> {
        let pointer = slots.load_pointer(index);
        if pointer.is_null() { Ok(self.insert_block(slots, index, load()?, guard)) } else { Ok(pointer) }
    }

    #[cold]
    fn insert_block<T: Cacheable>(
        &self,
        slots: &Slots<T>,
        index: usize,
        block: T,
        guard: &Guard,
    ) -> *const T {
        let size = block.get_memory_bytes() + size_of::<T>() + RESIDENT_OVERHEAD;
        let block = Arc::new(block);
        let entry = QueueEntry { slots: Box::new(Slots(Arc::clone(&slots.0))), index, size };

        let mut clock = self.clock.lock();
        let existing = slots.load_pointer(index);
        if !existing.is_null() {
            return existing;
        }
        let pointer = Arc::into_raw(block);
        slots.0[index].pointer.store(pointer.cast_mut(), Ordering::Release);
        clock.queue.push_back(entry);
        clock.size += size;
        self.evict_blocks(clock, guard);
        pointer
    }

    fn evict_blocks(&self, mut clock: MutexGuard<Clock>, guard: &Guard) {
        while clock.size > self.capacity
            && let Some(entry) = clock.queue.pop_front()
        {
            if entry.slots.try_evict(entry.index, guard) {
                clock.size -= entry.size;
                clock.eviction_count += 1;
            } else {
                clock.queue.push_back(entry);
            }
        }
        if clock.eviction_count >= COLLECTION_INTERVAL {
            clock.eviction_count = 0;
            drop(clock);
            guard.flush();
        }
    }
}
