//! Packs survivors into a sealed segment, and remembers where each came from.

use std::{mem, sync::Arc};

use xalog_index::Value;
use xalog_log::{
    ChecksumSeed, Location, LogDirectory, LogError, Record, RecordBuffer, SealedWriter, SegmentId,
};

use crate::{
    format::{
        keys::KeyRange,
        records::{
            Decision, LogRecord, PrepareRecord, RelocatedRow, SegmentSummary, VALUE_CHECKSUM_SIZE,
            get_row_size, list_writes, pack_decisions,
        },
    },
    state::segments::extend_bounds,
};

const ROWS_RECORD_SIZE: usize = 64 << 10;
const DECISIONS_PER_RECORD: usize = 1024;

/// One [`LogRecord::Rows`]. Keys can make up most of an output, so the swap reads them back from it.
pub struct RelocatedRecord {
    pub payload: Location,
    metadata_length: u32,
    metadata_checksum: u32,
    /// The previous location of each row that is not a tombstone.
    pub source_segment: SegmentId,
    pub source_offsets: Box<[u32]>,
}

impl RelocatedRecord {
    pub fn read_rows(&self, directory: &LogDirectory) -> Result<Vec<RelocatedRow>, LogError> {
        let location = Location { offset: self.payload.offset - self.metadata_length, ..self.payload };
        let metadata = directory.read_listed_bytes(location, self.metadata_length as usize)?;
        if crc32c::crc32c(&metadata) != self.metadata_checksum {
            return Err(LogError::from_corruption(
                &directory.get_segment_path(location.segment),
                location.offset,
                "record metadata differs from what the cleaner has just written",
            ));
        }
        match postcard::from_bytes(&metadata) {
            Ok(LogRecord::Rows(rows)) => Ok(rows),
            _ => unreachable!("flush_rows encoded the metadata"),
        }
    }
}

pub enum Relocation {
    Rows(RelocatedRecord),
    Prepare {
        vote: Arc<PrepareRecord>,
        source: Location,
        destination: Location,
        payload_offset: u32,
        record_length: u32,
    },
}

/// When a copied decision will count as dead.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DecisionRetention {
    UntilRelease,
    /// It is obsolete, and kept only for the sake of its prepare record.
    UntilHorizon,
    /// Likewise, but a live list has advanced the horizon of that record's segment. Counting the decision as
    /// dead would make the cleaner copy it for ever.
    Indefinite,
}

pub struct PublishedOutput {
    pub segment: SegmentId,
    pub length: u32,
    pub summary: SegmentSummary,
    pub relocations: Vec<Relocation>,
}

#[derive(Default)]
struct PendingRows {
    rows: Vec<RelocatedRow>,
    payload: Vec<u8>,
    /// One for each row that is not a tombstone.
    source_offsets: Vec<u32>,
    checksum_offsets: Vec<u32>,
    source_segment: Option<SegmentId>,
    byte_count: usize,
}

pub struct Output<'a> {
    directory: &'a Arc<LogDirectory>,
    /// Created at the first survivor.
    writer: Option<SealedWriter>,
    summary: SegmentSummary,
    relocations: Vec<Relocation>,
    pending_rows: PendingRows,
    pending_decisions: Vec<(u64, Decision)>,
    pending_outcome_count: usize,
    pending_pinned_count: usize,
    /// The outcome with the lowest hash is a uniform sample.
    sample_hash: u32,
}

impl<'a> Output<'a> {
    pub fn new(directory: &'a Arc<LogDirectory>, horizon: u64) -> Self {
        Self {
            directory,
            writer: None,
            summary: SegmentSummary { horizon, ..SegmentSummary::default() },
            relocations: Vec::new(),
            pending_rows: PendingRows::default(),
            pending_decisions: Vec::new(),
            pending_outcome_count: 0,
            pending_pinned_count: 0,
            sample_hash: u32::MAX,
        }
    }

    pub fn get_length(&self) -> u64 {
        self.writer.as_ref().map_or(0, SealedWriter::get_length)
    }

    fn open_writer(&mut self) -> Result<&mut SealedWriter, LogError> {
        Ok(match &mut self.writer {
            Some(writer) => writer,
            empty => empty.insert(SealedWriter::create(self.directory)?),
        })
    }

    /// Only a copied prepare record has a sequence number of its own.
    fn append_record(&mut self, record: &RecordBuffer) -> Result<Location, LogError> {
        self.open_writer()?.append(record, 0)
    }

    fn add_pinned_sequence(&mut self, sequence: u64) {
        self.summary.pinned_sequence = self.summary.pinned_sequence.max(sequence);
    }

    pub fn add_prepare(&mut self, vote: Arc<PrepareRecord>, record: &Record<'_>) -> Result<(), LogError> {
        let payload_start = Location { offset: 0, ..record.location };
        let get_offset = |value| if let Value::Location { offset, .. } = value { Some(offset) } else { None };
        let checksum_offsets: Vec<u32> =
            list_writes(&vote.keys, payload_start).filter_map(|write| get_offset(write.value)).collect();
        let destination = self.open_writer()?.append_copy(record, &checksum_offsets)?;
        let (payload_offset, record_length) = (record.get_payload_offset(), record.get_length());

        extend_bounds(&mut self.summary.prepare_sequences, record.sequence);
        self.summary.copied_bytes += u64::from(record_length);
        self.relocations.push(Relocation::Prepare {
            vote,
            source: record.location,
            destination,
            payload_offset,
            record_length,
        });
        Ok(())
    }

