//! Lists the readable rows of a damaged store, and proves for each that it is current, or says that it may be old.
//!
//! An intact index with a complete replay names the current version of every key. Without one, a row is current
//! only if every later write is readable. See `journal/salvage.md`.

use std::{collections::BTreeSet, path::Path};

use parking_lot::Mutex;
use xalog_index::{Entry, Index, Key, Value};
use xalog_log::{
    IDENTITY_FILE_NAME, Identity, IoAction, IoContext, Location, LogError, MANIFEST_FILE_NAME, Manifest,
    SegmentId, metadata_file,
};
use xalog_platform::{Environment, file_system::ReadMode, parallel::run_jobs};
use xalog_proto::Xid;

use super::{Fault, Impact, Item, OfflineStore, record_runs::RecordRuns};
use crate::{
    error::StoreError,
    format::{
        LOG_DIRECTORY_NAME,
        keys::{ROW_SPACE, to_successor, to_user_key},
        records::LogRecord,
    },
    options::EngineOptions,
    recovery::log_sort::{LogSort, LogSortOptions, RecordCollector},
    state::{
        branches::PreparedBranch,
        values::{ReadFailure, read_stored_value},
    },
};

const SCAN_PAGE_SIZE: usize = 10_000;

pub enum SalvagedValue {
    Current(Vec<u8>),
    /// It was committed, but a lost record may have overwritten or deleted it.
    PossiblyOld(Vec<u8>),
    Unreadable,
}

pub struct SalvageOptions<'a> {
    /// Where the log's keys are sorted.
    pub sort_environment: &'a Environment,
    pub sort_directory: &'a Path,
    pub thread_count: usize,
    /// Gets the length of each checked segment.
    pub on_progress: &'a (dyn Fn(u64) + Sync),
    pub on_fault: &'a (dyn Fn(Fault) + Sync),
}

pub struct SalvageReport {
    /// Whether every key of the store was visited. Otherwise lost records may have had others.
    pub has_every_key: bool,
    /// The branches without a readable decision. Their writes were not visited.
    pub in_doubt_xids: Vec<Xid>,
}

/// What a verification has found, apart from damaged values.
#[derive(Default)]
struct Damage {
    segments: BTreeSet<SegmentId>,
    last_head_location: Option<Location>,
    /// A file other than a segment shows that the log has lost its end.
    has_lost_end: bool,
    has_index_fault: bool,
}

impl Damage {
    fn add_fault(&mut self, fault: &Fault) {
        let segment = fault.path.file_name().and_then(|name| SegmentId::from_file_name(name.to_str()?));
        match (fault.impact, segment) {
            (Impact::Index, _) => self.has_index_fault = true,
            (Impact::Log, None) => self.has_lost_end = true,
            (Impact::Log, Some(segment)) => {
                self.segments.insert(segment);
                let location = segment.is_head().then_some(Location { segment, offset: fault.offset as u32 });
                self.last_head_location = self.last_head_location.max(location);
            }
            _ => {}
        }
    }

    fn may_hide_records_from(&self, location: Location) -> bool {
        self.has_lost_end || self.last_head_location >= Some(location)
    }
}

/// The highest readable version of each key.
struct SortedLog {
    index: Index,
    runs: RecordRuns,
    in_doubt_xids: Vec<Xid>,
}

