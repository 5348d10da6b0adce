//! Which damage takes the tip of a copy, and what the copy then still shows of itself.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use xalog_log::{
    Batch, IDENTITY_FILE_NAME, Identity, IoAction, IoContext, Location, LogDirectory, LogError, LogTip,
    MANIFEST_FILE_NAME, MAX_UNCONFIRMED_BATCH_COUNT, Manifest, SegmentId, SegmentReader,
    batch::{BLOCK_SIZE, BatchHeader},
    metadata_file,
};

use super::{Content, Replica};
use crate::{
    error::{ReplicationError, Result},
    file_set::{FileEntry, StoreFiles, catch_file_damage, find_readable_header},
    repair::find_next_header_offset,
};

/// Bounds the memory of [`LogScanner::read_batches_after`]. A longer tail has a settled header, and is not discarded.
const MAX_SAVED_BATCH_COUNT: usize = MAX_UNCONFIRMED_BATCH_COUNT;

pub(super) struct Damage {
    pub error: LogError,
    pub identity: Option<Identity>,
    pub manifest: Option<Arc<Manifest>>,
    /// The copy has had every batch up to this tip, and may have confirmed them. `None` until that is known.
    pub reached_tip: Option<LogTip>,
}

impl Damage {
    pub fn read(files: &StoreFiles, error: LogError) -> Result<Self, LogError> {
        fn read_file<T: DeserializeOwned>(files: &StoreFiles, name: &str) -> Result<Option<T>, LogError> {
            let result =
                metadata_file::read(&*files.environment.file_system, &files.log_directory.join(name));
            Ok(catch_file_damage(result)?.flatten())
        }
        let (identity, manifest) =
            (read_file(files, IDENTITY_FILE_NAME)?, read_file(files, MANIFEST_FILE_NAME)?);
        Ok(Self { error, identity, manifest: manifest.map(Arc::new), reached_tip: None })
    }
}

impl Content {
    pub fn get_identity(&self) -> Option<Identity> {
        match self {
            Self::Empty => None,
            Self::Damaged(damage) => damage.identity,
            Self::Intact(log) => Some(log.get_directory().get_identity()),
        }
    }

    pub fn get_manifest(&self) -> Option<Arc<Manifest>> {
        match self {
            Self::Empty => None,
            Self::Damaged(damage) => damage.manifest.clone(),
            Self::Intact(log) => Some(log.get_directory().get_manifest()),
        }
    }

    pub fn get_reached_tip(&self) -> Option<LogTip> {
        match self {
            Self::Empty => None,
            Self::Damaged(damage) => damage.reached_tip,
            Self::Intact(log) => log.get_tip(),
        }
    }

    pub fn describe_damage(&self, error: LogError) -> Damage {
        let (identity, manifest) = (self.get_identity(), self.get_manifest());
        Damage { error, identity, manifest, reached_tip: self.get_reached_tip() }
    }

    pub fn mark_damaged(&mut self, error: LogError) {
        tracing::error!(%error, "the copy is damaged, and does not count until the leader has repaired it");
        *self = Self::Damaged(self.describe_damage(error));
    }
}

/// Reads the head segments without the manifest.
pub struct LogScanner<'a> {
    files: &'a StoreFiles,
    /// Without it, no batch is recognizable.
    salt: Option<u64>,
    /// An unreadable block is then part of the damage. In an intact copy it is an error.
    is_damaged: bool,
}

