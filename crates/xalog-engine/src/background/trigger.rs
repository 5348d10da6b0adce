//! Wakes a background worker, optionally waiting for the result of its next run.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use xalog_log::LogError;

use crate::error::StoreError;

const MAX_IDLE_TIME: Duration = Duration::from_secs(10);

pub type Responder = oneshot::Sender<Result<(), StoreError>>;

#[derive(Default)]
pub struct Trigger {
    notify: Notify,
    responders: Mutex<Vec<Responder>>,
}

impl Trigger {
    pub fn wake_workers(&self) {
        self.notify.notify_waiters();
        self.notify.notify_one();
    }

    pub async fn wait_for_wake(&self) {
        self.notify.notified().await;
    }

    /// For work that also falls due without any event, as outcomes expire.
    pub async fn wait_for_wake_or_timeout(&self) {
        let _ = tokio::time::timeout(MAX_IDLE_TIME, self.wait_for_wake()).await;
    }

    /// Asks for a run that starts after this call, and returns its result.
    pub async fn request_run(&self) -> Result<(), StoreError> {
        let (responder, result) = oneshot::channel();
        self.responders.lock().push(responder);
        self.wake_workers();
        result.await.unwrap_or(Err(LogError::Closed.into()))
    }

    /// Takes the requests that the next run answers.
    pub fn take_requests(&self) -> Vec<Responder> {
        std::mem::take(&mut self.responders.lock())
    }
}

pub fn answer_requests(responders: Vec<Responder>, result: &Result<(), StoreError>) {
    for responder in responders {
        // The caller may have stopped waiting.
        let _ = responder.send(result.clone());
    }
}
