//! A CLOCK cache without a hash table: each cached block has a pointer slot in its parent.
//!
//! A hit takes no lock and changes no reference count, so the blocks that every lookup visits stay
//! shared between the processors' caches. Epochs defer the release of an evicted block until its
//! readers are done. A pinned epoch defers the release of every block that any thread evicts, without a
//! bound, so no thread may wait for the device while it holds a [`Guard`].
//!
//! A lookup needs a filter of every run, but a data block of only one. So roots, partitions and filters, the
//! *metadata*, have a queue of their own, and data blocks do not displace them. See `journal/cold-branch-reads.md`.

use std::{
    collections::VecDeque,
    marker::PhantomData,
    ptr,
    sync::{
        Arc, Weak,
        atomic::{AtomicPtr, AtomicU8, AtomicUsize, Ordering},
    },
};

use parking_lot::{Mutex, MutexGuard};

use crate::tuning::{COLLECTION_INTERVAL, DATA_SHARE_DIVISOR, MAX_SKIPPED_BLOCK_COUNT, OBSOLETE_CHECK_COUNT};

/// Allocation headers, reference counts and the queue entry of one block.
const RESIDENT_OVERHEAD: usize = 96;

static EXTRA_BYTES: AtomicUsize = AtomicUsize::new(0);

/// What all indexes of this process use of their [`crate::IndexOptions::extra_filter_bytes`].
pub fn get_extra_cache_bytes() -> usize {
    EXTRA_BYTES.load(Ordering::Relaxed)
}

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
    const IS_METADATA: bool = true;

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

/// Lives as long as its table, whose blocks are then evicted without pressure.
#[derive(Default)]
pub(crate) struct Owner(Arc<()>);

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
    owner: Weak<()>,
    index: u32,
    size: u32,
}

/// Exactly one entry for each occupied slot. Children of an evicted block age out like any other.
#[derive(Default)]
struct Queue {
    entries: VecDeque<QueueEntry>,
    size: usize,
}

impl Queue {
    /// Evicts the first entry if `try_evict` does, and otherwise moves it to the end.
    fn advance_hand(&mut self, try_evict: impl FnOnce(&QueueEntry) -> bool) -> bool {
        let Some(entry) = self.entries.pop_front() else { return false };
        let is_evicted = try_evict(&entry);
        match is_evicted {
            true => self.size -= entry.size as usize,
            false => self.entries.push_back(entry),
        }
        is_evicted
    }
}

#[derive(Default)]
struct Clock {
    data: Queue,
    metadata: Queue,
    /// What other caches take.
    reserved_size: usize,
    /// This cache's part of [`EXTRA_BYTES`].
    extra_size: usize,
    uncollected_count: usize,
    metadata_eviction_count: u64,
}

impl Drop for Clock {
    fn drop(&mut self) {
        EXTRA_BYTES.fetch_sub(self.extra_size, Ordering::Relaxed);
    }
}

pub(crate) struct CacheStatistics {
    pub total_bytes: usize,
    pub metadata_bytes: usize,
    /// For lack of memory.
    pub metadata_eviction_count: u64,
}

pub(crate) struct Cache {
    capacity: usize,
    /// For blocks alone.
    block_limit: usize,
    /// This much metadata counts towards neither limit.
    extra_capacity: usize,
    clock: Mutex<Clock>,
}

impl Cache {
    pub fn new(capacity: usize, block_limit: usize, extra_capacity: usize) -> Self {
        Self { capacity, block_limit, extra_capacity, clock: Mutex::default() }
    }

    pub fn get_statistics(&self) -> CacheStatistics {
        let clock = self.clock.lock();
        CacheStatistics {
            total_bytes: clock.data.size + clock.metadata.size + clock.reserved_size,
            metadata_bytes: clock.metadata.size,
            metadata_eviction_count: clock.metadata_eviction_count,
        }
    }

    /// Permanently counts `size` bytes of another cache against the capacity.
    pub fn reserve_bytes(&self, size: usize) {
        let (mut clock, guard) = (self.clock.lock(), pin_epoch());
        clock.reserved_size += size;
        self.evict_blocks(clock, &guard);
    }

