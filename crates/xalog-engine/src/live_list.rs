//! Live lists, which advance the horizon of a segment without a copy of it.
//!
//! A [`LiveList`] makes a rebuild skip the values that a pass at its horizon would have dropped, so their
//! tombstones are no longer needed. Lists fill sealed segments of their own, which a rebuild reads first.

use std::{collections::BTreeMap, sync::Arc};

use xalog_index::{Entry, Value};
use xalog_log::{
    Location, LogDirectory, LogError, RecordBuffer, SealedWriter, SegmentId,
    batch::{BATCH_HEADER_SIZE, BLOCK_SIZE},
};

use crate::format::records::{LiveList, LogRecord, SegmentSummary};
use crate::format::value_damage::has_only_value_damage;

/// The horizon of a segment of live lists, which holds nothing that a record could overwrite.
pub const LIVE_LIST_SEGMENT_HORIZON: u64 = u64::MAX;

/// Writes and lists one segment. `lists` has the offsets of all values that were live at `horizon`.
/// Returns the segment, its length and its summary.
pub fn write_live_lists(
    directory: &Arc<LogDirectory>,
    horizon: u64,
    lists: impl Iterator<Item = Result<(SegmentId, Vec<u32>), LogError>>,
) -> Result<(SegmentId, u32, SegmentSummary), LogError> {
    let mut writer = SealedWriter::create(directory)?;
    let list_segment = writer.get_segment();
    // The segment's own, empty list identifies it within its first block.
    for list in [Ok((list_segment, Vec::new()))].into_iter().chain(lists) {
        let (segment, mut offsets) = list?;
        offsets.sort_unstable();
        for index in (1..offsets.len()).rev() {
            offsets[index] -= offsets[index - 1];
        }
        let list = LiveList { segment, horizon, offset_deltas: offsets };
        writer.append(&RecordBuffer::encode(&LogRecord::LiveList(list), 0), 0)?;
    }
    let summary = SegmentSummary {
        horizon: LIVE_LIST_SEGMENT_HORIZON,
        pinned_sequence: horizon,
        ..SegmentSummary::default()
    };
    writer.append(&RecordBuffer::encode(&LogRecord::Summary(summary.clone()), 0), 0)?;
    Ok((list_segment, writer.publish()?, summary))
}

/// Returns `None` unless an intact live list starts at `location` and ends within `length` bytes.
fn read_live_list(
    directory: &LogDirectory,
    location: Location,
    length: usize,
) -> Result<Option<LiveList>, LogError> {
    let path = directory.get_segment_path(location.segment);
    let bytes = directory.read_listed_bytes(location, length)?;
    match directory.parse_record(&bytes, location, &path).and_then(|record| record.decode()) {
        Ok(LogRecord::LiveList(list)) => Ok(Some(list)),
        Ok(_) | Err(LogError::Corrupted { .. }) => Ok(None),
        Err(error) => Err(error),
    }
}

#[derive(Clone, Copy)]
struct ListRecord {
    horizon: u64,
    location: Location,
    length: u32,
}

/// Tests values against the newest live list of their segment. Each clone keeps one list in memory.
#[derive(Clone)]
pub struct LiveListReader {
    directory: Arc<LogDirectory>,
    records: Arc<BTreeMap<SegmentId, ListRecord>>,
    loaded_segment: Option<SegmentId>,
    live_offsets: Vec<u32>,
}

