//! Reads the directory of a stopped node, a follower or a backup, and never changes it. Only `generator` adds to one.

mod dump;
mod file_check;
#[cfg(feature = "generator")]
pub mod generator;
mod index_comparison;
mod overlay;
mod record_runs;
mod row_salvage;
pub(crate) mod salvage;
mod transactions;
mod verify;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
};

pub use dump::{DumpedKey, DumpedRecord, find_forgotten_decision};
pub use file_check::{TableChecker, find_earliest_log_end, is_segment_intact};
pub use overlay::create_overlay;
pub use row_salvage::{SalvageOptions, SalvageReport, SalvagedValue, replace_lost_manifest};
pub use verify::{Fault, Impact, Verification};
pub use xalog_access::Subject;
use xalog_log::{
    IoAction, IoContext, Location, LogDirectory, LogEnd, LogError, LogOptions, MANIFEST_FILE_NAME, Manifest,
    Record, RecoveringLog, SegmentId, SegmentReader, StoreId, TornTail, batch::BLOCK_SIZE, metadata_file,
};
use xalog_platform::Environment;

use self::salvage::SalvagedFile;
pub use crate::xa::{transaction_lookup::set_owners, xid_claims::ClaimChange};
use crate::{
    error::StoreError,
    format::{
        INDEX_DIRECTORY_NAME, LOG_DIRECTORY_NAME,
        records::{LogRecord, decode_record},
        value_damage::has_only_value_damage,
    },
    options::EngineOptions,
    recovery::{lineage::check_lineage, read_checkpoint, replay::replay_tail},
    state::{State, branches::BranchTable},
};

/// A locked store, with as much of its recovery done in memory as its damage permits.
pub struct OfflineStore {
    environment: Environment,
    directory: Arc<LogDirectory>,
    index_directory: PathBuf,
    /// The checkpoint and the log's tail. `None` if the next start rebuilds the index, or fails.
    state: Option<State>,
    /// `None` if the replay stopped at damage.
    end: Option<LogEnd>,
    recovery_errors: Vec<StoreError>,
    /// Listed by the manifest.
    missing_segments: BTreeSet<SegmentId>,
}

/// What a walk through a segment meets.
enum Item<'a> {
    Record(&'a Record<'a>, LogRecord),
    /// The walk continues at the next batch.
    Damage(LogError),
    /// Follows the records of a batch. It has the error if the batch's checksum does not match.
    BatchEnd(Option<LogError>),
}

/// Creates an empty file for each listed segment that has none, so that the log opens and the others can be read.
fn replace_missing_segments(
    overlay: &Environment,
    log_directory: &Path,
) -> Result<BTreeSet<SegmentId>, LogError> {
    let file_system = &*overlay.file_system;
    // Opening the log repeats these steps, and explains a failure.
    let (Ok(_), Ok(Some(Manifest { segments, .. })), Ok(names)) = (
        file_system.lock_directory(log_directory),
        metadata_file::read(file_system, &log_directory.join(MANIFEST_FILE_NAME)),
        file_system.list_directory(log_directory),
    ) else {
        return Ok(BTreeSet::new());
    };
    let present_segments = names.iter().filter_map(|name| SegmentId::from_file_name(name)).collect();
    let missing_segments = &BTreeSet::from_iter(segments.keys().copied()) - &present_segments;
    for path in missing_segments.iter().map(|segment| log_directory.join(segment.to_string())) {
        file_system.create_file(&path).with_path(IoAction::Create, &path)?;
    }
    Ok(missing_segments)
}

impl OfflineStore {
    /// Fails if a process has the store open, or if its identity or manifest is unusable.
    pub fn open(environment: &Environment, data_directory: &Path) -> Result<Self, StoreError> {
        let environment = create_overlay(environment);
        let log_directory = data_directory.join(LOG_DIRECTORY_NAME);
        let missing_segments = replace_missing_segments(&environment, &log_directory)?;
        let mut log = RecoveringLog::open(&environment, &log_directory, LogOptions::default())?;
        let directory = log.get_directory().clone();
        let index_directory = data_directory.join(INDEX_DIRECTORY_NAME);

        let mut recovery_errors = Vec::new();
        let mut position = None;
        let options = EngineOptions::default();
        let state = read_checkpoint(&environment, &index_directory, &directory.get_manifest())
            .and_then(|checkpoint| {
                let Some(mut checkpoint) = checkpoint else { return Ok(None) };
                check_lineage(&directory, &checkpoint)?;
                position = Some(checkpoint.position);
                let (branches, counters) = std::mem::take(&mut checkpoint.prepared).decode_branches()?;
                let recovered =
                    replay_tail(&environment, &index_directory, &options, &mut log, checkpoint, || {
                        Ok((BranchTable::from_prepared(branches), counters))
                    });
                Ok(Some(recovered?.state))
            })
            .unwrap_or_else(|error| {
                recovery_errors.push(error);
                None
            });
        let end = log.replay(position, |_| Ok(())).map_err(|error| recovery_errors.push(error)).ok();
        Ok(Self { environment, directory, index_directory, state, end, recovery_errors, missing_segments })
    }

