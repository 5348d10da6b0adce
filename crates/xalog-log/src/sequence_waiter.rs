//! A sequence number that only grows, and the tasks that wait for it.

use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    sync::atomic::{AtomicU64, Ordering},
    task::{Poll, Waker},
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{error::LogError, tuning::WAIT_HISTORY_LENGTH};

#[derive(Default)]
struct Waiters {
    /// By the awaited sequence number, and then by the number of the wait.
    wakers: BTreeMap<(u64, u64), Waker>,
    wait_count: u64,
    error: Option<LogError>,
    /// The latest advances, oldest first: the previous sequence number, the new one, and the time.
    advances: VecDeque<(u64, u64, Instant)>,
}

/// Removes the waker of a wait that is dropped. Its sequence number may never be reached.
struct Registration<'a> {
    waiter: &'a SequenceWaiter,
    key: (u64, u64),
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        // Otherwise `advance_to` removes it. A waker may own a task, so it is dropped without the lock.
        if self.waiter.get_sequence() < self.key.0 {
            let waker = self.waiter.waiters.lock().wakers.remove(&self.key);
            drop(waker);
        }
    }
}

pub struct SequenceWaiter {
    sequence: AtomicU64,
    waiters: Mutex<Waiters>,
}

impl SequenceWaiter {
    pub fn new(sequence: u64) -> Self {
        Self { sequence: AtomicU64::new(sequence), waiters: Mutex::default() }
    }

    pub fn get_sequence(&self) -> u64 {
        self.sequence.load(Ordering::Acquire)
    }

    /// Wakes only the tasks whose sequence number is reached.
    pub fn advance_to(&self, sequence: u64) {
        let mut waiters = self.waiters.lock();
        let previous_sequence = self.sequence.fetch_max(sequence, Ordering::AcqRel);
        if previous_sequence < sequence {
            if waiters.advances.len() == WAIT_HISTORY_LENGTH {
                waiters.advances.pop_front();
            }
            waiters.advances.push_back((previous_sequence, sequence, Instant::now()));
        }
        let ready: Vec<_> = waiters.wakers.extract_if(..=(sequence, u64::MAX), |_, _| true).collect();
        drop(waiters);
        ready.into_iter().for_each(|(_, waker)| waker.wake());
    }

    /// Returns `None` unless one of the latest advances has reached `sequence`.
    pub(crate) fn find_reach_time(&self, sequence: u64) -> Option<Instant> {
        let advances = &self.waiters.lock().advances;
        let index = advances.partition_point(|(_, reached_sequence, _)| *reached_sequence < sequence);
        advances
            .get(index)
            .filter(|(previous_sequence, ..)| *previous_sequence < sequence)
            .map(|(.., time)| *time)
    }

    /// Fails every wait for a sequence number that is not reached. The first error is kept.
    pub fn fail_with(&self, error: LogError) {
        let mut waiters = self.waiters.lock();
        waiters.error.get_or_insert(error);
        let wakers = std::mem::take(&mut waiters.wakers);
        drop(waiters);
        wakers.into_values().for_each(Waker::wake);
    }

    pub async fn wait_for(&self, sequence: u64) -> Result<(), LogError> {
        let mut registration = None;
        poll_fn(|context| {
            if self.get_sequence() >= sequence {
                return Poll::Ready(Ok(()));
            }
            let mut waiters = self.waiters.lock();
            // `advance_to` stores under the lock, so this check closes the race with it.
            if self.get_sequence() >= sequence {
                return Poll::Ready(Ok(()));
            }
            if let Some(error) = &waiters.error {
                return Poll::Ready(Err(error.clone()));
            }
            let registration = registration.get_or_insert_with(|| {
                waiters.wait_count += 1;
                Registration { waiter: self, key: (sequence, waiters.wait_count) }
            });
            let previous_waker = waiters.wakers.insert(registration.key, context.waker().clone());
            drop((waiters, previous_waker));
            Poll::Pending
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// A leader's monitor starts and drops a wait for failure 20 times a second.
    #[test]
    fn a_day_of_dropped_waits_leaves_only_the_waiter_that_is_alive() {
        let waiter = SequenceWaiter::new(0);
        let mut live_wait = waiter.wait_for(2).boxed();
        for _ in 0..20 * 86_400 {
            assert!(waiter.wait_for(u64::MAX).now_or_never().is_none());
            assert!((&mut live_wait).now_or_never().is_none());
        }
        waiter.advance_to(1);
        assert_eq!(waiter.waiters.lock().wakers.len(), 1);
        waiter.advance_to(2);
        assert_eq!(waiter.waiters.lock().wakers.len(), 0);
        assert!(live_wait.now_or_never().unwrap().is_ok());
    }
}
