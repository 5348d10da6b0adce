//! Lets one scan at a time exceed the limit on branch memory, in the order of arrival.
//!
//! Memory that is freed goes to whichever request asks next, so a large scan that only retried could starve. The
//! holder of the permit waits for no lock, and its page bounds its memory.

use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};
use xalog_proto::OverloadLimit;

use crate::{
    request_error::RequestError,
    trace::{WaitKind, start_wait},
    tuning::{MAX_ADMISSION_WAITER_COUNT, MAX_OVERCOMMIT_WAIT},
};

pub struct OvercommitQueue {
    permits: Semaphore,
    waiter_permits: Semaphore,
}

impl Default for OvercommitQueue {
    fn default() -> Self {
        Self { permits: Semaphore::new(1), waiter_permits: Semaphore::new(MAX_ADMISSION_WAITER_COUNT) }
    }
}

impl OvercommitQueue {
    pub async fn acquire_permit(&self) -> Result<SemaphorePermit<'_>, RequestError> {
        let refuse = |reason: String| {
            let message = format!("branch memory has no room for the scan, and {reason}");
            RequestError::from_limit(OverloadLimit::BranchMemory, message)
        };
        let _waiter_permit = (self.waiter_permits.try_acquire())
            .map_err(|_| refuse(format!("{MAX_ADMISSION_WAITER_COUNT} other scans are waiting")))?;
        let _wait = start_wait(WaitKind::Queue);
        let permit = timeout(MAX_OVERCOMMIT_WAIT, self.permits.acquire())
            .await
            .map_err(|_| refuse(format!("it has waited for {MAX_OVERCOMMIT_WAIT:?} behind other scans")))?;
        Ok(permit.expect("the semaphore is never closed"))
    }
}
