//! What copying a log needs from it: its tip, a hook in the writer, and raw batches.
//! `docs/replication.md` describes the protocol that uses them.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{
    batch::{BLOCK_SIZE, BatchHeader},
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError},
    log::Log,
    manifest::Manifest,
    reader::Batch,
    segment::{Location, SegmentId},
};

/// The writer takes no batch while this many are unconfirmed. A startup relies on the value to tell
/// which records of a damaged log may have been acknowledged, so a release must not lower it.
pub const MAX_UNCONFIRMED_BATCH_COUNT: usize = 32;
/// The same for their bytes, which bounds the memory of a replicator's queue.
pub const MAX_UNCONFIRMED_BYTES: usize = 8 << 20;
const WRITE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The last batch of a log. An incarnation writes each location once, so two logs that have a batch
/// of the same incarnation at the same location are identical up to there.
///
/// The order is that of Raft: the later incarnation, then the longer log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogTip {
    pub incarnation: u64,
    pub last_batch: Location,
    pub next_batch: Location,
    /// The last record.
    pub sequence: u64,
}

impl LogTip {
    pub(crate) fn new(header: &BatchHeader, last_batch: Location, sequence: u64) -> Self {
        let next_batch = last_batch.skip_batch(header.get_batch_length(), header.ends_segment);
        Self { incarnation: header.incarnation, last_batch, next_batch, sequence }
    }
}

impl Batch<'_> {
    pub fn compute_tip(&self) -> LogTip {
        let next_sequence = self.header.first_sequence + self.parse_records().count() as u64;
        LogTip::new(&self.header, self.location, next_sequence.saturating_sub(1))
    }
}

impl Location {
    pub fn skip_batch(self, length: usize, ends_segment: bool) -> Self {
        if ends_segment {
            Self { segment: self.segment.get_successor(), offset: 0 }
        } else {
            self.advance_by(length as u32)
        }
    }
}

/// The free space and the reserve of another copy, once it has received every file that the store has now.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaSpace {
    /// While it still has the segments that the store has removed. It receives files before it removes any.
    pub usable_bytes: u64,
    /// After it has removed those too.
    pub eventual_bytes: u64,
    /// Likewise for its inodes.
    pub usable_inode_count: u64,
    pub eventual_inode_count: u64,
    /// Its latest file set has failed, so it may never remove them.
    pub has_file_set_failed: bool,
}

/// A store's current tables, which every other copy must receive.
#[derive(Clone, Copy, Debug, Default)]
pub struct IndexSize {
    pub byte_count: u64,
    pub table_count: u64,
}

/// Keeps other copies of the log.
pub trait Replicator: Send + Sync {
    /// Called for each batch in order, before the batch that ends at `tip` is written. Those after `synced_tip` cannot be
    /// read from the directory yet. Must not block.
    fn send_batch(&self, tip: LogTip, bytes: &[u8], synced_tip: LogTip);
    /// Called after [`crate::EpochRounds::get_requested_round`] has grown. Must not block.
    fn send_requested_round(&self);
    /// False while it is known that no copy can confirm a batch or a round.
    fn is_connected(&self) -> bool;
    /// False while no other copy belongs to the store, although one may be catching up.
    fn has_members(&self) -> bool;
    /// Whether the copies have room for more of the cleaner's output than `manifest` lists.
    fn permits_cleaning(&self, manifest: &Manifest) -> bool;
    /// False if a write quorum needs a copy that must reserve space for the cleaner's output, and has not done so for
    /// `byte_count` more.
    fn covers_output(&self, _manifest: &Manifest, _byte_count: u64) -> bool {
        true
    }
    /// The space of the counting copy that has the most, if that is known, for a store of `manifest` and `index_size`.
    fn estimate_space(&self, _manifest: &Manifest, _index_size: IndexSize) -> Option<ReplicaSpace> {
        None
    }
    /// Returns whether a damaged batch of the segment was replaced with an intact copy.
    fn repair_segment(&self, segment: SegmentId) -> BoxFuture<'_, bool>;
}

pub(crate) struct Replication {
    replicator: Arc<dyn Replicator>,
    sent_sequence: AtomicU64,
}

impl Replication {
    pub fn has_members(&self) -> bool {
        self.replicator.has_members()
    }

    /// Returns [`Self::has_members`].
    pub fn send_batch(&self, tip: LogTip, bytes: &[u8], synced_tip: LogTip) -> bool {
        self.sent_sequence.store(tip.sequence, Ordering::SeqCst);
        self.replicator.send_batch(tip, bytes, synced_tip);
        self.has_members()
    }
}

