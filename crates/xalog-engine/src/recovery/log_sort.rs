//! Derives index entries from `log/` alone, in one parallel pass and in bounded memory. A rebuild at
//! startup takes every key, and the repair of a table only the keys that it has lost.
//!
//! Segments are read in any order: for each key, the highest version wins. A prepare record and its
//! decision are usually in one segment. The others are paired by an external sort.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    path::Path,
    sync::Arc,
};

use parking_lot::Mutex;
use xalog_index::{Entry, IndexBuilder, IndexOptions, Key, RepairPlan, SortBuffer, SortOptions, Value};
use xalog_log::{Location, LogDirectory, LogError, Record, SegmentId};
use xalog_platform::{file_system::FileSystem, parallel::run_jobs};

use crate::{
    error::StoreError,
    format::keys::OUTCOME_SPACE,
    format::records::{
        Decision, LockedKey, LogRecord, Outcome, decode_record, get_payload_location, list_row_entries,
        list_writes, unpack_decisions,
    },
    live_list::LiveListReader,
    state::branches::PreparedBranch,
    state::released::ReleasedRanges,
    state::segments::{SegmentTable, extend_bounds},
};

/// In the index directory.
pub const PAIRING_DIRECTORY_NAME: &str = "rebuild";

/// Sorts a decision, which has no `prepare_segment`, directly before the copies of its prepare record.
/// A live list may exclude either copy, so all of them are paired.
fn to_pairing_key(prepare_sequence: u64, prepare_segment: Option<SegmentId>) -> Key {
    let suffix = prepare_segment.map(|segment| segment.0.to_be_bytes());
    Key::from_parts(&[&prepare_sequence.to_be_bytes(), suffix.as_slice().as_flattened()])
}

pub struct LogSortOptions<'a> {
    pub index_directory: &'a Path,
    /// Its table files are deleted first.
    pub output_directory: &'a Path,
    pub index_options: IndexOptions,
    pub memory_limit: usize,
    pub thread_count: usize,
    /// Selects the keys. `None` selects all.
    pub repair_plan: Option<&'a RepairPlan>,
    /// Their live lists are ignored, which may revive deleted rows.
    pub damaged_segments: BTreeSet<SegmentId>,
}

/// What the threads share.
pub struct LogSort<'a> {
    repair_plan: Option<&'a RepairPlan>,
    omits_outcomes: bool,
    thread_count: usize,
    pub entries: IndexBuilder,
    /// Prepare records and decisions that did not meet within a segment.
    unpaired: IndexBuilder,
    live_lists: LiveListReader,
    /// Without live bytes.
    pub segments: Mutex<SegmentTable>,
    pub released: Mutex<ReleasedRanges>,
}

impl<'a> LogSort<'a> {
    pub fn new(
        file_system: &Arc<dyn FileSystem>,
        directory: &Arc<LogDirectory>,
        options: LogSortOptions<'a>,
    ) -> Result<Self, StoreError> {
        let LogSortOptions { memory_limit, thread_count, repair_plan, .. } = options;
        let create_builder = |path: &Path, memory_limit, group_prefix_length| {
            let sort_options = SortOptions { memory_limit, thread_count, group_prefix_length };
            IndexBuilder::new(file_system.clone(), path, options.index_options.clone(), sort_options)
        };
        let pairing_directory = options.index_directory.join(PAIRING_DIRECTORY_NAME);
        let manifest = directory.get_manifest();
        let intact_segments =
            manifest.segments.keys().copied().filter(|segment| !options.damaged_segments.contains(segment));
        Ok(Self {
            repair_plan,
            omits_outcomes: false,
            thread_count,
            entries: create_builder(options.output_directory, memory_limit / 4 * 3, usize::MAX)?,
            unpaired: create_builder(&pairing_directory, memory_limit / 4, size_of::<u64>())?,
            live_lists: LiveListReader::open(directory, intact_segments)?,
            segments: Mutex::default(),
            released: Mutex::default(),
        })
    }

    pub fn without_outcomes(self) -> Self {
        Self { omits_outcomes: true, ..self }
    }

