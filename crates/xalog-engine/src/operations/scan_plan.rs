//! Finds the rows that a scan would return: the index's entries beneath the branch's own writes.

use itertools::{EitherOrBoth, Itertools};
use xalog_index::{Direction, Entry, Index, Key, ScanPage, ScanWitness, Value};

use crate::{
    format::keys::{KeyRange, to_successor, to_user_key},
    locks::LockMode,
    operations::{OperationExecutor, scan_memory::estimate_result_memory, scan_values::PlannedRow},
    request_error::RequestError,
    state::{
        scan_gaps::ScanGaps,
        workspace::{KeyState, Workspace},
    },
    tuning::{MAX_PAGE_ROW_COUNT, MIN_GAP_KEY_COUNT, PAGE_GROWTH_FACTOR, ROW_OVERHEAD},
};

pub struct ScanQuery {
    /// Not empty.
    pub range: KeyRange,
    pub direction: Direction,
    pub row_limit: usize,
    /// The row that reaches this size is the last.
    pub byte_limit: usize,
    pub keys_only: bool,
}

/// The rows that a scan would return, without their values.
#[derive(Default)]
pub struct ScanPlan {
    pub rows: Vec<PlannedRow>,
    pub byte_count: usize,
    /// Set if a limit ended the scan: the bound after its last row.
    pub resume_key: Option<Key>,
    pub max_version: u64,
    pub has_undecided_write: bool,
    witnesses: Vec<ScanWitness>,
    /// What the elements of `rows` and `witnesses` have allocated.
    heap_bytes: usize,
    /// For [`ScanGaps`], once the plan is valid under its range lock.
    pub new_gaps: Vec<KeyRange>,
    /// Keys of the workspace that the scan examined and that are not rows.
    pub skipped_key_count: usize,
}

impl ScanPlan {
    #[inline]
    pub fn add_row(&mut self, query: &ScanQuery, row: PlannedRow, value_length: usize) {
        self.byte_count += row.0.len() + if query.keys_only { 0 } else { value_length } + ROW_OVERHEAD;
        self.heap_bytes += row.0.get_heap_bytes();
        if self.rows.len() + 1 == query.row_limit || self.byte_count >= query.byte_limit {
            self.resume_key = Some(query.direction.get_bound_after(&row.0));
        }
        self.rows.push(row);
    }

    /// Includes the result, which exists beside the plan while its values are read.
    pub fn estimate_memory(&self) -> usize {
        self.rows.capacity() * size_of::<PlannedRow>()
            + self.witnesses.capacity() * size_of::<ScanWitness>()
            + self.heap_bytes
            + estimate_result_memory(self.rows.len(), self.byte_count)
    }

    pub fn get_user_resume_key(&self) -> Option<Vec<u8>> {
        // No row is below the empty key, and as an `end_key` it would restart the scan.
        self.resume_key.as_ref().map(|key| to_user_key(key).to_vec()).filter(|key| !key.is_empty())
    }

    /// Whether no commit has changed the rows since they were planned.
    pub fn is_current(&self, index: &Index) -> bool {
        self.witnesses.iter().all(|witness| index.is_scan_current(witness))
    }
}

impl ScanQuery {
    pub fn for_key(key: Key) -> Self {
        let range = KeyRange { end: to_successor(&key), start: key };
        Self {
            range,
            direction: Direction::Ascending,
            row_limit: usize::MAX,
            byte_limit: usize::MAX,
            keys_only: false,
        }
    }

    pub fn get_covered_range(&self, plan: &ScanPlan) -> KeyRange {
        let (first_bound, last_bound) = self.range.get_bounds(self.direction);
        KeyRange::from_bounds(first_bound, plan.resume_key.as_ref().unwrap_or(last_bound), self.direction)
    }
}

/// `None` if the branch has only read the key, and `Some(None)` if it has deleted it.
fn get_written_length(workspace: &Workspace, key: &Key, state: &KeyState) -> Option<Option<usize>> {
    if state.mode == LockMode::Escrow {
        return Some(Some(workspace.escrow_holds[key].value_length as usize));
    }
    state.write.as_ref().map(|value| value.as_ref().map(Vec::len))
}

struct Planner<'a> {
    query: &'a ScanQuery,
    plan: ScanPlan,
    /// The bound at which the next page starts.
    position: Key,
    /// Keys of the workspace that were skipped since the last row.
    gap_key_count: usize,
    /// A recorded gap was skipped since the last row.
    has_skipped_gap: bool,
}

