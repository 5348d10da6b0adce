//! Takes the range locks of a scan.

use tokio::time::Instant;
use xalog_index::{Direction, Key};

use crate::{
    format::keys::{KeyRange, to_user_key},
    locks::LockMode,
    operations::OperationExecutor,
    request_error::RequestError,
};

impl OperationExecutor<'_> {
    /// Locks the parts of `range` that the branch has not locked yet, and returns whether there was one.
    /// A branch's range locks are therefore disjoint, so the lock table visits each of its keys once.
    pub async fn lock_range(&mut self, range: &KeyRange) -> Result<bool, RequestError> {
        self.upgrade_field_locks(range, LockMode::has_fields).await?;
        let mut has_new_lock = false;
        loop {
            let Some(missing_range) = self.lock_workspace()?.merged_ranges.find_missing_range(range) else {
                return Ok(has_new_lock);
            };
            self.acquire_range(missing_range).await?;
            has_new_lock = true;
        }
    }

    /// Releases what the range locks from `first_index` on hold outside `covered_range`. A plan that was
    /// discarded has locked it, and no result depends on it.
    pub fn trim_range_locks(&self, first_index: usize, covered_range: &KeyRange) -> Result<(), RequestError> {
        let (locks, mut workspace) = (&self.node.locks, self.lock_workspace()?);
        let clip_range = |range: &KeyRange| KeyRange {
            start: (&range.start).max(&covered_range.start).clone(),
            end: (&range.end).min(&covered_range.end).clone(),
        };
        for index in (first_index..workspace.ranges.len()).rev() {
            let range = &workspace.ranges[index];
            if covered_range.start <= range.start && range.end <= covered_range.end {
                continue;
            }
            let kept_range = Some(clip_range(range)).filter(|range| range.start < range.end);
            if let Some(kept_range) = &kept_range {
                self.charge_lock(&mut workspace, kept_range.start.len() + 2 * kept_range.end.len())?;
            }
            let range = workspace.ranges.swap_remove(index);
            workspace.merged_ranges.remove(&range);
            if let Some(kept_range) = kept_range {
                // Every writer in it is waiting for the larger lock, which is still held.
                let result = locks.try_acquire_range(&kept_range, self.owner, |_| true);
                assert!(result.is_ok(), "no key prevents the lock");
                workspace.merged_ranges.insert(kept_range.clone());
                workspace.ranges.push(kept_range);
            }
            locks.release_ranges(&[range], self.owner, 0);
        }
        Ok(())
    }

    /// Waits for the other branches that now hold a key in `range` for writing, and takes no range lock.
    /// With `is_last_committed`, returns the first key in `direction` whose writers outlast the lock timeout.
    ///
    /// No row limit bounds the number of those keys, so it holds one at a time.
    pub async fn wait_for_writers(
        &mut self,
        range: &KeyRange,
        direction: Direction,
        is_last_committed: bool,
    ) -> Result<Option<Key>, RequestError> {
        let (start_time, mut remainder) = (Instant::now(), range.clone());
        while remainder.start < remainder.end {
            let (key, release_sequence) = {
                let workspace = self.lock_workspace()?;
                self.node.locks.find_writer_key(&remainder, direction, |key| !workspace.reads_under_lock(key))
            };
            self.durable_at = self.durable_at.max(release_sequence);
            let Some(key) = key else { break };
            if self.wait_for_key_writers(&key, &[], start_time, is_last_committed).await? {
                return Ok(Some(key));
            }
            remainder = KeyRange::from_bounds(
                &direction.get_bound_after(&key),
                range.get_bounds(direction).1,
                direction,
            );
        }
        self.upgrade_field_locks(range, LockMode::is_write).await.map(|()| None)
    }

    /// Extends the branch's locks on fields in `range` whose mode `is_selected` to their whole rows, which turns its adds
    /// into writes.
    async fn upgrade_field_locks(
        &mut self,
        range: &KeyRange,
        is_selected: fn(LockMode) -> bool,
    ) -> Result<(), RequestError> {
        let keys: Vec<Key> = {
            let workspace = self.lock_workspace()?;
            let keys = workspace.field_locks.range::<Key, _>(&range.start..&range.end).map(|(key, _)| key);
            keys.filter(|key| is_selected(workspace.keys[*key].mode)).cloned().collect()
        };
        for key in keys {
            Box::pin(self.lock_key(to_user_key(&key), LockMode::Shared)).await?;
        }
        Ok(())
    }

    async fn acquire_range(&mut self, range: KeyRange) -> Result<(), RequestError> {
        self.charge_lock(&mut *self.lock_workspace()?, range.start.len() + 2 * range.end.len())?;
        let locks = &self.node.locks;
        loop {
            let (key, acquisition) = {
                let mut workspace = self.lock_workspace()?;
                let has_key_lock = |key: &Key| {
                    workspace.keys.contains_key(key) || workspace.range_wait_key.as_ref() == Some(key)
                };
                let result = locks.try_acquire_range(&range, self.owner, has_key_lock);
                // The key that was waited for is held only across that one attempt.
                if let Some(key) = workspace.range_wait_key.take() {
                    locks.release_key(&key, self.owner, 0);
                }
                match result {
                    Ok(release_sequence) => {
                        self.durable_at = self.durable_at.max(release_sequence);
                        workspace.merged_ranges.insert(range.clone());
                        workspace.ranges.push(range);
                        return Ok(());
                    }
                    Err(key) => {
                        let acquisition =
                            locks.acquire_key(&key, self.owner, LockMode::Shared, self.get_wait_limit());
                        workspace.range_wait_key = Some(key.clone());
                        self.start_lock_timeout();
                        (key, acquisition)
                    }
                }
            };
            self.wait_for_lock(&key, LockMode::Shared, &[], acquisition).await?;
        }
    }
}
