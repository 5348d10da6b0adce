//! Checks every checksum of a store, and its index against its log.
//!
//! The log is read once, in file order, and each value is looked up in the index. If the number of
//! values that the index points at equals its number of entries for a segment, every entry is right.
//! Only where the numbers differ are values read at random, to name the wrong entries.
//! The same pass sorts the writes that are newer than the index, as a rebuild would, to find the rows that it lacks.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use parking_lot::Mutex;
use xalog_index::{Entry, Index, IndexError, Key, TableSummary, Value};
use xalog_log::{Location, LogError, Record, SegmentId};
use xalog_platform::parallel::run_jobs;
use xalog_platform::{Environment, file_system::ReadMode};

use super::{Item, OfflineStore, salvage::is_device_error};
use crate::{
    checkpoint::CHECKPOINT_FILE_NAME,
    error::StoreError,
    format::{
        keys::{OUTCOME_SPACE, ROW_SPACE, to_successor, to_user_key},
        records::{Decision, LogRecord, is_value_intact, list_written_entries, unpack_decisions},
    },
    recovery::log_sort::{LogSort, RecordCollector},
    state::values::read_stored_value,
};

const SCAN_PAGE_SIZE: usize = 10_000;
const OUTDATED_ENTRY_REASON: &str = "the index has an older version than this commit";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impact {
    /// The framing or metadata of the log, which cannot be derived from anything else.
    Log,
    LiveValue,
    /// A value that a prepared branch will write if it commits.
    InDoubtValue,
    /// A value whose liveness is unknown, because there is no usable index.
    UnknownValue,
    /// An overwritten, deleted or rolled back value.
    DeadValue,
    /// The checkpoint or a table, which a rebuild replaces.
    Index,
}

impl Impact {
    pub fn may_lose_data(self) -> bool {
        !matches!(self, Self::DeadValue | Self::Index)
    }
}

#[derive(Debug)]
pub struct Fault {
    pub impact: Impact,
    pub path: PathBuf,
    pub offset: u64,
    /// The user's key, if the fault is in one row.
    pub key: Option<Vec<u8>>,
    pub reason: String,
}

impl Fault {
    /// Returns `None` for an error that says nothing about the store, such as a denied permission.
    pub fn from_corruption(error: &LogError) -> Option<Self> {
        let (path, offset, reason) = match error {
            LogError::Corrupted { path, offset, reason } => (path.clone(), *offset, reason.clone()),
            LogError::Io { path, cause, .. } if is_device_error(cause) => {
                (path.clone(), 0, format!("the file cannot be read to its end: {cause}"))
            }
            _ => return None,
        };
        Some(Self { impact: Impact::Log, path, offset, key: None, reason })
    }
}

#[derive(Debug, Default)]
pub struct Verification {
    pub batch_count: u64,
    pub record_count: u64,
    pub value_count: u64,
    pub table_count: usize,
    /// `None` if the index was not compared with the log, because it is missing or damaged.
    pub live_value_count: Option<u64>,
    pub in_doubt_count: Option<usize>,
}

#[derive(Default)]
struct SegmentCounts {
    batch_count: u64,
    record_count: u64,
    value_count: u64,
    live_value_count: u64,
    fault_count: u64,
}

struct Verifier<'a> {
    store: &'a OfflineStore,
    /// Set only if every table is intact.
    index: Option<&'a Index>,
    /// The sequence numbers of the prepare records that are undecided.
    in_doubt_sequences: HashSet<u64>,
    on_fault: &'a (dyn Fn(Fault) + Sync),
    /// Several checks may find the same fault.
    reported_faults: Mutex<HashSet<(PathBuf, u64)>>,
    outdated_keys: Mutex<HashSet<Key>>,
    /// An unreadable record may have deleted a row that the index lacks.
    has_unreadable_record: AtomicBool,
}

/// Visits the entries of the key spaces below `end_space`.
pub(super) fn visit_pages<E: From<StoreError>>(
    index: &Index,
    end_space: u8,
    mut visit: impl FnMut(&[(Key, Entry)]) -> Result<(), E>,
) -> Result<(), E> {
    let mut start = Key::from(&[ROW_SPACE][..]);
    loop {
        let page = index.scan(&start, &[end_space], SCAN_PAGE_SIZE, ReadMode::Blocking);
        let entries = page.map_err(StoreError::from)?.entries;
        let Some((last_key, _)) = entries.last() else { return Ok(()) };
        start = to_successor(last_key);
        visit(&entries)?;
    }
}