    pub fn get_store_id(&self) -> StoreId {
        self.directory.get_identity().store_id
    }

    /// Every segment with its length: the sealed ones, then the head segments in log order.
    pub fn list_segments(&self) -> Vec<(SegmentId, u32)> {
        let mut segments: Vec<_> = self
            .directory
            .get_manifest()
            .segments
            .iter()
            .map(|(segment, length)| (*segment, *length))
            .collect();
        segments.sort_by_key(|(segment, _)| (segment.is_head(), *segment));
        segments
    }

    /// An incomplete last batch, which was never acknowledged and which the next start cuts off.
    pub fn get_torn_tail(&self) -> Option<TornTail> {
        self.end?.torn_tail
    }

    fn is_past_end(&self, location: Location) -> bool {
        location.segment.is_head() && self.end.is_some_and(|end| location >= end.next_batch)
    }

    /// Whether a batch must exist at `location`, given that none follows it in its segment.
    fn is_batch_required(&self, location: Location) -> bool {
        let is_later_head = |later: &SegmentId| later.is_head() && *later > location.segment;
        let is_used = |segment| {
            let header = self.directory.open_reader(segment).and_then(|mut reader| reader.read_header(0));
            header.is_ok_and(|header| header.is_some())
        };
        !location.segment.is_head()
            || self.end.is_some()
            || self.directory.get_manifest().segments.keys().copied().filter(is_later_head).any(is_used)
    }

    /// Visits everything in `segment` that is readable. Fails if `visit` fails, or for an error that is no damage.
    fn walk_segment<E: From<LogError>>(
        &self,
        segment: SegmentId,
        mut visit: impl FnMut(Item<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let path = self.directory.get_segment_path(segment);
        let to_damage =
            |offset: u32, reason: String| Item::Damage(LogError::from_corruption(&path, offset, reason));
        if self.missing_segments.contains(&segment) {
            return visit(to_damage(0, "file is missing".into()));
        }
        let open_reader = || {
            let file =
                self.environment.file_system.open_for_reading(&path).with_path(IoAction::Open, &path)?;
            // Cached pages would hide damage on the device.
            file.drop_cache().with_path(IoAction::Evict, &path)?;
            let (file, salt) = (Arc::new(SalvagedFile::new(file)), self.directory.get_identity().salt);
            Ok((SegmentReader::new(file.clone(), path.clone(), segment, salt)?, file))
        };
        let (mut reader, file) = match open_reader() {
            Err(error) if Fault::from_corruption(&error).is_some() => return visit(Item::Damage(error)),
            result => result?,
        };
        let file_length = reader.get_file_length() as u32;
        let listed_length = self.directory.get_manifest().segments[&segment];
        if file_length < listed_length {
            visit(to_damage(
                file_length,
                format!("the file ends here, but the manifest lists {listed_length} bytes"),
            ))?;
        }

        let mut location = Location { segment, offset: 0 };
        while !self.is_past_end(location) {
            let Some(batch) = reader.read_batch(location.offset)? else {
                let mut next_offset = None;
                for offset in (location.offset..file_length).step_by(BLOCK_SIZE) {
                    if reader.read_batch(offset)?.is_some() {
                        next_offset = Some(offset);
                        break;
                    }
                }
                if next_offset.is_some() || self.is_batch_required(location) {
                    let end =
                        next_offset.map_or("the end of the file".into(), |offset| format!("offset {offset}"));
                    let reason = format!("batch is damaged or missing; no record is readable up to {end}");
                    visit(to_damage(location.offset, reason))?;
                }
                let Some(offset) = next_offset else { break };
                location.offset = offset;
                continue;
            };
            for record in batch.parse_records() {
                match record.and_then(|record| Ok((decode_record(&record)?, record))) {
                    Ok((content, record)) => visit(Item::Record(&record, content))?,
                    Err(error) => visit(Item::Damage(error))?,
                }
            }
            if let Err(error) = batch.check_value_positions(has_only_value_damage) {
                visit(Item::Damage(error))?;
            }
            let to_error = || LogError::from_corruption(&path, location.offset, "batch checksum mismatch");
            visit(Item::BatchEnd((!batch.is_intact()).then(to_error)))?;
            if batch.header.ends_segment {
                break;
            }
            location = location.advance_by(batch.bytes.len() as u32);
        }
        file.first_failure.get().map_or(Ok(()), |(offset, cause)| {
            visit(to_damage(*offset as u32, format!("the file cannot be read to its end: {cause}")))
        })
    }
}
