//! The part of an index repair that is possible although the log is damaged too.
//!
//! The keys of a damaged record are unknown, so no table can be rewritten. But an entry that no such record can
//! have replaced goes into the memtable, which makes its key usable again.

use parking_lot::Mutex;
use xalog_index::{Entry, Index, Key, RepairPlan, Value};
use xalog_log::{Location, LogError, LogPosition, SegmentId, SegmentScanner};

use crate::{
    checkpoint::Checkpointer, error::StoreError, recovery::log_sort::RecordCollector,
    state::released::is_expired, store_view::StoreView, tuning::SALVAGED_ENTRIES_PER_STEP,
};

struct SkippedRecords {
    first_error: LogError,
    /// No skipped record has a higher sequence number.
    max_sequence: u64,
}

/// What the threads of one pass over the log have skipped.
#[derive(Default)]
pub struct LogDamage(Mutex<Option<SkippedRecords>>);

impl LogDamage {
    /// [`SegmentScanner::scan_segment`], which records damage to `segment` instead of failing.
    pub fn scan_segment(
        &self,
        store: StoreView<'_>,
        scanner: &SegmentScanner<'_>,
        segment: SegmentId,
        end: LogPosition,
        collector: &mut RecordCollector<'_>,
    ) -> Result<(), StoreError> {
        let mut last_record = Location { segment, offset: 0 };
        let result = scanner.scan_segment(segment, Some(end), |record| {
            collector.add_record(&record).map(|()| last_record = record.location)
        });
        let segment_path = store.log.get_segment_path(segment);
        let (first_error, max_sequence) = match result {
            Err(StoreError::Log(error)) if matches!(&error, LogError::Corrupted { path, .. } if *path == segment_path) => {
                (error, scanner.scan_past_damage(last_record, end, |record| collector.add_record(&record))?)
            }
            result => return result.map(drop),
        };
        let mut skipped = self.0.lock();
        let skipped = skipped.get_or_insert(SkippedRecords { first_error, max_sequence });
        skipped.max_sequence = skipped.max_sequence.max(max_sequence);
        Ok(())
    }

    /// Succeeds, without any effect, if nothing was skipped. Otherwise inserts the entries of `source` that are
    /// provably current, and fails with the damage. The cleaner must be paused.
    pub async fn salvage_entries(
        self,
        store: StoreView<'_>,
        checkpointer: &Checkpointer,
        plan: &RepairPlan,
        source: &Index,
    ) -> Result<(), StoreError> {
        let Some(SkippedRecords { first_error, max_sequence }) = self.0.into_inner() else { return Ok(()) };
        let horizon = store.retention_clock.get_highest_horizon(&store.log.get_manifest());
        let is_current = |key: &[u8], entry: &Entry| match entry.value {
            // An XID is decided again only after its outcome has expired.
            Value::Outcome { time, .. } if !is_expired(key, time, horizon) => true,
            // A skipped prepare record takes effect later, but its branch has the key locked until then.
            _ => entry.version > max_sequence,
        };
        let (index, mut next_key) = (&store.state.index, Some(Key::default()));
        while let Some(start) = next_key.filter(|_| !store.space.is_space_urgent()) {
            store.check_running()?;
            next_key =
                index.insert_lost_entries(plan, source, &start, SALVAGED_ENTRIES_PER_STEP, is_current)?;
            if index.get_memtable_bytes() >= store.options.checkpoint_memtable_bytes {
                checkpointer.trigger.request_run().await?;
            }
        }
        Err(first_error.into())
    }
}
