//! The lowest holder of [`crate::pin`]: removed segments that a change feed or an archive may still read.
//!
//! It takes over each head segment that no pin keeps any more, and each sealed one with relocated records. The file
//! gets a name with the time of its removal, so it survives a restart, and a failover may list the segment again.
//!
//! Files expire by age in the order of their removal. The last copy of a prepare record is removed after its commit,
//! so it stays for as long as that commit is within the retention, however long the branch was in doubt. The limits
//! on size take files in the order of the log instead; see [`late_references`].

mod late_references;
mod position;
mod reader;
mod record_finder;

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::RangeInclusive,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use late_references::LateReferences;
pub use position::{HistoryPosition, ParsePositionError};
pub use reader::{ConfirmedLog, HistoryCursor, HistoryError};
pub use record_finder::RecordFinder;
use xalog_platform::file_system::File;

use crate::{
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError, retry_failed_read},
    manifest::Manifest,
    segment::SegmentId,
};

const FILE_EXTENSION: &str = ".history";
/// With a sealed segment's file name, the manifest property that bounds the sequence numbers of its relocated records.
pub(crate) const RELOCATED_PROPERTY_PREFIX: &str = "records-in-";
/// With a pending segment's file name, the manifest property with its removal time, which no file name has yet. A
/// file that expires in the order of its removal keeps it, for [`Manifest::sort_by_removal_time`].
const REMOVAL_TIME_PROPERTY_PREFIX: &str = "removal-time-of-";
/// An expired file waits to be recycled under this head number plus its removal time, which no log reaches.
const RECYCLED_HEAD_NUMBER: u64 = 900_000_000_000;

/// The default keeps nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryRetention {
    /// Counted from the removal of a segment, on the wall clock.
    pub max_age: Duration,
    pub max_bytes: u64,
}

impl HistoryRetention {
    pub fn is_enabled(&self) -> bool {
        !self.max_age.is_zero() && self.max_bytes > 0
    }
}

#[derive(Clone, Copy)]
struct HistoryFile {
    removal_time_ms: u64,
    segment: SegmentId,
    length: u32,
    is_recyclable: bool,
}

/// Returns the removal time and the segment.
fn parse_file_name(name: &str) -> Option<(u64, SegmentId)> {
    let (segment_name, time_ms) = name.strip_suffix(FILE_EXTENSION)?.rsplit_once('.')?;
    Some((time_ms.parse().ok()?, SegmentId::from_file_name(segment_name)?))
}

pub fn is_history_file_name(name: &str) -> bool {
    parse_file_name(name).is_some()
}

#[derive(Clone, Default)]
pub(crate) struct History {
    retention: HistoryRetention,
    /// See [`LogDirectory::limit_history`].
    min_free_bytes: u64,
    /// Unlisted segments that still have their own names, with their removal times unless the manifest lacks those.
    pending_segments: BTreeMap<SegmentId, Option<u64>>,
    /// In the order of their removal.
    files: VecDeque<HistoryFile>,
    late_references: LateReferences,
    /// Strictly ascending, also after `files` was empty, so that names keep the order and no recycled one repeats.
    last_removal_time_ms: u64,
    /// The first files were found at startup, which does not wait for their lengths.
    unmeasured_count: usize,
    byte_count: u64,
}

impl History {
    pub fn from_file_names(names: &[String], manifest: &Manifest) -> Self {
        let is_pending = |segment: &SegmentId| {
            !manifest.segments.contains_key(segment) && manifest.is_history_segment(*segment)
        };
        let pending_segments: BTreeMap<_, _> = names
            .iter()
            .filter_map(|name| SegmentId::from_file_name(name))
            .filter(is_pending)
            .map(|segment| (segment, manifest.get_removal_time(segment)))
            .collect();
        let mut entries = Vec::from_iter(names.iter().filter_map(|name| parse_file_name(name)));
        entries.sort_unstable();
        let to_file = |(removal_time_ms, segment)| HistoryFile {
            removal_time_ms,
            segment,
            length: 0,
            is_recyclable: false,
        };
        let pending_times_ms = pending_segments.values().flatten();
        let removal_times_ms = entries.iter().map(|(time_ms, _)| time_ms).chain(pending_times_ms);
        Self {
            last_removal_time_ms: removal_times_ms.copied().max().unwrap_or(0),
            pending_segments,
            late_references: LateReferences::from_manifest(manifest),
            unmeasured_count: entries.len(),
            files: entries.into_iter().map(to_file).collect(),
            ..Self::default()
        }
    }