impl Planner<'_> {
    /// Returns the range from `position` to the next recorded gap, or `None` if the plan is complete.
    fn find_next_range(&mut self, gaps: &ScanGaps) -> Option<KeyRange> {
        let direction = self.query.direction;
        let last_bound = self.query.range.get_bounds(direction).1;
        while self.plan.resume_key.is_none() && self.position != *last_bound {
            let rest = KeyRange::from_bounds(&self.position, last_bound, direction);
            let Some(gap) = gaps.find_first_gap(&rest, direction) else { return Some(rest) };
            let (gap_first_bound, gap_last_bound) = gap.get_bounds(direction);
            if *gap_first_bound != self.position {
                return Some(KeyRange::from_bounds(&self.position, gap_first_bound, direction));
            }
            (self.position, self.has_skipped_gap) = (gap_last_bound.clone(), true);
        }
        None
    }

    fn get_page_row_limit(&self) -> usize {
        let remaining_bytes = self.query.byte_limit.saturating_sub(self.plan.byte_count);
        let row_count = (self.query.row_limit - self.plan.rows.len()).min(remaining_bytes / ROW_OVERHEAD + 1);
        (row_count + PAGE_GROWTH_FACTOR * self.plan.skipped_key_count).min(MAX_PAGE_ROW_COUNT)
    }

    /// `page` holds the first `row_limit` committed rows of `range`.
    fn add_page(&mut self, range: &KeyRange, row_limit: usize, page: ScanPage, workspace: &Workspace) {
        let direction = self.query.direction;
        self.plan.max_version = self.plan.max_version.max(page.max_version);
        self.plan.heap_bytes += page.witness.get_heap_bytes();
        self.plan.witnesses.push(page.witness);
        self.plan.rows.reserve(page.entries.len());
        let (first_bound, last_bound) = range.get_bounds(direction);
        self.position = match page.entries.last() {
            Some((key, _)) if page.entries.len() == row_limit => direction.get_bound_after(key),
            _ => last_bound.clone(),
        };
        let KeyRange { start, end } = KeyRange::from_bounds(first_bound, &self.position, direction);
        let own_keys = direction.orient_items(workspace.keys.range(start..end));
        let keys = page
            .entries
            .into_iter()
            .merge_join_by(own_keys, |(committed, _), (own, _)| direction.compare_keys(committed, own));
        for (committed, own) in keys.map(EitherOrBoth::left_and_right) {
            match (
                committed,
                own.and_then(|(key, state)| Some((key, get_written_length(workspace, key, state)?))),
            ) {
                (_, Some((key, Some(length)))) => self.add_row((key.clone(), None), length),
                (Some((key, entry @ Entry { value: Value::Location { length, .. }, .. })), None) => {
                    self.add_row((key, Some(entry)), length as usize);
                }
                _ => {
                    self.gap_key_count += 1;
                    self.plan.skipped_key_count += 1;
                }
            }
            if self.plan.resume_key.is_some() {
                return;
            }
        }
    }

    #[inline]
    fn add_row(&mut self, row: PlannedRow, value_length: usize) {
        let direction = self.query.direction;
        self.close_gap(|| direction.get_bound_before(&row.0));
        self.plan.add_row(self.query, row, value_length);
    }

    /// Ends the range without rows that follows the last row.
    #[inline]
    fn close_gap(&mut self, get_last_bound: impl FnOnce() -> Key) {
        if self.gap_key_count >= MIN_GAP_KEY_COUNT || self.has_skipped_gap {
            let direction = self.query.direction;
            let first_bound = match self.plan.rows.last() {
                Some((key, _)) => &direction.get_bound_after(key),
                None => self.query.range.get_bounds(direction).0,
            };
            self.plan.new_gaps.push(KeyRange::from_bounds(first_bound, &get_last_bound(), direction));
        }
        (self.gap_key_count, self.has_skipped_gap) = (0, false);
    }

    fn finish_plan(mut self) -> ScanPlan {
        let ScanQuery { range, direction, .. } = self.query;
        self.close_gap(|| range.get_bounds(*direction).1.clone());
        self.plan
    }
}

impl OperationExecutor<'_> {
    /// The caller holds no earlier plan.
    pub async fn plan_scan(&mut self, query: &ScanQuery) -> Result<ScanPlan, RequestError> {
        loop {
            match self.try_plan_scan(query).await? {
                Some(plan) => return Ok(plan),
                None => self.wait_for_overcommit().await?,
            }
        }
    }

    /// Returns `None` if the branch memory has no room for the plan.
    async fn try_plan_scan(&mut self, query: &ScanQuery) -> Result<Option<ScanPlan>, RequestError> {
        let direction = query.direction;
        let position = query.range.get_bounds(direction).0.clone();
        let mut planner =
            Planner { query, plan: ScanPlan::default(), position, gap_key_count: 0, has_skipped_gap: false };
        let mut next_range = planner.find_next_range(&self.lock_workspace()?.scan_gaps);
        while let Some(range) = next_range {
            let (KeyRange { start, end }, row_limit) = (range.clone(), planner.get_page_row_limit());
            let read = self.node.run_read(&mut self.read_priority, move |node, mode| {
                Ok(node.state.index.scan_in_direction(&start, &end, direction, row_limit, mode)?)
            });
            let page = read.await?;
            next_range = {
                let workspace = self.lock_workspace()?;
                planner.add_page(&range, row_limit, page, &workspace);
                planner.find_next_range(&workspace.scan_gaps)
            };
            if !self.try_charge_scan(planner.plan.estimate_memory())? {
                return Ok(None);
            }
        }
        let plan = planner.finish_plan();
        self.node.counters.add_scan_skipped_keys(plan.skipped_key_count);
        Ok(Some(plan))
    }
}
