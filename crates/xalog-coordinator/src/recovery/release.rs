//! Tells each node which outcomes it may discard.
//!
//! A transaction is released on a participant only when it is finished: rolled back, or committed
//! and acknowledged by *every* participant. A branch in doubt whose sibling's outcome is released
//! therefore was not committed. That takes [scans](super::scan_order) of every participant, so the outcomes of an epoch that the
//! log lacks are never released, and those of an epoch with an unanswered endpoint only after its answer.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use foldhash::HashMap;
use futures::future::{OptionFuture, join_all};
use xalog_client::{ClientError, ResponseFuture};
use xalog_proto::{ErrorCode, ReleaseOutcomesRequest, ReleaseOutcomesResponse, Session};

use crate::{
    StoreKey,
    id::TransactionId,
    recovery::scan_order::ScanOrder,
    state::{
        CoordinatorState,
        epochs::get_epoch_range,
        store::{ReleasableRanges, Store},
        table::Phase,
    },
    tuning::{
        MAX_EAGER_RANGE_COUNT, MAX_SKIPPED_INTERVAL_COUNT, MIN_RANGE_LENGTH, RECOVERY_POLL_INTERVAL,
        SETTLING_INTERVAL_COUNT,
    },
};

/// The maximal parts of `range` that contain none of the sorted `excluded_ids`.
fn split_range(range: Range<TransactionId>, excluded_ids: &[TransactionId]) -> Vec<Range<TransactionId>> {
    let mut ranges = Vec::new();
    let mut start = range.start;
    let later_ids = &excluded_ids[excluded_ids.partition_point(|id| *id < range.start)..];
    for &id in later_ids.iter().take_while(|id| **id < range.end).chain([&range.end]) {
        if start < id {
            ranges.push(start..id);
        }
        start = id.get_successor();
    }
    ranges
}

impl Store {
    fn send_release(
        &self,
        shared: &CoordinatorState,
        range: &Range<TransactionId>,
        stream_number: Option<u64>,
    ) -> ResponseFuture<ReleaseOutcomesResponse> {
        let client = &self.get_streams()[0].client;
        let client = stream_number.map_or_else(|| client.clone(), |number| client.bind_to_stream(number));
        let (owner, previous_epoch) = (shared.id, shared.epochs.find_epoch_before_gap(range));
        let encode_gap_start = |epoch| owner.encode_global_id(get_epoch_range(epoch).end);
        client.release_outcomes(ReleaseOutcomesRequest {
            format_id: range.start.get_format_id(),
            start_id: owner.encode_global_id(range.start),
            end_id: owner.encode_global_id(range.end),
            gap_start_id: previous_epoch.map(encode_gap_start).unwrap_or_default(),
            gap_session: previous_epoch.map(|epoch| Session { owner_id: owner.0.into(), epoch }),
            defers_sync: true,
            defers_response: false,
        })
    }
}

/// For each store, the ranges of recorded epochs below `end` that contain none of its unfinished transactions.
/// `filter_ranges` may remove some.
fn list_releasable_ranges(
    shared: &CoordinatorState,
    end: TransactionId,
    filter_ranges: impl Fn(&mut Vec<Range<TransactionId>>),
) -> Vec<(Arc<Store>, ReleasableRanges)> {
    let pins = shared.pins.lock().clone();
    let scan_order = ScanOrder::from_stores(shared);
    let first_epoch = if scan_order.is_some() { 0 } else { shared.table.epoch };
    let start = TransactionId { epoch: first_epoch, sequence: 0 };
    let mut running_ids = Vec::new();
    let mut ids_by_store: HashMap<StoreKey, Vec<TransactionId>> = HashMap::default();
    shared.table.visit_entries(|id, entry| match entry.phase {
        _ if id >= end => {}
        Phase::Running => running_ids.push(id),
        _ => entry.participants.iter().for_each(|each| ids_by_store.entry(each.store).or_default().push(id)),
    });
    // The participants of these are not in their entries.
    running_ids.extend(shared.table.list_separate_votes().into_iter().map(|(id, _)| id));
    // A backlog is running transactions, so those are sorted and filtered once, and not for each store.
    running_ids.sort_unstable();
    let mut common_ranges = split_range(start..end, &running_ids);
    filter_ranges(&mut common_ranges);
    let add_ranges = |store: Arc<Store>| {
        let mut excluded_ids = ids_by_store.remove(&store.key).unwrap_or_default();
        excluded_ids.sort_unstable();
        let mut ranges =
            common_ranges.iter().flat_map(|range| split_range(range.clone(), &excluded_ids)).collect();
        filter_ranges(&mut ranges);
        let recorded_ranges = ranges.into_iter().flat_map(|range| shared.epochs.list_recorded_ranges(range));
        let stream_number = scan_order.as_ref().and_then(|order| order.find_stream_number(&store));
        let is_proven = |epoch| {
            (epoch == shared.table.epoch || stream_number.is_some()) && !pins.may_lack_participant(epoch)
        };
        let ranges = recorded_ranges.filter(|range| is_proven(range.start.epoch)).collect();
        (store, ReleasableRanges { ranges, stream_number })
    };
    shared.stores.list_stores().into_iter().filter(|store| store.is_connected()).map(add_ranges).collect()
}

