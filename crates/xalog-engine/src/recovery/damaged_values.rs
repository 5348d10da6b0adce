//! Whether a start goes on without a damaged value that it keeps in memory.
//!
//! A single node always does. A member first fails. `xalog-replication` then writes another member's intact copy, or
//! accepts the damage if there is none, and repeats the start.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use xalog_index::Value;
use xalog_log::{Location, LogDirectory, LogError, SegmentId};

use crate::options::EngineOptions;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DamagedValue {
    /// The start of the value's batch.
    pub batch: Location,
    /// Serving without the value can make its loss permanent, although the batch is repaired later.
    pub is_loss_permanent: bool,
}

/// Shared by the attempts of one start.
#[derive(Debug, Default)]
pub struct DamagedValues {
    /// A learner's copy counts too.
    has_other_copies: bool,
    accepted_batches: Mutex<BTreeSet<Location>>,
    refused_value: Mutex<Option<DamagedValue>>,
}

impl DamagedValues {
    pub fn new(has_other_copies: bool) -> Self {
        Self { has_other_copies, ..Self::default() }
    }

    /// Returns the value at which the last attempt has failed, if it has failed at one.
    pub fn take_refused_value(&self) -> Option<DamagedValue> {
        self.refused_value.lock().take()
    }

    pub fn accept_batch(&self, batch: Location) {
        self.accepted_batches.lock().insert(batch);
    }
}

/// If the batch's own header is damaged too, returns the end of the last batch with a valid one.
fn find_batch_start(directory: &LogDirectory, location: Location) -> Result<Location, LogError> {
    let mut reader = directory.open_reader(location.segment)?;
    let mut offset = 0;
    while let Some(header) = reader.read_header(offset)?
        && offset as usize + header.get_batch_length() <= location.offset as usize
    {
        offset += header.get_batch_length() as u32;
    }
    Ok(Location { offset, ..location })
}

/// Returns whether the start may go on although `value` is damaged.
pub(crate) fn accept_damaged_value(
    options: &EngineOptions,
    directory: &LogDirectory,
    value: Value,
    is_loss_permanent: bool,
) -> Result<bool, LogError> {
    let (true, Value::Location { segment, offset, .. }) = (options.damaged_values.has_other_copies, value)
    else {
        return Ok(true);
    };
    let batch = find_batch_start(directory, Location { segment: SegmentId(segment), offset })?;
    let is_accepted = options.damaged_values.accepted_batches.lock().contains(&batch);
    if !is_accepted {
        *options.damaged_values.refused_value.lock() = Some(DamagedValue { batch, is_loss_permanent });
    }
    Ok(is_accepted)
}
