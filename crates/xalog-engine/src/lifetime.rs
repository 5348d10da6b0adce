//! When the node started, whether it has stopped, and why.

use std::sync::atomic::{AtomicBool, Ordering};

use tokio::{
    sync::{SetOnce, watch},
    time::Instant,
};
use xalog_proto::ErrorCode;

use crate::{error::Failure, request_error::RequestError};

pub(crate) struct Lifetime {
    /// The end of recovery or of the takeover.
    pub start_time: Instant,
    /// Whether `failure` is set. Every request reads it.
    is_stopped: AtomicBool,
    /// A watch channel would wake its waiters in a random order, which a simulation cannot repeat.
    failure: SetOnce<Failure>,
    /// Each task that may write files holds a receiver, so `closed` reports that all have ended.
    pub running_tasks: watch::Sender<()>,
}

impl Default for Lifetime {
    fn default() -> Self {
        Self {
            start_time: Instant::now(),
            is_stopped: AtomicBool::new(false),
            failure: SetOnce::new(),
            running_tasks: watch::Sender::new(()),
        }
    }
}

impl Lifetime {
    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Acquire)
    }

    pub async fn wait_until_stopped(&self) -> Failure {
        self.failure.wait().await.clone()
    }

    pub fn refuse_stopped(&self) -> RequestError {
        let failure = self.failure.get().cloned().unwrap_or(Failure::Closed);
        RequestError::new(ErrorCode::Unavailable, format!("the node has stopped: {failure}"))
    }

    /// The first `failure` is kept.
    pub fn record_failure(&self, failure: Failure) {
        let _ = self.failure.set(failure);
        self.is_stopped.store(true, Ordering::Release);
    }
}
