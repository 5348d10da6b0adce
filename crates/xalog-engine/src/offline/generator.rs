//! Adds valid sealed segments to a stopped store, for tests and benchmarks. Large values are holes, so 2 TB take
//! seconds and 3 GB. See `journal/terabytes.md`.
//!
//! The result depends only on the shape and on the store's checkpoint, so members with one checkpoint stay equal.

use std::{ops::Range, path::Path};

use xalog_index::{Entry, Index, IndexError, Key, Value};
use xalog_log::{
    Location, LogDirectory, LogError, LogOptions, RecordBuffer, RecoveringLog, SegmentId,
    batch::sparse_writer::{SparseWriter, ZeroRun},
    metadata_file,
};
use xalog_platform::{Environment, parallel::run_jobs};
use xalog_proto::{Completion, ExecuteRequest, Operation, Put, Request, Response, Xid, operation::Kind};

use crate::{
    BranchId, Engine, EngineOptions, RecoveryProgress,
    checkpoint::{CHECKPOINT_COPY_FILE_NAME, CHECKPOINT_FILE_NAME, Checkpoint},
    create_store,
    error::StoreError,
    format::{
        INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME,
        keys::to_row_key,
        records::{
            Decision, LogRecord, Outcome, RelocatedRow, SegmentSummary, compute_value_checksum, get_row_size,
            list_row_entries, pack_decisions,
        },
    },
    recovery::read_checkpoint,
    state::{sealed_identity::identify_newest_output, segments::SegmentUsage},
};

/// The eighths of each segment's values that are dead, in a cycle. Their mean is 28%, at which cleaning starts.
const DEAD_EIGHTHS: [u64; 8] = [0, 1, 1, 2, 3, 3, 4, 4];
const DEAD_VERSION: u64 = 1;
/// Of every live value, tombstone and outcome, and so the horizon of every segment.
const LIVE_VERSION: u64 = 2;
/// A value of this length is a record by itself, and a hole.
const MIN_HOLE_LENGTH: u32 = 16 << 10;
const MAX_RECORD_ROW_COUNT: u64 = 128;
const MAX_RECORD_DECISION_COUNT: usize = 1024;
/// The index is flushed and merged this many times, so that it has several runs as in a real store.
const MIN_FLUSH_COUNT: u64 = 47;
/// The oldest run has every row, but the live entries of only the segment count divided by this. The index then has
/// 1.75 entries for each row, where a real one varies between 1 and 2.
const OLDEST_RUN_DIVISOR: u64 = 4;
const MAX_FLUSHED_ENTRY_COUNT: u64 = 1 << 22;
const NARAYANA_FORMAT_ID: i32 = 131_077;

/// What [`add_segments`] generates. Every value consists of zeros.
#[derive(Clone, Copy, Debug)]
pub struct StoreShape {
    pub segment_count: u64,
    /// The dead values included.
    pub values_per_segment: u64,
    /// At least 9.
    pub key_length: usize,
    pub value_length: u32,
    /// The dead values belong to deleted rows, whose tombstones remain. Otherwise they were overwritten.
    pub has_deletes: bool,
    /// Of committed branches with Narayana's XIDs, which nobody releases.
    pub outcomes_per_segment: u64,
}

fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

impl StoreShape {
    /// About `row_count` live rows, in segments of about `segment_size` bytes.
    pub fn from_rows(row_count: u64, key_length: usize, value_length: u32, segment_size: u64) -> Self {
        let row_size = get_row_size(&vec![0; key_length], value_length) as u64;
        let values_per_segment = (segment_size / row_size).max(8) / 8 * 8;
        let shape = Self {
            segment_count: 8,
            values_per_segment,
            key_length,
            value_length,
            has_deletes: false,
            outcomes_per_segment: 0,
        };
        Self { segment_count: (8 * row_count).div_ceil(shape.get_row_count()), ..shape }
    }

    /// About `live_bytes` in segments of 64 MiB, each of which takes 68 KiB of the volume.
    pub fn from_sparse_bytes(live_bytes: u64) -> Self {
        const VALUE_LENGTH: u32 = 8_380_000;
        Self::from_rows(live_bytes / u64::from(VALUE_LENGTH), 24, VALUE_LENGTH, 64 << 20)
    }

