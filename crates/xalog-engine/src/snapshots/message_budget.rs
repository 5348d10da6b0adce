//! Bounds the messages of all running `AdvanceSnapshot` requests, which take about nine times their size once decoded.

use tokio::sync::{Semaphore, SemaphorePermit};
use xalog_proto::OverloadLimit;

use crate::{request_error::RequestError, snapshots::creation::MAX_STORE_COUNT};

/// Of all stores' messages together, in one request and in all running ones.
const MAX_MESSAGE_BYTES: usize = 32 << 20;

/// One permit for each byte.
pub struct MessageBudget(Semaphore);

impl Default for MessageBudget {
    fn default() -> Self {
        Self(Semaphore::new(MAX_MESSAGE_BYTES))
    }
}

impl MessageBudget {
    pub fn reserve_bytes(&self, messages: &[Vec<u8>]) -> Result<SemaphorePermit<'_>, RequestError> {
        RequestError::check_limit("the count of messages", messages.len(), MAX_STORE_COUNT)?;
        let byte_count = messages.iter().map(Vec::len).sum();
        RequestError::check_limit("the size of messages", byte_count, MAX_MESSAGE_BYTES)?;
        self.0.try_acquire_many(byte_count as u32).map_err(|_| {
            let message = format!(
                "messages of {byte_count} bytes would exceed the limit of {MAX_MESSAGE_BYTES} bytes for all snapshots"
            );
            RequestError::from_limit(OverloadLimit::NetworkBuffers, message)
        })
    }
}
