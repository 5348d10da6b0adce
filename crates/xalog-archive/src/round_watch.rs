//! How long an archiver has seen the same last round.

use std::time::Duration;

use tokio::time::Instant;

use crate::Round;

/// Exceeds the interval between the rounds of a running archiver that has no backlog.
const WRITER_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct RoundWatch {
    last_number: u64,
    first_seen_time: Instant,
    /// Whether a successor of that round has failed on a full volume.
    pub is_storage_full: bool,
}

impl RoundWatch {
    pub fn new(last_number: u64) -> Self {
        Self { last_number, first_seen_time: Instant::now(), is_storage_full: false }
    }

    pub fn observe_round(&mut self, last_number: u64) {
        if last_number != self.last_number {
            *self = Self::new(last_number);
        }
    }

    /// A writer that has reached every store may be copying a backlog, so its silence proves nothing.
    pub fn has_writer_stopped(&self, last_round: &Round) -> bool {
        !last_round.checks.has_passed_fleet_check && self.first_seen_time.elapsed() >= WRITER_TIMEOUT
    }

    /// The time without rounds that counts towards the retention. An outage of the archive must not prune early.
    pub fn get_full_storage_duration(&self) -> Duration {
        if self.is_storage_full { self.first_seen_time.elapsed() } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_writer_with_a_silent_store_has_stopped_once_no_round_follows() {
        let (mut watch, mut round) = (RoundWatch::new(0), Round::default());
        for (seconds, number, is_expected) in [(9, 1, false), (9, 2, false), (9, 2, false), (1, 2, true)] {
            sleep(Duration::from_secs(seconds)).await;
            watch.observe_round(number);
            assert_eq!(watch.has_writer_stopped(&round), is_expected);
        }
        round.checks.has_passed_fleet_check = true;
        assert!(!watch.has_writer_stopped(&round));
    }

    #[tokio::test(start_paused = true)]
    async fn all_failed_attempts_on_a_full_volume_count_until_the_next_round() {
        let mut watch = RoundWatch::new(1);
        for (is_storage_full, number, expected_seconds) in
            [(false, 1, 0), (true, 1, 40), (true, 1, 60), (true, 2, 0)]
        {
            watch.is_storage_full = is_storage_full;
            sleep(Duration::from_secs(20)).await;
            watch.observe_round(number);
            assert_eq!(watch.get_full_storage_duration().as_secs(), expected_seconds);
        }
        assert!(!watch.is_storage_full);
    }
}