    fn count_dead_values(&self, segment_index: u64) -> u64 {
        self.values_per_segment * DEAD_EIGHTHS[segment_index as usize % 8] / 8
    }

    /// The number of the first row that is live in that segment.
    fn get_first_row(&self, segment_index: u64) -> u64 {
        let sum_dead_values = |count| (0..count).map(|index| self.count_dead_values(index)).sum::<u64>();
        segment_index * self.values_per_segment
            - segment_index / 8 * sum_dead_values(8)
            - sum_dead_values(segment_index % 8)
    }

    /// The rows below this number exist. With [`Self::has_deletes`], it is the first deleted row.
    pub fn get_row_count(&self) -> u64 {
        self.get_first_row(self.segment_count)
    }

    /// Rows with consecutive numbers are scattered over the keys that start with `g`.
    pub fn build_key(&self, row_number: u64) -> Vec<u8> {
        [&vec![b'g'; self.key_length - 8][..], &mix_bits(row_number).to_be_bytes()].concat()
    }

    /// Ascending, with the layout of Narayana's.
    pub fn build_xid(outcome_number: u64) -> Xid {
        let build_part = |suffix: &[u8]| [&[7; 20][..], &outcome_number.to_be_bytes(), suffix].concat();
        Xid {
            format_id: NARAYANA_FORMAT_ID,
            global_transaction_id: build_part(b"node"),
            branch_qualifier: build_part(&[0; 8]),
        }
    }
}

/// Writes one segment, and inserts its entries into the index.
struct SegmentGenerator<'a> {
    shape: &'a StoreShape,
    index: &'a Index,
    zeros: &'a mut ZeroRun,
    writer: SparseWriter<'a>,
    usage: SegmentUsage,
}

impl SegmentGenerator<'_> {
    /// Calls `visitor` on each row's key and entry. `length` is `None` for tombstones.
    fn write_rows(
        &mut self,
        row_numbers: impl Iterator<Item = u64>,
        version: u64,
        length: Option<u32>,
        visitor: impl Fn(&Key, Entry),
    ) -> Result<i64, LogError> {
        let has_holes = length >= Some(MIN_HOLE_LENGTH);
        let value = vec![0; if has_holes { 0 } else { length.unwrap_or(0) as usize }];
        let (row_numbers, mut total_bytes) = (Vec::from_iter(row_numbers), 0);
        for numbers in row_numbers.chunks(if has_holes { 1 } else { MAX_RECORD_ROW_COUNT as usize }) {
            let build_row = |number: &u64| RelocatedRow {
                key: to_row_key(&self.shape.build_key(*number)),
                version,
                length,
            };
            let content = LogRecord::Rows(numbers.iter().map(build_row).collect());
            let (mut record, LogRecord::Rows(rows)) = (RecordBuffer::encode(&content, 0), content) else {
                unreachable!("the record was just built");
            };
            for row in rows.iter().filter(|_| length.is_some()) {
                let checksum = compute_value_checksum(&row.key, &value);
                record.append_checksum(if has_holes {
                    self.zeros.extend_checksum(checksum)
                } else {
                    checksum
                });
                record.extend_payload(&value);
            }
            let payload: Location = match has_holes {
                true => self.writer.append_before_hole(&record, self.zeros)?,
                false => self.writer.append_record(&record)?,
            };
            for (key, entry) in list_row_entries(&rows, payload) {
                total_bytes += get_row_size(key, length.unwrap_or(0));
                visitor(key, entry);
            }
        }
        Ok(total_bytes)
    }

    fn write_values(&mut self, segment_index: u64) -> Result<(), LogError> {
        let (shape, index, length) = (self.shape, self.index, Some(self.shape.value_length));
        let insert_entry = |key: &Key, entry| index.insert(key.clone(), entry);
        let live_rows = shape.get_first_row(segment_index)..shape.get_first_row(segment_index + 1);
        let first_dead_number = segment_index * shape.values_per_segment - live_rows.start;
        let dead_numbers = first_dead_number..first_dead_number + shape.count_dead_values(segment_index);
        let dead_bytes = if shape.has_deletes {
            let deleted_rows = dead_numbers.map(|number| shape.get_row_count() + number);
            let tombstone_bytes = self.write_rows(deleted_rows.clone(), LIVE_VERSION, None, insert_entry)?;
            self.usage.summary.pinned_bytes = tombstone_bytes as u64;
            self.usage.summary.pinned_sequence = if tombstone_bytes > 0 { LIVE_VERSION } else { 0 };
            self.write_rows(deleted_rows, DEAD_VERSION, length, |_, _| ())?
        } else {
            let later_row_count = shape.get_row_count() - live_rows.start;
            let rows = dead_numbers.map(|number| live_rows.start + mix_bits(number) % later_row_count);
            self.write_rows(rows, DEAD_VERSION, length, |_, _| ())?
        };
        self.usage.live_bytes = self.write_rows(live_rows, LIVE_VERSION, length, insert_entry)?;
        self.usage.summary.copied_bytes = (self.usage.live_bytes + dead_bytes) as u64;
        Ok(())
    }

    fn write_outcomes(&mut self, segment_index: u64) -> Result<(), LogError> {
        let build_decision = |index| {
            let xid = StoreShape::build_xid(segment_index * self.shape.outcomes_per_segment + index);
            let id = BranchId::from_parts(xid.format_id, &xid.global_transaction_id, &xid.branch_qualifier);
            // No retention period passes this time.
            let (outcome, time_unix_s) = (Outcome::Committed, u32::MAX);
            (LIVE_VERSION, Decision { id, outcome, time_unix_s, prepare_sequence: None, owner_number: 0 })
        };
        let decisions = Vec::from_iter((0..self.shape.outcomes_per_segment).map(build_decision));
        for decisions in decisions.chunks(MAX_RECORD_DECISION_COUNT) {
            let record = RecordBuffer::encode(&LogRecord::Decisions(pack_decisions(decisions)), 0);
            self.writer.append_record(&record)?;
            self.usage.summary.outcome_bytes += record.get_length() as u64;
        }
        for (sequence, decision) in &decisions {
            self.index.insert(decision.id.as_key().into(), decision.to_entry(*sequence));
        }
        self.usage.summary.outcome_sample =
            decisions.into_iter().next().map(|(_, decision)| decision.to_sample());
        Ok(())
    }

    fn finish_segment(mut self) -> Result<(u32, SegmentUsage), LogError> {
        self.writer
            .append_record(&RecordBuffer::encode(&LogRecord::Summary(self.usage.summary.clone()), 0))?;
        Ok((self.writer.finish_segment()?, self.usage))
    }
}