    /// A pending segment has its properties, so that a start knows that the history needs it, and in which order.
    pub fn update_properties(&mut self, manifest: &mut Manifest) {
        self.late_references.merge_with_manifest(manifest, |segment| {
            self.pending_segments.contains_key(&segment)
                || self.files.iter().any(|file| file.segment == segment)
        });
        // The removal times may be those of another member.
        manifest.properties.retain(|name, _| !name.starts_with(REMOVAL_TIME_PROPERTY_PREFIX));
        if self.retention.is_enabled() {
            let file_times = self.files.iter().map(|file| (file.segment, file.removal_time_ms));
            let file_times = file_times.filter(|(segment, _)| {
                self.late_references.may_lack_reference(*segment) && !manifest.segments.contains_key(segment)
            });
            let pending_times =
                self.pending_segments.iter().filter_map(|(segment, time_ms)| Some((*segment, (*time_ms)?)));
            manifest.properties.extend(file_times.chain(pending_times).map(|(segment, time_ms)| {
                (format!("{REMOVAL_TIME_PROPERTY_PREFIX}{segment}"), time_ms.to_string())
            }));
        }
        manifest.properties.retain(|name, _| {
            let segment = name.strip_prefix(RELOCATED_PROPERTY_PREFIX).and_then(SegmentId::from_file_name);
            segment.is_none_or(|segment| {
                manifest.segments.contains_key(&segment) || self.pending_segments.contains_key(&segment)
            })
        });
    }

    fn assign_removal_time(&mut self, time_ms: u64) -> u64 {
        self.last_removal_time_ms = time_ms.max(self.last_removal_time_ms.saturating_add(1));
        self.last_removal_time_ms
    }

    /// `index` is 0 while a file is unmeasured.
    fn remove_file(&mut self, index: usize) -> Option<HistoryFile> {
        let file = self.files.remove(index)?;
        self.byte_count -= u64::from(file.length);
        self.unmeasured_count = self.unmeasured_count.saturating_sub(1);
        Some(file)
    }
}

/// Returns its name and its value.
fn format_relocated_property(segment: SegmentId, (first, last): (u64, u64)) -> (String, String) {
    (format!("{RELOCATED_PROPERTY_PREFIX}{segment}"), format!("{first}-{last}"))
}

impl Manifest {
    /// Bounds for the sequence numbers of the records that the cleaner has copied whole into `segment`.
    pub(crate) fn get_relocated_sequences(&self, segment: SegmentId) -> Option<RangeInclusive<u64>> {
        let (first, last) =
            self.properties.get(&format!("{RELOCATED_PROPERTY_PREFIX}{segment}"))?.split_once('-')?;
        Some(first.parse().ok()?..=last.parse().ok()?)
    }

    pub(crate) fn set_relocated_sequences(&mut self, segment: SegmentId, sequences: (u64, u64)) {
        self.properties.extend([format_relocated_property(segment, sequences)]);
    }

    /// For a manifest that replaces `previous`, whose segments are then unlisted.
    pub fn inherit_history_segments(&mut self, previous: &Self) {
        for (name, value) in
            previous.properties.iter().filter(|(name, _)| name.starts_with(RELOCATED_PROPERTY_PREFIX))
        {
            self.properties.entry(name.clone()).or_insert_with(|| value.clone());
        }
    }

    fn get_removal_time(&self, segment: SegmentId) -> Option<u64> {
        self.properties.get(&format!("{REMOVAL_TIME_PROPERTY_PREFIX}{segment}"))?.parse().ok()
    }

    /// A follower that lags removes many segments at once, and must do so in its leader's order. Those without a time
    /// come first: they have left the leader's history, or their references are known.
    pub(crate) fn sort_by_removal_time(&self, removed_files: &mut [(SegmentId, u32)]) {
        removed_files.sort_by_cached_key(|(segment, _)| self.get_removal_time(*segment));
    }

    /// Whether the history needs the file of `segment` after its removal from this manifest, or from an earlier one.
    pub fn is_history_segment(&self, segment: SegmentId) -> bool {
        match segment.is_head() {
            true => segment.get_number() < self.next_head_number,
            false => self.get_relocated_sequences(segment).is_some(),
        }
    }
}

impl LogDirectory {
    /// Must precede the first change to the directory.
    pub fn set_history_retention(&self, retention: HistoryRetention) {
        self.history.lock().retention = retention;
    }