    /// `load` must not wait for the device.
    #[inline]
    pub fn get_or_load<'a, T: Cacheable, E>(
        &self,
        owner: &Owner,
        slots: &'a Slots<T>,
        index: usize,
        guard: &'a Guard,
        load: impl FnOnce() -> Result<T, E>,
    ) -> Result<&'a T, E> {
        let mut pointer = slots.load_pointer(index);
        if pointer.is_null() {
            pointer = self.insert_block(owner, slots, index, load()?, guard);
        }
        // SAFETY: `pointer` was in the slot while `guard` was pinned.
        Ok(unsafe { &*pointer })
    }

    /// Like `get_or_load`, for callers that keep the block too long to hold a `Guard`. `load` may wait.
    pub fn get_or_load_shared<T: Cacheable, E>(
        &self,
        owner: &Owner,
        slots: &Slots<T>,
        index: usize,
        load: impl FnOnce() -> Result<T, E>,
    ) -> Result<Arc<T>, E> {
        let mut guard = pin_epoch();
        let mut pointer = slots.load_pointer(index);
        if pointer.is_null() {
            let block = guard.0.repin_after(load)?;
            pointer = self.insert_block(owner, slots, index, block, &guard);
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
        owner: &Owner,
        slots: &Slots<T>,
        index: usize,
        block: T,
        guard: &Guard,
    ) -> *const T {
        let size = round_to_size_class(block.get_memory_bytes()) + size_of::<T>() + RESIDENT_OVERHEAD;
        let block = Arc::new(block);
        let entry = QueueEntry {
            slots: Box::new(Slots(Arc::clone(&slots.0))),
            owner: Arc::downgrade(&owner.0),
            index: index as u32,
            size: size as u32,
        };

        let mut clock = self.clock.lock();
        let existing = slots.load_pointer(index);
        if !existing.is_null() {
            return existing;
        }
        let pointer = Arc::into_raw(block);
        slots.0[index].pointer.store(pointer.cast_mut(), Ordering::Release);
        let queue = if T::IS_METADATA { &mut clock.metadata } else { &mut clock.data };
        queue.entries.push_back(entry);
        queue.size += size;
        self.evict_blocks(clock, guard);
        pointer
    }

    fn evict_blocks(&self, mut clock: MutexGuard<Clock>, guard: &Guard) {
        let is_obsolete = |entry: &QueueEntry| entry.owner.strong_count() == 0;
        for _ in 0..OBSOLETE_CHECK_COUNT {
            let try_evict = |entry: &QueueEntry| {
                is_obsolete(entry) && entry.slots.try_evict(entry.index as usize, true, guard)
            };
            clock.uncollected_count += usize::from(clock.metadata.advance_hand(try_evict));
        }
        let limit = self.capacity.saturating_sub(clock.reserved_size).min(self.block_limit);
        let mut skipped_count = 0;
        while clock.data.size + clock.metadata.size.saturating_sub(self.extra_capacity) > limit {
            let is_metadata = clock.data.size <= limit / DATA_SHARE_DIVISOR;
            let queue = if is_metadata { &mut clock.metadata } else { &mut clock.data };
            let mut is_in_use = true;
            let is_evicted = queue.advance_hand(|entry| {
                is_in_use = !is_obsolete(entry);
                entry.slots.try_evict(
                    entry.index as usize,
                    !is_in_use || skipped_count == MAX_SKIPPED_BLOCK_COUNT,
                    guard,
                )
            });
            skipped_count = if is_evicted { 0 } else { skipped_count + 1 };
            clock.uncollected_count += usize::from(is_evicted);
            clock.metadata_eviction_count += u64::from(is_evicted && is_metadata && is_in_use);
        }
        let extra_size = clock.metadata.size.min(self.extra_capacity);
        if extra_size != clock.extra_size {
            EXTRA_BYTES.fetch_add(extra_size.wrapping_sub(clock.extra_size), Ordering::Relaxed);
            clock.extra_size = extra_size;
        }
        if clock.uncollected_count >= COLLECTION_INTERVAL {
            clock.uncollected_count = 0;
            drop(clock);
            guard.0.flush();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use super::*;

    const BLOCK_SIZE: usize = 2100;
    const BLOCK_COUNT: usize = 12_800;

    struct TestBlock(usize);

    struct TestFilter;

    static OWNER: LazyLock<Owner> = LazyLock::new(Owner::default);

    impl Cacheable for TestFilter {
        fn get_memory_bytes(&self) -> usize {
            BLOCK_SIZE
        }
    }

    impl Cacheable for TestBlock {
        const IS_METADATA: bool = false;

        fn get_memory_bytes(&self) -> usize {
            BLOCK_SIZE
        }
    }

    /// `scripts/check-memory-safety` also detects a read of a freed block whose bytes are still intact.
    #[test]
    fn a_block_that_another_thread_evicts_stays_readable_while_its_guard_is_held() {
        let (cache, slots) = (Cache::new(4 * BLOCK_SIZE, 4 * BLOCK_SIZE, 0), Slots::new(64));
        let read_blocks = || {
            for _ in 0..200 {
                let guard = pin_epoch();
                let load = |index| move || Ok::<_, ()>(TestBlock(index));
                let shared_block = cache.get_or_load_shared(&OWNER, &slots, 7, load(7)).unwrap();
                let blocks = (0..64)
                    .map(|index| cache.get_or_load(&OWNER, &slots, index, &guard, load(index)).unwrap());
                assert!(blocks.collect::<Vec<_>>().iter().map(|block| block.0).eq(0..64));
                drop(guard);
                assert_eq!(shared_block.0, 7);
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(read_blocks))));
        assert!(cache.get_statistics().total_bytes <= 4 * BLOCK_SIZE);
    }

    #[test]
    fn blocks_stay_within_their_limit_and_a_reservation_beside_it_evicts_none() {
        let block_limit = 100 * (2560 + size_of::<TestBlock>() + RESIDENT_OVERHEAD);
        let (cache, slots, guard) =
            (Cache::new(3 * block_limit, block_limit, 0), Slots::new(300), pin_epoch());
        for index in 0..300 {
            cache.get_or_load(&OWNER, &slots, index, &guard, || Ok::<_, ()>(TestBlock(index))).unwrap();
        }
        assert_eq!(cache.get_statistics().total_bytes, block_limit);
        cache.reserve_bytes(2 * block_limit);
        assert_eq!((0..300).filter(|index| slots.get(*index, &guard).is_some()).count(), 100);
    }

    #[test]
    fn a_reservation_evicts_the_unreferenced_blocks_and_blocks_count_at_their_size_class() {
        let capacity = BLOCK_COUNT * (2560 + size_of::<TestBlock>() + RESIDENT_OVERHEAD);
        let (cache, slots, guard) = (Cache::new(capacity, capacity, 0), Slots::new(BLOCK_COUNT), pin_epoch());
        for index in (0..BLOCK_COUNT).map(|step| step * 101 % BLOCK_COUNT) {
            cache.get_or_load(&OWNER, &slots, index, &guard, || Ok::<_, ()>(TestBlock(index))).unwrap();
        }
        assert_eq!(cache.get_statistics().total_bytes, capacity);
        (0..BLOCK_COUNT).step_by(2).for_each(|index| assert!(slots.get(index, &guard).is_some()));

        cache.reserve_bytes(capacity / 2);
        let is_cached: Vec<bool> = (0..BLOCK_COUNT).map(|index| slots.get(index, &guard).is_some()).collect();
        assert!(is_cached.chunks(2).all(|pair| pair == [true, false]));
        assert_eq!(is_cached.iter().filter(|is_cached| **is_cached).count(), BLOCK_COUNT / 2);
        assert_eq!(cache.get_statistics().total_bytes, capacity);
    }

    #[test]
    fn metadata_outlasts_data_blocks_within_its_limit_and_leaves_with_its_table() {
        let filter_size = 2560 + RESIDENT_OVERHEAD;
        for (capacity, extra_capacity, expected_count) in [(160, 0, 100), (16, 100, 100), (16, 50, 64)] {
            let cache = Cache::new(capacity * filter_size, usize::MAX, extra_capacity * filter_size);
            let (owner, filters, blocks, guard) =
                (Owner::default(), Slots::new(100), Slots::new(2000), pin_epoch());
            let load_blocks = |indexes: std::ops::Range<usize>| {
                for index in indexes {
                    cache
                        .get_or_load(&OWNER, &blocks, index, &guard, || Ok::<_, ()>(TestBlock(index)))
                        .unwrap();
                }
            };
            for index in 0..100 {
                cache.get_or_load(&owner, &filters, index, &guard, || Ok::<_, ()>(TestFilter)).unwrap();
            }
            load_blocks(0..1000);
            let statistics = cache.get_statistics();
            assert_eq!(statistics.metadata_bytes, expected_count * filter_size);
            assert_eq!(statistics.metadata_eviction_count, 100 - expected_count as u64);
            assert!(statistics.total_bytes <= (capacity + extra_capacity) * filter_size);
            drop(owner);
            load_blocks(1000..1100);
            assert_eq!(cache.get_statistics().metadata_bytes, 0);
        }
    }
}
