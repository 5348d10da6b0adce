//! Holds the marks that exceed the memory limit, so that the work of a sweep does not depend on that limit.
//!
//! Only the process that wrote the file reads it, and has the checksums in memory. It is therefore never synced, and
//! after any failure the victim's keys are looked up instead.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use xalog_log::{IoAction, IoContext, LogError};
use xalog_platform::file_system::{File, ReadMode, SMALL_WRITE_SIZE};

use crate::{
    state::liveness::{MarkExtent, SegmentMarks},
    store_view::StoreView,
};

/// In the index directory. It belongs to no file set.
pub const MARK_FILE_NAME: &str = "marks";

pub struct MarkWriter<'a> {
    store: StoreView<'a>,
    path: &'a Path,
    /// Created at the first spill.
    file: Option<Arc<dyn File>>,
    length: u64,
}

impl<'a> MarkWriter<'a> {
    pub fn new(store: StoreView<'a>, path: &'a Path) -> Self {
        Self { store, path, file: None, length: 0 }
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Moves the marks of `segments` from memory to the file. After an error, the others remain in memory.
    pub fn spill_marks(&mut self, segments: &mut [SegmentMarks]) -> Result<(), LogError> {
        let file = match &mut self.file {
            Some(file) => file,
            empty => {
                let _guard = self.store.log.hold_ownership()?;
                let file = self.store.environment.file_system.create_file(self.path);
                empty.insert(file.with_path(IoAction::Create, self.path)?)
            }
        };
        let mut unsent_offset = self.length;
        for marks in segments.iter_mut().filter(|marks| marks.has_resident_marks()) {
            let bytes = marks.encode_resident_marks();
            file.write_at(&bytes, self.length).with_path(IoAction::Write, self.path)?;
            let (length, checksum) = (bytes.len() as u32, crc32c::crc32c(&bytes));
            marks.replace_with_extent(MarkExtent { offset: self.length, length, checksum });
            self.length += u64::from(length);
            // A log sync would queue behind a burst of dirty pages.
            if self.length - unsent_offset >= SMALL_WRITE_SIZE as u64 {
                file.start_write_back(unsent_offset..self.length);
                unsent_offset = self.length;
            }
        }
        Ok(())
    }
}

/// Returns `marks` with all that were spilled.
pub fn load_marks(
    store: StoreView<'_>,
    path: &Path,
    mut marks: SegmentMarks,
) -> Result<SegmentMarks, LogError> {
    let extents = marks.take_extents();
    if extents.is_empty() {
        return Ok(marks);
    }
    let read_extents = || {
        let file = store.environment.file_system.open_for_reading(path)?;
        for MarkExtent { offset, length, checksum } in extents {
            let mut bytes = vec![0; length as usize];
            file.read_at(&mut bytes, offset, ReadMode::Blocking)?;
            if crc32c::crc32c(&bytes) != checksum {
                return Err(io::Error::other(format!("checksum mismatch at offset {offset}")));
            }
            marks.add_encoded_marks(&bytes);
        }
        Ok(marks)
    };
    read_extents().with_path(IoAction::Read, path)
}

pub fn get_mark_path(index_directory: &Path) -> PathBuf {
    index_directory.join(MARK_FILE_NAME)
}

/// A file that remains is replaced by the next spill.
pub fn remove_mark_file(store: StoreView<'_>, path: &Path) {
    let file_system = &store.environment.file_system;
    if file_system.open_for_reading(path).is_ok()
        && let Ok(_guard) = store.log.hold_ownership()
        && let Err(error) = file_system.remove_file(path)
    {
        tracing::warn!(%error, path = %path.display(), "cannot delete the cleaner's marks");
    }
}
