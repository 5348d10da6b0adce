//! Rebuilds all derived state from `log/` alone, in one pass and in bounded memory.
//!
//! Segments are read in any order: for each key, the highest version wins. A prepare record and its
//! decision are usually in one segment. The others are paired by an external sort.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{Arc, atomic::Ordering},
};

use xalog_index::{Entry, Index, IndexBuilder, Key, Value};
use xalog_log::{
    IoAction, IoContext, Location, LogDirectory, LogError, ReadError, Record, RecoveringLog, SegmentId,
};
use xalog_platform::{Environment, file_system::ReadMode};

use crate::{
    checkpoint::remove_checkpoint,
    error::StoreError,
    format::records::{
        Decision, LockedKey, LogRecord, Outcome, decode_record, get_payload_location, get_row_size,
        list_row_entries, list_writes, unpack_decisions,
    },
    live_list::LiveListReader,
    options::EngineOptions,
    recovery::{RecoveredState, RecoveryProgress, counter_recovery::HeldCounters},
    state::{
        State,
        branches::{BranchTable, PreparedBranch},
        released::{OutcomeFilter, ReleasedRanges},
        retention::RetentionClock,
        segments::SegmentTable,
    },
};

const PAIRING_DIRECTORY_NAME: &str = "rebuild";

/// Sorts a decision, which has no `prepare_segment`, directly before the copies of its prepare record.
fn to_pairing_key(prepare_sequence: u64, prepare_segment: Option<SegmentId>) -> Key {
    let suffix = prepare_segment.map(|segment| segment.0.to_be_bytes());
    Key::from_parts(&[&prepare_sequence.to_be_bytes(), suffix.as_slice().as_flattened()])
}

/// Builds the index from the entries that no live list excludes.
struct RowBuilder {
    builder: IndexBuilder,
    live_lists: LiveListReader,
}

impl RowBuilder {
    fn add_entry(&mut self, key: Key, entry: Entry) -> Result<(), StoreError> {
        if self.live_lists.is_dead(&entry)? { Ok(()) } else { Ok(self.builder.add(key, entry)?) }
    }
}

fn add_writes(
    rows: &mut RowBuilder,
    keys: &[LockedKey],
    payload: Location,
    version: u64,
) -> Result<(), StoreError> {
    list_writes(keys, payload)
        .try_for_each(|write| rows.add_entry(write.key.clone(), Entry { version, value: write.value }))
}

struct Rebuild<'a> {
    progress: &'a RecoveryProgress,
    rows: RowBuilder,
    /// Prepare records and decisions that did not meet within a segment.
    unpaired: IndexBuilder,
    segments: SegmentTable,
    released: ReleasedRanges,
    /// The undecided prepare records of `current_segment`, by sequence number.
    undecided: BTreeMap<u64, PreparedBranch>,
    current_segment: Option<SegmentId>,
    /// The newest record of the head segments, which are read first.
    last_sequence: u64,
    directory: Arc<LogDirectory>,
}