/// Visits the entries that point into the log.
fn visit_locations(index: &Index, mut visit: impl FnMut(&Key, Location, Value)) -> Result<(), StoreError> {
    visit_pages(index, OUTCOME_SPACE, |entries| {
        for (key, entry) in entries {
            if let Value::Location { segment, offset, .. } = entry.value {
                visit(key, Location { segment: SegmentId(segment), offset }, entry.value);
            }
        }
        Ok(())
    })
}

impl Verifier<'_> {
    fn report_fault(&self, fault: Fault) {
        self.has_unreadable_record.fetch_or(fault.impact == Impact::Log, Ordering::Relaxed);
        if self.reported_faults.lock().insert((fault.path.clone(), fault.offset)) {
            (self.on_fault)(fault);
        }
    }

    fn report_row_fault(&self, impact: Impact, location: Location, key: &[u8], reason: &str) {
        let path = self.store.directory.get_segment_path(location.segment);
        let (key, reason) = match key[0] {
            ROW_SPACE => (Some(to_user_key(key).to_vec()), reason.into()),
            _ => (None, format!("{reason} (the details of a heuristic decision)")),
        };
        self.report_fault(Fault { impact, path, offset: location.offset.into(), key, reason });
    }

    /// Reports `error` if it is damage, and returns it otherwise.
    fn report_error(&self, error: StoreError) -> Result<(), StoreError> {
        let fault = match &error {
            StoreError::Log(cause) => {
                let fault = Fault::from_corruption(cause).ok_or_else(|| error.clone())?;
                // A checkpoint that is `Corrupted` here is newer than the log, which has then lost records.
                let is_unreadable_index = matches!(cause, LogError::Io { .. })
                    && fault.path.starts_with(&self.store.index_directory);
                if is_unreadable_index { Fault { impact: Impact::Index, ..fault } } else { fault }
            }
            StoreError::IndexDamaged(reason) | StoreError::TableDamaged(reason) => {
                let path = self.store.index_directory.join(CHECKPOINT_FILE_NAME);
                Fault { impact: Impact::Index, path, offset: 0, key: None, reason: reason.clone() }
            }
        };
        self.report_fault(fault);
        Ok(())
    }

    /// Returns whether the table is intact.
    fn verify_table(&self, index: &Index, number: u64) -> Result<bool, StoreError> {
        match index.verify_table(number) {
            Err(IndexError::Damaged { path, offset, reason }) => {
                self.report_fault(Fault { impact: Impact::Index, path, offset, key: None, reason });
                Ok(false)
            }
            result => Ok(result.map(|()| true)?),
        }
    }

    /// Checks one write. Returns whether the index holds an entry that is older than `written`.
    fn verify_write(
        &self,
        record: &Record<'_>,
        key: &[u8],
        written: Entry,
        counts: &mut SegmentCounts,
    ) -> Result<bool, StoreError> {
        let current = self.index.map(|index| index.get(key, ReadMode::Blocking)).transpose()?.flatten();
        if let Value::Location { offset, .. } = written.value {
            let is_live = current.is_some_and(|current| current.value == written.value);
            counts.value_count += 1;
            counts.live_value_count += u64::from(is_live);
            if !is_value_intact(record, key, written.value) {
                counts.fault_count += 1;
                let impact = match self.index {
                    _ if is_live => Impact::LiveValue,
                    _ if self.in_doubt_sequences.contains(&record.sequence) => Impact::InDoubtValue,
                    Some(_) => Impact::DeadValue,
                    None => Impact::UnknownValue,
                };
                let location = Location { offset, ..record.location };
                self.report_row_fault(impact, location, key, "value checksum mismatch");
            }
        }
        let are_both_deleted =
            |current: Entry| current.value == Value::Tombstone && written.value == Value::Tombstone;
        Ok(current.is_some_and(|current| current.version < written.version && !are_both_deleted(current)))
    }

    /// `unapplied_writes` has the prepared writes of this segment that the index does not reflect.
    fn verify_record(
        &self,
        record: &Record<'_>,
        content: &LogRecord,
        unapplied_writes: &mut HashMap<u64, (Location, Key)>,
        counts: &mut SegmentCounts,
    ) -> Result<(), StoreError> {
        let report_outdated = |location, key: &[u8]| {
            self.outdated_keys.lock().insert(key.into());
            self.report_row_fault(Impact::Index, location, key, OUTDATED_ENTRY_REASON)
        };
        let mut apply_decision = |decision: &Decision| {
            let write = decision.prepare_sequence.and_then(|sequence| unapplied_writes.remove(&sequence));
            if let Some((location, key)) = write.filter(|_| decision.outcome.is_committed()) {
                report_outdated(location, &key);
            }
        };
        match content {
            LogRecord::Update { decision, .. } => decision.iter().for_each(apply_decision),
            LogRecord::Decisions(packed) => {
                unpack_decisions(packed, record)?.iter().for_each(|(_, decision)| apply_decision(decision));
            }
            _ => {}
        }
        for (key, entry) in list_written_entries(record, content) {
            match (self.verify_write(record, key, entry, counts)?, content) {
                (false, _) => {}
                (true, LogRecord::Prepare(_)) => {
                    unapplied_writes.insert(record.sequence, (record.location, key.clone()));
                }
                (true, _) => report_outdated(record.location, key),
            }
        }
        Ok(())
    }

    fn verify_segment(
        &self,
        segment: SegmentId,
        mut collector: Option<&mut RecordCollector<'_>>,
    ) -> Result<SegmentCounts, StoreError> {
        let (mut counts, mut unapplied_writes) = (SegmentCounts::default(), HashMap::new());
        let mut earlier_fault_count = 0;
        let result = self.store.walk_segment(segment, |item| {
            let result = match item {
                Item::Record(record, content) => {
                    counts.record_count += 1;
                    self.verify_record(record, &content, &mut unapplied_writes, &mut counts).and_then(|()| {
                        collector.as_mut().map_or(Ok(()), |collector| collector.add_record(record))
                    })
                }
                Item::Damage(error) => Err(error.into()),
                Item::BatchEnd(error) => {
                    counts.batch_count += 1;
                    // A damaged record or value in the batch explains the mismatch more precisely.
                    let is_explained = counts.fault_count > earlier_fault_count;
                    earlier_fault_count = counts.fault_count;
                    error.filter(|_| !is_explained).map_or(Ok(()), |error| Err(error.into()))
                }
            };
            counts.fault_count += u64::from(result.is_err());
            result.or_else(|error| self.report_error(error))
        });
        counts.fault_count += u64::from(result.is_err());
        result.or_else(|error| self.report_error(error)).map(|()| counts)
    }

    /// Reports each key whose last committed write is newer than `index`. `collectors` have had every record.
    fn verify_last_writes(
        &self,
        index: &Index,
        sort: &LogSort<'_>,
        collectors: Vec<RecordCollector<'_>>,
    ) -> Result<(), StoreError> {
        let threads = &mut vec![(); collectors.len()];
        sort.pair_records(collectors, &self.store.directory, || Ok(()))?;
        let verify_last_write = |(): &mut (), key: &[u8], written: &Entry| {
            let current = index.get(key, ReadMode::Blocking)?.map(|current| current.value);
            let Value::Location { segment, offset, .. } = written.value else { return Ok(false) };
            let reason = match current {
                None => "the index lacks this row",
                Some(value) if value == written.value => {
                    "the index has this row, but a later commit has deleted it"
                }
                Some(_) => OUTDATED_ENTRY_REASON,
            };
            if self.outdated_keys.lock().insert(key.into()) {
                self.report_row_fault(
                    Impact::Index,
                    Location { segment: SegmentId(segment), offset },
                    key,
                    reason,
                );
            }
            Ok::<_, StoreError>(false)
        };
        sort.entries.finish(threads, || Ok(()), verify_last_write).map(drop)
    }

    /// Returns the number of entries that point into the log.
    fn verify_entries(
        &self,
        index: &Index,
        counts: &BTreeMap<SegmentId, SegmentCounts>,
    ) -> Result<u64, StoreError> {
        let mut entry_counts: BTreeMap<SegmentId, u64> = BTreeMap::new();
        visit_locations(index, |_, location, _| *entry_counts.entry(location.segment).or_default() += 1)?;
        let is_matched = |segment: &SegmentId| {
            counts.get(segment).is_some_and(|counts| counts.live_value_count == entry_counts[segment])
        };
        if !entry_counts.keys().all(is_matched) {
            visit_locations(index, |key, location, value| {
                if is_matched(&location.segment)
                    || read_stored_value(&self.store.directory, key, value, ReadMode::Blocking).is_ok()
                {
                    return;
                }
                if counts.get(&location.segment).is_some_and(|counts| counts.fault_count > 0) {
                    self.report_row_fault(
                        Impact::LiveValue,
                        location,
                        key,
                        "the value is damaged or missing",
                    );
                } else {
                    self.report_row_fault(
                        Impact::Index,
                        location,
                        key,
                        "the index points here, but the value is not here",
                    );
                }
            })?;
        }
        Ok(entry_counts.values().sum())
    }
}

