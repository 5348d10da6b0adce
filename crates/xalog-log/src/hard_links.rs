//! Copy-on-write for segment files that have a second hard link, as after `cp -al`.
//!
//! Only head segments and recycled files are changed in place. Every other file is written once under
//! a new name. See `journal/hard-links.md`.

use std::sync::Arc;

use xalog_platform::{
    descriptor_wait::wait_for_descriptor,
    file_system::{File, ReadMode},
};

use crate::{
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError},
    segment::SegmentId,
    tuning::BACKGROUND_WRITE_SIZE,
};

/// Names an unfinished copy. No manifest lists it, so the start after a crash deletes its file.
pub(crate) const COPY_SEGMENT: SegmentId = SegmentId(u64::MAX);

impl LogDirectory {
    pub(crate) fn is_hard_linked(&self, segment: SegmentId) -> bool {
        self.environment.file_system.is_hard_linked(&self.get_segment_path(segment))
    }

    /// Opens a head segment, after replacing its file by a copy if it has another hard link. Only the
    /// log's one writer may call this, and must then drop its earlier handles of `segment`.
    pub(crate) fn open_head_for_writing(&self, segment: SegmentId) -> Result<Arc<dyn File>, LogError> {
        let (file_system, path) = (&*self.environment.file_system, self.get_segment_path(segment));
        if file_system.is_hard_linked(&path) {
            self.replace_with_copy(segment)
                .with_path(IoAction::Copy, &path)
                .inspect_err(|_| self.discard_file(COPY_SEGMENT))?;
            self.record_replaced_file(segment);
            // The rename has happened, so even ENOSPC must not read as "no effect".
            let result = file_system.sync_directory(self.get_path());
            result.map_err(std::io::Error::other).with_path(IoAction::Sync, self.get_path())?;
            tracing::info!(path = %path.display(), "replaced a hard-linked segment by a copy");
        }
        file_system.open_for_writing(&path).with_path(IoAction::Open, &path)
    }

    /// Writes every block. A reflink or a hole would make later appends need free space.
    fn replace_with_copy(&self, segment: SegmentId) -> std::io::Result<()> {
        let file_system = &*self.environment.file_system;
        let (path, copy_path) = (self.get_segment_path(segment), self.get_segment_path(COPY_SEGMENT));
        // An open for reading does not wait by itself, and this error would stop the log's writer.
        let source = wait_for_descriptor(&path, || file_system.open_for_reading(&path))?;
        let copy = file_system.create_file(&copy_path)?;
        let (length, mut buffer) = (source.get_length()?, vec![0; BACKGROUND_WRITE_SIZE]);
        for offset in (0..length).step_by(BACKGROUND_WRITE_SIZE) {
            let chunk = &mut buffer[..BACKGROUND_WRITE_SIZE.min((length - offset) as usize)];
            source.read_at(chunk, offset, ReadMode::Blocking)?;
            copy.write_at(chunk, offset)?;
        }
        copy.sync()?;
        file_system.rename_file(&copy_path, &path)
    }
}