fn flush_index(index: &Index) -> Result<(), IndexError> {
    index.freeze();
    index.flush(&|_, _| false)?;
    while index.compact(&|_, _| false)? {
        index.delete_obsolete_tables()?;
    }
    Ok(())
}

/// Adds an entry for each row from `first_row` on, which a later run hides, and merges all runs.
fn complete_oldest_run(
    index: &Index,
    shape: &StoreShape,
    first_row: u64,
    workers: &mut [ZeroRun],
) -> Result<(), IndexError> {
    const JOB_ROW_COUNT: u64 = 1 << 14;
    let split_rows = |rows: Range<u64>, count| {
        rows.clone().step_by(count as usize).map(move |first| first..rows.end.min(first + count))
    };
    for rows in split_rows(first_row..shape.get_row_count(), MAX_FLUSHED_ENTRY_COUNT) {
        run_jobs(workers, split_rows(rows, JOB_ROW_COUNT), |_, rows| {
            for row in rows {
                let value =
                    Value::Location { segment: 1, offset: mix_bits(row) as u32, length: shape.value_length };
                index.insert(to_row_key(&shape.build_key(row)), Entry { version: DEAD_VERSION, value });
            }
            Ok::<_, IndexError>(())
        })?;
        flush_index(index)?;
    }
    index.start_full_merges();
    flush_index(index)
}