    /// Returns one for each thread.
    pub fn create_collectors(&self) -> Vec<RecordCollector<'_>> {
        let create_collector = |_| RecordCollector {
            sort: self,
            entries: self.entries.create_buffer(),
            unpaired: self.unpaired.create_buffer(),
            live_lists: self.live_lists.clone(),
            current_segment: None,
            head_sequences: None,
            undecided: BTreeMap::new(),
            highest_sequence: None,
            last_vote_sequence: None,
            last_decision: None,
            in_doubt: Vec::new(),
        };
        (0..self.thread_count).map(create_collector).collect()
    }

    /// Completes `self.entries` once `collectors` have had every record. Returns the in-doubt branches.
    pub fn pair_records(
        &self,
        mut collectors: Vec<RecordCollector<'_>>,
        directory: &LogDirectory,
        check_cancelled: impl Fn() -> Result<(), StoreError> + Sync,
    ) -> Result<Vec<PreparedBranch>, StoreError> {
        let threads = &mut vec![(); self.thread_count];
        run_jobs(threads, &mut collectors, |(), collector| {
            collector.finish_segment().and_then(|()| Ok(collector.unpaired.spill_entries()?))
        })?;
        let heads = HeadSequences::from_table(&self.segments.lock());
        self.unpaired.finish(&mut collectors, check_cancelled, |collector, key, entry| {
            collector.pair_record(directory, &heads, key, entry).map(|()| false)
        })?;
        let in_doubt = run_jobs(threads, collectors, |(), mut collector| {
            collector.entries.spill_entries().map(|()| collector.in_doubt)
        })?;
        Ok(in_doubt.into_iter().flatten().collect())
    }
}

/// Each listed head segment with its first sequence number, by its last one.
struct HeadSequences(BTreeMap<u64, (u64, SegmentId)>);

impl HeadSequences {
    fn from_table(table: &SegmentTable) -> Self {
        let heads = table.segments.iter().filter(|(segment, _)| segment.is_head());
        let entries = heads.filter_map(|(head, usage)| {
            usage.summary.prepare_sequences.map(|(first, last)| (last, (first, *head)))
        });
        Self(entries.collect())
    }

    /// `None` if the segment of the record `sequence` is removed. The manifest then has its references already.
    fn find_head(&self, sequence: u64) -> Option<SegmentId> {
        let (_, (first, head)) = self.0.range(sequence..).next()?;
        (*first <= sequence).then_some(*head)
    }
}

/// One thread's part of a [`LogSort`].
pub struct RecordCollector<'a> {
    sort: &'a LogSort<'a>,
    entries: SortBuffer<'a>,
    unpaired: SortBuffer<'a>,
    live_lists: LiveListReader,
    current_segment: Option<SegmentId>,
    /// The first and last records of `current_segment`, if it is a head segment.
    head_sequences: Option<(u64, u64)>,
    /// The undecided prepare records of `current_segment`, by sequence number.
    undecided: BTreeMap<u64, PreparedBranch>,
    /// Of all records and versions, with the record that holds it.
    pub highest_sequence: Option<(u64, Location)>,
    pub last_vote_sequence: Option<u64>,
    /// During pairing: the previous entry, if it is a decision.
    last_decision: Option<(Key, Entry)>,
    in_doubt: Vec<PreparedBranch>,
}