/// The batches that are synced here, but that the replicator has not confirmed.
#[derive(Default)]
pub(crate) struct UnconfirmedBatches {
    /// The tip after each batch, and its length.
    batches: VecDeque<(LogTip, usize)>,
    byte_count: usize,
    /// May be ahead of the local sync.
    confirmed_tip: Option<LogTip>,
    /// See [`Log::stop_writing`].
    is_stopped: bool,
}

impl UnconfirmedBatches {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn is_full(&self) -> bool {
        !self.has_capacity(std::iter::empty())
    }

    /// Whether another batch may follow these, and unsynced ones of `unsynced_lengths`.
    pub fn has_capacity(&self, unsynced_lengths: impl ExactSizeIterator<Item = usize>) -> bool {
        !self.is_stopped
            && self.batches.len() + unsynced_lengths.len() < MAX_UNCONFIRMED_BATCH_COUNT
            && self.byte_count + unsynced_lengths.sum::<usize>() < MAX_UNCONFIRMED_BYTES
    }

    /// Returns whether the batch is unconfirmed. If not, it is durable.
    pub fn add_synced_batch(&mut self, tip: LogTip, length: usize) -> bool {
        let is_unconfirmed = self.confirmed_tip < Some(tip);
        if is_unconfirmed {
            self.batches.push_back((tip, length));
            self.byte_count += length;
        }
        is_unconfirmed
    }

    /// Returns the last sequence number that the confirmation makes durable.
    fn remove_through(&mut self, confirmed_tip: LogTip) -> Option<u64> {
        self.confirmed_tip = self.confirmed_tip.max(Some(confirmed_tip));
        let mut sequence = None;
        while let Some((tip, length)) = self.batches.pop_front_if(|(tip, _)| *tip <= confirmed_tip) {
            self.byte_count -= length;
            sequence = Some(tip.sequence);
        }
        sequence
    }
}

impl Log {
    /// Applies to the batches that the writer takes from now on. Only the first call has an effect.
    pub fn set_replicator(&self, replicator: Arc<dyn Replicator>) {
        let sent_sequence = AtomicU64::new(self.get_end_position().sequence);
        self.0.replication.get_or_init(|| Replication { replicator, sent_sequence });
    }

    /// Reports that the followers which have every batch up to `tip` are a write quorum together with this directory.
    /// `LEADER_SYNC`: no batch is committed before its local sync, so the last leader's disk has every commit.
    pub fn confirm_batches(&self, tip: LogTip) {
        let shared = &*self.0;
        let durable_sequence = shared.state.lock().unconfirmed.remove_through(tip);
        if let Some(sequence) = durable_sequence {
            shared.durable.advance_to(sequence);
        }
        shared.hand_over(shared.state.lock());
    }

    /// Returns the final tip. The records that are not being written yet never will be.
    pub async fn stop_writing(&self) -> LogTip {
        self.0.state.lock().unconfirmed.is_stopped = true;
        while self.0.state.lock().is_busy() && !self.0.is_closing() {
            sleep(WRITE_POLL_INTERVAL).await;
        }
        self.get_tip()
    }

    pub fn get_replicator(&self) -> Option<&dyn Replicator> {
        self.0.replication.get().map(|replication| &*replication.replicator)
    }

    /// With a replicator: no record after this one has been sent to it yet.
    pub fn get_sent_sequence(&self) -> Option<u64> {
        self.0.replication.get().map(|replication| replication.sent_sequence.load(Ordering::SeqCst))
    }

    /// The last batch that is synced in this directory.
    pub fn get_tip(&self) -> LogTip {
        self.0.state.lock().synced_tip
    }

    /// Repairs a synced batch with an intact copy. A failed write or sync fails the log, like any other: the
    /// cache could keep pages that the device lacks, and hide the damage from reads and from the scrub.
    pub fn overwrite_batch(&self, batch: &Batch<'_>) -> Result<(), LogError> {
        let (path, _guard) = (self.get_segment_path(batch.location.segment), self.hold_ownership()?);
        let file = self.environment.file_system.open_for_writing(&path).with_path(IoAction::Open, &path)?;
        let write_result =
            file.write_at(batch.bytes, batch.location.offset.into()).with_path(IoAction::Write, &path);
        let sync_result = file.sync().with_path(IoAction::Sync, &path);
        // Also after an error, because the cache outlives the process.
        let eviction_result = file.drop_cache().with_path(IoAction::Evict, &path);
        write_result.and(sync_result).and(eviction_result).inspect_err(|error| self.fail_with(error.clone()))
    }

    /// Fails every pending and later wait for durability with `error`.
    pub fn fail_with(&self, error: LogError) {
        self.0.fail_with(error);
    }
}