    /// Lets readers find `records`, each a segment and a sequence number, and the history keep their segments. Up to
    /// format 3, the cleaner recorded no bounds for a sealed segment. Needs no free space.
    pub fn register_relocated_records(&self, records: impl IntoIterator<Item = (SegmentId, u64)>) {
        let mut bounds = BTreeMap::new();
        for (segment, sequence) in records.into_iter().filter(|(segment, _)| !segment.is_head()) {
            let (first, last) = bounds.entry(segment).or_insert((sequence, sequence));
            (*first, *last) = (sequence.min(*first), sequence.max(*last));
        }
        let manifest = self.get_manifest();
        for (segment, sequences) in bounds {
            if manifest.segments.contains_key(&segment) && !manifest.is_history_segment(segment) {
                let (name, value) = format_relocated_property(segment, sequences);
                self.set_volatile_property(name, value);
            }
        }
    }

    /// A record in the head segment `head` needs one in `segment`, as a decision needs its vote. Does not block.
    pub fn record_reference(&self, head: SegmentId, segment: SegmentId) {
        if late_references::is_late(head, segment) {
            let mut history = self.history.lock();
            if history.retention.is_enabled() {
                history.late_references.add_reference(head, segment);
            }
        }
    }

    /// They only order the history, so a full volume is no error.
    pub(crate) fn persist_late_references(&self) -> Result<(), LogError> {
        let manifest = self.get_manifest();
        if self.history.lock().late_references.is_stored_in(&manifest) {
            return Ok(());
        }
        self.update_manifest(|_| ())
            .or_else(|error| if error.is_storage_full() { Ok(()) } else { Err(error) })
    }

    pub fn get_history_bytes(&self) -> u64 {
        self.history.lock().byte_count
    }

    /// Applies the retention. From now on the history also takes at most half of the space that would be free without
    /// it beyond `min_free_bytes`, so it shrinks to nothing as the volume fills. Blocks.
    pub fn limit_history(&self, min_free_bytes: u64) -> Result<(), LogError> {
        self.history.lock().min_free_bytes = min_free_bytes;
        self.trim_history()
    }

    /// Returns whether there was a file to delete.
    pub fn delete_history(&self) -> Result<bool, LogError> {
        let _guard = self.history_files_lock.lock();
        let files = Vec::from_iter(std::iter::from_fn(|| self.history.lock().remove_file(0)));
        files.iter().try_for_each(|file| self.delete_history_file(file)).map(|()| !files.is_empty())
    }

    fn get_history_path(&self, file: &HistoryFile) -> PathBuf {
        self.get_path().join(format!("{}.{}{FILE_EXTENSION}", file.segment, file.removal_time_ms))
    }

    fn get_time_ms(&self) -> u64 {
        self.environment.scheduler.get_unix_time_ms().max(0) as u64
    }

    fn measure_history_file(&self, file: &HistoryFile) -> io::Result<u32> {
        let file = self.environment.file_system.open_for_reading(&self.get_history_path(file))?;
        Ok(file.get_length()? as u32)
    }

    /// Precedes the write of `manifest`, so that a reader finds each of `removed_files` at every moment.
    pub(crate) fn add_pending_segments(&self, manifest: &Manifest, removed_files: &[(SegmentId, u32)]) {
        let segments = removed_files.iter().map(|(segment, _)| *segment);
        let mut history = self.history.lock();
        for segment in segments.filter(|segment| manifest.is_history_segment(*segment)) {
            let removal_time_ms = history.assign_removal_time(self.get_time_ms());
            history.pending_segments.insert(segment, Some(removal_time_ms));
        }
    }

    /// Takes over the file of the unlisted `segment`, and returns whether it did. No error fails the log, because
    /// a reader detects a missing file. Without `length`, it is measured.
    pub(crate) fn add_to_history(
        &self,
        segment: SegmentId,
        length: Option<u32>,
        is_recyclable: bool,
    ) -> bool {
        let _guard = self.history_files_lock.lock();
        let (is_needed, removal_time_ms) = {
            let mut history = self.history.lock();
            let entry = history.pending_segments.get(&segment).copied();
            (
                history.retention.is_enabled() && entry.is_some(),
                entry.flatten().unwrap_or_else(|| history.assign_removal_time(self.get_time_ms())),
            )
        };
        // A sealed segment's number may be used again, and its old batches would then parse.
        let is_recyclable = is_recyclable && segment.is_head();
        let mut file = HistoryFile { removal_time_ms, segment, length: 0, is_recyclable };
        let (source, destination) = (self.get_segment_path(segment), self.get_history_path(&file));
        let rename_file =
            |_ownership| self.environment.file_system.rename_file(&source, &destination).is_ok();
        if !is_needed || !self.hold_ownership().is_ok_and(rename_file) {
            self.history.lock().pending_segments.remove(&segment);
            return false;
        }
        // The file may be inserted among those that were found at startup.
        self.measure_startup_files();
        file.length = length.or_else(|| self.measure_history_file(&file).ok()).unwrap_or(0);
        let mut history = self.history.lock();
        history.byte_count += u64::from(file.length);
        // A pin delays the file's arrival, which must not let it displace those that were removed after it.
        let index = history.files.partition_point(|other| other.removal_time_ms <= removal_time_ms);
        history.files.insert(index, file);
        history.pending_segments.remove(&segment);
        true
    }