/// If the manifest is missing or damaged, gives `overlay` one that lists every segment file, and returns the cause.
pub fn replace_lost_manifest(
    overlay: &Environment,
    data_directory: &Path,
) -> Result<Option<Fault>, LogError> {
    let (file_system, directory) = (&*overlay.file_system, data_directory.join(LOG_DIRECTORY_NAME));
    let Some(Identity { store_id, .. }) =
        metadata_file::read(file_system, &directory.join(IDENTITY_FILE_NAME))?
    else {
        return Ok(None);
    };
    let path = directory.join(MANIFEST_FILE_NAME);
    let error = match metadata_file::read::<Manifest>(file_system, &path) {
        Ok(Some(_)) => return Ok(None),
        Ok(None) => LogError::from_corruption(&path, 0u64, "file is missing"),
        Err(error) => error,
    };
    let fault = Fault::from_corruption(&error).ok_or(error)?;
    let names = file_system.list_directory(&directory).with_path(IoAction::List, &directory)?;
    let mut manifest = Manifest::new(store_id);
    for segment in names.iter().filter_map(|name| SegmentId::from_file_name(name)) {
        let path = directory.join(segment.to_string());
        let length = file_system.open_for_reading(&path).and_then(|file| file.get_length());
        manifest.segments.insert(segment, length.with_path(IoAction::Open, &path)? as u32);
    }
    // Nothing shows which files are missing, so no replay may count as complete.
    manifest.synced_sequence = u64::MAX;
    metadata_file::replace(file_system, &path, &manifest.encode_file())?;
    Ok(Some(fault))
}

impl OfflineStore {
    /// Calls `visit` once for each key that it finds, on several threads and in no order.
    pub fn salvage_rows<E: Send + From<StoreError>>(
        &self,
        options: &SalvageOptions<'_>,
        visit: impl Fn(&[u8], SalvagedValue) -> Result<(), E> + Sync,
    ) -> Result<SalvageReport, E> {
        let damage = Mutex::new(Damage::default());
        let has_unreadable_row = Mutex::new(false);
        self.verify_with_sort_directory(
            options.sort_environment,
            options.sort_directory,
            options.thread_count,
            options.on_progress,
            &|fault| {
                damage.lock().add_fault(&fault);
                *has_unreadable_row.lock() |= fault.impact == Impact::LiveValue;
                (options.on_fault)(fault);
            },
        )?;
        let damage = damage.into_inner();
        let is_replay_complete = self.end.is_some_and(|end| !damage.may_hide_records_from(end.next_batch));

        if let Some(state) = self.state.as_ref().filter(|_| is_replay_complete && !damage.has_index_fault) {
            let sorted_log =
                has_unreadable_row.into_inner().then(|| self.sort_log(options, &damage)).transpose()?;
            let read_earlier_value = |key: &Key| {
                let Some(SortedLog { index, .. }) = &sorted_log else { return Ok(None) };
                index
                    .get(key, ReadMode::Blocking)?
                    .map_or(Ok(None), |entry| self.read_value(key, entry.value))
            };
            visit_rows(&state.index, options.thread_count, &visit, |key, entry| {
                Ok(match self.read_value(key, entry.value)? {
                    Some(value) => SalvagedValue::Current(value),
                    None => {
                        read_earlier_value(key)?.map_or(SalvagedValue::Unreadable, SalvagedValue::PossiblyOld)
                    }
                })
            })?;
            return Ok(SalvageReport { has_every_key: true, in_doubt_xids: self.list_in_doubt_xids()? });
        }

        let SortedLog { index, runs, in_doubt_xids } = self.sort_log(options, &damage)?;
        let has_every_key = is_replay_complete && damage.segments.is_empty();
        let has_last_record = runs.get_last_record().is_some_and(|(sequence, location)| {
            sequence >= self.directory.get_proven_sequence() && !damage.may_hide_records_from(location)
        });
        let max_hidden_version = match (has_every_key, has_last_record) {
            (true, _) => 0,
            (false, true) => runs.find_max_hidden_version(),
            (false, false) => u64::MAX,
        };
        visit_rows(&index, options.thread_count, &visit, |key, entry| {
            Ok(match self.read_value(key, entry.value)? {
                Some(value) if entry.version > max_hidden_version => SalvagedValue::Current(value),
                Some(value) => SalvagedValue::PossiblyOld(value),
                None => SalvagedValue::Unreadable,
            })
        })?;
        Ok(SalvageReport { has_every_key, in_doubt_xids })
    }

    /// Returns `None` for a damaged value.
    fn read_value(&self, key: &[u8], value: Value) -> Result<Option<Vec<u8>>, StoreError> {
        match read_stored_value(&self.directory, key, value, ReadMode::Blocking) {
            Err(ReadFailure::Store(error)) => Err(error),
            result => Ok(result.ok()),
        }
    }

