//! The scan operation. It locks exactly the range that its rows cover.

use std::sync::Arc;

use xalog_index::Direction;
use xalog_proto::{KeyValue, OperationResult, Scan};

use crate::{
    format::{
        keys::{KeyRange, to_user_key},
        range_set::RangeSet,
    },
    operations::{
        OperationExecutor,
        log_order_scan::MAX_CURSOR_OVERHEAD,
        scan_plan::{ScanPlan, ScanQuery},
        scan_values::{PlannedRow, build_key_rows},
        snapshot_read::Selection,
    },
    request_error::RequestError,
    state::values::get_value_length,
    tuning::READ_ROW_COUNT,
};

impl OperationExecutor<'_> {
    pub async fn run_scan(&mut self, scan: Scan) -> Result<OperationResult, RequestError> {
        // A resume key is one byte longer than the row before it.
        let max_bound_length = self.node.options.limits.max_key_bytes + 1;
        RequestError::check_limit("start_key length", scan.start_key.len(), max_bound_length)?;
        RequestError::check_limit("end_key length", scan.end_key.len(), max_bound_length)?;
        self.check_outside_branch("last_committed", scan.last_committed)?;
        self.check_outside_branch("snapshot_id", scan.snapshot_id != 0)?;
        let range = KeyRange::from_user_keys(&scan.start_key, &scan.end_key);
        let query = ScanQuery {
            range,
            direction: if scan.reverse { Direction::Descending } else { Direction::Ascending },
            row_limit: if scan.limit == 0 { usize::MAX } else { scan.limit as usize },
            byte_limit: self.node.options.limits.scan_response_bytes.saturating_sub(self.response_bytes),
            keys_only: scan.keys_only,
        };
        if let Some(request) = scan.log_order {
            if scan.keys_only {
                return Err(RequestError::from_invalid_argument("keys_only excludes log_order"));
            }
            let max_cursor_length = max_bound_length + MAX_CURSOR_OVERHEAD;
            RequestError::check_limit("cursor length", request.cursor.len(), max_cursor_length)?;
            return Box::pin(self.scan_in_log_order(scan.snapshot_id, query, &request.cursor)).await;
        } else if scan.snapshot_id != 0 {
            return Box::pin(self.read_snapshot(scan.snapshot_id, query, Selection::AllKeys)).await;
        } else if query.range.start >= query.range.end {
            return Ok(OperationResult::default());
        }
        let is_unlocked = scan.read_committed || scan.last_committed;
        let unlocked_generation = is_unlocked.then(|| self.node.state.index.get_generation());
        loop {
            let plan = match is_unlocked {
                true => self.plan_committed_scan(&query, scan.last_committed).await?,
                false => self.plan_locked_scan(&query).await?,
            };
            if let Some(result) = self.execute_plan(plan, scan.keys_only).await? {
                unlocked_generation.inspect(|generation| self.cover_repeated_lookups(*generation));
                return Ok(result);
            }
        }
    }

    /// Returns `None` if a planned row was deleted and its value cleaned, which only a lock prevents.
    /// The other rows would not reach the scan's limit.
    async fn execute_plan(
        &mut self,
        plan: ScanPlan,
        keys_only: bool,
    ) -> Result<Option<OperationResult>, RequestError> {
        self.durable_at = self.durable_at.max(plan.max_version);
        let resume_key = plan.get_user_resume_key();
        let rows = match keys_only {
            true => Some(build_key_rows(plan.rows.iter().map(|(key, _)| key))),
            false => self.read_planned_rows(plan.rows).await?,
        };
        let Some(rows) = rows else { return Ok(None) };
        self.add_scan_result(rows.len(), plan.byte_count)?;
        Ok(Some(OperationResult {
            rows,
            resume_key,
            has_undecided_write: plan.has_undecided_write,
            ..OperationResult::default()
        }))
    }

    /// A plan is only a guess until the range that it covers was locked before it was made, or is
    /// found unchanged under the lock.
    async fn plan_locked_scan(&mut self, query: &ScanQuery) -> Result<ScanPlan, RequestError> {
        let earlier_range_count = self.lock_workspace()?.ranges.len();
        loop {
            let plan = self.plan_scan(query).await?;
            let covered_range = query.get_covered_range(&plan);
            self.scan_memory.pending_plan = Some(Box::new(plan));
            let has_new_lock = self.lock_range(&covered_range).await?;
            let Some(mut plan) = self.scan_memory.pending_plan.take() else { continue };
            if !has_new_lock || plan.is_current(&self.node.state.index) {
                self.trim_range_locks(earlier_range_count, &covered_range)?;
                self.lock_workspace()?.scan_gaps.add_gaps(std::mem::take(&mut plan.new_gaps));
                return Ok(*plan);
            }
        }
    }

    /// Like [`Self::plan_locked_scan`], but only waits once for the writers in each part of the range.
    async fn plan_committed_scan(
        &mut self,
        query: &ScanQuery,
        is_last_committed: bool,
    ) -> Result<ScanPlan, RequestError> {
        let (mut awaited_ranges, mut undecided_key) = (RangeSet::default(), None);
        let mut plan = loop {
            let plan = self.plan_scan(query).await?;
            // Only a lock lets later scans skip a gap. Without one, draining a queue would be quadratic. A
            // `Read` deletes nothing.
            if !plan.new_gaps.is_empty() && !is_last_committed {
                drop(plan);
                return self.plan_locked_scan(query).await;
            }
            let Some(range) = awaited_ranges.find_missing_range(&query.get_covered_range(&plan)) else {
                break plan;
            };
            self.scan_memory.pending_plan = Some(Box::new(plan));
            // Every covered range starts at the scan's first bound, so only the first undecided key matters.
            undecided_key =
                undecided_key.or(self.wait_for_writers(&range, query.direction, is_last_committed).await?);
            if let Some(plan) = self.scan_memory.pending_plan.take()
                && plan.is_current(&self.node.state.index)
            {
                break *plan;
            }
            awaited_ranges.insert(range);
        };
        plan.has_undecided_write =
            undecided_key.is_some_and(|key| query.get_covered_range(&plan).contains(&key));
        Ok(plan)
    }

    async fn read_planned_rows(
        &mut self,
        planned_rows: Vec<PlannedRow>,
    ) -> Result<Option<Vec<KeyValue>>, RequestError> {
        let mut rows = Vec::with_capacity(planned_rows.len());
        let planned_rows = Arc::new(planned_rows);
        for start in (0..planned_rows.len()).step_by(READ_ROW_COUNT) {
            let indexes = start..planned_rows.len().min(start + READ_ROW_COUNT);
            let shared_rows = planned_rows.clone();
            let entries = planned_rows[indexes.clone()].iter().filter_map(|(_, entry)| *entry);
            let byte_count = entries.map(get_value_length).sum();
            let read = self.node.run_value_read(&mut self.read_priority, byte_count, move |node, mode| {
                node.get_value_reader().read_rows(&shared_rows[indexes.clone()], mode)
            });
            for ((key, entry), mut row) in planned_rows[start..].iter().zip(read.await?) {
                if entry.is_none() {
                    let value = self.lock_workspace()?.keys[key].write.clone().flatten();
                    row = value
                        .map(|value| KeyValue { key: to_user_key(key).to_vec().into(), value: value.into() });
                } else if row.is_none() {
                    return Ok(None);
                }
                rows.extend(row);
            }
        }
        Ok(Some(rows))
    }
}