impl LogDirectory {
    /// The segments that have batches in a log that ends at `tip`, with their lengths.
    pub fn list_used_segments(&self, tip: LogTip) -> Vec<(SegmentId, u64)> {
        (self.get_manifest().segments.iter())
            .filter(|(segment, _)| !segment.is_head() || **segment <= tip.last_batch.segment)
            .map(|(segment, length)| (*segment, u64::from(*length)))
            .collect()
    }

    /// Returns the offset of the first batch from `offset` on that needs a repair, in a log that ends at `tip`.
    /// That includes one that is unreadable in two attempts, whose bytes may be intact: the result permits
    /// replacing the batch with a copy, but not discarding it.
    pub fn find_segment_damage(
        &self,
        segment: SegmentId,
        mut offset: u32,
        tip: LogTip,
    ) -> Result<Option<u32>, LogError> {
        let end_offset = if segment == tip.next_batch.segment { tip.next_batch.offset } else { u32::MAX };
        let result = self.open_reader(segment).and_then(|mut reader| {
            reader.is_background = true;
            reader.skip_intact_batches(&mut offset, end_offset)
        });
        match result {
            Ok(true) => Ok(None),
            Err(error) if error.is_resource_exhausted() => Err(error),
            Ok(false) | Err(_) => Ok(Some(offset)),
        }
    }

    /// Whether the log that ends at `tip` is a prefix of this one, which ends at `own_tip`, and no
    /// batch in between has been cleaned.
    pub fn verify_prefix(&self, tip: LogTip, own_tip: LogTip) -> Result<bool, LogError> {
        let manifest = self.get_manifest();
        let numbers = tip.last_batch.segment.get_number()..=own_tip.last_batch.segment.get_number();
        let read_header = || self.open_reader(tip.last_batch.segment)?.read_header(tip.last_batch.offset);
        Ok(tip <= own_tip
            && numbers
                .into_iter()
                .all(|number| manifest.segments.contains_key(&SegmentId::from_head_number(number)))
            && (tip.incarnation == own_tip.incarnation
                || read_header()?.is_some_and(|header| header.incarnation == tip.incarnation)))
    }

    /// Returns the synced batches from `start` to `end`, or to the end of the segment, or the first
    /// that reach `max_length` bytes.
    pub fn read_batches(
        &self,
        start: Location,
        end: Location,
        max_length: usize,
    ) -> Result<Vec<u8>, LogError> {
        Ok(self.read_batches_and_tip(start, end, max_length)?.0)
    }

    /// [`Self::read_batches`], with the tip after the last of them.
    pub fn read_batches_and_tip(
        &self,
        start: Location,
        end: Location,
        max_length: usize,
    ) -> Result<(Vec<u8>, Option<LogTip>), LogError> {
        let mut reader = self.open_reader(start.segment)?;
        if start.segment == end.segment {
            reader.limit_length(end.offset);
        }
        let (mut bytes, mut location, mut tip) = (Vec::new(), start, None);
        while location < end && location.segment == start.segment && bytes.len() < max_length {
            let Some(batch) = reader.read_batch(location.offset)?.filter(|batch| batch.is_intact()) else {
                let path = self.get_segment_path(start.segment);
                return Err(LogError::from_corruption(&path, location.offset, "batch is damaged"));
            };
            bytes.extend_from_slice(batch.bytes);
            location = location.skip_batch(batch.bytes.len(), batch.header.ends_segment);
            tip = Some(batch.compute_tip());
        }
        Ok((bytes, tip))
    }
}

impl crate::reader::SegmentReader {
    /// Returns the offset of the first damaged batch from `offset` up to `end_offset`, or up to the
    /// batch that ends the segment. A failed read is an error, and not damage.
    pub fn find_damage(&mut self, mut offset: u32, end_offset: u32) -> Result<Option<u32>, LogError> {
        Ok((!self.skip_intact_batches(&mut offset, end_offset)?).then_some(offset))
    }

    /// Returns whether all batches are intact. Otherwise `offset` is that of the damaged or unreadable one.
    fn skip_intact_batches(&mut self, offset: &mut u32, end_offset: u32) -> Result<bool, LogError> {
        while *offset < end_offset {
            match self.read_batch(*offset)?.filter(|batch| batch.is_intact()) {
                None => return Ok(false),
                Some(batch) if batch.header.ends_segment => break,
                Some(batch) => *offset += batch.bytes.len() as u32,
            }
        }
        Ok(true)
    }

    /// Yields the valid headers at any offset, also those that follow damage, and an error for each
    /// unreadable block.
    pub fn read_headers(&mut self) -> impl DoubleEndedIterator<Item = Result<BatchHeader, LogError>> {
        let offsets = (0..self.get_file_length()).step_by(BLOCK_SIZE);
        offsets.filter_map(|offset| self.read_header(offset as u32).transpose())
    }
}