    pub(super) fn create_sort<'a>(
        &self,
        sort_environment: &Environment,
        sort_directory: &'a Path,
        thread_count: usize,
        damaged_segments: BTreeSet<SegmentId>,
    ) -> Result<LogSort<'a>, StoreError> {
        let engine_options = EngineOptions::default();
        let sort_options = LogSortOptions {
            index_directory: sort_directory,
            output_directory: sort_directory,
            index_options: engine_options.to_index_options(),
            memory_limit: engine_options.get_startup_sort_bytes(),
            thread_count,
            repair_plan: None,
            damaged_segments,
        };
        LogSort::new(&sort_environment.file_system, &self.directory, sort_options)
            .map(LogSort::without_outcomes)
    }

    /// Returns what a rebuild would: the index, and the in-doubt branches. `collectors` have had every record.
    pub(super) fn finish_sort(
        &self,
        sort: &LogSort<'_>,
        collectors: Vec<RecordCollector<'_>>,
        sort_environment: &Environment,
        sort_directory: &Path,
    ) -> Result<(Index, Vec<PreparedBranch>), StoreError> {
        let threads = &mut vec![(); collectors.len()];
        let in_doubt = sort.pair_records(collectors, &self.directory, || Ok(()))?;
        let tables = sort.entries.finish(threads, || Ok::<_, StoreError>(()), |(), _, _| Ok(true))?;
        let (file_system, options) = (sort_environment.file_system.clone(), EngineOptions::default());
        Ok((Index::open(file_system, sort_directory, options.to_index_options(), tables)?, in_doubt))
    }

    fn sort_log(&self, options: &SalvageOptions<'_>, damage: &Damage) -> Result<SortedLog, StoreError> {
        let SalvageOptions { sort_environment, sort_directory, thread_count, .. } = *options;
        let sort =
            self.create_sort(sort_environment, sort_directory, thread_count, damage.segments.clone())?;
        let mut collectors = sort.create_collectors();
        let runs = run_jobs(&mut collectors, self.list_segments(), |collector, (segment, _)| {
            let mut runs = RecordRuns::default();
            self.walk_segment(segment, |item| match item {
                // The verification could read this part, and the proof of current rows relies on that.
                Item::Damage(error) if !damage.segments.contains(&segment) => Err(error.into()),
                Item::Record(_, LogRecord::LiveList(_)) | Item::Damage(_) | Item::BatchEnd(_) => Ok(()),
                Item::Record(record, _) => {
                    runs.add_record(record);
                    collector.add_record(record)
                }
            })
            .map(|()| runs)
        })?;
        let (index, in_doubt) = self.finish_sort(&sort, collectors, sort_environment, sort_directory)?;
        Ok(SortedLog {
            index,
            runs: RecordRuns::merge_segments(runs),
            in_doubt_xids: in_doubt.iter().map(|branch| branch.vote.id.to_xid()).collect(),
        })
    }
}

fn visit_rows<E: Send + From<StoreError>>(
    index: &Index,
    thread_count: usize,
    visit: &(impl Fn(&[u8], SalvagedValue) -> Result<(), E> + Sync),
    salvage_value: impl Fn(&Key, Entry) -> Result<SalvagedValue, StoreError> + Sync,
) -> Result<(), E> {
    let threads = &mut vec![(); thread_count];
    let mut start = Key::from(&[ROW_SPACE][..]);
    loop {
        let page = index.scan(&start, &[ROW_SPACE + 1], SCAN_PAGE_SIZE, ReadMode::Blocking);
        let entries = page.map_err(StoreError::from)?.entries;
        let Some((last_key, _)) = entries.last() else { return Ok(()) };
        start = to_successor(last_key);
        run_jobs(threads, &entries, |(), (key, entry)| visit(to_user_key(key), salvage_value(key, *entry)?))?;
    }
}
