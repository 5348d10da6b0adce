//! What a transaction waits for in the coordinator before its first call: admission, then its keys.

use std::sync::atomic::AtomicBool;

use tokio::time::{Instant, timeout};

use crate::{
    TransactionError,
    coordinator::Shared,
    key_queue::{KeyClaims, KeyUses},
    load_control::{Permit, Ticket},
};

/// Its owner must call [`Self::finish`], also after it has dropped the future of `wait_for_turn`.
#[derive(Default)]
pub(crate) struct Schedule {
    key_claims: KeyClaims,
    permit: Option<Permit>,
    /// Set while the transaction waits for its permit.
    ticket: Option<Ticket>,
    /// The attempt failed in a way that is retried, so it does not show that its predecessor's conflict has ended.
    pub has_retryable_failure: AtomicBool,
    /// When the previous attempt met its first conflict on a node, as a period of the load control.
    pub retried_conflict_period: Option<usize>,
}

impl Schedule {
    pub async fn wait_for_turn(
        &mut self,
        shared: &Shared,
        key_uses: KeyUses,
        ticket: Ticket,
        is_retried: bool,
    ) -> Result<(), TransactionError> {
        let Shared { key_queues, load_control, options, .. } = shared;
        // One timeout covers both waits. The clock is read only if there is one.
        let mut start_time = None;
        let mut get_remaining_time =
            || options.lock_timeout.saturating_sub(start_time.get_or_insert_with(Instant::now).elapsed());
        let timeout_error = TransactionError::KeyTimeout(options.lock_timeout);
        let permit = match load_control.acquire_permit(ticket) {
            Ok(permit) => permit,
            Err(admission) => {
                self.ticket = Some(ticket);
                let Ok(Ok(permit)) = Box::pin(timeout(get_remaining_time(), admission)).await else {
                    return Err(timeout_error);
                };
                self.ticket = None;
                permit
            }
        };
        let completion;
        (self.key_claims, completion) = key_queues.claim_keys(key_uses, ticket.0, is_retried);
        let Some(completion) = completion else {
            self.permit = Some(permit);
            return Ok(());
        };
        // A hot key's queue limits its transactions already. They must not use up the permits, and
        // their conflicts with other processes must not lower the limit for those on other keys.
        load_control.return_permit(permit);
        Box::pin(timeout(get_remaining_time(), completion))
            .await
            .ok()
            .and_then(Result::ok)
            .ok_or(timeout_error)
    }

    /// Call it once the transaction has all of its locks, so that waiting for it on a node is safe.
    pub fn release_shared_keys(&mut self, shared: &Shared) {
        shared.key_queues.release_shared_keys(&mut self.key_claims);
    }

    /// Call it once the transaction has every vote. The next writer of a hot key then prepares its
    /// other branches during the decision's sync, and its vote shares the commit's sync. Readers stay
    /// in the queue: they are many, and would hold all of their other keys while they wait on the node.
    pub fn release_keys_to_writers(&mut self, shared: &Shared) {
        shared.key_queues.release_keys_to_writers(&mut self.key_claims);
    }

    /// Call it a little before [`Self::finish`].
    pub fn prefetch_keys(&self, shared: &Shared) {
        if let KeyClaims::Immediate(key_uses) = &self.key_claims {
            shared.key_queues.prefetch_keys(key_uses);
        }
    }

    /// Lets other transactions start. May be repeated.
    pub fn finish(&mut self, shared: &Shared) {
        shared.key_queues.release_keys(&mut self.key_claims);
        if let Some(ticket) = self.ticket.take() {
            shared.load_control.cancel_wait(ticket);
        }
        if let Some(permit) = self.permit.take() {
            let is_resolved = !*self.has_retryable_failure.get_mut();
            if let Some(period) = self.retried_conflict_period.filter(|_| is_resolved) {
                shared.load_control.record_resolved_conflict(period);
            }
            shared.load_control.return_permit(permit);
        }
    }
}
