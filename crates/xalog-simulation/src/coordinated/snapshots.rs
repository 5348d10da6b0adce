//! Snapshots of some or all of the stores, beside the owner's bookings.

use std::{cell::RefCell, convert::Infallible, time::Duration};

use anyhow::{Result, bail, ensure};
use tokio::time::sleep;
use xalog_client::create_snapshot_ids;
use xalog_coordinator::{Decision, StoreKey};
use xalog_proto::{
    CreateSnapshotRequest, ErrorCode, Get, Operation, OperationResult, ReleaseSnapshotRequest, Request,
    Response, Scan, Xid, operation::Kind,
};

use super::{
    network::{Link, NODE_COUNT},
    owner::{BOOKING_COUNT_KEY, Booking},
};
use crate::{feed_consumer::RowCopy, requests::build_read};

const MAX_DELAY: Duration = Duration::from_millis(30);
/// Earlier bookings are checked only through the counter.
const CHECKED_BOOKING_COUNT: usize = 40;

pub struct SnapshotReader<'a> {
    pub link: Link,
    pub bookings: &'a RefCell<Vec<Booking>>,
    pub heuristic_branches: &'a RefCell<Vec<(StoreKey, Xid)>>,
    /// A store's part of a snapshot, which [`Self::check_feeds`] continues next.
    pub loaded_copy: RefCell<Option<(StoreKey, RowCopy)>>,
}

impl SnapshotReader<'_> {
    pub async fn check_snapshots(&self) -> Result<Infallible> {
        let cluster = &self.link.cluster;
        loop {
            sleep(cluster.choose_duration(MAX_DELAY)).await;
            let mut stores = cluster.list_stores();
            stores.rotate_left(cluster.choose_index(NODE_COUNT));
            stores.truncate(1 + cluster.choose_index(2 * NODE_COUNT));
            let reported_decisions =
                Vec::from_iter(self.bookings.borrow().iter().map(|booking| booking.reported_decision));
            let request = CreateSnapshotRequest { store_count: stores.len() as u32, ..Default::default() };
            let send_request = |index: usize, request| self.link.call_store(stores[index], request);
            let Ok(snapshot_ids) = create_snapshot_ids(request, send_request).await else { continue };
            let (snapshot_ids, positions): (Vec<_>, Vec<_>) = snapshot_ids.into_iter().unzip();
            let parts = Vec::from_iter(stores.into_iter().zip(snapshot_ids));
            for _ in 0..2 {
                self.check_bookings(&parts, &reported_decisions).await?;
                sleep(cluster.choose_duration(2 * MAX_DELAY)).await;
            }
            for ((store, snapshot_id), position) in parts.into_iter().zip(positions) {
                self.load_rows(store, snapshot_id, &position).await?;
                cluster
                    .call_node(store, Request::ReleaseSnapshot(ReleaseSnapshotRequest { snapshot_id }))
                    .await;
            }
        }
    }

    /// Returns `None` if the read is refused, or the node has restarted.
    async fn try_read(&self, store: StoreKey, kind: Kind) -> Result<Option<OperationResult>> {
        let cluster = &self.link.cluster;
        match cluster.call_node(store, build_read(vec![Operation { kind: Some(kind) }])).await {
            Some(Response::Read(mut response)) => return Ok(response.results.pop()),
            Some(Response::Error(error)) => match error.code() {
                ErrorCode::LockConflict => cluster.count_event("a snapshot refuses a key"),
                ErrorCode::SnapshotExpired => cluster.count_event("a restart ends a snapshot"),
                _ => bail!("a read on store {store} got {error:?}"),
            },
            response => ensure!(response.is_none(), "a read on store {store} got {response:?}"),
        }
        Ok(None)
    }

    /// `reported_decisions` are those from before the snapshot began.
    async fn check_bookings(
        &self,
        parts: &[(StoreKey, u64)],
        reported_decisions: &[Option<Decision>],
    ) -> Result<()> {
        let booking_count = self.bookings.borrow().len();
        for index in reported_decisions.len().saturating_sub(CHECKED_BOOKING_COUNT)..booking_count {
            let Booking { xid, written_stores, manager_xid, .. } = self.bookings.borrow()[index].clone();
            let xid = manager_xid.unwrap_or(xid);
            let was_acknowledged = reported_decisions.get(index) == Some(&Some(Decision::Commit));
            let mut expected_presence = None;
            for &(store, snapshot_id) in parts.iter().filter(|(store, _)| written_stores.contains(store)) {
                let get = Get { key: xid.global_transaction_id.clone(), snapshot_id, ..Get::default() };
                let Some(result) = self.try_read(store, Kind::Get(get)).await? else { continue };
                if self.heuristic_branches.borrow().contains(&(store, xid.clone())) {
                    continue;
                }
                let is_present = result.value.is_some();
                ensure!(
                    is_present == *expected_presence.get_or_insert(is_present),
                    "a snapshot splits {xid}"
                );
                ensure!(
                    is_present || result.has_undecided_write || !was_acknowledged,
                    "a snapshot of store {store} lacks the acknowledged {xid}"
                );
                if result.has_undecided_write {
                    self.link.cluster.count_event("a snapshot flags a key");
                }
                self.bookings.borrow_mut()[index].showing_stores.extend(is_present.then_some(store));
            }
        }
        Ok(())
    }

    async fn load_rows(&self, store: StoreKey, snapshot_id: u64, position: &str) -> Result<()> {
        let (mut start_key, mut copy) =
            (Some(Vec::new()), RowCopy { position: position.parse()?, rows: Default::default() });
        while let Some(key) = start_key {
            let scan = Scan { start_key: key, snapshot_id, ..Scan::default() };
            let Some(page) = self.try_read(store, Kind::Scan(scan)).await? else { return Ok(()) };
            copy.rows.extend(page.rows.into_iter().map(|row| (row.key.into(), row.value.into())));
            start_key = page.resume_key;
        }
        self.link.cluster.count_event("a snapshot's counter is checked");
        check_counter(store, &copy)?;
        let mut loaded_copy = self.loaded_copy.borrow_mut();
        if loaded_copy.is_none() || !copy.position.branches.0.is_empty() {
            *loaded_copy = Some((store, copy));
        }
        Ok(())
    }
}

/// Each booking adds one row, and 1 to the counter.
pub fn check_counter(store: StoreKey, RowCopy { position, rows }: &RowCopy) -> Result<()> {
    let counter =
        rows.get(BOOKING_COUNT_KEY).map(|value| value[..].try_into().map(i64::from_be_bytes)).transpose()?;
    let row_count = rows.len() as i64 - i64::from(counter.is_some());
    ensure!(
        counter.unwrap_or(0) == row_count,
        "store {store} at {position} has {row_count} bookings, but counts {counter:?}"
    );
    Ok(())
}
