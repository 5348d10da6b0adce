//! A request's waits for locks, and its refusal when one fails.

use std::time::Duration;

use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout, timeout_at},
};
use xalog_index::Key;
use xalog_proto::ErrorCode;

use crate::{
    format::branch_id::BranchId,
    locks::{Acquisition, Grant, LockMode, ReleaseSequence, WaitLimit, fields::Field},
    node::Node,
    operations::{OperationExecutor, blockers::LockRequest, restartable_read::StalledWait},
    request_error::RequestError,
    trace::Blocker,
    tuning::STALLED_HOLD_TIME,
};

impl<'a> OperationExecutor<'a> {
    /// The timeout starts at the first wait, and covers all waits of the request together.
    pub fn start_lock_timeout(&mut self) -> Instant {
        *self.lock_deadline.get_or_insert_with(|| Instant::now() + self.wait_parameters.lock_timeout)
    }

    pub fn may_wait(&self) -> bool {
        !self.wait_parameters.lock_timeout.is_zero()
            && self.lock_deadline.is_none_or(|deadline| Instant::now() < deadline)
    }

    pub fn get_wait_limit(&self) -> WaitLimit {
        if self.may_wait() {
            self.node.contention.get_wait_limit(&self.wait_parameters)
        } else {
            WaitLimit::NO_WAIT
        }
    }

    pub async fn wait_for_lock(
        &mut self,
        key: &Key,
        mode: LockMode,
        fields: &[Field],
        acquisition: Acquisition,
    ) -> Result<(), RequestError> {
        let blocker = self.try_wait_for_lock(key, mode, fields, acquisition).await?;
        blocker.map_or(Ok(()), |blocker| Err(self.refuse_lock_conflict(blocker, mode)))
    }

    /// Waits for the branches that held `key` for writing at `start_time`, and returns whether one of them remains.
    /// Unless `is_last_committed`, that is an error. Empty `fields` stand for the whole row.
    pub async fn wait_for_key_writers(
        &mut self,
        key: &Key,
        fields: &[Field],
        start_time: Instant,
        is_last_committed: bool,
    ) -> Result<bool, RequestError> {
        let Some(blocker) = self.try_wait_for_writers(key, fields, start_time).await? else {
            return Ok(false);
        };
        if !is_last_committed {
            return Err(self.refuse_lock_conflict(blocker, LockMode::for_read(fields)));
        }
        // Without a grant, it is unknown which decisions of earlier writers the read reveals.
        self.durable_at = self.node.log.get_end_position().sequence;
        Ok(true)
    }

    /// Returns the blocker if a branch that held `key` for writing at `start_time` does not finish in time.
    pub async fn try_wait_for_writers(
        &mut self,
        key: &Key,
        fields: &[Field],
        start_time: Instant,
    ) -> Result<Option<Blocker>, RequestError> {
        loop {
            let (acquisition, guard) = self.node.locks.observe_writers(key, self.owner, fields, start_time);
            self.is_observing = true;
            let result = self.try_wait_for_lock(key, LockMode::Shared, fields, acquisition).await;
            self.is_observing = false;
            if fields.is_empty() || guard.is_none() || !matches!(result, Ok(None)) {
                return result;
            }
        }
    }

    /// Returns the blocker if `acquisition` is not granted in time.
    pub async fn try_wait_for_lock(
        &mut self,
        key: &Key,
        mode: LockMode,
        fields: &[Field],
        acquisition: Acquisition,
    ) -> Result<Option<Blocker>, RequestError> {
        let result = match acquisition {
            Acquisition::Granted(release_sequence) => Ok(release_sequence),
            Acquisition::Queued(grant, holder) if self.may_wait() => {
                self.release_scan_memory()?;
                let request = self.create_lock_request(key, (!self.is_observing).then_some(mode), fields);
                Box::pin(request.trace_wait(holder, self.wait_for_grant(key, mode, grant))).await
            }
            Acquisition::Queued(_, holder) | Acquisition::Refused(holder) => {
                Err(self.create_blocker(key, holder))
            }
        };
        match result {
            Ok(release_sequence) => self.durable_at = self.durable_at.max(release_sequence),
            Err(_) => drop(self.lock_workspace()?),
        }
        if self.stalled_wait.is_some() {
            return Err(RequestError::new(ErrorCode::LockConflict, "the read starts again"));
        }
        Ok(result.err())
    }

