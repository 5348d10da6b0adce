//! Checks every checksum of a store, and its index against its log.
//!
//! The log is read once, in file order. That pass also sorts the writes as a rebuild would, and the result is compared
//! with the index in key order. Only a damaged value or a differing entry causes a read at random.

use std::{
    collections::{BTreeSet, HashSet},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use parking_lot::Mutex;
use xalog_index::{Entry, Index, IndexError, TableSummary, Value};
use xalog_log::{Location, LogError, Record, SegmentId};
use xalog_platform::parallel::run_jobs;
use xalog_platform::{Environment, file_system::ReadMode};

use super::{Item, OfflineStore, index_comparison::compare_indexes, salvage::is_device_error};
use crate::{
    checkpoint::CHECKPOINT_FILE_NAME,
    error::StoreError,
    format::{
        keys::{OUTCOME_SPACE, ROW_SPACE, to_user_key},
        records::{LogRecord, is_value_intact, list_written_entries, unpack_decisions},
    },
    recovery::log_sort::RecordCollector,
    state::values::read_stored_value,
};

/// The sort has an entry for each dead value too, and its short runs share less of each key's prefix.
const SORT_BYTES_PER_INDEX_BYTE: u64 = 2;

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
    /// An unreadable record may have deleted a row that the index lacks.
    has_unreadable_record: AtomicBool,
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

    fn verify_values(
        &self,
        record: &Record<'_>,
        content: &LogRecord,
        counts: &mut SegmentCounts,
    ) -> Result<(), StoreError> {
        // Without an index there is no collector, which would unpack them.
        if let (LogRecord::Decisions(packed), None) = (content, self.index) {
            unpack_decisions(packed, record)?;
        }
        for (key, written) in list_written_entries(record, content) {
            let Value::Location { offset, .. } = written.value else { continue };
            counts.value_count += 1;
            if is_value_intact(record, key, written.value) {
                continue;
            }
            counts.fault_count += 1;
            let current = self.index.map(|index| index.get(key, ReadMode::Blocking)).transpose()?;
            let impact = match current {
                Some(Some(current)) if current.value == written.value => Impact::LiveValue,
                _ if self.in_doubt_sequences.contains(&record.sequence) => Impact::InDoubtValue,
                Some(_) => Impact::DeadValue,
                None => Impact::UnknownValue,
            };
            let location = Location { offset, ..record.location };
            self.report_row_fault(impact, location, key, "value checksum mismatch");
        }
        Ok(())
    }

    fn verify_segment(
        &self,
        segment: SegmentId,
        mut collector: Option<&mut RecordCollector<'_>>,
    ) -> Result<SegmentCounts, StoreError> {
        let mut counts = SegmentCounts::default();
        let mut earlier_fault_count = 0;
        let result = self.store.walk_segment(segment, |item| {
            let result = match item {
                Item::Record(record, content) => {
                    counts.record_count += 1;
                    self.verify_values(record, &content, &mut counts).and_then(|()| {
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

    /// Reports the difference between the index's entry for `key` and that of a rebuild, if it is a fault.
    fn verify_entry(
        &self,
        key: &[u8],
        current: Option<Entry>,
        rebuilt: Option<Entry>,
        damaged_segments: &BTreeSet<SegmentId>,
    ) {
        let is_log_complete = !self.has_unreadable_record.load(Ordering::Relaxed);
        if let Some((rebuilt, location)) = rebuilt.zip(rebuilt.and_then(get_location)) {
            let reason = match current {
                Some(current) if current.version < rebuilt.version => {
                    Some("the index has an older version than this commit")
                }
                _ => (is_log_complete && current.and_then(get_location).is_none())
                    .then_some("the index lacks this row"),
            };
            reason.inspect(|reason| self.report_row_fault(Impact::Index, location, key, reason));
        }
        let Some((current, location)) = current.zip(current.and_then(get_location)) else { return };
        // The cleaner's copy of a value has the version of the original, and the index may have either.
        if read_stored_value(&self.store.directory, key, current.value, ReadMode::Blocking).is_err() {
            let (impact, reason) = match damaged_segments.contains(&location.segment) {
                true => (Impact::LiveValue, "the value is damaged or missing"),
                false => (Impact::Index, "the index points here, but the value is not here"),
            };
            self.report_row_fault(impact, location, key, reason);
        } else if rebuilt.is_none() && is_log_complete {
            let reason = "the index has this row, but a later commit has deleted it, or none has written it";
            self.report_row_fault(Impact::Index, location, key, reason);
        }
    }

    /// Returns the number of entries that point into the log. `rebuilt_index` is `None` if damage has stopped the sort.
    fn verify_entries(
        &self,
        index: &Index,
        rebuilt_index: Option<&Index>,
        damaged_segments: &BTreeSet<SegmentId>,
        thread_count: usize,
    ) -> Result<u64, StoreError> {
        let manifest = self.store.directory.get_manifest();
        let is_in_intact_segment = |entry: Option<Entry>| {
            entry.and_then(get_location).is_some_and(|Location { segment, .. }| {
                manifest.segments.contains_key(&segment) && !damaged_segments.contains(&segment)
            })
        };
        compare_indexes(index, rebuilt_index, thread_count, |key, current, rebuilt| {
            if rebuilt_index.is_some() || !is_in_intact_segment(current) {
                self.verify_entry(key, current, rebuilt, damaged_segments);
            }
        })
    }
}

fn get_location(entry: Entry) -> Option<Location> {
    let Value::Location { segment, offset, .. } = entry.value else { return None };
    Some(Location { segment: SegmentId(segment), offset })
}

impl OfflineStore {
    /// About the most bytes that a verification keeps in its sort directory.
    pub fn estimate_sort_bytes(&self) -> u64 {
        let Some(state) = &self.state else { return 0 };
        let sizes = (ROW_SPACE..OUTCOME_SPACE).map(|key_space| state.index.measure_key_space(key_space));
        SORT_BYTES_PER_INDEX_BYTE * sizes.map(|size| size.disk_bytes).sum::<u64>()
    }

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
    /// Fails only if a check cannot be made. See [`Self::estimate_sort_bytes`] for `sort_directory`.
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

        let create_sort =
            |_| self.create_sort(sort_environment, sort_directory, threads.len(), BTreeSet::new());
        let sort = match verifier.index.map(create_sort).transpose() {
            // A live list is damaged, which the pass reports.
            Err(StoreError::Log(error)) if Fault::from_corruption(&error).is_some() => None,
            result => result?,
        };
        let mut collectors = match &sort {
            Some(sort) => sort.create_collectors().into_iter().map(Some).collect(),
            None => Vec::from_iter(threads.iter().map(|()| None)),
        };
        let counts = run_jobs(&mut collectors, self.list_segments(), |collector, (segment, length)| {
            let counts = verifier.verify_segment(segment, collector.as_mut())?;
            on_progress(length.into());
            Ok::<_, StoreError>((segment, counts))
        })?;
        let mut damaged_segments = BTreeSet::new();
        for (segment, counts) in counts {
            result.batch_count += counts.batch_count;
            result.record_count += counts.record_count;
            result.value_count += counts.value_count;
            damaged_segments.extend((counts.fault_count > 0).then_some(segment));
        }
        if let Some(index) = verifier.index {
            let collectors = collectors.into_iter().flatten().collect();
            let finish_sort = |sort| self.finish_sort(sort, collectors, sort_environment, sort_directory);
            let rebuilt_index = match sort.as_ref().map(finish_sort).transpose() {
                Ok(sorted) => sorted.map(|(index, _in_doubt)| index),
                Err(error) => verifier.report_error(error).map(|()| None)?,
            };
            verifier.has_unreadable_record.fetch_or(rebuilt_index.is_none(), Ordering::Relaxed);
            result.live_value_count = Some(verifier.verify_entries(
                index,
                rebuilt_index.as_ref(),
                &damaged_segments,
                threads.len(),
            )?);
        }
        self.recovery_errors.iter().try_for_each(|error| verifier.report_error(error.clone()))?;
        Ok(result)
    }
}
