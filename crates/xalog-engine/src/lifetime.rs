//! Whether the node has stopped, and why.

use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::watch;
use xalog_proto::ErrorCode;

use crate::{error::Failure, request_error::RequestError};

pub(crate) struct Lifetime {
    /// Whether `failure` is set. Every request reads it.
    is_stopped: AtomicBool,
    failure: watch::Sender<Option<Failure>>,
    /// Each task that may write files holds a receiver, so `closed` reports that all have ended.
    pub running_tasks: watch::Sender<()>,
}

impl Default for Lifetime {
    fn default() -> Self {
        Self {
            is_stopped: AtomicBool::new(false),
            failure: watch::Sender::new(None),
            running_tasks: watch::Sender::new(()),
        }
    }
}

impl Lifetime {
    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Acquire)
    }

    pub async fn wait_until_stopped(&self) -> Failure {
        let mut receiver = self.failure.subscribe();
        let failure = receiver.wait_for(Option::is_some).await.expect("the node owns the sender");
        failure.clone().expect("the value was just checked")
    }

    pub fn refuse_stopped(&self) -> RequestError {
        let failure = self.failure.borrow().clone().unwrap_or(Failure::Closed);
        RequestError::new(ErrorCode::Unavailable, format!("the node has stopped: {failure}"))
    }

    /// The first `failure` is kept.
    pub fn record_failure(&self, failure: Failure) {
        self.failure
            .send_if_modified(|current| current.is_none().then(|| *current = Some(failure)).is_some());
        self.is_stopped.store(true, Ordering::Release);
    }
}
