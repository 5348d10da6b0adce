//! A map from consecutive request IDs, which are mostly removed in order.
//!
//! Neighbours in the ring share cache lines, whereas a hash table misses once for each request.

use std::collections::{BTreeMap, VecDeque};

/// The ring may have this many slots, plus twice its entries.
const SPARE_SLOT_COUNT: usize = 1024;

pub(crate) struct PendingMap<T> {
    /// The ID of the ring's first slot, which is never empty.
    first_id: u64,
    ring: VecDeque<Option<T>>,
    ring_entry_count: usize,
    /// Entries below `first_id`, which would have kept too many empty slots in the ring.
    old_entries: BTreeMap<u64, T>,
}

impl<T> PendingMap<T> {
    pub fn new(first_id: u64) -> Self {
        Self { first_id, ring: VecDeque::new(), ring_entry_count: 0, old_entries: BTreeMap::new() }
    }

    pub fn get_entry_count(&self) -> usize {
        self.ring_entry_count + self.old_entries.len()
    }

    pub fn get_next_id(&self) -> u64 {
        self.first_id + self.ring.len() as u64
    }

    /// The entry gets the ID that [`Self::get_next_id`] returned before.
    pub fn push_entry(&mut self, entry: T) {
        self.ring.push_back(Some(entry));
        self.ring_entry_count += 1;
    }

    pub fn get_entry(&self, id: u64) -> Option<&T> {
        let Some(index) = id.checked_sub(self.first_id) else { return self.old_entries.get(&id) };
        self.ring.get(usize::try_from(index).ok()?)?.as_ref()
    }

    pub fn remove_entry(&mut self, id: u64) -> Option<T> {
        let Some(index) = id.checked_sub(self.first_id) else { return self.old_entries.remove(&id) };
        let entry = self.ring.get_mut(usize::try_from(index).ok()?)?.take()?;
        self.ring_entry_count -= 1;
        loop {
            let is_sparse = self.ring.len() > 2 * self.ring_entry_count + SPARE_SLOT_COUNT;
            let Some(slot) = self.ring.pop_front_if(|slot| slot.is_none() || is_sparse) else {
                return Some(entry);
            };
            if let Some(old_entry) = slot {
                self.old_entries.insert(self.first_id, old_entry);
                self.ring_entry_count -= 1;
            }
            self.first_id += 1;
        }
    }

    /// Ascending by ID.
    pub fn list_entries(&self) -> impl Iterator<Item = (u64, &T)> {
        let ring_entries =
            (self.first_id..).zip(&self.ring).filter_map(|(id, slot)| Some((id, slot.as_ref()?)));
        self.old_entries.iter().map(|(&id, entry)| (id, entry)).chain(ring_entries)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn entries_match_a_model_and_old_ones_do_not_grow_the_ring() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut map, mut model) = (PendingMap::new(1), BTreeMap::new());
        for id in 1..30_000u64 {
            assert_eq!(map.get_next_id(), id);
            map.push_entry(!id);
            model.insert(id, !id);
            let recent_id = id.saturating_sub(20);
            let removed_ids = [recent_id, random.random_range(0..id + 3), u64::MAX];
            for removed_id in removed_ids.into_iter().filter(|id| id % 500 != 0 || random.random_bool(0.5)) {
                assert_eq!(map.get_entry(removed_id), model.get(&removed_id));
                assert_eq!(map.remove_entry(removed_id), model.remove(&removed_id));
            }
            assert_eq!(map.get_entry_count(), model.len());
            assert!(map.ring.len() <= 2 * model.len() + SPARE_SLOT_COUNT + 1);
        }
        assert!(!map.old_entries.is_empty());
        assert!(map.list_entries().eq(model.iter().map(|(&id, entry)| (id, entry))));
    }
}
