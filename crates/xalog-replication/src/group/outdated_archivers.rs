//! The archivers that lack this binary's newest format, which `finalize-upgrade` would stop.

use std::time::Duration;

use tokio::time::Instant;
use xalog_log::format::get_max_format;

use crate::error::{Result, fail};

/// Exceeds the longest `--round-interval`.
const CALL_TIMEOUT: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(super) struct OutdatedArchivers {
    last_call_time: Option<Instant>,
    /// This member's last incarnation as the leader, and the time since which an archiver could call it.
    observation_start: Option<(u64, Instant)>,
}

impl OutdatedArchivers {
    pub fn record_call(&mut self) {
        self.last_call_time = Some(Instant::now());
    }

    /// Returns the time of the first call with `incarnation`.
    pub fn start_observation(&mut self, incarnation: u64) -> Instant {
        self.observation_start.take_if(|(observed_incarnation, _)| *observed_incarnation != incarnation);
        self.observation_start.get_or_insert((incarnation, Instant::now())).1
    }

    /// A refusal is final, because a caller that repeats it would succeed on the next leader.
    pub fn check_finalization(&mut self, incarnation: u64) -> Result<()> {
        if self.last_call_time.is_some_and(|time| time.elapsed() < CALL_TIMEOUT) {
            fail!(
                Refused,
                "an archiver without format {} has read this store in the last {CALL_TIMEOUT:?}, and \
                 could archive nothing of that format; upgrade that archiver first",
                get_max_format()
            );
        }
        if self.start_observation(incarnation).elapsed() < CALL_TIMEOUT {
            fail!(
                Unreachable,
                "a new leader first waits {CALL_TIMEOUT:?} for a call of an outdated archiver"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;
    use crate::error::ReplicationError::{Refused, Unreachable};

    #[tokio::test(start_paused = true)]
    async fn each_leader_waits_for_an_archiver_and_refuses_after_its_call() {
        let mut archivers = OutdatedArchivers::default();
        for incarnation in [1, 2] {
            archivers.start_observation(incarnation);
            advance(Duration::from_secs(10)).await;
            assert!(matches!(archivers.check_finalization(incarnation), Err(Unreachable(_))));
            advance(Duration::from_secs(2)).await;
            archivers.check_finalization(incarnation).unwrap();
        }
        archivers.record_call();
        advance(Duration::from_secs(10)).await;
        assert!(matches!(archivers.check_finalization(2), Err(Refused(_))));
        advance(CALL_TIMEOUT).await;
        archivers.check_finalization(2).unwrap();
    }
}
