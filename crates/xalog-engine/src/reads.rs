//! Reads of the index and of values. Each runs on the calling thread if its data is in memory. Otherwise
//! the missing range is loaded asynchronously or by a blocking thread, so a cold read never delays a cached one.
//!
//! A request's first cold read waits for admission, and its later ones do not. In a single queue, an
//! overloaded disk would advance every request a little and finish none before its client's timeout.

use std::sync::Arc;

use futures::future::OptionFuture;
use tokio::time::Instant;
use xalog_index::{Entry, Generation, IndexError, Key, Value};
use xalog_log::{Location, LogDirectory, LogError, ReadError, SegmentId};
use xalog_platform::file_system::ReadMode;
use xalog_proto::ErrorCode;

use crate::{
    admission::AdmissionTicket,
    engine::Node,
    error::StoreError,
    format::{
        branch_id::BranchId,
        keys::describe_key,
        records::{Outcome, VALUE_CHECKSUM_SIZE, verify_value},
    },
    request_error::RequestError,
    state::{
        branches::{BranchLookup, BranchShard},
        released::is_expired,
    },
};

/// An index block and a value. A read starts over and queues again for each range that it loads, so one
/// that needs more goes to a blocking thread.
const MAX_LOAD_COUNT: usize = 2;

#[derive(Clone, Copy)]
pub enum ReadPriority {
    /// New work, which is refused if the disk is overloaded.
    Unadmitted(AdmissionTicket),
    /// A decision, or work that has already started.
    Admitted,
}

impl ReadPriority {
    pub fn for_new_work(client: &str) -> Self {
        Self::Unadmitted(AdmissionTicket::new(client, None))
    }
}

pub enum ReadFailure {
    WouldBlock,
    /// The value is in a batch that is not written yet. It is once this record is durable.
    NotWritten(u64),
    /// The cleaner has moved the value.
    SegmentRemoved,
    DamagedValue(LogError),
    Store(StoreError),
}

impl From<IndexError> for ReadFailure {
    fn from(error: IndexError) -> Self {
        match error {
            IndexError::WouldBlock => Self::WouldBlock,
            error => Self::Store(error.into()),
        }
    }
}

/// Reads and verifies the value at a synced location.
pub fn read_stored_value(
    directory: &LogDirectory,
    key: &[u8],
    value: Value,
    mode: ReadMode,
) -> Result<Vec<u8>, ReadFailure> {
    let Value::Location { segment, offset, length } = value else {
        return Err(ReadFailure::Store(StoreError::IndexDamaged(format!(
            "key {} has no location",
            describe_key(key)
        ))));
    };
    let location = Location { segment: SegmentId(segment), offset };
    let mut stored = vec![0; length as usize + VALUE_CHECKSUM_SIZE as usize];
    directory.read_at(location, &mut stored, mode).map_err(|error| match error {
        ReadError::WouldBlock => ReadFailure::WouldBlock,
        ReadError::SegmentRemoved => ReadFailure::SegmentRemoved,
        ReadError::Failed(error) if error.is_resource_exhausted() => ReadFailure::Store(error.into()),
        ReadError::Failed(error) => ReadFailure::DamagedValue(error),
    })?;
    if verify_value(key, &stored).is_none() {
        let reason = format!("checksum mismatch in the value of key {}", describe_key(key));
        let path = directory.get_segment_path(location.segment);
        return Err(ReadFailure::DamagedValue(LogError::from_corruption(&path, offset, reason)));
    }
    stored.drain(..VALUE_CHECKSUM_SIZE as usize);
    Ok(stored)
}