impl OfflineStore {
    /// [`Self::verify_with_sort_directory`], which sorts in memory.
    pub fn verify(
        &self,
        thread_count: usize,
        on_progress: &(dyn Fn(u64) + Sync),
        on_fault: &(dyn Fn(Fault) + Sync),
    ) -> Result<Verification, StoreError> {
        let sort_directory = self.index_directory.join("verification");
        self.verify_with_sort_directory(
            &self.environment,
            &sort_directory,
            thread_count,
            on_progress,
            on_fault,
        )
    }

    /// Calls `on_progress` with the length of each finished segment, and `on_fault` as faults are found.
    /// Fails only if a check cannot be made. `sort_directory` gets the keys of the deleted rows that the log still has.
    pub fn verify_with_sort_directory(
        &self,
        sort_environment: &Environment,
        sort_directory: &Path,
        thread_count: usize,
        on_progress: &(dyn Fn(u64) + Sync),
        on_fault: &(dyn Fn(Fault) + Sync),
    ) -> Result<Verification, StoreError> {
        let mut verifier = Verifier {
            store: self,
            index: None,
            in_doubt_sequences: HashSet::new(),
            on_fault,
            reported_faults: Mutex::default(),
            outdated_keys: Mutex::default(),
            has_unreadable_record: AtomicBool::new(!self.recovery_errors.is_empty()),
        };
        let (mut result, threads) = (Verification::default(), &mut vec![(); thread_count.max(1)]);
        if let Some(state) = &self.state {
            for shard in state.branches.lock_each_shard() {
                verifier.in_doubt_sequences.extend(shard.prepared.values().map(|branch| branch.sequence));
            }
            result.in_doubt_count = Some(verifier.in_doubt_sequences.len());
            result.table_count = state.index.get_statistics().table_count;
            let verify_table =
                |(): &mut (), table: TableSummary| verifier.verify_table(&state.index, table.number);
            let is_intact = !run_jobs(threads, state.index.list_tables(), verify_table)?.contains(&false);
            verifier.index = is_intact.then_some(&state.index);
        }

        let create_sort = |index| {
            let sort = self.create_sort(sort_environment, sort_directory, threads.len(), BTreeSet::new());
            sort.map(|sort| sort.with_compared_index(index))
        };
        let sort = match verifier.index.map(create_sort).transpose() {
            // A live list is damaged, which the pass reports.
            Err(StoreError::Log(error)) if Fault::from_corruption(&error).is_some() => None,
            result => result?,
        };
        let mut collectors = match &sort {
            Some(sort) => sort.create_collectors().into_iter().map(Some).collect(),
            None => Vec::from_iter(threads.iter().map(|()| None)),
        };
        let counts = BTreeMap::from_iter(run_jobs(
            &mut collectors,
            self.list_segments(),
            |collector, (segment, length)| {
                let counts = verifier.verify_segment(segment, collector.as_mut())?;
                on_progress(length.into());
                Ok::<_, StoreError>((segment, counts))
            },
        )?);
        for counts in counts.values() {
            result.batch_count += counts.batch_count;
            result.record_count += counts.record_count;
            result.value_count += counts.value_count;
        }
        result.live_value_count =
            verifier.index.map(|index| verifier.verify_entries(index, &counts)).transpose()?;
        if let Some((index, sort)) = verifier.index.zip(sort.as_ref())
            && !verifier.has_unreadable_record.load(Ordering::Relaxed)
        {
            let collectors = collectors.into_iter().flatten().collect();
            verifier
                .verify_last_writes(index, sort, collectors)
                .or_else(|error| verifier.report_error(error))?;
        }
        self.recovery_errors.iter().try_for_each(|error| verifier.report_error(error.clone()))?;
        Ok(result)
    }
}
