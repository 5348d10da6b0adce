//! Reads the records of whole segments, independently of each other, so that threads can share a log.

use parking_lot::Mutex;

use crate::{
    batch::BLOCK_SIZE,
    directory::LogDirectory,
    error::LogError,
    manifest::Incarnation,
    reader::{Batch, ValueDamageCheck},
    record::Record,
    replication::LogTip,
    segment::{Location, LogPosition, SegmentId},
    tuning::MAX_SMALL_BATCH_LENGTH,
};

/// What a replay needs to know of a head segment in order to skip it.
pub struct ScannedHead {
    /// The first batch of each incarnation within the segment.
    pub(crate) incarnations: Vec<Incarnation>,
    pub(crate) last_record: Option<LogPosition>,
    pub(crate) tip: LogTip,
    pub(crate) end_offset: u32,
}

pub struct SegmentScanner<'a> {
    directory: &'a LogDirectory,
    /// Only one thread at a time buffers a batch above [`MAX_SMALL_BATCH_LENGTH`].
    large_batch_lock: Mutex<()>,
    is_background: bool,
    has_only_value_damage: ValueDamageCheck,
}

impl<'a> SegmentScanner<'a> {
    pub fn new(directory: &'a LogDirectory, has_only_value_damage: ValueDamageCheck) -> Self {
        Self { directory, large_batch_lock: Mutex::default(), is_background: false, has_only_value_damage }
    }

    /// For a log that is being written, whose syncs must not queue behind the scan.
    pub fn new_background(directory: &'a LogDirectory, has_only_value_damage: ValueDamageCheck) -> Self {
        Self { is_background: true, ..Self::new(directory, has_only_value_damage) }
    }

    /// Calls `visitor` on each record of `segment`, up to `end` if that lies in it. All of those must be
    /// synced, so a missing batch is corruption. Returns `None` for a sealed segment.
    pub fn scan_segment<E: From<LogError>>(
        &self,
        segment: SegmentId,
        end: Option<LogPosition>,
        mut visitor: impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<Option<ScannedHead>, E> {
        // Declared before the reader, whose buffer keeps its size to the end of the segment.
        let mut large_batch_guard = None;
        let mut reader = self.directory.open_reader(segment)?;
        reader.is_background = self.is_background;
        let mut head: Option<ScannedHead> = None;
        loop {
            if reader.peek_batch_length()? > MAX_SMALL_BATCH_LENGTH {
                large_batch_guard.get_or_insert_with(|| self.large_batch_lock.lock());
            }
            let Some(batch) = reader.read_next_batch()? else { return Ok(head) };
            if !segment.is_head() {
                batch.check_record_positions(self.has_only_value_damage)?;
                batch.parse_records().try_for_each(|record| visitor(record?))?;
                continue;
            }
            let (first_sequence, mut incarnations, mut last_record) = match head {
                Some(head) => (head.tip.sequence + 1, head.incarnations, head.last_record),
                None => (batch.header.first_sequence, Vec::new(), None),
            };
            if incarnations.last().is_none_or(|last| last.id < batch.header.incarnation) {
                incarnations.push(Incarnation { id: batch.header.incarnation, first_sequence });
            }
            let tip = batch.visit_records_in_sequence(first_sequence, |record| {
                last_record = Some(LogPosition { sequence: record.sequence, batch: batch.location });
                if end.is_none_or(|end| record.sequence <= end.sequence) { visitor(record) } else { Ok(()) }
            })?;
            let end_offset = batch.location.offset + batch.bytes.len() as u32;
            head = Some(ScannedHead { incarnations, last_record, tip, end_offset });
            if end.is_some_and(|end| end.batch == batch.location) {
                return Ok(head);
            }
        }
    }

    /// Continues a [`Self::scan_segment`] that has met damage after the record at `offset`, or after none if that
    /// is 0. It visits only intact batches. Returns a sequence number that no skipped record exceeds, which is
    /// `u64::MAX` unless a later batch of a head segment shows it.
    pub fn scan_past_damage<E: From<LogError>>(
        &self,
        Location { segment, offset }: Location,
        end: LogPosition,
        mut visitor: impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<u64, E> {
        let _guard = self.large_batch_lock.lock();
        let mut reader = self.directory.open_reader(segment)?;
        reader.is_background = self.is_background;
        let mut offset = (offset as usize).next_multiple_of(BLOCK_SIZE);
        let (mut last_sequence, mut skipped_sequence) = (0, 0);
        while offset < reader.get_file_length() {
            let Some(batch) = reader.read_batch(offset as u32)?.filter(Batch::is_intact) else {
                offset += BLOCK_SIZE;
                continue;
            };
            if segment.is_head() {
                let first_sequence = batch.header.first_sequence;
                if first_sequence != last_sequence + 1 {
                    skipped_sequence =
                        skipped_sequence.max(last_sequence).max(first_sequence.saturating_sub(1));
                }
                let visit_record = |record: Record<'_>| {
                    if record.sequence <= end.sequence { visitor(record) } else { Ok(()) }
                };
                last_sequence = batch.visit_records_in_sequence(first_sequence, visit_record)?.sequence;
            } else {
                skipped_sequence = u64::MAX;
                batch.parse_records().try_for_each(|record| visitor(record?))?;
            }
            if batch.header.ends_segment || batch.location == end.batch {
                return Ok(skipped_sequence);
            }
            offset += batch.bytes.len();
        }
        Ok(u64::MAX)
    }
}
