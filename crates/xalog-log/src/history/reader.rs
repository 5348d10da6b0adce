//! Reads the confirmed batches of the head segments in order, whether they are listed or in the history.
//!
//! It pins nothing. A batch counts only if it is intact, continues the sequence numbers, and belongs to an incarnation
//! of the manifest, so a file that is missing, recycled or from a discarded tail gives an error and never a gap.

use std::{ops::ControlFlow, sync::Arc};

use crate::{
    batch::{BLOCK_SIZE, BatchHeader},
    directory::LogDirectory,
    error::LogError,
    log::Log,
    reader::{Batch, SegmentReader},
    replication::LogTip,
    segment::{Location, LogPosition, SegmentId},
};

#[derive(Clone, Debug, thiserror::Error)]
pub enum HistoryError {
    /// Another member may still have the record.
    #[error("record {0} is not in this member's history any more")]
    Expired(u64),
    #[error(transparent)]
    Log(#[from] LogError),
}

/// One member's copy of the log at one moment.
#[derive(Clone)]
pub struct ConfirmedLog {
    pub directory: Arc<LogDirectory>,
    /// The end of the batches that are synced in `directory`.
    synced_end: Location,
    /// The last record that is both synced in `directory` and durable on a write quorum. It ends a batch.
    pub sequence: u64,
}

impl Log {
    /// `None` once the log has stopped. With a replicator, valid only after a batch of this incarnation is confirmed.
    pub fn get_confirmed_log(&self) -> Option<ConfirmedLog> {
        let durable_sequence = self.get_durable_sequence();
        (!self.0.is_closing())
            .then(|| ConfirmedLog::new(self.get_directory().clone(), self.get_tip(), durable_sequence))
    }

    /// Unlike [`Self::wait_until_durable`], it starts no sync, and `sequence` need not be appended yet.
    pub async fn watch_durable_sequence(&self, sequence: u64) -> Result<(), LogError> {
        self.0.durable.wait_for(sequence).await
    }
}

impl ConfirmedLog {
    pub fn new(directory: Arc<LogDirectory>, tip: LogTip, confirmed_sequence: u64) -> Self {
        Self { directory, synced_end: tip.next_batch, sequence: confirmed_sequence.min(tip.sequence) }
    }

    fn open_head(&self, segment: SegmentId) -> Result<Option<SegmentReader>, LogError> {
        let Some((file, path)) = self.directory.open_readable_segment(segment)? else { return Ok(None) };
        let mut reader = SegmentReader::new(file, path, segment, self.directory.identity.salt)?;
        if segment == self.synced_end.segment {
            reader.limit_length(self.synced_end.offset);
        }
        Ok(Some(reader))
    }

    /// Returns the first readable header of `segment`, with its block. Only in a listed segment can damage precede it.
    fn find_first_header(
        &self,
        segment: SegmentId,
    ) -> Result<Option<(usize, BatchHeader, SegmentReader)>, LogError> {
        let Some(mut reader) = self.open_head(segment)? else { return Ok(None) };
        let block_count = if self.is_listed(segment) { reader.get_file_length() / BLOCK_SIZE } else { 1 };
        for block in 0..block_count {
            if let Some(header) = reader.read_header((block * BLOCK_SIZE) as u32)? {
                return Ok(Some((block, header, reader)));
            }
        }
        Ok(None)
    }

    fn is_listed(&self, segment: SegmentId) -> bool {
        self.directory.get_manifest().segments.contains_key(&segment)
    }

    /// No readable batch has record `sequence`, and `previous` is the last before it. The record has expired, unless
    /// a listed segment lacks the header of the next batch.
    fn explain_gap(&self, previous: Option<LogTip>, sequence: u64) -> HistoryError {
        let start = previous.map_or(LogPosition::START.batch, |tip| tip.next_batch);
        let is_later = |&segment: &SegmentId| segment.is_head() && segment >= start.segment;
        let segment = self.directory.list_readable_segments(is_later).into_iter().next();
        let Some(location) = segment.map(|segment| start.max(Location { segment, offset: 0 })) else {
            return HistoryError::Expired(sequence);
        };
        let read_header = |mut reader: SegmentReader| reader.read_header(location.offset);
        match self.open_head(location.segment).and_then(|reader| reader.map(read_header).transpose()) {
            Ok(Some(None)) if location < self.synced_end && self.is_listed(location.segment) => {
                let path = self.directory.get_segment_path(location.segment);
                LogError::from_corruption(&path, location.offset, "batch is damaged").into()
            }
            Ok(_) => HistoryError::Expired(sequence),
            Err(error) => error.into(),
        }
    }

