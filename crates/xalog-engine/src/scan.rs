//! The scan operation. It locks exactly the range that its rows cover.

use std::{ops::Bound, sync::Arc};

use itertools::{EitherOrBoth, Itertools};
use xalog_index::{Entry, Key, ScanWitness, Value};
use xalog_proto::{KeyValue, OperationResult, Scan};

use crate::{
    keys::{KeyRange, to_successor, to_user_key},
    operations::Runner,
    refusal::Refusal,
    scan_values::PlannedRow,
};

const MAX_PAGE_ROW_COUNT: usize = 1024;
/// Values that miss the cache are read this many to one hand-off to a blocking thread.
const READ_ROW_COUNT: usize = 128;
/// Framing bytes of one row in a response.
const ROW_OVERHEAD: usize = 16;

/// The rows that a scan would return, without their values.
#[derive(Default)]
struct ScanPlan {
    rows: Vec<PlannedRow>,
    byte_count: usize,
    /// Set if a limit ended the scan: the end of the range that it covered.
    resume_key: Option<Key>,
    max_version: u64,
    witnesses: Vec<ScanWitness>,
}

impl Runner<'_> {
    pub async fn run_scan(&mut self, scan: Scan) -> Result<OperationResult, Refusal> {
        // A resume key is one byte longer than the row before it.
        let max_bound_length = self.node.options.limits.max_key_bytes + 1;
        Refusal::check_limit("start_key length", scan.start_key.len(), max_bound_length)?;
        Refusal::check_limit("end_key length", scan.end_key.len(), max_bound_length)?;
        let range = KeyRange::from_user_keys(&scan.start_key, &scan.end_key);
        if range.start >= range.end {
            return Ok(OperationResult::default());
        }
        let row_limit = if scan.limit == 0 { usize::MAX } else { scan.limit as usize };
        // A plan is only a guess until the range that it covers was locked before it was made,
        // or is found unchanged under the lock.
        let mut locked_end = range.start.clone();
        let plan = loop {
            let plan = self.plan_scan(&range, row_limit).await?;
            let covered_end = plan.resume_key.as_ref().unwrap_or(&range.end);
            if *covered_end <= locked_end {
                break plan;
            }
            let start = std::mem::replace(&mut locked_end, covered_end.clone());
            self.lock_range(KeyRange { start, end: locked_end.clone() }).await?;
            if plan.witnesses.iter().all(|witness| self.node.state.index.is_scan_current(witness)) {
                break plan;
            }
        };
        self.durable_at = self.durable_at.max(plan.max_version);
        self.add_response_bytes(plan.byte_count)?;
        let mut rows = Vec::with_capacity(plan.rows.len());
        let planned_rows = Arc::new(plan.rows);
        for start in (0..planned_rows.len()).step_by(READ_ROW_COUNT) {
            let indexes = start..planned_rows.len().min(start + READ_ROW_COUNT);
            let shared_rows = planned_rows.clone();
            let read = self.node.run_read(&mut self.read_priority, move |node, mode| {
                node.read_rows(&shared_rows[indexes.clone()], mode)
            });
            for ((key, entry), mut row) in planned_rows[start..].iter().zip(read.await?) {
                if entry.is_none() {
                    let value = self.lock_workspace()?.keys[key].write.clone().flatten();
                    row = value
                        .map(|value| KeyValue { key: to_user_key(key).to_vec().into(), value: value.into() });
                }
                rows.extend(row);
            }
        }
        Ok(OperationResult {
            value: None,
            rows,
            resume_key: plan.resume_key.map(|key| to_user_key(&key).to_vec()),
        })
    }

    async fn plan_scan(&mut self, range: &KeyRange, row_limit: usize) -> Result<ScanPlan, Refusal> {
        let byte_limit = self.node.options.limits.scan_response_bytes.saturating_sub(self.response_bytes);
        let mut plan = ScanPlan::default();
        let mut start = range.start.clone();
        while start < range.end {
            let page_row_count = (row_limit - plan.rows.len()).min(MAX_PAGE_ROW_COUNT);
            let rest = KeyRange { start: start.clone(), end: range.end.clone() };
            let read = self.node.run_read(&mut self.read_priority, move |node, mode| {
                Ok(node.state.index.scan(&rest.start, &rest.end, page_row_count, mode)?)
            });
            let page = read.await?;
            plan.max_version = plan.max_version.max(page.max_version);
            plan.witnesses.push(page.witness);
            plan.rows.reserve(page.entries.len());
            let page_end = match page.entries.last() {
                Some((key, _)) if page.entries.len() == page_row_count => to_successor(key),
                _ => range.end.clone(),
            };
            let workspace = self.lock_workspace()?;
            let own_keys =
                workspace.keys.range::<Key, _>((Bound::Included(&start), Bound::Excluded(&page_end)));
            let own_writes = own_keys.filter_map(|(key, state)| Some((key, state.write.as_ref()?)));
            for row in page
                .entries
                .into_iter()
                .merge_join_by(own_writes, |(committed, _), (own, _)| committed.cmp(own))
            {
                let (key, entry, length) = match row {
                    EitherOrBoth::Left((
                        key,
                        entry @ Entry { value: Value::Location { length, .. }, .. },
                    )) => (key, Some(entry), length as usize),
                    EitherOrBoth::Right((key, Some(value))) | EitherOrBoth::Both(_, (key, Some(value))) => {
                        (key.clone(), None, value.len())
                    }
                    _ => continue,
                };
                plan.byte_count += key.len() + length + ROW_OVERHEAD;
                if plan.rows.len() + 1 == row_limit || plan.byte_count >= byte_limit {
                    plan.resume_key = Some(to_successor(&key));
                }
                plan.rows.push((key, entry));
                if plan.resume_key.is_some() {
                    return Ok(plan);
                }
            }
            start = page_end;
        }
        Ok(plan)
    }
}