impl LiveListReader {
    /// Reads the first block of each sealed segment among `segments`, and all of those with lists. The caller
    /// must go on to parse `segments`, which reports a damaged first record, and to call [`Self::has_read_list`].
    pub fn open(
        directory: &Arc<LogDirectory>,
        segments: impl Iterator<Item = SegmentId>,
    ) -> Result<Self, LogError> {
        let mut records: BTreeMap<SegmentId, ListRecord> = BTreeMap::new();
        for segment in segments.filter(|segment| !segment.is_head()) {
            let first_record = Location { segment, offset: BATCH_HEADER_SIZE as u32 };
            if read_live_list(directory, first_record, BLOCK_SIZE - BATCH_HEADER_SIZE)?.is_none() {
                continue;
            }
            let mut reader = directory.open_reader(segment)?;
            while let Some(batch) = reader.read_next_batch()? {
                batch.check_record_positions(has_only_value_damage)?;
                for record in batch.parse_records() {
                    let record = record?;
                    if let LogRecord::LiveList(LiveList { segment, horizon, .. }) = record.decode()?
                        && records.get(&segment).is_none_or(|other| other.horizon < horizon)
                    {
                        let (location, length) = (record.location, record.get_length());
                        records.insert(segment, ListRecord { horizon, location, length });
                    }
                }
            }
        }
        let records = Arc::new(records);
        Ok(Self { directory: directory.clone(), records, loaded_segment: None, live_offsets: Vec::new() })
    }

    /// False if [`Self::open`] missed `list`, because the first record of its segment was damaged at that time.
    pub fn has_read_list(&self, list: &LiveList) -> bool {
        self.records.get(&list.segment).is_some_and(|record| record.horizon >= list.horizon)
    }

    /// Whether `entry` must stay out of the index, because the record that replaced it may be gone.
    pub fn is_dead(&mut self, entry: &Entry) -> Result<bool, LogError> {
        let Value::Location { segment, offset, .. } = entry.value else { return Ok(false) };
        let segment = SegmentId(segment);
        // A value that was in doubt at the horizon is not listed either.
        let Some(record) = self.records.get(&segment).filter(|record| entry.version < record.horizon) else {
            return Ok(false);
        };
        if self.loaded_segment != Some(segment) {
            let ListRecord { location, length, .. } = *record;
            let list = read_live_list(&self.directory, location, length as usize)?.ok_or_else(|| {
                let path = self.directory.get_segment_path(location.segment);
                LogError::from_corruption(
                    &path,
                    location.offset,
                    format!("the live list of {segment} is damaged"),
                )
            })?;
            (self.loaded_segment, self.live_offsets) = (Some(segment), list.offset_deltas);
            for index in 1..self.live_offsets.len() {
                self.live_offsets[index] =
                    self.live_offsets[index].wrapping_add(self.live_offsets[index - 1]);
            }
        }
        Ok(self.live_offsets.binary_search(&offset).is_err())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler};

    use super::*;
    use crate::{Engine, EngineOptions, RecoveryProgress, create_store};

    #[tokio::test(start_paused = true)]
    async fn the_list_with_the_highest_horizon_decides_in_any_order_of_segments() {
        let environment = SimulatedScheduler::new(0).create_environment(&SimulatedDisk::new(0));
        let (data_directory, progress) = (Path::new("/data"), RecoveryProgress::default());
        create_store(&environment, data_directory).unwrap();
        let engine = Engine::open(environment, data_directory, EngineOptions::default(), &progress).unwrap();
        let (directory, segment) = (engine.get_log().get_directory(), SegmentId::from_head_number(1));
        let [older, newer] = [(10, vec![100, 200]), (20, vec![100])].map(|(horizon, offsets)| {
            write_live_lists(directory, horizon, [Ok((segment, offsets))].into_iter()).unwrap().0
        });
        for list_segments in [[older, newer], [newer, older]] {
            let mut reader = LiveListReader::open(directory, list_segments.into_iter()).unwrap();
            for (offset, version, is_dead) in
                [(100, 5, false), (200, 5, true), (300, 15, true), (400, 20, false)]
            {
                let entry =
                    Entry { version, value: Value::Location { segment: segment.0, offset, length: 1 } };
                assert_eq!(
                    reader.is_dead(&entry).unwrap(),
                    is_dead,
                    "offset {offset} with {list_segments:?}"
                );
            }
        }
    }
}