    /// `stored` was at `source`, in a batch with `seed`. An invalid checksum stays so.
    pub fn add_value(
        &mut self,
        key: &[u8],
        version: u64,
        stored: &[u8],
        source: Location,
        seed: ChecksumSeed,
    ) -> Result<(), LogError> {
        let length = stored.len() as u32 - VALUE_CHECKSUM_SIZE;
        if self.pending_rows.source_segment.is_some_and(|segment| segment != source.segment) {
            self.flush_rows()?;
        }
        let checksum_offset = self.pending_rows.payload.len();
        self.pending_rows.payload.extend_from_slice(stored);
        seed.toggle_mask(&mut self.pending_rows.payload[checksum_offset..], source.offset);
        self.pending_rows.checksum_offsets.push(checksum_offset as u32);
        self.pending_rows.source_segment = Some(source.segment);
        self.pending_rows.source_offsets.push(source.offset);
        self.summary.copied_bytes += get_row_size(key, length) as u64;
        self.add_row(RelocatedRow { key: key.into(), version, length: Some(length) })
    }

    pub fn add_tombstone(&mut self, key: &[u8], version: u64) -> Result<(), LogError> {
        self.summary.pinned_bytes += (get_row_size(key, 0) - i64::from(VALUE_CHECKSUM_SIZE)) as u64;
        self.add_pinned_sequence(version);
        self.add_row(RelocatedRow { key: key.into(), version, length: None })
    }

    fn add_row(&mut self, row: RelocatedRow) -> Result<(), LogError> {
        self.pending_rows.byte_count += get_row_size(&row.key, row.length.unwrap_or(0)) as usize;
        self.pending_rows.rows.push(row);
        if self.pending_rows.byte_count >= ROWS_RECORD_SIZE { self.flush_rows() } else { Ok(()) }
    }

    fn flush_rows(&mut self) -> Result<(), LogError> {
        if self.pending_rows.rows.is_empty() {
            return Ok(());
        }
        let mut pending = mem::take(&mut self.pending_rows);
        let rows = LogRecord::Rows(mem::take(&mut pending.rows));
        let metadata = postcard::to_allocvec(&rows).expect("encoding into memory cannot fail");
        let (metadata_length, metadata_checksum) = (metadata.len() as u32, crc32c::crc32c(&metadata));
        let record = RecordBuffer::from_metadata(metadata);
        let location =
            self.open_writer()?.append_with_payload(&record, &pending.payload, &pending.checksum_offsets)?;
        // Tombstones alone leave nothing to swap.
        if let Some(source_segment) = pending.source_segment.take() {
            self.relocations.push(Relocation::Rows(RelocatedRecord {
                payload: location.advance_by(record.get_payload_offset()),
                metadata_length,
                metadata_checksum,
                source_segment,
                source_offsets: pending.source_offsets[..].into(),
            }));
        }
        pending.payload.clear();
        pending.source_offsets.clear();
        pending.checksum_offsets.clear();
        self.pending_rows = PendingRows { byte_count: 0, ..pending };
        Ok(())
    }

    pub fn add_decision(
        &mut self,
        sequence: u64,
        decision: Decision,
        retention: DecisionRetention,
    ) -> Result<(), LogError> {
        match retention {
            DecisionRetention::UntilRelease => self.pending_outcome_count += 1,
            DecisionRetention::UntilHorizon => {
                self.add_pinned_sequence(sequence);
                self.pending_pinned_count += 1;
            }
            DecisionRetention::Indefinite => {}
        }
        let hash = crc32c::crc32c_append(self.summary.horizon as u32, decision.id.as_key());
        if retention == DecisionRetention::UntilRelease && hash <= self.sample_hash {
            (self.sample_hash, self.summary.outcome_sample) = (hash, Some(decision.to_sample()));
        }
        self.pending_decisions.push((sequence, decision));
        if self.pending_decisions.len() == DECISIONS_PER_RECORD { self.flush_decisions() } else { Ok(()) }
    }

    fn flush_decisions(&mut self) -> Result<(), LogError> {
        let decisions = mem::take(&mut self.pending_decisions);
        if decisions.is_empty() {
            return Ok(());
        }
        let record = RecordBuffer::encode(&LogRecord::Decisions(pack_decisions(&decisions)), 0);
        let take_share =
            |count: &mut usize| (record.get_length() * mem::take(count) / decisions.len()) as u64;
        self.summary.pinned_bytes += take_share(&mut self.pending_pinned_count);
        self.summary.outcome_bytes += take_share(&mut self.pending_outcome_count);
        self.append_record(&record).map(drop)
    }

    pub fn add_release(&mut self, range: KeyRange) -> Result<(), LogError> {
        self.append_record(&RecordBuffer::encode(&LogRecord::Release(range), 0)).map(drop)
    }

    /// Syncs and lists the segment. Returns `None` if nothing survived.
    pub fn publish(mut self) -> Result<Option<PublishedOutput>, LogError> {
        self.flush_rows()?;
        self.flush_decisions()?;
        let Some(mut writer) = self.writer else { return Ok(None) };
        writer.append(&RecordBuffer::encode(&LogRecord::Summary(self.summary.clone()), 0), 0)?;
        let segment = writer.get_segment();
        Ok(Some(PublishedOutput {
            segment,
            length: writer.publish()?,
            summary: self.summary,
            relocations: self.relocations,
        }))
    }
}
