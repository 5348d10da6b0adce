//! A hash map that also keeps its keys in order, but only while ranges of it are being read.
//!
//! Every request changes the prepared set, from any core. A change to a B-tree
//! moves several times as many cache lines between cores as a change to a hash table does.

use std::{
    borrow::Borrow,
    collections::{BTreeSet, HashMap, hash_map::Entry},
    hash::Hash,
    ops::{Bound, Deref},
};

use foldhash::fast::FixedState;

/// The order outlasts its last use by this many insertions, plus one for each key. So sorting again
/// never costs much more than keeping the order would have.
const MIN_ORDER_LIFETIME: usize = 1;
/// A table this large is shrunk when it is mostly empty, so that one large branch leaves no memory behind.
const MIN_SHRUNK_CAPACITY: usize = 1024;
/// Differs from the seed that selects a shard, or the keys of one shard would share hash bits.
const SEED: u64 = 1;

/// Reads go through `Deref`. The hasher is fixed, so that iteration is deterministic.
pub struct LazyOrderMap<K, V> {
    entries: HashMap<K, V, FixedState>,
    order: Option<BTreeSet<K>>,
    order_lifetime: usize,
}

impl<K, V> Default for LazyOrderMap<K, V> {
    fn default() -> Self {
        Self { entries: HashMap::with_hasher(FixedState::with_seed(SEED)), order: None, order_lifetime: 0 }
    }
}

impl<K, V> Deref for LazyOrderMap<K, V> {
    type Target = HashMap<K, V, FixedState>;

    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

impl<K: Clone + Hash + Ord, V> LazyOrderMap<K, V> {
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.entries.get_mut(key)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.entries.values_mut()
    }

    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        match self.entries.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                if self.order.is_some() {
                    self.order_lifetime -= 1;
                    self.order.take_if(|order| order.insert(entry.key().clone()) && self.order_lifetime == 0);
                }
                entry.insert(create_value())
            }
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let value = self.entries.remove(key)?;
        if let Some(order) = &mut self.order {
            order.remove(key);
        }
        if self.entries.capacity() >= MIN_SHRUNK_CAPACITY.max(8 * self.entries.len()) {
            self.entries.shrink_to(2 * self.entries.len());
        }
        Some(value)
    }

    /// Must precede [`Self::get_range`], with no insertion in between.
    pub fn sort_keys(&mut self) {
        self.order_lifetime = self.entries.len() + MIN_ORDER_LIFETIME;
        self.order.get_or_insert_with(|| self.entries.keys().cloned().collect());
    }

    pub fn get_range<'a, Q: Ord + ?Sized>(
        &'a self,
        bounds: (Bound<&Q>, Bound<&Q>),
    ) -> impl Iterator<Item = (&'a K, &'a V)> + use<'a, K, V, Q>
    where
        K: Borrow<Q>,
    {
        let order = self.order.as_ref().expect("sort_keys precedes get_range");
        order
            .range(bounds)
            .map(|key| (key, self.entries.get::<K>(key).expect("the order lists only present keys")))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn ranges_match_a_b_tree_whether_or_not_the_order_lapsed() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut map, mut expected) = (LazyOrderMap::default(), BTreeMap::new());
        let mut lapse_count = 0;
        for step in 0..100_000 {
            let key = random.random_range(0..200u32);
            if random.random_bool(0.5) {
                assert_eq!(map.get_or_insert_with(key, || step), expected.entry(key).or_insert(step));
            } else {
                assert_eq!(map.remove(&key), expected.remove(&key));
            }
            if random.random_ratio(1, 500) {
                lapse_count += usize::from(map.order.is_none());
                map.sort_keys();
                assert!(map.get_range((Bound::Included(&key), Bound::Unbounded)).eq(expected.range(key..)));
            }
        }
        assert!((20..180).contains(&lapse_count), "{lapse_count} of about 200 reads found no order");
    }
}
