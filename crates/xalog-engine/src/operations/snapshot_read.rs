//! Gets and scans in a snapshot. They use neither the lock table nor the current index.

use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use tokio::time::{Instant, timeout_at};
use xalog_index::{Entry, Index, Key, Value};
use xalog_log::Location;
use xalog_platform::file_system::ReadMode;
use xalog_proto::{ErrorCode, KeyValue, OperationResult};

use crate::{
    error::StoreError,
    format::{
        keys::{KeyRange, describe_key, to_user_key},
        records::ReservedAdd,
    },
    locks::escrow::COUNTER_LENGTH,
    node::Node,
    operations::{
        OperationExecutor,
        scan_plan::{ScanPlan, ScanQuery},
        scan_values::build_key_rows,
    },
    reads::ReadPriority,
    request_error::RequestError,
    snapshots::{
        refuse_expired,
        rows::{Blocker, Observations, Row, Snapshot},
    },
    state::values::{ReadFailure, ValueReader, get_value_length},
    trace::{WaitKind, record_lock_wait, start_wait},
    tuning::{MAX_PAGE_ROW_COUNT, MAX_SNAPSHOT_PAGE_BYTES, MAX_SWEEP_STEP_ENTRY_COUNT},
};

#[derive(Default)]
struct SnapshotPlan {
    scan: ScanPlan,
    /// Each with the index of its row, whose entry is `None` if the counter is absent from the cut.
    adds: Vec<(usize, Vec<ReservedAdd>)>,
    observations: Observations,
    /// The plan ends before its key.
    blocker: Option<Blocker>,
}

/// The keys of its range that a read returns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Selection {
    /// The range has no other.
    OneKey,
    AllKeys,
    /// Those that a branch in doubt writes.
    ChangedKeys,
    /// The other keys whose values are in this segment, from this offset on.
    SegmentRemainder(Location),
}

pub struct SnapshotRead {
    pub snapshot_id: u64,
    pub snapshot: Arc<Snapshot>,
    pub query: ScanQuery,
    pub selection: Selection,
}

impl SnapshotRead {
    /// Returns whether the plan continues after `key`.
    fn add_key(&self, plan: &mut SnapshotPlan, key: Key, entry: Option<Entry>) -> bool {
        if let Selection::SegmentRemainder(start) = self.selection {
            let is_in_remainder = matches!(entry, Some(Entry { value: Value::Location { segment, offset, .. }, .. })
                if segment == start.segment.0 && offset >= start.offset);
            if !is_in_remainder || self.snapshot.is_changed(&key) {
                return true;
            }
        }
        match self.snapshot.resolve_row(&key, entry, &mut plan.observations) {
            Err(blocker) => plan.blocker = Some(blocker),
            Ok(Row { entry, adds }) if !adds.is_empty() => {
                plan.adds.push((plan.scan.rows.len(), adds));
                plan.scan.add_row(
                    &self.query,
                    (key, entry),
                    entry.map_or(COUNTER_LENGTH as usize, get_value_length),
                );
            }
            Ok(Row { entry: Some(entry), .. }) => {
                plan.scan.add_row(&self.query, (key, Some(entry)), get_value_length(entry));
            }
            Ok(_) => {}
        }
        plan.blocker.is_none() && plan.scan.resume_key.is_none()
    }

