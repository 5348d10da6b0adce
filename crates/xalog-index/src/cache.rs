//! A CLOCK cache without a hash table: each cached block has a pointer slot in its parent.
//!
//! A hit takes no lock and changes no reference count, so the blocks that every lookup visits stay
//! shared between the processors' caches. Epochs defer the release of an evicted block until its
//! readers are done. A pinned epoch defers the release of every block that any thread evicts, without a
//! bound, so no thread may wait for the device while it holds a [`Guard`].

use std::{
    collections::VecDeque,
    marker::PhantomData,
    ptr,
    sync::{
        Arc,
        atomic::{AtomicPtr, AtomicU8, Ordering},
    },
};

use parking_lot::{Mutex, MutexGuard};

use crate::tuning::{COLLECTION_INTERVAL, MAX_SKIPPED_BLOCK_COUNT};

/// Allocation headers, reference counts and the queue entry of one block.
const RESIDENT_OVERHEAD: usize = 96;

/// Allocators have four size classes for each doubling, so a block of 2,100 bytes takes 2,560.
fn round_to_size_class(size: usize) -> usize {
    size.next_multiple_of((size.next_power_of_two() / 8).max(1))
}

/// A pin of the default collector, to which evictions defer. A guard of another collector would protect no block.
pub(crate) struct Guard(crossbeam_epoch::Guard);

#[inline]
pub(crate) fn pin_epoch() -> Guard {
    Guard(crossbeam_epoch::pin())
}

pub(crate) trait Cacheable: Send + Sync + 'static {
    /// For how many turns of the clock a hit keeps the block.
    const TURN_COUNT: u8 = 1;

    fn get_memory_bytes(&self) -> usize;
}

pub(crate) struct Slot<T> {
    /// Null, or the result of `Arc::into_raw`, whose reference this slot owns.
    pointer: AtomicPtr<T>,
    remaining_turn_count: AtomicU8,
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
        let create_slot = |_| Slot {
            pointer: AtomicPtr::default(),
            remaining_turn_count: 0.into(),
            ownership: PhantomData,
        };
        Self((0..count).map(create_slot).collect())
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    #[inline]
    fn load_pointer(&self, index: usize) -> *const T {
        let slot = &self.0[index];
        let pointer = slot.pointer.load(Ordering::Acquire);
        if !pointer.is_null() && slot.remaining_turn_count.load(Ordering::Relaxed) != T::TURN_COUNT {
            slot.remaining_turn_count.store(T::TURN_COUNT, Ordering::Relaxed);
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
    /// Evicts the block at `index`, if `is_forced` or it has no turn left. Otherwise takes one turn.
    fn try_evict(&self, index: usize, is_forced: bool, guard: &Guard) -> bool;
}

impl<T: Cacheable> Resident for Slots<T> {
    fn try_evict(&self, index: usize, is_forced: bool, guard: &Guard) -> bool {
        let slot = &self.0[index];
        let turn_count = if is_forced { 0 } else { slot.remaining_turn_count.load(Ordering::Relaxed) };
        slot.remaining_turn_count.store(turn_count.saturating_sub(1), Ordering::Relaxed);
        if turn_count > 0 {
            return false;
        }
        let pointer = slot.pointer.swap(ptr::null_mut(), Ordering::AcqRel);
        assert!(!pointer.is_null(), "a queued cache slot is empty");
        // SAFETY: the swap transferred the slot's reference to this thread.
        let block = unsafe { Arc::from_raw(pointer) };
        guard.0.defer(move || drop(block));
        true
    }
}

struct QueueEntry {
    slots: Box<dyn Resident>,
    index: usize,
    size: u32,
}

#[derive(Default)]
struct Clock {
    /// Exactly one entry for each occupied slot. Children of an evicted block age out like any other.
    queue: VecDeque<QueueEntry>,
    size: usize,
    /// The part of `size` that other caches take.
    reserved_size: usize,
    eviction_count: usize,
}

pub(crate) struct Cache {
    capacity: usize,
    /// For blocks alone.
    block_limit: usize,
    clock: Mutex<Clock>,
}

impl Cache {
    pub fn new(capacity: usize, block_limit: usize) -> Self {
        Self { capacity, block_limit, clock: Mutex::default() }
    }

    pub fn get_size(&self) -> usize {
        self.clock.lock().size
    }

    /// Permanently counts `size` bytes of another cache against the capacity.
    pub fn reserve_bytes(&self, size: usize) {
        let (mut clock, guard) = (self.clock.lock(), pin_epoch());
        clock.size += size;
        clock.reserved_size += size;
        self.evict_blocks(clock, &guard);
    }

    /// `load` must not wait for the device.
    #[inline]
    pub fn get_or_load<'a, T: Cacheable, E>(
        &self,
        slots: &'a Slots<T>,
        index: usize,
        guard: &'a Guard,
        load: impl FnOnce() -> Result<T, E>,
    ) -> Result<&'a T, E> {
        let mut pointer = slots.load_pointer(index);
        if pointer.is_null() {
            pointer = self.insert_block(slots, index, load()?, guard);
        }
        // SAFETY: `pointer` was in the slot while `guard` was pinned.
        Ok(unsafe { &*pointer })
    }

