//! One batch of a range delete: a bounded scan of the index, and an ordinary delete of each row that is not locked.
//!
//! It never waits for a lock, so it joins no queue and no deadlock. See `journal/range-delete.md`.

use itertools::{EitherOrBoth, Itertools};
use xalog_index::{Direction, Entry, Key};
use xalog_proto::{DeleteRange, Operation, OperationResult, RangeSummary};

use crate::{
    format::{
        keys::{KeyRange, to_user_key},
        records::ReplacedValue,
    },
    locks::{Acquisition, LockMode, WaitLimit},
    operations::{
        OperationExecutor,
        scan_plan::{ScanPlan, ScanQuery},
        scan_values::build_key_rows,
    },
    request_error::RequestError,
    state::workspace::KeyState,
    tuning::{
        MAX_DELETE_BATCH_BYTES, MAX_DELETE_BATCH_KEY_COUNT, MAX_DELETE_BATCH_WRITER_COUNT,
        THROTTLED_DELETE_BATCH_KEY_COUNT, YIELD_INTERVAL,
    },
};

/// The keys of one batch.
struct Batch {
    /// Ascending. A key without an entry had a writer, and no committed row.
    keys: Vec<(Key, Option<Entry>)>,
    /// Without its rows. It tells whether the entries are still current.
    plan: ScanPlan,
    /// The bound at which the next batch starts.
    end: Key,
}

impl OperationExecutor<'_> {
    pub async fn run_delete_range(&mut self, delete: DeleteRange) -> Result<OperationResult, RequestError> {
        let selection = delete.keys.unwrap_or_default();
        if selection.end_key.is_empty() && selection.prefix.is_empty() {
            return Err(RequestError::from_invalid_argument(
                "end_key and prefix are both empty; a range delete requires one of them",
            ));
        }
        let range = self.check_selection(&selection)?;
        self.lock_workspace()?.has_range_delete = true;
        let is_throttled = self.node.is_throttled();
        let max_key_count =
            if is_throttled { THROTTLED_DELETE_BATCH_KEY_COUNT } else { MAX_DELETE_BATCH_KEY_COUNT };
        let key_limit =
            if delete.limit == 0 { max_key_count } else { max_key_count.min(delete.limit as usize) };

        let batch = self.plan_batch(&range, key_limit).await?;
        self.node.environment.yield_at("range_delete.before_locks").await;
        let mut summary = RangeSummary { is_exact: true, ..RangeSummary::default() };
        tokio::task::yield_now().await;
        self.try_lock_keys(batch.keys, &mut summary.skipped_keys)?;
        tokio::task::yield_now().await;
        if !batch.plan.is_current(&self.node.state.index) {
            self.look_up_locked_keys().await?;
        }

        let mut workspace = self.lock_workspace()?;
        for (key, state) in &mut workspace.keys {
            if let Some(Some(replaced)) = state.committed {
                state.write = Some(None);
                summary.row_count += 1;
                summary.byte_count += to_user_key(key).len() as u64 + u64::from(replaced.length);
            }
        }
        if is_throttled {
            // As much as the same deletes in a request.
            let row_overhead = size_of::<Operation>() + size_of::<OperationResult>();
            self.node
                .admission_queue
                .record_write(workspace.byte_count + workspace.keys.len() * row_overhead);
        }
        let deleted_keys =
            workspace.keys.iter().filter(|(_, state)| state.write.is_some()).map(|(key, _)| key);
        Ok(OperationResult {
            rows: if delete.returns_keys { build_key_rows(deleted_keys) } else { Vec::new() },
            resume_key: (batch.end < range.end).then(|| to_user_key(&batch.end).to_vec()),
            summary: Some(Box::new(summary)),
            ..OperationResult::default()
        })
    }

    async fn plan_batch(&mut self, range: &KeyRange, key_limit: usize) -> Result<Batch, RequestError> {
        let end = self.node.state.index.limit_scan_end(&range.start, &range.end);
        let mut range = KeyRange { start: range.start.clone(), end };
        // Before the scan, so that a prepared insert that commits meanwhile is in one of the two lists.
        let writer_keys = self.list_writer_keys(&mut range);
        let query = ScanQuery {
            range,
            direction: Direction::Ascending,
            // One more row shows whether another batch is needed.
            row_limit: key_limit + 1,
            byte_limit: MAX_DELETE_BATCH_BYTES,
            keys_only: true,
        };
        self.node.environment.yield_at("range_delete.before_scan").await;
        let mut plan = self.plan_scan(&query).await?;
        let mut end = query.get_covered_range(&plan).end;
        let mut keys = std::mem::take(&mut plan.rows)
            .into_iter()
            .merge_join_by(writer_keys.into_iter().filter(|key| *key < end), |(row, _), writer| {
                row.cmp(writer)
            })
            .map(|item| match item {
                EitherOrBoth::Left(row) | EitherOrBoth::Both(row, _) => row,
                EitherOrBoth::Right(key) => (key, None),
            })
            .collect_vec();
        if let Some((key, _)) = keys.get(key_limit) {
            end = key.clone();
            keys.truncate(key_limit);
        }
        Ok(Batch { keys, plan, end })
    }

    /// Shortens `range` if it has too many.
    fn list_writer_keys(&self, range: &mut KeyRange) -> Vec<Key> {
        let mut keys = self.node.locks.list_first_writer_keys(range, MAX_DELETE_BATCH_WRITER_COUNT + 1);
        if keys.len() > MAX_DELETE_BATCH_WRITER_COUNT {
            range.end = keys.pop().expect("the list is not empty");
        }
        keys
    }

    /// Locks the keys that are available now. The batch's own commit follows every decision that has released one.
    fn try_lock_keys(
        &self,
        keys: Vec<(Key, Option<Entry>)>,
        skipped_keys: &mut Vec<Vec<u8>>,
    ) -> Result<(), RequestError> {
        let (locks, mut workspace) = (&self.node.locks, self.lock_workspace()?);
        for (key, _) in &keys {
            locks.prefetch_key(key);
            self.charge_lock(&mut workspace, to_user_key(key).len())?;
        }
        let try_lock = |(key, entry): (Key, Option<Entry>)| {
            let mode = LockMode::Exclusive;
            if let Acquisition::Granted(_) = locks.acquire_key(&key, self.owner, mode, WaitLimit::NO_WAIT) {
                let committed = Some(entry.and_then(|entry| ReplacedValue::from_value(entry.value)));
                return Some((key, KeyState { mode, committed, write: None }));
            }
            locks.release_key(&key, self.owner, 0);
            skipped_keys.push(to_user_key(&key).to_vec());
            None
        };
        // A map that is built from ordered keys needs no search for each.
        workspace.keys.append(&mut keys.into_iter().filter_map(try_lock).collect());
        Ok(())
    }

    /// Replaces the planned entries, which a commit may have changed before their keys were locked.
    async fn look_up_locked_keys(&mut self) -> Result<(), RequestError> {
        let keys = self.lock_workspace()?.keys.keys().cloned().collect_vec();
        for (index, key) in keys.iter().enumerate() {
            if index % YIELD_INTERVAL == YIELD_INTERVAL - 1 {
                tokio::task::yield_now().await;
            }
            self.lock_workspace()?.keys.get_mut(key).expect("the key is locked").committed = None;
            self.read_key(key, false).await?;
        }
        Ok(())
    }
}