    /// The caller holds `history_files_lock`.
    fn measure_startup_files(&self) {
        let unmeasured_count = std::mem::take(&mut self.history.lock().unmeasured_count);
        for index in 0..unmeasured_count {
            let file = self.history.lock().files[index];
            let length = self.measure_history_file(&file).unwrap_or(0);
            let mut history = self.history.lock();
            history.files[index].length = length;
            history.byte_count += u64::from(length);
        }
    }

    pub(crate) fn trim_history(&self) -> Result<(), LogError> {
        // Its holder may wait for the disk, and the next call makes up for this one.
        let Some(_guard) = self.history_files_lock.try_lock() else { return Ok(()) };
        self.measure_startup_files();
        if self.history.lock().files.is_empty() {
            return Ok(());
        }
        let free_bytes = self.environment.file_system.get_available_bytes(self.get_path());
        let free_bytes = free_bytes.with_path(IoAction::Inspect, self.get_path())?;
        let next_head_number = self.get_manifest().next_head_number;
        let mut history = self.history.lock();
        let space_limit =
            free_bytes.saturating_add(history.byte_count).saturating_sub(history.min_free_bytes) / 2;
        let HistoryRetention { max_age, max_bytes } = history.retention;
        while let Some(file) = history.files.front().copied() {
            let is_too_old =
                Duration::from_millis(self.get_time_ms().saturating_sub(file.removal_time_ms)) > max_age;
            let must_delete = is_too_old || history.byte_count > space_limit;
            if !must_delete && history.byte_count <= max_bytes {
                break;
            }
            let segments = history.files.iter().map(|file| file.segment);
            let index = if is_too_old {
                0
            } else {
                history.late_references.find_least_needed(segments, next_head_number)
            };
            let file = history.remove_file(index).expect("index is that of a file");
            drop(history);
            if must_delete || !file.is_recyclable || !self.recycle_history_file(&file) {
                self.delete_history_file(&file)?;
            }
            history = self.history.lock();
        }
        Ok(())
    }

    /// Returns whether it succeeded. A reader that has the file open detects the reuse by the batches' tags.
    fn recycle_history_file(&self, file: &HistoryFile) -> bool {
        let name = SegmentId::from_head_number(RECYCLED_HEAD_NUMBER + file.removal_time_ms);
        let Ok(_ownership) = self.hold_ownership() else { return false };
        let result = self
            .environment
            .file_system
            .rename_file(&self.get_history_path(file), &self.get_segment_path(name));
        result.map(|()| self.recyclable_files.lock().add_file((name, file.length))).is_ok()
    }

    fn delete_history_file(&self, file: &HistoryFile) -> Result<(), LogError> {
        let (path, _ownership) = (self.get_history_path(file), self.hold_ownership()?);
        match self.environment.file_system.remove_file(&path) {
            // An operator may delete these files.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.with_path(IoAction::Delete, &path),
        }
    }

    /// The segments that are listed, pinned or in the history, in ascending order.
    fn list_readable_segments(&self, is_selected: impl Fn(&SegmentId) -> bool) -> Vec<SegmentId> {
        let mut segments = Vec::from_iter(self.get_manifest().segments.keys().copied().filter(&is_selected));
        let history = self.history.lock();
        segments.extend(history.pending_segments.keys().copied().filter(&is_selected));
        segments.extend(history.files.iter().map(|file| file.segment).filter(&is_selected));
        drop(history);
        segments.sort_unstable();
        segments.dedup();
        segments
    }

    /// Opens `segment` under either of its names. The file may be incomplete, of a discarded history, or recycled
    /// during a read, so the caller verifies what it reads.
    fn open_readable_segment(&self, segment: SegmentId) -> Result<Option<OpenSegment>, LogError> {
        let open_file = |path: PathBuf| match retry_failed_read(|| {
            self.environment.file_system.open_for_reading(&path)
        }) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(Some((result.with_path(IoAction::Open, &path)?, path))),
        };
        if let Some(opened) = open_file(self.get_segment_path(segment))? {
            return Ok(Some(opened));
        }
        // Waits for a rename that has not reached the table yet.
        drop(self.history_files_lock.lock());
        let file = self.history.lock().files.iter().rfind(|file| file.segment == segment).copied();
        file.map_or(Ok(None), |file| open_file(self.get_history_path(&file)))
    }
}

type OpenSegment = (Arc<dyn File>, PathBuf);