fn write_segments(
    environment: &Environment,
    directory: &LogDirectory,
    index: &Index,
    incarnation: u64,
    shape: &StoreShape,
) -> Result<Vec<(SegmentId, u32, SegmentUsage)>, StoreError> {
    let create_worker = |_| ZeroRun::new(shape.value_length as usize);
    let mut workers = Vec::from_iter((0..environment.scheduler.get_parallelism()).map(create_worker));
    let segments_per_flush = (shape.segment_count / MIN_FLUSH_COUNT)
        .min(MAX_FLUSHED_ENTRY_COUNT / (shape.values_per_segment + shape.outcomes_per_segment))
        .max(1);
    let (first_number, mut segments) = (directory.get_manifest().next_sealed_number, Vec::new());
    let mut has_oldest_run = false;
    for start_index in (0..shape.segment_count).step_by(segments_per_flush as usize) {
        let end_index = shape.segment_count.min(start_index + segments_per_flush);
        let is_in_oldest_run = end_index * OLDEST_RUN_DIVISOR <= shape.segment_count;
        if !is_in_oldest_run && !has_oldest_run {
            has_oldest_run = true;
            complete_oldest_run(index, shape, shape.get_first_row(start_index), &mut workers)?;
        }
        segments.extend(run_jobs(&mut workers, start_index..end_index, |zeros, segment_index| {
            let segment = SegmentId::from_sealed_number(first_number + segment_index);
            let writer = SparseWriter::create(directory, segment, incarnation)?;
            let usage =
                SegmentUsage::from_summary(SegmentSummary { horizon: LIVE_VERSION, ..Default::default() });
            let mut generator = SegmentGenerator { shape, index, zeros, writer, usage };
            generator.write_values(segment_index)?;
            generator.write_outcomes(segment_index)?;
            generator.finish_segment().map(|(length, usage)| (segment, length, usage))
        })?);
        flush_index(index)?;
    }
    Ok(segments)
}

/// Adds the segments of `shape` to the manifest, the index and the checkpoint of a stopped store, at most once.
/// The checkpoint must follow at least two records. After a failure the store is unusable.
pub fn add_segments(
    environment: &Environment,
    data_directory: &Path,
    options: &EngineOptions,
    shape: &StoreShape,
) -> Result<(), StoreError> {
    let log =
        RecoveringLog::open(environment, &data_directory.join(LOG_DIRECTORY_NAME), LogOptions::default())?;
    let (directory, index_directory) = (log.get_directory(), data_directory.join(INDEX_DIRECTORY_NAME));
    let checkpoint = read_checkpoint(environment, &index_directory, &directory.get_manifest())?
        .filter(|checkpoint| checkpoint.position.sequence >= LIVE_VERSION)
        .ok_or_else(|| {
            StoreError::IndexDamaged(format!(
                "{data_directory:?} has no checkpoint after record {LIVE_VERSION}"
            ))
        })?;
    let Checkpoint { store_id, incarnation, position, index, mut segments, released, prepared } = checkpoint;
    let file_system = environment.file_system.clone();
    let index = Index::open(file_system.clone(), &index_directory, options.to_index_options(), index)?;

    let mut lengths = Vec::new();
    for (segment, length, usage) in write_segments(environment, directory, &index, incarnation, shape)? {
        lengths.push((segment, length));
        segments.segments.insert(segment, usage);
    }
    directory.list_sparse_segments(&lengths)?;
    let prepared = (identify_newest_output(directory, &segments)?, prepared);
    let index = index.pin_state().get_state();
    let checkpoint = Checkpoint { store_id, incarnation, position, index, segments, released, prepared };
    for path in [CHECKPOINT_FILE_NAME, CHECKPOINT_COPY_FILE_NAME].map(|name| index_directory.join(name)) {
        metadata_file::replace_with_value(&*file_system, &path, directory.get_active_format(), &checkpoint)?;
    }
    Ok(())
}

/// Creates a store that has the segments of `shape`, and one other row.
pub async fn generate_store(
    environment: &Environment,
    data_directory: &Path,
    options: &EngineOptions,
    shape: &StoreShape,
) -> Result<(), StoreError> {
    create_store(environment, data_directory)?;
    let engine =
        Engine::open(environment.clone(), data_directory, options.clone(), &RecoveryProgress::default())?;
    for number in 0..LIVE_VERSION {
        let request = ExecuteRequest {
            xid: Some(Xid { global_transaction_id: format!("generator/{number}").into(), ..Xid::default() }),
            operations: vec![Operation {
                kind: Some(Kind::Put(Put { key: "first".into(), ..Put::default() })),
            }],
            completion: Completion::Commit.into(),
            ..Default::default()
        };
        let response = engine.handle_durably(Request::Execute(request), &"generator".into()).await;
        assert!(matches!(response, Ok(Response::Execute(_))), "a new store has answered {response:?}");
    }
    engine.write_checkpoint().await?;
    engine.close().await;
    add_segments(environment, data_directory, options, shape)
}