    /// Like `get_or_load`, for callers that keep the block too long to hold a `Guard`. `load` may wait.
    pub fn get_or_load_shared<T: Cacheable, E>(
        &self,
        slots: &Slots<T>,
        index: usize,
        load: impl FnOnce() -> Result<T, E>,
    ) -> Result<Arc<T>, E> {
        let mut guard = pin_epoch();
        let mut pointer = slots.load_pointer(index);
        if pointer.is_null() {
            let block = guard.0.repin_after(load)?;
            pointer = self.insert_block(slots, index, block, &guard);
        }
        // SAFETY: `pointer` comes from `Arc::into_raw`, and `guard` keeps the slot's reference alive.
        unsafe {
            Arc::increment_strong_count(pointer);
            Ok(Arc::from_raw(pointer))
        }
    }

    #[cold]
    fn insert_block<T: Cacheable>(
        &self,
        slots: &Slots<T>,
        index: usize,
        block: T,
        guard: &Guard,
    ) -> *const T {
        let size = round_to_size_class(block.get_memory_bytes()) + size_of::<T>() + RESIDENT_OVERHEAD;
        let block = Arc::new(block);
        let entry = QueueEntry { slots: Box::new(Slots(Arc::clone(&slots.0))), index, size: size as u32 };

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
        let mut skipped_count = 0;
        while clock.size > self.capacity.min(self.block_limit + clock.reserved_size)
            && let Some(entry) = clock.queue.pop_front()
        {
            if entry.slots.try_evict(entry.index, skipped_count == MAX_SKIPPED_BLOCK_COUNT, guard) {
                skipped_count = 0;
                clock.size -= entry.size as usize;
                clock.eviction_count += 1;
            } else {
                skipped_count += 1;
                clock.queue.push_back(entry);
            }
        }
        if clock.eviction_count >= COLLECTION_INTERVAL {
            clock.eviction_count = 0;
            drop(clock);
            guard.0.flush();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_SIZE: usize = 2100;
    const BLOCK_COUNT: usize = 12_800;

    struct TestBlock(usize);

    impl Cacheable for TestBlock {
        fn get_memory_bytes(&self) -> usize {
            BLOCK_SIZE
        }
    }

    /// `scripts/check-memory-safety` also detects a read of a freed block whose bytes are still intact.
    #[test]
    fn a_block_that_another_thread_evicts_stays_readable_while_its_guard_is_held() {
        let (cache, slots) = (Cache::new(4 * BLOCK_SIZE, 4 * BLOCK_SIZE), Slots::new(64));
        let read_blocks = || {
            for _ in 0..200 {
                let guard = pin_epoch();
                let load = |index| move || Ok::<_, ()>(TestBlock(index));
                let shared_block = cache.get_or_load_shared(&slots, 7, load(7)).unwrap();
                let blocks =
                    (0..64).map(|index| cache.get_or_load(&slots, index, &guard, load(index)).unwrap());
                assert!(blocks.collect::<Vec<_>>().iter().map(|block| block.0).eq(0..64));
                drop(guard);
                assert_eq!(shared_block.0, 7);
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(read_blocks))));
        assert!(cache.get_size() <= 4 * BLOCK_SIZE);
    }

    #[test]
    fn blocks_stay_within_their_limit_and_a_reservation_beside_it_evicts_none() {
        let block_limit = 100 * (2560 + size_of::<TestBlock>() + RESIDENT_OVERHEAD);
        let (cache, slots, guard) = (Cache::new(3 * block_limit, block_limit), Slots::new(300), pin_epoch());
        for index in 0..300 {
            cache.get_or_load(&slots, index, &guard, || Ok::<_, ()>(TestBlock(index))).unwrap();
        }
        assert_eq!(cache.get_size(), block_limit);
        cache.reserve_bytes(2 * block_limit);
        assert_eq!((0..300).filter(|index| slots.get(*index, &guard).is_some()).count(), 100);
    }

    #[test]
    fn a_reservation_evicts_the_unreferenced_blocks_and_blocks_count_at_their_size_class() {
        let capacity = BLOCK_COUNT * (2560 + size_of::<TestBlock>() + RESIDENT_OVERHEAD);
        let (cache, slots, guard) = (Cache::new(capacity, capacity), Slots::new(BLOCK_COUNT), pin_epoch());
        for index in (0..BLOCK_COUNT).map(|step| step * 101 % BLOCK_COUNT) {
            cache.get_or_load(&slots, index, &guard, || Ok::<_, ()>(TestBlock(index))).unwrap();
        }
        assert_eq!(cache.get_size(), capacity);
        (0..BLOCK_COUNT).step_by(2).for_each(|index| assert!(slots.get(index, &guard).is_some()));

        cache.reserve_bytes(capacity / 2);
        let is_cached: Vec<bool> = (0..BLOCK_COUNT).map(|index| slots.get(index, &guard).is_some()).collect();
        assert!(is_cached.chunks(2).all(|pair| pair == [true, false]));
        assert_eq!(is_cached.iter().filter(|is_cached| **is_cached).count(), BLOCK_COUNT / 2);
        assert_eq!(cache.get_size(), capacity);
    }
}