impl LogScanner<'_> {
    pub fn with_salt(self, salt: u64) -> Self {
        Self { salt: Some(salt), ..self }
    }

    fn catch_damage<T>(&self, result: Result<T, LogError>) -> Result<Option<T>, LogError> {
        if self.is_damaged { catch_file_damage(result) } else { result.map(Some) }
    }

    fn open_segment(&self, segment: SegmentId) -> Result<Option<SegmentReader>, LogError> {
        let Some(salt) = self.salt else { return Ok(None) };
        let path = self.files.log_directory.join(segment.to_string());
        self.catch_damage(self.files.open_segment(path, segment, salt))
    }

    /// Returns the first result of `visit` for the valid headers, last first.
    fn find_in_reverse<T>(
        &self,
        mut visit: impl FnMut(&mut SegmentReader, u32, BatchHeader) -> Result<Option<T>, LogError>,
    ) -> Result<Option<T>, LogError> {
        let directory = &self.files.log_directory;
        let names = self
            .files
            .environment
            .file_system
            .list_directory(directory)
            .with_path(IoAction::List, directory)?;
        let segments: BTreeSet<_> = names.iter().filter_map(|name| SegmentId::from_file_name(name)).collect();
        for segment in segments.into_iter().rev().filter(|segment| segment.is_head()) {
            let Some(mut reader) = self.open_segment(segment)? else { continue };
            let mut headers = Vec::new();
            for offset in (0..reader.get_file_length() as u32).step_by(BLOCK_SIZE) {
                headers.extend(self.catch_damage(reader.read_header(offset))?.flatten().zip(Some(offset)));
            }
            for (header, offset) in headers.into_iter().rev() {
                if let Some(result) = visit(&mut reader, offset, header)? {
                    return Ok(Some(result));
                }
            }
        }
        Ok(None)
    }

    fn read_intact_batch<'r>(
        &self,
        reader: &'r mut SegmentReader,
        offset: u32,
    ) -> Result<Option<Batch<'r>>, LogError> {
        Ok(self.catch_damage(reader.read_batch(offset))?.flatten().filter(Batch::is_intact))
    }

    pub(super) fn read_header(&self, location: Location) -> Result<Option<BatchHeader>, LogError> {
        let Some(mut reader) = self.open_segment(location.segment)? else { return Ok(None) };
        Ok(self.catch_damage(reader.read_header(location.offset))?.flatten())
    }

    pub(super) fn find_next_header_offset(&self, location: Location) -> Result<Option<u32>, LogError> {
        let Some(mut reader) = self.open_segment(location.segment)? else { return Ok(None) };
        find_next_header_offset(&mut reader, location.offset)
    }

    /// The first valid header after `location`, in its head segment or in the next.
    pub(super) fn find_later_header(&self, location: Location) -> Result<Option<BatchHeader>, LogError> {
        if let Some(offset) = self.find_next_header_offset(location)? {
            return self.read_header(Location { offset, ..location });
        }
        let Some(mut reader) = self.open_segment(location.segment.get_successor())? else { return Ok(None) };
        find_readable_header(&mut reader)
    }

    /// One incarnation writes all of a sealed segment.
    pub(super) fn is_of_own_sealed_segment(&self, batch: &Batch<'_>) -> Result<bool, LogError> {
        let Some(mut reader) = self.open_segment(batch.location.segment)? else { return Ok(false) };
        Ok(find_readable_header(&mut reader)?
            .is_some_and(|header| header.incarnation == batch.header.incarnation))
    }

    /// Whether the file covers the extent of `batch`, and has no intact batch there. Writing to a truncated file would hide
    /// that later batches are missing.
    pub(super) fn has_damaged_extent(&self, batch: &Batch<'_>) -> Result<bool, LogError> {
        let Some(mut reader) = self.open_segment(batch.location.segment)? else { return Ok(false) };
        Ok(reader.get_file_length() >= batch.location.offset as usize + batch.bytes.len()
            && self.read_intact_batch(&mut reader, batch.location.offset)?.is_none())
    }

    /// Returns `None` unless an intact batch starts at `location`, which may be in any segment.
    pub fn read_batch_bytes(&self, location: Location) -> Result<Option<Bytes>, LogError> {
        let Some(mut reader) = self.open_segment(location.segment)? else { return Ok(None) };
        let batch = self.read_intact_batch(&mut reader, location.offset)?;
        Ok(batch.map(|batch| Bytes::copy_from_slice(batch.bytes)))
    }

    /// Returns the tip after the batch at `location`, if at most its values are damaged.
    pub(super) fn check_records(&self, location: Location) -> Result<Option<LogTip>, LogError> {
        let Some(mut reader) = self.open_segment(location.segment)? else { return Ok(None) };
        let batch = self.catch_damage(reader.read_batch(location.offset))?.flatten();
        Ok(batch.and_then(|batch| batch.check_records().ok()))
    }

    /// The tip after the consecutive intact batches that start at `location`.
    pub fn find_tip_before_damage(&self, mut location: Location) -> Result<Option<LogTip>, LogError> {
        let mut tip = None::<LogTip>;
        'segment: while let Some(mut reader) = self.open_segment(location.segment)? {
            let segment = location.segment;
            while location.segment == segment {
                let batch = self.read_intact_batch(&mut reader, location.offset)?;
                let is_next =
                    |batch: &Batch| tip.is_none_or(|tip| batch.header.first_sequence == tip.sequence + 1);
                let Some(batch) = batch.filter(is_next) else { break 'segment };
                location = tip.insert(batch.compute_tip()).next_batch;
            }
        }
        Ok(tip)
    }

    /// Returns the intact batches with records after the last one for which `is_kept` holds, oldest first.
    pub fn read_batches_after(
        &self,
        is_kept: impl Fn(&BatchHeader) -> bool,
    ) -> Result<Vec<(BatchHeader, Vec<u8>)>, LogError> {
        let mut batches = Vec::new();
        self.find_in_reverse(|reader, offset, header| {
            if header.body_length == 0 {
                return Ok(None);
            }
            if is_kept(&header) {
                return Ok(Some(()));
            }
            batches
                .extend(self.read_intact_batch(reader, offset)?.map(|batch| (header, batch.bytes.to_vec())));
            Ok((batches.len() == MAX_SAVED_BATCH_COUNT).then_some(()))
        })?;
        batches.reverse();
        Ok(batches)
    }

    /// Finds the last batch of a leader's copy whose predecessors were certainly confirmed: the marker
    /// of an idle log, or the first of as many batches as can be unconfirmed at a time.
    pub fn find_last_settled_header(&self) -> Result<Option<BatchHeader>, LogError> {
        let (mut batch_count, mut empty_batch) = (0, None::<BatchHeader>);
        self.find_in_reverse(|_, _, header| {
            // The first batch of an incarnation and the last of a segment can be empty too.
            let idle_marker = empty_batch.filter(|later| later.incarnation == header.incarnation);
            empty_batch = (header.body_length == 0 && !header.ends_segment).then_some(header);
            batch_count += usize::from(header.body_length > 0);
            Ok(idle_marker.or((batch_count == MAX_UNCONFIRMED_BATCH_COUNT).then_some(header)))
        })
    }
}

