//! Keeps the decision log short: records which commits are delivered, and compacts.

use std::sync::{Arc, atomic::Ordering};

use xalog_log::{LogError, SegmentId};

use crate::{
    StoreKey,
    state::{
        CoordinatorState,
        decision_log::{Point, Record},
        finished_ids::FinishedIds,
        table::Phase,
    },
    tuning::DELIVERY_RECORD_INTERVAL,
};

fn list_points(shared: &CoordinatorState) -> Vec<(StoreKey, Point)> {
    shared.stores.list_stores().iter().map(|store| (store.key, store.get_newest_point())).collect()
}

fn record_timelines(shared: &CoordinatorState) {
    for store in shared.stores.list_stores() {
        let ids = store.list_timeline_ids();
        if std::mem::replace(&mut *store.logged_timeline_ids.lock(), ids.clone()) != ids {
            shared.append_record(&Record::Timelines(store.key, ids));
        }
    }
}

/// Appends the deferred commit records, and a `Delivered` record if a commit has finished or a point differs
/// from `logged_points`. A one-phase commit or a read leaves no other trace by which to recognize an old disk.
pub(crate) fn record_deliveries(shared: &CoordinatorState, logged_points: &mut Vec<(StoreKey, Point)>) {
    let (commit_records, ids) = shared.table.take_unlogged_events();
    commit_records.iter().for_each(|record| _ = shared.log.append(record));
    // Read after the IDs, so that the points cover every acknowledgement.
    let points = list_points(shared);
    // A full log keeps its records in memory.
    if !ids.is_empty() || (points != *logged_points && !shared.log.is_out_of_space()) {
        logged_points.clone_from(&points);
        record_timelines(shared);
        shared.append_record(&Record::Delivered { ids, points });
    }
}

/// Appends everything that is still needed from the records so far. Returns its size in bytes.
fn append_snapshot(shared: &CoordinatorState) -> u64 {
    let mut byte_count = 0;
    let mut append_record = |record: Record| {
        let buffer = record.encode();
        byte_count += buffer.get_length() as u64;
        shared.log.append(&buffer);
    };
    append_record(Record::Epochs { coordinator_id: shared.id, epochs: shared.epochs.clone() });
    // The guard lives until the end of the statement.
    append_record(Record::Pins(shared.pins.lock().clone()));
    shared.stores.retired_keys.iter().for_each(|&key| append_record(Record::Retired(key)));
    for store in shared.stores.list_stores() {
        if let Some(record) = &*store.record.lock() {
            append_record(Record::Store(record.clone()));
            append_record(Record::Timelines(store.key, store.list_timeline_ids()));
        }
    }
    shared.table.visit_entries(|id, entry| {
        if matches!(entry.phase, Phase::Committing { .. }) && !entry.may_be_foreign() {
            append_record(Record::from_participants(id, &entry.participants));
        }
    });
    append_record(Record::Delivered { ids: Vec::new(), points: list_points(shared) });
    for ids in shared.epochs.list_finished_ids().chain([&FinishedIds::from_table(&shared.table)]) {
        let buffer = Record::encode_finished_ids(ids);
        byte_count += buffer.get_length() as u64;
        shared.log.append(&buffer);
    }
    byte_count
}

/// Replaces the full segments with a snapshot, once they are larger than the previous snapshot was.
async fn compact_log(shared: &Arc<CoordinatorState>, snapshot_size: &mut u64) -> Result<(), LogError> {
    let head_segment = shared.log.get_end_position().batch.segment;
    let manifest = shared.log.get_manifest();
    let full_segments = manifest.segments.range(..head_segment);
    if full_segments.clone().map(|(_, &length)| u64::from(length)).sum::<u64>() <= 2 * *snapshot_size {
        return Ok(());
    }
    let segments: Vec<SegmentId> = full_segments.map(|(&segment, _)| segment).collect();
    *snapshot_size = append_snapshot(shared);
    shared.log.wait_until_durable(shared.log.get_end_position().sequence).await?;
    // `close` takes this lock before it unlocks the directory; stopping this task does not stop the job.
    let guard = shared.compaction_lock.clone().lock_owned().await;
    let directory = shared.log.get_directory().clone();
    let remove_segments = move || {
        let _guard = guard;
        directory.remove_segments(&segments)
    };
    tokio::task::spawn_blocking(remove_segments).await.unwrap_or(Err(LogError::Closed))
}

pub(crate) async fn run_maintenance(shared: Arc<CoordinatorState>) {
    let maintain_log = async {
        let (mut snapshot_size, mut logged_points) = (0, Vec::new());
        loop {
            tokio::time::sleep(DELIVERY_RECORD_INTERVAL).await;
            record_deliveries(&shared, &mut logged_points);
            if let Err(error) = compact_log(&shared, &mut snapshot_size).await {
                tracing::warn!(%error, "cannot compact the decision log");
            }
        }
    };
    tokio::select! {
        biased;
        error = shared.log.wait_for_failure() => {
            tracing::error!(%error, "the decision log has failed; reopen the coordinator");
            shared.has_log_failed.store(true, Ordering::Release);
        }
        () = maintain_log => {}
    }
}

/// Tokio runs the tasks that another thread wakes one at a time, between local ones. Each commit
/// would then be a write of its own. Woken from here, the commits of one sync share their writes.
pub(crate) async fn relay_durable_sequence(shared: Arc<CoordinatorState>) {
    loop {
        match shared.log.wait_until_durable(shared.durable.get_sequence() + 1).await {
            Ok(()) => shared.durable.advance_to(shared.log.get_durable_sequence()),
            Err(error) => return shared.durable.fail_with(error),
        }
    }
}
