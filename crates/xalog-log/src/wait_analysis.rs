//! Divides a reply's wait for its commit between this member's disk and the followers.
//!
//! The log remembers when its disk was busy and when its sequence numbers advanced, so a reply that is fast costs
//! nothing.

use std::{collections::VecDeque, sync::atomic::Ordering, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    log::{Log, LogState},
    tuning::WAIT_HISTORY_LENGTH,
};

/// One allocation of a head segment, or one write and its sync.
struct DiskOperation {
    start_time: Instant,
    /// `None` while it runs.
    duration: Option<Duration>,
    /// These two are as of its start.
    synced_sequence: u64,
    total_busy_time: Duration,
}

impl DiskOperation {
    fn compute_total_busy_time(&self, time: Instant) -> Duration {
        self.total_busy_time + (time - self.start_time).min(self.duration.unwrap_or(Duration::MAX))
    }
}

/// The latest operations, oldest first. They never overlap, because only one thread has the head file.
#[derive(Default)]
pub(crate) struct DiskHistory(Mutex<VecDeque<DiskOperation>>);

/// Ends an operation when dropped.
pub(crate) struct DiskOperationGuard<'a>(&'a DiskHistory);

impl Drop for DiskOperationGuard<'_> {
    fn drop(&mut self) {
        if let Some(operation) = self.0.0.lock().back_mut() {
            operation.duration = Some(operation.start_time.elapsed());
        }
    }
}

impl DiskHistory {
    fn start_operation(&self, synced_sequence: u64) -> DiskOperationGuard<'_> {
        let (mut operations, start_time) = (self.0.lock(), Instant::now());
        let total_busy_time =
            operations.back().map_or(Duration::ZERO, |last| last.compute_total_busy_time(start_time));
        if operations.len() == WAIT_HISTORY_LENGTH {
            operations.pop_front();
        }
        operations.push_back(DiskOperation { start_time, duration: None, synced_sequence, total_busy_time });
        DiskOperationGuard(self)
    }

    /// The time between `start_time` and `end_time` in which the disk was busy, and had not synced `sequence` yet.
    fn compute_busy_time(&self, sequence: u64, start_time: Instant, end_time: Instant) -> Duration {
        let operations = self.0.lock();
        let compute_total = |time| {
            let count = operations.partition_point(|operation| {
                operation.synced_sequence < sequence && operation.start_time <= time
            });
            match count.checked_sub(1) {
                Some(index) => operations[index].compute_total_busy_time(time),
                None => operations.front().map_or(Duration::ZERO, |first| first.total_busy_time),
            }
        };
        compute_total(end_time).saturating_sub(compute_total(start_time))
    }
}

impl LogState {
    pub fn track_disk_operation(&self) -> DiskOperationGuard<'_> {
        self.disk_history.start_operation(self.directory.synced_sequence.load(Ordering::Acquire))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitWait {
    pub sync_time: Duration,
    /// Includes the time in which followers that were behind kept this member from writing.
    pub replication_time: Duration,
}

impl Log {
    /// Explains a wait that began at `start_time`, and has ended, for the commit of `sequence` and the confirmation of
    /// `epoch_round`. The time after both is in neither part, nor is a wait that ended over a thousand batches ago.
    pub fn analyze_wait(&self, sequence: u64, epoch_round: u64, start_time: Instant) -> CommitWait {
        let shared = &*self.0;
        let commit_time = shared.durable.find_reach_time(sequence).unwrap_or(start_time).max(start_time);
        let confirmation_time = shared.epoch_rounds.confirmed.find_reach_time(epoch_round);
        let sync_time = if shared.state.lock().last_sent.needs_followers {
            shared.disk_history.compute_busy_time(sequence, start_time, commit_time)
        } else {
            commit_time - start_time
        };
        let end_time = confirmation_time.unwrap_or(commit_time).max(commit_time);
        CommitWait { sync_time, replication_time: end_time - start_time - sync_time }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_operations_before_the_sync_of_a_record_count_for_it() {
        let (history, start_time) = (DiskHistory::default(), Instant::now());
        // The disk is busy from 0 to 10 ms, from 30 to 40 ms, and from 60 ms on.
        for synced_sequence in [0, 1] {
            let guard = history.start_operation(synced_sequence);
            sleep(Duration::from_millis(10)).await;
            drop(guard);
            sleep(Duration::from_millis(20)).await;
        }
        let _guard = history.start_operation(2);
        for (sequence, start_ms, end_ms, expected_ms) in [
            (0, 0, 100, 0),
            (1, 0, 100, 10),
            (2, 4, 100, 16),
            (2, 4, 33, 9),
            (2, 45, 100, 0),
            (3, 0, 100, 60),
        ] {
            let [from, to] = [start_ms, end_ms].map(|time_ms| start_time + Duration::from_millis(time_ms));
            assert_eq!(history.compute_busy_time(sequence, from, to), Duration::from_millis(expected_ms));
        }
    }
}
