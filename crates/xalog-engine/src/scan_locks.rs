//! Takes the range locks of a scan.

use xalog_index::Key;

use crate::{
    keys::KeyRange,
    locks::{Acquisition, LockMode},
    operations::Runner,
    refusal::Refusal,
};

impl Runner<'_> {
    pub async fn lock_range(&mut self, range: KeyRange) -> Result<(), Refusal> {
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
                    Ok(fence) => {
                        self.durable_at = self.durable_at.max(fence);
                        workspace.ranges.push(range);
                        return Ok(());
                    }
                    Err(key) if !self.may_wait() => (key, Acquisition::Refused),
                    Err(key) => {
                        let acquisition = locks.acquire_key(&key, self.owner, LockMode::Shared, true);
                        workspace.range_wait_key = Some(key.clone());
                        self.start_lock_timeout();
                        (key, acquisition)
                    }
                }
            };
            self.wait_for_lock(&key, LockMode::Shared, acquisition).await?;
        }
    }
}
