//! Lets one scan at a time exceed the limit on branch memory, in the order of arrival.
//!
//! Memory that is freed goes to whichever request asks next, so a large scan that only retried could starve. The
//! holder of the permit waits for no lock, and its page bounds its memory.

use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout},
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
    /// `deadline` is when the caller gives the work up.
    pub async fn acquire_permit(
        &self,
        deadline: Option<Instant>,
    ) -> Result<SemaphorePermit<'_>, RequestError> {
        let refuse = |reason: String| {
            let message = format!("branch memory has no room for the scan, and {reason}");
            RequestError::from_limit(OverloadLimit::BranchMemory, message)
        };
        let _waiter_permit = (self.waiter_permits.try_acquire())
            .map_err(|_| refuse(format!("{MAX_ADMISSION_WAITER_COUNT} other scans are waiting")))?;
        let _wait = start_wait(WaitKind::Queue);
        let remaining_time = deadline
            .map(|deadline| deadline.saturating_duration_since(Instant::now()))
            .filter(|remaining_time| *remaining_time < MAX_OVERCOMMIT_WAIT);
        let permit = timeout(remaining_time.unwrap_or(MAX_OVERCOMMIT_WAIT), self.permits.acquire())
            .await
            .map_err(|_| {
                refuse(match remaining_time {
                    Some(_) => "remaining_time_ms has expired before its turn".into(),
                    None => format!("it has waited for {MAX_OVERCOMMIT_WAIT:?} behind other scans"),
                })
            })?;
        Ok(permit.expect("the semaphore is never closed"))
    }
}
