//! Finds the most contended keys in fixed memory, with the Space-Saving algorithm of Metwally et al.
//!
//! A new key replaces the lightest one of a full shard, and inherits its weight. So a key that has more than one
//! part in [`KEYS_PER_CONTENTION_SHARD`] of its shard's weight is never lost, however many other keys there are.

use std::{
    cmp::Reverse,
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use xalog_engine::{Blocker, RequestWaits};
use xalog_proto::ContendedKey;

use super::recent_window::RecentWindow;
use crate::{
    client_name::ClientIdentity,
    tuning::{CONTENTION_SHARD_COUNT, KEYS_PER_CONTENTION_SHARD},
};

struct Entry<Details> {
    key_hash: u64,
    /// Includes what the entry has inherited, unlike `counts`.
    weight: u64,
    counts: ContendedKeyCounts,
    /// Of the latest request.
    details: Details,
}

#[derive(Clone, Copy, Default)]
struct ContendedKeyCounts {
    wait_count: u64,
    wait_time_us: u64,
    conflict_count: u64,
}

impl ContendedKeyCounts {
    fn add_counts(&mut self, other: Self) {
        self.wait_count += other.wait_count;
        self.wait_time_us += other.wait_time_us;
        self.conflict_count += other.conflict_count;
    }

    fn compute_weight(self) -> u64 {
        xalog_proto::compute_contention_weight(self.wait_time_us, self.conflict_count)
    }
}

fn add_to_shard<Details>(
    entries: &mut Vec<Entry<Details>>,
    key_hash: u64,
    counts: ContendedKeyCounts,
    details: Details,
) {
    let mut new_entry = Entry { key_hash, weight: counts.compute_weight(), counts, details };
    let index = match entries.iter().position(|entry| entry.key_hash == key_hash) {
        Some(index) => {
            new_entry.counts.add_counts(entries[index].counts);
            index
        }
        None if entries.len() < KEYS_PER_CONTENTION_SHARD => return entries.push(new_entry),
        None => (0..entries.len()).min_by_key(|index| entries[*index].weight).expect("the shard is full"),
    };
    new_entry.weight += entries[index].weight;
    entries[index] = new_entry;
}

/// The details are the blocker and the waiting client.
type Shard = Mutex<RecentWindow<Vec<Entry<(Blocker, Arc<str>)>>>>;

#[derive(Default)]
pub(super) struct ContendedKeys {
    hasher: RandomState,
    shards: [Shard; CONTENTION_SHARD_COUNT],
}

impl ContendedKeys {
    pub fn record_waits(&self, period: u32, waits: &RequestWaits, client: &ClientIdentity) {
        let record = |blocker: &Blocker, wait_time: Option<Duration>| {
            let counts = ContendedKeyCounts {
                wait_count: wait_time.is_some().into(),
                wait_time_us: wait_time.unwrap_or_default().as_micros() as u64,
                conflict_count: wait_time.is_none().into(),
            };
            let (key_hash, details) =
                (self.hasher.hash_one(blocker.get_key()), (blocker.clone(), client.get_label().clone()));
            let mut shard = self.shards[key_hash as usize % CONTENTION_SHARD_COUNT].lock();
            add_to_shard(shard.get_current(period), key_hash, counts, details);
        };
        waits.longest_lock_wait.iter().for_each(|(blocker, wait_time)| record(blocker, Some(*wait_time)));
        waits.conflict.iter().for_each(|blocker| record(blocker, None));
    }

    /// The most contended first.
    pub fn list_keys(&self, period: u32, key_limit: usize) -> Vec<ContendedKey> {
        let mut merged_entries = HashMap::<_, (ContendedKeyCounts, _)>::new();
        for shard in &self.shards {
            for entry in shard.lock().list_values(period).flatten() {
                let mut counts =
                    merged_entries.get(&entry.key_hash).map(|(counts, _)| *counts).unwrap_or_default();
                counts.add_counts(entry.counts);
                merged_entries.insert(entry.key_hash, (counts, entry.details.clone()));
            }
        }
        let mut entries = Vec::from_iter(merged_entries.into_values());
        entries.sort_by_key(|(counts, _)| Reverse(counts.compute_weight()));
        let convert_entry =
            |(counts, (blocker, client)): (ContendedKeyCounts, (Blocker, Arc<str>))| ContendedKey {
                key: blocker.get_key().into(),
                wait_count: counts.wait_count,
                wait_time_us: counts.wait_time_us,
                conflict_count: counts.conflict_count,
                blocking_xid: blocker.to_xid(),
                blocking_client: blocker.client_name.as_deref().unwrap_or_default().into(),
                waiting_client: client.to_string(),
            };
        entries.into_iter().take(key_limit).map(convert_entry).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_key_that_starts_late_is_counted_among_many_others_in_fixed_memory() {
        let (mut entries, counts) =
            (Vec::new(), ContendedKeyCounts { conflict_count: 1, ..Default::default() });
        for index in 1..=100_000 {
            let is_hot = index > 50_000 && index % 10 == 0;
            add_to_shard(&mut entries, if is_hot { 0 } else { index }, counts, ());
        }
        assert_eq!(entries.len(), KEYS_PER_CONTENTION_SHARD);
        for entry in &entries {
            assert_eq!(entry.counts.conflict_count, if entry.key_hash == 0 { 5000 } else { 1 });
        }
        assert!(entries.iter().any(|entry| entry.key_hash == 0));
    }
}