    fn plan_rows(&self, index: &Index, mode: ReadMode) -> Result<SnapshotPlan, ReadFailure> {
        let (ScanQuery { range, direction, row_limit, .. }, view) = (&self.query, &self.snapshot.cut.view);
        let mut plan = SnapshotPlan::default();
        let mut add_key = |key: &Key| {
            index.get_in_view(view, key, mode).map(|entry| self.add_key(&mut plan, key.clone(), entry))
        };
        if self.selection == Selection::OneKey {
            add_key(&range.start)?;
            return Ok(plan);
        } else if self.selection == Selection::ChangedKeys {
            let mut keys = self.snapshot.list_changed_keys(range);
            while keys.next().map(&mut add_key).transpose()? == Some(true) {}
            return Ok(plan);
        }
        let (first_bound, last_bound) = range.get_bounds(*direction);
        let (mut position, mut entry_count) = (first_bound.clone(), 0);
        while position != *last_bound {
            let limit = match self.selection {
                Selection::AllKeys => (row_limit - plan.scan.rows.len()).min(MAX_PAGE_ROW_COUNT),
                _ if entry_count < MAX_SWEEP_STEP_ENTRY_COUNT => MAX_PAGE_ROW_COUNT,
                _ => {
                    plan.scan.resume_key = Some(position);
                    break;
                }
            };
            entry_count += limit;
            let KeyRange { start, end } = KeyRange::from_bounds(&position, last_bound, *direction);
            let entries = index.scan_in_view(Some(view), &start, &end, *direction, limit, mode)?.entries;
            let page_bound = match entries.get(limit - 1) {
                Some((key, _)) => direction.get_bound_after(key),
                None => last_bound.clone(),
            };
            let page_range = KeyRange::from_bounds(&position, &page_bound, *direction);
            let changed_keys = direction.orient_items(self.snapshot.list_changed_keys(&page_range));
            let compare_keys =
                |(key, _): &(Key, Entry), changed_key: &&Key| direction.compare_keys(key, changed_key);
            for item in entries.into_iter().merge_join_by(changed_keys, compare_keys) {
                let (key, entry) = match item {
                    EitherOrBoth::Left((key, entry)) | EitherOrBoth::Both((key, entry), _) => {
                        (key, Some(entry))
                    }
                    EitherOrBoth::Right(key) => (key.clone(), None),
                };
                if !self.add_key(&mut plan, key, entry) {
                    return Ok(plan);
                }
            }
            position = page_bound;
        }
        Ok(plan)
    }
}

/// Only a counter can be absent.
fn apply_adds(key: &Key, row: Option<KeyValue>, adds: &[ReservedAdd]) -> Result<KeyValue, RequestError> {
    let mut value = row.map_or_else(|| vec![0; COUNTER_LENGTH as usize], |row| row.value.into());
    if !adds.iter().all(|add| add.apply_to(&mut value)) {
        let message = format!("the value of key {} violates granted bounds", describe_key(key));
        return Err(RequestError::new(ErrorCode::DataCorrupted, message));
    }
    Ok(KeyValue { key: to_user_key(key).to_vec().into(), value: value.into() })
}

