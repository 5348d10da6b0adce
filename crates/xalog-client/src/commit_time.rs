use std::time::{Duration, SystemTime};

use tokio::time::Instant;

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
}
