//! Restores a backup whose log does not open, as the older copy that it was before the damage.

use std::ops::RangeBounds;

use xalog_engine::offline::find_earliest_log_end;
use xalog_log::{IoAction, IoContext, LogError, LogPosition, Manifest, SegmentId};
use xalog_platform::Environment;
use xalog_replication::{error::Result, file_set::FileSet, replica::Replica};

/// Whether the log has every record since its start. A cleaner drops values that only later records replace.
fn has_whole_history(manifest: &Manifest) -> bool {
    let head_segments = (0..manifest.next_head_number).map(SegmentId::from_head_number);
    manifest.next_sealed_number == 0 && manifest.segments.keys().copied().eq(head_segments)
}

/// Describes the first segment in `range` that is missing, or shorter than `manifest` lists. Other errors prove neither.
fn find_incomplete_segment(
    replica: &Replica,
    manifest: &Manifest,
    range: impl RangeBounds<SegmentId>,
) -> Option<String> {
    manifest.segments.range(range).find_map(|(segment, &listed_length)| {
        let path = replica.files.log_directory.join(segment.to_string());
        match replica.files.get_length(&path) {
            Ok(length) if length < listed_length.into() => {
                Some(format!("{path:?} has {length} bytes, but the manifest lists {listed_length}"))
            }
            Err(LogError::Io { cause, .. }) if cause.kind() == std::io::ErrorKind::NotFound => {
                Some(format!("{path:?} is missing"))
            }
            _ => None,
        }
    })
}

/// Returns the file set that ends before the damage, and a description of what it lacks. Returns `None` if the
/// log is intact, or if no such file set is a state that the store has had. Blocks.
pub fn describe_intact_prefix(replica: &Replica) -> Result<Option<(FileSet, String)>> {
    let files = &replica.files;
    let (Some(identity), Some(manifest)) = (replica.get_identity(), replica.get_manifest()) else {
        return Ok(None);
    };
    let damage = replica.get_damage().map(|damage| damage.to_string());
    let Some(mut damage) = damage.or_else(|| find_incomplete_segment(replica, &manifest, ..)) else {
        return Ok(None);
    };
    let find_tip = |start: Option<LogPosition>| -> Result<_> {
        let Some(start) = start else { return Ok(None) };
        let tip = replica.create_scanner().find_tip_before_damage(start.batch)?;
        Ok(tip.filter(|tip| tip.sequence >= start.sequence).map(|tip| (start.batch.segment, tip)))
    };
    let mut checkpoint_position =
        find_earliest_log_end(&files.environment, &files.index_directory, &manifest)?;
    if let Some(position) = checkpoint_position
        && let Some(earlier_damage) = find_incomplete_segment(replica, &manifest, ..position.batch.segment)
    {
        (damage, checkpoint_position) = (earlier_damage, None);
    }
    let (scan, checkpoint) = match find_tip(checkpoint_position)? {
        Some(scan) => (Some(scan), files.read_checkpoint()?.map(|(checkpoint, _)| checkpoint)),
        // The index is ahead of this tip, so the node rebuilds it.
        None => (find_tip(has_whole_history(&manifest).then_some(LogPosition::START))?, None),
    };
    let Some((first_segment, tip)) = scan.filter(|(_, tip)| tip.sequence > 0) else { return Ok(None) };
    let description = format!(
        "{damage}; the log is restored up to record {} of {}",
        tip.sequence, manifest.synced_sequence
    );
    let mut manifest = Manifest::clone(&manifest);
    // These files may end at the damage, or lack unused bytes. The scan has just read each up to its last needed batch.
    let segments = manifest.segments.range_mut(first_segment..=tip.last_batch.segment);
    segments.filter(|(segment, _)| segment.is_head()).for_each(|(_, length)| *length = 0);
    manifest.incarnations.retain(|incarnation| incarnation.id <= tip.incarnation);
    Ok(Some((files.describe_store(identity, manifest, tip, checkpoint)?, description)))
}

/// Gives the missing and short segments that a replay from the checkpoint does not read their listed lengths in `overlay`,
/// with zeros. The index then shows which rows are lost, as it does for unreadable blocks. Returns whether there is such
/// a segment. `replica` is the same directory. Blocks.
pub fn pad_incomplete_segments(replica: &Replica, overlay: &Environment) -> Result<bool> {
    let (Some(manifest), Some((_, checkpoint))) = (replica.get_manifest(), replica.files.read_checkpoint()?)
    else {
        return Ok(false);
    };
    // Without its index, the result could not start.
    if !replica.files.list_tables(&checkpoint)?.1 {
        return Ok(false);
    }
    let (file_system, mut is_padded) = (&*overlay.file_system, false);
    for (&segment, &length) in manifest.segments.iter() {
        let is_replayed = segment.is_head() && segment >= checkpoint.position.batch.segment;
        if is_replayed || find_incomplete_segment(replica, &manifest, segment..=segment).is_none() {
            continue;
        }
        let path = replica.files.log_directory.join(segment.to_string());
        let file = match file_system.open_for_writing(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => file_system.create_file(&path),
            result => result,
        };
        file.and_then(|file| file.allocate(length.into())).with_path(IoAction::Allocate, &path)?;
        is_padded = true;
    }
    Ok(is_padded)
}