impl Node {
    /// Runs `read`, first in [`ReadMode::CachedOnly`]. A cold read raises `priority`.
    pub async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        priority: &mut ReadPriority,
        read: impl Fn(&Self, ReadMode) -> Result<T, ReadFailure> + Send + Sync + 'static,
    ) -> Result<T, RequestError> {
        self.environment.yield_at("read.before_lookup").await;
        match read(self, ReadMode::CachedOnly) {
            Ok(result) => Ok(result),
            Err(failure) => Box::pin(self.retry_read(priority, Arc::new(read), failure)).await,
        }
    }

    async fn retry_read<T: Send + 'static>(
        self: &Arc<Self>,
        priority: &mut ReadPriority,
        read: Arc<impl Fn(&Self, ReadMode) -> Result<T, ReadFailure> + Send + Sync + 'static>,
        mut failure: ReadFailure,
    ) -> Result<T, RequestError> {
        let (mut load_count, mut _permit) = (0, None);
        loop {
            // Taken before any await, because it belongs to this thread's latest read.
            let load =
                self.environment.file_system.take_missed_read().filter(|_| load_count < MAX_LOAD_COUNT);
            let start_time = Instant::now();
            if !matches!(failure, ReadFailure::Store(_))
                && let ReadPriority::Unadmitted(ticket) = std::mem::replace(priority, ReadPriority::Admitted)
            {
                _permit = Some(self.admission_queue.admit_disk_read(ticket).await?);
            }
            let result = match failure {
                ReadFailure::WouldBlock | ReadFailure::SegmentRemoved => {
                    load_count += 1;
                    let result = if OptionFuture::from(load).await == Some(true) {
                        read(self, ReadMode::CachedOnly)
                    } else {
                        let (node, read) = (self.clone(), read.clone());
                        let job = self.environment.run_blocking(move || read(&node, ReadMode::Blocking));
                        job.await.ok_or_else(|| self.refuse_stopped())?
                    };
                    self.warm_up.add_cold_read(start_time.elapsed());
                    result
                }
                ReadFailure::NotWritten(sequence) => {
                    self.log.wait_until_durable(sequence).await.map_err(|_| self.refuse_stopped())?;
                    read(self, ReadMode::CachedOnly)
                }
                ReadFailure::DamagedValue(error) => {
                    self.counters.add_damaged_read();
                    tracing::error!(%error, "cannot read a value");
                    if !self.get_store_view().repair_from_mirror(&error).await {
                        return Err(RequestError::new(ErrorCode::DataCorrupted, error.to_string()));
                    }
                    read(self, ReadMode::CachedOnly)
                }
                ReadFailure::Store(StoreError::Log(error)) if error.is_resource_exhausted() => {
                    return Err(RequestError::new(ErrorCode::Overloaded, error.to_string()));
                }
                ReadFailure::Store(error @ StoreError::TableDamaged(_)) => {
                    return Err(self.index_repair.refuse_read(&error));
                }
                ReadFailure::Store(error) => {
                    self.stop_with(error.into());
                    return Err(self.refuse_stopped());
                }
            };
            match result {
                Ok(result) => return Ok(result),
                Err(next_failure) => failure = next_failure,
            }
        }
    }

    /// Reads the value that `entry` points at. The caller's lock keeps the key's value the same,
    /// but the cleaner may move it.
    pub fn read_value(
        &self,
        key: &Key,
        mut entry: Entry,
        mode: ReadMode,
    ) -> Result<Option<Vec<u8>>, ReadFailure> {
        loop {
            let Value::Location { segment, offset, length } = entry.value else { return Ok(None) };
            if let Some(value) = self.state.index.get_cached_value(key, entry.value) {
                return Ok(Some(value));
            }
            let location = Location { segment: SegmentId(segment), offset };
            let is_unsynced = entry.version > self.log.get_durable_sequence() && location.segment.is_head();
            if is_unsynced && location >= self.log.get_synced_end() {
                // Waiting for the sync would limit a key that one-phase commits update to one update per sync.
                let value = self.log.read_unsynced(location.advance_by(VALUE_CHECKSUM_SIZE), length as usize);
                return value.map(Some).ok_or(ReadFailure::NotWritten(entry.version));
            }
            match read_stored_value(&self.log, key, entry.value, mode) {
                Err(ReadFailure::SegmentRemoved) => match self.state.index.get(key, mode)? {
                    Some(moved) if moved == entry => {
                        let reason =
                            format!("key {} points at the removed {}", describe_key(key), location.segment);
                        return Err(ReadFailure::Store(StoreError::IndexDamaged(reason)));
                    }
                    Some(moved) => entry = moved,
                    None => return Ok(None),
                },
                result => {
                    return result
                        .inspect(|value| self.state.index.cache_value(key, entry.value, value))
                        .map(Some);
                }
            }
        }
    }

    /// Runs `action` with the XID's shard locked and its state known. The shard is not held while
    /// an outcome is read from the disk.
    pub async fn with_branch<T>(
        self: &Arc<Self>,
        id: &BranchId,
        mut priority: ReadPriority,
        action: impl FnOnce(&mut BranchShard, BranchLookup) -> Result<T, RequestError>,
    ) -> Result<T, RequestError> {
        let mut earlier_lookup = None;
        loop {
            {
                let mut shard = self.state.branches.lock_shard(id);
                if let Some(known) = self.find_state(&shard, id, earlier_lookup) {
                    return action(&mut shard, known);
                }
            }
            let key = id.clone();
            let lookup = self.run_read(&mut priority, move |node, mode| {
                let generation = node.state.index.get_generation();
                Ok((generation, node.state.index.get(key.as_key(), mode)?))
            });
            earlier_lookup = Some(Box::pin(lookup).await?);
        }
    }

    /// Returns `None` if that needs the disk, or if the lookup fails: the blocking one reports why.
    fn find_state(
        &self,
        shard: &BranchShard,
        id: &BranchId,
        earlier_lookup: Option<(Generation, Option<Entry>)>,
    ) -> Option<BranchLookup> {
        if let Some(known) = shard.find_branch(id) {
            return Some(known);
        }
        if self.state.read_released().find_range(id.get_transaction_key()).is_some() {
            return Some(BranchLookup::Released);
        }
        let index = &self.state.index;
        let entry = match earlier_lookup {
            None => index.get(id.as_key(), ReadMode::CachedOnly).ok()?,
            Some((generation, entry)) => {
                index.get_since(id.as_key(), generation, ReadMode::CachedOnly).ok()?.or(entry)
            }
        };
        let decided = entry.and_then(|entry| match entry.value {
            Value::Outcome { kind, time } if !is_expired(id.as_key(), time, self.get_outcome_expiry()) => {
                Some(BranchLookup::Decided {
                    outcome: Outcome::from_kind(kind)?,
                    sequence: entry.version,
                    is_heuristic: false,
                })
            }
            _ => None,
        });
        Some(decided.unwrap_or(BranchLookup::Unknown))
    }
}
