//! The open file of the segment that the log writes, and the waits for space to open or extend it.

use std::{
    io, mem,
    ops::Range,
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
};

use tokio::time::sleep;
use xalog_platform::file_system::File;

use crate::{
    batch::{BatchBuilder, copy},
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError},
    log::LogState,
    segment::SegmentId,
    synced_position::SyncedPositionFile,
    tuning::{SEGMENT_POLL_INTERVAL, TIMER_INTERVAL},
};

pub(crate) struct HeadFile {
    pub segment: SegmentId,
    pub path: PathBuf,
    pub file: Arc<dyn File>,
    pub length: u64,
    /// The part of the first batch that the file already has, until that batch is written.
    staged_range: Option<Range<usize>>,
    /// Holds the [`copy`] of the last batch, or is `0..0`.
    pub copy_range: Range<u64>,
    /// `None` if the volume had no space for it. The manifest then records each position.
    pub position_file: Option<SyncedPositionFile>,
}

impl HeadFile {
    pub fn open(directory: &LogDirectory, segment: SegmentId) -> Result<Self, LogError> {
        let path = directory.get_segment_path(segment);
        let file = directory.open_head_for_writing(segment)?;
        Ok(Self {
            segment,
            length: file.get_length().with_path(IoAction::Open, &path)?,
            path,
            file,
            staged_range: None,
            copy_range: 0..0,
            position_file: SyncedPositionFile::open(directory)?,
        })
    }

    /// Checked before each write, which would change the other name's file too.
    pub fn is_hard_linked(&self, shared: &LogState) -> bool {
        let file_system = &shared.directory.environment.file_system;
        file_system.is_hard_linked(&self.path)
            || self.position_file.as_ref().is_some_and(|file| file_system.is_hard_linked(&file.path))
    }

    /// Whether writing `batch` would take a write of the manifest, in place of its copy or the previous one.
    pub fn needs_manifest(&self, batch: &BatchBuilder) -> bool {
        let range = batch.start.offset.into()..batch.get_end_offset(0) as u64;
        self.position_file.is_none()
            || self.is_copy_overwritten(range.end)
            || copy::choose_range(&range, &self.copy_range, self.length).is_none()
    }

    pub fn is_copy_overwritten(&self, end_offset: u64) -> bool {
        !self.copy_range.is_empty() && self.copy_range.start < end_offset
    }

    pub fn write_bytes(&mut self, bytes: &[u8], offset: u32) -> io::Result<()> {
        let Some(Range { start, end }) = self.staged_range.take() else {
            return self.file.write_at(bytes, offset.into());
        };
        self.file.write_at(&bytes[..start], 0)?;
        self.file.write_at(&bytes[end..], end as u64)
    }
}

/// Opens the segment of `batch`.
pub(crate) async fn open_next_head(
    shared: &LogState,
    batch: &mut BatchBuilder,
) -> Result<HeadFile, LogError> {
    let _operation = shared.track_disk_operation();
    let segment = batch.start.segment;
    shared.allocator_signal.notify_one();
    while !shared.directory.get_manifest().segments.contains_key(&segment) {
        if shared.is_closing() {
            return Err(LogError::Closed);
        }
        sleep(SEGMENT_POLL_INTERVAL).await;
    }
    let is_staged = batch.staged_file.take().map_or(Ok(false), |file| file.replace_head(segment))?;
    if batch.staged_payload.is_some() {
        let (directory, seed) = (shared.directory.clone(), batch.seed);
        // The manifest's lock may be held for a sync.
        let job = move || directory.record_seed(segment, seed);
        shared.directory.environment.scheduler.spawn_blocking(Box::new(job));
    }
    let staged_range = batch.staged_payload.clone().filter(|_| is_staged).map(|(range, _)| range);
    Ok(HeadFile { staged_range, ..open_head(shared, segment).await? })
}

pub(crate) async fn replace_if_hard_linked(shared: &LogState, head: &mut HeadFile) -> Result<(), LogError> {
    if head.is_hard_linked(shared) {
        *head = HeadFile { copy_range: head.copy_range.clone(), ..open_head(shared, head.segment).await? };
    }
    Ok(())
}

/// Waits for the space to copy a hard-linked file. A copy that lacks it has no effect.
async fn open_head(shared: &LogState, segment: SegmentId) -> Result<HeadFile, LogError> {
    let mut has_waited = false;
    loop {
        match HeadFile::open(&shared.directory, segment) {
            Err(error) if error.is_storage_full() && !shared.is_closing() => {
                if !mem::replace(&mut has_waited, true) {
                    tracing::error!(%error, "the log waits for free space to copy a hard-linked segment");
                }
                shared.is_out_of_space.store(true, Ordering::Relaxed);
                sleep(TIMER_INTERVAL).await;
            }
            result => {
                if has_waited {
                    shared.allocator_signal.notify_one();
                }
                return result;
            }
        }
    }
}

/// Reserves the space first, so that a full volume delays the batch and cannot fail its write.
pub(crate) async fn extend_head(shared: &LogState, head: &mut HeadFile, length: u64) -> Result<(), LogError> {
    let _operation = shared.track_disk_operation();
    loop {
        match head.file.allocate(length).with_path(IoAction::Allocate, &head.path) {
            Err(error) if error.is_storage_full() && !shared.is_closing() => {
                shared.is_out_of_space.store(true, Ordering::Relaxed);
                sleep(TIMER_INTERVAL).await;
            }
            result => {
                head.length = length;
                shared.allocator_signal.notify_one();
                return result;
            }
        }
    }
}
