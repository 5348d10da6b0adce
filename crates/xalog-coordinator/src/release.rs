//! Tells each node which outcomes it may discard.
//!
//! A transaction is released on a participant only when it is finished: rolled back, or committed
//! and acknowledged by *every* participant. A branch in doubt whose sibling's outcome is released
//! therefore was not committed.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use foldhash::HashMap;
use xalog_client::ClientError;
use xalog_proto::{ErrorCode, ReleaseOutcomesRequest};

use crate::{
    CoordinatorId, FORMAT_ID, StoreKey, coordinator::Shared, id::TransactionId, store::Store, table::Phase,
};

/// The maximal parts of `range` that contain none of the sorted `excluded_ids`.
fn split_range(range: Range<TransactionId>, excluded_ids: &[TransactionId]) -> Vec<Range<TransactionId>> {
    let mut ranges = Vec::new();
    let mut start = range.start;
    for &id in excluded_ids.iter().filter(|id| range.contains(id)).chain([&range.end]) {
        if start < id {
            ranges.push(start..id);
        }
        start = id.get_successor();
    }
    ranges
}

/// Whether every unfinished transaction of an earlier epoch is in the table. The log alone cannot
/// tell, because it may be an old copy: each store must have listed its branches in this epoch.
fn are_earlier_epochs_known(shared: &Shared) -> bool {
    shared.nodes.iter().all(|node| node.store.get().is_some())
        && shared
            .stores
            .stores
            .read()
            .values()
            .all(|store| store.served_scan_count.load(Ordering::SeqCst) > 0)
}

/// For each store, the ranges below `end` that contain none of its unfinished transactions.
fn list_releasable_ranges(
    shared: &Shared,
    end: TransactionId,
) -> Vec<(Arc<Store>, Vec<Range<TransactionId>>)> {
    let first_epoch = if are_earlier_epochs_known(shared) { 0 } else { shared.table.epoch };
    let mut running_ids = Vec::new();
    let mut ids_by_store: HashMap<StoreKey, Vec<TransactionId>> = HashMap::default();
    shared.table.visit_entries(|id, entry| match entry.phase {
        _ if id >= end => {}
        Phase::Running => running_ids.push(id),
        _ => entry.participants.iter().for_each(|each| ids_by_store.entry(each.store).or_default().push(id)),
    });
    let add_ranges = |store: Arc<Store>| {
        let mut excluded_ids = ids_by_store.remove(&store.key).unwrap_or_default();
        excluded_ids.extend(&running_ids);
        excluded_ids.sort_unstable();
        let ranges = split_range(TransactionId { epoch: first_epoch, sequence: 0 }..end, &excluded_ids);
        (store, ranges)
    };
    shared.stores.list_stores().into_iter().filter(|store| store.is_connected()).map(add_ranges).collect()
}

/// Does not wait for the timer. This also ends the active branches that earlier processes left.
pub(crate) async fn release_earlier_epochs(shared: &Shared) {
    let end = TransactionId { epoch: shared.table.epoch, sequence: 0 };
    let releases = list_releasable_ranges(shared, end).into_iter().map(|(store, ranges)| async move {
        if let Err(error) = ReleasedRanges::default().release_outcomes(shared.id, &store, ranges).await {
            tracing::warn!(store = %store.key, %error, "cannot release the outcomes of earlier epochs");
        }
    });
    futures::future::join_all(releases).await;
}

/// Stays one interval behind the newest ID, so that only slow transactions split a range.
pub(crate) async fn run_release_timer(shared: Arc<Shared>, interval: Duration) {
    loop {
        let end = shared.table.get_next_id();
        tokio::time::sleep(interval).await;
        for (store, ranges) in list_releasable_ranges(&shared, end) {
            *store.releasable_ranges.lock() = Some(ranges);
            store.work_signal.notify_one();
        }
    }
}

/// The ranges that one store has acknowledged, sorted and disjoint.
#[derive(Default)]
pub(crate) struct ReleasedRanges(Vec<Range<TransactionId>>);

impl ReleasedRanges {
    fn contains_range(&self, range: &Range<TransactionId>) -> bool {
        let index = self.0.partition_point(|released| released.end < range.end);
        self.0.get(index).is_some_and(|released| released.start <= range.start)
    }

    /// Sends those of `ranges` that the store has not acknowledged yet.
    pub async fn release_outcomes(
        &mut self,
        owner: CoordinatorId,
        store: &Store,
        ranges: Vec<Range<TransactionId>>,
    ) -> Result<(), ClientError> {
        let send_request = |range: &Range<TransactionId>| {
            store.get_streams()[0].client.release_outcomes(ReleaseOutcomesRequest {
                format_id: FORMAT_ID,
                start_id: owner.encode_global_id(range.start),
                end_id: owner.encode_global_id(range.end),
            })
        };
        let responses: Vec<_> =
            ranges.iter().map(|range| (!self.contains_range(range)).then(|| send_request(range))).collect();
        let mut released_ranges = Vec::with_capacity(ranges.len());
        for (range, response) in ranges.into_iter().zip(responses) {
            match futures::future::OptionFuture::from(response).await {
                None | Some(Ok(_)) => released_ranges.push(range),
                // The range holds a late prepare or a heuristic decision, which a scan will find.
                Some(Err(error)) if error.get_code() == Some(ErrorCode::InvalidState) => {
                    store.request_scan();
                }
                Some(Err(error)) => return Err(error),
            }
        }
        self.0 = released_ranges;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_id(sequence: u64) -> TransactionId {
        TransactionId { epoch: 5, sequence }
    }

    fn create_range(sequences: Range<u64>) -> Range<TransactionId> {
        create_id(sequences.start)..create_id(sequences.end)
    }

    #[test]
    fn ranges_omit_exactly_the_unfinished_transactions() {
        let excluded_ids = [1, 2, 4, 5, 5, 9, 10, 30].map(create_id);
        assert_eq!(split_range(create_range(2..10), &excluded_ids), [3..4, 6..9].map(create_range));
        assert_eq!(split_range(create_range(11..20), &excluded_ids), [create_range(11..20)]);
        assert_eq!(split_range(create_range(3..3), &[]), []);
    }

    #[test]
    fn one_range_spans_epochs() {
        let (start, stalled) =
            (TransactionId { epoch: 0, sequence: 0 }, TransactionId { epoch: 3, sequence: 7 });
        let expected = [start..stalled, stalled.get_successor()..create_id(4)];
        assert_eq!(split_range(start..create_id(4), &[stalled]), expected);
    }

    #[test]
    fn range_is_resent_unless_one_acknowledged_range_contains_it() {
        let released = ReleasedRanges([0..4, 5..9].map(create_range).into());
        for (sequences, expected) in
            [(0..4, true), (6..8, true), (0..9, false), (5..10, false), (4..5, false)]
        {
            assert_eq!(released.contains_range(&create_range(sequences.clone())), expected, "{sequences:?}");
        }
    }
}
