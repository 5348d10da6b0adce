//! Delays votes, commits and outcome releases while a fleet backup chooses its cut.
//!
//! Let T be an instant at which every node holds them, and let each node's log tip be read between T and
//! the end of its hold. The cut then has everything that was acknowledged before T, and no vote, commit or
//! release that was requested after T. So it has every vote of a transaction of which it has a commit, and
//! every commit of a transaction of which it has a release. A request that arrived before the hold was
//! requested before T, and need not be awaited. See `journal/fleet-backup.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};
use xalog_proto::{Completion, ErrorCode, ExecuteRequest, Request};

use crate::request_error::RequestError;

#[derive(Clone)]
struct HoldSignal {
    deadline: Instant,
    /// Has no permits. Closing it wakes the requests in the order of their arrival.
    semaphore: Arc<Semaphore>,
}

impl HoldSignal {
    fn is_active(&self) -> bool {
        !self.semaphore.is_closed() && Instant::now() < self.deadline
    }
}

/// Ends when it is dropped, or at its timeout.
pub struct CommitHold {
    start_time: Instant,
    signal: HoldSignal,
}

impl CommitHold {
    /// Returns the hold's duration, or `None` if its timeout has ended it already.
    pub fn release_requests(self) -> Option<Duration> {
        self.signal.is_active().then(|| self.start_time.elapsed())
    }
}

impl Drop for CommitHold {
    fn drop(&mut self) {
        self.signal.semaphore.close();
    }
}

#[derive(Default)]
pub(crate) struct CommitHolds {
    signals: Mutex<Vec<HoldSignal>>,
    /// Whether `signals` has an element. Written under its mutex.
    has_signals: AtomicBool,
}

impl CommitHolds {
    pub fn start_hold(&self, timeout: Duration) -> CommitHold {
        let start_time = Instant::now();
        let signal = HoldSignal { deadline: start_time + timeout, semaphore: Arc::new(Semaphore::new(0)) };
        self.update_signals(Some(signal.clone()));
        CommitHold { start_time, signal }
    }

    /// A rollback is never held: in the cut or not, it leaves no branch committed.
    pub fn may_hold_request(&self, request: &Request) -> bool {
        self.has_signals.load(Ordering::SeqCst)
            && match request {
                Request::Execute(request) => request.completion() != Completion::Unspecified,
                Request::Prepare(_) | Request::Commit(_) | Request::ReleaseOutcomes(_) => true,
                Request::Rollback(_)
                | Request::Forget(_)
                | Request::Recover(_)
                | Request::Read(_)
                | Request::CreateSnapshot(_)
                | Request::AdvanceSnapshot(_)
                | Request::ReleaseSnapshot(_)
                | Request::GetStoreInfo(_)
                | Request::GetBranch(_) => false,
            }
    }

    /// Adds `new_signal`, removes the signals that have ended, and returns the rest.
    fn update_signals(&self, new_signal: Option<HoldSignal>) -> Vec<HoldSignal> {
        let mut signals = self.signals.lock();
        signals.extend(new_signal);
        signals.retain(HoldSignal::is_active);
        self.has_signals.store(!signals.is_empty(), Ordering::SeqCst);
        signals.clone()
    }

    /// Ignores holds that start later, so overlapping backups cannot starve a request.
    async fn wait_for_release(&self) {
        for signal in self.update_signals(None) {
            let _ = timeout_at(signal.deadline, signal.semaphore.acquire()).await;
        }
    }

    /// Subtracts the wait from the `remaining_time_ms` of an `Execute`. If that ends first, the request gets a refusal,
    /// and must neither vote nor commit.
    pub async fn hold_request(&self, request: &mut Request) -> Result<(), RequestError> {
        let Request::Execute(ExecuteRequest { remaining_time_ms: Some(time_ms), transaction_age_ms, .. }) =
            request
        else {
            self.wait_for_release().await;
            return Ok(());
        };
        let (start_time, initial_time_ms) = (Instant::now(), *time_ms);
        let deadline = start_time + Duration::from_millis(initial_time_ms.into());
        let result = timeout_at(deadline, self.wait_for_release()).await;
        let elapsed_ms = start_time.elapsed().as_millis().try_into().unwrap_or(u32::MAX);
        *time_ms = initial_time_ms.saturating_sub(elapsed_ms);
        *transaction_age_ms = transaction_age_ms.saturating_add(elapsed_ms);
        result.map_err(|_| {
            let message = format!(
                "a snapshot or a backup holds commits for longer than remaining_time_ms, which is {initial_time_ms}"
            );
            RequestError::new(ErrorCode::Overloaded, message)
        })
    }
}