impl Rebuild<'_> {
    fn finish_segment(&mut self) -> Result<(), StoreError> {
        for (sequence, PreparedBranch { location, record_length, .. }) in std::mem::take(&mut self.undecided)
        {
            let value = Value::Location {
                segment: location.segment.0,
                offset: location.offset,
                length: record_length,
            };
            self.unpaired
                .add(to_pairing_key(sequence, Some(location.segment)), Entry { version: sequence, value })?;
        }
        if let Some(segment) = self.current_segment.take() {
            self.progress
                .completed_bytes
                .fetch_add(self.directory.get_manifest().segments[&segment].into(), Ordering::Relaxed);
        }
        Ok(())
    }

    fn add_decision(&mut self, decision: &Decision, sequence: u64) -> Result<(), StoreError> {
        self.rows.add_entry(Key::from(decision.id.as_key()), decision.to_entry(sequence))?;
        let Some(prepare_sequence) = decision.prepare_sequence else { return Ok(()) };
        // A prepare record is relocated only if its segment ended before its decision, so a pair
        // within one segment has no other copy.
        match self.undecided.remove(&prepare_sequence) {
            Some(branch) if decision.outcome.is_committed() => {
                add_writes(&mut self.rows, &branch.vote.keys, branch.get_payload_location(), sequence)
            }
            Some(_) => Ok(()),
            None => {
                Ok(self.unpaired.add(to_pairing_key(prepare_sequence, None), decision.to_entry(sequence))?)
            }
        }
    }

    /// A copy of a record that the head segments never reached is evidence of lost records.
    fn check_sequence(&self, record: &Record<'_>, sequence: u64) -> Result<(), LogError> {
        if sequence > self.last_sequence {
            return Err(record.to_error(format!(
                "copy of record {sequence}, but the log ends at record {}",
                self.last_sequence
            )));
        }
        Ok(())
    }

    fn add_record(&mut self, record: &Record<'_>) -> Result<(), StoreError> {
        let segment = record.location.segment;
        if self.current_segment != Some(segment) {
            self.finish_segment()?;
            self.current_segment = Some(segment);
        }
        if segment.is_head() {
            self.segments.add_head_record(segment, record.sequence);
            self.last_sequence = record.sequence;
        }
        self.check_sequence(record, record.sequence)?;
        match decode_record(record)? {
            LogRecord::Prepare(vote) => {
                drop(self.undecided.insert(record.sequence, PreparedBranch::from_record(vote, record)))
            }
            LogRecord::Update { decision, writes } => {
                add_writes(&mut self.rows, &writes, get_payload_location(record), record.sequence)?;
                decision.map_or(Ok(()), |decision| self.add_decision(&decision, record.sequence))?;
            }
            LogRecord::Release(range) => self.released.insert(range),
            LogRecord::Rows(rows) => {
                for (key, entry) in list_row_entries(&rows, get_payload_location(record)) {
                    self.check_sequence(record, entry.version)?;
                    self.rows.add_entry(key.clone(), entry)?;
                }
            }
            LogRecord::Decisions(packed) => {
                for (sequence, decision) in unpack_decisions(&packed, record)? {
                    self.check_sequence(record, sequence)?;
                    self.add_decision(&decision, sequence)?;
                }
            }
            LogRecord::LiveList(list) => self.check_sequence(record, list.horizon.saturating_sub(1))?,
            LogRecord::Summary(summary) => {
                self.segments.segments.entry(segment).or_default().summary = summary
            }
        }
        Ok(())
    }

    fn add_sealed_segment(&mut self, segment: SegmentId) -> Result<(), StoreError> {
        let mut reader = self.directory.open_reader(segment)?;
        while let Some(batch) = reader.read_next_batch()? {
            batch.parse_records().try_for_each(|record| self.add_record(&record?))?;
        }
        if !self.segments.segments.contains_key(&segment) {
            return Err(LogError::from_corruption(
                &self.directory.get_segment_path(segment),
                0u64,
                "segment has no summary",
            )
            .into());
        }
        Ok(())
    }
}

fn read_prepare_record(
    directory: &LogDirectory,
    location: Location,
    length: u32,
) -> Result<PreparedBranch, LogError> {
    let path = directory.get_segment_path(location.segment);
    let mut bytes = vec![0; length as usize];
    directory.read_at(location, &mut bytes, ReadMode::Blocking).map_err(|error| match error {
        ReadError::Failed(error) => error,
        error => LogError::from_corruption(&path, location.offset, format!("{error:?}")),
    })?;
    let record = Record::parse(&bytes, location, &path)?;
    match decode_record(&record)? {
        LogRecord::Prepare(vote) => Ok(PreparedBranch::from_record(vote, &record)),
        _ => Err(record.to_error("expected a prepare record")),
    }
}