impl OperationExecutor<'_> {
    pub async fn get_in_snapshot(
        &mut self,
        snapshot_id: u64,
        key: Key,
    ) -> Result<OperationResult, RequestError> {
        let mut page = self.read_snapshot(snapshot_id, ScanQuery::for_key(key), Selection::OneKey).await?;
        Ok(OperationResult { value: page.rows.pop().map(|row| row.value.into()), ..page })
    }

    pub async fn read_snapshot(
        &mut self,
        snapshot_id: u64,
        mut query: ScanQuery,
        selection: Selection,
    ) -> Result<OperationResult, RequestError> {
        let snapshot = self.node.snapshots.get_snapshot(snapshot_id)?;
        if query.range.start >= query.range.end {
            return Ok(OperationResult::default());
        }
        if selection != Selection::OneKey {
            query.byte_limit = query.byte_limit.min(MAX_SNAPSHOT_PAGE_BYTES);
        }
        let read = Arc::new(SnapshotRead { snapshot_id, snapshot, query, selection });
        let SnapshotPlan { scan, adds, observations, .. } = loop {
            let plan_rows = |read: &SnapshotRead, node: &Node, mode| read.plan_rows(&node.state.index, mode);
            let mut plan = self.run_in_snapshot(&read, 0, plan_rows).await?;
            let blocker = plan.blocker.take();
            if blocker.is_none() && self.try_charge_scan(plan.scan.estimate_memory())? {
                break plan;
            }
            drop(plan);
            match blocker {
                Some(blocker) => self.wait_for_blocker(blocker).await?,
                None => self.wait_for_overcommit().await?,
            }
        };
        self.durable_at = self.durable_at.max(observations.durable_at);

        let scan = Arc::new(scan);
        let rows = match read.query.keys_only {
            true => build_key_rows(scan.rows.iter().map(|(key, _)| key)),
            false => self.read_snapshot_rows(&read, &scan, adds).await?,
        };
        self.add_scan_result(rows.len(), scan.byte_count)?;
        Ok(OperationResult {
            rows,
            resume_key: scan.get_user_resume_key(),
            has_undecided_write: observations.has_undecided_write,
            ..OperationResult::default()
        })
    }

    async fn read_snapshot_rows(
        &mut self,
        read: &Arc<SnapshotRead>,
        scan: &Arc<ScanPlan>,
        adds: Vec<(usize, Vec<ReservedAdd>)>,
    ) -> Result<Vec<KeyValue>, RequestError> {
        let shared_scan = scan.clone();
        let read_rows = move |_: &SnapshotRead, node: &Node, mode| {
            ValueReader { is_for_snapshot: true, ..node.get_value_reader() }
                .read_rows(&shared_scan.rows, mode)
        };
        let mut rows = self.run_in_snapshot(read, scan.byte_count, read_rows).await?;
        for (index, row_adds) in adds {
            rows[index] = Some(apply_adds(&scan.rows[index].0, rows[index].take(), &row_adds)?);
        }
        Ok(rows.into_iter().map(|row| row.expect("a snapshot's value does not move")).collect())
    }

    /// A scan always leaves the request's thread, where a page would delay other requests. The current index
    /// cannot replace a file that the snapshot has lost, so such a loss ends it.
    pub async fn run_in_snapshot<T: Send + 'static>(
        &mut self,
        read: &Arc<SnapshotRead>,
        byte_count: usize,
        action: impl Fn(&SnapshotRead, &Node, ReadMode) -> Result<T, ReadFailure> + Send + Sync + 'static,
    ) -> Result<T, RequestError> {
        let is_get = read.selection == Selection::OneKey;
        let (priority, _permit) = match is_get {
            true => (&mut self.read_priority, None),
            false => (&mut ReadPriority::Background, Some(self.node.snapshots.admit_scan().await?)),
        };
        let (snapshot_id, read) = (read.snapshot_id, read.clone());
        let run_action = move |node: &Node, mode| {
            if mode == ReadMode::CachedOnly && !is_get {
                return Err(ReadFailure::WouldBlock);
            }
            match (action(&read, node, mode), read.snapshot.cut.segments.check_expiry()) {
                (Err(_), Err(expiry)) => Ok(Err(expiry.to_string())),
                (Err(ReadFailure::SegmentRemoved), _) => Ok(Err("one of its segments is missing".into())),
                (Err(ReadFailure::Store(error @ StoreError::TableDamaged(_))), _) => {
                    Ok(Err(node.index_repair.refuse_read(&error).error.message))
                }
                (result, _) => result.map(Ok),
            }
        };
        let result = self.node.run_value_read(priority, byte_count, run_action).await?;
        result.map_err(|reason| refuse_expired(snapshot_id, &reason))
    }

    async fn wait_for_blocker(&mut self, blocker: Blocker) -> Result<(), RequestError> {
        if let Some(decision) = blocker.decision.as_ref().filter(|_| self.may_wait()) {
            self.release_scan_memory()?;
            let (_wait, start_time) = (start_wait(WaitKind::Lock), Instant::now());
            let result = timeout_at(self.start_lock_timeout(), decision.wait()).await;
            record_lock_wait(blocker.holder.clone(), start_time.elapsed());
            if result.is_ok() {
                return Ok(());
            }
        }
        self.node.counters.add_lock_conflict();
        Err(blocker.into_refusal())
    }
}
