//! Up to format 3, a follower synced the extent of a write of several batches, a *group*, to a file first.

use std::io;

use crate::{
    batch::BLOCK_SIZE,
    directory::LogDirectory,
    error::{IoAction, IoContext, LogError},
    metadata_file,
    recovery::TornTail,
    segment::{Location, SegmentId},
};

pub const GROUP_FILE_NAME: &str = "group";

/// Segment, start offset and end offset.
type Group = ([u8; 8], [u8; 4], [u8; 4]);

/// Cuts an incomplete group off at its first damaged batch, and deletes the file.
pub(super) fn cut_incomplete_group(directory: &LogDirectory) -> Result<(), LogError> {
    let (file_system, group_path) =
        (&*directory.environment.file_system, directory.get_path().join(GROUP_FILE_NAME));
    let (segment, start_offset, end_offset): Group = match metadata_file::read(file_system, &group_path) {
        Ok(Some(group)) => group,
        // A torn record precedes its group, and follows the sync of the one before.
        Ok(None) | Err(LogError::Corrupted { .. }) => return Ok(()),
        Err(error) => return Err(error),
    };
    let segment = SegmentId(u64::from_le_bytes(segment));
    let [start_offset, end_offset] = [start_offset, end_offset].map(u32::from_le_bytes);
    let manifest = directory.get_manifest();
    let successor = segment.get_successor();
    if manifest.segments.contains_key(&segment) {
        let path = directory.get_segment_path(segment);
        let file = file_system.open_for_writing(&path).with_path(IoAction::Open, &path)?;
        file.sync().with_path(IoAction::Sync, &path)?;
        file.drop_cache().with_path(IoAction::Evict, &path)?;
        let mut reader = directory.open_reader(segment)?;
        let mut is_synced = reader.read_header(end_offset)?.is_some()
            || (manifest.segments.contains_key(&successor)
                && directory.open_reader(successor)?.read_header(0)?.is_some());
        // The manifest's position passes a record of the group only after the sync of all of it.
        for offset in (start_offset..end_offset).step_by(BLOCK_SIZE) {
            is_synced = is_synced
                || reader
                    .read_header(offset)?
                    .is_some_and(|header| header.first_sequence <= manifest.synced_sequence);
        }
        if !is_synced && let Some(offset) = reader.find_damage(start_offset, end_offset)? {
            directory.cut_torn_tail(TornTail {
                location: Location { segment, offset },
                length: end_offset.min(reader.get_file_length() as u32).saturating_sub(offset),
            })?;
        }
    }
    match file_system.remove_file(&group_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_path(IoAction::Delete, &group_path),
    }?;
    file_system.sync_directory(directory.get_path()).with_path(IoAction::Sync, directory.get_path())
}