/// Adds the writes of the committed prepare records to `rows`. Returns those that are in doubt.
fn pair_records(
    unpaired: IndexBuilder,
    directory: &LogDirectory,
    rows: &mut RowBuilder,
) -> Result<Vec<PreparedBranch>, StoreError> {
    let mut in_doubt = Vec::new();
    let mut last_decision: Option<(Key, Entry)> = None;
    let mut visit = |key: &[u8], entry: &Entry| {
        let Value::Location { segment, offset, length } = entry.value else {
            last_decision = Some((Key::from(key), *entry));
            return Ok(());
        };
        let read_branch =
            || read_prepare_record(directory, Location { segment: SegmentId(segment), offset }, length);
        match last_decision.clone().filter(|(key, _)| *key == to_pairing_key(entry.version, None)) {
            None if in_doubt
                .last()
                .is_some_and(|branch: &PreparedBranch| branch.sequence == entry.version) => {}
            None => in_doubt.push(read_branch()?),
            Some((_, Entry { version, value: Value::Outcome { kind, .. } }))
                if Outcome::from_kind(kind).is_some_and(Outcome::is_committed) =>
            {
                let branch = read_branch()?;
                add_writes(rows, &branch.vote.keys, branch.get_payload_location(), version)?;
            }
            Some(_) => {}
        }
        Ok(())
    };
    let mut result: Result<(), StoreError> = Ok(());
    unpaired.finish(&mut |key, entry| {
        if result.is_ok() {
            result = visit(key, entry);
        }
        false
    })?;
    result.map(|()| in_doubt)
}

pub(crate) fn rebuild_state(
    environment: &Environment,
    index_directory: &Path,
    options: &EngineOptions,
    log: &mut RecoveringLog,
    progress: &RecoveryProgress,
) -> Result<RecoveredState, StoreError> {
    let file_system = &environment.file_system;
    let directory = log.get_directory().clone();
    let manifest = directory.get_manifest();
    let total_bytes: u64 = manifest.segments.values().map(|length| u64::from(*length)).sum();
    progress.total_bytes.store(total_bytes, Ordering::Relaxed);
    progress.completed_bytes.store(0, Ordering::Relaxed);
    // The first start of a new store takes this path too, with nothing to read.
    progress.is_rebuilding.store(total_bytes > 0, Ordering::Relaxed);

    let pairing_directory = index_directory.join(PAIRING_DIRECTORY_NAME);
    file_system.create_directory(&pairing_directory).with_path(IoAction::Create, &pairing_directory)?;
    // A crash from here on leaves no checkpoint, so the next start rebuilds again.
    remove_checkpoint(&**file_system, index_directory)?;
    directory.delete_unused_files()?;
    let create_builder = |path, memory_limit| {
        IndexBuilder::new(file_system.clone(), path, options.to_index_options(), memory_limit)
    };
    let mut rebuild = Rebuild {
        progress,
        rows: RowBuilder {
            builder: create_builder(index_directory, options.rebuild_memory_bytes / 4 * 3)?,
            live_lists: LiveListReader::open(&directory, manifest.segments.keys().copied())?,
        },
        unpaired: create_builder(&pairing_directory, options.rebuild_memory_bytes / 4)?,
        segments: SegmentTable::default(),
        released: ReleasedRanges::default(),
        undecided: BTreeMap::new(),
        current_segment: None,
        last_sequence: 0,
        directory: directory.clone(),
    };
    rebuild.last_sequence = log.replay(None, |record| rebuild.add_record(&record))?.position.sequence;
    manifest
        .segments
        .keys()
        .filter(|segment| !segment.is_head())
        .try_for_each(|segment| rebuild.add_sealed_segment(*segment))?;
    rebuild.finish_segment()?;

    let Rebuild { mut rows, unpaired, mut segments, released, .. } = rebuild;
    let prepared = pair_records(unpaired, &directory, &mut rows)?;
    for branch in &prepared {
        segments.add_live_bytes(branch.location.segment, branch.record_length.into());
    }
    let clock = RetentionClock::new(&manifest, options.outcome_retention, environment.scheduler.clone());
    let filter = OutcomeFilter { released: Arc::new(released), expiry_unix_s: clock.get_expiry_timestamp() };
    let index_state = rows.builder.finish(&mut |key, entry| {
        if let Value::Location { segment, length, .. } = entry.value {
            segments.add_live_bytes(SegmentId(segment), get_row_size(key, length));
        }
        !filter.is_obsolete(key, entry)
    })?;
    let index = Index::open(file_system.clone(), index_directory, options.to_index_options(), index_state)?;
    progress.completed_bytes.store(total_bytes, Ordering::Relaxed);
    Ok(RecoveredState {
        counters: HeldCounters::from_rebuilt_index(&prepared, &index, &directory)?,
        state: State::new(index, segments, filter.released, BranchTable::from_prepared(prepared)),
        checkpoint_position: None,
        replayed_bytes: 0,
        decided_votes: Vec::new(),
    })
}
