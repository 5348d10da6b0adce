//! Proves that the table has every unfinished transaction of an earlier epoch that a store has a branch of.
//!
//! The process of that epoch may still run, with another copy of the log, and a session fences it only while the
//! session's stream lasts. So a store's outcomes are released only on a stream that has scanned it, and only after
//! every other store has started a later scan. The first scan lists each of the store's undecided votes, and it gets no
//! new one. A commit that it had before then followed every vote, so the later scans list those that are still in
//! doubt. `model/unmarked.pml` checks that.

use std::{sync::Arc, time::Instant};

use crate::state::{
    CoordinatorState,
    store::{ScanTimes, Store},
};

impl Store {
    /// Runs `scan`, which uses the first stream, and records its times if it succeeds.
    pub async fn record_scan<E>(&self, scan: impl Future<Output = Result<(), E>>) -> Result<(), E> {
        let (last_start_time, stream_number) =
            (Instant::now(), self.get_streams()[0].client.get_stream_number());
        scan.await?;
        let mut times = self.scan_times.lock();
        let earlier_times = times.filter(|times| times.stream_number == stream_number);
        let first_end_time = earlier_times.map_or_else(Instant::now, |times| times.first_end_time);
        *times = Some(ScanTimes { last_start_time, stream_number, first_end_time });
        Ok(())
    }
}

/// The times of every store's scans, at one instant.
pub(super) struct ScanOrder(Vec<(Arc<Store>, ScanTimes)>);

impl ScanOrder {
    /// Returns `None` if the log has no earlier epoch, or until every store and endpoint has been scanned. Read the table
    /// after this call.
    pub fn from_stores(shared: &CoordinatorState) -> Option<Self> {
        if shared.epochs.get_first_epoch() == shared.table.epoch
            || shared.nodes.iter().any(|node| node.store.get().is_none())
        {
            return None;
        }
        let add_times = |store: Arc<Store>| {
            let times = *store.scan_times.lock();
            Some((store, times?))
        };
        let stores = shared.stores.list_stores().into_iter().map(add_times).collect::<Option<Vec<_>>>()?;
        // A scan may have found a further participant meanwhile.
        (stores.len() == shared.stores.stores.read().len()).then_some(Self(stores))
    }

    /// Returns the stream on which `store` may release earlier epochs.
    pub fn find_stream_number(&self, store: &Store) -> Option<u64> {
        let (_, times) = self.0.iter().find(|(other, _)| other.key == store.key)?;
        let is_current = times.stream_number == store.get_streams()[0].client.get_stream_number();
        (is_current && self.list_stale_stores(store, times).next().is_none()).then_some(times.stream_number)
    }

    fn list_stale_stores(&self, store: &Store, times: &ScanTimes) -> impl Iterator<Item = &Arc<Store>> {
        let is_stale = move |(other, other_times): &&(Arc<Store>, ScanTimes)| {
            other.key != store.key && other_times.last_start_time <= times.first_end_time
        };
        self.0.iter().filter(is_stale).map(|(other, _)| other)
    }

    /// Requests the scans that a release waits for, and returns whether there are any.
    pub fn request_missing_scans(&self) -> bool {
        let mut has_missing_scan = false;
        for store in self.0.iter().flat_map(|(store, times)| self.list_stale_stores(store, times)) {
            has_missing_scan = true;
            if store.get_unserved_scan_count().is_none() {
                store.request_scan();
            }
        }
        has_missing_scan
    }
}
