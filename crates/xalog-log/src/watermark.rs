//! A sequence number that only grows, and the tasks that wait for it.

use std::{
    future::poll_fn,
    sync::atomic::{AtomicU64, Ordering},
    task::{Poll, Waker},
};

use parking_lot::Mutex;

use crate::error::LogError;

#[derive(Default)]
struct Waiters {
    wakers: Vec<(u64, Waker)>,
    error: Option<LogError>,
}

pub struct Watermark {
    sequence: AtomicU64,
    waiters: Mutex<Waiters>,
}

impl Watermark {
    pub fn new(sequence: u64) -> Self {
        Self { sequence: AtomicU64::new(sequence), waiters: Mutex::default() }
    }

    pub fn get_sequence(&self) -> u64 {
        self.sequence.load(Ordering::Acquire)
    }

    /// Wakes only the tasks whose sequence number is reached.
    pub fn advance_to(&self, sequence: u64) {
        self.sequence.fetch_max(sequence, Ordering::AcqRel);
        let ready: Vec<_> =
            self.waiters.lock().wakers.extract_if(.., |(target, _)| *target <= sequence).collect();
        ready.into_iter().for_each(|(_, waker)| waker.wake());
    }

    /// Fails every wait for a sequence number that is not reached. The first error is kept.
    pub fn fail_with(&self, error: LogError) {
        let mut waiters = self.waiters.lock();
        waiters.error.get_or_insert(error);
        let wakers = std::mem::take(&mut waiters.wakers);
        drop(waiters);
        wakers.into_iter().for_each(|(_, waker)| waker.wake());
    }

    pub async fn wait_for(&self, sequence: u64) -> Result<(), LogError> {
        let mut registered_waker: Option<Waker> = None;
        poll_fn(|context| {
            if self.get_sequence() >= sequence {
                return Poll::Ready(Ok(()));
            }
            let mut waiters = self.waiters.lock();
            // `advance_to` stores before it locks, so this check closes the race with it.
            if self.get_sequence() >= sequence {
                return Poll::Ready(Ok(()));
            }
            if let Some(error) = &waiters.error {
                return Poll::Ready(Err(error.clone()));
            }
            if !registered_waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
                registered_waker = Some(context.waker().clone());
                waiters.wakers.push((sequence, context.waker().clone()));
            }
            Poll::Pending
        })
        .await
    }
}