impl RecordCollector<'_> {
    /// The records of one segment must all go to one collector, consecutively.
    pub fn add_record(&mut self, record: &Record<'_>) -> Result<(), StoreError> {
        let segment = record.location.segment;
        if self.current_segment != Some(segment) {
            self.finish_segment()?;
            self.current_segment = Some(segment);
        }
        if segment.is_head() {
            extend_bounds(&mut self.head_sequences, record.sequence);
        }
        let mut highest_sequence = record.sequence;
        match decode_record(record)? {
            LogRecord::Prepare(vote) => {
                self.last_vote_sequence = self.last_vote_sequence.max(Some(record.sequence));
                drop(self.undecided.insert(record.sequence, PreparedBranch::from_record(vote, record)))
            }
            LogRecord::Update { decision, writes } => {
                self.add_writes(&writes, get_payload_location(record), record.sequence)?;
                decision.map_or(Ok(()), |decision| self.add_decision(&decision, record.sequence))?;
            }
            LogRecord::Release(range) => self.sort.released.lock().insert(range),
            LogRecord::Rows(rows) => {
                for (key, entry) in list_row_entries(&rows, get_payload_location(record)) {
                    highest_sequence = highest_sequence.max(entry.version);
                    self.add_entry(key, entry)?;
                }
            }
            LogRecord::Decisions(packed) => {
                for (sequence, decision) in unpack_decisions(&packed, record)? {
                    highest_sequence = highest_sequence.max(sequence);
                    self.add_decision(&decision, sequence)?;
                }
            }
            LogRecord::LiveList(list) if !self.live_lists.has_read_list(&list) => {
                return Err(record.to_error("an earlier read of this live list found damage").into());
            }
            LogRecord::LiveList(list) => highest_sequence = list.horizon.saturating_sub(1),
            LogRecord::Summary(summary) => {
                self.sort.segments.lock().segments.entry(segment).or_default().summary = summary
            }
        }
        self.highest_sequence = self.highest_sequence.max(Some((highest_sequence, record.location)));
        Ok(())
    }

    fn add_entry(&mut self, key: &[u8], entry: Entry) -> Result<(), StoreError> {
        if self.sort.omits_outcomes && key[0] >= OUTCOME_SPACE {
            return Ok(());
        }
        if self.sort.repair_plan.is_none_or(|plan| plan.contains_key(key))
            && !self.live_lists.is_dead(&entry)?
        {
            self.entries.add_entry(key, entry)?;
        }
        Ok(())
    }

    fn add_writes(&mut self, keys: &[LockedKey], payload: Location, version: u64) -> Result<(), StoreError> {
        list_writes(keys, payload)
            .try_for_each(|write| self.add_entry(write.key, Entry { version, value: write.value }))
    }

    fn add_decision(&mut self, decision: &Decision, sequence: u64) -> Result<(), StoreError> {
        let entry = decision.to_entry(sequence);
        self.add_entry(decision.id.as_key(), entry)?;
        let Some(prepare_sequence) = decision.prepare_sequence else { return Ok(()) };
        // A prepare record is relocated only if its segment ended before its decision, so a pair
        // within one segment has no other copy.
        match self.undecided.remove(&prepare_sequence) {
            Some(branch) if decision.outcome.is_committed() => {
                self.add_writes(&branch.vote.keys, branch.get_payload_location(), sequence)
            }
            Some(_) => Ok(()),
            None => Ok(self.unpaired.add_entry(&to_pairing_key(prepare_sequence, None), entry)?),
        }
    }

    fn finish_segment(&mut self) -> Result<(), StoreError> {
        for (sequence, branch) in mem::take(&mut self.undecided) {
            let has_lost_key =
                |plan: &RepairPlan| branch.vote.keys.iter().any(|locked| plan.contains_key(&locked.key));
            if self.sort.repair_plan.is_none_or(has_lost_key) {
                let Location { segment, offset } = branch.location;
                let value = Value::Location { segment: segment.0, offset, length: branch.record_length };
                self.unpaired.add_entry(
                    &to_pairing_key(sequence, Some(segment)),
                    Entry { version: sequence, value },
                )?;
            }
        }
        if let Some((head, (first, last))) = self.current_segment.take().zip(self.head_sequences.take()) {
            let mut segments = self.sort.segments.lock();
            [first, last].into_iter().for_each(|sequence| segments.add_head_record(head, sequence));
        }
        Ok(())
    }

    /// Takes the entries of `LogSort::unpaired` in key order.
    fn pair_record(
        &mut self,
        directory: &LogDirectory,
        heads: &HeadSequences,
        key: &[u8],
        entry: &Entry,
    ) -> Result<(), StoreError> {
        let Value::Location { segment, offset, length } = entry.value else {
            self.last_decision = Some((Key::from(key), *entry));
            return Ok(());
        };
        let read_branch =
            || read_prepare_record(directory, Location { segment: SegmentId(segment), offset }, length);
        match self.last_decision.clone().filter(|(key, _)| *key == to_pairing_key(entry.version, None)) {
            None if self.in_doubt.last().is_some_and(|branch| branch.sequence == entry.version) => {}
            None => self.in_doubt.push(read_branch()?),
            Some((_, Entry { version, value: Value::Outcome { kind, .. } }))
                if Outcome::from_kind(kind).is_some_and(Outcome::is_committed) =>
            {
                let branch = read_branch()?;
                self.add_writes(&branch.vote.keys, branch.get_payload_location(), version)?;
                heads.find_head(version).inspect(|head| branch.record_reference(directory, *head, true));
            }
            Some((_, Entry { version, .. })) => {
                // The index does not need this vote, so a failed read is no error.
                if let Some(head) = heads.find_head(version)
                    && let Ok(branch) = read_branch()
                {
                    branch.record_reference(directory, head, false);
                }
            }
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
    let bytes = directory.read_listed_bytes(location, length as usize)?;
    let record = directory.parse_record(&bytes, location, &path)?;
    match decode_record(&record)? {
        LogRecord::Prepare(vote) => Ok(PreparedBranch::from_record(vote, &record)),
        _ => Err(record.to_error("expected a prepare record")),
    }
}
