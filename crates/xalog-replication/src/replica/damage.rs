//! What a copy still shows of itself when its log does not open.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use xalog_log::{
    Batch, IDENTITY_FILE_NAME, Identity, IoAction, IoContext, Location, LogError, LogTip, MANIFEST_FILE_NAME,
    MAX_UNCONFIRMED_BATCH_COUNT, Manifest, SegmentId, SegmentReader,
    batch::{BLOCK_SIZE, BatchHeader},
    metadata_file,
};

use super::{Content, Replica};
use crate::{
    error::Result,
    snapshot::{StoreFiles, catch_file_damage},
};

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

    /// Returns `None` unless an intact batch starts at `location`, which may be in any segment.
    pub fn read_batch_bytes(&self, location: Location) -> Result<Option<Bytes>, LogError> {
        let Some(mut reader) = self.open_segment(location.segment)? else { return Ok(None) };
        let batch = self.read_intact_batch(&mut reader, location.offset)?;
        Ok(batch.map(|batch| Bytes::copy_from_slice(batch.bytes)))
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
            self.damaged_names.lock().insert(segment.to_string());
        }
        Ok(true)
    }

    /// The tip, or that after the last batch which a damaged copy is known to have had.
    pub fn get_reached_tip(&self) -> Option<LogTip> {
        self.content.lock().get_reached_tip()
    }
}