    /// Returns the last readable batch that starts at or before record `sequence`, by two binary searches.
    fn find_batch(&self, sequence: u64) -> Result<(Location, BatchHeader), HistoryError> {
        let is_written =
            |&segment: &SegmentId| segment.is_head() && Location { segment, offset: 0 } < self.synced_end;
        let mut segments = self.directory.list_readable_segments(is_written);
        let (mut range, mut found) = (0..segments.len(), None);
        while !range.is_empty() {
            let index = range.start.midpoint(range.end);
            match self.find_first_header(segments[index])? {
                Some((_, header, _)) if header.first_sequence > sequence => range.end = index,
                Some(first_header) => {
                    (range.start, found) = (index + 1, Some((segments[index], first_header)))
                }
                None => {
                    segments.remove(index);
                    range.end -= 1;
                }
            }
        }
        let (segment, (mut block, mut header, mut reader)) =
            found.ok_or_else(|| self.explain_gap(None, sequence))?;
        let mut end_block = reader.get_file_length() / BLOCK_SIZE;
        while block + 1 < end_block {
            let middle_block = block.midpoint(end_block);
            let read_header = |block| {
                let header = reader.read_header((block * BLOCK_SIZE) as u32).transpose()?;
                Some(header.map(|header| (block, header)))
            };
            match (middle_block..end_block).find_map(read_header).transpose()? {
                Some(next) if next.1.first_sequence <= sequence => (block, header) = next,
                _ => end_block = middle_block,
            }
        }
        Ok((Location { segment, offset: (block * BLOCK_SIZE) as u32 }, header))
    }

    /// Returns the batch at `location` and the tip after it. `sequence` is the record that the caller needs.
    fn read_batch<'a>(
        &self,
        reader: &'a mut SegmentReader,
        location: Location,
        sequence: u64,
    ) -> Result<(Batch<'a>, LogTip), HistoryError> {
        let batch = reader.read_batch(location.offset)?.filter(Batch::is_intact);
        let manifest = self.directory.get_manifest();
        let Some(batch) = batch else {
            let path = self.directory.get_segment_path(location.segment);
            return Err(match manifest.segments.contains_key(&location.segment) {
                true => LogError::from_corruption(&path, location.offset, "batch is damaged").into(),
                false => HistoryError::Expired(sequence),
            });
        };
        let tip = batch.check_records()?;
        if batch.header.first_sequence > sequence
            || !manifest.contains_point(tip.incarnation, tip.sequence, u64::MAX)
        {
            return Err(HistoryError::Expired(sequence));
        }
        Ok((batch, tip))
    }

    /// Returns the location after record `self.sequence`, or the log's end if that record's batch is gone. Blocks.
    pub fn find_next_batch(&self) -> Result<Location, HistoryError> {
        match self.visit_batch_of(self.sequence, |batch| Ok(batch.compute_tip().next_batch)) {
            Err(HistoryError::Expired(_)) => Ok(self.synced_end),
            result => result,
        }
    }

    /// Calls `visitor` with the batch of the confirmed record `sequence`, and reads nothing after it.
    pub(super) fn visit_batch_of<T>(
        &self,
        sequence: u64,
        visitor: impl FnOnce(&Batch<'_>) -> Result<T, LogError>,
    ) -> Result<T, HistoryError> {
        let (location, header) = self.find_batch(sequence)?;
        let mut reader = self.open_head(location.segment)?.ok_or(HistoryError::Expired(sequence))?;
        reader.limit_length(location.offset.saturating_add(header.get_batch_length() as u32));
        match self.read_batch(&mut reader, location, sequence)? {
            (batch, tip) if tip.sequence >= sequence => Ok(visitor(&batch)?),
            (_, tip) => Err(self.explain_gap(Some(tip), sequence)),
        }
    }
}

/// A reader's progress. It is valid on every member, because all have a confirmed batch at the same location.
#[derive(Clone, Copy, Debug)]
pub struct HistoryCursor {
    sequence: u64,
    next_batch: Option<Location>,
}

impl HistoryCursor {
    /// Starts at the batch of record `sequence + 1`, which may have earlier records too.
    pub fn after_record(sequence: u64) -> Self {
        Self { sequence, next_batch: None }
    }

    /// Starts at `next_batch`, which follows record `sequence`, and so skips no marker.
    pub fn at_batch(sequence: u64, next_batch: Location) -> Self {
        Self { next_batch: Some(next_batch), ..Self::after_record(sequence) }
    }

    /// The last record that has been read.
    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    /// Calls `visitor` with each further batch, markers included, up to that of `log.sequence` or until it breaks
    /// with the last record that it has read. The next call then starts at the batch of the following record. Blocks.
    pub fn read_batches<E: From<HistoryError>>(
        &mut self,
        log: &ConfirmedLog,
        mut visitor: impl FnMut(&Batch<'_>) -> Result<ControlFlow<u64>, E>,
    ) -> Result<(), E> {
        while self.sequence < log.sequence {
            let mut location = match self.next_batch {
                Some(location) => location,
                None => log.visit_batch_of(self.sequence + 1, |batch| Ok(batch.location))?,
            };
            let segment = location.segment;
            let reader = log.open_head(segment).map_err(HistoryError::from)?;
            let mut reader = reader.ok_or(HistoryError::Expired(self.sequence + 1))?;
            while self.sequence < log.sequence && location.segment == segment {
                let (batch, tip) = log.read_batch(&mut reader, location, self.sequence + 1)?;
                let flow = visitor(&batch)?;
                if let ControlFlow::Break(sequence) = flow
                    && sequence < tip.sequence
                {
                    *self = Self { sequence, next_batch: Some(location) };
                    return Ok(());
                }
                location = tip.next_batch;
                *self = Self { sequence: tip.sequence, next_batch: Some(location) };
                if flow.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}
