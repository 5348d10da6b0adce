//! Tells a checkpoint of this log from one of a log with the same records, which another leader cleaned differently.
//!
//! A rollback of the volume of `index/` or `log/` can pair them. Sealed segments' numbers are reused after a
//! failover, so their names prove nothing. A copy takes over all of a leader's sealed segments together, so two logs
//! that agree on who wrote one of them agree on all earlier ones.

use xalog_log::{LogDirectory, LogError, SegmentId};

use crate::{
    checkpoint::{Checkpoint, EncodedBranches},
    error::StoreError,
    state::sealed_identity::{SealedIdentity, identify_newest_output},
};

/// Requires that the manifest lists every segment that `checkpoint` knows.
pub fn check_lineage(
    directory: &LogDirectory,
    checkpoint: &Checkpoint<EncodedBranches>,
) -> Result<(), StoreError> {
    let table = &checkpoint.segments;
    let fail = |reason| {
        Err(StoreError::IndexDamaged(format!("the checkpoint is of another copy of the log: {reason}")))
    };
    if let Some(SealedIdentity { segment, incarnation }) = identify_newest_output(directory, table)? {
        let is_known = match checkpoint.prepared.get_newest_output() {
            Some(expected) if expected.segment == segment => expected.incarnation == incarnation,
            _ => incarnation <= checkpoint.incarnation,
        };
        if !is_known {
            return fail(format!("it does not know the {segment} of incarnation {incarnation}"));
        }
    }
    // Without an entry in the table, the cleaner would drop the tombstones that hide this segment's values.
    for &segment in directory.get_manifest().segments.keys() {
        let is_unknown = segment.is_head()
            && segment < checkpoint.position.batch.segment
            && !table.segments.contains_key(&segment)
            && !table.retired.contains(&segment);
        // The writer skips a segment that is too short for a record, and the table never learns of that one.
        if is_unknown && has_records(directory, segment)? {
            return fail(format!("{segment} had been removed before it was written"));
        }
    }
    Ok(())
}

/// False if damage hides them, at which a rebuild would stop.
fn has_records(directory: &LogDirectory, segment: SegmentId) -> Result<bool, LogError> {
    let find_record = || -> Result<bool, LogError> {
        let mut reader = directory.open_reader(segment)?;
        while let Some(batch) = reader.read_next_batch()? {
            if batch.parse_records().next().is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    };
    find_record().or_else(|error| if error.is_resource_exhausted() { Err(error) } else { Ok(false) })
}