fn request_missing_scans(shared: &CoordinatorState) -> bool {
    ScanOrder::from_stores(shared).is_some_and(|order| order.request_missing_scans())
}

/// Does not wait for the timer. This also ends the active branches that earlier processes left.
pub(crate) async fn release_earlier_epochs(shared: &CoordinatorState) {
    let end = TransactionId { epoch: shared.table.epoch, sequence: 0 };
    while request_missing_scans(shared) || shared.stores.queued_count.load(Ordering::SeqCst) > 0 {
        tokio::time::sleep(RECOVERY_POLL_INTERVAL).await;
    }
    let releases =
        list_releasable_ranges(shared, end, |_| {}).into_iter().map(|(store, ranges)| async move {
            if let Err(error) = ReleasedRanges::default().release_outcomes(shared, &store, ranges).await {
                tracing::warn!(store = %store.key, %error, "cannot release the outcomes of earlier epochs");
            }
        });
    join_all(releases).await;
}

/// Stays one interval behind the newest ID, so that only slow transactions split a range.
pub(crate) async fn run_release_timer(shared: Arc<CoordinatorState>, interval: Duration) {
    let mut recent_ends = VecDeque::new();
    let (mut released_sequence, mut skipped_count) = (0, 0);
    let mut logged_ids = None;
    shared.log_finished_ids(&mut logged_ids).await;
    loop {
        let end = shared.table.get_next_id();
        tokio::time::sleep(interval).await;
        request_missing_scans(&shared);
        recent_ends.push_back(end);
        let has_settled = recent_ends.len() > SETTLING_INTERVAL_COUNT;
        let settled_end = recent_ends.pop_front_if(|_| has_settled);
        let is_worthwhile = end.sequence - released_sequence >= MIN_RANGE_LENGTH * shared.nodes.len() as u64;
        if !is_worthwhile && skipped_count < MAX_SKIPPED_INTERVAL_COUNT {
            skipped_count += 1;
            continue;
        }
        (released_sequence, skipped_count) = (end.sequence, 0);
        let releases = list_releasable_ranges(&shared, end, |ranges| omit_short_ranges(ranges, settled_end));
        if !shared.log_finished_ids(&mut logged_ids).await {
            continue;
        }
        for (store, ranges) in releases {
            *store.releasable_ranges.lock() = Some(ranges);
            store.work_signal.notify_one();
        }
    }
}

/// Under overload thousands of transactions are slow. A request for each gap between them would
/// make them slower still, so a short gap waits until its neighbours are known to be stalled.
fn omit_short_ranges(ranges: &mut Vec<Range<TransactionId>>, settled_end: Option<TransactionId>) {
    let range_count = ranges.len();
    let is_long = |range: &Range<TransactionId>| {
        range.start.epoch != range.end.epoch || range.end.sequence - range.start.sequence >= MIN_RANGE_LENGTH
    };
    ranges.retain(|range| {
        range_count <= MAX_EAGER_RANGE_COUNT || is_long(range) || Some(range.end) <= settled_end
    });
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
        shared: &CoordinatorState,
        store: &Store,
        ReleasableRanges { ranges, stream_number }: ReleasableRanges,
    ) -> Result<(), ClientError> {
        let responses: Vec<_> = ranges
            .iter()
            .map(|range| {
                (!self.contains_range(range)).then(|| store.send_release(shared, range, stream_number))
            })
            .collect();
        let mut released_ranges = Vec::with_capacity(ranges.len());
        for (range, response) in ranges.into_iter().zip(responses) {
            match OptionFuture::from(response).await {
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
    fn short_gaps_between_slow_transactions_wait_until_they_have_settled() {
        let mut ranges =
            split_range(create_range(0..9000), &(1000..5000).step_by(2).map(create_id).collect::<Vec<_>>());
        omit_short_ranges(&mut ranges, Some(create_id(1004)));
        assert_eq!(ranges, [0..1000, 1001..1002, 1003..1004, 4999..9000].map(create_range));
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
