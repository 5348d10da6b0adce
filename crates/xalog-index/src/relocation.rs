//! Replaces many entries, each only if it is unchanged, one shard at a time.

use xalog_platform::{file_system::ReadMode, prefetch::prefetch_for_write};

use crate::{
    Entry, Generation, Index, IndexError,
    batch_lookup::{GROUP_SIZE, Lookup},
    key::{get_key_space, hash_key},
    memtable::get_shard_index,
    shard::{ActiveShard, to_label},
    tuning::MAX_KEYS_PER_LOCK,
};

/// If both entries are locations, they must hold the same bytes.
#[derive(Clone, Copy)]
pub struct Replacement<'a> {
    pub key: &'a [u8],
    pub expected: Entry,
    pub new: Entry,
}

impl Index {
    /// Atomically inserts each `new` entry if the current one is `expected`, and returns which it inserted.
    /// Keys must be distinct, and each `expected` must have been current at some time after `observed` was
    /// taken. May wait for reads.
    pub fn replace_all_if_equal(
        &self,
        replacements: &[Replacement<'_>],
        mut observed: Generation,
    ) -> Result<Vec<bool>, IndexError> {
        let mut lookups: Vec<Lookup> = (replacements.iter().enumerate())
            .map(|(result_index, Replacement { key, .. })| Lookup { key, hash: hash_key(key), result_index })
            .collect();
        // Whether the entry is the expected one: at first outside the active memtable, and then at all.
        let mut is_equal = vec![true; replacements.len()];
        while !lookups.is_empty() {
            let generation = self.get_generation();
            self.compare_with_layout(replacements, &lookups, observed, &mut is_equal)?;
            lookups.sort_unstable_by_key(|lookup| get_shard_index(lookup.hash));
            let mut groups = lookups
                .chunk_by(|left, right| get_shard_index(left.hash) == get_shard_index(right.hash))
                .flat_map(|group| group.chunks(MAX_KEYS_PER_LOCK))
                .peekable();
            let mut finished_count = 0;
            while let Some(group) = groups.next() {
                if let Some(next_group) = groups.peek() {
                    prefetch_for_write(&*self.shards[get_shard_index(next_group[0].hash)]);
                }
                group.iter().for_each(|lookup| {
                    prefetch_for_write(&replacements[lookup.result_index]);
                    prefetch_for_write(lookup.key);
                });
                let mut shard = self.lock_shard(group[0].hash);
                if self.get_generation() != generation {
                    break;
                }
                self.replace_in_shard(&mut shard, replacements, group, &mut is_equal);
                finished_count += group.len();
            }
            // If a freeze intervened, the other keys need to be searched only in what it added.
            lookups.drain(..finished_count);
            observed = generation;
        }
        Ok(is_equal)
    }

    /// Updates `is_equal` for the inserts since `observed` that have left the active memtable.
    fn compare_with_layout(
        &self,
        replacements: &[Replacement<'_>],
        lookups: &[Lookup<'_>],
        observed: Generation,
        is_equal: &mut [bool],
    ) -> Result<(), IndexError> {
        if self.get_generation() == observed {
            return Ok(());
        }
        let mut error = None;
        for group in lookups.chunks(GROUP_SIZE) {
            let layout = self.layout.load_full();
            // If a later insert may have been dropped, its absence from the newer runs proves nothing.
            let is_complete = group.iter().all(|lookup| {
                let tree = layout.trees.get(&get_key_space(lookup.key));
                tree.is_none_or(|tree| tree.filtered_generation < observed.0)
            });
            if !is_complete {
                group.iter().for_each(|lookup| is_equal[lookup.result_index] = false);
            }
            let since = if is_complete { observed } else { Generation(0) };
            self.search_layout_for_all(layout, group.to_vec(), since, ReadMode::Blocking, |index, found| {
                match found {
                    Ok(entry) => is_equal[index] = entry == replacements[index].expected,
                    Err(cause) => error = Some(cause),
                }
            });
            error.take().map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    fn replace_in_shard(
        &self,
        shard: &mut ActiveShard,
        replacements: &[Replacement<'_>],
        group: &[Lookup<'_>],
        is_equal: &mut [bool],
    ) {
        for Lookup { hash, .. } in group {
            shard.caches.rows.prefetch_set(*hash);
            shard.caches.values.prefetch_set(*hash);
            shard.memtable.prefetch_bucket(*hash, true);
        }
        for Lookup { hash, .. } in group {
            shard.caches.rows.prefetch_slot(*hash);
            shard.caches.values.prefetch_label(*hash);
        }
        for &Lookup { key, hash, result_index } in group {
            let Replacement { expected, new, .. } = replacements[result_index];
            if let Some(entry) = shard.memtable.get(key, hash) {
                is_equal[result_index] = entry == expected;
            }
            if is_equal[result_index] {
                self.insert_into_shard(shard, key, hash, new);
                if let Some((old_label, new_label)) = to_label(expected.value).zip(to_label(new.value)) {
                    shard.caches.values.relabel(hash, old_label, new_label);
                }
            }
        }
    }

    /// [`Self::replace_all_if_equal`] for one key.
    pub fn replace_if_equal(
        &self,
        key: &[u8],
        expected: Entry,
        new: Entry,
        observed: Generation,
    ) -> Result<bool, IndexError> {
        Ok(self.replace_all_if_equal(&[Replacement { key, expected, new }], observed)?[0])
    }
}
