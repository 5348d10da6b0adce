use std::time::{Duration, SystemTime};

use tokio::time::Instant;
use xalog_proto::RollbackResponse;

/// When a one-phase commit was sent. Its age decides whether the store may have discarded the outcome.
#[derive(Clone, Copy)]
pub struct CommitTime {
    monotonic_time: Instant,
    wall_time: SystemTime,
}

impl CommitTime {
    pub fn now() -> Self {
        Self { monotonic_time: Instant::now(), wall_time: SystemTime::now() }
    }

    /// An upper bound. The monotonic clock stops while the machine is suspended, and the wall clock may step back.
    pub fn get_age(&self) -> Duration {
        self.monotonic_time.elapsed().max(self.wall_time.elapsed().unwrap_or_default())
    }

    /// Whether `response` proves that the commit has had no effect. If both of this machine's clocks have stopped, only
    /// the node's has that time.
    pub fn is_rollback_proven(&self, response: &RollbackResponse) -> bool {
        let node_time = Duration::from_millis(response.time_unix_ms().max(0) as u64);
        let commit_time = self.wall_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        response.proves_rollback(self.get_age().max(node_time.saturating_sub(commit_time)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_age_is_that_of_the_clock_that_has_advanced_more() {
        let (now, age) = (CommitTime::now(), Duration::from_secs(1));
        let after_suspension = CommitTime { wall_time: now.wall_time - 3600 * age, ..now };
        assert!(after_suspension.get_age() >= 3000 * age);
        let after_step_back =
            CommitTime { monotonic_time: now.monotonic_time - age, wall_time: now.wall_time + 3600 * age };
        assert!(after_step_back.get_age() >= age);
    }

    #[test]
    fn a_commit_that_is_old_by_the_clock_of_the_node_may_have_expired() {
        const DAY_MS: i64 = 86_400_000;
        let now_unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
        for (offset_ms, expected) in [(None, true), (Some(-2 * DAY_MS), true), (Some(2 * DAY_MS), false)] {
            let response = RollbackResponse {
                retained_age_ms: Some(DAY_MS as u64),
                time_unix_ms: offset_ms.map(|offset_ms| now_unix_ms + offset_ms),
                ..Default::default()
            };
            assert_eq!(CommitTime::now().is_rollback_proven(&response), expected, "{offset_ms:?}");
        }
    }
}
