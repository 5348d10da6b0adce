//! A queue that is first in, first out for each client, and round-robin among clients.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
};

#[derive(Clone, Copy)]
pub struct EntryId {
    client_id: u64,
    sequence: u64,
}

/// The number of entries, and their memory.
#[derive(Clone, Copy, Default)]
pub struct QueueSize {
    pub entry_count: usize,
    pub byte_count: usize,
}

struct ClientQueue<T> {
    /// Each value comes with its size in bytes. Never empty.
    entries: BTreeMap<u64, (T, usize)>,
    byte_count: usize,
}

pub struct FairQueue<T> {
    clients: BTreeMap<u64, ClientQueue<T>>,
    last_served_client_id: u64,
    last_sequence: u64,
    size: QueueSize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            clients: BTreeMap::new(),
            last_served_client_id: 0,
            last_sequence: 0,
            size: QueueSize::default(),
        }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }

    pub fn get_size(&self) -> QueueSize {
        self.size
    }

    pub fn get_client_size(&self, client_id: u64) -> QueueSize {
        self.clients.get(&client_id).map_or_else(QueueSize::default, |client| QueueSize {
            entry_count: client.entries.len(),
            byte_count: client.byte_count,
        })
    }

    pub fn get_oldest_entry(&self, client_id: u64) -> Option<&T> {
        self.clients.get(&client_id)?.entries.values().next().map(|(value, _)| value)
    }

    pub fn push_entry(&mut self, client_id: u64, value: T, byte_count: usize) -> EntryId {
        self.last_sequence += 1;
        let client =
            self.clients.entry(client_id).or_insert(ClientQueue { entries: BTreeMap::new(), byte_count: 0 });
        client.entries.insert(self.last_sequence, (value, byte_count));
        client.byte_count += byte_count;
        self.size.entry_count += 1;
        self.size.byte_count += byte_count;
        EntryId { client_id, sequence: self.last_sequence }
    }

    /// Removes the oldest entry of the next client.
    pub fn pop_entry(&mut self) -> Option<T> {
        let later_clients = self.clients.range((Excluded(self.last_served_client_id), Unbounded));
        let (&client_id, client) = later_clients.chain(&self.clients).next()?;
        let sequence = *client.entries.keys().next().expect("a listed client has an entry");
        self.last_served_client_id = client_id;
        self.remove_entry(EntryId { client_id, sequence })
    }

    pub fn remove_entry(&mut self, id: EntryId) -> Option<T> {
        let client = self.clients.get_mut(&id.client_id)?;
        let (value, byte_count) = client.entries.remove(&id.sequence)?;
        client.byte_count -= byte_count;
        if client.entries.is_empty() {
            self.clients.remove(&id.client_id);
        }
        self.size.entry_count -= 1;
        self.size.byte_count -= byte_count;
        Some(value)
    }
}
