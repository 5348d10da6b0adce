//! Which leader wrote a sealed segment, which a checkpoint stores for [`crate::recovery::lineage`].

use serde::{Deserialize, Serialize};
use xalog_log::{LogDirectory, LogError, SegmentId};

use crate::state::segments::SegmentTable;

/// A sealed segment, with the incarnation that wrote it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SealedIdentity {
    pub segment: SegmentId,
    pub incarnation: u64,
}

/// Identifies the newest sealed segment of `table` that has a readable header. It normally reads one block.
pub fn identify_newest_output(
    directory: &LogDirectory,
    table: &SegmentTable,
) -> Result<Option<SealedIdentity>, LogError> {
    for &segment in table.segments.keys().rev().filter(|segment| !segment.is_head()) {
        let header = directory.open_reader(segment).and_then(|mut reader| {
            let is_final =
                |header: &Result<_, _>| header.as_ref().err().is_none_or(LogError::is_resource_exhausted);
            reader.read_headers().find(is_final).transpose()
        });
        match header {
            Ok(Some(header)) => return Ok(Some(SealedIdentity { segment, incarnation: header.incarnation })),
            Err(error) if error.is_resource_exhausted() => return Err(error),
            // Its reads fail under any index, and a rebuild would stop at it.
            Ok(None) | Err(_) => {}
        }
    }
    Ok(None)
}
