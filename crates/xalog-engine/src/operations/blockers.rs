//! Names the holders that delay or refuse a request.

use std::{pin::pin, time::Duration};

use tokio::time::{Instant, timeout};
use xalog_index::Key;
use xalog_proto::{ErrorCode, LockHolder};

use crate::{
    format::{branch_id::BranchId, keys::describe_key},
    locks::{LockMode, LockTable, fields::Field},
    request_error::RequestError,
    state::branches::BranchTable,
    trace::{Blocker, WaitKind, record_conflict, record_lock_wait, start_wait},
    tuning::MIN_BLOCKER_SAMPLE_INTERVAL,
};

fn describe_holder(id: &BranchId, client_name: &str) -> String {
    let holder = if id.is_branch() { format!("branch {id}") } else { "a read".into() };
    if client_name.is_empty() { holder } else { format!("{holder} of client {client_name}") }
}

/// Removes the XID and the client of the holder `id` from a result of [`Blocker::into_refusal`].
pub fn hide_holder(refusal: &mut RequestError, id: &BranchId) {
    let error = &mut *refusal.error;
    let client_name = error.holder.as_mut().map(|holder| std::mem::take(&mut holder.client_name));
    let description = describe_holder(id, &client_name.unwrap_or_default());
    error.message = error.message.replace(&description, "a branch of another application");
    error.blocking_xid = None;
}

impl Blocker {
    /// The caller holds no mutex.
    pub(crate) fn from_holder(branches: &BranchTable, key: &Key, id: BranchId) -> Self {
        let client_name = match id.is_branch() {
            true => branches.lock_shard(&id).find_client_name(&id),
            false => id.get_reader_name(),
        };
        Self { key: key.clone(), id, client_name }
    }

    /// The message is "key K `relation` HOLDER`detail`".
    pub(crate) fn into_refusal(self, relation: &str, detail: &str) -> RequestError {
        let holder = describe_holder(&self.id, self.client_name.as_deref().unwrap_or_default());
        let message = format!("key {} {relation} {holder}{detail}", describe_key(&self.key));
        let mut refusal = RequestError::new(ErrorCode::LockConflict, message);
        refusal.error.blocking_xid = self.to_xid();
        let client_name = self.client_name.as_deref().unwrap_or_default().into();
        refusal.error.holder = Some(Box::new(LockHolder { client_name, is_read: !self.id.is_branch() }));
        record_conflict(self);
        refusal
    }
}

/// One request for a lock.
#[derive(Clone, Copy)]
pub struct LockRequest<'a> {
    pub locks: &'a LockTable,
    pub branches: &'a BranchTable,
    pub key: &'a Key,
    pub owner: &'a BranchId,
    /// `None` if it is in no queue, and waits only for the writers of `fields`.
    pub queued_mode: Option<LockMode>,
    /// Empty for the whole row.
    pub fields: &'a [Field],
}

impl LockRequest<'_> {
    /// Runs `wait`, which began behind `first_holder`, and records the holder that has caused most of it. If it
    /// returns `None`, the error is the latest holder.
    ///
    /// The lock may pass through several holders meanwhile, and all have finished by the grant, so they are sampled.
    pub async fn trace_wait<T>(
        self,
        first_holder: BranchId,
        wait: impl Future<Output = Option<T>>,
    ) -> Result<T, Blocker> {
        let (_guard, start_time, mut wait) = (start_wait(WaitKind::Lock), Instant::now(), pin!(wait));
        let mut current = Blocker::from_holder(self.branches, self.key, first_holder);
        let (mut current_start_time, mut longest) = (start_time, None::<(Blocker, Duration)>);
        let result = loop {
            // A wait of an hour takes 50 samples.
            let interval = (start_time.elapsed() / 4).max(MIN_BLOCKER_SAMPLE_INTERVAL);
            if let Ok(result) = timeout(interval, &mut wait).await {
                break result;
            }
            if let Some(next) = self.find_next_blocker(&current) {
                let previous = std::mem::replace(&mut current, next);
                let duration = std::mem::replace(&mut current_start_time, Instant::now()).elapsed();
                longest = longest.filter(|(_, longest)| *longest > duration).or(Some((previous, duration)));
            }
        };
        let earlier = longest.filter(|(_, duration)| *duration > current_start_time.elapsed());
        record_lock_wait(
            earlier.map_or_else(|| current.clone(), |(blocker, _)| blocker),
            start_time.elapsed(),
        );
        result.ok_or_else(|| self.find_next_blocker(&current).unwrap_or(current))
    }

    /// Returns `None` while `current` is the blocker, and if the lock has just become available.
    fn find_next_blocker(self, current: &Blocker) -> Option<Blocker> {
        let holder = match self.queued_mode {
            Some(mode) => self.locks.find_blocker(self.key, self.owner, mode, self.fields),
            None => self.locks.find_writer(self.key, self.owner, self.fields),
        };
        let holder = holder.filter(|holder| *holder != current.id)?;
        Some(Blocker::from_holder(self.branches, self.key, holder))
    }
}