impl Replica {
    pub fn create_scanner(&self) -> LogScanner<'_> {
        let content = self.content.lock();
        let salt = content.get_identity().map(|identity| identity.salt);
        LogScanner { files: &self.files, salt, is_damaged: matches!(*content, Content::Damaged(_)) }
    }

    /// Fails with `DamagedFile` only if the segment was read or its listed file is gone, and with `Incomplete` only if there is no copy.
    pub(super) fn read_batch_for_repair(&self, location: Location) -> Result<Bytes> {
        // The leader cannot send the segment that repairs this copy until it has repaired its own. It checks
        // the batch against its history, as it does for any follower without a session.
        if let Some(error) = self.get_damage() {
            return Ok(self.create_scanner().read_batch_bytes(location)?.ok_or(error)?);
        }
        let directory = self.require_log()?.0;
        let damage = ReplicationError::DamagedFile(location.segment.to_string());
        match directory.read_batches(location, Location { offset: u32::MAX, ..location }, 1) {
            Err(LogError::Corrupted { .. }) => Err(damage),
            // A segment leaves the manifest before its file is removed.
            Err(LogError::Io { cause, .. })
                if cause.kind() == std::io::ErrorKind::NotFound
                    && directory.get_manifest().segments.contains_key(&location.segment) =>
            {
                Err(damage)
            }
            result => Ok(result?.into()),
        }
    }

    /// Whether the damage in `segment` keeps a replay from the checkpoint, as after a restart or an election, from
    /// reaching the tip.
    pub(super) fn is_log_end_hidden(&self, directory: &LogDirectory, segment: SegmentId) -> Result<bool> {
        let Some(tip) = self.get_tip() else { return Ok(true) };
        let first_batch = Location { segment, offset: 0 };
        let start = self
            .files
            .read_checkpoint()?
            .map_or(first_batch, |(_, header)| header.position.batch.max(first_batch));
        if !segment.is_head() || start.segment != segment {
            return Ok(false);
        }
        let check_replay = || {
            let (mut reader, mut location) = (directory.open_reader(segment)?, start);
            while location.segment == segment && location < tip.next_batch {
                let Some(batch) = reader.read_batch(location.offset)? else { return Ok(false) };
                // Any damage to the last batch may pass for a torn write.
                if location == tip.last_batch && !batch.is_intact() {
                    return Ok(false);
                }
                location = batch.check_records()?.next_batch;
            }
            let listed_length = directory.get_manifest().segments.get(&segment).copied();
            Ok(listed_length <= Some(reader.get_file_length() as u32))
        };
        Ok(catch_file_damage(check_replay())? != Some(true))
    }

    /// Returns those of a file set's `files` that this copy has with damage.
    pub(super) fn list_damaged_files(
        &self,
        files: &[FileEntry],
        absent_files: &[FileEntry],
    ) -> Vec<FileEntry> {
        let requests = self.repair_requests.lock();
        let is_damaged =
            |file: &FileEntry| file.get_segment().is_some_and(|segment| requests.contains_segment(segment));
        files.iter().filter(|file| is_damaged(file) && !absent_files.contains(file)).cloned().collect()
    }

    /// Returns the damaged files that a transfer is to send besides `absent_files`. A repair delays no election. It takes
    /// at most half of the spare space, because a discard for more could delete the only intact copy of another batch.
    pub(super) fn select_files_for_repair(
        &self,
        files: &[FileEntry],
        absent_files: &[FileEntry],
    ) -> Result<Vec<FileEntry>> {
        let mut damaged_files = self.list_damaged_files(files, absent_files);
        if damaged_files.is_empty() || self.staging.is_adopting.load(Ordering::Relaxed) {
            return Ok(Vec::new());
        }
        let absent_bytes = absent_files.iter().map(|file| file.length).sum();
        let mut spare_bytes = self.measure_available_bytes()?.saturating_sub(absent_bytes) / 2;
        damaged_files.retain(|file| {
            let take_attempt = |segment| self.repair_requests.lock().take_attempt(segment);
            let is_selected = self.staging.is_staged(file)
                || (file.length <= spare_bytes && file.get_segment().is_some_and(take_attempt));
            spare_bytes = spare_bytes.saturating_sub(if is_selected { file.length } else { 0 });
            is_selected
        });
        Ok(damaged_files)
    }

    /// Follows the commit of an installation of `staged_files`.
    pub(super) fn record_replacements(&self, staged_files: &[FileEntry]) {
        let (damaged_segments, mut requests) =
            (self.staging.take_damaged_segments(), self.repair_requests.lock());
        for segment in staged_files.iter().filter_map(FileEntry::get_segment) {
            let is_damaged = damaged_segments.contains(&segment);
            if is_damaged {
                tracing::error!(%segment, "a batch stays damaged, because the sender's is damaged too");
            } else if requests.contains_segment(segment) {
                tracing::warn!(%segment, "repaired a damaged segment");
            }
            requests.record_replacement(segment, is_damaged);
        }
    }

    /// [`Self::check_segment`] while the copy awaits its repair, which then replaces this segment too if necessary.
    pub(super) fn check_segment_of_damaged_copy(&self, segment: SegmentId) -> Result<bool> {
        let _guard = self.removed_segments.lock();
        let (Some(_), Some(tip)) = (self.get_damage(), self.get_reached_tip()) else { return Ok(false) };
        let end_offset = if segment == tip.next_batch.segment { tip.next_batch.offset } else { u32::MAX };
        let reader = self.create_scanner().open_segment(segment)?;
        let result =
            reader.map(|mut reader| catch_file_damage(reader.find_damage(0, end_offset))).transpose()?;
        let is_intact = matches!(result, Some(Some(None)));
        if !is_intact {
            tracing::error!(%segment, "the copy is damaged in another segment");
            self.repair_requests.lock().request_repair(segment);
        }
        Ok(true)
    }

    /// The tip, or that after the last batch which a damaged copy is known to have had.
    pub fn get_reached_tip(&self) -> Option<LogTip> {
        self.content.lock().get_reached_tip()
    }
}
