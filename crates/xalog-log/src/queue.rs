//! The batches that are not written yet. Appending fixes a record's sequence number and location.

use std::{collections::VecDeque, mem};

use tokio::time::Instant;

use crate::{
    batch::{BLOCK_SIZE, BatchBuilder, copy},
    large_payload::LargePayload,
    record::RecordBuffer,
    segment::{Location, LogPosition, SegmentId},
    tuning::MAX_BATCH_BODY_LENGTH,
};

#[derive(Clone, Copy, Debug)]
pub struct Appended {
    pub sequence: u64,
    pub location: Location,
    pub length: u32,
}

/// When the sync of a record starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SyncMode {
    #[default]
    Immediate,
    /// With that of the next immediate record, at the first [`crate::Log::wait_until_durable`] that covers it, or after
    /// `MAX_SYNC_DELAY`.
    Deferred,
}

impl SyncMode {
    pub fn from_flag(defers_sync: bool) -> Self {
        if defers_sync { Self::Deferred } else { Self::Immediate }
    }
}

/// The first deferred record of a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Deferral {
    pub sequence: u64,
    pub time: Instant,
}

pub(crate) struct BatchQueue {
    salt: u64,
    closed_batches: VecDeque<BatchBuilder>,
    open_batch: BatchBuilder,
    /// The length of the open batch's segment.
    segment_length: usize,
    /// The last record appended.
    pub position: LogPosition,
    /// The records after this one are deferred, and nothing waits for them.
    pub due_sequence: u64,
    /// `None` while the deferral timer waits for a signal.
    pub last_deferral: Option<Deferral>,
    /// The buffer of the last batch written.
    pub spare_buffer: Vec<u8>,
}

impl BatchQueue {
    pub fn new(salt: u64, position: LogPosition, next_batch: Location, segment_length: usize) -> Self {
        Self {
            salt,
            closed_batches: VecDeque::new(),
            open_batch: BatchBuilder::new(salt, next_batch, position.sequence + 1, Vec::new()),
            segment_length,
            position,
            due_sequence: position.sequence,
            last_deferral: None,
            spare_buffer: Vec::new(),
        }
    }

    pub fn get_open_segment(&self) -> SegmentId {
        self.open_batch.start.segment
    }

    /// The open batch, unless closed ones precede it.
    pub fn get_only_batch(&self) -> Option<&BatchBuilder> {
        self.closed_batches.is_empty().then_some(&self.open_batch)
    }

    pub fn list_batches(&self) -> impl Iterator<Item = &BatchBuilder> {
        self.closed_batches.iter().chain([&self.open_batch])
    }

    pub fn is_empty(&self) -> bool {
        self.closed_batches.is_empty() && self.open_batch.get_body_length() == 0
    }

    /// False if the queue is empty, or is one open batch of deferred records.
    pub fn has_due_batch(&self) -> bool {
        !self.closed_batches.is_empty() || self.is_in_open_batch(self.due_sequence)
    }

    pub fn mark_due(&mut self, sequence: u64) {
        self.due_sequence = sequence.clamp(self.due_sequence, self.position.sequence);
    }

    pub fn is_in_open_batch(&self, sequence: u64) -> bool {
        sequence >= self.open_batch.first_sequence
    }

    /// Returns whether the deferral timer needs a signal.
    pub fn record_deferral(&mut self, sequence: u64) -> bool {
        self.last_deferral.is_none_or(|deferral| !self.is_in_open_batch(deferral.sequence))
            && self.last_deferral.replace(Deferral { sequence, time: Instant::now() }).is_none()
    }

    pub fn count_unused_segment_bytes(&self) -> usize {
        self.segment_length.saturating_sub(self.open_batch.get_end_offset(0))
    }

    /// Whether the open batch is the only one, and leaves its segment too little room for the next batch and its copy.
    pub fn lacks_room_for_copies(&self) -> bool {
        self.get_only_batch().filter(|batch| batch.get_body_length() > 0).is_some_and(|batch| {
            self.count_unused_segment_bytes()
                < copy::estimate_room(batch.get_body_length(), self.segment_length)
        })
    }

    #[inline]
    pub fn push_record(
        &mut self,
        record: &RecordBuffer,
        payload: Option<Box<LargePayload>>,
        get_segment_length: impl Fn(SegmentId) -> usize,
    ) -> Appended {
        let length = record.get_length() + payload.as_ref().map_or(0, |payload| payload.range.len());
        let is_staged = payload.as_ref().is_some_and(|payload| payload.file.is_some());
        let body_length = self.open_batch.get_body_length();
        if body_length > 0 && (payload.is_some() || body_length + length > MAX_BATCH_BODY_LENGTH) {
            self.close_batch(is_staged, &get_segment_length);
        }
        // A record never spans segments. One that is larger than a segment extends an empty one.
        let is_segment_empty = self.open_batch.start.offset == 0 && self.open_batch.get_body_length() == 0;
        if !is_segment_empty && (is_staged || self.open_batch.get_end_offset(length) > self.segment_length) {
            self.close_batch(true, &get_segment_length);
        }
        let sequence = self.position.sequence + 1;
        self.position = LogPosition { sequence, batch: self.open_batch.start };
        let location = match payload {
            None => self.open_batch.push_record(record, sequence),
            Some(payload) => {
                let location = self.open_batch.push_large_record(record, sequence, *payload);
                // Another record would reallocate the buffer.
                self.close_batch(false, &get_segment_length);
                location
            }
        };
        Appended { sequence, location, length: length as u32 }
    }

    /// Queues the open batch, even if it is empty.
    pub fn close_batch(&mut self, ends_segment: bool, get_segment_length: impl Fn(SegmentId) -> usize) {
        let end_offset = self.open_batch.get_end_offset(0);
        assert!(
            u32::try_from(end_offset).is_ok(),
            "offset {end_offset} would wrap to the start of its segment"
        );
        let mut next_start = Location { segment: self.get_open_segment(), offset: end_offset as u32 };
        if ends_segment || end_offset + BLOCK_SIZE > self.segment_length {
            self.open_batch.ends_segment = true;
            next_start = Location { segment: next_start.segment.get_successor(), offset: 0 };
            self.segment_length = get_segment_length(next_start.segment);
        }
        let next_batch = BatchBuilder::new(
            self.salt,
            next_start,
            self.position.sequence + 1,
            mem::take(&mut self.spare_buffer),
        );
        self.closed_batches.push_back(mem::replace(&mut self.open_batch, next_batch));
    }

    /// Undoes [`Self::pop_batch`], but leaves the batch closed.
    pub fn restore_batch(&mut self, batch: BatchBuilder) {
        self.closed_batches.push_front(batch);
    }

    /// Returns the oldest batch and the last sequence number that its sync makes durable.
    pub fn pop_batch(
        &mut self,
        get_segment_length: impl Fn(SegmentId) -> usize,
    ) -> Option<(BatchBuilder, u64)> {
        if self.closed_batches.is_empty() && self.open_batch.get_body_length() > 0 {
            self.close_batch(false, get_segment_length);
        }
        let batch = self.closed_batches.pop_front()?;
        Some((batch, self.closed_batches.front().unwrap_or(&self.open_batch).first_sequence - 1))
    }
}