    pub fn create_lock_request<'key>(
        &self,
        key: &'key Key,
        queued_mode: Option<LockMode>,
        fields: &'key [Field],
    ) -> LockRequest<'key>
    where
        'a: 'key,
    {
        let Node { locks, state, .. } = &**self.node;
        LockRequest { locks, branches: &state.branches, key, owner: self.owner, queued_mode, fields }
    }

    pub fn create_blocker(&self, key: &Key, holder: BranchId) -> Blocker {
        Blocker::from_holder(&self.node.state.branches, key, holder)
    }

    async fn wait_for_grant(
        &mut self,
        key: &Key,
        mode: LockMode,
        mut grant: Grant,
    ) -> Option<ReleaseSequence> {
        self.node.counters.add_lock_wait();
        let Node { locks, contention, .. } = &**self.node;
        let wait = async {
            if !mode.has_fields() {
                return (&mut grant).await;
            }
            loop {
                match timeout(STALLED_HOLD_TIME, &mut grant).await {
                    Ok(result) => return result,
                    Err(_) => locks.pass_stalled_queue(key),
                }
            }
        };
        let awaits_phase = mode.has_fields() || locks.has_escrow_holder(key);
        if let Some(result) = self.wait_for_holders(key, awaits_phase, wait).await {
            return result.ok();
        } else if !mode.is_write() || locks.is_held_for_writing(key) {
            return None;
        }
        let extension = contention.try_extend_wait(&self.wait_parameters)?;
        self.wait_with_timeout(key, grant, extension.timeout).await?.ok()
    }

    /// `future` waits for the holders of `key`. Returns `None` at a timeout, and if the branch ends.
    ///
    /// A wait that `awaits_phase` is always long. It lasts until the slowest of many holders has finished, which one hold time
    /// does not cover, and its refusal would waste the time for which the row has taken no new holder.
    pub async fn wait_for_holders<T>(
        &mut self,
        key: &Key,
        awaits_phase: bool,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let holder_start_time = self.node.locks.get_oldest_hold(key).and_then(|hold| hold.retry_start_time);
        let contention = &self.node.contention;
        contention.record_conflict();
        let wait_timeout = contention.get_wait_timeout(&self.wait_parameters, holder_start_time);
        if !contention.permits_long_wait(&self.wait_parameters) {
            let phase_time = if awaits_phase { contention.get_long_wait_time() } else { Duration::ZERO };
            return self.wait_with_timeout(key, future, wait_timeout + phase_time).await;
        }
        let (start_time, long_timeout) = (Instant::now(), wait_timeout + contention.get_long_wait_time());
        let result = self.wait_with_timeout(key, future, long_timeout).await;
        if result.is_none() && start_time.elapsed() >= long_timeout {
            contention.record_long_wait_timeout();
        }
        result
    }

    async fn wait_with_timeout<T>(
        &mut self,
        key: &Key,
        future: impl Future<Output = T>,
        wait_timeout: Duration,
    ) -> Option<T> {
        let locks = &self.node.locks;
        let deadline = self.start_lock_timeout().min(Instant::now() + wait_timeout);
        let (release_signal, release) = oneshot::channel();
        let (may_restart, takes_lock) = {
            let mut workspace = self.lock_workspace().ok()?;
            workspace.release_signal = Some(release_signal);
            let has_other_lock =
                !workspace.ranges.is_empty() || workspace.keys.keys().any(|other| other != key);
            (self.is_restartable && has_other_lock, !self.is_observing)
        };
        let wait_for_stall = async {
            loop {
                let hold_age =
                    locks.get_oldest_hold(key).map_or(Duration::ZERO, |hold| hold.grant_time.elapsed());
                if hold_age >= STALLED_HOLD_TIME {
                    break;
                }
                sleep(STALLED_HOLD_TIME - hold_age).await;
            }
        };
        tokio::select! {
            biased;
            result = timeout_at(deadline, future) => return result.ok(),
            _ = release => {}
            () = wait_for_stall, if may_restart => self.stalled_wait = Some(StalledWait { key: key.clone(), takes_lock, fields: self.read_fields.clone() }),
        }
        None
    }

    pub fn refuse_lock_conflict(&self, blocker: Blocker, mode: LockMode) -> RequestError {
        let (node, key) = (self.node, &blocker.key.clone());
        node.counters.add_lock_conflict();
        node.contention.record_conflict();
        let reason =
            if self.may_wait() { "its queue is full or the wait was too long, although " } else { "" };
        let detail =
            format!("; {reason}lock_timeout_ms is {}", self.wait_parameters.lock_timeout.as_millis());
        // The oldest holder may have only other fields, for hours.
        let hold = match mode.has_fields() {
            true => node.locks.find_hold(key, &blocker.id),
            false => node.locks.get_oldest_hold(key),
        };
        let hold_age = hold.map(|hold| hold.grant_time.elapsed());
        let delay =
            node.contention.schedule_retry(key, mode, &self.wait_parameters, hold_age.unwrap_or_default());
        let mut refusal = blocker.into_refusal("is locked by", &detail);
        refusal.error.retry_after_us = delay.as_micros().try_into().unwrap_or(u32::MAX);
        let is_held_for_writing = node.locks.is_held_for_writing(key);
        refusal.error.is_congested = node.contention.record_refusal(key, mode, is_held_for_writing, hold_age);
        if refusal.error.is_congested {
            node.counters.add_congestion_conflict();
        }
        refusal
    }
}
