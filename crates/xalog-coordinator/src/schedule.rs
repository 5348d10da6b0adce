//! A transaction's claims in the key queues.

use tokio::time::timeout;

use crate::{
    TransactionError,
    branches::ExecuteOptions,
    coordinator::Shared,
    key_queue::{KeyClaims, KeyUses},
};

/// [`Self::finish`] must be called, also after the future of `wait_for_keys` has been dropped.
#[derive(Default)]
pub(crate) struct Schedule {
    key_claims: KeyClaims,
}

impl Schedule {
    pub async fn wait_for_keys(
        &mut self,
        shared: &Shared,
        key_uses: KeyUses,
        options: ExecuteOptions,
    ) -> Result<(), TransactionError> {
        let completion;
        (self.key_claims, completion) = shared.key_queues.claim_keys(key_uses, options.priority);
        let Some(completion) = completion else { return Ok(()) };
        let lock_timeout = shared.options.lock_timeout;
        let limit =
            options.attempt.map_or(lock_timeout, |attempt| attempt.get_remaining_time().min(lock_timeout));
        Box::pin(timeout(limit, completion))
            .await
            .ok()
            .and_then(Result::ok)
            .ok_or(TransactionError::KeyTimeout(limit))
    }

    /// Call it once the transaction has all of its locks, so that waiting for it on a node is safe.
    pub fn release_shared_keys(&mut self, shared: &Shared) {
        shared.key_queues.release_shared_keys(&mut self.key_claims);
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
    }
}
